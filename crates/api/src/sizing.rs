//! How many nodes and workers a run gets when its user names no node count. The crate's README has the reasons.

use ledgerline_core::names::MAX_NODES;
use serde::{Deserialize, Serialize};

use crate::options::Size;

/// The most workers that a node gets by default on a standing cluster. They share its lock and its sockets.
const MOST_WORKERS: u32 = 16;
/// On one machine, a node gets up to this many cores. A lost node's work is redone, so it should be a small part.
const LOCAL_CORES: u32 = 8;
/// A flood's workers share its heaviest tasks, which they can only within a node. So that gets up to this many.
const LOCAL_FLOOD_CORES: u32 = 32;
/// One core in this many is left to the network and the saves.
const SPARE_ONE_IN: u32 = 8;
/// On unequal machines, larger nodes are preferred as long as they can use this part of the cores.
const LEAST_FIT: f64 = 0.85;
/// A machine with this many bytes of tiles gets two nodes, if its run takes this many seconds and has this many workers
/// there. When it is lost, two machines restore, replay and hand on its work. journal/short-recoveries.md has the figures.
const PAIRED_FROM: (u64, u64, u32) = (192 << 20, 3, 4);
/// A job of many parts takes the spare cores if it has so many seconds of work for each core.
const WIDENED_FROM_S: u64 = 3;

/// What a job can put to use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSize {
    /// The most cores that it keeps usefully busy.
    pub cores: u32,
    /// About how long one core would take, or 0 if that is not known.
    #[serde(default)]
    pub core_seconds: u64,
    /// About how many bytes its tiles take, or 0 if that is not known.
    pub memory: u64,
    /// Whether a node runs its kernels on one thread, however many workers it has.
    pub single_threaded: bool,
    /// Whether it deals its work evenly to any number of nodes, and sends little more between smaller ones.
    #[serde(default)]
    pub divisible: bool,
    /// About how many times it waits for messages if it is on several machines, or 0 if that is not known.
    #[serde(default)]
    pub rounds: u64,
    /// If its work is in parts that each stay on one node and wait for no other: how many can run at once. Otherwise 0.
    #[serde(default)]
    pub parts: u32,
}

/// How a run is divided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// Nodes.
    pub nodes: u16,
    /// Workers on each.
    pub workers: u32,
}

impl Shape {
    /// All nodes' workers.
    pub fn cores(self) -> u32 {
        u32::from(self.nodes).saturating_mul(self.workers)
    }
}

impl JobSize {
    /// For a program that can't say.
    pub const UNKNOWN: Self =
        Self { cores: 128, core_seconds: 0, memory: 0, single_threaded: false, divisible: false, rounds: 0, parts: 0 };

    /// The cores that it asks for: its `share` if it can use them, and more only if its tiles need the memory.
    pub fn wants(self, share: u32, memory_per_core: u64) -> u32 {
        self.cores.min(share).max(self.memory.div_ceil(memory_per_core.max(1)).try_into().unwrap_or(u32::MAX))
    }

    /// Fits the job to `machines`, of whose cores it has this `share`.
    /// `workers` is the user's choice. With `copies` machines or more, that many get a node.
    pub fn fit(self, machines: &[Size], share: u32, copies: u8, workers: Option<u32>) -> Shape {
        let slots =
            |workers: u32| machines.iter().map(move |&size| usable(size).max(workers.min(size.cores)) / workers);
        let all = workers.map_or(slots(1).sum(), |workers| slots(workers).sum::<u32>() * workers);
        let wanted = self.wants(share, memory_per_core(machines)).min(all).max(1);
        let fewest = slots(1).filter(|&slots| slots > 0).count().clamp(1, copies.into()) as u32;
        let suits = |&workers: &u32| {
            slots(workers).filter(|&slots| slots > 0).count() as u32 >= fewest
                && machines.iter().any(|&size| usable(size) >= workers)
                && f64::from(slots(workers).sum::<u32>() * workers) >= LEAST_FIT * f64::from(wanted)
        };
        let most = if self.single_threaded { 1 } else { MOST_WORKERS };
        let largest = workers.or_else(|| (1..=most).rev().find(suits)).unwrap_or(1);
        let useful = if self.parts > 0 { self.parts } else { u32::MAX };
        let nodes = wanted.div_ceil(largest).min(slots(largest).sum()).min(useful).clamp(fewest, MAX_NODES as u32);
        Shape { nodes: nodes as u16, workers: workers.unwrap_or(wanted.div_ceil(nodes).min(largest)) }
    }

    /// `shape` with the spare cores too, if the job has a part for every core and is long. It waits for no messages.
    pub fn widened(self, shape: Shape) -> Option<Shape> {
        let wider = Shape { workers: shape.workers + shape.workers / (SPARE_ONE_IN - 1), ..shape };
        let is_long = self.core_seconds >= WIDENED_FROM_S * u64::from(wider.cores());
        (wider != shape && self.parts >= wider.cores() && is_long).then_some(wider)
    }

    /// Twice the nodes with half the workers, rounded up, if `shape` has at most one node on each of the `machines` and
    /// would be slow to recover from the loss of one.
    pub fn paired(self, shape: Shape, machines: usize) -> Option<Shape> {
        let (bytes, seconds, workers) = PAIRED_FROM;
        let is_heavy =
            self.memory >= bytes * u64::from(shape.nodes) && self.core_seconds >= seconds * u64::from(shape.cores());
        let is_sparse = (3..=machines.min(MAX_NODES / 2)).contains(&shape.nodes.into());
        (self.divisible && is_heavy && is_sparse && shape.workers >= workers)
            .then(|| Shape { nodes: shape.nodes * 2, workers: shape.workers.div_ceil(2) })
    }
}

