//! One line of a task-list file, and the rules that can be checked without looking at any other line.

use std::borrow::Cow;
use std::fmt;

use ledgerline::raw::MAX_TILE_BYTES;
use serde::Deserialize;
use serde::de::{DeserializeSeed, Deserializer, Error as _, MapAccess, Visitor};

use crate::mix::{self, Mix};

const NAME_BYTES_MAX: usize = 1 << 20;

/// A string that is copied only if it has escapes.
#[derive(Deserialize)]
pub(crate) struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// A whole number. Many tools write one as `4096.0` or `1e6`.
struct Whole(u64);

impl<'a> Deserialize<'a> for Whole {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        let number = serde_json::Number::deserialize(deserializer)?;
        // From here up, whoever wrote a float may have rounded it.
        let is_exact = |float: &f64| (0.0..(1_u64 << f64::MANTISSA_DIGITS) as f64).contains(float);
        let from_float = || number.as_f64().filter(|float| is_exact(float) && float.fract() == 0.0);
        let whole = number.as_u64().or_else(|| from_float().map(|float| float as u64));
        whole.map(Self).ok_or_else(|| D::Error::custom("not a whole number"))
    }
}

pub(crate) enum Line<'a> {
    Blank,
    Tile { name: Cow<'a, str>, bytes: u32, group: Option<u64>, seed: Option<u64> },
    Task { read: Vec<Text<'a>>, update: Vec<Text<'a>>, write: Vec<Text<'a>>, mix: Mix },
}

/// Parses a line, or says what is wrong with it.
pub(crate) fn parse(line: &[u8]) -> Result<Line<'_>, String> {
    let line = std::str::from_utf8(line).map_err(|_| "it is not UTF-8 text; save the file as UTF-8")?;
    if line.trim_start().is_empty() {
        return Ok(Line::Blank);
    }
    let mut fields = Fields::default();
    let mut json = serde_json::Deserializer::from_str(line);
    let parsed = (&mut fields).deserialize(&mut json).and_then(|()| json.end());
    parsed.map_err(|error| explain(&error, fields.reading))?;
    fields.into_line()
}

/// Quotes a user's text for a message. A name may be a megabyte long.
pub(crate) fn quoted(text: &str) -> String {
    format!("{:?}", shortened(text, 80))
}

fn shortened(text: &str, chars: usize) -> String {
    match text.char_indices().nth(chars) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text.into(),
    }
}

fn explain(error: &serde_json::Error, reading: Option<&Field>) -> String {
    // The JSON parser sees one line at a time, so its own line number would mislead.
    let text = error.to_string();
    let text = shortened(text.rsplit_once(" at line ").map_or(&text, |(text, _)| text), 300);
    match reading {
        _ if !error.is_data() => {
            format!("{text} at column {}; each line must be one whole JSON object", error.column())
        }
        Some(Field { name, wants, .. }) => format!("\"{name}\" must be {wants}"),
        None => text,
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Tile,
    Task,
}

struct Field {
    name: &'static str,
    of: Kind,
    wants: &'static str,
}

const NUMBER: &str =
    "a whole number from 0 to 18446744073709551615, with no quotes, and from 2^53 up with no point or exponent";
const NAMES: &str = "a list of tile names, such as [\"a\", \"b\"]";
const SIZE: &str = "a number with no quotes: a multiple of 8, from 8 to 1073741824 (1 GiB)";

static FIELDS: [Field; 11] = [
    Field { name: "task", of: Kind::Task, wants: "a kernel's name, such as \"mix\"" },
    Field { name: "read", of: Kind::Task, wants: NAMES },
    Field { name: "update", of: Kind::Task, wants: NAMES },
    Field { name: "write", of: Kind::Task, wants: NAMES },
    Field { name: "arg", of: Kind::Task, wants: NUMBER },
    Field { name: "work", of: Kind::Task, wants: NUMBER },
    Field { name: "sleep_us", of: Kind::Task, wants: NUMBER },
    Field { name: "tile", of: Kind::Tile, wants: "a name in quotes" },
    Field { name: "bytes", of: Kind::Tile, wants: SIZE },
    Field { name: "group", of: Kind::Tile, wants: NUMBER },
    Field { name: "seed", of: Kind::Tile, wants: NUMBER },
];

/// A line's fields. They are visited by hand, since a derived parser would let `null` and `[…]` through, and could
/// not say which field has the wrong type.
#[derive(Default)]
struct Fields<'a> {
    seen: [bool; FIELDS.len()],
    /// The field whose value is being parsed.
    reading: Option<&'static Field>,
    task: Option<Text<'a>>,
    read: Vec<Text<'a>>,
    update: Vec<Text<'a>>,
    write: Vec<Text<'a>>,
    mix: Mix,
    tile: Option<Text<'a>>,
    bytes: Option<u64>,
    group: Option<u64>,
    seed: Option<u64>,
}

