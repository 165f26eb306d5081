//! The few cells of a block that need more than the equations: sources, gauges, lines, and those on the terrain's outline.
//!
//! They follow from the scenario alone, so a process finds them once for each block that it computes, and they are
//! never sent or saved. Rows and columns here are the tile's, halo included.

use std::collections::HashSet;

use ledgerline::Result;
use ledgerline::grid::Block;
use ledgerline_flood_io::Cell;

use crate::Model;
use crate::edges::faces::{Face, Judge, Law, Opening};
use crate::edges::notes::Reason;
use crate::edges::{self, Inlet};
use crate::ground::{self, Ground, OUTSIDE};
use crate::kernel::{FILM_M, culverts, sections, weirs};
use crate::tally::Tally;

/// Things of one kind, by row.
pub struct ByRow<T> {
    items: Vec<T>,
    /// Where each row's things start, up to one past the last row that has any.
    starts: Vec<usize>,
}

impl<T> FromIterator<(usize, T)> for ByRow<T> {
    fn from_iter<I: IntoIterator<Item = (usize, T)>>(items: I) -> Self {
        let mut items: Vec<_> = items.into_iter().collect();
        items.sort_by_key(|item| item.0);
        let rows = items.last().map_or(0, |last| last.0 + 2);
        let starts = (0..rows).map(|row| items.partition_point(|item| item.0 < row)).collect();
        Self { items: items.into_iter().map(|item| item.1).collect(), starts }
    }
}

impl<T> ByRow<T> {
    /// Those in one row, in their first order.
    #[inline(always)]
    pub fn row(&self, row: usize) -> &[T] {
        self.starts.get(row + 1).map_or(&[], |&end| &self.items[self.starts[row]..end])
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Whether there are any in some rows.
    #[inline(always)]
    pub fn any_in(&self, rows: &std::ops::Range<usize>) -> bool {
        let start = |row: usize| self.starts.get(row).copied().unwrap_or(self.items.len());
        start(rows.start) < start(rows.end)
    }

    /// All of them, each with its row.
    pub fn all(&self) -> impl Iterator<Item = (usize, &T)> {
        (0..self.starts.len()).flat_map(|row| self.row(row).iter().map(move |item| (row, item)))
    }
}

/// A cell that gets a share of an inflow.
pub struct Fed {
    /// Its column.
    pub col: usize,
    /// The inflow's place in the scenario.
    pub inflow: usize,
    /// What sets its share.
    pub inlet: Inlet,
}

/// A cell whose level is given.
pub struct Held {
    /// Its column.
    pub col: usize,
    /// The level boundary's place in the scenario.
    pub level: usize,
    /// The readings that its water counts in. See [`sections::of_outer_faces`].
    pub counted: Vec<(usize, f64)>,
}

/// One of the block's own cells whose depth is read.
pub struct Gauged {
    /// Its column.
    pub col: usize,
    /// Its place among the block's gauges, in the scenario's order.
    pub place: usize,
}

/// One of the block's own cells at a wall that the scenario has free.
pub struct Closed {
    /// Its column.
    pub col: usize,
    /// See [`edges::notes::Reason::bit`].
    pub bit: u64,
}

/// All that a block's tile has of them.
#[allow(missing_docs, reason = "their types say what they are")]
pub struct Boundary {
    pub inflows: ByRow<Fed>,
    pub levels: ByRow<Held>,
    pub culverts: culverts::Sites,
    /// The columns of the cells that have any of those, and whether it is a level.
    pub fed: ByRow<(usize, bool)>,
    pub gauges: ByRow<Gauged>,
    pub sections: ByRow<sections::Metered>,
    pub weirs: ByRow<weirs::Crest>,
    pub openings: ByRow<Opening>,
    pub closed: ByRow<Closed>,
    /// The rows and columns of those that are in [gaps](edges::gaps), each with its gap's bit.
    gaps: Vec<(usize, usize, u64)>,
}

impl Boundary {
    /// Finds a block's.
    pub fn of(model: &Model, block: &Block, ground: Ground<'_>) -> Result<Self> {
        let in_tile = |cell: Cell| {
            let at = ground::window(block).index_of(cell).filter(|&at| ground.bed[at] < OUTSIDE)?;
            Some((at / block.stride, at % block.stride))
        };
        let inflows = model.edges.inflows.iter().enumerate().flat_map(|(inflow, inlets)| {
            inlets
                .iter()
                .filter_map(move |&inlet| in_tile(inlet.cell()).map(|(row, col)| (row, Fed { col, inflow, inlet })))
        });
        // A corner that two levels share is the first one's.
        let mut taken = HashSet::new();
        let levels = model.edges.levels.iter().enumerate().flat_map(|(level, cells)| {
            cells.iter().filter_map(move |&(row, col)| Some((in_tile(Cell { row, col })?, Cell { row, col }, level)))
        });
        let counted = sections::of_outer_faces(&model.scenario, block);
        let levels = levels.filter(|&(at, ..)| taken.insert(at)).map(|((row, col), cell, level)| {
            (row, Held { col, level, counted: counted(cell, model.scenario.levels[level].edge) })
        });
        let gauges =
            model.scenario.gauges.iter().filter(|gauge| ground::own_window(block).index_of(gauge.cell).is_some());
        let gauges = gauges
            .enumerate()
            .filter_map(|(place, gauge)| in_tile(gauge.cell).map(|(row, col)| (row, Gauged { col, place })));
        let (inflows, levels): (ByRow<Fed>, ByRow<Held>) = (inflows.collect(), levels.collect());
        let culverts = culverts::Sites::of(model, block);
        let fed = inflows
            .all()
            .map(|(row, fed)| (row, (fed.col, false)))
            .chain(culverts.mouths().map(|(row, col)| (row, (col, false))))
            .chain(levels.all().map(|(row, held)| (row, (held.col, true))));
        let mut boundary = Self {
            fed: fed.collect(),
            inflows,
            levels,
            culverts,
            gauges: gauges.collect(),
            sections: sections::faces(&model.scenario, block),
            weirs: weirs::faces(model, block, ground),
            openings: ByRow::from_iter([]),
            closed: ByRow::from_iter([]),
            gaps: Vec::new(),
        };
        boundary.judge_outline(model, block, ground)?;
        Ok(boundary)
    }

