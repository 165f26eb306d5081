//! Where everything is in a result GeoTIFF. It follows from the terrain alone, so owners can write their parts
//! without asking each other, and the file is the same however the solver cut the grid.

use std::io::Cursor;

use geotiff_core::tags as geo;
use tiff_reader::{ByteOrder, Tag, TagValue, constants as tiff};
use tiff_writer::encoder;

use crate::raster::Crs;
use crate::{Grid, Window};

/// Not the terrain's own marker, which may be 0 or another depth.
pub(super) const NODATA: f32 = -9999.0;
/// The side of a TIFF tile, called a chunk here to tell it from the runtime's tiles.
pub(super) const CHUNK_SIDE: usize = 256;
/// Chunks start on page boundaries, so that no two owners write to one page.
const PAGE: u64 = 4096;

pub(super) struct Layout {
    grid: Grid,
    /// A chunk's rows and columns in the file. Those on the south and east edges are padded to this size.
    pub chunk: (usize, usize),
    /// The bytes before the first chunk.
    pub header: Vec<u8>,
}

impl Layout {
    pub fn new(grid: &Grid, crs: &Crs) -> ledgerline::Result<Layout> {
        let side = |cells: usize| cells.next_multiple_of(16).min(CHUNK_SIDE);
        let mut layout = Layout { grid: *grid, chunk: (side(grid.rows), side(grid.cols)), header: Vec::new() };
        // The header's length doesn't depend on the offsets in it, so a draft with the wrong ones measures it.
        let big_header = layout.encode(crs, true)?;
        let is_big = big_header.len() as u64 + layout.offset(layout.count()) > u64::from(u32::MAX);
        layout.header = if is_big { big_header } else { layout.encode(crs, false)? };
        layout.header = layout.encode(crs, is_big)?;
        Ok(layout)
    }

    pub fn count(&self) -> usize {
        self.grid.rows.div_ceil(self.chunk.0) * self.across()
    }

    fn across(&self) -> usize {
        self.grid.cols.div_ceil(self.chunk.1)
    }

    /// The grid's cells in a chunk.
    pub fn cells(&self, chunk: usize) -> Window {
        let (row, col) = (chunk / self.across() * self.chunk.0, chunk % self.across() * self.chunk.1);
        Window::new(row, col, self.chunk.0.min(self.grid.rows - row), self.chunk.1.min(self.grid.cols - col))
    }

    /// The chunks that hold any of these cells.
    pub fn chunks_of(&self, cells: Window) -> impl Iterator<Item = usize> {
        let touched = cells.overlap(self.grid.window()).map(|cells| cells.blocks_touched(self.chunk.0, self.chunk.1));
        touched.into_iter().flatten().map(|(row, col)| row * self.across() + col)
    }

    /// Where a chunk starts in the file.
    pub fn offset(&self, chunk: usize) -> u64 {
        self.header.len() as u64 + chunk as u64 * u64::from(self.chunk_bytes())
    }

    fn chunk_bytes(&self) -> u32 {
        (self.chunk.0 * self.chunk.1 * size_of::<f32>()) as u32
    }

    fn encode(&self, crs: &Crs, is_big: bool) -> ledgerline::Result<Vec<u8>> {
        // Chunks are tiles' bytes as they are in memory.
        let order = if cfg!(target_endian = "big") { ByteOrder::BigEndian } else { ByteOrder::LittleEndian };
        let mut tags = [self.image_tags(is_big), self.map_tags(), crs.tags.clone()].concat();
        tags.sort_by_key(|tag| tag.code);
        let mut out = Cursor::new(Vec::new());
        let start = encoder::write_header(&mut out, order, is_big)?;
        let directory = out.position();
        encoder::write_ifd(
            &mut out,
            order,
            is_big,
            &tags,
            tiff::TAG_TILE_OFFSETS,
            tiff::TAG_TILE_BYTE_COUNTS,
            self.count(),
        )?;
        encoder::patch_first_ifd(&mut out, start, order, is_big, directory)?;
        let mut header = out.into_inner();
        header.resize(header.len().next_multiple_of(PAGE as usize), 0);
        Ok(header)
    }

    fn image_tags(&self, is_big: bool) -> Vec<Tag> {
        let long = |code, value: usize| Tag::new(code, TagValue::Long(vec![value as u32]));
        let short = |code, value| Tag::new(code, TagValue::Short(vec![value]));
        let offsets = (0..self.count()).map(|chunk| self.offset(chunk));
        let offsets = match is_big {
            true => TagValue::Long8(offsets.collect()),
            false => TagValue::Long(offsets.map(|offset| offset as u32).collect()),
        };
        let (uncompressed, black_is_zero, float) = (1, 1, 3);
        vec![
            long(tiff::TAG_IMAGE_WIDTH, self.grid.cols),
            long(tiff::TAG_IMAGE_LENGTH, self.grid.rows),
            short(tiff::TAG_BITS_PER_SAMPLE, 32),
            short(tiff::TAG_COMPRESSION, uncompressed),
            short(tiff::TAG_PHOTOMETRIC_INTERPRETATION, black_is_zero),
            short(tiff::TAG_SAMPLES_PER_PIXEL, 1),
            short(tiff::TAG_SAMPLE_FORMAT, float),
            long(tiff::TAG_TILE_WIDTH, self.chunk.1),
            long(tiff::TAG_TILE_LENGTH, self.chunk.0),
            Tag::new(tiff::TAG_TILE_OFFSETS, offsets),
            Tag::new(tiff::TAG_TILE_BYTE_COUNTS, TagValue::Long(vec![self.chunk_bytes(); self.count()])),
        ]
    }

    fn map_tags(&self) -> Vec<Tag> {
        let Grid { west, north, cell_width, cell_height, .. } = self.grid;
        vec![
            Tag::new(geo::TAG_MODEL_PIXEL_SCALE, TagValue::Double(vec![cell_width, cell_height, 0.0])),
            Tag::new(geo::TAG_MODEL_TIEPOINT, TagValue::Double(vec![0.0, 0.0, 0.0, west, north, 0.0])),
            Tag::new(geo::TAG_GDAL_NODATA, TagValue::Ascii(NODATA.to_string())),
        ]
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::{Cell, Raster};

    #[test]
    fn a_file_past_4_gb_is_a_bigtiff_whose_last_chunk_can_be_read() {
        let is_big = |side| Layout::new(&Grid::new(side, side, 1.0), &Crs::default()).unwrap().header[2] == 43;
        assert_eq!([is_big(32_512), is_big(32_768)], [false, true]);

        let layout = Layout::new(&Grid::new(40_000, 40_000, 1.0), &Crs::default()).unwrap();
        let last = layout.count() - 1;
        // Only the header and the last chunk are written, so the file takes no room.
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().write_all_at(&layout.header, 0).unwrap();
        file.as_file()
            .write_all_at(&7.5f32.to_ne_bytes().repeat(CHUNK_SIDE * CHUNK_SIDE), layout.offset(last))
            .unwrap();
        assert_eq!(Raster::open(file.path()).unwrap().at(Cell { row: 39_999, col: 39_999 }).unwrap(), 7.5);
    }
}