impl<'a> Fields<'a> {
    fn into_line(self) -> Result<Line<'a>, String> {
        let foreign = |kind| FIELDS.iter().zip(self.seen).find(|(field, seen)| *seen && field.of != kind);
        match (self.tile, self.task) {
            (None, None) => Err("it has neither \"tile\" nor \"task\"; a line declares one of them".into()),
            (Some(_), Some(_)) => Err("it has both \"tile\" and \"task\"; give each its own line".into()),
            (Some(Text(name)), None) => {
                if let Some((field, _)) = foreign(Kind::Tile) {
                    return Err(format!("\"{}\" is a field of tasks, and this line declares a tile", field.name));
                }
                if name.is_empty() || name.len() > NAME_BYTES_MAX {
                    return Err(format!("a tile's name has from 1 byte to 1 MiB, and this one has {}", name.len()));
                }
                Ok(Line::Tile { bytes: tile_bytes(&name, self.bytes)?, name, group: self.group, seed: self.seed })
            }
            (None, Some(Text(kernel))) => {
                if let Some((field, _)) = foreign(Kind::Task) {
                    return Err(format!("\"{}\" is a field of tiles, and this line declares a task", field.name));
                }
                if kernel != mix::NAME {
                    return Err(format!("unknown kernel {}; the only one is \"{}\"", quoted(&kernel), mix::NAME));
                }
                if self.update.is_empty() && self.write.is_empty() {
                    return Err("the task has no output; it must \"update\" or \"write\" at least one tile".into());
                }
                Ok(Line::Task { read: self.read, update: self.update, write: self.write, mix: self.mix })
            }
        }
    }
}

fn tile_bytes(name: &str, bytes: Option<u64>) -> Result<u32, String> {
    match bytes {
        None => Err(format!("tile {} needs \"bytes\": {SIZE}", quoted(name))),
        Some(bytes) if bytes % 8 == 0 && (8..=MAX_TILE_BYTES as u64).contains(&bytes) => Ok(bytes as u32),
        Some(bytes) => Err(format!("tile {} has {bytes} bytes; \"bytes\" must be {SIZE}", quoted(name))),
    }
}

impl<'a> DeserializeSeed<'a> for &mut Fields<'a> {
    type Value = ();

    fn deserialize<D: Deserializer<'a>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'a> Visitor<'a> for &mut Fields<'a> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("one JSON object on each line")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut map: M) -> Result<(), M::Error> {
        while let Some(Text(key)) = map.next_key()? {
            let Some(index) = FIELDS.iter().position(|field| field.name == key) else {
                let known = FIELDS.each_ref().map(|field| field.name).join(", ");
                return Err(M::Error::custom(format!("unknown field {}; the fields are {known}", quoted(&key))));
            };
            if std::mem::replace(&mut self.seen[index], true) {
                return Err(M::Error::custom(format!("\"{key}\" is given twice")));
            }
            self.reading = Some(&FIELDS[index]);
            match &*key {
                "task" => self.task = Some(map.next_value()?),
                "read" => self.read = map.next_value()?,
                "update" => self.update = map.next_value()?,
                "write" => self.write = map.next_value()?,
                "arg" => self.mix.arg = map.next_value::<Whole>()?.0,
                "work" => self.mix.work = map.next_value::<Whole>()?.0,
                "sleep_us" => self.mix.sleep_us = map.next_value::<Whole>()?.0,
                "tile" => self.tile = Some(map.next_value()?),
                "bytes" => self.bytes = Some(map.next_value::<Whole>()?.0),
                "group" => self.group = Some(map.next_value::<Whole>()?.0),
                "seed" => self.seed = Some(map.next_value::<Whole>()?.0),
                _ => unreachable!("every field of the table has an arm"),
            }
            self.reading = None;
        }
        Ok(())
    }
}
