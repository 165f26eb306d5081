//! The keys that may be rasters laid over the terrain: roughness, soil, rain and first depths.

use std::collections::HashMap;
use std::path::PathBuf;

use toml::{Spanned, Value};

use super::document::{ClassKeys, SoilKeys};
use super::inputs::{Inputs, number, with_unit};
use super::{Rain, Requirement, Soil, SoilLaw};
use crate::table::RAIN;
use crate::units::{Dimension, Unit, is_like_a_marker};
use crate::{Error, Field, Raster, Result, Window};

/// Metres a second in one millimetre an hour.
const MM_H: f64 = 1.0 / 3_600_000.0;
const IF_CLASSES: &str =
    r#"If it holds land-cover classes, write manning = { classes = "cover.tif", n = { 1 = 0.03, 2 = 0.12 } }"#;

/// A quantity that is a number or a raster.
struct Layer {
    key: &'static str,
    unit: Option<Unit>,
    range: [f64; 2],
    /// The factor from its unit to metres and seconds.
    to_si: f64,
    /// What nodata means. Without a meaning it is refused wherever there is terrain.
    nodata: Option<f64>,
}

const MANNING: Layer = Layer { key: "manning", unit: None, range: [0.001, 10.0], to_si: 1.0, nodata: None };
const RAIN_RATE: Layer = Layer { key: RAIN.key, unit: Some(RAIN.unit), range: RAIN.range, to_si: MM_H, nodata: None };
const DEPTH: Layer =
    Layer { key: "initial_depth", unit: Some(Unit::M), range: [0.0, 12_000.0], to_si: 1.0, nodata: Some(0.0) };

const RATE: Layer = Layer { key: "infiltration_mm_h", range: [0.0, 100_000.0], ..RAIN_RATE };
const INITIAL_RATE: Layer = Layer { key: "initial_mm_h", ..RATE };
const FINAL_RATE: Layer = Layer { key: "final_mm_h", ..RATE };
const CONDUCTIVITY: Layer = Layer { key: "conductivity_mm_h", ..RATE };
const DECAY: Layer = Layer { key: "decay_per_h", range: [0.0, 100.0], to_si: 1.0 / 3600.0, ..MANNING };
const SUCTION: Layer = Layer { key: "suction_mm", range: [0.0, 5000.0], to_si: 0.001, ..MANNING };
const DEFICIT: Layer = Layer { key: "deficit", range: [0.0, 1.0], ..MANNING };

