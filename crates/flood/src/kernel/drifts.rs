//! A bridge is one step in the water's level, whichever way the current crosses each of its faces.
//!
//! The faces of a slanting line are a staircase. A current along that line passes forwards through one kind of face and back
//! through the other, and goes under no bridge. So a face's *drift* is what it passes beyond its share of the whole
//! discharge, and the law limits only the rest. The drifts add up to nothing. They are [found](crate::drifts) before each
//! batch, and so they change until the fall is the same at every face.

use bytemuck::{Pod, Zeroable};
use fearless_simd::Fallback;
use ledgerline::Result;
use ledgerline::grid::Block;
use ledgerline_flood_io::Bridge;

use super::faces::Stage;
use super::lanes::Lanes;
use super::momentum::{self, MOST_GIVEN, Relief, Sill, Wait};
use super::strips::Strips;
use super::walls::Walls;
use super::{Constants, DEPTH, DRAINED_M, FILM_M, SIDE, U, V, storage, strips};
use crate::clock::Batch;
use crate::ground::{self, Ground};
use crate::subgrid::tables::Tables;
use crate::{GRAVITY, Model};

/// At most so many faces share one step. A viaduct may well have another fall at each end.
const MOST_FACES: usize = 64;
/// Faces that are further apart than this along their line belong to different openings.
const MOST_APART: usize = 4;
/// The way of a bridge's water is clear if its discharge is this share of those of its faces, whichever way they go.
const CLEAR: f32 = 0.3;

/// The water at one of a bridge's faces, as a batch starts.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Sample {
    /// Its discharge eastward or southward, over the side of a cell.
    m2_s: f32,
    /// The velocity heads of the cells before and after it.
    heads_m: [f32; 2],
    /// Those of the water that leaves them.
    leaving_m: [f32; 2],
    /// Its opening's share of the gap's wet section, over the side of a cell.
    section_m: f32,
    /// What its law passes, over the speed that its fall gives.
    share_m: f32,
    /// How far that depends on the tailwater. Where it doesn't, the water turns square to the line, and has no drift.
    drowned: f32,
}

/// What a face knows of the rest of its bridge during a batch.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Drift {
    /// Eastward or southward, over the side of a cell.
    pub m2_s: f32,
    /// The mean velocity heads on the sides of the line that are before and after it. That upstream includes what the water is
    /// about to gain at the mouth of a gap.
    pub heads_m: [f32; 2],
    /// 1 if the bridge's water goes the way of the face's east or south, and -1 if back. It is less if that is not clear.
    pub way: f32,
}

/// The water that would cross a face from one side.
struct Passage {
    /// Its level over the face's lowest place.
    level: f32,
    /// The depth that flows.
    depth: f32,
    /// The share of the face's width that does.
    width: f32,
    /// The volume of its cell.
    volume: f32,
}

