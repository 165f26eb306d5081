//! Each part of a save is on enough different machines, and counts as such only with proof.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_coordinator::*;
use ledgerline_core::control::{DiskFailure, Obstacle, Report, Role, RunLayout};

use crate::stage::{Stage, full};

/// The fewest machines that any of the layout's nodes and its backups are on.
fn spread(stage: &Stage) -> usize {
    let nodes = stage.view().nodes;
    let of = |node: &NodeView| {
        let disks = node.backups.iter().chain([&node.node]);
        BTreeSet::from_iter(disks.map(|&disk| &nodes[usize::from(disk)].machine)).len()
    };
    nodes.iter().take(stage.config.nodes.into()).map(of).min().unwrap()
}

fn spare(id: MachineId) -> Event {
    Event::MachineUp(Machine { id, name: format!("m{id}"), ..Machine::default() })
}

fn on_a_cluster(nodes: u16, machines: u64, copies: u8) -> Stage {
    Stage::new(nodes, machines, |config| (config.copies, config.machines) = (copies, copies))
}

/// Stops the run's processes, and gives its record to a coordinator for `nodes` that has yet to hear of any machine.
fn resume(stage: &mut Stage, nodes: u16) {
    stage.nodes.clear();
    (stage.config.nodes, stage.config.seed) = (nodes, stage.config.seed + 1);
    stage.run = Coordinator::new(stage.config.clone(), stage.record.clone(), stage.now);
}

fn repair(stage: &mut Stage) {
    stage.nodes.clear();
    stage.run = Coordinator::repairing(stage.config.clone(), stage.record.clone().unwrap(), stage.now);
}

#[test]
fn a_run_on_too_few_machines_keeps_its_last_save_and_says_so_until_another_is_up() {
    for copies in [2, 3] {
        let mut stage = on_a_cluster(6, copies.into(), copies);
        stage.save(5);
        let good = stage.announced();
        stage.happen(Event::MachineLost(0));
        stage.work(9);
        stage.wait(3600);
        let view = stage.view();
        assert_eq!(
            (stage.announced(), view.state, view.tasks_saved, view.short_of_copies),
            (good, State::Running, 30, 6)
        );
        assert!(view.error.unwrap().contains(&format!("a save needs {copies} machines")));
        stage.happen(spare(7));
        stage.save(9);
        let view = stage.view();
        assert_eq!((spread(&stage), view.tasks_saved, view.short_of_copies, view.error), (copies.into(), 54, 0, None));
    }
}

#[test]
fn a_run_that_lost_a_machine_before_its_start_takes_one_that_it_was_not_allotted() {
    let mut stage = on_a_cluster(2, 1, 2);
    stage.happen(spare(7));
    stage.save(5);
    assert_eq!((spread(&stage), stage.view().tasks_saved), (2, 10));
}

#[test]
fn a_reshard_that_has_only_one_of_its_allotted_machines_commits_on_two() {
    let mut stage = on_a_cluster(4, 4, 2);
    stage.save(5);
    resume(&mut stage, 2);
    (1..4).for_each(|id| stage.run.handle(stage.now, spare(id)));
    stage.connect(1);
    stage.wait(1);
    assert_eq!(spread(&stage), 2);
    stage.acknowledge(10);
    assert_eq!((stage.view().reshards, spread(&stage)), (1, 2));
}

#[test]
fn a_reshard_with_too_few_machines_waits_and_then_fails_with_its_old_save() {
    let mut stage = on_a_cluster(4, 2, 2);
    stage.save(5);
    let good = stage.announced();
    resume(&mut stage, 2);
    stage.connect(1);
    stage.wait(20);
    assert_eq!(stage.view().state, State::Recovering);
    assert!(stage.view().error.unwrap().contains("a save needs 2 machines"));
    stage.wait(300);
    stage.assert_failed(1, &["a save needs 2 machines", "--nodes 4"]);
    assert_eq!((stage.announced(), stage.record.unwrap().save()), (good, good));
}

#[test]
fn a_process_that_a_cancelled_reshard_left_does_not_count_as_a_machine_for_the_copies() {
    let mut stage = on_a_cluster(2, 2, 2);
    stage.save(5);
    resume(&mut stage, 3);
    stage.connect(3);
    repair(&mut stage);
    stage.run.handle(stage.now, Event::Room(0, 8));
    stage.run.handle(stage.now, Event::MachineLost(1));
    [0, 2].into_iter().for_each(|id| stage.happen(spare(id)));
    stage.config.nodes = 2;
    assert_eq!((stage.view().state, spread(&stage)), (State::Complete, 2));
}

