//! Whether lengths on a grid are lengths on the ground.

use super::projection::Projection;
use super::system::{Crs, Kind};
use crate::Grid;

/// The most that a length or an area on the grid may differ from the ground's. National systems stay within it.
const DISTORTION_MAX: f64 = 0.02;
/// One UTM zone is true enough for a terrain this wide.
const UTM_WIDTH_MAX_M: f64 = 1e6;
const MISNAMED: &str = "its coordinates are nowhere on the globe in the system that it names. Give it the right one";

/// Why lengths on a grid may not be lengths on the ground.
pub struct Distortion {
    /// The reason, for a message.
    pub what: String,
    /// What to do about it.
    pub remedy: Remedy,
}

/// How a user can mend a [`Distortion`].
pub enum Remedy {
    /// These options of `gdalwarp`.
    Warp(String),
    /// A copy of the file that is made with GDAL.
    Copy,
    /// None is known.
    None,
}

impl Crs {
    /// Why lengths on this grid may not be true, if there is a reason.
    pub fn distortion(&self, grid: &Grid) -> Option<Distortion> {
        let (x, y) = grid.middle();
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
}

/// Measures the projection at the grid's centre and corners.
fn stretch(projection: &Projection, grid: &Grid) -> Option<Distortion> {
    let Some(place) = projection.on_globe(grid.middle()) else {
        return Some(Distortion { what: MISNAMED.to_owned(), remedy: Remedy::None });
    };
    let corners = [grid.west, grid.east()].map(|x| [(x, grid.north), (x, grid.south())]);
    let points = corners.into_iter().flatten().chain([grid.middle()]);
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
