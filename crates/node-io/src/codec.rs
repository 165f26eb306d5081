//! Messages between nodes, as bytes on a non-blocking stream.
//!
//! Each is a fixed header and a payload, both checksummed. A tile's bytes are written from its buffer, and large
//! ones are read straight into theirs. The format's version is agreed in the connection's handshake.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use ledgerline_core::engine::{Handover, Message, Pin, Route};
use ledgerline_core::names::MAX_TILE_BYTES;
use ledgerline_core::stamp::fold_bytes;
use ledgerline_core::{Buffer, Digest, Name, NodeId};
use smallvec::SmallVec;

use crate::packing::{History, Packing};
use crate::sharing::Loan;

const _: () = assert!(cfg!(target_endian = "little"), "headers and tiles are little-endian");

/// Payloads up to this size are copied next to their header, which frees their version at once.
const COPY_UP_TO: usize = 512;
/// With at least this much of a payload to come, it is read straight into its buffer.
const READ_DIRECT_FROM: usize = 16 << 10;
/// The most pieces in one system call.
const SLICES: usize = 256;

const HAVE: u16 = 0;
const WANT: u16 = 1;
const PROGRESS: u16 = 2;
const GONE: u16 = 3;
const ASK: u16 = 4;
const HANDOVER: u16 = 5;
const LENT: u16 = 6;
const RETURNED: u16 = 7;
/// A [`HAVE`] whose version is [packed](crate::packing). Its digest is that of the version and the payload together.
const PACKED: u16 = 8;
const DOUBT: u16 = 9;
const STARTED: u16 = 10;

/// What a connection carries.
#[derive(Debug)]
pub enum Frame {
    Message(Message),
    /// A [`Message::Have`] with this stamp and hash of the walk, whose bytes are in the sender's memory.
    Lent(Name, u64, Loan, u64),
    /// The sender has finished with the loan of this number.
    Returned(u32),
}

/// The routes, by their number on the wire.
fn routes(offset: u64) -> [Route; 6] {
    [Route::Owner, Route::OwnerOnly, Route::Relay, Route::Withdraw, Route::Log(offset), Route::Handover]
}

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct Header {
    /// A hash of the rest of the header.
    check: u32,
    kind: u16,
    /// A want's route, a relay, or 1 for a version that the receiver's history has to keep.
    detail: u16,
    payload: u32,
    tile: u32,
    /// A version, or a position.
    number: u64,
    /// A stamp, a save's number, or an offset in the log of reads.
    extra: u64,
    /// The payload's digest, a loan, or a handover's position and save number.
    digest: [u8; 16],
    /// For a version, the hash of its sender's walk.
    walk: u64,
}

impl Header {
    fn about(kind: u16, name: Name) -> Self {
        Self { kind, tile: name.tile, number: name.version, ..Self::default() }
    }

    fn checksum(&self) -> u32 {
        fold_bytes(0, &bytemuck::bytes_of(self)[4..]) as u32
    }
}

/// One digest for two things. Zeros stand for nothing.
fn both(first: [u8; 16], second: [u8; 16]) -> [u8; 16] {
    std::array::from_fn(|at| first[at] ^ second[at])
}

struct Chunk {
    bytes: Vec<u8>,
    then: Option<(Arc<Buffer>, Option<Pin>)>,
}

impl Chunk {
    fn parts(&self) -> [&[u8]; 2] {
        [&self.bytes, self.then.as_ref().map_or(&[], |(buffer, _)| buffer.bytes())]
    }
}

/// Messages that are waiting to be written to one peer.
#[derive(Default)]
pub struct Outbox {
    chunks: VecDeque<Chunk>,
    /// How much of the first chunk has been written.
    written: usize,
    /// Without one, versions go as they are.
    history: Option<History>,
}

