//! A run that continues from a kept state has the bits of one longer run.

use ledgerline_flood::io::{Edge, Initial, KeptState};

use crate::same_bits::{assert_same, lossy_storm, metered, river, storm, surprise};
use crate::*;

/// Runs a scenario up to a time, and keeps its state.
fn until(scenario: &Scenario, time_s: f64) -> Run {
    let mut scenario = scenario.clone();
    (scenario.duration_s, scenario.keep_state) = (time_s, true);
    scenario.snapshots_s.retain(|&snapshot_s| snapshot_s <= time_s);
    Run::of(&scenario)
}

fn after(run: &Run, scenario: &Scenario) -> Scenario {
    let mut scenario = scenario.clone();
    scenario.continue_from = Some(KeptState::open(run.0.path()).unwrap());
    scenario
}

#[test]
fn a_run_that_is_cut_anywhere_has_the_bits_of_the_whole() {
    for mut scenario in [storm(), lossy_storm(), river(), surprise()].map(metered) {
        let end_s = scenario.duration_s;
        (scenario.solver.block, scenario.snapshots_s) = (Some(32), vec![0.3 * end_s, 0.9 * end_s]);
        let (whole, snapshot) = (Run::of(&scenario), ledgerline_flood::io::snapshot_file("depth", 0.9 * end_s));
        let (mut rest, mut held) = (scenario.clone(), Vec::new());
        for share in [0.001, 0.3, 0.5, 0.5001, 0.777] {
            let part = until(&rest, share * end_s);
            let last = Run::of(&after(&part, &scenario));
            assert_same(&whole, &last, &["volume.json", &snapshot], &format!("a cut at {share} of {end_s} s"));
            // The next part continues from this one, whose folder has to last until then.
            rest = after(&part, &scenario);
            held.push(part);
        }
    }
}

#[test]
fn a_continued_runs_progress_counts_from_its_own_start() {
    let (scenario, mut shares) = (river(), Vec::new());
    let first = until(&scenario, 0.75 * scenario.duration_s);
    let model = ledgerline_flood::Model::new(after(&first, &scenario)).unwrap();
    ledgerline_flood::solve_watched(&mut ledgerline::Flow::sequential(None), model, |it| shares.push(it)).unwrap();
    assert!(shares[0] < 0.5 && shares.is_sorted() && shares.last() == Some(&1.0), "{shares:?}");
}

#[test]
fn keeping_the_state_changes_no_result_and_the_next_run_may_have_other_blocks() {
    let mut scenario = metered(river());
    let (whole, first) = (Run::of(&scenario), until(&scenario, 900.0));
    assert_same(&whole, &until(&scenario, scenario.duration_s), &["volume.json"], "the state kept");
    for (block, steps) in [(None, 7), (Some(37), 4)] {
        (scenario.solver.block, scenario.solver.steps_per_task) = (block, Some(steps));
        let last = Run::of(&after(&first, &scenario));
        assert_same(&whole, &last, &[], &format!("blocks of {block:?}"));
        assert!(last.number("report.json", "steps") < 0.7 * whole.number("report.json", "steps"));
        last.assert_balanced();
    }
}

#[test]
fn new_rain_and_inflows_count_from_the_end_of_the_first_run() {
    let mut yesterday = metered(scenario(Grid::new(70, 90, 10.0), 1500.0, valley));
    (yesterday.rain, yesterday.output_every_s) = (vec![rain(0.0, 80.0)], 100.0);
    (yesterday.inflows, yesterday.gauges) =
        (vec![inflow(32, 15, &[(0.0, 30.0)])], vec![gauge(Cell { row: 33, col: 70 })]);
    let first = until(&yesterday, 900.0);

    let mut longer = yesterday.clone();
    longer.rain.push(rain(900.0, 200.0));
    longer.inflows[0] = inflow(32, 15, &[(900.0, 30.0), (1200.0, 90.0)]);
    let whole = Run::of(&longer);
    assert_same(&whole, &Run::of(&after(&first, &longer)), &["volume.json"], "the past told again");
    let mut forecast = after(&first, &longer);
    forecast.rain.remove(0);
    assert_same(&whole, &Run::of(&forecast), &["volume.json"], "only the forecast");

    // Values that would also hold before that time add no water there, and a new gauge has no past.
    (forecast.rain, forecast.initial) = (vec![rain(0.0, 0.0)], Initial::Level(3000.0));
    forecast.inflows = vec![inflow(50, 60, &[(0.0, 7.0)])];
    forecast.gauges.insert(0, gauge(Cell { row: 50, col: 60 }));
    let other = Run::of(&forecast);
    assert_within(other.m3("inflow"), 30.0 * 900.0 + 7.0 * 600.0, 1e-9);
    assert_within(other.m3("rain"), first.m3("rain"), 1e-9);
    other.assert_balanced();
    let csv = String::from_utf8(other.bytes("gauges.csv")).unwrap();
    assert_eq!(csv.lines().nth(10).unwrap(), format!("900,,{}", first.readings()[9][1]));
    assert!(!csv.lines().nth(11).unwrap().contains(",,"));
}

