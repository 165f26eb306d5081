//! A part file: one node's share of the results, or an early part, with what it has exported over a while.
//!
//! After [`MAGIC`] come entries, from [`PartEntry::Begin`] to [`PartEntry::End`]. Each is in postcard, in a frame of [`FRAMING`]
//! whose checksum is seeded with its index.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use ledgerline_core::{Digest, NodeId, TileId};
use ledgerline_files::Framing;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::error::At;
use crate::headings::Heading;
use crate::names::check_label;
use crate::origins::{file_of, has_origin};
use crate::report::check_part_field;
use crate::staged::StagedFiles;
use crate::{Checksum, Error, RELEASE, Result};

/// Its last byte is the format's version. There is no version 3, of which one flipped bit would make an earlier one.
const MAGIC: &[u8; 8] = b"LLPART\0\x04";
/// The second format lacks only [`PartEntry::Whole`].
const MAGIC_2: &[u8; 8] = b"LLPART\0\x02";
/// The first also lacks [`PartEntry::Release`] and [`PartEntry::Owner`].
const MAGIC_1: &[u8; 8] = b"LLPART\0\x01";
const FRAMING: Framing = Framing { magic: b"", length_bytes: 4 };
/// Longer pieces are split, so that a reader holds no more than this at a time.
pub(crate) const PIECE_BYTES_MAX: usize = 4 << 20;
const ENTRY_BYTES_MAX: usize = 64 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum PartEntry {
    Begin {
        node: NodeId,
    },
    Tile {
        tile: TileId,
        name: String,
        version: u64,
        stamp: u64,
        digest: Digest,
    },
    Field {
        key: String,
        json: String,
    },
    /// Unless it is staged, the piece's bytes follow the entry.
    Piece {
        file: String,
        span: Span,
        staged: bool,
    },
    End,
    /// The release that computed the part.
    Release(String),
    /// Another node wrote the final version of one of the part's tiles.
    Owner {
        tile: TileId,
        node: NodeId,
    },
    /// A file is whole once its pieces, from any parts, have this many bytes.
    Whole {
        file: String,
        bytes: u64,
    },
    /// A piece whose bytes are left out. Only an [excerpt](crate::Only::excerpt) has these, and none is stored.
    Omitted {
        file: String,
        span: Span,
        crc32: u32,
    },
    /// In node 0's final part: the list has made the file with this label, whose pieces have so many bytes.
    /// It is stored as a [`PartEntry::Whole`], under a [`Heading`].
    #[serde(skip)]
    Listed(String, u64),
}

/// Where a piece lies in its file, and what it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Span {
    pub offset: u64,
    pub bytes: u32,
    pub checksum: u64,
}

impl Span {
    pub fn end(self) -> u64 {
        self.offset.saturating_add(self.bytes.into())
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "bytes {} to {}", self.offset, self.end())
    }
}

/// Writes one node's part. Many threads may use it at once.
pub struct PartWriter {
    path: PathBuf,
    staging: Option<StagedFiles>,
    output: Mutex<Output<BufWriter<File>>>,
}

/// Where a part's entries go.
pub(crate) struct Output<W> {
    pub file: W,
    entries: u64,
    /// That of the last entry, kept for its room.
    body: Vec<u8>,
    heading: Heading,
}

impl<W: Write> Output<W> {
    pub fn begin(mut file: W) -> io::Result<Self> {
        file.write_all(MAGIC).map(|()| Self { file, entries: 0, body: Vec::new(), heading: Heading::default() })
    }

    /// Errors call the part `path`.
    pub fn append(&mut self, path: &Path, entry: PartEntry, payload: &[u8]) -> Result<()> {
        let (heading, entry) = self.heading.store(entry);
        heading.iter().try_for_each(|heading| self.write(path, heading, &[]))?;
        self.write(path, &entry, payload)
    }

    fn write(&mut self, path: &Path, entry: &PartEntry, payload: &[u8]) -> Result<()> {
        self.body.clear();
        self.body = postcard::to_extend(entry, std::mem::take(&mut self.body)).expect("postcard can encode any entry");
        if self.body.len() > ENTRY_BYTES_MAX {
            return Err(Error::Misfit("a tile's name or a field of the report is longer than 64 MiB".into()));
        }
        let header = FRAMING.header(self.entries, &[&self.body]);
        self.entries += 1;
        [&header[..], &self.body, payload].into_iter().try_for_each(|slice| self.file.write_all(slice)).at(path)
    }
}

impl PartWriter {
    /// Starts the part at `path`, replacing any older one. With a `staging` folder, which all nodes must share,
    /// pieces go straight into their files there, and the part holds only their checksums.
    pub fn create(path: &Path, node: NodeId, staging: Option<&Path>) -> Result<Self> {
        let file = BufWriter::with_capacity(64 << 10, File::create(path).at(path)?);
        let output = Mutex::new(Output::begin(file).at(path)?);
        let writer = Self { path: path.into(), staging: staging.map(StagedFiles::new), output };
        writer.append(PartEntry::Begin { node }, &[])?;
        writer.append(PartEntry::Release(RELEASE.into()), &[])?;
        Ok(writer)
    }

