//! Blocking connections between disks, each on a thread of its own. One lasts for one conversation, so an idle node has
//! none.

mod send_file;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use ledgerline_core::NodeId;
use ledgerline_node::{ChannelId, Conversation, Input};
use ledgerline_store::{Caller, Exchange, FileChunk, Piece, Request, Response, Session, Step, chunk_len};
use ledgerline_wire::frame;
use ledgerline_wire::node::{self as wire, Hello, Identity, Purpose, Stream};
use send_file::send_file;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::process::Process;

/// Bounds a manifest, at about 40 bytes an entry. Memory follows the bytes that really arrive.
const FRAME_LIMIT: usize = 1 << 30;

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

/// How the node's actions reach the threads that are blocked on its channels.
#[derive(Default)]
pub struct Channels {
    /// A second handle on each channel's connection.
    sockets: BTreeMap<ChannelId, TcpStream>,
    /// The sessions that may answer the offers that they hold.
    admitted: BTreeSet<ChannelId>,
}

impl Channels {
    pub fn admit(&mut self, session: ChannelId) {
        self.admitted.insert(session);
    }

    /// Breaks a connection, which wakes the thread that is blocked on it.
    pub fn hang_up(&self, channel: ChannelId) {
        // It fails only if the connection has already ended.
        _ = self.sockets.get(&channel).map(|socket| socket.shutdown(Shutdown::Both));
    }
}

/// A channel's connection, which the node can hang up for as long as it lasts.
struct Connection {
    process: &'static Process,
    channel: ChannelId,
    peer: NodeId,
    stream: Stream,
}

impl Process {
    /// Answers a peer's requests until the connection ends. It is for the peer to notice how, and to try again.
    pub fn serve(&'static self, Hello { node, incarnation, .. }: Hello, stream: Stream) {
        let Ok(socket) = stream.socket().try_clone() else { return };
        let channel = self.update(|state| {
            let channel = state.node.open_session(node, incarnation);
            state.channels.sockets.insert(channel, socket);
            channel
        });
        let session = Session::new(Caller { epoch: self.launch.epoch, node, incarnation });
        _ = Connection { process: self, channel, peer: node, stream }.answer(session);
        self.tell(Input::SessionEnded(channel));
    }

    /// Carries a conversation to its end.
    pub fn converse(&'static self, channel: ChannelId, mut conversation: Conversation) {
        let (store, mut connection) = (&self.disk.store, None::<Connection>);
        let outcome = loop {
            let response = match conversation.poll(store) {
                Step::Done(outcome) => break outcome,
                Step::Wait(_) => connection.as_mut().and_then(|connection| connection.receive().ok()),
                Step::Send(peer, request) => {
                    let dial = || self.dial_disk(channel, peer, conversation.time_limit());
                    connection = connection.filter(|connection| connection.peer == peer).or_else(dial);
                    if connection.as_mut().is_some_and(|connection| connection.ask(request).is_ok()) {
                        continue;
                    }
                    None
                }
            };
            connection = connection.filter(|_| response.is_some());
            conversation.answer(store, response);
        };
        drop((connection, conversation));
        self.tell(Input::Conversed(channel, outcome));
    }

    fn dial_disk(&'static self, channel: ChannelId, node: NodeId, time_limit: Option<Duration>) -> Option<Connection> {
        let peer = self.lock().node.route(channel, node)?;
        let stream = wire::dial(&Identity::from(&self.launch), peer, Purpose::Saves).ok()?;
        stream.socket().set_read_timeout(time_limit).ok()?;
        let socket = stream.socket().try_clone().ok()?;
        let mut state = self.lock();
        // During the handshake there was nothing to hang up, so a move or a cancellation would have been missed.
        state.node.route(channel, node).filter(|&now| now == peer)?;
        state.channels.sockets.insert(channel, socket);
        Some(Connection { process: self, channel, peer: node, stream })
    }
}

impl Connection {
    fn answer(&mut self, mut session: Session) -> io::Result<()> {
        let process = self.process;
        loop {
            let request: Request = self.receive()?;
            if let Some(save) = request.offered_save() {
                process.tell(Input::Offered(self.channel, save));
                let mut state = process.lock();
                process.wake_sessions.wait_while(&mut state, |state| !state.channels.admitted.remove(&self.channel));
            }
            self.send(process.disk.store.handle(&mut session, request))?;
        }
    }

    fn ask(&mut self, mut request: Request) -> io::Result<()> {
        let store = &self.process.disk.store;
        if let Request::Put(pieces, _) = &request
            && !self.stream.is_encrypted()
            && let Some(chunk) = FileChunk::find(store, pieces)
        {
            frame::write(&mut self.stream, &request)?;
            self.process.gauges.add_backup_bytes(send_file(&chunk.file, &chunk.runs, self.stream.socket())?);
            return Ok(());
        }
        store.fill(&mut request);
        self.send(request)
    }

    fn send(&mut self, mut message: impl Message) -> io::Result<()> {
        frame::write(&mut self.stream, &message)?;
        if let Some((_, data)) = message.payload() {
            self.stream.write_all(data)?;
            self.process.gauges.add_backup_bytes(data.len() as u64);
        }
        self.stream.flush()
    }

    fn receive<M: Message>(&mut self) -> io::Result<M> {
        let mut message: M = frame::read(&mut self.stream, FRAME_LIMIT)?;
        if let Some((pieces, data)) = message.payload() {
            *data = vec![0; chunk_len(pieces).ok_or(ErrorKind::InvalidData)?];
            self.stream.read_exact(data)?;
        }
        Ok(message)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let _second_handle = self.process.lock().channels.sockets.remove(&self.channel);
    }
}
