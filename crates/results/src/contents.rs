//! Reading a window of a result's file where it lies, in parts on other machines.
//!
//! A reader first asks each part's holder for a table of the part's pieces. It then asks for just the pieces that it
//! needs, and holds each to the checksum that its node gave it.

use std::collections::BTreeMap;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::{Bound, Range};
use std::path::Path;

use ledgerline_core::protocol::NewVariant;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::error::At;
use crate::names::TRACE_SHARES;
use crate::origins::{agreed, file_of, has_origin};
use crate::part::{PartEntry, PartReader, Span, fill};
use crate::{Error, Only, Result};

const PART: &str = "a part of the results";
/// A holder sends something after this many entries, so that it is not taken for silent.
const ENTRIES_UNFLUSHED: usize = 256;
/// Follows the query for a table. 0.7 neither sends it nor looks at it, and knows only tables without origins.
const WITH_ORIGINS: u8 = 1;

/// What a part's holder is asked for, short of the whole part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// The part, with the bytes of [`Only`] the files that match these patterns.
    Files(Vec<String>),
    /// The table that [`Contents::add`] takes.
    Table,
    /// These bytes of the part, one range after the other.
    Bytes(Vec<Range<u64>>),
}

/// One row of a part's table.
#[derive(Serialize, Deserialize)]
enum Row {
    Piece { file: String, span: Span, at: u64 },
    Whole { file: String, bytes: u64 },
    Listed(#[serde(with = "NewVariant::<12>")] String, u64),
}

impl Query {
    /// Its bytes in a request.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, Vec::new()).expect("postcard can encode any query");
        bytes.extend(matches!(self, Self::Table).then_some(WITH_ORIGINS));
        bytes
    }

    /// Answers an encoded query.
    pub fn answer(query: &[u8], mut part: impl Read + Seek, mut to: impl Write) -> Result<()> {
        let path = Path::new(PART);
        let (query, rest) = postcard::take_from_bytes(query).map_err(io::Error::other).at(path)?;
        match query {
            Self::Files(patterns) => Only::new(patterns.iter().map(String::as_str))?.excerpt(part, to),
            Self::Table => write_table(PartReader::new(path, part)?, rest == [WITH_ORIGINS], to),
            Self::Bytes(ranges) => ranges.into_iter().try_for_each(|range| {
                part.seek(SeekFrom::Start(range.start)).at(path)?;
                io::copy(&mut (&mut part).take(range.end.saturating_sub(range.start)), &mut to).map(drop).at(path)
            }),
        }
    }
}

fn write_table(mut reader: PartReader<impl Read + Seek>, has_origins: bool, mut to: impl Write) -> Result<()> {
    let path = Path::new(PART);
    loop {
        for _ in 0..ENTRIES_UNFLUSHED {
            let row = match if has_origins { reader.next()? } else { reader.next_stored()? } {
                PartEntry::Piece { file, span, staged: false } => Row::Piece { file, span, at: reader.skip(span)? },
                PartEntry::Whole { file, bytes } => Row::Whole { file, bytes },
                PartEntry::Listed(label, bytes) => Row::Listed(label, bytes),
                PartEntry::End => return Ok(()),
                _ => continue,
            };
            to.write_all(&postcard::to_extend(&row, Vec::new()).expect("postcard can encode any row")).at(path)?;
        }
        to.flush().at(path)?;
    }
}

/// Where each byte of a run's files lies, in parts that are known by a `P`.
#[derive(Debug)]
pub struct Contents<P> {
    /// By their [labels](crate::origins).
    files: BTreeMap<String, File<P>>,
    /// Whether the parts have shares of a trace, which only a fetch joins into a file.
    pub has_trace: bool,
}

#[derive(Debug)]
struct File<P> {
    /// Each piece with its part, and its place there. Work that was redone repeats pieces.
    pieces: BTreeMap<Span, (P, u64)>,
    /// How many bytes its pieces must have, if it was exported early.
    whole: Option<u64>,
    /// How many they have.
    filled: u64,
    size: u64,
    /// Whether the final part lists it.
    is_listed: bool,
}

impl<P> File<P> {
    fn is_whole(&self) -> Option<bool> {
        self.whole.map(|size| fill(self.filled, size))
    }
}

/// Some bytes of a file, and where they lie.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Piece<P> {
    /// The part that has them.
    pub part: P,
    at: u64,
    span: Span,
}

impl<P> Default for Contents<P> {
    fn default() -> Self {
        Self { files: BTreeMap::new(), has_trace: false }
    }
}

