//! Each remedy that a series' refusal prints is followed, and must give the record's own water.

use crate::series::{FLOW, LEVEL, RAIN, assert_reads, read};
use crate::{Folder, assert_near, assert_refused};

const START: &str = "start = 2024-06-01T00:00:00Z\n";

/// Pastes each printed line in turn, with `answers` for its question marks, until the file is read.
#[track_caller]
fn follow(key: &str, csv: &str, answers: &[&str]) -> Vec<f64> {
    let (mut keys, mut answers) = (String::new(), answers.iter());
    for round in 0..4 {
        let message = match read(key, csv, &keys) {
            Ok(points) if round > 0 && answers.len() == 0 => return points,
            result => result.expect_err("it asks for less than was expected").to_string(),
        };
        let (_, line) = message.rsplit_once(r#"file = "q.csv", "#).unwrap_or_else(|| panic!("no line in: {message}"));
        keys = line.trim_end().trim_end_matches('}').replace("\"?\"", "?");
        while keys.contains('?') {
            keys = keys.replacen('?', answers.next().unwrap_or_else(|| panic!("it asks for more: {message}")), 1);
        }
    }
    panic!("the advice never ends: {:?}", read(key, csv, &keys).err());
}

/// The rain of a run of an hour, and its greatest rate.
fn mm_and_peak(spells: &[f64]) -> [f64; 2] {
    let spells = spells.as_chunks::<2>().0;
    let ends_s = spells.iter().skip(1).map(|[from_s, _]| from_s.clamp(0.0, 3600.0)).chain([3600.0]);
    let each = spells
        .iter()
        .zip(ends_s)
        .map(|([from_s, mm_h], to_s)| [mm_h * (to_s - from_s.clamp(0.0, 3600.0)) / 3600.0, *mm_h]);
    each.fold([0.0; 2], |[sum, peak], [mm, mm_h]| [sum + mm, peak.max(mm_h)])
}

fn dated(heading: &str, rows: impl IntoIterator<Item = (u32, f64)>) -> String {
    let row = |(minute, value): (u32, f64)| format!("2024-06-01 {:02}:{:02},{value}\n", minute / 60, minute % 60);
    format!("time,{heading}\n{}", String::from_iter(rows.into_iter().map(row)))
}

#[test]
fn rain_that_lists_only_its_wet_minutes_keeps_its_amount_and_its_rate() {
    let key = format!("{START}{RAIN}");
    let two_storms = Vec::from_iter((0..12).chain(48..60));
    for wet in [
        two_storms,
        Vec::from_iter(0..12),
        vec![0, 1, 9, 20, 21, 33, 45, 46, 59],
        Vec::from_iter((5..17).chain(30..33)),
    ] {
        let (mm, rates) = (wet.len() as f64, dated("rain (mm/h)", wet.iter().map(|&minute| (minute, 60.0))));
        assert_near(&mm_and_peak(&follow(&key, &rates, &["60"])), &[mm, 60.0], 1e-9, &rates);
        assert_refused(read(&key, &rates, "max_gap_s = 3600"), "period_s");
        for (totals, late) in [("'starting'", 0), ("'ending'", 1)] {
            let csv = dated("rain (mm)", wet.iter().map(|&minute| (minute + late, 1.0)));
            let spells = read(&key, &csv, &format!("totals = {totals}, period_s = 60")).unwrap();
            assert_near(&mm_and_peak(&spells), &[mm, 60.0], 1e-9, &csv);
        }
    }
    let rows = |value| (0..12).chain(48..60).map(move |minute| (minute, value));
    let (rates, totals) = (dated("rain (mm/h)", rows(60.0)), dated("rain (mm)", rows(1.0)));
    assert_refused(read(&key, &rates, ""), "dry, `period_s` is 60. If it rained evenly all that time, it is 2220");
    assert_near(&mm_and_peak(&follow(&key, &rates, &["2220"])), &[60.0; 2], 1e-9, "it held");
    assert_near(&mm_and_peak(&follow(&key, &totals, &["'starting'", "60"])), &[24.0, 60.0], 1e-9, "totals");
    let running = dated("cumulative rain (mm)", (0..=12).chain(49..=60).zip((0..).map(f64::from)));
    assert_near(&mm_and_peak(&follow(&key, &running, &["'running'", "60"])), &[24.0, 60.0], 1e-9, "running");
    assert_refused(read(FLOW, "time_s,m3_s\n0,1\n", "period_s = 60"), "only rain");
}

#[test]
fn showers_are_asked_about_in_elapsed_times_and_with_short_gaps() {
    let elapsed =
        |wet: &[u32]| wet.iter().fold("time_min,rain (mm/h)\n".to_owned(), |csv, at| csv + &format!("{at},60\n"));
    let short_gaps = Vec::from_iter((0..60).filter(|minute| minute % 5 < 2 || *minute > 55));
    for wet in [vec![0, 1, 2, 3, 56, 57, 58, 59], short_gaps] {
        let in_dates = (format!("{START}{RAIN}"), dated("rain (mm/h)", wet.iter().map(|&minute| (minute, 60.0))));
        for (key, csv) in [in_dates, (RAIN.to_owned(), elapsed(&wet))] {
            assert_near(&mm_and_peak(&follow(&key, &csv, &["60"])), &[wet.len() as f64, 60.0], 1e-9, &csv);
        }
    }
    // A logger that drops some rows, and a designed storm whose steps are short at its peak.
    for rows in [Vec::from_iter((0..60).filter(|minute| minute % 15 != 7)), vec![0, 20, 28, 29, 30, 31, 40]] {
        assert_near(&mm_and_peak(&read(RAIN, elapsed(&rows), "").unwrap()), &[60.0; 2], 1e-9, "it holds");
    }
}

#[test]
fn every_other_printed_line_gives_the_files_own_values() {
    let (flow, right) = (format!("{START}{FLOW}"), [0.0, 1.0, 3600.0, 2.0]);
    for (key, csv, answers) in [
        (FLOW, "time_s,Flow upper (m3/s),Flow lower (m3/s)\n0,1,7\n3600,2,8\n", &["'Flow upper'", "'m3/s'"][..]),
        (FLOW, "Hour,Flow (m3/s),Minute\n0,1,5\n1,2,9\n", &["'Hour'"]),
        (FLOW, "time,m3_s\n0,1\n1,2\n", &["'h'"]),
        (FLOW, "time_s;Flow (l/s)\n0;1.000\n3600;2.000\n", &["','"]),
        (LEVEL, "time_s,Stage (m)\n0,0.5\n3600,1.5\n", &["0.5"]),
        (&flow, "time,flow\n2024-06-01 00:00,1000\n2024-06-01 01:00,2000\n", &["'l/s'"]),
        (&flow, "time,m3_s\n01/06/2024 00:00,1\n01/06/2024 01:00,2\n", &["'%d/%m/%Y %H:%M'"]),
        (&flow, "Mill gauge\ntime,m3_s\n2024-06-01 01:00,1\n2024-06-01 02:00,2\n", &["'Europe/London'"]),
    ] {
        assert_near(&follow(key, csv, answers), &right, 1e-9, csv);
    }
    let holed = dated("m3_s", (0..12).chain(48..=60).map(|minute| (minute, minute.into())));
    assert_eq!(follow(&flow, &holed, &["2220"])[22..26], [660.0, 11.0, 2880.0, 48.0]);
    let peak = dated("m3_s", [(0, 5.0), (30, 999.0), (60, 5.0)]);
    assert_eq!(follow(&flow, &peak, &[])[3], 999.0);
    assert_refused(read(&flow, &peak, "missing = [5]"), "`5` marks a missing value");
}

#[test]
fn a_designed_flow_may_have_a_plateau_or_a_peak_of_999() {
    let release =
        [(0, 10), (2, 20), (4, 30), (6, 40), (8, 50), (40, 50), (42, 40), (44, 30), (46, 20), (48, 10), (60, 10)];
    for corners in [
        &release[..],
        &[(0, 0), (10, 999), (60, 0)],
        &[(0, 0), (30, 999), (60, 0)],
        &[(0, 20), (10, 999), (50, 20), (60, 20)],
    ] {
        let csv = corners
            .iter()
            .fold("time_min,m3_s\n".to_owned(), |csv, (minute, flow)| csv + &format!("{minute},{flow}\n"));
        assert_reads(
            FLOW,
            &csv,
            "",
            &Vec::from_iter(corners.iter().flat_map(|&(minute, flow)| [60 * minute, flow].map(f64::from))),
        );
    }
}

#[test]
fn times_as_the_corps_of_engineers_programs_write_them() {
    let key = format!("start = 2000-01-01T23:00:00Z\n{FLOW}");
    for (heading, [first, last]) in [
        ("Date,Time", ["01Jan2000,2300", "01Jan2000,2400"]),
        ("Date,Time", ["2000-01-01,2300", "2000-01-02,0000"]),
        ("Date", ["01JAN2000 2300", "01JAN2000 2400"]),
        ("Date", ["01JAN2000 2300", "02JAN2000 0000"]),
        ("Date", ["\"01Jan2000, 2300\"", "\"01Jan2000, 2400\""]),
        ("Date", ["01Jan2000:23:00", "01Jan2000:24:00"]),
    ] {
        assert_reads(&key, &format!("{heading},Flow (cms)\n{first},1\n{last},2\n"), "", &[0.0, 1.0, 3600.0, 2.0]);
    }
    let spaced = "Date Time Flow(cms)\n01JAN2000 2300 1\n01JAN2000 2400 2\n";
    assert_reads(&key, spaced, "", &[0.0, 1.0, 3600.0, 2.0]);
    let daily = "Date Flow(cms)\n01JAN2000 1200\n02JAN2000 1300\n";
    assert_reads(&key, daily, "", &[-82_800.0, 1200.0, 3600.0, 1300.0]);
}

#[test]
fn a_patch_takes_the_cells_of_the_terrain_under_it() {
    let head = |count: usize, corner: f64, pixel: f64| {
        format!("ncols {count}\nnrows {count}\nxllcorner {corner}\nyllcorner {corner}\ncellsize {pixel}\n")
    };
    let terrain = |folder: &Folder, files: &str| {
        std::fs::write(folder.path("s.toml"), format!("terrain = {files}\nduration_s = 1")).unwrap();
        ledgerline_flood_io::Scenario::open(&folder.path("s.toml"))
            .map(|it| (it.terrain.grid().cell_m(), crate::extent(&it.terrain)))
    };
    let (both, right) = ("{ files = ['ground.asc', 'pad.tif'] }", (2.0, [1600.0, 20.0, 21.5]));
    let site = |corner| {
        let folder = Folder::new().with("ground.asc", head(20, 0.0, 2.0) + &"20 ".repeat(400));
        let folder = folder.with("pad.asc", head(16, corner, 0.5) + &"21.5 ".repeat(256));
        folder.run("gdal_translate -q -a_srs EPSG:32632 -a_nodata -9999 pad.asc pad.tif");
        folder
    };
    assert_eq!(terrain(&site(10.0), both).unwrap(), right);
    assert_eq!(terrain(&site(10.0), &both.replace(']', "], cell_m = 0.5")).unwrap(), (0.5, right.1));
    let folder = site(10.25);
    let message = terrain(&folder, both).unwrap_err().to_string();
    folder.run(message.split_once("\n  ").unwrap().1);
    assert_eq!(terrain(&folder, "'fixed.tif'").unwrap(), right);
}
