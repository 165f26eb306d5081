//! Keeping the copies of the saves of runs that are not under way: failed, cancelled, or resumed and still queued.
//!
//! When a machine that holds one is lost, drained or restarted, under each new leader, and once a day, the run gets a
//! coordinator whose nodes only check the save and copy it. The run stays as it is for clients, and takes no room from
//! the queue.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_coordinator::{MachineId, Outcome, Record, State};
use ledgerline_core::stamp::scramble;
use ledgerline_registry::{Registry, Run};
use tokio::time::Instant;

use super::files::{COPIES, attainable};
use super::proof::{is_of_use, machines_of_parts};
use super::runner::Input;
use super::zones::ANY_ROOM;
use super::{Leader, Live};
use crate::log;

/// How many runs are repaired at once. Their nodes come on top of those that the queue has placed.
const AT_ONCE: usize = 4;
/// How many more may wait for missing tiles. They do no work, and must hold up no repair that could.
const MOST_STALLED: usize = 16;
/// The pause after a failed repair, and how long a repair may take. Both double with each failure.
const RETRY_AFTER: Duration = Duration::from_secs(10);
const TIME_LIMIT: Duration = Duration::from_secs(900);
const MOST_DOUBLINGS: u32 = 8;
/// How often a save that looks whole is read through, so that a copy that has rotted is mended while another exists.
const CHECK_EVERY: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub struct Repairs {
    /// The machines that are up, each with its agent's boot and whether it takes work. After a change, every repair is
    /// worth a new try.
    machines: BTreeSet<(MachineId, u64, bool)>,
    /// When each kept save was last checked, or first seen by this leader.
    checked: HashMap<RunId, Instant>,
    tries: HashMap<RunId, Tries>,
}

/// The repairs of a run since the machines last changed.
#[derive(Default)]
struct Tries {
    failures: u32,
    /// Whether the machines have changed during the repair under way, perhaps too late for it.
    is_outdated: bool,
    /// When the repair under way is given up, or else when the next may begin.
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

/// The runs that have a save and have not started again, each with its record.
fn kept_saves(registry: &Registry) -> impl Iterator<Item = (RunId, &Run, &Record)> {
    registry.runs.iter().filter_map(|(&id, run)| Some((id, run, run.kept.as_deref().filter(|it| it.save().is_some())?)))
}

/// Why a save is due for a repair, the best reason first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    /// A machine with one of its copies is lost or drained.
    Copy,
    /// Its machines all work, but this leader has no proof of their copies.
    Proof,
    /// Its last repair failed, or no machine that is up is known to have some part.
    Doubtful,
    /// It has not been read for a day.
    Check,
}

impl Need {
    /// With this many repairs at work, it has to wait. The lesser needs leave turns to the others.
    fn waits_from(self) -> usize {
        match self {
            Self::Copy => AT_ONCE,
            Self::Proof => AT_ONCE - 1,
            Self::Doubtful => AT_ONCE / 2,
            Self::Check => 1,
        }
    }
}

impl Live {
    fn has_failed_repair(&self, id: RunId) -> bool {
        self.repairs.tries.get(&id).is_some_and(|it| !it.is_outdated && it.failures > 0)
    }

    /// A stopped run whose last copy of some part may be on `machine`, which is up, and which no repair will move.
    pub(super) fn stopped_run_that_keeps(&self, registry: &Registry, machine: MachineId) -> Option<RunId> {
        self.session(machine)?;
        let is_stuck = |&(id, run, record): &(_, _, &Record)| {
            let may_be_here = record.is_short_of_copies() && self.may_have_folder(id, record, machine);
            (!is_of_use(run) || self.has_failed_repair(id))
                && (may_be_here || self.holds_last_copy(registry, record, machine))
        };
        kept_saves(registry).find(is_stuck).map(|(id, ..)| id)
    }

    /// One working machine is worth a repair only if it can take a part from machines that are all on notice.
    fn is_worth_repair(&self, registry: &Registry, record: &Record) -> bool {
        let is_going = |machines: BTreeSet<MachineId>| {
            let is_on_notice = |&it| self.session(it).is_some_and(|session| session.is_on_notice());
            machines.iter().any(is_on_notice) && self.places(registry, machines).is_empty()
        };
        match self.working(registry).take(COPIES).count() {
            0 => false,
            COPIES => true,
            _ => machines_of_parts(record, Record::holders).any(is_going),
        }
    }

