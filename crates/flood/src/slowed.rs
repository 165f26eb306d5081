//! How far the waves of calm, deep water may be slowed.
//!
//! More inertia changes a flow just as a pressure on its surface would. That pressure is a share of the water's own departure from
//! flat. So the error of slowed water is about its *unevenness* or less: the range of its levels, whatever its length and shape.
//! That is measured after each batch. A wave may cross a trench in between, so it also counts how far a level moves in any task.
//! See journal/light-steps-and-slowed-waves.md.

use bytemuck::{Pod, Zeroable};

/// Water that has been this uneven is planned for its true waves.
const MOST_UNEVEN_M: f64 = 2.5e-3;
/// A batch that has slowed water which is more uneven is taken back.
const BREAKING_UNEVEN_M: f64 = 3.5e-3;
/// A level that moves in one task counts as so many times that much unevenness. Waves cross about ten cells meanwhile.
const SWINGS: f64 = 2.0;
/// The signal of the slowest class. Each next one's is about a fifth faster.
pub const LEAST_M_S: f32 = 4.0;
/// Levels are counted in *ticks*, of which a metre has so many.
pub const TICKS: f32 = 8192.0;

/// What a batch's deep patches say, by their true signals. No bit depends on their order.
#[repr(C)]
#[derive(Debug, Clone, Copy, Default, Pod, Zeroable)]
pub struct Slowed([Class; 12]);

/// The patches with about one signal.
#[repr(C)]
#[derive(Debug, Clone, Copy, Default, Pod, Zeroable)]
pub struct Class {
    /// A ring of 128 ticks, with a bit for each that their surface has at the batch's end. One lake's bits lie together, so
    /// lakes at different levels need not be told apart.
    pub levels: [u32; 4],
    /// The bits of their greatest signal.
    pub signal: u32,
    /// Those of the furthest that any level has moved in one task.
    pub swing: u32,
}

impl Slowed {
    /// Takes in a patch with a true signal, whose levels have moved by up to a swing. At a batch's end it also has its lowest and highest level.
    #[inline(always)]
    pub fn add(&mut self, signal_m_s: f32, swing_m: f32, levels_m: Option<[f32; 2]>) {
        let (signal, last) = (signal_m_s.to_bits(), self.0.len() - 1);
        let place = (signal.saturating_sub(LEAST_M_S.to_bits()) >> 21) as usize;
        let levels = levels_m.map_or(0, |levels_m| {
            let [low, high] = levels_m.map(|level_m| (level_m * TICKS).floor() as i32);
            (u128::MAX >> (u128::BITS - 1).saturating_sub(high.abs_diff(low))).rotate_left(low.cast_unsigned())
        });
        self.0[place.min(last)].merge(Class { levels: bytemuck::cast(levels), signal, swing: swing_m.to_bits() });
    }

    /// Takes in other patches.
    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(ours, theirs)| ours.merge(theirs));
    }

    /// The fastest true signal.
    pub fn fastest_m_s(&self) -> f64 {
        self.0.iter().map(Class::signal_m_s).fold(0.0, f64::max)
    }

    /// The signal to plan for. It grows with the unevenness, so that water which is stirred gradually breaks no batch.
    pub fn wanted_m_s(&self) -> f64 {
        let fastest_m_s = self.fastest_m_s();
        self.least_m_s(|uneven_m| fastest_m_s * (uneven_m / MOST_UNEVEN_M) * (uneven_m / MOST_UNEVEN_M))
    }

    /// The signal that the batch has to have allowed for.
    pub fn needed_m_s(&self) -> f64 {
        self.least_m_s(|uneven_m| if uneven_m > BREAKING_UNEVEN_M { f64::INFINITY } else { 0.0 })
    }

    /// The least signal to which all faster ones may be slowed, given the least that an unevenness `allows`.
    fn least_m_s(&self, allows: impl Fn(f64) -> f64) -> f64 {
        let (mut levels, mut swing_m, mut least_m_s) = (0_u128, 0.0, 0.0);
        for class in self.0.iter().rev() {
            levels |= bytemuck::cast::<_, u128>(class.levels);
            swing_m = f64::from(f32::from_bits(class.swing)).max(swing_m);
            // A flat lake has one bit, which counts for nothing.
            let uneven_m = f64::from((levels & levels.rotate_left(1)).count_ones()) / f64::from(TICKS);
            least_m_s = allows(uneven_m.max(SWINGS * swing_m)).min(class.signal_m_s()).max(least_m_s);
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
        self.levels.iter_mut().zip(other.levels).for_each(|(ours, theirs)| *ours |= theirs);
        (self.signal, self.swing) = (self.signal.max(other.signal), self.swing.max(other.swing));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Patches of one signal whose levels rise evenly from a lowest.
    fn lake(slowed: &mut Slowed, signal_m_s: f32, (low_m, rise_m): (f32, f32), patches: u16) {
        let level_m = |patch: u16| low_m + rise_m * f32::from(patch) / f32::from(patches);
        (0..patches).for_each(|patch| slowed.add(signal_m_s, 0.0, Some([level_m(patch), level_m(patch + 1)])));
    }

    #[test]
    fn a_tilt_counts_in_full_along_any_length_and_at_any_height() {
        for (low_m, patches) in [(0.0, 1), (-0.002, 10), (-430.01, 1000), (1999.99, 60_000)] {
            for (rise_m, is_sound) in [(0.003, true), (0.004, false), (0.016, false), (7.0, false)] {
                let mut slowed = Slowed::default();
                lake(&mut slowed, 20.0, (low_m, rise_m), patches);
                assert_eq!((slowed.wanted_m_s(), slowed.needed_m_s()), (20.0, if is_sound { 0.0 } else { 20.0 }));
            }
        }
    }

    #[test]
    fn flat_lakes_at_several_levels_are_slowed_to_the_waves_of_a_river() {
        let mut slowed = Slowed::default();
        [3.0, 41.301, 77.77].into_iter().for_each(|level_m| lake(&mut slowed, 20.0, (level_m, 0.0), 50));
        assert_eq!(slowed.wanted_m_s(), 0.0);
        lake(&mut slowed, 9.0, (1.0, 0.5), 50);
        assert_eq!([slowed.wanted_m_s(), slowed.needed_m_s(), slowed.fastest_m_s()], [9.0, 9.0, 20.0]);
    }
}
