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

/// A river that rises to 2 m against a wall of 4 m, and then falls to 1 m. Each of the `breaches` is in that wall.
fn walled(breaches: &[&str], (duration_s, first): (u32, Option<&Run>)) -> Result<Run> {
    let wall = "[[weir]]\nline = [[60, 0], [60, 160]]\ncrest_m = 4\n";
    let keys = format!(
        "duration_s = {duration_s}\nkeep_state = true\n{}edges = 'closed'\n\
         level = [{{ edge = 'west', level_m = [[0, 0], [400, 2], [600, 1], [900, 1]] }}]\n\
         boundary = [{{ edge = 'east', kind = 'free', slope = 0.01 }}]\n\
         section = [{{ name = 'polder', line = [[90, 0], [90, 160]] }}]\n{wall}{}",
        first.map_or(String::new(), |first| format!("continue_from = {:?}\n", first.0.path())),
        String::from_iter(breaches.iter().map(|keys| format!("{wall}breach = {{ x = 60, {keys} }}\n")))
    );
    Run::try_model(Model::new(Site::new([40, 30], 4.0, |_| 0.0).scenario(&keys)?)?)
}

fn last_m3_s(run: &Run) -> f64 {
    run.rows("sections.csv").last().unwrap()[1].abs()
}

#[test]
fn two_stages_at_one_place_each_keep_their_own_start() {
    let (low, high) = ("level_m = 1, y = 80, width_m = 20, crest_m = 2.5", "level_m = 3, y = 80, width_m = 20");
    for before in [&[low, high][..], &[high, low], &[low]] {
        let last = walled(&[low, high], (900, Some(&walled(before, (700, None)).unwrap()))).unwrap();
        assert_eq!((last_m3_s(&last), last.notes().matches("started at").count()), (0.0, 1), "{}", last.notes());
    }
}

#[test]
fn a_started_breach_stays_open_when_it_is_changed_and_is_asked_about_when_it_has_moved() {
    let first = walled(&["level_m = 1.8, y = 80, width_m = 20"], (700, None)).unwrap();
    let next = |breaches: &[&str]| walled(breaches, (900, Some(&first)));
    let changed = next(&["level_m = 1.9, y = 82, width_m = 26"]).unwrap();
    assert!(last_m3_s(&changed) > last_m3_s(&first) && changed.notes().contains("reached 1.8 m"));
    // The past peak starts no new breach, and a levee may be mended.
    let added = next(&["level_m = 1.5, y = 20, width_m = 8", "level_m = 1.8, y = 80, width_m = 20"]).unwrap();
    assert_eq!(added.notes().matches("started at").count(), 1);
    assert!(last_m3_s(&next(&[]).unwrap()) < 0.2 * last_m3_s(&first));

    let refusal = next(&["level_m = 1.8, y = 130, width_m = 20"]).unwrap_err().to_string();
    let moved = next(&[&format!("{}, y = 130, width_m = 20", crate::dead_ends::proposed(&refusal, "time_s"))]).unwrap();
    assert_within(last_m3_s(&moved), last_m3_s(&first), 0.1);
}

#[test]
fn a_notch_of_an_earlier_breach_does_not_raise_the_level_that_is_read() {
    let (site, keys) = polder(true, "level_m = 2.8, crest_m = 0.5", "");
    let earlier = "[[weir]]\nline = [[240, 0], [240, 400]]\ncrest_m = 3\n\
                   breach = { x = 240, y = 200, width_m = 10, time_s = 100, crest_m = 1 }";
    // The bank's top is under that level, which the river never reaches.
    let lower = Site::new([40, 60], 10.0, |cell| if (23..=24).contains(&cell.col) { 2.7 } else { 0.0 });
    for site in [site, lower] {
        assert_eq!(started_s(&site.solve(&(keys.clone() + earlier))), None);
    }
}

#[test]
fn a_wave_that_passes_the_level_between_two_looks_starts_the_breach() {
    let site = Site::new([6, 120], 100.0, |cell| (cell.col as f64 / 3.0 - 30.0).min(0.0));
    for late_s in (0..160).step_by(20) {
        let wave =
            (0..=30).map(|at| [f64::from(10 * at + late_s + 1), (f64::from(at) * 6.0).to_radians().sin().powi(2)]);
        let run = site.solve(&format!(
            "duration_s = 1200\nedges = 'closed'\nmanning = 0.025\noutput_every_s = 2\ninitial_level_m = 0\n\
             level = [{{ edge = 'west', level_m = {:?} }}]\ngauge = [{{ name = 'wall', x = 8950, y = 250 }}]\n\
             weir = [{{ line = [[9000, 0], [9000, 600]], crest_m = 8, breach = {{ level_m = 2 }} }}]",
            Vec::from_iter([[0.0; 2]].into_iter().chain(wave).chain([[1200.0, 0.0]]))
        ));
        let reached_s = run.rows("levels.csv").iter().find(|row| row[1] >= 2.0).unwrap()[0];
        assert!(started_s(&run).is_some_and(|start_s| start_s < reached_s + 165.0), "{late_s} s late");
    }
}

#[test]
fn a_dike_slumps_once_its_river_is_at_a_level_under_its_new_crest() {
    // With no ground under the level on the river's side, the water starts the breach as it gets to the dike.
    for (shift_m, foreland_m) in (0..8).map(|it| (0.5 * f64::from(it), 0.0)).chain([(0.0, 1.6)]) {
        let site = Site::new([10, 60], 4.0, |cell| {
            let beyond_m = 4.0 * cell.col as f64 + 2.0 - 120.0 - shift_m;
            let (river, land) = (-100.0..0.0, 0.0..);
            let ground_m = if river.contains(&beyond_m) { foreland_m } else { 0.0 };
            (4.0 - beyond_m.abs() / if land.contains(&beyond_m) { 2.0 } else { 6.0 }).max(ground_m)
        });
        let run = site.solve(&format!(
            "duration_s = 1500\nedges = 'closed'\nlevel = [{{ edge = 'west', level_m = [[0, 0], [1500, 3]] }}]\n\
             [[weir]]\nline = [[{0}, 0], [{0}, 40]]\ncrest_m = 4\nbreach = {{ level_m = 1.5, crest_m = 2 }}",
            120.0 + shift_m
        ));
        let due_s = if foreland_m > 0.0 { 800.0..1100.0 } else { 700.0..800.0 };
        assert!(started_s(&run).is_some_and(|it| due_s.contains(&it)), "{shift_m}: {:?}", started_s(&run));
    }
}
