//! Which waiting runs start, and on which machines. It has no I/O, and knows no run's length in advance.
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

mod forecast;
mod shares;

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap, HashSet, VecDeque};
use std::time::Duration;

use ledgerline_coordinator::MachineId;

pub use self::forecast::Pace;
use self::forecast::{Forecast, Prospect};
pub use self::shares::{Claim, Shares};
use ledgerline_api::RunId;
use ledgerline_api::options::Size;

/// The head reserves once runs with this many times the cluster's cores have overtaken it. Reserving leaves cores
/// idle, so this trades their use against a wide run's wait.
const OVERTAKING: u64 = 16;
/// Or once it has waited this long, on a cluster where few runs start.
const PATIENCE: Duration = Duration::from_secs(1800);
/// The widest run reserves once this many times the cluster's cores have gone to narrow runs that were submitted
/// after it, with no wide one under way. A run is narrow if it has at most half of the widest waiting run's cores.
const NARROW_STREAK: u64 = 3;
/// A run is small if this many like it fit the cluster's cores.
const SMALL: u64 = 8;
/// An owner is left out once this many runs for each of the cluster's owners have started, and none of theirs.
const ROUNDS_LEFT_OUT: u64 = 2;

/// How many of a run's nodes each machine gets.
pub type Allotment = BTreeMap<MachineId, u32>;
/// What each machine has.
pub type Room = BTreeMap<MachineId, Size>;

/// What a run asks for.
#[derive(Clone, Debug)]
pub struct Demand {
    /// The run.
    pub run: RunId,
    /// Who submitted it.
    pub owner: String,
    /// How many nodes.
    pub nodes: u32,
    /// What each of them takes.
    pub node_size: Size,
    /// The fewest machines that keep each copy of a save on its own one.
    pub spread: u32,
    /// Where its nodes must go, if anywhere.
    pub home: Allotment,
}

impl Demand {
    /// Ties it to `home`, unless it could never start there.
    pub fn at(self, home: Allotment, capacity: &Room) -> Self {
        if self.fits(&home, capacity) { Self { home, ..self } } else { self }
    }

    fn fits(&self, allotment: &Allotment, room: &Room) -> bool {
        allotment.iter().all(|(id, &nodes)| room.get(id).is_some_and(|&size| self.slots(size) >= nodes))
    }

    fn cores(&self) -> u64 {
        u64::from(self.nodes) * u64::from(self.node_size.cores)
    }

    /// How many of its nodes `size` can take.
    pub fn slots(&self, size: Size) -> u32 {
        let by_memory = size.memory / self.node_size.memory.max(1);
        u64::from(size.cores / self.node_size.cores.max(1)).min(by_memory) as u32
    }

    /// Deals the nodes out over the machines with the most room, so that one lost machine costs the run little.
    pub fn place(&self, room: &Room) -> Option<Allotment> {
        if !self.home.is_empty() {
            return self.fits(&self.home, room).then(|| self.home.clone());
        }
        let slots = room.iter().map(|(&id, &size)| (Reverse(0), self.slots(size), id));
        let mut open: BinaryHeap<_> = slots.filter(|&(_, slots, _)| slots > 0).collect();
        let total: u64 = open.iter().map(|&(_, slots, _)| u64::from(slots)).sum();
        if total < self.nodes.into() || open.len() < self.spread.min(self.nodes).min(room.len() as u32) as usize {
            return None;
        }
        let mut allotment = Allotment::new();
        for _ in 0..self.nodes {
            let (Reverse(taken), slots, id) = open.pop()?;
            allotment.insert(id, taken + 1);
            open.extend((slots > 1).then_some((Reverse(taken + 1), slots - 1, id)));
        }
        Some(allotment)
    }

    /// What this many of its nodes take.
    pub fn share(&self, nodes: u32) -> Size {
        let Size { cores, memory } = self.node_size;
        Size { cores: cores.saturating_mul(nodes), memory: memory.saturating_mul(nodes.into()) }
    }

    /// Takes its nodes' share out of `room`.
    fn occupy(&self, allotment: &Allotment, room: &mut Room) {
        self.adjust(allotment, room, Size::minus);
    }

    /// Gives that share back.
    fn vacate(&self, allotment: &Allotment, room: &mut Room) {
        self.adjust(allotment, room, Size::plus);
    }

