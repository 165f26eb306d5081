//! The time as the driver last gave it, and when the coordinator must next be polled.

use std::time::Duration;

use crate::Time;

pub(crate) struct Clock {
    now: Time,
    deadline: Option<Time>,
}

impl Clock {
    /// A clock that asks for a poll at once.
    pub fn new(now: Time) -> Self {
        Self { now, deadline: Some(now) }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn advance(&mut self, now: Time) {
        self.now = now;
    }

    /// Each poll works its deadline out anew.
    pub fn begin_poll(&mut self, now: Time) {
        *self = Self { now, deadline: None };
    }

    pub fn deadline(&self) -> Option<Time> {
        self.deadline
    }

    /// Whether `time` has come. If not, a poll is due then.
    pub fn due(&mut self, time: Time) -> bool {
        if time > self.now {
            self.wake_at(time);
        }
        time <= self.now
    }

    pub fn wake_at(&mut self, time: Time) {
        self.deadline = Some(self.deadline.map_or(time, |deadline| deadline.min(time)));
    }
}

/// Exponential backoff: `base` doubled `times` times, short of overflow.
pub(crate) fn doubled(base: Duration, times: u32) -> Duration {
    base * (1 << times.min(10))
}
