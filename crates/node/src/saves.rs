//! A node's saves: writing its own, copying them to its backups, and making room for those that peers offer.
//!
//! ```text
//! the engine's cut -> wait for room -> write, step by step -> seal -> copy to each backup -> Report::Saved
//! ```
//!
//! A node whose disk is too slow only *stages* its part in place of the seal, and has one more backup.

mod channels;
mod duties;
mod price;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use channels::Channels;
pub use duties::CopyJob;
use duties::{Duties, Duty};
use ledgerline_core::control::{DiskUse, Peer};
use ledgerline_core::engine::Pin;
use ledgerline_core::manifest::{Cut, Manifest};
use ledgerline_core::{NodeId, SaveId};
use ledgerline_saves::{Item, Store, StoreError, Writing};
pub(crate) use price::{PriceMeter, Reading};

use crate::outbox::Outbox;
use crate::{Action, ChannelId, Config, Conversation, DiskJob, Timer};

/// The longest that a save waits for an older one to be deleted. Tasks may be waiting too, and they must go on even if
/// the coordinator is out of reach.
const ROOM_WAIT: Duration = Duration::from_secs(2);

type Items = VecDeque<(Item, Option<Pin>)>;

/// Work for the lane that syncs. It is given one at a time, so that a save superseded meanwhile is not sealed.
enum Sync {
    Seal(Box<Writing>),
    Delete(DiskJob),
}

/// A save that waits until it would not be a third one of its owner's on this disk. A peer's word of a save can
/// overtake the coordinator's verdict on the one before, but that verdict has been sent.
struct RoomWait {
    number: u64,
    owner: NodeId,
    save: SaveId,
    waiter: Waiter,
}

enum Waiter {
    Own(Box<Manifest>),
    Session(ChannelId),
}

/// A copy that has not ended.
struct PendingCopy {
    job: CopyJob,
    /// Whether its pause after the last failure is over.
    is_due: bool,
    channel: Option<ChannelId>,
}

pub(crate) struct Saves {
    store: Arc<Store>,
    pub duties: Duties,
    pub channels: Channels,
    write_step_bytes: u64,
    /// The node's own saves that wait for the one being written.
    queued: VecDeque<(Manifest, Items)>,
    /// What is left of that one.
    unwritten: Option<Items>,
    syncs: VecDeque<Sync>,
    is_syncing: bool,
    /// How many deletions have been ordered and are not done.
    deleting: usize,
    room_waits: Vec<RoomWait>,
    room_waits_made: u64,
    copies: Vec<PendingCopy>,
    is_repairing: bool,
    pub disk_use: DiskUse,
    /// The bytes that the disk had been given and the time waited for it: at the commit before the last, at the last, and now.
    disk_totals: [(u64, Duration); 3],
}

impl Saves {
    pub fn new(config: &Config, store: Arc<Store>) -> Self {
        Self {
            store,
            duties: Duties::new(config.me),
            channels: Channels::new(config),
            write_step_bytes: config.write_step_bytes,
            queued: VecDeque::new(),
            unwritten: None,
            syncs: VecDeque::new(),
            is_syncing: false,
            deleting: 0,
            room_waits: Vec::new(),
            room_waits_made: 0,
            copies: Vec::new(),
            is_repairing: false,
            disk_use: DiskUse::default(),
            disk_totals: Default::default(),
        }
    }

    /// These nodes are new or have moved. Their older incarnations are fenced off.
    pub fn learn(&mut self, peers: &[Peer], out: &mut Outbox) {
        for &peer in peers {
            self.store.fence(peer.node, peer.incarnation);
            self.channels.learn(peer, out);
        }
    }

    /// The engine has closed a cut. It supersedes any save that has yet to be reported.
    pub fn write(&mut self, number: u64, cut: Cut, items: Vec<(Item, Option<Pin>)>) {
        self.queued.push_back((self.duties.begin(number, cut), items.into()));
    }

    pub fn committed(&mut self, save: SaveId) {
        if self.duties.committed_save() != Some(save) {
            let [_, last, (_, waited)] = self.disk_totals;
            let now = (self.store.meter().written(), waited);
            self.disk_totals = [last, now, now];
            // The disk has finished its work, even if the next save follows so soon that no sample finds it idle.
            if !self.duties.spares_own_disk {
                self.disk_use.spell_millis = 0;
            }
        }
        self.duties.committed(save);
        self.delete(DiskJob::DeleteBefore(save));
    }

    /// Takes a sample, which stands for the `span` since the last.
    pub fn look_at_disk(&mut self, span: Duration) {
        let (meter, [before, last, (bytes, waited)]) = (self.store.meter(), &mut self.disk_totals);
        let spell = if meter.is_busy() { self.disk_use.spell() + span } else { Duration::ZERO };
        (*bytes, *waited) = (meter.written(), *waited + spell.min(span));
        let [waited_millis, spell_millis] =
            [*waited - before.1, spell].map(|it| it.as_millis().try_into().unwrap_or(u32::MAX));
        self.disk_use = DiskUse { bytes: *bytes - before.0, fresh_bytes: *bytes - last.0, waited_millis, spell_millis };
    }

    pub fn abandoned(&mut self, after: u64, before: u64) {
        self.duties.abandoned(after, before);
        self.delete(DiskJob::DeleteBetween(after, before));
    }

    pub fn settled(&mut self, needed: Vec<SaveId>) {
        self.delete(DiskJob::DeleteEarlierEpochs(needed));
    }

    pub fn offered(&mut self, session: ChannelId, save: SaveId, out: &mut Outbox) {
        if let Some(owner) = self.channels.far_end(session) {
            self.wait_for_room(owner, save, Waiter::Session(session), out);
        }
    }

