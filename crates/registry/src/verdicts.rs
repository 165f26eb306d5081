//! Marking the printed lines of work that has been undone, because it may have come of a damaged input.

use std::collections::{BTreeSet, VecDeque};

use ledgerline_core::SaveId;
use ledgerline_host::once::fingerprint;
use serde::{Deserialize, Serialize};

use crate::Log;

/// How many saves' places in the log are remembered. Only those that never commit come after the committed one.
const SEALS: usize = 32;

/// What has become known of the lines so far.
#[derive(Debug, Serialize, Deserialize)]
pub enum Verdict {
    /// Their node seals its part of this save, so the inputs that they came of have been checked, with some exceptions.
    Sealed(SaveId, Unvouched),
    /// The work since this save is undone, and nobody vouches for it.
    Undone(Option<SaveId>),
    /// Sound work has printed lines with these fingerprints again.
    Repeated(BTreeSet<u64>),
}

/// The lines before a seal that may have come of damage after some machine's check.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unvouched {
    /// They are among so many of the last printed lines.
    pub last: usize,
    /// Their fingerprints.
    pub texts: BTreeSet<u64>,
}

/// The latest saves, each with the number of lines before its seal.
pub(crate) type Seals = VecDeque<(SaveId, u64, Unvouched)>;

impl Log {
    pub(crate) fn apply(&mut self, verdict: Verdict) {
        match verdict {
            Verdict::Sealed(save, _) if self.seals.iter().any(|seal| seal.0 == save) => {}
            Verdict::Sealed(save, unvouched) => {
                self.seals.push_back((save, self.dropped + self.lines.len() as u64, unvouched));
                self.seals.drain(..self.seals.len().saturating_sub(SEALS));
            }
            Verdict::Undone(save) => {
                // A process that has printed nothing seals without a word.
                let is_covered =
                    |sealed: SaveId| save.is_some_and(|it| it.epoch == sealed.epoch && it.number >= sealed.number);
                let seal = self.seals.iter().rfind(|seal| is_covered(seal.0)).cloned();
                let (before, Unvouched { last, texts }) = seal.map(|(_, lines, it)| (lines, it)).unwrap_or_default();
                let before = (before.saturating_sub(self.dropped) as usize).min(self.lines.len());
                self.lines.range_mut(before..).for_each(|line| line.withdrawn = line.printed);
                for line in self.lines.range_mut(..before).rev().filter(|line| line.printed).take(last) {
                    line.withdrawn |= texts.contains(&fingerprint(line.text.as_bytes()));
                }
            }
            Verdict::Repeated(texts) => {
                let withdrawn = self.lines.iter_mut().filter(|line| line.withdrawn);
                withdrawn.for_each(|line| line.withdrawn = !texts.contains(&fingerprint(line.text.as_bytes())));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_api::Line;

    use super::*;

    #[test]
    fn only_lines_since_the_committed_save_are_withdrawn_and_only_until_they_come_again() {
        let (mut log, save) = (Log::default(), |number| SaveId { epoch: 1, number });
        let mut commit = |texts: &[&str], verdict| {
            let mut more = Log::default();
            texts.iter().for_each(|&text| more.push(Line { printed: text != "event", ..Line::event(text.into()) }));
            more.verdicts.push(verdict);
            log.append(more);
            Vec::from_iter(log.lines.iter().filter(|line| line.withdrawn).map(|line| line.text.clone()))
        };
        let unvouched = Unvouched { last: 2, texts: [fingerprint(b"ahead")].into() };
        commit(&["ahead", "ahead", "saved", "event"], Verdict::Sealed(save(1), unvouched));
        commit(&["right", "event"], Verdict::Sealed(save(2), Unvouched::default()));
        assert_eq!(commit(&["wrong"], Verdict::Undone(Some(save(1)))), ["ahead", "right", "wrong"]);
        assert_eq!(commit(&["mended"], Verdict::Repeated([fingerprint(b"right")].into())), ["ahead", "wrong"]);
    }
}
