//! The cluster's memory of sick machines. They get work and files last, and are tried again until they are well.
//!
//! Runs find most of them. The leader itself finds full disks, and slow ones that their agents have noticed. The rules are
//! the coordinator's crate's, and this only carries them out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use ledgerline_blobs::Disk;
use ledgerline_coordinator::{Ailment, MachineId, Trials, needed_for_copies};
use ledgerline_core::control::Pace;
use ledgerline_registry::session::{Answer, Ask};
use ledgerline_registry::{Edit, Registry};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::runner::Input;
use super::sessions::Session;
use super::{Leader, Live, TICK};
use crate::log;

/// A machine that has not answered a trial in this time has failed it.
const TRIAL_LIMIT: Duration = Duration::from_secs(10);
/// How long a sick machine gets to take a copy of a file, before another is asked.
const COPY_DEADLINE: Duration = Duration::from_secs(2);
/// A disk is sick if it is slow in this many trials in a row.
const DISK_TRIALS: u32 = 3;
/// How many disks are tried at a time. If all are slow they may be one, which the trials must not slow further.
const MOST_SUSPECTS: usize = 2;
/// A machine is compared with this many healthy ones, whose turn lasts this long.
const CONTROLS: usize = 2;
const TURN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Sick {
    /// What the runs have been told.
    pub machines: BTreeMap<MachineId, Ailment>,
    /// Those whose disks are being tried, since their agents have found them slow.
    suspects: BTreeSet<MachineId>,
}

pub(super) async fn time_processor(session: Option<Arc<Session>>) -> Option<Pace> {
    let Answer::Pace(pace) = session?.ask(Ask::TimeProcessor).await?.ok()? else { return None };
    Some(pace)
}

impl Live {
    /// The sick machines that take work and files only if nothing else will do. That is none if most are sick.
    pub fn shunned(&self, registry: &Registry, copies: usize) -> Vec<MachineId> {
        let sick = self.sick.machines.keys().filter(|&&id| self.works(registry, id));
        let sick = Vec::from_iter(sick.filter_map(|&id| Some(self.session(id)?.place)));
        if sick.is_empty() {
            return Vec::new();
        }
        let healthy = Vec::from_iter(self.healthy(registry).map(|session| session.place));
        let needed = needed_for_copies(copies, healthy.iter().copied(), &sick);
        let ids = sick.iter().map(|place| place.machine);
        ids.filter(|id| sick.len() < healthy.len() && !needed.contains(id)).collect()
    }

    fn healthy<'a>(&'a self, registry: &'a Registry) -> impl Iterator<Item = &'a Arc<Session>> {
        self.working(registry).filter(|it| it.profile.size.cores > 0 && !self.sick.machines.contains_key(&it.id))
    }

    /// Tells the runs of any change, and says whether there was one.
    fn review_sick(&mut self, registry: &Registry) -> bool {
        let full = self.sessions().filter(|session| self.files.disk(session.id).is_some_and(Disk::is_full));
        let mut now = registry.sick.clone();
        now.extend(full.map(|session| (session.id, Ailment::FullDisk)));
        let before = std::mem::replace(&mut self.sick.machines, now);
        let now = &self.sick.machines;
        for id in BTreeSet::from_iter(before.keys().chain(now.keys()).filter(|id| before.get(id) != now.get(id))) {
            let name = registry.machines.get(id).map_or("a machine", |machine| &machine.profile.name);
            match now.get(id) {
                Some(ailment) => log(format_args!("{name} has a {ailment}, and gets work last")),
                None => log(format_args!("{name} is well again")),
            }
            self.runs.values().for_each(|run| run.tell(Input::Sick(*id, now.get(id).copied())));
        }
        before != *now
    }
}

impl Leader {
    /// Remembers that a machine is sick.
    pub(super) fn diagnose(self: &Arc<Self>, id: MachineId, ailment: Ailment) {
        let leader = self.clone();
        self.spawn(async move { leader.remember(id, Some(ailment)).await });
    }

    async fn remember(&self, id: MachineId, ailment: Option<Ailment>) {
        self.commit(Edit::Sick(id, ailment)).await;
        self.review_sick();
    }

    pub(super) fn review_sick(&self) {
        if self.with(Live::review_sick) {
            self.requeue.notify_one();
        }
    }

