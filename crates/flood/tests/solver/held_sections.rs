//! A section along an edge that a level holds counts the water that the level gives and takes.

use ledgerline_flood::io::Initial;

use crate::turned::Turned;
use crate::*;

#[test]
fn a_rivers_mouth_reads_its_discharge_at_the_border_and_at_a_margin_of_nodata() {
    // The margin begins at a seam between blocks from two of the directions.
    for (turned, end_m) in Turned::each(64, 6, 10.0).into_iter().flat_map(|it| [(it, 640.0), (it, 320.0)]) {
        let mut scenario =
            turned.scenario(4000.0, 0.035, move |x, _| if x < end_m { 0.002 * (end_m - x) } else { f64::NAN });
        (scenario.edges, scenario.inflows) = (Edges::Closed, vec![turned.across(0.0, &[(0.0, 20.0)])]);
        scenario.levels = vec![turned.level(turned.end, &[(0.0, 0.5)])];
        let across = |x: f64| Section { name: x.to_string(), faces: turned.faces(&[[x, 0.0], [x, 60.0]]) };
        scenario.sections = vec![across(100.0), across(end_m)];
        let last = Run::of(&scenario).rows("sections.csv").pop().unwrap();
        assert_within(last[1].abs(), 20.0, 0.001);
        assert_within(last[2], last[1], 0.001);
    }
}

#[test]
fn a_tide_reads_the_water_that_fills_and_empties_its_basin() {
    let turned = Turned::each(20, 6, 10.0)[0];
    let mut scenario = turned.scenario(7200.0, 0.035, |_, _| -2.0);
    (scenario.edges, scenario.initial, scenario.output_every_s) = (Edges::Closed, Initial::Level(0.0), 2.0);
    scenario.levels = vec![turned.level(turned.start, &[(0.0, 0.0), (3600.0, 1.0), (7200.0, 0.5)])];
    scenario.sections = vec![Section { name: "mouth".into(), faces: turned.faces(&[[0.0, 60.0], [0.0, 0.0]]) }];
    let rows = Run::of(&scenario).rows("sections.csv");
    let [flood_m3, ebb_m3] = [&rows[1..=1800], &rows[1801..]].map(|rows| rows.iter().map(|row| 2.0 * row[1]).sum());
    assert_within(flood_m3, 12_000.0, 0.02);
    assert_within(ebb_m3, -6000.0, 0.02);
}
