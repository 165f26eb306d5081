//! What a heading names, and in what unit.
//!
//! The unit comes from the scenario, or from a heading that is understood whole: every word of it is listed here, or is a unit.

use super::sheet::Sheet;
use super::{Request, dates};
use crate::datums::LAND_DATUMS;
use crate::markers::without_noise;
use crate::units::{self, Dimension, Label, Unit};
use crate::words::{FOOT_MARKS, INCH_MARKS, is_among, words};

/// What a series measures, and how its column may be headed. Lists of words are parted by spaces.
pub struct Quantity {
    /// The key in the scenario, which is also the best heading.
    pub key: &'static str,
    /// The unit that the key has.
    pub unit: Unit,
    /// The least and the greatest value that can be meant.
    pub range: [f64; 2],
    /// How far below 0 rounding may leave a value that is meant as 0.
    pub noise: f64,
    /// Some of its units, for messages.
    pub units: &'static str,
    pub(super) names: &'static str,
}

/// The discharge of an inflow.
pub const DISCHARGE: Quantity = Quantity {
    key: "m3_s",
    unit: Unit::M3_S,
    range: [0.0, 1e8],
    noise: 1e-6,
    units: r#""m3/s", "ft3/s", "l/s" or "Ml/d""#,
    names: "q flow flows flowrate inflow discharge streamflow abfluss durchfluss débit debit caudal",
};
/// The height of a water surface.
pub const LEVEL: Quantity = Quantity {
    key: "level_m",
    unit: Unit::M,
    range: [-9000.0, 9000.0],
    noise: 0.0,
    units: r#""m", "cm" or "ft""#,
    names: "level levels waterlevel h wl wse wsel ws stage tide elevation elev wasserstand",
};
/// The levels that were observed at a gauge.
pub const OBSERVED_LEVEL: Quantity = Quantity { key: "observed", ..LEVEL };
/// The discharges that were observed at a section, which may run either way.
pub const OBSERVED_DISCHARGE: Quantity = Quantity { key: "observed", range: [-1e8, 1e8], noise: 0.0, ..DISCHARGE };
/// The stage at a sewer's outfall.
pub const SEWER_STAGE: Quantity = Quantity { key: "stage", ..LEVEL };
/// What flows into a sewer's node, or is drawn from it.
pub const SEWER_INFLOW: Quantity = Quantity { key: "inflow", ..OBSERVED_DISCHARGE };
/// The rate of rain.
pub const RAIN: Quantity = Quantity {
    key: "rain_mm_h",
    unit: Unit::MM_H,
    range: [0.0, 100_000.0],
    noise: 0.01,
    units: r#""mm/h", "in/h", "mm/day" or, for totals, "mm""#,
    names: "rain rainfall precip precipitation prcp pr p intensity depth niederschlag cumulative cum accumulated",
};
/// How far a gate is open.
pub const OPENING: Quantity = Quantity {
    key: "opening",
    unit: Unit::SHARE,
    range: [0.0, 1.0],
    noise: 1e-6,
    units: r#""share" or "%""#,
    names: "opening open gate share fraction percent pct",
};
/// The speed of the wind.
pub const WIND_SPEED: Quantity = Quantity {
    key: "speed_m_s",
    unit: Unit { dimension: Dimension::Wind, size: 1.0 },
    range: [0.0, 120.0],
    noise: 1e-6,
    units: r#""m/s", "km/h", "knots" or "mph""#,
    names: "wind speed windspeed wspd",
};
/// Where it comes from.
pub const BEARING: Quantity = Quantity {
    key: "from_deg",
    unit: Unit { dimension: Dimension::Bearing, size: 1.0 },
    range: [0.0, 360.0],
    noise: 1e-6,
    units: r#""deg""#,
    names: "wind from direction dir wdir",
};

/// Words that may stand beside a quantity's name without changing what it is.
const NEUTRAL: &str = "value values in of water river sea total surface rate mean instantaneous \
                       observed obs measured predicted forecast verified preliminary modelled modeled simulated sim";
pub(super) const RUNNING: &str = "cumulative cum accumulated";
pub(super) const TIME_WORDS: &str = "time t times elapsed zeit temps tiempo";
const TIME_FILLERS: &str = "in since from start of the run model simulation per";
pub(super) const DATE_WORDS: &str = "date datetime timestamp datum fecha unix epoch";
/// Those of them that never head a count of seconds.
pub(super) const DAY_WORDS: &str = "date datetime datum fecha";
/// What gauges record besides the quantities of a scenario.
const OTHER_MEASURES: &str = "temperature temp velocity speed height conductivity turbidity pressure voltage battery";

