//! What a run printed, and what happened to it.

use std::collections::VecDeque;

use ledgerline_api::Line;
use ledgerline_host::once::{Shown, fingerprint};
use serde::{Deserialize, Serialize};

use crate::verdicts::{Seals, Verdict};

/// The newest lines of a log, within a bound on their size.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Log {
    /// How many older lines are gone.
    pub dropped: u64,
    /// Oldest first.
    pub lines: VecDeque<Line>,
    bytes: usize,
    /// The lines that have been printed, even those that are gone. A restarted node will print some again.
    #[serde(default)]
    pub shown: Shown,
    /// What releases up to 0.6.0 kept instead: the fingerprints of the first printed lines that are gone.
    #[serde(default)]
    gone: Vec<u64>,
    /// In a log that is to be appended: what holds of all lines up to its last.
    #[serde(default)]
    pub verdicts: Vec<Verdict>,
    #[serde(default)]
    pub(crate) seals: Seals,
}

impl Log {
    /// The bound.
    pub const BYTES: usize = 256 << 10;

    /// What a line with this text counts for.
    pub fn size_of(text: impl AsRef<[u8]>) -> usize {
        text.as_ref().len() + size_of::<[u64; 4]>()
    }

    /// What its lines count for.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The printed lines of a log of release 0.6.0 or earlier, which knew them by their texts alone.
    pub fn shown_by_text(&self) -> Shown {
        let kept = self.lines.iter().filter(|line| line.printed).map(|line| fingerprint(line.text.as_bytes()));
        Shown::of_texts(self.gone.iter().copied().chain(kept).take_while(|_| self.shown.is_empty()))
    }

    /// No node will print again.
    pub(crate) fn close(&mut self) {
        (self.shown, self.gone, self.seals) = Default::default();
    }

    /// Adds a line, and drops the oldest that no longer fit.
    pub fn push(&mut self, line: Line) {
        self.bytes += Self::size_of(&line.text);
        self.lines.push_back(line);
        while self.bytes > Self::BYTES && self.lines.len() > 1 {
            self.drop_oldest();
        }
    }

    fn drop_oldest(&mut self) {
        let Some(line) = self.lines.pop_front() else { return };
        self.bytes -= Self::size_of(&line.text);
        self.dropped += 1;
    }

    /// Adds a later log. If that has dropped lines, these go too, so that there is no gap.
    pub(crate) fn append(&mut self, more: Log) {
        self.shown.append(more.shown);
        if more.dropped > 0 {
            (0..self.lines.len()).for_each(|_| self.drop_oldest());
            self.dropped += more.dropped;
            self.gone.extend(more.gone);
        }
        more.lines.into_iter().for_each(|line| self.push(line));
        more.verdicts.into_iter().for_each(|verdict| self.apply(verdict));
    }

    /// Keeps what has happened, and about `bytes` of the newest output.
    pub fn thinned(mut self, mut bytes: usize) -> Self {
        let mut kept = VecDeque::new();
        while let Some(mut line) = self.lines.pop_back() {
            if line.printed && bytes == 0 {
                continue;
            } else if line.printed {
                bytes = bytes.saturating_sub(Self::size_of(&line.text));
                if bytes == 0 {
                    line.text =
                        "[output is left out here, since the registry's disks are full. Try `logs --node 0`]".into();
                }
            }
            kept.push_front(line);
        }
        let mut log = Self { dropped: self.dropped, shown: self.shown, verdicts: self.verdicts, ..Self::default() };
        kept.into_iter().for_each(|line| log.push(line));
        log
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_coordinator::Instance;
    use ledgerline_host::once::{LineId, Once, Piece};

    use super::*;

    const SOURCE: Instance = Instance { epoch: 1, node: 0, incarnation: 1 };

    fn line(step: u32) -> (Line, Piece) {
        let text = format!("step {step}");
        let id = LineId { task: 0, text: fingerprint(text.as_bytes()), count: 1 };
        (Line { printed: true, ..Line::event(text) }, Piece { id, text: Vec::new(), is_cut_off: false })
    }

    fn new_steps(shown: Shown, steps: u32) -> Vec<u32> {
        let mut once = Once::after(shown);
        (0..steps).filter(|&step| once.is_new(SOURCE, &line(step).1)).collect()
    }

    #[test]
    fn dropped_lines_are_remembered_however_they_came() {
        for (batch, is_thinned) in [(100, false), (20_000, true), (60_000, false)] {
            let mut log = Log::default();
            for first in (0..60_000).step_by(batch as usize) {
                let mut more = Log::default();
                for (line, piece) in (first..first + batch).map(line) {
                    more.shown.insert(SOURCE, piece.id);
                    more.push(line);
                }
                log.append(if is_thinned { more.thinned(1000) } else { more });
            }
            assert!(log.bytes() <= Log::BYTES && log.shown_by_text().is_empty());
            assert_eq!(new_steps(log.shown, 60_001), [60_000]);
        }
    }

    #[test]
    fn what_a_log_remembers_is_bounded() {
        let mut log = Log::default();
        for text in 1..=400_000 {
            let mut more = Log::default();
            for task in [0, text] {
                more.shown.insert(SOURCE, LineId { task, text: !text, count: 1 });
            }
            log.append(more);
        }
        assert!(ledgerline_wire::frame::encode(&log).unwrap().len() < 4 << 20);
    }

    #[test]
    fn the_lines_of_an_earlier_releases_log_are_not_shown_again() {
        let mut log = Log { gone: vec![line(0).1.id.text], ..Log::default() };
        log.push(line(1).0);
        assert_eq!(new_steps(log.shown_by_text(), 3), [2]);
    }
}
