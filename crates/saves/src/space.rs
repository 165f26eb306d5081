//! Which bytes of a file are free.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Gaps of 2 to this power, or more, are worth splitting any allocation for.
const LARGE_CLASS: usize = 16;
/// Gaps of 2 to this power, or more, are filled before the file grows.
const SMALL_CLASS: usize = 8;

/// A run of bytes in a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub offset: u64,
    pub len: u32,
}

impl Extent {
    pub fn end(self) -> u64 {
        self.offset + u64::from(self.len)
    }
}

/// The runs that make up one allocation, in order.
pub(crate) type Extents = SmallVec<[Extent; 1]>;

/// An allocator that prefers low offsets, and splits an allocation over gaps instead of growing the file. So the
/// file stays about as long as the most that it has held at once, and nothing ever has to be moved.
#[derive(Default)]
pub(crate) struct Space {
    /// Each gap's length by its offset. No two touch, and none touches `end`.
    gaps: BTreeMap<u64, u64>,
    /// The gaps' offsets, by the logarithm of their length.
    classes: [BTreeSet<u64>; LARGE_CLASS + 1],
    /// Everything from here on is free.
    end: u64,
}

fn class(len: u64) -> usize {
    (len.ilog2() as usize).min(LARGE_CLASS)
}

impl Space {
    /// Finds room for `len` bytes.
    pub fn allocate(&mut self, len: u32) -> Extents {
        let mut extents = Extents::new();
        let mut left = len;
        while left > 0 {
            let (lesser, fitting) = self.classes.split_at(class(left.into()));
            let gap = (fitting.iter().filter_map(BTreeSet::first).min())
                .or_else(|| lesser.iter().skip(SMALL_CLASS).rev().find_map(BTreeSet::first));
            let (offset, room) = gap.map_or((self.end, u64::MAX), |offset| (*offset, self.gaps[offset]));
            let extent = Extent { offset, len: room.min(left.into()) as u32 };
            assert!(self.claim(extent), "a gap is free");
            left -= extent.len;
            extents.push(extent);
        }
        extents
    }

    /// Takes exactly this run, if all of it is free.
    pub fn claim(&mut self, extent: Extent) -> bool {
        if extent.offset >= self.end {
            self.add_gap(self.end, extent.offset);
            self.end = extent.end();
            return true;
        }
        let Some((start, end)) = self.gap_from(extent.offset).filter(|gap| gap.1 >= extent.end()) else { return false };
        self.take_gap(start);
        self.add_gap(start, extent.offset);
        self.add_gap(extent.end(), end);
        true
    }

    /// Gives a run back.
    pub fn free(&mut self, extent: Extent) {
        let start =
            self.gap_from(extent.offset).filter(|gap| gap.1 == extent.offset).map_or(extent.offset, |gap| gap.0);
        self.take_gap(start);
        let end = extent.end() + self.take_gap(extent.end());
        if end == self.end { self.end = start } else { self.add_gap(start, end) }
    }

    /// The free runs other than the lowest `spare` free bytes and small gaps. The last has no length: it is the
    /// rest of the file.
    pub fn surplus(&self, mut spare: u64) -> Vec<(u64, Option<u64>)> {
        let mut runs = Vec::new();
        for (&offset, &len) in &self.gaps {
            let kept = spare.min(len);
            spare -= kept;
            if len - kept >= 1 << LARGE_CLASS {
                runs.push((offset + kept, Some(len - kept)));
            }
        }
        runs.push((self.end + spare, None));
        runs
    }

    /// The start and end of the last gap that starts at or before `offset`.
    fn gap_from(&self, offset: u64) -> Option<(u64, u64)> {
        self.gaps.range(..=offset).next_back().map(|(start, len)| (*start, start + len))
    }

    fn add_gap(&mut self, start: u64, end: u64) {
        if end > start {
            self.gaps.insert(start, end - start);
            self.classes[class(end - start)].insert(start);
        }
    }

    /// Removes the gap that starts at `offset`, and returns its length, or 0 if there is none.
    fn take_gap(&mut self, offset: u64) -> u64 {
        let Some(len) = self.gaps.remove(&offset) else { return 0 };
        self.classes[class(len)].remove(&offset);
        len
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn allocations_never_overlap_and_all_come_back(steps in prop::collection::vec((0..20u32, any::<u32>()), 0..300)) {
            let mut space = Space::default();
            let mut live: Vec<Extents> = Vec::new();
            for (bits, draw) in steps {
                if draw % 3 == 0 && !live.is_empty() {
                    live.swap_remove(draw as usize % live.len()).into_iter().for_each(|extent| space.free(extent));
                } else {
                    let len = 1 + draw % (1 << bits);
                    live.push(space.allocate(len));
                    prop_assert_eq!(live.last().unwrap().iter().map(|extent| extent.len).sum::<u32>(), len);
                }
                let mut all: Vec<Extent> = live.iter().flatten().copied().collect();
                all.sort();
                prop_assert!(all.windows(2).all(|pair| pair[0].end() <= pair[1].offset));
                prop_assert!(all.iter().all(|extent| !space.claim(*extent)));
            }
            live.into_iter().flatten().for_each(|extent| space.free(extent));
            prop_assert_eq!(space.surplus(0), vec![(0, None)]);
        }
    }
}