    fn adjust(&self, allotment: &Allotment, room: &mut Room, by: fn(Size, Size) -> Size) {
        for (id, &nodes) in allotment {
            room.entry(*id).and_modify(|size| *size = by(*size, self.share(nodes)));
        }
    }
}

/// The cluster at one moment.
pub struct Situation {
    /// The machines that take work.
    pub capacity: Room,
    /// The runs under way, and where they are.
    pub running: Vec<(Demand, Allotment)>,
    /// For those of them that show one.
    pub paces: HashMap<RunId, Pace>,
    /// Oldest first.
    pub waiting: Vec<Demand>,
    /// Higher for an owner who was served more recently.
    pub last_served: BTreeMap<String, u64>,
    /// The time, from any fixed start.
    pub now: Duration,
}

/// What the queue remembers between decisions. Losing it only puts off the next reservation.
#[derive(Default)]
pub struct Queue {
    head: Option<Head>,
    /// The cores of the narrow runs that have overtaken the widest since a wide one was last under way.
    narrow_streak: u64,
    reservation: Option<Reservation>,
    forecast: Forecast,
    /// The run that the last decision waited for, although another could have started.
    awaited: Option<RunId>,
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

impl Queue {
    /// The run for which cores are being kept free.
    pub fn kept_for(&self) -> Option<RunId> {
        self.reserved_for().or(self.awaited)
    }

    fn reserved_for(&self) -> Option<RunId> {
        self.reservation.as_ref().map(|reservation| reservation.demand.run)
    }

    /// The runs to start now.
    pub fn decide(&mut self, situation: &Situation) -> Vec<(RunId, Allotment)> {
        let Situation { capacity, waiting, .. } = situation;
        // A waiting run may have another size than at the last decision.
        let current = |old: &Demand| waiting.iter().find(|demand| demand.run == old.run).cloned();
        self.head = self.head.take().and_then(|head| Some(Head { demand: current(&head.demand)?, ..head }));
        self.head.take_if(|head| head.demand.place(capacity).is_none());
        self.reservation =
            self.reservation.take().and_then(|it| Some(Reservation { demand: current(&it.demand)?, ..it }));
        self.forecast.update(situation);
        self.awaited = None;
        let mut round = Round::new(situation);
        self.review_reservation(&round);
        let reserved = self.reservation.as_ref().map(|reservation| reservation.demand.clone());
        let served = reserved.filter(|demand| self.consider(demand, &mut round)).map(|demand| demand.run);
        let mut lines: BTreeMap<&str, VecDeque<&Demand>> = BTreeMap::new();
        for demand in waiting.iter().filter(|demand| Some(demand.run) != served) {
            lines.entry(&demand.owner).or_default().push_back(demand);
        }
        lines.values_mut().for_each(|line| line.make_contiguous().sort_by_key(|demand| round.rank(demand)));
        // The owner who was served last yields, or their many wide runs would all go before another's narrower one.
        let newest = situation.last_served.values().copied().max();
        let turn = |round: &Round, next: &Demand| {
            let (held, served) = round.standing(&next.owner);
            (held, Some(served) == newest, round.rank(next), served, next.run)
        };
        while let Some((&owner, line)) = lines.iter_mut().min_by_key(|(_, line)| turn(&round, line[0])) {
            let demand = line.pop_front().expect("an empty line is removed");
            if line.is_empty() {
                lines.remove(owner);
            }
            self.consider(demand, &mut round);
        }
        self.head = self.head.take().or_else(|| round.next_head());
        round.started.into_iter().map(|(demand, allotment)| (demand.run, allotment)).collect()
    }

