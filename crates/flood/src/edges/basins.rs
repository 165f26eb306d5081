//! Which of a level's cells the ground under a height joins.
//!
//! One pass down the terrain finds that for several heights. It keeps only a band of rows, however large a basin is.

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Window};

use super::Area;
use super::ring::Post;
use super::walk::Works;

/// The rows that are read at once.
const BAND: usize = 256;

/// The ground under a height that joins some held cells.
#[derive(Clone)]
pub struct Basin {
    /// That height.
    pub top_m: f64,
    /// What it spans.
    pub area: Area,
    /// Their numbers, in order.
    pub held: Vec<usize>,
}

/// The basins under each of some heights.
pub fn of(works: &Works, held: &[Post], tops_m: &[f64]) -> Result<Vec<Basin>> {
    let grid = works.terrain.grid();
    let mut in_rows = vec![Vec::new(); grid.rows];
    held.iter().enumerate().for_each(|(at, post)| in_rows[post.cell.row].push((at, post)));
    let mut crests = vec![Vec::new(); grid.rows];
    works.crests().for_each(|(cell, is_north, crest_m)| crests[cell.row].push((cell.col, is_north, crest_m)));
    let mut sweeps = Vec::from_iter(tops_m.iter().map(|&top_m| Sweep::new(top_m, grid.cols)));
    for first in (0..grid.rows).step_by(BAND) {
        let band = works.terrain.read(Window::new(first, 0, BAND.min(grid.rows - first), grid.cols))?;
        for (row, beds_m) in (first..).zip(band.chunks(grid.cols)) {
            let mut crests_m = vec![[f64::NEG_INFINITY; 2]; grid.cols];
            crests[row].iter().for_each(|&(col, is_north, crest_m)| crests_m[col][usize::from(is_north)] = crest_m);
            sweeps.iter_mut().for_each(|sweep| sweep.add(row, beds_m, &crests_m, &in_rows[row]));
        }
    }
    let mut basins = Vec::from_iter(sweeps.into_iter().flat_map(|sweep| sweep.ended.into_iter().chain(sweep.open)));
    basins.retain(|basin| !basin.held.is_empty());
    basins.iter_mut().for_each(|basin| basin.held.sort_unstable());
    Ok(basins)
}

/// The ground under one height, down to some row.
struct Sweep {
    top_m: f64,
    /// The pieces that reach that row.
    open: Vec<Basin>,
    /// Which of them each of its cells is in.
    pieces: Vec<Option<usize>>,
    /// The others that have held cells.
    ended: Vec<Basin>,
}

impl Sweep {
    fn new(top_m: f64, cols: usize) -> Self {
        Self { top_m, open: Vec::new(), pieces: vec![None; cols], ended: Vec::new() }
    }

    /// Adds the next row, given the crests west and north of each cell, and its held cells with their numbers.
    fn add(&mut self, row: usize, beds_m: &[f64], crests_m: &[[f64; 2]], held: &[(usize, &Post)]) {
        let (top_m, earlier) = (self.top_m, self.open.len());
        // Each piece points to a later one that it has joined, or to itself.
        let (mut joins, mut run) = (Vec::from_iter(0..earlier), None);
        for (col, (&bed_m, &[west_m, north_m])) in beds_m.iter().zip(crests_m).enumerate() {
            let cell = Cell { row, col };
            run = (bed_m < top_m).then(|| {
                run.filter(|_| west_m < top_m).unwrap_or_else(|| {
                    joins.push(joins.len());
                    self.open.push(Basin { top_m, area: Area::of(cell), held: Vec::new() });
                    joins.len() - 1
                })
            });
            let above = std::mem::replace(&mut self.pieces[col], run);
            let Some(run) = run else { continue };
            self.open[run].area.add(cell);
            if let Some(above) = above.filter(|_| north_m < top_m) {
                let last = last(&mut joins, above);
                joins[last] = run;
            }
        }
        for &(at, post) in held.iter().filter(|(_, post)| post.bed_m < top_m) {
            self.pieces[post.cell.col].into_iter().for_each(|run| self.open[run].held.push(at));
        }
        let (mut pieces, mut places) = (std::mem::take(&mut self.open), vec![0; joins.len()]);
        while let Some(mut piece) = pieces.pop() {
            let (at, later) = (pieces.len(), joins[pieces.len()]);
            if later != at {
                places[at] = places[later];
                let whole = &mut self.open[places[at]];
                whole.area.join(&piece.area);
                whole.held.append(&mut piece.held);
            } else if at >= earlier {
                places[at] = self.open.len();
                self.open.push(piece);
            } else if !piece.held.is_empty() {
                self.ended.push(piece);
            }
        }
        self.pieces.iter_mut().flatten().for_each(|piece| *piece = places[*piece]);
    }
}

/// The last piece that one has joined.
fn last(joins: &mut [usize], mut piece: usize) -> usize {
    while joins[piece] != piece {
        joins[piece] = joins[joins[piece]];
        piece = joins[piece];
    }
    piece
}
