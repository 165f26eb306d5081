//! The registry: a durable record, and a leader that drives the coordinator. Consensus itself is not simulated.

use ledgerline_coordinator::{self as coordinator, Action, Config, Coordinator, Instance, MachineId, Record, Time};
use ledgerline_core::control::{Order, Report, Role, Start};

use crate::conditions::SILENCE;
use crate::dice::{MS, Micros};
use crate::faults::Moment;
use crate::world::{Event, World};

#[derive(Debug)]
pub enum LeaderEvent {
    Elect,
    Poll,
    Trial(MachineId),
    Persist(Box<Record>),
    Collect(Vec<(MachineId, Instance)>),
}

#[derive(Default)]
pub struct Registry {
    pub leader: Option<Coordinator>,
    term: u64,
    /// Every record that has been durable. The last one is the truth.
    pub records: Vec<Record>,
    /// When the next poll is scheduled.
    poll_at: Option<Micros>,
    /// The parts that the leader is gathering. A later call for them replaces an earlier one.
    collecting: Vec<(MachineId, Instance)>,
    /// Whether the leader has asked its admin to have destroyed machines leave the cluster.
    asks_admin: bool,
    pub trials: coordinator::Trials,
}

impl World {
    fn time(&self) -> Time {
        Time::from_micros(self.clock.now)
    }

    pub fn schedule(&mut self, delay: Micros, event: LeaderEvent) {
        self.clock.after(delay, Event::Leader { term: self.registry.term, event });
    }

    /// A new leader takes over, with the machines that it can reach.
    pub fn elect(&mut self) {
        let config = Config { seed: self.dice.any(), ..self.conditions.coordinator.clone() };
        let record = self.registry.records.last().cloned();
        // With a record, the leader need not wait for the agents before it decides anything.
        let patient = record.is_none() || self.hardship.is_stopped || self.dice.one_in(2);
        let mut leader = match record {
            Some(record) if self.hardship.is_stopped => Coordinator::repairing(config, record, self.time()),
            record => Coordinator::new(config, record, self.time()),
        };
        (0..self.machines.len()).for_each(|index| leader.name_machine(index as u64, &format!("m{index}")));
        // A record is lost or old only after the voters have restarted. They may have without that, too.
        let boots = [self.history.records_lost.into()].into_iter().filter(|_| self.registry.term % 4 != 3).collect();
        leader.handle(self.time(), coordinator::Event::Voters(coordinator::Voters { count: 1, boots }));
        self.registry.leader = Some(leader);
        self.sickness.known.clone().into_keys().for_each(|machine| self.tell_of_sickness(machine));
        for machine in 0..self.machines.len() {
            let delay = self.dice.delay(20 * MS);
            if patient { self.connect(machine) } else { self.clock.after(delay, Event::Connect(machine)) }
        }
        self.poll_soon();
    }

    /// The leader dies, along with whatever it had not sent or persisted. There is none for a while.
    pub fn depose(&mut self, leaderless_for: Micros) {
        self.registry = Registry {
            term: self.registry.term + 1,
            records: std::mem::take(&mut self.registry.records),
            ..Registry::default()
        };
        self.machines.iter_mut().for_each(|machine| machine.connected = false);
        self.schedule(leaderless_for, LeaderEvent::Elect);
    }

    pub fn connect(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        if machine.connected || self.registry.leader.is_none() || machine.away_until == Micros::MAX {
            return;
        }
        if machine.away_until > self.clock.now {
            return self.clock.at(machine.away_until, Event::Connect(index));
        }
        (machine.connected, machine.session, machine.connected_at) = (true, machine.session + 1, self.clock.now);
        let draining = machine.draining;
        self.inform(coordinator::Event::MachineUp(self.introduce(index)));
        self.inform(coordinator::Event::Room(index as u64, self.conditions.room));
        if draining {
            self.tell_of_draining(index);
        }
    }

    /// Breaks a machine's connection to the leader, losing what is on it.
    pub fn disconnect(&mut self, index: usize, until: Micros) {
        let machine = &mut self.machines[index];
        (machine.connected, machine.away_until) = (false, machine.away_until.max(until));
        let late_after = self.dice.pick(&[MS, SILENCE / 2, SILENCE - self.conditions.disk.min(SILENCE / 2)]);
        self.clock.after(late_after, Event::Late { machine: index, session: machine.session });
        self.clock.after(SILENCE, Event::Silent { machine: index, session: machine.session });
        self.clock.after(1, Event::Connect(index));
    }

