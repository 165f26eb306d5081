//! A program that starts children which try to outlive it.

use std::fs;
use std::path::PathBuf;

use super::{Scene, is_alive, wait_for};

/// The children of every start of a script. Dropping it kills those that are left.
pub struct Family {
    /// A line for each child: its node's process id, and its own.
    roll: PathBuf,
}

impl Family {
    /// How many children each start has.
    pub const SIZE: usize = 3;

    /// Writes a script that starts a plain child, one in a session of its own, and a daemon that has forked twice and
    /// has no environment. All keep every descriptor. The script then becomes `program`, in the scene's folder.
    pub fn new(scene: &Scene, script: &str, program: &str) -> Self {
        let child = "/bin/sh -c \"echo $$ \\$\\$ >>children; exec /bin/sleep 1000\"";
        let all_started = format!("until [ \"$(grep -sc \"^$$ \" children)\" = {} ]; do sleep 0.01; done", Self::SIZE);
        let children = format!("{child} &\nsetsid {child} &\n(setsid env -i {child} &)\n{all_started}");
        scene.script(script, &format!("cd '{}'\n{children}\nexec {program}", scene.path("").display()));
        Self { roll: scene.path("children") }
    }

    fn pairs(&self) -> Vec<(u32, u32)> {
        let pair = |line: &str| line.split_once(' ').map(|(node, own)| (node.parse().unwrap(), own.parse().unwrap()));
        fs::read_to_string(&self.roll).unwrap_or_default().lines().filter_map(pair).collect()
    }

    pub fn all(&self) -> Vec<u32> {
        self.pairs().into_iter().map(|(_, child)| child).collect()
    }

    pub fn alive(&self) -> Vec<u32> {
        self.all().into_iter().filter(|&child| is_alive(child) && !is_anothers(child)).collect()
    }

    /// The children of a node that is running, all of which are alive.
    #[track_caller]
    pub fn of(&self, node: u32) -> Vec<u32> {
        let children = Vec::from_iter(self.pairs().into_iter().filter(|it| it.0 == node).map(|(_, child)| child));
        assert_eq!(children.iter().filter(|&&child| is_alive(child)).count(), Self::SIZE);
        children
    }

    #[track_caller]
    pub fn wait_until_dead(&self, children: &[u32]) {
        wait_for("the children to die", || (!children.iter().copied().any(is_alive)).then_some(()));
    }
}

/// Whether a process id has gone to another process, as it does within seconds on a busy machine.
fn is_anothers(pid: u32) -> bool {
    let words = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    !words.is_empty() && !words.contains("/bin/sleep")
}

impl Drop for Family {
    fn drop(&mut self) {
        let is_ours =
            |pid: &u32| fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it == b"/bin/sleep\x001000\0");
        for child in self.alive().into_iter().filter(is_ours) {
            // SAFETY: `kill` touches no memory.
            unsafe { libc::kill(child as i32, libc::SIGKILL) };
        }
    }
}
