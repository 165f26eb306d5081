//! A disk that holds a save up. Saves first go round it, which costs no work and can be taken back.
//!
//! ```text
//! a long wait -> spared: other disks take its copies -> the wait ends: tried again later
//!                                                    -> the others wait too: used again at once
//!                                                    -> it lasts: sick. Its nodes leave at a commit, if that pays
//!                                                    -> saves still wait for it: its nodes leave at once
//! ```
//!
//! A disk is judged by the bytes that it writes for each second of waiting, against the others. So neither a node with much
//! data nor a cluster of slow disks is suspect. If no other disk has had such work, as in a repair or a lone node's first save,
//! the disk is spared on trial, and the one that takes its place shows whether it was slow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_core::NodeId;
use ledgerline_core::control::DiskUse;

use crate::clock::doubled;
use crate::nodes::Phase;
use crate::run::{Change, Destination, Run};
use crate::saves::Saves;
use crate::text::rate;
use crate::{Ailment, MachineId, Time};

/// The wait that makes a disk suspect, as a part of `Config::patience`. It is sick once it has waited for all of that.
const SUSPECT_FROM: f64 = 0.4;
/// It must be this many times slower than the usual disk, and most others must have waited under a quarter as long.
const TIMES_SLOWER: f64 = 8.0;
/// Nodes sample their waits this often, so each may have missed one as long.
const SAMPLE: Duration = Duration::from_millis(100);
/// How often disks are looked at in `Config::patience`.
const LOOKS: u32 = 25;
/// If no later save shows that the others are still fast, it is sick after this many times `Config::patience`.
const UNTESTED: u32 = 4;
/// A disk is spared for this many times its wait. That doubles each time.
const SPARED_FOR: u32 = 6;

/// A disk that saves go round.
struct Spared {
    since: Time,
    /// How long the wait was that it is spared for, and when that was last seen to go on.
    waited: Duration,
    waited_until: Time,
    is_waiting: bool,
    /// The bytes that it was waiting with, and the usual disk's rate.
    bytes: u64,
    usual: f64,
    is_sick: bool,
    leaves_at_commit: bool,
}

#[derive(Default)]
pub(crate) struct SlowDisks {
    /// The nodes that have long been waiting for their disks.
    waiting: BTreeSet<NodeId>,
    look_at: Time,
    spared: BTreeMap<MachineId, Spared>,
    /// How often each disk has been tried again.
    retries: BTreeMap<MachineId, u32>,
    /// Whether one has been spared on trial since the last commit. Each trial begins a copy again, so there is only one.
    has_tried: bool,
}

impl Spared {
    /// With a `usual` rate of 0, that is not known.
    fn new(since: Time, waited: Duration, bytes: u64, usual: f64) -> Self {
        let (is_sick, leaves_at_commit) = (false, false);
        Self { since, waited, waited_until: since, is_waiting: true, bytes, usual, is_sick, leaves_at_commit }
    }

    fn evidence(&self) -> String {
        let most = rate(self.bytes as f64 / self.waited.as_secs_f64());
        let others = if self.usual > 0.0 { format!(", and the others {}", rate(self.usual)) } else { String::new() };
        format!("it writes at most {most}{others}")
    }
}

impl SlowDisks {
    /// It goes on sparing the disks that the record's saves go round. Their nodes' parts are not there.
    pub fn new(run: &mut Run) -> Self {
        let (mut this, waited) = (Self::default(), run.config.patience.mul_f64(SUSPECT_FROM));
        let with_stand_ins = run.record.nodes.iter().filter(|node| node.stand_in.is_some());
        for machine in BTreeSet::from_iter(with_stand_ins.filter_map(|node| node.machine)) {
            run.hosts.set_disk_spared(machine, true);
            this.spared.insert(machine, Spared::new(run.now(), waited, 0, 0.0));
        }
        this
    }

