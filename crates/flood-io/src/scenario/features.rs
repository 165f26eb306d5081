//! Tables that name a GIS layer, and stand for one table for each of its features.

use std::sync::Arc;

use serde::Deserialize;
use toml::de::{DeArray, DeTable, DeValue, ValueDeserializer};
use toml::{Spanned, Table, Value};

use super::attributes::{Attributes, Units, is_any_under};
use super::culverts::CulvertKeys;
use super::document::{Document, GaugeKeys, InflowKeys, SectionKeys, WeirKeys};
use super::edges::{BoundaryKeys, LevelKeys};
use super::edits::EditKeys;
use super::inputs::Inputs;
use super::line_files::joined;
use super::structures::{BridgeKeys, PumpKeys};
use crate::extract::append;
use crate::vector::{Feature, Kind, Points, Request, Skip};
use crate::{Error, Grid, Raster, Result};

/// The most tables that one layer may stand for.
const FEATURES_MAX: usize = 200_000;
/// The keys that a feature's geometry gives, or stands in for.
const OF_THE_PLACE: [&str; 7] = ["x", "y", "line", "shape", "edge", "from", "to"];

/// A kind of table that has a place.
struct Sort {
    name: &'static str,
    keys: fn() -> &'static [&'static str],
    /// Whether it lets water in or out. One of those is never left out for being off the terrain.
    is_open: bool,
}

const SORTS: [Sort; 10] = [
    Sort { name: "edit", keys: keys_of::<EditKeys>, is_open: false },
    Sort { name: "inflow", keys: keys_of::<InflowKeys>, is_open: true },
    Sort { name: "level", keys: keys_of::<LevelKeys>, is_open: true },
    Sort { name: "boundary", keys: keys_of::<BoundaryKeys>, is_open: true },
    Sort { name: "gauge", keys: keys_of::<GaugeKeys>, is_open: false },
    Sort { name: "section", keys: keys_of::<SectionKeys>, is_open: false },
    Sort { name: "weir", keys: keys_of::<WeirKeys>, is_open: false },
    Sort { name: "culvert", keys: keys_of::<CulvertKeys>, is_open: false },
    Sort { name: "pump", keys: keys_of::<PumpKeys>, is_open: false },
    Sort { name: "bridge", keys: keys_of::<BridgeKeys>, is_open: false },
];

fn keys_of<T: for<'de> Deserialize<'de>>() -> &'static [&'static str] {
    serde_aux::serde_introspection::serde_introspect::<T>()
}

/// A layer, as a scenario names it.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct LayerName {
    pub file: String,
    pub layer: Option<String>,
    #[serde(default)]
    pub skip: Vec<Skip>,
}

#[derive(Deserialize)]
struct LayerKeys {
    file: String,
    layer: Option<String>,
    #[serde(default)]
    skip: Vec<Skip>,
    /// Those of its attributes, and of its lines' heights.
    unit: Option<Units>,
    missing: Option<Vec<f64>>,
    /// The attribute that has each key, or a list or a table of those.
    #[serde(default)]
    fields: Table,
    #[serde(flatten)]
    defaults: Table,
}

/// What has been read of a layer.
#[derive(serde::Serialize, Deserialize)]
pub(super) struct Features {
    pub all: Vec<Feature>,
    /// How many more are off the terrain.
    left_out: usize,
    /// How many more have no geometry.
    nowhere: usize,
    /// The size of the unit that its file states for heights.
    pub stated_m: Option<f64>,
}

/// Which of a layer's features are kept.
#[derive(Clone, Copy)]
pub(super) enum Kept<'a> {
    /// All of them. One with no geometry is refused.
    All,
    /// Those on the terrain.
    OnTerrain,
    /// Those that also touch a value of this raster.
    Inside(&'a Raster),
}

/// The tables that a layer stands for, as TOML, each with its feature's number.
pub(super) type Tables = Vec<(usize, String)>;

/// Those of each of a scenario's layers.
pub(super) struct Written(Vec<Arc<Tables>>);

/// Where a table names its layer, if it has one.
fn layer_of<'t, 'a>(table: &'t Spanned<DeValue<'a>>) -> Option<&'t Spanned<DeValue<'a>>> {
    table.get_ref().get("file")
}

/// The scenario's tables that name a layer.
fn layers<'t, 'a>(scenario: &'t DeTable<'a>) -> impl Iterator<Item = (&'static Sort, &'t Spanned<DeValue<'a>>)> {
    let of_sort = |sort: &'static Sort| {
        let tables = scenario.get(sort.name).and_then(|tables| tables.get_ref().as_array());
        tables.into_iter().flat_map(|tables| tables.iter()).map(move |table| (sort, table))
    };
    SORTS.iter().flat_map(of_sort).filter(|(_, table)| layer_of(table).is_some())
}

