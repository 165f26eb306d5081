//! A scenario's files, and the keys that are series.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::de::DeserializeOwned;
use toml::{Spanned, Value};

use super::Requirement;
use super::document::{Document, RasterKeys};
use crate::datums::VerticalDatum;
use crate::raster::Source;
use crate::table::{self, NO_START, Point, Quantity, Record, Request, Run, Start, Zero};
use crate::{Raster, Result, Series, Window};

/// Opens a scenario's files, and remembers them.
pub(super) struct Inputs<'a> {
    pub document: &'a Document,
    pub run: Run,
    /// The terrain's file, once it is open.
    pub ground: Option<Source>,
    /// The terrain's file has its heights in metres.
    pub is_in_metres: bool,
    /// The datum of heights: the terrain's, or else the first that a file of levels names.
    pub datum: Option<VerticalDatum>,
    pub paths: Vec<PathBuf>,
    pub requirements: Vec<Requirement>,
    /// `start`, as it is written.
    pub start: Option<String>,
    /// For each key that has had a series of times, whether all of them were dates.
    is_dated: BTreeMap<&'static str, bool>,
}

impl<'a> Inputs<'a> {
    pub fn new(document: &'a Document, start: Option<&Spanned<Value>>, duration_s: f64) -> Result<Inputs<'a>> {
        let read = |value: &Spanned<Value>| {
            let start = date(value.get_ref()).and_then(|text| Start::read(&text));
            start.ok_or_else(|| document.error(value, "`start` is a date and time, such as 2024-05-01T00:00:00Z"))
        };
        let run = Run { start: start.map(read).transpose()?, from_s: 0.0, duration_s };
        Ok(Inputs {
            document,
            run,
            ground: None,
            is_in_metres: true,
            datum: None,
            paths: vec![document.path().to_owned()],
            requirements: Vec::new(),
            start: start.and_then(|start| date(start.get_ref())),
            is_dated: BTreeMap::new(),
        })
    }

    /// The keys whose times are all dates.
    pub fn dated_keys(&self) -> Vec<&'static str> {
        self.is_dated.iter().filter(|(_, is_dated)| **is_dated).map(|(key, _)| *key).collect()
    }

    /// A constant, a list of [time, value] pairs, or a table in a file.
    pub fn series(&mut self, value: &Spanned<Value>, quantity: &Quantity) -> Result<Series> {
        Ok(self.series_and_zero(value, quantity)?.0)
    }

    /// The levels along a strip of the terrain, which must be on its datum.
    pub fn levels(&mut self, value: &Spanned<Value>, terrain: &Raster, strip: Window) -> Result<Series> {
        let (levels, zero) = self.series_and_zero(value, &table::LEVEL)?;
        let file = value.get_ref().get("file").unwrap_or(value.get_ref()).as_str().unwrap_or_default();
        let refuse = |what: &str| self.document.error(value, format_args!("{what}. {}", table::give_an_offset(file)));
        match zero {
            Zero::Named(theirs) if let Some(ours) = self.datum.filter(|ours| *ours != theirs) => {
                return Err(refuse(&format!(
                    "its levels are on {}, and the scenario's other heights on {}",
                    theirs.0, ours.0
                )));
            }
            Zero::Named(datum) => self.datum = Some(datum),
            Zero::OfStage => {
                let (terrain, peak_m) = (terrain.clone(), levels.peak());
                let is_met = Arc::new(move || {
                    let lowest_m = terrain.read(strip)?.into_iter().fold(f64::NAN, f64::min);
                    Ok(lowest_m.is_nan() || lowest_m < peak_m)
                });
                let error = refuse("its stage stays under the ground, so it seems to count from the gauge's zero");
                self.requirements.push(Requirement { is_met, error });
            }
            Zero::Unstated => {}
        }
        Ok(levels)
    }

    fn series_and_zero(&mut self, value: &Spanned<Value>, quantity: &Quantity) -> Result<(Series, Zero)> {
        let (points, zero) = match value.get_ref() {
            Value::String(written) => self.table(value, &Request::of_file(written), quantity)?,
            keys @ Value::Table(_) => self.table(value, &self.keys(value, keys, quantity.key)?, quantity)?,
            _ => (self.points(value, quantity)?, Zero::Unstated),
        };
        Ok((Series::new(points.iter().map(|point| (point.time_s, point.value)).collect()), zero))
    }

    fn table(&mut self, at: &Spanned<Value>, request: &Request, quantity: &Quantity) -> Result<(Vec<Point>, Zero)> {
        let table = table::read(&self.file(at, quantity.key, &request.file)?, request, quantity, &self.run)?;
        *self.is_dated.entry(quantity.key).or_insert(true) &= table.is_dated;
        Ok((table.points, table.zero))
    }

    /// The points that the scenario itself holds.
    fn points(&mut self, value: &Spanned<Value>, quantity: &Quantity) -> Result<Vec<Point>> {
        let (key, line) = (quantity.key, self.document.line(value));
        let pairs = match value.get_ref() {
            Value::Array(pairs) if !pairs.is_empty() => self.pairs(value, pairs, key)?,
            constant => vec![(0.0, constant)],
        };
        let point = |(time_s, given): (f64, &Value)| match number(given) {
            Some(value) => Ok(Point { line, time_s, value }),
            None => Err(self.not_a_series(value, key, given)),
        };
        let points: Vec<Point> = pairs.into_iter().map(point).collect::<Result<_>>()?;
        table::check_values(&points, quantity).map_err(|fault| fault.in_file(self.document.path()))?;
        Ok(points)
    }

