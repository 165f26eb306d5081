//! Taking a row of patches through the mass balance, and judging them.

use std::ops::Range;

use fearless_simd::prelude::*;

use super::cols::{Cols, MOST};
use super::lanes::Lanes;
use super::mass::{self, Sides};
use super::pace::{Fastest, Roughness, Water};
use super::schedule::Schedule;
use super::sheet::{Extra, Extras, Field, Patch, Rows, around_mut, with_next};
use super::soil::{self, Soil};
use super::vector::{Band, CELLS, Cells, SIDE, apart, for_parts};
use super::walls::Walls;
use super::{Constants, FILM_M, storage, times};
use crate::subgrid::tables::{NONE, Tables, by_side};

/// 1 for the cells of a patch that touch none of its neighbours to the west and north, the west one, the north one, or both.
static TOUCHING: [Cells; 4] = {
    let (mut table, mut cell) = ([Cells([0.0; CELLS]); 4], 0);
    while cell < CELLS {
        let (is_west, is_north) = (cell % SIDE == 0, cell < SIDE);
        table[1].0[cell] = is_west as u8 as f32;
        table[2].0[cell] = is_north as u8 as f32;
        table[3].0[cell] = (is_west || is_north) as u8 as f32;
        cell += 1;
    }
    table
};
const VELOCITIES: [Field; 2] = [Field::East, Field::South];
const FLUXES: [Field; 2] = [Field::EastFlux, Field::SouthFlux];

/// What a task keeps from one row of depths to the next.
pub struct Depths<'a, S: Simd> {
    simd: S,
    constants: &'a Constants,
    tables: Tables<'a>,
    walls: &'a Walls,
    /// That of all cells, unless it comes from a raster.
    roughness: Roughness<S>,
    /// The Courant numbers of the block's own cells.
    pub fastest: Fastest<S>,
}

/// A step at one row.
#[derive(Clone)]
pub struct Moment<'a> {
    /// The row.
    pub row: usize,
    /// How many of the task's steps have ended.
    pub step: usize,
    /// The time.
    pub time_s: f64,
    /// The depth that sources add to each cell, in four rows. It is empty if there are none.
    pub poured: &'a [f32],
    /// The row's columns that are the block's own.
    pub own: Range<usize>,
}

/// What patches do once they have caught up.
pub mod then {
    /// Nothing: the task ends.
    pub const END: u8 = 0;
    /// They find how their depths will change while they wait again.
    pub const WAIT: u8 = 1;
    /// They do that, and are judged again.
    pub const JUDGE: u8 = 2;
}

/// One loop over a row. It `IS_PLAIN` if only uniform rain and friction act on the water, and no wall is near. It has [`PIXELS`](by_side) on
/// sub-grid terrain.
struct Pass<'a, S: Simd, const IS_PLAIN: bool, const PIXELS: usize> {
    simd: S,
    tables: &'a Tables<'a>,
    constants: &'a Constants,
    roughness: Roughness<S>,
    now: Moment<'a>,
    /// The patches that are [near](Walls::near) walls.
    walled: Cols,
}

/// Calls a loop of the [`Pass`] that suits some [`Depths`] at a moment.
macro_rules! pass {
    ($depths:expr, $now:expr, $($call:tt)*) => {{
        let (simd, constants, roughness, now) = ($depths.simd, $depths.constants, &$depths.roughness, $now);
        let (tables, walled) = (&$depths.tables, $depths.walls.near(now.row));
        if tables.are_some() {
            by_side!(tables, PIXELS => apart!(simd, {
                Pass::<S, false, PIXELS> { simd, tables, constants, roughness: *roughness, now: now.clone(), walled }.$($call)*
            }))
        } else if walled.are_some() || !now.poured.is_empty() || constants.soaks() || constants.has_rain_map || constants.has_n2_map || constants.lines.are_timed() {
            apart!(simd, Pass::<S, false, NONE> { simd, tables, constants, roughness: *roughness, now: now.clone(), walled }.$($call)*)
        } else {
            apart!(simd, Pass::<S, true, NONE> { simd, tables, constants, roughness: *roughness, now: now.clone(), walled }.$($call)*)
        }
    }};
}

impl<'a, S: Simd> Depths<'a, S> {
    /// For a task.
    pub fn new(simd: S, constants: &'a Constants, tables: Tables<'a>, walls: &'a Walls) -> Self {
        let roughness = Roughness::new(constants, Lanes::splat(simd, constants.n2));
        Self { simd, constants, tables, walls, roughness, fastest: Fastest::none(simd) }
    }

