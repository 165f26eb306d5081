//! Telling an election from a registry that has been put back to an earlier day.
//!
//! To a new leader the two look alike, if none of the run's processes is left. But a registry forgets nothing while most of
//! its voters stay up.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// The registry's voters at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voters {
    /// How many there are.
    pub count: usize,
    /// For each that is up, a random number that its agent drew when it started.
    pub boots: BTreeSet<u64>,
}

impl Voters {
    /// Whether most of them have been up without a break since `earlier`.
    pub(crate) fn have_lasted_since(&self, earlier: &Self) -> bool {
        2 * self.boots.intersection(&earlier.boots).count() > self.count.max(earlier.count)
    }
}
