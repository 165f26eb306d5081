//! Reading GeoTIFF. The library decodes; this file adds what GDAL means by the tags, masks and sparse blocks.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use geotiff_core::geokeys::{self, GeoKeyDirectory};
use geotiff_core::{GeoTransform, RasterType, tags as geo};
use tiff_reader::constants::{TAG_NEW_SUBFILE_TYPE, TAG_PLANAR_CONFIGURATION};
use tiff_reader::source::TiffSource;
use tiff_reader::{ByteOrder, ExtraSample, Ifd, OpenOptions, RasterLayout, TiffError, TiffFile};

use super::blocks::{Blocks, LZW, ZSTANDARD};
use super::crs::{self, Crs};
use super::format::{Format, Header, Reader, apply_mask};
use super::notes::{self, Notes};
use super::open_files::CACHE_BYTES;
use super::source::Source;
use crate::files::Bytes;
use crate::{Error, Result, Window};

/// The TIFF tag that holds GDAL's metadata.
pub const TAG_GDAL_METADATA: u16 = 42112;
const TAG_IMAGE_DESCRIPTION: u16 = 270;
const SUBFILE_MASK: u32 = 4;
const UNCOMPRESSED: u16 = 1;
const LERC: u16 = 34_887;
/// None, LZW, Deflate under both of its codes, PackBits, LERC and Zstandard.
const COMPRESSIONS: [u16; 7] = [UNCOMPRESSED, LZW, 8, 32_946, 32_773, LERC, ZSTANDARD];

struct GeoTiff {
    path: PathBuf,
    file: TiffFile,
    bytes: Arc<Stored>,
    layout: RasterLayout,
    /// The rows and columns of a strip or tile.
    block: (usize, usize),
    /// Where each strip or tile starts, or 0 for one that was never written.
    offsets: Vec<u64>,
    /// The strips are plain samples, so a window's rows can be read without their neighbours.
    plain: bool,
    /// The library decodes those of any other layout.
    blocks: Option<Blocks>,
    mask: Option<Mask>,
    /// As in GDAL, the blocks that were never written are nodata if the file has a marker, and else 0.
    has_nodata: bool,
}

/// A band that is 0 where the first has no data.
#[derive(Clone, Copy)]
struct Mask {
    image: usize,
    band: usize,
}

/// A file, as the library reads it.
struct Stored(Bytes);

impl TiffSource for Stored {
    fn len(&self) -> u64 {
        self.0.len()
    }

    fn read_exact_at(&self, offset: u64, len: usize) -> Result<Vec<u8>, TiffError> {
        self.0.range(offset, len).map_err(|error| TiffError::Io(error, format!("{len} bytes from byte {offset}")))
    }
}

