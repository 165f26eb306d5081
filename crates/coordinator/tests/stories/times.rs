//! A run's time limit, its figures and its time left, through elections, stalls and resumes.

use std::time::Duration;

use ledgerline_coordinator::*;

use crate::stage::Stage;

fn with_limit(seconds: u64) -> Stage {
    Stage::new(2, 2, |config| (config.time_limit, config.save_every) = (Some(secs(seconds)), SaveEvery::Never))
}

fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// A new leader takes the live nodes over, with `record`.
fn elect(stage: &mut Stage, record: Option<Record>, clock: Option<Reading>) {
    stage.config.seed += 1;
    stage.run = Coordinator::new(stage.config.clone(), record, stage.now);
    clock.into_iter().for_each(|reading| stage.run.handle(stage.now, Event::Clock(reading)));
    stage.connect(2);
}

fn reading(leg: u64, age: u64, worked_until: u64) -> Option<Reading> {
    Some(Reading { age: Age { leg, time: secs(age) }, worked_until: vec![(0, secs(worked_until))] })
}

#[test]
fn a_new_leader_takes_the_time_since_the_record_from_the_machines_unless_theirs_is_of_another_leg() {
    for (leg, state, run_seconds) in [(0, State::Failed, 70.0), (1, State::Running, 0.0)] {
        let mut stage = with_limit(100);
        let record = stage.record.clone();
        stage.wait(90);
        elect(&mut stage, record, reading(leg, 90, 70));
        assert_eq!(stage.view().run_seconds, run_seconds);
        stage.wait(9);
        assert_eq!(stage.view().state, State::Running);
        stage.wait(2);
        assert_eq!(stage.view().state, state);
    }
}

#[test]
fn a_hung_run_reaches_its_time_limit_through_elections_even_if_no_machine_has_kept_the_time() {
    let mut stage = with_limit(100);
    for _ in 0..3 {
        stage.wait(30);
        let record = stage.record.clone();
        elect(&mut stage, record, None);
    }
    stage.wait(30);
    stage.assert_failed(1, &["--time-limit"]);
}

#[test]
fn a_resumed_runs_time_saves_and_traffic_add_up() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.work(5);
    stage.set(0, |status| status.counters.transfer_bytes = 700);
    stage.wait(1);
    stage.acknowledge(5);
    stage.nodes.clear();
    let record = stage.record.clone().map(Record::resumed);
    elect(&mut stage, record, None);
    stage.wait(2);
    let view = stage.view();
    assert_eq!((view.run_seconds, view.earlier_seconds, view.saves, view.counters.transfer_bytes), (3.0, 1.0, 1, 700));
}

#[test]
fn the_pace_leaves_out_a_stall_and_the_work_that_is_done_again() {
    let mut stage = Stage::new(2, 2, |config| config.save_every = SaveEvery::Never);
    let work = |stage: &mut Stage, tasks: std::ops::RangeInclusive<u64>| {
        for done in tasks {
            stage.wait(1);
            stage.work(done);
        }
    };
    work(&mut stage, 1..=10);
    assert_eq!(stage.view().seconds_a_task, Some(0.5));
    (0..2).for_each(|machine| stage.happen(Event::MachineLost(machine)));
    stage.wait(30);
    assert_eq!(stage.view().state, State::Stalled);
    stage.nodes.clear();
    stage.connect(2);
    work(&mut stage, 1..=20);
    let view = View { progress: Some(0.5), ..stage.view() };
    assert_eq!((view.seconds_left(), view.run_seconds), (Some(20.0), 60.0));
}

/// A flood that is continued from 18 hours to 24 reports its progress like this.
#[test]
fn going_on_after_a_stop_is_no_recovery() {
    let mut stage = Stage::new(2, 2, |_| {});
    stage.save(5);
    stage.nodes.clear();
    let record = stage.record.clone().map(|record| record.resumed().moving(false));
    stage.run = Coordinator::new(Config { seed: 2, ..stage.config.clone() }, record, stage.now);
    stage.connect(2);
    let view = stage.view();
    assert_eq!((view.state, view.tasks_saved), (State::Running, 10));
    assert_eq!(view.recoveries, 0);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_the_time_left_leaves_out_the_progress_that_a_run_began_with() {
    let mut stage = Stage::new(1, 1, |config| config.save_every = SaveEvery::Never);
    for done in 0..=5 {
        stage.wait(done.min(1));
        stage.set(0, |status| status.progress = Some(750_000 + 10_000 * done as u32));
        stage.work(done);
    }
    let left = stage.view().seconds_left().unwrap();
    assert_eq!(stage.view().fraction(), Some(0.8));
    assert!((left - 20.0).abs() < 5.0, "known issue: {left}");
}
