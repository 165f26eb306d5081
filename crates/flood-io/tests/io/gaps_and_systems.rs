//! Rasters and lines with undeclared gaps, stated factors and unusual systems, and the advice on each.

use ledgerline_flood_io::{Initial, Raster, Result, Scenario, Window};

use crate::advice::{assert_mends, follow};
use crate::labels::{band, with_unit};
use crate::{Folder, assert_near, assert_refused, extent};

const IN_DEGREES: &str = "-a_srs EPSG:4326 -a_ullr -105.6 40.04 -105.56 40";

/// Many programs name a band after its file.
const FILE_NAMES: [&str; 11] = [
    "Copernicus_DSM_COG_10_N45_00_E015_00_DEM",
    "n45_e015_1arc_v3",
    "gebco_2024_n46.0_s45.0_w15.0_e16.0",
    "dtm_0.5m",
    "DTM 0.25m (m)",
    "dem_0.1",
    "USGS_1M_10_x45y512",
    "tile_x10_y20",
    "dem 1000 x 1000",
    "mille_lacs_dem",
    "swissalti3d_2019_2600-1200_0.5_2056_5728",
];

/// An ASCII grid of cells of 10 m, with no nodata value.
fn grid(rows: usize, cols: usize, value: impl Fn(usize, usize) -> f64) -> String {
    let head = format!("ncols {cols}\nnrows {rows}\nxllcorner 500000\nyllcorner 4000000\ncellsize 10\n");
    (0..rows * cols).fold(head, |text, at| text + &format!("{} ", value(at / cols, at % cols)))
}

/// `f.tif`, of 40 by 40 cells: 30 by 30 of `inside`, in a collar of `outside`.
fn collared(inside: f64, outside: f64, options: &str) -> Folder {
    let value = |row, col| if (5..35).contains(&row) && (5..35).contains(&col) { inside } else { outside };
    let folder = Folder::new().with("f.asc", grid(40, 40, value));
    folder.run(&format!("gdal_translate -q {options} f.asc f.tif"));
    folder
}

fn rain_mm_h(folder: &Folder, value: &str) -> Result<f64> {
    let scenario = folder.scenario_on("t.tif", &format!("rain_mm_h = [[0, {value}]]"))?;
    Ok(scenario.rain[0].m_s.read(Window::new(20, 20, 1, 1))?[0] * 3.6e6)
}

#[test]
fn a_warped_copy_does_not_turn_gaps_into_values() {
    for (inside, outside, kind) in [(800.0, 0.0, "Int16"), (20.0, 0.0, "Float32"), (100.0, 255.0, "Byte")] {
        let folder = collared(inside, outside, &format!("-outsize 400 400 -ot {kind} {IN_DEGREES}"));
        assert_mends(&folder, "f.tif", "", 3415.0 * 4441.0 * 9.0 / 16.0, inside);
    }
    let folder = collared(255.0, 10.0, "-ot Byte -a_srs EPSG:4326 -a_ullr 2 37 4 35");
    let folder = folder.with_flat("t.tif", 0.0, "-a_srs EPSG:32631");
    let advice = rain_mm_h(&folder, "'f.tif'").unwrap_err().to_string();
    folder.run(advice.split_once("\n  ").unwrap().1);
    assert_refused(rain_mm_h(&folder, "'fixed.tif'"), "255 at x = ");
}

#[test]
fn fillers_that_no_height_leads_up_to_are_refused_and_can_be_kept() {
    for (outside, kind) in [(0.0, "Byte"), (0.0, "UInt16"), (255.0, "Byte"), (255.0, "Int16")] {
        let folder = collared(20.0, outside, &format!("-ot {kind}"));
        assert_mends(&folder, "f.tif", "", 90_000.0, 20.0);
        let advice = folder.scenario_on("f.tif", "").err().unwrap().to_string();
        assert!(advice.contains(&format!("write -9999 for the {outside} in this command")), "{advice}");
        folder.run(&advice.split_once("\n  ").unwrap().1.replace(&format!("-a_nodata {outside}"), "-a_nodata -9999"));
        assert_eq!(extent(&folder.scenario_on("fixed.tif", "").unwrap().terrain)[0], 160_000.0);
    }
    let on = |value: &dyn Fn(usize, usize) -> f64| Folder::new().with("t.asc", grid(20, 20, value)).scenario("");
    assert_refused(on(&|row, col| if (row, col) == (9, 9) { 0.0 } else { 12.0 + 0.1 * col as f64 }), "cells of 0");
    on(&|_, col| 5.0 * col as f64).unwrap();
}

