//! The time step changes no answer, and one that was too long leaves no trace.

use ledgerline_flood::io::{Initial, Weir};

use crate::structures::slanting_river;
use crate::turned::Turned;
use crate::*;

fn apart(one: &Run, other: &Run, map: &str) -> f64 {
    rmse(
        one.map(map)
            .iter()
            .zip(other.map(map))
            .map(|(one, other)| one - other)
            .map(|d| if d.is_nan() { 0.0 } else { d }),
    )
}

#[test]
fn gauge_times_change_no_bit_and_shorter_steps_no_steady_depth() {
    let turned = Turned::each(80, 104, 30.0)[0];
    let mut scenario = slanting_river(turned, 30.0);
    scenario.gauges = vec![gauge(turned.cell(615.0, 735.0))];
    let usual = Run::of(&scenario);
    scenario.output_every_s = 0.5;
    let often = Run::of(&scenario);
    assert!(MAPS.iter().all(|map| usual.bytes(map) == often.bytes(map)));
    assert_eq!(usual.readings()[7], often.readings()[7 * 1200]);
    let last_m = usual.readings().last().unwrap()[1];
    assert_eq!(last_m as f32, turned.map(&usual, "depth.tif")(615.0, 735.0) as f32);

    scenario.snapshots_s = vec![0.1, 1000.0, 1000.3, 14_999.9];
    scenario.solver.max_dt_s = Some(0.7);
    assert!(apart(&usual, &Run::of(&scenario), "depth.tif") < 1e-4);
}

#[test]
fn a_batch_that_broke_the_courant_limit_is_redone() {
    let mut scenario = same_bits::surprise();
    scenario.snapshots_s = vec![100.0, 230.0];
    let run = Run::of(&scenario);
    assert!(run.number("report.json", "steps_redone") > 0.0);
    assert!(run.number("report.json", "courant") <= 1.0);
    run.assert_balanced();

    scenario.solver.max_dt_s = Some(0.02);
    let careful = Run::of(&scenario);
    assert_eq!(careful.number("report.json", "steps_redone"), 0.0);
    assert_within(run.m3("rain"), careful.m3("rain"), 1e-9);
    assert_within(greatest(run.map("max_speed.tif")), greatest(careful.map("max_speed.tif")), 0.02);
    for map in ["depth_000100s.tif", "depth_000230s.tif", "max_depth.tif"] {
        assert!(apart(&run, &careful, map) < 0.02, "{map} is {} m apart", apart(&run, &careful, map));
        assert!(
            run.map(map).iter().zip(run.map("max_depth.tif")).all(|(depth, most)| depth.is_nan() || *depth <= most)
        );
    }
    let readings = run.readings().into_iter().flatten().zip(careful.readings().into_iter().flatten());
    assert!(rmse(readings.map(|(one, other)| one - other).collect::<Vec<_>>().into_iter()) < 0.02);
}

fn share_redone(run: &Run) -> f64 {
    run.number("report.json", "steps_redone") / run.number("report.json", "steps")
}

fn has_a_copy(run: &Run) -> bool {
    String::from_utf8(run.bytes("tiles.jsonl")).unwrap().contains("kept water")
}

/// A channel that falls over a cliff, at some distance from an inflow.
fn cliff(at_m: f64, drop_m: f64, duration_s: f64, m3_s: &[(f64, f64)]) -> Scenario {
    let turned = Turned::each((at_m / 5.0) as usize + 40, 4, 5.0)[0];
    let mut scenario = turned.scenario(duration_s, 0.02, move |x, _| -0.01 * x - if x > at_m { drop_m } else { 0.0 });
    scenario.inflows = vec![turned.across(0.0, m3_s)];
    open_only(&mut scenario, turned.end);
    scenario
}

fn surge(at_s: f64) -> [(f64, f64); 4] {
    [(at_s, 0.0), (at_s, 60.0), (at_s + 60.0, 60.0), (at_s + 60.0, 0.0)]
}

#[test]
fn surges_after_long_calms_redo_little() {
    // Between surges, the last film to fall off the cliff breaks a batch too, without warning.
    for (surges_s, most) in [(&[5000.0][..], 0.05), (&[0.0, 2500.0, 5000.0], 0.15)] {
        let run = Run::of(&cliff(800.0, 60.0, 6000.0, &Vec::from_iter(surges_s.iter().copied().flat_map(surge))));
        assert!(0.0 < share_redone(&run) && share_redone(&run) < most, "{} for {surges_s:?}", share_redone(&run));
        run.assert_balanced();
    }
}

