//! The account of the machines' room during one decision.

use std::collections::HashSet;

use ledgerline_api::RunId;
use ledgerline_api::options::Size;
use ledgerline_api::sizing::usable;

use crate::demand::cores;
use crate::{Allotment, Decision, Demand, Leeway, Room, Running, Situation, Why};

pub(crate) struct Ledger<'a> {
    pub situation: &'a Situation,
    /// The room in which a run may start now.
    pub free: Room,
    pub free_cores: u64,
    /// What is taken once the runs that are stopping have stopped, and those for which room is held have started.
    taken: Room,
    /// The cores that are then left.
    pub coming_cores: u64,
    /// The cores that the priorities which have had their turn have left for the others to share.
    pub unshared: u64,
    stopping: HashSet<RunId>,
    pub decision: Decision,
}

impl<'a> Ledger<'a> {
    pub fn new(situation: &'a Situation) -> Self {
        let Situation { capacity, running, .. } = situation;
        let mut ledger = Self {
            situation,
            free: capacity.clone(),
            free_cores: 0,
            taken: capacity.keys().map(|&id| (id, Size::default())).collect(),
            coming_cores: 0,
            unshared: capacity.values().map(|&size| u64::from(usable(size))).sum(),
            stopping: HashSet::new(),
            decision: Decision::default(),
        };
        for Running { demand, allotment, leeway, .. } in running {
            demand.occupy(allotment, &mut ledger.free);
            if *leeway == Leeway::Stopping {
                ledger.stopping.insert(demand.run);
            } else {
                demand.vacate(allotment, &mut ledger.taken);
            }
        }
        ledger.count();
        ledger
    }

    fn count(&mut self) {
        let left = |(all, taken): (&Size, &Size)| u64::from(all.minus(*taken).cores);
        self.coming_cores = self.situation.capacity.values().zip(self.taken.values()).map(left).sum();
        self.free_cores = cores(&self.free);
    }

    pub fn is_stopping(&self, run: RunId) -> bool {
        self.stopping.contains(&run)
    }

    /// The room that there will be once the runs that are stopping have stopped, and these too.
    pub fn coming<'r>(&self, also: impl IntoIterator<Item = &'r Running>) -> Room {
        let mut room = self.taken.clone();
        also.into_iter().for_each(|run| run.demand.occupy(&run.allotment, &mut room));
        room.values_mut().zip(self.situation.capacity.values()).for_each(|(size, all)| *size = all.minus(*size));
        room
    }

    /// `room` without the cores that each machine leaves to the network and the saves, as far as fitting a run would
    /// not leave them out by itself.
    pub fn without_spares(&self, room: &Room) -> Room {
        let less = |((&id, &size), &all): ((_, &Size), &Size)| {
            let spare = if size.cores == all.cores { 0 } else { all.cores - usable(all) };
            (id, size.minus(Size::new(spare, 0)))
        };
        room.iter().zip(self.situation.capacity.values()).map(less).collect()
    }

    pub fn start(&mut self, demand: &Demand, allotment: &Allotment) {
        demand.occupy(allotment, &mut self.free);
        self.hold(demand, allotment);
        self.decision.starts.push((demand.clone(), allotment.clone()));
    }

    /// Keeps room for a run, of which some is still in use.
    pub fn hold(&mut self, demand: &Demand, allotment: &Allotment) {
        demand.vacate(allotment, &mut self.taken);
        for id in allotment.keys() {
            let left = self.situation.capacity[id].minus(self.taken[id]);
            let least = |free: &Size| free.minus(free.minus(left));
            self.free.entry(*id).and_modify(|free| *free = least(free));
        }
        self.count();
    }

    pub fn stop(&mut self, run: &Running, why: Why) {
        self.stopping.insert(run.demand.run);
        run.demand.occupy(&run.allotment, &mut self.taken);
        self.count();
        self.decision.stops.push((run.demand.run, why));
    }
}
