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
    /// Their node seals its part of this save, so the inputs that they came of have been checked.
    Sealed(SaveId),
    /// The work since this save is undone, and nobody vouches for it.
    Undone(Option<SaveId>),
    /// Sound work has printed lines with these fingerprints again.
    Repeated(BTreeSet<u64>),
}

/// The latest saves, each with the number of lines before its seal.
pub(crate) type Seals = VecDeque<(SaveId, u64)>;

impl Log {
    pub(crate) fn apply(&mut self, verdict: Verdict) {
        match verdict {
            Verdict::Sealed(save) if self.seals.iter().any(|&(sealed, _)| sealed == save) => {}
            Verdict::Sealed(save) => {
                self.seals.push_back((save, self.dropped + self.lines.len() as u64));
                self.seals.drain(..self.seals.len().saturating_sub(SEALS));
            }
            Verdict::Undone(save) => {
                // A process that has printed nothing seals without a word.
                let is_covered =
                    |sealed: SaveId| save.is_some_and(|it| it.epoch == sealed.epoch && it.number >= sealed.number);
                let sound = self.seals.iter().rfind(|&&(sealed, _)| is_covered(sealed)).map_or(0, |&(_, lines)| lines);
                let undone = self.lines.iter_mut().skip(sound.saturating_sub(self.dropped) as usize);
                undone.for_each(|line| line.withdrawn = line.printed);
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
        commit(&["saved"], Verdict::Sealed(save(1)));
        commit(&["right", "event"], Verdict::Sealed(save(2)));
        assert_eq!(commit(&["wrong"], Verdict::Undone(Some(save(1)))), ["right", "wrong"]);
        assert_eq!(commit(&["mended"], Verdict::Repeated([fingerprint(b"right")].into())), ["wrong"]);
    }
}
