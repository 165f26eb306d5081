//! Two-dimensional grids in blocks, whose tasks find their halos filled.
//!
//! ```
//! use ledgerline::grid::{Grid, Layout};
//!
//! # let flow = &mut ledgerline::Flow::sequential(None);
//! // A cold plate, with the cells above its first row held at 100 degrees.
//! let layout = Layout::new(100, 100).block(32, 32);
//! let mut heat = Grid::new(flow, "heat", layout, |row, _col| if row < 0 { 100.0 } else { 0.0 });
//! for _ in 0..50 {
//!     heat.stencil(flow, "diffuse", |u| 0.25 * (u[(-1, 0)] + u[(1, 0)] + u[(0, -1)] + u[(0, 1)]));
//! }
//! assert!(heat.read(flow)?[50] > 80.0);
//! # ledgerline::Result::<()>::Ok(())
//! ```
//!
//! A block's tile is updated in place and read by no other block. Each task ends by copying the block's outer cells
//! into small *rim* tiles, one for each neighbour, and only those cross the network. There are two sets of rims, used
//! in turn, so that every task of a sweep sees its neighbours as they were before that sweep.

mod changes;
mod layout;
mod member;
mod prefetch;
mod rims;

use std::ops::Index;
use std::sync::Arc;

use anyhow::{anyhow, ensure};
use bytemuck::Pod;
use ledgerline_core::walk::Sweep;
use smallvec::SmallVec;

use crate::flow::sweeps::Visits;
pub use crate::moves::Prospect;
use crate::raw::{Access, Rows, TileId};
use crate::{Accesses, Arg, BlockLabel, Flow, Group, Outcome, Placement, Read, Result, Tile, npy};
pub(crate) use changes::Changes;
pub use layout::{Block, Layout};
use member::{BlockAccesses, Member};
pub use prefetch::prefetch;
use rims::{fill_halo, fill_rims};

/// A grid of `T`s in blocks.
pub struct Grid<T> {
    name: String,
    layout: Layout,
    /// See [`Grid::reaching`].
    reach: Option<Arc<[usize]>>,
    /// The blocks that have been added, in that order.
    members: Vec<Member<T>>,
    /// For each block, its place in `members`.
    places: Vec<Option<u32>>,
    /// How many of `members` took part in the last sweep. The others are not linked to their neighbours yet.
    swept: usize,
    sweeps: usize,
}

impl<T: Pod> Grid<T> {
    /// Declares a grid with one compact patch on each node. `value(row, col)` gives every layer of a cell its first
    /// value. It is also asked for the halo's cells beyond the grid, which keep that value: a fixed boundary.
    pub fn new(
        flow: &mut Flow,
        name: &str,
        layout: Layout,
        value: impl Fn(isize, isize) -> T + Clone + Send + Sync + 'static,
    ) -> Self {
        let mut grid = Self::empty(flow, name, layout);
        // A layout that is refused leaves an empty one in its place.
        let layout = grid.layout;
        let groups = layout.groups(&Placement::blocks(), flow.shares()).expect("this placement suits every grid");
        for (block, group) in layout.blocks().zip(groups) {
            let (value, halo) = (value.clone(), block.halo as isize);
            grid.add_with_halos(flow, block, group, move |cells: &mut [T]| {
                for (line, cells) in cells.chunks_mut(block.stride).enumerate() {
                    let row = (block.row + line / block.layers) as isize - halo;
                    for (cell, col) in cells[..block.cols + 2 * block.halo].iter_mut().zip(block.col as isize - halo..)
                    {
                        *cell = value(row, col);
                    }
                }
            });
        }
        grid
    }

    /// A grid with no blocks yet, for programs that place them by hand or [add](Grid::add) them as work spreads.
    pub fn empty(flow: &mut Flow, name: &str, mut layout: Layout) -> Self {
        if let Some(flaw) = layout.flaw() {
            flow.refuse(anyhow!("grid `{name}` can't be made: {flaw}"));
            layout = Layout::new(0, 0);
        }
        let places = vec![None; layout.blocks().len()];
        Self { name: name.to_owned(), layout, reach: None, members: Vec::new(), places, swept: 0, sweeps: 0 }
    }

