//! Telling the user where water left, and which walls it stood against.

use std::collections::BTreeSet;
use std::ops::Range;

use ledgerline_flood_io::{Cell, Edge, Grid};
use serde::{Deserialize, Serialize};

use super::profile::extents;
use super::{ALL, is_row, place};
use crate::Model;
use crate::tally::Tally;

/// The parts of each side that water can have left by: a bit for each.
pub type Parts = [[u64; PARTS / 64]; 4];
const PARTS: usize = 256;
/// The most stretches of one side that a note lists.
const LISTED: usize = 4;

/// Why a face is a wall, though the scenario has it free.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// An inflow enters there.
    River,
    /// It is under a level boundary's water.
    Sea,
    /// It is under the initial level.
    Lake,
    /// The bed rises towards it.
    Rise,
    /// The nodata beyond it is inside the terrain, or a building at its border.
    Hole,
}

/// So many bits of a set of walls are those of the reasons.
pub const REASON_BITS: usize = (Reason::Hole as usize + 1) * ALL.len();

impl Reason {
    /// Its bit for a side of the terrain, in a set of the walls that water reached.
    pub fn bit(self, side: Edge) -> u64 {
        1 << (self as usize * ALL.len() + side as usize)
    }
}

/// The part of a side that a place is in.
fn part(grid: &Grid, side: Edge, place: usize) -> usize {
    place * PARTS / extents(grid, side).0
}

/// Notes that a cell with a way out on a side has been wet.
pub fn mark(grid: &Grid, side: Edge, cell: Cell, parts: &mut Parts) {
    let part = part(grid, side, place(side, cell));
    parts[side as usize][part / 64] |= 1 << (part % 64);
}

/// A sentence for each side that water left by, and for each kind of wall that it reached.
pub fn of(model: &Model, tally: &Tally) -> Vec<String> {
    let sides = |reason: Reason| ALL.into_iter().filter(move |&side| tally.walls & reason.bit(side) != 0);
    let (grid, mut notes) = (model.scenario.terrain.grid(), Vec::new());
    let walled = |side: Edge| -> BTreeSet<usize> {
        let walls = model.edges.walls.keys().filter(|wall| wall.2 == side as usize);
        walls.map(|&(row, col, _)| place(side, Cell { row, col })).collect()
    };
    for (side, m3) in ALL.into_iter().zip(tally.outflow_m3).filter(|(_, m3)| *m3 >= 0.5) {
        let (walled, parts) = (walled(side), &tally.left[side as usize]);
        let is_marked = |part: usize| parts[part / 64] >> (part % 64) & 1 == 1;
        let places = (0..extents(grid, side).0).filter(|at| is_marked(part(grid, side, *at)) && !walled.contains(at));
        notes.push(format!("{m3:.0} m³ left by the {} edge{}", name(side), stretches(grid, side, places, &walled)));
    }
    for side in sides(Reason::River) {
        let there = stretches(grid, side, walled(side).into_iter(), &BTreeSet::new());
        notes.push(format!("an inflow enters by a wall on the {} edge{there}", name(side)));
    }
    for (reason, there) in [
        (Reason::Sea, "that are under the water of a [[level]]"),
        (Reason::Lake, "that are under initial_level_m"),
        (Reason::Rise, "where the ground rises outward"),
    ] {
        let edges = match &sides(reason).map(name).collect::<Vec<_>>()[..] {
            [] => continue,
            [one] => format!("{one} edge"),
            [others @ .., last] => format!("{} and {last} edges", others.join(", ")),
        };
        notes.push(format!(
            "water stood against the parts of the {edges} {there}. A [[boundary]] with kind = \"free\" opens a stretch"
        ));
    }
    notes.extend(sides(Reason::Hole).next().map(|_| "nodata inside the terrain was a wall".to_owned()));
    notes
}

/// Some increasing places along a side, as the end of a sentence. Many are summed up, but never across a wall.
fn stretches(grid: &Grid, side: Edge, places: impl Iterator<Item = usize>, walled: &BTreeSet<usize>) -> String {
    let places: Vec<usize> = places.collect();
    let count = places.chunk_by(|a, b| a + 1 == *b).count();
    let is_joined = |&a: &usize, &b: &usize| a + 1 == b || count > LISTED && walled.range(a..b).next().is_none();
    let text = |run: &[usize]| {
        let (axis, [from, to]) = coordinates(grid, side, &(run[0]..run[run.len() - 1] + 1));
        format!("from {axis} = {from:.0} to {to:.0}")
    };
    let runs = places.chunk_by(is_joined).map(text).collect::<Vec<_>>().join(" and ");
    match count {
        0 => String::new(),
        1..=LISTED => format!(", {runs}"),
        _ => format!(", in {count} stretches {runs}"),
    }
}

/// The axis that runs along a side, and the outer ends of some places on it, the lesser first.
pub fn coordinates(grid: &Grid, side: Edge, places: &Range<usize>) -> (char, [f64; 2]) {
    if is_row(side) {
        ('x', [places.start, places.end].map(|col| grid.west + col as f64 * grid.cell_width))
    } else {
        ('y', [places.end, places.start].map(|row| grid.north - row as f64 * grid.cell_height))
    }
}

/// The lines of a scenario that name some places on a side.
pub fn stretch(grid: &Grid, side: Edge, places: &Range<usize>) -> String {
    let (_, [from, to]) = coordinates(grid, side, places);
    format!("edge = \"{}\"\nfrom = {from:.2}\nto = {to:.2}", name(side))
}

/// An edge as a scenario names it.
pub fn name(edge: Edge) -> &'static str {
    ["north", "south", "west", "east"][edge as usize]
}
