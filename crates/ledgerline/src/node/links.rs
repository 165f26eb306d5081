//! This node's connections to its peers.
//!
//! A pair of nodes has one connection, opened on first use, or two if both dialled at once. A node writes to the
//! first that it has and reads from all. When any of them breaks it closes them all, so the peer notices too, and
//! both engines repeat whatever is still open.

use std::io::{self, ErrorKind};
use std::os::fd::BorrowedFd;
use std::time::Duration;

use ledgerline_core::control::{Peer, weigh};
use ledgerline_core::engine::{Message, Pin};
use ledgerline_core::{Incarnation, NodeId};
use ledgerline_wire::node::{Hello, Stream};
use rustix::event::epoll::{self, EventData, EventFlags};
use slab::Slab;
use smallvec::SmallVec;

use super::codec::{Inbox, Outbox};

const SCRATCH_BYTES: usize = 128 << 10;
/// How many reads one connection gets before the engine hears of what has arrived.
const READS_A_TURN: usize = 4;
/// A peer is reported as unreachable after this many failed dials in a row.
const UNREACHABLE_AFTER: u32 = 2;

/// What the engine has to hear, in order.
pub(super) enum News {
    Message(NodeId, Message),
    Reset(NodeId),
}

/// A connection to open, on a thread of its own.
#[derive(Clone, Copy)]
pub(super) struct Dial {
    pub peer: Peer,
    pub after: Duration,
    generation: u64,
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
    /// The newest incarnation heard of, from the coordinator or from the peer itself.
    incarnation: Option<Incarnation>,
    address: Option<std::net::SocketAddr>,
    connections: SmallVec<[usize; 2]>,
    outbox: Outbox,
    /// Counts resets, so that a dial from before one is ignored.
    generation: u64,
    dialling: bool,
    failed_dials: u32,
    sent: u64,
    received: u64,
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
    pub transfers: u64,
    pub transfer_bytes: u64,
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
        if self.admit(peer.node, peer.incarnation) {
            self.remotes[usize::from(peer.node)].address = Some(peer.address);
            self.write(peer.node);
        }
    }

    /// A peer has connected.
    pub fn accepted(&mut self, hello: Hello, stream: Stream) {
        if self.admit(hello.node, hello.incarnation) {
            self.add(hello.node, stream);
        }
    }

    /// A dial has ended.
    pub fn dialled(&mut self, dial: Dial, outcome: io::Result<Stream>) {
        let peer = dial.peer.node;
        let remote = &mut self.remotes[usize::from(peer)];
        if remote.generation != dial.generation {
            return;
        }
        remote.dialling = false;
        match outcome {
            Ok(stream) => self.add(peer, stream),
            Err(_) if remote.connections.is_empty() => {
                remote.failed_dials += 1;
                self.reset(peer);
            }
            Err(_) => {}
        }
    }

    /// Queues a message. [`Links::write_queued`] sends it.
    pub fn queue(&mut self, peer: NodeId, message: Message, pin: Option<Pin>) {
        let remote = &mut self.remotes[usize::from(peer)];
        // An answer belongs to the link that its want came on. The reader will ask again on the next.
        if remote.connections.is_empty() && !matches!(message, Message::Want(..) | Message::Progress { .. }) {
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
        remote.sent += 1;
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

    /// Whether nothing is waiting to be written, or to be told to the engine.
    pub fn are_quiet(&self) -> bool {
        self.news.is_empty() && self.remotes.iter().all(|remote| remote.outbox.is_empty())
    }

    /// The weighed counts of messages sent and received by node `me`, on links that have not been reset since.
    pub fn messages(&self, me: NodeId) -> (u64, u64) {
        (0..).zip(&self.remotes).fold((0, 0), |(sent, received), (peer, remote)| {
            (sent.wrapping_add(weigh(me, peer, remote.sent)), received.wrapping_add(weigh(peer, me, remote.received)))
        })
    }

    pub fn unreachable(&self) -> Vec<NodeId> {
        let failing = |remote: &Remote| remote.failed_dials >= UNREACHABLE_AFTER && !remote.outbox.is_empty();
        (0..).zip(&self.remotes).filter(|(_, remote)| failing(remote)).map(|(node, _)| node).collect()
    }

    /// Says whether this incarnation is the peer's newest. A newer one than was known replaces the old.
    fn admit(&mut self, peer: NodeId, incarnation: Incarnation) -> bool {
        let Some(remote) = self.remotes.get_mut(usize::from(peer)) else { return false };
        let known = *remote.incarnation.get_or_insert(incarnation);
        if incarnation > known {
            (remote.incarnation, remote.address, remote.failed_dials) = (Some(incarnation), None, 0);
            self.reset(peer);
        }
        incarnation >= known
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
        let remote = &mut self.remotes[usize::from(peer)];
        remote.connections.push(token);
        remote.failed_dials = 0;
        // TLS may already have read past the handshake, and epoll can't see that.
        self.ready(token, EventFlags::IN | EventFlags::OUT);
    }

    fn read(&mut self, token: usize) -> io::Result<()> {
        let Connection { peer, stream, inbox, .. } = &mut self.connections[token];
        let mut deliver = |message| {
            self.news.push(News::Message(*peer, message));
            self.remotes[usize::from(*peer)].received += 1;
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
        let Some(&token) = remote.connections.first() else {
            if let (Some(incarnation), Some(address)) = (remote.incarnation, remote.address)
                && !remote.outbox.is_empty()
                && !std::mem::replace(&mut remote.dialling, true)
            {
                // After a reset, a short pause lets the peer finish closing its side.
                let pause = if remote.generation == 0 { 0 } else { 4 << remote.failed_dials.min(7) };
                let peer = Peer { node: peer, incarnation, address };
                self.dials.push(Dial { peer, after: Duration::from_millis(pause), generation: remote.generation });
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
        for token in remote.connections.drain(..) {
            // A kernel may have forked a child that shares the socket, so closing it would not be enough.
            let connection = self.connections.remove(token);
            _ = epoll::delete(self.epoll, connection.stream.socket());
            _ = connection.stream.socket().shutdown(std::net::Shutdown::Both);
        }
        remote.outbox.clear(&mut self.done);
        remote.generation += 1;
        remote.dialling = false;
        (remote.sent, remote.received) = (0, 0);
        self.news.push(News::Reset(peer));
    }
}

fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}
