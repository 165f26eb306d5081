//! Saved tiles that are out of reach: looking for them, and failing with their names if they don't return.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_core::NodeId;

use crate::coordinator::{doubled, some_of};
use crate::nodes::Phase;
use crate::recovery::Destination;
use crate::{Cause, Coordinator, MachineId, Outcome, Time};

/// The wait before the first new try. It doubles after each one that found no other folder to look in.
const RETRY_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Lack {
    tiles: Vec<String>,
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

    pub fn forget_tries(&mut self) {
        self.lacks.values_mut().for_each(|lack| (lack.tried, lack.met_silence) = Default::default());
    }

    pub fn lacks(&self, node: NodeId) -> bool {
        self.lacks.contains_key(&node)
    }
}

impl Coordinator {
    pub(crate) fn missing(&mut self, node: NodeId, tiles: Vec<String>, all_answered: bool) {
        self.nodes.edit(node, |life| life.phase = Phase::Missing);
        let Lack { mut tried, met_silence, .. } = self.stall.lacks.remove(&node).unwrap_or_default();
        // A holder that has restarted since may not have been asked, in either of its folders.
        let asked = self.nodes[node].holders.iter().filter(|&&holder| self.is_current(holder));
        let disks = asked.map(|holder| holder.node).chain([node]);
        tried.extend(disks.filter_map(|disk| Some((disk, self.seat(disk).machine?))));
        self.stall.lacks.insert(node, Lack { tiles, all_answered, tried, met_silence: met_silence || !all_answered });
    }

    /// A machine has returned, perhaps with a missing disk.
    pub(crate) fn retry_stall_now(&mut self) {
        (self.stall.retry_at, self.stall.retries) = (self.stall.since, 0);
        self.stall.forget_tries();
        self.survey.unusable.clear();
    }

    fn has_no_machine(&self) -> bool {
        self.nodes.tally.of(Phase::Unplaced) > 0 && !self.hosts.values().any(|host| host.connected)
    }

    pub(crate) fn tend_stall(&mut self) {
        let homeless = self.has_no_machine();
        if self.stall.lacks.is_empty() && !homeless && !self.partition.stalled {
            self.stall = Stall::default();
            return;
        }
        let begins = self.stall.since.is_none();
        let since = *self.stall.since.get_or_insert(self.now);
        if begins {
            self.log(format!("stalled: {}", self.why_stalled().unwrap_or_default()));
        }
        let timed_out = self.due(since + self.config.stall_timeout);
        // Until all nodes have answered, the list of tiles is partial, and some may be on their way back.
        let tally = &self.nodes.tally;
        let answered = self.nodes.all_up() && tally.of(Phase::Up) + tally.of(Phase::Restoring) == 0;
        if !answered && !homeless {
            return;
        }
        let retry_at = *self.stall.retry_at.get_or_insert(self.now + doubled(RETRY_AFTER, self.stall.retries.min(6)));
        let retry = !homeless && (timed_out || self.due(retry_at));
        // While a holder is silent, the likeliest cure is a moment's wait.
        let waiting_is_vain = !homeless && self.stall.lacks.values().any(|lack| lack.all_answered);
        let is_gone = !homeless && self.stall.lacks.values().any(|lack| lack.all_answered && !lack.met_silence);
        if (retry || waiting_is_vain) && self.try_other_folders() || is_gone && self.doubt_save() {
            return;
        }
        if timed_out && !self.stall.lacks.is_empty() && !self.stall.searched_last {
            // Tries are far apart by now, and a folder may have been put back since the last.
            self.log("searching all folders once more before giving up".into());
            self.stall.searched_last = true;
            self.retry_in_place();
        } else if timed_out {
            self.give_up();
        } else if retry {
            self.retry_in_place();
        }
    }

