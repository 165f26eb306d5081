//! The keys that may be rasters laid over the terrain: roughness, soil, rain and first depths.

use std::collections::HashMap;
use std::sync::Arc;

use toml::{Spanned, Value};

use super::document::{ClassKeys, SoilKeys};
use super::inputs::{Inputs, Pixels, are_dated, names_files, number, with_unit};
use super::polygons::Classes;
use super::suspects::{Markers, are_levels};
use super::{Rain, Requirement, Soil, SoilLaw, first_depths};
use crate::markers::{is_like_a_marker, without_noise};
use crate::raster::{Check, Footprint, Measure, Source};
use crate::table::RAIN;
use crate::{Cell, Field, Grid, Raster, Result, Times, Window, vector};

/// Metres a second in one millimetre an hour.
const MM_H: f64 = 1.0 / 3_600_000.0;
/// A layer is checked on its own pixels if each is over this many of the terrain's cells.
const COARSE: f64 = 64.0;
const IF_CLASSES: &str =
    r#"If it holds land-cover classes, write manning = { classes = "cover.tif", n = { 1 = 0.03, 2 = 0.12 } }"#;

/// A quantity that is a number or a raster.
struct Layer {
    key: &'static str,
    measure: Measure,
    /// The unit that its key names, and another, for messages.
    units: &'static str,
    range: [f64; 2],
    /// The size of its key's unit in metres and seconds.
    to_si: f64,
    /// What nodata means. Without a meaning it is refused wherever there is terrain.
    nodata: Option<f64>,
    /// How far below 0 rounding may leave a value that is meant as 0.
    noise: f64,
}

impl Layer {
    const fn new(key: &'static str, measure: Measure, units: &'static str, range: [f64; 2], to_si: f64) -> Layer {
        Layer { key, measure, units, range, to_si, nodata: None, noise: 0.001 }
    }
}

