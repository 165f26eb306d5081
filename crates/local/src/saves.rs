//! One run's saves on this machine: its identity, its coordinator's record, and its stand-in machines' disks.

use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use ledgerline_coordinator::Record;
use ledgerline_core::Edition;
use ledgerline_files::{about, create_durably, sync};
use ledgerline_host::disk;
use ledgerline_registry::format_2;
use ledgerline_results::{FIRST_RELEASE, RELEASE};

use super::Identity;

const IDENTITY: &str = "identity";
const RECORD: &str = "record";
/// Names the release that began the run. The first release left none.
const BEGUN_BY: &str = "release";
/// What their program has opened or looked for, in format 2. Other files of its notes begin alike, and so did format 1.
const UNDECLARED: &str = "undeclared-2";
/// Followed by a hash of the run's identity, so that disks are never mistaken for another run's, even if every
/// other file is lost.
const DISKS_PREFIX: &str = "disks-";
/// Goes before the name of disks that are being deleted.
const DELETED_PREFIX: &str = "deleted-";
const MACHINE_PREFIX: &str = "machine-";

/// The saves in one folder, which may hold other things too.
#[derive(Clone, Debug)]
pub struct Saves(pub(super) PathBuf);

impl Saves {
    /// Whether there may be a save to go on from. A record that names none proves nothing, as it may be old, or
    /// have been written before the disks were searched.
    pub fn exist(&self) -> bool {
        let record = load_record(&self.record()).unwrap_or_default();
        let has_nodes = || self.all_disks().any(|disks| !node_folders(&disks).is_empty());
        self.has_disks()
            && (record.map_or_else(has_nodes, |record| record.save().is_some())
                || self.all_disks().any(|it| has_manifest(&it)))
    }

    /// Whether they surely don't [exist](Self::exist). A folder that can't be listed may have them.
    pub(super) fn are_spent(&self) -> bool {
        can_be_listed(&self.0) && !self.exist()
    }

    /// Whether a run has begun here, and is not complete.
    pub fn has_disks(&self) -> bool {
        self.all_disks().next().is_some()
    }

    /// The release that began them, if it is not this one.
    pub fn other_release(&self) -> Option<String> {
        let release = fs::read_to_string(self.0.join(BEGUN_BY)).unwrap_or_else(|_| FIRST_RELEASE.into());
        (release != RELEASE).then_some(release)
    }

    /// That of their work, by the release that began it.
    pub(super) fn edition(&self) -> Edition {
        Edition::of_saves(&fs::read_to_string(self.0.join(BEGUN_BY)).unwrap_or_default())
    }

    pub(super) fn record(&self) -> PathBuf {
        self.0.join(RECORD)
    }

    /// Where the notes are of what their program has read without declaring it.
    pub fn undeclared(&self) -> PathBuf {
        self.0.join(UNDECLARED)
    }

    /// The file that is there if their run began on a GPU.
    pub fn mark_of_a_gpu(&self) -> PathBuf {
        self.0.join("gpu")
    }

    fn identity(&self) -> Option<Identity> {
        disk::load(&self.0.join(IDENTITY)).unwrap_or_default()
    }

    /// Says what the folder holds, if that is something that this run can't go on from.
    pub fn conflict(&self, identity: &Identity) -> Option<String> {
        let earlier = self.identity();
        let disks = self.disks_of(earlier.as_ref().unwrap_or(identity));
        let Some(earlier) = earlier.filter(|_| self.all_disks().all(|found| found == disks)) else {
            let other = "the state of a run of another program, input or node count. Repeat that command to resume it";
            return self.all_disks().any(|found| found != disks).then(|| other.into());
        };
        Some(match (identity.difference(&earlier)?, self.other_release()) {
            (_, Some(release)) if earlier.is_built_in("flood") => format!(
                "a flood that release {release} saved. Release {RELEASE} has another solver, so it can neither \
                 continue those saves nor recompute their result. The files are untouched: finish that run with {release}"
            ),
            (other, _) => format!("the state of {other}. Repeat that command to resume it"),
        })
    }

