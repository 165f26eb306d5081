//! The water that has passed each open stretch of the outline.
//!
//! A block that has any of a stretch's faces keeps its part in a tile. The parts are integers, so their sum has the same
//! bits however blocks cut the stretch.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline::grid::{Block, Layout};
use ledgerline::{Flow, Group, Label, Result, Tile};

use crate::edges::{Edges, Face, Owner};

/// Volumes count in depths of this many metres over one cell.
const UNIT_M: f64 = 1.0 / (1_u64 << 40) as f64;

/// What has come in by a stretch, and what has left.
pub type Depths = [i128; 2];

/// Adds a depth that has left, or one that has come in if it is negative. A broken batch may hold any nonsense.
pub fn count(depths: &mut Depths, left_m: f64) {
    depths[usize::from(left_m > 0.0)] += i128::from((left_m.abs() / UNIT_M).round() as i64);
}

/// The volumes, given the area of a cell.
pub fn m3(depths: Depths, cell_m2: f64) -> [f64; 2] {
    depths.map(|depth| depth as f64 * UNIT_M * cell_m2)
}

/// The stretches that have a place in a block's tile, given the faces of its own cells.
pub fn owners<'a>(faces: impl Iterator<Item = &'a Face>) -> Vec<Owner> {
    BTreeSet::from_iter(faces.filter(|face| face.law.is_way_out()).map(|face| face.owner)).into_iter().collect()
}

/// One block's part.
struct Part {
    owners: Vec<Owner>,
    /// Its tile, once the block is awake.
    tile: Option<Tile<Depths>>,
    /// The tile's copy at the restart point.
    kept: Option<Tile<Depths>>,
}

/// The parts of all blocks, by their indices.
pub struct Passed(BTreeMap<usize, Part>);

impl Passed {
    /// With no tiles yet.
    pub fn new(edges: &Edges, layout: Layout) -> Self {
        let mut faces = BTreeMap::<usize, Vec<&Face>>::new();
        for face in edges.faces.iter().filter(|face| face.law.is_way_out()) {
            faces.entry(layout.holding(face.cell.row, face.cell.col).index).or_default().push(face);
        }
        let part = |faces: Vec<&Face>| Part { owners: owners(faces.into_iter()), tile: None, kept: None };
        Self(faces.into_iter().map(|(index, faces)| (index, part(faces))).collect())
    }

    /// Declares a block's tile, if it needs one.
    pub fn wake(&mut self, flow: &mut Flow, name: impl Label, block: &Block, group: Group) {
        if let Some(part) = self.0.get_mut(&block.index) {
            part.tile = Some(flow.tile(name, part.owners.len(), group));
        }
    }

    /// That tile.
    pub fn tile(&self, block: &Block) -> Option<Tile<Depths>> {
        self.0.get(&block.index)?.tile
    }

    /// Makes the parts as they are now the restart point's.
    pub fn keep(&mut self, flow: &mut Flow, name: &str) {
        for (index, Part { owners, tile, kept }) in &mut self.0 {
            let Some(tile) = *tile else { continue };
            let group = flow.group(tile);
            let kept = kept.get_or_insert_with(|| flow.tile(&format!("{name} {index}"), owners.len(), group));
            flow.task("keep passed", (tile.read(), kept.fill()), |(tile, kept)| kept.copy_from_slice(tile));
        }
    }

    /// Goes back to those.
    pub fn restore(&self, flow: &mut Flow) {
        for (tile, kept) in self.0.values().filter_map(|part| Some((part.tile?, part.kept))) {
            flow.task("restore passed", (kept.map(Tile::read), tile.fill()), |(kept, tile)| match kept {
                Some(kept) => tile.copy_from_slice(kept),
                None => tile.fill([0; 2]),
            });
        }
    }

    /// Waits for each stretch's sum. No two calls have the same `name`.
    pub fn sums(&self, flow: &mut Flow, name: &str) -> Result<BTreeMap<Owner, Depths>> {
        let all = Vec::from_iter(BTreeSet::from_iter(self.0.values().flat_map(|part| part.owners.iter().copied())));
        if all.is_empty() {
            return Ok(BTreeMap::new());
        }
        let places = |part: &Part| Vec::from_iter(part.owners.iter().map(|it| all.partition_point(|other| other < it)));
        let (each, places): (Vec<_>, Vec<_>) =
            self.0.values().filter_map(|part| Some((part.tile?.read(), places(part)))).unzip();
        let sums = flow.tile::<Depths>(name, all.len(), 0);
        flow.task("sum passed", (each, sums.write()), move |(each, sums)| {
            for (part, &place) in each.into_iter().flatten().zip(places.iter().flatten()) {
                sums[place] = [0, 1].map(|way| sums[place][way] + part[way]);
            }
        });
        Ok(all.into_iter().zip(flow.read(sums)?).collect())
    }
}
