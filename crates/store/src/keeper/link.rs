//! Blocking connections between disks. Each lasts for one conversation, so an idle node has none.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use ledgerline_core::control::Peer;
use ledgerline_core::{Incarnation, NodeId, SaveId};
use ledgerline_wire::frame;
use ledgerline_wire::node::{self, Hello, Identity, Purpose, Stream};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::file_chunk::FileChunk;
use crate::exchange::chunk_len;
use crate::{Caller, Exchange, Piece, Request, Response, Session, Step, Store};

/// Bounds a manifest, at about 40 bytes an entry. Memory follows the bytes that really arrive.
const FRAME_LIMIT: usize = 1 << 30;
/// How long a holder may leave a read unanswered before the next one is asked.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// A message that may be followed by tiles' bytes.
trait Message: Serialize + DeserializeOwned {
    fn payload(&mut self) -> Option<(&[Piece], &mut Vec<u8>)>;
}

impl Message for Request {
    fn payload(&mut self) -> Option<(&[Piece], &mut Vec<u8>)> {
        if let Request::Put(pieces, data) = self { Some((pieces, data)) } else { None }
    }
}

impl Message for Response {
    fn payload(&mut self) -> Option<(&[Piece], &mut Vec<u8>)> {
        if let Response::Data(pieces, data) = self { Some((pieces, data)) } else { None }
    }
}

/// The far end of an open connection, and the means for another thread to close it.
pub(super) struct End {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub job: Option<u64>,
    socket: TcpStream,
}

struct Link {
    stream: Stream,
    end: Arc<End>,
}

/// A node's connections for saves.
pub(super) struct Links {
    identity: Identity,
    open: Mutex<Vec<Weak<End>>>,
    /// Tiles' bytes sent.
    pub sent: AtomicU64,
}

impl Links {
    pub fn new(identity: Identity) -> Self {
        Self { identity, open: Mutex::default(), sent: AtomicU64::new(0) }
    }

    /// Breaks connections, which wakes the threads that are blocked on them.
    pub fn close(&self, chosen: impl Fn(&End) -> bool) {
        for end in self.open.lock().iter().filter_map(Weak::upgrade).filter(|end| chosen(end)) {
            // It fails only if the connection has already ended.
            let _ = end.socket.shutdown(Shutdown::Both);
        }
    }

    /// Answers requests until the connection ends. A save that is offered is shown to `offered` first.
    pub fn serve(&self, store: &Store, hello: Hello, stream: Stream, offered: impl Fn(SaveId)) -> io::Result<()> {
        let Hello { node, incarnation, .. } = hello;
        stream.socket().set_nonblocking(false)?;
        let mut link = self.register(stream, node, incarnation, None)?;
        let mut session = Session::new(Caller { epoch: self.identity.epoch, node, incarnation });
        loop {
            let request = receive(&mut link)?;
            if let Request::Offer(manifest) = &request {
                offered(manifest.save);
            }
            self.send(&mut link, store.handle(&mut session, request))?;
        }
    }

    /// Runs an exchange to its end. `locate` gives a node's address, or `None` if it is not to be dialled.
    ///
    /// A job waits for as long as the other disk takes, since the coordinator closes it by moving the node or by
    /// announcing the next save. Anything else times out.
    pub fn converse<E: Exchange>(
        &self,
        store: &Store,
        mut exchange: E,
        job: Option<u64>,
        locate: impl Fn(NodeId) -> Option<Peer>,
    ) -> E::Outcome {
        let mut link: Option<Link> = None;
        loop {
            let response = match exchange.poll(store) {
                Step::Done(outcome) => return outcome,
                Step::Wait(_) => link.as_mut().and_then(|link| receive(link).ok()),
                Step::Send(node, request) => {
                    link = link.filter(|link| link.end.node == node).or_else(|| self.dial(node, job, &locate));
                    if link.as_mut().is_some_and(|link| self.ask(link, store, request).is_ok()) {
                        continue;
                    }
                    None
                }
            };
            link = link.filter(|_| response.is_some());
            exchange.answer(store, response);
        }
    }

    fn dial(&self, node: NodeId, job: Option<u64>, locate: impl Fn(NodeId) -> Option<Peer>) -> Option<Link> {
        let peer = locate(node)?;
        let stream = node::dial(&self.identity, peer, Purpose::Saves).ok()?;
        stream.socket().set_read_timeout(job.is_none().then_some(READ_TIMEOUT)).ok()?;
        let link = self.register(stream, node, peer.incarnation, job).ok()?;
        // During the handshake there was nothing to close, so a move or a cancellation would have been missed.
        (locate(node) == Some(peer)).then_some(link)
    }

    fn register(&self, stream: Stream, node: NodeId, incarnation: Incarnation, job: Option<u64>) -> io::Result<Link> {
        let end = Arc::new(End { node, incarnation, job, socket: stream.socket().try_clone()? });
        let mut open = self.open.lock();
        open.retain(|end| end.strong_count() > 0);
        open.push(Arc::downgrade(&end));
        Ok(Link { stream, end })
    }

    fn ask(&self, link: &mut Link, store: &Store, mut request: Request) -> io::Result<()> {
        if let Request::Put(pieces, _) = &request
            && !link.stream.is_encrypted()
            && let Some(chunk) = FileChunk::find(store, pieces)
        {
            frame::write(&mut link.stream, &request)?;
            self.sent.fetch_add(chunk.send(link.stream.socket())?, Ordering::Relaxed);
            return Ok(());
        }
        store.fill(&mut request);
        self.send(link, request)
    }

    fn send(&self, link: &mut Link, mut message: impl Message) -> io::Result<()> {
        frame::write(&mut link.stream, &message)?;
        if let Some((_, data)) = message.payload() {
            link.stream.write_all(data)?;
            self.sent.fetch_add(data.len() as u64, Ordering::Relaxed);
        }
        link.stream.flush()
    }
}

fn receive<M: Message>(link: &mut Link) -> io::Result<M> {
    let mut message: M = frame::read(&mut link.stream, FRAME_LIMIT)?;
    if let Some((pieces, data)) = message.payload() {
        *data = vec![0; chunk_len(pieces).ok_or(ErrorKind::InvalidData)?];
        link.stream.read_exact(data)?;
    }
    Ok(message)
}
