//! What a client gets: the changes from a base case, return periods, levels at houses, dates and the fit.

use serde_json::{Value, json};

use crate::ensembles::{BASE, INFLOW, run};
use crate::*;

/// Input files, which a scenario names by their whole paths.
struct Files(TempDir);

impl Files {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn with(&self, name: &str, text: impl AsRef<[u8]>) -> String {
        std::fs::write(self.0.path().join(name), text).unwrap();
        format!("{:?}", self.0.path().join(name))
    }

    /// A closed terrain of cells of 5 m from (0, 0), by the x and y of their centres.
    fn terrain(&self, side: usize, bed: impl Fn(f64, f64) -> f64) -> String {
        let cell = |at: usize| bed((at % side) as f64 * 5.0 + 2.5, (side - at / side) as f64 * 5.0 - 2.5).to_string();
        let cells = Vec::from_iter((0..side * side).map(cell)).join(" ");
        let head = format!("ncols {side}\nnrows {side}\nxllcorner 0\nyllcorner 0\ncellsize 5\nNODATA_value -9999\n");
        format!("terrain = {}\nedges = 'closed'\n", self.with("t.asc", head + &cells))
    }

    fn layer(&self, name: &str, features: &[(Value, Value)]) -> String {
        let feature =
            |(shape, keys): &(Value, Value)| json!({ "type": "Feature", "geometry": shape, "properties": keys });
        let features = Vec::from_iter(features.iter().map(feature));
        self.with(name, json!({ "type": "FeatureCollection", "features": features }).to_string())
    }
}

fn square(x: f64, y: f64, side: f64) -> Value {
    json!({ "type": "Polygon", "coordinates": [[[x, y], [x + side, y], [x + side, y + side], [x, y + side], [x, y]]] })
}

fn point(x: f64, y: f64) -> Value {
    json!({ "type": "Point", "coordinates": [x, y] })
}

fn lines(run: &Run, file: &str) -> Vec<String> {
    String::from_utf8(run.bytes(file)).unwrap().lines().map(str::to_owned).collect()
}

#[test]
fn options_are_their_own_runs_and_are_compared_to_the_base_whenever_that_ends() {
    let keys = format!("{BASE}{INFLOW}maps = ['ground']\nduration_s = 400\n");
    let edits = [
        ("bund", "{ shape = [[330, 2000], [330, 3400]], width_m = 40, raise_m = 6 }"),
        ("base", ""),
        ("basin", "{ shape = [[100, 2500], [300, 2500], [300, 2900], [100, 2900], [100, 2500]], raise_m = -2 }"),
    ];
    let members =
        String::from_iter(edits.map(|(name, edit)| format!("[[member]]\nname = '{name}'\nadd.edit = [{edit}]\n")));
    let elsewhere = "[[member]]\nname = 'far'\nduration_s = 30\ninflow = [{ x = 5900, y = 50, m3_s = 200 }]\n";
    let all = run(&format!("{keys}compare_to = 'base'\n{members}{elsewhere}")).unwrap();
    let alone =
        run(&format!("{}edit = [{}]", keys.replace("['ground']", "['ground', 'max_depth']"), edits[0].1)).unwrap();
    assert!(["max_depth.tif", "ground.tif"].iter().all(|file| alone.bytes(file) == all.bytes(&format!("bund/{file}"))));
    let raised = all.map("bund/ground.tif").into_iter().zip(all.map("base/ground.tif")).map(|(own, base)| own - base);
    assert!(raised.clone().all(|by_m| by_m == 0.0 || (by_m - 6.0).abs() < 1e-3) && raised.sum::<f64>() > 600.0);

    let marks = |name: &str| {
        let [depths, levels] = ["depth", "level"].map(|it| all.map(&format!("{name}/max_{it}.tif")));
        Vec::from_iter(
            depths.into_iter().zip(levels).map(|(depth, level)| (depth as f32 >= 0.05).then_some(level as f32)),
        )
    };
    for name in ["bund", "basin", "far"] {
        let [changes, floodings] = ["level", "wet"].map(|it| all.map(&format!("{name}/{it}_change.tif")));
        for (at, (own, base)) in marks(name).into_iter().zip(marks("base")).enumerate() {
            assert_eq!(Some(changes[at] as f32).filter(|it| !it.is_nan()), own.zip(base).map(|(own, base)| own - base));
            assert_eq!(floodings[at], f64::from(own.is_some()) - f64::from(base.is_some()));
        }
        assert!(floodings.contains(&-1.0) && (name == "far" || changes.iter().any(|it| it.abs() > 0.1)), "{name}");
    }
    assert!(!all.path("base/level_change.tif").exists());
}

