//! Choosing a save by what the disks hold.
//!
//! A record can't show by itself that it is the newest. So until a coordinator has committed a save of its own, it
//! looks in every folder whenever all nodes restart, and goes on from the newest whole save there. Once the record is
//! known to be lost or old, it does so only if no later save can be out of sight.

mod folders;
mod review;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use ledgerline_core::control::{Order, RunLayout};
use ledgerline_core::manifest::Ack;
use ledgerline_core::{NodeId, Rule, SaveId};

use crate::disk_wait::{DiskWait, Fragment};
use crate::nodes::Phase;
use crate::run::{Change, Destination, Run};
use crate::{Instance, Machine, MachineId, SaveEvery};
use folders::{Folders, layout_of, tasks, walked};
use review::Review;

/// How far the record's save can be trusted. It goes down this list, and back to `Searching` if the record proves to be old.
#[derive(Clone, Copy, PartialEq)]
enum Trust {
    /// The record is an earlier leader's, and has yet to be compared with the disks.
    Unchecked {
        /// That record's epoch and number of processes, if the run left it for another node count before it had heard
        /// from any machine.
        left_at_once: Option<(u64, NodeId)>,
    },
    /// This coordinator has drawn the epoch, and has yet to choose a save.
    Searching,
    /// A search has seen all that it must, and has chosen.
    Chosen,
    /// This coordinator committed the record's save, which is then surely the newest.
    Sure,
}

/// What has happened under the record's epoch.
#[derive(Clone, Copy, PartialEq)]
enum Epoch {
    /// Earlier leaders have announced all its saves, and may have committed them.
    Inherited { last_save: u64 },
    /// No node has been started under it, so any save may still be chosen.
    Unused,
    /// This coordinator has started nodes under an epoch of its own, or has announced a save.
    Used,
}

pub(crate) struct DiskSearch {
    trust: Trust,
    epoch: Epoch,
    folders: Folders,
    review: Review,
    /// Whether nodes have been sent to other folders to list them.
    relocated: bool,
    /// Whether this coordinator has changed the shares since it chose a save. A save that it then finds is resharded to them.
    has_new_shares: bool,
    /// The saves that a node could not restore.
    unusable: Vec<SaveId>,
    /// Those that have been given a second try.
    retried: Vec<SaveId>,
    /// The tasks of the newest save that was found with all its copies. It may have been called saved.
    tasks_safe: u64,
    /// The epoch whose nodes have been told which earlier saves they need.
    settled_in: Option<u64>,
    pub disk_wait: DiskWait,
}

impl DiskSearch {
    /// A run with no `inherited` record gets its first epoch.
    pub fn new(run: &mut Run, inherited: bool) -> Self {
        let epoch = Epoch::Inherited { last_save: run.record.announced };
        let mut search = Self::blank(Trust::Unchecked { left_at_once: None }, epoch);
        if !inherited {
            search.draw_epoch(run);
        }
        search.review = Review::new(run, inherited);
        search.folders.new = run.record.doubt.clone().unwrap_or_default();
        search
    }

    /// One that has seen no folder yet.
    fn blank(trust: Trust, epoch: Epoch) -> Self {
        let (folders, review, unusable, retried, disk_wait) = Default::default();
        Self {
            trust,
            epoch,
            folders,
            review,
            relocated: false,
            has_new_shares: false,
            unusable,
            retried,
            tasks_safe: 0,
            settled_in: None,
            disk_wait,
        }
    }

    pub fn is_sure(&self) -> bool {
        self.trust == Trust::Sure
    }

    fn is_unchecked(&self) -> bool {
        matches!(self.trust, Trust::Unchecked { .. })
    }

    fn draw_epoch(&mut self, run: &mut Run) {
        let epoch = run.draw();
        run.record.begin_epoch(epoch);
        self.epoch = Epoch::Unused;
        if self.is_unchecked() {
            self.trust = Trust::Searching;
        }
        run.outbox.record_changed();
    }

