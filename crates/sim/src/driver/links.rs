//! A process's connections for tiles. Packets stand in for its sockets.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_core::engine::{Message, Pin, Route};
use ledgerline_core::{Buffer, Incarnation, NodeId, Rule};
use ledgerline_node::{Dial, LinkAction, LinkEvent};
use ledgerline_saves::Caller;

use super::{Driver, Input};
use crate::dice::Micros;
use crate::net::{Conn, Packet, Purpose};
use crate::world::World;

#[derive(Default)]
pub struct Links {
    dials: BTreeMap<Conn, Dial>,
    /// Each with its far end.
    open: BTreeMap<Conn, (NodeId, Incarnation)>,
}

impl Driver {
    /// Carries out what is due on the links. Says whether anything was.
    pub(super) fn write_links(&mut self, world: &mut World) -> bool {
        if !self.node.has_link_actions() {
            self.check_fencing(world);
            return false;
        }
        let mut actions = Vec::new();
        self.node.poll_links(&mut actions);
        for action in actions {
            match action {
                LinkAction::Dial(dial) => {
                    let pause = dial.after.as_micros() as Micros;
                    self.links.dials.insert(world.dial(self.pid, self.me, dial.peer, Purpose::Tiles, pause), dial);
                }
                LinkAction::Send(conn, message, pin) => self.send(world, conn, message, pin),
                LinkAction::Close(conn) => {
                    self.links.open.remove(&conn).expect("a connection is closed once");
                    world.close(conn, self.pid);
                }
            }
        }
        true
    }

    fn send(&mut self, world: &mut World, conn: Conn, mut message: Message, pin: Option<Pin>) {
        let only_takes = !self.seen.cast.is_empty() && !self.seen.cast.contains(&self.links.open[&conn].0);
        if only_takes && !matches!(message, Message::Want(..)) && world.rules.on(Rule::UnderstudiesOnlyTake) {
            world.violation(format!("the understudy of node {} sends {message:?}", self.me.node));
        }
        if let Message::Have(name, buffer, _) = &mut message {
            world.check_value(*name, buffer, "on the network");
            world.history.transfers.push((*name, self.links.open[&conn].0));
            if self.program.owner(*name) != self.me.node {
                world.tally.note("versions relayed");
            }
            if let Some(pin) = pin {
                let on_the_wire = Arc::new(Buffer::clone(buffer));
                let written = Input::Sent(pin, std::mem::replace(buffer, on_the_wire));
                world.later(self.pid, world.conditions.network / 2, written);
            } else {
                let is_read = world.program.steps.iter().any(|step| step.task.is_none() && step.inputs[0] == *name);
                assert!(is_read && Arc::strong_count(buffer) == 1, "a version is pinned while it is sent");
                world.tally.note("reads passed on from a log");
            }
        }
        if let Message::Handover(_) = message {
            world.tally.note("handovers");
        }
        if let Message::Want(Route::Withdraw, _) = message {
            world.tally.note("wants withdrawn");
        }
        world.send(conn, self.pid, Packet::Tiles(message));
    }

    pub(super) fn sent(&mut self, pin: Pin, buffer: Arc<Buffer>) {
        drop(buffer);
        self.node.handle_link(LinkEvent::Sent(pin));
    }

    pub(super) fn accept_tiles(&mut self, world: &mut World, conn: Conn, caller: Caller) {
        if self.is_replaced((caller.node, caller.incarnation)) {
            world.tally.note("zombies refused");
        }
        world.send(conn, self.pid, Packet::Welcome);
        self.links.open.insert(conn, (caller.node, caller.incarnation));
        self.node.handle_link(LinkEvent::Accepted(caller.node, caller.incarnation, conn));
    }

    pub(super) fn welcomed(&mut self, conn: Conn) {
        if let Some(dial) = self.links.dials.remove(&conn) {
            self.links.open.insert(conn, (dial.peer.node, dial.peer.incarnation));
            self.node.handle_link(LinkEvent::Dialled(dial, Some(conn)));
        }
    }

    pub(super) fn receive(&mut self, conn: Conn, message: Message) {
        if let Some(&(peer, _)) = self.links.open.get(&conn) {
            if let Message::Have(_, buffer, _) = &message {
                self.seen.buffers.push(Arc::downgrade(buffer));
            }
            self.node.handle_link(LinkEvent::Received(peer, conn, message));
        }
    }

    pub(super) fn link_broke(&mut self, conn: Conn) {
        if let Some(dial) = self.links.dials.remove(&conn) {
            self.node.handle_link(LinkEvent::Dialled(dial, None));
        } else if let Some(&(peer, _)) = self.links.open.get(&conn) {
            self.node.handle_link(LinkEvent::Broken(peer, conn));
        }
    }

    /// Tells the node which connections have to resend much. A look can miss one that has had little to send.
    pub(super) fn look_at_loss(&mut self, world: &mut World) {
        for (&conn, &(peer, _)) in &self.links.open {
            let is_lossy = world.is_lossy(conn) && !world.dice.one_in(16);
            self.node.handle_link(LinkEvent::Lossy(peer, conn, is_lossy));
        }
    }

    pub(super) fn is_replaced(&self, (node, incarnation): (NodeId, Incarnation)) -> bool {
        self.seen.incarnations.get(&node).is_some_and(|&newest| newest > incarnation)
    }

    /// With fencing switched off this check is too, so that a seed has to fail for the harm that is done.
    fn check_fencing(&self, world: &mut World) {
        let mut far_ends = self.links.open.values().copied().chain(self.channels.far_ends());
        if world.rules.on(Rule::Fencing) && far_ends.any(|far_end| self.is_replaced(far_end)) {
            world.violation(format!("node {} stays connected to a node that has been replaced", self.me.node));
        }
    }
}
