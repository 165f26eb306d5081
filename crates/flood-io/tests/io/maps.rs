use ledgerline::{Flow, Group};
use ledgerline_flood_io::{Cell, Convert, Grid, Map, Plane, Raster, Readings, Window, snapshot_file, write_maps};

use crate::{Folder, assert_refused, fixture, known};

/// The square of a depth: dry in the west, and NaN in one cell.
fn stored(row: isize, col: isize) -> f32 {
    match (row, col) {
        (17, 203) => f32::NAN,
        (_, ..200) => 0.0,
        _ => ((row + col) as f32 / 64.0).powi(2),
    }
}

/// Writes `d.tif`, `d.png` and, without the predictor, `patchy.tif` from blocks with a rim, leaving out the dry ones.
pub fn write(terrain: &Raster, (rows, cols): (usize, usize)) -> Folder {
    let folder = Folder::new();
    let mut flow = Flow::sequential(Some(&folder.path("out")));
    let mut planes = Vec::new();
    for row in (0..terrain.grid().rows).step_by(rows) {
        for col in (0..terrain.grid().cols).step_by(cols).filter(|col| col + cols > 200) {
            let (cells, group) = (Window::new(row, col, rows, cols), Group::from(planes.len() as u64));
            let all = cells.grown(1);
            let values: Vec<f32> =
                all.row_range().flat_map(|row| all.col_range().map(move |col| stored(row, col))).collect();
            let tile =
                flow.tile_with(&format!("{row} {col}"), all.cells(), group, move |tile| tile.copy_from_slice(&values));
            planes.push(Plane { tile, cells, start: all.cols + 1, stride: all.cols });
        }
    }
    let map = Map {
        file: "d.tif".into(),
        planes: planes.into_iter().collect(),
        absent: 0.0,
        roofs: None,
        convert: Convert::Root,
        on_terrain: false,
        is_smooth: true,
        rounding: None,
        unit: "m",
        time_s: 90.5,
        picture: Some("d.png".into()),
    };
    let patchy = Map { file: "patchy.tif".into(), planes: map.planes.clone(), is_smooth: false, picture: None, ..map };
    let written = write_maps(&mut flow, terrain, &[map, patchy]);
    flow.close(written).unwrap();
    folder
}

fn slope_with_a_hole(rows: usize, cols: usize) -> Raster {
    Raster::from_fn(
        Grid::new(rows, cols, 5.0),
        |cell| if cell.row < 8 && cell.col < 8 { f64::NAN } else { cell.row as f64 },
    )
}

#[test]
fn maps_hold_every_cell_and_are_the_same_bytes_for_any_blocks() {
    let terrain = slope_with_a_hole(300, 530);
    let runs = [(256, 256), (37, 91), (1000, 1000)].map(|block| write(&terrain, block));
    for file in ["out/d.tif", "out/d.png", "out/patchy.tif"] {
        let bytes = runs.each_ref().map(|run| std::fs::read(run.path(file)).unwrap());
        assert!(bytes[0] == bytes[1] && bytes[0] == bytes[2], "{file}");
    }
    let depth = |row, col| if row < 8 && col < 8 { f64::NAN } else { stored(row, col).sqrt().into() };
    let expected = (0..300).flat_map(|row| (0..530).map(move |col| depth(row, col))).collect();
    let map = Raster::open(&runs[0].path("out/d.tif")).unwrap();
    assert!(known(map.read(map.grid().window()).unwrap()) == known(expected));
}

