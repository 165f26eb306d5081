//! What is known of a coordinate system, whatever it was read from.

use tiff_reader::Tag;

use super::projection::Projection;
use super::shift::OwnShift;
use crate::datums::VerticalDatum;
use crate::units::{FOOT_M, Label, US_FOOT_M, Unit};

/// What a raster's files say of its coordinate system, which may be nothing.
#[derive(Clone)]
pub struct Crs {
    /// The horizontal system as GeoTIFF states it, for a file whose tie point is a cell's corner.
    pub tags: Vec<Tag>,
    /// The code of a projected system.
    pub epsg: Option<u16>,
    /// Metres in one map unit.
    pub unit_m: f64,
    /// What it says of heights.
    pub vertical: Vertical,
    /// Its name has feet in it.
    pub mentions_feet: bool,
    pub(super) datum: Datum,
    /// The shift to WGS 84 that it spells out.
    pub(super) own_shift: Option<OwnShift>,
    pub(super) kind: Kind,
}

/// What tells a system's datum. It is looked up only where that matters, since the registry takes 10 ms to load.
#[derive(Default, Clone, Copy, PartialEq)]
pub(super) struct Datum {
    /// The EPSG codes of systems on it. The first that the registry knows counts.
    pub systems: [Option<u16>; 2],
    /// Its own EPSG code, for want of those.
    pub stated: Option<u32>,
    /// Its file says that longitudes don't count from Greenwich.
    pub has_own_meridian: bool,
}

impl Datum {
    /// The EPSG code of the one with a name.
    pub fn code_of(name: &str) -> Option<u32> {
        match name {
            // The library passes over punctuation, and would take it for CH1903+.
            "CH1903" | "D_CH1903" => Some(6149),
            name => proj_core::lookup_datum_code_for_name(name),
        }
    }

    /// Its EPSG code.
    pub fn code(self) -> Option<u32> {
        let of_system = |system: u16| proj_core::lookup_datum_code_for_crs(system.into());
        self.systems.into_iter().flatten().find_map(of_system).or(self.stated)
    }

    pub fn differs_from(self, other: Datum) -> bool {
        self != other && self.code() != other.code()
    }
}

/// The vertical part of a coordinate system.
#[derive(Default, Clone, Copy)]
pub struct Vertical {
    pub unit_m: Option<f64>,
    /// Values are depths.
    pub is_down: bool,
    pub datum: Option<VerticalDatum>,
}

#[derive(Clone)]
pub(super) enum Kind {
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

impl Default for Crs {
    fn default() -> Crs {
        let vertical = Vertical::default();
        Crs {
            tags: Vec::new(),
            epsg: None,
            unit_m: 1.0,
            vertical,
            mentions_feet: false,
            datum: Datum::default(),
            own_shift: None,
            kind: Kind::Unstated,
        }
    }
}

impl Crs {
    /// Whether the file names a system.
    pub fn is_stated(&self) -> bool {
        !matches!(self.kind, Kind::Unstated)
    }
}

/// A unit's size in metres, whatever digits of a foot the file has rounded off.
pub(super) fn exact_m(size: f64) -> Option<f64> {
    let exact = [FOOT_M, US_FOOT_M].into_iter().find(|exact| (size / exact - 1.0).abs() < 5e-7);
    exact.or(Some(size)).filter(|size| (1e-4..=1e4).contains(size))
}

pub(super) fn names_feet(text: &str) -> bool {
    Label::read(text).units.iter().any(|unit| unit.agrees_with(Unit::length(FOOT_M)))
}
