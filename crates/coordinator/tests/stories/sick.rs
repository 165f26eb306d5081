//! Slow machines, and what they cost a run that computes in lockstep.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_coordinator::*;
use ledgerline_core::NodeId;
use ledgerline_core::control::{Order, Pace, Report};
use ledgerline_core::stamp::scramble;

use crate::stage::Stage;

const TICK: Duration = Duration::from_millis(100);

/// What a machine is like at one moment.
#[derive(Clone, Copy)]
struct Conduct {
    /// The part of a core that it gives.
    speed: f64,
    /// The part of their time that its kernels don't sleep for.
    awake: f64,
    /// The work in a usual share there.
    work: f64,
}

fn at(speed: f64) -> Conduct {
    Conduct { speed, awake: 1.0, work: 1.0 }
}

struct Race {
    stage: Stage,
    /// The seconds of work done, on sound machines with equal shares.
    done: f64,
    /// How many of the stage's actions have been looked at.
    seen: usize,
    /// Each node reports at one tick in this many.
    reports_every: u64,
    /// The seconds of work in all. Without it, the run is always at a hundredth.
    length: Option<f64>,
    /// How many ticks a save takes, and has taken so far.
    save_ticks: (u32, u32),
    /// The time that a round's messages take, beside a usual share's work. Such a round needs the cores of all that have work.
    trips: f64,
}

impl Race {
    fn new(nodes: NodeId, machines: u64, zones: &[u64]) -> Self {
        Self::with(nodes, machines, zones, false)
    }

    fn with(nodes: NodeId, machines: u64, zones: &[u64], deals_its_work: bool) -> Self {
        let change = |config: &mut Config| (config.machines, config.deals_its_work) = (2, deals_its_work);
        let mut stage = Stage::in_zones(nodes, machines, zones, change);
        (0..machines).for_each(|machine| stage.happen(Event::Room(machine, 1)));
        stage.save(1);
        Self { stage, done: 0.0, seen: 0, reports_every: 1, length: None, save_ticks: (0, 0), trips: 0.0 }
    }

    /// Returns how many times as long that took as on sound machines. `conduct` takes a machine and the time.
    fn go(&mut self, seconds: f64, conduct: impl Fn(MachineId, f64) -> Conduct) -> f64 {
        let (began, before) = (self.stage.now, self.done);
        for _ in 0..(seconds / TICK.as_secs_f64()).round() as u32 {
            let time = (self.stage.now - began).as_secs_f64();
            self.tick(|machine| conduct(machine, time));
        }
        seconds / (self.done - before)
    }

    fn tick(&mut self, conduct: impl Fn(MachineId) -> Conduct) {
        let stage = &mut self.stage;
        let shares = stage.layout().shares();
        let mean = shares.iter().sum::<f64>() / shares.len() as f64;
        let conducts = Vec::from_iter((0..stage.config.nodes).map(|node| conduct(stage.nodes[&node].machine)));
        let work = |(it, &share): (&Conduct, &f64)| {
            if self.trips > 0.0 && share < 0.02 { 0.0 } else { it.work * share / mean }
        };
        let works = Vec::from_iter(conducts.iter().zip(&shares).map(work));
        let times = Vec::from_iter(works.iter().zip(&conducts).map(|(work, it)| work / it.speed));
        let at_work = || works.iter().zip(&conducts).filter(|(work, _)| **work > 0.0);
        let round = at_work().map(|it| it.0 + self.trips).fold(0.0, f64::max)
            / at_work().map(|it| it.1.speed).fold(1.0, f64::min);
        let slowest =
            if self.trips > 0.0 { round / (1.0 + self.trips) } else { times.iter().copied().fold(0.0, f64::max) };
        stage.now += TICK;
        self.done += TICK.as_secs_f64() / slowest;
        let (position, ticks) = (100 + (self.done * 400.0) as u64, stage.now.div_duration_f64(TICK).round() as u64);
        for (node, (it, time)) in (0..).zip(conducts.into_iter().zip(times)) {
            let nanos = TICK.as_nanos() as f64 * time / slowest / (1.0 + self.trips);
            let (given, status) =
                ((nanos * it.speed * it.awake) as u64, &mut stage.nodes.get_mut(&node).unwrap().status);
            status.pace += Pace { nanos: nanos as u64, given, work: given };
            status.counters.busy_micros += nanos as u64 / 1000;
            (status.counters.tasks_done, status.counters.tasks_executed) = (position, position);
            let progress = self.length.map_or(0.01, |length| self.done / length);
            (status.walked, status.prefix, status.progress) = (position, position, Some((progress * 1e6) as u32));
            if (ticks + u64::from(node)) % self.reports_every == 0 {
                stage.set(node, |_| {});
            }
        }
        // The checkups that were ordered a tick ago.
        let seen = std::mem::replace(&mut self.seen, stage.actions.len());
        for action in Vec::from(&stage.actions[seen..]) {
            let check_up = |machine| {
                let given = (1000.0 * conduct(machine).speed) as u64;
                Pace { nanos: 1000, given, work: given }
            };
            if let Action::Order(machine, instance, Order::CheckUp(round)) = action {
                stage.note(instance.node, Report::CheckedUp(round, check_up(machine)));
            } else if let Action::TimeProcessor(machine) = action {
                stage.happen(Event::ProcessorTimed(machine, Some(check_up(machine))));
            }
        }
        stage.settle();
        let (takes, taken) = &mut self.save_ticks;
        *taken = if stage.view().nodes[0].saving { *taken + 1 } else { 0 };
        if *taken > *takes {
            *taken = 0;
            stage.acknowledge(position);
        }
    }

