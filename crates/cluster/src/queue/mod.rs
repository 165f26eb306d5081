//! Which waiting runs start, and on which machines. It has no I/O, and knows no run's length in advance.
//!
//! Owners take turns, each with their widest run that fits. Those who hold the fewest cores go first, and of them those
//! who were not served lately. Then the widest run goes first, because narrow ones can fill the gaps that wide ones
//! leave, and not the other way round.
//!
//! That alone could leave a run waiting for ever. So one run is the *head*: the oldest of the owner who has gone
//! longest unserved. Once it has been overtaken enough, it reserves: later runs may take only what it won't need, so
//! it starts at the latest when the runs that were under way at that moment have ended.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap, HashSet, VecDeque};
use std::time::Duration;

use ledgerline_coordinator::MachineId;

use crate::plan::Size;
use crate::protocol::RunId;

/// The head reserves once runs with this many times the cluster's cores have overtaken it. Reserving leaves cores
/// idle, so this trades their use against a wide run's wait.
const OVERTAKING: u64 = 16;
/// Or once it has waited this long, on a cluster where few runs start.
const PATIENCE: Duration = Duration::from_secs(1800);

/// How many of a run's nodes each machine gets.
pub type Allotment = BTreeMap<MachineId, u32>;
/// What each machine has.
pub type Room = BTreeMap<MachineId, Size>;

/// What a run asks for.
#[derive(Clone, Debug)]
pub struct Demand {
    pub run: RunId,
    pub owner: String,
    pub nodes: u32,
    pub node_size: Size,
    /// The fewest machines that keep each copy of a save on its own one.
    pub spread: u32,
}

impl Demand {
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

    /// Takes its nodes' share out of `room`.
    pub fn occupy(&self, allotment: &Allotment, room: &mut Room) {
        for (id, &nodes) in allotment {
            if let Some(size) = room.get_mut(id) {
                size.cores = size.cores.saturating_sub(self.node_size.cores.saturating_mul(nodes));
                size.memory = size.memory.saturating_sub(self.node_size.memory.saturating_mul(nodes.into()));
            }
        }
    }
}

/// The cluster at one moment.
pub struct Situation {
    /// The machines that take work.
    pub capacity: Room,
    pub running: Vec<(Demand, Allotment)>,
    /// Oldest first.
    pub waiting: Vec<Demand>,
    /// Higher for an owner who was served more recently.
    pub last_served: BTreeMap<String, u64>,
    pub now: Duration,
}

/// What the queue remembers between decisions. Losing it only restarts the head's wait.
#[derive(Default)]
pub struct Queue {
    head: Option<Head>,
}

struct Head {
    demand: Demand,
    since: Duration,
    overtaken_by_cores: u64,
    /// The runs that have started since it reserved, if it has.
    latecomers: Option<HashSet<RunId>>,
}

impl Queue {
    /// The run for which cores are being kept free.
    pub fn reserved_for(&self) -> Option<RunId> {
        self.head.as_ref().filter(|head| head.latecomers.is_some()).map(|head| head.demand.run)
    }

    /// The runs to start now.
    pub fn decide(&mut self, situation: &Situation) -> Vec<(RunId, Allotment)> {
        let Situation { capacity, waiting, .. } = situation;
        self.head.take_if(|head| {
            waiting.iter().all(|demand| demand.run != head.demand.run) || head.demand.place(capacity).is_none()
        });
        let mut round = Round::new(situation, self.head.as_ref());
        let mut served = None;
        let reserving = self.head.as_ref().filter(|head| head.latecomers.is_some());
        if let Some((head, allotment)) = reserving.and_then(|head| Some((head, head.demand.place(&round.free)?))) {
            served = Some(head.demand.run);
            round.start(&head.demand, allotment);
            (self.head, round.left_for_head) = (None, capacity.clone());
        }
        let mut lines: BTreeMap<&str, VecDeque<&Demand>> = BTreeMap::new();
        for demand in waiting.iter().filter(|demand| Some(demand.run) != served) {
            lines.entry(&demand.owner).or_default().push_back(demand);
        }
        lines.values_mut().for_each(|line| line.make_contiguous().sort_by_key(|demand| Reverse(demand.cores())));
        // An owner was served lately if fewer runs have started since than half the number of owners who wait.
        let newest = situation.last_served.values().copied().max().unwrap_or(0);
        let lately = newest.saturating_sub((lines.len() as u64).div_ceil(2));
        let turn = |round: &Round, next: &Demand| {
            let (held, served) = round.standing(&next.owner);
            (held, served.saturating_sub(lately), Reverse(next.cores()), served, next.run)
        };
        while let Some((&owner, line)) = lines.iter_mut().min_by_key(|(_, line)| turn(&round, line[0])) {
            let demand = line.pop_front().expect("an empty line is removed");
            if line.is_empty() {
                lines.remove(owner);
            }
            self.consider(demand, &mut round);
        }
        self.head = self.head.take().or_else(|| round.next_head());
        round.started
    }

