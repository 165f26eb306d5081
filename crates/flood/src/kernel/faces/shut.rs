//! Passing over patches whose faces stay shut.
//!
//! The dry patches along a river or a street are due as often as its water needs, since that may come to them. Until it does,
//! the loops would give them the zeros that they have.

use fearless_simd::prelude::*;

use super::{Due, pair, sill, velocities};
use crate::kernel::cols::Cols;
use crate::kernel::lanes::Lanes;
use crate::kernel::schedule::Waits;
use crate::kernel::sheet::{Field, Rows, with_next};
use crate::kernel::vector::for_parts;
use crate::kernel::{FILM_M, U, V};

/// Finds those of some `cols` that have no flow and will get none, starts their waits, and takes them out of the list of
/// those that are `due`. The cells must not be sub-grid ones.
#[inline(always)]
pub fn pass_over<S: Simd>(
    simd: S,
    Rows { here, below, .. }: Rows<'_>,
    waits: &mut Waits<'_>,
    cols: Cols,
    due: &mut [Due],
) -> Cols {
    let mut shut = Cols::default();
    for col in cols {
        let ([patch, after], half) = (&*with_next(here, col), 0.5 * waits.of(col) as f32);
        let (next, mut most) = ([after, &below[col]], Lanes::splat(simd, 0.0).and(Lanes::splat(simd, 0.0)));
        let mut flows = most;
        for_parts!(part, {
            let [before, after] = pair(simd, part, patch, next, Field::Lead);
            // Whichever way a face is driven, its level in the middle of the wait is no higher.
            most = most.max(before.max(0.0).max(after).mul_add(half, sill(simd, part, patch, next).levels()[1]));
            let fluxes = both!(layer, patch[Field::flux(layer)].get(simd, part));
            flows = flows.further(velocities(simd, patch, part).further(fluxes));
        });
        if !(flows.is_set() | !most.all(FILM_M).reaches(most)).any() {
            waits.start(col);
            shut.add(col);
        }
    }
    let mut kept = 0;
    for place in 0..due.len() {
        if !shut.has(due[place].col) {
            due[kept] = due[place];
            kept += 1;
        }
    }
    shut
}
