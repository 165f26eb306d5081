//! Save rounds: when to announce one, and whether it may commit.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use ledgerline_core::control::Order;
use ledgerline_core::manifest::Ack;
use ledgerline_core::{NodeId, Position, Rule, SaveId};

use crate::coordinator::doubled;
use crate::recovery::Destination;
use crate::{Coordinator, SaveEvery, Time};

/// By default, a run shorter than this never saves.
const FIRST_AFTER: Duration = Duration::from_secs(5);
/// The bounds of the default interval. A long kernel holds a save up, and must not put off the next one for hours.
const SHORTEST_INTERVAL: Duration = Duration::from_secs(2);
const LONGEST_INTERVAL: Duration = Duration::from_secs(600);
/// The shortest default interval while a node's memory is mostly versions kept for replay.
const SWOLLEN_INTERVAL: Duration = Duration::from_millis(200);
/// The default interval, in durations of the last save. Even a save that stopped all work would cost only 5%.
const INTERVAL_IN_SAVES: u32 = 20;
/// The pause after a failed save. It doubles with each further one.
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A round that takes this long is given up for a new one, which may take twice as long.
const ROUND_LIMIT: Duration = Duration::from_secs(120);
/// The size of a new leader's leap in save numbers. It leaves room for billions of leaders.
const LEAP_BITS: u32 = 32;

struct Round {
    number: u64,
    acks: BTreeMap<NodeId, Ack>,
}

/// Saves that keep failing.
pub(crate) struct Trouble {
    since: Time,
    /// When they began to fail on `disk`.
    disk_since: Time,
    disk: NodeId,
    failures: u32,
    pub error: String,
}

#[derive(Default)]
pub(crate) struct Saves {
    round: Option<Round>,
    /// When the last round was announced.
    announced_at: Time,
    /// When the last committed round was announced, or the run began.
    since: Time,
    not_before: Time,
    /// How long the last committed round took.
    pub cost: Option<Duration>,
    /// Whether some node may not yet know its peers or its backups, and so could save to a replaced disk.
    unsettled: bool,
    /// The restarted nodes that must reach these prefixes before a save can pass the commit test.
    behind: BTreeMap<NodeId, Position>,
    overruns: u32,
    /// How many numbers the next save skips.
    leap: u64,
    pub trouble: Option<Trouble>,
}

impl Saves {
    pub fn new(now: Time) -> Self {
        Self { since: now, unsettled: true, ..Self::default() }
    }

    /// The record that a leader takes over may be old, and its next numbers used. Two saves with one number would be
    /// mixed up on the disks, so the leader goes on from a random distance ahead.
    pub fn leap(&mut self, random: u64) {
        self.leap = random >> (u64::BITS - LEAP_BITS);
    }

    pub fn begin(&mut self, now: Time) {
        self.since = now;
    }

    /// Abandons the round in progress, because a node or a disk has changed.
    pub fn interrupt(&mut self) {
        self.round = None;
        self.unsettled = true;
    }

    pub fn rolled_back(&mut self) {
        self.behind.clear();
    }

    pub fn advanced(&mut self, node: NodeId, prefix: Position) {
        if self.behind.get(&node).is_some_and(|&needed| prefix >= needed) {
            self.behind.remove(&node);
        }
    }

    pub fn waits_for(&self, node: NodeId) -> bool {
        self.round.as_ref().is_some_and(|round| !round.acks.contains_key(&node))
    }
}

/// The commit test: the readers from whom some owner had heard more than their own cuts hold, with what it heard.
/// The owner may have dropped versions that such a reader would need after a restart from this save.
pub(crate) fn overheard(acks: &[&Ack]) -> BTreeMap<NodeId, Position> {
    let mut readers = BTreeMap::new();
    for &(reader, heard) in acks.iter().flat_map(|ack| &ack.heard) {
        if acks.get(usize::from(reader)).is_some_and(|ack| heard > ack.prefix) {
            readers.entry(reader).and_modify(|most: &mut Position| *most = heard.max(*most)).or_insert(heard);
        }
    }
    readers
}

