//! Sharing a round out. Each member is in a *lane*, which stands for one node of the [recorded](super::sizing) machines.
//!
//! Each lane gets as much work as its cores do in the round's time, so no node waits for another, however slow that is.
//! A lane with room to spare takes newcomers. If none is waiting, its members' legs grow to fill it. A member moves only out
//! of the lane that would end last, and only if that repays the transfer.

use std::collections::VecDeque;

use super::pacing::{Need, Plan};

/// A lane that has this part of the best one's cores, or less, gets no members.
const CLOSED: f64 = 0.05;
/// Counted work is never quite right, so the lanes that will end early are filled to this part. They then hold up no other.
const FILLED: f64 = 0.8;
/// A move has to take this part off the time left, besides its cost. The estimates of that time are no better.
const WORTHWHILE: f64 = 0.1;
/// A member that seems to have ended is taken to need this part of its leg.
const DOUBTED: f64 = 1.0 / 6.0;
/// A member's legs take this part of the time that its cores have, unless it needs more to end in time. Among hundreds, one's
/// work is always dearer than it is counted, and at full pace that one would hold up every round.
const EASY: f64 = 0.6;
/// A leg is urgent if it is so many times one worker's share of its lane's round.
const URGENT: f64 = 1.25;

/// A member in a lane.
#[derive(Clone, Copy)]
pub struct Load {
    pub lane: usize,
    pub need: Need,
}

pub struct Leg {
    pub lane: usize,
    pub work: u64,
    /// Whether it needs several workers to end with its lane's others.
    pub is_urgent: bool,
}

/// Follows when each lane will run out of legs.
#[derive(Default)]
pub struct Dealer {
    /// When each ended the last round that has been heard of.
    ends: Vec<f64>,
    /// The later rounds: when each could begin, and its legs' lanes and expected work.
    unheard: VecDeque<(f64, Vec<(usize, f64)>)>,
}

/// A round that is being dealt.
pub struct Deal {
    plan: Plan,
    lanes: Vec<Lane>,
    loads: Vec<Load>,
}

#[derive(Clone, Copy)]
struct Lane {
    cores: f64,
    is_open: bool,
    /// The work that it can do by the round's end, and what its members ask for.
    room: f64,
    asked: f64,
    /// What they have left in all.
    left: f64,
    /// How many of them ask for all its cores.
    wholes: f64,
}

impl Lane {
    fn spare(&self) -> f64 {
        if self.is_open && self.wholes == 0.0 { self.room - self.asked } else { f64::MIN }
    }
}

/// Takes the lanes' `ends` past a round that can't begin before `start`.
fn pass(ends: &mut [f64], cores: &[f64], start: f64, legs: impl Iterator<Item = (usize, f64)>) {
    ends.iter_mut().for_each(|end| *end = end.max(start));
    let best = greatest(cores.iter().copied());
    // The members of a closed lane have been moved.
    legs.filter(|&(lane, _)| cores.get(lane).is_some_and(|&own| own > CLOSED * best))
        .for_each(|(lane, work)| ends[lane] += work / cores[lane]);
}

fn greatest(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(0.0, f64::max)
}

/// How much of a leg its member will probably need.
fn expected(need: &Need, work: f64) -> f64 {
    need.left.max(DOUBTED * need.doubt.min(work)).min(work)
}

impl Dealer {
    /// When the round that is listed next can begin: a read has waited for all lanes until then.
    fn now(&self) -> f64 {
        greatest(self.ends.iter().copied())
    }

    /// Begins a round on lanes of so many `cores`, and moves members if that pays. Others are `waiting` with this work.
    pub fn begin(&mut self, cores: &[f64], plan: Plan, loads: Vec<Load>, waiting: f64) -> Deal {
        self.ends.resize(cores.len(), 0.0);
        let mut ends = self.ends.clone();
        self.unheard.iter().for_each(|(start, legs)| pass(&mut ends, cores, *start, legs.iter().copied()));
        let (last, best) = (greatest(ends.iter().copied()), greatest(cores.iter().copied()));
        let lane = |(&cores, end): (&f64, f64)| {
            let lead = (last - end.max(self.now())).min(plan.time);
            Lane {
                cores,
                is_open: cores > CLOSED * best,
                room: cores * (plan.time + lead),
                asked: 0.0,
                left: 0.0,
                wholes: 0.0,
            }
        };
        let mut deal = Deal { plan, lanes: cores.iter().zip(ends).map(lane).collect(), loads: Vec::new() };
        let (staying, homeless): (Vec<_>, Vec<_>) =
            (0..loads.len()).partition(|&at| deal.lanes.get(loads[at].lane).is_some_and(|lane| lane.is_open));
        deal.loads = loads;
        staying.into_iter().for_each(|at| deal.count(deal.loads[at], 1.0));
        for at in homeless {
            deal.loads[at].lane = deal.soonest(deal.loads[at].need.left);
            deal.count(deal.loads[at], 1.0);
        }
        deal.even_out(waiting);
        deal
    }