impl Written {
    /// With this, each layer stands for nothing.
    pub const NONE: Written = Written(Vec::new());

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The scenario with each layer's tables in its place.
    pub fn put_in<'a>(&'a self, document: &Document, mut scenario: Spanned<DeTable<'a>>) -> Spanned<DeTable<'a>> {
        let mut layers = self.0.iter();
        for sort in &SORTS {
            let Some(DeValue::Array(tables)) = scenario.get_mut().get_mut(sort.name).map(Spanned::get_mut) else {
                continue;
            };
            for table in std::mem::replace(tables, DeArray::new()) {
                let Some(file) = layer_of(&table) else {
                    tables.push(table);
                    continue;
                };
                for (number, text) in layers.next().into_iter().flat_map(|tables| tables.iter()) {
                    let value = DeValue::parse(text).expect("the same library has written it");
                    tables.push(placed_at(value.into_inner(), &document.span_of_feature(file, *number)));
                }
            }
        }
        scenario
    }
}

/// A value that has one place throughout.
fn placed_at<'a>(value: DeValue<'a>, span: &std::ops::Range<usize>) -> Spanned<DeValue<'a>> {
    let inner = |value: Spanned<DeValue<'a>>| placed_at(value.into_inner(), span);
    let value = match value {
        DeValue::Array(items) => DeValue::Array(items.into_iter().map(inner).collect()),
        DeValue::Table(keys) => DeValue::Table(
            keys.into_iter().map(|(key, value)| (Spanned::new(span.clone(), key.into_inner()), inner(value))).collect(),
        ),
        other => other,
    };
    Spanned::new(span.clone(), value)
}

