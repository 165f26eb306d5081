//! The pixels under some cells, and the banks among them.

use super::bands;
use crate::{Raster, Result, Window};

/// A value for each pixel under a window of cells. Those of one cell lie together, row by row.
#[derive(Clone)]
pub struct Pixels {
    /// The pixels along a cell.
    side: usize,
    /// The cells of a row.
    cols: usize,
    values: Vec<f32>,
}

impl Pixels {
    /// The value of nodata: a wall that no water tops.
    pub const NODATA: f32 = 1e30;

    /// All zeros.
    pub fn zeros(side: usize, cells: Window) -> Self {
        Self { side, cols: cells.cols, values: vec![0.0; cells.refined(side).cells()] }
    }

    /// Reads them from a raster of pixels.
    pub fn read(raster: &Raster, side: usize, cells: Window) -> Result<Self> {
        let mut values = Vec::with_capacity(cells.refined(side).cells());
        for band in bands(cells, side) {
            for lines in raster.read(band.refined(side))?.chunks(cells.cols * side * side) {
                match side {
                    2 => gather::<2>(lines, &mut values),
                    4 => gather::<4>(lines, &mut values),
                    _ => gather::<8>(lines, &mut values),
                }
            }
        }
        Ok(Self { side, cols: cells.cols, values })
    }

    /// Those of the cell at a place in the window.
    #[inline]
    pub fn of(&self, cell: usize) -> &[f32] {
        &self.values[cell * self.side * self.side..][..self.side * self.side]
    }

    /// The same, to change.
    #[inline]
    pub fn of_mut(&mut self, cell: usize) -> &mut [f32] {
        &mut self.values[cell * self.side * self.side..][..self.side * self.side]
    }

    /// The four pixels around one, each by its cell and its place in that. Its cell is not on the window's rim.
    pub fn beside(&self, cell: usize, place: usize) -> [(usize, usize); 4] {
        let (side, last) = (self.side, self.side - 1);
        [
            if !place.is_multiple_of(side) { (cell, place - 1) } else { (cell - 1, place + last) },
            if place % side < last { (cell, place + 1) } else { (cell + 1, place - last) },
            if place / side > 0 { (cell, place - side) } else { (cell - self.cols, place + last * side) },
            if place / side < last { (cell, place + side) } else { (cell + self.cols, place - last * side) },
        ]
    }

    /// Of passes, the level from which water crosses a cell's east or south face.
    pub fn sill(&self, cell: usize, is_south: bool) -> f32 {
        let [next, along, across] = if is_south { [self.cols, self.side, 1] } else { [1, 1, self.side] };
        let (before, after) = (&self.of(cell)[(self.side - 1) * along..], self.of(cell + next));
        (0..self.side).map(|line| before[line * across].max(after[line * across])).fold(Self::NODATA, f32::min)
    }

    /// The place of a cell's lowest pixel.
    pub fn lowest(&self, cell: usize) -> usize {
        lowest(self.of(cell))
    }

    /// Raises each height of a cell to its *pass*: the level at which water from the cell's lowest pixel gets there. That
    /// is the pixel's own height, unless a bank lies between the two.
    pub fn raise_to_passes(&mut self, cell: usize) {
        match self.side {
            2 => raise_to_passes::<2>(self.of_mut(cell)),
            4 => raise_to_passes::<4>(self.of_mut(cell)),
            _ => raise_to_passes::<8>(self.of_mut(cell)),
        }
    }
}

/// Appends the `lines` of pixels under one row of cells, cell by cell.
fn gather<const SIDE: usize>(lines: &[f64], values: &mut Vec<f32>) {
    let (lines, cols) = (lines.as_chunks::<SIDE>().0, lines.len() / (SIDE * SIDE));
    for col in 0..cols {
        (0..SIDE)
            .for_each(|line| values.extend(lines[line * cols + col].map(|value| (value as f32).min(Pixels::NODATA))));
    }
}

/// The place of the first of the lowest of some heights.
fn lowest(heights: &[f32]) -> usize {
    (1..heights.len()).fold(0, |lowest, at| if heights[at] < heights[lowest] { at } else { lowest })
}

fn raise_to_passes<const SIDE: usize>(heights: &mut [f32]) {
    let (start, mut passes) = (lowest(heights), [[Pixels::NODATA; SIDE]; SIDE]);
    passes[start / SIDE][start % SIDE] = heights[start];
    loop {
        let before = passes;
        let mut spill = |from: [usize; 2], [row, col]: [usize; 2]| {
            let (brought, height, own) = (passes[from[0]][from[1]], heights[row * SIDE + col], passes[row][col]);
            let level = if brought > height { brought } else { height };
            passes[row][col] = if level < own { level } else { own };
        };
        let mut step = |from: usize, to: usize| {
            (0..SIDE).for_each(|row| spill([row, from], [row, to]));
            (0..SIDE).for_each(|col| spill([from, col], [to, col]));
        };
        (1..SIDE).for_each(|to| step(to - 1, to));
        (1..SIDE).rev().for_each(|from| step(from, from - 1));
        if passes == before || passes.as_flattened() == heights {
            return heights.copy_from_slice(passes.as_flattened());
        }
    }
}
