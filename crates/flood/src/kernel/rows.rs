//! The scheme's arithmetic: each function is one pass over part of a row, a vector of cells at a time.
//!
//! Every operation is one that IEEE 754 rounds exactly, and no sum runs across lanes, so every vector width gives the
//! same bits. A cell holds the discharge through its east face (`qx`) and its south face (`qy`). Slices that are named
//! `wide` start one cell early or end one cell late, as their comments say.

use fearless_simd::prelude::*;

use crate::ground::OUTSIDE;

/// Water no deeper than this over a face does not flow.
pub const FILM_M: f32 = 1e-3;
/// Speeds are recorded only in water this deep: in a film they are an artefact of the threshold above.
const SPEED_DEPTH_M: f32 = 0.01;
/// Once a flood's own speed, 5/3 of its water's, passes that of its waves, every ripple grows without bound. So waves
/// travel at least as if the depth were this times the water's speed squared: a little over (5/3)² / g.
const FAST: f32 = 0.33;

/// What is the same for every cell during one step.
#[derive(Debug, Clone, Copy)]
pub struct Constants {
    /// g·Δt / Δx.
    pub gravity: f32,
    /// g·Δt.
    pub friction: f32,
    /// Δt / Δx, which turns a discharge per unit width into a change of depth.
    pub spread: f32,
    /// The weight of a face's own discharge against its neighbours'.
    pub theta: f32,
    /// The greatest depth whose waves this step can carry. Deeper water's are slowed until the step catches up.
    pub depth_cap: f32,
    /// Δt.
    pub dt: f32,
    /// The depth that can soak away in one step.
    pub soak: f32,
    /// The depth at which the flood counts as having arrived.
    pub arrival_depth: f32,
}

/// Manning's n, squared.
#[derive(Clone, Copy)]
pub enum Roughness<'a> {
    /// The same everywhere.
    Uniform(f32),
    /// This row's, one cell longer, and the next row's.
    Cells(&'a [f32], &'a [f32]),
}

