//! What agents and clients keep, so that they can tell a registry that has gone back in time.

use serde::{Deserialize, Serialize};

/// A leader of a registry: its term, and its disk's id. Later ones are greater.
pub type Reign = (u64, u64);

/// A leader's word that an entry of its log is committed. Only the registry looks inside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    /// The registry's identity.
    pub group: u64,
    /// The last entry that confirmed work: who wrote it, and its index.
    pub entry: (Reign, u64),
    /// Every later leader has the entry.
    pub by: Reign,
}

impl Confirmation {
    /// Replaces what is `known`, unless that is of the same registry and says as much. Says whether it did.
    pub fn renew(self, known: &mut Option<Self>) -> bool {
        let is_news = known.is_none_or(|old| old.group != self.group || (self.entry, old.by) > (old.entry, self.by));
        if is_news {
            *known = Some(self);
        }
        is_news
    }
}
