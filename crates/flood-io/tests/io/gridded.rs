//! Rain in NetCDF and Zarr. The storm in the fixtures is described in their make.py.

use std::path::Path;

use ledgerline_flood_io::{Raster, Result, Scenario, Window};

use crate::{Folder, assert_near, assert_refused, fixture};

/// A folder with the fixtures, and `t.tif`: 40 by 40 cells of 50 m around the storm's middle.
fn site() -> Folder {
    let folder = Folder::new().with_flat("t.tif", 0.0, "-a_srs EPSG:32632 -a_ullr 499000 5401000 501000 5399000");
    folder.run(&format!("cp -r '{}'/* .", fixture("rain").display()));
    folder
}

/// A run of an hour from a time on the storm's day.
fn from(folder: &Folder, clock: &str, rain: &str) -> Result<Scenario> {
    folder.scenario_on("t.tif", &format!("start = 2024-05-01T{clock}\nrain_mm_h = {rain}"))
}

/// The millimetres that fall on a cell during a run.
fn mm(scenario: &Scenario, row: usize, col: usize) -> f64 {
    let ends_s = scenario.rain.iter().skip(1).map(|next| next.from_s).chain([f64::INFINITY]);
    let spell = |(spell, to_s): (&ledgerline_flood_io::Rain, f64)| {
        let length_s = (to_s.min(scenario.duration_s) - spell.from_s.max(0.0)).max(0.0);
        1000.0 * length_s * spell.m_s.read(Window::new(row, col, 1, 1)).unwrap()[0]
    };
    scenario.rain.iter().zip(ends_s).map(spell).sum()
}

fn quarters_mm(scenario: &Scenario) -> [f64; 4] {
    [(10, 10), (10, 30), (30, 10), (30, 30)].map(|(row, col)| mm(scenario, row, col))
}

const LAYOUTS: [&str; 9] = [
    "{ file = 'reanalysis.nc', totals = 'ending' }",
    "{ file = 'satellite.nc', variable = 'Grid/rain' }",
    "{ file = 'forecast.nc', variable = 'TOT_PREC', select = { member = 1 } }",
    "{ file = 'model.nc', totals = 'running' }",
    "'radar'",
    "{ files = 'radar/*.nc', variable = 'rain' }",
    "{ files = ['radar/b.nc', 'radar/c.nc', 'radar/a.nc'] }",
    "'blosc.zarr'",
    "{ file = 'shards.zarr', variable = 'pr' }",
];

#[test]
fn one_storm_is_the_same_in_every_layout() {
    let folder = site();
    for rain in LAYOUTS {
        let whole = from(&folder, "08:00:00+02:00", rain).expect(rain);
        assert_near(&quarters_mm(&whole), &[7.0, 14.0, 21.0, 35.0], 1e-3, rain);
        assert!(whole.rain_times.are_dated);
    }
}

#[test]
fn a_file_of_many_small_chunks_gives_the_same_rain() {
    let folder = site();
    let rates =
        |rain: &str| from(&folder, "06:00:00Z", rain).expect(rain).rain[1].m_s.read(Window::new(3, 5, 30, 33)).unwrap();
    assert_eq!(rates("'chunks.nc'"), rates("'blosc.zarr'"));
}

