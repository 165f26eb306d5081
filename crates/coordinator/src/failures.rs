//! Nodes that fail by themselves: restarting them with backoff, and failing a run that gets no further.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_core::{NodeId, TileId};

use crate::Time;
use crate::clock::doubled;
use crate::missing::fail_for_node;
use crate::run::{Change, Destination, Run};
use crate::{Cause, Outcome};

/// The pause before a node's third restart in a row without progress. It doubles with each further one.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// A process that exits of its own accord will do so again, so it uses up its restarts sooner, and without pauses.
const WEIGHT_OF_AN_EXIT: u32 = 3;

#[derive(Default)]
pub(crate) struct Failures {
    /// The most tasks that any incarnation of each node has finished.
    most_done: BTreeMap<NodeId, u64>,
    /// Each node's weighted failures since a task last got further than ever before.
    counts: BTreeMap<NodeId, u32>,
    /// When a node was first unable to go on where it was, since then.
    broken_since: Option<Time>,
    /// For each node that can't go on, and has got no further since: when that began, when it last said so, and how often.
    stuck: BTreeMap<NodeId, (Time, Time, u32)>,
    /// How the node that ended last did so, and its last line of output, if it had any.
    last_exit: Option<(String, String)>,
}

impl Failures {
    /// Says whether the node has got further than ever before.
    pub fn progress(&mut self, node: NodeId, tasks_done: u64) -> bool {
        let most = self.most_done.entry(node).or_default();
        let is_further = tasks_done > *most;
        if is_further {
            *most = tasks_done;
            self.counts.clear();
            self.broken_since = None;
            self.stuck.remove(&node);
        }
        is_further
    }

    pub fn exited(&mut self, run: &mut Run, node: NodeId, signalled: bool, how: &str, crash: Option<&str>) {
        self.log_exit(run, node, how);
        let crash = crash.and_then(|line| line.trim_end().split_once(' '));
        match crash.and_then(|(task, kernel)| Some((task.parse().ok()?, kernel))) {
            Some((task, kernel)) => {
                self.kernel_failed(run, node, task, &format!("task {task} ({kernel}) killed its node: {how}"))
            }
            None => self.restart(run, node, if signalled { 1 } else { WEIGHT_OF_AN_EXIT }, how),
        }
    }

    /// A mistake in a program ends every node with one long message, which is logged once.
    fn log_exit(&mut self, run: &mut Run, node: NodeId, how: &str) {
        let exit = how.split_once('\n').zip(how.rsplit_once('\n'));
        let exit = exit.map(|((cause, _), (_, last))| (cause.to_owned(), last.to_owned()));
        let repeated = exit.as_ref().filter(|_| exit == self.last_exit);
        let how = repeated.map_or_else(|| format!("ended: {how}"), |(_, line)| format!("ended likewise: {line}"));
        run.log(format!("{} {how}", run.describe(node)));
        self.last_exit = exit;
    }

    pub fn kernel_failed(&mut self, run: &mut Run, node: NodeId, task: u64, error: &str) {
        if run.record.suspect_tasks.contains(&task) {
            let node = run.describe(node);
            return run.blame_program(format!("{error}. It failed twice, on {node}: fix the kernel or its input"));
        }
        run.record.suspect_tasks.push(task);
        self.restart(run, node, 1, error);
    }

    /// The audit has caught a kernel. It samples, so a resumed run might not, and the record must keep the finding.
    pub fn not_deterministic(run: &mut Run, error: String) {
        if run.record.announced == 0 && run.record.save.is_none() {
            return run.fail(error);
        }
        run.record.finding.get_or_insert(error);
        run.outbox.record_changed();
    }

    /// Fails a run with such a finding, once that is durable.
    pub fn end_for_finding(run: &mut Run) {
        if let Some(finding) = run.record.finding.as_ref().filter(|_| run.outbox.is_durable()) {
            let error = format!("{finding}. The saves may hold such work, so the run can't be resumed");
            run.end(Outcome::Failed { error, cause: Cause::NotDeterministic, missing_tiles: Vec::new() });
        }
    }

    /// The node can't go on where it is. The second time in a row, another machine's disk is tried.
    pub fn broken(&mut self, run: &mut Run, node: NodeId, error: &str) {
        run.log(format!("{} can't go on: {error}", run.describe(node)));
        // Other nodes may get further without this one for hours, which clears its count each time.
        let now = run.now();
        let streak = self.stuck.get(&node).filter(|&&(_, last, _)| now < last + run.config.patience);
        let (since, times) = streak.map_or((now, 1), |&(since, _, times)| (since, times + 1));
        self.stuck.insert(node, (since, now, times));
        if run.is_in_layout(node) && times > 2 * run.config.restart_limit && now > since + 2 * run.config.stall_timeout
        {
            return fail_for_node(run, format!("{} can't go on anywhere. The last time: {error}", run.describe(node)));
        }
        self.restart_or_move(run, node, error);
    }

    /// The node's agent is back without it. One that keeps restarting is never silent for long enough to be lost.
    pub fn vanished(&mut self, run: &mut Run, node: NodeId) {
        self.restart_or_move(run, node, "its machine's agent restarted");
    }

    fn restart_or_move(&mut self, run: &mut Run, node: NodeId, why: &str) {
        let since = *self.broken_since.get_or_insert(run.now());
        let moves = self.counts.contains_key(&node) && run.has_elsewhere(node);
        // Many machines may have full disks, so for a while a node's way past them doesn't count against it.
        if !moves || run.now() >= since + run.config.stall_timeout {
            self.restart(run, node, 1, why);
        }
        if moves {
            run.avoid_machine_of(node);
            run.restart(node, Destination::Elsewhere);
        }
    }

    /// An owner no longer holds a version that a replay needs.
    pub fn version_gone(&mut self, run: &mut Run, node: NodeId, owner: NodeId, tile: TileId) {
        let why = format!("node {owner} no longer holds a version of tile {tile} that node {node} needs");
        run.log(why.clone());
        run.note(Change::MustRollBack);
        self.count(run, node, 1, &why);
    }

    /// Restarts a node, after a pause if it keeps failing.
    fn restart(&mut self, run: &mut Run, node: NodeId, weight: u32, why: &str) {
        let (count, now) = (self.count(run, node, weight, why), run.now());
        run.restart(node, Destination::Here);
        if let Some((_, not_before)) = run.to_spawn.get_mut(&node).filter(|_| weight == 1 && count > 2) {
            *not_before = now + doubled(FIRST_PAUSE, (count - 3).min(5));
        }
    }

    fn count(&mut self, run: &mut Run, node: NodeId, weight: u32, why: &str) -> u32 {
        let count = self.counts.entry(node).or_default();
        *count += weight;
        if *count >= run.config.restart_limit {
            // A program that exits by itself has usually said why, and its machine is not to blame.
            let advice = if weight == WEIGHT_OF_AN_EXIT { "" } else { " Check its machine's memory and disk." };
            let node = run.describe(node);
            let error =
                format!("{node} was restarted again and again, and no task got further.{advice} The last time: {why}");
            fail_for_node(run, error);
        }
        *count
    }
}
