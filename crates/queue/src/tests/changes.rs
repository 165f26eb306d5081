//! Priorities, shares and growth.

use ledgerline_api::options::Priority::{High, Low, Normal};
use ledgerline_core::stamp::scramble;

use super::machines;
use super::world::{Job, SAVE, TICK, World};
use crate::*;

const HOUR: f64 = 3600.0;

fn play(count: u64, cores: u32, jobs: &[Job], until: f64) -> Vec<Job> {
    World::new(count, cores, jobs.into()).until(until).jobs.clone()
}

#[test]
fn a_high_run_stops_no_more_runs_than_it_needs_and_the_lowest_first() {
    let others = [("ana", Normal), ("ben", Low), ("cy", Normal), ("di", Normal)];
    let mut jobs = Vec::from_iter(others.map(|(owner, priority)| Job::fixed(owner, 4, 100.0).with(priority)));
    jobs.extend([Job::fixed("duty", 4, 5.0).with(High).at(10.0), Job::fixed("duty", 7, 5.0).with(High).at(30.0)]);
    let jobs = play(4, 4, &jobs, 300.0);
    assert_eq!(Vec::from_iter(jobs.iter().map(|job| job.stops.len())), [0, 2, 0, 1, 0, 0]);
    assert_eq!([jobs[4].wait(), jobs[5].wait()], [SAVE; 2]);
    assert!(jobs.iter().all(|job| job.ended.is_some()));
}

#[test]
fn cores_that_are_freed_one_by_one_are_held_for_the_high_run() {
    let mut jobs = vec![Job::fixed("ana", 8, 100.0), Job::fixed("ben", 6, 100.0)];
    jobs.push(Job::fixed("duty", 16, 5.0).with(High).at(10.0));
    jobs.push(Job::fixed("cy", 2, 100.0).at(10.25));
    let mut world = World::new(4, 4, jobs);
    assert_eq!(world.until(10.5).explain(2), "it gets the cores of runs 0, 1 after a save");
    world.elect();
    let jobs = &world.until(300.0).jobs;
    assert!(jobs[2].wait() <= 2.0 * SAVE && jobs[3].starts[0].0 >= jobs[2].ended.unwrap());
}

#[test]
fn an_elastic_run_shrinks_for_a_high_one_and_grows_back() {
    let jobs =
        play(12, 8, &[Job::elastic("ana", 500, 20_000.0), Job::fixed("duty", 48, 30.0).with(High).at(20.0)], HOUR);
    assert_eq!(jobs[0].sizes(), [84, 36, 84]);
    assert!(jobs[0].starts[1].0 < 25.0 && jobs[1].wait() == SAVE);
}

#[test]
fn a_run_that_never_saves_is_not_stopped_and_does_not_start_before_a_higher_one() {
    let never_saves = |mut job: Job| {
        job.demand.never_saves = true;
        job
    };
    let urgent = Job::fixed("duty", 16, 5.0).with(High).at(5.0);
    let jobs = vec![never_saves(Job::fixed("ana", 8, 20.0)), urgent, never_saves(Job::fixed("ben", 2, 99.0).at(6.0))];
    let mut world = World::new(4, 4, jobs);
    let why = "it needs 16 cores, and 8 are free; ana holds 8 (run 0); run 0 can't save, and so can't give way";
    assert_eq!(world.until(10.0).explain(1), why);
    let jobs = &world.until(300.0).jobs;
    assert!(jobs[1].starts[0].0 == jobs[0].ended.unwrap() && jobs[2].starts[0].0 >= jobs[1].ended.unwrap());
}

/// Run 0 holds two of eight cores for 20 s, and run 1 waits for all eight. Run 2 is low, and never saves.
fn behind_a_higher_run(others: impl IntoIterator<Item = Job>) -> World {
    let mut never_saves = Job::fixed("ben", 2, 99.0).with(Low).at(2.0);
    never_saves.demand.never_saves = true;
    let jobs = [Job::fixed("duty", 2, 20.0).with(High), Job::fixed("duty", 8, 5.0).with(High).at(1.0), never_saves];
    let mut world = World::new(4, 2, jobs.into_iter().chain(others).collect());
    world.until(5.0);
    world
}

