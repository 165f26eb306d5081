//! A run that continues from a kept state has the bits of one longer run.

use ledgerline_flood::io::{Initial, KeptState};

use crate::same_bits::{assert_same, metered, river, storm, surprise};
use crate::*;

/// Runs a scenario up to a time, and keeps its state.
fn until(scenario: &Scenario, time_s: f64) -> Run {
    let mut scenario = scenario.clone();
    (scenario.duration_s, scenario.keep_state) = (time_s, true);
    scenario.snapshots_s.retain(|&snapshot_s| snapshot_s <= time_s);
    Run::of(&scenario)
}

fn after(run: &Run, scenario: &Scenario) -> Scenario {
    let mut scenario = scenario.clone();
    scenario.continue_from = Some(KeptState::open(run.0.path()).unwrap());
    scenario
}

#[test]
fn a_run_that_is_cut_anywhere_has_the_bits_of_the_whole() {
    for mut scenario in [storm(), river(), surprise()].map(metered) {
        let end_s = scenario.duration_s;
        (scenario.solver.block, scenario.snapshots_s) = (Some(32), vec![0.3 * end_s, 0.9 * end_s]);
        let (whole, snapshot) = (Run::of(&scenario), ledgerline_flood::io::snapshot_file(0.9 * end_s));
        let (mut rest, mut held) = (scenario.clone(), Vec::new());
        for share in [0.001, 0.3, 0.5, 0.5001, 0.777] {
            let part = until(&rest, share * end_s);
            let last = Run::of(&after(&part, &scenario));
            assert_same(&whole, &last, &["volume.json", &snapshot], &format!("a cut at {share} of {end_s} s"));
            // The next part continues from this one, whose folder has to last until then.
            rest = after(&part, &scenario);
            held.push(part);
        }
    }
}

#[test]
fn keeping_the_state_changes_no_result_and_the_next_run_may_have_other_blocks() {
    let mut scenario = metered(river());
    let (whole, first) = (Run::of(&scenario), until(&scenario, 900.0));
    assert_same(&whole, &until(&scenario, scenario.duration_s), &["volume.json"], "the state kept");
    for (block, steps) in [(None, 7), (Some(37), 4)] {
        (scenario.solver.block, scenario.solver.steps_per_task) = (block, Some(steps));
        let last = Run::of(&after(&first, &scenario));
        assert_same(&whole, &last, &[], &format!("blocks of {block:?}"));
        assert!(last.number("report.json", "steps") < 0.7 * whole.number("report.json", "steps"));
        last.assert_balanced();
    }
}

#[test]
fn new_rain_and_inflows_count_from_the_end_of_the_first_run() {
    let mut yesterday = metered(scenario(Grid::new(70, 90, 10.0), 1500.0, valley));
    (yesterday.rain, yesterday.output_every_s) = (vec![rain(0.0, 80.0)], 100.0);
    (yesterday.inflows, yesterday.gauges) =
        (vec![inflow(32, 15, &[(0.0, 30.0)])], vec![gauge(Cell { row: 33, col: 70 })]);
    let first = until(&yesterday, 900.0);

    let mut longer = yesterday.clone();
    longer.rain.push(rain(900.0, 200.0));
    longer.inflows[0] = inflow(32, 15, &[(900.0, 30.0), (1200.0, 90.0)]);
    let whole = Run::of(&longer);
    assert_same(&whole, &Run::of(&after(&first, &longer)), &["volume.json"], "the past told again");
    let mut forecast = after(&first, &longer);
    forecast.rain.remove(0);
    assert_same(&whole, &Run::of(&forecast), &["volume.json"], "only the forecast");

    // Values that would also hold before that time add no water there, and a new gauge has no past.
    (forecast.rain, forecast.initial) = (vec![rain(0.0, 0.0)], Initial::Level(3000.0));
    forecast.inflows = vec![inflow(50, 60, &[(0.0, 7.0)])];
    forecast.gauges.insert(0, gauge(Cell { row: 50, col: 60 }));
    let other = Run::of(&forecast);
    assert_within(other.m3("inflow"), 30.0 * 900.0 + 7.0 * 600.0, 1e-9);
    assert_within(other.m3("rain"), first.m3("rain"), 1e-9);
    other.assert_balanced();
    let csv = String::from_utf8(other.bytes("gauges.csv")).unwrap();
    assert_eq!(csv.lines().nth(10).unwrap(), format!("900,,{}", first.readings()[9][1]));
    assert!(!csv.lines().nth(11).unwrap().contains(",,"));
}

#[test]
fn a_state_that_does_not_fit_is_refused() {
    let first = until(&storm(), 10.0);
    let refusal = |change: fn(&mut Scenario)| {
        let mut scenario = after(&first, &storm());
        change(&mut scenario);
        Model::new(scenario).err().unwrap().to_string()
    };
    assert!(refusal(|next| next.arrival_depth_m = 1.0).contains("`arrival_depth_m = 0.05`"));
    assert!(refusal(|next| next.terrain = Raster::from_fn(Grid::new(70, 90, 5.0), valley)).contains("another grid"));
    std::fs::write(first.path("state/summary.bin"), &first.bytes("state/summary.bin")[..40]).unwrap();
    assert!(refusal(|_| ()).contains("summary.bin is damaged"));
}
