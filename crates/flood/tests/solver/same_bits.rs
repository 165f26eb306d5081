//! Results don't depend on the CPU, the block size, the steps in a task, or which dry cells are skipped.

use ledgerline_flood::Level;
use ledgerline_flood::io::{Edge, Initial, KeptState, LevelBoundary, MapKind, Soil, SoilLaw, Weir, Window};

use crate::*;

/// Uses every feature at once.
pub fn storm() -> Scenario {
    let grid = Grid::new(70, 90, 10.0);
    let mut scenario = scenario(grid, 500.0, valley);
    let shower = Raster::from_fn(grid, |cell| if cell.row < 40 { 1e-4 * noise(cell) } else { 0.0 });
    scenario.rain = vec![Rain { from_s: 50.0, m_s: Field::Raster(shower) }, rain(200.0, 300.0), rain(400.0, 0.0)];
    scenario.manning = Field::Raster(Raster::from_fn(grid, |cell| 0.03 + 0.05 * noise(cell)));
    scenario.initial = Initial::Depth(Raster::from_fn(grid, |cell| if cell.row > 60 { 0.5 } else { 0.0 }));
    scenario.inflows = vec![inflow(32, 15, &[(0.0, 0.0), (100.0, 80.0)]), inflow(31, 32, &[(0.0, 20.0)])];
    let level_m = Series::new(vec![(0.0, 1995.0), (300.0, 1993.0)]);
    scenario.levels = vec![LevelBoundary {
        points: Vec::new(),
        stretch: Stretch::of_cells(Edge::East, Window::new(25, 89, 12, 1)),
        level_m,
    }];
    (scenario.edges, scenario.infiltration_m_s, scenario.output_every_s) = (Edges::Free, 1e-5, 70.0);
    scenario.boundaries = along(&scenario, &[Edge::East], Beyond::Free);
    scenario.boundaries.extend(along(&scenario, &[Edge::South, Edge::West], Beyond::Slope(0.001)));
    scenario.gauges = vec![gauge(Cell { row: 32, col: 48 + 16 })];
    let faces = grid.faces_along(&[[150.0, 100.0], [320.0, 380.0], [320.0, 700.0]]);
    let breach = weirs::breach(0, 300.0..345.0, 150.0..250.0);
    scenario.weirs = vec![Weir { faces, crest_m: 1999.5, steps: Vec::new(), breach: Some(breach) }];
    scenario.culverts = vec![culverts::culvert([Cell { row: 31, col: 30 }, Cell { row: 48, col: 65 }], None)];
    scenario
}

/// The same storm, of whose rain each cell loses a part by its own curve number.
pub fn lossy_storm() -> Scenario {
    let mut scenario = storm();
    let numbers = Field::Raster(Raster::from_fn(*scenario.terrain.grid(), |cell| 80.0 + 20.0 * noise(cell)));
    let parameters = [numbers, Field::Uniform(0.0), Field::Uniform(0.0)];
    (scenario.soil, scenario.infiltration_m_s) =
        (Some(Soil { recovery_s: None, law: SoilLaw::CurveNumber, parameters }), 0.0);
    scenario
}

/// A river that runs into a grid of which most stays dry, and leaves by a free edge.
pub fn river() -> Scenario {
    let bed =
        |cell: Cell| 0.3 * (cell.row as f64 - 0.5 * cell.col as f64 - 20.0).abs() - 0.2 * cell.col as f64 + noise(cell);
    let mut scenario = scenario(Grid::new(330, 250, 10.0), 1500.0, bed);
    (scenario.edges, scenario.inflows) = (Edges::Free, vec![inflow(22, 3, &[(0.0, 300.0)])]);
    scenario.boundaries = along(&scenario, &[Edge::West], Beyond::Closed);
    scenario.soil =
        Some(Soil { recovery_s: None, law: SoilLaw::Horton, parameters: [2e-5, 3e-6, 1e-3].map(Field::Uniform) });
    scenario
}

/// A deep pool on a smooth bed, let go at once, so that the flow is fast and many faces are choked.
fn release() -> Scenario {
    let mut scenario = scenario(Grid::new(70, 90, 2.0), 20.0, valley);
    let pool = |cell: Cell| if cell.col < 35 && cell.row.abs_diff(33) < 20 { 8.0 } else { 0.0 };
    scenario.initial = Initial::Depth(Raster::from_fn(*scenario.terrain.grid(), pool));
    (scenario.edges, scenario.manning) = (Edges::Free, Field::Uniform(0.02));
    scenario.inflows = vec![inflow(0, 48, &[(0.0, 100.0)]), inflow(31, 0, &[(0.0, 100.0)])];
    scenario.boundaries = along(&scenario, &[Edge::North, Edge::West], Beyond::Closed);
    scenario
}

