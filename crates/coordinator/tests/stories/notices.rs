//! Machines on notice, and runs that save and stop.

use std::time::Duration;

use ledgerline_coordinator::{Action, Coordinator, Event, Machine, Outcome, SaveEvery};
use ledgerline_core::control::{Order, Report};

use crate::stage::{Stage, full};

fn notice(stage: &mut Stage, machine: u64) {
    stage.happen(Event::MachineOnNotice(machine, Duration::from_secs(24)));
}

fn is_paused(stage: &Stage, node: u16) -> bool {
    let last = stage.actions.iter().rev().find_map(|action| match action {
        Action::Order(_, to, order @ (Order::Pause | Order::Go)) if to.node == node => Some(order),
        Action::Broadcast(_, order @ Order::Go) => Some(order),
        _ => None,
    });
    last == Some(&Order::Pause)
}

fn saved(nodes: u16) -> Stage {
    let mut stage = Stage::new(nodes, nodes.into(), |config| config.replay_budget = 0);
    stage.save(5);
    stage
}

#[test]
fn a_node_pauses_saves_and_moves_with_no_roll_back_even_without_replay() {
    let mut stage = saved(4);
    notice(&mut stage, 1);
    assert_eq!((is_paused(&stage, 1), is_paused(&stage, 0), stage.incarnations()), (true, false, vec![0; 4]));
    stage.acknowledge(6);
    let view = stage.view();
    assert_eq!((stage.incarnations(), view.machines, view.recoveries), (vec![0, 1, 0, 0], vec![0, 2, 3], 0));
}

#[test]
fn machines_that_back_each_other_up_get_other_backups_at_once_and_go_together() {
    let mut stage = saved(6);
    (0..3).for_each(|machine| notice(&mut stage, machine));
    assert!(stage.view().nodes.iter().all(|node| node.backups[0] >= 3));
    stage.acknowledge(6);
    assert_eq!((stage.view().machines, stage.view().recoveries), (vec![3, 4, 5], 0));
}

#[test]
fn the_last_save_before_a_notice_leaves_too_few_machines_is_called_saved() {
    let mut stage = Stage::new(3, 3, |config| config.copies = 3);
    stage.save(5);
    notice(&mut stage, 0);
    stage.acknowledge(6);
    let view = stage.view();
    assert_eq!((view.machines, view.recoveries, view.tasks_saved), (vec![1, 2], 0, 18));
}

#[test]
fn a_save_that_takes_half_of_the_notice_is_not_waited_for() {
    let mut stage = saved(4);
    notice(&mut stage, 1);
    stage.wait(11);
    assert!(stage.view().machines.contains(&1));
    stage.wait(1);
    assert_eq!((stage.view().machines, stage.view().recoveries), (vec![0, 2, 3], 1));
}

#[test]
fn a_pause_ends_with_a_failed_save_with_the_notice_and_under_a_new_leader() {
    let endings: [fn(&mut Stage); 3] = [
        |stage| stage.say(2, Report::SaveFailed(stage.announced().unwrap().number, full(2))),
        |stage| stage.connect(4),
        |stage| {
            stage.run = Coordinator::new(stage.config.clone(), stage.record.clone(), stage.now);
            stage.connect(4);
        },
    ];
    for end in endings {
        let mut stage = saved(4);
        notice(&mut stage, 1);
        end(&mut stage);
        assert!(!is_paused(&stage, 1));
    }
}

#[test]
fn a_run_stops_only_after_a_save_that_began_once_all_had_paused() {
    let mut stage = saved(3);
    stage.work(6);
    stage.wait(1);
    stage.happen(Event::SaveAndStop);
    stage.acknowledge(6);
    assert!((0..3).all(|node| is_paused(&stage, node)));
    stage.acknowledge(7);
    assert_eq!((stage.actions.last(), stage.view().tasks_saved), (Some(&Action::End(Outcome::Cancelled)), 21));
}

#[test]
fn a_run_that_never_saves_moves_and_stops_at_once() {
    let mut stage = Stage::new(3, 3, |config| config.save_every = SaveEvery::Never);
    notice(&mut stage, 1);
    assert_eq!(stage.view().machines, [0, 2]);
    stage.happen(Event::SaveAndStop);
    assert_eq!(stage.actions.last(), Some(&Action::End(Outcome::Cancelled)));
}

#[test]
fn a_node_that_dies_of_the_signal_takes_all_unsaved_work_with_it() {
    let mut stage = Stage::new(3, 3, |_| {});
    stage.save(5);
    stage.say(1, Report::Terminated);
    assert_eq!((stage.incarnations(), stage.view().roll_backs), (vec![1; 3], 1));
}

