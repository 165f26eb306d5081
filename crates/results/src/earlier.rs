//! An earlier run's results, which must outlast a run that fails, and must not pass for that run's.
//!
//! When a run starts they move to [`EARLIER_FOLDER`], and they are deleted only once the new ones are published.
//! Files that the run may read stay in place meanwhile. Every step is a rename, and any step may be the last before
//! a crash, so what is where is always read from the folder itself. A file is deleted only if a report shows that a
//! run wrote it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ledgerline_core::Digest;
use ledgerline_files::{if_present, in_parallel};

use crate::error::At;
use crate::names::{FILE_LIST, PENDING_REPORT, PENDING_TILES, check_piece_name, folders_of, sidecars};
use crate::{
    Checksum, EARLIER_FOLDER, Error, PARTIAL_FOLDER, REPLACED_FOLDER, REPORT_FILE, Report, Result, Status, TILES_FILE,
    sync,
};

const LIST_HEADER: &str = "ledgerline files, format 1\n";
/// Where release 0.5 kept the last complete results while a sequential run was in its second flow. A kill left them there.
const SHELTER: &str = ".ledgerline-sheltered";
/// Lists the user's files that have made way for results which may yet be taken back. A line has a name, a tab and its new name.
const DISPLACED: &str = ".ledgerline-displaced";
const STAY_MARK: &str = ".ledgerline-stayed-";

/// The files that the last run published in `out`, apart from the report and the tiles.
pub fn published_files(out: &Path) -> Result<Vec<String>> {
    let path = out.join(FILE_LIST);
    let files = match if_present(fs::read_to_string(&path)).at(&path)? {
        Some(list) => list.strip_prefix(LIST_HEADER).map(|names| names.lines().map(String::from).collect()),
        // `cp out/* elsewhere` leaves the list behind.
        None => {
            let checked = Report::read(out).into_iter().flat_map(|report| report.checksums.into_keys());
            Some(checked.filter(|file| file != TILES_FILE).collect::<Vec<_>>())
        }
    };
    files.filter(|files| files.iter().all(|file| check_piece_name(file).is_ok())).ok_or_else(|| {
        Error::damaged(&path, "it should list an earlier run's files. Empty the folder, or choose another")
    })
}

/// The text of a [`FILE_LIST`].
pub(crate) fn file_list(files: &[impl AsRef<str>]) -> String {
    files.iter().fold(LIST_HEADER.into(), |list, file| list + file.as_ref() + "\n")
}

/// The earlier results of one output folder.
#[derive(Debug)]
pub(crate) struct Earlier {
    out: PathBuf,
    pub aside: PathBuf,
}

impl Earlier {
    pub fn of(out: &Path) -> Self {
        Self { out: out.into(), aside: out.join(EARLIER_FOLDER) }
    }

    fn sheltered(&self) -> Self {
        Self { out: self.out.clone(), aside: self.out.join(SHELTER) }
    }

    /// Brings the results in [`SHELTER`] back, unless that run was complete, and deletes those of its flows.
    pub fn unshelter(&self) -> Result<()> {
        let shelter = self.sheltered().aside;
        if !shelter.exists() || self.out.join(TILES_FILE).exists() {
            return Ok(());
        }
        self.set_aside()?;
        self.arrange(|_| false)?;
        self.delete()?;
        self.bring_displaced_back()?;
        fs::rename(&shelter, &self.aside).at(&shelter)?;
        // This fails, rightly, if there were earlier results.
        let _ = fs::remove_dir(&self.aside);
        sync(&self.out)
    }

