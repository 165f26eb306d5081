//! Deep water keeps its waves in light steps, and a quarry whose waves are slowed doesn't set the time step.

use std::f64::consts::PI;

use ledgerline_flood::io::Initial;

use crate::same_bits::{assert_same, assert_same_at_every_cut, metered};
use crate::turned::Turned;
use crate::*;

const CELL_M: f64 = 2.0;
const DEPTH_M: f64 = 20.0;

/// The step that the true waves of [`DEPTH_M`] need.
fn true_step_s() -> f64 {
    0.88 * CELL_M / (2.0 * GRAVITY * DEPTH_M).sqrt()
}

fn steps(run: &Run) -> f64 {
    run.number("report.json", "steps") + run.number("report.json", "steps_redone")
}

fn furthest(one: &Run, other: &Run, map: &str) -> f64 {
    greatest(one.map(map).iter().zip(other.map(map)).map(|(one, other)| (one - other).abs()))
}

/// A round lake with a steep, uneven bed, in a bowl.
fn quarry(duration_s: f64) -> Scenario {
    let grid = Grid::new(52, 60, CELL_M);
    let bed = |cell: Cell| {
        let out_m = CELL_M * (cell.row as f64 - 25.0).hypot(cell.col as f64 - 31.0);
        if out_m < 32.0 { (2.0 * (out_m - 32.0)).max(1.0 - DEPTH_M) - noise(cell) } else { 0.02 * out_m }
    };
    let mut scenario = scenario(grid, duration_s, bed);
    scenario.initial = Initial::Depth(Raster::from_fn(grid, move |cell| (-bed(cell)).max(0.0)));
    scenario.gauges = vec![gauge(Cell { row: 25, col: 22 })];
    scenario.output_every_s = 1.0;
    metered(scenario)
}

fn slowed(scenario: &Scenario) -> Model {
    Model::new(scenario.clone()).unwrap().with_slowed_waves()
}

/// A run with slowed waves, and one with the steps that the lake's true waves need.
fn slowed_and_true(mut scenario: Scenario) -> [Run; 2] {
    [None, Some(true_step_s())].map(|max_dt_s| {
        (scenario.solver.max_dt_s, scenario.solver.block) = (max_dt_s, None);
        Run::try_model(slowed(&scenario)).unwrap()
    })
}

#[test]
fn a_quarry_under_rain_takes_few_steps_and_fills_as_it_does_in_short_ones() {
    let mut scenario = quarry(1200.0);
    scenario.rain = vec![rain(0.0, 30.0), rain(400.0, 90.0), rain(800.0, 0.0)];
    let [usual, short] = slowed_and_true(scenario);
    usual.assert_balanced();
    assert!(steps(&usual) < 0.4 * steps(&short), "{} steps of {}", steps(&usual), steps(&short));
    assert!(furthest(&usual, &short, "max_depth.tif") < 1e-3, "{}", furthest(&usual, &short, "max_depth.tif"));
}

#[test]
fn slowed_waves_and_light_steps_have_the_same_bits_at_every_cut() {
    let mut scenario = quarry(240.0);
    scenario.inflows = vec![inflow(25, 4, &[(100.0, 0.0), (160.0, 0.5)])];
    assert_same_at_every_cut(&scenario, &[], &[130.0]);
    let run = Run::try_model(slowed(&scenario)).unwrap();
    scenario.solver.block = Some(28);
    assert_same(&run, &Run::try_model(slowed(&scenario).with_every_task_cut()).unwrap(), &[], "slowed pieces");
    assert!(run.number("report.json", "steps") < 0.9 * scenario.duration_s / true_step_s());
}

#[test]
fn a_seiche_of_a_centimetre_keeps_its_period() {
    const HEIGHT_M: f64 = 0.01;
    for (turned, cells) in [1, 4, 24]
        .into_iter()
        .zip([400, 100, 40])
        .map(|(wide, long)| (Turned::each(long, wide, CELL_M)[wide % 3], long))
    {
        let length_m = cells as f64 * CELL_M;
        let period_s = 2.0 * length_m / (GRAVITY * DEPTH_M).sqrt();
        let mut scenario = turned.scenario(6.0 * period_s, 0.01, |_, _| 0.0);
        scenario.initial = Initial::Depth(turned.raster(move |x, _| DEPTH_M + HEIGHT_M * (PI * x / length_m).cos()));
        (scenario.edges, scenario.output_every_s) = (Edges::Closed, period_s / 16.0);
        scenario.gauges = vec![gauge(turned.cell(1.0, 1.0))];
        let errors = Run::of(&scenario).readings().into_iter();
        let error_m = rmse(errors.map(|row| row[1] - DEPTH_M - HEIGHT_M * (2.0 * PI * row[0] / period_s).cos()));
        assert!(error_m < 0.05 * HEIGHT_M, "{error_m} m in {cells} cells");
    }
}