/// What a heading of elapsed time says: seconds in its unit, if it names one. Nothing, for any other heading.
pub(super) fn elapsed(heading: &str) -> Option<Option<f64>> {
    let words = words(heading);
    let rest: Vec<_> =
        words.iter().filter(|word| !is_among(word, TIME_WORDS) && !is_among(word, TIME_FILLERS)).collect();
    match rest[..] {
        [] => words.iter().any(|word| is_among(word, TIME_WORDS)).then_some(None),
        [unit] => units::time_s(unit.strip_prefix("time").unwrap_or(unit)).map(Some),
        _ => None,
    }
}

/// Whether a heading is that of times, given a cell below it.
pub(super) fn names_time(heading: &str, cell: &str) -> bool {
    match &words(heading)[..] {
        _ if elapsed(heading).is_some() => true,
        [first, second, ..] if first == "time" => !is_among(second, "series zone step"),
        // No date is as short as the elapsed times below a title such as `Date, by hand`.
        [first, ..] => is_among(first, DATE_WORDS) && (cell.len() >= 5 || first == "timestamp"),
        [] => false,
    }
}

/// Whether a heading is only `Hour`, `Day` or the like, which may count from midnight or from the first of the month.
pub(super) fn may_be_part_of_a_date(heading: &str) -> bool {
    is_among(&words(heading).concat(), "day hour hr minute")
}

/// Whether a heading names something that is measured, or a unit of that.
pub(super) fn names_a_measure(heading: &str) -> bool {
    let label = Label::read(heading);
    // `h` is also the hour.
    let is_name = |word: &String| {
        word != "h"
            && [DISCHARGE.names, LEVEL.names, RAIN.names, OTHER_MEASURES].iter().any(|names| is_among(word, names))
    };
    !label.units.is_empty() || label.words.iter().any(is_name)
}

/// Whether a heading names something that is measured, and not this quantity.
pub(super) fn names_another(heading: &str, quantity: &Quantity) -> bool {
    let label = quantity.label(heading);
    (names_a_measure(heading) || label.words == ["h"])
        && !label.has(quantity.names)
        && !label.units.iter().any(|unit| quantity.takes(*unit))
}

impl Quantity {
    /// Whether it is only compared with the results, and so may have gaps and missing values.
    pub fn is_observed(&self) -> bool {
        self.key == OBSERVED_LEVEL.key
    }

    /// A value, or 0 if only rounding has left it below that.
    pub fn without_noise(&self, value: f64) -> f64 {
        without_noise(value, self.noise)
    }

    fn is_of_wind(&self) -> bool {
        matches!(self.unit.dimension, Dimension::Wind | Dimension::Bearing)
    }

    pub(super) fn label(&self, heading: &str) -> Label {
        if self.is_of_wind() {
            return Label::of_wind(heading);
        }
        if self.unit == Unit::SHARE {
            let mut label = Label::read(heading);
            let is_share = label.has("share fraction");
            label.units.extend(label.has("percent pct").then_some(Unit::PERCENT).or(is_share.then_some(Unit::SHARE)));
            return label;
        }
        // The USGS heads a discharge with its parameter code among other codes, as in `69928_00060_00003`.
        let parts = || heading.split(['_', ' ']);
        if !parts().any(|part| part == "00060") {
            return Label::read(heading);
        }
        let is_code = |at: usize, part: &str| {
            (at == 0 && part == "X")
                || ((at == 0 || part.starts_with("000")) && part.bytes().all(|byte| byte.is_ascii_digit()))
        };
        let rest = Vec::from_iter(parts().enumerate().filter(|(at, part)| !is_code(*at, part)).map(|(_, part)| part));
        let mut label = Label::read(&format!("discharge {}", rest.join(" ")));
        // The code stands for cubic feet, unless the heading says otherwise.
        if label.units.is_empty() && DISCHARGE.understands(&label) {
            label.units.extend(Unit::given("cfs"));
        }
        label
    }

    /// Whether this is [`RAIN`].
    pub fn is_rain(&self) -> bool {
        self.unit.dimension == Dimension::Speed
    }

    pub(super) fn takes(&self, unit: Unit) -> bool {
        unit.dimension == self.unit.dimension || (self.is_rain() && unit.dimension == Dimension::Length)
    }

    /// Whether a heading has nothing but this quantity's names, and perhaps one of its units.
    pub(super) fn understands(&self, label: &Label) -> bool {
        let may_be_inches = label.has("in") && label.units.is_empty() && self.takes(Unit::M);
        let datums = if self.unit == Unit::M { LAND_DATUMS } else { NEUTRAL };
        label.words.iter().all(|word| [self.names, NEUTRAL, datums].iter().any(|list| is_among(word, list)))
            && !may_be_inches
            && label.units.len() <= 1
            && label.units.iter().all(|unit| self.takes(*unit))
    }

