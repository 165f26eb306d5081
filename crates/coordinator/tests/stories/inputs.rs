//! Machines that each have their own copies of the inputs, and must vouch for them.

use ledgerline_coordinator::*;
use ledgerline_core::NodeId;
use ledgerline_core::control::{Mark, Order, Report, TileList, Values, WalkEnd};

use crate::stage::Stage;

/// Three nodes that have saved, each on a machine of its own, and a spare machine.
fn saved(has_inputs: bool) -> Stage {
    let mut stage = Stage::new(3, 4, |config| (config.copies_inputs, config.has_inputs) = (true, has_inputs));
    stage.save(5);
    stage
}

fn lose(stage: &mut Stage, node: NodeId) {
    stage.happen(Event::MachineLost(stage.nodes[&node].machine));
}

/// Moves a node, and returns the process that it leaves behind.
fn move_away(stage: &mut Stage, node: NodeId) -> Instance {
    let instance = stage.nodes[&node].process.instance;
    stage.happen(Event::Move(node));
    instance
}

fn end(stage: &mut Stage, instance: Instance) {
    stage.happen(Event::Exited { instance, signalled: true, how: String::new(), crash: None });
}

fn elect(stage: &mut Stage) {
    stage.run = Coordinator::new(Config { seed: 2, ..stage.config.clone() }, stage.record.clone(), stage.now);
    stage.connect(4);
}

fn rounds(stage: &Stage) -> Vec<u64> {
    let number = |action: &Action| if let Action::Broadcast(_, Order::Vouch(it)) = action { Some(*it) } else { None };
    stage.actions.iter().filter_map(number).collect()
}

/// These nodes answer the last round.
fn vouch(stage: &mut Stage, nodes: &[NodeId]) {
    let round = *rounds(stage).last().unwrap();
    nodes.iter().for_each(|&node| stage.say(node, Report::Vouched(round)));
}

fn kept(stage: &Stage) -> Vec<u64> {
    let part = |action: &Action| if let Action::Keep(.., part) = action { Some(*part) } else { None };
    stage.actions.iter().filter_map(part).collect()
}

#[test]
fn all_go_back_to_the_save_if_a_machine_with_inputs_gives_no_word() {
    let roll_backs_after = |has_inputs, fault: fn(&mut Stage)| {
        let mut stage = saved(has_inputs);
        fault(&mut stage);
        stage.save(9);
        assert_eq!(stage.view().tasks_saved, 27);
        stage.view().roll_backs
    };
    let silent: [fn(&mut Stage); 5] = [
        |stage| lose(stage, 1),
        |stage| {
            stage.nodes.remove(&1);
            stage.connect(4);
        },
        |stage| {
            stage.nodes.remove(&1);
            elect(stage);
        },
        |stage| {
            move_away(stage, 1);
            elect(stage);
        },
        |stage| {
            let instance = move_away(stage, 1);
            stage.happen(Event::Report(instance, Report::Unchecked));
            end(stage, instance);
        },
    ];
    assert_eq!(silent.map(|fault| roll_backs_after(true, fault)), [1; 5]);
    assert_eq!(silent.map(|fault| roll_backs_after(false, fault)), [0; 5]);
    let vouched_for: [fn(&mut Stage); 3] = [
        |stage| stage.kill(1, None),
        elect,
        |stage| {
            let instance = move_away(stage, 1);
            end(stage, instance);
            elect(stage);
        },
    ];
    assert_eq!(vouched_for.map(|fault| roll_backs_after(true, fault)), [0; 3]);
}

fn value(what: &str, digest: u64) -> Report {
    Report::Values(Values { fixed: vec![(what.into(), digest)], ..Values::default() })
}

#[test]
fn work_that_nobody_vouches_for_is_not_compared_with_its_repeat() {
    let reports: [fn(u64) -> Report; 3] = [
        |hash| Report::Marks(vec![Mark { position: 70, hash, what: "task 70".into() }]),
        |walk_hash| Report::Walked(WalkEnd { position: 90, walk_hash, ..WalkEnd::default() }),
        |digest| value("the total", digest),
    ];
    for (report, has_inputs) in reports.into_iter().flat_map(|report| [(report, true), (report, false)]) {
        let mut stage = saved(has_inputs);
        stage.say(0, report(1));
        lose(&mut stage, 1);
        stage.say(0, report(2));
        assert_eq!(stage.view().state, if has_inputs { State::Running } else { State::Failed });
    }
}

#[test]
fn a_value_from_before_the_save_is_still_compared_after_a_loss() {
    let mut stage = saved(true);
    stage.say(0, value("the rate", 1));
    stage.save(9);
    lose(&mut stage, 1);
    stage.say(0, value("the rate", 2));
    end_the_killed(&mut stage);
    stage.assert_failed(1, &["the rate differs between two starts"]);
}

