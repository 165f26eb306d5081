//! A record that is lost or may be old. The run never goes back behind what may have been called saved.

use ledgerline_coordinator::*;
use ledgerline_core::control::{Order, Report, Role, RunLayout, TileList};
use ledgerline_core::manifest::Ack;
use ledgerline_core::{NodeId, SaveId};

use crate::stage::Stage;

/// A node's part of a save of `nodes`, which the next node backs up.
fn part(save: SaveId, nodes: NodeId, node: NodeId, tasks: u64) -> Ack {
    let (disks, layout) = (vec![node, (node + 1) % nodes], Some(RunLayout::equal(nodes)));
    Ack { save, node, disks, layout, prefix: tasks, walked: tasks, tasks, heard: vec![] }
}

fn whole(save: SaveId, tasks: u64) -> [Ack; 2] {
    [0, 1].map(|node| part(save, 2, node, tasks))
}

fn with_folders(id: MachineId, folders: &[NodeId]) -> Event {
    with_saves(id, folders, &[])
}

/// Its agent lists these saves in each folder.
fn with_saves(id: MachineId, folders: &[NodeId], saves: &[SaveId]) -> Event {
    let (name, saves) = (format!("m{id}"), folders.iter().flat_map(|&node| saves.iter().map(move |&it| (node, it))));
    Event::MachineUp(Machine {
        id,
        name,
        share: 1,
        folders: folders.into(),
        saves: saves.collect(),
        ..Machine::default()
    })
}

/// The save after the record's, which a node may have been writing when it left a folder.
fn next_save(stage: &Stage) -> SaveId {
    let save = stage.announced().unwrap();
    SaveId { number: save.number + 1, ..save }
}

/// All processes end, and a new leader takes `record`. It knows of `members` machines, and hears from those in `up`.
fn elect(stage: &mut Stage, record: Option<Record>, members: u64, up: &[(MachineId, &[NodeId])]) {
    stage.nodes.clear();
    stage.actions.clear();
    stage.config.seed += 1;
    stage.run = Coordinator::new(stage.config.clone(), record, stage.now);
    (0..members).for_each(|id| stage.run.name_machine(id, &format!("m{id}")));
    up.iter().for_each(|(id, folders)| stage.run.handle(stage.now, with_folders(*id, folders)));
    stage.settle();
}

/// The saves from which a node has been started to compute.
fn starts(stage: &Stage) -> Vec<Option<SaveId>> {
    let start = |action: &Action| match action {
        Action::Order(_, _, Order::Start(start)) if start.role == Role::Compute => Some(start.save),
        _ => None,
    };
    let mut saves = Vec::from_iter(stage.actions.iter().filter_map(start));
    saves.dedup();
    saves
}

#[test]
fn without_its_record_and_a_part_of_its_save_a_run_stops_with_names_each_time_until_the_part_is_back() {
    let (mut stage, save) = (Stage::new(4, 4, |_| {}), SaveId { epoch: 1, number: 3 });
    (stage.own_parts, stage.doomed) = ([1, 2, 3].map(|node| part(save, 4, node, 5)).into(), vec![0]);
    elect(&mut stage, None, 4, &[(0, &[]), (1, &[]), (2, &[2]), (3, &[3])]);
    stage.wait(20);
    assert_eq!((stage.view().state, stage.view().missing_tiles), (State::Stalled, vec!["depth-0".into()]));
    stage.wait(300);
    stage.assert_failed(3, &["depth-0", "Bring back the missing folders"]);
    assert_eq!(starts(&stage), []);

    // That try has left a record, and an empty folder in place of each missing one.
    let (all, record): ([(_, &[NodeId]); 4], _) = ([(0, &[0]), (1, &[1]), (2, &[2]), (3, &[3])], stage.record.clone());
    elect(&mut stage, record, 4, &all);
    stage.wait(320);
    stage.assert_failed(3, &["depth-0"]);

    stage.own_parts.push(part(save, 4, 0, 5));
    stage.doomed.clear();
    let record = stage.record.clone();
    elect(&mut stage, record, 4, &all);
    assert_eq!((starts(&stage), stage.view().tasks_saved), (vec![Some(save)], 20));
}

