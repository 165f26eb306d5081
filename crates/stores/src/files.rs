//! Files on their way between a machine's disk and a store.
//!
//! A file is stored in pieces, each an object of its own. A multipart upload would leave parts behind whenever a machine
//! is reclaimed, which no listing shows and the bucket's owner pays for.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use ledgerline_blobs::Blob;
use ledgerline_files::about;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::format::READS;
use crate::listing::{Name, Object};
use crate::objects::blocking;
use crate::threads::Turns;
use crate::{Error, Generation, Outside, Result};

/// This is part of the format.
pub(crate) const PIECE: u64 = 32 << 20;
const AT_ONCE: usize = 4;

/// A file in a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// The upload that brought it.
    pub generation: Generation,
    /// Its contents.
    pub blob: Blob,
}

impl File {
    pub(crate) fn pieces(self) -> impl Iterator<Item = (Name, Range<u64>)> {
        let Blob { hash, bytes } = self.blob;
        (0..bytes.div_ceil(PIECE)).map(move |number| {
            (Object::Piece(hash, number).of(self.generation), number * PIECE..bytes.min((number + 1) * PIECE))
        })
    }
}

impl Outside {
    /// Bounds the memory that a process's transfers take.
    fn turns(&self) -> Arc<Semaphore> {
        static TRANSFERS: Turns = Turns::new(AT_ONCE);
        TRANSFERS.at(&self.place)
    }

    /// Stores what `path` holds, and fails unless the store then has `file`. It stops once a later generation has begun.
    pub async fn put_file(&self, path: &Path, file: File) -> Result<()> {
        let source = Arc::<Path>::from(path);
        let check = |source: Arc<Path>| {
            blocking(move || match Blob::of_file(&source)? == file.blob {
                true => Ok(()),
                false => Err(Error::Failed(format!("{} is damaged", source.display()))),
            })
        };
        // Another machine may be storing the same file, whose pieces a damaged copy would replace.
        check(source.clone()).await?;
        let put = |(name, range): (Name, Range<u64>)| {
            let source = source.clone();
            let read = move || {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                let read = fs::File::open(&source).and_then(|it| it.read_exact_at(&mut bytes, range.start));
                Ok(read.map(|()| bytes).map_err(about(&source))?)
            };
            async move {
                let _turn = self.turns().acquire_owned().await;
                self.expect(Object::Claim.of(file.generation)).await?;
                self.put_and_check(name, blocking(read).await?).await
            }
        };
        let puts = Vec::from_iter(file.pieces().map(put));
        stream::iter(puts).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        check(source).await
    }

    /// Writes a file of the `manifest` of this generation to `path`, checked and synced.
    pub async fn get_file(&self, manifest: Generation, file: File, path: &Path) -> Result<()> {
        let path = Arc::<Path>::from(path);
        let target = path.clone();
        let target = Arc::new(blocking(move || Ok(fs::File::create_new(&target).map_err(about(&target))?)).await?);
        let get = |(name, range): (Name, Range<u64>)| {
            let (target, path) = (target.clone(), path.clone());
            async move {
                let _turn = self.turns().acquire_owned().await;
                let bytes = self.get_piece(manifest, name, range.end - range.start).await?;
                blocking(move || Ok(target.write_all_at(&bytes, range.start).map_err(about(&path))?)).await
            }
        };
        for _ in 0..READS {
            let gets = Vec::from_iter(file.pieces().map(get));
            stream::iter(gets).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
            let (target, path) = (target.clone(), path.clone());
            let check = move || {
                let is_right = Blob::of_file(&path)? == file.blob;
                if is_right { target.sync_all() } else { target.set_len(0) }.map_err(about(&path))?;
                Ok(is_right)
            };
            if blocking(check).await? {
                return Ok(());
            }
        }
        Err(Error::Damaged(format!("its file {} has the wrong bytes", file.blob)))
    }

    /// A piece is blamed only while this machine sees its manifest.
    async fn get_piece(&self, manifest: Generation, name: Name, bytes: u64) -> Result<Vec<u8>> {
        let failure = match self.get(name, bytes).await {
            Ok(Some(bytes)) => return Ok(bytes),
            other => other.err(),
        };
        self.expect(Object::Manifest.of(manifest)).await?;
        Err(match failure {
            Some(error) => Error::Unreadable(format!("{} can't be read: {error}", name.path())),
            None if self.has(name).await? => Error::Failed(format!("{} was missing for a moment", name.path())),
            None => Error::Damaged(format!("{} is missing", name.path())),
        })
    }

    /// Fails unless this machine sees an object that the leader has seen.
    async fn expect(&self, name: Name) -> Result<()> {
        let why = "Every machine must reach the same store under this name";
        let unseen = || Error::Failed(format!("it sees no {} there. {why}", name.path()));
        self.has(name).await?.then_some(()).ok_or_else(unseen)
    }
}
