//! What a client asks of the agents, so that they write a run's results to a bucket.
//!
//! A file's pieces lie in many nodes' parts. The client learns where from the parts' tables, and cuts each file into
//! stretches. For each stretch, one agent gets the pieces from their holders and writes them. The leader takes no part.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use ledgerline_blobs::Blob;
use ledgerline_results::Piece;
use ledgerline_stores::Place;
pub use ledgerline_stores::{Error, Mark, Step};
use ledgerline_wire::link::{Dialer, Service, within};
use serde::{Deserialize, Serialize};

/// An agent that is at work says so this often.
pub const PENDING_EVERY: Duration = Duration::from_secs(1);
/// How long either end may say nothing.
pub const SILENCE: Duration = Duration::from_secs(20);
/// How long a request may take to arrive.
pub const SENDING: Duration = Duration::from_secs(300);
/// The largest request, reply or stretch.
pub const MOST_BYTES: usize = 1 << 30;

/// The one request of a [`Service::Delivery`] link.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Whether the place would take the results of this [command](Mark::command).
    Admits(Place, [u8; 32]),
    /// Mark the place. Answered by [`Reply::Has`].
    Take(Place, Mark),
    /// Do a step for the file of this name.
    Write(Place, Mark, String, Step, Recipe),
}

/// How to put a stretch of a file together. Whatever it doesn't name is zeros.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Recipe {
    /// Where it lies in the file.
    pub stretch: Range<u64>,
    /// Its bytes, if the client has made the file.
    pub given: Vec<u8>,
    /// Otherwise its pieces. The first and the last may reach beyond it.
    pub pieces: Vec<Piece<Blob>>,
    /// The machines that hold their parts.
    pub holders: BTreeMap<Blob, Vec<SocketAddr>>,
}

/// An agent's reply.
#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// Another reply follows.
    Pending,
    /// With the [step](Step)'s answer, if it has one.
    Done(String),
    /// The files that the place has already.
    Has(BTreeSet<String>),
}

/// Asks one agent, and waits for as long as it is at work.
pub async fn ask(dialer: &Dialer, agent: SocketAddr, request: &Request) -> Result<Reply, Error> {
    let mut link = dialer.dial(agent, Service::Delivery).await?;
    within(SENDING, link.send(request)).await?;
    loop {
        match within(SILENCE, link.recv(MOST_BYTES)).await? {
            Ok(Reply::Pending) => {}
            reply => return reply,
        }
    }
}