#[test]
fn a_state_that_does_not_fit_is_refused() {
    let first = until(&storm(), 10.0);
    let refusal = |change: fn(&mut Scenario)| {
        let mut scenario = after(&first, &storm());
        change(&mut scenario);
        Model::new(scenario).err().unwrap().to_string()
    };
    assert!(refusal(|next| next.arrival_depth_m = 1.0).contains("`arrival_depth_m = 0.05`"));
    assert!(refusal(|next| next.terrain = Raster::from_fn(Grid::new(70, 90, 5.0), valley)).contains("another grid"));
    std::fs::write(first.path("state/summary.bin"), &first.bytes("state/summary.bin")[..40]).unwrap();
    assert!(refusal(|_| ()).contains("summary.bin is damaged"));
}

/// A folder in which scenarios on a flat, closed square kilometre continue each other's results.
struct Days(TempDir);

const INFLOW: &str = "[[inflow]]\nx = 550\ny = 550\nm3_s";

impl Days {
    fn new() -> Days {
        let days = Days(tempfile::tempdir().unwrap());
        days.grade("0");
        days
    }

    /// Gives the terrain's sixth column a height.
    fn grade(&self, height: &str) {
        let head = "ncols 10\nnrows 10\nxllcorner 0\nyllcorner 0\ncellsize 100\nNODATA_value -9999\n";
        self.write("bed.asc", &(head.to_owned() + &format!("0 0 0 0 0 {height} 0 0 0 0\n").repeat(10)));
    }

    fn write(&self, file: &str, text: &str) {
        std::fs::write(self.0.path().join(file), text).unwrap();
    }

    fn run(&self, after: Option<&Run>, duration_s: u32, keys: &str) -> Result<Run> {
        let from = after.map_or(String::new(), |run| format!("continue_from = {:?}\n", run.0.path()));
        let head = format!("terrain = 'bed.asc'\nedges = 'closed'\nkeep_state = true\nduration_s = {duration_s}\n");
        self.solve(&format!("{head}{from}{keys}"))
    }

    fn solve(&self, text: &str) -> Result<Run> {
        self.write("s.toml", text);
        let run = Run(tempfile::tempdir()?);
        let mut flow = Flow::sequential(Some(run.0.path()));
        let outcome = ledgerline_flood::program(&mut flow, self.0.path().join("s.toml"));
        flow.close(outcome).map(|()| run)
    }
}

#[track_caller]
fn assert_refused(run: Result<Run>, words: &str) {
    let message = format!("{:#}", run.expect_err(words));
    assert!(message.contains(words), "`{words}` is not in: {message}");
}

#[test]
fn a_start_that_has_moved_is_refused_with_the_lines_to_write() {
    let days = Days::new();
    let first = days.run(None, 3600, "start = 2024-06-01T00:00:00Z").unwrap();
    let lines = "start = \"2024-06-01T00:00:00Z\"\n  duration_s = 10800";
    assert_refused(days.run(Some(&first), 7200, "start = 2024-06-01T01:00:00Z"), lines);
    days.run(Some(&first), 7200, "start = 2024-06-01T02:00:00+02:00").unwrap();
    let undated = days.run(Some(&first), 5000, "").unwrap();
    assert_refused(days.run(Some(&undated), 7200, "start = 2024-06-01T01:00:00Z"), lines);
    let never_dated = days.run(None, 3600, "").unwrap();
    assert_refused(days.run(Some(&never_dated), 7200, "start = 2024-06-01T01:00:00Z"), "had no `start`");
}

