//! Banks that have deep water on both sides when they are breached.
//!
//! Water keeps its depth as the ground falls. If such a bank goes faster than water can follow, it leaves a hollow, which
//! fills from both sides and splashes above the flood. See journal/bug-a-drowned-bank-splashes.md.

use super::Breach;
use super::banks::{BANK_M, Survey};
use super::gaps::Piece;
use crate::scenario::{Initial, Scenario};
use crate::{Error, Result};

/// A fall makes no splash if a wave can cross the bank so many times while it lasts.
const CROSSINGS: f64 = 30.0;
/// Nor does it if the water on one side is under this share of the other's depth.
const DROWNED_SHARE: f64 = 0.5;
const GRAVITY: f64 = 9.81;

impl Scenario {
    /// Refuses a breach that is too quick for the first water on its two sides.
    pub(super) fn refuse_a_splash(
        &self,
        Breach { during_s, crest_m, bank, .. }: &Breach,
        gap: &[Piece],
        survey: &mut Survey,
        refuse: impl Fn(String) -> Error,
    ) -> Result<()> {
        let from_s = self.continue_from.as_ref().map_or(0.0, |state| state.time_s());
        let is_in_the_run = during_s.end > 0.0 && (from_s..self.duration_s).contains(&during_s.start);
        let Some(floor_m) = crest_m.filter(|_| is_in_the_run && !bank.is_empty()) else { return Ok(()) };
        let cell_m = self.terrain.grid().cell_m();
        let gap_m = gap.iter().map(|piece| piece.pass.face.length_m).sum::<f64>().max(cell_m);
        let height_m = bank.iter().map(|cut| cut.from_m - cut.to_m).fold(BANK_M, f64::max);
        let crossing_s = bank.len() as f64 * cell_m * cell_m / gap_m / (GRAVITY * height_m).sqrt();
        let calm_s = (CROSSINGS * crossing_s / 10.0).ceil() * 10.0;
        let is_quick = (during_s.end - during_s.start) * (1.0 + 1e-6) < calm_s;
        let Some((feet, floor_m)) = survey.feet(gap, floor_m)?.filter(|_| is_quick) else { return Ok(()) };
        let [one_m, other_m] = feet.map(|cell| match &self.initial {
            Initial::Dry => Ok(0.0),
            Initial::Level(level_m) => Ok(level_m - floor_m),
            Initial::Depth(depths) => Result::<f64>::Ok(self.terrain.at(cell)? + depths.at(cell)? - floor_m),
        });
        let (one_m, other_m) = (one_m?, other_m?);
        if one_m.min(other_m) > (DROWNED_SHARE * one_m.max(other_m)).max(BANK_M) {
            return Err(refuse(format!(
                "takes away a bank that has water {one_m:.1} m and {other_m:.1} m deep on its two sides, faster than \
                 that water can follow. The hollow would splash above the flood. Give it `duration_s = {calm_s}` or more"
            )));
        }
        Ok(())
    }
}
