//! The paths among a program's arguments.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

/// The file or folder that an argument names, and the text before it, such as `--rates=` or nothing.
pub fn path_in(argument: &OsStr) -> Option<(&OsStr, &Path)> {
    let bytes = argument.as_bytes();
    let starts = (0..bytes.len()).filter(|&start| start == 0 || bytes[start - 1] == b'=');
    let splits = starts.map(|start| bytes.split_at(start));
    splits
        .map(|(before, path)| (OsStr::from_bytes(before), Path::new(OsStr::from_bytes(path))))
        .find(|it| it.1.exists())
}