    pub fn give_up_if_silent(&mut self, machine: usize, session: u64) {
        if self.machines[machine].session == session {
            self.tally.note("machines given up");
            self.note_folders_out_of_reach();
            self.inform(coordinator::Event::MachineLost(machine as u64));
        }
    }

    pub fn tell_leader(&mut self, index: usize, event: coordinator::Event) {
        let machine = &mut self.machines[index];
        if machine.connected {
            let (delay, session) = (self.dice.delay(self.conditions.control), machine.session);
            self.clock.in_order(&mut machine.last_up, delay, Event::ToLeader { machine: index, session, event });
        }
    }

    fn tell_agent(&mut self, index: usize, action: Action) {
        let machine = &mut self.machines[index];
        if machine.connected {
            let (delay, session) = (self.dice.delay(self.conditions.control), machine.session);
            self.clock.in_order(&mut machine.last_down, delay, Event::ToAgent { machine: index, session, action });
        }
    }

    pub fn hear(&mut self, machine: usize, session: u64, event: coordinator::Event) {
        if self.machines[machine].connected && self.machines[machine].session == session {
            if matches!(event, coordinator::Event::Report(_, Report::Up(_))) {
                self.note_folders_out_of_reach();
            }
            self.inform(event);
        }
    }

    pub fn inform(&mut self, event: coordinator::Event) {
        let now = self.time();
        if let Some(leader) = &mut self.registry.leader {
            leader.handle(now, event);
            self.poll_soon();
        }
    }

    pub fn poll_soon(&mut self) {
        let delay = self.dice.between(0, self.conditions.control);
        self.poll_by(self.clock.now + delay);
    }

    fn poll_by(&mut self, time: Micros) {
        if self.registry.poll_at.is_none_or(|at| time < at) {
            self.registry.poll_at = Some(time);
            self.schedule(time.saturating_sub(self.clock.now), LeaderEvent::Poll);
        }
    }

    pub fn lead(&mut self, term: u64, event: LeaderEvent) {
        match event {
            _ if term != self.registry.term => {}
            LeaderEvent::Elect => self.elect(),
            LeaderEvent::Poll if self.registry.poll_at.is_some_and(|at| at <= self.clock.now) => self.poll(),
            LeaderEvent::Poll => {}
            LeaderEvent::Trial(machine) => self.try_sick(machine),
            LeaderEvent::Persist(record) => {
                self.check_record(&record);
                self.registry.records.push(*record);
                self.inform(coordinator::Event::Persisted);
            }
            LeaderEvent::Collect(parts) if parts == self.registry.collecting => self.collect(&parts),
            LeaderEvent::Collect(_) => {}
        }
    }

    fn poll(&mut self) {
        let now = self.time();
        self.registry.poll_at = None;
        self.let_destroyed_machines_leave();
        let Some(leader) = &mut self.registry.leader else { return };
        let (actions, deadline) = (leader.poll(now), leader.deadline());
        if let Some(deadline) = deadline {
            self.poll_by(deadline.as_nanos().div_ceil(1000) as Micros);
        }
        if !actions.is_empty() && self.nodes.iter().flatten().any(|node| node.awaits_start()) {
            self.note_folders_out_of_reach();
        }
        actions.into_iter().for_each(|action| self.act(action));
        if !self.hardship.is_stopped {
            self.check_repairs();
            self.check_progress();
        }
    }

    /// The admin does as the leader asks, unless enough machines are gone to have held all copies of a part.
    fn let_destroyed_machines_leave(&mut self) {
        let is_destroyed = |id: MachineId| self.machines[id as usize].away_until == Micros::MAX;
        let destroyed = (0..self.machines.len() as MachineId).filter(|&id| is_destroyed(id));
        if self.registry.asks_admin && destroyed.count() < self.conditions.coordinator.machines.into() {
            self.registry.leader.iter_mut().for_each(|leader| leader.keep_members(|id| !is_destroyed(id)));
        }
    }

