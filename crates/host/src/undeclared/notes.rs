//! How a run has used each file, and whether those that it has read are still the same.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, io};

use ledgerline_files::{hash_file, resolved};
use serde::{Deserialize, Serialize};

use super::Surroundings;
use crate::disk;

/// Stands among the variables if they have all that were set and [named](super::Named). No variable has this name.
/// A wider search needs another, or the names that only it finds would seem to have been set since an older save.
pub(super) const ALL_NAMED: &str = "=2";

/// What a process has done to a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Act {
    Open,
    /// It has closed a file that it could only read.
    Read,
    Write,
    /// It has closed a file that it could write.
    Finish,
    /// It has given the name to another file, or to none.
    Replace,
    /// It has opened a folder.
    List,
}

/// What a file is to the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Role {
    /// An input, unless it is written before it is closed. Fortran opens its inputs and its outputs alike.
    Opened,
    /// An input. It was read before anything wrote it.
    Input,
    /// It is being written.
    Unfinished,
    /// It has been written, or has arrived.
    Made,
    /// An input, unless it is written again or removed.
    MadeAndRead,
    /// The run's own, which it writes and reads in turns.
    Own,
}

impl Role {
    pub fn after(before: Option<Self>, act: Act) -> Self {
        match (before, act) {
            (None, Act::List) => Self::Input,
            (Some(settled @ (Self::Input | Self::Own)), _) => settled,
            (None | Some(Self::Opened), Act::Read) | (Some(Self::Opened), Act::Replace | Act::Finish) => Self::Input,
            (Some(Self::MadeAndRead), Act::Write | Act::Replace) => Self::Own,
            (_, Act::Write) => Self::Unfinished,
            (_, Act::Replace) | (Some(Self::Unfinished), Act::Finish) => Self::Made,
            (Some(Self::Made), Act::Read) => Self::MadeAndRead,
            (Some(same), _) => same,
            (None, Act::Open) => Self::Opened,
            // It was opened before the run began, as a job's log is.
            (None, Act::Finish) => Self::Made,
        }
    }

    pub fn counts(self) -> bool {
        matches!(self, Self::Opened | Self::Input | Self::MadeAndRead)
    }
}

/// A path as it was seen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Look {
    Absent,
    Hashed([u8; 32]),
    /// The length and the time of modification.
    Dated(u64, i64, i64),
    /// The [name](Surroundings::name_of) of what it led to.
    Link(OsString),
    /// A folder's [files](super::listings::names_in).
    Listed(Vec<OsString>),
    /// The run wrote over it just after reading it, so what it read is gone.
    Overwritten,
    /// The length and hash of a log that was opened and not read, and may grow.
    Beginning(u64, [u8; 32]),
}

impl Look {
    pub fn dated(path: &Path) -> Self {
        let file = path.metadata().ok().filter(|it| it.is_file());
        file.map_or(Self::Absent, |file| Self::Dated(file.len(), file.mtime(), file.mtime_nsec()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Note {
    pub role: Role,
    /// Only a file that [counts](Role::counts) has one.
    pub look: Option<Look>,
}

impl Note {
    pub fn holds(&self, path: &Path, around: &Surroundings) -> bool {
        match &self.look {
            None | Some(Look::Listed(_)) => true,
            Some(_) if self.role == Role::MadeAndRead && !path.exists() => true,
            Some(Look::Hashed(hash)) => path.is_file() && hash_file(path).is_ok_and(|now| now == *hash),
            Some(Look::Beginning(bytes, hash)) => File::open(path).is_ok_and(|file| {
                blake3::Hasher::new().update_reader(file.take(*bytes)).is_ok_and(|now| now.finalize() == *hash)
            }),
            Some(Look::Link(target)) => around.name_of(&resolved(path)) == *target,
            Some(then) => Look::dated(path) == *then,
        }
    }
}

/// What a save's work may have come from. A change of its form, other than a new last variant, needs another file name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Notes {
    pub(super) working_folder: OsString,
    /// By their [names](Surroundings::name_of).
    pub(super) files: BTreeMap<OsString, Note>,
    /// With hashes of their values.
    pub(super) variables: BTreeMap<String, [u8; 32]>,
}

pub(super) fn hash_of_variable(name: &str) -> [u8; 32] {
    hash_of(&env::var_os(name))
}

pub(super) fn hash_of(value: &impl Serialize) -> [u8; 32] {
    blake3::hash(&postcard::to_stdvec(value).expect("these types always serialise")).into()
}

/// What the saved work has read, and is no longer as it was.
#[derive(Debug)]
pub struct Changes {
    /// From the working folder, if they are in it.
    pub files: Vec<PathBuf>,
    /// Their names.
    pub variables: Vec<String>,
    /// The run's working folder, if that was another.
    pub working_folder: Option<PathBuf>,
}

impl Notes {
    /// Leaves out what the user has since vouched for. Release 0.6.0 kept none.
    pub(super) fn load(file: &Path, around: &Surroundings) -> io::Result<Self> {
        let mut notes: Self = disk::load(file)?.unwrap_or_default();
        notes.files.retain(|name, _| !around.is_output(&resolved(&around.working_folder.join(name))));
        notes.variables.retain(|name, _| (around.is_a_setting)(name));
        Ok(notes)
    }
}

impl Changes {
    /// Those since the notes in `file` were stored.
    pub fn since(file: &Path, around: &Surroundings) -> io::Result<Self> {
        let (notes, mut files) = (Notes::load(file, around)?, Vec::new());
        for (name, note) in &notes.files {
            let path = around.working_folder.join(name);
            match &note.look {
                Some(Look::Listed(then)) => files.extend(notes.new_in(&path, then, around)),
                _ => files.extend((!note.holds(&path, around)).then(|| name.into())),
            }
        }
        let is_noted = |name: &str| notes.variables.contains_key(name);
        let new = around
            .named
            .variables
            .iter()
            .filter(|name| is_noted(ALL_NAMED) && !is_noted(name) && (around.is_a_setting)(name));
        let changed = notes.variables.iter().filter(|(name, hash)| hash_of_variable(name) != **hash);
        Ok(Self {
            files,
            variables: changed.map(|(name, _)| name).chain(new).cloned().collect(),
            working_folder: Some(notes.working_folder.into()).filter(|it| *it != around.working_folder),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::Act::*;
    use super::*;

    #[test]
    fn a_file_counts_if_it_is_read_first_or_is_read_and_left_alone() {
        let cases: [(&[Act], bool); 9] = [
            (&[Open], true),
            (&[Open, Finish, Open, Write], true),
            (&[Open, Replace], true),
            (&[Open, Read, Open, Write, Finish], true),
            (&[Replace, Open, Write, Finish, Open, Read], true),
            (&[Open, Write, Finish], false),
            (&[Write, Open, Read], false),
            (&[Replace, Open, Finish], false),
            (&[Open, Write, Finish, Open, Read, Open, Write, Finish, Open, Read], false),
        ];
        for (acts, counts) in cases {
            let role = acts.iter().fold(None, |role, &act| Some(Role::after(role, act)));
            assert_eq!(role.unwrap().counts(), counts, "{acts:?}");
        }
    }
}
