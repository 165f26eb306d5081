//! What the tests of the real command share: lists with their right answers, and runs to watch and to harm.
//!
//! No test races a clock. One that needs a run to be under way holds it with [`Scene::braked`], and waits for the
//! state that it needs. The only deadline is there to turn a hang into a failure.

// Each test file uses its own part of this module.
#![allow(dead_code, unused_imports)]

mod family;
mod list;
mod run;
mod scene;
mod small_disks;

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

pub use family::Family;
pub use list::{List, Task};
pub use run::{Ended, Node, Run, Status, is_alive, peak_resident_bytes, signal, throttled};
pub use scene::{COMMAND, Scene, example};
pub use small_disks::SmallDisks;

pub const MIB: u64 = 1 << 20;

/// Far longer than any test takes on a loaded machine with two cores.
const HANG: Duration = Duration::from_secs(400);

/// The room that a file takes, or a folder with all that is in it.
pub fn size_of_tree(path: &Path) -> u64 {
    let Ok(found) = path.symlink_metadata() else { return 0 };
    let entries = found.is_dir().then(|| std::fs::read_dir(path).ok()).flatten().into_iter().flatten().flatten();
    found.blocks() * 512 + entries.map(|entry| size_of_tree(&entry.path())).sum::<u64>()
}

/// Polls until `probe` gives a value.
#[track_caller]
pub fn wait_for<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(value) = probe() {
            return value;
        }
        assert!(began.elapsed() < HANG, "gave up waiting for {what}");
        std::thread::sleep((began.elapsed() / 10).clamp(Duration::from_millis(2), Duration::from_millis(100)));
    }
}
