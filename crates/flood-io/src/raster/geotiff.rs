//! Reading GeoTIFF. The library decodes; this file adds what GDAL means by nodata, masks, scale and offset.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use geotiff_reader::GeoTiffFile;
use tiff_reader::constants::TAG_NEW_SUBFILE_TYPE;
use tiff_reader::{ByteOrder, ExtraSample, Ifd, OpenOptions, RasterLayout, TiffError, TiffFile};

use super::Crs;
use super::file::{Header, Reader, is_nodata};
use crate::{Error, Grid, Result, Window};

const TAG_GDAL_METADATA: u16 = 42112;
const SUBFILE_MASK: u32 = 4;
const UNCOMPRESSED: u16 = 1;
/// Enough for the strips under one row of solver blocks on a grid 30,000 cells wide.
const CACHE_BYTES: usize = 64 << 20;
const RETILE: &str = "gdal_translate -co TILED=YES -co COMPRESS=DEFLATE";

struct GeoTiff {
    path: PathBuf,
    file: GeoTiffFile,
    layout: RasterLayout,
    /// The rows and columns of a strip or tile.
    block: (usize, usize),
    /// Where each strip or tile starts, or 0 for one that was never written.
    offsets: Vec<u64>,
    /// The strips are plain samples, so a window's rows can be read without their neighbours.
    plain: bool,
    mask: Option<Mask>,
    nodata: Option<f64>,
    scale: f64,
    offset: f64,
}

/// A band that is 0 where the first has no data.
#[derive(Clone, Copy)]
struct Mask {
    image: usize,
    band: usize,
}

pub(super) fn open(path: &Path) -> Result<(Header, Arc<dyn Reader>)> {
    let options = OpenOptions { block_cache_bytes: CACHE_BYTES, block_cache_slots: 4096, ..OpenOptions::default() };
    let file = GeoTiffFile::open_with_options(path, options).map_err(|error| match error {
        geotiff_reader::Error::NotGeoTiff => unplaced(path),
        error => damaged(path, error),
    })?;
    let image = &file.tiff().ifds()[file.base_ifd_index()];
    let layout = image.raster_layout().map_err(|error| damaged(path, error))?;
    let block = match (image.tile_height(), image.tile_width()) {
        (Some(rows), Some(cols)) => (rows as usize, cols as usize),
        _ => ((image.rows_per_strip() as usize).min(layout.height), layout.width),
    };
    let plain = image.compression() == UNCOMPRESSED
        && !image.is_tiled()
        && (layout.samples_per_pixel, layout.predictor, image.fill_order()) == (1, 1, 1)
        && !layout.is_bit_packed();
    if !plain && (block.0 * block.1).saturating_mul(layout.bytes_per_sample * layout.samples_per_pixel) > CACHE_BYTES {
        let what = format!("its strips or tiles are over {} MiB each, so it can't be read in parts", CACHE_BYTES >> 20);
        return Err(Error::with_command(path, what, RETILE));
    }
    let crs = Crs::from_keys(file.geokeys(), image, gdal_item(image, "unittype"));
    let number =
        |text: Option<&str>| text.map(|text| text.trim().parse::<f64>().map_err(|e| damaged(path, e))).transpose();
    let header = Header { grid: grid(path, &file, crs.unit_m)?, crs, nodata: number(file.nodata())? };
    let reader = GeoTiff {
        path: path.to_owned(),
        offsets: block_offsets(image, &layout, block).ok_or_else(|| damaged(path, "its table of blocks is wrong"))?,
        mask: mask(path, &file, image)?,
        nodata: header.nodata,
        scale: number(gdal_item(image, "scale"))?.unwrap_or(1.0),
        offset: number(gdal_item(image, "offset"))?.unwrap_or(0.0),
        layout,
        block,
        plain,
        file,
    };
    Ok((header, Arc::new(reader)))
}

fn damaged(path: &Path, cause: impl std::fmt::Display) -> Error {
    Error::with_command(
        path,
        format_args!("this TIFF is damaged, cut short or of a kind not read here: {cause}"),
        RETILE,
    )
}

fn unplaced(path: &Path) -> Error {
    let what = "this TIFF doesn't say where its cells are, and a .tfw or .aux.xml beside it is not read";
    Error::with_command(path, what, "gdal_translate")
}

