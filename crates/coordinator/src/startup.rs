//! Telling spawned nodes their peers, where to begin, and their backups.

use std::collections::BTreeSet;
use std::mem::take;

use ledgerline_core::NodeId;
use ledgerline_core::control::{Order, Peer, Role, Start};

use crate::nodes::Phase;
use crate::run::{Change, Run};
use crate::{Action, Outcome, Process};

#[derive(Default)]
pub(crate) struct Startup {
    /// The running nodes that must be told their backups, which makes them copy the committed save.
    need_backups: BTreeSet<NodeId>,
    /// Whether an agent has reconnected, so that its nodes may have missed broadcasts.
    must_repeat: bool,
    /// The nodes whose understudies have taken over, which nobody has been told yet.
    taken_over: BTreeSet<NodeId>,
}

impl Startup {
    pub fn needs_backups(&mut self, node: NodeId) {
        self.need_backups.insert(node);
    }

    pub fn taken_over(&mut self, node: NodeId) {
        self.taken_over.insert(node);
    }

    pub fn repeat_orders(&mut self) {
        self.must_repeat = true;
    }

    pub fn will_repeat(&self) -> bool {
        self.must_repeat
    }

    /// Whether [`Startup::start_nodes`] has something to do.
    pub fn is_due(&self, run: &Run) -> bool {
        run.nodes.tally.of(Phase::Up) > 0 || self.must_repeat || !self.taken_over.is_empty()
    }

    /// Starts the nodes that are up. Call it once all are, so that each finds its save's holders and its peers.
    /// If they are `held`, they run no task yet.
    pub fn start_nodes(&mut self, run: &mut Run, held: bool) {
        let repeat = take(&mut self.must_repeat);
        let (taken_over, is_up) = (take(&mut self.taken_over), |run: &Run, node| run.nodes[node].phase == Phase::Up);
        let new = Vec::from_iter(run.nodes.ids().filter(|node| is_up(run, *node) || taken_over.contains(node)));
        introduce(run, &new, repeat);
        if repeat && run.record.save.is_some() {
            run.broadcast(Order::Probe(run.record.probe));
        }
        if run.record.save.is_some() && new.iter().any(|&node| is_up(run, node)) {
            run.begin();
        }
        // This comes before the starts, so that it ends no pause of theirs.
        if repeat && run.has_begun() {
            run.unpause_all();
        }
        for &node in &new {
            if is_up(run, node) {
                start(run, node, held);
            }
        }
        let has_new_backup =
            |&node: &NodeId| run.assignment(node).copies_to().any(|backup| new.binary_search(&backup).is_ok());
        self.need_backups.extend(run.nodes.ids().filter(has_new_backup));
        if repeat && run.record.nodes.iter().any(|node| node.last_understudy > node.incarnation) {
            run.broadcast(Order::Understudies(Vec::new()));
        }
        run.note(Change::Introduced);
    }

    pub fn order_backups(&mut self, run: &mut Run) {
        for node in take(&mut self.need_backups) {
            if run.nodes[node].phase == Phase::Running {
                order_backups(run, node);
            }
        }
    }
}

/// Lets the first tasks start once every node has filled its tiles.
pub(crate) fn go(run: &mut Run) {
    if !run.has_begun() && run.is_all(run.nodes.tally.ready) {
        run.record_tiles(None);
        run.begin();
        // A new leader that missed this would only say it again, so the run need not wait for the record.
        run.outbox.push_now(Action::Broadcast(run.record.epoch, Order::Go));
    }
}

/// Ends a repair once the save has all the copies that it can have, and the durable record says so. It has failed if
/// they are on too few machines. It `may_tidy` if the folders that nodes have left can't hold a better save.
pub(crate) fn end_repair(run: &mut Run, may_tidy: bool) {
    if !run.copies_are_made() || crate::reach::holds_up_leaving(run) {
        return;
    }
    if run.record.short_of_copies {
        run.outbox.record_changed();
    } else if run.outbox.is_durable() && run.parts_short() == 0 {
        // A repair makes no commit, which would delete these.
        if may_tidy {
            let unused = run.hosts.take_unused_folders();
            unused.into_iter().for_each(|(machine, node)| run.outbox.push_now(Action::Discard(machine, node)));
        }
        run.end(Outcome::Complete);
    } else if let Some(why) = run.lack_of_machines().filter(|_| run.outbox.is_durable()) {
        run.fail(why);
    }
}

