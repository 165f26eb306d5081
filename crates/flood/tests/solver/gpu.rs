//! A flood on a GPU has the CPU's bytes. These run the kernels in the emulator, or on a card under `LEDGERLINE_GPU=card`.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use ledgerline_flood::Opener;
use ledgerline_flood::io::{Initial, KeptState, LevelBoundary, LevelPoint, MapKind, Soil, SoilLaw, Weir};
use ledgerline_gpu::{Device, Kind};

use crate::turned::Turned;
use crate::*;

fn device() -> Opener {
    let kind = Kind::from_env().unwrap().unwrap_or(Kind::Emulated);
    Arc::new(move |source| Device::open(kind)?.queue(source))
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let of = |path: PathBuf| -> Vec<_> {
        let name = Path::new(path.file_name().unwrap());
        match std::fs::read(&path) {
            Ok(bytes) => vec![(name.into(), bytes)],
            Err(_) => files(&path).into_iter().map(|(inner, bytes)| (name.join(inner), bytes)).collect(),
        }
    };
    paths.flat_map(of).collect()
}

#[track_caller]
fn assert_same_files(one: &Run, other: &Run, except: &[&str]) {
    let [one, other] = [one, other].map(|run| files(run.0.path()));
    assert!(one.keys().eq(other.keys()));
    let differing =
        one.iter().filter(|(name, bytes)| other[*name] != **bytes && !except.iter().any(|it| name.ends_with(it)));
    assert_eq!(Vec::from_iter(differing.map(|(name, _)| name)), Vec::<&PathBuf>::new());
}

/// Checks a flood on a GPU against the usual run, and against its own list on the CPU. Returns the first.
#[track_caller]
fn same_on_a_gpu(scenario: &Scenario) -> Run {
    let run = |with: &dyn Fn(Model) -> Model| Run::with_any_maps(with(Model::new(scenario.clone()).unwrap())).unwrap();
    let (usual, without) = (run(&|model| model), run(&|model| model.with_gpu(None)));
    assert_same_files(&usual, &without, &["report.json", "tiles.jsonl", "reads.bin"]);
    let on_gpu = run(&|model| model.with_gpu(Some(device())));
    assert_same_files(&usual, &on_gpu, &["report.json", "tiles.jsonl", "reads.bin"]);
    for key in ["steps", "steps_redone", "courant", "cell_updates"] {
        assert_eq!(usual.number("report.json", key), on_gpu.number("report.json", key), "{key}");
    }
    assert!(on_gpu.notes().starts_with(usual.notes().trim_end_matches(']')), "{}", on_gpu.notes());
    assert_eq!(usual.number("report.json", "gpu_cell_updates"), 0.0);
    // `verify` compares every tile, on a machine that may have no card.
    assert_same_files(&without, &on_gpu, &["report.json"]);
    on_gpu
}

fn share_on_gpu(run: &Run) -> f64 {
    run.number("report.json", "gpu_cell_updates") / run.number("report.json", "cell_updates")
}

fn varied(scenario: &Scenario, least: f64, most: f64) -> Field {
    Field::Raster(Raster::from_fn(*scenario.terrain.grid(), move |cell| least + (most - least) * noise(cell)))
}

/// Rain on a clipped valley whose size is no multiple of a patch's.
fn shower() -> Scenario {
    let mut scenario = scenario(Grid::new(41, 58, 10.0), 700.0, valley);
    (scenario.edges, scenario.solver.block, scenario.output_every_s) = (Edges::Free, Some(28), 7.0);
    scenario.rain = vec![rain(20.0, 150.0), rain(400.0, 0.0)];
    scenario.gauges = [(33, 40), (32, 28), (8, 31)].map(|(row, col)| gauge(Cell { row, col })).to_vec();
    scenario
}