#[test]
fn an_early_part_is_kept_only_after_a_round_that_began_after_it() {
    let mut stage = saved(true);
    stage.say(0, Report::Exported(10, 1));
    vouch(&mut stage, &[0, 1]);
    stage.say(1, Report::Exported(11, 1));
    stage.say(0, Report::Exported(10, 1));
    assert_eq!(kept(&stage), [0; 0]);
    vouch(&mut stage, &[2]);
    assert_eq!(kept(&stage), [10]);
    stage.say(2, Report::Vouched(rounds(&stage)[0]));
    vouch(&mut stage, &[0, 1]);
    assert_eq!(kept(&stage), [10]);
    vouch(&mut stage, &[2]);
    stage.say(0, Report::Exported(10, 1));
    assert_eq!((kept(&stage), rounds(&stage).len()), (vec![10, 11, 10], 2));
}

#[test]
fn an_early_part_waits_for_a_leaver_and_is_dropped_if_that_is_lost() {
    for answers in [true, false] {
        let mut stage = saved(true);
        stage.say(0, Report::Exported(10, 1));
        let (machine, instance) = (stage.nodes[&1].machine, move_away(&mut stage, 1));
        vouch(&mut stage, &[0, 1, 2]);
        assert_eq!(kept(&stage), [0; 0]);
        if answers {
            end(&mut stage, instance);
        } else {
            stage.happen(Event::MachineLost(machine));
        }
        assert_eq!(kept(&stage), Vec::from_iter(answers.then_some(10)));
    }
}

#[test]
fn a_round_is_begun_again_for_a_machine_that_may_have_missed_it() {
    let mut stage = saved(true);
    stage.say(0, Report::Exported(10, 1));
    stage.connect(4);
    assert_eq!(rounds(&stage).len(), 2);
    vouch(&mut stage, &[0, 1, 2]);
    assert_eq!(kept(&stage), [10]);
}

/// A node that has finished may still make a first value again for another.
#[test]
fn results_are_collected_only_after_a_round_that_began_after_the_last_task() {
    let mut stage = saved(true);
    for node in 0..3 {
        [Report::Computed, Report::Delivered].into_iter().for_each(|report| stage.say(node, report));
    }
    let is_collected = |stage: &Stage| stage.actions.iter().any(|action| matches!(action, Action::Collect(_)));
    assert!(!is_collected(&stage));
    vouch(&mut stage, &[0, 1, 2]);
    assert!(is_collected(&stage));
}

#[test]
fn tiles_that_were_undone_do_not_stay_in_the_record() {
    let mut stage = saved(true);
    stage.say(0, Report::Tiles(TileList { declared: vec![(9, "rotten".into())], ..TileList::default() }));
    lose(&mut stage, 1);
    stage.save(9);
    stage.doomed = vec![0];
    stage.kill(0, None);
    assert_eq!(stage.view().missing_tiles, ["depth-0"]);
}

#[test]
fn a_node_that_is_cut_off_from_the_inputs_tries_other_machines_for_one_stall_timeout() {
    let mut stage = saved(false);
    for moves in [true, false] {
        let machine = stage.nodes[&1].machine;
        stage.say(1, Report::CutOff("m1 can't reach any copy of dem.tif".into()));
        assert_eq!(stage.nodes[&1].machine != machine, moves);
        stage.wait(400);
    }
}

type Scene = fn(&mut Stage);

/// Ways for a program to fail, each with a word of its error.
const MISTAKES: [(Scene, &str); 3] = [
    (part_the_walks, "different lists"),
    (|stage| stage.say(0, Report::Failed { error: "no such column".into(), bad_input: true }), "no such column"),
    (|stage| (0..2).for_each(|_| stage.say(0, Report::Panicked { task: 7, error: "NaN".into() })), "failed twice"),
];

fn part_the_walks(stage: &mut Stage) {
    for node in [0, 1] {
        stage.say(node, Report::Marks(vec![Mark { position: 70, hash: node.into(), what: "task 70".into() }]));
    }
}

#[test]
fn a_damaged_copy_is_named_in_place_of_the_mistake_that_came_of_it() {
    for (mistake, _) in MISTAKES {
        let mut stage = saved(true);
        mistake(&mut stage);
        assert_eq!((stage.view().error, stage.run.has_ended()), (None, true));
        stage.say(2, Report::Spoilt("m2's copy of rain.csv is damaged".into()));
        stage.assert_failed(1, &["rain.csv"]);
    }
}

#[test]
fn a_program_is_blamed_once_its_machines_have_found_no_damage_or_can_not_say() {
    let endings: [Scene; 4] = [
        end_the_killed,
        |stage| (0..3).for_each(|node| lose(stage, node)),
        |stage| stage.wait(60),
        |stage| stage.happen(Event::Cancel),
    ];
    for ((mistake, word), ending) in MISTAKES.into_iter().flat_map(|it| endings.map(|ending| (it, ending))) {
        let mut stage = saved(true);
        mistake(&mut stage);
        ending(&mut stage);
        assert_eq!(stage.view().state, State::Failed);
        assert!(stage.view().error.unwrap().contains(word));
    }
}

fn end_the_killed(stage: &mut Stage) {
    let killed = |action: &Action| if let Action::Kill(_, instance) = action { Some(*instance) } else { None };
    Vec::from_iter(stage.actions.iter().filter_map(killed)).into_iter().for_each(|instance| end(stage, instance));
}