impl Inputs<'_> {
    pub fn soil(&mut self, at: &Spanned<Value>, terrain: &Raster) -> Result<Soil> {
        let (value, zero) = (at.get_ref(), Value::from(0));
        let is_law = value.as_table().is_some_and(|keys| !keys.contains_key("file"));
        let (law, [a, b, c]) = match is_law.then(|| self.keys(at, value, RATE.key)).transpose()? {
            None => (SoilLaw::Rate, [(value.clone(), &RATE), (zero.clone(), &RATE), (zero, &RATE)]),
            Some(SoilKeys::Horton { initial_mm_h, final_mm_h, decay_per_h }) => {
                if number(&initial_mm_h).zip(number(&final_mm_h)).is_some_and(|(first, last)| first < last) {
                    return Err(self.document.error(at, "`initial_mm_h` is less than `final_mm_h`. Swap them"));
                }
                (SoilLaw::Horton, [(initial_mm_h, &INITIAL_RATE), (final_mm_h, &FINAL_RATE), (decay_per_h, &DECAY)])
            }
            Some(SoilKeys::GreenAmpt { conductivity_mm_h, suction_mm, deficit }) => {
                (SoilLaw::GreenAmpt, [(conductivity_mm_h, &CONDUCTIVITY), (suction_mm, &SUCTION), (deficit, &DEFICIT)])
            }
        };
        let mut field = |(value, layer): (Value, &'static Layer)| self.field(at, &value, layer, terrain);
        Ok(Soil { law, parameters: [field(a)?, field(b)?, field(c)?] })
    }

    pub fn manning(&mut self, value: &Spanned<Value>, terrain: &Raster) -> Result<Field> {
        if value.get_ref().as_table().is_some_and(|keys| !keys.contains_key("file")) {
            return self.classes(value, terrain).map(Field::Raster);
        }
        let field = self.field(value, value.get_ref(), &MANNING, terrain)?;
        if let Field::Raster(raster) = &field {
            let error = self.document.error(value, format_args!("`manning` is 1 or more in every cell. {IF_CLASSES}"));
            self.requirements.push(Requirement::of_any_cell(raster, |n| n < 1.0, error));
        }
        Ok(field)
    }

    fn classes(&mut self, at: &Spanned<Value>, terrain: &Raster) -> Result<Raster> {
        let ClassKeys { classes, n } = self.keys(at, at.get_ref(), MANNING.key)?;
        let entry = |(class, n): (String, f64)| match class.parse::<i64>() {
            Ok(class) => Ok((class, self.within(at, &MANNING, n)?)),
            Err(_) => Err(self.document.error(at, format_args!("the class `{class:.40}` is not a whole number"))),
        };
        let table: HashMap<i64, f64> = n.into_iter().map(entry).collect::<Result<_>>()?;
        let (raster, source, _) = self.raster(at, &Value::String(classes), MANNING.key)?;
        let cells = Cells { path: source.path.clone(), terrain: terrain.clone(), key: MANNING.key };
        let n_of = move |class: f64| table.get(&(class as i64)).copied().filter(|_| class.fract() == 0.0);
        let rule = "Each cell of the terrain needs a class that `n` lists";
        let raster = raster.on_grid_of(&source, terrain, self.ground.as_ref())?;
        Ok(raster.then(move |window, values| cells.convert(window, values, &n_of, rule)))
    }

    pub fn initial_depth(&mut self, value: &Spanned<Value>, terrain: &Raster) -> Result<Raster> {
        self.layer(value, value.get_ref(), &DEPTH, terrain)
    }

    /// Rain is a series like any other, except that a rate in the scenario itself may be a raster.
    pub fn rain(&mut self, value: &Spanned<Value>, terrain: &Raster) -> Result<Vec<Rain>> {
        let Value::Array(pairs) = value.get_ref() else {
            let spell = |&(from_s, mm_h): &(f64, f64)| Rain { from_s, m_s: Field::Uniform(mm_h * MM_H) };
            return Ok(self.series(value, &RAIN)?.points().iter().map(spell).collect());
        };
        let pairs = self.pairs(value, pairs, RAIN.key)?.into_iter();
        pairs.map(|(from_s, rate)| Ok(Rain { from_s, m_s: self.field(value, rate, &RAIN_RATE, terrain)? })).collect()
    }

    fn field(&mut self, at: &Spanned<Value>, value: &Value, layer: &'static Layer, terrain: &Raster) -> Result<Field> {
        match (value, number(value)) {
            (Value::String(_) | Value::Table(_), _) => Ok(Field::Raster(self.layer(at, value, layer, terrain)?)),
            (_, Some(number)) => Ok(Field::Uniform(self.within(at, layer, number)? * layer.to_si)),
            _ => {
                let what = format!("`{}` has {value}, and takes a number or a raster's path", layer.key);
                Err(self.document.error(at, what))
            }
        }
    }

    fn within(&self, at: &Spanned<Value>, layer: &Layer, number: f64) -> Result<f64> {
        self.document.within(at, layer.key, number, layer.range[0]..=layer.range[1])
    }

    fn layer(&mut self, at: &Spanned<Value>, value: &Value, layer: &'static Layer, terrain: &Raster) -> Result<Raster> {
        let (raster, source, given) = self.raster(at, value, layer.key)?;
        let factor = match layer.unit {
            Some(own) => {
                // Only depths are in the unit of the coordinate system's heights.
                let vertical = source.vertical.unit_m.map(Unit::length).filter(|_| own.dimension == Dimension::Length);
                let stated = given.map_or_else(|| source.units().ok(), |unit| Some(vec![unit]));
                let unit = stated.and_then(|stated| match stated[..] {
                    [] => Some(vertical.unwrap_or(own)),
                    [first, ..] => stated.iter().all(|other| other.agrees_with(first)).then_some(first),
                });
                let Some(unit) = unit.filter(|unit| unit.dimension == own.dimension) else {
                    let kind = if own == Unit::M {
                        r#"depth, such as "m" or "ft""#
                    } else {
                        r#"rate, such as "mm/h" or "mm/5min""#
                    };
                    let what =
                        format!("`{}` needs one unit of {kind}. Give the raster's as {}", layer.key, with_unit(value));
                    return Err(self.document.error(at, what));
                };
                unit.size / own.size
            }
            None if given.is_some() && layer.key != MANNING.key => {
                return Err(self.document.error(at, format_args!("`{}` takes no `unit`: its name has it", layer.key)));
            }
            None => 1.0,
        };
        let raster = raster.on_grid_of(&source, terrain, self.ground.as_ref())?;
        let cells = Cells { path: source.path.clone(), terrain: terrain.clone(), key: layer.key };
        let [min, max] = layer.range;
        let fix = if layer.key == MANNING.key { IF_CLASSES } else { "Declare a marker of missing cells as nodata" };
        let rule = format!("It must be from {min} to {max} on all the terrain. {fix}");
        let convert = move |value: f64| {
            let converted = if value.is_nan() { layer.nodata? } else { value * factor };
            let is_marker = converted >= 600.0 && is_like_a_marker(source.stored(value));
            ((min..=max).contains(&converted) && !is_marker).then_some(converted * layer.to_si)
        };
        Ok(raster.then(move |window, values| cells.convert(window, values, &convert, &rule)))
    }
}

/// A raster's cells, over those of the terrain.
struct Cells {
    path: PathBuf,
    terrain: Raster,
    key: &'static str,
}

impl Cells {
    /// Converts a window's values. One that `convert` rejects is refused, with `rule`, where there is terrain.
    fn convert(
        &self,
        window: Window,
        values: &mut [f64],
        convert: impl Fn(f64) -> Option<f64>,
        rule: &str,
    ) -> Result<()> {
        let mut heights = Vec::new();
        for (at, cell) in window.each_cell().enumerate() {
            if let Some(converted) = convert(values[at]) {
                values[at] = converted;
                continue;
            }
            if heights.is_empty() {
                heights = self.terrain.read(window)?;
            }
            if !heights[at].is_nan() {
                let (x, y) = self.terrain.grid().centre(cell);
                let found = if values[at].is_nan() { "nodata".to_owned() } else { values[at].to_string() };
                return Err(Error::in_file(
                    &self.path,
                    format_args!("`{}` is {found} at x = {x}, y = {y}. {rule}", self.key),
                ));
            }
            values[at] = f64::NAN;
        }
        Ok(())
    }
}
