//! Telling the user where water came in and left.

use std::collections::BTreeMap;

use ledgerline_flood_io::{Beyond, Cell, Edge, Grid, OpenStretch, Scenario};

use super::claims::Owner;
use super::compass::{ALL, Point, ends, is_row, name, place};
use super::faces::Edges;
use super::words;

/// The parts of each side that water can have left by: a bit for each.
pub type Parts = [[u64; PARTS / 64]; 4];
const PARTS: usize = 256;
/// The most stretches of one side that a note lists.
const LISTED: usize = 4;

fn places(grid: &Grid, side: Edge) -> usize {
    if is_row(side) { grid.cols } else { grid.rows }
}

/// Notes that a cell with a way out on a side has been wet.
pub fn mark(grid: &Grid, side: Edge, cell: Cell, parts: &mut Parts) {
    let part = place(side, cell) * PARTS / places(grid, side);
    parts[side as usize][part / 64] |= 1 << (part % 64);
}

/// A sentence for each side that water left by.
pub fn notes(grid: &Grid, outflows_m3: [f64; 4], parts: &Parts) -> Vec<String> {
    let note = |(side, m3): (Edge, f64)| {
        let is_marked = |part: usize| parts[side as usize][part / 64] >> (part % 64) & 1 == 1;
        let wet = Vec::from_iter((0..places(grid, side)).filter(|at| is_marked(at * PARTS / places(grid, side))));
        let text = |run: &[usize]| {
            let (axis, [from, to]) = words::span(grid, side, run[0]..run[run.len() - 1] + 1);
            format!("from {axis} = {from:.0} to {to:.0}")
        };
        let runs = Vec::from_iter(wet.chunk_by(|a, b| a + 1 == *b).map(text));
        let there = match runs.len() {
            0 => String::new(),
            1..=LISTED => format!(", {}", runs.join(" and ")),
            count => format!(", in {count} stretches {}", text(&wet)),
        };
        format!("{m3:.0} m³ left by the {} edge{there}", name(side))
    };
    ALL.into_iter().zip(outflows_m3).filter(|(_, m3)| *m3 >= 0.5).map(note).collect()
}

/// Each stretch that has a way out, with what `passed` gives: a time, and the volumes that came in and left since.
pub fn stretches(scenario: &Scenario, edges: &Edges, passed: impl Fn(Owner) -> (f64, [f64; 2])) -> Vec<OpenStretch> {
    let mut all = BTreeMap::<Owner, Vec<Vec<Point>>>::new();
    for face in edges.faces.iter().filter(|face| face.law.is_way_out()) {
        let (lines, [from, to]) = (all.entry(face.owner).or_default(), ends(face.cell, face.facing));
        match lines.last_mut().filter(|line| line.last() == Some(&from)) {
            Some(line) => match &mut line[..] {
                [.., before, last] if before.x == to.x || before.y == to.y => *last = to,
                _ => line.push(to),
            },
            None => lines.push(vec![from, to]),
        }
    }
    let stretch = |(owner, lines): (Owner, Vec<Vec<Point>>)| {
        let kind = match owner.beyond(scenario) {
            None => "level",
            Some(Beyond::Rating(_)) => "rating",
            Some(_) => "free",
        };
        let on_map = |point: &Point| words::on_map(scenario.terrain.grid(), *point);
        let lines = lines.iter().map(|line| line.iter().map(on_map).collect()).collect();
        let (from_s, [inflow_m3, outflow_m3]) = passed(owner);
        OpenStretch { name: owner.to_string(), kind, lines, from_s, inflow_m3, outflow_m3 }
    };
    all.into_iter().map(stretch).collect()
}