#[test]
fn gdal_finds_a_map_cloud_optimised_with_every_value_and_means_for_overviews() {
    // With no overview, with one that is narrower than a chunk, and with two.
    for (rows, cols, overviews) in [(9, 210, 0), (20, 777, 1), (1030, 301, 2)] {
        let hole = |cell: Cell| cell.row < 6 && cell.col < 207;
        let run = write(
            &Raster::from_fn(Grid::new(rows, cols, 5.0), move |at| if hole(at) { f64::NAN } else { 1.0 }),
            (99, 70),
        );
        // GDAL's scripts name the Python that has its modules.
        let python = r#"$(sed -n '1s/^#! *//p' "$(command -v gdal_edit.py)")"#;
        let verdict = run.run(&format!(
            "{python} -m osgeo_utils.samples.validate_cloud_optimized_geotiff --full-check=yes out/d.tif"
        ));
        assert!(verdict.contains("is a valid cloud optimized GeoTIFF") && !verdict.contains("warning"), "{verdict}");
        let info = run.run("gdalinfo out/d.tif");
        assert!(["LAYOUT=COG", "Unit Type: m\n", "time_s=90.5\n"].iter().all(|line| info.contains(line)), "{info}");

        let depth = |row, col| {
            Some(stored(row as isize, col as isize).sqrt()).filter(|it| !it.is_nan() && !hole(Cell { row, col }))
        };
        let mut level = Vec::from_iter((0..rows).map(|row| Vec::from_iter((0..cols).map(|col| depth(row, col)))));
        for overview in 0..=overviews {
            let choice = if overview == 0 { String::new() } else { format!("-oo OVERVIEW_LEVEL={}", overview - 1) };
            for file in ["d.tif", "patchy.tif"] {
                run.run(&format!("gdal_translate -q -of ENVI {choice} out/{file} raw"));
                let expected = level.concat().into_iter().flat_map(|value| value.unwrap_or(-9999.0).to_ne_bytes());
                assert!(
                    std::fs::read(run.path("raw")).unwrap().into_iter().eq(expected),
                    "{file}: {rows} rows, level {overview}"
                );
            }
            let mean = |rows: &[Vec<Option<f32>>], col| {
                let valid = Vec::from_iter(rows.iter().flat_map(|row| row.iter().skip(col).take(4).flatten()));
                let sum: f64 = valid.iter().map(|&&value| f64::from(value)).sum();
                (!valid.is_empty()).then(|| (sum / valid.len() as f64) as f32)
            };
            level = level
                .chunks(4)
                .map(|rows| (0..rows[0].len()).step_by(4).map(|col| mean(rows, col)).collect())
                .collect();
        }
    }
}

/// A build of the compressor that chose other bytes on some CPU would break runs on unlike machines.
#[test]
fn a_maps_bytes_are_the_same_on_every_cpu() {
    let bytes = std::fs::read(write(&slope_with_a_hole(300, 530), (256, 256)).path("out/d.tif")).unwrap();
    assert_eq!((bytes.len(), libdeflater::crc32(&bytes)), (30_316, 3_661_715_434));
}

#[test]
fn maps_keep_the_grid_and_the_coordinate_system() {
    for form in ["strips.tif", "pixel_is_point.tif", "own_projection.tif", "feet.tif", "ascii.asc"] {
        let terrain = Raster::open(&fixture(form)).unwrap();
        let run = write(&terrain, (16, 16));
        let grid = *Raster::open(&run.path("out/d.tif")).unwrap().grid();
        assert_eq!(Grid { unit_m: terrain.grid().unit_m, ..grid }, *terrain.grid(), "{form}");
        let in_mercator = format!("vertical_unit = 'm'\ninitial_depth = {:?}", fixture("web_mercator.tif"));
        assert_refused(run.scenario_on("out/d.tif", &in_mercator), "its coordinate system is not the terrain's");
        run.scenario_on(fixture(form), "vertical_unit = 'm'\ninitial_depth = 'out/d.tif'").unwrap();
    }
}

#[test]
fn a_large_grid_is_shrunk_into_a_picture_of_water_on_land() {
    let run = write(&slope_with_a_hole(300, 3000), (256, 512));
    let file = std::io::BufReader::new(std::fs::File::open(run.path("out/d.png")).unwrap());
    let mut reader = png::Decoder::new(file).read_info().unwrap();
    let mut bytes = vec![0; reader.output_buffer_size().unwrap()];
    assert_eq!(reader.next_frame(&mut bytes).unwrap().width, 750);
    let [nodata, land, shallow, deep] =
        [(1, 1), (20, 49), (20, 50), (74, 749)].map(|(y, x)| bytes.as_chunks::<3>().0[y * 750 + x]);
    assert_eq!(nodata, [255; 3]);
    assert!(land[1] > land[2] && shallow[2] > shallow[1] && deep[1] < shallow[1], "{land:?} {shallow:?} {deep:?}");
}

#[test]
fn gauge_names_stay_text() {
    let names = ["a, \"b\"", "=1+1", "Brücke"].map(String::from).into();
    let csv = Readings { names, times_s: vec![0.0, 0.5], values: vec![0.0, 0.0, 0.0, 0.1, 0.0, 0.2] }.to_csv(None);
    assert_eq!(String::from_utf8(csv).unwrap(), "time_s,\"a, \"\"b\"\"\",'=1+1,Brücke\n0,0,0,0\n0.5,0,0.1,0.2\n");
}

#[test]
fn snapshot_names_are_padded_to_whole_seconds() {
    assert_eq!(
        [600.0, 600.5, 86_400.0].map(|time_s| snapshot_file("depth", time_s)),
        ["depth_000600s.tif", "depth_000600.5s.tif", "depth_086400s.tif"]
    );
}
