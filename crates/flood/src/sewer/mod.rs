//! Laying a sewer under the blocks.
//!
//! A block holds the nodes under its own cells, and the links that start at them. Before each cycle of steps, its sewer task
//! takes those through the same time, and finds what each cell of its tile gains or loses meanwhile. The block's steps
//! then [spread that evenly](crate::kernel::manholes), and tell the nodes what has become of their streets. Both tasks read
//! only what other blocks had before the cycle, so a sewer adds no trip between machines. See journal/sewers.md.

mod results;
mod share;
mod tasks;
mod tops;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use ledgerline::grid::Layout;
use ledgerline::{Flow, Result};
use ledgerline_flood_io::{self as io, Cell, Window};
use ledgerline_sewer::{Sewer, Water};

use crate::kernel::REACH;
use crate::{Model, survey};
pub use share::{Manhole, Share};
pub use tasks::Pipes;

/// The file of the nodes' levels.
pub const LEVELS: &str = "sewer_levels.csv";

/// A sewer under a flood.
pub struct Laid {
    /// Its hydraulics.
    pub sewer: Sewer,
    /// Its water at the start of this run.
    first: Water,
    /// The cell that each node trades water with, if any.
    cells: Vec<Option<Cell>>,
    /// By the blocks' indices, for those that hold any node or have one under their tiles.
    holdings: BTreeMap<usize, Holding>,
    /// For each node, and then for each link, its block and its place among that one's.
    homes: [Vec<(usize, usize)>; 2],
}

/// The numbers of a block's nodes and links, in order.
#[derive(Default)]
struct Holding {
    nodes: Vec<usize>,
    links: Vec<usize>,
    /// The nodes of other blocks that trade with cells in its halo.
    guests: Vec<usize>,
    /// Once this process has needed it.
    share: OnceLock<Share>,
}

/// A flood's sewer if it has one, and what the ledger and the results say of it.
#[derive(Default)]
pub struct Sewerage {
    /// The sewer.
    pub laid: Option<Laid>,
    /// The water that sewers have begun with, in all runs so far.
    pub initial_m3: f64,
    /// That for which the networks of continued runs had no room. It counts as having left.
    pub removed_m3: f64,
    /// What the results say of it.
    pub notes: Vec<String>,
}

impl Sewerage {
    /// Reads the ground over the nodes, and refuses a network that doesn't fit under it.
    pub fn lay(flow: &mut Flow, model: &Model) -> Result<Self> {
        let (kept, mut notes) = (model.resumed.as_ref().and_then(|resumed| resumed.sewer.as_ref()), Vec::new());
        let mut laid =
            model.scenario.sewer.as_ref().map(|given| Laid::new(flow, model, given, &mut notes)).transpose()?;
        let Some(kept) = kept else {
            let initial_m3 = laid.iter().flat_map(|laid| &laid.first.nodes).fold(0.0, |m3, store| m3 + store.m3);
            return Ok(Self { laid, initial_m3, removed_m3: 0.0, notes });
        };
        let (mut water, [added_m3, gone_m3]) = kept.recall(laid.as_ref().map(|laid| &laid.sewer), model.start_s());
        if let Some(laid) = &mut laid {
            if model.scenario.maxima_from_s == Some(model.start_s()) {
                laid.sewer.restart_peaks(&mut water, 0.., model.start_s());
            }
            laid.first = water;
        }
        notes.extend((added_m3.max(gone_m3) >= 0.5).then(|| {
            format!(
                "the sewer goes on with its levels, but its nodes hold other volumes than they did: {added_m3:.0} m³ count as \
                 first water, and {gone_m3:.0} m³ as outflow"
            )
        }));
        let [initial_m3, removed_m3] = kept.initial_and_removed_m3();
        Ok(Self { laid, initial_m3: initial_m3 + added_m3, removed_m3: removed_m3 + gone_m3, notes })
    }

    /// The blocks that are awake from the start: those that have a task of the sewer's, and those that its water can soon reach.
    pub fn blocks<'a>(&'a self, model: &'a Model) -> impl Iterator<Item = usize> + 'a {
        let around = move |laid: &'a Laid, (&index, holding): (&usize, &Holding)| {
            let cells = Vec::from_iter(holding.nodes.iter().filter_map(|&node| laid.cells[node]));
            let wetted = (!cells.is_empty()).then(|| survey::blocks_far(model, Window::around(cells)));
            wetted.into_iter().flatten().chain([index])
        };
        self.laid.iter().flat_map(move |laid| laid.holdings.iter().flat_map(move |holding| around(laid, holding)))
    }
}

impl Laid {
    fn new(flow: &mut Flow, model: &Model, given: &io::Sewer, notes: &mut Vec<String>) -> Result<Self> {
        let (network, layout) = (&given.network, model.settings.layout);
        let tops = tops::find(flow, model, given)?;
        notes.extend(tops::notes(&network.nodes, &tops));
        let sewer = Sewer::with_steps_of(model.settings.max_dt_s, Arc::clone(network), &tops, given.opening_m2);
        let cells = Vec::from_iter((0..tops.len()).map(|node| given.cells[node].filter(|_| sewer.has_street(node))));
        let (mut holdings, mut homes) = (BTreeMap::<usize, Holding>::new(), [Vec::new(), Vec::new()]);
        for (node, block) in blocks_of_nodes(&sewer, &given.cells, layout).into_iter().enumerate() {
            let own = &mut holdings.entry(block).or_default().nodes;
            homes[0].push((block, own.len()));
            own.push(node);
            let near = cells[node]
                .into_iter()
                .flat_map(|cell| survey::blocks_over(layout, Window::around([cell]).grown(REACH)));
            near.filter(|&other| other != block).for_each(|other| holdings.entry(other).or_default().guests.push(node));
        }
        for (number, link) in network.links.iter().enumerate() {
            let block = homes[0][link.ends[0]].0;
            let own = &mut holdings.entry(block).or_default().links;
            homes[1].push((block, own.len()));
            own.push(number);
        }
        Ok(Self { first: sewer.first_water(), sewer, cells, holdings, homes })
    }

    /// A block's share, if it has a task of the sewer's.
    pub fn share(&self, layout: Layout, index: usize) -> Option<&Share> {
        let holding = self.holdings.get(&index)?;
        Some(holding.share.get_or_init(|| Share::new(self, holding, &layout.nth(index))))
    }
}

/// Each node's block. One with no cell goes with the nearest along the pipes that has one, or else with the first.
fn blocks_of_nodes(sewer: &Sewer, cells: &[Option<Cell>], layout: Layout) -> Vec<usize> {
    let mut blocks = Vec::from_iter(cells.iter().map(|cell| cell.map(|cell| layout.holding(cell.row, cell.col).index)));
    let mut left = VecDeque::from_iter((0..cells.len()).filter(|&node| cells[node].is_some()));
    let first = left.front().and_then(|&node| blocks[node]).expect("some node is on the terrain");
    while let Some(node) = left.pop_front() {
        for other in sewer.neighbours(node) {
            if blocks[other].is_none() {
                blocks[other] = blocks[node];
                left.push_back(other);
            }
        }
    }
    blocks.into_iter().map(|block| block.unwrap_or(first)).collect()
}
