//! Other node counts, slow machines and lossy links.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_coordinator::*;
use ledgerline_core::control::{Order, Report, RunLayout};
use ledgerline_core::manifest::Ack;
use ledgerline_core::{NodeId, SaveId};

use crate::stage::{Stage, full};

const TICK: Duration = Duration::from_millis(250);

/// Twelve nodes on six machines, with a save that took no time.
fn under_way(change: impl FnOnce(&mut Config)) -> Stage {
    let mut stage = Stage::new(12, 6, change);
    stage.save(1);
    stage
}

/// Runs in lockstep, as a stencil does. `machine` gives each machine's speed, and the work in a usual share there.
fn compute(stage: &mut Stage, seconds: u32, progress: f64, machine: impl Fn(MachineId) -> (f64, f64)) {
    compute_and_save(stage, seconds, progress, machine, |stage| {
        stage.acknowledge(stage.view().tasks_done / u64::from(stage.config.nodes))
    });
}

fn compute_and_save(
    stage: &mut Stage,
    seconds: u32,
    progress: f64,
    machine: impl Fn(MachineId) -> (f64, f64),
    save: impl Fn(&mut Stage),
) {
    for _ in 0..seconds * 4 {
        let layout = stage.layout();
        let of = |node: NodeId| machine(stage.nodes[&node].machine);
        let times: Vec<(f64, f64)> =
            (0..stage.config.nodes).map(|node| (of(node).0, of(node).1 * layout.share(node) / of(node).0)).collect();
        let slowest = times.iter().map(|&(_, time)| time).fold(0.0, f64::max);
        stage.now += TICK;
        for (node, (speed, time)) in (0..).zip(times) {
            let busy = (TICK.as_micros() as f64 * time / slowest) as u64;
            stage.set(node, |status| {
                status.counters.tasks_done += 10;
                status.counters.tasks_executed += 10;
                status.counters.busy_micros += busy;
                status.pace.nanos += busy;
                status.pace.work += (busy as f64 * speed) as u64;
                status.progress = Some((progress * 1e6) as u32);
            });
        }
        stage.settle();
        // A save, and perhaps the reshard that follows it.
        for _ in 0..2 {
            if stage.view().nodes[0].saving {
                save(stage);
            }
        }
    }
}

fn one_slow(machine: MachineId) -> (f64, f64) {
    (if machine == 2 { 1.0 / 3.0 } else { 1.0 }, 1.0)
}

fn machines(stage: &Stage) -> Vec<String> {
    stage.view().nodes.into_iter().map(|node| node.machine.unwrap()).collect()
}

#[test]
fn a_slow_machine_gets_a_smaller_share_once_and_has_it_back_when_it_recovers() {
    let mut stage = under_way(|_| {});
    compute(&mut stage, 8, 0.01, one_slow);
    let shares = stage.layout().shares();
    assert!((0..12).all(|node| if node / 2 == 2 { (0.25..0.34).contains(&shares[node]) } else { shares[node] == 1.0 }));
    compute(&mut stage, 120, 0.01, one_slow);
    let view = stage.view();
    assert_eq!((view.reshards, view.recoveries, view.roll_backs, view.state), (1, 0, 0, State::Running));
    compute(&mut stage, 15, 0.01, |_| (1.0, 1.0));
    assert_eq!(stage.layout(), RunLayout::equal(12));
}

