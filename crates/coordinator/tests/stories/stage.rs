//! Scripted nodes around one coordinator.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_coordinator::*;
use ledgerline_core::control::{
    Counters, DiskFailure, Obstacle, Order, Report, Role, RunLayout, Start, Status, TileList,
};
use ledgerline_core::manifest::Ack;
use ledgerline_core::{NodeId, SaveId};

pub fn full(disk: NodeId) -> DiskFailure {
    DiskFailure { disk, obstacle: Obstacle::Full, error: "no space left".into() }
}

pub struct Node {
    pub machine: MachineId,
    pub process: Process,
    pub latest: LatestReports,
    pub status: Status,
    pub start: Option<Start>,
}

/// Nodes that come up, start and answer probes by themselves, and otherwise say only what a story tells them to.
pub struct Stage {
    pub config: Config,
    pub run: Coordinator,
    pub now: Time,
    pub record: Option<Record>,
    pub nodes: BTreeMap<NodeId, Node>,
    /// The nodes that can't restore.
    pub doomed: Vec<NodeId>,
    /// The nodes that do nothing that they are told.
    pub frozen: Vec<NodeId>,
    /// The machines on which a node hears none of the holders of its save.
    pub cut_off: Vec<MachineId>,
    /// The machine on which no restore ends.
    pub never_restores_on: Option<MachineId>,
    /// The machines whose probes reach only each other.
    pub apart: Vec<MachineId>,
    /// The saves that no node can restore.
    pub rotten: Vec<SaveId>,
    /// What these machines say in place of starting a node.
    pub refusals: BTreeMap<MachineId, Report>,
    /// Whether they know the name of none of their tiles.
    pub nameless: bool,
    /// Whether copies of a save to new backups never get done.
    pub slow_to_copy: bool,
    /// The manifests that every disk holds.
    pub on_disks: Vec<Ack>,
    /// Those that only their owners' disks hold, and those of which every disk has only some bytes.
    pub own_parts: Vec<Ack>,
    pub remains: Vec<Ack>,
    pub actions: Vec<Action>,
    /// The zones of the first machines.
    pub zones: Vec<u64>,
}

impl Stage {
    /// Unless `change` says otherwise, a save needs as many machines as it would under `run`.
    pub fn new(nodes: NodeId, machines: u64, change: impl FnOnce(&mut Config)) -> Self {
        Self::in_zones(nodes, machines, &[], change)
    }

    pub fn in_zones(nodes: NodeId, machines: u64, zones: &[u64], change: impl FnOnce(&mut Config)) -> Self {
        let mut config = Config::new(nodes, 1000, 1);
        config.save_every = SaveEvery::Fixed(Duration::from_secs(1));
        config.machines = 0;
        change(&mut config);
        if config.machines == 0 {
            config.machines = machines.min(nodes.into()).min(config.copies.into()) as u8;
        }
        let run = Coordinator::new(config.clone(), None, Time::ZERO);
        let (nodes, doomed, nameless, slow_to_copy, on_disks, own_parts, remains, actions) = Default::default();
        let mut stage = Self {
            config,
            run,
            now: Time::ZERO,
            record: None,
            nodes,
            doomed,
            frozen: Vec::new(),
            cut_off: Vec::new(),
            never_restores_on: None,
            apart: Vec::new(),
            rotten: Vec::new(),
            refusals: BTreeMap::new(),
            nameless,
            slow_to_copy,
            on_disks,
            own_parts,
            remains,
            actions,
            zones: zones.to_vec(),
        };
        stage.connect(machines);
        stage
    }

    pub fn connect(&mut self, machines: u64) {
        for id in 0..machines {
            let here = self.nodes.values().filter(|node| node.machine == id);
            let processes = here.map(|node| (node.process.clone(), node.latest.clone())).collect();
            let zone = self.zones.get(id as usize).copied();
            let machine = Machine { id, name: format!("m{id}"), zone, share: 1, processes, ..Machine::default() };
            self.run.handle(self.now, Event::MachineUp(machine));
        }
        self.settle();
    }

    pub fn note(&mut self, node: NodeId, report: Report) {
        let node = self.nodes.get_mut(&node).unwrap();
        node.latest.note(&report);
        self.run.handle(self.now, Event::Report(node.process.instance, report));
    }