    /// Restarts all nodes under a new epoch, so that nothing said under the old one counts.
    pub fn renew_epoch(&mut self, run: &mut Run) {
        run.nodes.ids().for_each(|node| run.restart(node, Destination::Here));
        self.draw_epoch(run);
    }

    /// Restarts all nodes from the save, under a new epoch with another layout.
    pub fn change_layout(&mut self, run: &mut Run, layout: RunLayout) {
        self.has_new_shares = self.trust == Trust::Chosen;
        run.restart_all();
        self.draw_epoch(run);
        run.set_layout(layout);
    }

    /// The same for a record that has just been inherited. It may be old, so it must still be compared with the disks.
    pub fn begin_with_layout(&mut self, run: &mut Run, layout: RunLayout) {
        let left_at_once = Some((run.record.epoch, run.record.processes()));
        self.change_layout(run, layout);
        self.trust = Trust::Unchecked { left_at_once };
    }

    pub fn epoch_used(&mut self) {
        if self.epoch == Epoch::Unused {
            self.epoch = Epoch::Used;
        }
    }

    pub fn save_announced(&mut self) {
        if matches!(self.epoch, Epoch::Inherited { .. }) {
            self.epoch = Epoch::Used;
        }
    }

    /// Whether a process that is none of this epoch's nodes may have been started under a later record.
    pub fn may_be_later(&self, run: &Run, instance @ Instance { epoch, node, incarnation }: Instance) -> bool {
        match self.trust {
            Trust::Unchecked { left_at_once: Some((left, nodes)) } if left == epoch && node < nodes => {
                incarnation >= run.assignment(node).incarnation
            }
            _ => self.is_unchecked() && !run.record.has_dropped(instance),
        }
    }

    pub fn has_unusable_saves(&self) -> bool {
        !self.unusable.is_empty()
    }

    /// A machine has returned, perhaps with the rest of a save that could not be restored.
    pub fn retry_all_saves(&mut self) {
        self.unusable.clear();
    }

    /// An agent lists a folder. At its `first_meeting` with this coordinator, that is an earlier one's.
    pub fn folder_seen(&mut self, run: &mut Run, node: NodeId, machine: &Machine, first_meeting: bool) {
        let folder = (node, machine.id);
        if self.is_sure() || self.folders.is_listed(folder) {
            return;
        }
        self.folders.unvisited.insert(folder);
        if !first_meeting {
            return;
        }
        self.review.meet(run, node, machine);
        if !self.folders.new.contains(&folder) {
            self.folders.old.insert(folder);
        }
        if !self.review.has_record() {
            self.doubt_record(run);
        }
    }

    pub fn spawning(&mut self, run: &mut Run, node: NodeId, machine: MachineId) {
        if self.trust == Trust::Chosen && !run.repairs {
            self.folders.old.insert((node, machine));
        } else if !self.is_sure() && !self.folders.old.contains(&(node, machine)) {
            self.folders.new.insert((node, machine));
            run.record.doubt.iter_mut().for_each(|folders| _ = folders.insert((node, machine)));
        }
    }

    pub fn doubt_record(&mut self, run: &mut Run) {
        // A run that never saves may have been resumed from one that did.
        let may_have_saved = run.config.save_every != SaveEvery::Never || self.has_foreign_manifests(run);
        if run.config.rules.on(Rule::DisksAreTheTruth) && may_have_saved {
            (run.record.doubt, run.record.first_save_on) = (Some(self.folders.new.clone()), None);
            run.outbox.record_changed();
        }
    }

    /// Whether a folder has a manifest of an epoch that the record knows nothing of.
    fn has_foreign_manifests(&self, run: &Run) -> bool {
        let is_foreign = |save: SaveId| save.epoch != run.record.epoch && !run.record.has_left_behind(save);
        self.folders.manifests().any(|(_, ack)| is_foreign(ack.save))
    }