#[test]
fn a_large_patch_of_zeros_is_in_doubt_even_if_it_looks_like_a_sea_or_a_floor() {
    let on = |value: &dyn Fn(f64, f64) -> f64| {
        let text = grid(40, 40, |row, col| value(row as f64 - 19.5, col as f64 - 19.5));
        let folder = Folder::new().with("t.asc", &text);
        assert_refused(folder.scenario(""), "terrain = { file = \"t.asc\", zeros = \"ground\" }");
        folder.with("t.asc", text.replace("cellsize", "nodata_value -9999\ncellsize")).scenario("").unwrap();
    };
    // A dune, a quay around an island, and a square harbour.
    on(&|y, x| if x + 3.0 * (y / 6.0).sin() > 0.0 { 1.5 + 0.1 * x.abs() } else { 0.0 });
    on(&|y, x| if x.hypot(y) < 18.0 { 3.0 + 0.01 * x } else { 0.0 });
    on(&|y, x| if x > 0.0 && y > 0.0 { 0.0 } else { 2.0 + 0.01 * (x + y) });
    // An island in whole metres, a beach, a town on a floor, a sill in a flume, and a channel through a plain.
    on(&|y, x| (0.2 * (18.0 - x.hypot(y))).max(0.0).round());
    on(&|_, x| (0.3 * x).max(0.0));
    on(&|y, x| if [x, y].iter().all(|at| (at.rem_euclid(8.0) - 4.0).abs() > 1.0) { 3.0 } else { 0.0 });
    on(&|_, x| if x.abs() < 8.0 { 1.5 } else { 0.0 });
    on(&|y, _| if y.abs() < 4.0 { 0.0 } else { 2.0 + 0.01 * y.abs() });
}

#[test]
fn a_tiles_undeclared_zeros_are_refused_though_the_first_tile_declares_its_gaps() {
    let height = |row: usize, col| if col < 60 { 3.0 + 0.01 * ((row * 7 + col * 3) % 11) as f64 } else { 0.0 };
    let folder = Folder::new().with("f.asc", grid(40, 80, height));
    for (eastern, is_refused) in [("", true), ("-a_nodata -9999", false), ("-a_nodata 0", false)] {
        folder.run(&format!(
            "mkdir -p tiles && gdal_translate -q -srcwin 0 0 40 40 -a_nodata -9999 f.asc tiles/a.tif \
             && gdal_translate -q -srcwin 40 0 40 40 {eastern} f.asc tiles/b.tif && gdalbuildvrt -q t.vrt tiles/*.tif"
        ));
        for terrain in ["tiles", "t.vrt"] {
            match folder.scenario_on(terrain, "") {
                opened if is_refused => assert_refused(opened, "cells of 0"),
                opened => drop(opened.unwrap()),
            }
        }
    }
}

#[test]
fn the_zeros_of_a_tile_that_declares_its_gaps_are_ground_beside_one_that_declares_none() {
    let height = |row: usize, col| if col < 20 { 0.0 } else { 30.0 + 0.01 * ((row * 7 + col * 3) % 11) as f64 };
    let folder = Folder::new().with("f.asc", grid(40, 80, height));
    folder.run(
        "mkdir tiles && gdal_translate -q -srcwin 0 0 40 40 -a_nodata -9999 f.asc tiles/a.tif \
         && gdal_translate -q -srcwin 40 0 40 40 f.asc tiles/b.tif && gdalbuildvrt -q t.vrt tiles/*.tif",
    );
    for terrain in ["tiles", "t.vrt"] {
        assert_eq!(extent(&folder.scenario_on(terrain, "").unwrap().terrain)[0], 320_000.0);
    }
}

