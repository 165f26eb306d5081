//! The walk: every node's pass over the whole task list.
//!
//! A version's *owner* is the node that wrote it, and a group's *home* is the node that writes its tiles next. A task
//! runs at the home of its first output. The walk looks only at those: the node runs the task, or owes it a version, or
//! just notes the outputs' new versions and owner. What concerns the node goes into a [`Batch`] for its
//! [`Engine`](crate::Engine).
//!
//! ```
//! use ledgerline_core::walk::{Batch, Group, Step, Walk};
//! use ledgerline_core::{Access, Mode};
//!
//! // Three tiles on three nodes, and one task that reads tile 0 to update tile 1.
//! let accesses = [Access { tile: 0, mode: Mode::Read }, Access { tile: 1, mode: Mode::Update }];
//! let step = Step { fingerprint: 7, accesses: &accesses };
//! let skipped = [0, 1, 2].map(|node| {
//!     let (mut walk, mut batch) = (Walk::new(node, 3, None), Batch::<()>::default());
//!     for group in 0..3 {
//!         walk.declare(8, Group::from(group), 0, &mut batch, || None).unwrap();
//!     }
//!     walk.skip(step).unwrap()
//! });
//! // Node 0 owes tile 0, node 1 runs the task, and node 2 has nothing to do.
//! assert_eq!(skipped, [false, false, true]);
//! ```

mod moves;
mod shift;
mod split;
mod sweep;
mod table;

use std::ops::Range;

use self::moves::{Groups, Moves};
use self::split::Split;
pub use self::sweep::Sweep;
use self::sweep::Sweeps;
use self::table::{Table, TileState};
use crate::control::{RunLayout, Spillover, WalkEnd};
use crate::engine::place_in_log;
use crate::manifest::Cut;
use crate::names::MAX_TILE_BYTES;
use crate::stamp::GOLDEN;
use crate::{Access, Mode, Name, NodeId, Position, TileId};

/// The largest tile that `flow.read` takes. Saves hold each segment of the log of reads like a tile, and a segment may
/// have some small values before a large one.
pub const MAX_READ_BYTES: usize = MAX_TILE_BYTES - (1 << 20);

/// The walk stops at least this often, so that the node can say how far it has got, and the shares can shift.
const STOP_EVERY: Position = 1 << 13;

/// Tiles of one group share a home. A task runs at the home of its first output's group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Group {
    id: u64,
    node: u64,
    /// Whether `node` was chosen with the nodes' shares in mind.
    exact: bool,
}

impl Group {
    /// Group `id`, placed by hand on `node` (modulo the number of nodes). The id must not depend on the number of
    /// nodes, and must always be given the same node. While that node's machine is slow, the group may go to another.
    pub fn on(id: u64, node: usize) -> Self {
        Self { id, node: node as u64, exact: false }
    }

    /// Like [`Group::on`], for a placement that already follows the nodes' shares. The group goes to `node` in any case.
    pub fn exactly_on(id: u64, node: usize) -> Self {
        Self { id, node: node as u64, exact: true }
    }

    /// The number that identifies it.
    pub fn id(self) -> u64 {
        self.id
    }

    fn node_among(self, nodes: NodeId, spillover: &Spillover) -> NodeId {
        // A division takes as long as the rest of a declaration.
        let node = if self.node < nodes.into() { self.node } else { self.node % u64::from(nodes) } as NodeId;
        if self.exact { node } else { spillover.node_of(self.id, node) }
    }
}

/// Group g lives on node g mod N.
impl From<u64> for Group {
    fn from(id: u64) -> Self {
        Self { id, node: id, exact: false }
    }
}

/// A task, as the walk sees it.
#[derive(Clone, Copy, Debug)]
pub struct Step<'a> {
    /// The hash of its kernel and arguments.
    pub fingerprint: u64,
    /// Its accesses, in declared order.
    pub accesses: &'a [Access],
}

