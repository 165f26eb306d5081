//! A task that overwrites another node's version, after a move or because it has outputs in several groups.
//!
//! To the old owner that task is one more reader, and its bytes travel like any input's. What is new is the *handover*:
//! before the task starts, its node asks the old owner directly, even if it has a copy. The answer brings the stamp,
//! which is all that a write-only task needs. It also orders the two nodes' cuts, so that a committed save which
//! includes a task includes every earlier writer of its outputs. Resharding relies on that.

use super::records::{Key, State};
use super::schedule::Urgency;
use super::{Action, Engine, Message, Route};
use crate::{Name, NodeId, Position, Rule};

/// An owner's answer to [`Route::Handover`], once the version is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handover {
    /// The version.
    pub name: Name,
    /// Its stamp.
    pub stamp: u64,
    /// The position of its writer, or 0 if it comes from a recipe or a committed save.
    pub written_at: Position,
    /// The owner's newest cut.
    pub save: u64,
}

/// What this node has taken over from one other node, as the highest [`Handover::written_at`].
#[derive(Clone, Copy, Default)]
pub(super) struct Taken {
    so_far: Position,
    /// The same up to the last break of the link. The other node may have restarted since, and lost those tasks.
    pub before_reset: Position,
}

impl<K: Clone, S: Clone> Engine<K, S> {
    /// Makes a copy's successor wait for the handover, and asks for it.
    pub(super) fn ask_for_handover(&mut self, key: Key) {
        let version = &mut self.versions[key];
        let (owner, name) = (version.owner, version.name);
        if !std::mem::replace(&mut version.awaits_handover, true) {
            self.tasks[version.successor.expect("a task overwrites it")].missing += 1;
        }
        self.transfers.want(owner, Route::Handover, name);
    }

    /// `peer` is going to overwrite a version of this node's, whose writer has been walked.
    pub(super) fn handover_wanted(&mut self, name: Name, peer: NodeId) {
        let Some(key) = self.versions.find(name) else { return self.transfers.say(peer, Message::Gone(name)) };
        self.versions[key].next_owner = Some(peer);
        self.hand_over(key);
    }

    /// Answers the node that overwrites this version, if that has asked and the version is written.
    pub(super) fn hand_over(&mut self, key: Key) {
        let version = &mut self.versions[key];
        if version.state == State::Held
            && let Some(peer) = version.next_owner.take()
        {
            let (name, stamp, written_at) = (version.name, version.stamp, version.written_at);
            self.transfers.say(peer, Message::Handover(Handover { name, stamp, written_at, save: self.cuts.newest }));
        }
    }

    pub(super) fn take_over(&mut self, peer: NodeId, Handover { name, stamp, written_at, save }: Handover) {
        // Rule 15: the writer may have started after the owner's cut, so its successor must start after this node's.
        if self.config.rules.on(Rule::CutBeforeHandover) {
            self.cut(save);
        }
        let Some(key) = self.awaiting_handover(name) else { return };
        let taken = &mut self.taken[usize::from(peer)];
        taken.so_far = taken.so_far.max(written_at);
        let version = &mut self.versions[key];
        (version.awaits_handover, version.stamp) = (false, stamp);
        let task = version.successor.expect("its successor waits for this");
        self.arrive_for(task, Urgency::Plain);
    }

    /// `peer` no longer holds a version. Says whether this node was waiting to take it over from there.
    pub(super) fn handover_failed(&mut self, peer: NodeId, name: Name) -> bool {
        let failed = self.awaiting_handover(name).is_some_and(|key| self.versions[key].owner == peer);
        self.actions.extend(failed.then_some(Action::Gone { owner: peer, name }));
        failed
    }

    /// The link to `peer` has broken: forgets its open requests, and repeats this node's.
    pub(super) fn reset_handovers(&mut self, peer: NodeId) {
        // Rule 16: a restarted owner must write these versions again before a save may commit.
        if self.config.rules.on(Rule::RedoWhatWasHandedOver) {
            let taken = &mut self.taken[usize::from(peer)];
            taken.before_reset = taken.so_far;
        }
        for key in self.versions.select(|version| version.next_owner == Some(peer)) {
            self.versions[key].next_owner = None;
        }
        for key in self.versions.select(|version| version.awaits_handover && version.owner == peer) {
            self.ask_for_handover(key);
        }
    }

    fn awaiting_handover(&self, name: Name) -> Option<Key> {
        self.versions.find(name).filter(|&key| self.versions[key].awaits_handover)
    }
}
