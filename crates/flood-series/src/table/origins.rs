//! What elapsed times count from.
//!
//! The times' heading states an origin, and so does a remark as plain as `time in hours since …`. That is read, or is
//! the run's start, or is refused. Any other remark that may give one must give the start, or `time_unit` must say that
//! the times count from there.

use super::Fault;
use super::dates::{self, DAY_FORMATS, Start, Written};
use super::times::{TIME_UNITS, TimeColumn, Times};
use super::zones;
use crate::units::{self, NAMED_BY_NUMBER};
use crate::words::{is_among, words};

const ORIGIN_WORDS: [&str; 3] = ["since", "from", "after"];
/// Other words that may lead to an origin.
const LEADS: &str = "relative start starts starting starttime startdate origin reference";
/// All that a remark may say before the unit, if its origin is to be taken.
const BEFORE_A_UNIT: &str = "time times in is are unit units decimal elapsed given the";
/// Words before a date that leave its moment as it is.
const BEFORE_A_DATE: &str = "the start of run model simulation forecast storm event time date per to is at on midnight";
/// Words that begin a clause about the file itself, or about its end.
const OF_THE_FILE: &str =
    "end ends exported downloaded retrieved extracted created generated printed saved accessed updated";
/// What ends a clause, besides a comma.
const STOPS: [char; 6] = ['(', ')', '[', ']', '"', ';'];
/// Digits that would be a day of any other year are just a number.
const COMPACT_YEARS: std::ops::Range<i16> = 1900..2100;

/// Text that says what the times count from.
struct Statement<'a> {
    /// Seconds in the unit that it names.
    unit_s: Option<f64>,
    /// What follows `since` or the like.
    text: &'a str,
}

impl TimeColumn<'_> {
    /// The times of numbers that the file says are `hours since 2024-05-01` or the like, if the run has a `start`.
    pub(super) fn since_a_date(&self, numbers: &[f64], unit_s: Option<f64>) -> Result<Option<Times>, Fault> {
        let Some(start) = self.run.start else { return Ok(None) };
        let stated = headed(self.heading()).or_else(|| self.remarks.iter().find_map(|text| remarked(text)));
        let Some(Statement { unit_s: own_s, text }) = stated else {
            return self.check_remarks(start).map(|()| None);
        };
        let fault = |what: &str| Fault::new(self.sheet.line, format_args!("the times count from `{text:.60}`{what}"));
        let (readings, rest) = moment(text).unwrap_or_default();
        let mut readings = readings.into_iter();
        let Some(mut date) = readings.next().filter(|date| readings.all(|other| other.clock == date.clock)) else {
            let is_its_clock = dates::clock_s(clause(text)).is_some_and(|clock_s| start.is_at(clock_s));
            if is_start(text, start) || (is_its_clock && find_date(text).is_none()) {
                return Ok(None);
            }
            return Err(fault(
                ". Write that as in `hours since 2024-05-01 12:00 UTC`, or delete it if it is the run's start",
            ));
        };
        let Some(unit_s) = own_s.or(unit_s).filter(|used_s| unit_s.is_none_or(|given_s| given_s == *used_s)) else {
            return Err(
                self.doubt(format_args!("the times count from {}. Give their unit, one of {TIME_UNITS}", date.clock))
            );
        };
        if date.offset.is_none() {
            date.offset = self.offset_of_origin(start, date.clock, rest)?;
        }
        let origin_s = start.seconds_to(&date).map_err(|what| fault(&format!(": {what}")))?;
        let seconds = numbers.iter().map(|time| origin_s + time * unit_s).collect();
        Ok(Some(Times { seconds, unit_s: (origin_s == 0.0).then_some(unit_s) }))
    }

    /// Refuses a remark that may give an origin, unless `time_unit` says that the times count from the start.
    fn check_remarks(&self, start: Start) -> Result<(), Fault> {
        let is_doubtful = |text: &&&str| self.request.time_unit.is_none() && may_give_an_origin(text, start);
        let Some(text) = self.remarks.iter().find(is_doubtful) else { return Ok(()) };
        let what = format!("the times may count from a date, as the file says `{text:.120}`");
        let fix = "If so, put `hours since DATE` or the like in their heading. If they count from `start`, give their `time_unit`";
        Err(Fault::asking("time_unit", self.sheet.line, format_args!("{what}. {fix}")))
    }
}

