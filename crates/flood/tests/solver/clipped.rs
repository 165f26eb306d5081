//! Scenario files on a rectangle of terrain that is turned on its grid, and so clipped: stretches, and what is refused.

use std::fmt::Write;

use serde_json::Value;

use crate::*;

/// Square to the grid, at a slant, and on its diagonal.
const DEGREES: [f64; 6] = [0.0, 30.0, 90.0, 135.0, 200.0, 287.0];
const CLOSED: &str = "edges = 'closed'\n";
/// A [`river`] is 3 m deep with this discharge.
const RIVER_M3_S: f64 = 272.0;

/// A folder with a terrain. Places in the rectangle are given along it and across it.
struct Site {
    folder: TempDir,
    grid: Grid,
    origin: [f64; 2],
    turn: (f64, f64),
    size_m: [f64; 2],
}

impl Site {
    /// The rectangle is turned anticlockwise from the east, and has cells of 10 m.
    fn new(degrees: f64, size_m: [f64; 2], bed: impl Fn(f64, f64) -> f64) -> Site {
        Site::with_cells(10.0, degrees, size_m, bed)
    }

    fn with_cells(
        cell_m: f64,
        degrees: f64,
        size_m @ [length_m, width_m]: [f64; 2],
        bed: impl Fn(f64, f64) -> f64,
    ) -> Site {
        let (sin, cos) = degrees.to_radians().sin_cos();
        let [sin, cos] = [sin, cos].map(|ratio| (ratio * 1e12).round() / 1e12);
        let sides = [[length_m * cos, -width_m * sin], [length_m * sin, width_m * cos]];
        let origin = sides.map(|[a, b]| -a.min(0.0) - b.min(0.0));
        let [cols, rows] = sides.map(|[a, b]| ((a.abs() + b.abs()) / cell_m).ceil() as usize);
        let site = Site {
            folder: tempfile::tempdir().unwrap(),
            grid: Grid::new(rows, cols, cell_m),
            origin,
            turn: (sin, cos),
            size_m,
        };
        site.write("bed.asc", bed);
        site
    }

    /// Each cell's place, if it is in the rectangle.
    fn places(&self) -> impl Iterator<Item = Option<[f64; 2]>> {
        (0..self.grid.rows * self.grid.cols).map(|at| {
            let (x, y) = self.grid.centre(Cell { row: at / self.grid.cols, col: at % self.grid.cols });
            let (x, y, (sin, cos)) = (x - self.origin[0], y - self.origin[1], self.turn);
            let place = [x * cos + y * sin, y * cos - x * sin];
            (0..2).all(|axis| (0.0..self.size_m[axis]).contains(&place[axis])).then_some(place)
        })
    }

    fn write(&self, file: &str, value: impl Fn(f64, f64) -> f64) {
        let Grid { rows, cols, cell_width, .. } = self.grid;
        let mut text = format!(
            "ncols {cols}\nnrows {rows}\nxllcorner 0\nyllcorner 0\ncellsize {cell_width}\nNODATA_value -9999\n"
        );
        for value in self.places().map(|place| place.map_or(f64::NAN, |[along, across]| value(along, across))) {
            write!(text, "{:.5} ", if value.is_nan() { -9999.0 } else { value }).unwrap();
        }
        std::fs::write(self.folder.path().join(file), text).unwrap();
    }

    /// The key of a line across the rectangle.
    fn line(&self, along: f64, across: [f64; 2]) -> String {
        let (sin, cos) = self.turn;
        let at =
            |across: f64| [self.origin[0] + along * cos - across * sin, self.origin[1] + along * sin + across * cos];
        format!("line = {:?}\n", across.map(at))
    }

    fn attempt(&self, text: &str) -> Result<Run> {
        let path = self.folder.path().join("scenario.toml");
        std::fs::write(&path, format!("terrain = 'bed.asc'\nmanning = 0.035\n{text}"))?;
        Run::try_model(Model::new(Scenario::open(&path)?)?)
    }

    #[track_caller]
    fn run(&self, text: &str) -> Run {
        self.attempt(text).unwrap()
    }

    #[track_caller]
    fn refusal(&self, text: &str, why: &str) -> String {
        let refusal = format!("{:#}", self.attempt(text).unwrap_err());
        assert!(refusal.contains(why), "{refusal}");
        refusal
    }

    /// Runs a scenario that has no `edges` with the lines that its refusal proposes.
    #[track_caller]
    fn mended(&self, text: &str) -> Run {
        let refusal = self.refusal(text, "must say where water may leave");
        let parts = Vec::from_iter(refusal.split("\n\n"));
        self.run(&format!("{}\n{text}{}", parts[1], parts[2..parts.len() - 1].join("\n")))
    }

    /// A map's values in the cells that pass a test, each with its place.
    fn cells(&self, run: &Run, file: &str, is_in: impl Fn(f64, f64) -> bool) -> Vec<(f64, [f64; 2])> {
        let cells = run.map(file).into_iter().zip(self.places()).filter_map(|(value, place)| Some((value, place?)));
        cells.filter(|(_, [along, across])| is_in(*along, *across)).collect()
    }

