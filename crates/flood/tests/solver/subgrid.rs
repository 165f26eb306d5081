//! Sub-grid terrain, against known answers and against the same floods on the pixels.

use std::fs;

use ledgerline_flood::Level;

use crate::same_bits::{assert_same, assert_same_at_every_cut};
use crate::*;

type Point = [f64; 2];

/// Neither is a multiple of any cell. The last column of cells has one column of pixels.
const ROWS: usize = 123;
const COLS: usize = 129;
const SIDES: [usize; 3] = [2, 4, 8];
const ANGLES: [f64; 5] = [0.0, 17.0, 45.0, 122.0, 270.0];

/// Pixels of 2 m, with their contents turned about the middle.
struct Site {
    degrees: f64,
    folder: TempDir,
}

impl Site {
    fn new(degrees: f64, bed: impl Fn(Point) -> f64) -> Self {
        let site = Self { degrees, folder: tempfile::tempdir().unwrap() };
        site.raster("bed.asc", bed);
        site
    }

    fn raster(&self, name: &str, value: impl Fn(Point) -> f64) {
        let values: String = self.centres().map(|point| format!("{:?} ", value(point).max(-9999.0) as f32)).collect();
        let head = format!("ncols {COLS}\nnrows {ROWS}\nxllcorner 0\nyllcorner 0\ncellsize 2\nnodata_value -9999\n");
        fs::write(self.folder.path().join(name), head + &values).unwrap();
    }

    /// Each pixel's centre, before the turn.
    fn centres(&self) -> impl Iterator<Item = Point> + use<> {
        let (sin, cos) = self.degrees.to_radians().sin_cos();
        let centres = (0..ROWS * COLS).map(|at| [(2 * (at % COLS)) as f64 - 129.0, 121.0 - (2 * (at / COLS)) as f64]);
        centres.map(move |[x, y]| [x * cos + y * sin, y * cos - x * sin])
    }

    /// On the map.
    fn at(&self, [u, v]: Point) -> Point {
        let (sin, cos) = self.degrees.to_radians().sin_cos();
        [130.0 + u * cos - v * sin, 124.0 + u * sin + v * cos]
    }

    fn line(&self, table: &str, points: &[Point], keys: &str) -> String {
        format!("[[{table}]]\nline = {:?}\n{keys}\n", Vec::from_iter(points.iter().map(|&point| self.at(point))))
    }

    fn point(&self, table: &str, point: Point, keys: &str) -> String {
        let [x, y] = self.at(point);
        format!("[[{table}]]\nname = '{point:?}'\nx = {x:?}\ny = {y:?}\n{keys}\n")
    }

