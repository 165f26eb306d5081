//! The program's side of a node: its calls, and what they find until the node takes that in.
//!
//! Both are apart from the [`Node`](crate::Node), so that the program can walk on while workers hold that. The calls are
//! the same in every phase of the node. After any of them the driver may [hand over](crate::Node::hand_over), and it
//! must when the call returns a [`Wait`].

use std::ops::Range;

use ledgerline_core::control::{Mark, WalkEnd};
use ledgerline_core::walk::{Batch, Group, Lane, Step, Walk, WalkError};
use ledgerline_core::{NodeId, Position, TileId};

use crate::faults::SAME_CALLS;

/// Something that the program's thread waits for.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Wait {
    /// The node knows where its walk begins.
    Start,
    /// All nodes have filled the tiles that are declared before the first task.
    Go,
    /// The coordinator lets the walk through the stop at which it is held.
    Release,
    /// The window has room.
    Window,
    /// The node has started its tasks up to this position, and the window is not full.
    Started(Position),
    /// The tasks and recipes of the program's call have run, and the window is not full.
    Call,
    /// The value of a `flow.read`, which has this place in the log of reads.
    Read(Range<usize>),
    /// All of the node's tasks have finished.
    Computed,
    /// The workers have written out all its final versions.
    Collected,
    /// The end of the process.
    End,
}

/// The program's calls are not those that the restored save was cut from.
#[derive(Debug, thiserror::Error)]
#[error("node {node}'s walk differs from the one that it saved{how}. {SAME_CALLS}")]
pub struct Diverged {
    node: NodeId,
    how: String,
}

/// What the program's calls have found, and the node has yet to take in.
pub struct Findings<K> {
    pub(crate) batch: Batch<K>,
    /// The node's new tiles, each with the position after which it was declared. A listing walker notes every node's.
    pub(crate) names: Vec<(Position, TileId, String)>,
    /// Those of its own that have one byte.
    pub(crate) tiny: Vec<TileId>,
    /// The tiles that it declares or writes, each with that position. Only a listing walker notes them.
    pub(crate) written: Vec<(Position, TileId)>,
    pub(crate) marks: Vec<Mark>,
    pub(crate) position: Position,
    pub(crate) end: Option<WalkEnd>,
}

impl<K> Default for Findings<K> {
    fn default() -> Self {
        Self {
            batch: Batch::default(),
            names: Vec::new(),
            tiny: Vec::new(),
            written: Vec::new(),
            marks: Vec::new(),
            position: 0,
            end: None,
        }
    }
}

impl<K> Findings<K> {
    /// How many things they hold for the engine.
    #[inline]
    pub fn len(&self) -> usize {
        self.batch.len()
    }

    /// Whether they hold nothing for the engine.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.batch.is_empty()
    }
}

/// The program's calls, which each move a [`Walk`] on and add to the [`Findings`].
pub struct Walker {
    me: NodeId,
    /// Whether the first step must wait until all nodes have filled their tiles.
    holds_first_step: bool,
    lists_outputs: bool,
    /// The lane of the call that the program is making.
    lane: Lane,
    /// Whether that call has given the program's thread anything to run.
    has_share: bool,
}

impl Walker {
    pub(crate) fn computing(me: NodeId, holds_first_step: bool) -> Self {
        Self { me, holds_first_step, lists_outputs: false, lane: Lane::Workers, has_share: false }
    }

    /// For a node that runs no tasks, and only learns which tiles are its own, and what they are called.
    pub(crate) fn listing(me: NodeId) -> Self {
        Self { lists_outputs: true, ..Self::computing(me, false) }
    }

    /// Whether it needs the names of other nodes' tiles. If not, those may go straight to the walk.
    pub fn lists_all_tiles(&self) -> bool {
        self.lists_outputs
    }

    /// Declares the next tile. `local` gives its name and recipe, and is called only if this node needs them.
    pub fn declare<K>(
        &mut self,
        walk: &mut Walk,
        found: &mut Findings<K>,
        (bytes, group, fingerprint): (usize, Group, u64),
        local: impl FnOnce() -> (String, Option<K>),
    ) -> Result<TileId, WalkError> {
        let (position, tile) = (walk.position(), walk.tiles());
        found.batch.lane = self.lane;
        let mut local = Some(local);
        walk.declare(bytes, group, fingerprint, &mut found.batch, || {
            let (name, recipe) = local.take()?();
            found.names.push((position, tile, name));
            found.tiny.extend((bytes == 1).then_some(tile));
            self.has_share |= self.lane == Lane::Program && recipe.is_some();
            recipe
        })?;
        if self.lists_outputs {
            match local {
                // The tile may move here later.
                Some(local) => found.names.push((position, tile, local().0)),
                None => found.written.push((position, tile)),
            }
        }
        Ok(tile)
    }

