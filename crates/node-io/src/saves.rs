//! Blocking connections between disks, each on a thread of its own. One lasts for one conversation, so an idle node has
//! none.

mod send_file;
mod stripes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use ledgerline_core::control::Peer;
use ledgerline_core::{Incarnation, NodeId};
use ledgerline_node::{ChannelId, Conversation, Input};
use ledgerline_saves::{Exchange, FileChunk, Piece, Request, Response, Session, Step, chunk_len};
use ledgerline_wire::frame;
use ledgerline_wire::node::{self as wire, Hello, Identity, Purpose, Stream};
use send_file::send_file;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stripes::{Opening, Stripes};

use crate::process::Process;

/// Bounds a manifest, at about 40 bytes an entry. Memory follows the bytes that really arrive.
const FRAME_LIMIT: usize = 1 << 30;
/// A conversation that has carried this much is worth the handshakes of more connections.
const STRIPE_AFTER: usize = 4 << 20;
/// Networks choose a flow's path by a hash. With this many, two paths are nearly always both in use.
const STRIPES: u8 = 6;
/// A write that takes this long is waiting for a slow disk.
const READ_AHEAD_AFTER: Duration = Duration::from_secs(1);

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

/// Who dialled, and its [`Opening::conversation`].
type SessionName = (NodeId, Incarnation, u64);

/// How the node's actions reach the threads that are blocked on its channels.
#[derive(Default)]
pub struct Channels {
    /// A second handle on each of a channel's sockets.
    sockets: BTreeMap<ChannelId, Vec<TcpStream>>,
    /// For each session, the stripes that have been added and that it has yet to take.
    joined: BTreeMap<SessionName, BTreeMap<u8, Stream>>,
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
        self.sockets.get(&channel).into_iter().flatten().for_each(|socket| _ = socket.shutdown(Shutdown::Both));
    }

    fn register(&mut self, channel: ChannelId, streams: &[Stream]) -> io::Result<()> {
        let sockets: io::Result<Vec<_>> = streams.iter().map(|stream| stream.socket().try_clone()).collect();
        self.sockets.entry(channel).or_default().extend(sockets?);
        Ok(())
    }
}

/// A channel's connection, which the node can hang up for as long as it lasts.
struct Connection {
    process: &'static Process,
    channel: ChannelId,
    end: End,
    stripes: Stripes,
    /// The payload so far, in both directions.
    carried: usize,
}

enum End {
    Dialled(Dial),
    Answered(SessionName),
}

/// How to open each of a conversation's stripes.
#[derive(Clone, Copy)]
struct Dial {
    peer: Peer,
    conversation: u64,
    time_limit: Option<Duration>,
}

impl Process {
    /// Answers a peer's requests until the connection ends. It is for the peer to notice how, and to try again.
    pub fn serve(&'static self, Hello { node, incarnation, .. }: Hello, mut stream: Stream) {
        let Ok(Opening { conversation, stripe }) = frame::read(&mut stream, FRAME_LIMIT) else { return };
        let (name, Ok(socket)) = ((node, incarnation, conversation), stream.socket().try_clone()) else { return };
        if stripe > 0 {
            return self.join(name, stripe, stream);
        }
        let channel = self.update(|state| {
            let channel = state.node.open_session(node, incarnation);
            state.channels.sockets.insert(channel, vec![socket]);
            state.channels.joined.insert(name, BTreeMap::new());
            channel
        });
        let session = Session::new(self.lock().node.caller(node, incarnation));
        _ = Connection::new(self, channel, End::Answered(name), stream).answer(session);
        self.tell(Input::SessionEnded(channel));
    }

    /// Leaves a further stripe for its session. The lock is held, so that it is there before the peer can use it.
    fn join(&self, session: SessionName, stripe: u8, mut stream: Stream) {
        if let Some(joined) = self.lock().channels.joined.get_mut(&session)
            && frame::write(&mut stream, &()).and_then(|()| stream.flush()).is_ok()
        {
            joined.insert(stripe, stream);
        }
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
                    connection = connection.filter(|connection| connection.is_to(peer)).or_else(dial);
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
        static CONVERSATIONS: AtomicU64 = AtomicU64::new(0);
        let peer = self.lock().node.route(channel, node)?;
        let dial = Dial { peer, conversation: CONVERSATIONS.fetch_add(1, Ordering::Relaxed), time_limit };
        let stream = self.open_stripe(dial, 0).ok()?;
        self.register_dialled(channel, peer, std::slice::from_ref(&stream)).ok()?;
        Some(Connection::new(self, channel, End::Dialled(dial), stream))
    }

    fn open_stripe(&self, Dial { peer, conversation, time_limit }: Dial, stripe: u8) -> io::Result<Stream> {
        let mut stream = wire::dial(&Identity::from(&self.launch), peer, Purpose::Saves)?;
        frame::write(&mut stream, &Opening { conversation, stripe })?;
        stream.flush()?;
        if stripe > 0 {
            stream.socket().set_read_timeout(Some(wire::HANDSHAKE_TIMEOUT))?;
            frame::read::<()>(&mut stream, FRAME_LIMIT)?;
        }
        stream.socket().set_read_timeout(time_limit)?;
        Ok(stream)
    }

