//! Giving slow machines less work.
//!
//! A machine's share changes only if two measures agree. Its *speed* shows that it is slow whatever the program does,
//! and its *load* shows that the run waits for it. Load alone would chase a program's own passing imbalance, and speed
//! alone would act where nothing is to be gained. Only under a program that deals its own work evenly does a load that stays
//! high count by itself. New shares must also [pay](crate::payback) for their change.
//!
//! ```text
//! statuses -> a window's usage -> each machine's due -> its spells -> the dues over those spells -> a change, if it pays
//! ```

mod dues;
mod spells;
mod usage;

use std::time::Duration;

pub(crate) use dues::SLOW;
use dues::{BUSY, Proposal, are_alike, is_work, propose};
use ledgerline_core::NodeId;
use ledgerline_core::control::{Pace, RunLayout, Status};
use spells::{Evidence, Spells};
pub(crate) use usage::{COMPUTES, usual};
use usage::{Meter, computes};

use crate::Time;
use crate::clock::doubled;
use crate::payback::{Outlook, Way, bearable};
use crate::run::Run;
use crate::saves::Saves;
use crate::text::some_of;

/// A wrong share is believed once it has shown for `Config::patience`. Sooner will do for a shift, if the kernels compute:
/// once it has cost the run this part of that.
const COSTLY: f64 = 0.1;
/// A machine that has been slow for this part of the evidence's time is relieved too, if that gains more.
const NEARLY: f64 = 0.5;
/// A reshard can't be taken back cheaply, so it must have shown for this many times as long as it has not.
const STEADY: u32 = 4;
/// After this many times the evidence that a change needs, with none made, it needs half as much.
const CALM: u32 = 12;
/// New shares must promise to save this part of the run's time.
const LEAST_GAIN: f64 = 0.06;
/// The loads promise about twice what new shares then gain.
const BELIEVED: f64 = 0.5;
/// The bytes that a node is taken to save in a second, until a save has been timed.
const SAVED_A_SECOND: f64 = 100e6;

/// A change that is worth making.
struct Plan {
    proposal: Proposal,
    layout: RunLayout,
    way: Way,
    saves_first: bool,
}

#[derive(Default)]
pub(crate) struct Balance {
    meter: Meter,
    spells: Spells,
    /// The layout to change to as soon as a save has committed.
    decided: Option<RunLayout>,
    /// How often it has changed the shares. Each change doubles the evidence that the next one needs.
    changes: u32,
    changed_at: Time,
    /// The part of the run's time that workers were in kernels, in the last window.
    load: Option<f64>,
}

impl Balance {
    pub fn note(&mut self, node: NodeId, status: &Status, at: Time) {
        self.meter.note(node, status, at);
    }

    pub fn checked(&mut self, node: NodeId, round: u64, pace: Pace, at: Time) {
        self.meter.checked(node, round, pace, at);
    }

    pub fn node_restarted(&mut self, node: NodeId) {
        self.meter.forget(node);
        self.begin_again();
        (self.decided, self.load) = (None, None);
    }

    /// What has been measured no longer describes the run.
    pub fn begin_again(&mut self) {
        self.meter.interrupt();
        self.spells = Spells::default();
    }

    /// The run has lost a machine, which is a better reason for new shares than noise.
    pub fn machine_gone(&mut self) {
        self.changes = 0;
    }

    /// Asks for a save, and for a reshard once that has committed.
    pub fn change_to(&mut self, layout: RunLayout, saves: &mut Saves) {
        self.decided = Some(layout);
        saves.hurry();
    }

    /// The layout to change to, now that a save has committed.
    pub fn save_committed(&mut self) -> Option<RunLayout> {
        self.decided.take().inspect(|_| self.changes += 1)
    }

    /// Whether workers are mostly at work, as far as is known.
    pub fn is_busy(&self) -> bool {
        self.load.is_some_and(|load| load > BUSY)
    }

    /// Returns shares to change to at once, and how. Before a reshard it mostly asks for a fresh save instead. Unless it
    /// `may_change` them, it only measures.
    pub fn poll(&mut self, run: &mut Run, saves: &mut Saves, may_change: bool) -> Option<(RunLayout, Way)> {
        // A program that is still at 0 reads its inputs, and kernels that wait for those look like a slow machine's.
        if run.nodes[0].status.progress == Some(0) {
            self.begin_again();
            return None;
        }
        let computing = run.has_begun() && run.nodes.all_running() && run.nodes.tally.computed == 0;
        if !run.config.may_rebalance() || !computing || run.is_rearranging() || self.decided.is_some() {
            return None;
        }
        let (now, patience) = (run.now(), run.config.patience);
        let (window, next) = self.meter.end_window(run)?;
        self.load = Some(window.values().map(|it| it.load * it.nodes).sum::<f64>() / f64::from(run.layout().nodes()));
        self.spells.add(&window, &next);
        self.meter.check_on_the_idle(run);
        if self.changes > 0 && now >= self.changed_at + doubled(patience, self.changes) * CALM {
            (self.changes, self.changed_at) = (self.changes - 1, now);
        }
        // Spells that are too young to be believed must not hold up older ones.
        let first = self.spells.evidence(Duration::ZERO, patience, self.changes).filter(|_| may_change);
        let Plan { proposal, layout, way, saves_first } =
            std::iter::successors(first, |last| self.spells.evidence(last.shown * 3 / 2, patience, self.changes))
                .find_map(|evidence| self.plan(run, saves, &evidence))?;
        self.begin_again();
        self.changed_at = now;
        announce(run, &proposal);
        if saves_first {
            self.change_to(layout, saves);
            return None;
        }
        self.changes += 1;
        Some((layout, way))
    }

