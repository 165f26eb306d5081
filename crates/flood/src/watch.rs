//! What the page and `ps` show of a flood while it runs.

use ledgerline::grid::Block;
use ledgerline::{Flow, Tile};
use ledgerline_flood_io::Glance;

use crate::basin::Basin;
use crate::kernel::DEPTH;
use crate::solve::Solve;
use crate::survey::Survey;
use crate::tree::{Children, Tree};
use crate::{Model, ground};

/// The gauges and the map are shown afresh this many times in a run, at most.
const GLANCES: f64 = 25.0;

/// Shows a run's progress.
pub struct Watch {
    duration_s: f64,
    glances: Glances,
    /// The share of the run at the last glance, in steps of `1 / GLANCES`.
    glanced: u32,
}

impl Watch {
    pub fn new(model: &Model) -> Self {
        Self { duration_s: model.scenario.duration_s, glances: Glances::new(model), glanced: 0 }
    }

    /// Shows the time and the volume ledger.
    pub fn ledger(&self, flow: &mut Flow, survey: &Survey) {
        flow.progress(survey.time_s / self.duration_s);
        flow.show("simulated", format_args!("{} of {}", clock(survey.time_s), clock(self.duration_s)));
        show_volumes(flow, survey);
    }

    /// Shows the gauges and the map, if they are due. The basin is at `time_s`.
    pub fn glance(&mut self, flow: &mut Flow, basin: &Basin, time_s: f64) {
        let due = (time_s / self.duration_s * GLANCES) as u32;
        if due > self.glanced {
            self.glanced = due;
            self.glances.take(flow, basin, clock(time_s));
        }
    }
}

/// Shows an ensemble's progress, and the volumes, gauges and map of the member that holds the most water.
pub struct EnsembleWatch {
    /// Each member's newest sound survey.
    surveys: Vec<Option<Survey>>,
    /// Each member's looks at its gauges.
    glances: Vec<Glances>,
    /// The member of the last glance, and the share of the run then, in steps of `1 / GLANCES`.
    glanced: Option<(usize, u32)>,
}

impl EnsembleWatch {
    pub fn new(members: &[Solve]) -> Self {
        let glances = members.iter().map(|it| Glances::new(&it.model)).collect();
        Self { surveys: members.iter().map(|_| None).collect(), glances, glanced: None }
    }

    /// Takes a member's newest sound survey.
    pub fn note(&mut self, place: usize, survey: Survey) {
        self.surveys[place] = Some(survey);
    }

    /// Shows how far the members have got, and returns the mean of their shares.
    pub fn show(&mut self, flow: &mut Flow, members: &[Solve]) -> f64 {
        let time_and_duration = |(Solve { model, .. }, survey): (&Solve, &Option<Survey>)| {
            (survey.as_ref().map_or(model.start_s(), |it| it.time_s), model.scenario.duration_s)
        };
        let times = Vec::from_iter(members.iter().zip(&self.surveys).map(time_and_duration));
        let share_of = |(time_s, duration_s): &(f64, f64)| time_s / duration_s;
        let share = times.iter().map(share_of).sum::<f64>() / members.len() as f64;
        let solved = times.iter().filter(|(time_s, duration_s)| time_s == duration_s).count();
        flow.progress(share);
        flow.show("members solved", format_args!("{solved} of {}", members.len()));
        let by_share = |a: &&(f64, f64), b: &&(f64, f64)| share_of(a).total_cmp(&share_of(b));
        let (slowest, fastest) = (times.iter().min_by(by_share), times.iter().max_by(by_share));
        for (label, &(time_s, duration_s)) in
            ["slowest member", "fastest member"].iter().zip(slowest.into_iter().chain(fastest))
        {
            flow.show(label, format_args!("{} of {}", clock(time_s), clock(duration_s)));
        }

        let due = (share * GLANCES) as u32;
        if due > self.glanced.map_or(0, |(_, last)| last) {
            let stored = |place: &usize| self.surveys[*place].as_ref().map_or(0.0, stored_m3);
            let place = (0..members.len()).max_by(|a, b| stored(a).total_cmp(&stored(b))).unwrap_or(0);
            let (Solve { model, basin, .. }, time_s) = (&members[place], members[place].time_s());
            if let Some((before, _)) = self.glanced {
                self.glances[before].glance.give_way_to(&self.glances[place].glance, flow);
            }
            self.glances[place].take(flow, basin, format!("{} in {}", clock(time_s), model.name()));
            flow.show("wettest member", model.name());
            self.glanced = Some((place, due));
        }
        if let Some(survey) = self.glanced.and_then(|(place, _)| self.surveys[place].as_ref()) {
            show_volumes(flow, survey);
        }
        share
    }
}

