//! Seeded noise from integer hashing and IEEE arithmetic alone, so that it has the same bits on every CPU.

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
        let (row, down) = (y as u32, ease(y - f64::from(y as u32)));
        let side = move |col: u64| blend(self.corner(col, row.into()), self.corner(col, u64::from(row) + 1), down);
        let mut known = (u32::MAX, 0.0, 0.0);
        move |x| {
            let col = x as u32;
            if col != known.0 {
                known = (col, side(col.into()), side(u64::from(col) + 1));
            }
            blend(known.1, known.2, ease(x - f64::from(col)))
        }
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
