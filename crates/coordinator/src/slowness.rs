//! Machines whose processors are so slow that the run is better off without them.
//!
//! ```text
//! the run loses time to a machine -> a checkup there and on two others -> it has lost as much as leaving costs -> it leaves
//! ```
//!
//! Each machine has an account of the time that its kernels have lost while they were very slow. What the run would lose
//! without that machine is taken off, so bursts add up if they are worse than its absence, and a hiccup is forgotten.
//! Kernels that sleep or read look slow too, so a machine is sick only if it also fails a *checkup*, which is a fixed loop.
//! Milder cases get [a smaller share](crate::balance).

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_core::NodeId;
use ledgerline_core::control::{CHECKUP_TIME, Order, Pace, Status};

use crate::balance::{COMPUTES, usual};
use crate::clock::doubled;
use crate::payback::{bearable, uneven_shift};
use crate::run::Run;
use crate::saves::Saves;
use crate::{Ailment, MachineId, Time};

/// Below this part of the usual speed a machine is very slow. Sound machines differ by up to a half.
pub(crate) const VERY_SLOW: f64 = 0.3;
/// A speed is worked out from no less time in kernels than this.
const LEAST_SAMPLE: Duration = Duration::from_millis(20);
/// A machine whose workers have less than this part of the usual load holds nobody up.
const HOLDS_UP: f64 = 0.75;
/// As parts of `Config::patience`: the lost time that gets a machine a checkup, and the least that makes it sick.
const SUSPECT: f64 = 0.05;
const SICK: f64 = 0.2;
/// A machine that has not been very slow for this part of `Config::patience` is not left for now.
const LATELY: f64 = 0.3;
/// However many machines there are, this part of the time is forgiven.
const LEAST_FORGIVEN: f64 = 0.05;
/// Leaving redoes the machine's unsaved work, so the run must first have lost this part of that.
const OF_UNSAVED: f64 = 0.1;
/// A checkup is failed below this part of the slower control's speed. It must be failed twice, or by as much as twice.
const FAILS_BELOW: f64 = 0.4;
/// Unless other machines' kernels are seen to compute, all may be starved, and any can miss its turn. A failure then counts
/// as no worse than this, so it takes three in a row.
const DOUBTFUL_FAILURE: f64 = 0.5;
/// A suspect's loop may share a core with its workers. So controls that have no kernels to run count as this much slower.
const IDLE_CONTROL: f64 = 0.5;
/// Kernels that have a core for less than this part of their time sleep. Even a starved host gives more.
const ASLEEP: f64 = 0.02;
/// A checkup that has no answer in this time shows nothing.
const CHECKUP_LIMIT: Duration = CHECKUP_TIME.saturating_mul(15);
/// The checkups that a machine has passed are forgotten once it has not been suspected for this long.
const PASSES_COUNT_FOR: Duration = Duration::from_secs(60);
/// One checkup takes in a suspect for so many machines, since stand-ins share their cores.
const MACHINES_A_SUSPECT: usize = 8;
/// If more than one machine in this many is slow, that is how the cluster is.
const MACHINES_A_SICK_ONE: usize = 3;

/// A node's counters when its speed was last worked out, and its speed and load up to then.
struct Reading {
    at: Time,
    busy_micros: u64,
    pace: Pace,
    speed: Option<f64>,
    part_given: f64,
    load: f64,
}

#[derive(Default)]
struct Account {
    /// The seconds that the run has lost to the machine.
    lost: f64,
    /// When it last lost any.
    charged_at: Time,
    /// Its last slow speed, as a part of the usual one, and whether that is newer than its last checkup.
    speed: f64,
    has_news: bool,
    /// The product of its speeds in the checkups that it has failed in a row.
    failures: Option<f64>,
    /// How many it has passed. Each doubles the pause before the next.
    passes: u32,
    spared_until: Time,
    /// Whether the run has asked for a save on its account, and whether it can't leave it.
    has_hurried: bool,
    is_needed: bool,
}