    /// Returns once a copy to this machine has had its time, and the machine is known to have a slow disk or link.
    pub(super) async fn until_lagging(&self, id: MachineId) {
        sleep(COPY_DEADLINE).await;
        while !matches!(self.live.lock().sick.machines.get(&id), Some(Ailment::Disk | Ailment::Link)) {
            sleep(TICK).await;
        }
    }

    /// A machine's agent has waited long for a sync.
    pub(super) fn suspect_disk(self: &Arc<Self>, live: &mut Live, id: MachineId) {
        let Sick { machines, suspects } = &mut live.sick;
        if machines.contains_key(&id) || suspects.len() >= MOST_SUSPECTS || !suspects.insert(id) {
            return;
        }
        let leader = self.clone();
        self.spawn(async move {
            let mut failed = 0;
            while failed < DISK_TRIALS && leader.time_disks(id).await.is_some_and(Trials::disk_is_sick) {
                failed += 1;
                sleep(TICK).await;
            }
            if failed == DISK_TRIALS {
                leader.remember(id, Some(Ailment::Disk)).await;
            }
            leader.live.lock().sick.suspects.remove(&id);
        });
    }

    pub(super) async fn tend_sick(&self) {
        let watch = async {
            loop {
                sleep(TICK).await;
                self.review_sick();
            }
        };
        tokio::join!(watch, self.try_sick());
    }

    async fn try_sick(&self) {
        let trials = Mutex::new(Trials::default());
        loop {
            sleep(TICK).await;
            let mut due = Vec::from_iter(self.group.peek(|registry| registry.sick.clone()));
            due.retain(|&(id, ailment)| trials.lock().is_due(self.began.elapsed(), id, ailment));
            let outcomes = join_all(due.iter().map(|&(id, ailment)| self.passes(&trials, id, ailment))).await;
            for ((id, _), has_passed) in due.into_iter().zip(outcomes) {
                if trials.lock().conclude(self.began.elapsed(), id, has_passed) {
                    self.remember(id, None).await;
                }
            }
        }
    }

    async fn passes(&self, trials: &Mutex<Trials>, id: MachineId, ailment: Ailment) -> bool {
        let pace = |answer| if let Answer::Pace(pace) = answer { Some(pace) } else { None };
        match ailment {
            Ailment::Processor => {
                let controls = if trials.lock().needs_controls(id) { CONTROLS } else { 0 };
                let paces = self.compare(id, controls, || Ask::TimeProcessor, pace).await;
                paces.is_some_and(|paces| trials.lock().processor_passes(id, paces))
            }
            Ailment::Disk => self.time_disks(id).await.is_some_and(Trials::disk_passes),
            // Only a run can show it.
            Ailment::FullDisk | Ailment::Link => self.live.lock().session(id).is_some(),
        }
    }

    async fn time_disks(&self, id: MachineId) -> Option<(Duration, Vec<Duration>)> {
        let took = |answer| if let Answer::Took(took) = answer { Some(took) } else { None };
        self.compare(id, CONTROLS, || Ask::TimeDisk, took).await
    }

    /// The answers of a machine and of up to so many healthy ones. Those share its runs if any do, and so have the same load.
    async fn compare<T>(
        &self,
        id: MachineId,
        controls: usize,
        ask: fn() -> Ask,
        read: fn(Answer) -> Option<T>,
    ) -> Option<(T, Vec<T>)> {
        let (own, others) = self.with(|live, registry| {
            let mut others = Vec::from_iter(live.healthy(registry).filter(|other| other.id != id).cloned());
            let turn = (self.began.elapsed().as_secs() / TURN.as_secs()) as usize % others.len().max(1);
            others.rotate_left(turn);
            let runs = Vec::from_iter(live.runs.values().filter(|run| run.uses(id)));
            others.sort_by_cached_key(|other| !runs.iter().any(|run| run.placed.contains_key(&other.id)));
            others.truncate(controls);
            Some((live.session(id)?.clone(), others))
        })?;
        let answer =
            |session: Arc<Session>| async move { read(timeout(TRIAL_LIMIT, session.ask(ask())).await.ok()??.ok()?) };
        let (own, others) = tokio::join!(answer(own), join_all(others.into_iter().map(answer)));
        Some((own?, others.into_iter().collect::<Option<_>>()?))
    }
}
