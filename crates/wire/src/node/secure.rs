//! The TLS handshake between two nodes that have derived the same seed.
//!
//! rustls has no pre-shared keys, so both ends make one Ed25519 key from the seed, and accept that key alone.

use std::io::{self, Read, Write};
use std::sync::Arc;

use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, ClientConnection, Connection, ServerConnection};

use crate::tls::{self, Trust};

/// What comes before the seed in an Ed25519 private key (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

#[derive(Debug)]
struct SameKey(CertificateDer<'static>);

impl Trust for SameKey {
    const RAW_KEYS: bool = true;

    fn check(&self, shown: &CertificateDer<'_>) -> Result<(), rustls::Error> {
        if *shown == self.0 { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }
}

pub(super) fn connect(seed: &[u8; 32], socket: &mut (impl Read + Write)) -> io::Result<Connection> {
    let (own, trust) = keys(seed)?;
    let connection = ClientConnection::new(tls::client(own, trust)?.into(), tls::any_server());
    handshake(connection.map_err(io::Error::other)?.into(), socket)
}

pub(super) fn accept(seed: &[u8; 32], socket: &mut (impl Read + Write)) -> io::Result<Connection> {
    let (own, trust) = keys(seed)?;
    handshake(ServerConnection::new(tls::server(own, trust)?.into()).map_err(io::Error::other)?.into(), socket)
}

fn keys(seed: &[u8; 32]) -> io::Result<(Arc<CertifiedKey>, SameKey)> {
    let der = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, seed].concat());
    let key = rustls::crypto::ring::sign::any_eddsa_type(&der).map_err(io::Error::other)?;
    let public = key.public_key().ok_or_else(|| io::Error::other("the key has no public half"))?;
    let shown = CertificateDer::from(public.to_vec());
    Ok((Arc::new(CertifiedKey::new(vec![shown.clone()], key)), SameKey(shown)))
}

/// Reads one record at a time. Data read past the handshake would raise no event in the caller's epoll.
fn handshake(mut connection: Connection, socket: &mut (impl Read + Write)) -> io::Result<Connection> {
    loop {
        let mut flight = Vec::new();
        while connection.wants_write() {
            connection.write_tls(&mut flight)?;
        }
        socket.write_all(&flight)?;
        if !connection.is_handshaking() {
            return Ok(connection);
        }
        let mut record = vec![0; 5];
        socket.read_exact(&mut record)?;
        record.resize(5 + usize::from(u16::from_be_bytes([record[3], record[4]])), 0);
        socket.read_exact(&mut record[5..])?;
        let mut unread = &record[..];
        while !unread.is_empty() && connection.read_tls(&mut unread)? > 0 {}
        connection.process_new_packets().map_err(|error| io::Error::new(io::ErrorKind::PermissionDenied, error))?;
    }
}
