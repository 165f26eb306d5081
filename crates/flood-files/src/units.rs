//! Units as people write them in headings, comments and the labels of rasters.

use crate::words::{is_among, words};

/// The international foot.
pub const FOOT_M: f64 = 0.3048;
/// The US survey foot.
pub const US_FOOT_M: f64 = 1200.0 / 3937.0;
const CUBIC_FOOT_M3: f64 = FOOT_M * FOOT_M * FOOT_M;
/// The most words in one unit, as in `cubic feet per 15 min`.
const UNIT_WORDS_MAX: usize = 5;
/// Areas, which a discharge may be divided by.
const AREAS: &str = "km km2 sq sqkm sqmi square ha hectare acre mi mi2 m2";
/// Words that scale a unit wherever they stand.
const FACTORS: &str = "k kilo mil mille milliers tsd tausend thousand thousands million millions hundred hundreds tens \
                       tenths hundredths log log10 ln mln millionen millones milhões milioni miljoen miljoner mrd \
                       billion billions lakh lakhs crore crores тыс млн duizend tusen migliaia";
/// Words that do so only beside it, since they are also names, as in `Mill Creek`.
const LEADING_FACTORS: &str = "mio mill mn mega bn lac tys tis miles";
/// Words after which a number is a name.
pub const NAMED_BY_NUMBER: &str = "gauge gage station site node section reach no km";

/// What a unit measures.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Dimension {
    /// As in m.
    Length,
    /// As in mm/h.
    Speed,
    /// As in m³.
    Volume,
    /// As in m³/s.
    Discharge,
    /// As in %.
    Share,
    /// As in knots. Only the wind has such speeds, so they are never taken for rain's.
    Wind,
    /// As in degrees.
    Bearing,
}

/// A unit of measurement.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Unit {
    /// What it measures.
    pub dimension: Dimension,
    /// Its size in metres and seconds.
    pub size: f64,
}

impl Unit {
    /// The metre.
    pub const M: Unit = Unit::length(1.0);
    /// A cubic metre a second.
    pub const M3_S: Unit = Unit { dimension: Dimension::Discharge, size: 1.0 };
    /// The whole.
    pub const SHARE: Unit = Unit { dimension: Dimension::Share, size: 1.0 };
    /// A hundredth.
    pub const PERCENT: Unit = Unit { dimension: Dimension::Share, size: 0.01 };
    /// A millimetre an hour.
    pub const MM_H: Unit = Unit { dimension: Dimension::Speed, size: 0.001 / 3600.0 };

    /// The unit that is so many metres long.
    pub const fn length(size: f64) -> Unit {
        Unit { dimension: Dimension::Length, size }
    }

    /// A unit that a scenario gives. It may start with a factor, as `1000 ft3/s` does.
    pub fn given(text: &str) -> Option<Unit> {
        match text.trim() {
            "share" => return Some(Unit::SHARE),
            "%" | "percent" => return Some(Unit::PERCENT),
            _ => {}
        }
        let (factor, rest) = split_factor(text).unwrap_or((1.0, text));
        let label = Label::read(rest);
        let unit = label.unit().filter(|_| label.words.is_empty())?;
        Some(Unit { size: factor * unit.size, ..unit })
    }

    /// A unit of the wind's speed or bearing.
    pub fn of_wind(text: &str) -> Option<Unit> {
        let size =
            match &*words(text).concat().replace("meter", "metre").replace("metres", "metre").replace("second", "s") {
                "deg" | "degs" | "degree" | "degrees" => {
                    return Some(Unit { dimension: Dimension::Bearing, size: 1.0 });
                }
                "ms" | "ms1" | "mps" | "mpers" | "msec" | "mpersec" | "metrepers" | "metres1" => 1.0,
                "kmh" | "kmh1" | "kph" | "kmperh" | "kmperhr" => 1.0 / 3.6,
                "kn" | "kt" | "kts" | "knot" | "knots" => 1852.0 / 3600.0,
                "mph" => 1609.344 / 3600.0,
                _ => return None,
            };
        Some(Unit { dimension: Dimension::Wind, size })
    }

    /// Whether the two are the same, taking all kinds of foot for one.
    pub fn agrees_with(self, other: Unit) -> bool {
        self.dimension == other.dimension && (self.size / other.size - 1.0).abs() < 1e-4
    }
}

/// The number that a unit starts with, and the rest.
pub fn split_factor(text: &str) -> Option<(f64, &str)> {
    let (factor, rest) = text.trim().split_once(' ')?;
    Some((factor.parse().ok().filter(|factor: &f64| factor.is_normal() && *factor > 0.0)?, rest))
}

