//! A free edge lets water out however gently it comes.

use ledgerline_flood::io::{Initial, Weir};

use crate::turned::Turned;
use crate::*;

/// With only the far end free.
fn open_ended(turned: Turned, duration_s: f64, bed: impl Fn(f64, f64) -> f64 + Send + Sync + 'static) -> Scenario {
    let mut scenario = turned.scenario(duration_s, 0.035, bed);
    (scenario.edges, scenario.boundaries) = (Edges::Closed, vec![turned.boundary(turned.end, Beyond::Free)]);
    scenario
}

/// From -0.5 mm to 0.5 mm.
fn grain(x: f64, y: f64) -> f64 {
    1e-3 * (noise(Cell { row: x as usize, col: y as usize }) - 0.5)
}

#[test]
fn a_wet_river_that_rises_gently_leaves_at_its_normal_depth() {
    for turned in Turned::each(100, 4, 5.0) {
        let mut scenario = open_ended(turned, 20_000.0, |x, y| 0.0005 * (500.0 - x) + grain(x, y));
        scenario.initial = Initial::Level(2.0);
        scenario.inflows = vec![turned.across(0.0, &[(0.0, 0.0), (10_000.0, 2.0), (15_000.0, 15.0)])];
        let run = Run::of(&scenario);
        assert_within(turned.map(&run, "depth.tif")(497.0, 7.0), (0.75 * 0.035 / 0.0005_f64.sqrt()).powf(0.6), 0.01);
        assert!(turned.map(&run, "max_depth.tif")(497.0, 7.0) < 2.01);
        run.assert_balanced();
    }
}

#[test]
fn a_trickle_leaves_a_flat_channel_that_is_already_wet() {
    for (turned, is_rained_on) in Turned::each(50, 4, 5.0).into_iter().zip([false, true, true, false]) {
        let mut scenario = open_ended(turned, 20_000.0, |_, _| 0.0);
        if is_rained_on {
            scenario.rain = vec![rain(0.0, 1000.0), rain(1800.0, 0.0)];
        } else {
            scenario.initial = Initial::Level(0.5);
        }
        scenario.inflows = vec![turned.across(0.0, &[(0.0, 0.0), (2000.0, 0.0), (20_000.0, 0.1)])];
        let run = Run::of(&scenario);
        assert!(run.m3("outflow") > 0.95 * run.m3("inflow") && greatest(run.map("max_depth.tif")) < 0.51);
        run.assert_balanced();
    }
}

#[test]
fn a_culvert_that_ends_in_an_edge_cell_drains_through_it() {
    for (turned, slope) in Turned::each(20, 12, 10.0).into_iter().flat_map(|it| [(it, 0.002), (it, 0.0)]) {
        let mut scenario = open_ended(turned, 30_000.0, move |x, _| slope * (200.0 - x));
        scenario.inflows = vec![turned.across(0.0, &[(0.0, 1.5)])];
        scenario.weirs = vec![Weir {
            faces: turned.faces(&[[190.0, 0.0], [190.0, 120.0]]),
            crest_m: 6.0,
            steps: Vec::new(),
            breach: None,
        }];
        scenario.culverts = vec![culverts::culvert([turned.cell(175.0, 55.0), turned.cell(195.0, 55.0)], Some(2.0))];
        let run = Run::of(&scenario);
        let depths = turned.map(&run, "max_depth.tif");
        // The critical depth of all the water in one cell is 0.13 m.
        assert!(depths(195.0, 55.0) < 0.2 && depths(175.0, 55.0) < 0.8, "{}", depths(195.0, 55.0));
        run.assert_balanced();
    }
}

#[test]
fn a_lowland_river_that_starts_wet_leaves_though_its_numbers_are_rounded() {
    for (turned, rounding_m) in Turned::each(300, 15, 2.0).into_iter().zip([1e-6, 0.01, 0.001, 0.01]) {
        let round = move |m: f64| (m / rounding_m).round() * rounding_m;
        let bank_m = |y: f64| 0.153 * (y - 15.0).abs();
        let mut scenario = open_ended(turned, 3600.0, move |x, y| round(7.0 - 5e-5 * x + bank_m(y)));
        (scenario.manning, scenario.boundaries[0].kind) = (Field::Uniform(0.03), Beyond::Slope(5e-5));
        scenario.initial = Initial::Depth(turned.raster(move |_, y| round((2.0 - bank_m(y)).max(0.0))));
        let run = Run::of(&scenario);
        assert!(run.m3("outflow") > 0.5 * run.m3("initial"), "{} m³, rounded to {rounding_m} m", run.m3("outflow"));
    }
}

