//! A stream that falls into a pond passes through it, and makes it slosh no more than the equations do.

use crate::turned::Turned;
use crate::*;

const RAIN_MM_H: f64 = 60.0;

/// The discharges through a line under steady rain, in a closed terrain of cells of 10 m.
fn discharges_m3_s(
    turned: Turned,
    line: [[f64; 2]; 2],
    max_dt_s: Option<f64>,
    bed: impl Fn(f64, f64) -> f64 + Send + Sync + 'static,
) -> Vec<f64> {
    let mut scenario = turned.scenario(3000.0, 0.02, bed);
    scenario.sections = vec![Section { name: "pond".into(), faces: turned.faces(&line) }];
    (scenario.edges, scenario.rain, scenario.output_every_s) = (Edges::Closed, vec![rain(0.0, RAIN_MM_H)], 1.0);
    scenario.solver.max_dt_s = max_dt_s;
    Run::of(&scenario).rows("sections.csv").iter().map(|row| row[1].abs()).collect()
}

/// A slope of 10% with a pond 0.3 m deep from 200 to 220 m, which spills into a pit at the far end.
fn slope_with_a_pond(x: f64) -> f64 {
    match x {
        ..200.0 => 0.1 * (205.0 - x),
        ..220.0 => -0.3,
        ..370.0 => 0.1 * (225.0 - x),
        _ => -40.0,
    }
}

#[test]
fn a_pond_in_a_gully_passes_the_rain_that_falls_above_it_and_never_more() {
    for (turned, max_dt_s) in Turned::each(40, 1, 10.0).into_iter().zip([None, Some(0.1), None, None]) {
        let m3_s = discharges_m3_s(turned, [[210.0, 0.0], [210.0, 10.0]], max_dt_s, |x, _| slope_with_a_pond(x));
        let rain_m3_s = RAIN_MM_H / 3.6e6 * 210.0 * 10.0;
        assert_within(greatest(m3_s.iter().copied()), rain_m3_s, 0.01);
        m3_s[2500..].iter().for_each(|&m3_s| assert_within(m3_s, rain_m3_s, 0.01));
    }
}

#[test]
fn an_uneven_pond_in_a_valley_never_passes_more_than_the_rain_above_it() {
    for (turned, floor_m) in Turned::each(40, 9, 10.0).into_iter().cycle().zip((13..21).map(|dm| -0.1 * f64::from(dm)))
    {
        let bed = move |x: f64, y: f64| match (x, (y - 45.0).abs()) {
            (200.0..230.0, ..15.0) => {
                floor_m + 0.5 * noise(Cell { row: x as usize, col: (y - 10.0 * floor_m) as usize })
            }
            (..370.0, aside_m) => 0.1 * (225.0 - x + aside_m),
            _ => -40.0,
        };
        let m3_s = discharges_m3_s(turned, [[210.0, 0.0], [210.0, 90.0]], None, bed);
        assert_within(greatest(m3_s), RAIN_MM_H / 3.6e6 * 210.0 * 90.0, 0.01);
    }
}

/// This shower on generated ground fills a pond three cells long, whose deepest face lies between two patches.
#[test]
fn a_calm_pond_across_two_patches_peaks_as_it_does_in_short_steps() {
    const SIDE: usize = 96;
    let bed = Raster::basin(912, 512, 512, 2.0).read(Window::new(62, 123, SIDE, SIDE)).unwrap();
    let grid = Grid::new(SIDE, SIDE, 2.0);
    let mut scenario = scenario(grid, 1800.0, move |cell| bed[cell.row * SIDE + cell.col]);
    let lines = [48.0, 96.0, 144.0].map(|m| [[[m, 0.02], [m, 191.98]], [[0.02, m], [191.98, m]]]);
    scenario.sections = lines.as_flattened().iter().map(|line| section(&grid, line)).collect();
    (scenario.manning, scenario.output_every_s) = (Field::Uniform(0.035), 3.0);
    (scenario.rain, scenario.solver.block) = (vec![rain(0.0, 39.36), rain(600.0, 0.0)], None);
    let [usual, short] = [None, Some(0.04)].map(|max_dt_s| {
        scenario.solver.max_dt_s = max_dt_s;
        let rows = Run::of(&scenario).rows("sections.csv");
        Vec::from_iter((1..=6).map(|line| greatest(rows.iter().map(|row| row[line].abs()))))
    });
    let highest_m3_s = greatest(short.iter().copied());
    for (usual, short) in usual.into_iter().zip(short).filter(|&(_, m3_s)| m3_s > 0.1 * highest_m3_s) {
        assert_within(usual, short, 0.05);
    }
}

#[test]
fn a_pond_that_spills_onto_a_terrace_rocks_as_much_in_far_smaller_cells() {
    let terraces_m = [1.8, 0.0, 0.16, 0.32, 0.45, 0.55, 0.63];
    let [coarse, fine] = [1, 16].map(|parts| {
        let cell_m = 10.0 / parts as f64;
        let turned = Turned::each(terraces_m.len() * parts, 1, cell_m)[0];
        let mut scenario = turned.scenario(700.0, 0.013, move |x, _| terraces_m[x as usize / 10]);
        scenario.inflows = vec![turned.point(5.1, cell_m / 2.0, 0.015 * cell_m)];
        scenario.sections = vec![Section { name: "pond".into(), faces: turned.faces(&[[20.0, 0.0], [20.0, cell_m]]) }];
        (scenario.edges, scenario.output_every_s) = (Edges::Closed, 2.0);
        let m2_s =
            Vec::from_iter(Run::of(&scenario).rows("sections.csv")[100..].iter().map(|row| row[1].abs() / cell_m));
        let mean = m2_s.iter().sum::<f64>() / m2_s.len() as f64;
        rmse(m2_s.iter().map(|m2_s| m2_s / mean - 1.0))
    });
    assert!(fine > 0.2, "{fine}");
    assert_within(coarse, fine, 0.25);
}
