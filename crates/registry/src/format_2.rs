//! The layout in which release 0.1.0 stored the registry, in postcard. Never add to these types or reorder them.
//!
//! A stored value is read as one of these and written out with its field names, from which the current type reads it.
//! Postcard stores no names, so a field that is renamed in the current type is simply renamed here too.

#![allow(missing_docs, reason = "each type is documented by the current type of the same name")]

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Deserializer, Serialize};

macro_rules! stored {
    ($($item:item)*) => { $(#[derive(Serialize, Deserialize)] $item)* };
}

stored! {
    pub struct Registry {
        cluster: u64,
        fencing_token: u64,
        machines: BTreeMap<u64, Enrolled>,
        runs: BTreeMap<u64, Run>,
        last_run: u64,
        tokens: BTreeMap<(String, String), (u64, [u8; 32])>,
        last_served: BTreeMap<String, u64>,
        starts: u64,
        #[serde(deserialize_with = "none_in_format_1")]
        revoked: BTreeSet<String>,
    }
    pub enum Change { Lead(u64), In(u64, Edit) }
    pub enum Edit {
        Enrol(Profile),
        Stand(u64, Standing),
        Submit(String, [u8; 32], Box<Run>),
        Start(Vec<(u64, BTreeMap<u64, u32>)>, SystemTime),
        Record(u64, Box<Record>),
        Log(u64, Log),
        End(u64, Box<Ending>, Log),
        Remove(u64),
        Revoke(String, bool),
    }

    struct Enrolled { profile: Profile, standing: Standing }
    pub struct Profile { name: String, address: SocketAddr, size: Size, boot: u64 }
    struct Size { cores: u32, memory: u64 }
    #[serde(rename_all = "lowercase")]
    pub enum Standing { Active, Draining, Leaving, Left }

    pub struct Run {
        owner: String,
        name: String,
        spec: Spec,
        submitted: SystemTime,
        started: Option<SystemTime>,
        stage: Stage,
        log: Log,
    }
    enum Stage { Queued, Started(BTreeMap<u64, u32>, Option<Box<Record>>), Ended(Box<Ending>) }
    pub struct Log { dropped: u64, lines: Vec<Line>, bytes: u64 }
    struct Line { at: SystemTime, printed: bool, text: String }

    struct Spec { plan: Plan, settings: Settings, package: Package, secret: [u8; 32] }
    struct Plan {
        nodes: u16,
        workers: Option<u32>,
        memory: Option<u64>,
        receive_buffer: Option<u64>,
        replay_budget: Option<u64>,
        roll_back: bool,
        copies: u8,
        save_every: SaveEvery,
        stall_timeout: Duration,
        audit: f64,
        dump: bool,
        trace: bool,
    }
    enum SaveEvery { Auto, Fixed(Duration), Never }
    struct Settings { workers: u32, receive_buffer: u64, memory: u64, replay_budget: u64, audit: f64, dump: bool, trace: bool }
    struct Package { files: Vec<Input>, args: Vec<Arg>, folder: PathBuf, env: Vec<(String, String)> }
    struct Input { path: PathBuf, blob: Blob, shared: bool }
    enum Arg { Text(OsString), File(u32) }
    struct Blob { hash: [u8; 32], bytes: u64 }

    pub struct Record {
        epoch: u64,
        announced: u64,
        probe: u64,
        save: Option<SaveId>,
        tasks_saved: u64,
        tasks_committed: u64,
        saves: u64,
        recoveries: u64,
        roll_backs: u64,
        ran_for: Option<Duration>,
        retired: Counters,
        suspect_tasks: Vec<u64>,
        nodes: Vec<Assignment>,
    }
    struct SaveId { epoch: u64, number: u64 }
    struct Assignment {
        machine: Option<u64>,
        incarnation: u32,
        backups: Vec<u16>,
        holders: Vec<u16>,
        walked: u64,
        tasks: u64,
        counters: Counters,
    }
    struct Counters {
        tasks_done: u64,
        tasks_executed: u64,
        transfers: u64,
        transfer_bytes: u64,
        backup_bytes: u64,
        peak_receive_bytes: u64,
        peak_memory_bytes: u64,
        busy_micros: u64,
    }

    pub struct Ending { at: SystemTime, outcome: Outcome, view: View, parts: Vec<Blob> }
    enum Outcome { Complete, Cancelled, Failed { error: String, cause: Cause, missing_tiles: Vec<String> } }
    enum Cause { BadInput, MissingTiles, Other }
    struct View {
        state: State,
        tasks_done: u64,
        tasks_saved: u64,
        missing_tiles: Vec<String>,
        error: Option<String>,
        progress: Option<f64>,
        walk: Option<WalkEnd>,
        counters: Counters,
        saves: u64,
        save_seconds: Option<f64>,
        recoveries: u64,
        roll_backs: u64,
        short_of_copies: u32,
        run_seconds: f64,
        straggler: Option<u16>,
        machines: Vec<u64>,
        /// Always empty.
        nodes: Vec<Nothing>,
    }
    enum Nothing {}
    #[serde(rename_all = "lowercase")]
    enum State { Starting, Running, Recovering, Stalled, Complete, Failed }
    struct WalkEnd { position: u64, tasks: u64, tiles: u32, list_hash: u64, walk_hash: u64 }
}

/// A snapshot of format 1 ends just before this field. Checksums rule out any other cause of an error.
fn none_in_format_1<'de, D: Deserializer<'de>>(rest: D) -> Result<BTreeSet<String>, D::Error> {
    Ok(BTreeSet::deserialize(rest).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use ledgerline_raft::{Config, Group};
    use ledgerline_wire::credentials::{Credentials, Role};
    use ledgerline_wire::link::Dialer;

    use super::*;

    #[test]
    fn a_snapshot_of_format_1_has_no_revocations() {
        let registry: Registry = postcard::from_bytes(&[9, 2, 0, 0, 5, 0, 1, 3, b'a', b'n', b'a', 4, 4]).unwrap();
        assert_eq!((registry.last_run, registry.last_served["ana"], registry.starts), (5, 4, 4));
        assert!(registry.revoked.is_empty());
    }

    /// Opening converts the snapshot and every entry, and fails if the current types lack any of their fields.
    #[tokio::test]
    async fn the_current_types_read_all_that_the_release_stored() {
        let dir = tempfile::tempdir().unwrap();
        let stored = include_bytes!("../../cli/tests/fixtures/format-2/m0/registry/raft.log");
        std::fs::write(dir.path().join("raft.log"), stored).unwrap();
        let credentials = Credentials::new_cluster().unwrap().issue(Role::Machine).unwrap();
        let config = Config {
            hints: Vec::new(),
            confirmed: None,
            id: crate::machine_id("m0"),
            address: ([127, 0, 0, 1], 0).into(),
            dir: dir.path().into(),
            bookmarks: dir.path().into(),
            trust_disk: Default::default(),
            dialer: Dialer::new(&credentials).unwrap(),
            seeds: tokio::sync::watch::channel(Default::default()).1,
        };
        Group::<crate::Registry>::open(config).await.unwrap();
    }
}
