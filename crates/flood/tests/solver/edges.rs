//! Edges do what a modeler means, from every direction.

use ledgerline_flood::io::{Edge, Initial, Window};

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

/// From -1 to 1.
fn rough(x: f64, y: f64) -> f64 {
    2.0 * noise(Cell { row: x as usize, col: y as usize }) - 1.0
}

/// 1 km by 100 m between banks, carrying 100 m³/s, with `change` added to its bed.
fn reach(turned: Turned, change: impl Fn(f64, f64) -> f64 + Send + Sync + 'static) -> Scenario {
    let bed = move |x: f64, y: f64| change(x, y) - 0.001 * x + if (10.0..110.0).contains(&y) { 0.0 } else { 30.0 };
    let mut scenario = turned.scenario(7200.0, 0.035, bed);
    scenario.inflows = vec![turned.across(0.0, &[(0.0, 100.0)])];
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
        let run = Run::of(&storm);
        assert!(left_m3(&run, turned.end) > 0.5 * run.m3("rain"));
    }
}

#[test]
fn the_rim_of_a_bowl_is_a_wall() {
    for turned in Turned::each(40, 40, 10.0) {
        let mut scenario = turned.scenario(1800.0, 0.035, |x, y| 0.002 * (x - 200.0).hypot(y - 200.0));
        scenario.inflows = vec![turned.point(200.0, 200.0, 100.0)];
        let run = Run::of(&scenario);
        assert!(run.m3("outflow") == 0.0 && run.notes().contains("rises outward"));
    }
}

#[test]
fn a_hole_of_nodata_is_a_wall_and_a_margin_is_an_edge() {
    for turned in reaches() {
        let is_out = |x: f64, y: f64| x > 900.0 + 0.3 * y || (x - 310.0).abs() < 10.0 && (y - 60.0).abs() < 10.0;
        let scenario = reach(turned, move |x, y| if is_out(x, y) { f64::NAN } else { 0.0 });
        assert!(assert_flows_through(turned, &scenario, 0.02).notes().contains("nodata inside the terrain"));
    }
}

#[test]
fn nodata_is_an_edge_however_long_its_way_to_the_border() {
    // A pit of nodata in a funnel, with a winding slit that stops one cell short of the border, or doesn't.
    for (first_col, drains) in [(1, false), (0, true)] {
        let bed = move |Cell { row, col }: Cell| {
            let from_pit = (row as f64 - 200.0).hypot(col as f64 - 200.0);
            let is_slit = col == 200 && (200..=290).contains(&row)
                || row == 290 && (100..=200).contains(&col)
                || col == 100 && (10..=290).contains(&row)
                || row == 10 && (first_col..=100).contains(&col);
            if from_pit < 5.0 || is_slit { f64::NAN } else { 0.1 * from_pit }
        };
        let mut scenario = scenario(Grid::new(300, 300, 10.0), 600.0, bed);
        (scenario.edges, scenario.inflows) = (Edges::Free, vec![inflow(185, 200, &[(0.0, 10.0)])]);
        assert_eq!(Run::of(&scenario).m3("outflow") > 0.0, drains);
    }
}

#[test]
fn no_water_leaves_where_its_river_enters() {
    // The ground falls towards the entry for its first 200 m, as a terraced or noisy floodplain may.
    for (turned, inside_m) in reaches().into_iter().flat_map(|turned| [(turned, 0.0), (turned, 35.0)]) {
        let mut scenario = reach(turned, |x, _| -0.0015 * (200.0 - x).max(0.0));
        scenario.inflows = vec![turned.point(inside_m, 60.0, 100.0)];
        let notes = assert_flows_through(turned, &scenario, 0.02).notes();
        assert!(notes.contains(&format!("by a wall on the {} edge, from", name(turned.start))), "{notes}");
        // The banks are just as high as a wall reaches.
        let wall = notes.rsplit("by a wall").next().unwrap();
        assert!(wall.contains("= 0 to 120") || wall.contains("= 10 to 110"), "{notes}");

        scenario.inflows = vec![turned.point(35.0, 60.0, 100.0)];
        scenario.boundaries = vec![turned.boundary(turned.start, Edges::Free)];
        let run = Run::of(&scenario);
        assert!(left_m3(&run, turned.start) > 1e4 && !run.notes().contains("by a wall"), "{}", run.notes());
    }
}

