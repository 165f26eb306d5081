//! A series is read from its headings and keys alone, and whatever might contradict that reading is refused.

use crate::series::{CFS, FLOW, LEVEL, RAIN, assert_reads, read};
use crate::{Folder, assert_refused};

const MAY_10: &str = "2024-05-10T00:00:00Z";
/// The flows 1 and 2, half an hour apart.
const RISE: [f64; 4] = [0.0, 1.0, 1800.0, 2.0];

fn from(start: &str, key: &str) -> String {
    format!("start = {start}\n{key}")
}

/// The file is refused with a line to write. With its `?`s filled in, in turn, that line gives the right series.
#[track_caller]
fn assert_advice_leads_to(key: &str, csv: &str, keys: &str, answers: &[&str], right: &[f64]) {
    let (mut keys, mut answers) = (keys.to_owned(), answers.iter());
    assert_refused(read(key, csv, &keys), "{ file = \"q.csv\", ");
    while let Err(error) = read(key, csv, &keys) {
        let message = error.to_string();
        let (_, line) = message.rsplit_once("{ file = \"q.csv\", ").unwrap_or_else(|| panic!("no line in: {message}"));
        let mut line = line.strip_suffix(" }").unwrap().replace("\"?\"", "?");
        while line.contains('?') {
            line = line.replacen('?', answers.next().unwrap_or_else(|| panic!("it asks for more: {message}")), 1);
        }
        assert_ne!(line, keys, "the advice goes round: {message}");
        keys = line;
    }
    assert_eq!(answers.next(), None, "it asked for less");
    assert_reads(key, csv, &keys, right);
}

#[test]
fn no_other_column_stands_in_for_a_dead_gauge() {
    for (headings, row) in [
        ("time_s,Value,Quality Code", "T,Q,255"),
        ("Station,time_s,Discharge", "39001,T,Q"),
        ("time_s,Discharge (m3/s),Water temperature", "T,Q,0.4"),
        ("time_s,Discharge,Grade", "T,Q,20"),
        ("time_s,Thames,Quality", "T,Q,20"),
    ] {
        let csv = |a: &str, b: &str| {
            let row = |time: &str, flow| row.replace('Q', flow).replace('T', time);
            format!("{headings}\n{}\n{}\n", row("0", a), row("1800", b))
        };
        assert_reads(FLOW, &csv("1", "2"), "unit = 'm3/s'", &RISE);
        for missing in ["", "NaN", "Ice", "12 E"] {
            assert_refused(read(FLOW, csv(missing, missing), "unit = 'm3/s'"), "Fill it in, or delete the row");
        }
    }
    for csv in [
        "time_s,Observed flow,Forecast flow\n0,,5\n",
        "time_s,Thames,Lee\n0,,5\n",
        "time_s,Flow at the weir,Mean\n0,,5\n",
        "time_s,Quality code\n0,255\n",
        "time_s,Stage\n0,5\n",
        "time_s,Station\n0,39001\n",
        "time_s,Gauge,Sigma\n0,,5\n",
        "time_s,Parameter,Value\n0,Stage,5\n",
        "0,,255\n1800,,255\n",
        "0,Ice,255\n1800,Ice,255\n",
        "time_s  flow  stage\n0         1.2\n1800      1.3\n",
    ] {
        assert_refused(read(FLOW, csv, "unit = 'm3/s', time_unit = 's'"), "column = ");
    }
}

#[test]
fn headings_that_have_slipped_are_refused() {
    for csv in [
        "Date/Time         Stage(m)  Flow(m3/s)  Flag\n2024-05-10 00:00  1.20      100.0\n",
        "Date/Time,Stage (m),Flow (m3/s),Flag\n2024-05-10,00:00,1.2,100\n",
        "Date\t\tFlow (m3/s)\tH_m\n2024-05-10\t100.0\t1.2\n",
    ] {
        assert_refused(read(&from(MAY_10, FLOW), csv, "column = 'Flow'"), "the headings don't line up");
    }
    let blank = "time_s  m3_s  Stage  Flag\n0       10    1.2    A\n1800          1.3    A\n";
    assert_refused(read(FLOW, blank, ""), "Spaces can't show which is missing");
    let plain = "Date       Time   Stage(m)  Flow(m3/s)\n2024-05-10 00:00  1.20      100.0\n";
    assert_reads(&from(MAY_10, FLOW), plain, "max_gap_s = 3600", &[0.0, 100.0]);
}