/// With slowed waves it grew to several times its height.
#[test]
fn a_small_seiche_in_a_long_lake_does_not_grow() {
    const HEIGHT_M: f64 = 0.005;
    let (turned, length_m) = (Turned::each(400, 4, 10.0)[0], 4000.0);
    let mut scenario = turned.scenario(5.0 * 2.0 * length_m / (GRAVITY * DEPTH_M).sqrt(), 0.01, |_, _| 0.0);
    scenario.initial = Initial::Depth(turned.raster(move |x, _| DEPTH_M + HEIGHT_M * (PI * x / length_m).cos()));
    scenario.edges = Edges::Closed;
    let height_m = greatest(Run::of(&scenario).map("max_depth.tif")) - DEPTH_M;
    assert!(height_m < 1.1 * HEIGHT_M, "it grew to {height_m} m");
}

#[test]
fn a_surge_into_a_lake_that_was_still_crosses_it_at_its_true_speed() {
    let mut scenario = quarry(360.0);
    scenario.inflows = vec![inflow(25, 8, &[(300.0, 0.0), (303.0, 60.0), (310.0, 60.0), (313.0, 0.0)])];
    let [usual, short] = slowed_and_true(scenario);
    usual.assert_balanced();
    assert!(steps(&usual) < steps(&short));
    let [ours, right] = [&usual, &short].map(Run::readings);
    let risen_m = greatest(right.iter().map(|row| row[1] - right[0][1]));
    let error_m = rmse(ours[300..].iter().zip(&right[300..]).map(|(ours, right)| ours[1] - right[1]));
    assert!(risen_m > 0.1 && error_m < 0.03 * risen_m, "{error_m} m of {risen_m}");
}

#[test]
fn a_tide_in_a_long_harbour_of_small_cells_keeps_its_true_waves() {
    let turned = Turned::each(500, 8, 2.0 * CELL_M)[0];
    let mut scenario = turned.scenario(1500.0, 0.025, |_, _| -5.0);
    let levels = Vec::from_iter((0..=150).map(|k| (10.0 * f64::from(k), 0.05 * (1.0 - (f64::from(k) / 30.0).cos()))));
    (scenario.edges, scenario.initial) = (Edges::Closed, Initial::Depth(turned.raster(|_, _| 5.0)));
    (scenario.levels, scenario.solver.block) = (vec![turned.level(turned.start, &levels)], None);
    let usual = Run::of(&scenario);
    scenario.solver.max_dt_s = Some(0.3);
    let short = Run::of(&scenario);
    for map in ["depth.tif", "max_depth.tif"] {
        assert!(furthest(&usual, &short, map) < 2e-3, "{map} is {} m off", furthest(&usual, &short, map));
    }
}

/// With the depth that flows kept for the direction of the last whole step, ripples grew on this bed.
#[test]
fn light_steps_feed_no_ripples_on_a_steep_bed() {
    const RIPPLE_M: f64 = 2e-3;
    let mut scenario = quarry(600.0);
    let (grid, bed) = (*scenario.terrain.grid(), scenario.terrain.read(Window::new(0, 0, 52, 60)).unwrap());
    let beds = bed.clone();
    scenario.initial = Initial::Depth(Raster::from_fn(grid, move |cell| {
        let ripple_m = RIPPLE_M * (2.0 * noise(Cell { row: cell.row + 100, ..cell }) - 1.0);
        (ripple_m - beds[cell.row * grid.cols + cell.col]).max(0.0)
    }));
    let [_, run] = slowed_and_true(scenario);
    let lake = run.map("depth.tif").into_iter().zip(bed).filter(|&(_, bed)| bed < -1.0);
    let height_m = rmse(Vec::from_iter(lake.map(|(depth, bed)| depth + bed)).into_iter());
    assert!(height_m < RIPPLE_M / 3.0_f64.sqrt(), "the ripples are {height_m} m high");
}

/// Rand (1955) measured 5.9 m/s at the toe of such a drop. A rule that brakes falling water gave 3.2.
#[test]
fn water_keeps_the_speed_that_it_gains_in_a_drop() {
    let turned = Turned::each(80, 4, 1.0)[0];
    let mut scenario = turned.scenario(200.0, 0.015, |x, _| -0.002 * x - if x > 40.0 { 2.0 } else { 0.0 });
    scenario.inflows = vec![turned.across(0.0, &[(0.0, 0.0), (60.0, 4.0)])];
    open_only(&mut scenario, turned.end);
    let run = Run::of(&scenario);
    let depth_m = turned.map(&run, "depth.tif");
    let toe_m_s = greatest((40..46).map(|x| 1.0 / depth_m(f64::from(x) + 0.5, 1.5)));
    assert_within(toe_m_s, 5.9, 0.25);
}
