//! Sections, levels and hazard, against flows whose answers are known.

use ledgerline_flood::io::{Edge, Initial};

use crate::turned::Turned;
use crate::*;

#[test]
fn uniform_flow_has_its_discharge_at_any_angle_and_its_level_and_hazard() {
    for turned in Turned::each(100, 40, 5.0) {
        let mut scenario = turned.scenario(4000.0, 0.03, |x, _| 100.0 - 0.001 * x);
        (scenario.edges, scenario.boundaries) = (Edges::Closed, vec![turned.boundary(turned.end, Beyond::Free)]);
        scenario.initial = Initial::Depth(turned.raster(|_, _| 0.5));
        scenario.inflows = vec![turned.across(0.0, &[(0.0, 100.0), (1500.0, 200.0)])];
        scenario.gauges = vec![gauge(turned.cell(252.5, 100.0))];
        let lines: [(&[[f64; 2]], f64); 8] = [
            (&[[160.0, 0.0], [160.0, 200.0]], 200.0),
            (&[[160.0, 200.0], [160.0, 0.0]], -200.0),
            (&[[162.5, 2.5], [162.5, 197.5]], 200.0),
            (&[[100.0, 0.0], [300.0, 200.0]], 200.0),
            (&[[431.0, 0.0], [77.0, 133.0], [250.0, 90.0], [333.0, 200.0]], 200.0),
            (&[[500.0, 0.0], [500.0, 200.0]], 200.0),
            (&[[200.0, 50.0], [290.0, 100.0]], 50.0),
            (&[[100.0, 60.0], [400.0, 60.0]], 0.0),
        ];
        let section = |(line, _): &(&[[f64; 2]], f64)| Section { name: format!("{line:?}"), faces: turned.faces(line) };
        scenario.sections = lines.iter().map(section).collect();
        let run = Run::of(&scenario);

        // Two of the four ways to turn the terrain also mirror it.
        let right = if matches!(turned.start, Edge::East | Edge::North) { 1.0 } else { -1.0 };
        for (got, (line, m3_s)) in run.rows("sections.csv").pop().unwrap()[1..].iter().zip(lines) {
            assert!((got - right * m3_s).abs() < 0.2, "{got} m³/s through {line:?} from the {:?}", turned.start);
        }
        let normal_m = 100.0 - 0.2525 + 0.96889;
        assert!((run.rows("levels.csv").pop().unwrap()[1] - normal_m).abs() < 0.002);
        assert!((turned.map(&run, "max_level.tif")(252.5, 100.0) - normal_m).abs() < 0.002);
        assert_within(turned.map(&run, "max_hazard.tif")(252.5, 100.0), 1.0, 0.002);
    }
}

#[test]
fn hazard_is_the_greatest_product_and_dry_ground_has_no_level() {
    // At the dam, Ritter's wave has 4/9 of the depth and 2/3 of √(gh), though the cell was once deeper.
    let turned = Turned::each(400, 3, 5.0)[0];
    let mut scenario = turned.scenario(30.0, 0.001, |_, _| 7.0);
    scenario.edges = Edges::Closed;
    scenario.initial = Initial::Depth(turned.raster(|x, _| if x < 1000.0 { 5.0 } else { 0.0 }));
    let run = Run::of(&scenario);
    let (hazard, level) = (turned.map(&run, "max_hazard.tif"), turned.map(&run, "max_level.tif"));
    assert_within(hazard(977.5, 7.0), 8.0 / 27.0 * 5.0 * (GRAVITY * 5.0).sqrt(), 0.03);
    assert_eq!((level(977.5, 7.0), hazard(1900.0, 7.0)), (12.0, 0.0));
    assert!(level(1900.0, 7.0).is_nan());
}

#[test]
fn a_section_around_the_grid_measures_the_ledgers_outflow() {
    for (row, col) in [(20, 0), (0, 20), (20, 39), (39, 20)] {
        let grid = Grid::new(40, 40, 10.0);
        let bed = move |cell: Cell| 0.1 * (cell.row.abs_diff(row) + cell.col.abs_diff(col)) as f64;
        let mut scenario = same_bits::metered(scenario(grid, 3000.0, bed));
        (scenario.edges, scenario.rain, scenario.output_every_s) = (Edges::Free, vec![rain(0.0, 100.0)], 1.0);
        let run = Run::of(&scenario);
        assert_within(run.rows("sections.csv").iter().map(|row| row[1]).sum(), run.m3("outflow"), 0.001);
    }
}