    /// The mean level of the water in some cells.
    fn level_m(&self, run: &Run, bed: impl Fn(f64, f64) -> f64, is_in: impl Fn(f64, f64) -> bool) -> f64 {
        let cells = self.cells(run, "depth.tif", is_in);
        cells.iter().map(|&(depth_m, [along, across])| depth_m + bed(along, across)).sum::<f64>() / cells.len() as f64
    }
}

fn features(run: &Run) -> Vec<Value> {
    run.json("boundaries.geojson")["features"].as_array().unwrap().clone()
}

fn m3(feature: &Value, way: &str) -> f64 {
    feature["properties"][format!("{way}_m3")].as_f64().unwrap()
}

/// A parabolic channel 120 m wide, with a polder behind its left dike.
fn banks_m(across: f64) -> f64 {
    if across < 210.0 { (3.0 * ((across - 100.0) / 60.0).powi(2)).min(6.0) } else { 1.0 }
}

/// That channel, falling by 0.0005 from 20 m, and the keys of two hours of its flood.
fn river(degrees: f64) -> (Site, String) {
    let site = Site::new(degrees, [1200.0, 320.0], |along, across| 20.0 - 0.0005 * along + banks_m(across));
    let inflow = format!("[[inflow]]\n{}m3_s = [[0, 0], [900, {RIVER_M3_S}]]\n", site.line(25.0, [40.0, 160.0]));
    (site, format!("duration_s = 7200\n{inflow}"))
}

#[track_caller]
fn assert_at_normal_depth(site: &Site, run: &Run) {
    let is_near_the_end = |along: f64, across: f64| (along - 1100.0).abs() < 10.0 && (across - 100.0).abs() < 45.0;
    assert_within(site.level_m(run, |_, across| banks_m(across), is_near_the_end), 3.0, 0.04);
    run.assert_balanced();
}

#[test]
fn a_slope_goes_by_the_true_width_of_a_line() {
    for (degrees, along) in DEGREES.into_iter().zip([1200.0, 1200.0, 1170.0, 1190.0, 1240.0, 1200.0]) {
        let (site, flood) = river(degrees);
        let outlet = format!("[[boundary]]\n{}kind = 'free'\n", site.line(along, [10.0, 190.0]));
        for slope in ["slope = 0.0005", ""] {
            let run = site.run(&format!("{CLOSED}{flood}{outlet}{slope}"));
            assert_at_normal_depth(&site, &run);
            assert_eq!(run.notes().contains("has no `slope`"), slope.is_empty());
            assert!(site.cells(&run, "max_depth.tif", |_, across| across > 210.0).iter().all(|cell| cell.0 == 0.0));
        }
    }
}

#[test]
fn an_edge_opens_all_of_an_outlet_that_is_nearly_on_the_diagonal() {
    for (degrees, edge) in [(40.0, "east"), (44.0, "east"), (45.0, "north"), (130.0, "north"), (225.0, "south")] {
        let (site, flood) = river(degrees);
        for slope in ["slope = 0.0005", ""] {
            let run = site.run(&format!("{CLOSED}{flood}[[boundary]]\nedge = '{edge}'\nkind = 'free'\n{slope}"));
            assert_at_normal_depth(&site, &run);
        }
    }
}

#[test]
fn the_lines_of_a_refusal_give_the_right_flood() {
    for degrees in DEGREES {
        let (site, flood) = river(degrees);
        assert_at_normal_depth(&site, &site.mended(&flood));
        assert_at_normal_depth(&site, &site.mended(&format!("rain_mm_h = 1\n{flood}")));
        site.refusal(
            &format!("edges = 'free'\n{flood}"),
            "[[inflow]] number 1 touches a free part of the outline at x",
        );
    }
}

#[test]
fn rain_still_runs_off_beside_a_river_with_the_lines_of_a_refusal() {
    let site = Site::new(0.0, [600.0, 400.0], |along, across| match across {
        ..200.0 => 20.0 - 0.001 * along + banks_m(across),
        _ => 90.0 - 0.1 * across,
    });
    let run = site.mended(&format!(
        "duration_s = 3600\nrain_mm_h = 50\n[[inflow]]\n{}m3_s = 50\n",
        site.line(5.0, [40.0, 160.0])
    ));
    let left_m3 = |side: &str| run.json("volume.json")["outflow_by_edge_m3"][side].as_f64().unwrap();
    assert!(left_m3("west") == 0.0 && left_m3("north") > 0.4 * run.m3("rain"), "{}", run.notes());
}

#[test]
fn a_rating_sets_the_level_of_its_whole_stretch() {
    for degrees in DEGREES {
        let (site, flood) = river(degrees);
        std::fs::write(
            site.folder.path().join("rating.csv"),
            "Mill bridge\nm3_s;level_m\n10;19,9\n200;22,5\n200;22,5\n344;23,5\n",
        )
        .unwrap();
        // The second has to be carried on past its end.
        for rating in ["'rating.csv'", "[[19.4, 0], [22, 128], [22.5, 200]]"] {
            let outlet =
                format!("[[boundary]]\n{}kind = 'rating'\nrating = {rating}\n", site.line(1200.0, [10.0, 190.0]));
            let run = site.run(&format!("{CLOSED}{flood}{outlet}"));
            let bed = |along: f64, across| 20.0 - 0.0005 * along + banks_m(across);
            let level_m = site.level_m(&run, bed, |along, across| along > 1192.0 && (across - 100.0).abs() < 55.0);
            assert!((level_m - 23.0).abs() < 0.04, "{level_m} m at {degrees}°");
            assert_eq!(features(&run)[0]["properties"]["kind"], "rating");
            run.assert_balanced();
        }
    }
}

