//! The faults: which, when, and how each one ends.

use std::collections::VecDeque;

use ledgerline_coordinator as coordinator;
use ledgerline_coordinator::Coordinator;
use ledgerline_core::NodeId;
use ledgerline_core::control::RunLayout;
use ledgerline_saves::MemFs;

use crate::agent::Folder;
use crate::conditions::{self, SILENCE};
use crate::dice::{Dice, MS, Micros, SECOND};
use crate::program::Program;
use crate::world::{Event, Pid, World};

/// Points in a run after which a fault is most likely to find something half done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Spawn,
    Restore,
    Announce,
    Commit,
    Reshard,
    Hold,
    Computed,
    Collect,
}

/// A fault comes this many steps after its moment, or else after the fault before it.
pub struct Planned {
    moment: Option<Moment>,
    /// How many steps to wait for the moment. One that never comes must not take the later faults with it.
    patience: u64,
    steps: u64,
    kind: Fault,
}

/// The end of a fault.
#[derive(Debug)]
pub enum Cure {
    /// The agent kills a process that is silent, or that has stopped in the middle of a write.
    Kill(Pid),
    PowerOff(usize),
    Space(usize),
    /// The leader looks at a machine on notice.
    Notice(usize),
    /// A second fault comes while a machine is slow.
    Hardship,
    /// The leader hears a late machine again.
    Heard(usize),
}

/// A random live process, at which a fault is aimed.
#[derive(Clone, Copy)]
pub struct Target {
    pub machine: usize,
    pid: Pid,
    node: NodeId,
    /// When the fault ends, if it is one that lasts.
    pub until: Micros,
}

type Fault = (&'static str, fn(&mut World, Target));

const FAULTS: [Fault; 40] = [
    ("fault: crash", World::crash),
    ("fault: crash", World::crash),
    ("fault: crash", World::crash),
    ("fault: crash inside a disk operation", World::crash_in_disk),
    ("fault: crash and empty disk", World::wipe),
    ("fault: crash and empty disk", World::wipe),
    ("fault: crash and old disk", World::put_old_disk_back),
    ("fault: bit rot or lost file", World::rot),
    ("fault: full disk", World::fill_disk),
    ("fault: failed sync", World::fail_syncs),
    ("fault: pause", World::pause),
    ("fault: machine paused", World::pause_machine),
    ("fault: machine late", World::make_late),
    ("fault: power loss", |world, target| world.cut_power(target.machine, target.until)),
    ("fault: power loss everywhere", World::blackout),
    ("fault: machine destroyed", |world, target| world.destroy_machine(target.machine)),
    ("fault: zone gone for good", World::destroy_zone),
    ("fault: zone without power", World::cut_power_of_zone),
    ("fault: machine on notice", World::give_notice),
    ("fault: save and stop", World::save_and_stop),
    ("fault: cut off from the registry", |world, target| world.disconnect(target.machine, target.until)),
    ("fault: cut off from all", World::isolate),
    ("fault: slow orders or reports", World::lag),
    ("fault: partition", |world, target| world.partition(target, true)),
    ("fault: one-way partition", |world, target| world.partition(target, false)),
    ("fault: slow machine", World::slow_down),
    ("fault: lossy link", World::lose_packets),
    ("fault: slow disk", World::slow_one_disk),
    ("fault: slow link", World::slow_one_link),
    ("fault: all disks or links slow", World::slow_all_alike),
    ("fault: reset", World::reset_links),
    ("fault: leader change", |world, target| world.depose(target.until - world.clock.now)),
    ("fault: registry lost", World::lose_registry),
    ("fault: registry put back", World::put_old_registry_back),
    ("fault: node moved", |world, target| world.inform(coordinator::Event::Move(target.node))),
    ("fault: machine drained", World::drain),
    ("fault: another node count", World::change_node_count),
    ("fault: other shares", |world, _| world.change_shares(Coordinator::rebalance_to)),
    ("fault: shares shifted", |world, _| world.change_shares(Coordinator::shift_to)),
    ("fault: early exports lost", World::lose_exports),
];

/// Faults that are hard on one part of recovery. A seed with a focus has many of them, and few of any other kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Focus {
    /// Damaged disks, while nodes move from folder to folder.
    Disks,
    /// Lost and old records, while processes and machines come and go.
    Registry,
    /// Other node counts and shares, with faults in the middle of each change.
    Layouts,
    /// Long runs whose machines slow down, lose packets or go, so that the coordinator itself shifts their work.
    Speeds,
    /// Shares that shift from a position onward, while nodes, leaders and records are lost.
    Shifts,
    /// Notices and stops. Half of the seeds have no other fault, and must then redo no work.
    Notices,
    /// Zones that go, come back or drain, while nodes move.
    Zones,
    /// Machines that are late, and then answer or are lost. A quarter of the seeds have only false alarms, and must restart no node.
    Understudies,
    /// Long runs with slow disks and links. Half of the seeds have just one such fault, and must get on in spite of it.
    Strain,
    /// One slow disk or link, and then a crash, a resume or notices, for a run under way or a stopped one. No save may be lost.
    Hardship,
}

