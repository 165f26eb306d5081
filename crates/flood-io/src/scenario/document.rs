//! The scenario file's keys as they are written, each with its place for messages.

use std::collections::{BTreeMap, HashSet};
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::{Component, Path, PathBuf};

use ledgerline_files::{is_object, path_or_object, refuse_url, shown};
use serde::Deserialize;
use toml::de::{DeTable, Deserializer};
use toml::{Spanned, Value};

use super::culverts::CulvertKeys;
use super::edges::{BoundaryKeys, LevelKeys};
use super::edits::EditKeys;
use super::structures::{BridgeKeys, PumpKeys};
use super::{Edges, Fills, Settings};
use crate::{Error, Result, text};

pub(super) type Number = Spanned<f64>;
/// Points, each of which should be [x, y], or a file that has them.
pub(super) type Line = Spanned<Value>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Keys {
    pub version: Option<Spanned<u32>>,
    pub terrain: Spanned<Value>,
    pub vertical_unit: Option<Spanned<String>>,
    pub domain: Option<Spanned<Value>>,
    pub buildings: Option<Spanned<Value>>,
    pub start: Option<Spanned<Value>>,
    pub duration_s: Number,
    pub manning: Option<Spanned<Value>>,
    pub edges: Option<Edges>,
    pub rain_mm_h: Option<Spanned<Value>>,
    pub infiltration_mm_h: Option<Spanned<Value>>,
    pub wind: Option<Spanned<Value>>,
    pub initial_level_m: Option<Number>,
    pub initial_fills: Option<Spanned<Fills>>,
    pub initial_depth: Option<Spanned<Value>>,
    pub continue_from: Option<Spanned<String>>,
    #[serde(default)]
    pub keep_state: bool,
    pub exact_maps: Option<bool>,
    pub output_every_s: Option<Number>,
    #[serde(default)]
    pub snapshots_s: Vec<Number>,
    pub snapshot_every_s: Option<Number>,
    pub snapshots: Option<Vec<Spanned<String>>>,
    pub maps: Option<Vec<Spanned<String>>>,
    pub maxima_from_s: Option<Number>,
    pub arrival_depth_m: Option<Number>,
    pub receptors: Option<Spanned<Value>>,
    pub dates: Option<Spanned<bool>>,
    #[serde(default)]
    pub edit: Vec<Spanned<EditKeys>>,
    #[serde(default)]
    pub boundary: Vec<BoundaryKeys>,
    #[serde(default)]
    pub inflow: Vec<Spanned<InflowKeys>>,
    #[serde(default)]
    pub level: Vec<Spanned<LevelKeys>>,
    #[serde(default)]
    pub gauge: Vec<GaugeKeys>,
    #[serde(default)]
    pub section: Vec<SectionKeys>,
    #[serde(default)]
    pub weir: Vec<WeirKeys>,
    #[serde(default)]
    pub culvert: Vec<Spanned<CulvertKeys>>,
    #[serde(default)]
    pub pump: Vec<Spanned<PumpKeys>>,
    #[serde(default)]
    pub bridge: Vec<BridgeKeys>,
    pub sewer: Option<super::sewer::SewerKeys>,
    pub solver: Option<Spanned<Settings>>,
}

impl Keys {
    /// Every table's `line`.
    pub fn lines(&mut self) -> impl Iterator<Item = &mut Line> {
        let inflows = self.inflow.iter_mut().filter_map(|inflow| inflow.get_mut().line.as_mut());
        let sections = self.section.iter_mut().map(|section| &mut section.line);
        let culverts = self.culvert.iter_mut().map(|culvert| &mut culvert.get_mut().line);
        let weirs = self.weir.iter_mut().map(|weir| &mut weir.line);
        let pumps = self.pump.iter_mut().filter_map(|pump| pump.get_mut().line.as_mut());
        let bridges = self.bridge.iter_mut().map(|bridge| &mut bridge.line);
        inflows.chain(sections).chain(weirs).chain(culverts).chain(pumps).chain(bridges)
    }
}

