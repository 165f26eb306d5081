//! Sub-grid terrain: cells that are several of the terrain's pixels wide, and keep those pixels.

mod courses;
mod pixels;
mod places;

use std::sync::Arc;

pub use pixels::Pixels;

use super::{Initial, Scenario};
use crate::{Grid, Raster, Result, Window};

/// The pixels under a scenario's cells.
#[derive(Clone)]
pub struct Subgrid {
    /// How many lie along a cell.
    pub side: usize,
    /// Their heights.
    pub pixels: Raster,
    /// The height of the pixel under each gauge. One that isn't listed stands on its cell's lowest.
    pub gauges_m: Vec<f64>,
    /// Likewise, the heights under the parts of each inflow's line.
    pub inflows_m: Vec<Vec<f64>>,
}

impl Subgrid {
    /// The sides that a cell may have.
    pub const SIDES: [usize; 3] = [2, 4, 8];

    /// The level at which the depths on some pixels add up to `sum_m`. It sorts their heights.
    pub fn level(heights_m: &mut [f64], mut sum_m: f64) -> f64 {
        heights_m.sort_unstable_by(f64::total_cmp);
        // Spread over any other number of the lowest pixels, the water would stand higher.
        let spread = (1..).zip(&*heights_m).map(|(count, height_m)| {
            sum_m += height_m;
            sum_m / f64::from(count)
        });
        spread.fold(f64::INFINITY, f64::min)
    }

    /// A raster of cells, which cover all pixels.
    fn in_cells(&self, read: impl Fn(&Subgrid, Window) -> Result<Vec<f64>> + Send + Sync + 'static) -> Raster {
        let (pixels, side, this) = (*self.pixels.grid(), self.side, self.clone());
        let grid = Grid {
            rows: pixels.rows.div_ceil(side),
            cols: pixels.cols.div_ceil(side),
            cell_width: pixels.cell_width * side as f64,
            cell_height: pixels.cell_height * side as f64,
            ..pixels
        };
        Raster::new(grid, Arc::new(self.pixels.crs().clone()), move |window| read(&this, window))
    }

    /// For each of some cells, the one height of its pixels that `choose` prefers.
    fn chosen(&self, cells: Window, choose: impl Fn(f64, f64) -> f64 + Copy) -> Result<Vec<f64>> {
        let mut chosen = Vec::with_capacity(cells.cells());
        for band in bands(cells, self.side) {
            for lines in self.pixels.read(band.refined(self.side))?.chunks_mut(cells.cols * self.side * self.side) {
                let (first, rest) = lines.split_at_mut(cells.cols * self.side);
                for line in rest.chunks(first.len()) {
                    first.iter_mut().zip(line).for_each(|(first, &other)| *first = choose(*first, other));
                }
                chosen.extend(first.chunks(self.side).map(|heights| heights.iter().copied().fold(f64::NAN, choose)));
            }
        }
        Ok(chosen)
    }

    /// Heights of cells that show every bank, unlike their beds. Each is the highest sill of the cell's faces, as far as
    /// its own pixels are so high. So what water can go round, such as the corner of a house, is no bank.
    pub(crate) fn banks(&self) -> Raster {
        self.in_cells(|subgrid, cells| {
            let (around, mut heights_m) = (cells.grown(1), subgrid.chosen(cells, f64::max)?);
            let passes = subgrid.passes(around)?;
            for (height_m, at) in heights_m.iter_mut().zip(around.spans(cells, around.cols).flatten()) {
                let faces = [(at, false), (at, true), (at - 1, false), (at - around.cols, true)];
                let sills = faces.map(|(at, is_south)| passes.sill(at, is_south)).into_iter();
                let sill = sills.filter(|&sill| sill < Pixels::NODATA).reduce(f32::max);
                *height_m = sill.map_or(*height_m, |sill| height_m.clamp(f64::MIN, sill.into()));
            }
            Ok(heights_m)
        })
    }

