//! The rasters that keys name: a file, a VRT, or tiles in a folder, a pattern or a list.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::Deserialize;
use toml::{Spanned, Value};

use super::super::document::beside;
use super::Inputs;
use super::listing::Kind;
use crate::extract::append;
use crate::raster::{Mosaic, Prepare, Source, open_tile, quoted, vrt};
use crate::scenario::fillers::Meaning;
use crate::scenario::terrain::DESIGN;
use crate::{Grid, Raster, Result, Window};

/// A block of a raster in strips needs the whole width of its rows, and needs them again wherever it moves. From this width on, the
/// file's few holders can't serve that to all machines. See journal/rehearsing-the-city.md.
const WIDE_COLS: usize = 2048;

pub(super) const TILES: Kind = Kind { endings: &["tif", "tiff", "asc"], is_whole: |_| false };

/// How a key names a raster.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(in crate::scenario) struct RasterKeys {
    /// A path, a folder or a pattern, or a list of such.
    #[serde(alias = "file")]
    pub files: Value,
    pub unit: Option<String>,
    /// Only for the terrain.
    pub cell_m: Option<f64>,
    /// Likewise.
    pub subgrid: Option<bool>,
    /// Only for the terrain and its edits.
    pub zeros: Option<Meaning>,
    /// Likewise.
    pub cells_of_255: Option<Meaning>,
}

/// Whether a value names a raster, and is not a number or a table of other keys.
pub(in crate::scenario) fn names_files(value: &Value) -> bool {
    value.is_str() || value.is_array() || value.get("file").or(value.get("files")).is_some()
}

/// A raster's pixels, as its files have them.
#[derive(Clone)]
pub(in crate::scenario) enum Pixels {
    File(Raster, Arc<Source>),
    Tiles(Arc<Mosaic>),
}

impl Pixels {
    pub fn source(&self) -> &Source {
        match self {
            Pixels::File(_, source) => source,
            Pixels::Tiles(mosaic) => &mosaic.source,
        }
    }

    /// Where they may have values.
    pub fn windows(&self) -> Vec<Window> {
        match self {
            Pixels::File(raster, _) => vec![raster.grid().window()],
            Pixels::Tiles(mosaic) => mosaic.tiles.iter().map(|tile| tile.window).collect(),
        }
    }

    /// Their values as they are.
    pub fn raster(&self) -> Raster {
        self.prepared(|raster, _| Ok(raster)).expect("nothing refuses them")
    }

    /// Their values, with each file passed through a step.
    pub fn prepared(&self, prepare: impl Prepare) -> Result<Raster> {
        match self {
            Pixels::File(raster, source) => prepare(raster.clone(), source),
            Pixels::Tiles(mosaic) => Ok(mosaic.raster(prepare)),
        }
    }
}

