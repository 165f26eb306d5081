//! Two coordinate systems: whether they differ, and where the points of one are in the other.

use std::fmt;

use proj_core::{
    AreaOfInterest, Coord, CoordinateOperationMetadata, CrsDef, SelectionOptions, SelectionPolicy, Transform,
    TransformOutcome,
};

use super::keys;
use super::projection::{Place, Projection, distance_m, globe};
use super::system::{Crs, Kind};
use crate::Grid;

/// Points that are nearer than this are at one place.
const SAME_PLACE_M: f64 = 2.0;
/// Converted coordinates are whole thousandths of a map unit. So a line that was drawn on a cell's centre comes back onto it.
const STEPS_PER_UNIT: f64 = 1000.0;
/// Where between two steps a coordinate is rounded up. Half way would be a tie for one that was typed with a 5 there.
const ROUNDING: f64 = std::f64::consts::LOG10_E;

/// The system that a file of lines or polygons states.
#[derive(Clone)]
pub enum System {
    /// By its EPSG code.
    Code(u16),
    /// By its parameters.
    Spelled(Box<Crs>),
}

impl System {
    /// The one that some text states, if it does.
    pub fn from_text(text: &str) -> Result<Option<System>, String> {
        let crs = Some(Crs::from_text(text)?).filter(Crs::is_stated);
        Ok(crs.map(|crs| crs.epsg.map_or_else(|| System::Spelled(crs.into()), System::Code)))
    }
}

impl fmt::Display for System {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            System::Code(code) => write!(out, "EPSG:{code}"),
            System::Spelled(_) => out.write_str("another than the terrain's"),
        }
    }
}

/// The way from some system to a terrain's.
pub struct Conversion {
    /// What takes its points to the globe first, if the registry doesn't.
    their_projection: Option<Projection>,
    /// From there to the globe on the terrain's datum.
    shift: Transform,
    /// The same without the change of datum.
    on_own_datum: Transform,
    /// The terrain's.
    projection: Projection,
    /// The middle of the terrain, and how far off a point may be there.
    middle: Place,
    allowed_m: f64,
    others_agree: Option<bool>,
}

impl Conversion {
    /// Converts some points. Otherwise, why that can't be done.
    pub fn apply(&self, points: &mut [[f64; 2]]) -> Result<(), String> {
        let nowhere = || "its coordinates are nowhere near the terrain in that system".to_owned();
        let unproject = self.their_projection.as_ref().map(|it| it.converter(false).ok_or_else(nowhere)).transpose()?;
        let project = self.projection.converter(true).ok_or_else(nowhere)?;
        for point in points {
            let from = (point[0], point[1]);
            let from = unproject.as_ref().map_or(Some(from), |unproject| unproject(from)).ok_or_else(nowhere)?;
            // The library may use another shift than the one that it selected, or one for another part of the world.
            let TransformOutcome { coord: place, operation, .. } =
                self.shift.convert_with_diagnostics(from).map_err(|_| nowhere())?;
            let is_certain =
                holds(&operation, self.middle, self.allowed_m) && self.others_agree.unwrap_or(!operation.deprecated);
            // Datums that the registry takes for one, such as WGS 84 and ETRS89, are one in the programs that draw lines.
            let is_still = || self.on_own_datum.convert(from).is_ok_and(|own| distance_m(own, place) < 0.01);
            if !is_certain && !is_still() {
                return Err("the shift from its datum to the terrain's is not known here to half a cell".to_owned());
            }
            let (x, y) = project(place).filter(|(x, y)| x.is_finite() && y.is_finite()).ok_or_else(nowhere)?;
            *point = [x, y].map(|at| (at * STEPS_PER_UNIT + ROUNDING).floor() / STEPS_PER_UNIT);
        }
        Ok(())
    }

