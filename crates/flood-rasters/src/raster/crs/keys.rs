//! Coordinate systems as GeoTIFF's keys.

use geotiff_core::geokeys::{self, GeoKeyDirectory, GeoKeyValue};
use tiff_reader::Tag;

use super::projection::Projection;
use super::shift::OwnShift;
use super::system::{Crs, Datum, Kind, Vertical, exact_m, names_feet};
use super::tags::{self, MODEL_PROJECTED, USER_DEFINED, WKT_CITATION};
use super::wkt;
use crate::datums::VerticalDatum;
use crate::units::{FOOT_M, US_FOOT_M};

const MODEL_GEOGRAPHIC: u16 = 2;
/// The transverse Mercator of southern Africa's narrow zones.
const SOUTH_ORIENTED_MERCATOR: u16 = 27;
const GRAD: u16 = 9105;
const SEMI_MAJOR_AXIS: u16 = 2057;
const SEMI_MINOR_AXIS: u16 = 2058;
const INVERSE_FLATTENING: u16 = 2059;
const PRIME_MERIDIAN_LONGITUDE: u16 = 2061;
const TO_WGS_84: u16 = 2062;
pub(super) const LINEAR_UNIT_SIZE: u16 = 3077;
/// The codes of UTM's zones count from these, in the north and in the south.
pub(super) const UTM_ZONES: [u16; 2] = [16_000, 16_100];
/// Codes of units, with their metres.
#[rustfmt::skip]
pub(super) const UNITS: [(u16, f64); 8] = [
    (9001, 1.0), (9002, FOOT_M), (9003, US_FOOT_M), (9005, 0.304_797_265_4), (9014, 6.0 * FOOT_M), (9036, 1000.0),
    (1033, 0.01), (1025, 0.001),
];
/// Codes of projection methods, with PROJ's names.
#[rustfmt::skip]
const METHODS: [(u16, &str); 24] = [
    (1, "tmerc"), (3, "omerc +no_uoff"), (4, "labrd"), (7, "merc"), (8, "lcc"), (9, "lcc"), (10, "laea"), (11, "aea"),
    (12, "aeqd"), (13, "eqdc"), (14, "stere"), (15, "stere"), (16, "sterea"), (17, "eqc"), (18, "cass"), (19, "gnom"),
    (20, "mill"), (21, "ortho"), (22, "poly"), (23, "robin"), (24, "sinu"), (26, "nzmg"), (28, "cea"), (9815, "omerc"),
];
/// PROJ's names of parameters, with the keys that may hold each.
#[rustfmt::skip]
const PARAMETERS: [(&str, &[u16]); 11] = [
    ("lat_1", &[3078, 3081]), ("lat_2", &[3079]), ("lat_0", &[3081, 3085, 3089]), ("lon_0", &[3080, 3084, 3088, 3095]),
    ("lonc", &[3088]), ("x_0", &[3082, 3086, 3090]), ("y_0", &[3083, 3087, 3091]), ("k_0", &[3092, 3093]),
    ("alpha", &[3094]), ("gamma", &[3096]), ("lat_ts", &[3078]),
];

impl Crs {
    /// From a GeoTIFF's keys, and the tags that hold them.
    pub fn from_keys(keys: &GeoKeyDirectory, tags: &[Tag]) -> Crs {
        let citations = [geokeys::GT_CITATION, geokeys::PROJ_CITATION, geokeys::VERTICAL_CITATION];
        let citations = citations.map(|key| keys.get_ascii(key).unwrap_or(""));
        let epsg = code(keys, geokeys::PROJECTED_CRS_TYPE);
        let cited = citations.iter().find_map(|text| wkt::read(text.split_once(WKT_CITATION)?.1.split('|').next()?));
        let vertical = vertical(keys, cited.as_ref());
        if let Some(crs) = cited.filter(|_| epsg.is_none()) {
            return Crs { vertical, ..crs };
        }
        let registered = epsg.and_then(Projection::of_code);
        // GeoTIFF 1.1 leaves the unit out when the system's code implies it.
        let stated_m = unit_m(keys, geokeys::PROJ_LINEAR_UNITS).or(double(keys, &[LINEAR_UNIT_SIZE]));
        let unit_m = stated_m.or(registered.as_ref().map(|(_, size)| *size)).and_then(exact_m).unwrap_or(1.0);
        let datum = datum(keys);
        let kind = match (keys.get_short(geokeys::GT_MODEL_TYPE), registered) {
            (Some(MODEL_GEOGRAPHIC), _) => Kind::Degrees,
            (_, Some((projection, size))) => projection.in_unit(size, unit_m).map_or(Kind::Local, Kind::Projected),
            _ if stated_m.is_none() && code(keys, geokeys::PROJ_LINEAR_UNITS).is_some() => Kind::Unknown,
            _ if keys.get_short(geokeys::PROJ_COORD_TRANS) == Some(SOUTH_ORIENTED_MERCATOR) => Kind::Local,
            _ => match parameters(keys, datum.code(), unit_m) {
                Some(text) => Projection::spelled(&text).map_or(Kind::Unknown, |(it, _)| Kind::Projected(it)),
                None if stated_m.is_some() => Kind::Local,
                None if epsg.is_some() => Kind::Unknown,
                None => Kind::Unstated,
            },
        };
        Crs {
            tags: tags::horizontal(tags),
            epsg,
            unit_m,
            vertical,
            mentions_feet: citations.into_iter().any(names_feet),
            datum,
            own_shift: keys
                .get_double(TO_WGS_84)
                .and_then(|numbers| OwnShift::new(&figure(keys, datum.code()), numbers)),
            kind,
        }
    }
}

