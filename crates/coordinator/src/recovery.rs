//! Spawning nodes: the first ones, lost ones for a replay, or all of them for a roll-back.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use ledgerline_core::NodeId;
use ledgerline_core::stamp::scramble;

use crate::balance::{SLOW, usual};
use crate::hosts::Host;
use crate::nodes::Phase;
use crate::placement::{self, Home};
use crate::run::{Change, Destination, Run};
use crate::{Action, Instance, MachineId, reach};

/// The nodes that are spawned together, by machine.
type Batch = BTreeMap<MachineId, Vec<NodeId>>;

pub(crate) struct Recovery {
    /// Whether every node has been given a first machine.
    placed: bool,
    /// Whether a node that had run has been lost since the last poll.
    work_lost: bool,
    /// Whether replay is known not to work.
    must_roll_back: bool,
    /// Whether a node may have moved since the backups were last checked.
    moved: bool,
    /// Whether the nodes have yet to start after a stop, which is no fault.
    follows_stop: bool,
}

impl Recovery {
    pub fn new(run: &Run) -> Self {
        let placed = run.nodes.ids().all(|node| run.machine_of(node).is_some());
        Self { placed, work_lost: false, must_roll_back: false, moved: false, follows_stop: run.record.was_stopped }
    }

    /// There may be new nodes to place, and backups to choose among other nodes than before.
    pub fn reshaped(&mut self) {
        (self.placed, self.moved) = (false, true);
    }

    pub fn check_backups(&mut self) {
        self.moved = true;
    }

    pub fn work_lost(&mut self) {
        self.work_lost = true;
    }

    pub fn roll_back(&mut self) {
        self.must_roll_back = true;
    }

    pub fn will_roll_back(&self) -> bool {
        self.must_roll_back
    }

    /// Chooses between replay and roll-back.
    pub fn decide(&mut self, run: &mut Run) {
        self.follows_stop &= !run.nodes.all_running();
        let lost = take(&mut self.work_lost);
        let roll_back = take(&mut self.must_roll_back) || lost && !run.repairs && !can_replay(run);
        if (lost || roll_back) && run.has_begun() {
            run.record.recoveries += u64::from(lost && !self.follows_stop);
            run.record.roll_backs += u64::from(roll_back && !self.follows_stop);
            let who = if roll_back { "all nodes".into() } else { format!("{} of the nodes", run.to_spawn.len()) };
            run.log(format!("restarting {who} from the last save, of {} tasks", run.record.tasks_in_save()));
        }
        if roll_back {
            for node in run.nodes.ids() {
                if run.nodes[node].may_have_run() {
                    run.restart(node, Destination::Here);
                }
            }
            run.note(Change::RolledBack);
        }
    }

    /// The nodes that a roll-back has restarted need no recovery of their own.
    pub fn rolled_back(&mut self) {
        self.work_lost = false;
    }

    /// Spawns the nodes that wait.
    pub fn spawn(&mut self, run: &mut Run) {
        if !self.placed {
            self.placed = place_new_nodes(run);
        }
        // A run at work can't wait with a lost node, and goes by the last probe.
        let is_homeless = |&node: &NodeId| run.machine_of(node).is_none_or(|home| !run.hosts.is_connected(home));
        if run.to_spawn.is_empty() || run.repairs && run.to_spawn.keys().any(is_homeless) && !reach::is_known(run) {
            return;
        }
        let mut batch = Batch::new();
        // Those that may choose come last, to see where the others are.
        let mut waiting = Vec::from_iter(take(&mut run.to_spawn));
        waiting.sort_by_key(|&(_, (to, _))| to == Destination::Elsewhere);
        for (node, (to, not_before)) in waiting {
            match run.clock.due(not_before).then(|| choose_machine(run, node, to, &batch)).flatten() {
                Some(machine) => {
                    self.assign(run, node, machine);
                    batch.entry(machine).or_default().push(node);
                }
                None => drop(run.to_spawn.insert(node, (to, not_before))),
            }
        }
        if run.to_spawn.is_empty() {
            self.repair_backups(run, false);
        }
        // The surviving nodes remember this probe's number, so a later leader with an older record learns that it is
        // stale.
        if !batch.is_empty() && run.nodes.tally.of(Phase::Unplaced) < run.nodes.count() {
            run.probe();
        }
        // Only a replay leaves cores idle: the survivors soon wait for the nodes that catch up.
        let replay = run.nodes.tally.of(Phase::Running) > 0;
        for (machine, nodes) in batch {
            let spare = if replay { run.hosts[machine].spare_workers } else { 0 };
            for &node in &nodes {
                run.nodes.edit(node, |state| state.phase = Phase::Launching);
                let borrowed_workers = spare / nodes.len() as u32;
                // A new layout restarts every process.
                let (instance, edition, only_keeps) = (run.instance(node), run.edition(), !run.is_in_layout(node));
                run.outbox.push(Action::Spawn { machine, instance, borrowed_workers, edition, only_keeps });
            }
        }
    }

