//! Which machine runs each node, and which nodes back it up.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use ledgerline_core::NodeId;

use crate::{MachineId, Place};

/// Machines back each other up in groups of this many. Larger groups spread a recovery's reading over more
/// machines, but make more pairs of machine failures fatal.
const GROUP: usize = 3;
/// A backup is replaced by one that serves as well and has this many wards fewer, as when a small zone has grown.
const UNEVEN: usize = 4;

/// Gives each machine a run of neighbouring nodes in proportion to its share, since neighbours talk most.
pub(crate) fn blocks(nodes: NodeId, shares: &[(MachineId, u32)]) -> Vec<MachineId> {
    let none_given = shares.iter().all(|&(_, share)| share == 0);
    let weight = |share: u32| if none_given { 1 } else { u64::from(share) };
    let total: u64 = shares.iter().map(|&(_, share)| weight(share)).sum();
    let (mut homes, mut so_far) = (Vec::new(), 0);
    for &(machine, share) in shares {
        so_far += weight(share);
        homes.resize((so_far * u64::from(nodes)).div_ceil(total) as usize, machine);
    }
    homes
}

/// Where a node runs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Home {
    pub place: Place,
    pub drains: bool,
    /// Whether its disk is to be spared.
    pub is_slow: bool,
    pub has_poor_link: bool,
}

/// The nodes of each machine. Any [`GROUP`] neighbours in the list are in different zones, if no zone is too large for that.
fn by_machine(homes: &[Home]) -> Vec<Vec<NodeId>> {
    let mut machines: BTreeMap<Place, Vec<NodeId>> = BTreeMap::new();
    for (node, home) in (0..).zip(homes) {
        machines.entry(home.place).or_default().push(node);
    }
    let stride = if machines.keys().any(|place| place.zone.is_named()) { (machines.len() / GROUP).max(1) } else { 1 };
    let mut machines = Vec::from_iter(machines.into_values().enumerate());
    machines.sort_by_key(|&(at, _)| (at >= stride * GROUP, at % stride));
    machines.into_iter().map(|(_, nodes)| nodes).collect()
}

/// Every node's backups at the start of a run.
pub(crate) fn first_backups(homes: &[Home], copies: usize) -> Vec<Vec<NodeId>> {
    let machines = by_machine(homes);
    let mut backups = vec![Vec::new(); homes.len()];
    let groups = (machines.len() / GROUP).max(1);
    for number in 0..groups {
        // The last group takes the machines that are left over.
        let group = &machines[number * GROUP..if number + 1 == groups { machines.len() } else { (number + 1) * GROUP }];
        for (at, nodes) in group.iter().enumerate() {
            for (rank, &node) in nodes.iter().enumerate() {
                let others = group.len() - 1;
                let remote = (0..others).map(|copy| &group[(at + 1 + (rank + copy) % others) % group.len()]);
                let remote = remote.map(|theirs| theirs[rank % theirs.len()]);
                let local = (1..nodes.len()).map(|step| nodes[(rank + step) % nodes.len()]);
                // A node that is alone on one of two machines has both its backups on the other.
                let crowded = (1..group.len()).map(|step| &group[(at + step) % group.len()]);
                let crowded = crowded.filter(|theirs| theirs.len() > 1).map(|theirs| theirs[(rank + 1) % theirs.len()]);
                backups[usize::from(node)] = remote.chain(local).chain(crowded).take(copies - 1).collect();
            }
        }
    }
    backups
}

/// What speaks against `backup` as the next of a node's `disks`, which begin with its own, gravest first.
fn flaws(homes: &[Home], disks: &[NodeId], backup: NodeId) -> [bool; 5] {
    let home = |node: NodeId| homes[usize::from(node)];
    let (mut taken, place) = (disks.iter().map(|&disk| home(disk).place), home(backup).place);
    let is_slow = home(backup).is_slow || home(backup).has_poor_link;
    [
        taken.clone().any(|it| it == place),
        // The copy may be racing a notice.
        home(disks[0]).drains && is_slow,
        taken.any(|it| it.zone == place.zone),
        home(disks[0]).drains && home(backup).drains,
        is_slow,
    ]
}

