//! Saying so, and why, when a run has long been trying to save.

use std::time::Duration;

use ledgerline_core::NodeId;

use crate::Time;
use crate::run::Run;
use crate::text::some_of;

/// A save is overdue this many times `Config::patience` after it was first tried, and this many durations of the last.
const OVERDUE: u32 = 3;

/// What the next save waits for.
pub(crate) enum Cause {
    Restarts,
    Parts(Vec<NodeId>),
    Replay(Vec<NodeId>),
    Other,
}

#[derive(Default)]
pub(crate) struct Delay {
    /// When the first save since the last commit was announced, and how many have been.
    since: Option<Time>,
    tries: u32,
    is_overdue: bool,
}

impl Delay {
    pub fn announced(&mut self, now: Time) {
        self.since.get_or_insert(now);
        self.tries += 1;
    }

    pub fn committed(&mut self, run: &mut Run) {
        if let Self { since: Some(since), is_overdue: true, .. } = std::mem::take(self) {
            run.log(format!("a save has been made, after {} s", (run.now() - since).as_secs()));
        }
    }

    /// Whether the save has just become overdue, if the last took `duration`.
    pub fn is_news(&mut self, run: &mut Run, duration: Option<Duration>) -> bool {
        let limit = run.config.patience.max(duration.unwrap_or_default()) * OVERDUE;
        let is_news = !self.is_overdue && self.since.is_some_and(|since| run.clock.due(since + limit));
        self.is_overdue |= is_news;
        is_news
    }

    pub fn warning(&self, run: &Run, cause: Cause) -> Option<String> {
        let seconds = run.now().saturating_sub(self.since.filter(|_| self.is_overdue)?).as_secs();
        let nodes = |nodes: Vec<NodeId>| some_of(nodes.into_iter().map(|node| run.describe(node)));
        let why = match cause {
            Cause::Restarts => "nodes are restarting".into(),
            Cause::Parts(parts) => format!("it waits for {}", some_of(parts.into_iter().map(|it| part(run, it)))),
            Cause::Replay(behind) => format!("{} must first redo lost work", nodes(behind)),
            Cause::Other => "nodes are catching up or moving, or a machine is late".into(),
        };
        let tries = if self.tries > 1 { format!(", in {} tries", self.tries) } else { String::new() };
        Some(format!("no save has been made for {seconds} s{tries}: {why}"))
    }
}

/// What holds a node's part up, as far as is known.
fn part(run: &Run, node: NodeId) -> String {
    let is_waiting =
        |&disk: &NodeId| run.has_node(disk) && run.nodes[disk].status.disk.spell() >= run.config.patience / 5;
    let to = some_of(run.assignment(node).copies_to().map(|backup| run.describe(backup)));
    match run.disks_of(node).find(is_waiting) {
        Some(disk) if disk == node => format!("the disk of {}", run.describe(node)),
        Some(disk) => format!("the disk of {} to take the part of node {node}", run.describe(disk)),
        None if run.nodes[node].status.writes_save.is_none() => format!("a task of {} to end", run.describe(node)),
        None => format!("{} to send its part to {to}", run.describe(node)),
    }
}