    /// Sends only the `reach[layer]` cells of each layer's halo that are nearest to the block. Kernels find zeros in
    /// the rest. Layers past the end of `reach` get their whole halo.
    ///
    /// # Panics
    /// If a block has been added, or if no layer reaches a cell.
    pub fn reaching(self, reach: &[usize]) -> Self {
        assert!(self.members.is_empty(), "grid `{}` has blocks already; set its reach first", self.name);
        assert!(
            (0..self.layout.layers).any(|layer| reach.get(layer) != Some(&0)),
            "give some layer a reach of 1 or more"
        );
        Self { reach: Some(reach.into()), ..self }
    }

    /// Declares a block, which takes part in every later sweep. `recipe` fills its tile. The part of a halo that no
    /// block has been added for is left as the recipe or the last kernel left it.
    pub fn add<R: Outcome>(
        &mut self,
        flow: &mut Flow,
        block: Block,
        group: impl Into<Group>,
        recipe: impl Fn(&mut [T]) -> R + Send + Sync + 'static,
    ) {
        self.declare(flow, block, group.into(), recipe, true);
    }

    /// Like [`Grid::add`], with one task less, if every recipe of the grid gives its halo the neighbours' first values.
    /// In the block's first sweep, its neighbours then keep that part of their halos.
    pub fn add_with_halos<R: Outcome>(
        &mut self,
        flow: &mut Flow,
        block: Block,
        group: impl Into<Group>,
        recipe: impl Fn(&mut [T]) -> R + Send + Sync + 'static,
    ) {
        self.declare(flow, block, group.into(), recipe, false);
    }

    fn declare<R: Outcome>(
        &mut self,
        flow: &mut Flow,
        block: Block,
        group: Group,
        recipe: impl Fn(&mut [T]) -> R + Send + Sync + 'static,
        is_introduced: bool,
    ) {
        let name = block.label(&self.name);
        if self.places[block.index].is_some() {
            return flow.refuse(anyhow!("block `{name}` is added twice; add each block once"));
        }
        let tile = flow.tile_with(name, block.tile_len(), group, recipe);
        flow.changes.add_block(tile.id());
        let (neighbours, reach) = (self.layout.neighbours(block.index), self.reach.as_deref().unwrap_or_default());
        let directions = (0..8).filter(|&direction| neighbours[direction].is_some());
        let lens = SmallVec::<[usize; 8]>::from_iter(directions.clone().map(|side| block.rim_len(side, reach)));
        let sizes = SmallVec::<[usize; 8]>::from_iter(lens.iter().map(|len| len.saturating_mul(size_of::<T>())));
        for turn in 0..2 {
            flow.tie(&sizes);
            for (direction, &len) in directions.clone().zip(&lens) {
                flow.tile::<T>(BlockLabel { rim: Some((direction, turn)), ..name }, len, group);
            }
        }
        let sides = directions.map(|direction| 1 << direction).sum();
        self.places[block.index] = Some(self.members.len() as u32);
        self.members.push(Member::new(block.index, group, tile, is_introduced, sides));
    }

    /// How it is cut.
    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// The blocks that have been added, in that order, without the first `skipped`.
    pub fn blocks_after(&self, skipped: usize) -> impl ExactSizeIterator<Item = Block> {
        self.members[skipped..].iter().map(|member| self.block(member))
    }

    /// How many blocks were added before the one with this number, if that has been added.
    #[inline]
    pub fn place(&self, index: usize) -> Option<usize> {
        self.places[index].map(|place| place as usize)
    }

    /// A block's tile, for tasks of your own, and its group. Between sweeps the halo in it is out of date. If a task
    /// changes its cells, one more before the next sweep or visit passes them to the neighbours.
    pub fn tile(&self, block: &Block) -> Option<(Tile<T>, Group)> {
        self.place(block.index).map(|place| (self.members[place].tile, self.members[place].group))
    }

    /// Moves blocks between nodes to even out `costs`, which has one for each block of the layout. Blocks that have not
    /// been added are left out. See [`Flow::balance`].
    pub fn balance(&self, flow: &mut Flow, costs: &[f64]) {
        flow.attempt(|flow| flow.balance_blocks_raw(self.layout, &|index| self.tile_id(index), costs));
    }

    /// Like [`Grid::balance`], but it moves blocks if the nodes' patches are ragged, however even their loads are. Call it when
    /// [`Flow::shares`] has changed: the blocks that a slow machine gives up are strewn over all the others.
    pub fn tidy(&self, flow: &mut Flow, costs: &[f64]) {
        let (shape, tile) = (|index| self.layout.shape(index), |index| self.tile_id(index));
        flow.attempt(|flow| flow.tidy_tiles(self.layout.counts().into(), &shape, &tile, costs));
    }

