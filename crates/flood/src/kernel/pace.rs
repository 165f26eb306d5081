//! Judging cells by their newest flows: the signal that limits Δt, the level of each, and its greatest speed.

use fearless_simd::prelude::*;
use ledgerline_flood_io::SoilLaw;

use super::records::{self, HAZARD2, SPEED2};
use super::schedule::{Beat, LEVELS, Schedule, Spot, Timer};
use super::sheet::{Shape, Sheet, TIMER};
use super::soil::{self, SOAKED};
use super::vector::{all, apart, larger, load, mask, smaller, store};
use super::{Constants, DEPTH, DRAINED_M, FILM_M};
use crate::clock::{Batch, last_steps_s};
use crate::ground::{Ground, OUTSIDE};
use crate::{GRAVITY, Model};

/// Speeds are recorded only in water this deep: in a film they are an artefact of the depth at which faces shut.
const SPEED_DEPTH_M: f32 = 0.01;

/// A level's own Courant number is at most this share of `alpha`.
const COURANT_SHARE: f64 = 0.95;
/// No cell waits longer, whatever its water does. Hydrographs are read more finely than that.
const LONGEST_WAIT_S: f64 = 20.0;
/// Friction rules water that it would stop within this many cells: h^(4/3) / (g·n²·Δx). Other water is *deep*.
const FRICTION_CELLS: f64 = 4.3;
/// Waves count so many times, less the water's speed. Only a current damps them, and from a Courant number of 0.71 those
/// of one level resonate with the next level's steps.
const WAVE_MARGIN: f32 = 1.5;
/// Changes in water that clings count twice, since a wait is eased rightly only up to half a cell.
const CLINGING_MARGIN: f32 = 2.0;
/// Deep water never waits if its speed is under this share of its waves'. Each change of level gains or loses a little
/// energy, and without a current to damp it, a ripple would feed on the changes that it causes.
const CALM: f32 = 0.05;
/// The share by which the depth over the film may change while its cell waits, where friction rules and in deep water.
/// A flux goes as depth^(5/3), so the first keeps it within 2% of its mean over the wait. A bore has to find its cells at
/// the fastest level.
const MOST_CHANGE: [f32; 2] = [0.025, 0.003];
/// On smoother ground than this, sheet flow is fast enough to grow its own ripples, and the first share falls as n⁴.
const SMOOTH_MANNING: f32 = 0.014;

/// What gives cells their levels during a batch.
#[derive(Clone, Copy)]
pub struct Pace {
    /// For each level but the slowest, the signal above which a cell needs that level or a faster one.
    signals: [f32; LEVELS - 1],
    /// Water is deep if its depth to the power of 4/3 is more than this times n².
    deep: f32,
    /// A cell may wait for as many steps as this is times its signal.
    most_m_s: f32,
    /// Water no deeper than this never changes by itself. It is negative under rain.
    still_m: f32,
    /// How many times the changes in water that clings count.
    clinging: f32,
}

impl Pace {
    /// For the steps of a batch.
    pub fn new(model: &Model, batch: &Batch, rains: bool) -> Self {
        let dt_s = batch.dt_s();
        let most_m_s = COURANT_SHARE * model.settings.alpha * model.cell_m() / dt_s;
        let signal = |level: usize| match f64::from(2 << level) {
            steps if steps * dt_s > LONGEST_WAIT_S => -1.0,
            steps => (most_m_s / steps) as f32,
        };
        let still_m = if model.scenario.soaks() { 0.0 } else { FILM_M };
        Self {
            signals: std::array::from_fn(signal),
            deep: (FRICTION_CELLS * GRAVITY * model.cell_m()) as f32,
            most_m_s: most_m_s as f32,
            still_m: if rains { -1.0 } else { still_m },
            // The last step's rain may have opened faces, which have yet to find their speed.
            clinging: if is_turn(model, batch.start_s) { 1e20 } else { CLINGING_MARGIN },
        }
    }

    /// The cells that are awake, given the bits of their velocities.
    #[inline(always)]
    pub fn awake<S: Simd>(&self, bed: S::f32s, depth: S::f32s, velocities: S::u32s) -> S::mask32s {
        (!depth.simd_le(self.still_m) | velocities.simd_ne(0)) & bed.simd_lt(OUTSIDE)
    }
}

/// Whether the rain changes at a time, or [a few steps](last_steps_s) later, or may for a run that goes on from there.
pub fn is_turn(model: &Model, time_s: f64) -> bool {
    let scenario = &model.scenario;
    let changes = |ahead_s: f64| scenario.rain.binary_search_by(|it| (it.from_s - ahead_s).total_cmp(&time_s)).is_ok();
    time_s == scenario.duration_s || changes(0.0) || last_steps_s(model).any(changes)
}

