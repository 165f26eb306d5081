//! One machine in trouble, which must not hold up a run that has others.

use std::time::Duration;

use ledgerline_coordinator::*;
use ledgerline_core::NodeId;
use ledgerline_core::control::{DiskFailure, Obstacle, Order, Report, Role};

use crate::stage::{Stage, full};

fn machine(id: MachineId, folders: &[NodeId]) -> Event {
    Event::MachineUp(Machine { id, name: format!("m{id}"), folders: folders.into(), ..Machine::default() })
}

fn homes(stage: &Stage) -> Vec<MachineId> {
    stage.nodes.values().map(|node| node.machine).collect()
}

fn stop(stage: &mut Stage, repairs: bool) {
    stage.nodes.clear();
    let (config, record) = (stage.config.clone(), stage.record.clone().unwrap());
    stage.run = if repairs {
        Coordinator::repairing(config, record, stage.now)
    } else {
        Coordinator::new(config, Some(record), stage.now)
    };
}

#[test]
fn a_machine_without_a_node_interrupts_no_save_when_it_reconnects() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.work(5);
    stage.wait(1);
    let save = stage.announced();
    for _ in 0..5 {
        stage.happen(machine(7, &[]));
        stage.wait(2);
    }
    assert_eq!(stage.announced(), save);
}

#[test]
fn a_node_leaves_a_machine_whose_agent_keeps_restarting() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.happen(machine(7, &[]));
    stage.save(5);
    stage.happen(machine(1, &[1]));
    assert_eq!(homes(&stage), [0, 1]);
    stage.happen(machine(1, &[1]));
    assert_eq!(homes(&stage), [0, 7]);
}

#[test]
fn the_machine_that_is_cut_off_is_left_and_not_the_backups_that_it_cannot_reach() {
    let mut stage = Stage::new(3, 3, |_| {});
    stage.happen(machine(7, &[]));
    let backup = |stage: &Stage, node: NodeId| stage.view().nodes[usize::from(node)].backups[0];
    let ward = (1..3).find(|&node| backup(&stage, node) == 0).unwrap();
    while stage.incarnations() == [0, 0, 0] {
        stage.work(1);
        stage.wait(1);
        for writer in [0, ward] {
            let failure = DiskFailure { obstacle: Obstacle::Unreachable, ..full(backup(&stage, writer)) };
            let (instance, save) = (stage.nodes[&writer].process.instance, stage.announced().unwrap().number);
            stage.run.handle(stage.now, Event::Report(instance, Report::SaveFailed(save, failure)));
        }
        stage.settle();
    }
    assert_eq!(homes(&stage), [7, 1, 2]);
}

#[test]
fn with_nowhere_to_go_a_node_is_restarted_once_unless_its_disk_is_only_full() {
    for (obstacle, restarts) in [(Obstacle::Other, 1), (Obstacle::Full, 0)] {
        let mut stage = Stage::new(2, 1, |config| config.stall_timeout = Duration::from_secs(30));
        while stage.view().state != State::Failed {
            stage.work(1);
            stage.wait(2);
            let failure = DiskFailure { obstacle, ..full(1) };
            stage.say(0, Report::SaveFailed(stage.announced().unwrap().number, failure));
        }
        assert_eq!(stage.incarnations(), [0, restarts]);
    }
}

#[test]
fn no_node_moves_from_one_full_disk_to_another() {
    let mut stage = Stage::new(2, 2, |config| config.stall_timeout = Duration::from_secs(30));
    stage.happen(machine(7, &[]));
    stage.save(5);
    [7, 0, 1].into_iter().for_each(|id| stage.happen(Event::MachineSick(id, Some(Ailment::FullDisk))));
    for tasks in 6..60 {
        stage.work(tasks);
        stage.wait(2);
        stage.say(0, Report::SaveFailed(stage.announced().unwrap().number, full(1)));
    }
    assert_eq!(stage.incarnations(), [0, 0]);
    stage.assert_failed(1, &["Free some space"]);
}

