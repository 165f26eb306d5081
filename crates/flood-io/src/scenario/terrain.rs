//! The terrain: its unit and direction, a grid that is true to the ground, and heights that can be meant.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::sync::Arc;

use toml::{Spanned, Value};

use super::document::BasinKeys;
use super::fillers::{self, FILLERS, Filler, Meaning, Meanings, Undeclared};
use super::inputs::{Inputs, Pixels, RasterKeys, names_files, with, with_unit};
use super::{Requirement, Subgrid};
use crate::markers::is_like_a_marker;
use crate::raster::{Check, Distortion, Measure, Remedy, Source, parts_of};
use crate::{Error, Raster, Result, Window};

const SIDE_MAX: f64 = 1_000_000.0;
/// No land is higher, and only a few trenches are deeper.
const HEIGHT_MAX_M: f64 = 9000.0;
/// No land is lower.
const LOWEST_SHORE_M: f64 = -450.0;
/// Stored numbers that are taken for heights, however many nines they have.
const UNLIKE_MARKERS: RangeInclusive<f64> = -98.5..=32_766.5;
/// How many cells are searched for markers before a refusal advises to interpolate.
const SEARCHED_CELLS_MAX: usize = 16 << 20;

/// The key of an edit's raster.
pub(super) const DESIGN: &str = "raster";

/// What the terrain's cells are.
pub(super) enum Cells {
    Pixels,
    /// Means of the pixels, so many metres wide.
    Means(f64),
    /// Sub-grid cells, with so many pixels along each.
    Subgrid(usize),
}

