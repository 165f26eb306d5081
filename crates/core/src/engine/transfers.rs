//! Asking for versions, sending them, and telling owners how far this node has got.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::sync::Arc;

use super::records::{Key, Kind, State, Version};
use super::{Action, Engine, Fault, Handover, Pin};
use crate::{Buffer, Name, NodeId, Position, Rule, TileId};

/// Whom a want is put to, and what they may answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Route {
    /// The owner, who may name a relay instead.
    Owner,
    /// The owner, who must send it itself: a relay or a link has failed.
    OwnerOnly,
    /// Another reader, who passes it on if it has it or expects it.
    Relay,
    /// Whoever was asked before: the sender needs the room back. An open want is answered with [`Message::Ask`].
    Withdraw,
    /// The sender's parent for a `flow.read`, who has it, or will, at this offset of its log.
    Log(u64),
    /// The owner, whose version the sender is going to overwrite. The answer is a [`Message::Handover`], with no bytes.
    Handover,
}

/// From one node to another. Each is safe to repeat, and a link delivers them in order until it breaks.
#[derive(Clone, Debug)]
pub enum Message {
    /// The sender has reserved room for these versions, which may not exist yet.
    Want(Route, Vec<Name>),
    /// A version that was wanted, and the running hash of the sender's walk at its writer.
    Have(Name, Arc<Buffer>, u64),
    /// The sender has started all its tasks up to `prefix`, and has taken its cut for save number `save`.
    Progress {
        /// See [`Engine::prefix`].
        prefix: Position,
        /// The sender's newest cut.
        save: u64,
    },
    /// A wanted version is no longer held.
    Gone(Name),
    /// Want this version from that reader, to spare the owner's link.
    Ask(Name, NodeId),
    /// A version that the receiver is going to overwrite has been written.
    Handover(Handover),
    /// The sender took over the output of the receiver's task at this position, before their link broke.
    Doubt(Position),
    /// The answer to that, once the task has started.
    Started {
        /// The task's position.
        position: Position,
        /// The sender's newest cut.
        save: u64,
    },
}

#[derive(Default)]
struct Link {
    wants: Vec<Name>,
    /// The highest prefix that the peer has been sent.
    told: Position,
    progress_due: bool,
    /// The newest cut that the peer has been told of since the link last broke.
    cut_told: u64,
    /// Whether the peer is in the list of those with something to be sent.
    listed: bool,
    /// Whether anything has been asked of it or by it since the link last broke.
    active: bool,
}

/// A want for a version that this node's walk has yet to reach.
type EarlyWant = Reverse<(Name, NodeId, Route)>;

pub(super) struct Transfers {
    links: Vec<Link>,
    listed: Vec<NodeId>,
    outbox: Vec<(NodeId, Message, Option<Pin>)>,
    /// Copies that tasks need and that have no room yet, with the first position to need each, in program order.
    pub unasked: VecDeque<(Key, Position)>,
    /// Bytes asked for and not yet used.
    receiving: u64,
    pub peak_receive: u64,
    /// Owners to tell once the prefix passes a position.
    progress_owed: BinaryHeap<Reverse<(Position, NodeId)>>,
    /// Wants of versions whose writers have not been walked.
    early: BinaryHeap<EarlyWant>,
    /// Wants of version 0 of tiles that have not been declared.
    undeclared: BinaryHeap<EarlyWant>,
    /// For each large version, its readers in the order in which they asked, which is its relay tree.
    trees: BTreeMap<Name, Vec<NodeId>>,
}

impl Transfers {
    pub fn new(nodes: NodeId) -> Self {
        Self {
            links: (0..nodes).map(|_| Link::default()).collect(),
            listed: Vec::new(),
            outbox: Vec::new(),
            unasked: VecDeque::new(),
            receiving: 0,
            peak_receive: 0,
            progress_owed: BinaryHeap::new(),
            early: BinaryHeap::new(),
            undeclared: BinaryHeap::new(),
            trees: BTreeMap::new(),
        }
    }

