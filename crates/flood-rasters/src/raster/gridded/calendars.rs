//! The calendars of section 4.4 of the conventions whose dates are real ones.

use jiff::civil::Date;
use serde::Deserialize;

/// The months that began after a leap second, with their years. No more are planned.
#[rustfmt::skip]
const AFTER_LEAPS: [(i16, i8); 27] = [
    (1972, 7), (1973, 1), (1974, 1), (1975, 1), (1976, 1), (1977, 1), (1978, 1), (1979, 1), (1980, 1), (1981, 7), (1982, 7),
    (1983, 7), (1985, 7), (1988, 1), (1990, 1), (1991, 1), (1992, 7), (1993, 7), (1994, 7), (1996, 1), (1997, 7), (1999, 1),
    (2006, 1), (2009, 1), (2012, 7), (2015, 7), (2017, 1),
];
/// By so much atomic time was ahead of UTC before the first of those.
const TAI_AHEAD_S: f64 = 10.0;

/// How a file names its days and counts its seconds.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Calendar {
    /// Julian before 15 October 1582, and Gregorian from then on.
    #[serde(alias = "gregorian")]
    Standard,
    /// The Gregorian calendar, also before 1582.
    ProlepticGregorian,
    /// A leap year every four years.
    Julian,
    /// Its counts include leap seconds.
    Utc,
    /// Atomic time, which has none.
    Tai,
}

impl Calendar {
    /// The one that a file's attribute names.
    pub fn named(name: &str) -> Option<Calendar> {
        toml::Value::from(if name.is_empty() { "standard" } else { name }).try_into().ok()
    }

    /// Seconds from 1970 to the midnight that begins one of its days.
    pub fn midnight_s(self, date: Date) -> f64 {
        let is_julian = self == Calendar::Julian || (self == Calendar::Standard && date < Date::constant(1582, 10, 15));
        let centuries = (i32::from(date.year()) - i32::from(date.month() < 3)).div_euclid(100);
        let lag_days = if is_julian { centuries - centuries.div_euclid(4) - 2 } else { 0 };
        date.duration_since(Date::constant(1970, 1, 1)).as_secs_f64() + 86_400.0 * f64::from(lag_days)
    }

    /// The Unix time of so many seconds after an origin, which is on its own clock.
    pub fn unix_s(self, origin_s: f64, elapsed_s: f64) -> f64 {
        let leaps_s = || AFTER_LEAPS.into_iter().map(|(year, month)| self.midnight_s(Date::constant(year, month, 1)));
        let counted_s = match self {
            Calendar::Utc => origin_s + elapsed_s + leaps_s().filter(|leap_s| *leap_s <= origin_s).count() as f64,
            Calendar::Tai => origin_s + elapsed_s - TAI_AHEAD_S,
            _ => return origin_s + elapsed_s,
        };
        leaps_s().fold(counted_s, |time_s, leap_s| if time_s > leap_s { time_s - 1.0 } else { time_s })
    }
}
