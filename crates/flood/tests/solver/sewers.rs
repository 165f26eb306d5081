//! Sewers under the streets.

use std::f64::consts::PI;

use ledgerline_flood::io::KeptState;

use crate::same_bits::{assert_same_at_every_cut, metered};
use crate::site::Site;
use crate::*;

pub const FILES: [&str; 3] = ["sewer_levels.csv", "sewer_flows.csv", "sewer_peaks.csv"];
const SI: &str = "[OPTIONS]\nFLOW_UNITS CMS\n";

impl Site {
    /// `keys` come before `[sewer]`, and `more` in it.
    pub fn open(&self, keys: &str, more: &str, network: &str) -> ledgerline_flood::io::Result<Scenario> {
        self.write("net.inp", format!("{SI}{network}"));
        self.scenario(&format!("{keys}\n[sewer]\nswmm = 'net.inp'\n{more}"))
    }

    pub fn run(&self, keys: &str, more: &str, network: &str) -> Run {
        let run = Run::of(&self.open(keys, more, network).unwrap());
        run.assert_balanced();
        run
    }
}

pub fn last(run: &Run, file: &str) -> Vec<f64> {
    run.rows(file).pop().unwrap()[1..].to_vec()
}

/// A manhole 3 m deep at a place, whose pipe of 0.6 m leads 400 m to an outfall.
pub fn one_pipe([x, y]: [f64; 2], surcharge_m: f64, outfall: &str, more: &str) -> String {
    format!(
        "[JUNCTIONS]\ntop 7 3 0 {surcharge_m}\n[OUTFALLS]\nsea {outfall}\n[CONDUITS]\npipe top sea 400 0.013 0 0\n\
         [XSECTIONS]\npipe CIRCULAR 0.6\n[COORDINATES]\ntop {x} {y}\n{more}\n"
    )
}

/// What that pipe carries under a head.
fn full_pipe_m3_s(head_m: f64) -> f64 {
    PI * 0.3 * 0.3 * 0.15_f64.powf(2.0 / 3.0) * (head_m / 400.0).sqrt() / 0.013
}

pub fn dome(cell_m: f64) -> Site {
    Site::new([41, 41], cell_m, move |cell| {
        10.0 - 0.05 * cell_m * (cell.row as f64 - 20.0).hypot(cell.col as f64 - 20.0)
    })
}

#[test]
fn a_manhole_spills_what_its_drowned_pipe_cannot_take_in_cells_of_any_size() {
    for cell_m in [1.0, 20.0] {
        let network = one_pipe([20.5 * cell_m; 2], 0.0, "6 FIXED 8", "[DWF]\ntop FLOW 1.0");
        let keys =
            format!("duration_s = 900\nedges = 'free'\n[[gauge]]\nname = 'top'\nx = {0}\ny = {0}", 20.5 * cell_m);
        let run = dome(cell_m).run(&keys, "", &network);
        let [level_m, piped_m3_s, street_m] = [FILES[0], FILES[1], "levels.csv"].map(|file| run.rows(file)[1][1]);
        assert_within(piped_m3_s, full_pipe_m3_s(level_m - 8.0), 0.002);
        // The rim of a manhole four feet wide is a weir.
        let jet_m2 = 0.385 * 3.83 * (level_m - 10.0011);
        assert_within(1.0 - piped_m3_s, jet_m2 * (2.0 * GRAVITY * (level_m - street_m)).sqrt(), 0.005);
        assert_within(run.m3("inflow"), 900.0, 0.02);
    }
}