#[test]
fn a_cliff_of_zeros_between_two_bands_of_rows_is_found_before_the_run() {
    let height = |row, col| {
        if row < 64 {
            0.0
        } else if row == 127 {
            1.0 + col as f64
        } else {
            300.0
        }
    };
    assert_refused(Folder::new().with("t.asc", grid(128, 4, height)).scenario(""), "is 0 beside a cliff");
}

#[test]
fn a_marker_in_a_layer_is_one_in_any_unit() {
    for (marker, options) in [(9999.0, ""), (999.0, ""), (65_535.0, "-ot UInt16 -a_scale 0.1"), (255.0, "-ot Float32")]
    {
        let folder = |outside| collared(24.0, outside, options).with_flat("t.tif", 0.0, "");
        for (key, unit) in [("rain_mm_h = [[0, F]]", "mm/day"), ("initial_depth = F", "cm")] {
            let key = key.replace('F', &format!("{{ file = 'f.tif', unit = '{unit}' }}"));
            assert_refused(folder(marker).scenario_on("t.tif", &key), " at x = ");
            folder(30.0).scenario_on("t.tif", &key).unwrap();
        }
    }
    let deep = collared(1001.0, 999.0, "").with_flat("t.tif", 0.0, "");
    deep.scenario_on("t.tif", "initial_depth = { file = 'f.tif', unit = 'mm' }").unwrap();
}

#[test]
fn levels_on_low_ground_are_not_taken_for_depths() {
    let ground = [4.5, 1.8, -2.0, 1.0, 4.4];
    let open = |depths: [f64; 5]| {
        let folder = Folder::new().with("t.asc", grid(1, 5, |_, col| ground[col]));
        folder.with("d.asc", grid(1, 5, |_, col| depths[col])).scenario("initial_depth = 'd.asc'")
    };
    for levels in [[0.0, 2.0, 2.0, 2.0, 0.0], [4.5, 2.0, 2.0, 2.0, 4.4]] {
        assert_refused(open(levels), "`initial_depth` holds levels");
    }
    open([0.0, 0.2, 4.0, 1.0, 0.0]).unwrap();
    open([0.0, 0.0, 2.0, 0.0, 0.0]).unwrap();
}

#[test]
fn depths_near_their_beds_height_are_depths_if_banks_hold_their_smooth_surface() {
    let open = |bed_m: f64, bank_m: f64| {
        let is_bed = |row| (2..12).contains(&row);
        let ground = grid(14, 100, |row, col| if is_bed(row) { bed_m } else { bank_m } - col as f64 / 100.0);
        let depths = grid(14, 100, |row, _| if is_bed(row) { bed_m } else { 0.0 });
        Folder::new().with("t.asc", ground).with("d.asc", depths).scenario("initial_depth = 'd.asc'")
    };
    open(2.0, 5.0).unwrap();
    open(12.0, 25.0).unwrap();
    assert_refused(open(2.0, 3.2), "`initial_depth` holds levels");
    assert_refused(open(40.0, 45.0), "`initial_depth` holds levels");
}

#[test]
fn a_factor_in_a_description_is_not_dropped() {
    let described = |text: &str| {
        let folder = Folder::new().with_flat("t.tif", 0.0, "").with_flat("r.tif", 120.0, "");
        folder.with("r.tif.aux.xml", band(&format!("<Description>{text}</Description>")))
    };
    for text in [
        "Rain (0.1 mm/h)",
        "Rain (mm/h*10)",
        "Rain x10 (mm/h)",
        "Rain in tenths",
        "rain_0.1mm",
        "rain log10(mm/hr)",
        "Radar (dBZ)",
    ] {
        assert_refused(rain_mm_h(&described(text), "'r.tif'"), "its band is described as");
        let given = rain_mm_h(&described(text), "{ file = 'r.tif', unit = '0.1 mm/h' }").unwrap();
        assert_near(&[given], &[12.0], 1e-9, text);
    }
    for text in ["Rain (mm/h)", "Radar, 10 min, 1000 m (mm/h)", "100 year storm", "K sat 0-30 cm (mm/h)"] {
        assert_near(&[rain_mm_h(&described(text), "'r.tif'").expect(text)], &[120.0], 1e-9, text);
    }
    let height = |text, keys| described(text).scenario_on("r.tif", keys).map(|it| extent(&it.terrain)[1]);
    assert_refused(height("Elevation (0.1 m)", ""), "may start with a factor");
    assert_eq!(height("Elevation (0.1 m)", "vertical_unit = '0.1 m'").unwrap(), 12.0);
    for name in ["Elevation, 10 m", "dem_10", "DTM 100", "srtm_1000_2019", "Band 10", "dem_10 (m)"]
        .into_iter()
        .chain(FILE_NAMES)
    {
        assert_eq!(height(name, "").expect(name), 120.0);
    }
    for text in ["dem_x10", "dem x 10", "dem*100", "dem/10", "dem times 10", "dem 10^2", "dem (m) 100"] {
        assert_refused(height(text, ""), "may start with a factor");
    }
    let stale = with_unit(Folder::new(), "f.tif", 1.0, "m", "");
    assert_refused(
        stale.with("f.tif.aux.xml", band("<Description>dem_ft</Description>")).scenario_on("f.tif", ""),
        "dem_ft",
    );
}

