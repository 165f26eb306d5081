//! Saved tiles that are out of reach: looking for them, and failing with their names if they don't return.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_core::NodeId;

use crate::clock::doubled;
use crate::disk_search::DiskSearch;
use crate::missing::{self, Answer, Missing};
use crate::nodes::Phase;
use crate::partition::Partition;
use crate::run::{Destination, Run};
use crate::text::{out_of_reach, some_of};
use crate::{MachineId, Time, reach};

/// The wait before the first new try. It doubles after each one that found no other folder to look in.
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// A node's part of the save, which it can't restore.
#[derive(Default)]
struct Lack {
    answer: Answer,
    /// Whether that came from a machine with cores.
    had_program: bool,
    all_answered: bool,
    /// The folders that have been tried since the node began to lack its save.
    tried: BTreeSet<(NodeId, MachineId)>,
    /// Whether a holder was silent in one of those tries, so that its folder may yet have the save.
    met_silence: bool,
}

#[derive(Default)]
pub(crate) struct Stall {
    lacks: BTreeMap<NodeId, Lack>,
    /// The nodes that are sure to lack theirs, whether or not they get far enough to say so.
    stranded: BTreeSet<NodeId>,
    since: Option<Time>,
    retry_at: Option<Time>,
    retries: u32,
    /// Whether the search that follows the time-out has begun.
    searched_last: bool,
}

impl Stall {
    pub fn found(&mut self, node: NodeId) {
        self.lacks.remove(&node);
        self.stranded.remove(&node);
    }

    pub fn forget_nodes_beyond(&mut self, run: &Run) {
        self.lacks.retain(|&node, _| run.has_node(node));
        self.stranded.retain(|&node| run.has_node(node));
    }

    pub fn forget_tries(&mut self) {
        self.lacks.values_mut().for_each(|lack| (lack.tried, lack.met_silence) = Default::default());
    }

    pub fn lacks(&self, node: NodeId) -> bool {
        self.lacks.contains_key(&node) || self.stranded.contains(&node)
    }

    pub fn missing(&mut self, run: &mut Run, node: NodeId, answer: Answer, all_answered: bool) {
        run.nodes.edit(node, |state| state.phase = Phase::Missing);
        let Lack { answer: earlier, had_program, mut tried, met_silence, .. } =
            self.lacks.remove(&node).unwrap_or_default();
        // On a machine without cores the agent's copier may stand in for the program, and knows no names.
        let has_program = !run.lacks_cores(node);
        let (answer, had_program) =
            (if had_program && !has_program { earlier } else { answer }, had_program || has_program);
        // A holder that has restarted since may not have been asked, in either of its folders.
        let asked = run.nodes[node].holders.iter().filter(|&&holder| run.is_current(holder));
        let disks = asked.map(|holder| holder.node).chain([node]);
        tried.extend(disks.filter_map(|disk| Some((disk, run.machine_of(disk)?))));
        if !had_program && run.has_elsewhere(node) {
            run.restart(node, Destination::Elsewhere);
        }
        self.lacks
            .insert(node, Lack { answer, had_program, all_answered, tried, met_silence: met_silence || !all_answered });
    }

    /// A machine has returned, perhaps with a missing disk.
    pub fn retry_now(&mut self) {
        (self.retry_at, self.retries) = (self.since, 0);
        self.forget_tries();
    }