const MANNING: Layer = Layer::new("manning", Measure::Roughness, r#""s/m^(1/3)""#, [0.001, 10.0], 1.0);
const RAIN_RATE: Layer =
    Layer { noise: RAIN.noise, ..Layer::new(RAIN.key, Measure::Speed, r#""mm/h" or "mm/5min""#, RAIN.range, MM_H) };
const DEPTH: Layer =
    Layer { nodata: Some(0.0), ..Layer::new("initial_depth", Measure::Height, r#""m" or "ft""#, [0.0, 12_000.0], 1.0) };

const RATE: Layer = Layer::new("infiltration_mm_h", Measure::Speed, r#""mm/h" or "in/h""#, [0.0, 100_000.0], MM_H);
const INITIAL_RATE: Layer = Layer { key: "initial_mm_h", ..RATE };
const FINAL_RATE: Layer = Layer { key: "final_mm_h", ..RATE };
const CONDUCTIVITY: Layer = Layer { key: "conductivity_mm_h", ..RATE };
const DECAY: Layer = Layer::new("decay_per_h", Measure::Frequency, r#""1/h" or "1/min""#, [0.0, 100.0], 1.0 / 3600.0);
const SUCTION: Layer = Layer::new("suction_mm", Measure::Length, r#""mm" or "cm""#, [0.0, 5000.0], 0.001);
const DEFICIT: Layer = Layer::new("deficit", Measure::Share, r#""fraction" or "%""#, [0.0, 1.0], 1.0);
const INITIAL_LOSS: Layer = Layer::new("initial_mm", Measure::Length, r#""mm" or "in""#, [0.0, 5000.0], 0.001);
const CONTINUING_LOSS: Layer = Layer { key: "continuing_mm_h", ..RATE };
const CURVE_NUMBER: Layer = Layer::new("cn", Measure::CurveNumber, r#""CN""#, [1.0, 100.0], 1.0);

impl Inputs<'_> {
    pub fn soil(&mut self, at: &Spanned<Value>, terrain: &Raster) -> Result<Soil> {
        let (value, zero) = (&mut at.get_ref().clone(), Value::from(0));
        let recovery_h =
            value.as_table_mut().filter(|keys| keys.contains_key("model")).and_then(|keys| keys.remove("recovery_h"));
        let hours = |it: Value| self.document.within(at, "recovery_h", self.keys(at, &it, "recovery_h")?, 1.0..=1e5);
        let (value, recovery_s) = (&*value, recovery_h.map(hours).transpose()?.map(|hours| 3600.0 * hours));
        let is_law = value.is_table() && !names_files(value) && value.get("classes").is_none();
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
            Some(SoilKeys::InitialContinuing { initial_mm, continuing_mm_h }) => (
                SoilLaw::InitialContinuing,
                [(initial_mm, &INITIAL_LOSS), (continuing_mm_h, &CONTINUING_LOSS), (zero, &RATE)],
            ),
            Some(SoilKeys::CurveNumber { cn }) => {
                (SoilLaw::CurveNumber, [(cn, &CURVE_NUMBER), (zero.clone(), &RATE), (zero, &RATE)])
            }
        };
        let mut field = |(value, layer): (Value, &'static Layer)| self.field(at, &value, layer, terrain);
        Ok(Soil { law, parameters: [field(a)?, field(b)?, field(c)?], recovery_s })
    }

    pub fn manning(&mut self, value: &Spanned<Value>, terrain: &Raster) -> Result<Field> {
        if value.get_ref().is_table() && !names_files(value.get_ref()) {
            return self.classes((value, value.get_ref()), &MANNING, terrain).map(Field::Raster);
        }
        let field = self.field(value, value.get_ref(), &MANNING, terrain)?;
        if let Field::Raster(raster) = &field {
            let error = self.document.error(value, format_args!("`manning` is 1 or more in every cell. {IF_CLASSES}"));
            self.requirements.push(Requirement::of_any_cell(raster, |n| n < 1.0, error));
        }
        Ok(field)
    }

    /// A table by class, from a raster of classes or from polygons.
    fn classes(&mut self, (at, value): (&Spanned<Value>, &Value), layer: &Layer, terrain: &Raster) -> Result<Raster> {
        let ClassKeys { classes: file, layer: name, skip, property, n, default } = self.keys(at, value, layer.key)?;
        let in_si = |number: f64| self.within(at, layer, number).map(|number| number * layer.to_si);
        let values = n.into_iter().map(|(class, number)| Ok((class, in_si(number)?))).collect::<Result<Vec<_>>>()?;
        let default = default.map(in_si).transpose()?;
        if vector::is_vector(&file) || property.is_some() || name.is_some() {
            let classes = Classes { file, layer: name, skip, property, values, default };
            return self.polygon_classes((at, layer.key), value, classes, terrain);
        }
        let entry = |(class, number): (String, f64)| match class.parse::<i64>() {
            Ok(class) => Ok((class, number)),
            Err(_) => Err(self.document.error(at, format_args!("the class `{class:.40}` is not a whole number"))),
        };
        let table: HashMap<i64, f64> = values.into_iter().map(entry).collect::<Result<_>>()?;
        let (pixels, _) = self.raster(at, &Value::String(file), layer.key)?;
        let (source, pixels) = (pixels.source().clone(), pixels.raster());
        let cells = Cells { source: source.clone(), terrain: terrain.clone(), key: layer.key };
        let unclassified = source.notes.nodata.unwrap_or(f64::NAN);
        let value_of = move |class: f64| {
            let class = if class.is_nan() { unclassified } else { class };
            let listed = table.get(&(class as i64)).copied().filter(|_| class.fract() == 0.0);
            // A fraction is no class, but what interpolation has made of two.
            listed.or(default.filter(|_| class.fract() == 0.0 || class.is_nan() || class == unclassified))
        };
        let rule = "Each cell of the terrain needs a class that `n` lists, or a `default`";
        let raster = pixels.clone().on_grid_of(&source, terrain, self.ground.as_ref())?;
        Ok(self.converted(value, (raster, pixels), cells, value_of, rule.to_owned()))
    }

    /// Depths over `bare`, which is the terrain with no edits, no domain and no buildings.
    pub fn initial_depth(&mut self, value: &Spanned<Value>, terrain: &Raster, bare: &Raster) -> Result<Raster> {
        let Opened { raster, pixels, cells, convert, rule } =
            self.open_layer(value, value.get_ref(), &DEPTH, terrain)?;
        let (own, of_cell, source) = (*pixels.grid(), Arc::clone(&convert), cells.source.clone());
        let depths =
            self.converted(value.get_ref(), (raster, pixels.clone()), cells, move |it| of_cell(it), rule.clone());
        let what = "`initial_depth` holds levels, as it seems: its values meet the ground's heights at a shore, and are \
                    nowhere shallow. Subtract the terrain from it, or give `initial_level_m`";
        let (raster, heights) = (depths.clone(), terrain.clone());
        let is_met = Arc::new(move || Ok(!are_levels(&raster, &heights)?));
        self.requirements.push(Requirement { is_met, error: self.document.error(value, what) });
        let grid = bare.grid();
        if first_depths::are_pixels(grid, &own) {
            self.first_roofs = source.notes.roofs;
            return Ok(depths);
        }
        if own.cell_width * own.cell_height > first_depths::CELLS_A_PIXEL_MAX * grid.cell_width * grid.cell_height {
            let what = "each of its pixels covers over a million cells, so it can't tell their depths";
            return Err(source.error(format_args!("{what}. Give finer depths, or `initial_level_m`")));
        }
        let ground = first_depths::ground_of(own, self.pixels.as_ref().unwrap_or(bare));
        let cells = Cells { source, terrain: first_depths::ground_of(own, terrain), key: DEPTH.key };
        let pixels = pixels.then(move |window, values| cells.convert(window, values, &*convert, &rule));
        Ok(first_depths::regridded(pixels, ground, bare))
    }

    /// Rain is a series like any other, except that a rate in the scenario itself may be a raster, and a file may be gridded. Also returns whether
    /// its times are dates.
    pub fn rain(&mut self, value: &Spanned<Value>, terrain: &Raster) -> Result<(Vec<Rain>, Times)> {
        if self.is_gridded(value.get_ref(), false) {
            return self.gridded_rain(value, terrain);
        }
        let Value::Array(pairs) = value.get_ref() else {
            let spell = |&(from_s, mm_h): &(f64, f64)| Rain { from_s, m_s: Field::Uniform(mm_h * MM_H) };
            let series = self.series(value, &RAIN)?;
            return Ok((series.points().iter().map(spell).collect(), series.times().clone()));
        };
        let rates = self.pairs(value, pairs, &RAIN)?;
        let mut unopened = self.unopened_frames(value, &rates, terrain)?.into_iter();
        let spells = rates.iter().zip(rates.iter().skip(1).map(|next| next.0).chain([f64::INFINITY]));
        let spell = |(&(from_s, rate), until_s)| {
            let m_s = self.of_spell_until(until_s, |inputs| match unopened.next().flatten() {
                Some(frame) => Ok(Field::Raster(inputs.frame_for_later(frame, rate, terrain))),
                None => inputs.rate(value, rate, terrain),
            })?;
            Ok(Rain { from_s, m_s })
        };
        Ok((spells.map(spell).collect::<Result<_>>()?, Times { are_dated: are_dated(pairs), ..Times::default() }))
    }

    /// The value of one pair of rain.
    pub fn rate(&mut self, at: &Spanned<Value>, value: &Value, terrain: &Raster) -> Result<Field> {
        self.field(at, value, &RAIN_RATE, terrain)
    }

    fn field(&mut self, at: &Spanned<Value>, value: &Value, layer: &'static Layer, terrain: &Raster) -> Result<Field> {
        match (value, number(value)) {
            (Value::Table(keys), _) if keys.contains_key("classes") => {
                self.classes((at, value), layer, terrain).map(Field::Raster)
            }
            _ if layer.key == RAIN.key && self.is_gridded(value, true) => {
                self.gridded_frame(at, value, terrain).map(Field::Raster)
            }
            (Value::String(_) | Value::Table(_), _) => Ok(Field::Raster(self.layer(at, value, layer, terrain)?)),
            (_, Some(number)) => Ok(Field::Uniform(self.within(at, layer, number)? * layer.to_si)),
            _ => {
                let what = format!("`{}` has {value}, and takes a number or a raster's path", layer.key);
                Err(self.document.error(at, what))
            }
        }
    }

    fn within(&self, at: &Spanned<Value>, layer: &Layer, number: f64) -> Result<f64> {
        self.document.within(at, layer.key, without_noise(number, layer.noise), layer.range[0]..=layer.range[1])
    }

    fn layer(&mut self, at: &Spanned<Value>, value: &Value, layer: &'static Layer, terrain: &Raster) -> Result<Raster> {
        let Opened { raster, pixels, cells, convert, rule } = self.open_layer(at, value, layer, terrain)?;
        Ok(self.converted(value, (raster, pixels), cells, move |it| convert(it), rule))
    }

    fn open_layer(
        &mut self,
        at: &Spanned<Value>,
        value: &Value,
        layer: &'static Layer,
        terrain: &Raster,
    ) -> Result<Opened> {
        if let Some(file) = value.as_str().filter(|file| vector::is_vector(file) && layer.key != DEPTH.key) {
            let form =
                format!(r#"{{ classes = {file:?}, property = "?", n = {{ road = ?, wood = ? }}, default = ? }}"#);
            return Err(self
                .document
                .error(at, format_args!("`{}` takes polygons by their classes: {form}", layer.key)));
        }
        let (files, keys) = self.raster(at, value, layer.key)?;
        let (source, given) = (files.source().clone(), keys.unit);
        let pixels = if given.is_some() { files.raster() } else { in_one_unit(&files, layer)? };
        let raster = pixels.clone().on_grid_of(&source, terrain, self.ground.as_ref())?;
        let size = self.unit_size(layer, &source, given).map_err(|doubt| {
            let (key, fix, units) = (layer.key, with_unit(value), layer.units);
            self.document.error(at, format_args!("`{key}`: {doubt}. Write {fix}, with a unit such as {units}"))
        })?;
        let factor = if Measure::agree(size, layer.to_si) { 1.0 } else { size / layer.to_si };
        let cells = Cells { source: source.clone(), terrain: terrain.clone(), key: layer.key };
        let [min, max] = layer.range;
        let fix = if layer.key == MANNING.key { IF_CLASSES } else { "Declare a marker of missing cells as nodata" };
        let rule = format!("It must be from {min} to {max} on all the terrain. {fix}");
        let markers = Markers::new(&raster, &source);
        let convert = move |value: f64| {
            let converted = if value.is_nan() { layer.nodata? } else { without_noise(value * factor, layer.noise) };
            let is_marker = markers.is_one(value) || (converted >= 600.0 && is_like_a_marker(source.stored(value)));
            ((min..=max).contains(&converted) && !is_marker).then_some(converted * layer.to_si)
        };
        Ok(Opened { raster, pixels, cells, convert: Arc::new(convert), rule })
    }

    /// A layer that converts its values as [`Cells::convert`] does, and that is checked before the run. `raster` is its
    /// `pixels` on the terrain's grid.
    fn converted(
        &mut self,
        written: &Value,
        (raster, pixels): (Raster, Raster),
        cells: Cells,
        convert: impl Fn(f64) -> Option<f64> + Send + Sync + 'static,
        rule: String,
    ) -> Raster {
        let (key, source, terrain) = (cells.key, cells.source.clone(), cells.terrain.clone());
        let (convert, grid, target) = (Arc::new(convert), *pixels.grid(), *terrain.grid());
        let of_pixel = Arc::clone(&convert);
        let layer = raster.then(move |window, values| cells.convert(window, values, &*convert, &rule));
        if grid.cell_width * grid.cell_height < COARSE * target.cell_width * target.cell_height {
            self.check(key, written, Check::of_cells(&layer, &source));
            return layer;
        }
        let layer = self.footprint(grid, &terrain).describe((layer, pixels), move |value| of_pixel(value));
        self.check(key, written, Check::of_cells(&layer, &source));
        layer
    }

    /// That of a coarse layer with these pixels.
    pub fn footprint(&mut self, grid: Grid, terrain: &Raster) -> Arc<Footprint> {
        let target = *terrain.grid();
        let footprint =
            self.shared.footprint.take().filter(|(known, _)| *known == grid).map(|(_, footprint)| footprint);
        let footprint = footprint.unwrap_or_else(|| {
            let under = move |cell| grid.cell_under(&target, cell);
            let corners = [Cell { row: 0, col: 0 }, Cell { row: target.rows - 1, col: target.cols - 1 }];
            let pixels = Window::around(corners.map(under));
            Footprint::new(terrain, pixels, move |window| Ok(window.each_cell().map(under).collect()))
        });
        self.shared.footprint = Some((grid, Arc::clone(&footprint)));
        footprint
    }

    /// The size of a raster's unit: the scenario's, or else the file's, or else its key's. Otherwise, what is in doubt.
    fn unit_size(&self, layer: &Layer, source: &Source, given: Option<String>) -> Result<f64, String> {
        if let Some(text) = given {
            return layer.measure.size(&text).ok_or(format!("{text:.40?} is no unit of this quantity"));
        }
        if layer.key == DEPTH.key && source.notes.may_be_an_old_map {
            return Ok(1.0);
        }
        match layer.measure.stated(source, layer.to_si).map_err(|doubt| doubt.to_string())? {
            None if layer.measure == Measure::Height && !self.is_in_metres => {
                Err("its file has no unit, and the terrain's is not the metre".to_owned())
            }
            size => Ok(size.unwrap_or(layer.to_si)),
        }
    }
}

/// The pixels of tiles, each of which must be in the unit of the first.
fn in_one_unit(pixels: &Pixels, layer: &'static Layer) -> Result<Raster> {
    let size = |source: &Source| layer.measure.stated(source, layer.to_si).ok().map(|size| size.unwrap_or(layer.to_si));
    let first = size(pixels.source());
    pixels.prepared(move |raster, source| {
        match first.is_none_or(|first| size(source).is_some_and(|size| Measure::agree(first, size))) {
            true => Ok(raster),
            false => Err(source.unlike_the_first_tile(layer.key)),
        }
    })
}

/// A layer whose values are still as its files have them. See [`Inputs::converted`].
struct Opened {
    raster: Raster,
    pixels: Raster,
    cells: Cells,
    convert: Arc<dyn Fn(f64) -> Option<f64> + Send + Sync>,
    rule: String,
}

/// A raster's cells, over those of the terrain.
struct Cells {
    source: Source,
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
                let what = |found| format!("`{}` is {found} at x = {x}, y = {y}", self.key);
                return Err(match self.source.notes.nodata.filter(|marker| marker.is_finite()) {
                    _ if self.source.may_be_a_gap_of_255(self.source.stored(values[at])) && self.key != MANNING.key => {
                        let what =
                            format!("{}, which marks a gap in many files of bytes", what(values[at].to_string()));
                        self.source.blank_or_keep(what, 255.0, "a value")
                    }
                    _ if !values[at].is_nan() => {
                        self.source.error(format_args!("{}. {rule}", what(values[at].to_string())))
                    }
                    Some(marker) if convert(marker).is_some() => {
                        let fix = format!(
                            "If the nodata value, {marker:?}, is meant as a value, the file must not declare it"
                        );
                        self.source.copy(format_args!("{}. {fix}", what("nodata".to_owned())), "-a_nodata none")
                    }
                    marker => {
                        let found = marker.map_or("nodata".to_owned(), |marker| format!("nodata ({})", marker as f32));
                        self.source.error(format_args!("{}. {rule}", what(found)))
                    }
                });
            }
            values[at] = f64::NAN;
        }
        Ok(())
    }
}