fn code(keys: &GeoKeyDirectory, key: u16) -> Option<u16> {
    keys.get_short(key).filter(|code| (1..USER_DEFINED).contains(code))
}

fn double(keys: &GeoKeyDirectory, among: &[u16]) -> Option<f64> {
    among.iter().find_map(|key| keys.get_double(*key)?.first().copied())
}

fn unit_m(keys: &GeoKeyDirectory, key: u16) -> Option<f64> {
    UNITS.iter().find(|(code, _)| keys.get_short(key) == Some(*code)).map(|(_, size)| *size)
}

fn datum(keys: &GeoKeyDirectory) -> Datum {
    let systems = [geokeys::PROJECTED_CRS_TYPE, geokeys::GEODETIC_CRS_TYPE].map(|key| code(keys, key));
    let has_own_meridian = double(keys, &[PRIME_MERIDIAN_LONGITUDE]).is_some_and(|longitude| longitude != 0.0);
    Datum { systems, stated: code(keys, geokeys::GEODETIC_DATUM).map(u32::from), has_own_meridian }
}

fn vertical(keys: &GeoKeyDirectory, cited: Option<&Crs>) -> Vertical {
    let registered =
        code(keys, geokeys::VERTICAL_CS_TYPE).and_then(|code| proj_core::lookup_vertical_epsg(code.into()));
    let name = registered.as_ref().map(|system| system.name()).or(keys.get_ascii(geokeys::VERTICAL_CITATION));
    let registered_m = registered.as_ref().and_then(|system| exact_m(system.linear_unit_to_meter()));
    let cited = cited.map_or(Vertical::default(), |crs| crs.vertical);
    Vertical {
        // Lidar in feet often has the code of the same datum in metres, and a unit that overrides it.
        unit_m: unit_m(keys, geokeys::VERTICAL_UNITS).or(registered_m).or(cited.unit_m),
        // Neither the keys nor the registry has the direction, but EPSG's names do.
        is_down: cited.is_down || name.is_some_and(|name| name.to_lowercase().contains("depth")),
        datum: name.and_then(VerticalDatum::named_in).or(cited.datum),
    }
}

/// The earth's figure, as PROJ spells it.
fn figure(keys: &GeoKeyDirectory, datum: Option<u32>) -> String {
    let base = datum.and_then(proj_core::lookup_datum_epsg);
    let base = base.map(|base| base.ellipsoid()).map(|shape| (shape.semi_major_axis(), shape.b()));
    let stated = double(keys, &[SEMI_MAJOR_AXIS]).map(|a| {
        let flattened =
            double(keys, &[INVERSE_FLATTENING]).filter(|inverse| *inverse != 0.0).map(|inverse| a - a / inverse);
        (a, flattened.or(double(keys, &[SEMI_MINOR_AXIS])).unwrap_or(a))
    });
    stated.or(base).map_or("+ellps=WGS84".to_owned(), |(a, b)| format!("+a={a} +b={b}"))
}

/// PROJ's parameters for a projection that the keys spell out. Those of a method that is not known are refused there.
fn parameters(keys: &GeoKeyDirectory, datum: Option<u32>, unit_m: f64) -> Option<String> {
    let mut text = format!("{} +to_meter={unit_m}", figure(keys, datum));
    let Some(method) = keys.get_short(geokeys::PROJ_COORD_TRANS) else {
        let code = code(keys, geokeys::PROJECTION)?;
        let zone = |(first, side): (u16, &str)| {
            Some(format!(
                "+proj=utm +zone={}{side} {text}",
                code.checked_sub(first).filter(|zone| (1..=60).contains(zone))?
            ))
        };
        return UTM_ZONES.into_iter().zip(["", " +south"]).find_map(zone);
    };
    let name = METHODS.iter().find(|(code, _)| *code == method).map_or("unknown", |(_, name)| name);
    // A polar stereographic projection has its latitude of true scale where others have that of their origin.
    if let Some(latitude) = double(keys, &[3081]).filter(|_| method == 15) {
        text += &format!(" +lat_0={} +lat_ts={latitude}", 90f64.copysign(latitude));
    }
    let size = |name| match name {
        "x_0" | "y_0" => unit_m,
        "k_0" | "alpha" | "gamma" => 1.0,
        _ if keys.get_short(geokeys::GEOG_ANGULAR_UNITS) == Some(GRAD) => 0.9,
        _ => 1.0,
    };
    for (name, among) in PARAMETERS {
        if let Some(value) = double(keys, among).filter(|_| !text.contains(&format!("+{name}="))) {
            text += &format!(" +{name}={}", value * size(name));
        }
    }
    Some(format!("+proj={name} {text}"))
}

/// A projected system made of some keys, with the tags that state it.
pub(super) fn of_keys(projected: impl IntoIterator<Item = (u16, GeoKeyValue)>) -> Crs {
    let keys = tags::directory(MODEL_PROJECTED, projected);
    Crs::from_keys(&keys, &tags::of_keys(&keys))
}

impl Crs {
    /// One that has only a vertical system, by its EPSG code.
    pub fn of_heights(code: u16) -> Crs {
        of_keys([(geokeys::VERTICAL_CS_TYPE, GeoKeyValue::Short(code))])
    }
}

pub(super) fn of_code(code: u16) -> Crs {
    match proj_core::lookup_epsg(code.into()).filter(|system| system.is_geographic()) {
        Some(_) => Crs {
            kind: Kind::Degrees,
            datum: Datum { systems: [Some(code), None], ..Datum::default() },
            ..Crs::default()
        },
        None => of_keys([(geokeys::PROJECTED_CRS_TYPE, GeoKeyValue::Short(code))]),
    }
}
