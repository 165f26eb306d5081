//! Which waiting runs start, at what size and on which machines, and which runs under way stop to make room or to grow.
//! It has no I/O, and knows no waiting run's length. The crate's README states the rules.
//!
//! There is one way to change what a run holds: it saves, stops, and joins the queue again. So giving way, shrinking
//! and growing differ only in what the run is given next.

mod demand;
mod disks;
mod forecast;
mod ledger;
mod order;
mod resizing;
mod round;
mod scaling;
mod shares;
mod turns;
mod waits;

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_api::options::Priority;

pub use self::demand::{Allotment, Demand, Open, Room};
pub use self::disks::{Budget, Disks, Survey, Tenant};
pub use self::forecast::Pace;
use self::ledger::Ledger;
use self::order::Level;
use self::round::Round;
pub use self::scaling::{Gauge, Reading, Scaling};
use self::turns::Turns;
pub use self::waits::{Intent, Waits};

/// The cluster at one moment.
#[derive(Clone, Default)]
pub struct Situation {
    /// The machines that take work.
    pub capacity: Room,
    /// The runs under way.
    pub running: Vec<Running>,
    /// Oldest first.
    pub waiting: Vec<Demand>,
    /// Higher for an owner who was served more recently.
    pub last_served: BTreeMap<String, u64>,
    /// The time, from any fixed start.
    pub now: Duration,
}

/// A run under way.
#[derive(Clone, Debug)]
pub struct Running {
    /// What it holds.
    pub demand: Demand,
    /// Where.
    pub allotment: Allotment,
    /// Since it last started, if it shows one.
    pub pace: Option<Pace>,
    /// What may be asked of it.
    pub leeway: Leeway,
}

/// What may be asked of a run under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leeway {
    /// Nothing, since it can't save.
    None,
    /// To stop for a run of higher priority.
    Stops,
    /// Also to take another size, which would cost it about this long.
    Resizes(Duration),
    /// It has been asked to stop, and is saving.
    Stopping,
}

/// What to do now.
#[derive(Debug, Default)]
pub struct Decision {
    /// The runs to start, each at the size that it gets.
    pub starts: Vec<(Demand, Allotment)>,
    /// The runs that are to save, stop and join the queue again.
    pub stops: Vec<(RunId, Why)>,
    /// What the runs that still wait are waiting for.
    pub intent: Intent,
}

/// Why a run is to stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Why {
    /// This run has a higher priority.
    Priority(RunId),
    /// It holds more than its share, and this run less.
    Share(RunId),
    /// It can have more cores.
    Growth,
    /// It would be faster, or hardly slower, with far fewer.
    Waste,
}

/// What the queue remembers between decisions. Losing it, as a new leader does, only puts some of them off.
#[derive(Default)]
pub struct Queue {
    levels: BTreeMap<Priority, Level>,
    turns: Turns,
    /// When each waiting run was first seen to wait.
    waits_since: HashMap<RunId, Duration>,
}

impl Queue {
    /// Takes the priorities from the highest down. Each gets what those above it have left.
    pub fn decide(&mut self, mut situation: Situation) -> Decision {
        self.turns.raise(&mut situation);
        let Situation { waiting, running, now, .. } = &situation;
        let since = |run| self.waits_since.get(&run).copied().unwrap_or(*now);
        self.waits_since = waiting.iter().map(|demand| (demand.run, since(demand.run))).collect();
        let mut ledger = Ledger::new(&situation);
        for priority in [Priority::High, Priority::Normal, Priority::Low] {
            let all = waiting.iter().chain(running.iter().map(|run| &run.demand));
            if all.map(|demand| demand.priority).all(|other| other != priority) {
                self.levels.remove(&priority);
                continue;
            }
            let resolved = round::resolve(&ledger, priority);
            let round = Round::new(&mut ledger, &resolved, &self.waits_since);
            self.levels.entry(priority).or_default().decide(round);
        }
        ledger.decision
    }
}

#[cfg(test)]
mod tests;
