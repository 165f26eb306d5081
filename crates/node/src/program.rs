//! What the program's thread asks of its node, from the start of its walk to its delivered results.
//!
//! The program makes the same calls in every [`Phase`] that walks. The phase decides which walk it gets, what becomes
//! of its findings, and when each wait is over.

use std::sync::Arc;

use ledgerline_core::control::{Report, Values, Variable};
use ledgerline_core::engine::Work;
use ledgerline_core::walk::Walk;

use crate::phases::Phase;
use crate::{Action, Findings, Named, Node, Wait, Walker};

/// What the program's thread is to do.
#[derive(Debug)]
pub enum Turn<K> {
    /// Go on with the program.
    Go,
    /// Do this work of its own call, [finish](Node::finish) it, and ask again.
    Run(Work<K>),
    /// Ask again after [`Action::WakeWalker`].
    Sleep,
}

/// The state of the program's thread.
pub(crate) struct Program {
    /// What it waits for, if it does.
    pub wait: Option<Wait>,
    pub sleeps: bool,
    /// Whether it is running a kernel.
    pub works: bool,
    /// What its last `flow.read` returns.
    value: Vec<u8>,
}

impl Program {
    pub fn new() -> Self {
        Self { wait: Some(Wait::Start), sleeps: false, works: false, value: Vec::new() }
    }
}

impl<K: Named> Node<K> {
    /// What the program's thread is to do. Ask first of all, and after each hand-over.
    pub fn turn(&mut self) -> Turn<K> {
        (self.program.sleeps, self.program.works) = (false, false);
        if self.may_go_on() {
            return Turn::Go;
        }
        let Some(work) = self.engine.next_call_work() else {
            // Looking for work can itself end the wait, so the next poll looks again.
            self.program.sleeps = true;
            return Turn::Sleep;
        };
        (self.running, self.program.works) = (self.running + 1, true);
        Turn::Run(work)
    }

    /// Ends the program's wait if it is over, and says whether the program may go on.
    #[inline]
    pub fn may_go_on(&mut self) -> bool {
        if !self.wait_is_over() {
            return false;
        }
        match self.program.wait.take() {
            Some(Wait::Read(place)) => {
                let value = match &self.phase {
                    Phase::RollCall(roll_call) => roll_call.value(place),
                    Phase::Resharding(resharding) => resharding.value(place),
                    _ => self.engine.value_read(),
                };
                self.program.value = value.expect("the wait for it is over").to_vec();
            }
            Some(Wait::Computed) => {
                self.report_readout();
                self.report_status(self.status());
                self.out.report(Report::Computed);
            }
            _ => {}
        }
        true
    }

    /// Begins the program's pass over the list, after its first [`Turn::Go`].
    pub fn begin_walk(&mut self) -> (Walk, Walker) {
        let (me, wait_for_go, layout) =
            (self.config.engine.me, self.started().wait_for_go, self.started().layout.clone());
        let walk = |restored| Walk::new(me, layout.nodes(), restored).in_layout(&layout);
        match &mut self.phase {
            Phase::Computing { restored, .. } => (walk(restored.take().as_deref()), Walker::computing(me, wait_for_go)),
            Phase::Resharding(resharding) => (resharding.take_walk(), Walker::computing(me, false)),
            _ => (walk(None), Walker::listing(me)),
        }
    }

    /// Takes in what the program has found so far. Any thread may call this between the program's calls.
    pub fn take_in(&mut self, found: &mut Findings<K>) {
        match self.phase {
            Phase::Computing { .. } => {}
            Phase::Resharding(_) => return self.take_in_reshard(found),
            _ => return self.take_in_roll_call(found),
        }
        self.names.list_restored(found).into_iter().for_each(|report| self.out.report(report));
        self.names.take_in(found);
        self.out.marks.append(&mut found.marks);
        self.engine.apply(&mut found.batch);
        if let Some(end) = found.end.take() {
            self.out.report(Report::Walked(end));
        }
    }

    /// Like [`Node::take_in`], for the program's own thread. That then waits for `wait`, or else for the window.
    pub fn hand_over(&mut self, found: &mut Findings<K>, wait: Option<Wait>) {
        self.take_in(found);
        let filling = match &mut self.phase {
            Phase::Computing { filling, .. } => filling,
            Phase::Resharding(_) => return self.wait_in_reshard(wait),
            _ => return self.wait_in_roll_call(wait),
        };
        if wait == Some(Wait::Go) {
            *filling = true;
            self.engine.fill();
        }
        self.bound_lead(wait.as_ref());
        self.program.wait = wait.or(self.engine.window_is_full().then_some(Wait::Window));
    }