    /// Gives each member of a round its leg: first those that it began with, and then the newcomers.
    pub fn end(&mut self, deal: Deal, others_wait: bool) -> Vec<Leg> {
        let mut needs = vec![Vec::new(); deal.lanes.len()];
        deal.loads.iter().for_each(|load| needs[load.lane].push(load.need));
        let last = greatest(deal.lanes.iter().map(|lane| lane.left / lane.cores)).max(1.0);
        let fills = Vec::from_iter(deal.lanes.iter().zip(&needs).map(|(lane, needs)| {
            let usual = lane.cores * deal.plan.time * (lane.left / lane.cores / last).max(FILLED);
            let room = if others_wait { lane.room } else { usual };
            let load = |stretch: f64| needs.iter().map(|it| expected(it, deal.leg(lane, it, stretch))).sum::<f64>();
            // The stretch is a power of two, found by halving.
            let stretch = [4.0, 2.0, 1.0, 0.5, 0.25, 0.125, 0.0625, 0.03125]
                .into_iter()
                .map(libm::exp2)
                .fold(0.125, |stretch, more| if load(stretch * more) <= room { stretch * more } else { stretch });
            (stretch, load(stretch))
        }));
        let (mut legs, mut listed) = (Vec::new(), Vec::new());
        let workers = greatest(deal.lanes.iter().map(|lane| lane.cores));
        for &Load { lane, ref need } in &deal.loads {
            let (stretch, load) = fills[lane];
            let work = deal.leg(&deal.lanes[lane], need, stretch);
            listed.push((lane, expected(need, work)));
            legs.push(Leg { lane, work: work as u64, is_urgent: expected(need, work) * workers > URGENT * load });
        }
        self.unheard.push_back((self.now(), listed));
        legs
    }

    /// Takes in the work that the legs of the oldest round have really done.
    pub fn heard(&mut self, cores: &[f64], done: &[f64]) {
        let (start, legs) = self.unheard.pop_front().expect("it has been listed");
        self.ends.resize(cores.len(), 0.0);
        pass(&mut self.ends, cores, start, legs.iter().zip(done).map(|(&(lane, _), &work)| (lane, work)));
    }
}

impl Deal {
    /// Whether a member asks for all of a lane's cores.
    fn is_whole(&self, lane: &Lane, need: &Need) -> bool {
        need.cores >= lane.cores && self.plan.part() * need.left >= lane.cores * self.plan.time
    }

    /// A member's leg, if it gets so many times what it asks for.
    fn leg(&self, lane: &Lane, need: &Need, stretch: f64) -> f64 {
        let Plan { time, left, given } = self.plan;
        let least = if self.is_whole(lane, need) { need.cores } else { EASY * need.cores };
        let cores = (need.left / left).clamp(least, need.cores).min(lane.cores);
        // One that only seems to be near its end must not get a leg that would hold up the round.
        let most = (cores * time).min((2.0 * need.left).max(time));
        let asked = (self.plan.part() * need.left).max(time).min(most);
        given.unwrap_or((stretch * asked).min(most).max(need.shortest.min(most)))
    }

    /// Adds a member to its lane's sums, or with -1 takes it out.
    fn count(&mut self, Load { lane, need }: Load, sign: f64) {
        let asked = expected(&need, self.leg(&self.lanes[lane], &need, 1.0));
        // A newcomer would hold such a member back for long, for the sake of a short gap.
        let is_whole = self.is_whole(&self.lanes[lane], &need);
        let lane = &mut self.lanes[lane];
        lane.wholes += if is_whole { sign } else { 0.0 };
        (lane.asked, lane.left) = (lane.asked + sign * asked, lane.left + sign * need.left);
    }

    /// The open lane for which something is least.
    fn least(&self, value: impl Fn(&Lane) -> f64) -> usize {
        let open = self.lanes.iter().enumerate().filter(|(_, lane)| lane.is_open);
        open.min_by(|(_, a), (_, b)| value(a).total_cmp(&value(b))).expect("the best lane is open").0
    }

    /// The lane that would end first with so much more work.
    fn soonest(&self, work: f64) -> usize {
        self.least(|lane| (lane.left + work) / lane.cores)
    }

    /// Whether a lane has room for a newcomer.
    pub fn has_room(&self) -> bool {
        self.lanes.iter().any(|lane| lane.spare() > 0.0)
    }

    /// Takes in a newcomer, and returns its lane. If it `is_of_the_last`, all that wait will be taken in this round.
    pub fn admit(&mut self, need: Need, is_of_the_last: bool) -> usize {
        let lane = if is_of_the_last { self.soonest(need.left) } else { self.least(|lane| -lane.spare()) };
        self.count(Load { lane, need }, 1.0);
        self.loads.push(Load { lane, need });
        lane
    }