impl Account {
    fn has_failed(&self) -> bool {
        self.failures.is_some_and(|product| product < FAILS_BELOW * FAILS_BELOW)
    }

    fn is_still_slow(&self, run: &Run) -> bool {
        run.now() < self.charged_at + run.config.patience.mul_f64(LATELY)
    }
}

struct Checkup {
    round: u64,
    until: Time,
    suspects: Vec<MachineId>,
    /// For each suspect and each control, the node that has been asked, and its answer.
    speeds: BTreeMap<MachineId, (NodeId, Option<f64>)>,
}

#[derive(Default)]
pub(crate) struct Slowness {
    readings: BTreeMap<NodeId, Reading>,
    accounts: BTreeMap<MachineId, Account>,
    /// When the accounts were last brought up to date, and the machines' usual speed and load then. One machine has none.
    settled_at: Time,
    usual: Option<(f64, f64)>,
    checkup: Option<Checkup>,
    checkups: usize,
}

/// How many times as many nodes a machine has as it has cores for. That slowness is the run's own doing.
fn crowding(run: &Run, machine: MachineId) -> f64 {
    let host = &run.hosts[machine];
    (host.nodes.range(..run.layout().nodes()).count() as f64 / host.capacity().max(1) as f64).max(1.0)
}

impl Slowness {
    pub fn note(&mut self, run: &Run, node: NodeId, status: &Status) {
        let (at, busy_micros, pace) = (run.now(), status.counters.busy_micros, status.pace);
        let Some(machine) = run.machine_of(node) else { return };
        let last = self.readings.entry(node).or_insert(Reading {
            at,
            busy_micros,
            pace,
            speed: None,
            part_given: 1.0,
            load: 0.0,
        });
        let sample = pace.since(last.pace);
        if Duration::from_nanos(sample.nanos) < LEAST_SAMPLE {
            return;
        }
        let (crowding, passed) = (crowding(run, machine), (at - last.at).as_secs_f64());
        let busy = busy_micros.saturating_sub(last.busy_micros) as f64 / 1e6;
        let load = (busy / f64::from(run.config.workers) / passed.max(f64::MIN_POSITIVE)).min(1.0);
        *last = Reading {
            at,
            busy_micros,
            pace,
            speed: sample.speed().map(|speed| speed * crowding),
            part_given: sample.part_given() * crowding,
            load,
        };
        let (speed, usual_load) = match self.usual {
            Some((usual, load)) => (last.speed.unwrap_or(0.0) / usual, load),
            None => (sample.part_given() * crowding, 0.0),
        };
        if speed < VERY_SLOW && load >= usual_load * HOLDS_UP {
            let nodes = run.hosts[machine].nodes.range(..run.layout().nodes()).filter(|&&it| !run.is_parked(it));
            let account = self.accounts.entry(machine).or_default();
            account.lost += busy.min(passed) * (1.0 - speed) / nodes.count().max(1) as f64;
            (account.speed, account.has_news, account.charged_at) = (speed, true, at);
        }
    }

    pub fn node_restarted(&mut self, node: NodeId) {
        self.readings.remove(&node);
        self.checkup.take_if(|checkup| checkup.speeds.values().any(|&(asked, _)| asked == node));
    }

    pub fn checked(&mut self, run: &Run, node: NodeId, round: u64, pace: Pace) {
        let (Some(checkup), Some(machine)) = (&mut self.checkup, run.machine_of(node)) else { return };
        if let Some((_, speed)) = checkup.speeds.get_mut(&machine).filter(|_| checkup.round == round) {
            *speed = Some(pace.speed().unwrap_or(0.0) * crowding(run, machine));
        }
    }

    /// Whether the run may be about to leave a machine, so that new shares had better wait.
    pub fn is_deciding(&self, run: &Run) -> bool {
        let is_open = |(&machine, account): (&MachineId, &Account)| {
            let may_leave = !account.is_needed && !run.hosts[machine].nodes.is_empty();
            account.failures.is_some() && account.is_still_slow(run) && may_leave
        };
        let is_new = |machine| self.accounts.get(machine).is_some_and(|account| account.passes == 0);
        self.checkup.iter().flat_map(|checkup| &checkup.suspects).any(is_new) || self.accounts.iter().any(is_open)
    }