#[test]
fn a_second_column_of_times_must_agree_or_be_ruled_out() {
    let key = from("2024-05-10T09:00:00Z", FLOW);
    for rows in [
        "2024-05-10 00:00:00,09:00:00,1\n2024-05-10 00:00:00,09:30:00,2",
        "20240510,09:00,1\n20240510,09:30,2",
        "2024-05-10 09:00,09:00,1\n2024-05-10 09:30,09:30,2",
    ] {
        assert_reads(&key, &format!("Date,Time,m3_s\n{rows}"), "", &RISE);
    }
    assert_reads(FLOW, "time_h,time_s,m3_s\n0,0,1\n0.5,1800,2\n", "", &RISE);
    assert_reads(FLOW, "time_s,m3_s,H,T,min\n0,1,3,8,0\n1800,2,4,9,1\n", "", &RISE);
    for (heading, a, b) in [
        ("Time (s)", "32400", "34200"),
        ("Last modified", "2024-05-12 03:15", "2024-05-12 03:16"),
        ("Time", "10:00", "10:30"),
        ("HHMM", "1000", "1030"),
        ("Clock", "10 AM", "11 AM"),
        ("Lead time", "6", "7"),
    ] {
        let csv = format!("Date,{heading},m3_s\n2024-05-10 09:00,{a},1\n2024-05-10 09:30,{b},2\n");
        assert_advice_leads_to(&key, &csv, "time_zone = 'UTC'", &["'Date'"], &RISE);
    }
    assert_advice_leads_to(FLOW, "time_h,time_s,m3_s\n0,600,1\n0.5,2400,2\n", "", &["'time_h'"], &RISE);
}

#[test]
fn the_rows_numbers_are_not_their_times() {
    for top in [",sim_time", "Unnamed: 0,Czas", "id,Zeitpunkt"] {
        let csv = format!("{top},Flow (m3/s)\n0,0,1\n1,30,2\n");
        assert_advice_leads_to(FLOW, &csv, "column = 'Flow', time_unit = 'min'", &["2"], &RISE);
    }
    let keys = "column = 3, unit = 'm3/s', time_unit = 'min'";
    assert_advice_leads_to(FLOW, "0,0,1\n1,30,2\n", keys, &["2"], &RISE);
    assert_advice_leads_to(FLOW, "Flow,Czas\n1,0\n2,30\n", "unit = 'm3/s', time_unit = 'min'", &["2"], &RISE);
}

