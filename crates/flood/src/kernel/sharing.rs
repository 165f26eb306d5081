//! Sharing a task among the workers of its node.
//!
//! Every sweep waits for its slowest task. So one that has more than a worker's share of its node's work is cut into *bands*
//! of rows that cost about the same. They take each step together, and have no halos between them: they pass notes across
//! their [seams](super::seams). The tiles end with the same bytes wherever the cuts were. See journal/flood-lockstep.md.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicUsize};
use std::time::Duration;

use bytemuck::Zeroable;
use fearless_simd::prelude::*;
use ledgerline::grid::Block;
use ledgerline::{Advance, Recurring};

use super::bands::Bands;
use super::cols::Cols;
use super::culverts::Part;
use super::effort::Count;
use super::gauges::Traces;
use super::hooks::Hooks;
use super::pumps::Pumping;
use super::seams::Seam;
use super::vector::apart;
use super::wavefront::{Place, Wavefront};
use super::{CYCLE, Constants, SIDE, Tiles, Work, sheet};
use crate::Model;
use crate::ground::Ground;
use crate::parts::{PartTiles, Parts};
use crate::passed::Depths;
use crate::pumps::End;
use crate::tally::{Moved, Tally};

/// A band's note to the south must not wait for the one from the north, which its first row does.
const FEWEST_ROWS: usize = 2;
/// A task's start and end take about as long as this many steps.
const FIXED_STEPS: u64 = 6;
/// A band that took less time would spend too much of it on its seams and its start.
const LEAST_BAND: Duration = Duration::from_micros(60);

/// What a block's last tasks in this process cost. It changes no result.
pub struct RowCosts {
    rows: Box<[Row]>,
    /// The steps that the updates were counted for.
    steps: AtomicUsize,
    task: Recurring,
}

/// That of a row of patches. The block's first and last count their halos.
#[derive(Default)]
struct Row {
    updates: AtomicU32,
    /// The nanoseconds that 16 updates have lately taken in its band.
    pace: AtomicU32,
    /// The start and the end of the columns that were awake.
    awake: [AtomicU8; 2],
}

impl RowCosts {
    /// For a block that has had no task.
    pub fn new(block: &Block) -> Self {
        let rows = (0..sheet::patches(block).0).map(|_| Row::default()).collect();
        Self { rows, steps: AtomicUsize::new(0), task: Recurring::default() }
    }

    /// Notes the updates and the patches awake in some rows, in a task of so many steps, and the time that `each` update took.
    pub(super) fn note(&self, steps: usize, rows: impl Iterator<Item = (usize, u32, Cols)>, each: Duration) {
        // A short task says little of the next.
        if steps.min(CYCLE / 2) < self.steps.load(Relaxed).min(CYCLE / 2) {
            return;
        }
        let nanos = each.as_nanos().min(1 << 20) as u32;
        for (row, updates, awake) in rows {
            let (row, Range { start, end }) = (&self.rows[row], awake.span());
            let old = row.pace.load(Relaxed);
            // A worker that has lost its core for a while says little of the rows.
            row.pace.store(if old == 0 { 16 * nanos } else { old - old / 8 + (2 * nanos).min(old / 6 + 1) }, Relaxed);
            row.updates.store(updates, Relaxed);
            row.awake.iter().zip([start, end]).for_each(|(kept, col)| kept.store(col as u8, Relaxed));
        }
        if self.steps.load(Relaxed) != steps {
            self.steps.store(steps, Relaxed);
        }
    }

    /// The patches of a row that the next task is likely to load.
    pub(super) fn likely(&self, row: usize) -> Cols {
        let ends = self.rows.get(row).map(|row| row.awake.each_ref().map(|col| usize::from(col.load(Relaxed))));
        ends.map_or(Cols::default(), |[start, end]| Cols::within(start..end))
    }

    /// The rows at which to cut a task of some steps, given the block's own.
    fn cuts(&self, own: Range<usize>, steps: usize) -> Vec<usize> {
        let nanos = |row: &Row| u64::from(row.updates.load(Relaxed)) * u64::from(row.pace.load(Relaxed)) / 16;
        let costs = Vec::from_iter(self.rows[own.clone()].iter().map(nanos));
        let [now, then] = [steps, self.steps.load(Relaxed)].map(|steps| steps as u64 + FIXED_STEPS);
        let work = Duration::from_nanos(costs.iter().sum::<u64>() * now / then);
        let bands = self.task.parts(work).min(work.div_duration_f32(LEAST_BAND) as usize);
        if bands < 2 { Vec::new() } else { even_cuts(&costs, bands, own.start) }
    }
}

