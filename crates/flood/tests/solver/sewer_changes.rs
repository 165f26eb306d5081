//! Continued runs whose sewers have changed, or were kept by an earlier release.

use std::path::PathBuf;

use ledgerline_flood::io::KeptState;

use crate::sewers::{FILES, last, peak};
use crate::site::Site;
use crate::*;

/// It is drowned, a metre under its street, and carries 0.3 m³/s.
const DROWNED: &str = "[JUNCTIONS]\nupper 7 3 2\nlower 6.9 3.1 2.1\n[OUTFALLS]\nriver 6.8 FIXED 9\n\
                       [CONDUITS]\nfirst upper lower 100 0.013 0 0\nlast lower river 50 0.013 0 0\n\
                       [XSECTIONS]\nfirst CIRCULAR 1.2\nlast CIRCULAR 1.2\n[INFLOWS]\nupper FLOW q\n\
                       [TIMESERIES]\nq 0 0 0.25 0.3 3 0.3\n[COORDINATES]\nupper 25 25\nlower 125 25\n";

/// A table's rows from the last. A new node has no readings before it was there.
fn latest(run: &Run, file: &str) -> impl Iterator<Item = Vec<f64>> + use<> {
    let lines = Vec::from_iter(String::from_utf8(run.bytes(file)).unwrap().lines().map(str::to_owned));
    lines.into_iter().rev().map(|line| line.split(',').map(|cell| cell.parse().unwrap()).collect())
}

#[test]
fn a_continued_run_keeps_its_levels_whatever_has_changed_in_the_network() {
    let site = Site::new([4, 8], 50.0, |_| 10.0);
    let first = site.run("duration_s = 3600\nedges = 'closed'\nkeep_state = true", "", DROWNED);
    let keys = format!("duration_s = 3700\nedges = 'closed'\noutput_every_s = 1\ncontinue_from = {:?}", first.0.path());
    for (old, new) in [
        ("first CIRCULAR 1.2", "first CIRCULAR 0.9"),
        ("first CIRCULAR 1.2", "first CIRCULAR 1.8"),
        ("upper 7 3 2", "upper 6 4 3"),
        ("first upper lower", "first lower upper"),
        ("lower 125 25", "lower 325 125"),
        ("lower", "renamed"),
    ] {
        let rest = site.run(&keys, "", &DROWNED.replace(old, new));
        for (levels, flows) in latest(&rest, FILES[0]).take(100).zip(latest(&rest, FILES[1])) {
            assert!((levels[1] - 9.0).abs() < 0.1 && (flows[2] - 0.3).abs() < 0.05, "{levels:?} {flows:?} with {new}");
        }
        // A peak is a level, whatever has become of the floor.
        assert!((peak(&rest, "upper")[0] - peak(&first, "upper")[0]).abs() < 0.06, "{new}");
        assert!(!old.contains("CIRCULAR") || rest.notes().contains("goes on with its levels"));
    }
}

#[test]
fn a_dry_node_stays_dry_when_its_floor_is_lowered() {
    let (site, dry) = (Site::new([4, 8], 50.0, |_| 10.0), "[JUNCTIONS]\nidle 8 2\n[COORDINATES]\nidle 225 25");
    let first = site.run("duration_s = 60\nkeep_state = true", "", &format!("{DROWNED}{dry}"));
    let keys = format!("duration_s = 90\ncontinue_from = {:?}", first.0.path());
    assert_eq!(last(&site.run(&keys, "", &format!("{DROWNED}{}", dry.replace("8 2", "5 5"))), FILES[0])[3], 5.0);
}

#[test]
fn a_sewer_that_0_7_0_kept_goes_on_without_a_jolt() {
    let kept = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/kept-sewer");
    let (site, read) = (Site::new([4, 8], 50.0, |_| 14.0), |file: &str| std::fs::read(kept.join(file)).unwrap());
    let keys =
        "duration_s = 3900\nedges = 'closed'\noutput_every_s = 300\nmaxima_from_s = 3600\nsewer = { swmm = 'net.inp' }";
    for size in ["CIRCULAR 2.4", "CIRCULAR 2.3"] {
        let mut network = read("net.inp");
        let at = network.windows(size.len()).position(|bytes| bytes == b"CIRCULAR 2.4").unwrap();
        network[at..][..size.len()].copy_from_slice(size.as_bytes());
        site.write("net.inp", network);
        let mut scenario = site.scenario(keys).unwrap();
        scenario.continue_from = Some(KeptState::open(&kept).unwrap());
        let run = Run::of(&scenario);
        run.assert_balanced();
        for (column, name) in ["Mühle", "lower", "tank"].into_iter().enumerate() {
            let (peak, end_m) = (peak(&run, name), latest(&run, FILES[0]).next().unwrap()[1 + column]);
            assert!(peak[0] < end_m + 0.02 && peak[1] == 0.0, "{name} has {peak:?}, and ends at {end_m} m");
        }
        assert_within(peak(&run, "last")[0], 6.3, 0.01);
    }
}