fn take_an_idle_machine_down(world: &mut World) {
    let Situation { capacity, running, .. } = &mut world.situation;
    let idle = *capacity.keys().find(|id| !running[0].allotment.contains_key(id)).unwrap();
    capacity.remove(&idle);
}

#[test]
fn a_run_that_never_saves_says_which_run_holds_it_back() {
    let why = "it can't save, and so doesn't start while run 1 waits; duty holds 2 (run 0)";
    assert_eq!(behind_a_higher_run([]).explain(2), why);
}

#[test]
fn a_run_that_never_saves_stays_behind_a_higher_one_while_a_machine_is_down() {
    let mut world = behind_a_higher_run([]);
    let whole = world.situation.capacity.clone();
    take_an_idle_machine_down(&mut world);
    world.until(11.0).situation.capacity = whole;
    let jobs = &world.until(300.0).jobs;
    assert!(jobs[1].starts[0].0 == jobs[0].ended.unwrap() && jobs[2].starts[0].0 >= jobs[1].ended.unwrap());
}

#[test]
fn a_run_that_never_saves_gets_its_turn_behind_a_higher_one_that_never_fits() {
    let mut world = behind_a_higher_run([]);
    take_an_idle_machine_down(&mut world);
    let jobs = &world.until(1.1 * HOUR).jobs;
    assert!(jobs[1].starts.is_empty() && jobs[2].ended.is_some(), "{jobs:?}");
}

#[test]
fn a_run_that_never_saves_holds_back_no_later_run_of_its_size() {
    let world = behind_a_higher_run([Job::fixed("ben", 2, 99.0).with(Low).at(3.0)]);
    assert_eq!(world.jobs[3].wait(), 0.0);
}

#[test]
fn a_low_run_gets_turns_although_higher_runs_always_fill_the_cluster() {
    for (priority, hours) in [(Normal, 1.5), (High, 2.5)] {
        let stream = (0..200).map(|_| Job::fixed("ben", 8, 120.0).with(priority));
        let jobs = Vec::from_iter([Job::fixed("ana", 16, 900.0).with(Low)].into_iter().chain(stream));
        let jobs = play(4, 4, &jobs, hours * HOUR);
        assert!(jobs[0].ended.is_some() && jobs[0].starts.len() == 2, "{:?}", jobs[0]);
    }
}

#[test]
fn a_backlog_of_normal_runs_never_gets_in_the_way_of_a_forecast() {
    let mut jobs = vec![Job::fixed("ana", 16, 900.0); 20];
    jobs.extend((1..24).map(|number| Job::fixed("duty", 16, 60.0).with(High).at(f64::from(number) * 600.0)));
    assert!(play(4, 4, &jobs, 4.0 * HOUR)[20..].iter().all(|job| job.wait() <= SAVE));
}

#[test]
fn a_run_grows_onto_machines_that_join_only_if_that_pays() {
    for (work, added, sizes) in [(2000.0, 18, &[6, 24][..]), (70.0, 18, &[6]), (2000.0, 1, &[6])] {
        let mut world = World::new(6, 1, vec![Job::elastic("ana", 96, work)]);
        world.until(5.0).situation.capacity = machines(6 + added, 1);
        assert_eq!(world.until(HOUR).jobs[0].sizes(), sizes);
    }
}

#[test]
fn a_run_shrinks_for_other_modelers_shares_and_grows_when_they_have_gone() {
    let others = [Job::elastic("ben", 500, 4000.0).at(60.0), Job::fixed("cy", 14, 20.0).at(100.0)];
    let jobs = play(12, 8, &[&[Job::elastic("ana", 500, 50_000.0)][..], &others].concat(), HOUR);
    assert_eq!(jobs[0].sizes(), [84, 42, 84], "{jobs:?}");
    assert_eq!(jobs[1].sizes()[0], 42);
    assert!(jobs[1].wait() <= SAVE && jobs[2].wait() <= SAVE);
}

#[test]
fn cores_that_would_not_pay_for_a_run_that_is_nearly_done_go_to_another() {
    let mut world = World::new(4, 1, vec![Job::elastic("ana", 500, 5000.0), Job::elastic("ben", 500, 60.0)]);
    world.until(20.0).situation.capacity = machines(24, 1);
    assert_eq!(world.until(30.0).jobs[0].sizes(), [2, 22]);
}