    /// A column's unit, if one is stated, or why it is not certain. `remarks` are the file's other text.
    pub(super) fn unit_of(
        &self,
        sheet: &Sheet,
        column: usize,
        remarks: &[&str],
        request: &Request,
    ) -> Result<Option<Unit>, String> {
        let is_units = |other: &usize| is_among(&words(&sheet.headings[*other]).concat(), "unit units unitname uom");
        let in_rows = sheet.columns().find(is_units).map_or("", |units| sheet.sample(units));
        let heading = format!("{} {in_rows}", sheet.headings[column]);
        let label = self.label(&heading);
        let (name, choices) = (sheet.list([column]), self.units);
        let Some(text) = &request.unit else {
            // A scenario that names the column vouches for the heading's other words, but not for those of a unit.
            let is_named = request.column.is_some() && (in_rows.is_empty() || Unit::given(in_rows).is_some());
            return match label.unit().filter(|unit| self.takes(*unit) && (is_named || self.understands(&label))) {
                Some(unit) => match remarks.iter().find(|text| contradicts(text, unit)) {
                    Some(text) => {
                        Err(format!("the file says `{text:.80}`. Give the unit, with any factor, as in \"1000 m3/s\""))
                    }
                    None => Ok(Some(unit)),
                },
                None if self.understands(&label) && is_bare(&label, &heading) => Ok(None),
                None => Err(format!("can't tell the unit of the column {name}. Give one such as {choices}")),
            };
        };
        let (factor, rest) = units::split_factor(text).unwrap_or((1.0, text));
        let of_wind = || Unit::of_wind(rest).map(|unit| Unit { size: factor * unit.size, ..unit });
        let given = if self.is_of_wind() { of_wind() } else { Unit::given(text) };
        match (given.filter(|unit| self.takes(*unit)), label.unit()) {
            (None, _) => Err(format!("{text:.40?} is no unit of `{}`. Give one such as {choices}", self.key)),
            (Some(_), _) if label.has_factor() && !label.units.is_empty() && units::split_factor(text).is_none() => {
                Err(format!("the heading {name} has a factor. Start the unit with one, as in \"1000 m3/s\" or \"1 m\""))
            }
            (Some(given), Some(stated)) if !given.agrees_with(stated) && units::split_factor(text).is_none() => {
                Err(format!("the unit {text:.40?} is not the one in the heading {name}. Correct one of them"))
            }
            (given, _) => Ok(given),
        }
    }

    /// Why a column that names no unit can't be taken to be in the key's, if there is a reason.
    pub(super) fn doubt_of_unit(
        &self,
        sheet: &Sheet,
        column: usize,
        other: Option<&str>,
        times_s: &[f64],
    ) -> Option<String> {
        let label = self.label(&sheet.headings[column]);
        let is_hourly = times_s.array_windows().all(|[a, b]| b - a == 3600.0);
        let why = if let Some(text) = other {
            format!("the file says `{text:.80}`")
        } else if label.has(RUNNING) {
            "it holds totals".to_owned()
        } else if self.is_rain() && !label.words.is_empty() && !label.has("rate intensity") && !is_hourly {
            "it may hold rates or totals".to_owned()
        } else {
            return None;
        };
        Some(format!("the column {} names no unit, and {why}. Give one such as {}", sheet.list([column]), self.units))
    }
}

/// Whether a heading has no sign of a unit or a factor, so that it may be in its key's unit.
fn is_bare(label: &Label, heading: &str) -> bool {
    // A mark at the very beginning opens a quotation.
    let first_mark = heading.find(|c| FOOT_MARKS.contains(&c) || INCH_MARKS.contains(&c));
    label.units.is_empty() && !label.has_factor() && first_mark.is_none_or(|at| at == 0)
}

/// Whether a remark names another unit of the same kind, or a factor. A round number alone, as in `Route 100`, is none.
fn contradicts(remark: &str, unit: Unit) -> bool {
    // Nor is the `00` of a time of day, or the `10` of a date.
    let is_a_moment = |part: &str| dates::is_date(part) || (part.len() >= 5 && dates::clock_s(part).is_some());
    let parts = remark.split(' ').filter(|part| !is_a_moment(part.trim_matches([',', ';', '.', '(', ')'])));
    let remark = Label::read(&Vec::from_iter(parts).join(" "));
    let is_beside_a_unit = remark.units.iter().any(|other| other.dimension == unit.dimension);
    remark.units.iter().any(|other| other.dimension == unit.dimension && !other.agrees_with(unit))
        || remark.has("thousands millions hundreds tenths hundredths 1000s x10 x100 x1000 multiplier multiplied scaled")
        || (remark.has_factor() && (is_beside_a_unit || remark.has("x multiply divided factor scale unit units")))
}
