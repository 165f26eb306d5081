//! The bytes of a [nested flow](super::Nested) that has paused.
//!
//! They are words: its position, the length of its log of reads and the number of its tiles; the log;
//! and each tile's number and size. The tiles' bytes follow.

use std::sync::Arc;

use anyhow::{Context, ensure};
use ledgerline_core::{Buffer, Position, TileId};

use crate::{Result, in_pieces};

const WORD: usize = size_of::<u64>();

/// The values that a flow has read. Each is stored as the words in which it differs from the one before, in groups of 64
/// that begin with a mask.
#[derive(Default)]
pub(super) struct Log {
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

/// Where a flow has paused, and what its tasks had written by then.
#[derive(Default)]
pub(super) struct Pause {
    pub position: Position,
    pub tiles: Vec<(TileId, Arc<Buffer>)>,
}

impl Pause {
    pub fn bytes(&self, log: &Log) -> usize {
        WORD * (3 + log.words.len() + 2 * self.tiles.len())
            + self.tiles.iter().map(|it| it.1.bytes().len()).sum::<usize>()
    }

    /// Fills the first [`Pause::bytes`] of `to`.
    pub fn write(&self, log: &Log, mut to: &mut [u8]) {
        let mut take = |bytes: usize| to.split_off_mut(..bytes).expect("there is room for all");
        let head = [self.position, log.words.len() as u64, self.tiles.len() as u64];
        let sizes = self.tiles.iter().flat_map(|(tile, value)| [u64::from(*tile), value.bytes().len() as u64]);
        for word in head.into_iter().chain(log.words.iter().copied()).chain(sizes) {
            take(WORD).copy_from_slice(&word.to_le_bytes());
        }
        let copies = Vec::from_iter(self.tiles.iter().map(|(_, value)| (value.bytes(), take(value.bytes().len()))));
        let (pieces, copies) = (1 + self.bytes(log) / BYTES_A_PIECE, parking_lot::Mutex::new(copies));
        in_pieces(pieces, |_| {
            while let Some((from, to)) = { copies.lock().pop() } {
                to.copy_from_slice(from);
            }
        });
    }

    pub fn read(mut from: &[u8]) -> Result<(Self, Log)> {
        let mut take = |bytes: u64| from.split_off(..bytes as usize).context("the saved flow is cut short");
        let mut words = |count: u64| {
            let bytes = take(count.saturating_mul(WORD as u64))?;
            Ok::<_, crate::Error>(Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes)))
        };
        let [position, logged, count] = words(3)?[..] else { unreachable!("these are three") };
        let (log, sizes) = (Log { words: words(logged)?, ..Log::default() }, words(count.saturating_mul(2))?);
        let mut tiles = Vec::new();
        for &[tile, bytes] in sizes.as_chunks().0 {
            ensure!(tile <= TileId::MAX.into(), "the saved flow is damaged");
            tiles.push((tile as TileId, Arc::new(Buffer::copy_of(take(bytes)?, 0))));
        }
        Ok((Self { position, tiles }, log))
    }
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