#[test]
fn a_modeler_gets_their_share_from_anothers_many_small_runs() {
    let mut jobs = vec![Job::elastic("ana", 50, 2000.0); 100];
    jobs.push(Job::elastic("ben", 500, 5000.0).at(60.0));
    let jobs = play(24, 1, &jobs, 600.0);
    assert_eq!((jobs[100].wait(), jobs[100].sizes()), (SAVE, vec![12]));
}

#[test]
fn a_flood_that_fits_one_machine_gets_one_node_and_in_a_crowd_one_core() {
    let shapes = |jobs: Vec<Job>| {
        let mut world = World::new(7, 4, jobs);
        world.tick();
        Vec::from_iter(world.situation.running.iter().map(|run| (run.demand.nodes, run.demand.node_size.cores)))
    };
    assert_eq!(shapes(vec![Job::flood("ana", 3, 100.0)]), [(1, 3)]);
    assert_eq!(shapes(vec![Job::flood("ana", 6, 100.0)]), [(2, 3)]);
    assert_eq!(shapes((0..40).map(|owner| Job::flood(&owner.to_string(), 3, 100.0)).collect()), [(1, 1); 28]);
}

#[test]
fn a_default_run_starts_on_a_single_idle_machine() {
    for job in [Job::elastic("ben", 500, 5000.0), Job::program("ben", 5000.0)] {
        let mut whole_machines = Job::fixed("ana", 11, HOUR);
        whole_machines.demand.node_size.cores = 8;
        let jobs = play(12, 8, &[whole_machines, job.at(1.0)], 60.0);
        assert_eq!((jobs[1].wait(), jobs[1].sizes()), (2.0, vec![7]));
    }
}

#[test]
fn a_stopped_run_goes_on_elsewhere_unless_it_lacks_the_memory_to_restart() {
    let home = Allotment::from([(0, 1), (1, 1)]);
    let stopped = Demand { home: home.clone(), ..Job::fixed("ana", 2, 1.0).demand };
    let mut room = machines(4, 1);
    assert_eq!(stopped.place(&room), Some(home));
    room.insert(0, Default::default());
    assert_eq!(stopped.place(&room), Some([(2, 1), (3, 1)].into()));
    assert_eq!(Demand { memory_at_home: 1, ..stopped }.place(&room), None);
}

#[test]
fn a_waiting_run_is_told_what_it_lacks_and_who_holds_it() {
    let holders = ["ana", "ana", "ben", "cy", "di"].map(|owner| Job::fixed(owner, 2, 99.0));
    let mut large_nodes = Job::fixed("ed", 2, 1.0).at(1.0);
    large_nodes.demand.node_size.memory = 3;
    let mut world = World::new(4, 4, [&holders[..], &[Job::fixed("ed", 9, 1.0).at(1.0), large_nodes]].concat());
    let who = "ana holds 4 (runs 0, 1), ben holds 2 (run 2), cy holds 2 (run 3), and others 2";
    assert_eq!(world.until(5.0).explain(5), format!("it needs 9 cores, and 6 are free; {who}"));
    assert_eq!(
        world.explain(6),
        format!("it needs room for 2 nodes of 1 core and 3 B, and there is room for 0; {who}")
    );
}

/// Runs of every kind and priority, of which few are high, on machines of 1, 4 or 8 cores.
fn random_world(seed: u64, kinds: u64) -> World {
    let draw = |run: u64, what: u64, bound: u64| scramble(scramble(seed) ^ (run * 8 + what)) % bound;
    let (count, cores) = (3 + draw(999, 0, 12), [1, 4, 8][draw(999, 1, 3) as usize]);
    let job = |run| {
        let (owner, width) =
            (draw(run, 0, 6).to_string(), 1 + draw(run, 1, count * cores).min(draw(run, 2, 99)) as u32);
        let seconds = 1.0 + draw(run, 3, 4 << draw(run, 4, 7)) as f64;
        let job = match draw(run, 5, kinds) {
            0 if seed >= 300 => Job::flood(&owner, width * 2, seconds * f64::from(width)),
            0 => Job::elastic(&owner, width * 2, seconds * f64::from(width)),
            1 => Job::fixed(&owner, width, seconds),
            _ => Job::program(&owner, seconds * f64::from(width)),
        };
        job.with([Low, Normal, Normal, Normal, Normal, High][draw(run, 6, 6) as usize]).at(draw(run, 7, 600) as f64)
    };
    let mut jobs = Vec::from_iter((0..30).map(job));
    jobs.sort_by(|a, b| a.arrives.total_cmp(&b.arrives));
    World::new(count, cores as u32, jobs)
}

