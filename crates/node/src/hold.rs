//! Holding the walk at a stop, while the coordinator finds a position from which all walks can take new shares.

use ledgerline_core::control::{Role, RunLayout};
use ledgerline_core::walk::{Walk, stop_after};
use ledgerline_core::{Position, Rule};

use crate::{Named, Node, Wait};

#[derive(Default)]
pub(crate) struct Hold {
    /// The last stop that the walk has been let through.
    passed: Position,
    /// The stop at which it must wait.
    pub at: Option<Position>,
}

impl<K: Named> Node<K> {
    /// Ask this before each [stop](crate::Walker::stop), and again after any wait that it returns.
    pub fn before_stop(&mut self, walk: &mut Walk) -> Option<Wait> {
        if !self.phase.computes() {
            return None;
        }
        if self.hold.at.is_some_and(|at| walk.position() >= at) {
            return Some(Wait::Release);
        }
        walk.follow(&self.started().layout);
        self.hold.passed = walk.position();
        None
    }

    pub(crate) fn hold(&mut self) {
        if self.phase.computes() {
            // Rule 21: the restored cut was made with the old shares.
            let saved = if self.config.engine.rules.on(Rule::ShiftBeyondSavedCuts) { self.started().walked } else { 0 };
            self.hold.at = Some(stop_after(self.hold.passed.max(saved)));
        }
    }

    /// A layout that lacks one of the node's shifts is from a stale record, and the node's status will expose that.
    pub(crate) fn release(&mut self, layout: RunLayout) {
        let start = self.start.as_mut().filter(|start| start.role == Role::Compute && start.layout.leads_to(&layout));
        if let Some(start) = start {
            if start.layout != layout {
                self.lead.shifted();
            }
            (start.layout, self.hold.at) = (layout, None);
            self.report_status(self.status());
        }
    }
}
