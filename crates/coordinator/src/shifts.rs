//! Changing the shares from a position onward, while every node keeps its state.
//!
//! ```text
//! Order::Hold -> each node names its walk's next stop -> the last of those goes into the record -> Order::Release
//! ```
//!
//! No walk or saved cut is beyond that position, so all that has happened so far is also right in the new layout.

use std::mem::take;

use ledgerline_core::Position;
use ledgerline_core::control::{Order, RunLayout};
use ledgerline_core::walk::shift_position;

use crate::run::{Change, Run};

#[derive(Default)]
pub(crate) struct Shifts {
    /// The shares to shift to.
    wanted: Option<RunLayout>,
    /// Whether the walks have been told to hold.
    holding: bool,
    /// Whether a hold can't be relied on, and some walk may still wait for its release.
    disturbed: bool,
}

impl Shifts {
    pub fn want(&mut self, shares: RunLayout) {
        self.wanted = Some(shares);
    }

    /// While this holds no save begins, so that no part of a save is cut beyond a shift that it doesn't name.
    pub fn is_under_way(&self) -> bool {
        self.wanted.is_some()
    }

    /// A machine may have missed orders, or an earlier leader may have left its walks held.
    pub fn repeat_orders(&mut self) {
        self.disturbed = true;
    }

    /// The new shares may not suit the machines any more. Says whether it gives any up.
    pub fn node_restarted(&mut self) -> bool {
        self.disturbed |= self.holding;
        self.wanted.take().is_some()
    }

    pub fn poll(&mut self, run: &mut Run, is_saving: bool) {
        // A process that has been added since the hold would never answer its probe.
        self.disturbed |= self.holding && !run.nodes.all_running();
        // A record may be from before the run began, though walks are held. They are released once it has caught up.
        if run.has_begun() && take(&mut self.disturbed) {
            self.release(run);
        }
        let Some(shares) = &self.wanted else { return };
        if !self.holding && !is_saving && run.has_begun() && run.nodes.all_running() {
            self.holding = true;
            run.broadcast(Order::Hold);
            run.probe();
        } else if self.holding && run.is_probed() {
            let stops: Option<Vec<Position>> =
                (0..run.layout().nodes()).map(|node| run.nodes[node].status.holds_at).collect();
            let last = stops.and_then(|stops| stops.into_iter().chain(run.layout().shifts()).max());
            if let Some(position) = last.map(shift_position) {
                if run.record.save.is_some() {
                    run.record.saved_layout.shift(position, shares);
                }
                run.record.layout.shift(position, shares);
                run.note(Change::Shifted(position));
                // By this number, a record from before the shift is found to be stale.
                run.probe();
            }
            self.wanted = None;
            self.release(run);
        }
    }

    fn release(&mut self, run: &mut Run) {
        self.holding = false;
        run.broadcast(Order::Release(run.layout().clone()));
    }
}
