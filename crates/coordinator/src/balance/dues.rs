//! The shares that would even out the load, as far as the machines' speeds explain the differences.

use std::collections::BTreeMap;

use ledgerline_core::control::RunLayout;

use super::usage::{Machines, Usage, computes, usual};
use crate::MachineId;

/// A machine below this part of the usual share gets `SLACK` of its due. Too little work there costs the run next to
/// nothing, and too much holds everyone up.
pub(crate) const SLOW: f64 = 0.75;
const SLACK: f64 = 0.9;
/// Shares that are within this factor of each other are alike.
pub(super) const ALIKE: f64 = 1.06;
/// From this load on, workers count as busy.
pub(super) const BUSY: f64 = 0.6;
/// A slow machine keeps some work, so that its speed stays known.
const LEAST_SHARE: f64 = 0.05;
/// The share of one that is to have none. A node with even less would count as parked.
const NO_SHARE: f64 = 2.0 * RunLayout::LEAST_SHARE;
/// The work of such machines may cost the others this part of the run's time.
const DISPENSABLE: f64 = 0.1;
/// A busy machine with this many times the usual load is overloaded, unless most have so little that the work can't be even.
const OVERLOADED: f64 = 1.3;
/// Load alone takes a share no lower than the first of these. It then stays down while the machine can do less than the second.
const BY_LOAD: (f64, f64) = (0.6, 0.85);

#[derive(Clone, Copy)]
pub(super) struct Due {
    /// The share that a node of the machine should have, as a part of the usual one.
    pub share: f64,
    /// The same as far as its speed explains it, which is never less.
    pub by_speed: f64,
    /// The load with which the machine would keep up with the others, on its present share.
    load: f64,
}

/// New shares for each machine's nodes, and the part of the run's time that they would save.
pub(super) struct Proposal {
    pub shares: BTreeMap<MachineId, f64>,
    pub gain: f64,
}

pub(super) fn dues(machines: &Machines) -> BTreeMap<MachineId, Due> {
    let ratio = |above: f64, below: f64| (above > 0.0 && below > 0.0).then_some(above / below);
    let usual_of = |part: &dyn Fn(&Usage) -> Option<f64>| usual(machines.values().map(part));
    let core_speed = |usage: &Usage| ratio(usage.pace.work as f64, usage.pace.given as f64);
    let (usual_speed, usual_core) = (usual_of(&|it| it.pace.speed()), usual_of(&core_speed));
    let usual_capacity = usual_of(&|it| ratio(it.share, it.load));
    // A slow machine holds its neighbours up first, and they may be most.
    let best_headway = machines.values().map(|it| it.headway).fold(0.0, f64::max);
    let usual_load = usual_of(&|it| Some(it.load));
    let (is_idle, computes) = (usual_load < BUSY, computes(machines));
    let due = |usage: &Usage| {
        let speed = usage.pace.speed().map_or(1.0, |speed| speed / usual_speed);
        // The others wait for a slow machine only once they are far ahead of it, and a shift reaches none of that stretch.
        let falls_behind = speed < SLOW && usage.load > BUSY && best_headway > 0.0;
        let load = usage.load * if falls_behind { (best_headway / usage.headway).clamp(1.0, 1.0 / speed) } else { 1.0 };
        // Kernels can suffer more from a slow core than the loop does, from a smaller cache or narrower vectors. Time without
        // a core costs all alike, if they compute.
        let core = core_speed(usage).filter(|_| computes).map_or(speed, |own| own / usual_core);
        let least = speed.min(1.0) * core.min(1.0);
        // A slow machine may have light work just now.
        let most = if speed < SLOW { speed } else { speed.powi(2).max(1.0) };
        let capacity = ratio(usage.share, load).map_or(1.0, |own| own / usual_capacity);
        let by_speed = match capacity.clamp(least, most) {
            share @ ..SLOW => (share * SLACK).max(LEAST_SHARE),
            // Cores that mostly wait run faster than they will under load, and some machines' much more so.
            share if is_idle || are_alike(share, 1.0) => 1.0,
            // Too much work on one machine holds all up, so a fast one gets only half of the extra share that it seems
            // to merit.
            share => share.min(share.sqrt()),
        };
        // Other tenants that take a machine's caches or its memory's bandwidth slow the kernels, and not the loop.
        let is_overloaded = load > BUSY.max(usual_load * OVERLOADED) && usual_load > BUSY / 2.0;
        let is_relieved = usage.share < BY_LOAD.1 && capacity < BY_LOAD.1;
        let goes_by_load = usage.is_dealt_work && computes && (is_overloaded || is_relieved);
        Due { share: if goes_by_load { by_speed.min(capacity.max(BY_LOAD.0)) } else { by_speed }, by_speed, load }
    };
    let mut dues = machines.iter().map(|(&machine, usage)| (machine, due(usage))).collect();
    if is_bound_by_trips(machines) {
        do_without_the_interrupted(machines, &mut dues);
    }
    dues
}