fn grid(path: &Path, file: &GeoTiffFile, unit_m: f64) -> Result<Grid> {
    let to_map = file.transform().ok_or_else(|| unplaced(path))?;
    if to_map.skew_x != 0.0 || to_map.skew_y != 0.0 || to_map.pixel_width <= 0.0 || to_map.pixel_height >= 0.0 {
        return Err(Error::with_command(path, "the grid is rotated or flipped, and must be north-up", "gdalwarp"));
    }
    Ok(Grid {
        rows: file.height() as usize,
        cols: file.width() as usize,
        west: to_map.origin_x,
        north: to_map.origin_y,
        cell_width: to_map.pixel_width,
        cell_height: -to_map.pixel_height,
        unit_m,
    })
}

fn block_offsets(image: &Ifd, layout: &RasterLayout, (rows, cols): (usize, usize)) -> Option<Vec<u64>> {
    let offsets = image.tile_offsets().or_else(|| image.strip_offsets())?;
    let lengths = image.tile_byte_counts().or_else(|| image.strip_byte_counts())?;
    let offsets: Vec<u64> = offsets.iter().zip(lengths).map(|(&at, length)| if length == 0 { 0 } else { at }).collect();
    let covers = rows * cols > 0 && offsets.len() >= layout.height.div_ceil(rows) * layout.width.div_ceil(cols);
    (covers && !offsets.is_empty()).then_some(offsets)
}

fn mask(path: &Path, file: &GeoTiffFile, image: &Ifd) -> Result<Option<Mask>> {
    let is_mask =
        |other: &Ifd| other.tag(TAG_NEW_SUBFILE_TYPE).and_then(|tag| tag.value.as_u32()) == Some(SUBFILE_MASK);
    match (file.band_count(), image.extra_samples().unwrap_or_default().as_slice()) {
        (1, _) => Ok(file.tiff().ifds().iter().position(is_mask).map(|image| Mask { image, band: 0 })),
        (2, [ExtraSample::AssociatedAlpha | ExtraSample::UnassociatedAlpha]) => {
            Ok(Some(Mask { image: file.base_ifd_index(), band: 1 }))
        }
        (bands, _) => {
            let what = format!("it has {bands} bands, and one is needed. If the first holds the values, take it out");
            Err(Error::with_command(path, what, "gdal_translate -b 1"))
        }
    }
}

/// The text of the first `<Item ... role="ROLE">TEXT</Item>` in GDAL's own tag.
fn gdal_item<'a>(image: &'a Ifd, role: &str) -> Option<&'a str> {
    let (_, item) = image.tag(TAG_GDAL_METADATA)?.value.as_str()?.split_once(&format!("role=\"{role}\""))?;
    Some(item.split_once('>')?.1.split_once('<')?.0)
}

impl Reader for GeoTiff {
    fn read(&self, window: Window) -> Result<Vec<f64>> {
        self.values(window).map_err(|error| damaged(&self.path, error))
    }
}

impl GeoTiff {
    fn values(&self, window: Window) -> Result<Vec<f64>, TiffError> {
        let tiff = self.file.tiff();
        let mut values = match self.plain {
            true => to_numbers(&self.plain_rows(window)?, &self.layout)?,
            false => decode(tiff, self.file.base_ifd_index(), 0, window)?,
        };
        for value in &mut values {
            *value = if is_nodata(*value, self.nodata) { f64::NAN } else { *value * self.scale + self.offset };
        }
        if let Some(Mask { image, band }) = self.mask {
            let masked = values.iter_mut().zip(decode(tiff, image, band, window)?).filter(|(_, mask)| *mask == 0.0);
            masked.for_each(|(value, _)| *value = f64::NAN);
        }
        self.blank_unwritten_blocks(window, &mut values);
        Ok(values)
    }

    /// The window's samples in this CPU's byte order, read row by row.
    fn plain_rows(&self, window: Window) -> Result<Vec<u8>, TiffError> {
        let (tiff, size) = (self.file.tiff(), self.layout.bytes_per_sample);
        let mut bytes = Vec::with_capacity(window.cells() * size);
        for row in window.row_range().map(|row| row as usize) {
            let strip = self.offsets[row / self.block.0];
            let within = (row % self.block.0 * self.layout.width + window.col as usize) * size;
            match strip {
                0 => bytes.resize(bytes.len() + window.cols * size, 0),
                _ => {
                    bytes.extend(tiff.source().read_exact_at(strip.saturating_add(within as u64), window.cols * size)?)
                }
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
