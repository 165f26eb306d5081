//! The kernel that takes one block through several steps.
//!
//! A step reaches one cell, and a cell's east and south faces need the depth beyond them. So with a halo of k + 1 a
//! block can take k steps alone, computing its neighbours' outer cells just as they do, in a region that shrinks to its
//! own by the last step. Slow cells take several steps at once: see `schedule`.

pub mod culverts;
mod effort;
mod faces;
mod gauges;
mod mass;
mod momentum;
mod openings;
mod pace;
mod prefetch;
pub mod records;
mod schedule;
pub mod sections;
mod sheet;
pub mod soil;
mod sources;
mod vector;
mod wavefront;
pub mod weirs;

use std::borrow::Cow;
use std::ops::Range;

use fearless_simd::{Simd, dispatch};
use ledgerline::Result;
use ledgerline::grid::Block;
use ledgerline_flood_io::Field;

pub(crate) use crate::FILM_M;
use crate::boundary::Boundary;
use crate::clock::Batch;
use crate::ground::{self, Ground};
use crate::passed::Depths;
use crate::tally::{Fault, Tally};
use crate::{GRAVITY, MOST_SPEED_M_S, Model};
pub use effort::locate;
use gauges::Traces;
use pace::Pace;
pub use schedule::CYCLE;
use sheet::{Room, Sheet};
pub use vector::CHUNK;
use wavefront::Wavefront;

/// The water tile's layer of velocities through east faces, positive eastward.
pub const U: usize = 0;
/// The layer of velocities through south faces, positive southward.
pub const V: usize = 1;
/// The layer of depths.
pub const DEPTH: usize = 2;
/// How many layers a water tile has.
pub const LAYERS: usize = 3;
/// A step drains a cell no lower than this by any face. It is just under the film, so that the face does shut.
const DRAINED_M: f32 = 0.999 * FILM_M;

/// How far into each layer's halo a task of this many steps depends on.
pub fn reach(steps: usize) -> [usize; LAYERS] {
    let mut reach = [steps; LAYERS];
    reach[DEPTH] += 1;
    reach
}

/// What is the same for every cell during one step.
#[derive(Clone, Copy)]
struct Constants {
    /// g·Δt / Δx.
    gravity: f32,
    /// g·Δt.
    friction: f32,
    /// Δt / Δx, which turns a discharge per unit width into a change of depth.
    spread: f32,
    /// The square of the critical flux is this times the cube of the energy head.
    weir: f32,
    dt: f32,
    /// The depth that can soak away in one step.
    soak: f32,
    /// The depth at which the flood counts as having arrived.
    arrival_depth: f32,
    /// The depth of a step's rain, if it is uniform.
    rain: f32,
    /// Manning's n squared, if it is uniform.
    n2: f32,
    pace: Pace,
    /// The speed that would drain a metre of level through a film in a step.
    film: f32,
}

impl Constants {
    fn new(model: &Model, work: &Work<'_>) -> Self {
        let dt_s = work.batch.dt_s();
        Self {
            gravity: (GRAVITY * dt_s / model.cell_m()) as f32,
            friction: (GRAVITY * dt_s) as f32,
            spread: (dt_s / model.cell_m()) as f32,
            weir: (8.0 / 27.0 * GRAVITY * dt_s * dt_s / model.cell_m2()) as f32,
            dt: dt_s as f32,
            soak: if model.scenario.soil.is_some() { 0.0 } else { (model.scenario.infiltration_m_s * dt_s) as f32 },
            arrival_depth: model.scenario.arrival_depth_m as f32,
            rain: (work.uniform_rain_m_s * dt_s) as f32,
            film: (model.cell_m() / dt_s) as f32 / FILM_M,
            n2: model.uniform_n2(),
            pace: Pace::new(model, &work.batch, work.rains),
        }
    }

    /// The depth of a step's rain on the vector from a cell on, given its rates if they come from a raster.
    #[inline(always)]
    fn rain_on<S: Simd>(&self, simd: S, rates: Option<&[f32]>, cell: usize) -> S::f32s {
        match rates {
            Some(rates) => vector::load(simd, rates, cell) * self.dt,
            None => vector::all(simd, self.rain),
        }
    }
}

/// What a task is to do.
pub struct Work<'a> {
    block: Block,
    boundary: &'a Boundary,
    batch: Batch,
    /// Which of its steps.
    steps: Range<usize>,
    /// The rate of rain, unless it comes from rasters.
    uniform_rain_m_s: f64,
    /// Whether any rain falls on the tile.
    rains: bool,
}

