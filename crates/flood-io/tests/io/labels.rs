//! What a raster's numbers mean: units, scales, directions, markers and classes, in the file or beside it.

use ledgerline_flood_io::{Initial, Raster, Window};

use crate::{Folder, TERRAIN, assert_near, assert_refused, extent, fixture, known};

const US_FOOT: f64 = 1200.0 / 3937.0;

pub fn band(items: &str) -> String {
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
        ("-mo ELEVATION_UNITS=feet", 150.0 * 0.3048),
        ("-mo VerticalUnits=feet", 150.0 * 0.3048),
        ("-mo z#units=feet -mo time#units=days", 150.0 * 0.3048),
        ("-mo VERTICAL_UNIT_OF_MEASURE=feet", 150.0 * 0.3048),
        ("-mo uom=feet", 150.0 * 0.3048),
        ("-mo UNITS_Z=feet -mo UNITS_XY=m", 150.0 * 0.3048),
        ("-mo DEM_UNITS=feet", 150.0 * 0.3048),
        ("-mo 'long_name=elevation (ft)'", 150.0 * 0.3048),
        ("-mo 'long_name=Elevation relative to sea level' -mo x#units=km -mo HorizontalUnits=feet", 150.0),
        ("-mo scale_factor=1 -mo add_offset=0", 150.0),
        ("-mo scale_factor=0.01 -a_scale 0.01", 1.5),
    ] {
        let folder = Folder::new().with_flat("f.tif", 150.0, options);
        let terrain = folder.scenario_on("f.tif", "").expect(options).terrain;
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
        let folder = with_unit(Folder::new(), "f.tif", 150.0, unit, "");
        let terrain = folder.scenario_on("f.tif", "").expect(unit).terrain;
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
    assert_refused(height(&both, ""), "both the unit `m` and `0.3048 m`");
    assert_eq!(height(&both, "vertical_unit = 'm'").unwrap(), 100.0);

    let folder = with_unit(Folder::new(), "f.tif", 100.0, "cm", "");
    assert_refused(height(&folder, "vertical_unit = 'm'"), r#"terrain = { file = "f.tif", unit = "?" }"#);
    let folder = folder.with("own.toml", "terrain = { file = 'f.tif', unit = 'm' }\nduration_s = 1");
    assert_eq!(extent(&ledgerline_flood_io::Scenario::open(&folder.path("own.toml")).unwrap().terrain)[1], 100.0);

    assert_refused(height(&Folder::new().with_flat("f.tif", 15_000.0, ""), ""), "give their `vertical_unit`");
}

#[test]
fn a_scale_that_only_the_metadata_has_is_in_doubt() {
    let height = |folder: &Folder, keys| folder.scenario_on("f.tif", keys).map(|it| extent(&it.terrain)[1]);
    for item in ["scale_factor=0.5", "add_offset=10"] {
        let folder = Folder::new().with_flat("f.tif", 100.0, &format!("-mo units=m -mo {item}"));
        assert_refused(height(&folder, ""), item);
        assert_eq!(height(&folder, "vertical_unit = 'm'").unwrap(), 100.0);
        folder.run("gdal_translate -q -a_scale 0.5 -a_offset 10 f.tif g.tif && mv g.tif f.tif");
        assert_eq!(height(&folder, "").unwrap(), 60.0);
    }
    let half_stated = Folder::new().with_flat("f.tif", 100.0, "-a_scale 0.5 -mo scale_factor=0.5 -mo add_offset=10");
    assert_refused(height(&half_stated, ""), "add_offset=10");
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
    assert_refused(
        depth(with_unit(on_flat(), "d.tif", 1.0, "m/s", ""), "'d.tif'"),
        "`m/s`, is not known as one of this quantity",
    );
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
    for unit in ["mm", "dBZ", "mm/h*32", "32*mm/h"] {
        assert_refused(
            mm_h(with_unit(on_flat(), "r.tif", 2.0, unit, ""), "'r.tif'"),
            r#"{ file = "r.tif", unit = "?" }"#,
        );
    }
    assert_refused(mm_h(on_flat().with_flat("r.tif", 65_535.0, ""), "'r.tif'"), "Declare a marker");
    assert_eq!(mm_h(on_flat().with_flat("r.tif", 0.0, "-co SPARSE_OK=YES"), "'r.tif'").unwrap(), 0.0);
}

#[test]
fn a_unit_anywhere_in_the_metadata_counts_or_refuses() {
    let mm_h = |options: &str| {
        let folder = Folder::new().with_flat("t.tif", 0.0, "").with_flat("r.tif", 2.0, options);
        let scenario = folder.scenario_on("t.tif", "rain_mm_h = [[0, 'r.tif']]")?;
        Ok(scenario.rain[0].m_s.read(Window::new(0, 0, 1, 1))?[0] * 3.6e6)
    };
    for (options, right) in [
        ("-mo 'pr#units=kg m-2 s-1' -mo lat#units=degrees_north -mo 'time#units=hours since 2024-01-01'", 7200.0),
        ("-mo RAINRATE#units=mm/s -mo snow#units=m -mo NETCDF_VARNAME=RAINRATE", 7200.0),
        ("-mo 'tp#long_name=rain (in/h)' -mo NETCDF_VARNAME=tp", 50.8),
        ("-mo precip_units=mm/hr -mo hydrologic_unit=0205 -mo NC_GLOBAL#geospatial_lat_units=m -mo XY_UNITS=m", 2.0),
        ("-mo units=mm/h -mo snow_units=cm -mo 'comment=horizontal units: feet'", 2.0),
    ] {
        assert_near(&[mm_h(options).expect(options)], &[right], 1e-9, options);
    }
    for (options, words) in [
        ("-mo refl#units=dBZ", "`dBZ`"),
        ("-mo pr#units=mm/h -mo pr#scale_factor=0.1", "scale_factor=0.1"),
        ("-mo pr#units=mm/day -mo snow#units=mm/h", "pr#units=mm/day"),
        ("-mo Grid_precipitation_Units=mm/day", "units=mm/day"),
        ("-mo rain_unit=mm", "rain_unit=mm"),
        ("-mo 'comment=Source: radar; units: in/h'", "units: in/h"),
        ("-mo 'TIFFTAG_IMAGEDESCRIPTION=DOI=none Unit=0.1(mm/hr) ScaleFactor=10'", "units: 0.1(mm/hr)"),
    ] {
        assert_refused(mm_h(options), words);
    }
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
fn notes_beside_a_raster_add_to_it_and_may_not_contradict_it() {
    let on = |raster: &str, notes: &str| {
        let folder = Folder::new().with_flat("t.tif", 3.0, "-a_scale 2");
        let folder = folder.with(&format!("{raster}.aux.xml"), notes);
        folder.scenario_on(raster, "").map(|it| (extent(&it.terrain), it.terrain))
    };
    assert_eq!(on("t.asc", &band("<Scale>10</Scale><Offset>1</Offset>")).unwrap().0[1], 11.0);
    assert_eq!(on("t.tif", &band("<Scale>2.0</Scale>")).unwrap().0[1], 6.0);
    assert_refused(on("t.tif", &band("<Scale>10</Scale>")), "another scale");
    assert_eq!(on("t.asc", &band("<NoDataValue>-9.999E+03</NoDataValue>")).unwrap().0, [500.0, 1.0, 6.5]);
    assert_eq!(on("t.asc", &band("<NoDataValue>-3.4E+38</NoDataValue>")).unwrap().0, [500.0, 1.0, 6.5]);
    assert_refused(on("t.asc", &band("<NoDataValue>1.0E+00</NoDataValue>")), "another nodata value");
    assert_eq!(on("t.asc", &band("<Description>Height (cm)</Description>")).unwrap().0[1], 0.01);
    assert_eq!(on("t.asc", &band("<Description>Lidar at 1 m</Description>")).unwrap().0[1], 1.0);
    for text in ["Lidar (50 cm)", "dem_2019_ft"] {
        assert_refused(on("t.asc", &band(&format!("<Description>{text}</Description>"))), "Add vertical_unit");
    }
    let placed = "<PAMDataset><GeoTransform> 0, 5, 0, 200, 0, -5</GeoTransform></PAMDataset>";
    assert_refused(on("t.tif", placed), "another position");
    assert_refused(on("t.asc", placed), "another position");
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

#[test]
fn every_soil_raster_follows_its_unit() {
    let read = |unit: &str, value: f64, key: &str, given: &str| {
        let folder = with_unit(Folder::new().with_flat("t.tif", 0.0, ""), "s.tif", value, unit, "");
        let laws = [
            ("horton", ["initial_mm_h", "final_mm_h", "decay_per_h"]),
            ("green-ampt", ["conductivity_mm_h", "suction_mm", "deficit"]),
        ];
        let (model, keys) = laws.into_iter().find(|(_, keys)| keys.contains(&key)).unwrap();
        let raster = format!("{{ file = 's.tif'{given} }}");
        let values = keys.map(|other| format!("{other} = {}", if other == key { &raster } else { "1" })).join(", ");
        let soil = folder.scenario_on("t.tif", &format!("infiltration_mm_h = {{ model = '{model}', {values} }}"))?.soil;
        let at = keys.iter().position(|other| *other == key).unwrap();
        soil.unwrap().parameters[at].read(Window::new(0, 0, 1, 1))
    };
    for (unit, value, key, given, right) in [
        ("cm", 16.0, "suction_mm", "", 0.16),
        ("inches", 10.0, "suction_mm", "", 0.254),
        ("", 16.0, "suction_mm", "", 0.016),
        ("kPa", 16.0, "suction_mm", ", unit = 'cm'", 0.16),
        ("cm/day", 8.0, "conductivity_mm_h", "", 0.08 / 86_400.0),
        ("um/s", 2.0, "conductivity_mm_h", "", 2e-6),
        ("1/min", 0.5, "decay_per_h", "", 0.5 / 60.0),
        ("day-1", 48.0, "decay_per_h", "", 2.0 / 3600.0),
        ("", 0.5, "decay_per_h", ", unit = 'per hour'", 0.5 / 3600.0),
        ("%", 0.5, "deficit", "", 0.005),
        ("m3/m3", 0.5, "deficit", "", 0.5),
    ] {
        assert_near(&read(unit, value, key, given).unwrap(), &[right], 1e-9, unit);
    }
    for (unit, key) in [("kPa", "suction_mm"), ("mm/h", "suction_mm"), ("h", "decay_per_h"), ("mm", "deficit")] {
        assert_refused(read(unit, 0.5, key, ""), r#"Write { file = "s.tif", unit = "?" }"#);
    }
}

#[test]
fn a_label_that_is_not_understood_is_never_passed_over() {
    let on_flat = || Folder::new().with_flat("t.tif", 0.0, "");
    let rain = "rain_mm_h = [[0, 'r.tif']]";
    assert_refused(on_flat().with_flat("r.tif", 30.0, "-mo units=dBZ").scenario_on("t.tif", rain), "`dBZ`");
    assert_refused(on_flat().with_flat("r.tif", 30.0, "-mo units=vara").scenario_on("r.tif", ""), "`vara`");
    let totals =
        on_flat().with_flat("r.tif", 2.0, "").with("r.tif.aux.xml", band("<Description>rain_5min_mm</Description>"));
    assert_refused(totals.scenario_on("t.tif", rain), "described as `rain_5min_mm`");

    let manning = |unit| with_unit(on_flat(), "n.tif", 0.5, unit, "").scenario_on("t.tif", "manning = 'n.tif'");
    for unit in ["s/m^(1/3)", "s.m-1/3", "s·m^(-1/3)"] {
        manning(unit).unwrap();
    }
    assert_refused(manning("m"), "with a unit such as \"s/m^(1/3)\"");
}

#[test]
fn depths_with_no_unit_over_a_terrain_in_feet_need_one() {
    let folder = Folder::new().with_flat("t.tif", 0.0, "").with_flat("d.tif", 1.0, "");
    let with = |depth: &str| folder.scenario_on("t.tif", &format!("vertical_unit = 'ft'\ninitial_depth = {depth}"));
    assert_refused(with("'d.tif'"), r#"Write { file = "d.tif", unit = "?" }"#);
    with("{ file = 'd.tif', unit = 'ft' }").unwrap();
}

#[test]
fn a_tiny_nodata_value_is_not_zero() {
    const TINY: &str = "2.2250738585072014e-308";
    let folder = Folder::new().with("t.asc", TERRAIN.replace("-9999", TINY).replace("1 2 3", "0 0 0"));
    folder.run("gdal_translate -oo DATATYPE=Float64 t.asc t.tif");
    for name in ["t.asc", "t.tif"] {
        assert_eq!(extent(&folder.scenario_on(name, "").unwrap().terrain), [500.0, 0.0, 6.5], "{name}");
    }
}

#[test]
fn zeros_under_a_cliff_need_a_declared_nodata_value() {
    let text = TERRAIN.replace("1 2 3\n4 -9999 6.5", "0 0 300\n0 301 302");
    let folder = Folder::new().with("t.asc", text.replace("NODATA_value -9999\n", ""));
    assert_refused(folder.scenario(""), "gdal_translate -a_nodata 0 ");
    assert_eq!(extent(&folder.with("t.asc", text).scenario("").unwrap().terrain), [600.0, 0.0, 302.0]);
}

#[test]
fn the_nodata_value_of_land_cover_may_be_a_class() {
    let text = TERRAIN.replace("1 2 3\n4 -9999 6.5", "3 0 3\n3 3 3").replace("-9999", "0");
    let folder = Folder::new().with("c.asc", text);
    folder.run("gdal_translate -ot Byte c.asc c.tif");
    for name in ["c.asc", "c.tif"] {
        let with = |n: &str| folder.scenario(&format!("manning = {{ classes = '{name}', n = {{ {n} }} }}"));
        assert_eq!(
            with("0 = 0.1, 3 = 0.03").unwrap().manning.read(Window::new(0, 0, 1, 3)).unwrap(),
            [0.03, 0.1, 0.03]
        );
        assert_refused(with("3 = 0.03"), "`manning` is nodata (0) at x = 115, y = 215");
    }
    assert_refused(folder.scenario("rain_mm_h = [[0, 'c.tif']]"), "gdal_translate -a_nodata none ");
}

#[test]
fn a_marker_is_no_height_in_a_small_unit_either() {
    let head = "ncols 3\nnrows 1\nxllcorner 0\nyllcorner 0\ncellsize 10\n";
    let in_mm = |cells: &str| Folder::new().with("t.asc", format!("{head}{cells}")).scenario("vertical_unit = 'mm'");
    for cells in ["2000 -9999 2000", "2000 -32768 2000", "2000 65535 2000"] {
        assert_refused(in_mm(cells), "It looks like nodata");
    }
    in_mm("-9000 -9999 -11000").unwrap();
}

#[test]
fn an_ascii_grid_whose_numbers_are_in_doubt_is_refused() {
    for (right, wrong, words) in [
        ("ncols 3\nnrows 2", "ncols 2\nnrows 3", "Swap `ncols` and `nrows`"),
        ("cellsize 10", "cellsize 10 20", "`cellsize`, one number"),
        ("xllcorner 100", "xllcorner 100 000", "needs `xllcorner`"),
        ("1 2 3", "1,020 2 3", "both points and commas"),
    ] {
        assert_refused(Folder::new().with("t.asc", TERRAIN.replace(right, wrong)).scenario(""), words);
    }
}
