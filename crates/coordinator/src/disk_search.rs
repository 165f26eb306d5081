//! Choosing a save by what the disks hold.
//!
//! A record can't show by itself that it is the newest. So until a coordinator has committed a save of its own, it
//! looks in every folder whenever all nodes restart, and goes on from the newest whole save there. Once the record is
//! known to be lost or old, it does so only if no later save can be out of sight.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use ledgerline_core::control::{Order, RunLayout};
use ledgerline_core::manifest::Ack;
use ledgerline_core::{NodeId, Position, Rule, SaveId};

use crate::commit_test::readers_behind;
use crate::nodes::Phase;
use crate::run::{Change, Destination, Run};
use crate::vigil::{Fragment, Vigil};
use crate::{Instance, MachineId, SaveEvery, Time};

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
    /// That record's epoch, if the run left it for another node count before it had heard from any machine.
    left_at_once: Option<u64>,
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
    /// Those in which a node has failed to come up. They count as out of reach.
    unlisted: BTreeSet<(NodeId, MachineId)>,
    /// The folders from before the search, and those that it has made.
    old_folders: BTreeSet<(NodeId, MachineId)>,
    new_folders: BTreeSet<(NodeId, MachineId)>,
    /// The saves that a node could not restore.
    unusable: Vec<SaveId>,
    /// Those that have been given a second try.
    retried: Vec<SaveId>,
    /// The tasks of the newest save that was found with all its copies. It may have been called saved.
    tasks_safe: u64,
    /// The machine that the inherited record has for each node, if there is such a record.
    homes: Option<Vec<Option<MachineId>>>,
    /// Whether the record has been held against the folders that the agents list.
    reviewed: bool,
    /// Whether running nodes can't vouch for the record, so that they must restart for a search.
    must_search: bool,
    /// The folders that the inherited record's nodes had left, each with the process that the record has for that node.
    left_folders: BTreeMap<(NodeId, MachineId), Instance>,
    /// Whether an agent lists one of those that may have been used since, and which has yet to be judged.
    has_met_left_folder: bool,
    /// When every machine that is up has been heard from.
    all_heard_at: Time,
    /// Whether a search has seen all that it must, since the record last fell into doubt.
    has_seen_enough: bool,
    /// The epoch whose nodes have been told which earlier saves they need.
    settled_in: Option<u64>,
    pub vigil: Vigil,
}

impl DiskSearch {
    /// A run with no `inherited` record gets its first epoch.
    pub fn new(run: &mut Run, inherited: bool) -> Self {
        let mut search = Self { inherited: run.record.announced, unchecked: true, ..Self::default() };
        if inherited {
            search.homes = Some(run.nodes.ids().map(|node| run.machine_of(node)).collect());
            let left = run.record.left_folders.iter().filter(|(node, _)| run.has_node(*node));
            search.left_folders = left.map(|&folder| (folder, run.instance(folder.0))).collect();
            search.all_heard_at = run.now() + run.config.patience * 2;
        } else {
            search.draw_epoch(run);
        }
        if let Some(folders) = &run.record.doubt {
            (search.new_folders, search.must_search) = (folders.clone(), true);
        }
        search
    }

