//! Replaced processes whose machines have yet to say that their copies of the inputs were sound.
//!
//! Peers keep what such a process sent, and no later save checks the machine that it has left. Its host checks when the
//! process ends, and reports the end only after that. Nothing is saved or collected meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::clock::Clock;
use crate::{Instance, MachineId, Time};

/// After this long, all nodes go back to the save, which needs no word from that machine.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Leavers(BTreeMap<Instance, (MachineId, Time)>);

impl Leavers {
    pub fn add(&mut self, instance: Instance, machine: MachineId, now: Time) {
        self.0.insert(instance, (machine, now));
    }

    pub fn ended(&mut self, instance: Instance) {
        self.0.remove(&instance);
    }

    /// No word will come of the processes that were on this machine.
    pub fn give_up(&mut self, machine: MachineId) {
        self.0.retain(|_, (place, _)| *place != machine);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_overdue(&self, clock: &mut Clock) -> bool {
        self.0.values().map(|&(_, since)| since).min().is_some_and(|since| clock.due(since + PATIENCE))
    }
}
