//! The kernel's [signal](super::pace::signal), for those who look for the cell that limits the time step.

use fearless_simd::prelude::*;
use fearless_simd::{Fallback, Level};

use super::lanes::Lanes;
use super::pace::{signal, wave_speed};
use super::vector::with_vectors;

/// That of one cell.
pub fn of_cell(speed_m_s: f32, depth_m: f32) -> f32 {
    let [speed, depth] = [speed_m_s, depth_m].map(|value| Lanes::splat(Fallback::new(), value));
    signal(speed, wave_speed(depth)).lane(0)
}

/// Those of a row of a water tile, given its lines. A cell's speed is the sum of those through its east and south faces.
pub fn of_row(level: Level, lines: [&[f32]; 3], signals: &mut [f32]) {
    with_vectors!(level, simd => fill(simd, lines, signals));
}

#[inline(always)]
fn fill<S: Simd>(simd: S, [east, south, depths]: [&[f32]; 3], signals: &mut [f32]) {
    for (at, signals) in (0..).step_by(S::f32s::LEN).zip(signals.chunks_exact_mut(S::f32s::LEN)) {
        let speed = Lanes::load(simd, east, at).abs() + Lanes::load(simd, south, at).abs();
        signal(speed, wave_speed(Lanes::load(simd, depths, at))).0[0].store_slice(signals);
    }
}
