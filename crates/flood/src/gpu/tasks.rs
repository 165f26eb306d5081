//! The tasks of a flood on a GPU.

use std::sync::Arc;

use ledgerline::grid::Block;
use ledgerline::{Arg, Flow, Group, Read, Result, Tile};
use parking_lot::Mutex;

use super::live::{Base, Entry, Live, Stretch};
use super::on_error;
use crate::Model;
use crate::clock::Batch;
use crate::ground::Ground;
use crate::kernel::culverts::Part;
use crate::kernel::gpu::{self, Books};
use crate::passed::Depths;
use crate::pumps::End;
use crate::tally::Tally;

/// A flood settles after so many steps, so that a save holds recent water. That takes about as long as 100 of them.
const MOST_STEPS: usize = 2048;
/// The same if each task repeats all of those.
const FORGETFUL_STEPS: usize = 80;

/// The tiles of a block that is awake.
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "they are those of the basin")]
pub struct Tiled {
    pub block: Block,
    pub ground: Tile<f32>,
    pub water: Tile<f32>,
    pub records: Tile<f32>,
    pub tally: Tile<Tally>,
    pub readings: Option<Tile<f32>>,
    pub discharges: Option<Tile<i64>>,
    pub passed: Option<Tile<Depths>>,
    pub culverts: Option<Tile<Part>>,
    pub pumps: Option<Tile<End>>,
}

/// The batches that a basin's water and records have yet to catch up with.
pub struct Resident {
    model: Arc<Model>,
    /// In the order in which they woke.
    blocks: Arc<Vec<Tiled>>,
    stretch: Stretch,
    /// Whether the run had a GPU when it last settled.
    has_gpu: bool,
    /// What this process's last task has left.
    cache: Arc<Mutex<Option<Live>>>,
}

type Cells = (Read<f32>, Read<f32>, Read<f32>, Option<Read<Part>>, Option<Read<End>>);

impl Resident {
    /// With no blocks yet. It adds the task that compiles the kernels while others read the ground.
    pub fn new(flow: &mut Flow, model: &Arc<Model>) -> Self {
        let (blocks, stretch, cache) = Default::default();
        let resident = Self { model: Arc::clone(model), blocks, stretch, has_gpu: model.gpu.was_offered, cache };
        let (model, opened) = (Arc::clone(model), flow.tile::<u64>(&model.own("GPU opened"), 1, resident.group()));
        flow.task("open the GPU", opened.write(), move |_| {
            model.gpu.opener.as_ref().map_or(Ok(()), |open| open(&gpu::source(&model)).map(drop).map_err(on_error))
        });
        resident
    }

    /// That of all its blocks.
    pub fn group(&self) -> Group {
        Group::from(self.model.name().fold(0))
    }

    /// Takes in a block that has woken.
    pub fn wake(&mut self, tiles: Tiled) {
        Arc::make_mut(&mut self.blocks).push(tiles);
    }

    /// Whether the tiles have the true water.
    pub fn is_settled(&self) -> bool {
        self.stretch.entries.is_empty()
    }

    /// Adds the task that takes all blocks through a batch.
    pub fn advance(&mut self, flow: &mut Flow, batch: Batch) {
        // A member's flow makes no choices: another machine must be able to repeat a leg exactly.
        if self.is_settled() && self.stretch.first > 0 && self.model.name.is_none() {
            self.has_gpu = flow.choose("GPU", self.model.gpu.is_offered.into()).is_ok_and(|it| it != 0);
        }
        let entry = Entry { batch, awake: self.blocks.len(), has_gpu: self.has_gpu };
        let (model, blocks, cache, stretch) = self.share();
        let accesses = Vec::from_iter(self.blocks.iter().map(|it| {
            let cells: Cells = (
                it.ground.read(),
                it.water.read(),
                it.records.read(),
                it.culverts.map(Tile::read),
                it.pumps.map(Tile::read),
            );
            (
                cells,
                it.tally.update(),
                it.readings.map(Tile::update),
                it.discharges.map(Tile::update),
                it.passed.map(Tile::update),
            )
        }));
        flow.task_with("flow on a GPU", batch, accesses, move |_, all| -> Result<()> {
            let (bases, mut books): (Vec<_>, Vec<_>) = (blocks.iter().zip(all))
                .map(|(tiles, ((ground, water, records, culverts, pumps), tally, readings, discharges, passed))| {
                    let (block, ground) = (tiles.block, Ground::of(&tiles.block, ground));
                    let books = Books {
                        block,
                        ground,
                        tally: &mut tally[0],
                        readings,
                        discharges,
                        passed: passed.unwrap_or_default(),
                    };
                    (Base { tiles, ground, water, records, culverts, pumps }, books)
                })
                .unzip();
            let mut live = Live::after(cache.lock().take(), &model, &bases, &stretch, entry.has_gpu)?;
            live.advance(&model, &bases, &mut books, entry)?;
            *cache.lock() = Some(live);
            Ok(())
        });
        Arc::make_mut(&mut self.stretch.entries).push(entry);
        if self.stretch.entries.iter().map(|entry| entry.batch.steps).sum::<usize>()
            >= if self.model.gpu.forgets { FORGETFUL_STEPS } else { MOST_STEPS }
        {
            self.settle(flow);
        }
    }

    /// Adds the task that gives the tiles the true water, unless they have it.
    pub fn settle(&mut self, flow: &mut Flow) {
        if self.is_settled() {
            return;
        }
        let ((model, blocks, cache, stretch), has_gpu) = (self.share(), self.has_gpu);
        let cells = Vec::from_iter(self.blocks.iter().map(|it| {
            (
                it.ground.read(),
                it.water.update(),
                it.records.update(),
                it.culverts.map(Tile::update),
                it.pumps.map(Tile::update),
            )
        }));
        // Reading a tally makes it wait for the last batch, which it would otherwise repeat.
        flow.task("settle", (cells, self.blocks[0].tally.read()), move |(mut all, _)| -> Result<()> {
            let bases =
                Vec::from_iter(blocks.iter().zip(&all).map(|(tiles, (ground, water, records, culverts, pumps))| {
                    let (culverts, pumps) = (culverts.as_deref(), pumps.as_deref());
                    Base { tiles, ground: Ground::of(&tiles.block, ground), water, records, culverts, pumps }
                }));
            let mut live = Live::after(cache.lock().take(), &model, &bases, &stretch, has_gpu)?;
            let cells = all.iter_mut().map(|(_, water, records, ..)| [&mut **water, &mut **records]);
            live.write(&model, blocks.iter().map(|tiles| tiles.block).zip(cells).collect())?;
            for (tiles, (.., culverts, pumps)) in blocks.iter().zip(all) {
                live.windows.write_parts(&model, &tiles.block, culverts.unwrap_or_default(), pumps.unwrap_or_default());
            }
            *cache.lock() = Some(live);
            Ok(())
        });
        self.stretch = Stretch { first: self.stretch.end(), entries: Arc::default(), ..self.stretch };
    }

    /// Forgets the batches since it settled, since other tasks are about to give the tiles new water.
    pub fn forget(&mut self) {
        self.stretch = Stretch { era: self.stretch.era + 1, first: self.stretch.end(), entries: Arc::default() };
    }

    #[allow(clippy::type_complexity, reason = "they are taken apart at once")]
    fn share(&self) -> (Arc<Model>, Arc<Vec<Tiled>>, Arc<Mutex<Option<Live>>>, Stretch) {
        (Arc::clone(&self.model), Arc::clone(&self.blocks), Arc::clone(&self.cache), self.stretch.clone())
    }
}
