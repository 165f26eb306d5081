//! Faces that reach to the true line of a wall or a bank that is at a slant to the grid.
//!
//! At each height, a face that ends on a contour's staircase is lengthened or shortened until it meets that contour's line.
//! A uniform current along the bank then balances in every cell, so no stair has a change of speed to lose energy by.

use std::collections::BTreeMap;

use bytemuck::Zeroable;
use fearless_simd::prelude::*;
use ledgerline::grid::Block;

use super::cols::Cols;
use super::lanes::{Flags, Lanes};
use super::momentum::{Inertia, Relief, Sill, Wait};
use super::vector::{Cells, SIDE};
use super::{FILM_M, U, V, sheet};

/// The least and the greatest width of a face, in cells.
pub const WIDTHS: [f32; 2] = [0.3, 16.0];
/// A face answers a slope as one of at most so many cells would. Its cells' shut faces leave room for that.
const STIFFEST: f32 = 1.5;
/// A face down a bank is *drowned* once the lower level over its sill is 1 over this of the higher. Until then water runs
/// down the bank, and not along it.
const DROWNED: f32 = 4.0;
/// The shares of the higher level between which the lower one comes to show that a face is no crest.
const NO_CREST: [f32; 2] = [0.7, 0.9];
/// An area that is as good as none, and can be divided by.
const LEAST_AREA_M: f32 = 1e-6;

/// A face's layer, and its cell's row and column in the tile.
pub type Face = (usize, usize, usize);

/// What a face gains at one of its ends. Heights are over the higher of its cells' beds.
#[derive(Clone, Copy)]
pub struct End {
    /// The height from which it gains. That is 0, except among sub-grid cells.
    pub from_m: f32,
    /// The length that it gains there.
    pub cells: f32,
    /// What each metre of height adds to that.
    pub per_m: f32,
    /// For how many metres, until the staircase leaves that end.
    pub rise_m: f32,
}

/// Those of a patch.
#[derive(Clone, Copy, Zeroable)]
pub struct Reaches {
    /// For each layer, 1 for the faces that reach.
    reach: [Cells; 2],
    /// For two ends and each layer, the fields of an [`End`].
    ends: [[[Cells; 4]; 2]; 2],
}

/// Those of a tile.
#[derive(Default)]
pub struct Walls {
    /// It is empty if there are none.
    rows: Vec<Row>,
    /// The step from which a face goes down a bank.
    pub steep_m: f32,
}

/// Those of a row of patches.
#[derive(Clone, Default)]
struct Row {
    /// The patches whose own faces reach.
    cols: Cols,
    patches: Vec<Reaches>,
    /// Those that have a cell beside such a face.
    near: Cols,
}

impl Walls {
    /// From the faces of a block that reach, with their ends. One that has more than two is a sub-grid face on a bank, whose
    /// strips are fine enough as they are.
    pub fn new(block: &Block, faces: BTreeMap<Face, Vec<End>>, steep_m: f32) -> Self {
        let mut rows = vec![Row::default(); if faces.is_empty() { 0 } else { sheet::patches(block).0 + 2 }];
        faces.keys().for_each(|(_, row, col)| rows[row / SIDE].cols.add(col / SIDE));
        rows.iter_mut().for_each(|row| row.patches = vec![Reaches::zeroed(); row.cols.number()]);
        for ((layer, row, col), ends) in faces {
            for (row, col) in [(row, col), if layer == U { (row, col + 1) } else { (row + 1, col) }] {
                rows[row / SIDE].near.add(col / SIDE);
            }
            let (Row { cols, patches, .. }, place) = (&mut rows[row / SIDE], sheet::place(row, col));
            let patch = &mut patches[(*cols & Cols::within(0..col / SIDE)).number()];
            patch.reach[layer].0[place] = 1.0;
            for (slot, end) in patch.ends.iter_mut().zip(&ends).filter(|_| ends.len() <= 2) {
                let values = [end.from_m, end.cells, end.per_m, end.rise_m];
                slot[layer].iter_mut().zip(values).for_each(|(cells, value)| cells.0[place] = value);
            }
        }
        Self { rows, steep_m }
    }

    /// Whether there are any.
    #[inline(always)]
    pub fn are_some(&self) -> bool {
        !self.rows.is_empty()
    }

    /// The patches of a row whose own faces reach.
    #[inline(always)]
    pub(super) fn cols(&self, row: usize) -> Cols {
        self.rows.get(row).map_or(Cols::default(), |row| row.cols)
    }

    /// Those that have a cell beside such a face.
    #[inline(always)]
    pub(super) fn near(&self, row: usize) -> Cols {
        self.rows.get(row).map_or(Cols::default(), |row| row.near)
    }

