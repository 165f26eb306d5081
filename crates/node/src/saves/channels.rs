//! A node's connections for saves: whom each one is with, and when to break it.

use std::collections::BTreeMap;

use ledgerline_core::control::Peer;
use ledgerline_core::{Incarnation, NodeId, Rule, Rules};

use crate::outbox::Outbox;
use crate::{Action, ChannelId, Config, Conversation};

pub(crate) struct Channels {
    me: NodeId,
    rules: Rules,
    peers: BTreeMap<NodeId, Peer>,
    /// Each with its far end, once it has one.
    open: BTreeMap<ChannelId, Option<(NodeId, Incarnation)>>,
    made: ChannelId,
}

impl Channels {
    pub fn new(config: &Config) -> Self {
        Self { me: config.me.node, rules: config.engine.rules, peers: BTreeMap::new(), open: BTreeMap::new(), made: 0 }
    }

    /// Takes note of where a node is, and hangs up on its older incarnations.
    pub fn learn(&mut self, peer: Peer, out: &mut Outbox) {
        if self.peers.get(&peer.node).is_some_and(|known| known.incarnation > peer.incarnation) {
            return;
        }
        self.peers.insert(peer.node, peer);
        for (&channel, far_end) in self.open.iter().filter(|_| self.rules.on(Rule::Fencing)) {
            if far_end.is_some_and(|(node, incarnation)| node == peer.node && incarnation < peer.incarnation) {
                out.push(Action::HangUp(channel));
            }
        }
    }

    pub fn is_me(&self, node: NodeId) -> bool {
        node == self.me
    }

    pub fn knows(&self, node: NodeId) -> bool {
        self.peers.contains_key(&node)
    }

    /// The other nodes whose addresses are known.
    pub fn peers(&self) -> Vec<NodeId> {
        self.peers.keys().copied().filter(|&node| node != self.me).collect()
    }

    pub fn converse(&mut self, conversation: Conversation, out: &mut Outbox) -> ChannelId {
        let channel = self.open(None);
        out.push(Action::Converse(channel, conversation));
        channel
    }

    pub fn open_session(&mut self, peer: NodeId, incarnation: Incarnation) -> ChannelId {
        self.open(Some((peer, incarnation)))
    }

    pub fn route(&mut self, channel: ChannelId, node: NodeId) -> Option<Peer> {
        let peer = *self.peers.get(&node)?;
        *self.open.get_mut(&channel)? = Some((node, peer.incarnation));
        Some(peer)
    }

    pub fn far_end(&self, channel: ChannelId) -> Option<NodeId> {
        self.open.get(&channel)?.map(|(node, _)| node)
    }

    pub fn is_open(&self, channel: ChannelId) -> bool {
        self.open.contains_key(&channel)
    }

    /// Ends a conversation early. It gets no route after this, so it fails at its next step.
    pub fn cancel(&mut self, channel: ChannelId, out: &mut Outbox) {
        self.close(channel);
        out.push(Action::HangUp(channel));
    }

    pub fn close(&mut self, channel: ChannelId) {
        self.open.remove(&channel);
    }

    fn open(&mut self, far_end: Option<(NodeId, Incarnation)>) -> ChannelId {
        self.made += 1;
        self.open.insert(self.made, far_end);
        self.made
    }
}
