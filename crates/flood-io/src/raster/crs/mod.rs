//! Coordinate systems. Cells are never moved from one to another: a system gives the units, is checked for lengths
//! that the solver can use, and is passed on to the result maps.

mod arcinfo;
mod keys;
mod projection;
mod wkt;

use projection::Projection;
use tiff_reader::Tag;

use crate::Grid;
use crate::units::{FOOT_M, Label, US_FOOT_M, Unit};

/// The most that a length or an area on the grid may differ from the ground's. National systems stay within it.
const DISTORTION_MAX: f64 = 0.02;
/// One UTM zone is true enough for a terrain this wide.
const UTM_WIDTH_MAX_M: f64 = 1e6;
/// Points that are nearer than this are at one place.
const SAME_PLACE_M: f64 = 2.0;
const MISNAMED: &str = "its coordinates are nowhere on the globe in the system that it names. Give it the right one";
/// What ArcGIS writes for a system that it doesn't know.
const ARCGIS_UNKNOWN: &str = "{B286C06B-0879-11D2-AACA-00C04FA33C20}";

/// What a raster's files say of its coordinate system, which may be nothing.
pub(crate) struct Crs {
    /// The horizontal system as GeoTIFF states it, for a file whose tie point is a cell's corner.
    pub tags: Vec<Tag>,
    /// The code of a projected system.
    pub epsg: Option<u16>,
    /// Metres in one map unit.
    pub unit_m: f64,
    pub vertical: Vertical,
    /// Its name has feet in it.
    pub mentions_feet: bool,
    kind: Kind,
}

/// The vertical part of a coordinate system.
#[derive(Default, Clone, Copy)]
pub(crate) struct Vertical {
    pub unit_m: Option<f64>,
    /// Values are depths.
    pub is_down: bool,
}

enum Kind {
    Unstated,
    /// A site's own grid, or a national one that the libraries lack.
    Local,
    Degrees,
    Projected(Projection),
    /// A projection whose scale can't be worked out.
    Unknown,
    /// The same, but GDAL may be able to describe it in other terms.
    Foreign,
}

/// Why lengths on a grid may not be lengths on the ground.
pub(crate) struct Distortion {
    pub what: String,
    pub remedy: Remedy,
}

pub(crate) enum Remedy {
    /// These options of `gdalwarp`.
    Warp(String),
    Copy,
    None,
}

impl Default for Crs {
    fn default() -> Crs {
        let vertical = Vertical::default();
        Crs { tags: Vec::new(), epsg: None, unit_m: 1.0, vertical, mentions_feet: false, kind: Kind::Unstated }
    }
}

impl Crs {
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

    pub fn is_stated(&self) -> bool {
        !matches!(self.kind, Kind::Unstated)
    }

    pub fn distortion(&self, grid: &Grid) -> Option<Distortion> {
        let (x, y) = centre(grid);
        // Small cells far from the origin, yet within the range of longitudes and latitudes, are not a model flume.
        let like_degrees = grid.cell_width < 0.02
            && (x.abs() <= 360.0 && y.abs() <= 90.0)
            && (grid.west.abs() > 1.0 || grid.south().abs() > 1.0);
        let in_degrees = || true_system((x, y), (grid.east() - grid.west) * 111_000.0 * y.to_radians().cos());
        let (what, remedy) = match &self.kind {
            Kind::Degrees if y.abs() > 90.0 => (MISNAMED, Remedy::None),
            Kind::Degrees => ("the grid is in degrees, and must be projected", Remedy::Warp(in_degrees())),
            Kind::Unstated | Kind::Projected(_) if like_degrees => (
                "the grid is not said to be in degrees, but its cell size and position are those of one that is. If \
                 they are metres, give it the system LOCAL_CS[\"site\",UNIT[\"metre\",1]]. If not, it must be projected",
                Remedy::Warp(format!("-s_srs EPSG:4326 {}", in_degrees())),
            ),
            Kind::Unknown => (
                "the scale of its projection or its unit is not known here. Reproject it to its UTM zone",
                Remedy::None,
            ),
            Kind::Foreign => ("its projection is written in a way that is not read here", Remedy::Copy),
            Kind::Projected(projection) => return stretch(projection, grid),
            Kind::Unstated | Kind::Local => return None,
        };
        Some(Distortion { what: what.to_owned(), remedy })
    }