    /// The depth of each of some cells, once the water that `depths` puts on its pixels has come to one level. Pixels
    /// behind a bank don't count, so a lake stays level, and on its own side.
    fn levelled(&self, depths: &Raster, cells: Window) -> Result<Vec<f64>> {
        let depths = Pixels::read(depths, self.side, cells)?;
        let is_water = |depth: f32| 0.0 < depth && depth < Pixels::NODATA;
        let wet = Vec::from_iter((0..cells.cells()).filter(|&cell| depths.of(cell).iter().copied().any(is_water)));
        let (mut levelled, mut open_m) = (vec![0.0; cells.cells()], Vec::new());
        if wet.is_empty() {
            return Ok(levelled);
        }
        let heights = Pixels::read(&self.pixels, self.side, cells)?;
        let mut passes = heights.clone();
        for cell in wet {
            passes.raise_to_passes(cell);
            let mut sum_m = 0.0;
            open_m.clear();
            for ((&height, &pass), &depth) in heights.of(cell).iter().zip(passes.of(cell)).zip(depths.of(cell)) {
                let depth = if is_water(depth) { depth } else { 0.0 };
                if height + depth >= pass && pass < Pixels::NODATA {
                    sum_m += f64::from(depth);
                    open_m.push(f64::from(height));
                }
            }
            if sum_m > 0.0 {
                levelled[cell] = Subgrid::level(&mut open_m, sum_m) - open_m[0];
            }
        }
        Ok(levelled)
    }
}

/// Some cells in bands of rows, whose pixels stay in a CPU's cache.
fn bands(cells: Window, side: usize) -> impl Iterator<Item = Window> {
    let rows = ((1 << 15) / (cells.cols * side * side)).max(1);
    let band =
        move |first: usize| Window { row: cells.row + first as isize, rows: rows.min(cells.rows - first), ..cells };
    (0..cells.rows).step_by(rows).map(band)
}

impl Scenario {
    /// Makes cells of `side` by `side` pixels of the terrain. Call it before giving the scenario anything that names a cell.
    pub fn use_subgrid(&mut self, side: usize) {
        assert!(Subgrid::SIDES.contains(&side), "a cell is 2, 4 or 8 pixels wide");
        let subgrid = Subgrid { side, pixels: self.terrain.clone(), gauges_m: Vec::new(), inflows_m: Vec::new() };
        self.terrain = subgrid.in_cells(|subgrid, cells| subgrid.chosen(cells, f64::min));
        self.subgrid = Some(subgrid);
    }

    /// The ground under the maps of a time.
    pub fn mapped_terrain(&self, time_s: f64) -> Raster {
        let Some(Subgrid { side, pixels, .. }) = &self.subgrid else { return self.terrain_at(time_s) };
        self.notched(pixels, *side, time_s)
    }

    /// The key that sub-grid terrain can't be solved with, if it has one, and what to do about it.
    pub fn unfit_for_subgrid(&self) -> Option<String> {
        let (key, reason) = match self.subgrid {
            Some(_) if self.has_rain() => ("rain_mm_h", "rain would run off a cell's slopes far too fast"),
            Some(_) if self.soil.is_some() || self.infiltration_m_s > 0.0 => {
                ("infiltration_mm_h", "only a part of a cell may be wet")
            }
            _ => return None,
        };
        Some(format!("`{key}` doesn't work with the terrain's `subgrid`, since {reason}. Delete one of the two"))
    }

    /// The depth of each cell's first water, if that comes from a raster.
    pub fn first_depths(&self) -> Option<Raster> {
        let Initial::Depth(depths) = self.initial.clone() else { return None };
        let depths = match &self.subgrid {
            Some(subgrid) => subgrid.in_cells(move |subgrid, cells| subgrid.levelled(&depths, cells)),
            None => depths,
        };
        Some(match &self.uncut_terrain {
            Some(uncut) => super::first_depths::regraded(depths, uncut.clone(), self.terrain.clone()),
            None => depths,
        })
    }
}
