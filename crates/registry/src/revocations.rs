//! Numbering each modeler's revocations, so that one which the registry has lost differs from one that the admin has lifted.

use std::collections::BTreeMap;

use ledgerline_core::protocol::Protocol;

use crate::Registry;

/// Some modelers, each with the number of their latest revocation.
pub type Revocations = BTreeMap<String, u64>;

impl Registry {
    pub(crate) fn set_revoked(&mut self, name: String, is_revoked: bool) {
        let times = self.times_revoked(&name) + u64::from(is_revoked);
        if self.counts_revocations() && times > 0 {
            self.times_revoked.insert(name.clone(), times);
        }
        _ = if is_revoked { self.revoked.0.insert(name) } else { self.revoked.0.remove(&name) };
    }

    /// Whether all voters count them.
    pub fn counts_revocations(&self) -> bool {
        self.protocol() >= Protocol::OF_0_8
    }

    /// One that still stands from before they were counted is the first.
    fn times_revoked(&self, name: &str) -> u64 {
        self.times_revoked.get(name).copied().unwrap_or(self.revoked.0.contains(name).into())
    }

    /// The [`Revocations`] that stand.
    pub fn revocations(&self) -> impl Iterator<Item = (String, u64)> {
        self.revoked.0.iter().map(|name| (name.clone(), self.times_revoked(name)))
    }

    /// Whether the modeler is let in only because this registry has never had the revocation of this number.
    pub fn has_lost_revocation(&self, name: &str, number: u64) -> bool {
        !self.revoked.0.contains(name) && number > self.times_revoked(name)
    }
}
