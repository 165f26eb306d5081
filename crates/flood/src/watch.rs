//! What the page and `ps` show of a flood while it runs.

use std::sync::Arc;

use ledgerline::grid::Block;
use ledgerline::{Flow, ScratchTiles, Tile};
use ledgerline_flood_io::{FIRST_GROUP, Glance, Volume};

use crate::basin::Basin;
use crate::ground::Ground;
use crate::kernel::DEPTH;
use crate::readings::Reading;
use crate::solve::Solve;
use crate::survey::Survey;
use crate::tree::{Children, Reads, Tree, reads};
use crate::{Model, ground};

/// The gauges and the map are shown afresh this many times in a run, or in each wave of an ensemble, at most.
const GLANCES: f64 = 25.0;

/// The simulated times that a run solves. One that continues another starts where that ended.
#[derive(Clone, Copy)]
pub struct Period {
    start_s: f64,
    end_s: f64,
}

impl Period {
    pub fn of(model: &Model) -> Self {
        Self { start_s: model.start_s(), end_s: model.scenario.duration_s }
    }

    /// How much of it lies before `time_s`, from 0 to 1.
    pub fn share(self, time_s: f64) -> f64 {
        (time_s - self.start_s) / (self.end_s - self.start_s)
    }

    fn clock(self, time_s: f64) -> String {
        format!("{} of {}", clock(time_s), clock(self.end_s))
    }
}

/// Shows a run's progress.
pub struct Watch {
    period: Period,
    glances: Glances,
    board: Board,
    /// The share of the run at the last glance, in steps of `1 / GLANCES`.
    glanced: u32,
}

impl Watch {
    pub fn new(model: &Model) -> Self {
        Self { period: Period::of(model), glances: Glances::new(model), board: Board::default(), glanced: 0 }
    }

    /// Shows the time and the volume ledger.
    pub fn ledger(&self, flow: &mut Flow, survey: &Survey) {
        flow.progress(self.period.share(survey.time_s));
        flow.show("simulated", self.period.clock(survey.time_s));
        show_volumes(flow, &survey.tally.volume());
    }

    /// Shows the gauges and the map, if they are due. The basin is at `time_s`.
    pub fn glance(&mut self, flow: &mut Flow, basin: &Basin, time_s: f64) {
        let due = (self.period.share(time_s) * GLANCES) as u32;
        if due > self.glanced {
            self.glanced = due;
            let sights = self.glances.gather(flow, basin, time_s);
            self.board.show(flow, &self.glances.glance, sights, clock(time_s));
        }
    }
}

/// Shows an ensemble's progress, the volumes of the member that holds the most water, and the gauges and map of the wettest
/// one that is running. In the end, they are those of the wettest of all.
pub struct EnsembleWatch {
    /// How many members there are, and how many have ended.
    count: usize,
    ended: usize,
    /// For each slot of the wave, the last member that has had a sound survey there.
    slots: Vec<Option<Watched>>,
    /// The solved member that ended with the most water.
    wettest_solved: Option<Water>,
    /// Its last gauges and map.
    last_sights: Option<Sights>,
    board: Board,
    /// How many glances were due at the last.
    glances: u32,
}

/// A member's name and its volume ledger.
type Water = (String, Volume);

/// A glance that outlasts its member.
struct Sights {
    glance: Glance,
    list: Tile<u64>,
    time: String,
    tiles: ScratchTiles,
}

struct Watched {
    water: Water,
    time_s: f64,
    period: Period,
    /// Until it ends.
    glances: Option<Glances>,
    /// Those of its glances.
    tiles: ScratchTiles,
}

impl Watched {
    fn share(&self) -> f64 {
        self.period.share(self.time_s)
    }
}

impl EnsembleWatch {
    /// For `count` members in so many `slots`.
    pub fn new(slots: usize, count: usize) -> Self {
        let slots = (0..slots).map(|_| None).collect();
        Self { count, ended: 0, slots, wettest_solved: None, last_sights: None, board: Board::default(), glances: 0 }
    }

    /// Takes the newest sound survey of the member in a slot.
    pub fn note(&mut self, slot: usize, model: &Model, survey: Survey) {
        let (water, time_s) = ((model.name().to_owned(), survey.tally.volume()), survey.time_s);
        match &mut self.slots[slot] {
            Some(running @ Watched { glances: Some(_), .. }) => (running.water, running.time_s) = (water, time_s),
            other => {
                let (period, glances) = (Period::of(model), Some(Glances::new(model)));
                *other = Some(Watched { water, time_s, period, glances, tiles: ScratchTiles::default() });
            }
        }
    }