#[test]
fn a_second_surprise_goes_back_to_a_restart_point_and_not_to_the_start() {
    let surges = [0.0, 2500.0, 5000.0].map(surge).concat();
    let [first, whole] = [2400.0, 6000.0].map(|duration_s| Run::of(&cliff(800.0, 60.0, duration_s, &surges)));
    let [at_first, in_all] = [&first, &whole].map(|run| run.number("report.json", "steps_redone"));
    // Going back to the start would redo all of the first run.
    let most = at_first + first.number("report.json", "steps");
    assert!(0.0 < at_first && at_first < in_all && in_all < most, "{at_first}, then {in_all} of at most {most}");
}

#[test]
fn a_cliff_that_a_river_reaches_unforeseen_costs_a_bounded_share_at_any_time() {
    let distances_m = [1000.0, 2500.0, 3500.0, 5000.0, 6500.0];
    for (at_m, drop_m) in distances_m.into_iter().flat_map(|at_m| [(at_m, 8.0), (at_m, 60.0)]) {
        let run = Run::of(&cliff(at_m, drop_m, 1800.0, &[(0.0, 60.0)]));
        assert!(0.0 < share_redone(&run) && share_redone(&run) < 0.125, "{} at {at_m} m", share_redone(&run));
        run.assert_balanced();
    }
}

#[test]
fn surprises_that_keep_coming_cost_a_seventh_in_all() {
    for every_s in [150, 300, 600] {
        let surges = (0..6000).step_by(every_s).map(f64::from);
        let surges = surges.flat_map(|at_s| [(at_s, 0.0), (at_s, 60.0), (at_s + 30.0, 60.0), (at_s + 30.0, 0.0)]);
        let run = Run::of(&cliff(400.0, 200.0, 6000.0, &Vec::from_iter(surges)));
        assert!(0.0 < share_redone(&run) && share_redone(&run) < 1.0 / 7.0, "{} at {every_s} s", share_redone(&run));
    }
}

#[test]
fn going_back_to_a_copy_gives_the_bits_of_going_back_to_the_start() {
    let [copied, anew] = [500.0, 12_000.0].map(|duration_s| {
        let mut scenario = cliff(1500.0, 60.0, duration_s, &[(0.0, 60.0)]);
        scenario.snapshots_s = vec![450.0];
        Run::of(&scenario)
    });
    let redone = |run: &Run| run.number("report.json", "steps_redone");
    assert!(has_a_copy(&copied) && 0.0 < redone(&copied) && 2.0 * redone(&copied) < redone(&anew));
    assert!(copied.bytes("depth_000450s.tif") == anew.bytes("depth_000450s.tif"));
    assert!(greatest(copied.map("arrival_s.tif")) < 450.0);
    let arrivals = |run: &Run| Vec::from_iter(run.map("arrival_s.tif").into_iter().map(f64::to_bits));
    assert_eq!(arrivals(&copied), arrivals(&anew));
}

#[test]
fn a_calm_flood_is_surveyed_seldom_and_leaves_far_blocks_asleep() {
    let turned = Turned::each(600, 8, 10.0)[0];
    let mut scenario = turned.scenario(20_000.0, 0.03, |x, _| if x < 500.0 { 0.0 } else { 5.0 });
    scenario.initial = Initial::Depth(turned.raster(|x, _| if x < 500.0 { 2.0 + x / 5000.0 } else { 0.0 }));
    (scenario.edges, scenario.solver.block) = (Edges::Closed, Some(64));
    let run = Run::of(&scenario);
    // Two blocks are awake. Each takes a task for 16 steps, and a long batch one more for its survey.
    let cycles = run.number("report.json", "steps") / 16.0;
    assert!(run.number("report.json", "tasks") < 2.5 * cycles, "{} in {cycles}", run.number("report.json", "tasks"));
    assert_eq!(share_redone(&run), 0.0);
}