#[test]
fn a_save_on_a_full_disk_is_not_missing_until_that_has_been_searched() {
    let mut stage = Stage::new(2, 2, |config| config.stall_timeout = Duration::from_secs(30));
    stage.happen(machine(7, &[]));
    stage.save(5);
    stage.happen(Event::MachineSick(0, Some(Ailment::FullDisk)));
    stage.say(0, Report::Broken("the disk is full".into()));
    stage.doomed = vec![0];
    stage.say(0, Report::Broken("the disk is full".into()));
    let stall = stage.actions.iter().find_map(|action| match action {
        Action::Log(line) => line.strip_prefix("stalled: "),
        _ => None,
    });
    assert!(stall.unwrap().starts_with("its save is on m0, whose disks are too full"), "{stall:?}");
    stage.wait(60);
    stage.assert_failed(3, &["tiles depth-0 are missing"]);
}

#[test]
fn a_save_that_a_node_is_still_writing_to_a_slow_disk_is_not_given_up() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.work(5);
    stage.wait(1);
    let save = stage.announced();
    stage.set(1, |status| status.writes_save = save.map(|save| save.number));
    stage.wait(3600);
    assert_eq!(stage.announced(), save);
}

#[test]
fn a_repair_leaves_a_disk_that_takes_no_copy_and_then_deletes_the_folders_that_were_left() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.save(5);
    stop(&mut stage, true);
    stage.slow_to_copy = true;
    [machine(0, &[0]), machine(1, &[1]), machine(7, &[])].into_iter().for_each(|event| stage.happen(event));
    stage.copy(1);
    stage.say(0, Report::CopyFailed(full(1)));
    stage.wait(6);
    stage.slow_to_copy = false;
    stage.say(0, Report::CopyFailed(full(1)));
    assert_eq!((stage.view().state, homes(&stage)), (State::Complete, vec![0, 7]));
    assert!(stage.actions.contains(&Action::Discard(1, 1)));
}

#[test]
fn a_resumed_run_does_without_a_folder_in_which_no_node_can_start() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.save(5);
    stop(&mut stage, false);
    stage.refusals.insert(1, Report::Broken("the disk is full".into()));
    [machine(0, &[0]), machine(7, &[]), machine(1, &[1])].into_iter().for_each(|event| stage.happen(event));
    stage.wait(60);
    assert_eq!((stage.view().state, homes(&stage)), (State::Running, vec![0, 7]));
}

#[test]
fn a_node_that_no_disk_takes_fails_the_run_although_another_gets_further() {
    let mut stage = Stage::new(2, 3, |config| config.stall_timeout = std::time::Duration::from_secs(5));
    stage.save(5);
    for tasks in 100..130 {
        if stage.view().state != State::Failed {
            stage.set(0, |status| status.counters.tasks_done = tasks);
            stage.say(1, Report::Broken("the disk is full".into()));
            stage.wait(1);
        }
    }
    stage.assert_failed(1, &["node 1", "the disk is full"]);
}

#[test]
fn a_node_gets_past_any_number_of_full_disks_to_one_with_room() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.save(5);
    stage.refusals.extend((10..40).map(|id| (id, Report::Broken("the disk is full".into()))));
    (10..=40).for_each(|id| stage.happen(machine(id, &[])));
    stage.happen(Event::MachineLost(1));
    stage.wait(60);
    assert_eq!((stage.view().state, homes(&stage)), (State::Running, vec![0, 40]));
}

#[test]
fn a_stopped_run_that_is_given_other_machines_runs_no_task_until_it_is_there() {
    let mut stage = Stage::new(3, 3, |_| {});
    stage.save(10);
    let record = stage.record.clone().map(|record| record.moving(true));
    stage.run = Coordinator::new(stage.config.clone(), record, stage.now);
    stage.nodes.clear();
    stage.actions.clear();
    for id in 0..6 {
        let (share, folders) = if id < 3 { (0, vec![id as NodeId]) } else { (1, Vec::new()) };
        stage.run.handle(stage.now, Event::MachineUp(Machine { id, share, folders, ..Machine::default() }));
    }
    stage.wait(1);
    let computes_on = stage.actions.iter().filter_map(|action| match action {
        Action::Order(machine, _, Order::Start(start)) if start.role == Role::Compute => Some(*machine),
        _ => None,
    });
    assert_eq!(Vec::from_iter(computes_on), [3, 4, 5]);
    assert!(!stage.record.as_ref().unwrap().is_moving());
    stage.save(20);
    assert_eq!((stage.view().state, stage.view().tasks_saved), (State::Running, 60));
}
