//! Machines on notice, and runs that save and stop. Neither may cost any work.

use ledgerline_coordinator::{self as coordinator, SaveEvery, Time};

use crate::dice::{MS, Micros, SECOND};
use crate::faults::{Cure, Target};
use crate::world::{Event, World};

/// A notice that is long enough for nearly any save here.
pub const AMPLE_NOTICE: Micros = 25 * SECOND;
/// How often the leader looks whether a machine on notice may go.
const LOOK_EVERY: Micros = 50 * MS;

impl World {
    pub fn give_notice(&mut self, target: Target) {
        if self.machines[target.machine].notice_ends.is_some() {
            return self.history.free_faults += 1;
        }
        let length = if self.dice.one_in(4) { target.until - self.clock.now } else { AMPLE_NOTICE };
        self.put_on_notice(target.machine, length);
        let staying = self.machines_left().filter(|it| !it.draining && it.away_until <= self.clock.now);
        let has_elsewhere = staying.count() >= self.conditions.coordinator.machines.min(2).into();
        self.history.free_faults += u32::from(length == AMPLE_NOTICE && has_elsewhere && self.saves());
    }

    pub fn put_on_notice(&mut self, index: usize, length: Micros) {
        let machine = &mut self.machines[index];
        (machine.draining, machine.notice_ends) = (true, Some(self.clock.now + length));
        self.tell_of_draining(index);
        self.clock.after(LOOK_EVERY, Event::Cure(Cure::Notice(index)));
    }

    pub fn tell_of_draining(&mut self, index: usize) {
        let left = self.machines[index].notice_ends.map(|end| Time::from_micros(end.saturating_sub(self.clock.now)));
        self.inform(match left {
            Some(left) => coordinator::Event::MachineOnNotice(index as u64, left),
            None => coordinator::Event::MachineDraining(index as u64),
        });
    }

    /// Switches a machine off once the run has left it or its time is up. Half come back, with their notice over.
    pub fn watch_notice(&mut self, index: usize) {
        let is_left = self.view().is_some_and(|view| !view.machines.contains(&(index as u64)));
        if !is_left && self.machines[index].notice_ends.is_some_and(|end| self.clock.now < end) {
            return self.clock.after(LOOK_EVERY, Event::Cure(Cure::Notice(index)));
        }
        self.tally.note(if is_left { "machines left in time" } else { "notices that ran out" });
        if self.hardship.going.contains(&index) {
            return self.go_for_good(index);
        }
        if self.dice.one_in(2) && self.machines_left().filter(|machine| !machine.draining).count() > 0 {
            return self.destroy_machine(index);
        }
        let back_at = self.clock.now + self.dice.delay(SECOND);
        self.cut_power(index, back_at);
        let machine = &mut self.machines[index];
        (machine.draining, machine.notice_ends, machine.drained_until) = (false, None, back_at);
    }

    pub fn save_and_stop(&mut self, _: Target) {
        self.history.free_faults += u32::from(self.saves());
        self.inform(coordinator::Event::SaveAndStop);
    }

    /// The run has stopped as it was told to, and is resumed.
    pub fn resume(&mut self) {
        self.tally.note("runs stopped and resumed");
        // A machine may outlast the next leader's start, or come back to it with a folder that makes it search the disks.
        self.history.faults +=
            u32::from(self.machines.iter().any(|machine| machine.draining || machine.drained_until > 0));
        self.black_out(self.clock.now + 30 * MS);
    }

    fn saves(&self) -> bool {
        self.conditions.coordinator.save_every != SaveEvery::Never
    }

    /// If every fault came with enough notice, each task has run once.
    pub fn check_work_done_once(&mut self) {
        let history = &self.history;
        if history.faults > 0 && history.faults == history.free_faults {
            self.tally.note("runs with only notices");
            if history.tasks_started != self.program.tasks {
                self.violation(format!(
                    "{} tasks ran for {}, despite notice",
                    history.tasks_started, self.program.tasks
                ));
            }
        }
    }
}
