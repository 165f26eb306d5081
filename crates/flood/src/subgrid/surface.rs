//! The water's depth on each pixel, from the depths of the cells.

use ledgerline::Result;
use ledgerline_flood_io::{Pixels, Scenario, Subgrid, Window};

use crate::ground::OUTSIDE;

/// A pixel's water depends on cells up to this far from its own.
pub const REACH: usize = 2;

/// The water on the pixels under a window of cells. It is right only [`REACH`] cells or more inside that window.
pub struct Surface {
    side: usize,
    /// The cells of a row.
    cols: usize,
    /// Each pixel's height.
    pub heights: Pixels,
    /// Its [pass](Pixels::raise_to_passes), if its cell is wet or beside a wet one. Otherwise its height.
    pub passes: Pixels,
    /// Each pixel's depth.
    pub depths: Pixels,
    /// The sum of the depths that each cell stores, on both sides of its banks.
    pub stored: Vec<f32>,
    /// The pixels that have the water of another cell: each one's cell, its place in that, and the other cell.
    pub borrowed: Vec<[usize; 3]>,
}

impl Surface {
    /// From the depth of each cell, over the ground of a time.
    pub fn new(scenario: &Scenario, (side, time_s): (usize, f64), cells: Window, depths: &[f32]) -> Result<Self> {
        let (cols, beds) = (cells.cols, scenario.terrain_at(time_s).read(cells)?);
        let level = |(&depth, bed): (&f32, f64)| (depth > 0.0).then(|| f64::from(bed as f32) + f64::from(depth));
        let levels = Vec::from_iter(depths.iter().zip(beds).map(level));
        let heights = Pixels::read(&scenario.mapped_terrain(time_s), side, cells)?;
        let (passes, depths) = (heights.clone(), Pixels::zeros(side, cells));
        let mut surface =
            Self { side, cols, heights, passes, depths, stored: vec![0.0; levels.len()], borrowed: Vec::new() };

        let inner = (1..cells.rows - 1).flat_map(|row| row * cols + 1..(row + 1) * cols - 1);
        let is_near_water =
            |at: &usize| [at - cols, *at, at + cols].iter().any(|at| levels[at - 1..at + 2] != [None; 3]);
        let near = Vec::from_iter(inner.filter(is_near_water));
        let shore = near.iter().copied().filter(|&at| levels[at].is_none());
        (0..levels.len())
            .filter(|&at| levels[at].is_some())
            .chain(shore)
            .for_each(|at| surface.passes.raise_to_passes(at));
        near.iter().for_each(|&at| surface.flood(&levels, at));
        surface.spread_behind_banks(&near);
        Ok(surface)
    }

    /// How much the water of a cell rises from one pixel to the next, eastward or southward. Only neighbours that it is
    /// joined to count, and the gentler of the two slopes.
    fn slope(&self, levels: &[Option<f64>], at: usize, is_south: bool) -> f64 {
        let next = if is_south { self.cols } else { 1 };
        let rise = |from: usize| {
            let (before_m, after_m) = levels[from].zip(levels[from + next])?;
            (before_m.max(after_m) > self.passes.sill(from, is_south).into()).then_some(after_m - before_m)
        };
        match (rise(at - next), rise(at)) {
            (Some(first), Some(second)) if first * second > 0.0 => {
                first.abs().min(second.abs()).copysign(first) / self.side as f64
            }
            _ => 0.0,
        }
    }

    /// Puts a cell's water on the pixels that it reaches. Its surface slopes like that around it, and keeps its volume.
    fn flood(&mut self, levels: &[Option<f64>], at: usize) {
        let (Some(mut level_m), side) = (levels[at], self.side) else { return };
        let [east, south] = [false, true].map(|is_south| self.slope(levels, at, is_south));
        let tilts = (0..side).flat_map(|row| (0..side).map(move |col| south * row as f64 + east * col as f64));
        let heights = self.heights.of(at).iter().map(|&height| f64::from(height));
        let held_m: f64 = heights.clone().map(|height_m| (level_m - height_m).max(0.0)).sum();
        self.stored[at] = held_m as f32;
        if [east, south] != [0.0; 2] {
            let mut tilted =
                Vec::from_iter(heights.clone().zip(tilts.clone()).map(|(height_m, tilt_m)| height_m - tilt_m));
            level_m = Subgrid::level(&mut tilted, held_m);
        }
        let ground = heights.zip(self.passes.of(at)).zip(tilts);
        for (depth, ((height_m, &pass), tilt_m)) in self.depths.of_mut(at).iter_mut().zip(ground) {
            *depth = if level_m + tilt_m > pass.into() { (level_m + tilt_m - height_m) as f32 } else { 0.0 };
        }
    }

    /// Lets water spread to the pixels of some cells that a bank hides from their own cell's water, for up to a cell's side.
    fn spread_behind_banks(&mut self, cells: &[usize]) {
        let side = self.side;
        let pixels = cells.iter().flat_map(|&cell| (0..side * side).map(move |pixel| (cell, pixel)));
        let is_hidden = |&(cell, pixel): &(usize, usize)| {
            self.depths.of(cell)[pixel] == 0.0
                && self.heights.of(cell)[pixel] < self.passes.of(cell)[pixel].min(OUTSIDE)
        };
        let (mut hidden, mut sources) = (Vec::from_iter(pixels.filter(is_hidden)), std::collections::BTreeMap::new());
        for _ in 0..side {
            let mut reached = Vec::new();
            hidden.retain(|&(cell, pixel)| {
                let (height, pass) = (self.heights.of(cell)[pixel], self.passes.of(cell)[pixel]);
                let offer = |from: (usize, usize)| {
                    let theirs = self.depths.of(from.0)[from.1];
                    let depth = (theirs + (self.heights.of(from.0)[from.1] - height)).min(pass - height);
                    (theirs > 0.0 && depth > 0.0).then_some((depth, from))
                };
                let best =
                    self.heights.beside(cell, pixel).into_iter().filter_map(offer).max_by(|a, b| a.0.total_cmp(&b.0));
                reached.extend(best.map(|(depth, from)| (cell, pixel, depth, *sources.get(&from).unwrap_or(&from.0))));
                best.is_none()
            });
            for (cell, pixel, depth, source) in reached {
                self.depths.of_mut(cell)[pixel] = depth;
                sources.insert((cell, pixel), source);
            }
        }
        self.borrowed = sources.into_iter().map(|((cell, pixel), source)| [cell, pixel, source]).collect();
    }
}