/// Which threads may run a kernel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Lane {
    /// Any worker, at any later time. A recipe runs again whenever its value is needed.
    #[default]
    Workers,
    /// The program's own thread, before its call returns, because the kernel may read the program's variables. A
    /// recipe runs once, and its value is spilled like any other.
    Program,
}

/// A call that breaks the model's rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum WalkError {
    #[error("it has no output; a task must update or write at least one tile")]
    NoOutput,
    #[error("tile {0} is an output twice; list it once")]
    OutputTwice(TileId),
    #[error("tile {0} has not been declared")]
    Undeclared(TileId),
    #[error("it has {0} bytes, and a tile has from 1 byte to 1 GiB")]
    BadSize(usize),
    #[error("a run has at most 4,294,967,295 tiles")]
    TooManyTiles,
    #[error("tile {0} has {1} bytes, and at most 1,023 MiB can be read; use smaller tiles, or export it")]
    ReadTooBig(TileId, usize),
    #[error("its tiles are not those of an earlier sweep with the same key; change the key whenever they change")]
    NotAsKeyed,
    #[error("tile {0} is one of a grid's rims, which only the grid's own tasks may write")]
    PartOfSet(TileId),
}

/// A task's use of one version.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Use {
    pub name: Name,
    pub bytes: u32,
    pub owner: NodeId,
    pub mode: Mode,
    /// The running hash just after the version's writer or declaration.
    pub walk: u64,
}

/// One thing that the walk has found for this node.
#[derive(Debug)]
pub(crate) enum Op<K> {
    /// The node owns a new tile, which starts as zeros and then what `recipe` writes.
    Declare { tile: TileId, bytes: u32, recipe: Option<K>, lane: Lane, walk: u64 },
    /// The node's own task. It has no kernel if the restored save includes it.
    Task { position: Position, number: u64, uses: Range<usize>, kernel: Option<K>, lane: Lane, walk: u64 },
    /// A `flow.read`. It is `logged` if the restored save includes it.
    Read { position: Position, input: Use, logged: bool },
    /// The next read is of a proposal, which the `owner`'s task at this position writes.
    Proposal { owner: NodeId, position: Position },
    /// Another node reads one of this node's versions.
    Owe { name: Name, reader: NodeId, position: Position },
    /// Another node overwrites one of this node's versions.
    HandOver { name: Name, writer: NodeId, position: Position },
    /// A version of which this node holds a copy is overwritten, or never used again.
    Retire(Name),
    /// The list has ended, and another node owns the final version of a tile that this node delivers.
    Fetch { position: Position, input: Use },
}

/// How far a walk has got.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reached {
    pub position: Position,
    pub hash: u64,
    pub list_hash: Option<u64>,
    /// What a save's hash may differ by, since earlier releases covered less of the values.
    pub lacking: [u64; 8],
    pub tasks: u64,
    pub tiles: u32,
    pub ended: bool,
}

/// What the walk has found and the engine has yet to take in.
#[derive(Debug)]
pub struct Batch<K> {
    /// The lane of the tasks and recipes that the walk adds from now on.
    pub lane: Lane,
    pub(crate) ops: Vec<Op<K>>,
    pub(crate) uses: Vec<Use>,
    pub(crate) reached: Reached,
}

impl<K> Default for Batch<K> {
    fn default() -> Self {
        Self { lane: Lane::Workers, ops: Vec::new(), uses: Vec::new(), reached: Reached::default() }
    }
}

impl<K> Batch<K> {
    /// How many things it holds.
    pub fn len(&self) -> usize {
        self.ops.len()
    }

    /// Whether it holds nothing.
    pub fn is_empty(&self) -> bool {
        self.ops.is_empty()
    }

    /// Forgets what it holds.
    pub fn clear(&mut self) {
        self.ops.clear();
        self.uses.clear();
    }
}

/// What the walk found at a stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stop {
    /// The walk's hash, if nodes compare hashes at this position.
    pub mark: Option<u64>,
    /// Whether the restored save was cut here, from a walk with another hash.
    pub differs_from_save: bool,
}

