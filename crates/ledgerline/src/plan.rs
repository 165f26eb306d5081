//! The program's side of `ledgerline plan`: one walk that adds up what each node would do.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Context;
use ledgerline_core::walk::{Step, Walk};
use ledgerline_core::{Access, Mode, NodeId, TileId};
use serde::{Deserialize, Serialize};

use crate::backend::{Backend, Shape};
use crate::exports::Exports;
use crate::kernel::Kernel;
use crate::sequential::Sequential;
use crate::{Error, Flow, Result};

/// Holds a [`Request`] as JSON, in the environment of a program that is to be planned.
pub const PLAN_ENV: &str = "LEDGERLINE_PLAN";
/// The version of [`Plan`]'s form.
pub const FORMAT: u32 = 1;

/// The model of a task's time, when it is not measured: this, its tiles' bytes at the rate below, and whatever the
/// program has said to expect.
const SECONDS_A_TASK: f64 = 1e-6;
const BYTES_A_SECOND: f64 = 10e9;

/// What to plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// For how many nodes.
    pub nodes: NodeId,
    /// Where the [`Plan`] goes.
    pub file: PathBuf,
    /// With limits, the kernels are run and timed. Without, none is, and the plan ends at the first `flow.read`.
    pub rehearsal: Option<Limits>,
}

/// Where a rehearsal ends, if the list has not.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limits {
    /// Its time.
    pub seconds: f64,
    /// The size of its tiles together.
    pub bytes: u64,
}

/// Why a plan ends where it does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum End {
    /// The list ends there.
    #[default]
    List,
    /// The program needs a tile's value in order to go on.
    Read,
    /// The rehearsal's time is up.
    Time,
    /// The rehearsal's tiles would not fit.
    Memory,
}

/// What a run without faults would do, up to [`Plan::end`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    /// [`FORMAT`].
    pub format: u32,
    /// Where it ends.
    pub end: End,
    /// How far the program said that it had got there, from 0 to 1.
    pub progress: Option<f64>,
    /// Whether times are measured, or modelled.
    pub measured: bool,
    /// The longest chain of tasks that depend on each other.
    pub critical_path: Chain,
    /// What each node does.
    pub nodes: Vec<Load>,
}

/// Tasks that must run one after another.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Chain {
    /// Their kernels' time.
    pub seconds: f64,
    /// How many they are.
    pub tasks: u64,
    /// How often the chain passes from one node to another. Each time adds the network's delay.
    pub hops: u64,
}

/// One node's share.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// Tasks that it runs.
    pub tasks: u64,
    /// Their kernels' time.
    pub seconds: f64,
    /// The most that it holds in tiles of its own.
    pub own_bytes: u64,
    /// The most that it holds in copies of others' tiles, if it keeps each until it is overwritten.
    pub copy_bytes: u64,
    /// Versions that it receives.
    pub transfers: u64,
    /// Their size.
    pub received_bytes: u64,
    /// The size of what others receive of its tiles. Readers relay part of that for large tiles.
    pub sent_bytes: u64,
}

struct Version {
    /// The node that declared its tile, and delivers it.
    first_owner: NodeId,
    owner: NodeId,
    /// The longest chain that ends in its writer.
    chain: Chain,
    /// The other nodes that have it, ascending.
    copies: Vec<NodeId>,
}

struct Planner {
    request: Request,
    sequential: Sequential,
    plan: Plan,
    versions: Vec<Version>,
    /// The size of each node's own tiles now, and of its copies.
    own_bytes: Vec<u64>,
    copy_bytes: Vec<u64>,
    declared_bytes: u64,
    /// No task is known before the last `flow.read` has returned.
    last_read: Chain,
    expected_seconds: f64,
    first_task: Option<Instant>,
}

impl Flow {
    /// The flow that `ledgerline plan` has asked for, if it started this process.
    pub(crate) fn for_plan() -> Option<Self> {
        let request: Request = serde_json::from_str(&std::env::var(PLAN_ENV).ok()?).unwrap_or_else(|error| {
            eprintln!("error: {PLAN_ENV} can't be read: {error}. Build the program with the command's version");
            std::process::exit(1)
        });
        let (nodes, measured) = (request.nodes, request.rehearsal.is_some());
        let planner = Planner {
            sequential: if measured { Sequential::new(None) } else { Sequential::without_kernels() },
            plan: Plan { format: FORMAT, measured, nodes: vec![Load::default(); nodes.into()], ..Plan::default() },
            versions: Vec::new(),
            own_bytes: vec![0; nodes.into()],
            copy_bytes: vec![0; nodes.into()],
            declared_bytes: 0,
            last_read: Chain::default(),
            expected_seconds: 0.0,
            first_task: None,
            request,
        };
        let mut flow = Self::with(Walk::skipping_nothing(nodes), 0, nodes, Box::new(planner));
        flow.planning = true;
        Some(flow)
    }

    /// Tells `ledgerline plan` that the next task takes about this long, beyond going over its tiles once.
    #[inline(always)]
    pub fn expect_seconds(&mut self, seconds: impl FnOnce() -> f64) {
        if self.planning {
            self.backend.expect(seconds());
        }
    }
}

impl Chain {
    fn longer(self, other: Self) -> Self {
        if other.seconds > self.seconds { other } else { self }
    }
}

