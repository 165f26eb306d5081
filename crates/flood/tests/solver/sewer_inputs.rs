//! What a sewer's file may leave in doubt.

use crate::sewers::{FILES, dome, one_pipe};
use crate::*;

fn outcome(network: &str) -> Result<Run, String> {
    let site = dome(10.0);
    let opened = site.open("duration_s = 3600\nedges = 'free'", "", network).map_err(ledgerline::Error::from);
    opened.and_then(|scenario| Run::try_model(Model::new(scenario)?)).map_err(|error| error.to_string())
}

#[test]
fn names_in_a_code_page_stay_different() {
    let more = "[INFLOWS]\ntop FLOW Süd\n[TIMESERIES]\nSüd 0 0 0.25 0.2 0.5 0\nSöd 1 0 1.25 0.2 1.5 0\n";
    let text =
        format!("[OPTIONS]\nFLOW_UNITS CMS\n{}", one_pipe([205.0; 2], 0.0, "6 FREE", more).replace("top", "Mühle"));
    let site = dome(10.0);
    site.write("net.inp", Vec::from_iter(text.chars().map(|letter| letter as u8)));
    let run = Run::of(&site.scenario("duration_s = 7200\nsewer = { swmm = 'net.inp' }").unwrap());
    assert_within(run.m3("inflow"), 180.0, 1e-6);
    assert!(run.bytes(FILES[0]).starts_with("time_s,Mühle,".as_bytes()) && run.notes().contains("Windows-1252"));
}

#[test]
fn a_sewers_series_are_checked_like_any_other() {
    let dated = |values: [f64; 4], day: &str| {
        let rows = (0..4).map(|row| format!("s {day} {}:{:02} {}\n", row / 3, row % 3 * 20, values[row]));
        format!("[OPTIONS]\nSTART_DATE 01/01/2024\n[TIMESERIES]\n{}", String::from_iter(rows))
    };
    let (stages, flows) = ([7.0, 7.1, 7.2, 7.1], [0.1, 0.2, 0.2, 0.1]);
    let stage = |series: String| one_pipe([205.0; 2], 0.0, "6 TIMESERIES s", &series);
    let inflow = |series: String| one_pipe([205.0; 2], 0.0, "6 FREE", &(series + "[INFLOWS]\ntop FLOW s"));
    for sound in [stage(dated(stages, "01/01/2024")), inflow(dated(flows, "01/01/2024"))] {
        outcome(&sound).unwrap();
    }
    for (network, fault) in [
        (stage(dated([7.0, 7.1, 9999.0, 7.1], "01/01/2024")), "line 18: `s`: `stage`: `9999` marks a missing value"),
        (inflow(dated([0.1, -999.0, 0.2, 0.1], "01/01/2024")), "line 17: `s`: `inflow`: `-999` marks a missing value"),
        (stage(dated(stages, "01/01/2025")), "miss the run"),
        (inflow(dated(flows, "01/02/2024")), "miss the run"),
        (stage(dated(stages, "01/01/2024").replace("0:40", "0:21").replace("1:00", "0:22")), "there is none from"),
        (stage("[TIMESERIES]\ns 0 20000 1 20001".to_owned()), "must be from -9000 to 9000"),
    ] {
        let error = outcome(&network).err().unwrap_or_else(|| panic!("{network} is solved"));
        assert!(error.contains(fault), "{error}");
    }
}

#[test]
fn nodes_that_lose_water_or_are_at_odds_with_their_ground_are_named() {
    let plain = one_pipe([205.0; 2], 0.0, "6 FREE", "");
    for (network, note) in [
        (plain.clone(), "outfalls (\"sea\") have no place on the terrain"),
        (format!("{plain}[STORAGE]\ntank 7 3 0 FUNCTIONAL 0 0 9"), "storage units (\"tank\") have no place"),
        (format!("{plain}sea 215 205"), "outfalls (\"sea\") are wholly under the ground"),
        (plain.replace("top 7 3", "top 4 3"), "open junctions (\"top\") have their tops over 2 m from the ground"),
        (plain.replace("top 7 3", "top 7 8"), "open junctions (\"top\") have their tops over 2 m from the ground"),
    ] {
        let notes = outcome(&network).unwrap().notes().replace("\\\"", "\"");
        assert!(notes.contains(note), "{notes}");
    }
    assert!(!outcome(&format!("{plain}sea 335 205")).unwrap().notes().contains("of the sewer's"));
}
