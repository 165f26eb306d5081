//! Getting an excerpt of a blob, which its holder makes, so that the rest need not travel.
//!
//! It is sent in stretches, each after its length. A length of 0 ends it, and says that the holder has read its whole
//! copy and found the blob's hash. An excerpter that seeks spares the holder that reading, and needs checksums of its own.

use std::fs::File;
use std::io::{self, BufWriter, ErrorKind, Read, Seek, SeekFrom, Write};
use std::net::SocketAddr;
use std::time::Duration;

use ledgerline_wire::link::{Dialer, Link, within};
use tokio::io::AsyncWriteExt;
use tokio::runtime::Handle;

use crate::client::download;
use crate::protocol::{IDLE_TIMEOUT, Request};
use crate::stream::{CHUNK_BYTES, Fault, Incoming, mismatch};
use crate::{Blob, blocking};

/// Writes the excerpt that a query asks for, given a blob's bytes. It must flush now and then, or the client gives up.
pub type Excerpter = fn(&[u8], &mut Original, &mut dyn Write) -> io::Result<()>;

/// Like [`read`](crate::read), for what the holder's [`Excerpter`] makes of `query`.
pub async fn read_excerpt<T: Send + 'static>(
    dialer: &Dialer,
    sources: &[SocketAddr],
    (blob, query): (Blob, &[u8]),
    patience: Duration,
    consume: impl FnOnce(&mut dyn Read) -> T + Clone + Send + 'static,
) -> io::Result<T> {
    let receive = async |link| {
        let ((incoming, _waiting), consume) = (Incoming::new(link, patience), consume.clone());
        let mut stretches = Stretches { incoming, left: 0, has_ended: false };
        let consume = move || {
            let outcome = consume(&mut stretches);
            let _ = io::copy(&mut stretches, &mut io::sink());
            stretches.incoming.failure.map_or(Ok(outcome), Err)
        };
        blocking(consume).await.map_err(Fault::Peer)
    };
    download(dialer, sources, blob, Request::GetExcerpt { blob, query: query.into() }, patience, receive).await
}

/// Sends an excerpt of `file`, which should be `blob`.
pub(crate) async fn send(link: Link, file: File, blob: Blob, query: Vec<u8>, excerpter: Excerpter) -> io::Result<()> {
    blocking(move || {
        let mut source = Original { file, hasher: Some(blake3::Hasher::new()) };
        let mut sink = BufWriter::with_capacity(CHUNK_BYTES as usize, Outgoing(link));
        excerpter(&query, &mut source, &mut sink)?;
        sink.flush()?;
        if let Some(mut hasher) = source.hasher
            && Blob::hashed(hasher.update_reader(source.file)?) != blob
        {
            return Err(mismatch());
        }
        sink.get_mut().send(&[])
    })
    .await
}

/// The holder's copy of a blob, as an [`Excerpter`] reads it.
pub struct Original {
    file: File,
    /// Of all that has been read, until the first seek.
    hasher: Option<blake3::Hasher>,
}

impl Read for Original {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer).inspect(|&bytes| _ = self.hasher.as_mut().map(|hasher| hasher.update(&buffer[..bytes])))
    }
}

impl Seek for Original {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.hasher = None;
        self.file.seek(to)
    }
}

struct Outgoing(Link);

impl Outgoing {
    fn send(&mut self, stretch: &[u8]) -> io::Result<()> {
        Handle::current().block_on(within(IDLE_TIMEOUT, async {
            self.0.write_u32_le(stretch.len() as u32).await?;
            self.0.write_all(stretch).await?;
            self.0.flush().await
        }))
    }
}

impl Write for Outgoing {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        bytes.chunks(CHUNK_BYTES as usize).try_for_each(|stretch| self.send(stretch)).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Stretches {
    incoming: Incoming,
    /// Of the stretch that is arriving.
    left: usize,
    has_ended: bool,
}

impl Read for Stretches {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.left == 0 && !self.has_ended {
            let mut length = [0; 4];
            self.incoming.fill(&mut length)?;
            self.left = u32::from_le_bytes(length) as usize;
            self.has_ended = self.left == 0;
        }
        let bytes = self.left.min(buffer.len());
        self.incoming.fill(&mut buffer[..bytes])?;
        self.left -= bytes;
        Ok(bytes)
    }
}

/// The excerpter of a store whose owner gives none.
pub(crate) fn none(_: &[u8], _: &mut Original, _: &mut dyn Write) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}