#[test]
fn a_return_period_has_the_greatest_depth_that_members_reach_so_often() {
    let files = Files::new();
    let event = |(mm, rate)| format!("[[member]]\nname = 'e{mm}'\nrain_mm_h = {mm}\nrate_per_year = {rate}\n");
    let events = String::from_iter([(200, 0.04), (400, 0.002), (900, 0.0), (100, 0.05), (300, 0.008)].map(event));
    let keys =
        files.terrain(4, |_, _| 1.0) + "duration_s = 3600\nmaps = []\nreturn_periods = [100, 2.5, 10, 20, 101, 500]\n";
    let all = run(&format!("{keys}{events}")).unwrap();
    for (years, depth_m) in [(2.5, 0.0), (10.0, 0.1), (20.0, 0.2), (100.0, 0.3), (101.0, 0.3), (500.0, 0.4)] {
        assert!(all.map(&format!("depth_{years}y.tif")).iter().all(|it| (it - depth_m).abs() < 1e-5), "{years}");
    }
    let refusal = run(&format!("{keys}{events}[[member]]\nname = 'base'")).unwrap_err().to_string();
    assert!(refusal.contains("`rate_per_year` for member \"base\""), "{refusal}");
}

#[test]
fn houses_and_points_get_the_level_of_the_open_ground_around_them() {
    let files = Files::new();
    // A wall parts a lake at 11 m from a hill with one at 12 m in a pit. The grid has four pieces, which meet at (1280, 120).
    let is_pit = |x: f64, y: f64| (1275.0..1280.0).contains(&x) && (115.0..120.0).contains(&y);
    let keys = files.terrain(280, |x, y| if x < 600.0 || is_pit(x, y) { 10.0 } else { 20.0 });
    let terrace = Vec::from_iter(
        (0..9).map(|at| (square(100.0 + f64::from(at % 3) * 10.0, 100.0 + f64::from(at / 3) * 10.0, 10.0), json!({}))),
    );
    let houses = [
        (square(110.0, 110.0, 10.0), json!({ "name": "=inner", "ffl": 10.25 })),
        (point(115.0, 115.0), json!({ "name": "on a roof", "ffl": "10.5" })),
        (square(300.6, 300.6, 1.0), json!({ "name": "shed", "ffl": 11.5 })),
        (square(600.1, 300.0, 20.0), json!({ "name": "on the shore" })),
        (point(602.0, 300.0), json!({ "name": "above it", "ffl": 10 })),
        (square(1280.1, 120.1, 20.0), json!({ "ffl": 10 })),
        (square(900.0, 900.0, 20.0), json!({ "name": "dry" })),
        (point(-50.0, 0.0), json!({ "name": "away" })),
    ];
    let (roofs, houses) = (files.layer("roofs.geojson", &terrace), files.layer("houses.geojson", &houses));
    let keys = format!(
        "{keys}duration_s = 1\ninitial_level_m = 11\nmaps = []\nbuildings = {{ file = {roofs}, height_m = 0.5 }}\n\
         receptors = {{ file = {houses}, floor = 'FFL' }}\n"
    );
    let right = [
        "name,level_m,over_floor_m",
        "'=inner,11,0.75",
        "on a roof,11,0.5",
        "shed,11,0",
        "on the shore,11,",
        "above it,,0",
        "6,11,1",
        "dry,,0",
    ];
    assert_eq!(lines(&run(&keys).unwrap(), "receptors.csv"), right);
    let subgrid = keys.replacen("terrain = ", "terrain = { subgrid = true, cell_m = 20, file = ", 1).replacen(
        "\nedges",
        " }\nedges",
        1,
    );
    let member = run(&format!("{subgrid}[[member]]\nname = 'a'\nsolver.block = 16")).unwrap();
    assert_eq!(lines(&member, "a/receptors.csv"), right);
}

#[test]
fn readings_have_dates_and_are_fitted_to_observations_with_gaps() {
    let files = Files::new();
    let stage =
        "time,level (cm)\n2024-02-28 23:40,116\n2024-02-28 23:50,\n2024-02-29 00:05,158.5\n2024-02-29 00:10,-9999\n";
    let keys = format!(
        "{}duration_s = 3600\nrain_mm_h = 1000\nstart = 2024-02-28T23:30:00-03:30\ndates = true\noutput_every_s = 1800\n\
         gauge = [{{ name = 'date', x = 5, y = 5, observed = {{ file = {}, time_zone = '-03:30' }} }}, {{ name = 'b', x = 15, y = 5 }}]\n\
         section = [{{ name = 's', line = [[10, 0], [10, 20]], observed = [[100, -1], [200, 1]] }}]",
        files.terrain(4, |_, _| 1.0),
        files.with("stage.csv", stage)
    );
    let run = run(&keys).unwrap();
    let dates =
        Vec::from_iter(lines(&run, "levels.csv").into_iter().map(|it| it.rsplit(',').next().unwrap().to_owned()));
    assert_eq!(dates, ["date_", "2024-02-28T23:30:00-03:30", "2024-02-29T00:00:00-03:30", "2024-02-29T00:30:00-03:30"]);
    let fit = lines(&run, "fit.csv");
    assert_eq!(
        [&fit[0], &fit[2]],
        ["name,observations,peak_error,peak_time_error_s,mean_error,rmse,nse", "s,2,-1,-100,0,1,0"]
    );
    let errors_m = [1.0 + 1.0 / 6.0 - 1.16, 1.0 + 35.0 / 60.0 - 1.585];
    let right = [2.0, errors_m[1], 0.0, (errors_m[0] + errors_m[1]) / 2.0, rmse(errors_m.into_iter()), 0.9995];
    assert!(
        fit[1].split(',').skip(1).zip(right).all(|(it, right)| (it.parse::<f64>().unwrap() - right).abs() < 1e-4),
        "{fit:?}"
    );
}
