//! Choosing the members' nodes. Nothing in the list depends on it.
//!
//! Every node knows each leg's counted work, so all can tell when each node will run out of legs. A newcomer goes to the
//! one that will do so first. A member moves only off a node that holds the rounds up, and only if that repays the transfer.

use std::collections::VecDeque;

use ledgerline::Shares;

/// A member's next leg.
pub struct Load {
    pub node: usize,
    pub work: f64,
    /// What a move has to take off the busiest node's work.
    pub move_cost: f64,
}

/// Times are work over a node's share, in which an equal share is 1.
#[derive(Default)]
pub struct Dealer {
    /// When each node ended the last round that has been heard of.
    ends: Vec<f64>,
    /// The later rounds: when each could begin, and its legs' nodes and expected work.
    unheard: VecDeque<(f64, Vec<(usize, f64)>)>,
}

/// A round that is being dealt.
pub struct Deal {
    speeds: Vec<f64>,
    /// Each node's work in it, and when the node will have done that.
    loads: Vec<f64>,
    ends: Vec<f64>,
}

fn speeds(shares: &Shares) -> Vec<f64> {
    (0..shares.nodes()).map(|node| shares.of_node(node) * shares.nodes() as f64).collect()
}

/// Takes the nodes' `ends` past a round that can't begin before `start`.
fn pass(ends: &mut [f64], speeds: &[f64], start: f64, legs: impl Iterator<Item = (usize, f64)>) {
    ends.iter_mut().for_each(|end| *end = end.max(start));
    legs.for_each(|(node, work)| ends[node] += work / speeds[node]);
}

impl Dealer {
    /// When the round that is listed next can begin: a read has waited for all nodes until then.
    fn now(&self) -> f64 {
        self.ends.iter().copied().fold(0.0, f64::max)
    }

    /// Begins a round, and moves those of its `loads` for which that pays. Newcomers will add about so much work.
    pub fn begin(&mut self, shares: &Shares, loads: &mut [Load], newcomers: f64) -> Deal {
        let speeds = speeds(shares);
        self.ends.resize(speeds.len(), 0.0);
        let mut deal = Deal { loads: even_out(&speeds, loads, newcomers), ends: self.ends.clone(), speeds };
        for (start, legs) in &self.unheard {
            pass(&mut deal.ends, &deal.speeds, *start, legs.iter().copied());
        }
        pass(&mut deal.ends, &deal.speeds, self.now(), loads.iter().map(|load| (load.node, load.work)));
        deal
    }

    /// Notes the round's legs, each with its node and its expected work.
    pub fn listed(&mut self, legs: Vec<(usize, f64)>) {
        self.unheard.push_back((self.now(), legs));
    }

    /// Takes in the work that the legs of the oldest round have really done.
    pub fn heard(&mut self, shares: &Shares, done: &[f64]) {
        let (start, legs) = self.unheard.pop_front().expect("it has been listed");
        pass(&mut self.ends, &speeds(shares), start, legs.iter().zip(done).map(|(&(node, _), &work)| (node, work)));
    }
}

impl Deal {
    /// The node for a newcomer.
    pub fn admit(&mut self, work: f64) -> usize {
        let end = |node: usize| self.ends[node] + work / self.speeds[node];
        let node = (0..self.ends.len()).min_by(|&a, &b| end(a).total_cmp(&end(b))).expect("a run has a node");
        (self.ends[node], self.loads[node]) = (end(node), self.loads[node] + work);
        node
    }

    /// A node's work in this round.
    pub fn load(&self, node: usize) -> f64 {
        self.loads[node]
    }
}

/// Moves members off the busiest node for as long as that pays, and returns each node's work.
fn even_out(speeds: &[f64], loads: &mut [Load], newcomers: f64) -> Vec<f64> {
    let mut sums = vec![0.0; speeds.len()];
    loads.iter().for_each(|load| sums[load.node] += load.work);
    let mean = (sums.iter().sum::<f64>() + newcomers) / speeds.len() as f64;
    for _ in 0..loads.len() {
        let time = |node: usize, more: f64| (sums[node] + more) / speeds[node];
        let by_time = |more: f64| move |a: &usize, b: &usize| time(*a, more).total_cmp(&time(*b, more));
        let from = (0..speeds.len()).max_by(by_time(0.0)).expect("a run has a node");
        let gain = |(at, load): (usize, &Load)| {
            let to = (0..speeds.len()).min_by(by_time(load.work))?;
            let after = time(from, -load.work).max(time(to, load.work)).max(mean);
            Some((time(from, 0.0) - after - load.move_cost, at, to)).filter(|(gain, ..)| *gain > 0.0)
        };
        let moves = loads.iter().enumerate().filter(|(_, load)| load.node == from).filter_map(gain);
        let Some((_, at, to)) = moves.max_by(|a, b| a.0.total_cmp(&b.0)) else { break };
        (sums[from], sums[to], loads[at].node) = (sums[from] - loads[at].work, sums[to] + loads[at].work, to);
    }
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nodes_after(nodes: usize, legs: &[(usize, f64)], move_cost: f64, newcomers: f64) -> Vec<usize> {
        let mut loads = Vec::from_iter(legs.iter().map(|&(node, work)| Load { node, work, move_cost }));
        Dealer::default().begin(&nodes.into(), &mut loads, newcomers);
        loads.iter().map(|load| load.node).collect()
    }

    #[test]
    fn heavy_members_get_nodes_of_their_own_unless_moves_cost_more_or_newcomers_fill_the_gaps() {
        let legs = [(0, 8.0), (0, 8.0), (0, 1.0), (1, 1.0), (1, 1.0), (2, 1.0), (2, 1.0), (2, 1.0)];
        assert_eq!(nodes_after(3, &legs, 0.1, 0.0), [0, 1, 2, 2, 2, 2, 2, 2]);
        for (move_cost, newcomers) in [(8.0, 0.0), (0.1, 30.0)] {
            assert_eq!(nodes_after(3, &legs, move_cost, newcomers), legs.map(|(node, _)| node));
        }
    }

    #[test]
    fn newcomers_go_to_the_node_whose_legs_have_turned_out_short() {
        let (shares, mut dealer) = (2.into(), Dealer::default());
        dealer.begin(&shares, &mut [], 0.0);
        (0..2).for_each(|_| dealer.listed(vec![(0, 5.0), (1, 5.0)]));
        dealer.heard(&shares, &[5.0, 1.5]);
        let mut deal = dealer.begin(&shares, &mut [], 0.0);
        assert_eq!([(); 6].map(|()| deal.admit(1.0)), [1, 1, 1, 1, 0, 1]);
    }
}