/// One block's tiles.
pub struct Tiles<'a> {
    /// The ground.
    pub ground: Ground<'a>,
    /// Rain in metres a second, in the shape of the bed, where it comes from rasters.
    pub rain: Option<&'a [f32]>,
    /// The water, with a fresh halo.
    pub water: &'a mut [f32],
    /// See [`records`].
    pub records: &'a mut [f32],
    /// The readings of its gauges, if it has any.
    pub readings: Option<&'a mut [f32]>,
    /// Its parts of the sections' readings, if any crosses it.
    pub discharges: Option<&'a mut [i64]>,
    /// The parts of the culverts that are near it.
    pub culverts: culverts::PartTiles<'a>,
    /// What has passed its stretches of the outline. See [`crate::passed`].
    pub passed: &'a mut [Depths],
    /// Its figures.
    pub tally: &'a mut Tally,
}

/// Takes a block through some of a batch's steps. They start with a cycle, and end with one or with the batch.
pub fn advance(model: &Model, block: &Block, tiles: Tiles<'_>, batch: Batch, steps: Range<usize>) -> Result<()> {
    assert!(steps.start.is_multiple_of(CYCLE), "a task starts with a cycle of steps");
    let boundary = model.boundary(block, tiles.ground);
    let bed = tiles.ground.bed_at(&model.scenario, block, batch.end_s);
    if steps.start == 0 && matches!(bed, Cow::Owned(_)) {
        let before = tiles.ground.bed_at(&model.scenario, block, batch.start_s);
        records::keep_marks(block, tiles.records, [&before, &bed], model.scenario.arrival_depth_m as f32);
    }
    let mut tiles = Tiles { ground: tiles.ground.with_bed(&bed), ..tiles };
    let (uniform_rain_m_s, rain_m3_s) = match batch.spell(&model.scenario).map(|spell| &model.scenario.rain[spell].m_s)
    {
        Some(Field::Uniform(m_s)) => (*m_s, m_s * tiles.tally.area_m2),
        _ => (0.0, tiles.tally.rain_m3_s),
    };
    // After a step back to before the first spell, the tile still has a later one's rates.
    tiles.rain = tiles.rain.filter(|_| batch.spell(&model.scenario).is_some());
    tiles.tally.rain_m3 += rain_m3_s * (batch.time_s(steps.end) - batch.time_s(steps.start));
    if steps.start == 0 {
        tiles.tally.signal_m_s = 0.0;
    }
    let rains = uniform_rain_m_s > 0.0 || tiles.rain.is_some_and(|rain| !is_dry(rain));
    let work = Work { block: *block, boundary, batch, steps, uniform_rain_m_s, rains };
    let water = std::mem::take(&mut tiles.water);
    let mut traces = Traces::new(&work, water);
    if let Some(discharges) = &mut tiles.discharges {
        sections::clear(model, &work, discharges);
    }
    if rains || !boundary.fed.is_empty() || !boundary.culverts.is_empty() || !is_dry(water) {
        let mut room = Room::new(block);
        let sheet = Sheet::new(block, water, &mut room);
        dispatch!(model.level, simd => Wavefront::new(simd, model, &work, sheet, (&mut tiles, &mut traces)).run());
    } else {
        tiles.tally.deepest_m = 0.0;
        effort::Count::default().report(block, work.steps.len(), tiles.tally);
    }
    if let Some(readings) = &mut tiles.readings {
        traces.finish(model, water, readings);
    }
    // Water past either limit has a signal past this one.
    if work.steps.end == batch.steps && tiles.tally.signal_m_s > MOST_SPEED_M_S {
        tiles.tally.fault =
            Some(worst_cell(block, tiles.records, batch.end_s)).filter(|cell| cell.excess() > 1.0).unwrap_or_default();
    }
    Ok(())
}

fn is_dry(values: &[f32]) -> bool {
    values.chunks(256).all(|values| values.iter().fold(0, |bits, value| bits | value.to_bits()) == 0)
}

/// The cell whose records are furthest past the limits.
fn worst_cell(block: &Block, tile: &mut [f32], time_s: f64) -> Fault {
    let mut worst = Fault { time_s, row: block.row as u64, col: block.col as u64, depth_m: 0.0, speed_m_s: 0.0 };
    for row in 0..block.rows {
        let peaks = records::row(block, tile, block.halo + row, &ground::own_cols(block));
        for (col, (&depth, &speed2)) in peaks.depth.iter().zip(peaks.speed2.iter()).enumerate() {
            let (row, col) = ((block.row + row) as u64, (block.col + col) as u64);
            let cell = Fault { time_s, row, col, depth_m: depth.into(), speed_m_s: f64::from(speed2).sqrt() };
            worst = if cell.excess() > worst.excess() { cell } else { worst };
        }
    }
    worst
}
