//! Which blocks have to wake because water may come to a culvert or a pump. Until then a structure costs nothing.
//!
//! Water moves through a culvert no faster than over the ground, and surveys see it there. But the level at a mouth is handed
//! along the whole barrel, whose blocks must therefore be awake. A pump's water leaps to its outlet, from where it may
//! come to another pump before any survey has seen it.

use std::collections::VecDeque;

use ledgerline_flood_io::Window;

use crate::clock::LONG_BATCH;
use crate::dealer::Dealer;
use crate::kernel::CYCLE;
use crate::{Model, survey};

/// The blocks that water may have come to.
pub struct Reach {
    /// For each block that it may, 1 plus the pumps that it could still pass unseen. It is empty if no structure can sleep.
    leaps: Vec<usize>,
}

impl Reach {
    /// Before there is any water.
    pub fn new(model: &Model) -> Self {
        let is_needless = model.settings.rains || model.chains.all.is_empty() && model.pumps.parts.first.is_empty();
        Self { leaps: vec![0; if is_needless { 0 } else { model.settings.layout.blocks().len() }] }
    }

    /// Takes in blocks that water can come to over the ground before a survey has had its effect.
    pub fn extend(&mut self, model: &Model, near: impl Iterator<Item = usize>, dealer: &mut Dealer) {
        if self.leaps.is_empty() {
            return;
        }
        let (Model { scenario, chains, pumps, .. }, layout) = (model, model.settings.layout);
        // A pump that is running delivers at once. The first water through any other takes more than a cycle.
        let most = 2 + 2 * LONG_BATCH / CYCLE;
        let mut left = VecDeque::from_iter(near.filter(|&index| self.leaps[index] < most).map(|index| (index, most)));
        while let Some((index, leaps)) = left.pop_front() {
            let (block, before) = (layout.nth(index), self.leaps[index]);
            if before >= leaps {
                continue;
            }
            self.leaps[index] = leaps;
            if before == 0 {
                dealer.expect(index, 0.0);
                let barrels = chains.opening_into(&block).flat_map(|chain| &chain.cells);
                barrels.for_each(|cell| dealer.expect(layout.holding(cell.row, cell.col).index, 0.0));
            }
            for pump in pumps.parts.own(&block).filter_map(|number| scenario.pumps.get(number)) {
                let Some(outlet) = pump.outlet else { continue };
                let outruns_the_ground =
                    outlet.row.abs_diff(pump.intake.row).max(outlet.col.abs_diff(pump.intake.col)) > CYCLE;
                if leaps == most || outruns_the_ground {
                    left.extend(survey::blocks_far(model, Window::around([outlet])).map(|index| (index, leaps - 1)));
                }
            }
        }
    }
}
