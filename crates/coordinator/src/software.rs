//! Holding all of a run's processes, on any machine and after any resume, to the software that its first one had.

use crate::MachineId;
use crate::run::Run;

/// Fails the run if a process on `machine` has other `software`. See [`Process::software`](crate::Process::software).
pub(crate) fn check(run: &mut Run, machine: MachineId, software: &[String]) {
    // A repair only copies saves.
    if run.repairs || software.is_empty() || software == run.record.software {
        return;
    }
    if run.record.software.is_empty() {
        run.record.software = software.to_vec();
        return;
    }
    let only = |these: &[String], others: &[String]| {
        let lines = Vec::from_iter(these.iter().filter(|line| !others.contains(line)).map(String::as_str));
        if lines.is_empty() { "no such package".into() } else { lines.join(", ") }
    };
    let (now, then) = (only(software, &run.record.software), only(&run.record.software, software));
    run.fail(format!(
        "the Python environment on {} has {now}, but the run began with {then}. A result could mix the two: give every \
         machine the same environment, and either restore the run's first one or start anew",
        run.hosts.name_of(machine)
    ));
}