    /// Restarts the nodes if they can't vouch for the record. Call it once the record's machines are heard or lost.
    pub fn poll(&mut self, run: &mut Run) {
        if !run.config.rules.on(Rule::DisksAreTheTruth) {
            return;
        }
        let has_process = |node: NodeId| run.nodes[node].process.is_some();
        let is_deserted = self.review.begin() && !run.nodes.ids().any(has_process);
        // Only a run that was at work when its record was last written can have gone on to a save by itself.
        let was_at_work = !take(&mut run.record.was_stopped) && !run.repairs && run.has_begun();
        let may_be_old = !run.voters.have_lasted_since(&run.record.voters_at_start);
        let hidden = if is_deserted && was_at_work && may_be_old {
            self.machines_with_hidden_first_save(run)
        } else {
            BTreeSet::new()
        };
        if !hidden.is_empty() {
            // A folder that is missing from a machine in reach may have been given up under a later record.
            let are_away = hidden.iter().all(|&machine| !run.hosts.is_connected(machine));
            let earlier =
                if run.record.is_in_doubt() { run.record.first_save_on.take() } else { Some(BTreeSet::new()) };
            self.doubt_record(run);
            run.record.first_save_on = earlier.filter(|_| are_away).map(|earlier| &earlier | &hidden);
            self.renew_epoch(run);
        }
        if self.review.calls_for_a_search(run) && run.nodes.ids().any(|node| run.nodes[node].may_have_run()) {
            run.log(
                "the run's record may be out of date, so all nodes restart from the newest save on the disks".into(),
            );
            run.restart_all();
        }
    }

    /// If the record names no save: the machines of each node whose part would be only in folders that are out of sight.
    fn machines_with_hidden_first_save(&self, run: &Run) -> BTreeSet<MachineId> {
        let is_hidden = |disk: NodeId| {
            // Folders are made after the record that names them, and before the run begins.
            let is_gone = |machine| !self.folders.unvisited.contains(&(disk, machine));
            run.machine_of(disk).is_some_and(|machine| !run.hosts.is_connected(machine) || is_gone(machine))
        };
        let nodes =
            (0..run.layout().nodes()).filter(|&it| run.record.save.is_none() && run.disks_of(it).all(is_hidden));
        nodes.flat_map(|node| run.disks_of(node)).filter_map(|disk| run.machine_of(disk)).collect()
    }

    pub fn save_committed(&mut self) {
        *self = Self::blank(Trust::Sure, Epoch::Used);
    }

    pub fn remains_seen(&mut self, node: NodeId, acks: Vec<Ack>) {
        for part in acks.into_iter().map(|ack| (node, ack)) {
            if !self.is_sure() && !self.folders.remains.contains(&part) {
                self.folders.remains.push(part);
            }
        }
    }

    pub fn node_up(&mut self, run: &mut Run, node: NodeId, acks: Vec<Ack>) {
        if acks.iter().any(|ack| self.is_unheard_of(run, node, ack)) {
            return self.record_is_stale(run);
        }
        if let (Phase::Launching, Some(machine)) = (run.nodes[node].phase, run.machine_of(node)) {
            run.nodes.edit(node, |state| state.phase = Phase::Up);
            if !self.is_sure() {
                self.folders.note_listing((node, machine), acks, run.record.epoch);
            }
        }
    }

    /// A node can't start where it is. The search must not send it back there again and again.
    pub fn node_broken(&mut self, run: &Run, node: NodeId) {
        let folder = run.machine_of(node).filter(|_| run.nodes[node].phase == Phase::Launching);
        self.folders.unlisted.extend(folder.and_then(|machine| self.folders.unvisited.take(&(node, machine))));
    }

    /// Whether every folder within reach has been listed, and the record's save is surely the best of them.
    pub fn has_best_save(&self, run: &Run) -> bool {
        run.record.tasks_in_save() == run.record.floor() && self.has_seen_all(run)
    }

    fn has_seen_all(&self, run: &Run) -> bool {
        run.has_all_parts()
            && run.record.doubt.is_none()
            && self.unusable.is_empty()
            && self.folders.unlisted.is_empty()
            && self.folders.unvisited_within_reach(run).next().is_none()
    }

