//! The momentum equation: a row's new discharges, before the limiter. This is where most of the time goes.
//!
//! One face is a chain of about 100 cycles, too long for a CPU to overlap with the next by itself. So it is cut into three
//! stages, and each turn of the loop works on three different vectors.

use fearless_simd::prelude::*;

use super::rows::{Constants, FILM_M, load, store};

/// Once a flood's own speed, 5/3 of its water's, passes that of its waves, every ripple grows without bound. So waves
/// travel at least as if the depth were this times the water's speed squared: a little over (5/3)² / g.
const FAST: f32 = 0.33;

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

/// The first stage's result for one face of each cell in a vector.
#[derive(Clone, Copy)]
struct Geometry<S: Simd> {
    /// How much higher the water stands beyond the face.
    rise: S::f32s,
    /// The depth of water over the face, h.
    depth: S::f32s,
    /// h^(−1/3) to 4%.
    y: S::f32s,
}

impl<S: Simd> Geometry<S> {
    /// From the beds and depths of the cell and of its neighbour.
    #[inline(always)]
    fn new(simd: S, bed: [S::f32s; 2], depth: [S::f32s; 2]) -> Self {
        let zero = S::f32s::splat(simd, 0.0);
        // Levels are taken above the higher bed and never above the datum, which would lose the depths' low bits.
        let step = bed[1] - bed[0];
        let (here, there) = (depth[0] - step.max(zero), depth[1] + step.min(zero));
        let depth = here.max(there);
        // A float's bits are nearly its logarithm.
        let bits: S::f32s = depth.to_bits().cast_signed().to_float();
        let guess: S::i32s = bits.mul_add_precise(-1.0 / 3.0, 0x54a0_0000 as f32).to_int();
        Self { rise: there - here, depth, y: S::f32s::from_bits(guess.cast_unsigned()) }
    }

    /// h^(−10/3) to 0.03% and h^(−2) to 25%, without a division or a table. With t = h·y³, the first is exactly
    /// y¹⁰·t^(−10/3), and t is so near to 1 that a cubic does for the last factor.
    #[inline(always)]
    fn inverse_powers(self, simd: S) -> [S::f32s; 2] {
        let y3 = self.y * self.y * self.y;
        let (t, y6) = (self.depth * y3, y3 * y3);
        let cubic = S::f32s::splat(simd, -15.483_913).mul_add_precise(t, 53.788_21);
        [y6 * (y3 * self.y) * cubic.mul_add_precise(t, -64.448_71).mul_add_precise(t, 27.144_27), y6]
    }

    /// The second stage. `drag` is g·Δt·n².
    #[inline(always)]
    fn balance(self, simd: S, constants: &Constants, old: Discharges<S>, drag: S::f32s) -> Balance<S> {
        let [power, inverse_square] = self.inverse_powers(simd);
        let (along, across) = (old.in_line * 0.5, old.crosswise * 0.25);
        let across2 = across * across;

        // Waves travel as they would in water of this depth. Where it is not the real one, the water has less inertia
        // or more, which changes no steady flow. See `FAST` and `Constants::depth_cap`.
        let speed2 = along.mul_add_precise(along, across2) * FAST * inverse_square;
        let wave_depth = speed2.max(self.depth).min(constants.depth_cap);

        let pull = self.rise * -constants.gravity;
        let mixed = (along - old.own).mul_add_precise(1.0 - constants.theta, old.own);
        let (damped, plain) = (pull.mul_add_precise(wave_depth, mixed), pull.mul_add_precise(wave_depth, old.own));
        Balance {
            flows: self.depth.simd_ge(FILM_M),
            driven: (damped * self.rise).simd_gt(0.0).select(plain, damped),
            resistance: drag * wave_depth * power,
            sideways: old.own.mul_add_precise(old.own, across2).sqrt() - old.own.abs(),
        }
    }
}

/// The discharges at and around a face, before the step.
struct Discharges<S: Simd> {
    own: S::f32s,
    /// The sum over the faces before and after it.
    in_line: S::f32s,
    /// The sum over the four crosswise faces.
    crosswise: S::f32s,
}

/// Friction is implicit in the face's own discharge q, which solves q·(1 + resistance·(|q| + sideways)) = driven.
#[derive(Clone, Copy)]
struct Balance<S: Simd> {
    flows: S::mask32s,
    driven: S::f32s,
    resistance: S::f32s,
    sideways: S::f32s,
}

impl<S: Simd> Balance<S> {
    /// The third stage.
    #[inline(always)]
    fn solve(self, simd: S) -> S::f32s {
        let half = (self.resistance * 0.5).mul_add_precise(self.sideways, 0.5);
        let divisor = half + half.mul_add_precise(half, self.resistance * self.driven.abs()).sqrt();
        self.flows.select(self.driven / divisor, S::f32s::splat(simd, 0.0))
    }
}

