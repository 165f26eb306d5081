//! Telling the user which free edges were closed for them.

use ledgerline_flood_io::{Cell, Edge};

use super::{ALL, is_row};
use crate::Model;

/// Why a face is a wall, though the scenario has it free.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reason {
    /// An inflow enters there.
    River,
    /// It is under a level boundary's water.
    Sea,
    /// It is under the initial level.
    Lake,
    /// The bed rises towards it.
    Rise,
    /// The nodata beyond it is inside the terrain.
    Hole,
}

impl Reason {
    /// Its bit for a side of the terrain, in a set of the walls that water reached.
    pub fn bit(self, side: Edge) -> u64 {
        1 << (self as usize * ALL.len() + side as usize)
    }
}

/// A sentence for each kind of wall in a set of those that water reached.
pub fn of(model: &Model, reached: u64) -> Vec<String> {
    let sides = |reason: Reason| ALL.into_iter().filter(move |&side| reached & reason.bit(side) != 0);
    let (grid, mut notes) = (model.scenario.terrain.grid(), Vec::new());
    for river in model.edges.rivers.iter().filter(|river| reached & Reason::River.bit(river.edge()) != 0) {
        let centre = |place| grid.centre(Cell { row: place, col: place });
        let (first, last) = (centre(river.places.start), centre(river.places.end - 1));
        let (axis, from, to) = if is_row(river.edge()) { ('x', first.0, last.0) } else { ('y', last.1, first.1) };
        let edge = name(river.edge());
        notes.push(format!("closed the {edge} edge from {axis} = {from:.1} to {to:.1}, where an inflow enters"));
    }
    for (reason, there) in [
        (Reason::Sea, "where the ground is under the water of a [[level]]"),
        (Reason::Lake, "where the ground is under initial_level_m"),
        (Reason::Rise, "where the ground rises outward"),
    ] {
        match &sides(reason).map(name).collect::<Vec<_>>()[..] {
            [] => {}
            [one] => notes.push(format!("closed the {one} edge {there}")),
            [others @ .., last] => notes.push(format!("closed the {} and {last} edges {there}", others.join(", "))),
        }
    }
    if let Some(last) = notes.last_mut() {
        last.push_str(". A [[boundary]] with kind = \"free\" opens a stretch");
    }
    notes.extend(sides(Reason::Hole).next().map(|_| "nodata inside the terrain was a wall".to_owned()));
    notes
}

/// An edge as a scenario names it.
pub fn name(edge: Edge) -> &'static str {
    ["north", "south", "west", "east"][edge as usize]
}
