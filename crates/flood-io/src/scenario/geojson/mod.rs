//! Lines that a scenario takes from GeoJSON files.

mod parts;

use std::collections::BTreeSet;

use parts::Points;
use serde::Deserialize;
use serde_json::Value as Json;
use toml::Value;

use super::document::Line;
use super::inputs::Inputs;
use crate::raster::Source;
use crate::{Error, Grid, Result, text};

/// Longitude and latitude on WGS 84, which is all that RFC 7946 allows.
const WGS_84: u16 = 4326;
/// The OGC's names for longitude and latitude on a datum, with their EPSG codes.
const OGC_SYSTEMS: [(&str, u16); 4] = [("CRS84", WGS_84), ("CRS84H", WGS_84), ("CRS83", 4269), ("CRS27", 4267)];
/// Joining compares every end with every other.
const PARTS_MAX: usize = 2000;
/// Parts whose ends are within this share of a cell meet.
const GAP_MAX: f64 = 0.1;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FileKeys {
    file: String,
    name: Option<String>,
    part: Option<usize>,
}

/// A list of points in a file, with the name of its feature and the `crs` that holds for it.
#[derive(Clone)]
struct Part<'a> {
    name: Option<String>,
    crs: &'a Json,
    points: &'a Json,
}

impl Inputs<'_> {
    /// Replaces a `line` that names a file by the points of its line, in the terrain's coordinate system.
    pub fn read_line(&mut self, line: &mut Line, grid: &Grid) -> Result<()> {
        let keys = match line.get_ref() {
            Value::String(file) => FileKeys { file: file.clone(), name: None, part: None },
            keys @ Value::Table(_) => self.keys(line, keys, "line")?,
            _ => return Ok(()),
        };
        let path = self.file(line, "line", &keys.file)?;
        let (ground, refuse) = (self.ground.clone().unwrap_or_default(), |what| Error::in_file(&path, what));
        let convert = |what: String| refuse(format!("{what}. {}", ground.convert_line(&path)));
        let json: Json = serde_json::from_str(&text::read_lossy(&path)?)
            .map_err(|error| convert(format!("it is not GeoJSON: {error}")))?;
        let mut all = Vec::new();
        collect(&json, Part { name: None, crs: &Json::Null, points: &Json::Null }, &mut all);

        let chosen = keys.named(all).map_err(refuse)?;
        let parts: Option<Vec<Points>> = chosen.iter().map(|part| points(part.points)).collect();
        let parts = parts.ok_or_else(|| refuse("its line is not two or more pairs of numbers".to_owned()))?;
        if chosen.iter().any(|part| part.crs != chosen[0].crs) {
            return Err(refuse("the parts of its line have different `crs`. Export it again in one".to_owned()));
        }
        let mut placed = place(&parts.concat(), chosen[0].crs, &ground, grid).map_err(convert)?.into_iter();
        let parts = parts.iter().map(|part| placed.by_ref().take(part.len()).collect()).collect();
        let points = keys.numbered(parts::join(parts, GAP_MAX * grid.cell_width)).map_err(refuse)?;
        *line.get_mut() = Value::from(Vec::from_iter(points.into_iter().map(Vec::from)));
        Ok(())
    }
}

impl FileKeys {
    /// The parts of the features that `name` chooses, which all have one name or none.
    fn named<'a>(&self, mut parts: Vec<Part<'a>>) -> Result<Vec<Part<'a>>, String> {
        let names = BTreeSet::from_iter(parts.iter().map(|part| part.name.clone()));
        let count = parts.len();
        parts.retain(|part| self.name.is_none() || part.name == self.name);
        let choices = || String::from_iter(names.iter().flatten().take(10).map(|name| self.written(Some(name), "")));
        match &self.name {
            _ if count == 0 => Err("it has no line and no polygon".to_owned()),
            Some(name) if parts.is_empty() => {
                Err(format!("it has no line whose `name` property is {name:?}{}", choices()))
            }
            None if names.len() > 1 => {
                Err(format!("it has {count} lines, and not one. Choose one by name:{}", choices()))
            }
            _ if parts.len() > PARTS_MAX => {
                Err(format!("its line has over {PARTS_MAX} parts. Merge them, or name them"))
            }
            _ => Ok(parts),
        }
    }

    /// The line that `part` chooses, or the only one.
    fn numbered(&self, mut lines: Vec<Points>) -> Result<Points, String> {
        let number = self.part.or((lines.len() == 1).then_some(1));
        if let Some(number) = number.filter(|number| (1..=lines.len()).contains(number)) {
            return Ok(lines.swap_remove(number - 1));
        }
        let choice = |(number, line): (usize, &Points)| {
            let written = self.written(self.name.as_ref(), &format!(", part = {number}"));
            format!("{written}    # from {:?} to {:?}", line[0], line[line.len() - 1])
        };
        let choices = String::from_iter((1..).zip(&lines).take(10).map(choice));
        Err(format!(
            "it has {} lines that don't join end to end. Join them, or give each a table:{choices}",
            lines.len()
        ))
    }

    /// A line to copy into the scenario.
    fn written(&self, name: Option<&String>, more: &str) -> String {
        let name = name.map_or(String::new(), |name| format!(", name = {}", Value::from(name.as_str())));
        format!("\n  line = {{ file = {}{name}{more} }}", Value::from(self.file.as_str()))
    }
}

