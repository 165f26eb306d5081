//! The results: gauges, snapshots, maps and the volume ledger.

use std::sync::Arc;

use ledgerline::grid::Block;
use ledgerline::{Error, Flow, Group, Result, Tile};
use ledgerline_flood_io::{Map, Plane, gauges_csv, snapshot_file, write_maps};

use crate::basin::Basin;
use crate::kernel::{DEPTH, records};
use crate::settings::MOST_READINGS;
use crate::survey::Pending;
use crate::{Model, ground};

/// One gauge's tiles.
struct Gauge {
    water: Tile<f32>,
    /// Where its cell's depth is in `water`.
    at: usize,
    readings: Tile<f32>,
    group: Group,
}

/// Adds the tasks that record a run.
pub struct Recorder {
    model: Arc<Model>,
    gauges: Vec<Gauge>,
    times_s: Vec<f64>,
    /// How many of `times_s` have passed.
    taken: usize,
}

impl Recorder {
    /// Declares the gauges' tiles, each beside its block.
    pub fn new(flow: &mut Flow, model: &Arc<Model>, basin: &Basin) -> Self {
        let scenario = &model.scenario;
        let times_s = scenario.gauge_times_s();
        let gauges = scenario.gauges.iter().map(|gauge| {
            let block = model.settings.layout.holding(gauge.cell.row, gauge.cell.col);
            let (water, group) = basin.water(&block).expect("a gauge's block is awake from the start");
            let at = block.at(DEPTH, (gauge.cell.row - block.row) as isize, (gauge.cell.col - block.col) as isize);
            Gauge { water, at, readings: flow.tile(&format!("gauge {}", gauge.name), times_s.len(), group), group }
        });
        Self { model: Arc::clone(model), gauges: gauges.collect(), times_s, taken: 0 }
    }

    /// Takes the readings and the snapshot that are due at `time_s`, which is the basin's time.
    pub fn record(&mut self, flow: &mut Flow, basin: &Basin, time_s: f64) -> Result<()> {
        if self.times_s.get(self.taken) == Some(&time_s) {
            for gauge in &self.gauges {
                let accesses = (gauge.water.read(), gauge.readings.update());
                flow.task_with("read gauge", (self.taken, gauge.at), accesses, |(time, at), (water, readings)| {
                    readings[time] = water[at];
                });
            }
            self.taken += 1;
        }
        if self.model.scenario.snapshots_s.binary_search_by(|due_s| due_s.total_cmp(&time_s)).is_ok() {
            write_maps(flow, &self.model.scenario.terrain, &[self.depths(basin, snapshot_file(time_s))])?;
        }
        Ok(())
    }

    /// Writes the results, unless the `last` survey shows that they are nonsense.
    pub fn finish(self, flow: &mut Flow, basin: &Basin, last: &Pending, steps: usize) -> Result<()> {
        let tally = last.read(flow, &self.model)?.tally;
        let volume = tally.volume();
        let balances = volume.error_m3().abs() <= 1e-3 * (volume.initial_m3 + volume.rain_m3 + volume.inflow_m3);
        if !balances {
            return Err(Error::msg(format!("the volumes don't balance: {volume:?}. Check the scenario's units")));
        }
        flow.write_file("volume.json", volume.to_json());
        flow.report("steps", steps);
        flow.report("cell_updates", tally.cell_updates);
        self.write_gauges(flow)?;

        let record = |file: &str, line, absent, convert| {
            let planes = self.planes(basin, |block, _| {
                Some((basin.records(block)?, line * records::stride(block), records::pitch(block)))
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
    fn write_gauges(&self, flow: &mut Flow) -> Result<()> {
        let (times, mut depths) = (self.times_s.len(), Vec::new());
        for (index, gauges) in self.gauges.chunks(MOST_READINGS / times).enumerate() {
            let all = flow.tile::<f32>(&format!("readings {index}"), gauges.len() * times, gauges[0].group);
            let each: Vec<_> = gauges.iter().map(|gauge| gauge.readings.read()).collect();
            flow.task("gather readings", (each, all.fill()), |(each, all)| all.copy_from_slice(&each.concat()));
            depths.extend(flow.read(all)?);
        }
        let csv = gauges_csv(&self.model.scenario.gauges, &self.times_s, |time, gauge| depths[gauge * times + time]);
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