#[test]
fn shares_stay_equal_unless_a_lasting_slowness_holds_up_a_run_that_has_far_to_go() {
    let stays = |why: &str, change: fn(&mut Config), story: &dyn Fn(&mut Stage)| {
        let mut stage = under_way(change);
        story(&mut stage);
        assert_eq!((stage.layout(), stage.incarnations()), (RunLayout::equal(12), vec![0; 12]), "{why}");
    };
    stays("it is turned off", |config| config.balance = false, &|stage| compute(stage, 60, 0.01, one_slow));
    stays("it is still reading its inputs", |_| {}, &|stage| compute(stage, 60, 0.0, one_slow));
    stays("the run is nearly over", |_| {}, &|stage| compute(stage, 60, 0.95, one_slow));
    stays("the work is uneven", |_| {}, &|stage| compute(stage, 60, 0.01, |machine| (1.0, 1.0 + machine as f64)));
    stays("the slow one has little to do", |_| {}, &|stage| {
        compute(stage, 60, 0.01, |machine| if machine == 2 { (0.5, 0.5) } else { (1.0, 1.0) })
    });
    stays("speeds differ a little", |_| {}, &|stage| {
        compute(stage, 60, 0.01, |machine| (1.0 + machine as f64 / 100.0, 1.0))
    });
    stays("it is slow only in bursts", |_| {}, &|stage| {
        for _ in 0..20 {
            compute(stage, 3, 0.01, one_slow);
            compute(stage, 3, 0.01, |_| (1.0, 1.0));
        }
    });
}

#[test]
fn among_many_machines_a_slow_one_is_found_although_some_other_is_as_busy_in_each_second() {
    let mut stage = Stage::new(200, 200, |_| {});
    stage.save(1);
    for second in 0..20 {
        compute(&mut stage, 1, 0.01, |machine| {
            if machine % 20 == second { (one_slow(machine).0, 3.0 * one_slow(machine).0) } else { one_slow(machine) }
        });
    }
    let shares = stage.layout().shares();
    assert!((0..200).all(|node| (shares[node] < 0.5) == (node == 2)), "{shares:?}");
}

#[test]
fn a_node_that_is_still_preparing_does_not_set_the_runs_progress_back() {
    let mut stage = under_way(|_| {});
    compute(&mut stage, 1, 0.5, |_| (1.0, 1.0));
    stage.set(3, |status| status.progress = Some(0));
    assert_eq!(stage.view().progress, Some(0.5));
}

#[test]
fn new_shares_that_cant_be_saved_are_given_up_and_the_run_goes_on() {
    let mut stage = under_way(|_| {});
    compute_and_save(&mut stage, 20, 0.01, one_slow, |stage| match stage.announced() {
        Some(save) if !stage.layout().is_equal() => stage.say(0, Report::SaveFailed(save.number, full(0))),
        _ => stage.acknowledge(stage.view().tasks_done / 12),
    });
    assert!(stage.actions.iter().any(|action| matches!(action, Action::Log(line) if line.contains("the old ones"))));
    assert_eq!((stage.layout(), stage.view().state), (RunLayout::equal(12), State::Running));
}

#[test]
fn a_machine_with_a_lossy_link_is_emptied_but_loss_everywhere_moves_nobody() {
    for (lossy, emptied) in [(vec![4, 5], true), (Vec::from_iter(0..12), false)] {
        let mut stage = under_way(|_| {});
        for &node in &lossy {
            stage.set(node, |status| status.lossy = vec![(node + 2) % 12, (node + 10) % 12]);
        }
        stage.wait(30);
        assert_eq!(machines(&stage).contains(&"m2".into()), !emptied);
        assert_eq!(stage.incarnations().iter().sum::<u32>(), if emptied { 2 } else { 0 });
        assert!(stage.run.sick_machines().eq(emptied.then_some((2, Ailment::Link))));
    }
}

#[test]
fn loss_between_two_machines_or_in_a_run_without_saves_moves_nobody() {
    for (save_every, peers) in [(SaveEvery::Auto, vec![6, 7]), (SaveEvery::Never, vec![2, 6])] {
        let mut stage = Stage::new(12, 6, |config| config.save_every = save_every);
        stage.set(4, |status| status.lossy = peers.clone());
        stage.wait(30);
        assert_eq!(stage.incarnations().iter().sum::<u32>(), 0);
    }
}

