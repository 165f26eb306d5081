//! Two coordinate systems: whether they differ.

use super::projection;
use super::system::{Crs, Kind};
use crate::Grid;

/// Points that are nearer than this are at one place.
const SAME_PLACE_M: f64 = 2.0;

impl Crs {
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
                [grid.middle(), (grid.west, grid.north)].into_iter().any(is_apart)
            }
            _ => units_differ,
        }
    }
}