/// Checks the level at the end of a [`river`] whose rating is for 23 m and takes in all the ground beyond its left dike.
#[track_caller]
fn assert_rated(degrees: f64, duration_s: &str, keys: &str, ground_m: impl Fn(f64, f64) -> f64) -> Run {
    let bed = |along: f64, across: f64| 20.0 - 0.0005 * along + ground_m(along, across);
    let (site, flood) = river(degrees);
    site.write("bed.asc", bed);
    let flood = flood.replacen("7200", duration_s, 1);
    let rating = "kind = 'rating'\nrating = [[19.4, 0], [22, 128], [23.5, 344]]";
    let run = site.run(&format!("{CLOSED}{keys}\n{flood}[[boundary]]\n{}{rating}", site.line(1200.0, [0.0, 320.0])));
    let level_m = site.level_m(&run, bed, |along, across| along > 1192.0 && (across - 100.0).abs() < 55.0);
    assert!((level_m - 23.0).abs() < 0.04, "the river stands at {level_m} m at {degrees}°");
    run.assert_balanced();
    run
}

#[test]
fn ground_that_the_river_does_not_reach_takes_no_share_of_its_rating() {
    for degrees in [0.0, 30.0, 287.0] {
        // A polder, one that is under the river's bed, and a hillside.
        for beyond_m in [|_| 1.0, |_| -3.0, |across: f64| 0.3 * (across - 190.0)] {
            let ground_m = |_, across| if across < 210.0 { banks_m(across) } else { beyond_m(across) };
            assert_rated(degrees, "7200", "", ground_m);
            assert_rated(degrees, "7200", "rain_mm_h = 10", ground_m);
        }
    }
}

#[test]
fn two_arms_or_a_bumpy_flood_plain_share_one_rating() {
    for degrees in [0.0, 30.0, 287.0] {
        let has_gap = |along: f64, across: f64| (100.0..1000.0).contains(&along) && across > 100.0;
        assert_rated(degrees, "21600", "", |along, across| {
            banks_m(across).min(if has_gap(along, across) { 1.0 } else { 6.0 })
        });
        let bumps_m = |along: f64, across: f64| 1.5 * noise(Cell { row: along as usize, col: across as usize });
        assert_rated(degrees, "21600", "", |along, across| {
            banks_m(across.min(200.0)).min(2.2 + bumps_m(along, across))
        });
    }
}

#[test]
fn a_brook_or_rain_on_the_banks_does_not_drain_the_pool_behind_a_rating() {
    let bed = |x: f64, y: f64| {
        let brook_m = f64::from((20.0..25.0).contains(&y));
        10.0 + 0.001 * (297.5 - x) + 0.06 * ((y - 102.5).abs() - 15.0).max(0.0) - brook_m
    };
    let cases = [(100.0, 0.0), (0.0, 0.3), (0.0, 1.0), (100.0, 0.3)];
    for (turned, (rain_mm_h, brook_m3_s)) in crate::turned::Turned::each(60, 41, 5.0).into_iter().zip(cases) {
        let mut scenario = turned.scenario(21_600.0, 0.035, bed);
        let rating = Beyond::Rating(vec![[11.0, 0.0], [11.3, 3.0], [12.0, 18.0], [13.0, 51.0]]);
        (scenario.edges, scenario.boundaries) = (Edges::Closed, vec![turned.boundary(turned.end, rating)]);
        let sources = [(turned.cell(7.0, 102.0), 3.0), (turned.cell(250.0, 22.0), brook_m3_s)];
        scenario.inflows = sources.map(|(cell, m3_s)| inflow(cell.row, cell.col, &[(0.0, m3_s)])).into();
        scenario.rain = vec![rain(0.0, rain_mm_h)];
        let run = Run::of(&scenario);
        // The rating's depths for the river alone, and for all the water.
        let depth_m = turned.map(&run, "depth.tif")(297.0, 102.0);
        assert!((1.29..1.42).contains(&depth_m), "{depth_m} m, with {rain_mm_h} mm/h and {brook_m3_s} m³/s beside it");
        run.assert_balanced();
    }
}

#[test]
fn a_rating_may_meet_a_level_at_a_corner() {
    let turned = crate::turned::Turned::each(8, 8, 10.0)[0];
    let mut scenario = turned.scenario(60.0, 0.03, |_, _| 0.0);
    (scenario.edges, scenario.levels) = (Edges::Closed, vec![turned.level(Edge::West, &[(0.0, 1.0)])]);
    scenario.boundaries = vec![turned.boundary(Edge::North, Beyond::Rating(vec![[0.0, 0.0], [1.0, 20.0]]))];
    Run::of(&scenario).assert_balanced();
}

