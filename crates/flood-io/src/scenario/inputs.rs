//! A scenario's files, and the keys that are series.

mod frames;
mod headers;
mod listing;
mod periods;
mod radar;
mod rasters;
mod rates;
pub(super) mod wind;

use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline::Flow;
use ledgerline_chunks::Extracts;
use serde::de::DeserializeOwned;
use toml::de::ValueDeserializer;
use toml::{Spanned, Value};

pub(super) use self::rasters::{Pixels, RasterKeys, names_files};
use super::Requirement;
use super::document::Document;
use crate::datums::VerticalDatum;
use crate::extract::Extract;
use crate::raster::{Check, Footprint, Source};
use crate::table::{self, NO_START, Point, Quantity, Record, Request, Run, Start, Values};
use crate::vector::{self, Layer};
use crate::{Grid, Raster, Result, Series, Times};

/// What the members of an ensemble need to find out only once.
#[derive(Default)]
pub(super) struct Shared {
    /// The layers that have a check, by their keys and values.
    checked: HashSet<String>,
    pub extracts: Extracts,
    pub vectors: super::polygons::Vectors,
    pub networks: super::sewer::Networks,
    /// That of the last coarse layer, with its grid, which the next frame of rain is likely to have too.
    pub footprint: Option<(Grid, Arc<Footprint>)>,
    /// Rasters and gridded rain, by how they are named.
    rasters: HashMap<String, Pixels>,
    radars: HashMap<String, radar::Radar>,
    /// How often the nodes have shared out headers to read.
    header_rounds: u64,
    /// Why the flow stopped while they did, which need not be a fault of the input.
    pub failure: Option<ledgerline::Error>,
}

/// Opens a scenario's files, and remembers them.
pub(super) struct Inputs<'a> {
    pub document: &'a Document,
    pub run: Run,
    /// The terrain's file, once it is open.
    pub ground: Option<Source>,
    /// The terrain's own pixels before any edit, once it is open.
    pub pixels: Option<Raster>,
    /// The terrain's file has its heights in metres.
    pub is_in_metres: bool,
    /// The [roofs](crate::Scenario::roofs) that the first depths say they are over, if they are on the terrain's grid.
    pub first_roofs: Option<u64>,
    /// The datum of heights: the terrain's, or else the first that a file of levels names.
    pub datum: Option<VerticalDatum>,
    /// See [`Scenario::input_sets`](crate::Scenario::input_sets).
    pub sets: Vec<Vec<PathBuf>>,
    /// The same, to tell quickly whether one is new.
    known: HashSet<PathBuf>,
    pub requirements: Vec<Requirement>,
    pub checks: Vec<Check>,
    /// Whether the raster that is being opened is of a time before the run.
    is_past: bool,
    /// What the results should say of how the files were read.
    pub notes: Vec<String>,
    pub shared: &'a mut Shared,
    /// That of a node, through which all nodes share the reading of headers. The launcher has none.
    flow: Option<&'a mut Flow>,
    /// `start`, as it is written.
    pub start: Option<String>,
}