    fn register_dialled(&self, channel: ChannelId, peer: Peer, streams: &[Stream]) -> io::Result<()> {
        let mut state = self.lock();
        // During the handshake there was nothing to hang up, so a move or a cancellation would have been missed.
        state.node.route(channel, peer.node).filter(|&now| now == peer).ok_or(ErrorKind::ConnectionAborted)?;
        state.channels.register(channel, streams)
    }
}

impl Connection {
    fn new(process: &'static Process, channel: ChannelId, end: End, stream: Stream) -> Self {
        Self { process, channel, end, stripes: Stripes::new(stream), carried: 0 }
    }

    fn is_to(&self, node: NodeId) -> bool {
        matches!(self.end, End::Dialled(dial) if dial.peer.node == node)
    }

    /// The disk has a thread of its own, so that this one can go on reading while it waits.
    fn answer(&mut self, mut session: Session) -> io::Result<()> {
        let (process, mut ahead) = (self.process, VecDeque::new());
        std::thread::scope(|scope| {
            let ((to_disk, requests), (from_disk, responses)) = (mpsc::channel(), mpsc::channel());
            let handle = move |request| from_disk.send(process.disk.store.handle(&mut session, request)).ok();
            let work = || _ = requests.into_iter().try_for_each(handle);
            let disk = std::thread::Builder::new().name("save-disk".into());
            disk.spawn_scoped(scope, move || crate::last_thread::as_own(|| process.guarded(work)))?;
            loop {
                let request: Request = ahead.pop_front().map_or_else(|| self.receive(), Ok)?;
                if let Some(save) = request.offered_save() {
                    process.tell(Input::Offered(self.channel, save));
                    let mut state = process.lock();
                    let is_admitted = |channels: &mut Channels| channels.admitted.remove(&self.channel);
                    process.wake_sessions.wait_while(&mut state, |state| !is_admitted(&mut state.channels));
                }
                to_disk.send(request).map_err(|_| ErrorKind::BrokenPipe)?;
                let response = self.await_disk(&responses, &mut ahead)?;
                self.send(response)?;
            }
        })
    }

    /// Meanwhile it takes in the peer's next requests, which the peer's window bounds. The peer's kernel would take bytes
    /// that nobody reads for a broken link.
    fn await_disk(&mut self, responses: &Receiver<Response>, ahead: &mut VecDeque<Request>) -> io::Result<Response> {
        loop {
            match responses.recv_timeout(READ_AHEAD_AFTER) {
                Err(RecvTimeoutError::Timeout) => {}
                response => return response.map_err(io::Error::other),
            }
            while self.stripes.has_next() {
                ahead.push_back(self.receive()?);
            }
        }
    }

    fn ask(&mut self, mut request: Request) -> io::Result<()> {
        self.widen_if_due()?;
        let store = &self.process.disk.store;
        if let Request::Put(pieces, _) = &request
            && !self.stripes.is_encrypted()
            && let Some((chunk, len)) = FileChunk::find(store, pieces).zip(chunk_len(pieces))
        {
            let stream = self.stripes.send(&request, len)?;
            self.process.gauges.add_backup_bytes(send_file(&chunk.file, &chunk.runs, stream.socket())?);
            self.carried += len;
            return Ok(());
        }
        store.fill(&mut request);
        self.send(request)
    }

    /// Opens the other stripes of a conversation that has turned out to be long, all at once.
    fn widen_if_due(&mut self) -> io::Result<()> {
        let (process, End::Dialled(dial)) = (self.process, &self.end) else { return Ok(()) };
        if self.carried < STRIPE_AFTER || self.stripes.count() > 1 {
            return Ok(());
        }
        let more = std::thread::scope(|scope| {
            let open =
                |stripe| std::thread::Builder::new().spawn_scoped(scope, move || process.open_stripe(*dial, stripe));
            let opening: Vec<_> = (1..STRIPES).map(open).collect();
            opening
                .into_iter()
                .map(|thread| thread?.join().map_err(|_| ErrorKind::Other)?)
                .collect::<io::Result<Vec<_>>>()
        })?;
        process.register_dialled(self.channel, dial.peer, &more)?;
        self.stripes.add(more);
        Ok(())
    }

    fn send(&mut self, mut message: impl Message) -> io::Result<()> {
        let data = message.payload().map(|(_, data)| std::mem::take(data)).unwrap_or_default();
        let len = data.len();
        let stream = self.stripes.send(&message, len)?;
        stream.write_all(&data)?;
        self.process.gauges.add_backup_bytes(len as u64);
        self.carried += len;
        stream.flush()
    }

    fn receive<M: Message>(&mut self) -> io::Result<M> {
        let joined = || {
            let End::Answered(name) = &self.end else { return Vec::new() };
            let channels = &mut self.process.lock().channels;
            let more = Vec::from_iter(channels.joined.remove(name).unwrap_or_default().into_values());
            channels.register(self.channel, &more).map(|()| more).unwrap_or_default()
        };
        let (mut message, stream) = self.stripes.receive::<M>(FRAME_LIMIT, joined)?;
        if let Some((pieces, data)) = message.payload() {
            *data = vec![0; chunk_len(pieces).ok_or(ErrorKind::InvalidData)?];
            stream.read_exact(data)?;
            self.carried += data.len();
        }
        Ok(message)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let channels = &mut self.process.lock().channels;
        channels.sockets.remove(&self.channel);
        if let End::Answered(name) = &self.end {
            channels.joined.remove(name);
        }
    }
}