    fn uses(&self, machine: MachineId) -> bool {
        self.stage.view().machines.contains(&machine)
    }

    fn found_sick(&self) -> Vec<MachineId> {
        let sick = |action: &Action| {
            if let &Action::Sick(machine, Ailment::Processor) = action { Some(machine) } else { None }
        };
        self.stage.actions.iter().filter_map(sick).collect()
    }
}

fn only(slow: MachineId, speed: f64) -> impl Fn(MachineId, f64) -> Conduct {
    move |machine, _| at(if machine == slow { speed } else { 1.0 })
}

#[test]
fn a_very_slow_machine_is_left_within_seconds_and_gets_its_node_back_only_once_it_is_well() {
    for (speed, reports_every) in [(0.2, 1), (0.05, 1), (0.05, 8)] {
        let mut race = Race { reports_every, ..Race::new(5, 5, &[]) };
        race.go(3.0, |_, _| at(1.0));
        race.go(if reports_every == 1 { 2.0 } else { 3.0 }, only(2, speed));
        assert!(!race.uses(2), "{speed}, {reports_every}");
        assert!(race.go(30.0, only(2, speed)) < 1.27 && !race.uses(2));
        assert_eq!((race.found_sick(), race.stage.incarnations()), (vec![2], vec![0, 0, 1, 0, 0]));
        race.stage.happen(Event::MachineSick(2, None));
        race.go(5.0, |_, _| at(1.0));
        assert!(race.uses(2) && race.stage.layout().is_equal());
    }
}

#[test]
fn bursts_add_up_if_they_cost_more_than_the_machine_gives_and_hiccups_are_forgotten() {
    for (on, off, is_left) in [(0.5, 0.5, true), (1.0, 1.0, true), (3.0, 3.0, true), (0.8, 9.0, false)] {
        let mut race = Race::new(5, 5, &[]);
        let cost =
            race.go(40.0, |machine, time| only(2, if time % (on + off) >= off { 0.05 } else { 1.0 })(machine, time));
        assert!(race.uses(2) != is_left && cost < 1.3, "{on} s in {}: {cost}", on + off);
    }
}

#[test]
fn nobody_is_called_sick_for_uneven_work_sleeping_kernels_unlike_machines_or_a_starved_host() {
    let stories: [fn(MachineId, f64) -> Conduct; 5] = [
        |machine, _| Conduct { work: if machine == 2 { 10.0 } else { 1.0 }, ..at(1.0) },
        |machine, _| if machine == 2 { Conduct { awake: 0.01, work: 3.0, ..at(1.0) } } else { at(1.0) },
        |machine, _| at(1.0 - machine as f64 / 8.0),
        |_, time| at(if time % 4.0 < 2.0 { 1.0 } else { 0.05 }),
        |machine, _| at(if machine == 0 { 1.0 } else { 0.1 }),
    ];
    for (number, story) in stories.into_iter().enumerate() {
        let mut race = Race::new(5, 5, &[]);
        race.go(60.0, story);
        assert_eq!((race.found_sick(), race.stage.incarnations()), (vec![], vec![0; 5]), "{number}");
        let checkups = race.stage.actions.iter().filter(|it| matches!(it, Action::Order(.., Order::CheckUp(_))));
        assert!(checkups.count() <= 3 * 10 * if number == 3 { 5 } else { 1 }, "{number}");
    }
}

