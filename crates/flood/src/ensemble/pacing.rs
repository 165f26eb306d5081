//! How long a round is, and how much of it each member asks for. It follows from the statuses and the recorded
//! [sizes](super::sizing) alone, so all nodes agree.
//!
//! A member asks for one core, or for as many as it needs to end well before the run does. Work is in nanoseconds of one
//! core, and a time is work over cores.

use super::guess::Guess;
use super::leg::Status;
use super::rounds::LATE;
use super::sizing::Sizes;
use super::spread::Prospect;
use crate::Model;
use crate::watch::Period;

/// The time of a round. A save waits for the legs that have begun, and a loss or a move for a few more.
const USUAL_ROUND: f64 = 250e6;
/// The longest and the shortest round, in usual ones.
const LONGEST: f64 = 8.0;
const SHORTEST: f64 = 1.0 / 16.0;
/// Between those, the time left is cut into so many rounds. Longer ones let a node fall further behind unnoticed by the others.
const ROUNDS_LEFT: f64 = 24.0;
/// Nor is a round longer than this part of all before it. A slow node shows in the first seconds, and nothing can take the legs
/// off it that are in the list by then.
const OF_THE_PAST: f64 = 1.0 / 8.0;
/// Each leg ends by copying its member's state, which takes a twentieth of this.
const LEAST_WORK_A_BYTE: f64 = 4.0;
/// A member asks for so many times the cores with which it would end just as the run does.
const MARGIN: f64 = 1.5;
/// Beside other members, it keeps so many cores busy for each of its blocks.
const CORES_A_BLOCK: f64 = 0.75;
/// Moving a state holds its member up for about this long for each byte.
pub const MOVE_A_BYTE: f64 = 6.0;
/// A guess counts for as much as this part of its work does, once that has been done.
const TRUSTED: f64 = 0.1;
/// In the ratio of the members' work to their guesses, a round counts this much less than the next.
const AGEING: f64 = 0.7;

/// The time of a usual round.
pub fn usual_round(all: &Model) -> f64 {
    all.leg_ns.unwrap_or(USUAL_ROUND)
}

/// Spreading members has to save at least this time.
pub fn least_saving(all: &Model) -> f64 {
    LONGEST * usual_round(all)
}

/// How one member has got on.
pub struct Course {
    period: Period,
    blocks: usize,
    guess: Guess,
    /// The work up to which its legs are in the list.
    target: u64,
    /// Its work, its sweeps, its share of the period and its state's size after the last that has been heard of.
    work: u64,
    sweeps: u64,
    share: f64,
    bytes: u64,
    /// The work of the state in its tile.
    kept_work: u64,
    /// The work and the sweeps that the whole period would take at its latest pace, once it has one.
    pace: Option<[f64; 2]>,
}

/// What a member needs.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    /// The work that it seems to have left after its last leg in the list.
    pub left: f64,
    /// What it may well have left, however little that is.
    pub doubt: f64,
    /// The least work that is worth a leg.
    pub shortest: f64,
    /// The most cores that it keeps busy.
    pub cores: f64,
    /// The time that a move would hold it up for.
    pub move_cost: f64,
}

impl Course {
    pub fn kept_work(&self) -> u64 {
        self.kept_work
    }

    /// Notes one more leg, and returns its target.
    pub fn extend(&mut self, work: u64) -> u64 {
        self.target = self.target.max(self.work) + work;
        self.target
    }

    /// The work that it seems to have left after the last leg that has been heard of.
    fn unheard(&self) -> f64 {
        // The guess knows of a storm to come, and the pace of one that the guess has missed.
        let (later, trust) = (self.guess.after(self.share), TRUSTED * self.guess.work);
        let by_guess = later * (trust + self.work as f64) / (trust + self.guess.work - later);
        self.pace.map_or(by_guess, |[pace, _]| by_guess.max((1.0 - self.share) * pace))
    }

    fn left(&self) -> f64 {
        (self.unheard() - self.target.saturating_sub(self.work) as f64).max(0.0)
    }

    /// What it has before it, once a state of it has been kept.
    pub fn prospect(&self) -> Option<Prospect> {
        let ([_, sweeps], left) = (self.pace.filter(|_| self.kept_work > 0)?, self.left());
        let sweeps = (1.0 - self.share) * sweeps * left / self.unheard().max(1.0);
        Some(Prospect { left, sweeps, bytes: self.bytes as f64, blocks: self.blocks })
    }

    /// Given the size of its state's tile.
    pub fn need(&self, room: u64) -> Need {
        Need {
            left: self.left(),
            doubt: self.unheard().max(self.work as f64),
            shortest: LEAST_WORK_A_BYTE * self.bytes as f64,
            cores: (CORES_A_BLOCK * self.blocks as f64).max(1.0),
            // A state that is not in its tile would be computed again.
            move_cost: if self.kept_work > 0 && self.bytes <= room { MOVE_A_BYTE * room as f64 } else { f64::INFINITY },
        }
    }
}

