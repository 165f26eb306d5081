//! How long each leg is. It follows from the statuses and the width alone, so all nodes agree, however many they are.
//!
//! While members are waiting, a leg is at most as long as a core's share of a round. So a long member keeps a core busy,
//! and does not hold up the short ones' rounds. After that, each leg is in proportion to the work that its member seems to
//! have left, so that the heavy ones end together. But none is below a usual one, so light members end soon, and heavy ones
//! show early. Work is in nanoseconds of one core.

use super::leg::Status;
use super::rounds::LATE;
use super::sizing::{MEMBERS_A_CORE, Machines, Sizes};
use super::spread::Prospect;
use crate::Model;
use crate::watch::Period;

/// A save waits for the legs that have begun, and a loss or a move for a few more.
const USUAL_LEG: f64 = 250e6;
/// The longest leg, in usual ones.
const LONGEST: f64 = 8.0;
/// Each leg ends by copying its member's state, which takes a twentieth of this.
const LEAST_WORK_A_BYTE: f64 = 4.0;
/// No leg is shorter than this, in usual ones.
const SHORTEST: f64 = 1.0 / 16.0;
/// Light members' legs fill the nodes to this part of a round. The rest is for their uneven sums.
const FILLED: f64 = 0.85;
/// Moving a state takes about this long for each byte.
const MOVE_A_BYTE: f64 = 8.0;
/// What a move gains is counted for at most so many rounds.
const ROUNDS_FORESEEN: f64 = 4.0;

/// Spreading members has to save at least this time.
pub fn least_saving(all: &Model) -> f64 {
    LONGEST * all.leg_ns.unwrap_or(USUAL_LEG)
}

/// How one member has got on.
pub struct Course {
    period: Period,
    blocks: usize,
    /// The work up to which its legs are in the list, and how many those are.
    target: u64,
    listed: usize,
    /// How many have been heard of, with its work, its share of the period and its state's size after the last.
    heard: usize,
    work: u64,
    share: f64,
    bytes: u64,
    /// The work of the state in its tile.
    kept_work: u64,
    /// The work that the whole period would take, at its latest pace.
    pace: f64,
}

impl Course {
    /// That of a member whose state may take so many bytes.
    pub fn new(model: &Model, bytes: u64) -> Self {
        let (period, blocks) = (Period::of(model), model.settings.layout.blocks().len());
        Self { period, blocks, target: 0, listed: 0, heard: 0, work: 0, share: 0.0, bytes, kept_work: 0, pace: 0.0 }
    }

    pub fn kept_work(&self) -> u64 {
        self.kept_work
    }

    /// Notes one more leg, and returns its target.
    pub fn extend(&mut self, work: u64) -> u64 {
        (self.target, self.listed) = (self.target.max(self.work) + work, self.listed + 1);
        self.target
    }

    fn shortest_leg(&self) -> f64 {
        LEAST_WORK_A_BYTE * self.bytes as f64
    }

    /// What it has before it, once a state of it has been kept.
    pub fn prospect(&self) -> Option<Prospect> {
        Some(Prospect {
            left: self.left().filter(|_| self.kept_work > 0)?,
            bytes: self.bytes as f64,
            blocks: self.blocks,
        })
    }

    /// The work that it seems to have left after its last leg in the list, once it has been heard of.
    pub fn left(&self) -> Option<f64> {
        (self.heard > 0)
            .then(|| ((1.0 - self.share) * self.pace - self.target.saturating_sub(self.work) as f64).max(0.0))
    }

    /// What moving it would have to gain in each round, given the size of its tile and the length of its legs.
    pub fn move_cost(&self, room: u64, leg: u64) -> f64 {
        // A state that is not in its tile would be computed again.
        let left = self.left().filter(|_| self.bytes <= room).unwrap_or(0.0);
        MOVE_A_BYTE * room as f64 / (left / leg as f64).min(ROUNDS_FORESEEN)
    }
}

/// The legs of one round.
pub struct Plan {
    least: f64,
    most: f64,
    /// The part of its work left that a member gets, between those.
    part: f64,
}

/// A leg's length, and how much of that it will probably need.
#[derive(Clone, Copy)]
pub struct Length {
    pub work: u64,
    pub expected: f64,
}

/// A mean in which each round counts twice as much as the one before.
#[derive(Clone, Copy, Default)]
struct Mean {
    sum: f64,
    count: f64,
}

impl Mean {
    fn add(&mut self, value: f64) {
        (self.sum, self.count) = (self.sum + value, self.count + 1.0);
    }

