//! What every driver of a coordinator does alike, on one machine or many.

use ledgerline_coordinator::{Action, Ailment, Instance, MachineId, Outcome, Record, State, View};
use ledgerline_core::SaveId;
use ledgerline_core::control::{Counters, WalkEnd};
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
    /// Keep this early part of a process.
    Keep(MachineId, Instance, u64),
    /// Gather these nodes' parts of the results.
    Collect(Vec<(MachineId, Instance)>),
    /// See [`Action::Probe`], whose round, machine and targets these are.
    Probe(u64, MachineId, Vec<MachineId>),
    /// See [`Action::TimeLink`], whose round, machine, partners and bytes these are.
    TimeLink(u64, MachineId, Vec<MachineId>, u64),
    /// See [`Action::TimeProcessor`].
    TimeProcessor(MachineId),
    /// See [`Action::Withdraw`].
    Withdraw(Option<SaveId>, Instance),
    /// See [`Action::Sick`].
    Sick(MachineId, Ailment),
    /// Add a line to the run's log.
    Log(String),
    /// The run is over.
    End(Outcome),
}

impl From<Action> for Step {
    fn from(action: Action) -> Self {
        match action {
            Action::Spawn { machine, instance, borrowed_workers, edition, only_keeps } => {
                Step::To(machine, Command::Spawn { instance, borrowed_workers, edition, only_keeps })
            }
            Action::Kill(machine, instance) => Step::To(machine, Command::Kill(instance)),
            Action::Discard(machine, node) => Step::To(machine, Command::Discard(node)),
            Action::Order(machine, instance, order) => Step::To(machine, Command::Order(instance, order)),
            Action::Broadcast(epoch, order) => Step::ToAll(Command::Broadcast(epoch, order)),
            Action::Persist(record) => Step::Persist(record),
            Action::Keep(machine, instance, part) => Step::Keep(machine, instance, part),
            Action::Collect(parts) => Step::Collect(parts),
            Action::Probe { machine, targets, round } => Step::Probe(round, machine, targets),
            Action::TimeProcessor(machine) => Step::TimeProcessor(machine),
            Action::TimeLink { machine, partners, bytes, round } => Step::TimeLink(round, machine, partners, bytes),
            Action::Withdraw { since, sound_from } => Step::Withdraw(since, sound_from),
            Action::Sick(machine, ailment) => Step::Sick(machine, ailment),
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

/// A view of a complete run that has this [`report`].
pub fn view_of(report: &Report) -> View {
    let &Report { tiles, tasks, list_hash, tasks_executed, transfers, transfer_bytes, backup_bytes, .. } = report;
    View {
        rules_edition: report.rules_edition,
        tasks_done: tasks,
        walk: Some(WalkEnd { tasks, tiles, list_hash, ..WalkEnd::default() }),
        counters: Counters {
            tasks_done: tasks,
            tasks_executed,
            transfers,
            transfer_bytes,
            backup_bytes,
            peak_receive_bytes: report.peak_receive_bytes,
            peak_memory_bytes: report.peak_memory_bytes,
            ..Counters::default()
        },
        saves: report.saves,
        recoveries: report.recoveries,
        run_seconds: report.run_seconds,
        earlier_seconds: report.total_seconds,
        ..View::default()
    }
}

/// The report of a run that has ended, or is being collected. The caller adds the time since the run was last resumed to `total_seconds`.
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
        total_seconds: view.earlier_seconds,
        rules_edition: view.rules_edition,
        ..Report::default()
    }
}
