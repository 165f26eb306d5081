//! Keeping cores free for a moment, when the runs that are about to end would make room for a wider one.
//!
//! Otherwise each hole is filled as soon as it opens, holes never merge, and the wide runs are left to the last, with
//! nothing to put beside them. Nobody declares a run's length, but one that is under way shows its pace.

use std::collections::HashMap;
use std::time::Duration;

use ledgerline_api::RunId;

use crate::demand::cores;
use crate::round::Round;
use crate::{Leeway, Running, Situation};

/// The horizon, or how far the queue looks ahead, is the median length of the runs under way divided by this.
const HORIZON_PARTS: u32 = 8;
/// A run that was about to end is no longer waited for after this many horizons, since the estimate was wrong.
const TRUSTED_HORIZONS: u32 = 2;

/// What a run's progress says of its length.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// How long it has run.
    pub ran: Duration,
    /// How much longer it should take.
    pub left: Duration,
}

/// The runs that are about to end.
#[derive(Default)]
pub(crate) struct Forecast {
    horizon: Duration,
    /// With the time that each has left, and its place in [`Situation::running`]. The soonest is first.
    ending: Vec<(Duration, usize)>,
    trusted_until: HashMap<RunId, Duration>,
}

/// A wider run that is worth waiting for.
#[derive(Clone, Copy)]
pub(crate) struct Prospect {
    pub run: RunId,
    /// Waiting for it is better than starting a run now that has fewer cores than this.
    pub beats_cores: f64,
}

impl Forecast {
    pub fn update(&mut self, Situation { running, now, .. }: &Situation) {
        let mut lengths: Vec<_> = running.iter().filter_map(|run| run.pace).map(|pace| pace.ran + pace.left).collect();
        lengths.sort_unstable();
        self.horizon = lengths.get(lengths.len() / 2).copied().unwrap_or_default() / HORIZON_PARTS;
        let before = std::mem::take(&mut self.trusted_until);
        self.ending.clear();
        for (index, Running { demand, pace, leeway, .. }) in running.iter().enumerate() {
            let (run, pace) = (&demand.run, pace.filter(|_| *leeway != Leeway::Stopping));
            let left = pace.map(|pace| pace.left).filter(|&left| left < self.horizon);
            let until = before.get(run).copied().or(left.map(|_| *now + self.horizon * TRUSTED_HORIZONS));
            self.trusted_until.extend(until.map(|until| (*run, until)));
            self.ending.extend(left.filter(|_| until > Some(*now)).map(|left| (left, index)));
        }
        self.ending.sort_unstable();
    }

    /// The best run to wait for. For each extra core that it has, one core may stay idle for one horizon.
    pub fn prospect(&self, round: &Round) -> Option<Prospect> {
        let (mut free, mut time, mut idle) = (round.ledger.free.clone(), Duration::ZERO, 0.0);
        let prospects = self.ending.iter().filter_map(|&(left, index)| {
            idle += cores(&free) as f64 * (left - time).div_duration_f64(self.horizon);
            time = left;
            let Running { demand, allotment, .. } = &round.situation.running[index];
            demand.vacate(allotment, &mut free);
            let wider = round.widest_within(cores(&free))?;
            let gains = wider.fits(&free) && !wider.fits(&round.ledger.free);
            gains.then(|| Prospect { run: wider.run, beats_cores: wider.cores() as f64 - idle })
        });
        prospects.max_by(|a, b| a.beats_cores.total_cmp(&b.beats_cores))
    }
}
