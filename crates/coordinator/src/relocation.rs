//! Moving live nodes to other machines: off one that is being emptied, to spread a run over more machines or
//! zones, or to their places under another node count.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_core::NodeId;
use ledgerline_core::control::DiskFailure;

use crate::clock::doubled;
use crate::hosts::Host;
use crate::pause::Pause;
use crate::run::{Change, Destination, Run};
use crate::trouble::Trouble;
use crate::{Instance, MachineId, Time, Zone, placement, reach};

const EMPTYING: &str = "to empty that machine";
/// The reason for moves that only spread the load of backups, and the least pause after them. It doubles each time.
const EVENING: &str = "to even out the zones";
const EVENING_PAUSE: Duration = Duration::from_secs(1);

type Moves = Vec<(NodeId, Destination)>;

#[derive(Default)]
pub(crate) struct Relocation {
    /// Whether machines or assignments have changed since the last look.
    changed: bool,
    /// When the next look is due in any case, since a machine then takes nodes again.
    pardon: Option<Time>,
    /// The nodes that have been sent to their places under a new node count, and when the last ones were.
    sent: BTreeSet<NodeId>,
    sent_at: Option<Time>,
    /// Since when all nodes have run, and a look has waited for their copies.
    waits_since: Option<Time>,
    /// How often the zones have been evened out, and when that may next be done.
    evenings: u32,
    evens_from: Time,
    /// Since when moves that empty no machine have waited for a last save.
    saves_since: Option<Time>,
    /// Whether nodes start paused, and since when all have been running meanwhile.
    holds_starts: bool,
    holds_since: Option<Time>,
    /// Whether it has emptied a machine although too few others were left for a save.
    has_narrowed: bool,
    /// Copies of the committed save that keep failing.
    trouble: Option<Trouble>,
    /// The processes that can't make those copies, because their own disks fail them.
    damaged: BTreeSet<Instance>,
}

impl Relocation {
    pub fn look_again(&mut self) {
        self.changed = true;
    }

    /// Whether a node that starts now must run no task yet, because it may be about to move.
    pub fn holds_starts(&self) -> bool {
        self.holds_starts
    }

    /// Before the first save with another node count or on other machines, spreads the nodes over the machines as a new
    /// run's would be. Says whether the save may go ahead.
    pub fn prepare_reshard(&mut self, run: &mut Run) -> bool {
        let keeps_count = run.record.saved_layout.nodes() == run.layout().nodes();
        if keeps_count && !run.record.is_moving {
            (self.sent, self.sent_at) = (BTreeSet::new(), None);
            return true;
        }
        let have_arrived = self.send_to_places(run);
        if have_arrived && run.record.is_moving {
            // Until now the nodes have only kept and copied the save.
            if !run.is_resharding() {
                run.restart_all();
            }
            run.record.is_moving = false;
            run.outbox.record_changed();
        }
        have_arrived
    }

    fn send_to_places(&mut self, run: &mut Run) -> bool {
        let Some(shares) = run.hosts.shares(run.now()).filter(|_| run.nodes.all_running()) else { return false };
        let is_due = |&(node, home): &(NodeId, _)| {
            run.machine_of(node) != Some(home)
                && !run.hosts[home].is_disk_spared
                && !self.sent.contains(&node)
                && run.has_elsewhere(node)
        };
        let homes = placement::blocks(run.layout().nodes(), &shares);
        // Some of the allotted machines are lost, so `poll` finds others.
        if !run.would_span_enough(&homes) {
            return true;
        }
        let moves: Vec<_> = (0..).zip(homes).filter(is_due).collect();
        // Copies that can't be made must not hold the run up for ever.
        let limit = *self.sent_at.get_or_insert(run.now()) + run.config.stall_timeout;
        if moves.is_empty() || run.clock.due(limit) {
            return true;
        }
        if reach::is_known(run) && run.copies_are_made() {
            self.sent.extend(move_some(run, moves.into_iter().map(|(node, home)| (node, Destination::At(home)))));
            self.sent_at = Some(run.now());
        }
        false
    }