impl Focus {
    fn faults(self) -> Vec<Fault> {
        let named = |name: &str| FAULTS.into_iter().find(|(known, _)| known.ends_with(name)).expect("it is listed");
        match self {
            Focus::Disks => {
                let every_copy: Fault = ("fault: rot in every copy", World::rot_all_copies);
                vec![every_copy, ("fault: rot under a live node", World::rot_own_copy), named("moved"), named("moved")]
            }
            Focus::Registry => ["registry lost", "put back", "put back", "moved", "crash"].map(named).into(),
            Focus::Layouts => {
                let members: Fault = ("fault: a third machine needed, or no longer", World::change_machines_needed);
                ["node count", "shares", "shares", "shifted"].map(named).into_iter().chain([members]).collect()
            }
            Focus::Speeds => ["slow machine", "slow machine", "lossy link", "destroyed"].map(named).into(),
            Focus::Shifts => ["shifted", "shifted", "shifted", "shifted", "crash", "leader change"].map(named).into(),
            Focus::Notices => ["notice", "notice", "notice", "and stop"].map(named).into(),
            Focus::Understudies => {
                ["machine late", "machine paused", "destroyed", "from the registry", "from all"].map(named).into()
            }
            Focus::Strain => ["slow disk", "slow disk", "slow link", "links slow"].map(named).into(),
            Focus::Hardship => vec![("fault: slow machine, and then another fault", World::begin_hardship)],
            Focus::Zones => ["for good", "without power", "without power", "notice", "moved"].map(named).into(),
        }
    }
}

/// Each seed uses only a few kinds of fault, so that each kind gets to meet itself and every other.
pub fn plan(dice: &mut Dice, program: &Program, focus: Option<Focus>) -> VecDeque<Planned> {
    use Moment::*;
    let mut kinds: Vec<Fault> = (0..dice.between(1, 5)).map(|_| FAULTS[dice.index(FAULTS.len())]).collect();
    let mut count = dice.pick(&[0, 1, 2, 3, 4, 6, 9]);
    if let Some(focus) = focus {
        kinds.truncate(2);
        if focus == Focus::Notices && dice.one_in(2) {
            kinds.clear();
            count = dice.pick(&[0, 0, 1]);
        }
        kinds.extend(focus.faults());
        if focus == Focus::Understudies && dice.one_in(4) {
            kinds = vec![focus.faults()[0]];
        }
        // The coordinator needs a quiet stretch to measure in.
        count = if matches!(focus, Focus::Speeds | Focus::Notices) { 2 + count } else { 4 + 2 * count };
        if focus == Focus::Strain && dice.one_in(2) || focus == Focus::Hardship {
            (kinds, count) = (focus.faults(), 1);
        }
    }
    let length = (program.steps.len() as u64 + 10) * (6 + 2 * u64::from(program.nodes));
    let one = |_| {
        let moment = dice.one_in(2).then(|| {
            dice.pick(&[Spawn, Restore, Restore, Announce, Announce, Commit, Commit, Reshard, Hold, Computed, Collect])
        });
        let soon = moment.is_some() || dice.one_in(4);
        let longest = if soon { dice.pick(&[3, 20, 100]) } else { 2 * length / count };
        Planned {
            moment,
            patience: dice.between(length / 8, length),
            steps: dice.between(0, longest),
            kind: dice.pick(&kinds),
        }
    };
    (0..count).map(one).collect()
}

impl World {
    pub fn moment(&mut self, moment: Moment) {
        if let Some(next) = self.faults.front_mut() {
            next.moment.take_if(|awaited| *awaited == moment || moment == Moment::Collect);
        }
    }