    /// Whether the coordinates of a grid are known to mean different places in the two systems.
    pub fn differs_from(&self, other: &Crs, grid: &Grid) -> bool {
        if let Some((ours, theirs)) = self.epsg.zip(other.epsg)
            && ours != theirs
        {
            return true;
        }
        let units_differ = (self.unit_m / other.unit_m - 1.0).abs() > 1e-9;
        match (&self.kind, &other.kind) {
            (Kind::Unstated, _) | (_, Kind::Unstated) => false,
            (Kind::Degrees, kind) | (kind, Kind::Degrees) => !matches!(kind, Kind::Degrees),
            (Kind::Projected(ours), Kind::Projected(theirs)) if ours != theirs => {
                let is_apart = |point| match (ours.on_globe(point), theirs.on_globe(point)) {
                    (Some(a), Some(b)) => projection::distance_m(a, b) > SAME_PLACE_M,
                    (a, b) => a.is_some() != b.is_some(),
                };
                [centre(grid), (grid.west, grid.north)].into_iter().any(is_apart)
            }
            _ => units_differ,
        }
    }
}

fn centre(grid: &Grid) -> (f64, f64) {
    (0.5 * (grid.west + grid.east()), 0.5 * (grid.north + grid.south()))
}

/// Measures the projection at the grid's centre and corners.
fn stretch(projection: &Projection, grid: &Grid) -> Option<Distortion> {
    let Some(place) = projection.on_globe(centre(grid)) else {
        return Some(Distortion { what: MISNAMED.to_owned(), remedy: Remedy::None });
    };
    let corners = [grid.west, grid.east()].map(|x| [(x, grid.north), (x, grid.south())]);
    let points = corners.into_iter().flatten().chain([centre(grid)]);
    let scales = points.filter_map(|point| projection.ground_per_grid(point, grid.unit_m));
    let errors = scales.flat_map(|[most, least]| [("lengths", most), ("lengths", least), ("areas", most * least)]);
    let (kind, scale) = errors.max_by(|a, b| (a.1 - 1.0).abs().total_cmp(&(b.1 - 1.0).abs()))?;
    ((scale - 1.0).abs() > DISTORTION_MAX).then(|| Distortion {
        what: format!(
            "its projection distorts this terrain: {kind} on the ground are {scale:.3} times those on the grid, and \
             must be within {}%",
            100.0 * DISTORTION_MAX
        ),
        remedy: Remedy::Warp(true_system(place, (grid.east() - grid.west) * grid.unit_m)),
    })
}

/// The option of `gdalwarp` for a system that is true to scale around a longitude and latitude.
fn true_system((longitude, latitude): (f64, f64), width_m: f64) -> String {
    let from_date_line = (longitude + 180.0).rem_euclid(360.0);
    if width_m > UTM_WIDTH_MAX_M || latitude.abs() > 84.0 {
        return format!("-t_srs '+proj=laea +lat_0={latitude:.1} +lon_0={:.1} +datum=WGS84'", from_date_line - 180.0);
    }
    format!("-t_srs EPSG:{}", (from_date_line / 6.0) as u32 + if latitude < 0.0 { 32701 } else { 32601 })
}

/// A unit's size in metres, whatever digits of a foot the file has rounded off.
fn exact_m(size: f64) -> Option<f64> {
    let exact = [FOOT_M, US_FOOT_M].into_iter().find(|exact| (size / exact - 1.0).abs() < 5e-7);
    exact.or(Some(size)).filter(|size| (1e-4..=1e4).contains(size))
}

fn names_feet(text: &str) -> bool {
    Label::read(text).units.iter().any(|unit| unit.agrees_with(Unit::length(FOOT_M)))
}