#[test]
fn a_river_may_enter_at_any_angle_and_through_a_corner() {
    // The valley's middle meets the edge at y = `middle_m`.
    for (degrees, middle_m) in [(20.0_f64, 200.0), (45.0, 200.0), (60.0, 200.0), (45.0, 10.0)] {
        for (turned, inside_m) in Turned::each(60, 100, 10.0).into_iter().zip([5.0, 15.0, 25.0, 35.0]) {
            let (sin, cos) = degrees.to_radians().sin_cos();
            let bed = move |x: f64, y: f64| {
                let (along, across) = (x * cos + (y - middle_m) * sin, (y - middle_m) * cos - x * sin);
                -0.001 * along + 0.3 * (across.abs() - 60.0).max(0.0) + 0.1 * rough(x, y)
            };
            let mut scenario = turned.scenario(1800.0, 0.035, bed);
            scenario.inflows = vec![turned.point(inside_m, middle_m + inside_m * sin / cos, 200.0)];
            let run = Run::of(&scenario);
            let lost_m3 = left_m3(&run, turned.start) + left_m3(&run, turned.side);
            assert!(lost_m3 == 0.0 && run.m3("outflow") > 0.2 * run.m3("inflow"), "{degrees}: {}", run.notes());
        }
    }
}

#[test]
fn a_mouth_is_walled_across_an_island_and_along_a_ragged_margin() {
    for turned in Turned::each(100, 30, 10.0) {
        let bed = |x: f64, y: f64| match () {
            () if x < 40.0 + 0.4 * y + 25.0 * rough(0.0, y) => f64::NAN,
            () if !(10.0..290.0).contains(&y) || x < 250.0 && (140.0..160.0).contains(&y) => 50.0,
            () => -0.001 * x - 0.002 * (300.0 - x).max(0.0),
        };
        let mut scenario = turned.scenario(3600.0, 0.035, bed);
        let first_m = (0..).map(|cell| 5.0 + 10.0 * f64::from(cell)).find(|&x| !bed(x, 65.0).is_nan()).unwrap();
        scenario.inflows = vec![turned.point(first_m + 10.0, 65.0, 200.0)];
        // The other arm falls outward, so it may be a way out, unless the inflow's line crosses it.
        let refusal = Run::try_model(Model::new(scenario.clone()).unwrap()).unwrap_err().to_string();
        assert!(refusal.contains("another valley"), "{refusal}");
        let other_m = (0..).map(|cell| 5.0 + 10.0 * f64::from(cell)).find(|&x| !bed(x, 225.0).is_nan()).unwrap();
        scenario.inflows[0].cells.push((turned.cell(other_m + 10.0, 225.0), 1.0));
        let run = Run::of(&scenario);
        assert!(run.m3("outflow") > 0.3 * run.m3("inflow"));
        assert_eq!(left_m3(&run, turned.end), run.m3("outflow"), "{}", run.notes());
    }
}

#[test]
fn a_later_peak_changes_no_wall() {
    let turned = Turned::each(60, 40, 10.0)[0];
    let mut scenario =
        turned.scenario(900.0, 0.035, |x, y| 0.03 * (y - 200.0).abs() - 0.002 * (x - 200.0).abs() - 0.001 * x);
    scenario.rain = vec![rain(0.0, 100.0)];
    let [small, large] = [1.0, 900.0].map(|peak_m3_s| {
        scenario.inflows = vec![turned.across(0.0, &[(0.0, 1.0), (1000.0, 1.0), (2000.0, peak_m3_s)])];
        Run::of(&scenario).bytes("depth.tif")
    });
    assert!(small == large);
}

