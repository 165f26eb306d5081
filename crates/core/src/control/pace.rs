//! How fast a machine computes.

use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How long a machine runs a fixed loop, to show its speed with no kernel's help.
pub const CHECKUP_TIME: Duration = Duration::from_millis(200);

/// How fast a node's workers run, whatever its kernels do. All numbers only grow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    /// The time in the kernels that were sampled.
    pub nanos: u64,
    /// The part of that time in which they had a core.
    #[serde(default)]
    pub given: u64,
    /// How many thousandths of a fixed loop the processor could have run in that part.
    pub work: u64,
}

impl Pace {
    /// What has been added since `earlier`.
    #[must_use]
    pub fn since(self, earlier: Self) -> Self {
        Self {
            nanos: self.nanos.saturating_sub(earlier.nanos),
            given: self.given.saturating_sub(earlier.given),
            work: self.work.saturating_sub(earlier.work),
        }
    }

    /// The work in a nanosecond, if there was any.
    pub fn speed(self) -> Option<f64> {
        (self.work > 0 && self.nanos > 0).then(|| self.work as f64 / self.nanos as f64)
    }

    /// The part of their time in which the kernels had a core.
    pub fn part_given(self) -> f64 {
        self.given as f64 / self.nanos.max(1) as f64
    }
}

impl AddAssign for Pace {
    fn add_assign(&mut self, more: Self) {
        *self = Self { nanos: self.nanos + more.nanos, given: self.given + more.given, work: self.work + more.work };
    }
}