    /// Notes the ways out among a block's own cells that have had water enough to flow, given their greatest depths.
    pub fn note_ways_out(&self, model: &Model, block: &Block, depth: impl Fn(usize, usize) -> f32, tally: &mut Tally) {
        let open = self.openings.all().filter(|(_, face)| !matches!(face.law, Law::Inlet(_)));
        let held = self.levels.all().map(|(row, held)| (row, held.col, model.scenario.levels[held.level].edge));
        let window = ground::window(block);
        for (row, col, side) in open.map(|(row, face)| (row, face.col, face.edge)).chain(held) {
            if ground::owns(block, row, col) && depth(row, col) > FILM_M {
                let cell = Cell { row: row.wrapping_add_signed(window.row), col: col.wrapping_add_signed(window.col) };
                edges::notes::mark(model.scenario.terrain.grid(), side, cell, &mut tally.left);
            }
        }
    }

    /// Notes the gaps in which water has gathered, likewise.
    pub fn note_gaps(&self, depth: impl Fn(usize, usize) -> f32, tally: &mut Tally) {
        let gathered = self.gaps.iter().filter(|&&(row, col, _)| depth(row, col) >= edges::gaps::GATHERED_M);
        gathered.for_each(|(.., bit)| tally.walls |= bit);
    }

    fn judge_outline(&mut self, model: &Model, block: &Block, ground: Ground<'_>) -> Result<()> {
        let window = ground::window(block);
        let outline = outline(block, ground);
        if outline.is_empty() || self.inflows.is_empty() && !edges::has_free(&model.scenario) {
            return Ok(());
        }
        let mut judge = Judge::new(&model.scenario, &model.edges, &model.verdicts);
        let (mut openings, mut closed) = (Vec::new(), Vec::new());
        for (row, col, facing) in outline {
            if self.fed.row(row).contains(&(col, true)) {
                continue;
            }
            let cell = Cell { row: row.wrapping_add_signed(window.row), col: col.wrapping_add_signed(window.col) };
            let edge = judge.side(cell, facing)?;
            let bite = judge.bite(cell, facing).filter(|_| ground::owns(block, row, col)).map(|bit| (row, col, bit));
            match judge.face(cell, facing, edge, self.inflows.row(row).iter().any(|fed| fed.col == col))? {
                Face::Open(law, gap) => {
                    let manning = ground.n2.get(row * block.stride + col).copied().unwrap_or(model.uniform_n2()).sqrt();
                    let (at, along) = (row * block.stride + col, if edges::is_row(facing) { 1 } else { block.stride });
                    let has_flanks = [at - along, at + along].map(|at| ground.bed[at] < OUTSIDE);
                    let (pool, until_s) = (judge.pool(cell, facing)?, judge.until_s(cell, edge)?);
                    if until_s < model.scenario.duration_s && ground::owns(block, row, col) {
                        closed.push((row, Closed { col, bit: Reason::Sea.bit(edge) }));
                        self.gaps.extend(gap.map(|bit| (row, col, bit)));
                    }
                    self.gaps.extend(bite.filter(|_| pool.is_none()));
                    openings.push((row, Opening { col, facing, edge, manning, law, pool, until_s, has_flanks }));
                }
                Face::Wall(Some(reason)) if ground::owns(block, row, col) => {
                    closed.push((row, Closed { col, bit: reason.bit(edge) }));
                    self.gaps.extend(bite.filter(|_| reason == Reason::Hole));
                }
                Face::Gap(reason, bit) if ground::owns(block, row, col) => {
                    closed.push((row, Closed { col, bit: reason.bit(edge) }));
                    self.gaps.push((row, col, bit));
                }
                Face::Wall(_) | Face::Gap(..) => {}
            }
        }
        (self.openings, self.closed) = (openings.into_iter().collect(), closed.into_iter().collect());
        Ok(())
    }
}

/// Each face between the terrain and the outside, as its cell's row and column and the way that it faces.
fn outline(block: &Block, ground: Ground<'_>) -> Vec<(usize, usize, ledgerline_flood_io::Edge)> {
    let (rows, cols) = (block.rows + 2 * block.halo, block.cols + 2 * block.halo);
    let mut faces = Vec::new();
    for row in 1..rows - 1 {
        let near = (row - 1..=row + 1).map(|row| &ground.bed[row * block.stride..][..cols]);
        if !near.into_iter().any(|beds| beds.contains(&OUTSIDE)) {
            continue;
        }
        for col in (1..cols - 1).filter(|col| ground.bed[row * block.stride + col] < OUTSIDE) {
            let is_outline = |&facing: &_| {
                let (down, right) = edges::outward(facing);
                ground.bed[row.wrapping_add_signed(down) * block.stride + col.wrapping_add_signed(right)] >= OUTSIDE
            };
            faces.extend(edges::ALL.into_iter().filter(is_outline).map(|facing| (row, col, facing)));
        }
    }
    faces
}
