//! Everything in one simulation, and its main loop.

use std::collections::VecDeque;
use std::rc::Rc;

use ledgerline_coordinator::{self as coordinator, Outcome};
use ledgerline_core::Rules;
use ledgerline_core::control::RunLayout;
use ledgerline_core::stamp::scramble;

use crate::agent::Machine;
use crate::checks::History;
use crate::clock::{Clock, Due};
use crate::conditions::{self, Conditions};
use crate::dice::{Dice, Micros};
use crate::driver::{Driver, Input, Script};
use crate::faults::{Cure, Focus, Planned};
use crate::net::Net;
use crate::program::Program;
use crate::registry::Registry;
use crate::strain::Strains;
use crate::{Setup, Tally};

/// A run that takes more steps than this is taken to hang.
const STEP_LIMIT: u64 = 1_000_000;

/// A process's number. It is also its port.
pub type Pid = usize;

#[derive(Debug)]
pub enum Event {
    Node(Pid, Input),
    /// From the leader to a machine's agent, on one connection.
    ToAgent {
        machine: usize,
        session: u64,
        action: coordinator::Action,
    },
    ToLeader {
        machine: usize,
        session: u64,
        event: coordinator::Event,
    },
    /// An agent tries to connect to the leader.
    Connect(usize),
    /// The leader finds a machine late that has not connected since this session.
    Late {
        machine: usize,
        session: u64,
    },
    /// The leader gives up on a machine that has not connected since this session.
    Silent {
        machine: usize,
        session: u64,
    },
    /// The leader's own business, unless its term is over.
    Leader {
        term: u64,
        event: crate::registry::LeaderEvent,
    },
    Cure(Cure),
}

pub struct World {
    pub dice: Dice,
    pub clock: Clock<Event>,
    /// The program as it is first laid out, and in each other layout that the run has had.
    pub program: Rc<Program>,
    layouts: Vec<(RunLayout, Rc<Program>)>,
    pub script: Script,
    pub conditions: Conditions,
    pub rules: Rules,
    pub net: Net,
    pub machines: Vec<Machine>,
    /// A process is absent once it is dead, and while it handles an input.
    pub nodes: Vec<Option<Box<Driver>>>,
    pub registry: Registry,
    pub sickness: crate::sickness::Sickness,
    pub faults: VecDeque<Planned>,
    pub hardship: crate::hardship::Hardship,
    pub history: History,
    pub strains: Strains,
    pub tally: Tally,
    pub outcome: Option<Outcome>,
    failure: Option<String>,
    pub trace: bool,
}

impl World {
    pub fn new(seed: u64, Setup { rules, focus, sweeps, trace }: Setup) -> Self {
        let mut dice = Dice::new(seed);
        let is_long = matches!(focus, Some(Focus::Speeds | Focus::Strain | Focus::Hardship)) || dice.one_in(64);
        let nodes = match focus {
            Some(Focus::Hardship) => dice.pick(&[1, 2, 3, 4, 5, 6]),
            _ if is_long => dice.pick(&[3, 4, 4, 5, 6]),
            _ => conditions::node_count(&mut dice),
        };
        let program = Program::new(dice.any(), nodes, is_long, sweeps);
        let conditions = Conditions::new(&mut dice, &program, rules, is_long, focus == Some(Focus::Hardship));
        let faults = crate::faults::plan(&mut dice, &program, focus);
        if trace {
            println!("{conditions:?}\n{program}");
        }
        let machines = conditions.zones.len();
        Self {
            clock: Clock::new(),
            net: Net::new(machines),
            machines: (0..machines).map(|_| Machine::default()).collect(),
            nodes: Vec::new(),
            registry: Registry::default(),
            sickness: Default::default(),
            hardship: Default::default(),
            history: History::default(),
            strains: Strains::default(),
            tally: Tally::default(),
            outcome: None,
            failure: None,
            script: Script::new(&mut dice, &program),
            layouts: Vec::new(),
            program: Rc::new(program),
            dice,
            conditions,
            rules,
            faults,
            trace,
        }
    }

