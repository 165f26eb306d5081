//! The key `wind`: series for the whole terrain, or frames of NetCDF or Zarr with the air's pressure.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use serde::Deserialize;
use toml::{Spanned, Value};

use super::super::Requirement;
use super::radar::FILES;
use super::{Inputs, with};
use crate::extract::append;
use crate::raster::gridded::{Blend, Calendar, Choice, Stack, dimensions};
use crate::table::{BEARING, NO_START, Record, Values, WIND_SPEED, is_short_hole};
use crate::units::Unit;
use crate::words::{is_among, words};
use crate::{Cell, Error, Raster, Result, Series};

const KEY: &str = "wind";
/// The air's pressure at sea level, in pascals.
const PRESSURES: [f64; 2] = [85_000.0, 110_000.0];
/// The keys that name variables.
const PARTS: [&str; 3] = ["east", "north", "pressure"];
/// The words by which a variable says that it is the wind's eastward part, its northward part, or neither.
const MEANINGS: [&str; 3] = [
    "east eastward zonal u u10 u10m uas ugrd uwnd uwind",
    "north northward meridional v v10 v10m vas vgrd vwnd vwind",
    "speed direction gust",
];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SeriesKeys {
    speed_m_s: Value,
    from_deg: Value,
    drag: Option<f64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GridKeys {
    #[serde(alias = "file")]
    files: Value,
    east: Option<String>,
    north: Option<String>,
    pressure: Option<String>,
    #[serde(default)]
    select: BTreeMap<String, usize>,
    calendar: Option<Calendar>,
    #[serde(default)]
    max_gap_s: f64,
    drag: Option<f64>,
}

/// The files of one variable, and what to take from them.
type Files = (Vec<PathBuf>, Choice);

/// The air over the water.
#[derive(Clone)]
pub struct Wind {
    /// What it does, 10 m up.
    pub air: Air,
    /// The coefficient of its drag, if that is fixed.
    pub drag: Option<f64>,
}

/// The two ways to give it.
#[derive(Clone)]
pub enum Air {
    /// The same everywhere.
    Uniform {
        /// Its speed.
        speed_m_s: Series,
        /// The bearing that it comes from. It turns the short way from each point to the next, so it may pass 360.
        from_deg: Series,
    },
    /// Its eastward part, its northward part and its pressure, as far as they are given.
    Gridded(Box<[Option<Frames>; 3]>),
}

/// One variable's frames in a run. Values are linear between them, and between their pixels' centres.
#[derive(Clone)]
pub struct Frames {
    stack: Arc<Stack>,
    /// Each one's time, with its file and its place in that.
    frames: Arc<[(f64, (usize, usize))]>,
    /// Likewise those from time 0 on that a continued run no longer needs.
    past: Arc<[(f64, (usize, usize))]>,
    /// The size of its unit.
    unit: f64,
    range: [f64; 2],
}

impl Frames {
    /// The two frames around a time, and the second one's share.
    pub fn around(&self, time_s: f64) -> ([usize; 2], f64) {
        let next = self.frames.partition_point(|frame| frame.0 <= time_s).min(self.frames.len() - 1);
        let ([from_s, to_s], frames) =
            ([next.saturating_sub(1), next].map(|it| self.frames[it].0), [next.saturating_sub(1), next]);
        (frames, if to_s > from_s { ((time_s - from_s) / (to_s - from_s)).clamp(0.0, 1.0) } else { 0.0 })
    }

    /// The times and all the values of those that a period needs.
    pub fn during(&self, period_s: Range<f64>) -> impl Iterator<Item = Result<(f64, Vec<f64>)>> {
        let frames = self.around(period_s.start).0[0]..=self.around(period_s.end.next_down()).0[1];
        frames.map(|frame| Ok((self.frames[frame].0, self.read(frame)?)))
    }

    /// Where some cells of the terrain's grid are among its pixels. They may be off that grid.
    pub fn blends(&self, places: &[[f64; 2]]) -> Vec<Blend> {
        self.stack.blends(places)
    }

    /// A frame's pixels around the terrain, in m/s or in pascals.
    pub fn read(&self, frame: usize) -> Result<Vec<f64>> {
        self.read_at(self.frames[frame].1)
    }

    /// The time of each frame that the flood has had since time 0, as far as it is given, and a way to read it.
    pub fn history(&self) -> impl Iterator<Item = (f64, impl Fn() -> Result<Vec<f64>> + Send + Sync + use<>)> {
        self.past.iter().chain(&*self.frames).map(|&(time_s, place)| {
            let frames = self.clone();
            (time_s, move || frames.read_at(place))
        })
    }

    fn read_at(&self, (file, place): (usize, usize)) -> Result<Vec<f64>> {
        let stack = &self.stack;
        let mut values = stack.read((file, place), stack.pixels())?;
        values.iter_mut().for_each(|value| *value *= self.unit);
        let [least, most] = self.range;
        let Some(at) = values.iter().position(|value| !(least..=most).contains(value)) else { return Ok(values) };
        let Cell { row, col } = stack.pixels().each_cell().nth(at).expect("it is one of them");
        let found = if values[at].is_nan() { "missing".to_owned() } else { (values[at] / self.unit).to_string() };
        let what = format!(
            "`{}` is {found} in row {row}, column {col} of frame {place} (from 0), beside the terrain",
            stack.name
        );
        let fix =
            if least > 0.0 { "Give the pressure at sea level, with no gaps" } else { "Fill it in, or check its unit" };
        Err(Error::in_file(&stack.paths[file], format_args!("{what}. {fix}")))
    }
}

/// The pascals in a unit of pressure.
fn pascals(unit: &str) -> Option<f64> {
    match unit.trim().to_lowercase().trim_end_matches('s') {
        "pa" | "pascal" | "n m-2" | "n/m2" => Some(1.0),
        "hpa" | "hectopascal" | "mb" | "mbar" | "millibar" => Some(100.0),
        "kpa" => Some(1000.0),
        _ => None,
    }
}

/// The first of a variable's [labels](Stack::labels) that says what it is, unless that is one of the [`PARTS`].
fn contradiction(labels: &[String; 3], part: usize) -> Option<&String> {
    if PARTS[part] == "pressure" {
        return Some(&labels[0]).filter(|standard| *standard == "surface_air_pressure");
    }
    let meanings = |label: &str| {
        let words = words(&label.replace("x_wind", "east").replace("y_wind", "north"));
        MEANINGS.map(|known| words.iter().any(|word| is_among(word, known)))
    };
    labels.iter().find(|label| meanings(label).contains(&true)).filter(|label| !meanings(label)[part])
}

/// Bearings that turn the short way.
fn unwound(series: &Series) -> Series {
    let mut points = series.points().to_vec();
    (1..points.len()).for_each(|at| points[at].1 -= 360.0 * ((points[at].1 - points[at - 1].1) / 360.0).round());
    Series::new(points).with_times(series.times().clone())
}

impl Inputs<'_> {
    pub fn wind(&mut self, at: &Spanned<Value>, terrain: &Raster) -> Result<(Wind, Vec<Requirement>)> {
        let (value, mut requirements) = (at.get_ref(), Vec::new());
        let (air, drag) = if value.get("file").or(value.get("files")).is_none() {
            let SeriesKeys { speed_m_s, from_deg, drag } = self.keys(at, value, KEY)?;
            let is_one_file = speed_m_s == from_deg && (speed_m_s.is_str() || speed_m_s.is_table());
            let speed_m_s = self.series(&Spanned::new(at.span(), speed_m_s), &WIND_SPEED)?;
            let from_deg = self.series(&Spanned::new(at.span(), from_deg), &BEARING)?;
            if is_one_file && speed_m_s.points() == from_deg.points() {
                let what =
                    "`wind` has one column as both its speed and its bearing. Give each its own `column` or file";
                return Err(self.document.error(at, what));
            }
            (Air::Uniform { speed_m_s, from_deg: unwound(&from_deg) }, drag)
        } else {
            let keys: GridKeys = self.keys(at, value, KEY)?;
            if keys.east.is_some() != keys.north.is_some() || keys.east.is_none() && keys.pressure.is_none() {
                let what = "`wind` needs the names of its variables: `east` and `north`, or `pressure`, or all three";
                return Err(self.document.error(at, what));
            }
            if keys.east.is_some() && keys.east == keys.north {
                return Err(self.document.error(at, "`wind` has one variable as both `east` and `north`"));
            }
            let mut all = [None, None, None];
            for (part, files) in self.files_of_air(at, &keys)? {
                all[part] = Some(self.air_frames((at, &keys), files, part, terrain)?);
            }
            for frames in all.iter().flatten().cloned() {
                let is_sound =
                    move || (0..frames.frames.len()).try_for_each(|frame| frames.read(frame).map(drop)).map(|()| true);
                requirements.push(Requirement { is_met: Arc::new(is_sound), error: self.document.error(at, KEY) });
            }
            (Air::Gridded(all.into()), keys.drag)
        };
        let drag = drag.map(|drag| self.document.within(at, "drag", drag, 0.0..=0.01)).transpose()?;
        Ok((Wind { air, drag }, requirements))
    }

    /// Each of the [`PARTS`] that is named, with the files that have it and what to take from them. A file may have only
    /// some of the variables, and a variable only some of the dimensions of `select`.
    fn files_of_air(&mut self, at: &Spanned<Value>, keys: &GridKeys) -> Result<Vec<(usize, Files)>> {
        let paths = self.listed(at, KEY, &keys.files, &FILES)?.concat();
        let names = [&keys.east, &keys.north, &keys.pressure];
        let found = self.extract(format!("{KEY} {} {names:?}", keys.files), |_| {
            let of_file = |path: &PathBuf| {
                let each = names.iter().map(|name| name.as_ref().map_or(Ok(None), |name| dimensions(path, name)));
                each.collect::<Result<Vec<_>>>()
            };
            Ok(append(Vec::new(), &ledgerline_files::in_parallel(&paths, of_file)?))
        })?;
        let found: Vec<Vec<Option<Vec<String>>>> = found.value(0..found.len());
        let has = |part: usize, name: &String| found.iter().flat_map(|file| &file[part]).flatten().any(|it| it == name);
        let files = |(part, name): (usize, &Option<String>)| {
            // What fits no variable is kept, so that it is refused.
            let is_own = |file: &[Option<_>]| {
                file[part].is_some() || file.iter().all(Option::is_none) || found.iter().all(|it| it[part].is_none())
            };
            let own = paths.iter().zip(&found).filter(|(_, file)| is_own(file)).map(|(path, _)| path.clone());
            let mut select = keys.select.clone();
            select.retain(|name, _| has(part, name) || !(0..PARTS.len()).any(|other| has(other, name)));
            Some((part, (own.collect(), Choice { variable: Some(name.clone()?), select, calendar: keys.calendar })))
        };
        Ok(names.into_iter().enumerate().filter_map(files).collect())
    }

    fn air_frames(
        &mut self,
        (at, keys): (&Spanned<Value>, &GridKeys),
        (paths, choice): Files,
        part: usize,
        terrain: &Raster,
    ) -> Result<Frames> {
        let (document, run, name) = (self.document, self.run, choice.variable.clone().unwrap_or_default());
        let refuse = |what: String| document.error(at, format_args!("`{KEY}`: `{name:.40}` {what}"));
        let stack = Arc::new(Stack::open(paths, choice, terrain)?.for_blends());
        if let Some(label) = contradiction(&stack.labels, part) {
            let what = format!("is the `{}`, but the file calls it {label:.60?}", PARTS[part]);
            let fix =
                ["Name the wind's eastward part", "Name the wind's northward part", "Name that at sea level"][part];
            return Err(refuse(format!("{what}. {fix}")));
        }
        if stack.is_partial() {
            return Err(refuse(format!(
                "must cover all of the terrain's grid, which spans {}",
                terrain.grid().extent()
            )));
        }
        let (unit, range, units) = match PARTS[part] == "pressure" {
            true => (pascals(&stack.unit), PRESSURES, r#""Pa" or "hPa""#),
            false => (
                Unit::of_wind(&stack.unit).filter(|it| it.dimension == WIND_SPEED.unit.dimension).map(|it| it.size),
                [-1.0, 1.0].map(|sign| sign * WIND_SPEED.range[1]),
                WIND_SPEED.units,
            ),
        };
        let unit =
            unit.ok_or_else(|| refuse(format!("has the unit {:.40?}. Give it `units` such as {units}", stack.unit)))?;
        let zero_s = match stack.is_dated {
            Some(true) => {
                run.start.ok_or(format!("has dates. {NO_START}")).and_then(|it| it.unix_s()).map_err(refuse)?
            }
            _ => 0.0,
        };
        let all = Vec::from_iter(self.frames(&stack)?.iter().map(|(stamp, place)| (stamp.time_s - zero_s, *place)));
        // A continued run goes back a few minutes, and may need the frames before those of its own time.
        let [first, earliest, zero] =
            [run.from_s, run.from_s - 3600.0, 0.0].map(|time_s| all.partition_point(|frame| frame.0 <= time_s));
        let last = all.partition_point(|frame| frame.0 < run.duration_s);
        if first == 0 || last == all.len() {
            let (from_s, to_s) = (all[0].0, all[all.len() - 1].0);
            return Err(refuse(format!(
                "has frames from {from_s} s to {to_s} s, and the run needs {} s to {} s",
                run.from_s, run.duration_s
            )));
        }
        let (frames, steps) =
            (&all[earliest.saturating_sub(1)..=last], Vec::from_iter(all.array_windows().map(|[a, b]| [a.0, b.0])));
        let record = Record {
            is_dated: true,
            is_typed: false,
            is_rain: false,
            values: Values::Levels,
            looks_back: false,
            max_gap_s: 0.0,
        };
        // The rule for records needs a regular pace, which a few frames don't show. So a step is also compared with those beside it.
        let is_lone = |&at: &usize| {
            let beside = [at.wrapping_sub(1), at + 1].into_iter().filter_map(|other| steps.get(other));
            let longest_s = beside.map(|[from_s, to_s]| to_s - from_s).reduce(f64::max);
            longest_s.is_some_and(|longest_s| !is_short_hole([0.0, longest_s], steps[at][1] - steps[at][0]))
        };
        let holes = record.frames_over_holes(&steps, &run).map(|(at, _)| at).chain((first - 1..last).filter(is_lone));
        if let Some([from_s, to_s]) = holes.map(|at| steps[at]).find(|[from_s, to_s]| to_s - from_s > keys.max_gap_s) {
            let what = format!("has no frame from {from_s} s to {to_s} s. Add the files of that time");
            let fix = format!("If a straight line will do, write:\n  {KEY} = {}", with(at.get_ref(), "max_gap_s = ?"));
            return Err(refuse(format!("{what}. {fix}")));
        }
        let mut needed = BTreeMap::<usize, Vec<usize>>::new();
        let past = &all[zero.min(earliest).saturating_sub(1)..earliest.saturating_sub(1)];
        past.iter().chain(frames).for_each(|&(_, (file, frame))| needed.entry(file).or_default().push(frame));
        self.remember_frames(&stack, needed)?;
        Ok(Frames { stack, frames: frames.into(), past: past.into(), unit, range })
    }
}
