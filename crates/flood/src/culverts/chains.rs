//! Laying culverts on the grid.
//!
//! A culvert is one chain for each cell of its width. A chain has a *node* under every cell on the way from one mouth to
//! the other, and a *link* under every face between them. Both are *parts*, which are numbered along the chain, and
//! then from chain to chain.

use std::collections::{HashMap, HashSet};

use ledgerline::grid::Block;
use ledgerline::{Flow, Result};
use ledgerline_flood_io::{Cell, Culvert, Initial, Scenario};

use super::law;
use crate::kernel::culverts::Part;
use crate::parts::Parts;
use crate::{Model, readings};

/// A node stands for at least this share of a cell's side, so that it holds what a step moves through it.
const SHORTEST_NODE: f64 = 0.7;
/// A head this far above both mouths' levels is more than a ripple.
const PRESSED_M: f64 = 0.01;

/// A culvert, or a strip of one that is wider than a cell.
pub struct Chain {
    /// The culvert's place in the scenario.
    pub culvert: usize,
    /// The cell of each node. The first and the last are the mouths.
    pub cells: Vec<Cell>,
    /// The number of its first part.
    pub first: usize,
    /// The height of its floor at each mouth.
    pub invert_m: [f64; 2],
    /// Its share of the culvert's barrels.
    pub barrels: f64,
    /// The culvert's height.
    height_m: f64,
    /// What a node holds when it is just full.
    full_m3: f64,
}

impl Chain {
    /// How many links it has.
    pub fn links(&self) -> usize {
        self.cells.len() - 1
    }

    /// How many parts it has.
    pub fn parts(&self) -> usize {
        2 * self.links() + 1
    }

    /// The cells of its mouths.
    pub fn mouths(&self) -> [Cell; 2] {
        [self.cells[0], self.cells[self.links()]]
    }

    /// The part whose discharge is the chain's: the link half-way along.
    pub fn middle(&self) -> usize {
        self.links() | 1
    }

    /// A node's cell, or the one north or west of a link.
    pub fn cell(&self, part: usize) -> Cell {
        let [before, after] = [part / 2, part.div_ceil(2)].map(|node| self.cells[node]);
        Cell { row: before.row.min(after.row), col: before.col.min(after.col) }
    }

    /// The higher of its inverts.
    pub fn sill_m(&self) -> f64 {
        self.invert_m[0].max(self.invert_m[1])
    }

    /// The height of its floor at a node.
    pub fn floor_m(&self, node: usize) -> f64 {
        let along = node as f64 / self.links() as f64;
        self.invert_m[0] + along * (self.invert_m[1] - self.invert_m[0])
    }

    /// The head over the floor in a node that holds some water, and the area of its surface.
    ///
    /// Above the roof the water stands in a slot that narrows with height, so a wave in it is as fast as one in open
    /// water of that depth, which the time step suits.
    pub fn head_and_area(&self, m3: f64) -> (f64, f64) {
        let fill = m3 / self.full_m3;
        let head_m = self.height_m * if fill > 1.0 { libm::exp(fill - 1.0) } else { fill };
        (head_m, self.full_m3 / head_m.max(self.height_m))
    }

    /// The water in a node that has a head over its floor.
    fn node_m3(&self, head_m: f64) -> f64 {
        let fill = head_m / self.height_m;
        self.full_m3 * if fill > 1.0 { 1.0 + libm::log(fill) } else { fill }
    }

    /// Whether the part at some place holds no water, and has heard of none. A step between dry mouths changes no such part.
    pub fn is_dry(&self, place: usize, part: &Part) -> bool {
        part.m3 == 0.0 && (place.is_multiple_of(2) || part.ends_m == self.invert_m)
    }

    /// The water in it, given the parts of all chains.
    pub fn m3(&self, parts: &[Part]) -> f64 {
        parts[self.first..][..self.parts()].iter().step_by(2).map(|node| node.m3).sum()
    }

