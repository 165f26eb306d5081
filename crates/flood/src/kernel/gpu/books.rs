//! Starting a cycle on the card, and entering what it has found in the blocks' books, as [the CPU's task](crate::kernel::advance) does.

use std::array::from_fn;
use std::ops::Range;

use bytemuck::{bytes_of, cast_slice, from_bytes};
use fearless_simd::Fallback;
use ledgerline::grid::Block;
use ledgerline_flood_io::Field;
use ledgerline_gpu::Result;

use super::card::{Card, Own, patches};
use super::launches::Kernel;
use super::memory::{Counts, Task, Totals, Trace, Unheld};
use crate::Model;
use crate::clock::Batch;
use crate::gpu::each_at_once;
use crate::ground::{self, Ground};
use crate::kernel::cols::Cols;
use crate::kernel::effort::Count;
use crate::kernel::gauges::Traces;
use crate::kernel::lanes::Lanes;
use crate::kernel::pace::{Fastest, Roughness};
use crate::kernel::soil::{self, Soaked};
use crate::kernel::walls::Walls;
use crate::kernel::{CYCLE, Constants, Tiles, Work, sections};
use crate::parts::PartTiles;
use crate::passed::{self, Depths};
use crate::tally::{Moved, Tally};

/// A block with its ground, and the small tiles that each batch changes.
pub struct Books<'a> {
    pub block: Block,
    pub ground: Ground<'a>,
    pub tally: &'a mut Tally,
    pub readings: Option<&'a mut [f32]>,
    pub discharges: Option<&'a mut [i64]>,
    pub passed: &'a mut [Depths],
}

impl Books<'_> {
    /// The tiles of a task that has no rain from rasters, and no structure.
    pub fn tiles<'a>(&'a mut self, [water, records]: [&'a mut [f32]; 2], moved: &'a mut Moved) -> Tiles<'a> {
        Tiles {
            ground: self.ground,
            rain: None,
            gains: &[],
            drifts: &[],
            water,
            records,
            readings: self.readings.as_deref_mut(),
            discharges: self.discharges.as_deref_mut(),
            culverts: PartTiles { near: &[], first: &[], own: &mut [] },
            pumps: PartTiles { near: &[], first: &[], own: &mut [] },
            sewer: Default::default(),
            passed: self.passed,
            tally: self.tally,
            moved,
        }
    }

    /// Does what the CPU does after a batch's last step, given the block's water and records.
    pub fn end_batch(&mut self, model: &Model, cells: [&mut [f32]; 2], batch: Batch) {
        crate::kernel::end_batch(model, &self.block.clone(), self.tiles(cells, &mut Moved::default()), batch);
    }
}

