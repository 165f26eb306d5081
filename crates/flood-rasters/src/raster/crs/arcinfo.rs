//! ArcInfo's older `.prj`, a list of keywords, which ArcGIS still writes beside an ASCII grid.

use geotiff_core::geokeys::{self, GeoKeyValue};

use super::keys::{self, LINEAR_UNIT_SIZE, UNITS, UTM_ZONES};
use super::system::{Crs, Kind, Vertical, exact_m};
use super::tags::USER_DEFINED;
use crate::units::{US_FOOT_M, Unit};

/// Each datum's geographic system, and the code that its northern UTM zones count from, with the last of them.
#[rustfmt::skip]
const DATUMS: [(&str, u16, u16, u16); 9] = [
    ("WGS84", 4326, 32_600, 60), ("NAD83", 4269, 26_900, 23), ("NAD27", 4267, 26_700, 22), ("WGS72", 4322, 32_200, 60),
    ("EUR", 4230, 0, 0), ("ED50", 4230, 0, 0), ("ETRS89", 4258, 0, 0), ("GDA94", 4283, 0, 0), ("OGB_M", 4277, 0, 0),
];
/// Each projection's method, and the keys of its parameters in their order. The last two are in metres.
const METHODS: [(&str, u16, &[u16]); 3] = [
    ("TRANSVERSE", 1, &[3092, 3080, 3081, 3082, 3083]),
    ("LAMBERT", 8, &[3078, 3079, 3084, 3085, 3086, 3087]),
    ("ALBERS", 11, &[3078, 3079, 3080, 3081, 3082, 3083]),
];
const BRITISH_NATIONAL_GRID: u16 = 27_700;

/// A file's lines, in capitals and without their comments.
struct Keywords<'a>(Vec<&'a str>);

pub(super) fn read(upper: &str) -> Crs {
    let file = Keywords(upper.lines().map(|line| line.split("/*").next().unwrap_or_default().trim()).collect());
    let unit_m = file.unit_m("UNITS").unwrap_or(1.0);
    let plain = |kind| Crs { kind, unit_m, ..Crs::default() };
    let crs = match file.get("PROJECTION") {
        "GEOGRAPHIC" => Crs { kind: Kind::Degrees, ..Crs::default() },
        _ if file.unit_m("UNITS").is_none() && !["", "NO", "UNKNOWN"].contains(&file.get("UNITS")) => {
            plain(Kind::Unknown)
        }
        "" | "UNKNOWN" => plain(if file.unit_m("UNITS").is_some() { Kind::Local } else { Kind::Unstated }),
        "GREATBRITAIN_GRID" if unit_m == 1.0 => keys::of_code(BRITISH_NATIONAL_GRID),
        _ => file.projected(unit_m).unwrap_or_else(|| plain(Kind::Foreign)),
    };
    Crs { vertical: Vertical { unit_m: file.unit_m("ZUNITS"), ..Vertical::default() }, ..crs }
}

impl Keywords<'_> {
    fn get(&self, keyword: &str) -> &str {
        let value = |line: &&'_ str| line.split_once(char::is_whitespace).is_some_and(|(word, _)| word == keyword);
        self.0.iter().find(|line| value(line)).map_or("", |line| line[keyword.len()..].trim())
    }

    /// A number in place of a unit's name is how many there are to the metre.
    fn unit_m(&self, keyword: &str) -> Option<f64> {
        match self.get(keyword) {
            "FEET" | "FOOT" => Some(US_FOOT_M),
            "KILOMETERS" | "KM" => Some(1000.0),
            other => exact_m(other.parse().map(f64::recip).ok().or(Unit::given(other).map(|unit| unit.size))?),
        }
    }

    /// Angles are written as degrees, minutes and seconds.
    fn parameters(&self) -> Option<Vec<f64>> {
        let number = |line: &&str| {
            let parts = line.split_whitespace().zip([1.0, 60.0, 3600.0]);
            let size = parts.map(|(part, per)| Some(part.parse::<f64>().ok()?.abs() / per)).sum::<Option<f64>>()?;
            Some(if line.starts_with('-') { -size } else { size })
        };
        self.0
            .iter()
            .skip_while(|line| **line != "PARAMETERS")
            .skip(1)
            .filter(|line| !line.is_empty())
            .map(number)
            .collect()
    }

    fn projected(&self, unit_m: f64) -> Option<Crs> {
        let named = [self.get("DATUM"), self.get("SPHEROID")];
        let datum = DATUMS.into_iter().find(|(name, ..)| named.contains(name));
        // Any other would be lost, and the maps would be on WGS 84. That has the shape of GRS 80.
        if datum.is_none() && !(named[0].is_empty() && ["", "GRS80", "GRS1980"].contains(&named[1])) {
            return None;
        }
        let short = |key, code| (key, GeoKeyValue::Short(code));
        let double = |key, value| (key, GeoKeyValue::Double(vec![value]));
        let unit = UNITS.iter().find(|(_, size)| *size == unit_m).map_or(USER_DEFINED, |(code, _)| *code);
        let mut keys = vec![short(geokeys::PROJECTED_CRS_TYPE, USER_DEFINED), short(geokeys::PROJ_LINEAR_UNITS, unit)];
        keys.extend((unit == USER_DEFINED).then(|| double(LINEAR_UNIT_SIZE, unit_m)));
        keys.extend(datum.map(|(_, system, ..)| short(geokeys::GEODETIC_CRS_TYPE, system)));
        let [x_shift, y_shift] = ["XSHIFT", "YSHIFT"].map(|key| self.get(key).parse().unwrap_or(0.0));
        match self.get("PROJECTION") {
            "UTM" if x_shift == 0.0 && [0.0, 1e7].contains(&y_shift) => {
                let signed = self.get("ZONE").parse::<i16>().ok()?;
                let zone = Some(signed.unsigned_abs()).filter(|zone| (1..=60).contains(zone))?;
                let is_south = signed < 0 || y_shift != 0.0;
                match datum.filter(|&(.., last)| zone <= last && !is_south && unit_m == 1.0) {
                    Some((_, _, first, _)) => return Some(keys::of_code(first + zone)),
                    None => keys.push(short(geokeys::PROJECTION, UTM_ZONES[usize::from(is_south)] + zone)),
                }
            }
            // EPSG numbers the zones as FIPS does, and those of 1983 thirty higher.
            "STATEPLANE" | "STATE_PLANE" => {
                let zone = self.get("FIPSZONE").parse::<u16>().ok().filter(|zone| *zone < 5500)?;
                keys.push(short(geokeys::PROJECTION, 10_000 + zone + if named[0] == "NAD27" { 0 } else { 30 }));
            }
            name => {
                let (_, method, order) = METHODS.into_iter().find(|(known, ..)| *known == name)?;
                let mut values = self.parameters().filter(|values| values.len() == order.len())?;
                values.iter_mut().rev().take(2).for_each(|metres| *metres /= unit_m);
                keys.extend([short(geokeys::PROJECTION, USER_DEFINED), short(geokeys::PROJ_COORD_TRANS, method)]);
                keys.extend(order.iter().zip(values).map(|(key, value)| double(*key, value)));
            }
        }
        Some(keys::of_keys(keys))
    }
}
