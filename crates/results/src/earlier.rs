//! An earlier run's results, which must outlast a run that fails, and must not pass for that run's.
//!
//! When a run starts they move to [`EARLIER_FOLDER`], and they are deleted only once a run with no error has replaced them.
//! Files that the run may read stay in place meanwhile. Every step is a rename, and any step may be the last before
//! a crash, so what is where is always read from the folder itself. A file is deleted only if a report shows that a
//! run wrote it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ledgerline_core::Digest;
use ledgerline_files::{create_durably, if_present, in_parallel, resolved};
use walkdir::WalkDir;

use crate::error::At;
use crate::names::{FILE_LIST, PENDING_REPORT, PENDING_TILES, check_piece_name, folders_of, is_cache, sidecars};
use crate::replaced::{is_taken, keep_as, keep_for_user, link_above, make_parent, remove_empty_parents};
use crate::{Checksum, EARLIER_FOLDER, Error, PARTIAL_FOLDER, REPORT_FILE, Report, Result, Status, TILES_FILE, sync};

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

/// The folder in `out` that has the results which were set aside last.
pub fn latest_aside(out: &Path) -> PathBuf {
    Earlier::of(out).aside()
}

/// The earlier results of one output folder.
#[derive(Debug)]
pub(crate) struct Earlier {
    out: PathBuf,
    /// Where the oldest go.
    first: PathBuf,
}

impl Earlier {
    pub fn of(out: &Path) -> Self {
        Self { out: out.into(), first: out.join(EARLIER_FOLDER) }
    }

    fn sheltered(&self) -> Self {
        Self { out: self.out.clone(), first: self.out.join(SHELTER) }
    }

    /// The places for the results of later runs that have failed in part, and so replace nothing. No result has such a name.
    fn later_places(&self) -> impl Iterator<Item = PathBuf> {
        (1u64..).map(|number| self.first.join(PARTIAL_FOLDER).join(number.to_string()))
    }

    /// A folder for each run's results, the oldest first.
    fn all(&self) -> Vec<PathBuf> {
        [self.first.clone()].into_iter().chain(self.later_places().take_while(|place| place.is_dir())).collect()
    }

    /// The folder of the latest. Only those come back to their places.
    pub fn aside(&self) -> PathBuf {
        self.all().pop().expect("the first is always listed")
    }

    /// Whether a file's place is in the output folder itself, and not behind a link.
    fn has_place(&self, name: &str) -> bool {
        link_above(&self.out, name).is_none()
    }

    /// Those of the files that are listed in `folder` which have such a place.
    fn placed_files(&self, folder: &Path) -> Result<Vec<String>> {
        published_files(folder).map(|files| files.into_iter().filter(|file| self.has_place(file)).collect())
    }

    /// Brings the results in [`SHELTER`] back, unless that run was complete, and deletes those of its flows.
    pub fn unshelter(&self) -> Result<()> {
        let shelter = self.sheltered().first;
        if !shelter.exists() || self.out.join(TILES_FILE).exists() {
            return Ok(());
        }
        self.set_aside()?;
        self.arrange(|_| false)?;
        self.delete_replaced(&Report::default())?;
        self.bring_displaced_back()?;
        fs::rename(&shelter, &self.first).at(&shelter)?;
        // This fails, rightly, if there were earlier results.
        let _ = fs::remove_dir(&self.first);
        sync(&self.out)
    }

