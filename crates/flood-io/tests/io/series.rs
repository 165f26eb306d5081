use ledgerline_flood_io::{Field, Result};

use crate::{Folder, assert_near, assert_refused};

pub const CFS: f64 = 0.028_316_846_592;
pub const FLOW: &str = "[[inflow]]\nx = 105\ny = 205\nm3_s";
pub const LEVEL: &str = "[[level]]\nedge = 'west'\nlevel_m";
pub const RAIN: &str = "rain_mm_h";

/// The times and values, in turn, that a key gets from a file. `keys` go beside `file`.
pub fn read(key: &str, csv: impl AsRef<[u8]>, keys: &str) -> Result<Vec<f64>> {
    let value = if keys.is_empty() { "'q.csv'".to_owned() } else { format!("{{ file = 'q.csv', {keys} }}") };
    let scenario = Folder::new().with("q.csv", csv).scenario(&format!("{key} = {value}"))?;
    let series = scenario.inflows.iter().map(|it| &it.m3_s).chain(scenario.levels.iter().map(|it| &it.level_m));
    let rain = scenario.rain.iter().map(|spell| match spell.m_s {
        Field::Uniform(m_s) => (spell.from_s, m_s * 3.6e6),
        Field::Raster(_) => panic!("a raster"),
    });
    Ok(series.flat_map(|series| series.points().to_vec()).chain(rain).flat_map(<[f64; 2]>::from).collect())
}

#[track_caller]
pub fn assert_reads(key: &str, csv: &str, keys: &str, right: &[f64]) {
    assert_near(&read(key, csv, keys).unwrap_or_else(|error| panic!("{csv}: {error}")), right, 1e-9, csv);
}

#[test]
fn series_as_people_and_spreadsheets_save_them() {
    let expected = [0.0, 0.0, 1800.0, 1250.75, 7200.0, 3.0];
    for csv in [
        "time_s,m3_s\n0,0\n1800,1250.75\n7200,3\n",
        "0,0\n1800,1250.75\n7200,3",
        "  0   0\n1800  1250.75\n7.2e3 3\n",
        "\u{feff}Time (s), Flow (m³/s)\r\n0, 0\r\n\r\n1800, 1250.75\r\n  \r\n7200, 3\r\n,\r\n",
        "time_s\tm3_s\r0\t0\r1800\t1250.75\r7200\t3\r",
        "sep=;\ntime_s;m3_s;\n0;0;\n1.800;1.250,75;\n7.200;3;\n",
        "time_s;m3_s\n0;0\n1\u{a0}800;1\u{a0}250,75\n7200;3\n",
        "\"time_s\",\"m3_s\"\n\"0\",\"0\"\n\"1,800\",\"1,250.75\"\n\"7200\",\"3\"\n",
        "Flood of 1997,\nStation,12340500\n,\nM3_S,note,TIME_S\n0,dry,0\n1250.75,\"peak, at 3\",1800\n3,,7200\n",
        "time,discharge\nhours,m3/s\n0,0\n0.5,1250.75\n2,3\n",
        "# Exported 2020-01-01, by hand\n# time_min,flow_cfs,flow_cms\n0,0,0\n30,44170,1250.75\n120,106,3\n",
        "% Time(hr) Discharge(cms)\n0,0\n0.5,1250.75\n2,3\n",
        "Time (h)    Flow (m3/s)\n0.0    0\n0.5    1250.75\n2.0    3\n",
        "Time [min] Flow [m^3 s-1]\n0 0\n30 1250.75\n120 3\n",
        "Elapsed time (h)   River flow (cumecs)\n--------   -----\n0 0\n0.5 1250.75\n2 3\n",
        "time_s  m3_s  stage_m  flag\n0  0  1  E\n1800  1250.75  2\n7200  3  1\n",
        "Time    Flow\n(h)     (m3/s)\n0 0\n0.5 1250.75\n2 3\n",
        "Zeit [h];Abfluss [m³/s]\n0;0\n0,5;1250,75\n2;3\n",
        "The 100 year flood, after a 24 hour storm\ntime_s,flow_m3s\n0,0\n1800,1250.75\n7200,3\n",
        "time,flow\n0,0\n1800,1250.75\n7200,3\n",
        ",time_s,Observed flow (m3/s),Stage (m),quality\n0,0,0,1,1\n1,1800,1250.75,2,1\n2,7200,3,1,2\n",
        "Lat,51.2,Lon,-0.3\nDate,2024-05-03\nt (s),Q (m3/s),Stage\n0,0,1\n1800,1250.75,2\n7200,3,1\n",
        "time_s,value,unit\n0,0,l/s\n1800,1250750,l/s\n7200,3000,l/s\n",
        "time (h),flow (m3/s)\n0:00,0\n0:30,1250.75\n2:00,3\n",
        "time_s,m3_s\n-600,Ice\n0,0\n1800,1250.75\n7200,3\n9000,-9999\n",
    ] {
        assert_reads(FLOW, csv, "", &expected);
    }
    let unicode_text = "\u{feff}time_s\tm3_s\r\n0\t0\r\n1800\t1250.75\r\n7200\t3\r\n".encode_utf16();
    assert_eq!(read(FLOW, unicode_text.flat_map(u16::to_le_bytes).collect::<Vec<u8>>(), "").unwrap(), expected);
    assert_eq!(read(FLOW, b"time (s),Q (m\xb3/s)\n0,0\n1800,1250.75\n7200,3\n", "").unwrap(), expected);
    let stairs = [0.0, 0.0, 0.0, 5.0, 600.0, 5.0, 600.0, 0.0];
    assert_reads(FLOW, "time_s,m3_s\n0,0\n0,5\n600,5\n600,0\n", "", &stairs[2..]);
}

