//! Gridded rain: the frames of NetCDF files or Zarr stores, as spells.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use serde::Deserialize;
use toml::{Spanned, Value};

use super::super::document::beside;
use super::super::{Rain, Requirement};
use super::listing::{Kind, is_a_pattern};
use super::periods::{Period, periods, stated};
use super::rates::rates;
use super::{Inputs, with};
use crate::raster::gridded::{Calendar, Choice, ENDINGS, Format, Stack, Stamp, rain_unit};
use crate::raster::{Check, Footprint, Source};
use crate::table::{self, NO_START, PERIODS_S, RAIN, Record, Totals, Values, is_short_hole, must_be_wet_after};
use crate::units::{Dimension, Unit};
use crate::{Error, Field, Grid, Raster, Result, Times, Window, files};

pub(super) const FILES: Kind =
    Kind { endings: &ENDINGS, is_whole: |path| files::is_folder(path) && Format::of(path).is_some() };
/// A year of frames that are half a minute apart.
const FRAMES_MAX: usize = 1 << 20;
/// Metres a second in one millimetre an hour.
const MM_H: f64 = 1.0 / 3_600_000.0;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Keys {
    #[serde(alias = "file")]
    files: Option<Value>,
    variable: Option<String>,
    #[serde(default)]
    select: BTreeMap<String, usize>,
    unit: Option<String>,
    totals: Option<Totals>,
    restart_utc_h: Option<f64>,
    max_gap_s: Option<f64>,
    period_s: Option<f64>,
    calendar: Option<Calendar>,
    missing_mm_h: Option<f64>,
}

/// When a frame is, with its file and its place in that.
pub(super) type Frame = (Stamp, (usize, usize));

/// Some files' variable over the terrain, which all members that name it share.
#[derive(Clone)]
pub(in crate::scenario) struct Radar {
    stack: Arc<Stack>,
    footprint: Arc<Footprint>,
    /// In time order. It has none if it is one frame among pairs.
    frames: Arc<[Frame]>,
}

/// What turns one radar's frames into rain on the terrain.
struct Reading {
    radar: Radar,
    terrain: Raster,
    unit: Unit,
    missing_mm_h: Option<f64>,
    /// How the scenario would give that.
    with_missing: String,
}