    /// Moves the nodes that would restore to a spared disk, for all others wait for them. Unless the record's save `is_sure`,
    /// a node must first list its folder.
    pub fn end_restores(&self, run: &mut Run, is_sure: bool) {
        for &machine in self.spared.keys() {
            for node in run.hosts[machine].nodes.clone() {
                let (phase, lacks_part) = (run.nodes[node].phase, run.assignment(node).stand_in.is_some());
                let would_wait = match phase {
                    Phase::Launching | Phase::Up => lacks_part && is_sure,
                    Phase::Restoring => lacks_part || self.waiting.contains(&node),
                    _ => false,
                };
                if would_wait
                    && run.has_part(node)
                    && run.can_spread_without(machine)
                    && run.move_ahead(node, Destination::Elsewhere)
                {
                    let name = run.hosts.name_of(machine);
                    run.log(format!("moving node {node}, which would wait for the disk of {name}"));
                }
            }
        }
    }

    pub fn note(&mut self, run: &Run, node: NodeId, disk: &DiskUse) {
        if disk.spell() >= run.config.patience.mul_f64(SUSPECT_FROM) {
            self.waiting.insert(node);
        } else {
            self.waiting.remove(&node);
        }
    }

    /// A node that leaves now has next to nothing to redo.
    pub fn save_committed(&mut self, run: &mut Run) {
        self.has_tried = false;
        for (&machine, spared) in &mut self.spared {
            if std::mem::take(&mut spared.leaves_at_commit) && !run.all_computed() {
                run.leave_sick(machine, Ailment::Disk, &spared.evidence());
            }
        }
    }

    pub fn poll(&mut self, run: &mut Run, saves: &mut Saves) {
        self.waiting.retain(|&node| run.has_node(node) && !run.nodes[node].status.disk.spell().is_zero());
        let is_idle = self.waiting.is_empty() && self.spared.is_empty();
        if is_idle || run.all_computed() || !run.clock.due(self.look_at) {
            return;
        }
        self.look_at = run.now() + run.config.patience / LOOKS;
        let disks = disks(run);
        let suspects = BTreeSet::from_iter(self.waiting.iter().filter_map(|&node| run.machine_of(node)));
        // The other disks may have become as slow, as when they share one store. They then have enough to do.
        let has_company = |machine| suspects.iter().filter(|&&it| it != machine).count() * 2 + 1 >= disks.len();
        for &machine in suspects.iter().filter(|&&it| !has_company(it)) {
            let Some(&own) = disks.get(&machine).filter(|_| !self.spared.contains_key(&machine)) else { continue };
            let mut usual = usual_rate_if_slow(run, &disks, machine);
            if usual.is_none() {
                // A disk that has been given next to nothing shows nothing of its rate.
                let least = if run.lags_since().is_some() { own.fresh_bytes as f64 / TIMES_SLOWER } else { 0.0 };
                let mut alike = disks.clone();
                alike.retain(|_, disk| disk.bytes as f64 > least);
                let is_trial = alike.keys().all(|&it| it == machine) && !std::mem::replace(&mut self.has_tried, true);
                usual = usual_rate_if_slow(run, &alike, machine).or(is_trial.then_some(0.0));
            }
            usual.into_iter().for_each(|usual| self.spare(run, machine, own, usual));
        }
        for (machine, mut spared) in std::mem::take(&mut self.spared) {
            let spell = disks.get(&machine).map_or(Duration::ZERO, |disk| disk.spell());
            spared.is_waiting &= spell >= spared.waited;
            if spared.is_waiting {
                (spared.waited, spared.waited_until) = (spell, run.now());
            }
            let retries = self.retries.entry(machine).or_default();
            if has_company(machine) && !spared.is_sick
                || run.clock.due(spared.waited_until + doubled(spared.waited * SPARED_FOR, *retries))
            {
                *retries += 1;
                if disks.contains_key(&machine) {
                    run.log(format!("saves use the disk of {} again", run.hosts.name_of(machine)));
                }
                set_spared(run, machine, false);
            } else {
                // Only a later save shows that the others are still fast.
                let is_tested = saves.has_part_from(spared.since) || spell >= run.config.patience * UNTESTED;
                let usual = usual_rate_if_slow(run, &disks, machine).filter(|_| is_tested);
                if let Some(usual) = usual.filter(|_| spared.usual == 0.0) {
                    (spared.bytes, spared.usual) = (disks[&machine].fresh_bytes, usual);
                }
                if spared.is_sick || usual.is_some() {
                    decide_on_leaving(run, saves, machine, &mut spared, spell);
                }
                self.spared.insert(machine, spared);
            }
        }
    }

