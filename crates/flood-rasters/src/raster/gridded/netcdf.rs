//! NetCDF 3 and 4. The library parses and decodes, from our own source of bytes.

use std::collections::HashMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hdf5_reader::error::Error as Hdf5Error;
use hdf5_reader::{FilterRegistry, Hdf5File};
use netcdf_reader::{
    NcAttrValue, NcAttribute, NcFile, NcOpenOptions, NcSliceInfo, NcSliceInfoElem, NcType, NcVariable, Storage,
    StorageBuffer,
};
use serde_json::{Map, Value};

use super::blosc;
use super::cache::{CACHE_BYTES, CHUNK_BYTES_MAX, Cache};
use super::dataset::{Group, Number, Store, Variable, each_index, plain_copy};
use crate::files::Bytes;
use crate::{Error, Result};

/// HDF5's numbers for the filters that NetCDF has had since 4.9.
const BLOSC: u16 = 32_001;
const ZSTANDARD: u16 = 32_015;
/// The library walks a variable's whole index of chunks for each read. Beyond so many chunks, that takes longer than
/// decoding a block's frame, so many frames are read at once.
const FEW_CHUNKS: usize = 512;
/// About how many numbers are then read at once.
const SLAB_NUMBERS: usize = 1 << 19;

/// The longest header of NetCDF 3.
const HEADER_BYTES_MAX: u64 = 64 << 20;

/// A file, as the library reads it, and the least number of bytes that a read from its start gets.
struct Stored(Bytes, usize);

impl Storage for Stored {
    fn len(&self) -> u64 {
        self.0.len()
    }

    fn read_range(&self, offset: u64, len: usize) -> Result<StorageBuffer, Hdf5Error> {
        Ok(StorageBuffer::from_vec(self.0.range(offset, if offset == 0 { len.max(self.1) } else { len })?))
    }
}

struct NetCdf {
    path: PathBuf,
    file: NcFile,
    /// The group's path, with a slash at its end, or nothing.
    group: String,
    /// The shape of the chunks of each variable that has many.
    chunks: HashMap<String, Vec<usize>>,
    slabs: Cache<(String, Vec<Range<usize>>), Vec<f64>>,
}

fn options() -> NcOpenOptions {
    let mut filters = FilterRegistry::new();
    filters.register(
        BLOSC,
        Box::new(|_, stored, _| blosc::decode(stored, CHUNK_BYTES_MAX).map_err(Hdf5Error::InvalidData)),
    );
    filters.register(ZSTANDARD, Box::new(|_, stored, _| Ok(super::zarr::unzstd(stored, CHUNK_BYTES_MAX)?)));
    NcOpenOptions {
        // A frame of a continent's radar is one chunk of 100 MB.
        chunk_cache_bytes: 2 * CACHE_BYTES,
        chunk_cache_slots: 1 << 14,
        filter_registry: Some(filters),
        max_chunk_bytes: CHUNK_BYTES_MAX,
        ..NcOpenOptions::default()
    }
}

pub(super) fn open(path: &Path, group: &str) -> Result<Group> {
    let bytes = Arc::new(Stored(Bytes::open(path)?, 0));
    let mut file = NcFile::from_storage_with_options(bytes.clone(), options());
    // The library takes an attribute of NetCDF 3 for damaged if it crosses the end of what it has read so far.
    if file.is_err() && bytes.0.start(3).is_ok_and(|start| start == b"CDF") {
        let with_header = Stored(Bytes::open(path)?, bytes.len().min(HEADER_BYTES_MAX) as usize);
        file = NcFile::from_storage_with_options(Arc::new(with_header), options());
    }
    let file = file.map_err(|error| unreadable(path, error))?;
    let root = file.root_group().map_err(|error| unreadable(path, error))?;
    let own = root.group(group).ok_or_else(|| Error::in_file(path, format_args!("it has no group `{group:.40}`")))?;
    let mut variables = Vec::from_iter(own.variables.iter().map(variable));
    variables.push(Variable::of_group(attributes(&own.attributes)));
    let group = if group.is_empty() { String::new() } else { format!("{group}/") };
    // NetCDF 3 has no chunks, and is no HDF5 file.
    let hdf5 = Hdf5File::from_storage(bytes).ok();
    let of_many = |variable: &Variable| {
        let chunk = hdf5.as_ref()?.dataset(&format!("/{group}{}", variable.name)).ok()?.chunks()?;
        let chunk = Vec::from_iter(chunk.iter().take(variable.shape.len()).map(|&size| (size as usize).max(1)));
        let count = variable
            .shape
            .iter()
            .zip(&chunk)
            .fold(1usize, |count, (all, one)| count.saturating_mul(all.div_ceil(*one)));
        (count > FEW_CHUNKS && chunk.len() == variable.shape.len()).then(|| (variable.name.clone(), chunk))
    };
    let chunks = variables.iter().filter(|variable| variable.shape.len() > 2).filter_map(of_many).collect();
    Ok((variables, Box::new(NetCdf { path: path.to_owned(), file, group, chunks, slabs: Cache::new() })))
}

