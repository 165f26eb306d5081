//! Inputs that are objects in S3, by [their paths](ledgerline_files::path_or_object).
//!
//! The command lists and reads them here, to check a scenario and to commit to them. A run's nodes list nothing, and only read
//! [spans](crate::Span).

use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::num::NonZero;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};

use ledgerline_files::{CallState, Hashes, about, hash_piece, in_bucket, in_parallel, normalized};
use lru::LruCache;
use parking_lot::Mutex;

use crate::{CHUNK_BYTES, Hash, changed};

/// The kind of an error that may pass by itself, as when the server doesn't answer.
pub const AWAY: ErrorKind = ErrorKind::HostUnreachable;
/// The kind of an error of a listing that has a key which is no path, such as `a//b`.
pub const ODD_KEY: ErrorKind = ErrorKind::InvalidFilename;

/// The least that an [`Object`] asks for, which has all of most headers, and the most.
const BLOCK_BYTES: u64 = 64 << 10;
const STRETCH_BYTES: u64 = 4 << 20;
const KEPT_BLOCKS: NonZero<usize> = NonZero::new(2048).unwrap();

/// A client for S3. Its calls block.
pub trait Buckets: Send + Sync {
    /// What is directly below a prefix. It may fail with [`ODD_KEY`].
    fn list(&self, bucket: &str, prefix: &str) -> io::Result<Listing>;

    /// The length of an object, if it exists.
    fn length(&self, bucket: &str, key: &str) -> io::Result<Option<u64>>;

    /// Some bytes of an object, and the version that they are of. If it ends early, they are fewer.
    fn read(&self, bucket: &str, key: &str, range: Range<u64>) -> io::Result<(Vec<u8>, Version)>;
}

/// Tells one upload of an object from another.
#[derive(Clone, PartialEq, Eq)]
pub struct Version {
    /// Its length.
    pub bytes: u64,
    /// Its ETag.
    pub tag: Option<String>,
}

/// Names, each with its length, or with none if it is a folder.
pub type Listing = BTreeMap<String, Option<u64>>;
type Listed = Result<Arc<Listing>, Arc<io::Error>>;
type Blocks = LruCache<(PathBuf, u64), Arc<[u8]>>;

/// All that one call knows of S3. For the command, the call is the process. Nothing of it is seen by any other call.
#[derive(Default)]
struct Visit {
    /// The call owns it. An open object may outlast the call, and must not keep its threads.
    buckets: Option<Weak<dyn Buckets>>,
    listed: Mutex<HashMap<PathBuf, Arc<OnceLock<Listed>>>>,
    failed_listing: OnceLock<String>,
    /// The version of each [`Object`] that has been read, and its hash if that has been taken.
    pinned: Mutex<BTreeMap<PathBuf, (Version, Option<Hash>)>>,
    blocks: OnceLock<Mutex<Blocks>>,
}

static OF_THE_COMMAND: OnceLock<(Arc<Visit>, Arc<dyn Buckets>)> = OnceLock::new();

/// Gives the command its client, for as long as it lives. No other program has to link one.
pub fn use_buckets(buckets: impl Buckets + 'static) {
    let buckets: Arc<dyn Buckets> = Arc::new(buckets);
    OF_THE_COMMAND.get_or_init(|| (Visit::through(Some(&buckets)).into(), buckets));
}

/// Does `work` as one call of a process that may make many. It sees S3 afresh through `buckets`, or is refused it.
pub fn with_buckets<T>(buckets: Option<Arc<dyn Buckets>>, work: impl FnOnce() -> T) -> T {
    CallState::new(Visit::through(buckets.as_ref())).during(work)
}

impl Visit {
    fn through(buckets: Option<&Arc<dyn Buckets>>) -> Self {
        Self { buckets: buckets.map(Arc::downgrade), ..Self::default() }
    }

    fn current() -> Arc<Self> {
        CallState::current().get().or_else(|| OF_THE_COMMAND.get().map(|it| it.0.clone())).unwrap_or_default()
    }

