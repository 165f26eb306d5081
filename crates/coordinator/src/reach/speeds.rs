//! How fast the machines' links are. They are timed only while something holds the run up.
//!
//! A link is sick if the run fills it, and the usual link is far faster. So neither a machine with much to send nor a
//! cluster of slow links is suspect.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{ANSWER_TIME, PROBE_TIME};
use crate::clock::doubled;
use crate::run::Run;
use crate::saves::Saves;
use crate::text::rate;
use crate::{Action, Ailment, MachineId, Time};

/// How often the run's load is looked at in `Config::patience`.
const LOOKS: u32 = 6;
/// Workers that are in kernels for this part of the time wait for nothing worth finding.
const FULL_LOAD: f64 = 0.9;
/// Links are timed again sooner if the load falls to this part of what it has been.
const FALLEN: f64 = 0.6;
/// Each machine exchanges bytes with this many others. One of them may be slow itself.
const PARTNERS: usize = 2;
/// It sends each what the busiest machine sends in this time, within these bounds.
const WORTH: Duration = Duration::from_millis(125);
const BYTES: (u64, u64) = (256 << 10, 64 << 20);
/// While some link is under half as fast as the usual one, they are timed again with four times the bytes, so often in all.
const ROUNDS: u32 = 3;
/// From the second round on, a link is sick if it is this many times slower, and the run uses this part of it.
const TIMES_SLOWER: u64 = 5;
const FILLED: f64 = 0.4;

/// What a machine has measured of its link, in bytes a second and in the busier direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkSpeed {
    /// What it was carrying before it was timed.
    pub used: u64,
    /// What it has carried while it was timed.
    pub least: u64,
    /// The same without the time in which its agent had no core.
    pub most: u64,
}

/// The counters of all nodes at one time.
struct Sample {
    at: Time,
    busy_micros: u64,
    sent: BTreeMap<MachineId, u64>,
}

struct Round {
    /// Each machine's speed, once it has answered.
    answers: BTreeMap<MachineId, Option<Option<LinkSpeed>>>,
    ends: Time,
    bytes: u64,
    /// How many rounds came just before it, with each machine's best in them.
    earlier: u32,
    best: BTreeMap<MachineId, LinkSpeed>,
}

#[derive(Default)]
pub(crate) struct Speeds {
    sample: Option<Sample>,
    round: Option<Round>,
    rounds: u64,
    /// When the links were last timed, how often in vain, and the highest load since.
    timed_at: Option<Time>,
    in_vain: u32,
    load: f64,
    /// Whether some link was then far slower than the usual one, or gave no figure, and yet was not found sick.
    has_doubt: bool,
}

impl Speeds {
    pub fn hear(&mut self, round: u64, machine: MachineId, speed: Option<LinkSpeed>) {
        if let Some(under_way) = self.round.as_mut().filter(|_| round == self.rounds) {
            under_way.answers.insert(machine, Some(speed));
        }
    }

    /// Whether a verdict is on its way.
    pub fn is_timing(&self, run: &Run) -> bool {
        self.round.is_some() || self.must_settle_doubt(run)
    }

    /// A repair that races a notice has no time to wait for the next turn, and would meanwhile move nodes behind that link.
    fn must_settle_doubt(&self, run: &Run) -> bool {
        let is_early = |since| run.now() < since + run.config.patience * 2;
        self.has_doubt && run.lags_since().is_some_and(is_early) && is_racing(run)
    }

    /// Its counters begin again.
    pub fn node_restarted(&mut self) {
        self.sample = None;
    }

