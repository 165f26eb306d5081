//! Choosing the blocks' nodes. Each node has one compact patch, and the patches follow the water.

use ledgerline::grid::{Block, Grid, Layout};
use ledgerline::{Flow, Group};
use ledgerline_flood_io::Placement;

use crate::Model;
use crate::line::Stretch;
use crate::pieces::Grain;
use crate::survey::Survey;

/// What a dry block costs, as a share of a wet one.
const DRY_LOAD: f64 = 0.06;
/// The patches are cut again after this many batches, or sooner if blocks wake and the nodes' loads are uneven.
const BATCHES_A_CUT: usize = 16;
/// A member with no more blocks than this gains nothing from a patch on every node.
const SMALL_MEMBER_BLOCKS: usize = 256;

/// Places blocks. Only the nodes that it chooses depend on how many there are: the list does not.
pub struct Dealer {
    layout: Layout,
    placement: Placement,
    /// Its part of an ensemble's line, if it is in that.
    stretch: Option<Stretch>,
    /// The cells that each block computes in a step, or 0 while it is asleep.
    costs: Vec<f64>,
    /// The cells that each block computes in a step if it is all wet.
    cells: Vec<f64>,
    /// The batches until the next cut.
    wait: usize,
    /// Whether a block has to wake.
    has_news: bool,
    /// The workers that it can count on, in all and on one node.
    workers: (f64, usize),
    grain: Grain,
}

impl Dealer {
    /// A dealer for the model's placement.
    pub fn new(flow: &Flow, model: &Model) -> Self {
        let (layout, placement) = (model.settings.layout, model.settings.placement);
        let is_even = model.settings.rains || layout.blocks().len() <= SMALL_MEMBER_BLOCKS;
        let (member, blocks) = (model.membership.as_ref(), layout.blocks().len());
        let stretch = member.filter(|_| is_even && placement == Placement::Compact).map(|it| Stretch::new(it, blocks));
        let cells = layout.blocks().map(|Block { rows, halo, stride, .. }| ((rows + halo) * stride) as f64).collect();
        let (on_a_node, floods) = (flow.workers() as usize, member.map_or(1, |it| it.count));
        let workers = ((flow.nodes() * on_a_node) as f64 / floods as f64, on_a_node);
        let (costs, grain) = (vec![0.0; blocks], Grain::WHOLE);
        Self { layout, placement, stretch, costs, cells, wait: 0, has_news: false, workers, grain }
    }

    /// How finely to cut the next tasks.
    pub fn grain(&self) -> Grain {
        self.grain
    }

    /// Its part of an ensemble's line, with its blocks' costs.
    pub fn stretch(&mut self) -> Option<(&mut Stretch, &[f64])> {
        Some((self.stretch.as_mut()?, &self.costs))
    }

    /// Notes that a block has to be awake, and computes at least this share of its cells.
    pub fn expect(&mut self, block: usize, load: f64) {
        self.has_news |= self.costs[block] == 0.0;
        self.costs[block] = self.costs[block].max(self.cost(block, load));
    }

    /// Takes the blocks' loads from a new survey.
    pub fn observe(&mut self, model: &Model, survey: &Survey) {
        self.wait = self.wait.saturating_sub(1);
        for block in 0..self.costs.len() {
            if self.costs[block] > 0.0 {
                self.costs[block] = self.cost(block, 0.0);
            }
        }
        survey.near().for_each(|(block, load)| self.expect(block, load));
        self.grain = Grain::best(model, survey.near().map(|(_, load)| load), self.workers);
    }

    /// Moves blocks if that is due and pays, and returns those that have to wake, each with its group.
    pub fn deal(&mut self, flow: &mut Flow, water: &Grid<f32>) -> Vec<(Block, Group)> {
        let has_news = std::mem::take(&mut self.has_news);
        if self.wait > 0 && !has_news {
            return Vec::new();
        }
        if let (1.., Placement::Compact, None) = (self.wait, self.placement, &self.stretch)
            && let Some(waking) = water.adjoin(flow, &self.costs)
        {
            return waking;
        }
        self.wait = BATCHES_A_CUT;
        let waking = self.layout.blocks().filter(|block| self.costs[block.index] > 0.0 && water.tile(block).is_none());
        match (self.placement, &mut self.stretch) {
            (Placement::Compact, None) => water.extend(flow, &self.costs),
            (Placement::Compact, Some(stretch)) => stretch.admit(&flow.shares(), &self.costs, waking),
            (Placement::Scattered, _) => waking.map(|block| (block, Group::from(block.index as u64))).collect(),
        }
    }

    fn cost(&self, block: usize, load: f64) -> f64 {
        (DRY_LOAD + load) * self.cells[block]
    }
}
