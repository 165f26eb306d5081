//! Now and then the CPU takes one of the card's blocks through the same cycle, and has to find the same bits.

use std::ops::Range;
use std::time::Instant;

use bytemuck::Zeroable;
use ledgerline::grid::Block;
use ledgerline::{Arg, Result};

use super::live::{blank, fetch};
use super::on_error;
use crate::clock::Batch;
use crate::ground::{self, Ground};
use crate::kernel::gpu::{Books, Card, Part};
use crate::kernel::records::Lines;
use crate::kernel::{self, Tiles};
use crate::tally::{Moved, Tally};
use crate::{Model, restart_copy, stock};

/// After an audit, the card works for so many times as long before the next.
const REST: u32 = 50;

/// The first cycle with water is audited, and then as many as [`REST`] allows.
#[derive(Default)]
pub struct Auditor {
    next: Option<Instant>,
    count: usize,
}

/// A block before a cycle.
pub struct Sample<'a> {
    block: Block,
    ground: Ground<'a>,
    passed: usize,
    cells: [Vec<f32>; 2],
    began: Instant,
}

impl Auditor {
    /// Copies one of the card's blocks, if an audit is due. Busy ones are likelier.
    pub fn take_sample<'a>(
        &mut self,
        model: &Model,
        card: &mut Card,
        books: &[&mut Books<'a>],
    ) -> ledgerline_gpu::Result<Option<Sample<'a>>> {
        let began = Instant::now();
        if self.next.is_some_and(|next| began < next) {
            return Ok(None);
        }
        self.count += 1;
        let mut left =
            books.iter().map(|it| it.tally.load).sum::<f64>() * (self.count.fold(0) >> 40) as f64 / f64::from(1 << 24);
        let Some(chosen) = books.iter().find(|it| (left -= it.tally.load, left < 0.0).1) else { return Ok(None) };
        let (block, mut cells) = (chosen.block, blank(model, &chosen.block));
        let [water, records] = &mut cells;
        card.get(vec![Part::with_halo(model.settings.layout, &block, &mut water[..]), card.records(&block, records)])?;
        Ok(Some(Sample { block, ground: chosen.ground, passed: chosen.passed.len(), cells, began }))
    }

    /// Compares, once the card has started the cycle.
    pub fn check(
        &mut self,
        model: &Model,
        card: &mut Card,
        sample: Sample<'_>,
        (batch, steps): (Batch, Range<usize>),
    ) -> Result<()> {
        let Sample { block, ground, passed, cells: [mut water, mut records], began } = sample;
        // A broken batch may hold NaNs, whose bits differ.
        if water.iter().any(|value| !value.is_finite()) {
            return Ok(());
        }
        let (tally, passed, mut rain) = (&mut Tally::zeroed(), &mut vec![[0; 2]; passed], Vec::new());
        if let Some(spell) = batch.spell(&model.scenario).filter(|_| stock::has_rain_rasters(&model.scenario)) {
            rain = vec![0.0; stock::rain_len(&block)];
            stock::load_rain(model, spell, &block, ground, &mut rain, tally)?;
        }
        let (mut books, moved) =
            (Books { block, ground, tally, readings: None, discharges: None, passed }, &mut Moved::default());
        let tiles = Tiles { rain: stock::rain_rates(&rain), ..books.tiles([&mut water, &mut records], moved) };
        kernel::advance(model, &block, tiles, batch, steps.clone())?;
        let (took, [mut card_water, mut card_records]) = (began.elapsed(), blank(model, &block));
        fetch(card, [(block, [&mut card_water[..], &mut card_records])].into_iter()).map_err(on_error)?;
        self.next = Some(Instant::now() + REST * took);

        // The CPU's task has started its records anew already.
        let has_restarted = steps.end == batch.steps && model.scenario.maxima_from_s == Some(batch.end_s);
        let lines = Lines::of(&model.scenario);
        let recorded = ground::own_rows(&block)
            .filter(|_| !has_restarted)
            .flat_map(|row| lines.iter().map(move |line| (row, line)));
        let differs = |ours: &[f32], theirs: &[f32]| {
            bytemuck::cast_slice::<_, u32>(ours) != bytemuck::cast_slice::<_, u32>(theirs)
        };
        let is_wrong = restart_copy::water_lines(&block).any(|line| differs(&water[line.clone()], &card_water[line]))
            || recorded
                .map(|(row, line)| lines.own(&block, line, row))
                .any(|line| differs(&records[line.clone()], &card_records[line]));
        if is_wrong && books.tally.signal_m_s * batch.dt_s() <= model.cell_m() {
            return Err(ledgerline::raw::failed_audit(format!(
                "the GPU and the CPU gave different water for the block at row {}, column {} after {:.1} s. Don't use this card",
                block.row,
                block.col,
                batch.time_s(steps.end)
            )));
        }
        Ok(())
    }
}
