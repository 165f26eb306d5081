//! First depths on another ground than they came with, and the roofs that make one.

use ledgerline_flood_io::{Cell, Field, Grid, Raster, Scenario, SoilLaw, Window};
use serde_json::json;

use crate::{Folder, assert_near, known};

const LAKE_M: f64 = 9.0;

/// An ASCII grid that reaches from (0, 0) to (120, 120) at least. Its corner is `shift` south and west of that.
fn grid(pixel: f64, shift: f64, value: impl Fn(f64, f64) -> f64) -> String {
    let count = ((120.0 + shift) / pixel).ceil() as usize;
    let centre = |at: usize| (at as f64 + 0.5) * pixel - shift;
    let head = format!("ncols {count}\nnrows {count}\nxllcorner {0}\nyllcorner {0}\ncellsize {pixel}\n", -shift);
    let cells = (0..count).rev().flat_map(|row| (0..count).map(move |col| (col, row)));
    cells.fold(head, |text, (col, row)| text + &format!("{:?} ", value(centre(col), centre(row))))
}

fn whole(raster: &Raster) -> Vec<f64> {
    raster.read(raster.grid().window()).unwrap()
}

fn open(folder: &Folder, terrain: &str, keys: &str) -> Scenario {
    let text = format!("terrain = {{ file = 'bed.asc'{terrain} }}\nduration_s = 60\nedges = 'closed'\n{keys}");
    std::fs::write(folder.path("s.toml"), text).unwrap();
    Scenario::open(&folder.path("s.toml")).and_then(|it| it.check().map(|()| it)).unwrap()
}

/// The level of each wet cell, once it is seen that no window changes a depth.
fn levels(scenario: &Scenario) -> Vec<f64> {
    let depths = scenario.first_depths().unwrap();
    assert_same_in_any_window(&depths);
    let cells = whole(&depths).into_iter().zip(whole(&scenario.terrain));
    cells.filter(|(depth, _)| *depth > 0.0).map(|(depth, bed)| bed + depth).collect()
}

fn volume_m3(scenario: &Scenario) -> f64 {
    whole(&scenario.first_depths().unwrap()).iter().sum::<f64>() * scenario.terrain.grid().cell_m().powi(2)
}

#[track_caller]
fn assert_same_in_any_window(raster: &Raster) {
    let (all, Grid { rows, cols, .. }) = (known(whole(raster)), *raster.grid());
    for (row, col) in
        (0..rows - 3).step_by(rows / 5).flat_map(|row| (0..cols - 2).step_by(cols / 7).map(move |col| (row, col)))
    {
        let right = Vec::from_iter(all.chunks(cols).skip(row).take(3).flat_map(|it| it[col..][..2].to_vec()));
        assert_eq!(known(raster.read(Window::new(row, col, 3, 2)).unwrap()), right, "at {row}, {col}");
    }
}

fn boxes(all: &[[f64; 4]]) -> String {
    let ring = |&[x0, y0, x1, y1]: &[f64; 4]| json!([[[x0, y0], [x1, y0], [x1, y1], [x0, y1], [x0, y0]]]);
    let crs = json!({ "type": "name", "properties": { "name": "EPSG:32632" } });
    json!({ "type": "MultiPolygon", "crs": crs, "coordinates": Vec::from_iter(all.iter().map(ring)) }).to_string()
}