#[test]
fn a_rating_has_the_same_bits_however_blocks_cut_it() {
    for degrees in [0.0, 135.0] {
        let [cut, whole] = [24, 512].map(|block| {
            assert_rated(degrees, "7200", &format!("solver.block = {block}"), |_, across| banks_m(across))
        });
        assert!(["depth.tif", "max_speed.tif", "boundaries.geojson"].iter().all(|it| cut.bytes(it) == whole.bytes(it)));
    }
}

#[test]
fn a_bad_stretch_is_refused_with_its_key_and_its_place() {
    let (site, flood) = river(30.0);
    let (end, free) = (site.line(1200.0, [10.0, 190.0]), "kind = 'free'\n");
    let rated = |rows: &str| format!("{end}kind = 'rating'\nrating = {rows}");
    std::fs::write(site.folder.path().join("bare.csv"), "stage,flow\n20,0\n22,100\n").unwrap();
    for (table, why) in [
        (
            format!("{}{free}", site.line(600.0, [0.0, 320.0])),
            "number 1: its `line` is over 10 cells from the terrain's outline at x",
        ),
        (format!("{}{free}", site.line(600.0, [0.0, 60.0])), "its `line` follows no part"),
        (format!("{}{free}", site.line(1500.0, [0.0, 60.0])), "its `line` follows no part"),
        (format!("line = [[0, 0], [1e12, 0]]\n{free}"), "cells long"),
        (format!("{end}{free}[[boundary]]\n{end}{free}"), "number 2 overlaps [[boundary]] number 1 at x"),
        (format!("{end}{free}[[boundary]]\n{}kind = 'closed'", site.line(1200.0, [90.0, 115.0])), "number 2 overlaps"),
        (format!("{end}edge = 'east'\n{free}"), "needs either a `line`, or an `edge`"),
        (free.to_owned(), "needs either a `line`, or an `edge`"),
        (format!("{end}{free}slope = 0"), "`slope` is 0"),
        (format!("{end}kind = 'closed'\nslope = 0.001"), "a `slope` goes only with"),
        (format!("{end}kind = 'rating'"), "which needs one"),
        (rated("[[20, 0]]"), "two or more rows"),
        (rated("[[20, 0], [21, 50], [22, 40]]"), "must not fall"),
        (rated("[[0, 0], [3, 300]]"), "add that zero's height"),
        (rated("[[22, 0], [22.01, 300]]"), "gains more than a stretch of this width can"),
        (rated("'bare.csv'"), "Head them `level_m,m3_s`"),
    ] {
        site.refusal(&format!("{CLOSED}{flood}[[boundary]]\n{table}"), why);
    }
}

/// The level 1 km before the end of a river with bed forms, over its mean bed.
fn over_bed_forms(length_m: f64, slope: &str) -> Result<f64> {
    let forms = |along: f64, _| 0.1 * (along / 40.0).sin();
    let site = Site::new(0.0, [length_m, 30.0], |along, across| 20.0 - 0.0002 * along + forms(along, across));
    let inflow = format!("[[inflow]]\n{}m3_s = 60\n", site.line(5.0, [0.0, 30.0]));
    let run = site
        .attempt(&format!("{CLOSED}duration_s = 30000\n{inflow}[[boundary]]\nedge = 'east'\nkind = 'free'\n{slope}"))?;
    Ok(site.level_m(&run, forms, |along, _| (along - length_m + 995.0).abs() < 1.0))
}

#[test]
fn a_rivers_depth_does_not_depend_on_where_its_bed_is_clipped() {
    for (length_m, slope) in
        [2890.0, 3000.0, 3020.0, 3090.0].into_iter().flat_map(|it| [(it, ""), (it, "slope = 0.0002")])
    {
        assert_within(over_bed_forms(length_m, slope).unwrap(), 2.61, if slope.is_empty() { 0.05 } else { 0.01 });
    }
}

/// Solves a channel 100 m wide between vertical walls, whose normal depth is 2.61 m. Returns the mean depths over its mean
/// bed in the 200 m that end at each of some distances before its outlet.
fn between_walls<const N: usize>(
    cell_m: f64,
    degrees: f64,
    length_m: f64,
    forms_m: f64,
    before_m: [f64; N],
) -> [f64; N] {
    let (forms, is_wall) = (|along: f64, _| forms_m * (along / 40.0).sin(), |across: f64| (across - 80.0).abs() > 50.0);
    let bed = |along, across| 20.0 - 0.0002 * along + forms(along, across) + 8.0 * f64::from(is_wall(across));
    let site = Site::with_cells(cell_m, degrees, [length_m, 160.0], bed);
    let inflow = format!("[[inflow]]\n{}m3_s = 200\n", site.line(cell_m, [30.0, 130.0]));
    let outlet = format!("[[boundary]]\n{}kind = 'free'\nslope = 0.0002", site.line(length_m, [0.0, 160.0]));
    let run = site.run(&format!("{CLOSED}duration_s = 12000\n{inflow}{outlet}"));
    before_m.map(|before_m| {
        site.level_m(&run, forms, |along, across| {
            (0.0..200.0).contains(&(length_m - before_m - along)) && !is_wall(across)
        })
    })
}

