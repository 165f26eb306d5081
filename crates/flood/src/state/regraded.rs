//! Continuing on ground whose heights have changed.
//!
//! The greatest level is otherwise the greatest depth on top of the terrain. A cell for which the first run's was not
//! starts its depth and arrival afresh, and at the end gets the greater of the two runs' records.
//!
//! Under a flood, only the ground in a breach's notch may differ. The breach may have changed, and releases up to 0.4.0
//! cut every notch at time 0.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline::grid::Block;
use ledgerline::{Flow, Result, bad_input};
use ledgerline_flood_io::{Cell, Convert, KeptState, Map, MapKind, Plane, Raster, Scenario, Window};

use crate::basin::Basin;
use crate::kernel::DEPTH;
use crate::kernel::records::{Line, Lines};
use crate::{Model, ground, recorder};

/// The state's map of the water's level at the end.
pub const LEVEL: &str = "end/level.tif";

/// The ground may change under less water than this, such as rain leaves everywhere.
const PUDDLE_M: f64 = 0.05;

/// Maps of the first run's end.
pub struct Regraded {
    /// This scenario's ground at that time.
    terrain: Raster,
    max_level: Raster,
    max_depth: Raster,
    /// These two, if both runs record them.
    arrival_s: Option<Raster>,
    time_of_peak_s: Option<Raster>,
    depth: Raster,
    /// A state of version 1 has none.
    level: Option<Raster>,
}

impl Regraded {
    /// None, if a state of version 1 has lost the results beside it.
    pub fn open(state: &KeptState, scenario: &Scenario) -> ledgerline_flood_io::Result<Option<Self>> {
        let terrain = &scenario.terrain_at(state.time_s());
        if !state.has(LEVEL) && !state.has_max_level() {
            return Ok(None);
        }
        let map = |file: &str| state.map(file, terrain);
        let if_kept = |kind, file| (scenario.maps.contains(&kind) && state.has(file)).then(|| map(file)).transpose();
        Ok(Some(Self {
            terrain: terrain.clone(),
            max_level: state.max_level(terrain)?,
            max_depth: map("end/max_depth.tif")?,
            arrival_s: if_kept(MapKind::Arrival, "end/arrival_s.tif")?,
            time_of_peak_s: if_kept(MapKind::TimeOfPeak, "end/time_of_peak_s.tif")?,
            depth: map("end/depth.tif")?,
            level: state.has(LEVEL).then(|| map(LEVEL)).transpose()?,
        }))
    }

    fn misfits(&self, window: Window, maps: [&Raster; 2]) -> Result<Vec<bool>> {
        misfits(&self.terrain, window, maps)
    }

    /// Maps of levels and of depths, which differ by the ground under the kept water.
    fn waters(&self) -> [&Raster; 2] {
        self.level.as_ref().map_or([&self.max_level, &self.max_depth], |level| [level, &self.depth])
    }

    /// The places in a window where ground stands again in a notch, each with the depth of water that it displaces.
    pub fn displaced(&self, scenario: &Scenario, window: Window) -> Result<Vec<(usize, f32)>> {
        let notch = notch(scenario, window);
        if notch.is_empty() {
            return Ok(Vec::new());
        }
        let (misfits, [levels, depths]) =
            (self.misfits(window, self.waters())?, self.waters().map(|it| it.read(window)));
        let (levels, depths, beds, kept) = (levels?, depths?, self.terrain.read(window)?, self.depth.read(window)?);
        let displaced = |at: usize| (at, (beds[at] - (levels[at] - depths[at])).max(0.0).min(kept[at]) as f32);
        Ok(notch.into_iter().filter(|&at| misfits[at]).map(displaced).collect())
    }

    /// Refuses ground that has changed under a flood, which would lift or drop that water.
    pub fn check(&self, scenario: &Scenario, former: Option<&Scenario>, window: Window) -> Result<()> {
        let notches = former.into_iter().chain([scenario]).flat_map(|it| notch(it, window));
        let (maps, notch) = (self.waters(), BTreeSet::from_iter(notches));
        for (at, (depth_m, is_changed)) in
            self.depth.read(window)?.into_iter().zip(self.misfits(window, maps)?).enumerate()
        {
            if is_changed && depth_m >= scenario.arrival_depth_m.min(PUDDLE_M) && !notch.contains(&at) {
                let cell =
                    Cell { row: window.row as usize + at / window.cols, col: window.col as usize + at % window.cols };
                let (x, y) = self.terrain.grid().centre(cell);
                let or_a_notch = match scenario.breaches().next() {
                    Some(_) => {
                        ". If an earlier release cut a breach too far there, keep its weirs as they were, or run it from the start"
                    }
                    None => "",
                };
                return Err(bad_input(format!(
                    "`continue_from`: the terrain has changed at x = {x}, y = {y}, under {depth_m:.2} m of water. Only \
                     ground that is not flooded may change: keep the old height there, or add a [[weir]]{or_a_notch}"
                )));
            }
        }
        Ok(())
    }

