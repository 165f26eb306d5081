//! The water that cells trade with the [sewer](crate::sewer) during a task.
//!
//! It comes or goes evenly, like rain. So a city's manholes need no hooks, and their patches wait for as long as their water
//! allows. Only a cell that gets more than it holds is a [source](super::hooks), as is one that might be asleep.

use ledgerline::grid::Block;

use super::cols::Cols;
use super::sheet::{Extra, Sheet};
use super::vector::{Cells, SIDE};
use super::{DEPTH, FILM_M, Tiles, storage};
use crate::boundary::ByRow;
use crate::ground::Ground;
use crate::sewer::{Manhole, Share};
use crate::subgrid::notches::Notches;
use crate::{GRAVITY, Model};

/// A sewer's node costs as much in a task as this many updates of cells.
const UPDATES_A_NODE: f64 = 30.0;

/// The shortest ripples turn about once in a task if a wave crosses so many cells in it. See journal/sound-sewers.md.
const RINGING: std::ops::Range<f64> = 0.5..2.0;

/// A block's tiles of the sewer. They are empty if it has none.
#[derive(Default)]
pub struct SewerTiles<'a> {
    /// The volume that each of its manholes gets during the task.
    pub given_m3: &'a [f64],
    /// The state of its nodes and links at the task's end.
    pub state: &'a mut [u64],
}

/// One task's trade.
#[derive(Default)]
pub struct Trade<'a> {
    share: Option<&'a Share>,
    /// The columns of the cells that trade, each with the depth that it gains in a step.
    gains: ByRow<(usize, f32)>,
    /// The rows and columns of those that are sources.
    sources: Vec<(usize, usize)>,
    /// The volume in each manhole's cell at the task's start, over that cell's area.
    first_m: Vec<f32>,
    cell_m2: f64,
    steps: usize,
    time_s: f64,
}