    /// Weighs a [`Grid::balance`] by `costs`, and moves nothing. The new patches are judged by how they would have shared out
    /// `work`, such as each block's costs summed over the last sweeps. Use it where a move costs as much as many sweeps.
    pub fn prospect(&self, flow: &mut Flow, costs: &[f64], work: &[f64]) -> Prospect {
        let (shape, tile) = (|index| self.layout.shape(index), |index| self.tile_id(index));
        let weigh = |flow: &mut Flow| flow.weigh_moves(self.layout.counts().into(), &shape, &tile, [costs, work]);
        flow.attempt(weigh).unwrap_or_default()
    }

    /// Like [`Grid::balance`], for a grid that grows as its work spreads. Blocks that have a cost count even if they
    /// have not been added. It returns those, each with the group to [add](Grid::add) it in, so that every node keeps
    /// one compact patch.
    pub fn extend(&self, flow: &mut Flow, costs: &[f64]) -> Vec<(Block, Group)> {
        let (shape, tile) = (|index| self.layout.shape(index), |index| self.tile_id(index));
        let nodes = flow.attempt(|flow| flow.balance_tiles(self.layout.counts().into(), &shape, &tile, costs));
        self.newcomers(flow, costs, nodes.unwrap_or_default())
    }

    /// A quicker [`Grid::extend`], which moves nothing: each new block goes to the node of a block beside it. It
    /// returns `None` if one has no such neighbour, or if a node would have a tenth more than its share. Then extend.
    pub fn adjoin(&self, flow: &mut Flow, costs: &[f64]) -> Option<Vec<(Block, Group)>> {
        let nodes =
            flow.attempt(|flow| flow.adjoin_tiles(self.layout.counts().into(), &|at| self.tile_id(at), costs))??;
        Some(self.newcomers(flow, costs, nodes))
    }

    /// The blocks that have a cost and have not been added, each with a group on its node among `nodes`.
    fn newcomers(&self, flow: &Flow, costs: &[f64], nodes: Vec<usize>) -> Vec<(Block, Group)> {
        let (shares, family) = (flow.shares(), self.name.as_str().fold(0));
        let new =
            nodes.into_iter().enumerate().filter(|&(index, _)| costs[index] > 0.0 && self.places[index].is_none());
        new.map(|(index, node)| (self.layout.nth(index), shares.group(index.fold(family), node))).collect()
    }