    /// Ends the flood, at a time, of the cells whose water a bank has displaced.
    pub fn end_floods(
        &self,
        scenario: &Scenario,
        block: &Block,
        (water, time_s): (&[f32], f32),
        tile: &mut [f32],
    ) -> Result<()> {
        let (window, flooded_m) = (ground::own_window(block), scenario.arrival_depth_m as f32);
        let notch = notch(scenario, window);
        if notch.is_empty() || !scenario.maps.contains(&MapKind::Duration) {
            return Ok(());
        }
        let kept = self.depth.read(window)?;
        let depth = |cell: usize| water[block.at(DEPTH, (cell / block.cols) as isize, (cell % block.cols) as isize)];
        for cell in notch.into_iter().filter(|&cell| kept[cell] as f32 >= flooded_m && depth(cell) < flooded_m) {
            let record = &mut tile[at(Lines::of(scenario), block, Line::Flooded, cell)];
            *record = time_s - *record;
        }
        Ok(())
    }

    /// Clears the greatest depth, its time and the arrival of the cells that start afresh.
    pub fn forget(&self, lines: Lines, block: &Block, tile: &mut [f32]) -> Result<()> {
        let misfits = self.misfits(ground::own_window(block), [&self.max_level, &self.max_depth])?;
        for cell in (0..misfits.len()).filter(|&cell| misfits[cell]) {
            for line in lines.iter().filter(|line| matches!(line, Line::Depth | Line::PeakTime | Line::Arrival)) {
                tile[at(lines, block, line, cell)] = line.blank();
            }
        }
        Ok(())
    }

    /// Gives those cells their earlier records back, and finds all cells' greatest levels.
    fn merge(&self, model: &Model, block: &Block, tile: &mut [f32], levels: &mut [f32]) -> Result<()> {
        let window = ground::own_window(block);
        let (beds, start_s) = (model.last_terrain().read(window)?, model.start_s());
        let misfits = self.misfits(window, [&self.max_level, &self.max_depth])?;
        let (lines, kept) = (Lines::of(&model.scenario), [self.max_level.read(window)?, self.max_depth.read(window)?]);
        let read = |map: &Option<Raster>| map.as_ref().map(|map| map.read(window)).transpose();
        let (arrivals_s, peaks_s) = (read(&self.arrival_s)?, read(&self.time_of_peak_s)?);
        for (cell, level) in levels.iter_mut().enumerate() {
            let depth = at(lines, block, Line::Depth, cell);
            *level = Convert::Positive.apply(tile[depth]) + beds[cell] as f32;
            if misfits[cell] {
                *level = level.max(kept[0][cell] as f32);
                if let Some(peaks_s) = peaks_s.as_ref().filter(|_| kept[1][cell] as f32 >= tile[depth]) {
                    tile[at(lines, block, Line::PeakTime, cell)] = peaks_s[cell] as f32;
                }
                tile[depth] = tile[depth].max(kept[1][cell] as f32);
            }
            // A cell that started afresh in an earlier continuation may fit again, but its fork has the later arrival.
            if let Some(arrivals_s) = arrivals_s.as_ref().filter(|it| misfits[cell] || it[cell] < start_s) {
                let arrival = at(lines, block, Line::Arrival, cell);
                tile[arrival] = tile[arrival].min(arrivals_s[cell] as f32);
            }
        }
        Ok(())
    }
}

/// For each cell, whether its level is not its depth on top of the terrain.
pub(super) fn misfits(terrain: &Raster, window: Window, [levels, depths]: [&Raster; 2]) -> Result<Vec<bool>> {
    let cells = levels.read(window)?.into_iter().zip(depths.read(window)?).zip(terrain.read(window)?);
    Ok(cells.map(|((level, depth), bed)| depth > 0.0 && level as f32 != depth as f32 + bed as f32).collect())
}

/// The places in a window that breaches cut, at any time.
fn notch(scenario: &Scenario, window: Window) -> BTreeSet<usize> {
    scenario.notch_floors(window, f64::INFINITY).map(|(at, _)| at).collect()
}

/// Where one of a block's own cells has a record.
fn at(lines: Lines, block: &Block, line: Line, cell: usize) -> usize {
    lines.at(block, line, block.halo + cell / block.cols, block.halo + cell % block.cols)
}

/// The map of the greatest level, at the run's end. The records are complete only after this.
pub fn max_level(flow: &mut Flow, model: &Arc<Model>, basin: &Basin, file: String) -> Map {
    let depths = recorder::record_map(model, basin, file, Line::Depth, model.scenario.duration_s);
    if model.resumed.as_ref().is_none_or(|resumed| resumed.regraded.is_none() || !resumed.keeps_maxima) {
        return Map { on_terrain: true, convert: Convert::Positive, ..depths };
    }
    let plane = |(block, _): (Block, _)| {
        let records = basin.records(&block).expect("the block is awake");
        let (model, group, cells) = (Arc::clone(model), flow.group(records), ground::own_window(&block));
        let tile = flow.tile(&model.own(&format!("max level {},{}", block.row, block.col)), cells.cells(), group);
        flow.task("merge records", (records.update(), tile.fill()), move |(records, levels)| {
            let regraded = model.resumed.as_ref().and_then(|resumed| resumed.regraded.as_ref());
            regraded.expect("the run has them").merge(&model, &block, records, levels)
        });
        Plane { tile, cells, start: 0, stride: block.cols }
    };
    Map { planes: basin.tallies().into_iter().map(plane).collect(), absent: f32::NAN, ..depths }
}