#[test]
fn under_a_new_leader_a_node_waits_a_moment_for_the_only_machine_on_which_it_could_save() {
    for dials in [true, false] {
        let mut stage = saved(2);
        stage.run = Coordinator::new(stage.config.clone(), stage.record.clone(), stage.now);
        stage.run.name_machine(2, "m2");
        stage.connect(2);
        notice(&mut stage, 1);
        stage.acknowledge(6);
        assert_eq!((is_paused(&stage, 1), stage.incarnations()), (true, vec![0, 0]));
        if dials {
            stage.happen(Event::MachineUp(Machine { id: 2, ..Machine::default() }));
        }
        stage.wait(5);
        let machines = if dials { vec![0, 2] } else { vec![0] };
        assert_eq!((stage.incarnations(), stage.view().machines, stage.view().recoveries), (vec![0, 1], machines, 0));
    }
}

#[test]
fn a_keeper_whose_notice_comes_first_stays_for_the_last_save() {
    let mut stage = Stage::new(1, 2, |config| config.machines = 2);
    stage.work(5);
    let keepers_machine = stage.nodes[&1].machine;
    notice(&mut stage, keepers_machine);
    notice(&mut stage, 1 - keepers_machine);
    stage.happen(Event::SaveAndStop);
    assert_ne!(stage.actions.last(), Some(&Action::End(Outcome::Cancelled)), "it has stopped with no save");
    stage.acknowledge(5);
    stage.acknowledge(6);
    assert_eq!((stage.actions.last(), stage.view().tasks_saved), (Some(&Action::End(Outcome::Cancelled)), 6));
}

/// A saved run of two nodes, resumed with both folders on one machine. The other machine has yet to dial.
fn resumed_on_one_machine() -> Stage {
    let mut stage = saved(2);
    stage.happen(Event::MachineLost(1));
    stage.wait(1);
    stage.run = Coordinator::new(stage.config.clone(), stage.record.clone(), stage.now);
    stage.run.name_machine(2, "m2");
    stage.nodes.clear();
    stage.slow_to_copy = true;
    stage.happen(Event::MachineUp(Machine { id: 0, folders: vec![0, 1], ..Machine::default() }));
    assert!(is_paused(&stage, 0) && is_paused(&stage, 1));
    stage
}

#[test]
fn nodes_that_start_on_too_few_machines_run_no_task_before_they_are_spread() {
    let mut stage = resumed_on_one_machine();
    let recoveries = stage.view().recoveries;
    stage.happen(Event::MachineUp(Machine { id: 2, ..Machine::default() }));
    stage.wait(6);
    assert!(is_paused(&stage, 0) && is_paused(&stage, 1));
    stage.slow_to_copy = false;
    (0..2).for_each(|node| stage.copy(node));
    stage.wait(1);
    assert_eq!((stage.view().machines, stage.view().recoveries), (vec![0, 2], recoveries));
    assert!(!is_paused(&stage, 0));
}

#[test]
fn they_go_on_if_the_machine_never_dials_or_the_copies_take_long() {
    for dials in [false, true] {
        let mut stage = resumed_on_one_machine();
        if dials {
            stage.happen(Event::MachineUp(Machine { id: 2, ..Machine::default() }));
        }
        stage.wait(if dials { 25 } else { 5 });
        assert_eq!((is_paused(&stage, 0), is_paused(&stage, 1), stage.view().machines), (false, false, vec![0]));
    }
}

#[test]
fn a_drain_does_not_put_off_the_move_from_a_machine_on_notice() {
    let mut stage = saved(4);
    stage.happen(Event::MachineOnNotice(1, Duration::from_secs(8)));
    stage.happen(Event::MachineDraining(1));
    stage.wait(4);
    assert_eq!(stage.view().machines, [0, 2, 3]);
}

#[test]
fn an_overdue_stop_throws_no_finished_run_back() {
    let cases = [(0, Outcome::Cancelled, 15), (1, Outcome::Cancelled, 27), (2, Outcome::Complete, 15)];
    for (reports, outcome, tasks_saved) in cases {
        let mut stage = saved(3);
        stage.work(9);
        for report in &[Report::Computed, Report::Delivered][..reports] {
            (0..3).for_each(|node| stage.note(node, report.clone()));
        }
        stage.happen(Event::SaveAndStop);
        stage.wait(60);
        (0..2).for_each(|_| stage.happen(Event::StopIsOverdue));
        stage.acknowledge(9);
        stage.wait(600);
        [Event::StopIsOverdue, Event::Collected].into_iter().for_each(|event| stage.happen(event));
        assert_eq!((stage.actions.last(), stage.view().tasks_saved), (Some(&Action::End(outcome)), tasks_saved));
    }
}

#[test]
fn no_work_is_redone_when_notices_leave_a_run_on_one_machine() {
    let mut stage = saved(2);
    notice(&mut stage, 1);
    stage.acknowledge(6);
    stage.work(9);
    stage.wait(60);
    assert_eq!(stage.view().machines, [0]);
    stage.happen(Event::MachineUp(Machine { id: 2, ..Machine::default() }));
    stage.acknowledge(9);
    stage.save(10);
    let view = stage.view();
    assert_eq!((view.machines, view.nodes.len(), view.recoveries, view.tasks_saved), (vec![0, 2], 2, 0, 20));
}