    pub fn poll(&mut self, run: &mut Run, search: &mut DiskSearch, partition: &Partition) {
        let no_machine = has_no_machine(run);
        self.stranded = missing::stranded(run);
        if !self.misses_parts() && !no_machine && !partition.is_hopeless() {
            *self = Self::default();
            return;
        }
        let begins = self.since.is_none();
        let since = *self.since.get_or_insert(run.now());
        if begins {
            run.log(format!("stalled: {}", self.reason(run, search, partition).unwrap_or_default()));
        }
        let timed_out = run.clock.due(since + run.config.stall_timeout);
        // Until all nodes have answered, the list of tiles is partial, and some may be on their way back.
        let tally = &run.nodes.tally;
        let answered = run.nodes.all_up() && tally.of(Phase::Up) + tally.of(Phase::Restoring) == 0;
        if !answered && !no_machine {
            return;
        }
        let retry_at = *self.retry_at.get_or_insert(run.now() + doubled(RETRY_AFTER, self.retries.min(6)));
        let retry = !no_machine && (timed_out || run.clock.due(retry_at));
        // A silent holder is most likely to answer soon, so wait for it first.
        let waiting_is_vain = !no_machine && self.lacks.values().any(|lack| lack.all_answered);
        let is_gone = !no_machine && self.lacks.values().any(|lack| lack.all_answered && !lack.met_silence);
        // A machine that the run has left for trouble is the last place to look.
        let mut try_folders = || [false, true].into_iter().any(|any_machine| self.try_other_folders(run, any_machine));
        if (retry || waiting_is_vain) && try_folders() || is_gone && search.doubt_save(run) {
            return;
        }
        if timed_out && !self.lacks.is_empty() && !self.searched_last {
            // Tries are far apart by now, and a folder may have been put back since the last.
            run.log("searching all folders once more before giving up".into());
            self.searched_last = true;
            self.retry_in_place(run, search);
        } else if timed_out {
            self.give_up(run, search, partition);
        } else if retry {
            self.retry_in_place(run, search);
        }
    }

    /// Moves an owner or a holder of a missing save back to a folder that it left. Says whether it tries anew.
    ///
    /// Only one disk of each such save moves at a time. The others carry what has been found so far.
    fn try_other_folders(&self, run: &mut Run, any_machine: bool) -> bool {
        let lacks = &self.lacks;
        let mut saves_on = BTreeMap::<NodeId, Vec<NodeId>>::new();
        for &node in lacks.keys() {
            for &disk in run.assignment(node).holders.iter().chain([&node]) {
                saves_on.entry(disk).or_default().push(node);
            }
        }
        let (mut moves, mut askers) = (Vec::new(), BTreeSet::new());
        for (disk, owners) in saves_on {
            let is_untried =
                |machine: MachineId| owners.iter().any(|node| !lacks[node].tried.contains(&(disk, machine)));
            let home = run.machine_of(disk);
            let mut folders = home.into_iter().chain(run.hosts.folders_of(disk));
            let is_fit = |machine| any_machine || Some(machine) == home || !run.hosts[machine].is_avoided(run.now());
            let untried =
                folders.find(|&machine| run.hosts.is_connected(machine) && is_fit(machine) && is_untried(machine));
            if let Some(machine) = untried.filter(|_| owners.iter().all(|node| !askers.contains(node))) {
                moves.extend((Some(machine) != home).then_some((disk, machine)));
                askers.extend(owners);
            }
        }
        askers.iter().for_each(|&node| run.restart(node, Destination::Here));
        for (disk, machine) in moves {
            // Its machine may be cut off, and whatever sent it there would do so again. But a repair must go somewhere.
            let met_silence = lacks.get(&disk).is_some_and(|lack| !lack.all_answered);
            if let Some(left) =
                run.machine_of(disk).filter(|_| met_silence && (!run.repairs || run.has_elsewhere(disk)))
            {
                reach::met_silence(run, left);
            }
            run.restart(disk, Destination::At(machine));
        }
        !askers.is_empty()
    }

    /// Restarts the nodes that lack their saves: a folder may have been put back, or another machine may reach a holder.
    fn retry_in_place(&mut self, run: &mut Run, search: &mut DiskSearch) {
        (self.retry_at, self.retries) = (None, self.retries + 1);
        self.forget_tries();
        if search.retry_other_saves(run) {
            return;
        }
        let is_cut_off = |lack: &Lack| !lack.all_answered && self.retries > 1;
        let lacking: Vec<_> = self.lacks.iter().map(|(&node, lack)| (node, is_cut_off(lack))).collect();
        for (node, cut_off) in lacking {
            run.restart(node, if cut_off { Destination::Elsewhere } else { Destination::Here });
        }
    }

