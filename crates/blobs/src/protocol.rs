//! One request on a link, its reply, and then the blob's raw bytes.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use ledgerline_chunks::Span;
use ledgerline_wire::link::{Link, within};
use serde::{Deserialize, Serialize};

use crate::Blob;

pub(crate) const FRAME_LIMIT: usize = 4096;
/// How long a transfer may make no progress.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
const WAIT_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Request {
    /// A machine gives its address as `relay`, offering to pass the bytes on as they arrive.
    Get {
        blob: Blob,
        relay: Option<SocketAddr>,
        /// The machine that is asked is about to fetch the blob too, and should wait this long for that to begin.
        wait: Option<Duration>,
    },
    Put(Blob),
    /// Only a request for a span may be followed by another.
    GetSpan(Span),
    /// The same of a machine that may have to get the span first. Only machines may ask this.
    PassOnSpan(Span, Way),
    GetExcerpt {
        blob: Blob,
        query: Vec<u8>,
    },
    /// As many bytes as the blob has, from a copy that may be damaged, and then their sums.
    GetRemains(Blob),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The bytes follow, in the direction that was asked for.
    Go,
    /// The blob is whole and synced here. It also follows the bytes of a put.
    Held,
    Absent,
    /// These machines are being sent the blob now. Ask one of them.
    Busy(Vec<SocketAddr>),
    Failed(String),
    /// It is waiting for the bytes itself. Another reply follows.
    Wait,
}

/// How a machine gets a span that all machines read.
#[derive(Clone, Serialize, Deserialize)]
pub struct Way {
    /// Its [route](crate::route).
    pub route: Vec<SocketAddr>,
    /// The machines that have the file.
    pub holders: Vec<SocketAddr>,
    /// How long any of them may be silent.
    pub patience: Duration,
}

/// Sends a request, and returns the first reply that is not [`Reply::Wait`].
pub(crate) async fn call(link: &mut Link, request: &Request, patience: Duration) -> io::Result<Reply> {
    let mut reply = link.call(request, FRAME_LIMIT, patience).await?;
    while let Reply::Wait = reply {
        reply = within(patience, link.recv(FRAME_LIMIT)).await?;
    }
    Ok(reply)
}

/// Does `work`, and meanwhile shows the asker that this machine is alive.
pub(crate) async fn keep_waiting<T>(link: &mut Link, work: impl Future<Output = T>) -> io::Result<T> {
    let mut work = std::pin::pin!(work);
    loop {
        match tokio::time::timeout(WAIT_EVERY, &mut work).await {
            Ok(done) => return Ok(done),
            Err(_) => within(IDLE_TIMEOUT, link.send(&Reply::Wait)).await?,
        }
    }
}

/// How long a peer may take to read or to sync all of `blob` on a slow disk.
pub(crate) fn disk_timeout(blob: Blob) -> Duration {
    IDLE_TIMEOUT + Duration::from_secs(blob.bytes / 5_000_000)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_keep_the_shapes_of_their_protocol() {
        ledgerline_shapes::assert_kept::<(Request, Reply)>("blobs");
    }
}
