//! A bound on the connections whose peers have yet to prove who they are.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

/// Enough for a whole cluster to dial at once.
const MOST: usize = 2048;

/// `End` is what the listener ends a connection with.
pub(crate) struct Unproved<End> {
    pub limit: usize,
    /// Oldest first.
    waiting: VecDeque<(IpAddr, End)>,
}

impl<End> Unproved<End> {
    /// Connections that take this many `descriptors` each get at most a quarter of the process's.
    pub fn new(descriptors: libc::rlim_t) -> Self {
        let mut files = libc::rlimit { rlim_cur: libc::RLIM_INFINITY, rlim_max: 0 };
        // SAFETY: the pointer is to a live value of the type that the call writes.
        unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &raw mut files) };
        let limit = usize::try_from(files.rlim_cur / 4 / descriptors).map_or(MOST, |limit| limit.min(MOST));
        Self { limit, waiting: VecDeque::new() }
    }

    /// Counts a new connection. Past the limit it returns one to end: the oldest of the address that has the most, so
    /// one peer can't shut out the others. Those that have proved themselves or closed are no longer `waiting`.
    pub fn admit(&mut self, from: IpAddr, end: End, is_waiting: impl Fn(&End) -> bool) -> Option<End> {
        if self.waiting.len() >= self.limit {
            self.waiting.retain(|(_, end)| is_waiting(end));
        }
        let crowded_out = if self.waiting.len() >= self.limit { self.take_oldest_of_most() } else { None };
        self.waiting.push_back((from, end));
        crowded_out
    }

    fn take_oldest_of_most(&mut self) -> Option<End> {
        let mut counts = HashMap::<_, usize>::new();
        self.waiting.iter().for_each(|(address, _)| *counts.entry(*address).or_default() += 1);
        let most = counts.values().max();
        let oldest = self.waiting.iter().position(|(address, _)| counts.get(address) == most)?;
        self.waiting.remove(oldest).map(|(_, end)| end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_address_with_the_most_connections_loses_its_oldest() {
        let mut unproved = Unproved { limit: 3, waiting: VecDeque::new() };
        let connections = [(3, "proved"), (1, "lone"), (2, "first"), (2, "second"), (2, "third"), (2, "fourth")];
        let ended = connections.map(|(host, end)| unproved.admit([10, 0, 0, host].into(), end, |&it| it != "proved"));
        assert_eq!(ended, [None, None, None, None, Some("first"), Some("second")]);
    }
}