    /// Judges some patches at the start of the cycle.
    #[inline(always)]
    pub fn start(&self, rows: &mut Rows<'_>, cols: Cols, now: &Moment<'_>, schedule: &mut Schedule) {
        pass!(self, now, start(rows.even(), cols, schedule));
    }

    /// Brings some patches up to a moment, checks their Courant numbers, records their speeds, and [`then`] does more.
    #[inline(always)]
    pub fn catch_up<const THEN: u8>(
        &mut self,
        rows: &mut Rows<'_>,
        cols: Cols,
        now: &Moment<'_>,
        schedule: &mut Schedule,
    ) {
        let fastest = &mut self.fastest;
        let quickened = pass!(self, now, catch_up::<THEN>(rows.even(), cols, schedule, fastest));
        if THEN == then::JUDGE && quickened.are_some() {
            self.foresee(rows, quickened, now, schedule);
        }
    }

    /// Brings up to date those cells of the other patches whose west or north faces are about to change, given the patches
    /// that are `due` in this row and in the one `above`. It checks their Courant numbers too.
    #[inline(always)]
    pub fn touch(&mut self, rows: &mut Rows<'_>, [due, above]: [Cols; 2], now: &Moment<'_>) {
        let (beside, fastest) = ([due.eastward() - due, above - due], &mut self.fastest);
        if (beside[0] | beside[1]).are_some() {
            pass!(self, now, touch(rows.even(), beside, fastest));
        }
    }

    /// Finds how the depths of some patches will change while they wait.
    #[inline(always)]
    pub fn foresee(&self, rows: &mut Rows<'_>, cols: Cols, now: &Moment<'_>, schedule: &mut Schedule) {
        pass!(self, now, foresee(rows.even(), cols, schedule));
    }
}

