//! Putting a layer's points into the terrain's coordinate system.

use super::{Layer, Point};
use crate::Grid;
use crate::raster::{Conversion, Source, System};

/// Longitude and latitude on WGS 84, which is all that GeoJSON's standard allows.
const WGS_84: System = System::Code(4326);

/// Some of a layer's points.
pub trait Placed: Sized {
    /// What becomes of them in the terrain's system, and whether any of it is on the terrain. With no conversion they
    /// stay as they are.
    fn converted(&self, conversion: Option<&Conversion>, grid: &Grid) -> Result<(Self, bool), String>;

    /// Whether all could be longitudes and latitudes.
    fn may_be_degrees(&self) -> bool;
}

pub(super) fn may_be_degrees(points: &[Point]) -> bool {
    points.iter().all(|&[x, y]| x.abs() <= 360.0 && y.abs() <= 90.0)
}

/// The points of a line.
impl Placed for Vec<Point> {
    fn converted(&self, conversion: Option<&Conversion>, grid: &Grid) -> Result<(Self, bool), String> {
        let mut points = self.clone();
        conversion.map(|conversion| conversion.apply(&mut points)).transpose()?;
        let touches = points.iter().any(|&[x, y]| grid.cell_at(x, y).is_some());
        Ok((points, touches))
    }

    fn may_be_degrees(&self) -> bool {
        may_be_degrees(self)
    }
}

impl Layer {
    /// If the file states no system, its points are the terrain's x and y or else longitudes and latitudes, whichever
    /// puts them on the terrain. Points that need no conversion may be off the terrain.
    pub fn place<T: Placed>(&self, points: &T, ground: &Source, grid: &Grid) -> Result<T, String> {
        let from = |system: &System| {
            let conversion = ground.crs.conversion_from(system, grid)?;
            points
                .converted(conversion.as_ref(), grid)
                .map(|(placed, touches)| (placed, touches || conversion.is_none()))
        };
        if let Some(system) = &self.system {
            let [statement, fix] = self.statement;
            return match from(system) {
                Ok((placed, true)) => Ok(placed),
                Ok(_) => Err(format!("its {statement} is {system}, which puts it off the terrain. {fix}")),
                Err(why) => Err(format!("its {statement} is {system}, and {why}. {fix}")),
            };
        }
        let (as_they_are, touches) = points.converted(None, grid)?;
        if !points.may_be_degrees() {
            return Ok(as_they_are);
        }
        match (touches, from(&WGS_84)) {
            (true, Ok((_, true))) => {
                Err("it is on the terrain both as x and y and as longitude and latitude. Give it a `crs`".to_owned())
            }
            (true, _) => Ok(as_they_are),
            (false, Ok((placed, true))) => Ok(placed),
            (false, Ok(_)) => Err("it is off the terrain both as x and y and as longitude, then latitude".to_owned()),
            (false, Err(why)) => Err(format!("it is off the terrain as x and y. It seems to be in degrees, but {why}")),
        }
    }
}