/// Rain on smooth, steep ground, and a surge that falls over a cliff: both outrun the planned step. The outline is ragged.
pub fn surprise() -> Scenario {
    let cliff = |cell: Cell| valley(cell) - if cell.col > 70 { 60.0 } else { 0.0 };
    let ragged =
        move |cell: Cell| if noise(cell) > 0.97 || cell.row + cell.col / 7 > 72 { f64::NAN } else { cliff(cell) };
    let mut scenario = scenario(Grid::new(70, 90, 5.0), 400.0, ragged);
    let shower = Raster::from_fn(*scenario.terrain.grid(), |cell| 1e-4 * noise(cell));
    scenario.rain = vec![Rain { from_s: 30.0, m_s: Field::Raster(shower) }, rain(300.0, 0.0)];
    let cells = (25..42).map(|row| (Cell { row, col: 15 }, 5.0)).collect();
    let m3_s = Series::new(vec![(0.0, 0.0), (20.0, 40.0), (200.0, 40.0), (200.0, 900.0)]);
    scenario.inflows = vec![Inflow { cells, m3_s }];
    (scenario.edges, scenario.manning, scenario.output_every_s) = (Edges::Free, Field::Uniform(0.01), 3.0);
    scenario.gauges =
        vec![gauge(Cell { row: 33, col: 80 }), gauge(Cell { row: 32, col: 16 }), gauge(Cell { row: 34, col: 81 })];
    scenario.culverts = vec![culverts::culvert([Cell { row: 33, col: 31 }, Cell { row: 15, col: 80 }], Some(2.0))];
    let (intake, outlets) = (Cell { row: 33, col: 24 }, [("over", Some(Cell { row: 33, col: 80 })), ("out", None)]);
    scenario.pumps = outlets.map(|(name, outlet)| pumps::pump(name, intake, outlet, &[(0.0, 1.0)])).to_vec();
    let faces = scenario.terrain.grid().faces_along(&[[280.0, 100.0], [310.0, 260.0]]);
    scenario.bridges = vec![bridges::bridge(faces, [1996.5, 1997.0], 0.5)];
    let conductivity = Field::Raster(Raster::from_fn(*scenario.terrain.grid(), |cell| 5e-6 * noise(cell)));
    scenario.soil = Some(Soil {
        recovery_s: None,
        law: SoilLaw::GreenAmpt,
        parameters: [conductivity, Field::Uniform(0.1), Field::Uniform(0.3)],
    });
    scenario
}

/// Adds sections along the outline and across the grid.
pub fn metered(mut scenario: Scenario) -> Scenario {
    let grid = *scenario.terrain.grid();
    let (east, north) = (grid.east(), grid.north);
    let outline = [[0.0, 0.0], [east, 0.0], [east, north], [0.0, north], [0.0, 0.0]];
    scenario.sections = vec![section(&grid, &outline), section(&grid, &[[0.1 * east, 0.0], [0.6 * east, north]])];
    scenario
}

pub fn assert_same(one: &Run, other: &Run, files: &[&str], case: &str) {
    for file in MAPS.iter().chain(&["gauges.csv", "levels.csv", "sections.csv"]).chain(files) {
        assert!(one.bytes(file) == other.bytes(file), "{file} differs with {case}");
    }
}

/// Checks that some more `files` too are the same in any blocks and pieces, without vectors, and if a second run
/// continues a first one that ends at any of some times. Returns the run in one block.
pub fn assert_same_at_every_cut(scenario: &Scenario, files: &[&str], cuts_s: &[f64]) -> Run {
    let (mut scenario, files) = (scenario.clone(), &[files, &["volume.json"]].concat());
    scenario.solver.block = Some(400);
    let (whole, model) = (Run::of(&scenario), || Model::new(scenario.clone()).unwrap());
    whole.assert_balanced();
    assert_same(&whole, &Run::try_model(model().with_every_task_cut()).unwrap(), files, "pieces");
    assert_same(&whole, &Run::try_model(model().with_level(Level::fallback())).unwrap(), files, "no vectors");
    for block in [24, 28, 44] {
        scenario.solver.block = Some(block);
        assert_same(&whole, &Run::of(&scenario), files, &format!("blocks of {block}"));
    }
    for &cut_s in cuts_s {
        let (mut first, mut rest) = (scenario.clone(), scenario.clone());
        (first.duration_s, first.keep_state) = (cut_s, true);
        let first = Run::of(&first);
        (rest.continue_from, rest.solver.block) = (Some(KeptState::open(first.0.path()).unwrap()), Some(32));
        let rest = Run::of(&rest);
        rest.assert_balanced();
        assert_same(&whole, &rest, files, &format!("a cut at {cut_s} s"));
    }
    whole
}

