//! Where everything is in a result map, which is a cloud-optimised GeoTIFF: first all the directories, and then the
//! chunks of each level, from the smallest overview to the full map.
//!
//! The chunks follow from the terrain alone, so the file is the same however the solver cut the grid.

use std::io::Cursor;
use std::ops::Range;

use geotiff_core::tags as geo;
use ledgerline::Result;
use tiff_reader::{ByteOrder, Tag, TagValue, constants as tiff};
use tiff_writer::encoder;

use super::maps::Map;
use crate::raster::{Crs, TAG_GDAL_METADATA};
use crate::{Grid, Window};

/// Not the terrain's own marker, which may be 0 or another depth.
pub(super) const NODATA: f32 = -9999.0;
/// The side of a TIFF tile, called a chunk here to tell it from the runtime's tiles.
pub(super) const CHUNK_SIDE: usize = 256;
/// How many cells of a level lie along the side of one of the next. Overviews then add 7% to the cells, and with the
/// usual 2 they would add 33%.
pub(super) const OVERVIEW_FACTOR: usize = 4;
/// A chunk in the file has this many bytes before its data, and as many after it.
pub(super) const LEADER_BYTES: usize = 4;

/// What tells GDAL that the file has this layout.
const STRUCTURE: &str = "LAYOUT=IFDS_BEFORE_DATA\nBLOCK_ORDER=ROW_MAJOR\nBLOCK_LEADER=SIZE_AS_UINT4\n\
                         BLOCK_TRAILER=LAST_4_BYTES_REPEATED\nKNOWN_INCOMPATIBLE_EDITION=NO\n ";
const ORDER: ByteOrder = ByteOrder::LittleEndian;

/// The full map, or an overview.
#[derive(Clone, Copy)]
pub(super) struct Level {
    cells: Window,
    /// A chunk's rows and columns in the file. Those on the south and east edges are padded to this size.
    pub chunk: (usize, usize),
    /// Chunks are numbered row by row, through the full map and then through each overview.
    first_chunk: usize,
}

impl Level {
    pub fn chunks(&self) -> Range<usize> {
        self.first_chunk..self.first_chunk + self.cells.rows.div_ceil(self.chunk.0) * self.across()
    }

    fn across(&self) -> usize {
        self.cells.cols.div_ceil(self.chunk.1)
    }

    /// The level's cells in a chunk.
    pub fn cells(&self, chunk: usize) -> Window {
        let place = chunk - self.first_chunk;
        let (row, col) = (place / self.across() * self.chunk.0, place % self.across() * self.chunk.1);
        Window::new(row, col, self.chunk.0.min(self.cells.rows - row), self.chunk.1.min(self.cells.cols - col))
    }

    /// The chunks that hold any of these cells.
    pub fn chunks_of(&self, cells: Window) -> impl Iterator<Item = usize> {
        let touched = cells.overlap(self.cells).map(|cells| cells.blocks_touched(self.chunk.0, self.chunk.1));
        touched.into_iter().flatten().map(|(row, col)| self.first_chunk + row * self.across() + col)
    }

    /// The next overview, unless this level is one chunk.
    pub fn next(&self) -> Option<Level> {
        let (cells, first_chunk) = (self.cells.shrunk(OVERVIEW_FACTOR), self.chunks().end);
        (self.chunks().len() > 1).then_some(Level { cells, first_chunk, ..*self })
    }

    /// The chunk of the next overview that covers one of this level.
    pub fn above(&self, chunk: usize) -> Option<usize> {
        self.next()?.chunks_of(self.cells(chunk).shrunk(OVERVIEW_FACTOR)).next()
    }

    fn tags(&self, lengths: &[u32], offsets: &[u64], is_big: bool, is_smooth: bool) -> Vec<Tag> {
        let long = |code, value: usize| Tag::new(code, TagValue::Long(vec![value as u32]));
        let short = |code, value| Tag::new(code, TagValue::Short(vec![value]));
        let offsets = offsets[self.chunks()].iter().map(|offset| offset + LEADER_BYTES as u64);
        let offsets = match is_big {
            true => TagValue::Long8(offsets.collect()),
            false => TagValue::Long(offsets.map(|offset| offset as u32).collect()),
        };
        let lengths = lengths[self.chunks()].iter().map(|length| length.saturating_sub(2 * LEADER_BYTES as u32));
        let (deflate, black_is_zero, none, float) = (8, 1, 1, 3);
        vec![
            long(tiff::TAG_NEW_SUBFILE_TYPE, usize::from(self.first_chunk > 0)),
            long(tiff::TAG_IMAGE_WIDTH, self.cells.cols),
            long(tiff::TAG_IMAGE_LENGTH, self.cells.rows),
            short(tiff::TAG_BITS_PER_SAMPLE, 32),
            short(tiff::TAG_COMPRESSION, deflate),
            short(tiff::TAG_PREDICTOR, if is_smooth { float } else { none }),
            short(tiff::TAG_PHOTOMETRIC_INTERPRETATION, black_is_zero),
            short(tiff::TAG_SAMPLES_PER_PIXEL, 1),
            short(tiff::TAG_SAMPLE_FORMAT, float),
            long(tiff::TAG_TILE_WIDTH, self.chunk.1),
            long(tiff::TAG_TILE_LENGTH, self.chunk.0),
            Tag::new(tiff::TAG_TILE_OFFSETS, offsets),
            Tag::new(tiff::TAG_TILE_BYTE_COUNTS, TagValue::Long(lengths.collect())),
            Tag::new(geo::TAG_GDAL_NODATA, TagValue::Ascii(NODATA.to_string())),
        ]
    }
}