    /// Adds a tile's final version.
    pub fn tile(&self, tile: TileId, name: &str, version: u64, stamp: u64, digest: Digest) -> Result<()> {
        self.append(PartEntry::Tile { tile, name: name.into(), version, stamp, digest }, &[])
    }

    /// Says that `node`, and not the part's own, owns a tile that is added before or after.
    pub fn owner(&self, tile: TileId, node: NodeId) -> Result<()> {
        self.append(PartEntry::Owner { tile, node }, &[])
    }

    /// Puts `bytes` at `offset` of the output folder's `file`. Gaps read as zeros. Pieces may not overlap, though
    /// the very same piece may be given twice.
    pub fn piece(&self, file: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        check_label(file)?;
        if let Some(staging) = &self.staging {
            staging.write(file, offset, bytes)?;
        }
        let staged = self.staging.is_some();
        // An empty piece still makes its file.
        for start in (0..bytes.len().max(1)).step_by(PIECE_BYTES_MAX) {
            let chunk = &bytes[start..bytes.len().min(start + PIECE_BYTES_MAX)];
            let offset = offset.saturating_add(start as u64);
            let span = Span { offset, bytes: chunk.len() as u32, checksum: XxHash3_64::oneshot(chunk) };
            self.append(PartEntry::Piece { file: file.into(), span, staged }, if staged { &[] } else { chunk })?;
        }
        Ok(())
    }

    /// Says that `file` is whole once its pieces, in this part or in others, have this many bytes. See also [`ANY_SIZE`].
    pub fn whole(&self, file: &str, bytes: u64) -> Result<()> {
        self.append(PartEntry::Whole { file: file.into(), bytes }, &[])
    }

    /// Says that the list which has completed has made the early file with this label, of so many bytes.
    pub fn list(&self, label: &str, bytes: u64) -> Result<()> {
        if has_origin(label) {
            self.append(PartEntry::Listed(label.into(), bytes), &[])
        } else {
            self.whole(label, bytes)
        }
    }

    /// Adds a field to `report.json`. The last value given for a key holds.
    pub fn field(&self, key: &str, value: serde_json::Value) -> Result<()> {
        check_part_field(key)?;
        self.append(PartEntry::Field { key: key.into(), json: value.to_string() }, &[])
    }

    /// Ends the part. Whoever takes it in syncs what they keep, so that it can be read without waiting for the disk.
    pub fn finish(&self) -> Result<()> {
        if self.output.lock().heading.has_been_used() {
            self.append(PartEntry::Release(RELEASE.into()), &[])?;
        }
        self.append(PartEntry::End, &[])?;
        self.output.lock().file.flush().at(&self.path)
    }

    fn append(&self, entry: PartEntry, payload: &[u8]) -> Result<()> {
        self.output.lock().append(&self.path, entry, payload)
    }
}

/// Something that [`check_part`] finds.
pub enum Found {
    /// A tile of this name.
    Tile(String),
    /// These bytes of the file with this label.
    Piece(String, Range<u64>),
    /// The results need the early file with this label, whose pieces must have so many bytes.
    Size(String, u64),
    /// Why the program has failed in part.
    Error(String),
}

/// Reads the part at `path` to its end, checks all its checksums, and gives what it finds to `each`. Returns the texts
/// in its field `notes`.
pub fn check_part(path: &Path, mut each: impl FnMut(Found)) -> Result<Vec<String>> {
    let (mut reader, mut notes) = (PartReader::new(path, File::open(path).at(path)?)?, Vec::new());
    loop {
        match reader.next()? {
            PartEntry::Piece { file, span, staged: false } => {
                reader.payload(&file, span)?;
                each(Found::Piece(file, span.offset..span.end()));
            }
            PartEntry::Tile { name, .. } => each(Found::Tile(name)),
            PartEntry::Whole { file, bytes } if !has_origin(&file) => each(Found::Size(file, bytes)),
            PartEntry::Listed(label, bytes) => each(Found::Size(label, bytes)),
            PartEntry::Field { key, json } if key == "notes" => notes = serde_json::from_str(&json).unwrap_or_default(),
            PartEntry::Field { key, json } if key == crate::ERROR_FIELD => {
                each(Found::Error(serde_json::from_str(&json).map_err(|why| Error::damaged(path, why))?));
            }
            PartEntry::End => return Ok(notes),
            _ => {}
        }
    }
}

/// The size to give [`PartWriter::whole`] for a file whose bytes are all in one part, and so are all there if any is.
pub const ANY_SIZE: u64 = 1;

/// Whether pieces of so many bytes make up a file that was said to have `size`.
pub(crate) fn fill(bytes: u64, size: u64) -> bool {
    bytes == size || (size == ANY_SIZE && bytes > 0)
}