impl<P: Copy> Contents<P> {
    /// Adds the answer to [`Query::Table`].
    pub fn add(&mut self, part: P, mut table: &[u8]) -> Result<()> {
        while !table.is_empty() {
            let row;
            (row, table) = postcard::take_from_bytes(table).map_err(|why| Error::damaged(Path::new(PART), why))?;
            let new = || File { pieces: BTreeMap::new(), whole: None, filled: 0, size: 0, is_listed: false };
            match row {
                Row::Whole { file, bytes } => self.files.entry(file).or_insert_with(new).whole = Some(bytes),
                Row::Listed(label, bytes) => {
                    let file = self.files.entry(label).or_insert_with(new);
                    (file.whole, file.is_listed) = (Some(bytes), true);
                }
                Row::Piece { file, .. } if Path::new(&file).starts_with(TRACE_SHARES) => self.has_trace = true,
                Row::Piece { file, span, at } => {
                    let file = self.files.entry(file).or_insert_with(new);
                    if span.bytes > 0 && file.pieces.insert(span, (part, at)).is_none() {
                        (file.filled, file.size) = (file.filled + u64::from(span.bytes), file.size.max(span.end()));
                    }
                }
            }
        }
        Ok(())
    }

    /// The names and sizes of the files that have all their bytes. Unless `has_all_parts`, those are early exports.
    pub fn files(&self, has_all_parts: bool) -> impl Iterator<Item = (&str, u64)> {
        let mut last = None;
        let names = self.files.keys().map(|label| file_of(label)).filter(move |&name| last.replace(name) != Some(name));
        names.filter_map(move |name| Some((name, self.size(name, has_all_parts)?)))
    }

    /// The size of one of those.
    pub fn size(&self, name: &str, has_all_parts: bool) -> Option<u64> {
        self.whole_file(name, has_all_parts).map(|file| file.size)
    }

    fn whole_file(&self, name: &str, has_all_parts: bool) -> Option<&File<P>> {
        let from = (Bound::Included(name), Bound::Unbounded);
        let tries = self.files.range::<str, _>(from).take_while(|(label, _)| file_of(label) == name);
        if has_all_parts {
            let (_, file) = tries.filter(|(label, file)| file.is_listed || !has_origin(label)).last()?;
            return file.is_whole().unwrap_or(true).then_some(file);
        }
        let whole = tries.map(|(_, file)| file).filter(|file| file.is_whole() == Some(true));
        agreed(whole, |one, other| one.pieces.keys().eq(other.pieces.keys()))
    }

    /// The pieces that have any of these bytes of such a file, in order. The gaps between them are zeros.
    pub fn pieces(&self, name: &str, bytes: Range<u64>) -> Result<Vec<Piece<P>>> {
        let all = self
            .whole_file(name, true)
            .or_else(|| self.whole_file(name, false))
            .into_iter()
            .flat_map(|file| &file.pieces);
        let wanted = all.take_while(|(span, _)| span.offset < bytes.end).filter(|(span, _)| span.end() > bytes.start);
        let pieces = Vec::from_iter(wanted.map(|(&span, &(part, at))| Piece { part, at, span }));
        match pieces.windows(2).find(|pair| pair[0].span.end() > pair[1].span.offset) {
            Some(pair) => Err(Error::written_twice(name, pair[1].span.offset)),
            None => Ok(pieces),
        }
    }
}

impl<P> Piece<P> {
    /// Its bytes in its file.
    pub fn in_file(&self) -> Range<u64> {
        self.span.offset..self.span.end()
    }

    /// Its bytes in its part.
    pub fn in_part(&self) -> Range<u64> {
        self.at..self.at.saturating_add(self.span.bytes.into())
    }