/// One node's pass over the list.
pub struct Walk {
    me: NodeId,
    nodes: NodeId,
    /// The run's layout, how many of its shifts the walk has passed, and the shares since.
    schedule: RunLayout,
    shifts_passed: usize,
    layout: RunLayout,
    spillover: Spillover,
    /// Whether [`Walk::skip`] passes no task, and whether no task of a sweep is jumped over.
    skips_nothing: bool,
    jumps_nothing: bool,
    tiles: Table,
    groups: Groups,
    moves: Moves,
    sweeps: Sweeps,
    /// See [`Walk::let_shifts_split_groups`].
    split: Option<Split>,
    /// See [`Walk::delivered`].
    delivered: Vec<TileId>,
    position: Position,
    tasks: u64,
    list_hash: u64,
    placement_hash: u64,
    /// Of what [`Walk::note_data`] was given, or 0.
    data_hash: u64,
    /// The same without what [`Walk::note_first_value`] was given.
    earlier_data_hash: u64,
    /// Of what [`Walk::note_value`] was given, or 0.
    values_hash: u64,
    earlier_values_hash: u64,
    /// The same with what [`Walk::note_unread_value`] was given.
    wider_values_hash: u64,
    next_stop: Position,
    read_bytes: usize,
    saved_walked: Position,
    saved_hash: u64,
    /// Whether that hash leaves out the placement.
    saved_in_any_layout: bool,
    /// In a reshard, the further positions and hashes to meet, last first.
    saved_later: Vec<(Position, u64)>,
    /// The restored cut's pending positions that the walk has yet to reach, last first.
    saved_pending: Vec<Position>,
}

/// Folds a word into a hash. For a given word this is a bijection, so two hashes that differ stay different.
#[inline(always)]
pub fn absorb(hash: u64, word: u64) -> u64 {
    let mixed = (hash ^ word).wrapping_mul(GOLDEN);
    mixed ^ mixed >> 29
}

#[inline(always)]
fn absorb_access(hash: u64, access: &Access) -> u64 {
    absorb(hash, u64::from(access.tile) << 2 | access.mode as u64)
}

/// Nodes compare hashes at positions with at most six significant bits: all up to 64, then 32 for each doubling.
fn next_mark(position: Position) -> Position {
    let stride = 1 << (Position::BITS - position.leading_zeros()).saturating_sub(6);
    (position / stride + 1) * stride
}

/// The first position after `position` at which every node's walk stops.
pub fn stop_after(position: Position) -> Position {
    next_mark(position).min((position + 1).next_multiple_of(STOP_EVERY))
}

/// Where the shares shift, if no walk has passed `stop`. A shift at an even position is one that release 0.3.0 made,
/// and splits no group.
pub fn shift_position(stop: Position) -> Position {
    stop | 1
}

impl Walk {
    /// The walk of node `me` of `nodes`, which skips the tasks in `restored`.
    pub fn new(me: NodeId, nodes: NodeId, restored: Option<&Cut>) -> Self {
        Self {
            me,
            nodes,
            schedule: RunLayout::equal(nodes),
            shifts_passed: 0,
            layout: RunLayout::equal(nodes),
            spillover: Spillover::new(&RunLayout::equal(nodes)),
            skips_nothing: false,
            jumps_nothing: false,
            tiles: Table::default(),
            groups: Groups::default(),
            moves: Moves::default(),
            sweeps: Sweeps::default(),
            split: None,
            delivered: Vec::new(),
            position: 0,
            tasks: 0,
            list_hash: GOLDEN,
            placement_hash: 0,
            data_hash: 0,
            earlier_data_hash: 0,
            values_hash: 0,
            earlier_values_hash: 0,
            wider_values_hash: 0,
            next_stop: 1,
            read_bytes: 0,
            saved_walked: restored.map_or(0, |cut| cut.walked),
            saved_hash: restored.map_or(0, |cut| cut.walk_hash),
            saved_in_any_layout: false,
            saved_later: Vec::new(),
            saved_pending: restored.map_or_else(Vec::new, |cut| cut.pending.iter().rev().copied().collect()),
        }
    }

