//! Runs whose rounds wait for trips between machines.

use super::world::{Job, World};
use crate::Why;

/// A run alone on sixteen machines of eight cores, and how long it took.
fn alone(job: Job) -> (Job, f64) {
    let job = World::new(16, 8, vec![job]).until(36_000.0).jobs[0].clone();
    let took = job.ended.expect("it ends");
    (job, took)
}

#[test]
fn short_rounds_stay_on_one_whole_machine_and_long_ones_take_all() {
    let (short, _) = alone(Job::in_rounds(100_000, [8.0, 2.0], 1.0));
    assert_eq!(short.sizes(), [8]);
    assert_eq!(alone(Job::in_rounds(10_000, [12.0, 2.0], 2.5)).0.sizes(), [8]);
    assert_eq!(alone(Job::in_rounds(10_000, [200.0, 2.0], 1.0)).0.sizes(), [112]);
}

#[test]
fn a_run_that_was_taken_for_light_soon_spreads() {
    let (job, _) = alone(Job::in_rounds(10_000, [200.0, 2.0], 0.05));
    assert!(job.sizes() == [8, 112] && job.starts[1].0 < 6.0, "{job:?}");
}

#[test]
fn a_run_that_is_slower_on_several_machines_goes_back_to_one_for_good() {
    // The first was taken for heavy. The second is, but waits far longer than a trip takes.
    for (work_ms, waits_ms, guess) in [(6.0, 2.0, 20.0), (80.0, 24.0, 1.0)] {
        let job = Job::in_rounds(60_000, [work_ms, waits_ms], guess);
        let on_one_machine = job.work / 8.0;
        let (job, took) = alone(job);
        assert!(job.sizes().len() == 2 && job.sizes()[1] == 8 && job.stops[0].1 == Why::Waste, "{job:?}");
        assert!(took < on_one_machine + 8.0, "{took} against {on_one_machine}");
    }
}

#[test]
fn a_long_run_gives_back_the_machines_that_hardly_help_and_a_short_one_keeps_them() {
    let sizes = |rounds| alone(Job::in_rounds(rounds, [24.0, 2.0], 10.0)).0.sizes();
    assert!(matches!(sizes(200_000)[..], [112, 40..=56]), "{:?}", sizes(200_000));
    assert_eq!(sizes(20_000), [112]);
}
