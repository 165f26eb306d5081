//! The solver, run sequentially and judged by the files that it leaves.

mod bridges;
mod calibration;
mod clipped;
mod coasts;
mod continuing;
mod culverts;
mod dead_ends;
mod deep_water;
mod design_storms;
mod dry_structures;
mod edges;
mod ensembles;
mod gates;
mod gpu;
mod held_sections;
mod known_answers;
mod ledger;
mod levees;
mod levels;
mod long_reaches;
mod outlets;
mod ponds;
mod pumps;
mod recovery;
mod releases;
mod results;
mod rounding;
mod same_bits;
mod sewer_changes;
mod sewer_inputs;
mod sewers;
mod shipped_faults;
mod showers;
mod site;
mod slants;
mod soil;
mod structures;
mod studies;
mod subgrid;
mod time_steps;
mod triggers;
mod turned;
mod walls;
mod weirs;

use std::path::PathBuf;

use ledgerline::{Flow, Result};
use ledgerline_flood::io::{
    Beyond, Boundary, Cell, Edge, Edges, Field, Gauge, Grid, Inflow, Rain, Raster, Scenario, Section, Series, Stretch,
    Window,
};
use ledgerline_flood::{Model, solve};
use tempfile::TempDir;

const GRAVITY: f64 = 9.81;
const MAPS: [&str; 6] =
    ["max_level.tif", "max_hazard.tif", "depth.tif", "max_depth.tif", "max_speed.tif", "arrival_s.tif"];

/// A finished run's folder.
#[derive(Debug)]
struct Run(TempDir);

impl Run {
    fn of(scenario: &Scenario) -> Run {
        Run::try_model(Model::new(scenario.clone()).unwrap()).unwrap()
    }

    fn try_model(model: Model) -> Result<Run> {
        Run::with_any_maps(model).inspect(|run| assert!(MAPS.iter().all(|map| run.path(map).exists())))
    }

    fn with_any_maps(model: Model) -> Result<Run> {
        let run = Run(tempfile::tempdir()?);
        let mut flow = Flow::sequential(Some(run.0.path()));
        let outcome = solve(&mut flow, model);
        let closed = flow.close(outcome);
        assert!(closed.is_ok() || !MAPS.iter().any(|map| run.path(map).exists()));
        closed.map(|()| run)
    }

    fn path(&self, file: &str) -> PathBuf {
        self.0.path().join(file)
    }

    fn bytes(&self, file: &str) -> Vec<u8> {
        std::fs::read(self.path(file)).unwrap()
    }

    /// A map's cells, row by row, with NaN for nodata.
    fn map(&self, file: &str) -> Vec<f64> {
        let raster = Raster::open(&self.path(file)).unwrap();
        raster.read(raster.grid().window()).unwrap()
    }

    fn json(&self, file: &str) -> serde_json::Value {
        serde_json::from_slice(&self.bytes(file)).unwrap()
    }

    /// The summary's notes.
    fn notes(&self) -> String {
        self.json("report.json")["notes"].to_string()
    }

    fn number(&self, file: &str, key: &str) -> f64 {
        self.json(file)[key].as_f64().unwrap()
    }

    fn m3(&self, term: &str) -> f64 {
        self.number("volume.json", &format!("{term}_m3"))
    }

    /// The rows of `gauges.csv`.
    fn readings(&self) -> Vec<Vec<f64>> {
        self.rows("gauges.csv")
    }

    fn rows(&self, file: &str) -> Vec<Vec<f64>> {
        let text = String::from_utf8(self.bytes(file)).unwrap();
        text.lines().skip(1).map(|line| line.split(',').map(|field| field.parse().unwrap()).collect()).collect()
    }

