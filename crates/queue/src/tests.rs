//! The queue under a pretend clock.

use ledgerline_core::stamp::scramble;

use ledgerline_api::options::Size;

use super::order::PATIENCE;
use super::*;

mod changes;
mod disks;
mod scaling;
mod world;

/// A run that arrives at one tick, and takes some ticks once started.
#[derive(Clone)]
struct Job {
    owner: u64,
    nodes: u32,
    arrives: u64,
    takes: u64,
}

fn demand(run: usize, job: &Job) -> Demand {
    let node_size = Size::new(1, 1);
    Demand {
        run: run as u64,
        owner: job.owner.to_string(),
        nodes: job.nodes,
        node_size,
        spread: 2,
        ..Demand::default()
    }
}

fn machines(count: u64, cores: u32) -> Room {
    (0..count).map(|id| (id, Size::new(cores, cores.into()))).collect()
}

/// The tick at which each job starts, when runs go at an even pace. A tick is a second.
fn simulate(capacity: &Room, jobs: &[Job]) -> Vec<u64> {
    simulate_paced(capacity, jobs, |job, ran| Some(job.takes - ran))
}

/// When the last job starts at the latest, whether runs show their true pace, none, or always seem about to end.
fn latest_start_of_the_last(jobs: &[Job]) -> u64 {
    let start = |left: fn(&Job, u64) -> Option<u64>| simulate_paced(&machines(4, 4), jobs, left)[jobs.len() - 1];
    start(|job, ran| Some(job.takes - ran)).max(start(|_, _| None)).max(start(|_, _| Some(1)))
}

/// `left` gives the ticks that a job seems to have left after some.
fn simulate_paced(capacity: &Room, jobs: &[Job], left: impl Fn(&Job, u64) -> Option<u64>) -> Vec<u64> {
    // The registry numbers runs as they arrive.
    let mut order: Vec<usize> = (0..jobs.len()).collect();
    order.sort_by_key(|&job| jobs[job].arrives);
    let numbered: Vec<Job> = order.iter().map(|&job| jobs[job].clone()).collect();
    let starts: BTreeMap<usize, u64> = order.into_iter().zip(play(capacity, &numbered, left)).collect();
    starts.into_values().collect()
}

/// It checks that no machine is ever overfull.
fn play(capacity: &Room, jobs: &[Job], left: impl Fn(&Job, u64) -> Option<u64>) -> Vec<u64> {
    let (mut queue, mut starts) = (Queue::default(), vec![None; jobs.len()]);
    let mut world = Situation { capacity: capacity.clone(), ..Situation::default() };
    let mut served = 0;
    for tick in 0.. {
        let ends = |run: RunId| starts[run as usize].unwrap_or(0) + jobs[run as usize].takes;
        world.running.retain(|it| ends(it.demand.run) > tick);
        for Running { demand, pace, .. } in &mut world.running {
            let ran = tick - starts[demand.run as usize].unwrap_or(0);
            let left = left(&jobs[demand.run as usize], ran).map(Duration::from_secs);
            *pace = left.map(|left| Pace { ran: Duration::from_secs(ran), left });
        }
        world.now = Duration::from_secs(tick);
        let arrivals = jobs.iter().enumerate().filter(|(_, job)| job.arrives == tick);
        world.waiting.extend(arrivals.map(|(run, job)| demand(run, job)));
        for (demand, allotment) in queue.decide(world.clone()).starts {
            assert_eq!(starts[demand.run as usize].replace(tick), None);
            assert_eq!(allotment.values().sum::<u32>(), jobs[demand.run as usize].nodes);
            world.waiting.retain(|other| other.run != demand.run);
            served += 1;
            world.last_served.insert(demand.owner.clone(), served);
            world.running.push(Running { demand, allotment, pace: None, leeway: Leeway::Stops });
        }
        for (id, size) in capacity {
            assert!(world.running.iter().filter_map(|it| it.allotment.get(id)).sum::<u32>() <= size.cores);
        }
        if starts.iter().all(Option::is_some) {
            break;
        }
    }
    starts.into_iter().flatten().collect()
}

#[test]
fn a_run_is_spread_and_respects_memory() {
    let run = demand(0, &Job { owner: 0, nodes: 5, arrives: 0, takes: 1 });
    let room = |memory: [u64; 3]| (0..).zip(memory.map(|memory| Size::new(8, memory))).collect();
    assert_eq!(run.place(&room([8, 1, 8])), Some([(0, 2), (1, 1), (2, 2)].into()));
    assert_eq!(run.place(&room([2, 1, 1])), None);
    assert_eq!(run.place(&room([8, 0, 0])), None, "an owner would share its backup's machine");
}

#[test]
fn a_small_run_does_not_wait_behind_one_owners_many_large_ones() {
    let mut jobs = vec![Job { owner: 0, nodes: 16, arrives: 0, takes: 10 }; 20];
    jobs.push(Job { owner: 1, nodes: 2, arrives: 5, takes: 1 });
    assert!(latest_start_of_the_last(&jobs) <= 20);
}

#[test]
fn wide_runs_from_many_owners_do_not_starve_a_narrow_one() {
    let mut jobs: Vec<Job> = (0..200).map(|run| Job { owner: 1 + run % 9, nodes: 16, arrives: 0, takes: 1 }).collect();
    jobs.push(Job { owner: 0, nodes: 1, arrives: 30, takes: 1 });
    assert_eq!(simulate(&machines(4, 4), &jobs)[200], 30);
    // One that is not small is the head once the present one has started, and then it reserves.
    jobs[200].nodes = 3;
    assert!(latest_start_of_the_last(&jobs) <= 64);
}

