//! How many copies a run's save has. A copy counts only if this leader has proof of it.
//!
//! The proof is that one of this leader's coordinators has found the save whole on these machines. It lapses for a
//! machine whose agent has started anew, since the disk may be another or an old one.

use std::collections::{BTreeSet, HashMap, HashSet};

use ledgerline_api::RunId;
use ledgerline_coordinator::{MachineId, Record, View};
use ledgerline_core::NodeId;
use ledgerline_registry::session::Presence;
use ledgerline_registry::{Registry, Run};

use super::Live;
use super::files::attainable;
use super::sessions::Session;
use super::zones::{ANY_ROOM, Zones};

/// What this leader has seen of one run's save.
#[derive(Default)]
pub struct Proof {
    /// The machines on which it was whole when a coordinator last looked, each with its agent's boot.
    whole_on: HashMap<MachineId, u64>,
    /// The machines that may have some of it, whatever the record says. Nodes that move leave their folders behind.
    folders: HashSet<MachineId>,
}

/// A save that this release can't go on from gets no new copies.
pub fn is_of_use(run: &Run) -> bool {
    run.check_release().is_ok()
}

/// For each part of the save, the machines of its node and of that node's `others`.
pub fn machines_of_parts(
    record: &Record,
    others: fn(&Record, NodeId) -> &[NodeId],
) -> impl Iterator<Item = BTreeSet<MachineId>> {
    // A process that was added for a reshard that never committed has no part of the save.
    let has_part = |&node: &NodeId| node < record.saved_layout().nodes() || !record.holders(node).is_empty();
    let machines =
        move |node| [&node].into_iter().chain(others(record, node)).flat_map(|&it| record.machine(it)).collect();
    (0..record.processes()).filter(has_part).map(machines)
}

impl Live {
    /// Takes in what a run's coordinator knows. `boot` gives the start of the agent that it last heard on a machine.
    pub fn note_copies(&mut self, id: RunId, view: &View, boot: impl Fn(MachineId) -> Option<u64>) {
        let proof = self.proofs.entry(id).or_default();
        proof.whole_on.clear();
        if view.short_of_copies == 0 {
            proof.whole_on.extend(view.machines.iter().filter_map(|&machine| Some((machine, boot(machine)?))));
            proof.folders.clear();
        }
        proof.folders.extend(&view.machines);
    }

    /// Takes in a machine's inventory.
    pub fn note_folders(&mut self, registry: &Registry, session: &Session, inventory: &HashMap<RunId, Presence>) {
        for (&id, record) in registry.runs.iter().filter_map(|(id, run)| Some((id, run.record()?))) {
            let folders = inventory.get(&id).map_or(&[][..], |presence| &presence.folders);
            let proof = self.proofs.entry(id).or_default();
            proof.folders.extend((!folders.is_empty()).then_some(session.id));
            let is_missing = |node| record.machine(node) == Some(session.id) && !folders.contains(&node);
            if (0..record.processes()).any(is_missing) {
                proof.whole_on.remove(&session.id);
            }
        }
    }

    pub fn is_proved(&self, id: RunId, machine: MachineId) -> bool {
        let proved = self.proofs.get(&id).and_then(|proof| proof.whole_on.get(&machine));
        self.session(machine).is_some_and(|session| proved == Some(&session.profile.boot))
    }

    /// How many parts of a run's save are not proved to be on as many working machines and zones as they could be.
    pub fn parts_short(&self, registry: &Registry, id: RunId, run: &Run) -> u32 {
        let Some(record) = run.record().filter(|record| record.save().is_some() && is_of_use(run)) else {
            return self.unrecorded.holders(id, run).next().is_some().into();
        };
        let wanted = attainable(registry, run.copies());
        // Which zones a run under way can use, only its coordinator knows.
        let zones = if run.is_under_way() { Zones::default() } else { self.zones(registry) };
        let is_short = |machines: &BTreeSet<_>| {
            let sound = self.places(registry, machines.iter().copied().filter(|&it| self.is_proved(id, it)));
            !run.is_under_way() && record.is_short_of_copies() || !zones.are_enough(wanted, ANY_ROOM, &sound)
        };
        let short = machines_of_parts(record, Record::backups).filter(is_short).count() as u32;
        // While copies are being made, the coordinator knows which parts lack one.
        let counted = self.under_way(id).map_or(0, |active| active.view.short_of_copies);
        if counted > 0 { counted } else { short }
    }

    /// Whether `machine` has a folder of the run, or this leader has never heard what it has.
    pub fn may_have_folder(&self, id: RunId, record: &Record, machine: MachineId) -> bool {
        self.proofs.get(&id).is_some_and(|proof| proof.folders.contains(&machine))
            || (0..record.processes()).any(|node| record.machine(node) == Some(machine))
            || !self.members.get(&machine).is_some_and(super::Member::has_been_heard)
    }

    /// Whether part of the save might be lost if `machine` were switched off, by what the record says.
    pub fn holds_last_copy(&self, registry: &Registry, record: &Record, machine: MachineId) -> bool {
        machines_of_parts(record, Record::holders).any(|machines| {
            let has_other = machines.iter().any(|&other| other != machine && self.works(registry, other));
            machines.contains(&machine) && (record.is_short_of_copies() || !has_other)
        })
    }

    /// A run whose save may need `machine`, which takes no work.
    pub fn save_that_needs(&self, registry: &Registry, machine: MachineId) -> Option<RunId> {
        let needs = |&(&id, run): &(&RunId, &Run)| match run.record().filter(|record| record.save().is_some()) {
            Some(record) if is_of_use(run) => {
                self.may_have_folder(id, record, machine) && self.parts_short(registry, id, run) > 0
            }
            Some(record) => self.holds_last_copy(registry, record, machine),
            None => self.unrecorded.holders(id, run).any(|it| it == machine),
        };
        registry.runs.iter().find(needs).map(|(&id, _)| id)
    }
}
