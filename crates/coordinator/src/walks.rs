//! Checks that all nodes walk the same list.

use std::collections::BTreeMap;

use ledgerline_core::control::{Mark, WalkEnd};
use ledgerline_core::{NodeId, Position};

/// The most marks kept. Dropping old ones can only make a difference show later, since each hash covers all before.
const MARKS_KEPT: usize = 4096;

pub(crate) const ADVICE: &str = "Every node must declare the same tiles and tasks in the same order: don't let them \
     depend on the order of a hash map or set, a clock, random numbers, or the machine. First values must be the \
     same on every node too: seed each generator";

/// The part of the list that is done, by its tasks if its end is known, and else by the program's `progress`.
pub(crate) fn fraction(end: Option<WalkEnd>, tasks_done: u64, progress: Option<f64>) -> Option<f64> {
    end.filter(|end| end.tasks > 0).map(|end| tasks_done as f64 / end.tasks as f64).or(progress)
}

#[derive(Default)]
pub(crate) struct Walks {
    /// The first report of each mark.
    marks: BTreeMap<Position, (NodeId, Mark)>,
    end: Option<(NodeId, WalkEnd)>,
    /// How far some other node is known to walk as each one does.
    agreed: BTreeMap<NodeId, Position>,
}

impl Walks {
    /// How the list ends, once a node has walked that far.
    pub fn end(&self) -> Option<WalkEnd> {
        self.end.map(|(_, end)| end)
    }

    pub fn is_agreed(&self, node: NodeId, position: Position) -> bool {
        self.agreed.get(&node).is_some_and(|&agreed| agreed >= position)
    }

    /// The first mark that covers `position`.
    pub fn mark_from(&self, position: Position) -> Option<&Mark> {
        self.marks.range(position..).next().map(|(_, (_, mark))| mark)
    }

    fn agree(&mut self, nodes: [NodeId; 2], position: Position) {
        for node in nodes.into_iter().filter(|_| nodes[0] != nodes[1]) {
            let agreed = self.agreed.entry(node).or_default();
            *agreed = position.max(*agreed);
        }
    }

    /// The shares shift after `position`, so what a lost node had found beyond it no longer holds.
    pub fn forget_after(&mut self, position: Position) {
        self.marks.split_off(&(position + 1));
        self.end.take_if(|(_, end)| end.position >= position);
    }

    pub fn passed(&mut self, node: NodeId, marks: Vec<Mark>) -> Result<(), String> {
        for mark in marks {
            match self.marks.get(&mark.position) {
                Some((other, theirs)) if theirs.hash != mark.hash => {
                    let what = format!("where node {other} has {} and node {node} has {}", theirs.what, mark.what);
                    return Err(self.differ(mark.position, &what));
                }
                Some(&(other, _)) => self.agree([node, other], mark.position),
                None => drop(self.marks.insert(mark.position, (node, mark))),
            }
            if self.marks.len() > MARKS_KEPT {
                self.marks.pop_first();
            }
        }
        self.check_overrun()
    }

    pub fn ended(&mut self, node: NodeId, end: WalkEnd) -> Result<(), String> {
        let (other, theirs) = *self.end.get_or_insert((node, end));
        if theirs != end {
            let size =
                |end: WalkEnd| format!("{} tasks and {} tiles (hash {:016x})", end.tasks, end.tiles, end.walk_hash);
            let what = format!("where node {other} ends with {} and node {node} with {}", size(theirs), size(end));
            return Err(self.differ(end.position.min(theirs.position), &what));
        }
        self.agree([node, other], end.position);
        self.check_overrun()
    }

    fn check_overrun(&self) -> Result<(), String> {
        let Some((node, end)) = self.end else { return Ok(()) };
        let Some((_, (other, mark))) = self.marks.range(end.position + 1..).next() else { return Ok(()) };
        let what = format!("where node {node} ends and node {other} goes on to {}", mark.what);
        Err(self.differ(end.position, &what))
    }

    fn differ(&self, position: Position, what: &str) -> String {
        let after = self.marks.range(..position).next_back().map_or(0, |(&agreed, _)| agreed);
        format!(
            "the nodes walk different lists. They part after position {after} and by position {position}, {what}. {ADVICE}"
        )
    }
}
