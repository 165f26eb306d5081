//! The mass balance, and the records of depth.

use fearless_simd::prelude::*;
use ledgerline::grid::prefetch;
use ledgerline_flood_io::SoilLaw;

use super::momentum;
use super::prefetch::ROWS_AHEAD;
use super::records::{self, ARRIVAL, CARRY};
use super::schedule::{Schedule, Spot, Timer};
use super::sheet::{Shape, Sheet, TIMER};
use super::soil::{self, SOAKED};
use super::vector::{CHUNK, all, apart, larger, load, mask, smaller, store, vectors};
use super::{Constants, DEPTH, U, V};
use crate::ground::{Ground, OUTSIDE};

/// What one step of the mass balance needs of a task.
pub struct Balance<'a, 's> {
    /// The water.
    pub sheet: &'a mut Sheet<'s>,
    /// Its ground.
    pub ground: Ground<'a>,
    /// The soil's law, unless its rate is uniform.
    pub soil: Option<SoilLaw>,
    /// Rain in metres a second, unless it is uniform.
    pub rain: Option<&'a [f32]>,
    /// If there are sources: a cell, and the depth that they add to each from that one on.
    pub poured: Option<(usize, &'a [f32])>,
    /// The records.
    pub records: &'a mut [f32],
    /// What has soaked away, by the place of its column in a chunk.
    pub soaked_m: &'a mut [f64; CHUNK],
    /// How many of the task's steps end with this one.
    pub taken: u32,
    /// When it ends.
    pub time_s: f64,
    /// Whether the rain changes then, so that a depth's last change says nothing of its next.
    pub is_turn: bool,
}

impl Balance<'_, '_> {
    /// Brings the depths that are due up to the step's end. Their fluxes have not changed since they last were, and
    /// within the Courant limit no cell gives more than 60% of its water. Returns how many are the block's own.
    pub fn update<S: Simd>(self, simd: S, constants: &Constants, spots: &[Spot]) -> u64 {
        if self.soil.is_none() && self.rain.is_none() && self.poured.is_none() && constants.soak == 0.0 {
            apart!(simd, self.update_with::<S, true>(simd, *constants, spots))
        } else {
            apart!(simd, self.update_with::<S, false>(simd, *constants, spots))
        }
    }

