//! The journals that SQLite keeps beside a database, as a GeoPackage is. What they hold is part of its contents.
//!
//! Mere readers make empty ones, remove those, and move their times. So only their bytes count, and an empty one is none.

use std::ffi::OsStr;
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use crate::resolved;

const ENDINGS: [&str; 2] = ["-wal", "-journal"];
const HEADER: &[u8; 16] = b"SQLite format 3\0";

/// Whether it has a journal's name.
pub fn is_journal(path: &Path) -> bool {
    database_of(path).is_some()
}

/// The file whose journal would have this name.
pub fn database_of(journal: &Path) -> Option<&Path> {
    let path = ENDINGS.iter().find_map(|ending| journal.as_os_str().as_bytes().strip_suffix(ending.as_bytes()))?;
    Some(OsStr::from_bytes(path).as_ref())
}

/// Whether there is something at a path for a program to read.
pub fn has_contents(path: &Path) -> bool {
    path.metadata().is_ok_and(|it| it.is_dir() || it.is_file() && (it.len() > 0 || !is_journal(path)))
}

/// Where the commits to a file go before they reach it, if it is a database. That is beside a link's target.
pub(crate) fn log_of(file: &Path) -> Option<PathBuf> {
    let (mut header, mut path) = ([0; HEADER.len()], resolved(file).into_os_string());
    File::open(file).and_then(|mut file| file.read_exact(&mut header)).ok().filter(|()| header == *HEADER)?;
    path.push(ENDINGS[0]);
    Some(path.into())
}
