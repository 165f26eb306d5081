//! How often the run loses work. Where that is often, saves come sooner, and no move is made that the next loss would undo.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// How many losses are remembered.
const REMEMBERED: usize = 4;
/// Losses that follow each other this closely have one cause, such as a rack.
const TOGETHER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Losses(VecDeque<Time>);

impl Losses {
    pub fn note(&mut self, now: Time) {
        if self.0.back().is_none_or(|&last| now >= last + TOGETHER) {
            self.0.push_back(now);
            self.0.drain(..self.0.len().saturating_sub(REMEMBERED));
        }
    }

    pub fn last(&self) -> Option<Time> {
        self.0.back().copied()
    }

    /// The time from one loss to the next, once there have been two. It grows with a calm that lasts longer.
    pub fn gap(&self, now: Time) -> Option<Duration> {
        let (first, last) = (*self.0.front()?, *self.0.back()?);
        Some((last - first).checked_div(self.0.len() as u32 - 1)?.max(now.saturating_sub(last)))
    }
}
