//! The water that passes a node's rim, either way.
//!
//! The street is seen only now and then. In between, its cell is taken for a tank that the flow over the ground goes on
//! filling or emptying at the rate last seen. So a steady flow is the law's, and no pit is filled past the sewer's level.

use std::f64::consts::PI;

use crate::GRAVITY;
use crate::tank::{self, Row};
use crate::water::Store;

/// The share of an opening that a drowned flow fills.
const CONTRACTION: f64 = 0.6;
/// The same of the water over a rim, which gives a broad-crested weir's 1.705.
const CREST: f64 = 0.385;
/// The law is solved until the levels change by no more than this.
const CLOSE_M: f64 = 0.002;
/// The street's film stays on it.
pub const FILM_M: f64 = 1.1e-3;

/// The top of a node.
#[derive(Clone, Copy)]
pub struct Rim {
    /// Over the node's floor.
    pub height_m: f64,
    /// That of an open manhole. Nothing holds back the water of any other node.
    pub opening: Option<Opening>,
    /// Whether the street's water can come in.
    pub lets_in: bool,
}

/// A hole in the street.
#[derive(Clone, Copy)]
pub struct Opening {
    length_m: f64,
    area_m2: f64,
}

impl Opening {
    pub fn round(area_m2: f64) -> Self {
        Self { length_m: 2.0 * (PI * area_m2).sqrt(), area_m2 }
    }
}

impl Rim {
    /// Takes a step after all the node's other flows, and returns what it gives the street.
    ///
    /// The law must hold in the row of the node's table that the step ends in. By the wide row under a crown, a node would
    /// drink until it stood far over its street, and its pipe would lift water.
    #[inline]
    pub fn trade(&self, store: &mut Store, rows: &[Row], dt_s: f64) -> f64 {
        let (before_m, street_m2) = (f64::from(store.street_m), f64::from(store.street_m2));
        let (mut street_m, own_m3) = (before_m + f64::from(store.street_m_s) * dt_s, store.standing_m3());
        let (outside, guess_m3) = ([street_m - self.height_m, 1.0 / street_m2], f64::from(store.traded_m3_s) * dt_s);
        let (mut row, mut lowest, mut highest) = (tank::place(rows, own_m3, store.row as usize), 0, rows.len() - 1);
        let m3 = loop {
            let [depth_m, area_m2] = rows[row].depth_and_area(own_m3);
            let inside = [depth_m - self.height_m, 1.0 / area_m2];
            let m3 = if street_m2 == 0.0 || inside[0].max(outside[0]) <= 0.0 {
                0.0
            } else if depth_m > street_m {
                self.passed_m3(inside, outside, guess_m3, dt_s)
            } else if self.lets_in {
                -self.passed_m3(outside, inside, -guess_m3, dt_s)
            } else {
                0.0
            };
            let ended = tank::place(rows, own_m3 - m3, row).clamp(lowest, highest);
            if ended == row {
                break m3;
            }
            (lowest, highest) = if ended > row { (row + 1, highest) } else { (lowest, row - 1) };
            row = ended;
        };
        if m3 != 0.0 {
            street_m += m3 / street_m2;
        }
        // The ground carries off what was spilt, and no more.
        (store.street_m, store.traded_m3_s) = (street_m.max(before_m.min(self.height_m)) as f32, (m3 / dt_s) as f32);
        m3
    }

    /// What passes from one side to the other, by the law for the levels that this leaves. Each side has its level over the
    /// rim, and 1 over its area.
    fn passed_m3(&self, [up_m, up_per_m2]: [f64; 2], [down_m, down_per_m2]: [f64; 2], guess_m3: f64, dt_s: f64) -> f64 {
        let (mut low, mut high) = (0.0, (up_m / up_per_m2).min((up_m - down_m) / (up_per_m2 + down_per_m2)));
        let Some(Opening { length_m, area_m2 }) = self.opening else { return high };
        let (mut m3, speed2) =
            (if guess_m3 > 0.0 && guess_m3 < high { guess_m3 } else { 0.5 * high }, 2.0 * GRAVITY * dt_s * dt_s);
        // Newton's method on the square of the law, kept within a bracket. In a narrow node it can leap between the
        // bracket's ends for ever, so every third round halves that.
        for round in 1..=60 {
            let (head_m, tail_m) = (up_m - m3 * up_per_m2, down_m + m3 * down_per_m2);
            let (fall_m, falling) =
                if tail_m > 0.0 { (head_m - tail_m, up_per_m2 + down_per_m2) } else { (head_m, up_per_m2) };
            let (weir_m2, full_m2) = (CREST * length_m * head_m, CONTRACTION * area_m2);
            let (jet_m2, narrowing) =
                if weir_m2 < full_m2 { (weir_m2, CREST * length_m * up_per_m2) } else { (full_m2, 0.0) };
            let excess = m3 * m3 - speed2 * jet_m2 * jet_m2 * fall_m;
            let change = excess / (2.0 * m3 + speed2 * jet_m2 * (2.0 * narrowing * fall_m + jet_m2 * falling));
            (low, high) = if excess > 0.0 { (low, m3) } else { (m3, high) };
            let (is_within, off_m) = ((low..=high).contains(&(m3 - change)), change.abs() * (up_per_m2 + down_per_m2));
            if is_within && change.abs() <= 0.01 * m3 && off_m <= CLOSE_M {
                return m3 - change;
            }
            m3 = if is_within && round % 3 != 0 { m3 - change } else { low.midpoint(high) };
        }
        m3
    }
}
