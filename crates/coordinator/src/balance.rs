//! Giving slow machines less work.
//!
//! A machine's share changes only if two measures agree. Its *speed* shows that it is slow whatever the program does,
//! and its *load* shows that the run waits for it. Load alone would chase a program's own passing imbalance, and speed
//! alone would act where nothing is to be gained. New shares must also [pay](crate::payback) for their change.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_core::NodeId;
use ledgerline_core::control::RunLayout;
use ledgerline_core::control::{Pace, Status};

use crate::clock::doubled;
use crate::payback::{Outlook, Way};
use crate::run::Run;
use crate::saves::Saves;
use crate::text::some_of;
use crate::{MachineId, Time};

/// Speeds and loads are looked at this many times in `Config::patience`. An imbalance is believed once it has shown for
/// that long.
const WINDOWS: u32 = 10;
/// Sooner will do for a shift, if the kernels compute: once it has shown in this many windows, and has cost the run this
/// part of `Config::patience`.
const FEWEST_WINDOWS: u32 = 3;
const COSTLY: f64 = 0.1;
/// Kernels compute if they have a core for this part of their time. Otherwise they wait, or all machines are starved, and
/// speeds say less.
const COMPUTES: f64 = 0.75;
/// A window of other kernels lasts until this many have ended for each worker.
const TASKS_A_WINDOW: u64 = 4;
/// A reshard can't be taken back cheaply, so the imbalance must have shown for this many times as long as it has not.
const STEADY: u32 = 4;
/// Among many machines some fast one is the busiest in any window, and another in the next. So one in this many is left out.
const MACHINES_A_PEAK: usize = 10;
/// After this many times the evidence that a change needs, with none made, it needs half as much.
const CALM: u32 = 12;
/// New shares must promise to save this part of the run's time.
const LEAST_GAIN: f64 = 0.06;
/// The loads promise about twice what new shares then gain.
const BELIEVED: f64 = 0.5;
/// A machine below this part of the usual share gets `SLACK` of its due. Too little work there costs the run next to
/// nothing, and too much holds everyone up.
const SLOW: f64 = 0.75;
const SLACK: f64 = 0.85;
/// From this load on, workers count as busy.
const BUSY: f64 = 0.6;
/// Every machine keeps some work, so that its speed stays known.
const LEAST_SHARE: f64 = 0.05;

/// A node's counters at one time.
#[derive(Clone, Copy)]
struct Sample {
    at: Time,
    tasks: u64,
    busy_micros: u64,
    pace: Pace,
}

type Samples = BTreeMap<NodeId, Sample>;

/// One machine over a stretch of time. All are sums over its nodes.
#[derive(Clone, Copy, Default)]
struct Usage {
    nodes: f64,
    share: f64,
    /// The part of the time that workers were in kernels.
    load: f64,
    pace: Pace,
}

/// New shares for each machine's nodes, and the part of the run's time that they would save.
struct Proposal {
    shares: BTreeMap<MachineId, f64>,
    gain: f64,
}

/// An imbalance that has shown for most of the time since it was first seen.
struct Streak {
    /// From the end of its first window, in the middle of which it may have begun.
    samples: Samples,
    /// In how many windows it has shown, for how long in all, and for how long it has not.
    windows: u32,
    shown: Duration,
    hidden: Duration,
}

#[derive(Default)]
pub(crate) struct Balance {
    latest: Samples,
    /// When the present window began, and the samples then.
    window: Option<(Time, Samples)>,
    looked_at: Time,
    streak: Option<Streak>,
    /// The layout to change to as soon as a save has committed.
    decided: Option<RunLayout>,
    /// How often it has changed the shares. Each change doubles the evidence that the next one needs.
    changes: u32,
    changed_at: Time,
    /// The part of the run's time that workers were in kernels, in the last window.
    load: Option<f64>,
}

impl Balance {
    pub fn note(&mut self, node: NodeId, status: &Status, at: Time) {
        let Status { counters, pace, .. } = *status;
        self.latest
            .insert(node, Sample { at, tasks: counters.tasks_executed, busy_micros: counters.busy_micros, pace });
    }

