//! Infiltration, against the curves of Horton and of Green and Ampt.

use ledgerline_flood::io::{Initial, Soil, SoilLaw};

use crate::*;

const MM_H: f64 = 1.0 / 3.6e6;

/// The depth that soaks into flat ground within a time.
fn soaked_m(law: SoilLaw, parameters: [f64; 3], time_s: f64, wet: impl Fn(&mut Scenario)) -> f64 {
    let mut scenario = scenario(Grid::new(20, 40, 10.0), time_s, |_| 0.0);
    scenario.soil = Some(Soil { recovery_s: None, law, parameters: parameters.map(Field::Uniform) });
    wet(&mut scenario);
    let run = Run::of(&scenario);
    assert_within(run.m3("stored") + run.m3("infiltration"), run.m3("initial") + run.m3("rain"), 1e-5);
    run.m3("infiltration") / 80_000.0
}

#[test]
fn standing_water_follows_hortons_curve_from_when_it_comes() {
    let (first, last, decay) = (80.0 * MM_H, 10.0 * MM_H, 4.0 / 3600.0);
    for time_s in [300.0, 7200.0] {
        let exact_m = last * time_s + (first - last) / decay * (1.0 - f64::exp(-decay * time_s));
        let late = |scenario: &mut Scenario| scenario.rain = vec![rain(1000.0, 200.0)];
        assert_within(soaked_m(SoilLaw::Horton, [first, last, decay], 1000.0 + time_s, late), exact_m, 0.001);
    }
}

#[test]
fn green_and_ampts_front_takes_its_time_under_a_pond_and_under_rain() {
    let (conductivity, pull_m) = (6.5 * MM_H, 0.167 * 0.34);
    let soil = [conductivity, 0.167, 0.34];
    let time_s = |m: f64| (m - pull_m * (m / pull_m).ln_1p()) / conductivity;
    for m in [0.01, 0.06] {
        assert_within(soaked_m(SoilLaw::GreenAmpt, soil, time_s(m), |it| it.initial = Initial::Level(0.1)), m, 0.001);
    }
    // Mein and Larson: all the rain soaks in until the capacity has fallen to its rate.
    let ponding_m = conductivity * pull_m / (50.0 * MM_H - conductivity);
    let (ponding_s, rains) = (ponding_m / (50.0 * MM_H), |it: &mut Scenario| it.rain = vec![rain(0.0, 50.0)]);
    assert_within(soaked_m(SoilLaw::GreenAmpt, soil, 0.9 * ponding_s, rains), 0.9 * ponding_m, 1e-5);
    assert_within(soaked_m(SoilLaw::GreenAmpt, soil, ponding_s + time_s(0.04) - time_s(ponding_m), rains), 0.04, 0.001);
}

#[test]
fn each_cell_of_a_raster_takes_its_own_rate() {
    let grid = Grid::new(20, 40, 10.0);
    let mut scenario = scenario(grid, 3600.0, |cell| if (19..22).contains(&cell.col) { f64::NAN } else { 0.0 });
    let rates = Field::Raster(Raster::from_fn(grid, |cell| MM_H * if cell.col < 20 { 10.0 } else { 70.0 }));
    scenario.soil = Some(Soil {
        recovery_s: None,
        law: SoilLaw::Rate,
        parameters: [rates, Field::Uniform(0.0), Field::Uniform(0.0)],
    });
    scenario.rain = vec![rain(0.0, 50.0)];
    let run = Run::of(&scenario);
    run.assert_balanced();
    assert_within(run.map("depth.tif")[5], 0.04, 1e-4);
    assert!(run.map("depth.tif")[35] < 1e-9);
}

#[test]
fn both_laws_hold_in_steps_whose_water_is_under_the_last_bit_of_the_total() {
    let soaked_m = |law, parameters: [f64; 3], time_s| {
        let mut scenario = scenario(Grid::new(2, 2, 10.0), time_s, |_| 0.0);
        scenario.soil = Some(Soil { recovery_s: None, law, parameters: parameters.map(Field::Uniform) });
        (scenario.initial, scenario.solver.max_dt_s) = (Initial::Level(0.2), Some(0.02));
        Run::of(&scenario).m3("infiltration") / 400.0
    };
    // This soil seals.
    let (first, decay) = (400.0 * MM_H, 10.0 / 3600.0);
    assert_within(soaked_m(SoilLaw::Horton, [first, 0.0, decay], 15_000.0), first / decay, 0.001);
    let (conductivity, pull_m, m) = (6.5 * MM_H, 0.167 * 0.34, 0.07_f64);
    let time_s = (m - pull_m * (m / pull_m).ln_1p()) / conductivity;
    assert_within(soaked_m(SoilLaw::GreenAmpt, [conductivity, 0.167, 0.34], time_s), m, 0.001);
}

#[test]
fn the_continuing_loss_follows_the_initial_one_and_leaves_ponds_alone() {
    let storm = |it: &mut Scenario| it.rain = vec![rain(0.0, 20.0), rain(7200.0, 1.0), rain(9000.0, 0.0)];
    let lost_m = |time_s| soaked_m(SoilLaw::InitialContinuing, [0.015, 2.5 * MM_H, 0.0], time_s, storm);
    assert_within(lost_m(1800.0), 0.010, 1e-5);
    // The drizzle is lighter than the continuing loss, so all of it is lost and no more.
    assert_within(lost_m(14_400.0), 0.015 + 1.25 * 0.0025 + 0.0005, 1e-4);
}

/// TR-55's table 2-1 gives the runoff from 5 inches of rain, to a hundredth of an inch.
#[test]
fn curve_numbers_give_the_published_runoff_however_the_rain_falls() {
    let storms =
        [vec![rain(0.0, 127.0), rain(3600.0, 0.0)], vec![rain(0.0, 54.0), rain(1800.0, 0.0), rain(5400.0, 200.0)]];
    for (cn, runoff_in) in [(40.0, 0.24), (60.0, 1.30), (75.0, 2.45), (98.0, 4.76), (100.0, 5.0), (1.0, 0.0)] {
        for storm in &storms {
            let lost_m = soaked_m(SoilLaw::CurveNumber, [cn, 0.0, 0.0], 7200.0, |it| it.rain.clone_from(storm));
            assert!((5.0 - lost_m / 0.0254 - runoff_in).abs() < 0.0051, "{cn} lost {lost_m} m");
        }
    }
}

#[test]
fn a_hillside_with_losses_floods_as_it_does_under_the_rain_that_is_left() {
    let bed = |cell: Cell| 0.3 * (cell.row as f64 - 19.5).abs() - 0.2 * cell.col as f64 + 0.2 * noise(cell);
    let mut left = scenario(Grid::new(40, 80, 10.0), 3600.0, bed);
    let mut lossy = left.clone();
    left.rain = vec![rain(900.0, 50.0), rain(2400.0, 0.0)];
    lossy.rain = vec![rain(0.0, 60.0), rain(2400.0, 0.0)];
    lossy.soil = Some(Soil {
        recovery_s: None,
        law: SoilLaw::InitialContinuing,
        parameters: [0.015, 10.0 * MM_H, 0.0].map(Field::Uniform),
    });
    let (left, lossy) = (Run::of(&left), Run::of(&lossy));
    lossy.assert_balanced();
    for (found, right) in lossy.map("max_depth.tif").into_iter().zip(left.map("max_depth.tif")) {
        assert!((found - right).abs() < 0.001 + 0.01 * right, "{found} for {right}");
    }
}
