//! The greatest depths of all members, and the share of them that flooded each cell.

use std::collections::BTreeMap;

use ledgerline::{Flow, Result, Tile};
use ledgerline_flood_io::{Map, Plane, Rounding, Scenario, Window, write_maps};

use super::sheet::{Corner, Cut, Sheet};
use crate::Model;

pub struct Envelope {
    count: usize,
    /// When the longest member ends.
    end_s: f64,
    /// Each piece that a member's block touches. It has three layers: the depths, the counts, and those as shares.
    pieces: BTreeMap<Corner, (Tile<f32>, Window)>,
}

impl Envelope {
    /// That of so many members.
    pub fn new(count: usize) -> Self {
        Self { count, end_s: 0.0, pieces: BTreeMap::new() }
    }

    /// Takes in a member's greatest depths, and discards them. The order of the members changes nothing.
    pub fn add(&mut self, flow: &mut Flow, member: &Scenario, cut: &Cut, depths: Sheet) {
        let (count, flooded_m) = (self.count as f32, member.arrival_depth_m as f32);
        self.end_s = self.end_s.max(member.duration_s);
        for ((row, col), tile) in depths.pieces() {
            let (cells, group) = (cut.cells((row, col)), flow.group(tile));
            let new = || (flow.tile(&format!("envelope {row},{col}"), 3 * cells.cells(), group), cells);
            let (piece, _) = *self.pieces.entry((row, col)).or_insert_with(new);
            flow.task("add to envelope", (tile.read(), piece.update()), move |(own, piece)| {
                let (depths, rest) = piece.split_at_mut(own.len());
                let (counts, shares) = rest.split_at_mut(own.len());
                for (at, &depth) in own.iter().enumerate() {
                    depths[at] = depths[at].max(depth);
                    counts[at] += f32::from(depth >= flooded_m);
                    shares[at] = counts[at] / count;
                }
            });
        }
        flow.discard(depths.tiles);
    }

    /// Writes the map of the shares, and that of the depths if it is wanted.
    pub fn write(self, flow: &mut Flow, all: &Model, with_depths: bool) -> Result<()> {
        let map = |file: &str, layer: usize| {
            let plane = |&(tile, cells): &(_, Window)| Plane::of_layer(tile, cells, layer);
            Map::in_metres(file.to_owned(), self.pieces.values().map(plane).collect(), self.end_s)
        };
        let picture = Some("max_depth.png".to_owned());
        let depths = Map { rounding: Rounding::of_all(&all.members), picture, ..map("max_depth.tif", 0) };
        let shares = Map { unit: "1", ..map("flooded_share.tif", 2) };
        write_maps(
            flow,
            &all.last_terrain(),
            &Vec::from_iter(with_depths.then_some(depths).into_iter().chain([shares])),
        )
    }
}
