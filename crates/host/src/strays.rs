//! Finding a program's descendants after their supervisor has been killed, and they have fallen to `init`.
//!
//! They carry a mark: a number as their limit on file locks. Linux has long ignored that limit, but every child
//! inherits it, whatever becomes of its session, environment and descriptors. Its upper part stands for the host's folder,
//! so that the next host there finds them if theirs was killed too.

use std::hash::{BuildHasher, DefaultHasher, Hash, Hasher, RandomState};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use serde::{Deserialize, Serialize};

use crate::process::all_processes;

/// The bits of a mark that count a host's starts.
const OF_START: u64 = (1 << 20) - 1;

/// The other bits of this process's marks.
static OF_HOST: OnceLock<u64> = OnceLock::new();

fn of_host(hash: u64) -> u64 {
    (hash >> 2 | 1 << 61) & !OF_START
}

/// Kills what an earlier host in the folder `dir` has left running. The caller holds its lock, and has started no program.
pub async fn end_strays(dir: &Path) -> std::io::Result<()> {
    let (folder, mut hasher) = (dir.metadata()?, DefaultHasher::new());
    (dir.canonicalize()?, folder.dev(), folder.ino()).hash(&mut hasher);
    let host = of_host(hasher.finish());
    if OF_HOST.set(host).is_ok() {
        crate::disk::blocking(move || kill_all(|mark| mark & !OF_START == host)).await;
    }
    Ok(())
}

/// The mark of one start of a program.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Mark(u64);

impl Mark {
    pub fn new() -> Self {
        static STARTS: AtomicU64 = AtomicU64::new(0);
        let host = OF_HOST.get_or_init(|| of_host(RandomState::new().hash_one(())));
        Self(host | STARTS.fetch_add(1, Ordering::Relaxed) & OF_START)
    }

    /// Marks this process, unless it has a hard limit. It neither allocates nor locks.
    pub fn put_on(self) {
        let _ = setrlimit(Resource::Locks, Rlimit { current: Some(self.0), ..getrlimit(Resource::Locks) });
    }

    /// Kills the marked processes. It blocks.
    pub fn kill_all(self) {
        kill_all(|mark| mark == self.0);
    }
}

fn mark_on(pid: u32) -> Option<u64> {
    let limits = std::fs::read_to_string(format!("/proc/{pid}/limits")).ok()?;
    limits.lines().find_map(|line| line.strip_prefix("Max file locks")?.split_whitespace().next())?.parse().ok()
}

/// Kills the other processes that have such a mark, and those that they start meanwhile.
fn kill_all(is_it: impl Fn(u64) -> bool) {
    let mut spared = std::collections::HashSet::from([std::process::id()]);
    loop {
        let new = Vec::from_iter(all_processes().filter(|&pid| mark_on(pid).is_some_and(&is_it) && spared.insert(pid)));
        if new.is_empty() {
            return;
        }
        new.into_iter().filter_map(|pid| Pid::from_raw(pid as i32)).for_each(|it| _ = kill_process(it, Signal::KILL));
        std::thread::sleep(Duration::from_millis(10));
    }
}
