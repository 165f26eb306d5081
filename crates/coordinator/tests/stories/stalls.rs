//! A run that can't go on stalls, and then stops. Both name the tiles that it lacks.

use std::time::Duration;

use ledgerline_coordinator::*;
use ledgerline_core::control::{DiskFailure, Obstacle, Report};

use crate::stage::{Stage, full};

/// Three nodes with a save, and many machines to move them to.
fn saved() -> Stage {
    let mut stage = Stage::new(3, 3, |config| config.stall_timeout = Duration::from_secs(60));
    (3..100).for_each(|id| stage.happen(Event::MachineUp(Machine { id, ..Machine::default() })));
    stage.save(5);
    stage
}

/// Node 0 can't reach node 2, wherever they are. Returns for how many of those seconds the run was stalled.
fn cut_off_for(stage: &mut Stage, seconds: usize) -> usize {
    let is_stalled = |_: &usize| {
        stage.set(0, |status| (status.unreachable, status.waits_for) = (vec![2], vec![(2, 7)]));
        stage.wait(1);
        stage.view().state == State::Stalled
    };
    (0..seconds).filter(is_stalled).count()
}

#[test]
fn a_partition_that_no_move_mends_stalls_the_run_and_then_stops_it() {
    let mut stage = saved();
    let stalled = cut_off_for(&mut stage, 150);
    stage.assert_failed(3, &["t7", "can't reach node 2"]);
    assert!(stalled > 100, "{stalled}");
}

#[test]
fn separate_partitions_do_not_add_up_to_a_stop() {
    for makes_progress in [true, false] {
        let mut stage = saved();
        for outage in 1..5 {
            let before = stage.incarnations();
            cut_off_for(&mut stage, 110);
            assert_ne!(stage.incarnations(), before, "no move was tried");
            stage.set(0, |status| status.unreachable.clear());
            stage.work(5 + outage * u64::from(makes_progress));
            stage.wait(1);
            assert_eq!(stage.view().state, State::Running);
        }
    }
}

#[test]
fn saves_that_never_reach_a_backup_stop_the_run_with_names_and_blame_no_disk() {
    let mut stage = saved();
    while stage.view().state != State::Failed {
        stage.work(6);
        stage.wait(2);
        let failure = DiskFailure { obstacle: Obstacle::Unreachable, ..full(1) };
        stage.say(0, Report::SaveFailed(stage.announced().unwrap().number, failure));
    }
    stage.assert_failed(3, &["depth-0", "Mend the network"]);
    assert!(stage.now < Duration::from_secs(120));
}

#[test]
fn lost_tiles_are_named_although_no_node_can_start() {
    let mut stage = saved();
    let backup = stage.view().nodes[0].backups[0];
    stage.refusals.extend((0..100).map(|id| (id, Report::Note("fetching the program".into()))));
    [0, backup].into_iter().for_each(|node| stage.run.handle(stage.now, Event::MachineLost(node.into())));
    stage.wait(1);
    assert_eq!((stage.view().state, stage.view().missing_tiles), (State::Stalled, vec!["depth-0".into()]));
    let instance = Instance { incarnation: 1, ..stage.nodes[&0].process.instance };
    stage.happen(Event::Report(instance, Report::Failed { error: "no copy of the list".into(), bad_input: false }));
    stage.assert_failed(3, &["depth-0", "no copy of the list"]);
}

#[test]
fn with_no_machine_left_all_tiles_are_named_even_before_the_first_save() {
    for mut stage in [saved(), Stage::new(3, 3, |_| {})] {
        (0..100).for_each(|id| stage.run.handle(stage.now, Event::MachineLost(id)));
        stage.wait(1);
        assert_eq!(stage.view().missing_tiles, ["depth-0", "depth-1", "depth-2"]);
        stage.wait(300);
        stage.assert_failed(3, &["depth-0, depth-1, depth-2"]);
    }
}

/// Drains m0, beside these idle machines, of which m3 can't reach the run's. Returns where the nodes then are.
fn drained_beside(idle: &[MachineId], repairs: bool) -> Vec<MachineId> {
    let mut stage = Stage::new(3, 3, |_| {});
    stage.save(5);
    if repairs {
        stage.nodes.clear();
        stage.run = Coordinator::repairing(stage.config.clone(), stage.record.clone().unwrap(), stage.now);
    }
    stage.cut_off = vec![3];
    let machine = |id| Machine { id, share: if id == 3 { 9 } else { 1 }, ..Machine::default() };
    let up = idle.iter().chain(if repairs { &[0, 1, 2][..] } else { &[] }).map(|&id| Event::MachineUp(machine(id)));
    up.chain([Event::MachineDraining(0)]).for_each(|event| stage.run.handle(stage.now, event));
    stage.wait(30);
    assert_eq!(stage.view().state, if repairs { State::Complete } else { State::Running });
    Vec::from_iter(stage.nodes.values().map(|node| node.machine))
}

#[test]
fn a_drained_node_is_not_sent_again_to_a_machine_on_which_it_heard_nobody() {
    for repairs in [false, true] {
        assert_eq!(drained_beside(&[3, 4], repairs), [4, 1, 2]);
    }
    assert!(!drained_beside(&[3], false).contains(&3));
}

