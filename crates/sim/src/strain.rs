//! Slow disks and slow links, and the demand that a run gets on in spite of one.

use std::collections::BTreeSet;

use ledgerline_coordinator::{self as coordinator, LinkSpeed, MachineId, SaveEvery};
use ledgerline_core::NodeId;

use crate::dice::{MS, Micros, SECOND};
use crate::faults::Target;
use crate::world::{Event, World};

/// How long one disk or link is slow for. A sync on such a disk may take all of that. Like any fault, it ends within
/// the run's stall timeout.
const LASTS: Micros = 70 * SECOND;
/// The longest that it may hold a save up, if the run can do without its machine.
const TOLERATED: Micros = 50 * SECOND;
/// What a slow link takes for a packet with a tile's bytes, and what all do when all are slow.
const SLOW_PACKET: Micros = 600 * MS;
const COMMON_PACKET: Micros = 100 * MS;

/// What is slow about a machine.
#[derive(Default)]
pub struct Strain {
    /// Until when its syncs wait, and whether its writes do too.
    disk_until: Micros,
    holds_writes: bool,
    /// Until when its link is slow, and what that takes for a packet with a tile's bytes.
    link_until: Micros,
    packet: Micros,
    /// When its link has sent what it has been given.
    link_free_at: Micros,
}

/// What is slow about the whole cluster, and what the checks remember.
#[derive(Default)]
pub struct Strains {
    disks_until: Micros,
    links_until: Micros,
    /// How many faults have slowed all machines alike.
    common: u32,
    /// The machine that a fault has last singled out, and when.
    victim: Option<(usize, Micros)>,
    /// When the first save since the last commit was announced.
    pub saving_since: Option<Micros>,
    /// When the run was first seen recovering, if it has not been seen otherwise since.
    recovering_since: Option<Micros>,
}

impl Strains {
    /// Another fault has come, so the run has its whole time again.
    pub fn begin_again(&mut self, now: Micros) {
        self.victim.iter_mut().for_each(|(_, since)| *since = now);
    }
}

impl World {
    pub fn slow_one_disk(&mut self, target: Target) {
        let lasts = if self.dice.one_in(3) { target.until - self.clock.now } else { LASTS };
        let strain = &mut self.machines[target.machine].strain;
        (strain.disk_until, strain.holds_writes) = (self.clock.now + lasts, self.dice.one_in(3));
        self.strains.victim = Some((target.machine, self.clock.now));
    }

    pub fn slow_one_link(&mut self, target: Target) {
        self.slow_link_to(target.machine, SLOW_PACKET);
    }

    pub fn slow_disk_for_long(&mut self, machine: usize) {
        self.machines[machine].strain.disk_until = self.clock.now + LASTS;
        self.strains.victim = Some((machine, self.clock.now));
    }

    pub fn slow_link_to(&mut self, machine: usize, packet: Micros) {
        let strain = &mut self.machines[machine].strain;
        (strain.link_until, strain.packet) = (self.clock.now + LASTS, packet);
        self.strains.victim = Some((machine, self.clock.now));
    }

    pub fn slow_all_alike(&mut self, _: Target) {
        let strains = &mut self.strains;
        let until = if self.dice.one_in(2) { &mut strains.disks_until } else { &mut strains.links_until };
        *until = self.clock.now + LASTS / 4;
        strains.common += 1;
    }

    /// How many parts of the save may still lack a copy, since a disk or a link that they need was slow after `since`.
    pub fn parts_held_up(&self, record: &coordinator::Record, since: Micros) -> u32 {
        let strain = |node| record.machine(node).map(|machine| &self.machines[machine as usize].strain);
        let is_held_up = |&owner: &NodeId| {
            let disks = [&[record.stand_in(owner).unwrap_or(owner)], record.backups(owner)].concat();
            disks.into_iter().filter_map(strain).any(|it| it.disk_until.max(it.link_until) > since)
                || strain(owner).is_some_and(|it| it.link_until > since)
                || self.strains.disks_until.max(self.strains.links_until) > since
        };
        (0..record.saved_layout().nodes()).filter(is_held_up).count() as u32
    }

    /// How much longer than usual a write takes now, or a sync.
    pub fn disk_delay(&self, machine: usize, syncs: bool) -> Micros {
        let (strain, now) = (&self.machines[machine].strain, self.clock.now);
        let own = if syncs || strain.holds_writes { strain.disk_until.saturating_sub(now) } else { 0 };
        // When all disks are slow, each sync is long enough for one such disk to be called sick.
        let common = self.conditions.coordinator.patience.as_micros() as Micros * 3 / 2;
        own.max(if syncs { self.strains.disks_until.saturating_sub(now).min(common) } else { 0 })
    }