    /// Starts a run if it fits and no reservation forbids it, and says whether it did.
    fn consider(&mut self, demand: &Demand, round: &mut Round) -> bool {
        let Some(allotment) = (demand.cores() <= round.free_cores).then(|| demand.place(&round.free)).flatten() else {
            return false;
        };
        if !self.may_start(demand, &allotment, round) {
            return false;
        }
        if let Some(wider) = self.better_prospect(demand, round) {
            self.awaited = Some(wider.run);
            return false;
        }
        round.start(demand, allotment);
        self.head.take_if(|head| head.demand.run == demand.run);
        self.head.iter_mut().for_each(|head| head.overtaken_by_cores += demand.cores());
        self.reservation.iter_mut().for_each(|reservation| _ = reservation.latecomers.insert(demand.run));
        if round.widest.is_some_and(|widest| demand.run > widest.run) {
            self.narrow_streak += demand.cores();
        }
        self.review_reservation(round);
        true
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
        reserved.place(&left).is_some()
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

fn cores(room: &Room) -> u64 {
    room.values().map(|size| u64::from(size.cores)).sum()
}

/// The working state of one decision.
struct Round<'a> {
    situation: &'a Situation,
    /// The cluster's cores.
    cores: u64,
    free: Room,
    free_cores: u64,
    /// The runs that still wait, widest first.
    by_width: Vec<&'a Demand>,
    /// The oldest of the widest waiting runs that the cluster could hold.
    widest: Option<&'a Demand>,
    wide_under_way: bool,
    /// Cores, by owner.
    held: HashMap<String, u64>,
    started: Vec<(Demand, Allotment)>,
    /// Worked out when it is first needed, and again after each start.
    prospect: OnceCell<Option<Prospect>>,
}

impl<'a> Round<'a> {
    fn new(situation: &'a Situation) -> Self {
        let Situation { capacity, running, waiting, .. } = situation;
        let mut by_width: Vec<&Demand> = waiting.iter().collect();
        by_width.sort_by_key(|demand| Reverse(demand.cores()));
        let widest = by_width.iter().copied().find(|demand| demand.place(capacity).is_some());
        let (cores, free) = (cores(capacity), capacity.clone());
        let (wide_under_way, held, started, prospect) = Default::default();
        let mut round = Self {
            situation,
            cores,
            free,
            free_cores: cores,
            by_width,
            widest,
            wide_under_way,
            held,
            started,
            prospect,
        };
        running.iter().for_each(|(demand, allotment)| round.count(demand, allotment));
        round
    }

    fn is_wide(&self, demand: &Demand) -> bool {
        self.widest.is_some_and(|widest| demand.cores() * 2 > widest.cores())
    }

    fn is_small(&self, demand: &Demand) -> bool {
        demand.cores() * SMALL <= self.cores
    }

    fn is_left_out(&self, owner: &str) -> bool {
        let served = &self.situation.last_served;
        let passed_by = served.values().max().map_or(0, |newest| newest - self.standing(owner).1);
        passed_by > ROUNDS_LEFT_OUT * served.len() as u64
    }

    fn widest_within(&self, cores: u64) -> Option<&'a Demand> {
        self.by_width.get(self.by_width.partition_point(|demand| demand.cores() > cores)).copied()
    }

    /// Sorts small runs first, narrowest first, and then the others, widest first.
    fn rank(&self, demand: &Demand) -> u64 {
        if self.is_small(demand) { demand.cores() } else { u64::MAX - demand.cores() }
    }

    fn under_way(&self) -> impl Iterator<Item = (&Demand, &Allotment)> {
        self.situation.running.iter().chain(&self.started).map(|(demand, allotment)| (demand, allotment))
    }

    fn next_head(&self) -> Option<Head> {
        let Situation { capacity, waiting, now, .. } = self.situation;
        let started: HashSet<RunId> = self.started.iter().map(|(demand, _)| demand.run).collect();
        let mut left: Vec<&Demand> = waiting.iter().filter(|demand| !started.contains(&demand.run)).collect();
        left.sort_by_cached_key(|demand| self.standing(&demand.owner));
        let demand = left.into_iter().find(|demand| demand.place(capacity).is_some())?.clone();
        Some(Head { demand, since: *now, overtaken_by_cores: 0 })
    }

    /// The cores that an owner holds, and when they were last served.
    fn standing(&self, owner: &str) -> (u64, u64) {
        (self.held.get(owner).copied().unwrap_or(0), self.situation.last_served.get(owner).copied().unwrap_or(0))
    }

    fn count(&mut self, demand: &Demand, allotment: &Allotment) {
        demand.occupy(allotment, &mut self.free);
        self.free_cores = cores(&self.free);
        self.wide_under_way |= self.is_wide(demand);
        *self.held.entry(demand.owner.clone()).or_default() += demand.cores();
    }

    fn start(&mut self, demand: &Demand, allotment: Allotment) {
        self.count(demand, &allotment);
        self.started.push((demand.clone(), allotment));
        self.by_width.retain(|other| other.run != demand.run);
        self.prospect.take();
    }
}

#[cfg(test)]
mod tests;