#[test]
fn a_narrow_channel_leaves_at_its_normal_depth_at_any_angle() {
    for degrees in [2.0, 15.0, 26.565, 43.0, 45.0, 110.0, 135.0, 200.0, 300.0] {
        // On the exact diagonal, the cells make a channel that is 106 m wide all along.
        let normal_m = if degrees == 45.0 { 2.52 } else { 2.61 };
        // It is clipped on a crest, in a trough and between them.
        for length_m in [1320.0, 1195.0, 1260.0] {
            let [depth_m] = between_walls(10.0, degrees, length_m, 0.1, [0.0]);
            assert!((depth_m - normal_m).abs() < 0.06, "{depth_m} m at {degrees}° and {length_m} m");
        }
    }
}

#[test]
fn sloping_banks_are_not_taken_for_walls() {
    for degrees in [24.0, 140.0, 333.0] {
        let ((site, flood), v_m) = (river(degrees), |_, across: f64| ((across - 100.0).abs() / 30.3).min(6.0));
        site.write("bed.asc", |along, across| 20.0 - 0.0005 * along + v_m(along, across));
        let outlet = format!("[[boundary]]\n{}kind = 'free'\nslope = 0.0005", site.line(1200.0, [0.0, 320.0]));
        let run = site.run(&format!("{CLOSED}{flood}{outlet}"));
        assert_within(site.level_m(&run, v_m, |along, across| along > 1100.0 && v_m(along, across) < 1.0), 3.0, 0.01);
    }
}

/// By what share a channel of 100 m at a slant is deeper than smooth walls would leave it.
fn too_deep_at_a_slant(cell_m: f64) -> f64 {
    let [lower_m, upper_m] = between_walls(cell_m, 20.0, 1800.0, 0.0, [200.0, 1000.0]);
    let depth_m = lower_m.midpoint(upper_m);
    let friction_slope = 0.0002 + (upper_m - lower_m) / 800.0 * (1.0 - 4.0 / 9.81 / depth_m.powi(3));
    depth_m / (2.0 * 0.035 / friction_slope.sqrt()).powf(0.6) - 1.0
}

#[test]
fn walls_at_a_slant_hold_no_water_back_in_cells_of_any_size() {
    let too_deep = [20.0, 10.0, 5.0].map(too_deep_at_a_slant);
    assert!(too_deep.iter().all(|share| share.abs() < 0.03), "{too_deep:?}");
}

#[test]
fn a_reach_that_is_too_short_to_show_its_slope_is_refused() {
    let refusal = format!("{:#}", over_bed_forms(370.0, "").unwrap_err());
    assert!(refusal.contains("is in doubt") && refusal.contains("\n\nslope = 0.000"), "{refusal}");
}

#[test]
fn a_stated_slope_counts_and_not_the_beds() {
    let site = Site::new(90.0, [300.0, 40.0], |_, _| 10.0);
    for slope in [1e-3_f64, 1e-4] {
        let inflow = format!("[[inflow]]\n{}m3_s = [[0, 0], [900, 40]]\n", site.line(5.0, [0.0, 40.0]));
        let run = site.run(&format!(
            "{CLOSED}duration_s = 9000\n{inflow}[[boundary]]\nedge = 'north'\nkind = 'free'\nslope = {slope}"
        ));
        assert_within(
            site.level_m(&run, |_, _| 0.0, |along, _| along > 290.0),
            (0.035 / slope.sqrt()).powf(0.6),
            0.005,
        );
    }
}

/// A bay that rises from its shore, beside a diked polder that is under the sea's level and reaches two other sides.
fn coast(along: f64, across: f64) -> f64 {
    match (along, across) {
        (100.0.., 290.0..) => -3.0,
        (60.0.., 250.0..) => 3.0,
        _ => 0.008 * along - 2.0,
    }
}

#[track_caller]
fn assert_only_the_bay_fills(site: &Site, run: &Run) {
    let bay = site.cells(run, "depth.tif", |along, across| coast(along, across) > -3.0);
    let full_m3: f64 = bay.iter().map(|&(_, [along, across])| 100.0 * (1.0 - coast(along, across)).max(0.0)).sum();
    assert_within(run.m3("stored"), full_m3, 0.01);
    assert_within(m3(&features(run)[0], "inflow") - m3(&features(run)[0], "outflow"), run.m3("stored"), 1e-5);
}

#[test]
fn a_level_on_a_clipped_terrain_holds_its_line_and_no_polder() {
    let tide = "duration_s = 7200\n[[level]]\nlevel_m = [[0, -2], [3600, 1]]\n";
    for degrees in DEGREES {
        let site = Site::new(degrees, [600.0, 500.0], coast);
        // The line runs on past the terrain.
        assert_only_the_bay_fills(&site, &site.run(&format!("{CLOSED}{tide}{}", site.line(-5.0, [-300.0, 900.0]))));
    }
    for (degrees, edge) in [(30.0, "west"), (200.0, "east"), (287.0, "north")] {
        let site = Site::new(degrees, [600.0, 500.0], coast);
        let refusal = site.refusal(&format!("{CLOSED}{tide}edge = '{edge}'"), "of a terrain that is clipped");
        assert_only_the_bay_fills(
            &site,
            &site.run(&format!("{CLOSED}{tide}{}", refusal.split("\n\n").last().unwrap())),
        );
    }
}

