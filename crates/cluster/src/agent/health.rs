//! Noticing that this machine's disk hangs.
//!
//! Heartbeats need no disk, so such a machine would look well while every run on it stood still. It falls silent
//! instead, and is replaced like any lost machine until its disk answers again.

use std::fs::File;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Agent, log};

const PROBE_FILE: &str = "probe";
const PROBE_EVERY: Duration = Duration::from_secs(5);
/// The least that one synced write may take. A disk that is busy with saves is slow too, and must not count as hung.
const SLOWEST_WRITE: Duration = Duration::from_secs(30);
/// The wait is counted in steps, so that a pause of the agent counts as only one.
const STEP: Duration = Duration::from_secs(1);

/// Runs as a task of its own, since the agent's main one may be stuck writing to a log on that disk.
pub async fn watch_disk(agent: Arc<Agent>) {
    let limit = SLOWEST_WRITE.max(agent.config.policy.silence);
    loop {
        sleep(PROBE_EVERY).await;
        let path = agent.config.dir.join(PROBE_FILE);
        // An error is an answer too, and whoever meets it for real deals with it.
        let mut probe =
            spawn_blocking(|| File::create(path).and_then(|mut it| it.write_all(b"\n").and(it.sync_data())));
        let mut waited = Duration::ZERO;
        while waited < limit && timeout(STEP, &mut probe).await.is_err() {
            waited += STEP;
        }
        if waited >= limit {
            let dir = agent.config.dir.display().to_string();
            spawn_blocking(move || {
                log(format_args!("{dir} has taken no write for {limit:?}: out of use until it does"))
            });
            withdraw(&agent).await;
            let _ = probe.await;
            agent.disk_hangs.send_replace(false);
        }
    }
}

/// Ends the session with the leader, and this machine's part in the registry, which is opened again afterwards.
async fn withdraw(agent: &Agent) {
    agent.disk_hangs.send_replace(true);
    let (leader, group) = (agent.leader.borrow().clone(), agent.group.send_replace(None));
    leader.inspect(|leader| leader.resign());
    if let Some(group) = group {
        group.shutdown().await;
    }
}