#[test]
fn a_first_save_that_was_never_finished_holds_up_no_run() {
    for has_record in [false, true] {
        let mut stage = Stage::new(2, 2, |_| {});
        stage.work(5);
        stage.wait(1);
        stage.own_parts = vec![part(stage.announced().unwrap(), 2, 0, 5)];
        let record = stage.record.clone().filter(|_| has_record);
        elect(&mut stage, record, 2, &[(0, &[0]), (1, &[1])]);
        assert_eq!(starts(&stage), [None]);
    }
}

#[test]
fn without_its_record_a_run_takes_no_older_save_while_two_machines_could_hold_a_later_one() {
    let (mut stage, [old, new]) = (Stage::new(2, 2, |_| {}), [1, 9].map(|number| SaveId { epoch: 1, number }));
    stage.on_disks = whole(old, 5).into();
    elect(&mut stage, None, 4, &[(0, &[0]), (1, &[1])]);
    stage.wait(100);
    assert_eq!((stage.view().state, starts(&stage)), (State::Stalled, vec![]));
    assert!(stage.view().error.unwrap().contains("Bring back m2, m3"));
    stage.on_disks.extend(whole(new, 8));
    stage.happen(with_folders(2, &[0]));
    assert_eq!(starts(&stage), [Some(new)]);
}

#[test]
fn a_record_from_before_the_first_save_is_not_believed_while_an_owner_and_its_backup_are_away() {
    let mut stage = Stage::new(2, 2, |_| {});
    let old = stage.record.clone();
    stage.save(5);
    elect(&mut stage, old, 4, &[(2, &[]), (3, &[])]);
    stage.wait(100);
    assert_eq!((stage.view().state, starts(&stage)), (State::Stalled, vec![]));
    // The record has lost the names of those machines by now, and not its doubt.
    let record = stage.record.clone();
    elect(&mut stage, record, 4, &[(2, &[0]), (3, &[1])]);
    stage.wait(320);
    stage.assert_failed(3, &["m0, m1"]);
}

#[test]
fn machines_that_a_run_never_used_hold_up_neither_its_start_nor_its_resumption() {
    let mut stage = Stage::new(2, 2, |_| {});
    elect(&mut stage, None, 9, &[(0, &[]), (1, &[])]);
    assert_eq!(starts(&stage), [None]);
    stage.save(5);
    let (save, record) = (stage.announced().unwrap(), stage.record.clone());
    stage.on_disks = whole(save, 5).into();
    elect(&mut stage, record, 9, &[(0, &[0]), (2, &[])]);
    stage.wait(20);
    assert_eq!((starts(&stage), stage.view().state), (vec![Some(save)], State::Running));
}

/// The committed save, and a later one that is whole and has not committed.
fn with_a_later_save_on_the_disks() -> (Stage, SaveId, SaveId) {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.save(5);
    let committed = stage.announced().unwrap();
    stage.work(8);
    stage.wait(1);
    let found = stage.announced().unwrap();
    stage.on_disks = [whole(committed, 5), whole(found, 8)].concat();
    (stage, committed, found)
}

#[test]
fn the_committed_save_is_still_used_if_a_later_one_that_the_search_took_has_rotted() {
    let (mut stage, committed, found) = with_a_later_save_on_the_disks();
    let record = stage.record.clone();
    stage.rotten = vec![found];
    elect(&mut stage, record, 2, &[(0, &[0]), (1, &[1])]);
    stage.wait(20);
    assert_eq!(starts(&stage), [Some(found), Some(committed)]);
    assert_eq!((stage.view().state, stage.view().tasks_saved), (State::Running, 10));
}

/// The simulator met this with `--focus disks`: the copies of the committed save add up again in the second search.
#[test]
fn a_search_returns_to_the_committed_save_that_it_had_given_up_for_a_later_one() {
    let (mut stage, committed, found) = with_a_later_save_on_the_disks();
    let record = stage.record.clone();
    stage.rotten = vec![committed, found];
    elect(&mut stage, record, 2, &[(0, &[0]), (1, &[1])]);
    assert_eq!(stage.view().state, State::Stalled);
    stage.rotten = vec![found];
    stage.wait(100);
    assert_eq!((stage.view().state, starts(&stage).last()), (State::Running, Some(&Some(committed))));
}