#[test]
fn a_bolted_cover_holds_its_head_unless_the_scenario_seals_other_junctions() {
    let (site, network) = (dome(10.0), one_pipe([205.0; 2], 5.0, "6 FIXED 8", "[DWF]\ntop FLOW 0.6"));
    let sealed = site.run("duration_s = 900\nedges = 'free'", "", &network);
    assert_within(full_pipe_m3_s(last(&sealed, FILES[0])[0] - 8.0), 0.6, 0.002);
    assert!(sealed.notes().contains("are sealed: 1 of them") && last(&sealed, FILES[0])[0] > 11.0);
    assert!(greatest(sealed.map("depth.tif")) < 0.002);
    let open = site.run("duration_s = 900\nedges = 'free'", "sealed = []", &network);
    assert!(last(&open, FILES[0])[0] < 10.2 && greatest(open.map("depth.tif")) > 0.005);
}

#[test]
fn a_pond_drains_as_through_an_orifice_and_then_over_a_weir() {
    let (site, network) = (Site::new([10, 10], 10.0, |_| 10.0), one_pipe([55.0; 2], 0.0, "-9 FREE", ""));
    let gauge = "[[gauge]]\nname = 'pond'\nx = 55\ny = 55";
    let keys = format!(
        "duration_s = 40000\nedges = 'closed'\ninitial_level_m = 10.5\nmanning = 0.02\nrain_mm_h = 0.01\n{gauge}"
    );
    let run = Run::of(&site.open(&keys, "opening_m2 = 0.2", &network).unwrap());
    let (depths, flows) = (run.readings(), run.rows(FILES[1]));
    let [orifice, weir] = [5, 66].map(|row| (depths[row][1], flows[row][1]));
    assert_within(orifice.1, 0.6 * 0.2 * (2.0 * GRAVITY * orifice.0).sqrt(), 0.01);
    assert_within(weir.1, 1.705 * 2.0 * (PI * 0.2).sqrt() * (weir.0 - 0.001).powf(1.5), 0.03);
    assert!(orifice.0 > 0.3 && weir.0 < 0.1, "{orifice:?} {weir:?}");
    assert_within(run.m3("stored") + run.m3("sewer_outflow"), 5000.0 + run.m3("rain"), 1e-6);
}

#[test]
fn the_sea_comes_up_a_pipe_and_fills_a_pit_of_one_cell_to_its_own_level_unless_there_is_a_flap() {
    for cell_m in [1.0, 10.0] {
        let site = Site::new([9, 9], cell_m, |cell| if cell == (Cell { row: 4, col: 4 }) { 10.0 } else { 20.0 });
        let tide = "[TIMESERIES]\ntide 0 9 0:40 11 9 11";
        let [open, shut] = ["NO", "YES"].map(|gate| {
            let network = one_pipe([4.5 * cell_m; 2], 0.0, &format!("6 TIMESERIES tide {gate}"), tide);
            Run::of(
                &site
                    .open("duration_s = 3600\nedges = 'closed'", "", &network.replace("top 7 3 0", "top 7 3 2"))
                    .unwrap(),
            )
        });
        assert_within(open.map("depth.tif")[40], 1.0, 0.03);
        assert!(open.map("max_depth.tif")[40] < 1.1 && open.rows(FILES[1])[3][1] < 0.0);
        assert_eq!((shut.m3("inflow"), greatest(shut.map("max_depth.tif"))), (0.0, 0.0));
    }
}

#[test]
fn an_outfall_on_the_terrain_gives_its_water_to_its_cell_and_feels_the_level_there() {
    let site = Site::new([10, 40], 5.0, |cell| if cell.col < 20 { 10.0 } else { 6.0 });
    let network = one_pipe([20.0, 22.0], 0.0, "6.2 FREE", "sea 150 22\n[DWF]\ntop FLOW 0.2");
    let free = site.run("duration_s = 1800\nedges = 'closed'", "", &network);
    assert!(free.json("volume.json").get("sewer_outflow_m3").is_none());
    assert_within(free.map("depth.tif")[39], (360.0 - 55.0) / 5000.0, 0.1);
    let drowned = site.run("duration_s = 1800\nedges = 'closed'\ninitial_level_m = 8", "", &network);
    let lake_m = 6.0 + drowned.map("depth.tif")[5 * 40 + 30];
    assert_within(full_pipe_m3_s(last(&drowned, FILES[0])[0] - lake_m), 0.2, 0.02);
}

