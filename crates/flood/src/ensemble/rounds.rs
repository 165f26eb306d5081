//! The rounds of legs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ledgerline::{Flow, Proposal, Result, ScratchTiles, Tile};

use super::Common;
use super::dealing::{Dealer, Load};
use super::entry::{self, Entry};
use super::joint::Joint;
use super::leg::Status;
use super::pacing::{Pacer, least_saving};
use super::piles::Output;
use super::sizing::{self, Machines, Sizes};
use super::spread::{self, Turn};

/// A round is read once so many more are in the list. A node may get that far ahead of the slowest.
pub const LATE: usize = 2;
/// The sizes are chosen again after so many rounds, since the run may have other machines by then.
const ROUNDS_A_CHOICE: u64 = 8;

/// What a round leaves for a later one to wait for.
#[derive(Default)]
struct Round {
    /// Where it begins in the list.
    start: u64,
    /// The places of the members that have a leg in it.
    legs: Vec<usize>,
    /// The members that have ended, with their summaries.
    ended: Vec<(usize, Entry, Tile<u8>)>,
    /// The statuses of the former and the summaries of the latter, one after another.
    pack: Option<(Tile<u8>, ScratchTiles)>,
    /// The joint maps that it has begun.
    outputs: Vec<Output>,
    proposal: Option<Proposal>,
}

/// The members that are left to be spread.
pub struct Left {
    /// The places of those that no leg can hold.
    pub too_large: Vec<usize>,
    pub heavy: Vec<Turn>,
    pub machines: Machines,
}

struct Wave<'a, 'b> {
    common: &'a Arc<Common>,
    joint: &'a mut Joint<'b>,
    sizes: Sizes,
    /// The members that get legs, by their places.
    running: BTreeMap<usize, Entry>,
    /// Those that have not had their turn.
    waiting: &'a [usize],
    too_large: Vec<usize>,
    /// Whether the members that are running get no more legs, and are to be spread.
    is_closing: bool,
    pacer: Pacer,
    dealer: Dealer,
}

/// Solves the members that suit legs, and returns the others.
pub fn solve(flow: &mut Flow, common: &Arc<Common>, joint: &mut Joint, watch: &mut impl FnMut(f64)) -> Result<Left> {
    let (first, waiting) = (Sizes::propose(flow, &common.all), &common.queue.order);
    let (sizes, (running, too_large, dealer)) = (Sizes::chosen(flow, first)?, Default::default());
    let mut wave = Wave {
        common,
        joint,
        sizes,
        running,
        waiting,
        too_large,
        is_closing: false,
        pacer: Pacer::new(common.all.leg_ns),
        dealer,
    };
    let (mut unread, mut round) = (VecDeque::<Round>::new(), Round::default());
    for number in 1.. {
        if number % ROUNDS_A_CHOICE == 0 && wave.has_legs() {
            round.proposal = Some(Sizes::propose(flow, &common.all));
        }
        wave.is_closing |= wave.should_spread();
        wave.add_legs(flow, &mut round)?;
        unread.push_back(std::mem::replace(&mut round, Round { start: flow.position(), ..Round::default() }));
        if unread.len() > LATE {
            wave.take(flow, unread.pop_front().expect("there are some"), &mut round)?;
            watch(wave.joint.show(flow));
        }
        if wave.waiting.is_empty() && !wave.has_legs() && unread.iter().chain([&round]).all(Round::is_empty) {
            break;
        }
    }
    let heavy = wave.running.into_iter().map(|(place, entry)| Turn::new(place, Some(entry))).collect();
    Ok(Left {
        too_large: wave.too_large,
        heavy,
        machines: wave.sizes.machines.unwrap_or(Machines { nodes: 1, workers: 1 }),
    })
}

impl Round {
    fn is_empty(&self) -> bool {
        self.pack.is_none() && self.ended.is_empty() && self.outputs.is_empty() && self.proposal.is_none()
    }
}

impl Wave<'_, '_> {
    fn has_legs(&self) -> bool {
        !self.running.is_empty() && !self.is_closing
    }

    /// Whether the last members would else run on while nodes are idle.
    fn should_spread(&self) -> bool {
        let machines = self.sizes.machines.filter(|it| self.waiting.is_empty() && self.running.len() <= it.nodes);
        machines.is_some_and(|machines| {
            let members = self.running.values().map(|entry| entry.course.prospect()).collect::<Option<Vec<_>>>();
            members.is_some_and(|members| spread::pays(machines, &members, least_saving(&self.common.all)))
        })
    }

    /// Takes a member out of the wave. It will start again.
    fn withdraw(&mut self, flow: &mut Flow, place: usize) {
        self.running.remove(&place).into_iter().for_each(|entry| entry.discard(flow));
        self.joint.shown.withdraw(flow, place);
    }

