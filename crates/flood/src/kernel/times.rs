//! Following when each cell peaks and for how long it is flooded, in floods whose maps need that.

use fearless_simd::Simd;

use super::lanes::{Flags, Lanes};
use super::records::Line;
use super::sheet::{Extra, Extras, Field, Patch};
use super::slabs::{Rowed, Slab};
use super::vector::{Cells, SIDE};
use super::{Constants, mass};

/// Prepares a patch that has just been loaded.
#[inline(always)]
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

/// A slab's depths, when a task has ended.
pub struct Ended<S: Simd> {
    /// At the task's start.
    pub first: Rowed<S>,
    /// At its end.
    pub last: Rowed<S>,
    /// The greatest before it.
    pub before: Rowed<S>,
    /// The greatest that it has noted.
    pub peak: Rowed<S>,
}

/// Adds what a task that ends at a time has noted of some `cells` of a slab to their row's `records`.
#[inline(always)]
pub fn store<S: Simd>(
    slab: Slab<S>,
    constants: &Constants,
    (records, cells): (&mut [f32], Flags<S, SIDE>),
    extras: &[Extras],
    Ended { first, last, before, peak }: Ended<S>,
    time_s: f32,
) {
    let lines = constants.lines;
    if lines.place(Line::PeakTime).is_some() {
        let peak_s = (peak.over(first) & peak.reaches(last)).select(slab.get(extras, Extra::PeakTime), time_s);
        slab.write_some(records, lines.layer(Line::PeakTime), cells & peak.max(last).over(before), peak_s);
    }
    if lines.place(Line::Flooded).is_some() {
        let (earlier_s, own_s) = (slab.read(records, lines.layer(Line::Flooded)), slab.get(extras, Extra::Flooded));
        let own_s = crosses(constants, slab.get(extras, Extra::Noted), last).select(-own_s + time_s, own_s);
        let flooded_s = crosses(constants, first, last).select(own_s - earlier_s, own_s + earlier_s).max(0.0);
        slab.write(records, lines.layer(Line::Flooded), cells.select(flooded_s, earlier_s));
    }
}

/// The cells that are flooded at just one of two depths.
#[inline(always)]
fn crosses<S: Simd, const N: usize>(constants: &Constants, old: Lanes<S, N>, new: Lanes<S, N>) -> Flags<S, N> {
    old.max(new).reaches(constants.arrival_depth) & old.min(new).under(constants.arrival_depth)
}
