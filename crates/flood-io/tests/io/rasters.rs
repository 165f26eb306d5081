use ledgerline_flood_io::{Cell, Grid, Raster, Window};

use crate::{Folder, TERRAIN, assert_refused, fixture, known};

const FORMS: [&str; 14] = [
    "strips.tif",
    "big_endian_bigtiff.tif",
    "float64_lzw_tiles.tif",
    "lerc.tif",
    "ascii.asc",
    "sparse.tif",
    "pixel_is_point.tif",
    "scaled.tif",
    "mask.tif",
    "nodata_nan.tif",
    "nodata_float_min.tif",
    "nodata_zero.tif",
    "alpha.tif",
    "own_projection.tif",
];

fn expected(window: Window) -> Vec<Option<f64>> {
    let has_data = |row, col| (0..20).contains(&row) && (0..40).contains(&col) && (row >= 16 || col >= 16);
    let cells = window.row_range().flat_map(|row| window.col_range().map(move |col| (row, col)));
    cells.map(|(row, col)| has_data(row, col).then_some((100 + 40 * row + col) as f64)).collect()
}

#[test]
fn every_form_that_gdal_writes_gives_the_same_grid_and_windows() {
    // More rasters than are kept open, all read from several threads.
    let rasters = FORMS.map(|form| (form, Raster::open(&fixture(form)).unwrap()));
    std::thread::scope(|scope| {
        for window in [
            Window::new(0, 0, 20, 40).grown(2),
            Window::new(13, 15, 5, 20),
            Window::new(19, 39, 1, 1),
            Window::new(30, 0, 2, 2),
        ] {
            let rasters = &rasters;
            scope.spawn(move || {
                for (form, raster) in rasters {
                    assert_eq!(
                        *raster.grid(),
                        Grid { west: 500_000.0, north: 5_000_200.0, ..Grid::new(20, 40, 10.0) },
                        "{form}"
                    );
                    assert_eq!(known(raster.read(window).unwrap()), expected(window), "{form}");
                }
            });
        }
    });
}

#[test]
fn ascii_grids_as_people_save_them() {
    let forms = [
        TERRAIN.to_uppercase(),
        TERRAIN.replace('\n', "\r\n"),
        TERRAIN.replace('\n', " \r\r"),
        TERRAIN.replace(' ', "\t"),
        TERRAIN.replace(' ', ";").replace('.', ","),
        format!("\u{feff}{}\u{1a}", TERRAIN.trim_end()),
        TERRAIN.replace("1 2 3\n4", "1\n2\n\n3 4"),
        TERRAIN.replace("xllcorner 100\nyllcorner 200", "yllcenter 205\nxllcenter 1.05e2"),
        TERRAIN.replace("cellsize 10", "dx 10\ndy 10"),
        TERRAIN.replace("-9999", "nan"),
        TERRAIN.replace("NODATA_value -9999\n", ""),
        TERRAIN.replace("value -9999", "value -9999.9").replace("4 -9999", "4 -9999.900390625"),
    ];
    for form in forms {
        let folder = Folder::new().with("t.asc", &form);
        let terrain = folder.scenario("").unwrap().terrain;
        assert_eq!(*terrain.grid(), Grid { west: 100.0, north: 220.0, ..Grid::new(2, 3, 10.0) }, "{form}");
        let values = known(terrain.read(terrain.grid().window()).unwrap());
        assert_eq!(values, [Some(1.0), Some(2.0), Some(3.0), Some(4.0), None, Some(6.5)], "{form}");
    }
}

#[test]
fn faulty_ascii_grids_are_named() {
    for (text, words) in [
        (String::new(), "t.asc: the file is empty"),
        ("x,y,z\n1,2,3\n".to_owned(), "neither a GeoTIFF nor an ESRI ASCII grid"),
        (TERRAIN.replace("cellsize 10\n", ""), "needs a `cellsize`"),
        (TERRAIN.replace(" 6.5", ""), "6 values, but 5 follow"),
        (format!("{TERRAIN}7"), "6 values, but 7 follow"),
        (TERRAIN.replace("6.5", "n/a"), "row 1, column 2 (from 0) is `n/a`"),
        (TERRAIN.replace("cellsize 10", "dx 10\ndy 12"), "must be square"),
        (TERRAIN.replace("200\ncellsize 10", "-33\ncellsize 0.001"), "-s_srs EPSG:4326 -t_srs EPSG:32747"),
    ] {
        assert_refused(Folder::new().with("t.asc", text).scenario(""), words);
    }
}

#[test]
fn a_tiff_that_is_cut_short_is_refused() {
    let strips = std::fs::read(fixture("strips.tif")).unwrap();
    assert_refused(
        Folder::new().with("cut.tif", &strips[..strips.len() - 100]).scenario_on("cut.tif", ""),
        "cut short",
    );
}

#[test]
fn a_path_in_a_command_stays_one_word() {
    let folder = Folder::new().with("it's $(x).asc", "not a grid");
    assert_refused(folder.scenario_on("it's $(x).asc", ""), r"/it'\''s $(x).asc' fixed.tif");
}

#[test]
fn feet_are_converted_and_never_guessed() {
    let prj = r#"PROJCS["P",GEOGCS["G",UNIT["Degree",0.01745]],UNIT["Foot_US",0.3048006096012192]]"#;
    let folder = Folder::new().with("t.prj", prj);
    for (terrain, cell, height_ft) in [(fixture("feet.tif"), (19, 0), 860.0), (folder.path("t.asc"), (0, 1), 2.0)] {
        assert_refused(folder.scenario_on(&terrain, ""), "Add vertical_unit");
        let terrain = folder.scenario_on(&terrain, "vertical_unit = 'ft'").unwrap().terrain;
        assert!((terrain.grid().cell_m() - 3.048_006_096).abs() < 1e-8);
        assert_eq!(terrain.at(Cell { row: cell.0, col: cell.1 }).unwrap(), height_ft * 0.3048);
    }
}

#[test]
fn big_endian_lerc_is_refused_and_not_read_swapped() {
    assert_refused(Raster::open(&fixture("lerc_big_endian.tif")), "gdal_translate");
}
