//! Beginning a recovery while a machine is only late, in a way that can be taken back.
//!
//! ```text
//! Event::MachineLate -> spawn, Order::Understudies, a probe -> Order::Start -> Event::MachineLost: they take over
//!                                                                           -> anything else: they are dismissed
//! ```
//!
//! An *understudy* is a second process for a node, on the machine where that node would restart. It restores the node's part of
//! the save and redoes its unsaved work. By rule 23 it only takes from the other nodes, so the late node stays in force,
//! and a false alarm costs no work. Its reports wait here until it takes over.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_core::NodeId;
use ledgerline_core::control::{Order, Peer, Report};

use crate::nodes::Phase;
use crate::run::Run;
use crate::{Action, Instance, MachineId, Process, Time, recovery, startup};

/// A machine that has answered after all gets no understudies for this long.
const SPARED_FOR: Duration = Duration::from_secs(60);

pub(crate) struct Understudy {
    pub instance: Instance,
    pub machine: MachineId,
    pub process: Option<Process>,
    pub reports: Vec<Report>,
}

/// The understudies for one machine's nodes. They use each other's work, so they all take over or all go.
pub(crate) struct Cast {
    late: MachineId,
    pub members: Vec<Understudy>,
    /// A node that has answered this probe knows that they are only understudies.
    probe: u64,
    pub has_started: bool,
}

#[derive(Default)]
pub(crate) struct Understudies {
    spared_until: BTreeMap<MachineId, Time>,
    cast: Option<Cast>,
}

impl Understudies {
    /// While this holds no save begins. It could not commit, and the understudies would have no part in it.
    pub fn are_at_work(&self) -> bool {
        self.cast.is_some()
    }

    pub fn machine_heard(&mut self, run: &mut Run, machine: MachineId) {
        run.hosts.late.remove(&machine);
        if self.cast.as_ref().is_some_and(|cast| cast.late == machine) {
            run.log(format!("machine {} has answered, so the understudies go", run.hosts.name_of(machine)));
            self.give_up(run);
        }
    }

    /// A machine has connected anew or is lost, so any understudies on it may have missed orders.
    pub fn host_changed(&mut self, run: &mut Run, machine: MachineId) {
        run.hosts.late.remove(&machine);
        if self.cast.iter().flat_map(|cast| &cast.members).any(|member| member.machine == machine) {
            self.dismiss(run);
        }
    }

    /// A new process of any other node would not know what they are.
    pub fn node_restarted(&mut self, run: &mut Run, node: NodeId) {
        let is_awaited = |cast: &Cast| run.machine_of(node) == Some(cast.late) && !run.hosts.is_connected(cast.late);
        if !self.cast.as_ref().is_some_and(is_awaited) {
            self.dismiss(run);
        }
    }

    pub fn member(&mut self, instance: Instance) -> Option<&mut Understudy> {
        self.cast.as_mut()?.members.iter_mut().find(|member| member.instance == instance)
    }

    /// Keeps an understudy's report, and gives any other back. One that is in trouble leaves that to an ordinary restart.
    pub fn hear(&mut self, run: &mut Run, instance: Instance, report: Report) -> Option<Report> {
        let Some(member) = self.member(instance) else { return Some(report) };
        match report {
            Report::Spoilt(_) => return Some(report),
            Report::Missing { .. } | Report::Gone { .. } | Report::Broken(_) => self.give_up(run),
            Report::LacksInput(Some(_)) | Report::CutOff(_) | Report::Failed { .. } => self.give_up(run),
            report => member.reports.push(report),
        }
        None
    }

    pub fn exited(&mut self, run: &mut Run, instance: Instance) {
        if self.member(instance).is_some() {
            self.give_up(run);
        }
    }

    fn give_up(&mut self, run: &mut Run) {
        self.spared_until.extend(self.cast.as_ref().map(|cast| (cast.late, run.now() + SPARED_FOR)));
        self.dismiss(run);
    }

    /// Ends the understudies. If their machine stays late, it gets new ones.
    pub fn dismiss(&mut self, run: &mut Run) {
        let Some(cast) = self.cast.take() else { return };
        for Understudy { instance, machine, .. } in cast.members {
            run.outbox.push(Action::Discard(machine, instance.node));
        }
        run.outbox.push(Action::Broadcast(run.record.epoch, Order::Understudies(Vec::new())));
    }

