//! Lines that a scenario takes from GeoJSON files.

use serde::Deserialize;
use serde_json::Value as Json;
use toml::Value;

use super::document::Line;
use super::inputs::Inputs;
use crate::{Error, Grid, Result, text};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FileKeys {
    file: String,
    name: Option<String>,
}

impl Inputs<'_> {
    /// Replaces a `line` that names a file by the points of its line.
    pub fn read_line(&mut self, line: &mut Line, grid: &Grid) -> Result<()> {
        let FileKeys { file, name } = match line.get_ref() {
            Value::String(file) => FileKeys { file: file.clone(), name: None },
            keys @ Value::Table(_) => self.keys(line, keys, "line")?,
            _ => return Ok(()),
        };
        let path = self.file(line, "line", &file)?;
        let convert = "Convert it with: ogr2ogr -f GeoJSON -t_srs TERRAIN_SYSTEM line.geojson";
        let json: Json = serde_json::from_str(&text::read_lossy(&path)?)
            .map_err(|error| Error::in_file(&path, format_args!("it is not GeoJSON: {error}. {convert} {file}")))?;

        let features = json["features"].as_array().map_or(std::slice::from_ref(&json), Vec::as_slice);
        let is_named = |feature: &&Json| {
            let properties = feature["properties"].as_object().into_iter().flatten();
            let mut names = properties.filter(|(key, _)| key.eq_ignore_ascii_case("name"));
            name.as_ref().is_none_or(|name| names.any(|(_, value)| value == name))
        };
        let lines = Vec::from_iter(features.iter().filter(is_named).flat_map(lines_of));
        let [points] = lines[..] else {
            let named = name.map_or(String::new(), |name| format!(" named {name:?}"));
            let fix = format!(r#"Choose one by its `name` property, as in line = {{ file = {file:?}, name = "?" }}"#);
            return Err(Error::in_file(&path, format_args!("it has {} lines{named}, and not one. {fix}", lines.len())));
        };
        let point = |point: &Json| point[0].as_f64().zip(point[1].as_f64()).map(|(x, y)| [x, y]);
        let points: Option<Vec<[f64; 2]>> = points.as_array().and_then(|points| points.iter().map(point).collect());
        let points = points.ok_or_else(|| Error::in_file(&path, "its line's coordinates are not pairs of numbers"))?;
        let is_in_degrees = |&[x, y]: &[f64; 2]| x.abs() <= 180.0 && y.abs() <= 90.0 && grid.cell_at(x, y).is_none();
        if points.first().is_some_and(is_in_degrees) {
            let what = "its line seems to be in degrees, and must be in the terrain's coordinate system";
            return Err(Error::in_file(&path, format_args!("{what}. {convert} {file}")));
        }
        *line.get_mut() = Value::from(Vec::from_iter(points.into_iter().map(Vec::from)));
        Ok(())
    }
}

/// The lists of points in a feature or a geometry. A polygon's rings count as lines.
fn lines_of(feature: &Json) -> Vec<&Json> {
    let geometry = feature.get("geometry").unwrap_or(feature);
    let parts = geometry["coordinates"].as_array().into_iter().flatten();
    match geometry["type"].as_str() {
        Some("LineString") => vec![&geometry["coordinates"]],
        Some("MultiLineString" | "Polygon") => parts.collect(),
        Some("MultiPolygon") => parts.filter_map(Json::as_array).flatten().collect(),
        _ => Vec::new(),
    }
}
