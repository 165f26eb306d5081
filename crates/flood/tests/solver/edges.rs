//! Edges do what a modeler means, from every direction.

use ledgerline_flood::io::{Edge, Initial, Window};

use crate::turned::Turned;
use crate::*;

/// The normal depth of [`reach`].
const NORMAL_M: f64 = 1.063;
const TIDE: [(f64, f64); 3] = [(0.0, 0.0), (3600.0, 0.5), (9000.0, -0.3)];

fn left_m3(run: &Run, edge: Edge) -> f64 {
    run.json("volume.json")["outflow_by_edge_m3"][format!("{edge:?}").to_lowercase()].as_f64().unwrap()
}

/// From -1 to 1.
fn rough(x: f64, y: f64) -> f64 {
    2.0 * noise(Cell { row: x as usize, col: y as usize }) - 1.0
}

/// 1 km by 100 m between banks, carrying 100 m³/s, with `change` added to its bed.
fn reach(turned: Turned, change: impl Fn(f64, f64) -> f64 + Send + Sync + 'static) -> Scenario {
    let bed = move |x: f64, y: f64| change(x, y) - 0.001 * x + if (10.0..110.0).contains(&y) { 0.0 } else { 30.0 };
    let mut scenario = turned.scenario(7200.0, 0.035, bed);
    scenario.inflows = vec![turned.across(0.0, &[(0.0, 100.0)])];
    scenario
}

fn reaches() -> [Turned; 4] {
    Turned::each(100, 12, 10.0)
}

/// Checks the depth in the middle of a reach, and that its water left by the far end alone.
fn assert_flows_through(turned: Turned, scenario: &Scenario, share: f64) -> Run {
    let run = Run::of(scenario);
    let depths = turned.map(&run, "depth.tif");
    assert_within((1..11).map(|cell| depths(500.0, 10.0 * f64::from(cell))).sum::<f64>() / 10.0, NORMAL_M, share);
    assert_eq!(left_m3(&run, turned.end), run.m3("outflow"));
    run.assert_balanced();
    run
}

#[test]
fn a_sill_a_scour_hole_or_noise_changes_no_outlet_or_inlet() {
    for turned in reaches() {
        assert_flows_through(turned, &reach(turned, |x, _| if x > 990.0 { 0.03 } else { 0.0 }), 0.015);
        assert_flows_through(turned, &reach(turned, |x, y| 0.05 * rough(x, y)), 0.03);
        let run = assert_flows_through(turned, &reach(turned, |x, _| if x < 30.0 { -2.0 } else { 0.0 }), 0.01);
        assert!(turned.map(&run, "max_depth.tif")(5.0, 5.0) == 0.0, "the line poured water onto the bank");
    }
}

#[test]
fn a_pool_or_a_rise_before_the_outlet_does_not_dam_it() {
    for turned in reaches() {
        let pool = |x: f64, _| if (840.0..940.0).contains(&x) { -0.6 } else { 0.0 };
        assert_flows_through(turned, &reach(turned, pool), 0.05);
        // A rise backs the water up by less than its own height.
        assert_flows_through(turned, &reach(turned, |x, _| 0.00125 * (x - 800.0).max(0.0)), 0.25 / NORMAL_M);
        // This one cancels the fitted slope.
        assert_flows_through(turned, &reach(turned, |x, _| if x > 990.0 { 0.44 } else { 0.0 }), 0.2);

        let mut storm = reach(turned, pool);
        (storm.inflows, storm.rain) = (Vec::new(), vec![rain(0.0, 200.0)]);
        let run = Run::of(&storm);
        assert!(left_m3(&run, turned.end) > 0.5 * run.m3("rain"));
    }
}

#[test]
fn the_rim_of_a_bowl_is_a_wall() {
    for turned in Turned::each(40, 40, 10.0) {
        let mut scenario = turned.scenario(1800.0, 0.035, |x, y| 0.002 * (x - 200.0).hypot(y - 200.0));
        scenario.inflows = vec![turned.point(200.0, 200.0, 100.0)];
        let run = Run::of(&scenario);
        assert!(run.m3("outflow") == 0.0 && run.notes().contains("rises outward"));
    }
}

#[test]
fn a_hole_of_nodata_is_a_wall_and_a_margin_is_an_edge() {
    for turned in reaches() {
        let is_out = |x: f64, y: f64| x > 900.0 + 0.3 * y || (x - 310.0).abs() < 10.0 && (y - 60.0).abs() < 10.0;
        let scenario = reach(turned, move |x, y| if is_out(x, y) { f64::NAN } else { 0.0 });
        assert!(assert_flows_through(turned, &scenario, 0.02).notes().contains("nodata inside the terrain"));
    }
}