    /// Adds one task for each block. `kernel` gets `arg`, the block, its tile with the halo as the neighbours were
    /// before this sweep, and slices for whatever else `with(block)` declares. With a halo of n cells, it can take n
    /// steps of a stencil that reaches one. Outputs in `with` should be in the block's group: the task runs at the home of
    /// the first.
    #[inline]
    pub fn sweep<P: Arg + Clone + Send + Sync + 'static, A: Accesses, R: Outcome>(
        &mut self,
        flow: &mut Flow,
        name: &'static str,
        arg: P,
        mut with: impl FnMut(&Block) -> A,
        kernel: impl for<'a> Fn(P, &Block, &mut [T], A::Slices<'a>) -> R + Clone + Send + Sync + 'static,
    ) {
        let mut all = Vec::from_iter(self.members.iter().map(|member| Some(with(&self.block(member)))));
        let key = all.iter().enumerate().fold(0, |key, (place, others)| {
            let mut hash = place as u64;
            others.list(&mut |Access { tile, mode }| hash = (u64::from(tile) << 2 | mode as u64).fold(hash));
            hash.fold(key)
        });
        let visits = self.begin_sweep(flow, arg.fold(name.fold(0)), key, |place, _, list| {
            all[place].list(&mut |access| list.push(access));
        });
        self.end_sweep(flow, visits, name, arg, |place, _| all[place].take().expect("it is visited once"), kernel);
    }

    /// Like [`Grid::sweep`], for a grid of very many blocks. A node calls `with` for all blocks only when `name` and
    /// `key` are new, and otherwise just for its own blocks and those next to them.
    ///
    /// So for one name and key, `with` must always give a block the same accesses, or the run fails. If it takes two
    /// tiles in turn, the turn is the key. If it never changes, pass `()`. Blocks may be added at any time.
    #[inline]
    pub fn sweep_keyed<P: Arg + Clone + Send + Sync + 'static, A: Accesses, R: Outcome>(
        &mut self,
        flow: &mut Flow,
        name: &'static str,
        arg: P,
        key: impl Arg,
        with: impl Fn(&Block) -> A,
        kernel: impl for<'a> Fn(P, &Block, &mut [T], A::Slices<'a>) -> R + Clone + Send + Sync + 'static,
    ) {
        let (fingerprint, key) = (arg.fold(name.fold(0)), key.fold(name.fold(1)));
        let visits = self.begin_sweep(flow, fingerprint, key, |_, block, list| {
            with(block).list(&mut |access| list.push(access));
        });
        self.end_sweep(flow, visits, name, arg, |_, block| with(block), kernel);
    }

    /// Adds one task for each block, with just the accesses that `with` gives for the block and its [tile](Grid::tile).
    /// It fills no halo, so it suits work on the tiles beside the grid, such as taking a copy. Each block whose cells it
    /// changes costs one more task before the next sweep or visit, which passes them to the neighbours.
    ///
    /// As in [`Grid::sweep_keyed`], a node mostly calls `with` for its own blocks alone. So for one `name`, it must always
    /// give a block the same accesses.
    pub fn for_each<P: Arg + Clone + Send + Sync + 'static, A: Accesses, R: Outcome>(
        &self,
        flow: &mut Flow,
        name: &'static str,
        arg: P,
        with: impl Fn(&Block, Tile<T>) -> A,
        kernel: impl for<'a> Fn(P, &Block, A::Slices<'a>) -> R + Clone + Send + Sync + 'static,
    ) {
        let accesses = |place: usize| with(&self.block(&self.members[place]), self.members[place].tile);
        let sweep = self.as_sweep(arg.fold(name.fold(0)), name.fold(2));
        let mut visits = flow.begin_sweep(sweep, &|_| None, &mut |place, list| {
            accesses(place as usize).list(&mut |access| list.push(access));
        });
        while let Some(place) = visits.next(flow) {
            let (block, kernel) = (self.block(&self.members[place]), kernel.clone());
            flow.task_with(name, arg.clone(), accesses(place), move |arg, slices| kernel(arg, &block, slices));
        }
    }

    /// All of a grid's sweeps are of one series, so that they may write the same tiles.
    fn as_sweep(&self, fingerprint: u64, key: u64) -> Sweep {
        let series = self.members.first().map_or(0, |first| first.tile.id().into());
        Sweep { series, key, fingerprint, tasks: self.members.len() as u32 }
    }

    /// Has the blocks that other tasks have changed write their latest rims again.
    fn pass_on_changes(&mut self, flow: &mut Flow) {
        let Some((first, last)) = self.members.first().zip(self.members.last()) else { return };
        for tile in flow.changes.unsent(first.tile.id()..=last.tile.id()) {
            let Ok(place) = self.members.binary_search_by_key(&tile, |member| member.tile.id()) else { continue };
            if place >= self.swept {
                flow.changes.sent(tile);
                self.members[place].is_introduced = true;
                continue;
            }
            let (member, last) = (&self.members[place], 1 - self.sweeps % 2);
            let (_, with, tile, rims) = member.accesses(last, None::<Read<T>>, last);
            self.task(flow, "rims", (), self.block(member), (Default::default(), with, tile, rims), |(), _, _, _| ());
        }
    }

    /// Introduces the new blocks, and begins a sweep. `others` lists the accesses that a member has beside the grid's.
    fn begin_sweep(
        &mut self,
        flow: &mut Flow,
        fingerprint: u64,
        key: u64,
        others: impl Fn(usize, &Block, &mut Vec<Access>),
    ) -> Visits {
        self.pass_on_changes(flow);
        let (turn, new) = (self.sweeps % 2, self.swept..self.members.len());
        for member in self.members[new.clone()].iter().filter(|member| member.is_introduced) {
            let accesses = member.accesses(turn, None::<Read<T>>, 1 - turn);
            self.task(flow, "rims", (), self.block(member), accesses, |(), _, _, _| ());
        }
        self.link_new(|place, member| place < new.start || member.is_introduced);
        // The links follow from how many members there are, and how many of those are new.
        let own = |place: u32| Some(self.members[place as usize].tile.id());
        flow.begin_sweep(self.as_sweep(fingerprint, (turn, new).fold(key)), &own, &mut |place, list| {
            let member = &self.members[place as usize];
            let (halo, (), tile, rims) = member.accesses(1 - turn, (), turn);
            halo.list(&mut |access| list.push(access));
            others(place as usize, &self.block(member), list);
            (tile, rims).list(&mut |access| list.push(access));
        })
    }

    /// Adds the tasks that this node has to see, of the sweep that has begun.
    #[inline]
    fn end_sweep<P: Arg + Clone + Send + Sync + 'static, A: Accesses, R: Outcome>(
        &mut self,
        flow: &mut Flow,
        mut visits: Visits,
        name: &'static str,
        arg: P,
        mut with: impl FnMut(usize, &Block) -> A,
        kernel: impl for<'a> Fn(P, &Block, &mut [T], A::Slices<'a>) -> R + Clone + Send + Sync + 'static,
    ) {
        let turn = self.sweeps % 2;
        while let Some(place) = visits.next(flow) {
            let (member, block) = (&self.members[place], self.block(&self.members[place]));
            let accesses = member.accesses(1 - turn, with(place, &block), turn);
            self.task(flow, name, arg.clone(), block, accesses, kernel.clone());
        }
        self.link_new(|_, _| true);
        (self.swept, self.sweeps) = (self.members.len(), self.sweeps + 1);
    }

    /// Like [`Grid::sweep`] for one block, such as the one that holds a source. Its halo is as the neighbours are now,
    /// and later tasks see its changes in theirs.
    pub fn visit<P: Arg + Clone + Send + Sync + 'static, A: Accesses, R: Outcome>(
        &mut self,
        flow: &mut Flow,
        name: &'static str,
        arg: P,
        block: &Block,
        with: A,
        kernel: impl for<'a> Fn(P, &Block, &mut [T], A::Slices<'a>) -> R + Clone + Send + Sync + 'static,
    ) {
        let Some(place) = self.place(block.index) else {
            return flow.refuse(anyhow!(
                "grid `{}` has no block at {},{}; add it first",
                self.name,
                block.row,
                block.col
            ));
        };
        if self.swept < self.members.len() {
            self.fill_halos(flow);
        }
        self.pass_on_changes(flow);
        let (member, last) = (&self.members[place], 1 - self.sweeps % 2);
        self.task(flow, name, arg, self.block(member), member.accesses(last, with, last), kernel);
    }

    /// A sweep that changes no cell, and so leaves every halo up to date.
    pub fn fill_halos(&mut self, flow: &mut Flow) {
        self.sweep_keyed(flow, "halo", (), (), |_| None::<Read<T>>, |(), _, _, _| ());
    }

    #[inline]
    fn task<P: Arg + Clone + Send + Sync + 'static, A: Accesses, R: Outcome>(
        &self,
        flow: &mut Flow,
        name: &'static str,
        arg: P,
        block: Block,
        accesses: BlockAccesses<T, A>,
        kernel: impl for<'a> Fn(P, &Block, &mut [T], A::Slices<'a>) -> R + Clone + Send + Sync + 'static,
    ) {
        let (layout, reach) = (self.layout, self.reach.clone());
        flow.task_with(name, arg, accesses, move |arg, (halo, others, cells, rims)| {
            let reach = reach.as_deref().unwrap_or_default();
            fill_halo(&layout, &block, reach, halo, cells);
            let outcome = kernel(arg, &block, cells, others);
            fill_rims(&block, reach, cells, rims);
            outcome
        });
        self.tile_id(block.index).into_iter().for_each(|tile| flow.changes.sent(tile));
    }

    /// Replaces every value by `rule` of the values around it in its layer, all at once.
    pub fn stencil(
        &mut self,
        flow: &mut Flow,
        name: &'static str,
        rule: impl Fn(Around<'_, T>) -> T + Clone + Send + Sync + 'static,
    ) {
        self.sweep_keyed(
            flow,
            name,
            (),
            (),
            |_| None::<Read<T>>,
            move |(), block, cells, _| apply(block, cells, &rule),
        );
    }

    /// The first layer of the whole grid, row by row, on every node: for small grids. Blocks not added read as zeros.
    pub fn read(&self, flow: &mut Flow) -> Result<Vec<T>> {
        let (rows, cols) = self.layout.cells;
        let mut all = vec![T::zeroed(); rows * cols];
        for member in &self.members {
            let (block, cells) = (self.block(member), flow.read(member.tile)?);
            for row in 0..block.rows {
                let line = &cells[block.at(0, row as isize, 0)..][..block.cols];
                all[(block.row + row) * cols + block.col..][..block.cols].copy_from_slice(line);
            }
        }
        Ok(all)
    }

    /// Makes the grid's final value the result file `file`, in the format that `numpy.load` reads. Its shape is rows
    /// by columns, with layers first if there are several.
    pub fn export_npy(&self, flow: &mut Flow, file: &str)
    where
        T: npy::Number,
    {
        flow.attempt(|flow| self.export_npy_raw(flow, T::DESCR, file));
    }

    /// [`Grid::export_npy`] for items that NumPy describes as `descr`.
    pub fn export_npy_raw(&self, flow: &mut Flow, descr: &str, file: &str) -> Result<()> {
        let (Layout { cells: (rows, cols), layers, .. }, size) = (self.layout, size_of::<T>());
        ensure!(self.members.len() == self.places.len(), "grid `{}` can't be exported: it lacks blocks", self.name);
        let first = flow.write_npy_header(file, descr, &[layers, rows, cols][usize::from(layers == 1)..])?;
        for member in &self.members {
            let (block, tile) = (self.block(member), member.tile);
            for layer in 0..layers {
                let (start, bytes) = (block.at(layer, 0, 0) * size, block.cols * size);
                let (stride, file_stride) = (block.pitch() * size, cols * size);
                let offset = first + (((layer * rows + block.row) * cols + block.col) * size) as u64;
                let lines = Rows { start, count: block.rows, bytes, stride, file_stride };
                flow.export_rows_raw(tile.id(), lines, file, offset)?;
            }
        }
        Ok(())
    }

    #[inline]
    fn block(&self, member: &Member<T>) -> Block {
        self.layout.nth(member.index)
    }

    fn tile_id(&self, block: usize) -> Option<TileId> {
        self.place(block).map(|place| self.members[place].tile.id())
    }

    fn neighbours(&self, place: usize) -> [Option<usize>; 8] {
        self.layout.neighbours(self.members[place].index).map(|index| self.place(index?))
    }

    /// Lets the new members and their neighbours read each other's rims, as far as those have been written.
    fn link_new(&mut self, has_rims: impl Fn(usize, &Member<T>) -> bool) {
        for place in self.swept..self.members.len() {
            for (direction, neighbour) in self.neighbours(place).into_iter().enumerate() {
                let Some(neighbour) = neighbour else { continue };
                for (reader, writer, side) in [(place, neighbour, direction), (neighbour, place, 7 - direction)] {
                    if has_rims(writer, &self.members[writer]) {
                        let rims = self.members[writer].rims(7 - side).expect("it has this neighbour");
                        self.members[reader].link(side, rims);
                    }
                }
            }
        }
    }
}

