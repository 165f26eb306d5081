//! Rasters in files: telling the formats apart, and turning stored numbers into values.

use std::path::Path;
use std::sync::Arc;

use super::cells::Raster;
use super::crs::Crs;
use super::format::{Header, Reader, apply_mask, is_nodata, is_unmarked};
use super::notes::Notes;
use super::open_files::{CACHE_BYTES, Slot};
use super::source::Source;
use super::{array, ascii, geotiff, sidecar};
use crate::files::Bytes;
use crate::{Error, Grid, Result, Window};

/// An open raster file, with the mask that is beside it.
struct Files {
    cells: Box<dyn Reader>,
    mask: Option<Box<dyn Reader>>,
}

/// What a VRT says of all its tiles. It overrules what they say.
#[derive(Clone)]
pub struct Told {
    pub notes: Notes,
    pub crs: Crs,
}

impl Raster {
    /// Opens a GeoTIFF or an ESRI ASCII grid, whichever its first bytes say that it is, with the files beside it that
    /// say more of it. Reads no cell. Values are scaled, but stay in the file's unit.
    pub fn open(path: &Path) -> Result<Raster> {
        Ok(Raster::open_with_source(path)?.0)
    }

    /// Whether this is a single raster whose rows start in the south, or whose columns start in the east.
    pub fn is_flipped(path: &Path) -> bool {
        open(path).is_ok_and(|(_, _, source, _)| source.is_flipped)
    }

    /// Opens a raster, with what its file says of it.
    pub fn open_with_source(path: &Path) -> Result<(Raster, Source)> {
        open_raster(path, None)
    }
}

/// `told` comes with the markers that the VRT has for this tile, unless it goes by the tile's own.
pub(super) fn open_raster(path: &Path, told: Option<(&Told, Option<&[f64]>)>) -> Result<(Raster, Source)> {
    let (grid, flips, mut source, files) = open(path)?;
    if let Some((Told { notes, crs }, markers)) = told {
        if source.notes.is_packed() && !notes.is_packed() {
            let fix =
                "If they hold, build the VRT again with gdalbuildvrt. If not, copy it to a GeoTIFF with gdal_translate";
            return Err(source.error(format_args!("it has a scale or an offset, and its VRT has neither. {fix}")));
        }
        if source.notes.nodata.take_if(|own| markers.is_some_and(|markers| is_unmarked(*own, markers))).is_some() {
            source.declares_gaps = false;
        }
        source.notes.add(notes.clone());
        (source.notes.scale, source.notes.offset) = (notes.scale, notes.offset);
        let vertical = if crs.vertical.unit_m.is_some() { crs.vertical } else { source.crs.vertical };
        if crs.is_stated() {
            let mut crs = crs.clone();
            crs.vertical = vertical;
            (source.crs, source.unseen_prj) = (Arc::new(crs), None);
        }
    }
    let (nodata, (scale, offset)) = (source.notes.nodata, source.notes.unpacking());
    if !scale.is_normal() || !offset.is_finite() {
        return Err(source.error(format_args!("its scale is {scale} and its offset {offset}, which leaves no values")));
    }
    let (slot, cache_bytes) = (Slot::new(), grid.window().cells().saturating_mul(8).min(CACHE_BYTES));
    slot.get(|| Ok((files, cache_bytes)))?;
    let path = path.to_owned();
    let reopen = move || match open(&path)? {
        (now, now_flips, _, files) if (now, now_flips) == (grid, flips) => Ok((files, cache_bytes)),
        _ => Err(Error::in_file(&path, "the file changed while it was in use. Start the run again")),
    };
    let read = move |window| {
        let mut values = slot.get(&reopen)?.read(&grid, window, flips)?;
        unpack(&mut values, nodata, scale, offset);
        Ok(values)
    };
    Ok((Raster::new(grid, Arc::clone(&source.crs), read), source))
}

/// Turns stored numbers into values.
fn unpack(values: &mut [f64], nodata: Option<f64>, scale: f64, offset: f64) {
    for value in values {
        *value = if is_nodata(*value, nodata) { f64::NAN } else { *value * scale + offset };
    }
}