/// Runs a scenario's text on a west-to-east [`reach`] that falls towards its entry at first.
fn written(text: &str, bank_m: f64) -> Result<Run> {
    let folder = tempfile::tempdir()?;
    let bed = |row: u32, col: u32| {
        let x = 5.0 + 10.0 * f64::from(col);
        format!("{} ", -0.001 * x - 0.0015 * (200.0 - x).max(0.0) + if row.is_multiple_of(11) { bank_m } else { 0.0 })
    };
    let cells: String = (0..12).flat_map(|row| (0..100).map(move |col| bed(row, col))).collect();
    let header = "ncols 100\nnrows 12\nxllcorner 0\nyllcorner 0\ncellsize 10\n";
    std::fs::write(folder.path().join("bed.asc"), format!("{header}{cells}"))?;
    let path = folder.path().join("scenario.toml");
    std::fs::write(&path, format!("terrain = 'bed.asc'\nmanning = 0.035\nduration_s = 7200\n{text}"))?;
    Run::try_model(Model::new(Scenario::open(&path)?)?)
}

/// Checks that a scenario is refused for a reason, and runs it with the lines that the refusal proposes.
fn mended(text: &str, bank_m: f64, why: &str) -> Run {
    let refusal = format!("{:#}", written(text, bank_m).unwrap_err());
    assert!(refusal.contains(why), "{refusal}");
    let parts: Vec<&str> = refusal.split("\n\n").collect();
    written(&format!("{}\n{text}{}", parts[1], parts[2]), bank_m).unwrap()
}

fn at(x: f64, y: f64, m3_s: f64) -> String {
    format!("[[inflow]]\nx = {x}\ny = {y}\nm3_s = {m3_s}\n")
}

#[test]
fn an_inflow_that_is_no_mouth_is_refused_with_the_lines_that_open_the_outlet() {
    let inside = "is not where a river crosses an edge";
    let cases = [
        (at(45.0, 65.0, 100.0), inside),
        // Near the edge, but behind a bank.
        (at(125.0, 15.0, 100.0), inside),
        ("[[inflow]]\nline = [[125, 0], [125, 120]]\nm3_s = 100\n".to_owned(), inside),
        (at(5.0, 65.0, 99.0) + &at(995.0, 15.0, 1.0), "number 2 is beside the terrain's lowest way out"),
    ];
    for (inflows, why) in cases {
        let run = mended(&inflows, 40.0, why);
        assert_within(run.map("depth.tif")[650], NORMAL_M, 0.02);
        assert_eq!(left_m3(&run, Edge::East), run.m3("outflow"));
    }
}

#[test]
fn free_edges_that_are_stated_are_free_and_the_notes_say_where_water_left() {
    let run = written(&format!("edges = 'free'\n{}", at(45.0, 65.0, 100.0)), 40.0).unwrap();
    let notes = [Edge::West, Edge::East].map(|edge| {
        assert!(left_m3(&run, edge) > 1e4);
        format!("{:.0} m³ left by the {} edge, from y = 10 to 110", left_m3(&run, edge), name(edge))
    });
    assert_eq!(run.json("report.json")["notes"], serde_json::json!(notes));
}

#[test]
fn no_stretch_that_water_left_by_spans_a_wall() {
    // Gullies on a plateau drain west, on both sides of the river.
    let turned = Turned::each(40, 60, 10.0)[0];
    let bed = |x: f64, y: f64| match y {
        250.0..350.0 => -0.01 * x,
        _ => 40.0 + x * if y % 40.0 < 20.0 { 0.01 } else { -0.01 },
    };
    let mut scenario = turned.scenario(600.0, 0.035, bed);
    (scenario.inflows, scenario.rain) = (vec![turned.point(0.0, 300.0, 50.0)], vec![rain(0.0, 300.0)]);
    let notes = Run::of(&scenario).notes();
    assert!(notes.contains("stretches from y = 350 to 600 and from y = 20 to 240"), "{notes}");
    assert!(notes.contains("a wall on the west edge, from y = 250 to 350"), "{notes}");
}

