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
pub fn quarry(duration_s: f64) -> Scenario {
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

/// A run with slowed waves, and one with the steps that the lake's true waves need.
fn slowed_and_true(mut scenario: Scenario) -> [Run; 2] {
    [None, Some(true_step_s())].map(|max_dt_s| {
        (scenario.solver.max_dt_s, scenario.solver.block) = (max_dt_s, None);
        Run::of(&scenario)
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
    let run = Run::of(&scenario);
    scenario.solver.block = Some(28);
    assert_same(
        &run,
        &Run::try_model(Model::new(scenario.clone()).unwrap().with_every_task_cut()).unwrap(),
        &[],
        "slowed pieces",
    );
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

/// A run, and one with steps that are under a quarter as long.
fn usual_and_short(mut scenario: Scenario) -> [Run; 2] {
    [None, Some(0.2)].map(|alpha| {
        scenario.solver.alpha = alpha;
        Run::of(&scenario)
    })
}

/// Light steps used to repeat all that a thin face's advection adds, and single cells were 0.13 and 0.5 m/s too fast.
#[test]
fn a_river_that_rises_up_its_banks_has_the_speeds_of_short_steps_at_its_shores() {
    for side in [1, 2] {
        let (folder, [rows, cols]) = (tempfile::tempdir().unwrap(), [40, 80].map(|cells| cells * side));
        let bed = |at: usize| {
            let [x, y] = [at % cols, at / cols].map(|pixel| (pixel as f64 + 0.5) / side as f64);
            format!("{} ", 0.6 * ((y - 20.0 - 6.0 * (x / 8.0).sin()).abs() - 5.0).clamp(0.0, 6.0) - 0.005 * x)
        };
        let head = format!("ncols {cols}\nnrows {rows}\nxllcorner 0\nyllcorner 0\ncellsize {}\n", 5.0 / side as f64);
        std::fs::write(folder.path().join("bed.asc"), head + &String::from_iter((0..rows * cols).map(bed))).unwrap();
        let keys = format!(
            "terrain = {{ files = 'bed.asc', cell_m = 5, subgrid = {} }}\nmanning = 0.025\nduration_s = 1500\n\
             edges = 'closed'\ninflow = [{{ x = 12.5, y = 92.5, m3_s = [[0, 0], [1500, 200]] }}]\n\
             boundary = [{{ edge = 'east', kind = 'free', slope = 0.001 }}]",
            side > 1
        );
        std::fs::write(folder.path().join("s.toml"), keys).unwrap();
        let runs = usual_and_short(Scenario::open(&folder.path().join("s.toml")).unwrap());
        let [speeds, depths] = ["max_speed.tif", "max_depth.tif"].map(|map| runs.each_ref().map(|run| run.map(map)));
        // Speeds count from 1 cm, so a cell that barely gets there has its whole speed or none.
        let flooded = (0..rows * cols).filter(|&at| depths.iter().all(|depths| depths[at] > 0.015));
        let excess_m_s = greatest(flooded.map(|at| speeds[0][at] - speeds[1][at]));
        assert!(excess_m_s < 0.04 * side as f64, "{excess_m_s} m/s too fast in cells of {side}");
    }
}

/// Ripples of 6 mm grew there while the shallows waited longer, and while a pond's head went by its outflow.
#[test]
fn no_ripples_grow_where_a_shallow_current_enters_a_lake() {
    for ramp in [1.0, 9.0] {
        let (grid, turned) = (Grid::new(4, 120, 5.0), Turned::each(120, 4, 5.0)[0]);
        let depth = move |cell: Cell| 0.6 + (DEPTH_M + noise(cell)) * ((cell.col as f64 - 23.5) / ramp).clamp(0.0, 1.0);
        let mut scenario = scenario(grid, 3000.0, move |cell| -depth(cell));
        (scenario.initial, scenario.manning) = (Initial::Depth(Raster::from_fn(grid, depth)), Field::Uniform(0.02));
        let m3_s = [(0.0, 0.0), (600.0, 3.0), (1200.0, 0.0), (1800.0, 3.0), (2400.0, 0.0)];
        (scenario.inflows, scenario.levels) =
            (vec![turned.across(7.5, &m3_s)], vec![turned.level(turned.end, &[(0.0, 0.0)])]);
        scenario.solver.block = None;
        let [usual, short] = usual_and_short(scenario);
        let error_m = furthest(&usual, &short, "max_depth.tif");
        assert!(error_m < 1e-3, "{error_m} m off on a ramp of {ramp} cells");
    }
}

/// Its water comes in through shallows, so no source keeps its true waves. A rule that went by mean falls was 34 mm off.
#[test]
fn a_long_narrow_reservoir_is_slowed_only_while_it_is_nearly_flat() {
    let turned = Turned::each(600, 4, CELL_M)[2];
    let depth = |x: f64, _| 0.5 + (DEPTH_M - 0.5) * ((x - 48.0) / 20.0).clamp(0.0, 1.0);
    for (m3_s, most_steps) in [(0.01, 0.5), (0.1, 1.0), (1.0, 1.0)] {
        let mut scenario = turned.scenario(1200.0, 0.02, move |x, y| -depth(x, y));
        (scenario.edges, scenario.initial) = (Edges::Closed, Initial::Depth(turned.raster(depth)));
        scenario.inflows = vec![turned.across(3.0, &[(500.0, 0.0), (600.0, m3_s)])];
        scenario.gauges = [100.0, 600.0, 1199.0].map(|x| gauge(turned.cell(x, 1.0))).into();
        scenario.output_every_s = 2.0;
        let [usual, short] = slowed_and_true(scenario);
        let [ours, right] = [&usual, &short].map(|run| run.readings().concat());
        let error_m = greatest(ours.iter().zip(right).map(|(ours, right)| (ours - right).abs()));
        assert!(error_m.max(furthest(&usual, &short, "max_depth.tif")) < 3.5e-3, "{error_m} m off at {m3_s} m³/s");
        assert!(
            steps(&usual) < most_steps * steps(&short),
            "{} steps of {} at {m3_s} m³/s",
            steps(&usual),
            steps(&short)
        );
    }
}

/// Slowed water reflects nothing, so no trace is left once the wave has passed. It was a decimetre off.
#[test]
fn a_wave_that_crosses_a_trench_between_two_batches_meets_its_true_depth() {
    let turned = Turned::each(240, 4, CELL_M)[0];
    for trench in [63.0..75.0, 63.0..65.0, 103.0..115.0] {
        let cells = trench.clone();
        let depth = move |x: f64, _| if cells.contains(&(x / CELL_M)) { 15.0 } else { 1.0 };
        let bed = depth.clone();
        let mut scenario = turned.scenario(340.0, 0.02, move |x, y| -bed(x, y));
        (scenario.edges, scenario.initial) = (Edges::Closed, Initial::Depth(turned.raster(depth)));
        let hump = (0..=24).map(|k| (200.0 + 0.5 * f64::from(k), 0.2 * (PI * f64::from(k) / 24.0).sin().powi(2)));
        scenario.levels = vec![turned.level(turned.start, &Vec::from_iter(hump))];
        let [usual, short] = slowed_and_true(scenario);
        let error_m = furthest(&usual, &short, "max_depth.tif");
        assert!(error_m < 0.02, "{error_m} m off with a trench at {trench:?}");
    }
}

/// The greatest speed above a drop, and that below it.
fn speeds_at_a_drop(height_m: f64, m2_s: f64) -> [f64; 2] {
    let turned = Turned::each(80, 4, 1.0)[0];
    let mut scenario = turned.scenario(300.0, 0.015, move |x, _| -0.002 * x - if x > 40.0 { height_m } else { 0.0 });
    (scenario.inflows, scenario.maxima_from_s) =
        (vec![turned.across(0.0, &[(0.0, 0.0), (60.0, 4.0 * m2_s)])], Some(280.0));
    open_only(&mut scenario, turned.end);
    let speed_m_s = turned.map(&Run::of(&scenario), "max_speed.tif");
    [0..40, 40..80].map(|cells| greatest(cells.map(|x| speed_m_s(f64::from(x) + 0.5, 1.5))))
}

/// The film had 14 m/s at the brink, and set the step for a whole town. Rand's law gives 9.6 and 15.6 m/s at the toe.
#[test]
fn a_high_cliff_drives_a_film_less_than_a_river() {
    let ([brink_m_s, toe_m_s], [_, river_m_s]) = (speeds_at_a_drop(28.0, 0.2), speeds_at_a_drop(28.0, 5.0));
    assert!(brink_m_s < 10.0 && toe_m_s > 7.0 && river_m_s > 15.6, "{brink_m_s}, {toe_m_s} and {river_m_s} m/s");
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

/// The pond's patch has the face of the sill. In light steps that stayed shut, and the pit rose 2 cm too high.
#[test]
fn a_pit_that_fills_suddenly_spills_into_a_still_pond_at_once() {
    for (turned, shift_m) in Turned::each(48, 1, 10.0).into_iter().flat_map(|it| [0.0, 10.0].map(|by| (it, by))) {
        let bed = move |x: f64, _| match x - shift_m {
            ..150.0 => -4.0,
            ..160.0 => 1.8,
            ..170.0 => 0.0,
            x => 2.0 + 0.02 * (x - 165.0),
        };
        let peak_m = |start_s: f64, max_dt_s| {
            let mut scenario = turned.scenario(start_s + 120.0, 0.05, bed);
            scenario.initial = Initial::Depth(turned.raster(move |x, y| (-bed(x, y)).max(0.0)));
            (scenario.edges, scenario.solver.max_dt_s) = (Edges::Closed, Some(max_dt_s));
            scenario.inflows = vec![turned.across(455.0, &[(start_s, 0.0), (start_s + 1.0, 50.0)])];
            turned.map(&Run::of(&scenario), "max_depth.tif")(165.0 + shift_m, 5.0)
        };
        let right_m = peak_m(0.0, 0.05);
        for start_s in [0.0, 1.0, 2.0, 3.0] {
            let over_m = peak_m(start_s, 0.5) - right_m;
            assert!(right_m > 2.5 && over_m < 0.008, "{over_m} m over {right_m} from {start_s} s, {turned:?}");
        }
    }
}