    pub fn say(&mut self, node: NodeId, report: Report) {
        self.note(node, report);
        self.settle();
    }

    pub fn set(&mut self, node: NodeId, change: impl FnOnce(&mut Status)) {
        let status = &mut self.nodes.get_mut(&node).unwrap().status;
        change(status);
        let status = status.clone();
        self.note(node, Report::Status(status));
    }

    pub fn happen(&mut self, event: Event) {
        self.run.handle(self.now, event);
        self.settle();
    }

    pub fn kill(&mut self, node: NodeId, crash: Option<&str>) {
        let (instance, crash) = (self.nodes[&node].process.instance, crash.map(String::from));
        self.happen(Event::Exited { instance, signalled: true, how: "signal 9".into(), crash });
    }

    pub fn obey(&mut self, node: NodeId, order: &Order) {
        if self.frozen.contains(&node) {
            return;
        }
        if let Order::Start(start) = order {
            self.nodes.get_mut(&node).unwrap().start = Some(start.clone());
        }
        match order {
            Order::Start(_) if self.never_restores_on == Some(self.nodes[&node].machine) => {}
            Order::Start(_) if self.cut_off.contains(&self.nodes[&node].machine) => {
                self.note(node, Report::Missing { tiles: vec![], only: None, is_partial: true, all_answered: false });
            }
            Order::Start(start)
                if self.doomed.contains(&node) || start.save.is_some_and(|it| self.rotten.contains(&it)) =>
            {
                let tiles = if self.nameless { vec![] } else { vec![format!("depth-{node}")] };
                self.note(node, Report::Missing { tiles, only: None, is_partial: self.nameless, all_answered: true });
            }
            Order::Start(start) if start.role != Role::Compute => self.note(node, Report::Restored),
            Order::Start(_) => {
                self.note(node, Report::Restored);
                self.list_tiles(node);
                self.note(node, Report::Ready);
            }
            Order::Hold if node < self.config.nodes => {
                self.set(node, |status| status.holds_at = Some(status.walked + 1))
            }
            Order::Release(layout) => {
                let start = self.nodes.get_mut(&node).unwrap().start.as_mut();
                if let Some(start) = start.filter(|start| start.role == Role::Compute && start.layout.leads_to(layout))
                {
                    start.layout = layout.clone();
                    self.set(node, |status| (status.holds_at, status.shifts) = (None, layout.shifts().len() as u32));
                }
            }
            Order::Probe(probe) => self.set(node, |status| status.probe = *probe),
            &Order::Backups { ticket, .. } => {
                if let Some(save) = self.record.as_ref().and_then(Record::save).filter(|_| !self.slow_to_copy) {
                    self.note(node, Report::Copied { save, ticket });
                }
            }
            Order::Name(tiles) => self.note(node, Report::Names(tiles.iter().map(|&t| (t, format!("t{t}"))).collect())),
            _ => {}
        }
    }

    fn list_tiles(&mut self, node: NodeId) {
        let declared = Vec::from_iter((!self.nameless).then(|| (node.into(), format!("depth-{node}"))));
        self.note(node, Report::Tiles(TileList { declared, ..TileList::default() }));
    }

    /// That of the node's last order to copy the committed save.
    pub fn ticket(&self, node: NodeId) -> u64 {
        let ticket = self.actions.iter().rev().find_map(|action| match action {
            Action::Order(_, instance, Order::Backups { ticket, .. }) if instance.node == node => Some(*ticket),
            _ => None,
        });
        ticket.unwrap()
    }

    /// A node that was slow to make that copy has done so.
    pub fn copy(&mut self, node: NodeId) {
        let save = self.record.as_ref().and_then(Record::save).unwrap();
        self.say(node, Report::Copied { save, ticket: self.ticket(node) });
    }

    pub fn settle(&mut self) {
        while let actions @ [_, ..] = &self.run.poll(self.now)[..] {
            actions.iter().for_each(|action| self.perform(action));
        }
    }