    /// The same for a packet with a tile's bytes. It queues behind the others on a slow link.
    pub fn link_delay(&mut self, from: usize, to: usize) -> Micros {
        let now = self.clock.now;
        let mut arrives = now + if from != to && now < self.strains.links_until { COMMON_PACKET } else { 0 };
        for machine in [from, to].into_iter().filter(|_| from != to) {
            let strain = &mut self.machines[machine].strain;
            if now < strain.link_until {
                strain.link_free_at = (strain.link_free_at.max(now) + strain.packet).min(strain.link_until);
                arrives = arrives.max(strain.link_free_at);
            }
        }
        arrives - now
    }

    /// A link is as fast as its best partner's allows, give or take a half.
    pub fn time_link(&mut self, index: usize, partners: &[MachineId], round: u64) {
        let now = self.clock.now;
        let common = if now < self.strains.links_until { 6 } else { 100 };
        let speed = |machine: usize| if now < self.machines[machine].strain.link_until { 1 } else { common };
        let speed = partners.iter().map(|&it| speed(it as usize).min(speed(index))).max().unwrap_or(0);
        let least = speed * self.dice.between(700_000, 1_400_000);
        let is_full = self.machines[index].strain.link_free_at + SLOW_PACKET > now || self.dice.one_in(2);
        let speed = LinkSpeed { used: if is_full { least } else { least / 10 }, least, most: least };
        self.tally.note("links timed");
        let event = coordinator::Event::LinkTimed(round, index as MachineId, Some(speed));
        let takes = 400 * MS + self.dice.delay(self.conditions.control);
        self.clock.after(takes, Event::ToLeader { machine: index, session: self.machines[index].session, event });
    }

    /// Only a disk or a link that is slower than the others may be called sick. When all slow down at once, saves may go round the first.
    pub fn check_blame(&mut self, line: &str) {
        let blames = line.contains("a slow disk")
            || line.contains("it carries")
            || self.history.faults == 0 && line.contains("go round");
        if blames && self.history.faults == self.strains.common {
            self.violation(format!("the machines are all alike, and the leader says: {line}"));
        }
    }

    /// If its only trouble is one slow disk or link that it can do without, a run neither waits long for a save nor
    /// goes on sending tiles over that link. One that has to wait says so.
    pub fn check_progress(&mut self) {
        let (now, config) = (self.clock.now, &self.conditions.coordinator);
        let Some((victim, since)) = self.strains.victim.filter(|_| self.history.faults == 1) else { return };
        // The cluster tries a machine again that the run has left, and must then leave it again in time.
        if self.machines[victim].children.is_empty() && self.sickness.known.contains_key(&(victim as MachineId)) {
            return self.strains.victim = Some((victim, now));
        }
        let is_recovering = self.view().is_some_and(|view| view.state == coordinator::State::Recovering);
        self.strains.recovering_since = is_recovering.then(|| self.strains.recovering_since.unwrap_or(now));
        let is_long_ago = |began: Micros| now > began.max(since) + TOLERATED;
        let waits = self.strains.saving_since.is_some_and(is_long_ago);
        let stands_still = self.strains.recovering_since.is_some_and(is_long_ago);
        let crawls = now > since + TOLERATED && self.machines[victim].strain.link_free_at > now;
        if !waits && !crawls && !stands_still {
            return;
        }
        let usable =
            Vec::from_iter((0..self.machines.len()).filter(|&it| self.has_cores(it) && !self.machines[it].draining));
        let others = Vec::from_iter(usable.iter().copied().filter(|&it| it != victim));
        let zones =
            |of: &[usize]| BTreeSet::from_iter(of.iter().map(|&it| self.zone(it))).len().min(config.machines.into());
        // It takes three machines to tell which is slow.
        let is_dispensable = others.len() >= config.machines.max(2).into() && zones(&others) == zones(&usable);
        let saves = self.registry.records.last().map(coordinator::Record::saves);
        let Some(view) = self.view().filter(|it| it.tasks_done < self.program.tasks && Some(it.saves) == saves) else {
            return;
        };
        if is_dispensable && usable.len() > 2 && config.save_every != SaveEvery::Never {
            self.violation(format!("machine {victim} still holds the run up: {:?}", view.error));
        } else if waits && view.error.is_none() && now > since + LASTS - 10 * SECOND && now < since + LASTS {
            self.violation("the run has long been without a save, and doesn't say so".into());
        }
    }
}
