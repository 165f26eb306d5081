//! The machines' speeds and loads, from their nodes' counters.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_core::control::{Order, Pace, Status};
use ledgerline_core::{NodeId, Position};

use super::dues::is_work;
use crate::run::Run;
use crate::{MachineId, Time};

/// Speeds and loads are looked at this many times in `Config::patience`.
const WINDOWS: u32 = 10;
/// Kernels compute if they have a core for this part of their time. Otherwise they wait, or all machines are starved, and
/// speeds say less.
pub(crate) const COMPUTES: f64 = 0.75;
/// A window of other kernels lasts until this many have ended for each worker.
const TASKS_A_WINDOW: u64 = 4;
/// From this load on, a parked node takes cores from its host's own.
const GUEST_AT_WORK: f64 = 0.1;
/// A machine that has no work gets this many checkups in `Config::patience`, which show its speed in place of kernels.
const CHECKUPS: u32 = 5;

/// A node's counters at one time.
#[derive(Clone, Copy)]
struct Sample {
    at: Time,
    tasks: u64,
    busy_micros: u64,
    pace: Pace,
    prefix: Position,
}

/// All nodes' counters at the start of a stretch of time.
#[derive(Clone)]
pub(super) struct Start {
    pub at: Time,
    samples: Arc<BTreeMap<NodeId, Sample>>,
}

/// One machine over a stretch of time.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub nodes: f64,
    /// The mean share of those nodes, as a part of the usual one.
    pub share: f64,
    /// The part of the time that its workers were in kernels.
    pub load: f64,
    /// How many of the list's positions its nodes got through in a second.
    pub headway: f64,
    pub pace: Pace,
    /// See `Config::deals_its_work`.
    pub is_dealt_work: bool,
    /// The time that its statuses cover, if they tell its pace. Otherwise that is the last one known.
    pub news: Option<Duration>,
}

impl Usage {
    /// The part of their time in which its kernels had a core.
    pub fn given(&self) -> Option<f64> {
        (self.pace.nanos > 0).then(|| self.pace.part_given())
    }
}

pub(super) type Machines = BTreeMap<MachineId, Usage>;

#[derive(Default)]
pub(super) struct Meter {
    latest: BTreeMap<NodeId, Sample>,
    window: Option<Start>,
    looked_at: Time,
    last: Machines,
    /// The round and the time of the last checkups, and the sum of each node's.
    checkup: (u64, Time),
    checked: BTreeMap<NodeId, Pace>,
}

impl Meter {
    pub fn note(&mut self, node: NodeId, status: &Status, at: Time) {
        let Status { counters, mut pace, prefix, .. } = *status;
        pace += self.checked.get(&node).copied().unwrap_or_default();
        let (tasks, busy_micros) = (counters.tasks_executed, counters.busy_micros);
        self.latest.insert(node, Sample { at, tasks, busy_micros, pace, prefix });
    }

    pub fn checked(&mut self, node: NodeId, round: u64, pace: Pace, at: Time) {
        if let Some(sample) = self.latest.get_mut(&node).filter(|_| round == self.checkup.0) {
            *self.checked.entry(node).or_default() += pace;
            sample.pace += pace;
            sample.at = at;
        }
    }

    /// Orders a checkup on each machine that has no work, if those are due.
    pub fn check_on_the_idle(&mut self, run: &mut Run) {
        let idle = self.last.iter().filter(|(_, usage)| !is_work(usage.share));
        if run.now() < self.checkup.1 + run.config.patience / CHECKUPS || idle.clone().next().is_none() {
            return;
        }
        self.checkup = (run.draw(), run.now());
        for (&machine, _) in idle {
            if let Some(&node) = run.hosts[machine].nodes.iter().find(|&&it| run.is_in_layout(it) && !run.is_parked(it))
            {
                run.order(node, Order::CheckUp(self.checkup.0));
            }
        }
    }

    /// Its counters begin again.
    pub fn forget(&mut self, node: NodeId) {
        self.latest.remove(&node);
        self.checked.remove(&node);
    }

    /// Gives up the present window.
    pub fn interrupt(&mut self) {
        self.window = None;
    }

