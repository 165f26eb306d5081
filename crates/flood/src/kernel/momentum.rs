//! The momentum equation: a row's new discharges, before the limiter. This is where most of the time goes.
//!
//! One face is a chain of about 100 cycles, too long for a CPU to overlap with the next by itself. So it is cut into four
//! stages, and each turn of the loop works on four different vectors. Multipliers are the scarcest units, so
//! doublings are sums, constant factors are folded together, and comparisons are made on the floats' bits.

use fearless_simd::prelude::*;

use super::rows::{Constants, FILM_M, larger, load, smaller, store};

/// A float's bits are nearly its logarithm. Two thirds of those of a depth h, taken from this, give y ≈ 0.28·h^(−2/3).
///
/// The factor makes 16·y³·h² lie between 0.31 and 0.40 s²/m, a little over (5/3)² / g: see `Geometry::balance`.
const GUESS: f32 = 0x68df_3000 as f32;
/// With t = h²·y³, h^(−10/3) is exactly y⁵·t^(−5/3). Over t's narrow range this cubic gives the last factor to 0.01%.
const CUBIC: [f32; 4] = [-1.467_215_2e8, 1.239_562_2e7, -376_239.22, 4_418.960_4];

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
    /// See [`GUESS`].
    y: S::f32s,
}

impl<S: Simd> Geometry<S> {
    /// From the beds and depths of the cell and of its neighbour.
    #[inline(always)]
    fn new(simd: S, bed: [S::f32s; 2], depth: [S::f32s; 2]) -> Self {
        let zero = S::f32s::splat(simd, 0.0);
        // Levels are taken above the higher bed and never above the datum, which would lose the depths' low bits.
        let step = bed[1] - bed[0];
        let (here, there) = (depth[0] - larger::<S>(step, zero), depth[1] + smaller::<S>(step, zero));
        let depth = larger::<S>(here, there);
        let bits: S::f32s = depth.to_bits().cast_signed().to_float();
        let guess: S::i32s = bits.mul_add_precise(-2.0 / 3.0, GUESS).to_int();
        Self { rise: there - here, depth, y: S::f32s::from_bits(guess.cast_unsigned()) }
    }

    /// `factor`·h^(−10/3), and y³.
    #[inline(always)]
    fn powers(self, simd: S, factor: f32) -> [S::f32s; 2] {
        let y2 = self.y * self.y;
        let y3 = y2 * self.y;
        let t = self.depth * self.depth * y3;
        let cubic = S::f32s::splat(simd, CUBIC[0] * factor).mul_add_precise(t, CUBIC[1] * factor);
        [y2 * y3 * cubic.mul_add_precise(t, CUBIC[2] * factor).mul_add_precise(t, CUBIC[3] * factor), y3]
    }

