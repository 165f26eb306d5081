//! Coordinate systems, in every form that GDAL and ArcGIS store them.

use crate::maps::write;
use crate::{Folder, assert_near, assert_refused};

/// As a GeoTIFF's keys, then as three kinds of well-known text: in a citation, an `.aux.xml` and a `.prj`.
const FORMS: [&str; 4] = ["", "-co GEOTIFF_KEYS_FLAVOR=ESRI_PE", "-co PROFILE=BASELINE", "-of AAIGrid"];

/// The options that put a grid of 400 map units at a point of a system.
pub fn placed(system: &str, x: f64, y: f64) -> String {
    format!("-a_srs '{system}' -a_ullr {x} {} {} {y}", y + 400.0, x + 400.0)
}

#[test]
fn a_projection_is_judged_by_its_scale_at_the_terrain() {
    for (system, x, y, is_true) in [
        ("EPSG:32611", 7e5, 5e6, true),
        ("EPSG:32611", 2.5e6, 5e6, false),
        ("EPSG:3857", 1e6, 1e5, true),
        ("EPSG:3857", 1e6, 3e6, false),
        ("EPSG:3395", 1e6, 8_362_699.0, false),
        ("EPSG:4087", 1e6, 5e6, false),
        ("EPSG:6933", 1e6, 6e6, false),
        ("EPSG:3413", 0.0, -2e6, true),
        ("EPSG:3031", 0.0, 1e5, false),
        ("EPSG:5070", 1.5e6, 4e5, true),
        ("EPSG:3035", 3.5e6, 3.2e6, true),
        ("EPSG:3034", 4e6, 2.8e6, false),
        ("EPSG:27700", 5e5, 2e5, true),
        ("EPSG:27572", 6e5, 2.4e6, true),
        ("EPSG:2056", 2.6e6, 1.2e6, true),
        ("EPSG:5514", -7e5, -1e6, true),
        ("EPSG:2263", 1e6, 2e5, true),
        ("EPSG:6247", 1e5, 1e5, true),
        ("EPSG:27200", 2.5e6, 6e6, true),
        ("EPSG:9473", 1.5e6, -3.8e6, true),
        ("ESRI:54008", 5e6, 5e6, false),
        ("ESRI:54009", 5e6, 5e6, false),
        ("ESRI:102100", 1e6, 8e6, false),
        ("+proj=merc +lat_ts=60 +datum=WGS84", 0.0, 4.19e6, true),
        ("+proj=merc +datum=WGS84", 0.0, 8.36e6, false),
        ("+proj=tmerc +lon_0=11 +x_0=3000000 +units=us-ft +ellps=GRS80", 1e7, 1.6e7, true),
        ("+proj=tmerc +k=0.9 +ellps=GRS80", 0.0, 5e6, false),
        ("+proj=lcc +lat_1=44 +lat_2=49 +lat_0=46 +y_0=6000000 +ellps=GRS80", 0.0, 6e6, true),
        ("+proj=stere +lat_0=90 +lat_ts=60 +lon_0=10 +ellps=WGS84", 0.0, -3.2e6, true),
    ] {
        let folder = Folder::new().with_flat("keys.tif", 1.0, &placed(system, x, y));
        for (number, form) in FORMS.iter().enumerate() {
            let (name, keys) = (format!("{number}.tif"), "vertical_unit = 'm'\ninitial_depth = 'keys.tif'");
            folder.run(&format!("gdal_translate {form} keys.tif {name}"));
            match folder.scenario_on(&name, keys) {
                Err(error) if is_true || !error.to_string().contains("distorts") => panic!("{system} {form}: {error}"),
                result => assert_eq!(result.is_ok(), is_true, "{system} {form}"),
            }
        }
    }
}

#[test]
fn systems_without_codes_are_told_apart_by_where_they_put_the_terrain() {
    for form in FORMS {
        let folder =
            Folder::new().with_flat("t.tif", 1.0, &format!("-a_srs '+proj=tmerc +lon_0=11 +datum=WGS84' {form}"));
        let folder = folder.with_flat("d.tif", 1.0, "-a_srs '+proj=tmerc +lon_0=12 +datum=WGS84'");
        assert_refused(folder.scenario_on("t.tif", "initial_depth = 'd.tif'"), "is not the terrain's");
    }
    let folder = Folder::new().with_flat("t.tif", 1.0, "").with_flat("d.tif", 1.0, "-a_srs EPSG:2263");
    assert_refused(folder.scenario_on("t.tif", "initial_depth = 'd.tif'"), "the terrain names no coordinate system");
}