    /// The same walk with the nodes and shares of `layout`. Call it before any tile is declared.
    #[must_use]
    pub fn in_layout(self, layout: &RunLayout) -> Self {
        let (schedule, layout) = (layout.clone(), layout.after(0));
        Self { nodes: layout.nodes(), spillover: Spillover::new(&layout), schedule, layout, ..self }
    }

    /// Takes on the further shifts of `layout`. None may come before the walk's next stop.
    pub fn follow(&mut self, layout: &RunLayout) {
        if layout.shifts().len() > self.schedule.shifts().len() {
            self.schedule = layout.clone();
        }
    }

    /// The same walk for a reshard. At each of the `cuts`' positions, which ascend, it must meet their [`Cut::list_hash`].
    #[must_use]
    pub fn expecting(self, cuts: &[(Position, u64)]) -> Self {
        let mut saved_later = Vec::from_iter(cuts.iter().rev().copied());
        let (saved_walked, saved_hash) = saved_later.pop().unwrap_or_default();
        Self { saved_walked, saved_hash, saved_later, saved_in_any_layout: true, ..self }
    }

    /// The run's nodes, and their shares at this position.
    pub fn layout(&self) -> &RunLayout {
        &self.layout
    }

    /// A walk that owns nothing and so skips everything. It checks the calls, and tracks versions and hashes.
    pub fn observer(nodes: NodeId) -> Self {
        Self::new(NodeId::MAX, nodes, None)
    }

    /// An observer whose caller wants to see every task.
    pub fn skipping_nothing(nodes: NodeId) -> Self {
        Self { jumps_nothing: true, ..Self::skipping_only_in_sweeps(nodes) }
    }

    /// An observer whose caller wants to see every task that is not in a sweep.
    pub fn skipping_only_in_sweeps(nodes: NodeId) -> Self {
        Self { skips_nothing: true, ..Self::observer(nodes) }
    }

    /// Declares the next tile. `recipe` is called only at its group's home, which owns version 0.
    #[inline]
    pub fn declare<K>(
        &mut self,
        bytes: usize,
        group: Group,
        fingerprint: u64,
        batch: &mut Batch<K>,
        recipe: impl FnOnce() -> Option<K>,
    ) -> Result<TileId, WalkError> {
        let owner = self.home_of(group);
        let (tile, walk) = self.add_tile(bytes, group, fingerprint, owner)?;
        if owner == self.me {
            self.delivered.push(tile);
            batch.ops.push(Op::Declare { tile, bytes: bytes as u32, recipe: recipe(), lane: batch.lane, walk });
        }
        batch.reached.tiles = self.tiles();
        Ok(tile)
    }

    /// Declares the next tile if it is another node's and breaks no rule. If not, call [`Walk::declare`].
    #[inline]
    pub fn skip_tile(&mut self, bytes: usize, group: Group, fingerprint: u64) -> Option<TileId> {
        let owner = Some(self.home_of(group)).filter(|&home| home != self.me)?;
        self.add_tile(bytes, group, fingerprint, owner).ok().map(|(tile, _)| tile)
    }

    #[inline]
    fn home_of(&self, group: Group) -> NodeId {
        self.moves.home_of(group.id).unwrap_or_else(|| self.node_of(group))
    }

    /// Returns the new tile, and the hash that travels with its first version.
    #[inline]
    fn add_tile(
        &mut self,
        bytes: usize,
        group: Group,
        fingerprint: u64,
        owner: NodeId,
    ) -> Result<(TileId, u64), WalkError> {
        if bytes == 0 || bytes > MAX_TILE_BYTES {
            return Err(WalkError::BadSize(bytes));
        }
        let tile = Some(self.tiles()).filter(|&tile| tile < TileId::MAX).ok_or(WalkError::TooManyTiles)?;
        self.groups.push(group.id);
        if let Some(split) = &mut self.split {
            split.declare(group);
        }
        self.list_hash = absorb(self.list_hash, absorb(absorb(!fingerprint, bytes as u64), group.id));
        self.placement_hash = absorb(self.placement_hash, owner.into());
        Ok((tile, self.tiles.push(bytes as u32, owner, self.running_hash())))
    }

