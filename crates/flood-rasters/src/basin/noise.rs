//! Seeded noise from integer hashing and IEEE arithmetic alone, so that it has the same bits on every CPU.

use std::ops::Range;

/// A smooth random surface from -1 to 1, whose hills are about one unit across.
#[derive(Clone, Copy)]
pub(super) struct Noise(u64);

impl Noise {
    pub fn new(seed: u64) -> Noise {
        Noise(mix(seed))
    }

    /// Another surface, unrelated to this one.
    pub fn other(self, which: u64) -> Noise {
        Noise(mix(self.0 ^ mix(which)))
    }

    /// The value at a whole-numbered point. It is unrelated to its neighbours'.
    pub fn corner(self, x: u64, y: u64) -> f64 {
        (mix(self.0 ^ (x << 32) ^ y) >> 32) as u32 as f64 / 2_147_483_648.0 - 1.0
    }

    /// The value at a point whose coordinates are not negative.
    pub fn at(self, x: f64, y: f64) -> f64 {
        self.along(y)(x)
    }

    /// The values along one y, for a caller that goes along x in small steps: corners are hashed once each.
    pub fn along(self, y: f64) -> impl FnMut(f64) -> f64 {
        let side = self.sides(y);
        let mut known = (u32::MAX, 0.0, 0.0);
        move |x| {
            let col = x as u32;
            if col != known.0 {
                known = (col, side(col), side(col + 1));
            }
            blend(known.1, known.2, ease(x - f64::from(col)))
        }
    }

    /// The values along one y at whole-numbered x.
    fn sides(self, y: f64) -> impl Fn(u32) -> f64 {
        let (row, down) = (y as u32, ease(y - f64::from(y as u32)));
        move |col| blend(self.corner(col.into(), row.into()), self.corner(col.into(), u64::from(row) + 1), down)
    }
}

/// A surface's values at the same x along many y. What depends on x alone is worked out once.
pub(super) struct Rows {
    noise: Noise,
    /// Each whole-numbered x, and the places from there to the next.
    runs: Vec<(u32, Range<usize>)>,
    shares: Vec<f64>,
    values: Vec<f64>,
}

impl Rows {
    pub fn new(noise: Noise, xs: impl Iterator<Item = f64>) -> Rows {
        let (mut runs, mut shares) = (Vec::<(u32, Range<usize>)>::new(), Vec::new());
        for (place, x) in xs.enumerate() {
            match runs.last_mut() {
                Some((col, places)) if *col == x as u32 => places.end += 1,
                _ => runs.push((x as u32, place..place + 1)),
            }
            shares.push(ease(x - f64::from(x as u32)));
        }
        Rows { noise, runs, values: vec![0.0; shares.len()], shares }
    }

    /// The values along one y.
    pub fn at(&mut self, y: f64) -> &[f64] {
        let side = self.noise.sides(y);
        for (col, places) in &self.runs {
            let (west, east) = (side(*col), side(col + 1));
            for (value, share) in self.values[places.clone()].iter_mut().zip(&self.shares[places.clone()]) {
                *value = blend(west, east, *share);
            }
        }
        &self.values
    }
}

/// The finaliser of SplitMix64.
fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9E37_79B9_7F4A_7C15);
    let x = (x ^ (x >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ (x >> 31)
}

/// Rises smoothly from 0 at 0 to 1 at 1, and is flat beyond.
pub(super) fn ease(t: f64) -> f64 {
    let t = t.clamp(0.0, 1.0);
    t * t * (3.0 - 2.0 * t)
}

fn blend(from: f64, to: f64, share: f64) -> f64 {
    from + (to - from) * share
}
