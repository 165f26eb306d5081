//! Finding the patches that need no steps, without reading more of a block than its water and its rain cover.
//!
//! A patch *rests* if nothing flows, falls or soaks away in it. The [records](super::records) say which did in the last task, so
//! without rain those are not even read. A patch only *soaks* if nothing flows, and its soil takes all of the task's rain.
//! Unless a neighbour stirs it, it then takes the whole task at once, in the tile's own rows. That gives the bits which the
//! sheet would.

use fearless_simd::prelude::*;
use ledgerline::grid::Block;

use super::cols::Cols;
use super::copy::{self, Inputs};
use super::lanes::Flags;
use super::records::{self, Line, Lines};
use super::slabs::{Layer, Rowed, Slab};
use super::soil::{self, SOAKED, Soaked};
use super::vector::{SIDE, apart};
use super::{Constants, DEPTH, FILM_M, HALO, LAYERS, U, V, mass};
use crate::ground::{self, OUTSIDE};
use crate::tally::Sum;

/// The patches of a row that may change by themselves.
#[derive(Clone, Copy, Default)]
pub struct Found {
    /// Those that have water to flow, or a velocity, or that are filling.
    pub stirring: Cols,
    /// Those that only soak.
    pub soaking: Cols,
}

/// A block's own patches in any row.
#[inline(always)]
pub fn own_cols(block: &Block) -> Cols {
    Cols::within(block.halo / SIDE..ground::own_cols(block).end.div_ceil(SIDE))
}

/// Whether all of a block's own patches rested in its last task, and its halo is dry.
pub fn is_all(block: &Block, lines: Lines, water: &[f32], records: &[f32]) -> bool {
    let (own, rows) = (ground::own_cols(block), ground::own_rows(block));
    let is_dry = |(row, lines): (usize, &[f32])| {
        let mut layers = lines.chunks_exact(block.stride).take(LAYERS);
        if rows.contains(&row) {
            layers.all(|line| bits(&line[..HALO]) | bits(&line[own.end..][..HALO]) == 0)
        } else {
            layers.all(|line| bits(line) == 0)
        }
    };
    records.chunks_exact(SIDE * lines.pitch(block)).all(|band| records::resting(band).0 == own_cols(block).0)
        && water.chunks_exact(block.pitch()).enumerate().all(is_dry)
}

#[inline(always)]
fn bits(values: &[f32]) -> u32 {
    values.iter().fold(0, |bits, value| bits | value.to_bits())
}

