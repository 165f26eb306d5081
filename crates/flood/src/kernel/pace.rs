//! How long water may wait, and the signal that limits Δt. All here is a pure function of lanes.

use fearless_simd::prelude::*;
use ledgerline_flood_io::Field;

use super::lanes::{Flags, Lanes};
use super::light;
use super::mass::{self, Sides};
use super::schedule::SLOWEST;
use super::{Constants, FILM_M, Work};
use crate::clock::last_steps_s;
use crate::{GRAVITY, Model};

/// A level's own Courant number is at most this share of `alpha`.
const COURANT_SHARE: f64 = 0.95;
/// No cell waits longer, whatever its water does. Hydrographs are read more finely than that.
const LONGEST_WAIT_S: f64 = 20.0;
/// Water is *deep* from this many times the depth that friction stops within a cell. In other water, friction rules.
const DEEP: f32 = 3.0;
/// Waves count so many times, less the water's speed. Only a current damps them, and from a Courant number of 0.71 those
/// of one level resonate with the next level's steps.
const WAVE_MARGIN: f32 = 1.5;
/// Water that has just been [let go](light::is_let_go) is about to have so many times the haste of its waves.
pub const LET_GO: f32 = 2.0;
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
    /// Whether it may be raining, anywhere on the grid.
    pub is_raining: bool,
    /// Whether the rain has just changed.
    pub has_turned: bool,
    /// The haste of a signal of 1 m/s.
    pub per_m_s: f32,
    /// That of a change that travels as fast in water that clings.
    pub clinging: f32,
    /// That which a current of 1 m/s gives whole steps.
    pub current: f32,
}

/// What the roughness of a vector of cells means for their waits.
#[derive(Clone, Copy)]
pub struct Roughness<S: Simd> {
    /// 1 over the depth under which friction stops water within a cell, which is (g·n²·Δx)^(3/4).
    pub per_stopped: Lanes<S>,
    /// The share by which the depth over the film may change in a wait, where friction rules.
    pub most_change: Lanes<S>,
}

/// What decides how long a vector of cells may wait.
#[derive(Clone, Copy)]
pub struct Water<S: Simd> {
    /// The cells' depths.
    pub depth: Lanes<S>,
    /// What those gain in a basic step.
    pub gain: Lanes<S>,
    /// The velocities through their faces.
    pub velocities: Sides<S>,
    /// The speed at which their water leaves.
    pub leaving: Lanes<S>,
    /// How much higher the bed is beyond those faces.
    pub rises: Sides<S>,
    /// The greatest depth in their patch.
    pub deepest_m: f32,
}

impl<S: Simd> Roughness<S> {
    /// From Manning's n squared.
    #[inline(always)]
    pub fn new(constants: &Constants, n2: Lanes<S>) -> Self {
        let root = (n2 * constants.stopping).sqrt();
        let most_change = (n2 * (1.0 / (SMOOTH_MANNING * SMOOTH_MANNING))).min(1.0) * MOST_CHANGE[0];
        Self { per_stopped: n2.all(1.0) / (root * root.sqrt()), most_change }
    }
}

impl Pace {
    /// For a task's steps.
    pub fn new(model: &Model, Work { batch, steps, .. }: &Work<'_>) -> Self {
        let dt_s = batch.dt_s();
        let is_short = |level: &u8| f64::from(1 << level) * dt_s <= LONGEST_WAIT_S;
        let has_turned = steps.start == 0 && is_turn(model, batch.start_s);
        let per_m_s = (dt_s / (COURANT_SHARE * model.settings.alpha * model.cell_m())) as f32;
        Self {
            slowest: (0..=SLOWEST).rfind(is_short).unwrap_or(0),
            is_raining: batch.spell(&model.scenario).is_some_and(
                |spell| !matches!(model.scenario.rain[spell].m_s, Field::Uniform(m_s) if m_s as f32 == 0.0),
            ),
            has_turned,
            per_m_s,
            current: 5.0 / 3.0 * per_m_s,
            // The last step's rain may have opened faces, which have yet to find their speed.
            clinging: if has_turned { 1e20 } else { CLINGING_MARGIN * per_m_s },
        }
    }

    /// As much of some cells' `gain` as a cycle's first fluxes may allow for. The flow of water that clings has a cusp where
    /// the rain changes, and the flux of a step's middle would cut that off.
    #[inline(always)]
    pub fn first_gain<S: Simd>(&self, depth: Lanes<S>, gain: Lanes<S>) -> Lanes<S> {
        if self.has_turned { mass::growth(depth).1.select(0.0, gain) } else { gain }
    }

    /// The haste that a speed and a gain give whole steps, in a patch of some greatest depth.
    #[inline(always)]
    pub fn of_whole<S: Simd>(&self, [speed, gain]: [Lanes<S>; 2], deepest_m: f32) -> Lanes<S> {
        (speed * self.current).further(gain.abs() * light::per_gain::<S>(deepest_m))
    }

