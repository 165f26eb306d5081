//! This node's sockets for tiles. The node says when each is opened, written to and closed.

mod hold;

use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::Instant;

use ledgerline_core::NodeId;
use ledgerline_core::engine::{Message, Pin};
use ledgerline_node::{LinkEvent, Token};
use ledgerline_wire::node::Stream;
use rustix::event::epoll::{self, EventData, EventFlags};
use slab::Slab;

use self::hold::Hold;
use crate::codec::{Frame, Inbox, Outbox};
use crate::loss::LossMeter;
use crate::packing::{History, Room};
use crate::sharing::{Address, Loans};
use crate::wakefulness;

const SCRATCH_BYTES: usize = 128 << 10;
/// How many reads one connection gets before the node hears of what has arrived.
const READS_A_TURN: usize = 4;

struct Connection {
    peer: NodeId,
    stream: Stream,
    inbox: Inbox,
    outbox: Outbox,
    /// Whether epoll is watching for room to write.
    backed_up: bool,
    hold: Hold,
    loss: LossMeter,
}

pub struct Sockets {
    epoll: BorrowedFd<'static>,
    connections: Slab<Connection>,
    loans: Loans,
    /// For the histories of what is sent to other machines.
    room: Room,
    scratch: Vec<u8>,
    /// Connections whose outboxes have gained something since they were last written.
    unwritten: Vec<Token>,
    /// Connections whose outboxes may hold nothing but progress that is waiting.
    held: Vec<Token>,
    /// What the node has to hear, in order.
    pub events: Vec<LinkEvent>,
    /// Pins of versions that have been written, or dropped.
    pub done: Vec<Pin>,
}

impl Sockets {
    pub fn new(epoll: BorrowedFd<'static>, loans: Loans, room: Room) -> Self {
        let (connections, unwritten, held, events, done) = Default::default();
        Self { epoll, connections, loans, room, scratch: vec![0; SCRATCH_BYTES], unwritten, held, events, done }
    }

    /// Takes on a connection to `peer`, with its arena if they share memory. `opened` makes the event that tells the node of it.
    pub fn add(
        &mut self,
        peer: NodeId,
        (stream, arena): (Stream, Option<Address>),
        opened: impl FnOnce(Token) -> LinkEvent,
    ) {
        // Within a machine, where nothing is encrypted, copying a version costs less than packing it.
        let history = stream.is_encrypted().then(|| History::new(self.room.clone()));
        let (inbox, outbox) = (Inbox::default(), Outbox::new(history));
        let token = self.connections.insert(Connection {
            peer,
            stream,
            inbox,
            outbox,
            backed_up: false,
            hold: Hold::default(),
            loss: LossMeter::default(),
        });
        arena.into_iter().for_each(|arena| self.loans.open(token, arena));
        self.events.push(opened(token));
        let socket = self.connections[token].stream.socket();
        let watch = || Ok(epoll::add(self.epoll, socket, EventData::new_u64(token as u64), EventFlags::IN)?);
        match socket.set_nonblocking(true).and_then(|()| watch()) {
            // TLS may already have read past the handshake, and epoll can't see that.
            Ok(()) => self.ready(token, EventFlags::IN | EventFlags::OUT),
            Err(error) => self.broke(token, &error),
        }
    }

    /// Queues a message. [`Sockets::write_queued`] sends it.
    pub fn queue(&mut self, token: Token, message: Message, pin: Option<Pin>) {
        let lent = match &message {
            Message::Have(name, buffer, walk) => {
                self.loans.lend(token, buffer).map(|loan| Frame::Lent(*name, buffer.stamp(), loan, *walk))
            }
            _ => None,
        };
        self.push(token, lent.unwrap_or(Frame::Message(message)), pin);
    }

    /// Queues the return of the loans that this node has finished with.
    pub fn return_loans(&mut self) {
        for (token, number) in self.loans.take_finished() {
            self.push(token, Frame::Returned(number), None);
        }
    }

