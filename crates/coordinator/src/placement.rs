//! Which machine runs each node, and which nodes back it up.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_core::NodeId;

use crate::MachineId;

/// Machines back each other up in groups of this many. Larger groups spread a recovery's reading over more
/// machines, but make more pairs of machine failures fatal.
const GROUP: usize = 3;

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

fn by_machine(homes: &[MachineId]) -> BTreeMap<MachineId, Vec<NodeId>> {
    let mut machines: BTreeMap<MachineId, Vec<NodeId>> = BTreeMap::new();
    for (node, &machine) in (0..).zip(homes) {
        machines.entry(machine).or_default().push(node);
    }
    machines
}

/// Every node's backups at the start of a run.
pub(crate) fn first_backups(homes: &[MachineId], copies: usize) -> Vec<Vec<NodeId>> {
    let machines: Vec<Vec<NodeId>> = by_machine(homes).into_values().collect();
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

/// New backups for the nodes whose copies are on fewer machines than they could be. It keeps those that still
/// serve, and then prefers machines that already back each other up, which adds no fatal pair.
pub(crate) fn repair(homes: &[MachineId], backups: &[&[NodeId]]) -> Vec<(NodeId, Vec<NodeId>)> {
    let home = |node: NodeId| homes[usize::from(node)];
    let pair = |a: NodeId, b: NodeId| (home(a).min(home(b)), home(a).max(home(b)));
    let machines = by_machine(homes).len();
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
        let mut used = vec![home(node)];
        let mut clashes = Vec::new();
        for (at, &backup) in old.iter().enumerate() {
            if used.contains(&home(backup)) { clashes.push(at) } else { used.push(home(backup)) }
        }
        let mut new = old.to_vec();
        for at in clashes.into_iter().take(machines - used.len()) {
            let free = (0..homes.len() as NodeId).filter(|&other| !used.contains(&home(other)));
            let cost =
                |&other: &NodeId| 2 * wards[usize::from(other)] + 3 * usize::from(!pairs.contains(&pair(node, other)));
            let Some(chosen) = free.min_by_key(cost) else { break };
            wards[usize::from(new[at])] -= 1;
            wards[usize::from(chosen)] += 1;
            pairs.insert(pair(node, chosen));
            used.push(home(chosen));
            new[at] = chosen;
        }
        if new != old {
            changes.push((node, new));
        }
    }
    changes
}

#[cfg(test)]
mod tests {
    use super::*;

    fn even(nodes: NodeId, machines: u64) -> Vec<MachineId> {
        blocks(nodes, &(0..machines).map(|machine| (machine, 1)).collect::<Vec<_>>())
    }

    fn assert_spread(homes: &[MachineId], backups: &[Vec<NodeId>], copies: usize) {
        for (node, theirs) in (0..).zip(backups) {
            let disks: BTreeSet<NodeId> = theirs.iter().copied().chain([node]).collect();
            let machines: BTreeSet<MachineId> = disks.iter().map(|&disk| homes[usize::from(disk)]).collect();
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
            .map(|(&home, theirs)| (home, homes[usize::from(theirs[0])]))
            .map(|(a, b)| (a.min(b), a.max(b)))
            .collect();
        assert_eq!(pairs.len(), 600);
        let backups = first_backups(&even(600, 150), 2);
        assert_eq!(backups.iter().flatten().collect::<BTreeSet<_>>().len(), 600);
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
