//! What every driver of a coordinator does alike, on one machine or many.

use std::collections::HashMap;

use ledgerline_coordinator::{Action, Instance, MachineId, Outcome, Record, State, View};
use ledgerline_core::Digest;
use ledgerline_results::{Report, Status};

use crate::Command;

/// An action, sorted by who carries it out.
pub enum Step {
    /// For one machine's host.
    To(MachineId, Command),
    /// For the hosts of all of the run's machines.
    ToAll(Command),
    /// Store the coordinator's record durably.
    Persist(Box<Record>),
    /// Gather these nodes' parts of the results.
    Collect(Vec<(MachineId, Instance)>),
    /// Add a line to the run's log.
    Log(String),
    /// The run is over.
    End(Outcome),
}

impl From<Action> for Step {
    fn from(action: Action) -> Self {
        match action {
            Action::Spawn { machine, instance, borrowed_workers } => {
                Step::To(machine, Command::Spawn { instance, borrowed_workers })
            }
            Action::Kill(machine, instance) => Step::To(machine, Command::Kill(instance)),
            Action::Discard(machine, node) => Step::To(machine, Command::Discard(node)),
            Action::Order(machine, instance, order) => Step::To(machine, Command::Order(instance, order)),
            Action::Broadcast(epoch, order) => Step::ToAll(Command::Broadcast(epoch, order)),
            Action::Persist(record) => Step::Persist(record),
            Action::Collect(parts) => Step::Collect(parts),
            Action::Log(line) => Step::Log(line),
            Action::End(outcome) => Step::End(outcome),
        }
    }
}

/// Sleeps until a coordinator's deadline, or for ever if it has none.
pub async fn until(deadline: Option<tokio::time::Instant>) {
    match deadline {
        Some(deadline) => tokio::time::sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}

/// How a run that has ended is shown, whether or not its coordinator ended it.
pub fn last_view(mut view: View, outcome: &Outcome) -> View {
    view.state = if *outcome == Outcome::Complete { State::Complete } else { State::Failed };
    view.error = report(&view, 0, outcome).error;
    // No save is copied any more.
    view.short_of_copies = 0;
    // The registry keeps this view until the run is removed, and a map would be most of it.
    view.readout.map = None;
    view.nodes.iter_mut().for_each(|node| (node.pid, node.address) = (None, None));
    view
}

/// The report of a run that has ended, or is being collected. The caller adds the total time.
pub fn report(view: &View, nodes: u32, outcome: &Outcome) -> Report {
    let (status, error, missing_tiles) = match outcome {
        Outcome::Complete => (Status::Complete, None, Vec::new()),
        Outcome::Cancelled => (Status::Failed, Some("the run was stopped".into()), Vec::new()),
        Outcome::Failed { error, missing_tiles, .. } => (Status::Failed, Some(error.clone()), missing_tiles.clone()),
    };
    let (walk, counters) = (view.walk.unwrap_or_default(), view.counters);
    Report {
        status,
        error,
        missing_tiles,
        nodes,
        tiles: walk.tiles,
        tasks: walk.tasks,
        list_hash: walk.list_hash,
        tasks_executed: counters.tasks_executed,
        transfers: counters.transfers,
        transfer_bytes: counters.transfer_bytes,
        backup_bytes: counters.backup_bytes,
        peak_receive_bytes: counters.peak_receive_bytes,
        peak_memory_bytes: counters.peak_memory_bytes,
        saves: view.saves,
        recoveries: view.recoveries,
        run_seconds: view.run_seconds,
        ..Report::default()
    }
}

/// Shows each line of a program's output once, though a restarted node prints its walk's lines again.
///
/// Lines are matched by content, since a restart skips the lines of the kernels that it doesn't rerun.
#[derive(Default)]
pub struct Once {
    /// How often each line has been shown.
    shown: HashMap<Digest, u64>,
    /// How often each process has printed each line. A replaced process's lines can arrive among its successor's.
    heard: HashMap<(Option<Instance>, Digest), u64>,
}

impl Once {
    /// Past this many different lines a restart may repeat some, rather than memory growing with the output.
    const LINES: usize = 1 << 20;

    /// Of the output that a machine has kept, and may have sent before, the lines that are yet to be shown.
    pub fn catch_up(&mut self, output: impl Iterator<Item = (Instance, String)>) -> Vec<String> {
        let before = std::mem::take(&mut self.heard);
        let new = output.filter(|(source, line)| self.is_new(Some(*source), line.as_bytes()));
        let new = new.map(|(_, line)| line).collect();
        for (key, count) in before {
            let heard = self.heard.entry(key).or_default();
            *heard = count.max(*heard);
        }
        new
    }

    /// Whether `line`, which `source` has printed, is yet to be shown.
    pub fn is_new(&mut self, source: Option<Instance>, line: &[u8]) -> bool {
        let digest = Digest::of(line);
        if self.shown.len() >= Self::LINES && !self.shown.contains_key(&digest) {
            return true;
        }
        if self.heard.len() >= 2 * Self::LINES {
            self.heard.retain(|(other, _), _| *other == source);
        }
        let (heard, shown) = (self.heard.entry((source, digest)).or_default(), self.shown.entry(digest).or_default());
        *heard += 1;
        let is_new = heard > shown;
        *shown += u64::from(is_new);
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_shows_only_what_is_new() {
        let mut once = Once::default();
        let mut shown = |incarnation, lines: &[&'static str]| -> Vec<&str> {
            let source = Some(Instance { epoch: 1, node: 0, incarnation });
            lines.iter().copied().filter(|line| once.is_new(source, line.as_bytes())).collect()
        };
        assert_eq!(shown(1, &["step", "in a kernel", "step"]), ["step", "in a kernel", "step"]);
        assert_eq!(shown(2, &["step", "step", "step", "done"]), ["step", "done"]);
    }

    #[test]
    fn a_machine_that_redials_neither_repeats_lines_nor_hides_later_ones() {
        let mut once = Once::default();
        let source = |incarnation| Instance { epoch: 1, node: 0, incarnation };
        let kept = |incarnation, count| std::iter::repeat_n((source(incarnation), "step".to_owned()), count);
        let shown = [1, 2, 2].map(|incarnation| once.is_new(Some(source(incarnation)), b"step"));
        assert_eq!(shown, [true, false, true]);
        // The replaced source's machine, then the live one's with only its latest line, then with a missed one.
        for (incarnation, count, missed) in [(1, 1, 0), (2, 1, 0), (2, 5, 1)] {
            assert_eq!(once.catch_up(kept(incarnation, count)).len(), missed);
            assert!(once.is_new(Some(source(2)), b"step"));
        }
    }
}