    /// The least x and y, and then the greatest, of a box in the other system that holds a grid with room to spare.
    pub fn surroundings(&self, grid: &Grid) -> Result<[f64; 4], String> {
        let find = || {
            let back = self.on_own_datum.inverse().ok()?;
            let project = self.their_projection.as_ref().map(|it| it.converter(true));
            // The room covers the change of datum, and the bending of the grid's sides.
            let room = 0.05 * (grid.east() - grid.west).max(grid.north - grid.south()) + 2000.0 / grid.unit_m;
            let (x, y) = grid.middle();
            let mut bounds = [f64::INFINITY, f64::INFINITY, f64::NEG_INFINITY, f64::NEG_INFINITY];
            for x in [grid.west - room, x, grid.east() + room] {
                for y in [grid.south() - room, y, grid.north + room] {
                    let point = back.convert(self.projection.on_globe((x, y))?).ok()?;
                    let (x, y) = project.as_ref().map_or(Some(point), |project| project.as_ref()?(point))?;
                    bounds = [bounds[0].min(x), bounds[1].min(y), bounds[2].max(x), bounds[3].max(y)];
                }
            }
            Some(bounds)
        };
        find().ok_or_else(|| "the terrain has no place in that system".to_owned())
    }
}

impl Crs {
    /// Whether the coordinates of a grid mean different places in the two systems, or one of these is not
    /// understood and is written unlike the other.
    pub fn differs_from(&self, other: &Crs, grid: &Grid) -> bool {
        if let Some((ours, theirs)) = self.epsg.zip(other.epsg)
            && ours != theirs
        {
            return true;
        }
        match (&self.kind, &other.kind) {
            (Kind::Unstated, _) | (_, Kind::Unstated) => false,
            (Kind::Degrees, kind) | (kind, Kind::Degrees) => !matches!(kind, Kind::Degrees),
            (Kind::Projected(ours), Kind::Projected(theirs))
                if ours != theirs || self.datum.differs_from(other.datum) =>
            {
                let is_apart = |point| match (ours.on_globe(point), theirs.on_globe(point)) {
                    (Some(a), Some(b)) => distance_m(a, b) > SAME_PLACE_M || self.datums_part(other, a),
                    (a, b) => a.is_some() != b.is_some(),
                };
                [grid.middle(), (grid.west, grid.north)].into_iter().any(is_apart)
            }
            (Kind::Unknown | Kind::Foreign, _) | (_, Kind::Unknown | Kind::Foreign) => {
                let values = |crs: &Crs| Vec::from_iter(crs.tags.iter().map(|tag| format!("{:?}", tag.value)));
                self.epsg.zip(other.epsg).is_none() && values(self) != values(other)
            }
            _ => (self.unit_m / other.unit_m - 1.0).abs() > 1e-9,
        }
    }

    /// Whether a longitude and latitude are known to be different places on the two datums.
    fn datums_part(&self, other: &Crs, place: Place) -> bool {
        self.datum.differs_from(other.datum)
            && self
                .shifted_by_registry(place)
                .zip(other.shifted_by_registry(place))
                .is_some_and(|(a, b)| distance_m(a, b) > SAME_PLACE_M)
    }