    pub fn perform(&mut self, action: &Action) {
        match action.clone() {
            Action::Persist(record) => {
                self.record = Some(*record);
                self.run.handle(self.now, Event::Persisted);
            }
            Action::Spawn { machine, instance, .. } if self.refusals.contains_key(&machine) => {
                self.run.handle(self.now, Event::Report(instance, self.refusals[&machine].clone()));
            }
            Action::Spawn { machine, instance, .. } => {
                let process = Process {
                    instance,
                    address: ([127, 0, 0, 1], 1).into(),
                    pid: 1,
                    dir: "d".into(),
                    software: Vec::new(),
                    software_of_folder: Vec::new(),
                };
                self.run.handle(self.now, Event::Spawned(machine, process.clone()));
                let (latest, status) = Default::default();
                self.nodes.insert(instance.node, Node { machine, process, latest, status, start: None });
                let own = self.own_parts.iter().filter(|ack| ack.node == instance.node);
                let whole = self.on_disks.iter().chain(own).cloned().collect();
                self.note(instance.node, Report::Remains(self.remains.clone()));
                self.note(instance.node, Report::Up(whole));
            }
            Action::Probe { machine, mut targets, round } => {
                targets.retain(|target| self.apart.contains(target) == self.apart.contains(&machine));
                self.run.handle(self.now, Event::Probed(round, machine, targets));
            }
            Action::Order(_, instance, order) => self.obey(instance.node, &order),
            Action::Broadcast(_, order) => {
                Vec::from_iter(self.nodes.keys().copied()).into_iter().for_each(|node| self.obey(node, &order))
            }
            Action::Discard(machine, node) if self.nodes.get(&node).is_some_and(|it| it.machine == machine) => {
                _ = self.nodes.remove(&node)
            }
            _ => {}
        }
        self.actions.push(action.clone());
    }

    /// Lets time pass, waking the coordinator only when it asked to be woken.
    pub fn wait(&mut self, seconds: u64) {
        self.settle();
        let until = self.now + Duration::from_secs(seconds);
        while let Some(deadline) = self.run.deadline().filter(|&deadline| deadline <= until) {
            self.now = deadline.max(self.now);
            self.settle();
        }
        self.now = until;
    }

    pub fn announced(&self) -> Option<SaveId> {
        self.actions.iter().rev().find_map(|action| match *action {
            Action::Broadcast(epoch, Order::Save(number)) => Some(SaveId { epoch, number }),
            _ => None,
        })
    }

    pub fn work(&mut self, tasks: u64) {
        let counters = Counters { tasks_done: tasks, tasks_executed: tasks, ..Counters::default() };
        (0..self.config.nodes).for_each(|node| self.set(node, |status| status.counters = counters));
    }

    /// Every node does `tasks` tasks, and saves them.
    pub fn save(&mut self, tasks: u64) {
        self.work(tasks);
        self.wait(1);
        self.acknowledge(tasks);
    }

    /// The layout that the nodes save in.
    pub fn layout(&self) -> RunLayout {
        let start = self.nodes[&0].start.clone().unwrap();
        if let Role::Reshard { to, .. } = start.role { to } else { start.layout }
    }

    /// Every node writes the announced save, with `tasks` tasks in its part.
    pub fn acknowledge(&mut self, tasks: u64) {
        let (save, layout) = (self.announced().unwrap(), self.layout());
        for view in self.view().nodes.into_iter().take(layout.nodes().into()) {
            let (node, disks, layout) = (view.node, [vec![view.node], view.backups].concat(), Some(layout.clone()));
            let ack = Ack { save, node, disks, layout, prefix: tasks, walked: tasks, tasks, heard: vec![] };
            self.list_tiles(node);
            self.say(node, Report::Saved(ack));
        }
    }

    pub fn view(&self) -> View {
        self.run.view(self.now)
    }

    pub fn incarnations(&self) -> Vec<u32> {
        self.view().nodes.iter().map(|node| node.incarnation).collect()
    }

    #[track_caller]
    pub fn assert_failed(&self, code: u8, words: &[&str]) {
        let Some(Action::End(outcome @ Outcome::Failed { error, .. })) = self.actions.last() else {
            panic!("it has not failed: {:?}", self.view());
        };
        assert_eq!(outcome.exit_code(), code);
        assert!(words.iter().all(|word| error.contains(word)), "{error}");
    }
}
