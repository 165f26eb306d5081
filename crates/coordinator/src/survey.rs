//! Choosing a save by what the disks hold.
//!
//! A record can't show by itself that it is the newest. So until a coordinator has committed a save of its own, it
//! looks in every folder whenever all nodes restart, and goes on from the newest whole save there.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use ledgerline_core::manifest::Ack;
use ledgerline_core::{NodeId, Rule, SaveId};

use crate::nodes::Phase;
use crate::recovery::Destination;
use crate::saves::overheard;
use crate::{Coordinator, MachineId, Time};

#[derive(Default)]
pub(crate) struct Survey {
    /// Whether no node has been started under the current epoch, so that any save may still be chosen.
    pub epoch_unused: bool,
    /// Whether this coordinator committed the record's save, which is then surely the newest.
    pub sure: bool,
    /// This epoch's saves up to this number were announced by earlier leaders, who may have committed them.
    pub inherited: u64,
    /// Whether the record is an earlier leader's, and has yet to be held against the disks.
    pub unchecked: bool,
    /// Whether nodes have been sent to other folders to list them.
    wandered: bool,
    /// The manifests in each folder, when a node last came up in it.
    manifests: BTreeMap<(NodeId, MachineId), Vec<Ack>>,
    /// The epoch in which each folder was listed. That epoch's saves may have been abandoned and deleted since.
    listed_in: BTreeMap<(NodeId, MachineId), u64>,
    /// The folders that agents have listed, in which no node has come up yet.
    unvisited: BTreeSet<(NodeId, MachineId)>,
    /// The nodes that had a folder before this coordinator made one.
    had_folder: BTreeSet<NodeId>,
    /// The saves that a node could not restore.
    pub unusable: Vec<SaveId>,
    /// Since when it has waited for machines that may hold the rest of a save.
    pub waiting_since: Option<Time>,
}

impl Survey {
    pub fn folder_seen(&mut self, node: NodeId, machine: MachineId) {
        if !self.sure && !self.manifests.contains_key(&(node, machine)) {
            self.unvisited.insert((node, machine));
            self.had_folder.insert(node);
        }
    }

    pub fn committed(&mut self) {
        *self = Self { sure: true, ..Self::default() };
    }

    /// The tasks of the newest save that has all its copies. Whether or not it committed, it is as good as if it had.
    fn tasks_safe(&self, saves: &[Vec<Ack>]) -> u64 {
        let is_on = |ack: &Ack, disk: NodeId| {
            self.manifests
                .range((disk, 0)..=(disk, MachineId::MAX))
                .any(|(folder, held)| self.listed_in[folder] != ack.save.epoch && held.contains(ack))
        };
        let has_all_copies = |acks: &&Vec<Ack>| acks.iter().all(|ack| ack.disks.iter().all(|&disk| is_on(ack, disk)));
        saves.iter().filter(has_all_copies).map(|acks| tasks(acks)).max().unwrap_or(0)
    }

    /// The saves whose manifests are all on some disk and pass the commit test, each with its owners' acknowledgements.
    fn whole_saves(&self, nodes: NodeId) -> Vec<Vec<Ack>> {
        let mut saves: BTreeMap<(u64, u64), BTreeMap<NodeId, &Ack>> = BTreeMap::new();
        let mut ambiguous = BTreeSet::new();
        for ack in self.manifests.values().flatten().filter(|ack| ack.node < nodes) {
            let key = (ack.save.number, ack.save.epoch);
            // An old record can give a number out twice, and a node might restore the manifest that wasn't tested.
            if saves.entry(key).or_default().insert(ack.node, ack).is_some_and(|other| other != ack) {
                ambiguous.insert(key);
            }
        }
        saves.retain(|key, _| !ambiguous.contains(key));
        let whole = saves.into_values().filter(|owners| owners.len() == usize::from(nodes));
        let whole = whole.map(|owners| owners.into_values().cloned().collect::<Vec<Ack>>());
        whole.filter(|acks| overheard(&acks.iter().collect::<Vec<_>>()).is_empty()).collect()
    }
}

fn tasks(acks: &[Ack]) -> u64 {
    acks.iter().map(|ack| ack.tasks).sum()
}

impl Coordinator {
    pub(crate) fn up(&mut self, node: NodeId, acks: Vec<Ack>) {
        if acks.iter().any(|ack| self.is_unheard_of(ack)) {
            return self.record_is_stale();
        }
        if let (Phase::Launching, Some(machine)) = (self.nodes[node].phase, self.seat(node).machine) {
            self.nodes.edit(node, |life| life.phase = Phase::Up);
            if !self.survey.sure {
                self.survey.unvisited.remove(&(node, machine));
                self.survey.manifests.insert((node, machine), acks);
                self.survey.listed_in.insert((node, machine), self.record.epoch);
            }
        }
    }

    /// Whether a manifest may be of a later save than the record knows of. Epochs have no order, but tasks do.
    fn is_unheard_of(&self, ack: &Ack) -> bool {
        if ack.save.epoch == self.record.epoch {
            return ack.save.number > self.record.announced;
        }
        self.survey.unchecked && self.record.seats.get(usize::from(ack.node)).is_some_and(|seat| ack.tasks > seat.tasks)
    }

