//! The results: gauges, snapshots, maps and the volume ledger.

use std::sync::Arc;

use ledgerline::grid::Block;
use ledgerline::{Error, Flow, Result, Tile};
use ledgerline_flood_io::{Map, Plane, gauges_csv, snapshot_file, write_maps};

use crate::basin::Basin;
use crate::kernel::{DEPTH, records};
use crate::settings::MOST_READINGS;
use crate::tally::Tally;
use crate::{Model, edges, ground};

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
            write_maps(flow, &self.model.scenario.terrain, &[self.depths(basin, snapshot_file(time_s))])?;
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
        self.write_gauges(flow, basin)?;

        let record = |file: &str, line, absent, convert| {
            let planes = self.planes(basin, |block, _| {
                Some((basin.records(block)?, records::at(block, line, block.halo, block.halo), records::pitch(block)))
            });
            Map { file: file.to_owned(), planes, absent, convert, picture: None }
        };
        let maps = [
            self.depths(basin, "depth.tif".to_owned()),
            Map { picture: Some("max_depth.png".to_owned()), ..record("max_depth.tif", records::DEPTH, 0.0, |m| m) },
            record("max_speed.tif", records::SPEED2, 0.0, f32::sqrt),
            record("arrival_s.tif", records::ARRIVAL, f32::INFINITY, |s| if s.is_finite() { s } else { f32::NAN }),
        ];
        write_maps(flow, &self.model.scenario.terrain, &maps)
    }

    /// Gathers the readings into as few tiles as can be read, since every read stops every node.
    fn write_gauges(&self, flow: &mut Flow, basin: &Basin) -> Result<()> {
        let (times_s, gauges) = (&self.model.gauge_times_s, basin.gauges());
        let (times, mut depths) = (times_s.len(), Vec::new());
        for (index, gauges) in gauges.chunks(MOST_READINGS / times).enumerate() {
            let group = flow.group(gauges[0].0);
            let all = flow.tile::<f32>(&format!("readings {index}"), gauges.len() * times, group);
            let (each, places): (Vec<_>, Vec<_>) = gauges.iter().map(|(tile, place)| (tile.read(), *place)).unzip();
            flow.task("gather readings", (each, all.fill()), move |(each, all)| {
                for ((to, from), place) in all.chunks_mut(times).zip(each).zip(&places) {
                    to.copy_from_slice(&from[place * times..][..times]);
                }
            });
            depths.extend(flow.read(all)?);
        }
        let csv = gauges_csv(&self.model.scenario.gauges, times_s, |time, gauge| depths[gauge * times + time]);
        flow.write_file("gauges.csv", csv);
        Ok(())
    }

    fn depths(&self, basin: &Basin, file: String) -> Map {
        let planes = self.planes(basin, |block, water| Some((water, block.at(DEPTH, 0, 0), block.pitch())));
        Map { file, planes, absent: 0.0, convert: |depth| depth, picture: None }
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
