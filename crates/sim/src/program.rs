//! A random program, with every version that its sequential run makes.
//!
//! The reference is computed here with plain vectors, and shares no code with the engine but the stamp formula.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_core::stamp::{self, scramble};
use ledgerline_core::{Access, Digest, Mode, Name, NodeId, Position, TileId};

use crate::dice::Dice;

/// The size of the largest tiles.
const LARGE: usize = 200;

pub struct Tile {
    pub bytes: usize,
    pub owner: NodeId,
    /// Whether it starts as more than zeros.
    pub has_recipe: bool,
}

/// A task or a `flow.read`: one position of the walk.
pub struct Step {
    /// The task's number, or `None` for a read.
    pub task: Option<u64>,
    pub accesses: Vec<Access>,
    /// The version that each access meets.
    pub inputs: Vec<Name>,
    /// How many tiles are declared before it.
    pub declared: usize,
}

pub struct Version {
    pub stamp: u64,
    pub bytes: Vec<u8>,
    pub digest: Digest,
    /// Its writer's position, or 0.
    pub written_at: Position,
}

#[derive(Clone, Copy)]
enum Shape {
    Random,
    /// Most tasks read one tile, which many nodes then want.
    FanOut,
    /// Data flows only to higher nodes, so that producers run far ahead.
    Pipeline,
    /// Most tasks stay within their node, so that cuts lie far apart.
    Ensemble,
    /// No task has two large tiles, so that the least memory can't hold one coming in and one going out.
    Lean,
}

#[derive(Default)]
pub struct Program {
    pub nodes: NodeId,
    pub tiles: Vec<Tile>,
    pub steps: Vec<Step>,
    pub versions: BTreeMap<Name, Version>,
    /// Each tile's last version.
    pub finals: Vec<Name>,
    pub tasks: u64,
}

/// Writes the bytes that follow from `seed`. A few seeds give zeros or a constant, which a save need not send again.
pub fn fill(seed: u64, bytes: &mut [u8]) {
    match seed % 16 {
        0 => bytes.fill(0),
        1 => bytes.fill(1),
        _ => (0..).zip(bytes).for_each(|(i, byte)| *byte = (seed >> (i % 8 * 8)) as u8 ^ (i / 8) as u8),
    }
}

/// What a task's outputs follow from: its number and the bytes that it reads.
pub fn mix<'a>(task: u64, read: impl Iterator<Item = &'a [u8]>) -> u64 {
    read.fold(scramble(task), |hash, bytes| scramble(bytes.iter().fold(hash, |h, &b| h.rotate_left(5) ^ u64::from(b))))
}

/// The seed of the bytes that a task, or a recipe with `mixed` 0, writes to a tile.
pub fn output_seed(mixed: u64, tile: TileId) -> u64 {
    scramble(mixed ^ u64::from(tile))
}

impl Program {
    pub fn new(seed: u64, nodes: NodeId) -> Self {
        let mut dice = Dice::new(seed);
        let mut program = Self { nodes, ..Self::default() };
        let shape =
            dice.pick(&[Shape::Random, Shape::Random, Shape::FanOut, Shape::Pipeline, Shape::Ensemble, Shape::Lean]);
        let sizes: &[usize] = match shape {
            Shape::Lean => &[8, LARGE],
            _ => dice.pick(&[&[8][..], &[8, 16, 24], &[8, 8, 64, LARGE]]),
        };
        let read_every = dice.pick(&[u64::MAX, u64::MAX, 25, 6]);
        let longest = dice.pick(&[8, 40, 40, 70, 120]);
        let mut remaining = dice.between(0, longest);
        for _ in 0..dice.between(1, 3 * u64::from(nodes)) {
            program.declare(&mut dice, sizes);
        }
        while remaining > 0 {
            remaining -= 1;
            if dice.one_in(read_every) {
                // The rest of the list, and its length, depend on the value.
                let value = program.read(dice.index(program.tiles.len()) as TileId);
                dice = Dice::new(dice.any() ^ value);
                remaining = (remaining + value % 3).saturating_sub(1);
            } else {
                let accesses = program.draw_task(&mut dice, shape);
                program.run(accesses);
            }
            if dice.one_in(20) {
                program.declare(&mut dice, sizes);
            }
        }
        program
    }

    fn declare(&mut self, dice: &mut Dice, sizes: &[usize]) {
        let tile = self.tiles.len() as TileId;
        let (bytes, owner, has_recipe) = (dice.pick(sizes), dice.index(self.nodes.into()) as NodeId, !dice.one_in(4));
        self.tiles.push(Tile { bytes, owner, has_recipe });
        self.finals.push(Name { tile, version: 0 });
        self.write(Name { tile, version: 0 }, stamp::first(tile), if has_recipe { output_seed(0, tile) } else { 0 });
    }

    fn write(&mut self, name: Name, stamp: u64, seed: u64) {
        let mut bytes = vec![0; self.tiles[name.tile as usize].bytes];
        fill(seed, &mut bytes);
        let written_at = if name.version == 0 { 0 } else { self.steps.len() as Position };
        self.versions.insert(name, Version { stamp, digest: Digest::of(&bytes), bytes, written_at });
        self.finals[name.tile as usize] = name;
    }

