//! Everything in one simulation, and its main loop.

use std::collections::VecDeque;
use std::rc::Rc;

use ledgerline_coordinator::{self as coordinator, Outcome};
use ledgerline_core::Rules;
use ledgerline_core::stamp::scramble;

use crate::agent::Machine;
use crate::checks::Ledger;
use crate::clock::{Clock, Due};
use crate::dice::{Dice, Micros, SECOND};
use crate::faults::{Cure, Planned};
use crate::net::Net;
use crate::node::{Input, Node};
use crate::plan::{self, Plan};
use crate::program::Program;
use crate::registry::Registry;
use crate::{Setup, Tally};

/// A run that takes longer than either of these is taken to hang. Healthy ones need under a hundredth of each.
const TIME_LIMIT: Micros = 1800 * SECOND;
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
    /// The leader gives up on a machine that has not connected since this session.
    Silent {
        machine: usize,
        session: u64,
    },
    /// The leader's own business, unless its term is over.
    Leader {
        term: u64,
        chore: crate::registry::Chore,
    },
    Cure(Cure),
}

pub struct World {
    pub dice: Dice,
    pub clock: Clock<Event>,
    pub program: Rc<Program>,
    pub plan: Plan,
    pub rules: Rules,
    pub net: Net,
    pub machines: Vec<Machine>,
    /// A process is absent once it is dead, and while it handles an input.
    pub nodes: Vec<Option<Box<Node>>>,
    pub registry: Registry,
    pub faults: VecDeque<Planned>,
    pub ledger: Ledger,
    pub tally: Tally,
    pub outcome: Option<Outcome>,
    failure: Option<String>,
    pub trace: bool,
}

impl World {
    pub fn new(seed: u64, Setup { rules, focus, trace }: Setup) -> Self {
        let mut dice = Dice::new(seed);
        let program = Program::new(dice.any(), plan::node_count(&mut dice));
        let plan = Plan::new(&mut dice, &program, rules);
        let faults = crate::faults::plan(&mut dice, &program, focus);
        if trace {
            println!("{plan:?}\n{program}");
        }
        let machines = plan.machines + plan.spares;
        Self {
            clock: Clock::new(),
            net: Net::new(machines),
            machines: (0..machines).map(|_| Machine::default()).collect(),
            nodes: Vec::new(),
            registry: Registry::default(),
            ledger: Ledger::default(),
            tally: Tally::default(),
            outcome: None,
            failure: None,
            program: Rc::new(program),
            dice,
            plan,
            rules,
            faults,
            trace,
        }
    }

    pub fn run(mut self) -> Result<Tally, String> {
        self.elect();
        let (mut steps, mut history) = (0, 0);
        while self.outcome.is_none() && self.failure.is_none() {
            let Some(due) = self.clock.advance().filter(|_| self.clock.now < TIME_LIMIT && steps < STEP_LIMIT) else {
                return Err(format!("the run hangs, after {steps} steps: {}", self.describe_run()));
            };
            steps += 1;
            history = scramble(history ^ self.clock.now);
            self.step(due);
            if self.outcome.is_none() {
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
            Event::ToAgent { machine, .. } => self.machines[*machine].lagging_until,
            Event::ToLeader { machine, .. } => self.machines[*machine].muffled_until,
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
            Event::Silent { machine, session } => self.give_up_if_silent(machine, session),
            Event::Leader { term, chore } => self.do_chore(term, chore),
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
