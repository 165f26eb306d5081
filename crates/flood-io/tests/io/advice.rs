//! Every command that a refusal advises is run with GDAL, and its copy must hold the same ground.

use ledgerline_flood_io::{Initial, Scenario};

use crate::labels::with_unit;
use crate::systems::placed;
use crate::{Folder, assert_near, assert_refused, extent};

/// Follows the advice on the raster that `open` names, until it is accepted. There must be some.
#[track_caller]
pub fn follow(folder: &Folder, first: &str, open: impl Fn(&str) -> ledgerline_flood_io::Result<Scenario>) -> Scenario {
    let mut name = first.to_owned();
    for round in 0..3 {
        let message = match open(&name) {
            Ok(scenario) if round > 0 => return scenario,
            result => result.err().expect("there is no advice").to_string(),
        };
        let (_, command) = message.split_once("\n  ").unwrap_or_else(|| panic!("no command in: {message}"));
        name = format!("copy{round}.tif");
        folder.run(&format!("{command}; mv fixed.tif {name}"));
    }
    panic!("the advice never ends: {:?}", open(&name).err());
}

/// The mended terrain has this area, and is flat at this height.
#[track_caller]
pub fn assert_mends(folder: &Folder, name: &str, keys: &str, area_m2: f64, height_m: f64) {
    let [area, least, most] = extent(&follow(folder, name, |name| folder.scenario_on(name, keys)).terrain);
    assert_near(&[area], &[area_m2], 0.04, "the area");
    assert_near(&[least, most], &[height_m; 2], 1e-5, "the heights");
}

/// 0.04° by 0.04° at 40° north.
const DEGREES: &str = "-a_ullr -105.6 40.04 -105.56 40";
const DEGREES_M2: f64 = 3415.0 * 4441.0;
const ROTATED: &str = "<PAMDataset><GeoTransform>500000, 8, 6, 4000000, 6, -8</GeoTransform></PAMDataset>";

#[test]
fn a_reprojected_terrain_gains_no_land_and_keeps_its_heights() {
    let us_feet = 200.0 * 1200.0 / 3937.0;
    for (options, height_m) in [
        ("-a_srs EPSG:4326", 200.0),
        ("", 200.0),
        ("-a_srs EPSG:32613", 200.0),
        ("-a_srs EPSG:4326 -ot Byte", 200.0),
        ("-a_srs EPSG:4326 -ot UInt16 -a_nodata 0 -a_scale 0.1 -a_offset 5", 25.0),
        ("-a_srs EPSG:4269+6360", us_feet),
        ("-a_srs EPSG:4269+6360 -a_scale 0.5", 0.5 * us_feet),
        ("-a_srs EPSG:4269+6360 -of AAIGrid", us_feet),
        ("-a_srs EPSG:4326+3855", 200.0),
        ("-a_srs EPSG:4326+5715", -200.0),
        ("-a_srs EPSG:4326 -co PROFILE=BASELINE -a_scale 0.1", 20.0),
        ("-a_srs EPSG:4326 -ot Byte -b 1 -b 1 -colorinterp_2 alpha", 200.0),
    ] {
        println!("{options}");
        assert_mends(
            &Folder::new().with_flat("f.tif", 200.0, &format!("{DEGREES} {options}")),
            "f.tif",
            "",
            DEGREES_M2,
            height_m,
        );
    }
    let in_cm = with_unit(Folder::new(), "f.tif", 200.0, "cm", &format!("{DEGREES} -a_srs EPSG:4326"));
    assert_mends(&in_cm, "f.tif", "", DEGREES_M2, 2.0);
    let past_180 = Folder::new().with_flat("f.tif", 200.0, "-a_srs EPSG:4326 -a_ullr 254.4 40.04 254.44 40");
    assert_mends(&past_180, "f.tif", "", DEGREES_M2, 200.0);
    for system in ["EPSG:3395", "+proj=merc +datum=WGS84"] {
        let folder = Folder::new().with_flat("f.tif", 200.0, &placed(system, 1e6, 8_362_699.0));
        assert_mends(&folder, "f.tif", "", 0.2513 * 160_000.0, 200.0);
    }
}

#[test]
fn a_system_that_gdal_would_miss_reaches_the_copy() {
    let folder = Folder::new().with_flat("f.tif", 200.0, "-a_ullr 1000000 8363099 1000400 8362699");
    folder.run("gdalsrsinfo -o wkt_esri --single-line EPSG:3395 > f.prj");
    assert_mends(&folder, "f.tif", "", 0.2513 * 160_000.0, 200.0);

    let prj = "Projection POLYCONIC\nDatum NAD83\nUnits METERS\nZunits 100\nParameters\n-96 0 0\n0 0 0\n500000\n0\n";
    assert_mends(&Folder::new().with_flat("f.tif", 200.0, "").with("flat.prj", prj), "flat.asc", "", 160_000.0, 2.0);
}

