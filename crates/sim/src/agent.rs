//! Machines and their agents, which start and kill processes and pass orders and reports on.

use std::collections::BTreeMap;

use ledgerline_coordinator::{self as coordinator, Action, Instance, LatestReports, Process};
use ledgerline_core::NodeId;
use ledgerline_core::control::{Order, Report};
use ledgerline_saves::{MemFs, saves_on};

use crate::conditions::SILENCE;
use crate::dice::Micros;
use crate::driver::{Driver, Input};
use crate::faults::Moment;
use crate::world::{Event, Pid, World};

/// A node's disk.
#[derive(Default)]
pub struct Folder {
    pub fs: MemFs,
    /// An earlier state, for a fault to put back.
    pub old: Option<MemFs>,
    /// The last time at which a fault destroyed something in it. Rot can lie hidden, so it counts for ever.
    pub harmed_until: Option<Micros>,
}

pub struct Child {
    process: Process,
    latest: LatestReports,
    last_order: Micros,
}

#[derive(Default)]
pub struct Machine {
    pub folders: BTreeMap<NodeId, Folder>,
    pub children: BTreeMap<Pid, Child>,
    pub last_starts: BTreeMap<NodeId, Instance>,
    /// The number of its connection to the leader, or of its last one.
    pub session: u64,
    pub connected: bool,
    /// Until when it is off, or can't reach the leader.
    pub away_until: Micros,
    /// Until when orders to it, and reports from it, are held up without a break.
    pub orders_held_until: Micros,
    pub reports_held_until: Micros,
    pub full_until: Micros,
    /// Until when its kernels take `slowness` times as long.
    pub slow_until: Micros,
    pub slowness: f64,
    pub was_very_slow: bool,
    /// Until when its link loses packets.
    pub lossy_until: Micros,
    pub strain: crate::strain::Strain,
    pub draining: bool,
    /// When it goes, if it is on notice, and when it came back from its last one.
    pub notice_ends: Option<Micros>,
    pub drained_until: Micros,
    /// When its session began, and whether it has ever had a process.
    pub connected_at: Micros,
    pub was_used: bool,
    pub last_up: Micros,
    pub last_down: Micros,
}

impl Machine {
    pub fn child(&self, node: NodeId) -> Option<Pid> {
        self.children.iter().find(|(_, child)| child.process.instance.node == node).map(|(&pid, _)| pid)
    }

    pub fn find(&self, instance: Instance) -> Option<Pid> {
        self.child(instance.node).filter(|pid| self.children[pid].process.instance == instance)
    }
}

impl World {
    /// What an agent says when it connects.
    pub fn introduce(&self, index: usize) -> coordinator::Machine {
        let machine = &self.machines[index];
        let saves = |(&node, folder): (&NodeId, &Folder)| {
            saves_on(&folder.fs).into_iter().flatten().map(move |save| (node, save))
        };
        coordinator::Machine {
            id: index as u64,
            name: format!("m{index}"),
            zone: self.conditions.zones[index],
            share: u32::from(index < self.conditions.machines),
            has_no_cores: !self.has_cores(index),
            spare_workers: 2,
            folders: machine.folders.keys().copied().collect(),
            saves: machine.folders.iter().flat_map(saves).collect(),
            last_starts: machine.last_starts.values().copied().collect(),
            processes: machine.children.values().map(|child| (child.process.clone(), child.latest.clone())).collect(),
        }
    }

    /// What fails together with a machine: its zone, or else only itself.
    pub fn zone(&self, index: usize) -> Result<u64, usize> {
        self.conditions.zones[index].ok_or(index)
    }

    pub fn has_cores(&self, index: usize) -> bool {
        index < self.conditions.machines + self.conditions.spares
    }

    /// The machines with cores that have not been destroyed.
    pub fn machines_left(&self) -> impl Iterator<Item = &Machine> {
        let with_cores = (0..).zip(&self.machines).filter(|&(index, _)| self.has_cores(index));
        with_cores.map(|(_, machine)| machine).filter(|machine| machine.away_until < Micros::MAX)
    }

    /// How many times as long as usual a kernel takes on a machine now. Nodes beyond its room share cores.
    pub fn slowness(&self, index: usize) -> f64 {
        let machine = &self.machines[index];
        let computing =
            machine.children.values().filter(|child| child.process.instance.node < self.conditions.coordinator.nodes);
        let crowding = (computing.count() as f64 / f64::from(self.conditions.room)).max(1.0);
        if machine.slow_until > self.clock.now { crowding * machine.slowness } else { crowding }
    }