impl Coordinator {
    pub(crate) fn tend_saves(&mut self) {
        if !self.nodes.all_running() || self.nodes.all_computed() || self.record.ran_for.is_none() {
            return;
        }
        if self.saves.round.is_some() {
            if !self.due(self.saves.announced_at + doubled(ROUND_LIMIT, self.saves.overruns)) {
                return;
            }
            self.saves.overruns += 1;
            self.saves.interrupt();
        }
        let Some(interval) = self.save_interval() else { return };
        let worthwhile = self.nodes.tally.tasks_done > self.record.floor() && self.saves.behind.is_empty();
        if !worthwhile || !self.due(self.saves.not_before.max(self.saves.since + interval)) {
            return;
        }
        if self.settle() {
            self.announce();
        }
    }

    /// Calls the save's tasks saved once it has all its copies, and every node has answered a probe that came after
    /// it. A leader with an older record then either meets a node that shows that record up, or finds no node
    /// running, and searches the disks.
    pub(crate) fn confirm_save(&mut self) {
        let steady = self.nodes.all_running() && self.nodes.tally.short_of_copies == 0;
        if steady && self.record.tasks_in_save() > self.record.tasks_saved && self.settle() {
            self.record.tasks_saved = self.record.tasks_in_save();
            self.outbox.record_changed();
        }
    }

    /// Probes the nodes if one of them or a disk has changed. Says whether all have answered the newest probe.
    fn settle(&mut self) -> bool {
        if take(&mut self.saves.unsettled) {
            self.probe();
        }
        self.unprobed == 0
    }

