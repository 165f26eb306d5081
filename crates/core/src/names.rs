//! The model's nouns.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A node's number, from 0.
pub type NodeId = u16;
/// A tile's number, from 0, in the order of declaration.
pub type TileId = u32;
/// A place in the walk, from 1. Every task and every `flow.read` has one.
pub type Position = u64;
/// How many times a node has been started, within one epoch.
pub type Incarnation = u32;

/// The most nodes that a run may have.
pub const MAX_NODES: usize = 1000;
/// The largest tile.
pub const MAX_TILE_BYTES: usize = 1 << 30;

/// The name of a tile version. Kernels are deterministic, so within a run a name has one possible value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    /// The number of the task that wrote it, or 0 for the tile's first value.
    pub version: u64,
    /// The tile.
    pub tile: TileId,
}

impl Name {
    /// No tile has this number, so manifests use it for the log of reads.
    const LOG: TileId = TileId::MAX;

    /// The name under which a save holds a segment of the log of reads. Segments are numbered from 0.
    pub fn of_log_segment(index: usize) -> Self {
        Self { version: index as u64, tile: Self::LOG }
    }

    /// The number of the segment that this names, if it names no tile version.
    pub fn log_segment(self) -> Option<u64> {
        (self.tile == Self::LOG).then_some(self.version)
    }
}

/// A save's name. Numbers start at 1, and are never reused within an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SaveId {
    /// Drawn at random when a run starts, and again whenever the registry's record of it is lost.
    pub epoch: u64,
    /// Rises with each save that is announced.
    pub number: u64,
}

/// The XXH3-128 of some bytes. It prints as the usual 32 hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    /// Hashes `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self(twox_hash::XxHash3_128::oneshot(bytes).to_be_bytes())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// What a task does with a tile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum Mode {
    /// Sees the value from before the task.
    Read = 0,
    /// Reads and changes it.
    Update = 1,
    /// Overwrites it without reading. The buffer arrives zeroed.
    Write = 2,
    /// Like `Write`, but the kernel promises to set every byte, so the buffer is not zeroed.
    Fill = 3,
}

impl Mode {
    /// Every mode, by its number.
    pub const ALL: [Mode; 4] = [Mode::Read, Mode::Update, Mode::Write, Mode::Fill];

    /// Whether the task makes a new version of the tile.
    pub fn is_output(self) -> bool {
        self != Mode::Read
    }

    /// Whether the kernel sees the bytes of the old version.
    pub fn reads(self) -> bool {
        matches!(self, Mode::Read | Mode::Update)
    }
}

/// One of a task's declared uses of a tile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub struct Access {
    /// The tile.
    pub tile: TileId,
    /// What the task does with it.
    pub mode: Mode,
}