impl Passage {
    /// As [`momentum::Sill::resume`] has it, for one face.
    fn of(
        (tables, walls): (&Tables<'_>, &Walls),
        face: (usize, usize, usize),
        [bed, depth]: [[f32; 2]; 2],
        from: usize,
    ) -> Self {
        let levels = [depth[0] - (bed[1] - bed[0]).max(0.0), depth[1] + (bed[1] - bed[0]).min(0.0)];
        let ((layer, row, col), level) = (face, levels[from] - strips::sill(tables, face));
        let [volume, _] = storage::of_cell(tables, row + from * layer, col + from * (1 - layer), depth[from]);
        let (simd, part, reaches) = (Fallback::new(), row % SIDE, walls.at(row / SIDE, col / SIDE));
        let all = |value| Lanes::splat(simd, value).and(Lanes::splat(simd, value));
        let (sill, own) = (Sill::new(bed.map(all), depth.map(all)), |it: Lanes<_, 2>| it.nth(layer).lane(col % SIDE));
        let (depth, width) = if level <= FILM_M {
            (0.0, 1.0)
        } else if tables.are_some() {
            let channel = strips::of_face(tables, face, [levels[from], levels[from] - levels[1 - from], volume]);
            // Only the strips count for the width.
            let strips = Strips::new(simd, tables.at(row / SIDE, col / SIDE), part);
            let (relief, wait) =
                (Relief { strips, volume: [all(1.0); 2], narrowness: [all(1.0); 2] }, Wait::new(1.0, 1.0));
            let reaching = reaches.map(|it| it.among_strips((simd, part), (&sill, &relief), (all(0.0), &wait)));
            (channel.depth, channel.width * reaching.map_or(1.0, |it| own(it.width)))
        } else if let Some(reaching) = reaches.map(|it| it.at((simd, part), (&sill, walls.steep_m), None)) {
            (own(reaching.reach.select(all(level), depth[from])).min(level + level), own(reaching.width))
        } else {
            (depth[from].min(level + level), 1.0)
        };
        Self { level, depth, width, volume }
    }
}

/// Gives a face a `velocity` in place of the one that the slope there drives, and with it the water that then flows.
/// It needs the beds and the depths beside it, and the steps of its wait.
pub(super) fn impose(
    (constants, ground @ (tables, _), wait): (&Constants, (&Tables<'_>, &Walls), f32),
    (faces, face): (&mut Stage, (usize, usize, usize)),
    beside: [[f32; 2]; 2],
    velocity: f32,
) {
    let place = super::sheet::place(face.1, face.2);
    if (velocity > 0.0) != (faces.velocity.0[place] > 0.0) && velocity != 0.0 {
        let passage = Passage::of(ground, face, beside, usize::from(velocity < 0.0));
        (faces.depth.0[place], faces.freed.0[place]) = (passage.depth, (passage.level - DRAINED_M) / FILM_M);
        faces.most2.0[place] = momentum::critical2(constants, passage.depth);
        if tables.are_some() {
            (faces.width.0[place], faces.spare.0[place]) = (passage.width, passage.volume * MOST_GIVEN / wait);
        }
    }
    faces.velocity.0[place] = velocity;
}

/// Samples the faces of a block's own cells, in the order of [`super::bridges::near`]. The water's halo is fresh.
pub fn sample(
    model: &Model,
    (block, ground): (&Block, Ground<'_>),
    water: &[f32],
    batch: Batch,
    samples: &mut [Sample],
) -> Result<()> {
    let (scenario, boundary) = (&model.scenario, model.boundary(block, ground));
    let bed = ground.bed_at(scenario, block, batch.start_s);
    let walls = boundary.walls.at(model, (block, ground), batch.start_s)?;
    let stair = boundary.notches.at(model, block, ground, batch.start_s)?;
    let tables = stair.as_ref().map_or(ground.tables, |stair| stair.tables(scenario, block));
    let at = |layer: usize, (row, col): (usize, usize)| water[row * block.pitch() + layer * block.stride + col];
    // A cell's speed is that with which water comes into it. A shallow stream gives a pond little of its own.
    let head_m = |cell @ (row, col): (usize, usize)| {
        let coming = |m_s: f32, from| m_s.max(0.0) * (2.0 * at(DEPTH, from) / at(DEPTH, cell).max(FILM_M)).min(1.0);
        let east = coming(at(U, (row, col - 1)), (row, col - 1)).max(coming(-at(U, cell), (row, col + 1)));
        let south = coming(at(V, (row - 1, col)), (row - 1, col)).max(coming(-at(V, cell), (row + 1, col)));
        (east * east + south * south) * (0.5 / GRAVITY) as f32
    };
    let leaving_m = |cell @ (row, col): (usize, usize)| {
        let east = at(U, cell).max(-at(U, (row, col - 1))).max(0.0);
        let south = at(V, cell).max(-at(V, (row - 1, col))).max(0.0);
        (east * east + south * south) * (0.5 / GRAVITY) as f32
    };
    samples.fill(Sample::zeroed());
    for (row, crest) in boundary.weirs.all().filter(|(row, crest)| ground::owns(block, *row, crest.col)) {
        let Some(span) = crest.span else { continue };
        let face @ (layer, _, col) = (crest.layer, row, crest.col);
        let cells = [(row, col), (row + layer, col + 1 - layer)];
        let beside = [cells.map(|(row, col)| bed[row * block.stride + col]), cells.map(|cell| at(DEPTH, cell))];
        let (m_s, heads_m) = (at(layer, cells[0]), cells.map(head_m));
        let passage = Passage::of((&tables, &walls), face, beside, usize::from(m_s <= 0.0));
        let mut m2_s = m_s.abs() * passage.depth * passage.width;
        if tables.are_some() {
            m2_s = m2_s.min(passage.volume * MOST_GIVEN * (model.cell_m() / batch.dt_s()) as f32);
        }
        let [share_m, drowned] = crest.share((beside, strips::heights(&tables, face)), heads_m, batch.start_s);
        let level_m = (0..2).map(|side| beside[1][side] + (beside[0][side] - beside[0][1 - side]).min(0.0));
        let (level_m, strips) = (level_m.fold(f32::MAX, f32::min), strips::heights(&tables, face));
        let each = span.open_length as f32 / strips.len() as f32;
        let section_m = strips.map(|height_m| (level_m - height_m).max(0.0) * each).sum();
        let (m2_s, leaving_m) = (m2_s.copysign(m_s), cells.map(leaving_m));
        samples[span.place] = Sample { m2_s, heads_m, leaving_m, section_m, share_m, drowned };
    }
    Ok(())
}

/// Finds the drifts of one bridge's faces. It takes them in their order, so blocks change no bit.
pub fn share_out(Bridge { faces, opening, .. }: &Bridge, samples: &[Sample], drifts: &mut [Drift]) {
    let (under, over): (Vec<_>, _) = (0..faces.len()).partition(|place| opening.places.binary_search(place).is_ok());
    let runs = [&under, &over].into_iter().flat_map(|places| places.chunk_by(|one, next| next - one <= MOST_APART));
    for piece in runs.flat_map(|run| run.chunks(run.len().div_ceil(run.len().div_ceil(MOST_FACES)))) {
        let sum = |term: &dyn Fn(&Sample, usize) -> f32| {
            piece.iter().map(|&at| f64::from(term(&samples[at], usize::from(!faces[at].is_rightward)))).sum::<f64>()
        };
        let over = |sum: f64, weight: f64| if weight > 0.0 { (sum / weight) as f32 } else { 0.0 };
        // A face's `left` is 0 if the cell before it is on the line's left.
        let m_s = over(sum(&|it, left| it.drowned * [it.m2_s, -it.m2_s][left]), sum(&|it, _| it.drowned * it.share_m));
        let mean = |term: &dyn Fn(&Sample, usize) -> f32| {
            over(sum(&|it, left| it.share_m * term(it, left)), sum(&|it, _| it.share_m))
        };
        let mut heads_m = [0, 1].map(|side| mean(&|it, left| it.heads_m[left ^ side]));
        // Faces at a gap's mouth are wider than the gap, so the water gains its speed only after them. The law includes that.
        let gap_m_s = over(sum(&|it, left| [it.m2_s, -it.m2_s][left]), sum(&|it, _| it.section_m));
        let tail = usize::from(gap_m_s > 0.0);
        let gap_m = mean(&|it, left| it.leaving_m[left ^ tail]).min(gap_m_s * gap_m_s * (0.5 / GRAVITY) as f32);
        heads_m[1 - tail] += mean(&|it, _| it.drowned) * (gap_m - heads_m[tail]).max(0.0);
        let way =
            over(sum(&|it, left| [it.m2_s, -it.m2_s][left]), sum(&|it, _| CLEAR * it.m2_s.abs())).clamp(-1.0, 1.0);
        for &place in piece {
            let (Sample { m2_s, share_m, drowned, .. }, left) =
                (samples[place], usize::from(!faces[place].is_rightward));
            let m2_s = drowned * (m2_s - share_m * [m_s, -m_s][left]);
            drifts[place] = Drift { m2_s, heads_m: [heads_m[left], heads_m[1 - left]], way: [way, -way][left] };
        }
    }
}
