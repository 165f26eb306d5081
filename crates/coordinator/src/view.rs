//! A run as people see it.

use std::net::SocketAddr;
use std::path::PathBuf;

use ledgerline_core::control::{Counters, Readout, WalkEnd};
use ledgerline_core::{Edition, Incarnation, NodeId, TileId};
use serde::{Deserialize, Serialize};

use crate::collection::Collection;
use crate::nodes::Phase;
use crate::record::add_counters;
use crate::run::Run;
use crate::saves::Saves;
use crate::stall::Stall;
use crate::walks::fraction;
use crate::{MachineId, Outcome};

/// Where a run stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Its nodes are coming up for the first time.
    #[default]
    Starting,
    /// All its nodes are at work.
    Running,
    /// Some are being restarted, or the tiles are being dealt out anew.
    Recovering,
    /// It waits for tiles that are out of reach.
    Stalled,
    /// Its results are safe.
    Complete,
    /// It failed or was cancelled.
    Failed,
}

/// Everything that `status` and the final report say. As JSON, it is the output of `status --json`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct View {
    /// Where the run stands.
    pub state: State,
    /// Tasks finished so far. It falls when work is lost.
    pub tasks_done: u64,
    /// Tasks in the newest committed save. It never falls.
    pub tasks_saved: u64,
    /// The names of the tiles that are out of reach.
    pub missing_tiles: Vec<String>,
    /// Why the run is stalled, can't save, or failed.
    pub error: Option<String>,
    /// Whether that error is of saves that fail, and not of one that is merely late. Only the coordinator's own driver hears it.
    #[serde(skip)]
    pub can_not_save: bool,
    /// How far the program says that it has got, from 0 to 1.
    pub progress: Option<f64>,
    /// The list's size and hash, once a node has walked to its end.
    pub walk: Option<WalkEnd>,
    /// Sums and peaks over all nodes, with what lost ones last reported.
    pub counters: Counters,
    /// Saves committed.
    pub saves: u64,
    /// How long the last save took, from its announcement to the last acknowledgement.
    pub save_seconds: Option<f64>,
    /// How many times lost work was taken over or restarted.
    pub recoveries: u64,
    /// How many of those restarted every node.
    pub roll_backs: u64,
    /// How many nodes' parts of the committed save are not known to be on enough machines.
    pub short_of_copies: u32,
    /// From the moment that all nodes were ready until the last task ended, or until now. It adds up over resumes.
    pub run_seconds: f64,
    /// The node that most others wait for, directly or through others.
    pub straggler: Option<NodeId>,
    /// The machines that run a node, or hold a folder that is still needed.
    pub machines: Vec<MachineId>,
    /// The nodes, in order, and then any processes that only keep copies.
    pub nodes: Vec<NodeView>,
    /// How many times the tiles were dealt out anew, for another node count or other shares.
    #[serde(default)]
    pub reshards: u64,
    /// How many times the shares have changed since then with no restart.
    #[serde(default)]
    pub shifts: u64,
    /// What the program has shown.
    #[serde(default)]
    pub readout: Readout,
    /// Tasks that were saved already when the run was last resumed.
    #[serde(default)]
    pub tasks_resumed: u64,
    /// The time in all that the run took before it was last resumed.
    #[serde(default)]
    pub earlier_seconds: f64,
    /// Its mean pace since then, with stalls, recoveries and redone work left out.
    #[serde(default)]
    pub seconds_a_task: Option<f64>,
    /// The edition of the rules that it computes by. Releases before 0.7 named none.
    #[serde(default)]
    pub rules_edition: Option<Edition>,
    /// If it is a repair that waits for a missing part: the draining machines whose own parts are all on others too.
    #[serde(skip)]
    pub handed_on: Vec<MachineId>,
}

impl View {
    /// How far the run has got, from 0 to 1, if that is known.
    pub fn fraction(&self) -> Option<f64> {
        fraction(self.walk, self.tasks_done, self.progress)
    }

    /// How long the rest would take at the run's pace, while it is running and has a pace.
    pub fn seconds_left(&self) -> Option<f64> {
        let done = self.fraction().filter(|_| self.state == State::Running)?;
        let tasks_left = (done > 0.0).then(|| self.tasks_done as f64 * (1.0 - done).max(0.0) / done)?;
        Some(tasks_left * self.seconds_a_task?)
    }
}

/// One node as people see it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeView {
    /// Its number.
    pub node: NodeId,
    /// Its process id, while it has a process.
    pub pid: Option<u32>,
    /// Its machine's name.
    pub machine: Option<String>,
    /// Its disk, or its last one while it restarts.
    pub dir: Option<PathBuf>,
    /// Where it listens, while it has a process.
    pub address: Option<SocketAddr>,
    /// The nodes that back it up.
    pub backups: Vec<NodeId>,
    /// It is 0 at first, and rises with each restart.
    pub incarnation: Incarnation,
    /// Where it stands. `Complete` means that its last task has finished.
    pub state: State,
    /// Its current incarnation's counters.
    pub counters: Counters,
    /// The first few tiles that it waits for, with their owners.
    pub waits_for: Vec<(NodeId, TileId)>,
    /// How many nodes wait for it, directly or through others, while it waits for nobody.
    pub waited_for_by: u32,
    /// Whether the save in progress waits for it.
    pub saving: bool,
    /// Its share of the tiles, as a part of the largest, if the shares are not all equal.
    #[serde(default)]
    pub share: Option<f64>,
}

