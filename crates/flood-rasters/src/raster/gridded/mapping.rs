//! A variable's coordinate system, from its `grid_mapping`, by appendix F of the conventions.

use super::axes::{Coordinates, is_on_globe};
use super::dataset::{Dataset, Variable};
use crate::raster::Crs;

/// PROJ's name for each projection.
const PROJECTIONS: [(&str, &str); 10] = [
    ("albers_conical_equal_area", "aea"),
    ("azimuthal_equidistant", "aeqd"),
    ("lambert_azimuthal_equal_area", "laea"),
    ("lambert_conformal_conic", "lcc"),
    ("lambert_cylindrical_equal_area", "cea"),
    ("mercator", "merc"),
    ("polar_stereographic", "stere"),
    ("sinusoidal", "sinu"),
    ("stereographic", "stere"),
    ("transverse_mercator", "tmerc"),
];
/// PROJ's name for each parameter.
const PARAMETERS: [(&str, &str); 6] = [
    ("longitude_of_central_meridian", "lon_0"),
    ("longitude_of_projection_origin", "lon_0"),
    ("straight_vertical_longitude_from_pole", "lon_0"),
    ("latitude_of_projection_origin", "lat_0"),
    ("scale_factor_at_central_meridian", "k_0"),
    ("scale_factor_at_projection_origin", "k_0"),
];
/// Attributes in which writers put a whole system.
const TEXTS: [&str; 7] = ["crs_wkt", "spatial_ref", "esri_pe_string", "epsg_code", "proj:wkt2", "proj:code", "crs"];
const PROJ_TEXTS: [&str; 6] = ["proj4", "proj4_params", "proj4string", "proj4text", "proj_params", "crs"];
/// The attribute in which GDAL's Zarr has a system, in several forms.
const OF_GDAL: &str = "_CRS";

pub(super) enum Mapping {
    /// The file names none.
    Unstated,
    /// Longitude and latitude.
    Globe(Crs),
    /// The same about another pole: its longitude and latitude, and the longitude that the true one has there.
    Rotated([f64; 3]),
    Projected(Crs),
    /// A projection that doesn't say which figure of the earth it has. It is given that of WGS 84.
    Vague(Crs),
    Unknown,
}

impl Mapping {
    /// `unit_m` is the unit of the variable's x and y.
    pub fn of(dataset: &Dataset, variable: &Variable, unit_m: f64) -> Mapping {
        match self::variable(dataset, variable) {
            Some(mapping) => Mapping::stated(mapping, unit_m),
            // GDAL and ArcGIS may put the system on the variable itself.
            None => match Mapping::stated(variable, unit_m) {
                Mapping::Unknown
                    if variable.text("grid_mapping").is_empty() && !variable.attributes.contains_key(OF_GDAL) =>
                {
                    Mapping::Unstated
                }
                own => own,
            },
        }
    }

    fn stated(mapping: &Variable, unit_m: f64) -> Mapping {
        let name = mapping.text("grid_mapping_name");
        let pole = mapping.number("grid_north_pole_longitude").zip(mapping.number("grid_north_pole_latitude"));
        if let Some((lon, lat)) = pole {
            return Mapping::Rotated([lon, lat, mapping.number("north_pole_grid_longitude").unwrap_or(0.0)]);
        }
        let of_gdal = mapping.attributes.get(OF_GDAL).and_then(|forms| forms["wkt"].as_str());
        let texts = TEXTS
            .iter()
            .map(|name| mapping.text(name))
            .chain(of_gdal)
            .filter(|text| !text.contains("DERIVINGCONVERSION"));
        let systems = Vec::from_iter(texts.filter_map(|text| Crs::from_text(text).ok()).filter(Crs::is_stated));
        let figure = figure(mapping);
        let shift = Vec::from_iter(mapping.numbers("towgs84").iter().map(f64::to_string)).join(",");
        let shift = if shift.is_empty() { shift } else { format!(" +towgs84={shift}") };
        let earth = format!("{}{shift}", figure.as_deref().unwrap_or("+ellps=WGS84"));
        let on_datum = |crs: Crs| crs.on_datum_named(mapping.text("horizontal_datum_name"));
        let spelled = PROJ_TEXTS.iter().find_map(|name| spelled(mapping.text(name))).map(on_datum);
        let (in_degrees, spelled) = (spelled.clone().filter(Crs::is_in_degrees), spelled.filter(Crs::is_projected));
        match systems.first() {
            Some(crs) if crs.is_in_degrees() => return Mapping::Globe(crs.clone()),
            first if name == "latitude_longitude" || (name.is_empty() && first.is_none() && in_degrees.is_some()) => {
                let crs = in_degrees.or_else(|| Crs::from_proj(&format!("+proj=longlat {earth}")).map(on_datum));
                return crs.filter(|_| is_at_greenwich(mapping)).map_or(Mapping::Unknown, Mapping::Globe);
            }
            _ => {}
        }
        let of_parameters =
            parameters(mapping, unit_m).and_then(|text| Crs::from_proj(&format!("{text} {earth}"))).map(on_datum);
        match (systems.iter().find(|crs| crs.is_projected()).cloned().or(spelled), of_parameters) {
            (Some(crs), _) => Mapping::Projected(crs),
            (None, Some(crs)) if figure.is_some() => Mapping::Projected(crs),
            (None, Some(crs)) => Mapping::Vague(crs),
            // It may still be the terrain's own.
            (None, None) => systems.into_iter().next().map_or(Mapping::Unknown, Mapping::Vague),
        }
    }
}

