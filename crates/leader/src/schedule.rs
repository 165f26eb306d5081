//! Showing the queue the cluster, and putting its decisions into effect.
//!
//! Thousands of runs may wait. So the locks are held only to copy what the queue needs, and it decides without them.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use ledgerline_api::RunId;
use ledgerline_api::options::Size;
use ledgerline_coordinator::{MachineId, Record, SaveEvery};
use ledgerline_queue::{Allotment, Budget, Decision, Demand, Queue, Room, Running, Situation, Waits};
use ledgerline_registry::session::{Down, Presence};
use ledgerline_registry::{Edit, Registry, Run, Spec, Stage};
use tokio::task::JoinError;
use tokio::time::{Instant, sleep};

use super::files::{COPIES, machines_with_cores};
use super::sizes::{self, Machines};
use super::{Leader, Live, deletion, runner};

/// How often the queue is looked at though nothing has announced a change, as when nodes have moved.
const RECONSIDER: Duration = Duration::from_secs(1);
/// After a decision the queue rests for this many times as long as it took, so that a deep one takes little of a core.
const REST: u32 = 8;

/// What a run asks for at the size that it has.
pub fn demand(id: RunId, run: &Run) -> Demand {
    let options = &run.spec.options;
    Demand {
        run: id,
        owner: run.owner.clone(),
        priority: run.priority,
        nodes: options.nodes.into(),
        node_size: run.spec.node_size(),
        spread: options.copies.into(),
        never_saves: options.save_every == SaveEvery::Never,
        saved_nodes: run.record().filter(|it| it.save().is_some()).map(|it| it.saved_layout().nodes()),
        ..Demand::default()
    }
}

/// Explains why runs wait.
pub struct Reasons {
    machines: Machines,
    waits: Waits,
    budget: Budget,
    for_stores: HashMap<RunId, String>,
}

impl Reasons {
    pub(super) fn of(&self, live: &Live, registry: &Registry, id: RunId, run: &Run) -> String {
        let demand = self.machines.demand(registry, id, run);
        let own = self.for_stores.get(&id).cloned().or_else(|| self.machines.why_too_large(&demand));
        let own = own.or_else(|| live.holdings.objection(&self.budget, id, run));
        own.unwrap_or_else(|| self.waits.explain(&demand))
    }
}

/// All that one decision goes by.
struct Snapshot {
    machines: Machines,
    situation: Situation,
    /// The waiting runs' specs. A decision about a run counts only if its spec is still this one.
    specs: HashMap<RunId, Arc<Spec>>,
    /// Those of them that were sent back to the queue.
    sent_back: HashSet<RunId>,
}

/// A decision, and what must be committed before its runs start.
struct Plan {
    decision: Decision,
    refits: Vec<(RunId, Edit)>,
    specs: HashMap<RunId, Arc<Spec>>,
}

impl Snapshot {
    fn decide(self, queue: &mut Queue) -> Plan {
        let Self { machines, mut situation, specs, sent_back } = self;
        let edit = |run, size| (run, Edit::Refit(run, Box::new(size)));
        let mut refits = Vec::new();
        // A run that the machines no longer suit is fitted anew, and is weighed at the next decision.
        situation.waiting.retain(|demand| {
            let refit = if sent_back.contains(&demand.run) { Machines::refit_unasked } else { Machines::refit };
            let size = demand.open.is_none().then(|| refit(&machines, demand, &specs[&demand.run])).flatten();
            size.map(|size| refits.push(edit(demand.run, size))).is_none()
        });
        let decision = queue.decide(situation);
        for (demand, _) in &decision.starts {
            let spec = &specs[&demand.run];
            if (demand.nodes, demand.node_size) != (spec.options.nodes.into(), spec.node_size()) {
                refits.push(edit(demand.run, sizes::size_of(demand, &spec.options)));
            }
        }
        Plan { decision, refits, specs }
    }
}

impl Live {
    pub(super) fn capacity(&self, registry: &Registry) -> Room {
        let room: Room = self.working(registry).map(|session| (session.id, session.profile.size)).collect();
        // A run that starts on a lone machine would be lost with it, or stay there when the others are back.
        let offered = machines_with_cores(registry).min(COPIES);
        if room.len() < COPIES || room.values().filter(|size| size.cores > 0).count() < offered {
            Room::new()
        } else {
            room
        }
    }

    fn running(&self, registry: &Registry, machines: &Machines) -> Vec<Running> {
        let running = |active: &runner::Active| {
            let id = active.demand.run;
            let demand = registry.runs.get(&id).map_or(active.demand.clone(), |run| machines.demand(registry, id, run));
            let demand = Demand {
                open: demand.open.filter(|open| open.is_elastic),
                memory_at_home: sizes::memory_at_home(&active.view, demand.node_size),
                ..demand
            };
            let leeway = active.stint.leeway(&demand, &active.view, machines.is_settled);
            Running { demand, allotment: active.placed.clone(), pace: active.stint.pace(&active.view), leeway }
        };
        self.occupants().map(running).collect()
    }