    /// Makes a *set* of the next tiles, which must be of one group and have these sizes. A task that writes one of them
    /// must list them all as outputs, in a row. Each node then keeps one record for all, in place of up to eight.
    pub fn tie(&mut self, sizes: &[usize]) {
        // Such a shift would give them different homes.
        if self.split.is_none() {
            self.tiles.tie(sizes);
        }
    }

    /// Makes the node that `group` names its new home, for the tiles that it has and those declared in it later. No
    /// version changes its owner. A move is part of the placement, and not of the list.
    pub fn place(&mut self, group: Group) {
        self.rehome(group.id, self.node_of(group), None);
    }

    /// `origin` is where the program had put the group, if a shift takes it from there.
    fn rehome(&mut self, group: u64, home: NodeId, origin: Option<NodeId>) {
        for tile in self.moves.record(group, home, origin, &self.groups).into_iter().flatten() {
            self.set_home(tile, home);
        }
        self.placement_hash = [self.position, group, home.into()].into_iter().fold(self.placement_hash, absorb);
    }

    /// Gives a declared tile's later versions one byte. The next task must overwrite it without reading it.
    pub fn shrink(&mut self, tile: TileId) {
        self.tiles.shrink(tile);
    }

    /// No later task or read uses this tile, so this node's copy can go, as it would at the list's end. That of a
    /// tile which it delivers stays, for the results.
    pub fn let_go<K>(&mut self, tile: TileId, batch: &mut Batch<K>) {
        if self.tiles.is_copied(tile) && !self.delivers(tile) {
            self.tiles.set_copied(tile, false);
            batch.ops.push(Op::Retire(self.current(tile)));
        }
    }

    /// Passes a task if it doesn't concern this node, and says whether it did. If not, call [`Walk::task`].
    #[inline(always)]
    pub fn skip(&mut self, step: Step) -> Result<bool, WalkError> {
        let mut concerned = self.skips_nothing;
        for access in step.accesses {
            let state = self.state(access.tile)?;
            concerned |=
                (state.owner == self.me) | (((state.home == self.me) | state.has_copy()) & access.mode.is_output());
        }
        if !concerned {
            self.advance(step)?;
        }
        Ok(!concerned)
    }

    /// Passes any task. `kernel` is called only if this node has to run it.
    pub fn task<K>(&mut self, step: Step, batch: &mut Batch<K>, kernel: impl FnOnce() -> K) -> Result<(), WalkError> {
        let first = batch.uses.len();
        let checked = step.accesses.iter().try_for_each(|&access| self.used(access).map(|u| batch.uses.push(u)));
        let runner = checked.and_then(|()| self.advance(step)).inspect_err(|_| batch.uses.truncate(first))?;
        let position = self.position;
        if runner == self.me {
            batch.uses[first..].iter().for_each(|used| self.note_copy(used.name.tile));
            let kernel = (!self.is_saved(position)).then(kernel);
            let uses = first..batch.uses.len();
            batch.ops.push(Op::Task {
                position,
                number: self.tasks,
                uses,
                kernel,
                lane: batch.lane,
                walk: self.running_hash(),
            });
        } else {
            for used in batch.uses[first..].iter().filter(|used| used.owner == self.me && !used.mode.is_output()) {
                batch.ops.push(Op::Owe { name: used.name, reader: runner, position });
            }
            for used in batch.uses.drain(first..).filter(|used| used.mode.is_output()) {
                if used.owner == self.me {
                    batch.ops.push(Op::HandOver { name: used.name, writer: runner, position });
                } else if self.tiles.set_copied(used.name.tile, false) {
                    batch.ops.push(Op::Retire(used.name));
                }
            }
        }
        self.publish(batch);
        Ok(())
    }

