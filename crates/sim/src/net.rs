//! Connections between processes. Like TCP, each delivers in order until it breaks, and its ends learn of that
//! at different times.

use ledgerline_core::control::Peer;
use ledgerline_core::engine::Message;
use ledgerline_saves::{Caller, Request, Response};

use crate::conditions::SILENCE;
use crate::dice::{MS, Micros};
use crate::driver::Input;
use crate::world::{Event, Pid, World};

/// How long a lost packet holds its connection up.
const RESEND_AFTER: Micros = 200 * MS;

/// A connection's number.
pub type Conn = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Tiles,
    Saves,
}

#[derive(Debug)]
pub enum Packet {
    Hello(Caller, Purpose),
    Welcome,
    Tiles(Message),
    Request(Request),
    Response(Response),
    /// The other end has closed it, or has died on a machine that is still up.
    Closed,
}

struct Connection {
    ends: [Pid; 2],
    /// The latest arrival at each end.
    arrival: [Micros; 2],
    /// Whether it has been reset, losing whatever was on its way.
    reset: bool,
    closed: bool,
}

pub struct Net {
    connections: Vec<Connection>,
    /// Each process's machine.
    pub homes: Vec<usize>,
    /// Until when packets from one machine to another are held up.
    pub blocked: Vec<Vec<Micros>>,
}

impl Net {
    pub fn new(machines: usize) -> Self {
        Self { connections: Vec::new(), homes: Vec::new(), blocked: vec![vec![0; machines]; machines] }
    }

    fn other_end(&self, conn: Conn, pid: Pid) -> Pid {
        let [a, b] = self.connections[conn].ends;
        if a == pid { b } else { a }
    }

    pub fn blocked_until(&self, to: Pid, input: &Input) -> Micros {
        match input {
            Input::Packet(conn, _) => self.blocked[self.homes[self.other_end(*conn, to)]][self.homes[to]],
            _ => 0,
        }
    }

    pub fn is_lost(&self, input: &Input) -> bool {
        matches!(input, Input::Packet(conn, _) if self.connections[*conn].reset)
    }

    /// The connections that still work, of one process or of all.
    pub fn open(&self, of: Option<Pid>) -> Vec<Conn> {
        let wanted = |c: &Connection| !c.reset && !c.closed && of.is_none_or(|pid| c.ends.contains(&pid));
        (0..self.connections.len()).filter(|&conn| wanted(&self.connections[conn])).collect()
    }
}

impl World {
    /// Opens a connection after a pause. What is sent on it waits behind the handshake.
    pub fn dial(&mut self, pid: Pid, caller: Caller, to: Peer, purpose: Purpose, pause: Micros) -> Conn {
        let (ends, arrival) = ([pid, to.address.port().into()], [0, self.clock.now + pause]);
        self.net.connections.push(Connection { ends, arrival, reset: false, closed: false });
        let conn = self.net.connections.len() - 1;
        self.send(conn, pid, Packet::Hello(caller, purpose));
        conn
    }

    pub fn send(&mut self, conn: Conn, from: Pid, packet: Packet) {
        let is_resent = self.is_lossy(conn) && self.dice.one_in(3);
        let delay = self.dice.delay(self.conditions.network) + if is_resent { RESEND_AFTER } else { 0 };
        let is_large = matches!(
            packet,
            Packet::Tiles(Message::Have(..)) | Packet::Request(Request::Put(..)) | Packet::Response(Response::Data(..))
        );
        let (here, there) = (self.net.homes[from], self.net.homes[self.net.other_end(conn, from)]);
        let delay = delay + if is_large { self.link_delay(here, there) } else { 0 };
        let connection = &mut self.net.connections[conn];
        let end = usize::from(connection.ends[0] == from);
        if !connection.reset {
            let event = Event::Node(connection.ends[end], Input::Packet(conn, packet));
            self.clock.in_order(&mut connection.arrival[end], delay, event);
        }
    }

    /// Whether a connection goes over a link that loses packets.
    pub fn is_lossy(&self, conn: Conn) -> bool {
        let [a, b] = self.net.connections[conn].ends.map(|pid| self.net.homes[pid]);
        a != b && self.machines[a].lossy_until.max(self.machines[b].lossy_until) > self.clock.now
    }

    pub fn close(&mut self, conn: Conn, by: Pid) {
        if !std::mem::replace(&mut self.net.connections[conn].closed, true) {
            self.send(conn, by, Packet::Closed);
        }
    }

    /// Loses what is on a connection. Each end notices within `longest`.
    pub fn reset(&mut self, conn: Conn, longest: Micros) {
        if !std::mem::replace(&mut self.net.connections[conn].reset, true) {
            for pid in self.net.connections[conn].ends {
                let time = self.clock.now + self.dice.between(longest / 4, longest);
                self.clock.at(time, Event::Node(pid, Input::Broken(conn)));
            }
        }
    }

    /// A packet that is held up for long makes its connection time out.
    pub fn time_out_if_blocked(&mut self, to: Pid, input: &Input) {
        if let Input::Packet(conn, _) = input
            && self.net.blocked_until(to, input) > self.clock.now + SILENCE / 2
        {
            self.reset(*conn, SILENCE / 2);
        }
    }

    /// Refuses a connection to a process that is dead.
    pub fn bounce(&mut self, dead: Pid, input: &Input) {
        if let Input::Packet(conn, Packet::Hello(..)) = input {
            self.close(*conn, dead);
        }
    }
}