    /// How points of another system get into this one, which is a grid's. It is `None` if they are there already.
    /// Otherwise, why that is not known.
    pub fn conversion_from(&self, system: &System, grid: &Grid) -> Result<Option<Conversion>, String> {
        let (code, theirs) = match system {
            System::Code(code) => (Some(*code), &keys::of_code(*code)),
            System::Spelled(crs) => (None, &**crs),
        };
        let is_same = match (&self.kind, &theirs.kind) {
            (_, Kind::Degrees) => false,
            (Kind::Unstated, _) => theirs.unit_m == self.unit_m,
            _ if code.is_some() && self.epsg == code => theirs.unit_m == self.unit_m,
            _ if self.datum.code().is_none() => !self.differs_from(theirs, grid),
            // A .prj spells out what a GeoTIFF has a code for.
            (_, Kind::Projected(_))
                if code.is_none() && theirs.datum.code().is_none_or(|it| Some(it) == self.datum.code()) =>
            {
                !self.differs_from(theirs, grid)
            }
            _ => false,
        };
        if is_same {
            return Ok(None);
        }
        let (Kind::Projected(projection), Some(ours)) = (&self.kind, self.globe()) else {
            return Err("the terrain's file doesn't name a projection and a datum that are known here".to_owned());
        };
        let unknown = || "no way from there to the terrain's system is known here".to_owned();
        let (source, their_projection) = match (code, &theirs.kind) {
            (Some(code), _) => (proj_core::lookup_epsg(code.into()).and_then(|system| system.horizontal_crs()), None),
            (None, Kind::Projected(projection)) => (theirs.globe(), Some(projection.clone())),
            (None, Kind::Degrees) => (theirs.globe(), None),
            (None, _) => (None, None),
        };
        let (source, middle) = source.zip(projection.on_globe(grid.middle())).ok_or_else(unknown)?;
        let (shift, allowed_m) = (shift(&source, &ours, middle).ok_or_else(unknown)?, 0.5 * grid.cell_m());
        Ok(Some(Conversion {
            others_agree: others_agree(&source, &ours, &shift, middle, allowed_m),
            on_own_datum: Transform::from_crs_defs(&source, &globe(source.datum().clone())).map_err(|_| unknown())?,
            projection: projection.clone(),
            their_projection,
            shift,
            middle,
            allowed_m,
        }))
    }

    pub(super) fn globe(&self) -> Option<CrsDef> {
        proj_core::lookup_datum_epsg(self.datum.code()?).map(globe)
    }
}

/// The registry's best way from one system to another around a place.
fn shift(from: &CrsDef, to: &CrsDef, place: Place) -> Option<Transform> {
    Transform::from_crs_defs_with_selection_options(from, to, around(place)).ok()
}

pub(super) fn around((longitude, latitude): Place) -> SelectionOptions {
    SelectionOptions::new().with_area_of_interest(AreaOfInterest::geographic_point(Coord::new(longitude, latitude)))
}

/// Whether a shift is good to `allowed_m` at a place, in any program.
fn holds(operation: &CoordinateOperationMetadata, place: Place, allowed_m: f64) -> bool {
    // A program that lacks the grid of a shift draws the line up to 26 m from where the grid puts it.
    !operation.uses_grids
        && operation.accuracy.is_some_and(|accuracy| accuracy.meters <= allowed_m)
        && operation.area_of_use.as_ref().is_some_and(|area| area.contains_point(place.into()))
}

/// Whether the registry's best current shifts for a place all agree with the chosen one to `allowed_m`, if it has any
/// that are so good. The program that drew a line may have used any of them.
fn others_agree(from: &CrsDef, to: &CrsDef, chosen: &Transform, place: Place, allowed_m: f64) -> Option<bool> {
    let point = chosen.inverse().ok()?.convert(place).ok()?;
    let others = proj_core::operation_candidates_between_with_selection_options(from, to, &around(place)).ok()?;
    let others = others.into_iter().filter(|other| holds(other, place, f64::INFINITY));
    let current = Vec::from_iter(others.filter_map(|other| {
        let known = proj_core::lookup_operation(other.id?).filter(|it| !it.deprecated && !it.superseded)?;
        Some((known.id?, known.accuracy?.meters, other.area_of_use?.name.contains("- offshore")))
    }));
    let best_m = current.iter().map(|it| it.1).reduce(f64::min).filter(|best_m| *best_m <= allowed_m)?;
    // The box around a sea takes in its coasts, so PROJ prefers even a rough shift that was made for land.
    let best_on_land_m = current.iter().filter(|it| !it.2).map(|it| it.1).reduce(f64::min);
    let is_best = |&(_, error_m, is_at_sea): &(_, f64, bool)| {
        error_m == best_m || (!is_at_sea && Some(error_m) == best_on_land_m)
    };
    Some(current.into_iter().filter(is_best).all(|(id, ..)| {
        let options = SelectionOptions { policy: SelectionPolicy::Operation(id), ..SelectionOptions::new() };
        let theirs =
            Transform::from_crs_defs_with_selection_options(from, to, options).and_then(|it| it.convert(point));
        theirs.ok().is_none_or(|theirs| distance_m(theirs, place) <= allowed_m)
    }))
}