    fn polygon(&self, name: &str, [u, v]: Point, aside: f64) {
        let ring = [[-u, -v], [u, -v], [u, v], [-u, v], [-u, -v]].map(|[u, v]| self.at([u, v + aside]));
        fs::write(self.folder.path().join(name), format!(r#"{{"type": "Polygon", "coordinates": [{ring:?}]}}"#))
            .unwrap();
    }

    /// A checked scenario with closed edges, in cells of `side` pixels.
    fn open(&self, side: usize, keys: &str) -> Result<Scenario> {
        let terrain = format!("terrain = {{ files = 'bed.asc', cell_m = {}, subgrid = {} }}", 2 * side, side > 1);
        let path = self.folder.path().join("s.toml");
        fs::write(&path, format!("{terrain}\nedges = 'closed'\nsolver = {{ block = 24 }}\n{keys}"))?;
        let scenario = Scenario::open(&path)?;
        Ok(scenario.check().map(|()| scenario)?)
    }

    fn try_run(&self, side: usize, keys: &str) -> Result<Run> {
        Run::with_any_maps(Model::new(self.open(side, keys)?)?)
    }

    fn run(&self, side: usize, keys: &str) -> Run {
        self.try_run(side, keys).unwrap_or_else(|error| panic!("{}° in cells of {side}: {error:#}", self.degrees))
    }

    #[track_caller]
    fn assert_refused(&self, side: usize, keys: &str, words: &str) {
        let refusal = format!("{:#}", self.try_run(side, keys).unwrap_err());
        assert!(refusal.contains(words), "{refusal}");
    }

    /// A map's values in a part of the site.
    fn values(&self, run: &Run, file: &str, is_in: impl Fn(Point) -> bool) -> Vec<f64> {
        self.centres().zip(run.map(file)).filter(|(point, _)| is_in(*point)).map(|(_, value)| value).collect()
    }
}

/// The last row of a table, without its time.
fn last(run: &Run, file: &str) -> Vec<f64> {
    run.rows(file).pop().unwrap()[1..].to_vec()
}

fn bumps([u, v]: Point) -> f64 {
    noise(Cell { row: (u + 500.0) as usize, col: (v + 500.0) as usize })
}

/// A basin at 10 m, behind a bank that is as thin as it can be. The land beyond is lower or higher.
fn polder(land_m: f64) -> impl Fn(Point) -> f64 {
    move |[u, _]| match u {
        ..2.0 => 10.0,
        ..4.1 => 13.0,
        _ => land_m,
    }
}

#[test]
fn a_lake_among_rough_ground_and_nodata_stays_still_and_has_the_depths_of_its_pixels() {
    let bed = |point: Point| if bumps(point) > 0.98 { f64::NAN } else { 3000.0 + 0.01 * point[0] + bumps(point) };
    let site = Site::new(30.0, bed);
    let depths = Vec::from_iter(site.centres().map(|point| (3000.5 - f64::from(bed(point) as f32)).clamp(0.0, 9.0)));
    for side in SIDES {
        let run = site.run(side, "duration_s = 60\ninitial_level_m = 3000.5");
        assert_within(run.m3("stored"), 4.0 * depths.iter().filter(|it| !it.is_nan()).sum::<f64>(), 1e-6);
        assert_eq!((greatest(run.map("max_speed.tif")), run.m3("stored")), (0.0, run.m3("initial")));
        let wrong = run.map("depth.tif").into_iter().zip(&depths).filter(|(got, right)| {
            assert!(got.is_nan() == right.is_nan() && (got.is_nan() || *got < **right + 1e-4));
            (got - **right).abs() > 1e-4
        });
        // Those are pits on the shore, which no water could reach.
        assert!(wrong.count() < depths.len() / 12);
    }
}

#[test]
fn a_channel_of_six_pixels_has_mannings_depth_and_speed_up_to_its_outlet() {
    for (degrees, edge) in [(0.0, "east"), (90.0, "north"), (180.0, "west"), (270.0, "south")] {
        let site = Site::new(degrees, |[u, v]| 10.0 - 0.004 * u + if v.abs() < 6.0 { 0.0 } else { 4.0 });
        site.raster("n.asc", |[_, v]| if v.abs() < 6.0 { 0.04 } else { 0.2 });
        let keys =
            "duration_s = 900\nmaxima_from_s = 800\nmanning = 'n.asc'\nsnapshots_s = [900]\nsnapshots = ['velocity']\n"
                .to_owned()
                + &site.line("inflow", &[[-110.0, -15.0], [-110.0, 15.0]], "m3_s = [[0, 0], [200, 18.974]]")
                + &site.line("section", &[[20.0, -7.0], [20.0, 7.0]], "name = 'from bank to bank'")
                + &format!("[[boundary]]\nedge = '{edge}'\nkind = 'free'\nslope = 0.004");
        for side in SIDES {
            let run = site.run(side, &keys);
            run.assert_balanced();
            assert_within(last(&run, "sections.csv")[0].abs(), 18.974, 0.002);
            let reach = |file| site.values(&run, file, |[u, v]| u > -50.0 && v.abs() < 6.0);
            let peaks = |file| reach(file).into_iter().map(|value| value / 1.581 - 1.0);
            let speeds = reach("velocity_x_000900s.tif").into_iter().zip(reach("velocity_y_000900s.tif"));
            let errors = [
                rmse(reach("depth.tif").into_iter().map(|depth_m| depth_m - 1.0)),
                rmse(peaks("max_speed.tif")),
                rmse(peaks("max_hazard.tif")),
                rmse(speeds.map(|(east, north)| east.hypot(north) / 1.581 - 1.0)),
            ];
            assert!(greatest(errors) < 0.02, "{errors:?} at {degrees}° in cells of {side}");
            assert_eq!(greatest(site.values(&run, "max_depth.tif", |[_, v]| v.abs() > 6.0)), 0.0);
        }
    }
}

#[test]
fn a_rating_holds_its_level() {
    let site = Site::new(0.0, |[u, v]| 10.0 - 0.001 * u + (v / 15.0).powi(2).min(5.0));
    let keys = "duration_s = 2500\n".to_owned()
        + &site.point("inflow", [-110.0, 0.5], "m3_s = 20")
        + "[[boundary]]\nedge = 'east'\nkind = 'rating'\nrating = [[10, 0], [11, 8], [12, 32]]";
    for side in SIDES {
        let run = site.run(side, &keys);
        run.assert_balanced();
        let level_m = greatest(site.values(&run, "max_level.tif", |[u, _]| u > 126.0));
        // In cells of 8 pixels, the river is under three cells wide, and the last are one pixel long.
        assert!((level_m - 11.5).abs() < if side < 8 { 0.04 } else { 0.06 }, "{level_m} in cells of {side}");
    }
}

#[test]
fn no_source_or_first_water_beside_a_thin_bank_gets_behind_it() {
    for (degrees, land_m) in ANGLES.into_iter().flat_map(|degrees| [(degrees, 9.0), (degrees, 10.5)]) {
        let site = Site::new(degrees, polder(land_m));
        site.raster("depth.asc", |[u, _]| f64::from(u < 2.0));
        let mut keys = "duration_s = 120\ninitial_depth = 'depth.asc'\n".to_owned();
        for v in [-41.0, -19.5, 7.5, 33.0] {
            keys += &site.point("inflow", [0.5, v], "m3_s = 1");
            keys += &site.line("inflow", &[[-9.0, v], [2.5, v]], "m3_s = 1");
            keys += &(site.point("gauge", [0.5, v], "") + &site.point("gauge", [5.6, v], ""));
        }
        for side in SIDES {
            let (run, case) = (site.run(side, &keys), format!("{degrees}°, {land_m} m, cells of {side}"));
            assert_eq!(greatest(site.values(&run, "max_depth.tif", |[u, _]| u > 2.0)), 0.0, "{case}");
            let basin = site.values(&run, "depth.tif", |[u, v]| u < 2.0 && v.abs() < 100.0);
            assert!(basin.iter().all(|depth_m| (depth_m - 1.03).abs() < 0.05), "{case}");
            let readings = last(&run, "gauges.csv");
            assert!(readings.chunks(2).all(|pair| pair[0] > 1.0 && pair[1] == 0.0), "{readings:?} at {case}");
        }
    }
}

#[test]
fn a_level_fills_and_drains_the_pixels_volume_and_stays_on_its_side_of_a_bank() {
    let tide = "level_m = [[0, 10], [300, 11.5], [900, 11.5], [1200, 11]]";
    let beach = |point: Point| 10.5 + 0.005 * point[0] + 0.2 * bumps(point);
    let (open, walled) = (Site::new(0.0, beach), Site::new(0.0, polder(9.0)));
    let full_m3: f64 = open.centres().map(|point| 4.0 * (11.0 - beach(point)).max(0.0)).sum();
    let sea_wall = Site::new(0.0, |[u, _]| if u < -128.0 { 13.0 } else { 9.0 });
    for side in SIDES {
        let keys = |stretch| format!("duration_s = 3000\n[[level]]\n{stretch}\n{tide}");
        let run = open.run(side, &keys("edge = 'west'"));
        run.assert_balanced();
        assert_within(run.m3("stored"), full_m3, 0.03);
        let run = walled.run(side, &keys("edge = 'north'\nfrom = 0\nto = 133.9"));
        assert!(run.m3("stored") > 1e4 && greatest(walled.values(&run, "max_depth.tif", |[u, _]| u > 2.0)) == 0.0);
        assert_eq!(sea_wall.run(side, &keys("edge = 'west'")).m3("inflow"), 0.0);
    }
}

#[test]
fn a_weir_that_closes_a_gap_in_a_thin_bank_is_tight() {
    for (degrees, land_m) in (0..12).flat_map(|turn| [9.0, 10.5].map(|land_m| (f64::from(turn) * 31.0, land_m))) {
        let site = Site::new(degrees, |[u, v]| if v.abs() < 30.0 && u < 4.1 { 10.0 } else { polder(land_m)([u, v]) });
        let keys = "duration_s = 300\n".to_owned()
            + &site.point("inflow", [-60.0, 0.5], "m3_s = 150")
            + &site.line("weir", &[[3.0, -32.0], [3.0, 32.0]], "crest_m = 13");
        for side in SIDES {
            let behind_m = greatest(site.values(&site.run(side, &keys), "max_depth.tif", |[u, _]| u > 40.0));
            assert_eq!(behind_m, 0.0, "{degrees}°, {land_m} m, cells of {side}");
        }
    }
}

#[test]
fn a_breach_cuts_the_pixels_of_a_bank_and_passes_what_it_does_on_them() {
    for degrees in ANGLES {
        let site = Site::new(degrees, |[u, _]| (13.0 - 0.6 * (u - 3.0).abs()).max(if u < 3.0 { 10.0 } else { 7.0 }));
        site.raster("depth.asc", |[u, _]| if u < 3.0 { (0.6 * (3.0 - u) - 1.0).clamp(0.0, 2.0) } else { 0.0 });
        let [x, y] = site.at([3.0, 0.0]);
        let breach = format!("{{ x = {x}, y = {y}, width_m = 40, crest_m = 10.5, time_s = 20, duration_s = 30 }}");
        let keys = "duration_s = 150\ninitial_depth = 'depth.asc'\nsnapshots_s = [20]\n".to_owned()
            + &site.line("weir", &[[3.0, -90.0], [3.0, 90.0]], &format!("crest_m = 13\nbreach = {breach}"));
        let passed_m3 = |run: &Run, file| 4.0 * site.values(run, file, |[u, _]| u > 3.0).into_iter().sum::<f64>();
        let right_m3 = passed_m3(&site.run(1, &keys), "depth.tif");
        for side in SIDES {
            let run = site.run(side, &keys);
            assert_within(run.m3("stored"), run.m3("initial"), 1e-6);
            assert_within(4.0 * run.map("depth.tif").into_iter().sum::<f64>(), run.m3("initial"), 0.03);
            assert_eq!(passed_m3(&run, "depth_000020s.tif"), 0.0);
            assert_within(passed_m3(&run, "depth.tif"), right_m3, 0.15);
        }
    }
}

/// A road across a valley, which is fed with 6 m³/s and open below. `gap_m` is half the width of its cutting.
fn crossing(degrees: f64, gap_m: f64) -> (Site, String) {
    let site = Site::new(degrees, |[u, v]| {
        let road_m = if u.abs() < 4.0 && v.abs() >= gap_m { 14.0 } else { 0.0 };
        (10.0 - 0.004 * u + (v / 10.0).powi(2)).clamp(road_m, 15.0)
    });
    let keys = "duration_s = 2500\nmanning = 0.03\n[[boundary]]\nedge = 'east'\nkind = 'free'\nslope = 0.004\n"
        .to_owned()
        + &site.point("inflow", [-100.0, 0.5], "m3_s = 6")
        + &site.point("gauge", [-40.0, 0.5], "");
    (site, keys)
}

#[test]
fn culverts_weirs_and_bridges_hold_back_what_they_do_on_the_pixels() {
    for degrees in [0.0, 20.0] {
        for (gap_m, table, line, own) in [
            (0.0, "culvert", [[-14.0, 0.5], [14.0, 0.5]], "width_m = 3\nheight_m = 1\ninvert_m = [10, 9.9]"),
            (99.0, "weir", [[0.5, -20.0], [0.5, 20.0]], "crest_m = 11"),
            (99.0, "bridge", [[0.5, -20.0], [0.5, 20.0]], "name = 'b'\nsoffit_m = 10.35\ndeck_m = 13"),
        ] {
            let (site, keys) = crossing(degrees, gap_m);
            let keys = keys + &site.line(table, &line, own);
            let levels_m = [1, 2, 4].map(|side| {
                let run = site.run(side, &keys);
                run.assert_balanced();
                last(&run, "levels.csv")[0]
            });
            let is_near = |level_m: &f64| *level_m > 10.8 && (level_m - levels_m[0]).abs() < 0.12;
            assert!(levels_m.iter().all(is_near), "{levels_m:?} at a {table} at {degrees}°");
        }
    }
}

#[test]
fn a_pump_empties_a_sump_that_is_smaller_than_its_cell_down_to_its_level() {
    let site = Site::new(0.0, |[u, v]| if (u - 1.0).abs().max((v - 1.0).abs()) < 1.0 { 6.0 } else { 10.0 });
    for side in SIDES {
        let keys = site.point("pump", [1.0, 1.0], "m3_s = 0.2\non_m = 8.5\noff_m = 7");
        let run = site.run(side, &format!("duration_s = 100\ninitial_level_m = 9\n{keys}"));
        assert_within(run.m3("outflow"), 8.0, 1e-5);
        assert_within(greatest(run.map("depth.tif")), 1.0, 1e-5);
    }
}

/// A surge down a rough, clipped valley, with one of everything.
fn everything() -> (Site, String) {
    let site = Site::new(12.0, |point @ [u, v]| match bumps(point) {
        0.995.. => f64::NAN,
        bump => 500.0 - 0.02 * u + 0.03 * v.abs() + 0.5 * bump + if (u - 30.0).abs() < 3.0 { 2.5 } else { 0.0 },
    });
    site.raster("n.asc", |point| 0.02 + 0.03 * bumps(point));
    site.raster("depth.asc", |[u, v]| if u < -70.0 { (3.0 - 0.03 * v.abs()).max(0.0) } else { 0.0 });
    site.polygon("domain.geojson", [200.0, 105.0], 0.0);
    site.polygon("house.geojson", [5.0, 9.0], 55.0);
    let [x, y] = site.at([30.0, 0.0]);
    let breach = format!("{{ x = {x}, y = {y}, width_m = 30, crest_m = 500.5, time_s = 30, duration_s = 25 }}");
    let keys = "duration_s = 90\noutput_every_s = 2\nmanning = 'n.asc'\ninitial_depth = 'depth.asc'\n\
                domain = 'domain.geojson'\nbuildings = { file = 'house.geojson', height_m = 9 }\n\
                maps = ['depth', 'max_depth', 'max_level', 'max_speed', 'max_hazard', 'arrival_s', 'duration_s', 'time_of_peak_s']\n\
                snapshots_s = [80]\nsnapshots = ['level', 'velocity']\n\
                [[boundary]]\nedge = 'east'\nkind = 'free'\nslope = 0.02\n\
                [[level]]\nedge = 'west'\nfrom = 70\nto = 120\nlevel_m = [[0, 505.5], [90, 504]]\n"
        .to_owned()
        + &site.line("inflow", &[[-50.0, -30.0], [-50.0, 30.0]], "m3_s = [[0, 0], [20, 10], [20, 900], [70, 0]]")
        + &site.line("weir", &[[30.0, -80.0], [30.0, 80.0]], &format!("crest_m = 505\nbreach = {breach}"))
        + &site.line("bridge", &[[80.0, -40.0], [80.0, 40.0]], "name = 'b'\nsoffit_m = 499.5\ndeck_m = 500")
        + &site.line("pump", &[[-30.0, 10.0], [70.0, 60.0]], "m3_s = 2")
        + &site.line("section", &[[60.0, -100.0], [50.0, 100.0]], "name = 's'")
        + &site.point("gauge", [50.0, 3.0], "");
    (site, keys)
}

#[test]
fn every_result_has_the_same_bits_in_any_blocks_pieces_and_vectors_and_in_a_continued_run() {
    let (site, keys) = everything();
    let culvert = site.line("culvert", &[[10.0, -30.0], [55.0, -30.0]], "diameter_m = 2");
    let files =
        ["duration_s.tif", "time_of_peak_s.tif", "level_000080s.tif", "velocity_x_000080s.tif", "structures.csv"];
    // A block near a culvert is not cut into pieces.
    for (side, more) in [(2, ""), (4, &*culvert), (8, "")] {
        let scenario = site.open(side, &(keys.clone() + more)).unwrap();
        let whole = assert_same_at_every_cut(&scenario, &files, &[25.0, 42.0, 66.0]);
        assert!(whole.m3("outflow") > 1000.0);
        #[cfg(not(target_arch = "x86_64"))]
        let narrower = Level::baseline();
        #[cfg(target_arch = "x86_64")]
        let narrower = Level::new().as_avx2().map_or(Level::baseline(), Level::Avx2);
        assert_same(
            &whole,
            &Run::try_model(Model::new(scenario).unwrap().with_level(narrower)).unwrap(),
            &files,
            "AVX2",
        );
        assert_eq!(
            greatest(site.values(&whole, "max_depth.tif", |[u, v]| u.abs() < 5.0 && (v - 55.0).abs() < 9.0)),
            0.0
        );
        assert!(site.values(&whole, "max_depth.tif", |[_, v]| v.abs() > 105.0).iter().all(|it| it.is_nan()));
        let flooded = whole.map("max_depth.tif").into_iter().map(|depth_m| depth_m as f32 >= 0.05);
        assert!(flooded.eq(whole.map("arrival_s.tif").into_iter().map(f64::is_finite)));
    }
}

#[test]
fn members_have_their_own_maps_and_an_envelope_on_the_pixels() {
    let (site, keys) = everything();
    let run = site.run(4, &format!("{keys}[[member]]\nname = 'a'\n[[member]]\nname = 'b'\nmanning = 0.1"));
    assert!(run.bytes("a/max_depth.tif") == site.run(4, &keys).bytes("max_depth.tif"));
    let both = run.map("a/max_depth.tif").into_iter().zip(run.map("b/max_depth.tif")).map(|(a, b)| a.max(b).max(-1.0));
    assert!(both.eq(run.map("max_depth.tif").into_iter().map(|depth_m| depth_m.max(-1.0))));
}

#[test]
fn what_would_be_wrong_is_refused_by_name() {
    let site = Site::new(0.0, polder(9.0));
    site.assert_refused(3, "duration_s = 9", "Give a `cell_m` of 4, 8 or 16");
    site.assert_refused(4, "duration_s = 9\nrain_mm_h = 5", "`rain_mm_h` doesn't work with the terrain's `subgrid`");
    site.assert_refused(4, "duration_s = 9\ninfiltration_mm_h = 5", "`infiltration_mm_h` doesn't work");
    site.assert_refused(4, "duration_s = 9\nmanning = { files = 'bed.asc', subgrid = true }", "only the terrain");
    Site::new(0.0, |[u, _]| if u == 1.0 { f64::NAN } else { 5.0 }).assert_refused(4, "duration_s = 9", "a sliver");

    let first = site.run(4, "duration_s = 9\ninitial_level_m = 11\nkeep_state = true");
    let keys = format!("duration_s = 20\ncontinue_from = {:?}", first.0.path());
    let mut averaged = site.open(4, &keys).unwrap();
    averaged.subgrid = None;
    assert!(Model::new(averaged).err().unwrap().to_string().contains("only one of the two runs has `subgrid`"));
    // No cell's lowest pixel changes.
    site.raster("bed.asc", |point| polder(9.0)(point).min(12.0));
    site.assert_refused(4, &keys, "the ground can't change");
}

#[test]
fn walls_and_smooth_banks_have_the_same_bits_in_any_blocks_and_heed_no_later_breach() {
    let bank = |v: f64| (0.4 * (-v - 20.0)).clamp(0.0, 5.0);
    let site = Site::new(17.0, |[_, v]| 50.0 + if (24.0..48.0).contains(&v) { 4.0 } else { bank(v) });
    let [x, y] = site.at([10.0, 36.0]);
    let keys = |time_s: u32| {
        let breach = format!("{{ x = {x}, y = {y}, width_m = 32, crest_m = 50, time_s = {time_s}, duration_s = 20 }}");
        "duration_s = 90\nmanning = 0.012\ninitial_level_m = 51\n".to_owned()
            + &site.line("inflow", &[[-90.0, -16.0], [-90.0, 16.0]], "m3_s = [[0, 0], [20, 200]]")
            + &site.line("weir", &[[-60.0, 36.0], [60.0, 36.0]], &format!("crest_m = 54.5\nbreach = {breach}"))
            + &site.line("section", &[[60.0, -100.0], [50.0, 100.0]], "name = 's'")
            + &site.point("gauge", [50.0, 3.0], "")
    };
    for side in [1, 4] {
        let mut scenario = site.open(side, &keys(50)).unwrap();
        let in_blocks = Run::of(&scenario);
        scenario.solver.block = Some(400);
        let without_vectors = Run::try_model(Model::new(scenario).unwrap().with_level(Level::fallback())).unwrap();
        assert_same(&in_blocks, &without_vectors, &[], "one block and no vectors");
        let later = keys(500);
        let never = Vec::from_iter(later.lines().filter(|line| !line.starts_with("breach"))).join("\n");
        assert_same(&site.run(side, &later), &site.run(side, &never), &[], "a later breach");
    }
}

#[test]
fn a_bend_and_an_outlet_through_nodata_have_the_same_bits_however_the_flood_is_cut() {
    for (side, degrees) in [(2, 25.0), (4, 139.0), (8, 302.0)] {
        let site = Site::new(degrees, |[u, v]| match v - u * u / 700.0 {
            _ if u > 80.0 => f64::NAN,
            ..-35.0 => 54.0,
            aside => 50.0 - 0.004 * u + (0.3 * (aside - 15.0)).clamp(0.0, 4.0),
        });
        let keys = "duration_s = 90\nmanning = 0.012\n".to_owned()
            + &site.line("inflow", &[[-60.0, -16.0], [-60.0, 16.0]], "m3_s = [[0, 0], [20, 300]]")
            + &site.line("boundary", &[[80.0, -50.0], [80.0, 60.0]], "kind = 'free'\nslope = 0.004")
            + &site.line("section", &[[40.0, -60.0], [30.0, 60.0]], "name = 's'")
            + &site.point("gauge", [50.0, 3.0], "");
        assert!(assert_same_at_every_cut(&site.open(side, &keys).unwrap(), &[], &[50.0]).m3("outflow") > 1000.0);
    }
}

/// A notch changes the line that is fitted to its wall, at gaps that are several cells away.
#[test]
fn gaps_in_thin_walls_have_the_same_bits_however_the_flood_is_cut() {
    let site = crate::site::Site::new([200, 80], 1.0, |cell| {
        let beyond = cell.col as f64 - 20.2 - 0.21 * cell.row as f64;
        if (0.0..1.0).contains(&beyond) && cell.row % 23 > 2 { 3.0 } else { 0.05 * noise(cell) }
    });
    let breach = |north: f64| {
        let east = |north: f64| 21.1 + 0.21 * (200.0 - north);
        let line = [north - 4.0, north + 4.0].map(|north| [east(north), north]);
        format!("[[weir]]\nline = {line:?}\ncrest_m = 3\nbreach = {{ time_s = 10, crest_m = 0.1 }}\n")
    };
    let keys = format!(
        "terrain = {{ files = 'bed.asc', cell_m = 2, subgrid = true }}\nduration_s = 40\nedges = 'closed'\n\
         level = [{{ edge = 'west', level_m = [[0, 0], [10, 1.5], [40, 1.5]] }}]\ngauge = [{{ name = 'land', x = 70, y = 99 }}]\n\
         section = [{{ name = 'land', line = [[72, 0], [72, 200]] }}]\n{}",
        String::from_iter([164.0, 146.0, 100.0, 54.0].map(breach))
    );
    crate::same_bits::assert_same_at_every_cut(&site.scenario(&keys).unwrap(), &[], &[25.0]);
}
