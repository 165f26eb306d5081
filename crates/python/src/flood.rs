//! The flood solver, for `ledgerline.flood`. That module writes the scenario's text, and reads the small result files.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use ledgerline::private::{blames_input, with_default_rounding};
use ledgerline_flood::io::{self, Grid, Scenario, Values};
use ledgerline_results::{Checksum, REPORT_FILE, Report, Status};
use numpy::{PyArray1, PyArray2, PyArrayMethods, PyReadonlyArray2, PyUntypedArrayMethods};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;

/// How often a waiting caller lets Python handle its signals.
pub const SIGNALS_EVERY: Duration = Duration::from_millis(50);
/// As much as the command's main thread has.
const STACK_BYTES: usize = 8 << 20;

/// Rows and columns, and GDAL's six numbers.
type Place = ([usize; 2], [f64; 6]);

fn place(grid: &Grid) -> Place {
    ([grid.rows, grid.cols], [grid.west, grid.cell_width, 0.0, grid.north, 0.0, -grid.cell_height])
}

#[derive(FromPyObject)]
enum Cells<'py> {
    U8(PyReadonlyArray2<'py, u8>),
    F32(PyReadonlyArray2<'py, f32>),
    F64(PyReadonlyArray2<'py, f64>),
}

/// A file or a folder in memory, which a scenario can name by its `path`.
#[pyclass(frozen, module = "ledgerline._native")]
pub struct MemoryInput {
    // They are dropped first, since another folder may get this one's name.
    inside: Vec<io::MemoryFile>,
    own: io::MemoryFile,
}

#[pymethods]
impl MemoryInput {
    /// A copy of an array in C's order.
    #[staticmethod]
    fn raster(cells: Cells, transform: [f64; 6], crs: &str) -> PyResult<Self> {
        let (values, shape) = match &cells {
            Cells::U8(array) => (Values::U8(array.as_slice()?), array.shape()),
            Cells::F32(array) => (Values::F32(array.as_slice()?), array.shape()),
            Cells::F64(array) => (Values::F64(array.as_slice()?), array.shape()),
        };
        Ok(Self { inside: Vec::new(), own: values.to_file([shape[0], shape[1]], transform, crs) })
    }

    /// Results with these files, and a report that vouches for them.
    #[staticmethod]
    fn results(files: BTreeMap<String, PyBackedBytes>) -> Self {
        let checksums = files.iter().map(|(name, bytes)| (name.clone(), Checksum::of(bytes))).collect();
        let report = Report { status: Status::Complete, checksums, ..Report::default() }.to_json();
        let all =
            files.iter().map(|(name, bytes)| (name.as_str(), &bytes[..])).chain([(REPORT_FILE, report.as_bytes())]);
        let own = io::MemoryFile::new(Vec::new());
        Self { inside: all.map(|(name, bytes)| own.inside(name, bytes.into())).collect(), own }
    }

    #[getter]
    fn path(&self) -> String {
        self.own.path().display().to_string()
    }

    /// A file's bytes.
    fn content(&self) -> &[u8] {
        self.own.bytes()
    }

    /// A hash of all that it holds. A folder's report has its names.
    fn digest(&self, py: Python) -> String {
        let mut hasher = blake3::Hasher::new();
        py.detach(|| self.inside.iter().chain([&self.own]).for_each(|file| _ = hasher.update(file.bytes())));
        hasher.finalize().to_string()
    }

    /// Copies it to a disk.
    fn write(&self, py: Python, to: PathBuf) -> std::io::Result<()> {
        let write_inside = |file: &io::MemoryFile| {
            let path = to.join(file.path().strip_prefix(self.own.path()).expect("it is inside"));
            path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(&path, file.bytes()))
        };
        let write_all = || match self.inside.is_empty() {
            true => fs::write(&to, self.own.bytes()),
            false => self.inside.iter().try_for_each(write_inside),
        };
        py.detach(write_all).map_err(ledgerline_files::about(&to))
    }
}

/// Where the cells of a scenario's terrain are.
#[pyfunction]
pub fn flood_grid(py: Python, scenario: String) -> PyResult<Place> {
    aside(py, ("scenario", scenario.into()), |file, _| Ok(place(Scenario::open(file)?.terrain.grid())))
}

/// Whether a raster's file starts elsewhere than in the north-west.
#[pyfunction]
pub fn is_flipped(path: PathBuf) -> bool {
    io::Raster::is_flipped(&path)
}

/// The cells of the map with this name and these bytes, and its transform.
#[pyfunction]
pub fn read_map<'py>(py: Python<'py>, name: &str, bytes: &[u8]) -> PyResult<(Bound<'py, PyArray2<f32>>, [f64; 6])> {
    let (grid, cells) = aside(py, (name, bytes.into()), |file, _| Ok(io::all_cells(file)?))?;
    let (shape, transform) = place(&grid);
    Ok((PyArray1::from_vec(py, cells).reshape(shape)?, transform))
}

/// Returns the result files by name, and the report's fields as JSON.
#[pyfunction]
pub fn solve_flood(
    py: Python,
    scenario: String,
    threads: Option<usize>,
) -> PyResult<(BTreeMap<String, Vec<u8>>, String)> {
    let threads = threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, Into::into));
    let solve = |file: &Path, stop: &_| ledgerline_flood::solve_privately(Scenario::open(file)?, threads, stop);
    let results = aside(py, ("scenario", scenario.into()), solve)?;
    Ok((results.files, serde_json::Value::from(results.fields).to_string()))
}

/// Does `work` with a file of this name and these bytes, on a thread of its own, which has none of a node's state.
/// Meanwhile this one waits without the GIL. If a signal's handler raises an exception, `work` is told to stop.
///
/// A refusal of the input is a `ValueError`.
fn aside<T: Send>(
    py: Python,
    (name, bytes): (&str, Vec<u8>),
    work: impl FnOnce(&Path, &Arc<AtomicBool>) -> ledgerline::Result<T> + Send,
) -> PyResult<T> {
    let (file, stop) = (&io::MemoryFile::new(bytes), &Arc::new(AtomicBool::new(false)));
    let outcome = py.detach(|| {
        std::thread::scope(|scope| {
            let (alive, ended) = mpsc::channel::<()>();
            let worker = std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, move || {
                let _alive = alive;
                with_default_rounding(|| work(file.path(), stop))
            })?;
            while ended.recv_timeout(SIGNALS_EVERY) == Err(RecvTimeoutError::Timeout) {
                if let Some(Err(raised)) = Python::try_attach(|py| py.check_signals()) {
                    stop.store(true, Ordering::Relaxed);
                    return Err(raised);
                }
            }
            Ok(worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        })
    })?;
    outcome.map_err(|error| {
        let message = format!("{error:#}").replace(&*file.path().to_string_lossy(), name);
        if blames_input(&error) { PyValueError::new_err(message) } else { crate::Error::new_err(message) }
    })
}
