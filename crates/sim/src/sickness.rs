//! Slow machines: the checkups that they run, the cluster's memory of them, and the progress that is demanded beside them.

use std::collections::BTreeMap;

use ledgerline_coordinator::{self as coordinator, Ailment, MachineId, Time};
use ledgerline_core::control::{CHECKUP_TIME, Pace};

use crate::dice::{Micros, SECOND};
use crate::registry::LeaderEvent;
use crate::world::{Event, World};

/// From this slowness on, a run that can do without the machine must leave it.
const VERY_SLOW: f64 = 8.0;
/// It may hold the run up for this many times `Config::patience`.
const PATIENCES: u64 = 12;

/// What outlasts a leader.
#[derive(Default)]
pub struct Sickness {
    pub known: BTreeMap<MachineId, Ailment>,
    /// For each very slow machine, the time that its tasks have taken while the run could have left it.
    held_up: BTreeMap<usize, Micros>,
}

impl World {
    /// How a machine does at work that needs so long on a sound one.
    pub fn pace(&self, machine: usize, needed: Micros) -> Pace {
        let nanos = (needed as f64 * self.slowness(machine)) as u64 * 1000;
        Pace { nanos, given: needed * 1000, work: needed }
    }

    pub fn check_up(&self, machine: usize) -> Pace {
        self.pace(machine, (CHECKUP_TIME.as_micros() as f64 / self.slowness(machine)) as Micros)
    }

    pub fn time_processor(&mut self, machine: usize) {
        self.tally.note("processors timed at a machine's return");
        let event = coordinator::Event::ProcessorTimed(machine as MachineId, Some(self.check_up(machine)));
        let takes = CHECKUP_TIME.as_micros() as Micros + self.dice.delay(self.conditions.control);
        self.clock.after(takes, Event::ToLeader { machine, session: self.machines[machine].session, event });
    }

    pub fn remember_sick(&mut self, machine: MachineId, ailment: Ailment) {
        self.tally.note("machines found sick");
        if ailment == Ailment::Processor && !self.machines[machine as usize].was_very_slow && !self.was_crowded(machine)
        {
            self.violation(format!("machine {machine} has never been very slow, and is called sick"));
        }
        if self.sickness.known.insert(machine, ailment).is_none() {
            self.tell_of_sickness(machine);
        }
    }

    /// A node that has been given up may still take a core.
    fn was_crowded(&self, machine: MachineId) -> bool {
        self.slowness(machine as usize) > 1.0
    }

    /// Tells the run's coordinator, and begins the trials.
    pub fn tell_of_sickness(&mut self, machine: MachineId) {
        self.inform(coordinator::Event::MachineSick(machine, self.sickness.known.get(&machine).copied()));
        self.schedule(SECOND, LeaderEvent::Trial(machine));
    }

    pub fn try_sick(&mut self, machine: MachineId) {
        let Some(&ailment) = self.sickness.known.get(&machine) else { return };
        let (now, healthy) = (Time::from_micros(self.clock.now), Pace { nanos: 1000, given: 1000, work: 1 });
        let (own, trials) = (self.check_up(machine as usize), &mut self.registry.trials);
        let controls = Vec::from_iter(trials.needs_controls(machine).then_some(healthy));
        let passes = ailment != Ailment::Processor || trials.processor_passes(machine, (own, controls));
        if trials.is_due(now, machine, ailment) && trials.conclude(now, machine, passes) {
            self.tally.note("sick machines taken back");
            self.sickness.known.remove(&machine);
            return self.tell_of_sickness(machine);
        }
        self.schedule(SECOND, LeaderEvent::Trial(machine));
    }

    /// A task has taken this long. If only one machine has ever been slow and nothing else has happened, it must be left soon.
    pub fn demand_progress(&mut self, machine: usize, took: Micros) {
        let config = &self.conditions.coordinator;
        let others = || (0..self.conditions.machines).filter(|&other| other != machine);
        let is_only_trouble =
            self.history.faults == self.history.slowdowns && others().all(|it| self.machines[it].slow_until == 0);
        let is_spare =
            others().count() >= config.machines.max(2).into() && self.conditions.zones.iter().all(Option::is_none);
        let saves_often = matches!(config.save_every, coordinator::SaveEvery::Fixed(_));
        let is_slow =
            self.machines[machine].slow_until > self.clock.now && self.machines[machine].slowness >= VERY_SLOW;
        if !(is_slow && is_only_trouble && is_spare && saves_often) {
            return;
        }
        let most = config.patience.as_micros() as Micros * PATIENCES;
        let held_up = self.sickness.held_up.entry(machine).or_default();
        // The first task's time is lost before anything can be known of it.
        let before = std::mem::replace(
            held_up,
            *held_up + took.min(most / 4) / u64::from(config.workers * self.conditions.room),
        );
        if before == 0 {
            self.tally.note("very slow machines that had to be left");
        } else if before > most {
            self.violation(format!("machine {machine} has held the run up for {before} µs, and still runs tasks"));
        }
    }
}
