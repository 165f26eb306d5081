//! What a run's inputs are, as settled before its first task.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use ledgerline_files::{Hashes, about, follow_links};
use serde::{Deserialize, Serialize};

use crate::{CHUNK_BYTES, Contents, Hash};

/// The first byte of a catalog, which is also the version of the hash list.
const VERSION: u8 = 1;
pub(crate) const CATALOG_FILE: &str = "inputs.catalog";
pub(crate) const LIST_FILE: &str = "inputs.hashes";

#[derive(Serialize, Deserialize)]
pub(crate) struct Catalog {
    /// Relative paths start here.
    pub folder: OsString,
    /// In the order of their real paths.
    pub files: Vec<Entry>,
    /// The symbolic links on the ways to those: each one's own real path, and its text. They are in the same order.
    pub links: Vec<(OsString, OsString)>,
    pub list: Contents,
    /// The hashes of the hash list's chunks.
    pub list_hashes: Vec<Hash>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    /// Its real path, which all spellings share.
    place: OsString,
    /// A path by which it was named, if that is another. Machines that share it may have only this one.
    written: Option<OsString>,
    pub contents: Contents,
    /// How many hashes come before its own in the hash list.
    pub first_hash: u64,
}

impl Entry {
    pub fn place(&self) -> &Path {
        self.place.as_ref()
    }

    pub fn path(&self) -> &Path {
        self.written.as_ref().unwrap_or(&self.place).as_ref()
    }
}

impl Catalog {
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        match bytes.split_first() {
            Some((&VERSION, rest)) => postcard::from_bytes(rest).map_err(io::Error::other),
            _ => Err(io::Error::other("the catalog of the inputs is of another release")),
        }
    }
}

/// Reads a file through, for [`Commit::add`].
pub fn hash_chunks(path: &Path) -> io::Result<Hashes> {
    Hashes::in_pieces(&File::open(path)?, CHUNK_BYTES)
}

/// Gathers a run's inputs.
#[derive(Default)]
pub struct Commit {
    /// By real path, each with the first in order of the paths that named it.
    files: BTreeMap<PathBuf, (PathBuf, Hashes)>,
    /// Each step on the ways to those, with its text if it is a symbolic link.
    steps: BTreeMap<PathBuf, Option<PathBuf>>,
}

/// One of the two files that a [`Commit`] writes.
#[derive(Clone, Debug)]
pub struct Committed {
    /// Where it is.
    pub path: PathBuf,
    /// What it holds.
    pub contents: Contents,
}

impl Commit {
    /// Adds a file, with what [`hash_chunks`] has found. The order of the files makes no difference.
    pub fn add(&mut self, path: &Path, hashes: Hashes) -> io::Result<Contents> {
        let (contents, written) = (Contents::from(&hashes), std::path::absolute(path)?);
        let target_of = |step: &Path| self.steps.entry(step.into()).or_insert_with(|| fs::read_link(step).ok()).clone();
        let (first, known) = self.files.entry(follow_links(&written, target_of)).or_insert((written.clone(), hashes));
        if known.whole != contents.hash {
            return Err(io::Error::other(format!("{} has changed just now", path.display())));
        }
        if written < *first {
            *first = written;
        }
        Ok(contents)
    }

    /// Writes the catalog and the hash list into `dir`, and returns them in that order.
    pub fn write(self, dir: &Path) -> io::Result<[Committed; 2]> {
        let write = |name: &str, bytes: &[u8]| {
            let path = dir.join(name);
            let hashes = fs::write(&path, bytes).and_then(|()| hash_chunks(&path)).map_err(about(&path))?;
            if blake3::hash(bytes) != hashes.whole {
                return Err(about(&path)(io::Error::other("the disk does not give back what was written")));
            }
            Ok((Committed { contents: (&hashes).into(), path }, hashes.pieces))
        };
        // Equal files share their hashes.
        let (mut files, mut list, mut first_hashes) = (Vec::new(), Vec::<Hash>::new(), HashMap::new());
        for (place, (written, hashes)) in self.files {
            let first_hash = *first_hashes.entry(hashes.whole).or_insert_with(|| {
                list.extend(&hashes.pieces);
                (list.len() - hashes.pieces.len()) as u64
            });
            let written = (written != place).then(|| written.into());
            files.push(Entry { place: place.into(), written, contents: (&hashes).into(), first_hash });
        }
        let (list, list_hashes) = write(LIST_FILE, list.as_flattened())?;
        let folder = std::env::current_dir()?.into();
        let links = self.steps.into_iter().filter_map(|(link, text)| Some((link.into(), text?.into()))).collect();
        let catalog = Catalog { folder, files, links, list: list.contents, list_hashes };
        let bytes = postcard::to_extend(&catalog, vec![VERSION]).map_err(io::Error::other)?;
        Ok([write(CATALOG_FILE, &bytes)?.0, list])
    }
}
