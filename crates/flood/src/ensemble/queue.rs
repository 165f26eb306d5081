//! The order in which members start. Those that look heavy go first, so that none is left to run on alone at the end.
//! No result depends on it.

use ledgerline_flood_io::{Field, Scenario};

use crate::Model;

pub struct Queue {
    /// The members' places, in their turns.
    pub order: Vec<usize>,
    /// Each member's guessed part of all the work, by its place.
    pub parts: Vec<f64>,
}

impl Queue {
    pub fn new(all: &Model) -> Self {
        let weights = Vec::from_iter(all.members.iter().map(|member| weight(&member.scenario)));
        let (mut order, sum) = (Vec::from_iter(0..weights.len()), weights.iter().sum::<f64>());
        // A group of `[reduce]` takes memory from its first member's end to its last one's, so those stay together.
        if all.scenario.reductions.is_empty() {
            order.sort_by(|&a, &b| weights[b].total_cmp(&weights[a]));
            // The maps of those that end before the base case wait for it.
            order.sort_by_key(|&place| Some(place) != all.scenario.compare_to);
        }
        Self { order, parts: weights.iter().map(|weight| weight / sum).collect() }
    }
}

/// Steps shorten with the root of the water's depth. Rain from rasters is left out, since it would have to be read.
fn weight(member: &Scenario) -> f64 {
    let (end_s, grid) = (member.duration_s, member.terrain.grid());
    let ends_s = member.rain.iter().skip(1).map(|spell| spell.from_s.min(end_s)).chain([end_s]);
    let rain_m = member.rain.iter().zip(ends_s).map(|(spell, to_s)| match spell.m_s {
        Field::Uniform(m_s) => m_s * (to_s - spell.from_s).max(0.0),
        Field::Raster(_) => 0.0,
    });
    let inflow_m3: f64 = member.inflows.iter().map(|inflow| inflow.m3_s.integral(0.0, end_s).abs()).sum();
    let depth_m = rain_m.sum::<f64>() + inflow_m3 / (grid.window().cells() as f64 * grid.cell_m() * grid.cell_m());
    let start_s = member.continue_from.as_ref().map_or(0.0, |state| state.time_s());
    (end_s - start_s).max(1.0) * (1.0 + (1e3 * depth_m).max(0.0).sqrt())
}

#[cfg(test)]
mod tests {
    use ledgerline_flood_io::{Grid, Member, Rain, Raster};

    use super::*;

    #[test]
    fn long_and_wet_members_go_first_and_like_ones_keep_their_order() {
        let mut all = Scenario::new(Raster::from_fn(Grid::new(8, 8, 1.0), |_| 0.0), 1.0);
        let member = |(duration_s, m_s)| {
            let mut scenario = all.clone();
            (scenario.duration_s, scenario.rain) = (duration_s, vec![Rain { from_s: 0.0, m_s: Field::Uniform(m_s) }]);
            Member { name: String::new(), scenario, site: 0 }
        };
        all.members = [(600.0, 1e-6), (600.0, 1e-5), (600.0, 1e-6), (9000.0, 1e-6)].map(member).into();
        assert_eq!(Queue::new(&Model::new(all).unwrap()).order, [3, 1, 0, 2]);
    }
}
