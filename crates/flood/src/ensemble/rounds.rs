//! The rounds of legs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ledgerline::{Flow, Result, ScratchTiles, Tile};

use super::dealing::{Dealer, Load};
use super::entry::{self, Entry};
use super::joint::Joint;
use super::leg::Status;
use super::pacing::{Course, Pacer};
use super::piles::Output;
use super::sizing::{self, Machines, Sizer};
use super::spread::{self, Turn};
use super::{Common, pack};
use crate::Model;

/// A round is read once so many more are in the list. A node may get that far ahead of the slowest.
pub const LATE: usize = 2;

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
    sizer: Sizer,
    /// The members that get legs, by their places.
    running: BTreeMap<usize, Entry>,
    /// Those that have not had their turn, their guessed work, and the model of the first.
    waiting: &'a [usize],
    waiting_work: f64,
    next: Option<Model>,
    too_large: Vec<usize>,
    /// Whether the members that are running get no more legs, and are to be spread.
    is_closing: bool,
    pacer: Pacer,
    dealer: Dealer,
}

/// Solves the members that suit legs, and returns the others.
pub fn solve(
    flow: &mut Flow,
    common: &Arc<Common>,
    sizer: Sizer,
    joint: &mut Joint,
    watch: &mut impl FnMut(f64),
) -> Result<Left> {
    let (running, too_large, dealer) = Default::default();
    let mut wave = Wave {
        common,
        joint,
        sizer,
        running,
        waiting: &common.queue.order,
        waiting_work: common.queue.work,
        next: None,
        too_large,
        is_closing: false,
        pacer: Pacer::new(&common.all),
        dealer,
    };
    let (mut unread, mut round) = (VecDeque::<Round>::new(), Round::default());
    loop {
        wave.is_closing |= wave.should_spread();
        wave.add_legs(flow, &mut round)?;
        unread.push_back(std::mem::replace(&mut round, Round { start: flow.position(), ..Round::default() }));
        if unread.len() > LATE {
            let question = wave.has_legs().then(|| wave.sizer.ask(flow));
            wave.take(flow, unread.pop_front().expect("there are some"), &mut round)?;
            question.map_or(Ok(()), |question| wave.sizer.follow(flow, question))?;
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
        machines: wave.sizer.sizes.machines.unwrap_or(Machines { nodes: 1, workers: 1 }),
    })
}

impl Round {
    fn is_empty(&self) -> bool {
        self.pack.is_none() && self.ended.is_empty() && self.outputs.is_empty()
    }
}

impl Wave<'_, '_> {
    fn has_legs(&self) -> bool {
        !self.running.is_empty() && !self.is_closing
    }

    /// Whether the last members would else run on while nodes are idle.
    fn should_spread(&self) -> bool {
        let machines = self.sizer.sizes.machines.filter(|it| self.waiting.is_empty() && self.running.len() <= it.nodes);
        machines.is_some_and(|machines| {
            let members = self.running.values().map(|entry| entry.course.prospect()).collect::<Option<Vec<_>>>();
            members.is_some_and(|members| spread::pays(machines, &members, &self.common.all))
        })
    }

    /// Takes a member out of the wave. It will start again.
    fn withdraw(&mut self, flow: &mut Flow, place: usize) {
        self.running.remove(&place).into_iter().for_each(|entry| entry.discard(flow));
        self.joint.shown.withdraw(flow, place);
    }

    /// The course of the first waiting member that suits legs. Its model is then the next.
    fn peek(&mut self) -> Result<Option<Course>> {
        while let Some(&place) = self.waiting.first() {
            let model = self.next.take().map_or_else(|| self.common.member(place), Ok)?;
            let bytes = sizing::state_bytes(&model);
            if bytes <= self.sizer.sizes.most_bytes {
                let course = self.pacer.begin(&model, self.common.queue.guesses[place], bytes);
                self.next = Some(model);
                return Ok(Some(course));
            }
            let place = self.pop();
            self.too_large.push(place);
        }
        Ok(None)
    }

    /// Ends the wait of the first member, and returns its place.
    fn pop(&mut self) -> usize {
        let place = *self.waiting.split_off_first().expect("it is waiting");
        let rest = self.waiting_work - self.common.queue.guesses[place].work;
        self.waiting_work = if self.waiting.is_empty() { 0.0 } else { rest.max(0.0) };
        place
    }