    /// Binds the folder to a run that has no [conflict](Self::conflict) with it. Returns the folder of its disks.
    pub(super) fn bind(&self, identity: &Identity) -> io::Result<PathBuf> {
        if let Some(earlier) = self.identity() {
            return Ok(self.disks_of(&earlier));
        }
        create_durably(&self.0).and_then(|()| fs::write(self.0.join(BEGUN_BY), RELEASE)).map_err(about(&self.0))?;
        disk::store(&self.0.join(IDENTITY), identity).map(|()| self.disks_of(identity))
    }

    fn disks_of(&self, identity: &Identity) -> PathBuf {
        self.0.join(format!("{DISKS_PREFIX}{}", identity.disks_name()))
    }

    fn all_disks(&self) -> impl Iterator<Item = PathBuf> {
        entries(&self.0, DISKS_PREFIX)
    }

    /// Deletes the saves. The disks lose their name first, since a part of a save would stall the next run.
    pub(super) fn delete(&self) {
        let remove = |disks: PathBuf| {
            let _ = ledgerline_files::in_parallel(&node_folders(&disks), |node| fs::remove_dir_all(node));
            let _ = fs::remove_dir_all(disks);
        };
        entries(&self.0, DELETED_PREFIX).for_each(remove);
        for disks in Vec::from_iter(self.all_disks()) {
            let name = disks.file_name().unwrap_or_default().display();
            let _ = fs::rename(&disks, self.0.join(format!("{DELETED_PREFIX}{name}")));
        }
        let _ = (fs::remove_file(self.record()), sync(&self.0));
        entries(&self.0, DELETED_PREFIX).chain(self.all_disks()).for_each(remove);
        // Releases up to 0.5 had the second name.
        entries(&self.0, "undeclared-").chain([self.0.join("reads")]).for_each(|notes| _ = fs::remove_file(notes));
    }

    /// Deletes the saves, and frees the folder for any run.
    pub fn forget(&self) {
        self.delete();
        let _ = [IDENTITY, BEGUN_BY].map(|name| fs::remove_file(self.0.join(name)));
    }
}

pub(super) fn can_be_listed(dir: &Path) -> bool {
    fs::read_dir(dir).is_ok_and(|mut entries| entries.all(|entry| entry.is_ok()))
}

fn node_folders(disks: &Path) -> Vec<PathBuf> {
    machines(disks).into_iter().flat_map(|machine| entries(&machine_dir(disks, machine), "")).collect()
}

/// A folder that can't be listed may have one.
fn has_manifest(dir: &Path) -> bool {
    let is_or_has = |entry: fs::DirEntry| match entry.file_type()?.is_dir() {
        true => Ok(has_manifest(&entry.path())),
        false => Ok(entry.file_name().as_bytes().ends_with(b".manifest")),
    };
    fs::read_dir(dir).map_or(true, |mut entries| entries.any(|entry| entry.and_then(is_or_has).unwrap_or(true)))
}

pub(super) fn load_record(path: &Path) -> io::Result<Option<Record>> {
    disk::load_by_name::<_, format_2::Record>(path)
}

/// The entries of `dir` whose names begin with `prefix`.
pub(super) fn entries(dir: &Path, prefix: &'static str) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_name().as_bytes().starts_with(prefix.as_bytes())).map(|entry| entry.path())
}

/// The stand-in machines that have a folder in `disks`.
pub(super) fn machines(disks: &Path) -> Vec<u16> {
    disk::numbered(disks, MACHINE_PREFIX)
}

pub(super) fn machine_name(machine: u16) -> String {
    format!("{MACHINE_PREFIX}{machine}")
}

pub(super) fn machine_dir(disks: &Path, machine: u16) -> PathBuf {
    disks.join(machine_name(machine))
}