/// What all maps of one terrain have in common.
pub(super) struct Layout {
    /// The full map, and then its overviews.
    pub levels: Vec<Level>,
    /// The tags that put the full map on the earth.
    place: Vec<Tag>,
    /// Whether its chunks go through the predictor.
    is_smooth: bool,
}

/// One map's file, once the lengths of its chunks are known.
pub(super) struct Placed {
    /// The bytes before the first chunk.
    pub header: Vec<u8>,
    /// Where each chunk's leader starts.
    pub offsets: Vec<u64>,
}

impl Layout {
    pub fn new(grid: &Grid, crs: &Crs) -> Layout {
        let side = |cells: usize| cells.next_multiple_of(16).min(CHUNK_SIDE);
        let full = Level { cells: grid.window(), chunk: (side(grid.rows), side(grid.cols)), first_chunk: 0 };
        let mut place = vec![
            Tag::new(geo::TAG_MODEL_PIXEL_SCALE, TagValue::Double(vec![grid.cell_width, grid.cell_height, 0.0])),
            Tag::new(geo::TAG_MODEL_TIEPOINT, TagValue::Double(vec![0.0, 0.0, 0.0, grid.west, grid.north, 0.0])),
        ];
        place.extend_from_slice(&crs.tags);
        Layout { levels: std::iter::successors(Some(full), Level::next).collect(), place, is_smooth: true }
    }

    /// The layout of a map that tells GDAL its unit and its time.
    pub fn labelled(&self, &Map { unit, time_s, is_smooth, roofs, .. }: &Map) -> Layout {
        let unit = format!(r#"<Item name="UNITTYPE" sample="0" role="unittype">{unit}</Item>"#);
        let roofs =
            roofs.map_or(String::new(), |it| format!(r#"<Item name="{}">{it:x}</Item>"#, crate::raster::ROOFS_ITEM));
        let notes = format!(r#"<GDALMetadata><Item name="time_s">{time_s}</Item>{roofs}{unit}</GDALMetadata>"#);
        let place = self.place.iter().cloned().chain([Tag::new(TAG_GDAL_METADATA, TagValue::Ascii(notes))]);
        Layout { levels: self.levels.clone(), place: place.collect(), is_smooth }
    }

    /// Lays out a file whose chunks have these lengths, with their leaders and trailers.
    pub fn place(&self, lengths: &[u32]) -> Result<Placed> {
        // The header's length doesn't depend on the offsets in it, so a draft with the wrong ones measures it.
        let mut offsets = vec![0; lengths.len()];
        let data_bytes: u64 = lengths.iter().copied().map(u64::from).sum();
        let is_big = self.header(lengths, &offsets, true)?.len() as u64 + data_bytes > u64::from(u32::MAX);
        let mut end = self.header(lengths, &offsets, is_big)?.len() as u64;
        for chunk in self.levels.iter().rev().flat_map(Level::chunks) {
            offsets[chunk] = end;
            end += u64::from(lengths[chunk]);
        }
        Ok(Placed { header: self.header(lengths, &offsets, is_big)?, offsets })
    }

    fn header(&self, lengths: &[u32], offsets: &[u64], is_big: bool) -> Result<Vec<u8>> {
        let mut out = Cursor::new(Vec::new());
        encoder::write_header(&mut out, ORDER, is_big)?;
        out.get_mut()
            .extend(format!("GDAL_STRUCTURAL_METADATA_SIZE={:06} bytes\n{STRUCTURE}", STRUCTURE.len()).bytes());
        let mut link = None;
        for level in &self.levels {
            let mut tags = level.tags(lengths, offsets, is_big, self.is_smooth);
            tags.extend_from_slice(if link.is_none() { &self.place } else { &[] });
            tags.sort_by_key(|tag| tag.code);
            let start = out.get_ref().len().next_multiple_of(2) as u64;
            match link {
                None => encoder::patch_first_ifd(&mut out, 0, ORDER, is_big, start)?,
                Some(link) => encoder::patch_next_ifd(&mut out, ORDER, is_big, link, start)?,
            }
            out.set_position(start);
            let (starts, counts) = (tiff::TAG_TILE_OFFSETS, tiff::TAG_TILE_BYTE_COUNTS);
            let written = encoder::write_ifd(&mut out, ORDER, is_big, &tags, starts, counts, level.chunks().len())?;
            link = Some(written.next_ifd_pointer_offset);
        }
        Ok(out.into_inner())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::output::codec::encode;
    use crate::{Cell, Raster};

    #[test]
    fn a_file_past_4_gb_is_a_bigtiff_whose_last_chunk_can_be_read() {
        let layout = Layout::new(&Grid::new(40_000, 40_000, 1.0), &Crs::default());
        let lengths = |each| vec![each; layout.levels.last().unwrap().chunks().end];
        assert_eq!([160_000, 170_000].map(|each| layout.place(&lengths(each)).unwrap().header[2] == 43), [false, true]);

        let (mut lengths, last) = (lengths(200_000), layout.levels[0].chunks().end - 1);
        let chunk = encode(&[7.5; CHUNK_SIDE * CHUNK_SIDE], CHUNK_SIDE, true);
        lengths[last] = chunk.len() as u32;
        let Placed { header, offsets } = layout.place(&lengths).unwrap();
        // Only the header and the last chunk are written, so the file takes no room.
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().write_all_at(&header, 0).unwrap();
        file.as_file().write_all_at(&chunk, offsets[last]).unwrap();
        assert!(offsets[last] > u64::from(u32::MAX));
        assert_eq!(Raster::open(file.path()).unwrap().at(Cell { row: 39_999, col: 39_999 }).unwrap(), 7.5);
    }
}
