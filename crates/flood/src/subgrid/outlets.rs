//! Where nodata in a cell is no wall, since water leaves the terrain there.
//!
//! It leaves only through faces of the cells' outline. If the pixels' outline is at a slant, it has to cross nodata on its way to those.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Scenario, Subgrid, Window};

use super::band::Band;
use crate::Model;
use crate::edges::outward;
use crate::kernel::{U, V};

/// An outline is at a slant within so many cells of a stair. Where it runs along the grid, no nodata is in the water's way.
const STAIR_CELLS: usize = 8;

/// The corners of some cells at which a slanting outline lets water leave by all of its faces.
#[derive(Default)]
pub struct Outlets {
    /// The cells of a row.
    cols: usize,
    /// Each has the row and the column, among those cells, of the cell to its south-east.
    corners: BTreeSet<[isize; 2]>,
}

impl Outlets {
    /// Those of some cells.
    pub fn of(model: &Model, cells: Window) -> Result<Self> {
        let open = model.edges.within(cells.grown(STAIR_CELLS + 1));
        let open = open.filter(|face| face.law.is_way_out());
        Self::among(&model.scenario, open.map(|face| (face.cell, face.facing)), cells)
    }

    /// The same, given the `open` faces near them.
    fn among(scenario: &Scenario, open: impl Iterator<Item = (Cell, Edge)>, cells: Window) -> Result<Self> {
        // For each corner, the faces there that lie in a row, and those in a column.
        let mut counts = BTreeMap::<_, [usize; 2]>::new();
        for (cell, (down, right)) in open.map(|(cell, facing)| (cell, outward(facing))) {
            let [row, col] = [cell.row as isize + down.max(0), cell.col as isize + right.max(0)];
            for corner in [[row, col], [row + right.abs(), col + down.abs()]] {
                counts.entry(corner).or_default()[right.unsigned_abs()] += 1;
            }
        }
        let stairs = Vec::from_iter(counts.iter().filter(|(_, count)| !count.contains(&0)).map(|(&corner, _)| corner));
        let mut corners = BTreeSet::new();
        for ([row, col], count) in counts {
            if !stairs.iter().any(|stair| stair[0].abs_diff(row).max(stair[1].abs_diff(col)) <= STAIR_CELLS) {
                continue;
            }
            let around = scenario.terrain.read(Window { row: row - 1, col: col - 1, rows: 2, cols: 2 })?;
            let is_outline = |&&[one, other]: &&[usize; 2]| around[one].is_nan() != around[other].is_nan();
            if [[0, 1], [1, 3], [3, 2], [2, 0]].iter().filter(is_outline).count() == count[0] + count[1] {
                corners.insert([row - cells.row, col - cells.col]);
            }
        }
        Ok(Self { cols: cells.cols, corners })
    }

    fn has(&self, cell: usize, [down, right]: [bool; 2]) -> bool {
        let corner = |place: usize, is_next: bool| place as isize + isize::from(is_next);
        !self.corners.is_empty()
            && self.corners.contains(&[corner(cell / self.cols, down), corner(cell % self.cols, right)])
    }

    /// Whether one is at the first or the last end of a face, given the cell `after` that.
    pub fn ends(&self, layer: usize, after: usize, is_last: bool) -> bool {
        self.has(after, [is_last && layer == U, is_last && layer != U])
    }

    /// Whether any is a cell's.
    pub fn touch(&self, cell: usize) -> bool {
        [[false, false], [false, true], [true, false], [true, true]].into_iter().any(|corner| self.has(cell, corner))
    }
}

/// The heights of the strips of one of some `open` faces, over its cell's bed.
pub fn strips(
    (scenario, subgrid): (&Scenario, &Subgrid),
    open: &[(Cell, Edge)],
    (cell, facing): (Cell, Edge),
) -> Result<Vec<f32>> {
    let ((down, right), cells) = (outward(facing), Window::around([cell]).grown(2));
    let band = Band::read(scenario, (&subgrid.pixels, subgrid.side), cells, |_| None)?;
    let (own, step) = (cells.cells() / 2, down * cells.cols as isize + right);
    let between = [step.min(0), step.max(0)].map(|step| own.wrapping_add_signed(step));
    let strips = band
        .with(Outlets::among(scenario, open.iter().copied(), cells)?)
        .strips(if down == 0 { U } else { V }, between);
    Ok(strips.into_iter().flat_map(|(strips, _)| strips).take(subgrid.side).map(|[height_m, _]| height_m).collect())
}