    /// The next call reads `tile`, into which the task at `position` has put a value that may depend on its process.
    pub fn expect_proposal<K>(&self, tile: TileId, position: Position, batch: &mut Batch<K>) {
        if self.me < self.nodes && self.owner(tile) != self.me {
            batch.ops.push(Op::Proposal { owner: self.owner(tile), position });
        }
    }

    /// Passes a `flow.read`, and returns where its value is, or will be, in the log of reads.
    pub fn read<K>(&mut self, tile: TileId, batch: &mut Batch<K>) -> Result<Range<usize>, WalkError> {
        let input = self.used(Access { tile, mode: Mode::Read })?;
        let bytes = input.bytes as usize;
        if bytes > MAX_READ_BYTES {
            return Err(WalkError::ReadTooBig(tile, bytes));
        }
        self.position += 1;
        self.list_hash = absorb(self.list_hash, !u64::from(tile));
        let place = place_in_log(self.read_bytes, bytes);
        self.read_bytes = place.end;
        if self.me < self.nodes {
            self.note_copy(tile);
            let logged = self.is_saved(self.position);
            batch.ops.push(Op::Read { position: self.position, input, logged });
        }
        self.publish(batch);
        Ok(place)
    }

    /// Folds in something else that all nodes must agree on, such as an export.
    pub fn note(&mut self, fingerprint: u64) {
        self.list_hash = absorb(self.list_hash, fingerprint);
    }

    /// Folds in data that each node has loaded for itself. Nodes compare it, but it is no part of the list's hash.
    pub fn note_data(&mut self, digest: u64) {
        self.data_hash = absorb(self.data_hash, digest);
        self.earlier_data_hash = absorb(self.earlier_data_hash, digest);
    }

    /// Like [`Walk::note_data`], for what a recipe makes, which older saves of one node don't cover.
    pub fn note_first_value(&mut self, digest: u64) {
        self.data_hash = absorb(self.data_hash, digest);
    }

    /// Like [`Walk::note_data`], for a value that older saves don't cover, or cover by the digest `earlier`.
    pub fn note_value(&mut self, digest: u64, earlier: u64) {
        self.values_hash = absorb(self.values_hash, digest);
        self.note_unread_value(digest, earlier);
    }

    /// For a value that only older saves cover, since no task reads it. Nodes don't compare it.
    pub fn note_unread_value(&mut self, digest: u64, earlier: u64) {
        self.wider_values_hash = absorb(self.wider_values_hash, digest);
        self.earlier_values_hash = absorb(self.earlier_values_hash, earlier);
    }

    /// Whether [`Walk::stop`] is due. Check after every task and read.
    #[inline(always)]
    pub fn at_stop(&self) -> bool {
        self.position == self.next_stop
    }

    /// Looks at the hash, brings `batch` up to date, and then makes the shifts that are due.
    pub fn stop<K>(&mut self, batch: &mut Batch<K>) -> Stop {
        self.publish(batch);
        let (position, hash) = (self.position, self.walk_hash());
        while self.schedule.shifts().nth(self.shifts_passed) == Some(position) {
            self.shifts_passed += 1;
            self.shift(self.schedule.after(self.shifts_passed));
        }
        let next_shift = self.schedule.shifts().nth(self.shifts_passed).filter(|&at| at > position);
        self.next_stop = stop_after(position).min(next_shift.unwrap_or(Position::MAX));
        let differs_from_save = position == self.saved_walked && !self.is_as_saved(hash);
        if position == self.saved_walked
            && let Some(next) = self.saved_later.pop()
        {
            (self.saved_walked, self.saved_hash) = next;
        }
        if self.saved_walked > position {
            self.next_stop = self.next_stop.min(self.saved_walked);
        }
        Stop { mark: (next_mark(position - 1) == position).then_some(hash), differs_from_save }
    }