    pub fn poll(&mut self, run: &mut Run, saves: &Saves) {
        if let Some(round) = &self.round {
            let has_answered = |(&id, answer): (_, &Option<_>)| answer.is_some() || !run.hosts.is_connected(id);
            if (round.answers.iter().all(has_answered) || run.clock.due(round.ends))
                && let Some(round) = self.round.take()
            {
                self.judge(run, round);
                if is_racing(run) {
                    run.clock.wake_at(run.now());
                }
            }
            return;
        }
        // While restores or copies lag, they are timed whenever that has lasted twice as long.
        if let Some(since) = run.lags_since().filter(|_| run.hosts.late.is_empty() && in_use(run).len() > PARTNERS)
            && self.timed_at.is_none_or(|at| {
                let soon = self.must_settle_doubt(run).then(|| at + run.config.patience / LOOKS);
                run.clock.due(soon.unwrap_or(since + at.saturating_sub(since) * 2))
            })
        {
            self.timed_at = Some(run.now());
            return self.begin(run, 0, 0, BTreeMap::new());
        }
        let computes = !run.repairs && run.has_begun() && run.nodes.all_running() && !run.all_computed();
        if !computes || !run.config.balance || !run.hosts.late.is_empty() || saves.awaits_replay(run.now()) {
            return self.sample = None;
        }
        let window = run.config.patience / LOOKS;
        // Statuses stop coming if a save or a tile is all that is left to wait for.
        let next = self.sample.as_ref().map(|sample| sample.at + window).filter(|&next| run.now() < next);
        if saves.is_under_way() || run.nodes.tally.in_flight != 0 {
            run.clock.wake_at(next.unwrap_or(run.now() + window));
        }
        if next.is_some() {
            return;
        }
        let Some(before) = self.sample.replace(Sample::of(run)) else { return };
        if let Some(bytes) = self.bytes_to_time_with(run, saves, &before) {
            (self.timed_at, self.load) = (Some(run.now()), 0.0);
            self.begin(run, bytes, 0, BTreeMap::new());
        }
    }

    /// Nothing, unless the run has been held up since `before`, and the links have not been timed lately.
    fn bytes_to_time_with(&mut self, run: &Run, saves: &Saves, before: &Sample) -> Option<u64> {
        let (sample, patience) =
            (self.sample.as_ref().filter(|it| it.sent.len() > 1 && in_use(run).len() > PARTNERS)?, run.config.patience);
        let seconds = (sample.at - before.at).as_secs_f64();
        let sent = |(machine, now): (_, &u64)| now.saturating_sub(*before.sent.get(machine).unwrap_or(now));
        let most_sent = sample.sent.iter().map(sent).max().unwrap_or(0);
        let at_work = (0..run.layout().nodes()).filter(|&node| !run.is_parked(node)).count().max(1);
        let capacity = seconds * 1e6 * at_work as f64 * f64::from(run.config.workers);
        let load = sample.busy_micros.saturating_sub(before.busy_micros) as f64 / capacity;
        self.load = self.load.max(load);
        // A machine's cores go with its link, so the run must be losing more than those.
        let has_traffic = most_sent > 0 || run.nodes.tally.in_flight != 0;
        let waits = has_traffic && load < FULL_LOAD * (1.0 - 1.0 / sample.sent.len() as f64);
        let lags =
            saves.lag(run).is_some_and(|lag| lag >= patience / 4 && lag * 8 >= run.record.ran_for.unwrap_or_default());
        let is_new = lags || load < self.load * FALLEN || self.has_doubt;
        let pause = doubled(patience, if is_new { self.in_vain / 3 } else { self.in_vain }.min(6));
        let is_due = self.timed_at.is_none_or(|at| run.now() >= at + pause);
        ((waits || lags) && is_due).then(|| (most_sent as f64 / seconds * WORTH.as_secs_f64()) as u64)
    }

    fn begin(&mut self, run: &mut Run, bytes: u64, earlier: u32, best: BTreeMap<MachineId, LinkSpeed>) {
        let (machines, bytes) = (in_use(run), bytes.clamp(BYTES.0, BYTES.1));
        self.rounds += 1;
        for (at, &machine) in machines.iter().enumerate() {
            let partners = partners(&machines, at).collect();
            run.outbox.push_now(Action::TimeLink { machine, partners, bytes, round: self.rounds });
        }
        let (answers, ends) =
            (machines.into_iter().map(|id| (id, None)).collect(), run.now() + PROBE_TIME + ANSWER_TIME);
        self.round = Some(Round { answers, ends, bytes, earlier, best });
        run.clock.wake_at(ends);
    }