#[test]
fn nodata_is_an_edge_however_long_its_way_to_the_border() {
    // A pit of nodata in a funnel, with a winding slit that stops one cell short of the border, or doesn't.
    for (first_col, drains) in [(1, false), (0, true)] {
        let bed = move |Cell { row, col }: Cell| {
            let from_pit = (row as f64 - 200.0).hypot(col as f64 - 200.0);
            let is_slit = col == 200 && (200..=290).contains(&row)
                || row == 290 && (100..=200).contains(&col)
                || col == 100 && (10..=290).contains(&row)
                || row == 10 && (first_col..=100).contains(&col);
            if from_pit < 5.0 || is_slit { f64::NAN } else { 0.1 * from_pit }
        };
        let mut scenario = scenario(Grid::new(300, 300, 10.0), 600.0, bed);
        (scenario.edges, scenario.inflows) = (Edges::Free, vec![inflow(185, 200, &[(0.0, 10.0)])]);
        assert_eq!(Run::of(&scenario).m3("outflow") > 0.0, drains);
    }
}

#[test]
fn no_water_leaves_where_its_river_enters() {
    // The ground falls towards the entry for its first 200 m, as a terraced or noisy floodplain may.
    for (turned, inside_m) in reaches().into_iter().flat_map(|turned| [(turned, 0.0), (turned, 120.0)]) {
        let mut scenario = reach(turned, |x, _| -0.0015 * (200.0 - x).max(0.0));
        scenario.inflows = vec![turned.point(inside_m, 60.0, 100.0)];
        let notes = assert_flows_through(turned, &scenario, 0.02).notes();
        let edge = format!("{:?}", turned.start).to_lowercase();
        assert!(notes.contains(&format!("closed the {edge} edge from")) && notes.contains("15.0 to 105.0"), "{notes}");

        scenario.inflows = vec![turned.point(120.0, 60.0, 100.0)];
        scenario.boundaries = vec![turned.boundary(turned.start, Edges::Free)];
        assert!(left_m3(&Run::of(&scenario), turned.start) > 1e4);
    }
}

#[test]
fn a_tributary_near_the_outlet_does_not_close_it() {
    for (turned, x) in reaches().into_iter().flat_map(|turned| [(turned, 900.0), (turned, 995.0)]) {
        let mut scenario = reach(turned, |_, _| 0.0);
        scenario.inflows.push(turned.point(x, 15.0, 1.0));
        assert_flows_through(turned, &scenario, 0.02);
    }
}

#[test]
fn a_river_that_turns_back_leaves_by_the_edge_that_it_entered() {
    for turned in Turned::each(40, 24, 10.0) {
        let bed = |x: f64, y: f64| match y {
            ..10.0 | 230.0.. => 9.0,
            ..100.0 => 1.0,
            140.0.. => 0.002 * x,
            _ => {
                if x < 300.0 {
                    3.0
                } else {
                    0.8
                }
            }
        };
        let mut scenario = turned.scenario(3600.0, 0.035, bed);
        scenario.inflows = vec![turned.point(0.0, 50.0, 20.0)];
        scenario.boundaries = vec![turned.boundary(turned.end, Edges::Closed)];
        let run = Run::of(&scenario);
        let speeds = turned.map(&run, "max_speed.tif");
        assert!(left_m3(&run, turned.start) > 0.1 * run.m3("inflow") && speeds(5.0, 190.0) > 0.1, "{}", run.notes());
        assert!(run.notes().contains("where an inflow enters"));
    }
}

#[test]
fn a_boundary_overrides_the_edges_along_its_stretch() {
    for turned in reaches() {
        let mut scenario = reach(turned, |_, _| 0.0);
        (scenario.edges, scenario.boundaries) = (Edges::Closed, vec![turned.boundary(turned.end, Edges::Free)]);
        assert_eq!(assert_flows_through(turned, &scenario, 0.002).notes(), "[]");

        (scenario.edges, scenario.boundaries) = (Edges::Free, vec![turned.boundary(turned.end, Edges::Closed)]);
        assert_eq!(Run::of(&scenario).m3("outflow"), 0.0);
        scenario.boundaries[0].cells = Window::around([turned.cell(995.0, 0.0), turned.cell(995.0, 55.0)]);
        let run = Run::of(&scenario);
        assert!(run.m3("outflow") > 0.5 * run.m3("inflow"));
        assert!(turned.map(&run, "depth.tif")(985.0, 15.0) > 1.4 * NORMAL_M);
    }
}

