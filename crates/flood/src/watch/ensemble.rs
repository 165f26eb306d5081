//! What is shown of an ensemble: its progress, the volumes of the member that holds the most water, and the gauges and map
//! of the wettest one that is running. In the end, they are those of the wettest of all.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};

use bytemuck::{Pod, Zeroable};
use ledgerline::{Flow, Group, ScratchTiles, Tile};
use ledgerline_flood_io::Glance;

use super::{Board, GLANCES, Glances, Ledger, Period};
use crate::Model;
use crate::survey::Survey;

/// How far a member has got.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Progress {
    /// Its counted work.
    pub work: u64,
    /// About how many times its blocks have exchanged their rims.
    pub sweeps: u64,
    pub time_s: f64,
    ledger: Ledger,
}

impl Progress {
    pub fn of(survey: &Survey, work: u64, sweeps: u64) -> Self {
        Self { work, sweeps, time_s: survey.time_s, ledger: Ledger::of(survey) }
    }
}

/// A member's latest glance, which may outlast it.
pub struct Kept {
    glance: Glance,
    /// See [`Glances::keep`].
    pub list: Tile<u64>,
    tiles: ScratchTiles,
}

impl Kept {
    pub fn new(flow: &mut Flow, model: &Model, group: Group) -> Self {
        let (glances, mut tiles) = (Glances::new(model), ScratchTiles::default());
        let len = 1 + glances.most_sights(model.settings.layout.blocks().len());
        let list = flow.adding_to(&mut tiles, |flow| flow.tile(&model.own("sights"), len, group));
        Self { glance: glances.glance, list, tiles }
    }
}

struct Watched {
    name: String,
    period: Period,
    /// Its part of all the work.
    part: f64,
    /// Once it has been heard of.
    progress: Option<Progress>,
    sights: Kept,
}

impl Watched {
    fn clock(&self) -> Option<(Period, f64)> {
        Some((self.period, self.progress?.time_s))
    }

    fn by_water(&self, other: &Self) -> Ordering {
        let [own, other] = [self, other].map(|it| it.progress.map_or(f64::MIN, |it| it.ledger.stored_m3()));
        own.total_cmp(&other)
    }
}

pub struct EnsembleWatch {
    /// How many members there are.
    count: usize,
    /// The part of the work that belongs to those that have ended.
    ended: f64,
    /// By their places.
    running: BTreeMap<usize, Watched>,
    /// The clocks of members that have ended, until others take their places.
    stopped: VecDeque<(Period, f64)>,
    /// The solved member that ended with the most water.
    wettest_solved: Option<Watched>,
    board: Board,
    /// The share of the work that was done at the last glance, and the most that this has been.
    glanced_at: f64,
    done: f64,
}

impl EnsembleWatch {
    /// For so many members.
    pub fn new(count: usize) -> Self {
        let (running, stopped, board) = Default::default();
        Self { count, ended: 0.0, running, stopped, wettest_solved: None, board, glanced_at: 0.0, done: 0.0 }
    }

    pub fn begin(&mut self, place: usize, model: &Model, sights: Kept, part: f64) {
        self.stopped.pop_front();
        self.running.insert(
            place,
            Watched { name: model.name().to_owned(), period: Period::of(model), part, progress: None, sights },
        );
    }

    pub fn note(&mut self, place: usize, progress: Progress) {
        self.running.entry(place).and_modify(|watched| watched.progress = Some(progress));
    }

    /// A member keeps its sights elsewhere from now on.
    pub fn replace_sights(&mut self, flow: &mut Flow, place: usize, sights: Kept) {
        let watched = self.running.get_mut(&place).expect("it has begun");
        flow.discard(std::mem::replace(&mut watched.sights, sights).tiles);
    }

    /// A member will begin again.
    pub fn withdraw(&mut self, flow: &mut Flow, place: usize) {
        self.running.remove(&place).into_iter().for_each(|watched| flow.discard(watched.sights.tiles));
    }

    /// A member has been solved, or has failed.
    pub fn end(&mut self, flow: &mut Flow, place: usize, is_solved: bool) {
        let watched = self.running.remove(&place).expect("it has begun");
        self.ended += watched.part;
        self.stopped.extend(watched.clock());
        let is_wettest = is_solved && self.wettest_solved.as_ref().is_none_or(|other| watched.by_water(other).is_ge());
        let spent = if is_wettest { self.wettest_solved.replace(watched) } else { Some(watched) };
        spent.into_iter().for_each(|watched| flow.discard(watched.sights.tiles));
    }

    /// Shows how far the members have got. Returns the share of the work that they have done.
    pub fn show(&mut self, flow: &mut Flow, solved: usize) -> f64 {
        let (share, running) = (|&(period, time_s): &(Period, f64)| period.share(time_s), self.running.values());
        let clocks = running.clone().filter_map(Watched::clock);
        let begun = running.clone().filter_map(|it| Some(it.part * share(&it.clock()?))).sum::<f64>();
        self.done = (self.ended + begun).clamp(self.done, 1.0);
        flow.progress(self.done);
        flow.show("members solved", format_args!("{solved} of {}", self.count));
        let (all, by_share) = (self.stopped.iter().copied().chain(clocks), |a: &(_, f64), b: &(_, f64)| {
            share(a).total_cmp(&share(b)).then(a.1.total_cmp(&b.1))
        });
        let ends = all.clone().min_by(by_share).into_iter().chain(all.max_by(by_share));
        for (label, (period, time_s)) in ["slowest member", "fastest member"].iter().zip(ends) {
            flow.show(label, period.clock(time_s));
        }
        let wettest_running = running.filter(|it| it.progress.is_some()).max_by(|a, b| a.by_water(b));
        let wettest = wettest_running.into_iter().chain(&self.wettest_solved).max_by(|a, b| a.by_water(b));
        if let Some(Watched { name, progress: Some(progress), .. }) = wettest {
            flow.show("wettest member", name);
            progress.ledger.show(flow);
        }
        let is_due = (self.done - self.glanced_at) * GLANCES >= self.running.values().map(|it| it.part).sum::<f64>();
        if let Some(Watched { name, sights, .. }) = wettest_running.filter(|_| is_due) {
            self.board.show_kept(flow, &sights.glance, sights.list.read(), name.clone());
            self.glanced_at = self.done;
        }
        self.done
    }

    /// Shows the gauges and the map of the wettest member, once all have ended.
    pub fn finish(mut self, flow: &mut Flow) {
        if let Some(Watched { name, sights, .. }) = self.wettest_solved {
            self.board.show_kept(flow, &sights.glance, sights.list.read(), name);
        }
    }
}