#[test]
fn a_pipe_between_two_ponds_levels_them_and_lifts_no_water() {
    for (cell_m, size_m, far_end) in
        [(1.0, 1.0, "[JUNCTIONS]\nb -2 2"), (2.0, 0.6, "[OUTFALLS]\nb -2 FREE"), (5.0, 2.0, "[JUNCTIONS]\nb -2 2")]
    {
        let site = Site::new([20, 41], cell_m, |cell| if cell.col == 20 { 9.0 } else { 0.0 });
        let depths = Site::new([20, 41], cell_m, |cell| [1.0, 0.0, 0.5][(cell.col.cmp(&20) as i8 + 1) as usize]);
        site.write("first.asc", std::fs::read(depths.0.path().join("bed.asc")).unwrap());
        let [west, east, y] = [10.5, 30.5, 10.5].map(|cells| cells * cell_m);
        let network = format!(
            "[JUNCTIONS]\na -2 2\n{far_end}\n[CONDUITS]\nc a b 30 0.013 0 0\n[XSECTIONS]\nc CIRCULAR {size_m}\n\
             [COORDINATES]\na {west} {y}\nb {east} {y}"
        );
        let keys = format!(
            "duration_s = {}\nedges = 'closed'\ninitial_depth = 'first.asc'\noutput_every_s = 5",
            900.0 * cell_m
        );
        let run = Run::of(&site.open(&keys, "", &network).unwrap());
        let (depths, flows) = (run.map("depth.tif"), run.rows(FILES[1]));
        assert!((depths[0] - depths[40]).abs() < 0.03, "{} and {} m in cells of {cell_m} m", depths[0], depths[40]);
        // No more than half a metre of head can drive through the pipe with no losses.
        let most_m3_s = PI / 4.0 * size_m * size_m * GRAVITY.sqrt();
        let fastest_m3_s = greatest(flows[12..].iter().map(|row| row[1].abs()));
        assert!(fastest_m3_s < most_m3_s, "{fastest_m3_s} m³/s in cells of {cell_m} m");
    }
}

/// A comb of pipes under the [`valley`], too small for its storm. It has loops, a pipe of 1 m, two manholes in one cell, some
/// on nodata, a tank off the terrain whose pump sends water far back, and a tide.
fn comb() -> String {
    let mut text = String::new();
    for (row, col) in (0..10).flat_map(|row| (0..14).map(move |col| (row, col))) {
        let (cell, name) = (Cell { row: 6 + 6 * row, col: 5 + 6 * col }, format!("n{row}-{col}"));
        let invert_m = 1998.0 + 0.15 * (cell.row as f64 - 33.0).abs() - 0.08 * cell.col as f64;
        let (next, size_m) = match (row, col) {
            (4, 13) => ("tank".to_owned(), 0.9),
            (4, _) => (format!("n4-{}", col + 1), 0.9),
            _ => (format!("n{}-{col}", if row < 4 { row + 1 } else { row - 1 }), 0.3),
        };
        text += &format!(
            "[JUNCTIONS]\n{name} {invert_m} 2\n[COORDINATES]\n{name} {}.5 {}.5\n",
            10 * cell.col + 4,
            694 - 10 * cell.row
        );
        text += &format!("[CONDUITS]\n{name} {name} {next} 60 0.013 0 0\n[XSECTIONS]\n{name} CIRCULAR {size_m}\n");
    }
    text + "[JUNCTIONS]\ntwin 1997 2\n[STORAGE]\ntank 1989 5 1 FUNCTIONAL 0 0 40\n[OUTFALLS]\nsea 1988 TIMESERIES tide\n\
            [COORDINATES]\ntwin 296 336\n[CONDUITS]\nshort twin n5-4 1 0.013 0 0\nloop n1-1 n8-12 700 0.013 0 0\n\
            out tank sea 30 0.013 2 0\n[XSECTIONS]\nshort CIRCULAR 1.5\nloop EGG 0.6\nout CIRCULAR 0.5\n\
            [PUMPS]\nback tank n0-2 lift OFF 2 1\n[CURVES]\nlift PUMP3 0 0.4 30 0\n[INFLOWS]\nn9-0 FLOW wave\n\
            [DWF]\nn4-9 FLOW 0.8\n[TIMESERIES]\ntide 0 1988 1 1999\nwave 0 0 0:05 3 0:12 0\n"
}