    /// The member in a slot is about to end. If it is the wettest so far, this keeps its gauges and its map.
    pub fn keep_if_wettest(&mut self, flow: &mut Flow, slot: usize, solve: &Solve) {
        if let Some(Watched { water, glances: Some(glances), tiles, .. }) = &mut self.slots[slot]
            && self.wettest_solved.as_ref().is_none_or(|other| by_water(water, other).is_ge())
        {
            let (mut own, len) =
                (ScratchTiles::default(), glances.most_sights(solve.model.settings.layout.blocks().len()));
            let list = flow.adding_to(&mut own, |flow| flow.tile(&solve.model.own("last glance"), len, FIRST_GROUP));
            flow.adding_to(tiles, |flow| {
                let children = glances.gather(flow, &solve.basin, solve.time_s());
                flow.task("keep a glance", (children, list.write()), |(children, list)| {
                    Glance::merge(lists(children), list)
                });
            });
            let sights = Sights { glance: glances.glance.clone(), list, time: named_time(solve), tiles: own };
            self.last_sights.replace(sights).into_iter().for_each(|earlier| flow.discard(earlier.tiles));
        }
    }

    /// Shows the gauges and the map of the wettest member, once all have ended.
    pub fn finish(mut self, flow: &mut Flow) {
        if let Some(Sights { glance, list, time, .. }) = self.last_sights {
            self.board.show(flow, &glance, (reads(&[list]), reads(&[])), time);
        }
    }

    /// The member in a slot has been solved, or has failed.
    pub fn end(&mut self, flow: &mut Flow, slot: usize, is_solved: bool) {
        self.ended += 1;
        if let Some(watched) = &mut self.slots[slot] {
            self.wettest_solved =
                wettest(self.wettest_solved.iter().chain(is_solved.then_some(&watched.water))).cloned();
            watched.glances = None;
            flow.discard(std::mem::take(&mut watched.tiles));
        }
    }

    /// Shows how far the members have got, given the flood in each slot. Returns the mean of all members' shares.
    pub fn show(&mut self, flow: &mut Flow, wave: &[Option<&Solve>], solved: usize) -> f64 {
        let running = || {
            let slots = self.slots.iter().enumerate();
            slots.filter_map(|(slot, it)| Some((slot, it.as_ref().filter(|it| it.glances.is_some())?)))
        };
        let done = self.ended as f64 + running().map(|(_, it)| it.share()).sum::<f64>();
        flow.progress(done / self.count as f64);
        flow.show("members solved", format_args!("{solved} of {}", self.count));
        let (all, by_share) =
            (self.slots.iter().flatten(), |a: &&Watched, b: &&Watched| a.share().total_cmp(&b.share()));
        let ends = all.clone().min_by(by_share).into_iter().chain(all.max_by(by_share));
        for (label, it) in ["slowest member", "fastest member"].iter().zip(ends) {
            flow.show(label, it.period.clock(it.time_s));
        }
        if let Some((name, volume)) = wettest(running().map(|(_, it)| &it.water).chain(&self.wettest_solved)) {
            flow.show("wettest member", name);
            show_volumes(flow, volume);
        }

        let due = (done / self.slots.len() as f64 * GLANCES) as u32;
        let wettest_running = running().max_by(|(_, a), (_, b)| by_water(&a.water, &b.water));
        if let Some((slot, _)) = wettest_running.filter(|_| due > self.glances)
            && let Some(solve) = wave[slot]
            && let Some(Watched { glances: Some(glances), tiles, .. }) = &mut self.slots[slot]
        {
            let sights = flow.adding_to(tiles, |flow| glances.gather(flow, &solve.basin, solve.time_s()));
            self.board.show(flow, &glances.glance, sights, named_time(solve));
            self.glances = due;
        }
        done / self.count as f64
    }
}

/// Where glances are shown. Each node keeps reporting what it has shown, so all are shown by one node, and in order.
#[derive(Default)]
struct Board {
    /// Holds nothing, but a task must have an output.
    shown: Option<Tile<u8>>,
    last: Option<Glance>,
}

