//! Whether a terrain that declares no gaps may fill them with 0 or 255. No shape tells a gap from a sea, so the scenario has
//! to say. The terrain's parts are tallied apart, and judged together.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use serde::Deserialize;

use crate::raster::{Source, Survey};
use crate::{Error, Raster, Result, Window};

/// Ground leads to a filler's height by a step of up to this, which rounding or noise gives.
const NOISE_M: f64 = 0.15;
/// Or by one of up to this, if it is a stored 1 as on a slope in whole metres, or if the ground goes on half as steeply.
const NEAR_M: f64 = 1.0;
/// So many cells of patches are more than chance or rounding gives.
const LARGE: usize = 32;

/// A stored number that programs write where they have no height.
pub(super) struct Filler {
    pub stored: f64,
    /// The terrain's key that says what it is.
    pub key: &'static str,
    /// Even one cell of it is in doubt if no other height of the terrain comes within this.
    apart_m: f64,
}

pub(super) const FILLERS: [Filler; 2] =
    [Filler { stored: 0.0, key: "zeros", apart_m: 5.0 }, Filler { stored: 255.0, key: "cells_of_255", apart_m: 50.0 }];

/// What a scenario says that a filler is.
#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Meaning {
    Ground,
    Nodata,
}

/// That of each of the [`FILLERS`], if it says.
pub(super) type Meanings = [Option<Meaning>; 2];

/// The place among the [`FILLERS`] of a stored number, which a scale may have left with rounding.
pub(super) fn place_of(stored: f64) -> Option<usize> {
    FILLERS.iter().position(|filler| stored == filler.stored || (stored - filler.stored).abs() < 4e-9 * filler.stored)
}

/// What some of a terrain's cells show of one filler.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Tally {
    cells: usize,
    /// Those that touch two more, and no ground that leads to their height.
    in_patches: usize,
    /// How near any other height comes.
    nearest_m: f64,
}

impl Tally {
    const NONE: Tally = Tally { cells: 0, in_patches: 0, nearest_m: f64::INFINITY };

    fn add(&mut self, other: Tally) {
        self.cells += other.cells;
        self.in_patches += other.in_patches;
        self.nearest_m = self.nearest_m.min(other.nearest_m);
    }

    /// A terrain that has nothing else is a level floor.
    fn is_in_doubt(&self, filler: &Filler) -> bool {
        self.cells > 0 && self.nearest_m.is_finite() && (self.in_patches >= LARGE || self.nearest_m > filler.apart_m)
    }
}

/// A terrain that declares no gaps.
pub(super) struct Undeclared {
    /// In metres.
    pub terrain: Raster,
    pub source: Source,
    /// What made it so.
    pub to_m: f64,
    pub meanings: Meanings,
}

impl Undeclared {
    /// `refuse` is given the filler that is in doubt, and the count of its cells.
    pub fn survey(self, refuse: impl Fn(&Filler, usize) -> Error + Send + Sync + 'static) -> Survey {
        let meanings = self.meanings;
        let judge = move |tallies: &[u8]| {
            let mut sums = [Tally::NONE; 2];
            for (at, tally) in tallies.chunks(size_of::<Tally>()).enumerate() {
                sums[at % FILLERS.len()].add(bytemuck::pod_read_unaligned(tally));
            }
            let doubt = (0..FILLERS.len()).find(|&at| meanings[at].is_none() && sums[at].is_in_doubt(&FILLERS[at]));
            doubt.map_or(Ok(()), |at| Err(refuse(&FILLERS[at], sums[at].cells)))
        };
        let tally = move |pieces: &[Window]| Ok(bytemuck::bytes_of(&self.tally(pieces)?).to_vec());
        Survey { bytes: size_of::<[Tally; 2]>(), tally: Arc::new(tally), judge: Arc::new(judge) }
    }

    fn tally(&self, pieces: &[Window]) -> Result<[Tally; 2]> {
        let (notes, mut tallies) = (&self.source.notes, [Tally::NONE; 2]);
        let fillers_m =
            FILLERS.map(|it| (it.stored * notes.scale.unwrap_or(1.0) + notes.offset.unwrap_or(0.0)) * self.to_m);
        let filler_of = |height_m: f64| place_of(self.source.stored(height_m / self.to_m));
        for &piece in pieces {
            let window = piece.grown(2);
            let (heights, cols) = (self.terrain.read(window)?, window.cols);
            for at in window.spans(piece, cols).flatten() {
                let own = filler_of(heights[at]);
                for (filler, tally) in tallies.iter_mut().enumerate().filter(|(filler, _)| own != Some(*filler)) {
                    tally.nearest_m = tally.nearest_m.min((heights[at] - fillers_m[filler]).abs());
                }
                let Some(filler) = own else { continue };
                let steps = [1, cols - 1, cols, cols + 1].into_iter();
                let ways = steps.flat_map(|by| [[at - by, at - 2 * by], [at + by, at + 2 * by]]);
                let around = ways.map(|way| way.map(|at| heights[at]));
                let alike = around.clone().filter(|&[height_m, _]| filler_of(height_m) == own).count();
                let leads_here = |&[height_m, beyond_m]: &[f64; 2]| {
                    let step_m = (height_m - heights[at]).abs();
                    let is_one =
                        || (self.source.stored(height_m / self.to_m) - FILLERS[filler].stored).abs() as f32 == 1.0;
                    step_m <= NOISE_M || step_m <= NEAR_M && (step_m <= 2.0 * (beyond_m - height_m).abs() || is_one())
                };
                let near = around.filter(leads_here).count();
                tallies[filler].cells += 1;
                tallies[filler].in_patches += usize::from(alike >= 2 && near == alike);
            }
        }
        Ok(tallies)
    }
}
