//! The tasks that find the [drifts](crate::kernel::drifts) of the bridges' faces.
//!
//! They follow from the water at the start of a batch alone. So a restart point or a kept state holds nothing of them. A block
//! waits only for those that share a bridge with it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytemuck::Zeroable;
use ledgerline::grid::{Block, Grid};
use ledgerline::{Flow, Tile};
use ledgerline_flood_io::Face;

use crate::Model;
use crate::clock::Batch;
use crate::ground::Ground;
use crate::kernel::bridges;
use crate::kernel::drifts::{self, Drift, Sample};

/// A block that is near a bridge. Its tiles have a value for each face of [each such bridge](bridges::near).
struct Part {
    block: Block,
    /// The blocks that have any of those faces, by their indices.
    owners: BTreeSet<usize>,
    /// Its samples, if it is one of them and is awake.
    samples: Option<Tile<Sample>>,
    /// Its drifts, once it is awake.
    drifts: Option<Tile<Drift>>,
}

/// The drifts of all of a flood's bridges, by the blocks' indices.
pub struct Drifts(BTreeMap<usize, Part>);

impl Drifts {
    /// With no tiles yet.
    pub fn new(model: &Model) -> Self {
        let part = |index| {
            let block = model.settings.layout.nth(index);
            let faces = bridges::near(model, &block).flat_map(|(number, _)| &model.scenario.bridges[number].faces);
            (index, Part { block, owners: faces.map(|face| owner(model, face)).collect(), samples: None, drifts: None })
        };
        Self(model.nearby.bridges.blocks().map(part).collect())
    }

    /// A block's tile of drifts, if it needs one.
    pub fn tile(&self, block: &Block) -> Option<Tile<Drift>> {
        self.0.get(&block.index)?.drifts
    }

    /// Adds the tasks that find them from the water as it is now. `ground` gives the tile of a block that is awake.
    pub fn find(
        &mut self,
        flow: &mut Flow,
        (model, batch): (&Arc<Model>, Batch),
        water: &mut Grid<f32>,
        ground: impl Fn(&Block) -> Tile<f32>,
    ) {
        // A visit waits for those of its neighbours before it. In this order no chain of them is longer than four.
        let (across, mut parts) = (model.settings.layout.counts().1, Vec::from_iter(self.0.values_mut()));
        parts.sort_by_key(|part| (part.block.index / across % 2, part.block.index % across % 2));
        for Part { block, owners, samples, drifts } in parts {
            let Some((_, group)) = water.tile(block) else { continue };
            let len = bridges::near(model, block).last().map_or(0, |(_, places)| places.end);
            drifts.get_or_insert_with(|| flow.tile(block.label(&model.own("drifts")), len, group));
            if owners.contains(&block.index) {
                let tile = samples.get_or_insert_with(|| flow.tile(block.label(&model.own("bridged")), len, group));
                let (with, model) = ((ground(block).read(), tile.fill()), Arc::clone(model));
                water.visit(
                    flow,
                    "bridged water",
                    batch,
                    block,
                    with,
                    move |batch, block, water, (ground, samples)| {
                        drifts::sample(&model, (block, Ground::of(block, ground)), water, batch, samples)
                    },
                );
            }
        }
        for Part { block, owners, drifts, .. } in self.0.values() {
            let Some(tile) = drifts else { continue };
            let awake =
                owners.iter().filter_map(|index| self.0.get(index).and_then(|it| Some((it.block, it.samples?.read()))));
            let ((owners, reads), model, block): ((Vec<_>, Vec<_>), _, _) = (awake.unzip(), Arc::clone(model), *block);
            flow.task("drifts", (reads, tile.fill()), move |(samples, drifts)| {
                fill(&model, &block, &Vec::from_iter(owners.iter().zip(samples)), drifts);
            });
        }
    }
}

/// The index of the block that samples a face.
fn owner(model: &Model, face: &Face) -> usize {
    let (layout, cell) = (model.settings.layout, face.cell());
    layout.holding(cell.row.min(layout.cells.0 - 1), cell.col.min(layout.cells.1 - 1)).index
}

/// Finds a block's drifts from the samples of some others. One that is not among them is dry.
pub fn fill(model: &Model, block: &Block, sampled: &[(&Block, &[Sample])], drifts: &mut [Drift]) {
    for (number, places) in bridges::near(model, block) {
        let of_bridge = |&(block, samples): &(&Block, _)| {
            let (_, places) = bridges::near(model, block).find(|(other, _)| *other == number)?;
            <[Sample]>::get(samples, places).map(|samples| (block.index, samples))
        };
        let (bridge, parts) =
            (&model.scenario.bridges[number], BTreeMap::from_iter(sampled.iter().filter_map(of_bridge)));
        let sample = |(place, face)| parts.get(&owner(model, face)).map_or(Sample::zeroed(), |samples| samples[place]);
        drifts::share_out(bridge, &Vec::from_iter(bridge.faces.iter().enumerate().map(sample)), &mut drifts[places]);
    }
}