/// What judging needs of a task.
pub struct Judge<'a, 's> {
    /// The water.
    pub sheet: &'a mut Sheet<'s>,
    /// Its ground.
    pub ground: Ground<'a>,
    /// The soil's law, unless its rate is uniform.
    pub soil: Option<SoilLaw>,
    /// Rain in metres a second, unless it is uniform.
    pub rain: Option<&'a [f32]>,
    /// Gets the speeds.
    pub records: &'a mut [f32],
    /// Gets the levels.
    pub schedule: &'a mut Schedule,
}

impl Judge<'_, '_> {
    /// Judges some vectors, and returns the bits of the fastest signal in the block's own cells. Judging a cell that has
    /// not changed changes nothing.
    ///
    /// Only the start of a cycle lets a cell slow down, so that levels don't flicker.
    pub fn judge<S: Simd>(self, simd: S, constants: &Constants, beat: Beat, spots: &[Spot]) -> u32 {
        if beat.level == LEVELS - 1 {
            apart!(simd, self.judge_with::<S, true>(simd, *constants, spots))
        } else {
            apart!(simd, self.judge_with::<S, false>(simd, *constants, spots))
        }
    }

    #[inline(always)]
    fn judge_with<S: Simd, const STARTS_CYCLE: bool>(self, simd: S, constants: Constants, spots: &[Spot]) -> u32 {
        let (Judge { sheet, ground, soil, rain, records, schedule }, zero) = (self, all(simd, 0.0));
        let (shape, (water, flux), pace) = (Shape::of(simd, &sheet.block), sheet.arrays(), constants.pace);
        let (mut fastest, mut schedule, stride) = (zero, schedule.writer(), shape.stride);
        for spot in spots {
            let (cell, at) = (spot.place.cell as usize, spot.place.water as usize);
            let (near, near_flux) = (shape.around(water, at), shape.around(flux, at));
            let ([west, east, north, south], depth) = (near.sides(), near.get(DEPTH, 0, 0));
            let (fluxes, timer) = (near_flux.sides(), Timer::<S>(near_flux.get(TIMER, 0, 0)));
            let bed = load(simd, ground.bed, cell);
            let n2 = if ground.n2.is_empty() { all(simd, constants.n2) } else { load(simd, ground.n2, cell) };
            let moving = west.to_bits() | east.to_bits() | north.to_bits() | south.to_bits();
            let awake = pace.awake::<S>(bed, depth, moving);

            let leaving = near.leaving();
            let (beds, waves) = (beds_around(shape, ground.bed, cell), wave_speed::<S>(depth));
            let crossing = crossing(simd, bed, beds, depth);
            let (crossing2, deep) = (crossing * crossing, n2 * pace.deep);
            let is_deep = (crossing2 * crossing2).simd_gt(deep * deep * deep);
            let local_waves = is_deep.select(waves, wave_speed::<S>(crossing));
            let haste = larger::<S>(signal::<S>(leaving, local_waves), local_waves * WAVE_MARGIN - leaving);

            let haste = larger::<S>(haste, clinging(simd, depth, leaving) * pace.clinging);

            let rough = smaller::<S>(n2 * (1.0 / (SMOOTH_MANNING * SMOOTH_MANNING)), all(simd, 1.0));
            let share = is_deep.select(all(simd, MOST_CHANGE[1]), rough * rough * MOST_CHANGE[0]);
            let soaks = match soil {
                Some(law) => {
                    let soaked = (&*water, at + SOAKED * stride);
                    soil::capacity(simd, law, ground.soil(cell), all(simd, constants.dt), soaked).0
                }
                None => all(simd, constants.soak),
            };
            let gain = near_flux.net() + constants.rain_on(simd, rain, cell) - soaks;
            let haste = larger::<S>(haste, spent(simd, depth, gain, share) * pace.most_m_s);
            let haste = (is_deep & leaving.simd_lt(waves * CALM)).select(all(simd, f32::INFINITY), haste);

            // As bits, a NaN is above every speed.
            let mut levels = [awake; LEVELS];
            for (lanes, most) in levels.iter_mut().zip(pace.signals) {
                *lanes &= haste.to_bits().cast_signed().simd_gt(most.to_bits().cast_signed());
            }
            if !STARTS_CYCLE {
                for (level, lanes) in levels.iter_mut().enumerate() {
                    *lanes |= timer.has(level);
                }
            }
            store::<S>(timer.with_levels(levels).0, shape.layers(flux, at), TIMER * stride);
            schedule.set::<S>(cell, levels);

            if spot.own != 0 {
                let (own, per_speed) = (mask(simd, spot.own) & awake, depth * constants.spread);
                fastest = own.select(larger::<S>(fastest, signal::<S>(leaving, waves).abs()), fastest);
                let speed2 = outflow2(simd, fluxes) / (per_speed * per_speed);
                let speed2 = (own & depth.simd_ge(SPEED_DEPTH_M)).select(speed2, zero);
                let peaks = &mut records[spot.record as usize..spot.record as usize + HAZARD2 * stride + S::f32s::LEN];
                records::prefetch_below(peaks, stride, [SPEED2, HAZARD2]);
                if STARTS_CYCLE {
                    // The loop that needs these is too quick to wait for main memory.
                    records::prefetch_below(peaks, stride, [records::DEPTH, records::CARRY]);
                }
                for (line, now) in [(SPEED2, speed2), (HAZARD2, speed2 * (depth * depth))] {
                    store::<S>(larger::<S>(load(simd, peaks, line * stride), now), peaks, line * stride);
                }
            }
        }
        fastest.to_bits().reduce_max()
    }
}

