//! Keeps waiting workers awake while tiles come from other machines.
//!
//! A virtual machine whose core sleeps has to get it back from its host, which takes milliseconds on a busy one. Rounds between
//! machines are often longer than a worker's usual patience. Workers then fall asleep in each, which makes the next longer still.
//! See journal/rounds-between-machines.md.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// How long it lasts after each such tile.
const VIGIL: Duration = Duration::from_millis(100);

/// That of this process.
pub static OWN: LazyLock<Wakefulness> = LazyLock::new(|| Wakefulness { born: Instant::now(), ends: AtomicU64::new(0) });

pub struct Wakefulness {
    born: Instant,
    /// In microseconds from then.
    ends: AtomicU64,
}

impl Wakefulness {
    /// A tile has come from another machine.
    pub fn renew(&self, now: Instant) {
        self.ends.store(self.clock(now + VIGIL), Relaxed);
    }

    /// How long a thread should wait awake, which would otherwise do so for the `usual` time.
    pub fn extend(&self, usual: Duration, now: Instant) -> Duration {
        if self.clock(now) < self.ends.load(Relaxed) { VIGIL } else { usual }
    }

    fn clock(&self, moment: Instant) -> u64 {
        moment.saturating_duration_since(self.born).as_micros() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_lasts_only_while_tiles_keep_coming() {
        let (born, usual) = (Instant::now(), VIGIL / 10);
        let wakefulness = Wakefulness { born, ends: AtomicU64::new(0) };
        assert_eq!(wakefulness.extend(usual, born), usual);
        wakefulness.renew(born + VIGIL);
        assert_eq!([3, 4].map(|halves| wakefulness.extend(usual, born + VIGIL * halves / 2)), [VIGIL, usual]);
    }
}
