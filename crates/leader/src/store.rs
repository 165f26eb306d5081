//! Runs' stores outside the cluster: deciding when to write to them.
//!
//! This looks only at the registry, and so serves stopped and complete runs too. No coordinator knows of a store.

mod application;
mod away;
mod earlier;
mod fetch;
mod lookout;
mod parts;
mod race;
mod relay;
mod salvage;
mod stops;
mod upload;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::{StreamExt, stream};
use ledgerline_api::RunId;
use ledgerline_api::options::RunOptions;
use ledgerline_api::store::StoreView;
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{Cause, MachineId, Outcome, Record, View};
use ledgerline_registry::session::{Answer, Ask};
use ledgerline_registry::store::{Errand, Part, RunStore, StoreEdit};
use ledgerline_registry::{Debt, Edit, Ending, Registry, Run};
use ledgerline_stores::{Error, Generation, Manifest, Place};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::DropGuard;
use tokio_util::task::AbortOnDropHandle;

pub use self::application::take_over;
pub use self::relay::through;
pub use self::salvage::StoredResults;
use self::stops::Warning;
use super::sessions::Session;
use super::{Leader, Live};

const FILES_AT_ONCE: usize = 16;
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The pause after a failure doubles from the first of these up to the second, or up to `--store-every`. On notice it stays short.
const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// What a manifest's files are for. It is stored by field name, as the registry is.
#[derive(Serialize, Deserialize)]
struct Contents {
    early_parts: BTreeSet<Blob>,
    /// The run's other early parts, which were lost before they could be stored. Others may have their bytes.
    #[serde(default)]
    lost_parts: BTreeSet<Blob>,
    /// Those of both that the record [withholds](Record::withholds), by their numbers.
    #[serde(default)]
    withheld_parts: BTreeMap<u64, Blob>,
    work: Work,
}

#[derive(Serialize, Deserialize)]
enum Work {
    /// With each node's part, in order.
    Save { record: Box<Record>, parts: Vec<Part> },
    /// With the two options that change what the parts hold, and the Python packages that computed them.
    Results { ending: Box<Ending>, dump: bool, trace: bool, software: Vec<String> },
}

impl Contents {
    fn are_results(manifest: &Manifest) -> bool {
        Self::of(manifest).is_ok_and(|contents| matches!(contents.work, Work::Results { .. }))
    }

    fn of(manifest: &Manifest) -> Result<Self, Error> {
        Self::deserialize(&manifest.contents).map_err(|error| Error::Damaged(error.to_string()))
    }
}

/// Refuses a run whose results would replace stored ones that hold more.
fn refuse_to_drop(dump: bool, trace: bool, options: &RunOptions) -> Result<(), Error> {
    let dropped = [(dump && !options.dump, "--dump"), (trace && !options.trace, "--trace")];
    let Some((_, option)) = dropped.into_iter().find(|&(is_dropped, _)| is_dropped) else { return Ok(()) };
    Err(Error::Refused(format!(
        "it holds results with {option}. Give that too, or choose another --store, or give --fresh to delete them"
    )))
}

/// What is to be stored.
enum Load {
    /// The run's latest save.
    Save,
    /// With the early parts that they need.
    Results(Box<Ending>, BTreeSet<Blob>),
    /// Word that no run may go on from what is stored.
    Finding(String),
}

/// What the leader knows of one run's store, beyond the registry.
#[derive(Default)]
pub struct StoreWatch {
    /// Dropping this ends the upload under way.
    upload: Option<DropGuard>,
    /// Counts the uploads, to tell one that was replaced.
    uploads: u64,
    /// While this is locked, no later save commits.
    pin: Arc<tokio::sync::Mutex<()>>,
    /// Whether this leader has seen to the run's first claim.
    claims: bool,
    failures: u32,
    retry_at: Option<Instant>,
    error: Option<String>,
    /// Why the last upload could not delete what it replaced.
    undeleted: Option<String>,
    away: Option<away::Away>,
    /// The run's saved tasks, for each time that it was sent back for a server that the leader did not find away.
    unexplained: Vec<u64>,
    fetches: fetch::Fetches,
    /// The look at the store of a run that lacks tiles.
    lookout: Option<AbortOnDropHandle<Option<()>>>,
    /// The machines that have failed in an upload, or were overtaken, and have won no race since. They are asked last.
    shunned: BTreeSet<MachineId>,
    /// Since when the uploads have found an early part out of reach.
    lacks_part_since: Option<Instant>,
    heeded: BTreeSet<Warning>,
    /// When a command last began to wait for the upload of the run, which has ended.
    awaited_since: Option<Instant>,
}

