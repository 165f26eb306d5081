//! The results: readings, snapshots, maps and the volume ledger.

use std::sync::Arc;

use ledgerline::grid::Block;
use ledgerline::{Flow, Result, Tile};
use ledgerline_flood_io::{Convert, Map, Observed, Plane, Planes, Readings};

use crate::basin::Basin;
use crate::kernel::records::{Line, Lines};
use crate::solve::Unstable;
use crate::tally::Tally;
use crate::{Model, ground, maps, receptors};

/// Adds the tasks that record a run.
pub struct Recorder {
    model: Arc<Model>,
}

impl Recorder {
    /// A recorder of a model's results.
    pub fn new(model: &Arc<Model>) -> Self {
        Self { model: Arc::clone(model) }
    }

    /// Whether a snapshot is due at a time. Those before the end of an earlier run were that run's.
    pub fn is_due(&self, time_s: f64) -> bool {
        let scenario = &self.model.scenario;
        scenario.continue_from.as_ref().is_none_or(|state| state.time_s() <= time_s)
            && scenario.snapshots_s.binary_search_by(|due_s| due_s.total_cmp(&time_s)).is_ok()
    }

    /// Takes the snapshot, if one is due at `time_s`, which is the basin's time.
    pub fn record(&self, flow: &mut Flow, basin: &mut Basin, time_s: f64) -> Result<()> {
        if self.is_due(time_s) { maps::write_snapshots(flow, &self.model, basin, time_s) } else { Ok(()) }
    }

    /// Writes the tables and returns the maps to write and a note on them, unless the last tally shows that they are nonsense.
    pub fn finish(
        self,
        flow: &mut Flow,
        basin: &Basin,
        tally: &Tally,
        tables: &[(String, Readings)],
    ) -> Result<(Vec<Map>, Option<String>)> {
        let (scenario, volume) = (&self.model.scenario, tally.volume());
        let balances = volume.error_m3().abs() <= 1e-3 * (volume.initial_m3 + volume.rain_m3 + volume.inflow_m3);
        if !balances {
            return Err(Unstable(format!("the volumes don't balance: {volume:?}. Check the scenario's units")).into());
        }
        flow.write_file(&self.model.own("volume.json"), volume.to_json());
        for (file, table) in tables {
            flow.write_file(&self.model.own(file), table.to_csv(scenario.dated_from));
        }
        if !scenario.observed.is_empty() {
            flow.write_file(&self.model.own("fit.csv"), Observed::fit(&scenario.observed, tables).to_csv());
        }
        scenario.places().into_iter().for_each(|places| flow.write_file(&self.model.own("places.geojson"), places));
        let maps = maps::last(flow, &self.model, basin);
        receptors::write(flow, &self.model, &maps).map(|note| (maps, note))
    }
}

/// A map in metres of one layer of the water.
pub fn water_map(model: &Model, basin: &Basin, file: String, layer: usize, time_s: f64) -> Map {
    let place = move |block: &Block| (block.at(layer, 0, 0), block.pitch());
    map(model, file, time_s, |block| Some(basin.water(block)?.0), place)
}

/// A map in metres of one line of the records. An infinite record is nodata.
pub fn record_map(model: &Model, basin: &Basin, file: String, line: Line, time_s: f64) -> Map {
    let lines = Lines::of(&model.scenario);
    let place = move |block: &Block| (lines.at(block, line, block.halo, block.halo), lines.pitch(block));
    let tile = |block: &Block| basin.records(block);
    Map { absent: line.blank(), convert: Convert::Finite, ..map(model, file, time_s, tile, place) }
}

/// A map with a plane for each block that has a `tile`. `place` gives the plane's start and stride there.
pub fn map(
    model: &Model,
    file: String,
    time_s: f64,
    tile: impl Fn(&Block) -> Option<Tile<f32>>,
    place: impl Fn(&Block) -> (usize, usize) + Send + Sync + 'static,
) -> Map {
    let layout = model.settings.layout;
    let tiles = Vec::from_iter(layout.blocks().filter_map(|block| Some((block.index as u32, tile(&block)?))));
    let planes = Planes::new(tiles.len(), move |number| {
        let (index, tile) = tiles[number];
        let block = layout.nth(index as usize);
        let (start, stride) = place(&block);
        Plane { tile, cells: ground::own_window(&block), start, stride }
    });
    Map::in_metres(model.own(&file), planes, time_s)
}