    fn age(&mut self) {
        if self.count > 1.0 {
            (self.sum, self.count) = (self.sum / 2.0, self.count / 2.0);
        }
    }

    fn value(self) -> Option<f64> {
        (self.count > 0.0).then(|| self.sum / self.count)
    }
}

/// What the members so far say of those that have not been heard of.
#[derive(Default)]
pub struct Pacer {
    /// The length of all legs, if it is given.
    given: Option<f64>,
    /// The work of a round.
    rounds: Mean,
    /// The work of a member's first legs, which are listed before any is heard of.
    first_legs: [Mean; LATE + 1],
}

impl Pacer {
    pub fn new(given: Option<f64>) -> Self {
        Self { given, ..Self::default() }
    }

    /// Takes in a member's next status, and returns the work of that leg.
    pub fn hear(&mut self, course: &mut Course, status: &Status) -> f64 {
        let (work, share) = (status.progress.work, course.period.share(status.progress.time_s));
        let done = work.saturating_sub(course.work) as f64;
        if share > course.share {
            course.pace = done / (share - course.share);
        }
        let last = if status.summary_bytes > 0 { LATE } else { course.heard };
        for (leg, mean) in self.first_legs.iter_mut().enumerate().take(last + 1).skip(course.heard) {
            mean.add(if leg == course.heard { done } else { 0.0 });
        }
        (course.heard, course.work, course.share, course.bytes) = (course.heard + 1, work, share, status.bytes);
        course.kept_work = status.kept_work;
        done
    }

    /// Notes the work of a round that has been heard of.
    pub fn end_round(&mut self, work: f64) {
        self.first_legs.iter_mut().chain([&mut self.rounds]).for_each(Mean::age);
        self.rounds.add(work);
    }

    /// Plans a round for the members that are running.
    pub fn plan<'a>(&self, running: impl Iterator<Item = &'a Course> + Clone, others_wait: bool, sizes: Sizes) -> Plan {
        let Sizes { width, machines, .. } = sizes;
        let (mut all, mut heaviest, mut usual) = (0.0, 0.0_f64, USUAL_LEG);
        for course in running.clone() {
            let left = course.left().unwrap_or(0.0);
            (all, heaviest, usual) = (all + left, heaviest.max(left), usual.max(course.shortest_leg()));
        }
        if others_wait {
            let a_core = self.rounds.value().map_or(usual, |round| round / width.div_ceil(MEMBERS_A_CORE) as f64);
            let most = a_core.clamp(SHORTEST * usual, LONGEST * usual);
            return Plan { least: most.min(usual), most, part: 1.0 };
        }
        // Spreading waits for the legs in the list. So if it may come, none keeps its node's workers for longer than a usual one.
        let longest = machines.map_or(LONGEST, |it| (it.workers as f64).clamp(2.0, LONGEST)) * usual;
        // The last legs are short enough for their statuses to be of use.
        let part = (2.0 * usual * width as f64 / all).min(longest / heaviest).min(1.0 / (LATE + 1) as f64);
        // A round lasts as long as its longest leg takes on one node. Meanwhile the others get on with the light members,
        // so that the heavy ones can then be spread.
        let (legs, longest) = (running.map(|it| part * it.left().unwrap_or(0.0)), usual.max(part * heaviest));
        let room = machines.map_or(0.0, |Machines { nodes, .. }| FILLED * longest * nodes as f64);
        let lengths =
            std::iter::successors(Some(usual), |least| Some(least * 1.2)).take_while(|&least| least <= longest);
        let least = lengths.take_while(|&least| legs.clone().map(|leg| leg.max(least)).sum::<f64>() <= room).last();
        Plan { least: least.unwrap_or(usual), most: longest, part }
    }

    /// A member's next leg.
    pub fn leg(&self, plan: &Plan, course: &Course) -> Length {
        let work = (plan.part * course.left().unwrap_or(0.0)).clamp(plan.least, plan.most).max(course.shortest_leg());
        let work = self.given.unwrap_or(work);
        let unheard = || self.first_legs[course.listed.min(LATE)].value().unwrap_or(work);
        Length {
            work: work as u64,
            expected: course.left().map_or_else(unheard, |left| left.max(work / 4.0)).min(work),
        }
    }

    /// The work that a newcomer's first leg will probably do.
    pub fn first_leg(&self, plan: &Plan) -> f64 {
        self.first_legs[0].value().unwrap_or(plan.least).max(1.0)
    }
}