    fn give_up(&mut self, run: &mut Run, search: &mut DiskSearch, partition: &Partition) {
        if run.record.floor() == 0
            && run.record.doubt.is_none()
            && !self.lacks.is_empty()
            && search.has_unusable_saves()
        {
            // The save was only found on the disks, and may never have had its second copy.
            run.log("no save can be restored, and none is known to have committed: starting from zero".into());
            *self = Self::default();
            run.forget_save();
            return search.renew_epoch(run);
        }
        let (why, waited) =
            (self.reason(run, search, partition).unwrap_or_default(), run.config.stall_timeout.as_secs_f64());
        let error = format!("gave up after {waited} s: {why}");
        match self.missing_tiles(run, partition) {
            tiles if tiles.is_empty() && (self.lacks_only_machines(run) || self.lacks_only_room(run)) => {
                run.fail(error)
            }
            tiles => run.fail_for_tiles(error, tiles),
        }
    }

    fn misses_parts(&self) -> bool {
        !self.lacks.is_empty() || !self.stranded.is_empty()
    }

    /// The machines that are up and were given this node's part, but have been left for their full disks, and have yet to be
    /// searched. With any, the part is not missing.
    fn on_full_disks(&self, run: &Run, node: NodeId) -> Vec<MachineId> {
        let (Some(Lack { tried, .. }), part) = (self.lacks.get(&node), run.assignment(node)) else { return Vec::new() };
        let is_unsearched = |machine: MachineId| {
            let mut disks = part.holders.iter().copied().chain([node]);
            tried.iter().all(|&(_, other)| other != machine)
                || disks
                    .any(|disk| !tried.contains(&(disk, machine)) && run.hosts.folders_of(disk).any(|it| it == machine))
        };
        let is_full = |machine: MachineId| run.hosts.is_connected(machine) && run.hosts[machine].is_full(run.now());
        part.saved_on.iter().copied().filter(|&machine| is_full(machine) && is_unsearched(machine)).collect()
    }

    fn lacks_only_room(&self, run: &Run) -> bool {
        let is_there = |&node: &NodeId| !self.on_full_disks(run, node).is_empty();
        self.stranded.is_empty() && !self.lacks.is_empty() && self.lacks.keys().all(is_there)
    }

    fn missing_parts(&self, run: &Run) -> Missing {
        let missing = self.lacks.keys().filter(|&&node| self.on_full_disks(run, node).is_empty());
        let nodes = BTreeSet::from_iter(missing.chain(&self.stranded));
        Missing::parts(run, nodes.into_iter().map(|node| (*node, self.lacks.get(node).map(|lack| &lack.answer))))
    }

    pub fn lacks_only_machines(&self, run: &Run) -> bool {
        // Before its first poll a run has heard of no machine, which is no stall.
        self.since.is_some() && !self.misses_parts() && has_no_machine(run)
    }

    pub fn missing_tiles(&self, run: &Run, partition: &Partition) -> Vec<String> {
        if self.lacks_only_machines(run) {
            run.tiles_of(run.nodes.ids())
        } else if self.misses_parts() {
            self.missing_parts(run).tiles
        } else {
            partition.tiles(run)
        }
    }

    /// What the run waits for and what to do about it, if it is stalled.
    pub fn reason(&self, run: &Run, search: &DiskSearch, partition: &Partition) -> Option<String> {
        if self.lacks_only_machines(run) {
            let tiles = out_of_reach(&self.missing_tiles(run, partition));
            Some(format!("{tiles}no machine is left to run the nodes. Bring one back"))
        } else if self.lacks_only_room(run) {
            let machines = BTreeSet::from_iter(self.lacks.keys().flat_map(|&node| self.on_full_disks(run, node)));
            let names = some_of(machines.into_iter().map(|machine| run.hosts.name_of(machine)));
            Some(format!("its save is on {names}, whose disks are too full to go on from it. Free some space there"))
        } else if self.misses_parts() {
            Some(self.missing_parts(run).describe(run))
        } else {
            search.disk_wait.reason(run).or_else(|| partition.reason(run))
        }
    }
}

fn has_no_machine(run: &Run) -> bool {
    // A node on a machine without cores first finds out which tiles it lacks.
    let is_stuck = |node| match run.nodes[node].phase {
        Phase::Unplaced => run.record.save.is_none() || run.hosts.connected().next().is_none(),
        phase => phase >= Phase::Missing && run.lacks_cores(node) || run.record.save.is_none() && run.lacks_cores(node),
    };
    run.hosts.with_cores().next().is_none() && run.nodes.ids().any(is_stuck)
}
