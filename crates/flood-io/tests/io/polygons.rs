//! Domains, buildings, classes and lines from GeoJSON, GeoPackages and shapefiles, as GDAL writes them.

use ledgerline_flood_io::{Field, Scenario, Window};
use serde_json::{Value as Json, json};

use crate::systems::placed;
use crate::{Folder, assert_refused, known};

pub const UTM: &str = "EPSG:32632";
pub const CORNER: [f64; 2] = [5e5, 5.5e6];
const COVER: &str = "property = 'use', n = { road = 0.02, 'forêt' = 0.1, 7 = 0.07 }, default = 0.04";

/// A folder whose terrain, `f.tif`, is flat at 1 m, with 40 by 40 cells of 10 units from a south-west corner.
pub fn site(system: &str, [x, y]: [f64; 2]) -> Folder {
    Folder::new().with_flat("f.tif", 1.0, &placed(system, x, y))
}

pub fn open(folder: &Folder, keys: &str) -> ledgerline_flood_io::Result<Scenario> {
    folder.scenario_on("f.tif", &format!("vertical_unit = 'm'\nedges = 'closed'\n{keys}"))
}

pub fn whole(field: &Field) -> Vec<Option<f64>> {
    known(field.read(Window::new(0, 0, 40, 40)).unwrap())
}

#[track_caller]
fn roughness(folder: &Folder, file: &str) -> Vec<Option<f64>> {
    let scenario = open(folder, &format!("manning = {{ classes = '{file}', {COVER} }}"));
    whole(&scenario.unwrap_or_else(|error| panic!("{error}")).manning)
}

/// A ring around a point that is some way from the corner, with a wavy radius.
pub fn star([x, y]: [f64; 2], [east, north]: [f64; 2], radius: f64, points: u32) -> Json {
    let point = |at: u32| {
        let angle = f64::from(at % points) / f64::from(points) * std::f64::consts::TAU;
        let radius = radius * (1.0 + 0.3 * (7.0 * angle).sin());
        json!([x + east + radius * angle.cos(), y + north + radius * angle.sin(), 12.5])
    };
    (0..=points).map(point).collect()
}

pub fn square([x, y]: [f64; 2], [west, south, east, north]: [f64; 4]) -> Json {
    json!([[west, south], [east, south], [east, north], [west, north], [west, south]].map(|[dx, dy]| [x + dx, y + dy]))
}

pub fn collection(features: &[(&str, Json, Json)]) -> String {
    let feature = |(kind, coordinates, properties): &(&str, Json, Json)| {
        let geometry = if kind.is_empty() { Json::Null } else { json!({ "type": kind, "coordinates": coordinates }) };
        json!({ "type": "Feature", "properties": properties, "geometry": geometry })
    };
    json!({ "type": "FeatureCollection", "features": Vec::from_iter(features.iter().map(feature)) }).to_string()
}

/// Polygons that overlap, have holes and islands, leave the terrain, have many points, and lack a class or a geometry.
fn cover(corner: [f64; 2]) -> String {
    let star = |middle, radius, points| star(corner, middle, radius, points);
    let lake = [star([150.0, 250.0], 170.0, 3000), star([150.0, 250.0], 80.0, 40)];
    collection(&[
        ("MultiPolygon", json!([lake, [star([150.0, 250.0], 30.0, 9)]]), json!({ "use": "forêt", "n": 0.1 })),
        ("", Json::Null, json!({ "use": "road", "n": 0.02 })),
        ("Polygon", json!([star([300.0, 120.0], 110.0, 23)]), json!({ "use": "road", "n": 0.02 })),
        ("Polygon", json!([star([330.0, 60.0], 40.0, 5)]), json!({ "use": null, "n": 0.04 })),
        ("Polygon", json!([star([60.0, 40.0], 50.0, 11)]), json!({ "use": "7", "n": 0.07 })),
        ("Polygon", json!([star([90.0, 60.0], 25.0, 11)]), json!({ "use": "quarry", "n": 0.04 })),
    ])
}

/// The roughness that GDAL finds for `own.geojson`.
fn by_gdal(folder: &Folder, [x, y]: [f64; 2]) -> Vec<Option<f64>> {
    let extent = format!("-te {x} {y} {} {}", x + 400.0, y + 400.0);
    folder.run(&format!("gdal_rasterize -q -a n -init 0.04 -ot Float64 -ts 40 40 {extent} own.geojson n.tif"));
    whole(&Field::Raster(ledgerline_flood_io::Raster::open(&folder.path("n.tif")).unwrap()))
}