    /// Ask this before each task, read, stop and end.
    #[inline]
    pub fn before_step(&mut self) -> Option<Wait> {
        std::mem::take(&mut self.holds_first_step).then_some(Wait::Go)
    }

    /// Passes a task that the walk can't skip. `kernel` is called only if this node has to run it.
    #[inline]
    pub fn task<K>(
        &mut self,
        walk: &mut Walk,
        found: &mut Findings<K>,
        step: Step,
        kernel: impl FnOnce() -> K,
    ) -> Result<(), WalkError> {
        found.batch.lane = self.lane;
        walk.task(step, &mut found.batch, || {
            self.has_share |= self.lane == Lane::Program;
            kernel()
        })?;
        found.position = walk.position();
        if self.lists_outputs {
            let own =
                step.accesses.iter().filter(|access| access.mode.is_output() && walk.owner(access.tile) == self.me);
            found.written.extend(own.map(|access| (walk.position(), access.tile)));
        }
        Ok(())
    }

    /// Waits until the node has started its tasks up to `position`. The rest of the list doesn't use the `spent` tiles.
    pub fn await_start<K>(
        &self,
        walk: &mut Walk,
        found: &mut Findings<K>,
        position: Position,
        spent: &[TileId],
    ) -> Wait {
        spent.iter().for_each(|&tile| walk.let_go(tile, &mut found.batch));
        Wait::Started(position)
    }

    /// The tasks and recipes from here to [`Walker::end_call`] run on the program's thread.
    #[inline]
    pub fn begin_call(&mut self) {
        self.lane = Lane::Program;
    }

    /// Ends such a call.
    #[inline]
    pub fn end_call(&mut self) -> Option<Wait> {
        self.lane = Lane::Workers;
        std::mem::take(&mut self.has_share).then_some(Wait::Call)
    }

    /// See [`Walk::expect_proposal`].
    pub fn expect_proposal<K>(&self, walk: &Walk, found: &mut Findings<K>, tile: TileId, position: Position) {
        walk.expect_proposal(tile, position, &mut found.batch);
    }

    /// Passes a `flow.read`. After the wait, the node has [its value](crate::Node::take_value).
    pub fn read<K>(&mut self, walk: &mut Walk, found: &mut Findings<K>, tile: TileId) -> Result<Wait, WalkError> {
        let place = walk.read(tile, &mut found.batch)?;
        found.position = walk.position();
        Ok(Wait::Read(place))
    }

    /// The walk is [at a stop](Walk::at_stop), just after the call that `what` describes.
    pub fn stop<K>(
        &mut self,
        walk: &mut Walk,
        found: &mut Findings<K>,
        what: impl Fn() -> String,
    ) -> Result<(), Diverged> {
        let stop = walk.stop(&mut found.batch);
        found.position = walk.position();
        found.marks.extend(stop.mark.map(|hash| Mark { position: walk.position(), hash, what: what() }));
        if stop.differs_from_save { Err(self.diverged(format!(", at or before {}", what()))) } else { Ok(()) }
    }

    /// Has the nodes compare their walks here too, just after the task that `what` describes.
    pub fn mark<K>(&self, walk: &Walk, found: &mut Findings<K>, what: String) {
        found.marks.extend(walk.extra_mark().map(|hash| Mark { position: walk.position(), hash, what }));
    }

    /// Ends the list. After the wait, the node can [collect](crate::Node::collect) its results.
    pub fn end<K>(&mut self, walk: &Walk, found: &mut Findings<K>) -> Result<Wait, Diverged> {
        let early = || self.diverged(format!(": it ends early, after task {}", walk.tasks()));
        found.end = Some(walk.end(&mut found.batch).ok_or_else(early)?);
        Ok(Wait::Computed)
    }

    fn diverged(&self, how: String) -> Diverged {
        Diverged { node: self.me, how }
    }
}
