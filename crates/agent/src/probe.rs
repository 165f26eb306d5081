//! Finding out whether large packets get from this machine to others, and back.

use std::io;
use std::net::SocketAddr;

use futures_util::future::join_all;
use ledgerline_coordinator::PROBE_TIME;
use ledgerline_wire::link::{Dialer, Link, Service, within};

/// More than a jumbo frame holds, so that each way has packets of the full size.
const BYTES: usize = 16 << 10;

/// Whether each of these agents has sent a probe back in time.
pub async fn reach(dialer: &Dialer, addresses: &[SocketAddr]) -> Vec<bool> {
    let reaches = async |&address| {
        let echo = async {
            let mut link = dialer.dial(address, Service::Probe).await?;
            link.call::<Vec<u8>>(&vec![0_u8; BYTES], 2 * BYTES, PROBE_TIME).await
        };
        within(PROBE_TIME, echo).await.is_ok()
    };
    join_all(addresses.iter().map(reaches)).await
}

/// Sends another agent's probe back.
pub async fn serve(mut link: Link) -> io::Result<()> {
    let echo = async {
        let bytes: Vec<u8> = link.recv(2 * BYTES).await?;
        link.send(&bytes).await
    };
    within(PROBE_TIME, echo).await
}
