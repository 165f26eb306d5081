//! Save rounds: when to announce one, and whether it may commit.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::Duration;

use ledgerline_core::control::{DiskFailure, Order};
use ledgerline_core::manifest::Ack;
use ledgerline_core::walk::stop_after;
use ledgerline_core::{NodeId, Position, Rule, SaveId};

use crate::clock::doubled;
use crate::commit_test::readers_behind;
use crate::delay::{Cause, Delay};
use crate::interval::Situation;
use crate::pause::Pause;
use crate::run::{Change, Run};
use crate::save_delay::SaveDelay;
use crate::trouble::{Trouble, give_up_new_shares};
use crate::walks::ADVICE;
use crate::{Action, MachineId, SaveEvery, Time, reach};

/// The pause after a failed save. It doubles with each further one.
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A round in which nothing moves for this long is given up for a new one. That gets twice as long, since a cut
/// may be waiting for a slow kernel.
const ROUND_LIMIT: Duration = Duration::from_secs(120);
/// A save that has failed the commit test is tried again after this many of its durations at most.
const IN_VAIN: u32 = 4;
/// The size of a new leader's leap in save numbers. It leaves room for billions of leaders.
const LEAP_BITS: u32 = 32;

struct Round {
    number: u64,
    acks: BTreeMap<NodeId, Ack>,
    /// When the last of those came, or else it was announced.
    acked_at: Time,
    /// When it was last looked at, with how many acknowledgements it had and how many bytes the nodes had sent.
    looked_at: Time,
    progress: (usize, u64),
    /// The same for the more frequent looks, after which a round that stands still has the links probed.
    glance: (Time, (usize, u64)),
}

/// The bytes that the nodes have sent for saves.
fn bytes_sent(run: &Run) -> u64 {
    run.nodes.ids().map(|node| run.nodes[node].status.counters.backup_bytes).sum()
}

/// A node's last status may be older than its cut. If it were lost now, nobody would count the tasks in between.
fn count_saved_tasks(run: &mut Run, ack: &Ack) {
    let mut status = run.nodes[ack.node].status.clone();
    let unreported = ack.tasks.saturating_sub(status.counters.tasks_done);
    status.counters.tasks_done += unreported;
    status.counters.tasks_executed += unreported;
    run.set_status(ack.node, status);
}

/// The seconds that the slowest node would need to redo a second of the run, with all the run's cores of a machine.
fn replay_time(run: &Run) -> f64 {
    let micros = run.record.ran_for.unwrap_or_default().as_micros().max(1) as f64;
    let of = |node| {
        let cores = run.config.workers + run.machine_of(node).map_or(0, |machine| run.hosts[machine].spare_workers);
        run.nodes[node].status.counters.busy_micros as f64 / micros / f64::from(cores)
    };
    run.nodes.ids().map(of).fold(0.0, f64::max)
}

#[derive(Default)]
pub(crate) struct Saves {
    round: Option<Round>,
    /// When the last round was announced.
    announced_at: Time,
    /// When the last committed round was announced, or the run began.
    since: Time,
    committed_at: Time,
    /// When this coordinator took the run on, and for how long it had computed by then.
    started_at: Time,
    age_at_start: Duration,
    not_before: Time,
    /// How long the last committed round took.
    duration: Option<Duration>,
    /// The same for the last that all nodes answered, which may not have committed.
    last_answered_in: Duration,
    /// Whether some node may not yet know its peers or its backups, and so could save to a replaced disk.
    unsettled: bool,
    /// The restarted nodes that must reach these prefixes before a save can pass the commit test.
    behind: BTreeMap<NodeId, Position>,
    /// When a save is tried in any case. What they lacked may be redone although their prefixes stand still.
    behind_until: Time,
    save_delay: SaveDelay,
    /// Whether work has been lost since the last save that came in its own time, and whether all nodes have run since.
    has_lost_work: bool,
    has_recovered: bool,
    /// At the last commit: how long the run was expected to take, and how long a second's work to replay.
    length: Duration,
    replay_time: f64,
    overruns: u32,
    /// Whether the next save is wanted at once.
    hurried: bool,
    /// How many numbers the next save skips.
    leap: u64,
    trouble: Option<Trouble>,
    /// Since when the run has had too few machines for a save.
    narrow_since: Option<Time>,
    delay: Delay,
}

impl Saves {
    /// An `inherited` record may be old, and its next numbers used. Two saves with one number would be mixed up on the
    /// disks, so the numbers then go on from a random distance ahead.
    pub fn new(run: &mut Run, inherited: bool) -> Self {
        let leap = if inherited { run.draw() >> (u64::BITS - LEAP_BITS) } else { 0 };
        let (now, age_at_start) = (run.now(), run.record.ran_for.unwrap_or_default());
        Self { since: now, started_at: now, age_at_start, unsettled: true, leap, ..Self::default() }
    }