impl<'a> Inputs<'a> {
    pub fn new(
        document: &'a Document,
        (shared, flow): (&'a mut Shared, Option<&'a mut Flow>),
        start: Option<&Spanned<Value>>,
        duration_s: f64,
    ) -> Result<Inputs<'a>> {
        let read = |value: &Spanned<Value>| {
            let start = date(value.get_ref()).and_then(|text| Start::read(&text));
            start.ok_or_else(|| document.error(value, "`start` is a date and time, such as 2024-05-01T00:00:00Z"))
        };
        let run = Run { start: start.map(read).transpose()?, from_s: 0.0, duration_s };
        Ok(Inputs {
            document,
            run,
            ground: None,
            pixels: None,
            is_in_metres: true,
            first_roofs: None,
            datum: None,
            sets: vec![vec![document.path().to_owned()]],
            known: HashSet::from([document.path().to_owned()]),
            requirements: Vec::new(),
            checks: Vec::new(),
            is_past: false,
            notes: Vec::new(),
            shared,
            flow,
            start: start.and_then(|start| date(start.get_ref())),
        })
    }

    /// A constant, a list of [time, value] pairs, or a table in a file.
    pub fn series(&mut self, value: &Spanned<Value>, quantity: &Quantity) -> Result<Series> {
        let (points, times) = match value.get_ref() {
            Value::String(written) => self.table(value, &Request::of_file(written), quantity)?,
            keys @ Value::Table(_) => self.table(value, &self.keys(value, keys, quantity.key)?, quantity)?,
            given => {
                let are_dated = given.as_array().is_some_and(|pairs| are_dated(pairs));
                (self.points(value, quantity)?, Times { are_dated, ..Times::default() })
            }
        };
        Ok(Series::new(points.iter().map(|point| (point.time_s, point.value)).collect()).with_times(times))
    }

    /// A file's points, and what is known of their times.
    fn table(&mut self, at: &Spanned<Value>, request: &Request, quantity: &Quantity) -> Result<(Vec<Point>, Times)> {
        let table = table::read(&self.file(at, quantity.key, &request.file)?, request, quantity, &self.run)?;
        self.meet_datum(at, quantity.key, table.datum)?;
        Ok((table.points, table.times))
    }

    /// Refuses the datum of a key's levels, unless it is that of the other heights. Where those name none, they are
    /// taken to be on it, unless surveys have long since left it.
    pub fn meet_datum(&mut self, at: &Spanned<Value>, key: &str, datum: Option<VerticalDatum>) -> Result<()> {
        let Some(theirs) = datum.filter(|_| datum != self.datum) else { return Ok(()) };
        let others = match self.datum {
            Some(ours) => format!("the scenario's other heights on {}", ours.0),
            None if theirs.is_superseded() => {
                "the terrain names no datum, though few surveys are still on that one".to_owned()
            }
            None => {
                self.datum = datum;
                self.notes
                    .push(format!("the terrain names no datum, and is taken to be on {}, like `{key}`", theirs.0));
                return Ok(());
            }
        };
        let fix = format!("{}:\n  {} = {}", table::GIVE_AN_OFFSET, key, with(at.get_ref(), "offset_m = ?"));
        Err(self.document.error(at, format_args!("its levels are on {}, and {others}. {fix}", theirs.0)))
    }

    /// The points that the scenario itself holds.
    fn points(&mut self, value: &Spanned<Value>, quantity: &Quantity) -> Result<Vec<Point>> {
        let (key, line) = (quantity.key, self.document.line(value));
        let pairs = match value.get_ref() {
            Value::Array(pairs) if !pairs.is_empty() => self.pairs(value, pairs, quantity)?,
            constant => vec![(0.0, constant)],
        };
        let point = |(time_s, given): (f64, &Value)| match number(given) {
            Some(value) => Ok(Point { line, time_s, value: quantity.without_noise(value) }),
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
        quantity: &Quantity,
    ) -> Result<Vec<(f64, &'v Value)>> {
        let (key, is_dated, are_all_dated) = (quantity.key, pairs.iter().any(has_a_date), are_dated(pairs));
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
        let point = |&(time_s, value): &(f64, &Value)| Point {
            line,
            time_s,
            value: number(value).map_or(f64::NAN, |value| quantity.without_noise(value)),
        };
        let points: Vec<Point> = pairs.iter().map(point).collect();
        // A continued flood lists what came before it too, and its storm may be over.
        if are_all_dated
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
        let values = if key == table::LEVEL.key { Values::Levels } else { Values::Rates };
        let record =
            Record { is_dated, is_typed: true, is_rain: quantity.is_rain(), values, looks_back: false, max_gap_s: 0.0 };
        if !quantity.is_observed() {
            record.check(&points, &self.run).map_err(|fault| fault.of_key(key).in_file(self.document.path()))?;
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
        // Converting the value itself would turn its dates into text.
        ValueDeserializer::parse(&value.to_string()).and_then(T::deserialize).map_err(refuse)
    }

    /// The file that a key names.
    pub fn file<T>(&mut self, at: &Spanned<T>, key: &str, written: &str) -> Result<PathBuf> {
        self.document.file(at, key, written).inspect(|path| self.remember(path))
    }

    /// The bytes that `make` gives. The command makes them, and a run's nodes only read what they need of them.
    ///
    /// `name` must tell them from all others of the scenario. `make` reads files only with [`Inputs::vectors`].
    pub fn extract(&mut self, name: String, make: impl FnOnce(&mut Self) -> Result<Vec<u8>>) -> Result<Extract> {
        if let Some(known) =
            Extract::committed(&name).or(self.shared.extracts.made.get(&name).cloned().map(Extract::Made))
        {
            return Ok(known);
        }
        let bytes = Arc::new(make(self)?);
        self.shared.extracts.made.insert(name, Arc::clone(&bytes));
        Ok(Extract::Made(bytes))
    }

    /// Reads a file of lines or polygons through. See [`Layer::read`].
    pub fn vectors(&mut self, request: &vector::Request, convert: &str) -> Result<Layer> {
        let layer = Layer::read(request, convert)?;
        layer.sources.iter().for_each(|(path, _)| self.remember(path));
        self.shared.extracts.sources.extend(layer.sources.iter().cloned());
        Ok(layer)
    }

    /// Has a layer checked before the run, unless an earlier member or frame has it too.
    pub fn check(&mut self, key: &str, written: impl Display, check: Check) {
        if !self.is_past && self.shared.checked.insert(format!("{key} {written}")) {
            self.checks.push(Check {
                is_ground: ![table::RAIN.key, "initial_depth", super::terrain::DESIGN].contains(&key),
                ..check
            });
        }
    }

    /// Adds a requirement of a layer's cells, unless an earlier member has the layer too.
    pub fn require_once(&mut self, key: &str, written: impl Display, requirement: Requirement) {
        if self.shared.checked.insert(format!("required of {key} {written}")) {
            self.requirements.push(requirement);
        }
    }

    /// Opens the rain of a spell that ends at `until_s`. No step reads one that is over before the run, so it is not checked.
    pub fn of_spell_until<T>(&mut self, until_s: f64, open: impl FnOnce(&mut Self) -> T) -> T {
        self.is_past = until_s <= self.run.from_s;
        let opened = open(self);
        self.is_past = false;
        opened
    }

    /// Makes one set of all the files that `open` remembers.
    pub fn in_one_set<T>(&mut self, open: impl FnOnce(&mut Self) -> T) -> T {
        let (first, opened) = (self.sets.len(), open(self));
        let set = self.sets.split_off(first).concat();
        self.sets.extend((!set.is_empty()).then_some(set));
        opened
    }

    /// The same for the rain's files. A radar's pixels are so large that all nodes read the same few chunks.
    pub fn in_common_set<T>(&mut self, open: impl FnOnce(&mut Self) -> T) -> T {
        let (first, opened) = (self.sets.len(), self.in_one_set(open));
        self.sets[first..].iter().flatten().for_each(|path| crate::files::mark_common(path));
        opened
    }

    pub fn remember(&mut self, path: &Path) {
        if self.known.insert(path.to_owned()) {
            self.sets.push(vec![path.to_owned()]);
        }
    }
}

pub(super) fn number(value: &Value) -> Option<f64> {
    value.as_float().or(value.as_integer().map(|whole| whole as f64)).filter(|number| number.is_finite())
}

/// Whether all the times of some pairs are dates.
pub(super) fn are_dated(pairs: &[Value]) -> bool {
    pairs.iter().all(has_a_date)
}

fn has_a_date(pair: &Value) -> bool {
    pair.get(0).is_some_and(Value::is_datetime)
}

/// The text of a date, with or without quotes.
fn date(value: &Value) -> Option<String> {
    value.as_datetime().map(ToString::to_string).or(value.as_str().map(str::to_owned))
}

/// How a scenario gives the unit of a raster that it names by `value`.
pub(super) fn with_unit(value: &Value) -> String {
    with(value, "unit = \"?\"")
}

/// A value that names files, as a table with one more key, or with a new value for that key.
pub(super) fn with(value: &Value, more: &str) -> String {
    let keys =
        value.as_table().cloned().unwrap_or_else(|| toml::Table::from_iter([("file".to_owned(), value.clone())]));
    let others = keys.iter().filter(|(key, _)| !more.starts_with(&format!("{key} ")));
    format!("{{ {}{more} }}", String::from_iter(others.map(|(key, value)| format!("{key} = {value}, "))))
}