    pub fn inject_due_fault(&mut self) {
        let Some(next) = self.faults.front_mut() else { return };
        next.patience = next.patience.saturating_sub(1);
        next.moment.take_if(|_| next.patience == 0);
        next.steps = next.steps.saturating_sub(next.moment.is_none().into());
        if next.moment.is_some() || next.steps > 0 {
            return;
        }
        let (name, inject) = next.kind;
        let live: Vec<_> = self.nodes.iter().flatten().map(|node| (node.machine, node.pid, node.me.node)).collect();
        if live.is_empty() {
            return;
        }
        let (machine, pid, node) = self.dice.pick(&live);
        let longest = self.dice.pick(&[30 * MS, 400 * MS, SILENCE + 300 * MS, 6 * SECOND]);
        let until = self.clock.now + self.dice.between(longest * 3 / 4, longest);
        self.say(|| format!("{name}: node {node}, process {pid}, machine {machine}, until {until}"));
        self.faults.pop_front();
        self.tally.note(name);
        self.history.faults += 1;
        self.history.troubled_at = self.history.troubled_at.max(until);
        inject(self, Target { machine, pid, node, until });
    }

    pub fn cure(&mut self, cure: Cure) {
        match cure {
            Cure::Kill(pid) => self.kill(self.net.homes[pid], pid),
            Cure::PowerOff(machine) => self.cut_power(machine, self.clock.now + SECOND),
            Cure::Heard(machine) if self.machines[machine].connected => {
                self.inform(coordinator::Event::MachineHeard(machine as u64));
            }
            Cure::Heard(_) => {}
            Cure::Hardship => self.add_to_hardship(),
            Cure::Notice(machine) => self.watch_notice(machine),
            Cure::Space(index) => {
                let machine = &self.machines[index];
                machine.folders.values().for_each(|folder| folder.fs.set_full(machine.full_until > self.clock.now));
            }
        }
    }

    fn folder(&mut self, target: Target) -> &mut Folder {
        self.machines[target.machine].folders.entry(target.node).or_default()
    }

    fn harm(&mut self, target: Target, until: Micros) -> &mut Folder {
        self.history.harm(target.node, until);
        let folder = self.folder(target);
        folder.harmed_until = folder.harmed_until.max(Some(until));
        folder
    }

    fn crash(&mut self, target: Target) {
        self.kill(target.machine, target.pid);
    }

    fn crash_in_disk(&mut self, target: Target) {
        let changes = self.dice.between(0, 6);
        self.folder(target).fs.halt_after(Some(changes));
        let end = if self.dice.one_in(2) { Cure::Kill(target.pid) } else { Cure::PowerOff(target.machine) };
        self.clock.after(self.dice.delay(40 * MS), Event::Cure(end));
    }

    fn wipe(&mut self, target: Target) {
        self.crash(target);
        self.harm(target, self.clock.now).fs = MemFs::new();
    }

    fn put_old_disk_back(&mut self, target: Target) {
        self.crash(target);
        let folder = self.harm(target, self.clock.now);
        folder.fs = folder.old.take().unwrap_or_default();
        folder.fs.halt_after(None);
    }

    fn rot(&mut self, target: Target) {
        let (seed, whole_file) = (self.dice.any(), self.dice.one_in(4));
        let fs = &self.harm(target, Micros::MAX).fs;
        let _ = if whole_file { fs.lose_file(seed) } else { fs.rot(seed) };
        if self.dice.one_in(2) {
            self.crash(target);
        }
    }

    /// Damages a node's own copy of its tiles, which its next save finds and repairs.
    fn rot_own_copy(&mut self, target: Target) {
        let seed = self.dice.any();
        if self.folder(target).fs.rot_in(&format!("{}.tiles", target.node), seed) {
            self.harm(target, Micros::MAX);
        }
    }

    /// Damages each folder's copy of a node's tiles, each in its own place, and crashes the node.
    fn rot_all_copies(&mut self, target: Target) {
        let file = format!("{}.tiles", target.node);
        for machine in 0..self.machines.len() {
            for node in self.machines[machine].folders.keys().copied().collect::<Vec<_>>() {
                if self.machines[machine].folders[&node].fs.rot_in(&file, self.dice.any()) {
                    self.harm(Target { machine, node, ..target }, Micros::MAX);
                }
            }
        }
        self.crash(target);
    }

