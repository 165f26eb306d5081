//! The files in which GDAL keeps what a raster's own format has no place for. They override the raster, and are not
//! read here. To ignore one could give wrong heights, so one that matters is refused.

use std::path::Path;

use super::file::{Header, is_nodata};
use crate::{Error, Grid, Result};

/// Refuses a raster whose `.msk` or `.aux.xml` changes what its cells mean, or where they are.
pub(super) fn check(path: &Path, header: &Header) -> Result<()> {
    let notes = std::fs::read_to_string(path.with_added_extension("aux.xml")).unwrap_or_default();
    let is_known_marker = |text: &str| text.trim().parse().is_ok_and(|value| is_nodata(value, header.nodata));
    let harmless = !path.with_added_extension("msk").exists()
        && element(&notes, "Scale").or(element(&notes, "Offset")).is_none()
        && element(&notes, "NoDataValue").is_none_or(is_known_marker)
        && element(&notes, "GeoTransform").is_none_or(|transform| describes(transform, &header.grid));
    if harmless {
        return Ok(());
    }
    let what =
        "its mask, nodata value, scale, offset or position is in a .msk or .aux.xml file beside it, which is not read";
    Err(Error::with_command(path, what, "gdal_translate --config GDAL_TIFF_INTERNAL_MASK YES"))
}

/// The text of the first `<name ...>TEXT</name>`.
fn element<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    let (before, _) = xml.split_once(&format!("</{name}>"))?;
    Some(before.rsplit_once('>')?.1)
}

/// Whether GDAL's six numbers place the cells as `grid` does, short of rounding.
fn describes(transform: &str, grid: &Grid) -> bool {
    let own = [grid.west, grid.cell_width, 0.0, grid.north, 0.0, -grid.cell_height];
    let is_near = |(text, own): (&str, f64)| {
        text.trim().parse().is_ok_and(|number: f64| (number - own).abs() <= 1e-6 * grid.cell_width)
    };
    transform.split(',').zip(own).all(is_near)
}