impl Outbox {
    pub fn new(history: Option<History>) -> Self {
        Self { history, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    /// Adds a message. A pin goes to `done` once its buffer is no longer needed.
    pub fn push(&mut self, frame: Frame, mut pin: Option<Pin>, done: &mut Vec<Pin>) {
        let (mut header, payload) = match frame {
            Frame::Lent(name, stamp, loan, walk) => {
                (Header { extra: stamp, digest: bytemuck::cast(loan), walk, ..Header::about(LENT, name) }, None)
            }
            Frame::Returned(loan) => (Header { kind: RETURNED, number: loan.into(), ..Header::default() }, None),
            Frame::Message(Message::Have(name, buffer, walk)) => {
                let history = self.history.as_mut();
                let Packing { packed, kept } = history.map(|past| past.send(name.tile, &buffer)).unwrap_or_default();
                let header = Header { extra: buffer.stamp(), detail: kept.into(), walk, ..Header::about(HAVE, name) };
                match packed {
                    Some(packed) => {
                        done.extend(pin.take());
                        (Header { kind: PACKED, digest: buffer.digest().0, ..header }, Some(Arc::new(packed)))
                    }
                    None => (header, Some(buffer)),
                }
            }
            Frame::Message(Message::Want(route, names)) => {
                let words: Vec<[u64; 2]> = names.iter().map(|name| [name.version, name.tile.into()]).collect();
                let extra = if let Route::Log(offset) = route { offset } else { 0 };
                let detail = routes(extra).iter().position(|&known| known == route).expect("all are listed") as u16;
                let header = Header { kind: WANT, detail, extra, ..Header::default() };
                (header, Some(Arc::new(Buffer::copy_of(bytemuck::cast_slice(&words), 0))))
            }
            Frame::Message(Message::Progress { prefix, save }) => {
                (Header { kind: PROGRESS, number: prefix, extra: save, ..Header::default() }, None)
            }
            Frame::Message(Message::Doubt(position)) => {
                (Header { kind: DOUBT, number: position, ..Header::default() }, None)
            }
            Frame::Message(Message::Started { position, save }) => {
                (Header { kind: STARTED, number: position, extra: save, ..Header::default() }, None)
            }
            Frame::Message(Message::Gone(name)) => (Header::about(GONE, name), None),
            Frame::Message(Message::Ask(name, relay)) => (Header { detail: relay, ..Header::about(ASK, name) }, None),
            Frame::Message(Message::Handover(Handover { name, stamp, written_at, save })) => {
                let digest = bytemuck::cast([written_at, save]);
                (Header { extra: stamp, digest, ..Header::about(HANDOVER, name) }, None)
            }
        };
        if let Some(payload) = &payload {
            (header.payload, header.digest) = (payload.bytes().len() as u32, both(header.digest, payload.digest().0));
        }
        header.check = header.checksum();
        if self.chunks.back().is_none_or(|last| last.then.is_some() || last.bytes.len() >= 64 << 10) {
            self.chunks.push_back(Chunk { bytes: Vec::new(), then: None });
        }
        let chunk = self.chunks.back_mut().expect("one has just been added");
        chunk.bytes.extend(bytemuck::bytes_of(&header));
        match payload {
            Some(payload) if payload.bytes().len() > COPY_UP_TO => chunk.then = Some((payload, pin)),
            small => {
                chunk.bytes.extend(small.iter().flat_map(|payload| payload.bytes()));
                done.extend(pin);
            }
        }
    }

    /// Writes until all is written, or the stream fails with `WouldBlock` or worse.
    pub fn write_to(&mut self, stream: &mut impl Write, done: &mut Vec<Pin>) -> io::Result<()> {
        while !self.is_empty() {
            let parts = self.chunks.iter().flat_map(Chunk::parts).take(SLICES);
            let mut slices: SmallVec<[IoSlice; 16]> = parts.map(IoSlice::new).collect();
            let mut unwritten = &mut slices[..];
            IoSlice::advance_slices(&mut unwritten, self.written);
            let written = stream.write_vectored(unwritten);
            drop(slices);
            match written {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(bytes) => self.written += bytes,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
            let size = |chunk: &Chunk| chunk.parts().map(<[u8]>::len).iter().sum::<usize>();
            while let Some(chunk) = self.chunks.pop_front_if(|chunk| size(chunk) <= self.written) {
                self.written -= size(&chunk);
                done.extend(chunk.then.and_then(|(_, pin)| pin));
            }
        }
        stream.flush()
    }

    /// Drops everything, because the link has broken.
    pub fn clear(&mut self, done: &mut Vec<Pin>) {
        done.extend(std::mem::take(self).chunks.into_iter().filter_map(|chunk| chunk.then?.1));
    }
}

/// The part of a message that has arrived on one stream.
#[derive(Default)]
pub struct Inbox {
    header: Header,
    /// How much of the header, or then of the payload, has arrived.
    filled: usize,
    payload: Option<Buffer>,
    history: History,
}

fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "a message was damaged on its way")
}

impl Inbox {
    /// Reads once, through `scratch`, and hands on the messages that are now whole. Says whether the stream filled
    /// all the room that it was offered, and so probably has more.
    pub fn read_from(
        &mut self,
        stream: &mut impl Read,
        scratch: &mut [u8],
        mut deliver: impl FnMut(Frame) -> io::Result<()>,
    ) -> io::Result<bool> {
        let rest = self.payload.as_mut().map(|payload| &mut payload.bytes_mut()[self.filled..]);
        let direct = rest.filter(|rest| rest.len() >= READ_DIRECT_FROM);
        let (is_direct, room) = direct.map_or((false, &mut *scratch), |rest| (true, rest));
        let (count, offered) = (stream.read(room)?, room.len());
        if count == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let mut bytes = if is_direct { &[] } else { &scratch[..count] };
        self.filled += if is_direct { count } else { 0 };
        loop {
            let part = self.payload.as_mut().map_or(bytemuck::bytes_of_mut(&mut self.header), Buffer::bytes_mut);
            self.filled += bytes.read(&mut part[self.filled..])?;
            if self.filled < part.len() {
                return Ok(count == offered);
            }
            self.filled = 0;
            self.finish_part()?.map_or(Ok(()), &mut deliver)?;
        }
    }

