//! How far the waves of calm, deep water may be slowed.
//!
//! Slowed water needs a little more fall to change its flow, and those falls add up along the water. Their sum over all slowed
//! patches, over the square root of their number, is the mean fall times the water's breadth. The clock keeps that under
//! [`MOST_ERROR_M`]. That is too little for long, narrow water, so steps are planned for true waves [by default](Model::with_slowed_waves).

use bytemuck::{Pod, Zeroable};

use crate::Model;

/// The error of level that steps are planned for.
const MOST_ERROR_M: f64 = 5e-4;
/// A batch with a greater one is taken back.
const BREAKING_ERROR_M: f64 = 2e-3;
/// The signal of the slowest class. Each next one's is about a fifth faster.
const LEAST_M_S: f32 = 4.0;
/// The unit of [`Class::falls`], in m³/s².
const UNIT: f32 = 1.0 / (1_u64 << 28) as f32;

/// What a batch's deep patches say, by their true signals. No bit depends on their order.
#[repr(C)]
#[derive(Debug, Clone, Copy, Default, Pod, Zeroable)]
pub struct Slowed([Class; 12]);

/// The patches with about one signal. Each counts once for each step.
#[repr(C)]
#[derive(Debug, Clone, Copy, Default, Pod, Zeroable)]
struct Class {
    /// The sum of the falls across them, each times the square of the signal that it has.
    falls: u64,
    patches: u32,
    /// The bits of their greatest signal.
    signal: u32,
}

impl Slowed {
    /// Takes in a patch with a true signal, for some steps. Under a signal of 1 m/s, it would need a fall to change its flow.
    #[inline(always)]
    pub fn add(&mut self, signal_m_s: f32, fall_m: f32, steps: u32) {
        let (signal, last) = (signal_m_s.to_bits(), self.0.len() - 1);
        let place = (signal.saturating_sub(LEAST_M_S.to_bits()) >> 21) as usize;
        let falls = u64::from(steps).saturating_mul((fall_m * (1.0 / UNIT)) as u64);
        self.0[place.min(last)].merge(Class { falls, patches: steps, signal });
    }

    /// Takes in other patches.
    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(ours, theirs)| ours.merge(theirs));
    }

    /// The fastest true signal.
    pub fn fastest_m_s(&self) -> f64 {
        self.0.iter().map(Class::signal_m_s).fold(0.0, f64::max)
    }

    /// The signal to plan for, after a batch of some steps.
    pub fn wanted_m_s(&self, model: &Model, steps: usize) -> f64 {
        self.least_m_s(model, steps, MOST_ERROR_M)
    }

    /// The signal that such a batch has to have allowed for.
    pub fn needed_m_s(&self, model: &Model, steps: usize) -> f64 {
        self.least_m_s(model, steps, BREAKING_ERROR_M)
    }

    /// The least to which all faster signals may be slowed, within an error. All of a slowed fall counts, and not just what is
    /// added, since a seiche that is a little too slow gets further out of step in each period.
    fn least_m_s(&self, model: &Model, steps: usize, error_m: f64) -> f64 {
        if !model.slows_waves {
            return self.fastest_m_s();
        }
        let [mut falls, mut patches, mut least_m_s] = [0.0; 3];
        for class in self.0.iter().rev().filter(|class| class.patches > 0) {
            let signal_m_s = class.signal_m_s();
            if signal_m_s <= least_m_s {
                break;
            }
            falls += class.falls as f64 * f64::from(UNIT) / steps as f64;
            patches += f64::from(class.patches) / steps as f64;
            least_m_s = f64::sqrt(falls / (error_m * f64::sqrt(patches))).min(signal_m_s);
        }
        least_m_s
    }
}

impl Class {
    /// A NaN counts as the greatest float.
    fn signal_m_s(&self) -> f64 {
        f32::from_bits(self.signal.min(f32::MAX.to_bits())).into()
    }

    #[inline(always)]
    fn merge(&mut self, other: Self) {
        self.falls = self.falls.saturating_add(other.falls);
        (self.patches, self.signal) = (self.patches.saturating_add(other.patches), self.signal.max(other.signal));
    }
}
