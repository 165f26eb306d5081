//! A member of the wave as the run's own list has it: a few tiles in one group, and the tasks on those.

use std::sync::Arc;

use ledgerline::{Arg, Flow, Group, Result, ScratchTiles, Shares, Tile};

use super::leg::{Cache, Leg, Status, Summary};
use super::member::Ended;
use super::pacing::Course;
use super::{Common, named, sizing};
use crate::Model;
use crate::solve::Unstable;
use crate::watch::Kept;

/// No task on a member needs more memory than so many of its states, even while one is on its way.
const STATES_A_TASK: u64 = 3;

pub struct Entry {
    place: usize,
    fingerprint: u64,
    pub course: Course,
    pub lane: usize,
    /// A [`Status`].
    pub status: Tile<u8>,
    sights: Tile<u64>,
    state: Tile<u8>,
    /// The state's, and the others.
    tiles: [ScratchTiles; 2],
    /// It is that of this node's legs.
    cache: (usize, Cache),
}

/// The group of the member at a place, on a node.
pub fn group(shares: &Shares, place: usize, node: usize) -> Group {
    shares.group(("member", place).fold(0), node)
}

/// A run that is resumed with less memory still has the states that were sized for more, and their tasks have to run.
fn declare_state(flow: &mut Flow, tiles: &mut ScratchTiles, name: &str, bytes: u64, group: Group) -> Tile<u8> {
    flow.need_memory(STATES_A_TASK * bytes);
    flow.adding_to(tiles, |flow| flow.tile(name, bytes as usize, group))
}

impl Entry {
    /// Declares a member's tiles. Its sights are returned, since they may outlast it.
    pub fn new(
        flow: &mut Flow,
        (place, model): (usize, &Model),
        course: Course,
        (lane, group): (usize, Group),
    ) -> (Self, Kept) {
        let ([mut of_state, mut others], bytes) = (<[ScratchTiles; 2]>::default(), sizing::state_bytes(model));
        let status = flow.adding_to(&mut others, |flow| flow.tile(&model.own("status"), size_of::<Status>(), group));
        let state = declare_state(flow, &mut of_state, &model.own("state"), bytes, group);
        let sights = Kept::new(flow, model, group);
        let (fingerprint, tiles) = (model.fingerprint, [of_state, others]);
        (
            Self {
                place,
                fingerprint,
                course,
                lane,
                status,
                sights: sights.list,
                state,
                tiles,
                cache: Default::default(),
            },
            sights,
        )
    }

    /// The size of its state's tile.
    pub fn room(&self) -> u64 {
        self.state.len() as u64
    }

    /// Gives its state a larger tile.
    pub fn grow(&mut self, flow: &mut Flow, name: &str, bytes: u64) {
        let (old, old_tiles, group) = (self.state, std::mem::take(&mut self.tiles[0]), flow.group(self.status));
        self.state = declare_state(flow, &mut self.tiles[0], &format!("{name}/state"), bytes, group);
        flow.task("make room", (old.read(), self.state.write()), |(old, new)| new[..old.len()].copy_from_slice(old));
        flow.discard(old_tiles);
    }

    /// Adds a leg of so much work.
    pub fn add_leg(&mut self, flow: &mut Flow, common: &Arc<Common>, work: u64, is_urgent: bool) {
        // A node that it has left lets go of its cache with its last leg there.
        if self.cache.0 != flow.home(self.status) {
            self.cache = (flow.home(self.status), Cache::default());
        }
        let (common, place, target) = (Arc::clone(common), self.place, self.course.extend(work));
        let leg = Leg { common, place, target, nest: flow.nest(is_urgent), cache: self.cache.1.clone() };
        // A node favours a task whose last input to come is large. It would then run one member's legs ahead of the rounds.
        let accesses = (self.state.update(), self.sights.update(), self.status.update());
        flow.task_with("leg", (self.fingerprint, place, target), accesses, move |_, (state, sights, status)| {
            leg.run(bytemuck::from_bytes_mut(status), sights, state).map_err(named(&leg.common.all.members[place].name))
        });
    }

    /// Copies the summary of a member that has ended to a tile of its own.
    pub fn summary(&mut self, flow: &mut Flow, name: &str, bytes: usize) -> Tile<u8> {
        let group = flow.group(self.status);
        let summary = flow.adding_to(&mut self.tiles[1], |flow| flow.tile(&format!("{name}/summary"), bytes, group));
        flow.task("summary", (self.state.read(), summary.fill()), |(state, to)| to.copy_from_slice(&state[..to.len()]));
        summary
    }

    /// Takes its files and its sheets into the run, given the bytes of that summary.
    pub fn end(self, flow: &mut Flow, common: &Common, summary: &[u8]) -> Result<Result<Ended, Unstable>> {
        let (Summary { outcome, files }, mut start) = (postcard::from_bytes(summary)?, summary.len());
        flow.expect_files(&files);
        let end_s = common.all.members[self.place].scenario.duration_s;
        let outcome = outcome.map_err(Unstable).map(|(figures, corners)| {
            let mut sheet =
                |at: usize| Some(common.cuts.each()[at]?.unpack(flow, (self.state, &mut start), &corners[at], end_s));
            Ended { figures, sheets: [0, 1, 2].map(|at| sheet(at).unwrap_or_default()) }
        });
        self.discard(flow);
        Ok(outcome)
    }

    /// Takes the member into the run's own list, once all its legs have been heard of. `replay` makes their calls again,
    /// up to the work that it is given.
    pub fn spread<V>(self, flow: &mut Flow, replay: impl FnOnce(&mut Flow, u64) -> Result<V>) -> Result<V> {
        flow.adopt(self.state, |flow| replay(flow, self.course.kept_work())).inspect(|_| self.discard(flow))
    }

    pub fn discard(self, flow: &mut Flow) {
        self.tiles.into_iter().for_each(|tiles| flow.discard(tiles));
    }
}
