//! Rivers at an angle to the grid, weirs and bridges: where the full equations matter.

use ledgerline_flood::io::Initial;

use crate::turned::Turned;
use crate::*;

/// A parabolic river, 120 m wide and 3 m deep at its normal flow, that crosses a square of 80 cells at 45°.
pub fn slanting_river(turned: Turned, cell_m: f64) -> Scenario {
    let (slope, n) = (0.0005, 0.035);
    let bank = |across: f64| (3.0 * (across / 60.0).powi(2)).min(30.0);
    let bed = move |x: f64, y: f64| bank((y - x - 120.0) / 2f64.sqrt()) - slope * (x + y) / 2f64.sqrt();
    let depth = move |x: f64, y: f64| (3.0 - bank((y - x - 120.0) / 2f64.sqrt())).max(0.0);
    let m3_s = (-60..60).map(|m| (3.0 - bank(f64::from(m) + 0.5)).powf(5.0 / 3.0)).sum::<f64>() * slope.sqrt() / n;
    let mut scenario = turned.scenario(500.0 * cell_m, n, bed);
    (scenario.edges, scenario.initial) = (Edges::Closed, Initial::Depth(turned.raster(depth)));
    scenario.inflows = vec![turned.across(0.0, &[(0.0, m3_s)])];
    scenario.levels = vec![turned.level(turned.end, &[(0.0, 3.0 + bed(79.5 * cell_m, 79.5 * cell_m + 120.0))])];
    scenario
}

#[test]
fn a_river_at_45_degrees_has_nearly_its_normal_depth() {
    for (cell_m, share) in [(10.0, 0.03), (30.0, 0.1)] {
        for turned in Turned::each(80, 104, cell_m) {
            let depths = turned.map(&Run::of(&slanting_river(turned, cell_m)), "depth.tif");
            assert_within(depths(20.5 * cell_m, 20.5 * cell_m + 120.0), 3.0, share);
        }
    }
}

#[test]
fn the_head_over_a_levee_is_that_of_a_broad_crested_weir() {
    for (cell_m, m2_s) in [(2.0, 1.0), (10.0, 1.0), (10.0, 3.0)] {
        for turned in Turned::each(60, 3, cell_m) {
            let crest = 31.0 * cell_m..32.0 * cell_m;
            let bed = move |x, _| if crest.contains(&x) { 3.0 } else { -0.01 * (x - crest.end).max(0.0) };
            let mut scenario = turned.scenario(3600.0, 0.035, bed);
            scenario.initial = Initial::Depth(turned.raster(move |x, _| if x < 31.0 * cell_m { 3.0 } else { 0.0 }));
            scenario.inflows = vec![turned.across(0.0, &[(0.0, 0.0), (600.0, 3.0 * cell_m * m2_s)])];
            open_only(&mut scenario, turned.end);
            let head_m = turned.map(&Run::of(&scenario), "depth.tif")(28.5 * cell_m, cell_m) - 3.0;
            assert_within(head_m, f64::powf(m2_s / 1.705, 2.0 / 3.0), 0.04);
        }
    }
}

#[test]
fn a_narrow_opening_backs_water_up_to_its_critical_head() {
    // 100 m³/s pass 40 m only with a head of 1.29 m, in a reach whose normal depth is 0.70 m.
    for turned in Turned::each(80, 20, 10.0) {
        let is_pier = |x: f64, y: f64| (x - 400.0).abs() < 10.0 && (y - 100.0).abs() > 20.0;
        let mut scenario = turned.scenario(5000.0, 0.035, move |x, y| if is_pier(x, y) { 10.0 } else { -0.001 * x });
        (scenario.edges, scenario.boundaries) = (Edges::Closed, vec![turned.boundary(turned.end, Beyond::Free)]);
        scenario.inflows = vec![turned.across(0.0, &[(0.0, 100.0)])];
        let depth_m = turned.map(&Run::of(&scenario), "depth.tif")(305.0, 105.0);
        assert!((1.25..1.6).contains(&depth_m), "{depth_m} m");
    }
}

#[test]
fn momentum_carries_a_wave_over_a_hump_that_its_volume_alone_would_not_top() {
    for turned in Turned::each(60, 3, 5.0) {
        let ground = Series::new(vec![(0.0, 1.25), (150.0, -0.25), (200.0, 0.0), (250.0, -0.25), (300.0, 0.25)]);
        let mut scenario = turned.scenario(900.0, 0.01, move |x, _| ground.at(x));
        // The first pond holds 9.4 m² to its brim.
        scenario.inflows = vec![turned.across(0.0, &[(5.0, 0.0), (15.0, 6.9), (25.0, 6.9), (35.0, 0.0)])];
        scenario.edges = Edges::Closed;
        let depth_m = turned.map(&Run::of(&scenario), "depth.tif")(249.0, 7.0);
        assert!(depth_m > 0.01, "{depth_m} m");
    }
}