    /// Gives each member of the wave its next leg, and lets in as many more as the lanes have room for.
    fn add_legs(&mut self, flow: &mut Flow, round: &mut Round) -> Result<()> {
        let (sizes, shares) = (self.sizer.sizes.clone(), flow.shares());
        let (cores, group) = (sizes.lanes(), |place, lane| entry::group(&shares, place, sizes.node(&shares, lane)));
        let running = self.running.iter().filter(|_| !self.is_closing);
        let load = |entry: &Entry| Load { lane: entry.lane, need: entry.course.need(entry.room()) };
        let (mut places, loads): (Vec<_>, Vec<_>) = running.map(|(&place, entry)| (place, load(entry))).unzip();
        let next = self.peek()?.map(|course| course.need(0));
        let (needs, waiting) = (Vec::from_iter(loads.iter().map(|it| it.need)), self.pacer.expect(self.waiting_work));
        let mut deal = self.dealer.begin(&cores, self.pacer.plan(&needs, (waiting, next), &sizes), loads, waiting);

        // If each can have a core, all start at once, so that one that is heavier than it looks shows early.
        let are_the_last =
            self.running.len() + self.waiting.len() <= sizes.width.min(cores.iter().sum::<f64>() as usize);
        let room = sizes.width.saturating_sub(self.running.len());
        // A place is held until its member's status is read, so taking all at once would leave the next rounds empty.
        for _ in 0..if self.waiting.len() <= room { room } else { room.min(sizes.width.div_ceil(LATE + 1)) } {
            let Some(course) = self.peek()?.filter(|_| are_the_last || deal.has_room()) else { break };
            let (model, place) = (self.next.take().expect("it has been looked at"), self.pop());
            let lane = deal.admit(course.need(0), are_the_last);
            let (entry, sights) = Entry::new(flow, (place, &model), course, (lane, group(place, lane)));
            self.joint.shown.begin(place, &model, sights, self.common.queue.part(place));
            self.running.insert(place, entry);
            places.push(place);
        }

        let mut legs = Vec::from_iter(places.iter().zip(self.dealer.end(deal, !self.waiting.is_empty())));
        // A node starts its tasks in the list's order.
        legs.sort_by_key(|(_, leg)| (!leg.is_urgent, std::cmp::Reverse(leg.work)));
        for &(&place, ref leg) in &legs {
            let entry = self.running.get_mut(&place).expect("it has a leg");
            entry.lane = leg.lane;
            if flow.home(entry.status) != sizes.node(&shares, leg.lane) {
                flow.place_by_shares(group(place, leg.lane));
            }
            entry.add_leg(flow, self.common, leg.work, leg.is_urgent);
        }
        round.legs.clone_from(&places);
        if !legs.is_empty() {
            flow.release_nested_files();
        }
        let statuses = round.legs.iter().map(|place| self.running[place].status);
        round.pack = pack(flow, "statuses", statuses.chain(round.ended.iter().map(|&(.., summary)| summary)).collect());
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
        self.pacer.age();
        let done = round.legs.iter().zip(statuses).map(|(&place, status)| self.hear(flow, place, &status, next));
        let done = Vec::from_iter(done);
        self.dealer.heard(&self.sizer.sizes.lanes(), &done);
        for (place, entry, summary) in round.ended {
            let summary = summaries.split_off(..summary.len()).expect("it was packed");
            let heap = self.sizer.sizes.heap(entry.lane, self.common.all.members.len());
            let outcome = entry.end(flow, self.common, summary)?;
            next.outputs.extend(self.joint.add(flow, (place, heap), outcome));
        }
        Ok(())
    }

    /// Acts on a member's status. Returns the work that its leg has done.
    fn hear(&mut self, flow: &mut Flow, place: usize, status: &Status, next: &mut Round) -> f64 {
        let Some(entry) = self.running.get_mut(&place) else { return 0.0 };
        let (name, has_ended) = (&self.common.all.members[place].name, status.summary_bytes > 0);
        let done = self.pacer.hear(&mut entry.course, self.common.queue.guesses[place].work, status);
        let most_bytes = self.sizer.sizes.most_bytes;
        self.joint.shown.note(place, status.progress);
        if has_ended {
            let summary = entry.summary(flow, name, status.summary_bytes as usize);
            next.ended.extend(self.running.remove(&place).map(|entry| (place, entry, summary)));
        } else if status.bytes > entry.room().max(most_bytes) {
            self.withdraw(flow, place);
            self.too_large.push(place);
        } else if status.bytes > entry.room() {
            entry.grow(flow, name, (status.bytes + status.bytes / 4).min(most_bytes));
        }
        done
    }
}
