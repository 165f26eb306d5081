//! Whether a terrain that declares no gaps fills them with 0 or 255. Its parts are tallied apart, and judged together.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};

use super::zeros::{NO_SHORE_M, Rim};
use crate::raster::{Source, Survey};
use crate::{Cell, Error, Raster, Result, Window};

/// What some of a terrain's cells show.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Tally {
    zeros: usize,
    of_255: usize,
    others: usize,
    /// The two lowest heights of those others, and their greatest stored number.
    lowest_m: [f64; 2],
    most: f64,
    rim: Rim,
}

impl Tally {
    fn new() -> Tally {
        Tally { lowest_m: [f64::INFINITY; 2], ..Tally::zeroed() }
    }

    fn lower_to(&mut self, height_m: f64) {
        let [least, next] = self.lowest_m;
        if height_m < next && height_m != least {
            self.lowest_m = [least.min(height_m), least.max(height_m)];
        }
    }

    fn with(mut self, other: Tally) -> Tally {
        other.lowest_m.into_iter().for_each(|height_m| self.lower_to(height_m));
        Tally {
            zeros: self.zeros + other.zeros,
            of_255: self.of_255 + other.of_255,
            others: self.others + other.others,
            most: self.most.max(other.most),
            rim: self.rim.with(other.rim),
            ..self
        }
    }
}

/// A terrain that declares no gaps.
pub(super) struct Undeclared {
    /// In metres.
    pub terrain: Raster,
    pub source: Source,
    /// What made it so.
    pub to_m: f64,
    /// The scenario says what they are.
    pub are_zeros_known: bool,
}

impl Undeclared {
    /// `refuse` is given the filler.
    pub fn survey(self, refuse: impl Fn(f64) -> Error + Send + Sync + 'static) -> Survey {
        let this = Arc::new(self);
        let own = Arc::clone(&this);
        let judge = move |tallies: &[u8]| {
            let tallies = tallies.chunks(size_of::<Tally>()).map(bytemuck::pod_read_unaligned);
            this.filler(tallies.fold(Tally::new(), Tally::with))?.map_or(Ok(()), |filler| Err(refuse(filler)))
        };
        let tally = move |pieces: &[Window]| Ok(bytemuck::bytes_of(&own.tally(pieces)?).to_vec());
        Survey { bytes: size_of::<Tally>(), tally: Arc::new(tally), judge: Arc::new(judge) }
    }

    fn stored(&self, height_m: f64) -> f64 {
        self.source.stored(height_m / self.to_m)
    }

    fn tally(&self, pieces: &[Window]) -> Result<Tally> {
        let mut tally = Tally::new();
        for &piece in pieces {
            let window = piece.grown(2);
            let heights = self.terrain.read(window)?;
            for at in window.spans(piece, window.cols).flatten().filter(|&at| !heights[at].is_nan()) {
                let stored = self.stored(heights[at]);
                if stored == 0.0 {
                    tally.zeros += 1;
                    tally.rim.add_around(at, &heights, window.cols, self.terrain.grid().cell_m());
                } else if self.source.may_be_a_gap_of_255(stored) {
                    tally.of_255 += 1;
                } else {
                    (tally.others, tally.most) = (tally.others + 1, tally.most.max(stored));
                    tally.lower_to(heights[at]);
                }
            }
        }
        Ok(tally)
    }

    /// The stored number that seems to fill gaps: no other height comes near it, or the land is cut off at it.
    fn filler(
        &self,
        Tally { zeros, of_255, others, lowest_m: [least, next], most, rim }: Tally,
    ) -> Result<Option<f64>> {
        if others == 0 {
            return Ok(None);
        }
        // A test bed may be a level floor with a few blocks or walls on it, or a slope in steps.
        let grid = self.terrain.grid();
        let corners = [0, grid.rows - 1].map(|row| [0, grid.cols - 1].map(|col| self.terrain.at(Cell { row, col })));
        let corners = corners.into_iter().flatten().collect::<Result<Vec<f64>>>()?;
        let blank = corners.into_iter().filter(|&height| height.is_nan() || self.stored(height) == 0.0).count();
        let (is_a_collar, is_large) = (blank == 4, 2 * others >= zeros);
        let stands_apart =
            least >= NO_SHORE_M && if next.is_finite() { least > 3.0 * (next - least) } else { is_a_collar };
        let one_large_piece = is_large && rim.faces <= 2 * (grid.rows + grid.cols);
        // A clip may reach into one corner.
        let is_cut_off =
            rim.is_a_cut(blank >= 3, one_large_piece) || is_a_collar && one_large_piece && rim.is_a_curved_step();
        let has_zeros = zeros > 0
            && !self.are_zeros_known
            && self.source.stored(0.0) == 0.0
            && (is_large && stands_apart || is_cut_off);
        Ok(has_zeros.then_some(0.0).or((of_255 > 0 && most < 200.0).then_some(255.0)))
    }
}