/// What the new discharges of one row depend on.
pub struct Around<'a> {
    /// Beds: this row's, one cell longer, and the next row's.
    pub bed: [&'a [f32]; 2],
    /// Depths, likewise.
    pub depth: [&'a [f32]; 2],
    /// Eastward discharges from one cell early: this row's, to one cell late, and the next row's.
    pub qx: [&'a [f32]; 2],
    /// Southward discharges to one cell late in the row before and in this row, and the next row's.
    pub qy: [&'a [f32]; 3],
    /// Manning's n.
    pub roughness: Roughness<'a>,
}

#[inline(always)]
fn load<S: Simd>(simd: S, row: &[f32], at: usize) -> S::f32s {
    S::f32s::from_slice(simd, &row[at..at + S::f32s::LEN])
}

#[inline(always)]
fn store<S: Simd>(value: S::f32s, row: &mut [f32], at: usize) {
    value.store_slice(&mut row[at..at + S::f32s::LEN]);
}

/// Where each vector starts in a row of `len` cells.
#[inline(always)]
fn vectors<S: Simd>(len: usize) -> impl Iterator<Item = usize> {
    (0..len / S::f32s::LEN).map(|vector| vector * S::f32s::LEN)
}

/// h^(−10/3) to 0.03% and h^(−2) to 25%, without a division or a table.
///
/// A third of the bits of h, taken from a constant, gives y ≈ h^(−1/3) to 4%. With t = h·y³, the first power is exactly
/// y¹⁰·t^(−10/3), and t is so near to 1 that a cubic does for the last factor.
#[inline(always)]
fn inverse_powers<S: Simd>(simd: S, h: S::f32s) -> [S::f32s; 2] {
    let bits: S::f32s = h.to_bits().cast_signed().to_float();
    let guess: S::i32s = bits.mul_add_precise(-1.0 / 3.0, 0x54a0_0000 as f32).to_int();
    let y = S::f32s::from_bits(guess.cast_unsigned());
    let y3 = y * y * y;
    let (t, y6) = (h * y3, y3 * y3);
    let cubic = S::f32s::splat(simd, -15.483_913).mul_add_precise(t, 53.788_21);
    [y6 * (y3 * y) * cubic.mul_add_precise(t, -64.448_71).mul_add_precise(t, 27.144_27), y6]
}

/// One face of each cell in a vector. Index 0 is the cell, and 1 its neighbour beyond the face.
struct Face<S: Simd> {
    bed: [S::f32s; 2],
    depth: [S::f32s; 2],
    q: S::f32s,
    /// The sum of the discharges through the faces before and after this one.
    in_line: S::f32s,
    /// The sum of the discharges through the four crosswise faces.
    crosswise: S::f32s,
    /// g·Δt·n².
    drag: S::f32s,
}

impl<S: Simd> Face<S> {
    /// The momentum equation.
    #[inline(always)]
    fn discharge(self, simd: S, constants: &Constants) -> S::f32s {
        let zero = S::f32s::splat(simd, 0.0);
        // Levels are taken above the higher bed and never above the datum, which would lose the depths' low bits.
        let step = self.bed[1] - self.bed[0];
        let (here, there) = (self.depth[0] - step.max(zero), self.depth[1] + step.min(zero));
        let rise = there - here;
        let depth = here.max(there);
        let [power, inverse_square] = inverse_powers(simd, depth);
        let (along, across) = (self.in_line * 0.5, self.crosswise * 0.25);
        let across2 = across * across;

        // Waves travel as they would in water of this depth. Where it is not the real one, the water has less inertia
        // or more, which changes no steady flow. See `FAST` and `Constants::depth_cap`.
        let speed2 = along.mul_add_precise(along, across2) * inverse_square;
        let wave_depth = (speed2 * FAST).max(depth).min(constants.depth_cap);

        let pull = wave_depth * -constants.gravity;
        let mixed = (along - self.q).mul_add_precise(1.0 - constants.theta, self.q);
        let (damped, plain) = (pull.mul_add_precise(rise, mixed), pull.mul_add_precise(rise, self.q));
        let driven = (damped * rise).simd_gt(zero).select(plain, damped);

        // Friction is implicit in the face's own discharge: q·(1 + resistance·(|q| + sideways)) = driven.
        let resistance = self.drag * wave_depth * power;
        let sideways = self.q.mul_add_precise(self.q, across2).sqrt() - self.q.abs();
        let half = (resistance * 0.5).mul_add_precise(sideways, 0.5);
        let divisor = half + half.mul_add_precise(half, resistance * driven.abs()).sqrt();
        depth.simd_ge(FILM_M).select(driven / divisor, zero)
    }
}

/// The row's new discharges, before the limiter.
#[inline(always)]
pub fn discharges<S: Simd>(simd: S, constants: Constants, around: Around<'_>, qx: &mut [f32], qy: &mut [f32]) {
    match around.roughness {
        Roughness::Uniform(n2) => {
            let drag = S::f32s::splat(simd, constants.friction * n2);
            discharges_with(
                simd,
                constants,
                around,
                qx,
                qy,
                #[inline(always)]
                |_| [drag, drag],
            );
        }
        Roughness::Cells(here, south) => discharges_with(
            simd,
            constants,
            around,
            qx,
            qy,
            #[inline(always)]
            |at| {
                let (own, half) = (load(simd, here, at), 0.5 * constants.friction);
                [(own + load(simd, here, at + 1)) * half, (own + load(simd, south, at)) * half]
            },
        ),
    }
}

#[inline(always)]
fn discharges_with<S: Simd>(
    simd: S,
    constants: Constants,
    around: Around<'_>,
    new_qx: &mut [f32],
    new_qy: &mut [f32],
    drags: impl Fn(usize) -> [S::f32s; 2],
) {
    let len = new_qx.len();
    let new_qy = &mut new_qy[..len];
    let (z, z_east, z_south) = (&around.bed[0][..len], &around.bed[0][1..][..len], &around.bed[1][..len]);
    let (h, h_east, h_south) = (&around.depth[0][..len], &around.depth[0][1..][..len], &around.depth[1][..len]);
    let (qx_west, qx, qx_east) = (&around.qx[0][..len], &around.qx[0][1..][..len], &around.qx[0][2..][..len]);
    let (qx_south_west, qx_south) = (&around.qx[1][..len], &around.qx[1][1..][..len]);
    let (qy_north, qy_north_east) = (&around.qy[0][..len], &around.qy[0][1..][..len]);
    let (qy, qy_east, qy_south) = (&around.qy[1][..len], &around.qy[1][1..][..len], &around.qy[2][..len]);
    for at in vectors::<S>(len) {
        let (z, h, qx, qy) = (load(simd, z, at), load(simd, h, at), load(simd, qx, at), load(simd, qy, at));
        let (qx_west, qy_north) = (load(simd, qx_west, at), load(simd, qy_north, at));
        let drags = drags(at);
        let east = Face::<S> {
            bed: [z, load(simd, z_east, at)],
            depth: [h, load(simd, h_east, at)],
            q: qx,
            in_line: qx_west + load(simd, qx_east, at),
            crosswise: (qy_north + qy) + (load(simd, qy_north_east, at) + load(simd, qy_east, at)),
            drag: drags[0],
        };
        let south = Face::<S> {
            bed: [z, load(simd, z_south, at)],
            depth: [h, load(simd, h_south, at)],
            q: qy,
            in_line: qy_north + load(simd, qy_south, at),
            crosswise: (qx_west + qx) + (load(simd, qx_south_west, at) + load(simd, qx_south, at)),
            drag: drags[1],
        };
        store::<S>(east.discharge(simd, &constants), new_qx, at);
        store::<S>(south.discharge(simd, &constants), new_qy, at);
    }
}

/// The discharges through the four faces of each cell in a row.
#[derive(Clone, Copy)]
pub struct Faces<'a> {
    /// Eastward, from one cell early.
    pub qx_wide: &'a [f32],
    /// Southward, through the north faces.
    pub north: &'a [f32],
    /// Southward, through the south faces.
    pub south: &'a [f32],
}

impl<'a> Faces<'a> {
    /// West, east, north and south, each of `len` cells.
    #[inline(always)]
    fn rows(self, len: usize) -> [&'a [f32]; 4] {
        [&self.qx_wide[..len], &self.qx_wide[1..][..len], &self.north[..len], &self.south[..len]]
    }
}

/// For each cell, the share of its outflows that its water can cover.
#[inline(always)]
pub fn shares<S: Simd>(simd: S, constants: Constants, faces: Faces<'_>, depth: &[f32], shares: &mut [f32]) {
    let len = shares.len();
    let ([west, east, north, south], depth) = (faces.rows(len), &depth[..len]);
    let (zero, one) = (S::f32s::splat(simd, 0.0), S::f32s::splat(simd, 1.0));
    for at in vectors::<S>(len) {
        let along = load(simd, east, at).max(zero) - load(simd, west, at).min(zero);
        let down = load(simd, south, at).max(zero) - load(simd, north, at).min(zero);
        let (leaving, depth) = ((along + down) * constants.spread, load(simd, depth, at));
        store::<S>(leaving.simd_gt(depth).select(depth / leaving, one), shares, at);
    }
}

/// Scales each discharge by the share of the cell that it leaves, so that both neighbours see the same water pass.
#[inline(always)]
pub fn limit<S: Simd>(simd: S, q: &[f32], own: &[f32], beyond: &[f32], limited: &mut [f32]) {
    let len = limited.len();
    let (q, own, beyond) = (&q[..len], &own[..len], &beyond[..len]);
    for at in vectors::<S>(len) {
        let q = load(simd, q, at);
        store::<S>(q * q.simd_gt(0.0).select(load(simd, own, at), load(simd, beyond, at)), limited, at);
    }
}

/// One row of cells whose depth is to be brought up to date.
pub struct Cells<'a> {
    /// Beds.
    pub bed: &'a [f32],
    /// Rain in metres a second.
    pub rain: &'a [f32],
    /// Depths.
    pub depth: &'a mut [f32],
    /// Water that the depths have no bits for yet.
    pub carry: &'a mut [f32],
    /// Receives the depths from before the step.
    pub before: &'a mut [f32],
    /// Receives what soaks away, if anything can.
    pub soaked: &'a mut [f32],
}

/// The mass balance. What rounding takes from a depth stays in its carry, so drizzle on a deep lake adds up, and a
/// cell that rounding would leave below zero owes that water instead of making it.
#[inline(always)]
pub fn depths<S: Simd, const SOAK: bool>(simd: S, constants: Constants, faces: Faces<'_>, cells: Cells<'_>) {
    let len = cells.depth.len();
    let ([west, east, north, south], bed, rain) = (faces.rows(len), &cells.bed[..len], &cells.rain[..len]);
    let (carry, before, soaked) = (&mut cells.carry[..len], &mut cells.before[..len], &mut cells.soaked[..len]);
    let zero = S::f32s::splat(simd, 0.0);
    for at in vectors::<S>(len) {
        let net = (load(simd, west, at) - load(simd, east, at)) + (load(simd, north, at) - load(simd, south, at));
        let added = load(simd, rain, at).mul_add_precise(constants.dt, load(simd, carry, at));
        let inside = load(simd, bed, at).simd_lt(OUTSIDE);
        let mut change = inside.select(net.mul_add_precise(constants.spread, added), zero);
        let old = load(simd, cells.depth, at);
        if SOAK {
            let taken = (old + change).max(zero).min(constants.soak);
            change -= taken;
            store::<S>(taken, soaked, at);
        }
        let new = (old + change).max(zero);
        store::<S>(new, cells.depth, at);
        store::<S>(change - (new - old), carry, at);
        store::<S>(old, before, at);
    }
}

/// One row's records.
pub struct Peaks<'a> {
    /// The greatest depth so far.
    pub depth: &'a mut [f32],
    /// The square of the greatest speed so far.
    pub speed2: &'a mut [f32],
    /// When the flood arrived, or infinity.
    pub arrival: &'a mut [f32],
}