    /// A folder that has rotted once may do so again, between a restore's check of it and the load.
    pub fn rot_again_before_load(&mut self, machine: usize, node: NodeId) {
        let folder = &self.machines[machine].folders[&node];
        if folder.harmed_until == Some(Micros::MAX) && self.dice.one_in(8) {
            folder.fs.rot_in(&format!("{node}.tiles"), self.dice.any());
        }
    }

    fn fill_disk(&mut self, target: Target) {
        let machine = &mut self.machines[target.machine];
        machine.full_until = machine.full_until.max(target.until);
        self.cure(Cure::Space(target.machine));
        self.clock.at(target.until, Event::Cure(Cure::Space(target.machine)));
    }

    fn fail_syncs(&mut self, target: Target) {
        let count = self.dice.between(1, 2) as u32;
        self.folder(target).fs.fail_syncs(count);
    }

    fn freeze(&mut self, pid: Pid, until: Micros) {
        if let Some(node) = &mut self.nodes[pid] {
            node.paused_until = node.paused_until.max(until);
        }
    }

    fn pause(&mut self, target: Target) {
        self.freeze(target.pid, target.until);
        if target.until > self.clock.now + 2 * SILENCE {
            self.clock.after(2 * SILENCE, Event::Cure(Cure::Kill(target.pid)));
        }
    }

    /// If it lasts, the machine's nodes are replaced, and wake as zombies some time before their agent reconnects.
    fn pause_machine(&mut self, target: Target) {
        for pid in self.machines[target.machine].children.keys().copied().collect::<Vec<_>>() {
            self.freeze(pid, target.until);
        }
        let until = target.until + self.dice.delay(100 * MS);
        self.disconnect(target.machine, until);
    }

    /// A false alarm. The machine's connection to the leader holds, and in half of the cases its nodes go on working.
    fn make_late(&mut self, target: Target) {
        let (index, until) = (target.machine, target.until.min(self.clock.now + SILENCE));
        if self.dice.one_in(2) {
            Vec::from_iter(self.machines[index].children.keys().copied())
                .into_iter()
                .for_each(|it| self.freeze(it, until));
        }
        if !self.dice.one_in(4) {
            self.machines[index].reports_held_until = until.max(self.machines[index].reports_held_until);
        }
        self.inform(coordinator::Event::MachineLate(index as u64));
        self.clock.at(until, Event::Cure(Cure::Heard(index)));
        self.history.false_alarms += 1;
    }

    fn blackout(&mut self, target: Target) {
        self.black_out(target.until);
    }

    pub fn black_out(&mut self, until: Micros) {
        for machine in 0..self.machines.len() {
            let until = until + self.dice.delay(20 * MS);
            self.cut_power(machine, until);
        }
        self.depose(until - self.clock.now + 40 * MS);
    }

    /// The last machine is spared.
    pub fn destroy_machine(&mut self, machine: usize) {
        if self.machines_left().count() > 1 {
            self.cut_power(machine, Micros::MAX);
            let folders = std::mem::take(&mut self.machines[machine].folders);
            folders.into_keys().for_each(|node| self.history.harm(node, self.clock.now));
        }
    }

    fn zone_of(&self, machine: usize) -> Vec<usize> {
        (0..self.machines.len()).filter(|&other| self.zone(other) == self.zone(machine)).collect()
    }

    fn destroy_zone(&mut self, target: Target) {
        self.zone_of(target.machine).into_iter().for_each(|machine| self.destroy_machine(machine));
    }

    fn cut_power_of_zone(&mut self, target: Target) {
        self.zone_of(target.machine).into_iter().for_each(|machine| self.cut_power(machine, target.until));
    }

    /// In some seeds with zones the spares join late, and may bring a new zone.
    pub fn hold_back_spares(&mut self) {
        let spares = self.conditions.machines..self.conditions.machines + self.conditions.spares;
        if self.conditions.zones[spares.clone()].iter().any(Option::is_some) && self.dice.one_in(4) {
            self.tally.note("fault: spares join late");
            self.history.faults += 1;
            spares
                .for_each(|spare| self.machines[spare].away_until = self.dice.between(0, 60 * self.conditions.kernel));
        }
    }

    fn block(&mut self, from: usize, to: usize, until: Micros) {
        let blocked = &mut self.net.blocked[from][to];
        *blocked = until.max(*blocked);
    }

