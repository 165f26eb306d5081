//! Any text as a line's file, for each kind of line, on a terrain with a coordinate system.
#![no_main]

use ledgerline_flood_io::Scenario;
use ledgerline_fuzz::file_of;

const KEYS: [&str; 4] = [
    "section = [{ name = 's', line = 'l.json' }]",
    "weir = [{ line = { file = 'l.json', name = 'a' }, crest_m = 900 }]",
    "inflow = [{ line = { file = 'l.json', part = 2 }, m3_s = 1 }]",
    "culvert = [{ line = 'l.json', diameter_m = 1 }]",
];

libfuzzer_sys::fuzz_target!(init: {
    file_of("t.asc", include_bytes!("../../crates/flood-io/tests/fixtures/ascii.asc"));
    file_of("t.prj", include_bytes!("../../crates/flood-io/tests/fixtures/ascii.prj"));
}, |text: &[u8]| {
    file_of("l.json", text);
    let keys = format!("terrain = 't.asc'\nduration_s = 1\nedges = 'closed'\n{}", KEYS[text.len() % KEYS.len()]);
    if let Ok(scenario) = Scenario::open(file_of("s.toml", keys.as_bytes()).as_ref()) {
        let grid = scenario.terrain.grid();
        assert!(scenario.culverts.iter().flat_map(|it| it.ends).all(|end| end.row < grid.rows && end.col < grid.cols));
    }
});