#[test]
fn a_repair_that_leaves_the_copies_on_one_machine_has_failed() {
    let mut stage = on_a_cluster(2, 2, 2);
    stage.save(5);
    repair(&mut stage);
    stage.run.handle(stage.now, Event::MachineLost(1));
    stage.connect(1);
    stage.assert_failed(1, &["a save needs 2 machines"]);
}

#[test]
fn a_run_of_fewer_nodes_than_copies_has_a_machine_for_each_copy() {
    for (nodes, copies) in [(1, 2), (1, 3), (2, 3)] {
        let mut stage = on_a_cluster(nodes, 5, copies);
        for tasks in [5, 6] {
            stage.save(tasks);
            assert_eq!((spread(&stage), stage.view().tasks_saved), (copies.into(), tasks * u64::from(nodes)));
            assert_eq!(stage.record.as_ref().unwrap().holders(0).len() + 1, copies.into());
        }
        assert_eq!(stage.nodes[&nodes].start.as_ref().unwrap().role, Role::Serve);
        for report in [Report::Computed, Report::Delivered] {
            (0..nodes).for_each(|node| stage.say(node, report.clone()));
        }
        assert!(matches!(stage.actions.last(), Some(Action::Collect(parts)) if parts.len() == nodes.into()));
    }
}

#[test]
fn the_keepers_of_many_runs_spread_over_the_machines() {
    let machines = |seed| Stage::new(1, 5, |config| (config.machines, config.seed) = (2, seed)).view().machines;
    assert_eq!(BTreeSet::from_iter((0..40).flat_map(machines)).len(), 5);
}

#[test]
fn a_run_of_one_node_leaves_a_draining_machine() {
    let mut stage = on_a_cluster(1, 3, 2);
    stage.save(5);
    stage.happen(Event::MachineDraining(0));
    stage.acknowledge(5);
    assert_eq!((stage.view().machines, spread(&stage)), (vec![1, 2], 2));
}

#[test]
fn a_process_that_only_keeps_copies_holds_up_no_shift() {
    let mut stage = on_a_cluster(2, 3, 3);
    stage.save(5);
    stage.run.shift_to(RunLayout::weighted(&[1.0, 0.5]));
    stage.settle();
    assert_eq!(stage.view().shifts, 1);
}

#[test]
fn a_new_leader_counts_every_part_as_short_until_its_node_has_proved_its_copies() {
    let mut stage = on_a_cluster(3, 3, 2);
    stage.save(5);
    stage.run = Coordinator::new(Config { seed: 2, ..stage.config.clone() }, stage.record.clone(), stage.now);
    assert_eq!(stage.view().short_of_copies, 3);
    stage.connect(2);
    assert_eq!(stage.view().short_of_copies, 3);
    stage.connect(3);
    assert_eq!((stage.view().short_of_copies, stage.incarnations()), (0, vec![0; 3]));
}

#[test]
fn a_part_is_short_from_the_moment_that_its_keeper_dies() {
    let mut stage = on_a_cluster(1, 2, 2);
    stage.save(5);
    stage.run.handle(stage.now, Event::MachineLost(1));
    assert_eq!(stage.view().short_of_copies, 1);
}

#[test]
fn a_machine_without_cores_runs_no_task_but_holds_copies_while_no_other_can() {
    let login_host = || Event::MachineUp(Machine { id: 7, has_no_cores: true, ..Machine::default() });
    let mut stage = on_a_cluster(4, 2, 2);
    stage.happen(login_host());
    stage.save(5);
    assert_eq!(stage.view().machines, [0, 1]);
    stage.happen(Event::MachineLost(1));
    assert_eq!((stage.view().machines, spread(&stage), stage.view().short_of_copies), (vec![0, 7], 2, 0));
    assert!((0..4).all(|node| stage.nodes[&node].machine == 0));
    assert_eq!(stage.nodes[&4].start.as_ref().unwrap().role, Role::Serve);
    stage.save(6);
    assert_eq!((stage.view().tasks_saved, stage.view().error), (24, None));
    repair(&mut stage);
    stage.run.handle(stage.now, login_host());
    stage.connect(1);
    assert_eq!((stage.view().state, stage.view().machines), (State::Complete, vec![0, 7]));
}