    /// What was measured before a restart no longer describes the run.
    pub fn node_restarted(&mut self, node: NodeId) {
        self.latest.remove(&node);
        (self.window, self.streak, self.decided, self.load) = (None, None, None, None);
    }

    /// The run has lost a machine, which is a better reason for new shares than noise.
    pub fn machine_gone(&mut self) {
        self.changes = 0;
    }

    /// Asks for a save, and for a reshard once that has committed.
    pub fn change_to(&mut self, layout: RunLayout, saves: &mut Saves) {
        self.decided = Some(layout);
        saves.hurry();
    }

    /// The layout to change to, now that a save has committed.
    pub fn save_committed(&mut self) -> Option<RunLayout> {
        self.decided.take().inspect(|_| self.changes += 1)
    }

    /// Whether workers are mostly at work, as far as is known.
    pub fn is_busy(&self) -> bool {
        self.load.is_some_and(|load| load > BUSY)
    }

    /// Returns shares to change to at once, and how. Before a reshard it mostly asks for a fresh save instead. Unless it
    /// `may_change` them, it only measures.
    pub fn poll(&mut self, run: &mut Run, saves: &mut Saves, may_change: bool) -> Option<(RunLayout, Way)> {
        let computing = run.has_begun() && run.nodes.all_running() && run.nodes.tally.computed == 0;
        // Until the walks have come to the last shift, the loads are those of other shares.
        let shifted_at = run.layout().shifts().next_back().unwrap_or(0);
        // A program that is still at 0 reads its inputs, and kernels that wait for those look like a slow machine's.
        let is_preparing = run.nodes[0].status.progress == Some(0);
        if run.nodes[0].status.prefix < shifted_at || is_preparing {
            (self.window, self.streak) = (None, None);
            return None;
        }
        if !run.config.may_rebalance() || !computing || run.is_rearranging() || self.decided.is_some() {
            return None;
        }
        let (now, patience) = (run.now(), run.config.patience);
        let (shows, computes) = self.end_window(run)?;
        if self.changes > 0 && now >= self.changed_at + doubled(patience, self.changes) * CALM {
            (self.changes, self.changed_at) = (self.changes - 1, now);
        }
        let streak = self.streak.as_ref().filter(|streak| shows && may_change && streak.windows >= FEWEST_WINDOWS)?;
        let (lasted, proposal) = (streak.shown, propose(&self.usage(run, &streak.samples)));
        let is_lasting = lasted >= doubled(patience, self.changes);
        let is_costly = computes && lasted.mul_f64(proposal.gain.max(0.0) / COSTLY) >= doubled(patience, self.changes);
        let is_believed = |way| match way {
            Way::Shift => is_lasting || is_costly,
            Way::Reshard => is_lasting && lasted >= streak.hidden * STEADY,
        };
        // What runs during a save is lost at a reshard's restart, so a fresh one is worth less than it seems.
        let unsaved = saves.unsaved_for(now);
        let at_risk = unsaved.as_secs_f64() - proposal.gain * lasted.min(unsaved).as_secs_f64();
        let fresh_save = saves.last_duration().unwrap_or(run.config.patience).as_secs_f64();
        let layout = layout_of(run, &proposal);
        let choose =
            |save| Outlook::of(run, save).choose(run, &layout, proposal.gain * BELIEVED, at_risk.min(fresh_save), 0.0);
        // Before the first save, a reshard starts afresh and sends no tile. A shift sends them all the same.
        let choice = choose(saves.seconds()).filter(|&(way, _)| way == Way::Reshard).or_else(|| choose(fresh_save));
        // The imbalance may pass, so it must first have cost a part of what the change will.
        let is_due = |&(_, cost): &(Way, f64)| proposal.gain * lasted.as_secs_f64() >= cost / 3.0;
        let (way, _) = choice.filter(|&(way, _)| is_believed(way) && proposal.gain >= LEAST_GAIN).filter(is_due)?;
        (self.streak, self.changed_at) = (None, now);
        announce(run, &proposal);
        if way == Way::Reshard && at_risk > fresh_save {
            self.change_to(layout, saves);
            return None;
        }
        self.changes += 1;
        Some((layout, way))
    }