#[test]
fn a_front_that_comes_to_a_sleeping_block_in_a_long_batch_changes_no_bit() {
    // A deep pond keeps the signal calm, while an inflow sets off down a chute.
    let turned = Turned::each(640, 4, 5.0)[0];
    let mut repeats = 0;
    for start_s in [600.0, 608.0, 616.0, 624.0] {
        let mut scenario = turned.scenario(720.0, 0.01, |x, _| if x < 40.0 { 1.0 } else { 1300.0 - 0.2 * x });
        scenario.initial = Initial::Depth(turned.raster(|x, _| if x < 40.0 { 25.0 } else { 0.0 }));
        scenario.inflows = vec![turned.across(272.0, &[(start_s, 0.0), (start_s, 30.0)])];
        open_only(&mut scenario, turned.end);
        let [cut, whole] = [24, 640].map(|block| {
            scenario.solver.block = Some(block);
            Run::of(&scenario)
        });
        assert!(MAPS.iter().all(|map| cut.bytes(map) == whole.bytes(map)), "from {start_s} s");
        assert_eq!(cut.bytes("volume.json"), whole.bytes("volume.json"));
        repeats += usize::from(share_redone(&cut) > share_redone(&whole));
    }
    assert!(repeats > 0);
}

fn generated(seed: u64, cell_m: f64, manning: f64, rain: &[Rain]) -> Scenario {
    let mut scenario = Scenario::new(Raster::basin(seed, 192, 192, cell_m), 300.0 * cell_m);
    (scenario.manning, scenario.rain) = (Field::Uniform(manning), rain.to_vec());
    scenario
}

#[test]
fn an_ordinary_storm_wastes_few_steps() {
    let mut scenario = generated(1, 10.0, 0.05, &[rain(0.0, 90.0), rain(1200.0, 0.0)]);
    let run = Run::of(&scenario);
    assert_eq!(share_redone(&run), 0.0);
    // Its steps are hardly more than a third of those at a third of the Courant number, which needs no margin.
    scenario.solver.alpha = Some(0.3);
    assert!(run.number("report.json", "steps") < 1.1 / 3.0 * Run::of(&scenario).number("report.json", "steps"));
}

#[test]
fn a_storm_on_paving_wastes_few_steps() {
    let mut scenario = generated(7, 2.0, 0.013, &[rain(0.0, 100.0)]);
    scenario.duration_s = 1500.0;
    let run = Run::of(&scenario);
    assert!(share_redone(&run) < 0.02);
    // Equal steps show the fastest signal of the whole run, and so how many of them a Courant number of 0.9 takes.
    scenario.solver.max_dt_s = Some(0.1);
    let equal = Run::of(&scenario);
    let equal_steps = equal.number("report.json", "steps") * equal.number("report.json", "courant") / 0.9;
    assert!(run.number("report.json", "steps") < equal_steps);
}

#[test]
fn a_storm_makes_no_copy_before_its_first_alarm() {
    let mut scenario = generated(1, 10.0, 0.05, &[rain(0.0, 90.0)]);
    assert!(!has_a_copy(&Run::of(&scenario)));
    scenario.rain = vec![rain(0.0, 20.0), rain(1000.0, 90.0)];
    assert!(has_a_copy(&Run::of(&scenario)));
}

#[test]
fn a_storm_makes_no_copy_if_its_steps_are_capped_well_below_the_limit() {
    let mut scenario = generated(1, 10.0, 0.013, &[rain(0.0, 90.0)]);
    assert!(has_a_copy(&Run::of(&scenario)));
    scenario.solver.max_dt_s = Some(0.2);
    assert!(!has_a_copy(&Run::of(&scenario)));
}

#[test]
fn storms_that_start_late_or_jump_or_fall_on_smooth_ground_redo_little() {
    for (seed, (cell_m, manning)) in (2..).zip([(30.0, 0.05), (10.0, 0.015), (20.0, 0.02), (5.0, 0.03)]) {
        let late_s = 120.0 * cell_m;
        for rain in [vec![rain(0.0, 130.0)], vec![rain(late_s, 130.0)], vec![rain(0.0, 5.0), rain(late_s, 150.0)]] {
            let run = Run::of(&generated(seed, cell_m, manning, &rain));
            assert!(share_redone(&run) < 0.02, "{} at n = {manning}", share_redone(&run));
            assert!(run.number("report.json", "courant") <= 1.0);
        }
    }
}