/// Writes the new discharges through the east and south faces of a row of at least one vector.
#[inline(always)]
pub fn discharges<S: Simd>(simd: S, constants: Constants, around: Around<'_>, qx: &mut [f32], qy: &mut [f32]) {
    match around.roughness {
        Roughness::Uniform(_) => pipeline::<S, false>(simd, constants, around, qx, qy),
        Roughness::Cells(..) => pipeline::<S, true>(simd, constants, around, qx, qy),
    }
}

#[inline(always)]
fn pipeline<S: Simd, const VARIES: bool>(simd: S, constants: Constants, around: Around<'_>, qx: &mut [f32], qy: &mut [f32]) {
    let (len, lanes) = (qx.len(), S::f32s::LEN);
    let (around, qy) = (around.cut(len), &mut qy[..len]);
    let mut balances = around.balances::<S, VARIES>(simd, &constants, around.geometries(simd, 0), 0);
    let mut at = 0;
    if len >= 2 * lanes {
        let mut geometries = around.geometries(simd, lanes);
        while at + 3 * lanes <= len {
            let next = around.geometries(simd, at + 2 * lanes);
            put(simd, balances, [qx, qy], at);
            balances = around.balances::<S, VARIES>(simd, &constants, geometries, at + lanes);
            (geometries, at) = (next, at + lanes);
        }
        put(simd, balances, [qx, qy], at);
        at += lanes;
        balances = around.balances::<S, VARIES>(simd, &constants, geometries, at);
    }
    put(simd, balances, [qx, qy], at);
}

#[inline(always)]
fn put<S: Simd>(simd: S, [east, south]: [Balance<S>; 2], [qx, qy]: [&mut [f32]; 2], at: usize) {
    store::<S>(east.solve(simd), qx, at);
    store::<S>(south.solve(simd), qy, at);
}

impl Around<'_> {
    /// With exactly the lengths that `len` cells need, which lets the compiler drop the loop's bounds checks.
    #[inline(always)]
    fn cut(self, len: usize) -> Self {
        Self {
            bed: [&self.bed[0][..len + 1], &self.bed[1][..len]],
            depth: [&self.depth[0][..len + 1], &self.depth[1][..len]],
            qx: [&self.qx[0][..len + 2], &self.qx[1][..len + 1]],
            qy: [&self.qy[0][..len + 1], &self.qy[1][..len + 1], &self.qy[2][..len]],
            roughness: self.roughness,
        }
    }

    /// For the east faces and the south faces.
    #[inline(always)]
    fn geometries<S: Simd>(&self, simd: S, at: usize) -> [Geometry<S>; 2] {
        let (z, h) = (load(simd, self.bed[0], at), load(simd, self.depth[0], at));
        [
            Geometry::new(simd, [z, load(simd, self.bed[0], at + 1)], [h, load(simd, self.depth[0], at + 1)]),
            Geometry::new(simd, [z, load(simd, self.bed[1], at)], [h, load(simd, self.depth[1], at)]),
        ]
    }

    #[inline(always)]
    fn balances<S: Simd, const VARIES: bool>(
        &self,
        simd: S,
        constants: &Constants,
        [east, south]: [Geometry<S>; 2],
        at: usize,
    ) -> [Balance<S>; 2] {
        let ([row, below], [above, here, next]) = (self.qx, self.qy);
        let (west, qx, north, qy) = (load(simd, row, at), load(simd, row, at + 1), load(simd, above, at), load(simd, here, at));
        let eastward = Discharges::<S> {
            own: qx,
            in_line: west + load(simd, row, at + 2),
            crosswise: (north + qy) + (load(simd, above, at + 1) + load(simd, here, at + 1)),
        };
        let southward = Discharges::<S> {
            own: qy,
            in_line: north + load(simd, next, at),
            crosswise: (west + qx) + (load(simd, below, at) + load(simd, below, at + 1)),
        };
        let drags = match self.roughness {
            Roughness::Cells(here, below) if VARIES => {
                let (own, half) = (load(simd, here, at), 0.5 * constants.friction);
                [(own + load(simd, here, at + 1)) * half, (own + load(simd, below, at)) * half]
            }
            Roughness::Uniform(n2) if !VARIES => [S::f32s::splat(simd, constants.friction * n2); 2],
            _ => unreachable!("the pipeline is chosen by the roughness"),
        };
        [east.balance(simd, constants, eastward, drags[0]), south.balance(simd, constants, southward, drags[1])]
    }
}

#[cfg(test)]
mod tests {
    use fearless_simd::{Level, dispatch};

    use super::*;

    fn power<S: Simd>(simd: S, h: f32) -> f32 {
        Geometry::new(simd, [S::f32s::splat(simd, 0.0); 2], [S::f32s::splat(simd, h); 2]).inverse_powers(simd)[0].as_slice()[0]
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
