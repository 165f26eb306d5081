//! What every driver of a coordinator does alike, on one machine or many.

use std::collections::HashMap;

use ledgerline_coordinator::{Action, Instance, MachineId, Outcome, Record, State, View};
use ledgerline_core::Digest;
use ledgerline_results::{Report, Status};

use crate::host::Command;

/// An action, sorted by who carries it out.
pub(crate) enum Step {
    /// For one machine's host.
    To(MachineId, Command),
    /// For the hosts of all of the run's machines.
    ToAll(Command),
    Persist(Record),
    Collect(Vec<(MachineId, Instance)>),
    Log(String),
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
pub(crate) async fn until(deadline: Option<tokio::time::Instant>) {
    match deadline {
        Some(deadline) => tokio::time::sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}

/// How a run that has ended is shown, whether or not its coordinator ended it.
pub(crate) fn last_view(mut view: View, outcome: &Outcome) -> View {
    view.state = if *outcome == Outcome::Complete { State::Complete } else { State::Failed };
    view.error = report(&view, 0, outcome).error;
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
pub(crate) struct Once {
    speaker: Option<Instance>,
    lines: HashMap<Digest, Seen>,
}

#[derive(Default)]
struct Seen {
    shown: u64,
    from_speaker: u64,
}

impl Once {
    /// Past this many different lines a restart may repeat some, rather than memory growing with the output.
    const LINES: usize = 1 << 20;

    /// Expects lines that have been shown to come again.
    pub fn rewind(&mut self) {
        self.lines.values_mut().for_each(|seen| seen.from_speaker = 0);
    }

    /// Whether `line`, which `speaker` has printed, is yet to be shown.
    pub fn is_new(&mut self, speaker: Option<Instance>, line: &[u8]) -> bool {
        if std::mem::replace(&mut self.speaker, speaker) != speaker {
            self.rewind();
        }
        let digest = Digest::of(line);
        if self.lines.len() >= Self::LINES && !self.lines.contains_key(&digest) {
            return true;
        }
        let seen = self.lines.entry(digest).or_default();
        seen.from_speaker += 1;
        let is_new = seen.from_speaker > seen.shown;
        seen.shown += u64::from(is_new);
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
            let speaker = Some(Instance { epoch: 1, node: 0, incarnation });
            lines.iter().copied().filter(|line| once.is_new(speaker, line.as_bytes())).collect()
        };
        assert_eq!(shown(1, &["step", "in a kernel", "step"]), ["step", "in a kernel", "step"]);
        assert_eq!(shown(2, &["step", "step", "step", "done"]), ["step", "done"]);
    }
}