/// The words before a word in some text, and what follows it.
fn parted<'a>(text: &'a str, word: &str) -> Option<(Vec<String>, &'a str)> {
    let at = text.to_ascii_lowercase().find(word)?;
    Some((words(&text[..at]), of_the_times(&text[at + word.len()..]).trim_matches([' ', '_'])))
}

/// A heading's origin. A date anywhere in it can be nothing else.
fn headed(heading: &str) -> Option<Statement<'_>> {
    let is_year = |(_, token): &(usize, &str)| token.len() == 4 && is_digits(token);
    let mut parts = ORIGIN_WORDS.into_iter().filter_map(|word| parted(heading, word));
    match parts.find(|(_, text)| tells_a_moment(text) || tokens(clause(text)).iter().any(is_year)) {
        Some((before, text)) => Some(Statement { unit_s: before.last().and_then(|unit| units::time_s(unit)), text }),
        None => find_date(heading).map(|_| Statement { unit_s: None, text: heading }),
    }
}

/// The origin of a remark that says nothing else before it.
fn remarked(remark: &str) -> Option<Statement<'_>> {
    let (mut before, text) = parted(remark, "since")?;
    let unit_s = units::time_s(&before.pop()?)?;
    let is_plain = before.iter().all(|word| is_among(word, BEFORE_A_UNIT));
    (is_plain && tells_a_moment(text)).then_some(Statement { unit_s: Some(unit_s), text })
}

/// Whether a remark speaks of time and of counting from a full date that is not the start, or labels one as a start.
pub(super) fn may_give_an_origin(remark: &str, start: Start) -> bool {
    let remark = remark.to_ascii_lowercase();
    let is_time = |word: &str| units::time_s(word).is_some() || is_among(word, "time times");
    // The ends of `m3/s` and `gauge's` are no units of time.
    let is_timed = remark.split(|c: char| !c.is_alphanumeric() && !"/'’".contains(c)).any(is_time)
        || words(&remark).iter().any(|word| is_among(word, "time times"));
    let leads_to_another = |(at, word): (usize, &str)| {
        let text = of_the_times(&remark[at + word.len()..]);
        let before = words(&remark[..at]);
        let subject = before.iter().rfind(|word| !is_among(word, "elapsed counted measured is are"));
        // In `hours from …` the date may come anywhere. In `data from …` a late one is about something else.
        let counts = word == "since" || subject.is_some_and(|word| is_time(word));
        let Some(between) = find_date(text).map(|at| words(&text[..at])) else { return false };
        // As in `Start: …` and `Reference date: …`, but not `Reference: …`.
        let is_a_label = is_among(word, LEADS)
            && between.iter().all(|word| is_among(word, BEFORE_A_DATE))
            && (word.starts_with("start") || between.iter().any(|word| is_among(word, "date time")));
        (is_a_label || is_timed && (counts || between.len() < 3)) && !is_start(text, start)
    };
    let is_lead = |(_, word): &(usize, &str)| ORIGIN_WORDS.contains(word) || is_among(word, LEADS);
    tokens(&remark).into_iter().filter(is_lead).any(leads_to_another)
}

/// Some text, up to any clause such as `; exported …`.
fn of_the_times(text: &str) -> &str {
    let is_of_the_file = |at: &usize| {
        let next = text[at + 1..].split_whitespace().next().unwrap_or_default();
        is_among(&next.trim_end_matches(':').to_lowercase(), OF_THE_FILE)
    };
    &text[..text.match_indices([',', ';', '.', '(']).map(|(at, _)| at).find(is_of_the_file).unwrap_or(text.len())]
}

fn clause(text: &str) -> &str {
    text.split(STOPS).next().unwrap_or_default().trim()
}

fn is_digits(token: &str) -> bool {
    token.bytes().all(|byte| byte.is_ascii_digit())
}

/// Runs of letters and runs of digits, each with its place. Stations' numbers and the `th of` in a date are left out.
fn tokens(text: &str) -> Vec<(usize, &str)> {
    let chars = Vec::from_iter(text.char_indices());
    let kind = |c: char| (c.is_alphabetic(), c.is_ascii_digit());
    let mut tokens: Vec<(usize, &str)> = Vec::new();
    for run in chars.chunk_by(|a, b| kind(a.1) == kind(b.1)).filter(|run| kind(run[0].1) != (false, false)) {
        let (at, (last_at, last)) = (run[0].0, run[run.len() - 1]);
        let token = &text[at..last_at + last.len_utf8()];
        let is_named = || tokens.last().is_some_and(|(_, word)| is_among(&word.to_lowercase(), NAMED_BY_NUMBER));
        if !(is_among(&token.to_lowercase(), "st nd rd th of") || (token.len() > 4 && is_digits(token) && is_named())) {
            tokens.push((at, token));
        }
    }
    tokens
}