#[test]
fn a_drain_tries_machines_that_were_cut_off_again_after_growing_pauses() {
    for (outage, most_moves) in [(5, 2), (600, 12)] {
        let mut stage = Stage::new(3, 3, |_| {});
        stage.save(5);
        // Only the idle machines stay.
        stage.cut_off = vec![3, 4];
        (3..5).for_each(|id| stage.happen(Event::MachineUp(Machine { id, ..Machine::default() })));
        (0..3).for_each(|id| stage.run.handle(stage.now, Event::MachineOnNotice(id, Duration::ZERO)));
        stage.wait(outage);
        let is_try = |it: &&Action| matches!(it, Action::Spawn { machine: 3 | 4, .. });
        assert!((1..=most_moves).contains(&stage.actions.iter().filter(is_try).count()));
        stage.cut_off.clear();
        stage.wait(outage + 10);
        assert_eq!((stage.view().state, stage.view().machines), (State::Running, vec![3, 4]));
    }
}

/// A stopped run whose first `going` machines have 12 s left, among seven. Those that are `apart` reach only each other.
fn repaired_under_notice(nodes: u16, going: MachineId, apart: &[MachineId]) -> Stage {
    let mut stage = Stage::new(nodes, nodes.into(), |_| {});
    stage.save(5);
    stage.nodes.clear();
    stage.run = Coordinator::repairing(stage.config.clone(), stage.record.clone().unwrap(), stage.now);
    // A node that stays where it was has its save on its own disk.
    (stage.apart, stage.cut_off) = (apart.into(), apart.iter().copied().filter(|&id| id >= nodes.into()).collect());
    let up = |id| Event::MachineUp(Machine { id, ..Machine::default() });
    let notices = (0..going).map(|id| Event::MachineOnNotice(id, Duration::from_secs(12)));
    (0..7).map(up).chain(notices).for_each(|event| stage.run.handle(stage.now, event));
    stage.wait(1);
    stage
}

fn tries_of_cut_off_machines(stage: &Stage) -> usize {
    let is_try = |it: &&Action| matches!(it, Action::Spawn { machine, .. } if stage.cut_off.contains(machine));
    stage.actions.iter().filter(is_try).count()
}

/// Each try would take 6 s, and a repair has half of a notice.
#[test]
fn a_repair_under_notice_gets_past_many_cut_off_machines_in_time() {
    let stage = repaired_under_notice(2, 2, &[2, 3, 4]);
    assert_eq!((stage.view().state, stage.view().machines), (State::Complete, vec![5, 6]));
    assert_eq!(tries_of_cut_off_machines(&stage), 0);
}

#[test]
fn a_repair_under_notice_leaves_a_machine_that_stays_but_is_cut_off() {
    let stage = repaired_under_notice(3, 2, &[2]);
    assert_eq!(stage.view().state, State::Complete);
    assert!(stage.view().machines.iter().all(|&machine| machine > 2), "{:?}", stage.view().machines);
}

#[test]
fn a_repair_under_notice_waits_for_successors_that_are_cut_off_for_a_moment() {
    let mut stage = repaired_under_notice(2, 2, &[2, 3, 4, 5, 6]);
    stage.wait(3);
    assert_eq!((stage.run.has_ended(), tries_of_cut_off_machines(&stage)), (false, 0));
    (stage.apart, stage.cut_off) = Default::default();
    stage.wait(4);
    assert_eq!((stage.view().state, stage.view().machines), (State::Complete, vec![2, 3]));
}

#[test]
fn a_zone_that_is_cut_off_gets_no_node_and_holds_up_no_save() {
    let mut stage = Stage::in_zones(2, 2, &[1, 1], |_| {});
    stage.save(5);
    (stage.cut_off, stage.apart) = ((2..8).collect(), (2..8).collect());
    let up = |id| Event::MachineUp(Machine { id, zone: Some(2), ..Machine::default() });
    // The others arrive while the first is probed.
    stage.run.handle(stage.now, up(2));
    stage.run.poll(stage.now).iter().for_each(|action| stage.perform(action));
    (3..8).for_each(|id| stage.run.handle(stage.now, up(id)));
    stage.save(6);
    assert_eq!((stage.view().tasks_saved, tries_of_cut_off_machines(&stage)), (12, 0));
}

#[test]
fn a_run_rests_once_it_has_tried_each_machine_whose_probe_passes_in_vain() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.save(5);
    stage.cut_off = (2..8).collect();
    (2..8).for_each(|id| stage.happen(Event::MachineUp(Machine { id, ..Machine::default() })));
    (0..2).for_each(|id| stage.run.handle(stage.now, Event::MachineOnNotice(id, Duration::ZERO)));
    stage.wait(10);
    assert_eq!((stage.view().state, tries_of_cut_off_machines(&stage)), (State::Running, 6));
}

/// Small packets get through, so no node finds a peer unreachable.
#[test]
fn a_run_whose_early_part_gets_no_copy_leaves_the_machine_that_loses_large_packets() {
    for apart in [vec![1], vec![]] {
        let mut stage = saved();
        stage.apart = apart;
        for _ in 0..12 {
            stage.say(0, Report::Exported(7, 1));
            stage.wait(1);
        }
        assert_eq!(stage.view().machines.contains(&1), stage.apart.is_empty());
    }
}
