//! Notices a disk that hangs. It gives no error, and its agent would go on sending heartbeats while every run that
//! touches the machine waits for it. It also notices a folder that is emptied under its agent.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

const PROBE_FILE: &str = "probe";
/// How long a probe may take, in multiples of the time for which a machine may be silent, and at the least. A busy
/// disk can take many seconds over a sync.
const LIMIT_IN_SILENCES: u32 = 10;
const SHORTEST_LIMIT: Duration = Duration::from_secs(20);

/// Writes and syncs a file in `dir` after each `silence`, until one takes too long. Returns that write, still under way.
///
/// It fails if the file vanishes. Only an agent that starts afresh can tell what else has.
pub async fn until_hung(dir: &Path, silence: Duration) -> io::Result<JoinHandle<io::Result<()>>> {
    // The time is counted in steps, so that a pause of this whole process is not taken for the disk's.
    let step = (silence * LIMIT_IN_SILENCES).max(SHORTEST_LIMIT) / LIMIT_IN_SILENCES;
    let mut exists = false;
    'probing: loop {
        let path = dir.join(PROBE_FILE);
        let mut probe = spawn_blocking(move || write(&path, !exists));
        for _ in 0..LIMIT_IN_SILENCES {
            let Ok(written) = timeout(step, &mut probe).await else { continue };
            match written? {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    let why = "has been emptied or replaced under its agent: start the agent again";
                    return Err(io::Error::other(format!("{} {why}", dir.display())));
                }
                // Another error is an answer too. Saves report those by themselves.
                written => exists |= written.is_ok(),
            }
            sleep(silence).await;
            continue 'probing;
        }
        return Ok(probe);
    }
}

fn write(path: &Path, create: bool) -> io::Result<()> {
    let mut file = File::options().write(true).create(create).truncate(false).open(path)?;
    file.write_all(b"\n")?;
    file.sync_data()
}
