//! Nodes that have no port of their own, and are dialled at their agent's.
//!
//! The agent looks at a connection's greeting without taking it, and hands the socket to the node that it is for. The
//! handshake and all that follows are then the same as on a port of the node's.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

use tokio::io::Interest;
use tokio::net::{TcpStream, UnixStream};

use super::{Greeting, HANDSHAKE_FRAME_LIMIT, Identity, Tag, refusal};
use crate::{descriptors, frame};

/// The pause before another look at a greeting that has come only in part. It doubles each time, since a peek does
/// not show that the peer has gone.
const LOOK_AGAIN: Duration = Duration::from_millis(10);

/// The nodes that share one agent's port. Clones share them.
#[derive(Clone, Default)]
pub struct Switchboard(Arc<Mutex<Vec<Weak<Line>>>>);

/// A node gets its connections for as long as this exists.
pub struct Line {
    identity: Identity,
    socket: UnixStream,
}

impl Switchboard {
    /// Adds a node, and returns its line and its [`Listener`](super::Listener). Must be called within a Tokio runtime.
    pub fn add(&self, identity: Identity) -> io::Result<(Arc<Line>, OwnedFd)> {
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let line = Arc::new(Line { identity, socket: UnixStream::from_std(ours)? });
        let mut lines = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        lines.retain(|line| line.strong_count() > 0);
        lines.push(Arc::downgrade(&line));
        Ok((line, theirs.into()))
    }

    /// Hands a node's connection over, and returns any other, unread. The caller sets a time limit.
    pub(crate) async fn put_through(&self, socket: TcpStream) -> io::Result<Option<TcpStream>> {
        let mut bytes = [0; frame::HEADER_BYTES + HANDSHAKE_FRAME_LIMIT];
        let mut pause = LOOK_AGAIN;
        let (greeting, tag): (Greeting, Tag) = loop {
            let count = socket.peek(&mut bytes).await?;
            // TLS begins with 22.
            if !frame::Build::this().protocols.include(frame::Protocol(bytes[0])) {
                return Ok(Some(socket));
            }
            match frame::read(&mut &bytes[..count], HANDSHAKE_FRAME_LIMIT) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => tokio::time::sleep(pause).await,
                whole => break whole?,
            }
            pause *= 2;
        };
        let line = self.find(&greeting, tag).ok_or_else(|| refusal("no such node is here"))?;
        let socket = socket.into_std()?;
        line.socket.async_io(Interest::WRITABLE, || descriptors::send(&line.socket, &[socket.as_fd()])).await?;
        Ok(None)
    }

    fn find(&self, greeting: &Greeting, tag: Tag) -> Option<Arc<Line>> {
        let lines = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        lines.iter().rev().filter_map(Weak::upgrade).find(|line| greeting.check_for(&line.identity, tag).is_ok())
    }
}
