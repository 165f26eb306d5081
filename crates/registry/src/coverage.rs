//! Which bytes of a run's early exports some parts have.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// What some parts hold of the files that a run exports early, and what they say of those files' sizes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Coverage {
    /// Each file's pieces. They may repeat, since a task that runs again writes the same one.
    pub pieces: BTreeMap<String, Vec<Range<u64>>>,
    /// How many bytes each file's pieces must have.
    pub sizes: BTreeMap<String, u64>,
}

impl Coverage {
    /// Takes in another part's. Pieces that touch are joined, so that a whole file takes little room.
    pub fn add(&mut self, other: Self) {
        self.sizes.extend(other.sizes);
        for (file, more) in other.pieces {
            let pieces = self.pieces.entry(file).or_default();
            pieces.extend(more);
            pieces.sort_by_key(|piece| piece.start);
            pieces.dedup_by(|next, last| {
                let touches = next.start <= last.end;
                last.end = if touches { last.end.max(next.end) } else { last.end };
                touches
            });
            pieces.shrink_to_fit();
        }
    }

    /// The files that lack some bytes, once all the parts have been [added](Self::add).
    pub fn short_files(&self) -> Vec<String> {
        let bytes = |pieces: &Vec<Range<u64>>| pieces.iter().map(|piece| piece.end - piece.start).sum();
        let short = self.sizes.iter().filter(|&(file, &size)| self.pieces.get(file).map(bytes) < Some(size));
        short.map(|(file, _)| file.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_piece_does_not_stand_in_for_a_missing_one() {
        let part = |piece| Coverage { pieces: [("map".into(), vec![piece])].into(), ..Coverage::default() };
        let mut all = Coverage { sizes: [("map".into(), 12)].into(), ..Coverage::default() };
        for piece in [20..24, 0..4, 0..4, 20..24, 4..8] {
            assert_eq!(all.short_files(), ["map"]);
            all.add(part(piece));
        }
        assert!(all.short_files().is_empty());
        assert_eq!(all.pieces["map"], [0..8, 20..24]);
    }
}
