//! The Python that a script began with, on a machine that has been upgraded since.
//!
//! A script takes Ledgerline's module from its machine. Each agent tells the registry its Python, and a run keeps those that
//! the cluster had at its submission. So if an upgrade leaves the old environment in place, the script goes on in it.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use ledgerline_api::package::Pythons;
use ledgerline_core::protocol::Build;

/// The agent's own Python, unless it is just whichever the `PATH` has. It blocks the first time.
pub(crate) fn own() -> Option<&'static Path> {
    static OWN: LazyLock<Option<PathBuf>> = LazyLock::new(|| {
        // An upgrade may turn a link to its folder. The file's own link leads out of its environment.
        let python = ledgerline_host::python();
        Some(python.parent()?.canonicalize().ok()?.join(python.file_name()?))
    });
    OWN.as_deref()
}

/// One release's Python.
#[derive(Clone)]
pub(crate) struct Earlier {
    pub release: String,
    pub python: PathBuf,
}

impl Earlier {
    /// The one of a run's Pythons that is to be used here in place of the agent's own, if any. It blocks.
    pub fn among(Pythons { release, paths }: &Pythons) -> Option<Self> {
        // An environment that the agent's release has been installed into no longer has the earlier module.
        let is_left = |path: &&PathBuf| *release != Build::this().release && own() != Some(path) && path.is_file();
        Some(Self { release: release.clone(), python: paths.iter().find(is_left)?.clone() })
    }
}