    /// `owner` keeps an overwritten version until it hears that this node has passed `last_read`.
    pub fn owe_progress(&mut self, owner: NodeId, last_read: Position) {
        if last_read > self.links[usize::from(owner)].told {
            self.progress_owed.push(Reverse((last_read, owner)));
        }
    }

    pub fn forget<K, S>(&mut self, version: &Version<K, S>, relay_bytes: u32) {
        if version.bytes >= relay_bytes {
            self.trees.remove(&version.name);
        }
    }

    /// The link to `peer`, which now has something to be sent.
    fn list(&mut self, peer: NodeId) -> &mut Link {
        let link = &mut self.links[usize::from(peer)];
        if !std::mem::replace(&mut link.listed, true) {
            self.listed.push(peer);
        }
        link
    }

    /// Asks `peer` for a version, in one message with the last such want if it can.
    pub fn want(&mut self, peer: NodeId, route: Route, name: Name) {
        self.links[usize::from(peer)].active = true;
        match self.outbox.last_mut() {
            Some((to, Message::Want(same, names), _)) if (*to, *same) == (peer, route) => names.push(name),
            _ => self.say(peer, Message::Want(route, vec![name])),
        }
    }

    pub fn say(&mut self, peer: NodeId, message: Message) {
        self.outbox.push((peer, message, None));
    }
}

impl<K: Clone, S: Clone> Engine<K, S> {
    /// Whether [`Engine::poll_messages`] has anything.
    pub fn has_messages(&self) -> bool {
        !(self.transfers.outbox.is_empty() && self.transfers.listed.is_empty())
    }

    /// About how many bytes of tiles [`Engine::poll_messages`] would hand out, going by the newest few.
    pub fn bytes_to_send(&self) -> u64 {
        let size = |message: &Message| if let Message::Have(_, buffer, _) = message { buffer.bytes().len() } else { 0 };
        self.transfers.outbox.iter().rev().take(4).map(|(_, message, _)| size(message) as u64).sum()
    }

    /// Hands out every message that is due. The longer between calls, the more each one covers.
    ///
    /// A `Want` or a `Progress` opens a link. Send the others only on one that is up. Give each pin back with
    /// [`Engine::release`] once its message is written, or dropped.
    pub fn poll_messages(&mut self, mut send: impl FnMut(NodeId, Message, Option<Pin>)) {
        let (prefix, save) = (self.prefix(), self.cuts.newest);
        for peer in self.transfers.listed.drain(..) {
            let link = &mut self.transfers.links[usize::from(peer)];
            link.listed = false;
            if !link.wants.is_empty() {
                send(peer, Message::Want(Route::Owner, std::mem::take(&mut link.wants)), None);
            }
            if std::mem::take(&mut link.progress_due) {
                (link.told, link.cut_told) = (prefix, save);
                send(peer, Message::Progress { prefix, save }, None);
            }
        }
        for (peer, message, pin) in self.transfers.outbox.drain(..) {
            // A save vouches for this machine's inputs only up to its cut, so no later version may get into the peer's.
            let link = &mut self.transfers.links[usize::from(peer)];
            if matches!(message, Message::Have(..)) && std::mem::replace(&mut link.cut_told, save) < save {
                send(peer, Message::Progress { prefix: link.told, save }, None);
            }
            send(peer, message, pin);
        }
    }

