//! The blocks that the CPU computes beside a card, or in its place. Each is a copy of the block's tiles, for the usual kernel.

use std::collections::BTreeMap;
use std::ops::Range;

use bytemuck::Zeroable;
use ledgerline::Result;
use ledgerline::grid::Block;

use super::each_at_once;
use super::live::Base;
use crate::clock::Batch;
use crate::edges::Law;
use crate::kernel::drifts::{self, Drift, Sample};
use crate::kernel::gpu::{Books, Card, Part};
use crate::kernel::records::Lines;
use crate::kernel::{self, DEPTH, SIDE, Tiles, bridges, culverts};
use crate::parts::{PartTiles, Parts};
use crate::pumps::End;
use crate::tally::Moved;
use crate::{Model, ground, stock, survey};

struct Window {
    block: Block,
    water: Vec<f32>,
    records: Vec<f32>,
    /// It is empty unless rain comes from rasters.
    rain: Vec<f32>,
    drifts: Vec<Drift>,
}

pub struct Windows {
    /// By their blocks' indices.
    all: BTreeMap<usize, Window>,
    /// The parts of all culverts and pumps, by their numbers.
    culverts: Vec<culverts::Part>,
    pumps: Vec<End>,
    gains: Vec<f64>,
}

impl Windows {
    pub fn new(model: &Model) -> Self {
        let (culverts, pumps) = (model.chains.parts.first.clone(), model.pumps.parts.first.clone());
        Self { all: BTreeMap::new(), culverts, pumps, gains: vec![0.0; model.edges.rated_faces()] }
    }

    pub fn has(&self, block: &Block) -> bool {
        self.all.contains_key(&block.index)
    }

    pub fn add(&mut self, model: &Model, base: &Base<'_>) {
        let (block, water, records) = (base.tiles.block, base.water.to_vec(), base.records.to_vec());
        let faces = bridges::near(model, &block).last().map_or(0, |(_, places)| places.end);
        self.all.insert(
            block.index,
            Window { block, water, records, rain: Vec::new(), drifts: vec![Drift::zeroed(); faces] },
        );
        take(&model.chains.parts, &block, base.culverts.unwrap_or_default(), &mut self.culverts);
        take(&model.pumps.parts, &block, base.pumps.unwrap_or_default(), &mut self.pumps);
    }

    /// Gives a block its tile of rain, if it is one of them.
    pub fn set_rain(&mut self, block: &Block, rates: Vec<f32>) {
        self.all.entry(block.index).and_modify(|window| window.rain = rates);
    }

    /// Gives each its neighbours' water. The `card`, if it has any blocks, needs theirs likewise.
    pub fn fill_halos(&mut self, model: &Model, card: Option<&mut Card>) -> ledgerline_gpu::Result<()> {
        let layout = model.settings.layout;
        if let Some(card) = card {
            card.put(self.all.values().map(|it| Part::of_water(&it.block, &it.water[..])).collect())?;
            return card
                .get(self.all.values_mut().map(|it| Part::with_halo(layout, &it.block, &mut it.water[..])).collect());
        }
        let halos = each_at_once(self.all.values(), |Window { block, .. }| {
            let (near, mut starts, mut values) = (ground::own_window(block).grown(block.halo), Vec::new(), Vec::new());
            let others = survey::blocks_over(layout, near).filter(|&index| index != block.index);
            for Window { block: other, water, .. } in others.filter_map(|index| self.all.get(&index)) {
                let cells = near.overlap(ground::own_window(other)).expect("it is near");
                for (row, layer) in cells.row_range().flat_map(|row| (0..block.layers).map(move |layer| (row, layer))) {
                    let start = |of: &Block| of.at(layer, row - of.row as isize, cells.col - of.col as isize);
                    starts.push(start(block)..start(block) + cells.cols);
                    values.extend_from_slice(&water[start(other)..][..cells.cols]);
                }
            }
            (starts, values)
        });
        each_at_once(self.all.values_mut().zip(halos), |(window, (lines, values))| {
            let mut values = &values[..];
            for line in lines {
                window.water[line.clone()].copy_from_slice(values.split_off(..line.len()).expect("it was copied"));
            }
        });
        Ok(())
    }