#[test]
fn a_forecast_that_is_timed_from_its_own_start_is_refused() {
    let days = Days::new();
    let level = "[[level]]\nedge = 'west'\nlevel_m";
    for (key, before) in
        [(INFLOW, "1"), (INFLOW, "[[0, 1], [900, 0]]"), (level, "1"), ("rain_mm_h", "[[0, 1], [900, 0]]")]
    {
        let first = days.run(None, 7200, &format!("{key} = {before}")).unwrap();
        for forecast in ["[[0, 1], [3600, 3], [7200, 0]]", "[[0, 1], [9000, 3]]", "[[5000, 3], [9000, 0]]"] {
            assert_refused(days.run(Some(&first), 14400, &format!("{key} = {forecast}")), "add 7200 s to each");
        }
        let notes =
            days.run(Some(&first), 14400, &format!("{key} = {before}")).unwrap().json("report.json")["notes"].take();
        assert!(notes.as_array().unwrap().iter().all(|note| note.to_string().contains(" left by the ")), "{notes}");
    }
}

#[test]
fn forecasts_alone_add_up_to_one_run_of_them_all() {
    let days = Days::new();
    let keys = |points: &str| format!("{INFLOW} = [{points}]");
    let parts = ["[0, 0], [1800, 90], [3600, 20]", "[3600, 20], [7200, 50]", "[7200, 50], [9000, 0]"];
    let whole = days.run(None, 10800, &keys(&parts.join(","))).unwrap();
    let second = days.run(Some(&days.run(None, 3600, &keys(parts[0])).unwrap()), 7200, &keys(parts[1])).unwrap();
    for points in [parts[2], &parts.join(",")] {
        let last = days.run(Some(&second), 10800, &keys(points)).unwrap();
        assert!(MAPS.iter().all(|map| last.bytes(map) == whole.bytes(map)), "{points}");
        assert_eq!(last.notes(), "[]");
    }
}

#[test]
fn what_keeps_a_run_from_being_one_longer_run_is_in_its_notes() {
    let days = Days::new();
    let keys = |top: &str, m3_s: &str| format!("start = 2024-06-01T00:00:00Z\n{top}\n{INFLOW} = {m3_s}");
    let first = days.run(None, 3600, &keys("", "10")).unwrap();
    for (top, m3_s, words) in [
        ("manning = 0.03", "10", "the roughness"),
        ("infiltration_mm_h = 1", "10", "the soil"),
        ("weir = [{ line = [[200, 0], [200, 1000]], crest_m = 1 }]", "10", "the weirs"),
        ("solver = { alpha = 0.5 }", "10", "[solver]"),
        ("", "20", "[[inflow]] number 1"),
        ("", "[[2024-06-01T00:00:00Z, 12], [2024-06-01T02:00:00Z, 9]]", "[[inflow]] number 1"),
        ("", "[[3600, 10], [9000, 10], [9900, 1e6]]", "other peaks"),
    ] {
        let notes = days.run(Some(&first), 7200, &keys(top, m3_s)).unwrap().notes();
        assert!(notes.contains(words), "{words}: {notes}");
    }
    let rougher = days.run(Some(&first), 5000, &keys("manning = 0.1", "10")).unwrap();
    assert!(days.run(Some(&rougher), 7200, &keys("manning = 0.1", "10")).unwrap().notes().contains("the roughness"));
}