    pub fn last_duration(&self) -> Option<Duration> {
        self.duration
    }

    /// The seconds that a save is expected to take.
    pub fn seconds(&self) -> f64 {
        self.duration.unwrap_or_default().as_secs_f64()
    }

    /// How long a move waits for a last save, which may have to follow one that is under way. It grows with a save that
    /// takes longer than the last.
    pub fn patience(&self, run: &Run) -> Duration {
        let so_far = self.round.as_ref().map(|_| run.now() - self.announced_at);
        (run.config.patience + so_far.unwrap_or_default().max(self.last_answered_in)) * 2
    }

    /// Whether the run waits for a replay or a shift.
    pub fn awaits_replay(&self, now: Time) -> bool {
        self.save_delay.lasts(now)
    }

    pub fn is_under_way(&self) -> bool {
        self.round.is_some()
    }

    /// How long the run has computed since the cuts of its last save.
    pub fn unsaved_for(&self, now: Time) -> Duration {
        now.saturating_sub(self.since)
    }

    /// Why saves keep failing, or the next is long overdue.
    pub fn error(&self, run: &Run) -> Option<String> {
        self.trouble.as_ref().map(|trouble| trouble.error.clone()).or_else(|| self.delay.warning(run, self.cause(run)))
    }

    /// Whether the last saves have failed.
    pub fn has_trouble(&self) -> bool {
        self.trouble.is_some()
    }

