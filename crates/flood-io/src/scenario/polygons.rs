//! The keys that take polygons: the domain, buildings, and classes of land cover or soil.

use std::collections::HashMap;
use std::sync::Arc;

use serde::Deserialize;
use toml::{Spanned, Value};

use super::Requirement;
use super::features::LayerName;
use super::inputs::Inputs;
use super::roofs::Roofs;
use crate::raster::{Check, Source};
use crate::vector::{Layer, Polygons, Request, Skip, listed};
use crate::{Error, Raster, Result};

/// The files of lines and polygons that have been read. All members of an ensemble share one copy of each.
#[derive(Default)]
pub(super) struct Vectors {
    pub lines: HashMap<Request, Arc<Layer>>,
    polygons: HashMap<String, Arc<Polygons>>,
    pub tables: Known<super::features::Tables>,
    pub edits: Known<super::edits::Edits>,
    pub drawn: Known<Polygons>,
    pub receptors: Known<super::Receptors>,
}

/// What has been read under each name, and the notes on it.
type Known<T> = HashMap<String, (Arc<T>, Vec<String>)>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BuildingKeys {
    file: String,
    layer: Option<String>,
    #[serde(default)]
    skip: Vec<Skip>,
    height_m: f64,
}

/// A table of values by class, in SI units.
pub(super) struct Classes {
    pub file: String,
    pub layer: Option<String>,
    pub skip: Vec<Skip>,
    pub property: Option<String>,
    pub values: Vec<(String, f64)>,
    pub default: Option<f64>,
}

