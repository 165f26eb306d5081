//! Reading the machine's files through now and then, so that a copy that has rotted is replaced while others exist.

use std::time::Duration;

use tokio::time::sleep;

use super::{Agent, log};

/// The wait before the first pass, and between passes.
const FIRST_PAUSE: Duration = Duration::from_secs(600);
const PAUSE: Duration = Duration::from_secs(24 * 3600);
/// The average pace, which leaves the disk to the runs.
const BYTES_A_SECOND: f64 = 10e6;

pub async fn for_ever(agent: &Agent) -> ! {
    sleep(FIRST_PAUSE).await;
    loop {
        let files = agent.files().await;
        for blob in [files.set_aside, files.held].concat() {
            match agent.store.scrub(blob).await {
                Ok(true) => {}
                Ok(false) => log(format_args!("the file {blob} is damaged or gone")),
                Err(error) => log(error),
            }
            sleep(Duration::from_secs_f64(blob.bytes as f64 / BYTES_A_SECOND)).await;
        }
        sleep(PAUSE).await;
    }
}
