use ledgerline_flood_io::{Beyond, Cell, Edge, Edges, Initial, Placement, Scenario, Stretch, Window};

use crate::{Folder, TERRAIN, assert_refused, fixture, known};

const ALL: Window = Window { row: 0, col: 0, rows: 2, cols: 3 };

fn grid_of(values: &str) -> String {
    TERRAIN.replace("1 2 3\n4 -9999 6.5", values)
}

#[test]
fn every_key_reaches_the_solver_in_metres_and_seconds() {
    let coarse = "ncols 2\nnrows 1\nxllcorner 90\nyllcorner 200\ncellsize 20\n3600000e-3 7200\n";
    let folder = Folder::new()
        .with("t.prj", "PROJCS[\"P\",UNIT[\"Meter\",1.0]]")
        .with("land/n.asc", grid_of("0.03 0.04 0.05\n0.06 -9999 0.08"))
        .with("h.asc", grid_of("-9999 0.5 0\n0 0 0"))
        .with("radar.asc", coarse)
        .with("tide.csv", "time_h,level_m\n0,-1\n1,2\n");
    let keys = r#"version = 1
        manning = 'land\n.asc'
        edges = "closed"
        rain_mm_h = [[0, 36], [600, "radar.asc"], [900, "radar.asc"]]
        infiltration_mm_h = 3.6
        initial_depth = "h.asc"
        output_every_s = 1000
        snapshots_s = [1800, 60]
        snapshot_every_s = 1800
        inflow = [{ x = 130, y = 200, m3_s = [[0, 0], [600, 100]] }]
        gauge = [{ name = "Brücke", x = 110.0, y = 215.0 }]
        level = [{ edge = "north", from = 130, to = 110, level_m = "tide.csv" }, { edge = "east", level_m = 7 }]
        solver = { block = 64, placement = "scattered" }"#;
    let scenario = folder.scenario(keys).unwrap();

    assert_eq!(
        known(scenario.manning.read(ALL).unwrap()),
        [Some(0.03), Some(0.04), Some(0.05), Some(0.06), None, Some(0.08)]
    );
    let mm_s = |spell: usize| {
        scenario.rain[spell].m_s.read(ALL).unwrap().iter().map(|m_s| (m_s * 1e3) as f32).collect::<Vec<_>>()
    };
    assert_eq!((mm_s(0), mm_s(1)), (vec![0.01; 6], vec![1.0, 2.0, 2.0, 1.0, 2.0, 2.0]));
    assert_eq!((scenario.rain[1].from_s, scenario.infiltration_m_s as f32), (600.0, 1e-6));
    let Initial::Depth(depth) = &scenario.initial else { panic!("no initial depth") };
    assert_eq!(depth.read(ALL).unwrap(), [0.0, 0.5, 0.0, 0.0, 0.0, 0.0]);
    assert_eq!(scenario.gauge_times_s(), [0.0, 1000.0, 2000.0, 3000.0, 3600.0]);
    assert_eq!(scenario.snapshots_s, [60.0, 1800.0, 3600.0]);
    assert_eq!((scenario.inflows[0].cells[0].0, scenario.inflows[0].m3_s.at(300.0)), (Cell { row: 1, col: 2 }, 50.0));
    assert_eq!((&*scenario.gauges[0].name, scenario.gauges[0].cell), ("Brücke", Cell { row: 0, col: 1 }));
    let levels: Vec<_> =
        scenario.levels.iter().map(|level| (level.stretch.clone(), level.level_m.at(1800.0))).collect();
    let east = Stretch::Edge { edge: Edge::East, cells: Window::new(0, 2, 2, 1), is_whole: true };
    assert_eq!(levels, [(Stretch::of_cells(Edge::North, Window::new(0, 1, 1, 2)), 0.5), (east, 7.0)]);
    assert_eq!((scenario.edges, scenario.solver.block), (Edges::Closed, Some(64)));
    assert_eq!(scenario.solver.placement, Some(Placement::Scattered));
    let inputs = ["s.toml", "t.asc", "t.prj", "land/n.asc", "radar.asc", "h.asc", "tide.csv"];
    assert_eq!(scenario.inputs(), inputs.map(|name| folder.path(name)));
}

