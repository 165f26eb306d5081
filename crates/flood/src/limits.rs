//! The place that limited the time step.
//!
//! Every step is checked for the fastest signal, but finding its cell takes another pass over the water. So that is done only a
//! few times in a run, and each look stands for the steps since the last.

use bytemuck::{Pod, Zeroable};
use ledgerline::grid::Block;
use ledgerline_flood_io::Cell;

use crate::clock::{Batch, LEAST_SIGNAL_M_S};
use crate::kernel::{DEPTH, U, V, signals};
use crate::survey::Survey;
use crate::{Model, ground};

const LOOKS: f64 = 16.0;
/// Cells that are at most this many rows and columns from one are the same place.
const NEAR: u32 = 8;

/// A cell whose own signal is this many times the batch's has slowed waves, and limits nothing.
const SLOWED: f64 = 1.25;

/// The cell with the fastest signal, at a look.
#[repr(C)]
#[derive(Debug, Clone, Copy, Default, Pod, Zeroable)]
pub struct Fastest {
    /// The sum of those through its east and south faces.
    speed_m_s: f32,
    depth_m: f32,
    row: u32,
    col: u32,
}

/// How many looks are due by a time.
fn looks(model: &Model, time_s: f64) -> u32 {
    (crate::watch::Period::of(model).share(time_s) * LOOKS) as u32
}

/// Whether one is due at the end of a batch.
pub fn looks_after(model: &Model, batch: Batch) -> bool {
    looks(model, batch.start_s) != looks(model, batch.end_s)
}

impl Fastest {
    fn signal_m_s(self) -> f32 {
        signals::of_cell(self.speed_m_s, self.depth_m)
    }

    /// That of a block's water at the end of a batch, or a cell with no signal unless a look is due.
    pub fn look(model: &Model, block: &Block, water: &[f32], batch: Batch) -> Self {
        let mut fastest = Self::default();
        if !looks_after(model, batch) {
            return fastest;
        }
        let (mut of_row, mut so_far) = (vec![0.0; block.stride], 0);
        for row in 0..block.rows {
            let lines = [U, V, DEPTH].map(|layer| &water[block.at(layer, row as isize, 0) - block.halo..]);
            signals::of_row(model.level, lines, &mut of_row);
            // The greatest of whole numbers is found in vectors.
            let mut signals = of_row[ground::own_cols(block)].iter().map(|signal| signal.to_bits());
            let most = signals.clone().fold(0, u32::max);
            if most > so_far
                && let Some(col) = signals.position(|bits| bits == most)
            {
                let [east, south, depth_m] = lines.map(|line| line[block.halo + col]);
                let (row, col) = ((block.row + row) as u32, (block.col + col) as u32);
                (fastest, so_far) = (Self { speed_m_s: east.abs() + south.abs(), depth_m, row, col }, most);
            }
        }
        fastest
    }

    /// The faster of two, or the first in the grid if they are as fast.
    pub fn max(self, other: Self) -> Self {
        if (other.signal_m_s(), self.row, self.col) > (self.signal_m_s(), other.row, other.col) { other } else { self }
    }
}

/// What the looks have found.
#[derive(Default)]
pub struct Limits {
    /// The cells that were too fast for the longest step, each with the steps that it stands for.
    cells: Vec<(Fastest, usize)>,
    looks: u32,
    /// The steps up to the last look.
    steps: usize,
    /// The least signal at any look.
    least_m_s: Option<f64>,
}

impl Limits {
    /// Takes in a sound survey, which came after so many steps, and asks for those that suit a signal.
    pub fn take(&mut self, model: &Model, survey: &Survey, steps: usize, signal_m_s: f64) {
        let (looks, fastest) = (looks(model, survey.time_s), survey.tally.fastest);
        if looks == self.looks {
            return;
        }
        // Steps start as short as the deepest water's true waves need, and grow only gradually.
        let least_m_s = self.least_m_s.unwrap_or(signal_m_s).min(signal_m_s);
        let is_growing = signal_m_s == least_m_s && signal_m_s > LEAST_SIGNAL_M_S;
        self.least_m_s = Some(least_m_s);
        if signal_m_s * model.settings.max_dt_s > model.settings.alpha * model.cell_m()
            && fastest.signal_m_s() > 0.0
            && (is_growing || f64::from(fastest.signal_m_s()) < SLOWED * signal_m_s)
        {
            self.cells.push((fastest, steps - self.steps));
        }
        (self.looks, self.steps) = (looks, steps);
    }

    /// What the summary says of the place that limited the most steps, if any did.
    pub fn note(&self, model: &Model) -> Option<String> {
        let steps_near = |cell: &Fastest| {
            let is_near = |other: &Fastest| cell.row.abs_diff(other.row).max(cell.col.abs_diff(other.col)) <= NEAR;
            self.cells.iter().filter(|(other, _)| is_near(other)).map(|(_, steps)| steps).sum::<usize>()
        };
        let cell = self.cells.iter().map(|&(cell, _)| cell).max_by_key(steps_near)?;
        let (x, y) = model.scenario.terrain.grid().centre(Cell { row: cell.row as usize, col: cell.col as usize });
        Some(format!(
            "the water at x = {x:.1}, y = {y:.1} limited the time step for about {:.0}% of the steps. It was {:.1} m deep, and moved at up to {:.1} m/s",
            100.0 * steps_near(&cell) as f64 / self.steps as f64,
            cell.depth_m,
            cell.speed_m_s,
        ))
    }
}
