//! Holding an inherited record against the folders that the agents list, to see whether the running nodes can vouch for it.

use std::collections::BTreeMap;
use std::mem::take;

use ledgerline_core::NodeId;

use super::folders::{Folder, folders_of};
use crate::run::Run;
use crate::{Instance, Machine, MachineId, SaveEvery, Time};

#[derive(Default)]
pub(super) struct Review {
    /// The machine that the inherited record has for each node, if there is such a record.
    homes: Option<Vec<Option<MachineId>>>,
    /// The folders that the record's nodes had left, each with the process that the record has for that node.
    left_folders: BTreeMap<Folder, Instance>,
    /// When every machine that is up has been heard from.
    all_heard_at: Time,
    /// Whether an agent lists a left folder that may have been used since, and which has yet to be judged.
    has_met_left_folder: bool,
    /// Whether running nodes can't vouch for the record, so that they must restart for a search.
    must_search: bool,
    has_begun: bool,
}

impl Review {
    pub fn new(run: &Run, inherited: bool) -> Self {
        let review = Self { must_search: run.record.doubt.is_some(), ..Self::default() };
        if !inherited {
            return review;
        }
        let left = run.record.left_folders.iter().filter(|(node, _)| run.has_node(*node));
        Self {
            homes: Some(run.nodes.ids().map(|node| run.machine_of(node)).collect()),
            left_folders: left.map(|&folder| (folder, run.instance(folder.0))).collect(),
            all_heard_at: run.now() + run.config.patience * 2,
            ..review
        }
    }

    pub fn has_record(&self) -> bool {
        self.homes.is_some()
    }

    /// An agent lists a folder that an earlier coordinator made.
    pub fn meet(&mut self, run: &Run, node: NodeId, machine: &Machine) {
        let is_on_record =
            self.homes.as_ref().is_some_and(|homes| homes.get(usize::from(node)) == Some(&Some(machine.id)));
        let may_have_later_save =
            machine.saves.iter().any(|&(disk, save)| disk == node && !run.record.has_passed(save));
        // The node may have gone on there after this record, whose own nodes were given up and know nothing of that.
        if !is_on_record && may_have_later_save && run.config.save_every != SaveEvery::Never {
            // Under a later record, the node would have come back as a later incarnation.
            let is_earlier =
                |last: Instance, moved: &Instance| last.epoch == moved.epoch && last.incarnation < moved.incarnation;
            let last_start = machine.last_starts.iter().copied().find(|it| it.node == node);
            match self.left_folders.get(&(node, machine.id)) {
                Some(moved) => self.has_met_left_folder |= !last_start.is_some_and(|last| is_earlier(last, moved)),
                None => self.must_search = true,
            }
        }
    }

    /// Call it once the record's machines are heard or lost. It returns true the first time.
    pub fn begin(&mut self) -> bool {
        !std::mem::replace(&mut self.has_begun, true)
    }

    /// Whether a reason to search the disks has come up since the last call.
    pub fn calls_for_a_search(&mut self, run: &mut Run) -> bool {
        if self.has_met_left_folder {
            let (has_witness, are_all_heard) = (self.has_witness(run), run.hosts.absent().next().is_none());
            self.has_met_left_folder = has_witness && !are_all_heard && !run.clock.due(self.all_heard_at);
            self.must_search |= !(self.has_met_left_folder || has_witness && are_all_heard);
        }
        take(&mut self.must_search)
    }

    /// Whether a running node shows that no other has gone back to a folder that it had left, under a later record. It has left
    /// none itself. So if it had been given up, it would have a folder that this record doesn't name, on some machine.
    fn has_witness(&self, run: &Run) -> bool {
        let has_stayed = |node| self.left_folders.range(folders_of(node)).next().is_none();
        run.nodes.ids().any(|node| run.nodes[node].inherited && run.nodes[node].process.is_some() && has_stayed(node))
    }
}
