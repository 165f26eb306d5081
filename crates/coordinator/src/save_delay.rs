//! Putting off a save while the whole run waits for a few nodes.
//!
//! A save takes the cores that a replay needs, and the links that a shift's tiles need. Either way it slows the very nodes
//! that all others wait for.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_core::{NodeId, Position};

use crate::Time;
use crate::clock::Clock;

#[derive(Default)]
pub(crate) struct SaveDelay {
    /// The nodes that have yet to reach these prefixes.
    awaited: BTreeMap<NodeId, Position>,
    /// When saves go on in any case.
    until: Time,
}

impl SaveDelay {
    /// Lasts until these nodes have reached `prefix` too, or for `limit`.
    pub fn extend(&mut self, nodes: impl IntoIterator<Item = NodeId>, prefix: Position, now: Time, limit: Duration) {
        self.awaited.extend(nodes.into_iter().map(|node| (node, prefix)));
        self.until = self.until.max(now + limit);
    }

    pub fn advanced(&mut self, node: NodeId, prefix: Position) {
        if self.awaited.get(&node).is_some_and(|&needed| prefix >= needed) {
            self.awaited.remove(&node);
        }
    }

    pub fn lasts(&self, now: Time) -> bool {
        !self.awaited.is_empty() && now < self.until
    }

    pub fn is_over(&mut self, clock: &mut Clock) -> bool {
        if !self.awaited.is_empty() && clock.due(self.until) {
            self.awaited.clear();
        }
        self.awaited.is_empty()
    }
}
