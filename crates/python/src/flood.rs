//! The flood solver, for `ledgerline.flood`. That module writes the scenario's text, and reads the small result files.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use ledgerline::private::{blames_input, with_default_rounding};
use ledgerline_api::store::S3Inputs;
use ledgerline_chunks::objects::with_buckets;
use ledgerline_flood::io::{self, Grid, Scenario, Values};
use ledgerline_flood_files::units::{Label, Unit, split_factor, time_s};
use ledgerline_results::{Checksum, REPORT_FILE, Report, Status};
use numpy::{PyArray1, PyArray2, PyArrayMethods, PyReadonlyArray2, PyUntypedArrayMethods};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;

/// How often a waiting caller lets Python handle its signals.
pub const SIGNALS_EVERY: Duration = Duration::from_millis(50);
/// As much as the command's main thread has.
pub const STACK_BYTES: usize = 8 << 20;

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
    fn raster(cells: Cells, transform: [f64; 6], crs: &str, unit: &str) -> PyResult<Self> {
        let (values, shape) = match &cells {
            Cells::U8(array) => (Values::U8(array.as_slice()?), array.shape()),
            Cells::F32(array) => (Values::F32(array.as_slice()?), array.shape()),
            Cells::F64(array) => (Values::F64(array.as_slice()?), array.shape()),
        };
        Ok(Self { inside: Vec::new(), own: values.to_file([shape[0], shape[1]], transform, crs, unit) })
    }

    /// A file with these bytes.
    #[staticmethod]
    fn file(bytes: Vec<u8>) -> Self {
        Self { inside: Vec::new(), own: io::MemoryFile::for_any_folder(bytes) }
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

/// Where the cells of a scenario's terrain are, and whether any of its files starts elsewhere than in the north-west.
/// Its paths count from `folder`.
#[pyfunction]
pub fn flood_grid(py: Python, scenario: String, folder: PathBuf, reads_s3: bool) -> PyResult<(Place, bool)> {
    aside(py, ("scenario", io::MemoryFile::in_folder(&folder, scenario.into())), reads_s3, |file, _| {
        let scenario = Scenario::open(file)?;
        let files = &scenario.inputs()[1..];
        Ok((place(scenario.terrain.grid()), files.iter().any(|file| io::Raster::is_flipped(file))))
    })
}

/// How many of the `wanted` unit make the `stated` one, if both are known and measure the same.
#[pyfunction]
pub fn unit_ratio(stated: &str, wanted: &str) -> Option<f64> {
    let by = |read: fn(&str) -> Option<Unit>| {
        let (stated, wanted) = read(stated).zip(read(wanted))?;
        (stated.dimension == wanted.dimension).then_some(stated.size / wanted.size)
    };
    // Other words may follow a unit, as in `m NAP`, but a number before it is a factor.
    let of_label =
        |text: &str| Unit::given(text).or_else(|| Label::read(text).unit().filter(|_| split_factor(text).is_none()));
    by(Unit::of_wind).or_else(|| by(of_label)).or_else(|| Some(time_s(stated)? / time_s(wanted)?))
}

/// The cells of the map with this name and these bytes, and its transform.
#[pyfunction]
pub fn read_map<'py>(py: Python<'py>, name: &str, bytes: &[u8]) -> PyResult<(Bound<'py, PyArray2<f32>>, [f64; 6])> {
    let (grid, cells) =
        aside(py, (name, io::MemoryFile::new(bytes.into())), false, |file, _| Ok(io::all_cells(file)?))?;
    let (shape, transform) = place(&grid);
    Ok((PyArray1::from_vec(py, cells).reshape(shape)?, transform))
}

/// Returns the result files by name, and the report's fields as JSON.
#[pyfunction]
pub fn solve_flood(
    py: Python,
    scenario: String,
    threads: Option<usize>,
    reads_s3: bool,
) -> PyResult<(BTreeMap<String, Vec<u8>>, String)> {
    let threads = threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, Into::into));
    let solve = |file: &Path, stop: &_| ledgerline_flood::solve_privately(Scenario::open(file)?, threads, stop);
    let results = aside(py, ("scenario", io::MemoryFile::new(scenario.into())), reads_s3, solve)?;
    Ok((results.files, serde_json::Value::from(results.fields).to_string()))
}

/// Does `work` with a scenario's inputs as a new process would: with the default rounding, and knowing nothing of S3.
pub fn as_one_call<T>(reads_s3: bool, work: impl FnOnce() -> T) -> T {
    with_buckets(reads_s3.then(|| Arc::new(S3Inputs::default()) as _), || with_default_rounding(work))
}

/// Does `work` with a file that messages call by this name, on a thread of its own, which has none of a node's state.
/// Meanwhile this one waits without the GIL. If a signal's handler raises an exception, `work` is told to stop.
///
/// A refusal of the input is a `ValueError`.
fn aside<T: Send>(
    py: Python,
    (name, file): (&str, io::MemoryFile),
    reads_s3: bool,
    work: impl FnOnce(&Path, &Arc<AtomicBool>) -> ledgerline::Result<T> + Send,
) -> PyResult<T> {
    let (file, stop) = (&file, &Arc::new(AtomicBool::new(false)));
    let outcome = py.detach(|| {
        std::thread::scope(|scope| {
            let (alive, ended) = mpsc::channel::<()>();
            let worker = std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, move || {
                let _alive = alive;
                as_one_call(reads_s3, || work(file.path(), stop))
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