    /// Moves away what marks the folder as a run's: the tiles, the report and the list of files.
    pub fn set_aside(&self) -> Result<()> {
        let files = published_files(&self.out)?;
        let has = |name| self.out.join(name).exists();
        if has(TILES_FILE) && has(REPORT_FILE) {
            // The run that published these was killed before it could delete the older ones.
            self.delete()?;
        }
        if !has(TILES_FILE) {
            let (report, has_older) = (self.out.join(REPORT_FILE), self.aside.join(REPORT_FILE).exists());
            match Report::read(&self.out).map(|report| report.status) {
                // Either a kill came between two of the renames below, or one came just before the tiles were published.
                Ok(Status::Complete) if !has_older || !files.is_empty() => {}
                Ok(_) => fs::remove_file(&report).at(&report)?,
                Err(_) => _ = self.clear_way(REPORT_FILE)?,
            }
            if !has(REPORT_FILE) && !has_older {
                // `mv out/* elsewhere` leaves the list behind.
                if_present(fs::remove_file(self.out.join(FILE_LIST))).at(&self.out)?;
            }
            if !has(REPORT_FILE) && !has(FILE_LIST) {
                return Ok(());
            }
        }
        fs::create_dir_all(&self.aside).at(&self.aside)?;
        // The mark of a complete run goes first, so that no crash leaves it beside half of that run's files.
        for name in [TILES_FILE, REPORT_FILE, FILE_LIST] {
            if_present(fs::rename(self.out.join(name), self.aside.join(name))).at(&self.out.join(name))?;
        }
        sync(&self.aside)?;
        sync(&self.out)
    }

    /// Puts the files that `stays` accepts in their places in the output folder, and the others aside.
    pub fn arrange(&self, stays: impl Fn(&str) -> bool + Sync) -> Result<()> {
        let files = published_files(&self.aside)?;
        let moved = in_parallel(&files, |file| {
            let stays = stays(file);
            self.place(file, stays).map(|is_followed| is_followed.then_some(stays))
        })?;
        // A sidecar may be a result itself, or belong to two rasters. Each file is moved by one thread.
        let followers =
            files.iter().zip(moved).flat_map(|(file, stays)| sidecars(file).filter_map(move |it| Some((it, stays?))));
        let mut followers = BTreeMap::from_iter(followers);
        files.iter().for_each(|file| _ = followers.remove(file));
        in_parallel(&Vec::from_iter(followers), |(sidecar, stays)| self.place(sidecar, *stays))?;
        for folder in folders_of(&files).into_iter().rev() {
            // This fails, rightly, for a folder that still has files.
            let _ = fs::remove_dir(self.out.join(folder));
        }
        Ok(())
    }

    /// Moves a file, unless it is gone or the user has put another in its way. Says whether its sidecars should follow.
    fn place(&self, name: &str, stays: bool) -> Result<bool> {
        let (in_place, aside) = (self.out.join(name), self.aside.join(name));
        let (from, to) = if stays { (aside, in_place) } else { (in_place, aside) };
        let inode = |path: &Path| path.symlink_metadata().ok().map(|file| file.ino());
        let unmark = || if_present(fs::remove_file(self.stay_mark(name))).at(&self.aside);
        match (inode(&from), inode(&to)) {
            (Some(_), None) if stays && self.stay_mark(name).exists() => return Ok(false),
            (Some(_), None) => {
                unmark()?;
                make_parent(&to).and_then(|()| if_present(fs::rename(&from, &to)).map(drop).at(&from))?
            }
            // A file that stays keeps its second name: dropping that would look like a change to an input.
            (Some(one), Some(same)) if one == same && !stays => {
                unmark().and_then(|_| fs::remove_file(&from).at(&from))?
            }
            (from, to) => return Ok(from.is_none_or(|from| Some(from) == to)),
        }
        Ok(true)
    }

    /// Says that a file was left in its place under a second name. If it is gone from there, the user has removed it,
    /// and it does not come back.
    fn stay_mark(&self, name: &str) -> PathBuf {
        self.aside.join(format!("{STAY_MARK}{}", Digest::of(name.as_bytes())))
    }

    /// Gives the files that have stayed in place a second name, so that `verify` finds the earlier results whole.
    pub fn link_stayers(&self, stays: impl Fn(&str) -> bool) -> Result<()> {
        for file in published_files(&self.aside)?.iter().filter(|file| stays(file)) {
            let (in_place, aside) = (self.out.join(file), self.aside.join(file));
            // Not every file system has links or room, and the file is safe where it is.
            if in_place.exists() && fs::write(self.stay_mark(file), "").is_ok() {
                let _ = make_parent(&aside).map(|()| fs::hard_link(in_place, aside));
            }
        }
        Ok(())
    }

