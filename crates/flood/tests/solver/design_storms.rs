//! Members in waves, the maps of `[reduce]`, and members that fail.

use serde_json::Value;

use crate::ensembles::{BASE, run};
use crate::*;

const SMALL: &str = "terrain = { seed = 1, rows = 20, cols = 30, cell_m = 20 }\nduration_s = 300\n";

fn report(run: &Run) -> Value {
    run.json("report.json")
}

/// The checksums of the flood's own files.
pub fn files(run: &Run) -> serde_json::Map<String, Value> {
    let mut files = report(run)["checksums"].as_object().unwrap().clone();
    files.retain(|name, _| !["reads.bin", "tiles.jsonl"].contains(&&**name));
    files
}

/// Rivers at two ends of the grid, so that some members have no tiles where others have water.
const STUDY: &str = "edges = 'closed'\nmaps = ['max_depth', 'max_level', 'max_speed', 'max_hazard', 'duration_s', 'arrival_s']\n\
    [matrix]\nn = { smooth.manning = 0.02, rough = { manning = 0.1, solver.block = 40 } }\n\
    span = { short.duration_s = 40, long.duration_s = 90 }\n\
    river.a.inflow = [{ x = 10, y = 2700, m3_s = 400 }]\nriver.b.inflow = [{ x = 50, y = 2750, m3_s = 900 }]\n\
    river.c.inflow = [{ x = 5900, y = 50, m3_s = 200 }]\nriver.d.rain_mm_h = 400\n[reduce]\n";

#[test]
fn each_reduced_map_is_the_statistic_of_the_maps_before_it() {
    for statistics in [["median", "max", "mean"], ["mean", "median", "max"], ["max", "mean", "median"]] {
        let [river, n, span] = statistics;
        let all =
            run(&format!("{BASE}members_at_once = 3\n{STUDY}river = '{river}'\nn = '{n}'\nspan = '{span}'")).unwrap();
        for (folder, statistic, parts) in [
            ("rough-long", river, &["rough-long-a", "rough-long-b", "rough-long-c", "rough-long-d"][..]),
            ("smooth-short", river, &["smooth-short-a", "smooth-short-b", "smooth-short-c", "smooth-short-d"]),
            ("long", n, &["smooth-long", "rough-long"]),
            (".", span, &["short", "long"]),
        ] {
            for file in ["max_depth", "max_level", "max_speed", "max_hazard", "duration_s"] {
                let map = |folder: &str| {
                    Vec::from_iter(all.map(&format!("{folder}/{file}.tif")).iter().map(|it| it.max(f64::NEG_INFINITY)))
                };
                let (found, parts) = (map(folder), Vec::from_iter(parts.iter().copied().map(map)));
                for (at, &found) in found.iter().enumerate() {
                    let mut values = Vec::from_iter(parts.iter().map(|part| part[at]));
                    values.sort_by(f64::total_cmp);
                    let (right, margin) = match statistic {
                        "median" => (values[values.len() / 2], 0.0),
                        "max" => (values[values.len() - 1], 0.0),
                        _ => (values.iter().sum::<f64>() / values.len() as f64, 1e-7),
                    };
                    assert!(
                        found == right || (found / right - 1.0).abs() < margin,
                        "{folder}/{file}: {found}, {values:?}"
                    );
                }
                // No cell is wet in all members, so none has a mean level.
                let may_be_empty = file == "max_level" && river == "mean";
                assert!(may_be_empty || found.iter().any(|value| *value > 0.0), "{folder}/{file} is empty");
            }
        }
        assert!(!files(&all).contains_key("long/arrival_s.tif") && files(&all).contains_key("flooded_share.tif"));
    }
}

#[test]
fn the_files_are_the_same_in_waves_of_any_width() {
    let lines = "river = 'mean'\nn = 'median'";
    let [one, five, all] = [1, 5, 99].map(|width| {
        let run = run(&format!("{BASE}members_at_once = {width}\nsnapshots_s = [0, 20]\n{STUDY}{lines}")).unwrap();
        (files(&run), ["notes", "steps", "cell_updates"].map(|key| report(&run)[key].take()))
    });
    assert!(one == five && one == all);
    assert!(
        ["max_depth.tif", "long/max_depth.png", "rough-long-c/depth_000020s.tif"]
            .iter()
            .all(|it| one.0.contains_key(*it))
    );
}