impl Inputs<'_> {
    /// The raster that a value names, and its other keys.
    pub fn raster(&mut self, at: &Spanned<Value>, value: &Value, key: &str) -> Result<(Pixels, RasterKeys)> {
        let keys = match value {
            Value::Table(_) => self.keys(at, value, key)?,
            files => RasterKeys {
                files: files.clone(),
                unit: None,
                cell_m: None,
                subgrid: None,
                zeros: None,
                cells_of_255: None,
            },
        };
        if let Some(own) = keys
            .cell_m
            .map(|_| "cell_m")
            .or(keys.subgrid.map(|_| "subgrid"))
            .or(keys.zeros.map(|_| "zeros").or(keys.cells_of_255.map(|_| "cells_of_255")).filter(|_| key != DESIGN))
            .filter(|_| key != "terrain")
        {
            return Err(self.document.error(at, format_args!("`{key}`: only the terrain has a `{own}`. Delete it")));
        }
        let name = keys.files.to_string();
        // An ensemble's inputs are those of all its members, so only the first that has these needs to list them.
        if let Some(pixels) = self.shared.rasters.get(&name) {
            return Ok((pixels.clone(), keys));
        }
        let (pixels, read) = self.open(at, key, &keys.files)?;
        self.shared.rasters.insert(name, pixels.clone());
        self.in_one_set(|inputs| read.iter().for_each(|path| inputs.remember(path)));
        Ok((pixels, keys))
    }

    /// Whether every file of a raster has a way to mark its gaps. `value` names those files.
    pub fn all_declare_gaps(&mut self, value: &Value, pixels: &Pixels) -> Result<bool> {
        let mosaic = match pixels {
            Pixels::Tiles(mosaic) if mosaic.source.declares_gaps => mosaic,
            _ => return Ok(pixels.source().declares_gaps),
        };
        let all = self.extract(format!("all of {value} declare gaps"), |_| {
            let declares = |path: &Path| Raster::open_with_source(path).map(|(_, source)| source.declares_gaps).ok();
            let each = ledgerline_files::in_parallel(&mosaic.tiles, |tile| Result::<_>::Ok(declares(&tile.path)))?;
            // A VRT takes its marker over from any tile that has one. It speaks for them all only if none has.
            Ok(append(Vec::new(), &!(each.contains(&Some(true)) && each.contains(&Some(false)))))
        })?;
        Ok(all.value(0..all.len()))
    }

    /// Also returns all the files that make it up.
    fn open(&mut self, at: &Spanned<Value>, key: &str, files: &Value) -> Result<(Pixels, Vec<PathBuf>)> {
        let entries = self.listed(at, key, files, &TILES)?;
        let mut read = entries.concat();
        let sidecars = Arc::new(Mutex::new(Vec::new()));
        let mosaic = match &read[..] {
            [path] if vrt::is_one(path) => self.vrt(path, &sidecars)?,
            [path] => {
                let (raster, source) = Raster::open_with_source(path)?;
                if source.is_in_rows && raster.grid().cols >= WIDE_COLS && key != crate::table::RAIN.key {
                    crate::files::bring_whole(path);
                }
                read.extend(source.sidecars.iter().cloned());
                return Ok((Pixels::File(raster, Arc::new(source)), read));
            }
            _ => self.tiles(files, entries, Arc::clone(&sidecars))?,
        };
        let mut sidecars = std::mem::take(&mut *sidecars.lock());
        sidecars.sort();
        sidecars.dedup();
        read.extend(mosaic.tiles.iter().map(|tile| tile.path.clone()).chain(sidecars));
        Ok((Pixels::Tiles(mosaic), read))
    }

    /// A VRT says where its tiles are, so only the launcher opens them all, to find the files beside them.
    fn vrt(&mut self, path: &Path, sidecars: &Arc<Mutex<Vec<PathBuf>>>) -> Result<Arc<Mosaic>> {
        let scenario = self.document.path();
        // As in GDAL, the tiles of a linked VRT are beside its target.
        let find = |vrt: Option<&Path>, name: &str| beside(&vrt.map_or(scenario.into(), crate::files::followed), name);
        let mosaic = Arc::new(vrt::open(path, &find)?);
        sidecars.lock().extend(mosaic.source.sidecars.iter().cloned());
        if self.flow.is_none() {
            let open = |tile: &_| mosaic.open(tile).map(|(_, source)| sidecars.lock().extend(source.sidecars));
            ledgerline_files::in_parallel(&mosaic.tiles, open)?;
        }
        Ok(mosaic)
    }

    fn tiles(
        &mut self,
        files: &Value,
        entries: Vec<Vec<PathBuf>>,
        sidecars: Arc<Mutex<Vec<PathBuf>>>,
    ) -> Result<Arc<Mosaic>> {
        let paths: Arc<[PathBuf]> = entries.concat().into();
        let written =
            files.as_array().map_or(std::slice::from_ref(files), Vec::as_slice).iter().filter_map(Value::as_str);
        let written = Vec::from_iter(written.map(|text| beside(self.document.path(), text)));
        let words = Vec::from_iter(written.iter().zip(&entries).map(|(path, found)| shell_words(path, found)));
        let mut compared_with = |first: usize| {
            let source = Raster::open_with_source(&paths[first])?.1.of_whole(&written[0], Some(words.join(" ")));
            let (whole, own_paths, sidecars) = (source.clone(), Arc::clone(&paths), Arc::clone(&sidecars));
            let header = move |place: usize| {
                let (raster, source) = open_tile(&own_paths[place], None, &whole)?;
                let stated = 2 * u8::from(source.crs.is_stated()) + u8::from(source.crs.vertical.datum.is_some());
                sidecars.lock().extend(source.sidecars);
                Ok([&raster.grid().to_numbers()[..], &[stated.into()]].concat())
            };
            Result::<_>::Ok((source, self.of_each(&paths, |_| 7, header)?))
        };
        // The tile that speaks for all is the first of those that say most of their coordinate system.
        let (source, headers) = compared_with(0)?;
        let fullest = (0..paths.len()).fold(0, |best, at| if headers[at][6] > headers[best][6] { at } else { best });
        let (source, headers) = if fullest == 0 { (source, headers) } else { compared_with(fullest)? };
        let grids = Vec::from_iter(headers.iter().map(|numbers| Grid::from_numbers(numbers, source.crs.unit_m)));
        Ok(Arc::new(Mosaic::of_files(source, entries, &grids)?))
    }
}

/// How a shell names the files that were `found` for a path, a folder or a pattern: a word for each of their folders.
fn shell_words(path: &Path, found: &[PathBuf]) -> String {
    let escaped = |text: &str| {
        let is_plain = |c: char| c.is_alphanumeric() || "._*?[]!-".contains(c);
        String::from_iter(text.chars().map(|c| if is_plain(c) { c.to_string() } else { format!("\\{c}") }))
    };
    let word = |file: &PathBuf| {
        let name = match path.file_name().filter(|_| !file.starts_with(path)) {
            Some(pattern) => pattern.to_string_lossy().into_owned(),
            None => format!("*.{}", file.extension().unwrap_or_default().display()),
        };
        let folder = Path::new(".").join(file.parent().unwrap_or(file));
        if file == path { quoted(file) } else { format!("{}/{}", quoted(folder), escaped(&name)) }
    };
    Vec::from_iter(BTreeSet::from_iter(found.iter().map(word))).join(" ")
}
