//! The choice of maps and snapshots, the start of the maxima, and the place that limited the time step.

use ledgerline_flood::Level;
use ledgerline_flood::io::{Initial, KeptState, MapKind, Snapshot};

use crate::same_bits::{river, storm, surprise};
use crate::turned::Turned;
use crate::*;

fn run(scenario: &Scenario) -> Result<Run> {
    Run::with_any_maps(Model::new(scenario.clone())?)
}

/// The names of a run's maps, in order.
fn names(run: &Run, folder: &str) -> Vec<String> {
    let all = std::fs::read_dir(run.path(folder)).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
    let mut names = Vec::from_iter(all.filter(|name| name.ends_with(".tif")));
    names.sort();
    names
}

/// Checks that each map of `part` is the same in `whole`.
#[track_caller]
fn assert_among(part: &Run, whole: &Run) {
    assert!(!names(part, "").is_empty());
    names(part, "").iter().for_each(|map| assert!(part.bytes(map) == whole.bytes(map), "{map} differs"));
}

/// Runs a scenario up to a time, and returns that run with the scenario that continues it.
fn cut(scenario: &Scenario, time_s: f64) -> (Run, Scenario) {
    let (mut first, mut rest) = (scenario.clone(), scenario.clone());
    (first.duration_s, first.keep_state) = (time_s, true);
    first.snapshots_s.retain(|&snapshot_s| snapshot_s <= time_s);
    first.maxima_from_s.take_if(|from_s| *from_s > time_s);
    let first = run(&first).unwrap();
    rest.continue_from = Some(KeptState::open(first.0.path()).unwrap());
    (first, rest)
}

fn with_everything(mut scenario: Scenario) -> Scenario {
    (scenario.maps, scenario.snapshots) =
        (MapKind::ALL.to_vec(), vec![Snapshot::Depth, Snapshot::Level, Snapshot::Velocity]);
    (scenario.maxima_from_s, scenario.snapshots_s) =
        (Some(0.25 * scenario.duration_s), vec![0.0, 0.75 * scenario.duration_s]);
    scenario
}

/// A beach that is so short that it follows two tides, of 2 m and then 1.5 m. Its cell 7 is at 0.5 m.
fn beach() -> Scenario {
    let turned = Turned::each(20, 4, 5.0)[0];
    let mut scenario = turned.scenario(14_400.0, 0.03, |x, _| -1.0 + 0.04 * x);
    let tides = [(0.0, 0.0), (3600.0, 2.0), (7200.0, 0.0), (10_800.0, 1.5), (14_400.0, 0.0)];
    (scenario.edges, scenario.levels) = (Edges::Closed, vec![turned.level(Edge::West, &tides)]);
    (scenario.initial, scenario.maps) = (Initial::Level(0.0), MapKind::ALL.to_vec());
    scenario
}

#[test]
fn a_beach_has_the_peaks_and_durations_of_its_tides() {
    for (from_s, tides_m) in [(None, &[2.0, 1.5][..]), (Some(7200.0), &[1.5])] {
        let mut scenario = beach();
        scenario.maxima_from_s = from_s;
        let (run, from_s) = (Run::of(&scenario), from_s.unwrap_or(0.0));
        let [peaks_s, durations_s, arrivals_s, depths] =
            ["time_of_peak_s.tif", "duration_s.tif", "arrival_s.tif", "max_depth.tif"].map(|map| run.map(map));
        for cell in [0, 2, 7, 10, 13, 17] {
            let bed_m = -0.9 + 0.2 * cell as f64;
            let below = |tide_m: &f64| ((bed_m + 0.05) / tide_m).clamp(0.0, 1.0);
            let duration_s: f64 = tides_m.iter().map(|tide_m| 7200.0 * (1.0 - below(tide_m))).sum();
            assert!((durations_s[cell] - duration_s).abs() <= if bed_m < 0.0 { 0.0 } else { 60.0 }, "{durations_s:?}");
            if bed_m > tides_m[0] {
                assert!(arrivals_s[cell].is_nan() && depths[cell] <= 0.001, "only a film is left of an earlier tide");
                assert_eq!(peaks_s[cell].is_nan(), bed_m > 2.0);
            } else {
                assert!((peaks_s[cell] - from_s - 3600.0).abs() < 60.0, "{peaks_s:?}");
                assert!((arrivals_s[cell] - from_s - 3600.0 * below(&tides_m[0])).abs() < 40.0, "{arrivals_s:?}");
                assert!((depths[cell] + bed_m - tides_m[0]).abs() < 0.03, "{depths:?}");
            }
        }
    }
}