/// Tells the new nodes where all are, and all where the new ones are.
pub(crate) fn introduce(run: &mut Run, new: &[NodeId], to_all: bool) {
    let peer = |node: NodeId| run.nodes[node].process.as_ref().map(Process::peer);
    let all: Vec<Peer> = run.nodes.ids().filter_map(peer).collect();
    if to_all || new.len() * 8 >= all.len() {
        return run.broadcast(Order::Peers(all));
    }
    run.broadcast(Order::Peers(new.iter().copied().filter_map(peer).collect()));
    new.iter().for_each(|&node| run.order(node, Order::Peers(all.clone())));
}

fn start(run: &mut Run, node: NodeId, held: bool) {
    run.note(Change::Started);
    if held && run.has_begun() && !run.has_unsaved_work(node) && role(run, node) == Role::Compute {
        run.pause_from_start(node);
    }
    run.order(node, Order::Start(start_of(run, node)));
    note_start(run, node);
}

/// The node's process has had its order to start.
pub(crate) fn note_start(run: &mut Run, node: NodeId) {
    let holders = run.assignment(node).holders.iter().map(|&holder| run.instance(holder)).collect();
    run.nodes.edit(node, |state| (state.phase, state.holders) = (Phase::Restoring, holders));
}

/// Where a new process of the node begins.
pub(crate) fn start_of(run: &Run, node: NodeId) -> Start {
    let assignment = run.assignment(node);
    // They are asked in turn.
    let mut holders = assignment.holders.clone();
    holders.sort_by_key(|&it| run.machine_of(it).map(|it| run.hosts[it].is_slow_to_copy()));
    Start {
        save: run.record.save,
        holders,
        walked: assignment.walked,
        tasks: assignment.tasks,
        announced: run.record.announced,
        first_reads: run.record.first_reads.clone(),
        wait_for_go: !run.has_begun(),
        lost_prefix: run.nodes[node].furthest_prefix(),
        layout: if run.record.save.is_some() { &run.record.saved_layout } else { run.layout() }.clone(),
        role: role(run, node),
    }
}

fn role(run: &Run, node: NodeId) -> Role {
    if run.repairs || !run.is_in_layout(node) || run.lacks_cores(node) {
        Role::Serve
    } else if run.is_resharding() {
        let sources = run.nodes.ids().filter(|&source| run.assignment(source).tasks > 0).collect();
        Role::Reshard { to: run.layout().clone(), sources }
    } else if run.record.is_moving {
        Role::Serve
    } else {
        Role::Compute
    }
}

fn order_backups(run: &mut Run, node: NodeId) {
    let backups = Vec::from_iter(run.assignment(node).copies_to());
    let spares_own_disk = run.assignment(node).stand_in.is_some();
    let has_part = run.has_part(node);
    run.nodes.edit(node, |state| state.short_of_copies = has_part);
    if has_part {
        for &backup in &backups {
            if !run.assignment(node).holders.contains(&backup) {
                run.assignment_mut(node).holders.push(backup);
            }
        }
    }
    // A save that was only found on the disks may lack a copy, so older ones stay until the next commit.
    if let Some(save) = run.record.save.filter(|save| save.epoch == run.record.epoch) {
        run.order(node, Order::Committed(save));
    }
    // Tickets are random, so that an answer to an earlier leader's order never matches.
    let ticket = run.draw();
    run.nodes.edit(node, |state| state.ticket = Some(ticket));
    run.order(node, Order::Backups { backups, spares_own_disk, ticket });
    run.note(Change::BackupsOrdered);
}