#[test]
fn every_format_gives_the_cells_that_gdal_finds() {
    let folder = site(UTM, CORNER).with("own.geojson", cover(CORNER));
    let right = by_gdal(&folder, CORNER);
    assert!([0.02, 0.04, 0.07, 0.1].iter().all(|&n| right.iter().filter(|it| **it == Some(n)).count() > 50));
    assert_eq!(roughness(&folder, "own.geojson"), right);
    for (file, options) in [
        ("a.gpkg", ""),
        ("b.gpkg", "-dim XYZM -nlt PROMOTE_TO_MULTI -lco GEOMETRY_NAME=shape"),
        ("c.gpkg", "-dim XY -nlt GEOMETRYCOLLECTION"),
        ("d.shp", ""),
        ("e.shp", "-dim XYM -lco ENCODING=UTF-8"),
        ("f.shp", "-dim XY -lco ENCODING=CP1252"),
        ("g.geojson", "-dim XY -lco WRITE_BBOX=YES"),
        ("h.geojsonl", "-f GeoJSONSeq -lco COORDINATE_PRECISION=12"),
    ] {
        folder.run(&format!("ogr2ogr -a_srs {UTM} {options} {file} own.geojson"));
        assert_eq!(roughness(&folder, file), right, "{file}");
    }
    folder.run("rm d.shx d.prj; for end in shp shx dbf prj cpg; do mv e.$end E.$(echo $end | tr a-z A-Z); done");
    folder.run("printf '\\2\\2' | dd of=a.gpkg bs=1 seek=18 conv=notrunc status=none # as QGIS leaves its journal");
    folder.run("(printf '\\357\\273\\277'; cat own.geojson) > bom.json; iconv -t UTF-16 own.geojson > wide.json");
    for file in ["d.shp", "E.SHP", "a.gpkg", "bom.json", "wide.json"] {
        assert_eq!(roughness(&folder, file), right, "{file}");
    }
}

#[test]
fn polygons_in_any_system_lie_where_gdal_drew_them() {
    for (system, corner, theirs) in [
        (UTM, CORNER, "EPSG:4326"),
        (UTM, [7e5, 5.5e6], "EPSG:32633"),
        ("EPSG:25832", CORNER, "EPSG:3857"),
        ("EPSG:25832", CORNER, "EPSG:3035"),
        ("EPSG:25832", CORNER, "EPSG:4258"),
        ("EPSG:2263", [1e6, 2e5], "EPSG:26918"),
        ("EPSG:26918", [5.9e5, 4.5e6], "EPSG:2263"),
        ("EPSG:26912", [4e5, 4.5e6], "EPSG:5070"),
        ("EPSG:26912", [4e5, 4.5e6], "ESRI:102003"),
        ("EPSG:28356", [3.8e5, 6.35e6], "EPSG:3577"),
        ("EPSG:2154", [7e5, 6.6e6], "EPSG:3947"),
        ("EPSG:27700", [4e5, 3e5], "EPSG:27700"),
        ("EPSG:28992", [1.5e5, 4.5e5], "EPSG:7415"),
        ("EPSG:6201", [2e6, 6e5], "EPSG:6201"),
        ("EPSG:2056", [2.6e6, 1.2e6], "EPSG:2056"),
        ("EPSG:31467", [3.5e6, 5.5e6], "EPSG:31466"),
        ("EPSG:2193", [1.57e6, 5.18e6], "EPSG:4167"),
    ] {
        let folder = site(system, corner).with("own.geojson", cover(corner));
        let right = by_gdal(&folder, corner);
        for file in ["c.gpkg", "c.shp"] {
            folder.run(&format!("ogr2ogr -s_srs {system} -t_srs {theirs} {file} own.geojson"));
            let cells = roughness(&folder, file);
            // Converted points are rounded to a thousandth of a unit.
            let differing = cells.iter().zip(&right).filter(|(got, right)| got != right).count();
            assert!(differing <= 1, "{differing} cells differ for {file} in {theirs}, on {system}");
        }
    }
}