    /// Takes a message from the newest known incarnation of `peer`.
    pub fn receive(&mut self, peer: NodeId, message: Message) {
        match message {
            Message::Want(Route::Withdraw, names) => names.into_iter().for_each(|name| self.unwanted(name, peer)),
            Message::Want(route, names) => {
                self.transfers.links[usize::from(peer)].active = true;
                names.into_iter().for_each(|name| self.wanted(name, peer, route));
            }
            Message::Have(name, buffer, walk) => self.arrived(peer, name, buffer, walk),
            Message::Progress { prefix, save } => {
                // Rule 7: the reader's cut may still need versions that this watermark would free.
                if self.config.rules.on(Rule::CutBeforeProgress) {
                    self.cut(save);
                }
                self.hear(peer, prefix);
            }
            Message::Handover(handover) => self.take_over(peer, handover),
            Message::Doubt(position) => self.doubted(peer, position),
            Message::Started { position, save } => self.writer_started(peer, position, save),
            Message::Gone(name) if self.handover_failed(peer, name) => {}
            Message::Gone(name) => match self.asked_of(peer, name) {
                Some(key) if self.versions[key].owner == peer => {
                    self.actions.push_back(Action::Gone { owner: peer, name })
                }
                Some(key) => self.ask_again(key, self.versions[key].owner, Route::OwnerOnly),
                None => {}
            },
            Message::Ask(name, relay) => {
                if let Some(key) = self.asked_of(peer, name) {
                    self.ask_again(key, relay, Route::Relay);
                }
            }
        }
        self.reserve();
    }

    /// The link to `peer` has broken or could not be opened, or the peer has restarted. Whatever was on the link
    /// is taken as lost: this node forgets the peer's wants, and repeats its own.
    pub fn reset(&mut self, peer: NodeId) {
        self.testify();
        self.keeping.doubt(peer);
        let link = &mut self.transfers.links[usize::from(peer)];
        let active = std::mem::take(&mut link.active);
        link.wants.clear();
        link.cut_told = 0;
        // Rule 4: a restarted owner hears nothing else from a reader that already has its copies.
        if link.told > 0 && self.config.rules.on(Rule::RepeatProgress) {
            self.transfers.list(peer).progress_due = true;
        }
        if !active {
            return self.doubt_handovers(peer);
        }
        self.transfers.early.retain(|want| want.0.1 != peer);
        self.transfers.undeclared.retain(|want| want.0.1 != peer);
        self.reads.wanted.retain(|&(_, child, _)| child != peer);
        let unsent: Vec<_> = self.transfers.outbox.extract_if(.., |(to, ..)| *to == peer).collect();
        for key in self.versions.select(|version| version.wanted_by.contains(&peer)) {
            self.versions[key].wanted_by.retain(|node| *node != peer);
        }
        for key in self.versions.select(|version| version.state == State::Asked(peer)) {
            self.ask_again(key, self.versions[key].owner, Route::OwnerOnly);
        }
        self.reset_handovers(peer);
        unsent.into_iter().filter_map(|(_, _, pin)| pin).for_each(|pin| self.release(pin));
    }

    /// The first few remote tiles that this node's earliest tasks lack, with the nodes that they were asked of.
    pub fn waits_for(&self) -> Vec<(NodeId, TileId)> {
        let versions =
            self.tasks.unstarted().take(16).flat_map(|task| &task.slots).map(|slot| &self.versions[slot.old]);
        let mut tiles = Vec::new();
        for version in versions.filter(|version| matches!(version.state, State::Asked(_)) || version.awaits_handover) {
            if tiles.len() < 8 && !tiles.contains(&(version.owner, version.name.tile)) {
                tiles.push((version.owner, version.name.tile));
            }
        }
        tiles
    }

    /// Reserves room for the next copies in program order, and asks for them.
    pub(super) fn reserve(&mut self) {
        while let Some(&(key, position)) = self.transfers.unasked.front() {
            let size = self.versions[key].size();
            if self.halted
                || self.schedule.staged.is_some()
                || !self.may_reserve(size, position)
                || !self.make_room(size)
            {
                return;
            }
            self.transfers.unasked.pop_front();
            self.memory.in_flight += size;
            self.transfers.receiving += size;
            self.transfers.peak_receive = self.transfers.peak_receive.max(self.transfers.receiving);
            let version = &mut self.versions[key];
            (version.state, version.unused) = (State::Asked(version.owner), true);
            (version.asked_for, version.withdrawn) = (position, false);
            if let Some((parent, offset)) = version.in_log_of {
                self.ask_again(key, parent, Route::Log(offset));
                continue;
            }
            let link = self.transfers.list(version.owner);
            link.active = true;
            link.wants.push(version.name);
        }
    }