impl Inputs<'_> {
    /// Reads the layers of a scenario's tables, unless an earlier member has the same. The `domain` is NaN outside it.
    pub fn tables_of_layers(&mut self, scenario: &DeTable, grid: &Grid, domain: Option<&Raster>) -> Result<Written> {
        let mut written = Vec::new();
        for (sort, table) in layers(scenario) {
            let value = Value::deserialize(ValueDeserializer::from(table.clone()));
            let value = value.map_err(|error| self.document.error(table, error.message()))?;
            let name = format!("{} {value}", sort.name);
            let at = Spanned::new(layer_of(table).expect("it was chosen for that").span(), value);
            let kept = match domain {
                _ if sort.is_open => Kept::All,
                // An edit may reach into it from outside.
                Some(domain) if sort.name != "edit" => Kept::Inside(domain),
                _ => Kept::OnTerrain,
            };
            let read = |inputs: &mut Self| inputs.tables_of_layer(sort, &at, (grid, kept));
            written.push(self.once(|vectors| &mut vectors.tables, name, read)?);
        }
        Ok(Written(written))
    }

    fn tables_of_layer(&mut self, sort: &Sort, at: &Spanned<Value>, (grid, kept): (&Grid, Kept)) -> Result<Tables> {
        let LayerKeys { file, layer, skip, unit, missing, mut fields, defaults } =
            self.keys(at, at.get_ref(), sort.name)?;
        let own = Vec::from_iter((sort.keys)().iter().copied().filter(|key| !OF_THE_PLACE.contains(key)));
        if let Some(key) = fields.keys().chain(defaults.keys()).find(|key| !own.contains(&key.as_str())) {
            let what = format_args!("a [[{}]] with a `file` has no key {key:.60?}. Choose from {own:?}", sort.name);
            return Err(self.document.error(at, what));
        }
        let mut attributes = Vec::new();
        if !fields.values().all(|field| add_attributes(field, &mut attributes)) {
            let what =
                r#"`fields` gives the attribute for each key, as in { diameter_m = "dia", invert_m = ["up", "down"] }"#;
            return Err(self.document.error(at, what));
        }
        let needed = attributes.len();
        own.iter().for_each(|&key| _ = add_attributes(fields.entry(key).or_insert(key.into()), &mut attributes));
        let name = LayerName { file, layer, skip };
        let Features { all: features, stated_m, .. } =
            self.features((at, sort.name), &name, (&attributes, needed), (grid, kept))?;
        if features.len() > FEATURES_MAX {
            let what = format_args!("it has {} features on the terrain, and may have {FEATURES_MAX}", features.len());
            return Err(self.document.error(at, what));
        }

        let (mut tables, mut reader) = (Vec::new(), Attributes::new(self, (at, sort.name), (unit, missing), stated_m)?);
        for feature in features {
            let attribute =
                |name: &str| feature.values[attributes.iter().position(|it| it.eq_ignore_ascii_case(name))?].as_deref();
            let mut keys = defaults.clone();
            let mut read = |key: &str, name: &str| {
                attribute(name).map_or(Ok(None), |text| reader.value(self, &feature, key, (name, text)))
            };
            fields.iter().try_for_each(|entry| fill_in(&mut keys, entry, &mut read))?;
            if ["gauge", "section"].contains(&sort.name) {
                keys.entry("name").or_insert(format!("{} {}", sort.name, feature.number).into());
            }
            let at = Spanned::new(self.document.span_of_feature(at, feature.number), at.get_ref());
            let slopes = keys.get("crest_m").is_some_and(Value::is_str);
            let unit_m = if slopes { reader.unit_of_points(self)? } else { f64::NAN };
            let places = places(sort, &feature, (grid, unit_m)).map_err(|what| self.document.error(&at, what))?;
            for (place, is_area) in places {
                let others = keys.clone().into_iter().filter(|(key, _)| !(is_area && key == "width_m"));
                tables.push((feature.number, Value::Table(others.chain(place).collect()).to_string()));
            }
        }
        reader.finish(self).map(|()| tables)
    }

    /// A layer's features with some `attributes`, of which it must have the first so many. Those that are not `kept`
    /// are counted in a note.
    pub fn features(
        &mut self,
        (at, key): (&Spanned<Value>, &str),
        name: &LayerName,
        (attributes, needed): (&[String], usize),
        (grid, kept): (&Grid, Kept),
    ) -> Result<Features> {
        let keeps_all = matches!(kept, Kept::All);
        let (path, layer, skip) = (self.file(at, key, &name.file)?, name.layer.clone(), name.skip.clone());
        let request = Request { path, layer, skip, property: None, fields: attributes.to_vec(), wants_lines: true };
        let read = |inputs: &mut Self| {
            let (ground, refuse) = (inputs.ground.clone().unwrap_or_default(), |it| Error::in_file(&request.path, it));
            let convert = ground.convert_vectors(&request.path, request.layer.as_deref());
            let mut layer = inputs.vectors(&request, &convert)?;
            if let Some(lacking) = (0..needed).find(|field| !layer.fields_met.contains(field)) {
                let known = layer.properties();
                return Err(refuse(format!("it has no attribute {:.60?}. It has: {known}", attributes[lacking])));
            }
            if let Some(number) = layer.nowhere.first().filter(|_| keeps_all) {
                return Err(refuse(format!("feature {number} has no geometry. Give it its place, or delete it")));
            }
            let placed = layer.placed_features(&ground, grid, keeps_all);
            let (mut all, mut left_out) = placed.map_err(|what| refuse(format!("{what}. {convert}")))?;
            if let Kept::Inside(domain) = kept {
                // These lie between cells, so one on the domain's outline may be in none of its own.
                let rim = usize::from(["weir", "section", "bridge"].contains(&key));
                let near = domain.derived(move |domain, cell| {
                    let around = cell.grown(rim).overlap(domain.grid().window()).expect("the cell is on the grid");
                    Ok(vec![domain.read(around)?.into_iter().fold(f64::NAN, f64::max); cell.cells()])
                });
                for feature in std::mem::take(&mut all) {
                    match is_any_under(&feature, &near, |_| true)? {
                        Some(_) => all.push(feature),
                        None => left_out += 1,
                    }
                }
            }
            if all.is_empty() {
                return Err(refuse(format!("no feature is on the terrain, which spans {}. {convert}", grid.extent())));
            }
            Ok(append(
                Vec::new(),
                &Features { all, left_out, nowhere: layer.nowhere.len(), stated_m: layer.unit_of_heights_m },
            ))
        };
        let extract = self.extract(format!("features {:?}", (key, name, attributes, needed, keeps_all)), read);
        let extract = extract.map_err(|error| self.document.error(at, format_args!("`{key}`: {error}")))?;
        let features: Features = extract.value(0..extract.len());
        for (count, why) in [(features.left_out, "are off the terrain"), (features.nowhere, "have no geometry")] {
            self.notes.extend(
                (count > 0).then(|| format!("`{key}` leaves out the features of {} that {why}: {count}", name.file)),
            );
        }
        Ok(features)
    }
}

