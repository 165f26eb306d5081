//! Taking a row of patches through the mass balance, and judging them.

use fearless_simd::prelude::*;

use super::mass::{self, Sides};
use super::pace::{self, Water};
use super::schedule::Schedule;
use super::sheet::{Extra, Field, Part, PartMut, Sheet};
use super::soil::{self, Soil};
use super::vector::{CELLS, SIDE, all, apart, east, gather, larger, load, north, parts, smaller, south, west};
use super::{Constants, bits};

/// What is done to patches that are due, as bits.
pub mod job {
    /// Bring their depths up to the step, check their Courant numbers, and record their speeds.
    pub const CATCH_UP: u8 = 1;
    /// Find how long they may wait.
    pub const JUDGE: u8 = 2;
    /// Find how their depths will change while they do.
    pub const FORESEE: u8 = 4;
}

/// 1 for the cells of a patch that touch none of its neighbours to the west and north, the west one, the north one, or both.
const TOUCHING: [[f32; CELLS]; 4] = {
    let (mut table, mut cell) = ([[0.0; CELLS]; 4], 0);
    while cell < CELLS {
        let (is_west, is_north) = (cell % SIDE == 0, cell < SIDE);
        table[1][cell] = is_west as u8 as f32;
        table[2][cell] = is_north as u8 as f32;
        table[3][cell] = (is_west || is_north) as u8 as f32;
        cell += 1;
    }
    table
};

/// One row of patches at one step.
pub struct Depths<'a, 's> {
    /// The water.
    pub sheet: &'a mut Sheet<'s>,
    /// The row.
    pub row: usize,
    /// How many of the task's steps have ended.
    pub step: usize,
    /// The time.
    pub time_s: f64,
    /// The depth that sources add to each cell, in four rows. It is empty if there are none.
    pub poured: &'a [f32],
}

/// What a loop over them keeps in registers.
struct Pass<'a, S: Simd, const IS_PLAIN: bool> {
    simd: S,
    constants: Constants,
    values: &'a mut [f32],
    extras: &'a mut [f32],
    lines: [u32; SIDE + 2],
    poured: &'a [f32],
    time_s: f32,
    dither: f32,
}

impl Depths<'_, '_> {
    /// Does a `JOB` to the patches in some columns. Returns the bits of the fastest signal in those that are the block's
    /// `own`, by which a NaN is above every speed.
    pub fn update<S: Simd, const JOB: u8>(
        &mut self,
        simd: S,
        constants: &Constants,
        schedule: &mut Schedule,
        cols: &[u32],
        own: std::ops::Range<u32>,
    ) -> u32 {
        let (first, step) = (self.row * self.sheet.across, self.step);
        if self.is_plain(constants) {
            apart!(simd, self.pass::<S, true>(simd, constants).update::<JOB>(schedule, (first, step), cols, own))
        } else {
            apart!(simd, self.pass::<S, false>(simd, constants).update::<JOB>(schedule, (first, step), cols, own))
        }
    }

    /// Brings up to date those cells of the other patches whose west or north faces are about to change, given the patches
    /// that are `due` in this row and in the one above.
    pub fn touch<S: Simd>(&mut self, simd: S, constants: &Constants, due: [&[u64]; 2]) {
        let step = self.step as f32;
        if self.is_plain(constants) {
            apart!(simd, self.pass::<S, true>(simd, constants).touch(step, due));
        } else {
            apart!(simd, self.pass::<S, false>(simd, constants).touch(step, due));
        }
    }

    fn is_plain(&self, constants: &Constants) -> bool {
        self.poured.is_empty() && !constants.soaks() && !constants.has_rain_map && !constants.has_n2_map
    }

    #[inline(always)]
    fn pass<S: Simd, const IS_PLAIN: bool>(&mut self, simd: S, constants: &Constants) -> Pass<'_, S, IS_PLAIN> {
        Pass {
            simd,
            constants: *constants,
            lines: self.sheet.lines::<S>(self.row),
            values: self.sheet.values,
            extras: self.sheet.extras,
            poured: self.poured,
            time_s: self.time_s as f32,
            dither: if IS_PLAIN { 0.0 } else { soil::dither(self.time_s) },
        }
    }
}