    /// Finds the ratings' [gains](crate::gains) and the bridges' [drifts](crate::drifts) from the water as it is now.
    fn find_gains_and_drifts(&mut self, model: &Model, books: &[&mut Books<'_>], batch: Batch) -> Result<()> {
        if !self.gains.is_empty() {
            let rated = model.edges.faces.iter().enumerate().filter(|(_, face)| matches!(face.law, Law::Rated { .. }));
            let depths = rated.filter_map(|(place, face)| {
                let Window { block, water, .. } =
                    self.all.get(&model.settings.layout.holding(face.cell.row, face.cell.col).index)?;
                Some((
                    place,
                    water[block.at(DEPTH, (face.cell.row - block.row) as isize, (face.cell.col - block.col) as isize)],
                ))
            });
            crate::gains::fill(model, &depths.collect(), &mut self.gains);
        }
        let mut sampled = Vec::new();
        for (books, window) in
            books.iter().map(|it| (it, &self.all[&it.block.index])).filter(|(_, it)| !it.drifts.is_empty())
        {
            let mut samples = vec![Sample::zeroed(); window.drifts.len()];
            drifts::sample(model, (&books.block, books.ground), &window.water, batch, &mut samples)?;
            sampled.push((&books.block, samples));
        }
        let sampled = Vec::from_iter(sampled.iter().map(|(block, samples)| (*block, &samples[..])));
        for window in self.all.values_mut().filter(|window| !window.drifts.is_empty()) {
            crate::drifts::fill(model, &window.block, &sampled, &mut window.drifts);
        }
        Ok(())
    }

    /// Takes them through a cycle, given their books. Their halos are fresh.
    pub fn advance(
        &mut self,
        model: &Model,
        books: &mut [&mut Books<'_>],
        batch: Batch,
        steps: Range<usize>,
    ) -> Result<()> {
        if steps.start.is_multiple_of(model.settings.steps_per_batch) {
            self.find_gains_and_drifts(model, books, batch.from(steps.start))?;
        }
        // A part whose holder has no tile is read from the list of all.
        let holders = model.settings.layout.blocks().len().min(self.culverts.len().max(self.pumps.len()));
        let (near_culverts, near_pumps) = (vec![None; holders], vec![None; holders]);
        books.sort_by_key(|books| books.block.index);
        let mut each = Vec::from_iter(self.all.values_mut().zip(books));
        each.sort_by(|(_, one), (_, other)| other.tally.load.total_cmp(&one.tally.load));
        let parts = each_at_once(each, |(Window { block, water, records, rain, drifts }, books)| -> Result<_> {
            let mut culverts = Vec::from_iter(model.chains.parts.own(block).map(|number| self.culverts[number]));
            let mut pumps = Vec::from_iter(model.pumps.parts.own(block).map(|number| self.pumps[number]));
            let moved = &mut Moved::default();
            let tiles = Tiles {
                rain: stock::rain_rates(rain),
                gains: &self.gains,
                drifts,
                culverts: PartTiles { near: &near_culverts, first: &self.culverts, own: &mut culverts },
                pumps: PartTiles { near: &near_pumps, first: &self.pumps, own: &mut pumps },
                ..books.tiles([water, records], moved)
            };
            kernel::advance(model, block, tiles, batch, steps.clone())?;
            books.tally.book(moved);
            Ok((*block, culverts, pumps))
        });
        for found in parts {
            let (block, culverts, pumps) = found?;
            take(&model.chains.parts, &block, &culverts, &mut self.culverts);
            take(&model.pumps.parts, &block, &pumps, &mut self.pumps);
        }
        Ok(())
    }

    /// Copies just what a card would into a block's tiles: its own cells, and which of its patches rest.
    pub fn write(&self, model: &Model, block: &Block, [water, records]: [&mut [f32]; 2]) {
        let (window, lines) = (&self.all[&block.index], Lines::of(&model.scenario));
        for line in crate::restart_copy::water_lines(block) {
            water[line.clone()].copy_from_slice(&window.water[line]);
        }
        let own = ground::own_rows(block).flat_map(|row| lines.iter().map(move |line| lines.own(block, line, row)));
        let resting = (0..records.len()).step_by(SIDE * lines.pitch(block)).map(|band| band..band + block.halo);
        own.chain(resting).for_each(|line| records[line.clone()].copy_from_slice(&window.records[line]));
    }

    /// Copies the parts that a block holds into its tiles, if it is one of them.
    pub fn write_parts(&self, model: &Model, block: &Block, culverts: &mut [culverts::Part], pumps: &mut [End]) {
        if self.has(block) {
            culverts
                .iter_mut()
                .zip(model.chains.parts.own(block))
                .for_each(|(part, number)| *part = self.culverts[number]);
            pumps.iter_mut().zip(model.pumps.parts.own(block)).for_each(|(end, number)| *end = self.pumps[number]);
        }
    }
}

/// Puts a block's `own` parts among `all`.
fn take<T: Copy>(parts: &Parts<T>, block: &Block, own: &[T], all: &mut [T]) {
    parts.own(block).zip(own).for_each(|(number, &part)| all[number] = part);
}