/// Adds the lists of points in any GeoJSON object, which has what it doesn't state from `outer`. Rings count as lines.
fn collect<'a>(object: &'a Json, outer: Part<'a>, parts: &mut Vec<Part<'a>>) {
    let items = |list: &'a Json| list.as_array().into_iter().flatten();
    let mut properties = object["properties"].as_object().into_iter().flatten();
    let name = properties.find(|(key, name)| key.eq_ignore_ascii_case("name") && !name.is_null());
    let name = name.map(|(_, name)| name.as_str().map_or_else(|| name.to_string(), str::to_owned)).or(outer.name);
    let crs = object.get("crs").filter(|crs| !crs.is_null()).unwrap_or(outer.crs);
    let part = |points| Part { name: name.clone(), crs, points };
    let coordinates = &object["coordinates"];
    match object["type"].as_str() {
        Some("LineString") => parts.push(part(coordinates)),
        Some("MultiLineString" | "Polygon") => parts.extend(items(coordinates).map(part)),
        Some("MultiPolygon") => parts.extend(items(coordinates).flat_map(items).map(part)),
        _ => {
            for inner in items(&object["features"]).chain(items(&object["geometries"])).chain(object.get("geometry")) {
                collect(inner, part(&Json::Null), parts);
            }
        }
    }
}

fn points(list: &Json) -> Option<Points> {
    let point = |point: &Json| Some([point[0].as_f64()?, point[1].as_f64()?]);
    list.as_array().filter(|list| list.len() > 1)?.iter().map(point).collect()
}

/// The EPSG code of a `crs`, whose name is a URN, a URL or `EPSG:` and a code. A compound one has the horizontal first.
fn code(crs: &Json) -> Option<u16> {
    let Some(name) = crs["properties"]["name"].as_str() else {
        return crs["properties"]["code"].as_u64().filter(|_| crs["type"] == "EPSG")?.try_into().ok();
    };
    let name = name.to_ascii_uppercase();
    let name = name.split(',').find(|part| !part.ends_with(":CRS"))?;
    let last = name.rsplit([':', '/', '#']).next()?;
    let ogc = OGC_SYSTEMS.into_iter().find(|(known, _)| *known == last).map(|(_, code)| code);
    ogc.or(last.parse().ok().filter(|_| name.contains("EPSG")))
}

/// With no `crs`, points are the terrain's x and y or else longitudes and latitudes, whichever puts them on the terrain.
fn place(points: &[[f64; 2]], crs: &Json, ground: &Source, grid: &Grid) -> Result<Points, String> {
    let touches = |points: &[[f64; 2]]| points.iter().any(|&[x, y]| grid.cell_at(x, y).is_some());
    if !crs.is_null() {
        let fix = "If its numbers are the terrain's x and y, delete its `crs`";
        let code = code(crs).ok_or_else(|| format!("its `crs`, {:.100}, is not known here. {fix}", crs.to_string()))?;
        return match ground.crs.place(code, points, grid) {
            Ok(placed) if placed == points || touches(&placed) => Ok(placed),
            Ok(placed) => {
                Err(format!("its `crs` is EPSG:{code}, which puts it off the terrain, at {:?}. {fix}", placed[0]))
            }
            Err(why) => Err(format!("its `crs` is EPSG:{code}, and {why}. {fix}")),
        };
    }
    if points.iter().any(|&[x, y]| x.abs() > 360.0 || y.abs() > 90.0) {
        return Ok(points.to_vec());
    }
    match (touches(points), ground.crs.place(WGS_84, points, grid)) {
        (true, Ok(placed)) if touches(&placed) => {
            Err("it is on the terrain both as x and y and as longitude and latitude. Give it a `crs`".to_owned())
        }
        (true, _) => Ok(points.to_vec()),
        (false, Ok(placed)) if touches(&placed) => Ok(placed),
        (false, Ok(_)) => Err("it is off the terrain both as x and y and as longitude, then latitude".to_owned()),
        (false, Err(why)) => Err(format!("it is off the terrain as x and y. It seems to be in degrees, but {why}")),
    }
}