#[test]
fn a_flat_channel_settles_and_a_flat_pond_stays() {
    for turned in Turned::each(50, 3, 10.0) {
        let mut scenario = turned.scenario(7200.0, 0.035, |_, _| 0.0);
        scenario.rain = vec![rain(0.0, 50.0)];
        assert_eq!(Run::of(&scenario).m3("outflow"), 0.0);
        (scenario.rain, scenario.inflows) = (Vec::new(), vec![turned.across(0.0, &[(0.0, 30.0)])]);
        scenario.gauges = vec![gauge(turned.cell(495.0, 15.0))];
        for reading in &Run::of(&scenario).readings()[8..] {
            // The critical depth is 0.47 m.
            assert_within(reading[1], 0.55, 0.16);
        }
    }
}

/// A rough beach that rises from -5 m to 2 m.
fn coast(turned: Turned) -> Scenario {
    let bed = |x: f64, y: f64| 0.007 * x - 5.0 + 0.1 * rough(x, y);
    let mut scenario = turned.scenario(9000.0, 0.03, bed);
    scenario.initial = Initial::Depth(turned.raster(move |x, y| f64::from(-bed(x, y) as f32).max(0.0)));
    scenario
}

#[test]
fn a_sea_does_not_run_out_through_its_sides() {
    for turned in Turned::each(50, 30, 20.0) {
        let mut scenario = coast(turned);
        scenario.levels = vec![turned.level(turned.start, &TIDE)];
        let run = Run::of(&scenario);
        assert!(greatest(run.map("max_speed.tif")) < 0.3 && run.notes().contains("[[level]]"));
        assert_eq!(left_m3(&run, turned.start), run.m3("outflow"));
        run.assert_balanced();

        scenario.levels.push(turned.level(turned.side, &TIDE));
        let run = Run::of(&scenario);
        assert!(greatest(run.map("max_speed.tif")) < 0.3 && left_m3(&run, turned.side) > 0.0);
        run.assert_balanced();

        (scenario.levels, scenario.initial) = (Vec::new(), Initial::Level(1.0));
        scenario.inflows = vec![turned.point(500.0, 300.0, 5.0)];
        let run = Run::of(&scenario);
        assert!(run.m3("outflow") < 0.01 * run.m3("inflow") && run.notes().contains("initial_level_m"));
    }
}

#[test]
fn a_reach_that_starts_wet_is_refused_until_its_outlet_is_opened() {
    for turned in reaches() {
        let mut scenario = reach(turned, |_, _| 0.0);
        scenario.initial = Initial::Level(0.1);
        let refusal = format!("{:#}", Run::try_model(Model::new(scenario.clone()).unwrap()).unwrap_err());
        let edge = format!("{:?}", turned.end).to_lowercase();
        assert!(refusal.contains(&format!("[[boundary]]\nedge = \"{edge}\"\nkind = \"free\"")), "{refusal}");
        scenario.boundaries = vec![turned.boundary(turned.end, Edges::Free)];
        assert_flows_through(turned, &scenario, 0.015);
    }
}

#[test]
fn a_level_holds_a_round_outline_without_stirring_it() {
    for turned in Turned::each(50, 50, 20.0) {
        let from_middle = |x: f64, y: f64| (x - 500.0).hypot(y - 500.0);
        let bed = move |x, y| if from_middle(x, y) > 450.0 { f64::NAN } else { 2.0 - from_middle(x, y) / 60.0 };
        let mut scenario = turned.scenario(9000.0, 0.03, bed);
        (scenario.initial, scenario.levels) = (Initial::Level(0.0), vec![turned.level(turned.start, &TIDE)]);
        let run = Run::of(&scenario);
        assert!(greatest(run.map("max_speed.tif")) < 0.3);
        assert_within(turned.map(&run, "depth.tif")(910.0, 510.0), -0.3 - bed(910.0, 510.0), 0.01);
    }
}

#[test]
fn a_level_that_feeds_a_river_leaves_its_outlet_free() {
    for turned in reaches() {
        let mut scenario = reach(turned, |_, _| 0.0);
        // A reservoir's level includes the velocity head.
        (scenario.inflows, scenario.levels) = (Vec::new(), vec![turned.level(turned.start, &[(0.0, NORMAL_M + 0.04)])]);
        assert_flows_through(turned, &scenario, 0.01);
    }
}

#[test]
fn a_source_with_no_terrain_is_refused() {
    let turned = reaches()[0];
    let mut scenario = reach(turned, |x, y| if x < 20.0 || y < 10.0 { f64::NAN } else { 0.0 });
    let error = |scenario: &Scenario| Run::try_model(Model::new(scenario.clone()).unwrap()).unwrap_err().to_string();
    assert!(error(&scenario).contains("[[inflow]] number 1 has only nodata"));
    (scenario.inflows, scenario.levels) = (Vec::new(), vec![turned.level(turned.start, &TIDE)]);
    scenario.levels[0].cells.rows = 1;
    assert!(error(&scenario).contains("[[level]] number 1 has only nodata"));
}