#[test]
fn a_sick_machine_that_is_its_zones_last_stays_for_the_copies_with_a_small_share() {
    let mut race = Race::new(4, 4, &[1, 1, 1, 2]);
    race.go(10.0, only(3, 0.1));
    assert_eq!((race.found_sick(), race.stage.incarnations()), (vec![3], vec![0; 4]));
    assert!(race.go(10.0, only(3, 0.1)) < 1.33);
    race.stage.happen(Event::MachineUp(Machine { id: 4, name: "m4".into(), zone: Some(2), ..Machine::default() }));
    race.go(10.0, only(3, 0.02));
    assert_eq!(race.stage.view().machines, [0, 1, 2, 4]);
}

#[test]
fn a_run_of_one_node_leaves_a_very_slow_machine_too() {
    let mut race = Race::new(1, 3, &[]);
    let machine = race.stage.nodes[&0].machine;
    race.go(3.0, only(machine, 0.1));
    assert!(!race.uses(machine));
}

/// The host is starved, and a loop does better on a machine that has no worker beside it, or for a moment by luck.
#[test]
fn a_run_of_one_node_takes_idle_machines_for_no_proof_that_its_own_is_sick() {
    for (usually, at_times) in [(0.7, 0.7), (0.25, 2.0)] {
        let mut race = Race::new(1, 3, &[]);
        let own = race.stage.nodes[&0].machine;
        for _ in 0..200 {
            let asked = race.stage.actions.iter().filter(|it| matches!(it, Action::Order(.., Order::CheckUp(_))));
            let others = if asked.count() / 2 % 2 == 0 { usually } else { at_times };
            race.tick(|machine| at(if machine == own { 0.24 } else { others }));
        }
        assert_eq!(race.found_sick(), [], "{usually}");
    }
}

/// Its list has seconds of work left for it after the shift.
#[test]
fn a_machine_is_not_taken_for_slow_while_a_parked_node_works_on_its_cores() {
    let mut race = Race::new(5, 5, &[]);
    race.go(3.0, |_, _| at(1.0));
    race.stage.happen(Event::MachineLost(0));
    race.go(1.0, |_, _| at(1.0));
    let (host, parked) = (race.stage.nodes[&0].machine, race.stage.layout());
    for _ in 0..60 {
        race.stage.nodes.get_mut(&0).unwrap().status.counters.busy_micros += TICK.as_micros() as u64;
        race.go(0.1, only(host, 0.5));
    }
    assert_eq!((race.stage.layout(), race.stage.view().shifts), (parked, 1));
    race.go(6.0, only(host, 0.5));
    assert_eq!(race.stage.view().shifts, 2);
}

#[test]
fn a_lost_node_is_not_replayed_on_a_slow_machine() {
    for slow in 1..5 {
        let mut race = Race::new(5, 5, &[]);
        race.go(5.0, only(slow, 0.5));
        race.stage.happen(Event::MachineLost(0));
        assert_ne!(race.stage.nodes[&0].machine, slow);
    }
}

#[test]
fn a_lost_node_goes_to_a_machine_that_is_known_to_be_sick_only_for_the_sake_of_the_copies() {
    let mut race = Race::new(3, 4, &[]);
    let spare = (0..4).find(|&machine| !race.uses(machine)).unwrap();
    race.stage.happen(Event::MachineSick(spare, Some(Ailment::Disk)));
    for is_needed in [false, true] {
        race.stage.happen(Event::MachineLost(race.stage.nodes[&0].machine));
        race.stage.wait(5);
        assert_eq!(race.uses(spare), is_needed);
    }
}

#[test]
fn a_machine_at_half_speed_is_relieved_within_two_seconds() {
    let mut race = Race::new(5, 5, &[]);
    race.go(2.1, only(2, 0.5));
    assert!(race.go(20.0, only(2, 0.5)) < 1.14);
    assert_eq!((race.stage.view().shifts, race.found_sick()), (1, vec![]));
}

