//! The GeoTIFF tags that give the result maps their coordinate system.

use geotiff_core::geokeys::{self, GeoKeyDirectory, GeoKeyValue};
use geotiff_core::tags::{TAG_GEO_ASCII_PARAMS, TAG_GEO_DOUBLE_PARAMS, TAG_GEO_KEY_DIRECTORY};
use tiff_reader::{Tag, TagValue};

pub(super) const MODEL_PROJECTED: u16 = 1;
const PIXEL_IS_AREA: u16 = 1;
pub(super) const USER_DEFINED: u16 = 32767;
/// GeoTIFF has no place for well-known text, but GDAL and ArcGIS read it from a citation that starts so.
pub(super) const WKT_CITATION: &str = "ESRI PE String = ";

pub(super) fn of_code(code: u16) -> Vec<Tag> {
    of_keys(&directory(MODEL_PROJECTED, [(geokeys::PROJECTED_CRS_TYPE, GeoKeyValue::Short(code))]))
}

pub(super) fn of_wkt(wkt: &str) -> Vec<Tag> {
    let wkt: String = wkt.chars().filter(|c| c.is_ascii() && !c.is_control() && *c != '|').take(60_000).collect();
    of_keys(&directory(USER_DEFINED, [(geokeys::PROJ_CITATION, GeoKeyValue::Ascii(format!("{WKT_CITATION}{wkt}")))]))
}

pub(super) fn directory(model: u16, others: impl IntoIterator<Item = (u16, GeoKeyValue)>) -> GeoKeyDirectory {
    let mut keys = GeoKeyDirectory::new();
    keys.minor_revision = geokeys::GEO_KEY_MINOR_REVISION_1_0;
    keys.set(geokeys::GT_MODEL_TYPE, GeoKeyValue::Short(model));
    keys.set(geokeys::GT_RASTER_TYPE, GeoKeyValue::Short(PIXEL_IS_AREA));
    others.into_iter().for_each(|(key, value)| keys.set(key, value));
    keys
}

pub(super) fn of_keys(keys: &GeoKeyDirectory) -> Vec<Tag> {
    let (directory, doubles, text) = keys.serialize().expect("these keys are few, and their text is plain");
    let doubles = (!doubles.is_empty()).then(|| Tag::new(TAG_GEO_DOUBLE_PARAMS, TagValue::Double(doubles)));
    let text = (!text.is_empty()).then(|| Tag::new(TAG_GEO_ASCII_PARAMS, TagValue::Ascii(text)));
    [Tag::new(TAG_GEO_KEY_DIRECTORY, TagValue::Short(directory))].into_iter().chain(doubles).chain(text).collect()
}

/// Copies the keys as they are stored, since the library can't write GDAL's citations, which hold its separator. The
/// vertical system is left out: it would label depths and speeds with the unit and direction of the terrain's heights.
pub(super) fn horizontal(tags: &[Tag]) -> Vec<Tag> {
    let copy = |tag: &Tag| {
        let value = match (tag.code, &tag.value) {
            (TAG_GEO_KEY_DIRECTORY, TagValue::Short(directory)) => TagValue::Short(horizontal_keys(directory)?),
            (TAG_GEO_DOUBLE_PARAMS, doubles) => doubles.clone(),
            (TAG_GEO_ASCII_PARAMS, TagValue::Ascii(text)) => TagValue::Ascii(plain(text)),
            _ => return None,
        };
        Some(Tag::new(tag.code, value))
    };
    tags.iter().filter_map(copy).collect()
}

/// The keys' text in ASCII. They point into it by the byte, so it gets back the length that it has in the file: the
/// library reads a letter of a Windows code page as U+FFFD, which is three bytes.
pub(crate) fn plain(text: &str) -> String {
    let text = text.replace(char::REPLACEMENT_CHARACTER, "?");
    text.bytes().map(|byte| if byte.is_ascii() { byte as char } else { '?' }).collect()
}

fn horizontal_keys(directory: &[u16]) -> Option<Vec<u16>> {
    let (head, keys) = directory.as_chunks::<4>().0.split_first()?;
    let mut keys: Vec<[u16; 4]> = keys.iter().take(head[3].into()).copied().collect();
    let is_vertical = |key: &[u16; 4]| key[0] >= geokeys::VERTICAL_CS_TYPE;
    if keys.iter().any(is_vertical) {
        // The general citation names both systems.
        keys.retain(|key| !is_vertical(key) && key[0] != geokeys::GT_CITATION);
    }
    keys.iter_mut().filter(|key| key[0] == geokeys::GT_RASTER_TYPE).for_each(|key| key[3] = PIXEL_IS_AREA);
    Some([[head[0], head[1], head[2], keys.len() as u16]].into_iter().chain(keys).flatten().collect())
}
