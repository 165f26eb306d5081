//! Lets one worker at a time run short Python kernels.
//!
//! Workers that share the GIL hand it over at every NumPy call, and a handover takes longer than a short kernel does.
//! So they queue for a plain lock first, which a busy worker can take again at once.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A run that is quicker than this makes a kernel short. Contention only ever adds time, so it can't cause that.
const SHORT: Duration = Duration::from_micros(100);
/// A run that is slower than this makes it long again.
const LONG: Duration = Duration::from_micros(400);
/// A worker waits no longer than this for its turn, in case a short kernel has turned out long.
const PATIENCE: Duration = Duration::from_millis(20);

static TURN: Mutex<()> = Mutex::new(());

/// Whether one kernel's runs have been short.
#[derive(Default)]
pub struct Pace(AtomicBool);

impl Pace {
    pub fn run<V>(&self, kernel: impl FnOnce() -> V) -> V {
        let was_short = self.0.load(Relaxed);
        let _turn = was_short.then(|| TURN.try_lock_for(PATIENCE));
        let began = Instant::now();
        let outcome = kernel();
        if (began.elapsed() < if was_short { LONG } else { SHORT }) != was_short {
            self.0.store(!was_short, Relaxed);
        }
        outcome
    }
}
