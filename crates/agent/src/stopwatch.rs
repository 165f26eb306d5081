//! A run's age, kept running on this machine's clock, since a new leader has only the age in the run's last record.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_coordinator::{Age, Reading};
use ledgerline_core::NodeId;
use ledgerline_core::control::Report;
use ledgerline_host::Event;
use tokio::time::Instant;

pub struct Stopwatch {
    age: Age,
    set_at: Instant,
    /// The nodes that run here, each with the age at which its last task ended, if it has.
    nodes: BTreeMap<NodeId, Option<Duration>>,
}

impl Stopwatch {
    pub fn new(age: Age) -> Self {
        Self { age, set_at: Instant::now(), nodes: BTreeMap::new() }
    }

    pub fn set(&mut self, age: Age) {
        (self.age, self.set_at) = (age, Instant::now());
    }

    fn time(&self) -> Duration {
        self.age.time + self.set_at.elapsed()
    }

    pub fn note(&mut self, event: &Event) {
        match event {
            Event::Spawned(process) => _ = self.nodes.insert(process.instance.node, None),
            Event::Report(instance, Report::Computed) => _ = self.nodes.insert(instance.node, Some(self.time())),
            Event::Exited { instance, .. } => _ = self.nodes.remove(&instance.node),
            _ => {}
        }
    }

    pub fn read(&self) -> Reading {
        let time = self.time();
        let worked_until = self.nodes.iter().map(|(&node, ended)| (node, ended.unwrap_or(time))).collect();
        Reading { age: Age { time, ..self.age }, worked_until }
    }
}
