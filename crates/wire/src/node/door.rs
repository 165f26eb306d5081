//! Bounds the connections to a node's port that have yet to prove themselves.

use std::io;
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, Weak};
use std::time::Duration;

use crate::unproved::Unproved;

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
