//! What an agent and the registry's leader say to each other.
//!
//! The agent dials, and sends a [`Hello`]. After a welcome, both send batches of messages, the agent's first being
//! its [`Up::Inventory`] or [`Up::Notice`]. An empty batch is a heartbeat. Nothing is resent: a new session starts from a new inventory.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_api::limits::Footprint;
use ledgerline_blobs::{Blob, Disk};
use ledgerline_coordinator::{Age, Instance, LatestReports, Process, Reading};
use ledgerline_core::control::Pace;
use ledgerline_core::protocol::{NewField, NewVariant};
use ledgerline_core::{NodeId, SaveId};
use ledgerline_host::once::Piece;
use ledgerline_stores::{Generation, Place};
use ledgerline_wire::confirmation::Confirmation;
use ledgerline_wire::frame;
use ledgerline_wire::link::Link;
use serde::{Deserialize, Serialize};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::sync::mpsc;

use crate::store::{Errand, Part};
use crate::{Contents, Coverage, Profile, Removed, Revocations, Revoked, Spec};

/// The longest that either end says nothing.
pub const HEARTBEAT: Duration = Duration::from_millis(500);
/// A report can name every tile of a node.
pub const FRAME_BYTES: usize = 1 << 30;
/// Bounds the time that one frame takes to arrive, during which its sender looks silent.
const BATCH: usize = 256;
/// A cluster of up to this many cores costs the leader little, and nothing is held back in it.
pub const FEW_CORES: u32 = 50;
/// How long a report may be held back, for each of the cluster's cores.
const HOLD_A_CORE: Duration = Duration::from_millis(2);
/// Just under two heartbeat intervals, so that the held reports replace the second heartbeat.
const LONGEST_HOLD: Duration = Duration::from_millis(850);

/// An agent's first message.
#[derive(Serialize, Deserialize)]
pub struct Hello {
    /// Its machine.
    pub profile: Profile,
    /// The cluster that this machine's disk belongs to, if any.
    pub cluster: Option<u64>,
    /// The last [`Down::Confirmed`] that it has heard.
    pub confirmed: Option<Confirmation>,
    /// The last [`Down::Revocations`].
    #[serde(default, with = "NewField::<12>")]
    pub revocations: Revocations,
}

/// The leader's answer to a [`Hello`].
#[derive(Serialize, Deserialize)]
pub enum Verdict {
    /// From a leader that a majority has confirmed since the hello, so an agent never goes back to an older one.
    Welcome {
        /// The cluster's identity.
        cluster: u64,
    },
    /// The agent should stop with this error.
    Refused(String),
    /// The machine has left, and its agent should stop.
    Dismissed,
}

/// What a machine has of one run.
#[derive(Default, Serialize, Deserialize)]
pub struct Presence {
    /// The nodes that have a folder here.
    pub folders: Vec<NodeId>,
    /// The saves of which each of those has a part.
    pub saves: Vec<(NodeId, SaveId)>,
    /// The last process that this start of the agent has been told to start in each.
    pub last_starts: Vec<Instance>,
    /// The nodes that run here, each with the reports that a new coordinator must hear again.
    pub processes: Vec<(Process, LatestReports)>,
    /// The latest lines of the program's output, if node 0 runs here.
    pub output: Vec<(Instance, Piece)>,
    /// The run's age by this machine's clock, if it hosts the run.
    pub clock: Option<Reading>,
    /// In an inventory, the [receipts](Spec::receipt) for early parts that are kept here, sorted.
    pub receipts: Vec<u64>,
    /// In an inventory, its claims on this machine's files, each with the file's hash.
    pub claims: Vec<([u8; 32], Claim)>,
}

/// Says that a file is a part of a run's results. A machine keeps it beside its copy, since the registry may forget it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    /// The run's number.
    pub run: RunId,
    /// The run's [receipt](Spec::receipt) for the file, which tells it from another run of that number.
    pub receipt: u64,
}

/// A machine's files.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Listing {
    /// Those that count as copies.
    pub held: Vec<Blob>,
    /// Those that it can't read. They count only as files to delete, once nothing needs them.
    pub set_aside: Vec<Blob>,
}