    pub fn stop_waiting_for_room(&mut self, number: u64, out: &mut Outbox) {
        if let Some(index) = self.room_waits.iter().position(|wait| wait.number == number) {
            let waiter = self.room_waits.remove(index).waiter;
            self.give_room(waiter, out);
        }
    }

    /// Writes the next step of the save that is being written, or queues its seal.
    pub fn written(&mut self, writing: Box<Writing>, out: &mut Outbox) {
        let Some(unwritten) = self.unwritten.as_mut().filter(|items| !items.is_empty()) else {
            self.unwritten = None;
            if writing.spares_own_disk() {
                let (wanted, committed) = (self.duties.is_writing(writing.save().number), self.duties.committed_save());
                return out.push(Action::Disk(DiskJob::Stage { writing, wanted, committed }));
            }
            return self.syncs.push_back(Sync::Seal(writing));
        };
        let mut bytes = 0;
        let fitting = unwritten.iter().take_while(|(item, _)| {
            bytes += u64::from(item.bytes);
            bytes <= self.write_step_bytes
        });
        let count = fitting.count().max(1);
        let wanted = self.duties.is_writing(writing.save().number);
        out.push(Action::Disk(DiskJob::Write { writing, items: unwritten.drain(..count).collect(), wanted }));
    }

    pub fn sealed(&mut self, save: SaveId, outcome: Result<Arc<Manifest>, StoreError>) {
        self.is_syncing = false;
        self.duties.written(save.number, outcome);
    }

    pub fn deleted(&mut self) {
        self.is_syncing = false;
        self.deleting -= 1;
    }

    pub fn copy_is_due(&mut self, id: u64) {
        self.copies.iter_mut().filter(|copy| copy.job.id == id).for_each(|copy| copy.is_due = true);
    }

    pub fn repaired(&mut self) {
        self.is_repairing = false;
    }

    /// Starts whatever can start. Call it after each of the other methods.
    pub fn advance(&mut self, out: &mut Outbox) {
        for duty in self.duties.poll() {
            self.take_on(duty, out);
        }
        self.start_copies(out);
        while let Some(index) = self.room_waits.iter().position(|wait| self.has_room(wait.owner, wait.save)) {
            let waiter = self.room_waits.remove(index).waiter;
            self.give_room(waiter, out);
        }
        while self.unwritten.is_none()
            && let Some((manifest, items)) = self.queued.pop_front()
        {
            self.unwritten = Some(items);
            if manifest.disks.contains(&manifest.node) {
                self.wait_for_room(manifest.node, manifest.save, Waiter::Own(Box::new(manifest)), out);
            } else {
                // Deletions may wait behind the very sync that this save goes round.
                self.give_room(Waiter::Own(Box::new(manifest)), out);
            }
        }
        if !self.is_syncing
            && let Some(sync) = self.syncs.pop_front()
        {
            self.is_syncing = true;
            out.push(Action::Disk(match sync {
                Sync::Delete(job) => job,
                Sync::Seal(writing) => {
                    let wanted = self.duties.is_writing(writing.save().number);
                    DiskJob::Seal(writing, wanted)
                }
            }));
        }
    }

    fn take_on(&mut self, duty: Duty, out: &mut Outbox) {
        match duty {
            Duty::Copy(job) => {
                let is_due = job.delay().is_zero();
                if !is_due {
                    out.push(Action::Timer(job.delay(), Timer::Copy(job.id)));
                }
                self.copies.push(PendingCopy { job, is_due, channel: None });
            }
            Duty::Cancel(job) => {
                let cancelled = self.copies.extract_if(.., |copy| copy.job == job);
                cancelled.filter_map(|copy| copy.channel).for_each(|channel| self.channels.cancel(channel, out));
            }
            // One at a time is enough: if the damage remains, the next save finds it again.
            Duty::Repair(..) if self.is_repairing => {}
            Duty::Repair(save, holders) => {
                self.is_repairing = true;
                self.channels.converse(Conversation::repair(save, holders), out);
            }
            Duty::Report(report) => out.report(report),
        }
    }

    fn start_copies(&mut self, out: &mut Outbox) {
        self.copies.retain(|copy| copy.channel.is_none_or(|channel| self.channels.is_open(channel)));
        for copy in &mut self.copies {
            // A backup may be named before its address is known.
            let is_own = self.channels.is_me(copy.job.to);
            if copy.channel.is_none() && copy.is_due && (is_own || self.channels.knows(copy.job.to)) {
                let conversation = if is_own { Conversation::keep(copy.job) } else { Conversation::copy(copy.job) };
                copy.channel = Some(self.channels.converse(conversation, out));
            }
        }
    }

    fn delete(&mut self, job: DiskJob) {
        self.deleting += 1;
        self.syncs.push_back(Sync::Delete(job));
    }

    fn has_room(&self, owner: NodeId, save: SaveId) -> bool {
        self.deleting == 0 && !self.store.would_be_third(owner, save)
    }

    fn wait_for_room(&mut self, owner: NodeId, save: SaveId, waiter: Waiter, out: &mut Outbox) {
        if self.has_room(owner, save) {
            return self.give_room(waiter, out);
        }
        self.room_waits_made += 1;
        self.room_waits.push(RoomWait { number: self.room_waits_made, owner, save, waiter });
        out.push(Action::Timer(ROOM_WAIT, Timer::Room(self.room_waits_made)));
    }

    fn give_room(&mut self, waiter: Waiter, out: &mut Outbox) {
        match waiter {
            Waiter::Own(manifest) => self.written(Box::new(Writing::new(&self.store, *manifest)), out),
            Waiter::Session(session) => out.push(Action::Admit(session)),
        }
    }
}
