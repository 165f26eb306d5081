//! Rasters whose numbers are within their range, and yet are not what their key means.

use crate::*;

/// An ASCII grid of one row.
fn row(values: &str) -> String {
    format!("ncols {}\nnrows 1\nxllcorner 100\nyllcorner 200\ncellsize 10\n{values}\n", values.split(' ').count())
}

/// A folder with those values in `b.tif`, which GDAL makes with these options, and flat ground in `t.asc`.
fn tiff(values: &str, options: &str) -> Folder {
    let folder = Folder::new().with("t.asc", row("5 5 5")).with("b.asc", row(values));
    folder.run(&format!("gdal_translate -q {options} b.asc b.tif"));
    folder
}

#[test]
fn an_undeclared_255_in_a_layer_of_bytes_is_refused() {
    for keys in ["infiltration_mm_h = 'b.tif'", "rain_mm_h = [[0, 'b.tif']]", "initial_depth = 'b.tif'"] {
        assert_refused(tiff("3 255 4", "-ot Byte").scenario(keys), "255 at x = 115, y = 205, which marks a gap");
        tiff("3 254 4", "-ot Byte").scenario(keys).unwrap();
        tiff("3 255 4", "-ot Byte -a_nodata 200").scenario(keys).unwrap();
        for options in ["-ot Int16", "-ot Byte -a_scale 0.1"] {
            assert_refused(tiff("3 255 4", options).scenario(keys), "which marks a gap");
            tiff("3 255 240", options).scenario(keys).unwrap();
        }
    }
    tiff("3 255 4", "-ot Byte -a_nodata 255").scenario("initial_depth = 'b.tif'").unwrap();
    tiff("3 255 4", "-ot Byte").with("t.asc", row("5 -9999 5")).scenario("infiltration_mm_h = 'b.tif'").unwrap();
}

#[test]
fn an_undeclared_255_in_a_terrain_of_bytes_is_refused_beside_a_cliff() {
    assert_refused(tiff("30 31 255", "-ot Byte").scenario_on("b.tif", ""), "-a_nodata 255");
    tiff("240 250 255", "-ot Byte").scenario_on("b.tif", "").unwrap();
    tiff("30 256 255", "-ot Int16").scenario_on("b.tif", "").unwrap();
}

#[test]
fn levels_are_not_taken_for_depths() {
    let open = |ground: &str, depths: &str| {
        let depths = row(depths).replace("cellsize", "nodata_value -9999\ncellsize");
        Folder::new().with("t.asc", row(ground)).with("d.asc", depths).scenario("initial_depth = 'd.asc'")
    };
    let valley = "45 41.8 38 41 44";
    for levels in ["0 42 42 42 0", "-9999 42 42 42 -9999", "45 42 42 42 44", "42 42 42 42 42"] {
        assert_refused(open(valley, levels), "`initial_depth` holds levels");
    }
    for (ground, depths) in [
        (valley, "0 0.2 4 1 0"),
        (valley, "0 0 0 0 0"),
        // A reservoir that is deeper than its bed is high.
        ("80 70 36 20 20", "0 2 36 52 0"),
        // Dam breaks on a flat bed and on a slope.
        ("10 10 10 10 10", "10 10 0 0 0"),
        ("10 10 10 10 10", "20 20 0 0 0"),
        ("4 3 2 1 0", "4 4 4 0 0"),
    ] {
        open(ground, depths).unwrap();
    }
}
