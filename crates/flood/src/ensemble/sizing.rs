//! How many members run at once, and which are spread. That depends on the machines, so it is a
//! [choice](Flow::choose) that is recorded with the run. A small ensemble gets the same one on any machines.

use ledgerline::{Flow, Proposal, Result};

use super::pacing::least_saving;
use crate::Model;

/// Any machine takes so many members at once, if they have no more than so many cells together.
const LEAST_MEMBERS: usize = 32;
const LEAST_CELLS: usize = 1 << 22;
/// Each core adds so many members, or else cells. Those take about 400 MB.
pub const MEMBERS_A_CORE: usize = 16;
const CELLS_A_CORE: usize = 1 << 21;
/// A member takes up to this many times its state: the tile, the live flow with its ground, and a save's copy.
const STATES_A_MEMBER: u64 = 4;
/// No leg's state is larger.
const MOST_BYTES: u64 = 1 << 29;
/// Room for a summary, and for the small tiles of a small flood.
const LEAST_BYTES: u64 = 1 << 14;
/// A flood that is spread gains from one more core for each so many cells.
pub const CELLS_A_SPREAD_CORE: usize = 1 << 15;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sizes {
    /// The most members in a wave.
    pub width: usize,
    /// A member whose state is larger is spread. It is a power of two.
    pub most_bytes: u64,
    /// The run's, if a member could gain from several of its nodes.
    pub machines: Option<Machines>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Machines {
    pub nodes: usize,
    /// Of each.
    pub workers: usize,
}

/// The size of a member's first tile for its state.
pub fn state_bytes(model: &Model) -> u64 {
    LEAST_BYTES + model.own_effort().memory
}

fn cells(all: &Model) -> usize {
    all.last_terrain().grid().window().cells()
}

/// How many members run at once on the smallest machine.
pub fn least_width(all: &Model) -> usize {
    let usual = (LEAST_CELLS / cells(all)).clamp(1, LEAST_MEMBERS);
    all.scenario.members_at_once.unwrap_or(usual).min(all.members.len())
}

impl Sizes {
    /// Proposes those for this run's machines.
    pub fn propose(flow: &mut Flow, all: &Model) -> Proposal {
        let Self { width, most_bytes, machines } =
            Self::best((flow.nodes(), flow.workers() as usize, flow.memory()), all);
        let [nodes, workers] = machines.map_or([0; 2], |it| [it.nodes, it.workers]);
        let fields =
            [width, most_bytes.ilog2() as usize, nodes, workers].map(|it| u16::try_from(it).unwrap_or(u16::MAX));
        flow.propose("sizes", bytemuck::cast(fields))
    }

    pub fn chosen(flow: &mut Flow, proposal: Proposal) -> Result<Self> {
        let [width, power, nodes, workers] = bytemuck::cast::<_, [u16; 4]>(flow.chosen(proposal)?).map(usize::from);
        Ok(Self { width, most_bytes: 1 << power, machines: (nodes > 0).then_some(Machines { nodes, workers }) })
    }

    fn best((nodes, workers, memory): (usize, usize, u64), all: &Model) -> Self {
        let cores = nodes * workers;
        let wanted = (cores * CELLS_A_CORE / cells(all)).clamp(2 * nodes, cores * MEMBERS_A_CORE).max(least_width(all));
        // A few that were left over for the end would leave most cores idle.
        let wanted = if 2 * all.members.len() <= 3 * wanted { all.members.len() } else { wanted };
        let fitting = usize::try_from(memory / STATES_A_MEMBER / state_bytes(all)).unwrap_or(usize::MAX);
        let width = all.scenario.members_at_once.unwrap_or(wanted.min(fitting.max(1).saturating_mul(nodes)));
        let is_long = all.own_effort().core_seconds as f64 * 1e9 >= 2.0 * workers as f64 * least_saving(all);
        let is_large = all.scenario.terrain.grid().window().cells() >= 2 * workers * CELLS_A_SPREAD_CORE;
        Self {
            width: width.min(all.members.len()),
            most_bytes: 1 << (memory / STATES_A_MEMBER).clamp(1, MOST_BYTES).ilog2(),
            machines: (nodes > 1 && is_long && is_large).then_some(Machines { nodes, workers }),
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_flood_io::{Field, Grid, Initial, Member, Rain, Raster, Scenario};

    use super::*;

    fn ensemble(side: usize, count: usize) -> Model {
        let mut all = Scenario::new(Raster::from_fn(Grid::new(side, side, 1.0), |_| 0.0), 1.0);
        all.initial = Initial::Depth(all.terrain.clone());
        all.members = vec![Member { name: String::new(), scenario: all.clone(), site: 0 }; count];
        Model::new(all).unwrap()
    }

    #[test]
    fn the_width_follows_the_cores_and_the_memory_but_a_small_ensemble_is_sized_alike_everywhere() {
        let machines = [(1, 1, u64::MAX), (2, 4, 16 << 30), (64, 8, 32 << 30), (2, 4, 1 << 30)];
        let widths = |all: Model| machines.map(|machines| Sizes::best(machines, &all).width);
        assert_eq!(widths(ensemble(300, 20)), [20; 4]);
        assert_eq!(widths(ensemble(100, 9000)), [32, 128, 9000, 128]);
        assert_eq!(widths(ensemble(2048, 400)), [2, 4, 256, 2]);
    }

    #[test]
    fn members_under_rain_have_larger_blocks_than_a_flood_of_its_own() {
        let mut all = ensemble(300, 32);
        let alone = &mut all.members[0].scenario;
        alone.rain = vec![Rain { from_s: 0.0, m_s: Field::Uniform(1e-5) }];
        let blocks = |model: Result<Model>| model.unwrap().settings.layout.blocks().len();
        assert!(blocks(Model::new(alone.clone())) > blocks(all.member(0)));
    }
}