    fn isolate(&mut self, target: Target) {
        for other in (0..self.machines.len()).filter(|&other| other != target.machine) {
            self.block(target.machine, other, target.until);
            self.block(other, target.machine, target.until);
        }
        self.disconnect(target.machine, target.until);
    }

    fn partition(&mut self, target: Target, both_ways: bool) {
        let count = self.machines.len();
        let side: Vec<bool> = (0..count).map(|machine| machine == target.machine || self.dice.one_in(4)).collect();
        let outward = self.dice.one_in(2);
        for (from, to) in (0..count).flat_map(|from| (0..count).map(move |to| (from, to))) {
            if side[from] != side[to] && (both_ways || side[from] == outward) {
                self.block(from, to, target.until);
            }
        }
    }

    fn lag(&mut self, target: Target) {
        let machine = &mut self.machines[target.machine];
        let held = if self.dice.one_in(2) { &mut machine.orders_held_until } else { &mut machine.reports_held_until };
        *held = target.until.max(*held);
    }

    /// When a trouble ends that the coordinator acts on only after it has watched for a while.
    fn much_later(&mut self) -> Micros {
        self.clock.now + self.dice.pick(&[2, 8, 30, 120]) * SECOND
    }

    fn slow_down(&mut self, target: Target) {
        let (until, slowness) = (self.much_later(), self.dice.pick(&[1.5, 3.0, 8.0]));
        self.history.slowdowns += 1;
        let machine = &mut self.machines[target.machine];
        (machine.slow_until, machine.slowness) = (until, slowness);
        machine.was_very_slow |= slowness > 2.0;
    }

    fn lose_packets(&mut self, target: Target) {
        self.machines[target.machine].lossy_until = self.much_later();
    }

    fn reset_links(&mut self, target: Target) {
        let longest = self.dice.pick(&[MS, 50 * MS, SILENCE]);
        for conn in self.net.open(self.dice.one_in(2).then_some(target.pid)) {
            if !self.dice.one_in(3) {
                self.reset(conn, longest);
            }
        }
    }

    /// The leader goes, and half the time everything else with it.
    fn restart_registry(&mut self, target: Target) {
        if self.dice.one_in(2) {
            self.blackout(target)
        } else {
            self.depose(target.until - self.clock.now)
        }
        self.history.unseen_without_record.get_or_insert_default();
        self.history.records_lost += 1;
    }

    fn lose_registry(&mut self, target: Target) {
        self.restart_registry(target);
        self.registry.records.clear();
    }

    fn put_old_registry_back(&mut self, target: Target) {
        self.restart_registry(target);
        self.history.may_roll_back = Some(self.clock.now);
        let keep = self.dice.index(self.registry.records.len() + 1);
        self.registry.records.truncate(keep.max(1));
    }

    /// The run is stopped and resumed, or else taken over with its old nodes still alive.
    fn change_node_count(&mut self, target: Target) {
        self.conditions.coordinator.nodes = conditions::node_count(&mut self.dice);
        if self.dice.one_in(2) { self.blackout(target) } else { self.depose(target.until - self.clock.now) }
    }

    /// A cluster with three copies loses its third member, or gains one.
    fn change_machines_needed(&mut self, _: Target) {
        let has_third = self.machines.len() >= 3 && !self.has_too_few_machines_for(3);
        let config = &mut self.conditions.coordinator;
        config.machines = match config.machines {
            3 => 2,
            2 if config.copies == 3 && has_third => 3,
            _ => return,
        };
        let needed = config.machines;
        self.history.two_machines_until = self.clock.now;
        self.inform(coordinator::Event::MachinesNeeded(needed));
    }

    fn change_shares(&mut self, change: fn(&mut Coordinator, RunLayout)) {
        let weights: Vec<f64> =
            (0..self.conditions.coordinator.nodes).map(|_| self.dice.pick(&[0.0, 0.1, 0.5, 1.0])).collect();
        if let Some(leader) = &mut self.registry.leader {
            change(leader, RunLayout::weighted(&weights));
            self.poll_soon();
        }
    }

    /// The simulated programs export nothing early. This is the roll-back that a driver asks for, at any moment.
    fn lose_exports(&mut self, _: Target) {
        self.history.may_roll_back = Some(self.clock.now);
        self.inform(coordinator::Event::ExportsLost);
    }

    fn drain(&mut self, target: Target) {
        self.machines[target.machine].draining = true;
        self.tell_of_draining(target.machine);
    }
}