pub(super) fn open(path: &Path, bytes: Bytes) -> Result<(Header, Box<dyn Reader>)> {
    let options = OpenOptions { block_cache_bytes: CACHE_BYTES, block_cache_slots: 4096, ..OpenOptions::default() };
    let bytes = Arc::new(Stored(bytes));
    let file = TiffFile::from_source_with_options(bytes.clone(), options).map_err(|error| damaged(path, error))?;
    let image = file.ifd(0).map_err(|error| damaged(path, error))?;
    let mut header = header(image).map_err(|what| damaged(path, what))?;
    let source = Source { crs: header.crs.clone().into(), notes: header.notes.clone(), ..Source::of(path) };
    // GDAL swaps a big-endian file's bytes before LERC gets them, and the library doesn't swap them back.
    let is_swapped = image.compression() == LERC && file.byte_order() == ByteOrder::BigEndian;
    let is_read = COMPRESSIONS.contains(&image.compression()) && !is_swapped;
    let layout = match image.raster_layout() {
        Ok(layout) if is_read && to_numbers(&[], &layout).is_ok() => layout,
        Ok(_) | Err(TiffError::UnsupportedBitsPerSample(_)) => {
            return Err(source.copy("its compression or its type of number is not read here", "-ot Float64"));
        }
        Err(error) => return Err(damaged(path, error)),
    };
    let block = match (image.tile_height(), image.tile_width()) {
        (Some(rows), Some(cols)) => (rows as usize, cols as usize),
        _ => ((image.rows_per_strip() as usize).min(layout.height), layout.width),
    };
    let is_simple = (layout.samples_per_pixel, image.fill_order()) == (1, 1) && !layout.is_bit_packed();
    let plain = is_simple && image.compression() == UNCOMPRESSED && !image.is_tiled() && layout.predictor == 1;
    let mask = mask(&source, &file, image, &layout)?;
    header.has_mask = mask.is_some();
    let cell_bytes = layout.bytes_per_sample * layout.samples_per_pixel;
    if !plain && (block.0 * block.1).saturating_mul(cell_bytes) > CACHE_BYTES {
        let what = format!("its strips or tiles are over {} MiB each, so it can't be read in parts", CACHE_BYTES >> 20);
        return Err(source.copy(what, ""));
    }
    let places =
        block_places(image, &layout, block, plain).ok_or_else(|| damaged(path, "its table of blocks is wrong"))?;
    let is_compressed = is_simple && ![UNCOMPRESSED, LERC].contains(&image.compression());
    let reader = GeoTiff {
        path: path.to_owned(),
        offsets: places.iter().map(|(at, _)| *at).collect(),
        blocks: is_compressed.then(|| Blocks::new(image, layout, block, places, CACHE_BYTES)),
        has_nodata: header.notes.nodata.is_some(),
        mask,
        layout,
        block,
        plain,
        file,
        bytes,
    };
    Ok((header, Box::new(reader)))
}

fn damaged(path: &Path, cause: impl std::fmt::Display) -> Error {
    Error::in_file(path, format_args!("this TIFF is damaged or cut short: {cause}. Copy or export it again"))
}

fn header(image: &Ifd) -> Result<Header, String> {
    let value = |code| image.tag(code).map(|tag| &tag.value);
    let doubles = |code| value(code).and_then(|value| value.as_f64_vec()).unwrap_or_default();
    let text = |code| value(code).and_then(|value| value.as_str());
    let keys = match value(geo::TAG_GEO_KEY_DIRECTORY).map(|value| value.as_u16_slice().unwrap_or_default()) {
        Some(keys) => GeoKeyDirectory::parse(
            keys,
            &doubles(geo::TAG_GEO_DOUBLE_PARAMS),
            &crs::plain(text(geo::TAG_GEO_ASCII_PARAMS).unwrap_or("")),
        ),
        None => Some(GeoKeyDirectory::new()),
    };
    let keys = keys.ok_or("its coordinate system can't be read")?;
    let crs = Crs::from_keys(&keys, image.tags());
    let mut notes = text(TAG_GDAL_METADATA).map(notes::read).transpose()?.map_or(Notes::default(), |(notes, _)| notes);
    notes.hints.extend(text(TAG_IMAGE_DESCRIPTION).into_iter().flat_map(notes::units_in));
    let nodata = text(geo::TAG_GDAL_NODATA).map(|text| text.trim().replace(',', ".")).filter(|text| !text.is_empty());
    notes.nodata =
        nodata.map(|text| text.parse().map_err(|_| format!("its nodata value is `{text:.40}`"))).transpose()?;
    // As in GDAL, a marker that is too small for 32-bit cells is stored as 0.
    if image.raster_layout().is_ok_and(|layout| layout.bytes_per_sample == 4 && layout.sample_format == 3) {
        notes.nodata = notes.nodata.map(|marker| if marker as f32 == 0.0 { 0.0 } else { marker });
    }

    let (ties, mut sizes) = (doubles(geo::TAG_MODEL_TIEPOINT), doubles(geo::TAG_MODEL_PIXEL_SCALE));
    sizes.resize(3, 0.0);
    let tie = ties.first_chunk::<6>().zip(sizes.first_chunk::<3>().filter(|[x, y, _]| x * y != 0.0));
    if let Some((tie, &[.., scale])) = tie.filter(|_| crs.vertical.unit_m.is_some()) {
        // With a vertical system, GDAL keeps the scale and the offset here.
        if scale != 0.0 && (scale, tie[5]) != (1.0, tie[2]) && notes.scale.or(notes.offset).is_none() {
            (notes.scale, notes.offset) = (Some(scale), Some(tie[5] - tie[2] * scale));
        }
        notes.may_be_an_old_map = scale == 0.0
            && value(TAG_PLANAR_CONFIGURATION).or(value(TAG_GDAL_METADATA)).is_none()
            && image.compression() == UNCOMPRESSED
            && image.tile_offsets().is_some_and(|offsets| offsets.first().is_some_and(|at| at % 4096 == 0))
            && notes.nodata == Some(-9999.0);
    }
    let anchor = RasterType::from_code(keys.get_short(geokeys::GT_RASTER_TYPE).unwrap_or(1));
    let from_tie = tie.map(|(tie, sizes)| GeoTransform::from_tiepoint_and_scale_with_raster_type(tie, sizes, anchor));
    let matrix = doubles(geo::TAG_MODEL_TRANSFORMATION);
    let from_matrix =
        matrix.first_chunk().map(|matrix| GeoTransform::from_transformation_matrix_with_raster_type(matrix, anchor));
    let transform = from_tie
        .or(from_matrix)
        .map(|it| [it.origin_x, it.pixel_width, it.skew_x, it.origin_y, it.skew_y, it.pixel_height]);
    let (rows, cols) = (image.height() as usize, image.width() as usize);
    let has_control_points = transform.is_none() && ties.len() >= 18;
    Ok(Header { format: Format::Tiff, rows, cols, transform, has_control_points, has_mask: false, crs, notes })
}