/// From an agent.
#[derive(Serialize, Deserialize)]
pub enum Up {
    /// Every run of which the machine has anything, and all of its files.
    Inventory(Vec<(RunId, Presence)>, Listing),
    /// The answer to [`Down::Recall`].
    Present(RunId, Presence),
    /// What has happened to a run's nodes.
    Events(RunId, Vec<ledgerline_host::Event>),
    /// All of its files, now and then.
    Files(Listing),
    /// Its disk, whenever the free room has changed much.
    Room(Disk),
    /// It has fetched this file for a run.
    Fetched(Blob),
    /// The server of the run's input with this URL has been away for the run's stall timeout. The text says how that shows.
    StoreAway(RunId, String, String),
    /// The answer to the [`Down::Ask`] with this number.
    Answer(u64, Result<Answer, String>),
    /// It stops after this long, or at [`Down::Released`].
    Notice(Duration),
    /// Its [stretch](ledgerline_wire::starvation::stretch), whenever that changes. It goes with the next batch or heartbeat.
    Starved(u32),
    /// It has waited long for a sync, though its disk had little else to write.
    SlowSync,
    /// What a run's folder and processes take of it, whenever that has changed much.
    Footprint(RunId, Footprint),
}

/// From the leader.
#[derive(Serialize, Deserialize)]
pub enum Down {
    /// Where to look for the next leader.
    Voters(Vec<SocketAddr>),
    /// Comes before a run's first spawn.
    Open(RunId, Opening),
    /// From a run's coordinator.
    Command(RunId, ledgerline_host::Command),
    /// Kill the run's nodes, and delete its files except those to keep.
    Close(RunId, Keep),
    /// The run is resumed: say what the machine has of it, with [`Up::Present`].
    Recall(RunId),
    /// No run needs these files.
    Delete(Vec<Blob>),
    /// A request, with a number for its [`Up::Answer`].
    Ask(u64, Ask),
    /// Comes after the inventory, and after each change.
    Revoked(Revoked),
    /// After [`Up::Notice`]: the machine has handed on all that it can.
    Released,
    /// How much the registry has confirmed. It goes with the next batch or heartbeat, and is never sent by itself.
    Confirmed(Confirmation),
    /// Comes after [`Down::Revoked`], for the machine to keep on its disk.
    Revocations(#[serde(with = "NewVariant::<12>")] Revocations),
}

/// What stays of a run that is not under way.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Keep {
    /// Its saves and its logs, as it may be resumed.
    Saves,
    /// Its logs, as it is complete. Its secret tells it from another run of its number.
    Logs([u8; 32]),
    /// What other runs of its number have left, as it has been removed.
    Others(Removed),
    /// All runs of its number have been removed.
    Nothing,
}

/// What a machine needs to host a run.
#[derive(Serialize, Deserialize)]
pub struct Opening {
    /// What to run.
    pub spec: Arc<Spec>,
    /// Whether its nodes only copy its save, for which they need neither its program nor its files.
    pub repairs: bool,
    /// Where its files come from.
    pub sources: Sources,
    /// How long the agent may hold back the reports that can wait.
    pub hold: Option<Duration>,
    /// The run's age, which the machine keeps running for the next leader.
    pub age: Age,
}

/// Where one machine gets a run's shipped files.
#[derive(Default, Serialize, Deserialize)]
pub struct Sources {
    /// Some machines that hold each file, as far as they are known.
    pub holders: Vec<Vec<SocketAddr>>,
    /// Its [route](ledgerline_blobs::route) to what all of the run's machines read.
    pub route: Vec<SocketAddr>,
}