impl Inputs<'_> {
    /// The terrain's pixels, and how they make cells.
    pub fn terrain(
        &mut self,
        value: &Spanned<Value>,
        vertical_unit: Option<&Spanned<String>>,
    ) -> Result<(Raster, Cells)> {
        if value.get_ref().is_table() && !names_files(value.get_ref()) {
            if let Some(text) = vertical_unit.filter(|text| height_size(text.get_ref()) != Ok(1.0)) {
                return Err(self.document.error(text, "a generated terrain is in metres. Delete `vertical_unit`"));
            }
            return Ok((self.basin(value)?, Cells::Pixels));
        }
        let (pixels, keys) = self.raster(value, value.get_ref(), "terrain")?;
        let (source, raster) = (pixels.source().clone(), pixels.raster());
        let stated = Stated {
            unit: keys.unit.clone(),
            vertical_unit: vertical_unit.map(|text| text.get_ref().clone()),
            written: value.get_ref().clone(),
        };
        if let Some(text) = vertical_unit.filter(|_| stated.unit.is_none()) {
            height_size(text.get_ref()).map_err(|what| self.document.error(text, what))?;
        }
        let to_m = stated.to_m(&source).map_err(|what| self.document.error(value, what))?;
        self.is_in_metres = to_m.abs() == 1.0;
        let is_subgrid = keys.subgrid == Some(true);
        check_grid(&raster, &source, to_m, keys.cell_m.is_some() && !is_subgrid)?;
        self.datum = source.crs.vertical.datum;
        self.ground = Some(source);
        let terrain = self.in_metres((value, "terrain"), (&pixels, &keys), stated, to_m)?;
        let cells = match keys.cell_m.or_else(|| self.usual_cell_m(value.get_ref(), &pixels).filter(|_| !is_subgrid)) {
            cell_m if is_subgrid => Cells::Subgrid(self.pixels_a_cell(value, &terrain, cell_m)?),
            cell_m => cell_m.map_or(Cells::Pixels, Cells::Means),
        };
        Ok((terrain, cells))
    }

    /// The heights of an edit's raster, on the terrain's pixels. They are nodata where it has none.
    pub fn design(&mut self, value: &Spanned<Value>, terrain: &Raster) -> Result<Raster> {
        let (pixels, keys) = self.raster(value, value.get_ref(), DESIGN)?;
        let source = pixels.source();
        let stated = Stated { unit: keys.unit.clone(), vertical_unit: None, written: value.get_ref().clone() };
        let is_known =
            stated.unit.is_some() || self.is_in_metres || matches!(Measure::Height.stated(source, 1.0), Ok(Some(_)));
        let Some(to_m) = stated.to_m(source).ok().filter(|_| is_known) else {
            let fix = format!(r#"Write {DESIGN} = {}, with a unit such as "m" or "ft""#, with_unit(value.get_ref()));
            return Err(self
                .document
                .error(value, format_args!("the unit of an edit's heights is not certain. {fix}")));
        };
        if let Some((own, ours)) = source.crs.vertical.datum.zip(self.datum).filter(|(own, ours)| own != ours) {
            let what =
                format_args!("its heights are on {}, and the terrain's on {}. Put them on one datum", own.0, ours.0);
            return Err(source.error(what));
        }
        self.in_metres((value, DESIGN), (&pixels, &keys), stated, to_m)?.over(source, terrain, self.ground.as_ref())
    }

    /// A raster of heights, which refuses those that can't be meant.
    fn in_metres(
        &mut self,
        (value, key): (&Spanned<Value>, &'static str),
        (pixels, keys): (&Pixels, &RasterKeys),
        stated: Stated,
        to_m: f64,
    ) -> Result<Raster> {
        let (source, datum, unit_m) = (pixels.source(), self.datum, pixels.raster().grid().unit_m);
        let meanings = [keys.zeros, keys.cells_of_255];
        let in_metres = Arc::new(move |raster: Raster, source: &Source| {
            let Some(to_m) = stated.to_m(source).ok().filter(|own| Measure::agree(*own, to_m)) else {
                return Err(source.unlike_the_first_tile(key));
            };
            if let Some((own, first)) = source.crs.vertical.datum.zip(datum).filter(|(own, first)| own != first) {
                return Err(source.error(format_args!(
                    "its heights are on {}, and the first tile's on {}. Put them on one datum",
                    own.0, first.0
                )));
            }
            let (cell_m, source) = (raster.grid().cell_width * unit_m, source.clone());
            let heights = Heights { to_m, cell_m, source, meanings, key, written: stated.written.clone() };
            Ok(raster.then(move |window, values| heights.convert(window, values)))
        });
        let own = Arc::clone(&in_metres);
        let terrain = pixels.prepared(move |raster, source| own(raster, source))?;
        let surveyed =
            pixels.prepared(move |raster, source| Ok(clear_of_fillers(in_metres(raster, source)?, source, to_m)))?;
        let (own, windows) = (terrain.clone(), pixels.windows());
        let empty = source.error("every cell is nodata. Check its nodata value, and the area that it was cut to");
        self.require_once(
            key,
            value.get_ref(),
            Requirement { is_met: Arc::new(move || has_a_height(&own, &windows)), error: empty },
        );
        let survey = (!self.all_declare_gaps(&keys.files, pixels)?).then(|| {
            let mut source = source.clone();
            source.declares_gaps = false;
            let (own, written) = (source.clone(), value.get_ref().clone());
            Undeclared { terrain: surveyed, source, to_m, meanings }.survey(move |filler, cells| {
                in_doubt(
                    &own,
                    format_args!("it has cells of {}, {cells} in all", filler.stored),
                    filler,
                    (key, &written),
                )
            })
        });
        self.check(key, value.get_ref(), Check { survey, ..Check::of_cells(&terrain, source) });
        Ok(terrain)
    }

    /// The size of the pixels that most of the terrain has, if some of its tiles have smaller ones.
    fn usual_cell_m(&mut self, written: &Value, pixels: &Pixels) -> Option<f64> {
        let Pixels::Tiles(mosaic) = pixels else { return None };
        let finest_m = pixels.raster().grid().cell_m();
        let usual_m = Some(mosaic.usual_factor).filter(|&factor| factor > 1)? as f64 * finest_m;
        let [usual, finest] = [usual_m, finest_m].map(|size_m| size_m as f32);
        self.notes.push(format!(
            "the cells are {usual} m, like most of the terrain's pixels. For those of its finest tile, write terrain = {}",
            with(written, &format!("cell_m = {finest}"))
        ));
        Some(usual_m)
    }

    /// How many pixels lie along a cell of sub-grid terrain. `cell_m` may be rounded, since a pixel may be any size.
    fn pixels_a_cell(&self, at: &Spanned<Value>, pixels: &Raster, cell_m: Option<f64>) -> Result<usize> {
        let side_m = |side: usize| side as f64 * pixels.grid().cell_m();
        let fits = |side: &usize| cell_m.is_some_and(|cell_m| (cell_m / side_m(*side) - 1.0).abs() <= 0.01);
        Subgrid::SIDES.into_iter().find(fits).ok_or_else(|| {
            let [small, middle, large] = Subgrid::SIDES.map(|side| side_m(side) as f32);
            let fix = format!("Give a `cell_m` of {small}, {middle} or {large}");
            self.document.error(at, format_args!("with `subgrid`, a cell is 2, 4 or 8 pixels wide. {fix}"))
        })
    }

    /// The terrain in cells that each have the mean of their pixels.
    pub fn in_cells(&self, at: &Spanned<Value>, pixels: Raster, cell_m: f64) -> Result<Raster> {
        let grid = *pixels.grid();
        let pixel_m = grid.cell_width.max(grid.cell_height) * grid.unit_m;
        if cell_m < 0.999 * pixel_m {
            let what = format!(
                "`cell_m` is {cell_m}, and the terrain's pixels are {} m. Smaller cells would make a staircase of it",
                pixel_m as f32
            );
            return Err(self.document.error(at, format_args!("{what}: give {} or more", pixel_m as f32)));
        }
        self.document.within(at, "cell_m", cell_m, 0.001..=10_000.0)?;
        let too_large = || {
            self.document
                .error(at, format_args!("`cell_m` is {cell_m}, which is over twice the terrain's width or length"))
        };
        pixels.coarsened(cell_m / grid.unit_m).ok_or_else(too_large)
    }

    fn basin(&self, value: &Spanned<Value>) -> Result<Raster> {
        let BasinKeys { seed, rows, cols, cell_m } = self.keys(value, value.get_ref(), "terrain")?;
        self.document.within(value, "rows", rows as f64, 1.0..=SIDE_MAX)?;
        self.document.within(value, "cols", cols as f64, 1.0..=SIDE_MAX)?;
        self.document.within(value, "cell_m", cell_m, 0.01..=10_000.0)?;
        Ok(Raster::basin(seed, rows, cols, cell_m))
    }
}

/// What a scenario says of its terrain's heights.
struct Stated {
    /// It overrides the files' labels.
    unit: Option<String>,
    /// It stands in for them, and must not contradict them.
    vertical_unit: Option<String>,
    written: Value,
}

impl Stated {
    /// The factor that makes heights in metres of a file's values. Otherwise, what is in doubt.
    fn to_m(&self, source: &Source) -> Result<f64, String> {
        let add = |what: &dyn Display| {
            format!(r#"the terrain's unit of height is not certain: {what}. Add vertical_unit = "ft" or "m""#)
        };
        let unit_m = match (&self.unit, &self.vertical_unit) {
            (Some(_), Some(_)) => Err("give the terrain's `unit` or `vertical_unit`, not both".to_owned()),
            (Some(text), None) => height_size(text),
            (None, Some(text)) => {
                let unit_m = height_size(text)?;
                let stated = Vec::from_iter(Measure::Height.labels(source).into_iter().filter_map(|(_, size)| size));
                match stated.first().filter(|_| !stated.iter().any(|other| Measure::agree(unit_m, *other))) {
                    Some(other) => Err(format!(
                        "the terrain's file has heights in units of {other:.4} m, unlike `vertical_unit`. Delete it. If \
                         the file is wrong, also write terrain = {}",
                        with_unit(&self.written)
                    )),
                    None => Ok(unit_m),
                }
            }
            (None, None) => match Measure::Height.stated(source, 1.0) {
                Ok(None) if source.crs.unit_m != 1.0 || source.crs.mentions_feet => {
                    Err(add(&"its file has units other than metres, so its heights may be in feet"))
                }
                stated => stated.map(|size| size.unwrap_or(1.0)).map_err(|doubt| add(&doubt)),
            },
        };
        unit_m.map(|unit_m| if source.is_down() { -unit_m } else { unit_m })
    }
}

fn height_size(text: &str) -> Result<f64, String> {
    let what =
        format!(r#"the terrain's `unit` or `vertical_unit` is {text:.40?}, and must be one such as "m", "cm" or "ft""#);
    Measure::Height.size(text).ok_or(what)
}

/// Refuses a grid whose cells are not squares of their stated size on the ground. Pixels that `are_averaged` need not be squares.
fn check_grid(raster: &Raster, source: &Source, to_m: f64, are_averaged: bool) -> Result<()> {
    let warp = |what: String, options: String| {
        // Interpolating would blend a marker that GDAL doesn't know into the heights around it.
        let is_marker = |value: f64| {
            let stored = source.stored(value);
            is_doubtful(source, stored, value * to_m) || source.may_be_a_gap_of_255(stored)
        };
        let method = if raster.any(SEARCHED_CELLS_MAX, is_marker)? { "near" } else { "bilinear" };
        Err(source.warp(what, format_args!("{options} -r {method}")))
    };
    let grid = raster.grid();
    let (width, height) = (grid.cell_width, grid.cell_height);
    match raster.crs().distortion(grid) {
        Some(Distortion { what, remedy: Remedy::Warp(options) }) => {
            warp(what + ". The scenario's x and y must follow it", options)
        }
        Some(Distortion { what, remedy: Remedy::Copy }) => Err(source.copy(what, "")),
        Some(Distortion { what, remedy: Remedy::None }) => Err(source.error(what)),
        None if (width / height - 1.0).abs() > 1e-3 && !are_averaged => {
            let side = width.min(height);
            warp(format!("its cells are {width} by {height}, and must be square"), format!("-tr {side} {side}"))
        }
        None => Ok(()),
    }
}

/// Looks only where there are files, since tiles may leave most of their extent empty.
fn has_a_height(terrain: &Raster, windows: &[Window]) -> Result<bool> {
    for part in windows.iter().flat_map(|window| parts_of(*window, usize::MAX)) {
        if terrain.read(part)?.iter().any(|height| !height.is_nan()) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A file with a nodata value has no fillers. So its heights are moved off those numbers for a survey of it and its neighbours.
fn clear_of_fillers(heights: Raster, source: &Source, to_m: f64) -> Raster {
    if !source.declares_gaps || source.notes.nodata.is_none() {
        return heights;
    }
    let source = source.clone();
    heights.then(move |_, heights| {
        let is_like_one = |height_m: &&mut f64| fillers::place_of(source.stored(**height_m / to_m)).is_some();
        heights.iter_mut().filter(is_like_one).for_each(|height_m| *height_m += 1e-3);
        Ok(())
    })
}

/// Refuses a stored number that may fill gaps, or be a height, in a terrain that is `written` so.
fn in_doubt(source: &Source, what: impl Display, filler: &Filler, (key, written): (&str, &Value)) -> Error {
    let [ground, nodata] = ["ground", "nodata"].map(|it| with(written, &format!(r#"{} = "{it}""#, filler.key)));
    let what = format_args!(
        "{what}, which may be ground or sea, or may fill gaps. Say which, with one of these lines:\n\n{key} = {ground}\n\
         {key} = {nodata}\n\nOr mend the data, since {} may mark a gap",
        filler.stored
    );
    source.blank_or_keep(what, filler.stored, "ground or sea")
}

fn is_doubtful(source: &Source, stored: f64, height_m: f64) -> bool {
    !height_m.is_nan() && (!(LOWEST_SHORE_M..=HEIGHT_MAX_M).contains(&height_m) || is_suspect(source, stored))
}

/// Whether a stored number is more likely a marker than a height, if it stands beside a cliff. GDAL fills with 0
/// where a file has no way to mark a gap.
fn is_suspect(source: &Source, stored: f64) -> bool {
    stored == 0.0 && !source.declares_gaps
        || source.is_last_byte(stored)
        || !UNLIKE_MARKERS.contains(&stored) && is_like_a_marker(stored)
}

/// Turns a file's values into heights in metres.
struct Heights {
    source: Source,
    to_m: f64,
    cell_m: f64,
    meanings: Meanings,
    /// How the scenario names the raster.
    key: &'static str,
    written: Value,
}

impl Heights {
    /// A marker that was taken for a height would be a pit that swallows the flood. One that can't be a height is
    /// nodata, declared or not. One that could be is refused if the ground beside it is far off.
    fn convert(&self, window: Window, values: &mut [f64]) -> Result<()> {
        let meaning = |stored: f64| fillers::place_of(stored).and_then(|filler| self.meanings[filler]);
        if self.meanings.contains(&Some(Meaning::Nodata)) {
            let is_a_gap = |value: &&mut f64| meaning(self.source.stored(**value)) == Some(Meaning::Nodata);
            values.iter_mut().filter(is_a_gap).for_each(|value| *value = f64::NAN);
        }
        if self.are_plain(values) {
            let to_m = self.to_m;
            values.iter_mut().for_each(|value| *value *= to_m);
            return Ok(());
        }
        let mut doubtful = Vec::new();
        for (at, value) in values.iter_mut().enumerate() {
            let (stored, height) = (self.source.stored(*value), *value * self.to_m);
            *value = height;
            if height.abs() > HEIGHT_MAX_M && is_like_a_marker(stored) {
                *value = f64::NAN;
            } else if is_doubtful(&self.source, stored, height) && meaning(stored).is_none() {
                doubtful.push((at, stored));
            }
        }
        let is_faulty = |&&(at, stored): &&(usize, f64)| {
            let col = at % window.cols;
            let beside = [at.checked_sub(window.cols), Some(at + window.cols)].into_iter();
            let beside = beside.chain([(col > 0).then(|| at - 1), (col + 1 < window.cols).then_some(at + 1)]);
            let unit_m = (self.to_m * self.source.notes.scale.unwrap_or(1.0)).abs();
            let cliff_m = match is_suspect(&self.source, stored) {
                // In millimetres, even -32768 is no deep pit.
                true if stored.abs() >= 9999.0 => (0.5 * stored.abs() * unit_m).min(50.0),
                true => (2.0 * self.cell_m).clamp(50.0, 900.0),
                false => (10.0 * self.cell_m).max(1000.0),
            };
            values[at].abs() > HEIGHT_MAX_M
                || beside.filter_map(|other| values.get(other?)).any(|other| (other - values[at]).abs() > cliff_m)
        };
        let mut faulty = doubtful.iter().filter(is_faulty);
        match faulty.next() {
            Some(&(at, stored)) => Err(self.refuse(window, at, stored, values, faulty.all(|other| other.1 == stored))),
            None => Ok(()),
        }
    }

    /// Whether all values lie between two that are above suspicion, as in most windows. It is a quick pass in vectors.
    fn are_plain(&self, values: &[f64]) -> bool {
        let (mut lows, mut highs) = ([f64::INFINITY; 8], [f64::NEG_INFINITY; 8]);
        let mut widen = |part: &[f64]| {
            for ((low, high), &value) in lows.iter_mut().zip(&mut highs).zip(part) {
                (*low, *high) = (if value < *low { value } else { *low }, if value > *high { value } else { *high });
            }
        };
        let (parts, rest) = values.as_chunks::<8>();
        parts.iter().for_each(|part| widen(part));
        widen(rest);
        let ends =
            [lows.into_iter().fold(f64::INFINITY, f64::min), highs.into_iter().fold(f64::NEG_INFINITY, f64::max)];
        let stored = ends.map(|value| self.source.stored(value));
        ends.iter().all(|value| (LOWEST_SHORE_M..=HEIGHT_MAX_M).contains(&(value * self.to_m)))
            && stored.iter().all(|stored| UNLIKE_MARKERS.contains(stored) && !self.source.is_last_byte(*stored))
            && (self.source.declares_gaps || stored[0] * stored[1] > 0.0)
    }

    fn refuse(&self, window: Window, at: usize, stored: f64, heights: &[f64], is_the_only_one: bool) -> Error {
        let (row, col) = (window.row as usize + at / window.cols, window.col as usize + at % window.cols);
        let what =
            format!("row {row}, column {col} (from 0) is at {} m, which can't be the ground", heights[at] as f32);
        let has_ground = heights.iter().any(|height| height.abs() <= HEIGHT_MAX_M);
        if let Some(filler) = fillers::place_of(stored)
            && heights[at].abs() <= HEIGHT_MAX_M
            && !self.source.declares_gaps
        {
            let what = format!("row {row}, column {col} (from 0) is {stored} beside a cliff");
            return in_doubt(&self.source, what, &FILLERS[filler], (self.key, &self.written));
        }
        if is_suspect(&self.source, stored) || (is_the_only_one && has_ground) {
            // Dividing by the scale may have left rounding.
            let marker = if (stored - stored.round()).abs() < 1e-6 { stored.round() } else { stored };
            return self.source.blank(format_args!("{what}. It looks like nodata, but is not declared so"), marker);
        }
        self.source.error(format_args!("{what}. If the heights are not in metres, give their `vertical_unit`"))
    }
}