    /// Moves members out of the lane that would end last, for as long as that pays.
    fn even_out(&mut self, waiting: f64) {
        let sum = |value: fn(&Lane) -> f64| self.lanes.iter().map(value).sum::<f64>();
        let mean = (sum(|lane| lane.left) + waiting) / sum(|lane| lane.cores);
        for _ in 0..2 * self.lanes.len() {
            let time = |lane: usize, more: f64| (self.lanes[lane].left + more) / self.lanes[lane].cores;
            let from = self.least(|lane| -lane.left / lane.cores);
            // No lane ends before its longest member could by itself.
            let own = self.loads.iter().enumerate().filter(|(_, load)| load.lane == from);
            let best = greatest(self.lanes.iter().map(|lane| lane.cores));
            let floor = greatest(own.clone().map(|(_, it)| it.need.left / it.need.cores.min(best))).max(mean);
            let gain = |(at, Load { need, .. }): (usize, &Load)| {
                let to = self.soonest(need.left);
                let after = time(from, -need.left).max(time(to, need.left) + need.move_cost).max(floor);
                Some(((1.0 - WORTHWHILE) * time(from, 0.0) - after, at, to)).filter(|(gain, ..)| *gain > 0.0)
            };
            let Some((_, at, to)) = own.filter_map(gain).max_by(|a, b| a.0.total_cmp(&b.0)) else { break };
            self.count(self.loads[at], -1.0);
            self.loads[at].lane = to;
            self.count(self.loads[at], 1.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAN: Plan = Plan { time: 1000.0, left: 1.5e5, given: None };

    fn need(left: f64, move_cost: f64) -> Need {
        Need { left, doubt: left, shortest: 0.0, cores: 8.0, move_cost }
    }

    /// The lane and the work of each member's leg.
    fn deal(cores: &[f64], members: &[(usize, f64)], move_cost: f64, waiting: f64) -> (Vec<usize>, Vec<u64>) {
        let loads = members.iter().map(|&(lane, left)| Load { lane, need: need(left, move_cost) }).collect();
        let mut dealer = Dealer::default();
        let deal = dealer.begin(cores, PLAN, loads, waiting);
        dealer.end(deal, waiting > 0.0).into_iter().map(|leg| (leg.lane, leg.work)).unzip()
    }

    #[test]
    fn heavy_members_get_lanes_of_their_own_unless_moves_cost_more_or_newcomers_fill_the_gaps() {
        let members = [(0, 8e5), (0, 8e5), (1, 1e5), (2, 1e5), (2, 1e5)];
        assert_eq!(deal(&[4.0; 3], &members, 10.0, 0.0).0, [0, 1, 2, 2, 2]);
        for (move_cost, waiting) in [(1e6, 0.0), (10.0, 1e7)] {
            assert_eq!(deal(&[4.0; 3], &members, move_cost, waiting).0, members.map(|(lane, _)| lane));
        }
    }

    #[test]
    fn a_slow_lane_gets_shorter_legs_and_a_closed_one_none() {
        let members = [(0, 8e5), (1, 8e5)];
        let (lanes, legs) = deal(&[4.0, 2.0], &members, f64::INFINITY, 1.0);
        assert_eq!((lanes, legs), (vec![0, 1], vec![4000, 2000]));
        assert_eq!(deal(&[4.0, 0.02, 4.0], &members, f64::INFINITY, 0.0).0, [0, 2]);
        assert_eq!(deal(&[4.0], &members, f64::INFINITY, 0.0).0, [0, 0], "the run has fewer nodes now");
    }

    #[test]
    fn light_members_fill_their_lanes_and_hold_up_no_heavy_one() {
        let (_, legs) = deal(&[8.0; 3], &[(0, 9e5), (1, 5e4), (2, 5e4), (2, 5e4)], 10.0, 0.0);
        assert_eq!(legs[..2], [8000, 4800], "a light member has no need of its cores' full pace");
        assert!((6000..=6400).contains(&(legs[2] + legs[3])), "{legs:?}");
    }

    #[test]
    fn a_member_is_paced_below_what_its_cores_can_do_unless_the_run_would_wait_for_it() {
        let leg = |left: f64| {
            let (mut dealer, need) = (Dealer::default(), Need { cores: 1.0, ..need(left, 0.0) });
            let deal = dealer.begin(&[4.0], PLAN, vec![Load { lane: 0, need }], 1e9);
            dealer.end(deal, true)[0].work
        };
        assert_eq!([1e4, 1.2e5, 1.5e5].map(leg), [600, 800, 1000]);
    }

    #[test]
    fn newcomers_go_to_the_lane_whose_legs_have_turned_out_short() {
        let (cores, mut dealer) = ([1.0; 2], Dealer::default());
        for _ in 0..2 {
            let deal = dealer.begin(&cores, PLAN, [0, 1].map(|lane| Load { lane, need: need(1e4, 0.0) }).into(), 1e9);
            dealer.end(deal, true);
        }
        dealer.heard(&cores, &[1000.0, 0.0]);
        dealer.heard(&cores, &[1000.0, 1000.0]);
        dealer.unheard.push_back((0.0, vec![(0, 1000.0), (1, 1500.0)]));
        let (mut deal, mut counts) = (dealer.begin(&cores, PLAN, Vec::new(), 1e9), [0; 2]);
        while deal.has_room() {
            counts[deal.admit(need(250.0, 0.0), false)] += 1;
        }
        assert_eq!(counts, [4, 6]);
    }
}
