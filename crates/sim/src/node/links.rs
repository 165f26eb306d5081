//! A node's connections for tiles. The real [`Link`] decides, and packets stand in for its sockets.

use std::sync::Arc;

use ledgerline_core::engine::{Message, Pin, Route};
use ledgerline_core::link::{Admission, Dialled, Link};
use ledgerline_core::{NodeId, Rule};
use ledgerline_store::Caller;

use super::tasks::{Done, copy};
use super::{Input, Node};
use crate::dice::Micros;
use crate::net::{Conn, Packet, Purpose};
use crate::world::World;

#[derive(Default)]
pub struct Remote {
    pub link: Link,
    /// What waits for a connection.
    pub queued: Vec<Message>,
}

impl Node {
    fn peer_on(&self, conn: Conn) -> Option<NodeId> {
        self.remotes.iter().position(|remote| remote.link.connections().contains(&conn)).map(|peer| peer as NodeId)
    }

    pub(super) fn send(&mut self, world: &mut World, peer: NodeId, mut message: Message, pin: Option<Pin>) {
        if let Message::Have(name, buffer) = &mut message {
            world.check_value(*name, buffer, "on the network");
            world.ledger.transfers.push((*name, peer));
            if world.program.owner(*name) != self.me.node {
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
        if let Message::Handover(_) = message {
            world.tally.note("handovers");
        }
        if let Message::Want(Route::Withdraw, _) = message {
            world.tally.note("wants withdrawn");
        }
        let remote = &mut self.remotes[usize::from(peer)];
        if remote.link.takes(&message) {
            remote.queued.push(message);
            self.write_queued(world, peer);
        }
    }

    pub(super) fn write_queued(&mut self, world: &mut World, peer: NodeId) {
        let Remote { link, queued } = &mut self.remotes[usize::from(peer)];
        if let Some(&conn) = link.connections().first() {
            queued.drain(..).for_each(|message| world.send(conn, self.pid, Packet::Tiles(message)));
        } else if !queued.is_empty()
            && let Some(dial) = link.dial(peer)
        {
            let conn = world.dial(self.pid, self.me, dial.peer, Purpose::Tiles, dial.after.as_micros() as Micros);
            self.dials.insert(conn, dial);
        }
    }

    /// Carries out a link's verdict on an incarnation of its peer, and says whether that one is let in.
    pub(super) fn admit(&mut self, world: &mut World, peer: NodeId, admission: Admission) -> bool {
        if admission == Admission::Newer {
            self.reset(world, peer);
        }
        admission != Admission::Older || !world.rules.on(Rule::Fencing)
    }

    pub(super) fn accept_tiles(&mut self, world: &mut World, conn: Conn, caller: Caller) {
        let admission = (caller.epoch == self.me.epoch)
            .then(|| self.remotes[usize::from(caller.node)].link.admit(caller.incarnation, None));
        if !admission.is_some_and(|admission| self.admit(world, caller.node, admission)) {
            world.tally.note("zombies refused");
            return world.close(conn, self.pid);
        }
        world.send(conn, self.pid, Packet::Welcome);
        self.add(world, caller.node, conn);
    }

    pub(super) fn dialled(&mut self, world: &mut World, conn: Conn, succeeded: bool) {
        let Some(dial) = self.dials.remove(&conn) else { return };
        match self.remotes[usize::from(dial.peer.node)].link.dialled(dial, succeeded) {
            Dialled::Use => self.add(world, dial.peer.node, conn),
            Dialled::Ignore => world.close(conn, self.pid),
            Dialled::Reset => self.reset(world, dial.peer.node),
        }
    }

    fn add(&mut self, world: &mut World, peer: NodeId, conn: Conn) {
        self.remotes[usize::from(peer)].link.connected(conn);
        self.write_queued(world, peer);
    }

    pub(super) fn receive(&mut self, world: &mut World, conn: Conn, message: Message) {
        if let (Some(peer), Some(tasks)) = (self.peer_on(conn), &mut self.tasks) {
            self.remotes[usize::from(peer)].link.received();
            tasks.receive(world, peer, message);
        }
    }

    pub(super) fn link_broke(&mut self, world: &mut World, conn: Conn) {
        match self.peer_on(conn) {
            Some(peer) => self.reset(world, peer),
            None => self.dialled(world, conn, false),
        }
    }

    fn reset(&mut self, world: &mut World, peer: NodeId) {
        let remote = &mut self.remotes[usize::from(peer)];
        remote.link.reset().for_each(|conn| world.close(conn, self.pid));
        remote.queued.clear();
        if let Some(tasks) = &mut self.tasks {
            tasks.engine.reset(peer);
        }
    }
}
