//! The tiles and tasks that join the ends of culverts, which may be on any two nodes.
//!
//! One small tile has the state of all ends. Blocks near an end read it, and it is brought up to date after each batch.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline::grid::Block;
use ledgerline::{Flow, Read, Result, Tile, Written};
use ledgerline_flood_io::{Cell, Scenario};

use crate::clock::Batch;
use crate::kernel::DEPTH;
use crate::kernel::culverts::{End, released};
use crate::{Model, ground};

/// The water that is on its way from one cell to another, by their rows and columns.
pub type Transit = ([(usize, usize); 2], f64);

/// The cell of each end.
pub fn cells(scenario: &Scenario) -> impl Iterator<Item = Cell> + Clone {
    scenario.culverts.iter().flat_map(|culvert| culvert.ends)
}

/// For each end, its cell and the other end's.
pub fn ways(scenario: &Scenario) -> impl Iterator<Item = [(usize, usize); 2]> {
    let ends = scenario.culverts.iter().map(|culvert| culvert.ends.map(|cell| (cell.row, cell.col)));
    ends.flat_map(|[first, second]| [[first, second], [second, first]])
}

/// A block that has ends.
struct Holder {
    block: Block,
    /// Its water and its ground.
    cells: [Tile<f32>; 2],
    numbers: Arc<[usize]>,
    ends: Tile<End>,
}

/// The culverts of a scenario that has any.
pub struct Culverts {
    model: Arc<Model>,
    all: Tile<End>,
    /// Their part of the restart point.
    kept: Tile<End>,
    holders: BTreeMap<usize, Holder>,
    /// Whether each block's tile has an end.
    is_near: Vec<bool>,
}

impl Culverts {
    /// Starts them, once their blocks are awake. `cells` gives a block's tiles of water and of ground.
    pub fn new(flow: &mut Flow, model: &Arc<Model>, cells: impl Fn(&Block) -> [Tile<f32>; 2]) -> Option<Self> {
        let (layout, mut numbers) = (model.settings.layout, BTreeMap::<usize, Vec<usize>>::new());
        let mut is_near = vec![false; layout.blocks().len()];
        for (number, cell) in self::cells(&model.scenario).enumerate() {
            numbers.entry(layout.holding(cell.row, cell.col).index).or_default().push(number);
            let reach = ledgerline_flood_io::Window::around([cell]).grown(layout.halo);
            crate::survey::blocks_over(layout, reach).for_each(|block| is_near[block] = true);
        }
        let holders = BTreeMap::from_iter(numbers.into_iter().map(|(index, numbers)| {
            let (block, cells) = (layout.nth(index), cells(&layout.nth(index)));
            let group = flow.group(cells[0]);
            let ends = flow.tile(&format!("culverts {},{}", block.row, block.col), numbers.len(), group);
            (index, Holder { block, cells, numbers: numbers.into(), ends })
        }));
        let (group, count) = (flow.group(holders.values().next()?.ends), 2 * model.scenario.culverts.len());
        let first_m3 = model.resumed.as_ref().map(|resumed| resumed.in_culverts_m3.clone()).unwrap_or_default();
        let all = flow.tile_with("culverts", count, group, move |all: &mut [End]| {
            all.iter_mut().zip(&first_m3).for_each(|(end, &m3)| end.m3 = m3);
        });
        let culverts =
            Self { model: Arc::clone(model), all, kept: flow.tile("kept culverts", count, group), holders, is_near };
        culverts.gather(flow, 0.0);
        culverts.keep(flow);
        Some(culverts)
    }

    /// What a block's steps need.
    pub fn accesses(&self, block: &Block) -> (Option<Read<End>>, Option<Written<End>>) {
        let own = self.holders.get(&block.index).map(|holder| holder.ends.update());
        (self.is_near[block.index].then(|| self.all.read()), own)
    }

    /// Adds the tasks that take in what a batch has done.
    pub fn follow(&self, flow: &mut Flow, batch: Batch) {
        self.gather(flow, released(&self.model, batch));
    }

    /// Makes their state as it is now the restart point.
    pub fn keep(&self, flow: &mut Flow) {
        flow.task("keep culverts", (self.all.read(), self.kept.fill()), |(from, to)| to.copy_from_slice(from));
    }

    /// Goes back to the restart point.
    pub fn restore(&self, flow: &mut Flow) {
        flow.task("restore culverts", (self.kept.read(), self.all.fill()), |(from, to)| to.copy_from_slice(from));
    }

    /// Waits for the water that is in them.
    pub fn transit(&self, flow: &mut Flow) -> Result<Vec<Transit>> {
        Ok(ways(&self.model.scenario).zip(flow.read(self.all)?).map(|(way, end)| (way, end.m3)).collect())
    }

    fn gather(&self, flow: &mut Flow, released: f64) {
        for &Holder { block, cells: [water, ground], ref numbers, ends } in self.holders.values() {
            let (model, numbers) = (Arc::clone(&self.model), Arc::clone(numbers));
            flow.task("read culverts", (water.read(), ground.read(), ends.update()), move |(water, ground, ends)| {
                for (end, number) in ends.iter_mut().zip(numbers.iter()) {
                    let cell = model.scenario.culverts[number / 2].ends[number % 2];
                    let (row, col) = (cell.row - block.row, cell.col - block.col);
                    end.depth_m = water[block.at(DEPTH, row as isize, col as isize)].into();
                    let at = (row + block.halo) * block.stride + col + block.halo;
                    end.bed_m = ground::Ground::of(&block, ground).bed[at].into();
                }
            });
        }
        let (each, numbers): (Vec<_>, Vec<_>) =
            self.holders.values().map(|holder| (holder.ends.read(), Arc::clone(&holder.numbers))).unzip();
        flow.task_with("join culverts", released, (each, self.all.update()), move |released, (each, all)| {
            for (end, &number) in each.into_iter().flatten().zip(numbers.iter().flat_map(|numbers| numbers.iter())) {
                all[number] = End { m3: all[number].m3 * (1.0 - released) + end.m3, ..*end };
            }
        });
    }
}
