//! Counting a task's work, and finding where its water is. Neither depends on the vectors' width.

use ledgerline::grid::Block;

use super::schedule::Spot;
use crate::tally::Tally;

/// What a task has done to its block's own cells.
#[derive(Default)]
pub struct Count {
    /// The depths that it has updated.
    pub cells: u64,
    /// The first and last row and column that the last step updated.
    bounds: Option<[u32; 4]>,
}

impl Count {
    /// Notes the vectors whose depths the last step updates.
    pub fn end_with(&mut self, block: &Block, spots: &[Spot]) {
        for spot in spots.iter().filter(|spot| spot.due & spot.own != 0) {
            let (lanes, row, col) =
                (spot.due & spot.own, spot.place.cell / block.stride as u32, spot.place.cell % block.stride as u32);
            self.include(row, col + lanes.trailing_zeros(), col + lanes.ilog2());
        }
    }

    /// Notes that there is water in a row of the tile, from one column to another.
    #[inline(always)]
    fn include(&mut self, row: u32, first: u32, last: u32) {
        let [north, _, west, east] = self.bounds.unwrap_or([row, row, first, last]);
        self.bounds = Some([north, row, west.min(first), east.max(last)]);
    }

    /// Puts it in the tally of a task of some steps.
    pub fn report(&self, block: &Block, steps: usize, tally: &mut Tally) {
        tally.cell_updates += self.cells;
        // Where few cells are due, each takes a whole vector.
        tally.load = (self.cells as f64 / (block.rows * block.cols * steps) as f64).sqrt();
        tally.wet = self.bounds.map_or([0; 4], |bounds| {
            let ([north, south, west, east], halo) = (bounds.map(i64::from), block.halo as i64);
            [block.row as i64 + north - halo, block.col as i64 + west - halo, south - north + 1, east - west + 1]
        });
    }
}

/// Notes where the water is in a tile that has taken no step yet.
pub fn locate(block: &Block, water: &[f32], tally: &mut Tally) {
    let mut count = Count::default();
    for row in 0..block.rows {
        let depths = &water[block.at(super::DEPTH, row as isize, 0)..][..block.cols];
        let is_wet = |&depth: &f32| depth > 0.0;
        if let (Some(first), Some(last)) = (depths.iter().position(is_wet), depths.iter().rposition(is_wet)) {
            count.include((block.halo + row) as u32, (block.halo + first) as u32, (block.halo + last) as u32);
            count.cells += depths.iter().filter(|depth| is_wet(depth)).count() as u64;
        }
    }
    count.report(block, 1, tally);
}
