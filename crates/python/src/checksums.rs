//! Checks the files of results, for `ledgerline.load`.

use std::path::PathBuf;

use ledgerline_results::{Checksum, Report};
use pyo3::prelude::*;

/// The length and the CRC-32 of each of these files of a folder, if it can be read.
#[pyfunction]
pub fn file_checksums(py: Python, folder: PathBuf, names: Vec<String>) -> Vec<Option<(u64, u32)>> {
    let found = py.detach(|| Checksum::of_files(&folder, &Vec::from_iter(names.iter().map(String::as_str))));
    found.into_iter().map(|it| it.ok().map(|it| (it.bytes, it.crc32))).collect()
}

/// Whether the report in a folder has a checksum of itself, which no longer holds.
#[pyfunction]
pub fn is_report_altered(folder: PathBuf) -> bool {
    Report::is_altered(&folder)
}
