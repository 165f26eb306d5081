//! Holding the registry to its anchor, which no restored disk takes back in time.
//!
//! The anchor has what a client is about to learn before the client does. A leader reads it as it takes over, and before
//! it confirms work, since its own memory may have been put back too.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ledgerline_registry::{Change, Edit};
use ledgerline_stores::{Anchor, Place, Point};
use ledgerline_wire::confirmation::Confirmation;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::store::through;
use super::{Leader, log};

/// How often the anchor is looked at with no cause.
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// Clients are told of an anchor that is silent for this long, and for twice as long as its last answer took.
const SILENCE: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_secs(1);

/// What a leader knows of its anchor.
pub(super) struct Anchoring {
    place: Place,
    /// The progress that the anchor is known to have.
    kept: Mutex<Option<Progress>>,
    /// Why the last try failed, or that one takes too long.
    trouble: watch::Sender<Option<String>>,
    /// How long its last answers to a read and to a write took.
    took: [Mutex<Duration>; 2],
}

impl Anchoring {
    pub fn new(place: Place) -> Self {
        Self { place, kept: Mutex::default(), trouble: watch::Sender::default(), took: Default::default() }
    }

    /// Awaits a `call` to its end, which may be a minute away. Clients don't wait for that.
    async fn await_call<T>(
        &self,
        writes: bool,
        call: impl Future<Output = ledgerline_stores::Result<T>>,
    ) -> ledgerline_stores::Result<T> {
        let (began, mut call, took) = (Instant::now(), std::pin::pin!(call), &self.took[usize::from(writes)]);
        let patience = SILENCE.max(2 * *took.lock());
        let answer = match timeout(patience, &mut call).await {
            Ok(answer) => answer,
            Err(_) => {
                if self.trouble.borrow().is_none() {
                    self.report(format!("the anchor {} has not answered for {} s", self.place, patience.as_secs()));
                }
                call.await
            }
        };
        answer.inspect(|_| *took.lock() = began.elapsed())
    }

    fn report(&self, trouble: String) {
        if self.trouble.send_replace(Some(trouble.clone())).is_none() {
            log(format_args!("nothing is confirmed, since {trouble}"));
        }
    }
}

/// How far a registry has got.
#[derive(Clone, Copy, PartialEq)]
struct Progress {
    confirmed: Confirmation,
    /// How often it has started a run. Nobody waits for a start, but saves follow from it.
    starts: u64,
}

impl Progress {
    fn of([group, term, writer, index, by_term, by, starts]: Point) -> Self {
        Self { confirmed: Confirmation { group, entry: ((term, writer), index), by: (by_term, by) }, starts }
    }

    fn point(self) -> Point {
        let Confirmation { group, entry: ((term, writer), index), by } = self.confirmed;
        [group, term, writer, index, by.0, by.1, self.starts]
    }

    fn includes(self, other: Self) -> bool {
        let (own, others) = (self.confirmed, other.confirmed);
        own.group == others.group && own.entry >= others.entry && self.starts >= other.starts
    }
}

impl Leader {
    /// Compares the registry with the anchor, and brings that up to date. A leader that lacks confirmed work steps down.
    pub(super) async fn meet_anchor(&self) -> ledgerline_stores::Result<()> {
        let Some(anchoring) = &self.anchoring else { return Ok(()) };
        let (anchor, points) = anchoring.await_call(false, Anchor::read(&anchoring.place)).await?;
        let mut held = Vec::from_iter(points.into_iter().map(Progress::of));
        held.iter().for_each(|it| _ = self.group.witness(it.confirmed));
        self.confirm().await;
        let Some(own) = self.progress() else { return Ok(()) };
        held.retain(|it| it.confirmed.group == own.confirmed.group);
        let starts = held.iter().map(|it| it.starts).fold(own.starts, u64::max);
        if starts > own.starts {
            log(
                "the registry has gone back in time, to before some runs started. Those wait for machines that are down",
            );
            self.propose(Change::In(self.fencing_token, Edit::MissedStarts(starts))).await;
        }
        let own = Progress { starts, ..own };
        if !held.iter().any(|it| it.includes(own)) {
            held.retain(|&it| own.includes(it));
            held.sort_by_key(|it| (it.confirmed.entry, it.starts));
            // A listing that is under way may miss the new point, and must then find the one before.
            held.pop();
            let outdated = Vec::from_iter(held.into_iter().map(Progress::point));
            anchoring.await_call(true, anchor.add(own.point(), &outdated)).await?;
        }
        *anchoring.kept.lock() = Some(own);
        Ok(())
    }

