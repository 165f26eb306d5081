//! Keeping the copies of stopped runs' saves.
//!
//! When a machine that holds one is lost, emptied or drained, the run gets a coordinator whose nodes only copy the
//! save. The run stays ended for clients, and takes no room from the queue.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_coordinator::{MachineId, Outcome, Record};
use ledgerline_core::NodeId;
use ledgerline_registry::session::Presence;
use ledgerline_registry::{Registry, Run};
use tokio::time::Instant;

use super::files::COPIES;
use super::runner::Input;
use super::{Leader, Live};
use crate::log;

/// How many runs are repaired at once. Their nodes come on top of those that the queue has placed.
const AT_ONCE: usize = 4;
/// The pause after a failed repair, and how long a repair may take. Both double with each failure.
const RETRY_AFTER: Duration = Duration::from_secs(10);
const TIME_LIMIT: Duration = Duration::from_secs(900);
const MOST_DOUBLINGS: u32 = 8;

#[derive(Default)]
pub struct Repairs {
    /// The machines that take work, each with its agent's boot. After a change, every repair is worth a new try.
    working: BTreeSet<(MachineId, u64)>,
    /// The runs of which a machine has come back without a folder.
    emptied: HashSet<RunId>,
    tries: HashMap<RunId, Tries>,
}

/// The repairs of a run that has needed one ever since the first of them.
#[derive(Default)]
struct Tries {
    failures: u32,
    /// Whether the working machines have changed during the repair under way, perhaps too late for it.
    is_outdated: bool,
    /// When the repair under way is given up, or else when the next may begin. After one that did all that these
    /// machines allow, there is no such time.
    until: Option<Instant>,
}

impl Tries {
    fn wait(&mut self, span: Duration) {
        self.until = Some(Instant::now() + span * (1 << self.failures.min(MOST_DOUBLINGS)));
    }

    fn is_due(&self) -> bool {
        self.until.is_some_and(|until| until <= Instant::now())
    }
}

impl Repairs {
    /// Notes the stopped runs whose folders are not in a machine's inventory, though they should be.
    pub fn check_folders(&mut self, registry: &Registry, machine: MachineId, inventory: &HashMap<RunId, Presence>) {
        for (id, _, record) in kept_saves(registry) {
            let has_folder = |node| inventory.get(&id).is_some_and(|presence| presence.folders.contains(&node));
            if (0..record.processes()).any(|node| record.machine(node) == Some(machine) && !has_folder(node)) {
                self.emptied.insert(id);
            }
        }
    }
}

/// The runs that have a save and have not started again, each with its record.
fn kept_saves(registry: &Registry) -> impl Iterator<Item = (RunId, &Run, &Record)> {
    registry.runs.iter().filter_map(|(&id, run)| Some((id, run, run.kept.as_deref().filter(|it| it.save().is_some())?)))
}

/// A lone node has no backup, and a program that this release can't run has no nodes.
fn can_be_repaired(run: &Run, record: &Record) -> bool {
    run.ending().is_some() && record.saved_layout().nodes() > 1 && run.spec.package.check_release().is_ok()
}

/// For each part of the save, the machines of its node and of that node's `others`.
fn machines_of_parts(
    record: &Record,
    others: fn(&Record, NodeId) -> &[NodeId],
) -> impl Iterator<Item = BTreeSet<MachineId>> {
    // A process that was added for a reshard that never committed has no part of the save.
    let has_part = |&node: &NodeId| node < record.saved_layout().nodes() || !record.holders(node).is_empty();
    let machines =
        move |node| [&node].into_iter().chain(others(record, node)).flat_map(|&it| record.machine(it)).collect();
    (0..record.processes()).filter(has_part).map(machines)
}

impl Live {
    fn works(&self, registry: &Registry, machine: MachineId) -> bool {
        registry.is_active(machine) && self.session(machine).is_some()
    }

    /// Whether the save has fewer copies on working machines than it could have.
    fn lacks_copies(&self, registry: &Registry, id: RunId, run: &Run, record: &Record) -> bool {
        let wanted = run.copies().min(record.saved_layout().nodes().into()).min(self.repairs.working.len());
        let is_short =
            |machines: BTreeSet<_>| machines.len() < wanted || machines.iter().any(|&it| !self.works(registry, it));
        record.is_short_of_copies()
            || self.repairs.emptied.contains(&id)
            || machines_of_parts(record, Record::backups).any(is_short)
    }

