//! Failures that look like the program's fault, and may come of a damaged copy of an input.
//!
//! Such a run is over, but says so only once its processes have ended. Their machines then [check their
//! copies](crate::leavers), and a damaged one is named in place of the program.

use ledgerline_core::control::Report;

use crate::run::Run;
use crate::{Action, Cause, Event, Outcome};

impl Run {
    /// Fails the run with this error, unless a copy of an input turns out to be damaged.
    pub fn blame_program(&mut self, error: String) {
        self.blame_program_for(Cause::Other, error);
    }

    pub fn blame_program_for(&mut self, cause: Cause, error: String) {
        let failure = Outcome::Failed { error, cause, missing_tiles: Vec::new() };
        if !self.config.copies_inputs || !self.config.has_inputs {
            return self.end(failure);
        }
        self.blame.get_or_insert(failure);
        self.nodes.ids().for_each(|node| self.await_word_of(node));
        self.clock.wake_at(self.now());
        self.leavers.awaited().for_each(|(instance, machine)| self.outbox.push_now(Action::Kill(machine, instance)));
    }
}

/// Takes the events of a run whose program is blamed.
pub(crate) fn hear(run: &mut Run, event: Event) {
    match event {
        Event::Report(_, Report::Spoilt(error)) => run.fail(error),
        Event::Exited { instance, .. } => run.leavers.ended(instance),
        Event::MachineUp(machine) => run.leavers.give_up(machine.id),
        Event::MachineLost(machine) => run.leavers.give_up(machine),
        Event::Cancel | Event::StopIsOverdue => run.leavers = Default::default(),
        _ => {}
    }
}

/// Ends that run once no more word is awaited.
pub(crate) fn poll(run: &mut Run) {
    let has_heard_all = run.leavers.deadline().is_none_or(|deadline| run.clock.due(deadline));
    if let Some(failure) = run.blame.clone().filter(|_| has_heard_all) {
        run.end(failure);
    }
}
