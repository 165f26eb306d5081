//! One ordered stream of messages over several TCP connections, its *stripes*.
//!
//! A single connection is often held far below the link's speed, by its window or by a network's limit for each flow.
//! Each message says which stripe the next one comes on. The sender takes the one with the least unacknowledged, so
//! stripes of unequal speed are all kept full.

use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::os::fd::AsRawFd;

use ledgerline_wire::frame;
use ledgerline_wire::node::Stream;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The first frame on each connection.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Opening {
    /// Tells the dialling process's conversations apart.
    pub conversation: u64,
    /// The connection's place among the stripes. All but the first are acknowledged with an empty frame.
    pub stripe: u8,
}

/// What comes with each message.
#[derive(Serialize, Deserialize)]
struct Routing {
    /// How many stripes the sender has.
    stripes: u8,
    next: u8,
}

pub struct Stripes {
    streams: Vec<Stream>,
    send_on: usize,
    receive_on: usize,
}

impl Stripes {
    pub fn new(first: Stream) -> Self {
        Self { streams: vec![first], send_on: 0, receive_on: 0 }
    }

    pub fn count(&self) -> usize {
        self.streams.len()
    }

    pub fn is_encrypted(&self) -> bool {
        self.streams[0].is_encrypted()
    }

    /// Adds stripes that the other end has acknowledged.
    pub fn add(&mut self, more: Vec<Stream>) {
        self.streams.extend(more);
    }

    /// Writes a message, and returns the stripe for the `payload` bytes that follow it.
    pub fn send(&mut self, message: &impl Serialize, payload: usize) -> io::Result<&mut Stream> {
        let (now, count) = (self.send_on, self.count());
        let backlog = |&at: &usize| unacknowledged(self.streams[at].socket()) + if at == now { payload } else { 0 };
        if count > 1 {
            self.send_on = (1..=count).map(|step| (now + step) % count).min_by_key(backlog).unwrap_or(now);
        }
        let stream = &mut self.streams[now];
        frame::write(stream, &(Routing { stripes: count as u8, next: self.send_on as u8 }, message))?;
        Ok(stream)
    }

    /// Whether the next message has begun to arrive, or its stripe has ended.
    pub fn has_next(&self) -> bool {
        let fd = self.streams[self.receive_on].socket().as_raw_fd();
        // SAFETY: the call reads and writes this one structure.
        unsafe { libc::poll(&mut libc::pollfd { fd, events: libc::POLLIN, revents: 0 }, 1, 0) > 0 }
    }

    /// Reads a message, and returns it with the stripe that has its payload. If the other end has added stripes,
    /// `joined` gives them.
    pub fn receive<M: DeserializeOwned>(
        &mut self,
        limit: usize,
        joined: impl FnOnce() -> Vec<Stream>,
    ) -> io::Result<(M, &mut Stream)> {
        let now = self.receive_on;
        let (Routing { stripes, next }, message) = frame::read(&mut self.streams[now], limit)?;
        if usize::from(stripes) > self.count() {
            self.add(joined());
        }
        if usize::from(stripes) > self.count() || next >= stripes {
            return Err(ErrorKind::InvalidData.into());
        }
        self.receive_on = next.into();
        Ok((message, &mut self.streams[now]))
    }
}

/// The bytes written to a socket that the other machine has yet to acknowledge.
fn unacknowledged(socket: &TcpStream) -> usize {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the call writes one `int`. If it fails the socket looks idle, and the next write reports the fault.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_keep_the_shapes_of_their_protocol() {
        ledgerline_shapes::assert_kept::<(Opening, Routing, ledgerline_saves::Request, ledgerline_saves::Response)>(
            "copying-saves",
        );
    }
}