#[test]
fn a_slow_machine_that_falls_behind_is_relieved_before_the_others_wait_for_it() {
    for (headway, shifts) in [(50, 1), (100, 0)] {
        let mut stage = Race::new(5, 5, &[]).stage;
        for _ in 0..21 {
            stage.now += TICK;
            for node in 0..5 {
                stage.set(node, |status| {
                    let (nanos, step) = (TICK.as_nanos() as u64, if node == 2 { headway } else { 100 });
                    let given = if node == 2 { nanos / 2 } else { nanos };
                    status.pace += Pace { nanos, given, work: given };
                    status.counters.busy_micros += nanos / 1000;
                    (status.prefix, status.walked) = (status.prefix + step, status.walked + step);
                    status.progress = Some(10_000);
                });
            }
            stage.settle();
        }
        assert_eq!(stage.view().shifts, shifts);
    }
}

#[test]
fn a_slow_machine_is_relieved_while_it_alone_has_work_and_its_task_is_long() {
    let mut race = Race::new(5, 5, &[]);
    race.go(2.0, |_, _| at(1.0));
    let stage = &mut race.stage;
    [0, 1, 3, 4].into_iter().for_each(|node| stage.set(node, |status| status.idle = true));
    for _ in 0..25 {
        let nanos = TICK.as_nanos() as u64;
        stage.now += TICK;
        stage.set(2, |status| {
            status.pace += Pace { nanos, given: nanos / 2, work: nanos / 2 };
            status.counters.busy_micros += nanos / 1000;
        });
        stage.settle();
    }
    assert!((0.3..0.5).contains(&stage.layout().share(2)), "{:?}", stage.layout());
}

/// Other machines have a third more work now and then, and agents hold statuses back, as they do in a large cluster.
#[test]
fn a_tenth_of_a_hundred_machines_at_half_speed_cost_little() {
    let cost = |speed| {
        let conduct = |machine: MachineId, time: f64| Conduct {
            work: if (machine * 7 + time as u64).is_multiple_of(31) { 1.3 } else { 1.0 },
            ..at(if machine % 10 == 3 { speed } else { 1.0 })
        };
        let mut race = Race { reports_every: 8, ..Race::new(100, 100, &[]) };
        (race.go(40.0, conduct), race.stage.view().shifts)
    };
    let ((sound, no_shifts), (slowed, shifts)) = (cost(1.0), cost(0.5));
    assert!(slowed / sound < 1.15 && (no_shifts, shifts) == (0, 1), "{slowed} / {sound}, {no_shifts}, {shifts}");
}

/// A long run on 64 machines whose saves take 4 s.
fn large_race() -> Race {
    Race { reports_every: 3, length: Some(600.0), save_ticks: (40, 0), ..Race::new(64, 64, &[]) }
}

/// Other tenants take 2 to 10% of each machine's time, in bursts of up to 6 s that hit up to six neighbours at once. The work
/// is uneven, and its peaks move.
fn among_tenants(seed: u64) -> impl Fn(MachineId, f64) -> Conduct {
    let draw =
        move |keys: [u64; 3]| keys.iter().fold(seed, |hash, key| scramble(hash + key + 1)) as f64 / u64::MAX as f64;
    move |machine, time| {
        let greed = 0.4 + 1.6 * draw([0, machine, 0]);
        let bursts =
            [(machine, 0.3, 0.06 * greed, 0.5), (machine, 2.0, 0.02 * greed, 0.4), (machine / 6, 6.0, 0.004, 0.15)];
        let speed = |(kind, (host, lasts, chance, speed)): (u64, (u64, f64, f64, f64))| {
            let slot = (time / lasts + draw([kind, host, u64::from(u32::MAX)])) as u64;
            if draw([kind, host, slot]) < chance { speed } else { 1.0 }
        };
        let work = 0.75 + 0.5 * draw([4, machine, (time / 20.0) as u64]);
        Conduct { work, ..at((1..).zip(bursts).map(speed).product()) }
    }
}

#[test]
fn bursts_of_other_tenants_change_no_share_and_make_nobody_sick() {
    for (seed, trips) in (0..6).zip([0.0, 2.0].into_iter().cycle()) {
        let mut race = Race { trips, ..large_race() };
        race.go(10.0, |_, _| at(1.0));
        race.go(200.0, among_tenants(seed));
        assert_eq!((race.stage.view().shifts, race.found_sick()), (0, vec![]), "{seed}");
    }
}

