//! The threads on which stores are reached, and the time limits of their calls.
//!
//! They are not the agent's, so TLS delays no heartbeat. A call to a mount that hangs keeps its thread for good, whatever its
//! time limit. So each folder may take only a few, and buckets share none with folders.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::{Error, Place, Result};

/// Twice as many as there are transfers at a time.
const CALLS_TO_A_FOLDER: usize = 8;

static BUCKETS: LazyLock<io::Result<Runtime>> = LazyLock::new(|| start("outside", 64));
/// A thread is started only when a call needs one.
static FOLDERS: LazyLock<io::Result<Runtime>> = LazyLock::new(|| start("folders", 1024 * CALLS_TO_A_FOLDER));

fn start(name: &str, most_blocked: usize) -> io::Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(2).max_blocking_threads(most_blocked).thread_name(name).enable_all().build()
}

fn started(runtime: &io::Result<Runtime>) -> Result<&Runtime> {
    runtime.as_ref().map_err(|error| Error::Failed(error.to_string()))
}

/// Does `work` with a bucket.
pub(crate) async fn within<T: Send + 'static>(
    limit: Duration,
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    within_on(started(&BUCKETS)?, limit, work).await
}

/// Does `work` with any place. In a folder it keeps its turn until it has really ended.
pub(crate) async fn within_at<T: Send + 'static>(
    place: &Place,
    limit: Duration,
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    static CALLS: Turns = Turns::new(CALLS_TO_A_FOLDER);
    if place.folder().is_none() {
        return within(limit, work).await;
    }
    let turns = CALLS.at(place);
    let in_turn = async move {
        let turn = turns.acquire_owned().await;
        tokio::spawn(async move { (work.await, turn).0 }).await.map_err(io::Error::from)?
    };
    within_on(started(&FOLDERS)?, limit, in_turn).await
}

async fn within_on<T: Send + 'static>(
    runtime: &Runtime,
    limit: Duration,
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let task = AbortOnDropHandle::new(runtime.spawn(async move { timeout(limit, work).await }));
    let late = |_| Error::Failed(format!("it has not answered for {} s", limit.as_secs()));
    task.await.map_err(io::Error::from)?.map_err(late)?
}

/// So many turns for each place, so that one which hangs holds up no other.
pub(crate) struct Turns(usize, Mutex<BTreeMap<String, Arc<Semaphore>>>);

impl Turns {
    pub const fn new(at_once: usize) -> Self {
        Self(at_once, Mutex::new(BTreeMap::new()))
    }

    pub fn at(&self, place: &Place) -> Arc<Semaphore> {
        let mut turns = self.1.lock();
        turns.retain(|_, turns| Arc::strong_count(turns) > 1);
        turns.entry(place.to_string()).or_insert_with(|| Semaphore::new(self.0).into()).clone()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures_util::future::join_all;

    use super::*;
    use crate::objects::blocking;

    #[tokio::test]
    #[expect(clippy::await_holding_lock, reason = "it stands for the mount that hangs")]
    async fn folders_that_hang_take_few_threads_each_and_none_that_other_places_need() {
        static MOUNT: RwLock<()> = RwLock::new(());
        static STUCK: AtomicUsize = AtomicUsize::new(0);
        let (_hangs, place) = (MOUNT.write().unwrap(), |name: &str| Place::try_from(name.to_owned()).unwrap());
        let hang = || Ok((STUCK.fetch_add(1, Ordering::Relaxed), MOUNT.read().is_ok()));
        let folders = Vec::from_iter((0..70).map(|number| place(&format!("/hung/{number}"))));
        for round in 0.. {
            let calls = folders.iter().map(|it| within_at(it, Duration::from_millis(20), blocking(hang)));
            assert!(join_all(calls).await.iter().all(Result::is_err));
            if round > 2 * CALLS_TO_A_FOLDER && STUCK.load(Ordering::Relaxed) > 64 {
                break;
            }
        }
        assert!(STUCK.load(Ordering::Relaxed) <= folders.len() * CALLS_TO_A_FOLDER);
        for healthy in ["/healthy", "s3://healthy"] {
            assert_eq!(within_at(&place(healthy), Duration::from_secs(60), blocking(|| Ok(7))).await, Ok(7));
        }
    }
}
