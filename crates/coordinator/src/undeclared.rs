//! Holding a resumed run to the versions of the undeclared files that it read before.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use ledgerline_core::control::{FileRead, FileVersion};
use serde::{Deserialize, Serialize};

/// The files by their paths, each with whether it was read before the last resume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Undeclared(BTreeMap<String, (FileVersion, bool)>);

impl Undeclared {
    pub fn resumed(mut self) -> Self {
        self.0.values_mut().for_each(|(_, is_earlier)| *is_earlier = true);
        self
    }

    /// Lets these files, and those in these folders, change.
    pub fn release(&mut self, paths: &[PathBuf]) {
        let is_named = |file: &String| paths.iter().any(|path| Path::new(file).starts_with(path));
        self.0.iter_mut().filter(|(file, _)| is_named(file)).for_each(|(_, (version, _))| *version = FileVersion::Any);
    }

    /// Notes what a machine has read, or says why the run can't go on. A file that differs between machines is their own.
    pub fn hear(&mut self, files: Vec<FileRead>) -> Result<(), String> {
        use FileVersion::{Absent, Any, Contents, Date, Logs, Names, Present, Unknown};
        let is_unknown =
            |(path, known): (&String, &(FileVersion, bool))| (*known == (Unknown, true)).then(|| path.clone());
        if let Some(path) = self.0.iter().find_map(is_unknown) {
            return Err(format!(
                "the run can't go on, since it has no full record of what its program has read in {}. \
                 If all of that is unchanged, add --output {}. Otherwise start anew",
                in_words(&path),
                for_a_shell(&path)
            ));
        }
        let mut changed = Vec::new();
        for FileRead { path, version } in files {
            let has_room = self.0.len() < FileRead::MOST * if version == Any { 1 } else { 2 };
            if let (Some((known, _)), Names(_)) = (self.0.get_mut(&path), version)
                && let Logs(names) = *known
            {
                *known = Names(names);
            }
            match (self.0.get_mut(&path), version) {
                (None, _) if has_room => _ = self.0.insert(path, (version, false)),
                (None, Any) | (Some((Any, _)), _) | (Some(_), Logs(_)) => {}
                (None, _) => _ = self.0.entry("/".into()).or_insert((Unknown, false)),
                (Some(known), Any | Unknown) => *known = (version, false),
                // A node that restarts may find the files that others have made since. Only the next resume must doubt those.
                (Some((known, is_earlier)), Names(_)) if *known == version => *is_earlier = false,
                (Some((known, false)), Names(_)) => *known = Unknown,
                (Some((known, _)), _) if *known == version || *known == Unknown => {}
                (Some((known @ Present, _)), _) if version != Absent => *known = version,
                (Some((known, _)), Present) if *known != Absent => {}
                (Some((_, true)), _) => changed.push(path),
                // A hash and a date don't show that two machines have different files.
                (Some((Contents(_), _)), Date(_)) | (Some((Date(_), _)), Contents(_)) => {}
                (Some((known, false)), _) => *known = Any,
            }
        }
        if changed.is_empty() {
            return Ok(());
        }
        Err(format!(
            "the run can't go on, since it could mix two versions of what has changed after it was read: {}. \
             Undo the change and resume it again, or start anew. If it makes no difference to the saved work, add --output {}",
            Vec::from_iter(changed.iter().map(|path| in_words(path))).join(", "),
            Vec::from_iter(changed.iter().map(|path| for_a_shell(path))).join(" --output ")
        ))
    }
}

fn in_words(path: &str) -> String {
    path.split_once(FileRead::ALL_NAMES).map_or(path.into(), |(folder, _)| format!("the list of the files in {folder}"))
}

fn for_a_shell(path: &str) -> String {
    if path.contains('*') { format!("'{path}'") } else { path.into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(undeclared: &mut Undeclared, names: u8) -> Result<(), String> {
        undeclared.hear(vec![FileRead { path: "/data/**".into(), version: FileVersion::Names([names; 32]) }])
    }

    #[test]
    fn other_names_refuse_a_resume_and_never_a_recovery() {
        let mut undeclared = Undeclared::default();
        list(&mut undeclared, 1).unwrap();
        undeclared = undeclared.resumed();
        assert!(list(&mut undeclared, 2).unwrap_err().contains("--output '/data/**'"));
        undeclared = undeclared.resumed();
        [1, 2, 1].into_iter().for_each(|names| list(&mut undeclared, names).unwrap());
        undeclared = undeclared.resumed();
        assert!(list(&mut undeclared, 1).unwrap_err().contains("--output '/data/**'"));
        undeclared.release(&["/data/**".into()]);
        list(&mut undeclared, 3).unwrap();
    }
}
