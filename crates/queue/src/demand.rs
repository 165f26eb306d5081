//! What a run asks for, and where that fits.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use ledgerline_api::RunId;
use ledgerline_api::options::{Priority, Size};
use ledgerline_api::sizing::{JobSize, Shape, usable};
use ledgerline_coordinator::MachineId;

use crate::Scaling;

/// How many of a run's nodes each machine gets.
pub type Allotment = BTreeMap<MachineId, u32>;
/// What each machine has.
pub type Room = BTreeMap<MachineId, Size>;

/// What a run asks for.
#[derive(Clone, Debug, Default)]
pub struct Demand {
    /// The run.
    pub run: RunId,
    /// Who submitted it.
    pub owner: String,
    /// Whom it goes before.
    pub priority: Priority,
    /// How many nodes.
    pub nodes: u32,
    /// What each of them takes.
    pub node_size: Size,
    /// The fewest machines that keep each copy of a save on its own one.
    pub spread: u32,
    /// Whether it makes no saves, so that it can't be stopped without loss.
    pub never_saves: bool,
    /// What the queue goes by, if it may choose the nodes and their size.
    pub open: Option<Open>,
    /// The node count of its save, if it has one.
    pub saved_nodes: Option<u16>,
    /// Where the nodes of a stopped run have their saves. They restart there, and then move if they must.
    pub home: Allotment,
    /// The memory that each of them needs there meanwhile, if that is more than a machine has to spare.
    pub memory_at_home: u64,
}

/// A job whose size its user has left open.
#[derive(Clone, Copy, Debug)]
pub struct Open {
    /// What it can use.
    pub job: JobSize,
    /// The workers of a node, if the user has given them.
    pub workers: Option<u32>,
    /// The same for its memory.
    pub memory: Option<u64>,
    /// Otherwise a node gets this much for each worker.
    pub memory_per_core: u64,
    /// Whether it can take another size once it has started.
    pub is_elastic: bool,
    /// How its speed follows its cores, unless it is taken to do so in step.
    pub scaling: Option<Scaling>,
}

impl Demand {
    /// The cores of all its nodes.
    pub fn cores(&self) -> u64 {
        u64::from(self.nodes) * u64::from(self.node_size.cores)
    }

    /// How many of its nodes `size` can take.
    pub fn slots(&self, size: Size) -> u32 {
        let by_memory = size.memory / self.node_size.memory.max(1);
        let by_gpus = size.gpus.checked_div(self.node_size.gpus).unwrap_or(u32::MAX);
        u64::from(by_gpus.min(size.cores / self.node_size.cores.max(1))).min(by_memory) as u32
    }

    /// What this many of its nodes take.
    pub fn share(&self, nodes: u32) -> Size {
        let Size { cores, memory, gpus } = self.node_size;
        Size {
            cores: cores.saturating_mul(nodes),
            memory: memory.saturating_mul(nodes.into()),
            gpus: gpus.saturating_mul(nodes),
        }
    }

    /// The fewest of the machines in `room` that it must span.
    pub(crate) fn span(&self, room: &Room) -> u32 {
        self.spread.min(self.nodes).min(room.len() as u32)
    }

    /// Whether its nodes can restart where their saves are. A machine that is gone holds nothing up.
    pub(crate) fn can_restart(&self, room: &Room) -> bool {
        let needs = |nodes: u32| self.memory_at_home.saturating_mul(nodes.into());
        self.home.iter().all(|(id, &nodes)| room.get(id).is_none_or(|size| size.memory >= needs(nodes)))
    }

    pub(crate) fn fits_at_home(&self, room: &Room) -> bool {
        let fits = |(id, &nodes)| room.get(id).is_some_and(|&size| self.slots(size) >= nodes);
        !self.home.is_empty() && self.home.values().sum::<u32>() == self.nodes && self.home.iter().all(fits)
    }

    /// Whether `room` has a place for each of its nodes. It looks at no more machines than it must.
    pub fn fits(&self, room: &Room) -> bool {
        let (mut nodes, mut machines) = (0_u32, 0);
        room.values().map(|&size| self.slots(size)).filter(|&slots| slots > 0).any(|slots| {
            (nodes, machines) = (nodes.saturating_add(slots), machines + 1);
            nodes >= self.nodes && machines >= self.span(room)
        })
    }

    /// Its home if that is free. Otherwise the nodes are dealt out over the machines with the most room, so that one
    /// lost machine costs the run little.
    pub fn place(&self, room: &Room) -> Option<Allotment> {
        if self.fits_at_home(room) {
            return Some(self.home.clone());
        } else if !self.fits(room) || !self.can_restart(room) {
            return None;
        }
        let slots = room.iter().map(|(&id, &size)| (Reverse(0), self.slots(size), id));
        let mut open: BinaryHeap<_> = slots.filter(|&(_, slots, _)| slots > 0).collect();
        let mut allotment = Allotment::new();
        for _ in 0..self.nodes {
            let (Reverse(taken), slots, id) = open.pop()?;
            allotment.insert(id, taken + 1);
            open.extend((slots > 1).then_some((Reverse(taken + 1), slots - 1, id)));
        }
        Some(allotment)
    }