    /// Moves away what marks the folder as a run's: the tiles, the report and the list of files.
    pub fn set_aside(&self) -> Result<()> {
        let files = published_files(&self.out)?;
        let has = |name| self.out.join(name).exists();
        let has_older = || [REPORT_FILE, FILE_LIST].iter().any(|name| self.aside().join(name).exists());
        let complete = Report::read(&self.out).ok().filter(|report| report.status == Status::Complete);
        if has(TILES_FILE) {
            // The run that published these may have been killed before it could delete the older ones.
            complete.map_or(Ok(()), |report| self.delete_replaced(&report))?;
            if has_older() || self.aside().join(TILES_FILE).exists() {
                let next = self.later_places().find(|place| !place.is_dir()).expect("numbers don't end");
                create_durably(&next).at(&next)?;
            }
        } else {
            // With a complete report, either a kill came between two of the renames below, or the user has removed the tiles.
            if complete.is_none() || has_older() && files.is_empty() {
                self.remove_report(&self.out)?;
            }
            if !has(REPORT_FILE) && !has_older() {
                // `mv out/* elsewhere` leaves the list behind.
                if_present(fs::remove_file(self.out.join(FILE_LIST))).at(&self.out)?;
            }
            if !has(REPORT_FILE) && !has(FILE_LIST) {
                return Ok(());
            }
        }
        let aside = self.aside();
        fs::create_dir_all(&aside).at(&aside)?;
        // The mark of a complete run goes first, so that no crash leaves it beside half of that run's files.
        move_all([TILES_FILE, REPORT_FILE, FILE_LIST], &self.out, &aside)
    }

    /// Undoes [`Earlier::set_aside`], so that the latest results are the folder's own again.
    pub fn restore(&self) -> Result<()> {
        let aside = self.aside();
        self.arrange(|_| true)?;
        for file in self.placed_files(&aside)? {
            if inode(&aside.join(&file)) == inode(&self.out.join(&file)) {
                if_present(fs::remove_file(aside.join(&file))).at(&aside)?;
            }
        }
        move_all([FILE_LIST, REPORT_FILE, TILES_FILE], &aside, &self.out)?;
        self.clear(&aside)
    }

    /// Deletes the report in `folder`, or keeps it for the user if it is not as a run wrote it.
    fn remove_report(&self, folder: &Path) -> Result<()> {
        let report = folder.join(REPORT_FILE);
        match Report::is_unedited(&report) {
            true => fs::remove_file(&report).at(&report),
            false => keep_for_user(&self.out, folder, REPORT_FILE).map(drop),
        }
    }

    /// Puts the files that `stays` accepts in their places in the output folder, and the others aside.
    pub fn arrange(&self, stays: impl Fn(&str) -> bool + Sync) -> Result<()> {
        let mut files = self.placed_files(&self.aside())?;
        // A later run may have had one of their folders as its own `--out`.
        let is_taken_over = |folder: &Path| {
            let mark = folder.join(TILES_FILE);
            self.out.join(&mark).exists() && !files.iter().any(|file| mark == Path::new(file))
        };
        let taken_over =
            Vec::from_iter(folders_of(&files).into_iter().map(PathBuf::from).filter(|it| is_taken_over(it)));
        files.retain(|file| !taken_over.iter().any(|folder| Path::new(file).starts_with(folder)));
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
        let (in_place, aside) = (self.out.join(name), self.aside().join(name));
        let (from, to) = if stays { (aside, in_place) } else { (in_place, aside) };
        let unmark = || if_present(fs::remove_file(self.stay_mark(name))).at(&self.first);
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
        self.aside().join(format!("{STAY_MARK}{}", Digest::of(name.as_bytes())))
    }