/// Adds the attributes that an entry of `fields` names. Says whether it holds nothing else.
fn add_attributes(field: &Value, all: &mut Vec<String>) -> bool {
    match field {
        Value::String(name) => {
            all.extend(Some(name.clone()).filter(|name| !all.iter().any(|it| it.eq_ignore_ascii_case(name))));
            true
        }
        Value::Array(fields) => fields.iter().all(|field| add_attributes(field, all)),
        Value::Table(fields) => fields.values().all(|field| add_attributes(field, all)),
        _ => false,
    }
}

/// Gives a key the value of its field, unless the feature has none there. `read` takes a key and an attribute's name.
fn fill_in(
    keys: &mut Table,
    (key, field): (&String, &Value),
    read: &mut impl FnMut(&str, &str) -> Result<Option<Value>>,
) -> Result<()> {
    let mut value = |field: &Value| field.as_str().map_or(Ok(None), |name| read(key, name));
    let own = match field {
        // A list that lacks some of its values is then refused for its length.
        Value::Array(fields) => {
            let values = fields.iter().filter_map(|field| value(field).transpose()).collect::<Result<Vec<_>>>()?;
            (!values.is_empty()).then(|| values.into())
        }
        Value::Table(fields) => {
            let mut own = Table::new();
            fields.iter().try_for_each(|entry| fill_in(&mut own, entry, read))?;
            (!own.is_empty()).then(|| own.into())
        }
        _ => value(field)?,
    };
    // The layer's table of keys holds for each feature that has some of them, or names a file.
    let merged = match (keys.remove(key), own) {
        (Some(Value::Table(all)), Some(Value::Table(own))) => Some(Table::from_iter(all.into_iter().chain(own)).into()),
        (Some(Value::Table(mut all)), Some(file @ Value::String(_))) => {
            all.remove("files");
            all.insert("file".to_owned(), file);
            Some(all.into())
        }
        (default, own) => own.or(default.filter(|_| !field.is_table())),
    };
    keys.extend(merged.map(|value| (key.clone(), value)));
    Ok(())
}

/// The keys of the place of each table that a feature stands for, and whether that is an edit's polygon.
fn places(sort: &Sort, feature: &Feature, (grid, unit_m): (&Grid, f64)) -> Result<Vec<(Table, bool)>, String> {
    let has = |key: &str| (sort.keys)().contains(&key);
    let point =
        |&[x, y, z]: &[f64; 3]| Value::from([x, y, z * unit_m][..if (z * unit_m).is_nan() { 2 } else { 3 }].to_vec());
    let line = |points: &Points| Value::Array(points.iter().map(point).collect());
    let table = |key: &str, value: Value| Table::from_iter([(key.to_owned(), value)]);
    let parts = |is_wanted: fn(Kind) -> bool| {
        Vec::from_iter(feature.shapes.iter().filter(|(kind, _)| is_wanted(*kind)).flat_map(|(_, parts)| parts).cloned())
    };
    let (points, name) = (parts(|kind| kind == Kind::Point).concat(), sort.name);
    let others = parts(|kind| kind != Kind::Point);
    match points[..] {
        [[x, y, _]] if others.is_empty() && has("x") => {
            Ok(vec![(Table::from_iter([("x".to_owned(), x.into()), ("y".to_owned(), y.into())]), false)])
        }
        [_, ..] if has("x") => Err(format!("it has several parts, and a [[{name}]] takes one. Split it")),
        [_, ..] => {
            Err(format!(r#"it is a point, which a [[{name}]] can't be. To leave points out, add skip = ["points"]"#))
        }
        [] if has("shape") => {
            let shape = |parts: &[Points]| table("shape", Value::Array(parts.iter().map(line).collect()));
            let areas = feature.shapes.iter().filter(|(kind, _)| kind.has_an_area());
            let lines = Some(parts(|kind| kind == Kind::Line)).filter(|lines| !lines.is_empty());
            Ok(areas.map(|(_, rings)| (shape(rings), true)).chain(lines.map(|it| (shape(&it), false))).collect())
        }
        [] if !has("line") => Err(format!("it is no point, which a [[{name}]] must be")),
        // A ring crosses a river twice, and ends where it starts.
        [] if ["bridge", "section", "culvert", "pump"].contains(&name) && !parts(Kind::has_an_area).is_empty() => {
            Err(format!("it is a polygon, which a [[{name}]] can't be. Draw it as a line"))
        }
        [] => {
            let lines = joined(others, grid)?;
            // Any other table would count twice.
            if lines.len() > 1 && !["weir", "level", "boundary"].contains(&name) {
                return Err(format!("it has {} lines that don't join end to end. Join or split them", lines.len()));
            }
            Ok(lines.iter().map(|points| (table("line", line(points)), false)).collect())
        }
    }
}