impl Inputs<'_> {
    /// A raster on the terrain's cells, with nodata in each whose centre is in no polygon of the domain.
    pub fn clipped(&mut self, at: &Spanned<Value>, terrain: Raster) -> Result<Raster> {
        let LayerName { file, layer, skip } = match at.get_ref() {
            Value::String(file) => LayerName { file: file.clone(), layer: None, skip: Vec::new() },
            Value::Table(_) => self.keys(at, at.get_ref(), "domain")?,
            _ => return Err(self.document.error(at, r#"`domain` takes a file of polygons, such as "catchment.shp""#)),
        };
        let polygons = self.polygons((at, "domain"), (&file, layer, skip), None, &terrain)?;
        Ok(terrain.derived(move |terrain, window| {
            let (mut runs, mut heights) = (Vec::new(), vec![f64::NAN; window.cells()]);
            polygons.paint(window, |run, _| runs.extend(Some(run).filter(|run| !run.is_empty())));
            // The terrain's files are not read for a window that is outside.
            if !runs.is_empty() {
                let all = terrain.read(window)?;
                runs.into_iter().for_each(|run| heights[run.clone()].copy_from_slice(&all[run]));
            }
            Ok(heights)
        }))
    }

    /// The same for the terrain itself.
    pub fn domain(&mut self, at: &Spanned<Value>, terrain: Raster) -> Result<Raster> {
        let clipped = self.clipped(at, terrain)?;
        let fix = "Check that it is the right file, and that its coordinate system is right";
        let what = format_args!("`domain` holds the centre of no cell that has a height. {fix}");
        self.requirements.push(Requirement::of_any_cell(&clipped, |it| !it.is_nan(), self.document.error(at, what)));
        Ok(clipped)
    }

    /// The roofs over each cell whose centre is in any footprint.
    pub fn buildings(&mut self, at: &Spanned<Value>, terrain: &Raster) -> Result<Roofs> {
        if !at.get_ref().is_table() {
            let form = r#"{ file = "footprints.shp", height_m = 5 }"#;
            return Err(self.document.error(at, format_args!("`buildings` takes a file and a height, as in {form}")));
        }
        let BuildingKeys { file, layer, skip, height_m } = self.keys(at, at.get_ref(), "buildings")?;
        let height_m = self.document.within(at, "height_m", height_m, 0.0..=1000.0)?;
        let footprints = self.polygons((at, "buildings"), (&file, layer, skip), None, terrain)?;
        let what =
            "`buildings` leaves no open ground within a kilometre of some cells. Check that its file has footprints";
        Ok(Roofs { footprints, height_m, if_too_large: self.document.error(at, what) })
    }

    /// For each cell, the value for the class of the last polygon that holds its centre.
    pub fn polygon_classes(
        &mut self,
        (at, key): (&Spanned<Value>, &'static str),
        written: &Value,
        classes: Classes,
        terrain: &Raster,
    ) -> Result<Raster> {
        let Classes { file, layer, skip, property, values, default } = classes;
        // No property has an empty name, so a missing key is refused below, with those that the file has.
        let polygons = self.polygons((at, key), (&file, layer, skip), Some(property.unwrap_or_default()), terrain)?;
        let names = Vec::from_iter(polygons.values().iter().map(|(name, _)| name));
        let table = Vec::from_iter(names.iter().map(|name| value_of(name, &values)));
        if table.iter().all(Option::is_none) {
            let what =
                format_args!("`{key}`: `n` lists none of the classes of {file}, which are: {}", listed(names.iter()));
            return Err(self.document.error(at, what));
        }
        let unlisted = polygons.values().iter().zip(&table).filter(|((_, is_used), value)| *is_used && value.is_none());
        let unlisted = Vec::from_iter(unlisted.map(|((name, _), _)| name));
        if default.is_some() && !unlisted.is_empty() {
            let unlisted = listed(unlisted.iter());
            self.notes.push(format!("`{key}` has its `default` for these classes, which `n` doesn't list: {unlisted}"));
        }

        let (path, otherwise) = (self.document.file(at, key, &file)?, default.unwrap_or(f64::NAN));
        let raster = terrain.derived(move |terrain, window| {
            let mut cells = vec![otherwise; window.cells()];
            polygons.paint(window, |run, class| {
                cells[run].fill(class.and_then(|it| table[it as usize]).unwrap_or(otherwise))
            });
            if !cells.iter().any(|value| value.is_nan()) {
                return Ok(cells);
            }
            let heights = terrain.read(window)?;
            let lacking = window.each_cell().enumerate().find(|(at, _)| cells[*at].is_nan() && !heights[*at].is_nan());
            let Some((at, cell)) = lacking else { return Ok(cells) };
            let mut last = None;
            polygons.paint(window, |run, class| last = if run.contains(&at) { Some(class) } else { last });
            let found = match last.map(|class| class.map(|class| &polygons.values()[class as usize].0)) {
                Some(Some(class)) => {
                    format!("the class {class:?}, which `n` doesn't list. List it, or give a `default`")
                }
                Some(None) => "a polygon with no class. Give it one, or give a `default`".to_owned(),
                None => "no polygon. Give a `default`".to_owned(),
            };
            let (x, y) = terrain.grid().centre(cell);
            Err(Error::in_file(&path, format_args!("`{key}` has no value at x = {x}, y = {y}, which is in {found}")))
        });
        if default.is_none() {
            self.check(key, written, Check::of_cells(&raster, &Source::default()));
        }
        Ok(raster)
    }

    /// The polygons of a file, on the terrain's grid.
    pub fn polygons(
        &mut self,
        (at, key): (&Spanned<Value>, &str),
        (file, layer, skip): (&str, Option<String>, Vec<Skip>),
        property: Option<String>,
        terrain: &Raster,
    ) -> Result<Arc<Polygons>> {
        let name = format!("polygons {:?}", (file, &layer, &skip, &property, terrain.grid().to_numbers()));
        let (path, document) = (self.file(at, key, file)?, self.document);
        let request = Request { path, layer, skip, property, fields: Vec::new(), wants_lines: false };
        let refuse = |error| document.error(at, format_args!("`{key}`: {error}"));
        self.laid(name, |inputs| inputs.read_polygons(&request, terrain).map_err(refuse))
    }

    /// What `read` gives, with its notes, unless an earlier member has it under this name.
    pub fn once<T>(
        &mut self,
        known: fn(&mut Vectors) -> &mut Known<T>,
        name: String,
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Arc<T>> {
        if !known(&mut self.shared.vectors).contains_key(&name) {
            let notes = self.notes.len();
            let found = (read(self)?.into(), self.notes.split_off(notes));
            known(&mut self.shared.vectors).insert(name.clone(), found);
        }
        let (found, notes) = &known(&mut self.shared.vectors)[&name];
        self.notes.extend_from_slice(notes);
        Ok(Arc::clone(found))
    }

    /// The polygons that `lay` gives, as an [extract](Inputs::extract) that all members share.
    pub fn laid(&mut self, name: String, lay: impl FnOnce(&mut Self) -> Result<Vec<u8>>) -> Result<Arc<Polygons>> {
        if !self.shared.vectors.polygons.contains_key(&name) {
            // Nodes don't lay them, and must have the same notes.
            let notes = self.notes.len();
            let extract = self.extract(name.clone(), lay)?;
            self.notes.truncate(notes);
            self.shared.vectors.polygons.insert(name.clone(), Polygons::open(extract).into());
        }
        Ok(Arc::clone(&self.shared.vectors.polygons[&name]))
    }

    fn read_polygons(&mut self, request: &Request, terrain: &Raster) -> Result<Vec<u8>> {
        let (ground, refuse) = (self.ground.clone().unwrap_or_default(), |what| Error::in_file(&request.path, what));
        let convert = ground.convert_vectors(&request.path, request.layer.as_deref());
        let mut layer = self.vectors(request, &convert)?;
        layer.close_lines();
        if !layer.shapes.iter().any(|shape| shape.kind.has_an_area()) {
            let others =
                if layer.shapes.is_empty() { "" } else { ", and no closed line. Make polygons of it in a GIS" };
            return Err(refuse(format!("it has no polygon{others}")));
        }
        if request.property.is_some() && !layer.has_property {
            return Err(refuse(format!(
                "give as `property` the one that holds the classes. It has: {}",
                layer.properties()
            )));
        }
        Polygons::lay(layer, &ground, terrain.grid(), &convert).map_err(refuse)
    }
}

/// The value that a table has for a class: by the same text, or else the same number, or else the same but for case.
/// A GeoPackage stores true and false as 1 and 0.
fn value_of(class: &str, table: &[(String, f64)]) -> Option<f64> {
    let find =
        |is_same: &dyn Fn(&str) -> bool| table.iter().find(|(name, _)| is_same(name.trim())).map(|entry| entry.1);
    let (number, lower) = (class.parse::<f64>().ok(), class.to_lowercase());
    find(&|name| name == class)
        .or_else(|| find(&|name| number.is_some() && name.parse().ok() == number))
        .or_else(|| find(&|name| name.to_lowercase() == lower))
        .or_else(|| find(&|name| matches!((class, &*name.to_lowercase()), ("1", "true") | ("0", "false"))))
}
