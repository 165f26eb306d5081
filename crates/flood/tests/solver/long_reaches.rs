//! Currents that run far enough, over a bed with a millimetre of noise, for any wave that the step feeds to show.

use std::f64::consts::TAU;

use ledgerline_flood::io::{self, Initial};

use crate::turned::Turned;
use crate::*;

const MANNING: f64 = 0.03;

/// From -0.5 mm to 0.5 mm.
fn grain(x: f64, y: f64) -> f64 {
    1e-3 * (noise(Cell { row: x as usize, col: y as usize }) - 0.5)
}

fn normal_m(m2_s: f64, slope: f64) -> f64 {
    (m2_s * MANNING / slope.sqrt()).powf(0.6)
}

#[test]
fn a_long_river_that_starts_wet_keeps_its_normal_depth() {
    // Their Froude numbers are 0.34, 0.41, 0.8 and 0.12.
    let rivers = [(5.0, 1.0, 0.001), (30.0, 8.0, 0.001), (2.0, 2.5, 0.006), (50.0, 12.0, 6e-5)];
    for (direction, (cell_m, m2_s, slope)) in rivers.into_iter().enumerate() {
        let (turned, depth_m) = (Turned::each(600, 8, cell_m)[direction], normal_m(m2_s, slope));
        let mut scenario = turned.scenario(2400.0 * cell_m, MANNING, move |x, y| grain(x, y) - slope * x);
        (scenario.edges, scenario.boundaries) = (Edges::Closed, vec![turned.boundary(turned.end, Beyond::Free)]);
        scenario.initial = Initial::Depth(turned.raster(move |x, y| depth_m - grain(x, y)));
        (scenario.inflows, scenario.solver.block) = (vec![turned.across(0.0, &[(0.0, 8.0 * cell_m * m2_s)])], None);
        let run = Run::of(&scenario);
        let depths = turned.map(&run, "depth.tif");
        for (along, across) in (20..500).flat_map(|along| (0..8).map(move |across| (along, across))) {
            let [x, y] = [along, across].map(|cells| (f64::from(cells) + 0.5) * cell_m);
            assert_within(depths(x, y) + grain(x, y), depth_m, 0.003);
        }
        run.assert_balanced();
    }
}

#[test]
fn a_long_river_at_a_small_angle_to_the_grid_keeps_its_normal_depth() {
    let (cell_m, slope, [rows, cols]) = (5.0, 0.001, [60, 300]);
    for degrees in [3.0_f64, 20.0] {
        let (sin, cos) = degrees.to_radians().sin_cos();
        let bed = move |Cell { row, col }: Cell| {
            grain(col as f64, row as f64) - slope * cell_m * (col as f64 * cos + row as f64 * sin)
        };
        let grid = Grid::new(rows, cols, cell_m);
        let mut scenario = scenario(grid, 2000.0, bed);
        (scenario.manning, scenario.solver.block) = (Field::Uniform(MANNING), None);
        scenario.initial = Initial::Depth(Raster::from_fn(grid, move |_| normal_m(1.0, slope)));
        // Inflows give uniform flow's discharge across two sides, and levels take it from the others.
        let west = (0..rows).map(|row| inflow(row, 0, &[(0.0, cell_m * cos)]));
        scenario.inflows = west.chain((0..cols).map(|col| inflow(0, col, &[(0.0, cell_m * sin)]))).collect();
        let east = (0..rows).map(|row| (io::Edge::East, Cell { row, col: cols - 1 }));
        let held = east.chain((0..cols - 1).map(|col| (io::Edge::South, Cell { row: rows - 1, col })));
        let level = |(edge, cell)| {
            let level_m = Series::new(vec![(0.0, bed(cell) + normal_m(1.0, slope))]);
            io::LevelBoundary {
                points: Vec::new(),
                stretch: Stretch::of_cells(edge, io::Window::around([cell])),
                level_m,
            }
        };
        scenario.levels = held.map(level).collect();
        let depths = Run::of(&scenario).map("depth.tif");
        for (row, col) in (10..rows - 5).flat_map(|row| (100..cols - 5).map(move |col| (row, col))) {
            assert_within(depths[row * cols + col], normal_m(1.0, slope), 0.02);
            assert_within(depths[row * cols + col], depths[(row + 1) * cols + col], 0.003);
        }
    }
}

#[test]
fn a_tide_in_a_long_estuary_is_level_across_it() {
    let turned = Turned::each(500, 8, 50.0)[2];
    let mut scenario = turned.scenario(30_000.0, 0.02, |x, y| grain(x, y) - 10.0);
    let level_m = |time_s: f64| 2.0 - 2.0 * (TAU * time_s / 44_712.0).cos();
    let tide = (0..=300).map(|at| 100.0 * f64::from(at)).map(|time_s| (time_s, level_m(time_s)));
    scenario.levels = vec![turned.level(turned.start, &Vec::from_iter(tide))];
    (scenario.edges, scenario.initial, scenario.solver.block) = (Edges::Closed, Initial::Level(0.0), None);
    scenario.inflows = vec![turned.across(24_990.0, &[(0.0, 0.0), (5000.0, 4000.0)])];
    let run = Run::of(&scenario);
    let levels = turned.map(&run, "max_level.tif");
    for x in (20..480).map(|along| 50.0 * f64::from(along)) {
        assert!((levels(x, 175.0) - levels(x, 225.0)).abs() < 1e-3, "at {x} m");
        assert!((levels(x - 50.0, 175.0) - 2.0 * levels(x, 175.0) + levels(x + 50.0, 175.0)).abs() < 1e-3, "at {x} m");
    }
    run.assert_balanced();
}