/// Adds the tasks that show a flood's gauges and map. Nothing is read, so no node waits for them.
struct Glances {
    glance: Glance,
    /// The list of each block's sights, in the order in which they woke. Each glance overwrites those of the last.
    lists: Vec<Tile<u64>>,
    tree: Tree,
    /// Holds nothing, but a task must have an output.
    shown: Option<Tile<u8>>,
}

impl Glances {
    fn new(Model { scenario, settings, .. }: &Model) -> Self {
        let glance = Glance::new(scenario.terrain.grid(), &scenario.gauges);
        let tree = Tree::new("glances", settings.layout.blocks().len());
        Self { glance, lists: Vec::new(), tree, shown: None }
    }

    /// Shows the basin as it is now, which is at `time`.
    fn take(&mut self, flow: &mut Flow, Basin { water, .. }: &Basin, time: String) {
        let (glance, size) = (self.glance.clone(), water.layout().block);
        for block in water.blocks_after(self.lists.len()) {
            let (_, group) = water.tile(&block).expect("it has been added");
            self.lists.push(flow.tile(block.label("glance"), glance.most_sights(1, size), group));
        }
        let accesses = |block: &Block, tile: Tile<f32>| {
            (tile.read(), self.lists[water.place(block.index).expect("it has been added")].write())
        };
        water.for_each(flow, "glance", (), accesses, move |(), block, (water, list)| {
            glance.shrink(ground::own_window(block), &water[block.at(DEPTH, 0, 0)..], block.pitch(), list);
        });
        let len = |blocks| self.glance.most_sights(blocks, size);
        let children = self.tree.climb(flow, &self.lists, len, |children, list| Glance::merge(lists(children), list));
        let (group, screen, glance) = (flow.group(self.lists[0]), flow.screen(), self.glance.clone());
        let shown = *self.shown.get_or_insert_with(|| flow.tile("glance", 8, group));
        flow.task("show", (children, shown.write()), move |(children, _)| glance.show(&screen, lists(children), &time));
    }
}

fn lists((blocks, joins): Children<'_, u64>) -> impl Iterator<Item = &[u64]> {
    blocks.into_iter().chain(joins).flatten()
}

fn show_volumes(flow: &mut Flow, survey: &Survey) {
    let (it, labels) = (survey.tally.volume(), ["rain", "inflow", "outflow", "infiltration", "stored"]);
    let volumes = [it.rain_m3, it.inflow_m3, it.outflow_m3, it.infiltration_m3, stored_m3(survey)];
    for (label, m3) in labels.into_iter().zip(volumes) {
        let (amount, unit) = if m3 < 1e6 { (m3.round(), "m³") } else { ((m3 / 1e4).round() / 100.0, "million m³") };
        flow.show(label, format_args!("{} {unit}", amount + 0.0));
    }
}

/// Only the last survey adds up the water on the ground, so until then the ledger's balance stands for it.
fn stored_m3(survey: &Survey) -> f64 {
    let it = survey.tally.volume();
    it.initial_m3 + it.rain_m3 + it.inflow_m3 - it.outflow_m3 - it.infiltration_m3
}

/// Hours, minutes and seconds.
fn clock(time_s: f64) -> String {
    let seconds = time_s.round() as u64;
    format!("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}
