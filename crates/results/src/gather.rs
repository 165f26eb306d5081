//! Puts the parts' pieces in their places as they are read, and checks that they make one whole result.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::Read;
use std::path::{Path, PathBuf};

use ledgerline_core::{NodeId, TileId};
use ledgerline_files::in_parallel;
use parking_lot::Mutex;
use serde_json::{Map, Value};

use crate::error::At;
use crate::names::check_label;
use crate::origins::{agreed, file_of, has_origin};
use crate::part::{PartEntry, PartReader, Span, fill};
use crate::report::check_part_field;
use crate::staged::StagedFiles;
use crate::{Checksum, Error, Report, Result, TileLine};

/// What some parts hold, apart from the pieces' bytes, which are in the staging folder. Files go by their
/// [labels](crate::origins), until [`Intake::gather`] has chosen among those.
#[derive(Clone, Debug, Default)]
pub(crate) struct Gathered {
    pub tiles: Vec<(TileId, TileLine)>,
    pub fields: Map<String, Value>,
    pub files: BTreeMap<String, Vec<Piece>>,
    pub release: Option<String>,
    /// The files whose bytes have been left out.
    pub omitted: BTreeSet<String>,
    /// The files that were exported early, and how many bytes each one's pieces must have.
    whole: BTreeMap<String, u64>,
    /// Those of them that the final part lists.
    listed: BTreeSet<String>,
}

impl Gathered {
    fn add(&mut self, part: Self) {
        if self.tiles.is_empty() {
            self.tiles = part.tiles
        } else {
            self.tiles.extend(part.tiles)
        }
        self.fields.extend(part.fields);
        self.release = part.release;
        self.whole.extend(part.whole);
        self.listed.extend(part.listed);
        self.omitted.extend(part.omitted);
        for (file, spans) in part.files {
            self.files.entry(file).or_default().extend(spans);
        }
    }

    /// Whether a file that was exported early has all its bytes. Its spans must have passed [`check_disjoint`].
    fn is_whole(&self, file: &str) -> bool {
        let bytes = |spans: &Vec<Piece>| spans.iter().map(|(span, _)| u64::from(span.bytes)).sum();
        self.whole.get(file).zip(self.files.get(file)).is_some_and(|(&size, spans)| fill(bytes(spans), size))
    }
}

/// A span of a file, and the CRC of its bytes.
pub(crate) type Piece = (Span, u32);

/// The checksum of the file that these pieces, in order, make up.
pub(crate) fn checksum(pieces: &[Piece]) -> Checksum {
    Checksum::of_pieces(pieces.iter().map(|&(span, crc32)| (span.offset, Checksum { bytes: span.bytes.into(), crc32 })))
}

/// Takes a run's parts into its staging folder, from many threads at once. [`Folder::intake`](crate::Folder::intake) makes one.
#[derive(Debug)]
pub struct Intake {
    files: StagedFiles,
    /// For each file, a hash of each piece that is in the folder, also from parts that were then given up.
    settled: Mutex<BTreeMap<String, HashSet<u64>>>,
    hasher: RandomState,
    /// What the early parts hold.
    early: Mutex<Gathered>,
}

/// One node's part, once its pieces are in their files.
pub struct Part {
    node: NodeId,
    contents: Gathered,
}

impl Part {
    /// The one part of a sequential run that has these tiles, in order, and no files.
    pub fn of_tiles(lines: impl Iterator<Item = TileLine>) -> Self {
        let (tiles, release) = ((0..).zip(lines).collect(), Some(crate::RELEASE.into()));
        Self { node: 0, contents: Gathered { tiles, release, ..Gathered::default() } }
    }
}

impl Intake {
    pub(crate) fn new(staging: &Path) -> Self {
        let (settled, hasher, early) = Default::default();
        Self { files: StagedFiles::new(staging).not_read_back(), settled, hasher, early }
    }

