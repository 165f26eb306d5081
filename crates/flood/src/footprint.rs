//! Which pixel of coarse rain lies over each cell of a block. All frames on one grid share that, so a process finds it once.

use std::sync::Arc;

use ledgerline::Result;
use ledgerline::grid::Block;
use ledgerline_flood_io::{Cell, Coarse, Raster, Window};
use parking_lot::Mutex;

use crate::ground::{self, OUTSIDE};

/// Cells that follow one another in a tile, and are under one pixel.
#[derive(Clone, Copy)]
struct Run {
    len: u16,
    /// The pixel's place in [`Runs::pixels`], unless the cells are outside the terrain.
    place: Option<u32>,
}

/// All the cells of a tile.
struct Runs {
    /// The [`Coarse::places`] that they are from.
    source: Arc<Raster>,
    /// The pixels around the tile.
    pixels: Window,
    runs: Vec<Run>,
}

/// Those of the grid that a block's rain last had.
#[derive(Default)]
pub struct Footprint(Mutex<Option<Runs>>);

impl Footprint {
    /// Gives each cell of a tile `convert` of its pixel's value, or 0 if its `bed` is outside the terrain. Returns `false` if
    /// a pixel has no value, so that the frame itself can say what is wrong.
    pub fn fill(
        &self,
        Coarse { pixels, places }: &Coarse,
        (block, bed): (&Block, &[f32]),
        convert: impl Fn(f64) -> f32,
        mut tile: &mut [f32],
    ) -> Result<bool> {
        let mut last = self.0.lock();
        let runs = match last.take().filter(|runs| Arc::ptr_eq(&runs.source, places)) {
            Some(runs) => last.insert(runs),
            None => last.insert(Runs::find(places, pixels.grid().cols, block, bed)?),
        };
        let values = if runs.pixels.cells() > 0 { pixels.read(runs.pixels)? } else { Vec::new() };
        for &Run { len, place } in &runs.runs {
            let value = place.map_or(0.0, |place| values.get(place as usize).copied().unwrap_or(f64::NAN));
            if value.is_nan() {
                return Ok(false);
            }
            tile.split_off_mut(..len.into()).expect("the runs cover the tile").fill(convert(value));
        }
        Ok(true)
    }
}

impl Runs {
    /// From the places of the cells' pixels, which are in rows of `cols`.
    fn find(source: &Arc<Raster>, cols: usize, block: &Block, bed: &[f32]) -> Result<Self> {
        let mut places = source.read(ground::window(block))?;
        // A cell of the terrain that has no pixel keeps its NaN.
        places.iter_mut().zip(bed).filter(|(_, bed)| **bed >= OUTSIDE).for_each(|(place, _)| *place = -1.0);
        let runs = places.chunks(block.stride).flat_map(|row| row.chunk_by(|one, other| one == other));
        let pixel =
            |place: f64| (place >= 0.0).then(|| Cell { row: place as usize / cols, col: place as usize % cols });
        let mut used = runs.clone().filter_map(|run| pixel(run[0])).peekable();
        let pixels = if used.peek().is_some() { Window::around(used) } else { Window::new(0, 0, 0, 0) };
        let place = |place| pixel(place).and_then(|pixel| pixels.index_of(pixel)).map_or(u32::MAX, |at| at as u32);
        let run = |run: &[f64]| Run { len: run.len() as u16, place: (run[0] != -1.0).then(|| place(run[0])) };
        Ok(Self { source: Arc::clone(source), pixels, runs: runs.map(run).collect() })
    }
}