#[test]
fn nodes_that_were_given_up_do_not_vouch_for_an_old_record_beside_a_folder_that_it_does_not_name() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.save(5);
    let (old, record) = (stage.announced().unwrap(), stage.record.clone());
    let new = SaveId { number: old.number + 7, ..old };
    stage.on_disks = [whole(old, 5), whole(new, 8)].concat();
    stage.actions.clear();
    stage.run = Coordinator::new(Config { seed: 2, ..stage.config.clone() }, record, stage.now);
    stage.run.handle(stage.now, with_saves(2, &[0, 1], &[new]));
    stage.connect(2);
    assert_eq!((starts(&stage), stage.view().tasks_saved), (vec![Some(new)], 16));
}

#[test]
fn folders_that_a_search_has_made_count_once_the_run_has_gone_on_in_them() {
    let mut stage = Stage::new(2, 2, |_| {});
    elect(&mut stage, None, 2, &[(0, &[0]), (1, &[])]);
    stage.work(5);
    stage.wait(1);
    stage.own_parts = vec![part(stage.announced().unwrap(), 2, 0, 5)];
    let record = stage.record.clone();
    elect(&mut stage, record, 2, &[(0, &[0]), (1, &[1])]);
    assert_eq!(starts(&stage), [None]);
}

#[test]
fn a_manifest_from_before_a_reshard_puts_no_true_record_in_doubt() {
    let mut stage = Stage::new(2, 2, |config| config.machines = 2);
    stage.save(5);
    let (old, record) = (stage.announced().unwrap(), stage.record.clone());
    (stage.on_disks, stage.config.nodes) = (whole(old, 5).into(), 1);
    elect(&mut stage, record, 2, &[(0, &[0]), (1, &[1])]);
    stage.wait(1);
    stage.acknowledge(10);
    let (new, record) = (stage.announced().unwrap(), stage.record.clone());
    assert_eq!(stage.view().reshards, 1);
    stage.on_disks.push(Ack { disks: vec![0, 1], ..part(new, 1, 0, 10) });
    elect(&mut stage, record, 4, &[(0, &[0]), (1, &[1])]);
    stage.wait(20);
    assert_eq!((stage.view().state, starts(&stage)), (State::Running, vec![Some(new)]));
}

#[test]
fn a_run_without_a_save_waits_only_for_its_own_machines() {
    let mut stage = Stage::new(2, 2, |_| {});
    let record = stage.record.clone();
    elect(&mut stage, record, 6, &[(2, &[]), (3, &[])]);
    stage.wait(100);
    assert_eq!((stage.view().state, starts(&stage)), (State::Stalled, vec![]));
    assert!(stage.view().error.unwrap().contains("Bring back m0, m1, or"));
    stage.happen(with_folders(0, &[0]));
    assert_eq!((stage.view().state, starts(&stage)), (State::Running, vec![None]));
}

#[test]
fn a_run_without_a_save_does_not_wait_for_drained_machines() {
    let mut stage = Stage::new(2, 2, |_| {});
    let record = stage.record.clone();
    elect(&mut stage, record, 4, &[(2, &[]), (3, &[])]);
    (0..2).for_each(|machine| stage.happen(Event::MachineDraining(machine)));
    stage.wait(20);
    assert_eq!((stage.view().state, starts(&stage)), (State::Running, vec![None]));
}

#[test]
fn a_trace_of_a_save_that_the_record_does_not_know_makes_it_wait_for_any_two_machines() {
    let mut stage = Stage::new(2, 2, |_| {});
    let old = stage.record.clone();
    stage.save(5);
    stage.own_parts = vec![part(stage.announced().unwrap(), 2, 0, 5)];
    elect(&mut stage, old, 5, &[(2, &[0]), (3, &[])]);
    stage.wait(20);
    stage.happen(with_folders(0, &[0, 1]));
    stage.wait(100);
    assert_eq!((stage.view().state, starts(&stage)), (State::Stalled, vec![]));
    assert!(stage.view().error.unwrap().contains("Bring back m1, m4"));
}