    fn snapshot(&self, registry: &Registry, now: Duration) -> Snapshot {
        let machines = self.machines(registry);
        let held = HashMap::<_, _>::from_iter(self.awaiting_stores());
        let queued =
            registry.runs.iter().filter(|(id, run)| matches!(run.stage, Stage::Queued) && !held.contains_key(id));
        let queued =
            queued.filter(|&(&id, run)| self.under_way(id).is_none() && !self.is_handing_on(registry, id, run));
        let budget = self.holdings.budget(registry);
        let queued = queued.filter(|&(&id, run)| self.holdings.objection(&budget, id, run).is_none());
        let sent_back = queued.clone().filter(|(_, run)| run.started.is_some()).map(|(&id, _)| id).collect();
        let (waiting, specs) =
            queued.map(|(&id, run)| (machines.demand(registry, id, run), (id, run.spec.clone()))).unzip();
        let (capacity, running) = (machines.up.clone(), self.running(registry, &machines));
        let situation = Situation { capacity, running, waiting, last_served: registry.last_served.clone(), now };
        Snapshot { machines, situation, specs, sent_back }
    }

    pub(super) fn reasons(&self, registry: &Registry) -> Reasons {
        let machines = self.machines(registry);
        let waits = Waits::new(&machines.up, &self.running(registry, &machines), self.intent.clone());
        let for_stores = self.awaiting_stores().map(|(id, why)| (id, why.into())).collect();
        Reasons { machines, waits, budget: self.holdings.budget(registry), for_stores }
    }

    /// The handle of a run that has a coordinator, other than for a repair.
    pub(super) fn under_way(&self, run: RunId) -> Option<&runner::Active> {
        self.runs.get(&run).filter(|active| !active.repairs)
    }

    /// Drops a run's handle, and has the machines stop its nodes.
    pub(super) fn close(&mut self, registry: &Registry, run: RunId) {
        self.runs.remove(&run);
        self.used.take();
        deletion::close(self.sessions().filter(|session| session.may_have(run)), registry, run);
    }

    /// The runs that take up room.
    fn occupants(&self) -> impl Iterator<Item = &runner::Active> {
        self.runs.values().filter(|run| !run.made_way)
    }

    /// What the runs take of a machine. Every run asks this of every machine, so the sums are kept.
    pub fn used_of(&self, machine: MachineId) -> Size {
        let used = self.used.get_or_init(|| {
            let mut used = Room::new();
            for (run, (&id, &nodes)) in self.occupants().flat_map(|run| run.placed.iter().map(move |it| (run, it))) {
                let size = used.entry(id).or_default();
                *size = size.plus(run.demand.share(nodes));
            }
            used
        });
        used.get(&machine).copied().unwrap_or_default()
    }

    /// Changes a run's handle. `change` says whether the run now takes other room than before.
    pub fn update(&mut self, run: RunId, change: impl FnOnce(&mut runner::Active) -> bool) {
        if self.runs.get_mut(&run).is_some_and(change) {
            self.used.take();
        }
    }

    /// How many of a run's nodes each machine that is up could take, beside the other runs.
    pub fn room_for(&self, run: RunId) -> Vec<(MachineId, u32)> {
        let Some(own) = self.runs.get(&run) else { return Vec::new() };
        let slots = |id, size: Size| {
            let nodes = own.placed.get(&id).copied().filter(|_| !own.made_way).unwrap_or(0);
            own.demand.slots(size.minus(self.used_of(id).minus(own.demand.share(nodes))))
        };
        self.sessions().map(|session| (session.id, slots(session.id, session.profile.size))).collect()
    }
}

impl Leader {
    pub(super) async fn tend_queue(self: &Arc<Self>) {
        let mut queue = Queue::default();
        loop {
            let _ = tokio::time::timeout(RECONSIDER, self.requeue.notified()).await;
            let began = Instant::now();
            let snapshot = self.with(|live, registry| {
                self.tend_repairs(live, registry);
                live.undo_resizes(registry);
                live.read_gauges(registry);
                live.hurry_slow_savers(registry);
                // The first machines to dial a new leader would get all the runs.
                let now = self.began.elapsed();
                (now >= RECONSIDER || live.is_settled()).then(|| live.snapshot(registry, now))
            });
            let Some(snapshot) = snapshot else { continue };
            let decide = move || (snapshot.decide(&mut queue), queue);
            let decided = match tokio::task::spawn_blocking(decide).await.map_err(JoinError::try_into_panic) {
                Ok(decided) => decided,
                Err(Ok(panic)) => std::panic::resume_unwind(panic),
                // The agent is stopping.
                Err(Err(_)) => return,
            };
            let rest = sleep((began.elapsed() * REST).min(RECONSIDER));
            queue = decided.1;
            self.carry_out(decided.0).await;
            rest.await;
        }
    }

