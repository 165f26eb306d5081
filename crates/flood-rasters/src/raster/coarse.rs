//! Layers whose pixels are much larger than the terrain's cells, as a radar's are.

use std::sync::Arc;

use crate::{Cell, Grid, Raster, Result, Window};

/// The much larger pixels that a raster takes its values from. Together these two say all that it does, in far fewer numbers.
pub struct Coarse {
    /// The values of the pixels around the terrain. One that can't be meant is NaN.
    pub pixels: Raster,
    /// On the terrain's grid, the place among those of each cell's pixel. Rasters with the same pixels may share it.
    pub places: Arc<Raster>,
}

/// Which pixels of a coarse grid lie over the terrain. All frames on that grid share one.
pub struct Footprint {
    /// A window that holds all those pixels.
    pixels: Window,
    places: Arc<Raster>,
}

impl Footprint {
    /// `under` gives the pixel under each cell of a window of the terrain.
    pub fn new(
        terrain: &Raster,
        pixels: Window,
        under: impl Fn(Window) -> Result<Vec<Cell>> + Send + Sync + 'static,
    ) -> Arc<Footprint> {
        let place = move |pixel| pixels.index_of(pixel).map_or(f64::NAN, |at| at as f64);
        let places = terrain.derived(move |_, window| Ok(under(window)?.into_iter().map(place).collect())).into();
        Arc::new(Footprint { pixels, places })
    }

    /// Tells a `layer` that its values are those of `pixels`, after `convert`.
    pub fn describe(
        &self,
        (layer, pixels): (Raster, Raster),
        convert: impl Fn(f64) -> Option<f64> + Send + Sync + 'static,
    ) -> Raster {
        let all = self.pixels;
        self.attach(layer, move |part| {
            let values = pixels.read(Window { row: part.row + all.row, col: part.col + all.col, ..part })?;
            Ok(values.into_iter().map(|value| convert(value).unwrap_or(f64::NAN)).collect())
        })
    }

    /// The same, given a way to read its [`Coarse::pixels`].
    pub fn attach(&self, layer: Raster, read: impl Fn(Window) -> Result<Vec<f64>> + Send + Sync + 'static) -> Raster {
        let pixels = Raster::new(Grid::new(self.pixels.rows, self.pixels.cols, 1.0), Arc::default(), read);
        layer.made_of(Coarse { pixels, places: Arc::clone(&self.places) })
    }
}
