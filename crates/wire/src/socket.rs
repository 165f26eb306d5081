//! The options that every TCP connection gets.

use std::io;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};

/// How long the other machine's kernel may stay silent before the connection counts as broken.
const SILENCE: Duration = Duration::from_secs(20);

/// Sends small messages at once, and makes a connection to a vanished machine fail rather than hang.
pub(crate) fn tune(socket: SockRef<'_>) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    if socket.local_addr()?.as_socket().is_some_and(|address| address.ip().is_loopback()) {
        // Nothing is lost or queued inside one machine, so pacing, as BBR does, only adds delay.
        _ = socket.set_tcp_congestion(b"reno");
    }
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(SILENCE / 2).with_interval(SILENCE / 10))?;
    socket.set_tcp_user_timeout(Some(SILENCE))
}