/// A cell's depth, its volume over its area, and its narrowness.
fn water(block: &Block, (ground, water): (&Ground<'_>, &[f32]), &Manhole { row, col, .. }: &Manhole) -> [f32; 3] {
    let depth = water[row * block.pitch() + DEPTH * block.stride + col];
    let [volume, narrowness] = storage::of_cell(&ground.tables, row, col, depth);
    [depth, volume, narrowness]
}

/// The level in a cell, and the area of each of its nodes' equal shares of it.
fn street(block: &Block, surface: (&Ground<'_>, &[f32]), manhole: &Manhole, cell_m2: f64) -> [f64; 2] {
    let [depth_m, _, narrowness] = water(block, surface, manhole).map(f64::from);
    let bed_m = f64::from(surface.0.bed[manhole.row * block.stride + manhole.col]);
    [bed_m + depth_m, cell_m2 / (narrowness * manhole.nodes.len() as f64)]
}

/// Shows a block's nodes their streets before a run's first step. Those that an earlier run has left so stay as they are.
pub fn open(
    model: &Model,
    block: &Block,
    ground: Ground<'_>,
    water: &[f32],
    state: &mut [u64],
) -> ledgerline::Result<()> {
    let Some(share) = model.sewerage.laid.as_ref().and_then(|laid| laid.share(model.settings.layout, block.index))
    else {
        return Ok(());
    };
    // A breach may have lowered a street since time 0.
    let (scenario, time_s) = (&model.scenario, model.start_s());
    let (bed, stair) = (ground.bed_at(scenario, block, time_s), Notches::default().at(model, block, ground, time_s)?);
    let tables = stair.as_ref().map_or(ground.tables, |stair| stair.tables(scenario, block));
    let ground = Ground { tables, ..ground.with_bed(&bed) };
    let stores = share.stores(state);
    for manhole in share.manholes.iter().filter(|manhole| manhole.is_own) {
        let [level_m, area_m2] = street(block, (&ground, water), manhole, model.cell_m2());
        for &(place, invert_m) in &manhole.nodes {
            if !stores[place].has_seen(level_m - invert_m, area_m2) {
                stores[place].see_still_street(level_m - invert_m, area_m2);
            }
        }
    }
    Ok(())
}

impl<'a> Trade<'a> {
    /// That of a task of so many steps of some length.
    pub fn new(model: &'a Model, block: &Block, tiles: &Tiles<'_>, (steps, dt_s): (usize, f64)) -> Self {
        let share = model.sewerage.laid.as_ref().and_then(|laid| laid.share(model.settings.layout, block.index));
        let (mut gains, mut sources, mut first_m) = (Vec::new(), Vec::new(), Vec::new());
        for (manhole, &m3) in share.iter().flat_map(|share| &share.manholes).zip(tiles.sewer.given_m3) {
            let ([depth, volume, _], given_m) =
                (water(block, (&tiles.ground, tiles.water), manhole), m3 / model.cell_m2());
            first_m.push(volume);
            if m3 != 0.0 {
                gains.push((manhole.row, (manhole.col, (given_m / steps as f64) as f32)));
                sources.extend((depth <= FILM_M || given_m > volume.into()).then_some((manhole.row, manhole.col)));
            }
        }
        Self {
            share,
            gains: gains.into_iter().collect(),
            sources,
            first_m,
            cell_m2: model.cell_m2(),
            steps,
            time_s: steps as f64 * dt_s,
        }
    }

    /// Whether any cell trades.
    pub fn is_any(&self) -> bool {
        !self.gains.is_empty()
    }

    /// The rows and columns of the cells that are sources.
    pub fn sources(&self) -> impl Iterator<Item = (usize, usize)> {
        self.sources.iter().copied()
    }

    /// The depth that a cell gains in a step.
    pub fn gain(&self, row: usize, col: usize) -> f32 {
        self.gains.row(row).iter().find(|it| it.0 == col).map_or(0.0, |it| it.1)
    }

    /// The same as a discharge.
    pub fn m3_s(&self, row: usize, col: usize) -> f64 {
        f64::from(self.gain(row, col)) * self.cell_m2 * self.steps as f64 / self.time_s
    }

    /// Gives some patches of a row their cells' gains, once they have been loaded.
    #[inline(never)]
    pub(super) fn load(&self, sheet: &mut Sheet, row: usize, cols: Cols) {
        let extras = &mut *sheet.rows(row).extras;
        cols.for_each(|col| extras[col][Extra::Piped] = Cells([0.0; _]));
        for line in row * SIDE..(row + 1) * SIDE {
            for &(col, gain) in self.gains.row(line).iter().filter(|(col, _)| cols.has(col / SIDE)) {
                sheet.set_extra(Extra::Piped, line, col, gain);
            }
        }
    }

    /// After the task, tells the block's nodes of their streets, and counts what they have let in and out.
    pub fn finish(&self, block: &Block, tiles: &mut Tiles<'_>) {
        let &Self { share: Some(share), cell_m2, steps, time_s, .. } = self else { return };
        let stores = share.stores(std::mem::take(&mut tiles.sewer.state));
        let manholes = share.manholes.iter().zip(tiles.sewer.given_m3).zip(&self.first_m);
        for ((manhole, given_m3), &first_m) in manholes.filter(|((manhole, _), _)| manhole.is_own) {
            let surface = (&tiles.ground, &*tiles.water);
            let [depth_m, last_m, _] = water(block, surface, manhole).map(f64::from);
            let [level_m, area_m2] = street(block, surface, manhole, cell_m2);
            let count = manhole.nodes.len() as f64;
            let brought_m3_s = ((last_m - f64::from(first_m)) * cell_m2 - given_m3) / (time_s * count);
            let brought_m3_s = if depth_m > FILM_M.into() { brought_m3_s } else { brought_m3_s.min(0.0) };
            let may_ring = RINGING.contains(&(time_s * (GRAVITY * depth_m / cell_m2).sqrt()));
            for &(place, invert_m) in &manhole.nodes {
                stores[place].see_street(level_m - invert_m, area_m2, brought_m3_s, may_ring);
            }
        }
        for store in &mut *stores {
            let [entered_m3, left_m3] = store.settle();
            tiles.moved.inflow_m3 += entered_m3;
            tiles.moved.sewer_outflow_m3 += left_m3;
        }
        let load = UPDATES_A_NODE * stores.len() as f64 / (block.rows * block.cols * (steps + 1)) as f64;
        tiles.tally.load = (tiles.tally.load + load).min(1.0);
    }
}
