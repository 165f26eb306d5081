//! Choosing a save by what the disks hold.
//!
//! A record can't show by itself that it is the newest. So until a coordinator has committed a save of its own, it
//! looks in every folder whenever all nodes restart, and goes on from the newest whole save there.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use ledgerline_core::control::RunLayout;
use ledgerline_core::manifest::Ack;
use ledgerline_core::{NodeId, Rule, SaveId};

use crate::commit_test::readers_behind;
use crate::nodes::Phase;
use crate::run::{Change, Destination, Run};
use crate::{MachineId, Time};

#[derive(Default)]
pub(crate) struct DiskSearch {
    /// Whether no node has been started under the current epoch, so that any save may still be chosen.
    epoch_unused: bool,
    /// Whether this coordinator committed the record's save, which is then surely the newest.
    sure: bool,
    /// This epoch's saves up to this number were announced by earlier leaders, who may have committed them.
    inherited: u64,
    /// Whether the record is an earlier leader's, and has yet to be compared with the disks.
    unchecked: bool,
    /// Whether nodes have been sent to other folders to list them.
    relocated: bool,
    /// The manifests in each folder, when a node last came up in it.
    manifests: BTreeMap<(NodeId, MachineId), Vec<Ack>>,
    /// The manifests of which one of a node's folders has only some of the bytes. Those may be the last good ones.
    remains: Vec<(NodeId, Ack)>,
    /// The epoch in which each folder was listed. That epoch's saves may have been abandoned and deleted since.
    listed_in: BTreeMap<(NodeId, MachineId), u64>,
    /// The folders that agents have listed, in which no node has come up yet.
    unvisited: BTreeSet<(NodeId, MachineId)>,
    /// The nodes that had a folder before this coordinator made one.
    had_folder: BTreeSet<NodeId>,
    /// The saves that a node could not restore.
    unusable: Vec<SaveId>,
    /// Those that have been given a second try.
    retried: Vec<SaveId>,
    /// Since when it has waited for machines that may hold the rest of a save.
    waiting_since: Option<Time>,
}

impl DiskSearch {
    /// A run with no `inherited` record gets its first epoch.
    pub fn new(run: &mut Run, inherited: bool) -> Self {
        let mut search = Self { inherited: run.record.announced, unchecked: true, ..Self::default() };
        if !inherited {
            search.draw_epoch(run);
        }
        search
    }

    fn draw_epoch(&mut self, run: &mut Run) {
        run.record.epoch = run.draw();
        run.record.announced = 0;
        (self.epoch_unused, self.inherited, self.unchecked) = (true, 0, false);
        run.outbox.record_changed();
    }

    /// Restarts all nodes under a new epoch, so that nothing said under the old one counts.
    pub fn renew_epoch(&mut self, run: &mut Run) {
        run.nodes.ids().for_each(|node| run.restart(node, Destination::Here));
        self.draw_epoch(run);
    }

    /// Restarts all nodes from the save, under a new epoch with another layout.
    pub fn change_layout(&mut self, run: &mut Run, layout: RunLayout) {
        run.restart_all();
        self.draw_epoch(run);
        run.set_layout(layout);
    }

    pub fn epoch_used(&mut self) {
        self.epoch_unused = false;
    }

    pub fn save_announced(&mut self) {
        self.inherited = 0;
    }

    pub fn is_record_unchecked(&self) -> bool {
        self.unchecked
    }

    pub fn has_unusable_saves(&self) -> bool {
        !self.unusable.is_empty()
    }

    /// A machine has returned, perhaps with the rest of a save that could not be restored.
    pub fn retry_all_saves(&mut self) {
        self.unusable.clear();
    }

    pub fn waits_for_folders(&self) -> bool {
        self.waiting_since.is_some()
    }