    /// Empties the machines that are to be left, and then spreads a run that spans too few, or is uneven over its zones. A
    /// move takes a disk out of reach for a while, so it waits until all copies are made. It also waits for a
    /// [last save](crate::pause), though for no more than `patience`.
    pub fn poll(&mut self, run: &mut Run, patience: Duration) {
        // Zones also come into use as their machines stop being avoided.
        self.changed |= !run.to_pause.is_empty() || !run.returning.is_empty() || !run.is_spread();
        self.changed |= self.pardon.is_some_and(|time| run.clock.due(time));
        let may_move = run.copies_are_made() || self.has_waited_in_vain(run);
        if run.copies_are_made() {
            (self.trouble, self.damaged) = Default::default();
        }
        let waited_since = self.waits_since.take_if(|_| may_move);
        self.holds_starts = self.is_about_to_spread(run, patience);
        if !self.changed {
            return;
        }
        self.changed = !may_move || run.all_computed();
        self.pardon = run.hosts.next_pardon(run.now()).inspect(|&time| run.clock.wake_at(time));
        let (moves, why) = self.moves(run, may_move);
        let awaits_probe = !moves.is_empty() && !reach::is_known(run);
        self.waits_since = self.waits_since.or(waited_since.filter(|_| awaits_probe));
        let may_move = may_move
            && !awaits_probe
            && !(why == EMPTYING && (awaits_machine(run, &moves) || awaits_confirmation(run, &moves)));
        self.changed |= !may_move;
        let narrows = why == EMPTYING && would_leave_too_few(run, &moves);
        let saving = self.saving_first(run, &moves, patience);
        let moves =
            moves.into_iter().filter(|(node, _)| !saving.contains(node) || run.nodes[*node].pause == Pause::Saved);
        let moved = if may_move { move_some(run, Vec::from_iter(moves)) } else { BTreeSet::new() };
        for &node in &moved {
            run.log(format!("moving {} {why}", run.describe(node)));
        }
        if !moved.is_empty() {
            run.returning.clear();
            self.has_narrowed |= narrows;
        }
        if why == EVENING && !moved.is_empty() {
            (self.evens_from, self.evenings) =
                (run.now() + doubled(EVENING_PAUSE, self.evenings.min(8)), self.evenings + 1);
        }
        if run.halt.is_none() {
            let mut paused = &saving - &moved;
            paused.extend(run.with_pause(Pause::Saved).into_iter().filter(|_| self.holds_starts));
            run.want_paused(paused);
        }
    }

    /// Whether the run is on too few machines to save, and another is there or has yet to dial this leader. No last save can
    /// come before the move to that one, so work that is begun now would be redone. The move waits for the copies, but
    /// running nodes wait for it for no more than `patience`.
    fn is_about_to_spread(&mut self, run: &mut Run, patience: Duration) -> bool {
        let since = self.holds_since.take();
        if !self.changed || run.halt.is_some() {
            return false;
        }
        let in_use = run.machines_of_keepers(|_| true);
        let is_about_to = in_use.len() < run.machines_needed()
            && (run.hosts.connected().any(|(id, host)| !in_use.contains(&id) && host.accepts_nodes(run.now()))
                || run.hosts.expects_any() && !run.clock.due(run.taken_on + run.config.patience));
        self.holds_since = (is_about_to && run.nodes.all_running()).then(|| since.unwrap_or(run.now()));
        is_about_to && self.holds_since.is_none_or(|since| !run.clock.due(since + patience))
    }

    /// The most pressing kind of moves, and its reason. A run that is about to halt makes only those that its save needs.
    fn moves(&mut self, run: &mut Run, may_move: bool) -> (Moves, &'static str) {
        let goes_on = !run.all_computed() && run.halt.is_none();
        let mut returning = std::mem::take(&mut run.returning);
        let off_machines = if goes_on { leaving(run) } else { Vec::new() };
        if !off_machines.is_empty() {
            return (off_machines, EMPTYING);
        }
        let is_needed = goes_on || !run.all_computed() && !run.is_spread_where_it_is();
        let for_copies = if is_needed { self.spreading(run, may_move) } else { Vec::new() };
        if !for_copies.is_empty() || !goes_on {
            return (for_copies, "to keep the copies apart");
        }
        returning.retain(|&(node, to)| {
            run.has_node(node) && run.machine_of(node) != Some(to) && run.hosts[to].accepts_nodes(run.now())
        });
        if !returning.is_empty() {
            run.returning.clone_from(&returning);
            return (to_machines(returning), "to a machine with free cores");
        }
        (if run.now() >= self.evens_from { evening(run) } else { Vec::new() }, EVENING)
    }

