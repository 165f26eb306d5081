//! Giving every node's part of a run's results its copies.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::OptionFuture;
use futures_util::future::try_join_all;
use ledgerline_api::RunId;
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{Instance, MachineId, Outcome, View};
use ledgerline_registry::session::{Answer, Ask, Claim, Wanted};
use ledgerline_registry::{Contents, Coverage, Ending, Run, Spec};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::Leader;
use super::copying::Uncopied;
use super::files::{AT_ONCE, Pinned, required};
use super::tally::{Gap, Tally};

/// The pause before trying again to give a part its copies.
pub const RETRY: Duration = Duration::from_millis(500);

pub enum Collected {
    /// The parts, in the order of their nodes, and the lost early parts that the results can do without. All others
    /// have their copies at this moment.
    Whole(Vec<(Pinned, Contents)>, BTreeSet<Blob>),
    /// No machine takes a copy of an early part, for this reason.
    Uncopied(String),
    /// This node's part must be made again, for this reason.
    Failed(Instance, String),
    Short(Gap),
}

pub struct Collection {
    leader: Arc<Leader>,
    run: RunId,
    spec: Arc<Spec>,
    copies: usize,
    patience: Duration,
    /// The parts that were first claimed here, in any attempt. One that had its claim before may belong to a completion
    /// that the registry has lost.
    adopted: Mutex<HashSet<Blob>>,
    lacks_machines: AtomicBool,
    /// See [`Run::accepts_losses`].
    accepts_losses: bool,
    pub tally: Tally,
}

impl Collection {
    pub fn new(leader: Arc<Leader>, id: RunId, run: &Run) -> Self {
        Self {
            leader,
            run: id,
            spec: run.spec.clone(),
            copies: run.copies(),
            patience: run.spec.options.stall_timeout,
            adopted: Mutex::default(),
            lacks_machines: AtomicBool::new(false),
            accepts_losses: run.accepts_losses,
            tally: Tally::default(),
        }
    }

    /// It waits out a lost machine, whose nodes the coordinator restarts before it asks for a new collection. A part
    /// that other machines fail to copy for the stall timeout is made again, in the end elsewhere. The early
    /// parts that are `given_up` don't count. A run with a store gives the view that is `to_store` with its results.
    pub async fn collect(
        self: Arc<Self>,
        parts: Vec<(MachineId, Instance)>,
        given_up: BTreeSet<Blob>,
        mut to_store: Option<View>,
    ) -> Collected {
        let names = Wanted::Names(Contents::BYTES / parts.len().max(1));
        let delivered = Mutex::new(vec![None; parts.len()]);
        let (this, delivered) = (&self, &delivered);
        // Each machine copies its parts to the next, so that no link or disk gets more than its share.
        let ring = &BTreeSet::from_iter(parts.iter().map(|&(machine, _)| machine));
        let turns = &Semaphore::new(AT_ONCE.max(ring.len()));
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
        let mut copied = match try_join_all(parts.iter().copied().enumerate().map(collect)).await {
            Ok(copied) => copied,
            Err((instance, error)) => return Collected::Failed(instance, error),
        };
        let mut last = Coverage::default();
        copied.iter().for_each(|(.., coverage)| last.add(coverage.clone()));
        let own_error = copied.first().and_then(|(_, contents, _)| contents.error.clone());
        // The first parts may have lost their copies while the last got theirs, and the early ones long before.
        let (leader, mut failing_since, mut has_said_so) = (&self.leader, None, false);
        loop {
            let mut is_overdue = || failing_since.get_or_insert_with(Instant::now).elapsed() > self.patience;
            let (named, unsaved) = self.early_parts(&given_up);
            leader.reread(unsaved.clone(), self.copies).await;
            let gap = self.tally.gap(leader, &named, last.clone()).await;
            if !gap.files.is_empty() {
                let awaited = match leader.fetch_lost(self.run, &gap.unread).await {
                    Ok(true) if is_overdue() => return Collected::Short(gap),
                    Ok(true) => continue,
                    Ok(false) if gap.unread.iter().all(|&part| leader.live.lock().is_gone(part)) => None,
                    Ok(false) => Some("machines with early exports that are out of reach".into()),
                    Err(error) => Some(format!("its store, which may have early exports that are lost: {error}")),
                };
                if let Some(awaited) = awaited.as_ref().filter(|_| !is_overdue()) {
                    if !std::mem::replace(&mut has_said_so, true) {
                        self.log(format!("it waits for {awaited}"));
                    }
                    sleep(RETRY).await;
                    continue;
                }
                let can_be_redone = gap.unread.is_empty() || gap.unread.iter().any(|part| unsaved.contains(part));
                if awaited.is_some() || can_be_redone || !self.accepts_losses {
                    return Collected::Short(gap);
                }
                copied[0].1.error = Some(Vec::from_iter([gap.loss()].into_iter().chain(own_error.clone())).join("\n"));
            }
            let superfluous = BTreeSet::from_iter(gap.unread);
            let all = Vec::from_iter(copied.iter().map(|(pinned, ..)| pinned.blob).chain(&named - &superfluous));
            let failed = leader.recount(&all, self.copies).await;
            if let Some(view) = to_store.take_if(|_| failed.is_empty()) {
                let (parts, contents) =
                    copied.iter().map(|(pinned, contents, _)| (pinned.blob, contents.clone())).unzip();
                let ending = Ending { contents, ..Ending::new(Outcome::Complete, view, parts) };
                leader.store_results(self.run, ending, &named - &superfluous).await;
                continue;
            }
            if failed.is_empty() {
                let whole = copied.into_iter().map(|(pinned, contents, _)| (pinned, contents));
                return Collected::Whole(whole.collect(), superfluous);
            }
            for (blob, why) in failed {
                match (copied.iter().position(|(pinned, ..)| pinned.blob == blob), why) {
                    (Some(place), _) => match collect((place, parts[place])).await {
                        Ok(again) => copied[place] = again,
                        Err((instance, error)) => return Collected::Failed(instance, error),
                    },
                    (None, Uncopied::Short(why)) if self.has_machines() && is_overdue() => {
                        return Collected::Uncopied(why);
                    }
                    (None, _) => {}
                }
            }
            sleep(RETRY).await;
        }
    }

