//! Holds each action back until the record that it depends on is durable.
//!
//! So no node ever acts on an incarnation, a save number or a commit that the next leader won't know of.

use std::mem::take;

use crate::{Action, Record};

#[derive(Default)]
pub(crate) struct Outbox {
    /// Actions since the last `Persist`.
    fresh: Vec<Action>,
    /// Whether the record has changed since the last `Persist`.
    changed: bool,
    /// The actions that wait for the `Persist` in flight, and its record's count of saved tasks.
    in_flight: Option<(Vec<Action>, u64)>,
    ready: Vec<Action>,
    /// The most saved tasks in any durable record.
    pub tasks_saved: u64,
}

impl Outbox {
    pub fn push(&mut self, action: Action) {
        self.fresh.push(action);
    }

    /// Queues an action that depends on no record.
    pub fn push_now(&mut self, action: Action) {
        self.ready.push(action);
    }

    /// Queues such an action ahead of all others.
    pub fn push_first(&mut self, action: Action) {
        self.ready.insert(0, action);
    }

    pub fn record_changed(&mut self) {
        self.changed = true;
    }

    /// Whether every change to the record is durable.
    pub fn is_durable(&self) -> bool {
        !self.changed && self.in_flight.is_none()
    }

    pub fn persisted(&mut self) {
        if let Some((held, tasks_saved)) = self.in_flight.take() {
            self.ready.extend(held);
            self.tasks_saved = self.tasks_saved.max(tasks_saved);
        }
    }

    /// Drops whatever still waits for a record.
    pub fn close(&mut self) {
        self.fresh.clear();
        self.in_flight = None;
        self.changed = false;
    }

    pub fn drain(&mut self, record: impl FnOnce() -> Record) -> Vec<Action> {
        if self.in_flight.is_none() {
            if take(&mut self.changed) {
                let record = record();
                self.in_flight = Some((take(&mut self.fresh), record.tasks_saved()));
                self.ready.push(Action::Persist(record.into()));
            } else {
                self.ready.append(&mut self.fresh);
            }
        }
        self.drain_ready()
    }

    /// The actions that depend on no record, or on one that is durable.
    pub fn drain_ready(&mut self) -> Vec<Action> {
        take(&mut self.ready)
    }
}
