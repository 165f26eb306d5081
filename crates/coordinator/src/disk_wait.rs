//! A run that waits for disks which may hold a later save than any in sight.
//!
//! No node starts meanwhile. Those whose parts of such a save are missing only walk the list, to name their tiles.

use std::collections::BTreeMap;

use ledgerline_core::control::{Order, Report, Role, RunLayout, Start};
use ledgerline_core::{NodeId, Position, SaveId};

use crate::run::{Destination, Run};
use crate::text::some_of;
use crate::{Instance, Time, startup};

/// A save of which the disks within reach hold only some nodes' parts.
pub(crate) struct Fragment {
    pub save: SaveId,
    pub layout: RunLayout,
    /// How far the parts in sight had walked.
    pub walked: Position,
    pub missing: Vec<NodeId>,
}

#[derive(Default)]
pub(crate) struct DiskWait {
    since: Option<Time>,
    /// Whether the folders have been listed again after the time-out.
    searched_last: bool,
    /// The processes that have been asked for their tiles' names, with their answers.
    asked: BTreeMap<Instance, Option<Vec<String>>>,
    /// The nodes whose parts are known to be missing.
    missing: Vec<NodeId>,
    /// Whether an order to one of those may have been lost.
    must_repeat: bool,
}

impl DiskWait {
    /// A machine has connected anew.
    pub fn ask_again(&mut self) {
        self.must_repeat = true;
    }

    /// Waits, and in the end fails the run. Call it while all nodes are up and none is started.
    pub fn keep(&mut self, run: &mut Run, fragment: Option<Fragment>) {
        self.asked.retain(|&instance, _| run.is_current(instance));
        self.missing = fragment.iter().flat_map(|fragment| &fragment.missing).copied().collect();
        let begins = self.since.is_none();
        let since = *self.since.get_or_insert(run.now());
        if begins {
            run.log(format!("stalled: {}", self.reason(run).unwrap_or_default()));
        }
        if let Some(fragment) = fragment {
            if run.grow_to(fragment.layout.nodes()) {
                return;
            }
            self.ask_for_names(run, &fragment);
        }
        if !run.clock.due(since + run.config.stall_timeout) {
            return;
        }
        if !std::mem::replace(&mut self.searched_last, true) {
            // A folder may have been put back since it was listed.
            run.nodes.ids().for_each(|node| run.restart(node, Destination::Here));
        } else if self.asked.values().all(Option::is_some) {
            let (waited, why) = (run.config.stall_timeout.as_secs_f64(), self.reason(run).unwrap_or_default());
            run.fail_for_tiles(format!("gave up after {waited} s: {why}"), self.tiles(run));
        }
    }

    fn ask_for_names(&mut self, run: &mut Run, fragment: &Fragment) {
        let repeats = std::mem::take(&mut self.must_repeat);
        let is_new =
            |&node: &NodeId| self.asked.get(&run.instance(node)).is_none_or(|answer| repeats && answer.is_none());
        let new = Vec::from_iter(fragment.missing.iter().copied().filter(is_new));
        if !new.is_empty() {
            startup::introduce(run, &[], true);
        }
        for node in new {
            self.asked.insert(run.instance(node), None);
            let start = Start {
                save: Some(fragment.save),
                holders: Vec::new(),
                walked: fragment.walked,
                // A part without tasks would be done without.
                tasks: 1,
                announced: run.record.announced,
                first_reads: run.record.first_reads.clone(),
                wait_for_go: false,
                lost_prefix: 0,
                layout: fragment.layout.clone(),
                role: Role::Serve,
            };
            run.order(node, Order::Start(start));
        }
    }

    /// Takes a report if it is the answer of a process that was asked for names, and otherwise gives it back.
    pub fn hear(&mut self, instance: Instance, report: Report) -> Option<Report> {
        match (self.asked.get_mut(&instance), report) {
            (Some(answer), Report::Missing { tiles, .. }) => *answer = Some(tiles),
            (Some(answer), Report::Restored | Report::Found) => *answer = Some(Vec::new()),
            (_, report) => return Some(report),
        }
        None
    }

    /// Stops waiting. The processes that were asked for names can't be started again, so they are replaced.
    pub fn end(&mut self, run: &mut Run) {
        for instance in std::mem::take(self).asked.into_keys() {
            if run.is_current(instance) {
                run.restart(instance.node, Destination::Here);
            }
        }
    }

    /// The tiles that are known to be missing. Of a first save that has left no trace within reach, that is all.
    pub fn tiles(&self, run: &Run) -> Vec<String> {
        if self.since.is_some() && self.missing.is_empty() && run.record.save.is_none() {
            return run.tiles_of(run.nodes.ids());
        }
        self.asked.values().flatten().flatten().cloned().collect()
    }

    /// What the run waits for and what to do about it, if it does.
    pub fn reason(&self, run: &Run) -> Option<String> {
        self.since?;
        let what = match (some_of(self.tiles(run)), some_of(&self.missing)) {
            (tiles, nodes) if tiles.is_empty() && nodes.is_empty() => "a later save may be out of reach".into(),
            (tiles, nodes) if nodes.is_empty() => format!("a later save may be out of reach, with tiles {tiles}"),
            (tiles, nodes) if tiles.is_empty() => format!("the disks hold a save without the part of node {nodes}"),
            (tiles, nodes) => {
                format!("tiles {tiles} are missing: the disks hold a save without the part of node {nodes}")
            }
        };
        let advice = match some_of(run.awaited_machines().map(|machine| run.hosts.name_of(machine))) {
            machines if machines.is_empty() => "Bring back the missing folders".into(),
            machines => format!("Bring back {machines}, or have those that are gone for good leave the cluster"),
        };
        Some(format!(
            "{what}, and the run's record is lost or may be old. {advice}, and then resume the run. Or else run it \
             again from the start"
        ))
    }
}