/// Brings a row's records up to date at `time_s`, and raises `top`: the greatest depth and squared speed in each lane.
#[inline(always)]
pub fn peaks<S: Simd>(
    simd: S,
    (constants, time_s): (Constants, f32),
    faces: Faces<'_>,
    [before, depth]: [&[f32]; 2],
    peaks: Peaks<'_>,
    top: &mut [S::f32s; 2],
) {
    let len = peaks.depth.len();
    let ([west, east, north, south], before, depth) = (faces.rows(len), &before[..len], &depth[..len]);
    let (peak_speed2, arrival) = (&mut peaks.speed2[..len], &mut peaks.arrival[..len]);
    let [mut deepest, mut fastest] = *top;
    for at in vectors::<S>(len) {
        let (depth, peak) = (load(simd, depth, at), load(simd, peaks.depth, at));
        let arrives = depth.simd_ge(constants.arrival_depth) & peak.simd_lt(constants.arrival_depth);
        if arrives.any_true() {
            store::<S>(arrives.select(S::f32s::splat(simd, time_s), load(simd, arrival, at)), arrival, at);
        }
        store::<S>(peak.max(depth), peaks.depth, at);

        // In a cell that has just emptied or filled, the smaller depth would give a speed that no water had.
        let through = depth.max(load(simd, before, at));
        let (x, y) = (load(simd, west, at) + load(simd, east, at), load(simd, north, at) + load(simd, south, at));
        let speed2 = x.mul_add_precise(x, y * y) / (through * through * 4.0);
        let speed2 = through.simd_ge(SPEED_DEPTH_M).select(speed2, S::f32s::splat(simd, 0.0));
        store::<S>(load(simd, peak_speed2, at).max(speed2), peak_speed2, at);
        (deepest, fastest) = (deepest.max(depth), fastest.max(speed2));
    }
    *top = [deepest, fastest];
}

#[cfg(test)]
mod tests {
    use fearless_simd::{Level, dispatch};

    use super::*;

    fn power<S: Simd>(simd: S, h: f32) -> f32 {
        inverse_powers(simd, S::f32s::splat(simd, h))[0].as_slice()[0]
    }

    #[test]
    fn the_power_is_close_from_a_film_to_an_ocean() {
        for step in 0..20_000 {
            let h = FILM_M * 1.000_85_f32.powi(step);
            let got = dispatch!(Level::new(), simd => power(simd, h));
            assert!((f64::from(got) / f64::from(h).powf(-10.0 / 3.0) - 1.0).abs() < 3e-4, "at {h} m");
        }
    }
}
