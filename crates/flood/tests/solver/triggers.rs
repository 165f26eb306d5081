//! Breaches that start at a level.

use crate::same_bits::assert_same_at_every_cut;
use crate::site::Site;
use crate::*;

/// A river that rises by 1 m in 1,000 s against a levee of 3 m, which may stand on a bank as high.
fn polder(has_bank: bool, breach: &str, more: &str) -> (Site, String) {
    let site = Site::new([40, 60], 10.0, |cell| if has_bank && (23..=24).contains(&cell.col) { 3.0 } else { 0.0 });
    let keys = format!(
        "duration_s = 2600\nedges = 'closed'\noutput_every_s = 20\n{more}\n[[level]]\nedge = 'west'\nlevel_m = [[0, 0], [2500, 2.5]]\n\
         [[weir]]\nline = [[240, 0], [240, 400]]\ncrest_m = 3\nbreach = {{ x = 240, y = 200, width_m = 30, {breach} }}\n\
         [[gauge]]\nname = 'river'\nx = 225\ny = 205\n[[section]]\nname = 'polder'\nline = [[300, 0], [300, 400]]\n"
    );
    (site, keys)
}

fn started_s(run: &Run) -> Option<f64> {
    Some(run.notes().split_once("started at ")?.1.split_once(' ')?.0.parse().unwrap())
}

#[test]
fn a_breach_starts_once_its_water_is_at_its_level_and_then_goes_like_one_of_that_time() {
    for (has_bank, more) in [(false, "duration_s = 0"), (true, "crest_m = 0.5, duration_s = 100")] {
        let solve = |start: String| {
            let (site, keys) = polder(has_bank, &format!("{start}, {more}"), "");
            site.solve(&keys)
        };
        let (run, never) = (solve("level_m = 2".to_owned()), solve("level_m = 2.9".to_owned()));
        let reached_s = never.readings().iter().find(|row| row[1] >= 2.0).unwrap()[0];
        let start_s = started_s(&run).unwrap();
        assert!((reached_s - 20.0..reached_s + 60.0).contains(&start_s), "at {start_s} s, and not {reached_s} s");
        assert!(started_s(&never).is_none() && never.map("max_depth.tif")[20 * 60 + 26] == 0.0);
        let through_m3 = |run: &Run| run.rows("sections.csv").iter().map(|row| 20.0 * row[1]).sum::<f64>();
        assert_within(through_m3(&run), through_m3(&solve(format!("time_s = {start_s}"))), 0.01);
    }
}

#[test]
fn such_a_breach_has_the_same_bits_in_any_blocks_and_when_continued_before_during_and_after_it() {
    // Rain wets the bank's top, which is over the level.
    let (site, keys) = polder(true, "level_m = 2, crest_m = 0.5, duration_s = 100", "rain_mm_h = 20");
    let scenario = site.scenario(&keys).unwrap();
    let start_s = started_s(&Run::of(&scenario)).unwrap();
    assert!(start_s > 1900.0, "{start_s} s");
    assert_same_at_every_cut(&scenario, &[], &[1000.0, start_s - 9.0, start_s + 30.0, 2550.0]);
}

#[test]
fn each_member_has_its_own_start() {
    let members = "[[member]]\nname = 'low'\nduration_s = 1500\n[[member]]\nname = 'high'";
    let (site, keys) = polder(true, "level_m = 2, crest_m = 0.5", "");
    let (run, all) =
        (Run(tempfile::tempdir().unwrap()), Model::new(site.scenario(&(keys.clone() + members)).unwrap()).unwrap());
    let mut flow = Flow::sequential(Some(run.0.path()));
    let outcome = solve(&mut flow, all.with_legs_of(std::time::Duration::from_millis(2)));
    flow.close(outcome).unwrap();
    assert!(run.bytes("high/max_level.tif") == site.solve(&keys).bytes("max_level.tif"));
    assert!(run.rows("low/sections.csv").iter().all(|row| row[1] == 0.0));
}

#[test]
fn a_start_that_is_in_doubt_is_refused() {
    for (breach, words) in [
        ("duration_s = 9", "either a `time_s` or a `level_m`"),
        ("time_s = 9, level_m = 2", "either a `time_s` or a `level_m`"),
        ("level_m = -1", "not above the ground beside it"),
    ] {
        let (site, keys) = polder(false, breach, "");
        site.assert_refused(&keys, words);
    }
}