/// A saved run of two nodes that has lost machine 1, and keeps its second copies on machine 7, which has no cores.
fn with_a_reserve() -> Stage {
    let mut stage = on_a_cluster(2, 2, 2);
    stage.happen(Event::MachineUp(Machine { id: 7, has_no_cores: true, ..Machine::default() }));
    stage.save(5);
    stage.happen(Event::MachineLost(1));
    assert_eq!(stage.view().machines, [0, 7]);
    stage
}

#[test]
fn a_reserve_outlasts_its_leader_and_ends_once_the_nodes_have_spread_with_no_work_redone() {
    let mut stage = with_a_reserve();
    let recoveries = stage.view().recoveries;
    stage.run = Coordinator::new(Config { seed: 2, ..stage.config.clone() }, stage.record.clone(), stage.now);
    let processes = vec![(stage.nodes[&2].process.clone(), stage.nodes[&2].latest.clone())];
    stage.happen(Event::MachineUp(Machine { id: 7, has_no_cores: true, processes, ..Machine::default() }));
    stage.connect(1);
    assert_eq!((stage.view().machines, stage.incarnations()[2]), (vec![0, 7], 0));
    stage.happen(spare(8));
    (6..9).for_each(|tasks| stage.save(tasks));
    let view = stage.view();
    assert_eq!((view.machines, view.nodes.len(), view.recoveries, view.tasks_saved), (vec![0, 8], 2, recoveries, 16));
}

#[test]
fn a_run_computes_on_if_the_only_disk_for_a_reserve_is_full() {
    let mut stage = with_a_reserve();
    stage.work(6);
    while stage.view().machines.contains(&7) {
        stage.wait(2);
        stage.say(0, Report::SaveFailed(stage.announced().unwrap().number, full(2)));
    }
    stage.wait(400);
    assert_eq!((stage.view().state, stage.view().machines), (State::Running, vec![0]));
}

#[test]
fn nodes_leave_two_full_disks_that_take_turns_to_fail() {
    let mut stage = Stage::new(3, 4, |config| config.stall_timeout = Duration::from_secs(30));
    let filled = [0, 1].map(|node| stage.nodes[&node].machine);
    for turn in 0..20 {
        stage.work(1);
        stage.wait(2);
        let on_full = |node: &u16| filled.contains(&stage.nodes[node].machine);
        let Some(disk) = (0..3).cycle().skip(turn % 2).take(3).find(on_full) else {
            stage.acknowledge(1);
            break;
        };
        stage.say(0, Report::SaveFailed(stage.announced().unwrap().number, full(disk)));
    }
    assert_eq!((stage.view().state, stage.view().tasks_saved), (State::Running, 3));
}

#[test]
fn a_run_spreads_out_although_its_one_machine_takes_no_copy() {
    let mut stage = on_a_cluster(2, 2, 2);
    stage.save(5);
    stage.slow_to_copy = true;
    stage.happen(Event::MachineLost(1));
    stage.happen(spare(7));
    stage.copy(1);
    for _ in 0..2 {
        assert_eq!(spread(&stage), 1);
        stage.wait(6);
        stage.say(0, Report::CopyFailed(full(1)));
    }
    assert_eq!(spread(&stage), 2);
}

#[test]
fn a_repair_ends_although_a_part_without_tasks_is_lost_for_good() {
    let mut stage = on_a_cluster(2, 2, 2);
    stage.save(5);
    repair(&mut stage);
    stage.slow_to_copy = true;
    stage.connect(2);
    stage.copy(0);
    stage.say(1, Report::NothingToCopy(stage.ticket(1)));
    assert_eq!(stage.view().state, State::Complete);
}

#[test]
fn with_only_a_machine_without_cores_left_nodes_name_their_tiles_there_and_run_no_task() {
    let mut stage = on_a_cluster(2, 2, 2);
    stage.happen(Event::MachineUp(Machine { id: 7, has_no_cores: true, ..Machine::default() }));
    stage.save(5);
    stage.doomed = vec![0];
    (0..2).for_each(|id| stage.run.handle(stage.now, Event::MachineLost(id)));
    stage.wait(20);
    assert_eq!((stage.view().state, stage.view().missing_tiles), (State::Stalled, vec!["depth-0".into()]));
    assert_eq!(stage.nodes[&1].start.as_ref().unwrap().role, Role::Serve);
    stage.doomed.clear();
    (8..10).for_each(|id| stage.run.handle(stage.now, spare(id)));
    stage.wait(20);
    assert_eq!((stage.view().state, stage.view().machines), (State::Running, vec![8, 9]));
}