    /// Checks the ledger to 1e-5 of the water that entered.
    fn assert_balanced(&self) {
        let entered = self.m3("rain") + self.m3("inflow");
        let error = self.m3("stored") + self.m3("outflow") + self.m3("infiltration") - self.m3("initial") - entered;
        assert!(error.abs() <= 1e-5 * entered, "{error} m³ made, of {entered} m³ that entered");
        // Stretches that count from time 0 have all of the outflow but the pumps' and the sewer's, and nothing of a broken batch.
        let stretches = self.json("boundaries.geojson")["features"].take();
        let sum = |key: &str| {
            stretches.as_array().unwrap().iter().map(|it| it["properties"][key].as_f64().unwrap()).sum::<f64>()
        };
        let piped_m3 = self.json("volume.json")["sewer_outflow_m3"].as_f64().unwrap_or_default();
        let (left_m3, all_m3) = (sum("outflow_m3") + self.m3("pumped_out") + piped_m3, self.m3("outflow"));
        assert!(sum("from_s") > 0.0 || (left_m3 - all_m3).abs() <= 1e-6 * all_m3, "{left_m3} of {all_m3} m³");
    }
}

/// A closed scenario in blocks of 16 cells, so that there are seams everywhere.
fn scenario(grid: Grid, duration_s: f64, bed: impl Fn(Cell) -> f64 + Send + Sync + 'static) -> Scenario {
    let mut scenario = Scenario::new(Raster::from_fn(grid, bed), duration_s);
    scenario.edges = Edges::Closed;
    scenario.solver.block = Some(16);
    scenario
}

/// A `[[boundary]]` along the whole of each of some edges.
fn along(scenario: &Scenario, edges: &[Edge], kind: Beyond) -> Vec<Boundary> {
    let boundary = |&edge: &Edge| Boundary { stretch: whole(scenario.terrain.grid(), edge), kind: kind.clone() };
    edges.iter().map(boundary).collect()
}

/// Opens all edges with a table each, so that sources may touch them.
fn open_all(scenario: &mut Scenario) {
    scenario.boundaries = along(scenario, &[Edge::North, Edge::South, Edge::West, Edge::East], Beyond::Free);
}

/// Closes all edges but one.
fn open_only(scenario: &mut Scenario, edge: Edge) {
    (scenario.edges, scenario.boundaries) = (Edges::Closed, along(scenario, &[edge], Beyond::Free));
}

fn whole(&Grid { rows, cols, .. }: &Grid, edge: Edge) -> Stretch {
    let cells = match edge {
        Edge::North => Window::new(0, 0, 1, cols),
        Edge::South => Window::new(rows - 1, 0, 1, cols),
        Edge::West => Window::new(0, 0, rows, 1),
        Edge::East => Window::new(0, cols - 1, rows, 1),
    };
    Stretch::of_cells(edge, cells)
}

/// From 0 to 1, with no pattern.
fn noise(cell: Cell) -> f64 {
    let mixed = ((cell.row * 65_537 + cell.col) as u64 + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    ((mixed ^ mixed >> 29).wrapping_mul(0xBF58_476D_1CE4_E5B9) >> 40) as f64 / (1 << 24) as f64
}

/// A rough valley that falls to the east, with a hole of nodata and a clipped corner.
fn valley(cell: Cell) -> f64 {
    let (row, col) = (cell.row as f64, cell.col as f64);
    let outside = (row - 30.0).hypot(col - 47.0) < 4.5 || row + col < 12.0;
    if outside { f64::NAN } else { 2000.0 + 0.15 * (row - 33.0).abs() - 0.08 * col + 0.6 * noise(cell) }
}

fn rain(from_s: f64, mm_h: f64) -> Rain {
    Rain { from_s, m_s: Field::Uniform(mm_h / 3.6e6) }
}

fn inflow(row: usize, col: usize, points: &[(f64, f64)]) -> Inflow {
    Inflow { cells: vec![(Cell { row, col }, 1.0)], m3_s: Series::new(points.to_vec()) }
}

fn gauge(cell: Cell) -> Gauge {
    Gauge { name: format!("at {} {}", cell.row, cell.col), cell }
}

fn section(grid: &Grid, line: &[[f64; 2]]) -> Section {
    Section { name: format!("{line:?}"), faces: grid.faces_along(line) }
}

fn rmse(errors: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = errors.len() as f64;
    (errors.map(|error| error * error).sum::<f64>() / count).sqrt()
}

#[track_caller]
fn assert_within(got: f64, expected: f64, share: f64) {
    assert!((got / expected - 1.0).abs() <= share, "{got} is not within {share} of {expected}");
}

fn greatest(values: impl IntoIterator<Item = f64>) -> f64 {
    values.into_iter().fold(0.0, f64::max)
}
