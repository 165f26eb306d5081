//! A node's connections for tiles, managed as the real node manages them.
//!
//! A pair has one connection, opened on first use, or two if both dialled at once. A node writes to the first that it
//! has and reads from all. When any of them breaks, it closes them all.

use std::sync::Arc;

use ledgerline_core::engine::{Message, Pin, Route};
use ledgerline_core::{Incarnation, NodeId, Rule};
use ledgerline_store::Caller;

use super::tasks::{Done, copy};
use super::{Input, Node};
use crate::dice::MS;
use crate::net::{Conn, Packet, Purpose};
use crate::world::World;

#[derive(Default)]
pub struct Link {
    /// The newest incarnation heard of, from the coordinator or from the peer itself.
    incarnation: Option<Incarnation>,
    conns: Vec<Conn>,
    dialling: Option<Conn>,
    /// What waits for a connection.
    queued: Vec<Message>,
    /// How many dials in a row have failed.
    failures: u32,
    pub sent: u64,
    pub received: u64,
}

impl Link {
    pub fn is_quiet(&self) -> bool {
        self.queued.is_empty()
    }

    pub fn is_unreachable(&self) -> bool {
        self.failures >= 2 && !self.is_quiet()
    }
}

impl Node {
    fn peer_where(&self, test: impl Fn(&Link) -> bool) -> Option<NodeId> {
        self.links.iter().position(test).map(|peer| peer as NodeId)
    }

    pub(super) fn send(&mut self, world: &mut World, peer: NodeId, mut message: Message, pin: Option<Pin>) {
        if let Message::Have(name, buffer) = &mut message {
            world.check_value(*name, buffer, "on the network");
            world.ledger.transfers.push((*name, peer));
            if world.program.owner(name.tile) != self.me.node {
                world.tally.note("versions relayed");
            }
            if let Some(pin) = pin {
                let on_the_wire = Arc::new(copy(buffer));
                let written = Done::Sent(pin, std::mem::replace(buffer, on_the_wire));
                world.later(self.pid, world.plan.network / 2, Input::Done(written));
            } else {
                let is_read = world.program.steps.iter().any(|step| step.task.is_none() && step.inputs[0] == *name);
                assert!(is_read && Arc::strong_count(buffer) == 1, "a version is pinned while it is sent");
                world.tally.note("reads passed on from a log");
            }
        }
        if let Message::Want(Route::Withdraw, _) = message {
            world.tally.note("wants withdrawn");
        }
        let link = &mut self.links[usize::from(peer)];
        if !link.conns.is_empty() || matches!(message, Message::Want(..) | Message::Progress { .. }) {
            link.sent += 1;
            link.queued.push(message);
            self.write_queued(world, peer);
        }
    }

    pub(super) fn write_queued(&mut self, world: &mut World, peer: NodeId) {
        let link = &mut self.links[usize::from(peer)];
        let address = self.peers[usize::from(peer)].filter(|known| Some(known.incarnation) == link.incarnation);
        if let Some(&conn) = link.conns.first() {
            link.queued.drain(..).for_each(|message| world.send(conn, self.pid, Packet::Tiles(message)));
        } else if let Some(address) = address.filter(|_| link.dialling.is_none() && !link.is_quiet()) {
            let pause = 20 * MS * ((1 << link.failures.min(5)) - 1);
            link.dialling = Some(world.dial(self.pid, self.me, address, Purpose::Tiles, pause));
        }
    }

    /// Says whether this incarnation is the peer's newest. A newer one than was known replaces the old.
    pub(super) fn admit(&mut self, world: &mut World, peer: NodeId, incarnation: Incarnation) -> bool {
        let link = &mut self.links[usize::from(peer)];
        let known = *link.incarnation.get_or_insert(incarnation);
        if incarnation > known {
            (link.incarnation, link.failures) = (Some(incarnation), 0);
            self.reset(world, peer);
        }
        incarnation >= known || !world.rules.on(Rule::Fencing)
    }

    pub(super) fn accept_tiles(&mut self, world: &mut World, conn: Conn, caller: Caller) {
        if caller.epoch != self.me.epoch || !self.admit(world, caller.node, caller.incarnation) {
            world.tally.note("zombies refused");
            return world.close(conn, self.pid);
        }
        world.send(conn, self.pid, Packet::Welcome);
        self.add(world, caller.node, conn);
    }

    pub(super) fn welcomed(&mut self, world: &mut World, conn: Conn) {
        if let Some(peer) = self.peer_where(|link| link.dialling == Some(conn)) {
            self.links[usize::from(peer)].dialling = None;
            self.add(world, peer, conn);
        }
    }

    fn add(&mut self, world: &mut World, peer: NodeId, conn: Conn) {
        let link = &mut self.links[usize::from(peer)];
        link.conns.push(conn);
        link.failures = 0;
        self.write_queued(world, peer);
    }

    pub(super) fn receive(&mut self, world: &mut World, conn: Conn, message: Message) {
        if let (Some(peer), Some(tasks)) = (self.peer_where(|link| link.conns.contains(&conn)), &mut self.tasks) {
            self.links[usize::from(peer)].received += 1;
            tasks.receive(world, peer, message);
        }
    }

    pub(super) fn link_broke(&mut self, world: &mut World, conn: Conn) {
        let Some(peer) = self.peer_where(|link| link.conns.contains(&conn) || link.dialling == Some(conn)) else {
            return;
        };
        let link = &mut self.links[usize::from(peer)];
        let failed_dial = link.dialling.take_if(|dialling| *dialling == conn).is_some();
        if !failed_dial || link.conns.is_empty() {
            link.failures += u32::from(failed_dial);
            self.reset(world, peer);
        }
    }

    fn reset(&mut self, world: &mut World, peer: NodeId) {
        let link = &mut self.links[usize::from(peer)];
        let old =
            std::mem::replace(link, Link { incarnation: link.incarnation, failures: link.failures, ..Link::default() });
        old.conns.into_iter().chain(old.dialling).for_each(|conn| world.close(conn, self.pid));
        if let Some(tasks) = &mut self.tasks {
            tasks.engine.reset(peer);
        }
    }
}
