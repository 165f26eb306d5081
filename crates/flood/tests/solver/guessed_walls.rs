//! A wall that the scenario never stated holds a river's own water, or a sea's. It dams no other valley.

use ledgerline_flood::io::{Boundary, Edge, Weir, Window};

use crate::turned::Turned;
use crate::*;

/// A river that runs away from its edge, and behind a ridge a valley that drains towards that edge from `floor_m`.
fn two_valleys(turned: Turned, floor_m: f64) -> Scenario {
    let bed = move |x: f64, y: f64| match y {
        ..10.0 | 290.0.. => 40.0,
        ..110.0 => -0.002 * x,
        ..150.0 => 25.0,
        _ => floor_m + 0.01 * x + 0.05 * (y - 220.0).abs(),
    };
    let mut scenario = turned.scenario(3600.0, 0.035, bed);
    (scenario.inflows, scenario.rain) = (vec![turned.point(0.0, 50.0, 20.0)], vec![rain(0.0, 100.0)]);
    scenario
}

fn refusal(scenario: &Scenario) -> String {
    format!("{:#}", Run::try_model(Model::new(scenario.clone()).unwrap()).unwrap_err())
}

#[test]
fn rain_leaves_by_a_valley_high_above_a_rivers_mouth() {
    for turned in Turned::each(60, 30, 10.0) {
        let run = Run::of(&two_valleys(turned, 12.0));
        assert!(turned.map(&run, "max_depth.tif")(5.0, 215.0) < 0.2, "{}", run.notes());
    }
}

#[test]
fn a_pond_in_a_low_valley_beside_a_mouth_stops_the_run_until_its_edge_is_stated() {
    for (turned, stretch) in Turned::each(60, 30, 10.0).into_iter().zip([[10, 150], [10, 150], [150, 290], [150, 290]])
    {
        let mut scenario = two_valleys(turned, 1.0);
        let (refusal, edge) = (refusal(&scenario), format!("{:?}", turned.start).to_lowercase());
        let lines = format!("edge = \"{edge}\"\nkind = \"free\"\nfrom = {}.00\nto = {}.00", stretch[0], stretch[1]);
        assert!(refusal.contains("in another valley than the inflow's") && refusal.contains(&lines), "{refusal}");

        let cells = Window::around([turned.cell(0.0, 155.0), turned.cell(0.0, 285.0)]);
        for (kind, is_pond) in [(Edges::Free, false), (Edges::Closed, true)] {
            scenario.boundaries = vec![Boundary { edge: turned.start, cells, kind }];
            assert_eq!(turned.map(&Run::of(&scenario), "depth.tif")(5.0, 215.0) > 0.5, is_pond);
        }
        // It is in nobody's way while it stays dry.
        (scenario.boundaries, scenario.rain) = (Vec::new(), Vec::new());
        Run::of(&scenario);
    }
}

#[test]
fn a_pond_in_a_narrow_gully_beside_a_mouth_stops_the_run_too() {
    let turned = Turned::each(60, 20, 10.0)[0];
    let bed = |x: f64, y: f64| match y {
        10.0..110.0 => -0.002 * x,
        150.0..190.0 => 1.0 + 0.01 * x,
        _ => 40.0,
    };
    let mut scenario = turned.scenario(3600.0, 0.035, bed);
    (scenario.inflows, scenario.rain) = (vec![turned.point(0.0, 50.0, 20.0)], vec![rain(0.0, 100.0)]);
    assert!(refusal(&scenario).contains("kind = \"free\"\nfrom = 10.00\nto = 50.00"));
    let cells = Window::around([turned.cell(0.0, 155.0), turned.cell(0.0, 185.0)]);
    scenario.boundaries = vec![Boundary { edge: turned.start, cells, kind: Edges::Free }];
    assert!(turned.map(&Run::of(&scenario), "depth.tif")(5.0, 165.0) < 0.2);
}

#[test]
fn a_dip_in_a_rivers_floodplain_stops_no_run() {
    for turned in Turned::each(60, 20, 10.0) {
        let bed = |x: f64, y: f64| match y {
            10.0..60.0 => -0.002 * x,
            70.0..100.0 if x < 160.0 => 1.0 + 0.002 * x,
            60.0..70.0 if x >= 30.0 => 1.0,
            60.0..190.0 => 2.2,
            _ => 9.0,
        };
        let mut scenario = turned.scenario(1800.0, 0.035, bed);
        scenario.inflows = vec![turned.point(0.0, 35.0, 300.0)];
        let run = Run::of(&scenario);
        assert!(turned.map(&run, "depth.tif")(5.0, 85.0) > 0.5);
        assert_eq!(left_uphill_m3(turned, &run), 0.0);
    }
}