    /// The second stage. `drag` is g·Δt·n² / 8.
    #[inline(always)]
    fn balance(self, simd: S, constants: &Constants, old: Discharges<S>, drag: f32) -> Balance<S> {
        let [power, y3] = self.powers(simd, drag);
        // All three are four times a discharge: this face's, and the means along and across it.
        let twice = old.own + old.own;
        let (own, along, across2) = (twice + twice, old.in_line + old.in_line, old.crosswise * old.crosswise);

        // Waves travel as they would in water of this depth. Where it is not the real one, the water has less inertia
        // or more, which changes no steady flow. A flood moves at 5/3 of its water's speed, and if it outran its waves
        // every ripple would grow without bound.
        let to_keep_up = along.mul_add_precise(along, across2) * y3;
        let wave_depth = smaller::<S>(larger::<S>(to_keep_up, self.depth), S::f32s::splat(simd, constants.depth_cap));

        let pull = self.rise * constants.gravity * wave_depth;
        let plain = old.own - pull;
        let damped = (old.in_line - twice).mul_add_precise(0.5 * (1.0 - constants.theta), plain);
        let uphill = (damped * self.rise).to_bits().cast_signed().simd_gt(0);
        Balance {
            flows: self.depth.to_bits().cast_signed().simd_ge(FILM_M.to_bits().cast_signed()),
            driven: uphill.select(plain, damped),
            eighth: wave_depth * power,
            sideways4: own.mul_add_precise(own, across2).sqrt() - own.abs(),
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
    /// An eighth of the resistance.
    eighth: S::f32s,
    /// Four times what the crosswise flow adds to the magnitude of the discharge.
    sideways4: S::f32s,
}

impl<S: Simd> Balance<S> {
    /// The third stage.
    #[inline(always)]
    fn solve(self) -> Quotient<S> {
        let resistance = S::f32s::from_bits(self.eighth.to_bits() + (3 << 23));
        let half = self.eighth.mul_add_precise(self.sideways4, 0.5);
        let root = half.mul_add_precise(half, resistance * self.driven.abs()).sqrt();
        Quotient { flows: self.flows, driven: self.driven, divisor: half + root }
    }
}

#[derive(Clone, Copy)]
struct Quotient<S: Simd> {
    flows: S::mask32s,
    driven: S::f32s,
    divisor: S::f32s,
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
fn pipeline<S: Simd, const VARIES: bool>(
    simd: S,
    constants: Constants,
    around: Around<'_>,
    qx: &mut [f32],
    qy: &mut [f32],
) {
    let (len, lanes) = (qx.len(), S::f32s::LEN);
    let (around, qy) = (around.cut(len), &mut qy[..len]);
    let mut geometries = around.geometries(simd, 0);
    let mut balances = around.balances::<S, VARIES>(simd, &constants, geometries, 0);
    let mut quotients = [balances[0].solve(), balances[1].solve()];
    let count = len / lanes;
    for turn in 1..count + 3 {
        if turn >= 3 {
            for (q, Quotient { flows, driven, divisor }) in [(&mut *qx, quotients[0]), (&mut *qy, quotients[1])] {
                store::<S>(flows.select(driven / divisor, S::f32s::splat(simd, 0.0)), q, (turn - 3) * lanes);
            }
        }
        if (3..count + 2).contains(&turn) {
            quotients = [balances[0].solve(), balances[1].solve()];
        }
        if (2..count + 1).contains(&turn) {
            balances = around.balances::<S, VARIES>(simd, &constants, geometries, (turn - 1) * lanes);
        }
        if turn < count {
            geometries = around.geometries(simd, turn * lanes);
        }
    }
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
        let (west, qx, north, qy) =
            (load(simd, row, at), load(simd, row, at + 1), load(simd, above, at), load(simd, here, at));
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
        match self.roughness {
            Roughness::Uniform(n2) if !VARIES => {
                let drag = constants.friction * n2 / 8.0;
                [east.balance(simd, constants, eastward, drag), south.balance(simd, constants, southward, drag)]
            }
            Roughness::Cells(here, below) if VARIES => {
                // A face takes the mean of its cells' n².
                let (own, drag) = (load(simd, here, at), constants.friction / 16.0);
                let mut east = east.balance(simd, constants, eastward, drag);
                let mut south = south.balance(simd, constants, southward, drag);
                east.eighth *= own + load(simd, here, at + 1);
                south.eighth *= own + load(simd, below, at);
                [east, south]
            }
            _ => unreachable!("the pipeline is chosen by the roughness"),
        }
    }
}

#[cfg(test)]
mod tests {
    use fearless_simd::{Level, dispatch};

    use super::*;

    fn power<S: Simd>(simd: S, h: f32) -> f32 {
        Geometry::new(simd, [S::f32s::splat(simd, 0.0); 2], [S::f32s::splat(simd, h); 2]).powers(simd, 1.0)[0]
            .as_slice()[0]
    }

    #[test]
    fn the_power_is_close_from_a_film_to_an_ocean() {
        for step in 0..20_000 {
            let h = FILM_M * 1.000_85_f32.powi(step);
            let got = dispatch!(Level::new(), simd => power(simd, h));
            assert!((f64::from(got) / f64::from(h).powf(-10.0 / 3.0) - 1.0).abs() < 1e-4, "at {h} m");
        }
    }
}