#[test]
fn rain_with_every_map_and_a_kept_state() {
    let mut scenario = shower();
    scenario.maps.extend([MapKind::TimeOfPeak, MapKind::Duration]);
    (scenario.snapshots_s, scenario.keep_state, scenario.maxima_from_s) = (vec![100.5, 333.0], true, Some(250.0));
    scenario.boundaries = along(&scenario, &[Edge::East], Beyond::Slope(0.004));
    let run = same_on_a_gpu(&scenario);
    assert_eq!(share_on_gpu(&run), 1.0);
    assert!(run.m3("outflow") > 0.0 && !run.notes().contains("CPU"));
    (scenario.continue_from, scenario.duration_s) = (Some(KeptState::open(run.0.path()).unwrap()), 800.0);
    same_on_a_gpu(&scenario);
}

#[test]
fn rasters_and_every_law_of_soil() {
    let laws = [
        (SoilLaw::Rate, [4e-5, 0.0, 0.0]),
        (SoilLaw::Horton, [6e-5, 3e-6, 1e-2]),
        (SoilLaw::GreenAmpt, [5e-6, 0.1, 0.3]),
        (SoilLaw::InitialContinuing, [0.004, 1e-5, 0.0]),
        (SoilLaw::CurveNumber, [99.0, 0.0, 0.0]),
    ];
    for (at, law) in laws.map(Some).into_iter().chain([None]).enumerate() {
        let mut scenario = shower();
        let storm =
            Raster::from_fn(*scenario.terrain.grid(), |cell| if cell.col > 20 { 1e-4 * noise(cell) } else { 0.0 });
        scenario.rain = vec![Rain { from_s: 10.0, m_s: Field::Raster(storm) }, rain(150.0, 20.0), rain(200.0, 0.0)];
        (scenario.manning, scenario.duration_s) = (varied(&scenario, 0.012, 0.08), 330.0);
        scenario.infiltration_m_s = if law.is_none() { 1e-5 } else { 0.0 };
        scenario.soil = law.map(|(law, [first, second, third])| {
            let first = if at % 2 == 0 { varied(&scenario, 0.85 * first, first) } else { Field::Uniform(first) };
            Soil { recovery_s: None, law, parameters: [first, Field::Uniform(second), Field::Uniform(third)] }
        });
        let run = same_on_a_gpu(&scenario);
        assert!(share_on_gpu(&run) == 1.0 && run.m3("infiltration") > 0.0);
    }
}

/// Deep water that sloshes between slanting walls and banks takes light steps.
#[test]
fn deep_water_between_walls_and_banks() {
    let across = |cell: Cell| cell.row as f64 - 0.37 * cell.col as f64 - 14.0;
    let bed = move |cell: Cell| {
        if across(cell) < -9.0 { 12.0 } else { (0.9 * (across(cell) - 2.0)).clamp(0.0, 9.0) + 0.01 * noise(cell) }
    };
    let mut scenario = scenario(Grid::new(48, 60, 2.0), 30.0, bed);
    let depth = move |cell: Cell| (4.0 + 0.0008 * cell.col as f64 - bed(cell)).max(0.0);
    scenario.initial = Initial::Depth(Raster::from_fn(*scenario.terrain.grid(), depth));
    (scenario.manning, scenario.solver.block) = (Field::Uniform(0.012), Some(32));
    scenario.rain = vec![rain(20.0, 100.0)];
    assert_eq!(share_on_gpu(&same_on_a_gpu(&scenario)), 1.0);
}

#[test]
fn a_quarry_has_slowed_waves_until_it_is_stirred() {
    let mut scenario = deep_water::quarry(70.0);
    (scenario.sections, scenario.inflows) = (Vec::new(), vec![inflow(25, 14, &[(45.0, 0.0), (70.0, 2.0)])]);
    assert_eq!(share_on_gpu(&same_on_a_gpu(&scenario)), 1.0);
}

