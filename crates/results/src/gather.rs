//! Reads all the parts, and checks that they make one whole result.

use std::collections::BTreeMap;
use std::path::Path;

use ledgerline_core::{NodeId, TileId};
use ledgerline_files::in_parallel;
use serde_json::{Map, Value};

use crate::part::{PartEntry, PartReader, Span};
use crate::{Checksum, Error, Report, Result, TileLine, check_field_name};

/// What some parts hold, apart from the pieces' bytes, which are in the staging folder.
#[derive(Default)]
pub(crate) struct Gathered {
    pub tiles: Vec<(TileId, TileLine)>,
    pub fields: Map<String, Value>,
    pub files: BTreeMap<String, Vec<Piece>>,
    pub release: Option<String>,
}

/// A span of a file, and the CRC of its bytes.
pub(crate) type Piece = (Span, u32);

/// The checksum of the file that these pieces, in order, make up.
pub(crate) fn checksum(pieces: &[Piece]) -> Checksum {
    Checksum::of_pieces(pieces.iter().map(|&(span, crc32)| (span.offset, Checksum { bytes: span.bytes.into(), crc32 })))
}

/// Reads one part for each of the report's nodes. The tiles and each file's spans come back in order.
pub(crate) fn gather(parts: &[impl AsRef<Path> + Sync], staging: &Path, report: &Report) -> Result<Gathered> {
    let mut parts = in_parallel(parts, |part| read_part(part.as_ref(), staging))?;
    parts.sort_by_key(|(node, _)| *node);
    check_each_once("the part of node", parts.iter().map(|(node, _)| u32::from(*node)), report.nodes)?;

    let mut all = Gathered::default();
    // Backwards, so that the lowest node's value of a field holds, whatever order the parts came in.
    for (_, part) in parts.into_iter().rev() {
        all.tiles.extend(part.tiles);
        all.fields.extend(part.fields);
        all.release = part.release;
        for (file, spans) in part.files {
            all.files.entry(file).or_default().extend(spans);
        }
    }
    all.tiles.sort_unstable_by_key(|(tile, _)| *tile);
    check_each_once("tile", all.tiles.iter().map(|(tile, _)| *tile), report.tiles)?;
    all.files.iter_mut().try_for_each(|(file, spans)| check_disjoint(file, spans))?;
    Ok(all)
}

fn read_part(path: &Path, staging: &Path) -> Result<(NodeId, Gathered)> {
    let mut reader = PartReader::open(path)?;
    let PartEntry::Begin { node } = reader.next()? else { return Err(Error::damaged(path, "it names no node")) };
    let (mut part, mut owners) = (Gathered::default(), BTreeMap::new());
    loop {
        match reader.next()? {
            PartEntry::Tile { tile, name, version, stamp, digest } => {
                part.tiles.push((tile, TileLine { tile: name, version, stamp, xxh3: digest.to_string(), node }));
            }
            PartEntry::Field { key, json } => {
                check_field_name(&key)?;
                part.fields.insert(key, serde_json::from_str(&json).map_err(|why| Error::damaged(path, why))?);
            }
            PartEntry::Piece { file, span, staged } => {
                let checksum = reader.settle(staging, &file, span, staged)?;
                part.files.entry(file).or_default().push((span, checksum.crc32));
            }
            PartEntry::Owner { tile, node } => _ = owners.insert(tile, node),
            PartEntry::Release(release) => part.release = Some(release),
            PartEntry::Begin { .. } => return Err(Error::damaged(path, "it begins twice")),
            PartEntry::End => break,
        }
    }
    part.tiles.iter_mut().for_each(|(tile, line)| line.node = owners.get(tile).copied().unwrap_or(node));
    Ok((node, part))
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
        Some(pair) => Err(Error::Misfit(format!(
            "the program writes byte {} of {file} twice. Give each export its own range of the file",
            pair[1].0.offset
        ))),
    }
}
