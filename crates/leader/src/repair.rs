//! Keeping the copies of the saves of runs that are not under way: failed, cancelled, or resumed and still queued.
//!
//! When a machine that holds one is lost, drained or restarted, and once a day, the run gets a coordinator whose nodes
//! only check the save and copy it. The run stays as it is for clients, and takes no room from the queue.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_coordinator::{MachineId, Outcome, Record};
use ledgerline_core::{NodeId, SaveId};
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
/// How often a save that looks whole is read through, so that a copy that has rotted is mended while another exists.
const CHECK_EVERY: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub struct Repairs {
    /// The machines that take work, each with its agent's boot. After a change, every repair is worth a new try.
    working: BTreeSet<(MachineId, u64)>,
    /// When each kept save was last checked, or first seen by this leader.
    checked: HashMap<RunId, Instant>,
    /// For a run's save, the machines whose copies don't count until a repair has checked them.
    unchecked: HashMap<RunId, (SaveId, HashSet<MachineId>)>,
    tries: HashMap<RunId, Tries>,
}

/// The repairs of a run since the machines last changed.
#[derive(Default)]
struct Tries {
    failures: u32,
    /// Whether the machines have changed during the repair under way, perhaps too late for it.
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
    /// Takes in a machine's inventory. Its copy of a save is in doubt if the folder is not there, or if its agent
    /// `has_restarted`: the disk may then be an old one.
    pub fn check_folders(
        &mut self,
        registry: &Registry,
        machine: MachineId,
        has_restarted: bool,
        inventory: &HashMap<RunId, Presence>,
    ) {
        // A run that is under way mends its own save, but it may be stopped first.
        for (&id, record) in registry.runs.iter().filter_map(|(id, run)| Some((id, run.record()?))) {
            let has_folder = |node| inventory.get(&id).is_some_and(|presence| presence.folders.contains(&node));
            let is_in_doubt = |node| record.machine(node) == Some(machine) && (has_restarted || !has_folder(node));
            let Some(save) = record.save().filter(|_| (0..record.processes()).any(is_in_doubt)) else { continue };
            let earlier = self.unchecked.remove(&id).filter(|(earlier, _)| *earlier == save);
            let machines = earlier.into_iter().flat_map(|(_, machines)| machines).chain([machine]);
            self.unchecked.insert(id, (save, machines.collect()));
            self.tries.entry(id).and_modify(|tries| tries.is_outdated = true);
        }
    }

    fn is_unchecked(&self, id: RunId, record: &Record, machine: MachineId) -> bool {
        self.unchecked
            .get(&id)
            .is_some_and(|(save, machines)| record.save() == Some(*save) && machines.contains(&machine))
    }
}

/// The runs that have a save and have not started again, each with its record.
fn kept_saves(registry: &Registry) -> impl Iterator<Item = (RunId, &Run, &Record)> {
    registry.runs.iter().filter_map(|(&id, run)| Some((id, run, run.kept.as_deref().filter(|it| it.save().is_some())?)))
}

/// A save that this release can't go on from needs no copies.
fn is_of_use(run: &Run) -> bool {
    run.spec.package.check_release().is_ok()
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

    /// How many parts of a run's kept save have fewer sound copies on working machines than they could have.
    pub(super) fn kept_parts_short(&self, registry: &Registry, id: RunId, run: &Run) -> u32 {
        let Some(record) = run.kept.as_deref().filter(|record| record.save().is_some() && is_of_use(run)) else {
            return 0;
        };
        let wanted = self.attainable(registry, run.copies());
        let is_sound = |&machine: &_| self.works(registry, machine) && !self.repairs.is_unchecked(id, record, machine);
        let is_short = |machines: &BTreeSet<_>| {
            record.is_short_of_copies() || machines.len() < wanted || !machines.iter().all(is_sound)
        };
        machines_of_parts(record, Record::backups).filter(is_short).count() as u32
    }

    /// Whether part of the save might be lost if `machine` were switched off.
    fn holds_last_copy(&self, registry: &Registry, record: &Record, machine: MachineId) -> bool {
        machines_of_parts(record, Record::holders).any(|machines| {
            let has_other = machines.iter().any(|&other| other != machine && self.works(registry, other));
            machines.contains(&machine) && (record.is_short_of_copies() || !has_other)
        })
    }

    /// Whether a repair can be expected to move this run's copies.
    fn will_repair(&self, id: RunId, run: &Run) -> bool {
        is_of_use(run) && self.repairs.tries.get(&id).is_none_or(|it| it.is_outdated || it.failures == 0)
    }

    /// A stopped run whose last copy of some part is on `machine`, which is up, and which no repair will move.
    pub(super) fn stopped_run_that_keeps(&self, registry: &Registry, machine: MachineId) -> Option<RunId> {
        self.session(machine)?;
        let is_stuck =
            |&(id, run, record): &_| !self.will_repair(id, run) && self.holds_last_copy(registry, record, machine);
        kept_saves(registry).find(is_stuck).map(|(id, ..)| id)
    }

    /// Whether a machine that is up has a stopped run's copy that has yet to be moved, or is the last.
    pub(super) fn is_needed_for_saves(&self, registry: &Registry, machine: MachineId) -> bool {
        let is_needed = |(id, run, record)| {
            let has_copy = || machines_of_parts(record, Record::backups).any(|machines| machines.contains(&machine));
            self.will_repair(id, run) && has_copy() || self.holds_last_copy(registry, record, machine)
        };
        self.session(machine).is_some() && kept_saves(registry).any(is_needed)
    }
}