fn town(keys: &str, network: &str) -> (Site, Scenario) {
    let site = Site::new([70, 90], 10.0, valley);
    let keys = format!("duration_s = 900\noutput_every_s = 45\nedges = 'closed'\n{keys}");
    let scenario = site.open(&keys, "", network).unwrap();
    (site, scenario)
}

#[test]
fn a_town_with_sewers_has_the_same_bits_in_any_blocks_and_when_continued() {
    let storm = "rain_mm_h = [[0, 200], [500, 0]]";
    for keys in
        ["", &format!("{storm}\ninfiltration_mm_h = 9"), "terrain = { file = 'bed.asc', cell_m = 20, subgrid = true }"]
    {
        let (_site, mut scenario) = town(keys, &comb());
        scenario.sections = vec![section(scenario.terrain.grid(), &[[600.0, 0.0], [600.0, 700.0]])];
        let run = assert_same_at_every_cut(&scenario, &FILES, &[7.0, 400.0]);
        let peaks = String::from_utf8(run.bytes(FILES[2])).unwrap();
        let spills =
            peaks.lines().filter_map(|line| line.split(',').nth(3)?.parse::<f64>().ok()).filter(|&m3| m3 > 1.0);
        assert!(
            spills.count() > 0 && run.m3("sewer_outflow") > 50.0 && greatest(run.map("max_depth.tif")) > 0.1,
            "{keys}"
        );
    }
}

#[test]
fn a_short_pipe_sets_no_step_of_the_flood() {
    let steps = |network: &str| Run::of(&town("", network).1).number("report.json", "steps");
    assert_eq!(steps(&comb().replace("n5-4 1 ", "n5-4 0.05 ")), steps(&comb().replace("n5-4 1 ", "n5-4 100 ")));
}

#[test]
fn a_broken_batch_leaves_nothing_in_the_sewer() {
    let (_site, mut scenario) = town("", &comb().replace("0:05 3 ", "0:05 0 0:05:01 3000 0:05:30 0 "));
    scenario = metered(scenario);
    let run = assert_same_at_every_cut(&scenario, &FILES, &[]);
    assert!(run.number("report.json", "steps_redone") > 0.0);
    assert_within(run.m3("inflow"), 45_720.0, 0.01);
}

#[test]
fn a_continued_run_may_change_its_sewer_or_drop_it_and_still_balances() {
    let (site, mut first) = town("", &comb());
    (first.duration_s, first.keep_state) = (450.0, true);
    let first = Run::of(&first);
    let other = site
        .open("duration_s = 900\nedges = 'closed'", "", &comb().replace("tank", "well").replace("0.9\n", "0.6\n"))
        .unwrap();
    for sewer in [other.sewer.clone(), None] {
        let mut rest = other.clone();
        (rest.sewer, rest.continue_from) = (sewer, Some(KeptState::open(first.0.path()).unwrap()));
        let rest = Run::of(&rest);
        rest.assert_balanced();
        assert!(rest.notes().contains("pumps or sewer") && rest.m3("sewer_outflow") > first.m3("sewer_outflow") + 30.0);
    }
}