    fn reach(&self, path: &Path) -> io::Result<(Arc<dyn Buckets>, (String, String))> {
        let unable = || io::Error::other("a run's own program can't read from S3. Copy the object to a file");
        self.buckets.as_ref().and_then(Weak::upgrade).zip(in_bucket(path)).ok_or_else(unable)
    }
}

/// Bytes of any version, for a caller that has their hashes.
pub(crate) fn read(path: &Path, range: Range<u64>) -> io::Result<Vec<u8>> {
    read_if(&Visit::current(), path, range, |_| true)
}

fn read_if(
    visit: &Visit,
    path: &Path,
    range: Range<u64>,
    is_right: impl FnOnce(Version) -> bool,
) -> io::Result<Vec<u8>> {
    let (buckets, (bucket, key)) = visit.reach(path)?;
    if range.is_empty() {
        return Ok(Vec::new());
    }
    let (bytes, version) = buckets.read(&bucket, &key, range.clone())?;
    if bytes.len() as u64 != range.end - range.start {
        return Err(io::Error::new(ErrorKind::InvalidData, "it has become shorter"));
    }
    if is_right(version) { Ok(bytes) } else { Err(io::Error::new(ErrorKind::InvalidData, "it has been replaced")) }
}

/// Fails if an object that this call has hashed now has other bytes. A server that doesn't answer fails nothing.
pub fn check_unchanged() -> io::Result<()> {
    let visit = Visit::current();
    let hashed = Vec::from_iter(visit.pinned.lock().iter().filter_map(|(path, (version, hash))| {
        Some((Object { visit: visit.clone(), path: path.clone(), bytes: version.bytes }, (*hash)?))
    }));
    let check = |(object, hash): &(Object, Hash)| match object.read(0..1) {
        Err(error) if error.kind() == ErrorKind::InvalidData => {
            // The same bytes can get another tag when they are uploaded again.
            visit.pinned.lock().remove(&object.path);
            if object.hash().ok() == Some(*hash) { Ok(()) } else { Err(changed(&object.path, &error)) }
        }
        Err(error) if error.kind() == AWAY => Err(error),
        _ => Ok(()),
    };
    match in_parallel(&hashed, check) {
        Err(error) if error.kind() != AWAY => Err(error),
        _ => Ok(()),
    }
}

/// What a folder in a bucket held when this call first looked. So ten thousand tiles cost ten requests, with all that may
/// lie beside them.
///
/// A folder that can't be listed seems empty. Call [`check_listings`] before acting on what has been found.
pub fn listing(folder: &Path) -> Arc<Listing> {
    try_listing(folder).inspect_err(|error| note_failure(error)).unwrap_or_default()
}

fn try_listing(folder: &Path) -> Listed {
    let visit = Visit::current();
    let list = || {
        check_listings()?;
        visit
            .reach(folder)
            .and_then(|(buckets, (bucket, prefix))| buckets.list(&bucket, &prefix))
            .map_err(about(folder))
    };
    let once = visit.listed.lock().entry(folder.into()).or_default().clone();
    once.get_or_init(|| list().map(Arc::new).map_err(Arc::new)).clone()
}

fn note_failure(error: &io::Error) {
    let _ = Visit::current().failed_listing.set(error.to_string());
}

/// Fails if any [`listing`] of this call has.
pub fn check_listings() -> io::Result<()> {
    Visit::current().failed_listing.get().map_or(Ok(()), |why| Err(io::Error::other(why.clone())))
}

fn entry(path: &Path) -> Option<Option<u64>> {
    let (path, (_, key)) = (normalized(path).ok()?, in_bucket(path)?);
    if key.is_empty() {
        return Some(None);
    } else if !has_odd_key(path.parent()?) {
        return listing(path.parent()?).get(path.file_name()?.to_str()?).copied();
    }
    let visit = Visit::current();
    let length = visit.reach(&path).and_then(|(buckets, (bucket, key))| buckets.length(&bucket, &key));
    let length = length.map_err(about(&path)).inspect_err(note_failure).ok()?;
    (length.is_some() || has_odd_key(&path) || !listing(&path).is_empty()).then_some(length)
}

