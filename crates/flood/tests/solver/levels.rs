//! Slow cells wait for several steps. That saves work, and changes no answer.
//!
//! A deep well, walled off in a corner, sets a short step. The water elsewhere is then held to a known answer, or to a run in
//! which it waits less.

use std::f64::consts::PI;

use ledgerline_flood::io::{Edge, Initial, LevelBoundary, Soil, SoilLaw, Window};

use crate::*;

const CELL_M: f64 = 10.0;
/// The rows of the well and its walls.
const WALL_ROWS: usize = 3;

/// A closed scenario, whose first rows are a wall with a well in it. The bed and the depth are given for the rows below.
fn beside_a_well(
    [rows, cols]: [usize; 2],
    duration_s: f64,
    well_m: f64,
    ground: impl Fn(Cell) -> (f64, f64) + Copy + Send + Sync + 'static,
) -> Scenario {
    let ground = move |cell: Cell| match (cell.row, cell.col) {
        (0, 0) => (-well_m, well_m),
        // A flat well would be slowed. With a second at another level, their patch keeps its true waves.
        (0, 2) if well_m > 0.0 => (-well_m, 0.99 * well_m),
        (..WALL_ROWS, _) => (f64::NAN, 0.0),
        (row, col) => ground(Cell { row: row - WALL_ROWS, col }),
    };
    let grid = Grid::new(WALL_ROWS + rows, cols, CELL_M);
    let mut scenario = scenario(grid, duration_s, move |cell| ground(cell).0);
    scenario.initial = Initial::Depth(Raster::from_fn(grid, move |cell| ground(cell).1));
    scenario.solver.block = None;
    scenario
}

/// A map without the well's rows.
fn below_the_wall(run: &Run, file: &str, cols: usize) -> Vec<f64> {
    run.map(file).split_off(WALL_ROWS * cols)
}

/// The steps that a cell takes at once, on average, if all of them are awake.
fn mean_wait(run: &Run, [rows, cols]: [usize; 2]) -> f64 {
    run.number("report.json", "steps") * (rows * cols) as f64 / run.number("report.json", "cell_updates")
}

fn difference(runs: &[Run; 2], file: &str, cols: usize) -> f64 {
    let [one, other] = runs.each_ref().map(|run| below_the_wall(run, file, cols));
    rmse(one.iter().zip(other).map(|(one, other)| one - other))
}

#[test]
fn sheet_flow_waits_and_keeps_its_depths_and_speeds() {
    const SIZE: [usize; 2] = [24, 48];
    let hillside = |cell: Cell| (0.3 * (cell.row as f64 - 11.5).abs() - 0.2 * cell.col as f64 + 0.2 * noise(cell), 0.0);
    let soil = Soil { recovery_s: None, law: SoilLaw::GreenAmpt, parameters: [2e-6, 0.1, 0.3].map(Field::Uniform) };
    let grounds = [(0.0, None), (5e-6, None), (0.0, Some(soil))];
    let cases = [(20.0, 3.0), (25.0, 4.0)].into_iter().flat_map(|well| grounds.clone().map(|ground| (well, ground)));
    for ((well_m, least_wait), (infiltration_m_s, soil)) in cases {
        let mut scenario = beside_a_well(SIZE, 1500.0, well_m, hillside);
        scenario.rain = vec![rain(0.0, 90.0), rain(900.0, 0.0)];
        (scenario.infiltration_m_s, scenario.soil) = (infiltration_m_s, soil);
        let waiting = Run::of(&scenario);
        scenario.solver.max_dt_s = Some(0.05);
        let runs = [waiting, Run::of(&scenario)];
        runs[0].assert_balanced();
        assert!(mean_wait(&runs[0], SIZE) > least_wait, "{}", mean_wait(&runs[0], SIZE));
        let errors = ["max_depth.tif", "max_speed.tif"].map(|file| difference(&runs, file, SIZE[1]));
        assert!(errors[0] < 5e-4 && errors[1] < 0.015, "{errors:?}");
        let soaked = runs.each_ref().map(|run| run.m3("infiltration"));
        assert!((soaked[0] - soaked[1]).abs() <= 5e-3 * soaked[1], "{soaked:?}");
    }
}