    fn judge(&mut self, run: &mut Run, Round { answers, bytes, earlier, mut best, .. }: Round) {
        let mut measured = Vec::new();
        for (machine, speed) in answers.into_iter().filter_map(|(id, answer)| Some((id, answer??))) {
            let old = best.entry(machine).or_default();
            *old = LinkSpeed {
                used: old.used.max(speed.used),
                least: old.least.max(speed.least),
                most: old.most.max(speed.most),
            };
            measured.push(machine);
        }
        let mut speeds = Vec::from_iter(best.values().map(|speed| speed.least));
        speeds.sort_unstable();
        let (usual, machines) = (speeds.get(speeds.len() / 2).copied().unwrap_or(0), in_use(run));
        let is_below = |machine: &MachineId, times: u64| best.get(machine).is_none_or(|it| it.most * times < usual);
        // Its partners' links must be good, or the fault may be theirs.
        let is_suspect = |&(at, machine): &(usize, &MachineId)| {
            measured.contains(machine)
                && is_below(machine, 2)
                && (is_racing(run) || best[machine].used as f64 >= best[machine].most as f64 * FILLED)
                && !partners(&machines, at).all(|partner| is_below(&partner, 2))
        };
        let suspects = Vec::from_iter(machines.iter().enumerate().filter(is_suspect).map(|(_, &machine)| machine));
        let sick = Vec::from_iter(suspects.iter().filter(|&it| earlier > 0 && is_below(it, TIMES_SLOWER)));
        if sick.is_empty() && !suspects.is_empty() && earlier + 1 < ROUNDS {
            return self.begin(run, bytes * 4, earlier + 1, best);
        }
        self.in_vain += 1;
        // A run that stands still for seconds at a time fills such a link only now and then.
        self.has_doubt = machines.iter().any(|it| is_below(it, TIMES_SLOWER) && !sick.contains(&it));
        for &machine in sick {
            let evidence =
                format!("it carries {}, and the others {}", rate(best[&machine].most as f64), rate(usual as f64));
            run.find_sick(machine, Ailment::Link, &evidence);
            if run.config.may_rebalance() && run.leave_sick(machine, Ailment::Link, &evidence) {
                self.in_vain = 0;
            }
        }
        self.sample = None;
    }
}

impl Sample {
    fn of(run: &Run) -> Self {
        let mut sample = Self { at: run.now(), busy_micros: 0, sent: BTreeMap::new() };
        for (node, machine) in run.nodes.ids().filter_map(|node| Some((node, run.machine_of(node)?))) {
            let counters = run.nodes[node].status.counters;
            sample.busy_micros += counters.busy_micros;
            *sample.sent.entry(machine).or_default() += counters.transfer_bytes + counters.backup_bytes;
        }
        sample
    }
}

/// Whether it is a repair that empties a machine. Any of its links may be needed next, so one need not be full to count.
fn is_racing(run: &Run) -> bool {
    run.repairs && run.hosts.connected().any(|(_, host)| host.draining && !host.nodes.is_empty())
}

/// The run's machines, zone by zone, so that a link is timed against its neighbours and not across the way between zones.
/// It takes three to tell, so idle ones make up the number.
fn in_use(run: &Run) -> Vec<MachineId> {
    let mut machines = Vec::from_iter(run.hosts.connected().filter(|(_, it)| !it.nodes.is_empty()).map(|(id, _)| id));
    let idle = run.hosts.iter().filter(|(_, it)| it.nodes.is_empty() && it.takes_copies(run.now()));
    machines.extend(idle.map(|(id, _)| id).take((PARTNERS + 1).saturating_sub(machines.len())));
    machines.sort_by_key(|&machine| run.hosts.place(machine));
    machines
}

/// The machines before and after this one.
fn partners(machines: &[MachineId], at: usize) -> impl Iterator<Item = MachineId> {
    let count = machines.len();
    [1, count - 1].into_iter().take(PARTNERS.min(count - 1)).map(move |step| machines[(at + step) % count])
}