/// A piece of text, parted into the units that it names and its other words.
#[derive(Debug, Default)]
pub struct Label {
    /// The units that it names.
    pub units: Vec<Unit>,
    /// Its other words.
    pub words: Vec<String>,
    /// A unit goes on in a way that is not understood, as in `cfs-days` or `mm/h*32`.
    is_compound: bool,
    /// A word scales its unit, as in `thousands` or `Mio. m3`.
    has_spelt_factor: bool,
}

impl Label {
    /// Finds the units in a text.
    pub fn read(text: &str) -> Label {
        let words = words(text);
        let (mut label, mut rest) = (Label::default(), &words[..]);
        while let [word, ..] = rest {
            let longest = (1..=rest.len().min(UNIT_WORDS_MAX)).rev().find_map(|count| {
                // `in` is inches only where it can't be the preposition.
                let is_preposition = word == "in" && count == 1 && rest.len() > 1;
                unit(&rest[..count].concat()).filter(|_| !is_preposition).map(|unit| (unit, count))
            });
            match longest {
                Some((unit, count)) => {
                    label.units.push(unit);
                    label.is_compound |= rest.get(count).is_some_and(|next| continues_a_unit(next));
                    label.has_spelt_factor |= ends_in_a_factor(text, &words[..words.len() - rest.len()])
                        || matches!(&rest[count..], [last] if is_among(last, LEADING_FACTORS));
                }
                None => label.words.extend(split_datum(word, &mut label.units)),
            }
            rest = &rest[longest.map_or(1, |(_, count)| count)..];
        }
        label.has_spelt_factor |= label.has(FACTORS);
        label.units.dedup_by(|a, b| a.agrees_with(*b));
        label
    }

    /// Likewise, for a heading of the wind.
    pub fn of_wind(text: &str) -> Label {
        let mut words = words(text);
        let mut spans = (1..=3).rev().flat_map(|count| (count..=words.len()).map(move |end| end - count..end));
        let Some((unit, span)) = spans.find_map(|span| Some((Unit::of_wind(&words[span.clone()].join(" "))?, span)))
        else {
            return Label::read(text);
        };
        words.drain(span);
        let mut label = Label::read(&words.join(" "));
        label.units.push(unit);
        label
    }

    /// Its unit, if it names exactly one and nothing multiplies or divides that.
    pub fn unit(&self) -> Option<Unit> {
        let is_whole = !self.is_compound && !self.has_factor() && !self.has("per");
        self.units.first().copied().filter(|_| self.units.len() == 1 && is_whole)
    }

    /// Whether it has any of some words, which are parted by spaces.
    pub fn has(&self, list: &str) -> bool {
        self.words.iter().any(|word| is_among(word, list))
    }

    /// Whether it says something like `x1000` or `thousands`. `Gauge 10` and `100 yr` don't.
    pub fn has_factor(&self) -> bool {
        let word = |at: usize| self.words.get(at).map_or("", String::as_str);
        let is_factor = |at: usize| {
            let digits = word(at).replace('.', "");
            let digits = digits.trim_start_matches('x').trim_end_matches(['s', 'x']);
            let is_round =
                !digits.is_empty() && digits != "1" && digits.trim_start_matches('1').bytes().all(|b| b == b'0');
            let is_power = digits.split_once('e').is_some_and(|(a, b)| match a {
                "" => b.parse::<u8>().is_ok(),
                _ => is_among(a, "1 10") && b.bytes().all(|b| b.is_ascii_digit()),
            });
            let is_a_name = is_among(word(at.wrapping_sub(1)), NAMED_BY_NUMBER)
                || is_among(word(at + 1), "y yr yrs year years ari");
            let is_fraction = word(at).trim_start_matches('x').starts_with("0.");
            (is_round && !digits.starts_with("11") || is_power || is_fraction) && !is_a_name
        };
        self.has_spelt_factor || (0..self.words.len()).any(is_factor)
    }
}

/// Whether the first words of a text end in one of [`LEADING_FACTORS`]. Before a bracket or a comma that is a name,
/// unless it follows `in` or has the point of an abbreviation.
fn ends_in_a_factor(text: &str, first: &[String]) -> bool {
    let Some(last) = first.iter().rposition(|word| !is_among(word, "of de di")) else { return false };
    let is_after_it = |(at, _)| (last + 1..=first.len()).contains(&words(&text[..at]).len());
    let is_no_name = || {
        first[..last].last().is_some_and(|word| word == "in")
            || text.to_lowercase().contains(&format!("{}.", first[last]))
    };
    is_among(&first[last], LEADING_FACTORS) && (is_no_name() || !text.match_indices(['(', '[', ',']).any(is_after_it))
}

