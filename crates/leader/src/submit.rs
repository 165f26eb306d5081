//! Taking a submission into the queue.

use std::sync::Arc;
use std::time::SystemTime;

use bytesize::ByteSize;
use futures_util::StreamExt;
use ledgerline_api::options::random;
use ledgerline_api::package::{Arg, Package};
use ledgerline_api::{Reply, Submission};
use ledgerline_blobs::Blob;
use ledgerline_registry::{Edit, Fingerprint, Log, Registry, Run, Spec, Stage};

use super::files::{AT_ONCE, COPIES, Uncopied};
use super::{Leader, Live, schedule, sizes};

const TEXT_BYTES: usize = 200;
/// The most runs that one owner may have in the queue. The registry holds them all in memory.
const QUEUED: usize = 10_000;

impl Leader {
    /// Confirms a submission once its files have their copies and a majority of the registry has it.
    pub(super) async fn submit(self: &Arc<Self>, owner: &str, submission: Submission) -> Result<Reply, String> {
        check(&submission)?;
        let (token, fingerprint) = (submission.token.clone(), fingerprint(&submission));
        let package = submission.package.clone();
        let is_alike =
            |id| self.group.peek(|it| it.runs.get(&id).is_none_or(|run| runs_alike(&run.spec.package, &package)));
        let confirmed = || match self.group.peek(|registry| registry.submitted(owner, &token)) {
            Some((run, same)) if same == fingerprint && is_alike(run) => Some(Ok(Reply::Submitted(run))),
            Some((run, _)) => {
                Some(Err(format!("the token {token:?} already stands for run {run}, which is another job")))
            }
            None => None,
        };
        if let Some(reply) = confirmed() {
            return reply;
        }
        if self.voters().len() < COPIES.min(self.policy.voters) {
            return Ok(Reply::Later(
                "the cluster needs a second machine, so that a run can survive the loss of one".into(),
            ));
        }
        let is_member = |address: &_| self.live.lock().sessions().any(|session| session.profile.address == *address);
        let hints: Vec<_> = submission.sources.iter().copied().filter(is_member).collect();
        let run = self.with(|live, registry| admit(live, registry, owner, submission))?;
        let misfit = |first, room| {
            let mut files = run.spec.package.files.iter().skip(first).filter(|file| !file.shared);
            let file = self.with(|live, registry| files.find(|file| live.lacks_room(registry, file.blob, room)))?;
            Some(format!("{} ({})", file.path.display(), ByteSize(file.blob.bytes)))
        };
        // The program comes first, and can't be given in another way.
        if let Some(file) = misfit(1, |disk| disk.total) {
            return Err(format!("no two machines have a disk that could hold {file}: give it with --shared"));
        } else if let Some(file) = misfit(0, |disk| disk.free) {
            return Ok(Reply::Later(format!("no two machines have room for {file}: `ledgerline rm` frees some")));
        }
        let copy = |blob: Blob| {
            let (hints, copies) = (&hints, run.copies());
            async move { (blob, self.replicate(blob, copies, hints).await) }
        };
        let copies: Vec<_> =
            futures_util::stream::iter(run.needs()).map(copy).buffer_unordered(AT_ONCE).collect().await;
        let mut lacking = Vec::new();
        for (blob, copied) in &copies {
            match copied {
                Ok(_) => {}
                Err(Uncopied::Lacking) => lacking.push(*blob),
                Err(Uncopied::Short(why)) => return Ok(Reply::Later(format!("a file is short of a copy: {why}"))),
            }
        }
        if !lacking.is_empty() {
            return Ok(Reply::Lacking(lacking));
        }
        self.commit(Edit::Submit(token.clone(), fingerprint, run.into())).await;
        self.requeue.notify_one();
        confirmed().expect("a committed submission has its token")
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

/// Leaves out the files' paths, since a compiled task list has a new one each time.
fn fingerprint(Submission { options, package, .. }: &Submission) -> Fingerprint {
    let files: Vec<Blob> = package.files.iter().map(|file| file.blob).collect();
    let job: (_, _, &[Arg]) = (options.nodes, files, &package.args);
    blake3::hash(&postcard::to_stdvec(&job).expect("these types always serialise")).into()
}

/// Whether the same files get the same variables and the same Python. Another release may send other variables.
///
/// The fingerprint leaves these out, since it outlives its run and must tell nothing of a secret.
fn runs_alike(a: &Package, b: &Package) -> bool {
    a.python == b.python && (a.env == b.env || a.provenance.release != b.provenance.release)
}

/// Settles what the submission leaves open, and refuses a run that could never start.
fn admit(live: &Live, registry: &Registry, owner: &str, submission: Submission) -> Result<Run, String> {
    let Submission { name, options, package, .. } = submission;
    let queued = registry.runs.values().filter(|run| run.owner == owner && matches!(run.stage, Stage::Queued));
    if queued.count() >= QUEUED {
        return Err(format!("{owner} has {QUEUED} runs in the queue, which is the limit: wait for some to start"));
    }
    let (options, settings) = live.settle(registry, 0, owner, options);
    let spec = Arc::new(Spec { options, settings, package, secret: random() });
    let (submitted, stage, log) = (SystemTime::now(), Stage::Queued, Log::default());
    let run = Run {
        owner: owner.into(),
        name,
        spec,
        submitted,
        started: None,
        stage,
        log,
        kept: None,
        early_parts: Default::default(),
        unsaved_parts: Default::default(),
    };
    sizes::check_fits(registry, &schedule::demand(0, &run), "--nodes, --workers or --memory")?;
    Ok(run)
}
