//! What a program holds outside its tiles, and must hold alike on every node.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// All that a node's program has offered for comparison so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Values {
    /// What each is, for people, and its digest. They must be equal on all nodes.
    pub fixed: Vec<(String, u64)>,
    /// Once the list has ended, the names of the report's fields. All nodes must have the same.
    pub fields: Option<BTreeSet<String>>,
    /// Those that can be judged only when all nodes have run their tasks, by what they are.
    pub variables: BTreeMap<String, Variable>,
}

/// What is known of a variable that the functions of tasks read. Saves keep it, since saved tasks never run again.
///
/// Times are counts of the program's calls of such functions, which every node passes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Variable {
    /// At some times, the digest of its values so far, or `None` if two have been seen that differ. A work array's or a
    /// cache's may, once tasks have changed it.
    pub digests: BTreeMap<u64, Option<u64>>,
    /// If tasks change it, a time before which none did.
    pub changed_from: Option<u64>,
    /// The functions that read it, each with a time after which none of its tasks does.
    pub readers: BTreeMap<String, u64>,
    /// Those that have been shown to ignore the tasks' changes.
    pub cleared: BTreeSet<String>,
}

impl Variable {
    /// Adds what is known from elsewhere. The order makes no difference, and nor does adding the same again.
    pub fn merge(&mut self, other: &Self) {
        for (&time, &digest) in &other.digests {
            self.digests.entry(time).or_insert(digest).take_if(|known| Some(*known) != digest);
        }
        self.changed_from = self.changed_from.into_iter().chain(other.changed_from).min();
        for (reader, &until) in &other.readers {
            let known = self.readers.entry(reader.clone()).or_default();
            *known = until.max(*known);
        }
        self.cleared.extend(other.cleared.iter().cloned());
    }
}