/// The cores of a machine that a run gets by default.
pub fn usable(size: Size) -> u32 {
    size.cores - size.cores / SPARE_ONE_IN
}

/// How many nodes share the `cores` of this machine. There are at least `fewest`, so that each copy of a save has one.
pub fn local_nodes(cores: u32, single_threaded: bool, fewest: u16) -> u16 {
    let nodes = if single_threaded { cores } else { cores.div_ceil(LOCAL_CORES) };
    nodes.clamp(fewest.into(), MAX_NODES as u32) as u16
}

/// The same for a flood, which has at least a node on each of its stand-in `machines`. Keepers hold its other copies.
pub fn local_flood_nodes(cores: u32, machines: u16) -> u16 {
    cores.div_ceil(LOCAL_FLOOD_CORES).clamp(machines.into(), MAX_NODES as u32) as u16
}

/// With this much memory for each core, memory never keeps a core idle.
pub fn memory_per_core(machines: &[Size]) -> u64 {
    machines.iter().filter_map(|size| size.memory.checked_div(size.cores.into())).min().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    fn fit(job: JobSize, machines: &[(usize, u32)], share: u32, workers: Option<u32>) -> (u16, u32) {
        let each = |&(count, cores): &(usize, u32)| vec![Size::new(cores, u64::from(cores) * GIB); count];
        let Shape { nodes, workers } = job.fit(&Vec::from_iter(machines.iter().flat_map(each)), share, 2, workers);
        (nodes, workers)
    }

    fn using(cores: u32) -> JobSize {
        JobSize { cores, ..JobSize::UNKNOWN }
    }

    #[test]
    fn a_large_job_gets_one_node_on_each_machine_and_a_small_one_few_machines() {
        let on_twelve = |cores| fit(using(cores), &[(12, 8)], u32::MAX, None);
        assert_eq!([5000, 35, 5, 1].map(on_twelve), [(12, 7), (5, 7), (2, 3), (2, 1)]);
        assert_eq!(fit(using(5000), &[(3, 2)], u32::MAX, None), (3, 2));
        assert_eq!(fit(using(5000), &[(2, 64)], u32::MAX, None), (6, 16));
        assert_eq!(fit(using(50_000), &[(2000, 2)], u32::MAX, None), (1000, 2));
    }

    #[test]
    fn a_long_flood_with_much_on_each_machine_gets_two_nodes_there() {
        let storm = JobSize { core_seconds: 2500, memory: 4 * GIB, divisible: true, ..using(500) };
        let paired = |job: JobSize, nodes, workers| job.paired(Shape { nodes, workers }, 12);
        assert_eq!(paired(storm, 12, 7), Some(Shape { nodes: 24, workers: 4 }));
        let (short, small) = (JobSize { core_seconds: 200, ..storm }, JobSize { memory: GIB, ..storm });
        assert_eq!([short, small, JobSize { divisible: false, ..storm }].map(|job| paired(job, 12, 7)), [None; 3]);
        assert_eq!([paired(storm, 12, 2), paired(storm, 16, 4), paired(storm, 2, 7)], [None; 3]);
    }

    #[test]
    fn an_ensemble_gets_no_more_nodes_than_members_and_the_spare_cores_if_it_has_a_member_for_each() {
        let of = |parts| JobSize { parts, core_seconds: 9000, ..using(16 * parts) };
        assert_eq!([24, 5000].map(|parts| fit(of(parts), &[(64, 8)], u32::MAX, None)), [(24, 7), (64, 7)]);
        let widened = |job: JobSize, workers| job.widened(Shape { nodes: 64, workers }).map(|it| it.workers);
        assert_eq!([7, 14, 4].map(|workers| widened(of(5000), workers)), [Some(8), Some(16), None]);
        assert_eq!([of(100), JobSize { core_seconds: 900, ..of(5000) }].map(|job| widened(job, 7)), [None; 2]);
    }

    #[test]
    fn a_job_keeps_to_its_share_unless_its_tiles_need_more_memory() {
        assert_eq!(fit(using(5000), &[(150, 8)], 28, None), (4, 7));
        assert_eq!(fit(JobSize { memory: 140 * GIB, ..using(5000) }, &[(150, 8)], 28, None), (20, 7));
    }

    #[test]
    fn nodes_are_sized_to_use_unequal_machines_and_to_fit_on_two() {
        assert_eq!(fit(using(5000), &[(2, 16), (10, 4)], u32::MAX, None), (16, 4));
        assert_eq!(fit(using(8), &[(1, 32), (1, 2)], u32::MAX, None), (4, 2));
    }

    #[test]
    fn python_gets_a_node_for_each_core_and_a_users_workers_are_kept() {
        assert_eq!(fit(JobSize { single_threaded: true, ..using(5000) }, &[(12, 8)], u32::MAX, None), (84, 1));
        assert_eq!(fit(using(5000), &[(12, 8)], u32::MAX, Some(3)), (24, 3));
        assert_eq!(fit(using(5000), &[(12, 8)], u32::MAX, Some(8)), (12, 8));
    }

    #[test]
    fn one_machine_always_has_a_node_for_each_copy() {
        assert_eq!([1, 8, 12, 32].map(|cores| local_nodes(cores, false, 2)), [2, 2, 2, 4]);
        assert_eq!([local_nodes(1, true, 2), local_nodes(12, true, 2), local_nodes(8, false, 3)], [2, 12, 3]);
    }

    #[test]
    fn a_flood_has_as_few_nodes_as_its_machines_allow() {
        assert_eq!(
            [(1, 1), (32, 1), (96, 1), (8, 3)].map(|(cores, machines)| local_flood_nodes(cores, machines)),
            [1, 1, 3, 3]
        );
    }
}