/// The variable whose attributes are another's mapping.
pub(super) fn variable<'a>(dataset: &'a Dataset, of: &Variable) -> Option<&'a Variable> {
    // The long form is `crs: x y other: lat lon`.
    let name = of.text("grid_mapping").split(':').next().unwrap_or_default().trim();
    let is_one = |it: &&Variable| ["grid_mapping_name"].iter().chain(&TEXTS[..2]).any(|name| !it.text(name).is_empty());
    // Programs drop the attribute more often than the variable.
    let named = dataset.find(name).or_else(|| dataset.variables.iter().find(is_one));
    // Others give the system to the whole file, or to a variable that has nothing else.
    let states_one = |it: &Variable| !matches!(Mapping::stated(it, 1.0), Mapping::Unknown);
    let is_in_degrees = || Coordinates::of(dataset, of).and_then(|it| it.axes).is_none_or(|[x, _]| is_on_globe(x, 0));
    let has_own =
        || !name.is_empty() || states_one(of) || Coordinates::of(dataset, of).is_some_and(|it| it.swath.is_some());
    let bare = || dataset.variables.iter().find(|it| it.shape.iter().all(|size| *size == 1) && states_one(it));
    named.or_else(|| bare().filter(|_| !has_own() && !is_in_degrees()))
}

/// A projection in PROJ's own words. Radar services give the earth's size in kilometres there, to get x and y in those.
fn spelled(text: &str) -> Option<Crs> {
    let radius =
        text.split(' ').find_map(|word| word.strip_prefix("+a=").or(word.strip_prefix("+R="))?.parse::<f64>().ok());
    let mut crs = Crs::from_proj(text)?;
    crs.unit_m *= if radius.is_some_and(|radius| radius < 1e4) { 1000.0 } else { 1.0 };
    Some(crs)
}

/// The projection, as PROJ spells it.
fn parameters(mapping: &Variable, unit_m: f64) -> Option<String> {
    if let Some(zone) = mapping.number("utm_zone_number") {
        let is_south = zone < 0.0 || mapping.number("false_northing").is_some_and(|northing| northing > 0.0);
        return Some(format!("+proj=utm +zone={}{}", zone.abs(), if is_south { " +south" } else { "" }));
    }
    let (_, projection) = PROJECTIONS.into_iter().find(|(name, _)| *name == mapping.text("grid_mapping_name"))?;
    let mut numbers =
        Vec::from_iter(PARAMETERS.into_iter().filter_map(|(name, key)| Some((key, mapping.number(name)?))));
    match (projection, &mapping.numbers("standard_parallel")[..]) {
        ("aea" | "lcc", [first, rest @ ..]) => {
            numbers.extend([("lat_1", *first), ("lat_2", *rest.first().unwrap_or(first))])
        }
        (_, [parallel, ..]) => numbers.push(("lat_ts", *parallel)),
        (_, []) => {}
    }
    // With one parallel, pyproj leaves out the origin that follows from it.
    match (projection, &mapping.numbers("standard_parallel")[..], mapping.number("latitude_of_projection_origin")) {
        ("lcc", [parallel], None) => numbers.push(("lat_0", *parallel)),
        ("stere", [parallel], None) => numbers.push(("lat_0", 90f64.copysign(*parallel))),
        _ => {}
    }
    for (name, key) in [("false_easting", "x_0"), ("false_northing", "y_0")] {
        numbers.push((key, mapping.number(name).unwrap_or(0.0) * unit_m));
    }
    let words = numbers.iter().map(|(key, number)| format!(" +{key}={number}"));
    is_at_greenwich(mapping).then(|| format!("+proj={projection}{}", String::from_iter(words)))
}

pub(super) fn is_at_greenwich(mapping: &Variable) -> bool {
    mapping.number("longitude_of_prime_meridian").unwrap_or(0.0) == 0.0
}

/// The earth's figure, as PROJ spells it.
fn figure(mapping: &Variable) -> Option<String> {
    let major = mapping.number("earth_radius").or(mapping.number("semi_major_axis"))?;
    // Some writers give kilometres.
    let in_m = |length: f64| if length < 1e4 { 1000.0 * length } else { length };
    let flattened = mapping.number("inverse_flattening").filter(|it| *it > 0.0).map(|it| major * (1.0 - 1.0 / it));
    Some(format!("+a={} +b={}", in_m(major), in_m(flattened.or(mapping.number("semi_minor_axis")).unwrap_or(major))))
}

/// A place's longitude and latitude about another pole.
pub(super) fn rotated([pole_lon, pole_lat, turn]: [f64; 3], (lon, lat): (f64, f64)) -> (f64, f64) {
    let [(sin_p, cos_p), (sin_lat, cos_lat), (sin_d, cos_d)] =
        [pole_lat, lat, lon - pole_lon].map(|it| it.to_radians().sin_cos());
    let east = (-cos_lat * sin_d).atan2(sin_lat * cos_p - cos_lat * sin_p * cos_d);
    (east.to_degrees() + turn, (sin_lat * sin_p + cos_lat * cos_p * cos_d).asin().to_degrees())
}
