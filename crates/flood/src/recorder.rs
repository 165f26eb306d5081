//! The results: readings, snapshots, maps and the volume ledger.

use std::sync::Arc;

use ledgerline::grid::Block;
use ledgerline::{Error, Flow, Result, Tile};
use ledgerline_flood_io::{Convert, Map, Plane, Planes, Readings, Rounding, snapshot_file, write_maps};

use crate::basin::Basin;
use crate::kernel::{DEPTH, records};
use crate::tally::Tally;
use crate::{Model, ground};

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
    pub fn record(&self, flow: &mut Flow, basin: &Basin, time_s: f64) -> Result<()> {
        if self.is_due(time_s) {
            let depths = water_map(&self.model, basin, snapshot_file(time_s), DEPTH, time_s);
            write_maps_now(flow, &self.model, &[Map { rounding: Rounding::of(&self.model.scenario), ..depths }])?;
        }
        Ok(())
    }

    /// Writes the tables and returns the maps to write, unless the last tally shows that they are nonsense.
    pub fn finish(
        self,
        flow: &mut Flow,
        basin: &Basin,
        tally: &Tally,
        tables: &[(String, Readings)],
    ) -> Result<Vec<Map>> {
        let volume = tally.volume();
        let balances = volume.error_m3().abs() <= 1e-3 * (volume.initial_m3 + volume.rain_m3 + volume.inflow_m3);
        if !balances {
            return Err(Error::msg(format!("the volumes don't balance: {volume:?}. Check the scenario's units")));
        }
        flow.write_file(&self.model.own("volume.json"), volume.to_json());
        for (file, table) in tables {
            flow.write_file(&self.model.own(file), table.to_csv());
        }

        let (model, end_s) = (&*self.model, self.model.scenario.duration_s);
        let rounding = Rounding::of(&model.scenario);
        let record = |file: &str, line| Map { rounding, ..record_map(model, basin, file.to_owned(), line, end_s) };
        Ok(vec![
            Map { rounding, ..water_map(model, basin, "depth.tif".to_owned(), DEPTH, end_s) },
            Map { picture: Some(model.own("max_depth.png")), ..record("max_depth.tif", records::DEPTH) },
            // A run that continues this one needs its every bit.
            crate::state::regraded::max_level(flow, &self.model, basin),
            Map { unit: "m/s", convert: Convert::Root, ..record("max_speed.tif", records::SPEED2) },
            Map { unit: "m2/s", convert: Convert::Root, ..record("max_hazard.tif", records::HAZARD2) },
            // Under rain, only threads among nodata have a time.
            Map { unit: "s", is_smooth: false, rounding: None, ..record("arrival_s.tif", records::ARRIVAL) },
        ])
    }
}

/// Writes maps that leave the nodes as the run goes on, with all that it took to make them.
pub fn write_maps_now(flow: &mut Flow, model: &Model, maps: &[Map]) -> Result<()> {
    flow.with_scratch_tiles(|flow| flow.export_now(|flow| write_maps(flow, &model.scenario.terrain, maps)))
}

/// A map in metres of one layer of the water.
pub fn water_map(model: &Model, basin: &Basin, file: String, layer: usize, time_s: f64) -> Map {
    let place = move |block: &Block| (block.at(layer, 0, 0), block.pitch());
    map(model, file, time_s, |block| Some(basin.water(block)?.0), place)
}

/// A map in metres of one line of the records. An infinite record is nodata.
pub fn record_map(model: &Model, basin: &Basin, file: String, line: usize, time_s: f64) -> Map {
    let place = move |block: &Block| (records::at(block, line, block.halo, block.halo), records::pitch(block));
    let tile = |block: &Block| basin.records(block);
    Map { absent: records::blank(line), convert: Convert::Finite, ..map(model, file, time_s, tile, place) }
}

/// A map with a plane for each block that has a `tile`. `place` gives the plane's start and stride there.
fn map(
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
    Map {
        file: model.own(&file),
        planes,
        absent: 0.0,
        convert: Convert::Same,
        on_terrain: false,
        is_smooth: true,
        rounding: None,
        unit: "m",
        time_s,
        picture: None,
    }
}