#[derive(Deserialize)]
#[serde(tag = "model", rename_all = "kebab-case", deny_unknown_fields)]
pub(super) enum SoilKeys {
    Horton { initial_mm_h: Value, final_mm_h: Value, decay_per_h: Value },
    GreenAmpt { conductivity_mm_h: Value, suction_mm: Value, deficit: Value },
    InitialContinuing { initial_mm: Value, continuing_mm_h: Value },
    CurveNumber { cn: Value },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ClassKeys {
    pub classes: String,
    pub layer: Option<String>,
    #[serde(default)]
    pub skip: Vec<crate::vector::Skip>,
    pub property: Option<String>,
    pub n: BTreeMap<String, f64>,
    pub default: Option<f64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BasinKeys {
    #[serde(default)]
    pub seed: u64,
    pub rows: usize,
    pub cols: usize,
    pub cell_m: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct InflowKeys {
    pub name: Option<String>,
    pub x: Option<Number>,
    pub y: Option<f64>,
    pub line: Option<Line>,
    pub m3_s: Spanned<Value>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct GaugeKeys {
    pub name: Spanned<String>,
    pub x: Number,
    pub y: f64,
    pub observed: Option<Spanned<Value>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SectionKeys {
    pub name: Spanned<String>,
    pub line: Line,
    pub observed: Option<Spanned<Value>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct WeirKeys {
    pub name: Option<String>,
    pub line: Line,
    pub crest_m: Spanned<Value>,
    pub breach: Option<Spanned<BreachKeys>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BreachKeys {
    pub time_s: Option<f64>,
    pub level_m: Option<f64>,
    #[serde(default)]
    pub duration_s: f64,
    pub x: Option<f64>,
    pub y: Option<f64>,
    pub width_m: Option<f64>,
    pub crest_m: Option<f64>,
}

/// The names that head a table's columns.
#[derive(Default)]
pub(super) struct Headings(HashSet<String>);

impl Headings {
    /// The name of a gauge or a section, if it is free.
    pub fn take(&mut self, document: &Document, kind: &str, written: &Spanned<String>) -> Result<String> {
        let name = written.get_ref();
        if name.trim().is_empty() || name == "time_s" || !self.0.insert(name.clone()) {
            let what = format!("the {kind}'s name {name:?} is empty or taken. Each needs its own, to head its column");
            return Err(document.error(written, what));
        }
        Ok(name.clone())
    }

    /// A heading for a structure: its name, or else its kind and its number. One that is taken gets that number too.
    pub fn unique(&mut self, kind: &str, number: usize, name: &Option<String>) -> String {
        let mut name = name.clone().filter(|name| !name.trim().is_empty()).unwrap_or(format!("{kind} {number}"));
        while name == "time_s" || !self.0.insert(name.clone()) {
            name = format!("{name} ({number})");
        }
        name
    }
}

/// How messages name a table whose `name` is optional.
pub(super) fn title(kind: &str, number: usize, name: &Option<String>) -> String {
    name.as_ref().map_or(format!("{kind} {number}"), |name| format!("{kind} {name:?}"))
}

/// A scenario file's text, which turns places into messages and relative paths into usable ones.
#[derive(Clone)]
pub(super) struct Document {
    path: PathBuf,
    text: String,
    line_starts: Vec<usize>,
}

impl Document {
    pub fn read(path: &Path) -> Result<Document> {
        let text = text::read_lossy(path)?;
        let line_starts = [0].into_iter().chain(text.match_indices('\n').map(|(at, _)| at + 1)).collect();
        Ok(Document { path: path.to_owned(), text, line_starts })
    }

    /// Its top table, which keeps the place of each value.
    pub fn table(&self) -> Result<Spanned<DeTable<'_>>> {
        if let Some(at) = self.text.find(char::REPLACEMENT_CHARACTER) {
            let what = "this is not UTF-8 text. A scenario is a TOML file, saved as UTF-8";
            return Err(Error::on_line(&self.path, self.line_at(at), what));
        }
        DeTable::parse(&self.text).map_err(|error| self.explain(error))
    }

    pub fn keys(&self, table: Spanned<DeTable>) -> Result<Keys> {
        Keys::deserialize(Deserializer::from(table)).map_err(|error| self.explain(error))
    }

    fn explain(&self, error: toml::de::Error) -> Error {
        let Some(span) = error.span().filter(|span| span.end > 0) else {
            return Error::in_file(&self.path, format_args!("{}, above the first [table]", error.message()));
        };
        if span.end > self.text.len() {
            let key = error.to_string().lines().find_map(|it| Some(format!(", in {}", it.strip_prefix("in ")?)));
            return self.error(&Spanned::new(span, ()), format_args!("{}{}", error.message(), key.unwrap_or_default()));
        }
        let line = self.line_at(span.start);
        let text = self.text.lines().nth(line - 1).unwrap_or_default().trim();
        if error.message().starts_with("unknown field `theta`") {
            return Error::on_line(&self.path, line, THETA);
        }
        let misplaced = is_unknown_key(&error) && belongs_at_the_top(text);
        let fix = if misplaced { ". Move it above the first [table]".to_owned() } else { hint(text) };
        Error::on_line(&self.path, line, format_args!("{}, in `{text:.80}`{fix}", error.message()))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn line<T>(&self, value: &Spanned<T>) -> usize {
        self.line_at(value.span().start)
    }

    fn line_at(&self, byte: usize) -> usize {
        self.line_starts.partition_point(|start| *start <= byte)
    }

    pub fn error<T>(&self, at: &Spanned<T>, what: impl Display) -> Error {
        match at.span().end.saturating_sub(self.text.len()) {
            0 => Error::on_line(&self.path, self.line(at), what),
            number => Error::on_line(&self.path, self.line(at), format_args!("feature {number} of the layer: {what}")),
        }
    }

    /// The place of a feature's keys. It starts where its layer is named, and ends so far beyond the text as its number says.
    pub fn span_of_feature<T>(&self, layer: &Spanned<T>, number: usize) -> std::ops::Range<usize> {
        layer.span().start..self.text.len() + number
    }

    /// A value that must lie in a range.
    pub fn within<T>(&self, at: &Spanned<T>, key: &str, value: f64, range: RangeInclusive<f64>) -> Result<f64> {
        match range.contains(&value) {
            true => Ok(value),
            false => Err(self
                .error(at, format_args!("`{key}` is {value}, and must be from {} to {}", range.start(), range.end()))),
        }
    }

    /// A key's number, if it is given, which must lie in a range.
    pub fn optional(&self, key: &str, value: &Option<Number>, range: RangeInclusive<f64>) -> Result<Option<f64>> {
        value.as_ref().map(|value| self.within(value, key, *value.get_ref(), range)).transpose()
    }

    /// The file that a key names. A path written on Windows works too.
    pub fn file<T>(&self, at: &Spanned<T>, key: &str, written: &str) -> Result<PathBuf> {
        let path = beside(&self.path, written);
        if crate::files::is_file(&path) {
            return Ok(path);
        }
        let fix = match written {
            _ if written.contains(char::is_control) => BACKSLASHES,
            _ if written.trim().parse::<f64>().is_ok() => "Write a number without quotes",
            _ if is_object(&path) => "Upper and lower case differ",
            _ if refuse_url(written.as_ref()).is_err() => "Of URLs, only s3://BUCKET/KEY is read. Download the file",
            _ => "Paths are relative to the scenario file, and upper and lower case differ",
        };
        Err(self.error(at, format_args!("`{key}`: there is no file {:?}. {fix}", shown(&path))))
    }
}

/// The path that a scenario file means. A step into a folder and out again is left out, since a cluster's machines get
/// only the folders that hold inputs.
pub(super) fn beside(scenario: &Path, written: &str) -> PathBuf {
    let (mut path, mut entered) = (scenario.parent().unwrap_or(Path::new("")).to_owned(), 0);
    for step in path_or_object(written.replace('\\', "/").as_ref()).components() {
        match step {
            Component::ParentDir if entered > 0 && !crate::files::is_link(&path) => {
                path.pop();
                entered -= 1;
            }
            step => {
                path.push(step);
                entered = if matches!(step, Component::Normal(_)) { entered + 1 } else { 0 };
            }
        }
    }
    path
}

const THETA: &str = "`theta` is no longer a setting: the solver now solves the full shallow-water equations, which need \
                     no damping. Delete it";
const BACKSLASHES: &str = "A backslash between double quotes starts an escape: write paths with /";

fn is_unknown_key(error: &toml::de::Error) -> bool {
    error.message().starts_with("unknown field")
}

/// Whether a line alone would be a scenario, but for the other keys.
fn belongs_at_the_top(line: &str) -> bool {
    toml::from_str::<Keys>(line)
        .is_err_and(|error| error.message().starts_with("missing field") && !line.starts_with('['))
}

/// What to do about a line that TOML refuses, if the cause is a common one.
fn hint(line: &str) -> String {
    let pasted = line.chars().find(|c| !c.is_ascii() && (c.is_whitespace() || "“”‘’−–".contains(*c)));
    match pasted {
        Some(c) => format!(". It has the character U+{:04X}: type a plain space, quote or minus instead", c as u32),
        None if line.contains('\\') => format!(". {BACKSLASHES}"),
        None if line.starts_with("```") => ". Delete the lines of backticks".to_owned(),
        None => String::new(),
    }
}
