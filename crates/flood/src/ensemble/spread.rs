//! Members that are solved in the run's own list, on several nodes each, as a single flood is.
//!
//! They take turns to add a batch, and each has a part of the nodes. A member that has had legs starts again: its list
//! on several nodes need not be the one that it had on one.

use ledgerline::{Flow, Result, ScratchTiles};

use super::joint::Joint;
use super::member::{Ended, Member};
use super::sizing::{CELLS_A_SPREAD_CORE, Machines};
use super::{Common, named};
use crate::solve::{self, Unstable};
use crate::watch::Kept;

/// On n nodes a flood is about n to this power times as fast as on one.
const SCALING: f64 = 0.7;
/// Members are spread only if the run then seems to take this part of the time, or less.
const WORTHWHILE: f64 = 0.8;
/// What each sweep of a spread member waits for its rims, in nanoseconds.
const TRIP: f64 = 1.5e6;

/// A member's work, and how many cells it has to share out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Prospect {
    pub place: usize,
    pub cells: f64,
    pub done: f64,
    pub left: f64,
}

/// How long members take in legs.
fn time_in_legs(Machines { nodes, workers }: Machines, members: &[Prospect]) -> f64 {
    let left = members.iter().map(|it| it.left);
    left.clone().fold(left.sum::<f64>() / nodes as f64, f64::max) / workers as f64
}

/// How long they take if they are spread side by side.
fn time_spread(Machines { nodes, workers }: Machines, members: &[Prospect]) -> f64 {
    let all: f64 = members.iter().map(|it| it.done + it.left).sum();
    let time = |it: &Prospect| {
        let useful = (it.cells / CELLS_A_SPREAD_CORE as f64 / workers as f64).max(1.0);
        let own = useful.min(nodes as f64 * (it.done + it.left) / all);
        (it.done + it.left) / own.min(libm::pow(own, SCALING)) / workers as f64
    };
    members.iter().map(time).fold(0.0, f64::max)
}

/// Those of the `running` members that should join the ones that will be `spread` once the others have ended. It has to save
/// at least the time `least`.
pub fn best(machines: Machines, spread: &[Prospect], mut running: Vec<Prospect>, least: f64) -> Vec<Prospect> {
    running.sort_by(|a, b| b.left.total_cmp(&a.left));
    let time = |count: usize| {
        time_in_legs(machines, &running[count..]) + time_spread(machines, &[spread, &running[..count]].concat())
    };
    let count = (0..=running.len().min(machines.nodes)).min_by(|&a, &b| time(a).total_cmp(&time(b))).unwrap_or(0);
    let pays = time(count) < (WORTHWHILE * time(0)).min(time(0) - least);
    running.truncate(if pays { count } else { 0 });
    running
}

/// A member that is being spread.
struct Turn {
    place: usize,
    /// Its work in all, as far as that can be told.
    weight: f64,
    /// Once it has started.
    member: Option<Member>,
    tiles: ScratchTiles,
    /// When its batches so far will have run.
    until: f64,
}

/// Solves some members side by side, on about so many `cores`.
pub fn solve(
    flow: &mut Flow,
    (common, joint): (&Common, &mut Joint),
    (members, cores): (&[Prospect], usize),
    watch: &mut impl FnMut(f64),
) -> Result<()> {
    let turn = |it: &Prospect| Turn {
        place: it.place,
        weight: (it.done + it.left).max(1.0),
        member: None,
        tiles: ScratchTiles::default(),
        until: 0.0,
    };
    let mut turns = Vec::from_iter(members.iter().map(turn));
    while let Some(at) = (0..turns.len()).min_by(|&a, &b| turns[a].until.total_cmp(&turns[b].until)) {
        let before = |end: usize| turns[..end].iter().map(|it| it.weight).sum::<f64>();
        let part = before(at) / before(turns.len())..before(at + 1) / before(turns.len());
        let (own_cores, turn) = (cores as f64 * (part.end - part.start), &mut turns[at]);
        let outcome = match flow.on_part_of_the_nodes(part, |flow| turn.take(flow, (common, joint), own_cores)) {
            Ok(ended) => ended.map(Ok),
            Err(error) => {
                Some(Err(error.downcast::<Unstable>().map_err(named(&common.all.members[turn.place].name))?))
            }
        };
        if let Some(outcome) = outcome {
            let Turn { place, tiles, .. } = turns.remove(at);
            flow.discard(tiles);
            joint.add(flow, place, outcome).into_iter().try_for_each(|output| output.export(flow))?;
        }
        watch(joint.show(flow));
    }
    Ok(())
}

impl Turn {
    /// Starts the member, adds its next batch, or ends it.
    fn take(&mut self, flow: &mut Flow, (common, joint): (&Common, &mut Joint), cores: f64) -> Result<Option<Ended>> {
        let Self { place, tiles, until, .. } = self;
        let Some(mut member) = self.member.take() else {
            let model = common.all.spread_member(*place)?;
            let sights = Kept::new(flow, &model, 0.into());
            let list = sights.list;
            joint.shown.begin(*place, &model, sights, common.queue.parts[*place]);
            self.member = Some(Member::start(flow, tiles, model, list, solve::find_edges)?);
            return Ok(None);
        };
        let (work, position) = (member.progress().work, flow.position());
        let goes_on = member.advance(flow, tiles)?;
        joint.shown.note(*place, member.progress());
        if !goes_on {
            return member.finish(flow, tiles, &common.cuts).map(Some);
        }
        let sweeps = (flow.position() - position) as f64 / member.blocks_awake() as f64;
        *until += (member.progress().work - work) as f64 / cores + sweeps * TRIP;
        self.member = Some(member);
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_members_are_spread_if_they_are_large_and_have_far_to_go() {
        let spread = |nodes, cells, members: &[(f64, f64)]| {
            let running =
                members.iter().enumerate().map(|(place, &(done, left))| Prospect { place, cells, done, left });
            Vec::from_iter(best(Machines { nodes, workers: 8 }, &[], running.collect(), 1.0).iter().map(|it| it.place))
        };
        assert_eq!(spread(16, 4e6, &[(30.0, 5.0), (30.0, 200.0), (30.0, 300.0)]), [2, 1]);
        assert_eq!(spread(16, 4e6, &[(30.0, 300.0); 14]), [0; 0], "each has a node already");
        assert_eq!(spread(16, 2e5, &[(30.0, 300.0)]), [0; 0], "it is too small");
        assert_eq!(spread(16, 4e6, &[(3000.0, 300.0)]), [0; 0], "it would have to start again");
        assert_eq!(spread(16, 4e6, &[(0.0, 8.0)]), [0; 0], "it would save too little");
    }
}