impl Leader {
    /// Stops the repairs of runs that have been removed, and starts those that are due.
    ///
    /// Only the task that starts queued runs may call this, so that no run starts while it is repaired.
    pub(super) fn tend_repairs(self: &Arc<Self>, live: &mut Live, registry: &Registry) {
        let mut busy = 0;
        for (id, active) in live.runs.iter().filter(|(_, active)| active.repairs) {
            busy += 1;
            if !registry.runs.contains_key(id) || live.repairs.tries.get(id).is_some_and(Tries::is_due) {
                active.tell(Input::Cancel);
            }
        }
        if !live.is_settled() {
            return;
        }
        let working = live.working(registry).map(|session| (session.id, session.profile.boot)).collect();
        let Live { repairs, runs, .. } = &mut *live;
        let has_changed = std::mem::replace(&mut repairs.working, working) != repairs.working;
        repairs
            .unchecked
            .retain(|id, (save, _)| registry.runs.get(id).and_then(|run| run.record()?.save()) == Some(*save));
        let checked = |id| repairs.checked.get(&id).copied().unwrap_or_else(Instant::now);
        repairs.checked = kept_saves(registry).map(|(id, ..)| (id, checked(id))).collect();
        repairs.tries.retain(|id, tries| {
            tries.is_outdated |= has_changed;
            let is_recent = |checked: &Instant| checked.elapsed() < CHECK_EVERY;
            runs.get(id).is_some_and(|it| it.repairs)
                || !tries.is_outdated && repairs.checked.get(id).is_some_and(is_recent)
        });
        let need = |(id, run, record)| {
            let is_short = live.kept_parts_short(registry, id, run) > 0;
            let is_stale = is_of_use(run) && live.repairs.checked[&id].elapsed() >= CHECK_EVERY;
            let is_due = !live.runs.contains_key(&id) && live.repairs.tries.get(&id).is_none_or(Tries::is_due);
            // A check that is only a matter of time goes one at a time, and leaves the other turns to repairs.
            (is_due && (is_short || is_stale)).then_some((id, record, if is_short { AT_ONCE } else { 1 }))
        };
        for (id, record, most) in Vec::from_iter(kept_saves(registry).filter_map(need)) {
            if busy < most && live.repairs.working.len() >= COPIES {
                busy += 1;
                log(format_args!("copying the saves of run {id}, which is not under way"));
                live.repairs.tries.entry(id).or_default().wait(TIME_LIMIT);
                live.repairs.checked.insert(id, Instant::now());
                let anywhere = live.sessions().map(|session| (session.id, 0)).collect();
                self.launch(live, registry, id, &anywhere, Some(record));
            }
        }
    }

    /// Ends the repair of a run that is about to start, whose own coordinator takes the copying over.
    pub(super) async fn stop_repair(&self, id: RunId) {
        let mut changes = self.endings.subscribe();
        while self.with(|live, _| live.runs.get(&id).map(|active| active.tell(Input::Cancel)).is_some()) {
            let _ = changes.changed().await;
        }
        self.live.lock().repairs.tries.remove(&id);
    }

    pub(super) fn repair_ended(&self, id: RunId, outcome: &Outcome) {
        self.with(|live, registry| {
            let tries = live.repairs.tries.entry(id).or_default();
            if *outcome == Outcome::Complete {
                log(format_args!("the saves of run {id} are copied"));
                (tries.failures, tries.until) = (0, None);
                if !tries.is_outdated {
                    live.repairs.unchecked.remove(&id);
                }
            } else {
                let why = if let Outcome::Failed { error, .. } = outcome {
                    error
                } else {
                    "it starts again or was removed, or this took too long"
                };
                log(format_args!("gave up copying the saves of run {id}: {why}"));
                tries.wait(RETRY_AFTER);
                tries.failures += 1;
            }
            live.close(registry, id);
        });
        self.endings.send_replace(());
        self.requeue.notify_one();
    }
}