    /// Moves an owner or a holder of a missing save back to a folder that it left. Says whether it tries anew.
    ///
    /// Only one disk of each such save moves at a time. The others carry what has been found so far.
    fn try_other_folders(&mut self) -> bool {
        let lacks = &self.stall.lacks;
        let mut saves_on = BTreeMap::<NodeId, Vec<NodeId>>::new();
        for &node in lacks.keys() {
            for &disk in self.seat(node).holders.iter().chain([&node]) {
                saves_on.entry(disk).or_default().push(node);
            }
        }
        let (mut moves, mut askers) = (Vec::new(), BTreeSet::new());
        for (disk, owners) in saves_on {
            let is_untried =
                |machine: MachineId| owners.iter().any(|node| !lacks[node].tried.contains(&(disk, machine)));
            let home = self.seat(disk).machine;
            let mut folders = home.into_iter().chain(self.history[usize::from(disk)].folders.iter().copied());
            let untried = folders.find(|&machine| self.is_connected(machine) && is_untried(machine));
            if let Some(machine) = untried.filter(|_| owners.iter().all(|node| !askers.contains(node))) {
                moves.extend((Some(machine) != home).then_some((disk, machine)));
                askers.extend(owners);
            }
        }
        askers.iter().for_each(|&node| self.restart(node, Destination::Here));
        moves.into_iter().for_each(|(disk, machine)| self.restart(disk, Destination::At(machine)));
        !askers.is_empty()
    }

    /// Restarts the nodes that lack their saves: a folder may have been put back, or another machine may reach a holder.
    fn retry_in_place(&mut self) {
        (self.stall.retry_at, self.stall.retries) = (None, self.stall.retries + 1);
        self.stall.forget_tries();
        let is_cut_off = |lack: &Lack| !lack.all_answered && self.stall.retries > 1;
        let lacking: Vec<_> = self.stall.lacks.iter().map(|(&node, lack)| (node, is_cut_off(lack))).collect();
        for (node, cut_off) in lacking {
            self.restart(node, if cut_off { Destination::Elsewhere } else { Destination::Here });
        }
    }

    fn give_up(&mut self) {
        if self.record.floor() == 0 && !self.stall.lacks.is_empty() && !self.survey.unusable.is_empty() {
            // The save was only found on the disks, and may never have had its second copy.
            self.log("no save can be restored, and none is known to have committed: starting from zero".into());
            self.stall = Stall::default();
            self.record.save = None;
            for seat in &mut self.record.seats {
                (seat.holders, seat.walked, seat.tasks) = (Vec::new(), 0, 0);
            }
            return self.renew_epoch();
        }
        let (why, waited) = (self.why_stalled().unwrap_or_default(), self.config.stall_timeout.as_secs_f64());
        let error = format!("gave up after {waited} s: {why}");
        self.end(Outcome::Failed { error, cause: Cause::MissingTiles, missing_tiles: self.missing_tiles() });
    }

    pub(crate) fn missing_tiles(&self) -> Vec<String> {
        let saved = self.stall.lacks.values().flat_map(|lack| &lack.tiles);
        saved.chain(self.partition.tiles()).cloned().collect()
    }

    /// What the run waits for and what to do about it, if it is stalled.
    pub(crate) fn why_stalled(&self) -> Option<String> {
        // Before its first poll a run has heard of no machine, which is no stall.
        if self.stall.since.is_some() && self.has_no_machine() {
            return Some("no machine is left to run the nodes, so all tiles are out of reach. Bring one back".into());
        }
        if self.survey.waiting_since.is_some() {
            return Some("the disks hold only part of a save. Bring back the machines that ran the other nodes".into());
        }
        if self.stall.lacks.is_empty() {
            return self.why_cut_off();
        }
        let tiles = some_of(self.stall.lacks.values().flat_map(|lack| &lack.tiles));
        let disks = some_of(self.stall.lacks.keys().map(|&node| match &self.seat(node).holders[..] {
            [] => format!("node {node} (no backup)"),
            holders => format!("node {node} (backed up by node {})", some_of(holders)),
        }));
        // A node's walk may have been cut short before it met its tiles.
        let missing = if !tiles.is_empty() {
            format!("tiles {tiles} are missing")
        } else {
            "tiles are missing, whose names can't be learnt without the saved values of flow.read".into()
        };
        Some(format!(
            "{missing}: no disk within reach holds the saved copy of {disks}. Bring back one of those \
             nodes' machines or folders while the run waits, or else run it again from the start"
        ))
    }
}
