//! Finding a program's descendants after their supervisor has been killed, and they have fallen to `init`.
//!
//! They carry a mark: a random number as their limit on file locks. Linux has long ignored that limit, but every child
//! inherits it, whatever becomes of its session, environment and descriptors.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use serde::{Deserialize, Serialize};

use crate::process::all_processes;

/// The mark of one start of a program.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Mark(u64);

impl Mark {
    pub fn new() -> Self {
        Self(RandomState::new().hash_one(()) >> 2 | 1 << 61)
    }

    /// Marks this process, unless it has a hard limit. It neither allocates nor locks.
    pub fn put_on(self) {
        let _ = setrlimit(Resource::Locks, Rlimit { current: Some(self.0), ..getrlimit(Resource::Locks) });
    }

    fn is_on(self, pid: u32) -> bool {
        let limits = std::fs::read_to_string(format!("/proc/{pid}/limits")).unwrap_or_default();
        let limit = limits.lines().find_map(|line| line.strip_prefix("Max file locks")?.split_whitespace().next());
        limit.is_some_and(|limit| limit.parse() == Ok(self.0))
    }

    /// Kills the marked processes, and those that they start meanwhile. It blocks.
    pub fn kill_all(self) {
        let mut killed = std::collections::HashSet::new();
        loop {
            let new = Vec::from_iter(all_processes().filter(|&pid| self.is_on(pid) && killed.insert(pid)));
            if new.is_empty() {
                return;
            }
            new.into_iter()
                .filter_map(|pid| Pid::from_raw(pid as i32))
                .for_each(|it| _ = kill_process(it, Signal::KILL));
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}
