//! The options that every TCP connection gets, and ports that are kept for a listener.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

/// How long the other machine's kernel may stay silent before the connection counts as broken.
const SILENCE: Duration = Duration::from_secs(20);

/// Sends small messages at once, and makes a connection to a vanished machine fail rather than hang.
pub(crate) fn tune(socket: SockRef<'_>) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    if let Some(address) = socket.local_addr()?.as_socket() {
        unpace(&socket, address);
    }
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(SILENCE / 2).with_interval(SILENCE / 10))?;
    socket.set_tcp_user_timeout(Some(SILENCE))
}

/// Opens a blocking connection.
pub(crate) fn connect(address: SocketAddr, timeout: Duration) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    // A connection that has begun under BBR goes on setting a timer for each packet, whatever it changes to.
    unpace(&socket, address);
    socket.connect_timeout(&address.into(), timeout)?;
    Ok(socket.into())
}

/// Nothing is lost or queued inside one machine, so pacing, as BBR does, only adds delay.
fn unpace(socket: &Socket, address: SocketAddr) {
    if address.ip().is_loopback() {
        _ = socket.set_tcp_congestion(b"reno");
    }
}

/// A port that is kept for another process to listen on. Until this is dropped, it is given to no connection, and can't be
/// reserved again.
pub struct Reserved {
    /// What is reserved.
    pub address: SocketAddr,
    _socket: Socket,
}

impl Reserved {
    /// Fails if anything has the port.
    pub fn new(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.bind(&address.into())?;
        // Set only now, this lets in a listener, which sets it before it binds, and keeps out another reservation.
        socket.set_reuse_address(true)?;
        Ok(Self { address, _socket: socket })
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_reserved_port_takes_listeners_in_turn_and_no_other_reservation() {
        let reserved = (10_000..32_000).find_map(|port| Reserved::new(([127, 0, 0, 1], port).into()).ok()).unwrap();
        for _ in 0..2 {
            assert!(Reserved::new(reserved.address).is_err());
            let _listener = TcpListener::bind(reserved.address).unwrap();
            TcpStream::connect(reserved.address).unwrap();
        }
    }
}
