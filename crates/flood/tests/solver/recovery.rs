//! Soil that dries between storms.

use crate::same_bits::{assert_same_at_every_cut, metered};
use crate::site::Site;
use crate::*;

const LAWS: [&str; 4] = [
    "model = 'initial-continuing', initial_mm = 30, continuing_mm_h = 2",
    "model = 'curve-number', cn = 80",
    "model = 'horton', initial_mm_h = 90, final_mm_h = 8, decay_per_h = 4",
    "model = 'green-ampt', conductivity_mm_h = 8, suction_mm = 110, deficit = 0.3",
];

/// The millimetres that soak in during a storm of 80 mm in an hour, which comes some hours after the end of another.
fn second_storm_mm(soil: &str, pause_h: f64) -> [f64; 2] {
    let (site, again_s) = (Site::new([4, 4], 1000.0, |_| 0.0), 3600.0 * (1.0 + pause_h));
    let soaked_mm = |duration_s: f64| {
        let rain = format!("rain_mm_h = [[0, 80], [3600, 0], [{again_s}, 80]]");
        let keys = format!(
            "duration_s = {duration_s}\nedges = 'closed'\n{rain}\ninfiltration_mm_h = {{ {soil} }}\nsolver.max_dt_s = 30"
        );
        site.solve(&keys).m3("infiltration") / 16_000.0
    };
    [soaked_mm(3600.0), soaked_mm(again_s + 3600.0) - soaked_mm(again_s)]
}

#[test]
fn every_law_is_wholly_dry_after_its_time_and_not_without_it() {
    for law in LAWS {
        // The first storm's pond takes some hours to soak away.
        let [first_mm, second_mm] = second_storm_mm(&format!("{law}, recovery_h = 24"), 31.0);
        assert_within(second_mm, first_mm, 0.002);
        let [partly_mm, never_mm] =
            [format!("{law}, recovery_h = 100"), law.to_owned()].map(|it| second_storm_mm(&it, 31.0)[1]);
        assert!(
            never_mm + 1.0 < partly_mm && partly_mm + 1.0 < first_mm,
            "{never_mm}, {partly_mm} and {first_mm} mm with {law}"
        );
    }
}

#[test]
fn soil_dries_evenly_and_not_under_a_pond() {
    assert_within(
        second_storm_mm("model = 'initial-continuing', initial_mm = 30, continuing_mm_h = 0, recovery_h = 48", 12.0)[1],
        7.5,
        0.01,
    );
    let slow = "model = 'horton', initial_mm_h = 40, final_mm_h = 1, decay_per_h = 4";
    assert_eq!(second_storm_mm(&format!("{slow}, recovery_h = 2"), 12.0), second_storm_mm(slow, 12.0));
}

#[test]
fn drying_soil_has_the_same_bits_in_any_blocks_and_when_continued() {
    let site = Site::new([70, 90], 10.0, valley);
    site.write("f.asc", "ncols 2\nnrows 1\nxllcorner 0\nyllcorner 0\ncellsize 700\n100 170");
    let soil = "{ model = 'horton', initial_mm_h = 'f.asc', final_mm_h = 20, decay_per_h = 30, recovery_h = 1 }";
    let keys = format!(
        "duration_s = 1500\nedges = 'closed'\nrain_mm_h = [[0, 120], [200, 0], [1200, 120]]\ninfiltration_mm_h = {soil}"
    );
    assert_same_at_every_cut(&metered(site.scenario(&keys).unwrap()), &[], &[700.0]);
    site.assert_refused(&keys.replace("recovery_h = 1", "recovery_h = 0"), "`recovery_h` is 0");
}
