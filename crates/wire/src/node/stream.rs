//! An authenticated connection between two nodes.

use std::io::{self, BufReader, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;

use rustls::Connection;
use socket2::SockRef;

/// rustls asks for 4 KiB at a time, which would be 512 system calls for one tile.
const READ_BUFFER_BYTES: usize = 64 << 10;
/// The most that is encrypted ahead of the socket. With more, the allocator unmaps each batch and faults it in again.
const WRITE_BUFFER_BYTES: usize = 64 << 10;

/// A byte stream to a peer that holds the run's secret.
///
/// It also works once [`Stream::socket`] is made non-blocking. `WouldBlock` then means
/// that the socket itself is drained or full. A short read or write does *not* mean so. Accepted bytes may wait
/// inside TLS, so call `flush` after the last write, and again whenever the socket becomes writable.
pub struct Stream {
    socket: BufReader<TcpStream>,
    tls: Option<Box<Connection>>,
}

impl Stream {
    pub(super) fn new(socket: TcpStream, mut tls: Option<Connection>) -> io::Result<Self> {
        socket.set_read_timeout(None)?;
        if let Some(tls) = &mut tls {
            tls.set_buffer_limit(Some(WRITE_BUFFER_BYTES));
        }
        let capacity = if tls.is_some() { READ_BUFFER_BYTES } else { 0 };
        Ok(Self { socket: BufReader::with_capacity(capacity, socket), tls: tls.map(Box::new) })
    }

    /// The socket, to poll, to shut down, or to set options on.
    pub fn socket(&self) -> &TcpStream {
        self.socket.get_ref()
    }

    /// Whether the stream is encrypted. If it isn't, its bytes are exactly the socket's.
    pub fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.socket.get_mut().read(buffer) };
        loop {
            match tls.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                // Nodes exit without a TLS close_notify. Every message has a length, so a cut one is still noticed.
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(0),
                done => return done,
            }
            tls.read_tls(&mut self.socket)?;
            tls.process_new_packets().map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
        }
    }
}

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.flush()?;
        let Some(tls) = &mut self.tls else { return Quiet(self.socket.get_ref()).write_vectored(slices) };
        let taken = tls.writer().write_vectored(slices)?;
        match self.flush() {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => Ok(taken),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return Ok(()) };
        while tls.wants_write() {
            match tls.write_tls(&mut Quiet(self.socket.get_ref())) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}

/// Writes without raising SIGPIPE, which the standard library's vectored write does if the peer has died. Only Rust's
/// and Python's `main` ignore that signal, so it would kill a C or Fortran node.
struct Quiet<'a>(&'a TcpStream);

impl Write for Quiet<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        let slices = &slices[..slices.len().min(libc::UIO_MAXIOV as usize)];
        SockRef::from(self.0).send_vectored_with_flags(slices, libc::MSG_NOSIGNAL)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
