//! Water that is let go at once. Ritter's front, on a bed with no friction, is the fastest that it can become.

use ledgerline_flood::io::{Edge, Initial, LevelBoundary, Window};

use crate::turned::Turned;
use crate::*;

/// A dry plane of 60 by 80 cells that falls to the east.
fn plane(cell_m: f64, slope: f64, manning: f64) -> Scenario {
    let mut scenario =
        scenario(Grid::new(60, 80, cell_m), 12.0 * cell_m, move |cell| -slope * cell_m * cell.col as f64);
    (scenario.manning, scenario.solver.block) = (Field::Uniform(manning), Some(48));
    scenario
}

/// The same with a square column of water at time 0.
fn column(depth_m: f64, cell_m: f64, slope: f64, manning: f64) -> Scenario {
    let mut scenario = plane(cell_m, slope, manning);
    let column = move |cell: Cell| if cell.col < 30 && (15..45).contains(&cell.row) { depth_m } else { 0.0 };
    scenario.initial = Initial::Depth(Raster::from_fn(*scenario.terrain.grid(), column));
    scenario
}

/// The speed of Ritter's front from water of a depth, after its bed has fallen by `fall_m`.
fn front_m_s(depth_m: f64, fall_m: f64) -> f64 {
    f64::sqrt(4.0 * GRAVITY * depth_m + 2.0 * GRAVITY * fall_m)
}

#[test]
fn a_dam_break_follows_ritters_solution_and_leaves_by_a_free_edge() {
    let wave = f64::sqrt(5.0 * GRAVITY);
    for (turned, end_s) in Turned::each(400, 3, 5.0).into_iter().flat_map(|turned| [(turned, 60.0), (turned, 130.0)]) {
        let mut scenario = turned.scenario(end_s, 0.001, |_, _| 0.0);
        scenario.initial = Initial::Depth(turned.raster(|x, _| if x < 1000.0 { 5.0 } else { 0.0 }));
        open_only(&mut scenario, turned.end);
        let depths = turned.map(&Run::of(&scenario), "depth.tif");
        let exact = |x: f64| ((2.0 * wave - (x - 1000.0) / end_s) / 3.0).clamp(0.0, wave).powi(2) / GRAVITY;
        let error = rmse((0..400).map(|along| 2.5 + 5.0 * f64::from(along)).map(|x| depths(x, 7.5) - exact(x)));
        assert!(error < 0.04, "{error} m after {end_s} s");
    }
}

#[test]
fn a_bore_has_stokers_height_and_speed() {
    // From 5 m into 1 m, the jump conditions give a plateau of 2.539 m behind a front at 6.638 m/s.
    for turned in Turned::each(400, 3, 5.0) {
        let mut scenario = turned.scenario(100.0, 0.001, |_, _| 0.0);
        scenario.initial = Initial::Depth(turned.raster(|x, _| if x < 1000.0 { 5.0 } else { 1.0 }));
        scenario.edges = Edges::Closed;
        let depths = turned.map(&Run::of(&scenario), "depth.tif");
        assert_within(depths(1300.0, 7.5), 2.539, 0.01);
        assert!(depths(1650.0, 7.5) > 2.3 && depths(1680.0, 7.5) < 1.1);
    }
}

#[test]
fn a_point_inflow_makes_no_jet() {
    let mut scenario = plane(2.0, 0.0, 0.01);
    scenario.inflows = vec![inflow(30, 40, &[(0.0, 50.0)])];
    let run = Run::of(&scenario);
    let (speed, depth) = (greatest(run.map("max_speed.tif")), greatest(run.map("max_depth.tif")));
    assert!(speed * speed < 2.0 * GRAVITY * depth, "{speed} m/s from {depth} m");
}

#[test]
fn a_column_on_a_flat_bed_collapses_at_a_speed_that_water_can_have() {
    for column_m in [1.0, 2.0, 3.0, 4.0, 10.0, 30.0] {
        for manning in [0.01, 0.03, 0.05] {
            let run = Run::of(&column(column_m, 5.0, 0.0, manning));
            let (speed, depth) = (greatest(run.map("max_speed.tif")), greatest(run.map("max_depth.tif")));
            let case = format!("{speed:.1} m/s and {depth:.2} m from {column_m} m at n = {manning}");
            println!("{case}");
            assert!(speed < front_m_s(column_m, 0.0) && depth < 1.1 * column_m, "{case}");
            // The water at the dam itself reaches a third of the front's speed.
            assert!(speed > front_m_s(column_m, 0.0) / 3.0, "{case}");
            assert!((run.m3("stored") / run.m3("initial") - 1.0).abs() < 1e-6, "{case}");
        }
    }
}

#[test]
fn a_column_on_a_slope_gains_no_more_speed_than_its_fall_gives() {
    for (cell_m, slope) in
        [1.0, 5.0, 30.0].into_iter().flat_map(|cell_m| [0.0, 0.01, 0.05].map(|slope| (cell_m, slope)))
    {
        let columns = [(3.0, Edges::Closed), (10.0, Edges::Closed), (10.0, Edges::Free)];
        for ((column_m, edges), manning) in columns.into_iter().flat_map(|it| [0.001, 0.012, 0.03].map(|n| (it, n))) {
            let mut scenario = column(column_m, cell_m, slope, manning);
            (scenario.edges, scenario.boundaries) = (edges, along(&scenario, &[Edge::West], Beyond::Closed));
            let speed = greatest(Run::of(&scenario).map("max_speed.tif"));
            let most = front_m_s(column_m, slope * cell_m * 80.0);
            assert!(
                speed < most,
                "{speed} m/s from {column_m} m, in cells of {cell_m} m at slope {slope}, n {manning}"
            );
        }
    }
}

#[test]
fn a_level_that_starts_high_above_dry_ground_is_a_release_too() {
    let mut scenario = plane(5.0, 0.0, 0.03);
    let level_m = Series::new(vec![(0.0, 10.0)]);
    scenario.levels = vec![LevelBoundary {
        points: Vec::new(),
        stretch: Stretch::of_cells(Edge::West, Window::new(15, 0, 30, 1)),
        level_m,
    }];
    let run = Run::of(&scenario);
    assert!(greatest(run.map("max_speed.tif")) < front_m_s(10.0, 0.0));
    run.assert_balanced();
}

#[test]
fn a_collapsing_column_leaves_no_hole_behind_its_front() {
    // Full shallow-water flow leaves at least 0.9 m. Without advection, discharges outlive their water and leave under 1 cm.
    let mut scenario = column(4.0, 5.0, 0.0, 0.03);
    scenario.snapshots_s = vec![20.0];
    let depths = Run::of(&scenario).map("depth_000020s.tif");
    let least = (15..45).flat_map(|row| &depths[row * 80..][..30]).copied().fold(f64::INFINITY, f64::min);
    assert!(least > 0.1, "{least} m");
}
