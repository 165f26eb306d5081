//! How each member's flood differs from that of the base case.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline::{Flow, ScratchTiles};
use ledgerline_flood_io::{Map, Plane};

use super::piles::Output;
use super::sheet::{Cut, Sheet};
use crate::Model;

pub struct Comparison<'a> {
    all: &'a Model,
    /// Its sheets have the greatest depths and levels.
    cut: &'a Cut,
    base_place: usize,
    /// Once the base case has ended: its sheet, unless it failed.
    base: Option<Option<Sheet>>,
    /// The members that ended before it, with their places.
    waiting: Vec<(usize, Sheet)>,
}

impl<'a> Comparison<'a> {
    pub fn new(all: &'a Model, cut: &'a Cut, base_place: usize) -> Self {
        Self { all, cut, base_place, base: None, waiting: Vec::new() }
    }

    /// Takes in the sheet of the member at a place, or else its failure. Returns the maps that can now be made.
    pub fn add(&mut self, flow: &mut Flow, place: usize, sheet: Option<Sheet>) -> Vec<Output> {
        if place == self.base_place {
            self.base = Some(sheet);
        } else {
            self.waiting.extend(sheet.map(|sheet| (place, sheet)));
        }
        let (Some(base), mut outputs) = (&self.base, Vec::new()) else { return Vec::new() };
        for (place, sheet) in std::mem::take(&mut self.waiting) {
            outputs.extend(base.as_ref().map(|base| self.compare(flow, place, [&sheet, base])));
            flow.discard(sheet.tiles);
        }
        outputs
    }

    fn compare(&self, flow: &mut Flow, place: usize, sheets: [&Sheet; 2]) -> Output {
        let [own, base] = sheets.map(|sheet| BTreeMap::from_iter(sheet.pieces()));
        let flooded_m = [place, self.base_place].map(|it| self.all.members[it].scenario.arrival_depth_m as f32);
        let (mut tiles, mut pieces) = (ScratchTiles::default(), Vec::new());
        for corner in BTreeSet::from_iter(own.keys().chain(base.keys())) {
            let (own, base) = (own.get(corner).copied(), base.get(corner).copied());
            let beside = own.or(base).expect("one of them has the piece");
            let piece = flow.adding_to(&mut tiles, |flow| self.cut.tile::<f32>(flow, "changes", *corner, beside));
            pieces.push((piece, self.cut.cells(*corner)));
            let accesses = (own.map(|it| it.read()), base.map(|it| it.read()), piece.fill());
            flow.task("compare maps", accesses, move |(own, base, piece)| {
                let (changes, floodings) = piece.split_at_mut(piece.len() / 2);
                let cells = changes.len();
                for (at, (change, flooding)) in changes.iter_mut().zip(floodings).enumerate() {
                    let level = |sheet: Option<&[f32]>, from_m: f32| {
                        sheet.filter(|it| it[at] >= from_m).map(|it| it[cells + at])
                    };
                    (*change, *flooding) = match (level(own, flooded_m[0]), level(base, flooded_m[1])) {
                        (Some(own), Some(base)) => (own - base, 0.0),
                        (own, base) => (f32::NAN, f32::from(own.is_some()) - f32::from(base.is_some())),
                    };
                }
            });
        }
        let member = &self.all.members[place];
        let map = |file: &str, layer: usize| {
            let planes = pieces.iter().map(|&(tile, cells)| Plane::of_layer(tile, cells, layer)).collect();
            Map::in_metres(format!("{}/{file}", member.name), planes, member.scenario.duration_s)
        };
        let levels = Map { absent: f32::NAN, ..map("level_change.tif", 0) };
        let floodings = Map { unit: "1", is_smooth: false, ..map("wet_change.tif", 1) };
        Output::begin(flow, &self.all.last_terrain(), &[levels, floodings], tiles)
    }
}
