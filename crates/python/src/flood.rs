//! The flood solver, for `ledgerline.flood`. That module writes the scenario's text, and reads the small result files.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use ledgerline::private::{blames_input, with_default_rounding};
use ledgerline_flood::io::{self, Grid, Scenario, Values};
use numpy::{PyArray1, PyArrayMethods, PyReadonlyArray2, PyUntypedArrayMethods};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyDict;

/// How often a waiting caller lets Python handle its signals.
const SIGNALS_EVERY: Duration = Duration::from_millis(50);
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

/// A copy of an array in C's order, which a scenario can name by its `path`.
#[pyclass(frozen, module = "ledgerline._native")]
pub struct MemoryRaster(io::MemoryFile);

#[pymethods]
impl MemoryRaster {
    #[new]
    fn new(cells: Cells, transform: [f64; 6], crs: &str) -> PyResult<Self> {
        let (values, shape) = match &cells {
            Cells::U8(array) => (Values::U8(array.as_slice()?), array.shape()),
            Cells::F32(array) => (Values::F32(array.as_slice()?), array.shape()),
            Cells::F64(array) => (Values::F64(array.as_slice()?), array.shape()),
        };
        Ok(Self(values.to_file([shape[0], shape[1]], transform, crs)))
    }

    #[getter]
    fn path(&self) -> String {
        self.0.path().display().to_string()
    }
}

/// Where the cells of a scenario's terrain are.
#[pyfunction]
pub fn flood_grid(py: Python, scenario: String) -> PyResult<Place> {
    aside(py, scenario, |scenario, _| Ok(place(scenario.terrain.grid())))
}

/// Whether a raster's file starts elsewhere than in the north-west.
#[pyfunction]
pub fn is_flipped(path: std::path::PathBuf) -> bool {
    io::Raster::is_flipped(&path)
}

/// Returns the result files by name, and the report's fields as JSON. A map is its array and its transform.
#[pyfunction]
pub fn solve_flood(py: Python, scenario: String, threads: Option<usize>) -> PyResult<(Py<PyDict>, String)> {
    let threads = threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, Into::into));
    let (maps, results) = aside(py, scenario, |scenario, stop| {
        let mut results = ledgerline_flood::solve_privately(scenario, threads, stop)?;
        let files = results.files.extract_if(.., |name, _| name.ends_with(".tif"));
        let files = files.take_while(|_| !stop.load(Ordering::Relaxed));
        let maps = files.map(|(name, bytes)| Ok((name, io::all_cells(io::MemoryFile::new(bytes).path())?)));
        Ok((maps.collect::<io::Result<Vec<_>>>()?, results))
    })?;
    let files = results.files.into_pyobject(py)?;
    for (name, (grid, cells)) in maps {
        let (shape, transform) = place(&grid);
        files.set_item(name, (PyArray1::from_vec(py, cells).reshape(shape)?, transform))?;
    }
    Ok((files.unbind(), serde_json::Value::from(results.fields).to_string()))
}

/// Opens a scenario and does `work` on a thread of its own, which has none of a node's state. Meanwhile this one waits
/// without the GIL. If a signal's handler raises an exception, `work` is told to stop.
///
/// A refusal of the input is a `ValueError`.
fn aside<T: Send>(
    py: Python,
    scenario: String,
    work: impl FnOnce(Scenario, &Arc<AtomicBool>) -> ledgerline::Result<T> + Send,
) -> PyResult<T> {
    let (file, stop) = (&io::MemoryFile::new(scenario.into()), &Arc::new(AtomicBool::new(false)));
    let outcome = py.detach(|| {
        std::thread::scope(|scope| {
            let (alive, ended) = mpsc::channel::<()>();
            let worker = std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, move || {
                let _alive = alive;
                with_default_rounding(|| work(Scenario::open(file.path())?, stop))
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
        let message = format!("{error:#}").replace(&*file.path().to_string_lossy(), "scenario");
        if blames_input(&error) { PyValueError::new_err(message) } else { crate::Error::new_err(message) }
    })
}