#[test]
fn one_owners_wide_runs_take_turns_with_anothers_narrower_one() {
    let mut jobs = vec![Job { owner: 0, nodes: 16, arrives: 0, takes: 10 }; 20];
    jobs.push(Job { owner: 1, nodes: 12, arrives: 5, takes: 1 });
    assert_eq!(simulate(&machines(4, 4), &jobs)[20], 10);
}

#[test]
fn a_stream_of_fairly_wide_runs_does_not_starve_the_widest() {
    // A run of 9 nodes is always under way, and counts as wide, so only the head's reservation helps.
    let stream = |run: u64| Job { owner: 1 + run % 9, nodes: [9, 4][run as usize % 2], arrives: run, takes: 2 };
    let mut jobs: Vec<Job> = (0..1000).map(stream).collect();
    jobs.push(Job { owner: 0, nodes: 16, arrives: 10, takes: 5 });
    assert!(latest_start_of_the_last(&jobs) <= 55);
}

#[test]
fn a_stream_of_small_runs_does_not_starve_a_wide_one() {
    let mut jobs: Vec<Job> =
        (0..1000).map(|tick| Job { owner: 1 + tick % 9, nodes: 2, arrives: tick, takes: 5 }).collect();
    jobs.push(Job { owner: 0, nodes: 16, arrives: 10, takes: 5 });
    assert!(latest_start_of_the_last(&jobs) <= 40);
}

/// A run of 8 nodes, and then from tick `arrives` a wide run, a middling one and a small one.
fn behind_a_run_that_takes(takes: u64, arrives: u64) -> Vec<Job> {
    let later = [(1, 14), (2, 4), (3, 2)].map(|(owner, nodes)| Job { owner, nodes, arrives, takes: 1 });
    [Job { owner: 0, nodes: 8, arrives: 0, takes }].into_iter().chain(later).collect()
}

#[test]
fn cores_are_kept_for_a_wider_run_that_is_about_to_fit_but_not_from_a_small_one() {
    let jobs = behind_a_run_that_takes(80, 75);
    assert_eq!(simulate(&machines(4, 4), &jobs), [0, 80, 81, 75]);
    assert_eq!(simulate_paced(&machines(4, 4), &jobs, |_, _| None), [0, 80, 75, 75]);
    assert_eq!(simulate(&machines(4, 4), &behind_a_run_that_takes(80, 40)), [0, 80, 40, 40]);
}

#[test]
fn an_owner_who_has_long_been_left_out_does_not_wait_for_a_wider_run() {
    let mut jobs = behind_a_run_that_takes(80, 75);
    jobs.extend((1..10).map(|arrives| Job { owner: 0, nodes: 2, arrives, takes: 1 }));
    assert_eq!(simulate(&machines(4, 4), &jobs)[..4], [0, 80, 75, 75]);
}

#[test]
fn a_run_that_sticks_near_its_end_is_not_waited_for_long() {
    let stuck = |job: &Job, ran| Some(80_u64.min(job.takes).saturating_sub(ran).max(1));
    let starts = simulate_paced(&machines(4, 4), &behind_a_run_that_takes(1000, 75), stuck);
    assert!((80..=95).contains(&starts[2]), "{starts:?}");
}

#[test]
fn a_backlog_of_narrow_runs_does_not_starve_a_wide_one() {
    // They arrive faster than they end. The two dozen that are older than the wide one go first.
    let mut jobs: Vec<Job> =
        (0..400).map(|run| Job { owner: 1 + run % 9, nodes: 2, arrives: run / 4, takes: 3 + run % 5 }).collect();
    jobs.push(Job { owner: 0, nodes: 16, arrives: 10, takes: 5 });
    assert!(latest_start_of_the_last(&jobs) <= 50);
}

#[test]
fn a_run_that_no_longer_fits_the_cluster_blocks_nobody() {
    let jobs = [17, 16].map(|nodes| Job { owner: 0, nodes, arrives: 0, takes: 1 });
    let waiting = vec![demand(0, &jobs[0]), demand(1, &jobs[1])];
    let world = Situation { capacity: machines(4, 4), waiting, now: PATIENCE, ..Situation::default() };
    assert_eq!(Vec::from_iter(Queue::default().decide(world).starts.iter().map(|(demand, _)| demand.run)), [1]);
}

#[test]
fn uneven_runs_from_many_owners_keep_the_cores_busy() {
    let mut shares = Vec::new();
    for seed in 0..20 {
        let draw = |run: u64, what: u64, bound: u64| scramble(scramble(seed) ^ (run * 4 + what)) % bound;
        let job = |run| {
            let nodes = 1 + draw(run, 0, 2 << draw(run, 1, 5)) as u32;
            Job { owner: run % 40, nodes, arrives: 0, takes: 1 + draw(run, 2, 4 << draw(run, 3, 4)) }
        };
        let jobs: Vec<Job> = (0..200).map(job).collect();
        let starts = simulate(&machines(8, 4), &jobs);
        let end = jobs.iter().zip(&starts).map(|(job, start)| start + job.takes).max().unwrap();
        let work: u64 = jobs.iter().map(|job| u64::from(job.nodes) * job.takes).sum();
        shares.push(work as f64 / (32 * end) as f64);
    }
    let mean = shares.iter().sum::<f64>() / shares.len() as f64;
    println!("busy: mean {mean:.3}, least {:.3}", shares.iter().copied().fold(1.0, f64::min));
    assert!(mean >= 0.85, "{shares:?}");
}
