//! `boundaries.geojson`: where water could come in and leave, and how much did.

use serde_json::{Value, json};

use crate::Raster;

/// An open stretch of the terrain's outline.
pub struct OpenStretch {
    /// The table that opens it, or else its side.
    pub name: String,
    /// `"free"`, `"rating"` or `"level"`.
    pub kind: &'static str,
    /// Its faces, in map coordinates.
    pub lines: Vec<Vec<[f64; 2]>>,
    /// The time from which its volumes count.
    pub from_s: f64,
    /// The water that came in by it.
    pub inflow_m3: f64,
    /// The water that left by it.
    pub outflow_m3: f64,
}

impl OpenStretch {
    /// The bytes of a file with a feature for each, in the terrain's coordinate system.
    pub fn to_geojson(all: &[OpenStretch], terrain: &Raster) -> Vec<u8> {
        collection(all.iter().map(Self::feature), terrain, None)
    }

    fn feature(&self) -> Value {
        let Self { name, kind, lines, from_s, inflow_m3, outflow_m3 } = self;
        json!({
            "type": "Feature",
            "properties": { "name": name, "kind": kind, "from_s": from_s, "inflow_m3": inflow_m3, "outflow_m3": outflow_m3 },
            "geometry": { "type": "MultiLineString", "coordinates": lines },
        })
    }
}

/// GeoJSON with a line for each feature, in the terrain's coordinate system, and perhaps with one `more` key.
pub(super) fn collection(
    features: impl Iterator<Item = Value>,
    terrain: &Raster,
    more: Option<(&str, Value)>,
) -> Vec<u8> {
    let crs = |name| json!({ "type": "name", "properties": { "name": name } });
    let keys = terrain.crs().name().map(|name| ("crs", crs(name))).into_iter().chain(more);
    let keys = String::from_iter(keys.map(|(key, value)| format!("\"{key}\":{value},")));
    let features = Vec::from_iter(features.map(|feature| feature.to_string())).join(",\n");
    format!("{{\"type\":\"FeatureCollection\",{keys}\"features\":[\n{features}\n]}}\n").into_bytes()
}
