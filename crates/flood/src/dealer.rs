//! Choosing the node for a block that wakes.
//!
//! A block stays where it is first put. But in a river flood blocks wake one after another as the front moves, so
//! each can go to the node that has the least work by then, which makes up for earlier blocks that turned out wetter or
//! drier than expected.

use ledgerline::{Flow, Group, Shares};
use ledgerline_flood_io::Placement;

use crate::Model;
use crate::survey::Survey;

/// What a dry block costs, as a share of a wet one.
const DRY_LOAD: f64 = 0.05;
/// What a block that has just woken is expected to cost.
const YOUNG_LOAD: f64 = 0.3;
/// For how many batches a block may still be filling.
const YOUNG_BATCHES: usize = 60;

struct Dealt {
    block: usize,
    node: usize,
    batch: usize,
}

/// Places blocks. Only the nodes that it chooses depend on how many there are: the list does not.
pub struct Dealer {
    /// Every block's node, if the placement is compact.
    fixed: Vec<usize>,
    dealt: Vec<Dealt>,
    /// The work that each node is expected to have.
    loads: Vec<f64>,
    shares: Shares,
    batch: usize,
}

impl Dealer {
    /// A dealer for the model's placement.
    pub fn new(flow: &Flow, model: &Model) -> Self {
        let fixed = match model.settings.placement {
            Placement::Compact => model.settings.layout.patches(flow.shares()),
            Placement::Scattered => Vec::new(),
        };
        Self { fixed, dealt: Vec::new(), loads: vec![0.0; flow.nodes()], shares: flow.shares(), batch: 0 }
    }

    /// Takes the nodes' loads from a new survey.
    pub fn observe(&mut self, survey: &Survey) {
        self.batch += 1;
        self.loads.fill(0.0);
        for dealt in &self.dealt {
            self.loads[dealt.node] += expected(survey.load(dealt.block).unwrap_or(0.0), self.batch - dealt.batch);
        }
    }

    /// The group of a block that wakes with a share `load` of its cells wet.
    pub fn deal(&mut self, block: usize, load: f64) -> Group {
        if let Some(&node) = self.fixed.get(block) {
            return self.shares.group(block as u64, node);
        }
        let time = |node: usize| self.loads[node] / self.shares.of_node(node);
        let node = (0..self.loads.len()).min_by(|&a, &b| time(a).total_cmp(&time(b))).unwrap_or(0);
        self.loads[node] += expected(load, 0);
        self.dealt.push(Dealt { block, node, batch: self.batch });
        self.shares.group(block as u64, node)
    }
}

fn expected(load: f64, age_batches: usize) -> f64 {
    (DRY_LOAD + load).max(if age_batches < YOUNG_BATCHES { YOUNG_LOAD } else { 0.0 })
}