#[test]
fn a_part_of_a_date_does_not_count_from_the_start() {
    let (key, right) = (from(MAY_10, FLOW), [0.0, 100.0, 86_400.0, 3.0]);
    let csv = "Year,Month,Day,m3_s\n2024,5,9,2\n2024,5,10,100\n2024,5,11,3\n";
    assert_advice_leads_to(&key, csv, "", &["['Year', 'Month', 'Day'], time_format = '%Y %m %d'"], &right);
    let csv = "Year,Day,m3_s\n2024,130,2\n2024,131,100\n2024,132,3\n";
    assert_advice_leads_to(&key, csv, "time_unit = 'd'", &["['Year', 'Day'], time_format = '%Y %j'"], &right);

    let at_six = from("2024-05-10T06:00:00Z", FLOW);
    for (key, csv) in [
        (FLOW, "Hour,m3_s\n6,1\n7,2\n8,1\n"),
        (FLOW, "Time (h),m3_s\n6,1\n7,2\n8,1\n"),
        (&at_six, "Hour,m3_s\n0,1\n6,2\n12,1\n"),
        (&key, "Day,m3_s\n1,1\n2,2\n"),
    ] {
        assert_refused(read(key, csv, ""), "a clock or a calendar");
        assert_refused(read(key, csv, ""), r#"time_unit = "?""#);
    }
    assert_reads(FLOW, "Hour,m3_s\n6,1\n", "time_unit = 'h'", &[21_600.0, 1.0]);
    assert_reads(FLOW, "Hour,m3_s\n1,1\n2,2\n", "", &[3600.0, 1.0, 7200.0, 2.0]);
    assert_reads(&at_six, "Time (h),m3_s\n0,1\n0.5,2\n", "", &RISE);
}

#[test]
fn seconds_are_not_a_spreadsheets_days() {
    let (key, csv) = (from(MAY_10, FLOW), "time,m3_s\n10800,0\n14400,100\n86400,0\n");
    let right = [10_800.0, 0.0, 14_400.0, 100.0, 86_400.0, 0.0];
    assert_advice_leads_to(&key, csv, "", &["'s'"], &right);
    assert_advice_leads_to(&key, &csv.replace("time", "timestamp"), "", &["'s'"], &right);
    assert_advice_leads_to(&key, "time,m3_s\n45422,1\n45423,2\n", "", &["'d'"], &[0.0, 1.0, 86_400.0, 2.0]);
}

#[test]
fn the_run_has_no_say_in_the_layout_of_dates() {
    let key = from("2024-05-20T00:00:00Z", FLOW);
    let daily = |days: std::ops::RangeInclusive<u32>, layout: &str| {
        days.fold("Date,m3_s\n".to_owned(), |csv, day| csv + &layout.replace("DD", &format!("{day:02}")) + ",5\n")
    };
    for layout in ["DD.04.24", "DD/05/23", "04/DD/24", "24-04-DD"] {
        assert_refused(read(&key, daily(1..=30, layout), ""), "miss the run");
    }
    for layout in ["DD.05.24", "DD/05/24", "05/DD/24", "24-05-DD", "DD/05/2024"] {
        assert_reads(&key, &daily(13..=21, layout), "", &[0.0, 5.0, 86_400.0, 5.0]);
    }
    let stale = daily(1..=10, "DD/05/2024");
    assert_refused(read(&key, &stale, ""), "may be on 1 May 2024 or on 5 January 2024");
    assert_refused(read(&key, &stale, "time_format = '%d/%m/%Y'"), "miss the run");

    let key = from(MAY_10, FLOW);
    let one_day = "Date,m3_s\n10/05/2024 00:00,1\n10/05/2024 00:30,2\n";
    assert_advice_leads_to(&key, one_day, "", &["'%d/%m/%Y %H:%M'"], &RISE);
    assert_reads(&key, &one_day.replace("m3_s\n", "m3_s\n09/05/2024 23:30,0\n"), "", &RISE);
    let ends_as_it_begins = "Date,rain_mm_h\n2024-05-09 23:30,5\n2024-05-10 00:00,0\n";
    assert_refused(read(&from(MAY_10, RAIN), ends_as_it_begins, ""), "miss the run");
}

#[test]
fn a_dated_record_must_tell_of_the_run() {
    let (flow, rain) = (from(MAY_10, FLOW), from(MAY_10, RAIN));
    let far_apart = "Date,m3_s\n2024-04-01,1\n2024-04-02,2\n2024-06-30,2\n";
    assert_advice_leads_to(&flow, far_apart, "", &["8e6"], &[-38.0 * 86_400.0, 2.0, 51.0 * 86_400.0, 2.0]);
    let totals = "Date,Rain (mm)\n2024-05-09,12\n2024-05-10,24\n";
    assert_refused(read(&rain, totals, "totals = 'ending'"), "miss the run");
    assert_reads(&rain, totals, "totals = 'starting'", &[0.0, 1.0, 86_400.0, 0.0]);
    let stops = "Date,rain_mm_h\n2024-05-10 00:00,1\n2024-05-10 00:05,2\n2024-05-10 00:15,3\n";
    assert_refused(read(&rain, stops, ""), "none from 900 s to 3600 s");
    assert_reads(&rain, &stops.replace(",3", ",0"), "", &[0.0, 1.0, 300.0, 2.0, 900.0, 0.0]);
}

#[test]
fn a_record_of_rain_from_after_the_run_is_refused_unless_its_first_total_covers_it() {
    let rain = from(MAY_10, RAIN);
    let days = |first: u32, heading: &str, values: [u32; 3]| {
        (first..)
            .zip(values)
            .fold(format!("Date,{heading}\n"), |csv, (day, value)| format!("{csv}2024-05-{day},{value}\n"))
    };
    assert_refused(read(&rain, days(11, "rain_mm_h", [0, 5, 3]), ""), "miss the run");
    for (first, totals) in [(11, "running"), (11, "starting"), (12, "ending")] {
        assert_refused(
            read(&rain, days(first, "Rain (mm)", [0, 5, 8]), &format!("totals = '{totals}'")),
            "miss the run",
        );
    }
    for last in [0, 24] {
        assert_reads(&rain, &days(11, "Rain (mm)", [24, 0, last]), "totals = 'ending'", &[0.0, 1.0, 86_400.0, 0.0]);
    }
}

#[test]
fn dated_pairs_must_meet_the_run() {
    let on = |day: &str, key: &str| {
        Folder::new().scenario(&from(MAY_10, &format!("{key} = [[{day}T00:00:00Z, 5], [{day}T00:30:00Z, 0]]")))
    };
    for key in [RAIN, FLOW, LEVEL] {
        on("2024-05-10", key).unwrap();
        for day in ["2024-05-09", "2024-05-11", "2023-05-10"] {
            assert_refused(on(day, key), "miss the run. Check `start`");
        }
    }
}

#[test]
fn time_format_finds_the_rows_too() {
    for layout in ["%Y%m%d %H:%M", "%Y%m%dT%H%M", "%Y-%m-%d_%H:%M", "%d/%m/%Y %Hh%M", "%d.%m.%Y %H.%M"] {
        let at = |minute| {
            let parts = [("%Y", "2024"), ("%m", "05"), ("%d", "10"), ("%H", "00"), ("%M", minute)];
            parts.iter().fold(layout.to_owned(), |text, (code, part)| text.replace(code, part))
        };
        let (key, keys, first, second) = (from(MAY_10, FLOW), format!("time_format = '{layout}'"), at("00"), at("30"));
        assert_reads(&key, &format!("Date,m3_s\n{first},1\n{second},2\n"), &keys, &RISE);
        assert_refused(read(&key, format!("Date,m3_s,Stage\n{first},,\n{second},2,1\n"), &keys), "the cell is empty");
    }
}

#[test]
fn zones_that_contradict_each_other_are_refused() {
    let csv = |heading: &str, end: &str| format!("{heading},m3_s\n2024-05-10 00:00{end},1\n2024-05-10 00:30{end},2\n");
    let at = |offset: &str| from(&format!("2024-05-10T00:00:00{offset}"), FLOW);
    assert_advice_leads_to(&at("+08:00"), &csv("Time", " PST"), "", &["'Asia/Manila'"], &RISE);
    assert_reads(&at("-08:00"), &csv("Time", " PST"), "", &RISE);
    assert_advice_leads_to(&at("+02:00"), &csv("Time (CET)", ""), "", &["'Europe/Berlin'"], &RISE);
    assert_advice_leads_to(&at("+01:00"), &csv("Time", ""), "time_zone = 'CET'", &["'+01:00'"], &RISE);
    assert_reads(&at("+02:00"), &csv("Time (CEST)", ""), "time_zone = 'Europe/Berlin'", &RISE);
    for (heading, end) in [("Time (UTC)", ""), ("Time", " EDT"), ("Time,Zone", ",UTC")] {
        assert_refused(read(&at("Z"), csv(heading, end), "time_zone = 'Europe/Berlin'"), "`time_zone` is not the");
    }
}

#[test]
fn a_hole_is_refused_in_every_kind_of_record() {
    type Form = (&'static str, fn(u32) -> String);
    let forms: [Form; 3] = [
        ("time_s", |s| s.to_string()),
        ("time", |s| format!("2024-05-10 {:02}:{:02}:{:02}", s / 3600, s / 60 % 60, u32::from(s / 60 % 3 == 1))),
        ("date", |s| format!("{:.4}", 45_422.0 + f64::from(s) / 86_400.0)),
    ];
    let (key, steady) = (from(MAY_10, RAIN), Vec::from_iter((0..=3600).step_by(60)));
    let changing = Vec::from_iter((0..1800).step_by(60).chain((1800..40_000).step_by(600)));
    for ((heading, written), times) in forms.into_iter().flat_map(|form| [(form, &steady), (form, &changing)]) {
        let csv = |missing: u32| {
            let kept = times.iter().filter(|&&s| !(601..=600 + 60 * missing).contains(&s));
            kept.fold(format!("{heading},rain_mm_h\n"), |csv, &s| {
                csv + &format!("{},{}\n", written(s), u8::from(s == 600))
            })
        };
        read(&key, csv(0), "").unwrap();
        read(&key, csv(3), "").unwrap();
        // The row before the hole is wet, so `max_gap_s` would leave it raining.
        assert_refused(read(&key, csv(5), ""), "period_s = ?");
        assert_refused(read(&key, csv(5), "max_gap_s = 400"), "period_s = ?");
        read(&key, csv(5), "period_s = 60").unwrap();
        let dry = |missing| csv(missing).replace(",1\n", ",0\n");
        assert_refused(read(&key, dry(5), ""), "max_gap_s = ?");
        read(&key, dry(5), "max_gap_s = 400").unwrap();
        assert_refused(read(&key, dry(10), "max_gap_s = 400"), "there is none from");
    }
    // A designed series may end with a row far out, but a rate of rain is not held until then.
    let designed =
        |key| (0..12).fold(format!("time_s,{key}\n"), |csv, row| csv + &format!("{},5\n", 60 * row)) + "3600,0\n";
    read(FLOW, designed("m3_s"), "").unwrap();
    assert_refused(read(RAIN, designed("rain_mm_h"), ""), "none from 660 s to 3600 s");

    let frames = (0..12).chain(40..52).map(|minute| format!("[2024-05-10T00:{minute:02}:00Z, 't.asc'],"));
    assert_refused(Folder::new().scenario(&format!("{key} = [{}]", String::from_iter(frames))), "none from 660 s");

    let before = (0..24).map(|hour| format!("2024-05-09 {hour}:00,0\n{}", format_args!("2024-05-09 {hour}:30,0\n")));
    let stale = format!("time,rain_mm_h\n{}2024-05-10 0:00,0\n2024-05-10 0:30,0\n", String::from_iter(before));
    let folder = Folder::new().with("q.csv", stale);
    let folder = folder.with("day.toml", format!("terrain = 't.asc'\nduration_s = 86400\n{key} = 'q.csv'"));
    assert_refused(ledgerline_flood_io::Scenario::open(&folder.path("day.toml")), "none from 1800 s to 86400 s");
}

#[test]
fn a_marker_is_one_in_any_unit() {
    let tide = |unit: &str, per_m: f64, odd: Option<&str>| {
        let level = |row: u32| ((1.5 + 0.5 * (f64::from(row) / 2.0).sin()) * per_m).round().to_string();
        let cell = |row| odd.filter(|_| row == 8).map_or_else(|| level(row), str::to_owned);
        (0..13).fold(format!("time_s,Sea level ({unit})\n"), |csv, row| csv + &format!("{},{}\n", 300 * row, cell(row)))
    };
    for (unit, per_m, markers) in [("mm", 1000.0, "9999 -999 -8888 7777 0"), ("cm", 100.0, "999 -99 -999 0")] {
        read(LEVEL, tide(unit, per_m, None), "").unwrap();
        for marker in markers.split(' ') {
            assert_refused(read(LEVEL, tide(unit, per_m, Some(marker)), ""), &format!("`{marker}` marks"));
        }
    }
    // This one is where the tide is.
    read(LEVEL, tide("mm", 1000.0, Some("999")), "").unwrap();
    assert_refused(read(LEVEL, "time_s,level_m\n0,2.1\n600,9.999\n1200,2.2\n", ""), "`9.999` marks");
    assert_refused(read(RAIN, "time_s,Rain (in)\n0,0\n600,99.99\n1200,0\n", "totals = 'ending'"), "`99.99` marks");
    assert_refused(read(RAIN, "time_s,Rain (in)\n0,0\n600,99\n1200,0\n", "totals = 'ending'"), "`99` marks");
    assert_refused(read(LEVEL, "time_s,Level (cm)\n0,999\n3600,999\n", ""), "`999` marks");
    let far_peak = (0..40).fold("time_s,m3_s\n".to_owned(), |csv, row| {
        csv + &format!("{},{}\n", 300 * row, if row == 3 { 9999 } else { 100 + 10 * row * row })
    });
    assert_refused(read(FLOW, far_peak, ""), "`9999` marks");
}

#[test]
fn a_value_that_another_column_disowns_is_missing() {
    for (heading, good, bad) in [
        ("Quality", "Good", "Missing"),
        ("flag", "", "M"),
        ("remark", "ok", "no data"),
        ("is_valid", "true", "false"),
        ("missing", "0", "1"),
        ("Quality code", "10", "255"),
    ] {
        let csv = |flag| format!("time_s,m3_s,{heading}\n0,1,{good}\n900,0,{flag}\n1800,2,{good}\n");
        assert_refused(read(FLOW, csv(bad), ""), &format!("line 3: m3_s: `0` has the flag `{bad}`"));
        assert_reads(FLOW, &csv(good), "", &[0.0, 1.0, 900.0, 0.0, 1800.0, 2.0]);
    }
    assert_reads(FLOW, "time_s,m3_s,Stage flag,flag\n0,1,Missing,A\n1800,2,,E\n", "", &RISE);
}

#[test]
fn two_stations_in_turn_are_told_apart_under_any_heading() {
    let csv = "time_s,m3_s,Messstelle\n0,1,7\n10,50,9\n1800,2,7\n1810,52,9\n";
    assert_advice_leads_to(FLOW, csv, "", &[], &RISE);
    read(LEVEL, "time_s,level_m,type\n0,1,L\n900,3,H\n1800,1.1,L\n2700,3.1,H\n", "").unwrap();
}

#[test]
fn numbers_are_not_a_thousand_times_off() {
    let right = [0.0, 5.0, 1800.0, 12.5];
    for gap in [",\t", ", \t", "\t", "|\t"] {
        let rows = format!("0{gap}5.000\n1800{gap}12.500\n");
        assert_reads(FLOW, &rows, "", &right);
        assert_reads(FLOW, &format!("time_s{gap}m3_s\n{rows}"), "", &right);
    }
    assert_reads(FLOW, "time_s;\tm3_s\n0;\t5\n1800;\t12,5\n", "", &right);
    for csv in [
        "time_s\tm3_s\tStage\n0\t1.250\t3,45\n1800\t1.310\t3,5\n",
        "time_s,m3_s,Stage\n0,1.250,\"3,45\"\n1800,1.310,\"3,5\"\n",
        "time_s\tAbfluss (m3/s)\n0\t1.250\n1800\t1.310\n",
        "time\tm3_s\n10.05.2024 00:00\t1.250\n10.05.2024 00:30\t1.310\n",
        "time_s;m3_s\n0;1.250\n1800;1.310\n",
    ] {
        assert_advice_leads_to(&from(MAY_10, FLOW), csv, "", &["','"], &[0.0, 1250.0, 1800.0, 1310.0]);
        assert_reads(&from(MAY_10, FLOW), csv, "decimal = '.'", &[0.0, 1.25, 1800.0, 1.31]);
    }
    assert_advice_leads_to(FLOW, "time_s\tm3_s\n0\t85\n1800\t1.250\n", "", &["','"], &[0.0, 85.0, 1800.0, 1250.0]);
    assert_refused(read(FLOW, "time_s,m3_s,note\n0,850,\n1800,1,250,\n", ""), "line 3: it has more commas");
}

#[test]
fn a_second_column_of_the_quantity_must_agree_or_be_ruled_out() {
    let levels = "time_s,Level (m),Level (mAOD)\n0,0.5,2.5\n";
    assert_advice_leads_to(LEVEL, levels, "", &["'Level (mAOD)'", "'m'"], &[0.0, 2.5]);
    assert_advice_leads_to(LEVEL, "time_s,level_m,level_ft\n0,0.5,10\n", "", &["3", "'ft'"], &[0.0, 3.048]);
    assert_reads(LEVEL, "time_s,level_m,level_ft\n0,3.05,10\n", "", &[0.0, 3.05]);
    let rain = |total| format!("time_s,Rain (mm),Rain rate (mm/h)\n0,{total},10\n1800,0,0\n");
    assert_reads(RAIN, &rain(5), "", &[0.0, 10.0, 1800.0, 0.0]);
    assert_refused(read(RAIN, rain(40), ""), "differ, and either may hold `rain_mm_h`");
}

#[test]
fn a_stage_is_not_a_level() {
    for (headings, keys) in [
        ("Stage (m),Datum", ""),
        ("Level (m),Gauge zero (mAOD)", "column = 2"),
        ("Level (m),Level (mAOD)", "column = 2"),
    ] {
        let csv = format!("time_s,{headings}\n0,1.5,2.0\n");
        assert_refused(read(LEVEL, &csv, keys), "offset_m = ?");
        assert_reads(LEVEL, &csv, "column = 2, offset_m = 2", &[0.0, 3.5]);
    }
    // The ground is at 1 m.
    assert_advice_leads_to(LEVEL, "time_s,Stage (m)\n0,0.5\n", "", &["2"], &[0.0, 2.5]);
    assert_reads(LEVEL, "time_s,Tide (m)\n0,0.5\n", "", &[0.0, 0.5]);
}

#[test]
fn a_terrain_that_names_no_datum_is_on_that_of_the_levels_unless_that_is_superseded() {
    let on = |datum: &str, keys: &str| {
        let folder = Folder::new().with("q.csv", format!("time_s,Level (m {datum})\n0,1\n"));
        folder.scenario(&format!("{LEVEL} = {{ file = 'q.csv'{keys} }}"))
    };
    assert_eq!(
        on("NAVD88", "").unwrap().notes,
        ["the terrain names no datum, and is taken to be on NAVD88, like `level_m`"]
    );
    for datum in ["NGVD29", "NN"] {
        assert_refused(on(datum, ""), "offset_m = ?");
        assert_eq!(on(datum, ", offset_m = 0.25").unwrap().levels[0].level_m.points(), [(0.0, 1.25)]);
    }
}

#[test]
fn levels_on_another_datum_than_the_terrains_need_its_height() {
    for options in ["-a_srs EPSG:26918+5703", "-a_srs EPSG:26918+6360 -of AAIGrid"] {
        let folder = Folder::new().with_flat("t.tif", 0.0, options);
        let on = |datum: &str, keys: &str| {
            std::fs::write(folder.path("q.csv"), format!("time_s,Level (m {datum})\n0,1\n")).unwrap();
            folder.scenario_on("t.tif", &format!("{LEVEL} = {{ file = 'q.csv'{keys} }}"))
        };
        on("NAVD88", "").unwrap();
        assert_refused(on("NGVD29", ""), "its levels are on NGVD29, and the scenario's other heights on NAVD88");
        assert_refused(on("MSL", ""), "offset_m = ?");
        assert_eq!(on("NGVD29", ", offset_m = -0.25").unwrap().levels[0].level_m.points(), [(0.0, 0.75)]);
    }
}

#[test]
fn a_stated_unit_outranks_the_usgs_code() {
    for (heading, one) in [("00060_Mean (m3/s)", 1.0), ("00060_cms", 1.0), ("X_00060_00003", CFS), ("00060_Mean", CFS)]
    {
        assert_reads(FLOW, &format!("time_s,{heading}\n0,1\n"), "", &[0.0, one]);
    }
    assert_refused(read(FLOW, "time_s,00060_gpm\n0,1\n", ""), r#"unit = "?""#);
}

#[test]
fn no_rain_and_no_rows_are_dropped() {
    let csv = |first| format!("Time (h),Cumulative rainfall (mm)\n{first}0.5,5\n1,25\n");
    assert_refused(read(RAIN, csv(""), ""), "Add a row above it");
    assert_reads(RAIN, &csv("0,0\n"), "", &[0.0, 10.0, 1800.0, 40.0, 3600.0, 0.0]);
    for rows in ["600,10,\"estimated\n1200,100,ok\n1800,0,ok\n", "600,10,\"\n1200,100,\"\n1800,0,\n"] {
        assert_refused(read(FLOW, format!("time_s,m3_s,note\n0,0,ok\n{rows}"), ""), "a quote here is not closed");
    }
    assert_refused(read(FLOW, "time_s,m3_s\nn/a,1\n1800,2\n", ""), "line 2: the time: `n/a` is not a number");
    assert_reads(FLOW, "time_s,m3_s,note\n0,1,\"dry,\nthen wet\"\n1800,2,\n", "", &RISE);
}

#[test]
fn a_path_through_another_folder_needs_no_such_folder_on_a_cluster() {
    let folder = Folder::new().with("data/q.csv", "0,1\n");
    let scenario = folder.scenario(&format!("{FLOW} = 'other/../data/q.csv'")).unwrap();
    assert_eq!(scenario.inputs().last(), Some(&folder.path("data/q.csv")));
}

#[test]
fn a_stage_above_the_ground_needs_its_zero_too() {
    for heading in ["Stage (m)", "stage_m", "Wasserstand [m]"] {
        assert_advice_leads_to(LEVEL, &format!("time_s,{heading}\n0,1.5\n"), "", &["2"], &[0.0, 3.5]);
    }
    assert_advice_leads_to(LEVEL, "time_s,Gage height (m)\n0,1.5\n", "column = 2", &["2"], &[0.0, 3.5]);
    for heading in ["Stage (m NAVD88)", "Stage (mAOD)", "Stage elevation (m)", "Water level (m)"] {
        assert_reads(LEVEL, &format!("time_s,{heading}\n0,1.5\n"), "", &[0.0, 1.5]);
    }
}

#[test]
fn a_flag_counts_only_against_its_own_column() {
    let flows = [0.0, 1.0, 900.0, 0.0, 1800.0, 2.0];
    let csv = |headings: &str, row: &str, [upper, lower]: [&str; 2]| {
        let row = |flow, [upper, lower]: [&str; 2]| row.replace('Q', flow).replace('U', upper).replace('L', lower);
        let (first, odd, last) = (row("1", ["ok"; 2]), row("0", [upper, lower]), row("2", ["ok"; 2]));
        format!("time_s,{headings}\n0,{first}\n900,{odd}\n1800,{last}\n")
    };
    let upper = "column = 'Upper', unit = 'm3/s'";
    for (headings, row) in [
        ("Upper,Upper quality,Lower,Lower quality", "Q,U,3.2,L"),
        ("Lower (m3/s),Upper (m3/s),Lower flow flag,Upper flow flag", "3.2,Q,L,U"),
        ("Upper,Upper quality,Lower stage (m),Lower quality", "Q,U,3.2,L"),
        ("Upper,Quality,Lower,Quality", "Q,U,3.2,L"),
        ("Lower,Quality,Upper,Quality.1", "3,L,Q,U"),
        ("Station,Upper,Station status,Lower,Lower status", "39001,Q,U,,L"),
    ] {
        for flag in ["Missing", "255"] {
            assert_reads(FLOW, &csv(headings, row, ["ok", flag]), upper, &flows);
            assert_refused(read(FLOW, csv(headings, row, [flag, "ok"]), upper), "has the flag");
        }
    }
    // These may be flags of either column.
    for (headings, row) in [
        ("Upper,Lower,Quality", "Q,3.2,U"),
        ("Upper,Logger voltage,Logger status", "Q,12.1,U"),
        ("Lower,Flag,Level,Flag,Flag,Upper", "3,L,4,L,U,Q"),
    ] {
        assert_refused(read(FLOW, csv(headings, row, ["Missing", "ok"]), upper), "has the flag");
    }
    assert_reads(FLOW, "time_s,Upper,Lower\n0,1,3.2\n900,0,missing\n1800,2,3.3\n", upper, &flows);
    for heading in ["Pump status", "status"] {
        assert_reads(FLOW, &format!("time_s,m3_s,{heading}\n0,1,on\n900,0,off\n1800,2,on\n"), "", &flows);
    }
}

#[test]
fn flags_among_codes_and_those_of_a_sensor_that_is_off_disown_a_zero() {
    let csv = |heading: &str, good: &str, odd: &str| {
        format!("time_s,m3_s,{heading}\n0,1,{good}\n900,0,{odd}\n1800,2,{good}\n")
    };
    for (heading, good, odd) in [
        ("QF", "0", "missing"),
        ("state", "1", "error"),
        ("sensor_status", "OK", "OFF"),
        ("Logger status", "on", "aus"),
    ] {
        assert_refused(read(FLOW, csv(heading, good, odd), ""), "has the flag");
    }
    for (heading, good, odd) in [("QF", "0", "1"), ("Gauge status", "OK", "dry"), ("Level (m)", "3", "missing")] {
        assert_reads(FLOW, &csv(heading, good, odd), "", &[0.0, 1.0, 900.0, 0.0, 1800.0, 2.0]);
    }
}

#[test]
fn a_designed_series_may_pause_between_two_storms() {
    let storm = |from: u32, rest: u32| {
        let value = move |row: u32| rest + row * (10 - row);
        String::from_iter((0..=10).map(|row| format!("{},{}\n", from + 60 * row, value(row))))
    };
    for (key, heading, rest) in [(RAIN, "rain_mm_h", 0), (FLOW, "m3_s", 0), (FLOW, "m3_s", 5)] {
        let (first, second) = (storm(0, rest), storm(2400, rest));
        let points = read(key, format!("time_s,{heading}\n{first}{second}"), "").unwrap();
        assert_eq!(points[20..24], [600.0, rest.into(), 2400.0, rest.into()]);
        // A logger that writes its rows in dry weather too has missed some.
        let logged = format!("time_s,{heading}\n{first}660,{rest}\n720,{rest}\n780,{rest}\n{second}");
        assert_refused(read(key, logged, ""), "max_gap_s = ?");
    }
    assert_refused(read(LEVEL, format!("time_s,level_m\n{}{}", storm(0, 1), storm(2400, 1)), ""), "max_gap_s = ?");
}

#[test]
fn a_column_named_y_is_a_year_only_beside_a_month_or_a_day() {
    assert_reads(FLOW, "x,y,time_s,m3_s\n105,2024,0,1\n105,2024,1800,2\n", "", &RISE);
    assert_reads(FLOW, "t,y\n0,1\n1800,2\n", "column = 'y', unit = 'm3/s'", &RISE);
    for headings in ["Y,M,D", "Y,M,Day"] {
        assert_refused(read(FLOW, format!("{headings},m3_s\n24,5,10,1\n24,5,11,2\n"), ""), "time_column = \"?\"");
    }
}

#[test]
fn units_in_cells_are_not_labels_of_series() {
    assert_reads(FLOW, "time_s,m3_s,Stage (m)\n0,1,1.25 m\n1800,2,3.5 m\n", "", &RISE);
    assert_refused(read(FLOW, "time_s,m3_s\n0 s,1 m3/s\n1800 s,2 m3/s\n", ""), "units in the headings");
}
