//! Bringing a run's stored work into the cluster, before it gets a coordinator.
//!
//! The machines that the queue has allotted fetch the parts of the save. The stored record then gets those machines, and
//! the run goes on like any that is resumed. Stored results complete the run at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::{join_all, try_join_all};
use ledgerline_api::RunId;
use ledgerline_api::options::random;
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{MachineId, Outcome, Process, Record, State, View};
use ledgerline_core::NodeId;
use ledgerline_queue::Allotment;
use ledgerline_registry::session::{Claim, Down, Keep};
use ledgerline_registry::store::{Errand, Part, RunStore, StoreEdit, Stored};
use ledgerline_registry::{Edit, Ending, Log, Registry, Spec};
use ledgerline_stores::{Error, Generation, Manifest, Place, Result};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::{Contents, Errands, Work, earlier, failure, in_turns, refuse_to_drop};
use crate::files::{Pinned, rank};
use crate::runner::Input;
use crate::sessions::Session;
use crate::{Leader, Live};

/// How often a store that answers is asked for the same work, at the least.
const TRIES: u32 = 4;
/// A run that waits for its store tries its own disks again after this long, since a broken link may have been mended. The
/// pause doubles, four times at most.
const OWN_DISKS_AFTER: Duration = Duration::from_secs(20);

/// How a run's tries to fetch have gone.
#[derive(Default)]
pub(super) struct Fetches {
    /// The boots of the agents that were up when the run last fetched.
    fetched_among: BTreeSet<u64>,
    /// The same for when a fetch last failed.
    failed_among: Option<BTreeSet<u64>>,
    /// When the run's own disks are next worth a try, and how many they have had since.
    own_due: Option<Instant>,
    own_tries: u32,
    /// Since when they have failed although the leader could read the store.
    failing_since: Option<Instant>,
    /// How often the work of each generation could not be fetched.
    failures: BTreeMap<Generation, u32>,
    /// The machines on which that happened.
    shunned: BTreeSet<MachineId>,
}

/// Stored work that is on the machines, and not yet in the registry.
struct Fetched {
    edit: StoreEdit,
    /// How the run ends, if the store has results.
    ending: Option<Box<Ending>>,
    files: Vec<Pinned>,
}

impl Fetched {
    const NOTHING: Self = Self { edit: StoreEdit::MustFetch(false), ending: None, files: Vec::new() };

    /// The run fails, and fetches again if it is resumed. One with a save of its `own` goes back to its disks instead, and
    /// names the tiles that they lack.
    fn failure(error: String, own: Option<&Record>) -> Self {
        match own {
            Some(_) => Self::NOTHING,
            None => Self {
                edit: StoreEdit::MustFetch(true),
                ending: Some(failure(error, View::default())),
                files: Vec::new(),
            },
        }
    }
}

/// One try to fetch one manifest.
struct Fetch<'a> {
    leader: &'a Arc<Leader>,
    errands: Errands<'a>,
    spec: &'a Spec,
    /// The run's own, if that is known.
    software: Option<&'a [String]>,
    manifest: &'a Manifest,
    /// A machine for each of the run's nodes.
    machines: &'a [Arc<Session>],
}

impl Live {
    /// Whether a run has stalled for work that its store has. That happens if a machine is lost before the fetched parts have
    /// their second copies, or after a restore. A second time, with the same agents up, it stalls for some other reason.
    pub(crate) fn can_fetch_again(&self, registry: &Registry, id: RunId, view: &View) -> bool {
        let is_stored = || {
            let run = registry.runs.get(&id)?;
            let (stored, record) = (run.stored()?, run.record()?);
            Some(stored.save.is_none_or(|save| Some(save) == record.save()) || stored.tasks >= record.floor())
        };
        (view.state == State::Stalled && !view.missing_tiles.is_empty())
            && is_stored() == Some(true)
            && self.stores.get(&id).is_none_or(|keeper| keeper.fetches.fetched_among != self.boots())
    }

    fn boots(&self) -> BTreeSet<u64> {
        self.sessions().map(|session| session.profile.boot).collect()
    }
}

