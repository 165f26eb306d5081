//! Members that are solved in the run's own list, on several nodes each, as a single flood is.
//!
//! They take turns to add a batch, and each has a part of the nodes. One that has had legs goes on from its last.

use ledgerline::{Flow, Result, ScratchTiles};

use super::entry::Entry;
use super::joint::Joint;
use super::member::{Ended, Member};
use super::pacing::{MOVE_A_BYTE, least_saving, usual_round};
use super::sizing::{CELLS_A_SPREAD_CORE, Machines};
use super::{Common, named};
use crate::Model;
use crate::effort::BYTES_A_CELL;
use crate::solve::{self, Unstable};
use crate::watch::Kept;

/// Spread over several nodes, a member keeps this part of their cores busy, apart from its waits.
const BUSY: f64 = 0.85;
/// Members are spread only if the run then seems to take this part of the time, or less.
const WORTHWHILE: f64 = 0.8;
/// With fewer blocks for each node, their loads can't be evened out.
const BLOCKS_A_NODE: f64 = 3.0;
/// A member that seems to have ended may still have this much work, and needs a part of the nodes for it.
const LEAST_LEFT: f64 = 1e9;
/// Each sweep of a spread member waits for its rims and its slowest machine for this part of a usual round, which makes 7 ms.
/// It also waits for its hottest block, whose task is so many times the mean. journal/legs.md has the measurements.
const TRIP: f64 = 0.028;
const HOTTEST: f64 = 3.0;
/// All nodes wait for the members' surveys in turn. So a sweep of another costs it this part of a trip.
const OTHERS_TRIP: f64 = 0.5;
/// It is moved twice: out of its state, and to its blocks' nodes.
const MOVES: f64 = 2.5;

/// What a member has before it.
#[derive(Clone, Copy, Debug)]
pub struct Prospect {
    pub left: f64,
    /// How many times its blocks will exchange their rims.
    pub sweeps: f64,
    /// Its state's size, and how many blocks it may have.
    pub bytes: f64,
    pub blocks: usize,
}

impl Prospect {
    /// The most nodes that it gains from.
    fn useful_nodes(&self, workers: usize) -> f64 {
        let by_cells = self.bytes / BYTES_A_CELL / (CELLS_A_SPREAD_CORE * workers) as f64;
        by_cells.min(self.blocks as f64 / BLOCKS_A_NODE).max(1.0)
    }
}

/// Whether the members that are left would end sooner if they were spread side by side, by enough to be sure of it.
pub fn pays(machines: Machines, members: &[Prospect], all: &Model) -> bool {
    let [in_legs, spread] = times(machines, members, TRIP * usual_round(all));
    spread < (WORTHWHILE * in_legs).min(in_legs - least_saving(all))
}

/// How long the members would take in legs, and how long if they were spread.
fn times(Machines { nodes, workers }: Machines, members: &[Prospect], trip: f64) -> [f64; 2] {
    let all = members.iter().map(|it| it.left).sum::<f64>();
    let time = |it: &Prospect| {
        let cores = it.useful_nodes(workers).min(nodes as f64 * it.left / all) * workers as f64;
        let others = members.iter().map(|other| other.sweeps.min(it.sweeps)).sum::<f64>() - it.sweeps;
        let waits = (it.sweeps + OTHERS_TRIP * others) * trip + HOTTEST * it.left / it.blocks as f64;
        it.left / (BUSY * cores) + waits + MOVES * MOVE_A_BYTE * it.bytes
    };
    let in_legs = members.iter().map(|it| it.left).fold(all / nodes as f64, f64::max) / workers as f64;
    [in_legs, members.iter().filter(|it| it.left > 0.0).map(time).fold(0.0, f64::max)]
}

/// A member that is being spread.
pub struct Turn {
    place: usize,
    /// Unless it is to have all nodes.
    prospect: Option<Prospect>,
    stage: Stage,
    tiles: ScratchTiles,
    /// When its batches so far will have run.
    until: f64,
}

enum Stage {
    New,
    InLegs(Box<Entry>),
    Started(Box<Member>),
}