    /// Offers the program's values for comparison with the other nodes'.
    pub fn compare(&mut self, values: Values) {
        if self.phase.computes() {
            self.out.push(Action::Report(Report::Values(values)));
        }
    }

    /// Adds to what is known of one of the program's variables. What a task shows must come before the task
    /// [finishes](Node::finish), so that every save with the task has it.
    pub fn note_variable(&mut self, what: String, variable: &Variable) {
        Arc::make_mut(&mut self.variables).entry(what).or_default().merge(variable);
    }

    /// Notes a variable's digest at a time that has none yet, in place of the one at `earlier`.
    pub fn advance_variable(&mut self, what: &str, earlier: Option<u64>, time: u64, digest: u64) {
        let variables = Arc::make_mut(&mut self.variables);
        let variable = match variables.get_mut(what) {
            Some(variable) => variable,
            None => variables.entry(what.into()).or_default(),
        };
        variable.digests.insert(time, Some(digest));
        if let Some(earlier) = earlier {
            variable.digests.remove(&earlier);
        }
    }

    /// What is known of a variable.
    pub fn variable(&self, what: &str) -> Option<&Variable> {
        self.variables.get(what)
    }

    /// The list has ended, so the run can judge the variables.
    pub fn compare_variables(&mut self) {
        if !self.variables.is_empty() {
            self.compare(Values { variables: (*self.variables).clone(), ..Values::default() });
        }
    }

    /// Changes how many unfinished tasks the walk may be ahead by. Any size is safe at any time.
    pub fn set_window(&mut self, window: usize) {
        self.lead.allowed = window;
        self.bound_lead(None);
    }

    /// Raises the bound on the tiles in memory to `bytes`, if it is lower.
    pub fn raise_memory(&mut self, bytes: u64) {
        self.engine.raise_memory(bytes);
    }

    /// The value of the `flow.read` whose wait has just ended.
    pub fn take_value(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.program.value)
    }

    /// After the wait at the list's end: hands the node's final versions to the workers, to write out.
    pub fn collect(&mut self, walk: &Walk) -> Wait {
        walk.delivered().iter().for_each(|&tile| self.engine.collect(walk.current(tile)));
        Wait::Collected
    }

    /// The node's part of the results is on disk. By rule 6, it goes on serving versions and keeping saves until its
    /// agent ends it.
    pub fn delivered(&mut self) -> Wait {
        self.out.report(Report::Delivered);
        Wait::End
    }

    /// The program has failed. The node exits with this report, unless it was only looking for its tiles' names.
    pub fn program_failed(&mut self, found: &mut Findings<K>, report: Report) -> Wait {
        if self.phase.computes() {
            self.out.marks.append(&mut found.marks);
            self.out.exit_with(report);
        } else if matches!(self.phase, Phase::Resharding(_)) {
            self.take_in_reshard(found);
            self.program_failed_in_reshard(report);
        } else {
            self.take_in_roll_call(found);
            self.end_roll_call();
        }
        Wait::End
    }

    /// Wakes the program's thread if it has something to do.
    #[inline]
    pub(crate) fn wake_walker_if_due(&mut self) {
        if self.program.sleeps && (self.wait_is_over() || self.engine.has_call_work()) {
            self.program.sleeps = false;
            self.out.push(Action::WakeWalker);
        }
    }

    #[inline]
    fn wait_is_over(&mut self) -> bool {
        let (Some(wait), engine) = (&self.program.wait, &self.engine) else { return true };
        match &mut self.phase {
            Phase::Unstarted | Phase::Restoring { .. } | Phase::Serving => false,
            Phase::Resharding(resharding) => resharding.wait_is_over(wait),
            Phase::RollCall(roll_call) => roll_call.wait_is_over(wait),
            Phase::Computing { filling, .. } => match wait {
                Wait::Start => true,
                Wait::Go => {
                    if *filling && engine.is_drained() {
                        *filling = false;
                        self.out.report(self.names.list(None, []));
                        self.out.report(Report::Ready);
                    }
                    self.go && !*filling
                }
                Wait::Release => self.hold.at.is_none(),
                Wait::Window => engine.window_has_room(),
                Wait::Started(position) => engine.has_started(*position) && !engine.window_is_full(),
                Wait::Call => engine.call_is_done() && !engine.window_is_full(),
                Wait::Read(_) => engine.value_read().is_some(),
                Wait::Computed => engine.is_computed(),
                Wait::Collected => engine.is_drained(),
                Wait::End => false,
            },
        }
    }
}