/// A run's results in memory.
#[derive(Debug, Default)]
pub struct Unpacked {
    /// Its files, by name.
    pub files: BTreeMap<String, Vec<u8>>,
    /// The fields that its program has added to the report.
    pub fields: serde_json::Map<String, serde_json::Value>,
}

impl Unpacked {
    /// Reads a run's only part, which has no staged pieces.
    pub fn of_part(path: &Path) -> Result<Self> {
        let (mut reader, mut all) = (PartReader::new(path, File::open(path).at(path)?)?, Self::default());
        loop {
            match reader.next()? {
                PartEntry::Piece { file, span, .. } => {
                    let (piece, end) = (reader.payload(&file, span)?, span.end() as usize);
                    let whole = all.files.entry(file).or_default();
                    whole.resize(end.max(whole.len()), 0);
                    whole[span.offset as usize..end].copy_from_slice(piece);
                }
                PartEntry::Field { key, json } => {
                    all.fields.insert(key, serde_json::from_str(&json).map_err(|why| Error::damaged(path, why))?);
                }
                PartEntry::End => return Ok(all),
                _ => {}
            }
        }
    }
}

/// Reads a part's entries in order, checking each.
pub(crate) struct PartReader<'a, R> {
    path: &'a Path,
    file: BufReader<R>,
    entries: u64,
    buffer: Vec<u8>,
    heading: Heading,
}

impl<'a, R: Read> PartReader<'a, R> {
    /// Errors call the part `path`.
    pub fn new(path: &'a Path, bytes: R) -> Result<Self> {
        let file = BufReader::with_capacity(32 << 10, bytes);
        let mut reader = Self { path, file, entries: 0, buffer: Vec::new(), heading: Heading::default() };
        if ![MAGIC, MAGIC_2, MAGIC_1].contains(&&reader.array()?) {
            return Err(Error::damaged(path, "it is not a part file of this version of Ledgerline"));
        }
        Ok(reader)
    }

    pub fn next(&mut self) -> Result<PartEntry> {
        loop {
            let stored = self.next_stored()?;
            if let Some(entry) = self.heading.read(stored) {
                return Ok(entry);
            }
        }
    }

    /// The next entry as 0.7 sees it, with no origin.
    pub fn next_stored(&mut self) -> Result<PartEntry> {
        let (path, index) = (self.path, self.entries);
        self.entries += 1;
        let header: [u8; FRAMING.header_bytes()] = self.array()?;
        let body = self.take(FRAMING.claimed_length(&header).unwrap_or(usize::MAX))?;
        if FRAMING.header(index, &[body]) != header {
            return Err(Error::damaged(path, format!("entry {index} fails its checksum")));
        }
        postcard::from_bytes(body).map_err(|why| Error::damaged(path, why))
    }

    /// Sees to it that the piece just read is in its file in `staging`, with the bytes that its node hashed.
    /// Returns the checksum of those bytes.
    pub fn settle(&mut self, staging: &StagedFiles, file: &str, span: Span, staged: bool) -> Result<Checksum> {
        check_label(file)?;
        if !staged {
            let bytes = self.payload(file, span)?;
            return staging.write(file, span.offset, bytes).map(|()| Checksum::of(bytes));
        }
        let bytes = self.room(span.bytes as usize)?;
        staging.read(file, span.offset, bytes)?;
        if XxHash3_64::oneshot(bytes) != span.checksum {
            return Err(Error::Misfit(format!("{span} of {file} changed once written. Do two exports overlap?")));
        }
        Ok(Checksum::of(bytes))
    }

    /// The bytes that follow the entry of a piece that is not staged.
    pub fn payload(&mut self, file: &str, span: Span) -> Result<&[u8]> {
        let (path, bytes) = (self.path, self.take(span.bytes as usize)?);
        if XxHash3_64::oneshot(bytes) != span.checksum {
            return Err(Error::damaged(path, format!("{span} of {} fail their checksum", file_of(file))));
        }
        Ok(bytes)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N)?.try_into().expect("take gives as many bytes as it was asked for"))
    }

    fn room(&mut self, bytes: usize) -> Result<&mut [u8]> {
        if bytes > ENTRY_BYTES_MAX {
            return Err(Error::damaged(self.path, format!("an entry claims {bytes} bytes")));
        }
        self.buffer.resize(bytes.max(self.buffer.len()), 0);
        Ok(&mut self.buffer[..bytes])
    }

    fn take(&mut self, bytes: usize) -> Result<&[u8]> {
        self.room(bytes)?;
        match self.file.read_exact(&mut self.buffer[..bytes]) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(Error::damaged(self.path, "it is cut short"))
            }
            result => result.map(|()| &self.buffer[..bytes]).at(self.path),
        }
    }
}

impl<R: Read + Seek> PartReader<'_, R> {
    /// Passes over the bytes that [`PartReader::payload`] would read, and says where in the part they begin.
    pub fn skip(&mut self, span: Span) -> Result<u64> {
        let at = self.file.stream_position().at(self.path)?;
        self.file.seek_relative(span.bytes.into()).map(|()| at).at(self.path)
    }
}