    pub fn obey(&mut self, index: usize, session: u64, action: Action) {
        let machine = &self.machines[index];
        if !machine.connected || machine.session != session {
            return;
        }
        match action {
            Action::Spawn { instance, borrowed_workers, .. } => {
                self.machines[index].last_starts.insert(instance.node, instance);
                self.spawn(index, instance, borrowed_workers);
            }
            Action::Kill(_, instance) => machine.find(instance).into_iter().for_each(|pid| self.kill(index, pid)),
            Action::Discard(_, node) => {
                self.tally.note("folders discarded");
                if let Some(pid) = self.machines[index].child(node) {
                    self.kill(index, pid);
                }
                self.machines[index].folders.remove(&node);
            }
            Action::Order(_, instance, order) => {
                machine.find(instance).into_iter().for_each(|pid| self.pass_on(index, pid, order.clone()));
            }
            Action::Broadcast(epoch, order) => {
                let of_epoch = machine.children.iter().filter(|(_, child)| child.process.instance.epoch == epoch);
                for pid in of_epoch.map(|(&pid, _)| pid).collect::<Vec<_>>() {
                    self.pass_on(index, pid, order.clone());
                }
            }
            _ => unreachable!("the leader keeps the other actions"),
        }
    }

    fn pass_on(&mut self, machine: usize, pid: Pid, order: Order) {
        let delay = self.dice.delay(self.conditions.control);
        if let Some(child) = self.machines[machine].children.get_mut(&pid) {
            self.clock.in_order(&mut child.last_order, delay, Event::Node(pid, Input::Order(order)));
        }
    }

    fn spawn(&mut self, index: usize, instance: Instance, borrowed_workers: u32) {
        if let Some(older) = self.machines[index].child(instance.node) {
            self.kill(index, older);
        }
        let pid = self.nodes.len();
        let process = Process {
            instance,
            address: ([127, 0, 0, 1], pid as u16).into(),
            pid: pid as u32,
            dir: "".into(),
            software: Vec::new(),
            software_of_folder: Vec::new(),
        };
        self.tell_leader(index, coordinator::Event::Spawned(index as u64, process.clone()));
        let machine = &mut self.machines[index];
        machine.children.insert(pid, Child { process, latest: LatestReports::default(), last_order: 0 });
        let fs = machine.folders.entry(instance.node).or_default().fs.clone();
        fs.set_full(machine.full_until > self.clock.now);
        self.net.homes.push(index);
        self.nodes.push(None);
        match Driver::new(self, pid, index, instance, fs, borrowed_workers) {
            Ok(node) => self.nodes[pid] = Some(Box::new(node)),
            Err(error) => self.violation(format!("a disk can't be opened: {error}")),
        }
        self.moment(Moment::Spawn);
    }

    pub fn report(&mut self, machine: usize, pid: Pid, report: Report) {
        let Some(child) = self.machines[machine].children.get_mut(&pid) else { return };
        child.latest.note(&report);
        let instance = child.process.instance;
        self.tell_leader(machine, coordinator::Event::Report(instance, report));
    }

    /// Ends a process on a machine that stays up, so that its peers and its agent notice at once.
    pub fn kill(&mut self, machine: usize, pid: Pid) {
        if let Some(instance) = self.remove_process(machine, pid) {
            for conn in self.net.open(Some(pid)) {
                if self.dice.one_in(2) { self.close(conn, pid) } else { self.reset(conn, 4 * self.conditions.network) }
            }
            let exit = coordinator::Event::Exited { instance, signalled: true, how: "killed".into(), crash: None };
            self.tell_leader(machine, exit);
        }
    }

    /// Ends all of a machine's processes without a word, and loses some of what they had not synced.
    pub fn cut_power(&mut self, machine: usize, until: Micros) {
        for pid in self.machines[machine].children.keys().copied().collect::<Vec<_>>() {
            self.remove_process(machine, pid);
            self.net.open(Some(pid)).into_iter().for_each(|conn| self.reset(conn, SILENCE));
        }
        self.machines[machine].folders.values().for_each(|folder| folder.fs.power_loss(self.dice.any()));
        self.disconnect(machine, until);
    }

    fn remove_process(&mut self, machine: usize, pid: Pid) -> Option<Instance> {
        let instance = self.machines[machine].children.remove(&pid)?.process.instance;
        // A dead process runs no destructors, so the store's must not reach the disk.
        if let Some(folder) = self.machines[machine].folders.get_mut(&instance.node) {
            folder.fs = folder.fs.snapshot();
            folder.fs.halt_after(None);
        }
        if self.nodes[pid].take().is_some_and(|node| node.is_replaying()) {
            self.tally.note("losses during a replay");
        }
        Some(instance)
    }
}
