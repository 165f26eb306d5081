//! Simulated time, and the events that wait for it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::dice::Micros;

/// An event that is due. Those due at one time come in the order in which they were first scheduled.
pub struct Due<E> {
    order: u64,
    pub event: E,
}

pub struct Clock<E> {
    pub now: Micros,
    queue: BinaryHeap<Reverse<(Micros, u64, usize)>>,
    events: Vec<Option<E>>,
    free: Vec<usize>,
    scheduled: u64,
}

impl<E> Clock<E> {
    pub fn new() -> Self {
        Self { now: 0, queue: BinaryHeap::new(), events: Vec::new(), free: Vec::new(), scheduled: 0 }
    }

    pub fn at(&mut self, time: Micros, event: E) {
        self.scheduled += 1;
        self.put_off(time, Due { order: self.scheduled, event });
    }

    pub fn after(&mut self, delay: Micros, event: E) {
        self.at(self.now + delay, event);
    }

    /// Schedules an event on a stream, behind those already on it. `last` is the stream's latest arrival.
    pub fn in_order(&mut self, last: &mut Micros, delay: Micros, event: E) {
        *last = (self.now + delay).max(*last);
        self.at(*last, event);
    }

    /// Puts an event back. It keeps its place among others that are put off to the same time.
    pub fn put_off(&mut self, time: Micros, due: Due<E>) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[slot] = Some(due.event);
        self.queue.push(Reverse((time.max(self.now), due.order, slot)));
    }

    /// Advances to the next event.
    pub fn advance(&mut self) -> Option<Due<E>> {
        let Reverse((time, order, slot)) = self.queue.pop()?;
        self.now = time;
        self.free.push(slot);
        Some(Due { order, event: self.events[slot].take()? })
    }
}