#[test]
fn members_of_a_wide_wave_have_the_files_of_their_own_runs() {
    let keys = format!("{BASE}duration_s = 100\nrain_mm_h = 200\ninfiltration_mm_h = 7\n");
    let (alone, all) = (run(&keys).unwrap(), run(&format!("{keys}[matrix]\nn = {:?}", Vec::from_iter(0..32))).unwrap());
    assert!(files(&alone).keys().all(|file| all.bytes(&format!("31/{file}")) == alone.bytes(file)));
}

#[test]
fn a_member_that_fails_loses_only_the_maps_that_need_it() {
    let matrix = |flows: &str| {
        let keys =
            "terrain = { rows = 4, cols = 4, cell_m = 100 }\nedges = 'closed'\nmembers_at_once = 2\nkeep_state = true";
        let spans = "span = { long.duration_s = 3600, short.duration_s = 300 }";
        run(&format!("{keys}\n[matrix]\n{flows}\n{spans}\n[reduce]\nspan = 'max'\nflow = 'median'")).unwrap()
    };
    let calm = "flow.calm.rain_mm_h = 30";
    let all = matrix(&format!("flow.wild.inflow = [{{ line = [[50, 0], [50, 400]], m3_s = 1e6 }}]\n{calm}"));
    let error = report(&all)["error"].as_str().unwrap().to_owned();
    assert!(
        error.starts_with("1 of 4 members") && error.contains("\"wild-long\": the flow turned unstable"),
        "{error}"
    );
    let mut folders = Vec::from_iter(files(&all).keys().map(|name| name.split('/').next().unwrap().to_owned()));
    folders.dedup();
    assert_eq!(folders, ["calm-long", "calm-short", "calm", "wild-short"]);
    let sound = matrix(calm);
    assert!(report(&sound).get("error").is_none());
    assert!(["calm/max_depth.tif", "calm-long/volume.json"].iter().all(|file| all.bytes(file) == sound.bytes(file)));
}

#[test]
fn members_of_later_waves_continue_their_namesakes() {
    let matrix = "members_at_once = 1\n[matrix]\nrain = { a.rain_mm_h = 50, b.rain_mm_h = 90, c.rain_mm_h = 70 }\n[reduce]\nrain = 'median'";
    let first = run(&format!("{}keep_state = true\n{matrix}", SMALL.replace("300", "200"))).unwrap();
    let rest = run(&format!("{SMALL}continue_from = {:?}\n{matrix}", first.0.path())).unwrap();
    assert_eq!(files(&rest), files(&run(&format!("{SMALL}{matrix}")).unwrap()));
}

#[test]
fn the_last_member_is_refused_before_the_first_takes_a_step() {
    let folder = tempfile::tempdir().unwrap();
    let house = r#"{"type": "Polygon", "coordinates": [[[0, 0], [600, 0], [600, 400], [0, 400], [0, 0]]]}"#;
    std::fs::write(folder.path().join("house.geojson"), house).unwrap();
    let first = run(&format!("{SMALL}keep_state = true\nrain_mm_h = 900")).unwrap();
    let built = format!(
        "duration_s = 400\ncontinue_from = {:?}\nbuildings = {{ file = 'house.geojson', height_m = 3 }}",
        first.0.path()
    );
    for (keys, words) in [
        ("inflow = [{ x = 300, y = 200, m3_s = 1 }]", "must say where water may leave"),
        (&built, "the terrain has changed"),
    ] {
        let members = format!("[[member]]\nname = 'a'\n[[member]]\nname = 'z'\n{keys}");
        std::fs::write(folder.path().join("s.toml"), format!("{SMALL}rain_mm_h = 900\nmembers_at_once = 1\n{members}"))
            .unwrap();
        let model = Model::new(Scenario::open(&folder.path().join("s.toml")).unwrap()).unwrap();
        let error =
            ledgerline_flood::solve_watched(&mut Flow::sequential(None), model, |_| panic!("a round has begun"));
        let error = format!("{:#}", error.unwrap_err());
        assert!(error.contains("member \"z\"") && error.contains(words), "{error}");
    }
}
