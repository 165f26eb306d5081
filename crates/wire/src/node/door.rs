//! Where a node's connections come in, and the bound on those that have yet to prove themselves.

use std::io;
use std::net::{Shutdown, TcpStream};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};
use std::time::Duration;

use socket2::{Domain, Socket};

use crate::descriptors;
use crate::unproved::Unproved;

/// A node's own port, or a Unix socket over which its agent hands it connections.
pub struct Listener(Socket);

impl From<OwnedFd> for Listener {
    fn from(socket: OwnedFd) -> Self {
        Self(socket.into())
    }
}

impl Listener {
    /// Waits for the next connection.
    pub fn accept(&self) -> io::Result<TcpStream> {
        if self.0.domain()? == Domain::UNIX {
            Ok(descriptors::receive(&self.0)?.pop().ok_or(io::ErrorKind::ConnectionAborted)?.into())
        } else {
            Ok(self.0.accept()?.0.into())
        }
    }
}

/// A listener's count of them.
pub struct Door(Unproved<Weak<TcpStream>>);

/// A connection counts, and may be shut down, until this is dropped.
pub struct Waiting {
    _socket: Arc<TcpStream>,
}

impl Default for Door {
    fn default() -> Self {
        Self(Unproved::new(2))
    }
}

impl Door {
    /// Counts a new connection. If that crowds another out, it waits until the other's handshake has failed.
    pub fn admit(&mut self, socket: &TcpStream) -> io::Result<Waiting> {
        let (from, socket) = (socket.peer_addr().map(|from| from.ip()), Arc::new(socket.try_clone()?));
        if let Ok(from) = from
            && let Some(other) = self.0.admit(from, Arc::downgrade(&socket), |it| it.strong_count() > 0)
        {
            _ = other.upgrade().map(|other| other.shutdown(Shutdown::Both));
            while other.strong_count() > 0 {
                std::thread::sleep(Duration::from_micros(100));
            }
        }
        Ok(Waiting { _socket: socket })
    }
}