#[test]
fn grids_that_are_not_north_up_squares_are_mended() {
    for options in ["", "-a_srs EPSG:32631 -ot Byte"] {
        let folder = Folder::new().with_flat("f.tif", 20.0, options).with("f.tif.aux.xml", ROTATED);
        assert_mends(&folder, "f.tif", "", 160_000.0, 20.0);
    }
    let oblong = Folder::new().with_flat("f.tif", 20.0, "-a_ullr 0 500 400 0 -a_srs EPSG:2263");
    assert_mends(&oblong, "f.tif", "vertical_unit = 'ft'", 200_000.0 * 0.0929, 6.096);
    let points = "-a_srs EPSG:32631 -gcp 0 0 500000 4000400 -gcp 40 0 500400 4000400 -gcp 0 40 500000 4000000";
    assert_mends(&Folder::new().with_flat("f.tif", 20.0, points), "f.tif", "", 160_000.0, 20.0);
}

#[test]
fn other_formats_bands_and_codings_are_copied() {
    for (options, height_m) in [
        ("-of HFA", 20.0),
        ("-of XYZ", 20.0),
        ("-of netCDF -a_srs EPSG:32631 -ot Int16 -a_scale 0.5", 10.0),
        ("-b 1 -b 1 -a_srs EPSG:26918+8228", 6.096),
        ("-ot Byte -co COMPRESS=JPEG", 20.0),
        ("-co COMPRESS=LZMA", 20.0),
        ("-co NBITS=16", 20.0),
    ] {
        println!("{options}");
        assert_mends(
            &Folder::new().with_flat("f.grid", 20.0, &format!("-of GTiff {options}")),
            "f.grid",
            "",
            160_000.0,
            height_m,
        );
    }
    let picture = Folder::new().with_flat("f.tif", 20.0, "-ot Byte -b 1 -b 1 -b 1");
    assert_refused(picture.scenario_on("f.tif", ""), "it is a picture");
}

#[test]
fn markers_are_merged_and_never_blended() {
    let holed = |markers: [&str; 2], options: &str| {
        let rows = [markers[0], "200", "200", markers[1]].map(|value| format!("{value} ").repeat(400)).concat();
        let folder =
            Folder::new().with("h.asc", format!("ncols 40\nnrows 40\nxllcorner 0\nyllcorner 0\ncellsize 10\n{rows}"));
        folder.run(&format!("gdal_translate {options} h.asc f.tif"));
        folder
    };
    assert_mends(&holed(["-999", "-999"], ""), "f.tif", "", 80_000.0, 200.0);
    assert_mends(&holed(["-999", "-8888"], ""), "f.tif", "", 80_000.0, 200.0);
    assert_mends(&holed(["-999.9", "0"], "-a_nodata 0"), "f.tif", "", 80_000.0, 200.0);
    assert_mends(&holed(["-32768", "0"], "-ot Int16 -a_nodata 0 -a_scale 0.01"), "f.tif", "", 80_000.0, 2.0);
    assert_mends(&holed(["-9999", "0"], "-a_nodata 0 -a_srs EPSG:26918+8228"), "f.tif", "", 80_000.0, 60.96);
    for markers in [["-9999", "-999999"], ["-999", "-999"], ["-8888", "-8888"]] {
        assert_mends(
            &holed(markers, &format!("-outsize 200 200 {DEGREES} -a_srs EPSG:4326")),
            "f.tif",
            "",
            0.5 * DEGREES_M2,
            200.0,
        );
    }
}

#[test]
fn a_raster_in_another_system_is_brought_to_the_terrains() {
    for system in ["EPSG:32631", "+proj=tmerc +lon_0=3 +x_0=500000 +datum=WGS84"] {
        let folder = Folder::new().with_flat("t.tif", 0.0, &format!("-a_srs '{system}'"));
        let folder = with_unit(folder, "d.tif", 2.0, "ft", "-ot Byte -a_srs EPSG:4326 -a_ullr 2 37 4 35");
        let scenario =
            follow(&folder, "d.tif", |name| folder.scenario_on("t.tif", &format!("initial_depth = '{name}'")));
        let Initial::Depth(depth) = scenario.initial else { panic!("no depths") };
        assert_eq!(extent(&depth), [160_000.0, 0.6096, 0.6096]);
    }
}
