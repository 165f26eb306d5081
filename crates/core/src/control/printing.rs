//! How a node says which task has printed what.
//!
//! A task's output goes down the [shown pipe](super::Launch::shown_pipe) in frames, each in one atomic write. All other
//! bytes there belong to the task for which the walk waits, or else to the walk, unless the node says that it can't tell. A frame is a mark, a header with the task
//! and the length, and the text.

const MARK: &[u8] = b"\0ledgerline: ";
const HEADER_END: &[u8] = b"\0\n";
const HEADER_BYTES: usize = 64;

/// The most text in one frame. Linux writes 4 KiB to a pipe in one piece.
pub const FRAME_TEXT_BYTES: usize = 4096 - MARK.len() - HEADER_BYTES;
/// The name of a node's supervisor. A node may queue it a [`CLOSE_SIGNAL`].
pub const SUPERVISOR: &str = "node-supervisor";
/// SIGURG, which other processes ignore. It asks that a process which waits for the node close a descriptor.
/// Their numbers are its value's high and low 32 bits.
pub const CLOSE_SIGNAL: i32 = 23;

/// What a [`Frame`] says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Kind {
    /// Nothing, since these bytes came in no frame.
    #[default]
    Bare,
    /// The walk waits for this task from now on.
    Call,
    /// That task has printed the text, and so goes on with a line that the walk has begun.
    AtCall,
    /// Another task has printed it, or the walk.
    Aside,
    /// From now on, nobody knows who has printed the bytes that come in no frame.
    Mixed,
    /// From now on, only the walk and the task that it waits for print those.
    Unmixed,
}

/// Some of a node's standard output.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Frame<'a> {
    /// The task that printed it, or 0 for the walk.
    pub task: u64,
    /// What it says.
    pub kind: Kind,
    /// Apart from its call, a task's frame without text says that the task has ended.
    pub text: &'a [u8],
}

impl<'a> Frame<'a> {
    /// What to write to the pipe.
    pub fn encode(&self) -> Vec<u8> {
        let header = format!("{} {} {}", self.task, self.kind as u8, self.text.len());
        [MARK, header.as_bytes(), HEADER_END, self.text].concat()
    }

    /// Takes a frame, or the bare bytes before one, from the start of all that a pipe held.
    pub fn take(bytes: &mut &'a [u8]) -> Self {
        if let Some((frame, rest)) = Self::decode(bytes) {
            *bytes = rest;
            return frame;
        }
        let next = (1..bytes.len()).find(|&at| bytes[at] == 0 && bytes[at..].starts_with(MARK));
        let (text, rest) = bytes.split_at(next.unwrap_or(bytes.len()));
        *bytes = rest;
        Self { text, ..Self::default() }
    }

    /// A header that makes no sense is passed over.
    fn decode(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let bytes = bytes.strip_prefix(MARK)?;
        let end = bytes.windows(HEADER_END.len()).take(HEADER_BYTES).position(|it| it == HEADER_END)?;
        let (mut words, rest) = (str::from_utf8(&bytes[..end]).ok()?.split(' '), &bytes[end + HEADER_END.len()..]);
        let mut parse = || {
            let (task, code) = (words.next()?.parse().ok()?, words.next()?.parse::<u8>().ok()?);
            let kinds = [Kind::Call, Kind::AtCall, Kind::Aside, Kind::Mixed, Kind::Unmixed];
            let kind = kinds.into_iter().find(|&kind| kind as u8 == code)?;
            let (text, rest) = rest.split_at_checked(words.next()?.parse().ok()?)?;
            Some((Self { task, kind, text }, rest))
        };
        parse().or(Some((Self::default(), rest)))
    }
}
