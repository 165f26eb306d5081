//! What a run printed, and what happened to it.

use std::collections::VecDeque;

use ledgerline_api::Line;
use serde::{Deserialize, Serialize};

/// The newest lines of a log, within a bound on their size.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Log {
    /// How many older lines are gone.
    pub dropped: u64,
    /// Oldest first.
    pub lines: VecDeque<Line>,
    bytes: usize,
}

impl Log {
    /// The bound.
    pub const BYTES: usize = 256 << 10;

    /// Adds a line, and drops the oldest that no longer fit.
    pub fn push(&mut self, line: Line) {
        let size = |line: &Line| line.text.len() + size_of::<[u64; 4]>();
        self.bytes += size(&line);
        self.lines.push_back(line);
        while self.bytes > Self::BYTES && self.lines.len() > 1 {
            self.bytes -= self.lines.pop_front().as_ref().map_or(0, size);
            self.dropped += 1;
        }
    }

    /// Adds a later log. If that has dropped lines, these go too, so that there is no gap.
    pub(crate) fn append(&mut self, more: Log) {
        if more.dropped > 0 {
            *self = Log { dropped: self.dropped + self.lines.len() as u64 + more.dropped, ..Log::default() };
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
                bytes = bytes.saturating_sub(line.text.len() + size_of::<Line>());
                if bytes == 0 {
                    line.text = "[output is left out here, since the registry's disks are full]".into();
                }
            }
            kept.push_front(line);
        }
        let mut log = Self { dropped: self.dropped, ..Self::default() };
        kept.into_iter().for_each(|line| log.push(line));
        log
    }
}
