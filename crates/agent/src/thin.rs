//! Thinning out nodes' reports on their way to the leader, whose cost is mostly in the number of frames.
//!
//! A busy node reports ten times a second, and most reports only count its progress. Of those the agent keeps each
//! node's newest, and now and then sends what it has kept for all of its runs, in place of a heartbeat. It also keeps
//! the answers to a save or a probe until all of the run's nodes here have given theirs, as it needs them all.
//! Whatever else the coordinator may be waiting for goes at once.

use std::collections::{BTreeMap, HashMap};
use std::mem::replace;
use std::time::Duration;

use ledgerline_coordinator::Instance;
use ledgerline_core::control::{Report, Status};
use ledgerline_core::{NodeId, SaveId};
use ledgerline_host::Event;

/// A status is sent at once if its replay bytes have changed by the budget divided by this, since a save is due when
/// the budget runs low.
const BUDGET_PARTS: u64 = 16;

/// The question that was last answered, and by how many nodes.
struct Tally<T>(Option<(T, usize)>);

impl<T: Copy + PartialEq> Tally<T> {
    /// Counts an answer, and says how many that question has had.
    fn count(&mut self, question: T) -> usize {
        let before = self.0.filter(|&(last, _)| last == question).map_or(0, |(_, count)| count);
        self.0.insert((question, before + 1)).1
    }
}

/// One run's reports on one machine.
pub struct Thinner {
    /// How long a report may be held back, if at all.
    pub hold: Option<Duration>,
    replay_budget: u64,
    /// Each node's last status that could not wait, with the newest probe that it has answered.
    urgent: HashMap<NodeId, (Instance, Status)>,
    acks: Tally<SaveId>,
    probes: Tally<u64>,
    /// Each node's reports, in order.
    held: BTreeMap<NodeId, Vec<Event>>,
}

