//! Rare orders of events. The simulator met each about once in a million seeds, and a seed's meaning changes with the code.

use std::time::Duration;

use ledgerline_coordinator::*;
use ledgerline_core::control::{Mark, Order, Report, WalkEnd};
use ledgerline_core::manifest::Ack;

use crate::stage::Stage;

#[test]
fn a_save_that_the_last_task_overtakes_is_abandoned_and_the_one_before_stays() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.save(5);
    let committed = stage.announced().unwrap().number;
    stage.work(9);
    stage.wait(20);
    let begun = stage.announced().unwrap().number;
    assert!(begun > committed);
    stage.actions.clear();
    (0..2).for_each(|node| stage.say(node, Report::Computed));
    let abandoned = stage.actions.iter().filter_map(|action| match *action {
        Action::Broadcast(_, Order::Abandoned { after, before }) => Some((after, before)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(abandoned), [(committed, begun + 1)]);
    assert_eq!(stage.view().tasks_saved, 10);
}

#[test]
fn saved_tasks_count_as_executed_although_their_node_is_lost_before_its_next_status() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.work(3);
    stage.wait(1);
    let (save, layout) = (stage.announced().unwrap(), Some(stage.layout()));
    for node in 0..2 {
        let (disks, layout) = (vec![node, 1 - node], layout.clone());
        stage.note(
            node,
            Report::Saved(Ack { save, node, disks, layout, prefix: 5, walked: 5, tasks: 5, heard: vec![] }),
        );
    }
    (0..2).for_each(|machine| stage.run.handle(stage.now, Event::MachineLost(machine)));
    assert_eq!(stage.view().counters.tasks_executed, 10);
}

/// The disk that stays carries what has been found so far. The store's tests show how two damaged folders add up.
#[test]
fn the_search_for_a_damaged_save_moves_only_one_of_its_disks_at_a_time() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.save(5);
    stage.happen(Event::MachineUp(Machine { id: 2, folders: vec![0, 1], ..Machine::default() }));
    stage.actions.clear();
    stage.doomed = vec![0];
    stage.kill(0, None);

    let (mut homes, mut tries) = ([0, 1], Vec::new());
    for action in &stage.actions {
        match action {
            Action::Spawn { machine, instance, .. } => homes[usize::from(instance.node)] = *machine,
            Action::Order(_, Instance { node: 0, .. }, Order::Start(_)) => tries.push(homes),
            _ => {}
        }
    }
    assert!((0..2).all(|disk| tries.iter().any(|homes| homes[disk] == 2)), "{tries:?}");
    assert!(tries.windows(2).all(|pair| (0..2).any(|disk| pair[0][disk] == pair[1][disk])), "{tries:?}");
}

#[test]
fn a_copy_that_comes_back_just_before_a_stall_times_out_is_found() {
    let mut stage = Stage::new(4, 2, |config| config.stall_timeout = Duration::from_secs(60));
    stage.save(5);
    stage.doomed = vec![0];
    stage.kill(0, None);
    stage.wait(59);
    assert_eq!(stage.view().state, State::Stalled);
    stage.doomed.clear();
    stage.wait(2);
    assert_eq!(stage.view().state, State::Running);
}

/// It would otherwise file a part of that save, which could be restored once the record is lost.
#[test]
fn a_replaced_node_that_returns_as_a_save_is_announced_is_killed_before_it_hears_of_the_save() {
    let is_save = |action: &Action| matches!(action, Action::Broadcast(_, Order::Save(_)));
    // The machine connects after each poll in turn, until the save has gone out before it does.
    for polls in 0.. {
        let mut stage = Stage::new(3, 3, |_| {});
        stage.save(5);
        let replaced = (stage.nodes[&0].process.clone(), stage.nodes[&0].latest.clone());
        stage.happen(Event::MachineLost(0));
        stage.work(8);
        stage.settle();
        stage.actions.clear();
        stage.now += Duration::from_secs(1);
        for _ in 0..polls {
            stage.run.poll(stage.now).iter().for_each(|action| stage.perform(action));
        }
        if stage.actions.iter().any(is_save) {
            return assert!(polls > 1, "the announcement never waited for its record");
        }
        stage.happen(Event::MachineUp(Machine { id: 0, processes: vec![replaced], ..Machine::default() }));
        let killed = stage.actions.iter().position(|action| matches!(action, Action::Kill(0, _)));
        assert!(killed.unwrap() < stage.actions.iter().position(is_save).unwrap(), "{:?}", stage.actions);
    }
}

