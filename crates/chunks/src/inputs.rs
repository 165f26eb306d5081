//! A run's inputs as one process sees them: the files of the catalog, and no others.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::num::NonZero;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, ThreadId};

use ledgerline_files::{about, follow_links, is_object, shown};
use lru::LruCache;
use parking_lot::Mutex;

use crate::catalog::{CATALOG_FILE, Catalog, Entry, LIST_FILE};
use crate::origin::Getter;
use crate::span::CHUNKS_MAX;
use crate::{Access, CHUNK_BYTES, Contents, Hash, Origin, Span, Want};

/// 16 MiB. Of a long read only the two ends are kept, since only they are shared with the reads beside it.
const KEPT_CHUNKS: NonZero<usize> = NonZero::new(1024).unwrap();
const REQUESTS_AT_ONCE: usize = 4;
/// Starting a thread takes about as long as a round trip.
const SPANS_A_THREAD_MIN: usize = 8;
/// A smaller file has fewer chunks than a large run has machines.
const SHARED_OUT_BYTES_MIN: u64 = 1 << 20;
/// The most of a machine's disk that [`Input::bring_whole`] takes for a run.
const BROUGHT_BYTES_MAX: u64 = 1 << 30;

type Chunk = Arc<[u8]>;

/// A run's inputs. Many threads may read them at once.
pub struct Inputs {
    catalog: Catalog,
    getter: Getter,
    /// Checked chunks, by their file's hash and their number.
    kept: Mutex<LruCache<(Hash, u64), Chunk>>,
    /// The thread that opened them, which runs the program itself and none of its tasks.
    program: ThreadId,
    /// The files of [`Input::mark_common`].
    common: Mutex<HashSet<Hash>>,
    /// Those of [`Input::bring_whole`], with their sizes.
    brought: Mutex<HashMap<Hash, u64>>,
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
        let bytes = getter.get(&Want {
            path: path.into(),
            span: Span::whole(access.catalog),
            reads_through: true,
            is_common: true,
        });
        let catalog = Catalog::decode(&bytes.map_err(about(path))?)?;
        let (kept, program) = (LruCache::new(KEPT_CHUNKS).into(), thread::current().id());
        Ok(Self { catalog, getter, kept, program, common: Mutex::default(), brought: Mutex::default() })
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

    /// The file that has the [extract](crate::Extracts) of this name, and its place there.
    pub fn extract(&self, name: &str) -> Option<(Input<'_>, Range<u64>)> {
        Some((Input { inputs: self, entry: None, reads_through: false }, self.catalog.extracts.get(name)?.clone()))
    }

    /// Whether some input lies inside `path`, or a link to one.
    pub fn is_folder(&self, path: &Path) -> bool {
        let real = self.real(path);
        self.all_in(&real).any(|inside| inside != real)
    }

    /// Whether `path` is a symbolic link on the way to some input.
    pub fn is_link(&self, path: &Path) -> bool {
        self.read_link(path).is_some()
    }

    /// The text of such a link.
    pub fn read_link(&self, path: &Path) -> Option<PathBuf> {
        let own = self.real(path.parent()?).join(path.file_name()?);
        self.links_in(&own).next().filter(|(link, _)| *link == own).map(|(_, text)| text.into())
    }

    /// The names in a folder that are inputs or lead to some, in order, and whether each is a folder.
    pub fn list(&self, folder: &Path) -> Vec<(OsString, bool)> {
        let real = self.real(folder);
        let names = BTreeSet::from_iter(self.all_in(&real).filter_map(|it| it.strip_prefix(&real).ok()?.iter().next()));
        names.into_iter().map(|name| (name.into(), self.file(&real.join(name)).is_none())).collect()
    }
}