    /// If their machine is lost, returns them to take over. Call it after any roll-back, and before the lost nodes are spawned.
    pub fn take_over(&mut self, run: &mut Run) -> Option<Cast> {
        let cast = self.cast.as_ref().filter(|cast| !run.hosts.is_connected(cast.late))?;
        let is_due = |it: &Understudy| {
            run.nodes[it.instance.node].phase == Phase::Unplaced && run.hosts[it.machine].accepts_nodes(run.now())
        };
        if !cast.members.iter().all(is_due) {
            self.dismiss(run);
        }
        self.cast.take()
    }

    pub fn poll(&mut self, run: &mut Run, is_shifting: bool) {
        if let Some(cast) = &mut self.cast {
            return cast.start_if_ready(run);
        }
        let mut with_nodes = run.hosts.late.iter().copied().filter(|&machine| !run.hosts[machine].nodes.is_empty());
        let (Some(late), None) = (with_nodes.next(), with_nodes.next()) else { return };
        let is_spared = self.spared_until.get(&late).is_some_and(|&until| run.now() < until);
        // One that is dismissed may leave a file half written, and nobody would run that task again.
        if !run.config.may_write_files && !is_spared && !is_shifting && would_replay(run) && is_held_up(run, late) {
            self.cast = Cast::spawn(run, late);
        }
    }
}

/// Whether the run is computing, and would get over the loss of a machine by restarting just that machine's nodes.
fn would_replay(run: &Run) -> bool {
    let computes = run.has_begun() && run.nodes.all_running() && !run.is_rearranging() && !run.all_computed();
    let is_settled = run.to_pause.is_empty() && run.halt.is_none() && !run.record.is_in_doubt();
    computes && is_settled && recovery::can_replay(run) && !run.config.has_inputs
}

/// Whether most of the other nodes have nothing to do. Understudies then take only cores that would be idle.
fn is_held_up(run: &Run, late: MachineId) -> bool {
    let others = (0..run.layout().nodes()).filter(|&node| run.machine_of(node) != Some(late));
    others.clone().filter(|&node| run.nodes[node].status.idle).count() * 2 > others.count()
}

impl Cast {
    fn spawn(run: &mut Run, late: MachineId) -> Option<Self> {
        let places = recovery::places_without(run, late)?;
        // A dismissal deletes the folder, so it must be a new one.
        let suits = |(&machine, nodes): (&MachineId, &Vec<NodeId>)| {
            let has_folder = nodes.iter().any(|&node| run.hosts.folders_of(node).any(|other| other == machine));
            run.hosts[machine].accepts_nodes(run.now()) && !has_folder
        };
        if places.is_empty() || !places.iter().all(suits) {
            return None;
        }
        run.log(format!("machine {} is late, so understudies redo its unsaved work", run.hosts.name_of(late)));
        let mut members = Vec::new();
        for (machine, nodes) in places {
            let borrowed_workers = run.hosts[machine].spare_workers / nodes.len() as u32;
            for node in nodes {
                let assignment = run.assignment_mut(node);
                assignment.last_understudy = assignment.next_incarnation();
                let instance = Instance { incarnation: assignment.last_understudy, ..run.instance(node) };
                run.record.left_folders.insert((node, machine));
                run.outbox.push(Action::Spawn {
                    machine,
                    instance,
                    borrowed_workers,
                    edition: run.edition(),
                    only_keeps: false,
                });
                members.push(Understudy { instance, machine, process: None, reports: Vec::new() });
            }
        }
        let names = members.iter().map(|member| (member.instance.node, member.instance.incarnation));
        run.broadcast(Order::Understudies(names.collect()));
        run.probe();
        Some(Self { late, members, probe: run.record.probe, has_started: false })
    }

    fn start_if_ready(&mut self, run: &mut Run) {
        let is_up = |member: &Understudy| member.reports.iter().any(|report| matches!(report, Report::Up(_)));
        let others = run.nodes.ids().filter(|&node| run.machine_of(node) != Some(self.late));
        let knows = |node| run.nodes[node].status.probe >= self.probe;
        if self.has_started || !self.members.iter().all(is_up) || !others.clone().all(knows) {
            return;
        }
        self.has_started = true;
        let processes = others.map(|node| &run.nodes[node].process).chain(self.members.iter().map(|it| &it.process));
        let peers: Vec<Peer> = processes.flatten().map(Process::peer).collect();
        for &Understudy { instance, machine, .. } in &self.members {
            // Its own name among its peers would tell it that it has taken over.
            let peers = peers.iter().copied().filter(|peer| peer.node != instance.node).collect();
            for order in [Order::Peers(peers), Order::Start(startup::start_of(run, instance.node))] {
                run.outbox.push(Action::Order(machine, instance, order));
            }
        }
    }
}