    /// Undoes a publication that was cut short, or that no command has completed, and puts the earlier results back.
    pub fn undo_publication(&self, staging: &Path) -> Result<()> {
        let has = |name| self.out.join(name).exists();
        let is_newer = staging.join(TILES_FILE).exists() || self.aside.join(FILE_LIST).exists();
        if has(PENDING_REPORT) || has(PENDING_TILES) {
            self.remove_pending()?;
        } else if has(FILE_LIST) && !has(TILES_FILE) && is_newer {
            // The files that are still in `staging` were never published.
            let mut files = published_files(&self.out)?;
            files.retain(|file| !staging.join(file).exists());
            self.unpublish(&files, &[REPORT_FILE, FILE_LIST])?;
        } else {
            return Ok(());
        }
        self.arrange(|_| true)
    }

    /// Removes what a sequential run's latest flow has published, apart from the files that have been edited since.
    pub fn remove_pending(&self) -> Result<()> {
        let [report, tiles] = [PENDING_REPORT, PENDING_TILES].map(|name| self.out.join(name));
        if !report.exists() {
            if !tiles.exists() {
                return Ok(());
            }
            // The command was killed between its two renames.
            if_present(fs::rename(self.out.join(REPORT_FILE), &report)).at(&report)?;
        }
        let recorded = Report::read_file(&report).map(|report| report.checksums).unwrap_or_default();
        let names = Vec::from_iter(recorded.keys().map(String::as_str).filter(|name| check_piece_name(name).is_ok()));
        let found = names.iter().zip(Checksum::of_files(&self.out, &names));
        let unedited = found.filter(|(name, found)| found.as_ref().is_ok_and(|found| *found == recorded[**name]));
        let files = Vec::from_iter(unedited.map(|(name, _)| name.to_string()));
        self.unpublish(&files, &[FILE_LIST, PENDING_TILES, PENDING_REPORT])
    }

    /// Removes the published `files`, and then the `records` of them.
    fn unpublish(&self, files: &[String], records: &[&str]) -> Result<()> {
        for name in files.iter().map(String::as_str).chain(records.iter().copied()) {
            if_present(fs::remove_file(self.out.join(name))).at(&self.out.join(name))?;
        }
        // This fails, rightly, for a folder that still has files.
        folders_of(files).into_iter().rev().for_each(|folder| _ = fs::remove_dir(self.out.join(folder)));
        self.bring_displaced_back()?;
        sync(&self.out)
    }

    /// Deletes the results that are aside. A file that is not as its run wrote it is the user's, and goes back.
    pub fn delete(&self) -> Result<()> {
        if_present(fs::remove_file(self.aside.join(TILES_FILE))).at(&self.aside)?;
        let files = published_files(&self.aside)?;
        let names = Vec::from_iter(files.iter().map(String::as_str).filter(|file| self.aside.join(file).exists()));
        let recorded = Report::read(&self.aside).map(|report| report.checksums);
        for (name, found) in names.iter().zip(Checksum::of_files(&self.aside, &names)) {
            // The first release recorded no checksums.
            let is_a_result = recorded.as_ref().is_ok_and(|recorded| {
                recorded.is_empty() || found.is_ok_and(|found| recorded.get(*name) == Some(&found))
            });
            if !is_a_result && !self.place(name, true).unwrap_or(false) {
                self.keep_for_user(&self.aside.join(name), name)?;
            }
        }
        in_parallel(&files, |file| if_present(fs::remove_file(self.aside.join(file))).at(&self.aside))?;
        if_present(fs::remove_dir_all(&self.aside)).map(drop).at(&self.aside)
    }

    /// Makes room for a file that a run publishes. The earlier results are aside, so what is there is the user's.
    fn clear_way(&self, name: &str) -> Result<Option<PathBuf>> {
        let path = self.out.join(name);
        let is_taken = path.symlink_metadata().is_ok_and(|file| !file.is_dir());
        is_taken.then(|| self.keep_for_user(&path, name)).transpose()
    }