#[test]
fn a_run_goes_on_with_fewer_and_then_more_nodes_spread_as_a_new_runs_would_be() {
    let mut stage = Stage::new(6, 3, |_| {});
    stage.save(6);
    for (nodes, tasks_each) in [(3, 12), (12, 3)] {
        stage.nodes.clear();
        stage.config.nodes = nodes;
        stage.run = Coordinator::new(stage.config.clone(), stage.record.clone(), stage.now);
        stage.connect(3);
        assert_eq!((stage.view().state, stage.view().tasks_saved), (State::Recovering, 36));
        stage.acknowledge(tasks_each);
        let (view, machines) = (stage.view(), machines(&stage));
        assert_eq!((view.state, view.tasks_saved, view.nodes.len()), (State::Running, 36, nodes.into()));
        assert_eq!(machines, Vec::from_iter((0..nodes).map(|node| format!("m{}", node * 3 / nodes))));
        for node in view.nodes {
            let homes: BTreeSet<_> = node.backups.iter().map(|&backup| &machines[usize::from(backup)]).collect();
            assert!(homes.len() == 1 && !homes.contains(&machines[usize::from(node.node)]));
        }
    }
}

#[test]
fn a_resharded_save_with_other_tasks_never_replaces_the_old_one() {
    let mut stage = Stage::new(4, 1, |_| {});
    stage.save(6);
    let save = stage.record.as_ref().unwrap().save();
    stage.nodes.clear();
    stage.run = Coordinator::new(Config { nodes: 2, ..stage.config.clone() }, stage.record.clone(), stage.now);
    stage.connect(1);
    stage.acknowledge(11);
    stage.assert_failed(1, &["24 tasks", "Resume on 4 nodes"]);
    assert_eq!(stage.record.unwrap().save(), save);
}

#[test]
fn a_machine_that_seems_fast_while_all_wait_for_a_slow_one_gets_no_more_than_the_rest() {
    let mut stage = under_way(|_| {});
    compute(&mut stage, 8, 0.01, |machine| if machine == 0 { (1.5, 1.0) } else { one_slow(machine) });
    assert!(stage.layout().share(4) < 0.34 && stage.layout().share(2) == 1.0);
}

#[test]
fn a_run_that_has_just_begun_starts_again_with_new_shares_and_no_save() {
    let mut stage = Stage::new(12, 6, |config| config.save_every = SaveEvery::Fixed(Duration::from_secs(60)));
    compute(&mut stage, 8, 0.01, one_slow);
    assert_eq!((stage.layout().is_equal(), stage.view().saves, stage.view().recoveries), (false, 0, 0));
}

#[test]
fn loss_during_a_recovery_empties_no_machine() {
    let mut stage = under_way(|_| {});
    stage.kill(0, None);
    stage.set(4, |status| status.lossy = vec![2, 6]);
    stage.wait(20);
    assert!(machines(&stage).contains(&"m2".into()));
    stage.wait(20);
    assert!(!machines(&stage).contains(&"m2".into()));
}

#[test]
fn a_lost_machines_work_is_spread_at_once_if_no_cores_are_free_and_the_run_has_far_to_go() {
    let shares_after_loss = |room: u32, progress: f64| {
        let mut stage = under_way(|_| {});
        (0..6).for_each(|machine| stage.happen(Event::Room(machine, room)));
        compute(&mut stage, 30, progress, |_| (1.0, 1.0));
        stage.happen(Event::MachineLost(2));
        stage.wait(1);
        let machines = machines(&stage);
        let is_crowded = |machine: &String| machines.iter().filter(|other| *other == machine).count() > 2;
        machines.iter().map(is_crowded).zip(stage.layout().shares()).collect::<Vec<_>>()
    };
    let spread = shares_after_loss(2, 0.5);
    let parked = Vec::from_iter(spread.iter().filter(|&&(_, share)| share != 1.0).copied());
    assert_eq!(parked, [(true, RunLayout::LEAST_SHARE); 2]);
    for (room, progress) in [(3, 0.5), (2, 0.95)] {
        assert!(shares_after_loss(room, progress).iter().all(|&(_, share)| share == 1.0), "{room}, {progress}");
    }
}

