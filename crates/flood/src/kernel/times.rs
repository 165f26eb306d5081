//! Following when each cell peaks and for how long it is flooded, in floods whose maps need that.

use fearless_simd::Simd;

use super::lanes::{Flags, Lanes};
use super::records::Line;
use super::sheet::{Extra, Extras, Field, Patch};
use super::vector::{self, Band, Cells};
use super::{Constants, mass};

/// Prepares a patch that has just been loaded.
pub fn start(patch: &Patch, extras: &mut Extras) {
    extras[Extra::Noted] = patch[Field::Depth];
    extras[Extra::Flooded] = Cells([0.0; _]);
}

/// Notes the `new` depths of a part, which it took `dt` to reach. `peak` is the task's greatest depth before them.
#[inline(always)]
pub fn note<S: Simd>(
    simd: S,
    constants: &Constants,
    (extras, part): (&mut Extras, usize),
    [peak, new, dt]: [Lanes<S>; 3],
    time_s: f32,
) {
    let peak_s = new.over(peak).select(time_s, extras[Extra::PeakTime].get(simd, part));
    extras[Extra::PeakTime].set(simd, part, peak_s);
    let old = extras[Extra::Noted].get(simd, part);
    extras[Extra::Noted].set(simd, part, new);
    let crosses = crosses(constants, old, new);
    if crosses.any() {
        let time_s = mass::arrival_s(constants.arrival_depth, [old, new], dt, time_s);
        let flooded_s = extras[Extra::Flooded].get(simd, part);
        extras[Extra::Flooded].set(simd, part, crosses.select(time_s - flooded_s, flooded_s));
    }
}

/// A part's depths, when a task has ended.
pub struct Ended<S: Simd> {
    /// At the task's start.
    pub first: Lanes<S>,
    /// At its end.
    pub last: Lanes<S>,
    /// The greatest before it.
    pub before: Lanes<S>,
    /// The greatest that it has noted.
    pub peak: Lanes<S>,
}

/// Adds what a task that ends at a time has noted of a part, which is `at` a place, to the records that are `kept`.
#[inline(always)]
pub fn store<S: Simd>(
    simd: S,
    constants: &Constants,
    (kept, at): (&mut Band<&mut [vector::Line]>, (usize, usize)),
    extras: &Extras,
    Ended { first, last, before, peak }: Ended<S>,
    time_s: f32,
) {
    let (_, part) = at;
    if let Some(line) = constants.lines.place(Line::PeakTime) {
        let peak_s = (peak.over(first) & peak.reaches(last)).select(extras[Extra::PeakTime].get(simd, part), time_s);
        kept.set(simd, line, at, peak.max(last).over(before).select(peak_s, kept.get(simd, line, at)));
    }
    if let Some(line) = constants.lines.place(Line::Flooded) {
        let (earlier_s, own_s) = (kept.get(simd, line, at), extras[Extra::Flooded].get(simd, part));
        let own_s = crosses(constants, extras[Extra::Noted].get(simd, part), last).select(-own_s + time_s, own_s);
        kept.set(simd, line, at, crosses(constants, first, last).select(own_s - earlier_s, own_s + earlier_s).max(0.0));
    }
}

/// The cells that are flooded at just one of two depths.
#[inline(always)]
fn crosses<S: Simd>(constants: &Constants, old: Lanes<S>, new: Lanes<S>) -> Flags<S> {
    old.max(new).reaches(constants.arrival_depth) & old.min(new).under(constants.arrival_depth)
}