    fn draw_epoch(&mut self, run: &mut Run) {
        let epoch = run.draw();
        run.record.begin_epoch(epoch);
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

    /// The same for a record that has just been inherited. It may be old, so it must still be compared with the disks.
    pub fn begin_with_layout(&mut self, run: &mut Run, layout: RunLayout) {
        self.left_at_once = Some(run.record.epoch);
        self.change_layout(run, layout);
        self.unchecked = true;
    }

    pub fn epoch_used(&mut self) {
        self.epoch_unused = false;
    }

    pub fn save_announced(&mut self) {
        self.inherited = 0;
    }

    /// Whether a process of another epoch may have been started under a later record.
    pub fn may_be_later(&self, run: &Run, Instance { epoch, node, incarnation }: Instance) -> bool {
        let is_replaced = run.has_node(node) && incarnation < run.assignment(node).incarnation;
        self.unchecked && !(is_replaced && self.left_at_once == Some(epoch))
    }

    pub fn has_unusable_saves(&self) -> bool {
        !self.unusable.is_empty()
    }

    /// A machine has returned, perhaps with the rest of a save that could not be restored.
    pub fn retry_all_saves(&mut self) {
        self.unusable.clear();
    }

    /// An agent lists a folder. At its `first_meeting` with this coordinator, that is an earlier one's. The agent may
    /// remember the `last_start` of a process there.
    pub fn folder_seen(
        &mut self,
        run: &mut Run,
        (node, machine): (NodeId, MachineId),
        last_start: Option<Instance>,
        first_meeting: bool,
    ) {
        if self.sure || self.manifests.contains_key(&(node, machine)) {
            return;
        }
        self.unvisited.insert((node, machine));
        if !first_meeting {
            return;
        }
        let is_on_record =
            self.homes.as_ref().is_some_and(|homes| homes.get(usize::from(node)) == Some(&Some(machine)));
        // The node may have gone on there after this record, whose own nodes were given up and know nothing of that.
        if !is_on_record && run.config.save_every != SaveEvery::Never {
            // Under a later record, the node would have come back as a later incarnation.
            let is_earlier =
                |last: Instance, moved: &Instance| last.epoch == moved.epoch && last.incarnation < moved.incarnation;
            match self.left_folders.get(&(node, machine)) {
                Some(moved) => self.has_met_left_folder |= !last_start.is_some_and(|last| is_earlier(last, moved)),
                None => self.must_search = true,
            }
        }
        if !self.new_folders.contains(&(node, machine)) {
            self.old_folders.insert((node, machine));
        }
        if self.homes.is_none() {
            self.doubt_record(run);
        }
    }

    pub fn spawning(&mut self, run: &mut Run, node: NodeId, machine: MachineId) {
        if self.has_seen_enough && !run.repairs {
            self.old_folders.insert((node, machine));
        } else if !self.sure && !self.old_folders.contains(&(node, machine)) {
            self.new_folders.insert((node, machine));
            run.record.doubt.iter_mut().for_each(|folders| _ = folders.insert((node, machine)));
        }
    }

    fn doubt_record(&mut self, run: &mut Run) {
        // A run that never saves may have been resumed from one that did.
        let may_have_saved = run.config.save_every != SaveEvery::Never || self.has_foreign_manifests(run);
        if run.config.rules.on(Rule::DisksAreTheTruth) && may_have_saved {
            (run.record.doubt, run.record.first_save_on) = (Some(self.new_folders.clone()), None);
            run.outbox.record_changed();
        }
    }

    /// Whether a folder has a manifest of an epoch that the record knows nothing of.
    fn has_foreign_manifests(&self, run: &Run) -> bool {
        let is_foreign = |save: SaveId| save.epoch != run.record.epoch && !run.record.has_left_behind(save);
        self.manifests.values().flatten().any(|ack| is_foreign(ack.save))
    }

    /// Restarts the nodes if they can't vouch for the record. Call it once the record's machines are heard or lost.
    pub fn poll(&mut self, run: &mut Run) {
        if !run.config.rules.on(Rule::DisksAreTheTruth) {
            return;
        }
        let has_process = |node: NodeId| run.nodes[node].process.is_some();
        let is_deserted = !self.reviewed && !run.nodes.ids().any(has_process);
        self.reviewed = true;
        let hidden = if is_deserted { self.machines_with_hidden_first_save(run) } else { BTreeSet::new() };
        if !hidden.is_empty() {
            // A folder that is missing from a machine in reach may have been given up under a later record.
            let are_away = hidden.iter().all(|&machine| !run.hosts.is_connected(machine));
            let earlier =
                if run.record.is_in_doubt() { run.record.first_save_on.take() } else { Some(BTreeSet::new()) };
            self.doubt_record(run);
            run.record.first_save_on = earlier.filter(|_| are_away).map(|earlier| &earlier | &hidden);
            self.renew_epoch(run);
        }
        if self.has_met_left_folder {
            let (has_witness, are_all_heard) = (self.has_witness(run), run.hosts.absent().next().is_none());
            self.has_met_left_folder = has_witness && !are_all_heard && !run.clock.due(self.all_heard_at);
            self.must_search |= !(self.has_met_left_folder || has_witness && are_all_heard);
        }
        if take(&mut self.must_search) && run.nodes.ids().any(|node| run.nodes[node].may_have_run()) {
            run.log(
                "the run's record may be out of date, so all nodes restart from the newest save on the disks".into(),
            );
            run.restart_all();
        }
    }

    /// Whether a running node shows that no other has gone back to a folder that it had left, under a later record. It has left
    /// none itself. So if it had been given up, it would have a folder that this record doesn't name, on some machine.
    fn has_witness(&self, run: &Run) -> bool {
        let has_stayed = |node| self.left_folders.range((node, 0)..=(node, MachineId::MAX)).next().is_none();
        run.nodes.ids().any(|node| run.nodes[node].inherited && run.nodes[node].process.is_some() && has_stayed(node))
    }

    /// If the record names no save: the machines of each node whose part would be only in folders that are out of sight.
    fn machines_with_hidden_first_save(&self, run: &Run) -> BTreeSet<MachineId> {
        let is_hidden = |disk: NodeId| {
            // Folders are made after the record that names them, and before the run begins.
            let is_gone = |machine| !self.unvisited.contains(&(disk, machine)) && run.has_begun();
            run.machine_of(disk).is_some_and(|machine| !run.hosts.is_connected(machine) || is_gone(machine))
        };
        let nodes =
            (0..run.layout().nodes()).filter(|&it| run.record.save.is_none() && run.disks_of(it).all(is_hidden));
        nodes.flat_map(|node| run.disks_of(node)).filter_map(|disk| run.machine_of(disk)).collect()
    }

    pub fn save_committed(&mut self) {
        *self = Self { sure: true, ..Self::default() };
    }

    /// The tasks of the newest save that has all its copies. Only a record could say whether it committed.
    fn tasks_with_all_copies(&self, saves: &[Vec<Ack>]) -> u64 {
        let is_on = |ack: &Ack, disk: NodeId| {
            self.manifests
                .range((disk, 0)..=(disk, MachineId::MAX))
                .any(|(folder, held)| self.listed_in[folder] != ack.save.epoch && held.contains(ack))
        };
        let has_all_copies = |acks: &&Vec<Ack>| acks.iter().all(|ack| ack.disks.iter().all(|&disk| is_on(ack, disk)));
        saves.iter().filter(has_all_copies).map(|acks| tasks(acks)).max().unwrap_or(0)
    }

    /// The saves that have a manifest on some disk, each with those owners' acknowledgements.
    fn saves_in_sight(&self) -> impl Iterator<Item = Vec<Ack>> {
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
        saves.into_values().map(|owners| owners.into_values().cloned().collect())
    }

    /// The saves that lack some node's manifest.
    fn fragments(&self) -> impl Iterator<Item = Fragment> {
        self.saves_in_sight().filter_map(|acks| {
            let layout = layout_of(&acks);
            let is_missing = |node: &NodeId| acks.binary_search_by_key(node, |ack| ack.node).is_err();
            let missing = Vec::from_iter((0..layout.nodes()).filter(is_missing));
            (!missing.is_empty()).then(|| Fragment { save: acks[0].save, layout, walked: walked(&acks), missing })
        })
    }

    /// The saves whose manifests are all on some disk and pass the commit test.
    fn whole_saves(&self) -> Vec<Vec<Ack>> {
        let whole = self.saves_in_sight().filter(|acks| {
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
                self.unlisted.remove(&(node, machine));
                self.old_folders.extend((!acks.is_empty()).then_some((node, machine)));
                self.manifests.insert((node, machine), acks);
                self.listed_in.insert((node, machine), run.record.epoch);
            }
        }
    }

    /// A node can't start where it is. The search must not send it back there again and again.
    pub fn node_broken(&mut self, run: &Run, node: NodeId) {
        let folder = run.machine_of(node).filter(|_| run.nodes[node].phase == Phase::Launching);
        self.unlisted.extend(folder.and_then(|machine| self.unvisited.take(&(node, machine))));
    }

    /// Whether enough machines are out of sight to hold all copies of some part.
    fn may_miss_a_part(&self, run: &Run) -> bool {
        let unlisted = self.unlisted.iter().map(|&(_, machine)| machine);
        BTreeSet::from_iter(run.awaited_machines().chain(unlisted)).len() >= run.machines_needed()
    }

    /// Whether every folder within reach has been listed, and the record's save is surely the best of them.
    pub fn has_best_save(&self, run: &Run) -> bool {
        run.record.tasks_in_save() == run.record.floor() && self.has_seen_all(run)
    }

    fn has_seen_all(&self, run: &Run) -> bool {
        run.has_all_parts()
            && run.record.doubt.is_none()
            && self.unusable.is_empty()
            && self.unlisted.is_empty()
            && !self.unvisited.iter().any(|&(_, machine)| run.hosts.is_connected(machine))
    }

    /// Has the disks delete what earlier epochs left uncommitted, once the record's save has all its copies. Only a commit
    /// would do so otherwise, and each start that is interrupted before one would add a save.
    pub fn delete_leftovers(&mut self, run: &mut Run) {
        let epoch = run.record.epoch;
        if self.sure || self.settled_in == Some(epoch) || !run.copies_are_made() {
            return;
        }
        let is_safe = self.has_seen_all(run) && run.parts_short() == 0 && !self.may_miss_a_part(run);
        // A record that needs a save which no disk has is old, and doesn't know which one was last called saved.
        let is_there = |save: &SaveId| self.manifests.values().flatten().any(|ack| ack.save == *save);
        let Some(needed) = run.record.needed_saves().filter(|saves| is_safe && saves.iter().all(is_there)) else {
            return;
        };
        self.settled_in = Some(epoch);
        if self.manifests.values().flatten().any(|ack| ack.save.epoch != epoch && !needed.contains(&ack.save)) {
            run.broadcast(Order::Settled(needed));
        }
    }

    /// Whether a manifest may be of a later save than the record knows of. Epochs are random, so saves of different
    /// epochs are compared by their task counts and walks.
    fn is_unheard_of(&self, run: &Run, node: NodeId, ack: &Ack) -> bool {
        if ack.save.epoch == run.record.epoch {
            return ack.save.number > run.record.announced;
        } else if run.record.has_left_behind(ack.save) {
            return false;
        }
        // Task counts can't be compared across layouts, so such a manifest counts as newer. The exception is an
        // inherited node: it listed its folder before any later epoch began, and perhaps before it deleted the save
        // that was resharded.
        if ack.layout.as_ref().is_some_and(|layout| !layout.leads_to(&run.record.saved_layout)) {
            return self.unchecked && !run.nodes[node].inherited;
        }
        let known = run.record.nodes.get(usize::from(ack.node));
        self.unchecked && known.is_some_and(|known| ack.tasks > known.tasks || ack.walked > known.walked)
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
            (self.sure, self.has_seen_enough) = (false, false);
            self.doubt_record(run);
            run.note(Change::RecordSetAside);
            self.renew_epoch(run);
        }
    }

