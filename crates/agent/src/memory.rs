//! What the nodes' processes really take of the memory, and finding the run that takes the others' too.

use std::fs;

use bytesize::ByteSize;
use ledgerline_api::RunId;
use ledgerline_coordinator::Instance;
use ledgerline_host::family;

/// What a program may take beside its tiles and their buffers, as an interpreter with its packages does.
const FOR_A_PROGRAM: u64 = 256 << 20;

/// A node that runs here.
#[derive(Clone, Copy, Debug)]
pub struct Node {
    pub run: RunId,
    pub instance: Instance,
    pub pid: u32,
    /// Its `--memory`.
    pub asked: u64,
    /// What it and its descendants take.
    pub takes: u64,
}

impl Node {
    /// What it takes beyond all that its `--memory` could explain.
    fn excess(&self) -> u64 {
        self.takes.saturating_sub(self.asked.saturating_add(self.asked / 3 + FOR_A_PROGRAM))
    }
}

/// Some fields of a file in `/proc` that lists sizes, added up.
fn bytes_in(file: &str, fields: &[&str]) -> Option<u64> {
    let text = String::from_utf8_lossy(&fs::read(file).ok()?).into_owned();
    let kib =
        |field, line: &str| line.strip_prefix(field)?.trim_matches([':', ' ', '\t', 'k', 'B']).parse::<u64>().ok();
    fields.iter().map(|&field| Some(text.lines().find_map(|line| kib(field, line))? << 10)).sum()
}

/// The memory that a program's processes have written to, and that no file on a disk holds. What they share counts for each. It blocks.
pub fn taken_by(pid: u32) -> u64 {
    family(pid).iter().filter_map(|pid| bytes_in(&format!("/proc/{pid}/status"), &["RssAnon", "RssShmem"])).sum()
}

/// The same with shared pages counted once, for which the kernel must walk them all.
fn taken_exactly_by(pid: u32) -> u64 {
    family(pid)
        .iter()
        .filter_map(|pid| bytes_in(&format!("/proc/{pid}/smaps_rollup"), &["Pss_Anon", "Pss_Shmem"]))
        .sum()
}

/// The node that is furthest beyond its `--memory`, if the machine is running out. By default a machine offers three
/// quarters of its memory, so it is out when the nodes take a quarter more than that, or if a sixteenth is left.
fn hog(nodes: &[Node], offered: u64, is_scarce: bool) -> Option<Node> {
    let is_out = is_scarce || nodes.iter().map(|node| node.takes).sum::<u64>() > offered.saturating_add(offered / 4);
    nodes.iter().copied().filter(|node| is_out && node.excess() > 0).max_by_key(Node::excess)
}

/// The node to stop, and what to tell its owner. It blocks.
pub fn culprit(nodes: &[Node], offered: u64, machine: &str) -> Option<(Node, String)> {
    nodes.iter().find(|node| node.excess() > 0)?;
    let [left, total] = ["MemAvailable", "MemTotal"].map(|field| bytes_in("/proc/meminfo", &[field]));
    let is_scarce = left.zip(total).is_some_and(|(left, total)| left < total / 16);
    hog(nodes, offered, is_scarce)?;
    let exact = Vec::from_iter(nodes.iter().map(|&node| Node { takes: taken_exactly_by(node.pid), ..node }));
    let node = hog(&exact, offered, is_scarce)?;
    let why = format!(
        "{machine} is running out of memory, and node {} takes {} there, with a --memory of {}. Give the run more \
         --memory, or have the program keep less outside its tiles",
        node.instance.node,
        ByteSize(node.takes),
        ByteSize(node.asked)
    );
    Some((node, why))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_node_far_beyond_its_memory_is_stopped_and_only_on_a_machine_that_runs_out() {
        let stopped = |gib: &[(u64, u64)], is_scarce| {
            let instance = Instance { epoch: 0, node: 0, incarnation: 0 };
            let node = |(run, &(asked, takes))| Node { run, instance, pid: 0, asked: asked << 30, takes: takes << 30 };
            hog(&Vec::from_iter((0..).zip(gib).map(node)), 12 << 30, is_scarce).map(|node| node.run)
        };
        assert_eq!(stopped(&[(1, 6), (8, 8)], false), None);
        assert_eq!(stopped(&[(1, 6), (8, 8)], true), Some(0));
        assert_eq!(stopped(&[(8, 10), (1, 4), (1, 2)], false), Some(1));
        assert_eq!(stopped(&[(6, 8), (6, 8)], true), None);
    }

    #[test]
    fn a_process_is_measured_by_what_it_has_written_to() {
        let hoard = std::hint::black_box(vec![1_u8; 64 << 20]);
        for measure in [taken_by, taken_exactly_by] {
            assert!(measure(std::process::id()) >= hoard.len() as u64);
        }
    }
}