#[test]
fn lines_and_stretches_become_cells() {
    let keys = "inflow = [{ line = [[104, 215], [120, 215], [120, 200]], m3_s = 1 }]
        boundary = [{ edge = 'south', from = 110, kind = 'closed' }]";
    let scenario = Folder::new().scenario(keys).unwrap();
    let cells: Vec<_> = scenario.inflows[0].cells.iter().map(|&(cell, m)| (cell.row, cell.col, m as f32)).collect();
    assert_eq!(cells, [(0, 0, 6.0), (0, 1, 10.0), (0, 2, 5.0), (1, 2, 10.0)]);
    let boundary = &scenario.boundaries[0];
    assert_eq!(
        (&boundary.stretch, &boundary.kind),
        (&Stretch::of_cells(Edge::South, Window::new(1, 1, 1, 2)), &Beyond::Closed)
    );
}

#[test]
fn gauge_times_do_not_drift() {
    let times = Folder::new().scenario("output_every_s = 0.1").unwrap().gauge_times_s();
    assert_eq!(times, (0..=36_000).map(|tenths| f64::from(tenths) / 10.0).collect::<Vec<_>>());
}

#[test]
fn faults_are_named_with_their_line() {
    let folder = Folder::new()
        .with("holes.asc", grid_of("0.03 -9999 0.03\n0.03 0.03 0.03"))
        .with("classes.asc", grid_of("41 42 43\n21 22 23"))
        .with("beside.asc", TERRAIN.replace("xllcorner 100", "xllcorner 110"));
    let gauge = |name: &str, x, y| format!("[[gauge]]\nname = {name:?}\nx = {x}\ny = {y}\n");
    for (keys, words) in [
        ("maning = 0.03", "s.toml: line 3: unknown field `maning`"),
        ("[solver]\nmanning = 0.03", "`manning = 0.03`. Move it above the first [table]"),
        ("version = 2", "line 3: this Ledgerline reads only `version = 1`"),
        ("edges = “free”", "U+201C"),
        ("manning = 0", "line 3: `manning` is 0, and must be from 0.001 to 10"),
        ("manning = '0.03'", "Write a number without quotes"),
        ("manning = \"land\\n.asc\"", "write paths with /"),
        ("manning = 'holes.asc'", "holes.asc: `manning` is nodata (-9999) at x = 115, y = 215"),
        ("manning = 'classes.asc'", "`manning` is 41"),
        ("manning = 'beside.asc'", "must cover the terrain"),
        ("rain_mm_h = [0, 50]", "line 3: `rain_mm_h` has 0, and takes"),
        ("rain_mm_h = [[60, 1], [0, 2]]", "Put the times in rising order"),
        ("rain_mm_h = nan", "`rain_mm_h` has nan"),
        ("output_every_s = 0", "`output_every_s` is 0"),
        ("snapshots_s = [4000]", "`snapshots_s` is 4000"),
        ("initial_level_m = 1\ninitial_depth = 't.asc'", "not both"),
        ("[solver]\ntheta = 0.9", "line 4: `theta` is no longer a setting"),
        ("inflow = [{ x = 105, m3_s = 1 }]", "line 3: inflow 1 needs either `x` and `y`, or a `line`"),
        ("inflow = [{ line = [[105, 205]], m3_s = 1 }]", "a `line` of no length"),
        ("inflow = [{ line = [[105, 205], [105, 215, 1]], m3_s = 1 }]", "Write each as [x, y]"),
        ("inflow = [{ line = [[105, 205], [105, 225]], m3_s = 1 }]", "at x = 105, y = 225, is outside"),
        ("boundary = [{ edge = 'west', kind = 'free' }, { edge = 'west', to = 210, kind = 'closed' }]", "overlaps"),
        ("[solver]\nmax_dt_s = 0", "`max_dt_s` is 0"),
        (&gauge("bridge", 99, 205), "line 5: gauge \"bridge\", at x = 99, y = 205, is outside the terrain"),
        (&gauge("bridge", 205, 105), "Swap x and y"),
        (&gauge("bridge", 115, 205), "line 5: gauge \"bridge\", at x = 115, y = 205, is on a nodata cell"),
        (&gauge("a", 105, 205).repeat(2), "line 8: the gauge's name \"a\" is empty or taken"),
        ("[[inflow]]\nx = 115\ny = 205\nm3_s = 1", "inflow 1, at x = 115, y = 205, is on a nodata cell"),
        ("[[inflow]]\nx = 0\ny = 0\nm3_s = 1\nname = 'weir'", "inflow \"weir\", at x = 0, y = 0, is outside"),
        ("level = [{ edge = 'west', from = 100, to = 130, level_m = 1 }]", "this stretch has no cell"),
        ("level = [{ edge = 'west', level_m = 1 }, { edge = 'west', to = 210, level_m = 2 }]", "overlaps"),
    ] {
        assert_refused(folder.scenario(keys), words);
    }
    let other_system = format!("manning = {:?}", fixture("web_mercator.tif"));
    assert_refused(folder.scenario_on(fixture("strips.tif"), &other_system), "-t_srs EPSG:32611");
}

