//! Files and folders that a run reads where they lie, and that must not change under it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::hash::Hash;
use crate::journals::{has_contents, log_of};
use crate::moves::Moves;
use crate::seen::{Change, Depth, SeenFile, SeenFolder, SeenLink};
use crate::writers::Writers;
use crate::{Tree, about, in_parallel};

/// The exit code of a node that has found by itself that an input has changed. Its run fails, since a restart would find the same.
pub const CHANGED_INPUT_EXIT: i32 = 93;

/// A file or a folder as it was when a run began. Its clones share what they find out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pin(Arc<Pinned>);

#[derive(Debug, Serialize, Deserialize)]
struct Pinned {
    path: OsString,
    /// For a process with another working folder.
    absolute: OsString,
    kind: Kind,
    hash: Option<Hash>,
    /// The file itself, or those in the folder.
    files: Vec<SeenFile>,
    folders: Vec<SeenFolder>,
    /// The symbolic links on the way to an input. One that is turned and turned back is a new link.
    links: Vec<SeenLink>,
    /// The links in a folder that lead nowhere, and must stay so. A database's log that holds nothing is among them.
    broken_links: Vec<OsString>,
    /// The folders on the way.
    moves: Moves,
    /// The files in memory.
    writers: Writers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    Input,
    Folder,
    Copy,
    Program,
}

impl Pin {
    /// Pins a file that nodes may read at any time. `hash` gives a file's BLAKE3 hash.
    pub fn input(path: &Path, hash: impl Fn(&Path) -> io::Result<Hash>) -> io::Result<Self> {
        let mut pinned = Pinned::new(path, Kind::Input)?;
        pinned.note_ways([PathBuf::from(&pinned.absolute)])?;
        let file = SeenFile::input(pinned.absolute.as_ref(), hash).map_err(about(path))?;
        pinned.broken_links.extend(log_of(path).filter(|log| !has_contents(log)).map(Into::into));
        Self::checked(Pinned { hash: file.hash(), files: vec![file], ..pinned })
    }

    /// Pins a folder, with all that `tree` lists in it.
    pub fn folder(tree: &Tree, hash: impl Fn(&Path) -> io::Result<Hash> + Sync) -> io::Result<Self> {
        Self::of_tree(tree, |path| SeenFile::input(path, &hash))
    }

    /// Pins [some files](Tree::of_files) whose readers check each byte against a hash, as a flood's do.
    pub fn checked_files(tree: &Tree, hash: impl Fn(&Path) -> io::Result<Hash> + Sync) -> io::Result<Self> {
        Self::of_tree(tree, |path| SeenFile::checked_input(path, &hash))
    }

    fn of_tree(tree: &Tree, see: impl Fn(&Path) -> io::Result<SeenFile> + Sync) -> io::Result<Self> {
        let mut pinned = Pinned::of_folder(tree)?;
        let root = PathBuf::from(&pinned.absolute);
        pinned.note_ways(tree.links.iter().map(|link| root.join(link)).chain([root.clone()]))?;
        let pin = |file: &PathBuf| see(&root.join(file)).map_err(about(&tree.root.join(file)));
        let files = in_parallel(&tree.files, pin)?;
        Self::checked(Pinned { hash: Some(tree.hash(files.iter().filter_map(SeenFile::hash))), files, ..pinned })
    }

    /// Pins only the names in a folder, whose files have pins of their own.
    pub fn names(tree: &Tree) -> io::Result<Self> {
        Pinned::of_folder(tree).map(|pinned| Self(pinned.into()))
    }

    /// Pins this machine's own copy of an input.
    pub fn copy(path: &Path) -> io::Result<Self> {
        let file = SeenFile::without_bytes(&std::path::absolute(path)?).map_err(about(path))?;
        Ok(Self(Pinned { files: vec![file], ..Pinned::new(path, Kind::Copy)? }.into()))
    }

    /// Pins a file that a node reads only as it starts, so that rebuilding it harms no running node.
    pub fn program(path: &Path, hash: impl Fn(&Path) -> io::Result<Hash>) -> io::Result<Self> {
        let file = SeenFile::without_bytes(&std::path::absolute(path)?).map_err(about(path))?;
        Self::checked(Pinned { files: vec![file], hash: Some(hash(path)?), ..Pinned::new(path, Kind::Program)? })
    }

    /// A file may have changed while it was being hashed.
    fn checked(pinned: Pinned) -> io::Result<Self> {
        let writers = Writers::watch(pinned.files.iter().filter_map(SeenFile::path_in_memory))?;
        let pin = Self(Pinned { writers, ..pinned }.into());
        pin.check().map(|()| pin).map_err(io::Error::other)
    }

    /// The file or folder, as it was named.
    pub fn path(&self) -> &Path {
        self.0.path.as_ref()
    }

    /// The same from any working folder.
    pub fn absolute(&self) -> &Path {
        self.0.absolute.as_ref()
    }