#[test]
fn polygons_far_from_the_terrain_are_passed_over() {
    let far = |middle| ("Polygon", json!([star([0.0, 0.0], middle, 3.0, 9)]), json!({ "use": "road" }));
    let near = ("Polygon", json!([square([0.0, 0.0], [8.0, 49.0, 10.0, 50.0])]), json!({ "use": "forêt" }));
    let folder = site(UTM, CORNER).with("world.json", collection(&[near, far([-171.0, -49.0]), far([99.0, 0.0])]));
    assert_eq!(roughness(&folder, "world.json"), [Some(0.1); 1600]);
}

#[test]
fn a_cell_is_the_same_in_any_window() {
    let folder = site(UTM, CORNER).with("own.geojson", cover(CORNER));
    let keys = "domain = 'own.geojson'\nbuildings = { file = 'own.geojson', height_m = 3 }";
    let scenario = open(&folder, &format!("{keys}\nmanning = {{ classes = 'own.geojson', {COVER} }}")).unwrap();
    let terrain = Field::Raster(scenario.terrain);
    assert!(whole(&terrain).iter().all(|height| height.is_none_or(|it| it == 4.0)), "overlaps are raised once");
    for field in [terrain, scenario.manning] {
        let all = whole(&field);
        for (rows, cols) in [(1, 1), (7, 3), (2, 39), (33, 1)] {
            for (row, col) in (0..=40 - rows).flat_map(|row| (0..=40 - cols).map(move |col| (row, col))) {
                let window = Window::new(row, col, rows, cols);
                let right =
                    Vec::from_iter(all.chunks(40).skip(row).take(rows).flat_map(|it| it[col..][..cols].to_vec()));
                assert_eq!(known(field.read(window).unwrap()), right, "{window:?}");
            }
        }
    }
}

#[test]
fn polygons_whose_shared_sides_pass_through_centres_leave_no_cell_out() {
    let [x, y] = CORNER;
    let triangle = |corner: [f64; 2]| json!([[[x, y], corner, [x + 400.0, y + 205.0], [x + 205.0, y + 205.0], [x, y]]]);
    let north =
        json!([[[x, y], [x + 205.0, y + 205.0], [x + 400.0, y + 205.0], [x + 400.0, y + 400.0], [x, y + 400.0]]]);
    let halves = [("Polygon", triangle([x + 400.0, y]), json!({ "id": 1.0 })), ("Polygon", north, json!({ "ID": 2 }))];
    let read = |json: String| {
        let folder = site(UTM, CORNER).with("c.json", json);
        whole(
            &open(&folder, "manning = { classes = 'c.json', property = 'id', n = { 01 = 0.1, 2 = 0.2 } }")
                .unwrap()
                .manning,
        )
    };
    assert_eq!(read(collection(&halves)), read(collection(&[halves[1].clone(), halves[0].clone()])));
}

#[test]
fn a_shapefiles_other_files_are_inputs_and_its_deleted_rows_are_left_out() {
    let row = |west, class| ("Polygon", json!([square(CORNER, [west, 0.0, 400.0, 400.0])]), json!({ "use": class }));
    let folder =
        site(UTM, CORNER).with("own.geojson", collection(&[row(0.0, "road"), row(100.0, "7"), row(200.0, "forêt")]));
    folder.run(&format!("ogr2ogr -a_srs {UTM} -lco ENCODING=UTF-8 c.shp own.geojson"));
    let inputs = open(&folder, "domain = 'c.shp'").unwrap().inputs().to_vec();
    assert!(["shp", "shx", "dbf", "prj", "cpg"].iter().all(|end| inputs.contains(&folder.path(&format!("c.{end}")))));

    let mut table = std::fs::read(folder.path("c.dbf")).unwrap();
    let [header, record] = [8, 10].map(|at| usize::from(u16::from_le_bytes([table[at], table[at + 1]])));
    table[header + record] = b'*';
    let cells = roughness(&folder.with("c.dbf", table), "c.shp");
    assert_eq!([5, 15, 25].map(|col| cells[col]), [0.02, 0.02, 0.1].map(Some));
}