#[test]
fn a_level_or_a_lake_that_may_cover_an_outlet_is_refused() {
    let level = "[[level]]\nedge = 'west'\nlevel_m = 0.9\n";
    let run = mended(level, 40.0, "[[level]] number 1 stands above other parts of the edge");
    assert!(left_m3(&run, Edge::East) > 1e5);
    // The banks are a higher way out, which the water would rise to.
    let run = mended(&format!("initial_level_m = 0.1\n{}", at(5.0, 65.0, 100.0)), 2.0, "under initial_level_m");
    assert_within(run.map("depth.tif")[650], NORMAL_M, 0.02);
}

#[test]
fn level_first_water_that_an_inflow_runs_into_is_refused_with_the_lines_for_a_lake_and_for_a_river() {
    let depth = |row: u32, col: u32| {
        let bed_m = -0.001 * (5.0 + 10.0 * f64::from(col));
        format!("{:.2} ", if row.is_multiple_of(11) || col < 20 { 0.0 } else { 0.6 - bed_m })
    };
    let cells: String = (0..12).flat_map(|row| (0..100).map(move |col| depth(row, col))).collect();
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("depth.asc");
    std::fs::write(&path, format!("ncols 100\nnrows 12\nxllcorner 0\nyllcorner 0\ncellsize 10\n{cells}")).unwrap();
    let text = format!("initial_depth = {path:?}\n{}", at(5.0, 65.0, 100.0));
    let refusal = format!("{:#}", written(&text, 40.0).unwrap_err());
    let parts: Vec<&str> = refusal.split("\n\n").collect();
    assert!(parts[0].contains("may be a lake or a river's outlet"), "{refusal}");
    for (lines, depth_m) in [(parts[1], 1.595), (parts[3], NORMAL_M)] {
        assert_within(written(&format!("{text}{lines}"), 40.0).unwrap().map("depth.tif")[699], depth_m, 0.01);
    }
}

#[test]
fn a_stage_that_is_far_under_the_terrain_is_refused() {
    let level = |level_m: &str| {
        written(&format!("edges = 'closed'\n[[level]]\nedge = 'east'\nfrom = 50\nto = 60\nlevel_m = {level_m}"), 2.0)
    };
    assert!(format!("{:#}", level("[[0, -99], [600, -97]]").unwrap_err()).starts_with("[[level]] number 1 rises"));
    level("-99").unwrap();
    level("[[0, -9], [600, -7]]").unwrap();
}

#[test]
fn a_tributary_near_the_outlet_does_not_close_it() {
    for (turned, x) in reaches().into_iter().flat_map(|turned| [(turned, 900.0), (turned, 995.0)]) {
        let mut scenario = reach(turned, |_, _| 0.0);
        scenario.inflows.push(turned.point(x, 15.0, 1.0));
        assert_flows_through(turned, &scenario, 0.02);
    }
}

#[test]
fn a_river_that_turns_back_leaves_by_the_edge_that_it_entered() {
    for turned in Turned::each(40, 24, 10.0) {
        let bed = |x: f64, y: f64| match y {
            ..10.0 | 230.0.. => 9.0,
            ..100.0 => 1.0,
            140.0.. => 0.002 * x,
            _ => {
                if x < 300.0 {
                    3.0
                } else {
                    0.8
                }
            }
        };
        let mut scenario = turned.scenario(3600.0, 0.035, bed);
        scenario.inflows = vec![turned.point(0.0, 50.0, 20.0)];
        scenario.boundaries = vec![turned.boundary(turned.end, Edges::Closed)];
        let run = Run::of(&scenario);
        let speeds = turned.map(&run, "max_speed.tif");
        assert!(left_m3(&run, turned.start) > 0.1 * run.m3("inflow") && speeds(5.0, 190.0) > 0.1, "{}", run.notes());
        assert!(run.notes().contains("an inflow enters by a wall"));
    }
}

