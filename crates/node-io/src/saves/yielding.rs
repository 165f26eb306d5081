//! Keeps a copy of a save from filling the queues that tiles must pass through.
//!
//! A copy that takes all of a link adds the queue's whole length to each of the run's trips, and makes it lose packets.
//! So a copy slows down while its round trips grow, and uses what the tiles leave.

use std::io::{self, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::loss::{self, Flight};

/// How often the rate is set. A queue counts only if it has stood for so long, since tiles come in bursts.
const LOOK_EVERY: Duration = Duration::from_millis(60);
/// Round trips may grow by this much, and by half of their least.
const QUEUE_ALLOWED: Duration = Duration::from_millis(6);
/// What a look makes of the rate, with a queue and without.
const FALL: f64 = 0.92;
const RISE: f64 = 1.05;
/// A copy keeps this part of its best rate. Tiles may fill a link by themselves, and saves must go on.
const LEAST: f64 = 0.6;
/// A limited copy writes so much at a time, and makes up for so much of a late wake.
const SLICE: Duration = Duration::from_millis(3);
const LEAST_SLICE: usize = 16 << 10;
const CATCH_UP: Duration = Duration::from_millis(8);

/// How the process's next copy begins.
static NEXT: Mutex<Option<Pace>> = Mutex::new(None);

/// Rates are in bytes a second.
#[derive(Clone, Copy, Default)]
struct Pace {
    limit: Option<f64>,
    /// The best rate that a look has found delivered.
    best: f64,
    /// The queue that the last look found.
    queue: Duration,
}

/// Sets the rate of one copy.
pub struct Yielding {
    pace: Pace,
    /// When the last look was, and how many bytes had been delivered by then.
    looked: Option<(Instant, u64)>,
    /// The shortest queue that a chunk has met since then.
    queue: Duration,
    /// When the next slice may be sent.
    due: Instant,
}

impl Yielding {
    pub fn new() -> Self {
        let pace = NEXT.lock().unwrap_or_default();
        Self { pace, looked: None, queue: Duration::ZERO, due: Instant::now() }
    }

    /// Call it before each chunk, with all of the copy's connections.
    pub fn look<'a>(&mut self, sockets: impl Iterator<Item = &'a TcpStream>) {
        let (now, flights) = (Instant::now(), Vec::from_iter(sockets.filter_map(loss::flight)));
        let delivered = flights.iter().map(|flight| flight.delivered).sum::<u64>();
        let (then, before) = *self.looked.get_or_insert((now, delivered));
        self.queue = self.queue.min(queue_met(&flights));
        if now >= then + LOOK_EVERY {
            self.pace.adjust(delivered.saturating_sub(before) as f64 / (now - then).as_secs_f64(), self.queue);
            (self.looked, self.queue) = (Some((now, delivered)), Duration::MAX);
            *NEXT.lock() = self.pace.of_next_copy();
        }
    }

    pub fn has_limit(&self) -> bool {
        self.pace.limit.is_some()
    }

    /// Writes a chunk, no faster than the limit.
    pub fn write(&mut self, stream: &mut impl Write, chunk: &[u8]) -> io::Result<()> {
        let Some(limit) = self.pace.limit else { return stream.write_all(chunk) };
        for slice in chunk.chunks(((limit * SLICE.as_secs_f64()) as usize).max(LEAST_SLICE)) {
            let now = Instant::now();
            std::thread::sleep(self.due.saturating_duration_since(now));
            self.due = self.due.max(now - CATCH_UP) + Duration::from_secs_f64(slice.len() as f64 / limit);
            stream.write_all(slice)?;
        }
        Ok(())
    }
}

impl Pace {
    /// A copy begins with the last one's limit, and so needs no full queue to find it. It inherits the best rate too.
    /// Its own would be no more than that limit, so each copy could fall to a part of the one before, without end.
    fn of_next_copy(self) -> Option<Self> {
        self.limit.map(|_| Self { queue: Duration::ZERO, ..self })
    }

    /// A look has found this rate `delivered`, and this `queue`.
    fn adjust(&mut self, delivered: f64, queue: Duration) {
        let is_draining = queue < std::mem::replace(&mut self.queue, queue).mul_f64(0.9);
        self.best = self.best.max(delivered);
        self.limit = match self.limit {
            // A copy that has waited for its disk, or for lost packets, has learnt nothing of the link.
            limit if delivered <= self.best * LEAST / 2.0 => limit,
            // A limit that holds nothing back is dropped.
            limit if queue <= QUEUE_ALLOWED => limit.map(|it| it * RISE).filter(|&it| it < self.best * 1.5),
            Some(limit) if is_draining => Some(limit),
            limit => Some((limit.unwrap_or(delivered).min(delivered) * FALL).max(self.best * LEAST)),
        };
    }
}

/// A queue on the way delays all the connections. A receiver that is slow to read delays only some.
fn queue_met(flights: &[Flight]) -> Duration {
    let trip = flights.iter().filter(|flight| flight.is_under_way).map(|flight| flight.trip).min();
    let least = flights.iter().map(|flight| flight.least_trip).min().unwrap_or_default();
    trip.unwrap_or_default().saturating_sub(least * 3 / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mean rate and the mean queue, in seconds, once a copy has settled on a link of rate 1 that `tiles` share.
    fn settled(tiles: f64) -> (f64, f64) {
        let (mut pace, mut queue, mut sums) = (Pace::default(), 0.0_f64, (0.0, 0.0));
        for look in 0..300 {
            let (offered, before) = (pace.limit.unwrap_or(4.0), queue);
            queue = (queue + (offered + tiles - 1.0) * LOOK_EVERY.as_secs_f64()).clamp(0.0, 0.05);
            let delivered = if queue > 0.0 { offered / (offered + tiles) } else { offered };
            pace.adjust(delivered, Duration::from_secs_f64(queue.min(before)));
            if look >= 100 {
                sums = (sums.0 + delivered / 200.0, sums.1 + queue / 200.0);
            }
        }
        sums
    }

    #[test]
    fn a_copy_takes_what_the_tiles_leave_and_keeps_the_queue_short() {
        for tiles in [0.0, 0.2, 0.4] {
            let (rate, queue) = settled(tiles);
            assert!(rate > 0.85 * (1.0 - tiles) && queue < 0.01, "beside {tiles}: {rate} and {queue}");
        }
    }

    #[test]
    fn a_copy_goes_on_beside_tiles_that_fill_the_link() {
        assert!(settled(1.0).0 > 0.3);
    }

    #[test]
    fn a_queue_that_stands_through_many_saves_starves_none_of_them() {
        let mut pace = Pace::default();
        for copy in 0..30 {
            for _ in 0..20 {
                pace.adjust(pace.limit.unwrap_or(1.0), 3 * QUEUE_ALLOWED);
            }
            assert_eq!(pace.limit, Some(LEAST), "copy {copy}");
            pace = pace.of_next_copy().unwrap();
        }
    }

    #[test]
    fn a_copy_that_meets_no_queue_loses_its_limit() {
        let mut pace = Pace { limit: Some(1.0), ..Pace::default() };
        (0..10).for_each(|_| pace.adjust(1.0, Duration::ZERO));
        assert_eq!(pace.limit, None);
    }
}