    /// Whether part of the save might be lost if `machine` were switched off.
    fn holds_last_copy(&self, registry: &Registry, record: &Record, machine: MachineId) -> bool {
        machines_of_parts(record, Record::holders).any(|machines| {
            let has_other = machines.iter().any(|&other| other != machine && self.works(registry, other));
            machines.contains(&machine) && (record.is_short_of_copies() || !has_other)
        })
    }

    /// Whether a repair can be expected to move this run's copies.
    fn will_repair(&self, id: RunId, run: &Run, record: &Record) -> bool {
        can_be_repaired(run, record)
            && self.repairs.tries.get(&id).is_none_or(|it| it.failures == 0 && it.until.is_some())
    }

    /// A stopped run whose last copy of some part is on `machine`, which is up, and which no repair will move.
    pub(super) fn stopped_run_that_keeps(&self, registry: &Registry, machine: MachineId) -> Option<RunId> {
        self.session(machine)?;
        let is_stuck = |&(id, run, record): &_| {
            !self.will_repair(id, run, record) && self.holds_last_copy(registry, record, machine)
        };
        kept_saves(registry).find(is_stuck).map(|(id, ..)| id)
    }

    /// Whether a machine that is up has a stopped run's copy that has yet to be moved, or is the last.
    pub(super) fn is_needed_for_saves(&self, registry: &Registry, machine: MachineId) -> bool {
        let is_needed = |(id, run, record)| {
            let has_copy = || machines_of_parts(record, Record::backups).any(|machines| machines.contains(&machine));
            self.will_repair(id, run, record) && has_copy() || self.holds_last_copy(registry, record, machine)
        };
        self.session(machine).is_some() && kept_saves(registry).any(is_needed)
    }
}

impl Leader {
    /// Stops the repairs of runs that have been resumed or removed, and starts those that are due.
    ///
    /// Only the task that starts queued runs may call this, so that no run starts while it is repaired.
    pub(super) fn tend_repairs(self: &Arc<Self>, live: &mut Live, registry: &Registry) {
        let mut busy = 0;
        for (id, active) in live.runs.iter().filter(|(_, active)| active.repairs) {
            busy += 1;
            if registry.runs.get(id).and_then(Run::ending).is_none()
                || live.repairs.tries.get(id).is_some_and(Tries::is_due)
            {
                active.tell(Input::Cancel);
            }
        }
        if !live.is_settled() {
            return;
        }
        let working = live.working(registry).map(|session| (session.id, session.profile.boot)).collect();
        let has_changed = std::mem::replace(&mut live.repairs.working, working) != live.repairs.working;
        let short = kept_saves(registry)
            .filter(|&(id, run, record)| can_be_repaired(run, record) && live.lacks_copies(registry, id, run, record));
        let short: Vec<(RunId, &Record)> = short.map(|(id, _, record)| (id, record)).collect();
        let is_short = |id: &RunId| short.binary_search_by_key(id, |&(id, _)| id).is_ok();
        live.repairs
            .tries
            .retain(|id, _| live.runs.get(id).is_some_and(|it| it.repairs) || !has_changed && is_short(id));
        live.repairs.tries.values_mut().for_each(|tries| tries.is_outdated |= has_changed);
        live.repairs.emptied.retain(|id| registry.runs.get(id).is_some_and(|run| run.kept.is_some()));
        for (id, record) in short {
            let is_due = !live.runs.contains_key(&id) && live.repairs.tries.get(&id).is_none_or(Tries::is_due);
            if is_due && busy < AT_ONCE && live.repairs.working.len() >= COPIES {
                busy += 1;
                log(format_args!("copying the saves of run {id}, which is stopped"));
                live.repairs.tries.entry(id).or_default().wait(TIME_LIMIT);
                let anywhere = live.sessions().map(|session| (session.id, 0)).collect();
                self.launch(live, registry, id, &anywhere, Some(record));
            }
        }
    }

    pub(super) fn repair_ended(&self, id: RunId, outcome: &Outcome) {
        self.with(|live, registry| {
            let tries = live.repairs.tries.entry(id).or_default();
            if *outcome == Outcome::Complete {
                log(format_args!("the saves of run {id} are copied"));
                (tries.failures, tries.until) = (0, None);
                live.repairs.emptied.remove(&id);
            } else {
                let why = if let Outcome::Failed { error, .. } = outcome {
                    error
                } else {
                    "it was resumed or removed, or took too long"
                };
                log(format_args!("gave up copying the saves of run {id}: {why}"));
                tries.wait(RETRY_AFTER);
                tries.failures += 1;
            }
            if live.repairs.tries[&id].is_outdated {
                live.repairs.tries.remove(&id);
            }
            live.close(registry, id);
        });
        self.requeue.notify_one();
    }
}