    /// Has the disks delete what earlier epochs left uncommitted, once the record's save has all its copies. Only a commit
    /// would do so otherwise, and each start that is interrupted before one would add a save.
    pub fn delete_leftovers(&mut self, run: &mut Run) {
        let epoch = run.record.epoch;
        if self.is_sure() || self.settled_in == Some(epoch) || !run.copies_are_made() {
            return;
        }
        let is_safe = self.has_seen_all(run) && run.parts_short() == 0 && !self.folders.may_miss_a_part(run, false);
        // A record that needs a save which no disk has is old, and doesn't know which one was last called saved.
        let is_there = |save: &SaveId| self.folders.manifests().any(|(_, ack)| ack.save == *save);
        let Some(needed) = run.record.needed_saves().filter(|saves| is_safe && saves.iter().all(is_there)) else {
            return;
        };
        self.settled_in = Some(epoch);
        if self.folders.manifests().any(|(_, ack)| ack.save.epoch != epoch && !needed.contains(&ack.save)) {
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
            return self.is_unchecked() && !run.nodes[node].inherited;
        }
        let known = run.record.nodes.get(usize::from(ack.node));
        self.is_unchecked() && known.is_some_and(|known| ack.tasks > known.tasks || ack.walked > known.walked)
    }

    /// A node that an earlier leader started may have written saves since it listed its folder.
    pub fn folder_in_use(&mut self, run: &Run, node: NodeId) {
        if run.nodes[node].inherited && !self.is_sure() {
            self.folders.unvisited.extend(run.machine_of(node).map(|machine| (node, machine)));
        }
    }

    /// A node knows of something that the record doesn't, so its numbers could be used twice.
    pub fn record_is_stale(&mut self, run: &mut Run) {
        if run.config.rules.on(Rule::DisksAreTheTruth) {
            run.log("the registry's record of the run is out of date; the disks decide where it goes on".into());
            self.trust = Trust::Searching;
            self.doubt_record(run);
            run.note(Change::RecordSetAside);
            self.renew_epoch(run);
        }
    }

