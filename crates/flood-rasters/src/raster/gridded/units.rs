//! The unit of gridded rain. It may be that of an amount or of a rate, so no part of it may be passed over.

use crate::units::{Dimension, Unit, length_m, time_s};

/// As in UDUNITS.
const YEAR_S: f64 = 365.242_198_781 * 86_400.0;
/// Brackets are read by recursion.
const BYTES_MAX: usize = 200;
/// Words that only say what is measured.
const OF_WATER: [&str; 22] = [
    "of liquid water equivalent",
    "of water equivalent",
    "liquid water equivalent",
    "water equivalent",
    "of water",
    "of precipitation",
    "of rainfall",
    "of rain",
    "precipitation",
    "precip",
    "rainfall",
    "rain",
    "liquid",
    "water",
    "accumulated",
    "w.e.",
    "h2o",
    "total",
    "mean",
    "average",
    "surface",
    "instantaneous",
];
/// Words that say whether it is a rate. The unit must agree.
const OF_A_DIMENSION: [(&str, Dimension); 6] = [
    ("rate", Dimension::Speed),
    ("intensity", Dimension::Speed),
    ("flux", Dimension::Speed),
    ("amount", Dimension::Length),
    ("depth", Dimension::Length),
    ("accumulation", Dimension::Length),
];

/// A length or a speed, as a scenario or as UDUNITS spells it.
pub fn rain_unit(text: &str) -> Option<Unit> {
    let text = text.to_lowercase().replace('[', "(").replace(']', ")");
    let words = OF_WATER.into_iter().chain(OF_A_DIMENSION.map(|(word, _)| word));
    let bare = words.fold(text.clone(), |text, words| text.replace(words, "")).replace("()", "");
    let bare = bare.trim_matches([' ', ',', ':', '_']);
    // `in` is a preposition only if it can't be inches.
    let unit = spelled(bare).or_else(|| spelled(bare.strip_prefix("in ")?))?;
    OF_A_DIMENSION.iter().all(|(word, dimension)| !text.contains(word) || unit.dimension == *dimension).then_some(unit)
}

fn spelled(text: &str) -> Option<Unit> {
    let of_powers = || {
        let signs = [("**", "^"), ("⁻", "-"), ("−", "-"), ("¹", "1"), ("²", "2"), ("³", "3"), (" per ", "/")];
        let plain = signs.iter().fold(text.to_owned(), |text, (sign, plain)| text.replace(sign, plain));
        let mut rest = Some(&*plain).filter(|it| it.len() <= BYTES_MAX)?;
        match product(&mut rest).filter(|it| rest.is_empty() && it.size.is_normal())? {
            Term { size, powers: [1, 0] } => Some(Unit::length(size)),
            Term { size, powers: [1, -1] } => Some(Unit { dimension: Dimension::Speed, size }),
            _ => None,
        }
    };
    Unit::given(text).filter(|it| matches!(it.dimension, Dimension::Length | Dimension::Speed)).or_else(of_powers)
}

#[derive(Clone, Copy)]
struct Term {
    size: f64,
    /// Of the metre and of the second.
    powers: [i32; 2],
}

impl Term {
    const ONE: Term = Term { size: 1.0, powers: [0; 2] };

    fn times(self, other: Term, power: i32) -> Term {
        let powers = [0, 1].map(|at| self.powers[at].saturating_add(other.powers[at].saturating_mul(power)));
        Term { size: self.size * libm::pow(other.size, power.into()), powers }
    }
}

/// Takes terms off some text, up to its end or a closing bracket.
fn product(rest: &mut &str) -> Option<Term> {
    let mut whole = number(rest).unwrap_or(Term::ONE);
    loop {
        take(rest, |c| " .*·".contains(c));
        if rest.is_empty() || rest.starts_with(')') {
            return Some(whole);
        }
        // No other number may stand among the terms: `mm 3h-1` is 3 mm/h to UDUNITS, and a ninth of that to its writer.
        whole = match rest.strip_prefix('/') {
            Some(divisor) => {
                *rest = divisor;
                whole.times(number(rest).unwrap_or(Term::ONE), -1).times(power(rest)?, -1)
            }
            None => whole.times(power(rest)?, 1),
        };
    }
}

fn number(rest: &mut &str) -> Option<Term> {
    *rest = rest.trim_start();
    let digits = take(&mut { *rest }, |c| c.is_ascii_digit() || ".e-".contains(c));
    let size = digits.parse().ok().filter(|size| *size > 0.0)?;
    *rest = rest[digits.len()..].trim_start();
    Some(Term { size, ..Term::ONE })
}

/// Takes a name or a bracket off some text, with its exponent.
fn power(rest: &mut &str) -> Option<Term> {
    let base = match rest.strip_prefix('(') {
        Some(mut within) => {
            let base = product(&mut within)?;
            *rest = within.strip_prefix(')')?;
            base
        }
        None => named(take(rest, char::is_alphabetic))?,
    };
    match take(rest, |c| c.is_ascii_digit() || "^+-".contains(c)) {
        "" => Some(base),
        exponent => Some(Term::ONE.times(base, exponent.trim_start_matches('^').parse().ok()?)),
    }
}

/// A mass is that of water, and so a volume.
fn named(name: &str) -> Option<Term> {
    let (size, powers) = match name {
        "kg" | "kilogram" | "kilograms" | "l" | "liter" | "liters" | "litre" | "litres" => (1e-3, [3, 0]),
        "g" | "gram" | "grams" => (1e-6, [3, 0]),
        "um" | "µm" | "μm" => (1e-6, [1, 0]),
        "week" | "weeks" => (7.0 * 86_400.0, [0, 1]),
        "yr" | "year" | "years" => (YEAR_S, [0, 1]),
        _ => length_m(name).map(|size| (size, [1, 0])).or(time_s(name).map(|size| (size, [0, 1])))?,
    };
    Some(Term { size, powers })
}

fn take<'a>(rest: &mut &'a str, is_wanted: impl Fn(char) -> bool) -> &'a str {
    let taken;
    (taken, *rest) = rest.split_at(rest.find(|c| !is_wanted(c)).unwrap_or(rest.len()));
    taken
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_unit_is_read_whole_or_not_at_all() {
        for (plain, spellings) in [
            ("mm/s", &["kg s-1 m-2", "kg m**-2 s**-1", "kg/(m^2 s)", "kg/s/m2", "s-1.mm", "kg m⁻² s⁻¹"][..]),
            ("mm/5min", &["mm (5 min)-1", "mm/(300 s)", "kg m-2 (5min)^-1", "12 mm h-1"]),
            ("mm", &["m-2 kg", "1e-3 m", "0.1cm", "mm H2O", "millimeters", "mm (water equivalent)"]),
            (
                "mm/h",
                &["rainfall rate (mm/h)", "Precipitation intensity [mm h-1]", "rain rate in mm/h", "rain_rate, mm/h"],
            ),
            ("in/h", &["rain rate in h-1", "rain in in/h"]),
            ("m", &["m of water equivalent", "m3 m-2"]),
        ] {
            for text in spellings {
                assert!(rain_unit(text).expect(text).agrees_with(Unit::given(plain).unwrap()), "{text}");
            }
        }
        for text in [
            "",
            "rain rate (mm)",
            "hourly rain (mm)",
            "snow depth (cm)",
            "log rain rate (mm/h)",
            "1",
            "mm 3h-1",
            "mm month-1",
            "mm timestep-1",
            "mm-1",
            "m2",
            "kg",
            "m s-2",
            "mm6 m-3",
            "mm/0h",
        ] {
            assert_eq!(rain_unit(text), None, "{text}");
        }
    }
}
