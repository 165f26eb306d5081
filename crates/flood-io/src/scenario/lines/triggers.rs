//! Breaches that start when the water beside them reaches a level.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use super::Breach;
use super::banks::Notch;
use super::gaps::Piece;
use crate::{Cell, Grid};

/// Until then, such a breach starts at this time, which no run reaches.
pub(super) const NEVER_S: f64 = 1e12;

/// What starts such a breach. Its clones share its start.
#[derive(Clone)]
pub struct Trigger {
    /// How messages name the breach.
    pub what: String,
    /// The level.
    pub level_m: f64,
    /// The cells on both sides of its gap, and those of any bank that it cuts, in order.
    pub cells: Arc<[Cell]>,
    /// How long its fall takes.
    lasts_s: f64,
    /// When it starts. The solver finds that out.
    start_s: Arc<OnceLock<f64>>,
}

impl Trigger {
    /// A cell counts only if its ground is so far under the level. A film of rain on the bank then starts nothing.
    pub const LEAST_DEPTH_M: f64 = 0.05;

    pub(super) fn new(what: &str, [level_m, lasts_s]: [f64; 2], (gap, notch): (&[Piece], &Notch), grid: &Grid) -> Self {
        let beside = gap.iter().flat_map(|piece| piece.pass.face.between()).map(|[col, row]| [row, col]);
        let feet = notch.feet.iter().flatten().map(|(cell, _)| [cell.row as isize, cell.col as isize]);
        let all = BTreeSet::from_iter(beside.chain(feet).chain(notch.cuts.iter().map(|cut| cut.cell)));
        let cells = all.into_iter().map(|[row, col]| Cell { row: row as usize, col: col as usize });
        let cells = cells.filter(|cell| cell.row < grid.rows && cell.col < grid.cols).collect();
        Self { what: what.to_owned(), level_m, cells, lasts_s, start_s: Arc::default() }
    }

    /// When it has started, if it has.
    pub fn start_s(&self) -> Option<f64> {
        self.start_s.get().copied()
    }

    /// Starts it, unless it has started. No step that has been listed may end after that time.
    pub fn start(&self, time_s: f64) {
        self.start_s.get_or_init(|| time_s);
    }

    /// Gives it a start of its own, or none yet, whatever its clones have.
    pub fn reset(&mut self, start_s: Option<f64>) {
        self.start_s = Arc::new(start_s.map_or_else(OnceLock::new, OnceLock::from));
    }

    /// When the crest starts to fall and when it has fallen, once that is known.
    pub fn during_s(&self) -> Option<Range<f64>> {
        self.start_s().map(|start_s| start_s..start_s + self.lasts_s)
    }
}

impl Breach {
    /// When its crest starts to fall, and when it has fallen, as far as the solver has found that out.
    pub fn when_s(&self) -> Range<f64> {
        self.trigger.as_ref().and_then(Trigger::during_s).unwrap_or(self.during_s.clone())
    }
}
