//! How a run's speed follows its cores, if it goes in rounds that each wait for a trip between machines.
//!
//! Such a run takes `work / cores + waits`. Cores shorten only the first term, and on one machine there is no trip to wait
//! for. Both terms are first estimated, and then measured. journal/sizing-by-measurement.md has the figures.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_api::sizing::JobSize;

/// The share of its workers' time that a run which waits for nothing spends in kernels.
const IN_KERNELS: f64 = 0.9;
/// A run takes cores until its work lasts for this share of its waits. Twice as many would save it a tenth of its time.
const LEAST_WORK: f64 = 0.25;
/// It leaves one machine for several only if it should then be this many times as fast.
const WORTH_SPREADING: f64 = 1.2;
/// An estimate may have this many times the true work. Spreading in vain costs more than spreading late, so that must not matter.
const OVERRATED: f64 = 2.5;
/// What packing, sending and waking add to a trip.
const HANDLING: Duration = Duration::from_micros(500);
/// A look at a run covers at least this long.
const SHORTEST_LOOK: Duration = Duration::from_millis(900);
/// The median of this many looks counts, so that a passing stall doesn't.
const LOOKS: usize = 3;

/// What is known of a run's speed.
#[derive(Clone, Copy, Debug)]
pub struct Scaling {
    /// Its work over its waits when it is spread. However many cores it has then, no more than these are busy.
    pub(crate) limit: f64,
    /// The least that this may be.
    least_limit: f64,
    /// The cores of the largest machine.
    pub(crate) machine: u64,
    /// Whether the run has been measured at its present size.
    pub(crate) is_measured: bool,
}

impl Scaling {
    /// How many of these cores are busy, if they are on as few machines as can be.
    pub(crate) fn speed(self, cores: u64) -> f64 {
        self.speed_if(cores > self.machine, cores)
    }

    /// The same, if it is known whether they are on several.
    pub(crate) fn speed_if(self, is_spread: bool, cores: u64) -> f64 {
        1.0 / (1.0 / (IN_KERNELS * cores as f64) + if is_spread { 1.0 / self.limit } else { 0.0 })
    }

    /// How many of these cores are worth having.
    pub(crate) fn useful(self, cores: u64) -> u64 {
        let spread = cores.min((self.limit / LEAST_WORK) as u64);
        let pays = Self { limit: self.least_limit, ..self }.speed(spread) >= WORTH_SPREADING * self.speed(self.machine);
        if pays { spread } else { cores.min(self.machine) }
    }
}

/// How far a run has got.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// The time, from any fixed start.
    pub at: Duration,
    /// Its time in kernels, over all workers.
    pub busy: Duration,
    /// The share of it that is done.
    pub done: f64,
}

/// The seconds that a whole run would take, if it were all like one stretch of it.
#[derive(Clone, Copy, Debug)]
struct Look {
    /// In kernels, over all workers.
    work: f64,
    waits: f64,
    is_spread: bool,
}

/// Measures one run, through all its sizes.
#[derive(Clone, Debug, Default)]
pub struct Gauge {
    last: Option<Reading>,
    /// The newest at its present size.
    looks: VecDeque<Look>,
    /// The median of those, or else of the last size's.
    usual: Option<Look>,
    /// Its waits when it was last spread.
    spread_waits: Option<f64>,
}

impl Gauge {
    /// Takes a reading of a run that is at work on so many cores and machines.
    pub fn note(&mut self, reading: Reading, cores: u64, machines: usize) {
        let last = *self.last.get_or_insert(reading);
        let took = reading.at.saturating_sub(last.at);
        if took < SHORTEST_LOOK {
            return;
        }
        self.last = Some(reading);
        let (busy, done) = (reading.busy.saturating_sub(last.busy).as_secs_f64(), reading.done - last.done);
        if busy <= 0.0 || done <= 0.0 {
            return;
        }
        let waited = (took.as_secs_f64() - busy / (IN_KERNELS * cores as f64)).max(0.0);
        self.looks.push_front(Look { work: busy / done, waits: waited / done, is_spread: machines > 1 });
        self.looks.truncate(LOOKS);
        if self.looks.len() == LOOKS {
            let mut looks = Vec::from(self.looks.clone());
            looks.sort_by(|a, b| (a.waits / a.work).total_cmp(&(b.waits / b.work)));
            let usual = *self.usual.insert(looks[LOOKS / 2]);
            self.spread_waits = usual.is_spread.then_some(usual.waits).or(self.spread_waits);
        }
    }

    /// The run is not at work, or not as it will be.
    pub fn pause(&mut self) {
        self.last = None;
        self.looks.clear();
    }

    /// The scaling of a job that has rounds, on machines with this round trip and at most this many cores.
    pub fn scaling(&self, job: JobSize, round_trip: Duration, machine: u32) -> Option<Scaling> {
        let trips = job.rounds as f64 * (round_trip / 2 + HANDLING).as_secs_f64();
        let limit = match self.usual {
            None => job.core_seconds as f64 / trips,
            Some(Look { work, waits, is_spread: true }) => work / waits,
            // What it waits for on one machine, it would wait for on several too.
            Some(Look { work, waits, .. }) => work / (waits + trips).max(self.spread_waits.unwrap_or(0.0)),
        };
        let (least_limit, is_measured) = (limit / self.usual.map_or(OVERRATED, |_| 1.0), self.looks.len() == LOOKS);
        (job.rounds > 0).then_some(Scaling { limit, least_limit, machine: machine.into(), is_measured })
    }
}