#[test]
fn the_advice_on_a_second_marker_keeps_the_description_and_takes_any_direction() {
    let folder = collared(200.0, -999.0, "-a_nodata -32000");
    let folder = folder.with("f.tif.aux.xml", band("<Description>Height (ft)</Description>"));
    assert_mends(&folder, "f.tif", "", 90_000.0, 60.96);
    let south_up = collared(200.0, -999.0, "-a_nodata -32000 -a_ullr 500000 4000000 500400 4000400");
    assert_mends(&south_up, "f.tif", "", 90_000.0, 200.0);
}

#[test]
fn a_raster_that_an_aux_xml_moves_is_not_left_where_it_was() {
    let open = |xml: &str| {
        let folder = Folder::new().with_flat("t.tif", 0.0, "-a_srs EPSG:32631");
        folder.with("t.tif.aux.xml", format!("<PAMDataset>{xml}</PAMDataset>")).scenario_on("t.tif", "")
    };
    let arcgis =
        |xml: &str| open(&format!("<Metadata domain='xml:ESRI'><GeodataXform>{xml}</GeodataXform></Metadata>"));
    for gap in ["", "\n"] {
        // GDAL takes ArcGIS's map coordinates for rows and columns, so no command is advised.
        for list in ["SourceGCPs", "CoeffX"] {
            assert_refused(arcgis(&format!("<{list}>{gap}<Double>500100</Double></{list}>")), "Export it from ArcGIS");
        }
        assert_refused(
            open(&format!("<GCPList>{gap}<GCP Pixel='0' Line='0' X='5' Y='5'/></GCPList>")),
            "control points",
        );
        arcgis(&format!("<SourceGCPs>{gap}</SourceGCPs>")).unwrap();
    }
}

#[test]
fn a_layer_in_a_projection_that_is_not_known_is_not_laid_by_its_numbers() {
    for system in ["ESRI:54052", "ESRI:54012"] {
        let folder = Folder::new().with_flat("t.tif", 0.0, "-a_srs EPSG:32631");
        let folder =
            folder.with_flat("d.tif", 2.0, &format!("-a_srs {system} -a_ullr -1000000 6000000 2000000 3000000"));
        let scenario =
            follow(&folder, "d.tif", |name| folder.scenario_on("t.tif", &format!("initial_depth = '{name}'")));
        let Initial::Depth(depth) = scenario.initial else { panic!("no depths") };
        assert_eq!(extent(&depth), [160_000.0, 2.0, 2.0]);
    }
}

#[test]
fn an_arcinfo_spheroid_reaches_the_terrains_system() {
    let prj = "Projection UTM\nZone 12\nSpheroid CLARKE1866\nUnits METERS\nParameters\n";
    let folder = Folder::new().with_flat("f.tif", 5.0, "").with("flat.prj", prj);
    assert_mends(&folder, "flat.asc", "", 160_000.0, 5.0);
    assert!(folder.run("gdalsrsinfo -o wkt1 copy0.tif").contains("6378206.4"));
}

