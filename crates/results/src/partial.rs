//! The files that are ready of a run that is not complete. They lie apart, so that they can't pass for its results.
//!
//! They may be the last copies, so one goes only when the same command has made it again or is complete, and only if it
//! is as it was shown. [`PARTIAL_FOLDER`] never has the files of two tries, which may have read different things: the
//! earlier one's make way, to a numbered folder.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use ledgerline_core::Digest;
use ledgerline_files::{if_present, in_parallel};
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::names::{check_piece_name, is_cache, sidecars};
use crate::replaced::{is_taken, keep_for_user, link_above, make_parent, remove_empty_parents, unused};
use crate::{Checksum, Folder, Intake, PARTIAL_FOLDER, Report, Result, sync};

/// Has a line of JSON for each [`Shown`] file. A line that can't be read only keeps its file from being deleted.
const SHOWN_LIST: &str = ".ledgerline-shown-1";

/// A file that a run has shown.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Shown {
    /// [`PARTIAL_FOLDER`], or the numbered one that it has moved to.
    folder: String,
    name: String,
    checksum: Checksum,
    /// Digests of the run's command, and of all that it is known to be made from.
    command: String,
    provenance: String,
}

impl Shown {
    fn path(&self, out: &Path) -> PathBuf {
        out.join(&self.folder).join(&self.name)
    }

    /// Deletes it, unless it has been edited.
    fn delete(&self, out: &Path) -> Result<()> {
        let (folder, path) = (out.join(&self.folder), self.path(out));
        if has(&folder, &self.name, self.checksum) {
            sidecars(&self.name)
                .filter(|it| is_cache(it, &self.name))
                .for_each(|it| _ = fs::remove_file(folder.join(it)));
            fs::remove_file(&path).at(&path)?;
            remove_empty_parents(out, &path);
        }
        Ok(())
    }
}

fn has(folder: &Path, name: &str, checksum: Checksum) -> bool {
    Checksum::of_files(folder, &[name]).into_iter().flatten().eq([checksum])
}

fn digest(value: &impl Serialize) -> String {
    Digest::of(&serde_json::to_vec(value).expect("it has only text")).to_string()
}

fn lines(shown: &[Shown]) -> String {
    shown.iter().map(|it| serde_json::to_string(it).expect("it has only text and numbers") + "\n").collect()
}

impl Folder {
    /// Where they are.
    pub fn partial(&self) -> PathBuf {
        self.out().join(PARTIAL_FOLDER)
    }

    /// Shows the files of which the early parts in `intake` have every byte, and says how many there are.
    pub fn show_ready(&self, intake: &Intake) -> Result<usize> {
        let files = intake.stage_ready()?;
        self.show(&files).map(|()| files.len())
    }

    /// Shows these whole files of the staging folder, which keeps them too. Each appears at once.
    pub fn show(&self, files: &[impl AsRef<str> + Sync]) -> Result<()> {
        if files.is_empty() {
            return Ok(());
        }
        let (names, mut new) = (Vec::from_iter(files.iter().map(AsRef::as_ref)), BTreeMap::new());
        for (&name, checksum) in names.iter().zip(Checksum::of_files(self.staging(), &names)) {
            new.insert(name, checksum.at(&self.staging().join(name))?);
        }
        let is_made_again = |it: &Shown| new.get(it.name.as_str()) == Some(&it.checksum);
        let mut of_earlier_tries = self.of_earlier_tries.lock();
        let of_earlier_tries = match &mut *of_earlier_tries {
            Some(files) => files,
            none => none.insert(self.make_way(is_made_again)?),
        };
        for name in new.keys().map(|name| format!("{PARTIAL_FOLDER}/{name}")) {
            link_above(self.out(), &name).map(|link| keep_for_user(self.out(), self.out(), link)).transpose()?;
        }
        self.add_to_shown(&new)?;
        in_parallel(&Vec::from_iter(&new), |&(name, checksum)| self.show_one(name, *checksum))?;
        of_earlier_tries.extract_if(.., |it| is_made_again(it)).try_for_each(|it| it.delete(self.out()))
    }

    fn show_one(&self, name: &str, checksum: Checksum) -> Result<()> {
        let (staged, shown) = (self.staging().join(name), self.partial().join(name));
        if has(&self.partial(), name, checksum) {
            return Ok(());
        } else if is_taken(&shown) {
            keep_for_user(self.out(), &self.partial(), name)?;
        }
        sync(&staged)?;
        make_parent(&shown)?;
        if fs::hard_link(&staged, &shown).is_ok() {
            return Ok(());
        }
        // Not every file system has links.
        let draft = self.staging().join(format!(".ledgerline-copy-{:?}", std::thread::current().id()));
        fs::copy(&staged, &draft).at(&draft)?;
        sync(&draft)?;
        fs::rename(&draft, &shown).at(&shown)
    }