#[test]
fn every_run_ends_and_a_lone_high_run_never_waits_longer_than_a_save() {
    for seed in 0..500 {
        let mut world = random_world(seed, 3);
        let mut elected = -1.0;
        while !world.is_done() {
            assert!(world.now < 4.0 * HOUR, "seed {seed}");
            if scramble(seed ^ world.now.to_bits()).is_multiple_of(200) {
                world.elect();
                elected = world.now;
            }
            world.tick();
            let high = |job: &&Job| job.demand.priority == High && job.arrives < world.now;
            let recent = world.jobs.iter().filter(high).filter(|job| job.ended.is_none_or(|at| at > world.now - 5.0));
            if let [job] = Vec::from_iter(recent)[..] {
                let waited = world.now - TICK - job.arrives.max(elected);
                assert!(!job.starts.is_empty() || waited < SAVE, "seed {seed} {}", world.show());
            }
        }
    }
}

#[test]
fn no_elastic_run_waits_for_long_while_a_core_is_idle() {
    for seed in 0..500 {
        let (mut world, mut since) = (random_world(seed, 1), 0.0);
        while !world.is_done() {
            world.tick();
            let Situation { capacity, running, waiting, .. } = &world.situation;
            let is_full = running.iter().map(|run| run.demand.cores()).sum::<u64>() == demand::cores(capacity);
            let has_changed = |job: &Job| job.starts.last().is_some_and(|&(at, _)| at == world.now - TICK);
            if waiting.is_empty() || is_full || world.jobs.iter().any(has_changed) {
                since = world.now;
            }
            assert!(world.now - since <= 2.0 + 2.0 * SAVE, "seed {seed} {}", world.show());
        }
    }
}

#[test]
fn sizes_come_to_rest_once_no_run_comes_or_goes() {
    for seed in 0..500 {
        let mut world = random_world(seed, 3);
        world.jobs.truncate(2 + seed as usize % 12);
        world.jobs.iter_mut().for_each(|job| job.work *= 1e6);
        let last_stop = |job: &Job| job.stops.last().map_or(0.0, |&(at, _)| at);
        let jobs = &world.until(900.0).jobs;
        let arrived = jobs.last().unwrap().arrives;
        assert!(jobs.iter().all(|job| last_stop(job) < arrived + 120.0), "seed {seed}: {jobs:?}");
    }
}

#[test]
fn a_deep_queue_on_a_large_cluster_fills_it_fairly_in_one_decision() {
    let job = |run: u32| match format!("{}", run % 40) {
        owner if run.is_multiple_of(3) => Job::fixed(&owner, 2, 10.0),
        owner => Job::elastic(&owner, 1 + run % 500, 1000.0),
    };
    let mut world = World::new(1000, 1, (0..10_000).map(job).collect());
    world.tick();
    let of = |owner: u32| world.situation.running.iter().filter(|run| run.demand.owner == owner.to_string()).count();
    assert_eq!(world.situation.running.len(), 500);
    assert!((0..40).all(|owner| (12..=13).contains(&of(owner))));
}

#[test]
fn a_run_with_no_size_is_told_that_it_lacks_memory() {
    let mut hog = Job::fixed("ana", 4, 99.0);
    hog.demand.node_size.memory = 4;
    let mut world = World::new(4, 4, vec![hog, Job::flood("ben", 8, 100.0).at(1.0)]);
    let why = world.until(5.0).explain(1);
    assert_eq!([world.jobs[0].sizes(), world.jobs[1].sizes()], [vec![4], vec![]]);
    assert!(why.contains("memory"), "{why}");
}