    pub fn folder_seen(&mut self, node: NodeId, machine: MachineId) {
        if !self.sure && !self.manifests.contains_key(&(node, machine)) {
            self.unvisited.insert((node, machine));
            self.had_folder.insert(node);
        }
    }

    pub fn save_committed(&mut self) {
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
    fn whole_saves(&self) -> Vec<Vec<Ack>> {
        let mut saves: BTreeMap<(u64, u64), BTreeMap<NodeId, &Ack>> = BTreeMap::new();
        let mut ambiguous = BTreeSet::new();
        for ack in self.manifests.values().flatten() {
            let key = (ack.save.number, ack.save.epoch);
            // An old record can give a number out twice, and a node might restore the manifest that wasn't tested.
            if saves.entry(key).or_default().insert(ack.node, ack).is_some_and(|other| other != ack) {
                ambiguous.insert(key);
            }
        }
        saves.retain(|key, _| !ambiguous.contains(key));
        let saves = saves.into_values().map(|owners| owners.into_values().cloned().collect::<Vec<Ack>>());
        let whole = saves.filter(|acks| {
            let layout = layout_of(acks);
            acks.iter().all(|ack| suits(ack, &layout)) && acks.iter().map(|ack| ack.node).eq(0..layout.nodes())
        });
        whole.filter(|acks| readers_behind(&acks.iter().collect::<Vec<_>>()).is_empty()).collect()
    }

    pub fn remains_seen(&mut self, node: NodeId, acks: Vec<Ack>) {
        for part in acks.into_iter().map(|ack| (node, ack)) {
            if !self.sure && !self.remains.contains(&part) {
                self.remains.push(part);
            }
        }
    }

    pub fn node_up(&mut self, run: &mut Run, node: NodeId, acks: Vec<Ack>) {
        if acks.iter().any(|ack| self.is_unheard_of(run, node, ack)) {
            return self.record_is_stale(run);
        }
        if let (Phase::Launching, Some(machine)) = (run.nodes[node].phase, run.machine_of(node)) {
            run.nodes.edit(node, |state| state.phase = Phase::Up);
            if !self.sure {
                self.unvisited.remove(&(node, machine));
                self.manifests.insert((node, machine), acks);
                self.listed_in.insert((node, machine), run.record.epoch);
            }
        }
    }

    /// Whether a manifest may be of a later save than the record knows of. Epochs are random, so saves of different
    /// epochs are compared by their task counts.
    fn is_unheard_of(&self, run: &Run, node: NodeId, ack: &Ack) -> bool {
        if ack.save.epoch == run.record.epoch {
            return ack.save.number > run.record.announced;
        }
        // Task counts can't be compared across layouts, so such a manifest counts as newer. The exception is an
        // inherited node: it listed its folder before any later epoch began, and perhaps before it deleted the save
        // that was resharded.
        if ack.layout.as_ref().is_some_and(|layout| !layout.leads_to(&run.record.saved_layout)) {
            return self.unchecked && !run.nodes[node].inherited;
        }
        self.unchecked
            && run.record.nodes.get(usize::from(ack.node)).is_some_and(|assignment| ack.tasks > assignment.tasks)
    }

    /// A node that an earlier leader started may have written saves since it listed its folder.
    pub fn folder_in_use(&mut self, run: &Run, node: NodeId) {
        if run.nodes[node].inherited && !self.sure {
            self.unvisited.extend(run.machine_of(node).map(|machine| (node, machine)));
        }
    }

    /// A node knows of something that the record doesn't, so its numbers could be used twice.
    pub fn record_is_stale(&mut self, run: &mut Run) {
        if run.config.rules.on(Rule::DisksAreTheTruth) {
            run.log("the registry's record of the run is out of date; the disks decide where it goes on".into());
            self.sure = false;
            run.note(Change::RecordSetAside);
            self.renew_epoch(run);
        }
    }

    /// Looks at the disks again if the save that a node can't restore may not be the newest. Says whether it does.
    pub fn doubt_save(&mut self, run: &mut Run) -> bool {
        let doubtful = |save: &SaveId| !self.sure && !self.unusable.contains(save);
        let Some(save) = run.record.save.filter(doubtful) else { return false };
        if !run.config.rules.on(Rule::DisksAreTheTruth) {
            return false;
        }
        self.unusable.push(save);
        self.renew_epoch(run);
        true
    }

    /// Looks at the disks again if a save other than the record's was given up. A resharded save has as many tasks as
    /// the one before it, so the run may have fallen back to the one that is lost for good. Says whether it does.
    pub fn retry_other_saves(&mut self, run: &mut Run) -> bool {
        let is_other =
            |acks: &Vec<Ack>| Some(acks[0].save) != run.record.save && tasks(acks) >= run.record.tasks_in_save();
        let others: Vec<SaveId> = self.whole_saves().into_iter().filter(is_other).map(|acks| acks[0].save).collect();
        // Each gets one more try, since going back and forth between two would hold off the stall's time-out.
        let again = self.unusable.extract_if(.., |save| others.contains(save) && !self.retried.contains(save));
        let again: Vec<SaveId> = again.collect();
        let retries = !again.is_empty();
        self.retried.extend(again);
        if retries {
            self.renew_epoch(run);
        }
        retries
    }

    /// Settles which save to start from, while all nodes are up and none is started. Says whether they may start.
    pub fn choose_save(&mut self, run: &mut Run) -> bool {
        if self.sure || !run.config.rules.on(Rule::DisksAreTheTruth) {
            return true;
        }
        // A save of a larger layout may be among them, so each folder gets a process to list it.
        let within_reach = self.unvisited.iter().filter(|&&(_, machine)| run.hosts.is_connected(machine));
        if run.grow_to(within_reach.map(|&(node, _)| node + 1).max().unwrap_or(0)) || self.visit_other_folders(run) {
            return false;
        }
        let saves = self.candidates(run);
        let tasks_safe = self.tasks_safe(&saves);
        let is_on_record = |acks: &[Ack]| Some(acks[0].save) == run.record.save;
        // The newest may lack a copy. If it can't be restored, the older ones are still there.
        let best = saves
            .into_iter()
            .max_by_key(|acks| (tasks(acks), is_on_record(acks), acks.len() == run.config.nodes.into()));
        match best {
            Some(acks) if is_on_record(&acks) => {}
            Some(_) if !self.epoch_unused => {
                self.renew_epoch(run);
                return false;
            }
            Some(acks) if run.grow_to(acks.len() as NodeId) => return false,
            Some(acks) => {
                let keeps_layout = run.config.rules.on(Rule::SavesKeepTheirLayout) || !run.is_all(acks.len() as u64);
                let layout = if keeps_layout { layout_of(&acks) } else { run.layout().clone() };
                if layout.nodes() == run.config.nodes && layout != *run.layout() {
                    run.set_layout(layout.clone());
                }
                run.log(format!("resuming from a save of {} tasks that the disks hold", tasks(&acks)));
                run.use_save(acks[0].save, layout, &acks.iter().collect::<Vec<_>>());
                run.record.tasks_committed = run.record.floor().max(tasks_safe);
                self.relocated = true;
            }
            None if !run.has_begun() && self.wait_for_folders(run) => return false,
            None => {}
        }
        (self.waiting_since, self.unchecked) = (None, false);
        self.note_holders(run);
        if let (Some(save), true) = (run.record.save, take(&mut self.relocated)) {
            self.return_to_folders_with(run, save);
        }
        run.nodes.all_up()
    }

    /// The whole saves that the run could go on from.
    fn candidates(&self, run: &Run) -> Vec<Vec<Ack>> {
        let is_abandoned = |save: SaveId| {
            save.epoch == run.record.epoch && save.number > self.inherited && Some(save) != run.record.save
        };
        let mut saves = self.whole_saves();
        saves.retain(|acks| {
            let save = acks[0].save;
            tasks(acks) >= run.record.floor() && !is_abandoned(save) && !self.unusable.contains(&save)
        });
        saves
    }

    /// Copies may have been made that the record, or the manifest itself, doesn't know of.
    fn note_holders(&mut self, run: &mut Run) {
        let whole = self.manifests.iter().flat_map(|(&(disk, _), acks)| acks.iter().map(move |ack| (disk, ack)));
        for (disk, ack) in whole.chain(self.remains.iter().map(|(disk, ack)| (*disk, ack))) {
            let is_part = Some(ack.save) == run.record.save && ack.node != disk && run.has_node(ack.node);
            if is_part && !run.assignment(ack.node).holders.contains(&disk) {
                run.assignment_mut(ack.node).holders.push(disk);
            }
        }
    }

    /// Puts each node in the folder that holds most of `save`. One on a machine that takes no nodes is a last resort.
    fn return_to_folders_with(&self, run: &mut Run, save: SaveId) {
        for node in run.nodes.ids() {
            let folders = self.manifests.range((node, 0)..=(node, MachineId::MAX));
            let held =
                folders.map(|(&(_, machine), acks)| (acks.iter().filter(|ack| ack.save == save).count(), machine));
            let home = run.machine_of(node);
            let best = held.filter(|&(_, machine)| run.hosts.is_connected(machine)).max_by_key(|&(count, machine)| {
                (count > 0 && !run.hosts[machine].is_closed(), count, Some(machine) == home)
            });
            if let Some((_, machine)) = best.filter(|&(_, machine)| Some(machine) != home) {
                run.restart(node, Destination::At(machine));
            }
        }
    }

    fn visit_other_folders(&mut self, run: &mut Run) -> bool {
        let within_reach = self.unvisited.iter().filter(|&&(_, machine)| run.hosts.is_connected(machine));
        let moves: BTreeMap<NodeId, MachineId> = within_reach.copied().collect();
        self.relocated |= !moves.is_empty();
        moves.iter().for_each(|(&node, &machine)| run.restart(node, Destination::At(machine)));
        !moves.is_empty()
    }

    /// Part of a save is here, and some nodes' folders are not. Starting from zero could throw saved work away.
    fn wait_for_folders(&mut self, run: &mut Run) -> bool {
        let nodes = self.manifests.values().flatten().map(|ack| layout_of(std::slice::from_ref(ack)).nodes()).max();
        if nodes.is_none_or(|nodes| (0..nodes).all(|node| self.had_folder.contains(&node))) {
            return false;
        }
        let since = *self.waiting_since.get_or_insert(run.now());
        !run.clock.due(since + run.config.stall_timeout)
    }
}

/// The layout of a save. Version 1 names none: its shares are equal, and its parts name each other as backups.
fn layout_of(acks: &[Ack]) -> RunLayout {
    let named =
        acks.iter().flat_map(|ack| ack.disks.iter().copied().chain(ack.heard.iter().map(|&(reader, _)| reader)));
    let longest = acks.iter().filter_map(|ack| ack.layout.as_ref()).max_by_key(|layout| layout.shifts().len());
    longest.cloned().unwrap_or_else(|| RunLayout::equal(named.max().map_or(1, |last| last + 1)))
}

/// Whether a part belongs in a save of a layout. A held node may hear of a save from a peer before it hears of the last
/// shift, which then lies beyond its cut.
fn suits(ack: &Ack, layout: &RunLayout) -> bool {
    let own = layout_of(std::slice::from_ref(ack));
    let unknown = layout.shifts().nth(own.shifts().len());
    (ack.layout.is_none() || own.leads_to(layout)) && unknown.is_none_or(|position| ack.walked <= position)
}

fn tasks(acks: &[Ack]) -> u64 {
    acks.iter().map(|ack| ack.tasks).sum()
}
