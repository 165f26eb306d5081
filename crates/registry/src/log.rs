//! What a run printed, and what happened to it.

use std::collections::VecDeque;

use ledgerline_api::Line;
use ledgerline_host::once::fingerprint;
use serde::{Deserialize, Serialize};

/// The newest lines of a log, within a bound on their size.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Log {
    /// How many older lines are gone.
    pub dropped: u64,
    /// Oldest first.
    pub lines: VecDeque<Line>,
    bytes: usize,
    /// The fingerprints of the first printed lines that are gone, which a restarted node will print again.
    #[serde(default)]
    pub(crate) gone: Vec<u64>,
    /// How many of node 0's tasks are known to be saved, and how many lines had come by then.
    #[serde(default)]
    saved: Option<(u64, u64)>,
}

impl Log {
    /// The bound.
    pub const BYTES: usize = 256 << 10;
    /// The most fingerprints that are kept.
    const GONE_LINES: usize = 1 << 16;

    /// What a line with this text counts for.
    pub fn size_of(text: impl AsRef<[u8]>) -> usize {
        text.as_ref().len() + size_of::<[u64; 4]>()
    }

    /// What its lines count for.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Those of all the printed lines that it has, or remembers, each with whether it is known to have followed the
    /// save of that many `tasks`.
    pub fn fingerprints(&self, tasks: u64) -> impl Iterator<Item = (u64, bool)> {
        let first = self.saved.filter(|saved| saved.0 == tasks).map_or(u64::MAX, |saved| saved.1);
        let printed = self.lines.iter().zip(self.dropped..).filter(|(line, _)| line.printed);
        let kept = printed.map(move |(line, number)| (fingerprint(line.text.as_bytes()), number >= first));
        self.gone.iter().map(|&line| (line, false)).chain(kept)
    }

    /// The lines that are added from now on follow a save of that many of node 0's tasks.
    pub fn note_save(&mut self, tasks: u64) {
        self.saved = Some((tasks, self.count()));
    }

    fn count(&self) -> u64 {
        self.dropped + self.lines.len() as u64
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
        if line.printed && self.gone.len() < Self::GONE_LINES {
            self.gone.push(fingerprint(line.text.as_bytes()));
        }
    }

    /// Adds a later log. If that has dropped lines, these go too, so that there is no gap.
    pub(crate) fn append(&mut self, more: Log) {
        self.saved = more.saved.map(|(tasks, before)| (tasks, self.count() + before)).or(self.saved);
        if more.dropped > 0 {
            (0..self.lines.len()).for_each(|_| self.drop_oldest());
            self.dropped += more.dropped;
            self.gone.extend(more.gone.iter().take(Self::GONE_LINES.saturating_sub(self.gone.len())));
        }
        more.lines.into_iter().for_each(|line| self.push(line));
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
                    line.text = "[output is left out here, since the registry's disks are full]".into();
                }
            }
            kept.push_front(line);
        }
        let mut log = Self { dropped: self.dropped, ..Self::default() };
        kept.into_iter().for_each(|line| log.push(line));
        log.saved = self.saved.map(|(tasks, before)| (tasks, before.min(log.count())));
        log
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a log knows all of so many lines, after they have come in batches of this size.
    fn remembers(lines: u32, batch: usize) -> bool {
        let (texts, mut log) = (Vec::from_iter((0..lines).map(|number| format!("step {number}"))), Log::default());
        for texts in texts.chunks(batch) {
            let mut more = Log::default();
            more.push(Line { at: std::time::UNIX_EPOCH, printed: false, text: "a note".into() });
            texts.iter().for_each(|it| more.push(Line { at: std::time::UNIX_EPOCH, printed: true, text: it.clone() }));
            log.append(more);
        }
        assert!(log.bytes() <= Log::BYTES && log.gone.len() <= Log::GONE_LINES);
        log.fingerprints(0).eq(texts.iter().map(|text| (fingerprint(text.as_bytes()), false)))
    }

    #[test]
    fn dropped_lines_are_remembered_however_they_came() {
        assert!([100, 20_000, 60_000].into_iter().all(|batch| remembers(60_000, batch)));
    }

    #[test]
    fn a_new_leader_knows_which_lines_followed_the_save() {
        let line = || Line { at: std::time::UNIX_EPOCH, printed: true, text: "warning".into() };
        let mut log = Log::default();
        for batch in 0..3 {
            let mut more = Log::default();
            more.push(line());
            if batch == 1 {
                more.note_save(1);
            }
            more.push(line());
            log.append(more);
        }
        let unsaved = |tasks| Vec::from_iter(log.fingerprints(tasks).map(|(_, is_unsaved)| is_unsaved));
        assert_eq!(unsaved(1), [false, false, false, true, true, true]);
        assert_eq!(unsaved(2), [false; 6]);
    }
}
