//! Every cubic metre is accounted for.

use ledgerline_flood::io::Initial;

use crate::*;

fn assert_near(got: f64, expected: f64) {
    assert_within(got, expected, 1e-5);
}

#[test]
fn drizzle_on_a_deep_lake_adds_up() {
    let mut scenario = scenario(Grid::new(24, 40, 10.0), 3600.0, |cell| 2900.0 + 20.0 * noise(cell));
    (scenario.initial, scenario.rain) = (Initial::Level(3000.0), vec![rain(0.0, 0.5)]);
    let run = Run::of(&scenario);
    assert_near(run.m3("stored") - run.m3("initial"), 0.0005 * 24.0 * 40.0 * 100.0);
    run.assert_balanced();
}

#[test]
fn rain_falls_on_terrain_alone_and_soaks_away_no_faster_than_it_comes() {
    let mut scenario = scenario(Grid::new(20, 40, 10.0), 3600.0, |cell| if cell.col < 10 { f64::NAN } else { 5.0 });
    (scenario.rain, scenario.infiltration_m_s) = (vec![rain(100.0, 36.0), rain(1100.0, 0.0)], 3.6 / 3.6e6);
    let run = Run::of(&scenario);
    assert_near(run.m3("rain"), 0.01 * 60_000.0);
    assert_near(run.m3("infiltration"), 0.0035 * 60_000.0);
    let depths = run.map("depth.tif");
    assert!(depths[9].is_nan());
    assert_near(depths[10], 0.0065);

    scenario.infiltration_m_s = 100.0 / 3.6e6;
    let run = Run::of(&scenario);
    assert_near(run.m3("infiltration"), run.m3("rain"));
    assert_eq!(greatest(run.map("max_depth.tif")), 0.0);
}

#[test]
fn gridded_rain_falls_where_and_when_it_is_given() {
    let grid = Grid::new(20, 40, 10.0);
    let mut scenario = scenario(grid, 1000.0, |cell| if cell.col == 20 { 9.0 } else { 0.0 });
    let west = Raster::from_fn(grid, |cell| if cell.col < 20 { 1e-5 } else { 0.0 });
    scenario.rain = vec![Rain { from_s: 0.0, m_s: Field::Raster(west) }, rain(500.0, 3.6), rain(700.0, 0.0)];
    let run = Run::of(&scenario);
    let depths = run.map("depth.tif");
    assert_near(depths[5], 0.0052);
    assert_near(depths[35], 0.0002);
    run.assert_balanced();
}

#[test]
fn water_leaves_over_the_edges_of_nodata_only_if_they_are_free() {
    let bed = |cell: Cell| if cell.col >= 32 { f64::NAN } else { 50.0 - 0.1 * cell.col as f64 };
    let mut scenario = scenario(Grid::new(20, 40, 10.0), 3600.0, bed);
    scenario.rain = vec![rain(0.0, 100.0)];
    let closed = Run::of(&scenario);
    scenario.edges = Edges::Free;
    let free = Run::of(&scenario);
    assert_eq!(closed.m3("outflow"), 0.0);
    assert!(free.m3("outflow") > 0.7 * free.m3("rain"));
    closed.assert_balanced();
    free.assert_balanced();
}

#[test]
fn a_run_with_no_water_computes_nothing() {
    let run = Run::of(&scenario(Grid::new(70, 90, 10.0), 600.0, valley));
    assert_eq!((run.m3("stored"), run.number("report.json", "cell_updates")), (0.0, 0.0));
    assert!(run.map("arrival_s.tif").iter().all(|time_s| time_s.is_nan()));
}

/// The test of skipping takes such rain for a run that skips nothing.
#[test]
fn the_least_rain_has_every_cell_updated_once_in_each_cycle() {
    let mut scenario = scenario(Grid::new(70, 90, 10.0), 400.0, noise);
    // A film in one cell gives the ledger something to balance.
    let film = |cell: Cell| if (cell.row, cell.col) == (5, 5) { 1e-5 } else { 0.0 };
    scenario.initial = Initial::Depth(Raster::from_fn(*scenario.terrain.grid(), film));
    (scenario.rain, scenario.solver.max_dt_s) = (vec![rain(0.0, 1e-6)], Some(1.0));
    let run = Run::of(&scenario);
    assert_eq!(run.number("report.json", "steps"), 400.0);
    // Batches are half a cycle long just after the rain has begun.
    let cycles = run.number("report.json", "cell_updates") / (70.0 * 90.0);
    assert!(cycles.fract() == 0.0 && (400.0 / 16.0..30.0).contains(&cycles), "{cycles}");
}
