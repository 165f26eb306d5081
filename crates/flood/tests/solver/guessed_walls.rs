//! A wall that the scenario never stated holds a river's own water. It dams no other valley.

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

        let cells = ledgerline_flood::io::Window::around([turned.cell(0.0, 155.0), turned.cell(0.0, 285.0)]);
        for (kind, is_pond) in [(Edges::Free, false), (Edges::Closed, true)] {
            scenario.boundaries = vec![ledgerline_flood::io::Boundary { edge: turned.start, cells, kind }];
            assert_eq!(turned.map(&Run::of(&scenario), "depth.tif")(5.0, 215.0) > 0.5, is_pond);
        }
        // It is in nobody's way while it stays dry.
        (scenario.boundaries, scenario.rain) = (Vec::new(), Vec::new());
        Run::of(&scenario);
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

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_water_leaves_through_a_building_that_is_cut_out_at_the_border() {
    let turned = Turned::each(60, 12, 10.0)[0];
    let bed = |x: f64, y: f64| match y {
        ..30.0 if (300.0..330.0).contains(&x) => f64::NAN,
        10.0..110.0 => -0.001 * x,
        _ => 5.0,
    };
    let mut scenario = turned.scenario(3600.0, 0.035, bed);
    scenario.inflows = vec![turned.across(0.0, &[(0.0, 100.0)])];
    scenario.sections = vec![Section { name: "below".into(), faces: turned.faces(&[[500.0, 0.0], [500.0, 120.0]]) }];
    let m3_s = Run::of(&scenario).rows("sections.csv").pop().unwrap()[1].abs();
    assert!(m3_s > 95.0, "known issue: {m3_s} of 100 m³/s pass the building");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_sill_dams_an_outlet_that_is_not_the_lowest() {
    // Two valleys drain the same way. The higher one's bed rises by 20 cm over its last 160 m.
    let turned = Turned::each(100, 20, 10.0)[0];
    let bed = |x: f64, y: f64| match y {
        ..10.0 | 90.0..110.0 | 190.0.. => 40.0,
        ..90.0 => -0.002 * x,
        _ => 10.0 - 0.002 * x.min(840.0) + 0.00125 * (x - 840.0).max(0.0),
    };
    let mut scenario = turned.scenario(3600.0, 0.035, bed);
    scenario.inflows = vec![turned.point(0.0, 50.0, 50.0), turned.point(0.0, 150.0, 50.0)];
    let depth_m = turned.map(&Run::of(&scenario), "depth.tif")(995.0, 150.0);
    assert!(depth_m < 1.5, "known issue: the river stands {depth_m} m deep at its outlet");
}
