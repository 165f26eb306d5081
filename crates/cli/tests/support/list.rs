//! Task lists, and an oracle for them that shares no code with the product but the digest.

use std::collections::{HashMap, HashSet};

use ledgerline_core::Digest;
use serde_json::{Value, json};

const G: u64 = 0x9E37_79B9_7F4A_7C15;

/// A `mix` task. Tiles are given by number.
#[derive(Clone, Default)]
pub struct Task {
    pub read: Vec<usize>,
    pub update: Vec<usize>,
    pub write: Vec<usize>,
    pub work: u64,
    pub sleep_us: u64,
}

impl Task {
    pub fn update(tile: usize, read: &[usize]) -> Self {
        Self { update: vec![tile], read: read.into(), ..Self::default() }
    }

    pub fn write(tile: usize, read: &[usize]) -> Self {
        Self { write: vec![tile], read: read.into(), ..Self::default() }
    }

    pub fn sleeping(self, sleep_us: u64) -> Self {
        Self { sleep_us, ..self }
    }
}

/// A tile's state after the tasks so far. Its bytes are a ramp, so their first word stands for them all.
struct Tile {
    words: u64,
    group: u64,
    /// The group at whose home its version was written.
    writer: u64,
    first_word: u64,
    version: u64,
    stamp: u64,
}

/// A list, which works out its own right answer as it is written. Tile n is called `tn`.
#[derive(Default)]
pub struct List {
    text: String,
    tiles: Vec<Tile>,
    tasks: u64,
    /// Each tile and version, with the groups that write and read it.
    reads: HashSet<(usize, u64, u64, u64)>,
    /// For each length, the sums of `2i + 1` and of `i * G * (2i + 1)`.
    weights: HashMap<u64, (u64, u64)>,
}

fn scramble(mut x: u64) -> u64 {
    x = x.wrapping_add(G);
    for (shift, factor) in [(30, 0xBF58_476D_1CE4_E5B9), (27, 0x94D0_49BB_1331_11EB)] {
        x = (x ^ (x >> shift)).wrapping_mul(factor);
    }
    x ^ (x >> 31)
}

fn names(tiles: &[usize]) -> Vec<String> {
    tiles.iter().map(|tile| format!("t{tile}")).collect()
}

impl List {
    /// `groups` tiles in a ring, each of which takes in its neighbour once a round.
    pub fn ring(groups: usize, bytes: u64, rounds: usize) -> Self {
        let mut list = Self::default();
        let tiles = list.tiles(bytes, 0..groups as u64);
        for turn in 0..groups * rounds {
            list.task(Task::update(tiles[turn % groups], &[tiles[(turn + 1) % groups]]));
        }
        list
    }

    /// Declares a tile, and returns its number.
    pub fn tile(&mut self, bytes: u64, group: u64) -> usize {
        let (number, words) = (self.tiles.len(), bytes / 8);
        let seed = scramble(number as u64 ^ bytes);
        self.line(json!({"tile": format!("t{number}"), "bytes": bytes, "group": group, "seed": seed}));
        self.weights.entry(words).or_insert_with(|| {
            (words * words, (0..words).fold(0, |sum, i| G.wrapping_mul(i * (2 * i + 1)).wrapping_add(sum)))
        });
        let stamp = scramble(!(number as u64));
        self.tiles.push(Tile { words, group, writer: group, first_word: scramble(seed), version: 0, stamp });
        number
    }

    /// Declares a tile in each of `groups`.
    pub fn tiles(&mut self, bytes: u64, groups: impl IntoIterator<Item = u64>) -> Vec<usize> {
        groups.into_iter().map(|group| self.tile(bytes, group)).collect()
    }

    pub fn task(&mut self, Task { read, update, write, work, sleep_us }: Task) {
        self.tasks += 1;
        let arg = self.tasks.wrapping_mul(G) >> (self.tasks % 64);
        self.line(json!({"task": "mix", "read": names(&read), "update": names(&update), "write": names(&write),
                         "arg": arg, "work": work, "sleep_us": sleep_us}));
        let outputs = [&update[..], &write].concat();
        let runner = self.tiles[outputs[0]].group;
        self.reads.extend(
            read.iter().chain(&update).map(|&tile| (tile, self.tiles[tile].version, self.tiles[tile].writer, runner)),
        );
        let mut hash = scramble(arg);
        for tile in read.iter().chain(&update).map(|&tile| &self.tiles[tile]) {
            let (of_first, of_ramp) = self.weights[&tile.words];
            let fold = tile.first_word.wrapping_mul(of_first).wrapping_add(of_ramp);
            hash = scramble(scramble(hash ^ tile.first_word) ^ fold);
        }
        let accesses = read.iter().chain(&outputs);
        let mut stamp = accesses.fold(scramble(self.tasks), |stamp, &tile| scramble(stamp ^ self.tiles[tile].stamp));
        for tile in outputs {
            (hash, stamp) = (scramble(hash), scramble(stamp));
            self.tiles[tile] =
                Tile { writer: runner, first_word: hash, version: self.tasks, stamp, ..self.tiles[tile] };
        }
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    pub fn tasks(&self) -> u64 {
        self.tasks
    }

    /// A tile's final bytes.
    pub fn bytes(&self, tile: usize) -> Vec<u8> {
        let Tile { words, first_word, .. } = self.tiles[tile];
        (0..words).flat_map(|i| G.wrapping_mul(i).wrapping_add(first_word).to_le_bytes()).collect()
    }

    /// The right lines of `tiles.jsonl` on `nodes` nodes.
    pub fn results(&self, nodes: u64) -> Vec<Value> {
        let line = |(number, tile): (usize, &Tile)| {
            json!({"tile": format!("t{number}"), "version": tile.version, "stamp": format!("{:016x}", tile.stamp),
                   "xxh3": Digest::of(&self.bytes(number)).to_string(), "node": tile.writer % nodes})
        };
        self.tiles.iter().enumerate().map(line).collect()
    }

    /// The transfers, and their bytes, if each version goes once to each other node that reads it. A tile's home reads
    /// its final version.
    pub fn traffic(&self, nodes: u64) -> (u64, u64) {
        let finals =
            self.tiles.iter().enumerate().map(|(number, tile)| (number, tile.version, tile.writer, tile.group));
        let remote =
            self.reads.iter().copied().chain(finals).filter(|&(.., writer, reader)| writer % nodes != reader % nodes);
        let sent: HashSet<_> = remote.map(|(tile, version, _, reader)| (tile, version, reader % nodes)).collect();
        (sent.len() as u64, sent.iter().map(|&(tile, ..)| self.tiles[tile].words * 8).sum())
    }

    fn line(&mut self, line: Value) {
        self.text += &format!("{line}\n");
    }
}
