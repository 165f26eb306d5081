//! The terrain as it is seen from one of the raster's edges.

use std::ops::Range;

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Grid, Raster, Window};

use super::{is_row, outward};

/// How many cells inward a foot's floor is the median of, so that a scour hole or a sill doesn't set it.
const FLOOR_CELLS: usize = 9;
/// How many rows or columns are followed at once, and the most cells of each that one read takes.
const LINES: usize = 1024;

/// The first valid cell from an edge, in one row or column.
#[derive(Clone, Copy)]
pub struct Foot {
    /// That cell.
    pub cell: Cell,
    /// Its bed.
    pub bed_m: f64,
    /// The bed there and just inside.
    pub floor_m: f64,
}

/// How many cells lie along an edge, and how many from it to the opposite one.
pub fn extents(grid: &Grid, edge: Edge) -> (usize, usize) {
    if is_row(edge) { (grid.cols, grid.rows) } else { (grid.rows, grid.cols) }
}

/// Turns a row or column into its distance from an edge, and back.
fn from_edge(grid: &Grid, edge: Edge, index: usize) -> usize {
    if outward(edge) < (0, 0) { index } else { extents(grid, edge).1 - 1 - index }
}

/// The cell at a place along an edge, and some cells inward.
pub fn cell_at(grid: &Grid, edge: Edge, place: usize, inward: usize) -> Cell {
    match from_edge(grid, edge, inward) {
        row if is_row(edge) => Cell { row, col: place },
        col => Cell { row: place, col },
    }
}

/// How many cells lie between an edge and a cell.
pub fn inward(grid: &Grid, edge: Edge, cell: Cell) -> usize {
    from_edge(grid, edge, if is_row(edge) { cell.row } else { cell.col })
}

/// The foot at each of some places along an edge, unless all its row or column is nodata.
pub fn feet(terrain: &Raster, edge: Edge, places: Range<usize>) -> Result<Vec<Option<Foot>>> {
    let grid = terrain.grid();
    let cell = |place: usize, inward: usize| cell_at(grid, edge, place, inward);
    let mut walks = vec![Walk::default(); places.len()];
    for (first, walks) in places.clone().step_by(LINES).zip(walks.chunks_mut(LINES)) {
        let (mut read, across) = (0..0, extents(grid, edge).1);
        while read.end < across && !walks.iter().all(|walk| walk.ended) {
            read = read.end..across.min(read.end + read.end.clamp(FLOOR_CELLS, LINES));
            let window = Window::around([cell(first, read.start), cell(first + walks.len() - 1, read.end - 1)]);
            let beds = terrain.read(window)?;
            for (place, walk) in (first..).zip(&mut *walks) {
                read.clone()
                    .filter_map(|inward| window.index_of(cell(place, inward)))
                    .for_each(|at| walk.pass(beds[at]));
            }
        }
    }
    Ok(places.zip(walks).map(|(place, walk)| walk.foot(|inward| cell(place, inward))).collect())
}

/// One row or column, on the way in from the edge.
#[derive(Clone, Default)]
struct Walk {
    nodata: usize,
    beds: Vec<f64>,
    ended: bool,
}

impl Walk {
    fn pass(&mut self, bed: f64) {
        match (self.ended, bed.is_nan()) {
            (true, _) => {}
            (_, true) if self.beds.is_empty() => self.nodata += 1,
            (_, true) => self.ended = true,
            (_, false) => {
                self.beds.push(bed);
                self.ended = self.beds.len() == FLOOR_CELLS;
            }
        }
    }

    fn foot(mut self, cell: impl Fn(usize) -> Cell) -> Option<Foot> {
        let bed_m = *self.beds.first()?;
        self.beds.sort_by(f64::total_cmp);
        Some(Foot { cell: cell(self.nodata), bed_m, floor_m: self.beds[self.beds.len() / 2] })
    }
}
