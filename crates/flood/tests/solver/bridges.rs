//! Bridges, against the form loss, the orifice and the weir.

use ledgerline_flood::io::{Bridge, Face, Initial, Share};

use crate::culverts::{last, mean};
use crate::same_bits::{assert_same, assert_same_at_every_cut, metered};
use crate::turned::Turned;
use crate::*;

const TABLE: &str = "structures.csv";
const WIDTH_M: f64 = 60.0;

pub fn bridge(faces: Vec<Face>, [soffit_m, deck_m]: [f64; 2], form_loss: f64) -> Bridge {
    let (shares, place) = (vec![Share::WHOLE; faces.len()], faces.clone());
    Bridge {
        name: format!("under {deck_m}"),
        faces,
        shares,
        place,
        opening: Default::default(),
        soffit_m,
        deck_m,
        form_loss,
    }
}

/// A flat, smooth channel 600 m long, with a bridge half-way whose far end is `skew_m` further along.
fn channel(turned: Turned, (m2_s, tail_m): (f64, f64), heights_m: [f64; 2], form_loss: f64, skew_m: f64) -> Scenario {
    let mut scenario = turned.scenario(12_000.0, 0.005, |_, _| 0.0);
    // Rough ends damp the channel's seiche.
    scenario.manning = Field::Raster(turned.raster(|x, _| if x < 150.0 { 0.2 } else { 0.003 }));
    (scenario.edges, scenario.initial, scenario.output_every_s) = (Edges::Closed, Initial::Level(tail_m), 5.0);
    scenario.inflows = vec![turned.across(0.0, &[(0.0, 0.0), (3000.0, m2_s * WIDTH_M)])];
    scenario.levels = vec![turned.level(turned.end, &[(0.0, tail_m)])];
    scenario.gauges = [225.0, 435.0].map(|x| gauge(turned.cell(x, 25.0))).to_vec();
    scenario.bridges = vec![bridge(turned.faces(&[[300.0, 0.0], [300.0 + skew_m, WIDTH_M]]), heights_m, form_loss)];
    scenario
}

fn each_way() -> [Turned; 4] {
    Turned::each(60, 6, 10.0)
}

/// The level and the energy upstream, and the level downstream, once the bridge steadily passes some discharge.
fn steady_m(scenario: &Scenario, m2_s: f64) -> [f64; 3] {
    let run = Run::of(scenario);
    run.assert_balanced();
    last(&run, TABLE, 0).into_iter().for_each(|m3_s| assert_within(m3_s.abs(), m2_s * WIDTH_M, 0.01));
    let [up_m, down_m] = [0, 1].map(|gauge| mean(&last(&run, "gauges.csv", gauge)));
    [up_m, up_m + head_m(m2_s / up_m), down_m]
}

fn head_m(speed_m_s: f64) -> f64 {
    speed_m_s * speed_m_s / (2.0 * GRAVITY)
}

#[test]
fn a_clear_span_without_piers_changes_no_bit_and_reads_as_a_section_does() {
    for turned in each_way() {
        let mut scenario = channel(turned, (3.0, 3.0), [4.0, 5.0], 0.0, 35.0);
        scenario.sections = vec![Section { name: "under 5".to_owned(), faces: scenario.bridges[0].faces.clone() }];
        let bridged = Run::of(&scenario);
        assert_eq!(bridged.bytes(TABLE), bridged.bytes("sections.csv"));
        // The patches of any bridge take no light steps, so the bits are those under a far higher one.
        scenario.bridges = channel(turned, (3.0, 3.0), [400.0, 500.0], 0.0, 35.0).bridges;
        assert_same(&bridged, &Run::of(&scenario), &[], "a clear span");
        scenario.bridges.clear();
        let unbridged = Run::of(&scenario).map("depth.tif");
        assert!(rmse(bridged.map("depth.tif").iter().zip(unbridged).map(|(one, other)| one - other)) < 1e-4);
    }
}

