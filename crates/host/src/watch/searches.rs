//! Python lists folders for imports before it can say so. It says afterwards that it has only started until then.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsString;

/// The threads that have listed each searched folder, while all of them may yet say that.
#[derive(Default)]
pub(super) struct Searches(HashMap<OsString, HashSet<u32>>);

impl Searches {
    /// Adds a folder to the `searched` ones, and says whether it is new there.
    pub fn add(&mut self, searched: &mut BTreeSet<OsString>, folder: OsString, thread: u32) -> bool {
        let is_new = searched.insert(folder.clone());
        if is_new || self.0.contains_key(&folder) {
            self.0.entry(folder).or_default().insert(thread);
        }
        is_new
    }

    pub fn forget(&mut self, searched: &mut BTreeSet<OsString>, folder: &OsString) {
        searched.remove(folder);
        self.0.remove(folder);
    }

    /// Takes back a thread's listings, or lets them stand for good. Says whether fewer folders are `searched` now.
    pub fn turn(&mut self, searched: &mut BTreeSet<OsString>, thread: u32, takes_back: bool) -> bool {
        let before = searched.len();
        self.0.retain(|folder, threads| {
            let is_settled = threads.remove(&thread) && (threads.is_empty() || !takes_back);
            if is_settled && takes_back {
                searched.remove(folder);
            }
            !is_settled
        });
        searched.len() < before
    }
}
