//! A caller's array as a raster file. It is in memory, unless Python writes it out for a cluster.
//!
//! It has [`MAGIC`], the length of a [`Head`] as four bytes, that head in postcard, and then the cells, row by row.
//! Numbers are little-endian. In version 2 the head ends with the unit of the values. An array with none has version 1.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::crs::Crs;
use super::format::{Format, Header, Reader};
use super::notes::Notes;
use crate::files::Bytes;
use crate::{Error, MemoryFile, Result, Window};

pub(super) const MAGIC: &[u8] = b"\0ARR";
const PLAIN: u8 = 1;
const WITH_UNIT: u8 = 2;

/// An array's values, row by row. NaN is nodata.
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "they are the types")]
pub enum Values<'a> {
    U8(&'a [u8]),
    F32(&'a [f32]),
    F64(&'a [f64]),
}

#[derive(Serialize, Deserialize)]
struct Head {
    version: u8,
    shape: [usize; 2],
    transform: [f64; 6],
    crs: String,
    cell_bytes: usize,
    has_gaps: bool,
}

impl Values<'_> {
    /// A raster with a copy of these, in rows and columns of this `shape`. `transform` has GDAL's six numbers, and
    /// `crs` is well-known text, `EPSG:` and a code, or empty. So may the `unit` be.
    pub fn to_file(self, shape: [usize; 2], transform: [f64; 6], crs: &str, unit: &str) -> MemoryFile {
        let (cells, cell_bytes, has_gaps) = match self {
            Values::U8(all) => (all, 1, false),
            Values::F32(all) => (bytemuck::cast_slice(all), 4, all.iter().any(|it| it.is_nan())),
            Values::F64(all) => (bytemuck::cast_slice(all), 8, all.iter().any(|it| it.is_nan())),
        };
        let version = if unit.is_empty() { PLAIN } else { WITH_UNIT };
        let head = Head { version, shape, transform, crs: crs.into(), cell_bytes, has_gaps };
        let head = if unit.is_empty() { postcard::to_stdvec(&head) } else { postcard::to_stdvec(&(head, unit)) };
        let head = head.expect("these types always serialise");
        MemoryFile::for_any_folder([MAGIC, &(head.len() as u32).to_le_bytes(), &head, cells].concat())
    }
}

struct Array {
    path: PathBuf,
    file: Bytes,
    cells_from: usize,
    head: Head,
}

pub(super) fn open(path: &Path, file: Bytes) -> Result<(Header, Box<dyn Reader>)> {
    let range = |offset, len| file.range(offset, len).map_err(|error| Error::unreadable(path, error));
    let length = bytemuck::pod_read_unaligned::<u32>(&range(4, 4)?) as usize;
    let head = range(8, length)?;
    let read = match head.first() {
        Some(&PLAIN) => postcard::from_bytes::<Head>(&head).map(|head| (head, None)),
        Some(&WITH_UNIT) => postcard::from_bytes(&head).map(|(head, unit)| (head, Some(unit))),
        _ => return Err(Error::in_file(path, format_args!("this Ledgerline reads arrays up to version {WITH_UNIT}"))),
    };
    let (head, unit) = read.map_err(|error| Error::in_file(path, error))?;
    let cells_bytes = head.shape.iter().try_fold(head.cell_bytes, |bytes, &side| bytes.checked_mul(side));
    if ![1, 4, 8].contains(&head.cell_bytes) || cells_bytes != Some(file.len() as usize - 8 - length) {
        return Err(Error::in_file(path, "the array is damaged or cut short. Write it again"));
    }
    let header = Header {
        format: Format::Array,
        rows: head.shape[0],
        cols: head.shape[1],
        transform: Some(head.transform),
        has_control_points: false,
        has_mask: false,
        crs: Crs::from_text(&head.crs).map_err(|what| Error::in_file(path, what))?,
        notes: Notes { nodata: head.has_gaps.then_some(f64::NAN), unit, ..Notes::default() },
    };
    Ok((header, Box::new(Array { path: path.into(), file, cells_from: 8 + length, head })))
}

impl Reader for Array {
    fn read(&self, window: Window) -> Result<Vec<f64>> {
        let Head { shape: [_, cols], cell_bytes, .. } = self.head;
        let (mut values, mut line) = (Vec::with_capacity(window.cells()), vec![0; window.cols * cell_bytes]);
        for row in window.row_range() {
            let offset = self.cells_from + (row as usize * cols + window.col as usize) * cell_bytes;
            self.file.read_exact_at(&mut line, offset as u64).map_err(|error| Error::unreadable(&self.path, error))?;
            match cell_bytes {
                1 => values.extend(line.iter().map(|&byte| f64::from(byte))),
                4 => values.extend(line.as_chunks().0.iter().map(|&bytes| f64::from(f32::from_le_bytes(bytes)))),
                _ => values.extend(line.as_chunks().0.iter().map(|&bytes| f64::from_le_bytes(bytes))),
            }
        }
        Ok(values)
    }

    fn is_in_rows(&self) -> bool {
        false
    }

    fn has_bytes(&self) -> bool {
        self.head.cell_bytes == 1
    }
}