impl Leader {
    /// Stands in for a run's runner until its stored work is here, and then has it launched anew.
    pub(crate) async fn fetch_first(
        self: &Arc<Self>,
        id: RunId,
        allotment: &Allotment,
        mut inputs: mpsc::UnboundedReceiver<Input>,
    ) {
        let Some(view) = self.live.lock().runs.get(&id).map(|active| Box::new(active.view.clone())) else { return };
        let stopped = async {
            loop {
                match inputs.recv().await? {
                    Input::Cancel => {
                        let ending = Ending::new(Outcome::Cancelled, *view.clone(), Vec::new());
                        return Some(Edit::End(id, ending.into(), Log::default()));
                    }
                    Input::GiveWay(_) => return Some(Edit::Requeue(id, view.clone(), Log::default())),
                    _ => {}
                }
            }
        };
        let fetched = tokio::select! {
            Ok(fetched) = self.try_to_fetch(id, allotment) => {
                fetched.ok_or_else(|| Some(Edit::Requeue(id, view.clone(), Log::default())))
            }
            edit = stopped => Err(edit),
        };
        let (last, _files) = match fetched {
            Ok(Fetched { edit, ending, files }) => {
                self.commit(Edit::Store(id, edit)).await;
                join_all(files.iter().map(|file| self.give_receipts(id, file.blob))).await;
                (ending.map(|ending| Edit::End(id, ending, Log::default())), files)
            }
            Err(None) => return,
            Err(edit) => (edit, Vec::new()),
        };
        if let Some(edit) = last {
            self.commit(edit).await;
            self.retire(id);
        } else {
            self.relaunch(id, allotment);
        }
        self.live.lock().files.touch();
    }

    /// Passes a run between its runner and [`Leader::fetch_first`]. It keeps its place, since the queue may lack room for it.
    pub(crate) fn relaunch(self: &Arc<Self>, id: RunId, allotment: &Allotment) {
        self.with(|live, registry| {
            live.runs.remove(&id);
            if let Some(run) = registry.runs.get(&id).filter(|run| run.is_under_way()) {
                let machines = live.sessions().filter(|session| session.may_have(id));
                machines.for_each(|session| session.send(Down::Close(id, Keep::Saves)));
                self.launch(live, registry, id, allotment, run.record());
            }
        });
        // This has a late `cancel` repeated.
        self.endings.send_replace(());
    }

    /// `None` means that the run must wait in the queue. It fails only if the run is gone.
    async fn try_to_fetch(self: &Arc<Self>, id: RunId, allotment: &Allotment) -> Result<Option<Fetched>> {
        let (store, spec, own) = self.look(id, |run| {
            Some((run.store.clone()?, run.spec.clone(), run.record().filter(|it| it.save().is_some()).cloned()))
        })?;
        while !self.live.lock().is_settled() {
            sleep(super::LOOK_EVERY).await;
        }
        let Some(machines) = self.machines_for(id, allotment) else { return Ok(None) };
        let fetched = self.fetch_best(id, &store, &spec, own.as_ref(), &machines).await;
        let mut live = self.live.lock();
        let (boots, keeper) = (live.boots(), live.keeper(id));
        let error = match fetched {
            Ok(fetched) => {
                keeper.fetches = Fetches { fetched_among: boots, ..Fetches::default() };
                (keeper.failures, keeper.error) = (0, None);
                return Ok(Some(fetched));
            }
            Err(error) => error,
        };
        if keeper.fetches.failed_among.is_none() {
            self.log_for(
                id,
                format!("can't fetch from {} for now, so the run waits in the queue: {error}", store.place),
            );
        }
        // A run that has been under way here may have got the machines with its save back.
        let (pause, has_own) = (keeper.failed(&error, store.every), own.is_some());
        let (own_due, fetches) = (keeper.fetches.own_due, &mut keeper.fetches);
        let is_due = move || own_due.is_some_and(|due| due <= Instant::now());
        let has_new_machine =
            fetches.failed_among.replace(boots.clone()).is_none_or(|before| !boots.is_subset(&before));
        if has_own && (has_new_machine || is_due()) {
            fetches.own_due = Some(Instant::now() + OWN_DISKS_AFTER * (1 << fetches.own_tries.min(4)));
            fetches.own_tries += 1;
            return Ok(Some(Fetched::NOTHING));
        }
        let (leader, place) = (self.clone(), store.place.to_string());
        self.await_store(&mut live, id, (&place, &error), pause, move || {
            let may_be_back = has_own && (is_due() || !leader.live.lock().boots().is_subset(&boots));
            let (leader, store) = (leader.clone(), store.clone());
            async move { may_be_back || matches!(leader.manifests(id, &store).await, Ok(_) | Err(Error::RuledOut(_))) }
        });
        Ok(None)
    }

