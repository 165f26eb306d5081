//! Long steps keep the peak that a short burst of rain gives, on ground that is hardly wetter than the film.

use ledgerline_flood::io::{Soil, SoilLaw};

use crate::turned::Turned;
use crate::*;

/// A catchment of 400 m by 210 m that falls by 5% to its outlet, and by `side_slope` to its middle.
fn catchment(turned: Turned, side_slope: f64, manning: f64) -> Scenario {
    let bed = move |x: f64, y: f64| {
        side_slope * (y - 105.0).abs() - 0.05 * x + 1e-3 * noise(Cell { row: x as usize, col: y as usize })
    };
    let mut scenario = turned.scenario(2400.0, manning, bed);
    scenario.sections = vec![Section { name: "outlet".into(), faces: turned.faces(&[[400.0, 0.0], [400.0, 210.0]]) }];
    scenario.output_every_s = 1.0;
    scenario
}

/// With the usual steps and with short ones.
fn peaks_m3_s(mut scenario: Scenario) -> [f64; 2] {
    [None, Some(0.1)].map(|max_dt_s| {
        scenario.solver.max_dt_s = max_dt_s;
        greatest(Run::of(&scenario).rows("sections.csv").iter().map(|row| row[1].abs()))
    })
}

#[track_caller]
fn assert_same_peak(mut scenario: Scenario, burst: Rain, burst_s: f64) {
    scenario.rain = vec![burst, rain(burst_s, 0.0)];
    let [usual_m3_s, short_m3_s] = peaks_m3_s(scenario);
    assert_within(usual_m3_s, short_m3_s, 0.02);
}

#[test]
fn a_burst_of_uniform_rain_peaks_as_in_short_steps() {
    let [one, other, ..] = Turned::each(40, 21, 10.0);
    assert_same_peak(catchment(one, 0.05, 0.03), rain(0.0, 20.0), 300.0);
    assert_same_peak(catchment(other, 0.0, 0.05), rain(0.0, 100.0), 120.0);
}

#[test]
fn a_burst_from_a_raster_peaks_as_in_short_steps() {
    let turned = Turned::each(40, 21, 10.0)[2];
    for (side_slope, mm_h, burst_s) in [(0.05, 20.0, 300.0), (0.0, 100.0, 120.0)] {
        let m_s = Field::Raster(turned.raster(move |_, y| (0.9 + y / 1000.0) * mm_h / 3.6e6));
        assert_same_peak(catchment(turned, side_slope, 0.04), Rain { from_s: 0.0, m_s }, burst_s);
    }
}

#[test]
fn a_burst_on_ground_that_soaks_peaks_as_in_short_steps() {
    let horton = Soil { recovery_s: None, law: SoilLaw::Horton, parameters: [2e-5, 4e-6, 5e-3].map(Field::Uniform) };
    let green_ampt =
        Soil { recovery_s: None, law: SoilLaw::GreenAmpt, parameters: [5e-7, 0.1, 0.3].map(Field::Uniform) };
    for (infiltration_m_s, soil) in [(1.2e-5, None), (0.0, Some(horton)), (0.0, Some(green_ampt))] {
        let mut scenario = catchment(Turned::each(40, 21, 10.0)[3], 0.05, 0.03);
        (scenario.infiltration_m_s, scenario.soil) = (infiltration_m_s, soil);
        assert_same_peak(scenario, rain(0.0, 100.0), 200.0);
    }
}

/// A catchment of 40 by 21 cells, after a burst that ends `over_mm` above the film.
fn just_wet(turned: Turned, [cell_m, slope, side_slope, manning, mm_h, over_mm]: [f64; 6]) -> Scenario {
    let burst_s = (1.0 + over_mm) / mm_h * 3600.0;
    let bed = move |x: f64, y: f64| side_slope * (y - 10.5 * cell_m).abs() - slope * x;
    let mut scenario = turned.scenario(burst_s + 260.0, manning, bed);
    let faces = turned.faces(&[[40.0 * cell_m, 0.0], [40.0 * cell_m, 21.0 * cell_m]]);
    scenario.sections = vec![Section { name: "outlet".into(), faces }];
    (scenario.rain, scenario.output_every_s) = (vec![rain(0.0, mm_h), rain(burst_s, 0.0)], 0.5);
    scenario
}

#[test]
fn rain_that_only_just_tops_the_film_peaks_as_in_short_steps() {
    let cases = [
        [30.0, 0.02, 0.2, 0.013, 100.0, 1.0 / 9.0],
        [90.0, 0.2, 0.2, 0.1, 20.0, 0.02],
        [5.0, 0.2, 0.2, 0.02, 20.0, 0.04],
        [10.0, 0.005, 0.05, 0.1, 200.0, 0.03],
    ];
    for (direction, case) in cases.into_iter().enumerate() {
        let [usual_m3_s, short_m3_s] = peaks_m3_s(just_wet(Turned::each(40, 21, case[0])[direction], case));
        assert_within(usual_m3_s, short_m3_s, 0.02);
    }
}

#[test]
fn a_plane_that_is_only_just_wet_gives_mannings_flow_times_its_share_over_the_film() {
    for (turned, over_mm) in Turned::each(40, 21, 30.0).into_iter().zip([0.01, 0.1, 0.4, 0.9]) {
        let mut scenario = just_wet(turned, [30.0, 0.02, 0.0, 0.03, 200.0, over_mm]);
        scenario.sections[0].faces = turned.faces(&[[600.0, 0.0], [600.0, 630.0]]);
        let mannings_m3_s = 630.0 * (1e-3 * (1.0 + over_mm)).powf(5.0 / 3.0) * 0.02_f64.sqrt() / 0.03;
        peaks_m3_s(scenario).into_iter().for_each(|m3_s| assert_within(m3_s, mannings_m3_s * (over_mm + 1e-3), 0.02));
    }
}

#[test]
fn a_cloudburst_on_steep_paving_in_coarse_cells_peaks_as_in_short_steps() {
    for (turned, slope) in Turned::each(40, 21, 30.0).into_iter().zip([0.2, 0.05, 0.2]) {
        let mut scenario = just_wet(turned, [30.0, slope, 0.2, 0.013, 200.0, 5.25]);
        if turned.side == ledgerline_flood::io::Edge::West {
            scenario.manning = Field::Raster(turned.raster(|_, _| 0.013));
        }
        let [usual_m3_s, short_m3_s] = peaks_m3_s(scenario);
        assert_within(usual_m3_s, short_m3_s, 0.02);
    }
}
