//! Tables from the features of a GIS layer.

use ledgerline_flood_io::Scenario;
use serde_json::{Value as Json, json};

use crate::polygons::{CORNER, UTM, collection, open, site, whole};
use crate::{Folder, assert_refused_with};

fn at(x: f64, y: f64) -> [f64; 2] {
    [CORNER[0] + x, CORNER[1] + y]
}

fn line(from: [f64; 2], to: [f64; 2], attributes: Json) -> (&'static str, Json, Json) {
    ("LineString", json!([at(from[0], from[1]), at(to[0], to[1])]), attributes)
}

/// All that a scenario has of its tables.
#[track_caller]
fn tables(folder: &Folder, keys: &str) -> String {
    let Scenario { weirs, culverts, pumps, bridges, gauges, sections, inflows, levels, boundaries, .. } =
        open(folder, keys).unwrap_or_else(|error| panic!("{error}"));
    format!("{:?}", (weirs, culverts, pumps, bridges, gauges, sections, inflows, levels, boundaries))
}

#[test]
fn a_layer_in_any_format_and_system_equals_its_tables() {
    let pipes = collection(&[
        line(
            [55.0, 55.0],
            [95.0, 55.0],
            json!({ "ID": 7, "dia": 0.6, "up": 1.5, "down": 1.25, "FLAP": "Yes", "owner": "town" }),
        ),
        ("", Json::Null, json!({ "ID": 8 })),
        line([55.0, 155.0], [95.0, 195.0], json!({ "ID": 9, "dia": null, "barrels": 2, "FLAP": "no" })),
        line([900.0, 155.0], [950.0, 195.0], json!({ "ID": 10 })),
    ]);
    let folder = site(UTM, CORNER).with("own.geojson", pipes);
    let right = format!(
        "[[culvert]]\nname = '7'\nline = {:?}\ndiameter_m = 0.6\ninvert_m = [1.5, 1.25]\nflap = true\nmanning = 0.02\n\
         [[culvert]]\nname = '9'\nline = {:?}\ndiameter_m = 0.9\nbarrels = 2\nmanning = 0.02",
        [at(55.0, 55.0), at(95.0, 55.0)],
        [at(55.0, 155.0), at(95.0, 195.0)]
    );
    let keys = |file| {
        let fields = "fields = { name = 'id', diameter_m = 'dia', invert_m = ['up', 'down'] }";
        format!("[[culvert]]\nfile = '{file}'\n{fields}\ndiameter_m = 0.9\nmanning = 0.02")
    };
    for (file, options) in [("a.gpkg", "-a_srs"), ("b.shp", "-dim XYZ -a_srs"), ("c.geojson", "-a_srs")] {
        folder.run(&format!("ogr2ogr {options} {UTM} {file} own.geojson"));
        assert_eq!(tables(&folder, &keys(file)), tables(&folder, &right), "{file}");
    }
    folder.run("ogr2ogr -t_srs EPSG:4326 d.gpkg a.gpkg");
    let scenario = open(&folder, &keys("d.gpkg")).unwrap();
    let ends = |scenario: &Scenario| Vec::from_iter(scenario.culverts.iter().map(|it| it.ends));
    assert_eq!(ends(&scenario), ends(&open(&folder, &right).unwrap()));
    let note = |why| format!("`culvert` leaves out the features of d.gpkg that {why}: 1");
    assert_eq!(scenario.notes, ["are off the terrain", "have no geometry"].map(note));
}

#[test]
fn every_kind_of_table_with_a_place_may_be_a_layer() {
    let (point, ends) = (at(125.0, 75.0), [at(200.0, 20.0), at(200.0, 380.0)]);
    let shore = [at(0.0, 20.0), at(0.0, 380.0)];
    for (kind, place, keys) in [
        ("gauge", Ok(point), json!({ "name": "007" })),
        ("inflow", Ok(point), json!({ "m3_s": "q.csv" })),
        ("inflow", Err(ends), json!({ "m3_s": 2.5 })),
        ("pump", Ok(point), json!({ "m3_s": 2, "on_m": 1.5 })),
        ("pump", Err(ends), json!({ "m3_s": 2 })),
        ("section", Err(ends), json!({ "name": "mid" })),
        ("weir", Err([at(200.0, -300.0), at(200.0, 700.0)]), json!({ "crest_m": 2 })),
        ("bridge", Err(ends), json!({ "soffit_m": 3, "deck_m": 4 })),
        ("level", Err(shore), json!({ "level_m": 2 })),
        ("boundary", Err(shore), json!({ "kind": "free", "slope": 0.01 })),
    ] {
        let (feature, own) = match place {
            Ok([x, y]) => (("Point", json!([x, y]), keys.clone()), format!("x = {x}\ny = {y}")),
            Err(ends) => (("LineString", json!(ends), keys.clone()), format!("line = {ends:?}")),
        };
        let folder = site(UTM, CORNER).with("a.geojson", collection(&[feature])).with("q.csv", "0,1\n3600,2\n");
        folder.run(&format!("ogr2ogr -a_srs {UTM} a.gpkg a.geojson; ogr2ogr a.shp a.gpkg"));
        let keys = String::from_iter(keys.as_object().unwrap().iter().map(|(key, value)| format!("{key} = {value}\n")));
        let right = tables(&folder, &format!("[[{kind}]]\n{keys}{own}"));
        assert_ne!(right, tables(&folder, ""));
        for file in ["a.geojson", "a.gpkg", "a.shp"] {
            assert_eq!(tables(&folder, &format!("[[{kind}]]\nfile = '{file}'")), right, "{kind} {file}");
        }
    }
}