    /// Fetches the whole manifest with the most tasks. A run that has its `own` record takes no less than that record's work.
    async fn fetch_best(
        self: &Arc<Self>,
        id: RunId,
        store: &RunStore,
        spec: &Spec,
        own: Option<&Record>,
        machines: &[Arc<Session>],
    ) -> Result<Fetched> {
        let failing_since = self.live.lock().keeper(id).fetches.failing_since.take().unwrap_or_else(Instant::now);
        super::application::take_over_in(self.open_store(id, &store.place).await, store).await;
        let (place, mut unread) = (&store.place, None);
        let mut manifests = match self.manifests(id, store).await {
            Err(why @ Error::RuledOut(_)) => {
                return Ok(Fetched::failure(format!("can't fetch from {place}: {why}"), own));
            }
            manifests => manifests?,
        };
        // A store that was closed to the run from its submission holds another user's or another solver's saves.
        let takes_any_save = own.is_none() && (store.closed.is_none() || store.is_ousted);
        manifests.retain(|it| {
            takes_any_save
                || Contents::are_results(it)
                || store.stored.is_some_and(|stored| stored.generation == it.generation)
        });
        manifests.sort_by_cached_key(|it| !Contents::are_results(it));
        for manifest @ &Manifest { generation, tasks, .. } in &manifests {
            self.log_for(id, format!("fetching the work of {tasks} tasks from {place}"));
            let fetch = Fetch {
                leader: self,
                errands: Errands::new(id, place, generation),
                spec,
                software: store.software.as_deref(),
                manifest,
                machines,
            };
            let fetched = fetch.run(own).await;
            self.clear_docks(&fetch.errands).await;
            let Err(error) = fetched else { return fetched };
            let mut live = self.live.lock();
            let fetches = &mut live.keeper(id).fetches;
            fetches.shunned.extend(fetch.errands.failed.into_inner());
            let has_tried = *fetches.failures.entry(generation).and_modify(|it| *it += 1).or_insert(1) >= TRIES;
            let is_overdue = has_tried && failing_since.elapsed() > spec.options.stall_timeout;
            let why = format!("can't fetch from {place}: {error}");
            match error {
                Error::Damaged(_) => {}
                Error::Unreadable(_) if has_tried => unread = Some((why, error.clone(), is_overdue)),
                Error::Refused(_) => return Ok(Fetched::failure(why, own)),
                _ if is_overdue => return Ok(Fetched::failure(format!("{why}. Mend that, and resume the run"), own)),
                _ => {
                    fetches.failing_since = Some(failing_since);
                    return Err(error);
                }
            }
            self.log_for(id, format!("that work is passed over: {error}"));
        }
        if let Some((why, error, is_overdue)) = unread {
            if !is_overdue {
                self.live.lock().keeper(id).fetches.failing_since = Some(failing_since);
                return Err(error);
            }
            let advice = "Resume the run to try again, or submit it with --fresh to delete that work";
            return Ok(Fetched::failure(format!("{why}. {advice}"), own));
        }
        if manifests.is_empty() && own.is_none() && store.closed.is_none() {
            // The leader may have changed since the work was seen.
            self.confirm_store(&self.open_store(id, place).await?, place).await?;
        }
        self.log_for(id, format!("{place} has nothing whole to go on from"));
        Ok(Fetched::NOTHING)
    }

