//! What a program holds outside its tiles, and must hold alike on every node.

use serde::{Deserialize, Serialize};

/// All that a node's program has offered for comparison so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Values {
    /// What each is, for people, and its digest. They must be equal on all nodes.
    pub fixed: Vec<(String, u64)>,
    /// Those that can be judged only when all nodes have run their tasks.
    pub variables: Vec<Variable>,
}

/// A variable that the functions of tasks read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Variable {
    /// What it is, for people.
    pub what: String,
    /// Of its values along the list. A work array's or a cache's differ between nodes.
    pub digest: u64,
    /// Whether this node's tasks have changed it.
    pub changed: bool,
    /// The functions that read it and have run on this node, each with whether it was shown to ignore those changes.
    pub readers: Vec<(String, bool)>,
}
