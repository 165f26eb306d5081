//! A tree of tasks that merges one small tile of each block, so that no node hears from hundreds of others.
//!
//! Its shape depends on the blocks alone, so sums have the same bits on any number of nodes.

use bytemuck::Pod;
use ledgerline::raw::{FAN_IN, Join, joins};
use ledgerline::{Flow, Read, Tile};

/// What a join reads: blocks' tiles, or else those of the joins below it.
pub type Children<'a, T> = ([Option<&'a [T]>; FAN_IN], [Option<&'a [u64]>; FAN_IN]);
/// The accesses that give it those. They are arrays, so that a node that skips the task allocates nothing.
pub type Reads<T> = ([Option<Read<T>>; FAN_IN], [Option<Read<u64>>; FAN_IN]);

/// A level of at most so many joins lives with the root. That saves a trip between machines.
const FEW_JOINS: usize = 8;

/// The tiles of all joins but the root.
pub struct Tree {
    name: &'static str,
    /// How many blocks the grid has.
    all: usize,
    /// How many it has grown to.
    blocks: usize,
    /// Its joins, from the bottom up.
    shape: Vec<Join>,
    /// The tile of each join but the root.
    joined: Vec<Tile<u64>>,
    /// The same tiles by their height and index, which stay as it grows.
    pub levels: Vec<Vec<Tile<u64>>>,
}

impl Tree {
    /// A tree for a grid of `all` blocks. Its tasks and tiles are called `name`.
    pub fn new(name: &'static str, all: usize) -> Self {
        Self { name, all, blocks: 0, shape: Vec::new(), joined: Vec::new(), levels: Vec::new() }
    }

    /// Adds the tasks of all joins but the root, and returns what that reads. There is at least one block, and blocks
    /// are only ever appended. A join over n blocks has a tile of `len(n)` zeros, which `merge` fills.
    pub fn climb<T: Pod + Send + Sync>(
        &mut self,
        flow: &mut Flow,
        blocks: &[Tile<T>],
        len: impl Fn(usize) -> usize,
        merge: fn(Children<'_, T>, &mut [u64]),
    ) -> Reads<T> {
        if self.blocks < blocks.len() {
            self.grow(flow, blocks, len);
        }
        let children = |join: &Join| match join.children.start.checked_sub(blocks.len()) {
            None => (reads(&blocks[join.children.clone()]), reads(&[])),
            Some(first) => (reads(&[]), reads(&self.joined[first..][..join.children.len()])),
        };
        let (root, below) = self.shape.split_last().expect("there is a block");
        for (level, tiles) in below.chunk_by(|a, b| a.height == b.height).zip(&self.levels) {
            let accesses = |index: usize| (children(&level[index]), tiles[index].write());
            flow.sweep(self.name, self.blocks, level.len(), accesses, move |(children, words)| merge(children, words));
        }
        children(root)
    }

    /// Declares the tiles that more blocks need.
    fn grow<T: Pod>(&mut self, flow: &mut Flow, blocks: &[Tile<T>], len: impl Fn(usize) -> usize) {
        (self.blocks, self.shape, self.joined) = (blocks.len(), joins(blocks.len()).collect(), Vec::new());
        for &Join { height, index, ref children, .. } in self.shape.iter().filter(|join| !join.is_root) {
            self.levels.resize_with(self.levels.len().max(height as usize + 1), Vec::new);
            let (level, most) = (&mut self.levels[height as usize], FAN_IN.pow(height + 1));
            if index == level.len() {
                // Any other parent lives with its first child.
                let group = match blocks.get(if blocks.len() <= FEW_JOINS * most { 0 } else { children.start }) {
                    Some(&block) => flow.group(block),
                    None => flow.group(self.joined[children.start - self.blocks]),
                };
                let len = len(most.min(self.all - index * most));
                level.push(flow.tile(&format!("{} {height}.{index}", self.name), len, group));
            }
            self.joined.push(level[index]);
        }
    }
}

/// The accesses that read up to [`FAN_IN`] tiles.
pub fn reads<T: Pod>(children: &[Tile<T>]) -> [Option<Read<T>>; FAN_IN] {
    std::array::from_fn(|child| children.get(child).map(|child| child.read()))
}
