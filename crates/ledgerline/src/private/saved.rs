//! The bytes of a [nested flow](super::Nested) that has paused.
//!
//! Its head has words: its position, the length of its log of reads and its numbers of tiles and receipts; the log; each
//! tile's number and size; and the receipts' numbers. The tiles' bytes follow.

use std::sync::Arc;

use anyhow::Context;
use ledgerline_core::{Buffer, Position, TileId};
use parking_lot::Mutex;

use crate::{Result, in_pieces};

const WORD: usize = size_of::<u64>();

/// The values that a flow has read. Each is stored as the words in which it differs from the one before, in groups of 64
/// that begin with a mask.
#[derive(Default)]
pub(crate) struct Log {
    words: Vec<u64>,
    /// How many of them have been taken or added.
    passed: usize,
    last: Vec<u64>,
}

impl Log {
    pub fn add(&mut self, value: &[u8]) {
        self.last.resize(value.len().div_ceil(WORD), 0);
        for (group, last) in value.chunks(64 * WORD).zip(self.last.chunks_mut(64)) {
            let mask = self.words.len();
            self.words.push(0);
            for (bit, (bytes, last)) in group.chunks(WORD).zip(last).enumerate() {
                let word = bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
                if std::mem::replace(last, word) != word {
                    self.words[mask] |= 1 << bit;
                    self.words.push(word);
                }
            }
        }
        self.passed = self.words.len();
    }

    /// The next value, which has so many bytes.
    pub fn take(&mut self, bytes: usize) -> Result<Vec<u8>> {
        self.last.resize(bytes.div_ceil(WORD), 0);
        let mut next = || {
            self.passed += 1;
            self.words.get(self.passed - 1).copied().context("the flow reads more values than the one that was saved")
        };
        for group in self.last.chunks_mut(64) {
            let mask = next()?;
            for (_, word) in group.iter_mut().enumerate().filter(|(bit, _)| mask >> bit & 1 == 1) {
                *word = next()?;
            }
        }
        Ok(self.last.iter().flat_map(|word| word.to_le_bytes()).take(bytes).collect())
    }
}

/// Where a flow has paused.
#[derive(Default)]
pub(super) struct Head {
    pub position: Position,
    /// The tiles that its tasks have written, with their sizes.
    pub tiles: Vec<(TileId, usize)>,
    /// The tiles that its exports have declared, in order.
    pub receipts: Vec<TileId>,
}

impl Head {
    /// So many bytes tell its length.
    pub const FIRST_BYTES: usize = 4 * WORD;

    pub fn bytes(mut first: &[u8]) -> Result<usize> {
        let [_, logged, tiles, receipts] = words(&mut first, 4)?[..] else { unreachable!("these are four") };
        let words = [logged, tiles, tiles, receipts].into_iter().fold(4, u64::saturating_add);
        Ok((words as usize).saturating_mul(WORD))
    }

    /// Takes it off the start of `from`.
    pub fn read(from: &mut &[u8]) -> Result<(Self, Log)> {
        let [position, logged, tiles, receipts] = words(from, 4)?[..] else { unreachable!("these are four") };
        let (log, sizes) =
            (Log { words: words(from, logged)?, ..Log::default() }, words(from, tiles.saturating_mul(2))?);
        let tiles = sizes.as_chunks().0.iter().map(|&[tile, bytes]| (tile as TileId, bytes as usize)).collect();
        let receipts = words(from, receipts)?.into_iter().map(|tile| tile as TileId).collect();
        Ok((Self { position, tiles, receipts }, log))
    }

    /// The values of its tiles, from the bytes that follow it.
    pub fn values(&self, mut from: &[u8]) -> Result<Vec<(TileId, Arc<Buffer>)>> {
        self.tiles.iter().map(|&(tile, bytes)| Ok((tile, Buffer::copy_of(take(&mut from, bytes)?, 0).into()))).collect()
    }

    /// Puts it and the values of its tiles at the start of `to`, if they fit. Returns how many bytes they take.
    pub fn write(&self, log: &Log, values: &[(TileId, Arc<Buffer>)], mut to: &mut [u8]) -> usize {
        let counts = [log.words.len(), self.tiles.len(), self.receipts.len()].map(|count| count as u64);
        let sizes = self.tiles.iter().flat_map(|&(tile, bytes)| [u64::from(tile), bytes as u64]);
        let words = [self.position].into_iter().chain(counts).chain(log.words.iter().copied()).chain(sizes);
        let words = words.chain(self.receipts.iter().copied().map(u64::from));
        let bytes = WORD * words.clone().count() + self.tiles.iter().map(|&(_, bytes)| bytes).sum::<usize>();
        if bytes > to.len() {
            return bytes;
        }
        let mut take = |bytes: usize| to.split_off_mut(..bytes).expect("there is room for all");
        words.for_each(|word| take(WORD).copy_from_slice(&word.to_le_bytes()));
        let copies = Mutex::new(Vec::from_iter(values.iter().map(|(_, it)| (it.bytes(), take(it.bytes().len())))));
        in_pieces(1 + bytes / BYTES_A_PIECE, |_| {
            while let Some((from, to)) = { copies.lock().pop() } {
                to.copy_from_slice(from);
            }
        });
        bytes
    }
}

fn take<'a>(from: &mut &'a [u8], bytes: usize) -> Result<&'a [u8]> {
    from.split_off(..bytes).context("the saved flow is cut short")
}

fn words(from: &mut &[u8], count: u64) -> Result<Vec<u64>> {
    Ok(take(from, (count as usize).saturating_mul(WORD))?
        .as_chunks()
        .0
        .iter()
        .copied()
        .map(u64::from_le_bytes)
        .collect())
}

/// Another worker helps to copy for each so many bytes.
const BYTES_A_PIECE: usize = 16 << 20;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_gives_back_values_of_any_size_and_stores_only_what_has_changed() {
        let values = [vec![7; 1001], vec![7; 1001], vec![1, 2, 3], vec![0; 600], vec![9; 8]];
        let mut log = Log::default();
        let lengths = values.each_ref().map(|value| (log.add(value), log.words.len()).1);
        assert_eq!(lengths, [128, 130, 132, 135, 137]);
        let mut log = Log { words: log.words, ..Log::default() };
        values.iter().for_each(|value| assert_eq!(&log.take(value.len()).unwrap(), value));
        assert!(log.take(1).is_err());
    }
}