#[test]
fn an_interrupted_reshards_save_is_deleted_once_the_old_one_has_its_copies_unless_the_record_is_lost() {
    let all: [(_, &[NodeId]); 2] = [(0, &[0]), (1, &[1])];
    let settled = |stage: &Stage| {
        let base =
            |it: &Action| if let Action::Broadcast(_, Order::Settled(base)) = it { Some(base.clone()) } else { None };
        Vec::from_iter(stage.actions.iter().filter_map(base))
    };
    for has_record in [true, false] {
        let mut stage = Stage::new(2, 2, |_| {});
        stage.save(5);
        let save = stage.announced().unwrap();
        (stage.on_disks, stage.config.nodes) = (whole(save, 5).into(), 3);
        let record = stage.record.clone();
        elect(&mut stage, record, 2, &all);
        stage.wait(1);
        stage.on_disks.push(part(stage.announced().unwrap(), 3, 0, 3));

        (stage.slow_to_copy, stage.config.nodes) = (true, 4);
        let record = stage.record.clone().filter(|_| has_record);
        elect(&mut stage, record, 2, &all);
        stage.copy(0);
        assert!(settled(&stage).is_empty());
        stage.copy(1);
        stage.wait(5);
        assert_eq!(settled(&stage), Vec::from_iter(has_record.then_some([save])));
    }
}

#[test]
fn the_last_confirmed_save_outlasts_reshards_of_one_that_was_only_found() {
    let (mut stage, confirmed, found) = with_a_later_save_on_the_disks();
    for nodes in [3, 4] {
        stage.config.nodes = nodes;
        let record = stage.record.clone();
        elect(&mut stage, record, 2, &[(0, &[0]), (1, &[1])]);
        let epoch = stage.nodes[&0].process.instance.epoch;
        stage.on_disks.push(part(SaveId { epoch, number: 1 }, nodes, 0, 3));
    }
    let is_it = |it: &Action| matches!(it, Action::Broadcast(_, Order::Settled(kept)) if *kept == [found, confirmed]);
    assert!(stage.actions.iter().any(is_it));
}

#[test]
fn an_old_record_deletes_no_leftovers() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.save(5);
    let (old, epoch) = (stage.record.clone(), stage.announced().unwrap().epoch);
    let [confirmed, found] = [11, 12].map(|number| SaveId { epoch, number });
    stage.on_disks = [whole(confirmed, 28), whole(found, 31)].concat();
    stage.config.nodes = 3;
    elect(&mut stage, old, 2, &[(0, &[0]), (1, &[1])]);
    stage.wait(5);
    assert_eq!(stage.record.as_ref().unwrap().save(), Some(found));
    assert!(!stage.actions.iter().any(|it| matches!(it, Action::Broadcast(_, Order::Settled(_)))));
}

#[test]
fn a_later_part_without_tasks_shows_that_the_record_is_old() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.save(5);
    let (old, later) = (stage.record.clone(), SaveId { epoch: 1, number: 9 });
    stage.own_parts = vec![Ack { tasks: 0, ..part(later, 2, 0, 38) }];
    elect(&mut stage, old, 2, &[(0, &[0]), (1, &[1])]);
    let is_noticed = |it: &Action| matches!(it, Action::Log(line) if line.contains("record of the run is out of date"));
    assert!(stage.actions.iter().any(is_noticed));
}

/// Two machines that were given up still have the old record's save. One part of a later save is within reach.
#[test]
fn an_old_record_is_not_believed_when_the_run_resumes_with_another_node_count() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.save(5);
    let (old, record) = (stage.announced().unwrap(), stage.record.clone());
    let later = SaveId { number: old.number + 4, ..old };
    (stage.on_disks, stage.own_parts, stage.config.nodes) = (whole(old, 5).into(), vec![part(later, 2, 0, 8)], 3);
    elect(&mut stage, record, 4, &[(0, &[0]), (1, &[1])]);
    stage.wait(20);
    assert_eq!((stage.view().state, stage.announced()), (State::Stalled, None));
    assert!(stage.view().error.unwrap().contains("Bring back m2, m3"));

    stage.on_disks.extend(whole(later, 8));
    stage.happen(with_folders(2, &[1]));
    stage.wait(1);
    assert_eq!(stage.nodes[&0].start.as_ref().unwrap().save, Some(later));
}

#[test]
fn under_another_node_count_only_a_process_that_the_record_does_not_know_puts_it_in_doubt() {
    for (later_epoch, later_incarnation) in [(0, 0), (0, 1), (1, 0)] {
        let mut stage = Stage::new(2, 2, |_| {});
        stage.save(5);
        let instance = &mut stage.nodes.get_mut(&0).unwrap().process.instance;
        instance.epoch ^= later_epoch;
        instance.incarnation += later_incarnation;
        (stage.config.nodes, stage.config.seed) = (3, stage.config.seed + 1);
        stage.run = Coordinator::new(stage.config.clone(), stage.record.clone(), stage.now);
        stage.connect(2);
        assert_eq!(stage.record.unwrap().is_in_doubt(), (later_epoch, later_incarnation) != (0, 0));
    }
}

