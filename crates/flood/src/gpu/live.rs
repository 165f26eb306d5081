//! The true water of a flood on a GPU, which a process keeps from one task to the next.
//!
//! A task's outputs have the same bytes whether a card or the CPU has computed them, and whether this had to be made anew.

use std::sync::Arc;

use bytemuck::Zeroable;
use ledgerline::Result;
use ledgerline::grid::Block;

use super::audit::Auditor;
use super::tasks::Tiled;
use super::windows::Windows;
use super::{each_at_once, on_error};
use crate::clock::Batch;
use crate::ground::Ground;
use crate::kernel::CYCLE;
use crate::kernel::culverts::Part as Barrel;
use crate::kernel::gpu::{self, Books, Card, Part};
use crate::kernel::records::Lines;
use crate::limits::{self, Fastest};
use crate::pumps::End;
use crate::tally::Tally;
use crate::{MOST_SPEED_M_S, Model, stock};

/// A batch whose Courant number passes this is broken whatever else it says, and is planned again in one way.
const HOPELESS: f64 = 4.0;

/// A batch, with how many blocks were awake, and whether the run had a GPU.
#[derive(Clone, Copy)]
pub struct Entry {
    pub batch: Batch,
    pub awake: usize,
    pub has_gpu: bool,
}

/// The batches since the tiles had the true water.
#[derive(Clone, Default)]
pub struct Stretch {
    /// How often other tasks have given them new water.
    pub era: usize,
    /// How many batches came before these.
    pub first: usize,
    pub entries: Arc<Vec<Entry>>,
}

impl Stretch {
    pub fn end(&self) -> usize {
        self.first + self.entries.len()
    }
}

/// A block's tiles, as they were before such a stretch.
pub struct Base<'a> {
    pub tiles: &'a Tiled,
    pub ground: Ground<'a>,
    pub water: &'a [f32],
    pub records: &'a [f32],
    pub culverts: Option<&'a [Barrel]>,
    pub pumps: Option<&'a [End]>,
}

pub struct Live {
    /// Those of the [`Stretch`] that would end here.
    era: usize,
    end: usize,
    card: Option<Card>,
    /// The blocks that the card doesn't compute.
    pub windows: Windows,
    /// For each block that is awake, whether a card can compute it.
    suits_a_card: Vec<bool>,
    /// The spell whose rates it has, in a flood with rasters of those.
    spell: Option<usize>,
    auditor: Auditor,
}