    /// If a window is over, adds it to the streak. Says whether it shows an imbalance, and whether its kernels compute.
    fn end_window(&mut self, run: &Run) -> Option<(bool, bool)> {
        let now = run.now();
        self.window.get_or_insert_with(|| (now, self.latest.clone()));
        // Statuses keep coming while kernels run, so no timer is needed.
        let (began, samples) =
            self.window.as_ref().filter(|_| now >= self.looked_at + run.config.patience / WINDOWS)?;
        if now < *began + run.config.patience / WINDOWS {
            return None;
        }
        let (lasted, usage) = (now - *began, self.usage(run, samples));
        let measured = || usage.values().filter(|machine| machine.pace.nanos > 0);
        let computes = usual(measured().map(|machine| Some(machine.pace.part_given()))) >= COMPUTES;
        self.looked_at = now;
        // Agents of a large cluster hold statuses back, and a machine of which nothing has been heard has not been idle.
        if !(computes && measured().count() * 4 > usage.len() * 3 || self.has_enough_tasks(run)) {
            return None;
        }
        self.window = Some((now, self.latest.clone()));
        self.load = Some(usage.values().map(|machine| machine.load).sum::<f64>() / f64::from(run.layout().nodes()));
        let shows = propose(&usage).gain >= LEAST_GAIN;
        // A slow machine's statuses are slow too, and a window without one says nothing in its favour.
        let is_unheard = |(machine, &share): (&MachineId, &f64)| {
            share < SLOW && usage.get(machine).is_some_and(|usage| usage.load == 0.0)
        };
        let so_far = self.streak.as_ref().filter(|_| !shows).map(|streak| propose(&self.usage(run, &streak.samples)));
        if so_far.is_some_and(|so_far| so_far.gain >= LEAST_GAIN && so_far.shares.iter().any(is_unheard)) {
            return Some((false, computes));
        }
        match (&mut self.streak, shows) {
            (None, false) => {}
            (None, true) => {
                self.streak =
                    Some(Streak { samples: self.latest.clone(), windows: 1, shown: lasted, hidden: Duration::ZERO })
            }
            (Some(streak), true) => (streak.windows, streak.shown) = (streak.windows + 1, streak.shown + lasted),
            (Some(streak), false) => streak.hidden += lasted,
        }
        self.streak.take_if(|streak| streak.hidden > streak.shown);
        Some((shows, computes))
    }

    fn has_enough_tasks(&self, run: &Run) -> bool {
        let Some((_, before)) = &self.window else { return false };
        let ended = self
            .latest
            .iter()
            .map(|(node, now)| now.tasks.saturating_sub(before.get(node).map_or(now.tasks, |it| it.tasks)));
        // A node's first sample begins its share of a window, so an empty window must end too.
        before.len() < self.latest.len()
            || ended.sum::<u64>() >= TASKS_A_WINDOW * u64::from(run.config.workers) * u64::from(run.layout().nodes())
    }

    fn usage(&self, run: &Run, before: &Samples) -> BTreeMap<MachineId, Usage> {
        let mut machines = BTreeMap::<MachineId, Usage>::new();
        for node in (0..run.layout().nodes()).filter(|&node| !run.is_parked(node)) {
            let Some(machine) = run.machine_of(node) else { continue };
            let usage = machines.entry(machine).or_default();
            usage.nodes += 1.0;
            usage.share += run.layout().share(node);
            if let Some((old, new)) = before.get(&node).zip(self.latest.get(&node)).filter(|(old, new)| new.at > old.at)
            {
                let capacity = (new.at - old.at).as_secs_f64() * 1e6 * f64::from(run.config.workers);
                usage.load += new.busy_micros.saturating_sub(old.busy_micros) as f64 / capacity;
                usage.pace += new.pace.since(old.pace);
            }
        }
        machines
    }
}

