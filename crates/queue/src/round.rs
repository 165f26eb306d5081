//! The working state of one priority's part of a decision.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_api::options::Priority;

use crate::demand::cores;
use crate::forecast::Prospect;
use crate::ledger::Ledger;
use crate::resizing::{GROWTH, is_nearly_done};
use crate::shares::{self, Claims, Share};
use crate::{Allotment, Demand, Running, Situation};

/// A run is small if this many like it fit the cluster's cores.
const SMALL: u64 = 8;
/// An owner is left out once this many runs for each of the cluster's owners have started, and none of theirs.
const ROUNDS_LEFT_OUT: u64 = 2;

/// One priority's shares, and its waiting runs at the sizes that follow from those.
pub(crate) struct Resolved {
    priority: Priority,
    shares: HashMap<String, Share>,
    /// Oldest first, without those that even the empty cluster could not hold.
    waiting: Vec<Demand>,
}

pub(crate) fn resolve(ledger: &Ledger, priority: Priority) -> Resolved {
    let Situation { capacity, running, waiting, .. } = ledger.situation;
    let running = running.iter().filter(|run| run.demand.priority == priority);
    let could_start =
        |demand: &&Demand| demand.priority == priority && (demand.open.is_some() || demand.fits(capacity));
    let waiting = Vec::from_iter(waiting.iter().filter(could_start));
    let owners = running.clone().map(|run| &run.demand).chain(waiting.iter().copied()).map(|demand| &*demand.owner);
    let mut claims = BTreeMap::from_iter(owners.map(|owner| (owner, Claims::default())));
    let (equal_share, all) = (ledger.unshared / claims.len().max(1) as u64, cores(capacity));
    let running = running.map(|run| match run.demand.elastic().filter(|_| !is_nearly_done(run)) {
        Some(open) => (&run.demand, open.wants(u64::MAX)),
        None => (&run.demand, run.demand.cores()),
    });
    let asks = |demand: &Demand| match demand.open {
        Some(open) => open.wants(if open.is_elastic { u64::MAX } else { equal_share }),
        None if has_claim(demand, all) => demand.cores(),
        None => 0,
    };
    for (demand, cores) in running.chain(waiting.iter().map(|&demand| (demand, asks(demand)))) {
        let claims = claims.entry(&demand.owner).or_default();
        if demand.elastic().is_some() { claims.elastic.push(cores) } else { claims.rigid += cores }
    }
    let shares = shares::divide(ledger.unshared, claims);
    // Thousands of runs may wait, and few of them differ.
    let mut shapes = HashMap::new();
    let sized = |demand: &Demand| {
        let Some(open) = demand.open else { return Some(demand.clone()) };
        let cores = open.wants(if open.is_elastic { shares[&demand.owner].for_one as u64 } else { equal_share });
        let key = (
            cores,
            open.scaling.is_some(),
            demand.spread,
            (open.job.single_threaded, open.job.parts),
            open.workers,
            open.memory,
        );
        let shape = shapes.entry(key).or_insert_with(|| Some(demand.fitted(capacity, cores)?.shape()));
        let sized = demand.shaped((*shape)?);
        // A run that has stopped keeps its size if the new one is hardly larger, which spares it a reshard.
        let is_near = (1.0..GROWTH).contains(&(sized.cores() as f64 / demand.cores() as f64));
        Some(if is_near && demand.fits_at_home(&ledger.free) { demand.clone() } else { sized })
    };
    let waiting = waiting.into_iter().filter_map(sized).collect();
    Resolved { priority, shares, waiting }
}

/// A waiting run of a given size has no claim to a share if it needs over half of the cluster's `cores`. The others'
/// shares would not leave it enough, and its own would stand idle.
fn has_claim(demand: &Demand, cores: u64) -> bool {
    demand.open.is_some() || demand.cores() * 2 <= cores
}

/// The cores that an owner's runs of this priority hold.
#[derive(Clone, Copy, Default)]
pub(crate) struct Held {
    pub all: u64,
    /// By the runs that can't change size.
    pub rigid: u64,
}

pub(crate) struct Round<'r, 'a> {
    pub ledger: &'r mut Ledger<'a>,
    pub situation: &'a Situation,
    pub priority: Priority,
    pub waiting: &'r [Demand],
    shares: &'r HashMap<String, Share>,
    waits_since: &'r HashMap<RunId, Duration>,
    /// The cluster's cores.
    pub cores: u64,
    /// The runs that still wait, widest first.
    by_width: Vec<&'r Demand>,
    /// The oldest of the widest waiting runs.
    pub widest: Option<&'r Demand>,
    pub wide_under_way: bool,
    held: HashMap<String, Held>,
    /// The runs that have been started, or for which room is held.
    pub served: Vec<(Demand, Allotment)>,
    /// Worked out when it is first needed, and again after each start.
    pub prospect: OnceCell<Option<Prospect>>,
}

