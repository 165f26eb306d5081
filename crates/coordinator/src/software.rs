//! Holding the processes that run a run's tasks, on any machine and after any resume, to the software that its first one had.

use ledgerline_core::NodeId;

use crate::run::Run;
use crate::{MachineId, Process};

/// In a line that says which file a package was installed from.
const FROM: &str = " from the file ";
/// In that line, if the machine has compiled the package.
const COMPILED: &str = " compiled to ";
/// Release 0.6.1 had this line for a script with pure kernels. It names no package.
const PURE: &str = "pure kernels as of 0.6.1";

impl Process {
    /// Whether the two name the same Python and packages. Up to 0.6.0, no line said which file a package came from.
    pub fn has_same_packages(now: &[String], then: &[String]) -> bool {
        let then = then.iter().filter(|line| *line != PURE);
        now.iter().eq(then.clone()) || now.iter().filter(|line| !line.contains(FROM)).eq(then)
    }
}

/// Fails the run if a process on `machine` has other `software`. See [`Process::software`](crate::Process::software).
pub(crate) fn check(run: &mut Run, machine: MachineId, software: &[String]) {
    if only_copies(run, machine) || software.is_empty() || software == run.record.software {
        return;
    }
    if run.record.software.is_empty() || Process::has_same_packages(software, &run.record.software) {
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
    if !only_copies(run, machine) && !now.is_empty() && !then.is_empty() && !Process::has_same_packages(now, then) {
        refuse(run, machine, now, then);
    }
}

/// Whether the run's processes there run no task, so that their software can't get into a result.
fn only_copies(run: &Run, machine: MachineId) -> bool {
    run.repairs || run.hosts[machine].has_no_cores
}

fn refuse(run: &mut Run, machine: MachineId, software: &[String], first: &[String]) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_save_that_names_no_files_is_held_only_to_its_versions() {
        let now = ["drag 1.0", "drag from the file 6e1b"].map(String::from);
        assert!(Process::has_same_packages(&now, &now[..1]));
        assert!(!Process::has_same_packages(&now, &["drag 0.9".into()]));
        assert!(!Process::has_same_packages(&now, &["drag 1.0".into(), "drag from the file 960b".into()]));
    }
}
