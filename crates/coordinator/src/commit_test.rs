//! The test that a save's parts fit together.

use std::collections::BTreeMap;

use ledgerline_core::manifest::Ack;
use ledgerline_core::{NodeId, Position};

/// The readers from whom some owner had heard more than their own cuts hold, with what it heard.
/// The owner may have dropped versions that such a reader would need after a restart from this save.
pub(crate) fn readers_behind(acks: &[&Ack]) -> BTreeMap<NodeId, Position> {
    let mut readers = BTreeMap::new();
    for &(reader, heard) in acks.iter().flat_map(|ack| &ack.heard) {
        if acks.get(usize::from(reader)).is_some_and(|ack| heard > ack.prefix) {
            readers.entry(reader).and_modify(|most: &mut Position| *most = heard.max(*most)).or_insert(heard);
        }
    }
    readers
}
