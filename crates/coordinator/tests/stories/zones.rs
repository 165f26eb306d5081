//! Copies in different zones.

use std::collections::BTreeSet;

use ledgerline_coordinator::{Ailment, Event, Machine, State};
use ledgerline_core::control::Report;

use crate::stage::{Stage, full};

fn zone_of(stage: &Stage, node: u16) -> u64 {
    stage.zones[stage.nodes[&node].machine as usize]
}

/// The fewest zones that hold a part of the save.
fn spread(stage: &Stage) -> usize {
    let zones = |node: u16, backups: &[u16]| {
        BTreeSet::from_iter(backups.iter().chain([&node]).map(|&disk| zone_of(stage, disk))).len()
    };
    stage.view().nodes.iter().map(|node| zones(node.node, &node.backups)).min().unwrap()
}

fn join(stage: &mut Stage, id: u64, zone: u64) {
    stage.zones.push(zone);
    stage.happen(Event::Room(id, 1));
    stage.happen(Event::MachineUp(Machine { id, zone: Some(zone), ..Machine::default() }));
}

#[test]
fn neighbours_share_a_zone_and_their_copies_do_not() {
    for copies in [2, 3] {
        let stage = Stage::in_zones(9, 9, &[1, 2, 3, 1, 2, 3, 1, 2, 3], |config| config.copies = copies);
        assert_eq!(Vec::from_iter((0..9).map(|node| zone_of(&stage, node))), [1, 1, 1, 2, 2, 2, 3, 3, 3]);
        assert_eq!(spread(&stage), copies.into());
    }
}

#[test]
fn a_run_that_would_fit_one_zone_starts_in_two() {
    let stage = Stage::in_zones(2, 6, &[1, 1, 1, 1, 1, 2], |_| {});
    assert_eq!((spread(&stage), stage.incarnations()), (2, vec![0, 0]));
}

#[test]
fn copies_stay_apart_as_zones_are_lost_and_saves_go_on_in_the_last() {
    let mut stage = Stage::in_zones(6, 6, &[1, 1, 2, 2, 3, 3], |_| {});
    for (tasks, lost, zones) in [(5, [0, 1], 2), (10, [2, 3], 1)] {
        stage.save(tasks);
        lost.into_iter().for_each(|machine| stage.happen(Event::MachineLost(machine)));
        stage.save(tasks + 1);
        assert_eq!(
            (stage.view().state, stage.view().tasks_saved, spread(&stage)),
            (State::Running, 6 * (tasks + 1), zones)
        );
    }
}

#[test]
fn a_zone_that_joins_late_gets_copies_before_more_is_called_saved_and_then_its_share_of_nodes() {
    let mut stage = Stage::in_zones(8, 8, &[1; 8], |_| {});
    stage.save(5);
    stage.work(6);
    join(&mut stage, 8, 2);
    assert_eq!((stage.view().short_of_copies, stage.view().tasks_saved), (8, 40));
    stage.slow_to_copy = true;
    stage.acknowledge(6);
    assert_eq!((spread(&stage), stage.view().tasks_saved), (2, 40));
    stage.slow_to_copy = false;
    (0..8).for_each(|node| stage.copy(node));
    assert_eq!((stage.view().short_of_copies, stage.view().tasks_saved), (0, 48));
    (9..16).for_each(|id| join(&mut stage, id, 2));
    (7..10).for_each(|tasks| stage.save(tasks));
    assert_eq!((0..8).filter(|&node| zone_of(&stage, node) == 2).count(), 4);
    assert_eq!((spread(&stage), stage.view().recoveries), (2, 0));
}

#[test]
fn a_move_to_a_new_zone_waits_for_a_slow_save_but_not_for_one_that_stands_still() {
    for (seconds, recoveries) in [(100, 0), (200, 1)] {
        let mut stage = Stage::in_zones(2, 2, &[1; 2], |_| {});
        stage.save(5);
        stage.work(6);
        join(&mut stage, 2, 2);
        stage.wait(seconds);
        stage.acknowledge(6);
        assert_eq!((spread(&stage), stage.view().recoveries), (2, recoveries));
    }
}

#[test]
fn a_zone_whose_disk_was_full_gets_copies_again_as_soon_as_the_cluster_calls_it_well_or_else_at_a_retry() {
    for is_known in [true, false] {
        let mut stage = Stage::in_zones(3, 3, &[1, 1, 2], |_| {});
        stage.save(5);
        stage.happen(Event::MachineSick(2, is_known.then_some(Ailment::FullDisk)));
        stage.work(6);
        while stage.nodes[&2].machine == 2 {
            stage.wait(2);
            stage.say(0, Report::SaveFailed(stage.announced().unwrap().number, full(2)));
        }
        (7..if is_known { 60 } else { 9 }).for_each(|tasks| stage.save(tasks));
        assert_eq!(spread(&stage), 1);
        stage.happen(Event::MachineSick(2, None));
        (60..if is_known { 62 } else { 72 }).for_each(|tasks| stage.save(tasks));
        assert_eq!((spread(&stage), stage.view().short_of_copies), (2, 0), "{is_known}");
    }
}
