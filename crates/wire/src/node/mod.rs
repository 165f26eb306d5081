//! Connections between the nodes of one run, on blocking sockets.
//!
//! Both ends prove that they hold the run's secret, without sending it:
//!
//! ```text
//! dialer   -> greeting (who I am, whom I want, a nonce), MAC(greeting)
//! acceptor -> a nonce, MAC(greeting, nonce)
//! dialer   -> another MAC(greeting, nonce)              within a machine, and plain TCP follows
//! both        a TLS 1.3 handshake                       elsewhere, with a key derived from the same transcript
//! ```
//!
//! Deriving the key from the transcript ties the TLS session to the greeting, so the two can't be spliced.

mod door;
mod secure;
mod stream;
#[cfg(feature = "agent")]
mod switchboard;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use ledgerline_core::control::{Launch, Peer};
use ledgerline_core::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use crate::{frame, socket};
pub use door::{Door, Listener, Waiting};
pub use stream::Stream;
#[cfg(feature = "agent")]
pub use switchboard::{Line, Switchboard};

/// How long a whole handshake may take, however slowly its bytes drip in.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Short, so that a peer is reached soon after a partition heals rather than at the kernel's next slow retry.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const HANDSHAKE_FRAME_LIMIT: usize = 256;

type Tag = [u8; 32];

/// Who this process is, and the secret that proves it.
#[derive(Clone, Copy)]
pub struct Identity {
    /// The run's secret.
    pub secret: [u8; 32],
    /// The run's epoch.
    pub epoch: u64,
    /// This node.
    pub node: NodeId,
    /// This start of it.
    pub incarnation: Incarnation,
}

impl From<&Launch> for Identity {
    fn from(launch: &Launch) -> Self {
        Self { secret: launch.secret, epoch: launch.epoch, node: launch.node, incarnation: launch.incarnation }
    }
}

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Tasks' inputs.
    Tiles,
    /// Copies of saves.
    Saves,
}

/// Who has dialled, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The dialling node.
    pub node: NodeId,
    /// Its incarnation. The caller decides whether that is the newest.
    pub incarnation: Incarnation,
    /// What it wants.
    pub purpose: Purpose,
}

#[derive(Serialize, Deserialize)]
struct Greeting {
    hello: Hello,
    epoch: u64,
    target: (NodeId, Incarnation),
    encrypt: bool,
    nonce: Tag,
}

impl Greeting {
    /// Fails unless it is from a peer of this node, and meant for it.
    fn check_for(&self, identity: &Identity, tag: Tag) -> io::Result<()> {
        if self.epoch != identity.epoch {
            return Err(refusal("the peer belongs to another epoch of this run"));
        }
        if self.target != (identity.node, identity.incarnation) {
            return Err(refusal("the peer wants another node, or another incarnation of this one"));
        }
        check(mac(identity, "greeting", self)?, tag)
    }
}

/// Connects to `peer`. The stream is blocking, with no time-outs set.
pub fn dial(identity: &Identity, peer: Peer, purpose: Purpose) -> io::Result<Stream> {
    let socket = socket::connect(peer.address, CONNECT_TIMEOUT)?;
    let encrypt = !stays_on_machine(socket.local_addr()?, socket.peer_addr()?);
    greet(identity, socket, peer, purpose, encrypt)
}

/// Answers a connection. It blocks for up to [`HANDSHAKE_TIMEOUT`], so a listener calls it on another thread.
pub fn accept(identity: &Identity, socket: TcpStream, _waiting: Waiting) -> io::Result<(Hello, Stream)> {
    let is_local = stays_on_machine(socket.local_addr()?, socket.peer_addr()?);
    answer(identity, socket, is_local, HANDSHAKE_TIMEOUT)
}

