//! What a run can be offered: free room, or room that others would give up.
//!
//! A change of size costs a save and two starts. So it is made only if it pays, and a run shrinks only after it has gone
//! on for several times that cost, which bounds the part of its time that a run can lose in this way.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use crate::ledger::Ledger;
use crate::round::Round;
use crate::{Allotment, Demand, Leeway, Open, Pace, Room, Running, Why};

/// A run grows only by this factor or more.
pub(crate) const GROWTH: f64 = 1.25;
/// A run shrinks only once it has gone on for this many times the cost.
const CALM: u32 = 4;
/// A run is resized only if it saves itself or another this many times the cost, since no run speeds up in step with its cores.
const PAYBACK: u32 = 2;
/// A run that would be no faster with fewer cores gives them back only if it has this many times the cost left.
const GENEROUS: u32 = 20;
/// A run whose size is open waits at most this long for more cores than are free.
const LONGEST_HESITATION: Duration = Duration::from_secs(2);

/// A size and a place for a run.
pub(crate) struct Offer<'a> {
    pub demand: Demand,
    pub allotment: Allotment,
    /// The runs that must be asked to stop for it. `None` if the room is free.
    pub after: Option<Vec<Donor<'a>>>,
}

/// A run that can be asked to stop.
#[derive(Clone, Copy)]
pub(crate) struct Donor<'a> {
    pub run: &'a Running,
    /// The cores that it would not get back.
    gives: u64,
    pub why: Why,
}

impl Donor<'_> {
    /// Whether it is to go on at once with fewer cores.
    pub fn shrinks(&self) -> bool {
        self.gives < self.run.demand.cores()
    }
}

/// What another size would cost a run, and its pace, if it may be resized now.
fn resizable(run: &Running) -> Option<(Duration, Pace)> {
    let (Leeway::Resizes(cost), Some(pace), Some(_)) = (run.leeway, run.pace, run.demand.elastic()) else {
        return None;
    };
    (pace.ran >= cost && pace.left > cost * PAYBACK).then_some((cost, pace))
}

/// How many times as fast a run would be with so many cores.
fn gain(run: &Running, cores: u64) -> f64 {
    match run.demand.open.and_then(|open| open.scaling) {
        Some(scaling) => scaling.speed(cores) / scaling.speed_if(run.allotment.len() > 1, run.demand.cores()),
        None => cores as f64 / run.demand.cores() as f64,
    }
}

/// Another size for a run under way.
pub(crate) struct Change<'a> {
    pub why: Why,
    /// The room for it, unless the run's own will do.
    pub offer: Option<Offer<'a>>,
    /// It is made once doing without it has lost as much time as it costs.
    pub cost: Duration,
    /// The share of the time that counts as lost.
    pub loss: f64,
}

/// Whether a run has so little left that even twice its cores would not pay. It then has no claim to more than it holds.
pub(crate) fn is_nearly_done(run: &Running) -> bool {
    matches!((run.leeway, run.pace), (Leeway::Resizes(cost), Some(pace)) if pace.left / 2 <= cost * PAYBACK)
}

