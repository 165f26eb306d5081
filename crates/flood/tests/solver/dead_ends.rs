//! Every kept state can be continued, if need be with the line that a refusal proposes.

use crate::site::Site;
use crate::*;

/// The line with a key that a refusal proposes.
pub fn proposed<'a>(refusal: &'a str, key: &str) -> &'a str {
    let start = refusal.rfind(&format!("{key} = ")).unwrap_or_else(|| panic!("{refusal}"));
    refusal[start..].split(['`', '\n']).next().unwrap()
}

/// A fixture's terrain and scenario, and the folder of the results that an earlier release made of them.
struct Old {
    site: Site,
    keys: String,
    results: PathBuf,
}

impl Old {
    fn open(fixture: &str, scenario: &str, results: &str) -> Self {
        let (folder, site) =
            (PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(fixture), tempfile::tempdir());
        let (site, text) = (Site(site.unwrap()), |file: &str| std::fs::read_to_string(folder.join(file)).unwrap());
        site.write("bed.asc", text("bed.asc"));
        let keys = Vec::from_iter(text(scenario).lines().filter(|it| !it.starts_with("duration_s")).map(str::to_owned));
        Self { site, keys: keys.join("\n") + "\n", results: folder.join(results) }
    }

    fn solve(&self, first: Option<&std::path::Path>, duration_s: u32, keys: &str) -> Result<Run, String> {
        let first = first.map_or(String::new(), |first| format!("continue_from = {first:?}"));
        let scenario = self.site.scenario(&format!("{first}\nduration_s = {duration_s}\n{keys}"));
        let run = Model::new(scenario.map_err(|error| error.to_string())?).and_then(Run::with_any_maps);
        run.inspect(Run::assert_balanced).map_err(|error| format!("{error:#}"))
    }
}

const BARRIER: &str = "[[weir]]\nline = [[200, 20], [200, 60]]\ncrest_m = 1\n";

#[test]
fn breaches_by_level_of_0_7_0_go_on_as_they_were() {
    for (cells, starts_s) in [("plain", [208, 312]), ("subgrid", [207, 305])] {
        let old = Old::open("kept-triggers", &format!("{cells}.toml"), cells);
        let second = old.solve(Some(&old.results), 700, &old.keys).unwrap();
        let third = old.solve(Some(second.0.path()), 800, &old.keys).unwrap();
        let walled = old.solve(Some(&old.results), 700, &(old.keys.clone() + BARRIER)).unwrap();
        for notes in [second, third, walled].map(|run| run.notes()) {
            assert_eq!(notes.matches("started at").count(), 2, "{notes}");
            assert!(notes.contains(&format!("weir 3 started at {} s", starts_s[0])), "{notes}");
            assert!(notes.contains(&format!("weir 1 started at {} s", starts_s[1])), "{notes}");
        }
    }
}

#[test]
fn a_subgrid_flood_takes_other_weirs_after_a_breach_but_no_other_notch() {
    let old = Old::open("kept-triggers", "subgrid.toml", "subgrid");
    let own = old.solve(None, 600, &old.keys).unwrap();
    for first in [own.0.path(), &old.results] {
        let walled = old.solve(Some(first), 700, &(old.keys.clone() + BARRIER)).unwrap();
        assert!(walled.notes().contains("the weirs or bridges"));
        let deeper = old.solve(Some(first), 700, &old.keys.replace("crest_m = 0.5", "crest_m = 0.4"));
        assert!(deeper.unwrap_err().contains("the notches that its breaches have cut"));
    }
}

#[test]
fn a_subgrid_state_of_0_6_1_with_a_notch_takes_the_width_that_its_bridge_is_asked_for() {
    let old = Old::open("kept-bridge", "first.toml", "");
    let refusal = old.solve(Some(&old.results), 120, &old.keys).unwrap_err();
    let keys = old.keys.replace("deck_m = 11.5", &format!("deck_m = 11.5, {}", proposed(&refusal, "width_m")));
    let second = old.solve(Some(&old.results), 120, &keys).unwrap();
    old.solve(Some(second.0.path()), 140, &keys).unwrap();
}

#[test]
fn each_line_that_a_refusal_proposes_is_taken() {
    for cells in ["plain", "subgrid"] {
        let old = Old::open("kept-triggers", &format!("{cells}.toml"), cells);
        let own = old.solve(None, 600, &old.keys).unwrap();
        for first in [own.0.path(), &old.results] {
            for (mistake, key) in [
                ("arrival_depth_m = 0.2", "arrival_depth_m"),
                ("maxima_from_s = 100", "maxima_from_s"),
                ("maps = ['max_depth', 'duration_s']", "maps"),
            ] {
                let refusal = old.solve(Some(first), 620, &format!("{mistake}\n{}", old.keys)).unwrap_err();
                old.solve(Some(first), 620, &format!("{}\n{}", proposed(&refusal, key), old.keys)).unwrap();
            }
            let moved =
                |start: &str| old.keys.replace("level_m = 1, x = 100, y = 40", &format!("{start}, x = 100, y = 10"));
            let keys =
                |start: &str| moved(start).replace("level_m = 2.8, x = 100, y = 40", "level_m = 2.8, x = 100, y = 66");
            let refusal = old.solve(Some(first), 620, &keys("level_m = 1")).unwrap_err();
            old.solve(Some(first), 620, &keys(proposed(&refusal, "time_s"))).unwrap();
        }
    }
}