/// A request from the leader that the agent answers.
#[derive(Serialize, Deserialize)]
pub enum Ask {
    /// Have this file whole and synced, with these claims on it, fetching it from these machines if need be.
    Hold(Blob, Vec<Claim>, Vec<SocketAddr>),
    /// Let clients read this node's part of the results, which is not yet synced or checked.
    Offer(RunId, NodeId),
    /// The same for its early part of this number.
    OfferEarly(RunId, NodeId, u64),
    /// Check this part that the claim's run has on offer, and hold it.
    Adopt(Claim, Blob, Wanted),
    /// Check this early part that the machine holds, and say what is in it.
    Survey(Blob),
    /// Keep this [receipt](Spec::receipt) with the run's saves, synced.
    KeepReceipt(RunId, u64),
    /// The end of this node's log.
    Log(RunId, NodeId),
    /// Read this file through from the disk itself, and fail unless it is sound.
    Scrub(Blob),
    /// Keep this sealed [packing list](ledgerline_api::packing::PackingList), synced, until the run is removed.
    KeepPackingList(RunId, Vec<u8>),
    /// The packing lists of the runs that have had this number.
    PackingLists(RunId),
    /// Do this for one generation of a run's store.
    Store(RunId, Place, Generation, Errand),
    /// Look for the leader's probe in a store. Answered by [`Answer::Torn`] if it is not there.
    SeeProbe(Place, ledgerline_stores::Probe),
    /// Exchange large packets with the agents at these addresses.
    Probe(Vec<SocketAddr>),
    /// Run the fixed loop for a moment.
    TimeProcessor,
    /// Write and sync a small file.
    TimeDisk,
    /// Time your link, by exchanging up to so many bytes with each of the agents at these addresses.
    TimeLink(Vec<SocketAddr>, u64),
    /// The latest events of the run's nodes that have been here. Answered by [`Answer::Log`].
    LastEvents(RunId),
}

/// What the leader is to hear of a part, beside the sizes that it gives of early exports.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Wanted {
    /// Of a final part, up to this many bytes of its tiles' names.
    Names(usize),
    /// Of an early part, where its pieces lie.
    Pieces,
}

/// The answer to an [`Ask`].
#[derive(Serialize, Deserialize)]
pub enum Answer {
    /// The file is whole and synced.
    Held,
    /// The part can be read as this file.
    Offered(Blob),
    /// The part is now this file, and has these tiles.
    Adopted(Blob, Contents, Coverage),
    /// What the early part has.
    Surveyed(Coverage),
    /// The end of the log.
    Log(String),
    /// The packing lists that can be read, sealed.
    PackingLists(Vec<Vec<u8>>),
    /// The store has the part, as these files.
    Uploaded(Part),
    /// What a store has said to an [`Errand::Call`].
    Relayed(ledgerline_stores::Said),
    /// What was to be fetched from the store is missing or damaged there.
    Torn(String),
    /// The store answers, but does not give out what was to be fetched.
    Unreadable(String),
    /// Whether each agent of a probe has answered in time.
    Reached(Vec<bool>),
    /// How fast the loop ran.
    Pace(Pace),
    /// How long the file took.
    Took(Duration),
    /// How fast the link is, if that could be measured.
    LinkTimed(Option<ledgerline_coordinator::LinkSpeed>),
}

/// How long agents may hold reports back in a cluster of this many cores, if at all.
pub fn hold_among(cores: u32) -> Option<Duration> {
    (cores > FEW_CORES).then(|| (HOLD_A_CORE * cores).min(LONGEST_HOLD))
}

/// Sends what arrives in `queue`, in batches, until it closes or the link breaks. Each batch takes the `news` along.
pub async fn speak<T: Serialize>(
    protocol: frame::Protocol,
    mut to: WriteHalf<Link>,
    mut queue: mpsc::UnboundedReceiver<T>,
    mut news: impl FnMut() -> Option<T>,
) -> io::Result<()> {
    let mut batch = Vec::new();
    while tokio::time::timeout(HEARTBEAT, queue.recv_many(&mut batch, BATCH)).await != Ok(0) {
        batch.extend(news());
        frame::write_in(protocol, &mut to, &batch).await?;
        batch.clear();
    }
    Ok(())
}

/// The next batch from the other end.
pub async fn hear<T: serde::de::DeserializeOwned>(from: &mut ReadHalf<Link>) -> io::Result<Vec<T>> {
    frame::read_async(from, FRAME_BYTES).await
}
