//! Any text as a scenario, beside a raster, a series and a line. A small one that is accepted is solved.
#![no_main]

use ledgerline_fuzz::{file_of, flood};

libfuzzer_sys::fuzz_target!(init: {
    let rows = String::from_iter((0..12 * 16).map(|cell| format!("{} ", 2.0 - f64::from(cell % 16) / 8.0)));
    file_of("t.asc", format!("ncols 16\nnrows 12\nxllcorner 0\nyllcorner 0\ncellsize 50\n{rows}").as_bytes());
    file_of("q.csv", b"time_s,m3_s\n0,1\n99,5\n");
    file_of("l.json", br#"{ "type": "LineString", "coordinates": [[400, 0], [420, 600]] }"#);
}, |text: &[u8]| {
    // Only the files above are to be read.
    if !text.iter().any(|byte| b"/\\".contains(byte)) {
        flood(text);
    }
});