    /// The hash of its contents, unless it is a [`Pin::copy`] or [`Pin::names`].
    pub fn hash(&self) -> Option<Hash> {
        self.0.hash
    }

    /// Whether it is a [`Pin::program`].
    pub fn is_program(&self) -> bool {
        self.0.kind == Kind::Program
    }

    /// Whether it is a [`Pin::copy`].
    pub fn is_copy(&self) -> bool {
        self.0.kind == Kind::Copy
    }

    /// Whether it is a machine's own copy and is gone, so that the node should move and the run need not fail.
    pub fn is_lost_copy(&self) -> bool {
        self.is_copy() && !self.absolute().exists()
    }

    /// A quick look, which says what is wrong if a file has plainly changed. It reads no file and enters no folder.
    pub fn check(&self) -> Result<(), String> {
        if self.0.kind == Kind::Folder { Ok(()) } else { self.check_to(Depth::Times) }
    }

    /// Says what is wrong if it is no longer what was pinned. It may have to read files through.
    pub fn check_fully(&self) -> Result<(), String> {
        self.check_to(Depth::Bytes)
    }

    fn check_to(&self, depth: Depth) -> Result<(), String> {
        let Pinned { files, folders, links, broken_links, moves, writers, .. } = &*self.0;
        let change = |what| Change { path: self.absolute().into(), what };
        let look = || {
            folders.iter().try_for_each(SeenFolder::check)?;
            if let Some(link) = broken_links.iter().map(Path::new).find(|link| has_contents(link)) {
                let has_commit = self.0.kind == Kind::Input;
                return Err(if has_commit {
                    change("changed".into())
                } else {
                    Change { path: link.into(), what: "appeared".into() }
                });
            }
            in_parallel(files, |file| file.check(depth))?;
            if let Some(path) = writers.written() {
                return Err(Change { path: path.into(), what: "was opened for writing".into() });
            }
            if !links.iter().all(SeenLink::holds) {
                return Err(change("changed".into()));
            }
            let moved = moves.moved().map(|it| format!("changed its place, with the folder {},", it.display()));
            moved.map_or(Ok(()), |what| Err(change(what)))
        };
        look().map_err(|Change { path, what }| {
            let inside = path.strip_prefix(self.absolute()).ok().filter(|inside| *inside != Path::new(""));
            format!(
                "{} {what} while the run was using it, so the result could mix old and new contents. \
                 Leave it alone during a run, and run again{}",
                inside.map_or(self.path().into(), |inside| self.path().join(inside)).display(),
                if self.is_program() { "" } else { ". If it is your program's output, name it with --output" }
            )
        })
    }
}

impl Pinned {
    fn new(path: &Path, kind: Kind) -> io::Result<Self> {
        let (absolute, (files, folders, links, broken_links, moves, writers)) =
            (std::path::absolute(path)?.into(), Default::default());
        Ok(Self { path: path.into(), absolute, kind, hash: None, files, folders, links, broken_links, moves, writers })
    }

    fn of_folder(tree: &Tree) -> io::Result<Self> {
        let root = std::path::absolute(&tree.root)?;
        let left_out = Vec::from_iter(tree.left_out.iter().map(|path| root.join(path)));
        let folders = in_parallel(&tree.folders, |folder| SeenFolder::new(&root.join(folder), &left_out))?;
        // An entry that came between the listing and now would be in the folder and have no pin.
        let now = (!folders.is_empty()).then(|| Tree::list(&root, &left_out)).transpose()?;
        if now.is_some_and(|now| now.files != tree.files || now.subfolders().ne(tree.subfolders())) {
            return Err(about(&tree.root)(io::Error::other("it is changing")));
        }
        let broken_links = tree.broken_links.iter().map(|link| root.join(link).into()).collect();
        Ok(Self { folders, broken_links, ..Self::new(&tree.root, Kind::Folder)? })
    }

    fn note_ways(&mut self, paths: impl IntoIterator<Item = PathBuf>) -> io::Result<()> {
        let (mut links, mut folders) = Default::default();
        let noted = paths.into_iter().try_for_each(|path| note_way(&path, &mut links, &mut folders));
        noted.map_err(about(self.path.as_ref()))?;
        (self.links, self.moves) = (links.into_values().collect(), Moves::watch(folders));
        Ok(())
    }
}

/// Adds the links and folders that opening `path` passes, and those that the links' targets pass.
fn note_way(path: &Path, links: &mut BTreeMap<PathBuf, SeenLink>, folders: &mut BTreeSet<PathBuf>) -> io::Result<()> {
    let mut reached = PathBuf::new();
    for step in path.components() {
        reached.push(step);
        if folders.contains(&reached) || links.contains_key(&reached) {
            continue;
        }
        let found = fs::symlink_metadata(&reached)?;
        if found.is_dir() {
            folders.insert(reached.clone());
        } else if found.is_symlink() {
            links.insert(reached.clone(), SeenLink::new(&reached, &found));
            note_way(&reached.with_file_name(fs::read_link(&reached)?), links, folders)?;
        }
    }
    Ok(())
}