#[test]
fn every_vector_width_gives_the_scalar_bits() {
    let mut levels = vec![Level::baseline(), Level::new()];
    #[cfg(target_arch = "x86_64")]
    levels.extend(Level::new().as_avx2().map(Level::Avx2));
    for mut scenario in [storm(), lossy_storm(), release(), surprise()].map(metered) {
        scenario.solver.block = Some(48);
        let run = |level| Run::try_model(Model::new(scenario.clone()).unwrap().with_level(level)).unwrap();
        let scalar = run(Level::fallback());
        for &level in &levels {
            assert_same(&scalar, &run(level), &["volume.json", "tiles.jsonl", "max_depth.png"], &format!("{level:?}"));
        }
    }
}

/// How a task is cut depends on the machine, so even the ledger and the surveys must keep their bits.
#[test]
fn tasks_in_pieces_leave_the_same_bytes_in_every_tile() {
    for mut scenario in [surprise(), storm(), release(), speckled(1, true), river()].map(metered) {
        scenario.duration_s = scenario.duration_s.min(500.0);
        scenario.maps.extend([MapKind::TimeOfPeak, MapKind::Duration]);
        for block in [48, 400, 68, 28] {
            scenario.solver.block = Some(block);
            let cut = Run::try_model(Model::new(scenario.clone()).unwrap().with_every_task_cut()).unwrap();
            let files = ["volume.json", "boundaries.geojson", "tiles.jsonl", "reads.bin"];
            assert_same(&Run::of(&scenario), &cut, &files, &format!("blocks of {block} in pieces"));
        }
    }
}

#[test]
fn threads_that_share_tasks_leave_the_same_files() {
    for mut scenario in [surprise(), storm()].map(metered) {
        scenario.solver.block = Some(400);
        let (alone, model) = (Run::of(&scenario), Model::new(scenario).unwrap().with_every_task_cut());
        let shared = ledgerline::private::run(3, &Default::default(), |flow| solve(flow, model)).unwrap();
        for file in MAPS.iter().chain(&["volume.json", "gauges.csv", "sections.csv"]) {
            assert!(alone.bytes(file) == shared.files[*file], "{file} differs");
        }
    }
}

#[test]
fn every_cut_gives_the_same_maps() {
    for mut scenario in [storm(), lossy_storm(), river(), release(), surprise()].map(metered) {
        scenario.solver.block = Some(400);
        let whole = Run::of(&scenario);
        whole.assert_balanced();
        assert!(whole.m3("outflow") > 0.0);
        for block in [Some(24), Some(28), Some(32), Some(37), None] {
            scenario.solver.block = block;
            let cut = Run::of(&scenario);
            assert_same(&whole, &cut, &["volume.json"], &format!("blocks of {block:?}"));
            cut.assert_balanced();
        }
    }
}

/// Rain on a strip that falls gently to the south or the east, between open margins that are speckled with nodata.
fn speckled(seed: usize, is_tall: bool) -> Scenario {
    let bed = move |cell: Cell| {
        let (along, across) = if is_tall { (cell.row, cell.col) } else { (cell.col, cell.row) };
        let is_outside = !(3..13).contains(&across) && noise(Cell { row: along, col: across + 200 * seed }) < 0.3;
        if is_outside { f64::NAN } else { 100.0 - 0.01 * along as f64 }
    };
    let mut scenario = scenario(if is_tall { Grid::new(160, 16, 10.0) } else { Grid::new(16, 160, 10.0) }, 400.0, bed);
    (scenario.rain, scenario.manning) = (vec![rain(0.0, 300.0)], Field::Uniform(0.01));
    scenario.boundaries = along(&scenario, &[Edge::North, Edge::South, Edge::West, Edge::East], Beyond::Slope(0.001));
    scenario
}

