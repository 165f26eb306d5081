//! Banks that have deep water on both sides when they are breached.
//!
//! Water keeps its depth as the ground falls. If such a bank went faster than water can follow, it would leave a hollow,
//! which fills from both sides and splashes above the flood. So it falls slowly, whatever its breach says. A dam, with
//! little water below it, makes no splash and goes as it is told. See journal/bugs/solver/a-drowned-bank-splashes.md.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use super::Breach;
use super::banks::{BANK_M, Notch};
use super::gaps::Piece;
use crate::{Cell, Grid};

/// A fall makes no splash if a wave can cross the bank so many times while it lasts.
const CROSSINGS: f64 = 30.0;
/// Nor does it if the water on one side is under this share of the other's depth.
const DROWNED_SHARE: f64 = 0.5;
const GRAVITY: f64 = 9.81;

/// What a breach has if it would be too quick for a drowned bank.
#[derive(Clone)]
pub struct Drowning {
    /// The cell at each foot of the bank, with the height of its ground over the notch's floor.
    pub feet: [(Cell, f64); 2],
    /// How long the bank takes to fall if it is drowned.
    calm_s: f64,
    /// Whether it is. The solver finds that out as the breach begins.
    verdict: Arc<OnceLock<bool>>,
}

impl Drowning {
    /// That of a breach, if it needs one. An opening that is whole from the start doesn't.
    pub(super) fn of(notch: &Notch, gap: &[Piece], during_s: &Range<f64>, grid: &Grid) -> Option<Drowning> {
        let (feet, bank) = (notch.feet.filter(|_| during_s.end > 0.0)?, &notch.cuts);
        let gap_m = gap.iter().map(|piece| piece.pass.face.length_m).sum::<f64>().max(grid.cell_m());
        let across_m = bank.len() as f64 * grid.cell_m() * grid.cell_m() / gap_m;
        let height_m = bank.iter().map(|cut| cut.from_m - cut.to_m).fold(BANK_M, f64::max);
        let calm_s = (CROSSINGS * across_m / (GRAVITY * height_m).sqrt()).ceil();
        (during_s.end < during_s.start + calm_s).then(|| Drowning { feet, calm_s, verdict: Arc::default() })
    }

    /// Whether the bank is drowned, once that is known.
    pub fn verdict(&self) -> Option<bool> {
        self.verdict.get().copied()
    }

    /// Settles that by the depths at its feet, unless it is settled.
    pub fn judge(&self, depths_m: [f64; 2]) {
        let [one_m, other_m] = [0, 1].map(|side| self.feet[side].1 + depths_m[side]);
        self.verdict.get_or_init(|| one_m.min(other_m) > (DROWNED_SHARE * one_m.max(other_m)).max(BANK_M));
    }

    /// Gives it a verdict of its own, or none yet, whatever its clones have.
    pub fn reset(&mut self, verdict: Option<bool>) {
        self.verdict = Arc::new(verdict.map_or_else(OnceLock::new, OnceLock::from));
    }
}

impl Breach {
    /// When its bank starts to fall, and when that has fallen.
    pub fn fall_s(&self) -> Range<f64> {
        let drowning = self.drowning.as_ref().filter(|drowning| drowning.verdict() == Some(true));
        let Range { start, end } = self.when_s();
        start..drowning.map_or(end, |drowning| start + drowning.calm_s)
    }
}