/// Such a folder can't be listed, so each name in it is asked for.
fn has_odd_key(folder: &Path) -> bool {
    try_listing(folder).is_err_and(|error| error.kind() == ODD_KEY)
}

/// Whether a path is that of a bucket, or of a prefix that objects have.
pub fn is_folder(path: &Path) -> bool {
    entry(path) == Some(None)
}

/// An object, read as it is.
pub struct Object {
    visit: Arc<Visit>,
    path: PathBuf,
    /// Its length.
    pub bytes: u64,
}

impl Object {
    /// Finds it in its folder's [`listing`].
    pub fn open(path: &Path) -> io::Result<Self> {
        let absent =
            || check_listings().err().unwrap_or(io::Error::new(ErrorKind::NotFound, "there is no such object"));
        Ok(Self { visit: Visit::current(), path: path.into(), bytes: entry(path).flatten().ok_or_else(absent)? })
    }

    /// Fills `buffer` from `offset` on, which must be inside it. The further in, the more it reads ahead.
    pub fn read_exact_at(&self, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        while !buffer.is_empty() {
            let block = self.block(offset - offset % BLOCK_BYTES)?;
            offset += io::Write::write(&mut buffer, &block[(offset % BLOCK_BYTES) as usize..])? as u64;
            assert!(buffer.is_empty() || offset < self.bytes, "a read past the end of an object");
        }
        Ok(())
    }

    /// Every read is of the version that the first was of, which has the listed length.
    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        read_if(&self.visit, &self.path, range, |version| {
            version.bytes == self.bytes
                && self.visit.pinned.lock().entry(self.path.clone()).or_insert((version.clone(), None)).0 == version
        })
    }

    fn block(&self, start: u64) -> io::Result<Arc<[u8]>> {
        let kept = self.visit.blocks.get_or_init(|| LruCache::new(KEPT_BLOCKS).into());
        if let Some(block) = kept.lock().get(&(self.path.clone(), start)) {
            return Ok(block.clone());
        }
        let bytes = self.read(start..self.bytes.min(start + start.clamp(BLOCK_BYTES, STRETCH_BYTES)))?;
        let blocks = Vec::<Arc<[u8]>>::from_iter(bytes.chunks(BLOCK_BYTES as usize).map(Arc::from));
        for (start, block) in (start..).step_by(BLOCK_BYTES as usize).zip(&blocks) {
            kept.lock().put((self.path.clone(), start), block.clone());
        }
        Ok(blocks[0].clone())
    }

    /// Reads it through on all cores. Returns what `each` makes of every stretch and its offset, in order.
    pub fn map_stretches<T: Send>(&self, each: impl Fn(&[u8], u64) -> T + Sync) -> io::Result<Vec<T>> {
        in_parallel(&Vec::from_iter((0..self.bytes).step_by(STRETCH_BYTES as usize)), |&start| {
            Ok(each(&self.read(start..self.bytes.min(start + STRETCH_BYTES))?, start))
        })
    }

    pub(crate) fn hash_chunks(&self) -> io::Result<Hashes> {
        let hashes = self.read_hashes()?;
        self.visit.pinned.lock().entry(self.path.clone()).and_modify(|(_, hash)| *hash = Some(hashes.whole));
        Ok(hashes)
    }

    fn read_hashes(&self) -> io::Result<Hashes> {
        if self.bytes <= CHUNK_BYTES {
            return Ok(Hashes::of_bytes(&self.read(0..self.bytes)?, CHUNK_BYTES));
        }
        let hash = |stretch: &[u8], start: u64| {
            let chunks = stretch.chunks(CHUNK_BYTES as usize).zip((start..).step_by(CHUNK_BYTES as usize));
            Vec::from_iter(chunks.map(|(chunk, offset)| hash_piece(chunk, offset)))
        };
        Ok(Hashes::merged(self.bytes, self.map_stretches(hash)?.concat()))
    }

    /// Its BLAKE3 hash.
    pub fn hash(&self) -> io::Result<[u8; 32]> {
        Ok(self.hash_chunks()?.whole)
    }
}