#[test]
fn water_that_starts_on_a_slope_is_no_lake() {
    for turned in Turned::each(50, 4, 10.0) {
        let mut scenario = open_ended(turned, 7200.0, |x, _| -0.001 * x);
        scenario.initial = Initial::Depth(turned.raster(|_, _| 1.0));
        let run = Run::of(&scenario);
        assert!(run.m3("stored") < 0.03 * run.m3("initial"));
    }
}

#[test]
fn a_current_along_a_free_edge_stays_inside() {
    for turned in Turned::each(300, 6, 5.0) {
        let mut scenario = turned.scenario(4000.0, 0.03, |x, y| 0.5 * grain(x, y) - 0.001 * x);
        scenario.initial = Initial::Depth(turned.raster(|x, y| 0.96889 - 0.5 * grain(x, y)));
        scenario.inflows = vec![turned.across(0.0, &[(0.0, 30.0)])];
        open_all(&mut scenario);
        assert_within(turned.map(&Run::of(&scenario), "depth.tif")(1400.0, 12.0), 0.96889, 0.002);
    }
}

/// A lake, a shower and culverts, all against a ragged outline on a bed that falls one way or is flat.
fn ragged_shore(slope: f64, has_river: bool) -> Scenario {
    let (rows, cols) = (50, 70);
    let is_out = move |Cell { row, col }: Cell| {
        let notch = |at: usize, row: usize| (6.0 * noise(Cell { row, col: at / 2 })) as usize;
        col + 1 + notch(row, 1) + row / 3 > cols || row + 1 + notch(col, 2) > rows || row < notch(col, 3) + col / 9
    };
    let bed = move |cell: Cell| if is_out(cell) { f64::NAN } else { -slope * (10 * cell.col + 3 * cell.row) as f64 };
    let grid = Grid::new(rows, cols, 10.0);
    let mut scenario = scenario(grid, 900.0, bed);
    let depth_m = move |cell: Cell| {
        if (20..40).contains(&cell.row) && (12..44).contains(&cell.col) {
            (0.3 - 400.0 * slope - bed(cell)).max(0.0)
        } else {
            0.0
        }
    };
    scenario.initial = Initial::Depth(Raster::from_fn(grid, depth_m));
    (scenario.edges, scenario.rain, scenario.output_every_s) = (Edges::Free, vec![rain(0.0, 200.0)], 50.0);
    let to_the_shore = |row: usize| {
        let col = (0..cols).rfind(|&col| !is_out(Cell { row, col })).unwrap();
        culverts::culvert([Cell { row: 25, col: 20 + row }, Cell { row, col }], None)
    };
    scenario.culverts = (15..25).map(to_the_shore).collect();
    scenario.boundaries = along(&scenario, &[Edge::South], Beyond::Slope(0.002));
    if has_river {
        scenario.inflows = vec![inflow(30, 30, &[(0.0, 0.0), (600.0, 40.0)])];
    }
    same_bits::metered(scenario)
}

#[test]
fn a_ragged_shore_has_the_same_bits_in_any_blocks_and_vectors() {
    for (slope, has_river) in [(0.0, false), (0.0, true), (0.004, false), (0.004, true)] {
        let mut scenario = ragged_shore(slope, has_river);
        scenario.solver.block = Some(400);
        let scalar = Model::new(scenario.clone()).unwrap().with_level(ledgerline_flood::Level::fallback());
        let whole = Run::try_model(scalar).unwrap();
        whole.assert_balanced();
        assert!(whole.m3("outflow") > 0.0);
        for block in [24, 28, 36] {
            scenario.solver.block = Some(block);
            same_bits::assert_same(&whole, &Run::of(&scenario), &["culverts.csv"], &format!("blocks of {block}"));
        }
    }
}