/// The values around one cell, indexed by (rows down, columns right) from it, as far as the halo reaches.
#[derive(Clone, Copy)]
pub struct Around<'a, T> {
    cells: &'a [T],
    at: usize,
    pitch: usize,
    halo: usize,
    /// The cell's row in the grid.
    pub row: usize,
    /// The cell's column in the grid.
    pub col: usize,
}

impl<T> Index<(isize, isize)> for Around<'_, T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, (down, right): (isize, isize)) -> &T {
        let reach = down.unsigned_abs().max(right.unsigned_abs());
        assert!(reach <= self.halo, "the stencil reaches past the halo; widen it with Layout::halo");
        &self.cells[self.at.wrapping_add_signed(down * self.pitch as isize + right)]
    }
}

/// Applies a stencil in place. A new row waits in a ring until no later row needs the old one.
fn apply<T: Pod>(block: &Block, cells: &mut [T], rule: &impl Fn(Around<'_, T>) -> T) {
    let Block { rows, cols, halo, .. } = *block;
    let mut ring = vec![T::zeroed(); (halo + 1) * cols];
    let slot = |row: usize| row % (halo + 1) * cols..(row % (halo + 1) + 1) * cols;
    for layer in 0..block.layers {
        for row in 0..rows + halo {
            if row < rows {
                let (first, pitch) = (block.at(layer, row as isize, 0), block.pitch());
                for (col, new) in ring[slot(row)].iter_mut().enumerate() {
                    *new = rule(Around {
                        cells,
                        at: first + col,
                        pitch,
                        halo,
                        row: block.row + row,
                        col: block.col + col,
                    });
                }
            }
            if let Some(done) = row.checked_sub(halo) {
                cells[block.at(layer, done as isize, 0)..][..cols].copy_from_slice(&ring[slot(done)]);
            }
        }
    }
}
