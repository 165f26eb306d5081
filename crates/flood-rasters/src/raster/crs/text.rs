//! Coordinate systems that are stated in text.

use tiff_reader::{Tag, TagValue};

use super::system::Crs;
use super::tags::WKT_CITATION;
use super::{arcinfo, keys, wkt};

/// What ArcGIS writes for a system that it doesn't know.
const ARCGIS_UNKNOWN: &str = "{B286C06B-0879-11D2-AACA-00C04FA33C20}";

impl Crs {
    /// Its name for GDAL: that of its EPSG code, or else the well-known text that it was read from.
    pub fn name(&self) -> Option<String> {
        let cited = |tag: &Tag| match &tag.value {
            TagValue::Ascii(text) => Some(text.split_once(WKT_CITATION)?.1.split('|').next()?.to_owned()),
            _ => None,
        };
        self.epsg.map(|code| format!("urn:ogc:def:crs:EPSG::{code}")).or_else(|| self.tags.iter().find_map(cited))
    }

    /// From well-known text, ArcInfo's older list of keywords, or `EPSG:` and a code.
    pub fn from_text(text: &str) -> Result<Crs, String> {
        let text = text.trim_matches(|c: char| c.is_whitespace() || c.is_control());
        let upper = text.to_ascii_uppercase();
        match upper.strip_prefix("EPSG:").and_then(|code| code.parse().ok()) {
            Some(code) => Ok(keys::of_code(code)),
            None if text.is_empty() || upper == ARCGIS_UNKNOWN => Ok(Crs::default()),
            None if upper.starts_with("PROJECTION") => Ok(arcinfo::read(&upper)),
            None => wkt::read(text).ok_or_else(|| "its coordinate system is not well-known text (WKT)".to_owned()),
        }
    }
}