    /// Reads a part, which errors call `path`. Each piece is checked and then written, once, to its place in its
    /// file. After an error, another copy of the same part may be read.
    pub fn read(&self, path: &Path, bytes: impl Read) -> Result<Part> {
        let mut reader = PartReader::new(path, bytes)?;
        let PartEntry::Begin { node } = reader.next()? else { return Err(Error::damaged(path, "it names no node")) };
        let (mut part, mut owners) = (Gathered::default(), BTreeMap::new());
        loop {
            match reader.next()? {
                PartEntry::Tile { tile, name, version, stamp, digest } => {
                    part.tiles.push((tile, TileLine { tile: name, version, stamp, xxh3: digest, node }));
                }
                PartEntry::Field { key, json } => {
                    check_part_field(&key)?;
                    part.fields.insert(key, serde_json::from_str(&json).map_err(|why| Error::damaged(path, why))?);
                }
                PartEntry::Piece { file, span, staged } => {
                    let checksum = reader.settle(&self.files, &file, span, staged)?;
                    self.note(&mut part, file, (span, checksum.crc32));
                }
                PartEntry::Omitted { file, span, crc32 } => {
                    check_label(&file)?;
                    part.omitted.insert(file.clone());
                    self.note(&mut part, file, (span, crc32));
                }
                PartEntry::Whole { file, bytes } => _ = part.whole.insert(file, bytes),
                PartEntry::Listed(label, bytes) => {
                    part.whole.insert(label.clone(), bytes);
                    part.listed.insert(label);
                }
                PartEntry::Owner { tile, node } => _ = owners.insert(tile, node),
                PartEntry::Release(release) => part.release = Some(release),
                PartEntry::Begin { .. } => return Err(Error::damaged(path, "it begins twice")),
                PartEntry::End => break,
            }
        }
        part.tiles.iter_mut().for_each(|(tile, line)| line.node = owners.get(tile).copied().unwrap_or(node));
        Ok(Part { node, contents: part })
    }

    fn note(&self, part: &mut Gathered, file: String, (span, crc32): Piece) {
        if span.bytes > 0 {
            self.settled.lock().entry(file.clone()).or_default().insert(self.hasher.hash_one(span));
        }
        part.files.entry(file).or_default().push((span, crc32));
    }