    /// Looks at the disks again if the save that a node can't restore may not be the newest. Says whether it does.
    pub fn doubt_save(&mut self, run: &mut Run) -> bool {
        let doubtful = |save: &SaveId| !self.is_sure() && !self.unusable.contains(save);
        let Some(save) = run.record.save.filter(doubtful) else { return false };
        // A save that may have been called saved is given up only if it is damaged, and not if it is out of reach.
        let may_have_counted = run.record.doubt.is_some() || self.tasks_safe >= run.record.tasks_in_save();
        if !run.config.rules.on(Rule::DisksAreTheTruth) || may_have_counted && self.folders.may_miss_a_part(run, true) {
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
        let others: Vec<SaveId> =
            self.folders.whole_saves().into_iter().filter(is_other).map(|acks| acks[0].save).collect();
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
        if self.is_sure() || !run.config.rules.on(Rule::DisksAreTheTruth) {
            return true;
        }
        // A save of a larger layout may be among them, so each folder gets a process to list it.
        let nodes = self.folders.unvisited_within_reach(run).map(|(node, _)| node + 1).max().unwrap_or(0);
        if run.grow_to(nodes) || self.visit_other_folders(run) {
            return false;
        }
        let lacks_evidence =
            !self.review.has_record() && !run.record.is_in_doubt() || run.record.first_save_on.is_some();
        if lacks_evidence && self.has_foreign_manifests(run) {
            self.doubt_record(run);
        }
        let saves = self.candidates(run);
        self.tasks_safe = self.tasks_safe.max(self.folders.tasks_with_all_copies(&saves));
        let on_record = run.record.save;
        let is_on_record = |acks: &[Ack]| Some(acks[0].save) == on_record;
        // The newest may lack a copy. If it can't be restored, the older ones are still there.
        let best = saves
            .into_iter()
            .max_by_key(|acks| (tasks(acks), is_on_record(acks), acks.len() == run.config.nodes.into()));
        let is_later = |fragment: &Fragment| best.as_ref().is_none_or(|acks| fragment.walked > walked(acks));
        let latest = self.folders.fragments().filter(is_later).max_by_key(|fragment| fragment.walked);
        if self.may_miss_a_save(run, best.is_some(), latest.is_some()) {
            self.disk_wait.keep(run, latest);
            return false;
        }
        self.disk_wait.end(run);
        if !run.nodes.all_up() {
            return false;
        }
        match best {
            Some(acks) if is_on_record(&acks) => {}
            Some(_) if self.epoch != Epoch::Unused => {
                self.renew_epoch(run);
                return false;
            }
            Some(acks) if run.grow_to(acks.len() as NodeId) => return false,
            Some(acks) => {
                let keeps_layout = run.config.rules.on(Rule::SavesKeepTheirLayout) || !run.is_all(acks.len() as u64);
                let layout = if keeps_layout { layout_of(&acks) } else { run.layout().clone() };
                if layout.nodes() == run.config.nodes && layout != *run.layout() && !self.has_new_shares {
                    run.set_layout(layout.clone());
                }
                run.log(format!("resuming from a save of {} tasks that the disks hold", tasks(&acks)));
                run.use_save(acks[0].save, layout, &acks.iter().collect::<Vec<_>>());
                self.relocated = true;
            }
            None => {}
        }
        self.trust = Trust::Chosen;
        if !run.repairs {
            // The run goes on in these folders, so from now on they do show whether a save was finished.
            self.folders.old.append(&mut self.folders.new);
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
        let inherited = if let Epoch::Inherited { last_save } = self.epoch { last_save } else { 0 };
        let is_abandoned =
            |save: SaveId| save.epoch == run.record.epoch && save.number > inherited && Some(save) != run.record.save;
        let mut saves = self.folders.whole_saves();
        saves.retain(|acks| {
            let save = acks[0].save;
            tasks(acks) >= run.record.floor() && !is_abandoned(save) && !self.unusable.contains(&save)
        });
        saves
    }

    /// Copies may have been made that the record, or the manifest itself, doesn't know of.
    fn note_holders(&mut self, run: &mut Run) {
        for (disk, ack) in self.folders.manifests().chain(self.folders.remains.iter().map(|(disk, ack)| (*disk, ack))) {
            let is_part = Some(ack.save) == run.record.save && ack.node != disk && run.has_node(ack.node);
            if is_part && !run.assignment(ack.node).holders.contains(&disk) {
                run.assignment_mut(ack.node).holders.push(disk);
            }
        }
    }

    /// Puts each node in the folder that holds most of `save`. One on a machine that takes no nodes is a last resort.
    fn return_to_folders_with(&self, run: &mut Run, save: SaveId) {
        for node in run.nodes.ids() {
            let count = |acks: &[Ack]| acks.iter().filter(|ack| ack.save == save).count();
            let held = self.folders.manifests_of(node).map(|(machine, acks)| (count(acks), machine));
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
        let moves: BTreeMap<NodeId, MachineId> = self.folders.unvisited_within_reach(run).collect();
        self.relocated |= !moves.is_empty();
        moves.iter().for_each(|(&node, &machine)| run.restart(node, Destination::At(machine)));
        !moves.is_empty()
    }

    /// Whether the record is in doubt, and going on from what is in sight could throw saved work away. A repair deletes
    /// nothing, so it need not wait.
    fn may_miss_a_save(&self, run: &Run, has_whole_save: bool, has_later_fragment: bool) -> bool {
        let would_start_anew = !has_whole_save && run.record.save.is_none();
        (run.record.doubt.is_some() && self.trust != Trust::Chosen && !run.repairs)
            && (self.folders.may_miss_a_part(run, has_later_fragment)
                || would_start_anew && self.folders.may_have_remnants_of_a_commit())
    }
}