fn greet(identity: &Identity, socket: TcpStream, peer: Peer, purpose: Purpose, encrypt: bool) -> io::Result<Stream> {
    let mut timed = Timed::start(&socket, HANDSHAKE_TIMEOUT)?;
    let hello = Hello { node: identity.node, incarnation: identity.incarnation, purpose };
    let target = (peer.node, peer.incarnation);
    let greeting = Greeting { hello, epoch: identity.epoch, target, encrypt, nonce: nonce()? };
    frame::write(&mut timed, &(&greeting, mac(identity, "greeting", &greeting)?.as_bytes()))?;
    let (nonce, tag): (Tag, Tag) = frame::read(&mut timed, HANDSHAKE_FRAME_LIMIT).map_err(|error| {
        io::Error::new(error.kind(), format!("node {} at {} did not answer: {error}", peer.node, peer.address))
    })?;
    let transcript = (&greeting, nonce);
    check(mac(identity, "acceptor", &transcript)?, tag)?;
    let tls = if encrypt {
        Some(secure::connect(mac(identity, "key", &transcript)?.as_bytes(), &mut timed)?)
    } else {
        frame::write(&mut timed, mac(identity, "dialer", &transcript)?.as_bytes())?;
        None
    };
    Stream::new(socket, tls)
}

fn answer(identity: &Identity, socket: TcpStream, is_local: bool, timeout: Duration) -> io::Result<(Hello, Stream)> {
    let mut timed = Timed::start(&socket, timeout)?;
    let (greeting, tag): (Greeting, Tag) = frame::read(&mut timed, HANDSHAKE_FRAME_LIMIT)?;
    greeting.check_for(identity, tag)?;
    if !greeting.encrypt && !is_local {
        return Err(refusal("a connection between machines must be encrypted"));
    }
    let transcript = (&greeting, nonce()?);
    frame::write(&mut timed, &(transcript.1, mac(identity, "acceptor", &transcript)?.as_bytes()))?;
    let tls = if greeting.encrypt {
        Some(secure::accept(mac(identity, "key", &transcript)?.as_bytes(), &mut timed)?)
    } else {
        check(mac(identity, "dialer", &transcript)?, frame::read(&mut timed, HANDSHAKE_FRAME_LIMIT)?)?;
        None
    };
    Ok((greeting.hello, Stream::new(socket, tls)?))
}

/// The kernel routes a connection to one of its own addresses over loopback, and from that same address.
fn stays_on_machine(local: SocketAddr, remote: SocketAddr) -> bool {
    let [local, remote] = [local, remote].map(|address| address.ip().to_canonical());
    local == remote || (local.is_loopback() && remote.is_loopback())
}

fn nonce() -> io::Result<Tag> {
    let random = ring::rand::generate(&ring::rand::SystemRandom::new());
    Ok(random.map_err(|_| io::Error::other("the system gave no random numbers"))?.expose())
}

/// The `role` keeps one step's tag from standing in for another's. An agent checks greetings too, whatever their run's protocol.
fn mac(identity: &Identity, role: &str, message: &impl Serialize) -> io::Result<blake3::Hash> {
    Ok(blake3::keyed_hash(
        &identity.secret,
        &frame::encode_in(frame::Protocol::FIRST, &("ledgerline node", role, message))?,
    ))
}

/// Comparing a [`blake3::Hash`] takes constant time.
fn check(expected: blake3::Hash, tag: Tag) -> io::Result<()> {
    if expected == tag { Ok(()) } else { Err(refusal("the peer does not hold this run's secret")) }
}

fn refusal(why: &str) -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, why)
}

/// A socket whose reads share one deadline. A handshake's writes are too small to block.
struct Timed<'a> {
    socket: &'a TcpStream,
    deadline: Instant,
}

impl<'a> Timed<'a> {
    fn start(socket: &'a TcpStream, timeout: Duration) -> io::Result<Self> {
        socket.set_nonblocking(false)?;
        socket::tune(socket.into())?;
        Ok(Self { socket, deadline: Instant::now() + timeout })
    }
}

impl Read for Timed<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // Past the deadline, bytes that are already here still count: it may be this process that was paused.
        let left = self.deadline.saturating_duration_since(Instant::now()).max(Duration::from_micros(1));
        self.socket.set_read_timeout(Some(left))?;
        self.socket.read(buffer).map_err(|error| match error.kind() {
            ErrorKind::WouldBlock => io::Error::new(ErrorKind::TimedOut, "the handshake timed out"),
            _ => error,
        })
    }
}

impl Write for Timed<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