#[test]
fn a_node_whose_program_does_not_start_on_a_machine_without_cores_moves() {
    let mut stage = on_a_cluster(2, 2, 2);
    stage.save(5);
    let login_host = || Event::MachineUp(Machine { id: 7, has_no_cores: true, ..Machine::default() });
    repair(&mut stage);
    [spare(0), login_host(), Event::MachineLost(1)].into_iter().for_each(|event| stage.happen(event));
    assert_eq!(stage.record.as_ref().unwrap().machine(1), Some(7));

    resume(&mut stage, 2);
    stage.slow_to_copy = true;
    [spare(0), spare(1), login_host()].into_iter().for_each(|event| stage.happen(event));
    while stage.nodes[&1].machine == 7 && stage.view().state != State::Failed {
        let instance = stage.nodes[&1].process.instance;
        stage.happen(Event::Exited { instance, signalled: false, how: "no Python".into(), crash: None });
    }
    assert_eq!((stage.view().state, stage.nodes[&1].machine), (State::Running, 1));
}

/// The simulator met this: an owner's own copy had rotted, and only a save, which needed the move, could mend it.
#[test]
fn copies_that_are_never_made_hold_up_a_move_only_for_the_stall_timeout() {
    let mut stage = on_a_cluster(2, 2, 2);
    stage.save(5);
    stage.slow_to_copy = true;
    stage.happen(Event::MachineLost(1));
    stage.happen(spare(2));
    stage.wait(290);
    assert_eq!(spread(&stage), 1);
    stage.wait(20);
    assert_eq!(spread(&stage), 2);
}

#[test]
fn an_owner_that_says_its_own_copy_is_damaged_holds_up_a_needed_move_only_briefly() {
    for damaged in [&[0, 1][..], &[0]] {
        let mut stage = on_a_cluster(2, 2, 2);
        stage.save(5);
        stage.slow_to_copy = true;
        stage.happen(Event::MachineLost(1));
        stage.happen(spare(2));
        for &disk in damaged {
            stage.say(disk, Report::CopyFailed(DiskFailure { obstacle: Obstacle::Other, ..full(disk) }));
        }
        stage.wait(4);
        assert_eq!(spread(&stage), 1);
        stage.wait(2);
        // A copy that is still on its way is waited for.
        assert_eq!(spread(&stage), damaged.len());
    }
}

/// Repairs a save on machines 0 and 1, which are drained. Machines 2 and 3 have no cores. Returns where its nodes end up.
fn repaired_beside(with_cores: &[MachineId]) -> BTreeSet<Option<MachineId>> {
    let mut stage = on_a_cluster(2, 2, 2);
    stage.save(5);
    repair(&mut stage);
    let login_host = |id| Event::MachineUp(Machine { id, has_no_cores: true, ..Machine::default() });
    let up = [0, 1].iter().chain(with_cores).map(|&id| spare(id)).chain([2, 3].map(login_host));
    up.chain([0, 1].map(Event::MachineDraining)).for_each(|event| stage.run.handle(stage.now, event));
    stage.wait(20);
    BTreeSet::from([0, 1].map(|node| stage.record.as_ref().unwrap().machine(node)))
}

#[test]
fn a_repair_puts_copies_on_machines_without_cores_last() {
    assert_eq!(repaired_beside(&[4, 5]), BTreeSet::from([Some(4), Some(5)]));
    assert_eq!(repaired_beside(&[4]), BTreeSet::from([Some(2), Some(4)]));
}

#[test]
fn a_repair_takes_the_save_off_machines_on_notice_although_too_few_stay_and_another_is_down() {
    for copies in [2, 3] {
        let mut stage = on_a_cluster(3, 3, copies);
        stage.save(5);
        repair(&mut stage);
        stage.run.name_machine(9, "m9");
        let stayers = 3..2 + u64::from(copies);
        let notices = (0..3).map(|id| Event::MachineOnNotice(id, std::time::Duration::from_secs(24)));
        (0..stayers.end).map(spare).chain(notices).for_each(|event| stage.run.handle(stage.now, event));
        stage.wait(1);
        assert_eq!(stage.view().machines, Vec::from_iter(stayers));
    }
}