    /// The nodes whose parts the save in progress lacks.
    fn awaited<'a>(&'a self, run: &'a Run) -> impl Iterator<Item = NodeId> + Clone {
        (0..run.layout().nodes()).filter(|&node| self.waits_for(node))
    }

    /// If the save in progress has waited for its last parts far longer than for the others: by how much.
    pub fn lag(&self, run: &Run) -> Option<Duration> {
        let acked_at = self.round.as_ref()?.acked_at;
        (run.now() - acked_at).checked_sub(acked_at - self.announced_at)
    }

    /// The same, if one of those parts is this machine's, or goes there.
    pub fn held_up_by(&self, run: &Run, machine: MachineId) -> Option<Duration> {
        let needs_it = |node| run.disks_of(node).chain([node]).any(|disk| run.machine_of(disk) == Some(machine));
        self.lag(run).filter(|_| self.awaited(run).any(needs_it))
    }

    /// Whether some node has finished its part of a save that was announced at this time or later.
    pub fn has_part_from(&self, time: Time) -> bool {
        self.since >= time || self.announced_at >= time && self.round.as_ref().is_some_and(|it| !it.acks.is_empty())
    }

    fn cause(&self, run: &Run) -> Cause {
        match &self.round {
            _ if !run.nodes.all_running() => Cause::Restarts,
            Some(_) => Cause::Parts(self.awaited(run).collect()),
            None if !self.behind.is_empty() => Cause::Replay(self.behind.keys().copied().collect()),
            None => Cause::Other,
        }
    }

    /// Has the links probed if a save stands still, and says in the log when one is long overdue.
    pub fn watch_delay(&mut self, run: &mut Run) {
        if let Some(round) = self.round.as_mut().filter(|it| run.clock.due(it.glance.0 + run.config.patience / 2)) {
            let progress = (round.acks.len(), bytes_sent(run));
            if replace(&mut round.glance, (run.now(), progress)).1 == progress && run.hosts.late.is_empty() {
                reach::copy_is_stuck(run);
            }
            run.clock.wake_at(run.now() + run.config.patience / 2);
        }
        if self.trouble.is_some() || self.narrow_since.is_some() || run.is_completing() {
            return self.delay = Delay::default();
        }
        if self.delay.is_news(run, self.duration) {
            self.error(run).into_iter().for_each(|warning| run.log(warning));
        }
    }

    pub fn begin(&mut self, now: Time) {
        (self.since, self.started_at) = (now, now);
    }

    /// Abandons the round in progress, because a node or a disk has changed.
    pub fn interrupt(&mut self) {
        self.round = None;
        self.unsettled = true;
    }

    pub fn hurry(&mut self) {
        self.hurried = true;
    }

    pub fn rolled_back(&mut self) {
        self.behind.clear();
        self.save_delay = SaveDelay::default();
    }

    /// A node has lost its work up to `prefix`. It redoes that at least as fast as it did it, and saves wait for that. But if
    /// the next loss came before that save, each replay would be longer than the last. So a save then comes as soon as all nodes run.
    pub fn await_replay(&mut self, run: &mut Run, node: NodeId, prefix: Position) {
        let now = run.now();
        let is_starved = run.losses.last().is_some_and(|last| last > self.committed_at);
        run.losses.note(now);
        let needed = self.unsaved_work(run) + self.duration.unwrap_or_default() + run.config.patience / 2;
        let is_pressed = is_starved || run.losses.gap(now).is_some_and(|gap| gap < needed.max(run.config.patience));
        self.hurried |= take(&mut self.has_recovered) && is_pressed && run.config.save_every == SaveEvery::Auto;
        self.has_lost_work = true;
        self.save_delay.extend([node], prefix, run.now(), self.unsaved_for(run.now()) + run.config.patience);
    }

    /// Tiles are about to change nodes. By the stop after the shift, most have.
    pub fn await_shift(&mut self, run: &Run, position: Position) {
        self.save_delay.extend(0..run.layout().nodes(), stop_after(position), run.now(), run.config.patience);
    }

    pub fn advanced(&mut self, node: NodeId, prefix: Position) {
        self.save_delay.advanced(node, prefix);
        if self.behind.get(&node).is_some_and(|&needed| prefix >= needed) {
            self.behind.remove(&node);
        }
    }

    pub fn waits_for(&self, node: NodeId) -> bool {
        self.round.as_ref().is_some_and(|round| !round.acks.contains_key(&node))
    }

    pub fn announce_if_due(&mut self, run: &mut Run) {
        // The results need the same disks and links, and are usually much smaller than the save.
        if let Some(Round { number, .. }) = self.round.take_if(|_| run.is_completing() && !run.is_resharding()) {
            run.broadcast(Order::Abandoned { after: number - 1, before: number + 1 });
        }
        if !run.nodes.all_running() || run.is_completing() || !run.has_begun() {
            return;
        }
        self.has_recovered = self.has_lost_work;
        if let Some(round) = &mut self.round {
            let limit = doubled(ROUND_LIMIT, self.overruns);
            if !run.clock.due(round.looked_at + limit) {
                return;
            }
            let progress = (round.acks.len(), bytes_sent(run));
            // A slow disk shows no progress, and a new round would only begin its work again.
            let is_writing = |node| run.nodes[node].status.writes_save == Some(round.number);
            if progress != round.progress || run.nodes.ids().any(is_writing) {
                (round.looked_at, round.progress) = (run.now(), progress);
                return run.clock.wake_at(run.now() + limit);
            }
            self.overruns += 1;
            self.interrupt();
        }
        // A last save is also for the tasks that are still running, but no save may be without any.
        let floor = if run.wants_last_save() { 0 } else { run.record.floor() };
        let worthwhile = (run.nodes.tally.tasks_done > floor || run.is_resharding())
            && (self.behind.is_empty() || run.clock.due(self.behind_until));
        if !worthwhile && run.wants_last_save() {
            run.unpause_for_now();
        }
        // Progress can only put a save off, and finding it takes a look at every node.
        if !worthwhile
            || !self.is_due(run, None)
            || !self.is_due(run, run.progress())
            || !run.may_save(run.wants_last_save())
        {
            return;
        }
        let may_wait = run.config.save_every == SaveEvery::Auto && !self.is_urgent(run);
        // The share that is saved doesn't fall while the run stands still.
        let stood_still = self.unsaved_for(run.now()).saturating_sub(self.unsaved_work(run));
        if !may_wait
            || self.save_delay.is_over(&mut run.clock)
            || run.clock.due(self.since + self.situation(run, None).keeping_half_saved() + stood_still)
        {
            self.unsettled |= run.pause_nodes();
            if self.settle(run) {
                self.announce(run);
            }
        }
    }

    fn is_urgent(&self, run: &Run) -> bool {
        self.hurried || run.is_resharding() || run.wants_last_save()
    }

    /// Calls the save's tasks saved once it has all its copies, and every node has answered a probe that came after
    /// it. A leader with an older record then either meets a node that exposes that record, or finds no node
    /// running, and searches the disks.
    pub fn confirm(&mut self, run: &mut Run) {
        let is_new = run.copies_are_made() && run.record.tasks_in_save() > run.record.tasks_saved;
        if is_new && !run.is_resharding() && run.parts_short() == 0 && run.has_all_parts() && self.settle(run) {
            run.record.tasks_saved = run.record.tasks_in_save();
            run.outbox.record_changed();
        }
    }

    /// A run with too few machines computes without saves. One that must reshard first can't, so it waits.
    pub fn watch_machines(&mut self, run: &mut Run) {
        let Some(why) = run.lack_of_machines() else { return self.narrow_since = None };
        if !run.nodes.all_running() {
            return;
        }
        let since = *self.narrow_since.get_or_insert_with(|| {
            run.log(format!("no save is made for now: {why}"));
            run.now()
        });
        // The disks that failed have been left, and each new try of one starts afresh.
        self.trouble = None;
        if !run.is_resharding() {
            return;
        }
        if run.record.saved_layout.nodes() == run.config.nodes {
            give_up_new_shares(run);
        } else if run.clock.due(since + run.config.stall_timeout) {
            let (waited, nodes) = (run.config.stall_timeout.as_secs_f64(), run.record.saved_layout.nodes());
            run.fail(format!("gave up resharding after {waited} s: {why}, or resume with --nodes {nodes}"));
        }
    }

    /// Probes the nodes if one of them or a disk has changed. Says whether all have answered the newest probe.
    fn settle(&mut self, run: &mut Run) -> bool {
        if take(&mut self.unsettled) {
            run.probe();
        }
        run.is_probed()
    }

    fn is_due(&self, run: &mut Run, progress: Option<f64>) -> bool {
        self.interval(run, progress).is_some_and(|interval| run.clock.due(self.not_before.max(self.since + interval)))
    }

    fn interval(&self, run: &Run, progress: Option<f64>) -> Option<Duration> {
        if self.is_urgent(run) {
            return Some(Duration::ZERO);
        }
        self.situation(run, progress).interval(run.config.save_every)
    }

    /// How long the unsaved tasks would have taken with no loss.
    fn unsaved_work(&self, run: &Run) -> Duration {
        let tasks = run.nodes.tally.tasks_done.saturating_sub(run.record.tasks_in_save());
        let work = run.record.times.seconds_a_task().map(|seconds| Duration::from_secs_f64(seconds * tasks as f64));
        work.unwrap_or(self.unsaved_for(run.now()))
    }

    fn situation(&self, run: &Run, progress: Option<f64>) -> Situation {
        let tally = &run.nodes.tally;
        let (saved_tasks, replays) = (run.record.tasks_in_save(), tally.replay_broken == 0);
        let (unsaved_time, unsaved_tasks) = (self.unsaved_for(run.now()), tally.tasks_done.saturating_sub(saved_tasks));
        let worked = if self.has_lost_work { self.unsaved_work(run) } else { unsaved_time };
        Situation {
            duration: self.duration,
            price: tally.save_price(),
            saved_time: self.age_at_start + self.since.saturating_sub(self.started_at),
            unsaved_time,
            // The tasks may just have become longer.
            stood_still: unsaved_time.saturating_sub(worked).min(run.config.patience),
            saved_tasks,
            unsaved_tasks,
            progress,
            length: self.length,
            loss_every: run.losses.gap(run.now()),
            replay_time: self.replay_time,
            replay_heavy: replays && tally.replay_heavy > 0,
            near_budget: replays && tally.near_budget > 0,
        }
    }

    fn announce(&mut self, run: &mut Run) {
        // Time in which no save could be tried, as in a stall, doesn't count against the disks.
        let overdue = run.now().saturating_sub(self.not_before.max(self.announced_at));
        if let Some(trouble) = &mut self.trouble {
            trouble.skip(overdue);
        }
        let after = run.record.save.filter(|save| save.epoch == run.record.epoch).map_or(0, |save| save.number);
        let number = run.record.announced + 1 + take(&mut self.leap);
        if number > after + 1 {
            run.broadcast(Order::Abandoned { after, before: number });
        }
        run.record.announced = number;
        run.advance_pauses(Pause::Ordered, Pause::Saving);
        run.note(Change::SaveAnnounced);
        run.outbox.record_changed();
        run.broadcast(Order::Save(number));
        let (acked_at, progress) = (run.now(), (0, bytes_sent(run)));
        self.round = Some(Round {
            number,
            acks: BTreeMap::new(),
            acked_at,
            looked_at: run.now(),
            progress,
            glance: (run.now(), progress),
        });
        self.delay.announced(run.now());
        self.announced_at = run.now();
        run.clock.wake_at(run.now() + doubled(ROUND_LIMIT, self.overruns));
    }

    /// Whether `disks` are the node's own, or its stand-in's, and its backups'.
    fn is_written_to(run: &Run, node: NodeId, disks: &[NodeId]) -> bool {
        run.disks_of(node).all(|disk| disks.contains(&disk))
    }

    pub fn saved(&mut self, run: &mut Run, ack: Ack) {
        if ack.save.epoch != run.record.epoch || !run.is_in_layout(ack.node) {
            return;
        }
        if ack.save.number > run.record.announced {
            return run.note(Change::RecordIsStale);
        }
        let on_its_disks = Self::is_written_to(run, ack.node, &ack.disks);
        let Some(round) = self.round.as_mut().filter(|round| round.number == ack.save.number) else { return };
        if !on_its_disks {
            run.note(Change::NeedsBackups(ack.node));
            return self.interrupt();
        }
        round.acks.insert(ack.node, ack);
        round.acked_at = run.now();
        if let Some(round) = self.round.take_if(|round| run.is_all(round.acks.len() as u64)) {
            self.conclude(run, &round);
        }
    }

    fn conclude(&mut self, run: &mut Run, round: &Round) {
        let acks: Vec<&Ack> = round.acks.values().collect();
        (self.trouble, self.last_answered_in) = (None, run.now() - self.announced_at);
        if !run.may_save(!run.with_pause(Pause::Saving).is_empty()) {
            return self.interrupt();
        }
        if run.config.rules.on(Rule::CommitTest) {
            self.behind = readers_behind(&acks);
            if !self.behind.is_empty() {
                run.unpause_for_now();
                self.not_before = run.now() + RETRY_AFTER;
                self.behind_until = run.now() + run.config.patience.max((run.now() - self.announced_at) * IN_VAIN);
                // If the reader that is behind is the owner itself, there is no watermark to wait for, so the save is
                // tried again.
                let names_itself = |node: NodeId| round.acks[&node].heard.iter().any(|&(reader, _)| reader == node);
                self.behind.retain(|&node, needed| run.nodes[node].status.prefix < *needed && !names_itself(node));
                return;
            }
        }
        let save = SaveId { epoch: run.record.epoch, number: round.number };
        let resharded = run.is_resharding();
        let (tasks, before) = (acks.iter().map(|ack| ack.tasks).sum::<u64>(), run.record.tasks_in_save());
        if resharded && tasks != before {
            let nodes = run.record.saved_layout.nodes();
            return run.fail(format!(
                "the save has {before} tasks, and its resharded copy {tasks}. Resume on {nodes} nodes. {ADVICE}"
            ));
        }
        if !resharded {
            acks.iter().for_each(|ack| count_saved_tasks(run, ack));
        }
        run.record_tiles(Some(save));
        run.use_save(save, run.layout().clone(), &acks);
        crate::choices::saved(run, acks.iter().map(|ack| ack.walked).min().unwrap_or(0));
        for node in run.nodes.ids() {
            run.nodes.edit(node, |state| (state.short_of_copies, state.lacks_part) = (false, false));
        }
        run.record.tasks_committed = run.record.tasks_in_save();
        run.record.saves += 1;
        self.committed_at = run.now();
        self.delay.committed(run);
        (run.record.doubt, run.record.first_save_on) = (None, None);
        self.has_lost_work &= take(&mut self.hurried);
        self.has_recovered &= self.has_lost_work;
        run.advance_pauses(Pause::Saving, Pause::Saved);
        run.note(Change::SaveCommitted);
        run.broadcast(Order::Committed(save));
        run.shrink();
        if resharded {
            // The nodes have walked past the save without running a task, so they start again from it.
            run.record.reshards += 1;
            run.restart_all();
            self.since = run.now();
        } else {
            self.duration = Some(run.now() - self.announced_at);
            self.since = self.announced_at;
            (self.length, self.replay_time) = (run.expected_length(), replay_time(run));
        }
        // The folders that moved nodes have left behind are useless now.
        run.record.left_folders.clear();
        for (machine, node) in run.hosts.take_unused_folders() {
            run.outbox.push(Action::Discard(machine, node));
        }
    }

    /// A `writer` has failed to write its part of a save. The round is tried again.
    pub fn failed(&mut self, run: &mut Run, writer: NodeId, number: u64, failure: &DiskFailure) {
        if number > run.record.announced {
            return run.note(Change::RecordIsStale);
        }
        if !run.has_node(failure.disk) || number < run.record.announced {
            return;
        }
        if self.round.take().is_none() {
            // The round's other failures show which machine is at fault.
            return self.trouble.iter_mut().for_each(|trouble| trouble.note(run, writer, failure));
        }
        run.unpause_for_now();
        let trouble = self.trouble.get_or_insert_with(|| Trouble::new(run, failure));
        self.not_before = run.now() + doubled(RETRY_AFTER, trouble.failures.min(4));
        trouble.note(run, writer, failure);
        trouble.save_failed(run, writer, failure);
    }
}