    /// Fetches those of a run's `lost` early parts that its store has whole, and says whether there were any.
    pub(crate) async fn fetch_lost(self: &Arc<Self>, id: RunId, lost: &[Blob]) -> Result<bool> {
        let open = self.look(id, |run| Some((run.store.clone().filter(|it| it.is_open())?, run.spec.clone())));
        let Some((store, spec)) = open.ok().filter(|_| !lost.is_empty()) else { return Ok(false) };
        let machines =
            &self.machines_for(id, &Allotment::new()).ok_or(Error::Failed("no machine takes work".into()))?;
        for manifest in &self.manifests(id, &store).await? {
            let errands = Errands::new(id, &store.place, manifest.generation);
            let fetch = Fetch { leader: self, errands, spec: &spec, software: None, manifest, machines };
            let stored = lost.iter().filter(|&&part| manifest.files.iter().any(|file| file.blob == part));
            let mut fetched = in_turns(machines.len(), stored.map(|&part| fetch.get_files(vec![part])).collect()).await;
            self.clear_docks(&fetch.errands).await;
            self.live.lock().keeper(id).fetches.shunned.extend(fetch.errands.failed.into_inner());
            fetched.retain(|it| !matches!(it, Err(Error::Damaged(_))));
            if !fetched.is_empty() {
                return fetched.into_iter().try_for_each(|it| it.map(drop)).map(|()| true);
            }
        }
        Ok(false)
    }

    /// Each node's machine, as a coordinator would place them. If those have all gone, any with cores will do.
    /// Those that have failed to fetch are left out, until all have.
    fn machines_for(&self, id: RunId, allotment: &Allotment) -> Option<Vec<Arc<Session>>> {
        self.with(|live, registry| {
            let mut usable = Vec::from_iter(live.working(registry).filter(|it| it.profile.size.cores > 0).cloned());
            let shunned = &mut live.keeper(id).fetches.shunned;
            if usable.iter().all(|session| shunned.contains(&session.id)) {
                shunned.clear();
            }
            usable.retain(|session| !shunned.contains(&session.id));
            usable.sort_by_key(|session| session.place);
            let share = |it: &Arc<Session>| vec![it.clone(); allotment.get(&it.id).map_or(0, |&nodes| nodes as usize)];
            let choices = [usable.iter().flat_map(share).collect(), usable];
            choices.into_iter().find(|machines| !machines.is_empty())
        })
    }

    pub(super) async fn manifests(&self, id: RunId, store: &RunStore) -> Result<Vec<Manifest>> {
        self.open_store(id, &store.place).await?.manifests(&store.claim).await
    }
}

/// How a run ends whose store has results of other Python packages. For a save, its coordinator finds that.
fn refusal(own: &[String], stored: &[String], place: &Place) -> Box<Ending> {
    let [own, stored] = [own, stored].map(|lines| BTreeSet::from_iter(lines.iter().map(String::as_str)));
    let error = format!(
        "the results in {place} come from another Python environment than this cluster's. They differ in {}. \
         Restore that environment, or choose another --store, or give --fresh",
        Vec::from_iter(&own ^ &stored).join(", ")
    );
    failure(error, View::default())
}