impl<S: Simd, const IS_PLAIN: bool> Pass<'_, S, IS_PLAIN> {
    #[inline(always)]
    fn update<const JOB: u8>(
        mut self,
        schedule: &mut Schedule,
        (first, step): (usize, usize),
        cols: &[u32],
        own: std::ops::Range<u32>,
    ) -> u32 {
        let (simd, zero, now) = (self.simd, all(self.simd, 0.0), all(self.simd, step as f32));
        let mut fastest = zero;
        for &col in cols {
            let (mut haste, mut found) = (zero, [[zero; 3]; SIDE]);
            for (part, found) in found.iter_mut().enumerate().take(parts::<S>()) {
                let number = self.lines[part + 1] + col;
                let [before, cells] = Part::several(simd, self.values, number - 1);
                let above = Part::of(simd, self.values, self.lines[part] + col);
                let fluxes = sides([cells, before, above], [Field::EastFlux, Field::SouthFlux]);
                let velocities = sides([cells, before, above], [Field::East, Field::South]);
                let (mut depth, mut gain) = (cells.get(Field::Depth), cells.get(Field::Gain));
                let (since, lead) = (cells.get(Field::Since), cells.get(Field::Lead));
                let (is_inside, steps) = (since.simd_lt(f32::INFINITY), larger::<S>(now - since, zero));
                let brought = fluxes.net() + self.rain(number);
                if JOB & job::CATCH_UP != 0 {
                    let middle = (lead * 0.5).mul_add_precise(steps, depth);
                    depth = self.catch_up((part, col), brought, [steps, larger::<S>(since, now)]);
                    if own.contains(&col) {
                        let signal = pace::signal_of(simd, depth, velocities).abs();
                        fastest = larger::<S>(fastest, is_inside.select(signal, zero));
                        let mut cells = PartMut::of(simd, self.values, number);
                        let [speed2, hazard2] = mass::speeds2(simd, middle, &fluxes);
                        cells.set(Field::Speed2, larger::<S>(cells.get(Field::Speed2), speed2));
                        cells.set(Field::Hazard2, larger::<S>(cells.get(Field::Hazard2), hazard2));
                    }
                }
                // The first step has the gains from when the cycle was judged.
                if JOB != job::FORESEE && JOB != job::CATCH_UP {
                    gain = is_inside.select(self.less_soil(number, brought, depth), zero);
                    PartMut::of(simd, self.values, number).set(Field::Gain, gain);
                }
                if JOB & job::JUDGE != 0 {
                    let water = self.water((part, col), [depth, gain], velocities);
                    haste = larger::<S>(haste, is_inside.select(self.constants.pace.haste(simd, water).abs(), zero));
                }
                if JOB == job::FORESEE {
                    gain = self.constants.pace.first_gain(simd, depth, gain);
                }
                *found = [depth, gain, fluxes.leaving(simd)];
            }
            if JOB & job::JUDGE != 0 {
                schedule.hear(first + col as usize, step, haste.to_bits().reduce_max());
            }
            if JOB & job::FORESEE != 0 {
                let wait = schedule.wait(first + col as usize, step) as f32;
                for (part, &found) in found.iter().enumerate().take(parts::<S>()) {
                    let number = self.lines[part + 1] + col;
                    let lead = mass::lead(simd, &self.constants, found, self.n2(number), wait);
                    PartMut::of(simd, self.values, number).set(Field::Lead, lead);
                }
            }
        }
        fastest.to_bits().reduce_max()
    }

    #[inline(always)]
    fn touch(mut self, step: f32, [due, above]: [&[u64]; 2]) {
        let (simd, zero) = (self.simd, all(self.simd, 0.0));
        for word in 0..due.len() {
            let (beside, above) = (bits::eastward(due, word), above[word]);
            for col in bits::cols(word, (beside | above) & !due[word]) {
                let sides_due = (beside >> (col % 64) & 1 | (above >> (col % 64) & 1) << 1) as usize;
                for part in 0..if sides_due == 2 { 1 } else { parts::<S>() } {
                    let number = self.lines[part + 1] + col;
                    let [before, cells] = Part::several(simd, self.values, number - 1);
                    let above = Part::of(simd, self.values, self.lines[part] + col);
                    let fluxes = sides([cells, before, above], [Field::EastFlux, Field::SouthFlux]);
                    let until = load(simd, &TOUCHING[sides_due], part * S::f32s::LEN) * step;
                    let (since, gain) = (cells.get(Field::Since), cells.get(Field::Gain));
                    let (brought, steps) = (fluxes.net() + self.rain(number), larger::<S>(until - since, zero));
                    let depth = self.catch_up((part, col), brought, [steps, larger::<S>(since, until)]);
                    let gain = steps.simd_gt(0.0).select(self.less_soil(number, brought, depth), gain);
                    PartMut::of(simd, self.values, number).set(Field::Gain, gain);
                }
            }
        }
    }

    /// Takes each cell of a part through some `steps`, in each of which it is `brought` a depth, and returns the new
    /// depths. Within the Courant limit no cell gives more than 60% of its water.
    #[inline(always)]
    fn catch_up(&mut self, (part, col): (usize, u32), brought: S::f32s, [steps, since]: [S::f32s; 2]) -> S::f32s {
        let (simd, constants, number) = (self.simd, &self.constants, self.lines[part + 1] + col);
        let (old, mut change) = (Part::of(simd, self.values, number).get(Field::Depth), brought * steps);
        if !IS_PLAIN && !self.poured.is_empty() {
            let pitch = self.poured.len() / SIDE;
            change += gather(simd, self.poured, part * S::f32s::LEN / SIDE * pitch + col as usize * SIDE, pitch);
        }
        if !IS_PLAIN && constants.soaks() {
            let (soil, there) = (self.soil(number), larger::<S>(old + change, all(simd, 0.0)));
            let mut extras = PartMut::extras(simd, self.extras, number);
            let taken = if let Some(soil) = soil {
                let [taken, soaked] = soil::soak(simd, soil, (steps * constants.dt, self.dither), there);
                extras.set_extra(Extra::Soaked, soaked);
                taken
            } else {
                smaller::<S>(there, steps * constants.soak)
            };
            extras.set_extra(Extra::Taken, extras.view().extra(Extra::Taken) + taken);
            change -= taken;
        }
        let ([new, carried], mut cells) = (mass::add(simd, old, change), PartMut::of(simd, self.values, number));
        let peak = cells.get(Field::Peak);
        cells.set(Field::Depth, new);
        cells.set(Field::Since, since);
        cells.set(Field::Carry, cells.get(Field::Carry) + carried);
        cells.set(Field::Peak, larger::<S>(peak, new));
        let arrives = new.simd_ge(constants.arrival_depth) & peak.simd_lt(constants.arrival_depth);
        if arrives.any_true() {
            let time_s = mass::arrival_s(simd, constants.arrival_depth, [old, new], steps * constants.dt, self.time_s);
            let mut extras = PartMut::extras(simd, self.extras, number);
            extras.set_extra(Extra::Arrival, arrives.select(time_s, extras.view().extra(Extra::Arrival)));
        }
        new
    }

    /// The depth of a step's rain on a part.
    #[inline(always)]
    fn rain(&self, number: u32) -> S::f32s {
        if !IS_PLAIN && self.constants.has_rain_map {
            Part::extras(self.simd, self.extras, number).extra(Extra::Rain)
        } else {
            all(self.simd, self.constants.rain)
        }
    }

    /// Its soil, unless the rate is uniform.
    #[inline(always)]
    fn soil(&self, number: u32) -> Option<Soil<S>> {
        let (law, extras) = (self.constants.soil?, Part::extras(self.simd, self.extras, number));
        let parameters = [extras.extra(Extra::Soil0), extras.extra(Extra::Soil1), extras.extra(Extra::Soil2)];
        Some(Soil { law, parameters, soaked: extras.extra(Extra::Soaked) })
    }

    /// A step's gain, less what that soil can take.
    #[inline(always)]
    fn less_soil(&self, number: u32, brought: S::f32s, depth: S::f32s) -> S::f32s {
        if IS_PLAIN {
            return brought;
        }
        let most = match self.soil(number) {
            Some(soil) => soil::capacity(self.simd, soil, all(self.simd, self.constants.dt)).0,
            None => all(self.simd, self.constants.soak),
        };
        brought - smaller::<S>(most, larger::<S>(depth + brought, all(self.simd, 0.0)))
    }

    /// What a part is judged by.
    #[inline(always)]
    fn water(&self, (part, col): (usize, u32), [depth, gain]: [S::f32s; 2], velocities: Sides<S>) -> Water<S> {
        let (simd, number) = (self.simd, self.lines[part + 1] + col);
        let [before, cells, after] = Part::several(simd, self.values, number - 1);
        let above = Part::of(simd, self.values, self.lines[part] + col);
        let (below, bed) = (Part::of(simd, self.values, self.lines[part + 2] + col), cells.get(Field::Bed));
        let beds = Sides {
            west: west::<S>(bed, before.get(Field::Bed)),
            east: east::<S>(bed, after.get(Field::Bed)),
            north: north::<S>(bed, above.get(Field::Bed)),
            south: south::<S>(bed, below.get(Field::Bed)),
        };
        Water { depth, gain, velocities, bed, beds, n2: self.n2(number) }
    }

    /// Its Manning's n squared.
    #[inline(always)]
    fn n2(&self, number: u32) -> S::f32s {
        if !IS_PLAIN && self.constants.has_n2_map {
            Part::extras(self.simd, self.extras, number).extra(Extra::N2)
        } else {
            all(self.simd, self.constants.n2)
        }
    }
}

/// The values of two fields at the faces of a part's cells, given the parts to its west and north.
#[inline(always)]
fn sides<S: Simd>([cells, before, above]: [Part<'_, S>; 3], [eastward, southward]: [Field; 2]) -> Sides<S> {
    let (east, south) = (cells.get(eastward), cells.get(southward));
    Sides { west: west::<S>(east, before.get(eastward)), east, north: north::<S>(south, above.get(southward)), south }
}
