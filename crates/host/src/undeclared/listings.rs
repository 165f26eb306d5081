//! Files that a program would have found, had they been there when it listed their folder.
//!
//! Its pattern is not known. It is taken to look for those endings of which it has read every file there.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use super::Surroundings;
use super::folders::is_read_by_others;
use super::notes::Notes;
use crate::is_python;

/// The files in a folder that could be data, in order.
pub(super) fn names_in(folder: &Path) -> Vec<OsString> {
    let files =
        fs::read_dir(folder).into_iter().flatten().flatten().filter(|it| it.file_type().is_ok_and(|it| !it.is_dir()));
    let is_data = |name: &OsString| {
        !name.as_encoded_bytes().starts_with(b".") && !is_python(name.as_ref()) && !is_read_by_others(name.as_ref())
    };
    let mut names = Vec::from_iter(files.map(|it| it.file_name()).filter(is_data));
    names.sort();
    names
}

impl Notes {
    /// Those in a folder that had the files `then`.
    pub(super) fn new_in(&self, folder: &Path, then: &[OsString], around: &Surroundings) -> Vec<PathBuf> {
        let (mut read, mut passed_over, mut new) = (HashSet::new(), HashSet::new(), Vec::new());
        for name in names_in(folder) {
            let (file, ending) = (folder.join(&name), Path::new(&name).extension().map(OsString::from));
            match self.files.get(&around.name_of(&file)) {
                Some(note) if note.role.counts() => _ = read.insert(ending),
                None if around.leaves_out(&file) => {}
                None if then.binary_search(&name).is_err() => new.push((ending, file)),
                _ => _ = passed_over.insert(ending),
            }
        }
        new.retain(|(ending, _)| read.contains(ending) && !passed_over.contains(ending));
        new.into_iter().map(|(_, file)| around.name_of(&file).into()).collect()
    }
}
