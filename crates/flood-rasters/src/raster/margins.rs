//! The nodata around a clipped terrain, which may be half of its raster.
//!
//! One task traces the outline, and would have to read all of that to be sure of finding every island. So the nodes first
//! read it together, in lanes from the four sides inward, each as far as its first height.

use std::sync::Arc;

use ledgerline::Flow;

use crate::{Cell, Job, Raster, Window, gather};

/// The side of the squares that make up the lanes.
const SIDE: usize = 256;

/// The squares of a raster that are known to be all nodata. By default there are none.
#[derive(Clone, Default)]
pub struct Margins {
    across: usize,
    is_blank: Arc<[bool]>,
}

impl Margins {
    /// Waits for the tasks that find them.
    pub fn find(flow: &mut Flow, raster: &Raster) -> ledgerline::Result<Margins> {
        let (down, across) = (raster.grid().rows.div_ceil(SIDE), raster.grid().cols.div_ceil(SIDE));
        let rows = (0..down).map(|row| Vec::from_iter(row * across..(row + 1) * across));
        let cols = (0..across).map(|col| Vec::from_iter((col..down * across).step_by(across)));
        let lanes = Vec::from_iter(rows.chain(cols).flat_map(|lane| [lane.iter().rev().copied().collect(), lane]));
        let job = |lane: &Vec<usize>| {
            let (lane, raster) = (lane.clone(), raster.clone());
            Job::new(1, move || {
                for (blank, square) in (0..).zip(&lane) {
                    let window = Window::new(square / across * SIDE, square % across * SIDE, SIDE, SIDE);
                    if !raster.read(window)?.into_iter().all(f64::is_nan) {
                        return Ok(vec![blank]);
                    }
                }
                Ok(vec![lane.len() as u32])
            })
        };
        let mut is_blank = vec![false; down * across];
        for (lane, blank) in
            lanes.iter().zip(gather(flow, ("find margins", 0), "margin", lanes.iter().map(job).collect())?)
        {
            lane[..blank as usize].iter().for_each(|&square| is_blank[square] = true);
        }
        Ok(Margins { across, is_blank: is_blank.into() })
    }

    /// The first column, from a cell of the raster on eastward, that may have a value. It may lie beyond the raster.
    pub fn skip(&self, cell: Cell) -> usize {
        let row = self.is_blank.iter().skip(cell.row / SIDE * self.across).take(self.across);
        let blank = row.skip(cell.col / SIDE).take_while(|is_blank| **is_blank).count();
        cell.col.max((cell.col / SIDE + blank) * SIDE)
    }
}
