//! Giving a store to a submission. The store changes hands only once the run is in the registry.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ledgerline_api::options::RunOptions;
use ledgerline_api::store::Storing;
use ledgerline_api::{Reply, RunId};
use ledgerline_coordinator::Record;
use ledgerline_registry::session::{Answer, Ask};
use ledgerline_registry::store::RunStore;
use ledgerline_registry::{ADMIN, Registry, Run};
use ledgerline_stores::{Admission, Applicant, Claim, Error, Outside, Place, Result, Start};
use tokio::sync::OwnedMutexGuard;
use tokio::time::sleep;

use super::{Contents, Work, refuse_to_drop};
use crate::Leader;
use crate::sessions::Session;

const RETRY: Duration = Duration::from_secs(5);

/// A submission's wish for a store.
pub struct Application<'a> {
    leader: &'a Leader,
    storing: Storing,
    applicant: Applicant,
}

impl Leader {
    /// A repeated submission has the same token, and so does not take the store from its own run.
    pub(crate) fn application(
        &self,
        storing: Storing,
        package: &ledgerline_api::package::Package,
        owner: &str,
        token: &str,
    ) -> Application<'_> {
        let cluster = self.group.peek(|registry| registry.cluster);
        let submission = blake3::hash(format!("{cluster}\n{owner}\n{token}").as_bytes()).into();
        let Storing { identity, start, .. } = storing;
        let (owner, busy) = (owner.into(), Vec::new());
        let (is_flood, release) = (package.is_built_in("flood"), package.provenance.release.clone());
        let applicant =
            Applicant { submission, identity, owner, admin: ADMIN, start, is_flood, release, cluster, busy };
        Application { leader: self, storing, applicant }
    }

    /// Fails unless another machine sees what the leader writes to a store. A leader that lacks a mount has a folder of its
    /// own under that name, which is empty whatever the real one holds.
    pub(super) async fn confirm_store(&self, outside: &Outside, place: &Place) -> Result<()> {
        let others = Vec::from_iter(self.live.lock().sessions().filter(|it| it.id != self.id).cloned());
        let look = async |probe| {
            let ask = |it: &Arc<Session>| {
                let (session, ask) = (it.clone(), Ask::SeeProbe(place.clone(), probe));
                async move { (session.ask(ask).await, session.profile.name.clone()) }
            };
            let (mut answers, mut blind, mut trouble) =
                (FuturesUnordered::from_iter(others.iter().map(ask)), Vec::new(), None);
            while let Some((answer, name)) = answers.next().await {
                match answer {
                    Some(Ok(Answer::Held)) => return Ok(()),
                    Some(Ok(_)) => blind.push(name),
                    Some(Err(why)) => trouble = Some(format!("{name}: {why}")),
                    None => trouble = Some(format!("{name} is out of reach")),
                }
            }
            match (trouble, blind.iter().min()) {
                (Some(why), _) => Err(Error::Failed(why)),
                (None, None) => Err(Error::Failed("no second machine is up to look at it".into())),
                (None, Some(name)) => Err(Error::Refused(format!(
                    "neither {name} nor any other machine sees what the registry's leader writes there. Every machine must \
                     reach the same store under this name: check the mounts, the leader's first"
                ))),
            }
        };
        outside.with_probe(look).await
    }

    /// Makes up for a submission whose store or leader failed just after its commit.
    pub(super) async fn take_over_later(self: Arc<Self>, id: RunId) {
        loop {
            sleep(RETRY).await;
            let Ok(store) = self.look(id, |run| unproved_store(run).cloned()) else { return };
            if !take_over_in(self.open_store(id, &store.place).await, &store).await {
                return;
            }
        }
    }
}

/// Has the earlier run stop writing, and records a `--fresh`. Says whether that is worth another try.
pub async fn take_over(store: &RunStore) -> bool {
    take_over_in(Outside::open(&store.place).await, store).await
}

/// The same, for a leader that may not be the one that has granted the store.
pub(super) async fn take_over_in(opened: Result<Outside>, store: &RunStore) -> bool {
    let taken = async { opened?.take_over(&store.claim).await };
    !matches!(taken.await, Ok(()) | Err(Error::TakenOver | Error::RuledOut(_)))
}

/// The store of a run that may have no claim there yet.
pub(super) fn unproved_store(run: &Run) -> Option<&RunStore> {
    run.store.as_deref().filter(|store| store.is_open() && store.stored.is_none() && run.ending().is_none())
}

/// The run of this cluster from which the claim would take the store.
fn run_before<'a>(registry: &'a Registry, claim: &Claim) -> Option<(RunId, &'a Run)> {
    let has_it = |run: &Run| run.store.as_ref().is_some_and(|store| claim.follows == Some(store.claim.submission));
    registry.runs.iter().map(|(&id, run)| (id, run)).find(|(_, run)| has_it(run))
}