fn unreadable(path: &Path, error: netcdf_reader::Error) -> Error {
    let fix = format!("If it is whole, make a plainer copy with:\n  {}", plain_copy(path));
    Error::in_file(
        path,
        format_args!("this NetCDF file is damaged, cut short or of a kind that is not read: {error}. {fix}"),
    )
}

fn variable(variable: &NcVariable) -> Variable {
    // A cell that was never written has its type's default. That of floats is over 1e30, and signed bytes have none.
    let (number, default_fill) = match variable.dtype {
        NcType::Float | NcType::Double => (Some(Number::Float), None),
        NcType::Byte => (Some(Number::Signed(8)), None),
        NcType::Short => (Some(Number::Signed(16)), Some(-32_767.0)),
        NcType::Int => (Some(Number::Signed(32)), Some(-2_147_483_647.0)),
        NcType::Int64 => (Some(Number::Signed(64)), Some(-9_223_372_036_854_775_806.0)),
        NcType::UByte => (Some(Number::Unsigned), Some(255.0)),
        NcType::UInt64 => (Some(Number::Unsigned), Some(18_446_744_073_709_551_614.0)),
        NcType::UShort => (Some(Number::Unsigned), Some(65_535.0)),
        NcType::UInt => (Some(Number::Unsigned), Some(4_294_967_295.0)),
        _ => (None, None),
    };
    Variable {
        name: variable.name.clone(),
        dimensions: variable.dimensions.iter().map(|dimension| dimension.name.clone()).collect(),
        shape: variable.dimensions.iter().map(|dimension| dimension.size as usize).collect(),
        number,
        attributes: attributes(&variable.attributes),
        default_fill,
    }
}

fn attributes(all: &[NcAttribute]) -> Map<String, Value> {
    let value = |value: &NcAttrValue| match (value, value.as_f64_vec()) {
        (NcAttrValue::Floats(_) | NcAttrValue::Doubles(_), Some(numbers)) => Value::from(numbers),
        (_, Some(numbers)) => Value::from_iter(numbers.into_iter().map(|number| number as i64)),
        (_, None) => Value::from(value.as_string()),
    };
    all.iter().map(|it| (it.name.clone(), value(&it.value))).collect()
}

impl Store for NetCdf {
    fn read(&self, variable: &Variable, ranges: &[Range<usize>]) -> Result<Vec<f64>> {
        let Some(slab) = self.chunks.get(&variable.name).and_then(|chunk| slab(&variable.shape, chunk, ranges)) else {
            return self.decode(variable, ranges);
        };
        let bytes = 8 * slab.iter().map(Range::len).product::<usize>();
        let values = self.slabs.get((variable.name.clone(), slab.clone()), bytes, || self.decode(variable, &slab))?;
        let place = |index: Vec<usize>| {
            index.iter().zip(&slab).fold(0, |at, (index, range)| at * range.len() + index - range.start)
        };
        let (mut firsts, count) = (ranges.to_vec(), ranges[ranges.len() - 1].len());
        firsts[ranges.len() - 1].end -= count - 1;
        Ok(each_index(&firsts)
            .map(place)
            .flat_map(|at| values.get(at..at + count).unwrap_or_default())
            .copied()
            .collect())
    }
}

/// The whole chunks around some ranges, with many places along the first dimension of which they have only one, which is
/// time. There is none if only a few would fit.
fn slab(shape: &[usize], chunk: &[usize], ranges: &[Range<usize>]) -> Option<Vec<Range<usize>>> {
    let rounded = |axis: usize, size: usize| {
        ranges[axis].start / size * size..ranges[axis].end.next_multiple_of(size).min(shape[axis])
    };
    let mut slab = Vec::from_iter((0..shape.len()).map(|axis| rounded(axis, chunk[axis])));
    let time = (0..shape.len()).find(|&axis| ranges[axis].len() == 1 && shape[axis] > 1)?;
    let numbers = slab.iter().fold(1usize, |count, range| count.saturating_mul(range.len()));
    let frames = chunk[time] * (SLAB_NUMBERS / numbers).max(1);
    slab[time] = rounded(time, frames);
    (numbers <= 4 * SLAB_NUMBERS && frames >= 8).then_some(slab)
}

impl NetCdf {
    fn decode(&self, variable: &Variable, ranges: &[Range<usize>]) -> Result<Vec<f64>> {
        let slice =
            |range: &Range<usize>| NcSliceInfoElem::Slice { start: range.start as u64, end: range.end as u64, step: 1 };
        let name = format!("{}{}", self.group, variable.name);
        let values = match ranges {
            [] => self.file.read_variable_as_f64(&name),
            _ => self
                .file
                .read_variable_slice_as_f64(&name, &NcSliceInfo { selections: ranges.iter().map(slice).collect() }),
        };
        let values = values.map_err(|error| unreadable(&self.path, error))?;
        Ok(values.as_slice().map_or_else(|| values.iter().copied().collect(), <[f64]>::to_vec))
    }
}