/// How much of the change that a wait allows is spent by a step's `gain`. Over the film, that is a `share` of the depth
/// there. Under it nothing flows, so a cell may fill up to it, and dry out at any rate.
#[inline(always)]
fn spent<S: Simd>(simd: S, depth: S::f32s, gain: S::f32s, share: S::f32s) -> S::f32s {
    let (over, zero) = (depth - FILM_M, all(simd, 0.0));
    let flows = over.simd_gt(0.0);
    let allowed = larger::<S>(flows.select(over * share, -over), all(simd, f32::MIN_POSITIVE));
    flows.select(gain.abs(), larger::<S>(gain, zero)) / allowed
}

/// The speed at which a change of depth travels in water that clings to the film, or 0 in other water. Its flux goes as
/// its depth over the film, so that is far faster than the water itself.
#[inline(always)]
fn clinging<S: Simd>(simd: S, depth: S::f32s, leaving: S::f32s) -> S::f32s {
    let over = larger::<S>(depth, all(simd, FILM_M)) - DRAINED_M;
    over.simd_lt(FILM_M).select(leaving * (depth / over + 5.0 / 3.0), all(simd, 0.0))
}

/// The speed of waves. They cross two axes, which doubles g·h.
#[inline(always)]
fn wave_speed<S: Simd>(depth: S::f32s) -> S::f32s {
    (depth * (2.0 * GRAVITY) as f32).sqrt()
}

/// The speed of the fastest thing in a cell: a wave on the moving water, or a flood on a steep slope, which travels at
/// 5/3 of its water's speed. Taking the slope ahead quickens the waves by √(1 + the water's Courant number), and both
/// bounds on that hold up to the Courant limit.
#[inline(always)]
fn signal<S: Simd>(leaving: S::f32s, waves: S::f32s) -> S::f32s {
    larger::<S>(smaller::<S>(leaving.mul_add_precise(1.5, waves), (leaving + waves) * 1.125), leaving * (5.0 / 3.0))
}

/// The beds to the west, east, north and south of the vector from a cell on.
#[inline(always)]
fn beds_around<S: Simd>(Shape { simd, stride, .. }: Shape<S>, beds: &[f32], cell: usize) -> [S::f32s; 4] {
    let first = (cell as u32).wrapping_sub(stride as u32) as usize;
    let beds = &beds[first..first + 2 * stride + S::f32s::LEN];
    [
        load(simd, beds, stride.wrapping_sub(1)),
        load(simd, beds, stride + 1),
        load(simd, beds, 0),
        load(simd, beds, 2 * stride),
    ]
}

/// The mean depth that can flow through the faces of some cells, given their beds and those `around`. That is what waves go by, and
/// in a pit or a gully it is far less than the cell's own.
#[inline(always)]
fn crossing<S: Simd>(simd: S, bed: S::f32s, around: [S::f32s; 4], depth: S::f32s) -> S::f32s {
    let (half, zero) = (depth * 0.5, all(simd, 0.0));
    let mut sum = zero;
    for beside in around {
        sum += smaller::<S>(larger::<S>(depth - (beside - bed), zero), half);
    }
    sum * 0.5
}

/// The squared length of the vector sum of the fluxes that leave a cell.
///
/// Inflows don't count: over the depth of a cell that they have just wetted, they would give Δx / Δt whatever the flow.
#[inline(always)]
fn outflow2<S: Simd>(simd: S, [west, east, north, south]: [S::f32s; 4]) -> S::f32s {
    let zero = all(simd, 0.0);
    let x = larger::<S>(east, zero) + smaller::<S>(west, zero);
    let y = larger::<S>(south, zero) + smaller::<S>(north, zero);
    x.mul_add_precise(x, y * y)
}
