//! The keys that may name files: terrain, other rasters and series.

use std::path::{Path, PathBuf};

use toml::{Spanned, Value};

use super::Rain;
use super::document::{BasinKeys, Document, VerticalUnit};
use super::table::{self, Point, Quantity};
use crate::raster::FOOT_M;
use crate::{Error, Field, Raster, Result, Series, Window};

/// Metres a second in one millimetre an hour.
pub(super) const MM_H: f64 = 1.0 / 3_600_000.0;
const SIDE_MAX: f64 = 1_000_000.0;

pub(super) const DISCHARGE: Quantity = Quantity {
    key: "m3_s",
    names: &["q", "flow", "inflow", "discharge", "value"],
    units: &["m3s", "m3sec", "cms", "cumecs"],
    may_be_negative: false,
};
pub(super) const LEVEL: Quantity = Quantity {
    key: "level_m",
    names: &["level", "waterlevel", "stage", "value"],
    units: &["m", "metres", "meters"],
    may_be_negative: true,
};
const RAIN: Quantity = Quantity {
    key: "rain_mm_h",
    names: &["rain", "rainfall", "rate", "intensity", "value"],
    units: &["mmh", "mmhr", "mmhour", "mmperhour"],
    may_be_negative: false,
};

/// A quantity that is a number or a raster.
struct Layer {
    key: &'static str,
    min: f64,
    max: f64,
    /// The factor to metres and seconds.
    to_si: f64,
    /// What nodata means. Without a meaning it is refused wherever there is terrain.
    nodata: Option<f64>,
}

const MANNING: Layer = Layer { key: "manning", min: 0.001, max: 10.0, to_si: 1.0, nodata: None };
const RAIN_RATE: Layer = Layer { key: RAIN.key, min: 0.0, max: 100_000.0, to_si: MM_H, nodata: None };
const DEPTH: Layer = Layer { key: "initial_depth", min: 0.0, max: 12_000.0, to_si: 1.0, nodata: Some(0.0) };

/// Opens a scenario's files, and remembers them.
pub(super) struct Inputs<'a> {
    document: &'a Document,
    pub paths: Vec<PathBuf>,
}