/// Cuts rows of some `costs` into at most so many bands, of which the dearest costs about as little as it can. The rows count from `first`.
fn even_cuts(costs: &[u64], bands: usize, first: usize) -> Vec<usize> {
    let fill = |most: u64| {
        let (mut cuts, mut start, mut sum) = (Vec::with_capacity(2 * bands), 0, 0);
        for (row, cost) in costs.iter().enumerate() {
            if sum + cost > most && row - start >= FEWEST_ROWS && costs.len() - row >= FEWEST_ROWS {
                cuts.push(first + row);
                (start, sum) = (row, 0);
            }
            sum += cost;
        }
        cuts
    };
    let dearest = costs.windows(FEWEST_ROWS).map(|rows| rows.iter().sum()).max().unwrap_or(0);
    let mut low = costs.iter().sum::<u64>().div_ceil(bands as u64);
    let mut high = low + dearest;
    while high - low > low / 64 {
        let middle = low.midpoint(high);
        (low, high) = if fill(middle).len() < bands { (low, middle) } else { (middle + 1, high) };
    }
    fill(high)
}

/// Cuts for tests, which differ from task to task.
fn arbitrary_cuts(own: Range<usize>, work: &Work<'_>) -> Vec<usize> {
    let mut seed = work.batch.time_s(work.steps.start).to_bits() ^ work.block.index as u64;
    let next = |row: &usize| {
        seed = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(1);
        Some(row + FEWEST_ROWS + (seed >> 61) as usize)
    };
    std::iter::successors(Some(own.start), next).skip(1).take_while(|row| row + FEWEST_ROWS <= own.end).collect()
}

/// Takes a task's steps. The `tiles` have given their water and records to the `bands`.
pub(super) fn run<'a, 'w, S: Simd>(
    simd: S,
    task: (&'a Model, &'a Work<'a>, &'a Constants),
    (bands, tiles): (Bands<'a>, &mut Tiles<'_>),
    (traces, pumps): (&mut Traces<'w>, &Pumping<'_>),
) -> Count {
    let ((model, work, constants), own) = (task, bands.own.clone());
    let cuts = if model.cuts_every_task {
        arbitrary_cuts(own.clone(), work)
    } else {
        work.boundary.row_costs.cuts(own, work.steps.len())
    };
    if cuts.is_empty() {
        let hooks = Hooks::new(model, work, constants, (tiles, traces), pumps, bands.all.clone());
        return apart!(simd, Wavefront::new(simd, task, (bands, tiles), hooks, Place::default()).run());
    }
    let seams = Vec::from_iter(cuts.iter().map(|_| Seam::default()));
    // SAFETY: a band stores no row until it has the last step's note from the north and the first step's from the south. It
    // stores its last row once it has the last note from the south. By then the others have read them. See `Place`.
    let bands = unsafe { bands.cut(&cuts) };
    let firsts = Vec::from_iter(bands.iter().map(|band| band.own.start));
    let mut sums = Vec::from_iter(bands.iter().map(|_| (Sums::new(tiles), traces.clone())));
    let mut views = Vec::from_iter(sums.iter_mut().map(|(sums, traces)| (sums.tiles(), traces)));
    let mut all = Vec::from_iter(bands.into_iter().zip(&mut views).enumerate().map(|(place, (bands, view))| {
        let place = Place::between(place.checked_sub(1).map(|above| &seams[above]), seams.get(place));
        Band { parts: Some((bands, view, place)), front: None, count: Count::default() }
    }));
    ledgerline::in_lockstep(&mut all, |Band { parts, front, count }| {
        // Its memory is then that of the worker which computes it.
        if let Some((bands, (tiles, traces), place)) = parts.take() {
            let hooks = Hooks::new(model, work, constants, (tiles, traces), pumps, bands.all.clone());
            *front = Some(apart!(simd, Box::new(Wavefront::new(simd, task, (bands, tiles), hooks, place))));
        }
        let advance = front.as_mut().expect("it is not done").go_on();
        if let Some(front) = front.take_if(|_| advance == Advance::Done) {
            *count = apart!(simd, front.finish());
        }
        advance
    });
    let mut count = Count::default();
    all.into_iter().for_each(|band| count.merge(&band.count));
    drop(views);
    for ((sums, own), first) in sums.into_iter().zip(firsts) {
        traces.take_from(first * SIDE, own);
        sums.hand_in(model, (&work.block, first), tiles);
    }
    count
}

