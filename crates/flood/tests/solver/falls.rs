//! A film that falls off a cliff is slowed, and doesn't set the time step.

use crate::same_bits::{assert_same_at_every_cut, metered};
use crate::turned::Turned;
use crate::*;

const ACROSS: usize = 24;

/// A sheet of 0.25 m²/s on paving, which comes within 20 s, goes over a drop of 25 m that is at a slant to it.
pub fn fall(turned: Turned, slant: f64, duration_s: f64) -> Scenario {
    let bed = move |x: f64, y: f64| {
        let beyond_m = x - 24.0 + slant * (y - 12.0);
        -0.012 * x - if beyond_m > 0.0 { 25.0 + 0.08 * beyond_m } else { 0.0 }
    };
    let mut scenario = turned.scenario(duration_s, 0.018, bed);
    (scenario.edges, scenario.boundaries) = (Edges::Closed, vec![turned.boundary(turned.end, Beyond::Slope(0.09))]);
    scenario.inflows = vec![turned.across(1.5, &[(0.0, 0.0), (20.0, 0.25 * ACROSS as f64)])];
    scenario
}

pub fn each_way() -> [Turned; 4] {
    Turned::each(56, ACROSS, 1.0)
}

#[test]
fn a_falling_film_has_the_depths_and_speeds_of_short_steps_in_long_ones() {
    for (turned, slant) in each_way().into_iter().zip([0.0, 0.15, -0.5, 1.0]) {
        let mut scenario = fall(turned, slant, 300.0);
        let usual = Run::of(&scenario);
        scenario.solver.max_dt_s = Some(0.015);
        let short = Run::of(&scenario);
        usual.assert_balanced();
        for (map, most) in [("depth.tif", 0.002), ("max_depth.tif", 0.01), ("max_speed.tif", 0.3)] {
            let errors = usual.map(map).into_iter().zip(short.map(map)).map(|(ours, right)| (ours - right).abs());
            // Speeds count from a depth of 1 cm, so a cell that barely gets there has its whole speed or none.
            let counted = errors.zip(short.map("max_depth.tif")).filter(|(_, m)| map != "max_speed.tif" || *m > 0.012);
            let off = greatest(counted.map(|(error, _)| error));
            assert!(off < most, "{map} is {off} off at a slant of {slant}");
        }
        // Unslowed, its flood could cross at most 0.9 cells in a step, which makes up for the time before it comes.
        let unslowed = scenario.duration_s * 5.0 / 3.0 * greatest(short.map("max_speed.tif"));
        let steps = usual.number("report.json", "steps");
        assert!(steps < unslowed, "{steps} steps for {unslowed} at a slant of {slant}");
    }
}

#[test]
fn a_slowed_film_has_the_same_bits_at_every_cut() {
    let mut scenario = metered(fall(each_way()[1], 0.15, 120.0));
    scenario.gauges = vec![gauge(Cell { row: 12, col: 31 })];
    assert_same_at_every_cut(&scenario, &[], &[90.0]);
}
