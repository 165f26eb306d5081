//! Elapsed times whose heading or comments may say what they count from.

use crate::assert_refused;
use crate::series::{FLOW, assert_reads, read};

const HOURS: &str = "time_unit = 'h'";

fn key() -> String {
    format!("start = 2024-05-01T00:00:00Z\n{FLOW}")
}

fn headed(heading: &str) -> String {
    format!("{heading},flow (m3/s)\n0,1\n24,2\n")
}

fn under(comment: &str) -> String {
    headed(&format!("# {comment}\ntime_h"))
}

#[track_caller]
fn assert_counts_from(csv: &str, keys: &str, hour: f64) {
    assert_reads(&key(), csv, keys, &[hour * 3600.0, 1.0, (hour + 24.0) * 3600.0, 2.0]);
}

#[test]
fn a_stated_origin_is_read_whatever_follows_it() {
    for keys in ["", HOURS] {
        for comment in [
            "time in hours since 2024-04-30 12:00, flow in m3/s",
            "time in hours since April 30, 2024, 12:00; station 12",
            "Time in hours since 2024-04-30T12:00Z.",
        ] {
            assert_counts_from(&under(comment), keys, -12.0);
        }
    }
    for zoned in [
        under("hours since 2024-04-30 12:00, Sydney time"),
        under("hours since 2024-04-30 12:00; Sydney time"),
        under("hours since 2024-04-30 12:00, flow in m3/s (Sydney time)"),
        headed("Time (h since 2024-04-30 12:00) Eastern"),
    ] {
        assert_refused(read(&key(), &zoned, ""), "zone is not certain");
        assert_counts_from(&zoned, "time_zone = '+10:00'", -22.0);
    }
}

#[test]
fn a_refusal_about_the_column_offers_no_key_that_would_settle_the_origin() {
    for (head, then) in [
        ("# hours from 2024-04-30 12:00\ntime_h", "may count from"),
        ("# hours from 2024-04-30 12:00\ntime", "may count from"),
        ("Hour", "a clock or a calendar"),
    ] {
        let csv = format!("{head},Q upper (m3/s),Q lower (m3/s)\n6,1,2\n7,2,3\n");
        assert_refused(read(&key(), &csv, ""), r#"column = "?", unit = "?" }"#);
        assert_refused(read(&key(), &csv, "column = 2, unit = 'm3/s'"), then);
    }
}

#[test]
fn a_stated_origin_that_is_not_read_is_refused_with_any_key() {
    let comments = [
        "Time is hours since the start of the forecast (2024-04-30 12:00)",
        "hours since 2024-04-30; 12:00 UTC",
        "hours since 2024-05-01 (12:00)",
        "hours since 2024-05-01, noon",
        "time in hours since 2024-04-30; run 12 UTC",
        "hours since noon on 2024-05-01",
        "hours since 6 am on 30 April",
        "hours since 30 avril 2024",
        "hours since 1714478400",
    ];
    let headings =
        ["hours since (2024-04-30 12:00)", "Hours from start (2024-04-30 12:00)", "Time (0 = 30 April 2024)"];
    for csv in comments.map(under).into_iter().chain(headings.map(headed)) {
        assert_refused(read(&key(), csv, HOURS), "Write that as in");
    }
}

#[test]
fn a_comment_that_may_give_an_origin_asks_for_the_time_unit() {
    for comment in [
        "Model time: hours since start of simulation, 2024-04-30 12:00",
        "Simulation time in hours since 12:00 UTC on 30 April 2024",
        "Time in hours from the 30th of April 2024, 12:00",
        "Hours counted from the first of the model's steps, on 30/04/24",
        "Forecast hours since 20240430T120000Z",
        "hours from 30APR2024:1200",
        "hours from 2024-05-01; 12:00",
        "hours relative to 2024-04-30 12:00",
        "Start time: 2024-04-30 12:00",
        "Start date: 2024-04-30 12:00",
        "Simulation start: 2024-04-30",
        "StartTime: 2024-04-30 12:00",
        "Starting time: 2024-04-30 12:00",
        "Start Date/Time: 2024-04-30 12:00",
        "Start time of the forecast: 2024-04-30 12:00",
        "Reference date: 2024-04-30 12:00",
    ] {
        assert_refused(read(&key(), under(comment), ""), "may count from");
        assert_counts_from(&under(comment), HOURS, 0.0);
    }
}

#[test]
fn ordinary_comments_and_the_start_itself_need_no_key() {
    for comment in [
        "time in hours since start of storm 1 of 3",
        "time in hours since midnight on 2024-05-01",
        "time in hours since 2024-05-01 00:00, flow in m3/s",
        "time in hours since start of the 1998 flood, flow in m3/s",
        "time in hours since start; exported 2024-06-01 09:30",
        "time in hours since start at gauge 20240430",
        "Model time: hours since start of simulation, 2024-05-01 00:00",
        "Start time: 2024-05-01T00:00:00Z",
        "Start Date/Time: 2024-05-01 00:00",
        "Start date: 2024-05-01, end date: 2024-05-02",
        "Reference: 2023-11-02",
        "Start of the gauge's record: 1883-01-01",
        "time in hours since 2024-05-01 00:00; time step 1 h",
        "Exported 2024-06-01 09:30, local time",
        "Time series from USGS, downloaded 2024-06-01",
        "Time series from the Thames at Kingston, period of record 1883-01-01 to 2024-05-02",
        "15 min data from the upper gauge, checked on 3 June 2024",
        "Station 39001, in use since 1883-01-01",
        "Time in hours from start, steps of 5, 10, 15 min",
    ] {
        assert_counts_from(&under(comment), "", 0.0);
    }
    for heading in ["Hours from start (2024-05-01 00:00)", "hours since start of storm 1 of 3"] {
        assert_counts_from(&headed(heading), HOURS, 0.0);
    }
}