#[test]
fn a_folder_that_the_record_knows_to_be_left_restarts_nobody_unless_a_machine_is_out_of_sight() {
    for members in [4, 5] {
        let mut stage = Stage::new(3, 4, |_| {});
        stage.save(5);
        let left = stage.nodes[&1].machine;
        stage.happen(Event::Move(1));
        stage.run = Coordinator::new(Config { seed: 2, ..stage.config.clone() }, stage.record.clone(), stage.now);
        (0..members).for_each(|id| stage.run.name_machine(id, &format!("m{id}")));
        stage.run.handle(stage.now, with_saves(left, &[1], &[next_save(&stage)]));
        stage.connect(4);
        stage.wait(30);
        assert_eq!(stage.incarnations()[0] > 0, members == 5);
    }
}

#[test]
fn with_a_machine_out_of_sight_a_left_folder_restarts_nobody_if_no_later_process_was_started_there() {
    for (later_by, restarts) in [(0, false), (2, true)] {
        let mut stage = Stage::new(3, 4, |_| {});
        stage.save(5);
        let (id, first) = (stage.nodes[&1].machine, stage.nodes[&1].process.instance);
        stage.happen(Event::Move(1));
        stage.run = Coordinator::new(Config { seed: 2, ..stage.config.clone() }, stage.record.clone(), stage.now);
        (0..5).for_each(|id| stage.run.name_machine(id, &format!("m{id}")));
        let last_starts = vec![Instance { incarnation: first.incarnation + later_by, ..first }];
        let (folders, saves) = (vec![1], vec![(1, next_save(&stage))]);
        stage
            .run
            .handle(stage.now, Event::MachineUp(Machine { id, folders, saves, last_starts, ..Machine::default() }));
        stage.connect(4);
        stage.wait(30);
        assert_eq!(stage.incarnations()[0] > 0, restarts);
    }
}

/// A machine that was cut off comes back, with a process that is still alive.
fn returns_with(stage: &mut Stage, id: MachineId, process: Process) {
    let (folders, processes) = (vec![process.instance.node], vec![(process, LatestReports::default())]);
    stage.happen(Event::MachineUp(Machine { id, folders, processes, ..Machine::default() }));
    stage.wait(20);
}

#[test]
fn a_process_that_the_run_has_left_behind_puts_no_true_record_in_doubt() {
    // It is of an epoch with a save, of one without, or of this epoch and beyond the present node count.
    for left_at in 0..3 {
        let all: [(_, &[NodeId]); 3] = [(0, &[0]), (1, &[1]), (2, &[2])];
        let mut stage = Stage::new(3, 3, |_| {});
        stage.save(4);
        let mut processes = vec![stage.nodes[&2].process.clone()];
        for nodes in [4, 2] {
            stage.config.nodes = nodes;
            stage.slow_to_copy = nodes == 4;
            let record = stage.record.clone();
            elect(&mut stage, record, 3, &all);
            processes.push(stage.nodes[&2].process.clone());
        }
        stage.wait(1);
        stage.acknowledge(6);
        assert_eq!(stage.view().nodes.len(), 2);
        stage.nodes.retain(|&node, _| node < 2);
        stage.run = Coordinator::new(Config { seed: 9, ..stage.config.clone() }, stage.record.clone(), stage.now);
        (0..6).for_each(|id| stage.run.name_machine(id, &format!("m{id}")));
        stage.connect(3);
        stage.wait(20);
        returns_with(&mut stage, 3, processes.swap_remove(left_at));
        assert_eq!((stage.view().state, stage.record.unwrap().is_in_doubt()), (State::Running, false), "{left_at}");
    }
}

#[test]
fn a_run_that_was_stopped_without_a_save_starts_again_on_any_machines() {
    let mut stage = Stage::new(2, 2, |_| {});
    let record = stage.record.clone().map(|record| record.moving(true));
    elect(&mut stage, record, 4, &[(2, &[]), (3, &[])]);
    stage.wait(20);
    assert_eq!((stage.view().state, starts(&stage)), (State::Running, vec![None]));
}

