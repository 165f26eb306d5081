//! This node's sockets to its peers. Each peer's [`Link`] decides when they are opened, used and closed.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;

use ledgerline_core::control::{Peer, Status};
use ledgerline_core::engine::{Message, Pin};
use ledgerline_core::link::{Admission, Dial, Dialled, Link};
use ledgerline_core::{Incarnation, NodeId};
use ledgerline_wire::node::{Hello, Stream};
use rustix::event::epoll::{self, EventData, EventFlags};
use slab::Slab;

use super::codec::{Inbox, Outbox};

const SCRATCH_BYTES: usize = 128 << 10;
/// How many reads one connection gets before the engine hears of what has arrived.
const READS_A_TURN: usize = 4;

/// What the engine has to hear, in order.
pub(super) enum News {
    Message(NodeId, Message),
    Reset(NodeId),
}

struct Connection {
    peer: NodeId,
    stream: Stream,
    inbox: Inbox,
    /// Whether epoll is watching for room to write.
    backed_up: bool,
}

#[derive(Default)]
struct Remote {
    link: Link,
    outbox: Outbox,
}

pub(super) struct Links {
    epoll: BorrowedFd<'static>,
    remotes: Vec<Remote>,
    connections: Slab<Connection>,
    scratch: Vec<u8>,
    /// Peers whose outboxes have gained something since they were last written.
    unwritten: Vec<NodeId>,
    pub news: Vec<News>,
    /// Pins of versions that have been written, or dropped.
    pub done: Vec<Pin>,
    pub dials: Vec<Dial>,
    transfers: u64,
    transfer_bytes: u64,
}

impl Links {
    pub fn new(epoll: BorrowedFd<'static>, nodes: NodeId) -> Self {
        Self {
            epoll,
            remotes: (0..nodes).map(|_| Remote::default()).collect(),
            connections: Slab::new(),
            scratch: vec![0; SCRATCH_BYTES],
            unwritten: Vec::new(),
            news: Vec::new(),
            done: Vec::new(),
            dials: Vec::new(),
            transfers: 0,
            transfer_bytes: 0,
        }
    }

    /// The coordinator says where a peer is.
    pub fn learn(&mut self, peer: Peer) {
        if self.admit(peer.node, peer.incarnation, Some(peer.address)) {
            self.write(peer.node);
        }
    }

    /// A peer has connected.
    pub fn accepted(&mut self, hello: Hello, stream: Stream) {
        if self.admit(hello.node, hello.incarnation, None) {
            self.add(hello.node, stream);
        }
    }

    /// A dial has ended.
    pub fn dialled(&mut self, dial: Dial, outcome: io::Result<Stream>) {
        let peer = dial.peer.node;
        match (self.remotes[usize::from(peer)].link.dialled(dial, outcome.is_ok()), outcome) {
            (Dialled::Use, Ok(stream)) => self.add(peer, stream),
            (Dialled::Reset, _) => self.reset(peer),
            _ => {}
        }
    }

    /// Queues a message. [`Links::write_queued`] sends it.
    pub fn queue(&mut self, peer: NodeId, message: Message, pin: Option<Pin>) {
        let remote = &mut self.remotes[usize::from(peer)];
        if !remote.link.takes(&message) {
            return self.done.extend(pin);
        }
        if let Message::Have(_, buffer) = &message {
            self.transfers += 1;
            self.transfer_bytes += buffer.bytes().len() as u64;
        }
        if remote.outbox.is_empty() {
            self.unwritten.push(peer);
        }
        remote.outbox.push(message, pin, &mut self.done);
    }

    pub fn write_queued(&mut self) {
        let mut peers = std::mem::take(&mut self.unwritten);
        peers.drain(..).for_each(|peer| self.write(peer));
        self.unwritten = peers;
    }