    /// Makes a process that is already running the lost node's next one.
    pub fn adopt(&mut self, run: &mut Run, Instance { node, incarnation, .. }: Instance, machine: MachineId) {
        run.to_spawn.remove(&node);
        run.assignment_mut(node).incarnation = incarnation;
        run.record.left_folders.remove(&(node, machine));
        self.assign(run, node, machine);
        run.nodes.edit(node, |state| state.phase = Phase::Launching);
    }

    fn assign(&mut self, run: &mut Run, node: NodeId, machine: MachineId) {
        let old = run.assignment_mut(node).machine.replace(machine);
        run.hosts.assign(node, old, machine);
        run.note(Change::Spawning(node, machine));
        if old != Some(machine) {
            run.record.left_folders.extend(old.map(|old| (node, old)));
            self.moved = true;
            run.note(Change::Moved);
        }
    }

    /// Gives new backups to the nodes whose copies could lie further apart, if any node has moved or `in_any_case`.
    pub fn repair_backups(&mut self, run: &mut Run, in_any_case: bool) {
        self.moved |= in_any_case;
        let home = |node| {
            let place = run.place_of(node)?;
            let host = &run.hosts[place.machine];
            Some(Home {
                place,
                drains: host.draining,
                is_slow: host.is_disk_spared,
                has_poor_link: host.has_poor_link(),
            })
        };
        let homes: Option<Vec<Home>> = run.nodes.ids().map(|node| home(node).filter(|_| self.moved)).collect();
        let Some(homes) = homes else { return };
        self.moved = false;
        // The keepers back each other up, so that the other processes can end at the next commit.
        let keepers = run.keepers();
        choose_backups(run, &homes[..keepers.into()], 0);
        if run.has_node(keepers) {
            choose_backups(run, &homes, keepers);
        }
    }
}

/// Whether the other nodes hold all that a lost one would need again.
pub(crate) fn can_replay(run: &Run) -> bool {
    run.config.replay_budget > 0 && !run.config.force_roll_back && run.nodes.tally.replay_broken == 0
}

/// Where a machine's nodes would restart if it were lost now, apart from those that only keep copies.
pub(crate) fn places_without(run: &mut Run, machine: MachineId) -> Option<Batch> {
    let (nodes, mut batch) = (run.hosts.disconnect(machine), Batch::new());
    let placed = nodes.into_iter().filter(|&node| run.is_in_layout(node)).try_for_each(|node| {
        choose_machine(run, node, Destination::Here, &batch).map(|place| batch.entry(place).or_default().push(node))
    });
    run.hosts.undo_disconnect(machine);
    placed.map(|()| batch)
}

/// Gives a machine to every node that has had none. Says whether there was a machine.
fn place_new_nodes(run: &mut Run) -> bool {
    let Some(shares) = run.hosts.shares(run.now()) else { return false };
    let homes = placement::blocks(run.layout().nodes(), &shares);
    let has_homes = !run.repairs && run.would_span_enough(&homes);
    // The keepers beyond the layout look for machines of their own. So do as many nodes as it takes to reach enough zones.
    let mut homeless = Vec::from_iter(run.layout().nodes()..run.keepers());
    let zone = |node: NodeId| run.hosts.place(homes[usize::from(node)]).zone;
    let spare = (1..run.layout().nodes()).rev().filter(|&node| zone(node) == zone(node - 1));
    homeless.extend(spare.take(run.zones_lacking(&homes).saturating_sub(homeless.len())));
    let (count, new) = (homes.len(), run.nodes.ids().filter(|&node| run.machine_of(node).is_none()));
    for node in new.filter(|&node| !run.is_reserve(node) || !run.to_spawn.contains_key(&node)).collect::<Vec<_>>() {
        let (home, mut folders) = (homes[usize::from(node) % count], run.hosts.folders_of(node));
        let has_folder_at_home = folders.clone().any(|machine| machine == home);
        let folder = folders.find(|&machine| !has_folder_at_home && run.hosts.is_connected(machine));
        let home = (has_homes && !homeless.contains(&node)).then_some(home);
        let to = folder.or(home).map_or(Destination::Elsewhere, Destination::At);
        run.to_spawn.insert(node, (to, run.now()));
    }
    true
}