    /// Those of the nodes to be moved that are to pause for a last save. One on a machine in trouble doesn't wait for that.
    fn saving_first(&mut self, run: &mut Run, moves: &Moves, patience: Duration) -> BTreeSet<NodeId> {
        let since = self.saves_since.take().unwrap_or(run.now());
        if moves.is_empty() || !run.can_save_last() || run.nodes.all_running() && !run.is_spread_where_it_is() {
            return BTreeSet::new();
        }
        let waits = |&(node, _): &(NodeId, Destination)| {
            let host = Some(&run.hosts[run.machine_of(node)?]).filter(|host| !host.evacuating)?;
            let until = if host.draining { host.saves_until } else { *self.saves_since.insert(since) + patience };
            // A process that only keeps copies waits too, since the run may be unable to save once it has moved.
            (node < run.keepers() && (run.nodes[node].pause == Pause::Saved || !run.clock.due(until))).then_some(node)
        };
        moves.iter().filter_map(waits).collect()
    }

    /// The moves that take a run to more machines or zones, if its copies need those.
    fn spreading(&mut self, run: &mut Run, may_move: bool) -> Moves {
        let in_use = run.machines_of_keepers(|node| !run.is_reserve(node));
        let mut leaving = Vec::new();
        if in_use.len() < run.machines_needed() {
            let vacant = run.hosts.connected().filter(|(id, _)| may_move && !in_use.contains(id));
            let vacant = vacant.filter(|(_, host)| !host.is_closed() && !host.is_cut_off && !host.is_shunned);
            let next_retry = vacant.clone().map(|(id, host)| (host.retry_at, id)).min();
            if vacant.map(|(_, host)| host).any(|host| host.accepts_nodes(run.now())) {
                leaving = half_of_fullest(run);
                let would_redo = leaving.iter().any(|&node| run.has_unsaved_work(node)) && run.can_save_last();
                if self.has_narrowed
                    && would_redo
                    && run.reserves == 0
                    && usize::from(run.scouts) < run.machines_needed()
                {
                    run.scouts += 1;
                    run.grow_to(run.keepers());
                    run.note(Change::Resized);
                    return Vec::new();
                }
            } else if let Some((time, machine)) = next_retry {
                // The run can't save, which is worse than more trouble with an avoided machine.
                self.changed = true;
                if run.clock.due(time) {
                    run.hosts.retry(machine);
                    return self.spreading(run, may_move);
                }
            }
        } else if run.scouts > 0 {
            return following_scouts(run, may_move);
        } else if run.zones_lacking(&in_use) > 0 {
            leaving.extend(keepers_by_zone(run).into_values().max_by_key(Vec::len).and_then(|mut nodes| nodes.pop()));
        } else if let Some((time, machine)) = next_zone_to_try(run, &in_use) {
            // Without that zone, the loss of another could take all saved work.
            self.pardon = Some(self.pardon.map_or(time, |pardon| pardon.min(time)));
            if run.clock.due(time) {
                run.hosts.retry(machine);
                return self.spreading(run, may_move);
            }
        }
        leaving.into_iter().map(|node| (node, Destination::Elsewhere)).collect()
    }