    /// Pairs of a time, in seconds or as a date, and anything. The times are in order.
    pub fn pairs<'v>(
        &mut self,
        at: &Spanned<Value>,
        pairs: &'v [Value],
        key: &'static str,
    ) -> Result<Vec<(f64, &'v Value)>> {
        let is_dated = pairs.iter().all(|pair| pair.get(0).is_some_and(Value::is_datetime));
        *self.is_dated.entry(key).or_insert(true) &= is_dated;
        let pair = |pair: &'v Value| match pair.as_array().map(Vec::as_slice) {
            Some([time, value]) if let Some(time_s) = number(time) => Ok((time_s, value)),
            Some([Value::Datetime(time), value]) => {
                let start = self.run.start.ok_or_else(|| format!("it has dates. {NO_START}"));
                let time_s = start.and_then(|start| start.seconds_to_text(&time.to_string()));
                Ok((time_s.map_err(|what| self.document.error(at, format_args!("`{key}`: {what}")))?, value))
            }
            _ => Err(self.not_a_series(at, key, pair)),
        };
        let pairs: Vec<(f64, &Value)> = pairs.iter().map(pair).collect::<Result<_>>()?;
        let line = self.document.line(at);
        let point = |&(time_s, value): &(f64, &Value)| Point { line, time_s, value: number(value).unwrap_or(f64::NAN) };
        let points: Vec<Point> = pairs.iter().map(point).collect();
        // A continued flood lists what came before it too, and its storm may be over.
        if is_dated
            && !points.is_empty()
            && points.is_sorted_by_key(|point| point.time_s)
            && !table::meets(&points, 0.0, &self.run)
        {
            let (first, last) = (points[0].time_s, points[points.len() - 1].time_s);
            let what = format!(
                "`{key}`: its dates go from {first} s to {last} s after `start`, and miss the run. Check `start`"
            );
            return Err(self.document.error(at, what));
        }
        table::check_times(&points, key, &self.run).map_err(|fault| fault.in_file(self.document.path()))?;
        // Typed pairs may pause. But a radar's frames may be missing, and so may the rows of a record that was pasted in.
        let record = Record { is_dated, is_rain: key == table::RAIN.key, max_gap_s: 0.0 };
        let is_unknown = |from: &Point| from.value.is_nan() || (is_dated && from.value != 0.0);
        if let Some((_, fault)) = record.holes(&points, &self.run).find(|(from, _)| is_unknown(from)) {
            return Err(fault.in_file(self.document.path()));
        }
        Ok(pairs)
    }

    fn not_a_series(&self, at: &Spanned<Value>, key: &str, found: &Value) -> crate::Error {
        let forms = "a number, pairs of seconds and a value such as [[0, 10], [600, 0]], or a CSV's path";
        self.document.error(at, format_args!("`{key}` has {:.60}, and takes {forms}", found.to_string()))
    }

    /// The keys of a `{ ... }` value.
    pub fn keys<T: DeserializeOwned>(&self, at: &Spanned<Value>, value: &Value, key: &str) -> Result<T> {
        let refuse = |error: toml::de::Error| self.document.error(at, format_args!("`{key}`: {}", error.message()));
        value.clone().try_into().map_err(refuse)
    }

    /// A raster that is named by its path, or as `{ file, unit }`, and that unit.
    pub fn raster(
        &mut self,
        at: &Spanned<Value>,
        value: &Value,
        key: &str,
    ) -> Result<(Raster, Source, Option<String>)> {
        let RasterKeys { file, unit } = match value {
            Value::String(file) => RasterKeys { file: file.clone(), unit: None },
            Value::Table(_) => self.keys(at, value, key)?,
            _ => return Err(self.document.error(at, format_args!("`{key}` has {value}, which is no path in quotes"))),
        };
        let (raster, source) = Raster::open_with_source(&self.file(at, key, &file)?)?;
        source.sidecars.iter().for_each(|path| self.remember(path));
        Ok((raster, source, unit))
    }

    /// The file that a key names.
    pub fn file<T>(&mut self, at: &Spanned<T>, key: &str, written: &str) -> Result<PathBuf> {
        self.document.file(at, key, written).inspect(|path| self.remember(path))
    }

    fn remember(&mut self, path: &Path) {
        if !self.paths.iter().any(|known| known == path) {
            self.paths.push(path.to_owned());
        }
    }
}

pub(super) fn number(value: &Value) -> Option<f64> {
    value.as_float().or(value.as_integer().map(|whole| whole as f64)).filter(|number| number.is_finite())
}

/// The text of a date, with or without quotes.
fn date(value: &Value) -> Option<String> {
    value.as_datetime().map(ToString::to_string).or(value.as_str().map(str::to_owned))
}

/// How a scenario gives the unit of a raster that it names by `value`.
pub(super) fn with_unit(value: &Value) -> String {
    format!("{{ file = {}, unit = \"?\" }}", value.get("file").unwrap_or(value))
}