fn open(path: &Path) -> Result<(Grid, Flips, Source, Files)> {
    let file = Bytes::open(path)?;
    let start = file.start(4).map_err(|error| Error::unreadable(path, error))?;
    let (mut header, cells) = match start[..] {
        [] => Err(Error::in_file(path, "the file is empty. Export the raster again")),
        [b'P', b'K', 3, 4] | [0x1f, 0x8b, ..] => Err(Error::in_file(path, "it is an archive. Unpack it")),
        [b'I', b'I', 42 | 43, 0] | [b'M', b'M', 0, 42 | 43] => geotiff::open(path, file),
        _ if start == array::MAGIC => array::open(path, file),
        _ => ascii::open(path, file),
    }?;
    let (mut source, rivals) = sidecar::apply(path, &mut header)?;
    source.has_bytes = cells.has_bytes() || source.notes.copied_gaps == Some(true);
    source.is_in_rows = cells.is_in_rows();
    let (grid, flips) = place(&header, &source)?;
    source.is_flipped = flips != (false, false);
    rivals.check(&source, &grid)?;
    let open_mask = |path: &Path| match geotiff::open(path, Bytes::open(path)?)? {
        (mask, cells) if (mask.rows, mask.cols) == (header.rows, header.cols) => Ok(cells),
        _ => Err(Error::in_file(
            path,
            "this mask has another size than its raster. Delete it if it is left from another",
        )),
    };
    let mask = source.mask.as_deref().map(open_mask).transpose()?;
    Ok((grid, flips, source, Files { cells, mask }))
}

/// Whether a file's rows run from south to north, and whether its columns run from east to west.
type Flips = (bool, bool);

pub(super) fn place(header: &Header, source: &Source) -> Result<(Grid, Flips)> {
    let Header { rows, cols, .. } = *header;
    if header.has_control_points {
        return Err(source.warp("it is placed by control points, and must be a north-up grid", "-r near"));
    }
    if !(header.transform.is_some() && header.crs.is_stated()) && sidecar::has_foreign(&source.path) {
        return Err(source.copy("its position may be in the .aux or .tab file beside it, which is not read", ""));
    }
    let Some([x, width, x_skew, y, y_skew, height]) = header.transform else {
        return Err(source
            .error("this TIFF doesn't say where its cells are. Export it as a GeoTIFF, or put its .tfw beside it"));
    };
    // Less than a thousandth of a cell over the whole grid is rounding.
    if (x_skew * rows as f64).abs() > 1e-3 * width.abs() || (y_skew * cols as f64).abs() > 1e-3 * height.abs() {
        return Err(source.warp("the grid is rotated, and must be north-up", "-r near"));
    }
    let (west, north) = (x.min(x + width * cols as f64), y.max(y + height * rows as f64));
    let grid =
        Grid { rows, cols, west, north, cell_width: width.abs(), cell_height: height.abs(), unit_m: header.crs.unit_m };
    let is_sound = |number: &f64| number.abs() < 1e12;
    if ![x, y, x_skew, y_skew, grid.east(), grid.south()].iter().all(is_sound)
        || grid.cell_width.min(grid.cell_height) < 1e-9
    {
        return Err(source.error(format_args!("its cells of {width} by {height} from x = {x}, y = {y} are nowhere")));
    }
    Ok((grid, (height > 0.0, width < 0.0)))
}

impl Files {
    /// A window's stored numbers, from north to south and from west to east.
    fn read(&self, grid: &Grid, window: Window, (flips_rows, flips_cols): Flips) -> Result<Vec<f64>> {
        let row = if flips_rows { grid.rows as isize - window.row_range().end } else { window.row };
        let col = if flips_cols { grid.cols as isize - window.col_range().end } else { window.col };
        let stored = Window { row, col, ..window };
        let mut values = self.cells.read(stored)?;
        if let Some(mask) = &self.mask {
            apply_mask(&mut values, mask.read(stored)?);
        }
        if flips_rows {
            values.reverse();
        }
        if flips_rows != flips_cols {
            values.chunks_mut(window.cols).for_each(<[f64]>::reverse);
        }
        Ok(values)
    }
}
