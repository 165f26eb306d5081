//! Breaches that start when the water beside them reaches a level.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use super::Breach;
use super::banks::{Notch, Survey};
use super::gaps::Piece;
use crate::{Cell, Raster, Result};

/// Water counts only if it is this deep. A film of rain on the bank then starts nothing.
pub(super) const LEAST_DEPTH_M: f64 = 0.05;
/// Until then, such a breach starts at this time, which no run reaches.
pub(super) const NEVER_S: f64 = 1e12;

/// What starts such a breach. Its clones share its start.
#[derive(Clone)]
pub struct Trigger {
    /// How messages name the breach.
    pub what: String,
    /// The level.
    pub level_m: f64,
    /// The one at which it started, which a continued run's may differ from.
    pub reached_m: f64,
    /// Its place: the cells on both sides of its gap, and those of any bank that it cuts, in order.
    pub cells: Arc<[Cell]>,
    /// Those, and the cells that lead down from the gap to ground under the level.
    pub watched: Arc<[Watched]>,
    /// How long its fall takes.
    lasts_s: f64,
    /// When it starts. The solver finds that out.
    start_s: Arc<OnceLock<f64>>,
}

/// A cell whose water can start a breach.
#[derive(Clone, Copy)]
pub struct Watched {
    /// Which it is.
    pub cell: Cell,
    level_m: f64,
    /// Whether it is the lowest of a side that has no ground under the level. Any water there is over that level.
    is_foot: bool,
}

impl Watched {
    /// Whether water of some depth on a bed has reached the level. Other ground that is not under the level doesn't count.
    pub fn has_reached(&self, bed_m: f64, depth_m: f64) -> bool {
        let needed_m = self.level_m - bed_m;
        (self.is_foot || needed_m >= LEAST_DEPTH_M) && depth_m >= needed_m.max(LEAST_DEPTH_M)
    }
}

impl Trigger {
    /// `sides` has the cells that lead down from the gap on its left and on its right. It is `None` if no cell of either is
    /// under the level.
    pub(super) fn new(
        what: &str,
        [level_m, lasts_s]: [f64; 2],
        (gap, notch, sides): (&[Piece], &Notch, [Vec<[isize; 2]>; 2]),
        terrain: &Raster,
    ) -> Result<Option<Self>> {
        let beside = gap.iter().flat_map(|piece| piece.pass.face.between()).map(|[col, row]| [row, col]);
        let feet = notch.feet.iter().flatten().map(|(cell, _)| [cell.row as isize, cell.col as isize]);
        let own = BTreeSet::from_iter(beside.chain(feet).chain(notch.cuts.iter().map(|cut| cut.cell)));
        let on_grid = |&[row, col]: &[isize; 2]| {
            let (cell, grid) = (Cell { row: row as usize, col: col as usize }, terrain.grid());
            (cell.row < grid.rows && cell.col < grid.cols).then_some(cell)
        };
        let (mut beds, mut all, mut lowest) = (Survey::new(terrain), own.clone(), Vec::new());
        for side in sides {
            all.extend(side.iter().map(|&[col, row]| [row, col]));
            let heights = side.into_iter().map(|[col, row]| Ok((beds.height([col, row])?, [row, col])));
            let foot = heights.collect::<Result<Vec<_>>>()?.into_iter().min_by(|a, b| a.0.total_cmp(&b.0));
            lowest.extend(foot.filter(|foot| level_m - foot.0 < LEAST_DEPTH_M).map(|foot| foot.1));
        }
        let (mut watched, mut is_any_under) = (Vec::new(), false);
        for (place @ [row, col], cell) in all.iter().filter_map(|place| Some((*place, on_grid(place)?))) {
            is_any_under |= level_m - beds.height([col, row])? >= LEAST_DEPTH_M;
            watched.push(Watched { cell, level_m, is_foot: lowest.contains(&place) });
        }
        Ok(is_any_under.then(|| Self {
            what: what.to_owned(),
            level_m,
            reached_m: level_m,
            cells: own.iter().filter_map(on_grid).collect(),
            watched: watched.into(),
            lasts_s,
            start_s: Arc::default(),
        }))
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
