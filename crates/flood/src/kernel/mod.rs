//! The kernel that takes one block through several steps.
//!
//! A step reaches one cell, and a cell's east and south faces need the depth beyond them. So with a halo of k + 1 a
//! block can take k steps alone, computing its neighbours' outer cells just as they do, in a region that shrinks to its
//! own by the last step.

pub mod culverts;
mod flows;
mod gauges;
mod mass;
mod momentum;
pub mod records;
pub mod sections;
pub mod soil;
mod sources;
mod spans;
mod vector;
mod wavefront;
pub mod weirs;

use std::ops::Range;

use fearless_simd::{Simd, dispatch};
use ledgerline::Result;
use ledgerline::grid::Block;
use ledgerline_flood_io::Field;

use crate::boundary::Boundary;
use crate::clock::Batch;
use crate::ground::{self, Ground};
use crate::tally::{Fault, Tally};
use crate::{GRAVITY, MOST_SPEED_M_S, Model};
use gauges::Traces;
pub use vector::CHUNK;
use wavefront::{Wavefront, Work};

/// The water tile's layer of velocities through east faces, positive eastward.
pub const U: usize = 0;
/// The layer of velocities through south faces, positive southward.
pub const V: usize = 1;
/// The layer of depths.
pub const DEPTH: usize = 2;
/// How many layers a water tile has.
pub const LAYERS: usize = 3;
/// Water no deeper than this over a face does not flow.
pub const FILM_M: f32 = 1e-3;

/// How far into each layer's halo a task of this many steps depends on.
pub fn reach(steps: usize) -> [usize; LAYERS] {
    let mut reach = [steps; LAYERS];
    reach[DEPTH] += 1;
    reach
}

/// What is the same for every cell during one step.
#[derive(Debug, Clone, Copy)]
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
}

impl Constants {
    fn new(model: &Model, dt_s: f64) -> Self {
        Self {
            gravity: (GRAVITY * dt_s / model.cell_m()) as f32,
            friction: (GRAVITY * dt_s) as f32,
            spread: (dt_s / model.cell_m()) as f32,
            weir: (8.0 / 27.0 * GRAVITY * dt_s * dt_s / model.cell_m2()) as f32,
            dt: dt_s as f32,
            soak: if model.scenario.soil.is_some() { 0.0 } else { (model.scenario.infiltration_m_s * dt_s) as f32 },
            arrival_depth: model.scenario.arrival_depth_m as f32,
        }
    }
}

/// One block's tiles.
pub struct Tiles<'a> {
    /// What never changes.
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
    /// Its figures.
    pub tally: &'a mut Tally,
}

/// Takes a block through some of a batch's steps.
pub fn advance(model: &Model, block: &Block, tiles: Tiles<'_>, batch: Batch, steps: Range<usize>) -> Result<()> {
    let boundary = model.boundary(block, tiles.ground)?;
    dispatch!(model.level, simd => advance_with(simd, model, (block, boundary), tiles, batch, steps));
    Ok(())
}

#[inline(always)]
fn advance_with<S: Simd>(
    simd: S,
    model: &Model,
    (block, boundary): (&Block, &Boundary),
    mut tiles: Tiles<'_>,
    batch: Batch,
    steps: Range<usize>,
) {
    let (uniform_rain_m_s, rain_m3_s) = match batch.spell(&model.scenario).map(|spell| &model.scenario.rain[spell].m_s)
    {
        Some(Field::Uniform(m_s)) => (*m_s, m_s * tiles.tally.area_m2),
        _ => (0.0, tiles.tally.rain_m3_s),
    };
    // After a step back to before the first spell, the tile still has a later one's rates.
    tiles.rain = tiles.rain.filter(|_| batch.spell(&model.scenario).is_some());
    let mut wet = Vec::with_capacity(ground::window(block).rows);
    for (row, water) in tiles.water.chunks(block.pitch()).enumerate() {
        let rained_on = |rain: &[f32]| rain[row * block.stride..][..block.stride].iter().any(|&rate| rate > 0.0);
        let rains = uniform_rain_m_s > 0.0 || tiles.rain.is_some_and(rained_on);
        wet.push(if rains { tiles.ground.terrain(row) } else { spans::wet(simd, block, water) });
    }
    boundary.fed.all().for_each(|(row, &(col, _))| wet[row] = spans::hull(wet[row].clone(), col..col + 1));
    let spans = spans::spread(block, &wet, steps.len() + 1);

    tiles.tally.rain_m3 += rain_m3_s * (batch.time_s(steps.end) - batch.time_s(steps.start));
    if steps.start == 0 {
        tiles.tally.signal_m_s = 0.0;
    }
    count_work(block, &spans, steps.len(), tiles.tally);
    let work = Work { block: *block, boundary, spans: &spans, batch, steps, uniform_rain_m_s };
    let mut traces = Traces::new(&work, tiles.water);
    if let Some(discharges) = &mut tiles.discharges {
        sections::clear(model, &work, discharges);
    }
    if spans.iter().any(|span| !span.is_empty()) || !boundary.culverts.is_empty() {
        Wavefront::new(simd, model, &work, &mut tiles).run(|step, row, depths| traces.note(step, row, depths));
    }
    if let Some(readings) = &mut tiles.readings {
        traces.finish(model, tiles.water, readings);
    }
    // Water past either limit has a signal past this one.
    if work.steps.end == batch.steps && tiles.tally.signal_m_s > MOST_SPEED_M_S {
        tiles.tally.fault =
            Some(worst_cell(block, tiles.records, batch.end_s)).filter(|cell| cell.excess() > 1.0).unwrap_or_default();
    }
}

/// Notes how many cells some steps compute, and the rectangle that the block's own among them lie in.
fn count_work(block: &Block, spans: &[Range<usize>], steps: usize, tally: &mut Tally) {
    tally.load = spans.iter().map(Range::len).sum::<usize>() as f64 / (spans.len() * block.stride) as f64;
    let (mut rows, mut cols) = (0..0, 0..0);
    for (row, span) in spans[block.halo..][..block.rows].iter().enumerate() {
        let own = spans::overlap(span, &ground::own_cols(block));
        if !own.is_empty() {
            tally.cell_updates += (own.len() * steps) as u64;
            (rows, cols) =
                (spans::hull(rows, row..row + 1), spans::hull(cols, own.start - block.halo..own.end - block.halo));
        }
    }
    tally.wet = [block.row + rows.start, block.col + cols.start, rows.len(), cols.len()].map(|cells| cells as i64);
}

/// Notes where the water is in a tile that has taken no step yet.
pub fn locate(model: &Model, block: &Block, water: &[f32], tally: &mut Tally) {
    let wet: Vec<_> =
        water.chunks(block.pitch()).map(|row| dispatch!(model.level, simd => spans::wet(simd, block, row))).collect();
    count_work(block, &wet, 0, tally);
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