    pub fn poll(&mut self, run: &mut Run, saves: &mut Saves) {
        if !run.config.may_rebalance() || run.is_rearranging() || run.all_computed() {
            return;
        }
        if run.now() >= self.settled_at + run.config.patience / 20 {
            self.settle(run);
        }
        let is_over = |checkup: &mut Checkup| {
            checkup.speeds.values().all(|(_, speed)| speed.is_some()) || run.clock.due(checkup.until)
        };
        if let Some(checkup) = self.checkup.take_if(is_over) {
            self.judge(run, &checkup);
        }
        if self.checkup.is_none() && run.nodes.all_running() {
            self.checkup = self.begin_checkup(run);
        }
        for (&machine, account) in self.accounts.iter_mut().filter(|(_, it)| it.has_failed()) {
            act(run, saves, machine, account);
        }
    }

    /// Works out what is usual, and forgives what the run would have lost without each machine.
    fn settle(&mut self, run: &Run) {
        let mut machines = BTreeMap::new();
        for (&node, reading) in &self.readings {
            if let Some(known) = run.machine_of(node).zip(reading.speed).filter(|_| !run.is_parked(node)) {
                machines.insert(known.0, (known.1, reading.load));
            }
        }
        let usual_of = |part: fn(&(f64, f64)) -> f64| usual(machines.values().map(|it| Some(part(it))));
        self.usual = (machines.len() > 1).then(|| (usual_of(|it| it.0), usual_of(|it| it.1)));
        let passed = (run.now() - std::mem::replace(&mut self.settled_at, run.now())).as_secs_f64();
        // A run of one node has other machines to go to.
        let forgiven = passed * (1.0 / run.hosts.with_cores().count().max(2) as f64).max(LEAST_FORGIVEN);
        for account in self.accounts.values_mut() {
            account.lost -= forgiven;
            if account.lost <= 0.0 {
                *account = Account { passes: account.passes, spared_until: account.spared_until, ..Account::default() };
            }
        }
        let is_remembered = |it: &Account| it.passes > 0 && run.now() < it.spared_until + PASSES_COUNT_FOR;
        self.accounts.retain(|_, account| account.lost > 0.0 || is_remembered(account));
    }

    fn begin_checkup(&mut self, run: &mut Run) -> Option<Checkup> {
        let suspect_from = run.config.patience.as_secs_f64() * SUSPECT;
        let node_on = |machine: MachineId| run.hosts[machine].nodes.first().copied();
        let is_due = |(machine, it): &(&MachineId, &Account)| {
            let is_suspect = it.lost >= suspect_from && it.has_news && !it.has_failed();
            is_suspect && run.now() >= it.spared_until && node_on(**machine).is_some()
        };
        let mut due = Vec::from_iter(self.accounts.iter().filter(is_due));
        if due.is_empty() {
            return None;
        }
        due.sort_by(|a, b| a.1.passes.cmp(&b.1.passes).then(b.1.lost.total_cmp(&a.1.lost)));
        let machines = Vec::from_iter(run.hosts.with_cores().filter(|(_, host)| !host.nodes.is_empty()));
        let suspects = Vec::from_iter(due.iter().take(machines.len().div_ceil(MACHINES_A_SUSPECT)).map(|it| *it.0));
        let is_sound = |id: &MachineId| {
            let is_slow = self.accounts.get(id).is_some_and(|it| it.lost >= suspect_from && it.passes == 0);
            !suspects.contains(id) && !is_slow && run.hosts[*id].ailment.is_none()
        };
        let mut controls = Vec::from_iter(machines.iter().map(|&(id, _)| id).filter(is_sound));
        // They take turns, since one may be slow too.
        let turn = (2 * self.checkups).checked_rem(controls.len())?;
        controls.rotate_left(turn);
        let asked = suspects.iter().chain(controls.iter().take(2));
        let speeds = BTreeMap::from_iter(asked.filter_map(|&machine| Some((machine, (node_on(machine)?, None)))));
        let (round, until) = (run.draw(), run.now() + CHECKUP_LIMIT);
        speeds.values().for_each(|&(node, _)| run.order(node, Order::CheckUp(round)));
        run.clock.wake_at(until);
        self.checkups += 1;
        Some(Checkup { round, until, suspects, speeds })
    }