    /// For people: how many files [`Folder::show_ready`] has shown and why there are not more, or why it failed.
    pub fn describe_ready(&self, shown: Result<(usize, Option<impl Display>), impl Display>) -> String {
        let (count, trouble) = match shown {
            Ok(shown) => shown,
            Err(error) => return format!("the files that are ready could not be written: {error:#}"),
        };
        let ready = match count {
            0 => "no file is ready".into(),
            1 => format!("the 1 file that is ready is in {}", self.partial().display()),
            _ => format!("the {count} files that are ready are in {}", self.partial().display()),
        };
        trouble.map_or(ready.clone(), |why| format!("{ready}, and some could not be had: {why}"))
    }

    /// Deletes the files that this command has shown, as far as the results with this report replace them.
    pub(crate) fn delete_replaced_partial(&self, report: &Report) -> Result<()> {
        let (mut shown, command) = (self.shown()?, self.command());
        let is_replaced = |it: &mut Shown| {
            let is_among = |files: &BTreeMap<String, Checksum>| files.get(&it.name) == Some(&it.checksum);
            let is_outdated = report.error.is_none() && !is_among(&report.not_fetched);
            it.command == command && !self.is_input(it) && (is_among(&report.checksums) || is_outdated)
        };
        in_parallel(&Vec::from_iter(shown.extract_if(.., is_replaced)), |it| it.delete(self.out()))?;
        self.store_shown(&shown)
    }

    /// For a run that has failed: what it has not shown itself stays only if it was made from the same things.
    pub(crate) fn set_others_partial_aside(&self) -> Result<()> {
        let provenance = digest(&self.start().provenance);
        self.make_way(|it| it.provenance == provenance).map(drop)
    }

    /// Moves the files that could pass for this run's to a numbered folder: all of another command's, and those of this
    /// one that `stays` does not accept. Returns this command's files in any such folder.
    fn make_way(&self, stays: impl Fn(&Shown) -> bool) -> Result<Vec<Shown>> {
        let (mut shown, command, aside) = (self.shown()?, self.command(), unused(self.partial()));
        let is_ours = shown.iter().any(|it| it.folder == PARTIAL_FOLDER && it.command == command);
        if !is_ours {
            if_present(fs::rename(self.partial(), &aside)).at(&self.partial())?;
        }
        let mut has_moved = false;
        for it in shown.iter_mut().filter(|it| it.folder == PARTIAL_FOLDER && !(is_ours && stays(it))) {
            for name in sidecars(&it.name).chain([it.name.clone()]).filter(|it| is_taken(&self.partial().join(it))) {
                let (from, to) = (self.partial().join(&name), aside.join(name));
                make_parent(&to).and_then(|()| fs::rename(&from, to).at(&from))?;
                remove_empty_parents(self.out(), &from);
            }
            (it.folder, has_moved) = (aside.file_name().unwrap_or_default().to_string_lossy().into(), true);
        }
        if has_moved {
            self.store_shown(&shown)?;
        }
        shown.retain(|it| it.folder != PARTIAL_FOLDER && it.command == command && !self.is_input(it));
        Ok(shown)
    }

    fn is_input(&self, file: &Shown) -> bool {
        self.reads(&format!("{}/{}", file.folder, file.name))
    }

    /// The listed files that are still there. Of two lines about one, the later holds.
    fn shown(&self) -> Result<Vec<Shown>> {
        let list = self.out().join(SHOWN_LIST);
        let (bytes, mut seen) = (if_present(fs::read(&list)).at(&list)?.unwrap_or_default(), BTreeSet::new());
        let is_there = |it: &Shown| {
            let is_inside = it.folder.starts_with(PARTIAL_FOLDER) && !it.folder.contains('/');
            let path = it.path(self.out());
            let is_inside = is_inside && link_above(self.out(), &format!("{}/{}", it.folder, it.name)).is_none();
            is_inside && check_piece_name(&it.name).is_ok() && is_taken(&path) && seen.insert(path)
        };
        Ok(bytes.rsplit(|&byte| byte == b'\n').flat_map(serde_json::from_slice).filter(is_there).collect())
    }

    fn add_to_shown(&self, files: &BTreeMap<&str, Checksum>) -> Result<()> {
        let (list, provenance) = (self.out().join(SHOWN_LIST), digest(&self.start().provenance));
        let shown = Vec::from_iter(files.iter().map(|(&name, &checksum)| Shown {
            folder: PARTIAL_FOLDER.into(),
            name: name.into(),
            checksum,
            command: self.command(),
            provenance: provenance.clone(),
        }));
        let file = fs::File::options().create(true).append(true).open(&list);
        file.and_then(|mut file| file.write_all(lines(&shown).as_bytes())).at(&list)
    }

    fn store_shown(&self, shown: &[Shown]) -> Result<()> {
        let (list, draft) = (self.out().join(SHOWN_LIST), self.out().join(SHOWN_LIST).with_extension("new"));
        match shown {
            [] => if_present(fs::remove_file(&list)).map(drop).at(&list),
            _ => fs::write(&draft, lines(shown)).and_then(|()| fs::rename(&draft, &list)).at(&list),
        }
    }

    fn command(&self) -> String {
        digest(&self.start().provenance.command)
    }
}
