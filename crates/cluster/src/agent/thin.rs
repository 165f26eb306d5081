//! Thinning out a wide run's statuses on their way to the leader.
//!
//! A busy node reports ten times a second, and most reports only count its progress. Of those the agent keeps each
//! node's newest, and sends them all together now and then. Whatever the coordinator may be waiting for goes at once.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use ledgerline_coordinator::Instance;
use ledgerline_core::NodeId;
use ledgerline_core::control::{Report, Status};

use crate::host::Event;

/// A run of up to this many nodes costs the leader little, and nothing of it is held back.
const FEW_NODES: NodeId = 50;
/// How long a status may be held back, for each of the run's nodes, and at most.
const HOLD_A_NODE: Duration = Duration::from_millis(2);
const LONGEST_HOLD: Duration = Duration::from_secs(1);
/// A save is due when the replay budget runs low, so a change by one of this many parts of it can't wait.
const BUDGET_PARTS: u64 = 16;

/// One run's statuses on one machine.
pub struct Thinner {
    /// How long a status may be held back, if at all.
    pub hold: Option<Duration>,
    replay_budget: u64,
    /// Each node's last status that could not wait.
    urgent: HashMap<NodeId, (Instance, Status)>,
    held: BTreeMap<NodeId, Event>,
}

impl Thinner {
    pub fn new(nodes: NodeId, replay_budget: u64) -> Self {
        let hold = (nodes > FEW_NODES).then(|| (HOLD_A_NODE * nodes.into()).min(LONGEST_HOLD));
        Self { hold, replay_budget, urgent: HashMap::new(), held: BTreeMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// What to send now that `event` has happened. No event overtakes a status that is sent later.
    pub fn pass(&mut self, event: Event) -> Vec<Event> {
        if let (Some(_), Event::Report(instance, Report::Status(status))) = (self.hold, &event) {
            if self.can_wait(*instance, status) {
                self.held.insert(instance.node, event);
                return Vec::new();
            }
            self.urgent.insert(instance.node, (*instance, status.clone()));
        }
        let speaker = match &event {
            Event::Report(instance, _) | Event::Exited { instance, .. } => Some(instance.node),
            Event::Spawned(process) => Some(process.instance.node),
            Event::Output(..) => None,
        };
        speaker.and_then(|node| self.held.remove(&node)).into_iter().chain([event]).collect()
    }

    /// Gives up all that is held back.
    pub fn release(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.held).into_values().collect()
    }

    fn can_wait(&self, instance: Instance, new: &Status) -> bool {
        self.urgent.get(&instance.node).is_some_and(|(speaker, old)| {
            *speaker == instance
                && (old.probe, old.replay_broken, &old.unreachable) == (new.probe, new.replay_broken, &new.unreachable)
                && old.replay_bytes.abs_diff(new.replay_bytes) <= self.replay_budget / BUDGET_PARTS
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: Instance = Instance { epoch: 1, node: 3, incarnation: 1 };

    fn walked(walked: u64) -> Status {
        Status { walked, ..Status::default() }
    }

    /// How far each of the statuses had walked, and `None` for another event.
    fn shown(events: Vec<Event>) -> Vec<Option<u64>> {
        let show = |event| if let Event::Report(_, Report::Status(it)) = event { Some(it.walked) } else { None };
        events.into_iter().map(show).collect()
    }

    fn pass(thinner: &mut Thinner, instance: Instance, status: Status) -> Vec<Option<u64>> {
        shown(thinner.pass(Event::Report(instance, Report::Status(status))))
    }

    #[test]
    fn only_the_newest_progress_is_sent_and_before_the_nodes_next_report() {
        let thinner = &mut Thinner::new(600, 0);
        assert_eq!([1, 2, 3].map(|at| pass(thinner, NODE, walked(at))), [vec![Some(1)], vec![], vec![]]);
        assert_eq!(shown(thinner.release()), [Some(3)]);
        assert_eq!(pass(thinner, NODE, walked(4)), []);
        assert_eq!(shown(thinner.pass(Event::Report(NODE, Report::Computed))), [Some(4), None]);
        assert!(thinner.is_empty());
    }

    #[test]
    fn what_the_coordinator_acts_on_is_not_held_back() {
        for (nodes, instance, status) in [
            (FEW_NODES, NODE, walked(2)),
            (600, Instance { incarnation: 2, ..NODE }, walked(2)),
            (600, NODE, Status { probe: 1, ..walked(2) }),
            (600, NODE, Status { unreachable: vec![0], ..walked(2) }),
            (600, NODE, Status { replay_broken: true, ..walked(2) }),
            (600, NODE, Status { replay_bytes: 101, ..walked(2) }),
        ] {
            let thinner = &mut Thinner::new(nodes, 1600);
            pass(thinner, NODE, walked(1));
            assert_eq!(pass(thinner, instance, status), [Some(2)]);
        }
    }
}
