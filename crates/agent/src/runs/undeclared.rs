//! Watching what a user's program reads on this machine besides the files that were sent with it.

use std::path::Path;

use ledgerline_api::package::Package;
use ledgerline_files::{Pin, resolved};
use ledgerline_host::Exec;
use ledgerline_host::watch::{Surroundings, UNWATCHED_ENV, Watch, check_system};

/// Begins that for a run within the agent's `own` folder. A flood or a task list reads nothing else.
pub(crate) fn watch(package: &Package, exec: &Exec, pins: &[Pin], own: &Path) -> Option<Watch> {
    if package.is_built_in("flood") || package.is_built_in("tasks") {
        return None;
    }
    let around = Surroundings {
        working_folder: resolved(exec.folder.as_ref()?.as_ref()),
        program: resolved(exec.program.as_ref()),
        inputs: pins.iter().map(Pin::absolute).chain([own]).map(resolved).collect(),
        outputs: package.folders.written.iter().map(|path| resolved(path)).collect(),
        counts_packages: false,
    };
    let is_wanted = package.env.iter().all(|(name, _)| name != UNWATCHED_ENV);
    is_wanted.then(|| Watch::for_coordinator(around, check_system().is_ok()))
}