    /// Rule 5: room in flight can't be spilled, so it must never keep an earlier task, or a send, from fitting.
    fn may_reserve(&self, size: u64, position: Position) -> bool {
        let (memory, total) = (&self.memory, self.transfers.receiving + size);
        if !self.config.rules.on(Rule::LeaveRoom) {
            return total <= self.config.receive_buffer || self.transfers.receiving == 0;
        }
        // Half of the spare memory is left to this node's own tiles, so that fetching ahead doesn't push them all out.
        let spare = self.config.memory.saturating_sub(memory.largest_task.max(memory.largest_tile));
        let earliest = || self.tasks.earliest().is_some_and(|task| task.position == position);
        let leaves_room = memory.in_flight == 0 || memory.in_flight + size + memory.largest_tile <= self.config.memory;
        total <= self.config.receive_buffer.min(spare / 2) || (leaves_room && earliest())
    }

    /// Takes back every open want. Each is then answered at once, with the version or without.
    pub(super) fn withdraw_wants(&mut self) {
        for key in self.versions.select(|version| !version.withdrawn) {
            let version = &mut self.versions[key];
            if let State::Asked(peer) = version.state {
                version.withdrawn = true;
                self.transfers.say(peer, Message::Want(Route::Withdraw, vec![version.name]));
            }
        }
    }

    /// `peer` has withdrawn its want. If that has been answered already, it needs no second answer.
    fn unwanted(&mut self, name: Name, peer: NodeId) {
        let mut was_open = false;
        let mut stays = |wanted: Name, by: NodeId| {
            was_open |= (wanted, by) == (name, peer);
            (wanted, by) != (name, peer)
        };
        self.transfers.early.retain(|&Reverse((wanted, by, route))| route == Route::Handover || stays(wanted, by));
        self.transfers.undeclared.retain(|&Reverse((wanted, by, route))| route == Route::Handover || stays(wanted, by));
        self.reads.wanted.retain(|&(wanted, child, _)| stays(wanted, child));
        if let Some(key) = self.versions.find(name) {
            self.versions[key].wanted_by.retain(|node| stays(name, *node));
        }
        if was_open {
            self.transfers.say(peer, Message::Ask(name, self.config.me));
        }
    }

    /// Gives back the room of a withdrawn want, and queues the copy to be asked for again in its turn.
    fn unreserve(&mut self, key: Key) {
        self.mark_used(key);
        let version = &mut self.versions[key];
        version.state = State::Unasked;
        self.memory.in_flight -= version.size();
        let turn = self.transfers.unasked.partition_point(|&(_, position)| position < version.asked_for);
        self.transfers.unasked.insert(turn, (key, version.asked_for));
        for relayed_to in std::mem::take(&mut version.wanted_by) {
            self.transfers.say(relayed_to, Message::Gone(version.name));
        }
        self.retry_deferred();
    }

    /// A task is about to use this version, which gives its room in the receive buffer back.
    pub(super) fn mark_used(&mut self, key: Key) {
        if std::mem::take(&mut self.versions[key].unused) {
            self.transfers.receiving -= self.versions[key].size();
        }
    }

    /// Queues progress for the owners that the prefix now releases a version of.
    pub(super) fn note_progress(&mut self) {
        self.answer_doubts();
        let prefix = self.prefix();
        while let Some(&Reverse((position, owner))) = self.transfers.progress_owed.peek()
            && position <= prefix
        {
            self.transfers.progress_owed.pop();
            if position > self.transfers.links[usize::from(owner)].told {
                self.transfers.list(owner).progress_due = true;
            }
        }
    }

    pub(super) fn answer_early_wants(&mut self) {
        for queue in [|t| &mut t.early, |t| &mut t.undeclared] as [fn(&mut Transfers) -> &mut BinaryHeap<EarlyWant>; 2]
        {
            while let Some(&Reverse((name, peer, route))) = queue(&mut self.transfers).peek()
                && self.has_walked(name)
            {
                queue(&mut self.transfers).pop();
                self.wanted(name, peer, route);
            }
        }
    }

