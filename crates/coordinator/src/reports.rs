//! What nodes say, and how they die.

use std::cmp::Ordering;
use std::time::Duration;

use ledgerline_core::control::{Report, Status};
use ledgerline_core::{NodeId, Rule};

use crate::coordinator::doubled;
use crate::nodes::Phase;
use crate::outbox::Outbox;
use crate::record::Seat;
use crate::recovery::Destination;
use crate::{Action, Cause, Coordinator, Instance, MachineId, Outcome, Process};

/// The pause before a node's third restart in a row without progress. It doubles with each further one.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// A process that exits of its own accord will do so again, so it uses up its restarts sooner, and without pauses.
const STRIKES_FOR_AN_EXIT: u32 = 3;

impl Coordinator {
    pub(crate) fn spawned(&mut self, machine: MachineId, process: Process) {
        let instance = process.instance;
        let ours = instance.node < self.config.nodes && instance.epoch == self.record.epoch;
        let unknown = |seat: &Seat| match instance.incarnation.cmp(&seat.incarnation) {
            Ordering::Less => false,
            Ordering::Equal => seat.machine != Some(machine),
            Ordering::Greater => true,
        };
        // Another epoch may be an earlier one or a later one, and only the disks can tell.
        let is_news = if ours { unknown(self.seat(instance.node)) } else { self.survey.unchecked };
        if is_news {
            self.record_is_stale();
        }
        if self.is_current(instance) {
            self.history[usize::from(instance.node)].dir = Some(process.dir.clone());
            self.nodes.edit(instance.node, |life| life.process = Some(process));
        } else if self.config.rules.on(Rule::Fencing) {
            // A replaced node would obey a broadcast that is already queued, and file its own part of a later save.
            let replaced = ours && instance.incarnation < self.seat(instance.node).incarnation;
            let queue = if replaced { Outbox::push_first } else { Outbox::push };
            queue(&mut self.outbox, Action::Kill(machine, instance));
        }
    }

    pub(crate) fn exited(&mut self, instance: Instance, signalled: bool, how: &str, crash: Option<String>) {
        if !self.is_current(instance) {
            return;
        }
        let node = instance.node;
        self.log_exit(node, how);
        let crash = crash.as_deref().and_then(|line| line.trim_end().split_once(' '));
        match crash.and_then(|(task, kernel)| Some((task.parse().ok()?, kernel))) {
            Some((task, kernel)) => {
                self.kernel_failed(node, task, &format!("task {task} ({kernel}) killed its node: {how}"))
            }
            None if signalled => self.strike(node, 1, how),
            None => self.strike(node, STRIKES_FOR_AN_EXIT, how),
        }
    }

    /// A mistake in a program ends every node with one long message, which is logged once.
    fn log_exit(&mut self, node: NodeId, how: &str) {
        let last_words = how.split_once('\n').zip(how.rsplit_once('\n'));
        let last_words = last_words.map(|((cause, _), (_, last))| (cause.to_owned(), last.to_owned()));
        let repeated = last_words.as_ref().filter(|_| last_words == self.last_words);
        let how = repeated.map_or_else(|| format!("ended: {how}"), |(_, line)| format!("ended likewise: {line}"));
        self.log(format!("{} {how}", self.describe(node)));
        self.last_words = last_words;
    }

    pub(crate) fn report(&mut self, instance: Instance, report: Report) {
        let node = instance.node;
        if !self.is_current(instance) {
            if let (Report::Saved(ack), false) = (report, self.config.rules.on(Rule::Fencing)) {
                self.saved(ack);
            }
            return;
        }
        match report {
            Report::Up(acks) => self.up(node, acks),
            Report::Restored => {
                // An earlier leader may have started it without the wait, and then it never says that it is ready.
                self.nodes.edit(node, |life| (life.phase, life.ready) = (Phase::Running, life.ready || life.inherited));
                self.note_folder_in_use(node);
                self.recovery.to_copy.insert(node);
                self.stall.found(node);
            }
            Report::Missing { tiles, all_answered } => self.missing(node, tiles, all_answered),
            Report::Found => {
                self.stall.found(node);
                self.restart(node, Destination::Here);
            }
            Report::Ready => self.nodes.edit(node, |life| life.ready = true),
            Report::Status(status) => self.status(node, status),
            Report::Marks(marks) => self.walks.passed(node, marks).unwrap_or_else(|error| self.fail(error)),
            Report::Walked(end) => self.walks.ended(node, end).unwrap_or_else(|error| self.fail(error)),
            Report::Saved(ack) => self.saved(ack),
            Report::SaveFailed { save, disk, error } => self.save_failed(save, disk, error),
            Report::Copied { save, ticket } => {
                if Some(save) == self.record.save && Some(ticket) == self.nodes[node].ticket {
                    self.nodes.edit(node, |life| life.short_of_copies = false);
                }
            }
            // A node reports each version that is gone, and one roll-back answers them all.
            Report::Gone { .. } if self.recovery.must_roll_back => {}
            Report::Gone { owner, tile } => {
                let why = format!("node {owner} no longer holds a version of tile {tile} that node {node} needs");
                self.log(why.clone());
                self.recovery.must_roll_back = true;
                self.count_strikes(node, 1, &why);
            }
            Report::Names(names) => {
                self.names.learn(&names);
                self.partition.named(node, names);
            }
            Report::Computed => {
                self.nodes.edit(node, |life| life.computed = true);
                if self.nodes.all_computed() {
                    self.computed_at.get_or_insert(self.now);
                }
            }
            Report::Delivered => self.nodes.edit(node, |life| life.delivered = true),
            Report::Panicked { task, error } => {
                self.log(format!("{}: {error}", self.describe(node)));
                self.kernel_failed(node, task, &error);
            }
            Report::Broken(error) => self.broken(node, &error),
            Report::Failed { error, bad_input } => {
                let cause = if bad_input { Cause::BadInput } else { Cause::Other };
                self.end(Outcome::Failed { error, cause, missing_tiles: Vec::new() });
            }
        }
    }