impl Inputs<'_> {
    pub fn new(document: &Document) -> Inputs<'_> {
        Inputs { document, paths: vec![document.path().to_owned()] }
    }

    pub fn terrain(&mut self, value: &Spanned<Value>, unit: Option<VerticalUnit>) -> Result<Raster> {
        let written = match value.get_ref() {
            Value::String(written) => written,
            Value::Table(_) => return self.basin(value),
            _ => {
                return Err(self
                    .document
                    .error(value, "`terrain` is a path in quotes, or { seed, rows, cols, cell_m }"));
            }
        };
        let (raster, path) = self.raster(value, "terrain", written)?;
        let grid = raster.grid();
        if let Some((what, command)) = raster.crs().distortion(grid) {
            return Err(Error::with_command(&path, what, command));
        }
        let (width, height) = (grid.cell_width, grid.cell_height);
        if (width / height - 1.0).abs() > 1e-3 {
            let what = format!("its cells are {width} by {height}, and must be square");
            return Err(Error::with_command(&path, what, format_args!("gdalwarp -tr {width} {width} -r bilinear")));
        }
        let to_m = match unit {
            None if raster.crs().heights_in_doubt => {
                let what = "the terrain's file has units other than metres, so its heights may be in feet";
                return Err(self.document.error(value, format_args!("{what}. Add vertical_unit = \"ft\" or \"m\"")));
            }
            None | Some(VerticalUnit::M) => 1.0,
            Some(VerticalUnit::Ft) => FOOT_M,
        };
        Ok(raster.then(move |window, heights| {
            refuse_undeclared_nodata(&path, window, heights)?;
            heights.iter_mut().for_each(|height| *height *= to_m);
            Ok(())
        }))
    }

    fn basin(&self, value: &Spanned<Value>) -> Result<Raster> {
        let refuse =
            |error: toml::de::Error| self.document.error(value, format_args!("`terrain`: {}", error.message()));
        let BasinKeys { seed, rows, cols, cell_m } = value.get_ref().clone().try_into().map_err(refuse)?;
        self.document.within(value, "rows", rows as f64, 1.0..=SIDE_MAX)?;
        self.document.within(value, "cols", cols as f64, 1.0..=SIDE_MAX)?;
        self.document.within(value, "cell_m", cell_m, 0.01..=10_000.0)?;
        Ok(Raster::basin(seed, rows, cols, cell_m))
    }

    pub fn manning(&mut self, value: &Spanned<Value>, terrain: &Raster) -> Result<Field> {
        self.field(value, value.get_ref(), &MANNING, terrain)
    }

    pub fn initial_depth(&mut self, written: &Spanned<String>, terrain: &Raster) -> Result<Raster> {
        self.layer(written, written.get_ref(), &DEPTH, terrain)
    }

    /// Rain is a series like any other, except that a rate in the scenario itself may be a raster's path.
    pub fn rain(&mut self, value: &Spanned<Value>, terrain: &Raster) -> Result<Vec<Rain>> {
        let Value::Array(pairs) = value.get_ref() else {
            let spell = |&(from_s, mm_h): &(f64, f64)| Rain { from_s, m_s: Field::Uniform(mm_h * MM_H) };
            return Ok(self.series(value, &RAIN)?.points().iter().map(spell).collect());
        };
        let mut spells: Vec<Rain> = Vec::new();
        for pair in pairs {
            let (from_s, rate) = self.pair(value, pair, RAIN.key)?;
            if let Some(last) = spells.last().filter(|last| last.from_s > from_s) {
                return Err(self.document.error(value, out_of_order(RAIN.key, from_s, last.from_s)));
            }
            spells.push(Rain { from_s, m_s: self.field(value, rate, &RAIN_RATE, terrain)? });
        }
        Ok(spells)
    }

    /// A constant, a list of [time, value] pairs, or a CSV's path.
    pub fn series(&mut self, value: &Spanned<Value>, quantity: &Quantity) -> Result<Series> {
        let (key, line) = (quantity.key, self.document.line(value));
        let point = |time_s, given: &Value| match number(given) {
            Some(value) => Ok(Point { line, time_s, value }),
            None => Err(self.not_a_series(value, key, given)),
        };
        let (points, path) = match value.get_ref() {
            Value::String(written) => {
                let path = self.file(value, key, written)?;
                (table::read(&path, quantity)?, path)
            }
            Value::Array(pairs) if !pairs.is_empty() => {
                let points =
                    pairs.iter().map(|pair| self.pair(value, pair, key).and_then(|(t, given)| point(t, given)));
                (points.collect::<Result<_>>()?, self.document.path().to_owned())
            }
            constant => (vec![point(0.0, constant)?], self.document.path().to_owned()),
        };
        if let Some([before, point]) = points.array_windows().find(|[before, point]| before.time_s > point.time_s) {
            return Err(Error::on_line(&path, point.line, out_of_order(key, point.time_s, before.time_s)));
        }
        if let Some(point) = points.iter().find(|point| point.value < 0.0 && !quantity.may_be_negative) {
            let what = format!("`{key}` is {} at {} s, and can't be negative", point.value, point.time_s);
            return Err(Error::on_line(&path, point.line, what));
        }
        Ok(Series::new(points.iter().map(|point| (point.time_s, point.value)).collect()))
    }

    fn pair<'v>(&self, at: &Spanned<Value>, pair: &'v Value, key: &str) -> Result<(f64, &'v Value)> {
        match pair.as_array().map(Vec::as_slice) {
            Some([time, value]) if let Some(time_s) = number(time) => Ok((time_s, value)),
            _ => Err(self.not_a_series(at, key, pair)),
        }
    }

    fn not_a_series(&self, at: &Spanned<Value>, key: &str, found: &Value) -> Error {
        let forms = "a number, pairs of seconds and a value such as [[0, 10], [600, 0]], or a CSV's path";
        self.document.error(at, format_args!("`{key}` has {:.60}, and takes {forms}", found.to_string()))
    }

    fn field(&mut self, at: &Spanned<Value>, value: &Value, layer: &'static Layer, terrain: &Raster) -> Result<Field> {
        match (value, number(value)) {
            (Value::String(written), _) => Ok(Field::Raster(self.layer(at, written, layer, terrain)?)),
            (_, Some(n)) => {
                Ok(Field::Uniform(self.document.within(at, layer.key, n, layer.min..=layer.max)? * layer.to_si))
            }
            _ => Err(self
                .document
                .error(at, format_args!("`{}` has {value}, and takes a number or a raster's path", layer.key))),
        }
    }

    fn layer<T>(&mut self, at: &Spanned<T>, written: &str, layer: &'static Layer, terrain: &Raster) -> Result<Raster> {
        let (raster, path) = self.raster(at, layer.key, written)?;
        let terrain = terrain.clone();
        Ok(raster
            .on_grid_of(&terrain, &path)?
            .then(move |window, values| layer.convert(&path, &terrain, window, values)))
    }

    fn raster<T>(&mut self, at: &Spanned<T>, key: &str, written: &str) -> Result<(Raster, PathBuf)> {
        let path = self.file(at, key, written)?;
        let raster = Raster::open(&path)?;
        if let Some(prj) = &raster.crs().prj {
            self.remember(prj);
        }
        Ok((raster, path))
    }

    fn file<T>(&mut self, at: &Spanned<T>, key: &str, written: &str) -> Result<PathBuf> {
        self.document.file(at, key, written).inspect(|path| self.remember(path))
    }

    fn remember(&mut self, path: &Path) {
        if !self.paths.iter().any(|known| known == path) {
            self.paths.push(path.to_owned());
        }
    }
}