    /// Whether a repair of the run is due that may need a folder on `machine`, which is on notice.
    pub(super) fn has_save_to_hand_on(&self, registry: &Registry, id: RunId, run: &Run, machine: MachineId) -> bool {
        if self.unrecorded.holders(id, run).any(|it| it == machine) {
            // Only a run that can start finds those.
            return run.ending().is_none() && self.working(registry).any(|it| it.profile.size.cores > 0);
        }
        run.kept.as_deref().filter(|record| record.save().is_some()).is_some_and(|record| {
            self.may_have_folder(id, record, machine)
                && !self.has_failed_repair(id)
                && !self.runs.get(&id).is_some_and(|repair| repair.view.handed_on.contains(&machine))
                && self.parts_short(registry, id, run) > 0
                && self.is_worth_repair(registry, record)
        })
    }

    fn need(&self, registry: &Registry, id: RunId, run: &Run, record: &Record) -> Option<Need> {
        if self.runs.contains_key(&id) || !self.repairs.tries.get(&id).is_none_or(Tries::is_due) || !is_of_use(run) {
            return None;
        } else if self.parts_short(registry, id, run) == 0 {
            return (self.repairs.checked[&id].elapsed() >= CHECK_EVERY).then_some(Need::Check);
        }
        let is_in_reach = |machines: BTreeSet<_>| machines.into_iter().any(|it| self.session(it).is_some());
        let (zones, copies) = (self.zones(registry), attainable(registry, run.copies()));
        let is_placed = |machines| zones.are_enough(copies, ANY_ROOM, &self.places(registry, machines));
        Some(if self.has_failed_repair(id) || !machines_of_parts(record, Record::holders).all(is_in_reach) {
            Need::Doubtful
        } else if !record.is_short_of_copies() && machines_of_parts(record, Record::backups).all(is_placed) {
            Need::Proof
        } else {
            Need::Copy
        })
    }
}

impl Leader {
    /// Stops the repairs of runs that have been removed, and starts those that are due.
    ///
    /// Only the task that starts queued runs may call this, so that no run starts while it is repaired.
    pub(super) fn tend_repairs(self: &Arc<Self>, live: &mut Live, registry: &Registry) {
        let (mut busy, mut stalled) = (0, 0);
        for (id, active) in live.runs.iter().filter(|(_, active)| active.repairs) {
            *(if active.view.state == State::Stalled { &mut stalled } else { &mut busy }) += 1;
            if !registry.runs.contains_key(id) || live.repairs.tries.get(id).is_some_and(Tries::is_due) {
                active.tell(Input::Cancel);
            }
        }
        if !live.is_settled() {
            return;
        }
        let machines = live.sessions().map(|it| (it.id, it.profile.boot, live.works(registry, it.id))).collect();
        let Live { repairs, runs, proofs, .. } = &mut *live;
        let has_changed = std::mem::replace(&mut repairs.machines, machines) != repairs.machines;
        proofs.retain(|id, _| registry.runs.get(id).is_some_and(|run| run.is_under_way() || run.kept.is_some()));
        let checked = |id| repairs.checked.get(&id).copied().unwrap_or_else(Instant::now);
        repairs.checked = kept_saves(registry).map(|(id, ..)| (id, checked(id))).collect();
        repairs.tries.retain(|id, tries| {
            tries.is_outdated |= has_changed;
            runs.get(id).is_some_and(|it| it.repairs) || !tries.is_outdated && repairs.checked.contains_key(id)
        });
        let need = |(id, run, record)| Some((live.need(registry, id, run, record)?, id, record));
        let mut due = Vec::from_iter(kept_saves(registry).filter_map(need));
        // Each leader takes another order, so that leaders who don't last still come round to every save.
        due.sort_by_cached_key(|&(need, id, _)| (need, scramble(scramble(self.fencing_token) ^ id)));
        due.retain(|&(.., record)| live.is_worth_repair(registry, record));
        for (need, id, record) in due {
            let most_stalled = if need < Need::Doubtful { MOST_STALLED } else { MOST_STALLED / 2 };
            if busy < need.waits_from() && stalled < most_stalled {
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
            let is_whole = registry.runs.get(&id).is_none_or(|run| live.parts_short(registry, id, run) == 0);
            if *outcome == Outcome::Complete && is_whole {
                log(format_args!("the saves of run {id} are copied"));
                live.repairs.tries.remove(&id);
            } else {
                let why = match outcome {
                    Outcome::Failed { error, .. } => error,
                    Outcome::Complete => "they are still short of a copy",
                    Outcome::Cancelled => "it starts again or was removed, or this took too long",
                };
                let tries = live.repairs.tries.entry(id).or_default();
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