#[test]
fn the_usual_units_are_converted() {
    for (key, headings, one) in [
        (FLOW, "flow_cfs|Q (ft3/s)|Discharge, cubic feet per second|Flow [ft³/s]|Q cu.ft/sec|cusecs|Q (ft^3/s)", CFS),
        (FLOW, "Flow (kcfs)", 1000.0 * CFS),
        (FLOW, "Flow (l/s)|Q_Ls|flow in litres per second|flow_lps", 0.001),
        (FLOW, "Flow (ML/day)|Flow Ml/d", 1000.0 / 86_400.0),
        (FLOW, "Flow (m3/h)|flow_m3_per_hour", 1.0 / 3600.0),
        (LEVEL, "Level (mAOD)|Level (m AHD)|WSE m a.s.l.|Water level in metres|Total WL|h (m)|Stage (m NAVD88)", 1.0),
        (LEVEL, "level_cm|Wasserstand [cm NHN]", 0.01),
        (LEVEL, "Level (ft)|WSE (feet NAVD88)|Verified (ft)", 0.3048),
        (RAIN, "Rain mm/h|intensity|Rain in mm per hour|precip (mm h-1)|mm/hr", 1.0),
        (RAIN, "Rain (in/hr)|rain_in_h|Intensity (inches per hour)", 25.4),
        (RAIN, "Rain (mm/0.5h)|Rain (mm/0,5 h)", 2.0),
        (RAIN, "Rain (mm/2.5min)", 24.0),
        (LEVEL, "Level (in) observed|Level (\")", 0.0254),
        (LEVEL, "Level (')", 0.3048),
        (RAIN, "Rain (mm/day)", 1.0 / 24.0),
        (RAIN, "Rain (mm/15min)|Rain (mm / 15 min)", 4.0),
        (RAIN, "pr (kg m-2 s-1)|Rain (mm/s)", 3600.0),
    ] {
        for heading in headings.split('|') {
            assert_reads(key, &format!("time_s\t{heading}\n0\t1\n1800\t2\n"), "", &[0.0, one, 1800.0, 2.0 * one]);
        }
    }
}