#[test]
fn frames_must_cover_the_run_unless_they_end_dry_or_the_scenario_says_so() {
    let folder = site();
    assert_refused(from(&folder, "06:10:00Z", "'blosc.zarr'"), "says nothing of the run from 3000 s to 3600 s");
    assert_refused(from(&folder, "05:50:00Z", "'blosc.zarr'"), r#"{ file = "blosc.zarr", max_gap_s = ? }"#);
    assert_refused(from(&folder, "07:00:00Z", "'blosc.zarr'"), "miss the run");
    assert_refused(from(&folder, "06:00:00", "'blosc.zarr'"), "End it with Z");
    assert_refused(folder.scenario_on("t.tif", "rain_mm_h = 'blosc.zarr'"), "it has dates");
    let meant = "{ file = 'blosc.zarr', max_gap_s = 600 }";
    assert_near(&[mm(&from(&folder, "06:10:00Z", meant).unwrap(), 0, 0)], &[6.0], 1e-6, "late");
    assert_near(&[mm(&from(&folder, "05:50:00Z", meant).unwrap(), 0, 0)], &[6.5], 1e-6, "early");

    let ends_dry = "{ file = 'faulty.nc', missing_mm_h = 0 }";
    assert_near(&[mm(&from(&folder, "06:10:00Z", ends_dry).unwrap(), 0, 0)], &[5.0], 1e-6, "dry");
    assert_refused(from(&folder, "06:45:00Z", ends_dry), "says nothing of the run");
    assert_refused(from(&folder, "06:00:00Z", "'hole.nc'"), "no frame from 2400 s to 6600 s");
    assert_refused(from(&folder, "06:00:00Z", "{ file = 'hole.nc', max_gap_s = 4200 }"), "period_s = ?");
    let [dry, held] = [600, 4200].map(|period_s| {
        mm(&from(&folder, "06:00:00Z", &format!("{{ file = 'hole.nc', period_s = {period_s} }}")).unwrap(), 0, 0)
    });
    assert!(0.0 < dry && dry < held, "{dry} {held}");
    let long_frame = from(&folder, "06:00:00Z", "'uneven.nc'").unwrap();
    assert_near(&[mm(&long_frame, 0, 0)], &[(7.0 + 5.0 * 8.0) / 6.0], 1e-6, "a long frame is no hole");
    // A missing total adds no rain, as in a table.
    let two = from(&folder, "06:00:00Z", "{ files = ['radar/c.nc', 'radar/b.nc'] }").unwrap();
    assert_near(&[mm(&two, 0, 0)], &[3.0], 1e-6, "two of three");
}

#[test]
fn what_is_in_doubt_is_refused_with_the_key_that_settles_it() {
    let folder = site().with("r.grib2", "GRIB....");
    folder.run("head -c 3000 satellite.nc > cut.nc; cp radar/a.nc twin.nc; cp -r shards.zarr torn.zarr; echo >> torn.zarr/pr/c/0/0/0");
    for (rain, words) in [
        ("'faulty.nc'", "`rain_mm_h` is missing at x = 499"),
        (
            "'faulty.nc'",
            r#"in frame 1 (from 0) of `pr`. To count such pixels as dry, write { file = "faulty.nc", missing_mm_h = 0 }"#,
        ),
        ("'reanalysis.nc'", r#"{ file = "reanalysis.nc", totals = "?" }"#),
        ("'forecast.nc'", "select = { member = 0 }"),
        ("{ file = 'forecast.nc', variable = 'pr' }", "Give one of these as `variable`: TOT_PREC"),
        ("{ file = 'blosc.zarr', unit = 'dBZ' }", "not one of rain"),
        ("{ file = 'blosc.zarr', unit = '100 m/s' }", "is 600000 mm/h at"),
        ("{ files = ['radar/*.nc', 'twin.nc'] }", "has the time of frame 0 of"),
        ("{ files = ['radar/*.nc', 'hole.nc'] }", "another grid than"),
        ("[[0, 'blosc.zarr']]", "a pair takes one frame"),
        ("'r.grib2'", "cdo -f nc4"),
        ("'cut.nc'", "cut short"),
        ("'torn.zarr'", "its checksum is wrong"),
    ] {
        assert_refused(from(&folder, "06:00:00Z", rain), words);
    }
    let folder = folder.with_flat("t.tif", 0.0, "-a_srs EPSG:32632 -a_ullr 499000 5401000 503000 5397000");
    assert_refused(from(&folder, "06:00:00Z", "'blosc.zarr'"), "must cover all of the terrain");
    let corner = r#"{ "type": "Polygon", "coordinates": [[[499000, 5401000], [501000, 5401000], [501000, 5399000], [499000, 5401000]]] }"#;
    let within = from(&folder.with("d.geojson", corner), "06:00:00Z", "'blosc.zarr'\ndomain = 'd.geojson'").unwrap();
    assert_near(&[mm(&within, 5, 15)], &[14.0], 1e-6, "only the domain needs rain");
    // The second counts its longitudes from Paris.
    for system in ["", "-a_srs EPSG:27572", "-a_srs EPSG:27572 -of AAIGrid"] {
        let folder = site().with_flat("t.tif", 0.0, &format!("{system} -a_ullr 600000 2400000 600400 2399600"));
        assert_refused(from(&folder, "06:00:00Z", "'blosc.zarr'"), "Give the terrain its system");
    }
}

#[test]
fn a_node_needs_only_the_files_that_are_listed_as_inputs() {
    let folder = site();
    for rain in LAYOUTS {
        let keys = format!("terrain = 't.tif'\nstart = 2024-05-01T06:25:00Z\nduration_s = 600\nrain_mm_h = {rain}");
        std::fs::write(folder.path("s.toml"), keys).unwrap();
        let here = Scenario::open(&folder.path("s.toml")).expect(rain);
        let names = Vec::from_iter(here.inputs().iter().map(|path| path.strip_prefix(folder.path("")).unwrap()));
        let copy = |node: Folder, name: &&Path| {
            node.with(name.to_str().unwrap(), std::fs::read(folder.path("").join(name)).unwrap())
        };
        let node = names.iter().fold(Folder::new(), copy);
        let there = Scenario::open(&node.path("s.toml")).expect(rain);
        assert_near(&quarters_mm(&there), &[2.0, 4.0, 6.0, 10.0], 1e-3, rain);
        assert!(
            !names
                .iter()
                .any(|name| ["blosc.zarr/pr/0.0.0", "shards.zarr/pr/c/1/0/0"].contains(&name.to_str().unwrap()))
        );
    }
}

/// Each pixel has its own number, and GDAL is the judge of which lies under each cell.
#[test]
fn each_cell_takes_the_pixel_that_gdal_puts_under_it() {
    let numbers = String::from_iter((0..10_000).map(|number| format!("{}.5 ", number / 10)));
    for (terrain, (x, y), rain) in [
        ("EPSG:32632", (300_000, 5_400_000), "EPSG:32632"),
        ("EPSG:32632", (300_000, 5_400_000), "EPSG:3035"),
        ("EPSG:27700", (535_000, 180_000), "EPSG:4326"),
        ("EPSG:32630", (500_000, 5_800_000), "EPSG:27700"),
        ("EPSG:2263", (1_000_000, 200_000), "EPSG:5070"),
    ] {
        let place = format!("-outsize 200 200 -a_srs {terrain} -a_ullr {x} {} {} {y}", y + 10_000, x + 10_000);
        let folder = Folder::new().with_flat("t.tif", 0.0, &place);
        let folder =
            folder.with("n.asc", format!("ncols 100\nnrows 100\nxllcorner 0\nyllcorner 0\ncellsize 1\n{numbers}"));
        let around = format!("{} {} {} {}", x - 4321, y + 14_321, x + 14_321, y - 4321);
        for format in ["netCDF", "netCDF -co FORMAT=NC4 -co COMPRESS=DEFLATE -co WRITE_BOTTOMUP=NO"] {
            folder.run(&format!(
                "gdal_translate -q -a_srs {terrain} -a_ullr {around} n.asc n.tif; rm -f r.nc
                 gdalwarp -q -overwrite -t_srs {rain} -ts 23 19 n.tif r.tif; gdal_translate -q -of {format} r.tif r.nc
                 cp t.tif right.tif; gdalwarp -q -et 0 r.tif right.tif"
            ));
            let scenario = folder
                .scenario_on("t.tif", "vertical_unit = 'm'\nrain_mm_h = [[0, { file = 'r.nc', unit = 'mm/h' }]]")
                .expect(rain);
            let (all, rates) = (Window::new(0, 0, 200, 200), &scenario.rain[0].m_s);
            let (got, right) =
                (rates.read(all).unwrap(), Raster::open(&folder.path("right.tif")).unwrap().read(all).unwrap());
            let wrong = got.iter().zip(right).filter(|(got, right)| (*got * 3.6e6 - right).abs() > 1e-3).count();
            // Programs differ by a few metres in their shifts of datum. Leaving one out would move a sixth of the cells.
            assert!(wrong < 400, "{wrong} cells of {terrain} under {rain}");
            let part = Window::new(37, 101, 50, 9);
            assert_eq!(
                rates.read(part).unwrap(),
                Vec::from_iter(all.spans(part, 200).flat_map(|span| got[span].to_vec()))
            );
        }
    }
}

/// Adds a variable to the Zarr store `f.zarr`.
fn with_array(folder: Folder, name: &str, dimensions: &[(&str, usize)], units: &str, values: &[f64]) -> Folder {
    let (names, shape): (Vec<_>, Vec<_>) = dimensions.iter().copied().unzip();
    let array = serde_json::json!({
        "zarr_format": 2, "shape": shape, "chunks": shape, "dtype": "<f8", "order": "C",
        "compressor": null, "filters": null, "fill_value": null,
    });
    let attributes = serde_json::json!({ "_ARRAY_DIMENSIONS": names, "units": units });
    let chunk = vec!["0"; shape.len().max(1)].join(".");
    folder
        .with("f.zarr/.zgroup", r#"{ "zarr_format": 2 }"#)
        .with(&format!("f.zarr/{name}/.zarray"), array.to_string())
        .with(&format!("f.zarr/{name}/.zattrs"), attributes.to_string())
        .with(&format!("f.zarr/{name}/{chunk}"), Vec::from_iter(values.iter().flat_map(|it| it.to_le_bytes())))
}

/// Each has frames at 5, 6 and 7 o'clock, and the run starts at 6.
#[test]
fn a_forecast_is_dated_by_its_time_of_issue_and_its_lead_times() {
    for (issue, issued, leads, keys) in [
        ("init_time", &[5.0][..], &[0.0, 1.0, 2.0][..], ""),
        ("time", &[4.0], &[1.0, 2.0, 3.0], ""),
        ("init_time", &[0.0, 5.0], &[0.0, 1.0, 2.0], ", select = { init_time = 1 }"),
        ("time", &[0.0, 5.0], &[0.0, 1.0, 2.0], ", select = { time = 1 }"),
        ("init_time", &[4.0, 5.0, 6.0], &[1.0], ""),
    ] {
        let (mut folder, mut dimensions) = (site(), Vec::new());
        for (name, units, values) in [
            (issue, "hours since 2024-05-01", issued),
            ("lead_time", "hours", leads),
            ("y", "m", &[5_399_500.0, 5_400_500.0]),
            ("x", "m", &[499_500.0, 500_500.0]),
        ] {
            let own = (values.len() > 1).then_some((name, values.len()));
            folder = with_array(folder, name, own.as_slice(), units, values);
            dimensions.extend(own);
        }
        let rates = &[1.0, 2.0, 3.0, 10.0, 50.0, 20.0].map(|rate| [rate; 4])[6 - issued.len() * leads.len()..];
        let folder = with_array(folder, "pr", &dimensions, "mm/h", rates.as_flattened());
        let scenario = from(&folder, "06:00:00Z", &format!("{{ file = 'f.zarr'{keys} }}")).unwrap();
        assert_near(&[mm(&scenario, 0, 0)], &[50.0], 1e-6, &format!("{issue} {issued:?}"));
        for name in [issue, "lead_time"] {
            assert!(scenario.inputs().iter().any(|path| path.ends_with(format!("{name}/0"))), "nodes need {name}");
        }
    }
}
