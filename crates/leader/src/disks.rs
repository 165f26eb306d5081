//! Showing [`Disks`] who holds what, and carrying out its decisions. Also the admin's limits.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::time::Duration;

use ledgerline_api::limits::{Footprint, Limit};
use ledgerline_api::{Reply, RunId};
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{MachineId, SaveEvery};
use ledgerline_queue::{Budget, Disks, Survey, Tenant};
use ledgerline_registry::{ADMIN, Edit, Registry, Removal, Run};
use ledgerline_wire::credentials::Role;
use tokio::time::{Instant, sleep};

use super::runner::Input;
use super::{Leader, Live, TICK};
use crate::log;

/// A survey looks at every run. It is followed by a rest of this many times as long.
const REST: u32 = 50;
/// Results age in so many steps, each a commit.
const AGE_STEPS: u32 = 64;
/// A change of leader loses the step that has begun, so none is longer than this.
const LONGEST_STEP: Duration = Duration::from_secs(600);

/// What the latest survey has found.
#[derive(Default)]
pub struct Holdings {
    disks: Disks,
    /// What each run's folders and processes take of all machines.
    measured: HashMap<RunId, Footprint>,
    /// The runs that were complete at each of the last three surveys, the oldest first.
    complete: VecDeque<HashSet<RunId>>,
}

impl Holdings {
    /// What each user holds, if anything.
    pub fn by_user(&self) -> BTreeMap<String, u64> {
        self.disks.survey().held.iter().filter(|it| *it.1 > 0).map(|(user, &held)| (user.clone(), held)).collect()
    }

    /// With the run's own files, which other runs may have too.
    pub fn footprint(&self, id: RunId, run: &Run) -> Footprint {
        let measured = self.measured_of(id, run);
        let files = own_files(run).map(|blob| with_copies(blob, run)).fold(0, u64::saturating_add);
        Footprint {
            disk: measured.disk.saturating_add(files),
            memory: if run.is_under_way() { measured.memory } else { 0 },
        }
    }

    /// A complete run's folders are about to go.
    fn measured_of(&self, id: RunId, run: &Run) -> Footprint {
        self.measured.get(&id).copied().filter(|_| !run.is_complete()).unwrap_or_default()
    }

    pub fn tenant<'a>(&self, id: RunId, run: &'a Run) -> Tenant<'a> {
        let options = &run.spec.options;
        let job = options.fit_to.filter(|_| options.save_every != SaveEvery::Never);
        let needs = job.map_or(0, |job| job.memory.saturating_mul(options.copies.into()));
        Tenant { run: id, owner: &run.owner, needs, holds: self.measured_of(id, run).disk }
    }

    fn started<'a>(&self, registry: &'a Registry) -> Vec<Tenant<'a>> {
        registry.runs.iter().filter(|(_, run)| has_room(run)).map(|(&id, run)| self.tenant(id, run)).collect()
    }

    /// Short runs can follow each other faster than the disks are measured, so the newest results count by themselves.
    pub fn budget(&self, registry: &Registry) -> Budget {
        let mut budget = self.disks.budget(&self.started(registry));
        let is_new = |id| self.complete.front().is_some_and(|known| !known.contains(id));
        for (_, run) in registry.runs.iter().filter(|(id, run)| run.is_complete() && is_new(id)) {
            budget.charge(own_files(run).map(|blob| with_copies(blob, run)).fold(0, u64::saturating_add));
        }
        budget
    }

    /// Why a queued run waits for room, if it does.
    pub fn objection(&self, budget: &Budget, id: RunId, run: &Run) -> Option<String> {
        if has_room(run) { None } else { budget.objection(self.tenant(id, run)) }
    }

    /// Sets room aside for a queued run that is to start, unless too little is left.
    pub fn admit(&self, budget: &mut Budget, id: RunId, run: &Run) -> bool {
        let is_admitted = self.objection(budget, id, run).is_none();
        if is_admitted && !has_room(run) {
            budget.admit(self.tenant(id, run));
        }
        is_admitted
    }
}

/// A run keeps its room while it is back in the queue, to give way or to change its size.
fn has_room(run: &Run) -> bool {
    run.started.is_some() && run.ending().is_none()
}

/// A built-in program is nobody's. As a rule it is the agents' own executable, which takes no more room and never goes.
pub fn built_in_program(run: &Run) -> Option<Blob> {
    let package = &run.spec.package;
    let is_built_in = ["flood", "tasks"].iter().any(|which| package.is_built_in(which));
    package.files.first().map(|file| file.blob).filter(|_| is_built_in)
}

/// The files that the cluster keeps for a run alone.
fn own_files(run: &Run) -> impl Iterator<Item = Blob> {
    let built_in = built_in_program(run);
    run.needs().into_iter().filter(move |&blob| Some(blob) != built_in)
}

fn with_copies(blob: Blob, run: &Run) -> u64 {
    blob.bytes.saturating_mul(run.copies() as u64)
}

impl Live {
    /// Counts what each user holds, and stops the runs that grow into the others' room.
    pub(super) fn survey_disks(&mut self, registry: &Registry) {
        let mut measured = HashMap::<RunId, Footprint>::new();
        for session in self.sessions() {
            for (&run, Footprint { disk, memory }) in session.footprints.lock().iter() {
                let sum = measured.entry(run).or_default();
                *sum = Footprint { disk: sum.disk.saturating_add(*disk), memory: sum.memory.saturating_add(*memory) };
            }
        }
        self.holdings.measured = measured;
        let complete = &mut self.holdings.complete;
        complete.push_back(registry.runs.iter().filter(|(_, run)| run.is_complete()).map(|(&id, _)| id).collect());
        complete.drain(..complete.len().saturating_sub(3));
        let (free, total) = self.room(registry);
        let survey = Survey { free, total, held: self.held(registry), limits: registry.limits.clone() };
        let started = self.holdings.started(registry);
        for (id, why) in self.holdings.disks.review(survey, &started) {
            // One whose results are there is about to give its saves up.
            self.under_way(id).filter(|it| it.delivered.is_none()).inspect(|it| it.tell(Input::Fail(why)));
        }
    }