    fn save_interval(&self) -> Option<Duration> {
        let cheap = self.saves.cost.map(|cost| cost * INTERVAL_IN_SAVES);
        let usual = match self.config.save_every {
            SaveEvery::Never => return None,
            SaveEvery::Fixed(interval) => interval,
            SaveEvery::Auto => cheap.map_or(FIRST_AFTER, |cheap| cheap.clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL)),
        };
        // A commit frees what is kept for replay, which is worth an early save but not endless saving.
        let tally = &self.nodes.tally;
        if self.config.save_every == SaveEvery::Auto && tally.swollen > 0 && tally.replay_broken == 0 {
            // A small state with much traffic is far cheaper to save often than to keep filling fresh memory for.
            return Some(usual.min((cheap.unwrap_or_default() / 2).max(SWOLLEN_INTERVAL)));
        }
        let pressed = tally.near_budget > 0 && tally.replay_broken == 0;
        Some(if pressed { usual.min(cheap.unwrap_or(usual).max(SHORTEST_INTERVAL) / 2) } else { usual })
    }

    fn announce(&mut self) {
        // Time in which no save could be tried, as in a stall, doesn't count against the disks.
        let overdue = self.now.saturating_sub(self.saves.not_before.max(self.saves.announced_at));
        if let Some(trouble) = &mut self.saves.trouble {
            (trouble.since, trouble.disk_since) = (trouble.since + overdue, trouble.disk_since + overdue);
        }
        let after = self.record.save.filter(|save| save.epoch == self.record.epoch).map_or(0, |save| save.number);
        let number = self.record.announced + 1 + take(&mut self.saves.leap);
        if number > after + 1 {
            self.broadcast(Order::Abandoned { after, before: number });
        }
        self.record.announced = number;
        self.survey.inherited = 0;
        self.outbox.record_changed();
        self.broadcast(Order::Save(number));
        self.saves.round = Some(Round { number, acks: BTreeMap::new() });
        self.saves.announced_at = self.now;
        self.wake_at(self.now + doubled(ROUND_LIMIT, self.saves.overruns));
    }

    /// Whether `disks` are the node's own and its backups'.
    fn is_written_to(&self, node: NodeId, disks: &[NodeId]) -> bool {
        disks.contains(&node) && self.seat(node).backups.iter().all(|backup| disks.contains(backup))
    }

    pub(crate) fn saved(&mut self, ack: Ack) {
        if ack.save.epoch != self.record.epoch || ack.node >= self.config.nodes {
            return;
        }
        if ack.save.number > self.record.announced {
            return self.record_is_stale();
        }
        let on_its_disks = self.is_written_to(ack.node, &ack.disks);
        let Some(round) = self.saves.round.as_mut().filter(|round| round.number == ack.save.number) else { return };
        if !on_its_disks {
            self.recovery.to_copy.insert(ack.node);
            return self.saves.interrupt();
        }
        round.acks.insert(ack.node, ack);
        if let Some(round) = self.saves.round.take_if(|round| round.acks.len() == usize::from(self.config.nodes)) {
            self.conclude(&round);
        }
    }

    fn conclude(&mut self, round: &Round) {
        let acks: Vec<&Ack> = round.acks.values().collect();
        self.saves.trouble = None;
        if self.config.rules.on(Rule::CommitTest) {
            self.saves.behind = overheard(&acks);
            if !self.saves.behind.is_empty() {
                self.saves.not_before = self.now + RETRY_AFTER;
                self.saves.behind.retain(|&node, needed| self.nodes[node].status.prefix < *needed);
                return;
            }
        }
        let save = SaveId { epoch: self.record.epoch, number: round.number };
        self.use_save(save, &acks);
        for node in self.nodes.ids() {
            self.nodes.edit(node, |life| life.short_of_copies = false);
        }
        self.record.tasks_committed = self.record.tasks_in_save();
        self.record.saves += 1;
        self.saves.cost = Some(self.now - self.saves.announced_at);
        self.saves.since = self.saves.announced_at;
        self.survey.committed();
        self.partition.moves = 0;
        self.broadcast(Order::Committed(save));
        self.discard_old_folders();
    }

    /// Makes `save`, with each node's acknowledgement in order, the one to restart from.
    pub(crate) fn use_save(&mut self, save: SaveId, acks: &[&Ack]) {
        self.record.save = Some(save);
        // A node that acts on this save then knows a number that shows up any record which doesn't name it.
        self.probe();
        self.stall.forget_tries();
        for ack in acks {
            let known = |disk: &NodeId| *disk != ack.node && usize::from(*disk) < acks.len();
            let seat = self.seat_mut(ack.node);
            seat.holders = ack.disks.iter().copied().filter(known).collect();
            (seat.walked, seat.tasks) = (ack.walked, ack.tasks);
        }
    }

    /// Tries again, then moves the failing disk's node, and in the end stops a run that can't be kept safe.
    pub(crate) fn save_failed(&mut self, number: u64, disk: NodeId, error: String) {
        if number > self.record.announced {
            return self.record_is_stale();
        }
        if disk >= self.config.nodes || self.saves.round.take_if(|round| round.number == number).is_none() {
            return;
        }
        let now = self.now;
        let error = format!("saves can't be written to the disk of {}: {error}", self.describe(disk));
        let mut trouble = self.saves.trouble.take().unwrap_or_else(|| {
            self.log(error.clone());
            Trouble { since: now, disk_since: now, disk, failures: 0, error: String::new() }
        });
        // Disks on one machine fill up together, and take turns to be the first to fail.
        if self.seat(trouble.disk).machine != self.seat(disk).machine {
            trouble.disk_since = now;
        }
        (trouble.disk, trouble.error) = (disk, error);
        self.saves.not_before = now + doubled(RETRY_AFTER, trouble.failures.min(4));
        trouble.failures += 1;
        if now >= trouble.disk_since + self.config.patience && self.has_elsewhere(disk) {
            self.log(format!("moving {}, whose disk takes no saves", self.describe(disk)));
            self.shun_host_of(disk);
            self.restart(disk, Destination::Elsewhere);
            trouble.disk_since = now;
        } else if now >= trouble.since + self.config.stall_timeout.max(self.config.patience * 2) {
            self.fail(format!(
                "{}. No save has succeeded for {} s. Free some space or mend the disk, and run it again",
                trouble.error,
                (now - trouble.since).as_secs()
            ));
        }
        self.saves.trouble = Some(trouble);
    }
}
