//! A run's inputs as one process sees them: the files of the catalog, and no others.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_files::{about, normalized};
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

    /// The absolute path that a reader means, its place, and the files from that place onward.
    fn files_from(&self, path: &Path) -> (PathBuf, PathBuf, &[Entry]) {
        let path = Path::new(&self.catalog.folder).join(path);
        let (place, files) = (normalized(&path).unwrap_or_default(), &self.catalog.files);
        let start = files.partition_point(|entry| entry.place() < place);
        (path, place, &files[start..])
    }

    /// The file at `path`, if that is one of the inputs.
    pub fn file(&self, path: &Path) -> Option<Input<'_>> {
        let (path, place, files) = self.files_from(path);
        let entry = files.iter().take_while(|entry| entry.place() == place).min_by_key(|entry| entry.path() != path)?;
        Some(Input { inputs: self, entry: Some(entry), reads_through: false })
    }

    /// Whether some input lies inside `path`.
    pub fn is_folder(&self, path: &Path) -> bool {
        let (_, place, files) = self.files_from(path);
        files.first().is_some_and(|entry| entry.place() != place && entry.place().starts_with(&place))
    }

    /// The names of the inputs in a folder and of the folders that lead to others, in order, and whether each is a folder.
    pub fn list(&self, folder: &Path) -> Vec<(OsString, bool)> {
        let (_, place, files) = self.files_from(folder);
        let inside = files.iter().map_while(|entry| entry.place().strip_prefix(&place).ok());
        let mut names =
            Vec::from_iter(inside.filter_map(|path| Some((path.iter().next()?.into(), path.iter().nth(1).is_some()))));
        names.dedup();
        names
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