    fn plan(&self, run: &Run, saves: &Saves, evidence: &Evidence) -> Option<Plan> {
        let (machines, lasted) = (self.meter.since(run, evidence.start), evidence.shown);
        let proposal = Some(propose(&machines, |it| evidence.bounds(it))).filter(|it| it.gain >= LEAST_GAIN)?;
        // A second change would need twice the evidence, so machines that are nearly as well known come along.
        let comes_along = |machine| self.spells.has_been_slow(machine, lasted.mul_f64(NEARLY));
        let wider = propose(&machines, |it| if comes_along(it) { (0.0, 1.0) } else { evidence.bounds(it) });
        let proposal =
            Proposal { gain: proposal.gain, ..if wider.gain > proposal.gain + LEAST_GAIN { wider } else { proposal } };
        let (lost, needed) = (proposal.gain * lasted.as_secs_f64(), doubled(run.config.patience, self.changes));
        // What runs during a save is lost at a reshard's restart, so a fresh one is worth less than it seems.
        let unsaved = saves.unsaved_for(run.now());
        let at_risk = unsaved.as_secs_f64() - proposal.gain * lasted.min(unsaved).as_secs_f64();
        let fresh_save = saves.last_duration().unwrap_or_else(|| first_save(run)).as_secs_f64();
        let layout = layout_of(run, &proposal);
        let choose =
            |save| Outlook::of(run, save).choose(run, &layout, proposal.gain * BELIEVED, at_risk.min(fresh_save), 0.0);
        // Before the first save, a reshard starts afresh and sends no tile. A shift sends them all the same.
        let choice = choose(saves.seconds()).filter(|&(way, _)| way == Way::Reshard).or_else(|| choose(fresh_save));
        let (way, cost) = choice?;
        let is_believed = match way {
            Way::Shift => {
                let is_costly = computes(&machines) && lost >= needed.as_secs_f64() * COSTLY;
                (lasted >= needed || is_costly) && lost >= bearable(run, cost)
            }
            Way::Reshard => lasted >= needed.max(evidence.hidden * STEADY),
        };
        // The imbalance may pass, so it must first have cost a part of what the change will.
        let saves_first = way == Way::Reshard && at_risk > fresh_save;
        (is_believed && lost >= cost / 3.0).then_some(Plan { proposal, layout, way, saves_first })
    }
}

/// How long a save may take, before one has been timed.
fn first_save(run: &Run) -> Duration {
    let bytes = run.nodes.ids().map(|node| run.nodes[node].status.counters.peak_memory_bytes).max();
    let by_size = bytes.filter(|&bytes| bytes > 0).map(|bytes| Duration::from_secs_f64(bytes as f64 / SAVED_A_SECOND));
    by_size.map_or(run.config.patience, |time| time.min(run.config.patience))
}

/// Parked nodes stay so.
fn layout_of(run: &Run, proposal: &Proposal) -> RunLayout {
    let share = |node| run.machine_of(node).and_then(|machine| proposal.shares.get(&machine)).copied();
    let weight = |node| if run.is_parked(node) { 0.0 } else { share(node).unwrap_or(1.0) };
    RunLayout::weighted(&(0..run.layout().nodes()).map(weight).collect::<Vec<_>>())
}

fn announce(run: &mut Run, proposal: &Proposal) {
    let mut changed: Vec<_> = proposal.shares.iter().filter(|(_, share)| !are_alike(**share, 1.0)).collect();
    changed.sort_by(|a, b| a.1.total_cmp(b.1));
    let describe = |(&machine, &share): (_, &f64)| match run.hosts.name_of(machine) {
        name if is_work(share) => format!("{:.0}% on {name}", share * 100.0),
        name => format!("none on {name}"),
    };
    run.log(match some_of(changed.into_iter().map(describe)) {
        shares if shares.is_empty() => "rebalancing: the machines are equally fast again".into(),
        shares => format!("rebalancing by the machines' speeds: of the usual share of tiles, a node gets {shares}"),
    });
}
