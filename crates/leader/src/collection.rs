//! Giving every node's part of a run's results its copies.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::OptionFuture;
use futures_util::future::try_join_all;
use ledgerline_api::RunId;
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{Instance, MachineId};
use ledgerline_registry::session::{Answer, Ask, Wanted};
use ledgerline_registry::{Contents, Coverage, Run};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::Leader;
use super::files::{AT_ONCE, COPIES, Pinned, Uncopied};
use super::tally::{Gap, Tally};

/// The pause before trying again to give a part its copies.
const RETRY: Duration = Duration::from_millis(500);

pub enum Collected {
    /// The parts, in the order of their nodes.
    Whole(Vec<(Pinned, Contents)>),
    /// This node's part must be made again, for this reason.
    Failed(Instance, String),
    Short(Gap),
}

pub struct Collection {
    leader: Arc<Leader>,
    run: RunId,
    copies: usize,
    patience: Duration,
    /// The parts that machines have taken in, in any attempt.
    adopted: Mutex<HashSet<Blob>>,
    pub tally: Tally,
}

impl Collection {
    pub fn new(leader: Arc<Leader>, id: RunId, run: &Run) -> Self {
        Self {
            leader,
            run: id,
            copies: run.copies(),
            patience: run.spec.options.stall_timeout,
            adopted: Mutex::default(),
            tally: Tally::default(),
        }
    }

    /// It waits out a lost machine, whose nodes the coordinator restarts before it asks for a new collection. A part
    /// that other machines fail to copy for the stall timeout is made again, in the end elsewhere. The early
    /// parts that are `given_up` don't count.
    pub async fn collect(self: Arc<Self>, parts: Vec<(MachineId, Instance)>, given_up: BTreeSet<Blob>) -> Collected {
        let (names, turns) = (Wanted::Names(Contents::BYTES / parts.len().max(1)), Semaphore::new(AT_ONCE));
        let delivered = Mutex::new(vec![None; parts.len()]);
        let (this, turns, delivered) = (&self, &turns, &delivered);
        // Each machine copies its parts to the next, so that no link or disk gets more than its share.
        let ring = &BTreeSet::from_iter(parts.iter().map(|&(machine, _)| machine));
        let collect = |(place, (machine, instance)): (usize, (MachineId, Instance))| async move {
            let next = ring.range(machine..).chain(ring).nth(1).copied().unwrap_or(machine);
            let offered = |blob| {
                let mut delivered = delivered.lock();
                if delivered[place].replace((blob, machine)) != Some((blob, machine))
                    && delivered.iter().all(Option::is_some)
                {
                    this.announce(delivered.iter().copied().collect());
                }
            };
            let offer = || Ask::Offer(this.run, instance.node);
            this.copy(machine, &[next], offer, names, turns, offered).await.map_err(|error| (instance, error))
        };
        let (mut whole, mut last) = (Vec::new(), Coverage::default());
        match try_join_all(parts.into_iter().enumerate().map(collect)).await {
            Ok(copied) => copied.into_iter().for_each(|(pinned, contents, coverage)| {
                whole.push((pinned, contents));
                last.add(coverage);
            }),
            Err((instance, error)) => return Collected::Failed(instance, error),
        }
        self.tally.gap(&self.leader, self.run, &given_up, last).await.map_or(Collected::Whole(whole), Collected::Short)
    }

    /// Tells a waiting client which parts it can fetch while they are being copied, or that they no longer stand.
    pub fn announce(&self, parts: Option<Vec<(Blob, MachineId)>>) {
        let is_news = parts.is_some();
        self.leader.live.lock().runs.entry(self.run).and_modify(|active| active.delivered = parts);
        if is_news {
            self.leader.endings.send_replace(());
        }
    }

    /// Every machine takes in its own parts at once, but the copies take `turns`. They go to `next`, if they can.
    pub async fn copy(
        &self,
        machine: MachineId,
        next: &[MachineId],
        offer: impl Fn() -> Ask,
        wanted: Wanted,
        turns: &Semaphore,
        offered: impl Fn(Blob),
    ) -> Result<(Pinned, Contents, Coverage), String> {
        let (leader, mut failing_since) = (&self.leader, None);
        loop {
            let session = leader.live.lock().session(machine).cloned();
            let ask =
                async |ask| OptionFuture::from(session.as_ref().map(|it| it.ask(ask))).await.flatten().transpose();
            let mut answer = ask(offer()).await?;
            if let Some(Answer::Offered(blob)) = answer {
                offered(blob);
                answer = ask(Ask::Adopt(self.run, blob, wanted)).await?;
            }
            if let Some(Answer::Adopted(blob, contents, coverage)) = answer {
                self.adopted.lock().insert(blob);
                leader.live.lock().files.set(machine, blob, true);
                let _turn = turns.acquire().await;
                let has_company = leader.with(|live, registry| live.working(registry).count() >= COPIES);
                let next = leader.live.lock().addresses(next);
                match leader.replicate(blob, self.copies, &next).await {
                    Ok(pinned) => return Ok((pinned, contents, coverage)),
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
