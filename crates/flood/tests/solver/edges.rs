//! Edges do what a modeler means, from every direction.

use ledgerline_flood::io::{Boundary, Edge, Initial, Window};

use crate::turned::Turned;
use crate::*;

/// The normal depth of [`reach`].
const NORMAL_M: f64 = 1.063;
const TIDE: [(f64, f64); 3] = [(0.0, 0.0), (3600.0, 0.5), (9000.0, -0.3)];

fn left_m3(run: &Run, edge: Edge) -> f64 {
    run.json("volume.json")["outflow_by_edge_m3"][name(edge)].as_f64().unwrap()
}

fn name(edge: Edge) -> String {
    format!("{edge:?}").to_lowercase()
}

fn refusal(scenario: &Scenario) -> String {
    format!("{:#}", Run::try_model(Model::new(scenario.clone()).unwrap()).unwrap_err())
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
    (scenario.edges, scenario.boundaries) = (Edges::Closed, vec![turned.boundary(turned.end, Beyond::Free)]);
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
        (storm.edges, storm.boundaries) = (Edges::Free, Vec::new());
        let run = Run::of(&storm);
        assert!(left_m3(&run, turned.end) > 0.5 * run.m3("rain"));
    }
}

#[test]
fn a_pond_does_not_spill_over_ground_that_rises_towards_a_free_edge() {
    for (turned, rains) in Turned::each(70, 4, 10.0).into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut scenario = turned.scenario(20_000.0, 0.035, |x, _| 0.002 * (x - 350.0).abs());
        scenario.edges = Edges::Free;
        scenario.rain = Vec::from_iter(rains.then(|| rain(0.0, 200.0)));
        scenario.inflows = Vec::from_iter((!rains).then(|| turned.point(355.0, 15.0, 5.0)));
        scenario.boundaries = along(&scenario, &[turned.side, turned.far_side()], Beyond::Closed);
        let run = Run::of(&scenario);
        assert!(run.m3("outflow") == 0.0 && turned.map(&run, "depth.tif")(5.0, 15.0) > 0.7);
    }
}

#[test]
fn rain_runs_over_an_embankment_at_the_end_of_a_high_valley() {
    for turned in Turned::each(100, 4, 10.0) {
        // It falls both ways from a divide, to its start by far the most.
        let bed = |x: f64, _| (0.05 * (x - 400.0)).min(0.001 * (400.0 - x)) + if x > 970.0 { 0.5 } else { 0.0 };
        let mut scenario = turned.scenario(20_000.0, 0.035, bed);
        (scenario.edges, scenario.rain) = (Edges::Free, vec![rain(0.0, 200.0)]);
        scenario.boundaries = along(&scenario, &[turned.side, turned.far_side()], Beyond::Closed);
        let run = Run::of(&scenario);
        // Three fifths of the rain fall on that side, and a third of that fills the pond.
        assert_within(left_m3(&run, turned.end), 0.4 * run.m3("rain"), 0.15);
    }
}

#[test]
fn a_hole_of_nodata_is_a_wall_and_a_margin_is_an_edge() {
    for turned in reaches() {
        let is_out = |x: f64, y: f64| x > 900.0 + 0.3 * y || (x - 310.0).abs() < 10.0 && (y - 60.0).abs() < 10.0;
        let scenario = reach(turned, move |x, y| if is_out(x, y) { f64::NAN } else { 0.0 });
        assert_flows_through(turned, &scenario, 0.02);
    }
}

#[test]
fn nodata_is_an_edge_however_long_its_way_to_the_border() {
    // A pit of nodata in a funnel, with a winding slit that stops one cell short of the border, or doesn't.
    for (first_col, drains) in [(1, false), (0, true)] {
        let bed = move |Cell { row, col }: Cell| {
            let (from_pit, is_at) =
                ((row as f64 - 200.0).hypot(col as f64 - 200.0), |at: usize, to| at.abs_diff(to) < 2);
            let is_slit = is_at(col, 200) && (200..=291).contains(&row)
                || is_at(row, 290) && (99..=200).contains(&col)
                || is_at(col, 100) && (9..=290).contains(&row)
                || is_at(row, 10) && (first_col..=100).contains(&col);
            if from_pit < 5.0 || is_slit { f64::NAN } else { 0.1 * from_pit }
        };
        let mut scenario = scenario(Grid::new(300, 300, 10.0), 600.0, bed);
        (scenario.edges, scenario.inflows) = (Edges::Free, vec![inflow(180, 200, &[(0.0, 10.0)])]);
        assert_eq!(Run::of(&scenario).m3("outflow") > 0.0, drains);
    }
}