/// Like [`compute`], for a program whose walk is never far ahead of its tasks.
fn walk_and_compute(stage: &mut Stage, seconds: u32, progress: f64, machine: impl Fn(MachineId) -> (f64, f64)) {
    for _ in 0..seconds {
        let position = (stage.now.as_secs() + 1) * 40;
        (0..12).for_each(|node| stage.set(node, |status| (status.walked, status.prefix) = (position, position)));
        compute_and_save(stage, 1, progress, &machine, |stage| stage.acknowledge(position));
    }
}

#[test]
fn a_slow_machine_gets_a_smaller_share_with_no_restart_if_the_walks_are_not_far_ahead() {
    let mut stage = under_way(|_| {});
    walk_and_compute(&mut stage, 20, 0.01, one_slow);
    assert!(stage.layout().share(4) < 0.34 && stage.layout().share(2) == 1.0);
    assert_eq!((stage.view().shifts, stage.incarnations()), (1, vec![0; 12]));
}

#[test]
fn a_shift_is_not_taken_to_be_free_before_a_save_has_been_timed() {
    let mut stage = Stage::new(12, 6, |config| config.save_every = SaveEvery::Fixed(Duration::from_secs(60)));
    walk_and_compute(&mut stage, 10, 0.4, one_slow);
    assert!(stage.layout().is_equal());
}

#[test]
fn only_a_lost_machines_nodes_restart_and_it_has_its_share_back_unless_it_is_lost_twice() {
    let mut stage = under_way(|_| {});
    let others = |stage: &Stage| stage.incarnations().into_iter().filter(|&incarnation| incarnation == 0).count();
    (0..6).for_each(|machine| stage.happen(Event::Room(machine, 2)));
    for is_trusted in [true, false] {
        walk_and_compute(&mut stage, 30, 0.1, |_| (1.0, 1.0));
        stage.happen(Event::MachineLost(2));
        assert_eq!(
            [4, 5, 6].map(|node| stage.layout().share(node)),
            [RunLayout::LEAST_SHARE, RunLayout::LEAST_SHARE, 1.0]
        );
        stage.happen(Event::MachineUp(Machine { id: 2, name: "m2".into(), share: 1, ..Machine::default() }));
        walk_and_compute(&mut stage, 10, 0.1, |_| (1.0, 1.0));
        assert_eq!((stage.layout().is_equal(), machines(&stage).contains(&"m2".into())), (is_trusted, is_trusted));
        assert_eq!((others(&stage), stage.view().reshards), (10, 0));
    }
}

#[test]
fn a_new_leader_releases_the_walks_that_the_last_one_held() {
    let mut stage = under_way(|_| {});
    (0..12).for_each(|node| stage.obey(node, &Order::Hold));
    stage.run = Coordinator::new(stage.config.clone(), stage.record.clone(), stage.now);
    stage.connect(6);
    assert!(stage.nodes.values().all(|node| node.status.holds_at.is_none()));
    assert_eq!(stage.incarnations(), [0; 12]);
}

#[test]
fn so_does_one_whose_record_is_from_before_the_run_began() {
    let mut stage = Stage::new(3, 3, |_| {});
    let first = stage.actions.iter().find_map(|action| match action {
        Action::Persist(record) => Some(Record::clone(record)),
        _ => None,
    });
    (0..3).for_each(|node| stage.obey(node, &Order::Hold));
    stage.run = Coordinator::new(stage.config.clone(), first, stage.now);
    stage.connect(3);
    assert!(stage.nodes.values().all(|node| node.status.holds_at.is_none()));
    assert_eq!(stage.incarnations(), [0; 3]);
}

