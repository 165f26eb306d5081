//! What the nodes' folders are known to hold.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use ledgerline_core::control::RunLayout;
use ledgerline_core::manifest::Ack;
use ledgerline_core::{NodeId, Position};

use crate::MachineId;
use crate::commit_test::readers_behind;
use crate::disk_wait::Fragment;
use crate::run::Run;

/// A node's folder on one machine.
pub(super) type Folder = (NodeId, MachineId);

/// All the folders that a node could have.
pub(super) fn folders_of(node: NodeId) -> RangeInclusive<Folder> {
    (node, 0)..=(node, MachineId::MAX)
}

/// The manifests in a folder, when a node last came up in it.
struct Listing {
    acks: Vec<Ack>,
    /// The epoch at that time. Its saves may have been abandoned and deleted since.
    epoch: u64,
}

#[derive(Default)]
pub(super) struct Folders {
    listings: BTreeMap<Folder, Listing>,
    /// The manifests of which one of a node's folders has only some of the bytes. Those may be the last good ones.
    pub remains: Vec<(NodeId, Ack)>,
    /// The folders that agents have listed, in which no node has come up yet.
    pub unvisited: BTreeSet<Folder>,
    /// Those in which a node has failed to come up. They count as out of reach.
    pub unlisted: BTreeSet<Folder>,
    /// The folders from before the search.
    pub old: BTreeSet<Folder>,
    /// The folders that the search has made. That one of them is empty shows nothing.
    pub new: BTreeSet<Folder>,
}

impl Folders {
    /// A node has come up in a folder during an epoch, and has listed its manifests.
    pub fn note_listing(&mut self, folder: Folder, acks: Vec<Ack>, epoch: u64) {
        self.unvisited.remove(&folder);
        self.unlisted.remove(&folder);
        self.old.extend((!acks.is_empty()).then_some(folder));
        self.listings.insert(folder, Listing { acks, epoch });
    }

    pub fn is_listed(&self, folder: Folder) -> bool {
        self.listings.contains_key(&folder)
    }

    /// Every manifest that has been listed, with the node whose folder holds it.
    pub fn manifests(&self) -> impl Iterator<Item = (NodeId, &Ack)> {
        self.listings.iter().flat_map(|(&(disk, _), listing)| listing.acks.iter().map(move |ack| (disk, ack)))
    }

    /// The manifests in each of a node's folders.
    pub fn manifests_of(&self, node: NodeId) -> impl Iterator<Item = (MachineId, &[Ack])> {
        self.listings.range(folders_of(node)).map(|(&(_, machine), listing)| (machine, &*listing.acks))
    }

    pub fn unvisited_within_reach(&self, run: &Run) -> impl Iterator<Item = Folder> {
        self.unvisited.iter().copied().filter(|&(_, machine)| run.hosts.is_connected(machine))
    }

    /// Whether the machines out of sight could hold all the copies that are left of some part.
    ///
    /// A record in doubt can't say what has been destroyed. So a machine without a folder of the run may have been emptied,
    /// and if a save in sight `lacks_a_part`, any one machine may have its last copy.
    pub fn may_miss_a_part(&self, run: &Run, lacks_a_part: bool) -> bool {
        let unlisted = self.unlisted.iter().map(|&(_, machine)| machine);
        let mut suspects = BTreeSet::from_iter(run.awaited_machines().chain(unlisted));
        if suspects.is_empty() || !run.record.is_in_doubt() {
            return suspects.len() >= run.machines_needed();
        }
        let with_folders = BTreeSet::from_iter(self.old.iter().map(|&(_, machine)| machine));
        let machines = run.record.first_save_on.clone().unwrap_or_else(|| run.hosts.iter().map(|(id, _)| id).collect());
        suspects.extend(machines.difference(&with_folders));
        lacks_a_part || suspects.len() >= run.machines_needed()
    }

    /// Whether a save of which some parts are missing may have committed all the same.
    pub fn may_have_remnants_of_a_commit(&self) -> bool {
        // A node that had its folder, with no part in it, never acknowledged that save.
        let had_folder = |&node: &NodeId| self.old.range(folders_of(node)).next().is_some();
        self.fragments().any(|fragment| !fragment.missing.iter().any(had_folder))
    }

    /// The tasks of the newest save that has all its copies. Only a record could say whether it committed.
    pub fn tasks_with_all_copies(&self, saves: &[Vec<Ack>]) -> u64 {
        let is_on = |ack: &Ack, disk: NodeId| {
            self.listings.range(folders_of(disk)).any(|(_, it)| it.epoch != ack.save.epoch && it.acks.contains(ack))
        };
        let has_all_copies = |acks: &&Vec<Ack>| acks.iter().all(|ack| ack.disks.iter().all(|&disk| is_on(ack, disk)));
        saves.iter().filter(has_all_copies).map(|acks| tasks(acks)).max().unwrap_or(0)
    }

    /// The saves that have a manifest on some disk, each with those owners' acknowledgements.
    fn saves_in_sight(&self) -> impl Iterator<Item = Vec<Ack>> {
        let mut saves: BTreeMap<(u64, u64), BTreeMap<NodeId, &Ack>> = BTreeMap::new();
        let mut ambiguous = BTreeSet::new();
        for (_, ack) in self.manifests() {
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
    pub fn fragments(&self) -> impl Iterator<Item = Fragment> {
        self.saves_in_sight().filter_map(|acks| {
            let layout = layout_of(&acks);
            let is_missing = |node: &NodeId| acks.binary_search_by_key(node, |ack| ack.node).is_err();
            let missing = Vec::from_iter((0..layout.nodes()).filter(is_missing));
            (!missing.is_empty()).then(|| Fragment { save: acks[0].save, layout, walked: walked(&acks), missing })
        })
    }

    /// The saves whose manifests are all on some disk and pass the commit test.
    pub fn whole_saves(&self) -> Vec<Vec<Ack>> {
        let whole = self.saves_in_sight().filter(|acks| {
            let layout = layout_of(acks);
            acks.iter().all(|ack| suits(ack, &layout)) && acks.iter().map(|ack| ack.node).eq(0..layout.nodes())
        });
        whole.filter(|acks| readers_behind(&acks.iter().collect::<Vec<_>>()).is_empty()).collect()
    }
}

/// The layout of a save. Version 1 names none: its shares are equal, and its parts name each other as backups.
pub(super) fn layout_of(acks: &[Ack]) -> RunLayout {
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

pub(super) fn walked(acks: &[Ack]) -> Position {
    acks.iter().map(|ack| ack.walked).max().unwrap_or(0)
}

pub(super) fn tasks(acks: &[Ack]) -> u64 {
    acks.iter().map(|ack| ack.tasks).sum()
}