#[test]
fn a_levee_takes_its_crest_from_its_points_and_a_breach_only_where_one_is_given() {
    let levee = |x: f64| [(20.0, 2.0), (380.0, 3.0)].map(|(y, z)| [CORNER[0] + x, CORNER[1] + y, z]);
    let features =
        [("LineString", json!(levee(100.0)), json!({ "t": 60 })), ("LineString", json!(levee(300.0)), json!({}))];
    let folder = site(UTM, CORNER).with("a.geojson", collection(&features));
    let layer = "[[weir]]\nfile = 'a.geojson'\ncrest_m = 'line'\nfields = { breach = { time_s = 't' } }\nbreach = { duration_s = 5 }";
    let weir = |x| format!("[[weir]]\nline = {:?}\ncrest_m = 'line'\n", levee(x));
    let right = format!("{}breach = {{ time_s = 60, duration_s = 5 }}\n{}", weir(100.0), weir(300.0));
    assert_eq!(tables(&folder, layer), tables(&folder, &right));
}

#[test]
fn an_error_names_its_feature() {
    let pipe = |y: f64, size: Json| line([55.0, y], [95.0, y], json!({ "dia": size }));
    let layer = |second| site(UTM, CORNER).with("a.geojson", collection(&[pipe(55.0, json!(1)), second]));
    let keys = "[[culvert]]\nfile = 'a.geojson'\nfields = { diameter_m = 'dia' }";
    for (second, words) in [
        (pipe(155.0, json!(-1)), &["diameter_m"][..]),
        (pipe(155.0, json!("0,6")), &["0,6", "diameter_m"]),
        (pipe(155.0, Json::Null), &["diameter_m"]),
        (("Point", json!(at(5.0, 5.0)), json!({})), &["skip"]),
        (line([55.0, 155.0], [955.0, 155.0], json!({ "dia": 1 })), &["spans"]),
    ] {
        assert_refused_with(open(&layer(second), keys), &[&["line 6: feature 2 of the layer"], words].concat());
    }
    let folder = layer(pipe(155.0, json!(1)));
    assert_refused_with(open(&folder, &keys.replace("'dia'", "'size'")), &["no attribute \"size\"", "\"dia\""]);
    assert_refused_with(open(&folder, &keys.replace("diameter_m", "diameter")), &["no key \"diameter\"", "diameter_m"]);
    assert_refused_with(open(&folder, "[[gauge]]\nfile = 'a.geojson'"), &["feature 1", "no point"]);
    // No water is left out in silence.
    let far = layer(line([900.0, 0.0], [950.0, 0.0], json!({})));
    assert_refused_with(open(&far, "[[inflow]]\nfile = 'a.geojson'\nm3_s = 1"), &["feature 2"]);
}

#[test]
fn members_of_one_site_have_its_tables_and_their_own_rain_and_roughness() {
    let folder = site(UTM, CORNER).with("a.geojson", collection(&[line([55.0, 55.0], [95.0, 55.0], json!({}))]));
    let keys = "[[culvert]]\nfile = 'a.geojson'\ndiameter_m = 1\n[[member]]\nname = 'a'\nrain_mm_h = 5\n\
                [[member]]\nname = 'b'\nmanning = 0.2\ninfiltration_mm_h = 3.6\n[[member]]\nname = 'c'\nculvert = []";
    let members = open(&folder, keys).unwrap().members;
    let own =
        |it: &Scenario| (it.culverts.len(), it.has_rain(), whole(&it.manning)[0].unwrap(), it.takes_standing_water());
    let right = [(1, true, 0.05, false), (1, false, 0.2, true), (0, false, 0.05, false)];
    assert_eq!(Vec::from_iter(members.iter().map(|member| own(&member.scenario))), right);
}
