//! Kinds of fault that other flood models have shipped, and runs that must stay stable or stop.

use ledgerline_flood::io::Initial;

use crate::*;

#[test]
fn an_inflow_on_a_seam_counts_once() {
    for (row, col) in [(15, 15), (15, 16), (16, 16), (0, 31), (39, 39)] {
        let mut scenario = scenario(Grid::new(40, 40, 10.0), 300.0, |_| 0.0);
        scenario.inflows = vec![inflow(row, col, &[(0.0, 0.0), (100.0, 10.0)])];
        let run = Run::of(&scenario);
        assert!((run.m3("inflow") - 2500.0).abs() < 1e-6);
        assert!((run.map("depth.tif").iter().sum::<f64>() * 100.0 - 2500.0).abs() < 0.01);
    }
}

#[test]
fn readings_and_snapshots_fall_on_their_times_whatever_the_step() {
    // Rain on a flat bed is a clock: the depth is the time.
    let mut scenario = scenario(Grid::new(20, 20, 7.0), 1000.0, |_| 0.0);
    (scenario.rain, scenario.output_every_s, scenario.snapshots_s) = (vec![rain(0.0, 360.0)], 77.7, vec![123.0]);
    scenario.gauges = vec![gauge(Cell { row: 16, col: 15 })];
    let run = Run::of(&scenario);
    let readings = run.readings();
    assert_eq!(readings.len(), 14);
    for (count, row) in readings.iter().enumerate() {
        assert_eq!(row[0], (count as f64 * 777.0 / 10.0).min(1000.0));
        assert!((row[1] * 1e4 - row[0]).abs() < 1e-3, "{row:?}");
    }
    assert!((run.map("depth_000123s.tif")[0] * 1e4 - 123.0).abs() < 1e-3);
    let arrival_s = run.map("arrival_s.tif")[0];
    assert!((500.0..501.2).contains(&arrival_s), "5 cm came at {arrival_s} s");
}

#[test]
fn maxima_cover_every_step() {
    let mut scenario = scenario(Grid::new(33, 33, 10.0), 600.0, |_| 0.0);
    scenario.inflows = vec![inflow(16, 16, &[(100.0, 0.0), (105.0, 20.0), (110.0, 0.0)])];
    (scenario.gauges, scenario.solver.max_dt_s) = (vec![gauge(Cell { row: 16, col: 18 })], Some(0.25));
    // With a reading at every step, the gauge sees all the depths that the maximum must cover.
    scenario.output_every_s = 0.25;
    let seen = greatest(Run::of(&scenario).readings().iter().map(|row| row[1]));
    scenario.output_every_s = 600.0;
    let run = Run::of(&scenario);
    assert!(seen > 3.0 * run.readings()[1][1]);
    assert_eq!(run.map("max_depth.tif")[16 * 33 + 18] as f32, seen as f32);
}

#[test]
fn high_ground_floods_like_low_ground() {
    let depths = |datum: f64| {
        // Heights in 1/256 m are exact at either datum.
        let mut scenario =
            scenario(Grid::new(40, 40, 10.0), 900.0, move |cell| datum + (noise(cell) * 256.0).floor() / 256.0);
        scenario.rain = vec![rain(0.0, 40.0)];
        let run = Run::of(&scenario);
        run.assert_balanced();
        run.map("depth.tif")
    };
    assert_eq!(depths(0.0), depths(8000.0));
}

#[test]
fn maps_lie_on_the_terrains_grid() {
    let grid = Grid { west: 721_500.0, north: 5_191_000.0, ..Grid::new(35, 50, 30.0) };
    let pit = Cell { row: 17, col: 33 };
    let mut scenario = scenario(grid, 100.0, move |cell| if cell == pit { 0.0 } else { 9.0 });
    scenario.inflows = vec![inflow(pit.row, pit.col, &[(0.0, 9.0)])];
    let run = Run::of(&scenario);
    for map in MAPS {
        assert_eq!(Raster::open(&run.path(map)).unwrap().grid(), &grid);
    }
    let wet: Vec<_> = run.map("depth.tif").into_iter().enumerate().filter(|&(_, depth)| depth > 0.0).collect();
    assert_eq!(wet, [(17 * 50 + 33, 1.0)]);
}

#[test]
fn a_sudden_inflow_onto_dry_ground_stays_stable() {
    let bowl = |cell: Cell| 0.02 * ((cell.row as f64 - 20.0).powi(2) + (cell.col as f64 - 20.0).powi(2));
    let mut scenario = scenario(Grid::new(41, 41, 10.0), 900.0, bowl);
    scenario.inflows = vec![inflow(20, 20, &[(300.0, 0.0), (300.0, 500.0)])];
    // The bowl only fills, so no cell but the inflow's was ever much deeper than it is at the end.
    let run = Run::of(&scenario);
    let mut overshoots: Vec<_> =
        run.map("max_depth.tif").iter().zip(run.map("depth.tif")).map(|(most, last)| most - last).collect();
    overshoots.remove(20 * 41 + 20);
    assert!(greatest(overshoots) < 0.05);
    run.assert_balanced();
}

#[test]
fn a_pit_that_fills_between_surveys_stays_stable() {
    let pit = |cell: Cell| (19..22).contains(&cell.row) && (30..33).contains(&cell.col);
    let mut scenario = scenario(Grid::new(41, 41, 5.0), 600.0, move |cell| if pit(cell) { -30.0 } else { 0.0 });
    scenario.initial =
        Initial::Depth(Raster::from_fn(Grid::new(41, 41, 5.0), |cell| if cell.col < 20 { 2.0 } else { 0.0 }));
    let own = Run::of(&scenario).map("max_depth.tif");
    scenario.solver.max_dt_s = Some(0.1);
    let always_stable = Run::of(&scenario).map("max_depth.tif");
    let apart = greatest(own.iter().zip(always_stable).map(|(own, stable)| (own - stable).abs()));
    assert!(greatest(own) > 31.0 && apart < 0.5, "{apart} m apart");
}

#[test]
fn an_unstable_run_stops_and_names_the_cell_and_the_time() {
    let mut scenario = scenario(Grid::new(40, 40, 10.0), 600.0, |_| 0.0);
    scenario.inflows = vec![inflow(20, 25, &[(100.0, 0.0), (100.0, 1e12)])];
    let error = Run::try_model(Model::new(scenario).unwrap()).unwrap_err().to_string();
    assert!(error.contains("unstable by 100.") && error.contains("row 20, column 25"), "{error}");
}

#[test]
fn a_step_too_long_to_be_stable_is_refused() {
    let mut scenario = scenario(Grid::new(4, 4, 10.0), 600.0, |_| 0.0);
    scenario.solver.alpha = Some(0.95);
    assert!(Model::new(scenario).err().unwrap().to_string().contains("alpha is 0.95"));
}