#[test]
fn soil_takes_classes_too_and_unlisted_ones_are_noted() {
    let folder = site(UTM, CORNER).with("own.geojson", cover(CORNER));
    let n = roughness(&folder, "own.geojson");
    let by_class = format!("{{ classes = 'own.geojson', {COVER} }}");
    let scenario = open(&folder, &format!("infiltration_mm_h = {by_class}")).unwrap();
    assert_eq!(
        scenario.notes,
        [r#"`infiltration_mm_h` has its `default` for these classes, which `n` doesn't list: "quarry""#]
    );
    let rates = Vec::from_iter(n.iter().map(|n| n.map(|mm_h| mm_h * (1.0 / 3_600_000.0))));
    assert_eq!(whole(&scenario.soil.unwrap().parameters[0]), rates);
    let law = format!("{{ model = 'green-ampt', conductivity_mm_h = 3, suction_mm = 100, deficit = {by_class} }}");
    assert_eq!(whole(&open(&folder, &format!("infiltration_mm_h = {law}")).unwrap().soil.unwrap().parameters[2]), n);
    let of_raster = open(&folder, "manning = { classes = 'f.tif', n = { 2 = 0.1 }, default = 0.03 }").unwrap();
    assert_eq!(whole(&of_raster.manning), [Some(0.03); 1600]);
}

#[test]
fn a_weirs_line_and_its_heights_come_from_any_format() {
    let [x, y] = CORNER;
    let points =
        [[x + 101.0, y, 2.0], [x + 151.0, y + 200.0, 3.5], [x + 151.0, y + 200.0, 4.0], [x + 131.0, y + 400.0, 3.0]];
    let parts = json!([points[..2], [points[3], points[2]]]);
    let road = ("LineString", json!([[x, y, 0], [x + 50.0, y, 0]]), json!({ "Name": "road" }));
    let folder = site(UTM, CORNER)
        .with("own.geojson", collection(&[("MultiLineString", parts, json!({ "Name": "Süd" })), road]));
    let weir = |line: &str| {
        open(&folder, &format!("[[weir]]\ncrest_m = 'line'\nline = {line}")).map(|it| format!("{:?}", it.weirs))
    };
    let right = weir(&format!("{points:?}")).unwrap();
    for (file, options) in
        [("a.shp", ""), ("b.gpkg", "-dim XYZM"), ("c.shp", "-t_srs EPSG:4326"), ("d.json", "-f GeoJSON")]
    {
        folder.run(&format!("ogr2ogr -s_srs {UTM} -t_srs {UTM} {options} {file} own.geojson"));
        assert_eq!(weir(&format!("{{ file = '{file}', name = 'Süd' }}")).unwrap(), right, "{file}");
    }
    let in_feet = |unit: &str| {
        let line = format!("line = {{ file = 'a.shp', name = 'Süd'{unit} }}");
        folder.scenario_on("f.tif", &format!("vertical_unit = 'ft'\n[[weir]]\ncrest_m = 'line'\n{line}"))
    };
    assert_refused(in_feet(""), r#"name = "Süd", unit = "?" }"#);
    assert!((in_feet(", unit = 'ft'").unwrap().weirs[0].crest_m - 4.0 * 0.3048).abs() < 0.01);
    folder.run(&format!("ogr2ogr -a_srs {UTM} -dim XYM measured.gpkg own.geojson"));
    assert_refused(weir("{ file = 'measured.gpkg', name = 'Süd' }"), "weir 1 has no height at x = 500101");
}

#[test]
fn a_geopackages_layer_is_the_only_one_that_fits_or_is_named() {
    let point = collection(&[("Point", json!(CORNER), json!({}))]);
    let folder = site(UTM, CORNER).with("own.geojson", cover(CORNER)).with("point.geojson", point);
    let add =
        |name: &str, file: &str| folder.run(&format!("ogr2ogr -append -a_srs {UTM} -nln '{name}' all.gpkg {file}"));
    add("gauges", "point.geojson");
    assert_refused(open(&folder, "domain = 'all.gpkg'"), r#"no layer of polygons. Its layers are: "gauges""#);
    add("land \"cover\"", "own.geojson");
    assert_eq!(roughness(&folder, "all.gpkg"), roughness(&folder, "own.geojson"));
    add("roads", "own.geojson -where \"use = 'road'\"");
    assert_refused(open(&folder, "domain = 'all.gpkg'"), "Choose one, as in { ..., layer = ");
    let roads = open(&folder, "domain = { file = 'all.gpkg', layer = 'Roads' }").unwrap().terrain;
    assert!((300..400).contains(&whole(&Field::Raster(roads)).iter().flatten().count()));
    assert_refused(open(&folder.with("all.gpkg-wal", "edits"), "domain = 'all.gpkg'"), "Close the program");
}

#[test]
fn bad_polygons_are_refused_with_the_key_and_the_place() {
    let one = |kind, coordinates| collection(&[(kind, coordinates, json!({}))]);
    let folder = (site(UTM, CORNER).with("own.geojson", cover(CORNER)))
        .with("far.json", one("Polygon", json!([square(CORNER, [900.0, 0.0, 990.0, 90.0])])))
        .with("tiny.json", one("Polygon", json!([square(CORNER, [1.0, 1.0, 4.0, 4.0])])))
        .with("line.json", one("LineString", json!([CORNER, [CORNER[0] + 90.0, CORNER[1] + 90.0]])))
        .with("flat.json", one("Polygon", square(CORNER, [0.0, 0.0, 90.0, 90.0])));
    folder.run(&format!(
        "for file in c.shp c.gpkg bare.shp; do ogr2ogr -a_srs {UTM} $file own.geojson; done; rm bare.dbf"
    ));
    folder.run("ogr2ogr -a_srs EPSG:32633 zone.shp own.geojson; ogr2ogr -nlt MULTISURFACE curved.gpkg c.gpkg");
    folder.run("head -c 9000 c.shp > cut.shp; head -c 9000 c.gpkg > cut.gpkg; head -c 900 own.geojson > cut.json");
    folder.run("LC_ALL=C sed 's/\"use\" TEXT/\"u\\xffe\" TEXT/' c.gpkg > garbled.gpkg");
    let classes = |file: &str, keys: &str| format!("manning = {{ classes = '{file}', {keys} }}");
    for (keys, words) in [
        ("domain = 'far.json'".to_owned(), "no polygon reaches the terrain, which spans"),
        ("domain = 'tiny.json'".to_owned(), "line 5: `domain` holds the centre of no cell"),
        ("domain = 'line.json'".to_owned(), "it has no polygon, and no closed line"),
        ("domain = 'flat.json'".to_owned(), "don't fit the `type` \"Polygon\" at line 1"),
        ("domain = 'zone.shp'".to_owned(), "which puts it off the terrain"),
        ("domain = 'curved.gpkg'".to_owned(), "feature 1: it has a type for curves"),
        ("domain = 'cut.shp'".to_owned(), "cut.shp: it is damaged: feature 0"),
        ("domain = 'cut.gpkg'".to_owned(), "it can't be read as a GeoPackage"),
        ("domain = 'garbled.gpkg'".to_owned(), "it can't be read as a GeoPackage"),
        ("domain = 'cut.json'".to_owned(), "line 5: `domain`: "),
        ("domain = { file = 'c.shp', layer = 'c' }".to_owned(), "only a GeoPackage has layers"),
        ("buildings = 'c.shp'".to_owned(), "height_m = 5"),
        ("buildings = { file = 'c.shp', height_m = -1 }".to_owned(), "`height_m` is -1"),
        ("manning = 'c.shp'".to_owned(), "`manning` takes polygons by their classes"),
        (classes("c.gpkg", "n = { road = 0.1 }"), r#"It has: "fid", "n", "use""#),
        (classes("c.shp", "property = 'usage', n = { road = 0.1 }"), r#"It has: "n", "use""#),
        (classes("bare.shp", "property = 'use', n = { road = 0.1 }"), "its .dbf, which has its properties, is missing"),
        (classes("c.shp", "property = 'use', n = { lane = 0.1 }, default = 0.1"), "lists none of the classes"),
        (classes("c.shp", "property = 'use', n = { road = 50 }"), "`manning` is 50"),
        (
            classes("c.shp", "property = 'use', n = { road = 0.1 }"),
            "has no value at x = 500005, y = 5500395, which is in",
        ),
        ("[[member]]\nname = 'a'\ndomain = 'c.shp'".to_owned(), "has `domain`, which all members share"),
    ] {
        assert_refused(open(&folder, &keys), words);
    }
}

#[test]
fn parts_of_one_feature_may_overlap() {
    // GDAL 3.6 writes the second part of some of these as if it were a hole.
    for parts in [
        &[&[[50.0, 250.0]][..], &[[150.0, 350.0]]][..],
        &[&[[20.0, 300.0]], &[[100.0, 380.0]]],
        &[&[[20.0, 300.0], [40.0, 80.0]], &[[100.0, 380.0], [320.0, 360.0]]],
        &[&[[20.0, 300.0]], &[[100.0, 390.0], [200.0, 340.0]]],
        &[&[[150.0, 250.0], [180.0, 220.0]], &[[20.0, 380.0], [100.0, 300.0]]],
    ] {
        let folder = squares(parts);
        folder.run(&format!("for end in shp gpkg; do ogr2ogr -a_srs {UTM} parts.$end own.geojson; done"));
        let right = by_gdal(&folder, CORNER);
        for file in ["own.geojson", "parts.shp", "parts.gpkg"] {
            assert!(roughness(&folder, file) == right, "{file}: {parts:?}");
        }
    }
}

/// A site with one feature. Each of its parts has some square rings, which reach from one point on the diagonal to another.
pub fn squares(parts: &[&[[f64; 2]]]) -> Folder {
    let rings =
        |part: &&[[f64; 2]]| Json::from_iter(part.iter().map(|&[from, to]| square(CORNER, [from, from, to, to])));
    let feature = ("MultiPolygon", parts.iter().map(rings).collect(), json!({ "use": "road", "n": 0.02 }));
    site(UTM, CORNER).with("own.geojson", collection(&[feature]))
}

#[test]
fn a_shapefiles_holes_are_found_whichever_way_its_rings_run() {
    let (holed, overlapping) =
        (&[[20.0, 250.0], [20.0, 80.0], [100.0, 220.0]][..], &[[200.0, 380.0], [210.0, 300.0]][..]);
    for (parts, [outlines_run_clockwise, holes_do]) in [
        (&[holed, overlapping, &[[320.0, 360.0]]][..], [true, false]),
        (&[holed, overlapping, &[[120.0, 160.0]]], [false, true]),
        (&[holed, overlapping, &[[120.0, 160.0]]], [false, false]),
    ] {
        let (folder, mut points) = (squares(parts), Vec::new());
        folder.run(&format!("ogr2ogr -a_srs {UTM} parts.shp own.geojson"));
        for (number, &[from, to]) in parts.iter().flat_map(|part| part.iter().enumerate()) {
            let mut ring: Vec<[f64; 2]> = serde_json::from_value(square(CORNER, [from, from, to, to])).unwrap();
            if if number == 0 { outlines_run_clockwise } else { holes_do } {
                ring.reverse();
            }
            points.extend(ring.into_iter().flatten().flat_map(f64::to_le_bytes));
        }
        let written = std::fs::read(folder.path("parts.shp")).unwrap();
        std::fs::write(folder.path("parts.shp"), [&written[..written.len() - points.len()], &points].concat()).unwrap();
        assert!(roughness(&folder, "parts.shp") == by_gdal(&folder, CORNER), "{outlines_run_clockwise} {holes_do}");
    }
}

/// The area of the cells that a file's footprints raise.
fn built_m2(folder: &Folder, keys: &str) -> ledgerline_flood_io::Result<usize> {
    let terrain = open(folder, &format!("buildings = {{ {keys}, height_m = 3 }}"))?.terrain;
    Ok(100 * whole(&Field::Raster(terrain)).iter().filter(|height| **height == Some(4.0)).count())
}

#[test]
fn closed_lines_are_polygons_in_every_format_and_key() {
    let (house, hall) = (square(CORNER, [10.0, 10.0, 60.0, 60.0]), square(CORNER, [100.0, 100.0, 300.0, 300.0]));
    let (yard, road) = (square(CORNER, [150.0, 150.0, 250.0, 250.0]), json!({ "use": "road" }));
    let mixed = [("Polygon", json!([house]), road.clone()), ("MultiLineString", json!([hall, yard]), road.clone())];
    let lines = [("LineString", house, road.clone()), mixed[1].clone()];
    let folder = site(UTM, CORNER).with("mixed.json", collection(&mixed)).with("lines.json", collection(&lines));
    folder.run(&format!(
        "ogr2ogr -a_srs {UTM} mixed.gpkg mixed.json; ogr2ogr -s_srs {UTM} -t_srs EPSG:4326 lines.shp lines.json"
    ));
    folder.run(&format!("ogr2ogr -a_srs {UTM} -nlt MULTILINESTRING lines.gpkg lines.json"));
    for file in ["mixed.json", "mixed.gpkg", "lines.shp", "lines.gpkg"] {
        assert_eq!(built_m2(&folder, &format!("file = '{file}'")).unwrap(), 32_500, "{file}");
        let domain = open(&folder, &format!("domain = '{file}'")).unwrap().terrain;
        assert_eq!(whole(&Field::Raster(domain)).iter().flatten().count(), 325, "{file}");
        assert_eq!(roughness(&folder, file).iter().filter(|n| **n == Some(0.02)).count(), 325, "{file}");
    }
    // As a feature of its own, the yard may be a hole or a tower. A line that only repeats an outline is neither.
    let with = |line: &Json| {
        collection(&[("Polygon", json!([hall]), road.clone()), ("LineString", line.clone(), road.clone())])
    };
    let folder = folder.with("yard.json", with(&yard)).with("twice.json", with(&hall));
    assert_refused(built_m2(&folder, "file = 'yard.json'"), "around x = 500200.0, y = 5500200.0 lies within another");
    assert_eq!(built_m2(&folder, "file = 'twice.json'").unwrap(), 40_000);
}

#[test]
fn a_fence_around_a_house_is_not_taken_for_a_building() {
    let (house, fence) = (square(CORNER, [150.0, 150.0, 250.0, 250.0]), square(CORNER, [100.0, 100.0, 300.0, 300.0]));
    let plot = collection(&[("Polygon", json!([house]), json!({})), ("LineString", fence, json!({}))]);
    let (folder, skip) = (site(UTM, CORNER).with("plot.json", plot), r#"skip = ["lines"]"#);
    assert_refused(built_m2(&folder, "file = 'plot.json'"), skip);
    assert_refused(open(&folder, "domain = 'plot.json'"), "around the polygon at x = 500200.0, y = 5500200.0");
    assert_eq!(built_m2(&folder, &format!("file = 'plot.json', {skip}")).unwrap(), 10_000);
}

#[test]
fn no_feature_on_the_terrain_is_skipped_unasked() {
    let ([x, y], road) = (CORNER, json!({ "use": "road" }));
    let house = ("Polygon", json!([square(CORNER, [10.0, 10.0, 60.0, 60.0])]), road.clone());
    let strays = |x: f64| {
        let (a, b) = ([x + 200.0, y + 200.0], [x + 300.0, y + 250.0]);
        [("Point", json!(a), "points"), ("MultiPoint", json!([a, b]), "points"), ("LineString", json!([a, b]), "lines")]
    };
    for ((kind, near, word), (_, far, _)) in strays(x).into_iter().zip(strays(x + 900.0)) {
        let [near, far] = [near, far].map(|points| collection(&[house.clone(), (kind, points, road.clone())]));
        let folder = site(UTM, CORNER).with("near.json", near).with("far.json", far);
        folder.run(&format!("ogr2ogr -s_srs {UTM} -t_srs EPSG:4326 near.gpkg near.json"));
        assert_eq!(built_m2(&folder, "file = 'far.json'").unwrap(), 2500);
        let skip = format!("skip = [{word:?}]");
        for file in ["near.json", "near.gpkg"] {
            for key in
                ["domain = { file", "buildings = { height_m = 3, file", &format!("manning = {{ {COVER}, classes")]
            {
                assert_refused(open(&folder, &format!("{key} = '{file}' }}")), &skip);
                open(&folder, &format!("{key} = '{file}', {skip} }}")).unwrap();
            }
            assert_eq!(built_m2(&folder, &format!("file = '{file}', {skip}")).unwrap(), 2500);
        }
    }
    let line = ("LineString", json!([[x + 101.0, y], [x + 101.0, y + 400.0]]), json!({}));
    let bare = collection(&[house.clone(), house]).replacen("coordinates", "arcs", 1);
    let folder = site(UTM, CORNER)
        .with("l.json", collection(&[line, ("Point", json!(CORNER), json!({}))]))
        .with("bare.json", bare);
    let weir = |keys: &str| open(&folder, &format!("[[weir]]\ncrest_m = 3\nline = {{ file = 'l.json'{keys} }}"));
    assert_refused(weir(""), r#"line = { file = "l.json", skip = ["points"] }"#);
    assert_eq!(weir(", skip = ['points']").unwrap().weirs[0].faces.len(), 40);
    assert_refused(open(&folder, "domain = 'bare.json'"), "a \"Polygon\" with no `coordinates`");
}
