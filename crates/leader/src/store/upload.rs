//! One upload to a run's store. The machines write the files that they have, and the leader then writes the manifest.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::SystemTime;

use futures_util::future::join_all;
use ledgerline_api::RunId;
use ledgerline_blobs::Blob;
use ledgerline_coordinator::Record;
use ledgerline_registry::session::Ask;
use ledgerline_registry::store::{Errand, RunStore, StoreEdit, Stored};
use ledgerline_registry::{Ending, Run};
use ledgerline_stores::{Error, File, Replaces, Result, Upload};
use tokio::time::{Instant, sleep};

use super::parts::Shipping;
use super::{Contents, Errands, LOOK_EVERY, Load, Work, in_turns};
use crate::Leader;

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

impl Known {
    fn file(&self, blob: Blob) -> Option<File> {
        self.free.get(&blob).or(self.of_spare.get(&blob)).copied()
    }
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
        // Each try has a generation of its own, since the machines that one has left behind may still be at work.
        loop {
            let upload = outside.begin(&store.claim).await?;
            let shipping = Shipping::new(self, Errands::new(id, &store.place, upload.generation));
            let filled =
                shipping.outdated.run_until_cancelled(self.fill(&upload, &shipping, store, results.clone())).await;
            self.tidy_up(&shipping.errands);
            if let Some(Ok(stored)) = filled {
                return Ok(StoreEdit::Stored(stored));
            }
            // The next upload deletes what this leaves.
            let _ = upload.abandon().await;
            filled.transpose()?;
        }
    }

    /// Stores these `results` with their early parts, or else the run's latest save.
    async fn fill(
        self: &Arc<Self>,
        upload: &Upload,
        shipping: &Shipping<'_>,
        store: &RunStore,
        results: Option<(Box<Ending>, BTreeSet<Blob>)>,
    ) -> Result<Stored> {
        let (id, known) = (shipping.errands.run, known_files(upload, store).await?);
        // Keys that may write and not delete still get their saves stored.
        let _ = upload.make_room().await;

        let (save, tasks, mut files, contents);
        if let Some((mut ending, early_parts)) = results {
            let blobs = BTreeSet::from_iter(early_parts.iter().chain(&ending.parts).copied());
            (save, tasks) = (None, ending.view.tasks_done);
            if let Some(generation) = holder_of_results(upload, store, &blobs).await? {
                return Ok(Stored { generation, save, tasks, at: SystemTime::now() });
            }
            let (spec, submitted) = self.look(id, |run| Some((run.spec.clone(), run.submitted)))?;
            ending.view.earlier_seconds += ending.at.duration_since(submitted).unwrap_or_default().as_secs_f64();
            files = self.put_lacking(shipping, &blobs, &known).await?;
            self.renew(shipping, &mut files, &known, 0).await;
            let work = Work::Results {
                ending,
                dump: spec.options.dump,
                trace: spec.options.trace,
                software: store.software.clone().unwrap_or_default(),
            };
            contents = Contents { early_parts, lost_parts: BTreeSet::new(), withheld_parts: BTreeMap::new(), work };
        } else {
            let pin = self.live.lock().keeper(id).pin.clone();
            let pinned = pin.lock_owned().await;
            let (record, early_parts, withheld_parts) = self.look(id, |run| {
                let record = Box::<Record>::new(run.record()?.clone());
                Some((record, &run.early_parts - &run.unsaved_parts, run.withheld_parts.clone()))
            })?;
            let lost_parts = self.lost_among(id, &early_parts, &known)?;
            let early_parts = &early_parts - &lost_parts;
            // All errands are awaited, even after a failure, so that none takes the room again that is then given back.
            let (parts, early) =
                tokio::join!(shipping.put_save(&record, pinned), self.put_lacking(shipping, &early_parts, &known));
            let parts = parts?;
            files = early?;
            self.renew(shipping, &mut files, &known, REUSED_FOR).await;
            (save, tasks) = (record.save(), record.floor());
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
        Ok(Stored { generation: upload.generation, save, tasks, at: SystemTime::now() })
    }

    /// The parts that a save is stored without, so that a lost export costs no later work. Machines that are away are
    /// awaited for the stall timeout.
    fn lost_among(&self, id: RunId, parts: &BTreeSet<Blob>, known: &Known) -> Result<BTreeSet<Blob>> {
        let patience = self.look(id, |run| Some(run.spec.options.stall_timeout))?;
        let mut live = self.live.lock();
        let unstored = parts.iter().filter(|&&part| known.file(part).is_none());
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

    /// Notes who has failed, and empties the docks without waiting for that.
    fn tidy_up(&self, errands: &Errands<'_>) {
        let mut live = self.live.lock();
        live.keeper(errands.run).shunned.extend(errands.failed.lock().iter());
        for machine in errands.asked.lock().iter().filter_map(|&machine| live.session(machine).cloned()) {
            let clear = Ask::Store(errands.run, errands.place.clone(), errands.generation, Errand::Clear);
            self.spawn(async move { drop(machine.ask(clear).await) });
        }
    }

    pub(super) async fn clear_docks(&self, errands: &Errands<'_>) {
        let machines =
            Vec::from_iter(self.live.lock().sessions().filter(|it| errands.asked.lock().contains(&it.id)).cloned());
        join_all(machines.iter().map(|machine| errands.ask(machine, Errand::Clear))).await;
    }

    /// Awaits errands for these files, a few for each of their holders at a time.
    async fn for_files<T, F: Future<Output = T>>(&self, blobs: &BTreeSet<Blob>, errand: impl Fn(Blob) -> F) -> Vec<T> {
        let holders = self.with(|live, _| BTreeSet::from_iter(blobs.iter().flat_map(|&blob| live.files.holders(blob))));
        in_turns(holders.len(), blobs.iter().copied().map(errand).collect()).await
    }

    /// Gives a file in the store for each of these parts of the results, and writes only those that it lacks.
    async fn put_lacking(&self, shipping: &Shipping<'_>, blobs: &BTreeSet<Blob>, known: &Known) -> Result<Vec<File>> {
        let put = async |blob| match known.file(blob) {
            Some(file) => Ok(file),
            None => shipping.put_file(blob).await,
        };
        self.for_files(blobs, put).await.into_iter().collect()
    }

    /// Writes those of the `files` again that the spare save has too, or that have been `reused_for` so many generations. That
    /// only guards against rot, so it ends at a notice, and a file that no machine can give stays as it is.
    async fn renew(&self, shipping: &Shipping<'_>, files: &mut [File], known: &Known, reused_for: u64) {
        let generation = shipping.errands.generation;
        let is_due = |file: &&File| {
            file.generation < generation
                && (!known.free.contains_key(&file.blob) || generation >= file.generation + reused_for)
        };
        let (due, renewed) =
            (files.iter().filter(is_due).map(|file| file.blob).collect(), parking_lot::Mutex::new(HashMap::new()));
        let put = async |blob| _ = shipping.put_file(blob).await.map(|file| renewed.lock().insert(blob, file));
        tokio::select! {
            biased;
            () = async { while !shipping.is_hurried() { sleep(LOOK_EVERY).await } } => {}
            _ = self.for_files(&due, put) => {}
        }
        let renewed = renewed.into_inner();
        files.iter_mut().for_each(|file| *file = renewed.get(&file.blob).copied().unwrap_or(*file));
    }
}

/// The generation in which this very run has stored these results, if the registry has lost that.
async fn holder_of_results(upload: &Upload, store: &RunStore, blobs: &BTreeSet<Blob>) -> Result<Option<u64>> {
    let mut own = upload.manifests().await?.into_iter().filter(|it| it.claim.submission == store.claim.submission);
    let has_all = |files: &[File]| *blobs == files.iter().filter(|&&it| upload.finds(it)).map(|it| it.blob).collect();
    Ok(own.find(|it| Contents::are_results(it) && has_all(&it.files)).map(|it| it.generation))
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