    /// If a window is over, returns it, with the start of the next.
    pub fn end_window(&mut self, run: &Run) -> Option<(Machines, Start)> {
        // Statuses keep coming while kernels run, so no timer is needed.
        if run.now() < self.looked_at + run.config.patience / WINDOWS {
            return None;
        }
        self.looked_at = run.now();
        let Some(start) = &self.window else {
            // Until the last node has come to the last shift, the loads are those of other shares.
            let shifted_at = run.layout().shifts().next_back().unwrap_or(0);
            let have_passed = (0..run.layout().nodes()).all(|node| run.nodes[node].status.prefix >= shifted_at);
            self.window = have_passed.then(|| self.start(run));
            return None;
        };
        let machines = self.since(run, start);
        if !(computes(&machines) && machines.values().any(|it| it.news.is_some()) || self.has_enough_tasks(run, start))
        {
            return None;
        }
        self.last.clone_from(&machines);
        Some((machines, self.window.insert(self.start(run)).clone()))
    }

    fn start(&self, run: &Run) -> Start {
        Start { at: run.now(), samples: Arc::new(self.latest.clone()) }
    }

    fn has_enough_tasks(&self, run: &Run, Start { samples, .. }: &Start) -> bool {
        let ended = |(node, now): (_, &Sample)| samples.get(node).map_or(0, |old| now.tasks.saturating_sub(old.tasks));
        let enough = TASKS_A_WINDOW * u64::from(run.config.workers) * u64::from(run.layout().nodes());
        // A node's first sample begins its share of a window, so an empty window must end too.
        samples.len() < self.latest.len() || self.latest.iter().map(ended).sum::<u64>() >= enough
    }

    /// The machines on which a parked node still runs what was listed for it. That slowness is the run's own doing.
    fn with_busy_guests(&self, run: &Run, start: &Start) -> BTreeSet<MachineId> {
        let is_busy = |(old, new): (&Sample, &Sample)| {
            let capacity = new.at.saturating_sub(old.at).as_micros() as f64 * f64::from(run.config.workers);
            new.busy_micros.saturating_sub(old.busy_micros) as f64 > GUEST_AT_WORK * capacity
        };
        let parked = (0..run.layout().nodes()).filter(|&node| run.is_parked(node));
        let busy = parked.filter(|node| start.samples.get(node).zip(self.latest.get(node)).is_some_and(is_busy));
        busy.filter_map(|node| run.machine_of(node)).collect()
    }

    /// A slow machine's statuses are slow too, and the agents of a large cluster hold them back. So a node that has not been
    /// heard is taken to go on as before, unless it has said that it is idle.
    pub fn since(&self, run: &Run, start: &Start) -> Machines {
        let (mut machines, shared) = (Machines::new(), self.with_busy_guests(run, start));
        for node in (0..run.layout().nodes()).filter(|&node| !run.is_parked(node)) {
            let Some(machine) = run.machine_of(node) else { continue };
            let usage = machines.entry(machine).or_default();
            usage.nodes += 1.0;
            usage.share += run.layout().share(node);
            let heard = start.samples.get(&node).zip(self.latest.get(&node)).filter(|(old, new)| new.at > old.at);
            if let Some((old, new)) = heard.filter(|_| !shared.contains(&machine)) {
                let (span, pace) = (new.at - old.at, new.pace.since(old.pace));
                let capacity = span.as_secs_f64() * 1e6 * f64::from(run.config.workers);
                usage.load += new.busy_micros.saturating_sub(old.busy_micros) as f64 / capacity;
                usage.headway += new.prefix.saturating_sub(old.prefix) as f64 / span.as_secs_f64();
                usage.pace += pace;
                // It may have been idle for long before its last sample.
                let covered = span.min(run.now() - start.at + run.config.patience / 2);
                usage.news = usage.news.max((pace.nanos > 0).then_some(covered));
            } else if let Some(last) = self.last.get(&machine).filter(|_| !run.nodes[node].status.idle) {
                usage.load += last.load;
                usage.headway += last.headway;
            }
        }
        let usual_share = usual(machines.values().map(|usage| Some(usage.share / usage.nodes)));
        for (machine, usage) in &mut machines {
            usage.share /= usage.nodes * usual_share;
            usage.load /= usage.nodes;
            usage.is_dealt_work = run.config.deals_its_work;
            usage.headway /= usage.nodes;
            if usage.news.is_none() {
                usage.pace = self.last.get(machine).map(|last| last.pace).unwrap_or_default();
                // Each checkup stands until the next.
                usage.news = (!is_work(usage.share)).then(|| run.now() - start.at);
            }
        }
        machines
    }
}

/// Whether the usual machine's kernels have a core for most of their time.
pub(super) fn computes(machines: &Machines) -> bool {
    usual(machines.values().map(Usage::given)) >= COMPUTES
}

/// The upper median, which among two machines is the better one.
pub(crate) fn usual(values: impl Iterator<Item = Option<f64>>) -> f64 {
    let mut values: Vec<f64> = values.flatten().collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(1.0)
}
