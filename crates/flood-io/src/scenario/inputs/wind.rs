//! The key `wind`: series for the whole terrain, or frames of NetCDF or Zarr with the air's pressure.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::Deserialize;
use toml::{Spanned, Value};

use super::super::Requirement;
use super::Inputs;
use super::radar::FILES;
use crate::raster::gridded::{Blend, Calendar, Choice, Stack};
use crate::table::{BEARING, NO_START, WIND_SPEED};
use crate::units::Unit;
use crate::{Cell, Error, Raster, Result, Series};

const KEY: &str = "wind";
/// The air's pressure at sea level, in pascals.
const PRESSURES: [f64; 2] = [85_000.0, 110_000.0];
/// No two frames are further apart than this many times the closest two.
const WIDEST_GAP: f64 = 12.0;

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
    drag: Option<f64>,
}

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
            let speed_m_s = self.series(&Spanned::new(at.span(), speed_m_s), &WIND_SPEED)?;
            (
                Air::Uniform {
                    speed_m_s,
                    from_deg: unwound(&self.series(&Spanned::new(at.span(), from_deg), &BEARING)?),
                },
                drag,
            )
        } else {
            let keys: GridKeys = self.keys(at, value, KEY)?;
            if keys.east.is_some() != keys.north.is_some() || keys.east.is_none() && keys.pressure.is_none() {
                let what = "`wind` needs the names of its variables: `east` and `north`, or `pressure`, or all three";
                return Err(self.document.error(at, what));
            }
            let mut all = [None, None, None];
            for (place, name) in [&keys.east, &keys.north, &keys.pressure].into_iter().enumerate() {
                all[place] =
                    name.as_ref().map(|name| self.air_frames((at, &keys), name, place == 2, terrain)).transpose()?;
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

    fn air_frames(
        &mut self,
        (at, keys): (&Spanned<Value>, &GridKeys),
        name: &str,
        is_pressure: bool,
        terrain: &Raster,
    ) -> Result<Frames> {
        let (document, run) = (self.document, self.run);
        let refuse = |what: String| document.error(at, format_args!("`{KEY}`: `{name:.40}` {what}"));
        let choice = Choice { variable: Some(name.to_owned()), select: keys.select.clone(), calendar: keys.calendar };
        let stack = Arc::new(Stack::open(self.listed(at, KEY, &keys.files, &FILES)?.concat(), choice, terrain)?);
        if stack.is_partial() {
            return Err(refuse(format!(
                "must cover all of the terrain's grid, which spans {}",
                terrain.grid().extent()
            )));
        }
        let (unit, range, units) = match is_pressure {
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
        let (frames, gap_s) = (&all[earliest.saturating_sub(1)..=last], |[a, b]: &[(f64, _); 2]| b.0 - a.0);
        let closest_s = all.array_windows().map(gap_s).fold(f64::INFINITY, f64::min);
        if let Some([from, to]) = frames.array_windows().find(|pair| gap_s(pair) > WIDEST_GAP * closest_s) {
            return Err(refuse(format!("has no frame from {} s to {} s. Add the files of that time", from.0, to.0)));
        }
        let mut needed = BTreeMap::<usize, Vec<usize>>::new();
        let past = &all[zero.min(earliest).saturating_sub(1)..earliest.saturating_sub(1)];
        past.iter().chain(frames).for_each(|&(_, (file, frame))| needed.entry(file).or_default().push(frame));
        self.remember_frames(&stack, needed)?;
        Ok(Frames { stack, frames: frames.into(), past: past.into(), unit, range })
    }
}
