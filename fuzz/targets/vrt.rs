//! Any text as a VRT, beside two tiles and another VRT. A cell must be the same in every window that holds it.
#![no_main]

use ledgerline_flood_io::{Cell, Scenario, Window};
use ledgerline_fuzz::file_of;

libfuzzer_sys::fuzz_target!(init: {
    let rows = String::from_iter((0..12 * 16).map(|cell| format!("{cell} ")));
    for name in ["a.asc", "b.asc"] {
        file_of(name, format!("ncols 16\nnrows 12\nxllcorner 0\nyllcorner 0\ncellsize 50\n{rows}").as_bytes());
    }
    file_of("inner.vrt", &String::from_utf8_lossy(include_bytes!("../seeds/vrt/mosaic")).replace("inner.vrt", "b.asc").into_bytes());
}, |text: &[u8]| {
    // Only the files above are to be read, so a slash may only close a tag.
    if text.contains(&b'\\') || text.contains(&b'&') || text.starts_with(b"/") || text.array_windows().any(|&[a, b, c]| b == b'/' && a != b'<' && c != b'>') {
        return;
    }
    file_of("t.vrt", text);
    for keys in ["'t.vrt'", "{ file = 't.vrt', cell_m = 120 }"] {
        let path = file_of("s.toml", format!("terrain = {keys}\nduration_s = 1").as_bytes());
        let Ok(Scenario { terrain, .. }) = Scenario::open(path.as_ref()) else { return };
        let (row, col) = (terrain.grid().rows - 1, terrain.grid().cols - 1);
        for cell in [Cell { row: 0, col: 0 }, Cell { row, col }] {
            let window = Window::new(cell.row, cell.col, 1, 1).grown(9);
            if let Ok(heights) = terrain.read(window) {
                assert!(heights[window.index_of(cell).unwrap()].total_cmp(&terrain.at(cell).unwrap()).is_eq());
            }
        }
    }
});