    /// Serves a connection that epoll has named. The event may be stale, which is harmless.
    pub fn ready(&mut self, token: usize, flags: EventFlags) {
        let Some(peer) = self.connections.get(token).map(|connection| connection.peer) else { return };
        if flags != EventFlags::OUT && self.read(token).is_err_and(|error| !is_transient(&error)) {
            return self.reset(peer);
        }
        if flags.contains(EventFlags::OUT) {
            self.write(peer);
        }
    }

    /// Adds the links' part to the status of node `me`.
    pub fn report(&self, me: NodeId, status: &mut Status) {
        (status.counters.transfers, status.counters.transfer_bytes) = (self.transfers, self.transfer_bytes);
        status.idle &= self.news.is_empty();
        for (peer, remote) in (0..).zip(&self.remotes) {
            remote.link.report(me, peer, !remote.outbox.is_empty(), status);
        }
    }

    /// Says whether this incarnation is the peer's newest. A newer one than was known replaces the old.
    fn admit(&mut self, peer: NodeId, incarnation: Incarnation, address: Option<SocketAddr>) -> bool {
        let Some(remote) = self.remotes.get_mut(usize::from(peer)) else { return false };
        let admission = remote.link.admit(incarnation, address);
        if admission == Admission::Newer {
            self.reset(peer);
        }
        admission != Admission::Older
    }

    fn add(&mut self, peer: NodeId, stream: Stream) {
        let entry = self.connections.vacant_entry();
        let (token, socket) = (entry.key(), stream.socket());
        let watched = socket
            .set_nonblocking(true)
            .and_then(|()| Ok(epoll::add(self.epoll, socket, EventData::new_u64(token as u64), EventFlags::IN)?));
        if watched.is_err() {
            return self.reset(peer);
        }
        entry.insert(Connection { peer, stream, inbox: Inbox::default(), backed_up: false });
        self.remotes[usize::from(peer)].link.connected(token);
        // TLS may already have read past the handshake, and epoll can't see that.
        self.ready(token, EventFlags::IN | EventFlags::OUT);
    }

    fn read(&mut self, token: usize) -> io::Result<()> {
        let Connection { peer, stream, inbox, .. } = &mut self.connections[token];
        let mut deliver = |message| {
            self.news.push(News::Message(*peer, message));
            self.remotes[usize::from(*peer)].link.received();
        };
        // Epoll will name a plain socket again while it has more. What TLS has buffered must be drained now.
        let encrypted = stream.is_encrypted();
        let mut reads = 1;
        while (inbox.read_from(stream, &mut self.scratch, &mut deliver)? && reads < READS_A_TURN) || encrypted {
            reads += 1;
        }
        Ok(())
    }

    fn write(&mut self, peer: NodeId) {
        let remote = &mut self.remotes[usize::from(peer)];
        let Some(&token) = remote.link.connections().first() else {
            if !remote.outbox.is_empty() {
                self.dials.extend(remote.link.dial(peer));
            }
            return;
        };
        let connection = &mut self.connections[token];
        let backed_up = match remote.outbox.write_to(&mut connection.stream, &mut self.done) {
            Err(error) if !is_transient(&error) => return self.reset(peer),
            written => written.is_err(),
        };
        if std::mem::replace(&mut connection.backed_up, backed_up) != backed_up {
            let flags = if backed_up { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
            if epoll::modify(self.epoll, connection.stream.socket(), EventData::new_u64(token as u64), flags).is_err() {
                self.reset(peer);
            }
        }
    }

    fn reset(&mut self, peer: NodeId) {
        let remote = &mut self.remotes[usize::from(peer)];
        for token in remote.link.reset() {
            // A kernel may have forked a child that shares the socket, so closing it would not be enough.
            let connection = self.connections.remove(token);
            _ = epoll::delete(self.epoll, connection.stream.socket());
            _ = connection.stream.socket().shutdown(std::net::Shutdown::Both);
        }
        remote.outbox.clear(&mut self.done);
        self.news.push(News::Reset(peer));
    }
}

fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}