impl<'a> Round<'_, 'a> {
    /// The best that a waiting run can have. One that `hesitates` waits a moment before it takes less than its share.
    pub fn offer(&self, demand: &Demand, hesitates: bool) -> Option<Offer<'a>> {
        let Ledger { free, free_cores, .. } = &*self.ledger;
        let at_once = |demand: &Demand| {
            let allotment = (demand.cores() <= *free_cores).then(|| demand.place(free))??;
            Some(Offer { demand: demand.clone(), allotment, after: None })
        };
        if let Some(whole) = self.with_spares(demand).iter().chain([demand]).find_map(at_once) {
            return Some(whole);
        }
        let (less, waited) = (self.cut_to(demand, free, *free_cores), self.waited(demand.run));
        let is_cheap = |less: &&Demand| {
            let seconds = |open: Open, demand: &Demand| open.job.core_seconds as f64 / demand.cores() as f64;
            demand.elastic().is_some_and(|it| seconds(it, less) - seconds(it, demand) <= waited.as_secs_f64())
        };
        if let Some(offer) = less.as_ref().filter(is_cheap).and_then(at_once) {
            return Some(offer);
        }
        let donors = self.donors(demand, self.is_short_of_its_share(demand));
        let least = less.as_ref().map_or(0.0, |less| less.cores() as f64 * GROWTH);
        match self.claim(demand, None, donors).filter(|offer| offer.demand.cores() as f64 >= least) {
            Some(offer) => at_once(&offer.demand).or(Some(offer)),
            None => at_once(&less.filter(|_| !hesitates || waited >= LONGEST_HESITATION)?),
        }
    }

    /// A smaller size for a run that mostly waits: one machine if that is faster, or else half of its cores or fewer.
    pub fn thrift(&self, run: &'a Running) -> Option<Change<'a>> {
        let ((cost, pace), open) = (resizable(run)?, run.demand.open?);
        open.scaling.filter(|it| it.is_measured && run.allotment.len() > 1)?;
        let smaller = run.demand.fitted(&self.situation.capacity, open.wants(run.demand.cores()))?;
        let gain = gain(run, smaller.cores());
        let loss = if smaller.nodes == 1 && gain > 1.0 && pace.left.mul_f64(1.0 - 1.0 / gain) > cost * PAYBACK {
            gain - 1.0
        } else if 2 * smaller.cores() <= run.demand.cores() && pace.left > cost * GENEROUS {
            1.0 / f64::from(CALM)
        } else {
            return None;
        };
        // With more on offer it would only grow again.
        (self.share_of(&run.demand) <= run.demand.cores()).then_some(Change {
            why: Why::Waste,
            offer: None,
            cost,
            loss,
        })
    }

    /// A larger size for a run under way, if that would pay.
    pub fn growth(&self, run: &'a Running) -> Option<Change<'a>> {
        let ((cost, pace), now) = (resizable(run)?, run.demand.cores() as f64);
        let saved = |cores: u64| pace.left.mul_f64((1.0 - 1.0 / gain(run, cores)).max(0.0));
        let pays = |cores: u64| cores as f64 >= now * GROWTH && saved(cores) > cost * PAYBACK;
        let whole = pays(self.share_of(&run.demand)).then(|| self.at_its_share(&run.demand))??;
        let mut donors = self.donors(&whole, true);
        // Otherwise two runs could take a few cores from each other for ever.
        donors.retain(|Donor { run, gives, .. }| {
            run.demand.cores() as f64 >= (run.demand.cores() - gives) as f64 * GROWTH
        });
        let most = run.demand.cores() + self.ledger.coming_cores + donors.iter().map(|it| it.gives).sum::<u64>();
        pays(most).then_some(())?;
        let offer = self.claim(&whole, Some(run), donors).filter(|offer| pays(offer.demand.cores()))?;
        Some(Change { why: Why::Growth, cost, loss: gain(run, offer.demand.cores()) - 1.0, offer: Some(offer) })
    }

    /// The room to hold for a run that is stopping, and is to go on at once.
    pub fn comeback(&self, run: &Running) -> Option<Offer<'a>> {
        self.claim(&self.at_its_share(&run.demand)?, None, Vec::new())
    }

    fn at_its_share(&self, demand: &Demand) -> Option<Demand> {
        demand.fitted(&self.situation.capacity, self.share_of(demand))
    }

    fn share_of(&self, demand: &Demand) -> u64 {
        demand.open.map_or(demand.cores(), |open| open.wants(self.share(&demand.owner).for_one as u64))
    }

    /// Wider nodes, or two on each machine, also take the cores that are otherwise left spare, so a run never waits for them.
    fn with_spares(&self, demand: &Demand) -> Option<Demand> {
        let open = demand.open.filter(|open| open.workers.is_none())?;
        let paired = || open.job.paired(demand.shape(), self.situation.capacity.len());
        Some(demand.shaped(open.job.widened(demand.shape()).or_else(paired)?))
    }

    /// A run whose size is open, cut down to `room` and to at most these `cores`, if that would do for it.
    fn cut_to(&self, demand: &Demand, room: &Room, cores: u64) -> Option<Demand> {
        let least = demand.open.filter(|_| cores > 0).map(|_| demand.least_cores(&self.situation.capacity))?;
        let most = demand.cores().min(cores);
        let cut = |room: &Room| demand.fitted(room, most)?.within(most).filter(|it| it.cores() >= least);
        cut(&self.ledger.without_spares(room)).or_else(|| cut(room))
    }

    /// The runs that could be asked to stop for `demand`, those to ask first at the front.
    fn donors(&self, demand: &Demand, for_share: bool) -> Vec<Donor<'a>> {
        let is_lower = |run: &&Running| {
            run.demand.priority < self.priority
                && run.leeway != Leeway::None
                && !self.ledger.is_stopping(run.demand.run)
        };
        let mut lower = Vec::from_iter(self.situation.running.iter().filter(is_lower));
        let mut held = HashMap::<&str, u64>::new();
        lower.iter().for_each(|run| *held.entry(&run.demand.owner).or_default() += run.demand.cores());
        lower.sort_by_key(|Running { demand, .. }| (demand.priority, Reverse((held[&*demand.owner], demand.run))));
        let all = |run| Donor { run, gives: run.demand.cores(), why: Why::Priority(demand.run) };
        let mut donors = Vec::from_iter(lower.into_iter().map(all));
        if for_share {
            donors.extend(self.over_their_shares(demand));
        }
        donors
    }

    /// The runs of this priority that hold more than their share, by most first.
    fn over_their_shares(&self, demand: &Demand) -> Vec<Donor<'a>> {
        // A run that needs its memory back to restart would have to wait for the one that it made room for.
        let may_shrink = |run: &&Running| {
            resizable(run).is_some_and(|(cost, pace)| pace.ran >= cost * CALM) && run.demand.memory_at_home == 0
        };
        let mut runs = Vec::from_iter(self.running().filter(may_shrink).filter(|run| run.demand.run != demand.run));
        runs.sort_by_key(|run| Reverse((run.demand.cores(), run.demand.run)));
        let mut held = HashMap::new();
        let level = self.held(&demand.owner).all + demand.cores();
        let donor = |run: &'a Running| {
            let (owner, cores) = (&*run.demand.owner, run.demand.cores());
            let held = held.entry(owner).or_insert_with(|| self.held(owner).all);
            let smaller = (cores > self.share_of(&run.demand).max(run.demand.fewest_nodes().into()))
                .then(|| self.at_its_share(&run.demand));
            // One that can't shrink stops outright, if its owner still has their share then, and no less than the other.
            let gives = match smaller.flatten().filter(|smaller| smaller.cores() < cores) {
                Some(smaller) => cores - smaller.cores(),
                None if *held - cores >= level && (*held - cores) as f64 >= self.share(owner).cores => cores,
                None => return None,
            };
            *held -= gives;
            Some(Donor { run, gives, why: Why::Share(demand.run) })
        };
        let mut donors = Vec::from_iter(runs.into_iter().filter_map(donor));
        donors.sort_by_key(|donor| Reverse(donor.gives));
        donors
    }

    /// Room for `demand` from the runs that are stopping, from its `own` if it is under way, and from as few of the
    /// `donors` as will do. If they would not do and its size is open, it gets what they have.
    fn claim(&self, demand: &Demand, own: Option<&Running>, mut donors: Vec<Donor<'a>>) -> Option<Offer<'a>> {
        let sure = self.ledger.coming_cores + own.map_or(0, |own| own.demand.cores());
        let given = |donors: &[Donor]| sure + donors.iter().map(|donor| donor.gives).sum::<u64>();
        let room = |donors: &[Donor<'a>]| self.ledger.coming(donors.iter().map(|donor| donor.run).chain(own));
        let place = |demand: &Demand, donors: &[Donor<'a>]| {
            (demand.cores() <= given(donors)).then(|| demand.place(&room(donors)))?
        };
        let demand = match place(demand, &donors) {
            Some(_) => demand.clone(),
            None if demand.open.is_none() || given(&donors) == 0 => return None,
            None => self.cut_to(demand, &room(&donors), given(&donors))?,
        };
        let enough = (0..=donors.len()).find(|&count| place(&demand, &donors[..count]).is_some())?;
        donors.truncate(enough);
        for index in (0..enough).rev() {
            let donor = donors.remove(index);
            if place(&demand, &donors).is_none() {
                donors.insert(index, donor);
            }
        }
        Some(Offer { allotment: place(&demand, &donors)?, demand, after: Some(donors) })
    }
}