#[test]
fn a_line_gives_the_tide_to_a_shore_behind_an_island() {
    let bed = |along: f64, across: f64| match along {
        300.0.. => 0.0,
        100.0..150.0 if (50.0..150.0).contains(&across) => 0.0,
        _ => f64::NAN,
    };
    let site = Site::new(0.0, [500.0, 200.0], bed);
    let run = site.run(&format!(
        "{CLOSED}duration_s = 7200\n[[level]]\nlevel_m = [[0, 0], [3600, 1]]\n{}",
        site.line(300.0, [0.0, 200.0])
    ));
    assert_within(run.m3("stored"), 200.0 * 200.0, 0.01);
}

#[test]
fn a_sea_or_a_lake_against_a_free_edge_is_refused_and_then_stays() {
    let site = Site::new(0.0, [600.0, 200.0], |along, _| 0.008 * along - 2.0);
    let (lake, sea) = ("duration_s = 1800\ninitial_level_m = 0\n", "[[level]]\nedge = 'west'\nlevel_m = 0\n");
    site.write("depth.asc", |along, _| (2.0 - 0.008 * along).max(0.0));
    let rounded = "duration_s = 1800\ninitial_depth = 'depth.asc'\n";
    for text in [lake.to_owned(), rounded.to_owned(), format!("{lake}{sea}")] {
        site.refusal(&format!("edges = 'free'\n{text}"), "touches a free part of the outline");
        assert_within(site.mended(&text).m3("stored"), 50_000.0, 1e-4);
    }
    let text = format!("{CLOSED}{rounded}[[boundary]]\nedge = 'west'\nkind = 'free'\n");
    let refusal = site.refusal(&text, "still water stands against it");
    let parts = Vec::from_iter(refusal.split("\n\n"));
    assert!(site.run(&format!("{text}{}", parts[1])).m3("stored") < 1000.0);
    assert_within(site.run(&format!("{text}{}", parts[3])).m3("stored"), 50_000.0, 1e-3);
}

#[test]
fn a_stated_lake_at_a_free_boundary_keeps_its_level_and_sheds_its_rain() {
    let bed = |along: f64, across: f64| 3000.0 + 0.005 * along + 0.001 * across;
    for degrees in DEGREES {
        let site = Site::new(degrees, [600.0, 200.0], bed);
        let lake = format!(
            "{CLOSED}duration_s = 7200\ninitial_level_m = 3002\n[[boundary]]\n{}kind = 'free'\n",
            site.line(0.0, [0.0, 200.0])
        );
        assert_eq!(site.run(&lake).m3("outflow"), 0.0);
        for mm_h in [10, 100] {
            let run = site.run(&format!("rain_mm_h = [[0, {mm_h}], [1800, 0]]\n{lake}"));
            let level_m = site.level_m(&run, bed, |along, _| along < 200.0);
            assert!((level_m - 3002.0).abs() < 0.003, "{level_m} m");
            run.assert_balanced();
        }
        assert!(site.run(&format!("{lake}slope = 0.005")).m3("stored") < 1000.0);
    }
}

#[test]
fn a_river_that_starts_wet_at_a_slant_is_no_still_water() {
    for degrees in DEGREES.into_iter().chain([25.0]) {
        let channel = |across: f64| ((across - 150.0) / 50.0).powi(2).min(4.0);
        let site = Site::new(degrees, [800.0, 300.0], |along, across| channel(across) - 0.003 * along);
        site.write("depth.asc", |_, across| (1.0 - channel(across)).max(0.0));
        let outlet = format!("[[boundary]]\n{}kind = 'free'", site.line(800.0, [0.0, 300.0]));
        let run = site.run(&format!("{CLOSED}duration_s = 3600\ninitial_depth = 'depth.asc'\n{outlet}"));
        assert!(run.m3("stored") < 0.05 * run.m3("initial"));
    }
}

#[test]
fn the_lines_of_a_refusal_leave_out_no_face_at_a_corner() {
    for degrees in (0..90).step_by(2).chain([25, 45]).map(f64::from) {
        let site = Site::new(degrees, [800.0, 300.0], |along, _| 10.0 - 0.003 * along);
        site.write("depth.asc", |_, _| 1.0);
        site.mended("duration_s = 10\nrain_mm_h = 10\ninitial_depth = 'depth.asc'\n");
    }
}

#[test]
fn the_line_for_a_level_that_feeds_a_plain_is_its_upper_end_alone() {
    for degrees in [10.0, 25.0, 330.0] {
        let site = Site::new(degrees, [800.0, 300.0], |along, _| 10.0 - 0.003 * along);
        let outlet = format!("[[boundary]]\n{}kind = 'free'\nslope = 0.003\n", site.line(800.0, [0.0, 300.0]));
        let text = format!("{CLOSED}duration_s = 3600\n{outlet}[[level]]\nlevel_m = 10.8\n");
        let refusal = site.refusal(&format!("{text}edge = 'west'"), "of a terrain that is clipped");
        let [proposed, drawn] = [refusal.split("\n\n").last().unwrap(), &site.line(0.0, [0.0, 300.0])]
            .map(|line| site.run(&format!("{text}{line}")).m3("stored"));
        assert_within(proposed, drawn, 0.02);
    }
}

