//! Sick machines: those that still answer, and hold a run up more than their loss would.
//!
//! Other policies find them, each by its own measure. All of them then call [`Run::leave_sick`].

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::MachineId;
use crate::run::{Change, Run};

/// What is wrong with a sick machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ailment {
    /// Its processor is slow, or is mostly taken by something else.
    Processor,
    /// Its disk is slow.
    Disk,
    /// Its disk has no room.
    FullDisk,
    /// Its link is slow, or loses packets.
    Link,
}

impl fmt::Display for Ailment {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Processor => "slow processor",
            Self::Disk => "slow disk",
            Self::FullDisk => "full disk",
            Self::Link => "poor link",
        })
    }
}

impl Run {
    /// Notes that a machine is sick, and has all its nodes leave it. `evidence` is for the log: `it loses 9% of its packets`.
    ///
    /// Says whether they leave. They don't if the other machines are too few for the copies of a save. Calling it again
    /// is harmless.
    pub fn leave_sick(&mut self, machine: MachineId, ailment: Ailment, evidence: &str) -> bool {
        self.hosts.diagnose(machine, ailment);
        if self.hosts[machine].evacuating {
            return true;
        }
        let others = self.hosts.iter().filter(|&(other, host)| other != machine && host.accepts_nodes(self.now()));
        if others.count() < self.machines_needed() || self.hosts[machine].nodes.is_empty() {
            return false;
        }
        self.log(format!("moving all nodes off {}, which has a {ailment}: {evidence}", self.hosts.name_of(machine)));
        self.hosts.evacuate(machine, self.now());
        self.note(Change::Sickened);
        true
    }
}