    /// Like [`Earlier::clear_way`], but the file comes back if the new one is taken back.
    pub fn displace(&self, name: &str) -> Result<()> {
        let Some(kept) = self.clear_way(name)? else { return Ok(()) };
        let (list, kept) = (self.out.join(DISPLACED), kept.strip_prefix(&self.out).expect("it is kept in the folder"));
        let file = fs::File::options().create(true).append(true).open(&list);
        file.and_then(|mut file| file.write_all(format!("{name}\t{}\n", kept.display()).as_bytes())).at(&list)
    }

    fn bring_displaced_back(&self) -> Result<()> {
        let list = self.out.join(DISPLACED);
        let lines = if_present(fs::read_to_string(&list)).at(&list)?.unwrap_or_default();
        for (name, kept) in lines.split_inclusive('\n').filter_map(|it| it.strip_suffix('\n')?.split_once('\t')) {
            let (place, kept) = (self.out.join(name), self.out.join(kept));
            if place.symlink_metadata().is_err() {
                make_parent(&place).and_then(|()| if_present(fs::rename(&kept, &place)).at(&kept))?;
                // This fails, rightly, for a folder that still has files.
                _ = kept.ancestors().skip(1).take_while(|it| *it != self.out).try_for_each(fs::remove_dir);
            }
        }
        if_present(fs::remove_file(&list)).map(drop).at(&list)
    }

    /// Gives up what would undo the results that are in place, apart from those that are aside.
    pub fn settle(&self) -> Result<()> {
        if_present(fs::remove_file(self.out.join(DISPLACED))).at(&self.out)?;
        self.sheltered().delete()
    }

    /// Returns the file's new path.
    fn keep_for_user(&self, file: &Path, name: &str) -> Result<PathBuf> {
        let to = unused(self.out.join(REPLACED_FOLDER).join(name));
        make_parent(&to)?;
        fs::rename(file, &to).at(file)?;
        to.ancestors().skip(1).take_while(|folder| folder.starts_with(&self.out)).try_for_each(sync)?;
        Ok(to)
    }

    /// Gives the files that are aside their places too, and names those that had none.
    pub fn put_back(&self) -> Result<BTreeSet<String>> {
        let mut files = BTreeSet::from_iter(published_files(&self.aside)?);
        files.retain(|file| self.out.join(file).symlink_metadata().is_err() && self.aside.join(file).exists());
        files.retain(|file| !self.stay_mark(file).exists());
        for file in &files {
            make_parent(&self.out.join(file))?;
            // Not every file system has links.
            if fs::hard_link(self.aside.join(file), self.out.join(file)).is_err() {
                self.place(file, true)?;
            } else if fs::write(self.stay_mark(file), "").is_err() {
                fs::remove_file(self.aside.join(file)).at(&self.aside)?;
            }
        }
        Ok(files)
    }

    /// The names, within the output folder, of those of `inputs` that lie in it. It refuses those that can't stay.
    pub fn inputs_among(&self, inputs: &[impl AsRef<Path>]) -> Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        for input in inputs.iter().map(AsRef::as_ref).filter(|input| input.is_file()) {
            // Either a link or the file that it leads to may be a result.
            let link =
                || Some(std::path::absolute(input).ok()?.parent()?.canonicalize().ok()?.join(input.file_name()?));
            for path in [input.canonicalize().ok(), link()].into_iter().flatten() {
                let Some(name) = path.strip_prefix(&self.out).ok().and_then(Path::to_str) else { continue };
                let is_apart = path.starts_with(&self.aside) || Path::new(name).starts_with(PARTIAL_FOLDER);
                if matches!(name, TILES_FILE | REPORT_FILE) || is_apart {
                    return Err(Error::Displaced(input.into()));
                }
                names.insert(name.into());
            }
        }
        Ok(names)
    }
}

fn make_parent(path: &Path) -> Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all).at(path)
}

/// `path`, or else the first of `path-1`, `path-2` and so on that names nothing.
pub(crate) fn unused(path: PathBuf) -> PathBuf {
    let numbered = (1u64..).map(|number| {
        let mut name = path.clone().into_os_string();
        name.push(format!("-{number}"));
        PathBuf::from(name)
    });
    [path.clone()].into_iter().chain(numbered).find(|path| path.symlink_metadata().is_err()).expect("numbers don't end")
}