impl<S: Simd, const IS_PLAIN: bool, const PIXELS: usize> Pass<'_, S, IS_PLAIN, PIXELS> {
    const HAS_TABLES: bool = PIXELS != NONE;

    #[inline(always)]
    fn start(&self, Rows { above, here, below, extras, .. }: Rows<'_>, cols: Cols, schedule: &mut Schedule) {
        let (simd, mut hastes) = (self.simd, [0; MOST]);
        for col in cols {
            let ([before, patch, after], above, extras) = (around_mut(here, col), &above[col], &extras[col]);
            let mut haste = Lanes::splat(simd, 0.0);
            for_parts!(part, {
                let fluxes = sides(simd, part, [patch, before, above], FLUXES);
                let brought = fluxes.net() + self.rain(extras, part);
                let (depth, is_inside) =
                    (patch[Field::Depth].get(simd, part), patch[Field::Since].get(simd, part).under(f32::INFINITY));
                let gain = is_inside.select(self.less_soil(extras, part, brought, depth), 0.0);
                let velocities = sides(simd, part, [patch, before, above], VELOCITIES);
                let water = Water {
                    depth: self.mean_depth(extras, part, depth),
                    gain,
                    velocities,
                    leaving: self.leaving(col, [&velocities, &fluxes], depth),
                    rises: rises(simd, part, patch, [before, after, above, &below[col]]),
                };
                haste = haste
                    .further(is_inside.select(self.constants.pace.haste(water, &self.roughness(extras, part)), 0.0));
                patch[Field::Gain].set(simd, part, gain);
            });
            hastes[col] = haste.bits().reduce_max();
        }
        schedule.start(self.now.row, &hastes);
    }

    /// Returns the patches that may have quickened.
    #[inline(always)]
    fn catch_up<const THEN: u8>(
        &self,
        rows: Rows<'_>,
        cols: Cols,
        schedule: &mut Schedule,
        so_far: &mut Fastest<S>,
    ) -> Cols {
        let (&Self { simd, constants, ref now, .. }, Rows { above, here, below, extras, .. }) = (self, rows);
        let (until, mut fastest, mut quickened) = (Lanes::splat(simd, now.step as f32), *so_far, Cols::default());
        let mut waits = schedule.waits(now.row, now.step);
        for col in cols {
            let ([before, patch, after], above, extras) = (around_mut(here, col), &above[col], &mut extras[col]);
            let fading = &constants.fadings[if THEN == then::END { 0 } else { waits.of(col) }];
            let mut haste = until.all(0.0);
            for_parts!(part, {
                let (fluxes, since) =
                    (sides(simd, part, [patch, before, above], FLUXES), patch[Field::Since].get(simd, part));
                let (is_inside, steps) = (since.under(f32::INFINITY), (until - since).max(0.0));
                patch[Field::Since].set(simd, part, since.max(until));
                let (old, brought) = (patch[Field::Depth].get(simd, part), fluxes.net() + self.rain(extras, part));
                let old_volume = extras[Extra::Volume].get(simd, part);
                let depth = self.take((patch, extras), (col, part), brought, steps);
                let velocities = sides(simd, part, [patch, before, above], VELOCITIES);
                let leaving = self.leaving(col, [&velocities, &fluxes], old.max(depth));
                if THEN == then::END || now.own.contains(&col) {
                    fastest.note(is_inside, depth, leaving, steps);
                    let middle = (patch[Field::Lead].get(simd, part) * 0.5).mul_add(steps, old);
                    let volume = if Self::HAS_TABLES { old_volume } else { middle };
                    let [mut speed2, mut hazard2] = mass::speeds2(middle, volume, &fluxes);
                    if Self::HAS_TABLES || self.is_walled(col) {
                        // Water that only cuts a corner of its cell, or leaves by a wide face, has a great flux for its volume.
                        speed2 = speed2.min(velocities.leaving2() * (constants.spread * constants.spread));
                        hazard2 = speed2 * (volume * volume);
                    }
                    raise(simd, &mut patch[Field::Speed2], part, speed2);
                    raise(simd, &mut patch[Field::Hazard2], part, hazard2);
                }
                if THEN != then::END {
                    let (gain, roughness) = (
                        is_inside.select(self.less_soil(extras, part, brought, depth), 0.0),
                        self.roughness(extras, part),
                    );
                    if THEN == then::JUDGE {
                        let water = Water {
                            depth: self.mean_depth(extras, part, depth),
                            gain,
                            velocities,
                            leaving,
                            rises: rises(simd, part, patch, [before, after, above, &below[col]]),
                        };
                        haste = haste.further(is_inside.select(constants.pace.haste(water, &roughness), 0.0));
                    }
                    patch[Field::Gain].set(simd, part, gain);
                    let given = self.as_depth(extras, part, fluxes.leaving());
                    patch[Field::Lead].set(simd, part, mass::lead([depth, gain, given], &roughness, fading));
                }
            });
            if THEN == then::JUDGE && haste.bits().simd_ge(waits.least_news(col)).any_true() {
                schedule.hear((now.row, col), now.step, haste.bits().reduce_max());
                waits = schedule.waits(now.row, now.step);
                quickened.add(col);
            }
        }
        *so_far = fastest;
        quickened
    }

    #[inline(always)]
    fn touch(&self, Rows { above, here, extras, .. }: Rows<'_>, [west, north]: [Cols; 2], so_far: &mut Fastest<S>) {
        let (simd, step, mut fastest) = (self.simd, self.now.step as f32, *so_far);
        for col in west | north {
            let ([before, patch], above, extras) = (with_next(here, col - 1), &above[col], &mut extras[col]);
            let touching = &TOUCHING[usize::from(west.has(col)) + 2 * usize::from(north.has(col))];
            for_parts!(part, {
                let (until, since) = (touching.get(simd, part) * step, patch[Field::Since].get(simd, part));
                let fluxes = sides(simd, part, [patch, before, above], FLUXES);
                let brought = fluxes.net() + self.rain(extras, part);
                let (old, steps) = (patch[Field::Depth].get(simd, part), (until - since).max(0.0));
                let (depth, is_touched) = (self.take((patch, extras), (col, part), brought, steps), steps.over(0.0));
                let gain =
                    is_touched.select(self.less_soil(extras, part, brought, depth), patch[Field::Gain].get(simd, part));
                patch[Field::Since].set(simd, part, since.max(until));
                patch[Field::Gain].set(simd, part, gain);
                if self.now.own.contains(&col) {
                    let velocities = sides(simd, part, [patch, before, above], VELOCITIES);
                    fastest.note(is_touched, depth, self.leaving(col, [&velocities, &fluxes], old.max(depth)), steps);
                }
            });
        }
        *so_far = fastest;
    }

    #[inline(always)]
    fn foresee(&self, Rows { above, here, extras, .. }: Rows<'_>, cols: Cols, schedule: &mut Schedule) {
        let (&Self { simd, constants, ref now, .. }, waits) = (self, schedule.waits(self.now.row, self.now.step));
        for col in cols {
            let ([before, patch], fading) = (with_next(here, col - 1), &constants.fadings[waits.of(col)]);
            for_parts!(part, {
                let (depth, gain) = (patch[Field::Depth].get(simd, part), patch[Field::Gain].get(simd, part));
                let gain = if now.step == 0 { constants.pace.first_gain(depth, gain) } else { gain };
                let given = sides(simd, part, [patch, before, &above[col]], FLUXES).leaving();
                let given = self.as_depth(&extras[col], part, given);
                patch[Field::Lead].set(
                    simd,
                    part,
                    mass::lead([depth, gain, given], &self.roughness(&extras[col], part), fading),
                );
            });
        }
    }

    #[inline(always)]
    fn is_walled(&self, col: usize) -> bool {
        !IS_PLAIN && !Self::HAS_TABLES && self.walled.has(col)
    }

    /// The speed at which water of some depth leaves a part of the patch in a column. A wide face counts by its width.
    #[inline(always)]
    fn leaving(&self, col: usize, [velocities, fluxes]: [&Sides<S>; 2], depth: Lanes<S>) -> Lanes<S> {
        if !self.is_walled(col) {
            return velocities.leaving();
        }
        velocities.leaving().max(fluxes.leaving() / (depth.max(FILM_M) * self.constants.spread))
    }

    /// Takes each cell of a part through some `steps`, in each of which it is `brought` a depth, and returns the new
    /// depths. Within the Courant limits no cell gives more water than it has.
    #[inline(always)]
    fn take(
        &self,
        (patch, extras): (&mut Patch, &mut Extras),
        (col, part): (usize, usize),
        brought: Lanes<S>,
        steps: Lanes<S>,
    ) -> Lanes<S> {
        let &Self { simd, constants, ref now, .. } = self;
        let (old, mut change) = (patch[Field::Depth].get(simd, part), brought * steps);
        if !IS_PLAIN && !now.poured.is_empty() {
            change = change + Band::of(now.poured, 0, 1, now.poured.len() / SIDE).get(simd, 0, (col, part));
        }
        if !IS_PLAIN && !Self::HAS_TABLES && constants.soaks() {
            let there = (old + change).max(0.0);
            let taken = if let Some(soil) = self.soil(extras, part) {
                let [taken, soaked] = soil::soak(soil, (steps, soil::dither(now.time_s)), there);
                extras[Extra::Soaked].set(simd, part, soaked);
                taken
            } else {
                there.min(steps * constants.soak)
            };
            let all_taken = extras[Extra::Taken].get(simd, part) + taken;
            extras[Extra::Taken].set(simd, part, all_taken);
            change = change - taken;
        }
        let [new, carried] =
            if Self::HAS_TABLES { self.fill(extras, (col, part), old, change) } else { mass::add(old, change) };
        let peak = patch[Field::Peak].get(simd, part);
        let carry = patch[Field::Carry].get(simd, part) + carried;
        patch[Field::Depth].set(simd, part, new);
        patch[Field::Carry].set(simd, part, carry);
        patch[Field::Peak].set(simd, part, peak.max(new));
        if !IS_PLAIN && constants.lines.are_timed() {
            times::note(simd, constants, (extras, part), [peak, new, steps * constants.dt], now.time_s as f32);
        }
        let arrives = new.reaches(constants.arrival_depth) & peak.under(constants.arrival_depth);
        if arrives.any() {
            let time_s = mass::arrival_s(constants.arrival_depth, [old, new], steps * constants.dt, now.time_s as f32);
            let time_s = arrives.select(time_s, extras[Extra::Arrival].get(simd, part));
            extras[Extra::Arrival].set(simd, part, time_s);
        }
        new
    }

    /// Like [`mass::add`], for a change of volume. A cell that gains nothing keeps every bit of its depth.
    #[inline(always)]
    fn fill(
        &self,
        extras: &mut Extras,
        (col, part): (usize, usize),
        depth: Lanes<S>,
        change: Lanes<S>,
    ) -> [Lanes<S>; 2] {
        let (simd, old) = (self.simd, extras[Extra::Volume].get(self.simd, part));
        let [volume, carried] = mass::add(old, change);
        let [new, narrowness] =
            storage::depth(simd, &self.tables.known::<PIXELS>().at(self.now.row, col), part, volume);
        let narrowness = volume.equals(old).select(extras[Extra::Narrowness].get(simd, part), narrowness);
        extras[Extra::Volume].set(simd, part, volume);
        extras[Extra::Narrowness].set(simd, part, narrowness);
        [volume.equals(old).select(depth, new), carried]
    }

    /// The mean depth over the wet pixels, which waves go by. Water that is deep enough to flow counts as such.
    #[inline(always)]
    fn mean_depth(&self, extras: &Extras, part: usize, depth: Lanes<S>) -> Lanes<S> {
        if !Self::HAS_TABLES {
            return depth;
        }
        self.as_depth(extras, part, extras[Extra::Volume].get(self.simd, part)).max(depth.min(2.0 * FILM_M))
    }

    /// The change of depth that a small change of volume makes.
    #[inline(always)]
    fn as_depth(&self, extras: &Extras, part: usize, volume: Lanes<S>) -> Lanes<S> {
        if Self::HAS_TABLES { volume * extras[Extra::Narrowness].get(self.simd, part) } else { volume }
    }

    /// The depth of a step's rain on a part.
    #[inline(always)]
    fn rain(&self, extras: &Extras, part: usize) -> Lanes<S> {
        if !IS_PLAIN && self.constants.has_rain_map {
            extras[Extra::Rain].get(self.simd, part)
        } else {
            Lanes::splat(self.simd, self.constants.rain)
        }
    }

    /// Its roughness.
    #[inline(always)]
    fn roughness(&self, extras: &Extras, part: usize) -> Roughness<S> {
        if IS_PLAIN || !self.constants.has_n2_map {
            return self.roughness;
        }
        Roughness {
            per_stopped: extras[Extra::PerStopped].get(self.simd, part),
            most_change: extras[Extra::MostChange].get(self.simd, part),
        }
    }

    /// Its soil, unless the rate is uniform.
    #[inline(always)]
    fn soil(&self, extras: &Extras, part: usize) -> Option<Soil<S>> {
        let (law, simd) = (self.constants.soil?, self.simd);
        let parameters = if let Some([first, second, third]) = self.constants.uniform_soil {
            [Lanes::splat(simd, first), Lanes::splat(simd, second), Lanes::splat(simd, third)]
        } else {
            [
                extras[Extra::Soil0].get(simd, part),
                extras[Extra::Soil1].get(simd, part),
                extras[Extra::Soil2].get(simd, part),
            ]
        };
        let soaked = extras[Extra::Soaked].get(simd, part);
        Some(Soil { law, parameters, soaked, rain: self.rain(extras, part), dt: self.constants.dt })
    }

    /// A step's gain of depth, less what that soil can take.
    #[inline(always)]
    fn less_soil(&self, extras: &Extras, part: usize, brought: Lanes<S>, depth: Lanes<S>) -> Lanes<S> {
        if IS_PLAIN || Self::HAS_TABLES {
            return self.as_depth(extras, part, brought);
        }
        let most = match self.soil(extras, part) {
            Some(soil) => soil::capacity(soil, depth.all(1.0)),
            None => depth.all(self.constants.soak),
        };
        brought - most.min((depth + brought).max(0.0))
    }
}