impl<'r, 'a> Round<'r, 'a> {
    pub fn new(ledger: &'r mut Ledger<'a>, resolved: &'r Resolved, waits_since: &'r HashMap<RunId, Duration>) -> Self {
        let (situation, Resolved { priority, shares, waiting }) = (ledger.situation, resolved);
        let mut by_width: Vec<&Demand> = waiting.iter().collect();
        by_width.sort_by_key(|demand| Reverse(demand.cores()));
        let (wide_under_way, held, served, prospect) = Default::default();
        let mut round = Self {
            ledger,
            situation,
            priority: *priority,
            waiting,
            shares,
            waits_since,
            cores: cores(&situation.capacity),
            widest: by_width.first().copied(),
            by_width,
            wide_under_way,
            held,
            served,
            prospect,
        };
        Vec::from_iter(round.running()).into_iter().for_each(|run| round.count(&run.demand));
        round
    }

    /// This priority's runs that are under way, and are not stopping.
    pub fn running(&self) -> impl Iterator<Item = &'a Running> {
        let goes_on = |run: &&Running| run.demand.priority == self.priority && !self.ledger.is_stopping(run.demand.run);
        self.situation.running.iter().filter(goes_on)
    }

    pub fn under_way(&self) -> impl Iterator<Item = (&Demand, &Allotment)> {
        let served = self.served.iter().map(|(demand, allotment)| (demand, allotment));
        self.running().map(|run| (&run.demand, &run.allotment)).chain(served)
    }

    pub fn still_waiting(&self) -> Vec<&'r Demand> {
        self.unserved(self.waiting).collect()
    }

    fn unserved<'d>(&self, among: &'d [Demand]) -> impl Iterator<Item = &'d Demand> + use<'d> {
        let served: HashSet<RunId> = self.served.iter().map(|(demand, _)| demand.run).collect();
        among.iter().filter(move |demand| !served.contains(&demand.run))
    }

    pub fn waited(&self, run: RunId) -> Duration {
        self.situation.now.saturating_sub(self.waits_since[&run])
    }

    pub fn share(&self, owner: &str) -> Share {
        self.shares.get(owner).copied().unwrap_or_default()
    }

    pub fn held(&self, owner: &str) -> Held {
        self.held.get(owner).copied().unwrap_or_default()
    }

    /// Whether a waiting run may have others shrink for it.
    pub fn is_short_of_its_share(&self, demand: &Demand) -> bool {
        let (share, held) = (self.share(&demand.owner), self.held(&demand.owner));
        demand.elastic().is_some()
            || has_claim(demand, self.cores) && (held.rigid as f64) < share.for_one.min(share.cores)
    }

    pub fn is_wide(&self, demand: &Demand) -> bool {
        self.widest.is_some_and(|widest| demand.cores() * 2 > widest.cores())
    }

    pub fn is_small(&self, demand: &Demand) -> bool {
        demand.cores() * SMALL <= self.cores
    }

    pub fn is_left_out(&self, owner: &str) -> bool {
        let served = &self.situation.last_served;
        let passed_by = served.values().max().map_or(0, |newest| newest - self.standing(owner).1);
        passed_by > ROUNDS_LEFT_OUT * served.len() as u64
    }

    pub fn widest_within(&self, cores: u64) -> Option<&'r Demand> {
        self.by_width.get(self.by_width.partition_point(|demand| demand.cores() > cores)).copied()
    }

    /// Sorts small runs first, narrowest first, and then the others, widest first.
    pub fn rank(&self, demand: &Demand) -> u64 {
        if self.is_small(demand) { demand.cores() } else { u64::MAX - demand.cores() }
    }

    /// The cores that an owner holds, and when they were last served.
    pub fn standing(&self, owner: &str) -> (u64, u64) {
        (self.held(owner).all, self.situation.last_served.get(owner).copied().unwrap_or(0))
    }

    fn count(&mut self, demand: &Demand) {
        self.wide_under_way |= self.is_wide(demand);
        let held = self.held.entry(demand.owner.clone()).or_default();
        held.all += demand.cores();
        held.rigid += if demand.elastic().is_some() { 0 } else { demand.cores() };
    }

    /// Takes note that one of this priority's elastic runs is to stop.
    pub fn discount(&mut self, demand: &Demand) {
        self.held.entry(demand.owner.clone()).and_modify(|held| held.all -= demand.cores());
    }

    /// Takes note that a run has been started, or that room is held for it.
    pub fn serve(&mut self, demand: Demand, allotment: Allotment) {
        self.count(&demand);
        self.by_width.retain(|other| other.run != demand.run);
        self.served.push((demand, allotment));
        self.prospect.take();
    }

    /// Leaves the rest to the lower priorities.
    pub fn close(self) {
        // A run that doesn't fit the machines that are up counts too, since the others may be back in a moment.
        let oldest = self.unserved(&self.situation.waiting).find(|demand| demand.priority == self.priority);
        self.ledger.decision.intent.unserved.extend(oldest.map(|demand| (self.priority, demand.run)));
        self.ledger.unshared = self.ledger.unshared.saturating_sub(self.held.values().map(|held| held.all).sum());
    }
}
