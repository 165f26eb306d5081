//! The results: readings, snapshots, maps and the volume ledger.

use std::sync::Arc;

use ledgerline::grid::Block;
use ledgerline::{Error, Flow, Result, Tile};
use ledgerline_flood_io::{Map, Plane, snapshot_file, write_maps};

use crate::basin::Basin;
use crate::kernel::{DEPTH, records};
use crate::tally::Tally;
use crate::{Model, edges, ground, readings};

/// Adds the tasks that record a run.
pub struct Recorder {
    model: Arc<Model>,
}

impl Recorder {
    /// A recorder of a model's results.
    pub fn new(model: &Arc<Model>) -> Self {
        Self { model: Arc::clone(model) }
    }

    /// Whether a snapshot is due at a time.
    pub fn is_due(&self, time_s: f64) -> bool {
        self.model.scenario.snapshots_s.binary_search_by(|due_s| due_s.total_cmp(&time_s)).is_ok()
    }

    /// Takes the snapshot, if one is due at `time_s`, which is the basin's time.
    pub fn record(&self, flow: &mut Flow, basin: &Basin, time_s: f64) -> Result<()> {
        if self.is_due(time_s) {
            write_maps(flow, &self.model.scenario.terrain, &[self.depths(basin, snapshot_file(time_s), time_s)])?;
        }
        Ok(())
    }

    /// Writes the results, unless the last tally shows that they are nonsense.
    pub fn finish(self, flow: &mut Flow, basin: &Basin, tally: &Tally) -> Result<()> {
        let volume = tally.volume();
        let balances = volume.error_m3().abs() <= 1e-3 * (volume.initial_m3 + volume.rain_m3 + volume.inflow_m3);
        if !balances {
            return Err(Error::msg(format!("the volumes don't balance: {volume:?}. Check the scenario's units")));
        }
        flow.write_file("volume.json", volume.to_json());
        flow.report("notes", edges::notes::of(&self.model, tally.walls));
        flow.report("cell_updates", tally.cell_updates);
        for (file, table) in readings::gather(flow, &self.model, basin)? {
            flow.write_file(file, table.to_csv());
        }

        let end_s = self.model.scenario.duration_s;
        let record = |file: &str, unit, line, absent, convert| {
            let planes = self.planes(basin, |block, _| {
                Some((basin.records(block)?, records::at(block, line, block.halo, block.halo), records::pitch(block)))
            });
            Map {
                file: file.to_owned(),
                planes,
                absent,
                convert,
                on_terrain: false,
                unit,
                time_s: end_s,
                picture: None,
            }
        };
        let deepest = |file, convert| record(file, "m", records::DEPTH, 0.0, convert);
        let maps = [
            self.depths(basin, "depth.tif".to_owned(), end_s),
            Map { picture: Some("max_depth.png".to_owned()), ..deepest("max_depth.tif", |m| m) },
            Map { on_terrain: true, ..deepest("max_level.tif", |m| if m > 0.0 { m } else { f32::NAN }) },
            record("max_speed.tif", "m/s", records::SPEED2, 0.0, f32::sqrt),
            record("max_hazard.tif", "m2/s", records::HAZARD2, 0.0, f32::sqrt),
            record("arrival_s.tif", "s", records::ARRIVAL, f32::INFINITY, |s| if s.is_finite() { s } else { f32::NAN }),
        ];
        write_maps(flow, &self.model.scenario.terrain, &maps)
    }

    fn depths(&self, basin: &Basin, file: String, time_s: f64) -> Map {
        let planes = self.planes(basin, |block, water| Some((water, block.at(DEPTH, 0, 0), block.pitch())));
        Map { file, planes, absent: 0.0, convert: |depth| depth, on_terrain: false, unit: "m", time_s, picture: None }
    }

    /// A plane for each block that is awake. From a block and its water, `place` gives the tile, start and stride.
    fn planes(
        &self,
        basin: &Basin,
        place: impl Fn(&Block, Tile<f32>) -> Option<(Tile<f32>, usize, usize)>,
    ) -> Vec<Plane> {
        let plane = |block: Block| {
            let (water, group) = basin.water(&block)?;
            let (tile, start, stride) = place(&block, water)?;
            Some(Plane { tile, group, cells: ground::own_window(&block), start, stride })
        };
        self.model.settings.layout.blocks().filter_map(plane).collect()
    }
}
