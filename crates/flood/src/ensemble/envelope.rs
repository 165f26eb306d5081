//! The greatest depths of all members, and the share of them that flooded each cell.

use std::collections::{BTreeMap, VecDeque};

use ledgerline::{Flow, Result, Tile};
use ledgerline_flood_io::{Map, Plane, Rounding, Scenario, Window, write_maps};

use super::sheet::{Corner, Cut, Sheet};
use crate::Model;

/// Each piece that a member's block touches. It has two layers: the depths, and the counts.
type Pieces = BTreeMap<Corner, (Tile<f32>, Window)>;

pub struct Envelope {
    count: usize,
    /// When the longest member ends.
    end_s: f64,
    /// Those of the members that have been added to each heap.
    heaps: BTreeMap<usize, Pieces>,
}

impl Envelope {
    /// That of so many members.
    pub fn new(count: usize) -> Self {
        Self { count, end_s: 0.0, heaps: BTreeMap::new() }
    }

    /// Adds a member's greatest depths to a heap, and discards them. A heap lies where its first member ended, and neither the
    /// heaps nor the order of the members changes anything.
    pub fn add(&mut self, flow: &mut Flow, member: &Scenario, cut: &Cut, (depths, heap): (Sheet, usize)) {
        let (flooded_m, pieces) = (member.arrival_depth_m as f32, self.heaps.entry(heap).or_default());
        self.end_s = self.end_s.max(member.duration_s);
        for ((row, col), tile) in depths.pieces() {
            let (cells, group) = (cut.cells((row, col)), flow.group(tile));
            let new = || (flow.tile(&format!("envelope {heap} {row},{col}"), 2 * cells.cells(), group), cells);
            let (piece, _) = *pieces.entry((row, col)).or_insert_with(new);
            flow.task("add to envelope", (tile.read(), piece.update()), move |(own, piece)| {
                let (depths, counts) = piece.split_at_mut(own.len());
                for (at, &depth) in own.iter().enumerate() {
                    depths[at] = depths[at].max(depth);
                    counts[at] += f32::from(depth >= flooded_m);
                }
            });
        }
        flow.discard(depths.tiles);
    }

    /// Writes the map of the shares, and that of the depths if it is wanted.
    pub fn write(self, flow: &mut Flow, all: &Model, with_depths: bool) -> Result<()> {
        // They are joined in pairs, so that no node takes in more than a few.
        let mut heaps = VecDeque::from_iter(self.heaps.into_values());
        let mut pieces = heaps.pop_front().unwrap_or_default();
        while let Some(other) = heaps.pop_front() {
            heaps.push_back(join(flow, pieces, other));
            pieces = heaps.pop_front().expect("one has just been added");
        }
        for &(piece, cells) in pieces.values() {
            flow.task_with("counts to shares", (cells.cells(), self.count), piece.update(), |(start, count), piece| {
                piece[start..].iter_mut().for_each(|it| *it /= count as f32);
            });
        }
        let map = |file: &str, layer: usize| {
            let plane = |&(tile, cells): &(_, Window)| Plane::of_layer(tile, cells, layer);
            Map::in_metres(file.to_owned(), pieces.values().map(plane).collect(), self.end_s)
        };
        let picture = Some("max_depth.png".to_owned());
        let depths = Map { rounding: Rounding::of_all(&all.members), picture, ..map("max_depth.tif", 0) };
        let shares = Map { unit: "1", ..map("flooded_share.tif", 1) };
        write_maps(
            flow,
            &all.last_terrain(),
            &Vec::from_iter(with_depths.then_some(depths).into_iter().chain([shares])),
        )
    }
}

fn join(flow: &mut Flow, mut pieces: Pieces, others: Pieces) -> Pieces {
    for (corner, (other, cells)) in others {
        let Some(&(piece, _)) = pieces.get(&corner) else {
            pieces.insert(corner, (other, cells));
            continue;
        };
        flow.task("join envelopes", (other.read(), piece.update()), |(other, piece)| {
            let (depths, counts) = piece.split_at_mut(other.len() / 2);
            let (other_depths, other_counts) = other.split_at(depths.len());
            depths.iter_mut().zip(other_depths).for_each(|(own, other)| *own = own.max(*other));
            counts.iter_mut().zip(other_counts).for_each(|(own, other)| *own += other);
        });
    }
    pieces
}
