//! The options that every TCP connection gets.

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
