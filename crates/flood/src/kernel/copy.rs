//! Copying patches from a block's tiles into the [`Sheet`], and back.

use fearless_simd::prelude::*;
use ledgerline::grid::Block;

use super::effort::Count;
use super::records::{self, ARRIVAL, CARRY, HAZARD2, SPEED2};
use super::sheet::{Extra, Field, Part, PartMut, Sheet};
use super::soil::SOAKED;
use super::vector::{CELLS, SIDE, all, apart, gather, larger, load, parts, scatter, short};
use super::{Constants, DEPTH, FILM_M, LAYERS, Tiles, U, V, bits, mass};
use crate::ground::OUTSIDE;

/// Finds the patches of a row that may change by themselves.
pub fn scan<S: Simd>(
    simd: S,
    constants: &Constants,
    (block, tiles): (&Block, &Tiles<'_>),
    row: usize,
    awake: &mut [u64],
) {
    apart!(simd, {
        let (stride, pitch, still_m) = (block.stride, block.pitch(), if constants.soaks() { 0.0 } else { FILM_M });
        let (water, bed) =
            (&tiles.water[row * SIDE * pitch..][..SIDE * pitch], &tiles.ground.bed[row * SIDE * stride..]);
        for col in (0..stride).step_by(S::f32s::LEN) {
            let mut lanes = S::mask32s::splat(simd, false);
            for line in 0..SIDE {
                let (at, cell) = (line * pitch + col, line * stride + col);
                let is_inside = load(simd, bed, cell).simd_lt(OUTSIDE);
                if constants.rains_everywhere {
                    lanes |= is_inside;
                    continue;
                }
                let mut stirs =
                    load(simd, water, at + U * stride).to_bits() | load(simd, water, at + V * stride).to_bits();
                if let Some(rain) = tiles.rain {
                    stirs |= load(simd, rain, row * SIDE * stride + cell).to_bits();
                }
                lanes |= is_inside & (stirs.simd_ne(0) | !load(simd, water, at + DEPTH * stride).simd_le(still_m));
            }
            let lanes = lanes.to_bitmask();
            for patch in 0..S::f32s::LEN / SIDE {
                if let Some(word) = awake.get_mut((col / SIDE + patch) / 64) {
                    *word |= u64::from(lanes >> (patch * SIDE) & 0xf != 0) << ((col / SIDE + patch) % 64);
                }
            }
        }
    });
}

/// Copies in the patches of one word of a row, and notes how many of their cells are outside the terrain.
pub fn load_patches<S: Simd>(
    simd: S,
    constants: &Constants,
    (block, tiles): (&Block, &Tiles<'_>),
    (sheet, count): (&mut Sheet<'_>, &mut Count),
    (row, word, patches): (usize, usize, u64),
) {
    apart!(simd, {
        let (stride, pitch, zero, constants) = (short(block.stride), short(block.pitch()), all(simd, 0.0), *constants);
        let (lines, water, ground) = (sheet.lines::<S>(row), &*tiles.water, tiles.ground);
        let (values, extras) = (&mut *sheet.values, &mut *sheet.extras);
        let has_extras = constants.has_rain_map || constants.has_n2_map || constants.has_levels || constants.soaks();
        for col in bits::cols(word, patches) {
            let mut inside = 0;
            for part in 0..parts::<S>() {
                let (number, line) = (lines[part + 1] + col, row * SIDE + part * S::f32s::LEN / SIDE);
                let (cell, at) =
                    (short(line * stride + col as usize * SIDE), short(line * pitch + col as usize * SIDE));
                let (bed, mut cells) = (gather(simd, ground.bed, cell, stride), PartMut::of(simd, values, number));
                let is_inside = bed.simd_lt(OUTSIDE);
                inside += is_inside.to_bitmask().count_ones();
                // A face of the outline gets its velocity from its opening.
                let east = is_inside.select(gather(simd, water, at + U * stride, pitch), zero);
                let south = is_inside.select(gather(simd, water, at + V * stride, pitch), zero);
                cells.set(Field::East, east);
                cells.set(Field::South, south);
                cells.set(Field::EastFlux, zero);
                cells.set(Field::SouthFlux, zero);
                cells.set(Field::Depth, gather(simd, water, at + DEPTH * stride, pitch));
                cells.set(Field::Bed, bed);
                cells.set(Field::Since, is_inside.select(zero, all(simd, f32::INFINITY)));
                for field in [Field::Gain, Field::Lead, Field::Peak, Field::Carry, Field::Speed2, Field::Hazard2] {
                    cells.set(field, zero);
                }
                if !has_extras {
                    continue;
                }
                let mut extras = PartMut::extras(simd, extras, number);
                if let Some(rain) = tiles.rain {
                    extras.set_extra(Extra::Rain, gather(simd, rain, cell, stride) * constants.dt);
                }
                if constants.has_n2_map {
                    extras.set_extra(Extra::N2, gather(simd, ground.n2, cell, stride));
                }
                if constants.has_levels {
                    extras.set_extra(Extra::Held, zero);
                }
                if constants.soaks() {
                    extras.set_extra(Extra::Taken, zero);
                }
                if constants.soil.is_some() {
                    for (extra, values) in [Extra::Soil0, Extra::Soil1, Extra::Soil2].into_iter().zip(ground.soil(cell))
                    {
                        extras.set_extra(extra, gather(simd, values, 0, stride));
                    }
                }
                if block.layers > LAYERS {
                    extras.set_extra(Extra::Soaked, gather(simd, water, at + SOAKED * stride, pitch));
                }
            }
            if inside < CELLS as u32 {
                count.note_outside(row, col as usize, CELLS as u32 - inside);
            }
        }
    });
}

/// What the stored patches add up to.
#[derive(Default)]
pub struct Stored {
    /// The bits of the greatest depth, by which a NaN is above every other.
    pub deepest: u32,
    /// What has soaked away, by the place of its cell in a patch.
    pub soaked_m: [f64; CELLS],
}

/// Copies out the patches in some columns of a row that is the block's own, at the end of the task, which is at a time.
///
/// Wet cells get the water that rounding has kept from them, so that drizzle on a deep lake adds up. This happens between
/// tasks and not at each step, so no block needs its neighbours' carries.
pub fn store_patches<S: Simd>(
    simd: S,
    constants: &Constants,
    (block, tiles): (&Block, &mut Tiles<'_>),
    (sheet, stored): (&Sheet<'_>, &mut Stored),
    (row, cols, time_s): (usize, &[u32], f32),
) {
    apart!(simd, {
        let (stride, pitch, zero, constants) = (short(block.stride), short(block.pitch()), all(simd, 0.0), *constants);
        let (lines, water, apart) = (sheet.lines::<S>(row), &mut *tiles.water, short(records::pitch(block)));
        let (kept, mut deepest) = (&mut tiles.records[records::at(block, 0, row * SIDE, 0)..], zero);
        let per_spread2 = 1.0 / (constants.spread * constants.spread);
        for &col in cols {
            for part in 0..parts::<S>() {
                let (number, line) = (lines[part + 1] + col, part * S::f32s::LEN / SIDE);
                let at = short((row * SIDE + line) * pitch + col as usize * SIDE);
                let (cells, record) = (Part::of(simd, sheet.values, number), short(line * apart + col as usize * SIDE));

                let carry = gather(simd, kept, record + CARRY * stride, apart) + cells.get(Field::Carry);
                let is_wet = cells.get(Field::Depth).simd_gt(0.0);
                let [depth, left] = mass::add(simd, cells.get(Field::Depth), is_wet.select(carry, zero));
                scatter::<S>(is_wet.select(left, carry), kept, record + CARRY * stride, apart);
                scatter::<S>(cells.get(Field::East), water, at + U * stride, pitch);
                scatter::<S>(cells.get(Field::South), water, at + V * stride, pitch);
                scatter::<S>(depth, water, at + DEPTH * stride, pitch);
                deepest = larger::<S>(deepest, depth.abs());

                let (before, peak) =
                    (gather(simd, kept, record + records::DEPTH * stride, apart), cells.get(Field::Peak));
                let greatest = larger::<S>(before, larger::<S>(peak, depth));
                scatter::<S>(greatest, kept, record + records::DEPTH * stride, apart);
                // Arrivals are rare, and their lines need not be fetched until one happens.
                let arrives = greatest.simd_ge(constants.arrival_depth) & before.simd_lt(constants.arrival_depth);
                if arrives.any_true() {
                    let noted_s = Part::extras(simd, sheet.extras, number).extra(Extra::Arrival);
                    let arrival_s = peak.simd_ge(constants.arrival_depth).select(noted_s, all(simd, time_s));
                    let earlier_s = gather(simd, kept, record + ARRIVAL * stride, apart);
                    scatter::<S>(arrives.select(arrival_s, earlier_s), kept, record + ARRIVAL * stride, apart);
                }
                if cells.get(Field::Hazard2).simd_ne(0.0).any_true() {
                    for (line, field) in [(SPEED2, Field::Speed2), (HAZARD2, Field::Hazard2)] {
                        let before = gather(simd, kept, record + line * stride, apart);
                        scatter::<S>(
                            larger::<S>(before, cells.get(field) * per_spread2),
                            kept,
                            record + line * stride,
                            apart,
                        );
                    }
                }
                if constants.soaks() {
                    let extras = Part::extras(simd, sheet.extras, number);
                    let (sums, taken) = (&mut stored.soaked_m[part * S::f32s::LEN..], extras.extra(Extra::Taken));
                    for (sum, &taken) in sums.iter_mut().zip(taken.as_slice()) {
                        *sum += f64::from(taken);
                    }
                    if block.layers > LAYERS {
                        scatter::<S>(extras.extra(Extra::Soaked), water, at + SOAKED * stride, pitch);
                    }
                }
            }
        }
        stored.deepest = stored.deepest.max(deepest.to_bits().reduce_max());
    });
}
