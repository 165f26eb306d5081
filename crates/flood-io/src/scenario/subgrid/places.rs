//! Points and lines among the banks of sub-grid terrain.
//!
//! A cell has one level, which is that of the water on its lowest pixel. So a bank that crosses a cell acts as if it stood
//! on the faces that are beyond it from that pixel. What a scenario places beside such a bank has to move with it.

use super::{Pixels, Subgrid};
use crate::scenario::lines::BANK_M;
use crate::scenario::mouths::spill_levels;
use crate::scenario::pools::Sills;
use crate::{Cell, Result, Window};

/// Banks that differ by less than this are equally high.
const ALIKE_M: f32 = 0.1;
/// Water that gets so many cells away from a point has run off.
pub(super) const AWAY: usize = 8;

impl Subgrid {
    /// The pixel under a point of the map, unless that is off the raster.
    fn pixel_at(&self, [x, y]: [f64; 2]) -> Option<Cell> {
        self.pixels.grid().cell_at(x, y)
    }

    /// Its height, or NaN.
    pub(crate) fn height_m(&self, point: [f64; 2]) -> Result<f64> {
        self.pixel_at(point).map_or(Ok(f64::NAN), |pixel| self.pixels.at(pixel))
    }

    /// The [passes](Pixels::raise_to_passes) of some cells.
    pub(crate) fn passes(&self, cells: Window) -> Result<Pixels> {
        let mut passes = Pixels::read(&self.pixels, self.side, cells)?;
        (0..cells.cells()).for_each(|cell| passes.raise_to_passes(cell));
        Ok(passes)
    }

    /// The beds and the sills of some cells.
    pub(in crate::scenario) fn sills(&self, cells: Window) -> Result<Sills> {
        let wider = Window { rows: cells.rows + 1, cols: cells.cols + 1, ..cells };
        let passes = self.passes(wider)?;
        let sills = |at: usize| {
            [passes.of(at)[passes.lowest(at)], passes.sill(at, false), passes.sill(at, true)].map(f64::from)
        };
        Ok(wider.spans(cells, wider.cols).flatten().map(sills).collect())
    }

    /// The level from which water passes between two cells that share a face.
    pub fn sill_m(&self, cells: [Cell; 2]) -> Result<f64> {
        Ok(self.passes(Window::around(cells))?.sill(0, cells[0].col == cells[1].col).into())
    }

    /// The cell whose water a point has, if a bank hides the point from its own cell's. That is the first one which
    /// water would reach if it were poured there.
    pub(crate) fn cell_behind_bank(&self, point: [f64; 2]) -> Result<Option<Cell>> {
        let Some(Cell { row, col }) = self.pixel_at(point) else { return Ok(None) };
        let (own, place) =
            (Cell { row: row / self.side, col: col / self.side }, row % self.side * self.side + col % self.side);
        let cells = Window::around([own]).grown(2);
        let (mut heights, passes) = (Pixels::read(&self.pixels, self.side, cells)?, self.passes(cells)?);
        let mut shore = vec![(heights.of(cells.cells() / 2)[place], (cells.cells() / 2, place))];
        while let Some(next) = (0..shore.len()).min_by(|&a, &b| shore[a].0.total_cmp(&shore[b].0)) {
            let (height, (at, place)) = shore.remove(next);
            let [down, right] = [at / cells.cols, at % cells.cols].map(|steps| steps as isize - 2);
            if height >= Pixels::NODATA || down.abs().max(right.abs()) > 1 {
                continue;
            }
            if passes.of(at)[place] == height {
                let cell = Cell { row: own.row.wrapping_add_signed(down), col: own.col.wrapping_add_signed(right) };
                return Ok(Some(cell).filter(|&cell| cell != own));
            }
            for (at, place) in passes.beside(at, place) {
                shore.push((std::mem::replace(&mut heights.of_mut(at)[place], Pixels::NODATA), (at, place)));
            }
        }
        Ok(None)
    }

    /// Whether water that is poured at a point would run off, and so never come to that of the `cell` that stands for it.
    pub(crate) fn is_walled_off(&self, point: [f64; 2], cell: Cell) -> Result<bool> {
        let (own, window) = (Window::around([cell]), Window::around([cell]).grown(AWAY).refined(self.side));
        let Some(pixel) = self.pixel_at(point) else { return Ok(false) };
        let Some(from) = window.index_of(pixel) else { return Ok(false) };
        let passes = self.passes(Window::new(pixel.row / self.side, pixel.col / self.side, 1, 1))?;
        let place = pixel.row % self.side * self.side + pixel.col % self.side;
        if f64::from(passes.of(0)[place]) <= self.pixels.at(pixel)? + BANK_M {
            return Ok(false);
        }
        let levels_m = spill_levels(window, &self.pixels.read(window)?, &Default::default(), from);
        let lowest = window.spans(own.refined(self.side), window.cols).flatten().nth(self.passes(own)?.lowest(0));
        let held_m = levels_m[lowest.expect("it is one of the cell's pixels")];
        let is_on_rim = |at: &usize| [at / window.cols, at % window.cols].iter().any(|at| at % (window.cols - 1) == 0);
        Ok((0..window.cells()).filter(is_on_rim).any(|at| levels_m[at] < held_m - BANK_M))
    }

    /// The corner of a cell that a line has to go on to, if it ends on a bank, so that no water under `top_m` gets round
    /// that end. Both are in cells, from the grid's corner.
    pub(crate) fn corner_on_bank(&self, end: [f64; 2], top_m: f64) -> Result<Option<[f64; 2]>> {
        let [col, row] = end.map(|cells| (cells * self.side as f64).floor() as isize);
        let around = self.pixels.read(Window { row, col, rows: 1, cols: 1 }.grown(1))?;
        let bank_m = around.into_iter().map(|height_m| height_m.min(top_m)).fold(f64::MIN, f64::max) as f32;

        let [col, row] = end.map(|cells| cells.round() as isize);
        let passes = self.passes(Window { row: row - 2, col: col - 2, rows: 4, cols: 4 })?;
        // Each of the nine nearest corners, with the highest sill of the faces that meet there.
        let corners =
            Vec::from_iter((0..3).flat_map(|down| (0..3).map(move |right| (down, right))).map(|(down, right)| {
                let at = 4 * down + right;
                let sills = [(at, false), (at, true), (at + 1, true), (at + 4, false)]
                    .map(|(at, is_south)| passes.sill(at, is_south));
                let corner = [col + right as isize - 1, row + down as isize - 1].map(|cells| cells as f64);
                (corner, sills.into_iter().fold(f32::MIN, f32::max).min(bank_m))
            }));
        let highest_m = corners.iter().map(|corner| corner.1).fold(f32::MIN, f32::max);
        let apart = |corner: &[f64; 2]| (corner[0] - end[0]).powi(2) + (corner[1] - end[1]).powi(2);
        let high = corners.iter().filter(|corner| corner.1 >= highest_m - ALIKE_M).map(|corner| corner.0);
        Ok(high.min_by(|a, b| apart(a).total_cmp(&apart(b))).filter(|corner| apart(corner) >= 0.25))
    }
}