#[test]
fn still_water_at_a_rivers_free_outlet_waits_for_the_river() {
    for degrees in DEGREES {
        let (site, _) = river(degrees);
        let pool = format!(
            "{CLOSED}initial_level_m = 20.3\n[[inflow]]\n{}m3_s = [[3600, 0], [4500, {RIVER_M3_S}]]\n[[boundary]]\n{}kind = 'free'\n",
            site.line(25.0, [40.0, 160.0]),
            site.line(1200.0, [10.0, 190.0])
        );
        assert_eq!(site.run(&format!("duration_s = 3600\n{pool}")).m3("outflow"), 0.0);
        assert_at_normal_depth(&site, &site.run(&format!("duration_s = 10800\nrain_mm_h = 1\n{pool}")));
    }
}

#[test]
fn rain_does_not_drain_a_lake_that_a_source_may_never_reach() {
    // A ridge parts a lake in the west from a river or a sea in the east.
    let site = Site::new(0.0, [600.0, 200.0], |along, _| 1.0 - 0.01 * (along - 300.0).abs());
    let lake = format!(
        "{CLOSED}duration_s = 1800\ninitial_level_m = 0\ninitial_fills = 'all'\n[[boundary]]\nedge = 'west'\nkind = 'free'\n"
    );
    let river = "[[inflow]]\nx = 355\ny = 105\nm3_s = 5\n[[boundary]]\nedge = 'east'\nkind = 'free'\nslope = 0.01";
    for source in [river, "[[level]]\nedge = 'east'\nlevel_m = [[0, 0], [900, 0.5]]"] {
        let run = site.run(&format!("{lake}{source}"));
        assert_within(site.level_m(&run, |_, _| 0.0, |along, _| along < 200.0), 1.0, 1e-5);
        site.refusal(&format!("rain_mm_h = 30\n{lake}{source}"), "still water stands against it at x = 5.0");
    }
}

#[test]
fn free_edges_will_do_if_they_are_stated_and_no_source_touches_them() {
    let site = Site::new(0.0, [600.0, 200.0], |along, across| 0.02 * (across - 100.0).abs() - 0.005 * along);
    site.write("depth.asc", |along, across| f64::from(along > 100.0 && along < 200.0 && (across - 100.0).abs() < 50.0));
    for water in ["initial_depth = 'depth.asc'", "[[inflow]]\nx = 155\ny = 105\nm3_s = 10"] {
        let run = site.run(&format!("edges = 'free'\nduration_s = 3600\n{water}"));
        assert!(run.m3("stored") < 0.25 * run.m3("outflow"));
        assert_within(site.mended(&format!("duration_s = 3600\n{water}\n")).m3("outflow"), run.m3("outflow"), 0.01);
    }
}

#[test]
fn each_stretch_has_its_own_volumes_in_any_blocks_and_through_a_continued_run() {
    let site = Site::new(0.0, [400.0, 510.0], |along, across| {
        10.0 - 0.001 * along + 5.0 * f64::from((across - 255.0).abs() < 15.0)
    });
    let tables = format!(
        "[[boundary]]\nedge = 'east'\nto = 240\nkind = 'free'\nslope = 0.001\n[[level]]\n{}level_m = 10.6\n\
         [[inflow]]\n{}m3_s = 60\n[[inflow]]\n{}m3_s = [[0, 0], [2000, 0], [2000, 900]]\n",
        site.line(400.0, [270.0, 510.0]),
        site.line(5.0, [0.0, 240.0]),
        site.line(5.0, [270.0, 510.0])
    );
    let solve = |keys: &str, block: usize| site.run(&format!("{CLOSED}{keys}\n{tables}[solver]\nblock = {block}"));
    let run = solve("duration_s = 3600", 400);
    let [level, free] = &features(&run)[..] else { panic!("there are two stretches") };
    for (feature, entered_m3, is_north) in [(free, 60.0 * 3600.0, false), (level, 900.0 * 1600.0, true)] {
        let held_m3: f64 =
            site.cells(&run, "depth.tif", |_, across| (across > 255.0) == is_north).iter().map(|it| 100.0 * it.0).sum();
        assert_within(m3(feature, "outflow") - m3(feature, "inflow"), entered_m3 - held_m3, 1e-5);
    }
    assert_eq!(free["geometry"]["coordinates"], serde_json::json!([[[400.0, 240.0], [400.0, 0.0]]]));
    assert!(m3(level, "inflow") > 0.0 && level["properties"]["kind"] == "level");

    let first = solve("duration_s = 1500\nkeep_state = true", 16);
    let continued = solve(&format!("duration_s = 3600\ncontinue_from = {:?}", first.0.path()), 32);
    for other in [solve("duration_s = 3600", 16), continued] {
        assert_eq!(features(&other), features(&run));
    }
}

