//! Who a node is, and its bounds.

use std::fmt::Display;
use std::path::PathBuf;

use ledgerline_core::control::{Launch, Report};
use ledgerline_core::{Rules, engine};
use ledgerline_saves::Caller;

/// How many unfinished tasks the walk may be ahead by.
///
/// Large enough for the walk to pass a copy's overwrite before the copy is used, in lists with thousands of tiles
/// on each node. Until it has, the copy must be kept.
pub const WIDEST_WINDOW: usize = 16_384;
/// Enough to keep a producer of 2 MiB tiles well ahead of its readers.
const COPY_BUDGET: u64 = 32 << 20;
/// With the copy budget, this keeps a small node within 128 MiB of what it needs without saves.
const REPLAY_MEMORY: u64 = 88 << 20;
/// A smaller version takes less time to send than the extra hop adds.
const RELAY_BYTES: u32 = 256 << 10;
const RELAY_FANOUT: usize = 4;
/// Values read are small and the walk waits for them, so the tree is flat: two hops reach 1,000 nodes.
const READ_FANOUT: usize = 32;
/// Enough for a few large values, so that a child that lags a little is served from memory.
const READ_LOG_MEMORY: usize = 4 << 20;
/// This takes tens of microseconds to write, which is as long as a task may wait for a small tile's pin.
const WRITE_STEP_BYTES: u64 = 32 << 10;

/// A node's identity and bounds.
#[derive(Clone, Debug)]
pub struct Config {
    /// This start of the node.
    pub me: Caller,
    /// Its folder, for messages.
    pub folder: PathBuf,
    /// The engine's bounds.
    pub engine: engine::Config,
    /// How many tasks it runs at once.
    pub workers: u32,
    /// How many more it may run until the next save commits.
    pub borrowed_workers: u32,
    /// A save is written in steps of one version, or of as many as fit in this.
    pub write_step_bytes: u64,
}

impl Config {
    /// The last report of a node whose disk has failed. A restart, maybe elsewhere, may help.
    pub fn disk_failure(&self, doing: &str, error: impl Display) -> Report {
        Report::Broken(format!("can't {doing} in {}: {error}", self.folder.display()))
    }
}

impl From<&Launch> for Config {
    fn from(launch: &Launch) -> Self {
        let settings = &launch.settings;
        Self {
            me: Caller { epoch: launch.epoch, node: launch.node, incarnation: launch.incarnation },
            folder: launch.dir.clone(),
            engine: engine::Config {
                me: launch.node,
                nodes: launch.nodes,
                window: WIDEST_WINDOW,
                receive_buffer: settings.receive_buffer,
                memory: settings.memory,
                copy_budget: COPY_BUDGET,
                replay_budget: settings.replay_budget,
                replay_memory: REPLAY_MEMORY,
                relay_bytes: RELAY_BYTES,
                relay_fanout: RELAY_FANOUT,
                read_fanout: READ_FANOUT,
                read_log_memory: READ_LOG_MEMORY,
                rules: Rules::ALL,
            },
            workers: settings.workers.max(1),
            borrowed_workers: launch.borrowed_workers,
            write_step_bytes: WRITE_STEP_BYTES,
        }
    }
}