/// One round.
#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub time: f64,
    /// The time that the run seems to have left.
    pub left: f64,
    /// The length of all legs, if it is given.
    pub given: Option<f64>,
}

impl Plan {
    /// The part of its work left that a member asks for.
    pub fn part(&self) -> f64 {
        MARGIN * self.time / self.left
    }
}

pub struct Pacer {
    given: Option<f64>,
    usual: f64,
    /// The time of all rounds so far.
    past: f64,
    /// The work that the latest members seemed to have when they were first heard of, and what had been guessed for them.
    found: f64,
    guessed: f64,
}

impl Pacer {
    pub fn new(all: &Model) -> Self {
        Self { given: all.leg_ns, usual: usual_round(all), past: 0.0, found: 1.0, guessed: 1.0 }
    }

    /// What the members so far say of this much guessed work.
    pub fn expect(&self, guessed: f64) -> f64 {
        guessed * self.found / self.guessed
    }

    /// The course of a newcomer whose state may take so many bytes.
    pub fn begin(&self, model: &Model, mut guess: Guess, bytes: u64) -> Course {
        let (period, blocks) = (Period::of(model), model.settings.layout.blocks().len());
        guess.work = self.expect(guess.work);
        Course { period, blocks, guess, target: 0, work: 0, sweeps: 0, share: 0.0, bytes, kept_work: 0, pace: None }
    }

    /// Takes in the next status of a member for which this much was `guessed`, and returns the work of that leg.
    pub fn hear(&mut self, course: &mut Course, guessed: f64, status: &Status) -> f64 {
        let (progress, is_first) = (status.progress, course.pace.is_none());
        let (done, share) = (progress.work.saturating_sub(course.work), course.period.share(progress.time_s));
        if share > course.share {
            let sweeps = progress.sweeps.saturating_sub(course.sweeps);
            course.pace = Some([done, sweeps].map(|it| it as f64 / (share - course.share)));
        }
        (course.work, course.sweeps, course.share) = (progress.work, progress.sweeps, share);
        (course.bytes, course.kept_work) = (status.bytes, status.kept_work);
        if is_first && course.pace.is_some() {
            self.found += progress.work as f64 + if status.summary_bytes > 0 { 0.0 } else { course.unheard() };
            self.guessed += guessed;
        }
        done as f64
    }

    /// Call it before a round is heard.
    pub fn age(&mut self) {
        if self.guessed > 1.0 {
            (self.found, self.guessed) = (AGEING * self.found, AGEING * self.guessed);
        }
    }

    /// Plans a round for the members that are running. Those that wait have so much work, and the first of them this need.
    pub fn plan(&mut self, running: &[Need], (waiting, next): (f64, Option<Need>), sizes: &Sizes) -> Plan {
        let lanes = sizes.lanes();
        let (cores, workers) = (lanes.iter().sum::<f64>(), lanes.iter().copied().fold(0.0, f64::max));
        let needs = running.iter().chain(&next);
        let longest = needs.clone().map(|it| it.left / it.cores.min(workers)).fold(1.0, f64::max);
        let left = longest.max((waiting + running.iter().map(|it| it.left).sum::<f64>()) / cores);
        let mut time = (left / ROUNDS_LEFT).min(self.past * OF_THE_PAST).clamp(self.usual, LONGEST * self.usual);
        // A place is held until its member's status is read. So brief members can fill only a short round.
        if let Some(next) = next {
            time = time.min((next.left * sizes.width as f64 / (LATE + 1) as f64 / cores).max(SHORTEST * self.usual));
        }
        let time = self.given.unwrap_or(needs.map(|it| it.shortest).fold(time, f64::max));
        self.past += time;
        Plan { time, left, given: self.given }
    }
}

#[cfg(test)]
mod tests {
    use super::super::sizing::Machines;
    use super::*;

    #[test]
    fn rounds_begin_short_so_that_little_is_listed_before_a_slow_node_shows() {
        let mut pacer = Pacer { given: None, usual: USUAL_ROUND, past: 0.0, found: 1.0, guessed: 1.0 };
        let sizes = Sizes::of_like(Machines { nodes: 4, workers: 2 });
        let need = Need { left: 1e13, doubt: 1e13, shortest: 0.0, cores: 1.0, move_cost: 0.0 };
        let times = Vec::from_iter((0..40).map(|_| pacer.plan(&[need; 8], (0.0, None), &sizes).time));
        let after = |seconds: f64| (0..).find(|&at| times[..at].iter().sum::<f64>() >= seconds * 1e9).unwrap();
        assert!(times[after(3.0)..][..=LATE].iter().sum::<f64>() < 1.5e9, "{times:?}");
        assert_eq!(times[after(20.0)], LONGEST * USUAL_ROUND);
    }
}
