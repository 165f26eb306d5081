//! Telling the nodata around the terrain from holes in it, without reading the whole raster.
//!
//! The raster is read in squares, and the connected nodata in a square is a *patch*. A search goes from patch to patch,
//! nearest to the raster's border first. So it reads a hole whole, but only a narrow way out through a margin.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet};
use std::rc::Rc;

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Raster, Window};
use parking_lot::Mutex;

use super::{ALL, outward};

const SIDE: usize = 128;
/// The label of cells that have terrain.
const TERRAIN: u16 = u16::MAX;

/// A square's row and column.
type Square = (usize, usize);
/// A square, and a label in it.
type Patch = (Square, u16);

/// Whether each patch that a process has searched joins the border. It saves work, and changes no answer.
#[derive(Default)]
pub struct Verdicts(Mutex<HashMap<Patch, bool>>);

/// The searches of one block.
pub struct Search<'a> {
    terrain: &'a Raster,
    verdicts: &'a Verdicts,
    labels: HashMap<Square, Rc<[u16]>>,
    /// The labels of every square that is all nodata.
    void: Rc<[u16]>,
}

impl<'a> Search<'a> {
    /// Reads nothing yet.
    pub fn new(terrain: &'a Raster, verdicts: &'a Verdicts) -> Self {
        Self { terrain, verdicts, labels: HashMap::new(), void: vec![0; SIDE * SIDE].into() }
    }

    /// Whether a nodata cell is joined to the raster's border by others, side to side.
    pub fn joins_border(&mut self, cell: Cell) -> Result<bool> {
        let square = (cell.row / SIDE, cell.col / SIDE);
        let first = (square, self.labels(square)?[cell.row % SIDE * SIDE + cell.col % SIDE]);
        let (mut seen, mut queue) = (HashSet::from([first]), BinaryHeap::from([(Reverse(0), first)]));
        let mut verdict = None;
        while verdict.is_none()
            && let Some((_, patch)) = queue.pop()
        {
            verdict = self.verdicts.0.lock().get(&patch).copied();
            if verdict.is_none() {
                let Some(neighbours) = self.neighbours(patch)? else {
                    verdict = Some(true);
                    break;
                };
                let new = neighbours.into_iter().filter(|&patch| seen.insert(patch));
                queue.extend(new.map(|patch| (Reverse(self.squares_to_border(patch.0)), patch)));
            }
        }
        let verdict = verdict.unwrap_or(false);
        self.verdicts.0.lock().extend(seen.into_iter().map(|patch| (patch, verdict)));
        Ok(verdict)
    }

    /// The patches that touch one, or `None` if it touches the border.
    fn neighbours(&mut self, (square, label): Patch) -> Result<Option<Vec<Patch>>> {
        let (grid, labels) = (*self.terrain.grid(), self.labels(square)?);
        let (rows, cols) = (SIDE.min(grid.rows - square.0 * SIDE), SIDE.min(grid.cols - square.1 * SIDE));
        let mut neighbours = Vec::new();
        for (down, right) in ALL.map(outward) {
            let side = |step: isize, len: usize| {
                if step == 0 {
                    0..len
                } else if step < 0 {
                    0..1
                } else {
                    len - 1..len
                }
            };
            let cells = side(down, rows).flat_map(|row| side(right, cols).map(move |col| (row, col)));
            for (row, col) in cells.filter(|(row, col)| labels[row * SIDE + col] == label) {
                let row = (square.0 * SIDE + row).checked_add_signed(down).filter(|&row| row < grid.rows);
                let col = (square.1 * SIDE + col).checked_add_signed(right).filter(|&col| col < grid.cols);
                let (Some(row), Some(col)) = (row, col) else { return Ok(None) };
                let next = (row / SIDE, col / SIDE);
                let theirs = self.labels(next)?[row % SIDE * SIDE + col % SIDE];
                neighbours.extend((theirs != TERRAIN).then_some((next, theirs)));
            }
        }
        Ok(Some(neighbours))
    }

    fn squares_to_border(&self, (row, col): Square) -> usize {
        let grid = self.terrain.grid();
        row.min(col).min((grid.rows - 1) / SIDE - row).min((grid.cols - 1) / SIDE - col)
    }

    fn labels(&mut self, square: Square) -> Result<Rc<[u16]>> {
        if let Some(labels) = self.labels.get(&square) {
            return Ok(Rc::clone(labels));
        }
        let beds = self.terrain.read(Window::new(square.0 * SIDE, square.1 * SIDE, SIDE, SIDE))?;
        let labels = if beds.iter().all(|bed| bed.is_nan()) { Rc::clone(&self.void) } else { label(&beds).into() };
        self.labels.insert(square, Rc::clone(&labels));
        Ok(labels)
    }
}

/// Gives each patch of a square the place of its first cell as a label.
fn label(beds: &[f64]) -> Vec<u16> {
    let (mut labels, mut stack) = (vec![TERRAIN; beds.len()], Vec::new());
    for first in 0..beds.len() {
        stack.push(first);
        while let Some(at) = stack.pop() {
            if beds[at].is_nan() && labels[at] == TERRAIN {
                labels[at] = first as u16;
                let inside = |index: usize, step: isize| index.checked_add_signed(step).filter(|&index| index < SIDE);
                let next = |(down, right)| Some(inside(at / SIDE, down)? * SIDE + inside(at % SIDE, right)?);
                stack.extend(ALL.map(outward).into_iter().filter_map(next));
            }
        }
    }
    labels
}
