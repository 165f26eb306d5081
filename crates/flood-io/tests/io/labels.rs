//! What a raster's numbers mean: units, scales, directions, markers and classes, in the file or beside it.

use ledgerline_flood_io::{Grid, Initial, Raster, Window};

use crate::{Folder, TERRAIN, assert_near, assert_refused, extent, fixture, known};

const US_FOOT: f64 = 1200.0 / 3937.0;

fn band(items: &str) -> String {
    format!("<PAMDataset><PAMRasterBand band=\"1\">{items}</PAMRasterBand></PAMDataset>")
}

/// A GeoTIFF whose band has a unit inside the file.
pub fn with_unit(folder: Folder, name: &str, value: f64, unit: &str, options: &str) -> Folder {
    let folder = folder.with("flat.asc.aux.xml", band(&format!("<UnitType>{unit}</UnitType>")));
    let folder = folder.with_flat(name, value, options);
    folder.run("rm flat.asc.aux.xml");
    folder
}

#[test]
fn heights_follow_the_unit_scale_and_direction_that_the_file_states() {
    for (options, height_m) in [
        ("-ot Int16 -a_scale 0.01", 1.5),
        ("-ot Int16 -a_scale 0.01 -a_offset 10 -a_srs EPSG:25831+5709", 11.5),
        ("-a_srs EPSG:26918+6360", 150.0 * US_FOOT),
        ("-a_srs EPSG:26918+8228 -a_scale 0.1 -co GEOTIFF_VERSION=1.0", 15.0 * 0.3048),
        ("-a_srs EPSG:26918+6360 -co GEOTIFF_KEYS_FLAVOR=ESRI_PE", 150.0 * US_FOOT),
        ("-a_srs EPSG:26918+6360 -co PROFILE=BASELINE", 150.0 * US_FOOT),
        ("-a_srs EPSG:26918+6360 -of AAIGrid", 150.0 * US_FOOT),
        ("-a_srs EPSG:32631+5715", -150.0),
        ("-a_srs EPSG:32631+5715 -of AAIGrid", -150.0),
        ("-a_srs EPSG:26918+6358 -co PROFILE=BASELINE", -150.0 * US_FOOT),
        ("-a_scale 0.1 -a_offset 5 -co PROFILE=GeoTIFF", 20.0),
        ("-a_scale 0.1 -of AAIGrid", 15.0),
        ("-mo z#positive=down", -150.0),
        ("-mo UNITS=feet", 150.0 * 0.3048),
    ] {
        let terrain = Folder::new().with_flat("f.tif", 150.0, options).scenario_on("f.tif", "").expect(options).terrain;
        assert_near(&extent(&terrain), &[160_000.0, height_m, height_m], 1e-9, options);
    }
    for (unit, size) in [
        ("cm", 0.01),
        ("Millimetres", 0.001),
        ("dm", 0.1),
        ("ft", 0.3048),
        ("US survey foot", US_FOOT),
        ("m NAP", 1.0),
        ("unknown", 1.0),
    ] {
        let terrain = with_unit(Folder::new(), "f.tif", 150.0, unit, "").scenario_on("f.tif", "").expect(unit).terrain;
        assert_near(&extent(&terrain)[1..2], &[150.0 * size], 1e-9, unit);
    }
}