    fn push(&mut self, token: Token, frame: Frame, pin: Option<Pin>) {
        let Connection { stream, outbox, hold, .. } = &mut self.connections[token];
        if outbox.is_empty() || hold.is_on() {
            let is_progress = matches!(frame, Frame::Message(Message::Progress { .. }));
            if !(is_progress && stream.is_encrypted() && hold.begin(Instant::now())) {
                hold.end();
                self.unwritten.push(token);
            } else if outbox.is_empty() {
                self.held.push(token);
            }
        }
        outbox.push(frame, pin, &mut self.done);
    }

    /// Whether [`Sockets::write_queued`] has to be called again within a few milliseconds.
    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn write_queued(&mut self) {
        self.held.retain(|&token| {
            let Some(Connection { hold, .. }) = self.connections.get_mut(token) else { return false };
            if hold.is_over(Instant::now()) {
                hold.end();
                self.unwritten.push(token);
            }
            hold.is_on()
        });
        let mut tokens = std::mem::take(&mut self.unwritten);
        tokens.drain(..).for_each(|token| self.write(token));
        self.unwritten = tokens;
    }

    /// Serves a connection that epoll has named. The event may be stale, which is harmless.
    pub fn ready(&mut self, token: Token, flags: EventFlags) {
        if !self.connections.contains(token) {
            return;
        }
        if flags != EventFlags::OUT
            && let Err(error) = self.read(token)
            && !is_transient(&error)
        {
            return self.broke(token, &error);
        }
        if flags.contains(EventFlags::OUT) {
            self.write(token);
        }
    }

    /// Looks for connections that lose packets, and for loans to processes that have ended.
    pub fn look_around(&mut self) {
        self.loans.collect_orphans();
        for (token, Connection { peer, stream, loss, .. }) in &mut self.connections {
            self.events.extend(loss.look(stream.socket()).map(|is_lossy| LinkEvent::Lossy(*peer, token, is_lossy)));
        }
    }

    pub fn close(&mut self, token: Token) {
        let Connection { stream, mut outbox, .. } = self.connections.remove(token);
        // A kernel may have forked a child that shares the socket, so closing it would not be enough.
        _ = epoll::delete(self.epoll, stream.socket());
        _ = stream.socket().shutdown(Shutdown::Both);
        outbox.clear(&mut self.done);
        self.loans.close(token);
    }

    fn read(&mut self, token: Token) -> io::Result<()> {
        let Connection { peer, stream, inbox, hold, .. } = &mut self.connections[token];
        let encrypted = stream.is_encrypted();
        let mut deliver = |frame| {
            let message = match frame {
                Frame::Message(message) => message,
                Frame::Lent(name, stamp, loan, walk) => {
                    Message::Have(name, Arc::new(self.loans.borrow(token, loan, stamp)?), walk)
                }
                Frame::Returned(number) => return self.loans.returned(token, number),
            };
            if let Message::Have(_, version, _) = &message {
                hold.arrived(version.bytes().len());
                if encrypted {
                    wakefulness::OWN.renew(Instant::now());
                }
            }
            self.events.push(LinkEvent::Received(*peer, token, message));
            Ok(())
        };
        // Epoll will name a plain socket again while it has more. What TLS has buffered must be drained now.
        let mut reads = 1;
        while (inbox.read_from(stream, &mut self.scratch, &mut deliver)? && reads < READS_A_TURN) || encrypted {
            reads += 1;
        }
        Ok(())
    }

    fn write(&mut self, token: Token) {
        let Some(connection) = self.connections.get_mut(token) else { return };
        let backed_up = match connection.outbox.write_to(&mut connection.stream, &mut self.done) {
            Err(error) if !is_transient(&error) => return self.broke(token, &error),
            written => written.is_err(),
        };
        if std::mem::replace(&mut connection.backed_up, backed_up) != backed_up {
            let flags = if backed_up { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
            if let Err(error) =
                epoll::modify(self.epoll, connection.stream.socket(), EventData::new_u64(token as u64), flags)
            {
                self.broke(token, &error.into());
            }
        }
    }

    fn broke(&mut self, token: Token, error: &io::Error) {
        let event = if error.kind() == io::ErrorKind::TimedOut { LinkEvent::TimedOut } else { LinkEvent::Broken };
        self.events.push(event(self.connections[token].peer, token));
    }
}

fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}