#[test]
fn opening_reads_no_cell_but_a_gauge_on_nodata_still_fails_its_window() {
    let scenario = "\u{feff}terrain = 't.asc'\r\nduration_s = 1\r\n[[gauge]]\r\nname = 'g'\r\nx = 115\r\ny = 205\r\n";
    let folder = Folder::new().with("s.toml", scenario);
    let terrain = Scenario::open(&folder.path("s.toml")).unwrap().terrain;
    assert_eq!(terrain.read(Window::new(0, 0, 1, 3)).unwrap(), [1.0, 2.0, 3.0]);
    assert_refused(terrain.read(ALL), "gauge \"g\"");
}

#[test]
fn bad_sections_and_weirs_are_refused_by_name() {
    let holed =
        "ncols 3\nnrows 2\nxllcorner 100\nyllcorner 200\ncellsize 10\nNODATA_value -9999\n1 2 3\n4 -9999 -9999\n";
    let folder = Folder::new().with("t.asc", holed);
    let section = |line: &str| format!("[[section]]\nname = 'bridge'\nline = {line}\n");
    let weir = |keys: &str| format!("[[weir]]\nname = 'dike'\nline = [[109, 200], [109, 220]]\n{keys}");
    let breach = |keys: &str| weir(&format!("crest_m = 5\nbreach = {{ time_s = 60, {keys} }}"));
    for (keys, words) in [
        (section("[[110, 900], [110, 230]]"), r#"line 5: section "bridge", at x = 110, y = 900, is outside"#),
        (section("[[110, 200]]"), r#"section "bridge" has a `line` too short"#),
        (section("[[110, 200], [111, 202]]"), r#"section "bridge" has a `line` too short"#),
        (section("[[120, 200], [120, 210]]"), r#"section "bridge" has only nodata"#),
        (section("[[110, 200], [110, 220]]").repeat(2), r#"the section's name "bridge" is empty or taken"#),
        (weir("crest_m = 0.5"), r#"weir "dike" is nowhere above the ground"#),
        (breach("x = 130, y = 200, width_m = 5"), r#"the breach of weir "dike", at x = 130, y = 200, is 21 m from"#),
        (breach("width_m = 5"), r#"the breach of weir "dike" has only part of its place"#),
        (breach("crest_m = 6"), "`crest_m` is 6, and must be from"),
    ] {
        assert_refused(folder.scenario(&keys), words);
    }
    let read = folder.scenario(&breach("duration_s = 30, x = 110, y = 212, width_m = 4")).unwrap();
    let breach = read.weirs[0].breach.clone().unwrap();
    assert_eq!((breach.stretches, breach.during_s, breach.crest_m), (vec![(0, 10.0..14.0)], 60.0..90.0, None));
}

/// A folder with the index of a state that a run kept at some time.
fn kept(time_s: f64) -> Folder {
    let mut first = Folder::new().scenario("start = 2024-05-01T00:00:00").unwrap();
    first.duration_s = time_s;
    let (name, index) = ledgerline_flood_io::KeptState::index(&first, vec!["end/u.tif".into()]);
    Folder::new().with(&format!("old/{name}"), index)
}

#[test]
fn a_continued_run_takes_a_record_that_stops_as_one_longer_run_does() {
    let rows = |hour: &str, minutes| String::from_iter((0..minutes).map(|at| format!("{hour}:{at:02},{}\n", at % 2)));
    let storm = rows("2024-05-01 00", 15);
    let gauge = rows("2024-04-30 23", 60) + &storm;
    for keys in ["", "continue_from = 'old'"] {
        let open = |rows: &str| {
            let folder = kept(600.0).with("old/state/end/u.tif", "").with("r.csv", format!("date,rain_mm_h\n{rows}"));
            folder.scenario(&format!("start = 2024-05-01T00:00:00\nrain_mm_h = 'r.csv'\n{keys}"))
        };
        open(&storm).unwrap();
        assert_refused(open(&gauge), "none from 840 s to 3600 s");
    }
}

#[test]
fn a_continued_run_takes_its_state_along_and_needs_series_only_from_then_on() {
    let keys = "start = 2024-05-01T00:00:00\ncontinue_from = 'old'\n[[inflow]]\nx = 105\ny = 205\nm3_s = 'q.csv'";
    assert_refused(Folder::new().scenario(keys), "a complete run that had `keep_state = true`");
    assert_refused(kept(3600.0).scenario(keys), "that run ended at 3600 s");
    assert_refused(kept(3300.0).scenario(keys), "old/state/end/u.tif");
    let forecast: String = (55..75).map(|at| format!("2024-05-01 {}:{:02},{at}\n", at / 60, at % 60)).collect();
    let folder =
        kept(3300.0).with("old/state/end/u.tif", "").with("q.csv", format!("date,m3_s\n{forecast}2024-05-01 1:15,\n"));
    assert!(folder.scenario(keys).unwrap().inputs().contains(&folder.path("old/state/end/u.tif")));
    assert_eq!(folder.scenario(keys).unwrap().inflows[0].m3_s.peak(), 74.0);
    assert_refused(folder.scenario(&keys.replace("continue_from = 'old'", "")), "there is none from 0 s");
}

#[test]
fn a_culvert_is_read_or_refused_by_name() {
    let read = |keys: &str| Folder::new().scenario(&format!("[[culvert]]\nname = 'road'\n{keys}"));
    for (keys, words) in [
        ("line = [[105, 215], [125, 215]]\nwidth_m = 2", "needs either `diameter_m`"),
        ("line = [[105, 215]]\ndiameter_m = 1", "needs a `line` of two points"),
        ("line = [[105, 215], [106, 215]]\ndiameter_m = 1", "has both ends in one cell"),
        ("line = [[105, 215], [115, 205]]\ndiameter_m = 1", "has an end on a nodata cell"),
        ("line = [[105, 215], [125, 215]]\ndiameter_m = 1\ninvert_m = [1, 1.9]", "is buried at x = 125, y = 215"),
        ("line = [[115, 215], [105, 205]]\ndiameter_m = 1\ninvert_m = [0.9, 4]", "is buried at x = 115, y = 215"),
    ] {
        assert_refused(read(keys), &format!(r#"culvert "road" {words}"#));
    }
    let keys = "line = [[105, 215], [125, 215]]\ndiameter_m = 4\nbarrels = 3\ninvert_m = [0.95, 3.5]";
    let culverts = read(&format!("{keys}\n[[culvert]]\nname = 'road'\n{keys}\n[[culvert]]\n{keys}")).unwrap().culverts;
    assert_eq!(Vec::from_iter(culverts.iter().map(|it| it.name.as_str())), ["road", "road (2)", "culvert 3"]);
    assert_eq!((culverts[0].barrels, culverts[0].length_m, culverts[0].invert_m), (3.0, 20.0, Some([0.95, 3.5])));
}

#[test]
fn a_culverts_ends_are_on_their_own_sides_of_a_levee_and_off_the_bank() {
    let head = "ncols 7\nnrows 2\nxllcorner 0\nyllcorner 0\ncellsize 10\n";
    let folder = Folder::new().with("t.asc", format!("{head}{}", "0 0 0 3 3 0 0\n".repeat(2)));
    let read = |keys: &str| folder.scenario(&format!("[[culvert]]\ndiameter_m = 1\n{keys}"));
    assert_refused(read("line = [[25, 5], [49, 5]]"), "culvert 1 ends on a bank at x = 49, y = 5");
    assert!(read("line = [[25, 5], [49, 5]]\ninvert_m = [0, 3]").is_ok());
    let levee = "[[weir]]\nline = [[14, 0], [14, 20]]\ncrest_m = 5";
    let ends = read(&format!("line = [[11, 5], [19, 5]]\n{levee}")).unwrap().culverts[0].ends;
    assert_eq!(ends.map(|end| end.col), [0, 1]);
    assert_refused(read(&format!("line = [[14, 5], [25, 5]]\n{levee}")), "which is on the line of weir 1");
}

#[test]
fn infiltration_is_a_number_a_raster_or_a_law_of_either() {
    let folder = Folder::new();
    let read = |value: &str| folder.scenario(&format!("infiltration_mm_h = {value}"));
    let first_cell = |value: &str| {
        let soil = read(value).unwrap().soil.unwrap();
        soil.parameters.map(|field| field.read(ledgerline_flood_io::Window::new(0, 0, 1, 1)).unwrap()[0])
    };
    assert!(read("3.6").unwrap().soil.is_none());
    let horton = "{ model = 'horton', initial_mm_h = 36, final_mm_h = 't.asc', decay_per_h = 3.6 }";
    let green_ampt = "{ model = 'green-ampt', conductivity_mm_h = 3.6, suction_mm = 't.asc', deficit = 0.3 }";
    crate::assert_near(&first_cell("{ file = 't.asc', unit = 'in/h' }"), &[0.0254 / 3600.0, 0.0, 0.0], 1e-9, "rate");
    crate::assert_near(&first_cell(horton), &[1e-5, 1.0 / 3.6e6, 1e-3], 1e-9, horton);
    crate::assert_near(&first_cell(green_ampt), &[1e-6, 0.001, 0.3], 1e-9, green_ampt);
    assert_refused(read(&green_ampt.replace("0.3", "'t.asc'")), "`deficit` is 2 at x = 115");
    assert_refused(read(&horton.replace("'t.asc'", "50")), "`initial_mm_h` is less than");
    assert_refused(read(&horton.replace("horton", "philip")), "expected one of `horton`, `green-ampt`");
    let losses = "{ model = 'initial-continuing', initial_mm = 't.asc', continuing_mm_h = 3.6 }";
    crate::assert_near(&first_cell(losses), &[0.001, 1e-6, 0.0], 1e-9, losses);
    crate::assert_near(&first_cell("{ model = 'curve-number', cn = 60 }"), &[60.0, 0.0, 0.0], 1e-9, "cn");
    assert_refused(read("{ model = 'curve-number', cn = 0.75 }"), "`cn`");
}

#[test]
fn a_line_may_come_from_geojson() {
    let feature =
        |name: &str, geometry: &str| format!(r#"{{"properties": {{"Name": "{name}"}}, "geometry": {geometry}}}"#);
    let plain = r#"{"type": "LineString", "coordinates": [[110, 200, 7], [120, 220, 7]]}"#;
    let far = r#"{"type": "MultiLineString", "coordinates": [[[-114.0, 46.8], [-114.1, 46.9]]]}"#;
    let both = format!(r#"{{"features": [{}, {}]}}"#, feature("near", plain), feature("far", far));
    let folder = Folder::new().with("one.geojson", plain).with("both.geojson", both);
    let read = |line: &str| folder.scenario(&format!("[[section]]\nname = 's'\nline = {line}"));
    for line in ["'one.geojson'", "{ file = 'both.geojson', name = 'near' }"] {
        assert_eq!(read(line).unwrap().sections[0].faces, read("[[110, 200], [120, 220]]").unwrap().sections[0].faces);
        assert_eq!(read(line).unwrap().inputs().len(), 3);
    }
    assert_refused(read("'both.geojson'"), "it has 2 lines, and not one");
    assert_refused(read("{ file = 'both.geojson', name = 'far' }"), "seems to be in degrees");
    assert_refused(read("'t.asc'"), "it is not GeoJSON");
}

/// The faces of a section along a `line`.
fn faces(folder: &Folder, terrain: &str, line: &str) -> ledgerline_flood_io::Result<Vec<ledgerline_flood_io::Face>> {
    let keys = format!("vertical_unit = 'm'\n[[section]]\nname = 's'\nline = {line}");
    Ok(folder.scenario_on(terrain, &keys)?.sections.remove(0).faces)
}

/// A terrain at a point of a system, and a line on it, which GDAL has written to `line.geojson` with some options.
fn exported(system: &str, [x, y]: [f64; 2], form: &str, options: &str) -> (Folder, String) {
    let line = format!("{:?}", [[x + 23.0, y + 22.0], [x + 373.0, y + 22.0], [x + 373.0, y + 352.0]]);
    let folder = Folder::new().with_flat("f.tif", 1.0, &format!("{} {form}", crate::systems::placed(system, x, y)));
    let folder = folder.with("own.geojson", format!(r#"{{"type": "LineString", "coordinates": {line}}}"#));
    folder.run(&format!("ogr2ogr -f GeoJSON -s_srs {system} {options} line.geojson own.geojson"));
    (folder, line)
}

#[test]
fn a_line_in_any_system_lies_where_gdal_drew_it() {
    let standard = "-t_srs EPSG:4326 -lco RFC7946=YES -lco COORDINATE_PRECISION=13";
    for (system, corner, options) in [
        ("EPSG:32632", [5e5, 5.5e6], standard),
        ("EPSG:32632", [5e5, 5.5e6], "-t_srs EPSG:4326"),
        ("EPSG:32632", [5e5, 5.5e6], "-t_srs EPSG:32632"),
        ("EPSG:32632", [7e5, 5.5e6], "-t_srs EPSG:32633"),
        ("EPSG:25832", [5e5, 5.5e6], "-t_srs EPSG:3857"),
        ("EPSG:25832", [5e5, 5.5e6], "-t_srs EPSG:4258"),
        ("EPSG:28356", [3.8e5, 6.35e6], standard),
        ("EPSG:2263", [1e6, 2e5], "-t_srs EPSG:4269"),
        ("EPSG:26912", [4e5, 4.5e6], standard),
        ("EPSG:2193", [1.57e6, 5.18e6], "-t_srs EPSG:4167"),
        ("EPSG:27700", [4e5, 3e5], "-t_srs EPSG:27700+5701"),
        ("EPSG:2056", [2.6e6, 1.2e6], "-t_srs EPSG:4150"),
    ] {
        for form in ["", "-of AAIGrid"] {
            let (folder, line) = exported(system, corner, form, options);
            let got =
                faces(&folder, "f.tif", "'line.geojson'").unwrap_or_else(|error| panic!("{system} {form}: {error}"));
            assert_eq!(got, faces(&folder, "f.tif", &line).unwrap(), "{system} {options} {form}");
        }
    }
}

#[test]
fn a_datum_is_shifted_only_if_the_shift_is_known_to_half_a_cell() {
    let (folder, line) = exported("EPSG:2100", [5e5, 4.2e6], "", "-t_srs EPSG:4326");
    assert_eq!(faces(&folder, "f.tif", "'line.geojson'").unwrap(), faces(&folder, "f.tif", &line).unwrap());

    folder.run("gdal_translate -outsize 400 400 f.tif fine.tif");
    let refusal = faces(&folder, "fine.tif", "'line.geojson'").unwrap_err().to_string();
    let (what, command) = refusal.split_once("\n  ").unwrap();
    assert!(what.contains("not known here to half a cell"), "{what}");
    folder.run(command);
    assert_eq!(faces(&folder, "fine.tif", "'fixed.geojson'").unwrap().len(), 680);
}

#[test]
fn a_crs_that_does_not_fit_its_line_is_refused() {
    let (folder, line) = exported("EPSG:25832", [5e5, 5.5e6], "", "-t_srs EPSG:25832");
    for name in ["urn:ogc:def:crs:OGC:1.3:CRS84", "EPSG:25833", "ESRI:102003"] {
        let crs = format!(r#"{{"type": "name", "properties": {{"name": "{name}"}}}}"#);
        let json = format!(r#"{{"type": "LineString", "crs": {crs}, "coordinates": {line}}}"#);
        std::fs::write(folder.path("line.geojson"), json).unwrap();
        assert_refused(faces(&folder, "f.tif", "'line.geojson'"), "delete its `crs`");
    }
}

#[test]
fn parts_that_meet_are_one_line() {
    let read = |json: &str, more: &str| {
        let folder = Folder::new().with("l.geojson", json);
        faces(&folder, "t.asc", &format!("{{ file = 'l.geojson'{more} }}"))
    };
    let multi = |parts: &str| format!(r#"{{"type": "MultiLineString", "coordinates": [{parts}]}}"#);
    let plain = |line| faces(&Folder::new(), "t.asc", line).unwrap();
    let whole = plain("[[100, 210], [110, 210], [120, 210], [120, 220]]");
    let [a, b, c] = ["[[100, 210], [110, 210]]", "[[110, 210], [120, 210]]", "[[120, 210], [120, 220]]"];
    for parts in [[a, b, c], [c, a, b], [b, "[[120, 220], [120.01, 210]]", a]] {
        assert_eq!(read(&multi(&parts.join(", ")), "").unwrap(), whole, "{parts:?}");
    }
    let features = [a, b, c].map(|part| format!(r#"{{"properties": {{"name": 7}}, "geometry": {}}}"#, multi(part)));
    assert_eq!(read(&format!(r#"{{"features": [{}]}}"#, features.join(", ")), ", name = '7'").unwrap(), whole);

    let apart = multi(&format!("{a}, {c}"));
    assert_refused(read(&apart, ""), r#"line = { file = "l.geojson", part = 2 }"#);
    assert_eq!(read(&apart, ", part = 2").unwrap(), plain(c));
    let fork = multi(&format!("{a}, {b}, [[110, 210], [110, 220]]"));
    assert_refused(read(&fork, ""), "3 lines that don't join");
}