    /// Tries [`Leader::meet_anchor`] until it works.
    pub(super) async fn until_anchor_is_met(&self) {
        let Some(anchoring) = &self.anchoring else { return };
        while let Err(error) = self.meet_anchor().await {
            anchoring.report(error.to_string());
            sleep(RETRY).await;
        }
        anchoring.trouble.send_replace(None);
    }

    /// Whether the anchor is known to keep clients out.
    pub(super) fn is_anchor_away(&self) -> bool {
        self.anchoring.as_ref().is_some_and(|it| it.trouble.borrow().is_some())
    }

    /// A run that has failed or was cancelled has no coordinator. If its ending must wait for the anchor, it goes to the queue
    /// meanwhile, so that repairs look after its save. It does not start while the answer is held.
    pub(super) async fn set_down_while_anchor_is_away(&self, edit: &mut Edit) -> Option<Arc<()>> {
        let (Edit::End(id, ending, lines), Some(anchoring)) = (edit, &self.anchoring) else { return None };
        ending.resumable.then_some(())?;
        let mut trouble = anchoring.trouble.subscribe();
        tokio::select! {
            () = self.until_anchor_is_met() => return None,
            _ = trouble.wait_for(Option::is_some) => {}
        }
        let held = Arc::new(());
        self.with(|live, registry| {
            live.set_down.retain(|_, held| held.strong_count() > 0);
            registry.runs.get(id)?.is_under_way().then(|| live.set_down.insert(*id, Arc::downgrade(&held)))
        })?;
        let requeue = Edit::Requeue(*id, ending.view.clone().into(), std::mem::take(lines));
        self.propose(self.for_all_machines(Change::In(self.fencing_token, requeue))).await;
        self.retire(*id);
        Some(held)
    }

    /// Gives the `answer` once the anchor has all that it may show, or else says why the anchor fails.
    pub(super) async fn anchored<T>(&self, answer: impl Future<Output = Option<T>>) -> Option<Result<T, String>> {
        let Some(anchoring) = &self.anchoring else { return answer.await.map(Ok) };
        let answer = async {
            let answer = answer.await?;
            let kept = *anchoring.kept.lock();
            if self.progress().is_none_or(|own| kept.is_none_or(|kept| !kept.includes(own))) {
                self.over.run_until_cancelled(self.until_anchor_is_met()).await?;
            }
            Some(Ok(answer))
        };
        let mut trouble = anchoring.trouble.subscribe();
        tokio::select! {
            biased;
            Ok(why) = trouble.wait_for(Option::is_some) => why.clone().map(Err),
            answer = answer => answer,
        }
    }

    /// Keeps the anchor up to date while nobody asks, and notices when it answers again.
    pub(super) async fn tend_anchor(&self) {
        let Some(anchoring) = &self.anchoring else { return };
        let mut trouble = anchoring.trouble.subscribe();
        loop {
            drop(timeout(LOOK_EVERY, trouble.wait_for(Option::is_some)).await);
            self.until_anchor_is_met().await;
        }
    }

    /// Returns once the anchor has failed this leader for a while, and works for another voter, which had better lead.
    pub(super) async fn until_alone_without_anchor(&self) {
        let Some(anchoring) = &self.anchoring else { return std::future::pending().await };
        let mut trouble = anchoring.trouble.subscribe();
        loop {
            drop(trouble.wait_for(Option::is_some).await);
            if timeout(SILENCE, trouble.wait_for(Option::is_none)).await.is_ok() {
                continue;
            }
            let others = self.voters().into_iter().filter(|voter| voter.id != self.id);
            let others = Vec::from_iter(others.filter_map(|voter| self.live.lock().session(voter.id).cloned()));
            let views = others.into_iter().map(|voter| Anchor::works_in(through(voter, 0, &anchoring.place)));
            let works = timeout(SILENCE, FuturesUnordered::from_iter(views).any(std::future::ready)).await;
            // It may just have come back for all.
            if works == Ok(true) && timeout(SILENCE, self.until_anchor_is_met()).await.is_err() {
                return;
            }
        }
    }

    fn progress(&self) -> Option<Progress> {
        Some(Progress { confirmed: self.group.confirmation()?, starts: self.group.peek(|registry| registry.starts) })
    }
}