/// Where each block starts and how long it is. One that was never written starts at 0.
fn block_places(
    image: &Ifd,
    layout: &RasterLayout,
    (rows, cols): (usize, usize),
    plain: bool,
) -> Option<Vec<(u64, u64)>> {
    let offsets = image.tile_offsets().or_else(|| image.strip_offsets())?;
    let lengths = image.tile_byte_counts().or_else(|| image.strip_byte_counts())?;
    // Some writers leave the length of a lone plain strip at 0, as the image's size gives it.
    let is_implied = plain && offsets.len() == 1;
    let place = |(&at, length)| (if length == 0 && !is_implied { 0 } else { at }, length);
    let offsets = Vec::from_iter(offsets.iter().zip(lengths).map(place));
    let covers = rows * cols > 0 && offsets.len() >= layout.height.div_ceil(rows) * layout.width.div_ceil(cols);
    (covers && !offsets.is_empty()).then_some(offsets)
}

fn mask(source: &Source, file: &TiffFile, image: &Ifd, layout: &RasterLayout) -> Result<Option<Mask>> {
    let is_mask =
        |other: &Ifd| other.tag(TAG_NEW_SUBFILE_TYPE).and_then(|tag| tag.value.as_u32()) == Some(SUBFILE_MASK);
    match (layout.samples_per_pixel, image.extra_samples().unwrap_or_default().as_slice()) {
        (1, _) => Ok(file.ifds().iter().position(is_mask).map(|image| Mask { image, band: 0 })),
        (2, [ExtraSample::AssociatedAlpha | ExtraSample::UnassociatedAlpha]) => Ok(Some(Mask { image: 0, band: 1 })),
        (3 | 4, _) if layout.bytes_per_sample == 1 => {
            Err(source.error("it is a picture in colours. Export the raster's raw values, not the rendered image"))
        }
        (bands, _) => {
            let what = format!("it has {bands} bands, and one is needed. If the first holds the values, take it out");
            Err(source.copy(what, "-b 1"))
        }
    }
}

impl Reader for GeoTiff {
    fn read(&self, window: Window) -> Result<Vec<f64>> {
        self.values(window).map_err(|error| damaged(&self.path, error))
    }

