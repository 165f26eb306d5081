//! The few cells of a block that need more than the equations: sources, gauges, lines, and those on the terrain's outline.
//!
//! They follow from the scenario alone, so a process finds them once for each block that it computes, and they are
//! never sent or saved. Rows and columns here are the tile's, halo included.

use std::collections::{BTreeSet, HashSet};

use ledgerline::grid::Block;
use ledgerline_flood_io::{Cell, Edge};

use crate::edges::{self, Face, Law, Owner};
use crate::footprint::Footprint;
use crate::ground::{self, Ground, OUTSIDE, triggers};
use crate::inlets::Inlet;
use crate::kernel::sharing::RowCosts;
use crate::kernel::{culverts, pumps, sections, weirs};
use crate::subgrid::notches::Notches;
use crate::tally::Tally;
use crate::{FILM_M, Model, passed};

/// Things of one kind, by row.
#[derive(Clone, Default)]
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
        &self.items[self.places(row)]
    }

    /// Their places among [all](Self::all).
    #[inline(always)]
    pub fn places(&self, row: usize) -> std::ops::Range<usize> {
        self.starts.get(row + 1).map_or(0..0, |&end| self.starts[row]..end)
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.items.len()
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

    /// All of them.
    pub fn items(&self) -> &[T] {
        &self.items
    }

    /// All of them, each with its row.
    pub fn all(&self) -> impl Iterator<Item = (usize, &T)> {
        let first = self.starts.partition_point(|&start| start == 0).saturating_sub(1);
        (first..self.starts.len()).flat_map(|row| self.row(row).iter().map(move |item| (row, item)))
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
    /// Where it is [between](ledgerline_flood_io::LevelBoundary::between) that one's series.
    pub between: ([usize; 2], f64),
    /// Which of the cell's faces the water comes through.
    pub facing: Edge,
    /// The readings that its water counts in. See [`sections::of_outer_faces`].
    pub counted: Vec<(usize, f64)>,
    /// The side of the terrain that its water counts for.
    pub side: Edge,
    /// Its stretch's place in the block's tile of [`passed`] water, unless the cell is in the halo.
    pub passed: Option<usize>,
}

impl Held {
    /// Its level, given that of each of its boundary's series.
    pub fn level_m(&self, of_series: impl Fn(usize) -> f64) -> f64 {
        let ([first, second], share) = self.between;
        if share == 0.0 { of_series(first) } else { of_series(first) + share * (of_series(second) - of_series(first)) }
    }
}

/// A face of the outline that is neither a plain wall nor a level's.
pub struct Opening {
    /// Its cell's column.
    pub col: usize,
    /// Which of the cell's faces it is.
    pub facing: Edge,
    /// What flows.
    pub law: Law,
    /// The cell's roughness.
    pub manning: f32,
    /// Whether the terrain has the next cell inward.
    pub has_inner: bool,
    /// Whether it has the cell before its own along the edge, and the one after.
    pub has_flanks: [bool; 2],
    /// As for [`Held`].
    pub side: Edge,
    /// Likewise. An inlet has none.
    pub passed: Option<usize>,
}

/// One of the block's own cells whose depth is read.
pub struct Gauged {
    /// Its column.
    pub col: usize,
    /// Its place among the block's gauges, in the scenario's order.
    pub place: usize,
}

/// All that a block's tile has of them.
#[allow(missing_docs, reason = "their types say what they are")]
pub struct Boundary {
    pub inflows: ByRow<Fed>,
    pub levels: ByRow<Held>,
    pub culverts: culverts::Sites,
    /// The columns of the cells that have any of those, and whether it is a level.
    pub fed: ByRow<(usize, bool)>,
    pub pumps: Vec<pumps::Site>,
    pub gauges: ByRow<Gauged>,
    /// How many of those, at the last places, are [watched](triggers::watched) for a breach.
    pub watched: usize,
    pub sections: ByRow<sections::Metered>,
    pub weirs: ByRow<weirs::Crest>,
    pub openings: ByRow<Opening>,
    pub row_costs: RowCosts,
    pub notches: Notches,
    pub walls: ground::walls::Found,
    pub cut: ground::Cut,
    pub footprint: Footprint,
    pub air: crate::air::Samples,
}

impl Boundary {
    /// Finds a block's.
    pub fn of(model: &Model, block: &Block, ground: Ground<'_>) -> Self {
        let in_tile = |cell: Cell| {
            let at = ground::window(block).index_of(cell).filter(|&at| ground.bed[at] < OUTSIDE)?;
            Some((at / block.stride, at % block.stride))
        };
        let inflows = model.edges.inflows.iter().enumerate().flat_map(|(inflow, inlets)| {
            inlets
                .iter()
                .filter_map(move |&inlet| in_tile(inlet.cell()).map(|(row, col)| (row, Fed { col, inflow, inlet })))
        });
        let (levels, openings) = outline(model, block, ground);
        let gauges =
            model.scenario.gauges.iter().filter(|gauge| ground::own_window(block).index_of(gauge.cell).is_some());
        let watched = Vec::from_iter(triggers::watched(&model.scenario, block).map(|(.., at)| at));
        let gauges = gauges
            .map(|gauge| in_tile(gauge.cell))
            .chain(watched.iter().map(|at| Some((at / block.stride, at % block.stride))))
            .enumerate()
            .filter_map(|(place, cell)| cell.map(|(row, col)| (row, Gauged { col, place })));
        let inflows: ByRow<Fed> = inflows.collect();
        let culverts = culverts::Sites::of(model, block);
        let fed = inflows
            .all()
            .map(|(row, fed)| (row, (fed.col, false)))
            .chain(culverts.mouths().map(|(row, col)| (row, (col, false))))
            .chain(levels.all().map(|(row, held)| (row, (held.col, true))));
        Self {
            fed: BTreeSet::from_iter(fed).into_iter().collect(),
            inflows,
            levels,
            culverts,
            pumps: pumps::sites(model, block),
            gauges: gauges.collect(),
            watched: watched.len(),
            sections: sections::faces(model, block),
            weirs: weirs::faces(model, block, ground),
            openings,
            row_costs: RowCosts::new(block),
            notches: Notches::default(),
            walls: Default::default(),
            cut: Default::default(),
            footprint: Default::default(),
            air: Default::default(),
        }
    }

    /// Notes the ways out among a block's own cells that have had water enough to flow, given their greatest depths.
    pub fn note_ways_out(&self, model: &Model, block: &Block, depth: impl Fn(usize, usize) -> f32, tally: &mut Tally) {
        let open = self.openings.all().map(|(row, face)| (row, face.col, face.side, face.passed));
        let held = self.levels.all().map(|(row, held)| (row, held.col, held.side, held.passed));
        let window = ground::window(block);
        for (row, col, side, passed) in open.chain(held) {
            if passed.is_some() && depth(row, col) > FILM_M {
                let cell = Cell { row: row.wrapping_add_signed(window.row), col: col.wrapping_add_signed(window.col) };
                edges::report::mark(model.scenario.terrain.grid(), side, cell, &mut tally.left);
            }
        }
    }
}

/// The cells of a tile that levels hold, and its open faces.
fn outline(model: &Model, block: &Block, ground: Ground<'_>) -> (ByRow<Held>, ByRow<Opening>) {
    let (window, own) = (ground::window(block), ground::own_window(block));
    let (owners, counted) = (passed::owners(model.edges.within(own)), sections::of_outer_faces(model, block));
    let (mut levels, mut openings, mut taken) = (Vec::new(), Vec::new(), HashSet::new());
    for &Face { cell, facing, side, owner, law } in model.edges.within(own.grown(block.halo)) {
        let at = window.index_of(cell).expect("the cell is in the tile");
        let (row, col) = (at / block.stride, at % block.stride);
        let passed = owners.binary_search(&owner).ok().filter(|_| law.is_way_out() && ground::owns(block, row, col));
        if let Owner::Level(level) = owner {
            levels.extend(taken.insert(at).then(|| {
                (
                    row,
                    Held {
                        col,
                        level,
                        between: model.scenario.levels[level].between(cell),
                        facing,
                        counted: counted(cell, facing),
                        side,
                        passed,
                    },
                )
            }));
        } else if own.grown(block.halo - 1).index_of(cell).is_some() {
            let ((down, right), stride) = (edges::outward(facing), block.stride as isize);
            let has = |offset: isize| ground.bed[at.wrapping_add_signed(offset)] < OUTSIDE;
            let along = if edges::is_row(facing) { 1 } else { stride };
            let (has_inner, has_flanks) = (has(-down * stride - right), [has(-along), has(along)]);
            let manning = ground.n2.get(at).copied().unwrap_or(model.uniform_n2()).sqrt();
            openings.push((row, Opening { col, facing, law, manning, has_inner, has_flanks, side, passed }));
        }
    }
    (levels.into_iter().collect(), openings.into_iter().collect())
}