    /// A copy whose source has rotted is mended only by the next save, which may need the move. If the run can't
    /// save and only such copies are lacking, their owners get a short while to mend their disks. Other copies may just be slow.
    fn has_waited_in_vain(&mut self, run: &mut Run) -> bool {
        let waits = self.changed && run.nodes.all_running() && !run.repairs;
        self.waits_since = waits.then(|| self.waits_since.unwrap_or(run.now()));
        let Some(since) = self.waits_since else { return false };
        let is_done = |node| !run.nodes[node].short_of_copies || self.damaged.contains(&run.instance(node));
        let is_stuck = !self.damaged.is_empty() && !run.is_spread() && run.nodes.ids().all(is_done);
        run.clock.due(since + if is_stuck { run.config.patience } else { run.config.stall_timeout })
    }

    /// An `owner` has failed to copy the committed save to a backup. It mends its own disk by itself.
    pub fn copy_failed(&mut self, run: &mut Run, owner: NodeId, failure: &DiskFailure) {
        if failure.disk == owner {
            self.damaged.insert(run.instance(owner));
        }
        let is_owed =
            run.nodes[owner].short_of_copies && run.assignment(owner).copies_to().any(|it| it == failure.disk);
        if is_owed && run.nodes.all_running() && !run.all_computed() {
            let trouble = self.trouble.get_or_insert_with(|| Trouble::new(run, failure));
            trouble.note(run, owner, failure);
            trouble.copy_failed(run, failure);
        }
    }
}

/// An avoided machine whose zone the copies lack, and when it is tried again. One that is known to be unwell still is not.
fn next_zone_to_try(run: &Run, in_use: &BTreeSet<MachineId>) -> Option<(Time, MachineId)> {
    let zones = BTreeSet::from_iter(in_use.iter().map(|&machine| run.hosts.place(machine).zone));
    let lacks = |id| zones.len() < run.machines_needed() && !zones.contains(&run.hosts.place(id).zone);
    let is_well = |host: &Host| !host.is_closed() && !host.is_cut_off && host.ailment.is_none();
    let avoided = run.hosts.connected().filter(|&(id, host)| lacks(id) && is_well(host) && host.is_avoided(run.now()));
    avoided.map(|(id, host)| (host.retry_at, id)).min()
}

/// The moves off machines that are to be emptied. Reserves find their own.
fn leaving(run: &Run) -> Moves {
    let emptied = run.hosts.iter().filter(|(_, host)| host.is_closed() || host.evacuating);
    let nodes = emptied.flat_map(|(_, host)| &host.nodes).copied().filter(|&node| run.has_elsewhere(node));
    nodes.filter(|&node| !run.is_reserve(node)).map(|node| (node, Destination::Elsewhere)).collect()
}

/// The moves to a machine that the run needs, and has only a scout on. Once there are none, the next commit ends the scouts.
fn following_scouts(run: &mut Run, may_move: bool) -> Moves {
    let settled = run.machines_of_keepers(|node| node < run.own_keepers());
    if settled.len() < run.machines_needed() {
        let mut scouted = (&run.machines_of_keepers(|node| !run.is_reserve(node)) - &settled).into_iter();
        let Some(to) = scouted.find(|&machine| run.hosts[machine].accepts_nodes(run.now())) else { return Vec::new() };
        return half_of_fullest(run).into_iter().map(|node| (node, Destination::At(to))).collect();
    }
    if may_move {
        run.scouts = 0;
        run.note(Change::Resized);
    }
    Vec::new()
}

/// Every other one of the fullest machine's nodes. If some have no unsaved work, it takes only those.
fn half_of_fullest(run: &Run) -> Vec<NodeId> {
    let keepers = run.hosts.connected().map(|(_, host)| host.nodes.range(..run.own_keepers()));
    let nodes = Vec::from_iter(keepers.max_by_key(|nodes| nodes.clone().count()).into_iter().flatten().copied());
    let all_lose = nodes.iter().all(|&node| run.has_unsaved_work(node));
    let in_turn = nodes.iter().skip(1).step_by(2).chain(nodes.iter().step_by(2)).copied();
    in_turn.filter(|&node| all_lose || !run.has_unsaved_work(node)).take(nodes.len() / 2).collect()
}