    /// Takes its nodes' share out of `room`.
    pub(crate) fn occupy(&self, allotment: &Allotment, room: &mut Room) {
        self.adjust(allotment, room, Size::minus);
    }

    /// Gives that share back.
    pub(crate) fn vacate(&self, allotment: &Allotment, room: &mut Room) {
        self.adjust(allotment, room, Size::plus);
    }

    fn adjust(&self, allotment: &Allotment, room: &mut Room, by: fn(Size, Size) -> Size) {
        for (id, &nodes) in allotment {
            room.entry(*id).and_modify(|size| *size = by(*size, self.share(nodes)));
        }
    }

    /// What it can use, if it can change its size as it goes.
    pub(crate) fn elastic(&self) -> Option<Open> {
        self.open.filter(|open| open.is_elastic)
    }

    /// The fewest nodes that the queue chooses for it. A flood is faster on one node than on two with the same cores, and
    /// keepers then hold its other copies. journal/forty-modelers.md has the figures.
    pub(crate) fn fewest_nodes(&self) -> u32 {
        if self.elastic().is_some_and(|open| open.job.divisible) { 1 } else { self.spread }
    }

    /// Its nodes, and the workers of each.
    pub fn shape(&self) -> Shape {
        Shape { nodes: self.nodes as u16, workers: self.node_size.cores }
    }

    /// The same run in another shape, if its size is open.
    pub(crate) fn shaped(&self, Shape { nodes, workers }: Shape) -> Self {
        let Some(open) = self.open else { return self.clone() };
        let memory = open.memory.unwrap_or(open.memory_per_core.saturating_mul(workers.into()));
        Self { nodes: nodes.into(), node_size: Size { cores: workers, memory, ..self.node_size }, ..self.clone() }
    }

    /// The fewest cores that would do for a run whose size is open: those that come with the memory for its tiles. One
    /// that can't grow later also needs half of its present size, or a whole machine.
    pub(crate) fn least_cores(&self, capacity: &Room) -> u64 {
        let Some(open) = self.open else { return self.cores() };
        let machine = || capacity.values().map(|&size| u64::from(usable(size))).filter(|&it| it > 0).min().unwrap_or(0);
        let fair = if open.is_elastic { 0 } else { self.cores().div_ceil(2).min(machine()) };
        open.wants(0).min(self.cores()).max(fair)
    }

    /// The run with about this many `cores`, or with as many as `room` has for it. `None` if its size is not open, or
    /// if there is no room for even one node.
    pub fn fitted(&self, room: &Room, cores: u64) -> Option<Self> {
        let Open { job, workers, scaling, .. } = self.open?;
        let machines = Vec::from_iter(room.values().copied().filter(|size| size.cores > 0));
        // One node needs no core for messages, and may have any number of workers.
        if scaling.is_some_and(|it| (1..=it.machine).contains(&cores)) && workers.is_none() && self.fewest_nodes() == 1
        {
            let alone = self.shaped(Shape { nodes: 1, workers: cores as u32 });
            if alone.fits(room) {
                return Some(alone);
            }
        }
        let job = JobSize { cores: cores.try_into().unwrap_or(u32::MAX), memory: 0, ..job };
        let mut fitted = self.shaped(job.fit(&machines, job.cores, self.fewest_nodes() as u8, workers));
        // Memory may leave room for fewer nodes than the cores do.
        let slots = machines.iter().map(|&size| fitted.slots(size)).filter(|&slots| slots > 0);
        let (machines, slots) = (slots.clone().count() as u32, slots.fold(0, u32::saturating_add));
        fitted.nodes = fitted.nodes.min(slots);
        // With too few machines for its copies it gets a node on each, and others keep the remaining copies.
        if machines < fitted.span(room) {
            fitted.nodes = machines;
        }
        (fitted.nodes > 0).then_some(fitted)
    }

    /// With fewer workers or fewer nodes, whichever loses less, if it has more than these `cores`.
    pub(crate) fn within(self, cores: u64) -> Option<Self> {
        let (Shape { nodes, workers }, most) = (self.shape(), self.cores().min(cores) as u32);
        let thinner = self.open?.workers.is_none().then(|| Shape { nodes, workers: most / u32::from(nodes) });
        let fewer = Shape { nodes: (most / workers) as u16, workers };
        let best = thinner.into_iter().chain([fewer]).max_by_key(|shape| (shape.cores(), shape.nodes))?;
        (best.cores() > 0).then(|| self.shaped(best))
    }
}

impl Open {
    /// The cores that it asks for, if it has this share.
    pub fn wants(&self, share: u64) -> u64 {
        let share = self.scaling.map_or(share, |scaling| scaling.useful(share.min(self.job.cores.into())));
        self.job.wants(share.try_into().unwrap_or(u32::MAX), self.memory_per_core).max(1).into()
    }
}

pub(crate) fn cores(room: &Room) -> u64 {
    room.values().map(|size| u64::from(size.cores)).sum()
}