/// In the outline's inner corners, an open face lies beside an ordinary one.
#[test]
fn a_speckled_open_outline_gives_the_same_maps_in_any_blocks() {
    for (seed, is_tall) in [(1, true), (1, false), (4, true), (4, false)] {
        let mut scenario = speckled(seed, is_tall);
        let cut = Run::of(&scenario);
        scenario.solver.block = Some(400);
        let whole = Run::of(&scenario);
        whole.assert_balanced();
        assert!(whole.m3("outflow") > 0.0);
        for map in MAPS {
            assert!(whole.bytes(map) == cut.bytes(map), "{map} differs with seed {seed}, tall: {is_tall}");
        }
    }
}

#[test]
fn skipping_dry_cells_changes_nothing_but_the_work() {
    let mut scenario = metered(river());
    let pond = |cell: Cell| if cell.row.abs_diff(100) < 9 && cell.col.abs_diff(190) < 9 { 1.0 } else { 0.0 };
    scenario.initial = Initial::Depth(Raster::from_fn(*scenario.terrain.grid(), pond));
    let skipping = Run::of(&scenario);
    // A rate that is zero as a 32-bit float adds no water, and has every patch loaded and judged.
    scenario.rain = vec![rain(0.0, 1e-60)];
    let computing = Run::of(&scenario);
    assert_same(&skipping, &computing, &[], "no cell skipped");
    assert_eq!(skipping.m3("initial"), 17.0 * 17.0 * 100.0);
    let all = computing.number("report.json", "steps") * 330.0 * 250.0;
    let updates = [&computing, &skipping].map(|run| run.number("report.json", "cell_updates"));
    assert!(updates[0] == updates[1] && updates[1] < 0.1 * all, "{updates:?} of {all}");
    assert!(skipping.number("report.json", "tasks") < 0.8 * computing.number("report.json", "tasks"));
}

/// Patches that only soak skip the sheet, unless a film counts as the flood's arrival.
#[test]
fn soaking_in_rows_gives_the_bits_of_the_sheet() {
    let grid = Grid::new(60, 70, 10.0);
    let varied = |most: f64| Field::Raster(Raster::from_fn(grid, move |cell| most * (0.8 + 0.2 * noise(cell))));
    // A film lies on the sealed part between the first rain and the last.
    let partly_sealed = Field::Raster(Raster::from_fn(grid, |cell| if cell.col < 50 { 1e-5 } else { 0.0 }));
    let soils = [
        None,
        Some((SoilLaw::Rate, [partly_sealed, Field::Uniform(0.0), Field::Uniform(0.0)])),
        Some((SoilLaw::Horton, [3e-5, 4e-6, 4e-3].map(Field::Uniform))),
        Some((SoilLaw::GreenAmpt, [varied(2e-6), varied(0.1), Field::Uniform(0.3)])),
        Some((SoilLaw::InitialContinuing, [varied(2e-3), varied(1e-5), Field::Uniform(0.0)])),
        Some((SoilLaw::CurveNumber, [varied(95.0), Field::Uniform(0.0), Field::Uniform(0.0)])),
    ];
    for soil in soils {
        let mut scenario = scenario(grid, 900.0, |cell| if cell.row + cell.col < 9 { f64::NAN } else { valley(cell) });
        let shower = Raster::from_fn(grid, |cell| match cell.col {
            ..25 => 2e-6 * cell.row as f64,
            25..45 => 2e-6,
            _ => 0.0,
        });
        scenario.rain = vec![
            rain(0.0, 10.0),
            Rain { from_s: 150.0, m_s: Field::Raster(shower) },
            rain(450.0, 0.0),
            rain(750.0, 20.0),
        ];
        scenario.infiltration_m_s = if soil.is_none() { 1e-5 } else { 0.0 };
        scenario.soil = soil.map(|(law, parameters)| Soil { recovery_s: None, law, parameters });
        (scenario.edges, scenario.solver.block) = (Edges::Free, Some(36));
        scenario.maps.push(MapKind::TimeOfPeak);
        let in_rows = Run::of(&scenario);
        in_rows.assert_balanced();
        assert!(in_rows.m3("infiltration") > 0.0 && in_rows.number("report.json", "cell_updates") > 0.0);
        scenario.arrival_depth_m = 0.0015;
        let in_sheet = Run::of(&scenario);
        for file in ["depth.tif", "max_depth.tif", "max_speed.tif", "time_of_peak_s.tif", "volume.json"] {
            assert!(
                in_rows.bytes(file) == in_sheet.bytes(file),
                "{file} differs: {:?}",
                scenario.soil.map(|it| it.law)
            );
        }
    }
}