    fn draw_task(&self, dice: &mut Dice, shape: Shape) -> Vec<Access> {
        let any_tile = |dice: &mut Dice| dice.index(self.tiles.len()) as TileId;
        let output = |dice: &mut Dice, tile| Access {
            tile,
            mode: dice.pick(&[Mode::Update, Mode::Update, Mode::Write, Mode::Fill]),
        };
        let first = any_tile(dice);
        let runner = self.owner(first);
        let mut accesses: Vec<Access> = Vec::new();
        let is_large = |tile: TileId| self.tiles[tile as usize].bytes == LARGE;
        for _ in 0..dice.pick(&[0, 1, 1, 2, 2, 3, 5]) {
            let tile = if matches!(shape, Shape::FanOut) && !dice.one_in(3) { 0 } else { any_tile(dice) };
            let fits = match shape {
                Shape::Pipeline => self.owner(tile) <= runner,
                Shape::Ensemble => self.owner(tile) == runner || dice.one_in(6),
                Shape::Lean => {
                    !(is_large(tile) && (is_large(first) || accesses.iter().any(|read| is_large(read.tile))))
                }
                Shape::Random | Shape::FanOut => true,
            };
            accesses.extend(fits.then_some(Access { tile, mode: Mode::Read }));
        }
        accesses.insert(dice.index(accesses.len() + 1), output(dice, first));
        let second = any_tile(dice);
        if second != first && self.owner(second) == runner && !matches!(shape, Shape::Lean) {
            accesses.push(output(dice, second));
        }
        accesses
    }

    fn push(&mut self, task: Option<u64>, accesses: Vec<Access>) -> Vec<Name> {
        let inputs: Vec<Name> = accesses.iter().map(|access| self.finals[access.tile as usize]).collect();
        self.steps.push(Step { task, accesses, inputs: inputs.clone(), declared: self.tiles.len() });
        inputs
    }

    fn read(&mut self, tile: TileId) -> u64 {
        let inputs = self.push(None, vec![Access { tile, mode: Mode::Read }]);
        mix(0, [&self.versions[&inputs[0]].bytes[..]].into_iter())
    }

    fn run(&mut self, accesses: Vec<Access>) {
        self.tasks += 1;
        let task = self.tasks;
        let inputs = self.push(Some(task), accesses.clone());
        let read = accesses.iter().zip(&inputs).filter(|(access, _)| access.mode.reads());
        let mixed = mix(task, read.map(|(_, name)| &self.versions[name].bytes[..]));
        let stamps: Vec<u64> = inputs.iter().map(|name| self.versions[name].stamp).collect();
        let mut next_stamp = stamp::outputs(task, stamps);
        for &Access { tile, .. } in accesses.iter().filter(|access| access.mode.is_output()) {
            self.write(Name { tile, version: task }, next_stamp(), output_seed(mixed, tile));
        }
    }

    pub fn owner(&self, tile: TileId) -> NodeId {
        self.tiles[tile as usize].owner
    }

    /// The nodes that carry out a step: a task's one, or all for a read.
    pub fn runners(&self, step: &Step) -> std::ops::Range<NodeId> {
        let output = step.accesses.iter().find(|access| access.mode.is_output());
        output.map_or(0..self.nodes, |output| self.owner(output.tile)..self.owner(output.tile) + 1)
    }

    /// Every version that must cross the network, with the node that it goes to.
    pub fn transfers(&self) -> BTreeSet<(Name, NodeId)> {
        let uses = self
            .steps
            .iter()
            .flat_map(|step| self.runners(step).flat_map(|node| step.inputs.iter().map(move |&name| (name, node))));
        uses.filter(|&(name, node)| self.owner(name.tile) != node).collect()
    }

    fn size(&self, tiles: impl Iterator<Item = TileId>) -> u64 {
        tiles.map(|tile| self.tiles[tile as usize].bytes as u64).sum()
    }

    /// The memory in which every tile fits, and every task's inputs beside its outputs.
    pub fn least_memory(&self) -> u64 {
        let footprint = |step: &Step| {
            let tiles = |wanted: fn(Mode) -> bool| -> BTreeSet<TileId> {
                step.accesses.iter().filter(|access| wanted(access.mode)).map(|access| access.tile).collect()
            };
            self.size(tiles(|mode| mode == Mode::Read).into_iter().chain(tiles(Mode::is_output)))
        };
        self.steps.iter().map(footprint).chain(self.tiles.iter().map(|tile| tile.bytes as u64)).max().unwrap_or(0)
    }

    /// The most that any one step of `node` needs from other nodes.
    pub fn largest_remote_inputs(&self, node: NodeId) -> u64 {
        let remote = |step: &Step| {
            let tiles: BTreeSet<TileId> = step.accesses.iter().map(|access| access.tile).collect();
            self.size(tiles.into_iter().filter(|&tile| self.owner(tile) != node))
        };
        self.steps.iter().filter(|step| self.runners(step).contains(&node)).map(remote).max().unwrap_or(0)
    }
}

impl std::fmt::Display for Program {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        for (position, step) in (1..).zip(&self.steps) {
            write!(f, "position {position}: task {:?} on {:?}:", step.task, self.runners(step))?;
            for (Access { tile, mode }, name) in step.accesses.iter().zip(&step.inputs) {
                let Tile { bytes, owner, .. } = self.tiles[*tile as usize];
                write!(f, " {mode:?} tile {tile} version {} ({bytes} bytes of node {owner});", name.version)?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
