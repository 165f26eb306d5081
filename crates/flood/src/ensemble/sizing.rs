//! How many members run at once, in which lanes, and which are spread. That depends on the machines, so it is a
//! [choice](Flow::choose) that is recorded with the run. A small ensemble gets the same one on any machines.

use ledgerline::{Flow, Proposal, Result, Shares};

use super::pacing::least_saving;
use crate::Model;

/// Any machine takes so many members at once, if they have no more than so many cells together.
const LEAST_MEMBERS: usize = 32;
const LEAST_CELLS: usize = 1 << 22;
/// Each core adds so many members, or else cells. Those take about 400 MB.
const MEMBERS_A_CORE: usize = 32;
const CELLS_A_CORE: usize = 1 << 21;
/// A member takes up to this many times its state: the tile, the live flow with its ground, and a save's copy.
const STATES_A_MEMBER: u64 = 4;
/// No leg's state is larger.
const MOST_BYTES: u64 = 1 << 29;
/// Room for a summary, and for the small tiles of a small flood.
const LEAST_BYTES: u64 = 1 << 14;
/// A flood that is spread gains from one more core for each so many cells.
pub const CELLS_A_SPREAD_CORE: usize = 1 << 15;

/// With so many members for each node, each node adds up its own members' maps.
const MEMBERS_A_HEAP: usize = 4;

/// The speed of the best node.
const FULL_SPEED: u8 = u8::MAX;
/// A small ensemble has a lane of so many cores for each member of its wave, whatever the machines are.
const USUAL_WORKERS: f64 = 8.0;

#[derive(Clone, Debug, PartialEq)]
pub struct Sizes {
    /// The most members in a wave.
    pub width: usize,
    /// A member whose state is larger is spread. It is a power of two.
    pub most_bytes: u64,
    /// The run's, unless the ensemble is small.
    pub machines: Option<Machines>,
    /// Those of their nodes, up to [`FULL_SPEED`].
    speeds: Vec<u8>,
}

/// Keeps the recorded sizes in step with the run's machines.
pub struct Sizer {
    /// The fields that suit those.
    best: u64,
    pub sizes: Sizes,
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

/// Whether members that are guessed to have so much work are worth sizing for their machines.
pub fn is_long(all: &Model, work: f64) -> bool {
    work >= 4.0 * least_saving(all)
}

/// The nodes' speeds, if there are as many as those of the `machines`.
fn speeds(shares: &Shares, machines: Option<Machines>) -> Vec<u8> {
    let nodes = machines.map_or(0, |it| it.nodes);
    let share = |node: usize| if nodes == shares.nodes() { shares.of_node(node) } else { 1.0 };
    let best = (0..nodes).map(share).fold(0.0, f64::max);
    (0..nodes).map(|node| (f64::from(FULL_SPEED) * share(node) / best).round().max(1.0) as u8).collect()
}

impl Sizer {
    pub fn new(flow: &mut Flow, all: &Model, is_long: bool) -> Result<Self> {
        let best = Sizes::best((flow.nodes(), flow.workers() as usize, flow.memory()), all, is_long).fields();
        Ok(Self { best, sizes: Sizes::choose(flow, best)? })
    }

    /// Asks whether the run's machines are no longer the recorded ones, and for the speeds of those. It is one question, since
    /// its task waits for a worker to end a leg, and all nodes wait for the answer.
    pub fn ask(&self, flow: &mut Flow) -> Proposal {
        let are_others = u8::from(self.best != self.sizes.fields());
        let speeds = speeds(&flow.shares(), self.sizes.machines);
        flow.propose("machines", [are_others].into_iter().chain(speeds).collect())
    }

    /// Waits for the answer, and follows it.
    pub fn follow(&mut self, flow: &mut Flow, question: Proposal) -> Result<()> {
        match flow.chosen(question)?.split_first() {
            Some((0, speeds)) => self.sizes.speeds = speeds.into(),
            _ => self.sizes = Sizes::choose(flow, self.best)?,
        }
        Ok(())
    }
}

impl Sizes {
    #[cfg(test)]
    pub fn of_like(machines: Machines) -> Self {
        Self {
            width: usize::MAX,
            most_bytes: MOST_BYTES,
            machines: Some(machines),
            speeds: vec![FULL_SPEED; machines.nodes],
        }
    }

    fn fields(&self) -> u64 {
        let [nodes, workers] = self.machines.map_or([0; 2], |it| [it.nodes, it.workers]);
        let fields = [self.width, self.most_bytes.ilog2() as usize, nodes, workers];
        bytemuck::cast(fields.map(|it| u16::try_from(it).unwrap_or(u16::MAX)))
    }

    fn choose(flow: &mut Flow, best: u64) -> Result<Self> {
        let [width, power, nodes, workers] =
            bytemuck::cast::<_, [u16; 4]>(flow.choose("sizes", best)?).map(usize::from);
        let machines = (nodes > 0).then_some(Machines { nodes, workers });
        let speeds = machines.map(|_| flow.propose("speeds", speeds(&flow.shares(), machines)));
        let speeds = speeds.map_or(Ok(Vec::new()), |proposal| flow.chosen(proposal))?;
        Ok(Self { width, most_bytes: 1 << power, machines, speeds })
    }

    /// The cores of each lane.
    pub fn lanes(&self) -> Vec<f64> {
        let Some(Machines { workers, .. }) = self.machines else { return vec![USUAL_WORKERS; self.width] };
        self.speeds.iter().map(|&speed| workers as f64 * f64::from(speed) / f64::from(FULL_SPEED)).collect()
    }

    /// The heap of the envelope for a lane's members, of which there are so many in all lanes.
    pub fn heap(&self, lane: usize, members: usize) -> usize {
        if self.machines.is_some_and(|it| members >= MEMBERS_A_HEAP * it.nodes) { lane } else { 0 }
    }

    /// The node of a lane. Nothing in the list depends on it.
    pub fn node(&self, shares: &Shares, lane: usize) -> usize {
        let nodes = shares.nodes();
        if self.speeds.len() == nodes { lane } else { shares.node_at(((lane % nodes) as f64 + 0.5) / nodes as f64) }
    }

    fn best((nodes, workers, memory): (usize, usize, u64), all: &Model, is_long: bool) -> Self {
        let cores = nodes * workers;
        let wanted = (cores * CELLS_A_CORE / cells(all)).clamp(2 * nodes, cores * MEMBERS_A_CORE).max(least_width(all));
        // A few that were left over for the end would leave most cores idle.
        let wanted = if 2 * all.members.len() <= 3 * wanted { all.members.len() } else { wanted };
        let fitting = usize::try_from(memory / STATES_A_MEMBER / state_bytes(all)).unwrap_or(usize::MAX);
        let width = all.scenario.members_at_once.unwrap_or(wanted.min(fitting.max(1).saturating_mul(nodes)));
        Self {
            width: width.min(all.members.len()),
            most_bytes: 1 << (memory / STATES_A_MEMBER).clamp(1, MOST_BYTES).ilog2(),
            machines: is_long.then_some(Machines { nodes, workers }),
            speeds: Vec::new(),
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
        let widths = |all: Model| machines.map(|machines| Sizes::best(machines, &all, true).width);
        assert_eq!(widths(ensemble(300, 20)), [20; 4]);
        assert_eq!(widths(ensemble(100, 9000)), [32, 256, 9000, 256]);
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
