//! Roofs, which take no water into the ground and hold none.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use ledgerline::Arg;

use super::{KeptState, Scenario, Soil, SoilLaw};
use crate::vector::Polygons;
use crate::{Error, Field, Raster, Window};

/// A roof's way to open ground is first looked for so many cells beyond a window.
const FIRST_REACH: usize = 16;
/// None is longer than both so many cells and so many metres.
const REACH_MAX: (usize, f64) = (512, 1000.0);
/// What the summary says of roofs that keep their hollows.
const HOLLOW_NOTE: &str = "an earlier release began this flood, so its roofs keep the ground's hollows, and any water in \
                           those. In a run from time 0 all rain runs off them";

/// The cells under footprints.
#[derive(Clone)]
pub(super) struct Roofs {
    pub footprints: Arc<Polygons>,
    pub height_m: f64,
    /// The refusal of footprints that are too large to be buildings.
    pub if_too_large: Error,
}

impl Roofs {
    fn cover(&self, window: Window) -> Vec<bool> {
        let mut is_built = vec![false; window.cells()];
        self.footprints.paint(window, |run, _| is_built[run].fill(true));
        is_built
    }

    /// Puts them on a scenario's terrain. A flood keeps the roofs that it began with, since its water lies on those.
    pub fn build(&self, scenario: &mut Scenario, notes: &mut Vec<String>) {
        scenario.roofs = Some(self.height_m.fold(self.footprints.fingerprint()));
        scenario.has_hollow_roofs = scenario.continue_from.as_ref().is_some_and(KeptState::may_have_hollow_roofs);
        if scenario.has_hollow_roofs {
            notes.push(HOLLOW_NOTE.to_owned());
            scenario.terrain = self.hollow_on(&scenario.terrain);
        } else {
            scenario.terrain = self.on(&scenario.terrain);
        }
    }

    /// The ground, raised under these roofs.
    fn hollow_on(&self, ground: &Raster) -> Raster {
        let roofs = self.clone();
        ground.clone().then(move |window, heights| {
            let built = heights.iter_mut().zip(roofs.cover(window)).filter(|(_, is_built)| *is_built);
            built.for_each(|(height, _)| *height += roofs.height_m);
            Ok(())
        })
    }

    /// The same, with each hollow of a roof filled to the level at which it would spill off.
    fn on(&self, ground: &Raster) -> Raster {
        let roofs = self.clone();
        ground.derived(move |ground, window| {
            if !roofs.cover(window).contains(&true) {
                return ground.read(window);
            }
            let mut reach = FIRST_REACH;
            loop {
                let around = window.grown(reach);
                let mut plan = Plan { cols: around.cols, is_built: roofs.cover(around), heights: ground.read(around)? };
                let own = Vec::from_iter(around.spans(window, around.cols).flatten());
                if plan.fill(&own) {
                    let raised = |at: usize| plan.heights[at] + if plan.is_built[at] { roofs.height_m } else { 0.0 };
                    return Ok(own.into_iter().map(raised).collect());
                }
                if reach >= REACH_MAX.0 && reach as f64 * ground.grid().cell_m() >= REACH_MAX.1 {
                    return Err(roofs.if_too_large.clone());
                }
                reach *= 2;
            }
        })
    }

    /// Makes a scenario's soil take no water under these roofs, by the numbers that its law has for a sealed surface.
    pub fn seal(&self, scenario: &mut Scenario) {
        let rate = std::mem::take(&mut scenario.infiltration_m_s);
        let uniform = Soil { law: SoilLaw::Rate, parameters: [rate, 0.0, 0.0].map(Field::Uniform), recovery_s: None };
        let Some(mut soil) = scenario.soil.take().or((rate > 0.0).then_some(uniform)) else { return };
        let sealed: &[f64] = match soil.law {
            SoilLaw::Rate | SoilLaw::GreenAmpt => &[0.0],
            SoilLaw::Horton | SoilLaw::InitialContinuing => &[0.0, 0.0],
            SoilLaw::CurveNumber => &[100.0],
        };
        for (parameter, &sealed) in soil.parameters.iter_mut().zip(sealed) {
            let (open, footprints) = (parameter.clone(), Arc::clone(&self.footprints));
            *parameter = Field::Raster(scenario.terrain.derived(move |_, window| {
                let mut values = open.read(window)?;
                footprints.paint(window, |run, _| values[run].fill(sealed));
                Ok(values)
            }));
        }
        scenario.soil = Some(soil);
    }
}

