//! What a feature's attributes mean: their types, their units, and the numbers that stand for none.

use std::sync::Arc;

use serde::Deserialize;
use toml::{Spanned, Table, Value};

use super::Requirement;
use super::inputs::Inputs;
use super::lines::{LEAP_M, STEP_M, plane};
use crate::markers::{is_like_a_marker, is_marker_by_itself};
use crate::raster::Measure;
use crate::table::LEVEL;
use crate::units::{Dimension, Unit};
use crate::vector::Feature;
use crate::{Error, Raster, Result};

/// The keys that are heights on the terrain's datum, besides a gauge's `observed`.
const HEIGHTS: [&str; 9] = ["set_m", "crest_m", "invert_m", "soffit_m", "deck_m", "on_m", "off_m", "level_m", FLOOR];
/// Those whose text names a series, which has a `unit` of its own.
const SERIES: [&str; 3] = ["m3_s", "level_m", "observed"];
pub(super) const FLOOR: &str = "floor";

/// A layer's `unit`: that of its lengths, that of its discharges, or both.
#[derive(Deserialize)]
#[serde(untagged, expecting = r#"`unit` takes a text such as "ft", or a list such as ["ft", "cfs"]"#)]
pub(super) enum Units {
    One(String),
    Several(Vec<String>),
}

struct Given {
    text: String,
    unit: Unit,
    is_used: bool,
}

/// A number that stands for none, unless the ground under its feature makes it a likely height.
struct Suspect {
    feature: Feature,
    height_m: f64,
    /// Whether it is likely at a height above the ground.
    is_likely: fn(f64) -> bool,
    /// What holds if the feature has no ground.
    passes_alone: bool,
    error: Error,
}

/// Reads the attributes of one layer.
pub(super) struct Attributes {
    /// The layer's place in the scenario.
    at: Spanned<()>,
    /// The key that names the layer.
    sort: &'static str,
    units: Vec<Given>,
    /// The numbers that mark missing values, in place of the usual ones.
    missing: Option<Vec<f64>>,
    /// The size of the unit that its file states for heights.
    stated_m: Option<f64>,
    suspects: Vec<Suspect>,
}