/// Whether these moves would leave the run on too few machines to save, while another machine has yet to dial this leader.
/// The nodes would then have to move a second time, with no last save. That costs a repair nothing, and it would end meanwhile.
fn awaits_machine(run: &mut Run, moves: &Moves) -> bool {
    let left = moves.iter().filter_map(|&(node, _)| run.machine_of(node));
    let until = left.map(|machine| run.hosts[machine].saves_until).fold(run.taken_on + run.config.patience, Time::min);
    !run.repairs && would_leave_too_few(run, moves) && run.hosts.expects_any() && !run.clock.due(until)
}

/// Whether these moves would leave the run on too few machines, and its last save is about to be called saved. It never
/// would be afterwards.
fn awaits_confirmation(run: &mut Run, moves: &Moves) -> bool {
    let left = moves.iter().filter_map(|&(node, _)| run.machine_of(node));
    let until = left.map(|machine| run.hosts[machine].saves_until).min().unwrap_or_default();
    let is_about_to = run.record.tasks_in_save() > run.record.tasks_saved && !run.repairs && !run.is_resharding();
    is_about_to
        && would_leave_too_few(run, moves)
        && run.parts_short() == 0
        && run.has_all_parts()
        && !run.clock.due(until)
}

fn would_leave_too_few(run: &Run, moves: &Moves) -> bool {
    let mut usable = run.machines_of_keepers(|node| moves.iter().all(|&(moved, _)| moved != node));
    usable.extend(run.hosts.iter().filter(|(_, host)| host.accepts_nodes(run.now())).map(|(id, _)| id));
    usable.len() < run.machines_needed()
}

fn keepers_by_zone(run: &Run) -> BTreeMap<Zone, Vec<NodeId>> {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    for (node, place) in
        (0..run.keepers()).filter(|&node| !run.is_reserve(node)).filter_map(|node| Some((node, run.place_of(node)?)))
    {
        zones.entry(place.zone).or_default().push(node);
    }
    zones
}

/// The moves out of a zone that has so many of the nodes that the others' disks carry over twice their share of backups.
/// They go only to free cores, and only until the zone has its share.
fn evening(run: &Run) -> Moves {
    let (all, zones) = (usize::from(run.keepers()), run.spread_needed().zones);
    let is_too_large = |(zone, nodes): &(Zone, Vec<NodeId>)| {
        zone.is_named() && nodes.len() * zones.saturating_sub(1) > 2 * (all - nodes.len())
    };
    let large = keepers_by_zone(run).into_iter().find(is_too_large).filter(|_| run.can_save_last() && run.is_spread());
    let Some((zone, nodes)) = large else { return Vec::new() };
    let places = run.hosts.free_places(run.now()).filter(|&machine| run.hosts.place(machine).zone != zone);
    let mut moves = Vec::from_iter(nodes.into_iter().skip(all.div_ceil(zones)).rev().zip(places));
    while !run.would_span_after(&moves) && moves.pop().is_some() {}
    to_machines(moves)
}

fn to_machines(moves: Vec<(NodeId, MachineId)>) -> Moves {
    moves.into_iter().map(|(node, machine)| (node, Destination::At(machine))).collect()
}

/// Makes as many of these moves as it can without taking two copies of one save out of reach, and returns those.
pub(crate) fn move_some(run: &mut Run, moves: impl IntoIterator<Item = (NodeId, Destination)>) -> BTreeSet<NodeId> {
    let (mut moved, mut stay) = (BTreeSet::new(), BTreeSet::new());
    for (node, to) in moves {
        let backups = Vec::from_iter(run.assignment(node).copies_to());
        let is_safe =
            run.record.save.is_none() || !stay.contains(&node) && !backups.iter().any(|backup| moved.contains(backup));
        if is_safe && run.has_elsewhere(node) {
            moved.insert(node);
            stay.extend(backups);
            run.restart(node, to);
        }
    }
    moved
}

pub(crate) fn move_on_request(run: &mut Run, node: NodeId) {
    let name = run.describe(node);
    if run.has_elsewhere(node) {
        run.log(format!("moving {name}"));
        run.restart(node, Destination::Elsewhere);
    } else {
        run.log(format!("{name} stays: it has no other machine to go to, or no backup to restore from"));
    }
}
