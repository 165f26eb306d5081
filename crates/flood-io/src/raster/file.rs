//! Rasters in files: telling the formats apart, nodata, and keeping few files open.

use std::fs::File;
use std::io::Read;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use lru::LruCache;
use parking_lot::Mutex;

use super::{Crs, Raster, ascii, geotiff, sidecar};
use crate::{Error, Grid, Result, Window};

/// What a raster file says before its cells.
pub(super) struct Header {
    pub grid: Grid,
    pub crs: Crs,
    pub nodata: Option<f64>,
}

/// An open raster file.
pub(super) trait Reader: Send + Sync {
    /// The values of a window that lies inside the grid, with NaN for nodata.
    fn read(&self, window: Window) -> Result<Vec<f64>>;
}

/// A storm can be hundreds of rasters, and each open one holds a descriptor and a cache.
const OPEN_FILES_MAX: NonZeroUsize = NonZeroUsize::new(6).unwrap();

static OPEN_FILES: LazyLock<Mutex<LruCache<u64, Arc<dyn Reader>>>> =
    LazyLock::new(|| Mutex::new(LruCache::new(OPEN_FILES_MAX)));

impl Raster {
    /// Opens a GeoTIFF or an ESRI ASCII grid, whichever its first bytes say that it is. Reads only the header.
    pub fn open(path: &Path) -> Result<Raster> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
        let (header, reader) = open(path)?;
        sidecar::check(path, &header)?;
        let Header { grid, crs, .. } = header;
        OPEN_FILES.lock().put(id, reader);
        let path = path.to_owned();
        let reopen = move || match open(&path)? {
            (header, reader) if header.grid == grid => Ok(reader),
            _ => Err(Error::in_file(&path, "the file changed while it was in use. Start the run again")),
        };
        Ok(Raster::new(grid, Arc::new(crs), move |window| {
            let reader = Arc::clone(OPEN_FILES.lock().try_get_or_insert(id, &reopen)?);
            reader.read(window)
        }))
    }
}

fn open(path: &Path) -> Result<(Header, Arc<dyn Reader>)> {
    let mut start = Vec::new();
    let file = File::open(path).map_err(|error| Error::unreadable(path, error))?;
    file.take(4).read_to_end(&mut start).map_err(|error| Error::unreadable(path, error))?;
    match start[..] {
        [] => Err(Error::in_file(path, "the file is empty. Export the raster again")),
        [b'I', b'I', 42 | 43, 0] | [b'M', b'M', 0, 42 | 43] => geotiff::open(path),
        _ => ascii::open(path),
    }
}

/// Whether a stored value stands for nodata.
///
/// The marker is text in both formats, often with fewer digits than the cells have, so they are compared in single
/// precision. The largest floats are markers whether they are declared or not.
pub(super) fn is_nodata(value: f64, marker: Option<f64>) -> bool {
    value.is_nan() || value.abs() > 1e30 || marker.is_some_and(|marker| marker as f32 == value as f32)
}