#[test]
fn each_member_has_its_own_sewer_through_any_legs() {
    let members = "[[member]]\nname = 'dry'\n[[member]]\nname = 'wet'\nrain_mm_h = 90\nsewer = { swmm = 'net.inp', opening_m2 = 0.1 }";
    let (site, alone) = town("rain_mm_h = 90", &comb());
    let keys = "duration_s = 900\noutput_every_s = 45\nedges = 'closed'";
    let all = Model::new(site.open(keys, members, &comb()).unwrap()).unwrap();
    let (run, mut narrow) = (Run(tempfile::tempdir().unwrap()), alone.clone());
    let mut flow = Flow::sequential(Some(run.0.path()));
    let outcome = solve(&mut flow, all.with_legs_of(std::time::Duration::from_millis(2)));
    flow.close(outcome).unwrap();
    narrow.sewer.as_mut().unwrap().opening_m2 = 0.1;
    for (name, alone) in [("dry", Run::of(&town("", &comb()).1)), ("wet", Run::of(&narrow))] {
        FILES
            .iter()
            .for_each(|file| assert!(run.bytes(&format!("{name}/{file}")) == alone.bytes(file), "{name}/{file}"));
    }
}

#[test]
fn a_network_that_does_not_fit_the_scenario_is_refused() {
    let (site, sound) = (dome(10.0), one_pipe([205.0; 2], 0.0, "6 FREE", ""));
    let dated = format!("{sound}[OPTIONS]\nSTART_DATE 05/01/2024\n[INFLOWS]\ntop FLOW s\n[TIMESERIES]\ns 0 1 1 1");
    for (keys, more, network, fault) in [
        ("", "", sound.replace("top 205", "gone 205"), "net.inp: line 4: \"top\" has no line in [COORDINATES]"),
        ("", "", sound.replace("top 205", "top 9205"), "none of the sewer's nodes is on the terrain"),
        (
            "",
            "",
            sound.replace("top 7", "top 23"),
            "net.inp: line 4: \"top\" has its invert at 23.00 m, above the ground at 10.00 m",
        ),
        ("", "sealed = ['sea']", sound.clone(), "the sewer has no junction \"sea\""),
        ("", "", format!("{sound}[SUBCATCHMENTS]\ns r top 1 50 9 1 0"), "`subcatchments = \"ignore\"`"),
        ("start = 2024-05-02T00:00:00Z", "", dated, "the sewer's file starts at 2024-05-01T00:00:00"),
    ] {
        let opened = site.open(&format!("duration_s = 9\n{keys}"), more, &network).map_err(ledgerline::Error::from);
        let error = opened.and_then(|scenario| Run::try_model(Model::new(scenario)?)).unwrap_err().to_string();
        assert!(error.contains(fault), "{error}");
    }
}

/// A node's greatest level and its spill, or a link's greatest flow.
pub fn peak(run: &Run, name: &str) -> Vec<f64> {
    let peaks = String::from_utf8(run.bytes(FILES[2])).unwrap();
    let row = peaks.lines().find_map(|line| line.strip_prefix(&format!("{name},"))).unwrap();
    row.split(',').filter_map(|cell| cell.parse().ok()).collect()
}

#[test]
fn a_manhole_is_open_from_the_first_step() {
    let network = one_pipe([205.0; 2], 0.0, "6 FIXED 8", "[DWF]\ntop FLOW 2.0");
    let run = dome(10.0).run("duration_s = 300\nedges = 'free'", "", &network);
    assert!(peak(&run, "top")[0] < last(&run, FILES[0])[0] + 1.0, "{:?}", peak(&run, "top"));
}