    /// A node that an earlier leader started may have written saves since it listed its folder.
    pub(crate) fn note_folder_in_use(&mut self, node: NodeId) {
        if self.nodes[node].inherited && !self.survey.sure {
            self.survey.unvisited.extend(self.seat(node).machine.map(|machine| (node, machine)));
        }
    }

    /// A node knows of something that the record doesn't, so its numbers could be used twice.
    pub(crate) fn record_is_stale(&mut self) {
        if self.config.rules.on(Rule::DisksAreTheTruth) {
            self.log("the registry's record of the run is out of date; the disks decide where it goes on".into());
            self.survey.sure = false;
            self.renew_epoch();
        }
    }

    /// Looks at the disks again if the save that a node can't restore may not be the newest. Says whether it does.
    pub(crate) fn doubt_save(&mut self) -> bool {
        let doubtful = |save: &SaveId| !self.survey.sure && !self.survey.unusable.contains(save);
        let Some(save) = self.record.save.filter(doubtful) else { return false };
        if !self.config.rules.on(Rule::DisksAreTheTruth) {
            return false;
        }
        self.survey.unusable.push(save);
        self.renew_epoch();
        true
    }

    /// Settles which save to start from, while all nodes are up and none is started. Says whether they may start.
    pub(crate) fn choose_save(&mut self) -> bool {
        if self.survey.sure || !self.config.rules.on(Rule::DisksAreTheTruth) {
            return true;
        }
        if self.visit_other_folders() {
            return false;
        }
        let saves = self.candidates();
        let tasks_safe = self.survey.tasks_safe(&saves);
        let is_on_record = |acks: &[Ack]| Some(acks[0].save) == self.record.save;
        // The newest may lack a copy. If it can't be restored, the older ones are still there.
        let best = saves.into_iter().max_by_key(|acks| (tasks(acks), is_on_record(acks)));
        match best {
            Some(acks) if is_on_record(&acks) => {}
            Some(_) if !self.survey.epoch_unused => {
                self.renew_epoch();
                return false;
            }
            Some(acks) => {
                self.log(format!("resuming from a save of {} tasks that the disks hold", tasks(&acks)));
                self.use_save(acks[0].save, &acks.iter().collect::<Vec<_>>());
                self.record.tasks_committed = self.record.floor().max(tasks_safe);
                self.survey.wandered = true;
            }
            None if self.record.ran_for.is_none() && self.wait_for_folders() => return false,
            None => {}
        }
        (self.survey.waiting_since, self.survey.unchecked) = (None, false);
        self.note_holders();
        if let (Some(save), true) = (self.record.save, take(&mut self.survey.wandered)) {
            self.return_to_folders_with(save);
        }
        self.nodes.all_up()
    }

    /// The whole saves that the run could go on from.
    fn candidates(&self) -> Vec<Vec<Ack>> {
        let is_abandoned = |save: SaveId| {
            save.epoch == self.record.epoch && save.number > self.survey.inherited && Some(save) != self.record.save
        };
        let mut saves = self.survey.whole_saves(self.config.nodes);
        saves.retain(|acks| {
            let save = acks[0].save;
            tasks(acks) >= self.record.floor() && !is_abandoned(save) && !self.survey.unusable.contains(&save)
        });
        saves
    }

    /// Copies may have been made that the record, or the manifest itself, doesn't know of.
    fn note_holders(&mut self) {
        for (&(disk, _), acks) in &self.survey.manifests {
            for ack in acks.iter().filter(|ack| Some(ack.save) == self.record.save && ack.node != disk) {
                if let Some(seat) =
                    self.record.seats.get_mut(usize::from(ack.node)).filter(|seat| !seat.holders.contains(&disk))
                {
                    seat.holders.push(disk);
                    self.outbox.record_changed();
                }
            }
        }
    }

    /// Puts each node in the folder that holds most of `save`.
    fn return_to_folders_with(&mut self, save: SaveId) {
        for node in self.nodes.ids() {
            let folders = self.survey.manifests.range((node, 0)..=(node, MachineId::MAX));
            let held =
                folders.map(|(&(_, machine), acks)| (acks.iter().filter(|ack| ack.save == save).count(), machine));
            let home = self.seat(node).machine;
            let best = held
                .filter(|&(_, machine)| self.is_connected(machine))
                .max_by_key(|&(count, machine)| (count, Some(machine) == home));
            if let Some((_, machine)) = best.filter(|&(_, machine)| Some(machine) != home) {
                self.restart(node, Destination::At(machine));
            }
        }
    }

    fn visit_other_folders(&mut self) -> bool {
        let within_reach = self.survey.unvisited.iter().filter(|&&(_, machine)| self.is_connected(machine));
        let moves: BTreeMap<NodeId, MachineId> = within_reach.copied().collect();
        self.survey.wandered |= !moves.is_empty();
        moves.iter().for_each(|(&node, &machine)| self.restart(node, Destination::At(machine)));
        !moves.is_empty()
    }

    /// Part of a save is here, and some nodes' folders are not. Starting from zero could throw saved work away.
    fn wait_for_folders(&mut self) -> bool {
        let survey = &mut self.survey;
        if survey.had_folder.len() == usize::from(self.config.nodes) || survey.manifests.values().all(Vec::is_empty) {
            return false;
        }
        let since = *survey.waiting_since.get_or_insert(self.now);
        !self.due(since + self.config.stall_timeout)
    }
}
