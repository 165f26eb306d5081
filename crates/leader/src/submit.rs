//! Taking a submission into the queue.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::SystemTime;

use bytesize::ByteSize;
use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use ledgerline_api::options::{Priority, random};
use ledgerline_api::{Reply, Submission};
use ledgerline_blobs::Blob;
use ledgerline_coordinator::SaveEvery;
use ledgerline_registry::{Edit, Log, Registry, Run, Spec, Stage};

use super::copying::Uncopied;
use super::files::{AT_ONCE, COPIES, Pinned, machines_with_cores};
use super::token::Job;
use super::{Leader, Live, disks, drain, sizes, store};

const TEXT_BYTES: usize = 200;
/// The most runs that one owner may have in the queue. The registry holds them all in memory.
const QUEUED: usize = 10_000;

impl Leader {
    /// Confirms a submission once its files have their copies and a majority of the registry has it.
    pub(super) async fn submit(self: &Arc<Self>, owner: &str, submission: Submission) -> Result<Reply, String> {
        check(&submission)?;
        let (token, job) = (submission.token.clone(), Job::of(&submission));
        let place = submission.store.as_ref().map(|storing| storing.place.clone());
        let confirmed = || {
            self.group.peek(|registry| {
                let (run, fingerprint) = registry.submitted(owner, &token)?;
                let its_place = registry.runs.get(&run).map(|run| run.store.as_ref().map(|store| &store.place));
                Some(match job.is(fingerprint, registry.runs.get(&run).map(|run| &*run.spec)) {
                    true if let Some(other) = its_place.filter(|&it| it != place.as_ref()) => Err(format!(
                        "the token {token:?} already stands for run {run}, which has {}. A run's store can't be changed: \
                         cancel that run, and give another token",
                        other.map_or("no --store".into(), |place| format!("--store {place}"))
                    )),
                    true => Ok(Reply::Submitted(run)),
                    false => Err(format!("the token {token:?} already stands for run {run}, which is another job")),
                })
            })
        };
        if let Some(reply) = confirmed() {
            return reply;
        }
        if self.awaits_second_voter() {
            return Ok(Reply::Later(
                "the cluster needs a second machine, so that a run can survive the loss of one".into(),
            ));
        }
        let sources = submission.sources.clone();
        let application =
            submission.store.clone().map(|storing| self.application(storing, &submission.package, owner, &token));
        let mut run = self.with(|live, registry| admit(live, registry, owner, submission))?;
        if let Some(application) = &application
            && let Err(error) = application.check(&run.spec.options).await
        {
            return application.verdict(&error);
        }
        let misfit = |first, room| {
            let mut files = run.spec.package.files.iter().skip(first).filter(|file| !file.shared);
            let file = self.with(|live, registry| files.find(|file| live.lacks_room(registry, file.blob, room)))?;
            Some(format!("{} ({})", file.path.display(), ByteSize(file.blob.bytes)))
        };
        // The program comes first, and can't be given in another way.
        if let Some(file) = misfit(1, |disk| disk.total) {
            return Err(format!("no two machines have a disk that could hold {file}: give it with --shared"));
        } else if let Some(file) = misfit(disks::built_in_program(&run).is_some().into(), |disk| disk.free) {
            return Ok(Reply::Later(format!("no two machines have room for {file}: `ledgerline rm` frees some")));
        }
        self.with(|live, registry| live.check_room(registry, &run))?;
        let blobs = run.needs();
        let pinned = match self.take_inputs(&blobs, run.copies(), &sources).await {
            Ok(pinned) => pinned,
            Err(reply) => return Ok(reply),
        };
        let turn = OptionFuture::from(application.as_ref().map(|it| it.turn())).await;
        if let Some(application) = &application {
            match application.grant(&run.spec.options).await {
                Ok(store) => run.store = Some(store.into()),
                Err(error) => return application.verdict(&error),
            }
            // A slow store may have taken long enough for a machine to go.
            if !self.recount(&blobs, run.copies()).await.is_empty() {
                return Ok(Reply::Later("a file has lost a copy".into()));
            }
        }
        let store = run.store.clone();
        let (leader, edit) = (self.clone(), Edit::Submit(token.clone(), job.fingerprint(), run.into()));
        self.see_through(async move {
            leader.commit(edit).await;
            drop(pinned);
            leader.live.lock().spared.arrived(&blobs);
            OptionFuture::from(store.as_deref().map(store::take_over)).await;
            drop(turn);
            leader.requeue.notify_one();
        })
        .await;
        confirmed().unwrap_or_else(|| Ok(Reply::Later("the leader is changing".into())))
    }