    /// A header or a payload is whole. Returns the message, unless its payload is still to come.
    fn finish_part(&mut self) -> io::Result<Option<Frame>> {
        let Header { check, kind, detail, payload: size, tile, number, extra, digest, walk } = self.header;
        let payload = self.payload.take();
        if payload.is_none() && (check != self.header.checksum() || size as usize > MAX_TILE_BYTES) {
            return Err(damaged());
        }
        if payload.is_none() && size > 0 {
            self.payload = Some(Buffer::scratch(size as usize, extra));
            return Ok(None);
        }
        let name = Name { version: number, tile };
        Ok(Some(Frame::Message(match (kind, payload) {
            (LENT, None) => return Ok(Some(Frame::Lent(name, extra, bytemuck::cast(digest), walk))),
            (RETURNED, None) => return Ok(Some(Frame::Returned(number as u32))),
            (PACKED, Some(payload)) => {
                let is_sound = |version: &Buffer| both(version.digest().0, payload.digest().0) == digest;
                let version = self.history.unpack(tile, &payload).filter(is_sound).ok_or_else(damaged)?;
                self.have(name, version, detail)?
            }
            (_, Some(payload)) if payload.digest() != Digest(digest) => return Err(damaged()),
            (HAVE, Some(payload)) => self.have(name, payload, detail)?,
            (WANT, Some(payload)) => {
                let words: &[[u64; 2]] = bytemuck::try_cast_slice(payload.bytes()).map_err(|_| damaged())?;
                let names = words.iter().map(|&[version, tile]| Name { version, tile: tile as u32 });
                Message::Want(*routes(extra).get(usize::from(detail)).ok_or_else(damaged)?, names.collect())
            }
            (PROGRESS, None) => Message::Progress { prefix: number, save: extra },
            (DOUBT, None) => Message::Doubt(number),
            (STARTED, None) => Message::Started { position: number, save: extra },
            (GONE, None) => Message::Gone(name),
            (ASK, None) => Message::Ask(name, detail as NodeId),
            (HANDOVER, None) => {
                let [written_at, save] = bytemuck::cast(digest);
                Message::Handover(Handover { name, stamp: extra, written_at, save })
            }
            _ => return Err(damaged()),
        })))
    }

