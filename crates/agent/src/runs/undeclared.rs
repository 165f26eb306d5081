//! Watching what a user's program reads on this machine besides the files that were sent with it.

use std::path::{Path, PathBuf};

use ledgerline_api::package::Package;
use ledgerline_files::{Pin, resolved};
use ledgerline_host::Exec;
use ledgerline_host::undeclared::{Named, Surroundings, Watch};

/// Begins that for a run whose folder is `dir`, within the agent's `own`. A flood or a task list reads nothing else.
pub(crate) fn watch(
    package: &Package,
    exec: &mut Exec,
    pins: &[Pin],
    dir: &Path,
    own: &Path,
) -> std::io::Result<Option<Watch>> {
    let Some(folder) = exec.folder.as_ref().filter(|_| !package.is_built_in("flood") && !package.is_built_in("tasks"))
    else {
        return Ok(None);
    };
    let (mut files, working_folder) =
        (Vec::from_iter(pins.iter().map(|pin| PathBuf::from(pin.absolute()))), resolved(folder.as_ref()));
    // An executable is pinned after its inputs.
    files.sort_by_key(|file| *file != exec.program);
    let around = Surroundings {
        named: Named::by(&files, &working_folder),
        working_folder,
        folders: Vec::new(),
        out: resolved(own),
        inputs: files.iter().map(|file| resolved(file)).chain([resolved(own)]).collect(),
        outputs: package.folders.written.iter().map(|path| resolved(path)).collect(),
        // The nodes get the same variables whenever they start.
        is_a_setting: Box::new(|_| false),
    };
    let watch = Watch::begin(around, None, dir)?;
    exec.env.push(watch.variable());
    Ok(Some(watch))
}
