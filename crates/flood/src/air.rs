//! The push of the wind and of the air's pressure on each patch of a block.
//!
//! It follows from the scenario and the time alone, so it is never sent or saved. Gridded air is taken at the patches'
//! corners, which are the same places in any block.

use std::sync::OnceLock;

use ledgerline::Result;
use ledgerline::grid::Block;
use ledgerline_flood_io::{Air, Blend, Frames, Raster, Wind};
use parking_lot::Mutex;

use crate::kernel::SIDE;
use crate::{Model, ground};

/// In kg/m³.
const AIR: f64 = 1.225;
const WATER: f64 = 1000.0;
/// The sine and cosine of a north that is true.
const UNTURNED: (f64, f64) = (0.0, 1.0);

/// What the air does to a patch's water in one step, eastward and southward.
#[derive(Clone, Copy)]
pub struct Gust {
    /// The discharge per unit width that the wind adds.
    pub m2_s: [f32; 2],
    /// The velocity that the pressure's slope adds.
    pub m_s: [f32; 2],
}

/// Those of a tile's patches. It is empty if the flood has no wind.
#[derive(Default)]
pub struct Gusts {
    all: Vec<Gust>,
    /// The patches in a row, or 0 if they all have one.
    across: usize,
}

/// One variable at a tile's corners of patches, as it was last needed.
#[derive(Default)]
struct Sampled {
    blends: Vec<Blend>,
    frames: Vec<(usize, Vec<f64>)>,
}

/// What a block keeps of the air.
#[derive(Default)]
pub struct Samples {
    variables: Mutex<[Sampled; 3]>,
    /// See [`norths`].
    norths: OnceLock<Option<Vec<(f64, f64)>>>,
}

/// For each of a tile's patches, the sine and cosine of the bearing of the grid's north, if the terrain names its system.
fn norths(terrain: &Raster, block: &Block) -> Option<Vec<(f64, f64)>> {
    let ([down, across], window, grid) = (corners(block).map(|it| it - 1), ground::window(block), terrain.grid());
    let middle = |first: isize, patch: usize| (first + (patch * SIDE + SIDE / 2) as isize) as f64;
    let point = |at: usize| {
        let [col, row] = [middle(window.col, at % across), middle(window.row, at / across)];
        (grid.west + col * grid.cell_width, grid.north - row * grid.cell_height)
    };
    Some(terrain.crs().grid_norths(grid, (0..down * across).map(point))?.into_iter().map(libm::sincos).collect())
}

/// The corners of a tile's patches, down and across.
fn corners(block: &Block) -> [usize; 2] {
    let window = ground::window(block);
    [window.rows, window.cols].map(|cells| cells.div_ceil(SIDE) + 1)
}

impl Sampled {
    fn at(&mut self, frames: &Frames, block: &Block, time_s: f64) -> Result<Vec<f64>> {
        if self.blends.is_empty() {
            let ([down, across], window) = (corners(block), ground::window(block));
            let place =
                |at: usize| [window.col + (at % across * SIDE) as isize, window.row + (at / across * SIDE) as isize];
            self.blends = frames.blends(&Vec::from_iter((0..down * across).map(|at| place(at).map(|it| it as f64))));
        }
        let (around, share) = frames.around(time_s);
        self.frames.retain(|(frame, _)| around.contains(frame));
        for frame in around {
            if self.frames.iter().all(|(known, _)| *known != frame) {
                let pixels = frames.read(frame)?;
                self.frames.push((frame, self.blends.iter().map(|blend| blend.of(&pixels)).collect()));
            }
        }
        let [before, after] =
            around.map(|frame| &self.frames.iter().find(|it| it.0 == frame).expect("it has been read").1);
        Ok(before.iter().zip(after).map(|(before, after)| before + share * (after - before)).collect())
    }
}

/// The stress of a wind, over the density of water. Its drag is Garratt's (1977), up to where that stops growing in storms.
fn stress(wind: &Wind, parts_m_s: [f64; 2]) -> [f64; 2] {
    let m_s = (parts_m_s[0] * parts_m_s[0] + parts_m_s[1] * parts_m_s[1]).sqrt();
    let drag = wind.drag.unwrap_or((0.75e-3 + 0.067e-3 * m_s).min(2.5e-3));
    parts_m_s.map(|part_m_s| AIR / WATER * drag * m_s * part_m_s)
}

impl Gusts {
    /// Those of a block's steps of some length, around a time.
    pub fn new(model: &Model, (block, samples): (&Block, &Samples), time_s: f64, dt_s: f64) -> Result<Self> {
        let Some(wind) = &model.scenario.wind else { return Ok(Self::default()) };
        let (norths, [down, across]) =
            (samples.norths.get_or_init(|| norths(&model.scenario.terrain, block)), corners(block));
        let gust = |(sin, cos): (f64, f64), [east, north]: [f64; 2], rises_pa: [f64; 2]| Gust {
            m2_s: [east * cos - north * sin, -east * sin - north * cos].map(|it| (it * dt_s) as f32),
            m_s: rises_pa.map(|pa| (-pa * dt_s / (WATER * SIDE as f64 * model.cell_m())) as f32),
        };
        let variables = match &wind.air {
            Air::Uniform { speed_m_s, from_deg } => {
                let (sin, cos) = libm::sincos(from_deg.at(time_s).to_radians());
                let stress = stress(wind, [sin, cos].map(|it| -it * speed_m_s.at(time_s)));
                let all = norths.as_deref().unwrap_or(&[UNTURNED]).iter().map(|&north| gust(north, stress, [0.0; 2]));
                return Ok(Self { all: all.collect(), across: if norths.is_some() { across - 1 } else { 0 } });
            }
            Air::Gridded(variables) => variables,
        };
        let mut fields = Vec::new();
        for (frames, sampled) in variables.iter().zip(&mut *samples.variables.lock()) {
            fields.push(
                frames.as_ref().map_or(Ok(vec![0.0; down * across]), |frames| sampled.at(frames, block, time_s))?,
            );
        }
        let of_patch = |(patch, first): (usize, usize)| {
            let [east, north, [a, b, c, d]] =
                [0, 1, 2].map(|it| [0, 1, across, across + 1].map(|at| fields[it][first + at]));
            gust(
                norths.as_ref().map_or(UNTURNED, |norths| norths[patch]),
                stress(wind, [east, north].map(|parts| 0.25 * parts.iter().sum::<f64>())),
                [b - a + (d - c), c - a + (d - b)].map(|it| 0.5 * it),
            )
        };
        let firsts = (0..down - 1).flat_map(|row| row * across..(row + 1) * across - 1);
        Ok(Self { all: firsts.enumerate().map(of_patch).collect(), across: across - 1 })
    }

    /// Whether there are any.
    #[inline(always)]
    pub fn are_some(&self) -> bool {
        !self.all.is_empty()
    }

    /// That of a patch.
    #[inline(always)]
    pub fn at(&self, row: usize, col: usize) -> Gust {
        self.all[if self.across == 0 { 0 } else { row * self.across + col }]
    }
}
