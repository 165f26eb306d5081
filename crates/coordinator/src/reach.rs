//! Which machines can reach the run's. Before nodes are moved, all candidates try that at once, with large packets.
//!
//! The verdict is [`Host::is_cut_off`](crate::hosts::Host), which placement, moves and repairs all read.

mod speeds;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::time::Duration;

use ledgerline_core::NodeId;
pub use speeds::LinkSpeed;
pub(crate) use speeds::Speeds;

use crate::clock::doubled;
use crate::relocation::move_some;
use crate::run::{Change, Destination, Run};
use crate::{Action, MachineId, Time};

/// How long a machine tries to reach the others, for [`Action::Probe`].
pub const PROBE_TIME: Duration = Duration::from_secs(2);
/// How much longer its answer may take.
const ANSWER_TIME: Duration = Duration::from_millis(500);
/// The targets are up to so many of the machines that the run leaves, and as many of those that stay.
const TARGETS: usize = 3;
/// How long a verdict is good for a move.
const VERDICT_LASTS: Duration = Duration::from_secs(10);
/// Machines that are cut off are probed again after this long. It doubles up to four times.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
/// How long machines rest on which nodes met silence. It doubles each time, since each try costs the run work.
const FIRST_REST: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Reach {
    round: Option<Round>,
    rounds: u64,
    /// The machines that the last verdict covers, and when it was given.
    judged: BTreeSet<MachineId>,
    judged_at: Option<Time>,
    /// How many verdicts in a row have been too early for some machine that has just arrived.
    partial_verdicts: u32,
    /// How many verdicts in a row have found a machine cut off.
    bad_verdicts: u32,
    /// The machines on which a node heard no holder of its save, whatever a probe says, and until when that counts.
    resting: BTreeSet<MachineId>,
    rest_ends: Time,
    rests: u32,
    /// Whether an early part or a save has got no further, since the last verdict.
    copy_is_stuck: bool,
    /// A node leaves a machine for this only once. If it comes back, it needs its folder there.
    left: BTreeSet<(NodeId, MachineId)>,
}

struct Round {
    targets: Vec<MachineId>,
    /// The targets that each machine has reached, once it has answered.
    answers: BTreeMap<MachineId, Option<Vec<MachineId>>>,
    ends: Time,
}

impl Round {
    /// How many targets each machine reaches. A target that no other machine reaches says nothing of them, unless it is the only one.
    fn scores(&self) -> Option<BTreeMap<MachineId, usize>> {
        let mut live = BTreeSet::from_iter(self.answers.values().flatten().flatten());
        live.extend(self.targets.first().filter(|_| self.targets.len() == 1));
        let score = |(&machine, reached): (_, &Option<Vec<_>>)| {
            (machine, reached.as_ref().map_or(0, Vec::len) + usize::from(live.contains(&machine)))
        };
        (!live.is_empty()).then(|| self.answers.iter().map(score).collect())
    }
}

impl Reach {
    pub fn hear(&mut self, round: u64, machine: MachineId, reached: Vec<MachineId>) {
        if let Some(under_way) = self.round.as_mut().filter(|_| round == self.rounds) {
            under_way.answers.insert(machine, Some(reached));
        }
    }
}

/// Whether there is a fresh verdict on every machine that takes nodes. If not, one is on its way.
pub(crate) fn is_known(run: &mut Run) -> bool {
    // Machines that keep arriving must not put a move off for ever.
    let must_do = |at| at == run.now() && run.reach.partial_verdicts > 1;
    let is_fresh =
        run.reach.judged_at.is_some_and(|at| must_do(at) || run.now() < at + VERDICT_LASTS && covers_all(run));
    if !is_fresh {
        probe(run);
    }
    is_fresh
}

fn covers_all(run: &Run) -> bool {
    run.hosts.connected().all(|(id, host)| host.is_closed() || run.reach.judged.contains(&id))
}

/// A node has heard no holder of its save on this machine. A probe can pass where the nodes' own traffic fails.
pub(crate) fn met_silence(run: &mut Run, machine: MachineId) {
    let (now, reach) = (run.now(), &mut run.reach);
    reach.rests += u32::from(reach.resting.is_empty());
    reach.rest_ends = now + doubled(FIRST_REST, reach.rests - 1);
    reach.resting.insert(machine);
    run.hosts.set_cut_off(machine, true);
    run.clock.wake_at(now);
}

/// An early part or a save gets no copies. No node soon notices if a machine loses only large packets, so the probe must say which one to leave.
pub(crate) fn copy_is_stuck(run: &mut Run) {
    run.reach.copy_is_stuck = true;
    is_known(run);
}

/// Whether nodes are on machines that are to be emptied, and a probe may yet find them a place.
pub(crate) fn holds_up_leaving(run: &Run) -> bool {
    is_leaving(run) && (run.reach.round.is_some() || is_any_cut_off(run))
}