#[test]
fn a_second_outlet_on_the_side_of_the_mouth_is_not_dammed_unasked() {
    // An arm of the river turns back through a gap in the ridge.
    let turned = Turned::each(60, 20, 10.0)[0];
    let bed = |x: f64, y: f64| match y {
        ..10.0 | 190.0.. => 9.0,
        ..80.0 => -0.004 * x,
        ..120.0 if !(200.0..280.0).contains(&x) => 9.0,
        _ if x > 280.0 => 9.0,
        _ => -1.5 + 0.002 * x,
    };
    let mut scenario = turned.scenario(3600.0, 0.035, bed);
    scenario.inflows = vec![turned.point(0.0, 50.0, 50.0)];
    assert!(refusal(&scenario).contains("in another valley than the inflow's"));
}

/// A reach between banks with 100 m³/s, and nodata where `is_out`.
fn reach(turned: Turned, is_out: fn(f64, f64) -> bool) -> Scenario {
    let bed = move |x: f64, y: f64| match y {
        _ if is_out(x, y) => f64::NAN,
        10.0..110.0 => 0.02 * noise(Cell { row: x as usize, col: y as usize }) - 0.001 * x,
        _ => 5.0,
    };
    let mut scenario = turned.scenario(3600.0, 0.035, bed);
    scenario.inflows = vec![turned.across(0.0, &[(0.0, 100.0)])];
    scenario
}

#[test]
fn a_building_that_is_cut_out_at_the_border_is_a_wall() {
    let shapes: [fn(f64, f64) -> bool; 4] = [
        |x, y| y < 30.0 && (300.0..330.0).contains(&x),
        |x, y| y > 70.0 + (x - 300.0).abs(),
        |x, y| y < 40.0 && (540.0..580.0).contains(&x),
        |x, y| y < 20.0 && (200.0..350.0).contains(&x) || y > 90.0 && (400.0..420.0).contains(&x),
    ];
    for (turned, is_out) in Turned::each(60, 12, 10.0).into_iter().zip(shapes) {
        let mut scenario = reach(turned, is_out);
        scenario.sections = vec![Section { name: "end".into(), faces: turned.faces(&[[590.0, 0.0], [590.0, 120.0]]) }];
        for is_stated in [false, true] {
            if is_stated {
                scenario.boundaries = vec![turned.boundary(turned.end, Edges::Free)];
            }
            assert_within(Run::of(&scenario).rows("sections.csv").pop().unwrap()[1].abs(), 100.0, 0.002);
        }
    }
}

/// A reach with a building, which is cut out or raised.
fn past_a_building(turned: Turned, place: &str, building_m: f64) -> Scenario {
    let [has_margin, is_flat, is_aside] = ["margin", "flat", "side of the outlet"].map(|it| it == place);
    let [xs, ys] = if place == "small" {
        [300.0..330.0, 0.0..30.0]
    } else if place.ends_with("outlet") {
        [560.0..600.0, 50.0..90.0]
    } else {
        [300.0..330.0, 0.0..50.0]
    };
    let is_flat = is_flat || place == "small";
    let bed = move |x: f64, y: f64| match y {
        ..10.0 if has_margin => f64::NAN,
        _ if xs.contains(&x) && ys.contains(&y) => building_m,
        20.0..120.0 if is_flat => 0.0,
        100.0..120.0 if is_aside => -0.2 - 0.001 * x,
        20.0..120.0 => -0.001 * x,
        _ => 5.0,
    };
    let mut scenario = turned.scenario(7200.0, 0.035, bed);
    scenario.inflows = vec![turned.across(0.0, &[(0.0, 100.0)])];
    scenario.sections = vec![Section { name: "end".into(), faces: turned.faces(&[[590.0, 0.0], [590.0, 140.0]]) }];
    scenario
}

fn last_m3_s(scenario: &Scenario) -> f64 {
    Run::of(scenario).rows("sections.csv").pop().unwrap()[1].abs()
}