#[test]
fn a_wait_for_a_first_save_names_the_tiles_and_ends_when_its_machines_are_forgotten() {
    let mut stage = Stage::new(2, 2, |_| {});
    let record = stage.record.clone();
    elect(&mut stage, record, 4, &[(2, &[]), (3, &[])]);
    stage.wait(20);
    assert_eq!(stage.view().missing_tiles, ["depth-0", "depth-1"]);
    stage.run.keep_members(|machine| machine >= 2);
    stage.wait(1);
    assert_eq!((stage.view().state, starts(&stage)), (State::Running, vec![None]));
}

#[test]
fn a_run_that_may_have_lost_its_record_waits_only_while_machines_are_out_of_sight() {
    for (members, state) in [(2, State::Running), (4, State::Stalled)] {
        let mut stage = Stage::new(2, 0, |config| config.machines = 2);
        stage.run.doubt_record();
        (0..members).for_each(|id| stage.run.name_machine(id, &format!("m{id}")));
        stage.connect(2);
        stage.wait(100);
        assert_eq!(stage.view().state, state);
    }
}

/// Only an anchor tells this record from a new run's, and a new run must not wait for machines that it never used.
#[test]
fn a_run_with_no_record_and_no_cause_for_doubt_waits_for_no_machine() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.save(5);
    elect(&mut stage, None, 4, &[(2, &[]), (3, &[])]);
    stage.wait(100);
    assert_eq!(starts(&stage), [None]);
}

#[test]
fn the_newest_tiles_of_a_save_that_was_only_found_are_named_without_the_program() {
    let (mut stage, _, found) = with_a_later_save_on_the_disks();
    let late = TileList { declared: vec![(9, "late".into())], ..TileList::default() };
    stage.say(0, Report::Tiles(late.clone()));
    let record = stage.record.clone();
    elect(&mut stage, record, 2, &[(0, &[0]), (1, &[1])]);
    assert_eq!(starts(&stage), [Some(found)]);
    stage.say(0, Report::RestoredTiles(found, late));
    stage.say(1, Report::RestoredTiles(found, TileList::default()));
    (0..2).for_each(|id| stage.run.handle(stage.now, Event::MachineLost(id)));
    stage.wait(1);
    assert!(stage.view().missing_tiles.contains(&"late".into()));
}

/// Node 0 saves again before its walk is back where it declared that tile.
#[test]
fn the_newest_tiles_of_a_found_save_are_named_although_another_commits_first() {
    let (mut stage, _, found) = with_a_later_save_on_the_disks();
    let record = stage.record.clone();
    elect(&mut stage, record, 2, &[(0, &[0]), (1, &[1])]);
    stage.save(9);
    assert_eq!(stage.view().tasks_saved, 18);
    stage.say(0, Report::RestoredTiles(found, TileList { declared: vec![(9, "late".into())], ..TileList::default() }));
    (0..2).for_each(|id| stage.run.handle(stage.now, Event::MachineLost(id)));
    stage.wait(1);
    assert!(stage.view().missing_tiles.contains(&"depth-0".into()));
    assert!(stage.view().missing_tiles.contains(&"late".into()));
}

#[test]
fn a_stall_says_that_more_tiles_may_be_missing_until_every_node_has_listed_a_found_save() {
    for listed in 0..=2 {
        let (mut stage, _, found) = with_a_later_save_on_the_disks();
        let record = stage.record.clone();
        elect(&mut stage, record, 2, &[(0, &[0]), (1, &[1])]);
        stage.save(9);
        (0..listed).for_each(|node| stage.say(node, Report::RestoredTiles(found, TileList::default())));
        (0..2).for_each(|id| stage.run.handle(stage.now, Event::MachineLost(id)));
        stage.wait(1);
        assert_eq!(stage.view().error.unwrap().contains("perhaps newer ones"), listed < 2);
    }
}

#[test]
fn a_machine_that_returns_with_an_unknown_folder_costs_work_only_if_that_may_have_a_later_save() {
    for (other_epoch, later_by, restarts) in [(0, -1, false), (0, 0, false), (0, 1, true), (1, -1, true)] {
        let mut stage = Stage::new(2, 2, |_| {});
        [3, 5].into_iter().for_each(|tasks| stage.save(tasks));
        let save = stage.announced().unwrap();
        stage.on_disks = whole(save, 5).into();
        stage.work(9);
        stage.run = Coordinator::new(Config { seed: 2, ..stage.config.clone() }, stage.record.clone(), stage.now);
        stage.connect(2);
        assert_eq!((stage.view().state, stage.incarnations()), (State::Running, vec![0, 0]));
        stage.actions.clear();
        let held = SaveId { epoch: save.epoch ^ other_epoch, number: save.number.saturating_add_signed(later_by) };
        stage.happen(with_saves(2, &[0], &[held]));
        stage.wait(20);
        assert_eq!((stage.view().state, stage.view().tasks_saved), (State::Running, 10));
        assert_eq!(starts(&stage), Vec::from_iter(restarts.then_some(Some(save))));
    }
}