/// One band: first its parts, then the wavefront that they make, and at last what that has counted.
#[repr(align(128))]
struct Band<P, W> {
    parts: Option<P>,
    front: Option<Box<W>>,
    count: Count,
}

/// The [`Tiles`] of one band. Its sums start from zero.
#[repr(align(128))]
struct Sums<'a> {
    inputs: (Ground<'a>, Option<&'a [f32]>, &'a [f64], &'a [super::Drift]),
    discharges: Option<Vec<i64>>,
    culverts: (PartTiles<'a, Part>, Vec<Part>),
    pumps: (PartTiles<'a, End>, Vec<End>),
    passed: Vec<Depths>,
    tally: Tally,
    moved: Moved,
}

impl<'a> Sums<'a> {
    /// From those of the task.
    fn new(tiles: &Tiles<'a>) -> Self {
        Self {
            inputs: (tiles.ground, tiles.rain, tiles.gains, tiles.drifts),
            discharges: tiles.discharges.as_ref().map(|all| vec![0; all.len()]),
            culverts: (PartTiles { own: &mut [], ..tiles.culverts }, tiles.culverts.own.to_vec()),
            pumps: (PartTiles { own: &mut [], ..tiles.pumps }, tiles.pumps.own.to_vec()),
            passed: vec![Depths::default(); tiles.passed.len()],
            tally: Tally::zeroed(),
            moved: Moved::default(),
        }
    }

    /// Views them. The water and the records are in its [bands](super::bands).
    fn tiles(&mut self) -> Tiles<'_> {
        let (ground, rain, gains, drifts) = self.inputs;
        Tiles {
            ground,
            rain,
            gains,
            drifts,
            water: &mut [],
            records: &mut [],
            readings: None,
            discharges: self.discharges.as_deref_mut(),
            culverts: PartTiles { own: &mut self.culverts.1, ..self.culverts.0 },
            pumps: PartTiles { own: &mut self.pumps.1, ..self.pumps.0 },
            sewer: Default::default(),
            passed: &mut self.passed,
            tally: &mut self.tally,
            moved: &mut self.moved,
        }
    }

    /// Adds its sums to the task's tiles, and gives them its parts of culverts and pumps from the row of the `cut` on.
    fn hand_in(self, model: &Model, (block, cut): (&Block, usize), tiles: &mut Tiles<'_>) {
        tiles.moved.merge(&self.moved);
        tiles.passed.as_flattened_mut().iter_mut().zip(self.passed.as_flattened()).for_each(|(sum, more)| *sum += more);
        if let Some((sums, more)) = tiles.discharges.as_deref_mut().zip(self.discharges) {
            sums.iter_mut().zip(more).for_each(|(sum, more)| *sum = sum.wrapping_add(more));
        }
        let first_row = block.row + cut * SIDE - block.halo;
        copy_parts(&model.chains.parts, (block, first_row), &self.culverts.1, tiles.culverts.own);
        copy_parts(&model.pumps.parts, (block, first_row), &self.pumps.1, tiles.pumps.own);
    }
}

/// Copies those of a block's parts that are in a row of the grid, or below it.
fn copy_parts<T: Copy>(parts: &Parts<T>, (block, first_row): (&Block, usize), from: &[T], to: &mut [T]) {
    for (place, _) in parts.own(block).enumerate().filter(|&(_, number)| parts.cells[number].row >= first_row) {
        to[place] = from[place];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bands_cost_about_the_same_and_have_two_rows_or_more() {
        assert_eq!(even_cuts(&[500; 40], 4, 6), [16, 26, 36]);
        assert_eq!(even_cuts(&[[0; 20], [500; 20], [0; 20]].concat(), 2, 0), [30]);
        assert_eq!(even_cuts(&[1, 1, 1, 900, 900, 900, 900, 1, 1], 8, 0), [3, 5, 7]);
        assert_eq!(even_cuts(&[500; 3], 4, 0), [0; 0]);
    }
}
