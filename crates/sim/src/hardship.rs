//! An ordinary fault that comes while one disk or link is slow. No save may be lost by it, and the run must get on.

use ledgerline_coordinator::Record;

use crate::dice::{MS, Micros, SECOND};
use crate::faults::{Cure, Target};
use crate::notices::AMPLE_NOTICE;
use crate::world::{Event, World};

/// What such a link takes for a packet with a tile's bytes. No part gets over it within a notice.
const CRAWLING_PACKET: Micros = 30 * SECOND;

#[derive(Default)]
pub struct Hardship {
    /// The machine that is slow, and those that go for good at the end of their notices.
    slow: Option<usize>,
    pub going: Vec<usize>,
    /// Whether the run is stopped, so that its coordinator only repairs its save, and whether that has ended.
    pub is_stopped: bool,
    is_repaired: bool,
}

impl World {
    pub fn begin_hardship(&mut self, target: Target) {
        let machines = self.conditions.machines + self.conditions.spares;
        let slow = if self.dice.one_in(4) { self.dice.index(machines) } else { target.machine };
        self.hardship.slow = Some(slow);
        if self.dice.one_in(2) {
            self.slow_disk_for_long(slow)
        } else {
            self.slow_link_to(slow, CRAWLING_PACKET)
        }
        // The run may or may not have noticed by then.
        let patience = self.conditions.coordinator.patience.as_micros() as Micros;
        let later = self.dice.pick(&[MS, patience, 10 * patience]);
        self.clock.after(later, Event::Cure(Cure::Hardship));
    }

    pub fn add_to_hardship(&mut self) {
        let slow = self.hardship.slow.expect("it has begun");
        let has_save = self.registry.records.last().and_then(Record::save).is_some();
        match self.dice.between(0, 7) {
            _ if !has_save => {}
            0 => Vec::from_iter(self.machines[slow].children.keys().copied())
                .into_iter()
                .for_each(|it| self.kill(slow, it)),
            1 => self.stop_run(),
            2 => {}
            3 => self.give_last_notices(slow),
            _ => {
                self.give_last_notices(slow);
                self.stop_for_repair();
            }
        }
    }

    /// Up to two machines get notice, as long as enough healthy ones stay for the copies.
    fn give_last_notices(&mut self, slow: usize) {
        let healthy = Vec::from_iter((0..self.machines.len()).filter(|&it| it != slow && self.has_cores(it)));
        let most = healthy.len().saturating_sub(self.conditions.coordinator.machines.max(2).into()).min(2);
        let mut used = Vec::from_iter(healthy.into_iter().filter(|&it| !self.machines[it].children.is_empty()));
        while self.hardship.going.len() < most && !used.is_empty() {
            let index = used.remove(self.dice.index(used.len()));
            self.hardship.going.push(index);
            self.put_on_notice(index, AMPLE_NOTICE);
        }
    }

    /// Ends all processes, and leaves the disks as they are.
    fn stop_run(&mut self) {
        self.depose(30 * MS);
        for index in 0..self.machines.len() {
            Vec::from_iter(self.machines[index].children.keys().copied())
                .into_iter()
                .for_each(|it| self.kill(index, it));
        }
        self.strains.saving_since = None;
    }

    fn stop_for_repair(&mut self) {
        self.tally.note("repairs beside a slow machine");
        self.hardship.is_stopped = true;
        self.stop_run();
    }

    /// The repair has ended, or a machine has gone. The run is resumed once all have.
    pub fn resume_after_repair(&mut self, has_ended: bool) {
        self.hardship.is_repaired |= has_ended;
        if self.hardship.is_stopped && self.hardship.is_repaired && self.hardship.going.is_empty() {
            self.hardship.is_stopped = false;
            self.strains.begin_again(self.clock.now);
            self.stop_run();
        }
    }

    /// A machine's last notice is over.
    pub fn go_for_good(&mut self, index: usize) {
        self.destroy_machine(index);
        self.hardship.going.retain(|&it| it != index);
        self.strains.begin_again(self.clock.now);
        // A run that has finished its tasks moves no node.
        let needs_save = self.hardship.is_stopped || self.view().is_some_and(|it| it.tasks_done < self.program.tasks);
        if self.history.faults == 1 && needs_save {
            self.tally.note("saves that outlasted a notice beside a slow machine");
            if let Some(node) = self.lost_part() {
                self.violation(format!("the notice of machine {index} has taken the last copy of node {node}'s part"));
            }
        }
        self.resume_after_repair(false);
    }
}
