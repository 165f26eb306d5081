//! Measuring how the speed of each run follows its cores. A new leader measures afresh.

use std::collections::HashMap;
use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_api::sizing::JobSize;
use ledgerline_queue::{Gauge, Room, Scaling};
use ledgerline_registry::{Registry, Stage};

use super::Live;

/// All that the runs' scalings go by, at one moment.
pub struct Gauges {
    of_runs: HashMap<RunId, Gauge>,
    /// The median between the leader and the other machines.
    round_trip: Duration,
    /// The cores of the largest machine.
    machine: u32,
}

impl Gauges {
    /// That of a run, if its job has rounds.
    pub fn scaling(&self, run: RunId, job: JobSize) -> Option<Scaling> {
        self.of_runs.get(&run).unwrap_or(&Gauge::default()).scaling(job, self.round_trip, self.machine)
    }
}

impl Live {
    /// Reads the gauge of each run under way, and drops those of the runs that have ended.
    pub(super) fn read_gauges(&mut self, registry: &Registry) {
        let goes_on = |id: &RunId| {
            registry.runs.get(id).is_some_and(|run| matches!(run.stage, Stage::Queued | Stage::Started(..)))
        };
        self.gauges.retain(|id, _| goes_on(id));
        self.gauges.iter_mut().filter(|(id, _)| !self.runs.contains_key(id)).for_each(|(_, gauge)| gauge.pause());
        for (&id, active) in &self.runs {
            match active.stint.reading() {
                Some(reading) => {
                    self.gauges.entry(id).or_default().note(reading, active.demand.cores(), active.placed.len())
                }
                None => self.gauges.get_mut(&id).into_iter().for_each(Gauge::pause),
            }
        }
    }

    pub(super) fn gauges(&self, machines: &Room) -> Gauges {
        let mut trips = Vec::from_iter(self.sessions().map(|session| session.round_trip));
        trips.sort_unstable();
        Gauges {
            of_runs: self.gauges.clone(),
            round_trip: trips.get(trips.len() / 2).copied().unwrap_or_default(),
            machine: machines.values().map(|size| size.cores).max().unwrap_or(1).max(1),
        }
    }
}