#[test]
fn the_work_is_spread_too_if_the_leader_is_lost_with_the_machine() {
    let mut stage = under_way(|_| {});
    walk_and_compute(&mut stage, 30, 0.1, |_| (1.0, 1.0));
    stage.run = Coordinator::new(stage.config.clone(), stage.record.clone(), stage.now);
    (0..6).for_each(|machine| stage.happen(Event::Room(machine, 2)));
    stage.connect(5);
    stage.happen(Event::MachineLost(5));
    assert_eq!([9, 10, 11].map(|node| stage.layout().share(node) < 0.01), [false, true, true]);
}

#[test]
fn a_save_is_found_without_its_record_although_one_part_had_not_heard_of_a_shift() {
    for (walked, tasks) in [(30, 30), (33, 30), (34, 0)] {
        let mut stage = Stage::new(3, 3, |_| {});
        let (save, mut shifted) = (SaveId { epoch: 77, number: 1 }, RunLayout::equal(3));
        shifted.shift(33, &RunLayout::weighted(&[1.0, 0.5, 1.0]));
        let part = |node: NodeId| {
            let (disks, layout) =
                (vec![node, (node + 1) % 3], if node == 0 { RunLayout::equal(3) } else { shifted.clone() });
            Ack { save, node, disks, layout: Some(layout), prefix: 27, walked, tasks: 10, heard: vec![] }
        };
        stage.on_disks = Vec::from_iter((0..3).map(part));
        stage.nodes.clear();
        stage.run = Coordinator::new(stage.config.clone(), None, stage.now);
        stage.connect(3);
        // A cut beyond a shift that its node didn't know of can't be restored.
        assert_eq!(stage.view().tasks_saved, tasks);
        assert_eq!(stage.nodes[&0].start.as_ref().is_some_and(|start| start.layout == shifted), tasks > 0);
    }
}

#[test]
fn by_default_no_save_begins_until_a_lost_node_has_caught_up_or_is_overdue() {
    for catches_up in [true, false] {
        let mut stage = Stage::new(12, 6, |config| config.save_every = SaveEvery::Auto);
        walk_and_compute(&mut stage, 20, 0.1, |_| (1.0, 1.0));
        let prefix = stage.nodes[&3].status.prefix;
        stage.kill(3, None);
        stage.set(0, |status| status.counters.tasks_done += 1000);
        stage.wait(4);
        assert!(!stage.view().nodes[0].saving);
        if catches_up {
            stage.set(3, |status| status.prefix = prefix)
        } else {
            stage.wait(4)
        }
        stage.settle();
        assert!(stage.view().nodes[0].saving);
    }
}

#[test]
fn a_replay_holds_up_no_save_that_is_needed_to_keep_half_of_the_work_saved() {
    let mut stage = Stage::new(12, 6, |config| config.save_every = SaveEvery::Auto);
    (0..12).for_each(|node| stage.set(node, |status| status.save_price_micros = Some(1_000_000)));
    walk_and_compute(&mut stage, 12, 0.01, |_| (1.0, 1.0));
    stage.kill(3, None);
    // The node never gets back to its prefix.
    compute(&mut stage, 1, 0.01, |_| (1.0, 1.0));
    assert_eq!(stage.view().saves, 1);
    compute(&mut stage, 2, 0.01, |_| (1.0, 1.0));
    assert!(stage.view().tasks_saved * 2 >= stage.view().tasks_done);
}

/// Whether half of the work is saved at 16 s and at 20 s. A node that is lost at 6 s takes 10 s to get its copy.
fn is_half_saved(loses_a_node: bool) -> [bool; 2] {
    let mut stage = Stage::new(12, 6, |config| config.save_every = SaveEvery::Auto);
    let is_restoring = Cell::new(false);
    let go_on = |stage: &mut Stage, seconds| {
        let save = |stage: &mut Stage| {
            if !is_restoring.get() {
                stage.acknowledge(stage.view().tasks_done / 12);
            }
        };
        compute_and_save(stage, seconds, 0.1, |_| (1.0, 1.0), save);
        stage.view().tasks_saved * 2 >= stage.view().tasks_done
    };
    (0..12).for_each(|node| stage.set(node, |status| (status.walked, status.prefix) = (1000, 1000)));
    go_on(&mut stage, 6);
    if loses_a_node {
        stage.kill(3, None);
    }
    [(loses_a_node, 10), (false, 4)].map(|(restores, seconds)| {
        is_restoring.set(restores);
        go_on(&mut stage, seconds)
    })
}

