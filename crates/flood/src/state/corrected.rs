//! Depths that a filter has put in the place of a state's own, as `State.with_depth` in Python does.
//!
//! The run goes on from the state's end, with its velocities. The water that is added or taken counts as initial water.

use ledgerline::grid::Block;
use ledgerline::{Result, bad_input};
use ledgerline_flood_io::{KeptState, Raster, Scenario};

use crate::ground;
use crate::kernel::DEPTH;
use crate::kernel::records::{Line, Lines};
use crate::tally::Tally;

/// The state's file of those depths. A cell that is nodata there keeps its own.
const FILE: &str = "end/corrected_depth.array";
const DEEPEST_M: f64 = 12_000.0;

pub struct Corrected(Raster);

impl Corrected {
    /// Those of a state, if it has any.
    pub fn open(state: &KeptState, scenario: &Scenario) -> Result<Option<Self>> {
        if state.has(FILE) && state.is_subgrid() {
            return Err(state.error("its depths were changed, which those of sub-grid cells can't be").into());
        }
        Ok(state.has(FILE).then(|| state.map(FILE, &scenario.terrain)).transpose()?.map(Self))
    }

    /// What the summary says.
    pub fn note(time_s: f64) -> String {
        format!("the depths were changed at {time_s} s. The water that this added or took counts in `initial_m3`")
    }

    /// Changes a water tile, halo included.
    pub fn pour(&self, scenario: &Scenario, block: &Block, water: &mut [f32]) -> Result<()> {
        let cells = self.0.read(ground::window(block))?.into_iter().zip(ground::heights(scenario, block)?);
        for (at, (depth_m, _)) in cells.enumerate().filter(|(_, (depth_m, bed))| !depth_m.is_nan() && !bed.is_nan()) {
            if !(0.0..=DEEPEST_M).contains(&depth_m) {
                return Err(bad_input(format!(
                    "`continue_from`: a depth was changed to {depth_m} m. Give 0 to {DEEPEST_M}"
                )));
            }
            water[at / block.stride * block.pitch() + DEPTH * block.stride + at % block.stride] = depth_m.abs() as f32;
        }
        Ok(())
    }

    /// Enters the change from one water tile to the other, at a time, in a block's records and its ledger.
    pub fn record(
        scenario: &Scenario,
        block: &Block,
        (waters, time_s): ([&[f32]; 2], f32),
        tile: &mut [f32],
        tally: &mut Tally,
    ) {
        let (lines, flooded_m) = (Lines::of(scenario), scenario.arrival_depth_m as f32);
        let cell_m2 = scenario.terrain.grid().cell_m().powi(2);
        for (row, col) in ground::own_rows(block).flat_map(|row| ground::own_cols(block).map(move |col| (row, col))) {
            let [before, after] = waters.map(|water| water[row * block.pitch() + DEPTH * block.stride + col]);
            if after == before {
                continue;
            }
            tally.initial_m3 += (f64::from(after) - f64::from(before)) * cell_m2;
            let is_peak = after > tile[lines.at(block, Line::Depth, row, col)];
            for line in lines.iter() {
                let record = &mut tile[lines.at(block, line, row, col)];
                match line {
                    Line::Depth if is_peak => *record = after,
                    Line::PeakTime if is_peak => *record = time_s,
                    Line::Arrival if after >= flooded_m => *record = record.min(time_s),
                    Line::Flooded if (before >= flooded_m) != (after >= flooded_m) => *record = time_s - *record,
                    _ => {}
                }
            }
        }
    }
}
