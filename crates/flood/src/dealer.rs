//! Choosing the blocks' nodes. Each node has one compact patch, and the patches follow the water.

use ledgerline::grid::{Block, Grid, Layout};
use ledgerline::{Flow, Group, Shares};
use ledgerline_flood_io::Placement;

use crate::Model;
use crate::survey::Survey;

/// What a dry block costs, as a share of one whose cells all take every step. journal/placing-by-cost.md has the measurements.
const DRY_LOAD: f64 = 0.03;
/// Loads are taken from short tasks once so many surveys in a row have had no others.
const SHORT_SURVEYS: usize = 8;
/// New patches are considered after this many usual batches, or sooner if blocks wake and the nodes' loads are uneven.
const BATCHES_A_CUT: usize = 16;
/// Sending a block's tiles to another machine takes as long as a node needs for this many steps of such a block, and so does
/// receiving them. It is 40 on one core, and several workers step faster but send no faster.
const STEPS_A_MOVE: f64 = 100.0;

/// Places blocks. Only the nodes that it chooses depend on how many there are: the list does not.
pub struct Dealer {
    layout: Layout,
    placement: Placement,
    /// The cells that each block computes in a step, or 0 while it is asleep.
    costs: Vec<f64>,
    /// The cells that each block computes in a step if it is all wet.
    cells: Vec<f64>,
    /// Each block's cost, summed over the steps since new patches were last considered.
    work: Vec<f64>,
    /// What the new patches that were turned down would have saved.
    forgone: f64,
    /// The steps of a usual batch.
    usual_steps: usize,
    /// The usual batches until the next cut.
    wait: usize,
    /// Whether a block has to wake.
    has_news: bool,
    /// Whether the flood has rain.
    rains: bool,
    /// How many surveys in a row have come after short tasks.
    short_surveys: usize,
    /// The nodes' shares at the last deal.
    shares: Option<Shares>,
}

impl Dealer {
    /// A dealer for the model's placement.
    pub fn new(model: &Model) -> Self {
        // On a GPU all blocks are in one group, and none is ever moved.
        let placement = if crate::gpu::is_used(model) { Placement::Scattered } else { model.settings.placement };
        let layout = model.settings.layout;
        let blocks = layout.blocks().len();
        let cells = layout.blocks().map(|Block { rows, halo, stride, .. }| ((rows + halo) * stride) as f64).collect();
        let (costs, work) = (vec![0.0; blocks], vec![0.0; blocks]);
        Self {
            layout,
            placement,
            costs,
            cells,
            work,
            forgone: 0.0,
            usual_steps: model.settings.steps_per_batch,
            wait: 0,
            has_news: false,
            rains: model.settings.rains,
            short_surveys: 0,
            shares: None,
        }
    }

    /// Notes that a block has to be awake, and computes at least this share of its cells.
    pub fn expect(&mut self, block: usize, load: f64) {
        self.has_news |= self.costs[block] == 0.0;
        self.costs[block] = self.costs[block].max(self.cost(block, load));
    }

    /// Notes that all blocks take so many steps.
    pub fn count(&mut self, steps: usize) {
        self.wait = self.wait.saturating_sub(steps.div_ceil(self.usual_steps));
        self.work.iter_mut().zip(&self.costs).for_each(|(work, cost)| *work += cost * steps as f64);
    }

    /// Takes the blocks' loads from a new survey.
    pub fn observe(&mut self, survey: &Survey) {
        self.short_surveys = if survey.follows_short_tasks { self.short_surveys + 1 } else { 0 };
        // A few short tasks come before each change of rain. Loading and storing are most of those, so all blocks look alike.
        let is_passing = (1..SHORT_SURVEYS).contains(&self.short_surveys);
        for block in (0..self.costs.len()).filter(|_| !is_passing) {
            if self.costs[block] > 0.0 {
                self.costs[block] = self.cost(block, 0.0);
            }
        }
        for (block, load) in survey.near() {
            if !is_passing || self.costs[block] == 0.0 {
                self.expect(block, load);
            }
        }
    }

    /// Moves blocks if that is due and pays, and returns those that have to wake, each with its group.
    pub fn deal(&mut self, flow: &mut Flow, water: &Grid<f32>) -> Vec<(Block, Group)> {
        let (has_news, shares) = (std::mem::take(&mut self.has_news), Some(flow.shares()));
        // A stray block ties its node to the slow machine that it came from, and to that one's neighbours.
        if std::mem::replace(&mut self.shares, shares).is_some_and(|before| Some(before) != self.shares)
            && matches!(self.placement, Placement::Compact)
        {
            water.tidy(flow, &self.costs);
        }
        if self.wait > 0 && !has_news {
            return Vec::new();
        }
        if let (1.., Placement::Compact) = (self.wait, self.placement)
            && let Some(waking) = water.adjoin(flow, &self.costs)
        {
            return waking;
        }
        self.wait = BATCHES_A_CUT;
        let work = std::mem::replace(&mut self.work, vec![0.0; self.costs.len()]);
        if let (false, Placement::Compact) = (has_news, self.placement) {
            // A storm may pass before a move has paid. So blocks stay until staying has cost as much as moving would.
            let prospect = water.prospect(flow, &self.costs, &work);
            self.forgone = (self.forgone + prospect.saved).max(0.0);
            if prospect.moved == 0.0 || self.forgone < STEPS_A_MOVE * prospect.moved {
                return Vec::new();
            }
        }
        self.forgone = 0.0;
        let waking = self.layout.blocks().filter(|block| self.costs[block.index] > 0.0 && water.tile(block).is_none());
        match self.placement {
            Placement::Compact => water.extend(flow, &self.costs),
            Placement::Scattered => waking.map(|block| (block, Group::from(block.index as u64))).collect(),
        }
    }

    fn cost(&self, block: usize, load: f64) -> f64 {
        // Under rain, a block stores all its patches. Its load counts that at twice its cost, and no dry one is left to pass over.
        let load = if self.rains { (DRY_LOAD + load / 2.0).max(load - DRY_LOAD) } else { DRY_LOAD + load };
        load * self.cells[block]
    }
}