/// The ground of a window, and which of its cells are built on. Nothing is known of what lies beyond its rim.
struct Plan {
    cols: usize,
    is_built: Vec<bool>,
    heights: Vec<f64>,
}

impl Plan {
    /// Fills the hollows at the built ones of some cells. Fails if one's level depends on what lies beyond the rim.
    ///
    /// The level is the same in any window that settles it, since it is the height of one cell.
    fn fill(&mut self, cells: &[usize]) -> bool {
        let (mut is_seen, mut is_settled) = (vec![false; self.heights.len()], vec![true; self.heights.len()]);
        let mut levels = [(); 2].map(|()| vec![f64::INFINITY; self.heights.len()]);
        for &cell in cells {
            if is_seen[cell] || !self.is_roof(cell) {
                continue;
            }
            let block = self.block(cell, &mut is_seen);
            let is_open = |other: usize| !self.is_built[other] && !self.heights[other].is_nan();
            let mut eaves = Vec::from_iter(block.iter().copied().filter(|&at| self.beside(at).any(is_open)));
            let [surely, at_best] = &mut levels;
            self.spill(&eaves, surely);
            let known = eaves.len();
            eaves.extend(block.iter().filter(|&&at| self.beside(at).count() < 4));
            if eaves.len() > known {
                self.spill(&eaves, at_best);
                block.iter().for_each(|&at| is_settled[at] = surely[at] == at_best[at]);
            }
            // A block with nothing but nodata around it has nowhere to spill.
            block.iter().filter(|&&at| surely[at].is_finite()).for_each(|&at| self.heights[at] = surely[at]);
        }
        cells.iter().all(|&cell| is_settled[cell])
    }

    fn is_roof(&self, cell: usize) -> bool {
        self.is_built[cell] && !self.heights[cell].is_nan()
    }

    /// The cells that share a side with one.
    fn beside(&self, cell: usize) -> impl Iterator<Item = usize> + use<> {
        let (col, below) = (cell % self.cols, cell + self.cols);
        let sideways = [(col > 0).then(|| cell - 1), (col + 1 < self.cols).then_some(cell + 1)];
        [cell.checked_sub(self.cols), (below < self.heights.len()).then_some(below)]
            .into_iter()
            .chain(sideways)
            .flatten()
    }

    /// The built cells that are joined to one, whatever footprints they are in.
    fn block(&self, first: usize, is_seen: &mut [bool]) -> Vec<usize> {
        let (mut block, mut next) = (vec![first], 0);
        is_seen[first] = true;
        while let Some(&cell) = block.get(next) {
            block
                .extend(self.beside(cell).filter(|&at| self.is_roof(at) && !std::mem::replace(&mut is_seen[at], true)));
            next += 1;
        }
        block
    }

    /// Notes the level from which water leaves each cell of a block by one of its `eaves`.
    fn spill(&self, eaves: &[usize], levels: &mut [f64]) {
        // Whole numbers in the order of the levels, as `f64::total_cmp` has them.
        let rank = |level: f64| Reverse(level.to_bits() as i64 ^ (((level.to_bits() as i64 >> 63) as u64) >> 1) as i64);
        eaves.iter().for_each(|&cell| levels[cell] = self.heights[cell]);
        let mut shore = BinaryHeap::from_iter(eaves.iter().map(|&cell| (rank(levels[cell]), cell)));
        while let Some((_, cell)) = shore.pop() {
            for other in self.beside(cell) {
                if self.is_roof(other) && levels[other] == f64::INFINITY {
                    levels[other] = self.heights[other].max(levels[cell]);
                    shore.push((rank(levels[other]), other));
                }
            }
        }
    }
}