#[test]
fn a_tenth_that_falls_to_half_speed_among_those_bursts_is_relieved_and_no_other() {
    for seed in 0..3 {
        let (mut race, tenants) = (large_race(), among_tenants(seed));
        race.go(10.0, |_, _| at(1.0));
        race.go(60.0, &tenants);
        let is_slow = |machine: MachineId| machine % 10 == 3;
        race.go(40.0, |machine, time| {
            let it = tenants(machine, time + 60.0);
            Conduct { speed: it.speed * if is_slow(machine) { 0.5 } else { 1.0 }, ..it }
        });
        let shares = race.stage.layout().shares();
        let is_right =
            |(machine, share): (_, &f64)| if is_slow(machine) { (0.3..0.5).contains(share) } else { *share > 0.7 };
        assert!((0..).zip(&shares).all(is_right), "{seed}: {shares:?}");
        assert_eq!((race.stage.view().shifts, race.found_sick()), (1, vec![]), "{seed}");
    }
}

/// A large flood, which evens out its work, and waits for trips a third of the time.
fn large_flood() -> Race {
    let Race { reports_every, length, save_ticks, .. } = large_race();
    Race { reports_every, length, save_ticks, trips: 0.5, ..Race::with(64, 64, &[], true) }
}

#[test]
fn a_flood_relieves_machines_whose_kernels_stay_slow_though_their_loops_are_not() {
    let mut race = large_flood();
    let crowded = |machine: MachineId, _| Conduct { work: if machine % 20 == 7 { 1.6 } else { 1.0 }, ..at(1.0) };
    race.go(10.0, |_, _| at(1.0));
    assert!(race.go(19.0, crowded) > 1.39);
    race.go(11.0, crowded);
    assert!(race.go(200.0, crowded) < 1.03);
    assert_eq!((race.stage.view().shifts, race.found_sick()), (1, vec![]));
}

#[test]
fn a_flood_changes_no_share_for_bursts_or_for_a_storm_that_passes_from_machine_to_machine() {
    for seed in 0..3 {
        let (mut race, tenants) = (large_flood(), among_tenants(seed));
        race.go(10.0, |_, _| at(1.0));
        race.go(200.0, |machine, time| Conduct {
            work: if machine / 4 == (time / 15.0) as u64 { 2.0 } else { 1.0 },
            ..tenants(machine, time)
        });
        assert_eq!((race.stage.view().shifts, race.found_sick()), (0, vec![]), "{seed}");
    }
}

#[test]
fn a_long_run_still_leaves_a_very_slow_machine_within_a_fiftieth_of_its_length() {
    let mut race = large_race();
    race.go(30.0, |_, _| at(1.0));
    race.go(12.0, only(2, 0.05));
    assert!(!race.uses(2) && race.found_sick() == [2]);
}

#[test]
fn a_run_that_waits_for_trips_does_without_a_machine_that_keeps_losing_its_cores_until_it_needs_them() {
    let mut race = Race { trips: 2.0, ..Race::new(8, 8, &[]) };
    race.go(2.5, only(2, 0.55));
    assert!(race.go(30.0, only(2, 0.55)) < 1.06 && race.stage.layout().share(2) < 0.01);
    assert_eq!((race.stage.view().shifts, race.found_sick(), race.stage.incarnations()), (1, vec![], vec![0; 8]));
    race.trips = 0.1;
    race.go(15.0, |_, _| at(1.0));
    assert!(race.stage.layout().is_equal());
}

#[test]
fn such_a_machine_stays_without_work_for_as_long_as_its_checkups_are_slow() {
    let mut race = Race { trips: 2.0, ..Race::new(20, 20, &[]) };
    race.go(2.5, only(2, 0.55));
    race.trips = 0.4;
    assert!(race.go(60.0, only(2, 0.55)) < 1.06);
    assert_eq!(race.stage.view().shifts, 1);
}

/// Each of them looks well for half a second in every three, and no two at once.
#[test]
fn slow_machines_are_relieved_together_though_some_one_looks_well_in_every_window() {
    let mut race = Race::new(60, 60, &[]);
    race.go(6.0, |machine, time| {
        let is_slow = machine % 10 == 3 && (time * 2.0) as u64 % 6 != machine / 10;
        at(if is_slow { 0.5 } else { 1.0 })
    });
    let layout = race.stage.layout();
    assert!((3..60).step_by(10).all(|node| layout.share(node) < 0.7), "{layout:?}");
    assert_eq!(race.stage.view().shifts, 1);
}