/// Calls `then` with a block's work in a cycle, as far as the host's share of it needs that.
fn with_work<T>(
    model: &Model,
    (block, ground): (Block, Ground<'_>),
    (batch, steps): (Batch, Range<usize>),
    then: impl FnOnce(&Work<'_>) -> T,
) -> T {
    let (due, uniform_rain_m_s) = (sections::Due::of(model, batch, &steps), uniform_m_s(model, batch).unwrap_or(0.0));
    let (boundary, walls, trade) = (model.boundary(&block, ground), &Walls::default(), &Default::default());
    then(&Work { block, boundary, walls, batch, steps, due, uniform_rain_m_s, gains: &[], drifts: &[], trade })
}

/// The rate of a batch's rain, unless it comes from a raster.
fn uniform_m_s(model: &Model, batch: Batch) -> Option<f64> {
    match batch.spell(&model.scenario).map(|spell| &model.scenario.rain[spell].m_s) {
        Some(Field::Raster(_)) => None,
        Some(&Field::Uniform(m_s)) => Some(m_s),
        None => Some(0.0),
    }
}

/// Two cycles' results may be on their way at once.
fn slot(steps: &Range<usize>) -> usize {
    steps.start / CYCLE % 2
}

fn task(model: &Model, any: &mut Books<'_>, batch: Batch, steps: Range<usize>) -> Task {
    let c = with_work(model, (any.block, any.ground), (batch, steps.clone()), |work| {
        Constants::new(model, work, &any.tiles([&mut [], &mut []], &mut Moved::default()))
    });
    let roughness = Roughness::new(&c, Lanes::splat(Fallback::new(), c.n2));
    let moment = |step: usize| batch.time_s(steps.end.min(steps.start + step));
    Task {
        drag: c.drag,
        waits: c.waits,
        kicks: c.kicks,
        fadings: c.fadings,
        moments: from_fn(|step| [moment(step) as f32, soil::dither(moment(step))]),
        calm: c.calm,
        uniform_soil: c.uniform_soil.unwrap_or_default(),
        spread: c.spread,
        least_carrying: c.least_carrying,
        most_drawn: c.most_drawn,
        weir: c.weir,
        n2: c.n2,
        stopping: c.stopping,
        soak: c.soak,
        per_m_s: c.pace.per_m_s,
        clinging: c.pace.clinging,
        current: c.pace.current,
        per_stopped: roughness.per_stopped.lane(0),
        most_change: roughness.most_change.lane(0),
        rain: c.rain,
        dt: c.dt,
        arrival_m: c.arrival_depth,
        still_m: c.still_m,
        per_spread2: c.per_spread2,
        cell_m: model.cell_m() as f32,
        steep_m: ground::walls::steep_m(model.cell_m()),
        slowest: c.pace.slowest.into(),
        ends_batch: c.calm.ends_batch,
        has_turned: c.pace.has_turned.into(),
        is_raining: (c.pace.is_raining || c.rains_everywhere).into(),
        rains_everywhere: c.rains_everywhere.into(),
    }
}

impl Card {
    /// Starts a cycle, and doesn't wait for it. `any` is one of the `blocks` that have been added.
    pub fn start(
        &mut self,
        model: &Model,
        (blocks, any): (&[(Block, Ground<'_>)], &mut Books<'_>),
        batch: Batch,
        steps: Range<usize>,
    ) -> Result<()> {
        let bytes = self.result_bytes();
        let Self { queue, arguments, shape, fed, .. } = self;
        let given = each_at_once(fed.iter().zip(blocks).filter(|(fed, _)| !fed.cells.is_empty()), |(fed, &block)| {
            with_work(model, block, (batch, steps.clone()), |work| fed.given(model, work, &mut Moved::default()))
        });
        if !given.is_empty() {
            queue.upload(arguments.given, cast_slice(&given.concat()))?;
        }
        queue.upload(arguments.task, bytes_of(&task(model, any, batch, steps.clone())))?;
        queue.fill(arguments.totals, bytes / 4, 0)?;
        queue.repeat(steps.len() as u64, &|| shape.cycle(arguments, steps.len() as u32))?;
        queue.fetch(slot(&steps), arguments.totals, bytes)
    }

    /// Waits for one of the last two, and enters it in the `books` of the blocks that the card computes, which are in order.
    /// Each of those gets the signals and the greatest depth of all.
    pub fn book(
        &mut self,
        model: &Model,
        books: &mut [&mut Books<'_>],
        batch: Batch,
        steps: Range<usize>,
    ) -> Result<()> {
        let (at, bytes) = (self.arguments, self.result_bytes());
        let results = &*self.queue.slot(slot(&steps), bytes)?;
        let part = |from: u64, to: u64| &results[(from - at.totals) as usize..(to - at.totals) as usize];
        let (totals, counts): (&Totals, &[Counts]) =
            (from_bytes(part(at.totals, at.counts)), cast_slice(part(at.counts, at.left)));
        let (left_m, traces): (&[f64], &[Trace]) =
            (cast_slice(part(at.left, at.unheld)), cast_slice(part(at.traces, at.totals + bytes as u64)));
        let (unheld, fed): (&[Unheld], _) = (cast_slice(part(at.unheld, at.traces)), &self.fed);
        let each = self.own.iter().map(|own| &fed[own.place]).zip(&mut *books);
        each_at_once(each.filter(|(fed, _)| !fed.cells.is_empty()), |(fed, books)| {
            let mut moved = Moved::default();
            with_work(model, (books.block, books.ground), (batch, steps.clone()), |work| {
                fed.count(model, work, &unheld[fed.places.clone()], &mut moved, books.passed);
            });
            books.tally.book(&moved);
        });
        let [step, wait] = [totals.step, totals.wait].map(|bits| Lanes::splat(Fallback::new(), f32::from_bits(bits)));
        let signal_m_s = Fastest { step, wait }.signal_m_s(model.cell_m() / batch.dt_s());
        let rain_m3_s = uniform_m_s(model, batch).map(|m_s| m_s * model.cell_m2());
        for ((Own { block, sites, gauges, .. }, counts), books) in self.own.iter().zip(counts).zip(books) {
            let mut moved = Moved { soaked_m3: Soaked::of_parts(counts.soaked).m3(), ..Moved::default() };
            for (&left_m, outlet) in left_m[sites.clone()].iter().zip(&self.outlets[sites.clone()]) {
                if let Some((side, place)) = outlet.filter(|_| left_m != 0.0) {
                    moved.outflow_m3[side] += left_m * model.cell_m2();
                    passed::count(&mut books.passed[place], left_m);
                }
            }
            if steps.start == 0 {
                (books.tally.signal_m_s, books.tally.slowed) = Default::default();
            }
            let mut count = count(block, counts);
            (count.signal_m_s, count.deepest, count.slowed) = (signal_m_s, totals.deepest, totals.slowed);
            count.report(block, steps.len(), books.tally);
            books.tally.book_rain(rain_m3_s, batch.time_s(steps.start)..batch.time_s(steps.end));
            books.tally.book(&moved);
            if books.readings.is_some() {
                with_work(model, (books.block, books.ground), (batch, steps.clone()), |work| {
                    read_gauges(
                        model,
                        work,
                        &traces[gauges.clone()],
                        books.readings.as_deref_mut().unwrap_or_default(),
                    );
                });
            }
        }
        Ok(())
    }

    /// For each block that it computes, the bits of the fastest signal that [a look](crate::limits) would find.
    pub fn look(&mut self) -> Result<Vec<u32>> {
        let (counts, bytes) = (self.arguments.counts, size_of::<Counts>() * self.own.len());
        self.queue.fill(counts, bytes / 4, 0)?;
        self.launch(Kernel::Look)?;
        self.queue.fetch(0, counts, bytes)?;
        Ok(cast_slice(self.queue.slot(0, bytes)?).iter().map(|counts: &Counts| counts.signal).collect())
    }
}

fn count(block: &Block, &Counts { cells, light, stored, bounds: [north, south, west, east], .. }: &Counts) -> Count {
    let (mut count, (rows, cols)) = (Count::default(), patches(block));
    if west != 0 {
        let cols = Cols::within(cols.start + !west as usize..cols.start + east as usize + 1);
        [!north, south]
            .into_iter()
            .for_each(|row| count.end_with(block, rows.start + row as usize, [cols, Cols::default()]));
    }
    (count.cells, count.light, count.stored) = (cells.into(), light as usize, stored as usize);
    count
}

fn read_gauges(model: &Model, work: &Work<'_>, depths: &[Trace], readings: &mut [f32]) {
    let (mut traces, steps) = (Traces::empty(work), &work.steps);
    for ((_, gauge), depths) in work.boundary.gauges.all().zip(depths) {
        let noted = (0..=steps.len()).filter(|&taken| !depths[taken].is_nan() || taken == 0);
        noted.for_each(|taken| traces.note(gauge.place, taken, depths[taken]));
        traces.note(gauge.place, steps.len(), depths[CYCLE + 1]);
    }
    traces.write(model, readings);
}