    pub fn run(mut self) -> Result<Tally, String> {
        self.hold_back_spares();
        self.elect();
        let (mut steps, mut history) = (0, 0);
        while self.outcome.is_none() && self.failure.is_none() {
            let due = self.clock.advance();
            let Some(due) = due.filter(|_| self.clock.now < self.conditions.time_limit && steps < STEP_LIMIT) else {
                return Err(format!("the run hangs, after {steps} steps: {}", self.describe_run()));
            };
            steps += 1;
            history = scramble(history ^ self.clock.now);
            // Faults are spaced by steps, and are wasted on a run in which nothing is going on.
            let is_idle = matches!(&due.event, Event::Node(_, input) if input.is_idle());
            self.step(due);
            if self.outcome.is_none() && !is_idle {
                self.inject_due_fault();
            }
        }
        if let Some(outcome) = self.outcome.take() {
            self.check_outcome(&outcome);
        }
        self.tally.add("steps", steps);
        self.tally.add("hash of the schedule", history);
        self.failure.map_or(Ok(self.tally), Err)
    }

    fn step(&mut self, due: Due<Event>) {
        let held_until = match &due.event {
            Event::Node(pid, input) => match &self.nodes[*pid] {
                Some(node) => node.paused_until.max(self.net.blocked_until(*pid, input)),
                None => 0,
            },
            Event::ToAgent { machine, .. } => self.machines[*machine].orders_held_until,
            Event::ToLeader { machine, .. } => self.machines[*machine].reports_held_until,
            _ => 0,
        };
        if held_until > self.clock.now {
            if let Event::Node(pid, input) = &due.event {
                self.time_out_if_blocked(*pid, input);
            }
            return self.clock.put_off(held_until, due);
        }
        self.say(|| format!("{:?}", due.event));
        match due.event {
            Event::Node(pid, input) => self.deliver(pid, input),
            Event::ToAgent { machine, session, action } => self.obey(machine, session, action),
            Event::ToLeader { machine, session, event } => self.hear(machine, session, event),
            Event::Connect(machine) => self.connect(machine),
            Event::Late { machine, session } if self.machines[machine].session == session => {
                self.inform(coordinator::Event::MachineLate(machine as u64));
            }
            Event::Late { .. } => {}
            Event::Silent { machine, session } => self.give_up_if_silent(machine, session),
            Event::Leader { term, event } => self.lead(term, event),
            Event::Cure(cure) => self.cure(cure),
        }
    }

    fn deliver(&mut self, pid: Pid, input: Input) {
        if self.nodes[pid].is_none() {
            return self.bounce(pid, &input);
        }
        if self.net.is_lost(&input) {
            return;
        }
        let Some(mut node) = self.nodes[pid].take() else { return };
        node.handle(self, input);
        let (machine, exited) = (node.machine, node.exited);
        self.nodes[pid] = Some(node);
        if exited {
            self.kill(machine, pid);
        }
    }

    /// Schedules an input for a process, after about `usual`.
    pub fn later(&mut self, pid: Pid, usual: Micros, input: Input) {
        let delay = self.dice.delay(usual);
        self.clock.after(delay, Event::Node(pid, input));
    }

    /// The program with the owners that it has in `layout`.
    pub fn program_in(&mut self, layout: &RunLayout) -> Rc<Program> {
        if *layout == RunLayout::equal(self.program.nodes) {
            return self.program.clone();
        }
        let known = self.layouts.iter().find(|(known, _)| known == layout).map(|(_, program)| program.clone());
        known.unwrap_or_else(|| {
            let program = Rc::new(self.program.in_layout(layout));
            self.layouts.push((layout.clone(), program.clone()));
            program
        })
    }

    /// Fails the seed.
    pub fn violation(&mut self, what: String) {
        self.failure.get_or_insert(what);
    }

    pub fn say(&self, line: impl FnOnce() -> String) {
        if self.trace {
            println!("{:>9} {}", self.clock.now, line());
        }
    }
}