#[test]
fn a_uniform_river_has_its_level_and_velocity_in_every_direction() {
    let depth_m = (0.03 / 0.001_f64.sqrt()).powf(0.6);
    for (turned, heading) in
        Turned::each(80, 8, 5.0).into_iter().zip([[1.0, 0.0], [-1.0, 0.0], [0.0, -1.0], [0.0, 1.0]])
    {
        let mut scenario = turned.scenario(3000.0, 0.03, |x, _| 10.0 - 0.001 * x);
        (scenario.edges, scenario.boundaries) =
            (Edges::Closed, vec![turned.boundary(turned.end, Beyond::Slope(0.001))]);
        scenario.inflows = vec![turned.across(0.0, &[(0.0, 40.0)])];
        (scenario.snapshots, scenario.snapshots_s) = (vec![Snapshot::Level, Snapshot::Velocity], vec![0.0, 3000.0]);
        let run = Run::of(&scenario);
        assert!(!run.path("depth_003000s.tif").exists() && run.map("level_000000s.tif")[0].is_nan());
        let [level, east, north] =
            ["level", "velocity_x", "velocity_y"].map(|name| turned.map(&run, &format!("{name}_003000s.tif")));
        for x in (10..80).map(|cell| 5.0 * f64::from(cell) + 2.5) {
            assert_within(level(x, 2.0) - 10.0 + 0.001 * x, depth_m, 0.02);
            assert!(
                (east(x, 2.0) - heading[0] / depth_m).hypot(north(x, 2.0) - heading[1] / depth_m) < 0.02,
                "at {x} m"
            );
        }
    }
}

#[test]
fn every_map_has_the_same_bits_in_any_blocks_and_vectors_and_in_a_continued_run() {
    let mut levels = vec![(Level::fallback(), 400), (Level::new(), 37)];
    #[cfg(target_arch = "x86_64")]
    levels.extend(Level::new().as_avx2().map(|avx2| (Level::Avx2(avx2), 28)));
    for mut scenario in [storm(), river(), surprise()].map(with_everything) {
        let whole = Run::of(&scenario);
        whole.assert_balanced();
        for &(level, block) in &levels {
            scenario.solver.block = Some(block);
            let other = Run::try_model(Model::new(scenario.clone()).unwrap().with_level(level)).unwrap();
            assert_among(&other, &whole);
            assert_eq!(other.notes(), whole.notes());
        }
        for share in [0.1, 0.25, 0.6] {
            let (_first, rest) = cut(&scenario, share * scenario.duration_s);
            assert_among(&Run::of(&rest), &whole);
        }
    }
}

/// With maps of times, the kernel catches up every dry patch that is due.
#[test]
fn passing_over_dry_patches_changes_no_map() {
    for soil in [river().soil, None] {
        let mut scenario = river();
        scenario.soil = soil;
        let plain = Run::of(&scenario);
        scenario.maps = MapKind::ALL.to_vec();
        assert_among(&plain, &Run::of(&scenario));
    }
}

#[test]
fn a_map_is_the_same_alone_and_only_its_records_are_kept() {
    let mut scenario = surprise();
    (scenario.maps, scenario.keep_state) = (MapKind::ALL.to_vec(), true);
    let whole = Run::of(&scenario);
    assert!(whole.number("report.json", "steps_redone") > 0.0);
    for (kind, more) in MapKind::ALL.into_iter().zip([0, 0, 0, 1, 1, 1, 1, 1, 0]) {
        scenario.maps = vec![kind];
        let (first, rest) = cut(&scenario, 150.0);
        assert_eq!(names(&first, ""), [format!("{}.tif", kind.name())]);
        assert_eq!(names(&first, "state/end").len(), 7 + more);
        assert_among(&run(&rest).unwrap(), &whole);
    }
}

