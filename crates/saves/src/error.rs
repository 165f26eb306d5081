//! What can go wrong.

use std::io;

use ledgerline_core::control::{DiskFailure, Obstacle};
use ledgerline_core::{NodeId, TileId};
use serde::{Deserialize, Serialize};

/// Why a disk did not do as it was asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    /// The writer is of another epoch, or has been replaced by a newer incarnation.
    #[error("the writer has been replaced")]
    Fenced,
    /// The save has been abandoned, or a later one has committed.
    #[error("the save is no longer needed")]
    Obsolete,
    /// Bytes that the save names are not on the disk, or don't match their digest.
    #[error("some of the save's bytes are absent or damaged")]
    Damaged,
    /// The message makes no sense at this point of the conversation.
    #[error("a message about a save was out of place")]
    OutOfPlace,
    /// The connection to the disk's node broke, or could not be made.
    #[error("its node can't be reached")]
    Unreachable,
    /// The disk failed.
    #[error("{0}")]
    Disk(String),
    /// The disk is full.
    #[error("{0}")]
    Full(String),
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        let is_full = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        if is_full { Self::Full(error.to_string()) } else { Self::Disk(error.to_string()) }
    }
}

impl StoreError {
    /// Blames this on the disk of `node`.
    pub fn on(self, node: NodeId) -> (NodeId, Self) {
        (node, self)
    }

    /// What the coordinator is told, if this happened on `disk`.
    pub fn failure_of(&self, disk: NodeId) -> DiskFailure {
        let obstacle = match self {
            Self::Full(_) => Obstacle::Full,
            Self::Unreachable => Obstacle::Unreachable,
            _ => Obstacle::Other,
        };
        DiskFailure { disk, obstacle, error: self.to_string() }
    }
}

/// Why a save could not be made whole on its owner's disk.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    /// No disk in reach has all of it.
    #[error("no disk in reach holds all of the save")]
    Missing {
        /// The tiles that can't be had, ascending. `None` if not even the manifest can be had.
        tiles: Option<Vec<TileId>>,
        /// Whether every holder answered.
        all_answered: bool,
    },
    /// The owner's own disk failed, or is full.
    #[error("can't write the restored save: {0}")]
    Disk(io::Error),
}

impl From<StoreError> for RestoreError {
    fn from(error: StoreError) -> Self {
        Self::Disk(io::Error::other(error))
    }
}