    /// The run's early parts but for those `given_up`, and those of them that could be computed again.
    fn early_parts(&self, given_up: &BTreeSet<Blob>) -> (BTreeSet<Blob>, Vec<Blob>) {
        let parts = |run: &Run| {
            (&run.early_parts - &(given_up & &run.unsaved_parts), Vec::from_iter(&run.unsaved_parts - given_up))
        };
        self.leader.group.peek(|registry| registry.runs.get(&self.run).map(parts)).unwrap_or_default()
    }

    /// Whether enough machines work for the copies. If not, the run waits for one, and its log says so.
    fn has_machines(&self) -> bool {
        let has_enough = self.leader.with(|live, registry| {
            let copies = required(registry, self.copies);
            live.keepers(registry, copies).count() >= copies
        });
        if !self.lacks_machines.swap(!has_enough, Ordering::Relaxed) && !has_enough {
            self.log(format!("its results wait for {} machines that are up and take work", self.copies));
        }
        has_enough
    }

    fn log(&self, text: String) {
        self.leader.log_for(self.run, text);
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
                if leader.live.lock().spared.claim(blob.hash, self.claim(blob)) {
                    self.adopted.lock().insert(blob);
                }
                answer = ask(Ask::Adopt(self.claim(blob), blob, wanted)).await?;
            }
            if let Some(Answer::Adopted(blob, contents, coverage)) = answer {
                let _pinned = Pinned::new(leader, blob);
                leader.live.lock().files.confirmed(machine, blob);
                let _turn = turns.acquire().await;
                let has_company = self.has_machines();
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

    fn claim(&self, part: Blob) -> Claim {
        Claim { run: self.run, receipt: self.spec.receipt(part) }
    }

    /// Deletes the parts that the run's ending, which has just been committed, doesn't name.
    pub fn delete_leftovers(&self) {
        let adopted = std::mem::take(&mut *self.adopted.lock());
        self.leader.with(|live, registry| {
            let named = HashSet::from_iter(registry.runs.get(&self.run).into_iter().flat_map(Run::needs));
            let leftovers = &adopted - &named;
            leftovers.iter().for_each(|&part| live.spared.withdraw(part, self.claim(part)));
            live.delete_unneeded(registry, leftovers);
        });
    }
}
