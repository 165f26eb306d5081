//! A block's bed, roughness and soil. Only a breach changes any, and its notch follows from the time.
//!
//! It is a tile's first value, with the halo read straight from the rasters, so it is never sent and never saved.

mod contours;
pub mod drowned;
pub mod triggers;
pub mod walls;

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use ledgerline::Result;
use ledgerline::grid::Block;
use ledgerline_flood_io::{Field, Pixels, Scenario, Window};
use parking_lot::Mutex;

use crate::Model;
use crate::subgrid::tables::{self, Form, Tables};

/// The bed of nodata cells and of cells off the grid: a wall that no water tops.
pub const OUTSIDE: f32 = Pixels::NODATA;
const SOIL_LAYERS: usize = 3;

/// A block's ground tile: the beds, then n² and the soil if they vary, and any tables. Rows and columns are the tile's.
#[derive(Clone, Copy)]
pub struct Ground<'a> {
    /// The beds, in rows of the block's stride.
    pub bed: &'a [f32],
    /// Manning's n squared, likewise. Empty if it is uniform.
    pub n2: &'a [f32],
    /// The soil's three parameters, likewise, one after another. Empty if none of them varies.
    pub soil: &'a [f32],
    /// The tables of sub-grid terrain.
    pub tables: Tables<'a>,
}

/// The places in a window that breaches have cut, with their floors.
type Floors = Vec<(usize, f64)>;

/// A block's beds as breaches had cut them, when they were last needed.
#[derive(Default)]
pub struct Cut(Mutex<Option<(Floors, Arc<[f32]>)>>);

impl Cut {
    /// The [`Ground::bed_at`] a time, if a breach has begun to cut the tile.
    pub fn at(&self, scenario: &Scenario, (block, ground): (&Block, Ground<'_>), time_s: f64) -> Option<Arc<[f32]>> {
        let floors =
            Some(Floors::from_iter(scenario.notch_floors(window(block), time_s))).filter(|it| !it.is_empty())?;
        let mut last = self.0.lock();
        if last.as_ref().is_none_or(|(known, _)| *known != floors) {
            *last = Some((floors, ground.bed_at(scenario, block, time_s).into()));
        }
        last.as_ref().map(|(_, bed)| Arc::clone(bed))
    }
}

/// The cells that a block's tiles cover, halo and padding included.
pub fn window(block: &Block) -> Window {
    Window { cols: block.stride, ..own_window(block).grown(block.halo) }
}

/// A block's own cells.
pub fn own_window(block: &Block) -> Window {
    Window::new(block.row, block.col, block.rows, block.cols)
}

/// The rows of a block's tile that are its own.
#[inline(always)]
pub fn own_rows(block: &Block) -> Range<usize> {
    block.halo..block.halo + block.rows
}

/// The columns of a block's tile that are its own.
#[inline(always)]
pub fn own_cols(block: &Block) -> Range<usize> {
    block.halo..block.halo + block.cols
}

/// Whether a cell of a block's tile is its own.
pub fn owns(block: &Block, row: usize, col: usize) -> bool {
    own_rows(block).contains(&row) && own_cols(block).contains(&col)
}

/// The heights of the cells that a block's tiles cover. The padding beyond the halo is NaN, like nodata.
pub fn heights(scenario: &Scenario, block: &Block) -> Result<Vec<f64>> {
    let mut heights = scenario.terrain.read(window(block))?;
    heights.chunks_mut(block.stride).for_each(|row| row[block.cols + 2 * block.halo..].fill(f64::NAN));
    Ok(heights)
}

/// The bed of a cell with such a height.
fn bed(height: f64) -> f32 {
    if height.is_nan() { OUTSIDE } else { height as f32 }
}

/// The soil's parameters, if it has any and they are the same everywhere.
pub fn uniform_soil(scenario: &Scenario) -> Option<[f32; SOIL_LAYERS]> {
    match scenario.soil.as_ref()?.parameters {
        [Field::Uniform(first), Field::Uniform(second), Field::Uniform(third)] => {
            Some([first, second, third].map(|value| value as f32))
        }
        _ => None,
    }
}

impl<'a> Ground<'a> {
    /// The length of a block's tile.
    pub fn tile_len(scenario: &Scenario, block: &Block) -> usize {
        let layers = if matches!(scenario.manning, Field::Uniform(_)) { 1 } else { 2 };
        (layers
            + if scenario.soil.is_some() && uniform_soil(scenario).is_none() { SOIL_LAYERS } else { 0 }
            + Form::of(scenario).entries())
            * window(block).cells()
    }

    /// The form of a tile's tables, and where they start.
    fn tables_in(block: &Block, tile: &[f32]) -> (Form, usize) {
        let form = Form::of_tile(tile.len() / window(block).cells());
        (form, tile.len() - form.entries() * window(block).cells())
    }

    /// Without a soil, a tile has at most two layers.
    fn soil_len(block: &Block, layers: &[f32]) -> usize {
        let len = SOIL_LAYERS * window(block).cells();
        if layers.len() > len { len } else { 0 }
    }

    /// Fills a block's tile from the rasters.
    pub fn read(model: &Model, block: &Block, tile: &mut [f32]) -> Result<()> {
        let (scenario, window) = (&model.scenario, window(block));
        let (tile, tables) = tile.split_at_mut(Self::tables_in(block, tile).1);
        let (layers, soil) = tile.split_at_mut(tile.len() - Self::soil_len(block, tile));
        let (bed, n2) = layers.split_at_mut(window.cells());
        for (bed, height) in bed.iter_mut().zip(heights(scenario, block)?) {
            *bed = self::bed(height);
        }
        if scenario.subgrid.is_some() {
            tables::fill(model, (block, Window::new(0, 0, window.rows, window.cols), 0.0), bed, n2, tables)?;
        } else if !n2.is_empty() {
            for (n2, n) in n2.iter_mut().zip(scenario.manning.read(window)?) {
                *n2 = if n.is_nan() { 1.0 } else { (n * n) as f32 };
            }
        }
        for (layer, field) in
            soil.chunks_mut(window.cells()).zip(scenario.soil.iter().flat_map(|soil| &soil.parameters))
        {
            for ((parameter, value), &bed) in layer.iter_mut().zip(field.read(window)?).zip(&*bed) {
                *parameter = if bed < OUTSIDE { value as f32 } else { 0.0 };
            }
        }
        Ok(())
    }

    /// Its beds in the moments before a time. They are borrowed unless a breach has begun to cut the tile.
    pub fn bed_at(&self, scenario: &Scenario, block: &Block, time_s: f64) -> Cow<'a, [f32]> {
        let mut bed = Cow::Borrowed(self.bed);
        for (at, floor_m) in scenario.notch_floors(window(block), time_s).filter(|&(at, _)| self.bed[at] < OUTSIDE) {
            bed.to_mut()[at] = bed[at].min(floor_m as f32);
        }
        bed
    }

    /// The same with other beds.
    pub fn with_bed(self, bed: &'a [f32]) -> Self {
        Self { bed, ..self }
    }

    /// Views a block's tile.
    pub fn of(block: &Block, tile: &'a [f32]) -> Self {
        let (form, start) = Self::tables_in(block, tile);
        let (tile, tables) = tile.split_at(start);
        let (layers, soil) = tile.split_at(tile.len() - Self::soil_len(block, tile));
        let (bed, n2) = layers.split_at(window(block).cells());
        Self { bed, n2, soil, tables: Tables::new(form, block, tables) }
    }
}
