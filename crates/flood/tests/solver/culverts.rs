//! Culverts, against the laws of the orifice, the weir and the full pipe.

use std::f64::consts::PI;

use ledgerline_flood::io::{Culvert, Initial};

use crate::turned::Turned;
use crate::*;

/// 40 m long and 1 m high.
pub fn culvert(ends: [Cell; 2], width_m: Option<f64>) -> Culvert {
    let (length_m, height_m, barrels, manning, entry_loss) = (40.0, 1.0, 1.0, 0.013, 0.5);
    Culvert { ends, invert_m: [-1e4; 2], length_m, width_m, height_m, barrels, manning, entry_loss }
}

/// The steady depth of a pool that is fed `m3_s`, and drains through a dam into a sea, two blocks away.
fn headwater_m(turned: Turned, width_m: Option<f64>, invert_m: [f64; 2], m3_s: f64, tail_m: f64) -> f64 {
    let mut scenario = turned.scenario(25_000.0, 0.03, |x, _| if (100.0..650.0).contains(&x) { 20.0 } else { 0.0 });
    (scenario.edges, scenario.levels) = (Edges::Closed, vec![turned.level(turned.end, &[(0.0, tail_m)])]);
    (scenario.initial, scenario.inflows) = (Initial::Level(tail_m), vec![turned.across(0.0, &[(0.0, m3_s)])]);
    let (pool, sea) = (turned.cell(95.0, 15.0), turned.cell(655.0, 15.0));
    scenario.culverts = vec![Culvert { invert_m, ..culvert([sea, pool], width_m) }];
    let run = Run::of(&scenario);
    run.assert_balanced();
    turned.map(&run, "depth.tif")(55.0, 15.0)
}

#[test]
fn a_drowned_pipe_loses_its_entry_friction_and_exit_heads() {
    let speed: f64 = 2.0 / (PI / 4.0);
    let loss_m = 1.5 * speed * speed / (2.0 * GRAVITY) + 40.0 * (0.013 * speed).powi(2) / 0.25_f64.powf(4.0 / 3.0);
    for turned in Turned::each(72, 3, 10.0) {
        assert_within(headwater_m(turned, None, [0.0; 2], 2.0, 3.0) - 3.0, loss_m, 0.01);
    }
}

#[test]
fn a_steep_culvert_is_a_weir_at_low_flow_and_an_orifice_at_high_flow() {
    for turned in Turned::each(72, 3, 10.0) {
        let head_m = |m3_s| headwater_m(turned, Some(2.0), [2.0, 5.0], m3_s, 1.0) - 5.0;
        assert_within(head_m(2.0), f64::powf(2.0 / 1.705 / 2.0, 2.0 / 3.0), 0.01);
        assert_within(head_m(8.0), 0.5 + f64::powi(8.0 / (0.6 * 2.0), 2) / (2.0 * GRAVITY), 0.01);
    }
}

#[test]
fn a_pit_of_one_cell_fills_to_the_lakes_level_and_comes_to_rest() {
    let pit = Cell { row: 5, col: 50 };
    let grid = Grid::new(40, 60, 10.0);
    let mut scenario = scenario(grid, 6000.0, move |cell| if cell.col < 40 || cell == pit { 0.0 } else { 20.0 });
    scenario.initial = Initial::Depth(Raster::from_fn(grid, |cell| if cell.col < 40 { 2.0 } else { 0.0 }));
    (scenario.culverts, scenario.gauges) = (vec![culvert([Cell { row: 5, col: 39 }, pit], None)], vec![gauge(pit)]);
    let run = Run::of(&scenario);
    assert_within(run.m3("stored"), run.m3("initial"), 1e-7);
    assert!(run.readings()[5..].iter().all(|row| (row[1] - 2.0).abs() < 0.01), "{:?}", run.readings());
    let most_m = run.map("max_depth.tif")[5 * 60 + 50];
    assert!(most_m < 2.6, "{most_m} m");
}
