//! A run's inputs as one process sees them: the files of the catalog, and no others.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_files::{about, follow_links};
use lru::LruCache;
use parking_lot::Mutex;

use crate::catalog::{CATALOG_FILE, Catalog, Entry, LIST_FILE};
use crate::origin::Getter;
use crate::span::CHUNKS_MAX;
use crate::{Access, CHUNK_BYTES, Contents, Hash, Span, Want};

/// 8 MiB. Only the two ends of a read are kept, since only they are shared with the reads beside it.
const KEPT_CHUNKS: NonZero<usize> = NonZero::new(512).unwrap();

type Chunk = Arc<[u8]>;

/// A run's inputs. Many threads may read them at once.
pub struct Inputs {
    catalog: Catalog,
    getter: Getter,
    /// Checked chunks, by their file's hash and their number.
    kept: Mutex<LruCache<(Hash, u64), Chunk>>,
}

/// One of a run's inputs, or its hash list.
#[derive(Clone, Copy)]
pub struct Input<'a> {
    inputs: &'a Inputs,
    entry: Option<&'a Entry>,
    reads_through: bool,
}

impl Inputs {
    /// Loads the catalog.
    pub fn open(access: Access) -> io::Result<Self> {
        let (getter, path) = (Getter::new(access.origin), Path::new(CATALOG_FILE));
        let bytes = getter.get(path, &Want { span: Span::whole(access.catalog), reads_through: true });
        let catalog = Catalog::decode(&bytes.map_err(about(path))?)?;
        Ok(Self { catalog, getter, kept: LruCache::new(KEPT_CHUNKS).into() })
    }

    /// Where a path led when the run began.
    fn real(&self, path: &Path) -> PathBuf {
        follow_links(&Path::new(&self.catalog.folder).join(path), |step| {
            self.links_in(step).next().filter(|(link, _)| *link == step).map(|(_, text)| text.into())
        })
    }

    /// The files at or inside a real path.
    fn files_in(&self, real: &Path) -> impl Iterator<Item = &Entry> {
        let files = &self.catalog.files;
        files[files.partition_point(|it| it.place() < real)..].iter().take_while(move |it| it.place().starts_with(real))
    }

    /// The same for links, with their texts.
    fn links_in(&self, real: &Path) -> impl Iterator<Item = (&Path, &OsString)> {
        let links = &self.catalog.links;
        let later = links[links.partition_point(|(link, _)| Path::new(link) < real)..].iter();
        later.map(|(link, text)| (Path::new(link), text)).take_while(move |(link, _)| link.starts_with(real))
    }

    /// The files and the links there.
    fn all_in(&self, real: &Path) -> impl Iterator<Item = &Path> {
        self.files_in(real).map(Entry::place).chain(self.links_in(real).map(|(link, _)| link))
    }

    /// The file at `path`, if that is one of the inputs.
    pub fn file(&self, path: &Path) -> Option<Input<'_>> {
        let real = self.real(path);
        let entry = self.files_in(&real).next().filter(|entry| entry.place() == real)?;
        Some(Input { inputs: self, entry: Some(entry), reads_through: false })
    }

    /// Whether some input lies inside `path`, or a link to one.
    pub fn is_folder(&self, path: &Path) -> bool {
        let real = self.real(path);
        self.all_in(&real).any(|inside| inside != real)
    }

    /// Whether `path` is a symbolic link on the way to some input.
    pub fn is_link(&self, path: &Path) -> bool {
        let own = path.parent().zip(path.file_name()).map(|(folder, name)| self.real(folder).join(name));
        own.is_some_and(|own| self.links_in(&own).next().is_some_and(|(link, _)| link == own))
    }

    /// The names in a folder that are inputs or lead to some, in order, and whether each is a folder.
    pub fn list(&self, folder: &Path) -> Vec<(OsString, bool)> {
        let real = self.real(folder);
        let names = BTreeSet::from_iter(self.all_in(&real).filter_map(|it| it.strip_prefix(&real).ok()?.iter().next()));
        names.into_iter().map(|name| (name.into(), self.file(&real.join(name)).is_none())).collect()
    }
}

impl Input<'_> {
    /// Its length.
    pub fn bytes(&self) -> u64 {
        self.contents().bytes
    }

    /// The same file, for a reader that goes from end to end. Its machine then fetches the file as a whole.
    pub fn read_through(self) -> Self {
        Self { reads_through: true, ..self }
    }

    fn contents(&self) -> Contents {
        self.entry.map_or(self.inputs.catalog.list, |entry| entry.contents)
    }

    /// Fills `buffer` with the committed bytes from `offset` on, which must be inside the file.
    ///
    /// It waits for as long as they are out of reach. An error means that a file which is read in place no longer has them.
    pub fn read_exact_at(&self, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        let (hash, end) = (self.contents().hash, offset + buffer.len() as u64);
        assert!(end <= self.bytes(), "a read past the end of an input");
        let kept = |chunk| self.inputs.kept.lock().get(&(hash, chunk)).cloned();
        while offset < end {
            let (first, last) = (offset / CHUNK_BYTES, (end - 1) / CHUNK_BYTES);
            let (old, new);
            let bytes: &[u8] = if let Some(chunk) = kept(first) {
                old = chunk;
                &old
            } else {
                let lacking = last + 1 - first - u64::from(last > first && kept(last).is_some());
                new = self.get(first, lacking.min(CHUNKS_MAX))?;
                let mut chunks = new.chunks(CHUNK_BYTES as usize).enumerate();
                for (index, chunk) in [chunks.next(), chunks.next_back()].into_iter().flatten() {
                    self.inputs.kept.lock().put((hash, first + index as u64), chunk.into());
                }
                &new
            };
            let bytes = &bytes[(offset % CHUNK_BYTES) as usize..];
            let (filled, rest) = buffer.split_at_mut(bytes.len().min((end - offset) as usize));
            filled.copy_from_slice(&bytes[..filled.len()]);
            (buffer, offset) = (rest, offset + filled.len() as u64);
        }
        Ok(())
    }

    fn get(&self, first: u64, count: u64) -> io::Result<Vec<u8>> {
        let mut hashes = vec![Hash::default(); count as usize];
        match self.entry {
            _ if self.bytes() <= CHUNK_BYTES => hashes.clear(),
            None => hashes.copy_from_slice(&self.inputs.catalog.list_hashes[first as usize..][..count as usize]),
            Some(entry) => Input { entry: None, reads_through: false, ..*self }
                .read_exact_at(hashes.as_flattened_mut(), (entry.first_hash + first) * size_of::<Hash>() as u64)?,
        }
        let want = Want { span: Span { of: self.contents(), first, hashes }, reads_through: self.reads_through };
        let path = self.entry.map_or(Path::new(LIST_FILE), Entry::path);
        self.inputs.getter.get(path, &want).map_err(|error| changed(path, &error))
    }
}

/// What to tell the user when [`Span::read_from`] fails on a file of theirs.
pub fn changed(path: &Path, error: &io::Error) -> io::Error {
    let what = if error.kind() == ErrorKind::InvalidData { "changed" } else { "became unreadable" };
    let fix = "Leave it alone during a run, and run again";
    io::Error::new(error.kind(), format!("{} {what} while the run was using it ({error}). {fix}", path.display()))
}