impl Live {
    /// The water after a stretch. It goes on from what is `cached`, if that is on the way there.
    pub fn after(
        cached: Option<Self>,
        model: &Model,
        bases: &[Base<'_>],
        stretch: &Stretch,
        has_gpu: bool,
    ) -> Result<Self> {
        // It has an audit of its own.
        ledgerline::raw::waive_audit();
        let opener = model.gpu.opener.as_ref().filter(|_| has_gpu);
        let is_on_the_way = |it: &Self| it.era == stretch.era && (stretch.first..=stretch.end()).contains(&it.end);
        let mut live = match cached
            .filter(|it| is_on_the_way(it) && it.card.is_some() == opener.is_some() && !model.gpu.forgets)
        {
            Some(live) => live,
            None => Self {
                era: stretch.era,
                end: stretch.first,
                card: opener.map(|open| Card::new(model, open(&gpu::source(model))?)).transpose().map_err(on_error)?,
                windows: Windows::new(model),
                suits_a_card: Vec::new(),
                spell: None,
                auditor: Auditor::default(),
            },
        };
        for &entry in &stretch.entries[live.end - stretch.first..] {
            // The books have these batches already.
            let mut unused = Vec::from_iter(bases[..entry.awake].iter().map(|&Base { tiles, .. }| {
                let (readings, discharges) =
                    (tiles.readings.map(|it| vec![0.0; it.len()]), tiles.discharges.map(|it| vec![0; it.len()]));
                (Tally::zeroed(), readings, discharges, vec![[0; 2]; tiles.passed.map_or(0, |it| it.len())])
            }));
            let mut books =
                Vec::from_iter(bases.iter().zip(&mut unused).map(|(base, (tally, readings, discharges, passed))| {
                    let (readings, discharges) = (readings.as_deref_mut(), discharges.as_deref_mut());
                    Books { block: base.tiles.block, ground: base.ground, tally, readings, discharges, passed }
                }));
            live.advance(model, &bases[..entry.awake], &mut books, entry)?;
        }
        Ok(live)
    }

    /// Takes in the blocks that have woken since the last batch.
    fn wake(&mut self, model: &Model, bases: &[Base<'_>], batch: Batch) -> Result<()> {
        let (new, has_card) = (&bases[self.suits_a_card.len()..], self.card.is_some());
        let found = each_at_once(new, |&Base { tiles: Tiled { block, .. }, ground, .. }| -> Result<_> {
            let boundary = model.boundary(block, ground);
            Ok((
                gpu::takes(model, block, boundary),
                (*block, ground, boundary.walls.at(model, (block, ground), batch.end_s)?),
            ))
        });
        let (suits, grounds): (Vec<_>, Vec<_>) = found.into_iter().collect::<Result<_>>()?;
        let (on_card, on_cpu): (Vec<_>, Vec<_>) = new.iter().zip(&suits).partition(|&(_, &suits)| suits && has_card);
        on_cpu.into_iter().for_each(|(base, _)| self.windows.add(model, base));
        if let Some(card) = self.card.as_mut().filter(|_| !new.is_empty()) {
            let blocks = Vec::from_iter(on_card.iter().map(|(base, _)| (base.tiles.block, base.records)));
            let water = on_card.iter().map(|(base, _)| Part::of_water(&base.tiles.block, base.water));
            let cells =
                Vec::from_iter(water.chain(blocks.iter().map(|(block, records)| card.records(block, *records))));
            card.add(model, &grounds)
                .and_then(|()| card.put(cells))
                .and_then(|()| card.put_resting(&blocks))
                .map_err(on_error)?;
        }
        self.suits_a_card.extend(suits);
        Ok(())
    }

    /// Loads a new spell's rates, where rain comes from rasters.
    fn change_rain(&mut self, model: &Model, books: &mut [Books<'_>], spell: Option<usize>) -> Result<()> {
        /// The rates of so many blocks are in memory at once.
        const AT_ONCE: usize = 128;
        let Some(spell) = spell.filter(|_| spell != self.spell && stock::has_rain_rasters(&model.scenario)) else {
            return Ok(());
        };
        for some in books.chunks_mut(AT_ONCE) {
            let rates = each_at_once(some, |books| -> Result<_> {
                let mut rates = vec![0.0; stock::rain_len(&books.block)];
                stock::load_rain(model, spell, &books.block, books.ground, &mut rates, books.tally)?;
                Ok((books.block, rates))
            });
            let rates: Vec<_> = rates.into_iter().collect::<Result<_>>()?;
            if let Some(card) = &mut self.card {
                card.put(rates.iter().map(|(block, rates)| card.rain(block, rates)).collect()).map_err(on_error)?;
            }
            rates.into_iter().for_each(|(block, rates)| self.windows.set_rain(&block, rates));
        }
        self.spell = Some(spell);
        Ok(())
    }

    /// Takes the blocks through a batch.
    pub fn advance(&mut self, model: &Model, bases: &[Base<'_>], books: &mut [Books<'_>], entry: Entry) -> Result<()> {
        let batch = entry.batch;
        self.wake(model, bases, batch)?;
        self.change_rain(model, books, batch.spell(&model.scenario))?;
        let before = Vec::from_iter(books.iter().map(|books| *books.tally));
        let blocks = Vec::from_iter(books.iter().map(|books| (books.block, books.ground)));
        let Self { card, windows, auditor, .. } = self;
        let (mut on_cpu, mut on_card): (Vec<_>, Vec<_>) = books.iter_mut().partition(|books| windows.has(&books.block));
        let (mut card, mut unbooked) = (card.as_mut().filter(|card| card.has_work()), None);
        for steps in batch.parts(CYCLE) {
            windows.fill_halos(model, card.as_deref_mut()).map_err(on_error)?;
            if let Some(card) = &mut card {
                let sample = auditor.take_sample(model, card, &on_card).map_err(on_error)?;
                card.start(model, (&blocks, on_card[0]), batch, steps.clone()).map_err(on_error)?;
                // The card has work while the host keeps the books.
                let last = unbooked.replace(steps.clone());
                last.map_or(Ok(()), |last| card.book(model, &mut on_card, batch, last)).map_err(on_error)?;
                sample.map_or(Ok(()), |sample| auditor.check(model, card, sample, (batch, steps.clone())))?;
            }
            windows.advance(model, &mut on_cpu, batch, steps)?;
        }
        let limit_m_s = model.cell_m() / batch.dt_s();
        let is_hopeless = |signal_m_s| signal_m_s > HOPELESS * limit_m_s && limit_m_s < HOPELESS * MOST_SPEED_M_S;
        if let Some((card, last)) = card.zip(unbooked) {
            card.book(model, &mut on_card, batch, last).map_err(on_error)?;
            if !is_hopeless(on_card[0].tally.signal_m_s) {
                end_batch(model, card, on_card, batch).map_err(on_error)?;
            }
        }

        // A card finds these only for all of its blocks together. So the first block gets those of all.
        let mut all = Tally::zeroed();
        for ((books, before), &suits) in books.iter_mut().zip(&before).zip(&self.suits_a_card) {
            all.merge(books.tally);
            let Tally { signal_m_s, slowed, deepest_m, fastest, cell_updates, gpu_cell_updates, .. } =
                &mut *books.tally;
            (*signal_m_s, *slowed, *deepest_m, *fastest) = Default::default();
            *gpu_cell_updates += if suits && entry.has_gpu { *cell_updates - before.cell_updates } else { 0 };
        }
        let first = &mut *books[0].tally;
        (first.signal_m_s, first.slowed) = (all.signal_m_s, all.slowed);
        (first.deepest_m, first.fastest) = (all.deepest_m, all.fastest);
        // What follows such a signal is NaNs, whose bits a GPU and a CPU don't agree on.
        if is_hopeless(all.signal_m_s) {
            books.iter_mut().zip(before).for_each(|(books, before)| *books.tally = before);
            books[0].tally.signal_m_s = f32::MAX.into();
        }
        self.end += 1;
        Ok(())
    }

    /// Copies each block's own cells into its water and its records.
    pub fn write(&mut self, model: &Model, tiles: Vec<(Block, [&mut [f32]; 2])>) -> Result<()> {
        // A block that has woken since the last batch has its true water already.
        let tiles = tiles.into_iter().take(self.suits_a_card.len());
        let (on_cpu, mut on_card): (Vec<_>, Vec<_>) = tiles.partition(|(block, _)| self.windows.has(block));
        each_at_once(on_cpu, |(block, tiles)| self.windows.write(model, &block, tiles));
        let Some(card) = &mut self.card else { return Ok(()) };
        fetch(card, on_card.iter_mut().map(|(block, [water, records])| (*block, [&mut **water, &mut **records])))
            .and_then(|()| {
                card.get_resting(on_card.into_iter().map(|(block, [_, records])| (block, records)).collect())
            })
            .map_err(on_error)
    }
}

/// Copies some blocks' own water and records from the card.
pub fn fetch<'a>(
    card: &mut Card,
    blocks: impl Iterator<Item = (Block, [&'a mut [f32]; 2])>,
) -> ledgerline_gpu::Result<()> {
    card.get(
        blocks
            .flat_map(|(block, [water, records])| [Part::of_water(&block, water), card.records(&block, records)])
            .collect(),
    )
}

/// Empty tiles for a block's water and records.
pub fn blank(model: &Model, block: &Block) -> [Vec<f32>; 2] {
    [block.tile_len(), Lines::of(&model.scenario).tile_len(block)].map(|len| vec![0.0; len])
}

/// The end of a batch seldom needs a block's cells. The CPU sees to those that it does.
fn end_batch(
    model: &Model,
    card: &mut Card,
    mut books: Vec<&mut Books<'_>>,
    batch: Batch,
) -> ledgerline_gpu::Result<()> {
    /// The cells of so many blocks are in memory at once.
    const AT_ONCE: usize = 32;
    books.iter_mut().for_each(|books| books.tally.fastest = Fastest::default());
    let restarts = model.scenario.maxima_from_s == Some(batch.end_s);
    if !restarts && books[0].tally.signal_m_s <= MOST_SPEED_M_S {
        let signals = if limits::looks_after(model, batch) { card.look()? } else { Vec::new() };
        let most = signals.iter().copied().max().filter(|&most| most > 0);
        books = books
            .into_iter()
            .zip(signals)
            .filter(|&(_, signal)| Some(signal) == most)
            .map(|(books, _)| books)
            .collect();
    }
    for some in books.chunks_mut(AT_ONCE) {
        let mut cells = Vec::from_iter(some.iter().map(|books| (books.block, blank(model, &books.block))));
        fetch(card, cells.iter_mut().map(|(block, [water, records])| (*block, [&mut water[..], records])))?;
        each_at_once(some.iter_mut().zip(&mut cells), |(books, (_, [water, records]))| {
            books.end_batch(model, [water, records], batch)
        });
        if restarts {
            card.put(cells.iter().map(|(block, [_, records])| card.records(block, &records[..])).collect())?;
        }
    }
    Ok(())
}
