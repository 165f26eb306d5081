//! The limits that an admin may set on what users keep, and what runs really take.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// By default there are none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// The most bytes for each user who has no quota of their own.
    pub quota: Option<u64>,
    /// Those who have.
    pub quotas: BTreeMap<String, u64>,
    /// For how long a complete run is kept.
    pub results_age: Option<Duration>,
}

/// A change to the [`Limits`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Limit {
    /// Sets or lifts this user's own quota, or else the one for all others.
    Quota(Option<String>, Option<u64>),
    /// Sets or lifts the age.
    ResultsAge(Option<Duration>),
}

impl Limits {
    /// The quota that binds this user.
    pub fn quota_of(&self, user: &str) -> Option<u64> {
        self.quotas.get(user).copied().or(self.quota)
    }

    /// Makes the change.
    pub fn set(&mut self, limit: Limit) {
        match limit {
            Limit::Quota(Some(user), Some(bytes)) => _ = self.quotas.insert(user, bytes),
            Limit::Quota(Some(user), None) => _ = self.quotas.remove(&user),
            Limit::Quota(None, bytes) => self.quota = bytes,
            Limit::ResultsAge(age) => self.results_age = age,
        }
    }
}

/// What a run takes of some machines, as their agents have measured it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// The bytes on disk.
    pub disk: u64,
    /// The memory that its processes have written to.
    pub memory: u64,
}
