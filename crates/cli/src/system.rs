//! Tells the files of the system and of a Python environment from the user's own. Paths have no links.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

/// What is here changes with a reboot or an update of the system, and is nobody's input.
const SYSTEMS: [&str; 13] = [
    "/bin",
    "/lib",
    "/lib64",
    "/proc",
    "/run/lock",
    "/run/user",
    "/sbin",
    "/sys",
    "/usr/bin",
    "/usr/lib",
    "/usr/lib64",
    "/usr/sbin",
    "/var/cache",
];

/// Whether it lies in one of the system's folders.
pub fn has(path: &Path) -> bool {
    SYSTEMS.iter().any(|top| path.starts_with(top))
}

/// Whether it is a Python's own code or a conda package's, which count by their versions.
pub fn is_of_an_environment(code: &Path) -> bool {
    let name = code.file_name().unwrap_or_default().as_bytes();
    name.starts_with(b"python3")
        || name.starts_with(b"libpython3")
        || code.ancestors().any(|it| it.join("conda-meta").exists())
}
