//! Any text as a series of some quantity. One that is accepted must hold numbers that a solver can use.
#![no_main]

use ledgerline_flood_io::{Field, Scenario};
use ledgerline_fuzz::file_of;

const HEAD: &str = "terrain = { rows = 4, cols = 4, cell_m = 10 }\nduration_s = 3600\nstart = 2024-05-01T00:00:00Z\n";
const KEYS: [&str; 6] = [
    "inflow = [{ x = 5, y = 5, m3_s = 'q.csv' }]",
    "inflow = [{ x = 5, y = 5, m3_s = { file = 'q.csv', column = 2, unit = 'cfs', time_unit = 'h' } }]",
    "level = [{ edge = 'west', level_m = 'q.csv' }]",
    "level = [{ edge = 'west', level_m = { file = 'q.csv', unit = 'ft', time_zone = 'Europe/London' } }]",
    "rain_mm_h = 'q.csv'",
    "rain_mm_h = { file = 'q.csv', unit = 'mm', totals = 'ending' }",
];

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    file_of("q.csv", bytes);
    let keys = KEYS[bytes.len() % KEYS.len()];
    if let Ok(scenario) = Scenario::open(file_of("s.toml", format!("{HEAD}{keys}").as_bytes()).as_ref()) {
        assert!(
            scenario.inflows.iter().all(|inflow| (0.0..f64::INFINITY).contains(&inflow.m3_s.integral(0.0, 3600.0)))
        );
        assert!(scenario.levels.iter().all(|level| level.level_m.at(1800.0).is_finite()));
        assert!(scenario.rain.is_sorted_by(|a, b| a.from_s <= b.from_s));
        assert!(scenario.rain.iter().all(|spell| matches!(spell.m_s, Field::Uniform(0.0..1.0))));
    }
});