#[test]
fn every_law_has_the_same_bits_in_any_blocks_on_a_staircase() {
    let (site, flood) = river(30.0);
    let tables = format!(
        "[[boundary]]\n{}kind = 'free'\nslope = 0.0005\n[[boundary]]\n{}kind = 'rating'\nrating = [[19.4, 0], [23, 150]]\n\
         [[level]]\n{}level_m = 22.5\n[[boundary]]\n{}kind = 'free'\n",
        site.line(1200.0, [0.0, 100.0]),
        site.line(1200.0, [100.0, 190.0]),
        site.line(0.0, [220.0, 320.0]),
        site.line(1200.0, [220.0, 320.0])
    );
    let solve = |solver: &str| {
        site.run(&format!("{CLOSED}rain_mm_h = 60\n{}{tables}[solver]\n{solver}", flood.replace("7200", "1800")))
    };
    let whole = solve("block = 400");
    assert!(features(&whole).iter().all(|feature| m3(feature, "inflow") + m3(feature, "outflow") > 100.0));
    for run in ["block = 16", "block = 23\nsteps_per_task = 16"].map(solve) {
        assert!(MAPS.iter().chain(&["boundaries.geojson"]).all(|file| run.bytes(file) == whole.bytes(file)));
    }
}

#[test]
fn still_water_at_a_free_boundary_has_the_same_bits_in_any_blocks() {
    let (site, flood) = river(30.0);
    let outlet = format!("[[boundary]]\n{}kind = 'free'\n", site.line(1200.0, [10.0, 190.0]));
    for source in ["duration_s = 1800\n".to_owned(), flood.replace("7200", "1800")] {
        let text = format!("{CLOSED}initial_level_m = 21\nrain_mm_h = 60\n{source}{outlet}[solver]\n");
        let [whole, cut] = ["block = 400", "block = 16"].map(|solver| site.run(&format!("{text}{solver}")));
        assert!(whole.m3("outflow") > 100.0 && MAPS.iter().all(|file| cut.bytes(file) == whole.bytes(file)));
    }
}

/// A minute of rain on a slope 600 m long that has some nodata, or its refusal.
fn shower(degrees: f64, width_m: f64, is_out: &dyn Fn(f64, f64) -> bool) -> Result<Run, String> {
    let bed = |along, across| if is_out(along, across) { f64::NAN } else { -0.01 * along };
    let site = Site::new(degrees, [600.0, width_m], bed);
    site.attempt("duration_s = 60\nrain_mm_h = 10").map_err(|error| format!("{error:#}"))
}

#[test]
fn a_sliver_is_found_at_any_angle_in_a_narrow_corridor_and_if_it_stops_short() {
    for degrees in [0.0, 8.0, 30.0, 45.0, 112.0] {
        for (width_m, ends_m) in [(500.0, 470.0), (200.0, 170.0), (60.0, 60.0)] {
            for seam in [302.0..312.0, 302.0..322.0] {
                let is_out = |along: f64, across: f64| seam.contains(&along) && across < ends_m;
                let refusal = shower(degrees, width_m, &is_out).err().unwrap_or_default();
                assert!(refusal.contains("a sliver"), "{seam:?} of {width_m} m at {degrees}°");
            }
            shower(degrees, width_m, &|along, _| (302.0..332.0).contains(&along)).unwrap();
        }
    }
}

#[test]
fn a_ragged_outline_is_no_sliver_but_a_seam_round_a_tile_is() {
    for (seed, deepest_m) in (0..5).flat_map(|seed| [(seed, 30.0), (seed, 60.0)]) {
        let depth_m = |place: f64| deepest_m * noise(Cell { row: seed, col: place as usize });
        shower(0.0, 1500.0, &|along, across| along < depth_m(across) || across < depth_m(along)).unwrap();
    }
    let is_within = |along: f64, across: f64, m: f64| (along - 300.0).abs() < 100.0 + m && across < 300.0 + m;
    let is_out = |along, across| is_within(along, across, 10.0) && !is_within(along, across, 0.0);
    assert!(shower(0.0, 500.0, &is_out).unwrap_err().contains("a sliver"));
}

#[test]
fn a_sliver_that_cuts_through_the_terrain_is_refused_with_its_place() {
    let attempt = |degrees: f64, is_out: &dyn Fn(f64, f64) -> bool| shower(degrees, 500.0, is_out);
    for degrees in DEGREES {
        assert!(
            attempt(degrees, &|along, _| (300.0..314.0).contains(&along)).unwrap_err().contains("a sliver of nodata")
        );
        attempt(degrees, &|along, _| (300.0..340.0).contains(&along)).unwrap();
        attempt(degrees, &|along, across| (300.0..314.0).contains(&along) && across < 100.0).unwrap();
    }
    let refusal = attempt(0.0, &|along, _| along == 375.0).unwrap_err();
    assert!(refusal.contains("from x = 375.0, y = 495.0 to x = 375.0, y = 5.0"), "{refusal}");
    // One that stops short, and one whose cells touch only at their corners.
    attempt(0.0, &|along, across| across == 255.0 && along < 400.0).unwrap_err();
    attempt(0.0, &|along, across| along == across + 50.0).unwrap_err();
}
