//! The tiles that hold the state of culverts and pumps.
//!
//! That state is in *parts*, each of which lies at one cell. A block holds the parts of its own cells in a tile, in the
//! order of their numbers. A task also steps the parts under its halo, which it reads from its neighbours' tiles.
//! A block that is asleep has no tile, and its parts are still as they were at the start.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use bytemuck::Pod;
use ledgerline::grid::{Block, Layout};
use ledgerline::{Flow, Group, Read, Result, Tile, Written};
use ledgerline_flood_io::Cell;

use crate::settings::MOST_READ_BYTES;
use crate::{Model, ground, survey};

/// Where the parts of one kind of structure are.
#[derive(Default)]
pub struct Parts<T> {
    /// Each one at the start of this run.
    pub first: Vec<T>,
    /// Each one's cell.
    pub cells: Vec<Cell>,
    /// The numbers of a block's parts, for the blocks that have any. Those are the *holders*.
    held: BTreeMap<usize, Vec<usize>>,
    /// For a part that is fed by another, however far away, that one's number.
    pub feeders: BTreeMap<usize, usize>,
}

/// Where a task finds a part.
#[derive(Clone, Copy)]
pub struct Source {
    number: usize,
    /// Its holder's place among those [near](PartTiles::near).
    holder: usize,
    /// Its place in that one's tile.
    place: usize,
}

/// A part under a block's tile.
#[derive(Clone, Copy)]
pub struct Found {
    /// Its number.
    pub number: usize,
    /// Its row in the tile.
    pub row: usize,
    /// Its column.
    pub col: usize,
    /// Whether it is at one of the block's own cells.
    pub is_own: bool,
    /// Where to read it.
    pub source: Source,
    /// Where to read its [feeder](Parts::feeders).
    pub feeder: Option<Source>,
}

impl<T> Parts<T> {
    /// Adds one, with the next number.
    pub fn push(&mut self, layout: Layout, cell: Cell, first: T) {
        self.held.entry(layout.holding(cell.row, cell.col).index).or_default().push(self.first.len());
        self.cells.push(cell);
        self.first.push(first);
    }

    /// The cells of a block's `own` parts that pass a test.
    pub fn cells_where(&self, block: &Block, own: &[T], test: fn(&T) -> bool) -> impl Iterator<Item = Cell> {
        own.iter().zip(self.own(block)).filter(move |(part, _)| test(part)).map(|(_, number)| self.cells[number])
    }

    /// The numbers of those at the own cells of a block, in order.
    pub fn own<'a>(&'a self, block: &Block) -> impl Iterator<Item = usize> + use<'a, T> {
        self.held.get(&block.index).into_iter().flatten().copied()
    }

    /// Those under the tile of a block, in order.
    pub fn under(&self, layout: Layout, block: &Block) -> Vec<Found> {
        let (near, window) = (self.near(layout, block), ground::window(block));
        let source = |number: usize| {
            let holder = self.holder(layout, number);
            let place = self.held[&holder].partition_point(|&it| it < number);
            Source { number, holder: near.partition_point(|&it| it < holder), place }
        };
        let mut found = Vec::from_iter(self.numbers_under(layout, block).map(|number| {
            let Cell { row, col } = self.cells[number];
            let (row, col) = (row.wrapping_add_signed(-window.row), col.wrapping_add_signed(-window.col));
            let feeder = self.feeders.get(&number).map(|&feeder| source(feeder));
            Found { number, row, col, is_own: ground::owns(block, row, col), source: source(number), feeder }
        }));
        found.sort_by_key(|part| part.number);
        found
    }

    fn numbers_under(&self, layout: Layout, block: &Block) -> impl Iterator<Item = usize> {
        let window = ground::own_window(block).grown(block.halo);
        let held = survey::blocks_over(layout, window).filter_map(|index| self.held.get(&index));
        held.flatten().copied().filter(move |&number| window.index_of(self.cells[number]).is_some())
    }

    /// The holders whose tiles a block's task reads, in order.
    fn near(&self, layout: Layout, block: &Block) -> Vec<usize> {
        let read = self.numbers_under(layout, block).flat_map(|it| [Some(it), self.feeders.get(&it).copied()]);
        BTreeSet::from_iter(read.flatten().map(|number| self.holder(layout, number))).into_iter().collect()
    }

    fn holder(&self, layout: Layout, number: usize) -> usize {
        layout.holding(self.cells[number].row, self.cells[number].col).index
    }
}

/// The tiles of parts that a task has.
pub struct PartTiles<'a, T> {
    /// Those of the holders that it reads, from before its steps.
    pub near: &'a [Option<&'a [T]>],
    /// [`Parts::first`], for the holders that are asleep.
    pub first: &'a [T],
    /// Receives the block's own, after them.
    pub own: &'a mut [T],
}

impl<T: Copy> PartTiles<'_, T> {
    /// A part as it was before the task.
    pub fn get(&self, Source { number, holder, place }: Source) -> T {
        self.near[holder].map_or_else(|| self.first[number], |tile| tile[place])
    }
}

