//! Holding the processes that run a run's tasks, on any machine and after any resume, to the software that its first one had.

use ledgerline_core::NodeId;

use crate::run::Run;
use crate::{MachineId, Process};

/// In a line that says which file a package was installed from.
const FROM: &str = " from the file ";
/// In that line, if the machine has compiled the package.
const COMPILED: &str = " compiled to ";

impl Process {
    /// The line for Ledgerline's own module. A release that changes any script's values must put its number here.
    pub const OWN_MODULE: &str = "Ledgerline's module as of 0.6.1";

    /// Whether work under the software of `then` may go on `now`.
    pub fn is_same_software(now: &[String], then: &[String]) -> bool {
        now == then
    }
}

/// Fails the run if a process on `machine` has other `software`. See [`Process::software`](crate::Process::software).
pub(crate) fn check(run: &mut Run, machine: MachineId, software: &[String]) {
    if only_copies(run, machine) || software.is_empty() || software == run.record.software {
        return;
    }
    if run.record.software.is_empty() {
        run.record.software = software.to_vec();
        return;
    }
    let first = run.record.software.clone();
    refuse(run, machine, software, &first);
}

/// Fails the run if the saves in a node's folder were made under other software. A lost record can't tell that.
pub(crate) fn check_folder(run: &mut Run, node: NodeId) {
    let Some((process, machine)) = run.nodes[node].process.clone().zip(run.machine_of(node)) else { return };
    let (now, then) = (&process.software, &process.software_of_folder);
    if !only_copies(run, machine) && !now.is_empty() && !then.is_empty() && now != then {
        refuse(run, machine, now, then);
    }
}

/// Whether the run's processes there run no task, so that their software can't get into a result.
fn only_copies(run: &Run, machine: MachineId) -> bool {
    run.repairs || run.hosts[machine].has_no_cores
}

fn refuse(run: &mut Run, machine: MachineId, software: &[String], first: &[String]) {
    let has_ours = |lines: &[String]| lines.iter().any(|line| line == Process::OWN_MODULE);
    if has_ours(software) && !has_ours(first) {
        let why = "this script began under another release, whose Python module can give other values, and a result \
                   could mix the two. Its saves are kept: run or submit the script again, from the start";
        return run.fail(why.into());
    }
    let only = |these: &[String], others: &[String]| {
        let lines = Vec::from_iter(these.iter().filter(|line| !others.contains(line)).map(String::as_str));
        if lines.is_empty() { "no such package".into() } else { lines.join(", ") }
    };
    let (now, then) = (only(software, first), only(first, software));
    let advice = match now.contains(COMPILED) || then.contains(COMPILED) {
        true => ". If machines compile a package differently, make its wheel with `pip wheel`, and give that",
        false if now.contains(FROM) => ". In the requirements, `--hash` pins a package's file",
        false => "",
    };
    run.fail(format!(
        "the Python environment on {} has {now}, but the run began with {then}. A result could mix the two: give every \
         machine the same environment, and either restore the run's first one or start anew{advice}",
        run.hosts.name_of(machine)
    ));
}
