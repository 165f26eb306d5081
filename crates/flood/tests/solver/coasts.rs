//! Wind, the air's pressure, and levels that vary along their shores.

use crate::same_bits::{assert_same_at_every_cut, metered};
use crate::site::Site;
use crate::*;

/// The stress of 20 m/s with a drag of 0.002, over the density of water.
const STRESS: f64 = 1.225e-3 * 0.002 * 400.0;

/// A name, a unit, and the value by the hour, x and y.
type Variable<'a> = (&'a str, &'a str, &'a dyn Fn(f64, f64, f64) -> f64);

/// Writes a Zarr store with frames an hour apart, whose pixels are 1 km wide and span some kilometres from -1.5.
fn air(site: &Site, (frames, km): (usize, usize), variables: &[Variable<'_>]) {
    let write = |name: &str, unit: &str, dimensions: &[&str], values: Vec<f64>| {
        let shape = Vec::from_iter(dimensions.iter().map(|&it| if it == "time" { frames } else { km }));
        let array = serde_json::json!({"zarr_format": 2, "shape": shape, "chunks": shape, "dtype": "<f8", "order": "C",
            "compressor": null, "filters": null, "fill_value": null});
        site.write(&format!("air.zarr/{name}/.zarray"), array.to_string());
        site.write(
            &format!("air.zarr/{name}/.zattrs"),
            serde_json::json!({"units": unit, "_ARRAY_DIMENSIONS": dimensions}).to_string(),
        );
        site.write(
            &format!("air.zarr/{name}/{}", vec!["0"; shape.len()].join(".")),
            Vec::from_iter(values.iter().flat_map(|it| it.to_le_bytes())),
        );
    };
    let (m, falling_m) = (|at: usize| 1000.0 * (at as f64 - 1.0), |at: usize| 1000.0 * (km as f64 - 2.0 - at as f64));
    site.write("air.zarr/.zgroup", r#"{"zarr_format": 2}"#);
    write("time", "hours since 2024-01-01 00:00:00", &["time"], (0..frames).map(|it| it as f64).collect());
    write("x", "m", &["x"], (0..km).map(m).collect());
    write("y", "m", &["y"], (0..km).map(falling_m).collect());
    for (name, unit, value) in variables {
        let values =
            (0..frames * km * km).map(|at| value((at / (km * km)) as f64, m(at % km), falling_m(at / km % km)));
        write(name, unit, &["time", "y", "x"], values.collect());
    }
}

const LAKE: &str = "start = 2024-01-01T00:00:00Z\nduration_s = 43200\nedges = 'closed'\ninitial_level_m = 0\n";

/// The slopes of a lake's last level, eastward and northward, between cells that are 2.4 km apart. It is 4 km wide.
fn slopes(run: &Run, bed: impl Fn(Cell) -> f64) -> [f64; 2] {
    let depths = run.map("depth.tif");
    let side = depths.len().isqrt();
    let level_m = |row, col| bed(Cell { row, col }) + depths[row * side + col];
    let (near, middle, far) = (side / 5, side / 2, 4 * side / 5);
    [level_m(middle, far) - level_m(middle, near), level_m(near, middle) - level_m(far, middle)].map(|m| m / 2400.0)
}

#[test]
fn wind_from_any_side_tilts_a_lake_until_its_slope_bears_the_stress() {
    let is_ashore = |cell: Cell| (cell.row as f64 - 19.5).hypot(cell.col as f64 - 19.5) > 18.0;
    let bed = |cell: Cell| if is_ashore(cell) { 20.0 } else { -4.0 };
    let (round, square) = (Site::new([40, 40], 100.0, bed), Site::new([80, 80], 50.0, |_| -4.0));
    let subgrid = "terrain = { file = 'bed.asc', cell_m = 100, subgrid = true }";
    for (site, terrain, from_deg) in [(&round, "", 270.0_f64), (&round, "", 30.0), (&square, subgrid, 135.0)] {
        let wind = format!("wind = {{ speed_m_s = [[0, 0], [14400, 20]], from_deg = {from_deg}, drag = 0.002 }}");
        let slopes =
            slopes(&site.solve(&format!("{LAKE}{terrain}\n{wind}")), |_| 0.0).map(|it| it * GRAVITY * 4.0 / STRESS);
        let (sin, cos) = from_deg.to_radians().sin_cos();
        assert!((slopes[0] + sin).hypot(slopes[1] + cos) < 0.03, "{slopes:?} from {from_deg}");
    }
}

#[test]
fn wind_turns_the_short_way_and_its_series_are_read_in_their_units() {
    let site = Site::new([40, 40], 100.0, |_| -4.0);
    site.write(
        "wind.csv",
        "Time (h),Wind speed (knots),Wind direction (deg)\n0,0,340\n4,38.877,345\n12,38.877,15\n20,38.877,20",
    );
    let run = site.solve(&format!("{LAKE}wind = {{ speed_m_s = 'wind.csv', from_deg = 'wind.csv' }}"));
    // Garratt's drag at 20 m/s is 0.00209.
    let [east, north] = slopes(&run, |_| 0.0).map(|it| -it * GRAVITY * 4.0 / (1.045 * STRESS));
    assert!(
        (east.atan2(north).to_degrees() - 15.0).abs() < 2.0 && (east.hypot(north) - 1.0).abs() < 0.03,
        "{east} {north}"
    );
    assert!(run.map("max_depth.tif")[20] < 4.001);
}

#[test]
fn water_rises_under_low_pressure_as_an_inverse_barometer_and_gridded_wind_tilts_it() {
    let bed = |cell: Cell| if (cell.row as f64 - 19.5).hypot(cell.col as f64 - 19.5) > 18.0 { 20.0 } else { -4.0 };
    let (site, ramp) = (Site::new([40, 40], 100.0, bed), |hours: f64| (hours / 6.0).min(1.0));
    let pressure = |hours, x: f64, y: f64| 1000.0 + ramp(hours) * (0.002 * x - 0.001 * y);
    let [east, north] = [12.0, -16.0].map(|m_s| move |hours, _, _| m_s * ramp(hours));
    air(&site, (13, 7), &[("msl", "hPa", &pressure), ("u10", "m s**-1", &east), ("v10", "m/s", &north)]);
    let pressed = site.solve(&format!("{LAKE}wind = {{ file = 'air.zarr', pressure = 'msl' }}"));
    let [east, north] = slopes(&pressed, |_| 0.0).map(|slope| slope * 1000.0 * GRAVITY / 100.0);
    assert!((east + 0.002).hypot(north - 0.001) < 5e-5, "{east} and {north} hPa/m");
    assert!(greatest(pressed.map("max_speed.tif")) < 0.003);
    let subgrid = "terrain = { file = 'bed.asc', cell_m = 200, subgrid = true }";
    let coarse = site.solve(&format!("{LAKE}{subgrid}\nwind = {{ file = 'air.zarr', pressure = 'msl' }}"));
    assert_within(slopes(&coarse, |_| 0.0)[0] * 1000.0 * GRAVITY / 100.0, -0.002, 0.1);
    let blown = site.solve(&format!("{LAKE}wind = {{ file = 'air.zarr', east = 'u10', north = 'v10', drag = 0.002 }}"));
    let [east, north] = slopes(&blown, |_| 0.0).map(|it| it * GRAVITY * 4.0 / STRESS);
    assert!((east - 0.6).hypot(north + 0.8) < 0.03, "{east} {north}");
}

#[test]
fn a_level_is_linear_between_its_points_and_holds_beyond_them() {
    let site = Site::new([40, 6], 100.0, |_| -5.0);
    let points = "{ x = -900, y = 1000, level_m = 0 }, { x = -900, y = 2000, level_m = [[0, 0], [600, 0.01]] }, \
                  { x = -900, y = 3500, level_m = [[0, 0], [600, 0.04]] }";
    let run = site.solve(&format!(
        "duration_s = 900\nedges = 'closed'\ninitial_level_m = 0\n[[level]]\nedge = 'west'\npoints = [{points}]"
    ));
    for (row, level_m) in [(39, 0.0), (24, 0.0055), (12, 0.025), (1, 0.04)] {
        assert!((run.map("depth.tif")[6 * row] - 5.0 - level_m).abs() < 1e-5, "in row {row}");
    }
    run.assert_balanced();
}

#[test]
fn a_windy_coast_has_the_same_bits_in_any_blocks_and_when_continued() {
    let site = Site::new([70, 90], 10.0, valley);
    let swirl = |hours: f64, x: f64, y: f64| 9.0 + 9.0 * hours + 0.01 * x - 1e-5 * x * y;
    air(
        &site,
        (2, 4),
        &[("u", "m/s", &swirl), ("v", "m/s", &|_, x, _| -0.02 * x), ("p", "Pa", &|h, x, y| 1e5 + 9.0 * swirl(h, y, x))],
    );
    let shore = "[[level]]\nedge = 'east'\nfrom = 250\nto = 450\npoints = [{ x = 900, y = 250, level_m = [[0, 1994], [900, 1996]] }, \
                 { x = 900, y = 450, level_m = [[0, 1994.1], [300, 1994.5], [900, 1996.1]] }]";
    for wind in [
        "speed_m_s = [[0, 5], [900, 30]], from_deg = [[0, 300], [900, 40]]",
        "file = 'air.zarr', east = 'u', north = 'v', pressure = 'p'",
    ] {
        let keys = format!(
            "start = 2024-01-01T00:00:00Z\nduration_s = 700\nedges = 'closed'\nrain_mm_h = 60\nwind = {{ {wind} }}\n{shore}"
        );
        let mut scenario = metered(site.scenario(&keys).unwrap());
        let windy = assert_same_at_every_cut(&scenario, &[], &[333.0]);
        scenario.wind = None;
        assert!(Run::of(&scenario).bytes("depth.tif") != windy.bytes("depth.tif"));
    }
}

#[test]
fn wind_and_points_that_cannot_be_meant_are_refused() {
    let site = Site::new([40, 40], 100.0, |_| -4.0);
    let holed = |hours: f64, _, _| if hours == 5.0 { f64::NAN } else { 1.0 };
    air(
        &site,
        (13, 7),
        &[("u", "m/s", &holed), ("v", "m/s", &|_, _, _| 1.0), ("p", "Pa", &|_, _, _| 1013.0), ("t", "K", &holed)],
    );
    let level = "[[level]]\nedge = 'west'\npoints = [{ x = 0, y = 0, level_m = 1 }";
    for (keys, words) in [
        ("wind = { speed_m_s = 9 }".to_owned(), "from_deg"),
        ("wind = { speed_m_s = 9, from_deg = 999 }".to_owned(), "from_deg"),
        ("wind = { speed_m_s = 9, from_deg = 0, drag = 2.5 }".to_owned(), "`drag` is 2.5"),
        ("wind = { file = 'air.zarr', east = 'u' }".to_owned(), "`east` and `north`"),
        ("wind = { file = 'air.zarr', east = 'u', north = 'v' }".to_owned(), "`u` is missing"),
        ("wind = { file = 'air.zarr', pressure = 'p' }".to_owned(), "`p` is 1013"),
        ("wind = { file = 'air.zarr', pressure = 't' }".to_owned(), "has the unit \"K\""),
        (format!("{level}]"), "two or more"),
        (format!("{level}, {{ x = 0, y = 900, level_m = 1 }}]\nlevel_m = 1"), "either `level_m` or `points`"),
    ] {
        site.assert_refused(&format!("{LAKE}{keys}"), words);
    }
    site.assert_refused(
        &(LAKE.replace("43200", "50000") + "wind = { file = 'air.zarr', pressure = 'p' }"),
        "the run needs 0 s to 50000 s",
    );
}

#[test]
fn the_winds_north_is_true_all_over_a_wide_terrain() {
    // Two lakes are 360 km west and east of the middle of a zone of UTM, at 56 degrees north.
    let is_lake = |cell: Cell, col: f64| (cell.row as f64 - 10.0).hypot(cell.col as f64 - col) < 8.0;
    let site =
        Site::new([21, 201], 4000.0, |cell| if is_lake(cell, 10.0) || is_lake(cell, 190.0) { -20.0 } else { 50.0 });
    let text = std::fs::read_to_string(site.0.path().join("bed.asc")).unwrap();
    site.write("bed.asc", text.replace("xllcorner 0\nyllcorner 0", "xllcorner 98000\nyllcorner 6158000"));
    site.write("bed.prj", "Projection UTM\nZone 31\nDatum WGS84\nUnits METERS\nSpheroid WGS84\n");
    let keys = "duration_s = 100000\nedges = 'closed'\ninitial_level_m = 0\n\
                wind = { speed_m_s = [[0, 0], [80000, 25], [100000, 25]], from_deg = 180 }";
    let scenario = metered(site.scenario(keys).unwrap());
    let run = |block| {
        let mut scenario = scenario.clone();
        scenario.solver.block = block;
        Run::of(&scenario).map("depth.tif")
    };
    let depths = run(Some(400));
    for (col, true_deg) in [(10, 4.8), (190, -4.8)] {
        let at = |down: isize, right: isize| depths[((10 + down) * 201 + col + right) as usize];
        let deg = (at(0, 5) - at(0, -5)).atan2(at(-5, 0) - at(5, 0)).to_degrees();
        assert!((deg - true_deg).abs() < 1.0, "{deg} degrees, and not {true_deg}");
    }
    assert!(depths == run(Some(24)));
}

#[test]
fn gridded_wind_with_another_past_gets_a_note_however_long_ago_that_was() {
    let site = Site::new([4, 20], 100.0, |_| -2.0);
    let run = |first: Option<&Run>, hours: usize, gale_h: f64| {
        let east = move |hour: f64, _, _| if hour == gale_h { 30.0 } else { 5.0 };
        air(&site, (9, 5), &[("u", "m/s", &east), ("v", "m/s", &|_, _, _| 0.0)]);
        let first = first.map_or(String::new(), |first| format!("continue_from = {:?}", first.0.path()));
        let keys = LAKE.replace("43200", &(3600 * hours).to_string());
        site.solve(&format!(
            "{keys}{first}\nkeep_state = true\nwind = {{ file = 'air.zarr', east = 'u', north = 'v' }}"
        ))
    };
    let second = run(Some(&run(None, 4, -1.0)), 5, 7.0);
    assert!(!second.notes().contains("one run"), "{}", second.notes());
    assert!(!run(Some(&second), 7, 6.0).notes().contains("one run"));
    assert!(run(Some(&second), 7, 1.0).notes().contains("the frames of `wind`"));
}