/// A TIFF of 16-bit cells that are 10 m wide, with some more tags of 32-bit numbers or, from 30,000 on, of 16-bit ones.
fn tiff(cols: u32, rows: u32, cells: &[u8], more: &[(u16, &[u32])]) -> Vec<u8> {
    let numbers = |code: u16, values: &[u32]| {
        let size = if code >= 30_000 { 2 } else { 4 };
        (
            code,
            2 + size / 2,
            values.len(),
            Vec::from_iter(values.iter().flat_map(|it| it.to_le_bytes()[..size as usize].to_vec())),
        )
    };
    let doubles = |code, values: &[f64]| {
        (code, 12u16, values.len(), Vec::from_iter(values.iter().flat_map(|it| it.to_le_bytes())))
    };
    let mut tags =
        vec![numbers(256, &[cols]), numbers(257, &[rows]), (258, 3, 1, vec![16, 0]), (262, 3, 1, vec![1, 0])];
    tags.extend([doubles(33_550, &[10.0, 10.0, 0.0]), doubles(33_922, &[0.0, 0.0, 0.0, 5e5, 4.4e6, 0.0])]);
    tags.push((42_113, 2, 6, b"-9999\0".to_vec()));
    tags.extend(more.iter().map(|&(code, values)| match code {
        259 => (code, 3, 1, vec![values[0] as u8, 0]),
        _ => numbers(code, values),
    }));
    tags.sort();
    let (mut body, mut entries) = (cells.to_vec(), (tags.len() as u16).to_le_bytes().to_vec());
    for (code, kind, count, mut bytes) in tags {
        if bytes.len() > 4 {
            let at = 8 + body.len() as u32;
            body.append(&mut bytes);
            bytes.extend(at.to_le_bytes());
        }
        bytes.resize(4, 0);
        entries.extend([&code.to_le_bytes()[..], &kind.to_le_bytes(), &(count as u32).to_le_bytes(), &bytes].concat());
    }
    [&b"II*\0"[..], &(8 + body.len() as u32).to_le_bytes(), &body, &entries, &[0; 4]].concat()
}

fn open(tiff: Vec<u8>) -> Result<[f64; 3]> {
    Folder::new().with("f.tif", tiff).scenario_on("f.tif", "").map(|scenario: Scenario| extent(&scenario.terrain))
}

#[test]
fn a_tiled_terrain_keeps_its_feet_without_the_tag_for_planes() {
    let keys = [1, 1, 0, 4, 1024, 0, 1, 1, 3072, 0, 1, 26_913, 4096, 0, 1, 8228, 4099, 0, 1, 9002];
    let tags: [(u16, &[u32]); 5] = [(322, &[16]), (323, &[16]), (324, &[8]), (325, &[512]), (34_735, &keys)];
    assert_near(&open(tiff(16, 16, &[100, 0].repeat(256), &tags)).unwrap(), &[25_600.0, 30.48, 30.48], 1e-9, "feet");
}

#[test]
fn strips_are_read_as_gdal_reads_them() {
    let strip = |cells: &[u8], compression: u32, length: usize| {
        tiff(2, 1, cells, &[(259, &[compression]), (273, &[8]), (278, &[2]), (279, &[length as u32])])
    };
    let lzw = |codes: &[u16]| {
        let bits = String::from_iter(codes.iter().map(|code| format!("{code:09b}")));
        let byte = |bits: &[u8]| u8::from_str_radix(&format!("{:0<8}", str::from_utf8(bits).unwrap()), 2).unwrap();
        let bytes = Vec::from_iter(bits.as_bytes().chunks(8).map(byte));
        strip(&bytes, 5, bytes.len())
    };
    let right = [200.0, 7.0, 9.0];
    // With its end code, with none that can be read, and padded to a second row.
    for codes in [&[256, 7, 0, 9, 0, 257][..], &[256, 7, 0, 9, 0], &[256, 7, 0, 9, 0, 1, 1, 2, 2, 257]] {
        assert_eq!(open(lzw(codes)).unwrap(), right);
    }
    assert_refused(open(lzw(&[256, 7, 0, 257])), "damaged or cut short");
    let folder = Folder::new().with("f.tif", strip(&[7, 0, 9, 0], 1, 0));
    assert_eq!(extent(&Raster::open(&folder.path("f.tif")).unwrap()), right);
}

