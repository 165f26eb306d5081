//! Keeping a notch from opening ground that its gap does not face, such as that behind a bank which leaves the levee nearby.
//!
//! Nothing in a terrain shows where one bank ends and the next begins. But the low ground shows what they part.

use std::collections::HashSet;

use super::banks::{BANK_M, REACH_M};
use super::gaps::Piece;
use super::notches::Cut;
use super::plane::{Point, ahead, distance};
use crate::{Raster, Result, Window};

/// The low ground is told apart at these shares of the way up from a breach's floor to just under its crest, since the
/// other bank may be the lower.
const HEIGHTS: [f64; 4] = [0.25, 0.5, 0.75, 1.0];
/// It is looked at for no more pixels than this around each end of a gap.
const MOST_PIXELS: f64 = 256.0;
/// Less low ground than so many cells is a dip in a bank's top.
const LEAST_CELLS: usize = 4;

/// The row and the column of each cell that a notch must leave standing. The `ground` has `side` pixels along a cell.
pub fn spared(gap: &[Piece], cuts: &[Cut], floor_m: f64, ground: &Raster, side: usize) -> Result<HashSet<[isize; 2]>> {
    let (mut spared, pixel_m) = (HashSet::new(), ground.grid().cell_m());
    let reach = (REACH_M / pixel_m + 4.0 * side as f64).min(MOST_PIXELS) as usize;
    for Piece { pass, .. } in gap.first().into_iter().chain(gap.last()).filter(|_| !cuts.is_empty()) {
        let [col, row] = pass.at.map(|cells| (cells * side as f64) as isize);
        let window = Window { row, col, rows: 1, cols: 1 }.grown(reach);
        let heights_m = ground.read(window)?;
        for level_m in HEIGHTS.map(|share| floor_m + share * (pass.crest_m - BANK_M - floor_m)) {
            let low = Compartments::of(window, &heights_m, level_m, side);
            let opened = Vec::from_iter(cuts.iter().flat_map(|cut| low.beside(cut.cell).map(|it| (cut.cell, it))));
            if HashSet::<_>::from_iter(opened.iter().map(|it| it.1)).len() > 2 {
                let faced = low.faced_by(gap);
                spared.extend(opened.into_iter().filter(|it| !faced.contains(&it.1)).map(|it| it.0));
            }
        }
    }
    Ok(spared)
}

/// The pieces of a window's ground that are under a level.
struct Compartments {
    window: Window,
    side: usize,
    /// Each pixel's piece, by the place of its first pixel.
    labels: Vec<Option<usize>>,
}

impl Compartments {
    fn of(window: Window, heights_m: &[f64], level_m: f64, side: usize) -> Self {
        let (mut labels, cols) = (vec![None; heights_m.len()], window.cols);
        let mut is_left = Vec::from_iter(heights_m.iter().map(|&height_m| height_m < level_m));
        for first in 0..heights_m.len() {
            let (mut piece, mut next) = (Vec::from_iter(std::mem::take(&mut is_left[first]).then_some(first)), 0);
            while let Some(&at) = piece.get(next) {
                let in_row = [at.wrapping_sub(1), at + 1].into_iter().filter(|other| other / cols == at / cols);
                let beside = in_row.chain([at.wrapping_sub(cols), at + cols]);
                piece.extend(beside.filter(|&other| is_left.get_mut(other).is_some_and(std::mem::take)));
                next += 1;
            }
            if piece.len() >= LEAST_CELLS * side * side {
                piece.into_iter().for_each(|at| labels[at] = Some(first));
            }
        }
        Self { window, side, labels }
    }

    /// Those that have a pixel in a cell, or across one of its faces.
    fn beside(&self, [row, col]: [isize; 2]) -> impl Iterator<Item = usize> {
        let own = Window { row, col, rows: 1, cols: 1 }.refined(self.side);
        let cross = [
            Window { row: own.row - 1, rows: own.rows + 2, ..own },
            Window { col: own.col - 1, cols: own.cols + 2, ..own },
        ];
        let parts = cross.into_iter().filter_map(|part| part.overlap(self.window));
        parts.flat_map(|part| self.window.spans(part, self.window.cols).flatten()).filter_map(|at| self.labels[at])
    }

    /// Those that are the nearest on either side of any of a gap's pieces.
    fn faced_by(&self, gap: &[Piece]) -> HashSet<usize> {
        let (Window { row, col, cols, .. }, side) = (self.window, self.side as f64);
        let middle =
            |at: usize| [col + (at % cols) as isize, row + (at / cols) as isize].map(|it| (it as f64 + 0.5) / side);
        let is_shore = |at: usize| {
            [1, cols].iter().flat_map(|by| [at.wrapping_sub(*by), at + by]).any(|it| self.labels.get(it) == Some(&None))
        };
        let shores =
            (0..self.labels.len()).filter(|&at| is_shore(at)).filter_map(|at| Some((middle(at), self.labels[at]?)));
        let (shores, centre) = (Vec::from_iter(shores), middle(self.labels.len() / 2));
        let mut faced = HashSet::new();
        for Piece { pass, .. } in gap.iter().filter(|it| distance(it.pass.at, centre) * side < cols as f64) {
            for way in [1.0, -1.0].map(|sign| [-sign * pass.heading[1], sign * pass.heading[0]]) {
                let before = shores.iter().filter(|(point, _): &&(Point, _)| ahead(pass.at, *point, way) > 0.0);
                faced.extend(super::plane::nearest(before.copied(), pass.at).map(|(_, label)| label));
            }
        }
        faced
    }
}
