//! Rivers that meet an edge or a drowned weir at a slant.

use ledgerline_flood::io::{Initial, Weir};

use crate::turned::Turned;
use crate::*;

#[test]
fn a_river_that_leaves_at_a_slant_is_as_deep_as_where_the_terrain_goes_on() {
    let parabola: fn(f64) -> f64 = |across| (4.0 * (across / 50.0).powi(2)).min(6.0);
    let trapezoid: fn(f64) -> f64 = |across| (0.2 * (across.abs() - 25.0)).clamp(0.0, 6.0);
    let cases = [(5.0_f64, parabola), (30.0, trapezoid), (45.0, parabola), (-20.0, trapezoid)];
    for (direction, (degrees, section)) in cases.into_iter().enumerate() {
        let (sin, cos) = degrees.to_radians().sin_cos();
        let start_m = if degrees < 0.0 { 700.0 } else { 120.0 };
        let bed = move |x: f64, y: f64| {
            let grain = 1e-3 * noise(Cell { row: x as usize, col: y as usize });
            section((y - start_m) * cos - x * sin) - 0.002 * (x * cos + (y - start_m) * sin) + grain
        };
        let [cut, stated, long] = [(70, None), (70, Some(0.002)), (180, None)].map(|(cells, slope)| {
            let turned = Turned::each(cells, 240, 5.0)[direction];
            let mut scenario = turned.scenario(3000.0, 0.03, bed);
            scenario.inflows = vec![turned.across(0.0, &[(0.0, 100.0)])];
            scenario.edges = Edges::Closed;
            scenario.boundaries = vec![turned.boundary(turned.end, slope.map_or(Beyond::Free, Beyond::Slope))];
            turned.map(&Run::of(&scenario), "depth.tif")
        });
        for x in [252.0, 342.0] {
            let y = start_m + x * sin / cos;
            assert_within(cut(x, y), long(x, y), 0.07);
            assert_within(stated(x, y), long(x, y), 0.07);
        }
    }
}

#[test]
fn a_drowned_weir_at_a_slant_holds_a_river_back_no_more_than_a_square_one() {
    for (turned, crest_m) in Turned::each(120, 16, 5.0).into_iter().zip([0.02, 0.02, 1.0, 2.0]) {
        let level_m = |run_m: Option<f64>| {
            let mut scenario = turned.scenario(1500.0, 0.03, |_, _| 0.0);
            (scenario.edges, scenario.initial) = (Edges::Closed, Initial::Level(3.4));
            scenario.inflows = vec![turned.across(0.0, &[(0.0, 0.0), (400.0, 480.0)])];
            scenario.levels = vec![turned.level(turned.end, &[(0.0, 3.4)])];
            let faces = run_m.map(|run_m| turned.faces(&[[351.0 - run_m / 2.0, 0.0], [351.0 + run_m / 2.0, 80.0]]));
            scenario.weirs =
                Vec::from_iter(faces.map(|faces| Weir { faces, crest_m, steps: Vec::new(), breach: None }));
            turned.map(&Run::of(&scenario), "depth.tif")(100.0, 42.0)
        };
        let [plain_m, square_m] = [None, Some(0.0)].map(level_m);
        for run_m in [30.0, 80.0, 220.0] {
            let slanting_m = level_m(Some(run_m));
            assert!(plain_m - 0.005 < slanting_m && slanting_m < square_m + 0.005, "{slanting_m} m for {square_m} m");
        }
    }
}

#[test]
fn a_river_that_leaves_at_a_slant_is_as_deep_though_another_outlet_is_lower() {
    let (sin, cos) = 30_f64.to_radians().sin_cos();
    let turned = Turned::each(70, 120, 5.0)[0];
    let [lowest_m, second_m] = [0.0, -9.0].map(|ditch_m| {
        let bed = move |x: f64, y: f64| {
            let across = (y - 120.0) * cos - x * sin;
            let floor_m = if y > 560.0 { 6.0 + ditch_m } else { (4.0 * (across / 50.0).powi(2)).min(6.0) };
            floor_m - 0.002 * (x * cos + (y - 120.0) * sin)
        };
        let mut scenario = turned.scenario(2000.0, 0.03, bed);
        scenario.inflows = vec![turned.point(0.0, 120.0, 100.0)];
        open_only(&mut scenario, turned.end);
        turned.map(&Run::of(&scenario), "depth.tif")(342.0, 120.0 + 342.0 * sin / cos)
    });
    assert_within(second_m, lowest_m, 0.01);
    // Uniform flow in that channel is 1.486 m deep.
    assert_within(second_m, 1.486, 0.02);
}
