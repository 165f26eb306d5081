//! How a user wants a run to be run. None of it changes the result.

use std::num::NonZero;
use std::time::Duration;

use ledgerline_coordinator::{Config, SaveEvery};
use ledgerline_core::NodeId;
use ledgerline_core::control::Settings;
use ledgerline_core::names::MAX_NODES;
use serde::{Deserialize, Serialize};
use sysinfo::{MemoryRefreshKind, System};

use crate::sizing::JobSize;

/// The default receive buffer, where memory allows.
pub const RECEIVE_BUFFER: u64 = 64 << 20;

/// The most kernel threads that a node may have.
pub const MAX_WORKERS: u32 = 1024;
/// The longest time that any option takes, which keeps deadlines far from overflow.
pub const LONGEST: Duration = Duration::from_secs(365 * 24 * 3600);

/// A run's options. What is `None` follows from the machines that run it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunOptions {
    /// How many nodes.
    pub nodes: NodeId,
    /// If the user named no node count: what the job can use. The cluster then sets `nodes`.
    #[serde(default)]
    pub fit_to: Option<JobSize>,
    /// See [`Settings::workers`].
    pub workers: Option<u32>,
    /// See [`Settings::memory`].
    pub memory: Option<u64>,
    /// See [`Settings::receive_buffer`].
    pub receive_buffer: Option<u64>,
    /// See [`Settings::replay_budget`].
    pub replay_budget: Option<u64>,
    /// Whether every loss restarts all nodes.
    pub roll_back: bool,
    /// Whether each machine keeps its share of the tiles, however slow it is.
    #[serde(default)]
    pub fixed_shares: bool,
    /// See [`Config::copies`].
    pub copies: u8,
    /// See [`Config::save_every`].
    pub save_every: SaveEvery,
    /// See [`Config::stall_timeout`].
    pub stall_timeout: Duration,
    /// See [`Config::time_limit`].
    #[serde(default)]
    pub time_limit: Option<Duration>,
    /// See [`Settings::audit`].
    pub audit: f64,
    /// See [`Settings::dump`].
    pub dump: bool,
    /// See [`Settings::trace`].
    pub trace: bool,
    /// Whether each node has a GPU.
    #[serde(default)]
    pub gpu: bool,
}

/// Which runs a run goes before, and takes cores from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    /// It gets the cores that no other run wants.
    Low,
    /// It goes before the low runs.
    #[default]
    Normal,
    /// It goes before all others. It is for the admin, and for the modelers whom the admin names.
    High,
}

/// Cores, memory for tiles, and GPUs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    /// Cores.
    pub cores: u32,
    /// Bytes.
    pub memory: u64,
    /// Cards.
    #[serde(default)]
    pub gpus: u32,
}

impl Size {
    /// Both together.
    pub fn plus(self, other: Self) -> Self {
        Self {
            cores: self.cores.saturating_add(other.cores),
            memory: self.memory.saturating_add(other.memory),
            gpus: self.gpus.saturating_add(other.gpus),
        }
    }

    /// What is left, if anything.
    pub fn minus(self, other: Self) -> Self {
        Self {
            cores: self.cores.saturating_sub(other.cores),
            memory: self.memory.saturating_sub(other.memory),
            gpus: self.gpus.saturating_sub(other.gpus),
        }
    }

    /// With no GPU.
    pub fn new(cores: u32, memory: u64) -> Self {
        Self { cores, memory, gpus: 0 }
    }

    /// The cores that this process may use, and the part of its memory that is [for tiles](Self::for_tiles).
    pub fn of_this_machine() -> Self {
        let mut system = System::new();
        system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
        let limit = crate::cgroup::memory_limit().unwrap_or(u64::MAX);
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self::new(cores as u32, Self::for_tiles(system.total_memory().min(limit)))
    }

    /// Three quarters of `memory`. Programs and buffers need the rest.
    pub fn for_tiles(memory: u64) -> u64 {
        memory / 4 * 3
    }
}

impl RunOptions {
    /// Refuses values that no command would send.
    pub fn check(&self) -> Result<(), String> {
        let interval = if let SaveEvery::Fixed(interval) = self.save_every { interval } else { LONGEST };
        let rules = [
            ((1..=MAX_NODES).contains(&self.nodes.into()), "1 to 1,000 nodes"),
            (self.workers.is_none_or(|workers| (1..=MAX_WORKERS).contains(&workers)), "1 to 1,024 workers a node"),
            (self.memory != Some(0) && self.receive_buffer != Some(0), "some memory and some receive buffer"),
            ((2..=3).contains(&self.copies), "2 or 3 copies"),
            ((0.0..=1.0).contains(&self.audit), "an audit share from 0 to 1"),
            (!interval.is_zero() && interval.max(self.stall_timeout) <= LONGEST, "times above 0, of up to a year"),
            (self.time_limit.is_none_or(|limit| !limit.is_zero() && limit <= LONGEST), "a time limit of up to a year"),
        ];
        rules.iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, rule)| Err(format!("a run has {rule}")))
    }

    /// The nodes' settings, with `default` for a node's workers and memory where the options leave them open.
    pub fn settings(&self, default: Size) -> Settings {
        let memory = self.memory.unwrap_or(default.memory);
        let replays = !self.roll_back && self.nodes > 1 && self.save_every != SaveEvery::Never;
        Settings {
            workers: self.workers.unwrap_or(default.cores.max(1)),
            receive_buffer: self.receive_buffer.unwrap_or(RECEIVE_BUFFER.min(memory / 4)),
            memory,
            replay_budget: if replays { self.replay_budget.unwrap_or(memory / 4) } else { 0 },
            audit: self.audit,
            dump: self.dump,
            trace: self.trace,
        }
    }

    /// What a node with these settings takes of its machine.
    pub fn node_size(&self, settings: &Settings) -> Size {
        Size { cores: settings.workers, memory: settings.memory, gpus: self.gpu.into() }
    }

    /// How to coordinate nodes that have these settings.
    pub fn config(&self, settings: &Settings) -> Config {
        Config {
            workers: settings.workers,
            balance: !self.fixed_shares,
            // An ensemble has no rounds, and its members are too large to be dealt evenly.
            deals_its_work: self.fit_to.is_some_and(|job| job.divisible && job.rounds > 0),
            copies: self.copies,
            machines: self.copies,
            save_every: self.save_every,
            force_roll_back: self.roll_back,
            stall_timeout: self.stall_timeout,
            time_limit: self.time_limit,
            ..Config::new(self.nodes, settings.replay_budget, u64::from_le_bytes(random()))
        }
    }
}

/// Bits from the system's secure generator.
pub fn random<const BYTES: usize>() -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    getrandom::fill(&mut bytes).expect("Linux always has random bytes to give");
    bytes
}