#[test]
fn totals_of_rain_become_rates_once_their_period_is_known() {
    let csv = "time_min,Rain (mm)\n0,1\n15,2\n30,3\n";
    assert_refused(read(RAIN, csv, ""), r#"column = "Rain (mm)", unit = "mm", time_unit = "min", totals = "?" }"#);
    assert_refused(read(RAIN, "time_s,Rain (mm),Runoff (mm/h)\n0,1,2\n", ""), "can't tell which column");
    assert_reads(RAIN, csv, "totals = 'ending'", &[0.0, 8.0, 900.0, 12.0, 1800.0, 0.0]);
    assert_reads(RAIN, csv, "totals = 'starting'", &[0.0, 4.0, 900.0, 8.0, 1800.0, 12.0, 2700.0, 0.0]);
    assert_reads(RAIN, &csv.replace("Rain", "Cumulative rain"), "", &[0.0, 4.0, 900.0, 4.0, 1800.0, 0.0]);
}

#[test]
fn a_factor_in_words_is_not_lost_when_the_column_is_named() {
    let csv = |heading: &str| format!("time_s,{heading}\n0,1\n1800,2\n");
    for factor in ["Mio.", "mln", "Mill.", "Millionen", "millones de", "lakh", "tys.", "duizend", "bn"] {
        let csv = csv(&format!("Flow ({factor} m3/d)"));
        assert_refused(read(FLOW, &csv, "column = 2"), "can't tell the unit");
        assert_refused(read(FLOW, &csv, "column = 2, unit = 'm3/d'"), "has a factor");
        assert_reads(FLOW, &csv, "column = 2, unit = '86400 m3/d'", &[0.0, 1.0, 1800.0, 2.0]);
    }
    for heading in ["Mill Creek (m3/s)", "Old Mill (m3/s)", "Flow at Mio (m3/s)", "Flow (hourly m3/s)"] {
        assert_reads(FLOW, &csv(heading), "column = 2", &[0.0, 1.0, 1800.0, 2.0]);
    }
}

#[test]
fn a_factor_is_not_lost_across_a_bracket() {
    let csv = |heading: &str| format!("time_s,{heading}\n0,1\n1800,2\n");
    for heading in ["Flow in Mio (m3/d)", "Zufluss Mio. [m3/d]", "Flow (m3/d) Mio.", "Discharge in lakhs (cusecs)"] {
        assert_refused(read(FLOW, csv(heading), "column = 2"), "can't tell the unit");
        assert_reads(FLOW, &csv(heading), "column = 2, unit = '86400 m3/d'", &[0.0, 1.0, 1800.0, 2.0]);
    }
    for heading in ["Flow in Mill Creek (m3/s)", "St Paul MN (m3/s)", "Flow (m3/s) Mill Creek", "Flow (m3/s) at Mio"] {
        assert_reads(FLOW, &csv(heading), "column = 2", &[0.0, 1.0, 1800.0, 2.0]);
    }
}

#[test]
fn a_heading_with_a_sign_of_a_unit_is_never_in_the_keys_unit() {
    let csv = |heading: &str| format!("time_s,{heading}\n0,1\n1800,2\n");
    for (key, heading, one) in [
        (FLOW, "Flow (mega litres per day)", 1000.0 / 86_400.0),
        (LEVEL, "Level [']", 0.3048),
        (LEVEL, "Level (′)", 0.3048),
        (LEVEL, "Level (’)", 0.3048),
        (LEVEL, "Level [\"]", 0.0254),
        (LEVEL, "Level (”)", 0.0254),
        (LEVEL, "Level ('')", 0.0254),
        (LEVEL, "'Level'", 1.0),
        (LEVEL, " \"Level\"", 1.0),
    ] {
        assert_reads(key, &csv(heading), "", &[0.0, one, 1800.0, 2.0 * one]);
    }
    for heading in ["Level'", "Level\"", "Level (’ NAVD88)", "Level ″"] {
        assert_refused(read(LEVEL, csv(heading), ""), "unit = \"?\"");
        assert_reads(LEVEL, &csv(heading), "unit = 'ft'", &[0.0, 0.3048, 1800.0, 0.6096]);
    }
    assert_refused(read(LEVEL, "time_s,level\n0,1\n1800,2\"\n", ""), "is not a number");
}

/// Each file is refused as it is, and read with the keys.
#[test]
fn keys_settle_what_a_file_leaves_in_doubt() {
    let rows = "0,1\n1800,2\n";
    for (key, top, keys, one) in [
        (FLOW, "# cubic feet per second\ntime_s,discharge", "unit = 'cfs'", CFS),
        (FLOW, "# Discharge in second-feet\ntime_s,q", "unit = 'cfs'", CFS),
        (FLOW, "Units: MGD\ntime_s,flow", "unit = '0.0438 m3/s'", 0.0438),
        (FLOW, "Abfluss in l/s", "unit = 'l/s', time_unit = 's'", 0.001),
        (FLOW, "Design flood", "unit = 'm3/s', time_unit = 's'", 1.0),
        (FLOW, "# Time series\n# Date: May, by hand", "unit = 'm3/s', time_unit = 's'", 1.0),
        (FLOW, "Caudal en pies cúbicos\ntime_s,flow", "unit = 'cfs'", CFS),
        (FLOW, "# Converted from cfs\ntime_s,m3_s", "unit = 'm3/s'", 1.0),
        (FLOW, "time_s,Q 100 yr (m3/s)", "column = 2", 1.0),
        (FLOW, "time_s,Gauge 10 (m3/s)", "column = 2", 1.0),
        (FLOW, "time_s,Flow (%)", "unit = '2 m3/s'", 2.0),
        (FLOW, "time_s,\"Flow (1,000 cfs)\"", "unit = '1000 cfs'", 1000.0 * CFS),
        (LEVEL, "time_s,level_in_observed", "column = 2, unit = 'in'", 0.0254),
        (FLOW, "time_s,Seepage (m3/s)", "column = 'Seepage'", 1.0),
        (LEVEL, "time_s,Air gap (m)", "column = 2", 1.0),
        (FLOW, "Flows in thousands\ntime_s,flow", "unit = '1000 m3/s'", 1000.0),
        (FLOW, "Flow x 1000", "unit = '1000 m3/s', time_unit = 's'", 1000.0),
        (FLOW, "! m3/s x 1000", "unit = '1000 m3/s', time_unit = 's'", 1000.0),
        (FLOW, "time_s,Flow (1000 m3/s)", "unit = '1000 m3/s'", 1000.0),
        (FLOW, "time_s,Flow (10³ m³/s)", "unit = '1000 m3/s'", 1000.0),
        (FLOW, "time_s,Flow x10^3 (m3/s)", "unit = '1000 m3/s'", 1000.0),
        (FLOW, "time_s,Flow ('000 cfs)", "unit = '1000 cfs'", 1000.0 * CFS),
        (FLOW, "time_s,Flow (0.1 m3/s)", "unit = '0.1 m3/s'", 0.1),
        (FLOW, "time_s,Flow (m3/s/km2)", "unit = '40 m3/s'", 40.0),
        (FLOW, "time_s,Flow (m3/s * 1e-3)", "unit = '0.001 m3/s'", 0.001),
        (FLOW, "All values in thousands\ntime_s,Flow (m3/s)", "unit = '1000 m3/s'", 1000.0),
        (LEVEL, "time_s,Gauge height (m)", "column = 2, offset_m = 0", 1.0),
        (FLOW, "time_s,flow_gpm", "unit = '0.063 l/s'", 0.000_063),
        (FLOW, "time_s,Thames", "unit = 'm3/s'", 1.0),
        (FLOW, "# Times are in minutes? No.\ntime,m3_s", "time_unit = 's'", 1.0),
        (LEVEL, "# Heights in feet\ntime_s,level", "unit = 'ft'", 0.3048),
        (LEVEL, "time_s,Surge (m)", "column = 'Surge'", 1.0),
        (LEVEL, "time_s,Hm0 (m)", "column = 2", 1.0),
        (LEVEL, "time_s,Level (mASD)", "column = 'Level (mASD)', offset_m = 0", 1.0),
        (LEVEL, "time_s,Level (m CD)", "column = 2, offset_m = 0", 1.0),
        (RAIN, "Daily totals\ntime_s,rain", "unit = 'mm/day'", 1.0 / 24.0),
        (RAIN, "time_s,rainfall", "unit = 'mm/30min'", 2.0),
        (RAIN, "# inches per hour", "unit = 'in/h', time_unit = 's'", 25.4),
    ] {
        let csv = format!("{top}\n{rows}");
        assert_refused(read(key, &csv, ""), r#"= { file = "q.csv", column = "#);
        assert_reads(key, &csv, keys, &[0.0, one, 1800.0, 2.0 * one]);
    }
    for headings in [
        "Total WL,Surge (m)",
        "Total WL,Tide (m)",
        "Observed,Predicted level (m)",
        "Station A,Offset (m)",
        "Sea,Setup (m)",
    ] {
        let csv = format!("time_s,{headings}\n0,1,0.2\n");
        assert_refused(read(LEVEL, &csv, ""), r#"column = "?", unit = "?" }"#);
        assert_reads(LEVEL, &csv, "column = 2, unit = 'm', offset_m = 10", &[0.0, 11.0]);
    }
    for csv in ["0,1\n0.5,2\n1,1\n", "time,m3_s\n0,1\n0.5,2\n1,1\n", "// hours\n0,1\n0.5,2\n1,1\n"] {
        assert_refused(read(FLOW, csv, ""), r#"time_unit = "?" }"#);
        assert_reads(FLOW, csv, "time_unit = 'h', unit = 'm3/s'", &[0.0, 1.0, 1800.0, 2.0, 3600.0, 1.0]);
    }
    let foreign = format!("Czas,Przepływ\n{rows}");
    assert_refused(read(FLOW, &foreign, ""), r#"time_column = "?""#);
    assert_reads(FLOW, &foreign, "column = 2, unit = 'm3/s', time_unit = 's'", &[0.0, 1.0, 1800.0, 2.0]);
    let stations = "station,time_s,m3_s\nupper,0,1\nlower,10,20\nupper,1800,2\nlower,1810,30\n";
    assert_refused(read(FLOW, stations, ""), r#"{ file = "q.csv", rows = { "station" = "upper" } }"#);
    assert_reads(FLOW, stations, "rows = { station = 'upper' }", &[0.0, 1.0, 1800.0, 2.0]);
}

#[test]
fn a_part_of_a_unit_is_not_taken_for_the_whole() {
    for (key, heading) in [
        (RAIN, "Rain (mm/h*32)"),
        (RAIN, "Rain (%)"),
        (RAIN, "precip_in_total"),
        (RAIN, "Cumulative rain"),
        (FLOW, "Flow (m3/s) x 2"),
        (FLOW, "Flow (10⁴ m³/s)"),
        (FLOW, "Flow (10² m³/s)"),
        (FLOW, "Flow (cfs-days)"),
        (FLOW, "q (l s-1 km-2)"),
        (FLOW, "q (l/(s·km²))"),
    ] {
        assert_refused(read(key, format!("time_h,{heading}\n0,1\n1,0\n"), "column = 2"), r#"unit = "?""#);
    }
}

#[test]
fn a_number_that_is_also_a_heading_names_no_column() {
    let periods = "time_h,2,5,10,25\n0,2,5,10,25\n";
    assert_refused(read(FLOW, periods, "column = 5, unit = 'm3/s'"), r#"may be the heading "5" or count to "25""#);
    assert_reads(FLOW, periods, "column = '5', unit = 'm3/s'", &[0.0, 5.0]);
    assert_reads(FLOW, periods, "column = 2, unit = 'm3/s'", &[0.0, 2.0]);
}

#[test]
fn a_unit_in_any_other_column_is_never_passed_over() {
    for (key, csv) in [
        (FLOW, "time_s,value,measured_in\n0,1,cfs\n"),
        (FLOW, "time_s,m3_s,Einheit\n0,1,l/s\n"),
        (FLOW, "time_s,flow,remark\n0,1,second-feet\n"),
        (FLOW, "time_s,flow,unit\n0,1,MGD\n"),
        (FLOW, "time_s,flow,multiplier\n0,1,1000\n"),
        (LEVEL, "time_s,level_m,remark\n0,1,\n600,2,in feet from here\n"),
    ] {
        assert_refused(read(key, csv, ""), r#"unit = "?""#);
    }
    assert_refused(read(FLOW, "t,m3_s,step\n0,1,min\n3600,2,min\n", ""), r#"time_unit = "?""#);
    assert_refused(read(LEVEL, "time_s,level_m,reference\n0,1,MLLW\n", ""), "offset_m = ?");
    assert_refused(read(FLOW, "time_s,q,in\n0,1,cfs\n600,1,m3/s\n", "unit = 'cfs'"), "rows for `cfs` and for `m3/s`");
    assert_reads(FLOW, "time_s,m3_s,measured_in\n0,1,cumecs\n", "", &[0.0, 1.0]);
}

#[test]
fn a_long_record_in_minutes_is_not_read_as_a_short_one_in_seconds() {
    let rows =
        |step: usize, end: usize| (0..=end).step_by(step).map(|t| format!("{t},{}\n", t % 7)).collect::<String>();
    for csv in [rows(15, 1440), rows(15, 10_080), rows(1, 720)] {
        assert_refused(read(FLOW, &csv, ""), "under a minute apart");
        read(FLOW, &csv, "time_unit = 'min'").unwrap();
    }
    for csv in [rows(15, 3600), rows(60, 1800)] {
        read(FLOW, &csv, "").unwrap();
    }
}

#[test]
fn a_record_of_rain_that_stops_in_the_run_must_say_whether_the_rain_does() {
    let csv = "time_min,rain_mm_h\n0,5\n10,20\n20,5\n";
    assert_refused(read(RAIN, csv, ""), "line 4: the record ends at 1200 s while it rains");
    for ending in ["30,0\n", "60,5\n", "30,5\n40,5\n50,5\n"] {
        read(RAIN, format!("{csv}{ending}"), "").unwrap();
    }
}

#[test]
fn levels_on_a_datum_that_a_comment_names_need_its_height() {
    for note in ["# Heights above Chart Datum", "Datum: MLLW", "# Stage over gauge zero"] {
        let csv = format!("{note}\ntime_s,level_m\n0,3\n");
        assert_refused(read(LEVEL, &csv, ""), r#"level_m = { file = "q.csv", offset_m = ? }"#);
        assert_reads(LEVEL, &csv, "offset_m = -2", &[0.0, 1.0]);
    }
}

#[test]
fn keys_that_contradict_the_file_are_refused() {
    let csv = "time_h,Flow (cfs),Q x1000 (cfs)\n0,1,1\n";
    for (keys, words) in [
        ("column = 2, unit = 'm3/s'", "is not the one in the heading"),
        ("column = 3, unit = 'cfs'", "has a factor"),
        ("column = 2, time_unit = 's'", "is not the unit in the heading"),
        ("column = 2, unit = 'm'", "is no unit of `m3_s`"),
        ("column = 'Stage'", r#"names no one column of "time_h", "Flow (cfs)""#),
        ("column = 1", "are one column"),
        ("column = 2, offset_m = 1", "only a level"),
        ("column = 2, totals = 'ending'", "only rain"),
        ("colum = 2", "unknown field `colum`"),
    ] {
        assert_refused(read(FLOW, csv, keys), words);
    }
}

#[test]
fn markers_of_missing_values_are_never_values() {
    for (key, markers) in [
        (LEVEL, "-9999 -8888 -999 -99 -99.9 -88.8 -88 -77.7 -9.99 99.99 999 9999 -32768 32767 -999999 NaN"),
        (FLOW, "-9999 9999 999.9 99999 999999 65535"),
        (RAIN, "-99.9 99.99 999.9 9999"),
    ] {
        for marker in markers.split(' ') {
            assert_refused(read(key, format!("0,1\n1200,{marker}\n2400,1\n"), ""), &format!(": `{marker}` "));
        }
    }

    assert_refused(read(FLOW, "0,1500\n1200,9999\n2400,1600\n", ""), "`9999` marks");
    assert_refused(read(LEVEL, "0,31.2\n1200,0\n1800,0\n2400,31.3\n", ""), "line 2: level_m: `0` marks");
    for csv in ["0,0\n1200,31\n2400,0\n", "0,2\n1200,0\n2400,2\n"] {
        read(LEVEL, csv, "").unwrap();
    }
    assert_refused(read(FLOW, "0,1\n1200,9.97e36\n2400,1\n", ""), "must be from 0 to");
    assert_reads(LEVEL, "0,99\n1800,99.9\n3600,101\n", "", &[0.0, 99.0, 1800.0, 99.9, 3600.0, 101.0]);
    assert_reads(FLOW, "0,500\n1800,999\n", "", &[0.0, 500.0, 1800.0, 999.0]);
}

#[test]
fn what_is_ambiguous_or_wrong_is_refused_by_line() {
    for (csv, words) in [
        ("", "no rows of numbers"),
        ("PK\u{3}\u{4}\u{14}", "Save the sheet as CSV"),
        ("time_s,m3_s\n", "no rows of numbers"),
        ("time_s;m3_s\n0;0\n600;1.250\n", "line 3: m3_s: `1.250` could be 1.25 or 1250"),
        ("time_s,m3_s\n0,0\n600,\"1,250\"\n", "line 3: m3_s: `1,250` could be 1250 or 1.25"),
        ("time_s;m3_s\n0;0.5\n600;1,5\n", "line 3: m3_s: `1,5` has another decimal mark"),
        ("time_s,m3_s\n0,0\n600,12,5\n", "line 3: 3 cells where 2 are expected"),
        ("time_s,m3_s\n\n\n0,n/a\n600,1\n", "line 4: m3_s: `n/a` is not a number"),
        ("0,n/a\n600,1\n", "line 1: m3_s: `n/a` is not a number"),
        ("time_s,m3_s\n0,\n600,1\n", "line 2: m3_s: the cell is empty"),
        ("m3_s,time_s\n1,0\n#N/A,300\n2,600\n", "line 3: m3_s: `#N/A` is not a number"),
        ("time_s,m3_s,note\n0,1,\"dry\n600,2\n1200,3\n", "line 2: a quote here is not closed"),
        ("time_s,m3_s\n0,1\ntime_s,m3_s\n0,2\n", "line 3: the time: `time_s` is not a number"),
        ("time_s,m3_s\n00:00,1\n00:10,2\n", "line 1: `00:00` may be a time of day"),
        ("Time (hrs),m3_s\n06:00,1\n07:00,2\n", "line 1: `06:00` may be a time of day"),
        ("Time (hrs),m3_s\n0000,1\n0030,2\n0100,2\n", "line 1: `0000` may be a time of day"),
        ("time_s  m3_s  stage_m\n0  10  1.5\n600      1.7\n", "line 3: 2 cells where 3 are expected"),
        ("time_s\tm3_s\n0\t850\n600\t1.250\n", "line 3: m3_s: `1.250` could be 1.25 or 1250"),
        ("time (ms),m3_s\n0,1\n3600000,2\n", "their heading is `time (ms)`"),
        ("day,hour,flow\n1,0,5\n1,1,6\n", "line 1: can't tell which column holds the time"),
        ("days,m3_s\n122,5\n123,6\n", "line 2: `m3_s` begins at 10540800 s, long after the run"),
        ("time,m3_s\n45413,5\n45413.5,6\n", "they would span 45413 to 45413.5"),
        ("time,m3_s\n1714521600,0\n1714523400,10\n", "line 2: it has Unix times. Add the moment"),
        ("time_s,Inflow (m3/s),Outflow (m3/s)\n0,1,2\n", "line 1: can't tell which column holds `m3_s`"),
        ("time_s,Stage (ft),Flow\n0,1,2\n", "the file says `Stage (ft)`"),
        ("time_s,m3_s\n0,1\n0,5\n0,20\n600,1\n", "line 4: 3 rows have the time 0 s"),
        ("key,time_s,m3_s\na,0,0\nb,0,0\na,600,1\nb,600,5\n", "line 3: 2 rows have the time 0 s"),
        ("time_s,m3_s\n600,0\n0,1\n", "line 3: `m3_s` has the time 0 s after 600 s"),
        ("time_s,m3_s\n0,-5\n", "line 2: `m3_s` is -5 at 0 s"),
    ] {
        assert_refused(read(FLOW, csv, ""), words);
    }
}

#[test]
fn observations_may_be_missing_but_a_marked_number_is_not_passed_over() {
    let observed = |cell: &str| {
        let folder = Folder::new().with("o.csv", format!("time_s,level_m\n0,1.2\n60,{cell}\n120,1.3\n"));
        let scenario = folder.scenario("gauge = [{ name = 'g', x = 105, y = 215, observed = 'o.csv' }]");
        scenario.map(|it| it.observed[0].series.points().len())
    };
    assert_eq!(["1.5", "", "NA", "-9999"].map(|cell| observed(cell).unwrap()), [3, 2, 2, 2]);
    crate::assert_refused(observed("1.5*"), "line 3");
}