    /// A hash for the nodes to compare at this position, unless they do so anyway. No shift changes it.
    pub fn extra_mark(&self) -> Option<u64> {
        (next_mark(self.position.checked_sub(1)?) != self.position).then(|| self.running_hash())
    }

    fn is_as_saved(&self, hash: u64) -> bool {
        // Release 0.1.0 saved no hash of the data.
        let (data, values) = (self.data_hash, self.values_hash);
        if self.saved_in_any_layout {
            self.lacking().contains(&(self.saved_hash ^ self.list_hash ^ data ^ values))
        } else {
            self.lacking().contains(&(self.saved_hash ^ hash)) || self.saved_hash ^ hash == values ^ data
        }
    }

    /// Ends the list. Returns `None` if the restored save was cut from a longer one.
    pub fn end<K>(&self, batch: &mut Batch<K>) -> Option<WalkEnd> {
        let finals = self.delivered.iter().filter_map(|&tile| self.used(Access { tile, mode: Mode::Read }).ok());
        let elsewhere = finals.filter(|input| input.owner != self.me);
        batch.ops.extend((self.position + 1..).zip(elsewhere).map(|(position, input)| Op::Fetch { position, input }));
        batch.reached.ended = true;
        (batch.reached.tasks, batch.reached.tiles) = (self.tasks, self.tiles());
        (self.position >= self.saved_walked).then(|| WalkEnd {
            position: self.position,
            tasks: self.tasks,
            tiles: self.tiles(),
            list_hash: self.list_hash,
            walk_hash: self.walk_hash(),
        })
    }

    /// The position of the last task or read.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The number of the last task.
    pub fn tasks(&self) -> u64 {
        self.tasks
    }

    /// How many tiles have been declared.
    pub fn tiles(&self) -> TileId {
        self.tiles.len()
    }

    /// The node that `group` names, whether or not it has been moved since.
    pub fn node_of(&self, group: Group) -> NodeId {
        group.node_among(self.nodes, &self.spillover)
    }

    /// The tiles that this node declared, ascending. It knows their names and exports, so it writes them into the
    /// results, whichever node owns them by then.
    pub fn delivered(&self) -> &[TileId] {
        &self.delivered
    }

    /// Whether a tile is among [`Walk::delivered`].
    pub fn delivers(&self, tile: TileId) -> bool {
        self.delivered.binary_search(&tile).is_ok()
    }

    /// The home of a declared tile's group.
    pub fn home(&self, tile: TileId) -> NodeId {
        self.tiles[tile].home
    }

    /// The owner of a declared tile's current version.
    pub fn owner(&self, tile: TileId) -> NodeId {
        self.tiles[tile].owner
    }

    /// A tile's group.
    pub fn group(&self, tile: TileId) -> Result<Group, WalkError> {
        self.state(tile).map(|state| Group::exactly_on(self.groups.of(tile), state.home.into()))
    }

    /// A declared tile's size.
    pub fn bytes(&self, tile: TileId) -> usize {
        self.tiles.bytes(tile) as usize
    }

    /// A declared tile's current version.
    pub fn current(&self, tile: TileId) -> Name {
        Name { tile, version: self.written(tile).0 }
    }

    /// Pretends that `count` tasks that concern nobody have gone by, to test large task numbers.
    #[doc(hidden)]
    pub fn leap(&mut self, count: u64) {
        self.position += count;
        self.tasks += count;
        self.next_stop = self.position + 1;
    }

    /// Checks a task, numbers it, and gives its outputs their new version and owner. Returns the node that runs it.
    #[inline(always)]
    fn advance(&mut self, step: Step) -> Result<NodeId, WalkError> {
        if self.sweeps.is_under_way() {
            return self.advance_in_sweep(step);
        }
        // The task's own hash doesn't depend on the running one, so the processor overlaps successive tasks.
        let (runner, hash) = self.write_outputs(step.accesses, step.fingerprint)?;
        self.count_task(step.accesses, absorb(self.list_hash, hash));
        Ok(runner)
    }