impl Fetch<'_> {
    async fn run(&self, own: Option<&Record>) -> Result<Fetched> {
        let &Manifest { generation, tasks, .. } = self.manifest;
        let (Contents { early_parts, lost_parts, withheld_parts, work }, options) =
            (Contents::of(self.manifest)?, &self.spec.options);
        let (mut blobs, mut parts, mut record, mut ending) = (early_parts.clone(), Vec::new(), None, None);
        let mut warning = None;
        match work {
            Work::Save { record: stored, parts: of_nodes } if own.is_none_or(|own| own.save() == stored.save()) => {
                (record, parts) = (Some(own.cloned().unwrap_or_else(|| stored.resumed())), of_nodes);
            }
            Work::Save { record: stored, parts: of_nodes } if own.is_some_and(|own| own.floor() == tasks) => {
                (record, parts) = (own.cloned().map(|own| own.with_save_of(*stored)), of_nodes);
            }
            Work::Save { record: stored, parts: of_nodes } if own.is_some_and(|own| own.floor() < tasks) => {
                (record, parts) = (Some(stored.resumed()), of_nodes);
            }
            Work::Save { .. } => return Err(Error::Damaged("the run has a later save".into())),
            Work::Results { software, .. }
                if !software.is_empty()
                    && !self.software.is_some_and(|own| Process::has_same_packages(own, &software)) =>
            {
                let ending = self.software.map(|own| refusal(own, &software, self.errands.place));
                return Ok(Fetched { edit: StoreEdit::MustProbe, ending, files: Vec::new() });
            }
            Work::Results { ending: mut stored, dump, trace, software }
                if (dump, trace) == (options.dump, options.trace) =>
            {
                let package = &self.spec.package;
                let own = package.pythons.as_ref().map_or(&package.provenance.release, |it| &it.release);
                warning = earlier::judge(&self.manifest.claim, &software, own, &mut stored.view);
                blobs.extend(&stored.parts);
                (stored.view.tasks_resumed, stored.view.counters.tasks_executed) = (tasks, 0);
                ending = Some(stored);
            }
            Work::Results { dump, trace, .. } => {
                refuse_to_drop(dump, trace, options)?;
                return Err(Error::Damaged("they are results without this run's --dump or --trace".into()));
            }
        }
        let get_part = |(node, part): (NodeId, Part)| self.errands.ask(self.home(node), Errand::GetPart(node, part));
        let nodes = 0..parts.len() as NodeId;
        // Each errand is awaited, even after a failure, so that none writes to a dock that has been cleared.
        let (got, files) =
            tokio::join!(join_all(nodes.clone().zip(parts).map(get_part)), self.get_files(blobs.into_iter().collect()));
        got.into_iter().try_for_each(|answer| answer.map(drop))?;
        let files = files?;

        let mut by_machine = BTreeMap::<_, Vec<_>>::new();
        nodes.clone().for_each(|node| by_machine.entry(self.home(node).id).or_default().push(node));
        let install =
            |nodes: Vec<NodeId>| self.errands.ask(self.home(nodes[0]), Errand::Install(nodes, self.spec.secret));
        try_join_all(by_machine.into_values().map(install)).await?;

        let homes = Vec::from_iter(nodes.map(|node| self.home(node).id));
        let record = record.map(|record| Box::new(record.elsewhere(&homes, u64::from_le_bytes(random()))));
        let stored =
            Stored { generation, save: record.as_ref().and_then(|it| it.save()), tasks, at: SystemTime::now() };
        ending.iter_mut().for_each(|ending| ending.at = stored.at);
        warning.into_iter().for_each(|line| self.leader.log_for(self.errands.run, line));
        if !withheld_parts.is_empty() {
            self.leader.commit(Edit::Store(self.errands.run, StoreEdit::Withheld(withheld_parts))).await;
        }
        Ok(Fetched { edit: StoreEdit::Fetched(stored, &early_parts | &lost_parts, record), ending, files })
    }

    /// The save may have more nodes than the run has now.
    fn home(&self, node: NodeId) -> &Session {
        &self.machines[usize::from(node) % self.machines.len()]
    }

    /// Fetches parts of the results, and gives them their copies.
    async fn get_files(&self, blobs: Vec<Blob>) -> Result<Vec<Pinned>> {
        let (leader, copies) = (self.leader, self.spec.options.copies.into());
        let stored = BTreeMap::from_iter(self.manifest.files.iter().map(|&file| (file.blob, file)));
        let get = async |blob: Blob| {
            let file = *stored.get(&blob).ok_or_else(|| Error::Damaged(format!("it lacks the file {blob}")))?;
            let (pinned, claim) =
                (Pinned::new(leader, blob), Claim { run: self.errands.run, receipt: self.spec.receipt(blob) });
            let home = self.machines.iter().min_by_key(|it| rank(blob, it.id)).expect("there is a machine");
            leader.live.lock().spared.claim(blob.hash, claim);
            self.errands.ask(home, Errand::GetFile(file, claim)).await?;
            leader.live.lock().files.confirmed(home.id, blob);
            Ok(pinned)
        };
        let machines = BTreeSet::from_iter(self.machines.iter().map(|it| it.id)).len();
        let pinned = in_turns(machines, blobs.iter().copied().map(get).collect()).await;
        let pinned = pinned.into_iter().collect::<Result<Vec<_>>>()?;
        if !leader.recount(&blobs, copies).await.is_empty() {
            return Err(Error::Failed("too few machines can hold copies of its results".into()));
        }
        Ok(pinned)
    }
}