    fn status(&mut self, node: NodeId, mut status: Status) {
        if status.probe > self.record.probe {
            self.record_is_stale();
            self.record.probe = status.probe;
            return;
        }
        let known = |other: NodeId| other < self.config.nodes;
        status.unreachable.retain(|&other| known(other));
        status.waits_for.retain(|&(owner, _)| known(owner));
        // A node counts its restored tasks only as its walk passes them.
        status.counters.tasks_done = status.counters.tasks_done.max(self.seat(node).tasks);
        let old = &self.nodes[node].status;
        if old.probe < status.probe && status.probe == self.record.probe {
            self.unprobed = self.unprobed.saturating_sub(1);
        }
        let activity = |status: &Status| (status.idle, status.sent, status.received, status.walked, status.counters);
        if activity(old) != activity(&status) {
            self.deadlock.disturb();
        }
        let history = &mut self.history[usize::from(node)];
        if status.counters.tasks_done > history.most_done {
            history.most_done = status.counters.tasks_done;
            self.recovery.advances += 1;
        }
        self.partition.note(node, !status.unreachable.is_empty(), self.now);
        self.saves.advanced(node, status.prefix);
        // Counters ride along with the next record, and are not worth one of their own.
        self.record.seats[usize::from(node)].counters = status.counters;
        self.nodes.edit(node, |life| life.status = status);
    }

    fn kernel_failed(&mut self, node: NodeId, task: u64, error: &str) {
        if self.record.suspect_tasks.contains(&task) {
            return self
                .fail(format!("{error}. It failed twice, on {}: fix the kernel or its input", self.describe(node)));
        }
        self.record.suspect_tasks.push(task);
        self.strike(node, 1, error);
    }

    /// The node can't go on where it is. The second time in a row, another machine's disk is tried.
    pub(crate) fn broken(&mut self, node: NodeId, error: &str) {
        self.log(format!("{} can't go on: {error}", self.describe(node)));
        self.strike(node, 1, error);
        if self.history[usize::from(node)].strikes > 1 && self.has_elsewhere(node) {
            self.shun_host_of(node);
            self.restart(node, Destination::Elsewhere);
        }
    }

    /// Restarts a node that failed by itself, after a pause if it keeps doing so.
    fn strike(&mut self, node: NodeId, weight: u32, why: &str) {
        let strikes = self.count_strikes(node, weight, why);
        self.restart(node, Destination::Here);
        if let Some((_, not_before)) = self.recovery.waiting.get_mut(&node).filter(|_| weight == 1 && strikes > 2) {
            *not_before = self.now + doubled(FIRST_PAUSE, (strikes - 3).min(5));
        }
    }

    fn count_strikes(&mut self, node: NodeId, weight: u32, why: &str) -> u32 {
        let history = &mut self.history[usize::from(node)];
        if std::mem::replace(&mut history.strikes_as_of, self.recovery.advances) != self.recovery.advances {
            history.strikes = 0;
        }
        history.strikes += weight;
        let strikes = history.strikes;
        if strikes >= self.config.restart_limit {
            // A program that exits by itself has usually said why, and its machine is not to blame.
            let advice = if weight == STRIKES_FOR_AN_EXIT { "" } else { " Check its machine's memory and disk." };
            self.fail(format!(
                "{} was restarted again and again, and no task got further.{advice} The last time: {why}",
                self.describe(node)
            ));
        }
        strikes
    }
}