impl Board {
    /// Shows some sights, which are those at `time`, in place of the last.
    fn show(&mut self, flow: &mut Flow, glance: &Glance, sights: Reads<u64>, time: String) {
        let shown = *self.shown.get_or_insert_with(|| flow.tile("glance", 8, FIRST_GROUP));
        let (screen, glance, last) = (flow.screen(), glance.clone(), self.last.replace(glance.clone()));
        flow.task("show", (sights, shown.update()), move |(sights, _)| {
            last.iter().for_each(|last| last.give_way_to(&glance, &screen));
            glance.show(&screen, lists(sights), &time);
        });
    }
}

/// Adds the tasks that look at a flood's gauges and map. Nothing is read, so no node waits for them.
struct Glances {
    glance: Glance,
    /// The rows and columns of a block.
    size: (usize, usize),
    /// The list of each block's sights, in the order in which they woke. Each glance overwrites those of the last.
    lists: Vec<Tile<u64>>,
    tree: Tree,
}

impl Glances {
    fn new(Model { scenario, settings, .. }: &Model) -> Self {
        let glance = Glance::new(scenario.terrain.grid(), &scenario.gauges);
        let tree = Tree::new("glances", settings.layout.blocks().len());
        Self { glance, size: settings.layout.block, lists: Vec::new(), tree }
    }

    fn most_sights(&self, blocks: usize) -> usize {
        self.glance.most_sights(blocks, self.size)
    }

    /// Lists the sights of a basin, which is at `time_s`, in so few lists that one task can read them.
    fn gather(&mut self, flow: &mut Flow, basin: &Basin, time_s: f64) -> Reads<u64> {
        let (glance, water, model) = (self.glance.clone(), &basin.water, Arc::clone(&basin.model));
        for block in water.blocks_after(self.lists.len()) {
            let (_, group) = water.tile(&block).expect("it has been added");
            self.lists.push(flow.tile(block.label("glance"), self.most_sights(1), group));
        }
        let accesses = |block: &Block, tile: Tile<f32>| {
            let ground = basin.ground(block).filter(|_| basin.has_gauges(block)).map(Tile::read);
            (tile.read(), ground, self.lists[water.place(block.index).expect("it has been added")].write())
        };
        water.for_each(flow, "glance", time_s, accesses, move |time_s, block, (water, ground, list)| {
            let read = |gauge: usize, depth_m: f32| {
                let at = ground::window(block).index_of(model.scenario.gauges[gauge].cell).expect("it is in the block");
                let bed_m = Ground::of(block, ground.expect("the block has a gauge")).bed[at];
                Reading::of(&model.scenario, gauge, [bed_m, depth_m], time_s).depth_m
            };
            glance.shrink(ground::own_window(block), (&water[block.at(DEPTH, 0, 0)..], block.pitch()), read, list);
        });
        let len = |blocks| self.glance.most_sights(blocks, self.size);
        self.tree.climb(flow, &self.lists, len, |children, list| Glance::merge(lists(children), list))
    }
}

/// A member's time, with its name.
fn named_time(solve: &Solve) -> String {
    format!("{} in {}", clock(solve.time_s()), solve.model.name())
}

fn lists((blocks, joins): Children<'_, u64>) -> impl Iterator<Item = &[u64]> {
    blocks.into_iter().chain(joins).flatten()
}

fn wettest<'a>(members: impl Iterator<Item = &'a Water>) -> Option<&'a Water> {
    members.max_by(|a, b| by_water(a, b))
}

fn by_water((_, a): &Water, (_, b): &Water) -> std::cmp::Ordering {
    stored_m3(a).total_cmp(&stored_m3(b))
}

fn show_volumes(flow: &mut Flow, it: &Volume) {
    let labels = ["rain", "inflow", "outflow", "infiltration", "stored"];
    let volumes = [it.rain_m3, it.inflow_m3, it.outflow_m3, it.infiltration_m3, stored_m3(it)];
    for (label, m3) in labels.into_iter().zip(volumes) {
        let (amount, unit) = if m3 < 1e6 { (m3.round(), "m³") } else { ((m3 / 1e4).round() / 100.0, "million m³") };
        flow.show(label, format_args!("{} {unit}", amount + 0.0));
    }
}

/// Only the last survey adds up the water on the ground, so until then the ledger's balance stands for it.
fn stored_m3(it: &Volume) -> f64 {
    it.initial_m3 + it.rain_m3 + it.inflow_m3 - it.outflow_m3 - it.infiltration_m3
}

/// Hours, minutes and seconds.
fn clock(time_s: f64) -> String {
    let seconds = time_s.round() as u64;
    format!("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}