impl StoreWatch {
    /// Forgets what held only until the run ended, or until it was resumed.
    fn follow(&mut self, run: &Run) {
        match run.ending() {
            Some(_) => (self.away, self.unexplained, self.fetches) = Default::default(),
            None => self.awaited_since = None,
        }
    }

    /// Returns the pause before the next try.
    fn failed(&mut self, error: &Error, every: Duration) -> Duration {
        let pause = (SHORTEST_PAUSE * (1 << self.failures.min(8))).min(every).min(LONGEST_PAUSE);
        self.failures = self.failures.saturating_add(1);
        (self.error, self.retry_at) = (Some(error.to_string()), Some(Instant::now() + pause));
        pause
    }
}

fn failure(error: String, view: View) -> Box<Ending> {
    Ending::new(Outcome::Failed { error, cause: Cause::Other, missing_tiles: Vec::new() }, view, Vec::new()).into()
}

impl Load {
    fn of(run: &Run) -> Option<Self> {
        Some(match run.debt()? {
            Debt::Save => Self::Save,
            Debt::Results(ending) => Self::Results(ending.clone().into(), run.early_parts.clone()),
            Debt::Finding(finding) => Self::Finding(finding.into()),
        })
    }
}

/// The time comes from the registry, so that changes of leader can't put an upload off. A clock that has gone back makes
/// one due.
fn is_time(run: &Run, store: &RunStore) -> bool {
    let since = store.stored.map(|stored| stored.at).or(run.started).unwrap_or(run.submitted);
    run.ending().is_some() || SystemTime::now().duration_since(since).map_or(true, |passed| passed >= store.every)
}

impl Live {
    fn keeper(&mut self, id: RunId) -> &mut StoreWatch {
        self.stores.entry(id).or_default()
    }

    /// The lock to wait for before a save of this run commits, if the one before is being set aside.
    pub(super) fn pin_on_save(&self, id: RunId) -> Option<Arc<tokio::sync::Mutex<()>>> {
        Some(&self.stores.get(&id)?.pin).filter(|pin| pin.try_lock().is_err()).cloned()
    }

    pub(super) fn store_view(&self, id: RunId, run: &Run) -> Option<StoreView> {
        let RunStore { place, stored, closed, .. } = &**run.store.as_ref()?;
        let has_results = stored.is_some_and(|stored| stored.save.is_none());
        Some(StoreView {
            place: place.clone(),
            tasks: stored.map_or(0, |stored| stored.tasks),
            has_results,
            backlog: self.backlog(id, run),
            error: closed.clone().filter(|_| !has_results).or_else(|| self.stores.get(&id)?.error.clone()),
            undeleted: self.stores.get(&id).and_then(|keeper| keeper.undeleted.clone()),
        })
    }
}

/// Where errands go: one generation of a run's store.
struct Errands<'a> {
    run: RunId,
    place: &'a Place,
    generation: Generation,
    /// The machines that have been given one, and those on which one has failed.
    asked: Mutex<BTreeSet<MachineId>>,
    failed: Mutex<BTreeSet<MachineId>>,
}

impl<'a> Errands<'a> {
    fn new(run: RunId, place: &'a Place, generation: Generation) -> Self {
        Self { run, place, generation, asked: Mutex::default(), failed: Mutex::default() }
    }

    async fn ask(&self, session: &Session, errand: Errand) -> Result<Answer, Error> {
        let name = &session.profile.name;
        self.asked.lock().insert(session.id);
        let error = match session.ask(Ask::Store(self.run, self.place.clone(), self.generation, errand)).await {
            Some(Ok(Answer::Torn(why))) => return Err(Error::Damaged(why)),
            Some(Ok(Answer::Unreadable(why))) => Error::Unreadable(format!("{name}: {why}")),
            Some(Ok(answer)) => return Ok(answer),
            Some(Err(why)) => Error::Failed(format!("{name}: {why}")),
            None => Error::Failed(format!("{name} is out of reach")),
        };
        self.failed.lock().insert(session.id);
        Err(error)
    }
}

