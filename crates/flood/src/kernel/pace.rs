//! How long water may wait, and the signal that limits Δt. All here is a pure function of lanes.

use fearless_simd::prelude::*;

use super::mass::Sides;
use super::schedule::SLOWEST;
use super::vector::{all, larger, smaller};
use super::{DRAINED_M, FILM_M, Work};
use crate::clock::last_steps_s;
use crate::{GRAVITY, Model};

/// A level's own Courant number is at most this share of `alpha`.
const COURANT_SHARE: f64 = 0.95;
/// No cell waits longer, whatever its water does. Hydrographs are read more finely than that.
const LONGEST_WAIT_S: f64 = 20.0;
/// Friction rules water that it would stop within this many cells: h^(4/3) / (g·n²·Δx). Other water is *deep*.
const FRICTION_CELLS: f64 = 4.3;
/// Waves count so many times, less the water's speed. Only a current damps them, and from a Courant number of 0.71 those
/// of one level resonate with the next level's steps.
const WAVE_MARGIN: f32 = 1.5;
/// Water is calm if its speed is under this share of its waves'.
const CALM: f32 = 0.05;
/// Changes in water that clings count twice, since its flux is foreseen rightly only up to half a cell.
const CLINGING_MARGIN: f32 = 2.0;
/// The share by which the depth over the film may change while its cell waits, where friction rules and in deep water.
const MOST_CHANGE: [f32; 2] = [0.1, 0.02];
/// On smoother ground than this, sheet flow is fast enough to grow its own ripples, and the first share falls as n².
const SMOOTH_MANNING: f32 = 0.02;
/// That depth counts as at least this, while it rises and while it falls. A face hardly moves in the wait in which it opens,
/// so that wait has to be short.
const LEAST_OVER_M: [f32; 2] = [0.01 * FILM_M, FILM_M];

/// What gives patches their levels during a cycle.
#[derive(Clone, Copy)]
pub struct Pace {
    /// The slowest level that any may have.
    pub slowest: u8,
    /// Whether the rain has just changed.
    has_turned: bool,
    /// Water is deep if its depth to the power of 4/3 is more than this times n².
    deep: f32,
    /// The haste of a signal of 1 m/s.
    per_m_s: f32,
    /// How many times the changes in water that clings count.
    clinging: f32,
}

/// What decides how long a vector of cells may wait.
#[derive(Clone, Copy)]
pub struct Water<S: Simd> {
    /// The cells' depths.
    pub depth: S::f32s,
    /// What those gain in a basic step.
    pub gain: S::f32s,
    /// The velocities through their faces.
    pub velocities: Sides<S>,
    /// Their beds.
    pub bed: S::f32s,
    /// The beds beyond those faces.
    pub beds: Sides<S>,
    /// Manning's n squared.
    pub n2: S::f32s,
}

impl Pace {
    /// For a task's steps.
    pub fn new(model: &Model, Work { batch, steps, .. }: &Work<'_>) -> Self {
        let dt_s = batch.dt_s();
        let is_short = |level: &u8| f64::from(1 << level) * dt_s <= LONGEST_WAIT_S;
        let has_turned = steps.start == 0 && is_turn(model, batch.start_s);
        Self {
            slowest: (0..=SLOWEST).rfind(is_short).unwrap_or(0),
            has_turned,
            deep: (FRICTION_CELLS * GRAVITY * model.cell_m()) as f32,
            per_m_s: (dt_s / (COURANT_SHARE * model.settings.alpha * model.cell_m())) as f32,
            // The last step's rain may have opened faces, which have yet to find their speed.
            clinging: if has_turned { 1e20 } else { CLINGING_MARGIN },
        }
    }

    /// As much of some cells' `gain` as a cycle's first fluxes may allow for. The flow of water that clings has a cusp where
    /// the rain changes, and the flux of a step's middle would cut that off.
    #[inline(always)]
    pub fn first_gain<S: Simd>(&self, simd: S, depth: S::f32s, gain: S::f32s) -> S::f32s {
        if self.has_turned { depth.simd_lt(2.0 * FILM_M).select(all(simd, 0.0), gain) } else { gain }
    }

    /// The *haste* of some cells: they may wait for as many basic steps as 1 over it. It is 0 if nothing stirs.
    #[inline(always)]
    pub fn haste<S: Simd>(&self, simd: S, Water { depth, gain, velocities, bed, beds, n2 }: Water<S>) -> S::f32s {
        // A patch computes its east and south faces, whichever way they flow.
        let leaving = velocities.leaving(simd);
        let speed = larger::<S>(leaving, larger::<S>(velocities.east.abs(), velocities.south.abs()));
        let crossing = crossing(simd, bed, beds, depth);
        let (crossing2, deep) = (crossing * crossing, n2 * self.deep);
        let is_deep = (crossing2 * crossing2).simd_gt(deep * deep * deep);
        // Friction doesn't damp a calm pond, and one of its faces may be four times as deep as their mean.
        let is_calm = (speed * speed).simd_lt(depth * (CALM * CALM * (2.0 * GRAVITY) as f32));
        let waves =
            wave_speed::<S>(is_deep.select(depth, is_calm.select(smaller::<S>(depth, crossing * 4.0), crossing)));
        let signal = larger::<S>(signal::<S>(speed, waves), waves.mul_add_precise(WAVE_MARGIN, -speed));
        let signal = larger::<S>(signal, clinging(simd, depth, leaving) * self.clinging);

        // Under the film nothing flows, so a cell may fill up to it, and dry out at any rate.
        let rough = smaller::<S>(n2 * (1.0 / (SMOOTH_MANNING * SMOOTH_MANNING)), all(simd, 1.0));
        let (over, share) = (depth - FILM_M, is_deep.select(all(simd, MOST_CHANGE[1]), rough * MOST_CHANGE[0]));
        let least = gain.simd_gt(0.0).select(all(simd, LEAST_OVER_M[0]), all(simd, LEAST_OVER_M[1]));
        let allowed = larger::<S>(larger::<S>(over, least) * share, -over);
        let change = over.simd_gt(0.0).select(gain.abs(), larger::<S>(gain, all(simd, 0.0)));
        let stirs = over.simd_gt(0.0) | speed.simd_gt(0.0);
        larger::<S>(stirs.select(signal * self.per_m_s, all(simd, 0.0)), change / allowed)
    }
}

/// The signal of some cells, which sets their Courant number.
#[inline(always)]
pub fn signal_of<S: Simd>(simd: S, depth: S::f32s, velocities: Sides<S>) -> S::f32s {
    signal::<S>(velocities.leaving(simd), wave_speed::<S>(depth))
}

/// Whether the rain changes at a time, or [a few steps](last_steps_s) later.
fn is_turn(model: &Model, time_s: f64) -> bool {
    let rain = &model.scenario.rain;
    let changes = |ahead_s: f64| rain.binary_search_by(|it| (it.from_s - ahead_s).total_cmp(&time_s)).is_ok();
    changes(0.0) || last_steps_s(model).any(changes)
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

/// The mean depth that can flow through the faces of some cells, given their beds and those `around`. That is what waves go by, and
/// in a pit or a gully it is far less than the cell's own.
#[inline(always)]
fn crossing<S: Simd>(simd: S, bed: S::f32s, around: Sides<S>, depth: S::f32s) -> S::f32s {
    let (half, zero) = (depth * 0.5, all(simd, 0.0));
    let mut sum = zero;
    for beside in [around.west, around.east, around.north, around.south] {
        sum += smaller::<S>(larger::<S>(depth - (beside - bed), zero), half);
    }
    sum * 0.5
}
