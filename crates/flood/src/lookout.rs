//! Waking blocks in time for long batches.
//!
//! Water can move a cell in each step, but hardly ever does. So before long batches, only the blocks wake that it can reach in
//! usual ones, and those that it is seen to approach. If it comes to a sleeping block all the same, the batches are repeated
//! exactly, and from then on all blocks wake that it could reach. No result depends on any of this. See journal/long-batches.md.

use std::collections::BTreeSet;

use ledgerline_flood_io::Window;

use crate::Model;
use crate::clock::LONG_BATCH;
use crate::survey::{self, Survey};

/// Water is taken to go on approaching a block at up to this many times the speed that it had in the last batch.
const QUICKENING: usize = 2;

/// Chooses the blocks.
pub struct Lookout {
    /// Each block's [gap](Survey::gap) at the last survey. It is empty if all blocks are awake anyway.
    gaps: Vec<Option<usize>>,
    /// The steps up to that survey.
    steps: usize,
    /// Once it takes no more chances: the blocks that water can reach from an inflow or a level.
    around_sources: Option<BTreeSet<usize>>,
}

impl Lookout {
    /// Before the first survey.
    pub fn new(model: &Model) -> Self {
        let blocks = if model.settings.rains { 0 } else { model.settings.layout.blocks().len() };
        let mut lookout = Self { gaps: vec![None; blocks], steps: 0, around_sources: None };
        // Water that came early to a culvert or a pump would not be seen to leave it.
        if !model.chains.all.is_empty() || !model.pumps.parts.first.is_empty() {
            lookout.take_no_chances(model);
        }
        lookout
    }

    /// Has all blocks wake that water could reach.
    pub fn take_no_chances(&mut self, model: &Model) {
        let around = model.edges.source_cells().flat_map(|cell| survey::blocks_far(model, Window::around([cell])));
        self.around_sources = Some(around.collect());
    }

    /// Whether water may have come to a block that was asleep.
    pub fn has_missed(&self, survey: &Survey, was_asleep: impl Fn(usize) -> bool) -> bool {
        self.around_sources.is_none()
            && (0..self.gaps.len()).any(|block| survey.gap(block) == Some(0) && was_asleep(block))
    }

    /// Takes in a survey after so many steps. Returns it with the further blocks that have to wake if batches `may_be_long`.
    pub fn follow(&mut self, survey: &Survey, steps: usize, may_be_long: bool) -> Survey {
        let (mut wider, took) = (survey.clone(), steps - std::mem::replace(&mut self.steps, steps));
        for (block, before) in self.gaps.iter_mut().enumerate() {
            let gap = survey.gap(block);
            let is_due = match (&self.around_sources, gap.zip(std::mem::replace(before, gap))) {
                (Some(around), _) => gap.is_some() || around.contains(&block),
                (None, Some((gap, before))) => QUICKENING * before.saturating_sub(gap) * 2 * LONG_BATCH >= gap * took,
                (None, None) => false,
            };
            if may_be_long && is_due {
                wider.bring_near(block);
            }
        }
        wider
    }
}
