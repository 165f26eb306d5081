//! Reading every cell of a scenario's rasters once, so that a fault refuses the run before its first step.
//!
//! The launcher does it on all its cores, a piece at a time. A layer that is coarser than the terrain is read on its
//! own pixels, so a week of radar costs what its files hold, and not that many terrains.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use ledgerline_files::in_parallel;

use super::Source;
use super::cells::Coarse;
use crate::{Cell, Error, Grid, Raster, Result, Window};

/// About how many cells one thread holds.
const PIECE_CELLS: usize = 1 << 18;
/// The rows of a piece of a tiled file: whole tiles of the usual sizes.
const PIECE_ROWS: usize = 512;

/// A window of a raster that refuses its faulty cells when they are read.
pub(crate) struct Check {
    raster: Raster,
    window: Window,
    /// Its file is stored row by row, and not in tiles.
    is_in_rows: bool,
}

impl Check {
    /// Of all of a raster on the terrain's grid.
    pub fn of_cells(raster: &Raster, source: &Source) -> Check {
        Check { raster: raster.clone(), window: raster.grid().window(), is_in_rows: source.is_in_rows }
    }

    /// Of a layer, by the `pixels` that it takes its values from. One that is not `is_sound` counts only where there is
    /// terrain, and there the layer says what is wrong with it.
    pub fn of_pixels(
        (layer, pixels): (&Raster, Raster),
        footprint: Arc<Footprint>,
        is_sound: impl Fn(f64) -> bool + Send + Sync + 'static,
    ) -> Check {
        let (layer, window) = (layer.clone(), footprint.pixels);
        let raster = pixels.then(move |window, values| {
            for (pixel, _) in window.each_cell().zip(&*values).filter(|(_, value)| !is_sound(**value)) {
                footprint.cell_under(pixel)?.map(|cell| layer.at(cell)).transpose()?;
            }
            Ok(())
        });
        Check { raster, window, is_in_rows: false }
    }

    /// The pieces overlap by a cell, as a cliff may run between two.
    fn pieces(&self) -> impl Iterator<Item = Window> {
        let cols = if self.is_in_rows { self.window.cols.min(PIECE_CELLS / 8) } else { PIECE_CELLS / PIECE_ROWS };
        let (whole, rows) = (self.window, PIECE_CELLS / cols);
        whole
            .blocks_touched(rows, cols)
            .filter_map(move |(row, col)| Window::new(row * rows, col * cols, rows + 1, cols + 1).overlap(whole))
    }
}

/// Gives the pixel under each cell of a window of the terrain.
type Under = dyn Fn(Window) -> Result<Vec<Cell>> + Send + Sync;

/// Which pixels of a coarse grid lie over the terrain. All frames on that grid share one.
pub(crate) struct Footprint {
    terrain: Raster,
    /// A window that holds all those pixels.
    pixels: Window,
    under: Arc<Under>,
    /// See [`Coarse::places`].
    places: Arc<Raster>,
    /// A cell with a height for each pixel that has one. It takes a pass over the terrain, so it waits for a faulty pixel.
    cells: OnceLock<Result<HashMap<(usize, usize), Cell>>>,
}

impl Footprint {
    pub fn new(
        terrain: &Raster,
        pixels: Window,
        under: impl Fn(Window) -> Result<Vec<Cell>> + Send + Sync + 'static,
    ) -> Arc<Footprint> {
        let under: Arc<Under> = Arc::new(under);
        let (own, place) = (Arc::clone(&under), move |pixel| pixels.index_of(pixel).map_or(f64::NAN, |at| at as f64));
        let places = terrain.derived(move |_, window| Ok(own(window)?.into_iter().map(place).collect())).into();
        Arc::new(Footprint { terrain: terrain.clone(), pixels, under, places, cells: OnceLock::new() })
    }

    /// Tells a `layer` that its values are those of `pixels`, after `convert`.
    pub fn describe(
        &self,
        (layer, pixels): (Raster, Raster),
        convert: impl Fn(f64) -> Option<f64> + Send + Sync + 'static,
    ) -> Raster {
        let all = self.pixels;
        let pixels = Raster::new(Grid::new(all.rows, all.cols, 1.0), Arc::default(), move |part| {
            let values = pixels.read(Window { row: part.row + all.row, col: part.col + all.col, ..part })?;
            Ok(values.into_iter().map(|value| convert(value).unwrap_or(f64::NAN)).collect())
        });
        layer.made_of(Coarse { pixels, places: Arc::clone(&self.places) })
    }

    fn cell_under(&self, pixel: Cell) -> Result<Option<Cell>> {
        let cells = self.cells.get_or_init(|| self.find_cells()).as_ref().map_err(Error::clone)?;
        Ok(cells.get(&(pixel.row, pixel.col)).copied())
    }

    fn find_cells(&self) -> Result<HashMap<(usize, usize), Cell>> {
        let pieces = Vec::from_iter(Check::of_cells(&self.terrain, &Source::default()).pieces());
        let found = in_parallel(&pieces, |&piece| {
            let (mut cells, mut last) = (HashMap::new(), None);
            for ((cell, height), pixel) in piece.each_cell().zip(self.terrain.read(piece)?).zip((self.under)(piece)?) {
                if !height.is_nan() && last.replace(pixel) != Some(pixel) {
                    cells.entry((pixel.row, pixel.col)).or_insert(cell);
                }
            }
            Ok(cells)
        })?;
        Ok(found.into_iter().rev().flatten().collect())
    }
}

/// Reads all their pieces, and returns the first fault.
pub(crate) fn read_all(checks: &[Check]) -> Result<()> {
    let pieces = checks.iter().flat_map(|check| check.pieces().map(move |piece| (check, piece)));
    in_parallel(&Vec::from_iter(pieces), |(check, piece)| check.raster.read(*piece).map(drop)).map(drop)
}
