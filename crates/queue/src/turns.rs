//! Turns for the runs that higher priorities keep out, so that none starves.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_api::options::Priority;

use crate::order::PATIENCE;
use crate::{Demand, Situation};

/// For how long a raised run computes before it has its own priority again.
pub(crate) const TURN: Duration = Duration::from_secs(600);

/// At most one run of each priority is raised at a time, so a backlog takes only a small part from those above it.
#[derive(Default)]
pub(crate) struct Turns {
    of: BTreeMap<Priority, Turn>,
    last_look: Duration,
}

#[derive(Default)]
struct Turn {
    /// It rises while the run that is next is kept out, and falls again while it is not.
    kept_out: Duration,
    raised: Option<(RunId, Priority)>,
    ran: Duration,
}

impl Turns {
    /// Gives the runs whose turn it is their higher priority.
    pub fn raise(&mut self, situation: &mut Situation) {
        let span = situation.now.saturating_sub(std::mem::replace(&mut self.last_look, situation.now));
        for own in [Priority::Normal, Priority::Low] {
            let turn = self.of.entry(own).or_default();
            turn.review(own, span, situation);
            let Some((run, priority)) = turn.raised else { continue };
            let all = situation.waiting.iter_mut().chain(situation.running.iter_mut().map(|run| &mut run.demand));
            all.filter(|demand| demand.run == run).for_each(|demand| demand.priority = priority);
        }
    }
}

impl Turn {
    fn review(&mut self, own: Priority, span: Duration, situation: &Situation) {
        let could_start = |demand: &&Demand| could_start(demand, situation);
        let mut waiting = situation.waiting.iter().filter(|demand| demand.priority == own);
        let next = match self.raised {
            None => waiting.find(could_start).map(|demand| (demand, own)),
            Some((run, to)) => waiting.find(|demand| demand.run == run).filter(could_start).map(|demand| (demand, to)),
        };
        if let Some((run, _)) = self.raised.filter(|_| next.is_none()) {
            self.ran += span;
            if self.ran >= TURN || situation.running.iter().all(|other| other.demand.run != run) {
                *self = Self::default();
            }
        }
        let Some((demand, priority)) = next.filter(|&(demand, priority)| is_kept_out(demand, priority, situation))
        else {
            return self.kept_out = self.kept_out.saturating_sub(span);
        };
        self.kept_out += span;
        if self.kept_out >= PATIENCE {
            let higher = if priority == Priority::Low { Priority::Normal } else { Priority::High };
            (self.kept_out, self.raised) = (Duration::ZERO, Some((demand.run, higher)));
        }
    }
}

fn could_start(demand: &Demand, situation: &Situation) -> bool {
    demand.open.is_some() || demand.fits(&situation.capacity)
}

/// Whether runs above this `priority` wait, or leave too little for `demand`.
fn is_kept_out(demand: &Demand, priority: Priority, situation: &Situation) -> bool {
    let mut left = situation.capacity.clone();
    let higher = situation.running.iter().filter(|run| run.demand.priority > priority);
    higher.for_each(|run| run.demand.occupy(&run.allotment, &mut left));
    let least = demand.open.map(|_| demand.least_cores(&situation.capacity));
    let fits = least
        .map_or_else(|| demand.fits(&left), |least| demand.fitted(&left, least).is_some_and(|it| it.cores() >= least));
    let stands_before = |other: &Demand| demand.never_saves || could_start(other, situation);
    left != situation.capacity && !(fits && demand.can_restart(&left))
        || situation.waiting.iter().any(|other| other.priority > priority && stands_before(other))
}