    #[inline(always)]
    fn update_with<S: Simd, const IS_PLAIN: bool>(self, simd: S, constants: Constants, spots: &[Spot]) -> u64 {
        let Balance { sheet, ground, soil, rain, poured, records, soaked_m, taken, time_s, is_turn } = self;
        let (rain, poured) = if IS_PLAIN { (None, None) } else { (rain, poured) };
        let (shape, zero) = (Shape::of(simd, &sheet.block), all(simd, 0.0));
        let ((water, flux), gain) = sheet.arrays_and_gain();
        let (dither, time_s) = (if IS_PLAIN { 0.0 } else { soil::dither(time_s) }, time_s as f32);
        let (stride, mut count) = (shape.stride, 0);
        for spot in spots {
            let (cell, at, due) = (spot.place.cell as usize, spot.place.water as usize, mask(simd, spot.due));
            let (near, old) = (shape.around(flux, at), shape.around(water, at).get(DEPTH, 0, 0));
            let ahead = at + ROWS_AHEAD * shape.pitch;
            [U, V, TIMER].into_iter().for_each(|layer| prefetch(flux, ahead + layer * stride));
            prefetch(water, ahead + DEPTH * stride);
            prefetch(ground.bed, cell + ROWS_AHEAD * stride);
            let timer = Timer::<S>(near.get(TIMER, 0, 0));
            let steps = due.select(all(simd, taken as f32) - timer.taken(), zero);
            let mut change = (near.net() + constants.rain_on(simd, rain, cell)) * steps;
            if let Some((first, poured)) = poured {
                change += load(simd, poured, cell - first);
            }
            change = (due & load(simd, ground.bed, cell).simd_lt(OUTSIDE)).select(change, zero);
            let (own, dt) = (mask(simd, spot.own), steps * constants.dt);
            if !IS_PLAIN && (soil.is_some() || constants.soak > 0.0) {
                let there = larger::<S>(old + change, zero);
                let soaked = match soil {
                    Some(law) => {
                        soil::soak(simd, law, ground.soil(cell), (dt, dither), there, (water, at + SOAKED * stride))
                    }
                    None => smaller::<S>(there, steps * constants.soak),
                };
                change -= soaked;
                let (sums, soaked) = (&mut soaked_m[cell % CHUNK..][..S::f32s::LEN], own.select(soaked, zero));
                for (sum, &soaked) in sums.iter_mut().zip(soaked.as_slice()) {
                    *sum += f64::from(soaked);
                }
            }
            let new = larger::<S>(old + change, zero);
            let easing = if is_turn { zero } else { momentum::easing(simd, new, change, near.leaving() * steps) };
            store::<S>(new, shape.layers(water, at), DEPTH * stride);
            store::<S>(change / larger::<S>(steps, all(simd, 1.0)), gain, cell);
            store::<S>(timer.updated(due, taken, easing).0, shape.layers(flux, at), TIMER * stride);
            if spot.own != 0 {
                count += u64::from((spot.due & spot.own).count_ones());
                let records =
                    &mut records[spot.record as usize..spot.record as usize + ARRIVAL * stride + S::f32s::LEN];
                records::prefetch_below(records, stride, [records::DEPTH, CARRY]);
                let carried = load(simd, records, CARRY * stride);
                // Choosing between two values to store would become a masked store, which is slow on some CPUs.
                store::<S>(carried + own.select(change - (new - old), zero), records, CARRY * stride);
                note_depth(simd, constants, (records, stride), [old, own.select(new, zero)], dt, time_s);
            }
        }
        count
    }
}

/// Gives a row's wet cells the water that rounding has kept from them, so that drizzle on a deep lake adds up. Returns
/// the bits of their greatest depth.
///
/// This happens between batches and not at each step, so no block needs its neighbours' carries.
#[inline(always)]
pub fn settle<S: Simd>(
    simd: S,
    constants: Constants,
    (sheet, schedule): (&mut Sheet<'_>, &Schedule),
    (row, tile): (usize, &mut [f32]),
    time_s: f32,
) -> u32 {
    let (block, zero) = (sheet.block, all(simd, 0.0));
    let (first, mut deepest) = (sheet.at(DEPTH, row, 0), zero);
    for col in vectors::<S>(block.stride) {
        let (own, old) = (mask(simd, schedule.own::<S>(col)), load(simd, sheet.water, first + col));
        if !(own & old.simd_ne(0.0)).any_true() {
            continue;
        }
        let records = &mut tile[records::at(&block, 0, row, col)..][..ARRIVAL * block.stride + S::f32s::LEN];
        let carry = load(simd, records, CARRY * block.stride);
        let new = (own & old.simd_gt(0.0)).select(larger::<S>(old + carry, zero), old);
        store::<S>(new, sheet.water, first + col);
        store::<S>(carry - own.select(new - old, zero), records, CARRY * block.stride);
        note_depth(simd, constants, (records, block.stride), [old, own.select(new, zero)], zero, time_s);
        deepest = larger::<S>(deepest, own.select(new, zero));
    }
    deepest.abs().to_bits().reduce_max()
}

/// Records a change of depth that took `dt`, and ended at a time.
#[inline(always)]
fn note_depth<S: Simd>(
    simd: S,
    constants: Constants,
    (records, stride): (&mut [f32], usize),
    [old, new]: [S::f32s; 2],
    dt: S::f32s,
    time_s: f32,
) {
    let peak = load(simd, records, records::DEPTH * stride);
    // Arrivals are rare, and their lines need not be fetched until one happens.
    let arrives = new.simd_ge(constants.arrival_depth) & peak.simd_lt(constants.arrival_depth);
    if arrives.any_true() {
        let past = smaller::<S>(((new - constants.arrival_depth) / (new - old)).abs(), all(simd, 1.0));
        let arrival_s = larger::<S>(past.mul_add_precise(-dt, time_s), all(simd, 0.0));
        store::<S>(arrives.select(arrival_s, load(simd, records, ARRIVAL * stride)), records, ARRIVAL * stride);
    }
    store::<S>(larger::<S>(peak, new), records, records::DEPTH * stride);
}