/// Parked nodes stay so.
fn layout_of(run: &Run, proposal: &Proposal) -> RunLayout {
    let share = |node| run.machine_of(node).and_then(|machine| proposal.shares.get(&machine)).copied();
    let weight = |node| if run.is_parked(node) { 0.0 } else { share(node).unwrap_or(1.0) };
    RunLayout::weighted(&(0..run.layout().nodes()).map(weight).collect::<Vec<_>>())
}

fn announce(run: &mut Run, proposal: &Proposal) {
    let mut changed: Vec<_> = proposal.shares.iter().filter(|(_, share)| share.ln().abs() > 0.05).collect();
    changed.sort_by(|a, b| a.1.total_cmp(b.1));
    let describe = |(&machine, share): (_, &f64)| format!("{:.0}% on {}", share * 100.0, run.hosts.name_of(machine));
    run.log(match some_of(changed.into_iter().map(describe)) {
        shares if shares.is_empty() => "rebalancing: the machines are equally fast again".into(),
        shares => format!("rebalancing by the machines' speeds: of the usual share of tiles, a node gets {shares}"),
    });
}

/// The upper median, which among two machines is the better one.
pub(crate) fn usual(values: impl Iterator<Item = Option<f64>>) -> f64 {
    let mut values: Vec<f64> = values.flatten().collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(1.0)
}

/// The shares that would even out the load, as far as the machines' speeds explain the differences.
fn propose(machines: &BTreeMap<MachineId, Usage>) -> Proposal {
    let ratio = |above: f64, below: f64| (above > 0.0 && below > 0.0).then_some(above / below);
    let speed = |usage: &Usage| usage.pace.speed();
    let capacity = |usage: &Usage| ratio(usage.share, usage.load);
    let (usual_speed, usual_capacity) = (usual(machines.values().map(speed)), usual(machines.values().map(capacity)));
    let is_idle = usual(machines.values().map(|usage| Some(usage.load / usage.nodes))) < BUSY;
    let due = |usage: &Usage| {
        // Kernels can suffer more than the speed shows, from a smaller cache or narrower vectors.
        let speed = speed(usage).map_or(1.0, |speed| speed / usual_speed);
        let even = capacity(usage).map_or(1.0, |capacity| capacity / usual_capacity);
        // A slow machine may have light work just now.
        let most = if speed < SLOW { speed } else { speed.powi(2).max(1.0) };
        match even.clamp(speed.powi(2).min(1.0), most) {
            share @ ..SLOW => (share * SLACK).max(LEAST_SHARE),
            // Cores that mostly wait run faster than they will under load, and some machines' much more so.
            _ if is_idle => 1.0,
            // Too much work on one machine holds all up, so a fast one gets only half of the extra share that it seems
            // to merit.
            share => share.min(share.sqrt()),
        }
    };
    let shares: BTreeMap<MachineId, f64> = machines.iter().map(|(&machine, usage)| (machine, due(usage))).collect();
    let old_total: f64 = machines.values().map(|usage| usage.share).sum();
    let new_total: f64 = machines.iter().map(|(machine, usage)| shares[machine] * usage.nodes).sum();
    // Of the machines whose shares hardly shrink, the few busiest are left out.
    let is_relieved = |machine: &MachineId| shares[machine] * machines[machine].nodes < machines[machine].share * SLOW;
    let peak = |load: &dyn Fn(&MachineId, &Usage) -> f64| {
        let loads =
            |relieved| machines.iter().filter(move |it| is_relieved(it.0) == relieved).map(|it| load(it.0, it.1));
        let mut others = Vec::from_iter(loads(false));
        others.sort_by(|a, b| b.total_cmp(a));
        loads(true).chain(others.get(others.len() / MACHINES_A_PEAK).copied()).fold(0.0, f64::max)
    };
    let old_peak = peak(&|_, usage| usage.load / usage.nodes);
    let new_peak = peak(&|machine, usage| usage.load / usage.share * shares[machine] * old_total / new_total);
    Proposal { shares, gain: old_peak - new_peak }
}