#[test]
fn a_run_ends_although_a_process_beyond_its_layout_restarts_at_its_last_task() {
    // A run that shrinks before its first save keeps its third process.
    let mut stage = Stage::new(3, 3, |config| config.save_every = SaveEvery::Never);
    stage.nodes.clear();
    stage.run = Coordinator::new(Config { nodes: 2, ..stage.config.clone() }, stage.record.clone(), stage.now);
    stage.connect(3);

    let instance = stage.nodes.remove(&2).unwrap().process.instance;
    stage.run.handle(stage.now, Event::Exited { instance, signalled: true, how: "signal 9".into(), crash: None });
    let mut spawns = Vec::new();
    while let actions @ [_, ..] = &stage.run.poll(stage.now)[..] {
        for action in actions {
            match action {
                Action::Spawn { .. } => spawns.push(action.clone()),
                _ => stage.perform(action),
            }
        }
    }
    for report in [Report::Computed, Report::Delivered] {
        (0..2).for_each(|node| stage.say(node, report.clone()));
    }
    let [late] = &spawns[..] else { panic!("{spawns:?}") };
    stage.perform(late);
    stage.wait(10);
    assert!(matches!(stage.actions.last(), Some(Action::Collect(parts)) if parts.len() == 2), "{:?}", stage.view());
}

/// A walk's hash covers the shares, and an old record can have the nodes' epoch without their shares.
#[test]
fn marks_from_before_a_record_is_shown_to_be_old_are_not_held_against_the_program() {
    let by_a_probe = |stage: &mut Stage| stage.set(1, |status| status.probe += 10);
    let by_an_incarnation = |stage: &mut Stage| {
        let mut process = stage.nodes[&1].process.clone();
        process.instance.incarnation += 1;
        stage.happen(Event::Spawned(1, process));
    };
    for show_up in [by_a_probe, by_an_incarnation] {
        let marks = |hash| Report::Marks(vec![Mark { position: 6, hash, what: "task 6".into() }]);
        let mut stage = Stage::new(2, 2, |_| {});
        stage.save(5);
        stage.run = Coordinator::new(Config { seed: 2, ..stage.config.clone() }, stage.record.clone(), stage.now);
        stage.connect(2);
        stage.say(0, marks(1));
        show_up(&mut stage);
        stage.settle();
        assert_eq!(stage.incarnations(), [1, 1]);
        stage.say(0, marks(2));
        assert_eq!((stage.view().state, stage.view().error), (State::Running, None));
    }
}

/// The report takes the list's size and hash from the view, and `verify` holds the results to them.
#[test]
fn a_collection_that_outlasts_its_record_completes_with_the_list_that_it_gathered() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.save(5);
    stage.run = Coordinator::new(Config { seed: 2, ..stage.config.clone() }, stage.record.clone(), stage.now);
    stage.connect(2);
    let end = WalkEnd { position: 14, tasks: 12, tiles: 3, list_hash: 7, walk_hash: 8 };
    for report in [Report::Walked(end), Report::Computed, Report::Delivered] {
        (0..2).for_each(|node| stage.say(node, report.clone()));
    }
    assert!(matches!(stage.actions.last(), Some(Action::Collect(_))));
    stage.set(1, |status| status.probe += 10);
    stage.settle();
    assert_eq!(stage.incarnations(), [1, 1]);
    stage.happen(Event::Collected);
    let view = stage.view();
    assert_eq!((view.state, view.tasks_done, view.walk), (State::Complete, 12, Some(end)));
}

#[test]
fn a_backup_that_freezes_with_a_probe_unanswered_holds_up_saves_only_until_it_is_lost() {
    let mut stage = Stage::new(2, 3, |_| {});
    stage.save(5);
    stage.work(8);
    stage.wait(1);
    stage.frozen.push(1);
    stage.acknowledge(8);
    let committed = stage.announced();
    stage.work(9);
    stage.wait(2);
    assert_eq!((stage.announced(), stage.view().tasks_saved), (committed, 10));
    stage.frozen.clear();
    stage.happen(Event::MachineLost(stage.nodes[&1].machine));
    assert_eq!(stage.nodes[&1].start.as_ref().unwrap().save, committed);
    stage.save(12);
    assert_eq!(stage.view().tasks_saved, 24);
}
