//! A frame is a version byte, the body's length as four little-endian bytes, and the body in postcard.
//!
//! Readers take exactly one frame's bytes, and their memory follows the bytes that arrive, not the length claimed.

use std::io::{self, ErrorKind, Read, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;
#[cfg(feature = "agent")]
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The version of the framing and of every message sent in it.
pub const VERSION: u8 = 11;
/// The bytes before a frame's body.
pub const HEADER_BYTES: usize = 5;
/// The most that a reader allocates before the body's bytes have arrived.
const TRUSTED_BYTES: usize = 64 << 10;

/// Returns `message` as a whole frame.
pub fn encode(message: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut frame = postcard::to_extend(message, vec![VERSION, 0, 0, 0, 0]).map_err(io::Error::other)?;
    let length = u32::try_from(frame.len() - HEADER_BYTES)
        .map_err(|_| io::Error::new(ErrorKind::InvalidInput, "a message of over 4 GiB does not fit a frame"))?;
    frame[1..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    Ok(frame)
}

/// Writes `message` with one call, and does not flush.
pub fn write(writer: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    writer.write_all(&encode(message)?)
}

/// Reads one message whose body is at most `limit` bytes. A closed connection is [`ErrorKind::UnexpectedEof`].
pub fn read<T: DeserializeOwned>(reader: &mut impl Read, limit: usize) -> io::Result<T> {
    let mut header = [0; HEADER_BYTES];
    reader.read_exact(&mut header)?;
    let length = body_length(&header, limit)?;
    let mut body = Vec::with_capacity(length.min(TRUSTED_BYTES));
    reader.take(length as u64).read_to_end(&mut body)?;
    parse(&body, length)
}

/// Like [`write()`], and flushes.
#[cfg(feature = "agent")]
pub async fn write_async(writer: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> io::Result<()> {
    writer.write_all(&encode(message)?).await?;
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
    parse(&body, length)
}

fn body_length(&[version, length @ ..]: &[u8; HEADER_BYTES], limit: usize) -> io::Result<usize> {
    if version != VERSION {
        return Err(invalid(format!(
            "the other end sent a frame of version {version}, and this build speaks version {VERSION}: \
             use the same release of Ledgerline at both ends"
        )));
    }
    let length = u32::from_le_bytes(length) as usize;
    if length > limit {
        return Err(invalid(format!("a frame of {length} bytes is over the limit of {limit}")));
    }
    Ok(length)
}

fn parse<T: DeserializeOwned>(body: &[u8], length: usize) -> io::Result<T> {
    if body.len() < length {
        return Err(io::Error::new(ErrorKind::UnexpectedEof, "the connection closed in the middle of a frame"));
    }
    match postcard::take_from_bytes(body) {
        Ok((message, [])) => Ok(message),
        Ok((_, rest)) => Err(invalid(format!("a malformed frame: {} bytes follow its message", rest.len()))),
        Err(error) => Err(invalid(format!("a malformed frame: {error}"))),
    }
}

fn invalid(message: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, message)
}
