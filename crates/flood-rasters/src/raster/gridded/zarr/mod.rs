//! Zarr stores of versions 2 and 3: a folder for each array, and a file for each of its chunks or shards.

mod codecs;
mod metadata;

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

pub(in crate::raster) use self::codecs::unzstd;
use self::metadata::Array;
use super::cache::Cache;
use super::dataset::{Group, Store, Variable, each_index, plain_copy};
use crate::files::{self, Bytes};
use crate::{Error, Result, text};

struct Zarr {
    folder: PathBuf,
    /// Each array, or why it can't be read. That matters only if it is needed.
    arrays: HashMap<String, Result<Array, String>>,
    /// Chunks' numbers as bytes, by their array and place. One that was never written has none.
    decoded: Cache<(String, Vec<usize>), Option<Vec<u8>>>,
    /// The files that it has read.
    used: Mutex<BTreeSet<PathBuf>>,
}

pub(super) fn is_a_store(folder: &Path) -> bool {
    [".zgroup", "zarr.json"].iter().any(|name| files::is_file(&folder.join(name)))
}

pub(super) fn open(folder: &Path) -> Result<Group> {
    let (mut variables, mut arrays, mut used) = (Vec::new(), HashMap::new(), BTreeSet::new());
    let mut read = |path: PathBuf| -> Result<Option<serde_json::Value>> {
        if !files::is_file(&path) {
            return Ok(None);
        }
        let json = metadata::parse(&text::read_lossy(&path)?).map_err(|error| Error::in_file(&path, error))?;
        used.insert(path);
        Ok(Some(json))
    };
    for (name, _) in files::list(folder)?.into_iter().filter(|(_, is_folder)| *is_folder) {
        let (own, name) = (folder.join(&name), name.to_string_lossy().into_owned());
        let described = match read(own.join("zarr.json"))? {
            Some(json) => metadata::of_version_3(&name, &json),
            None => match read(own.join(".zarray"))? {
                Some(json) => metadata::of_version_2(&name, &json, &read(own.join(".zattrs"))?.unwrap_or_default()),
                None => None,
            },
        };
        if let Some((variable, array)) = described {
            variables.push(variable);
            arrays.insert(name, array);
        }
    }
    let own = read(folder.join("zarr.json"))?.map(|json| json["attributes"].clone()).or(read(folder.join(".zattrs"))?);
    variables.extend(own.and_then(|own| own.as_object().cloned()).map(Variable::of_group));
    // These tell a node that its copy of the folder, or of the one around it, is a store.
    let marks =
        folder.ancestors().take_while(|it| is_a_store(it)).flat_map(|it| [it.join(".zgroup"), it.join("zarr.json")]);
    used.extend(marks.filter(|path| files::is_file(path)));
    let decoded = Cache::new();
    Ok((variables, Box::new(Zarr { folder: folder.to_owned(), arrays, decoded, used: Mutex::new(used) })))
}

/// The chunks of a shape that some ranges touch.
fn touched(ranges: &[Range<usize>], shape: &[usize]) -> impl Iterator<Item = Vec<usize>> + use<> {
    each_index(&Vec::from_iter(
        ranges.iter().zip(shape).map(|(range, size)| range.start / size..range.end.div_ceil(*size)),
    ))
}

impl Store for Zarr {
    fn read(&self, variable: &Variable, ranges: &[Range<usize>]) -> Result<Vec<f64>> {
        let array = self.arrays[&variable.name].as_ref().map_err(|what| self.not_read(variable, what))?;
        let mut values = vec![array.fill; ranges.iter().map(Range::len).product()];
        for place in touched(ranges, &array.chunk) {
            let decode = || self.decode(&variable.name, array, &place);
            if let Some(bytes) =
                &*self.decoded.get((variable.name.clone(), place.clone()), array.chunk_bytes(), decode)?
            {
                copy(array, bytes, &place, ranges, &mut values);
            }
        }
        Ok(values)
    }

    fn files(&self, variable: &Variable, ranges: &[Range<usize>]) -> Vec<PathBuf> {
        let Ok(array) = &self.arrays[&variable.name] else { return Vec::new() };
        let named = touched(ranges, &array.file).map(|place| self.folder.join(&variable.name).join(array.key(&place)));
        named.filter(|path| files::is_file(path)).collect()
    }

    fn take_used(&self) -> Vec<PathBuf> {
        Vec::from_iter(std::mem::take(&mut *self.used.lock()))
    }
}

/// Copies a chunk's part of some ranges into their values.
fn copy(array: &Array, bytes: &[u8], place: &[usize], ranges: &[Range<usize>], values: &mut [f64]) {
    let firsts = Vec::from_iter(place.iter().zip(&array.chunk).map(|(at, size)| at * size));
    let overlap =
        |axis: usize| ranges[axis].start.max(firsts[axis])..ranges[axis].end.min(firsts[axis] + array.chunk[axis]);
    let mut part = Vec::from_iter((0..ranges.len()).map(overlap));
    // A whole run along the last dimension is copied for each index of the others.
    let count = part.last_mut().map_or(1, |last| std::mem::replace(last, last.start..last.start + 1).len());
    let stride = array.strides.last().copied().unwrap_or(1);
    for index in each_index(&part) {
        let to = index.iter().zip(ranges).fold(0, |at, (index, range)| at * range.len() + index - range.start);
        let from: usize = (0..index.len()).map(|axis| (index[axis] - firsts[axis]) * array.strides[axis]).sum();
        for (step, value) in values[to..to + count].iter_mut().enumerate() {
            *value = array.kind.number(bytes, from + step * stride);
        }
    }
}

impl Zarr {
    fn not_read(&self, variable: &Variable, what: &str) -> Error {
        let command = plain_copy(&self.folder);
        let what = format!("`{:.40}` has {what}, which is not read here", variable.name);
        Error::in_file(&self.folder, format_args!("{what}. Convert the store with:\n  {command}"))
    }

    fn decode(&self, name: &str, array: &Array, place: &[usize]) -> Result<Option<Vec<u8>>> {
        let counts = Vec::from_iter(array.file.iter().zip(&array.chunk).map(|(file, chunk)| file / chunk));
        let of_file = Vec::from_iter(place.iter().zip(&counts).map(|(at, count)| at / count));
        let path = self.folder.join(name).join(array.key(&of_file));
        if !files::is_file(&path) {
            return Ok(None);
        }
        let file = Bytes::open(&path)?;
        self.used.lock().insert(path.clone());
        let damaged = |what: String| {
            Error::in_file(&path, format_args!("this chunk can't be read: {what}. Copy the store again"))
        };
        let within = place.iter().zip(&counts).fold(0, |number, (at, count)| number * count + at % count);
        let range = match &array.index {
            Some(index) => index.find(&file, within, counts.iter().product()).map_err(damaged)?,
            None => Some((0, file.len())),
        };
        let read = |(offset, len): (u64, u64)| {
            // No compression makes a chunk this much larger.
            let len = len.min(2 * array.chunk_bytes() as u64 + 4096);
            let stored = file.range(offset, len as usize).map_err(|error| error.to_string())?;
            codecs::decode(&array.codecs, stored, array.chunk_bytes())
        };
        range.map(read).transpose().map_err(damaged)
    }
}