#[test]
fn a_boundary_overrides_the_edges_along_its_stretch() {
    for turned in reaches() {
        let mut scenario = reach(turned, |_, _| 0.0);
        let run = assert_flows_through(turned, &scenario, 0.002);
        let left = format!(r#"["{:.0} m³ left by the {} edge"#, run.m3("outflow"), name(turned.end));
        assert!(run.notes().starts_with(&left) && run.notes().contains("slope = 0.001"), "{}", run.notes());

        let shut = [turned.start, turned.side, turned.far_side(), turned.end]
            .map(|edge| turned.boundary(edge, Beyond::Closed));
        (scenario.edges, scenario.boundaries) = (Edges::Free, shut.to_vec());
        assert_eq!(Run::of(&scenario).m3("outflow"), 0.0);
        let half = Window::around([turned.cell(995.0, 0.0), turned.cell(995.0, 55.0)]);
        scenario.boundaries[3] = Boundary { stretch: Stretch::of_cells(turned.end, half), kind: Beyond::Closed };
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
        (scenario.edges, scenario.boundaries) = (Edges::Closed, vec![turned.boundary(turned.end, Beyond::Free)]);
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
    scenario.edges = Edges::Closed;
    scenario.initial = Initial::Depth(turned.raster(move |x, y| f64::from(-bed(x, y) as f32).max(0.0)));
    scenario
}

#[test]
fn a_tide_on_one_side_or_two_stirs_no_beach() {
    for turned in Turned::each(50, 30, 20.0) {
        let mut scenario = coast(turned);
        scenario.levels = vec![turned.level(turned.start, &TIDE)];
        let run = Run::of(&scenario);
        assert!(greatest(run.map("max_speed.tif")) < 0.3);
        assert_eq!(left_m3(&run, turned.start), run.m3("outflow"));
        run.assert_balanced();

        scenario.levels.push(turned.level(turned.side, &TIDE));
        let run = Run::of(&scenario);
        assert!(greatest(run.map("max_speed.tif")) < 0.3 && left_m3(&run, turned.side) > 0.0);
        run.assert_balanced();
    }
}

#[test]
fn a_level_holds_a_round_outline_without_stirring_it() {
    for turned in Turned::each(50, 50, 20.0) {
        let from_middle = |x: f64, y: f64| (x - 500.0).hypot(y - 500.0);
        let bed = move |x, y| if from_middle(x, y) > 450.0 { f64::NAN } else { 2.0 - from_middle(x, y) / 60.0 };
        let mut scenario = turned.scenario(9000.0, 0.03, bed);
        (scenario.initial, scenario.levels) = (Initial::Level(0.0), vec![turned.level(turned.start, &TIDE)]);
        scenario.edges = Edges::Closed;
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
        (scenario.edges, scenario.boundaries) = (Edges::Free, Vec::new());
        assert_flows_through(turned, &scenario, 0.01);
    }
}

#[test]
fn a_source_with_no_terrain_is_refused() {
    let turned = reaches()[0];
    let mut scenario = reach(turned, |x, y| if x < 20.0 || y < 10.0 { f64::NAN } else { 0.0 });
    assert!(refusal(&scenario).contains("[[inflow]] number 1 has only nodata"));
    (scenario.inflows, scenario.levels) = (Vec::new(), vec![turned.level(turned.start, &TIDE)]);
    scenario.levels[0].stretch = Stretch::of_cells(turned.start, Window::new(0, 0, 1, 1));
    assert!(refusal(&scenario).contains("[[level]] number 1 has only nodata"));
}

#[test]
fn a_stage_that_is_far_under_the_terrain_is_refused() {
    let turned = reaches()[0];
    let with = |level_m: &[(f64, f64)]| {
        let mut scenario = reach(turned, |_, _| 0.0);
        scenario.levels = vec![turned.level(turned.end, level_m)];
        scenario
    };
    assert!(refusal(&with(&[(0.0, -99.0), (600.0, -97.0)])).contains("[[level]] number 1 rises"));
    Run::of(&with(&[(0.0, -99.0)]));
    Run::of(&with(&[(0.0, -9.0), (600.0, -7.0)]));
}