/// The run as it stands, but for its time and its missing tiles. `stalled` says why it is stalled, if it is.
pub(crate) fn of(run: &Run, saves: &Saves, stall: &Stall, collection: &Collection, stalled: Option<String>) -> View {
    let complete_list = collection.complete_list(run);
    let waited_for_by = waited_for_by(run);
    let nodes: Vec<NodeView> =
        run.nodes.ids().zip(&waited_for_by).map(|(node, &by)| node_view(run, saves, stall, node, by)).collect();
    let mut counters = Counters { tasks_done: run.nodes.tally.tasks_done, ..run.record.retired };
    nodes.iter().for_each(|node| add_counters(&mut counters, &node.counters));
    let (state, error) = state(run, saves, stalled);
    if let Some(end) = complete_list {
        // A node may have been lost after its part was taken.
        counters.tasks_done = end.tasks;
    }
    let copies_wait = run.record.save.is_some() && !run.copies_are_made();
    let mut machines: Vec<MachineId> = run.record.nodes.iter().filter_map(|assignment| assignment.machine).collect();
    machines.extend(run.hosts.with_folders().filter(|_| copies_wait));
    machines.extend(run.leavers.awaited().map(|(_, machine)| machine));
    machines.sort_unstable();
    machines.dedup();
    let draining = run.hosts.connected().filter(|(_, host)| host.draining && run.repairs && state == State::Stalled);
    View {
        handed_on: draining.map(|(machine, _)| machine).filter(|&machine| run.has_handed_on(machine)).collect(),
        state,
        tasks_done: counters.tasks_done.max(run.outbox.tasks_saved),
        tasks_saved: run.outbox.tasks_saved,
        missing_tiles: Vec::new(),
        error,
        can_not_save: run.lack_of_machines().is_some() || saves.has_trouble(),
        progress: run.progress(),
        walk: complete_list.or(run.walks.end()),
        counters,
        saves: run.record.saves,
        save_seconds: saves.last_duration().map(|cost| cost.as_secs_f64()),
        recoveries: run.record.recoveries,
        roll_backs: run.record.roll_backs,
        short_of_copies: run.parts_short() as u32,
        run_seconds: 0.0,
        straggler: nodes
            .iter()
            .filter(|node| node.waited_for_by > 0)
            .max_by_key(|node| node.waited_for_by)
            .map(|node| node.node),
        machines,
        reshards: run.record.reshards,
        shifts: run.layout().shifts().len() as u64,
        readout: run.readout.clone(),
        tasks_resumed: run.record.tasks_resumed,
        earlier_seconds: run.record.times.earlier_total.as_secs_f64(),
        rules_edition: Some(run.edition()),
        seconds_a_task: run.record.times.seconds_a_task(),
        nodes,
    }
}

fn state(run: &Run, saves: &Saves, stalled: Option<String>) -> (State, Option<String>) {
    let lack = run.lack_of_machines().filter(|_| run.nodes.all_running());
    let trouble = lack.as_ref().map(|why| format!("no save is made: {why}")).or_else(|| saves.error(run));
    match (run.outcome(), stalled) {
        (Some(Outcome::Complete), _) => (State::Complete, None),
        (Some(Outcome::Cancelled), _) => (State::Failed, Some("the run was cancelled".into())),
        (Some(Outcome::Failed { error, .. }), _) => (State::Failed, Some(error.clone())),
        (None, Some(why)) => (State::Stalled, Some(why)),
        (None, None) if !run.has_begun() => (State::Starting, None),
        (None, None) if run.nodes.all_running() && !run.is_rearranging() => (State::Running, trouble),
        (None, None) => (State::Recovering, trouble),
    }
}

fn node_view(run: &Run, saves: &Saves, stall: &Stall, node: NodeId, waited_for_by: u32) -> NodeView {
    let (current, assignment) = (&run.nodes[node], run.assignment(node));
    let state = match current.phase {
        _ if stall.lacks(node) => State::Stalled,
        Phase::Running if current.computed => State::Complete,
        _ if !run.has_begun() => State::Starting,
        Phase::Running if !run.is_rearranging() => State::Running,
        _ => State::Recovering,
    };
    NodeView {
        node,
        pid: current.process.as_ref().map(|process| process.pid),
        machine: assignment.machine.map(|machine| run.hosts.name_of(machine)),
        dir: current.dir.clone(),
        address: current.process.as_ref().map(|process| process.address),
        backups: assignment.copies_to().collect(),
        incarnation: assignment.incarnation,
        state,
        counters: current.status.counters,
        waits_for: current.status.waits_for.clone(),
        waited_for_by,
        saving: saves.waits_for(node) && run.is_in_layout(node),
        share: (!run.layout().is_equal()).then(|| run.layout().share(node)),
    }
}

/// For each node that waits for nobody, how many nodes' chains of waiting end at it.
fn waited_for_by(run: &Run) -> Vec<u32> {
    let mut waiters = vec![Vec::new(); run.record.nodes.len()];
    for node in run.nodes.ids() {
        if let Some(&(owner, _)) = run.nodes[node].status.waits_for.first() {
            waiters[usize::from(owner)].push(node);
        }
    }
    let count = |root: NodeId| {
        let (mut open, mut count) = (vec![root], 0);
        while let Some(node) = open.pop() {
            open.extend(&waiters[usize::from(node)]);
            count += waiters[usize::from(node)].len() as u32;
        }
        count
    };
    run.nodes.ids().map(|node| if run.nodes[node].status.waits_for.is_empty() { count(node) } else { 0 }).collect()
}
