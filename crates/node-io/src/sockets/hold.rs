//! Progress for another machine waits to share a packet with the next version or want.
//!
//! A node tells its neighbours of its progress as it starts a task, and sends them rims as it ends one. A packet for
//! each would cost both machines, and delay the rims behind it.

use std::time::{Duration, Instant};

/// Progress waits for at most this long.
const LONGEST: Duration = Duration::from_millis(10);
/// It doesn't wait if it may free this much of the owner's memory.
const MOST_BYTES: usize = 512 << 10;
/// A version counts as at least this, since the owner's window bounds their number too.
const LEAST_VERSION_BYTES: usize = 256;

/// Whether one connection's progress is waiting.
#[derive(Default)]
pub struct Hold {
    since: Option<Instant>,
    /// The bytes of the versions that have arrived since the last write, and of one before it.
    bytes: usize,
    newest_bytes: usize,
}

impl Hold {
    pub fn arrived(&mut self, bytes: usize) {
        self.newest_bytes = bytes.max(LEAST_VERSION_BYTES);
        self.bytes += self.newest_bytes;
    }

    /// Has progress wait if it may, and says whether it does.
    pub fn begin(&mut self, now: Instant) -> bool {
        self.since = Some(self.since.unwrap_or(now));
        !self.is_over(now)
    }

    pub fn is_on(&self) -> bool {
        self.since.is_some()
    }

    /// Whether progress has waited for as long as it may.
    pub fn is_over(&self, now: Instant) -> bool {
        self.since.is_some_and(|since| now - since >= LONGEST || self.bytes >= MOST_BYTES)
    }

    /// The connection is being written.
    pub fn end(&mut self) {
        (self.since, self.bytes) = (None, self.newest_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_waits_for_a_short_time_and_never_when_it_frees_much() {
        let (mut hold, now) = (Hold::default(), Instant::now());
        hold.arrived(50_000);
        assert!(hold.begin(now) && hold.begin(now + LONGEST / 2));
        assert!(hold.is_over(now + LONGEST));
        hold.end();
        assert!(!hold.is_on() && !hold.is_over(now + 2 * LONGEST));

        (0..MOST_BYTES / LEAST_VERSION_BYTES).for_each(|_| hold.arrived(8));
        assert!(!hold.begin(now));
        hold.arrived(2 << 20);
        hold.end();
        assert!(!hold.begin(now), "a want has gone out between the version and its progress");
    }
}