    /// Gives a run's inputs their copies, from their holders or from the `sources` that a client has put them on. If it
    /// can't, it returns [`Reply::Lacking`] or [`Reply::Later`].
    pub(super) async fn take_inputs(
        self: &Arc<Self>,
        blobs: &[Blob],
        copies: usize,
        sources: &[SocketAddr],
    ) -> Result<Vec<Pinned>, Reply> {
        let hints = &self.with(|live, _| {
            live.spared.expect(blobs);
            live.files.bundle(blobs.iter().copied());
            Vec::from_iter(live.sessions().map(|it| it.profile.address).filter(|it| sources.contains(it)))
        });
        let copy = |blob: Blob| async move { self.replicate(blob, copies, hints).await.map_err(|why| (blob, why)) };
        let copied: Vec<_> =
            futures_util::stream::iter(blobs.to_vec()).map(copy).buffer_unordered(AT_ONCE).collect().await;
        let (mut pinned, mut failed) = (Vec::new(), Vec::new());
        copied.into_iter().for_each(|it| it.map_or_else(|why| failed.push(why), |it| pinned.push(it)));
        if failed.is_empty() {
            // The first files may have lost their copies while the last got theirs.
            failed = self.recount(blobs, copies).await;
        }
        let mut lacking = Vec::new();
        for (blob, why) in failed {
            match why {
                Uncopied::Lacking => lacking.push(blob),
                Uncopied::Short(why) => return Err(Reply::Later(format!("a file is short of a copy: {why}"))),
            }
        }
        if lacking.is_empty() { Ok(pinned) } else { Err(Reply::Lacking(lacking)) }
    }
}

fn check(submission: &Submission) -> Result<(), String> {
    for (what, text) in [("token", &submission.token), ("name", &submission.name)] {
        if text.is_empty() || text.len() > TEXT_BYTES || text.contains(char::is_control) {
            return Err(format!("a run's {what} has 1 to {TEXT_BYTES} bytes, and no control character"));
        }
    }
    if submission.sources.len() > ledgerline_api::package::MAX_FILES {
        return Err("a submission names more sources than it can have files".into());
    }
    submission.options.check().and_then(|()| submission.package.check())
}

/// Settles what the submission leaves open, and refuses a run that could never start.
fn admit(live: &Live, registry: &Registry, owner: &str, submission: Submission) -> Result<Run, String> {
    let Submission { name, priority, options, mut package, .. } = submission;
    registry.settle_release(&mut package);
    if priority == Priority::High && !registry.may_hurry(owner) {
        return Err(format!(
            "{owner} may not use --priority high: ask the cluster's admin for `ledgerline credentials allow-high {owner}`"
        ));
    }
    let queued = registry.runs.values().filter(|run| run.owner == owner && matches!(run.stage, Stage::Queued));
    if registry.runs.len() >= QUEUED && queued.count() >= QUEUED {
        return Err(format!("{owner} has {QUEUED} runs in the queue, which is the limit: wait for some to start"));
    }
    let (copies, saves) = (usize::from(options.copies), options.save_every != SaveEvery::Never);
    let machines = if saves { machines_with_cores(registry) } else { registry.members().count() };
    let machines = machines + sizes::awaited(registry).len();
    if copies > machines.max(COPIES) {
        return Err(format!("--copies {copies} needs as many machines with cores, and the cluster has {machines}"));
    }
    live.check_drains(registry, &options)?;
    let machines = live.machines(registry);
    let (options, settings) = machines.settle(options, live.owners_with(owner));
    let spec = Arc::new(Spec { options, settings, package, secret: random() });
    let (submitted, stage, log) = (SystemTime::now(), Stage::Queued, Log::default());
    let run = Run {
        owner: owner.into(),
        name,
        priority,
        spec,
        submitted,
        started: None,
        stage,
        log,
        kept: None,
        may_have_lost_record: false,
        early_parts: Default::default(),
        withheld_parts: Default::default(),
        unsaved_parts: Default::default(),
        accepts_losses: false,
        last_view: None,
        store: None,
    };
    machines
        .check_fits(&machines.demand(registry, 0, &run), "--nodes, --workers or --memory")
        .map_err(|why| why + &drain::note_on_drained(registry))?;
    Ok(run)
}