    fn act(&mut self, action: Action) {
        // A process that only serves redoes no task, and may have been started just to name its tiles.
        if let Action::Order(machine, _, Order::Start(Start { save, ref role, .. })) = action
            && *role != Role::Serve
        {
            self.check_start(save);
            if !self.has_cores(machine as usize) {
                self.violation("a node is to run tasks on a machine without cores".into());
            }
        }
        match action {
            Action::Persist(record) => {
                let delay = self.dice.delay(self.conditions.control);
                self.schedule(delay, LeaderEvent::Persist(record));
            }
            Action::Spawn { machine, .. }
            | Action::Kill(machine, _)
            | Action::Discard(machine, _)
            | Action::Order(machine, ..) => {
                self.machines[machine as usize].was_used |= matches!(action, Action::Spawn { .. });
                self.history.has_paused |= matches!(action, Action::Order(.., Order::Pause));
                self.tell_agent(machine as usize, action);
            }
            Action::Broadcast(epoch, ref order) => {
                match *order {
                    Order::Save(number) => self.announced(epoch, number),
                    Order::Committed(_) => self.moment(Moment::Commit),
                    Order::Understudies(_) => self.moment(Moment::Hold),
                    _ => {}
                }
                (0..self.machines.len()).for_each(|machine| self.tell_agent(machine, action.clone()));
            }
            Action::Probe { machine, targets, round } => self.probe(machine as usize, targets, round),
            Action::TimeLink { machine, partners, round, .. } => self.time_link(machine as usize, &partners, round),
            Action::TimeProcessor(machine) => self.time_processor(machine as usize),
            Action::Withdraw { .. } => {}
            Action::Sick(machine, ailment) => self.remember_sick(machine, ailment),
            Action::Keep(..) => unreachable!("no simulated program exports early"),
            Action::Collect(parts) => {
                self.moment(Moment::Collect);
                self.registry.collecting.clone_from(&parts);
                let delay = self.dice.delay(10 * MS);
                self.schedule(delay, LeaderEvent::Collect(parts));
            }
            Action::Log(line) => {
                self.say(|| format!("LOG {line}"));
                self.check_log(&line);
                // A probe is a try too.
                if let Some(name) = line.strip_suffix(" is cut off from the run's machines") {
                    self.tally.note("machines found cut off");
                    self.machines[name[1..].parse::<usize>().expect("it is m and a number")].was_used = true;
                }
                if line.contains("gone for good leave the cluster") {
                    self.registry.asks_admin = true;
                    self.poll_soon();
                }
            }
            Action::End(_) if self.hardship.is_stopped => self.resume_after_repair(true),
            Action::End(coordinator::Outcome::Cancelled) => self.resume(),
            Action::End(outcome) => self.outcome = Some(outcome),
        }
    }

    /// A probe passes if the links are open both ways before its time is up.
    fn probe(&mut self, index: usize, mut targets: Vec<MachineId>, round: u64) {
        let (now, limit, asked) = (self.clock.now, coordinator::PROBE_TIME.as_micros() as Micros, targets.len());
        let wait = |to: MachineId| {
            let blocked = self.net.blocked[index][to as usize].max(self.net.blocked[to as usize][index]);
            blocked.max(self.machines[to as usize].away_until).saturating_sub(now)
        };
        let longest = targets.iter().map(|&to| wait(to)).fold(0, Micros::max).min(limit);
        targets.retain(|&to| wait(to) < limit);
        let takes = longest + self.dice.delay(self.conditions.network) + self.dice.delay(self.conditions.control);
        self.tally.note(if targets.len() < asked { "probes that failed" } else { "probes that passed" });
        let event = coordinator::Event::Probed(round, index as MachineId, targets);
        self.clock.after(takes, Event::ToLeader { machine: index, session: self.machines[index].session, event });
    }

    /// Takes each node's part from its live process. It tries again while one is out of reach.
    fn collect(&mut self, parts: &[(MachineId, Instance)]) {
        let within_reach = |&(machine, instance): &(MachineId, Instance)| {
            let machine = &self.machines[machine as usize];
            machine.find(instance).filter(|_| machine.connected)
        };
        match parts.iter().map(within_reach).collect::<Option<Vec<_>>>() {
            Some(pids) => {
                self.check_results(&pids);
                self.inform(coordinator::Event::Collected);
            }
            None => self.schedule(SILENCE / 4, LeaderEvent::Collect(parts.to_vec())),
        }
    }

    pub fn view(&self) -> Option<coordinator::View> {
        Some(self.registry.leader.as_ref()?.view(self.time()))
    }
}