    fn judge(&mut self, run: &Run, Checkup { suspects, speeds, .. }: &Checkup) {
        let controls = speeds.iter().filter(|(machine, _)| !suspects.contains(machine));
        let handicap = if self.usual.is_some() { 1.0 } else { IDLE_CONTROL };
        let slower = controls.filter_map(|(_, &(_, speed))| Some(speed? * handicap)).min_by(f64::total_cmp);
        let is_sound = |node: NodeId| run.machine_of(node).is_some_and(|machine| !suspects.contains(&machine));
        let given = usual(self.readings.iter().map(|(&node, it)| is_sound(node).then_some(it.part_given)));
        let worst = if given < COMPUTES || self.usual.is_none() { DOUBTFUL_FAILURE } else { 0.0 };
        for machine in suspects {
            let account = self.accounts.entry(*machine).or_default();
            let speed = speeds[machine].1.zip(slower).map(|(own, usual)| own / usual);
            let failure = speed.filter(|&it| it < FAILS_BELOW).map(|it| it.max(worst));
            account.failures = failure.map(|it| it * account.failures.unwrap_or(1.0));
            if account.failures.is_none() {
                // The speeds of kernels that only sleep are mostly noise, and each checkup takes a core.
                let pause = run.config.patience / if given < ASLEEP { 5 } else { 20 };
                account.spared_until = run.now() + doubled(pause, account.passes);
                // A burst may have ended just before the checkup, so the account stands. But it must not grow for ever.
                account.lost = account.lost.min(run.config.patience.as_secs_f64() * SICK);
                (account.passes, account.has_news) = (account.passes + 1, false);
            }
        }
    }
}

/// The machine has failed its checkups. It is sick once the run has lost enough, and is left once that is enough beside the
/// work that the run would redo.
fn act(run: &mut Run, saves: &mut Saves, machine: MachineId, account: &mut Account) {
    let host = &run.hosts[machine];
    if host.evacuating || host.nodes.is_empty() || !account.is_still_slow(run) {
        return;
    }
    let unsaved = if run.has_begun() { saves.unsaved_for(run.now()).as_secs_f64() } else { 0.0 };
    let cost = (unsaved - account.lost).max(0.0) + uneven_shift(saves.seconds());
    let sick_from = bearable(run, cost).max(run.config.patience.as_secs_f64() * SICK);
    if account.lost < sick_from {
        return;
    }
    let others = run.hosts.sick().filter(|&(other, ailment)| other != machine && ailment == Ailment::Processor);
    if others.count() >= (run.hosts.with_cores().count() / MACHINES_A_SICK_ONE).max(1) {
        return account.is_needed = true;
    }
    let evidence = format!("it computes at {:.0}% of the usual speed", account.speed * 100.0);
    run.find_sick(machine, Ailment::Processor, &evidence);
    let ran_for = run.record.ran_for.unwrap_or_default();
    let left = run.expected_length().saturating_sub(ran_for).as_secs_f64();
    // Even this machine may be done with the rest sooner than another would be with the unsaved work.
    let part = if left < unsaved * account.speed { 1.0 } else { OF_UNSAVED };
    account.is_needed = !run.hosts[machine].is_shunned;
    if account.lost >= sick_from.max(unsaved * part) {
        account.lost = sick_from.max(unsaved * part);
        run.leave_sick(machine, Ailment::Processor, &evidence);
    } else if !std::mem::replace(&mut account.has_hurried, true) && unsaved > run.config.patience.as_secs_f64() * 4.0 {
        saves.hurry();
    }
}