    /// If any of its parts is pressed higher than both mouths' levels, as in a barrel that has shrunk, lowers them to the
    /// line between those, and their flow in proportion. Returns the higher mouth, and the water that no longer fits.
    pub fn relieve(&self, parts: &mut [Part]) -> Option<(usize, f64)> {
        let levels_m = parts[self.middle()].ends_m;
        let is_pressed = |node: usize| {
            let head_m = self.head_and_area(parts[2 * node].m3).0;
            head_m > self.height_m && self.floor_m(node) + head_m > levels_m[0].max(levels_m[1]) + PRESSED_M
        };
        (1..self.links()).any(is_pressed).then(|| {
            let (mut held_m3, mut left_m3) = (0.0, 0.0);
            for node in 1..self.links() {
                let level_m = levels_m[0] + node as f64 / self.links() as f64 * (levels_m[1] - levels_m[0]);
                let m3 = &mut parts[2 * node].m3;
                held_m3 += *m3;
                *m3 = m3.min(self.node_m3((level_m - self.floor_m(node)).max(0.0)));
                left_m3 += *m3;
            }
            parts.iter_mut().skip(1).step_by(2).for_each(|link| {
                (link.m3, link.m3_s) = (link.m3 * left_m3 / held_m3, link.m3_s * left_m3 / held_m3);
            });
            (usize::from(levels_m[1] > levels_m[0]), held_m3 - left_m3)
        })
    }

    /// Its parts at rest between two levels. It is empty unless both are over its sill.
    fn at_rest(&self, levels_m: [f64; 2]) -> impl Iterator<Item = Part> {
        let level_m = levels_m[0].min(levels_m[1]);
        let is_filled = level_m > self.sill_m();
        (0..self.parts()).map(move |part| {
            let holds = is_filled && part % 2 == 0 && part > 0 && part + 1 < self.parts();
            let m3 = if holds { self.node_m3(level_m - self.floor_m(part / 2)) } else { 0.0 };
            Part { m3, m3_s: 0.0, ends_m: levels_m }
        })
    }
}

/// The chains of all culverts.
#[derive(Default)]
pub struct Chains {
    /// In the scenario's order.
    pub all: Vec<Chain>,
    /// Their nodes and links.
    pub parts: Parts<Part>,
    /// The water that was in them at time 0.
    pub initial_m3: f64,
    /// What the results say of them.
    pub notes: Vec<String>,
}