impl Attributes {
    pub fn new<T>(
        inputs: &Inputs,
        (at, sort): (&Spanned<T>, &'static str),
        (units, missing): (Option<Units>, Option<Vec<f64>>),
        stated_m: Option<f64>,
    ) -> Result<Self> {
        let texts = match units {
            Some(Units::One(text)) => vec![text],
            Some(Units::Several(texts)) => texts,
            None => Vec::new(),
        };
        let given = |text: String| {
            let flow = || Unit::given(&text).filter(|unit| unit.dimension == Dimension::Discharge);
            match Measure::Height.size(&text).map(Unit::length).or_else(flow) {
                Some(unit) => Ok(Given { text, unit, is_used: false }),
                None => {
                    let what = format_args!(r#"`unit` is {text:.40?}, and must be one such as "m", "ft" or "cfs""#);
                    Err(inputs.document.error(at, what))
                }
            }
        };
        let units = texts.into_iter().map(given).collect::<Result<_>>()?;
        Ok(Self { at: Spanned::new(at.span(), ()), sort, units, missing, stated_m, suspects: Vec::new() })
    }

    fn unit(&mut self, dimension: Option<Dimension>) -> Option<&Given> {
        let given = self.units.iter_mut().find(|given| Some(given.unit.dimension) == dimension)?;
        given.is_used = true;
        Some(given)
    }

    /// The size of the unit of its points' heights.
    pub fn unit_of_points(&mut self, inputs: &Inputs) -> Result<f64> {
        let given = self.unit(Some(Dimension::Length)).map(|given| given.text.clone());
        inputs.unit_of_heights(&self.at, (given.as_deref(), self.stated_m), r#" unit = "?""#)
    }

    /// The value that an attribute, with its name and its text, gives a key. It has none if it is marked as missing.
    pub fn value(
        &mut self,
        inputs: &Inputs,
        feature: &Feature,
        key: &str,
        (name, text): (&str, &str),
    ) -> Result<Option<Value>> {
        let is_height = HEIGHTS.contains(&key) || (self.sort, key) == ("gauge", "observed");
        let dimension = match key {
            _ if is_height || key.ends_with("_m") => Some(Dimension::Length),
            "m3_s" | "observed" => Some(Dimension::Discharge),
            _ => None,
        };
        let typed = typed(key, text);
        let Some(number) = typed.as_float().or(typed.as_integer().map(|whole| whole as f64)) else {
            let unit = self.unit(dimension.filter(|_| SERIES.contains(&key))).map(|given| given.text.as_str());
            let file =
                |unit: &str| Table::from_iter([("file".to_owned(), text.into()), ("unit".to_owned(), unit.into())]);
            return Ok(Some(unit.map_or(typed, |unit| file(unit).into())));
        };
        let names_its_unit = ["_m", "m3_s"].iter().any(|ending| name.to_lowercase().ends_with(ending));
        let size = self.unit(dimension.filter(|_| !names_its_unit)).map(|given| given.unit.size);
        // A file may have kept the marker in 32 bits.
        if self.missing.iter().flatten().any(|&marker| marker as f32 == number as f32) {
            return Ok(None);
        }
        let is_in_doubt = !inputs.is_in_metres || self.stated_m.is_some_and(|stated_m| stated_m != 1.0);
        if size.is_none() && is_height && is_in_doubt && !names_its_unit {
            let doubt = "the terrain or the layer has heights that are not in metres, so give the unit of";
            let what = format_args!(r#"{doubt} {name:.60?}, such as "ft" or "m": unit = "?""#);
            return Err(inputs.document.error(&self.at, what));
        }
        let value = number * size.unwrap_or(1.0);
        let as_marker = || {
            let at = Spanned::new(inputs.document.span_of_feature(&self.at, feature.number), ());
            let what = format!("its {name:.60?} is {number}, which seems to mark a missing value");
            let fix = format!("If so, add missing = [{number}] beside `file`. If it is meant, add missing = []");
            inputs.document.error(&at, format_args!("{what}. {fix}"))
        };
        let passes_alone = !is_marker_by_itself(number);
        if self.missing.is_some() || ["x", "y"].contains(&key) {
        } else if !passes_alone && (!is_height || value.abs() > LEVEL.range[1]) {
            return Err(as_marker());
        } else if is_height && (number == 0.0 || is_like_a_marker(number)) {
            let is_likely: fn(f64) -> bool =
                if number == 0.0 { |over_m| over_m >= -STEP_M } else { |over_m| over_m.abs() <= LEAP_M };
            let (feature, error) = (feature.clone(), as_marker());
            self.suspects.push(Suspect { feature, height_m: value, is_likely, passes_alone, error });
        }
        Ok(Some(if size.is_some() { value.into() } else { typed }))
    }

    /// Refuses a unit that nothing has, and has the suspect heights compared with the ground before the run.
    pub fn finish(self, inputs: &mut Inputs) -> Result<()> {
        if let Some(Given { text, .. }) = self.units.iter().find(|given| !given.is_used && given.unit.size != 1.0) {
            let what = format!("no attribute that is read could be in {text:.40?}");
            let fix = "Delete it. A name that ends in `_m` or `m3_s` keeps that unit, as a key's or as an attribute's";
            return Err(inputs.document.error(&self.at, format_args!("`unit`: {what}. {fix}")));
        }
        let (ground, suspects) = (inputs.pixels.clone().expect("the terrain is open"), self.suspects);
        let Some(error) = suspects.first().map(|first| first.error.clone()) else { return Ok(()) };
        let are_heights = move || {
            for Suspect { feature, height_m, is_likely, passes_alone, error } in &suspects {
                if !is_any_under(feature, &ground, |ground_m| is_likely(height_m - ground_m))?.unwrap_or(*passes_alone)
                {
                    return Err(error.clone());
                }
            }
            Ok(true)
        };
        inputs.requirements.push(Requirement { is_met: Arc::new(are_heights), error });
        Ok(())
    }
}

/// Whether any value of a raster under a feature's points and lines passes a test, unless it has none there.
pub(super) fn is_any_under(feature: &Feature, raster: &Raster, test: impl Fn(f64) -> bool) -> Result<Option<bool>> {
    let (grid, mut found) = (raster.grid(), None);
    for line in feature.in_cells(grid) {
        for point in plane::samples(&line, grid.window()) {
            match raster.at(grid.cell_holding(point))? {
                value if value.is_nan() => {}
                value if test(value) => return Ok(Some(true)),
                _ => found = Some(false),
            }
        }
    }
    Ok(found)
}

/// An attribute's text as the value of a key. A GIS may keep a number or a flag as text, and a name as a number.
fn typed(key: &str, text: &str) -> Value {
    let lower = text.to_lowercase();
    match key {
        "name" => text.into(),
        "kind" => lower.into(),
        "flap" if ["1", "true", "t", "yes", "y"].contains(&&*lower) => true.into(),
        "flap" if ["0", "false", "f", "no", "n"].contains(&&*lower) => false.into(),
        _ => match text.parse::<f64>() {
            Ok(number) if number.fract() == 0.0 && number.abs() < 1e15 => (number as i64).into(),
            Ok(number) => number.into(),
            Err(_) => text.into(),
        },
    }
}
