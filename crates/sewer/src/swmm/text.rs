//! The file's sections, rows and words.

use std::collections::HashMap;
use std::fmt::Display;
use std::ops::RangeInclusive;

use jiff::civil::Date;

use super::{Fault, Result};

/// No height is further from the datum, and nothing is deeper or wider. A scenario's levels have the same range.
const FURTHEST_M: f64 = 9000.0;
/// What surveys write for a height that they lack, with either sign.
const MARKERS: [f64; 6] = [9999.0, 9999.9, 9999.99, 9999.999, 32_767.0, 32_768.0];

/// One line that has words.
pub struct Row<'a> {
    pub line: usize,
    pub words: Vec<&'a str>,
}

/// Each heading as it is written, with its line and its rows. A title goes on until a line starts with a heading that `is_known`.
pub fn sections(text: &str, is_known: impl Fn(&str) -> bool) -> Result<Vec<(&str, usize, Vec<Row<'_>>)>> {
    let mut sections: Vec<(&str, usize, Vec<Row<'_>>)> = Vec::new();
    for (line, text) in (1..).zip(text.lines()) {
        let text = text.split(';').next().unwrap_or_default().trim_matches(is_blank);
        let is_title = sections.last().is_some_and(|(heading, ..)| heading.eq_ignore_ascii_case("TITLE"));
        let (opened, fault) =
            (text.strip_prefix('['), |what| Err(Fault { line, what: format!("`{text:.40}` {what}") }));
        match (opened.map(|rest| rest.split_once(']')), sections.last_mut()) {
            (Some(Some((heading, ""))), _) => sections.push((heading.trim(), line, Vec::new())),
            _ if text.is_empty() || is_title && !opened.is_some_and(|rest| is_known(rest.trim())) => {}
            (None, Some((.., rows))) => rows.push(Row { line, words: words(text) }),
            (Some(_), _) => {
                return fault("is no heading such as [JUNCTIONS], alone on its line. Put a `;` before any remark");
            }
            (None, None) => {
                return fault("is in no section. Put its heading above it, such as [OPTIONS], or [TITLE] for a remark");
            }
        }
    }
    Ok(sections)
}

/// Files that were joined have byte order marks inside, and old ones end with a control character.
fn is_blank(letter: char) -> bool {
    letter.is_whitespace() || matches!(letter, '\u{feff}' | '\u{1a}')
}

fn words(mut text: &str) -> Vec<&str> {
    let mut words = Vec::new();
    while !text.is_empty() {
        let (word, rest) = match text.strip_prefix('"') {
            Some(quoted) => quoted.split_once('"').unwrap_or((quoted, "")),
            None => text.split_once(is_blank).unwrap_or((text, "")),
        };
        words.push(word);
        text = rest.trim_start_matches(is_blank);
    }
    words
}

impl<'a> Row<'a> {
    /// What it is about.
    pub fn name(&self) -> &'a str {
        self.words[0]
    }

    pub fn fault<T>(&self, what: impl Display) -> Result<T> {
        Err(Fault { line: self.line, what: format!("{:?} {what}", self.name()) })
    }

    /// Refuses something that SWMM has.
    pub fn lacking<T>(&self, what: impl Display, fix: &str) -> Result<T> {
        self.fault(format_args!("has {what}, which would change the flow and is not implemented. {fix}"))
    }

    /// A word that may be left out, or stand empty.
    pub fn given(&self, at: usize) -> Option<&'a str> {
        self.words.get(at).copied().filter(|word| !["", "*"].contains(word))
    }

    pub fn word(&self, at: usize, what: &str) -> Result<&'a str> {
        self.given(at).map_or_else(|| self.fault(format_args!("lacks its {what}, in column {}", at + 1)), Ok)
    }

    pub fn number(&self, at: usize, what: &str) -> Result<f64> {
        let word = self.word(at, what)?;
        let fix = if word.contains(',') { ". Write decimals with a point, and thousands with nothing" } else { "" };
        let number = word.parse().ok().filter(|number: &f64| number.abs() < 1e12);
        number.map_or_else(|| self.fault(format_args!("has `{word}` for its {what}, which takes a number{fix}")), Ok)
    }

    /// A number times its unit, which must be in a range. It is 0 if it is left out and that is in the range.
    pub fn within(&self, at: usize, what: &str, unit: f64, range: RangeInclusive<f64>) -> Result<f64> {
        let number = if self.given(at).is_none() && range.contains(&0.0) { 0.0 } else { self.number(at, what)? };
        if range.contains(&(unit * number)) {
            return Ok(unit * number);
        }
        let [least, most] = [range.start(), range.end()].map(|end| (end / unit) as f32);
        self.fault(format_args!("has {number} for its {what}, which must be from {least} to {most}"))
    }

    /// A height on the datum or over a floor, in metres, given the file's unit.
    pub fn height_m(&self, at: usize, what: &str, m: f64) -> Result<f64> {
        match self.number(at, what)? {
            number if MARKERS.contains(&number.abs()) || number == -999.0 => {
                self.fault(format_args!("has {number} for its {what}, which marks a missing value. Fill it in"))
            }
            _ => self.within(at, what, m, -FURTHEST_M..=FURTHEST_M),
        }
    }

    /// Likewise the height or width of a cross-section.
    pub fn size_m(&self, at: usize, what: &str, m: f64) -> Result<f64> {
        self.positive(at, what).and(self.height_m(at, what, m)).and(self.within(at, what, m, 1e-4..=FURTHEST_M))
    }

    /// Refuses words beyond so many columns, which would be dropped.
    pub fn ends_after(&self, columns: usize) -> Result<()> {
        let fix = "Put a name that has spaces in quotes, and a `;` before any remark";
        match (columns..self.words.len()).find_map(|at| self.given(at)) {
            Some(word) => {
                self.fault(format_args!("has `{word}` after its last column, which is number {columns}. {fix}"))
            }
            None => Ok(()),
        }
    }

    /// A number that is not negative, and is `absent` if it is left out.
    pub fn amount(&self, at: usize, what: &str, absent: f64) -> Result<f64> {
        match self.given(at).map_or(Ok(absent), |_| self.number(at, what))? {
            number @ 0.0.. => Ok(number),
            number => self.fault(format_args!("has {number} for its {what}, which can't be negative")),
        }
    }

    pub fn positive(&self, at: usize, what: &str) -> Result<f64> {
        match self.number(at, what)? {
            number if number > 0.0 => Ok(number),
            number => self.fault(format_args!("has {number} for its {what}, which must be over 0")),
        }
    }

    /// The value of the keyword that a word is.
    pub fn choice<T: Copy>(&self, at: usize, what: &str, choices: &[(&str, T)]) -> Result<T> {
        let word = self.word(at, what)?;
        let found = choices.iter().find(|(keyword, _)| keyword.eq_ignore_ascii_case(word));
        let keywords = || Vec::from_iter(choices.iter().map(|choice| choice.0)).join(", ");
        found.map_or_else(
            || self.fault(format_args!("has `{word}` for its {what}, which takes one of {}", keywords())),
            |it| Ok(it.1),
        )
    }

    pub fn flag(&self, at: usize, what: &str, absent: bool) -> Result<bool> {
        self.given(at).map_or(Ok(absent), |_| self.choice(at, what, &[("YES", true), ("NO", false)]))
    }

    /// A day, with its month first as SWMM has it.
    pub fn date(&self, at: usize) -> Result<Date> {
        let word = self.word(at, "date")?;
        let date =
            ["%m/%d/%Y", "%b/%d/%Y"].iter().find_map(|format| Date::strptime(format, word.replace('-', "/")).ok());
        let date = date.filter(|date| date.year() >= 1000);
        date.map_or_else(
            || self.fault(format_args!("has `{word}` for a date. SWMM's are month/day/year, such as 12/31/2024")),
            Ok,
        )
    }

    /// The seconds of a time in decimal hours, or in hours, minutes and perhaps seconds.
    pub fn seconds(&self, at: usize) -> Result<f64> {
        let word = self.word(at, "time")?;
        let mut units = [3600.0, 60.0, 1.0].into_iter();
        let parts =
            word.split(':').map(|part| Some(part.parse::<f64>().ok().filter(|it| it.abs() < 1e9)? * units.next()?));
        let seconds = parts.sum::<Option<f64>>();
        seconds.map_or_else(
            || self.fault(format_args!("has `{word}` for a time, which takes hours such as 1.5 or 1:30")),
            Ok,
        )
    }
}

/// Things of one kind by their names, in which upper and lower case are alike.
#[derive(Default)]
pub struct Names(HashMap<String, usize>);

impl Names {
    pub fn get(&self, name: &str) -> Option<usize> {
        self.0.get(&name.to_ascii_uppercase()).copied()
    }

    /// The number of a row's name. A new one gets the next.
    pub fn number(&mut self, row: &Row<'_>) -> usize {
        let next = self.0.len();
        *self.0.entry(row.name().to_ascii_uppercase()).or_insert(next)
    }

    /// The number of the thing that a row refers to.
    pub fn find(&self, row: &Row<'_>, at: usize, kind: &str) -> Result<usize> {
        let name = row.word(at, kind)?;
        match self.get(name) {
            Some(number) => Ok(number),
            None if at == 0 => row.fault(format_args!("is no {kind} of this file")),
            None => row.fault(format_args!("names the {kind} {name:?}, which this file doesn't have")),
        }
    }
}