#[test]
fn a_machine_that_was_only_silent_gets_its_node_back_unless_it_is_very_slow() {
    for (speed, sick) in [(0.05, vec![2]), (0.5, vec![]), (1.0, vec![])] {
        let mut race = Race::new(5, 5, &[]);
        race.go(3.0, |_, _| at(1.0));
        let processes = vec![(race.stage.nodes[&2].process.clone(), race.stage.nodes[&2].latest.clone())];
        race.stage.happen(Event::MachineLost(2));
        race.go(3.0, only(2, speed));
        let machine = Machine { id: 2, name: "m2".into(), share: 1, processes, ..Machine::default() };
        race.stage.happen(Event::MachineUp(machine));
        race.go(30.0, only(2, speed));
        assert_eq!((race.uses(2), race.found_sick(), race.stage.view().recoveries), (sick.is_empty(), sick, 1));
    }
}

#[test]
fn it_keeps_such_machines_if_the_others_could_not_easily_take_their_work() {
    let mut race = Race { trips: 1.0, ..Race::new(5, 5, &[]) };
    race.go(30.0, |machine, _| at(if machine < 2 { 0.6 } else { 1.0 }));
    assert!(race.stage.layout().shares().iter().all(|&share| share > 0.4));
}

#[test]
fn a_machine_that_turns_slow_just_after_another_is_relieved_by_the_same_shift() {
    let mut race = Race::new(20, 20, &[]);
    race.go(1.0, |_, _| at(1.0));
    race.go(3.0, |machine, time| match machine {
        3 => at(0.35),
        13 if time > 0.15 => at(0.55),
        _ => at(1.0),
    });
    let layout = race.stage.layout();
    assert!(layout.share(3) < 0.35 && layout.share(13) < 0.65 && race.stage.view().shifts == 1, "{layout:?}");
}

/// One machine's kernels sleep the most, and it has no core at every other checkup, or at all of them.
#[test]
fn beside_kernels_that_dont_compute_one_failed_checkup_makes_nobody_sick() {
    for (passes_every_other, sick) in [(true, vec![]), (false, vec![2])] {
        let mut race = Race::new(5, 5, &[]);
        for _ in 0..200 {
            let asked = race.stage.actions.iter().filter(|it| matches!(it, Action::Order(2, _, Order::CheckUp(_))));
            let speed = if passes_every_other && asked.count() % 2 == 0 { 1.0 } else { 0.1 };
            race.tick(|machine| {
                if machine == 2 { Conduct { awake: 0.001, ..at(speed) } } else { Conduct { awake: 0.1, ..at(1.0) } }
            });
        }
        assert_eq!(race.found_sick(), sick);
    }
}

/// Five minutes of a flood that fills its cluster, with sick machines tried as the leader tries them. Six machines are at half
/// speed. After a while two of those fall to 0.22 whenever they have a node, and to `when_idle` otherwise.
fn flood_with_trials(when_idle: f64) -> Race {
    let (mut race, mut trials, mut sick) = (Race { trips: 0.0, ..large_flood() }, Trials::default(), BTreeSet::new());
    let halved = |machine| at(if [7, 16, 26, 35, 49, 60].contains(&machine) { 0.5 } else { 1.0 });
    let loop_at = |speed: f64| Pace { nanos: 1000, given: (1000.0 * speed) as u64, work: (1000.0 * speed) as u64 };
    race.go(30.0, |machine, _| halved(machine));
    for _ in 0..2700 {
        let known = race.found_sick().len();
        race.tick(|machine| if [16, 26].contains(&machine) { at(0.22) } else { halved(machine) });
        for machine in race.found_sick().split_off(known) {
            sick.insert(machine);
            race.stage.happen(Event::MachineSick(machine, Some(Ailment::Processor)));
        }
        for machine in sick.clone() {
            let (now, own) = (race.stage.now, loop_at(if race.uses(machine) { 0.22 } else { when_idle }));
            if trials.is_due(now, machine, Ailment::Processor) {
                let passes = trials.processor_passes(machine, (own, vec![loop_at(1.0); 2]));
                if trials.conclude(now, machine, passes) {
                    sick.remove(&machine);
                    race.stage.happen(Event::MachineSick(machine, None));
                }
            }
        }
    }
    race
}

#[test]
fn a_machine_that_is_very_slow_when_idle_too_is_left_only_once() {
    let race = flood_with_trials(0.22);
    assert_eq!((race.found_sick().len(), race.uses(16), race.uses(26)), (2, false, false));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_machine_that_is_very_slow_only_under_load_is_left_only_once() {
    let found = flood_with_trials(0.5).found_sick();
    assert_eq!(BTreeSet::from_iter(&found), BTreeSet::from([&16, &26]));
    assert!(found.len() == 2, "known issue: they were found sick in this order: {found:?}");
}
