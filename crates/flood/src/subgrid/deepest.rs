//! The greatest depth that each pixel has had in a snapshot.
//!
//! A map tilts each cell's surface by the levels around it. Their peaks come at different times, so the map of the peaks
//! misses the tilt of a passing wave. It therefore takes in every map of depths that the run has drawn.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline::grid::Block;
use ledgerline::{Flow, Group, Result, Tile};
use ledgerline_flood_io::{KeptState, Map, Plane, Planes, write_maps};

use crate::{Model, ground};

/// Its map in a kept state, which has none unless a snapshot counted.
pub const FILE: &str = "snapshots_max_depth.tif";

/// The plane of each block that has been in a snapshot.
#[derive(Default)]
pub struct Deepest(BTreeMap<usize, Plane>);

impl Deepest {
    /// Whether the map of a time counts.
    pub fn counts(Model { scenario, .. }: &Model, time_s: f64) -> bool {
        scenario.subgrid.is_some() && scenario.maxima_from_s.is_none_or(|from_s| from_s <= time_s)
    }

    /// Gives a block its plane, unless it has one. That starts with the snapshots of earlier runs.
    pub fn add(&mut self, flow: &mut Flow, model: &Arc<Model>, block: &Block, group: Group) {
        let Some(subgrid) = &model.scenario.subgrid else { return };
        self.0.entry(block.index).or_insert_with(|| {
            let (cells, name) = (ground::own_window(block).refined(subgrid.side), model.own("deepest"));
            let earlier = model.resumed.as_ref().and_then(|resumed| resumed.deepest.clone());
            let recall = move |tile: &mut [f32]| -> Result<()> {
                let kept_m = earlier.as_ref().map(|map| map.read(cells)).transpose()?;
                tile.iter_mut().zip(kept_m.into_iter().flatten()).for_each(|(depth, m)| *depth = m.max(0.0) as f32);
                Ok(())
            };
            let tile: Tile<f32> = flow.tile_with(block.label(&name), cells.cells(), group, recall);
            Plane { tile, cells, start: 0, stride: cells.cols }
        });
    }

    /// Takes in a snapshot's `depths`, which have the same blocks.
    pub fn take(&self, flow: &mut Flow, depths: &Planes) {
        for (deepest, Plane { tile, start, cells, .. }) in self.0.values().zip(depths.iter()) {
            assert!(deepest.cells == cells, "each block that is awake has been added");
            flow.task("keep deepest", (tile.read(), deepest.tile.update()), move |(depths, deepest)| {
                deepest.iter_mut().zip(&depths[start..]).for_each(|(most, &depth)| *most = depth.max(*most));
            });
        }
    }

    /// Its planes.
    pub fn planes(&self) -> Planes {
        self.0.values().copied().collect()
    }

    /// Writes it into the run's state, and gives that file's name, if it has any plane.
    pub fn keep(&self, flow: &mut Flow, model: &Model) -> Result<Option<String>> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let map = Map::in_metres(model.own(&KeptState::result_name(FILE)), self.planes(), model.scenario.duration_s);
        write_maps(flow, &model.last_terrain(), &[map]).map(|()| Some(FILE.to_owned()))
    }
}