/// Adds the stretches that a flood's refusals print, until it runs.
pub fn state(scenario: &mut Scenario, kind: Edges) -> Run {
    loop {
        let refusal = match Run::try_model(Model::new(scenario.clone()).unwrap()) {
            Ok(run) => return run,
            Err(error) => format!("{error:#}"),
        };
        assert!(refusal.contains("a small bite of nodata") && scenario.boundaries.len() < 999, "{refusal}");
        for lines in refusal.split("[[boundary]]\n").skip(1) {
            let values = Vec::from_iter(lines.lines().filter_map(|line| Some(line.split_once(" = ")?.1)));
            let is_named = |edge: &Edge| values[0] == format!("\"{edge:?}\"").to_lowercase();
            let edge = [Edge::North, Edge::South, Edge::West, Edge::East].into_iter().find(is_named).unwrap();
            let ([from, to], grid) = ([2, 3].map(|at| values[at].parse::<f64>().unwrap()), scenario.terrain.grid());
            let (ends, cell_m) = ([from + 0.1, to - 0.1], grid.cell_m());
            let cell = |end: usize| Cell {
                row: ((grid.north - ends[end]) / cell_m) as usize,
                col: (ends[end] / cell_m) as usize,
            };
            scenario.boundaries.push(Boundary { edge, cells: Window::around([cell(0), cell(1)]), kind });
        }
    }
}

