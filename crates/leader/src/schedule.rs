//! Putting the queue's decisions into effect.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use ledgerline_api::RunId;
use ledgerline_api::options::{LONGEST, Size};
use ledgerline_coordinator::{MachineId, Record, View};
use ledgerline_queue::{Allotment, Demand, Pace, Room, Situation};
use ledgerline_registry::session::Down;
use ledgerline_registry::{Edit, Registry, Run, Stage};
use tokio::time::Instant;

use super::files::{COPIES, machines_with_cores};
use super::{Leader, Live, deletion, resume, runner, sizes};

/// How often the queue is looked at though nothing has announced a change, as when nodes have moved.
const RECONSIDER: Duration = Duration::from_secs(1);

pub fn demand(id: RunId, run: &Run) -> Demand {
    let (options, node_size) = (&run.spec.options, run.spec.node_size());
    Demand {
        run: id,
        owner: run.owner.clone(),
        nodes: options.nodes.into(),
        node_size,
        spread: options.copies.into(),
        home: Allotment::new(),
    }
}

fn pace(view: &View) -> Option<Pace> {
    // A run that has barely begun can look endless.
    let span = |seconds| Duration::try_from_secs_f64(seconds).ok().filter(|&span| span <= LONGEST);
    Some(Pace { ran: span(view.run_seconds)?, left: span(view.seconds_left()?)? })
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

    /// The handle of a run that has a coordinator, other than for a repair.
    pub(super) fn under_way(&self, run: RunId) -> Option<&runner::Active> {
        self.runs.get(&run).filter(|active| !active.repairs)
    }

    /// Drops a run's handle, and has the machines stop its nodes.
    pub(super) fn close(&mut self, registry: &Registry, run: RunId) {
        self.runs.remove(&run);
        self.used.take();
        deletion::close(self.sessions(), registry, run);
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

    /// Why a queued run has not started.
    pub fn why_waiting(&self, registry: &Registry, id: RunId, run: &Run) -> String {
        if let Some(why) = self.why_too_large(registry, id, run) {
            return why;
        }
        match self.queue.kept_for() {
            Some(head) if head == id => "cores are being kept free for it".into(),
            Some(head) => format!("cores are being kept free for run {head}"),
            None if !resume::saved_on(run).is_empty() => "the machines that hold its saves are busy".into(),
            None => "too few cores, or too little memory, are free".into(),
        }
    }
}

impl Leader {
    pub(super) async fn tend_queue(self: &Arc<Self>) {
        let mut last_change = Instant::now();
        loop {
            let _ = tokio::time::timeout(RECONSIDER, self.requeue.notified()).await;
            for edit in self.with(|live, registry| live.refits(registry)) {
                self.commit(edit).await;
            }
            self.with(|live, registry| self.tend_repairs(live, registry));
            let mut refits = Vec::new();
            let starts = self.with(|live, registry| {
                // The first machines to dial a new leader would get all the runs.
                if self.began.elapsed() < RECONSIDER && !live.is_settled() {
                    return Vec::new();
                }
                let queued = registry.runs.iter().filter(|(_, run)| matches!(run.stage, Stage::Queued));
                let queued = queued.filter(|&(&id, _)| live.under_way(id).is_none());
                let capacity = live.capacity(registry);
                let mut sizes = live.sizes_now(registry, last_change.elapsed());
                let demand = |(&id, run)| match sizes.get(&id) {
                    Some(size) => sizes::resized(demand(id, run), size),
                    None => demand(id, run).at(resume::saved_on(run), &capacity),
                };
                let situation = Situation {
                    waiting: queued.map(demand).collect(),
                    capacity,
                    running: live.occupants().map(|run| (run.demand.clone(), run.placed.clone())).collect(),
                    paces: live.occupants().filter_map(|run| Some((run.demand.run, pace(&run.view)?))).collect(),
                    last_served: registry.last_served.clone(),
                    now: self.began.elapsed(),
                };
                let starts = live.queue.decide(&situation);
                if situation.waiting.is_empty() || !starts.is_empty() {
                    last_change = Instant::now();
                }
                for &(id, _) in &starts {
                    let spec = &registry.runs[&id].spec;
                    let size = sizes.remove(&id).filter(|it| (&it.0, &it.1) != (&spec.options, &spec.settings));
                    refits.extend(size.map(|size| Edit::Refit(id, size.into())));
                }
                starts
            });
            if !starts.is_empty() {
                join_all(starts.iter().map(|&(id, _)| self.stop_repair(id))).await;
                join_all(refits.into_iter().map(|refit| self.commit(refit))).await;
                self.commit(Edit::Start(starts, SystemTime::now())).await;
                self.launch_started();
                // Another run may take a shape that fits what is left.
                self.requeue.notify_one();
            }
        }
    }

    /// Gives a coordinator to every run that has started and has none.
    pub(super) fn launch_started(self: &Arc<Self>) {
        self.with(|live, registry| {
            for (&id, run) in &registry.runs {
                if let (Stage::Started(allotment, record), false) = (&run.stage, live.runs.contains_key(&id)) {
                    self.launch(live, registry, id, allotment, record.as_deref());
                }
            }
        });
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
        // A run with no record may have folders too, if the registry is an old one.
        live.sessions().for_each(|session| session.send(Down::Recall(id)));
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
