//! Any bytes as a file of polygons: GeoJSON, a GeoPackage, or a shapefile with its other files after it.
#![no_main]

use ledgerline_flood_io::{Scenario, Window};
use ledgerline_fuzz::{file_of, scratch};

/// What parts a shapefile's `.shp`, `.dbf`, `.shx`, `.cpg` and `.prj`.
const NEXT_FILE: u8 = b'~';
const KEYS: &str = "terrain = 't.asc'\nduration_s = 1\nedges = 'closed'\n\
                    manning = { classes = 'p.shp', property = 'use', n = { road = 0.02, 7 = 0.1 }, default = 0.04 }";

libfuzzer_sys::fuzz_target!(init: {
    file_of("t.asc", include_bytes!("../../crates/flood-io/tests/fixtures/ascii.asc"));
    file_of("t.prj", include_bytes!("../../crates/flood-io/tests/fixtures/ascii.prj"));
    file_of("s.toml", KEYS.as_bytes());
}, |bytes: &[u8]| {
    let is_shapefile = bytes.first() == Some(&0);
    let mut files = bytes.split(|&byte| is_shapefile && byte == NEXT_FILE);
    for name in ["p.shp", "p.dbf", "p.shx", "p.cpg", "p.prj"] {
        drop(std::fs::remove_file(scratch(name)));
        files.next().map(|bytes| file_of(name, bytes));
    }
    if let Ok(scenario) = Scenario::open(&scratch("s.toml")) {
        let (grid, read) = (scenario.terrain.grid(), |window| scenario.manning.read(window).unwrap());
        let one_by_one = (0..grid.rows * grid.cols).map(|at| read(Window::new(at / grid.cols, at % grid.cols, 1, 1))[0]);
        assert_eq!(read(grid.window()), Vec::from_iter(one_by_one));
    }
});
