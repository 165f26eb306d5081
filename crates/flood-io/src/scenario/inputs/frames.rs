//! Rain as pairs with a GeoTIFF or an ASCII grid for each of many frames.
//!
//! A node learns each frame's grid from the node that has read its header, and opens the file only when its time comes.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use toml::{Spanned, Value};

use super::listing::has_ending;
use super::rasters::TILES;
use super::{Inputs, Shared};
use crate::raster::Check;
use crate::table::RAIN;
use crate::{Error, Field, Grid, Raster, Result};

/// Every node opens fewer by itself.
const MANY: usize = 16;

/// A frame whose header some node has read.
pub(in crate::scenario) struct Unopened {
    /// Its own grid, if it is coarse.
    pixels: Option<Grid>,
    is_in_rows: bool,
    open: Box<dyn Fn() -> Result<Raster> + Send + Sync>,
}

impl Inputs<'_> {
    /// An entry for each pair, or none at all if this process is to open all frames at once.
    pub fn unopened_frames(
        &mut self,
        at: &Spanned<Value>,
        pairs: &[(f64, &Value)],
        terrain: &Raster,
    ) -> Result<Vec<Option<Unopened>>> {
        let file = |value: &Value| {
            value.get("file").unwrap_or(value).as_str().map(PathBuf::from).filter(|it| has_ending(it, TILES.endings))
        };
        let (paths, values): (Vec<_>, Vec<_>) =
            pairs.iter().filter_map(|&(_, it)| Some((file(it)?, it.clone()))).unzip();
        if self.flow.is_none() || paths.len() < MANY {
            return Ok(Vec::new());
        }
        let (document, ground, duration_s) = (self.document.clone(), self.ground.clone(), self.run.duration_s);
        let (at, own_terrain) = (at.clone(), terrain.clone());
        let open = Arc::new(move |frame: usize| {
            let mut shared = Shared::default();
            let mut inputs =
                Inputs { ground: ground.clone(), ..Inputs::new(&document, (&mut shared, None), None, duration_s)? };
            let Field::Raster(raster) = inputs.in_common_set(|it| it.rate(&at, &values[frame], &own_terrain))? else {
                unreachable!("a file gives a raster")
            };
            let is_in_rows = inputs.checks.iter().any(|check| check.is_in_rows);
            Ok::<_, Error>((raster, shared.footprint.map(|(pixels, _)| pixels), is_in_rows))
        });
        let own = Arc::clone(&open);
        let header = move |frame| {
            let (_, pixels, is_in_rows) = own(frame)?;
            let pixels = pixels.unwrap_or(Grid::new(0, 0, 1.0));
            Ok([&pixels.to_numbers()[..], &[pixels.unit_m, is_in_rows.into()]].concat())
        };
        let mut frames = self.of_each(&paths, |_| 8, header)?.into_iter().enumerate().map(|(frame, numbers)| {
            let (open, pixels) = (Arc::clone(&open), Grid::from_numbers(&numbers, numbers[6]));
            let open = Box::new(move || Ok(open(frame)?.0));
            Unopened { pixels: (pixels.rows > 0).then_some(pixels), is_in_rows: numbers[7] != 0.0, open }
        });
        Ok(pairs.iter().map(|(_, value)| file(value).and_then(|_| frames.next())).collect())
    }

    /// A frame's rates on the terrain's grid. Its file is opened by the first read.
    pub fn frame_for_later(&mut self, frame: Unopened, written: &Value, terrain: &Raster) -> Raster {
        let (Unopened { pixels, is_in_rows, open }, known) = (frame, OnceLock::new());
        let opened = Arc::new(move || known.get_or_init(&open).clone());
        let own = Arc::clone(&opened);
        let mut raster = terrain.derived(move |_, window| own()?.read(window));
        if let Some(pixels) = pixels {
            let read = move |part| opened()?.coarse().expect("its header has said so").pixels.read(part);
            raster = self.footprint(pixels, terrain).attach(raster, read);
        }
        self.check(RAIN.key, written, Check { raster: raster.clone(), is_in_rows, is_ground: false, survey: None });
        raster
    }
}