#[test]
fn only_an_open_junction_has_an_opening() {
    let place = "[COORDINATES]\ntop 205 205\n[DWF]\ntop FLOW 3";
    let drain = "[OUTFALLS]\nsea 6 FIXED 6\n[OUTLETS]\nhole top sea 0 FUNCTIONAL 0.01 0.5";
    let pumped = "[STORAGE]\nwell 5 4 2 FUNCTIONAL 0 0 9999\n[PUMPS]\np well top c\n[CURVES]\nc PUMP2 9 1";
    for node in [
        format!("[STORAGE]\ntop 8 2 0 FUNCTIONAL 0 0 50\n{drain}"),
        format!("[JUNCTIONS]\ntop 8 1 0 1\n{drain}"),
        format!("[OUTFALLS]\ntop 10 FREE\n{pumped}"),
    ] {
        let keys = "duration_s = 600\nedges = 'free'\n[[gauge]]\nname = 'top'\nx = 205\ny = 205";
        let run = dome(10.0).run(keys, "opening_m2 = 0.05", &format!("{node}\n{place}"));
        let (level_m, street_m) = (last(&run, FILES[0])[0], last(&run, "levels.csv")[0]);
        assert!((level_m - street_m).abs() < 0.02, "{level_m} m under water at {street_m} m, with {node}");
    }
}

#[test]
fn peaks_start_afresh_when_the_maps_do() {
    let storm = "[INFLOWS]\ntop FLOW q\n[TIMESERIES]\nq 0 0 0.1 2 0.2 0";
    let (site, network) =
        (Site::new([9, 9], 50.0, |cell| 10.0 - cell.col as f64), one_pipe([9.0; 2], 0.0, "6 FREE", storm));
    let run = |keys: &str| site.run(&format!("edges = 'free'\nkeep_state = true\n{keys}"), "", &network);
    let first = run("duration_s = 3600");
    assert!(peak(&first, "top")[1] > 100.0);
    let continued = format!("duration_s = 3700\ncontinue_from = {:?}", first.0.path());
    for keys in ["duration_s = 3600", "duration_s = 3700", &continued] {
        let run = run(&format!("{keys}\nmaxima_from_s = 3600"));
        assert!(peak(&run, "top")[0] < 7.1 && peak(&run, "top")[1] < 0.01 && peak(&run, "pipe")[0] < 0.02, "{keys}");
    }
}

#[test]
fn a_pipe_under_a_pond_lifts_no_water_as_the_rain_fills_it() {
    let site = Site::new([30, 30], 5.0, |_| 10.0);
    let network = "[JUNCTIONS]\na 10 2.5 1.35\n[OUTFALLS]\nb 10 FREE\n[CONDUITS]\nc a b 100 0.013 0 0\n\
                   [XSECTIONS]\nc CIRCULAR 1.5\n[COORDINATES]\na 27.5 77.5\nb 122.5 77.5";
    let keys = "duration_s = 2400\nedges = 'closed'\ninitial_level_m = 11.35\nrain_mm_h = 300\noutput_every_s = 10";
    let run = Run::of(&site.open(&format!("{keys}\nsolver = {{ max_dt_s = 0.1 }}"), "", network).unwrap());
    let lifted_m = greatest(run.rows(FILES[0])[40..].iter().map(|row| (row[1] - row[2]).abs()));
    let m3_s = greatest(run.rows(FILES[1])[40..].iter().map(|row| row[1].abs()));
    assert!(lifted_m < 0.1 && m3_s < 0.5, "{m3_s} m³/s and {lifted_m} m");
}

