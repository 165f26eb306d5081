//! Ridges and banks that stand near an edge, and would tilt the fit of its bed.

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge};

use super::ring::Tracer;
use super::{LEVEL_M, SLOPE_CELLS};

/// The ground falls to a bank's foot if that is this many cells inward, or more. One low cell may be a ditch.
const LEAST_FOOT: usize = 2;

/// Some beds from a face inward, without those behind a ridge. Water on this side can't run back to them.
pub fn up_to_a_ridge(beds: &[f64]) -> &[f64] {
    let higher = beds.iter().enumerate().take_while(|(_, bed)| **bed >= beds[0]);
    let ridge = higher.max_by(|a, b| a.1.total_cmp(b.1)).filter(|(_, top)| **top > beds[0] + LEVEL_M);
    ridge.map_or(beds, |(at, _)| &beds[..=at])
}

/// Whether the ground falls from a face inward to a bank, and is lower still behind it. It then rises outward, as it
/// would with no bank.
pub fn falls_past_one(beds: &mut Tracer<'_>, cell: Cell, facing: Edge) -> Result<bool> {
    let beds = beds.beds_inward(cell, facing, 2 * SLOPE_CELLS)?;
    let is_bank = |bed: &f64| *bed > beds[0] + LEVEL_M;
    let Some(bank) = beds.iter().take(SLOPE_CELLS).position(is_bank) else { return Ok(false) };
    let foot = (0..bank).min_by(|&a, &b| beds[a].total_cmp(&beds[b])).unwrap_or(0);
    let mut behind = Vec::from_iter(beds[bank..].iter().copied().skip_while(is_bank));
    behind.sort_by(f64::total_cmp);
    Ok(foot >= LEAST_FOOT && behind.get(behind.len() / 2).is_some_and(|&median_m| median_m < beds[foot]))
}
