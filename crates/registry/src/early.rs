//! Which early parts a run has, and which of them can be computed again.

use std::collections::BTreeSet;

use ledgerline_blobs::Blob;

use crate::Run;

/// A run's [`Run::early_parts`] and [`Run::unsaved_parts`].
pub(crate) struct EarlyParts<'a> {
    all: &'a mut BTreeSet<Blob>,
    unsaved: &'a mut BTreeSet<Blob>,
}

impl<'a> EarlyParts<'a> {
    pub fn of(run: &'a mut Run) -> Self {
        Self { all: &mut run.early_parts, unsaved: &mut run.unsaved_parts }
    }

    /// Tasks that run again may give the very part that was lost. It then stands in for itself, and is never forgotten.
    pub fn add(&mut self, part: Blob) {
        if self.all.insert(part) {
            self.unsaved.insert(part);
        } else {
            self.unsaved.remove(&part);
        }
    }

    /// Forgets a part whose tasks have run again.
    pub fn forget(&mut self, part: &Blob) {
        if self.unsaved.remove(part) {
            self.all.remove(part);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_part_that_is_computed_again_bit_for_bit_is_kept() {
        let [same, regrouped] = [1, 2].map(|bytes| Blob { hash: [0; 32], bytes });
        let (mut all, mut unsaved) = Default::default();
        let mut parts = EarlyParts { all: &mut all, unsaved: &mut unsaved };
        [same, regrouped, same].into_iter().for_each(|part| parts.add(part));
        [same, regrouped].iter().for_each(|part| parts.forget(part));
        assert_eq!(all, BTreeSet::from([same]));
    }
}