/// The tiles of a block's parts.
struct Holder<T> {
    /// A sweep reads one and writes the other.
    turns: [Tile<T>; 2],
    /// Its share of the restart point.
    kept: Tile<T>,
}

/// The tiles of all parts of one kind.
pub struct Holders<T> {
    model: Arc<Model>,
    /// What its tiles are called.
    kind: &'static str,
    parts: fn(&Model) -> &Parts<T>,
    holders: BTreeMap<usize, Holder<T>>,
    /// For each block whose task this node has had to list, the holders that it reads. It is empty if there are no parts.
    near: Vec<OnceLock<Vec<usize>>>,
    /// Which tiles are current.
    turn: usize,
}

impl<T: Pod + Send + Sync> Holders<T> {
    /// None yet.
    pub fn new(model: &Arc<Model>, kind: &'static str, parts: fn(&Model) -> &Parts<T>) -> Self {
        let blocks = if parts(model).first.is_empty() { 0 } else { model.settings.layout.blocks().len() };
        Self {
            model: Arc::clone(model),
            kind,
            parts,
            holders: BTreeMap::new(),
            near: vec![OnceLock::new(); blocks],
            turn: 0,
        }
    }

    /// Declares a block's tiles as it wakes, if it holds any part.
    pub fn wake(&mut self, flow: &mut Flow, block: &Block, group: Group) {
        let (model, of, index) = (&self.model, self.parts, block.index);
        let Some(held) = of(model).held.get(&index) else { return };
        let mut tile = |turn: &str| {
            let name = model.own(&format!("{} {turn} {},{}", self.kind, block.row, block.col));
            let model = Arc::clone(model);
            flow.tile_with(&name, held.len(), group, move |tile: &mut [T]| {
                let parts = of(&model);
                tile.iter_mut().zip(&parts.held[&index]).for_each(|(part, &number)| *part = parts.first[number]);
            })
        };
        let holder = Holder { turns: [tile("0"), tile("1")], kept: tile("kept") };
        self.holders.insert(index, holder);
    }

    /// What a block's steps read and write.
    pub fn accesses(&self, block: &Block) -> (Vec<Option<Read<T>>>, Option<Written<T>>) {
        let find = || (self.parts)(&self.model).near(self.model.settings.layout, block);
        let near = self.near.get(block.index).into_iter().flat_map(|near| near.get_or_init(find));
        let own = self.holders.get(&block.index).map(|holder| holder.turns[1 - self.turn].fill());
        (near.map(|index| Some(self.holders.get(index)?.turns[self.turn].read())).collect(), own)
    }

    /// A block's tile as it is now, if it holds any part.
    pub fn tile(&self, block: &Block) -> Option<Tile<T>> {
        Some(self.holders.get(&block.index)?.turns[self.turn])
    }

    /// Which tiles are current, and how many holders are awake. A block's accesses depend on nothing else.
    pub fn key(&self) -> (usize, usize) {
        (self.turn, self.holders.len())
    }

    /// Notes that every block has taken its steps.
    pub fn swept(&mut self) {
        self.turn = 1 - self.turn;
    }

    /// Makes their state as it is now the restart point.
    pub fn keep(&self, flow: &mut Flow) {
        self.holders.values().for_each(|holder| copy(flow, "keep parts", holder.turns[self.turn], holder.kept));
    }

    /// Goes back to the restart point.
    pub fn restore(&self, flow: &mut Flow) {
        self.holders.values().for_each(|holder| copy(flow, "restore parts", holder.kept, holder.turns[self.turn]));
    }

    /// Waits for every part. They are gathered into as few tiles as can be read, since every read stops every node. No two
    /// calls have the same `moment`.
    pub fn gather(&self, flow: &mut Flow, moment: &str) -> Result<Vec<T>> {
        let (most, of) = (MOST_READ_BYTES / size_of::<T>(), self.parts);
        let (count, mut parts) = (of(&self.model).first.len(), Vec::new());
        for start in (0..count).step_by(most) {
            let name = self.model.own(&format!("{moment} {} {start}", self.kind));
            let all = flow.tile::<T>(&name, most.min(count - start), 0);
            let each = Vec::from_iter(self.holders.values().map(|holder| holder.turns[self.turn].read()));
            let (model, awake) = (Arc::clone(&self.model), Vec::from_iter(self.holders.keys().copied()));
            flow.task("gather parts", (each, all.fill()), move |(each, all)| {
                let Parts { first, held, .. } = of(&model);
                all.copy_from_slice(&first[start..][..all.len()]);
                for (part, number) in each.into_iter().flatten().zip(awake.iter().flat_map(|index| &held[index])) {
                    if let Some(to) = all.get_mut(number.wrapping_sub(start)) {
                        *to = *part;
                    }
                }
            });
            parts.extend(flow.read(all)?);
        }
        Ok(parts)
    }
}

/// Adds a task that copies a tile.
pub fn copy<T: Pod + Send + Sync>(flow: &mut Flow, name: &'static str, from: Tile<T>, to: Tile<T>) {
    flow.task(name, (from.read(), to.fill()), |(from, to)| to.copy_from_slice(from));
}
