//! A node's latest events, which it keeps in a file beside its log. They are the timeline of a run that is not complete.

use std::collections::VecDeque;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use ledgerline_core::NodeId;
use parking_lot::Mutex;

use super::What;
use crate::process::Process;

/// A run's nodes share the first, since one reply carries them all. The second bounds the time that a write takes.
const EVENTS_A_RUN: usize = 200_000;
const EVENTS_A_NODE: usize = 5_000;
/// A node is killed when another fails, so its file lacks at most this much.
const WRITE_EVERY: Duration = Duration::from_millis(250);

pub struct Last {
    events: Mutex<VecDeque<(Instant, What)>>,
    limit: usize,
    file: Mutex<File>,
}

enum File {
    /// It has the events up to this one.
    Kept(Option<Instant>),
    /// The results have the whole timeline.
    Needless,
}

impl Last {
    pub(super) fn new(nodes: NodeId) -> Self {
        let limit = EVENTS_A_NODE.min(EVENTS_A_RUN / usize::from(nodes));
        Self { events: Mutex::default(), limit, file: File::Kept(None).into() }
    }

    pub(super) fn push(&self, ended: Instant, what: What) {
        let mut events = self.events.lock();
        if events.len() == self.limit {
            events.pop_front();
        }
        events.push_back((ended, what));
    }

    fn write(&self, node: NodeId, path: &Path) -> io::Result<()> {
        let File::Kept(written) = &mut *self.file.lock() else { return Ok(()) };
        let newest = self.events.lock().back().map(|&(ended, _)| ended);
        if newest == *written {
            return Ok(());
        }
        // A node's understudy may have the same file.
        let draft = path.with_extension(format!("draft-{}", std::process::id()));
        let events = Vec::from(self.events.lock().clone());
        path.parent().map_or(Ok(()), ledgerline_files::create_private)?;
        fs::write(&draft, super::to_json(node, "the last events of node", &events, None))?;
        fs::rename(draft, path).map(|()| *written = newest)
    }
}

impl Process {
    /// Brings the file up to date, if there is one. A disk that fails at that fails no run.
    pub(crate) fn write_last_events(&self) {
        if let Some((trace, path)) = self.trace.as_ref().zip(self.launch.last_events.as_ref()) {
            _ = trace.last.write(self.launch.node, path);
        }
    }

    /// The work of a thread.
    pub(crate) fn keep_last_events(&self) {
        loop {
            std::thread::sleep(WRITE_EVERY);
            self.write_last_events();
        }
    }

    /// For a node that has delivered.
    pub(crate) fn delete_last_events(&self) {
        if let Some((trace, path)) = self.trace.as_ref().zip(self.launch.last_events.as_ref()) {
            *trace.last.file.lock() = File::Needless;
            _ = fs::remove_file(path);
        }
    }
}