    /// Gives the files that have stayed in place a second name, so that `verify` finds the earlier results whole.
    pub fn link_stayers(&self, stays: impl Fn(&str) -> bool) -> Result<()> {
        for file in self.placed_files(&self.aside())?.iter().filter(|file| stays(file)) {
            let (in_place, aside) = (self.out.join(file), self.aside().join(file));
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
        let is_newer = staging.join(TILES_FILE).exists() || self.aside().join(FILE_LIST).exists();
        if has(PENDING_REPORT) || has(PENDING_TILES) {
            self.remove_pending()?;
        } else if has(FILE_LIST) && !has(TILES_FILE) && is_newer {
            // The files that are still in `staging` were never published.
            let mut files = self.placed_files(&self.out)?;
            files.retain(|file| !staging.join(file).exists());
            // The tiles are written last, so a newer file has been edited. If there are none, it may as well be the user
            // who has removed them, from results that have failed in part.
            let written = |file: PathBuf| file.metadata().and_then(|it| it.modified()).ok();
            let mut users =
                files.iter().filter(|file| written(self.out.join(file)) > written(staging.join(TILES_FILE)));
            users.try_for_each(|file| keep_for_user(&self.out, &self.out, file).map(drop))?;
            self.remove_report(&self.out)?;
            self.unpublish(&files, &[FILE_LIST])?;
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
        let is_ours = |name: &&str| check_piece_name(name).is_ok() && self.has_place(name);
        let names = Vec::from_iter(recorded.keys().map(String::as_str).filter(is_ours));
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

    /// Deletes the results that are aside, as far as those with the report `new` replace them. If that has an error, they
    /// replace only results that have nothing else, as when a command is repeated.
    pub fn delete_replaced(&self, new: &Report) -> Result<()> {
        let is_repeated = |old: Report| old.error.is_some() && old.checksums == new.checksums;
        let is_replaced = |aside: &&PathBuf| new.error.is_none() || Report::read(aside).is_ok_and(is_repeated);
        self.all().iter().rev().take_while(is_replaced).try_for_each(|aside| self.delete(aside, new))
    }

    /// Deletes the results in `aside`. A file that is not as its run wrote it is the user's. It goes back, unless it would
    /// pass for a file of the `new` results there.
    fn delete(&self, aside: &Path, new: &Report) -> Result<()> {
        let files = published_files(aside)?;
        let names = [TILES_FILE].into_iter().chain(files.iter().map(String::as_str));
        let names = Vec::from_iter(names.filter(|file| aside.join(file).exists()));
        let recorded = Report::read(aside).ok().filter(|it| it.status == Status::Complete).map(|it| it.checksums);
        let (mut results, mut edited) = (Vec::new(), Vec::new());
        for (&name, found) in names.iter().zip(Checksum::of_files(aside, &names)) {
            let written = recorded.as_ref().and_then(|recorded| recorded.get(name));
            if found.is_ok_and(|found| written == Some(&found)) {
                results.push(name);
            } else if recorded.as_ref().is_some_and(BTreeMap::is_empty) {
                // The first release recorded no checksums, so any of its files may have been edited.
                edited.push((name, false));
            } else {
                edited
                    .push((name, name != TILES_FILE && new.not_fetched.get(name).is_none_or(|it| written == Some(it))));
            }
        }
        let remove = |name: &str| if_present(fs::remove_file(aside.join(name))).map(drop).at(aside);
        // The mark of a complete run goes first.
        results.iter().take(1).try_for_each(|name| remove(name))?;
        for (name, may_return) in edited {
            let family = Vec::from_iter(sidecars(name).chain([name.into()]).filter(|it| is_taken(&aside.join(it))));
            if !self.has_place(name) {
                keep_for_user(&self.out, aside, name)?;
            } else if inode(&aside.join(name)) == inode(&self.out.join(name)) {
                remove(name)?;
            } else if may_return && family.iter().all(|member| inode(&self.out.join(member)).is_none()) {
                make_parent(&self.out.join(name)).and_then(|()| move_all(family, aside, &self.out))?;
            } else {
                keep_for_user(&self.out, aside, name)?;
            }
        }
        in_parallel(&results, |name| {
            let mut caches = sidecars(name).filter(|sidecar| is_cache(sidecar, name) && is_taken(&aside.join(sidecar)));
            caches.try_for_each(|cache| remove(&cache)).and_then(|()| remove(name))
        })?;
        remove(FILE_LIST)?;
        self.remove_report(aside)?;
        self.clear(aside)
    }

    /// Removes a folder whose results have gone. The files that are left in it are the user's.
    fn clear(&self, aside: &Path) -> Result<()> {
        if !aside.is_dir() {
            return Ok(());
        }
        for entry in WalkDir::new(aside).contents_first(true).sort_by_file_name() {
            let entry = entry.map_err(io::Error::from).at(aside)?;
            let path = entry.path();
            if entry.file_type().is_dir() {
                fs::remove_dir(path).at(path)?;
            } else if entry.file_name().to_string_lossy().starts_with(STAY_MARK) {
                fs::remove_file(path).at(path)?;
            } else {
                keep_as(&self.out, path, path.strip_prefix(aside).expect("it was found there"))?;
            }
        }
        if aside != self.first {
            // This fails, rightly, while it has other runs' results.
            let _ = fs::remove_dir(self.first.join(PARTIAL_FOLDER));
        }
        Ok(())
    }

    /// Makes room for a file that a run publishes. The earlier results are aside, so what is there is the user's, and
    /// comes back if the new file is taken back.
    pub fn displace(&self, name: &str) -> Result<()> {
        let list = self.out.join(DISPLACED);
        for (name, kept) in keep_for_user(&self.out, &self.out, link_above(&self.out, name).unwrap_or(name))? {
            let kept = kept.strip_prefix(&self.out).expect("it is kept in the folder");
            let file = fs::File::options().create(true).append(true).open(&list);
            file.and_then(|mut file| file.write_all(format!("{name}\t{}\n", kept.display()).as_bytes())).at(&list)?;
        }
        Ok(())
    }

    fn bring_displaced_back(&self) -> Result<()> {
        let list = self.out.join(DISPLACED);
        let lines = if_present(fs::read_to_string(&list)).at(&list)?.unwrap_or_default();
        for (name, kept) in lines.split_inclusive('\n').filter_map(|it| it.strip_suffix('\n')?.split_once('\t')) {
            let (place, kept) = (self.out.join(name), self.out.join(kept));
            if place.symlink_metadata().is_err() {
                make_parent(&place).and_then(|()| if_present(fs::rename(&kept, &place)).at(&kept))?;
                remove_empty_parents(&self.out, &kept);
            }
        }
        if_present(fs::remove_file(&list)).map(drop).at(&list)
    }

    /// Gives up what would undo the results that are in place, apart from those that are aside.
    pub fn settle(&self) -> Result<()> {
        if_present(fs::remove_file(self.out.join(DISPLACED))).at(&self.out)?;
        self.sheltered().delete_replaced(&Report::default())
    }

    /// Gives the files that are aside their places too, and names those that had none.
    pub fn put_back(&self) -> Result<BTreeSet<String>> {
        let mut files = BTreeSet::from_iter(self.placed_files(&self.aside())?);
        files.retain(|file| self.out.join(file).symlink_metadata().is_err() && self.aside().join(file).exists());
        files.retain(|file| !self.stay_mark(file).exists());
        for file in &files {
            make_parent(&self.out.join(file))?;
            // Not every file system has links.
            if fs::hard_link(self.aside().join(file), self.out.join(file)).is_err() {
                self.place(file, true)?;
            } else if fs::write(self.stay_mark(file), "").is_err() {
                fs::remove_file(self.aside().join(file)).at(&self.first)?;
            }
        }
        Ok(files)
    }

    /// The names, within the output folder, of the files and folders among `inputs` that belong in it, even if they are
    /// aside for now. It refuses those that can't stay.
    pub fn inputs_among(&self, inputs: &[impl AsRef<Path>]) -> Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        for input in inputs.iter().map(AsRef::as_ref) {
            // Either a link or the file that it leads to may be a result.
            let link = || Some(resolved(std::path::absolute(input).ok()?.parent()?).join(input.file_name()?));
            for path in [resolved(input)].into_iter().chain(link()) {
                let Some(name) = path.strip_prefix(&self.out).ok().and_then(Path::to_str) else { continue };
                let is_apart = path.starts_with(&self.first) || Path::new(name).starts_with(PARTIAL_FOLDER);
                if (matches!(name, TILES_FILE | REPORT_FILE) || is_apart) && input.is_file() {
                    return Err(Error::Displaced(input.into()));
                }
                names.insert(name.into());
            }
        }
        Ok(names)
    }
}

fn inode(path: &Path) -> Option<u64> {
    path.symlink_metadata().ok().map(|file| file.ino())
}

/// Moves those of `names` that the folder `from` has, in their order.
fn move_all(names: impl IntoIterator<Item = impl AsRef<Path>>, from: &Path, to: &Path) -> Result<()> {
    for name in names {
        if_present(fs::rename(from.join(&name), to.join(&name))).at(&from.join(name))?;
    }
    sync(to).and_then(|()| sync(from))
}
