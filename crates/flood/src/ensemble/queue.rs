//! The order in which members start, and their blocks. Those that look heavy go first, so that none is left to run on alone
//! at the end. No result depends on it.

use super::guess::Guess;
use super::sizing::Machines;
use crate::Model;

/// A flood of its own has the blocks that suit about so many cores.
const CORES_ALONE: f64 = 16.0;
/// A member may turn out to need so many times the cores that its guess gives it.
const MARGIN: f64 = 1.5;
/// With fewer cells than these for each worker of a node, a member's sweeps are too short to gain from more nodes.
const CELLS_TO_SPREAD: usize = 1 << 19;

/// Whether the members are large enough to gain from several nodes of so many workers.
pub fn may_spread(all: &Model, workers: usize) -> bool {
    all.scenario.terrain.grid().window().cells() >= CELLS_TO_SPREAD * workers
}

pub struct Queue {
    /// The members' places, in their turns.
    pub order: Vec<usize>,
    /// By their places.
    pub guesses: Vec<Guess>,
    /// The sum of their work.
    pub work: f64,
    /// The work of as many usual members as run at once, for each core.
    work_a_core: f64,
    /// The most cores that any member is likely to have.
    most_cores: f64,
}

impl Queue {
    pub fn new(all: &Model, guesses: Vec<Guess>, machines: Option<Machines>) -> Self {
        let (mut order, work) = (Vec::from_iter(0..guesses.len()), guesses.iter().map(|it| it.work).sum::<f64>());
        // A group of `[reduce]` takes memory from its first member's end to its last one's, so those stay together.
        if all.scenario.reductions.is_empty() {
            order.sort_by(|&a, &b| guesses[b].work.total_cmp(&guesses[a].work));
            // The maps of those that end before the base case wait for it.
            order.sort_by_key(|&place| Some(place) != all.scenario.compare_to);
        }
        let at_once = all.scenario.members_at_once.unwrap_or(usize::MAX).min(order.len()) as f64;
        let cores = machines.map_or(CORES_ALONE, |it| (it.nodes * it.workers) as f64);
        let one_node = machines.filter(|it| it.nodes == 1 || !may_spread(all, it.workers));
        let most_cores = one_node.map_or(cores, |it| it.workers as f64);
        Self { work_a_core: work * at_once / order.len() as f64 / cores, most_cores, order, guesses, work }
    }

    /// A member's guessed part of all the work.
    pub fn part(&self, place: usize) -> f64 {
        self.guesses[place].work / self.work
    }

    /// How many floods like a member would share the cores that suit a flood of its own.
    pub fn floods(&self, place: usize) -> usize {
        let cores = (MARGIN * self.guesses[place].work / self.work_a_core).min(self.most_cores);
        (CORES_ALONE / cores).round().max(1.0) as usize
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_flood_io::{Field, Grid, Member, Rain, Raster, Scenario};

    use super::*;

    #[test]
    fn long_and_wet_members_go_first_with_more_cores_and_like_ones_keep_their_order() {
        let mut all = Scenario::new(Raster::from_fn(Grid::new(8, 8, 1.0), |_| 0.0), 1.0);
        let member = |(duration_s, m_s)| {
            let mut scenario = all.clone();
            (scenario.duration_s, scenario.rain) = (duration_s, vec![Rain { from_s: 0.0, m_s: Field::Uniform(m_s) }]);
            Member { name: String::new(), scenario, site: 0 }
        };
        all.members = [(600.0, 1e-6), (600.0, 1e-5), (600.0, 1e-6), (9000.0, 1e-6)].map(member).into();
        let all = Model::new(all).unwrap();
        let queue = Queue::new(&all, Guess::of_each(&all, &[]), None);
        assert_eq!(queue.order, [3, 1, 0, 2]);
        assert!(queue.floods(3) == 1 && queue.floods(0) > 2 * queue.floods(1));
    }
}
