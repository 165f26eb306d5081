//! Which files a resume is not held to.

use std::collections::HashSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// The system's own programs, and what describes a machine. A job may go on elsewhere, or after an update.
const SYSTEMS_OWN: [&str; 29] = [
    "/bin",
    "/dev",
    "/etc/alternatives",
    "/etc/gai.conf",
    "/etc/group",
    "/etc/host.conf",
    "/etc/hostname",
    "/etc/hosts",
    "/etc/ld.so.cache",
    "/etc/machine-id",
    "/etc/mtab",
    "/etc/nsswitch.conf",
    "/etc/passwd",
    "/etc/resolv.conf",
    "/lib",
    "/lib64",
    "/proc",
    "/run/nscd",
    "/run/systemd",
    "/sbin",
    "/sys",
    "/usr/bin",
    "/usr/lib",
    "/usr/lib64",
    "/usr/libexec",
    "/usr/sbin",
    "/usr/share",
    "/var/cache",
    "/var/lib/sss",
];

/// Where a program runs. All paths are absolute, and without links.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Sent", into = "Sent")]
pub struct Surroundings {
    /// The command's.
    pub working_folder: PathBuf,
    /// The program's own file.
    pub program: PathBuf,
    /// The files and folders that are part of the run's identity, and those of Ledgerline itself.
    pub inputs: HashSet<PathBuf>,
    /// Those that may change.
    pub outputs: HashSet<PathBuf>,
    /// Whether the files of Python's installed packages count. A cluster compares only their versions.
    pub counts_packages: bool,
}

/// Serde takes only paths in UTF-8.
type Sent = ([OsString; 2], [Vec<OsString>; 2], bool);

impl From<Surroundings> for Sent {
    fn from(it: Surroundings) -> Self {
        let sets = [it.inputs, it.outputs].map(|paths| paths.into_iter().map(Into::into).collect());
        ([it.working_folder, it.program].map(Into::into), sets, it.counts_packages)
    }
}

impl From<Sent> for Surroundings {
    fn from((paths, sets, counts_packages): Sent) -> Self {
        let [working_folder, program] = paths.map(Into::into);
        let [inputs, outputs] = sets.map(|paths| paths.into_iter().map(Into::into).collect());
        Self { working_folder, program, inputs, outputs, counts_packages }
    }
}

impl Surroundings {
    pub(super) fn leaves_out(&self, path: &Path) -> bool {
        // A program that is told to write in its working folder reads there too.
        let is_output = |it: &Path| self.outputs.contains(it) && !self.working_folder.starts_with(it);
        let is_left_out = |it: &Path| {
            let name = it.file_name().unwrap_or_default().as_bytes();
            let is_packages = || !self.counts_packages || name.split(|&it| it == b'-').next() == Some(b"ledgerline");
            // Python reads a compiled module only for as long as its source is unchanged.
            name == b"__pycache__"
                || name.starts_with(b".ledgerline")
                || it.parent().is_some_and(holds_packages) && is_packages()
                || is_output(it)
                || self.inputs.contains(it)
        };
        is_the_systems(path) || path.ancestors().any(is_left_out)
    }

    /// Whether the logs of other tries and other jobs may arrive in a folder.
    pub(super) fn gets_logs(&self, folder: &Path) -> bool {
        folder == self.working_folder || self.program.parent() == Some(folder)
    }
}

fn is_the_systems(path: &Path) -> bool {
    let is_in =
        |folder: &&str| matches!(path.as_os_str().as_bytes().strip_prefix(folder.as_bytes()), Some([] | [b'/', ..]));
    SYSTEMS_OWN.iter().any(is_in) && !is_in(&"/dev/shm")
}

/// Python's own modules are in `lib/python3.N`, and the others in `site-packages`.
pub(super) fn holds_packages(folder: &Path) -> bool {
    let name = folder.file_name().unwrap_or_default().as_bytes();
    matches!(name, b"site-packages" | b"dist-packages")
        || name.starts_with(b"python3.") && folder.parent().is_some_and(|it| it.ends_with("lib"))
}