    /// Gives the next task's outputs their new version and owner. Returns that node, and `hash` with the accesses.
    #[inline(always)]
    fn write_outputs(&mut self, accesses: &[Access], mut hash: u64) -> Result<(NodeId, u64), WalkError> {
        self.tiles.check_sets(accesses)?;
        let (number, mut runner) = (self.tasks + 1, None);
        for access in accesses {
            hash = absorb_access(hash, access);
            if access.mode.is_output() && self.tiles.is_first(access.tile) {
                let state = &mut self.tiles[access.tile];
                if std::mem::replace(&mut state.version, number) == number {
                    return Err(WalkError::OutputTwice(access.tile));
                }
                let runner = *runner.get_or_insert(state.home);
                if std::mem::replace(&mut state.owner, runner) != runner {
                    self.note_new_owner(access.tile);
                }
            }
        }
        Ok((runner.ok_or(WalkError::NoOutput)?, hash))
    }

    /// Moves past the next task, after which the list has this hash.
    #[inline(always)]
    fn count_task(&mut self, accesses: &[Access], list_hash: u64) {
        self.list_hash = list_hash;
        for access in accesses.iter().filter(|access| access.mode.is_output()) {
            let record = self.tiles.record(access.tile);
            self.tiles.written_by[record] = self.running_hash();
        }
        self.position += 1;
        self.tasks += 1;
    }

    /// A declared tile's current version, and the running hash just after its writer or declaration.
    #[inline]
    fn written(&self, tile: TileId) -> (u64, u64) {
        self.written_in(self.tiles.record(tile))
    }

    /// The same for all tiles of a record.
    #[inline]
    fn written_in(&self, record: usize) -> (u64, u64) {
        let state = &self.tiles.states[record];
        // The walk visits all of this node's tasks.
        let swept = if state.owner == self.me { None } else { self.sweeps.newest(record, self.tasks) };
        swept.filter(|swept| swept.0 > state.version).unwrap_or((state.version, self.tiles.written_by[record]))
    }

    #[inline(always)]
    fn state(&self, tile: TileId) -> Result<&TileState, WalkError> {
        self.tiles.get(tile).ok_or(WalkError::Undeclared(tile))
    }

    #[inline]
    fn used(&self, Access { tile, mode }: Access) -> Result<Use, WalkError> {
        let state = self.state(tile)?;
        let (version, walk) = self.written(tile);
        Ok(Use { name: Name { tile, version }, bytes: self.tiles.bytes(tile), owner: state.owner, mode, walk })
    }

    /// Whether the restored save includes this node's own `position`. Positions must be asked for in order.
    fn is_saved(&mut self, position: Position) -> bool {
        position <= self.saved_walked && self.saved_pending.pop_if(|pending| *pending == position).is_none()
    }

    /// The hash of the walk so far, without the placement.
    #[inline(always)]
    pub fn running_hash(&self) -> u64 {
        self.list_hash ^ self.data_hash ^ self.values_hash
    }

    fn walk_hash(&self) -> u64 {
        absorb(self.list_hash, self.placement_hash) ^ self.data_hash ^ self.values_hash
    }

    /// Release 0.2.0 saved no hash of the values, and the saves of 0.3.0 have the earlier one. Up to 0.4.0, a lone
    /// node saved no hash of first values, and the hash took in some unread values.
    fn lacking(&self) -> [u64; 8] {
        let (values, first) = (self.values_hash, self.data_hash ^ self.earlier_data_hash);
        let (earlier, wider) = (values ^ self.earlier_values_hash, values ^ self.wider_values_hash);
        [0, values, earlier, wider, first, first ^ values, first ^ earlier, first ^ wider]
    }

    fn publish<K>(&self, batch: &mut Batch<K>) {
        let (position, hash, tasks, tiles) = (self.position, self.walk_hash(), self.tasks, self.tiles());
        let (list_hash, lacking) = (Some(self.running_hash()), self.lacking());
        batch.reached = Reached { position, hash, list_hash, lacking, tasks, tiles, ended: false };
    }
}
