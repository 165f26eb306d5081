//! The digest of all the values that a variable has had at calls, and which of its stages the run is told.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use ledgerline::Arg;
use ledgerline::raw::{Variable, VariableLog};
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::own;

/// A digest of all the values that a variable has had at calls.
#[pyclass(frozen, module = "ledgerline._native")]
#[derive(Default)]
pub struct Trail {
    digest: AtomicU64,
    /// Whether any was no address.
    has_data: AtomicBool,
    /// The digest at the last call, or 0, and whether two calls in a row have had different ones.
    last: AtomicU64,
    varies: AtomicBool,
    notes: Option<Mutex<Notes>>,
}

/// A node notes the digest as it is after some calls. One is always the latest for which it has run a task, so a save
/// covers the calls of all its tasks. A later start notes its own digest after each call that its save has one for.
struct Notes {
    log: VariableLog,
    what: String,
    /// The times of the calls whose notes are there to stay.
    marks: BTreeSet<u64>,
    /// The time of the latest call and the digest after it, until they are noted.
    unnoted: Option<(u64, u64)>,
    /// The time of the note that the next replaces.
    passing: Option<u64>,
}

#[pymethods]
impl Trail {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    pub fn add(&self, digest: u64) {
        self.digest.store(digest.fold(self.digest()), Relaxed);
    }

    fn digest(&self) -> u64 {
        self.digest.load(Relaxed)
    }

    fn varies(&self) -> bool {
        self.varies.load(Relaxed)
    }

    fn has_only_addresses(&self) -> bool {
        self.digest() != 0 && !self.has_data.load(Relaxed)
    }

    /// Has the nodes, and the run's later starts, compare it after the call with this time.
    fn mark(&self, time: u64) {
        if let Some(notes) = &self.notes {
            notes.lock().marks.insert(time);
        }
    }
}

impl Trail {
    /// That of the variable with this description.
    pub fn noted_in(log: VariableLog, what: String) -> Self {
        let notes = Notes { marks: log.times_of(&what), log, what, unnoted: None, passing: None };
        Self { notes: Some(Mutex::new(notes)), ..Self::default() }
    }

    /// The variable has been given this object.
    pub fn meet(&self, value: &Bound<PyAny>) {
        if !self.has_data.load(Relaxed) && !own::as_pointer(value).is_some_and(own::is_placed_at_random) {
            self.has_data.store(true, Relaxed);
        }
    }

    /// Adds the digest of its value at a call.
    #[inline]
    pub fn add_glance(&self, digest: u64) {
        if ![0, digest].contains(&self.last.swap(digest, Relaxed)) {
            self.varies.store(true, Relaxed);
        }
        self.add(digest);
    }

    /// All that the call with this time adds has been added.
    #[inline]
    pub fn end_call(&self, time: u64) {
        let Some(mut notes) = self.notes.as_ref().map(Mutex::lock) else { return };
        notes.unnoted = Some((time, self.digest()));
        if notes.marks.contains(&time) {
            let digests = [(time, Some(self.digest()))].into();
            notes.log.note(notes.what.clone(), &Variable { digests, ..Variable::default() });
            notes.unnoted = None;
        }
    }

    /// A task that may read the variable is about to run.
    #[inline]
    pub fn cover_task(&self) {
        let Some(mut notes) = self.notes.as_ref().map(Mutex::lock) else { return };
        if let Some((time, digest)) = notes.unnoted.take() {
            let earlier = notes.passing.replace(time);
            notes.log.advance(&notes.what, earlier, time, digest);
        }
    }
}