impl Chains {
    /// Lays them, once the ground around their ends has been read.
    pub fn lay(flow: &mut Flow, model: &Model) -> Result<Self> {
        let (scenario, cell_m) = (&model.scenario, model.cell_m());
        let sides = |culvert| [0, 1].map(|end| sides(scenario, culvert, end)).into_iter().flatten().flatten();
        let ends = Vec::from_iter(scenario.culverts.iter().flat_map(|culvert| culvert.ends));
        let cells = Vec::from_iter(ends.iter().copied().chain(scenario.culverts.iter().flat_map(sides)));
        let beds = readings::cells_of(flow, &model.own("culvert beds"), &scenario.terrain, &cells)?;
        let beds: HashMap<_, _> = cells.iter().map(key).zip(beds.into_iter().map(f64::from)).collect();
        let depths = match &scenario.first_depths() {
            Some(raster) => readings::cells_of(flow, &model.own("culvert depths"), raster, &ends)?,
            None => vec![0.0; ends.len()],
        };
        let weirs = scenario.weirs.iter().flat_map(|weir| &weir.faces).filter(|_| !ends.is_empty());
        let walls: HashSet<_> = weirs.map(|face| (face.row, face.col, face.is_south)).collect();

        let mut chains = Self::default();
        if let Some(uncut) = &scenario.uncut_terrain {
            let heights = readings::cells_of(flow, &model.own("uncut beds"), uncut, &ends)?;
            let cuts_m = ends.iter().zip(heights).map(|(cell, height_m)| f64::from(height_m) - beds[&key(cell)]);
            chains.notes.extend(lowered(scenario, cuts_m));
        }
        for (index, culvert) in scenario.culverts.iter().enumerate() {
            let bed_m = culvert.ends.map(|cell| beds[&key(&cell)]);
            let invert_m = culvert.invert_m.unwrap_or(bed_m);
            let [first, last] = [0, 1].map(|end| mouths(scenario, culvert, end, invert_m[end], &beds, &walls));
            let mouths = [first?, last?];
            let levels_m = [0, 1].map(|end| {
                let level_m = match scenario.initial {
                    Initial::Level(level_m) if !model.edges.left_dry.has(culvert.ends[end]) => level_m,
                    _ => bed_m[end] + f64::from(depths[2 * index + end]),
                };
                if level_m > bed_m[end] { level_m } else { invert_m[end] }
            });
            let across = culvert.cells_across(cell_m);
            let strips = match &culvert.strips[..] {
                [] => Vec::from_iter((0..across.ceil() as usize).map(|strip| {
                    let barrels = culvert.barrels * (across - strip as f64).min(1.0) / across;
                    (mouths.each_ref().map(|mouths| mouths[strip % mouths.len()]), barrels)
                })),
                strips => strips.iter().map(|&(ends, share)| (ends, culvert.barrels * share)).collect(),
            };
            for (ends, barrels) in strips {
                let cells = path(ends);
                let node_m = (culvert.length_m / (cells.len() - 1) as f64).max(SHORTEST_NODE * cell_m);
                let (first, height_m, full_m3) =
                    (chains.parts.first.len(), culvert.height_m, barrels * law::full_m2(culvert) * node_m);
                let chain = Chain { culvert: index, cells, first, invert_m, barrels, height_m, full_m3 };
                for (place, part) in chain.at_rest(levels_m).enumerate() {
                    chains.parts.push(model.settings.layout, chain.cell(place), part);
                }
                chains.all.push(chain);
            }
        }
        chains.initial_m3 = chains.parts.first.iter().fold(0.0, |m3, part| m3 + part.m3);
        if let Some(resumed) = &model.resumed {
            resumed.culverts.fill(&scenario.culverts, &mut chains);
        }
        Ok(chains)
    }

    /// The place of a part's chain among all, and the part's place in that chain.
    pub fn locate(&self, number: usize) -> (usize, usize) {
        let chain = self.all.partition_point(|chain| chain.first <= number) - 1;
        (chain, number - self.all[chain].first)
    }

    /// The culverts whose discharges are read at a block's own cells, in order.
    pub fn metered(&self, block: &Block) -> Vec<usize> {
        let own = self.parts.own(block).map(|number| self.locate(number));
        let middles = own.filter(|&(chain, part)| part == self.all[chain].middle());
        let mut culverts = Vec::from_iter(middles.map(|(chain, _)| self.all[chain].culvert));
        culverts.dedup();
        culverts
    }

    /// The chain of each mouth at a block's own cells.
    pub fn opening_into(&self, block: &Block) -> impl Iterator<Item = &Chain> {
        let own = self.parts.own(block).map(|number| self.locate(number)).map(|(chain, part)| (&self.all[chain], part));
        own.filter(|(chain, part)| *part == 0 || part + 1 == chain.parts()).map(|(chain, _)| chain)
    }

    /// The cells of the chains that are not dry at the start.
    pub fn first_wet(&self) -> impl Iterator<Item = Cell> {
        let is_wet =
            |chain: &&Chain| (0..chain.parts()).any(|at| !chain.is_dry(at, &self.parts.first[chain.first + at]));
        self.all.iter().filter(is_wet).flat_map(|chain| &chain.cells).copied()
    }
}

