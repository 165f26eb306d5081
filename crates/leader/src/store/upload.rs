//! One upload to a run's store. The machines write the files that they have, and the leader then writes the manifest.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use ledgerline_api::RunId;
use ledgerline_blobs::Blob;
use ledgerline_coordinator::Record;
use ledgerline_core::{NodeId, SaveId};
use ledgerline_registry::session::Answer;
use ledgerline_registry::store::{Errand, RunStore, StoreEdit, Stored};
use ledgerline_registry::{Ending, Run};
use ledgerline_stores::{Error, File, Replaces, Result, Upload};
use tokio::time::{Instant, sleep, timeout};

use super::{Contents, Errands, LOOK_EVERY, Load, Work, in_turns};
use crate::files::rank;
use crate::sessions::Session;
use crate::{Leader, Live};

/// The longest that a commit waits for the save before it to be set aside. A copy that is then overtaken fails its checks.
const LONGEST_PIN: Duration = Duration::from_secs(60);

/// After this many generations an early part is written again, so that rot in the store can't spoil every later save.
const REUSED_FOR: u64 = 12;

/// The files that the store has already.
#[derive(Default)]
struct Known {
    /// Those of the save that the run has last stored or fetched, which stays beside the new one.
    of_spare: HashMap<Blob, File>,
    /// Those that only the save before it has. The new save takes these over, so that no rotten file spoils two saves.
    free: HashMap<Blob, File>,
}

/// A save whose parts are in their machines' docks.
struct SetAside {
    record: Box<Record>,
    /// The exports of its tasks.
    early_parts: BTreeSet<Blob>,
    withheld_parts: BTreeMap<u64, Blob>,
    /// By node.
    machines: Vec<Arc<Session>>,
}

impl Leader {
    pub(super) async fn upload(self: &Arc<Self>, id: RunId, store: &RunStore, load: Load) -> Result<StoreEdit> {
        let outside = self.open_store(id, &store.place).await?;
        let results = match load {
            Load::Save => None,
            Load::Results(ending, early_parts) => Some((ending, early_parts)),
            Load::Finding(finding) => {
                outside.rule_out(&store.claim, finding).await?;
                return Ok(StoreEdit::RuledOut);
            }
        };
        let upload = outside.begin(&store.claim).await?;
        let stored = self.fill(&upload, id, store, results).await;
        if stored.is_err() {
            // The next upload deletes what this leaves.
            let _ = upload.abandon().await;
        }
        stored.map(StoreEdit::Stored)
    }