/// The values of two fields at the faces of a part's cells, given the patches to its west and north.
#[inline(always)]
fn sides<S: Simd>(simd: S, part: usize, [patch, before, above]: [&Patch; 3], [east, south]: [Field; 2]) -> Sides<S> {
    Sides {
        west: patch[east].west(simd, part, &before[east]),
        east: patch[east].get(simd, part),
        north: patch[south].north(simd, part, above[south].last_line()),
        south: patch[south].get(simd, part),
    }
}

/// How much higher the bed is beyond those faces, given the patches to its west, east, north and south.
#[inline(always)]
fn rises<S: Simd>(simd: S, part: usize, patch: &Patch, [before, after, above, below]: [&Patch; 4]) -> Sides<S> {
    let (beds, bed) = (&patch[Field::Bed], patch[Field::Bed].get(simd, part));
    Sides {
        west: beds.west(simd, part, &before[Field::Bed]) - bed,
        east: beds.east(simd, part, &after[Field::Bed]) - bed,
        north: beds.north(simd, part, above[Field::Bed].last_line()) - bed,
        south: beds.south(simd, part, &below[Field::Bed]) - bed,
    }
}

/// Keeps the greater values in a part of a record.
#[inline(always)]
fn raise<S: Simd>(simd: S, record: &mut Cells, part: usize, values: Lanes<S>) {
    record.set(simd, part, record.get(simd, part).max(values));
}