/// A note on the cells that were lowered to inverts, given how far the cell of each end was.
fn lowered(scenario: &Scenario, cuts_m: impl Iterator<Item = f64>) -> Option<String> {
    const LISTED: usize = 5;
    let mut cuts = Vec::from_iter(cuts_m.enumerate().filter(|(_, cut_m)| *cut_m > 0.0));
    cuts.sort_by(|a, b| b.1.total_cmp(&a.1));
    let listed = Vec::from_iter(cuts.iter().take(LISTED).map(|&(end, cut_m)| {
        let culvert = &scenario.culverts[end / 2];
        let (x, y) = scenario.terrain.grid().centre(culvert.ends[end % 2]);
        format!("by {cut_m:.2} m at x = {x}, y = {y} for {:?}", culvert.name)
    }));
    let more =
        if cuts.len() > LISTED { format!("; and by less at {} more ends", cuts.len() - LISTED) } else { String::new() };
    (!cuts.is_empty())
        .then(|| format!("the terrain was lowered to the inverts of culverts: {}{more}", listed.join("; ")))
}

fn key(cell: &Cell) -> (usize, usize) {
    (cell.row, cell.col)
}

/// The cells to each side of an end that a culvert's width reaches, from the nearest outward.
fn sides(scenario: &Scenario, culvert: &Culvert, end: usize) -> [Vec<Cell>; 2] {
    let (grid, [from, to], Cell { row, col }) = (scenario.terrain.grid(), culvert.ends, culvert.ends[end]);
    let (down, right) = if from.col.abs_diff(to.col) >= from.row.abs_diff(to.row) { (1, 0) } else { (0, 1) };
    let reach = culvert.cells_across(grid.cell_m()).ceil() as isize / 2;
    [-1, 1].map(|side| {
        let beside = |apart: isize| {
            let row = row.checked_add_signed(side * apart * down).filter(|&row| row < grid.rows)?;
            Some(Cell { row, col: col.checked_add_signed(side * apart * right).filter(|&col| col < grid.cols)? })
        };
        (1..=reach).map_while(beside).collect()
    })
}

/// The cells that the strips open into at an end, in the order in which they take them: the end's own, and then the
/// lowest. They stop at a weir, and at a bank that would bury half of the opening. So more width only ever adds a strip.
fn mouths(
    scenario: &Scenario,
    culvert: &Culvert,
    end: usize,
    invert_m: f64,
    beds: &HashMap<(usize, usize), f64>,
    walls: &HashSet<(isize, isize, bool)>,
) -> Result<Vec<Cell>> {
    let (own, mut open) = (culvert.ends[end], Vec::new());
    for side in sides(scenario, culvert, end) {
        for (apart, (&before, &cell)) in std::iter::once(&own).chain(&side).zip(&side).enumerate() {
            let face = (before.row.min(cell.row) as isize, before.col.min(cell.col) as isize, before.col == cell.col);
            let sill_m = scenario.subgrid.as_ref().map_or(Ok(beds[&key(&cell)]), |it| it.sill_m([before, cell]))?;
            let is_open = sill_m < invert_m + 0.5 * culvert.height_m && !walls.contains(&face);
            if !is_open {
                break;
            }
            open.push((beds[&key(&cell)].max(invert_m), apart, cell));
        }
    }
    open.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
    Ok(std::iter::once(own).chain(open.into_iter().map(|(_, _, cell)| cell)).collect())
}

/// The cells on the line from one to another, each of which shares a face with the last.
fn path([from, to]: [Cell; 2]) -> Vec<Cell> {
    let (rows, cols) = (from.row.abs_diff(to.row), from.col.abs_diff(to.col));
    let towards = |from: usize, to: usize, by: usize| if to > from { from + by } else { from - by };
    let cell = |steps: usize| {
        let down = (2 * steps * rows + rows + cols) / (2 * (rows + cols));
        Cell { row: towards(from.row, to.row, down), col: towards(from.col, to.col, steps - down) }
    };
    (0..=rows + cols).map(cell).collect()
}