    /// Stores these `results` with their early parts, or else the run's latest save.
    async fn fill(
        self: &Arc<Self>,
        upload: &Upload,
        id: RunId,
        store: &RunStore,
        results: Option<(Box<Ending>, BTreeSet<Blob>)>,
    ) -> Result<Stored> {
        let known = known_files(upload, store).await?;
        // Keys that may write and not delete still get their saves stored.
        let _ = upload.make_room().await;

        let errands = &Errands::new(id, &store.place, upload.generation);
        let (save, tasks, mut files, contents);
        if let Some((mut ending, early_parts)) = results {
            let (spec, submitted) = self.look(id, |run| Some((run.spec.clone(), run.submitted)))?;
            ending.view.earlier_seconds += ending.at.duration_since(submitted).unwrap_or_default().as_secs_f64();
            (save, tasks) = (None, ending.view.tasks_done);
            files =
                self.put_files(errands, early_parts.iter().chain(&ending.parts).copied().collect(), &known, 0).await?;
            let work = Work::Results {
                ending,
                dump: spec.options.dump,
                trace: spec.options.trace,
                software: store.software.clone().unwrap_or_default(),
            };
            contents = Contents { early_parts, lost_parts: BTreeSet::new(), withheld_parts: BTreeMap::new(), work };
        } else {
            let SetAside { record, early_parts, withheld_parts, machines } = self.set_aside(errands).await?;
            let lost_parts = self.lost_among(id, &early_parts, &known)?;
            let early_parts = &early_parts - &lost_parts;
            let put_part = async |(node, machine): (NodeId, Arc<Session>)| match errands
                .ask(&machine, Errand::PutPart(node))
                .await?
            {
                Answer::Uploaded(part) => Ok(part),
                _ => Err(Error::Failed(format!("{} has named no files", machine.profile.name))),
            };
            let parts = join_all((0..).zip(machines).map(put_part));
            let (parts, early) = tokio::join!(parts, self.put_files(errands, early_parts.clone(), &known, REUSED_FOR));
            self.live.lock().keeper(id).shunned.clone_from(&errands.failed.lock());
            let parts = parts.into_iter().collect::<Result<Vec<_>>>()?;
            (save, tasks, files) = (record.save(), record.floor(), early?);
            files.extend(parts.iter().flat_map(|part| part.values()));
            contents = Contents { early_parts, lost_parts, withheld_parts, work: Work::Save { record, parts } };
        }
        let contents = serde_json::to_value(contents).expect("the registry's types serialise");
        let replaces = match save.is_none() && files.iter().all(|file| file.generation == upload.generation) {
            true => Replaces::All,
            false => Replaces::SavesBut(store.stored.map(|stored| stored.generation)),
        };
        let undeleted = upload.finish(tasks, files, contents, replaces).await?.map(|error| error.to_string());
        let before = std::mem::replace(&mut self.live.lock().keeper(id).undeleted, undeleted.clone());
        if let (None, Some(why)) = (before, undeleted) {
            self.log_for(id, format!("warning: {} {}", store.place, ledgerline_api::store::grows(&why)));
        }
        Ok(Stored { generation: errands.generation, save, tasks, at: SystemTime::now() })
    }

    /// The parts that a save is stored without, so that a lost export costs no later work. Machines that are away are
    /// awaited for the stall timeout.
    fn lost_among(&self, id: RunId, parts: &BTreeSet<Blob>, known: &Known) -> Result<BTreeSet<Blob>> {
        let patience = self.look(id, |run| Some(run.spec.options.stall_timeout))?;
        let mut live = self.live.lock();
        let unstored = parts.iter().filter(|it| !known.free.contains_key(it) && !known.of_spare.contains_key(it));
        let lost = BTreeSet::from_iter(unstored.copied().filter(|&part| live.out_of_reach(part).is_some()));
        let are_gone = lost.iter().all(|&part| live.is_gone(part));
        let since = &mut live.keeper(id).lacks_part_since;
        *since = (!are_gone).then(|| since.unwrap_or_else(Instant::now));
        Ok(if since.is_none_or(|since| since.elapsed() >= patience) { lost } else { BTreeSet::new() })
    }

    pub(super) fn look<T>(&self, id: RunId, at: impl FnOnce(&Run) -> Option<T>) -> Result<T> {
        let seen = self.group.peek(|registry| at(registry.runs.get(&id)?));
        seen.ok_or_else(|| Error::Failed("the run has moved on".into()))
    }

    /// Has the run's latest save copied to the docks. Meanwhile no later one commits, which would free its room, unless a
    /// machine on notice needs that one.
    async fn set_aside(&self, errands: &Errands<'_>) -> Result<SetAside> {
        let latest = |run: &Run| {
            let record = run.record().filter(|record| record.has_sure_save())?;
            Some((
                record.save()?,
                Box::new(record.clone()),
                &run.early_parts - &run.unsaved_parts,
                run.withheld_parts.clone(),
            ))
        };
        let pin = self.live.lock().keeper(errands.run).pin.clone();
        loop {
            let pinned = pin.lock().await;
            let (save, record, early_parts, withheld_parts) = self.look(errands.run, latest)?;
            let nodes = 0..record.saved_layout().nodes();
            let unpin = async {
                let _ = timeout(LONGEST_PIN, self.until_on_notice(errands.run)).await;
                drop(pinned);
                std::future::pending().await
            };
            let copied = tokio::select! {
                copied = join_all(nodes.map(|node| self.copy_part(errands, &record, save, node))) => copied,
                never = unpin => never,
            };
            let error = match copied.into_iter().collect() {
                Ok(machines) => return Ok(SetAside { record, early_parts, withheld_parts, machines }),
                Err(error) => error,
            };
            self.clear_docks(errands).await;
            if self.look(errands.run, latest)?.0 == save {
                return Err(error);
            }
        }
    }