#[test]
fn half_of_the_work_is_saved_without_a_loss_and_again_after_one() {
    assert_eq!((is_half_saved(false), is_half_saved(true)[1]), ([true; 2], true));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_half_of_the_work_stays_saved_during_an_early_recovery() {
    assert!(is_half_saved(true)[0], "known issue: the other nodes go on, and nothing can be saved");
}

fn save_slowly(stage: &mut Stage, began: &Cell<Option<Time>>) {
    if stage.now >= began.get().unwrap_or(stage.now) + Duration::from_secs(10) {
        began.set(None);
        stage.acknowledge(stage.nodes[&0].status.counters.tasks_done.max(stage.view().tasks_saved / 12));
    } else {
        began.set(began.get().or(Some(stage.now)));
    }
}

#[test]
fn a_run_whose_saves_are_slow_is_resharded_only_if_much_more_is_left() {
    let is_resharded = |progress: f64| {
        let mut stage = Stage::new(12, 6, |_| {});
        compute(&mut stage, 180, progress, |_| (1.0, 1.0));
        // Saves take 10 s from now on.
        let began = Cell::new(None);
        compute_and_save(&mut stage, 12, progress, |_| (1.0, 1.0), |stage| save_slowly(stage, &began));
        compute_and_save(&mut stage, 80, progress, one_slow, |stage| save_slowly(stage, &began));
        !stage.layout().is_equal()
    };
    assert_eq!([0.7, 0.01].map(is_resharded), [false, true]);
}

#[test]
fn a_keeper_that_is_added_while_the_walks_are_held_does_not_hold_them_for_ever() {
    let mut stage = Stage::new(2, 3, |config| (config.copies, config.machines) = (3, 2));
    stage.run.shift_to(RunLayout::weighted(&[1.0, 0.5]));
    let held = stage.run.poll(stage.now);
    held.iter().for_each(|action| stage.perform(action));
    stage.happen(Event::MachinesNeeded(3));
    stage.wait(5);
    assert!(stage.nodes.values().all(|node| node.status.holds_at.is_none()));
    assert_eq!(stage.view().shifts, 1);
}

#[test]
fn a_sole_node_without_a_backup_leaves_a_machine_without_cores() {
    let mut stage = Stage::new(1, 1, |_| {});
    stage.save(1);
    let machine = |id, has_no_cores| Event::MachineUp(Machine { id, has_no_cores, ..Machine::default() });
    for event in [machine(1, true), Event::MachineLost(0), machine(0, false)] {
        stage.happen(event);
    }
    stage.wait(5);
    assert_eq!(stage.nodes[&0].machine, 0);
}

#[test]
fn new_shares_outlast_the_adoption_of_a_first_save_that_had_not_committed() {
    let mut stage = Stage::new(12, 6, |_| {});
    compute_and_save(&mut stage, 7, 0.01, one_slow, |stage| {
        let (save, layout) = (stage.announced().unwrap(), stage.layout());
        let part = |node| {
            let (disks, layout) = (vec![node], Some(layout.clone()));
            Ack { save, node, disks, layout, prefix: 5, walked: 5, tasks: 5, heard: vec![] }
        };
        if stage.on_disks.is_empty() {
            stage.on_disks = (0..12).map(part).collect();
        }
    });
    assert_eq!(stage.nodes[&0].start.as_ref().unwrap().save, Some(stage.on_disks[0].save));
    assert_ne!(stage.layout(), RunLayout::equal(12));
}