#[test]
fn a_lake_stays_level_whatever_the_pixels_and_the_cells() {
    for turn in [0.0_f64, 0.4, 0.785, 2.0] {
        // A beach with a channel along it.
        let along = |x: f64, y: f64| (x - 60.0) * turn.cos() + (y - 60.0) * turn.sin();
        let beach = |x, y| 7.5 + 0.06 * along(x, y);
        let bed = |x, y| beach(x, y) - if (along(x, y) + 25.0).abs() < 2.0 { 2.0 } else { 0.0 };
        let folder = Folder::new()
            .with("bed.asc", grid(1.0, 0.0, bed))
            .with("d.asc", grid(1.0, 0.0, |x, y| (LAKE_M - bed(x, y)).max(0.0)));
        let given_m3 = volume_m3(&open(&folder, "", "initial_depth = 'd.asc'"));
        for cell_m in [2.5, 4.0, 10.0] {
            let scenario = open(&folder, &format!(", cell_m = {cell_m}"), "initial_depth = 'd.asc'");
            assert!(levels(&scenario).iter().all(|level| (level - LAKE_M).abs() < 1e-5), "{turn} {cell_m}");
            assert!((0.995..1.000_001).contains(&(volume_m3(&scenario) / given_m3)), "{turn} {cell_m}");
        }
        let folder = folder.with("bed.asc", grid(2.0, 0.0, beach));
        for (pixel, shift, cells) in [
            (8.0, 0.0, ""),
            (8.0, 0.0, ", cell_m = 4"),
            (4.0, 0.0, ", cell_m = 8, subgrid = true"),
            (2.0, 1.0, ""),
            (6.0, 3.0, ""),
        ] {
            std::fs::write(folder.path("d.asc"), grid(pixel, shift, |x, y| (LAKE_M - beach(x, y)).max(0.0))).unwrap();
            let mut levels = levels(&open(&folder, cells, "initial_depth = 'd.asc'"));
            levels.sort_by(f64::total_cmp);
            // Only pixels on the shore, and those that reach beyond the terrain, came with a ground that isn't known.
            let [low, high] = [2, 8].map(|tenths| levels[levels.len() * tenths / 10]);
            assert_near(&[low, high], &[LAKE_M; 2], 1e-6, &format!("{turn} {pixel} {shift} {cells}"));
            assert!(levels[levels.len() - 1] < LAKE_M + if shift == 0.0 { 1e-5 } else { 0.04 * pixel });
        }
    }
}

#[test]
fn no_water_is_made_of_a_sheet_on_a_slope_or_at_the_edge_of_a_pool() {
    for (pixel, cells) in [(1.0, ", cell_m = 10"), (0.5, ""), (10.0, ""), (10.0, ", cell_m = 4"), (3.0, ", cell_m = 4")]
    {
        let folder = Folder::new().with("bed.asc", grid(1.0, 0.0, |x, y| 50.0 - 0.1 * x + 0.02 * y));
        let folder = folder.with("d.asc", grid(pixel, 0.0, |x, _| if x < 30.0 { 2.0 } else { 0.01 }));
        let scenario = open(&folder, cells, "initial_depth = 'd.asc'");
        // Where pixels straddle cells, the level holds, and the volume only nearly.
        let (share, least) =
            (volume_m3(&scenario) / (120.0 * (30.0 * 2.0 + 90.0 * 0.01)), if pixel == 3.0 { 0.98 } else { 0.999_999 });
        assert!((least..1.000_001).contains(&share), "{share} with {pixel} {cells}");
    }
}

#[test]
fn a_lake_stays_level_over_buildings_and_culverts_whether_its_depths_came_with_those_or_not() {
    let bed = |x: f64, y: f64| 6.0 + 0.01 * x + 0.005 * y;
    let folder = Folder::new()
        .with("bed.asc", grid(1.0, 0.0, bed))
        .with("b.json", boxes(&[[10.0, 10.0, 95.0, 30.0], [0.0, 50.0, 9.0, 60.0]]));
    for height_m in [0.3, 2.5, 5.0] {
        let keys = format!(
            "initial_depth = 'd.asc'\nbuildings = {{ file = 'b.json', height_m = {height_m} }}\n\
             [[culvert]]\nline = [[40.5, 80.5], [60.5, 80.5]]\ndiameter_m = 0.8\ninvert_m = [6.5, 6.5]"
        );
        std::fs::write(folder.path("d.asc"), grid(1.0, 0.0, |x, y| LAKE_M - bed(x, y))).unwrap();
        let of_bare_ground = open(&folder, "", &keys);
        let (before, ground) = (levels(&of_bare_ground), whole(&of_bare_ground.terrain));
        assert_near(&before, &vec![LAKE_M; ground.iter().filter(|height| **height < LAKE_M).count()], 1e-6, "bare");
        let over_all = |x: f64, y: f64| (LAKE_M - ground[(119 - y as usize) * 120 + x as usize]).max(0.0);
        std::fs::write(folder.path("d.asc"), grid(1.0, 0.0, over_all)).unwrap();
        assert_near(&levels(&open(&folder, "", &keys)), &before, 1e-6, "an earlier run's");
    }
}

