//! The order in which the runs of one priority are served.
//!
//! Owners take turns, those who hold the fewest cores first. Small runs go first, since they cost the others little.
//! Then the widest goes first, because narrow runs can fill the gaps that wide ones leave, and not the other way round.
//! For that reason a run that is not small also lets a wider one go first, if the forecast is that it will soon fit.
//!
//! That alone could leave a run waiting for ever, so a run may *reserve*: later runs may take only what it won't need,
//! and it starts at the latest when the runs that were under way at that moment have ended. Two runs may reserve:
//! - The *head*, which is the oldest of the owner who has gone longest unserved, once it has been overtaken enough.
//! - The widest, once later runs have kept the cluster in small pieces for a while. A wide run that ends leaves room
//!   for the next, so emptying the cluster once gets them all going.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap, HashSet, VecDeque};
use std::mem::take;
use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_api::options::Priority;

use crate::forecast::{Forecast, Prospect};
use crate::resizing::{Change, Offer};
use crate::round::Round;
use crate::{Allotment, Demand};

/// The head reserves once runs with this many times the cluster's cores have overtaken it. Reserving leaves cores
/// idle, so this trades their use against a wide run's wait.
const OVERTAKING: u64 = 16;
/// Or once it has waited this long, on a cluster where few runs start.
pub(crate) const PATIENCE: Duration = Duration::from_secs(1800);
/// The widest run reserves once this many times the cluster's cores have gone to narrow runs that were submitted
/// after it, with no wide one under way. A run is narrow if it has at most half of the widest waiting run's cores.
const NARROW_STREAK: u64 = 3;

/// What the queue remembers of one priority.
#[derive(Default)]
pub(crate) struct Level {
    head: Option<Head>,
    /// The cores of the narrow runs that have overtaken the widest since a wide one was last under way.
    narrow_streak: u64,
    reservation: Option<Reservation>,
    forecast: Forecast,
    /// The run that this decision has waited for, although another could have started.
    awaited: Option<RunId>,
    /// The runs for which others have been stopped, and those that have been stopped only to change size. They go first.
    promised: Vec<RunId>,
    /// For each run that could have a better size: when that was last seen, and how much time it has lost without. It changes once
    /// that is as much as the change costs, so that cores which are idle only for a moment don't tempt it.
    forgone: HashMap<RunId, (Duration, Duration)>,
}

struct Head {
    demand: Demand,
    since: Duration,
    overtaken_by_cores: u64,
}

struct Reservation {
    demand: Demand,
    /// The runs that have started since it was made.
    latecomers: HashSet<RunId>,
}

impl Level {
    pub fn decide(&mut self, mut round: Round) {
        // A waiting run may have another size than at the last decision.
        let waiting = round.waiting;
        let current = |run| waiting.iter().find(|demand| demand.run == run);
        self.head = self.head.take().and_then(|it| Some(Head { demand: current(it.demand.run)?.clone(), ..it }));
        self.reservation =
            self.reservation.take().and_then(|it| Some(Reservation { demand: current(it.demand.run)?.clone(), ..it }));
        self.forecast.update(round.situation);
        self.review_reservation(&round);
        for run in take(&mut self.promised) {
            let stopping = round.situation.running.iter().find(|other| other.demand.run == run);
            let stopping = stopping.filter(|it| it.demand.priority == round.priority && round.ledger.is_stopping(run));
            match current(run).map_or_else(|| round.comeback(stopping?), |demand| round.offer(demand, false)) {
                Some(offer) => self.accept(offer, &mut round),
                None => self.promised.extend(stopping.map(|_| run)),
            }
        }
        let reserved = self.reserved_for().and_then(|run| round.still_waiting().into_iter().find(|it| it.run == run));
        reserved.map(|demand| self.consider(demand, &mut round));
        self.serve_in_turn(&mut round);
        self.resize(&mut round);
        self.head = self.head.take().or_else(|| {
            let demand = round.still_waiting().into_iter().min_by_key(|demand| round.standing(&demand.owner))?.clone();
            Some(Head { demand, since: round.situation.now, overtaken_by_cores: 0 })
        });
        let kept_for = self.reserved_for().or(self.awaited.take());
        round.ledger.decision.intent.kept_for.extend(kept_for.map(|run| (round.priority, run)));
        round.close();
    }

    fn serve_in_turn(&mut self, round: &mut Round) {
        let mut lines: BTreeMap<&str, VecDeque<&Demand>> = BTreeMap::new();
        round.still_waiting().into_iter().for_each(|demand| lines.entry(&demand.owner).or_default().push_back(demand));
        let mut lines = Vec::from_iter(lines.into_values());
        lines.iter_mut().for_each(|line| line.make_contiguous().sort_by_key(|demand| round.rank(demand)));
        // The owner who was served last yields, or their many wide runs would all go before another's narrower one.
        let newest = round.situation.last_served.values().copied().max();
        let turn = |round: &Round, next: &Demand, line: usize| {
            let (held, served) = round.standing(&next.owner);
            Reverse((held, Some(served) == newest, round.rank(next), served, next.run, line))
        };
        let mut turns = BinaryHeap::from_iter(lines.iter().enumerate().map(|(at, line)| turn(round, line[0], at)));
        // Room only dwindles in a decision, so a run need not be weighed if an older one like it was passed over.
        let mut passed_over = HashSet::new();
        while let Some(Reverse((.., at))) = turns.pop() {
            let demand = lines[at].pop_front().expect("only a line with a run in it has a turn");
            let open = demand.open.map(|open| (open.is_elastic, open.wants(0)));
            let size = (demand.nodes, demand.node_size.cores, demand.node_size.memory);
            let kind = (at, size, demand.spread, open, demand.never_saves);
            if !demand.home.is_empty() {
                self.consider(demand, round);
            } else if !passed_over.contains(&kind) && !self.consider(demand, round) {
                passed_over.insert(kind);
            }
            turns.extend(lines[at].front().map(|next| turn(round, next, at)));
        }
    }