/// Where the first day, month and year begin.
fn find_date(text: &str) -> Option<usize> {
    let tokens = tokens(text);
    let is_date = |tokens: &[(usize, &str)]| match *tokens {
        [(_, token), ..] if Written::read_compact(token).is_some_and(|it| COMPACT_YEARS.contains(&it.clock.year())) => {
            true
        }
        [(from, a), (_, b), (to, c), ..] => {
            // Three small numbers are a date only if they are joined like one.
            let is_joined = !text[from..to].contains([' ', ',']) || [a, b, c].iter().any(|part| part.len() > 2);
            is_joined && !text[from..to].contains(':') && dates::is_date(&[a, b, c].join("-"))
        }
        _ => false,
    };
    (0..tokens.len()).find(|&at| is_date(&tokens[at..])).map(|at| tokens[at].0)
}

/// Whether some text has a full date, or its first clause has any part of a moment but a year alone.
fn tells_a_moment(text: &str) -> bool {
    let is_month = |token: &str| !is_digits(token) && dates::is_date(&format!("1-{token}-2000"));
    let tokens = tokens(clause(text));
    let is_part =
        |[(_, a), (_, b)]: &[(usize, &str); 2]| (is_digits(a) && is_month(b)) || (is_month(a) && is_digits(b));
    let ends_in_a_year = |[(_, a), _, (_, c)]: &[(usize, &str); 3]| is_digits(a) && is_digits(c) && c.len() == 4;
    find_date(text).is_some()
        || has_digits_around(clause(text), b":/-")
        || tokens.array_windows().any(is_part)
        || tokens.array_windows().any(ends_in_a_year)
        || tokens.iter().any(|(_, token)| is_digits(token) && token.len() > 4)
}

fn has_digits_around(text: &str, signs: &[u8]) -> bool {
    text.as_bytes().array_windows().any(|[a, sign, b]| a.is_ascii_digit() && signs.contains(sign) && b.is_ascii_digit())
}

/// The ways to read the moment that some text begins with, and the text after it. There are none if that may still
/// give its time of day.
fn moment(text: &str) -> Option<(Vec<Written>, &str)> {
    let first = &text[..text.find(STOPS).unwrap_or(text.len())];
    let ends = [first.len()].into_iter().chain(first.rmatch_indices(',').map(|(at, _)| at));
    let read = |end: usize| {
        let written = text[..end].trim_end_matches([' ', '_', '.']).to_uppercase();
        let readings = Vec::from_iter(DAY_FORMATS.iter().filter_map(|format| Written::read(&written, format)));
        (!readings.is_empty()).then(|| (readings, text.split_at(end)))
    };
    let (readings, (written, rest)) = ends.into_iter().find_map(read)?;
    (written.contains(':') || !may_tell_the_hour(rest)).then_some((readings, rest))
}

/// Whether the text after a day may give its time of day.
fn may_tell_the_hour(rest: &str) -> bool {
    let is_hour = |(_, token): &(usize, &str)| is_digits(token) || is_among(&token.to_lowercase(), "at noon midday");
    let is_zoned = |[(_, a), (_, b)]: &[(usize, &str); 2]| is_digits(a) && is_among(&b.to_lowercase(), "utc gmt z");
    let tokens = tokens(rest);
    has_digits_around(rest, b":") || tokens.first().is_some_and(is_hour) || tokens.array_windows().any(is_zoned)
}

/// Whether the first date in some text is surely the start. It may begin a period, as in `2024-05-01 to 2024-05-02`.
fn is_start(text: &str, start: Start) -> bool {
    let Some((before, text)) = find_date(text).map(|at| text.split_at(at)) else { return false };
    let text = text.split(" to ").next().unwrap_or(text);
    let compact = || {
        let (digits, rest) = text.split_at(text.find(STOPS).unwrap_or(text.len()));
        let date = Written::read_compact(&digits.trim_end_matches(['.', ',']).replace(['T', 't', ' '], ""))?;
        (!may_tell_the_hour(rest)).then_some((vec![date], rest))
    };
    let (readings, rest) = moment(text).or_else(compact).unwrap_or_default();
    words(before).iter().all(|word| is_among(word, BEFORE_A_DATE) || units::time_s(word).is_some())
        && readings.iter().any(|date| start.seconds_to(date) == Ok(0.0))
        && !zones::may_follow(rest)
}
