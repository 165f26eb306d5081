//! The values of the program's choices. Each is in the record before any node gets it, so a task that is run again gives the same.

use std::collections::BTreeMap;

use ledgerline_core::control::{Choice, Order};
use ledgerline_core::{NodeId, Position};

use crate::run::Run;

/// Those that the save lacks, by their tasks' positions.
pub(crate) type Choices = BTreeMap<Position, Choice>;

/// Answers a node with the first value that any process has proposed at this place of this list.
pub(crate) fn proposed(run: &mut Run, node: NodeId, proposal: Choice) {
    if run.record.choices.get(&proposal.position).is_none_or(|known| known.list != proposal.list) {
        run.record.choices.insert(proposal.position, proposal);
        run.outbox.record_changed();
    }
    run.order(node, Order::Chosen(run.record.choices[&proposal.position]));
}

/// Every node had walked to `position` in a save that has committed. A choice's read follows its task, and a walk that is
/// beyond that has the value in its log.
pub(crate) fn saved(run: &mut Run, position: Position) {
    run.record.choices = run.record.choices.split_off(&position.saturating_sub(1));
}