#[test]
fn an_inflow_or_a_level_that_starts_late_is_foreseen() {
    for turned in Turned::each(60, 30, 5.0) {
        let mut scenario = turned.scenario(3200.0, 0.02, |x, _| -0.001 * x);
        let cell = turned.cell(100.0, 75.0);
        open_all(&mut scenario);
        scenario.inflows = vec![inflow(cell.row, cell.col, &[(3000.0, 0.0), (3000.0, 500.0)])];
        assert_eq!(Run::of(&scenario).number("report.json", "steps_redone"), 0.0);
        scenario.inflows.clear();
        scenario.levels = vec![turned.level(turned.start, &[(3000.0, -1.0), (3000.0, 6.0)])];
        assert_eq!(Run::of(&scenario).number("report.json", "steps_redone"), 0.0);
    }
}

#[test]
fn a_large_river_at_a_point_takes_few_steps_and_stays_behind_a_levee() {
    let bed = |cell: Cell| if cell.row == 28 { 100.0 } else { -0.01 * cell.col as f64 - f64::from(cell.row < 28) };
    let mut scenario = scenario(Grid::new(90, 120, 10.0), 300.0, bed);
    (scenario.edges, scenario.inflows) = (Edges::Free, vec![inflow(30, 40, &[(0.0, 0.0), (60.0, 9000.0)])]);
    let shared = Run::of(&scenario);
    shared.assert_balanced();
    assert_within(shared.m3("inflow"), 9000.0 * 270.0, 1e-9);
    assert!(shared.map("max_depth.tif")[..29 * 120].iter().all(|&depth| depth == 0.0));

    // Inflows this small are not shared out, so all the water enters one cell.
    scenario.inflows = vec![inflow(30, 40, &[(0.0, 0.0), (60.0, 1000.0)]); 9];
    let piled = Run::of(&scenario);
    assert!(shared.number("report.json", "steps") < 0.7 * piled.number("report.json", "steps"));
    assert_within(shared.m3("outflow"), piled.m3("outflow"), 0.15);
}

const SHORT_DT_S: f64 = 0.125;

/// A shallow pond behind a weir, with dry ground beyond. Its steps are so short that all its water takes eight at once.
fn pond(turned: Turned) -> Scenario {
    let mut scenario = turned.scenario(60.0, 0.05, |_, _| 0.0);
    let line = [[320.0, 0.0], [320.0, 40.0]];
    scenario.initial = Initial::Depth(turned.raster(|x, _| if x < 320.0 { 0.4 } else { 0.0 }));
    scenario.weirs = vec![Weir { faces: turned.faces(&line), crest_m: 0.4, steps: Vec::new(), breach: None }];
    scenario.gauges = vec![gauge(turned.cell(325.0, 15.0))];
    (scenario.edges, scenario.output_every_s) = (Edges::Closed, SHORT_DT_S / 8.0);
    scenario.solver.max_dt_s = Some(SHORT_DT_S);
    scenario
}

#[test]
fn all_that_is_timed_starts_within_a_step_of_its_time() {
    for (turned, late_steps) in Turned::each(64, 4, 10.0).into_iter().zip([0.5, 2.3, 4.0, 6.9]) {
        let at_s = 40.0 + late_steps * SHORT_DT_S;
        let check = |what: &str, change: &dyn Fn(&mut Scenario)| {
            let mut scenario = pond(turned);
            change(&mut scenario);
            let wet_s = Run::of(&scenario).readings().iter().find(|row| row[1] > 0.0).unwrap()[0];
            assert!((wet_s - at_s).abs() <= SHORT_DT_S, "{what} for {at_s} s came at {wet_s} s");
        };
        for lasts_s in [0.0, 0.5, 3.0, 15.0] {
            check("a breach", &|it| it.weirs[0].breach = Some(weirs::breach(0, 10.0..20.0, at_s..at_s + lasts_s)));
        }
        check("rain", &|it| it.rain = vec![rain(at_s, 100.0)]);
        check("an inflow", &|it| it.inflows = vec![turned.across(325.0, &[(at_s, 0.0), (at_s, 1.0)])]);
        check("a level", &|it| {
            it.levels = vec![turned.level(turned.end, &[(at_s, -1.0), (at_s, 0.2)])];
            it.gauges = vec![gauge(turned.cell(635.0, 15.0))];
        });
    }
}