#[test]
fn a_members_legs_end_as_often_as_its_pipes_and_gauges_take_time() {
    let site = Site::new([9, 9], 10.0, |_| 10.0);
    let chain = (0..400).map(|at| format!("[JUNCTIONS]\n{at} 7 3 0 1\n[CONDUITS]\n{at} {at} top 90 0.01 0 0\n"));
    let chain = String::from_iter(chain.chain((0..400).map(|at| format!("[XSECTIONS]\n{at} CIRCULAR 0.3\n"))));
    let gauges = String::from_iter((0..2000).map(|at| format!("[[gauge]]\nname = 'g{at}'\nx = 5\ny = 5\n")));
    let tasks = |keys: &str, pipes: &str| {
        let keys = format!("duration_s = 3600\nedges = 'closed'\nsolver = {{ max_dt_s = 1 }}\n{keys}");
        let network = one_pipe([45.0; 2], 0.0, "6 FREE", pipes);
        let all = Model::new(site.open(&keys, "[[member]]\nname = 'a'", &network).unwrap()).unwrap();
        let run = Run(tempfile::tempdir().unwrap());
        let mut flow = Flow::sequential(Some(run.0.path()));
        let outcome = solve(&mut flow, all.with_legs_of(std::time::Duration::from_millis(10)));
        flow.close(outcome).unwrap();
        run.number("report.json", "tasks")
    };
    // The outer list has tasks for each leg. Either takes 6 million steps or so, which is over a tenth of a second.
    let [few, piped, gauged] = [tasks("", ""), tasks("", &chain), tasks(&gauges, "")];
    assert!(piped > few + 10.0 && gauged > few + 10.0, "{few}, {piped} and {gauged} tasks");
}

#[test]
fn a_head_that_the_steps_cannot_follow_fails_the_run_until_they_are_shorter() {
    // Large bolted pipes end in a throttle, and get a burst that only 300 m of head can drive through that.
    let mut network = "[OUTFALLS]\n20 6 FREE\n[COORDINATES]\n0 25 25\n[INFLOWS]\n0 FLOW q\n\
                       [TIMESERIES]\nq 0 0 0:01 0 0:04 0.53 0:30 0.53 0:33 0\n"
        .to_owned();
    for at in 0..20 {
        let (next, length_m, size_m) = if at < 19 { (at + 1, 30, 1.8) } else { (20, 1000, 0.3) };
        network += &format!("[JUNCTIONS]\n{at} 7 3 2.9 900\n[CONDUITS]\n{at} {at} {next} {length_m} 0.013 0 0\n");
        network += &format!("[XSECTIONS]\n{at} CIRCULAR {size_m}\n");
    }
    let site = Site::new([4, 4], 50.0, |_| 10.0);
    let solved = |keys: &str| {
        Run::try_model(Model::new(site.open(&format!("duration_s = 2400\n{keys}"), "", &network).unwrap())?)
    };
    let error = solved("").unwrap_err().to_string();
    assert!(error.contains("can't follow the head at the link"), "{error}");
    let advised = format!("[solver]\n{}", error.split('`').nth(1).unwrap());
    let lost_m = 1000.0 * (0.53 * 0.013 / (PI * 0.0225 * 0.075_f64.powf(2.0 / 3.0))).powi(2);
    assert_within(peak(&solved(&advised).unwrap(), "0")[0] - 6.3, lost_m, 0.05);
}

#[test]
fn a_still_pond_over_a_large_pipe_stays_still_with_steps_of_any_length() {
    let site = Site::new([30, 30], 5.0, |_| 10.0);
    let network = "[JUNCTIONS]\na 10 2.5 1.35\n[OUTFALLS]\nb 10 FREE\n[CONDUITS]\nc a b 300 0.013 0 0\n\
                   [XSECTIONS]\nc CIRCULAR 1.5\n[COORDINATES]\na 27.5 77.5\nb 122.5 77.5";
    for dt_s in [0.05, 0.07, 0.09, 0.11, 0.14, 0.2, 5.0] {
        let keys = format!(
            "duration_s = 600\nedges = 'closed'\ninitial_level_m = 11\noutput_every_s = 1\n\
             solver = {{ max_dt_s = {dt_s} }}\ngauge = [{{ name = 'b', x = 122.5, y = 77.5 }}]"
        );
        let run = Run::of(&site.open(&keys, "", network).unwrap());
        let swing_m = greatest(run.readings()[400..].iter().map(|row| (row[1] - 0.99).abs()));
        assert!(swing_m < 0.06, "{swing_m} m with steps of {dt_s} s");
    }
}