    fn consider(&mut self, demand: &Demand, round: &mut Round) {
        let Situation { capacity, now, .. } = round.situation;
        let Some(allotment) = (demand.cores() <= round.free_cores).then(|| demand.place(&round.free)).flatten() else {
            return;
        };
        self.head.take_if(|head| head.demand.run == demand.run);
        if let Some(head) = &mut self.head {
            if head.overtaken_by_cores >= OVERTAKING * cores(capacity) || now.saturating_sub(head.since) >= PATIENCE {
                let latecomers = head.latecomers.get_or_insert_default();
                let mut left = round.left_for_head.clone();
                demand.occupy(&allotment, &mut left);
                if head.demand.place(&left).is_none() {
                    return;
                }
                latecomers.insert(demand.run);
                round.left_for_head = left;
            }
            head.overtaken_by_cores += demand.cores();
        }
        round.start(demand, allotment);
    }
}

fn cores(room: &Room) -> u64 {
    room.values().map(|size| u64::from(size.cores)).sum()
}

/// The working state of one decision.
struct Round<'a> {
    situation: &'a Situation,
    free: Room,
    free_cores: u64,
    /// What will be free once only the head's latecomers are left.
    left_for_head: Room,
    /// Cores, by owner.
    held: HashMap<String, u64>,
    started: Vec<(RunId, Allotment)>,
}

impl<'a> Round<'a> {
    fn new(situation: &'a Situation, head: Option<&Head>) -> Self {
        let (mut free, mut left_for_head) = (situation.capacity.clone(), situation.capacity.clone());
        let mut held = HashMap::new();
        for (demand, allotment) in &situation.running {
            demand.occupy(allotment, &mut free);
            if head.and_then(|head| head.latecomers.as_ref()).is_some_and(|late| late.contains(&demand.run)) {
                demand.occupy(allotment, &mut left_for_head);
            }
            *held.entry(demand.owner.clone()).or_default() += demand.cores();
        }
        Self { situation, free_cores: cores(&free), free, left_for_head, held, started: Vec::new() }
    }

    fn next_head(&self) -> Option<Head> {
        let Situation { capacity, waiting, now, .. } = self.situation;
        let started: HashSet<RunId> = self.started.iter().map(|(run, _)| *run).collect();
        let mut left: Vec<&Demand> = waiting.iter().filter(|demand| !started.contains(&demand.run)).collect();
        left.sort_by_cached_key(|demand| self.standing(&demand.owner));
        let demand = left.into_iter().find(|demand| demand.place(capacity).is_some())?.clone();
        Some(Head { demand, since: *now, overtaken_by_cores: 0, latecomers: None })
    }

    /// The cores that an owner holds, and when they were last served.
    fn standing(&self, owner: &str) -> (u64, u64) {
        (self.held.get(owner).copied().unwrap_or(0), self.situation.last_served.get(owner).copied().unwrap_or(0))
    }

    fn start(&mut self, demand: &Demand, allotment: Allotment) {
        demand.occupy(&allotment, &mut self.free);
        self.free_cores -= demand.cores();
        *self.held.entry(demand.owner.clone()).or_default() += demand.cores();
        self.started.push((demand.run, allotment));
    }
}

#[cfg(test)]
mod tests;