impl Inputs<'_> {
    /// Whether a value of `rain_mm_h`, or of one of its pairs, names gridded files.
    pub fn is_gridded(&self, value: &Value, is_in_a_pair: bool) -> bool {
        let files = value.get("file").or(value.get("files")).unwrap_or(value);
        let path =
            files.as_str().or(files.get(0).and_then(Value::as_str)).map(|text| beside(self.document.path(), text));
        let is_many =
            |path: &Path| files::is_folder(path) || (!files::is_file(path) && is_a_pattern(&files.to_string()));
        value.get("variable").is_some()
            || path.is_some_and(|path| Format::of(&path).is_some() || (!is_in_a_pair && is_many(&path)))
    }

    /// The spells of a whole record.
    pub fn gridded_rain(&mut self, at: &Spanned<Value>, terrain: &Raster) -> Result<(Vec<Rain>, Times)> {
        let (value, document) = (at.get_ref(), self.document);
        let refuse = |what: String| document.error(at, format_args!("`{}`: {what}", RAIN.key));
        let (keys, reading) = self.reading(at, value, terrain, true)?;
        let Radar { stack, frames, .. } = &reading.radar;
        let (size, is_amount) = (reading.unit.size, reading.unit.dimension == Dimension::Length);
        let are_dated = stack.is_dated == Some(true);
        let zero_s = if are_dated {
            self.run.start.ok_or(format!("it has dates. {NO_START}")).and_then(|it| it.unix_s())
        } else {
            Ok(0.0)
        };
        let stamps = Vec::from_iter(frames.iter().map(|(stamp, _)| *stamp));
        let restart_s = keys.restart_utc_h.map(|hour| document.within(at, "restart_utc_h", hour, 0.0..=24.0));
        let restart_s = restart_s.transpose()?.map(|hour| (3600.0 * hour).round());
        let are_stated = keys.totals.is_none() && stated(&stamps).is_some();
        let period_s = keys.period_s.map(|it| document.within(at, "period_s", it, PERIODS_S)).transpose()?;
        if period_s.is_some() && (are_stated || matches!(keys.totals, Some(Totals::Running))) {
            return Err(refuse("bounds and running totals tell each frame's period. Delete `period_s`".to_owned()));
        }
        let max_gap_s = if period_s.is_some() { f64::INFINITY } else { keys.max_gap_s.unwrap_or(0.0) };
        let periods = periods(
            &stamps,
            zero_s.map_err(refuse)?,
            (keys.totals, restart_s),
            (max_gap_s, period_s),
            (size, is_amount),
        )
        .map_err(|what| refuse(what.replace("KEYS", &with(value, "totals = \"?\""))))?;

        let values = if is_amount { Values::Totals } else { Values::Rates };
        let record = Record { is_dated: true, is_typed: false, is_rain: true, values, looks_back: false, max_gap_s };
        let (spans, run) = (Vec::from_iter(periods.iter().map(|it| it.during_s)), self.run);
        let explain =
            |what: String| refuse(format!("{what}. If that is meant, write {}", with(value, "max_gap_s = ?")));
        let has_own_periods = are_stated || matches!(keys.totals, Some(Totals::Running));
        let holes =
            Vec::from_iter(record.frames_over_holes(&spans, &run).filter(|_| !has_own_periods && period_s.is_none()));
        for (frame, usual_s) in holes {
            let [from_s, to_s] = spans[frame];
            let what =
                format!("it has no frame from {from_s} s to {to_s} s. {}", table::ask_period(usual_s, to_s - from_s));
            let error = refuse(format!("{what}:\n  {} = {}", RAIN.key, with(value, "period_s = ?")));
            if to_s - from_s > max_gap_s {
                return Err(error);
            }
            // A rate that held all that time would make rain.
            self.requirements.extend((!is_amount).then(|| reading.dry(periods[frame], error)));
        }
        for (end, what) in record
            .check_periods(&spans, are_stated, &run)
            .map_err(|(what, may_be_meant)| if may_be_meant { explain(what) } else { refuse(what) })?
        {
            let [_, last_s] = periods[end].during_s;
            if end + 1 == periods.len()
                && last_s < run.duration_s
                && let Some(time_s) = must_be_wet_after(spans[0][0], last_s, &run)
            {
                let left = periods.iter().filter(|it| it.during_s[1] > time_s);
                let each_is_dry = Vec::from_iter(left.map(|it| reading.dry(*it, explain(what.clone())).is_met));
                let rains = move || each_is_dry.iter().try_fold(false, |rains, is_dry| Ok(rains || !is_dry()?));
                self.requirements.push(Requirement { is_met: Arc::new(rains), error: explain(what.clone()) });
            }
            self.requirements.push(reading.dry(periods[end], explain(what)));
        }
        if let (Some(Totals::Running), Period { during_s: [first_s, _], less: Some(first), .. }) =
            (keys.totals, periods[0])
            && first_s > run.from_s
        {
            let what = format!("the running total is already above 0 at {first_s} s, in its first frame");
            let fix =
                "Add a frame before it, with the total when the run or the rain begins, or begin the run at that frame";
            self.requirements
                .push(reading.dry(Period { frame: first, less: None, ..periods[0] }, refuse(format!("{what}. {fix}"))));
        }
        // A first total tells of all the time since its restart, however close the later frames are.
        if let (Some(_), [first @ Period { during_s: [from_s, to_s], .. }, next, ..]) = (restart_s, &periods[..])
            && (run.from_s < *to_s && *from_s < run.duration_s)
            && first.length_s() > record.max_gap_s
            && !is_short_hole([0.0, next.length_s()], first.length_s())
        {
            let what = format!("it has no frame from {from_s} s to {to_s} s, and it has rained in that time");
            self.requirements.push(reading.dry(*first, explain(what)));
        }

        let (mut spells, mut needed) = (Vec::new(), BTreeMap::<usize, Vec<usize>>::new());
        let periods: Arc<[Period]> = periods.into_iter().filter(|it| it.during_s[1] > 0.0).collect();
        for (number, period) in periods.iter().enumerate().filter(|(_, it)| it.during_s[0] < run.duration_s) {
            let ([from_s, to_s], next_s) = (period.during_s, periods.get(number + 1).map(|next| next.during_s[0]));
            // As in a table, a rate holds over a few missing frames, and totals are all the rain that there is.
            let may_hold = !is_amount && period_s.is_none();
            let until_s = next_s.filter(|next_s| may_hold && is_short_hole(period.during_s, *next_s)).unwrap_or(to_s);
            let pixels = reading.pixels(Arc::clone(&periods), number);
            let frame = self.of_spell_until(until_s, |inputs| inputs.frame(value, &reading, pixels, period));
            spells.push(Rain { from_s, m_s: Field::Raster(frame) });
            period
                .frames()
                .map(|frame| frames[frame].1)
                .for_each(|(file, frame)| needed.entry(file).or_default().push(frame));
            if next_s != Some(until_s) || until_s >= run.duration_s {
                spells.push(Rain { from_s: until_s, m_s: Field::Uniform(0.0) });
            }
        }
        self.remember_frames(stack, needed)?;
        Ok((spells, Times { are_dated, ..Times::default() }))
    }

    /// The one frame of a file that a pair names.
    pub fn gridded_frame(&mut self, at: &Spanned<Value>, value: &Value, terrain: &Raster) -> Result<Raster> {
        let document = self.document;
        let refuse = |what: String| document.error(at, format_args!("`{}`: {what}", RAIN.key));
        let (keys, mut reading) = self.reading(at, value, terrain, false)?;
        let stack = Arc::clone(&reading.radar.stack);
        if stack.paths.len() > 1
            || stack.frames(0)? != 1
            || keys.totals.is_some()
            || keys.max_gap_s.or(keys.period_s).is_some()
        {
            return Err(refuse(format!("a pair takes one frame. For a whole record, write {} = {value}", RAIN.key)));
        }
        if reading.unit.dimension == Dimension::Length {
            return Err(refuse(format!(
                "a frame in a pair is a rate. Write {}, with a unit such as \"mm/5min\"",
                with(value, "unit = \"?\"")
            )));
        }
        reading.radar.frames = Arc::new([(Stamp { time_s: 0.0, bounds_s: None }, (0, 0))]);
        self.remember_frames(&stack, BTreeMap::from([(0, vec![0])]))?;
        let period = Period { during_s: [0.0, 1.0], frame: (0, reading.unit.size), less: None };
        Ok(self.frame(value, &reading, reading.pixels(Arc::new([period]), 0), &period))
    }

    fn reading(
        &mut self,
        at: &Spanned<Value>,
        value: &Value,
        terrain: &Raster,
        has_times: bool,
    ) -> Result<(Keys, Reading)> {
        let keys = match value {
            Value::Table(_) => self.keys(at, value, RAIN.key)?,
            files => Keys { files: Some(files.clone()), ..Keys::default() },
        };
        let files = keys
            .files
            .as_ref()
            .ok_or_else(|| self.document.error(at, format_args!("`{}` needs a `file`", RAIN.key)))?;
        let within = |mm_h| self.document.within(at, "missing_mm_h", mm_h, RAIN.range[0]..=RAIN.range[1]);
        let missing_mm_h = keys.missing_mm_h.map(within).transpose()?;
        let choice = Choice { variable: keys.variable.clone(), select: keys.select.clone(), calendar: keys.calendar };
        let name = format!("{files} {choice:?} {has_times}");
        let radar = match self.shared.radars.get(&name) {
            Some(radar) => radar.clone(),
            None => {
                let stack = Arc::new(Stack::open(self.listed(at, RAIN.key, files, &FILES)?.concat(), choice, terrain)?);
                if stack.is_partial() {
                    let own = Arc::clone(&stack);
                    let covered = terrain.clone().then(move |window, _| own.under(window).map(drop));
                    self.checks.push(Check::of_cells(&covered, &Source::default()));
                }
                let own = Arc::clone(&stack);
                let footprint = Footprint::new(terrain, stack.pixels(), move |window| own.under(window));
                let frames = if has_times { self.frames(&stack)? } else { Arc::default() };
                self.shared.radars.entry(name).or_insert(Radar { stack, footprint, frames }).clone()
            }
        };
        if keys.restart_utc_h.is_some()
            && !(matches!(keys.totals, Some(Totals::Running)) && radar.stack.is_dated == Some(true))
        {
            return Err(self.document.error(at, r#"`restart_utc_h` is only for totals = "running" that have dates"#));
        }
        let unit = unit(&radar.stack, &keys, value)
            .map_err(|what| self.document.error(at, format_args!("`{}`: {what}", RAIN.key)))?;
        Ok((
            keys,
            Reading {
                radar,
                terrain: terrain.clone(),
                unit,
                missing_mm_h,
                with_missing: with(value, "missing_mm_h = 0"),
            },
        ))
    }

    /// The times of all files' frames.
    pub(super) fn frames(&mut self, stack: &Arc<Stack>) -> Result<Arc<[Frame]>> {
        let own = Arc::clone(stack);
        let counts = self.of_each(&stack.paths, |_| 1, move |file| Ok(vec![own.frames(file)? as f64]))?.concat();
        if !(1.0..=FRAMES_MAX as f64).contains(&counts.iter().sum()) || counts.contains(&0.0) {
            let path = &stack.paths[counts.iter().position(|count| *count == 0.0).unwrap_or(0)];
            return Err(Error::in_file(
                path,
                format_args!(
                    "each file needs a frame, and all may have {FRAMES_MAX}. Name only those of the run's days"
                ),
            ));
        }
        let own = Arc::clone(stack);
        let numbers = |Stamp { time_s, bounds_s }| [time_s].into_iter().chain(bounds_s.unwrap_or([f64::NAN; 2]));
        let stamps = move |file| Ok(own.stamps(file)?.into_iter().flat_map(numbers).collect());
        let mut frames = Vec::new();
        for (file, numbers) in
            self.of_each(&stack.paths, |file| 3 * counts[file] as usize, stamps)?.into_iter().enumerate()
        {
            let stamp = |&[time_s, from_s, to_s]: &[f64; 3]| Stamp {
                time_s,
                bounds_s: (!from_s.is_nan()).then_some([from_s, to_s]),
            };
            frames.extend(numbers.as_chunks().0.iter().map(stamp).zip((0..).map(|frame| (file, frame))));
        }
        let order = |stamp: &Stamp| (stamp.time_s, stamp.bounds_s.map(|[_, to_s]| to_s));
        frames.sort_by(|a, b| order(&a.0).partial_cmp(&order(&b.0)).expect("times are numbers"));
        if let Some([(_, (first, a)), (_, (second, b))]) =
            frames.array_windows().find(|[a, b]| order(&a.0) == order(&b.0))
        {
            let what = format!("its frame {b} (from 0) has the time of frame {a} of {}", stack.paths[*first].display());
            return Err(Error::in_file(&stack.paths[*second], format_args!("{what}. Name files that don't overlap")));
        }
        Ok(frames.into())
    }

    /// Every node opens every file, but needs only the run's chunks of a store. A node has them already.
    pub(super) fn remember_frames(&mut self, stack: &Stack, mut needed: BTreeMap<usize, Vec<usize>>) -> Result<()> {
        for file in (0..stack.paths.len()).filter(|_| self.flow.is_none()).collect::<Vec<_>>() {
            let paths = stack.files(file, needed.remove(&file).unwrap_or_default().into_iter())?;
            stack.described_by.iter().filter(|_| file == 0).chain(&paths).for_each(|path| self.remember(path));
        }
        Ok(())
    }

    /// A period's rates on the terrain's grid, which are checked before the run.
    fn frame(&mut self, written: &Value, reading: &Reading, pixels: Raster, period: &Period) -> Raster {
        let missing_mm_h = reading.missing_mm_h;
        let raster = reading.on_terrain(pixels.clone(), period);
        let raster = reading.radar.footprint.describe((raster, pixels), move |m_s| rate(m_s, missing_mm_h));
        self.check(
            RAIN.key,
            format_args!("{written} {}", period.frame.0),
            Check::of_cells(&raster, &Source::default()),
        );
        raster
    }
}

impl Reading {
    /// That no rain falls over the terrain in a period.
    fn dry(&self, period: Period, error: Error) -> Requirement {
        let (pixels, window) = (self.pixels(Arc::new([period]), 0), self.radar.stack.pixels());
        let is_dry = move || Ok(pixels.read(window)?.iter().all(|m_s| m_s.is_nan() || m_s.abs() < RAIN.noise * MM_H));
        Requirement { is_met: Arc::new(is_dry), error }
    }

    /// The [`rates`] in one of some periods, on the radar's own pixels.
    fn pixels(&self, periods: Arc<[Period]>, number: usize) -> Raster {
        let Radar { stack, frames, .. } = self.radar.clone();
        let (all, unit, missing_m_s) = (stack.pixels(), self.unit, self.missing_mm_h.unwrap_or(0.0) * MM_H);
        let read =
            move |window| rates(&periods[..=number], unit, missing_m_s, |frame| stack.read(frames[frame].1, window));
        Raster::new(Grid::new(all.row_range().end as usize, all.col_range().end as usize, 1.0), Arc::default(), read)
    }

    fn on_terrain(&self, pixels: Raster, period: &Period) -> Raster {
        let (stack, terrain, missing_mm_h) = (Arc::clone(&self.radar.stack), self.terrain.clone(), self.missing_mm_h);
        let ((file, frame), with_missing) = (self.radar.frames[period.frame.0].1, self.with_missing.clone());
        let is_running = period.less.is_some();
        let read = move |window: Window| {
            let under = stack.under(window)?;
            let around = Window::around(under.iter().copied());
            let values = pixels.read(around)?;
            let rates = Vec::from_iter(values.iter().map(|&m_s| rate(m_s, missing_mm_h).unwrap_or(f64::NAN)));
            let place = |pixel| around.index_of(pixel).expect("the window is around it");
            if rates.iter().any(|rate| rate.is_nan()) {
                let cells = window.each_cell().zip(terrain.read(window)?).zip(&under);
                let mut faulty =
                    cells.filter(|((_, height), pixel)| !height.is_nan() && rates[place(**pixel)].is_nan());
                if let Some(((cell, _), &pixel)) = faulty.next() {
                    let ((x, y), mm_h) = (terrain.grid().centre(cell), (values[place(pixel)] / MM_H) as f32);
                    let or_invalid = if stack.has_limits {
                        ", or outside a `valid_range` that must be deleted if it is stale,"
                    } else {
                        ""
                    };
                    let (found, fix) = match mm_h {
                        _ if mm_h.is_nan() => (
                            format!("missing{or_invalid}"),
                            format!("To count such pixels as dry, write {with_missing}"),
                        ),
                        f32::INFINITY => (
                            format!("a marker such as 9999{or_invalid}"),
                            "Declare it as the variable's `missing_value`. A byte of 255 that is true needs a `valid_max`".to_owned(),
                        ),
                        ..0.0 if is_running => (
                            format!("{mm_h} mm/h"),
                            "If its totals start again each day, say when, as in restart_utc_h = 0 for ERA5-Land. Otherwise check its `totals`".to_owned(),
                        ),
                        _ => (
                            format!("{mm_h} mm/h"),
                            "Check its `unit` and `totals`, or declare a marker as the variable's `missing_value`"
                                .to_owned(),
                        ),
                    };
                    let what = format!(
                        "`{}` is {found} at x = {x}, y = {y}, in frame {frame} (from 0) of `{}`",
                        RAIN.key, stack.name
                    );
                    return Err(Error::in_file(&stack.paths[file], format_args!("{what}. {fix}")));
                }
            }
            Ok(under.into_iter().map(|pixel| rates[place(pixel)]).collect())
        };
        Raster::new(*self.terrain.grid(), Arc::new(self.terrain.crs().clone()), read)
    }
}

/// The rain that a pixel gives, in metres a second, unless it can't be meant.
fn rate(m_s: f64, missing_mm_h: Option<f64>) -> Option<f64> {
    match RAIN.without_noise(m_s / MM_H) {
        mm_h if mm_h.is_nan() => missing_mm_h.map(|mm_h| mm_h * MM_H),
        mm_h => (RAIN.range[0]..=RAIN.range[1]).contains(&mm_h).then_some(m_s.max(0.0)),
    }
}

/// The values' unit: a length for amounts, and a speed for rates.
fn unit(stack: &Stack, keys: &Keys, value: &Value) -> Result<Unit, String> {
    let text = keys.unit.as_deref().unwrap_or(&stack.unit);
    rain_unit(text).ok_or_else(|| {
        let what = if text.is_empty() {
            "no unit".to_owned()
        } else {
            format!("the unit `{text:.40}`, which is not one of rain")
        };
        format!(
            "`{}` has {what}. Write {}, with a unit such as {}",
            stack.name,
            with(value, "unit = \"?\""),
            RAIN.units
        )
    })
}
