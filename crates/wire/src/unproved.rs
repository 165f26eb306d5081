//! A bound on the connections whose peers have yet to prove who they are.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

/// Enough for a whole cluster to dial at once.
const MOST: usize = 2048;

pub(crate) struct Unproved {
    limit: usize,
    /// One more than the limit, for the connection that takes another's place.
    places: Arc<Semaphore>,
    /// Oldest first. Dropping a sender ends its connection, and one that has proved itself drops the receiver.
    waiting: VecDeque<(IpAddr, oneshot::Sender<()>)>,
}

impl Unproved {
    /// They get at most a quarter of the process's descriptors.
    pub fn new() -> Self {
        let mut files = libc::rlimit { rlim_cur: libc::RLIM_INFINITY, rlim_max: 0 };
        // SAFETY: the pointer is to a live value of the type that the call writes.
        unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &raw mut files) };
        Self::of(usize::try_from(files.rlim_cur / 4).map_or(MOST, |limit| limit.min(MOST)))
    }

    fn of(limit: usize) -> Self {
        Self { limit, places: Arc::new(Semaphore::new(limit + 1)), waiting: VecDeque::new() }
    }

    /// Waits until the connections that were crowded out have closed. The next keeps this until it is proved or closed.
    pub async fn place(&self) -> OwnedSemaphorePermit {
        self.places.clone().acquire_owned().await.expect("it is never closed")
    }

    /// Counts a new connection, which must close once the result ends. Past the limit that happens to the oldest of the
    /// address that has the most, so one peer can't shut out the others.
    pub fn admit(&mut self, from: IpAddr) -> oneshot::Receiver<()> {
        if self.waiting.len() >= self.limit {
            self.waiting.retain(|(_, end)| !end.is_closed());
        }
        if self.waiting.len() >= self.limit {
            let mut counts = HashMap::<_, usize>::new();
            self.waiting.iter().for_each(|(address, _)| *counts.entry(*address).or_default() += 1);
            let most = counts.values().max();
            let oldest = self.waiting.iter().position(|(address, _)| counts.get(address) == most);
            oldest.and_then(|index| self.waiting.remove(index));
        }
        let (end, ended) = oneshot::channel();
        self.waiting.push_back((from, end));
        ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_address_with_the_most_connections_loses_its_oldest() {
        let mut unproved = Unproved::of(3);
        drop(unproved.admit([10, 0, 0, 3].into()));
        let ends = [1, 2, 2, 2, 2].map(|host| unproved.admit([10, 0, 0, host].into()));
        assert_eq!(
            ends.map(|mut end| end.try_recv() == Err(oneshot::error::TryRecvError::Closed)),
            [false, true, true, false, false]
        );
    }
}