    /// The *haste* of some cells: they may wait for as many basic steps as 1 over it. It is 0 if nothing stirs. The second
    /// is that of their whole steps, if light ones see to the waves.
    #[inline(always)]
    pub fn haste<S: Simd>(
        &self,
        Water { depth, gain, velocities, leaving, rises, deepest_m }: Water<S>,
        roughness: &Roughness<S>,
    ) -> [Lanes<S>; 2] {
        let crossing = crossing(rises, depth);
        let is_deep = (crossing * roughness.per_stopped).over(DEEP);
        // A patch computes its east and south faces, whichever way they flow.
        let speed = leaving.max(velocities.east.abs().max(velocities.south.abs()));
        // Friction doesn't damp a calm pond, and one of its faces may be four times as deep as their mean.
        let is_calm = (speed * speed).under(depth * (CALM * CALM * (2.0 * GRAVITY) as f32));
        let waves = wave_speed(is_deep.select(depth, is_calm.select(depth.min(crossing * 4.0), crossing)));

        // Under the film nothing flows, so a cell may fill up to it, and dry out at any rate.
        let (over, share) = (depth - FILM_M, is_deep.select(MOST_CHANGE[1], roughness.most_change));
        let allowed = (over.max(gain.over(0.0).select(LEAST_OVER_M[0], LEAST_OVER_M[1])) * share).max(-over);
        let change = over.over(0.0).select(gain.abs(), gain) / allowed;
        // In water that clings, a change of depth travels far faster than the water itself.
        let (growth, clings) = mass::growth(depth);
        let haste = clings.select(leaving * depth * self.clinging * growth, 0.0).max(change);

        let signal = signal(speed, waves).max(waves.mul_add(WAVE_MARGIN, -speed));
        let whole = self.of_whole([speed, gain], deepest_m);
        [over.max(speed).over(0.0).select(signal * self.per_m_s, 0.0).max(haste), whole.max(haste)]
    }
}

/// The greatest Courant numbers that some cells have had, each times Δx / Δt.
#[derive(Clone, Copy)]
pub struct Fastest<S: Simd> {
    /// That of any signal in a basic step.
    pub step: Lanes<S>,
    /// That of the water in a whole wait.
    pub wait: Lanes<S>,
}

impl<S: Simd> Fastest<S> {
    /// Before any step.
    pub fn none(simd: S) -> Self {
        Self { step: Lanes::splat(simd, 0.0), wait: Lanes::splat(simd, 0.0) }
    }

    /// Takes in some `cells` whose water has been `leaving` at a speed for some `steps`, and that need the waves of
    /// some depth.
    #[inline(always)]
    pub fn note(&mut self, cells: Flags<S>, depth: Lanes<S>, leaving: Lanes<S>, steps: Lanes<S>) {
        self.step = self.step.further(cells.select(signal(leaving, wave_speed(depth)), 0.0));
        self.wait = self.wait.max(leaving * steps);
    }

    /// Takes in the east and south faces of some `cells`, which have kept their `velocities` for some `steps`. Such a face may
    /// drain a cell of the next patch, whose own waits are shorter.
    #[inline(always)]
    pub fn note_faces(&mut self, cells: Flags<S>, velocities: &Sides<S>, steps: Lanes<S>) {
        self.wait = self.wait.max(cells.select(velocities.east.abs().max(velocities.south.abs()) * steps, 0.0));
    }

    /// The signal that the clock is to judge, given the one that breaks a step. A wait counts only if it has broken too,
    /// since sound waits say nothing of how long a step may be.
    pub fn signal_m_s(&self, limit_m_s: f64) -> f64 {
        let [step, wait] = [self.step, self.wait].map(Lanes::greatest);
        if wait > limit_m_s { step.max(wait) } else { step }
    }
}

/// Whether the rain changes at a time, or [a few steps](last_steps_s) later.
fn is_turn(model: &Model, time_s: f64) -> bool {
    let rain = &model.scenario.rain;
    let changes = |ahead_s: f64| rain.binary_search_by(|it| (it.from_s - ahead_s).total_cmp(&time_s)).is_ok();
    changes(0.0) || last_steps_s(model).any(changes)
}

/// The speed of waves. They cross two axes, which doubles g·h.
#[inline(always)]
pub fn wave_speed<S: Simd>(depth: Lanes<S>) -> Lanes<S> {
    (depth * (2.0 * GRAVITY) as f32).sqrt()
}

/// The speed of the fastest thing in a cell: a wave on the moving water, or a flood on a steep slope, which travels at
/// 5/3 of its water's speed. Taking the slope ahead quickens the waves by √(1 + the water's Courant number), and both
/// bounds on that hold up to the Courant limit.
#[inline(always)]
pub fn signal<S: Simd>(leaving: Lanes<S>, waves: Lanes<S>) -> Lanes<S> {
    leaving.mul_add(1.5, waves).min((leaving + waves) * 1.125).max(leaving * (5.0 / 3.0))
}

/// The mean depth that can flow through the faces of some cells. That is what waves go by, and in a pit or a gully it is far
/// less than the cell's own.
#[inline(always)]
fn crossing<S: Simd>(Sides { west, east, north, south }: Sides<S>, depth: Lanes<S>) -> Lanes<S> {
    // Twice the level over a rise flows, up to the whole depth.
    let half = depth * 0.5;
    let rises = (west.max(half).min(depth) + east.max(half).min(depth))
        + (north.max(half).min(depth) + south.max(half).min(depth));
    rises.mul_add(-0.5, depth + depth)
}