impl Thinner {
    pub fn new(hold: Option<Duration>, replay_budget: u64) -> Self {
        Self {
            hold,
            replay_budget,
            urgent: HashMap::new(),
            acks: Tally(None),
            probes: Tally(None),
            held: BTreeMap::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// What to send now that `event` has happened, with `nodes` of the run alive here. No event overtakes another of
    /// its node's.
    pub fn pass(&mut self, event: Event, nodes: usize) -> Vec<Event> {
        let node = match &event {
            Event::Report(instance, _) | Event::Exited { instance, .. } => instance.node,
            Event::Spawned(process) => process.instance.node,
            Event::Output(..) => return vec![event],
        };
        let (can_wait, is_last) = match &event {
            _ if self.hold.is_none() => return vec![event],
            Event::Report(instance, Report::Status(status)) => {
                let last = self.urgent.get_mut(&node).filter(|(source, _)| source == instance);
                let answers = last.is_some_and(|(_, last)| replace(&mut last.probe, status.probe) != status.probe);
                (self.supersede(*instance, status), answers && self.probes.count(status.probe) >= nodes)
            }
            Event::Report(_, Report::Saved(ack)) => (true, self.acks.count(ack.save) >= nodes),
            Event::Report(_, Report::Marks(_) | Report::Tiles(_) | Report::RestoredTiles(..)) => (true, false),
            _ => (false, false),
        };
        self.held.entry(node).or_default().push(event);
        match (can_wait, is_last) {
            (_, true) => self.release(),
            (true, _) => Vec::new(),
            (false, _) => self.held.remove(&node).unwrap_or_default(),
        }
    }

    /// Gives up all that is held back.
    pub fn release(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.held).into_values().flatten().collect()
    }

    /// Drops the status that `new` outdates, and says whether `new` can wait in its turn.
    fn supersede(&mut self, instance: Instance, new: &Status) -> bool {
        if let Some(held) = self.held.get_mut(&instance.node) {
            held.retain(|event| !matches!(event, Event::Report(source, Report::Status(_)) if *source == instance));
        }
        let can_wait = self.urgent.get(&instance.node).is_some_and(|(source, old)| {
            *source == instance
                && (old.replay_broken, &old.unreachable) == (new.replay_broken, &new.unreachable)
                && old.replay_bytes.abs_diff(new.replay_bytes) <= self.replay_budget / BUDGET_PARTS
        });
        if !can_wait {
            self.urgent.insert(instance.node, (instance, new.clone()));
        }
        can_wait
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_core::manifest::Ack;
    use ledgerline_registry::session::{FEW_CORES, hold_among};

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
        shown(thinner.pass(Event::Report(instance, Report::Status(status)), 2))
    }

    #[test]
    fn only_the_newest_progress_is_sent_and_before_the_nodes_next_report() {
        let thinner = &mut Thinner::new(hold_among(600), 0);
        assert_eq!([1, 2, 3].map(|at| pass(thinner, NODE, walked(at))), [vec![Some(1)], vec![], vec![]]);
        assert_eq!(shown(thinner.release()), [Some(3)]);
        assert_eq!(pass(thinner, NODE, walked(4)), []);
        assert_eq!(shown(thinner.pass(Event::Report(NODE, Report::Computed), 2)), [Some(4), None]);
        assert!(thinner.is_empty());
    }

    #[test]
    fn acknowledgements_go_together_as_soon_as_the_last_node_here_has_saved() {
        let thinner = &mut Thinner::new(hold_among(600), 0);
        let saved = |thinner: &mut Thinner, node, number| {
            let (save, (disks, prefix, walked, tasks, heard)) = (SaveId { epoch: 1, number }, Default::default());
            let ack = Ack { save, node, disks, layout: None, prefix, walked, tasks, heard };
            thinner.pass(Event::Report(Instance { node, ..NODE }, Report::Saved(ack)), 3).len()
        };
        assert_eq!([0, 1, 2].map(|node| saved(thinner, node, 1)), [0, 0, 3]);
        // An answer that was released early with the statuses still counts. One for an abandoned save does not.
        assert_eq!([saved(thinner, 0, 2), saved(thinner, 0, 3), thinner.release().len()], [0, 0, 2]);
        assert_eq!([1, 2].map(|node| saved(thinner, node, 3)), [0, 2]);
    }

    #[test]
    fn answers_to_a_probe_go_together_as_soon_as_the_last_node_here_has_answered() {
        let (thinner, other) = (&mut Thinner::new(hold_among(600), 0), Instance { node: 4, ..NODE });
        assert_eq!([NODE, other].map(|node| pass(thinner, node, walked(1))), [[Some(1)]; 2]);
        for probe in [1, 2] {
            assert_eq!([2, 3].map(|at| pass(thinner, NODE, Status { probe, ..walked(at) })), [[]; 2]);
            assert_eq!(pass(thinner, other, Status { probe, ..walked(4) }), [Some(3), Some(4)]);
        }
    }

    #[test]
    fn marks_wait_but_none_is_dropped_or_overtaken() {
        let thinner = &mut Thinner::new(hold_among(600), 0);
        pass(thinner, NODE, walked(1));
        for at in [2, 3] {
            assert_eq!(shown(thinner.pass(Event::Report(NODE, Report::Marks(Vec::new())), 2)), []);
            assert_eq!(pass(thinner, NODE, walked(at)), []);
        }
        assert_eq!(pass(thinner, NODE, Status { replay_broken: true, ..walked(4) }), [None, None, Some(4)]);
    }

    #[test]
    fn what_the_coordinator_acts_on_is_not_held_back() {
        for (cores, instance, status) in [
            (FEW_CORES, NODE, walked(2)),
            (600, Instance { incarnation: 2, ..NODE }, walked(2)),
            (600, NODE, Status { unreachable: vec![0], ..walked(2) }),
            (600, NODE, Status { replay_broken: true, ..walked(2) }),
            (600, NODE, Status { replay_bytes: 101, ..walked(2) }),
        ] {
            let thinner = &mut Thinner::new(hold_among(cores), 1600);
            pass(thinner, NODE, walked(1));
            assert_eq!(pass(thinner, instance, status), [Some(2)]);
        }
    }
}
