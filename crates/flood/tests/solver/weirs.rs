//! Weirs thinner than a cell, against the law of the broad-crested weir: Q = 1.705·L·H^1.5.

use std::ops::Range;

use ledgerline_flood::io::{Breach, Initial, Weir};

use crate::turned::Turned;
use crate::*;

const ACROSS: [[f64; 2]; 2] = [[320.0, 0.0], [320.0, 100.0]];

/// A pool 10 m deep that stands at the crest of a weir on a seam, and a sea beyond it at `tail_m`.
fn pool(turned: Turned, line: [[f64; 2]; 2], m3_s: f64, tail_m: f64) -> Scenario {
    let mut scenario = turned.scenario(4000.0, 0.03, |_, _| 0.0);
    let is_above = move |x: f64, y: f64| x < line[0][0] + (line[1][0] - line[0][0]) * y / 100.0;
    scenario.initial = Initial::Depth(turned.raster(move |x, y| if is_above(x, y) { 10.0 } else { tail_m }));
    (scenario.edges, scenario.levels) = (Edges::Closed, vec![turned.level(turned.end, &[(0.0, tail_m)])]);
    scenario.inflows = vec![turned.across(0.0, &[(0.0, 0.0), (600.0, m3_s)])];
    scenario.weirs = vec![Weir { faces: turned.faces(&line), crest_m: 10.0, steps: Vec::new(), breach: None }];
    scenario
}

/// A breach of one weir, down to the ground.
pub fn breach(weir: usize, along_m: Range<f64>, during_s: Range<f64>) -> Breach {
    Breach {
        stretches: vec![(weir, along_m)],
        during_s,
        crest_m: None,
        bank: Vec::new(),
        drowning: None,
        trigger: None,
    }
}

fn level_m(turned: Turned, scenario: &Scenario) -> f64 {
    let run = Run::of(scenario);
    run.assert_balanced();
    turned.map(&run, "depth.tif")(200.0, 50.0)
}

fn head_m(m3_s: f64, length_m: f64) -> f64 {
    (m3_s / 1.705 / length_m).powf(2.0 / 3.0)
}

#[test]
fn free_flow_has_the_head_of_the_weirs_true_length_at_any_angle() {
    for turned in Turned::each(64, 10, 10.0) {
        for run_m in [0.0, 40.0, 100.0, 200.0] {
            let line = [[321.0 - run_m / 2.0, 0.0], [321.0 + run_m / 2.0, 100.0]];
            let got_m = level_m(turned, &pool(turned, line, 100.0, 8.0)) - 10.0;
            assert_within(got_m, head_m(100.0, run_m.hypot(100.0)), 0.01);
        }
    }
}

#[test]
fn drowned_flow_loses_its_velocity_head_on_the_crest() {
    for turned in Turned::each(64, 10, 10.0) {
        let run = Run::of(&pool(turned, ACROSS, 200.0, 11.0));
        let depth = turned.map(&run, "depth.tif");
        let (above_m, below_m) = (depth(305.0, 50.0), depth(335.0, 50.0));
        assert_within(above_m - below_m, (2.0 / (below_m - 10.0)).powi(2) / (2.0 * GRAVITY), 0.02);
    }
}

#[test]
fn a_ring_levee_lets_no_drop_in_until_it_is_breached() {
    let grid = Grid::new(50, 50, 10.0);
    let ring = Vec::from_iter(
        (0..=17)
            .map(|at| f64::from(at % 17) * std::f64::consts::TAU / 17.0)
            .map(|angle| [250.0 + 171.0 * angle.cos(), 250.0 + 133.0 * angle.sin()]),
    );
    let mut scenario = scenario(grid, 1500.0, noise);
    (scenario.inflows, scenario.output_every_s) = (vec![inflow(3, 3, &[(0.0, 300.0)])], 100.0);
    let breach = breach(0, 100.0..130.0, 1010.0..1010.0);
    scenario.weirs =
        vec![Weir { faces: grid.faces_along(&ring), crest_m: 5.0, steps: Vec::new(), breach: Some(breach) }];
    (scenario.sections, scenario.gauges) = (vec![section(&grid, &ring)], vec![gauge(Cell { row: 25, col: 25 })]);
    let run = Run::of(&scenario);
    for (section, gauge) in run.rows("sections.csv").iter().zip(run.readings()) {
        let is_right = if section[0] < 1010.0 { section[1] == 0.0 && gauge[1] == 0.0 } else { section[1] < -30.0 };
        assert!(is_right, "{section:?} {gauge:?}");
    }
    run.assert_balanced();
}

#[test]
fn a_breach_passes_the_flow_of_its_own_width_even_within_a_cell() {
    for turned in Turned::each(64, 10, 10.0) {
        for width_m in [4.0, 25.0] {
            let mut scenario = pool(turned, ACROSS, 2.0 * width_m, 6.0);
            let breach = Breach { crest_m: Some(8.5), ..breach(0, 43.0..43.0 + width_m, 300.0..900.0) };
            (scenario.weirs[0].breach, scenario.duration_s) = (Some(breach), 100_000.0 / width_m + 2000.0);
            assert_within(level_m(turned, &scenario) - 8.5, head_m(2.0, 1.0), 0.01);
        }
    }
}

#[test]
fn a_weir_that_is_buried_or_wholly_gone_changes_nothing() {
    let mut scenario = same_bits::metered(same_bits::storm());
    let weir = scenario.weirs.pop().unwrap();
    // A batch ends at each of these times, also where the breach is buried.
    let Range { start, end } = weir.breach.as_ref().unwrap().during_s;
    scenario.snapshots_s.extend([start, end]);
    scenario.snapshots_s.sort_by(f64::total_cmp);
    let without = Run::of(&scenario);
    let gone = breach(1, 0.0..1e4, 0.0..0.0);
    scenario.weirs = vec![Weir { crest_m: 1900.0, ..weir.clone() }];
    same_bits::assert_same(&without, &Run::of(&scenario), &[], "a buried weir");
    scenario.weirs.push(Weir { breach: Some(gone), ..weir });
    same_bits::assert_same(&without, &Run::of(&scenario), &[], "a weir that is gone");
}