    async fn carry_out(self: &Arc<Self>, Plan { decision, mut refits, specs }: Plan) {
        let Decision { mut starts, stops, intent } = decision;
        join_all(starts.iter().map(|(demand, _)| self.stop_repair(demand.run))).await;
        self.with(|live, registry| {
            live.intent = intent;
            stops.into_iter().for_each(|(run, why)| live.ask_to_stop(run, why));
            live.hurry_slow_savers(registry);
            let is_unchanged = |id: &RunId| {
                registry
                    .runs
                    .get(id)
                    .is_some_and(|it| matches!(it.stage, Stage::Queued) && Arc::ptr_eq(&it.spec, &specs[id]))
            };
            starts.retain(|(demand, _)| is_unchanged(&demand.run));
            if !starts.is_empty() {
                // Each fits the disks by itself, but they may not together.
                let mut budget = live.holdings.budget(registry);
                starts.retain(|(it, _)| live.holdings.admit(&mut budget, it.run, &registry.runs[&it.run]));
            }
            refits.retain(|(run, _)| is_unchanged(run));
        });
        if starts.is_empty() && refits.is_empty() {
            return;
        }
        join_all(refits.into_iter().map(|(_, refit)| self.commit(refit))).await;
        if !starts.is_empty() {
            let runs = Vec::from_iter(starts.iter().map(|(demand, _)| demand.run));
            let starts = starts.into_iter().map(|(demand, allotment)| (demand.run, allotment)).collect();
            self.commit(Edit::Start(starts, SystemTime::now())).await;
            // Each launch looks at every machine, and its task at once waits for the lock. Hundreds under one lock would
            // block all of the threads that send the registry's heartbeats.
            for run in runs {
                self.with(|live, registry| self.launch_if_started(live, registry, run));
                tokio::task::yield_now().await;
            }
        }
        self.requeue.notify_one();
    }

    /// Gives a coordinator to every run that has started and has none.
    pub(super) fn launch_started(self: &Arc<Self>) {
        self.with(|live, registry| registry.runs.keys().for_each(|&id| self.launch_if_started(live, registry, id)));
    }

    fn launch_if_started(self: &Arc<Self>, live: &mut Live, registry: &Registry, id: RunId) {
        let stage = registry.runs.get(&id).map(|run| &run.stage);
        if let (Some(Stage::Started(allotment, record)), false) = (stage, live.runs.contains_key(&id)) {
            self.launch(live, registry, id, allotment, record.as_deref());
        }
    }

    /// Gives a run a coordinator, and tells that which machines are up and which are lost.
    pub(super) fn launch(
        self: &Arc<Self>,
        live: &mut Live,
        registry: &Registry,
        id: RunId,
        allotment: &Allotment,
        record: Option<&Record>,
    ) {
        let active = runner::launch(self, registry, id, allotment, record);
        // The queue gives a run a sick machine only if it must. But a run that has left one doesn't go back.
        let has_left = |id| {
            record.is_some_and(|it| !it.is_moving() && (0..it.processes()).all(|node| it.machine(node) != Some(id)))
        };
        let was_given = |id| !active.repairs && allotment.contains_key(&id) && !has_left(id);
        for (&id, &ailment) in live.sick.machines.iter().filter(|&(&id, _)| !was_given(id)) {
            active.tell(runner::Input::Sick(id, Some(ailment)));
        }
        for session in live.sessions() {
            // A run with no record may have folders too, if the registry is an old one.
            if session.may_have(id) {
                session.send(Down::Recall(id));
            } else {
                active.introduce(session, Presence::default(), registry);
            }
        }
        let is_lost = |id| live.members.get(id).is_none_or(super::Member::is_lost);
        let folders = record.iter().flat_map(|it| (0..it.processes()).flat_map(|node| it.machine(node)));
        let machines = BTreeSet::from_iter(allotment.keys().copied().chain(folders));
        machines.iter().filter(|id| is_lost(id)).for_each(|&id| active.tell(runner::Input::Lost(id)));
        live.runs.insert(id, active);
        live.used.take();
    }

    /// Frees all that a run had, once the registry says that it has ended.
    pub(super) fn retire(&self, run: RunId) {
        self.with(|live, registry| {
            if live.under_way(run).is_some() {
                live.close(registry, run);
            }
        });
        self.endings.send_replace(());
        self.requeue.notify_one();
    }
}