#[test]
fn water_runs_off_every_roof() {
    // Hollows under a party wall, under a hall that is larger than most windows, and under the terrain's edge.
    let pit = |x: f64, y: f64, [east, north, radius]: [f64; 3]| ((x - east).hypot(y - north) / radius - 1.0).min(0.0);
    let pits = [[20.0, 20.0, 6.0], [75.0, 75.0, 38.0], [0.0, 100.0, 7.0]];
    let bed =
        |x: f64, y: f64| 20.0 + 0.003 * x + 0.002 * (x * y).sin() + pits.map(|at| pit(x, y, at)).iter().sum::<f64>();
    let footprints =
        [[10.0, 10.0, 20.0, 30.0], [20.0, 10.0, 30.0, 30.0], [35.0, 35.0, 115.0, 115.0], [-5.0, 90.0, 10.0, 110.0]];
    let folder = Folder::new().with("bed.asc", grid(1.0, 0.0, bed)).with("b.json", boxes(&footprints));
    let terrain = open(&folder, "", "buildings = { file = 'b.json', height_m = 5 }").terrain;
    assert_same_in_any_window(&terrain);
    let (heights, ground) = (whole(&terrain), whole(&open(&folder, "", "").terrain));
    let mut drains = Vec::from_iter(heights.iter().zip(&ground).map(|(height, ground)| height == ground));
    let mut reached = Vec::from_iter((0..drains.len()).filter(|&at| drains[at]));
    assert_eq!(reached.len(), 120 * 120 - 400 - 6400 - 200);
    while let Some(at) = reached.pop() {
        let beside = [
            at.wrapping_sub(120),
            at + 120,
            if at % 120 > 0 { at - 1 } else { at },
            if at % 120 < 119 { at + 1 } else { at },
        ];
        reached.extend(
            beside
                .into_iter()
                .filter(|&to| to < 14_400 && heights[to] >= heights[at] && !std::mem::replace(&mut drains[to], true)),
        );
    }
    assert!(!drains.contains(&false));
    let highest = heights.iter().zip(&ground).map(|(height, ground)| height - ground).fold(0.0, f64::max);
    assert!((highest - (6.0 - 0.003 * 38.0)).abs() < 0.02, "a hollow is filled only to its lowest rim: {highest}");
}

#[test]
fn roofs_are_sealed_under_every_law() {
    let folder =
        Folder::new().with("bed.asc", grid(10.0, 0.0, |_, _| 10.0)).with("b.json", boxes(&[[0.0, 0.0, 50.0, 120.0]]));
    for (soil, law, sealed) in [
        ("36", SoilLaw::Rate, &[0.0][..]),
        ("'bed.asc'", SoilLaw::Rate, &[0.0]),
        ("{ model = 'horton', initial_mm_h = 75, final_mm_h = 5, decay_per_h = 4 }", SoilLaw::Horton, &[0.0, 0.0]),
        (
            "{ model = 'green-ampt', conductivity_mm_h = 6, suction_mm = 167, deficit = 0.3 }",
            SoilLaw::GreenAmpt,
            &[0.0],
        ),
        (
            "{ model = 'initial-continuing', initial_mm = 15, continuing_mm_h = 2 }",
            SoilLaw::InitialContinuing,
            &[0.0, 0.0],
        ),
        ("{ model = 'curve-number', cn = 75 }", SoilLaw::CurveNumber, &[100.0]),
    ] {
        let scenario =
            open(&folder, "", &format!("infiltration_mm_h = {soil}\nbuildings = {{ file = 'b.json', height_m = 5 }}"));
        let soil = scenario.soil.unwrap();
        assert_eq!((soil.law, scenario.infiltration_m_s), (law, 0.0));
        for (parameter, sealed) in soil.parameters.iter().zip(sealed) {
            let Field::Raster(values) = parameter else { panic!("{law:?} is the same everywhere") };
            let [roof, yard] = [4, 5].map(|col| values.at(Cell { row: 3, col }).unwrap());
            assert!(roof == *sealed && yard != *sealed, "{law:?}");
        }
    }
}
