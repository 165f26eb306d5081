//! A node's connections for tiles: at most one to each peer, opened on first use.

use std::sync::Arc;

use ledgerline_core::control::Peer;
use ledgerline_core::engine::{Message, Pin};
use ledgerline_core::{Buffer, NodeId};
use ledgerline_store::Caller;

use super::tasks::Done;
use super::{Input, Node};
use crate::dice::MS;
use crate::net::{Conn, Packet, Purpose};
use crate::world::{Pid, World};

#[derive(Default)]
pub struct Link {
    conn: Option<Conn>,
    up: bool,
    /// How many dials in a row have failed.
    pub failures: u32,
    pub sent: u64,
    pub received: u64,
}

impl Link {
    pub fn is_opening(&self) -> bool {
        self.conn.is_some() && !self.up
    }
}

impl Node {
    fn peer_on(&self, conn: Conn) -> Option<NodeId> {
        self.links.iter().position(|link| link.conn == Some(conn)).map(|peer| peer as NodeId)
    }

    pub(super) fn send(&mut self, world: &mut World, peer: NodeId, mut message: Message, pin: Option<Pin>) {
        let link = &mut self.links[usize::from(peer)];
        if link.conn.is_none() && matches!(message, Message::Want(..) | Message::Progress { .. }) {
            let address = self.peers[usize::from(peer)].expect("peers are known before the start");
            let pause = 20 * MS * ((1 << link.failures.min(5)) - 1);
            link.conn = Some(world.dial(self.pid, self.me, address, Purpose::Tiles, pause));
        }
        if let Message::Have(name, buffer) = &mut message {
            world.check_value(*name, buffer, "on the network");
            world.ledger.transfers.push((*name, peer));
            if world.program.owner(name.tile) != self.me.node {
                world.tally.note("versions relayed");
            }
            let copy = Arc::new(Buffer::copy_of(buffer.bytes(), buffer.stamp()));
            let written = Done::Sent(pin.expect("a version is pinned while it is sent"), std::mem::replace(buffer, copy));
            world.later(self.pid, world.plan.network / 2, Input::Done(written));
        }
        if let Some(conn) = link.conn {
            link.sent += 1;
            world.send(conn, self.pid, Packet::Tiles(message));
        }
    }

    /// When two nodes dial each other at once, the lower one's connection wins.
    pub(super) fn accept_tiles(&mut self, world: &mut World, conn: Conn, caller: Caller, pid: Pid) {
        if self.is_fenced(world, caller) {
            world.tally.note("zombies refused");
            return world.close(conn, self.pid);
        }
        let address = ([127, 0, 0, 1], pid as u16).into();
        self.meet(world, Peer { node: caller.node, incarnation: caller.incarnation, address });
        if self.links[usize::from(caller.node)].conn.is_some() {
            if self.me.node < caller.node {
                return world.close(conn, self.pid);
            }
            self.drop_link(world, caller.node);
        }
        self.links[usize::from(caller.node)] = Link { conn: Some(conn), up: true, ..Link::default() };
        world.send(conn, self.pid, Packet::Welcome);
    }

    pub(super) fn welcomed(&mut self, conn: Conn) {
        if let Some(peer) = self.peer_on(conn) {
            let link = &mut self.links[usize::from(peer)];
            (link.up, link.failures) = (true, 0);
        }
    }

    pub(super) fn receive(&mut self, world: &mut World, conn: Conn, message: Message) {
        if let (Some(peer), Some(tasks)) = (self.peer_on(conn), &mut self.tasks) {
            self.links[usize::from(peer)].received += 1;
            tasks.receive(world, peer, message);
        }
    }

    pub(super) fn link_broke(&mut self, world: &mut World, conn: Conn) {
        if let Some(peer) = self.peer_on(conn) {
            let link = &self.links[usize::from(peer)];
            let failures = if link.up { 0 } else { link.failures + 1 };
            self.drop_link(world, peer);
            self.links[usize::from(peer)].failures = failures;
        }
    }

    pub(super) fn drop_link(&mut self, world: &mut World, peer: NodeId) {
        if let Some(conn) = std::mem::take(&mut self.links[usize::from(peer)]).conn {
            world.close(conn, self.pid);
        }
        if let Some(tasks) = &mut self.tasks {
            tasks.engine.reset(peer);
        }
    }
}
