//! Sweeps: many tasks that a node passes at once, visiting only those that concern it.

use std::ops::Range;

use ledgerline_core::walk::Sweep;

use crate::Flow;
use crate::raw::Access;

/// The tasks of a sweep that have yet to be added.
pub(crate) enum Visits {
    /// Those that the walk names.
    Chosen,
    /// Each of these, as a task by itself.
    Each(Range<u32>),
}

impl Visits {
    /// The place of the next task to add, with the sweep's fingerprint.
    #[inline]
    pub fn next(&mut self, flow: &mut Flow) -> Option<usize> {
        let place = match self {
            _ if flow.error.is_some() => None,
            Self::Chosen => flow.walk.next_in_sweep(),
            Self::Each(places) => places.next(),
        };
        place.map(|place| place as usize)
    }
}

impl Flow {
    /// Begins a sweep. If its key is new, `list` is asked for the accesses of each task.
    pub(crate) fn begin_sweep(&mut self, sweep: Sweep, list: &mut dyn FnMut(u32, &mut Vec<Access>)) -> Visits {
        if self.error.is_some() || self.hashes_each_task {
            return Visits::Each(0..sweep.tasks);
        }
        self.walk.begin_sweep(sweep, list);
        Visits::Chosen
    }

    /// Whether the list's hash is to be that of releases up to 0.5, in order to verify their results.
    pub fn hashes_each_task(&self) -> bool {
        self.hashes_each_task
    }
}
