//! Early parts that are kept, but not yet shown: no other node has walked as far as their exports.
//!
//! They may have come of a call that only their own node has made. Keeping them can't wait for the other walks, since a
//! node seals no save until its parts are kept.

use std::collections::BTreeMap;

use ledgerline_core::control::Mark;
use ledgerline_core::{NodeId, Position};
use serde::{Deserialize, Serialize};

use crate::run::Run;

/// Those of a run, by their numbers.
pub(crate) type Unconfirmed = BTreeMap<u64, Part>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    node: NodeId,
    /// How far another walk must agree. There is none once the run has gone another way there.
    position: Option<Position>,
    /// The hash of its walk at that position, if that was known.
    hash: Option<u64>,
}

/// A node hands in a part with exports up to `position`.
pub(crate) fn exported(run: &mut Run, node: NodeId, part: u64, position: Position) {
    if run.layout().nodes() > 1 && !run.walks.is_agreed(node, position) && !run.record.unconfirmed.contains_key(&part) {
        let mark = run.walks.mark_from(position);
        let (position, hash) = (Some(mark.map_or(position, |it| it.position)), mark.map(|it| it.hash));
        run.record.unconfirmed.insert(part, Part { node, position, hash });
        run.outbox.record_changed();
    }
}

/// Some walk has passed these marks. After a resume, all may agree on a list that is not the one that a part came of.
pub(crate) fn compare(run: &mut Run, marks: &[Mark]) {
    for part in run.record.unconfirmed.values_mut() {
        if marks.iter().any(|it| Some(it.position) == part.position && part.hash.is_some_and(|hash| hash != it.hash)) {
            part.position = None;
            run.outbox.record_changed();
        }
    }
}

/// Lets the parts be shown on which walks have come to agree.
pub(crate) fn confirm(run: &mut Run) {
    let is_agreed = |_: &_, part: &mut Part| part.position.is_some_and(|it| run.walks.is_agreed(part.node, it));
    if run.record.unconfirmed.extract_if(.., is_agreed).count() > 0 {
        run.outbox.record_changed();
    }
}