#[test]
fn lakes_and_flat_outlets() {
    let mut lake = shower();
    (lake.initial, lake.duration_s) = (Initial::Level(1997.5), 200.0);
    open_all(&mut lake);
    let mut flat = scenario(Grid::new(30, 33, 10.0), 500.0, |cell| 0.01 * noise(cell));
    (flat.edges, flat.rain) = (Edges::Free, vec![rain(0.0, 200.0)]);
    for scenario in [lake, flat] {
        assert!(same_on_a_gpu(&scenario).m3("outflow") > 0.0);
    }
}

#[test]
fn a_river_wakes_blocks_as_it_goes() {
    let bed = |cell: Cell| 0.3 * (cell.row as f64 - 11.0).abs() - 0.2 * cell.col as f64 + noise(cell);
    let mut scenario = scenario(Grid::new(24, 200, 10.0), 450.0, bed);
    (scenario.inflows, scenario.solver.block) = (vec![inflow(11, 3, &[(0.0, 200.0)])], Some(24));
    scenario.inflows.extend([inflow(12, 4, &[(0.0, 0.0), (300.0, 30.0)]), inflow(12, 24, &[(0.0, 5.0)])]);
    scenario.gauges = [3, 60].map(|col| gauge(Cell { row: 11, col })).to_vec();
    assert_eq!(share_on_gpu(&same_on_a_gpu(&scenario)), 1.0);
}

#[test]
fn a_tide_comes_and_goes() {
    let bed =
        |cell: Cell| 0.08 * cell.col as f64 + 0.3 * noise(cell) + if cell.row > cell.col + 20 { 9.0 } else { 0.0 };
    let mut scenario = scenario(Grid::new(30, 50, 10.0), 300.0, bed);
    let stretch = Stretch::of_cells(Edge::West, Window::new(2, 0, 26, 1));
    let tide = |high_m| Series::new(vec![(0.0, 0.0), (120.0, high_m), (280.0, 0.0)]);
    let points = [(0.0, 2.0), (30.0, 1.9)].map(|(row, high_m)| LevelPoint { place: [0.0, row], level_m: tide(high_m) });
    scenario.levels = vec![LevelBoundary { points: points.to_vec(), stretch, level_m: tide(2.0) }];
    (scenario.inflows, scenario.rain) = (vec![inflow(8, 0, &[(0.0, 3.0)])], vec![rain(50.0, 90.0), rain(99.0, 0.0)]);
    (scenario.solver.block, scenario.infiltration_m_s) = (Some(24), 1e-5);
    scenario.maps.extend([MapKind::TimeOfPeak, MapKind::Duration]);
    let run = same_on_a_gpu(&scenario);
    assert!(share_on_gpu(&run) == 1.0 && run.m3("outflow") > 0.0);
}

#[test]
fn a_chute_that_is_fed_at_a_slant() {
    for (at, turned) in Turned::each(30, 36, 1.0).into_iter().enumerate() {
        let aside = |x: f64, y: f64| 0.9 * (y - 10.0) - 0.436 * x;
        let bed = move |x, y| 9.0 - 0.02 * (0.9 * x + 0.436 * y) + if aside(x, y).abs() > 5.0 { 4.0 } else { 0.0 };
        let mut scenario = turned.scenario(10.0, 0.015, bed);
        open_only(&mut scenario, turned.end);
        if at == 0 {
            scenario.levels = vec![turned.level(turned.start, &[(0.0, 10.0)])];
        } else {
            scenario.inflows = vec![turned.across(0.0, &[(0.0, 50.0)])];
        }
        assert_eq!(share_on_gpu(&same_on_a_gpu(&scenario)), 1.0);
    }
}

