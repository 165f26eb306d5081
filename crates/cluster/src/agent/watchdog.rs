//! Notices a disk that hangs. It gives no error, and its agent would go on sending heartbeats while every run that
//! touches the machine waits for it.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

const PROBE_FILE: &str = "probe";
/// How long a probe may take, in multiples of the time for which a machine may be silent, and at the least. A busy
/// disk can take many seconds over a sync.
const LIMIT_IN_SILENCES: u32 = 10;
const SHORTEST_LIMIT: Duration = Duration::from_secs(20);

/// Writes and syncs a file in `dir` after each `silence`, until one takes too long. Returns that write, still under way.
pub async fn until_hung(dir: &Path, silence: Duration) -> JoinHandle<io::Result<()>> {
    // The time is counted in steps, so that a pause of this whole process is not taken for the disk's.
    let step = (silence * LIMIT_IN_SILENCES).max(SHORTEST_LIMIT) / LIMIT_IN_SILENCES;
    'probing: loop {
        sleep(silence).await;
        let path = dir.join(PROBE_FILE);
        let mut probe = spawn_blocking(move || write(&path));
        for _ in 0..LIMIT_IN_SILENCES {
            // An error is an answer too. Saves report those by themselves.
            if timeout(step, (&mut probe).map(drop)).await.is_ok() {
                continue 'probing;
            }
        }
        return probe;
    }
}

fn write(path: &Path) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all(b"\n")?;
    file.sync_data()
}
