//! The few cells through which water enters and leaves: inflows, level boundaries and free edges.
//!
//! Rows and columns here are the tile's. A task applies the ones in its halo too, but counts only its own.

use std::collections::BTreeSet;
use std::ops::Range;

use ledgerline::grid::Block;
use ledgerline_flood_io::{Cell, Edges, Series, Window};

use super::rows::FILM_M;
use super::{DEPTH, QX, QY};
use crate::Model;
use crate::clock::GRAVITY;
use crate::ground::{self, Ground, OUTSIDE};

/// An edge that falls or rises by less than this is flat.
const FLAT_SLOPE: f32 = 1e-5;

/// Things of one kind, sorted by row.
pub struct ByRow<T>(Vec<(usize, T)>);

impl<T> ByRow<T> {
    fn new(mut items: Vec<(usize, T)>) -> Self {
        items.sort_by_key(|item| item.0);
        Self(items)
    }

    /// Those in one row, in their first order.
    #[inline]
    pub fn row(&self, row: usize) -> impl Iterator<Item = &T> {
        let from = &self.0[self.0.partition_point(|item| item.0 < row)..];
        from.iter().take_while(move |item| item.0 == row).map(|item| &item.1)
    }
}

/// A cell that gets a discharge, or whose level is given.
pub struct Source<'a> {
    /// Its column.
    pub col: usize,
    /// The discharge or the level.
    pub series: &'a Series,
}

/// A face between a cell and the outside that is no plain wall.
///
/// Its discharge is a function of the cells beside it, set before every step, so no tile has to keep it.
pub struct Opening {
    /// The cell's column.
    pub col: usize,
    /// The layer of the face's discharge.
    pub layer: usize,
    /// Whether it is the cell's west or north face, which is held by the outside cell and flows outward when negative.
    pub backward: bool,
    /// Where the face's discharge is in the water tile.
    pub face: usize,
    /// Where the cell's depth is.
    depth: usize,
    /// Where the depth of the next cell inward is.
    inner_depth: usize,
    /// The slope of the bed from that cell down to this one.
    slope: f32,
    manning: f32,
    /// If the cell has a source, where the discharge through its opposite face is. Then no water leaves here.
    fed_through: Option<usize>,
    /// Whether that source is an inflow, and not a level.
    is_inlet: bool,
}

impl Opening {
    /// Whether it is on its cell's north side.
    pub fn is_north(&self) -> bool {
        self.backward && self.layer == QY
    }

    /// Sets the face's discharge to that of uniform flow down the bed's slope. Where the bed is flat, the water's
    /// own slope drives it, at no more than the critical speed. Where the bed rises, nothing leaves: that is where rivers
    /// come in, and a flow that started there would keep itself going like a siphon.
    pub fn open(&self, cell_m: f32, water: &mut [f32]) {
        if let Some(opposite) = self.fed_through {
            // A source at an edge stands for a flow from beyond it. A wall's zero would brake that through the damping.
            water[self.face] = water[opposite];
            return;
        }
        let depth = water[self.depth];
        let uniform = |slope: f32| depth * self.uniform_m_s(depth, slope);
        let surface = self.slope + (water[self.inner_depth] - depth) / cell_m;
        let outflow = if depth < FILM_M {
            0.0
        } else if self.slope >= FLAT_SLOPE {
            uniform(self.slope)
        } else if self.slope > -FLAT_SLOPE && surface > 0.0 {
            uniform(surface).min(depth * (GRAVITY as f32 * depth).sqrt())
        } else {
            0.0
        };
        water[self.face] = if self.backward { 0.0 - outflow } else { outflow };
    }

    /// The squared speed with which an inflow comes in: that of uniform flow, if the bed falls away from the edge.
    pub fn entry_speed2(&self, water: &[f32]) -> f32 {
        let speed = if self.slope < 0.0 { self.uniform_m_s(water[self.depth], -self.slope) } else { 0.0 };
        speed * speed
    }

    /// Manning's speed.
    fn uniform_m_s(&self, depth: f32, slope: f32) -> f32 {
        libm::cbrtf(depth * depth) * slope.sqrt() / self.manning
    }
}

/// All that a block's tile has of them.
pub struct Boundary<'a> {
    /// Cells that get a discharge.
    pub inflows: ByRow<Source<'a>>,
    /// Cells whose level is given.
    pub levels: ByRow<Source<'a>>,
    /// Free edges, and the edges beside sources.
    pub openings: ByRow<Opening>,
}

