//! The tasks that find the gains of a rating's faces, which make their discharges add up to the rating's.
//!
//! A gain follows from the water at the start of a batch alone. So a restart point or a kept state holds nothing of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline::grid::{Block, Grid};
use ledgerline::{Flow, Tile};
use ledgerline_flood_io::Window;

use crate::edges::Law;
use crate::kernel::DEPTH;
use crate::{Model, survey};

/// The rated faces of one block.
#[derive(Default)]
struct Part {
    /// Their places among all faces.
    faces: Arc<Vec<usize>>,
    /// Their depths, once the block is awake.
    tile: Option<Tile<f32>>,
}

/// The gains of all of a flood's ratings.
#[derive(Default)]
pub struct Gains {
    /// By the blocks' indices.
    parts: BTreeMap<usize, Part>,
    /// The blocks that have a rated face, if only in their halos.
    readers: BTreeSet<usize>,
    /// The gains, once any of those is awake.
    tile: Option<Tile<f64>>,
}

impl Gains {
    /// With no tiles yet.
    pub fn new(model: &Model) -> Self {
        let (layout, mut gains) = (model.settings.layout, Self::default());
        for (place, face) in model.edges.faces.iter().enumerate().filter(|it| matches!(it.1.law, Law::Rated { .. })) {
            let block = layout.holding(face.cell.row, face.cell.col);
            Arc::make_mut(&mut gains.parts.entry(block.index).or_default().faces).push(place);
            gains.readers.extend(survey::blocks_over(layout, Window::around([face.cell]).grown(block.halo)));
        }
        gains
    }

    /// The tile of gains, if a block needs it.
    pub fn tile(&self, block: &Block) -> Option<Tile<f64>> {
        self.tile.filter(|_| self.readers.contains(&block.index))
    }

    /// Adds the tasks that find them from the water as it is now.
    pub fn find(&mut self, flow: &mut Flow, model: &Arc<Model>, water: &Grid<f32>) {
        let layout = model.settings.layout;
        let Some((_, group)) = self.readers.iter().find_map(|&index| water.tile(&layout.nth(index))) else { return };
        let (mut reads, mut places) = (Vec::new(), Vec::new());
        for (&index, Part { faces, tile }) in &mut self.parts {
            let (block, model, faces) = (layout.nth(index), Arc::clone(model), Arc::clone(faces));
            let Some((water, group)) = water.tile(&block) else { continue };
            let tile =
                *tile.get_or_insert_with(|| flow.tile(&model.own(&format!("rated {index}")), faces.len(), group));
            reads.push(tile.read());
            places.push(Arc::clone(&faces));
            flow.task("rated depths", (water.read(), tile.fill()), move |(water, depths)| {
                for (depth, cell) in depths.iter_mut().zip(faces.iter().map(|&place| model.edges.faces[place].cell)) {
                    *depth = water[block.at(DEPTH, (cell.row - block.row) as isize, (cell.col - block.col) as isize)];
                }
            });
        }
        let tile = self.tile.get_or_insert_with(|| flow.tile(&model.own("gains"), model.edges.rated_faces(), group));
        let model = Arc::clone(model);
        flow.task("gains", (reads, tile.fill()), move |(parts, gains)| {
            let places = places.iter().flat_map(|faces| faces.iter().copied());
            fill(&model, &places.zip(parts.into_iter().flatten().copied()).collect(), gains);
        });
    }
}

/// Finds the gains from the depths, by their faces' places. It takes them in that order, so blocks change no bit.
pub fn fill(model: &Model, depths: &BTreeMap<usize, f32>, gains: &mut [f64]) {
    let mut stretches = vec![(Vec::new(), Vec::new()); model.edges.ratings.len()];
    for (place, face) in model.edges.faces.iter().enumerate() {
        if let Law::Rated { rating, face, bed_m } = face.law {
            let (faces, waters) = &mut stretches[rating];
            faces.push(face);
            waters.push([bed_m, depths.get(&place).copied().unwrap_or(0.0)].map(f64::from));
        }
    }
    // A level at a corner takes over a face of the stretch, which then needs no gain.
    gains.fill(0.0);
    for (rating, (faces, waters)) in model.edges.ratings.iter().zip(stretches) {
        faces.into_iter().zip(rating.gains(&waters)).for_each(|(face, gain)| gains[face] = gain);
    }
}