    /// What each disk that takes saves has free, and their size in all. Nothing is known until all have said.
    fn room(&self, registry: &Registry) -> (Vec<u64>, u64) {
        let mut cached = HashMap::<MachineId, u64>::new();
        let built_in = HashSet::<Blob>::from_iter(registry.runs.values().filter_map(built_in_program));
        for blob in self.spared.cached().filter(|blob| !built_in.contains(blob)) {
            self.files.holders(blob).for_each(|id| *cached.entry(id).or_default() += blob.bytes);
        }
        let disks = self.working(registry).filter(|it| it.profile.size.cores > 0).map(|it| {
            let disk = self.files.disk(it.id)?;
            Some((disk.free.saturating_add(cached.get(&it.id).copied().unwrap_or(0)), disk.total))
        });
        let disks = Option::<Vec<_>>::from_iter(disks).unwrap_or_default();
        (disks.iter().map(|it| it.0).collect(), disks.iter().map(|it| it.1).fold(0, u64::saturating_add))
    }

    /// A file that several runs of one user have counts once.
    fn held(&self, registry: &Registry) -> BTreeMap<String, u64> {
        let mut held = BTreeMap::from_iter(registry.last_served.keys().map(|user| (&**user, 0_u64)));
        let mut counted = HashSet::new();
        for (&id, run) in &registry.runs {
            let files = own_files(run).filter(|&blob| counted.insert((&run.owner, blob)));
            let (sum, folders) = (held.entry(&run.owner).or_default(), self.holdings.measured_of(id, run).disk);
            *sum = files.map(|blob| with_copies(blob, run)).chain([folders]).fold(*sum, u64::saturating_add);
        }
        held.into_iter().map(|(user, held)| (user.into(), held)).collect()
    }

    /// Refuses a new run that its owner's quota or the others' room has no place for.
    pub(super) fn check_room(&mut self, registry: &Registry, run: &Run) -> Result<(), String> {
        let refusal = |live: &Self| {
            let others = registry.runs.values().filter(|other| other.owner == run.owner);
            let mut new = HashSet::<Blob>::from_iter(own_files(run));
            others.flat_map(own_files).for_each(|blob| _ = new.remove(&blob));
            let inputs = new.into_iter().map(|blob| with_copies(blob, run)).fold(0, u64::saturating_add);
            live.holdings.disks.budget(&[]).refusal(live.holdings.tenant(0, run), inputs)
        };
        let has_quota = registry.limits.quota_of(&run.owner).is_some();
        // Thousands of small runs may be submitted in a row, and each look takes one at every run.
        let bytes = own_files(run).map(|blob| with_copies(blob, run)).fold(0, u64::saturating_add);
        if !has_quota && self.holdings.disks.budget(&[]).refusal(self.holdings.tenant(0, run), bytes).is_none() {
            return Ok(());
        }
        self.survey_disks(registry);
        refusal(self).map_or(Ok(()), Err)
    }
}

impl Leader {
    pub(super) async fn tend_disks(&self) {
        let survey = async {
            loop {
                let began = Instant::now();
                self.with(Live::survey_disks);
                sleep(TICK.max(began.elapsed() * REST)).await;
            }
        };
        tokio::join!(survey, self.age_results());
    }

    /// Results age only while they can be fetched. The time is counted in ticks, so a pause of the leader adds none.
    async fn age_results(&self) {
        let mut span = Duration::ZERO;
        loop {
            sleep(TICK).await;
            if self.group.peek(Registry::doubts_age) {
                self.commit(Edit::Limit(Limit::ResultsAge(None))).await;
                log(
                    "work was given up, so results are kept for ever until the admin gives `cluster keep-results` again",
                );
            }
            span += TICK;
            match self.group.peek(|registry| registry.limits.results_age).filter(|_| !self.is_anchor_away()) {
                None => span = Duration::ZERO,
                Some(age) if span >= (age / AGE_STEPS).min(LONGEST_STEP) => {
                    // Nobody may have noticed yet that the anchor is away.
                    self.until_anchor_is_met().await;
                    self.commit(Edit::Aged(std::mem::take(&mut span))).await;
                    self.remove_expired().await;
                }
                Some(_) => {}
            }
        }
    }

    async fn remove_expired(&self) {
        let may_go = |registry: &Registry, id| registry.may_remove(id, Removal::Aged).is_ok();
        for id in self.group.peek(|it| Vec::from_iter(it.runs.keys().copied().filter(|&id| may_go(it, id)))) {
            if self.remove(&Role::Admin, id, Removal::Aged).await.is_ok() {
                log(format_args!("run {id} is removed, since its results have reached their age"));
            }
        }
    }

    pub(super) async fn set_limit(&self, role: &Role, limit: Limit) -> Result<Reply, String> {
        match &limit {
            _ if *role != Role::Admin => {
                return Err(format!("only the admin sets limits, and these credentials are for {role}"));
            }
            Limit::Quota(Some(user), _) if user != ADMIN => {
                Role::Modeler(user.clone()).check().map_err(|error| error.to_string())?;
            }
            Limit::ResultsAge(Some(Duration::ZERO)) => return Err("results must be kept for some time".into()),
            _ => {}
        }
        self.commit(Edit::Limit(limit)).await;
        self.with(Live::survey_disks);
        self.requeue.notify_one();
        Ok(Reply::Done)
    }
}
