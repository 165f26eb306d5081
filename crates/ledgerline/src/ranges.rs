//! The ranges of the result files that a list fills. If two overlapped, the file would depend on which node wrote last.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;

use anyhow::ensure;

use crate::Result;
use crate::exports::Rows;

#[derive(Clone, Default)]
pub(crate) struct Ranges(BTreeMap<Arc<str>, Vec<Run>>);

/// Evenly spaced ranges, and a hash of what goes there.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Run {
    offset: u64,
    bytes: u64,
    count: u64,
    stride: u64,
    fingerprint: u64,
}

impl Ranges {
    pub fn add(&mut self, file: &Arc<str>, offset: u64, rows: Rows, fingerprint: u64) {
        let (bytes, count, stride) = (rows.bytes as u64, rows.count as u64, rows.file_stride as u64);
        if bytes > 0 {
            self.0.entry(file.clone()).or_default().push(Run { offset, bytes, count, stride, fingerprint });
        }
    }

    /// It visits each file's rows in order, and holds only the next of each export. The very same export may be repeated.
    pub fn check_disjoint(&self) -> Result<()> {
        for (file, runs) in &self.0 {
            let (mut left, mut last) = (BinaryHeap::from_iter(runs.iter().copied().map(Reverse)), None::<Run>);
            while let Some(Reverse(run)) = left.pop() {
                ensure!(
                    last.is_none_or(|last| last == run || last.offset.saturating_add(last.bytes) <= run.offset),
                    "the program writes byte {} of {file} twice. Give each export its own range of the file",
                    run.offset
                );
                last = Some(run);
                let next = Run { offset: run.offset.saturating_add(run.stride), count: run.count - 1, ..run };
                left.extend((next.count > 0).then_some(Reverse(next)));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_may_interleave_or_repeat_but_not_overlap() {
        let check = |exports: &[(u64, u64)]| {
            let (mut ranges, rows) =
                (Ranges::default(), Rows { start: 0, count: 3, bytes: 4, stride: 4, file_stride: 8 });
            exports.iter().for_each(|&(offset, tile)| ranges.add(&"f".into(), offset, rows, tile));
            ranges.check_disjoint().is_ok()
        };
        assert!(check(&[(0, 1), (4, 2), (0, 1), (24, 3)]));
        assert!(!check(&[(0, 1), (0, 2)]) && !check(&[(0, 1), (19, 2)]));
    }
}