impl Input<'static> {
    /// Has its machine fetch it whole, unless it is small or too much has been fetched so. Reads go on meanwhile, and use that copy once
    /// it is there. Every node has to call it, since their machines pass the file on to each other.
    pub fn bring_whole(self) {
        let (mut brought, bytes) = (self.inputs.brought.lock(), self.bytes());
        if matches!(self.inputs.getter.origin, Origin::Agent(_))
            && (SHARED_OUT_BYTES_MIN..=BROUGHT_BYTES_MAX - brought.values().sum::<u64>()).contains(&bytes)
            && brought.insert(self.contents().hash, bytes).is_none()
        {
            // If either fails, it is still read in parts.
            drop(thread::Builder::new().spawn(move || self.read_through().get(0, 1, false)));
        }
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

    /// Says that the tasks of all nodes read the same parts of it, as they do of a radar's frames.
    pub fn mark_common(&self) {
        self.inputs.common.lock().insert(self.contents().hash);
    }

    /// Whether every node reads what this thread reads of it. Each runs the whole program, and only the tasks are shared out.
    fn is_common(&self) -> bool {
        self.entry.is_none()
            || self.pack().map_or(self.bytes(), |(pack, _)| pack.bytes) < SHARED_OUT_BYTES_MIN
            || thread::current().id() == self.inputs.program
            || self.inputs.common.lock().contains(&self.contents().hash)
    }

    fn pack(&self) -> Option<(Contents, u64)> {
        self.entry?.pack.map(|(number, start)| (self.inputs.catalog.packs[number], start))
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
                new = self.get(first, lacking.min(CHUNKS_MAX), self.is_common())?;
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

    /// Gets the chunks of many short ranges that are about to be read, such as a raster's strips. It asks the agent for
    /// neighbours together, and for several spans at once, where the reads would take a round trip each.
    pub fn read_ahead(&self, ranges: impl Iterator<Item = Range<u64>>) {
        if !matches!(self.inputs.getter.origin, Origin::Agent(_)) && !self.entry.is_some_and(|it| is_object(it.path()))
        {
            return;
        }
        let (hash, kept, is_common) = (self.contents().hash, &self.inputs.kept, self.is_common());
        let inside = ranges.filter(|range| range.start < range.end && range.end <= self.bytes());
        let chunks = BTreeSet::from_iter(inside.flat_map(|it| it.start / CHUNK_BYTES..it.end.div_ceil(CHUNK_BYTES)));
        let is_lacking = |chunk: &u64| kept.lock().get(&(hash, *chunk)).is_none();
        let lacking = Vec::from_iter(chunks.into_iter().take(KEPT_CHUNKS.get() / 2).filter(is_lacking));
        let spans =
            Vec::from_iter(lacking.chunk_by(|a, b| a + 1 == *b).flat_map(|run| run.chunks(CHUNKS_MAX as usize)));
        let fetch = |spans: &[&[u64]]| {
            for span in spans {
                let bytes = self.get(span[0], span.len() as u64, is_common).unwrap_or_default();
                for (number, chunk) in span.iter().zip(bytes.chunks(CHUNK_BYTES as usize)) {
                    kept.lock().put((hash, *number), chunk.into());
                }
            }
        };
        let mut shares = spans.chunks(spans.len().div_ceil(REQUESTS_AT_ONCE).max(SPANS_A_THREAD_MIN));
        thread::scope(|scope| {
            let own = shares.next().unwrap_or_default();
            // What a thread that can't start would have fetched is read in the usual way.
            shares.for_each(|share| drop(thread::Builder::new().spawn_scoped(scope, || fetch(share))));
            fetch(own);
        });
    }

    fn get(&self, first: u64, count: u64, is_common: bool) -> io::Result<Vec<u8>> {
        let mut hashes = vec![Hash::default(); count as usize];
        match self.entry {
            _ if self.bytes() <= CHUNK_BYTES => hashes.clear(),
            None => hashes.copy_from_slice(&self.inputs.catalog.list_hashes[first as usize..][..count as usize]),
            Some(entry) => Input { entry: None, reads_through: false, ..*self }
                .read_exact_at(hashes.as_flattened_mut(), (entry.first_hash + first) * size_of::<Hash>() as u64)?,
        }
        let (span, path) = (
            Span { of: self.contents(), first, hashes, pack: self.pack() },
            self.entry.map_or(Path::new(LIST_FILE), Entry::path),
        );
        let want = Want { path: path.into(), span, reads_through: self.reads_through, is_common };
        self.inputs.getter.get(&want).map_err(|error| changed(path, &error))
    }
}

/// What to tell the user when [`Span::read_from`] fails on a file of theirs.
pub fn changed(path: &Path, error: &io::Error) -> io::Error {
    let what = if error.kind() == ErrorKind::InvalidData { "changed" } else { "became unreadable" };
    let fix = "Leave it alone during a run, and run again";
    io::Error::new(error.kind(), format!("{} {what} while the run was using it ({error}). {fix}", shown(path)))
}