/// Spreads the nodes of one `batch` over as many machines as it can.
fn choose_machine(run: &Run, node: NodeId, to: Destination, batch: &Batch) -> Option<MachineId> {
    let home = run.machine_of(node);
    let wish = match to {
        Destination::Here => home,
        Destination::At(machine) => Some(machine),
        Destination::Elsewhere => None,
    };
    if wish.is_some_and(|machine| run.hosts.is_connected(machine)) {
        return wish;
    }
    // It is soonest at work again where its save already is.
    let holders = run.assignment(node).holders.iter().filter_map(|&holder| run.machine_of(holder));
    let holders: BTreeSet<MachineId> = holders.collect();
    let backs_up = |backup: NodeId, owner: NodeId| run.assignment(owner).backups.contains(&backup);
    let partners = run.nodes.ids().filter(|&other| backs_up(other, node) || backs_up(node, other));
    let partners: BTreeSet<MachineId> = partners.filter_map(|other| run.machine_of(other)).collect();
    // Safety comes before room: if the run spans too few machines, some save has two copies on one.
    let shared = run.machines_of_keepers(|other| other != node && !run.is_reserve(other));
    let too_narrow = shared.len() < run.machines_needed();
    let lacks_zones = run.zones_lacking(&shared) > 0;
    let shared_zones = BTreeSet::from_iter(shared.iter().map(|&machine| run.hosts.place(machine).zone));
    // In its own zone it stays near its neighbours, and apart from its backups.
    let own_zone = run.place_of(node).map(|place| place.zone).filter(|zone| zone.is_named());
    // Only the program can name the tiles that are out of reach. On a machine without cores it runs no task.
    let has_to_name = run.record.save.is_some() && run.hosts.with_cores().next().is_none();
    // A keeper takes no room, so every run would choose the same machine for it. Runs with keepers draw lots instead.
    let lot = |id: MachineId| (run.keepers() > run.layout().nodes()).then(|| scramble(run.config.seed ^ id));
    // The whole run waits for a replay, so it goes to no machine whose share shows it to be slow.
    let usual_share = usual((0..run.layout().nodes()).map(|it| (!run.is_parked(it)).then(|| run.layout().share(it))));
    let is_slow = |host: &Host| {
        let shares = host.nodes.range(..run.layout().nodes()).map(|&it| run.layout().share(it));
        shares.reduce(f64::max).is_some_and(|share| share < usual_share * SLOW)
    };
    let best = run.hosts.connected().filter(|(_, host)| !host.has_no_cores || has_to_name).min_by_key(|&(id, host)| {
        let zone = run.hosts.place(id).zone;
        (
            !host.accepts_nodes(run.now()),
            Some(id) == home,
            too_narrow && shared.contains(&id),
            lacks_zones && shared_zones.contains(&zone),
            // Machines that fall silent together are given up one by one.
            run.hosts.late.contains(&id),
            (host.is_slow_to_copy(), host.is_last_resort),
            lot(id).filter(|_| !run.is_in_layout(node)),
            host.overload() >= 0,
            batch.get(&id).map_or(0, Vec::len),
            is_slow(host),
            own_zone.is_some_and(|own| own != zone),
            (host.overload(), !holders.contains(&id), partners.contains(&id), lot(id)),
        )
    });
    best.map(|(id, _)| id)
}

/// Gives the nodes from `first` on the right number of backups, among the nodes that have `homes`, and as far
/// apart as those allow. It keeps those that still serve.
fn choose_backups(run: &mut Run, homes: &[Home], first: NodeId) {
    let copies = usize::from(run.config.copies.max(2)).min(homes.len());
    let mut all: Vec<Vec<NodeId>> = run.record.nodes[..homes.len()].iter().map(|it| it.backups.clone()).collect();
    all.iter_mut().for_each(|backups| backups.retain(|&backup| usize::from(backup) < homes.len()));
    if all.iter().any(|backups| backups.len() + 1 != copies) {
        for (backups, fresh) in all.iter_mut().zip(placement::first_backups(homes, copies)) {
            let others: Vec<NodeId> = fresh.into_iter().filter(|other| !backups.contains(other)).collect();
            backups.extend(others);
            backups.truncate(copies - 1);
        }
    }
    for (node, backups) in placement::repair(homes, &all.iter().map(Vec::as_slice).collect::<Vec<_>>()) {
        all[usize::from(node)] = backups;
    }
    let earlier = Vec::from_iter(run.record.nodes[..homes.len()].iter().map(|it| it.stand_in));
    // A reshard writes to the own disk in any case, and a process beyond the keepers is about to end.
    let may_stand_in = first == 0 && !run.is_rearranging();
    let stand_ins = if may_stand_in { placement::stand_ins(homes, &all, &earlier) } else { vec![None; all.len()] };
    for (node, (backups, stand_in)) in (0..).zip(all.into_iter().zip(stand_ins)).skip(first.into()) {
        if (&run.assignment(node).backups, run.assignment(node).stand_in) != (&backups, stand_in) {
            let assignment = run.assignment_mut(node);
            (assignment.backups, assignment.stand_in) = (backups, stand_in);
            run.note(Change::NeedsBackups(node));
        }
    }
}