#[test]
fn piers_take_their_velocity_heads_at_any_skew() {
    for (turned, (form_loss, skew_m)) in
        each_way().into_iter().zip([(0.5, 0.0), (1.0, 60.0), (2.0, -25.0), (20.0, 0.0)])
    {
        let [up_m, energy_m, down_m] = steady_m(&channel(turned, (3.0, 3.0), [9.0, 10.0], form_loss, skew_m), 3.0);
        assert_within(energy_m - down_m - head_m(3.0 / down_m), form_loss * head_m(3.0 / up_m), 0.05);
    }
}

#[test]
fn a_drowned_opening_is_an_orifice_at_any_time_step() {
    for (turned, max_dt_s) in each_way().into_iter().zip([None, Some(0.2), None, None]) {
        let mut scenario = channel(turned, (3.0, 4.0), [1.0, 20.0], 0.0, 0.0);
        scenario.solver.max_dt_s = max_dt_s;
        let [_, energy_m, down_m] = steady_m(&scenario, 3.0);
        assert_within(energy_m - down_m, head_m(3.0 / 0.8), 0.02);
    }
}

#[test]
fn a_free_opening_is_a_sluice_and_the_deck_adds_a_weir() {
    for turned in each_way() {
        for deck_m in [20.0, 2.5] {
            let [_, energy_m, _] = steady_m(&channel(turned, (2.5, 1.2), [0.5, deck_m], 0.0, 0.0), 2.5);
            let under_m2_s = 0.5 * 0.5 * (2.0 * GRAVITY * (energy_m - 0.25)).sqrt();
            assert_within(under_m2_s + 1.705 * (energy_m - deck_m).max(0.0).powf(1.5), 2.5, 0.02);
        }
    }
}

#[test]
fn the_flow_is_steady_and_the_afflux_grows_as_the_soffit_dips_into_the_water() {
    for m2_s in [1.0, 4.0, 8.0] {
        let level_m =
            |soffit_m: f64| steady_m(&channel(each_way()[1], (m2_s, 3.0), [soffit_m, 20.0], 0.2, 0.0), m2_s)[0];
        let levels_m = [3.2, 3.05, 3.0, 2.98, 2.95, 2.9, 2.8, 2.7, 2.5].map(level_m);
        assert!(levels_m.array_windows().all(|[high, low]| *low > high - 0.001), "{levels_m:?}");
    }
}

#[test]
fn a_fast_current_begins_to_spill_over_the_deck_without_chatter() {
    let run = |deck_m| steady_m(&channel(each_way()[2], (9.0, 2.6), [2.3, deck_m], 0.0, 0.0), 9.0)[0];
    let unspilled_m = run(20.0);
    assert!((0.0..0.03).contains(&(unspilled_m - run(unspilled_m - 0.04))));
}

#[test]
fn a_tide_that_turns_under_and_over_bridges_gives_the_same_bits_at_every_cut() {
    let turned = Turned::each(90, 60, 10.0)[3];
    let mut scenario = turned.scenario(1500.0, 0.03, |x, y| 0.004 * (y - 300.0).abs() - 0.001 * x);
    (scenario.edges, scenario.initial, scenario.output_every_s) = (Edges::Closed, Initial::Level(0.5), 10.0);
    scenario.levels = vec![turned.level(turned.end, &[(0.0, 0.5), (600.0, 3.0), (1200.0, 0.0)])];
    scenario.bridges = vec![
        bridge(turned.faces(&[[180.0, 0.0], [780.0, 600.0]]), [0.8, 1.5], 1.0),
        bridge(turned.faces(&[[420.0, 600.0], [420.0, 0.0]]), [1.2, 4.0], 0.3),
    ];
    let rows = assert_same_at_every_cut(&metered(scenario), &[TABLE], &[700.0]).rows(TABLE);
    assert!(rows.iter().any(|row| row[1] > 100.0) && rows.iter().any(|row| row[1] < -100.0));
}