/// A long valley with structures at both ends.
fn with_structures() -> Scenario {
    let bed = |cell: Cell| 0.15 * (cell.row as f64 - 12.0).abs() - 0.03 * cell.col as f64 + 0.2 * noise(cell);
    let mut scenario = scenario(Grid::new(24, 216, 10.0), 250.0, bed);
    let (grid, cell) = (*scenario.terrain.grid(), |col| Cell { row: 12, col });
    let across = |x: f64| grid.faces_along(&[[x, 0.0], [x + 30.0, 240.0]]);
    (scenario.solver.block, scenario.rain, scenario.output_every_s) = (Some(24), vec![rain(0.0, 300.0)], 20.0);
    scenario.inflows = vec![inflow(12, 2, &[(0.0, 60.0)])];
    let breach = Some(weirs::breach(0, 100.0..130.0, 100.0..150.0));
    scenario.weirs = vec![Weir { faces: across(100.0), crest_m: 0.8, steps: Vec::new(), breach }];
    scenario.culverts = vec![culverts::culvert([cell(8), cell(16)], None)];
    scenario.pumps = vec![pumps::pump("far", cell(5), Some(cell(205)), &[(0.0, 1.0)])];
    scenario.bridges = vec![bridges::bridge(across(180.0), [-0.2, 0.3], 0.5)];
    scenario.sections = vec![section(&grid, &[[2000.0, 0.0], [2020.0, 240.0]])];
    let rating = vec![[-6.0, 0.0], [-5.0, 80.0]];
    scenario.boundaries = along(&scenario, &[Edge::East], Beyond::Rating(rating));
    let (stretch, level_m) =
        (Stretch::of_cells(Edge::North, Window::new(0, 205, 1, 4)), Series::new(vec![(0.0, -4.0)]));
    scenario.levels = vec![LevelBoundary { points: Vec::new(), stretch, level_m }];
    scenario.gauges = [14, 120].map(cell).map(gauge).to_vec();
    scenario
}

#[test]
fn structures_stay_on_the_cpu() {
    let run = same_on_a_gpu(&with_structures());
    assert!((0.1..0.9).contains(&share_on_gpu(&run)) && run.notes().contains("the CPU made"), "{}", run.notes());
}

/// A pool that is let go falls over a cliff, and outruns the planned step.
fn fall() -> Scenario {
    let bed = |cell: Cell| {
        0.05 * cell.row.abs_diff(10) as f64 - 0.1 * cell.col as f64 - if cell.col > 45 { 200.0 } else { 0.0 }
    };
    let mut scenario = scenario(Grid::new(21, 70, 10.0), 110.0, bed);
    scenario.initial = Initial::Depth(Raster::from_fn(*scenario.terrain.grid(), |cell| f64::from(cell.col < 12)));
    (scenario.manning, scenario.solver.block) = (Field::Uniform(0.01), Some(24));
    scenario
}

#[test]
fn broken_batches_are_taken_back() {
    let mut scenario = fall();
    scenario.duration_s = 200.0;
    assert!(same_on_a_gpu(&scenario).number("report.json", "steps_redone") > 0.0);
}

#[test]
fn each_task_can_begin_from_its_tiles_as_after_a_loss() {
    for mut scenario in [with_structures(), fall()] {
        scenario.duration_s = scenario.duration_s.min(140.0);
        let run = |with: &dyn Fn(Model) -> Model| Run::try_model(with(Model::new(scenario.clone()).unwrap())).unwrap();
        let forgetful = run(&|model| model.with_forgetful_gpu(Some(device())));
        assert_same_files(&run(&|model| model), &forgetful, &["report.json", "tiles.jsonl", "reads.bin"]);
    }
}

#[test]
fn a_card_that_computes_wrongly_fails_its_audit() {
    let wrong: Opener = Arc::new(|source| {
        let mut source = source.clone();
        source.text = source.text.replace("sqrt.rn.f32", "abs.f32");
        device()(&source)
    });
    let error = Run::try_model(Model::new(fall()).unwrap().with_gpu(Some(wrong))).unwrap_err();
    assert!(format!("{error:#}").contains("the GPU and the CPU gave different water"), "{error:#}");
}