impl Planner {
    /// `node` uses a tile's current version. Returns the chain that leads to its having that, or just its stamp.
    fn fetch(&mut self, walk: &Walk, Access { tile, mode }: Access, node: NodeId) -> Chain {
        let (bytes, version) = (walk.bytes(tile) as u64, &mut self.versions[tile as usize]);
        let owner = version.owner;
        if owner == node {
            return version.chain;
        }
        if mode.reads()
            && let Err(index) = version.copies.binary_search(&node)
        {
            version.copies.insert(index, node);
            self.plan.nodes[usize::from(owner)].sent_bytes += bytes;
            let (load, held) = (&mut self.plan.nodes[usize::from(node)], &mut self.copy_bytes[usize::from(node)]);
            *held += bytes;
            load.transfers += 1;
            load.received_bytes += bytes;
            load.copy_bytes = load.copy_bytes.max(*held);
        }
        Chain { hops: version.chain.hops + 1, ..version.chain }
    }

    fn gain(&mut self, node: NodeId, bytes: u64) {
        let (load, held) = (&mut self.plan.nodes[usize::from(node)], &mut self.own_bytes[usize::from(node)]);
        *held += bytes;
        load.own_bytes = load.own_bytes.max(*held);
    }

    /// Writes the plan and ends the process, because the program must not go on as if it had run.
    fn stop_at(&mut self, end: End) -> Result<()> {
        self.plan.end = end;
        let file = &self.request.file;
        std::fs::write(file, serde_json::to_vec(&self.plan)?)
            .with_context(|| format!("can't write {}", file.display()))?;
        std::process::exit(0)
    }
}

impl Backend for Planner {
    fn declare(
        &mut self,
        walk: &mut Walk,
        shape: Shape,
        local: &mut dyn FnMut() -> (String, Option<Kernel>),
    ) -> Result<TileId> {
        self.declared_bytes += shape.bytes as u64;
        if self.request.rehearsal.is_some_and(|limits| self.declared_bytes > limits.bytes) {
            self.stop_at(End::Memory)?;
        }
        let tile = self.sequential.declare(walk, shape, local)?;
        let owner = walk.owner(tile);
        self.gain(owner, shape.bytes as u64);
        self.versions.push(Version { first_owner: owner, owner, chain: Chain::default(), copies: Vec::new() });
        Ok(tile)
    }

    fn task(&mut self, walk: &mut Walk, step: Step, kernel: &mut dyn FnMut() -> Kernel) -> Result<()> {
        let began = self.request.rehearsal.map(|_| Instant::now());
        self.sequential.task(walk, step, kernel)?;
        let bytes: usize = step.accesses.iter().map(|access| walk.bytes(access.tile)).sum();
        let modelled = SECONDS_A_TASK + bytes as f64 / BYTES_A_SECOND + std::mem::take(&mut self.expected_seconds);
        let seconds = began.map_or(modelled, |began| began.elapsed().as_secs_f64());

        let outputs = || step.accesses.iter().filter(|access| access.mode.is_output()).map(|access| access.tile);
        let node = outputs().next().map(|tile| walk.owner(tile)).expect("the walk has checked that there is an output");
        let before = step.accesses.iter().fold(self.last_read, |chain, &a| chain.longer(self.fetch(walk, a, node)));
        let chain = Chain { seconds: before.seconds + seconds, tasks: before.tasks + 1, ..before };
        for tile in outputs() {
            let (bytes, version) = (walk.bytes(tile) as u64, &mut self.versions[tile as usize]);
            let old = std::mem::replace(version, Version { owner: node, chain, copies: Vec::new(), ..*version });
            old.copies.iter().for_each(|&holder| self.copy_bytes[usize::from(holder)] -= bytes);
            self.own_bytes[usize::from(old.owner)] -= bytes;
            self.gain(node, bytes);
        }
        self.plan.critical_path = self.plan.critical_path.longer(chain);
        let load = &mut self.plan.nodes[usize::from(node)];
        (load.tasks, load.seconds) = (load.tasks + 1, load.seconds + seconds);

        match self.request.rehearsal.zip(began) {
            Some((limits, began)) if self.first_task.get_or_insert(began).elapsed().as_secs_f64() > limits.seconds => {
                self.stop_at(End::Time)
            }
            _ => Ok(()),
        }
    }

    fn read(&mut self, walk: &mut Walk, tile: TileId) -> Result<Vec<u8>> {
        if self.request.rehearsal.is_none() {
            self.stop_at(End::Read)?;
        }
        let value = self.sequential.read(walk, tile)?;
        let chains: Vec<Chain> =
            (0..self.request.nodes).map(|node| self.fetch(walk, Access { tile, mode: Mode::Read }, node)).collect();
        self.last_read = self.last_read.longer(chains.into_iter().max_by_key(|chain| chain.hops).unwrap_or_default());
        Ok(value)
    }

    fn progress(&mut self, share: f64) {
        self.plan.progress = Some(share);
    }

    fn expect(&mut self, seconds: f64) {
        self.expected_seconds = seconds;
    }

    fn finish(&mut self, walk: &Walk, _exports: &Exports) -> Result<()> {
        for tile in 0..walk.tiles() {
            self.fetch(walk, Access { tile, mode: Mode::Read }, self.versions[tile as usize].first_owner);
        }
        self.stop_at(End::List)
    }

    fn fail(&mut self, _walk: &Walk, _error: &Error) {}
}