fn is_leaving(run: &Run) -> bool {
    run.hosts.connected().any(|(_, host)| host.is_closed() && !host.nodes.is_empty())
}

fn is_any_cut_off(run: &Run) -> bool {
    run.hosts.connected().any(|(_, host)| host.is_cut_off && !host.is_closed())
}

pub(crate) fn poll(run: &mut Run) {
    if !run.reach.resting.is_empty() && run.clock.due(run.reach.rest_ends) {
        run.reach.resting.clear();
        probe(run);
    }
    let is_over = |round: &mut Round| {
        round.answers.iter().all(|(&id, answer)| answer.is_some() || !run.hosts.is_connected(id))
            || run.clock.due(round.ends)
    };
    if let Some(round) = run.reach.round.take_if(is_over) {
        judge(run, &round);
    }
    let pause = doubled(FIRST_PAUSE, run.reach.bad_verdicts.saturating_sub(1).min(4));
    if is_any_cut_off(run) && run.clock.due(run.reach.judged_at.unwrap_or_default() + pause) {
        probe(run);
    }
}

/// Begins a round, unless one is under way.
fn probe(run: &mut Run) {
    if run.reach.round.is_some() {
        return;
    }
    // A node that has just been sent across a cut must not make its side look as good as the side with the save.
    let mut holders = BTreeSet::from_iter(run.record.nodes.iter().flat_map(|it| &it.saved_on));
    holders.retain(|&&id| run.hosts.is_connected(id) && !run.hosts[id].nodes.is_empty());
    let in_use = run.hosts.connected().filter(|(_, host)| !host.nodes.is_empty());
    let in_use = in_use.filter(|(id, _)| holders.is_empty() || holders.contains(id));
    let some = |leaves| in_use.clone().filter(move |(_, host)| host.is_closed() == leaves).take(TARGETS);
    let targets = Vec::from_iter(some(true).chain(some(false)).map(|(id, _)| id));
    let mut answers = BTreeMap::new();
    run.reach.rounds += 1;
    for (machine, _) in run.hosts.connected().filter(|(id, host)| !host.is_closed() || targets.contains(id)) {
        let targets = Vec::from_iter(targets.iter().copied().filter(|&target| target != machine));
        answers.insert(machine, targets.is_empty().then(Vec::new));
        if !targets.is_empty() {
            run.outbox.push_now(Action::Probe { machine, targets, round: run.reach.rounds });
        }
    }
    run.reach.round = Some(Round { targets, answers, ends: run.now() + PROBE_TIME + ANSWER_TIME });
    run.clock.wake_at(run.now());
}

/// A machine is cut off if it reaches no target, or fewer than another machine that takes nodes.
fn judge(run: &mut Run, round: &Round) {
    let mut scores = round.scores().unwrap_or_default();
    scores.retain(|&machine, _| run.hosts.is_connected(machine) && !run.hosts[machine].is_closed());
    let best = scores.values().copied().fold(1, usize::max);
    scores.retain(|_, score| *score < best);
    let (mut again, mut to_leave) = (Vec::new(), Vec::new());
    for &machine in round.answers.keys() {
        match (scores.get(&machine), run.hosts[machine].is_cut_off) {
            (Some(&score), true) => again.push((score, machine)),
            (Some(_), false) => run.log(format!("{} is cut off from the run's machines", run.hosts.name_of(machine))),
            (None, _) => {}
        }
        run.hosts.set_cut_off(machine, scores.contains_key(&machine) || run.reach.resting.contains(&machine));
    }
    // A repair loses no work by a move, and may be racing a notice. A run at work leaves only the worst machine, at the
    // second verdict, and only if that may be holding up a copy or a move.
    if run.repairs {
        to_leave.extend(scores.keys());
    } else if take(&mut run.reach.copy_is_stuck) || is_leaving(run) && !run.copies_are_made() {
        again.retain(|&(_, machine)| !run.hosts[machine].nodes.is_empty());
        to_leave.extend(again.into_iter().min().map(|(_, machine)| machine));
    }
    leave(run, &to_leave);
    let earlier = replace(&mut run.reach.bad_verdicts, 0);
    run.reach.bad_verdicts = if is_any_cut_off(run) { earlier + 1 } else { 0 };
    (run.reach.judged, run.reach.judged_at) = (round.answers.keys().copied().collect(), Some(run.now()));
    run.reach.partial_verdicts = if covers_all(run) { 0 } else { run.reach.partial_verdicts + 1 };
    run.note(Change::Probed);
}

fn leave(run: &mut Run, machines: &[MachineId]) {
    let places = machines.iter().flat_map(|&machine| run.hosts[machine].nodes.iter().map(move |&node| (node, machine)));
    let places = BTreeMap::from_iter(places.filter(|place| !run.reach.left.contains(place)));
    for node in move_some(run, places.keys().map(|&node| (node, Destination::Elsewhere))) {
        run.log(format!("moving {}, which is cut off", run.describe(node)));
        run.reach.left.insert((node, places[&node]));
    }
}
