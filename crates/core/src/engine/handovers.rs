//! A task that overwrites another node's version, after a move or because it has outputs in several groups.
//!
//! To the old owner that task is one more reader, and its bytes travel like any input's. What is new is the *handover*:
//! before the task starts, its node asks the old owner directly, even if it has a copy. The answer brings the stamp,
//! which is all that a write-only task needs. It also orders the two nodes' cuts, so that a committed save which
//! includes a task includes every earlier writer of its outputs. Resharding relies on that.

use std::collections::{BTreeSet, VecDeque};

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

/// The handovers that a committed save doesn't cover yet.
#[derive(Default)]
pub(super) struct Handovers {
    /// What this node has taken over, oldest first: its newest cut at the time, the old owner, and the writer.
    taken: VecDeque<(u64, NodeId, Position)>,
    /// Those from before a break of the link. The owner may have restarted since, and has yet to say that it has them.
    doubted: BTreeSet<(NodeId, Position)>,
    /// This node's own tasks of which a peer wants to hear that, and which it has yet to start.
    asked: BTreeSet<(Position, NodeId)>,
}

impl Handovers {
    /// The prefix that `owner`'s cut must have, for want of its word that it includes the writers.
    pub fn needs_of(&self, owner: NodeId) -> Position {
        self.doubted.range((owner, 0)..=(owner, Position::MAX)).next_back().map_or(0, |&(_, position)| position)
    }

    /// A committed save includes the writers of all that was taken over before its cut.
    pub fn committed(&mut self, number: u64) {
        while let Some((_, owner, position)) = self.taken.pop_front_if(|(cut, ..)| *cut < number) {
            self.doubted.remove(&(owner, position));
        }
    }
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

    /// Answers the node that overwrites this version, if that has asked and the version is written. Like a successor on
    /// this node, it waits for the version's other readers if too many versions are left over already.
    pub(super) fn hand_over(&mut self, key: Key) {
        let version = &self.versions[key];
        let Some(peer) = version.next_owner.filter(|_| version.state == State::Held) else { return };
        // Its readers are all known only once the walk has passed the overwrite.
        if !version.overwritten || version.needs > 0 || self.keeping.is_owed_to_others(version, peer) {
            if !version.leftover && self.is_over_copy_budget(version.size()) {
                return;
            }
            self.begin_leftover(key);
        }
        let version = &mut self.versions[key];
        version.next_owner = None;
        let (name, stamp, written_at) = (version.name, version.stamp, version.written_at);
        self.transfers.say(peer, Message::Handover(Handover { name, stamp, written_at, save: self.cuts.newest }));
    }

    pub(super) fn take_over(&mut self, peer: NodeId, Handover { name, stamp, written_at, save }: Handover) {
        // Rule 15: the writer may have started after the owner's cut, so its successor must start after this node's.
        if self.config.rules.on(Rule::CutBeforeHandover) {
            self.cut(save);
        }
        let Some(key) = self.awaiting_handover(name) else { return };
        self.rely_on(peer, written_at);
        let version = &mut self.versions[key];
        (version.awaits_handover, version.stamp) = (false, stamp);
        let task = version.successor.expect("its successor waits for this");
        self.arrive_for(task, Urgency::Plain);
    }

    /// Rule 16: no save with this node's next cut may lack the `owner`'s task at `position`.
    pub(super) fn rely_on(&mut self, owner: NodeId, position: Position) {
        // Without replay, this node restarts whenever the owner does.
        if position > 0 && self.config.replay_budget > 0 {
            self.handovers.taken.push_back((self.cuts.newest, owner, position));
        }
    }

    /// `peer` no longer holds a version. Says whether this node was waiting to take it over from there.
    pub(super) fn handover_failed(&mut self, peer: NodeId, name: Name) -> bool {
        let failed = self.awaiting_handover(name).is_some_and(|key| self.versions[key].owner == peer);
        self.actions.extend(failed.then_some(Action::Gone { owner: peer, name }));
        failed
    }

    /// Rule 16: a restarted owner must write what it had handed over again before a save may commit. Its prefix would
    /// show that, but one task that waits for long holds the prefix back, so the owner is asked about each writer.
    pub(super) fn doubt_handovers(&mut self, peer: NodeId) {
        let Handovers { taken, doubted, asked } = &mut self.handovers;
        asked.retain(|&(_, by)| by != peer);
        if self.config.rules.on(Rule::RedoWhatWasHandedOver) {
            for &(.., position) in taken.iter().filter(|&&(_, owner, _)| owner == peer) {
                doubted.insert((peer, position));
                self.transfers.say(peer, Message::Doubt(position));
            }
        }
    }

    pub(super) fn doubted(&mut self, peer: NodeId, position: Position) {
        self.handovers.asked.insert((position, peer));
        self.answer_doubts();
    }

    /// Tells the peers that have asked which writers have started, in the list's order.
    #[inline]
    pub(super) fn answer_doubts(&mut self) {
        while let Some(&(position, peer)) = self.handovers.asked.first()
            && position <= self.reached.position
            && self.tasks.unstarted().map(|task| task.position).find(|&at| at >= position) != Some(position)
        {
            self.handovers.asked.pop_first();
            self.transfers.say(peer, Message::Started { position, save: self.cuts.newest });
        }
    }

    pub(super) fn writer_started(&mut self, peer: NodeId, position: Position, save: u64) {
        // As in rule 15, it may have started after the owner's cut.
        self.cut(save);
        self.handovers.doubted.remove(&(peer, position));
    }

    /// The link to `peer` has broken: forgets its open requests, and repeats this node's.
    pub(super) fn reset_handovers(&mut self, peer: NodeId) {
        self.doubt_handovers(peer);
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
