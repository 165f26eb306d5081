//! Sick machines: those that still answer, and hold a run up more than their loss would.
//!
//! Other policies find them, each by its own measure, and call [`Run::leave_sick`]. A sick machine is *shunned*, and so
//! is the last choice for nodes, unless [the copies need it](needed_for_copies). The driver remembers it for other runs,
//! and [tries it again](crate::Trials).

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::nodes::Phase;
use crate::pause::Halt;
use crate::run::{Change, Destination, Run};
use crate::{Action, MachineId, Place, Spread, Time};

/// For how long a run takes a machine to be sick, if its driver says nothing of it.
const BELIEVED_FOR: Duration = Duration::from_secs(600);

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

/// Those of the `sick` machines without which `copies` would lie on fewer machines, or in fewer zones.
pub fn needed_for_copies(
    copies: usize,
    healthy: impl Iterator<Item = Place> + Clone,
    sick: &[Place],
) -> Vec<MachineId> {
    Spread::among(copies, healthy.clone().chain(sick.iter().copied())).completed_by(healthy, sick)
}

impl Run {
    /// Notes that a machine is sick, and has all its nodes leave it. `evidence` is for the log: `it loses 9% of its packets`.
    ///
    /// Says whether they leave. They don't if the copies of a save need that machine. Calling it again is harmless.
    pub fn leave_sick(&mut self, machine: MachineId, ailment: Ailment, evidence: &str) -> bool {
        self.find_sick(machine, ailment, evidence);
        let host = &self.hosts[machine];
        let leaves = host.is_shunned && !host.nodes.is_empty();
        if leaves && !host.evacuating {
            self.log(format!("moving all nodes off {}, which has a {ailment}", self.hosts.name_of(machine)));
            self.hosts.set_evacuating(machine);
            self.note(Change::Sickened);
        }
        leaves
    }

    /// The same for a machine that the nodes had better stay on for now.
    pub fn find_sick(&mut self, machine: MachineId, ailment: Ailment, evidence: &str) {
        if self.hosts[machine].ailment.is_none() {
            self.log(format!("machine {} has a {ailment}: {evidence}", self.hosts.name_of(machine)));
            self.outbox.push_now(Action::Sick(machine, ailment));
            self.hosts.diagnose(machine, Some((ailment, self.now() + BELIEVED_FOR)));
            review(self);
        }
    }
}

/// The driver has said what is wrong with a machine, if anything.
pub(crate) fn hear(run: &mut Run, machine: MachineId, ailment: Option<Ailment>) {
    if ailment.is_none() {
        run.hosts.has_room_again(machine);
    }
    run.hosts.diagnose(machine, ailment.map(|ailment| (ailment, Time::MAX)));
    run.note(Change::Reviewed);
}

/// Decides which sick machines are shunned. Call it before any node is placed.
pub(crate) fn review(run: &mut Run) {
    for (machine, until) in run.hosts.sick_until().clone() {
        if until < Time::MAX && run.clock.due(until) {
            hear(run, machine, None);
        }
    }
    let (hosts, now) = (&run.hosts, run.now());
    let sick = Vec::from_iter(hosts.sick_until().keys().copied());
    if sick.is_empty() {
        return;
    }
    let healthy = hosts.iter().filter(|(_, host)| host.ailment.is_none() && host.accepts_nodes(now));
    let mut usable = Vec::from_iter(sick.iter().copied().filter(|&id| hosts[id].connected && !hosts[id].is_closed()));
    // Of two that would serve, one stays that has nodes, and is not being left.
    usable.sort_by_key(|&id| (hosts[id].is_avoided(now), hosts[id].is_shunned, hosts[id].nodes.is_empty()));
    let usable = Vec::from_iter(usable.into_iter().map(|id| hosts.place(id)));
    let needed = needed_for_copies(run.machines_needed(), healthy.map(|(id, _)| hosts.place(id)), &usable);
    for machine in sick {
        if run.hosts.shun(machine, !needed.contains(&machine)) {
            run.note(Change::Reviewed);
        }
    }
}

/// Restarts the nodes of the sick machines that are being left, with no last save and no probe, as if those were lost.
/// Their folders stay until the next commit, so no part of the save has a copy fewer meanwhile. A node waits only while its
/// folder has the last copy of some part.
pub(crate) fn leave(run: &mut Run) {
    if run.all_computed() || run.halt == Some(Halt::Stop) {
        return;
    }
    let sick = run.hosts.sick_until().keys().map(|&machine| &run.hosts[machine]);
    let nodes = Vec::from_iter(sick.filter(|host| host.evacuating).flat_map(|host| &host.nodes).copied());
    // The last save before new shares may never come. They are chosen again once the nodes have moved.
    if !nodes.is_empty() && run.halt.take().is_some() {
        run.note(Change::Reviewed);
    }
    for node in nodes {
        if matches!(run.nodes[node].phase, Phase::Restoring | Phase::Running) {
            run.move_ahead(node, Destination::Elsewhere);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sick_machine_is_needed_only_for_a_copy_or_a_zone_that_the_others_lack() {
        let needed = |copies, healthy: &[u64], sick: &[u64]| {
            let places =
                |first, zones: &[u64]| Vec::from_iter((first..).zip(zones).map(|it| Place::new(it.0, Some(*it.1))));
            needed_for_copies(copies, places(0, healthy).into_iter(), &places(10, sick))
        };
        assert_eq!([needed(2, &[1, 2], &[3]), needed(2, &[1, 1], &[1])], [[]; 2]);
        assert_eq!([needed(2, &[1, 1], &[1, 2, 2]), needed(2, &[1], &[1, 2])], [[11]; 2]);
        assert_eq!(needed(3, &[1], &[1, 1, 2]), [12, 10]);
    }
}