    /// Looks at the disks again if the save that a node can't restore may not be the newest. Says whether it does.
    pub fn doubt_save(&mut self, run: &mut Run) -> bool {
        let doubtful = |save: &SaveId| !self.sure && !self.unusable.contains(save);
        let Some(save) = run.record.save.filter(doubtful) else { return false };
        // A save that may have been called saved is given up only if it is damaged, and not if it is out of reach.
        let may_have_counted = run.record.doubt.is_some() || self.tasks_safe >= run.record.tasks_in_save();
        if !run.config.rules.on(Rule::DisksAreTheTruth) || may_have_counted && self.may_miss_a_part(run) {
            return false;
        }
        self.unusable.push(save);
        self.renew_epoch(run);
        true
    }

    /// Looks at the disks again if a save other than the record's was given up. The run may have turned from it to
    /// one that is lost for good. Says whether it does.
    pub fn retry_other_saves(&mut self, run: &mut Run) -> bool {
        let is_other = |acks: &Vec<Ack>| Some(acks[0].save) != run.record.save && tasks(acks) >= run.record.floor();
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
        let lacks_evidence = self.homes.is_none() && !run.record.is_in_doubt() || run.record.first_save_on.is_some();
        if lacks_evidence && self.has_foreign_manifests(run) {
            self.doubt_record(run);
        }
        let saves = self.candidates(run);
        self.tasks_safe = self.tasks_safe.max(self.tasks_with_all_copies(&saves));
        let on_record = run.record.save;
        let is_on_record = |acks: &[Ack]| Some(acks[0].save) == on_record;
        // The newest may lack a copy. If it can't be restored, the older ones are still there.
        let best = saves
            .into_iter()
            .max_by_key(|acks| (tasks(acks), is_on_record(acks), acks.len() == run.config.nodes.into()));
        if self.may_miss_a_save(run, best.is_some()) {
            let is_later = |fragment: &Fragment| best.as_ref().is_none_or(|acks| fragment.walked > walked(acks));
            let latest = self.fragments().filter(is_later).max_by_key(|fragment| fragment.walked);
            self.vigil.keep(run, latest);
            return false;
        }
        self.vigil.end(run);
        if !run.nodes.all_up() {
            return false;
        }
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
                self.relocated = true;
            }
            None => {}
        }
        (self.has_seen_enough, self.unchecked) = (true, false);
        if !run.repairs {
            // The run goes on in these folders, so from now on they do show whether a save was finished.
            self.old_folders.append(&mut self.new_folders);
            run.record.doubt.iter_mut().for_each(BTreeSet::clear);
        }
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

    /// Whether the record is in doubt, and going on from what is in sight could throw saved work away. A repair deletes
    /// nothing, so it need not wait.
    fn may_miss_a_save(&self, run: &Run, has_whole_save: bool) -> bool {
        // A node that had its folder, with no part in it, never acknowledged that save.
        let had_folder = |&node: &NodeId| self.old_folders.range((node, 0)..=(node, MachineId::MAX)).next().is_some();
        let may_have_committed = |fragment: Fragment| !fragment.missing.iter().any(had_folder);
        let would_start_anew = !has_whole_save && run.record.save.is_none();
        (run.record.doubt.is_some() && !self.has_seen_enough && !run.repairs)
            && (self.may_miss_a_part(run) || would_start_anew && self.fragments().any(may_have_committed))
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

fn walked(acks: &[Ack]) -> Position {
    acks.iter().map(|ack| ack.walked).max().unwrap_or(0)
}

fn tasks(acks: &[Ack]) -> u64 {
    acks.iter().map(|ack| ack.tasks).sum()
}
