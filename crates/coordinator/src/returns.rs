//! Machines that were given up as lost, and come back with their old processes.
//!
//! Such a machine was only silent, perhaps because it is too slow to answer. So it runs the fixed loop beside another machine,
//! before any node goes back to it. Otherwise the run would have to leave it a second time.

use std::collections::BTreeMap;

use ledgerline_core::control::Pace;

use crate::run::Run;
use crate::slowness::VERY_SLOW;
use crate::{Action, Ailment, MachineId, Time};

/// It is sick if it is very slow this many times in a row.
const TRIES: usize = 3;

struct Trial {
    /// How many it has failed before this one.
    failed: usize,
    control: MachineId,
    /// The answers of the machine and of its control.
    paces: [Option<Option<Pace>>; 2],
    until: Time,
}

#[derive(Default)]
pub(crate) struct Returns(BTreeMap<MachineId, Trial>);

impl Returns {
    pub fn machine_is_back(&mut self, run: &mut Run, machine: MachineId) {
        if run.config.may_rebalance() && !run.repairs && run.hosts[machine].ailment.is_none() {
            self.begin(run, machine, 0);
        }
    }

    fn begin(&mut self, run: &mut Run, machine: MachineId, failed: usize) {
        let sound = run.hosts.with_cores().filter(|(id, host)| {
            *id != machine && !host.nodes.is_empty() && host.ailment.is_none() && !run.hosts.late.contains(id)
        });
        // They take turns, and one that is busy only makes the trial easier.
        let Some((control, _)) = sound.cycle().nth(failed) else { return };
        let until = run.now() + run.config.patience * 2;
        [machine, control].into_iter().for_each(|it| run.outbox.push_now(Action::TimeProcessor(it)));
        run.hosts.set_on_trial(machine, true);
        run.clock.wake_at(until);
        self.0.insert(machine, Trial { failed, control, paces: [None; 2], until });
    }

    pub fn hear(&mut self, from: MachineId, pace: Option<Pace>) {
        for (&machine, Trial { control, paces, .. }) in &mut self.0 {
            [machine, *control].iter().zip(paces).filter(|(it, _)| **it == from).for_each(|(_, it)| *it = Some(pace));
        }
    }

    /// A trial that lacks an answer shows nothing against the machine.
    pub fn poll(&mut self, run: &mut Run) {
        let is_over = |_: &_, it: &mut Trial| it.paces.iter().all(Option::is_some) || run.clock.due(it.until);
        for (machine, Trial { failed, paces, .. }) in Vec::from_iter(self.0.extract_if(.., is_over)) {
            run.hosts.set_on_trial(machine, false);
            let [own, usual] = paces.map(|answer| answer??.speed());
            match own.zip(usual).map(|(own, usual)| own / usual).filter(|&speed| speed < VERY_SLOW) {
                Some(_) if failed + 1 < TRIES => self.begin(run, machine, failed + 1),
                Some(speed) => {
                    let evidence = format!("it is back, and computes at {:.0}% of the usual speed", speed * 100.0);
                    run.find_sick(machine, Ailment::Processor, &evidence);
                }
                None => {}
            }
        }
    }
}