    /// The files of the results that have these final parts.
    pub fn files<'a>(&self, parts: impl Iterator<Item = &'a Part>) -> Vec<String> {
        let early = self.early.lock();
        let mut labels = Vec::from_iter(early.files.keys().filter(|label| !has_origin(label)));
        parts.for_each(|part| labels.extend(part.contents.files.keys().chain(&part.contents.listed)));
        BTreeSet::from_iter(labels.into_iter().map(|label| file_of(label))).into_iter().map(String::from).collect()
    }

    /// Like [`Intake::read`], for an early part that is known to be the run's. A run has any number, and those of work
    /// that was redone repeat pieces.
    pub fn read_early(&self, path: &Path, bytes: impl Read) -> Result<()> {
        self.read(path, bytes).map(|part| self.early.lock().add(part.contents))
    }

    /// The staging folder.
    pub fn staging(&self) -> &Path {
        &self.files.staging
    }

    /// Reads each early part from the first of its copies that is sound. A part with none is left out, since its tasks
    /// may have run again, and the last reason for that is returned.
    pub fn read_early_files(&self, parts: &[Vec<PathBuf>]) -> Result<Option<Error>> {
        let read = |copies: &Vec<PathBuf>| {
            let mut trouble = None;
            for path in copies {
                match File::open(path).at(path).and_then(|file| self.read_early(path, file)) {
                    Err(error) if error.is_about(path) => trouble = Some(error),
                    read => return read.map(|()| None),
                }
            }
            Ok(trouble)
        };
        Ok(in_parallel(parts, read)?.into_iter().flatten().next_back())
    }

    /// Stages the files of which the early parts have every byte, once, and returns their names.
    pub(crate) fn stage_ready(&self) -> Result<Vec<String>> {
        let mut early = self.early.lock().clone();
        early.files.retain(|file, spans| check_disjoint(file, spans).is_ok());
        let is_ready = |label: &&String| early.is_whole(label) && !early.omitted.contains(*label);
        let labels = Vec::from_iter(early.files.keys().filter(is_ready));
        let tries = labels.chunk_by(|one, other| file_of(one) == file_of(other));
        let ready = tries.filter_map(|all| agreed(all.iter(), |one, other| early.files[**one] == early.files[**other]));
        ready.map(|label| self.files.accept(label).map(|()| file_of(label).into())).collect()
    }

    /// Joins one part for each of the report's nodes. The tiles and each file's spans come back in order.
    ///
    /// A run that has failed in part does without the early exports that are not whole, and its error names them.
    pub(crate) fn gather(&self, mut parts: Vec<Part>, report: &Report) -> Result<Gathered> {
        parts.sort_by_key(|part| part.node);
        check_each_once("the part of node", parts.iter().map(|part| u32::from(part.node)), report.nodes)?;

        let mut all = self.early.lock().clone();
        // Backwards, so that the lowest node's value of a field holds, whatever order the parts came in.
        parts.into_iter().rev().for_each(|part| all.add(part.contents));
        all.tiles.sort_unstable_by_key(|(tile, _)| *tile);
        check_each_once("tile", all.tiles.iter().map(|(tile, _)| *tile), report.tiles)?;
        let listed = std::mem::take(&mut all.listed);
        let counts = |label: &String| !has_origin(label) || listed.contains(label);
        all.whole.retain(|label, _| counts(label));
        all.files.retain(|label, _| counts(label));
        all.files.iter_mut().try_for_each(|(file, spans)| check_disjoint(file, spans))?;
        let lost = BTreeSet::from_iter(all.whole.keys().filter(|file| !all.is_whole(file)).cloned());
        let loss =
            (!lost.is_empty()).then(|| Error::Lost(Vec::from_iter(lost.iter().map(|it| file_of(it))).join(", ")));
        let loss = match (loss, &report.error) {
            (Some(loss), None) => return Err(loss),
            (loss, _) => loss,
        };
        // A damaged early part may have left pieces of the files that are lost.
        let kept = |file: &String| counts(file) && !lost.contains(file);
        let settled: usize = self.settled.lock().iter().filter(|(file, _)| kept(file)).map(|(_, it)| it.len()).sum();
        all.files.retain(|file, _| kept(file));
        if settled > all.files.values().map(Vec::len).sum() {
            return Err(Error::Misfit(
                "a part that was given up left bytes that are not the run's. Fetch it again".into(),
            ));
        }
        if let Some(loss) = loss {
            let own = all.fields.get(crate::ERROR_FIELD).and_then(Value::as_str).map(|own| format!("\n{own}"));
            all.fields.insert(crate::ERROR_FIELD.into(), format!("{loss}{}", own.unwrap_or_default()).into());
        }
        for (label, pieces) in all.files.extract_if(.., |label, _| has_origin(label)).collect::<Vec<_>>() {
            if all.omitted.remove(&label) {
                all.omitted.insert(file_of(&label).into());
            } else {
                self.files.accept(&label)?;
            }
            all.files.insert(file_of(&label).into(), pieces);
        }
        Ok(all)
    }
}

/// Checks that the sorted `numbers` are exactly `0..count`.
fn check_each_once(what: &str, numbers: impl Iterator<Item = u32>, count: u32) -> Result<()> {
    let mut expected = 0;
    for number in numbers {
        if number < expected {
            return Err(Error::Misfit(format!("{what} {number} was delivered twice")));
        } else if number >= count {
            return Err(Error::Misfit(format!("{what} {number} was delivered, but the run has only {count}")));
        } else if number > expected {
            break;
        }
        expected += 1;
    }
    if expected < count { Err(Error::Misfit(format!("{what} {expected} was not delivered"))) } else { Ok(()) }
}

/// Overlapping pieces would make the file depend on which node wrote last.
fn check_disjoint(file: &str, spans: &mut Vec<Piece>) -> Result<()> {
    spans.retain(|(span, _)| span.bytes > 0);
    spans.sort_unstable();
    spans.dedup();
    match spans.windows(2).find(|pair| pair[0].0.end() > pair[1].0.offset) {
        None => Ok(()),
        Some(pair) => Err(Error::written_twice(file, pair[1].0.offset)),
    }
}