    /// Sends a version to those who want it, if it is in memory.
    pub(super) fn serve(&mut self, key: Key) {
        let version = &mut self.versions[key];
        let Some(buffer) = version.data.as_ref().filter(|_| !version.wanted_by.is_empty()).cloned() else { return };
        let (name, walk) = (version.name, version.walk);
        for peer in std::mem::take(&mut version.wanted_by) {
            let pin = self.lend(key);
            self.transfers.outbox.push((peer, Message::Have(name, buffer.clone(), self.testimony(walk)), Some(pin)));
        }
    }

    fn has_walked(&self, name: Name) -> bool {
        if name.version == 0 { name.tile < self.reached.tiles } else { name.version <= self.reached.tasks }
    }

    fn wanted(&mut self, name: Name, peer: NodeId, route: Route) {
        if let Route::Log(offset) = route {
            return self.wanted_from_log(name, peer, offset);
        }
        if route != Route::Relay && !self.has_walked(name) {
            let queue = if name.version == 0 { &mut self.transfers.undeclared } else { &mut self.transfers.early };
            return queue.push(Reverse((name, peer, route)));
        }
        if route == Route::Handover {
            return self.handover_wanted(name, peer);
        }
        let coming = |&key: &Key| match self.versions[key].state {
            State::Unasked => false,
            // A restarted relay may be waiting for a logged read, which in turn waits for the node that is asking.
            State::Asked(_) => self.versions[key].in_log_of.is_none(),
            _ => self.versions[key].has_bytes(),
        };
        let Some(key) = self.versions.find(name).filter(coming) else {
            return self.transfers.say(peer, Message::Gone(name));
        };
        if route == Route::Owner
            && let Some(relay) = self.relay_for(key, peer)
        {
            return self.transfers.say(peer, Message::Ask(name, relay));
        }
        let version = &mut self.versions[key];
        let first = version.wanted_by.is_empty();
        version.wanted_by.push(peer);
        if version.data.is_some() {
            self.serve(key);
        } else if version.state == State::Held && first {
            self.add_side_task(Kind::Serve, key);
        }
    }

    /// Adds `peer` to a large version's tree, and returns its parent unless that is the owner.
    fn relay_for(&mut self, key: Key, peer: NodeId) -> Option<NodeId> {
        let version = &self.versions[key];
        if version.bytes < self.config.relay_bytes {
            return None;
        }
        let tree = self.transfers.trees.entry(version.name).or_default();
        // A node that asks twice has restarted. It may have children, so it is served directly.
        if tree.contains(&peer) {
            return None;
        }
        tree.push(peer);
        ((tree.len() - 1) / self.config.relay_fanout).checked_sub(1).map(|parent| tree[parent])
    }

    fn asked_of(&self, peer: NodeId, name: Name) -> Option<Key> {
        self.versions.find(name).filter(|&key| self.versions[key].state == State::Asked(peer))
    }

    fn ask_again(&mut self, key: Key, peer: NodeId, route: Route) {
        if self.versions[key].withdrawn {
            return self.unreserve(key);
        }
        let Version { name, in_log_of, .. } = self.versions[key];
        // The owner may have dropped what it doesn't owe to this node.
        let (peer, route) = in_log_of.map_or((peer, route), |(parent, offset)| (parent, Route::Log(offset)));
        self.versions[key].state = State::Asked(peer);
        self.transfers.want(peer, route, name);
    }

    fn arrived(&mut self, peer: NodeId, name: Name, buffer: Arc<Buffer>, walk: u64) {
        // A name has one value, so it doesn't matter who sent it, and a second copy is simply dropped.
        let awaited = |&key: &Key| matches!(self.versions[key].state, State::Asked(_));
        let Some(key) = self.versions.find(name).filter(awaited) else { return };
        let size = self.versions[key].size();
        if size != buffer.bytes().len() as u64 {
            return self.fault(Fault::WrongSize(peer, name));
        }
        self.compare_writer(key, peer, walk);
        self.memory.in_flight -= size;
        self.memory.charge(size);
        self.hold(key, buffer);
        self.retry_deferred();
        self.note_progress();
    }
}