#[test]
fn a_boundary_overrides_the_edges_along_its_stretch() {
    for turned in reaches() {
        let mut scenario = reach(turned, |_, _| 0.0);
        (scenario.edges, scenario.boundaries) = (Edges::Closed, vec![turned.boundary(turned.end, Edges::Free)]);
        let run = assert_flows_through(turned, &scenario, 0.002);
        let left = format!(r#"["{:.0} m³ left by the {} edge"#, run.m3("outflow"), name(turned.end));
        assert!(run.notes().starts_with(&left) && run.json("report.json")["notes"][1].is_null(), "{}", run.notes());

        (scenario.edges, scenario.boundaries) = (Edges::Free, vec![turned.boundary(turned.end, Edges::Closed)]);
        assert_eq!(Run::of(&scenario).m3("outflow"), 0.0);
        scenario.boundaries[0].cells = Window::around([turned.cell(995.0, 0.0), turned.cell(995.0, 55.0)]);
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
    scenario.initial = Initial::Depth(turned.raster(move |x, y| f64::from(-bed(x, y) as f32).max(0.0)));
    scenario
}

#[test]
fn a_sea_does_not_run_out_through_its_sides() {
    for turned in Turned::each(50, 30, 20.0) {
        let mut scenario = coast(turned);
        scenario.levels = vec![turned.level(turned.start, &TIDE)];
        let run = Run::of(&scenario);
        assert!(greatest(run.map("max_speed.tif")) < 0.3 && run.notes().contains("[[level]]"));
        assert_eq!(left_m3(&run, turned.start), run.m3("outflow"));
        run.assert_balanced();

        scenario.levels.push(turned.level(turned.side, &TIDE));
        let run = Run::of(&scenario);
        assert!(greatest(run.map("max_speed.tif")) < 0.3 && left_m3(&run, turned.side) > 0.0);
        run.assert_balanced();

        (scenario.levels, scenario.initial) = (Vec::new(), Initial::Level(1.0));
        let run = Run::of(&scenario);
        assert!(run.m3("outflow") == 0.0 && run.notes().contains("initial_level_m"));
    }
}

#[test]
fn a_reach_that_starts_wet_is_refused_until_its_outlet_is_opened() {
    for turned in reaches() {
        let mut scenario = reach(turned, |_, _| 0.0);
        scenario.initial = Initial::Level(0.1);
        let refusal = format!("{:#}", Run::try_model(Model::new(scenario.clone()).unwrap()).unwrap_err());
        let edge = format!("{:?}", turned.end).to_lowercase();
        assert!(refusal.contains(&format!("[[boundary]]\nedge = \"{edge}\"\nkind = \"free\"")), "{refusal}");
        scenario.boundaries = vec![turned.boundary(turned.end, Edges::Free)];
        assert_flows_through(turned, &scenario, 0.015);
    }
}

#[test]
fn a_level_holds_a_round_outline_without_stirring_it() {
    for turned in Turned::each(50, 50, 20.0) {
        let from_middle = |x: f64, y: f64| (x - 500.0).hypot(y - 500.0);
        let bed = move |x, y| if from_middle(x, y) > 450.0 { f64::NAN } else { 2.0 - from_middle(x, y) / 60.0 };
        let mut scenario = turned.scenario(9000.0, 0.03, bed);
        (scenario.initial, scenario.levels) = (Initial::Level(0.0), vec![turned.level(turned.start, &TIDE)]);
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
        assert_flows_through(turned, &scenario, 0.01);
    }
}

#[test]
fn a_source_with_no_terrain_is_refused() {
    let turned = reaches()[0];
    let mut scenario = reach(turned, |x, y| if x < 20.0 || y < 10.0 { f64::NAN } else { 0.0 });
    let error = |scenario: &Scenario| Run::try_model(Model::new(scenario.clone()).unwrap()).unwrap_err().to_string();
    assert!(error(&scenario).contains("[[inflow]] number 1 has only nodata"));
    (scenario.inflows, scenario.levels) = (Vec::new(), vec![turned.level(turned.start, &TIDE)]);
    scenario.levels[0].cells.rows = 1;
    assert!(error(&scenario).contains("[[level]] number 1 has only nodata"));
}