/// Awaits all of these errands, a few for each of the `machines` at a time, since each holds a file open there.
async fn in_turns<T>(machines: usize, errands: Vec<impl Future<Output = T>>) -> Vec<T> {
    stream::iter(errands).buffer_unordered(FILES_AT_ONCE * machines.max(1)).collect().await
}

impl Leader {
    pub(super) async fn tend_stores(self: &Arc<Self>) {
        loop {
            sleep(LOOK_EVERY).await;
            self.with(|live, registry| live.is_settled().then(|| self.begin_due_uploads(live, registry)));
        }
    }

    fn begin_due_uploads(self: &Arc<Self>, live: &mut Live, registry: &Registry) {
        live.stores.retain(|id, _| registry.runs.contains_key(id));
        live.stores.iter_mut().for_each(|(id, keeper)| keeper.follow(&registry.runs[id]));
        let going = Vec::from_iter(live.on_notice().cloned());
        for (&id, run) in &registry.runs {
            if application::unproved_store(run).is_some() && !std::mem::replace(&mut live.keeper(id).claims, true) {
                self.spawn(self.clone().take_over_later(id));
            }
            self.tend_lookout(live, id, run);
            let Some((store, load)) = run.store.as_ref().zip(Load::of(run)) else { continue };
            let warnings = BTreeSet::from_iter(going.iter().filter_map(|session| live.warning(id, run, session)));
            let keeper = live.keeper(id);
            let is_free = keeper.upload.is_none() && keeper.retry_at.is_none_or(|at| at <= Instant::now());
            if is_free && (is_time(run, store) || !warnings.is_subset(&keeper.heeded)) {
                drop(self.begin_upload(keeper, id, RunStore::clone(store), load, warnings));
            }
        }
    }

    /// It replaces any upload under way. The channel closes when it is over.
    fn begin_upload(
        self: &Arc<Self>,
        keeper: &mut StoreWatch,
        id: RunId,
        store: RunStore,
        load: Load,
        warnings: BTreeSet<Warning>,
    ) -> oneshot::Receiver<()> {
        let (leader, ends, (over, is_over)) = (self.clone(), self.over.child_token(), oneshot::channel());
        (keeper.upload, keeper.uploads) = (Some(ends.clone().drop_guard()), keeper.uploads + 1);
        let number = keeper.uploads;
        tokio::spawn(ends.run_until_cancelled_owned(async move {
            let (_over, place) = (over, &store.place);
            let what = if matches!(load, Load::Results(..)) { "the results" } else { "a save" };
            let failure = match leader.upload(id, &store, load).await {
                Ok(edit) => {
                    if let StoreEdit::Stored(stored) = &edit {
                        leader.log_for(id, format!("stored {what} of {} tasks in {place}", stored.tasks));
                    }
                    leader.commit(Edit::Store(id, edit)).await;
                    None
                }
                Err(why @ Error::TakenOver) => {
                    leader.log_for(id, format!("{why}, so this run goes on without {place}"));
                    leader.commit(Edit::Store(id, StoreEdit::Ousted)).await;
                    None
                }
                Err(error) => Some(error),
            };
            let mut live = leader.live.lock();
            let Some(keeper) = live.stores.get_mut(&id).filter(|keeper| keeper.uploads == number) else { return };
            if let Some(error) = failure {
                if keeper.error.is_none() {
                    leader.log_for(id, format!("can't store {what} in {place} for now: {error}"));
                }
                keeper.failed(&error, if warnings.is_empty() { store.every } else { SHORTEST_PAUSE });
            } else {
                (keeper.failures, keeper.error, keeper.heeded) = (0, None, warnings);
                keeper.fetches = fetch::Fetches::default();
            }
            keeper.upload = None;
        }));
        is_over
    }

    /// Tries once to store the results of a run that is about to be complete. After the stall timeout, or a failure, that
    /// goes on behind its back.
    pub(super) async fn store_results(self: &Arc<Self>, id: RunId, ending: Ending, early_parts: BTreeSet<Blob>) {
        let load = Load::Results(ending.into(), early_parts);
        let begun = self.with(|live, registry| {
            let run = registry.runs.get(&id)?;
            let store = RunStore::clone(run.store.as_ref().filter(|store| store.is_open())?);
            let is_over = self.begin_upload(live.keeper(id), id, store, load, BTreeSet::new());
            Some(timeout(run.spec.options.stall_timeout, is_over))
        });
        futures_util::future::OptionFuture::from(begun).await;
    }
}
