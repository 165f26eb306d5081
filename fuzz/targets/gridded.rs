//! Any bytes as gridded rain: a NetCDF file, or else the files of a Zarr store, each after a line with its name.
//! What passes the check before a run must be readable, and be rain.
#![no_main]

use ledgerline_flood_io::{Scenario, Window};
use ledgerline_fuzz::{file_of, scratch};

const BEFORE_A_NAME: &[u8] = b"\n====";

/// Writes the files that some bytes hold into the folder `r`.
fn store(mut rest: &[u8]) {
    while let Some(named) = rest.strip_prefix(BEFORE_A_NAME) {
        let end = named.windows(BEFORE_A_NAME.len()).position(|part| part == BEFORE_A_NAME).unwrap_or(named.len());
        let mut parts = named[..end].splitn(2, |byte| *byte == b'\n');
        let name = String::from_utf8_lossy(parts.next().unwrap_or_default()).replace("..", "");
        let path = scratch(&format!("r/{name}"));
        // A name may clash with a folder's.
        _ = std::fs::create_dir_all(path.parent().unwrap());
        _ = std::fs::write(path, parts.next().unwrap_or_default());
        rest = &named[end..];
    }
}

libfuzzer_sys::fuzz_target!(init: {
    file_of("t.asc", format!("ncols 4\nnrows 4\nxllcorner 499000\nyllcorner 5399000\ncellsize 500\n{}", "1 ".repeat(16)).as_bytes());
    file_of("t.prj", b"EPSG:32632");
}, |bytes: &[u8]| {
    _ = std::fs::remove_dir_all(scratch("r")).or_else(|_| std::fs::remove_file(scratch("r")));
    if bytes.starts_with(BEFORE_A_NAME) { store(bytes) } else { drop(file_of("r", bytes)) }
    for keys in ["", ", totals = 'running'", ", select = { member = 1 }"] {
        let text = format!("terrain = 't.asc'\nstart = 2024-05-01T06:00:00Z\nduration_s = 3600\nrain_mm_h = {{ file = 'r'{keys} }}");
        let Ok(scenario) = Scenario::open(file_of("s.toml", text.as_bytes()).as_ref()) else { continue };
        assert!(scenario.rain.is_sorted_by(|a, b| a.from_s < b.from_s));
        if scenario.check().is_ok() {
            for spell in &scenario.rain {
                assert!(spell.m_s.read(Window::new(0, 0, 4, 4)).unwrap().iter().all(|m_s| (0.0..1.0).contains(m_s)));
            }
        }
        return;
    }
});
