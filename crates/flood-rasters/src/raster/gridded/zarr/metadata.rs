//! What the JSON of a Zarr array says, in either version, with xarray's names for its dimensions.

use base64::Engine;
use serde_json::{Map, Value};

use super::codecs::{Codec, Index, Kind};
use crate::raster::gridded::cache::CHUNK_BYTES_MAX;
use crate::raster::gridded::dataset::{Number, Variable};

/// The most chunks in a shard.
const SHARD_CHUNKS_MAX: usize = 1 << 22;

/// How an array is stored.
pub(super) struct Array {
    pub kind: Kind,
    /// The stored number of a chunk that was never written.
    pub fill: f64,
    /// The shape of what one file holds: a chunk, or a shard of them.
    pub file: Vec<usize>,
    pub chunk: Vec<usize>,
    /// How far apart a chunk's numbers are along each dimension.
    pub strides: Vec<usize>,
    pub codecs: Vec<Codec>,
    /// Only a shard has one.
    pub index: Option<Index>,
    /// A file's name starts with `c`.
    has_prefix: bool,
    separator: char,
}

impl Array {
    pub fn chunk_bytes(&self) -> usize {
        self.chunk.iter().fold(self.kind.size, |bytes, size| bytes.saturating_mul(*size))
    }

    /// The name of the file at a place.
    pub fn key(&self, place: &[usize]) -> String {
        let parts = Vec::from_iter(
            self.has_prefix.then(|| "c".to_owned()).into_iter().chain(place.iter().map(usize::to_string)),
        );
        if parts.is_empty() { "0".to_owned() } else { parts.join(&self.separator.to_string()) }
    }

    /// Sets the strides, from the dimensions in the order in which they are stored, if the whole makes sense.
    fn in_order(mut self, order: &[usize], rank: usize) -> Result<Array, String> {
        let fits = |(file, chunk): (&usize, &usize)| *chunk > 0 && *file > 0 && file.is_multiple_of(*chunk);
        let is_an_order = order.len() == rank && (0..rank).all(|axis| order.contains(&axis));
        if [self.file.len(), self.chunk.len()] != [rank; 2]
            || !self.file.iter().zip(&self.chunk).all(fits)
            || !is_an_order
        {
            return Err("chunks that don't fit its shape".to_owned());
        }
        let count =
            self.file.iter().zip(&self.chunk).fold(1usize, |count, (file, chunk)| count.saturating_mul(file / chunk));
        if self.chunk_bytes() > CHUNK_BYTES_MAX || count > SHARD_CHUNKS_MAX {
            return Err(format!("chunks of over {} MiB, or shards of over {SHARD_CHUNKS_MAX}", CHUNK_BYTES_MAX >> 20));
        }
        self.strides = vec![0; rank];
        order.iter().rev().fold(1, |stride, &axis| {
            self.strides[axis] = stride;
            stride * self.chunk[axis]
        });
        Ok(self)
    }
}

/// JSON as Python writes it, which may have a bare `NaN` or `Infinity`. Those become the text `NaN`.
pub(super) fn parse(text: &str) -> serde_json::Result<Value> {
    let (mut plain, mut rest) = (String::new(), text);
    while let Some(at) = rest.find('"') {
        let mut is_escaped = false;
        let ends = |c: char| {
            !std::mem::replace(&mut is_escaped, false)
                && (c == '"' || {
                    is_escaped = c == '\\';
                    false
                })
        };
        let end = rest[at + 1..].find(ends).map_or(rest.len(), |len| at + len + 2);
        plain += &without_specials(&rest[..at]);
        plain += &rest[at..end];
        rest = &rest[end..];
    }
    serde_json::from_str(&(plain + &without_specials(rest)))
}

fn without_specials(text: &str) -> String {
    text.replace("-Infinity", "NaN").replace("Infinity", "NaN").replace("NaN", "\"NaN\"")
}

fn sizes(json: &Value) -> Option<Vec<usize>> {
    json.as_array()?.iter().map(|size| size.as_u64().filter(|size| *size < 1 << 40).map(|size| size as usize)).collect()
}

fn variable(name: &str, shape: Vec<usize>, names: &Value, attributes: &Value, kind: Option<Kind>) -> Variable {
    let name_of = |axis: usize| names[axis].as_str().map_or_else(|| format!("{name} {axis}"), str::to_owned);
    Variable {
        name: name.to_owned(),
        dimensions: (0..shape.len()).map(name_of).collect(),
        shape,
        number: kind.map(|kind| kind.number),
        attributes: attributes.as_object().cloned().unwrap_or_else(Map::new),
        default_fill: None,
    }
}

