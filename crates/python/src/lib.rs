//! The compiled part of the Python module: whatever a task passes through. Defaults, documentation and the public
//! classes are in `python/ledgerline`.

mod apart;
mod blame;
mod call;
mod cell;
mod checksums;
mod chunks;
mod client;
mod compiled;
mod confined;
mod copy;
mod digest;
mod flood;
mod grid;
mod kernel;
mod kinds;
mod own;
mod padding;
mod parameters;
mod printing;
mod session;
mod tiles;
mod total;
mod trail;
mod unset;
mod value;
mod views;
mod walker;
mod watch;

use pyo3::prelude::*;

pyo3::create_exception!(ledgerline, Error, pyo3::exceptions::PyException, "The run has failed.");
pyo3::create_exception!(ledgerline, NoAnswer, Error, "The cluster has not answered. The call may have taken effect.");

/// Says that the process ends well, or becomes another program, without its exit handlers.
#[pyfunction]
fn leave_on_purpose() {
    ledgerline::leave_on_purpose();
}

/// Keeps the audit from running this thread's task a second time.
#[pyfunction]
fn waive_audit() {
    ledgerline::raw::waive_audit();
}

// The check for kept views counts references, and the kernels' guards share state, both without locks of their own.
#[pymodule(name = "_native", gil_used = true)]
fn native(module: &Bound<PyModule>) -> PyResult<()> {
    module.add("Error", module.py().get_type::<Error>())?;
    module.add("NoAnswer", module.py().get_type::<NoAnswer>())?;
    module.add("DEFAULT_OUT", ledgerline::DEFAULT_OUT)?;
    module.add("OUT_ENV", ledgerline::OUT_ENV)?;
    module.add("__version__", env!("CARGO_PKG_VERSION"))?;
    module.add_class::<cell::Cell>()?;
    module.add_class::<client::Client>()?;
    module.add_class::<client::RunFiles>()?;
    module.add_class::<flood::MemoryInput>()?;
    module.add_class::<grid::Grid>()?;
    module.add_class::<kernel::Kernel>()?;
    module.add_class::<session::Placement>()?;
    module.add_function(wrap_pyfunction!(session::allow_pure_kernels, module)?)?;
    module.add_function(wrap_pyfunction!(session::allow_flood_solver, module)?)?;
    module.add_function(wrap_pyfunction!(session::ignores_caches, module)?)?;
    module.add_function(wrap_pyfunction!(session::reads_lazily, module)?)?;
    module.add_class::<session::Session>()?;
    module.add_class::<tiles::Array>()?;
    module.add_class::<tiles::Tile>()?;
    module.add_class::<tiles::Tiles>()?;
    module.add_class::<value::Each>()?;
    module.add_class::<watch::Slot>()?;
    module.add_class::<trail::Trail>()?;
    module.add_class::<watch::Watch>()?;
    module.add_function(wrap_pyfunction!(unset::clear_new_arrays, module)?)?;
    module.add_function(wrap_pyfunction!(flood::flood_grid, module)?)?;
    module.add_function(wrap_pyfunction!(flood::unit_ratio, module)?)?;
    module.add_function(wrap_pyfunction!(checksums::file_checksums, module)?)?;
    module.add_function(wrap_pyfunction!(checksums::is_report_altered, module)?)?;
    module.add_function(wrap_pyfunction!(flood::read_map, module)?)?;
    module.add_function(wrap_pyfunction!(flood::solve_flood, module)?)?;
    module.add_function(wrap_pyfunction!(kinds::forget_kinds, module)?)?;
    module.add_function(wrap_pyfunction!(printing::take_printed, module)?)?;
    module.add_function(wrap_pyfunction!(leave_on_purpose, module)?)?;
    module.add_function(wrap_pyfunction!(waive_audit, module)?)?;
    module.add_function(wrap_pyfunction!(apart::apart, module)?)?;
    module.add_function(wrap_pyfunction!(own::without_mirror, module)?)?;
    module.add_function(wrap_pyfunction!(compiled::fail_compiled_kernel, module)?)
}
