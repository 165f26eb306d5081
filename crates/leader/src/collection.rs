//! Giving every node's part of a run's results its copies.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::OptionFuture;
use futures_util::{StreamExt, TryStreamExt};
use ledgerline_api::RunId;
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{Instance, MachineId};
use ledgerline_registry::session::{Answer, Ask};
use ledgerline_registry::{Contents, Run};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Leader;
use super::files::{AT_ONCE, COPIES, Pinned, Uncopied};

/// The pause before trying again to give a part its copies.
const RETRY: Duration = Duration::from_millis(500);

/// The parts in the order of their nodes, or the node whose part must be made again, and why.
pub type Collected = Result<Vec<(Pinned, Contents)>, (Instance, String)>;

pub struct Collection {
    leader: Arc<Leader>,
    run: RunId,
    copies: usize,
    patience: Duration,
    /// The parts that machines have taken in, in any attempt.
    adopted: Mutex<HashSet<Blob>>,
}

impl Collection {
    pub fn new(leader: Arc<Leader>, id: RunId, run: &Run) -> Self {
        Self { leader, run: id, copies: run.copies(), patience: run.spec.plan.stall_timeout, adopted: Mutex::default() }
    }

    /// It waits out a lost machine, whose nodes the coordinator restarts before it asks for a new collection. A part
    /// that other machines fail to copy for the stall timeout is made again, in the end elsewhere.
    pub async fn collect(self: Arc<Self>, parts: Vec<(MachineId, Instance)>) -> Collected {
        let (this, names) = (&self, Contents::BYTES / parts.len().max(1));
        let collect = |(machine, instance): (MachineId, Instance)| async move {
            this.collect_one(machine, instance, names).await.map_err(|error| (instance, error))
        };
        futures_util::stream::iter(parts).map(collect).buffered(AT_ONCE).try_collect().await
    }

    async fn collect_one(
        &self,
        machine: MachineId,
        node: Instance,
        names: usize,
    ) -> Result<(Pinned, Contents), String> {
        let (leader, mut failing_since) = (&self.leader, None);
        loop {
            let session = leader.live.lock().session(machine).cloned();
            let asked = session.as_ref().map(|it| it.ask(Ask::Adopt(self.run, node.node, names)));
            if let Some(Answer::Adopted(blob, contents)) = OptionFuture::from(asked).await.flatten().transpose()? {
                self.adopted.lock().insert(blob);
                leader.live.lock().files.set(machine, blob, true);
                let has_company = leader.with(|live, registry| live.working(registry).count() >= COPIES);
                match leader.replicate(blob, self.copies, &[]).await {
                    Ok(pinned) => return Ok((pinned, contents)),
                    Err(Uncopied::Short(why)) if has_company => {
                        if failing_since.get_or_insert_with(Instant::now).elapsed() > self.patience {
                            return Err(format!("no other machine can copy its results. {why}"));
                        }
                    }
                    Err(_) => failing_since = None,
                }
            }
            sleep(RETRY).await;
        }
    }

    /// Deletes the parts that the run's ending, which has just been committed, doesn't name.
    pub fn delete_leftovers(&self) {
        let adopted = std::mem::take(&mut *self.adopted.lock());
        self.leader.with(|live, registry| live.delete_unneeded(registry, adopted));
    }
}