impl Application<'_> {
    /// Refuses early what [`Application::grant`] would, before any file is sent. A stopped run first gets to store its work.
    pub async fn check(&self, options: &RunOptions) -> Result<()> {
        let claim = self.admit(&Outside::create(&self.storing.place).await?, options).await?.0.claim;
        match self.leader.group.peek(|registry| Some(run_before(registry, &claim)?.0)) {
            Some(id) if self.applicant.start != Start::Fresh => {
                self.leader.store_last_work(id).await.map_err(Error::Refused)
            }
            _ => Ok(()),
        }
    }

    /// Hold this from the grant until the [`take_over`], so that the next submission for this store sees the claim.
    pub async fn turn(&self) -> OwnedMutexGuard<()> {
        let turn = {
            let turns = &mut self.leader.live.lock().store_turns;
            turns.retain(|_, turn| Arc::strong_count(turn) > 1);
            turns.entry(self.storing.place.to_string().trim_end_matches('/').into()).or_default().clone()
        };
        turn.lock_owned().await
    }

    pub async fn grant(&self, options: &RunOptions) -> Result<RunStore> {
        let Storing { place, every, .. } = self.storing.clone();
        let outside = Outside::open(&place).await?;
        let (Admission { mut claim, may_write, has_work: must_fetch, .. }, only_fetches) =
            self.admit(&outside, options).await?;
        let mut closed = (!may_write).then(|| match self.has_other_solver(&claim) {
            true => format!("it holds a flood of release {}", claim.release()),
            false => format!("it belongs to {}", claim.owner),
        });
        if may_write && !must_fetch {
            self.leader.confirm_store(&outside, &place).await?;
            if claim.follows.is_none() {
                // No run loses an empty store, and only a claim keeps another cluster from finding it empty too.
                outside.take_over(&claim).await?;
            }
        } else if may_write {
            match outside.try_writing().await {
                Err(why) if only_fetches => (closed, claim.follows) = (Some(why.to_string()), None),
                written => written?,
            }
        }
        Ok(RunStore {
            place,
            every,
            claim,
            must_fetch,
            stored: None,
            closed,
            software: None,
            must_probe: false,
            is_ousted: false,
        })
    }

    fn has_other_solver(&self, admitted: &Claim) -> bool {
        admitted.identity != self.applicant.identity
    }

    /// Another user may only fetch results, and so may a flood with another solver. It also says whether that is all that this run does.
    async fn admit(&self, outside: &Outside, options: &RunOptions) -> Result<(Admission, bool)> {
        let busy = self.leader.group.peek(|registry| {
            let has_work = |run: &Run| run.is_complete() || run.record().is_some_and(Record::may_have_saves);
            let busy = registry.runs.values().filter(|run| run.ending().is_none() || has_work(run));
            busy.filter_map(|run| Some(run.store.as_ref()?.claim.submission)).collect()
        });
        let (admission, user) =
            (outside.admit(&Applicant { busy, ..self.applicant.clone() }).await?, self.applicant.owner.as_str());
        let (claim, mut only_fetches) = (&admission.claim, false);
        if let Some(Ok(Contents { work: Work::Results { dump, trace, .. }, .. })) =
            admission.manifests.iter().find(|it| Contents::are_results(it)).map(Contents::of)
        {
            refuse_to_drop(dump, trace, options)?;
            only_fetches = (dump, trace) == (options.dump, options.trace);
        }
        if self.has_other_solver(claim) && !only_fetches {
            return Err(Error::Refused(format!(
                "it holds this flood's work from another solver, of release {}, which this one can't go on with or add to. \
                 Choose another --store, or give --fresh to delete that work and start anew",
                claim.release()
            )));
        } else if !admission.may_write && !only_fetches {
            return Err(claim.refusal());
        }
        let ousts = |run: &Run| run.ending().is_none() && ![ADMIN, &run.owner, &claim.owner].contains(&user);
        self.leader.group.peek(|registry| match run_before(registry, claim).filter(|(_, run)| ousts(run)) {
            Some((id, run)) => {
                Err(Error::Refused(format!("run {id} of {} uses it. Choose another --store", run.owner)))
            }
            None => Ok(()),
        })?;
        Ok((admission, only_fetches))
    }

    /// What to tell the client of an error.
    pub fn verdict(&self, error: &Error) -> std::result::Result<Reply, String> {
        let text = format!("can't use the store {}: {error}", self.storing.place);
        if matches!(error, Error::Refused(_)) { Err(text) } else { Ok(Reply::Later(text)) }
    }
}