    /// What the patch in a row and column has.
    #[inline(always)]
    pub(super) fn at(&self, row: usize, col: usize) -> Option<&Reaches> {
        let Row { cols, patches, .. } = self.rows.get(row).filter(|row| row.cols.has(col))?;
        Some(&patches[(*cols & Cols::within(0..col)).number()])
    }
}

/// A vector of faces in a patch where some reach.
pub(super) struct Reaching<S: Simd> {
    /// Which do.
    pub reach: Flags<S, 2>,
    /// Their widths in cells, as a mean from the sill up to the water.
    pub width: Lanes<S, 2>,
    /// The water in which their momentum is, and the share of each force that acts.
    pub inertia: Inertia<S>,
}

impl Reaches {
    /// Which of a layer of a part's faces reach.
    #[inline(always)]
    pub(super) fn reach<S: Simd>(&self, simd: S, part: usize, layer: usize) -> Flags<S> {
        self.reach[layer].get(simd, part).over(0.0)
    }

    /// Which of both layers do.
    #[inline(always)]
    pub(super) fn reach_both<S: Simd>(&self, simd: S, part: usize) -> Flags<S, 2> {
        self.reach[U].get(simd, part).and(self.reach[V].get(simd, part)).over(0.0)
    }

    /// The area that they gain under a level, over a cell's side.
    #[inline(always)]
    fn gained<S: Simd>(&self, simd: S, part: usize, level: Lanes<S, 2>) -> Lanes<S, 2> {
        let mut gained = level.all(0.0);
        for end in &self.ends {
            let mut fields = [level; 4];
            for (field, (east, south)) in fields.iter_mut().zip(end[U].iter().zip(&end[V])) {
                *field = east.get(simd, part).and(south.get(simd, part));
            }
            let [from_m, cells, per_m, rise_m] = fields;
            let under = (level - from_m).max(0.0).min(rise_m);
            gained = under.mul_add((under * 0.5).mul_add(per_m, cells), gained);
        }
        gained
    }

    /// What they are among sub-grid cells. Their `width` is then a factor for their strips'.
    #[inline(always)]
    pub(super) fn among_strips<S: Simd>(
        &self,
        (simd, part): (S, usize),
        (sill, relief): (&Sill<S, 2>, &Relief<'_, S>),
        (entering, wait): (Lanes<S, 2>, &Wait),
    ) -> Reaching<S> {
        let (level, reach) = (sill.levels()[1], self.reach_both(simd, part));
        let area = relief.strips.area(level).max(LEAST_AREA_M);
        let width = (self.gained(simd, part, level) / area + 1.0).max(WIDTHS[0]).min(WIDTHS[1]);
        let inertia = relief.inertia(sill, (entering, width), wait);
        let volume = reach.select(area * width * 2.0, inertia.volume);
        Reaching { reach, width, inertia: Inertia { volume, ..inertia } }
    }

    /// What they are for the water at their `sill`.
    #[inline(always)]
    pub(super) fn at<S: Simd>(&self, simd: S, part: usize, sill: &Sill<S, 2>, steep_m: f32) -> Reaching<S> {
        let ([lower, higher], reach) = (sill.levels(), self.reach_both(simd, part));
        let level = higher.max(FILM_M);
        let gained = self.gained(simd, part, level);
        let per_level = level.all(1.0) / level;
        let drowned = sill.step().abs().over(steep_m).select((lower * per_level * DROWNED).min(1.0), 1.0);
        let width = gained.mul_add(per_level * drowned, 1.0).max(WIDTHS[0]).min(WIDTHS[1]);
        // A thin face holds only the water over its sill. With that of its deeper cell, its friction would brake the stream.
        let volume = reach.select(((lower + higher) - sill.both()).mul_add(drowned, sill.both()) * width, sill.both());
        // A wide face has more inertia, so its waves need no shorter step. That changes no steady flow.
        Reaching { reach, width, inertia: Inertia { volume, lightness: (width.all(STIFFEST) / width).min(1.0) } }
    }
}

/// The depth that friction goes by at faces that reach, given the `depth` over their sill. A drowned step has the mean of its
/// two cells'.
#[inline(always)]
pub(super) fn rubbed<S: Simd>(sill: &Sill<S, 2>, depth: Lanes<S, 2>) -> Lanes<S, 2> {
    sill.levels()[0].mul_add(DROWNED, depth).min(sill.both() * 0.5).max(depth)
}

/// The square of the speed with which water comes to faces that reach, given its `whole` there. Along a bank it
/// comes at a slant, so the face behind would make each stair a crest.
#[inline(always)]
pub(super) fn approach2<S: Simd>(sill: &Sill<S, 2>, whole2: Lanes<S, 2>) -> Lanes<S, 2> {
    let [lower, higher] = sill.levels();
    whole2 * ((lower / higher.max(FILM_M) - NO_CREST[0]) * (1.0 / (NO_CREST[1] - NO_CREST[0]))).max(0.0).min(1.0)
}
