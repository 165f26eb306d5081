//! The momentum equation, which is where most of the time goes. The crate's README has its terms.
//!
//! The same code serves east faces and south faces: *before* and *after* are the cells on a face's two sides, in the
//! direction of positive flow.

use std::ops::Range;

use fearless_simd::prelude::*;

use super::flows::{Faces, Flows};
use super::vector::{Line, larger, load, smaller, store, vectors};
use super::{Constants, FILM_M, U, V};
use crate::GRAVITY;

/// How many stages [`step`] has.
const STAGES: usize = 5;
/// A difference of level below this share of the two depths is rounding, and would stir a lake.
pub const ROUNDING: f32 = 2.4e-7;
/// A float's bits are nearly its logarithm. A third of those of a depth h, taken from this, gives y ≈ h^(−1/3).
const GUESS: f32 = 0x54a2_3000 as f32;
/// With t = h·y³, h^(−4/3) is exactly y⁴·t^(−4/3). Over t's narrow range this cubic gives the last factor to 0.01%.
const CUBIC: [f32; 4] = [-1.724_248_4, 6.748_001_6, -9.656_696, 5.632_917_4];

/// The cells before and after each of some faces.
#[derive(Clone, Copy)]
pub struct Cells<'a> {
    /// Their beds.
    pub bed: [&'a [f32]; 2],
    /// Their depths.
    pub depth: [&'a [f32]; 2],
    /// Their Manning's n, squared.
    pub n2: [&'a [f32]; 2],
}

/// The flows around each of some faces, before the step.
pub struct Around<'a> {
    own: &'a [f32],
    /// The velocities of the four parallel faces: behind, ahead, and to each side.
    parallel: [&'a [f32]; 4],
    /// For each of those, the two fluxes that pass between it and this face.
    fluxes: [[&'a [f32]; 2]; 4],
    /// For the cell before and the cell after, the velocities of its two crosswise faces.
    crosswise: [[&'a [f32]; 2]; 2],
}

impl<'a> Around<'a> {
    /// For the east faces of some columns, from the rows above, here and below.
    #[inline(always)]
    pub fn east([above, here, below]: [&'a Flows; 3], cols: &Range<usize>) -> Self {
        let (Faces { velocity, flux }, north, south) = (&here.faces[U], &above.faces[V], &here.faces[V]);
        Self {
            own: velocity.part(cols),
            parallel: [
                velocity.shifted(cols, -1),
                velocity.shifted(cols, 1),
                above.faces[U].velocity.part(cols),
                below.faces[U].velocity.part(cols),
            ],
            fluxes: [
                [flux.shifted(cols, -1), flux.part(cols)],
                [flux.part(cols), flux.shifted(cols, 1)],
                [north.flux.part(cols), north.flux.shifted(cols, 1)],
                [south.flux.part(cols), south.flux.shifted(cols, 1)],
            ],
            crosswise: [
                [north.velocity.part(cols), south.velocity.part(cols)],
                [north.velocity.shifted(cols, 1), south.velocity.shifted(cols, 1)],
            ],
        }
    }

    /// For the south faces, likewise.
    #[inline(always)]
    pub fn south([above, here, below]: [&'a Flows; 3], cols: &Range<usize>) -> Self {
        let (Faces { velocity, flux }, before, after) = (&here.faces[V], &here.faces[U], &below.faces[U]);
        Self {
            own: velocity.part(cols),
            parallel: [
                above.faces[V].velocity.part(cols),
                below.faces[V].velocity.part(cols),
                velocity.shifted(cols, -1),
                velocity.shifted(cols, 1),
            ],
            fluxes: [
                [above.faces[V].flux.part(cols), flux.part(cols)],
                [flux.part(cols), below.faces[V].flux.part(cols)],
                [before.flux.shifted(cols, -1), after.flux.shifted(cols, -1)],
                [before.flux.part(cols), after.flux.part(cols)],
            ],
            crosswise: [
                [before.velocity.shifted(cols, -1), before.velocity.part(cols)],
                [after.velocity.shifted(cols, -1), after.velocity.part(cols)],
            ],
        }
    }
}

/// The water on both sides of a vector of faces.
#[derive(Clone, Copy)]
struct Sill<S: Simd> {
    /// How much higher the bed is after the face.
    step: S::f32s,
    depth: [S::f32s; 2],
    /// The levels over the higher bed. They are never taken above the datum, which would lose the depths' low bits.
    level: [S::f32s; 2],
}

impl<S: Simd> Sill<S> {
    #[inline(always)]
    fn at(simd: S, cells: &Cells<'_>, at: usize) -> Self {
        let zero = S::f32s::splat(simd, 0.0);
        let step = load(simd, cells.bed[1], at) - load(simd, cells.bed[0], at);
        let depth = [load(simd, cells.depth[0], at), load(simd, cells.depth[1], at)];
        Self { step, depth, level: [depth[0] - larger::<S>(step, zero), depth[1] + smaller::<S>(step, zero)] }
    }

    /// The upwind level over the sill, and the depth that flows, which is 0 where the face is shut.
    #[inline(always)]
    fn upwind(self, simd: S, forward: S::mask32s) -> [S::f32s; 2] {
        let level = forward.select(self.level[0], self.level[1]);
        let flowing = smaller::<S>(forward.select(self.depth[0], self.depth[1]), level + level);
        [level, level.simd_gt(FILM_M).select(flowing, S::f32s::splat(simd, 0.0))]
    }
}

/// Gives the flows that go with velocities from a water tile. They are those that the step before computed.
#[inline(always)]
pub fn resume<S: Simd>(
    simd: S,
    constants: Constants,
    cells: Cells<'_>,
    from: &[f32],
    to: &mut Faces,
    cols: &Range<usize>,
) {
    let (velocities, fluxes) = (to.velocity.part_mut(cols), to.flux.part_mut(cols));
    for at in vectors::<S>(cols.len()) {
        let velocity = load(simd, from, at);
        let [_, depth] = Sill::at(simd, &cells, at).upwind(simd, velocity.simd_gt(0.0));
        let velocity = depth.simd_gt(0.0).select(velocity, S::f32s::splat(simd, 0.0));
        store::<S>(velocity, velocities, at);
        store::<S>(velocity * (depth * constants.spread), fluxes, at);
    }
}

/// A face of a cell that has an inflow or a level.
#[derive(Clone, Copy)]
pub struct FedFace {
    /// Its column.
    pub col: usize,
    /// Whether that cell is before it.
    pub forward: bool,
    /// Whether the cell has a level.
    pub is_held: bool,
}

/// Writes the new flows through some faces, given the depths at the end of the step.
///
/// One face is a chain of operations too long for a CPU to overlap with the next by itself. So each turn of the loop takes
/// five vectors through one stage each.
#[inline(always)]
pub fn step<S: Simd>(row: Row<'_, S>, new: &mut Faces, cols: &Range<usize>) {
    let (velocities, fluxes) = (new.velocity.part_mut(cols), new.flux.part_mut(cols));
    let (count, zero) = (cols.len() / S::f32s::LEN, S::f32s::splat(row.simd, 0.0));
    let driven = Driven { velocity: zero, sideways: zero, depth: zero, most2: zero };
    let advected = Advected { brought: zero, sideways: zero };
    let slowed = Slowed { velocity: zero, depth: zero, most2: zero };
    let mut pipeline = Pipeline { row, velocities, fluxes, advected, driven, weighed: (driven, zero), slowed };
    let mut turn = 0;
    while turn < count + STAGES - 1 {
        // Most turns have work for every stage, and need no tests.
        while (STAGES - 1..count).contains(&turn) {
            pipeline.turn(turn, [true; STAGES]);
            turn += 1;
        }
        pipeline.turn(turn, std::array::from_fn(|stage| turn.wrapping_sub(stage) < count));
        turn += 1;
    }
}

/// What each stage of [`step`] has left for the next.
struct Pipeline<'a, S: Simd> {
    row: Row<'a, S>,
    velocities: &'a mut [f32],
    fluxes: &'a mut [f32],
    advected: Advected<S>,
    driven: Driven<S>,
    weighed: (Driven<S>, S::f32s),
    slowed: Slowed<S>,
}

impl<S: Simd> Pipeline<'_, S> {
    /// Runs the stages that have work. Each is one vector behind the one before it.
    #[inline(always)]
    fn turn(&mut self, turn: usize, has_work: [bool; STAGES]) {
        let at = |stage: usize| (turn - stage) * S::f32s::LEN;
        if has_work[4] {
            self.row.finish(self.slowed, self.velocities, self.fluxes, at(4));
        }
        if has_work[3] {
            self.slowed = self.row.resist(self.weighed.0, self.weighed.1);
        }
        if has_work[2] {
            self.weighed = (self.driven, self.row.drag(self.driven.depth, at(2)));
        }
        if has_work[1] {
            self.driven = self.row.drive(self.advected, at(1));
        }
        if has_work[0] {
            self.advected = self.row.advect(at(0));
        }
    }
}

/// Steps the few rows that have sources or weirs, one stage after another.
pub struct Special {
    brought: Line,
    sideways: Line,
    driven: Line,
    depth: Line,
    most2: Line,
}

impl Special {
    /// For rows of `len` cells.
    pub fn new(len: usize) -> Self {
        let line = || Line::new(len, 0.0);
        Self { brought: line(), sideways: line(), driven: line(), depth: line(), most2: line() }
    }

    /// Like [`step`]. `limits` has columns, each with the squares of its greatest fluxes backward and forward.
    #[inline(always)]
    pub fn step<S: Simd>(
        &mut self,
        row: Row<'_, S>,
        (fed, limits): (impl Iterator<Item = FedFace> + Clone, impl Iterator<Item = (usize, [f32; 2])>),
        new: &mut Faces,
        cols: &Range<usize>,
    ) {
        let (Row { simd, constants, around, cells }, fed) = (&row, fed.filter(|face| cols.contains(&face.col)));
        for at in vectors::<S>(cols.len()) {
            let Advected { brought, sideways } = row.advect(at);
            store::<S>(brought, self.brought.part_mut(cols), at);
            store::<S>(sideways, self.sideways.part_mut(cols), at);
        }
        // The water of a level boundary starts from rest. If it took the speed of what passes, a current along a
        // slanting boundary would drive itself.
        for FedFace { col, forward, .. } in fed.clone().filter(|face| face.is_held) {
            let (velocity, flux) = (around.own[col - cols.start], around.fluxes[0][1][col - cols.start]);
            if (velocity > 0.0) == forward {
                self.brought[col] = -velocity * flux.abs();
            }
        }
        for at in vectors::<S>(cols.len()) {
            let brought = load(*simd, self.brought.part(cols), at);
            let driven = row.drive(Advected { brought, sideways: load(*simd, self.sideways.part(cols), at) }, at);
            store::<S>(driven.velocity, self.driven.part_mut(cols), at);
            store::<S>(driven.depth, self.depth.part_mut(cols), at);
            store::<S>(driven.most2, self.most2.part_mut(cols), at);
        }
        // Like a reservoir, a source gives no more than critical flow. Otherwise its water would take the speed of that
        // which left before, and make a jet out of nothing.
        for FedFace { col, forward, is_held } in fed {
            if self.depth[col] > 0.0 && (self.driven[col] > 0.0) == forward {
                let (at, sign) = (col - cols.start, if forward { 1.0 } else { -1.0 });
                let behind = (sign * around.parallel[usize::from(!forward)][at]).max(0.0);
                let fall = (sign * (cells.bed[0][at] - cells.bed[1][at])).max(0.0);
                let energy =
                    self.depth[col] + if is_held { 0.0 } else { behind * behind * (0.5 / GRAVITY) as f32 + fall };
                self.most2[col] = self.most2[col].min(constants.weir * energy * energy * energy);
            }
        }
        for (col, most2) in limits.filter(|(col, _)| cols.contains(col)) {
            self.most2[col] = self.most2[col].min(most2[usize::from(self.driven[col] > 0.0)]);
        }
        for at in vectors::<S>(cols.len()) {
            let driven = Driven {
                velocity: load(*simd, self.driven.part(cols), at),
                sideways: load(*simd, self.sideways.part(cols), at),
                depth: load(*simd, self.depth.part(cols), at),
                most2: load(*simd, self.most2.part(cols), at),
            };
            let slowed = row.resist(driven, row.drag(driven.depth, at));
            row.finish(slowed, new.velocity.part_mut(cols), new.flux.part_mut(cols), at);
        }
    }
}

/// What the flows around a vector of faces give them.
#[derive(Clone, Copy)]
struct Advected<S: Simd> {
    /// The momentum that the water entering each face's volume brings, beyond what it would have at the face's own
    /// velocity.
    brought: S::f32s,
    /// Half of what the crosswise flow adds to its speed.
    sideways: S::f32s,
}

/// A vector of faces, before friction.
#[derive(Clone, Copy)]
struct Driven<S: Simd> {
    velocity: S::f32s,
    /// See [`Advected`].
    sideways: S::f32s,
    /// The depth that flows.
    depth: S::f32s,
    /// The square of the greatest flux that can pass.
    most2: S::f32s,
}

/// A vector of faces, after friction. The last two fields are those of [`Driven`].
#[derive(Clone, Copy)]
struct Slowed<S: Simd> {
    velocity: S::f32s,
    depth: S::f32s,
    most2: S::f32s,
}

/// All that a step needs to know of some faces of one row. Each method is one stage, for the vector that starts `at` a face.
#[allow(missing_docs, reason = "their types say what they are")]
pub struct Row<'a, S: Simd> {
    pub simd: S,
    pub constants: Constants,
    pub around: Around<'a>,
    pub cells: Cells<'a>,
}

impl<S: Simd> Row<'_, S> {
    #[inline(always)]
    fn advect(&self, at: usize) -> Advected<S> {
        let (simd, around, zero) = (self.simd, &self.around, S::f32s::splat(self.simd, 0.0));
        let own = load(simd, around.own, at);
        let (before, after) = (sum(simd, around.crosswise[0], at), sum(simd, around.crosswise[1], at));
        // Water that comes round a corner from a shut face keeps the speed with which it came. Taking it as at rest
        // would make every bank that is at an angle to the grid rough.
        let turned = smaller::<S>(own.abs(), larger::<S>(before.abs(), after.abs())).copysign(own);
        let mut gained = [zero; 4];
        let mut entering = [zero; 4];
        for side in 0..4 {
            let (theirs, flux) = (load(simd, around.parallel[side], at), sum(simd, around.fluxes[side], at));
            gained[side] = theirs.simd_eq(0.0).select(turned, theirs) - own;
            entering[side] = if side % 2 == 0 { larger::<S>(flux, zero) } else { smaller::<S>(flux, zero) };
        }
        let forward = entering[0].mul_add_precise(gained[0], entering[2] * gained[2]);
        let across = (before + after) * 0.25;
        Advected {
            brought: forward - entering[1].mul_add_precise(gained[1], entering[3] * gained[3]),
            sideways: (own.mul_add_precise(own, across * across).sqrt() - own.abs()) * 0.5,
        }
    }

    /// Adds the pull of the water's slope, and finds what can flow in the direction that results.
    #[inline(always)]
    fn drive(&self, Advected { brought, sideways }: Advected<S>, at: usize) -> Driven<S> {
        let (simd, constants, around) = (self.simd, self.constants, &self.around);
        let sill = Sill::at(simd, &self.cells, at);
        let (both, rise) = (sill.depth[0] + sill.depth[1], sill.level[1] - sill.level[0]);
        let rise = rise.abs().simd_gt(both * ROUNDING).select(rise, S::f32s::splat(simd, 0.0));
        let velocity = rise.mul_add_precise(-constants.gravity, load(simd, around.own, at)) + brought / both;
        let forward = velocity.simd_gt(0.0);
        let [level, depth] = sill.upwind(simd, forward);

        // No more passes a rise of the bed than critical flow with the energy of the water that comes to it.
        let behind = forward.select(load(simd, around.parallel[0], at), load(simd, around.parallel[1], at));
        let energy = (behind * behind).mul_add_precise((0.5 / GRAVITY) as f32, level);
        let climbs = (sill.step * velocity).simd_gt(0.0);
        let most2 = climbs.select((energy * constants.weir) * (energy * energy), S::f32s::splat(simd, f32::INFINITY));
        Driven { velocity, sideways, depth, most2 }
    }

    /// g·Δt·n² / depth^(4/3). A face takes the mean of its cells' n².
    #[inline(always)]
    fn drag(&self, depth: S::f32s, at: usize) -> S::f32s {
        power(self.simd, depth, 0.5 * self.constants.friction) * sum(self.simd, self.cells.n2, at)
    }

    /// Friction is implicit in the face's own velocity u, which solves u·(1 + drag·(|u| + 2·sideways)) = driven.
    #[inline(always)]
    fn resist(&self, driven: Driven<S>, drag: S::f32s) -> Slowed<S> {
        let Driven { velocity, sideways, depth, most2 } = driven;
        let half = drag.mul_add_precise(sideways, 0.5);
        let slowed = velocity / (half + half.mul_add_precise(half, drag * velocity.abs()).sqrt());
        Slowed { velocity: depth.simd_gt(0.0).select(slowed, S::f32s::splat(self.simd, 0.0)), depth, most2 }
    }

    /// Holds the flux to its limit, and writes it. The CPU often guesses this branch wrongly, so it must not have to
    /// wait for a division to find out.
    #[inline(always)]
    fn finish(&self, slowed: Slowed<S>, velocities: &mut [f32], fluxes: &mut [f32], at: usize) {
        let Slowed { mut velocity, depth, most2 } = slowed;
        let per_velocity = depth * self.constants.spread;
        let mut flux = velocity * per_velocity;
        let choked = (flux * flux).simd_gt(most2) & depth.simd_gt(0.0);
        if choked.any_true() {
            velocity = choked.select((most2.sqrt() / per_velocity).copysign(velocity), velocity);
            flux = velocity * per_velocity;
        }
        store::<S>(velocity, velocities, at);
        store::<S>(flux, fluxes, at);
    }
}

#[inline(always)]
fn sum<S: Simd>(simd: S, rows: [&[f32]; 2], at: usize) -> S::f32s {
    load(simd, rows[0], at) + load(simd, rows[1], at)
}

/// `factor`·depth^(−4/3).
#[inline(always)]
fn power<S: Simd>(simd: S, depth: S::f32s, factor: f32) -> S::f32s {
    let bits: S::f32s = depth.to_bits().cast_signed().to_float();
    let guess: S::i32s = bits.mul_add_precise(-1.0 / 3.0, GUESS).to_int();
    let y = S::f32s::from_bits(guess.cast_unsigned());
    let y2 = y * y;
    let t = (depth * y) * y2;
    let cubic = S::f32s::splat(simd, CUBIC[0] * factor).mul_add_precise(t, CUBIC[1] * factor);
    (y2 * y2) * cubic.mul_add_precise(t, CUBIC[2] * factor).mul_add_precise(t, CUBIC[3] * factor)
}

#[cfg(test)]
mod tests {
    use fearless_simd::{Level, dispatch};

    use super::*;

    fn power_of<S: Simd>(simd: S, h: f32) -> f32 {
        power(simd, S::f32s::splat(simd, h), 1.0).as_slice()[0]
    }

    #[test]
    fn the_power_is_close_from_a_film_to_an_ocean() {
        for step in 0..20_000 {
            let h = FILM_M * 1.000_85_f32.powi(step);
            let got = dispatch!(Level::new(), simd => power_of(simd, h));
            assert!((f64::from(got) / f64::from(h).powf(-4.0 / 3.0) - 1.0).abs() < 1e-4, "at {h} m");
        }
    }
}
