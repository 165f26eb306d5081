//! A frame is its [`Protocol`]'s number, the body's length as four little-endian bytes, and the body in postcard.
//!
//! Readers take exactly one frame's bytes, and their memory follows the bytes that arrive, not the length claimed.

use std::io::{self, ErrorKind, Read, Write};
use std::sync::OnceLock;

pub use ledgerline_core::protocol::{Build, Protocol};
use serde::Serialize;
use serde::de::DeserializeOwned;
#[cfg(feature = "agent")]
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The number of the newest protocol.
pub const VERSION: u8 = Build::COMPILED.protocols.newest.0;
/// A node's greeting and TLS share a port, and are told apart by their first byte.
const _: () = assert!(VERSION < 22, "TLS begins with 22, so the protocols must pass over that number");
/// The bytes before a frame's body.
pub const HEADER_BYTES: usize = 5;
/// The most that a reader allocates before the body's bytes have arrived.
const TRUSTED_BYTES: usize = 64 << 10;

/// In a node, the protocol of its run.
static LAUNCHED_IN: OnceLock<Protocol> = OnceLock::new();

/// Returns `message` as a whole frame: in a node in its run's protocol, and in any other process in the newest.
pub fn encode(message: &impl Serialize) -> io::Result<Vec<u8>> {
    encode_in(LAUNCHED_IN.get().copied().unwrap_or(Build::this().protocols.newest), message)
}

/// Returns `message` as a whole frame of this protocol.
pub fn encode_in(protocol: Protocol, message: &impl Serialize) -> io::Result<Vec<u8>> {
    let frame = protocol.speak(|| postcard::to_extend(message, vec![protocol.0, 0, 0, 0, 0]));
    let mut frame = frame.map_err(|error| io::Error::other(format!("a message has no form in {protocol}: {error}")))?;
    let length = u32::try_from(frame.len() - HEADER_BYTES)
        .map_err(|_| io::Error::new(ErrorKind::InvalidInput, "a message of over 4 GiB does not fit a frame"))?;
    frame[1..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    Ok(frame)
}

/// Writes `message` with one call, and does not flush.
pub fn write(writer: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    writer.write_all(&encode(message)?)
}

/// Reads one message whose body is at most `limit` bytes, in any protocol that this build speaks. A closed connection is
/// [`ErrorKind::UnexpectedEof`].
pub fn read<T: DeserializeOwned>(reader: &mut impl Read, limit: usize) -> io::Result<T> {
    read_with_protocol(reader, limit).map(|(message, _)| message)
}

/// Reads a node's first message. From then on, its process [writes](encode) in that message's protocol.
pub fn read_launch(reader: &mut impl Read, limit: usize) -> io::Result<ledgerline_core::control::Launch> {
    let (launch, protocol) = read_with_protocol(reader, limit)?;
    LAUNCHED_IN.get_or_init(|| protocol);
    Ok(launch)
}

fn read_with_protocol<T: DeserializeOwned>(reader: &mut impl Read, limit: usize) -> io::Result<(T, Protocol)> {
    let mut header = [0; HEADER_BYTES];
    reader.read_exact(&mut header)?;
    let length = body_length(&header, limit)?;
    let mut body = Vec::with_capacity(length.min(TRUSTED_BYTES));
    reader.take(length as u64).read_to_end(&mut body)?;
    Ok((parse(&header, &body, length)?, Protocol(header[0])))
}

/// Like [`write()`], and flushes.
#[cfg(feature = "agent")]
pub async fn write_async(writer: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> io::Result<()> {
    write_in(Build::this().protocols.newest, writer, message).await
}

/// The same in this protocol.
#[cfg(feature = "agent")]
pub async fn write_in(
    protocol: Protocol,
    writer: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> io::Result<()> {
    writer.write_all(&encode_in(protocol, message)?).await?;
    writer.flush().await
}

/// Like [`read()`]. If the future is dropped, part of a frame may be lost, so the connection must be dropped too.
#[cfg(feature = "agent")]
pub async fn read_async<T: DeserializeOwned>(reader: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<T> {
    let mut header = [0; HEADER_BYTES];
    reader.read_exact(&mut header).await?;
    let length = body_length(&header, limit)?;
    let mut body = Vec::with_capacity(length.min(TRUSTED_BYTES));
    reader.take(length as u64).read_to_end(&mut body).await?;
    parse(&header, &body, length)
}

fn body_length(&[version, length @ ..]: &[u8; HEADER_BYTES], limit: usize) -> io::Result<usize> {
    let Build { release, protocols } = Build::this();
    if !protocols.include(Protocol(version)) {
        return Err(invalid(format!(
            "the other end sent a frame of version {version}, and this build, of release {release}, speaks {protocols}: \
             use the same release of Ledgerline at both ends"
        )));
    }
    let length = u32::from_le_bytes(length) as usize;
    if length > limit {
        return Err(invalid(format!("a frame of {length} bytes is over the limit of {limit}")));
    }
    Ok(length)
}

fn parse<T: DeserializeOwned>(header: &[u8; HEADER_BYTES], body: &[u8], length: usize) -> io::Result<T> {
    if body.len() < length {
        return Err(io::Error::new(ErrorKind::UnexpectedEof, "the connection closed in the middle of a frame"));
    }
    match Protocol(header[0]).speak(|| postcard::take_from_bytes(body)) {
        Ok((message, [])) => Ok(message),
        Ok((_, rest)) => Err(invalid(format!("a malformed frame: {} bytes follow its message", rest.len()))),
        Err(error) => Err(invalid(format!("a malformed frame: {error}"))),
    }
}

fn invalid(message: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, message)
}
