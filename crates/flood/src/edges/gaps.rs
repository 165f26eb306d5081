//! Other valleys on the side where a river enters, valleys that only a high tide gets to, and bites of nodata.
//!
//! One that is high above the river is not the river's, and gets no wall. A low one may be an arm behind an island, by
//! which the river would run back out, or a stream's outlet. It is walled, and the run stops if water gathers there.

use std::ops::Range;

use ledgerline::{Result, bad_input};
use ledgerline_flood_io::{Cell, Edge};
use serde::{Deserialize, Serialize};

use super::mouths::{BANK_M, Walls};
use super::notes::{self, Reason, coordinates};
use super::outlets::Outlet;
use super::ring::Post;
use super::{ALL, LEVEL_M, place};
use crate::Model;
use crate::tally::Tally;

/// Another valley is not the river's if it is this far above the river's bed.
const APART_M: f64 = 10.0;
/// A narrower dip may be noise in the river's own floodplain. Nearly every terrain has some.
const LEAST_CELLS: usize = 6;
/// Water that is this deep against a gap's wall has gathered there.
pub const GATHERED_M: f32 = 0.5;

/// Whose valley a face of the outline is in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Valley {
    /// The river's own, or none.
    Own,
    /// One that is in doubt.
    Low,
    /// Another's.
    High,
}

/// That of each post of a ring, which starts at a river's mouth with its bed at a height.
pub fn valleys(ring: &[Post], bed_m: f64) -> Vec<Valley> {
    let highest = |top_m: &mut f64, post: &Post| {
        *top_m = top_m.max(post.bed_m);
        Some(*top_m)
    };
    let back_m = Vec::from_iter(ring.iter().rev().scan(ring[0].bed_m, highest));
    let banks_m =
        ring.iter().scan(ring[0].bed_m, highest).zip(back_m.into_iter().rev()).map(|(one, other)| one.min(other));
    let valley = |(post, bank_m): (&Post, f64)| match post.bed_m {
        floor_m if bank_m < bed_m + BANK_M || bank_m < floor_m + LEVEL_M => Valley::Own,
        floor_m if floor_m < bed_m + APART_M => Valley::Low,
        _ => Valley::High,
    };
    ring.iter().zip(banks_m).map(valley).collect()
}

/// A stretch of wall across a valley that is in doubt, or a bite that may be one.
#[derive(Serialize, Deserialize)]
pub struct Gap {
    /// The number of its side.
    side: usize,
    places: Range<usize>,
    /// Whose wall it is: a river's, a sea's or a hole's.
    reason: Reason,
}

impl Gap {
    /// Some places on a side, in a sea's wall.
    pub fn of_sea(side: usize, places: Range<usize>) -> Self {
        Self { side, places, reason: Reason::Sea }
    }

    /// Those of a bite of nodata.
    pub fn of_bite(side: usize, places: Range<usize>) -> Self {
        Self { side, places, reason: Reason::Hole }
    }

    /// Whether it is too wide to be a dip, or is the foot of a valley that drains there.
    pub fn is_a_valley(&self, outlets: &[Outlet]) -> bool {
        self.places.len() >= LEAST_CELLS || outlets.iter().any(|outlet| outlet.overlaps(self.side, &self.places))
    }

    /// Whether it is on a side, and abreast of a cell.
    pub fn has(&self, side: Edge, cell: Cell) -> bool {
        self.side == side as usize && self.places.contains(&place(side, cell))
    }
}

/// The stretches that the faces in doubt make up.
pub fn of(walls: &Walls) -> Vec<Gap> {
    let faces = walls.iter().filter_map(|(face, is_in_doubt)| is_in_doubt.then_some(face));
    let mut places = Vec::from_iter(faces.map(|&(row, col, side)| (side, place(ALL[side], Cell { row, col }))));
    places.sort_unstable();
    places.dedup();
    let runs = places.chunk_by(|one, next| one.0 == next.0 && next.1 == one.1 + 1);
    runs.map(|run| Gap { side: run[0].0, places: run[0].1..run[run.len() - 1].1 + 1, reason: Reason::River }).collect()
}

/// The bit of a gap among a tally's walls. Very many gaps have to share them.
fn bit(gap: usize) -> u64 {
    1 << (notes::REASON_BITS + gap % (u64::BITS as usize - notes::REASON_BITS))
}

/// That of the gap which a cell on a side is in, if any, given the reason for its wall.
pub fn bit_at(gaps: &[Gap], reason: Reason, side: Edge, cell: Cell) -> Option<u64> {
    gaps.iter().position(|gap| gap.reason == reason && gap.has(side, cell)).map(bit)
}

/// Refuses a flood that has gathered in a gap by a time, with the lines that settle it.
pub fn check(model: &Model, tally: &Tally, time_s: f64) -> Result<()> {
    let lines = |(_, gap): (usize, &Gap)| {
        let (_, [from, to]) = coordinates(model.scenario.terrain.grid(), ALL[gap.side], &gap.places);
        let edge = notes::name(ALL[gap.side]);
        format!("\n\n[[boundary]]\nedge = \"{edge}\"\nkind = \"free\"\nfrom = {from:.2}\nto = {to:.2}")
    };
    let wet = model.edges.gaps.iter().enumerate().filter(|(gap, _)| tally.walls & bit(*gap) != 0);
    let Some((_, first)) = wet.clone().next() else { return Ok(()) };
    let (there, or_else) = match first.reason {
        Reason::River => (
            "the edge that an inflow enters by, in another valley than the inflow's. The ground falls outward there",
            "it is an arm of the river that enters",
        ),
        Reason::Sea => (
            "the edge, in a valley that a [[level]] reaches only when it is high. The ground falls outward there",
            "the level stands outside it too",
        ),
        _ => ("a small bite of nodata in the terrain's edge", "it is a building"),
    };
    Err(bad_input(format!(
        "by {time_s:.0} s, water stood {GATHERED_M} m deep against {there}. If that is a way out, add these lines at the \
         scenario's end. If {or_else}, add them with kind = \"closed\":{}",
        String::from_iter(wet.filter(|(_, gap)| gap.reason == first.reason).map(lines))
    )))
}
