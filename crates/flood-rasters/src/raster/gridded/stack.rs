//! One variable in one or many files on one grid, laid over the terrain. A file is opened when a frame of it is read.

use std::path::PathBuf;
use std::sync::Arc;

use serde_json::{Map, Value};

use super::field::{Choice, Field};
use super::placing::{Blend, Placing};
use super::times::Stamp;
use crate::raster::open_files::{CACHE_BYTES, Slot};
use crate::{Cell, Error, Raster, Result, Window};

/// The frames of one variable, in one or more files.
pub struct Stack {
    fields: Vec<Slot<Field>>,
    /// The files.
    pub paths: Vec<PathBuf>,
    choice: Choice,
    placing: Placing,
    /// These are the first file's, and all others must have the same.
    landmarks: Vec<f64>,
    placed_by: Vec<Map<String, Value>>,
    /// The variable's name.
    pub name: String,
    /// What it is, by its `standard_name`, its `long_name` and its own.
    pub labels: [String; 3],
    /// Its unit, as it is written.
    pub unit: String,
    /// Whether its times are dates, if it has any.
    pub is_dated: Option<bool>,
    /// It has a `valid_range` or the like.
    pub has_limits: bool,
    /// The files of a store that opening it has read.
    pub described_by: Vec<PathBuf>,
}

impl Stack {
    /// Opens the first of some files.
    pub fn open(paths: Vec<PathBuf>, choice: Choice, terrain: &Raster) -> Result<Stack> {
        let first = Field::open(&paths[0], &choice)?;
        let (placing, landmarks) = (Placing::new(&first, terrain)?, first.landmarks()?);
        let variable = first.variable();
        let (name, unit, is_dated) = (variable.name.clone(), variable.text("units").to_owned(), first.is_dated());
        let labels = [variable.text("standard_name"), variable.text("long_name"), &name].map(str::to_owned);
        let (fields, described_by) =
            (Vec::from_iter(paths.iter().map(|_| Slot::new())), first.files(0, Window::new(0, 0, 0, 0)));
        let (placed_by, has_limits) = (first.placed_by(), variable.limits().next().is_some());
        fields[0].get(|| Ok((first, CACHE_BYTES)))?;
        Ok(Stack {
            fields,
            paths,
            choice,
            placing,
            landmarks,
            placed_by,
            name,
            labels,
            unit,
            is_dated,
            has_limits,
            described_by,
        })
    }

    /// The same, with all the [pixels](Self::pixels) that its [blends](Self::blends) need.
    pub fn for_blends(mut self) -> Stack {
        self.placing.reach_round_the_globe();
        self
    }

    fn field(&self, file: usize) -> Result<Arc<Field>> {
        let open = || {
            let field = Field::open(&self.paths[file], &self.choice)?;
            let (marks, variable) = (field.landmarks()?, field.variable());
            let is_same = |(a, b): (&f64, &f64)| (a - b).abs() <= 1e-7 * a.abs() || (a.is_nan() && b.is_nan());
            let unlike = match marks.len() == self.landmarks.len() && marks.iter().zip(&self.landmarks).all(is_same) {
                false => "grid",
                true if variable.name != self.name => "variable",
                true if field.placed_by() != self.placed_by
                    && !Placing::new(&field, &self.placing.terrain)?.agrees_with(&self.placing) =>
                {
                    "grid"
                }
                true if variable.text("units") != self.unit => "unit",
                true if field.is_dated() != self.is_dated => "kind of times",
                true => return Ok((field, CACHE_BYTES)),
            };
            let what =
                format!("it has another {unlike} than {}. Name only files of one product", self.paths[0].display());
            Err(Error::in_file(&self.paths[file], what))
        };
        self.fields[file].get(open)
    }

    /// How many frames a file has.
    pub fn frames(&self, file: usize) -> Result<usize> {
        Ok(self.field(file)?.frames())
    }

    /// The times of one file's frames.
    pub fn stamps(&self, file: usize) -> Result<Vec<Stamp>> {
        self.field(file)?.stamps(self.choice.calendar)
    }

    /// A window of pixels that holds all those over the terrain.
    pub fn pixels(&self) -> Window {
        self.placing.pixels
    }

    /// Whether some of the terrain's grid is beyond its pixels. Those cells must then be nodata.
    pub fn is_partial(&self) -> bool {
        self.placing.is_partial
    }

    /// The pixel under each cell of a window of the terrain.
    pub fn under(&self, window: Window) -> Result<Vec<Cell>> {
        self.placing.under(window)
    }

    /// Where some places are among its [pixels](Self::pixels). They are in cells east and south of the terrain's north-west corner.
    pub fn blends(&self, places: &[[f64; 2]]) -> Vec<Blend> {
        self.placing.blends(places)
    }

    /// A frame's values in some pixels, in its own unit, with NaN for the missing. Packing with an offset can't store 0,
    /// so the value that is nearest to 0 is 0.
    pub fn read(&self, (file, frame): (usize, usize), pixels: Window) -> Result<Vec<f64>> {
        let field = self.field(file)?;
        let (mut values, noise) = (field.read(frame, pixels)?, 0.501 * field.quantum());
        values.iter_mut().filter(|value| value.abs() < noise).for_each(|value| *value = 0.0);
        Ok(values)
    }

    /// The files that a node needs to open a file, and to read some of its frames over the terrain. Of a Zarr store, those are only some.
    pub fn files(&self, file: usize, frames: impl Iterator<Item = usize>) -> Result<Vec<PathBuf>> {
        if crate::files::is_file(&self.paths[file]) {
            return Ok(vec![self.paths[file].clone()]);
        }
        let field = self.field(file)?;
        if self.is_dated.is_some() {
            field.stamps(self.choice.calendar)?;
        }
        let mut paths = field.files(0, Window::new(0, 0, 0, 0));
        paths.extend(frames.flat_map(|frame| field.files(frame, self.pixels())));
        Ok(paths)
    }
}
