//! Files that a program would have found, had they been there when it listed their folder.
//!
//! Its pattern is seldom known. It is taken to look for those endings of which it has read every file there.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs;
use std::path::{Path, PathBuf};

use glob::Pattern;
use ledgerline_core::control::{FileRead, FileVersion};

use super::Surroundings;
use super::folders::is_read_by_others;
use super::notes::{Look, Notes, Role, hash_of};
use crate::is_python;

/// The folder that a path names, or in which its last name is a shell's pattern.
fn folder_and_pattern(listed: &Path) -> (&Path, Option<Pattern>) {
    let name = listed.file_name().and_then(OsStr::to_str).filter(|name| name.contains('*') && !listed.is_dir());
    match listed.parent().zip(name.and_then(|name| Pattern::new(name).ok())) {
        Some((folder, pattern)) => (folder, Some(pattern)),
        None => (listed, None),
    }
}

/// The files in a folder, or of a pattern, that could be data, in order.
pub(super) fn names_in(listed: &Path) -> Vec<OsString> {
    let (folder, pattern) = folder_and_pattern(listed);
    let files =
        fs::read_dir(folder).into_iter().flatten().flatten().filter(|it| it.file_type().is_ok_and(|it| !it.is_dir()));
    let is_data = |name: &OsString| {
        !name.as_encoded_bytes().starts_with(b".") && !is_python(name.as_ref()) && !is_read_by_others(name.as_ref())
    };
    let mut names = Vec::from_iter(files.map(|it| it.file_name()).filter(is_data));
    names.retain(|name| pattern.as_ref().is_none_or(|it| it.matches_path(name.as_ref())));
    names.sort();
    names
}

impl Notes {
    /// Those in a folder that had the files `then`.
    pub(super) fn new_in(&self, listed: &Path, then: &[OsString], around: &Surroundings) -> Vec<PathBuf> {
        let (mut read, mut passed_over, mut new) = (HashSet::new(), HashSet::new(), Vec::new());
        let (folder, _) = folder_and_pattern(listed);
        for name in names_in(listed) {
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

    /// For a coordinator, which sees no folder: `FOLDER/*.ENDING` for each ending of which all listed files are inputs. Its
    /// version is a hash of their names.
    pub(super) fn kinds_read_whole(&self, around: &Surroundings) -> Vec<FileRead> {
        let mut kinds = BTreeMap::<_, BTreeSet<_>>::new();
        for (listed, note) in &self.files {
            let (listed, Some(Look::Listed(names))) = (around.working_folder.join(listed), &note.look) else {
                continue;
            };
            for name in names.iter().filter(|_| listed.is_dir()) {
                let ending = Path::new(name).extension().unwrap_or_default();
                kinds.entry(listed.join("*").with_extension(ending)).or_default().insert(name);
            }
        }
        let is_input = |file: PathBuf| self.files.get(&around.name_of(&file)).is_some_and(|it| it.role == Role::Input);
        kinds.retain(|kind, names| {
            !around.is_output(kind) && names.iter().all(|name| is_input(kind.with_file_name(name)))
        });
        let read = |(kind, names): (PathBuf, _)| FileRead {
            path: kind.to_string_lossy().into(),
            version: FileVersion::Contents(hash_of(&names)),
        };
        kinds.into_iter().map(read).collect()
    }
}