#[test]
fn a_state_that_lacks_a_record_is_refused_unless_the_maxima_start_afresh() {
    let mut scenario = beach();
    (scenario.maps, scenario.maxima_from_s) = (vec![MapKind::MaxDepth], Some(6000.0));
    let (_first, mut rest) = cut(&scenario, 7200.0);
    rest.maxima_from_s = None;
    assert_among(&run(&rest).unwrap(), &run(&scenario).unwrap());

    let refusal = |scenario: &Scenario| format!("{:#}", run(scenario).unwrap_err());
    rest.maps = vec![MapKind::MaxLevel, MapKind::Duration];
    assert!(
        refusal(&rest).contains(r#"`maps = ["max_level"]`, or start the maxima afresh with `maxima_from_s = 7200`"#)
    );
    rest.maxima_from_s = Some(0.0);
    assert!(refusal(&rest).contains("its maxima count from 6000 s"));
    rest.maxima_from_s = Some(7200.0);
    // Another roughness makes it start from the first run's very end.
    for manning in [0.03, 0.04] {
        rest.manning = Field::Uniform(manning);
        let forecast = run(&rest).unwrap();
        assert_within(forecast.map("max_level.tif")[7], 1.5, 0.02);
        assert_eq!(forecast.map("duration_s.tif")[2], 7200.0);
    }
}

#[test]
fn members_choose_their_own_maps_and_an_unknown_one_is_refused() {
    let solve = |keys: &str| {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(
            &file,
            format!("terrain = {{ rows = 12, cols = 16, cell_m = 50 }}\nduration_s = 600\nrain_mm_h = 90\n{keys}"),
        )?;
        run(&Scenario::open(file.path())?)
    };
    let own =
        "maps = ['Duration_s.tif', 'duration_s']\nsnapshots = ['velocity']\nsnapshots_s = [9]\nmaxima_from_s = 300";
    let both = solve(&format!("maps = ['max_depth']\n[[member]]\nname = 'a'\n{own}\n[[member]]\nname = 'b'")).unwrap();
    assert_eq!(names(&both, ""), ["flooded_share.tif", "max_depth.tif"]);
    assert_eq!(names(&both, "a"), ["duration_s.tif", "velocity_x_000009s.tif", "velocity_y_000009s.tif"]);
    assert_eq!(names(&both, "b"), ["max_depth.tif"]);
    assert!(both.bytes("a/duration_s.tif") == solve(own).unwrap().bytes("duration_s.tif"));
    assert!(names(&solve("maps = []").unwrap(), "").is_empty());
    for (keys, words) in [
        ("maps = ['peak']", r#"`maps` has no "peak". Choose from ["depth", "max_depth""#),
        ("snapshots = ['speed']", r#"Choose from ["depth", "level", "velocity"]"#),
        ("maxima_from_s = 601", "maxima_from_s"),
    ] {
        assert!(format!("{:#}", solve(keys).unwrap_err()).contains(words), "{keys}");
    }
}

#[test]
fn the_summary_names_a_shaft_that_limits_the_time_step() {
    let bed = |cell: Cell| if (cell.row, cell.col) == (9, 43) { 20.0 } else { 99.0 };
    let mut scenario = scenario(Grid::new(40, 60, 10.0), 200.0, bed);
    scenario.initial = Initial::Level(100.0);
    let notes = Run::of(&scenario).notes();
    assert!(
        notes.contains("x = 435.0, y = 305.0 limited the time step for about 100% of the steps. It was 80.0 m"),
        "{notes}"
    );
    scenario.solver.max_dt_s = Some(0.1);
    assert_eq!(Run::of(&scenario).notes(), "[]");
}