/// Whether a word that follows a unit multiplies or divides it.
fn continues_a_unit(word: &str) -> bool {
    let is_times = word.strip_prefix('x').is_some_and(|rest| rest.chars().all(|c| c.is_ascii_digit() || c == '.'));
    is_times || time_s(word).is_some() || is_among(word, AREAS)
}

/// Takes the metre off a word such as `mAOD`, which leaves its datum.
fn split_datum(word: &str, units: &mut Vec<Unit>) -> Option<String> {
    const DATUMS: &str = "aod od odn asl amsl msl ahd nap ngf nn nhn ünn üm asd ald bdat cd acd";
    let datum = word.strip_prefix('m').filter(|datum| is_among(datum, DATUMS));
    units.extend(datum.map(|_| Unit::M));
    Some(datum.unwrap_or(word).to_owned())
}

/// The unit that is spelled so, with its spaces and punctuation left out.
fn unit(spelling: &str) -> Option<Unit> {
    let discharge = |size| Some(Unit { dimension: Dimension::Discharge, size });
    match spelling {
        "cms" | "cumec" | "cumecs" => discharge(1.0),
        "cfs" | "cusec" | "cusecs" => discharge(CUBIC_FOOT_M3),
        "kcfs" => discharge(1000.0 * CUBIC_FOOT_M3),
        "lps" => discharge(0.001),
        // A flood is not measured in millilitres a day.
        "mld" | "mlperd" | "mlday" | "mlperday" => discharge(1000.0 / 86_400.0),
        "ms" | "md" | "ind" | "ins" | "inday" => None,
        _ => amount(spelling).or_else(|| spelling.char_indices().find_map(|(at, _)| rate(spelling.split_at(at)))),
    }
}

fn rate((top, bottom): (&str, &str)) -> Option<Unit> {
    let amount = amount(top)?;
    let period_s = match bottom.strip_prefix("per") {
        Some(period) => {
            let (count, name) = period.split_at(period.find(|c: char| !c.is_ascii_digit() && c != '.')?);
            time_s(name)? * if count.is_empty() { 1.0 } else { count.parse().ok().filter(|count| *count > 0.0)? }
        }
        None => time_s(bottom.strip_suffix('1').unwrap_or(bottom))?,
    };
    let dimension = if amount.dimension == Dimension::Length { Dimension::Speed } else { Dimension::Discharge };
    Some(Unit { dimension, size: amount.size / period_s })
}

fn amount(spelling: &str) -> Option<Unit> {
    let volume = |size| Some(Unit { dimension: Dimension::Volume, size });
    let cubed = spelling.strip_suffix('3').or(spelling.strip_prefix("cubic")).or(spelling.strip_prefix("cu"));
    match spelling {
        "l" | "litre" | "litres" | "liter" | "liters" => volume(0.001),
        "megalitre" | "megalitres" | "megaliters" => volume(1000.0),
        "acft" | "acreft" | "acrefeet" | "acrefoot" => volume(43_560.0 * CUBIC_FOOT_M3),
        // `Mm3` is a million cubic metres to some, so only the metre and the foot are cubed.
        _ => match cubed.and_then(length_m) {
            Some(side) if side == 1.0 || side == FOOT_M => volume(side * side * side),
            _ => length_m(spelling).map(Unit::length),
        },
    }
}

/// The metres in a unit of length, if this is one.
pub fn length_m(spelling: &str) -> Option<f64> {
    let spelling = spelling.replace(['è', 'é'], "e").replace("meter", "metre").replace("metres", "metre");
    Some(match &*spelling.replace("feet", "ft").replace("foot", "ft") {
        "m" | "metre" | "metros" => 1.0,
        "dm" | "decimetre" => 0.1,
        "cm" | "centimetre" | "zentimetre" => 0.01,
        "mm" | "millimetre" | "kgm2" | "kgperm2" | "lperm2" => 0.001,
        "ft" | "intlft" | "ftintl" | "internationalft" => FOOT_M,
        "usft" | "ftus" | "ussurveyft" | "surveyft" => US_FOOT_M,
        "in" | "inch" | "inches" => 0.0254,
        "fathom" | "fathoms" => 6.0 * FOOT_M,
        _ => return None,
    })
}

/// Seconds in a unit of time.
pub fn time_s(word: &str) -> Option<f64> {
    match word {
        "s" | "sec" | "secs" | "second" | "seconds" | "sekunde" | "sekunden" | "secondes" | "segundos" => Some(1.0),
        "min" | "mins" | "minute" | "minutes" | "minuten" | "minutos" => Some(60.0),
        "h" | "hr" | "hrs" | "hour" | "hours" | "stunden" | "heures" | "horas" => Some(3600.0),
        "d" | "day" | "days" | "tage" | "jours" => Some(86_400.0),
        _ => None,
    }
}