    fn is_in_rows(&self) -> bool {
        self.block.1 >= self.layout.width
    }

    fn has_bytes(&self) -> bool {
        (self.layout.sample_format, self.layout.bits_per_sample) == (1, 8)
    }
}

impl GeoTiff {
    fn values(&self, window: Window) -> Result<Vec<f64>, TiffError> {
        let mut values = match &self.blocks {
            Some(blocks) => {
                self.bytes.0.read_ahead(blocks.lacking(window));
                to_numbers(&blocks.read(&self.file, window)?, &self.layout)?
            }
            None if self.plain => to_numbers(&self.plain_rows(window)?, &self.layout)?,
            None => decode(&self.file, 0, 0, window)?,
        };
        if let Some(Mask { image, band }) = self.mask {
            apply_mask(&mut values, decode(&self.file, image, band, window)?);
        }
        if self.has_nodata {
            self.blank_unwritten_blocks(window, &mut values);
        }
        Ok(values)
    }

    /// The window's samples in this CPU's byte order, read row by row.
    fn plain_rows(&self, window: Window) -> Result<Vec<u8>, TiffError> {
        let (tiff, size) = (&self.file, self.layout.bytes_per_sample);
        let mut bytes = Vec::with_capacity(window.cells() * size);
        let starts = window.row_range().map(|row| row as usize).map(|row| {
            let within = (row % self.block.0 * self.layout.width + window.col as usize) * size;
            Some(self.offsets[row / self.block.0])
                .filter(|&strip| strip != 0)
                .map(|it| it.saturating_add(within as u64))
        });
        self.bytes.0.read_ahead(starts.clone().flatten().map(|start| (start, (window.cols * size) as u64)));
        for start in starts {
            match start {
                None => bytes.resize(bytes.len() + window.cols * size, 0),
                Some(start) => bytes.extend(tiff.source().read_exact_at(start, window.cols * size)?),
            }
        }
        if (tiff.byte_order() == ByteOrder::BigEndian) != cfg!(target_endian = "big") {
            bytes.chunks_exact_mut(size).for_each(<[u8]>::reverse);
        }
        Ok(bytes)
    }

    /// The library gives zeros for the blocks that a sparse file leaves out, which would be land at sea level.
    fn blank_unwritten_blocks(&self, window: Window, values: &mut [f64]) {
        let (rows, cols) = self.block;
        for (row, col) in window.blocks_touched(rows, cols) {
            if self.offsets[row * self.layout.width.div_ceil(cols) + col] == 0
                && let Some(part) = window.overlap(Window::new(row * rows, col * cols, rows, cols))
            {
                window.spans(part, window.cols).for_each(|span| values[span].fill(f64::NAN));
            }
        }
    }
}

fn decode(tiff: &TiffFile, image: usize, band: usize, window: Window) -> Result<Vec<f64>, TiffError> {
    let Window { row, col, rows, cols } = window;
    let bytes = tiff.read_band_window_bytes(image, band, row as usize, col as usize, rows, cols)?;
    to_numbers(&bytes, &tiff.ifd(image)?.raster_layout()?)
}

fn to_numbers(bytes: &[u8], layout: &RasterLayout) -> Result<Vec<f64>, TiffError> {
    macro_rules! each {
        ($sample:ty) => {
            bytes.as_chunks().0.iter().map(|&sample| <$sample>::from_ne_bytes(sample) as f64).collect()
        };
    }
    Ok(match (layout.sample_format, layout.bytes_per_sample) {
        (1, 1) => each!(u8),
        (1, 2) => each!(u16),
        (1, 4) => each!(u32),
        (1, 8) => each!(u64),
        (2, 1) => each!(i8),
        (2, 2) => each!(i16),
        (2, 4) => each!(i32),
        (2, 8) => each!(i64),
        (3, 4) => each!(f32),
        (3, 8) => each!(f64),
        _ => return Err(TiffError::UnsupportedBitsPerSample(layout.bits_per_sample)),
    })
}