/// Whether even the busiest machine mostly waits, though kernels compute. Such a run goes at the pace of the machine that
/// has its cores for the least time, however small its share: every exchange passes through it.
fn is_bound_by_trips(machines: &Machines) -> bool {
    computes(machines) && machines.values().all(|usage| usage.load < BUSY)
}

/// Gives no work to the machines that keep losing their cores, if the others can easily take it.
fn do_without_the_interrupted(machines: &Machines, dues: &mut BTreeMap<MachineId, Due>) {
    let least_given = usual(machines.values().map(Usage::given)) * SLOW;
    let is_interrupted = |machine: &MachineId| machines[machine].given().is_some_and(|given| given < least_given);
    let total = |interrupted| -> f64 {
        let some = dues.iter().filter(|(machine, _)| is_interrupted(machine) == interrupted);
        some.map(|(machine, due)| due.share * machines[machine].nodes).sum()
    };
    let peak = machines.values().map(|usage| usage.load).fold(0.0, f64::max);
    if peak * total(true) < DISPENSABLE * total(false) {
        dues.iter_mut()
            .filter(|(machine, _)| is_interrupted(machine))
            .for_each(|(_, due)| (due.share, due.by_speed) = (NO_SHARE, NO_SHARE));
    }
}

/// Whether a share is meant to bring any work.
pub(super) fn is_work(share: f64) -> bool {
    share > LEAST_SHARE / 2.0
}

pub(super) fn are_alike(share: f64, other: f64) -> bool {
    (1.0 / ALIKE..=ALIKE).contains(&(share / other))
}

/// Each machine's share goes towards its due, by a factor within its `bounds`.
pub(super) fn propose(machines: &Machines, bounds: impl Fn(MachineId) -> (f64, f64)) -> Proposal {
    let dues = dues(machines);
    let share = |(&machine, usage): (_, &Usage)| {
        let (least, most) = bounds(machine);
        (machine, dues[&machine].share.clamp(usage.share * least, usage.share * most))
    };
    let shares = BTreeMap::from_iter(machines.iter().map(share));
    let old_total: f64 = machines.values().map(|usage| usage.share * usage.nodes).sum();
    let new_total: f64 = machines.iter().map(|(machine, usage)| shares[machine] * usage.nodes).sum();
    let new_load = |(machine, usage): (_, &Usage)| dues[machine].load / usage.share * shares[machine];
    let old_peak = dues.values().map(|due| due.load).fold(0.0, f64::max);
    let new_peak = machines.iter().map(new_load).fold(0.0, f64::max) * old_total / new_total;
    let mut gain = (old_peak - new_peak) / old_peak.max(1.0);
    if is_bound_by_trips(machines) {
        let pace = |share: &dyn Fn(MachineId) -> f64| {
            let at_work = machines.iter().filter(|&(&machine, _)| is_work(share(machine)));
            at_work.filter_map(|(_, usage)| usage.given()).fold(1.0, f64::min)
        };
        let by_trips = 1.0 - pace(&|machine| machines[&machine].share) / pace(&|machine| shares[&machine]);
        if by_trips > 0.0 {
            gain = by_trips + gain.min(0.0);
        }
    }
    Proposal { shares, gain }
}