/// Searches a row before a task of some steps, given its water, and its records if it has any.
pub fn scan<S: Simd>(
    simd: S,
    constants: &Constants,
    (inputs, steps): (&Inputs<'_>, usize),
    [water, records]: [&[f32]; 2],
) -> Found {
    apart!(simd, {
        let (Inputs { block, bed, .. }, mut found) = (*inputs, Found::default());
        let (all, layer) = (Cols::within(0..block.stride / SIDE), |place| Layer { place, of: block.layers });
        let (resting, restless) = (records::resting(records), Slab::<S>::firsts(all - records::resting(records)));
        let (rains, may_soak) = (constants.rains_everywhere || constants.has_rain_map, constants.soaks_in_rows());
        for col in if rains { Slab::<S>::firsts(all) } else { restless } {
            let slab = Slab::new(simd, col, block.stride);
            let mut stirs = slab.all(f32::from(constants.rains_everywhere)).is_set();
            if constants.rains_everywhere && !may_soak {
                found.stirring |= slab.patches(slab.read(bed, Layer::ONLY).under(OUTSIDE));
                continue;
            }
            if let Some(rain) = inputs.rain {
                stirs = stirs | slab.read(rain, Layer::ONLY).is_set();
                if !stirs.any() && !restless.has(col) {
                    continue;
                }
            }
            let (rests, depth) = (resting - slab.patches(stirs), slab.read(water, layer(DEPTH)));
            let moves = slab.read(water, layer(U)).further(slab.read(water, layer(V))).is_set();
            stirs = stirs | moves | !slab.all(constants.still_m).reaches(depth);
            if !stirs.any() {
                continue;
            }
            let is_inside = slab.read(bed, Layer::ONLY).under(OUTSIDE);
            let (awake, mut soaking) = (slab.patches(stirs & is_inside) - rests, Cols::default());
            if may_soak {
                soaking = awake - slab.patches(moves | !slab.all(FILM_M).reaches(depth));
            }
            if soaking.are_some() {
                soaking = soaking - slab.patches(is_inside & fills(slab, constants, (inputs, water), steps));
            }
            found.stirring |= awake - soaking;
            found.soaking |= soaking;
        }
        found
    })
}

/// The cells of a slab whose soil can't take all the rain of the first step, or of all the `steps`.
#[inline(always)]
fn fills<S: Simd>(
    slab: Slab<S>,
    constants: &Constants,
    (inputs, water): (&Inputs<'_>, &[f32]),
    steps: usize,
) -> Flags<S, SIDE> {
    let (rain, steps) = (inputs.rain(slab, constants), slab.all(steps as f32));
    let soil = inputs.soil(slab, constants, water, rain);
    !(soil::most(constants, soil, slab.all(1.0)).reaches(rain)
        & soil::most(constants, soil, steps).reaches(rain * steps))
}

/// Takes some patches that only soak through a task of some steps, which ends at a time. Returns the bits of their greatest
/// depth, and those that can't rest yet. A film on sealed ground can.
pub fn soak<S: Simd>(
    simd: S,
    constants: &Constants,
    (inputs, [water, records], soaked_m3): (&Inputs<'_>, [&mut [f32]; 2], &mut Sum),
    (cols, steps, time_s): (Cols, usize, f64),
) -> (u32, Cols) {
    apart!(simd, {
        let (Inputs { block, bed, .. }, lines, dither) = (*inputs, constants.lines, soil::dither(time_s));
        let (mut all_taken, mut deepest, mut restless) = (Soaked::default(), 0, Cols::default());
        let layer = |place| Layer { place, of: block.layers };
        for col in Slab::<S>::firsts(cols) {
            let slab = Slab::new(simd, col, block.stride);
            let (cells, rain) = (slab.cells(cols), inputs.rain(slab, constants));
            let steps: Rowed<S> =
                (cells & slab.read(bed, Layer::ONLY).under(OUTSIDE)).select(slab.all(steps as f32), 0.0);
            let (first, soil) = (slab.read(water, layer(DEPTH)), inputs.soil(slab, constants, water, rain));
            let there = (first + rain * steps).max(0.0);
            let mut taken = there.min(steps * constants.soak);
            if let Some(soil) = soil {
                let soaked;
                [taken, soaked] = soil::soak(soil, (steps, dither), there);
                if block.layers > LAYERS {
                    slab.write_some(water, layer(SOAKED), cells, soaked);
                }
            }
            all_taken.add(cells.select(taken, 0.0), constants.cell_m2);
            restless |= slab.patches(cells & rain.further(taken).is_set());
            let change = rain * steps - taken;
            if !(cells & first.further(change).is_set()).any() {
                continue;
            }
            let [depth, carry] = mass::add(first, change);
            let last = copy::repay(slab, (records, lines), cells, [depth, carry], 0.0);
            let (before, greatest) = (slab.read(records, lines.layer(Line::Depth)), first.max(last));
            slab.write_some(water, layer(DEPTH), cells, last);
            slab.write(records, lines.layer(Line::Depth), cells.select(before.max(greatest), before));
            if lines.place(Line::PeakTime).is_some() {
                let peaks = cells & greatest.over(before);
                slab.write_some(records, lines.layer(Line::PeakTime), peaks, slab.all(time_s as f32));
            }
            restless |= slab.patches(cells & !last.equals(first));
            deepest = deepest.max(cells.select(last, 0.0).greatest_bits());
        }
        *soaked_m3 += all_taken.m3();
        (deepest, restless)
    })
}
