//! What the page and `ps` show of a flood while it runs.

mod ensemble;

use std::sync::Arc;

use ledgerline::grid::Block;
use ledgerline::{Flow, Read, Tile};
use ledgerline_flood_io::{FIRST_GROUP, Glance};

pub use self::ensemble::{EnsembleWatch, Kept, Progress};
use crate::basin::Basin;
use crate::ground::Ground;
use crate::kernel::DEPTH;
use crate::readings::Reading;
use crate::survey::Survey;
use crate::tree::{Children, Reads, Tree};
use crate::{Model, ground};

/// The gauges and the map are shown afresh this many times in a flood, at most.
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
}

impl Watch {
    pub fn new(model: &Model) -> Self {
        Self { period: Period::of(model), glances: Glances::new(model), board: Board::default() }
    }

    /// Shows the time and the volume ledger.
    pub fn ledger(&self, flow: &mut Flow, survey: &Survey) {
        flow.progress(self.period.share(survey.time_s));
        flow.show("simulated", self.period.clock(survey.time_s));
        Ledger::of(survey).show(flow);
    }

    /// Shows the gauges and the map, if they are due. The basin is at `time_s`.
    pub fn glance(&mut self, flow: &mut Flow, basin: &Basin, time_s: f64) {
        if basin.is_settled() && self.glances.is_due(self.period, time_s) {
            let sights = self.glances.gather(flow, basin, time_s);
            self.board.show(flow, &self.glances.glance, sights, time_s);
        }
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
    /// Shows some sights, which are those at `time_s`, in place of the last.
    fn show(&mut self, flow: &mut Flow, glance: &Glance, sights: Reads<u64>, time_s: f64) {
        let (shown, show) = self.next(flow, glance);
        flow.task("show", (sights, shown.update()), move |(sights, _)| show(&mut lists(sights), &clock(time_s)));
    }

    /// The same for those that a member has [kept](Glances::keep).
    fn show_kept(&mut self, flow: &mut Flow, glance: &Glance, kept: Read<u64>, member: String) {
        let (shown, show) = self.next(flow, glance);
        flow.task("show", (kept, shown.update()), move |(kept, _)| {
            show(&mut [&kept[1..]].into_iter(), &format!("{} in {member}", clock(f64::from_bits(kept[0]))));
        });
    }

    /// The output of the next task that shows a glance, and what that does with its lists and their time.
    fn next(&mut self, flow: &mut Flow, glance: &Glance) -> (Tile<u8>, Box<Show>) {
        let shown = *self.shown.get_or_insert_with(|| flow.tile("glance", 8, FIRST_GROUP));
        let (screen, glance, last) = (flow.screen(), glance.clone(), self.last.replace(glance.clone()));
        let show = move |lists: &mut dyn Iterator<Item = &[u64]>, time: &str| {
            last.iter().for_each(|last| last.give_way_to(&glance, &screen));
            glance.show(&screen, lists, time);
        };
        (shown, Box::new(show))
    }
}

type Show = dyn Fn(&mut dyn Iterator<Item = &[u64]>, &str) + Send + Sync;

/// Adds the tasks that look at a flood's gauges and map. Nothing is read, so no node waits for them.
pub struct Glances {
    glance: Glance,
    /// The rows and columns of a block.
    size: (usize, usize),
    /// The list of each block's sights, in the order in which they woke. Each glance overwrites those of the last.
    lists: Vec<Tile<u64>>,
    tree: Tree,
    /// The share of the run at the last glance, in steps of `1 / GLANCES`.
    glanced: u32,
}

impl Glances {
    pub fn new(Model { scenario, settings, .. }: &Model) -> Self {
        let glance = Glance::new(scenario.terrain.grid(), &scenario.gauges);
        let tree = Tree::new("glances", settings.layout.blocks().len());
        Self { glance, size: settings.layout.block, lists: Vec::new(), tree, glanced: 0 }
    }

    /// Whether it is time for another, which then counts as taken.
    pub fn is_due(&mut self, period: Period, time_s: f64) -> bool {
        let (last, due) = (self.glanced, (period.share(time_s) * GLANCES) as u32);
        self.glanced = last.max(due);
        due > last
    }

    /// Puts a basin's time in the first word of a [list](Kept), and its sights in the others.
    pub fn keep(&mut self, flow: &mut Flow, basin: &Basin, time_s: f64, list: Tile<u64>) {
        let children = self.gather(flow, basin, time_s);
        flow.task_with("keep a glance", time_s, (children, list.write()), |time_s, (children, list)| {
            list[0] = time_s.to_bits();
            Glance::merge(lists(children), &mut list[1..]);
        });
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

fn lists((blocks, joins): Children<'_, u64>) -> impl Iterator<Item = &[u64]> {
    blocks.into_iter().chain(joins).flatten()
}

/// A flood's volumes in m³: its rain, inflow, outflow and infiltration, and what is stored.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
struct Ledger([f64; 5]);

impl Ledger {
    /// Only the last survey adds up the water on the ground, so until then the balance stands for it.
    fn of(survey: &Survey) -> Self {
        let it = survey.tally.volume();
        let stored_m3 = it.initial_m3 + it.rain_m3 + it.inflow_m3 - it.outflow_m3 - it.infiltration_m3;
        Self([it.rain_m3, it.inflow_m3, it.outflow_m3, it.infiltration_m3, stored_m3])
    }

    fn stored_m3(self) -> f64 {
        self.0[4]
    }

    fn show(self, flow: &mut Flow) {
        for (label, m3) in ["rain", "inflow", "outflow", "infiltration", "stored"].into_iter().zip(self.0) {
            let (amount, unit) =
                if m3 < 1e6 { (m3.round(), "m³") } else { ((m3 / 1e4).round() / 100.0, "million m³") };
            flow.show(label, format_args!("{} {unit}", amount + 0.0));
        }
    }
}

/// Hours, minutes and seconds.
fn clock(time_s: f64) -> String {
    let seconds = time_s.round() as u64;
    format!("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}