#[test]
fn a_wave_of_runoff_peaks_as_high_when_its_cells_wait() {
    const SIZE: [usize; 2] = [1, 80];
    // A short hillside runs out onto a gentler slope, down which its wave spreads.
    let slope = |cell: Cell| (0.5 * 10_usize.saturating_sub(cell.col) as f64 - 0.1 * cell.col as f64, 0.0);
    let mut scenario = beside_a_well(SIZE, 3000.0, 2.0, slope);
    (scenario.rain, scenario.infiltration_m_s) = (vec![rain(0.0, 200.0), rain(400.0, 0.0)], 5e-6);
    (scenario.gauges, scenario.output_every_s) = (vec![gauge(Cell { row: WALL_ROWS, col: 20 })], 2.0);
    let waiting = Run::of(&scenario);
    scenario.solver.max_dt_s = Some(0.05);
    assert!(mean_wait(&waiting, SIZE) > 2.0, "{}", mean_wait(&waiting, SIZE));
    let runs = [waiting, Run::of(&scenario)];
    let [waiting, plain] = runs.each_ref().map(|run| greatest(run.readings().iter().map(|row| row[1])));
    assert_within(waiting, plain, 5e-3);
}

#[test]
fn a_film_that_falls_into_a_pit_leaves_it_calm() {
    let is_pit = |cell: Cell| (1..3).contains(&cell.row) && (1..3).contains(&cell.col);
    let pit = move |cell: Cell| if is_pit(cell) { (-80.0, 70.0) } else { (noise(cell), 0.0) };
    let mut scenario = beside_a_well([4, 4], 5000.0, 0.0, pit);
    (scenario.rain, scenario.manning) = (vec![rain(0.0, 50.0)], Field::Uniform(0.06));
    let run = Run::of(&scenario);
    let [depths, speeds] = ["depth.tif", "max_speed.tif"].map(|file| below_the_wall(&run, file, 4));
    let (tilt_m, current_m_s) = ((depths[5] - depths[10]).abs(), greatest(speeds));
    assert!(tilt_m < 0.02 && current_m_s < 0.01, "{tilt_m} m and {current_m_s} m/s");
}

#[test]
fn a_calm_lake_on_an_uneven_bed_waits_and_stays_still() {
    const SIZE: [usize; 2] = [16, 32];
    let lake = |cell: Cell| {
        let depth = (64.0 * (0.3 * cell.col as f64 + 2.0 * noise(cell))).ceil() / 64.0;
        (-depth, depth)
    };
    let mut scenario = beside_a_well(SIZE, 1000.0, 400.0, lake);
    scenario.manning = Field::Uniform(0.001);
    let run = Run::of(&scenario);
    assert!(mean_wait(&run, SIZE) > 2.0, "{}", mean_wait(&run, SIZE));
    assert_eq!(greatest(run.map("max_speed.tif")), 0.0);
}

#[test]
fn a_seiche_in_short_steps_keeps_its_period_and_its_height() {
    const SIZE: [usize; 2] = [12, 40];
    let basin = |cell: Cell| {
        let depth = 1.0 + 0.4 * cell.col as f64 + noise(cell);
        (-depth, depth + 0.02 * (PI * (cell.col as f64 + 0.5) / SIZE[1] as f64).cos())
    };
    let runs = [200.0, 0.0].map(|well_m| {
        let mut scenario = beside_a_well(SIZE, 3000.0, well_m, basin);
        (scenario.manning, scenario.output_every_s) = (Field::Uniform(0.001), 5.0);
        scenario.gauges = vec![gauge(Cell { row: 8, col: 2 })];
        Run::of(&scenario)
    });
    let [waiting, plain] = runs.each_ref().map(Run::readings);
    let error = rmse(waiting.iter().zip(plain).map(|(one, other)| one[1] - other[1]));
    assert!(error < 2e-3, "{error} m at the gauge");
    assert!(difference(&runs, "max_speed.tif", SIZE[1]) < 2e-3);
}

#[test]
fn a_bore_in_short_steps_has_stokers_height_and_speed() {
    const SIZE: [usize; 2] = [1, 300];
    // Stoker's solution for a dam between 1 m and 0.1 m of water.
    const PLATEAU_M: f64 = 0.3962;
    const BORE_M_S: f64 = 3.105;
    let mut scenario = beside_a_well(SIZE, 300.0, 300.0, |cell| (0.0, if cell.col < 150 { 1.0 } else { 0.1 }));
    scenario.manning = Field::Uniform(0.001);
    let run = Run::of(&scenario);
    let depths = below_the_wall(&run, "depth.tif", SIZE[1]);
    assert_within(depths[210], PLATEAU_M, 0.01);
    let front = depths.iter().position(|&depth| depth < 0.5 * (PLATEAU_M + 0.1)).unwrap();
    assert_within((front - 150) as f64 * CELL_M, BORE_M_S * 300.0, 0.015);
}

