//! When batches may be long.
//!
//! A survey takes about five trips between machines to have its effect, and a usual batch hides only two. A long one hides
//! them all, but is planned from older news. So it is for a signal that has been as expected for a while. See journal/long-batches.md.

use serde::{Deserialize, Serialize};

/// The steps of a long batch.
pub const LONG_BATCH: usize = 128;
/// A signal is a surprise if it is this many times the one that was lately seen.
const SURPRISE: f64 = 1.03;
/// Batches may be long after so many steps without one.
const CALM_STEPS: usize = 1024;

/// How long the signal has held no surprise.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Calm {
    /// Up to the newest batch that plans go by.
    steps: usize,
    /// Whether that was enough when the last batch was planned.
    was_enough: bool,
}

impl Calm {
    /// Takes in a batch whose signal was this multiple of the one that had lately been seen.
    pub fn learn(&mut self, steps: usize, growth: f64) {
        self.steps = if growth > SURPRISE { 0 } else { CALM_STEPS.min(self.steps + steps) };
    }

    /// Whether the batch that is being planned may be long. That takes a batch's notice, in which more blocks wake.
    pub fn plan(&mut self) -> bool {
        let is_enough = self.is_enough();
        std::mem::replace(&mut self.was_enough, is_enough) && is_enough
    }

    /// Whether the next batch could be long, whatever is learnt before it is planned.
    pub fn has_given_notice(self) -> bool {
        self.was_enough
    }

    /// Whether either of the next two that plans know nothing of could be.
    pub fn is_enough(self) -> bool {
        self.steps >= CALM_STEPS
    }
}