/// New backups for the nodes whose copies could lie further apart, would all drain at once, or overload or need a slow disk or link. It keeps
/// those that still serve, and then prefers machines that already back each other up, which adds no fatal pair.
pub(crate) fn repair(homes: &[Home], backups: &[&[NodeId]]) -> Vec<(NodeId, Vec<NodeId>)> {
    let machine = |node: NodeId| homes[usize::from(node)].place.machine;
    let pair = |a: NodeId, b: NodeId| (machine(a).min(machine(b)), machine(a).max(machine(b)));
    let mut wards = vec![0usize; homes.len()];
    let mut pairs = BTreeSet::new();
    for (node, theirs) in (0..).zip(backups) {
        for &backup in *theirs {
            wards[usize::from(backup)] += 1;
            pairs.insert(pair(node, backup));
        }
    }
    let mut changes = Vec::new();
    for (node, &old) in (0..).zip(backups) {
        let (mut disks, mut left) = (vec![node], old.to_vec());
        while let Some(at) = (0..left.len()).min_by_key(|&at| flaws(homes, &disks, left[at])) {
            let kept = left.remove(at);
            let (its_flaws, its_wards) = (flaws(homes, &disks, kept), wards[usize::from(kept)]);
            let is_better = |&other: &NodeId| match flaws(homes, &disks, other).cmp(&its_flaws) {
                Ordering::Equal => its_wards >= wards[usize::from(other)] + UNEVEN,
                order => order.is_lt(),
            };
            let cost = |&other: &NodeId| {
                let load = 2 * wards[usize::from(other)] + 3 * usize::from(!pairs.contains(&pair(node, other)));
                (flaws(homes, &disks, other), load)
            };
            let others = 0..if its_flaws.contains(&true) || its_wards >= UNEVEN { homes.len() as NodeId } else { 0 };
            let free = others.filter(|other| !disks.contains(other) && !left.contains(other));
            let chosen = free.filter(is_better).min_by_key(cost).unwrap_or(kept);
            wards[usize::from(kept)] -= 1;
            wards[usize::from(chosen)] += 1;
            pairs.insert(pair(node, chosen));
            disks.push(chosen);
        }
        if old.iter().any(|backup| !disks.contains(backup)) {
            changes.push((node, disks.split_off(1)));
        }
    }
    changes
}