/// An old record looks the same, and its machines may hold a save. Only the voters can tell.
#[test]
fn a_run_that_loses_its_leader_and_all_machines_before_its_first_save_starts_again_if_most_voters_stayed_up() {
    let voters = |boots: &[u64]| Event::Voters(Voters { count: 5, boots: boots.iter().copied().collect() });
    for (boots, expected) in [(&[3, 4, 5][..], vec![None]), (&[4, 5, 6, 7], vec![]), (&[], vec![])] {
        let mut stage = Stage::new(2, 0, |config| config.machines = 2);
        stage.run.handle(stage.now, voters(&[1, 2, 3, 4, 5]));
        stage.connect(2);
        let record = stage.record.clone();
        assert_eq!((stage.view().state, stage.announced()), (State::Running, None));
        elect(&mut stage, record, 4, &[(2, &[]), (3, &[])]);
        stage.happen(voters(boots));
        stage.wait(100);
        assert_eq!(starts(&stage), expected);
    }
}

/// The later save was on m2, which has been emptied, and on m3.
#[test]
fn without_its_record_a_run_waits_for_the_one_machine_beside_an_emptied_one_until_it_returns_or_leaves() {
    for returns in [true, false] {
        let (mut stage, [old, new]) = (Stage::new(2, 2, |_| {}), [1, 9].map(|number| SaveId { epoch: 1, number }));
        stage.on_disks = whole(old, 5).into();
        elect(&mut stage, None, 4, &[(0, &[0]), (1, &[1]), (2, &[])]);
        stage.wait(100);
        assert_eq!((stage.view().state, starts(&stage)), (State::Stalled, vec![]));
        assert!(stage.view().error.unwrap().contains("Bring back m3, or"));
        if returns {
            stage.on_disks.extend(whole(new, 8));
            stage.happen(with_folders(3, &[0]));
        } else {
            stage.run.keep_members(|machine| machine < 3);
            stage.wait(1);
        }
        assert_eq!(starts(&stage), [Some(if returns { new } else { old })]);
    }
}

#[test]
fn a_record_from_before_the_first_save_is_not_believed_while_one_machine_is_emptied_and_its_partner_is_away() {
    for is_back_at_once in [true, false] {
        let mut stage = Stage::new(2, 2, |_| {});
        let old = stage.record.clone();
        stage.save(5);
        let up: [(_, &[NodeId]); 2] = [(2, &[]), (0, &[])];
        elect(&mut stage, old, 3, &up[..1 + usize::from(is_back_at_once)]);
        stage.wait(20);
        if !is_back_at_once {
            stage.happen(with_folders(0, &[]));
        }
        stage.wait(100);
        assert_eq!((stage.view().state, starts(&stage)), (State::Stalled, vec![]));
        assert!(stage.view().error.unwrap().contains("Bring back m1, or"));
    }
}

/// Node 1's part of the later save is gone from m0 and m1, or has rotted there. Its last copy is on m2.
#[test]
fn without_its_record_a_run_waits_for_one_machine_if_a_later_save_lacks_a_part() {
    for has_rotted in [false, true] {
        let (mut stage, [old, new]) = (Stage::new(2, 2, |_| {}), [1, 9].map(|number| SaveId { epoch: 1, number }));
        stage.on_disks = [&whole(old, 5), &whole(new, 8)[..1 + usize::from(has_rotted)]].concat();
        stage.rotten = vec![new];
        elect(&mut stage, None, 3, &[(0, &[0]), (1, &[1])]);
        stage.wait(100);
        assert_eq!((stage.view().state, starts(&stage).contains(&Some(old))), (State::Stalled, false));
        (stage.on_disks, stage.rotten) = ([whole(old, 5), whole(new, 8)].concat(), vec![]);
        stage.happen(with_folders(2, &[1]));
        stage.wait(20);
        assert_eq!((stage.view().state, stage.view().tasks_saved), (State::Running, 16));
    }
}
