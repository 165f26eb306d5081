//! Saved tiles that are out of reach: looking for them, and failing with their names if they don't return.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_core::NodeId;

use crate::clock::doubled;
use crate::disk_search::DiskSearch;
use crate::nodes::Phase;
use crate::partition::Partition;
use crate::run::{Destination, Run};
use crate::text::some_of;
use crate::{Cause, MachineId, Outcome, Time};

/// The wait before the first new try. It doubles after each one that found no other folder to look in.
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// A node's part of the save, which it can't restore.
#[derive(Default)]
struct Lack {
    tiles: Vec<String>,
    /// Whether they were named on a machine with cores.
    had_program: bool,
    /// Whether the node may have more tiles than it could name.
    is_partial: bool,
    all_answered: bool,
    /// The folders that have been tried since the node began to lack its save.
    tried: BTreeSet<(NodeId, MachineId)>,
    /// Whether a holder was silent in one of those tries, so that its folder may yet have the save.
    met_silence: bool,
}

#[derive(Default)]
pub(crate) struct Stall {
    lacks: BTreeMap<NodeId, Lack>,
    since: Option<Time>,
    retry_at: Option<Time>,
    retries: u32,
    /// Whether the search that follows the time-out has begun.
    searched_last: bool,
}

impl Stall {
    pub fn found(&mut self, node: NodeId) {
        self.lacks.remove(&node);
    }

    pub fn forget_nodes_beyond(&mut self, run: &Run) {
        self.lacks.retain(|&node, _| run.has_node(node));
    }

    pub fn forget_tries(&mut self) {
        self.lacks.values_mut().for_each(|lack| (lack.tried, lack.met_silence) = Default::default());
    }

    pub fn lacks(&self, node: NodeId) -> bool {
        self.lacks.contains_key(&node)
    }

    pub fn missing(
        &mut self,
        run: &mut Run,
        node: NodeId,
        mut tiles: Vec<String>,
        is_partial: bool,
        all_answered: bool,
    ) {
        if is_partial {
            let late = run.assignment(node).late_tiles.iter().filter(|&name| !tiles.contains(name));
            tiles.extend(Vec::from_iter(late.cloned()));
        }
        run.nodes.edit(node, |state| state.phase = Phase::Missing);
        let Lack { tiles: named, had_program, mut tried, met_silence, .. } =
            self.lacks.remove(&node).unwrap_or_default();
        // On a machine without cores the agent's copier may stand in for the program, which alone knows the names.
        let has_program = !run.lacks_cores(node);
        let (tiles, had_program) =
            (if had_program && !has_program { named } else { tiles }, had_program || has_program);
        // A holder that has restarted since may not have been asked, in either of its folders.
        let asked = run.nodes[node].holders.iter().filter(|&&holder| run.is_current(holder));
        let disks = asked.map(|holder| holder.node).chain([node]);
        tried.extend(disks.filter_map(|disk| Some((disk, run.machine_of(disk)?))));
        if !had_program && run.has_elsewhere(node) {
            run.restart(node, Destination::Elsewhere);
        }
        self.lacks.insert(
            node,
            Lack { tiles, had_program, is_partial, all_answered, tried, met_silence: met_silence || !all_answered },
        );
    }

    /// A machine has returned, perhaps with a missing disk.
    pub fn retry_now(&mut self) {
        (self.retry_at, self.retries) = (self.since, 0);
        self.forget_tries();
    }

    pub fn poll(&mut self, run: &mut Run, search: &mut DiskSearch, partition: &Partition) {
        let no_machine = has_no_machine(run);
        if self.lacks.is_empty() && !no_machine && !partition.is_stalled() {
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
        moves.into_iter().for_each(|(disk, machine)| run.restart(disk, Destination::At(machine)));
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
        run.end(Outcome::Failed { error, cause: Cause::MissingTiles, missing_tiles: self.missing_tiles(partition) });
    }

    pub fn missing_tiles(&self, partition: &Partition) -> Vec<String> {
        let saved = self.lacks.values().flat_map(|lack| &lack.tiles);
        saved.chain(partition.tiles()).cloned().collect()
    }

    /// What the run waits for and what to do about it, if it is stalled.
    pub fn reason(&self, run: &Run, search: &DiskSearch, partition: &Partition) -> Option<String> {
        // Before its first poll a run has heard of no machine, which is no stall.
        if self.since.is_some() && has_no_machine(run) && self.lacks.is_empty() {
            return Some("no machine is left to run the nodes, so all tiles are out of reach. Bring one back".into());
        }
        if self.lacks.is_empty() {
            return search.vigil.reason(run).or_else(|| partition.reason(run));
        }
        let tiles = some_of(self.lacks.values().flat_map(|lack| &lack.tiles));
        let disks = some_of(self.lacks.keys().map(|&node| match &run.assignment(node).holders[..] {
            [] => format!("node {node} (no backup)"),
            holders => format!("node {node} (backed up by node {})", some_of(holders)),
        }));
        // A node's walk may have been cut short before it met its tiles.
        let missing = if !tiles.is_empty() && self.lacks.values().any(|lack| lack.is_partial) {
            format!("tiles {tiles} are missing, and any that come after a flow.read whose saved value is lost too")
        } else if !tiles.is_empty() {
            format!("tiles {tiles} are missing")
        } else {
            "tiles are missing, whose names can't be learnt without the saved values of flow.read".into()
        };
        let holders = self.lacks.keys().flat_map(|&node| run.assignment(node).holders.iter().copied().chain([node]));
        let mut away = BTreeSet::from_iter(holders.flat_map(|disk| run.hosts.folders_of(disk)));
        away.retain(|&machine| !run.hosts.is_connected(machine));
        // A new leader has never heard which folders an absent machine has.
        let away = if away.is_empty() { run.hosts.absent().collect() } else { away };
        let places = match some_of(away.into_iter().map(|machine| run.hosts.name_of(machine))) {
            names if names.is_empty() => "one of those nodes' machines or folders".into(),
            names => format!("{names}, or one of those nodes' folders,"),
        };
        Some(format!(
            "{missing}: no disk within reach holds the saved copy of {disks}. Bring back {places} while the run \
             waits, or else run it again from the start"
        ))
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