/// For each node whose own disk is slow: another disk in its place, if one leaves the copies as far apart. It keeps the
/// `earlier` ones that still serve.
pub(crate) fn stand_ins(homes: &[Home], backups: &[Vec<NodeId>], earlier: &[Option<NodeId>]) -> Vec<Option<NodeId>> {
    let mut wards = vec![0usize; homes.len()];
    backups.iter().flatten().for_each(|&backup| wards[usize::from(backup)] += 1);
    let choose = |node: NodeId| {
        let (home, theirs) = (homes[usize::from(node)], &backups[usize::from(node)]);
        (home.is_slow && !theirs.is_empty()).then_some(())?;
        let own = flaws(homes, theirs, node);
        let serves = |&other: &NodeId| {
            let [same_machine, _, same_zone, _, is_slow] = flaws(homes, theirs, other);
            !same_machine && same_zone <= own[2] && !is_slow && !homes[usize::from(other)].drains
        };
        let cost = |&other: &NodeId| (Some(other) != earlier[usize::from(node)], wards[usize::from(other)]);
        (0..homes.len() as NodeId).filter(serves).min_by_key(cost).inspect(|&other| wards[usize::from(other)] += 1)
    };
    (0..homes.len() as NodeId).map(choose).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn even(nodes: NodeId, machines: u64) -> Vec<Home> {
        let machines = blocks(nodes, &(0..machines).map(|machine| (machine, 1)).collect::<Vec<_>>());
        machines
            .into_iter()
            .map(|machine| Home {
                place: Place::new(machine, None),
                drains: false,
                is_slow: false,
                has_poor_link: false,
            })
            .collect()
    }

    /// One node on each machine, in zones of these sizes.
    fn in_zones(sizes: &[usize]) -> Vec<Home> {
        let zones = (0..).zip(sizes).flat_map(|(zone, &size)| vec![Some(zone); size]);
        (0..)
            .zip(zones)
            .map(|(machine, zone)| Home {
                place: Place::new(machine, zone),
                drains: false,
                is_slow: false,
                has_poor_link: false,
            })
            .collect()
    }

    fn repaired(homes: &[Home], mut backups: Vec<Vec<NodeId>>) -> Vec<Vec<NodeId>> {
        for (node, new) in repair(homes, &backups.iter().map(Vec::as_slice).collect::<Vec<_>>()) {
            backups[usize::from(node)] = new;
        }
        backups
    }

    fn most_wards(backups: &[Vec<NodeId>]) -> usize {
        let wards = |&backup: &NodeId| backups.iter().filter(|theirs| theirs.contains(&backup)).count();
        backups.iter().flatten().map(wards).max().unwrap()
    }

    fn assert_spread(homes: &[Home], backups: &[Vec<NodeId>], copies: usize) {
        for (node, theirs) in (0..).zip(backups) {
            let disks: BTreeSet<NodeId> = theirs.iter().copied().chain([node]).collect();
            let machines = BTreeSet::from_iter(disks.iter().map(|&disk| homes[usize::from(disk)].place));
            let zones = BTreeSet::from_iter(homes.iter().map(|home| home.place.zone)).len();
            assert_eq!(BTreeSet::from_iter(machines.iter().map(|place| place.zone)).len(), copies.min(zones));
            assert_eq!(disks.len(), theirs.len() + 1, "a disk twice in {homes:?}, {backups:?}");
            assert_eq!(machines.len(), copies.min(by_machine(homes).len()), "{homes:?}, {backups:?}");
            assert!(disks.len() >= copies.min(homes.len()));
        }
    }

    #[test]
    fn neighbours_share_a_machine_in_proportion_to_its_share() {
        assert_eq!(blocks(6, &[(7, 2), (8, 0), (9, 4)]), [7, 7, 9, 9, 9, 9]);
        assert_eq!(blocks(2, &[(7, 0), (8, 0)]), [7, 8]);
    }

    #[test]
    fn copies_are_on_as_many_machines_as_there_are() {
        for (nodes, machines, copies) in (1..14).flat_map(|n| (1..9).flat_map(move |m| [(n, m, 2), (n, m, 3)])) {
            let homes = even(nodes, machines);
            assert_spread(&homes, &first_backups(&homes, copies), copies);
        }
    }

    #[test]
    fn six_hundred_machines_have_as_many_fatal_pairs_and_an_even_load() {
        let homes = even(1000, 600);
        let backups = first_backups(&homes, 2);
        let pairs: BTreeSet<_> = (homes.iter().zip(&backups))
            .map(|(home, theirs)| (home.place, homes[usize::from(theirs[0])].place))
            .map(|(a, b)| (a.min(b), a.max(b)))
            .collect();
        assert_eq!(pairs.len(), 600);
        let backups = first_backups(&even(600, 150), 2);
        assert_eq!(backups.iter().flatten().collect::<BTreeSet<_>>().len(), 600);
    }

    #[test]
    fn copies_are_in_as_many_zones_as_there_are_however_uneven() {
        for sizes in (1..6).flat_map(|a| (0..6).flat_map(move |b| (0..4).map(move |c| [a, b, c, c / 3]))) {
            for (homes, copies) in [(in_zones(&sizes), 2), (in_zones(&sizes), 3)] {
                assert_spread(&homes, &repaired(&homes, first_backups(&homes, copies)), copies);
            }
        }
    }

    #[test]
    fn even_zones_share_the_load_of_backups_evenly() {
        for (sizes, most) in [(&[15; 10][..], 1), (&[20; 3], 1), (&[30; 2], 2)] {
            let homes = in_zones(sizes);
            assert_eq!(most_wards(&repaired(&homes, first_backups(&homes, 2))), most);
        }
    }

    #[test]
    fn a_zone_that_grows_relieves_its_first_node() {
        let (before, after) = (in_zones(&[39, 1]), in_zones(&[20, 20]));
        let backups = repaired(&before, first_backups(&before, 2));
        assert_eq!(most_wards(&backups), 39);
        assert!(most_wards(&repaired(&after, backups)) <= UNEVEN);
    }

    #[test]
    fn a_node_that_drains_gets_a_backup_that_stays() {
        let mut homes = even(6, 6);
        let backups = first_backups(&homes, 2);
        homes[..3].iter_mut().for_each(|home| home.drains = true);
        let after = repaired(&homes, backups.clone());
        assert!(after.iter().all(|theirs| theirs[0] >= 3) && after[3..] == backups[3..]);
    }

    #[test]
    fn copies_go_round_a_slow_disk_only_where_they_stay_as_far_apart() {
        for sizes in (1..5).flat_map(|a| (1..4).flat_map(move |b| (0..3).map(move |c| [a, b, c]))) {
            for (copies, slow) in [2, 3].into_iter().flat_map(|copies| (0..sizes[0] + 1).map(move |it| (copies, it))) {
                let mut homes = in_zones(&sizes);
                let backups = repaired(&homes, first_backups(&homes, copies));
                homes[slow].is_slow = true;
                let backups = repaired(&homes, backups);
                assert_spread(&homes, &backups, copies);
                let places = |disks: &[NodeId]| Vec::from_iter(disks.iter().map(|&it| homes[usize::from(it)].place));
                let needed = crate::Spread::among(copies, homes.iter().map(|home| home.place));
                let others = homes.iter().filter(|home| !home.is_slow).map(|home| home.place);
                let stand_in = stand_ins(&homes, &backups, &vec![None; homes.len()])[slow];
                assert_eq!(stand_in.is_some(), needed.is_met_by(others), "{homes:?}");
                assert!(stand_in.is_none_or(|it| needed.is_met_by(places(&[&[it], &backups[slow][..]].concat()))));
                assert!(stand_in.is_none() || !backups.concat().contains(&(slow as NodeId)));
            }
        }
    }

    #[test]
    fn a_node_that_moves_to_its_backups_machine_gets_a_new_backup() {
        for copies in [2, 3] {
            let mut homes = even(12, 6);
            let mut backups = first_backups(&homes, copies);
            homes[0] = homes[usize::from(backups[0][0])];
            let changes = repair(&homes, &backups.iter().map(Vec::as_slice).collect::<Vec<_>>());
            assert!((1..=4).contains(&changes.len()));
            for (node, new) in changes {
                backups[usize::from(node)] = new;
            }
            assert_spread(&homes, &backups, copies);
        }
    }
}