#[test]
fn a_change_that_would_misplace_water_or_readings_is_refused() {
    let days = Days::new();
    let keys = |x: u32| format!("initial_level_m = 1\ngauge = [{{ name = 'g', x = {x}, y = 50 }}]\n");
    let first = days.run(None, 600, &keys(50)).unwrap();
    assert_refused(days.run(Some(&first), 900, &keys(250)), r#"readings of gauge "g" are of another place"#);
    let breach = "weir = [{ line = [[200, 0], [200, 1000]], crest_m = 2, breach = { time_s = 100 } }]";
    assert_refused(days.run(Some(&first), 900, breach), "no breach at 100 s");
    let horton = "infiltration_mm_h = { model = 'horton', initial_mm_h = 9, final_mm_h = 1, decay_per_h = 4 }";
    assert_refused(days.run(Some(&first), 900, horton), "another law of infiltration");
    days.grade("3");
    assert_refused(days.run(Some(&first), 900, ""), "x = 550, y = 950, under 1.00 m of water");
    days.grade("-9999");
    assert_refused(days.run(Some(&first), 900, ""), "a sliver of nodata");
    let seam = std::fs::read_to_string(days.0.path().join("bed.asc")).unwrap();
    days.write("bed.asc", &seam.replace("-9999 0 0", "-9999 -9999 -9999"));
    assert_refused(days.run(Some(&first), 900, ""), "x = 550, y = 950");
}

#[test]
fn the_greatest_level_is_that_over_the_ground_of_its_time() {
    let days = Days::new();
    let first = days.run(None, 3600, "initial_level_m = 0.5\ninfiltration_mm_h = 1000").unwrap();
    days.grade("3");
    let second = days.run(Some(&first), 7200, "").unwrap();
    assert!(second.notes().contains("the terrain"));
    for map in ["max_level.tif", "max_depth.tif", "arrival_s.tif"] {
        assert_eq!(second.map(map), first.map(map), "{map}");
    }
    // The bank is cut down to 0.4 m, and then lies under a lake that is shallower than the first flood.
    days.grade("0.4");
    let level = "level = [{ edge = 'west', level_m = [[7200, 0], [20000, 0.7]] }]";
    let third = days.run(Some(&second), 40000, level).unwrap();
    let last = days.run(Some(&third), 41000, level).unwrap();
    assert_within(last.map("max_level.tif")[55], 0.7, 0.1);
    assert_eq!([last.map("max_depth.tif")[55], last.map("arrival_s.tif")[55]], [0.5, 0.0]);
}

#[test]
fn raised_ground_keeps_the_time_of_its_peak_and_its_duration() {
    let names = ledgerline_flood::io::MapKind::ALL.map(|map| map.name());
    let (days, keys) = (Days::new(), format!("maps = {names:?}\ninfiltration_mm_h = 1000"));
    let first = days.run(None, 3600, &format!("{keys}\ninitial_level_m = 0.5")).unwrap();
    days.grade("3");
    let second = days.run(Some(&first), 7200, &keys).unwrap();
    assert_eq!(second.map("time_of_peak_s.tif")[55], 0.0);
    assert_within(second.map("duration_s.tif")[55], 0.45 * 3600.0, 0.001);
}

#[test]
fn members_continue_their_namesakes() {
    let days = Days::new();
    let members =
        |names: [&str; 2]| names.map(|mm_h| format!("[[member]]\nname = 'r{mm_h}'\nrain_mm_h = {mm_h}\n")).concat();
    let first = days.run(None, 1800, &members(["10", "90"])).unwrap();
    let (last, whole) =
        (days.run(Some(&first), 3600, &members(["90", "10"])), days.run(None, 3600, &members(["10", "90"])));
    let (last, whole) = (last.unwrap(), whole.unwrap());
    for file in ["r10/depth.tif", "r90/depth.tif", "r90/volume.json", "max_depth.tif"] {
        assert!(last.bytes(file) == whole.bytes(file), "{file}");
    }
    assert_refused(days.run(Some(&first), 3600, &members(["10", "50"])), r#"in member "r50""#);
}

/// Continues a state that an earlier release kept, twice. Returns the notes of the first time.
fn continue_old(fixture: &str) -> String {
    let kept = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(fixture);
    let text = |file: &str| std::fs::read_to_string(kept.join(file)).unwrap();
    let (days, longer) = (Days::new(), text("first.toml").replace("duration_s = 900", "duration_s = 1800"));
    if longer.contains("walls.asc") {
        days.write("walls.asc", &text("walls.asc"));
    }
    let (last, whole) =
        (days.solve(&format!("continue_from = {kept:?}\n{longer}")).unwrap(), days.solve(&longer).unwrap());
    assert_within(last.m3("inflow"), 9000.0, 1e-9);
    last.assert_balanced();
    assert!(last.bytes("gauges.csv").starts_with(text("gauges.csv").rsplit_once("\n900,").unwrap().0.as_bytes()));
    for map in ["depth.tif", "max_level.tif"] {
        let error = |(last, whole): (f64, f64)| if last.is_nan() && whole.is_nan() { 0.0 } else { last - whole };
        assert!(rmse(last.map(map).into_iter().zip(whole.map(map)).map(error)) < 0.002, "{map}");
    }
    assert!((last.m3("infiltration") - whole.m3("infiltration")).abs() <= 0.01 * whole.m3("infiltration"));
    let third = format!("continue_from = {:?}\n{}", last.0.path(), longer.replace("= 1800", "= 2700"));
    assert_within(days.solve(&third).unwrap().m3("inflow"), 13500.0, 1e-9);
    last.notes()
}

#[test]
fn a_state_of_version_1_is_continued() {
    assert!(continue_old("kept-v1").contains("an earlier release"));
}

#[test]
fn a_state_of_version_1_refuses_series_that_may_be_on_another_clock() {
    let kept = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/kept-v1");
    // Its run had 5 m3/s and 40 mm/h for 900 s from midnight.
    let second = |start: &str, m3_s: &str, rain: &str| {
        Days::new().solve(&format!(
            "terrain = {{ seed = 3, rows = 12, cols = 16, cell_m = 50 }}\nedges = 'closed'\nduration_s = 1800\n\
             continue_from = {kept:?}\nstart = 2024-06-01T{start}:00Z\nrain_mm_h = {rain}\n\
             inflow = [{{ x = 25, y = 325, m3_s = {m3_s} }}]"
        ))
    };
    let dated = "[[2024-06-01T00:15:00Z, 5], [2024-06-01T00:30:00Z, 15]]";
    assert_refused(second("00:15", dated, "40"), "add 900 s to each");
    assert_refused(second("00:00", "[[0, 5], [900, 15]]", "40"), "add 900 s to each");
    assert_refused(second("00:00", "5", "[[0, 40], [450, 0]]"), "add 900 s to each");
    assert_refused(second("00:15", "5", "[[2024-06-01T00:15:00Z, 40], [2024-06-01T00:35:00Z, 0]]"), "add 900 s");
    for (m3_s, rain) in [
        (dated, "[[2024-06-01T00:15:00Z, 40], [2024-06-01T00:22:30Z, 0]]"),
        ("[[900, 5], [1800, 15]]", "[[900, 40], [1350, 0]]"),
        ("[[0, 5], [900, 5], [1800, 15]]", "[[0, 40], [1350, 0]]"),
    ] {
        let run = second("00:00", m3_s, rain).unwrap();
        assert_within(run.m3("inflow"), 13500.0, 1e-6);
        assert_within(run.m3("rain"), 0.015 * 600.0 * 800.0, 1e-6);
    }
}

#[test]
fn a_state_of_version_2_is_continued_with_its_soil_and_its_culvert() {
    continue_old("kept-v2");
}

#[test]
fn a_state_of_scheme_4_is_continued_and_the_notes_say_whose_it_was() {
    let notes = continue_old("kept-scheme-4");
    assert!(notes.contains("the first 900 s with another scheme") && !notes.contains("does not repeat"), "{notes}");
}

#[test]
fn a_state_of_version_3_is_continued() {
    continue_old("kept-v3");
}

#[test]
fn a_state_of_version_4_is_continued() {
    continue_old("kept-v4");
}

#[test]
fn a_state_of_scheme_9_is_continued() {
    assert!(continue_old("kept-scheme-9").contains("the first 900 s with another scheme"));
}

#[test]
fn a_state_of_scheme_10_with_walls_a_weir_and_a_level_is_continued() {
    assert!(continue_old("kept-scheme-10").contains("the first 900 s with another scheme"));
}

#[test]
fn coarse_rain_is_compared_with_that_of_a_state_of_version_3() {
    let kept = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/kept-v3-rain");
    let (days, text) = (Days::new(), |file: &str| std::fs::read_to_string(kept.join(file)).unwrap());
    let second = |rain: &str| {
        days.write("rain.asc", rain);
        days.solve(&format!("continue_from = {kept:?}\n{}", text("first.toml").replace("= 900", "= 1200")))
    };
    assert!(!second(&text("rain.asc")).unwrap().notes().contains("`rain_mm_h`"));
    assert_refused(second(&text("rain.asc").replace("40", "41")), "has other values before 900 s");
}

#[test]
fn coarse_rain_is_the_same_only_with_the_same_pixels_in_the_same_places() {
    let days = Days::new();
    let run = |after, duration_s, west: i32, rates: &str| {
        days.write("rain.asc", &format!("ncols 3\nnrows 1\nxllcorner {west}\nyllcorner 0\ncellsize 1000\n{rates}\n"));
        days.run(after, duration_s, "rain_mm_h = [[0, 'rain.asc'], [300, 0]]")
    };
    let first = run(None, 600, -500, "10 20 30").unwrap();
    assert!(!run(Some(&first), 900, -500, "10 20 90").unwrap().notes().contains("`rain_mm_h`"));
    assert_refused(run(Some(&first), 900, -500, "10 21 30"), "has other values before 600 s");
    assert_refused(run(Some(&first), 900, -300, "10 20 30"), "has other values before 600 s");
}

/// The second frame of `faulty.nc`, from 06:20 to 06:40, lacks a pixel.
#[test]
fn a_missing_pixel_of_rain_is_refused_unless_it_is_past() {
    let (days, radar) =
        (Days::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/../flood-io/tests/fixtures/rain/faulty.nc"));
    let head = |side: usize| {
        format!("ncols {side}\nnrows {side}\nxllcorner 499000\nyllcorner 5399000\ncellsize {}\n", 2000 / side)
    };
    days.write("bed.asc", &(head(10) + &"0 ".repeat(100)));
    days.write("bed.prj", "Projection UTM\nZone 32\nDatum WGS84\nUnits METERS\nSpheroid WGS84\n");
    for (file, side) in [("fine.asc", 10), ("coarse.asc", 1)] {
        days.write(file, &(head(side) + "NODATA_value -1\n" + &"-1 ".repeat(side * side)));
    }
    let keys = |rain: &str| format!("start = 2024-05-01T06:00:00Z\nrain_mm_h = {rain}");
    let first =
        |duration_s| days.run(None, duration_s, &keys(&format!("{{ file = {radar:?}, missing_mm_h = 0 }}"))).unwrap();
    let pairs = |file| {
        format!(
            "[[2024-05-01T06:00:00Z, 5], [2024-05-01T06:20:00Z, '{file}'], [2024-05-01T06:40:00Z, 1], [2024-05-01T07:00:00Z, 0]]"
        )
    };
    for rain in [format!("{radar:?}"), pairs("fine.asc"), pairs("coarse.asc")] {
        let check = || Scenario::open(&days.0.path().join("s.toml")).unwrap().check();
        let (late, early) = (first(2400), first(2000));
        assert!(days.run(Some(&late), 3600, &keys(&rain)).unwrap().notes().contains("`rain_mm_h`"));
        check().unwrap();
        assert!(days.run(Some(&early), 3600, &keys(&rain)).is_err() && check().is_err(), "{rain}");
    }
}

fn lake_bed(cell: Cell) -> f64 {
    13.0 - 0.05 * cell.col as f64
}

/// Rain on a lake that reaches three closed edges. The fourth is free.
fn lake(duration_s: f64, initial: Initial) -> Scenario {
    let mut lake = scenario(Grid::new(30, 50, 10.0), duration_s, lake_bed);
    lake.initial = initial;
    open_only(&mut lake, Edge::West);
    (lake.rain, lake.gauges) = (vec![rain(0.0, 20.0)], vec![gauge(Cell { row: 15, col: 45 })]);
    metered(lake)
}

#[test]
fn a_lake_stays_whatever_the_next_run_says_of_its_first_water() {
    let depths = Raster::from_fn(Grid::new(30, 50, 10.0), |cell| (12.0 - lake_bed(cell)).max(0.0));
    for initial in [Initial::Level(12.0), Initial::Depth(depths)] {
        let mut lake = lake(900.0, initial);
        let (whole, first) = (Run::of(&lake), until(&lake, 300.0));
        assert!(whole.m3("stored") > 0.99 * whole.m3("initial"));
        for other in [Initial::Dry, Initial::Level(11.0)] {
            lake.initial = other;
            let second = until(&after(&first, &lake), 600.0);
            assert_same(&whole, &Run::of(&after(&second, &lake)), &["volume.json"], "another first water");
        }
    }
}

#[test]
fn a_wet_start_that_an_earlier_release_did_not_record_must_be_repeated_if_an_edge_is_free() {
    let mut lake = lake(600.0, Initial::Level(12.0));
    let (first, whole) = (until(&lake, 300.0), Run::of(&lake));
    let mut index = first.json("state/state.json");
    (index["version"], index["initial"]) = (2.into(), serde_json::Value::Null);
    std::fs::write(first.path("state/state.json"), index.to_string()).unwrap();
    assert_same(&whole, &Run::of(&after(&first, &lake)), &["volume.json"], "the level repeated");
    lake.initial = Initial::Dry;
    let refusal = Model::new(after(&first, &lake)).err().unwrap().to_string();
    assert!(refusal.contains("Repeat the first run's `initial_level_m`"), "{refusal}");
    (lake.edges, lake.boundaries) = (Edges::Closed, Vec::new());
    assert_within(Run::of(&after(&first, &lake)).m3("stored"), whole.m3("stored"), 1e-3);
}