    /// Gives each member of the wave its next leg, and lets in as many more as it has room for.
    fn add_legs(&mut self, flow: &mut Flow, round: &mut Round) -> Result<()> {
        let (all, width, shares) = (&self.common.all, self.sizes.width, flow.shares());
        let room = width.saturating_sub(self.running.len());
        // A place is held until its member's status is read, so taking all at once would leave the next rounds empty.
        let newcomers =
            if self.waiting.len() <= room { self.waiting.len() } else { room.min(width.div_ceil(LATE + 1)) };
        let plan = self.pacer.plan(
            self.running.values().map(|entry| &entry.course),
            self.waiting.len() > newcomers,
            self.sizes,
        );
        let (mut legs, mut loads) = (Vec::new(), Vec::new());
        for (&place, entry) in self.running.iter().filter(|_| !self.is_closing) {
            let (leg, node) = (self.pacer.leg(&plan, &entry.course), flow.home(entry.status));
            loads.push(Load { node, work: leg.expected, move_cost: entry.course.move_cost(entry.room(), leg.work) });
            legs.push((place, leg));
        }
        let mut deal = self.dealer.begin(&shares, &mut loads, newcomers as f64 * self.pacer.first_leg(&plan));
        for (&(place, _), load) in legs.iter().zip(&loads) {
            if load.node != flow.home(self.running[&place].status) {
                flow.place_by_shares(entry::group(&shares, place, load.node));
            }
        }
        for &place in self.waiting.split_off(..newcomers).expect("so many are waiting") {
            let model = all.member(place)?;
            if sizing::state_bytes(&model) > self.sizes.most_bytes {
                self.too_large.push(place);
                continue;
            }
            let node = deal.admit(self.pacer.first_leg(&plan));
            let (entry, sights) = Entry::new(flow, (place, &model), entry::group(&shares, place, node));
            self.joint.shown.begin(place, &model, sights, self.common.queue.parts[place]);
            legs.push((place, self.pacer.leg(&plan, &entry.course)));
            self.running.insert(place, entry);
        }

        // A node starts its tasks in the list's order.
        legs.sort_by_key(|(_, leg)| std::cmp::Reverse(leg.work));
        let mut listed = Vec::new();
        for &(place, leg) in &legs {
            let entry = self.running.get_mut(&place).expect("it has a leg");
            let node = flow.home(entry.status);
            entry.add_leg(flow, self.common, leg.work, leg.expected * f64::from(flow.workers()) > deal.load(node));
            listed.push((node, leg.expected));
            round.legs.push(place);
        }
        self.dealer.listed(listed);
        if !legs.is_empty() {
            flow.release_nested_files();
        }
        let statuses = round.legs.iter().map(|place| self.running[place].status);
        round.pack = pack(flow, statuses.chain(round.ended.iter().map(|&(.., summary)| summary)).collect());
        Ok(())
    }

    /// Waits for an earlier round. The tasks that follow from it belong to the `next`.
    fn take(&mut self, flow: &mut Flow, round: Round, next: &mut Round) -> Result<()> {
        let read = |(pack, tiles)| flow.read(pack).inspect(|_| flow.discard(tiles));
        let pack = round.pack.map(read).transpose()?.unwrap_or_default();
        // No read waits for exports and discards. If they fell behind, the members that have ended would pile up.
        flow.await_start(round.start, &[]);
        round.outputs.into_iter().try_for_each(|output| output.export(flow))?;
        let (statuses, mut summaries) = pack.split_at(round.legs.len() * size_of::<Status>());
        let statuses = statuses.chunks(size_of::<Status>()).map(bytemuck::pod_read_unaligned);
        let done = round.legs.iter().zip(statuses).map(|(&place, status)| self.hear(flow, place, &status, next));
        let done = Vec::from_iter(done);
        self.pacer.end_round(done.iter().sum());
        self.dealer.heard(&flow.shares(), &done);
        for (place, entry, summary) in round.ended {
            let summary = summaries.split_off(..summary.len()).expect("it was packed");
            let outcome = entry.end(flow, self.common, summary)?;
            next.outputs.extend(self.joint.add(flow, place, outcome));
        }
        self.sizes = round.proposal.map_or(Ok(self.sizes), |proposal| Sizes::chosen(flow, proposal))?;
        Ok(())
    }

    /// Acts on a member's status. Returns the work that its leg has done.
    fn hear(&mut self, flow: &mut Flow, place: usize, status: &Status, next: &mut Round) -> f64 {
        let Some(entry) = self.running.get_mut(&place) else { return 0.0 };
        let (name, has_ended) = (&self.common.all.members[place].name, status.summary_bytes > 0);
        let done = self.pacer.hear(&mut entry.course, status);
        self.joint.shown.note(place, status.progress);
        if has_ended {
            let summary = entry.summary(flow, name, status.summary_bytes as usize);
            next.ended.extend(self.running.remove(&place).map(|entry| (place, entry, summary)));
        } else if status.bytes > entry.room().max(self.sizes.most_bytes) {
            self.withdraw(flow, place);
            self.too_large.push(place);
        } else if status.bytes > entry.room() {
            entry.grow(flow, name, (status.bytes + status.bytes / 4).min(self.sizes.most_bytes));
        }
        done
    }
}

/// Copies tiles into one, since every read costs all nodes a round trip.
fn pack(flow: &mut Flow, parts: Vec<Tile<u8>>) -> Option<(Tile<u8>, ScratchTiles)> {
    let (bytes, mut tiles) = (parts.iter().map(|part| part.len()).reduce(|a, b| a + b)?, ScratchTiles::default());
    let pack = flow.adding_to(&mut tiles, |flow| flow.tile("statuses", bytes, 0));
    let parts = Vec::from_iter(parts.iter().map(|part| part.read()));
    flow.task("pack statuses", (parts, pack.fill()), |(parts, pack)| pack.copy_from_slice(&parts.concat()));
    Some((pack, tiles))
}
