//! What is known, apart from any log, of the work that a group has confirmed.
//!
//! Disks that were put back look just as they once rightly did. But a leader gives a [`Confirmation`] to its agents and
//! clients, they show it to the next, and members pass it on. No member goes on from a log that lacks it.

use ledgerline_wire::confirmation::{Confirmation, Reign};
use serde::{Deserialize, Serialize};

use crate::LogId;

/// An entry's id as a [`Confirmation`] has it. The order is the same.
pub(crate) fn place(id: LogId) -> (Reign, u64) {
    ((id.leader_id.term, id.leader_id.node_id), id.index)
}

/// Every request and summary carries its sender's.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Evidence {
    pub confirmed: Option<Confirmation>,
    /// The admin has given up what no disk has of the work up to this.
    pub given_up: Option<Confirmation>,
}

impl Evidence {
    /// What the log of `group` must hold.
    pub fn owed(&self, group: Option<u64>) -> Option<Confirmation> {
        let is_given_up =
            |it: &Confirmation| self.given_up.is_some_and(|last| last.group == it.group && last.entry >= it.entry);
        self.confirmed.filter(|it| Some(it.group) == group && !is_given_up(it))
    }

    /// Adds what `other` says of `group`, and says whether any of it is new.
    pub fn add(&mut self, other: Self, group: Option<u64>) -> bool {
        let renew = |new: Option<Confirmation>, known| new.is_some_and(|it| Some(it.group) == group && it.renew(known));
        renew(other.confirmed, &mut self.confirmed) | renew(other.given_up, &mut self.given_up)
    }
}
