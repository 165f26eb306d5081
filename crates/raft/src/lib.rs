//! A small state machine, replicated among agents by openraft. It knows nothing of what the state means.
//!
//! Raft assumes that a disk never forgets. Real ones get wiped, damaged and restored from backups. So a Raft id belongs
//! to a disk, not to a machine, and a disk that may be old is brought up to date before it takes part: see `recovery.rs`.

mod bookmark;
mod compaction;
mod disk;
mod encoding;
mod evidence;
mod file;
mod group;
mod lineage;
mod log;
mod machine;
mod member;
mod network;
mod recovery;
mod reigns;
mod reserve;
mod voters;

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ledgerline_wire::confirmation::Confirmation;
use ledgerline_wire::link::Dialer;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub use disk::replay;
pub use file::owner;
pub use group::Group;

/// The replicated state. It is held in memory, and snapshots are its serialised form.
pub trait Machine: Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// A change.
    type Command: Serialize + DeserializeOwned + Send;
    /// What a change returns to its proposer.
    type Reply: Serialize + DeserializeOwned + Send;
    /// The state as format 2 stored it, in postcard, but with the current names for its fields.
    type OldState: Serialize + DeserializeOwned;
    /// A command as format 2 stored it, likewise.
    type OldCommand: Serialize + DeserializeOwned;

    /// Makes a change. Every member must get the same result, so it may use no clock, randomness or hash order.
    fn apply(&mut self, command: Self::Command) -> Self::Reply;

    /// The admin has [given up](Config::trust_disk) confirmed work that came after this state. Like a command, it reaches every member.
    fn note_lost_work(&mut self) {}

    /// Whether `command` is work that somebody has been told is safe, and no mere housekeeping. What counts in one
    /// release must count in all later ones, since [confirmations](Group::confirmation) outlive an upgrade.
    fn confirms(_command: &Self::Command) -> bool {
        true
    }

    /// Whether `command` deletes something that must not stay in any member's log either.
    fn erases(_command: &Self::Command) -> bool {
        false
    }
}

/// One agent in a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    /// Its machine's id, which stays the same when its disk is wiped.
    pub id: u64,
    /// Its agent's port.
    pub address: SocketAddr,
}

/// How to open a member.
#[derive(Clone)]
pub struct Config {
    /// See [`Member::id`].
    pub id: u64,
    /// Where the others reach it.
    pub address: SocketAddr,
    /// A folder that no other live process uses. It is made on the first write.
    pub dir: PathBuf,
    /// A folder in memory, which outlives a process but not a reboot, and is never restored with `dir`.
    pub bookmarks: PathBuf,
    /// Whether someone has made sure that `dir` was not restored from an image, and that what is missing is gone for good.
    /// The caller clears it once that incident is over.
    pub trust_disk: Arc<AtomicBool>,
    /// A dialer with a machine's credentials.
    pub dialer: Dialer,
    /// Other agents, which may know the group better than this disk does. If no voter can vouch for it, all must answer.
    pub seeds: watch::Receiver<Seeds>,
    /// The voters as this machine last heard of them. It asks them, and names them to members that ask.
    pub hints: Vec<SocketAddr>,
    /// What this machine last heard to be [confirmed](Group::witness).
    pub confirmed: Option<Confirmation>,
}

impl Config {
    fn has_admins_word(&self) -> bool {
        self.trust_disk.load(Ordering::Relaxed)
    }
}

/// The agents that a member was given, as far as they have been found.
#[derive(Clone, Debug, Default)]
pub struct Seeds {
    /// Where they are.
    pub addresses: Vec<SocketAddr>,
    /// The names that have no address yet. Each counts as a seed that is silent.
    pub unresolved: Vec<String>,
}

/// What one member knows of its group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The leader, unless it has been silent for a few seconds.
    pub leader: Option<Member>,
    /// The election term.
    pub term: u64,
    /// Whether this member leads, is in touch with a majority, and has applied all that earlier leaders committed.
    pub leading: bool,
    /// The voters. During a change, the old and the new.
    pub voters: Vec<Member>,
    /// The group needs a majority of each of these sets of machines. There is one set, but during a change of voters the
    /// old ones come first, and stay until the change is committed.
    pub electorates: Vec<Vec<u64>>,
    /// On the leader, the voters that took no part when it last called: they are silent, recovering, or on a new disk.
    pub absent: Vec<u64>,
    /// Whether this member has made up for anything that its disk forgot, and is a voter.
    pub caught_up: bool,
    /// Why it takes no part for now, and what ends that, if its disk may be old.
    pub waits: Option<String>,
    /// Why it has stopped for good, if it has: a failed disk, say. Opening it again may help.
    pub stopped: Option<String>,
}

/// Why a request to a group failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Nothing was changed. The leader, if one is known, may do better.
    #[error("this machine does not lead the registry")]
    NotLeader(Option<Member>),
    /// A majority did not answer in time. A change may still commit.
    #[error("a majority of the registry's machines did not answer in time")]
    Unknown,
    /// This member can't serve the request, now or later.
    #[error("the registry has stopped on this machine: {0}")]
    Stopped(String),
}

/// Writes a line to standard error, which may be a file on a full disk.
fn say(line: impl fmt::Display) {
    let _ = std::io::Write::write_all(&mut std::io::stderr(), format!("{line}\n").as_bytes());
}

/// A command or reply in the form of `encoding.rs`, which keeps the log and the network free of type parameters.
///
/// An empty command records that the admin has given lost work up. It counts as work itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Encoded(Vec<u8>);

impl Encoded {
    fn confirms<M: Machine>(&self) -> bool {
        self.0.is_empty() || encoding::decode(&self.0).is_ok_and(|command| M::confirms(&command))
    }
}

impl fmt::Display for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

/// A disk's name in Raft. It is drawn at random when the disk is empty, and stored on it.
type RaftId = u64;

openraft::declare_raft_types!(Types: D = Encoded, R = Encoded, Node = Member);

type LeaderId = openraft::alias::CommittedLeaderIdOf<Types>;
type Entry<N = Member> = openraft::Entry<LeaderId, openraft::EntryPayload<Encoded, openraft::Membership<RaftId, N>>>;
type LogId = openraft::alias::LogIdOf<Types>;
type Vote = openraft::alias::VoteOf<Types>;
type Membership = openraft::alias::StoredMembershipOf<Types>;
type SnapshotMeta<N = Member> = openraft::storage::SnapshotMeta<LeaderId, openraft::Membership<RaftId, N>>;
type SnapshotBytes = Arc<Vec<u8>>;
type Snapshot = openraft::alias::SnapshotOf<Types, SnapshotBytes>;