    /// Reads it from the answer to [`Query::Bytes`], and checks it.
    pub fn read(&self, answer: &mut dyn Read) -> Result<Vec<u8>> {
        let (path, mut bytes) = (Path::new(PART), Vec::new());
        answer.take(self.span.bytes.into()).read_to_end(&mut bytes).at(path)?;
        if XxHash3_64::oneshot(&bytes) != self.span.checksum {
            return Err(Error::damaged(path, format!("{} of a file fail their checksum", self.span)));
        }
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PartWriter;

    fn part(write: impl FnOnce(&PartWriter) -> Result<()>) -> Vec<u8> {
        let file = tempfile::NamedTempFile::new().unwrap();
        let writer = PartWriter::create(file.path(), 0, None).unwrap();
        write(&writer).and_then(|()| writer.finish()).unwrap();
        std::fs::read(file.path()).unwrap()
    }

    fn ask(part: &[u8], query: &Query) -> Vec<u8> {
        let mut answer = Vec::new();
        Query::answer(&query.encode(), io::Cursor::new(part), &mut answer).unwrap();
        answer
    }

    fn contents(parts: &[Vec<u8>]) -> Contents<usize> {
        let mut contents = Contents::default();
        parts.iter().enumerate().for_each(|(number, part)| contents.add(number, &ask(part, &Query::Table)).unwrap());
        contents
    }

    #[test]
    fn a_window_needs_only_its_pieces_and_a_flipped_bit_in_one_is_found() {
        let mut parts = [
            part(|it| it.piece("map", 0, &[1; 70_000]).and_then(|()| it.piece("map", 80_000, b"end"))),
            part(|it| it.piece("empty", 0, b"").and_then(|()| it.piece("map", 70_000, b"middle"))),
        ];
        let contents = contents(&parts);
        assert_eq!(Vec::from_iter(contents.files(true)), [("empty", 0), ("map", 80_003)]);
        let pieces = contents.pieces("map", 70_000..80_001).unwrap();
        let read = |parts: &[Vec<u8>], it: &Piece<usize>| {
            it.read(&mut &ask(&parts[it.part], &Query::Bytes(vec![it.in_part()]))[..])
        };
        assert_eq!(Vec::from_iter(pieces.iter().map(|it| read(&parts, it).unwrap())), [&b"middle"[..], b"end"]);
        parts[1][pieces[0].in_part().start as usize] ^= 1;
        assert!(read(&parts, &pieces[0]).is_err());
    }

    #[test]
    fn an_early_file_is_there_once_it_is_whole_however_often_a_piece_is_repeated() {
        let first = || part(|it| it.whole("early", 4).and(it.piece("early", 0, b"ab")).and(it.piece("late", 0, b"x")));
        let parts = [first(), first(), part(|it| it.piece("early", 2, b"cd"))];
        assert_eq!(contents(&parts[..2]).files(false).count(), 0);
        assert_eq!(contents(&parts[..2]).size("early", true), None);
        assert_eq!(Vec::from_iter(contents(&parts).files(false)), [("early", 4)]);
    }

    #[test]
    fn an_early_file_of_any_size_is_there_once_its_one_part_is() {
        let parts = [part(|it| it.whole("packed", crate::ANY_SIZE)), part(|it| it.piece("packed", 0, b"abc"))];
        assert_eq!(contents(&parts[..1]).size("packed", true), None);
        assert_eq!(contents(&parts).size("packed", false), Some(3));
    }

    #[test]
    fn of_two_tries_only_the_listed_one_counts_and_until_then_they_must_agree() {
        let made = |name, origin, bytes: &[u8]| {
            let label = crate::label(name, origin);
            part(|it| it.whole(&label, 2).and(it.piece(&label, 0, bytes)))
        };
        let last = part(|it| it.list(&crate::label("map", 2), 2));
        let parts = [made("map", 1, b"ab"), made("map", 2, b"cd"), made("old", 1, b"ef"), made("old", 3, b"ef"), last];
        assert_eq!(Vec::from_iter(contents(&parts[..4]).files(false)), [("old", 2)]);
        assert_eq!(Vec::from_iter(contents(&parts).files(true)), [("map", 2)]);
        assert_eq!(Vec::from_iter(contents(&parts).pieces("map", 0..2).unwrap().iter().map(|it| it.part)), [1]);
    }

    #[test]
    fn a_reader_that_knows_no_origins_finds_plain_names_and_the_true_release() {
        let label = crate::label("map", 7);
        let part = part(|it| it.piece(&label, 0, b"ab").and(it.list(&label, 2)).and(it.piece("plain", 0, b"c")));
        let (mut table, mut contents) = (Vec::new(), Contents::default());
        Query::answer(&postcard::to_extend(&Query::Table, Vec::new()).unwrap(), io::Cursor::new(&part), &mut table)
            .unwrap();
        contents.add(0, &table).unwrap();
        assert_eq!(Vec::from_iter(contents.files.keys()), ["map", "plain"]);

        let excerpt = ask(&part, &Query::Files(vec!["nothing".into()]));
        let (mut reader, mut seen) = (PartReader::new(Path::new(PART), &excerpt[..]).unwrap(), Vec::new());
        loop {
            match reader.next_stored().unwrap() {
                PartEntry::Omitted { file, .. } | PartEntry::Whole { file, .. } => assert!(!has_origin(&file)),
                PartEntry::Release(release) => seen.push(release),
                PartEntry::End => break,
                _ => {}
            }
        }
        assert_eq!(seen.last().unwrap(), crate::RELEASE);
    }

    #[test]
    fn bytes_that_two_exports_wrote_are_refused() {
        let parts = [part(|it| it.piece("map", 0, b"abc")), part(|it| it.piece("map", 2, b"de"))];
        assert!(contents(&parts).pieces("map", 0..5).unwrap_err().to_string().contains("byte 2 of map twice"));
    }

    #[test]
    fn messages_keep_the_shapes_of_their_protocol() {
        ledgerline_shapes::assert_kept::<(Query, Row, crate::part::PartEntry)>("parts");
    }
}
