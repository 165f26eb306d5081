//! The actions that the driver has yet to take out.

use std::collections::VecDeque;

use ledgerline_core::control::{Mark, Report};

use crate::Action;

#[derive(Default)]
pub(crate) struct Outbox {
    actions: VecDeque<Action>,
    /// Marks that go with the next report.
    pub marks: Vec<Mark>,
}

impl Outbox {
    pub fn push(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    #[inline]
    pub fn pop(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Queues a report, after any marks: a walk that differs explains most other trouble.
    pub fn report(&mut self, report: Report) {
        if !self.marks.is_empty() {
            self.actions.push_back(Action::Report(Report::Marks(std::mem::take(&mut self.marks))));
        }
        self.push(Action::Report(report));
    }

    pub fn exit_with(&mut self, report: Report) {
        self.report(report);
        self.push(Action::Exit);
    }
}