    /// Returns once the run has a node on a machine that is on notice.
    async fn until_on_notice(&self, id: RunId) {
        let is_on_notice =
            |live: &Live| live.under_way(id).is_some_and(|run| live.on_notice().any(|it| run.uses(it.id)));
        while !is_on_notice(&self.live.lock()) {
            sleep(LOOK_EVERY).await;
        }
    }

    /// Returns the machine that has the copy: the owner's, or failing that a backup's.
    async fn copy_part(
        &self,
        errands: &Errands<'_>,
        record: &Record,
        save: SaveId,
        owner: NodeId,
    ) -> Result<Arc<Session>> {
        let mut error = Error::Failed(format!("no machine that is up has node {owner}'s save"));
        let mut disks = [&[owner], record.holders(owner)].concat();
        let shunned = self.live.lock().keeper(errands.run).shunned.clone();
        disks.sort_by_key(|&disk| record.machine(disk).is_some_and(|machine| shunned.contains(&machine)));
        for disk in disks {
            let Some(machine) = record.machine(disk).and_then(|it| self.live.lock().session(it).cloned()) else {
                continue;
            };
            match errands.ask(&machine, Errand::SetAside { save, owner, disk }).await {
                Ok(_) => return Ok(machine),
                Err(why) => error = why,
            }
        }
        Err(error)
    }

    pub(super) async fn clear_docks(&self, errands: &Errands<'_>) {
        let machines = Vec::from_iter(self.live.lock().sessions().filter(|it| it.may_have(errands.run)).cloned());
        join_all(machines.iter().map(|machine| errands.ask(machine, Errand::Clear))).await;
    }

    /// Stores these parts of the results. One that is [free](Known::free) is `reused_for` so many generations, and any that
    /// is `known` for as long as no machine can give it.
    async fn put_files(
        &self,
        errands: &Errands<'_>,
        blobs: BTreeSet<Blob>,
        known: &Known,
        reused_for: u64,
    ) -> Result<Vec<File>> {
        let put = async |blob: Blob| {
            let free = known.free.get(&blob).copied();
            if let Some(file) = free.filter(|file| errands.generation < file.generation + reused_for) {
                return Ok(file);
            }
            let mut holders =
                self.with(|live, _| Vec::from_iter(live.files.holders(blob).flat_map(|it| live.session(it).cloned())));
            holders.sort_by_key(|holder| rank(blob, holder.id));
            let mut error = Error::Failed("no machine that is up has one of the run's exports".into());
            for holder in holders {
                match errands.ask(&holder, Errand::PutFile(blob)).await {
                    Ok(_) => return Ok(File { generation: errands.generation, blob }),
                    Err(why) => error = why,
                }
            }
            free.or(known.of_spare.get(&blob).copied()).ok_or(error)
        };
        let holders = self.with(|live, _| BTreeSet::from_iter(blobs.iter().flat_map(|&blob| live.files.holders(blob))));
        in_turns(holders.len(), blobs.into_iter().map(put).collect()).await.into_iter().collect()
    }
}

/// A manifest with more tasks than the run's own may have been passed over as damaged.
async fn known_files(upload: &Upload, store: &RunStore) -> Result<Known> {
    let Some(own) = store.stored else { return Ok(Known::default()) };
    let mut manifests = upload.manifests().await?.into_iter().skip_while(|it| it.generation != own.generation);
    let [of_spare, mut free] = [(); 2].map(|()| {
        let files = manifests.next().into_iter().flat_map(|it| it.files).filter(|&file| upload.finds(file));
        HashMap::from_iter(files.map(|file| (file.blob, file)))
    });
    free.retain(|blob, file| of_spare.get(blob) != Some(file));
    Ok(Known { of_spare, free })
}