/// Solves some members side by side.
pub fn solve(
    flow: &mut Flow,
    (common, joint): (&Common, &mut Joint),
    (mut turns, Machines { nodes, workers }): (Vec<Turn>, Machines),
    watch: &mut impl FnMut(f64),
) -> Result<()> {
    while let Some(at) = (0..turns.len()).min_by(|&a, &b| turns[a].until.total_cmp(&turns[b].until)) {
        let weight = |turn: &Turn| turn.prospect.map_or(1.0, |it| it.left.max(LEAST_LEFT));
        let before = |end: usize| turns[..end].iter().map(weight).sum::<f64>() / turns.iter().map(weight).sum::<f64>();
        let most = turns[at].prospect.map_or(1.0, |it| it.useful_nodes(workers) / nodes as f64);
        let part = before(at)..before(at + 1).min(before(at) + most);
        let (own_cores, turn) = ((nodes * workers) as f64 * (part.end - part.start), &mut turns[at]);
        let outcome = match flow.on_part_of_the_nodes(part, |flow| turn.take(flow, (common, joint), own_cores)) {
            Ok(ended) => ended.map(Ok),
            Err(error) => {
                Some(Err(error.downcast::<Unstable>().map_err(named(&common.all.members[turn.place].name))?))
            }
        };
        if let Some(outcome) = outcome {
            let Turn { place, tiles, .. } = turns.remove(at);
            flow.discard(tiles);
            joint.add(flow, (place, 0), outcome).into_iter().try_for_each(|output| output.export(flow))?;
        }
        watch(joint.show(flow));
    }
    Ok(())
}

impl Turn {
    /// That of the member at a place, from its start or from its last leg.
    pub fn new(place: usize, entry: Option<Entry>) -> Self {
        let prospect = entry.as_ref().and_then(|it| it.course.prospect());
        let stage = entry.map_or(Stage::New, |entry| Stage::InLegs(entry.into()));
        Self { place, prospect, stage, tiles: ScratchTiles::default(), until: 0.0 }
    }

    /// Starts the member, adds its next batch, or ends it.
    fn take(&mut self, flow: &mut Flow, (common, joint): (&Common, &mut Joint), cores: f64) -> Result<Option<Ended>> {
        let (place, tiles) = (self.place, &mut self.tiles);
        let (member, shown) = match std::mem::replace(&mut self.stage, Stage::New) {
            Stage::New => {
                let model = common.all.spread_member(place)?;
                let sights = Kept::new(flow, &model, 0.into());
                let list = sights.list;
                joint.shown.begin(place, &model, sights, common.queue.part(place));
                (Member::start(flow, tiles, model, list, solve::find_edges)?, None)
            }
            Stage::InLegs(entry) => entry.spread(flow, |flow, work| {
                let model = common.member(place)?;
                let (sights, site) = (Kept::new(flow, &model, 0.into()), common.all.members[place].site);
                let mut member =
                    Member::start(flow, tiles, model, sights.list, |_, model| common.sites.edges(site, model))?;
                while member.progress().work < work && member.advance(flow, tiles)? {}
                Ok((member, Some(sights)))
            })?,
            Stage::Started(mut member) => {
                let before = member.progress();
                if !member.advance(flow, tiles)? {
                    return member.finish(flow, tiles, &common.cuts).map(Some);
                }
                let after = member.progress();
                self.until += (after.work - before.work) as f64 / cores
                    + (after.sweeps - before.sweeps) as f64 * TRIP * usual_round(&common.all);
                (*member, None)
            }
        };
        shown.into_iter().for_each(|sights| joint.shown.replace_sights(flow, place, sights));
        joint.shown.note(place, member.progress());
        self.stage = Stage::Started(member.into());
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_flood_io::{Grid, Raster, Scenario};

    use super::*;

    /// Whether members of so many cells, blocks and sweeps gain enough, with so many seconds of work left each.
    fn gain(cells: f64, blocks: usize, sweeps: f64, left: &[f64]) -> bool {
        let prospect = |left: &f64| Prospect { left: left * 1e9, sweeps, bytes: cells * BYTES_A_CELL, blocks };
        let members = Vec::from_iter(left.iter().map(prospect));
        let all = Model::new(Scenario::new(Raster::from_fn(Grid::new(8, 8, 1.0), |_| 0.0), 1.0)).unwrap();
        pays(Machines { nodes: 16, workers: 8 }, &members, &all)
    }

    #[test]
    fn the_last_members_are_spread_if_they_are_large_and_their_sweeps_are_long() {
        assert!(gain(8e6, 128, 3000.0, &[1500.0, 2000.0]));
        assert!(!gain(3e6, 64, 2000.0, &[300.0, 300.0, 400.0]), "they would mostly wait for trips");
        assert!(!gain(8e6, 128, 3000.0, &[2000.0; 14]), "each has a node already");
        assert!(!gain(1e5, 128, 30.0, &[2000.0]) && !gain(8e6, 8, 3000.0, &[2000.0]), "it has too few cells or blocks");
        assert!(!gain(8e6, 128, 50.0, &[60.0]), "the move would take as long");
    }
}