#[test]
fn ripples_on_a_lake_die_down() {
    const SIZE: [usize; 2] = [24, 32];
    const RIPPLE_M: f64 = 0.035;
    let lake = |cell: Cell| {
        let depth = 2.0 + 2.0 * noise(cell);
        (-depth, depth + RIPPLE_M * (2.0 * noise(Cell { row: cell.row + 100, ..cell }) - 1.0))
    };
    let mut scenario = beside_a_well(SIZE, 2000.0, 70.0, lake);
    scenario.manning = Field::Uniform(0.03);
    let depths = below_the_wall(&Run::of(&scenario), "depth.tif", SIZE[1]);
    let level = |(at, depth): (usize, &f64)| lake(Cell { row: at / SIZE[1], col: at % SIZE[1] }).0 + depth;
    let height = rmse(depths.iter().enumerate().map(level));
    assert!(height < 0.3 * RIPPLE_M, "the ripples are {height} m high");
}

const RIVER_SIZE: [usize; 2] = [1, 600];
/// The depth of 5 m²/s at n = 0.03, on a slope of 0.001.
const NORMAL_M: f64 = 2.5448;

/// Such a river, with its discharge in m²/s over time.
fn deep_river(well_m: f64, duration_s: f64, m2_s: &[(f64, f64)]) -> Scenario {
    let mut scenario = beside_a_well(RIVER_SIZE, duration_s, well_m, |cell| (-0.01 * cell.col as f64, NORMAL_M));
    scenario.manning = Field::Uniform(0.03);
    let m3_s = Vec::from_iter(m2_s.iter().map(|&(time_s, m2_s)| (time_s, m2_s * CELL_M)));
    scenario.inflows = vec![inflow(WALL_ROWS, 0, &m3_s)];
    let cells = Window::new(WALL_ROWS, RIVER_SIZE[1] - 1, 1, 1);
    let level_m = Series::new(vec![(0.0, NORMAL_M - 5.99)]);
    scenario.levels =
        vec![LevelBoundary { points: Vec::new(), stretch: Stretch::of_cells(Edge::East, cells), level_m }];
    scenario
}

#[test]
fn a_deep_river_waits_and_keeps_its_normal_depth() {
    let run = Run::of(&deep_river(100.0, 20_000.0, &[(0.0, 5.0)]));
    assert!(mean_wait(&run, RIVER_SIZE) > 1.7, "{}", mean_wait(&run, RIVER_SIZE));
    assert_within(below_the_wall(&run, "depth.tif", RIVER_SIZE[1])[150], NORMAL_M, 2e-3);
}

#[test]
fn a_flood_wave_crosses_a_waiting_river_as_it_does_one_that_takes_every_step() {
    let runs = [130.0, 0.0].map(|well_m| {
        let mut scenario = deep_river(well_m, 7000.0, &[(0.0, 5.0), (3000.0, 5.0), (3600.0, 12.0), (4200.0, 5.0)]);
        (scenario.gauges, scenario.output_every_s) = (vec![gauge(Cell { row: WALL_ROWS, col: 400 })], 10.0);
        Run::of(&scenario)
    });
    let waits = runs.each_ref().map(|run| mean_wait(run, RIVER_SIZE));
    assert!(waits[0] > 1.7 && waits[1] < 1.1, "{waits:?}");
    let [waiting, plain] = runs.each_ref().map(Run::readings);
    assert!(greatest(plain.iter().map(|row| row[1])) > NORMAL_M + 0.5);
    let error = rmse(waiting.iter().zip(plain).map(|(one, other)| one[1] - other[1]));
    assert!(error < 3e-3, "{error} m at the gauge");
    assert!(difference(&runs, "max_depth.tif", RIVER_SIZE[1]) < 3e-3);
}

/// Water at rest may wait long, but on a chute it is fast within one wait.
#[test]
fn a_wait_in_which_water_crosses_a_whole_cell_is_redone() {
    const SIZE: [usize; 2] = [4, 40];
    let chute = |cell: Cell| (-2.0 * cell.col as f64, 0.03);
    let mut scenario = beside_a_well(SIZE, 30.0, 0.0, chute);
    scenario.manning = Field::Uniform(0.012);
    let runs = [0.5, 0.01].map(|max_dt_s| {
        scenario.solver.max_dt_s = Some(max_dt_s);
        Run::of(&scenario)
    });
    // No signal is fast enough to break a basic step of half a second.
    assert!(runs[1].number("report.json", "courant") * 0.5 / 0.01 < 0.5);
    assert!(runs[0].number("report.json", "steps_redone") > 0.0);
    assert_eq!(runs[1].number("report.json", "steps_redone"), 0.0);
    let errors = ["depth.tif", "max_speed.tif"].map(|file| difference(&runs, file, SIZE[1]));
    assert!(errors[0] < 3e-3 && errors[1] < 0.1, "{errors:?}");
}