    /// Gives runs under way the cores that no waiting run has taken, the narrowest run first, and takes back those that they waste.
    fn resize(&mut self, round: &mut Round) {
        let (before, now) = (take(&mut self.forgone), round.situation.now);
        let mut runs = Vec::from_iter(round.running());
        runs.sort_by_key(|run| (run.demand.cores(), run.demand.run));
        for run in runs {
            let id = run.demand.run;
            let change = || round.thrift(run).or_else(|| self.reservation.is_none().then(|| round.growth(run))?);
            let Some(Change { why, offer, cost, loss }) = (!round.ledger.is_stopping(id)).then(change).flatten() else {
                continue;
            };
            let (seen, lost) = before.get(&id).copied().unwrap_or((now, Duration::ZERO));
            let lost = lost + (now - seen).mul_f64(loss);
            self.forgone.insert(id, (now, lost));
            if lost >= cost {
                round.ledger.stop(run, why);
                round.discount(&run.demand);
                match offer.or_else(|| round.comeback(run)) {
                    Some(offer) => self.accept(offer, round),
                    None => self.promised.push(id),
                }
            }
        }
    }

    /// Serves a run if it can have room and no reservation forbids it, and says whether it did.
    fn consider(&mut self, demand: &Demand, round: &mut Round) -> bool {
        if round.ledger.decision.intent.holds_back(demand).is_some() {
            return false;
        }
        let offer = round.offer(demand, round.priority != Priority::High);
        let Some(offer) = offer.filter(|it| self.may_start(&it.demand, &it.allotment, round)) else {
            return false;
        };
        if let Some(wider) = self.better_prospect(&offer.demand, round).filter(|wider| wider.run != demand.run) {
            self.awaited = Some(wider.run);
            return false;
        }
        self.accept(offer, round);
        true
    }

    /// Starts a run, or else holds its room and stops those who have it.
    fn accept(&mut self, Offer { demand, allotment, after }: Offer, round: &mut Round) {
        let (run, cores) = (demand.run, demand.cores());
        let Some(donors) = after else {
            round.ledger.start(&demand, &allotment);
            round.serve(demand, allotment);
            self.head.take_if(|head| head.demand.run == run);
            self.head.iter_mut().for_each(|head| head.overtaken_by_cores += cores);
            self.reservation.iter_mut().for_each(|reservation| _ = reservation.latecomers.insert(run));
            self.narrow_streak += if round.widest.is_some_and(|widest| run > widest.run) { cores } else { 0 };
            return self.review_reservation(round);
        };
        for donor in &donors {
            round.ledger.stop(donor.run, donor.why);
            if donor.run.demand.priority == round.priority {
                round.discount(&donor.run.demand);
            }
        }
        round.ledger.hold(&demand, &allotment);
        round.ledger.decision.intent.held_for.insert(run, round.priority);
        round.serve(demand, allotment);
        self.promised.push(run);
        for donor in donors.iter().filter(|donor| donor.shrinks()) {
            match round.comeback(donor.run) {
                Some(offer) => self.accept(offer, round),
                None => self.promised.push(donor.run.demand.run),
            }
        }
    }

    fn reserved_for(&self) -> Option<RunId> {
        self.reservation.as_ref().map(|reservation| reservation.demand.run)
    }

    fn may_start(&self, demand: &Demand, allotment: &Allotment, round: &Round) -> bool {
        let Some(Reservation { demand: reserved, latecomers }) = &self.reservation else { return true };
        // Any wide run will do to end a streak of narrow ones.
        if demand.run == reserved.run || self.overdue_head(round).is_none() && round.is_wide(demand) {
            return true;
        }
        let mut left = round.situation.capacity.clone();
        let late = round.under_way().filter(|(other, _)| latecomers.contains(&other.run));
        late.chain([(demand, allotment)]).for_each(|(other, allotment)| other.occupy(allotment, &mut left));
        reserved.fits(&left) && reserved.can_restart(&left)
    }

    /// The wider run for which `demand` should leave its cores free. A reservation overrides this.
    fn better_prospect(&self, demand: &Demand, round: &Round) -> Option<Prospect> {
        if self.reservation.is_some() || round.is_small(demand) || round.is_left_out(&demand.owner) {
            return None;
        }
        let prospect = round.prospect.get_or_init(|| self.forecast.prospect(round));
        prospect.filter(|prospect| prospect.beats_cores > demand.cores() as f64)
    }

    fn overdue_head(&self, round: &Round) -> Option<&Demand> {
        let head = self.head.as_ref()?;
        let waited = round.situation.now.saturating_sub(head.since);
        (head.overtaken_by_cores >= OVERTAKING * round.cores || waited >= PATIENCE).then_some(&head.demand)
    }

    /// Makes, keeps or drops the reservation.
    fn review_reservation(&mut self, round: &Round) {
        if round.widest.is_none() || round.wide_under_way {
            self.narrow_streak = 0;
        }
        let widest = round.widest.filter(|_| self.narrow_streak >= NARROW_STREAK * round.cores);
        let due = self.overdue_head(round).or(widest);
        if due.map(|demand| demand.run) != self.reserved_for() {
            self.reservation = due.map(|demand| Reservation { demand: demand.clone(), latecomers: HashSet::new() });
        }
    }
}
