//! Any bytes as a terrain, its `.prj` and its `.aux.xml`. A cell must be the same in every window that holds it.
#![no_main]

use ledgerline_flood_io::{Cell, Scenario, Window};
use ledgerline_fuzz::file_of;

const BETWEEN_FILES: &[u8] = b"\n====\n";

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut rest = bytes;
    for name in ["t.grid", "t.prj", "t.grid.aux.xml"] {
        let end = rest.windows(BETWEEN_FILES.len()).position(|part| part == BETWEEN_FILES).unwrap_or(rest.len());
        file_of(name, &rest[..end]);
        rest = rest.get(end + BETWEEN_FILES.len()..).unwrap_or_default();
    }
    let path = file_of("s.toml", b"terrain = 't.grid'\nduration_s = 1\ninitial_depth = 't.grid'");
    let Ok(Scenario { terrain, .. }) = Scenario::open(path.as_ref()) else { return };
    assert!(terrain.grid().cell_m().is_normal());
    let (row, col) = (terrain.grid().rows - 1, terrain.grid().cols - 1);
    for cell in [Cell { row: 0, col: 0 }, Cell { row, col }] {
        let window = Window::new(cell.row, cell.col, 1, 1).grown(20);
        if let Ok(heights) = terrain.read(window) {
            assert!(heights.iter().all(|height| height.is_nan() || height.abs() <= 9000.0));
            assert!(heights[window.index_of(cell).unwrap()].total_cmp(&terrain.at(cell).unwrap()).is_eq());
        }
    }
});