#[test]
fn a_line_that_is_there_twice_counts_once() {
    let faces = |lines: &str| {
        let folder = Folder::new().with_flat("t.tif", 0.0, "");
        let lines =
            lines.replace('A', "[500100,4000010]").replace('B', "[500100,4000200]").replace('C', "[500100,4000390]");
        let folder = folder.with("l.json", format!(r#"{{"type":"MultiLineString","coordinates":[{lines}]}}"#));
        format!("{:?}", folder.scenario_on("t.tif", "[[section]]\nname = 's'\nline = 'l.json'").unwrap().sections)
    };
    for lines in ["[A,C],[A,C]", "[A,C],[C,A]", "[A,C],[A,B,C]", "[A,C],[C,B]"] {
        assert_eq!(faces(lines), faces("[A,C]"), "{lines}");
    }
}

#[test]
fn a_line_is_not_placed_by_a_shift_that_is_withdrawn_or_disputed() {
    for (system, longitude, latitude) in
        [("EPSG:22033", 15.0, -11.6), ("EPSG:27039", 52.0, 26.0), ("EPSG:20824", -39.0, -13.2)]
    {
        let folder = Folder::new();
        let place = folder
            .run(&format!("echo {longitude} {latitude} | gdaltransform -s_srs EPSG:4326 -t_srs {system} -output_xy"));
        let [x, y] = [0, 1].map(|at| place.split_whitespace().nth(at).unwrap().parse::<f64>().unwrap());
        let corners = format!("{} {} {} {}", x - 1000.0, y + 1000.0, x + 1000.0, y - 1000.0);
        let folder = folder.with_flat("t.tif", 0.0, &format!("-outsize 200 200 -a_srs {system} -a_ullr {corners}"));
        let line = format!("[[{longitude},{latitude}],[{longitude},{}]]", latitude + 0.001);
        let folder = folder.with("l.json", format!(r#"{{"type":"LineString","coordinates":{line}}}"#));
        let open = |file: &str| folder.scenario_on("t.tif", &format!("[[inflow]]\nm3_s = 1\nline = '{file}'"));
        let advice = open("l.json").err().expect(system).to_string();
        assert!(advice.contains("is not known here to half a cell"), "{advice}");
        folder.run(advice.split_once("\n  ").unwrap().1);
        let scenario = open("fixed.geojson").unwrap();
        assert!(
            scenario.inflows[0]
                .cells
                .iter()
                .all(|(cell, _)| cell.col.abs_diff(100) <= 1 && (87..=101).contains(&cell.row))
        );
    }
}

/// The libraries that convert lines call these, and the system's own differ between processors.
#[test]
fn lines_are_converted_with_the_same_maths_on_every_processor() {
    type Pair = (&'static str, fn(f64) -> f64, fn(f64) -> f64);
    let functions: [Pair; 15] = [
        ("sin", f64::sin, libm::sin),
        ("cos", f64::cos, libm::cos),
        ("sincos", |x| x.sin() + x.cos(), |x| libm::sin(x) + libm::cos(x)),
        ("tan", f64::tan, libm::tan),
        ("asin", f64::asin, libm::asin),
        ("acos", f64::acos, libm::acos),
        ("atan", f64::atan, libm::atan),
        ("atan2", |x| x.atan2(0.3), |x| libm::atan2(x, 0.3)),
        ("sinh", f64::sinh, libm::sinh),
        ("cosh", f64::cosh, libm::cosh),
        ("tanh", f64::tanh, libm::tanh),
        ("exp", f64::exp, libm::exp),
        ("ln", f64::ln, libm::log),
        ("pow", |x| x.powf(0.3), |x| libm::pow(x, 0.3)),
        ("hypot", |x| x.hypot(0.3), |x| libm::hypot(x, 0.3)),
    ];
    let numbers = || (1..20_000).map(|at| std::hint::black_box(f64::from(at) / 20_000.0));
    let differ = functions.iter().filter(|(_, used, portable)| numbers().any(|x| used(x) != portable(x)));
    assert_eq!(Vec::from_iter(differ.map(|it| it.0)), [""; 0]);
}