impl<'a> Boundary<'a> {
    /// The sources in a block's tile. It has no openings yet.
    pub fn sources(model: &'a Model, block: &Block, ground: Ground<'_>) -> Self {
        let (scenario, window) = (&model.scenario, ground::window(block));
        let source = |cell: Cell, series: &'a Series| {
            let at = window.index_of(cell).filter(|&at| ground.bed[at] < OUTSIDE)?;
            Some((at / block.stride, Source { col: at % block.stride, series }))
        };
        let inflows = scenario.inflows.iter().filter_map(|inflow| source(inflow.cells[0].0, &inflow.m3_s));
        let levels = scenario.levels.iter().flat_map(|boundary| {
            boundary
                .cells
                .overlap(window)
                .into_iter()
                .flat_map(cells)
                .filter_map(|cell| source(cell, &boundary.level_m))
        });
        Self {
            inflows: ByRow::new(inflows.collect()),
            levels: ByRow::new(levels.collect()),
            openings: ByRow(Vec::new()),
        }
    }

    /// A row's openings through which water can leave.
    #[inline]
    pub fn outlets(&self, row: usize) -> impl Iterator<Item = &Opening> {
        self.openings.row(row).filter(|opening| opening.fed_through.is_none())
    }

    /// A row's openings beside an inflow.
    #[inline]
    pub fn inlets(&self, row: usize) -> impl Iterator<Item = &Opening> {
        self.openings.row(row).filter(|opening| opening.is_inlet)
    }

    /// The row and column of each source.
    pub fn source_cells(&self) -> impl Iterator<Item = (usize, usize)> {
        self.inflows.0.iter().chain(&self.levels.0).map(|(row, source)| (*row, source.col))
    }

    /// Finds the openings within `spans`.
    #[inline(always)]
    pub fn find_openings(&mut self, model: &Model, block: &Block, ground: Ground<'_>, spans: &[Range<usize>]) {
        if model.scenario.edges == Edges::Closed {
            let inner = |&(row, col): &(usize, usize)| {
                (1..spans.len() - 1).contains(&row) && (1..block.stride - 1).contains(&col)
            };
            let cells: BTreeSet<_> = self.source_cells().filter(inner).collect();
            cells.into_iter().for_each(|(row, col)| self.add_openings(model, block, ground, row, col));
            return;
        }
        let bed = |row: usize, cols: Range<usize>| &ground.bed[row * block.stride..][cols];
        let has_outside = |beds: &[f32]| beds.iter().fold(false, |any, &bed| any | (bed >= OUTSIDE));
        for row in (1..spans.len() - 1).filter(|&row| ground.borders(row)) {
            for start in spans[row].clone().step_by(super::CHUNK) {
                let cols = start.max(1)..(start + super::CHUNK).min(block.stride - 1);
                if (row - 1..=row + 1).any(|near| has_outside(bed(near, cols.start - 1..cols.end + 1))) {
                    cols.for_each(|col| self.add_openings(model, block, ground, row, col));
                }
            }
        }
    }

    fn add_openings(&mut self, model: &Model, block: &Block, ground: Ground<'_>, row: usize, col: usize) {
        let at = row * block.stride + col;
        if ground.bed[at] >= OUTSIDE {
            return;
        }
        let is_inlet = self.inflows.row(row).any(|source| source.col == col);
        let is_fed = is_inlet || self.levels.row(row).any(|source| source.col == col);
        let in_water = |layer: usize| row * block.pitch() + layer * block.stride + col;
        for (layer, in_ground, apart) in [(QX, 1, 1), (QY, block.stride as isize, block.pitch() as isize)] {
            for outward in [-1, 1] {
                let bed = |cells: isize| ground.bed[at.wrapping_add_signed(cells * in_ground)];
                let inward = -outward;
                if bed(outward) < OUTSIDE || bed(inward) >= OUTSIDE {
                    continue;
                }
                let opening = Opening {
                    col,
                    layer,
                    backward: outward < 0,
                    face: in_water(layer).wrapping_add_signed(outward.min(0) * apart),
                    depth: in_water(DEPTH),
                    inner_depth: in_water(DEPTH).wrapping_add_signed(inward * apart),
                    slope: (bed(inward) - bed(0)) / model.cell_m() as f32,
                    fed_through: is_fed.then(|| in_water(layer).wrapping_add_signed(inward.min(0) * apart)),
                    is_inlet,
                    manning: ground.n2.get(at).copied().unwrap_or(model.uniform_n2()).sqrt(),
                };
                self.openings.0.push((row, opening));
            }
        }
    }
}

/// The cells of a window that lies on the grid.
pub fn cells(window: Window) -> impl Iterator<Item = Cell> {
    window
        .row_range()
        .flat_map(move |row| window.col_range().map(move |col| Cell { row: row as usize, col: col as usize }))
}