#[test]
fn a_bite_that_may_be_a_building_stops_the_run_until_it_is_stated() {
    for turned in Turned::each(60, 14, 10.0) {
        for place in ["margin", "outlet", "side of the outlet", "flat"] {
            let mut scenario = past_a_building(turned, place, f64::NAN);
            let run = state(&mut scenario, Edges::Closed);
            assert_eq!(scenario.boundaries.len(), 1, "{place}");
            assert_within(run.rows("sections.csv").pop().unwrap()[1].abs(), 100.0, 0.01);
        }
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_building_under_four_cells_deep_lets_water_out() {
    let m3_s = last_m3_s(&past_a_building(Turned::each(60, 14, 10.0)[0], "small", f64::NAN));
    assert!((m3_s - 100.0).abs() < 1.0, "known issue: {m3_s} of 100 m³/s get past");
}

#[test]
fn a_building_that_has_a_height_is_a_wall_anywhere() {
    for place in ["margin", "outlet", "flat"] {
        assert_within(last_m3_s(&past_a_building(Turned::each(60, 14, 10.0)[0], place, 8.0)), 100.0, 0.01);
    }
}

#[test]
fn a_river_whose_last_cells_are_nodata_leaves_by_them() {
    let shapes: [fn(f64, f64) -> bool; 2] =
        [|x, y| x > 520.0 && (10.0..110.0).contains(&y), |x, y| x > 570.0 && y % 30.0 > 10.0 && y < 100.0];
    for (turned, is_out) in Turned::each(60, 12, 10.0).into_iter().zip(shapes.into_iter().cycle()) {
        assert_within(turned.map(&Run::of(&reach(turned, is_out)), "depth.tif")(495.0, 55.0), 1.063, 0.04);
    }
}

#[test]
fn a_sill_dams_no_outlet_though_another_is_lower() {
    // Two valleys drain the same way. The higher one's bed rises by 20 cm over its last 160 m.
    let bed = |x: f64, y: f64| match y {
        ..10.0 | 90.0..110.0 | 190.0.. => 40.0,
        ..90.0 => -0.002 * x,
        _ => 10.0 - 0.002 * x.min(840.0) + 0.00125 * (x - 840.0).max(0.0),
    };
    for (turned, has_rivers) in Turned::each(100, 20, 10.0).into_iter().zip([true, false, false, true]) {
        let mut scenario = turned.scenario(5400.0, 0.035, bed);
        if has_rivers {
            scenario.inflows = vec![turned.point(0.0, 50.0, 50.0), turned.point(0.0, 150.0, 50.0)];
        } else {
            scenario.rain = vec![rain(0.0, 300.0)];
        }
        let m2_s = if has_rivers { 50.0 } else { 300.0 / 3.6e6 * 1000.0 * 100.0 } / 80.0;
        // Normal depth on the valley's mean slope.
        let normal_m = f64::powf(m2_s * 0.035 / 0.0015_f64.sqrt(), 0.6);
        assert_within(turned.map(&Run::of(&scenario), "depth.tif")(995.0, 150.0), normal_m, 0.1);
    }
}

#[test]
fn a_sill_dams_no_flat_valley_that_begins_at_a_hillside() {
    for (turned, slope) in Turned::each(100, 20, 10.0).into_iter().zip([0.0, 0.0001, 0.0002, 0.0005]) {
        let bed = move |x: f64, y: f64| match y {
            ..10.0 | 90.0..110.0 | 190.0.. => 40.0,
            ..90.0 => -0.002 * x,
            _ => 10.0 + 0.05 * (200.0 - x).max(0.0) - slope * x + 0.005 * (x - 940.0).max(0.0),
        };
        let mut scenario = turned.scenario(7200.0, 0.035, bed);
        scenario.rain = vec![rain(0.0, 300.0)];
        // All the rain would stand 0.9 m deep there.
        let depth_m = turned.map(&Run::of(&scenario), "depth.tif")(995.0, 150.0);
        assert!(depth_m < 0.35, "{depth_m} m on a slope of {slope}");
    }
}

#[test]
fn a_gully_leaves_by_the_edge_though_there_is_lower_ground_behind_its_ridge() {
    for turned in Turned::each(40, 21, 10.0) {
        let ridge_m = |x: f64| if x < 360.0 { 0.2 * (x - 360.0) } else { 0.05 * (360.0 - x) };
        let mut scenario = turned.scenario(3600.0, 0.035, move |x, y| ridge_m(x) + 0.002 * (y - 105.0).abs());
        scenario.rain = vec![rain(0.0, 100.0)];
        let run = Run::of(&scenario);
        // Three cells of forty drain that way, and half of the crest.
        let left_m3 = run.json("volume.json")["outflow_by_edge_m3"][format!("{:?}", turned.end).to_lowercase()].clone();
        assert_within(left_m3.as_f64().unwrap(), 3.5 / 40.0 * run.m3("rain"), 0.07);
        assert!(turned.map(&run, "max_depth.tif")(395.0, 105.0) < 0.02);
    }
}

/// Rain on a valley that enters the terrain, with a bank across it.
fn banked_valley(turned: Turned, bank_x: f64) -> Scenario {
    let bed = move |x: f64, y: f64| {
        let bank_m = if (bank_x..bank_x + 30.0).contains(&x) { 4.0 } else { f64::NEG_INFINITY };
        (0.08 * (y - 105.0).abs() - 0.001 * x).max(bank_m)
    };
    let mut scenario = turned.scenario(3600.0, 0.035, bed);
    scenario.rain = vec![rain(0.0, 200.0)];
    scenario
}

fn left_uphill_m3(turned: Turned, run: &Run) -> f64 {
    run.json("volume.json")["outflow_by_edge_m3"][format!("{:?}", turned.start).to_lowercase()].as_f64().unwrap()
}

/// Turns that valley each way, with one of the banks.
fn assert_ponds_above(banks_x: [f64; 4], least_m: f64) {
    for (turned, bank_x) in Turned::each(80, 21, 10.0).into_iter().zip(banks_x) {
        let run = Run::of(&banked_valley(turned, bank_x));
        assert!(turned.map(&run, "depth.tif")(5.0, 105.0) > least_m, "{}", run.notes());
        assert_eq!(left_uphill_m3(turned, &run), 0.0);
    }
}

#[test]
fn a_valley_that_enters_is_no_outlet_though_a_bank_crosses_it() {
    assert_ponds_above([450.0, 200.0, 600.0, 300.0], 0.5);
}

#[test]
fn a_valley_that_enters_is_no_outlet_though_its_floor_is_flat_behind_a_bank() {
    let floors: [fn(f64) -> f64; 2] = [|x| 0.8 * (-x / 80.0).exp(), |x| 0.004 * (100.0 - x).max(0.0)];
    for (turned, floor) in Turned::each(80, 21, 10.0).into_iter().zip(floors.into_iter().cycle()) {
        let bed = move |x: f64, y: f64| match x {
            600.0..630.0 => 2.5,
            630.0.. => -1.0,
            _ => floor(x),
        } + 0.1 * ((y - 105.0).abs() - 40.0).max(0.0) + 0.0002 * (y - 105.0).abs();
        let mut scenario = turned.scenario(7200.0, 0.035, bed);
        scenario.rain = vec![rain(0.0, 300.0)];
        let run = Run::of(&scenario);
        assert_eq!(left_uphill_m3(turned, &run), 0.0);
        assert!(turned.map(&run, "depth.tif")(5.0, 105.0) > 0.2, "{}", run.notes());
    }
}

#[test]
fn a_bank_near_an_edge_does_not_open_it() {
    assert_ponds_above([30.0, 100.0, 50.0, 140.0], 1.5);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_bank_under_three_cells_from_an_edge_opens_it() {
    let turned = Turned::each(80, 21, 10.0)[0];
    let left_m3 = left_uphill_m3(turned, &Run::of(&banked_valley(turned, 20.0)));
    assert!(left_m3 == 0.0, "known issue: {left_m3} m³ left uphill");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_bank_higher_than_a_flat_valleys_sides_opens_its_upper_end() {
    let turned = Turned::each(80, 21, 10.0)[0];
    let bed = |x: f64, y: f64| {
        let floor_m = if x < 630.0 { 0.004 * (100.0 - x).max(0.0) } else { -1.0 };
        let side_m = 0.1 * ((y - 105.0).abs() - 40.0).max(0.0) + 0.0002 * (y - 105.0).abs();
        if (600.0..630.0).contains(&x) { 9.0 } else { floor_m + side_m }
    };
    let mut scenario = turned.scenario(7200.0, 0.035, bed);
    scenario.rain = vec![rain(0.0, 300.0)];
    let left_m3 = left_uphill_m3(turned, &Run::of(&scenario));
    assert!(left_m3 == 0.0, "known issue: {left_m3} m³ left uphill");
}

#[test]
fn a_bank_near_an_outlet_does_not_shut_it() {
    for (turned, bank_x) in Turned::each(60, 12, 10.0).into_iter().zip([460.0, 490.0, 520.0, 550.0]) {
        let bed = move |x: f64, y: f64| match y {
            10.0..110.0 if (bank_x..bank_x + 10.0).contains(&x) => 0.5,
            10.0..110.0 => 0.02 * noise(Cell { row: x as usize, col: y as usize }) - 0.001 * x,
            _ => 5.0,
        };
        let mut scenario = turned.scenario(3600.0, 0.035, bed);
        scenario.inflows = vec![turned.across(0.0, &[(0.0, 100.0)])];
        let depth_m = turned.map(&Run::of(&scenario), "depth.tif")(595.0, 55.0);
        assert!(depth_m < 1.2, "{depth_m} m, where the normal depth is 1.06");
    }
}

/// A coast, and behind a bank a valley under the highest tide that runs along it and out by the side.
fn polder(turned: Turned, bank_m: f64) -> Scenario {
    let bed = move |x: f64, y: f64| match x {
        ..200.0 => 0.02 * x - 4.0,
        ..220.0 => bank_m,
        ..340.0 => 0.002 * y + 0.01 * (x - 280.0).abs(),
        _ => 6.0,
    };
    let mut scenario = turned.scenario(3600.0, 0.03, bed);
    scenario.levels = vec![turned.level(turned.start, &[(0.0, -1.0), (7200.0, -1.0), (9000.0, 2.5)])];
    scenario.rain = vec![rain(0.0, 200.0)];
    scenario
}

#[test]
fn rain_leaves_by_low_ground_that_the_sea_cannot_get_to() {
    for (turned, is_thin) in Turned::each(40, 60, 10.0).into_iter().zip([false, true, true, false]) {
        let mut scenario = polder(turned, if is_thin { 1.5 } else { 3.0 });
        let faces = turned.faces(&[[210.0, 0.0], [210.0, 600.0]]);
        scenario.weirs =
            Vec::from_iter(is_thin.then_some(Weir { faces, crest_m: 3.0, steps: Vec::new(), breach: None }));
        let run = Run::of(&scenario);
        assert!(turned.map(&run, "max_depth.tif")(275.0, 5.0) < 0.3, "{}", run.notes());
        // The sea itself keeps its sides.
        assert_within(turned.map(&run, "depth.tif")(55.0, 5.0), 1.9, 0.02);
    }
}

#[test]
fn rain_that_ponds_where_only_a_high_tide_gets_stops_the_run_until_the_edge_is_stated() {
    for turned in Turned::each(40, 60, 10.0) {
        let mut scenario = polder(turned, 2.0);
        let refusal = refusal(&scenario);
        assert!(refusal.contains("reaches only when it is high") && refusal.contains("[[boundary]]"), "{refusal}");
        let cells = Window::around([turned.cell(225.0, 0.0), turned.cell(335.0, 0.0)]);
        scenario.boundaries = vec![Boundary { edge: turned.side, cells, kind: Edges::Free }];
        assert!(turned.map(&Run::of(&scenario), "max_depth.tif")(275.0, 5.0) < 0.3);
        // With the sea's water alone, it is the sea's.
        (scenario.boundaries, scenario.rain, scenario.duration_s) = (Vec::new(), Vec::new(), 12_000.0);
        assert_within(turned.map(&Run::of(&scenario), "depth.tif")(275.0, 5.0), 2.44, 0.02);
    }
}