    fn spare(&mut self, run: &mut Run, machine: MachineId, disk: DiskUse, usual: f64) {
        let spared = Spared::new(run.now(), disk.spell(), disk.fresh_bytes, usual);
        let name = run.hosts.name_of(machine);
        run.log(format!("saves go round the disk of {name} where they can: {}", spared.evidence()));
        set_spared(run, machine, true);
        self.spared.insert(machine, spared);
    }
}

fn set_spared(run: &mut Run, machine: MachineId, is_spared: bool) {
    run.hosts.set_disk_spared(machine, is_spared);
    run.note(Change::DiskSpared);
}

/// The use of each machine's disk by all its nodes.
fn disks(run: &Run) -> BTreeMap<MachineId, DiskUse> {
    let mut disks = BTreeMap::<_, DiskUse>::new();
    for node in run.nodes.ids() {
        let Some(machine) = run.machine_of(node).filter(|&it| run.hosts.is_connected(it)) else { continue };
        let (all, one) = (disks.entry(machine).or_default(), run.nodes[node].status.disk);
        (all.bytes, all.fresh_bytes) = (all.bytes + one.bytes, all.fresh_bytes + one.fresh_bytes);
        all.waited_millis = all.waited_millis.max(one.waited_millis);
        all.spell_millis = all.spell_millis.max(one.spell_millis);
    }
    disks
}

/// The rate of the usual disk, if this one is far slower. A sync shows no progress, so the disk is credited with all that
/// it has been given, and held only against disks that have finished, and are not spared.
fn usual_rate_if_slow(run: &Run, disks: &BTreeMap<MachineId, DiskUse>, machine: MachineId) -> Option<f64> {
    let own = disks.get(&machine)?;
    let used = disks.iter().filter(|&(&other, disk)| other != machine && disk.bytes > 0);
    let done = used.clone().filter(|&(&other, disk)| {
        !run.hosts[other].is_disk_spared && disk.waited().max(disk.spell()) < own.spell() / 4
    });
    let mut rates = Vec::from_iter(done.map(|(_, disk)| disk.bytes as f64 / (disk.waited() + SAMPLE).as_secs_f64()));
    rates.sort_by(f64::total_cmp);
    let usual = *rates.get(rates.len() / 2).filter(|_| rates.len() * 2 > used.count())?;
    (own.fresh_bytes as f64 * TIMES_SLOWER < usual * own.spell().as_secs_f64()).then_some(usual)
}

/// The machine's disk is spared, and has now been waiting for `spell`.
fn decide_on_leaving(run: &mut Run, saves: &mut Saves, machine: MachineId, spared: &mut Spared, spell: Duration) {
    let (patience, host) = (run.config.patience, &run.hosts[machine]);
    if spared.waited.max(spell) < patience || host.evacuating || host.nodes.is_empty() {
        return;
    }
    spared.is_sick = true;
    let holds_up = spell >= patience / 2
        && run.now() >= spared.since + patience / 2
        && saves.held_up_by(run, machine).is_some_and(|held| held >= patience / 2);
    if holds_up && run.config.balance {
        run.leave_sick(machine, Ailment::Disk, &spared.evidence());
        return;
    }
    run.find_sick(machine, Ailment::Disk, &spared.evidence());
    if !spared.leaves_at_commit && run.config.may_rebalance() && leaving_pays(run, machine, spared.waited) {
        spared.leaves_at_commit = true;
        saves.hurry();
    }
}

/// A node's results must go to its own disk, and may take as long as its save. Until near the end, its cores are worth
/// more than that, unless others are free.
fn leaving_pays(run: &Run, machine: MachineId, save_takes: Duration) -> bool {
    let (layout, nodes) = (run.layout(), &run.hosts[machine].nodes);
    let own: f64 = nodes.range(..layout.nodes()).map(|&node| layout.share(node)).sum();
    let others = layout.shares().iter().sum::<f64>() - own;
    let left = run.expected_length().saturating_sub(run.record.ran_for.unwrap_or_default());
    run.hosts.free_places(run.now()).filter(|&other| other != machine).count() >= nodes.len()
        || left.as_secs_f64() * own <= save_takes.as_secs_f64() * others
}
