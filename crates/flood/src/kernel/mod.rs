//! The kernel that takes one block through several steps.
//!
//! A step reaches two cells, and one face more to the west and north. So with a halo of 2k + 1 a block can take k steps
//! alone, computing its neighbours' outer cells just as they do, in a region that shrinks to its own by the last step.

mod boundary;
mod limiter;
mod momentum;
pub mod records;
mod rows;
mod spans;
mod wavefront;

use std::ops::Range;

use fearless_simd::{Simd, dispatch};
use ledgerline::grid::Block;
use ledgerline_flood_io::Field;

use crate::clock::Batch;
use crate::ground::{self, Ground};
use crate::tally::{Fault, Tally};
use crate::{MOST_DEPTH_M, MOST_SPEED_M_S, Model};
use boundary::Boundary;
pub use boundary::cells;
use wavefront::Wavefront;

/// Rows are computed in whole chunks of this many cells, at every vector width.
pub const CHUNK: usize = 16;

/// The water tile's layer of discharges per unit width through east faces, positive eastward.
const QX: usize = 0;
/// The layer of discharges through south faces, positive southward.
const QY: usize = 1;
/// The layer of depths.
pub const DEPTH: usize = 2;
/// The layer of water that the depths have no bits for yet.
pub const CARRY: usize = 3;
/// How many layers a water tile has.
pub const LAYERS: usize = 4;

/// How far into each layer's halo a task of this many steps depends on.
pub fn reach(steps: usize) -> [usize; LAYERS] {
    let mut reach = [2 * steps + 1; LAYERS];
    // A carry counts only in the cells that the first step brings up to date.
    (reach[DEPTH], reach[CARRY]) = (2 * steps, 2 * steps - 2);
    reach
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
    /// Its figures.
    pub tally: &'a mut Tally,
}

/// Takes a block through some of a batch's steps.
pub fn advance(model: &Model, block: &Block, tiles: Tiles<'_>, batch: Batch, steps: Range<usize>) {
    dispatch!(model.level, simd => advance_with(simd, model, block, tiles, batch, steps));
}

#[inline(always)]
fn advance_with<S: Simd>(
    simd: S,
    model: &Model,
    block: &Block,
    mut tiles: Tiles<'_>,
    batch: Batch,
    steps: Range<usize>,
) {
    let (uniform_rain, rain_m3_s) = match batch.spell(&model.scenario).map(|spell| &model.scenario.rain[spell].m_s) {
        Some(Field::Uniform(m_s)) => (*m_s, m_s * tiles.tally.area_m2),
        _ => (0.0, tiles.tally.rain_m3_s),
    };
    let mut boundary = Boundary::sources(model, block, tiles.ground);
    let mut wet = Vec::with_capacity(ground::window(block).rows);
    for (row, water) in tiles.water.chunks(block.pitch()).enumerate() {
        let rained_on = |rain: &[f32]| rain[row * block.stride..][..block.stride].iter().any(|&rate| rate > 0.0);
        let rains = uniform_rain > 0.0 || tiles.rain.is_some_and(rained_on);
        wet.push(if rains { tiles.ground.terrain(row) } else { spans::wet(simd, block, water) });
    }
    boundary.source_cells().for_each(|(row, col)| wet[row] = spans::hull(wet[row].clone(), col..col + 1));
    let spans = spans::spread(block, &wet, steps.len() + 1);
    boundary.find_openings(model, block, tiles.ground, &spans);

    let (start_s, end_s) = (batch.time_s(steps.start), batch.time_s(steps.end));
    tiles.tally.rain_m3 += rain_m3_s * (end_s - start_s);
    if steps.start == 0 {
        (tiles.tally.deepest_m, tiles.tally.fastest_m_s) = (0.0, 0.0);
    }
    count_work(block, &spans, steps.len(), tiles.tally);
    if spans.iter().any(|span| !span.is_empty()) {
        Wavefront::new(simd, model, block, &mut tiles, &boundary, &spans, batch, uniform_rain as f32).run(steps);
    }
    let Tally { deepest_m, fastest_m_s, .. } = *tiles.tally;
    if (deepest_m > MOST_DEPTH_M || fastest_m_s > MOST_SPEED_M_S) && tiles.tally.fault().is_none() {
        tiles.tally.fault = worst_cell(block, tiles.records, end_s);
    }
}

/// Notes how many cells some steps compute, and the rectangle that the block's own among them lie in.
fn count_work(block: &Block, spans: &[Range<usize>], steps: usize, tally: &mut Tally) {
    tally.load = spans.iter().map(Range::len).sum::<usize>() as f64 / (spans.len() * block.stride) as f64;
    let (mut rows, mut cols) = (0..0, 0..0);
    for (row, span) in spans[block.halo..][..block.rows].iter().enumerate() {
        let own = spans::overlap(span, &(block.halo..block.halo + block.cols));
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
        let peaks = records::row(block, tile, row, 0..block.cols);
        for (col, (&depth, &speed2)) in peaks.depth.iter().zip(peaks.speed2.iter()).enumerate() {
            let (row, col) = ((block.row + row) as u64, (block.col + col) as u64);
            let cell = Fault { time_s, row, col, depth_m: depth.into(), speed_m_s: f64::from(speed2).sqrt() };
            worst = if cell.excess() > worst.excess() { cell } else { worst };
        }
    }
    worst
}
