//! One request on a link, its reply, and then the blob's raw bytes.

use std::net::SocketAddr;
use std::time::Duration;

use ledgerline_chunks::Span;
use serde::{Deserialize, Serialize};

use crate::Blob;

pub(crate) const FRAME_LIMIT: usize = 4096;
/// How long a transfer may make no progress.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Request {
    /// A machine gives its address as `relay`, offering to pass the bytes on as they arrive.
    Get {
        blob: Blob,
        relay: Option<SocketAddr>,
    },
    Put(Blob),
    /// The one request that may be followed by another of its kind.
    GetSpan(Span),
    GetExcerpt {
        blob: Blob,
        query: Vec<u8>,
    },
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
}

/// How long a peer may take to read or to sync all of `blob` on a slow disk.
pub(crate) fn disk_timeout(blob: Blob) -> Duration {
    IDLE_TIMEOUT + Duration::from_secs(blob.bytes / 5_000_000)
}