#[test]
fn a_grid_in_feet_is_known_from_any_file() {
    let arcgis = |wkt: &str| {
        let xform = format!("<GeodataXform><SpatialReference><WKT>{wkt}</WKT></SpatialReference></GeodataXform>");
        format!(r#"<PAMDataset><Metadata domain="xml:ESRI" format="xml">{xform}</Metadata></PAMDataset>"#)
    };
    let site = r#"LOCAL_CS["Site grid",UNIT["US survey foot",0.304800609601219]]"#;
    let site_2 =
        r#"ENGCRS["Site",EDATUM["d"],CS[Cartesian,2],AXIS["x",east,LENGTHUNIT["ft",0.3048006096]],AXIS["y",north]]"#;
    for (raster, sidecar, text) in [
        ("t.asc", "t.prj", site),
        ("t.asc", "t.PRJ", site_2),
        ("t.asc", "t.prj", "EPSG:2263\n"),
        (
            "t.asc",
            "t.prj",
            "Projection    STATEPLANE\r\nFipszone      3104\r\nDatum NAD83\r\nUnits FEET\r\nZunits NO\r\n",
        ),
        ("t.asc", "t.prj", "Projection UNKNOWN\nUnits 3.2808333333\n"),
        ("t.asc", "t.asc.aux.xml", &format!("<PAMDataset><SRS>{site}</SRS></PAMDataset>")),
        ("t.tif", "t.prj", site),
        ("t.tif", "t.tif.aux.xml", &arcgis(site)),
    ] {
        let folder = Folder::new().with_flat("t.tif", 1.0, "").with(sidecar, text);
        assert_refused(folder.scenario_on(raster, ""), "Add vertical_unit");
        let terrain = folder.scenario_on(raster, "vertical_unit = 'm'").unwrap().terrain;
        assert_near(&[terrain.grid().cell_m()], &[12_000.0 / 3937.0], 1e-12, text);
    }
    assert_refused(Folder::new().with("t.prj", "EPSG:4326").scenario(""), "nowhere on the globe");
    assert_refused(Folder::new().with("t.prj", "UTM 12, in feet").scenario(""), "t.prj: its coordinate system is not");
}

/// GDAL is the judge: it must put a map's corner where it puts the terrain's.
#[test]
fn maps_are_where_the_terrain_is_and_have_no_vertical_system() {
    let arcinfo = |lines: &str| format!("Projection {}\n", lines.replace(", ", "\n"));
    let cone = "Datum NAD83, Units METERS, Parameters, 29 30 0.0 /* 1st, 45 30 0.0, -96 0 0.0, 0 0 0.0, 400000.0, 0.0";
    let prjs = [
        arcinfo("UTM, Zone 12, Datum NAD83, Zunits FEET, Units METERS, Spheroid GRS1980, Parameters"),
        arcinfo("UTM, Zone 12, Datum NAD27, Units FEET, Parameters"),
        arcinfo("UTM, Zone 55, Datum WGS84, Yshift 10000000, Units METERS, Parameters"),
        arcinfo("STATEPLANE, Fipszone 2500, Datum NAD83, Units METERS, Parameters"),
        arcinfo("TRANSVERSE, Datum WGS84, Units METERS, Parameters, 0.9996, -2 30 0.0, 0 0 0.0, 400000.0, 10.0"),
        arcinfo(&format!("ALBERS, {cone}")),
        arcinfo(&format!("LAMBERT, {cone}")),
    ];
    let in_ascii = prjs.map(|prj| (Folder::new().with_flat("f.tif", 1.0, "").with("flat.prj", prj), "flat.asc"));
    let in_feet =
        FORMS.map(|form| (Folder::new().with_flat("f.tif", 1.0, &format!("-a_srs EPSG:26918+6358 {form}")), "f.tif"));
    for (folder, name) in in_ascii.into_iter().chain(in_feet) {
        let terrain = ledgerline_flood_io::Raster::open(&folder.path(name)).unwrap();
        let run = write(&terrain, (16, 16));
        let corner = |folder: &Folder, name| -> Vec<f64> {
            let said = folder.run(&format!("echo 0 0 | gdaltransform -output_xy -t_srs EPSG:4326 {name}"));
            said.split_whitespace().map(|number| number.parse().unwrap()).collect()
        };
        let case = folder.run(&format!("gdalsrsinfo -o proj4 {name}"));
        assert_near(&corner(&run, "out/d.tif"), &corner(&folder, name), 1e-7, &case);
        let info = run.run("gdalinfo out/d.tif");
        assert!(!["VERTCRS", "NAVD88"].iter().any(|word| info.contains(word)), "{info}");
        assert!(info.contains("Unit Type: m\n"), "{info}");
    }
}

#[test]
fn datums_on_one_ellipsoid_are_told_apart() {
    let open = |terrain: &str, other: &str| {
        let in_words = |system| format!("{} -of AAIGrid", placed(system, 5e5, 5e6));
        let folder =
            Folder::new().with_flat("t.asc", 1.0, &in_words(terrain)).with_flat("d.asc", 1.0, &in_words(other));
        folder.scenario("initial_depth = 'd.asc'")
    };
    open("EPSG:25832", "EPSG:32632").unwrap();
    // The Greek grid, and the same projection on ETRS89, which is 300 m from it.
    let folder = Folder::new().with_flat("t.asc", 1.0, &format!("{} -of AAIGrid", placed("EPSG:2100", 5e5, 4.2e6)));
    folder.run("cp t.asc d.asc; sed 's/GGRS_1987/ETRS_1989/g' t.prj > d.prj; ! cmp -s t.prj d.prj");
    assert_refused(folder.scenario("initial_depth = 'd.asc'"), "is not the terrain's");
}

#[test]
fn a_system_beside_a_tiff_may_not_contradict_its_own() {
    let with = |own: &str, noted: &str| {
        let folder = Folder::new().with_flat("t.tif", 1.0, &format!("-a_srs {own}"));
        let system = folder.run(&format!("gdalsrsinfo --single-line -o wkt1 {noted}"));
        let folder = folder.with("t.tif.aux.xml", format!("<PAMDataset><SRS>{system}</SRS></PAMDataset>"));
        folder.scenario_on("t.tif", "").map(|it| crate::extent(&it.terrain)[1])
    };
    assert_refused(with("EPSG:26918", "EPSG:26917"), "another coordinate system");
    assert_eq!(with("EPSG:26918+8228", "EPSG:26918").unwrap(), 0.3048);
}

#[test]
fn a_windows_letter_in_a_citation_hides_nothing_after_it() {
    let options = format!("{} -co GEOTIFF_KEYS_FLAVOR=ESRI_PE", placed("+proj=merc +datum=WGS84", 0.0, 8.36e6));
    let folder = Folder::new().with_flat("t.tif", 1.0, &options);
    let mut bytes = std::fs::read(folder.path("t.tif")).unwrap();
    let name = bytes.windows(7).position(|word| word == b"unknown").unwrap();
    bytes[name..name + 7].copy_from_slice(b"R\xe9f\xe9r\xe9e");
    let folder = folder.with("t.tif", bytes);
    let run = write(&ledgerline_flood_io::Raster::open(&folder.path("t.tif")).unwrap(), (16, 16));
    assert_eq!(run.run("gdalsrsinfo -o proj4 out/d.tif"), folder.run("gdalsrsinfo -o proj4 t.tif"));
    assert_refused(folder.scenario_on("t.tif", ""), "distorts");
}

#[test]
fn keys_may_give_angles_in_grads() {
    let folder = Folder::new().with_flat("t.tif", 1.0, &placed("EPSG:27572", 6e5, 2.4e6));
    let unnamed = r#"s/,AUTHORITY\["EPSG","27572"\]//; s/Lambert zone II/own/"#;
    folder.run(&format!("gdalsrsinfo --single-line -o wkt1 t.tif | sed '{unnamed}' > own.wkt"));
    folder.run("gdal_translate -a_srs own.wkt t.tif d.tif");
    // An older GDAL writes the latitude in degrees, though it names the grad.
    let mut bytes = std::fs::read(folder.path("d.tif")).unwrap();
    let in_degrees = |word: &[u8]| (f64::from_le_bytes(word.try_into().unwrap()) - 46.8).abs() < 1e-9;
    if let Some(at) = bytes.windows(8).position(in_degrees) {
        bytes[at..at + 8].copy_from_slice(&52f64.to_le_bytes());
    }
    folder.with("d.tif", bytes).scenario_on("t.tif", "initial_depth = 'd.tif'").unwrap();
}
