//! What a run has printed, and what has happened to it.

use anyhow::Result;
use ledgerline_api::{Line, Reply, Request, RunId};
use ledgerline_core::NodeId;

use crate::Cluster;
use crate::connect::unexpected;

/// A reader's place in a run's log.
pub struct Tail {
    run: RunId,
    /// The number of the next line.
    pub next: u64,
    /// Whether no more lines will follow.
    pub ended: bool,
}

impl Tail {
    /// The log's beginning.
    pub fn new(run: RunId) -> Self {
        Self { run, next: 0, ended: false }
    }

    /// The lines that are new since the last call.
    pub async fn next(&mut self, cluster: &mut Cluster) -> Result<Vec<Line>> {
        match cluster.call(&Request::Log(self.run, self.next)).await? {
            Reply::Log { first, lines, ended } => {
                if first > self.next {
                    cluster.note(format!("({} older lines are no longer kept)", first - self.next));
                }
                (self.next, self.ended) = (first + lines.len() as u64, ended);
                Ok(lines)
            }
            other => Err(unexpected(&other)),
        }
    }
}

impl Cluster {
    /// The text of a `trace.json` with the latest events of a run that has `--trace` and is not complete.
    pub async fn timeline(&mut self, id: RunId) -> Result<String> {
        match self.call(&Request::Timeline(id)).await? {
            Reply::Timeline(text) => Ok(text),
            other => Err(unexpected(&other)),
        }
    }

    /// For each machine that has run a node: its name, and the end of the node's output there.
    pub async fn node_log(&mut self, id: RunId, node: NodeId) -> Result<Vec<(String, String)>> {
        match self.call(&Request::NodeLog(id, node)).await? {
            Reply::NodeLog(logs) => Ok(logs),
            other => Err(unexpected(&other)),
        }
    }
}
