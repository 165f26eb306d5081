//! What is fixed for a run.

use std::time::Duration;

use ledgerline_core::{Edition, NodeId, Rules};
use serde::{Deserialize, Serialize};

/// When to save.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SaveEvery {
    /// As often as the measured price of a save allows, and so that half of the work is always saved.
    #[default]
    Auto,
    /// This long from the start of one save to the start of the next.
    Fixed(Duration),
    /// Never. A lost node goes back to the start of the list.
    Never,
}

/// How a run is coordinated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    /// How many nodes the run has. A save that was made with another number is resharded first.
    pub nodes: NodeId,
    /// How many workers each node has.
    pub workers: u32,
    /// Whether slow machines get less work, and those with lossy links none.
    pub balance: bool,
    /// Whether the program keeps dealing its work by the shares, so that a load which stays high is not its own doing.
    pub deals_its_work: bool,
    /// How many disks hold each save: 2, or 3 for a third copy.
    pub copies: u8,
    /// On how many different machines those disks must be. No save commits on fewer, and a run of fewer nodes gets
    /// processes that only keep copies. It is `copies`, unless the driver has fewer machines by the user's choice.
    pub machines: u8,
    /// When to save.
    pub save_every: SaveEvery,
    /// The nodes' `Settings::replay_budget`. With 0, every loss is a roll-back.
    pub replay_budget: u64,
    /// Whether to roll back even where replay would work.
    pub force_roll_back: bool,
    /// How long to wait for missing tiles, or for a disk that takes no saves, before the run fails.
    pub stall_timeout: Duration,
    /// How long the run may take before it fails. A new command that resumes it gets as long again.
    pub time_limit: Option<Duration>,
    /// How long nodes may be unable to reach each other, or to save, before one is moved, and how long a machine
    /// may be slow before its share changes. A resumed coordinator waits twice this long for a machine that it has not heard of.
    pub patience: Duration,
    /// How many times one node may fail, while no task gets further, before the run fails.
    pub restart_limit: u32,
    /// Whether each machine has its own copies of the inputs, which it checks when a node ends.
    pub copies_inputs: bool,
    /// Whether those include data that can change what a node sends, and not its walk. The loss of a machine is then a roll-back.
    pub has_inputs: bool,
    /// Whether the program is the user's, and so may write files of its own.
    pub may_write_files: bool,
    /// That of the run's work, if its record names none.
    pub edition: Edition,
    /// Fresh random bits, different for every coordinator. Epochs are drawn from them.
    pub seed: u64,
    /// [`Rules::ALL`], except in the simulator.
    pub rules: Rules,
}

impl Config {
    /// The defaults.
    pub fn new(nodes: NodeId, replay_budget: u64, seed: u64) -> Self {
        Self {
            nodes,
            workers: 1,
            balance: true,
            deals_its_work: false,
            copies: 2,
            machines: 2,
            save_every: SaveEvery::Auto,
            replay_budget,
            force_roll_back: false,
            stall_timeout: Duration::from_secs(300),
            time_limit: None,
            patience: Duration::from_secs(5),
            restart_limit: 9,
            copies_inputs: false,
            has_inputs: false,
            may_write_files: false,
            edition: Edition::CURRENT,
            seed,
            rules: Rules::ALL,
        }
    }

    /// Whether work may be shifted between machines. Without saves, that would start it again from the first task.
    pub(crate) fn may_rebalance(&self) -> bool {
        self.balance && self.save_every != SaveEvery::Never
    }
}