    fn have(&mut self, name: Name, version: Buffer, kept: u16) -> io::Result<Message> {
        self.history.receive(name.tile, &version, kept == 1).ok_or_else(damaged)?;
        Ok(Message::Have(name, Arc::new(version), self.header.walk))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packing::Room;

    /// Takes or gives at most a few bytes at a time.
    struct Trickle<T>(T, usize);

    impl Write for Trickle<Vec<u8>> {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0.write(&bytes[..bytes.len().min(self.1)])
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    impl Read for Trickle<&[u8]> {
        fn read(&mut self, room: &mut [u8]) -> io::Result<usize> {
            let most = room.len().min(self.1);
            self.0.read(&mut room[..most])
        }
    }

    fn messages(large: usize) -> Vec<Message> {
        let name = Name { version: 1 << 40, tile: 9 };
        let have = |size: usize| {
            let bytes: Vec<u8> = (0..size).map(|index| (index % 251) as u8).collect();
            Message::Have(name, Arc::new(Buffer::copy_of(&bytes, 77)), 5)
        };
        let steps = |last: u8| {
            let bytes = [&[0; 500][..], &[7; 490], &[last; 10]].concat();
            Message::Have(Name { tile: 10, ..name }, Arc::new(Buffer::copy_of(&bytes, 78)), 6)
        };
        let progress = Message::Progress { prefix: 1 << 33, save: 4 };
        vec![
            have(1),
            Message::Want(Route::Log(1 << 35), vec![name; 3]),
            have(large),
            steps(7),
            steps(8),
            progress,
            Message::Gone(name),
            Message::Ask(name, 999),
        ]
    }

    fn describe(message: &Message) -> String {
        let digest = if let Message::Have(_, buffer, _) = message { Some(Digest::of(buffer.bytes())) } else { None };
        format!("{message:?} {digest:?}")
    }

    fn encode(messages: &[Message], step: usize) -> Vec<u8> {
        let (mut outbox, mut wire) = (Outbox::new(Some(History::new(Room::new(1 << 20)))), Trickle(Vec::new(), step));
        messages.iter().for_each(|message| outbox.push(Frame::Message(message.clone()), None, &mut Vec::new()));
        outbox.write_to(&mut wire, &mut Vec::new()).unwrap();
        wire.0
    }

    fn decode(bytes: &[u8], step: usize) -> (Vec<String>, ErrorKind) {
        let (mut inbox, mut wire, mut seen) = (Inbox::default(), Trickle(bytes, step), Vec::new());
        loop {
            let deliver = |frame| {
                seen.push(if let Frame::Message(message) = frame { describe(&message) } else { format!("{frame:?}") });
                Ok(())
            };
            if let Err(error) = inbox.read_from(&mut wire, &mut [0; 4096], deliver) {
                return (seen, error.kind());
            }
        }
    }

    #[test]
    fn messages_survive_any_split_of_reads_and_writes() {
        let sent = messages(100_000);
        let expected: Vec<_> = sent.iter().map(describe).collect();
        for step in [1, 7, size_of::<Header>(), 5000, usize::MAX] {
            assert_eq!(decode(&encode(&sent, step), step), (expected.clone(), ErrorKind::UnexpectedEof));
        }
    }

    #[test]
    fn a_version_of_zeros_takes_little_room() {
        let zeros = Message::Have(Name { version: 1, tile: 2 }, Arc::new(Buffer::zeros(32 << 10, 3)), 0);
        assert_eq!(encode(&[zeros], usize::MAX).len(), size_of::<Header>() + 4 + 8 * 3);
    }

    #[test]
    fn any_damaged_byte_breaks_the_link_before_its_message_is_used() {
        let sent = messages(600);
        let (expected, wire): (Vec<_>, _) = (sent.iter().map(describe).collect(), encode(&sent, usize::MAX));
        for index in 0..wire.len() {
            let mut damaged = wire.clone();
            damaged[index] ^= 1 << (index % 8);
            let (seen, end) = decode(&damaged, usize::MAX);
            assert_eq!(end, ErrorKind::InvalidData, "byte {index}");
            assert!(seen.len() < expected.len() && expected.starts_with(&seen), "byte {index}");
        }
    }
}