impl Layer {
    /// Brings a window to metres and seconds, and refuses a value that is out of range where there is terrain.
    fn convert(&self, path: &Path, terrain: &Raster, window: Window, values: &mut [f64]) -> Result<()> {
        if let Some(meaning) = self.nodata {
            values.iter_mut().filter(|value| value.is_nan()).for_each(|value| *value = meaning);
        }
        let is_valid = |value: &f64| (self.min..=self.max).contains(value);
        if !values.iter().all(is_valid) {
            for ((value, height), cell) in values.iter_mut().zip(terrain.read(window)?).zip(window.each_cell()) {
                if height.is_nan() {
                    *value = f64::NAN;
                } else if !is_valid(value) {
                    let (Layer { key, min, max, .. }, (x, y)) = (self, terrain.grid().centre(cell));
                    let found = if value.is_nan() { "nodata".to_owned() } else { value.to_string() };
                    let what = format!("`{key}` is {found} at x = {x}, y = {y}");
                    return Err(Error::in_file(
                        path,
                        format_args!("{what}. It must be from {min} to {max} on all the terrain"),
                    ));
                }
            }
        }
        values.iter_mut().for_each(|value| *value *= self.to_si);
        Ok(())
    }
}

/// A marker that was taken for a height would be a pit that swallows the flood.
fn refuse_undeclared_nodata(path: &Path, window: Window, heights: &[f64]) -> Result<()> {
    let is_marker = |height: f64| height == -9999.0 || height.abs() > 32_000.0;
    let Some(at) = heights.iter().position(|height| is_marker(*height)) else { return Ok(()) };
    let (height, row, col) =
        (heights[at], window.row as usize + at / window.cols, window.col as usize + at % window.cols);
    let what =
        format!("row {row}, column {col} (from 0) is {height}, which is no height but is not declared as nodata");
    Err(Error::with_command(path, what, format_args!("gdal_translate -a_nodata {height}")))
}

fn number(value: &Value) -> Option<f64> {
    value.as_float().or(value.as_integer().map(|whole| whole as f64)).filter(|number| number.is_finite())
}

fn out_of_order(key: &str, time_s: f64, before_s: f64) -> String {
    format!("`{key}` has the time {time_s} s after {before_s} s. Put the times in rising order")
}