#[test]
fn a_unit_of_height_that_is_in_doubt_must_be_given() {
    let height = |folder: &Folder, keys| folder.scenario_on("f.tif", keys).map(|it| extent(&it.terrain)[1]);
    let unknown = with_unit(Folder::new(), "f.tif", 100.0, "vara", "");
    assert_refused(height(&unknown, ""), "`vara`, is not known");
    assert_eq!(height(&unknown, "vertical_unit = '0.5 m'").unwrap(), 50.0);

    let both = with_unit(Folder::new(), "f.tif", 100.0, "m", "-a_srs EPSG:26918+6360");
    assert_refused(height(&both, ""), "both of 1.0000 m and of 0.3048 m");
    assert_eq!(height(&both, "vertical_unit = 'm'").unwrap(), 100.0);

    let folder = with_unit(Folder::new(), "f.tif", 100.0, "cm", "");
    assert_refused(height(&folder, "vertical_unit = 'm'"), r#"terrain = { file = "f.tif", unit = "?" }"#);
    let folder = folder.with("own.toml", "terrain = { file = 'f.tif', unit = 'm' }\nduration_s = 1");
    assert_eq!(extent(&ledgerline_flood_io::Scenario::open(&folder.path("own.toml")).unwrap().terrain)[1], 100.0);

    assert_refused(height(&Folder::new().with_flat("f.tif", 15_000.0, ""), ""), "give their `vertical_unit`");
}

#[test]
fn depths_and_rain_follow_their_labels() {
    let on_flat = || Folder::new().with_flat("t.tif", 0.0, "-a_srs EPSG:26918");
    let depth = |folder: Folder, value: &str| {
        let Initial::Depth(depth) = folder.scenario_on("t.tif", &format!("initial_depth = {value}"))?.initial else {
            panic!()
        };
        Ok(extent(&depth)[1])
    };
    assert_eq!(depth(with_unit(on_flat(), "d.tif", 1.0, "ft", ""), "'d.tif'").unwrap(), 0.3048);
    assert_eq!(depth(on_flat().with_flat("d.tif", 1.0, "-a_srs EPSG:26918+8228"), "'d.tif'").unwrap(), 0.3048);
    assert_eq!(depth(on_flat().with_flat("d.tif", 1.0, ""), "{ file = 'd.tif', unit = 'cm' }").unwrap(), 0.01);
    assert_refused(depth(with_unit(on_flat(), "d.tif", 1.0, "m/s", ""), "'d.tif'"), "needs one unit of depth");
    assert_refused(depth(on_flat().with_flat("d.tif", 9999.0, ""), "'d.tif'"), "Declare a marker");

    let mm_h = |folder: Folder, value: &str| {
        let scenario = folder.scenario_on("t.tif", &format!("rain_mm_h = [[0, {value}]]"))?;
        Ok(scenario.rain[0].m_s.read(Window::new(0, 0, 1, 1))?[0] as f32 * 3.6e6)
    };
    for (unit, right) in [("mm/h", 2.0), ("in/hr", 50.8), ("mm/5min", 24.0), ("kg m-2 s-1", 7200.0)] {
        assert_near(
            &[mm_h(with_unit(on_flat(), "r.tif", 2.0, unit, ""), "'r.tif'").unwrap().into()],
            &[right],
            1e-6,
            unit,
        );
    }
    for unit in ["mm", "dBZ"] {
        assert_refused(
            mm_h(with_unit(on_flat(), "r.tif", 2.0, unit, ""), "'r.tif'"),
            r#"{ file = "r.tif", unit = "?" }"#,
        );
    }
    assert_refused(mm_h(on_flat().with_flat("r.tif", 65_535.0, ""), "'r.tif'"), "Declare a marker");
    assert_eq!(mm_h(on_flat().with_flat("r.tif", 0.0, "-co SPARSE_OK=YES"), "'r.tif'").unwrap(), 0.0);
}

#[test]
fn a_depth_map_of_version_0_1_is_in_metres_whatever_its_terrain_was_in() {
    let keys = format!("initial_depth = {:?}", fixture("depth_of_0.1.0.tif"));
    let scenario =
        Folder::new().with_flat("t.tif", 0.0, "-srcwin 0 0 4 4 -a_srs EPSG:26918+6360").scenario_on("t.tif", &keys);
    let Initial::Depth(depth) = scenario.unwrap().initial else { panic!("no depths") };
    assert_eq!(extent(&depth), [1600.0, 1.0, 1.0]);
}

#[test]
fn files_beside_a_raster_are_read_and_go_with_the_run() {
    let plain = Raster::open(&fixture("strips.tif")).unwrap();
    let all = plain.grid().window();
    for (command, sidecars) in [
        ("gdal_translate -co PROFILE=BASELINE s.tif f.tif", &["f.tif.aux.xml"][..]),
        ("gdal_translate -co PROFILE=BASELINE -co TFW=YES s.tif f.tif; rm f.tif.aux.xml", &["f.tfw"]),
        ("gdal_translate -a_nodata none -mask mask --config GDAL_TIFF_INTERNAL_MASK NO s.tif f.tif", &["f.tif.msk"]),
        ("cp s.tif f.tif; gdalinfo -stats -hist f.tif; gdaladdo -ro f.tif 2", &[]),
        ("gdalwarp -te 500000 5000200 500400 5000000 -ts 40 20 s.tif f.tif", &[]),
        ("gdalwarp -te 500400 5000000 500000 5000200 -ts 40 20 s.tif f.tif", &[]),
        ("gdalwarp -te 500400 5000200 500000 5000000 -ts 40 20 s.tif f.tif", &[]),
    ] {
        let folder = Folder::new().with("s.tif", std::fs::read(fixture("strips.tif")).unwrap());
        folder.run(command);
        let scenario = folder.scenario_on("f.tif", "").expect(command);
        assert_eq!(scenario.terrain.grid(), plain.grid(), "{command}");
        for window in [all, Window::new(13, 15, 5, 20)] {
            assert_eq!(known(scenario.terrain.read(window).unwrap()), known(plain.read(window).unwrap()), "{command}");
        }
        assert_eq!(scenario.inputs()[2..], sidecars.iter().map(|name| folder.path(name)).collect::<Vec<_>>());
    }
}

#[test]
fn notes_beside_a_raster_override_it() {
    let on = |raster: &str, notes: &str| {
        let folder = Folder::new().with_flat("t.tif", 3.0, "-a_scale 2");
        let folder = folder.with(&format!("{raster}.aux.xml"), notes);
        folder.scenario_on(raster, "").map(|it| (extent(&it.terrain), it.terrain))
    };
    assert_eq!(on("t.tif", &band("<Scale>10</Scale><Offset>1</Offset>")).unwrap().0[1], 31.0);
    assert_eq!(on("t.asc", &band("<NoDataValue>1.0E+00</NoDataValue>")).unwrap().0, [400.0, 2.0, 6.5]);
    assert_eq!(on("t.asc", &band("<Description>Height (cm)</Description>")).unwrap().0[1], 0.01);
    assert_eq!(on("t.asc", &band("<Description>Lidar at 50 cm</Description>")).unwrap().0[1], 1.0);
    let placed = "<PAMDataset><GeoTransform> 0, 5, 0, 200, 0, -5</GeoTransform></PAMDataset>";
    assert_eq!(*on("t.tif", placed).unwrap().1.grid(), Grid::new(40, 40, 5.0));
    assert_refused(on("t.asc", placed), "place it differently");
    assert_refused(on("t.tif", &band("<NoDataValue>3</NoDataValue>")), "every cell is nodata");
    assert_refused(on("t.tif", "<PAMDataset><Scale>"), "t.tif.aux.xml: ");
}

#[test]
fn markers_that_are_no_heights_are_nodata_even_if_undeclared() {
    let with = |declared: &str, cell: &str| {
        let text =
            TERRAIN.replace("value -9999", &format!("value {declared}")).replace("4 -9999", &format!("4 {cell}"));
        Folder::new().with("t.asc", text).scenario("").map(|scenario| extent(&scenario.terrain))
    };
    for cell in ["-9999.9", "-99999", "-999999", "-32768", "-32767", "32767", "65535", "9999", "-2147483647", "-3.4e38"]
    {
        assert_eq!(with("-9999", cell).unwrap(), [500.0, 1.0, 6.5], "{cell}");
    }
    for word in ["null", "*", "NA", "-1.#IND"] {
        assert_eq!(with(word, word).unwrap(), [500.0, 1.0, 6.5], "{word}");
    }
    for cell in ["-999", "-99", "-8888", "-5231.7", "1e20"] {
        assert_refused(with("-9999", cell), "can't be the ground");
    }
    let sea = TERRAIN.replace("1 2 3\n4 -9999 6.5", "-990 -999 -1005\n-980 -991 -999");
    assert_eq!(extent(&Folder::new().with("t.asc", sea).scenario("").unwrap().terrain), [600.0, -1005.0, -980.0]);
}

#[test]
fn land_cover_classes_are_roughness_only_through_a_table() {
    let cover = |values: &str| Folder::new().with("c.asc", TERRAIN.replace("1 2 3\n4 -9999 6.5", values));
    for values in ["2 7 2\n7 0 2", "1.0 2.5 3.0\n1 1 1", "41 42 43\n21 22 23"] {
        assert_refused(cover(values).scenario("manning = 'c.asc'"), "If it holds land-cover classes, write");
    }
    cover("0.03 10 10\n1 1 1").scenario("manning = 'c.asc'").unwrap();

    let folder = cover("2 41 2\n41 0 2");
    let with = |n: &str| folder.scenario(&format!("manning = {{ classes = 'c.asc', n = {{ {n} }} }}"));
    let n = with("2 = 0.03, 41 = 1").unwrap().manning.read(Window::new(0, 0, 2, 3)).unwrap();
    assert_eq!(known(n), [Some(0.03), Some(1.0), Some(0.03), Some(1.0), None, Some(0.03)]);
    assert_refused(with("2 = 0.03"), "`manning` is 41 at x = 115, y = 215. Each cell");
    assert_refused(with("2 = 0.03, 41 = 30"), "must be from 0.001 to 10");
    assert_refused(with("forest = 0.1"), "not a whole number");
}