/// The array that a `.zarray` and its `.zattrs` describe.
pub(super) fn of_version_2(name: &str, json: &Value, attributes: &Value) -> Option<(Variable, Result<Array, String>)> {
    let dtype = json["dtype"].as_str().unwrap_or_default();
    let (dtype, time_unit) = dtype.trim_end_matches(']').split_once('[').unwrap_or((dtype, ""));
    let size = dtype.get(2..).and_then(|size| size.parse().ok());
    let kind =
        dtype.chars().nth(1).zip(size).and_then(|(letter, size)| Kind::new(letter, size, dtype.starts_with('>')));
    let mut variable = variable(name, sizes(&json["shape"])?, &attributes["_ARRAY_DIMENSIONS"], attributes, kind);
    if dtype.contains('M') {
        variable.attributes.insert("units".to_owned(), format!("{time_unit} since 1970-01-01").into());
    }
    let fill = json["fill_value"].as_f64();
    // xarray keeps a variable's `_FillValue` there. But 0 is what the library puts there unasked, and is a value if it means 0.
    let is_offset = variable.number("add_offset").is_some_and(|offset| offset != 0.0);
    variable.default_fill = fill.filter(|fill| *fill != 0.0 || is_offset);
    let array = || {
        let steps =
            json["filters"].as_array().into_iter().flatten().chain(json.get("compressor")).filter(|it| !it.is_null());
        // Rounding has left nothing to undo.
        let steps = steps.filter(|step| step["id"] != "bitround");
        let codecs = steps.map(|step| Codec::named(step["id"].as_str().unwrap_or_default(), step));
        let (chunk, rank) = (sizes(&json["chunks"]).unwrap_or_default(), variable.shape.len());
        let array = Array {
            kind: kind.ok_or("a type of number")?,
            // With no fill value, the library leaves out the chunks that are all 0.
            fill: fill.unwrap_or(if json["fill_value"].is_null() { 0.0 } else { f64::NAN }),
            file: chunk.clone(),
            chunk,
            strides: Vec::new(),
            codecs: codecs.collect::<Result<_, _>>()?,
            index: None,
            has_prefix: false,
            separator: if json["dimension_separator"] == "/" { '/' } else { '.' },
        };
        let order = (0..rank).map(|axis| if json["order"] == "F" { rank - 1 - axis } else { axis });
        array.in_order(&Vec::from_iter(order), rank)
    };
    let array = array();
    Some((variable, array))
}

/// The array that a `zarr.json` describes, unless that is a group.
pub(super) fn of_version_3(name: &str, json: &Value) -> Option<(Variable, Result<Array, String>)> {
    let data_type = json["data_type"].as_str().unwrap_or_default();
    let bits = data_type.trim_start_matches(char::is_alphabetic).parse::<usize>().ok();
    let kind = data_type.chars().next().zip(bits).and_then(|(letter, bits)| Kind::new(letter, bits / 8, false));
    let mut variable = variable(name, sizes(&json["shape"])?, &json["dimension_names"], &json["attributes"], kind);
    // xarray writes a float's `_FillValue` as the base 64 of its eight bytes.
    let bytes = base64::prelude::BASE64_STANDARD.decode(variable.text("_FillValue")).ok();
    if let Some(Ok(bytes)) = bytes.map(<[u8; 8]>::try_from).filter(|_| variable.number == Some(Number::Float)) {
        variable.attributes.insert("_FillValue".to_owned(), f64::from_le_bytes(bytes).into());
    }
    let array =
        kind.ok_or_else(|| "a type of number".to_owned()).and_then(|kind| array(json, kind, variable.shape.len()));
    Some((variable, array))
}

fn array(json: &Value, kind: Kind, rank: usize) -> Result<Array, String> {
    let (grid, keys) = (&json["chunk_grid"], &json["chunk_key_encoding"]);
    let is_transformed = json["storage_transformers"].as_array().is_some_and(|all| !all.is_empty());
    if grid["name"] != "regular" || is_transformed || !["default", "v2"].contains(&name_of(keys)) {
        return Err("an unusual layout of chunks".to_owned());
    }
    let (file, has_prefix) =
        (sizes(&grid["configuration"]["chunk_shape"]).unwrap_or_default(), name_of(keys) == "default");
    let bits = json["fill_value"].as_str().and_then(|text| u64::from_str_radix(text.strip_prefix("0x")?, 16).ok());
    let mut array = Array {
        kind,
        fill: json["fill_value"].as_f64().or(bits.map(|bits| kind.number(&bits.to_le_bytes(), 0))).unwrap_or(f64::NAN),
        chunk: file.clone(),
        file,
        strides: Vec::new(),
        codecs: Vec::new(),
        index: None,
        has_prefix,
        separator: match keys["configuration"]["separator"].as_str() {
            Some("/") => '/',
            None if has_prefix => '/',
            _ => '.',
        },
    };
    let mut steps = list(&json["codecs"]);
    if let [shard] = steps
        && name_of(shard) == "sharding_indexed"
    {
        let shard = &shard["configuration"];
        let names = Vec::from_iter(list(&shard["index_codecs"]).iter().map(name_of));
        if !matches!(names[..], ["bytes"] | ["bytes", "crc32c"])
            || shard["index_codecs"][0]["configuration"]["endian"] == "big"
        {
            return Err("an unusual index in its shards".to_owned());
        }
        array.index = Some(Index { is_at_start: shard["index_location"] == "start", has_checksum: names.len() == 2 });
        (array.chunk, steps) = (sizes(&shard["chunk_shape"]).unwrap_or_default(), list(&shard["codecs"]));
    }
    let mut order = Vec::from_iter(0..rank);
    for step in steps {
        let configuration = &step["configuration"];
        match name_of(step) {
            "transpose" => {
                let axes = sizes(&configuration["order"]).unwrap_or_default();
                order = axes.into_iter().filter_map(|axis| order.get(axis).copied()).collect();
            }
            "bytes" => array.kind.is_big_endian = configuration["endian"] == "big",
            "bitround" | "numcodecs.bitround" => {}
            name => array.codecs.push(Codec::named(name, configuration)?),
        }
    }
    array.in_order(&order, rank)
}

fn list(json: &Value) -> &[Value] {
    json.as_array().map_or(&[], Vec::as_slice)
}

/// An extension is a name, or an object with one.
fn name_of(extension: &Value) -> &str {
    extension.as_str().or(extension["name"].as_str()).unwrap_or_default()
}
