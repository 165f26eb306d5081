//! The loop that adds [the air's push](crate::air) to what `advect` has brought. Only floods with wind have it.

use fearless_simd::prelude::*;

use super::{Staged, pair, relief, sill, velocities};
use crate::air::Gust;
use crate::kernel::lanes::Lanes;
use crate::kernel::sheet::{Extra, Rows, with_next};
use crate::kernel::vector::for_parts;
use crate::kernel::walls::Walls;
use crate::kernel::{Constants, U, V};
use crate::subgrid::tables::Tables;

/// The wind pushes shallower water as if it were this deep, or it would drive a film ever faster.
const LEAST_BLOWN_M: f32 = 0.25;

/// `push` shares what is brought over each face's water, so this gives it as much as that water needs.
#[inline(always)]
pub fn blow<S: Simd, const HAS_TABLES: bool>(
    simd: S,
    (constants, walls): (&Constants, &Walls),
    (Rows { here, below, extras, extras_below, .. }, tables, row): (Rows<'_>, &Tables<'_>, usize),
    staged: &mut [Staged<'_>],
) {
    for &mut Staged { col, wait, reaches, ref mut layers, .. } in staged {
        let ([patch, after], Gust { m2_s, m_s }) = (&*with_next(here, col), constants.gusts.at(row, col));
        let [m2_s, m_s] = [both!(layer, Lanes::splat(simd, m2_s[layer])), both!(layer, Lanes::splat(simd, m_s[layer]))];
        for_parts!(part, {
            let (sill, entering) =
                (sill(simd, part, patch, [after, &below[col]]), staged!(simd, layers, part, entering));
            let relief = relief::<S, HAS_TABLES>(simd, tables, (row, col, part), [extras, extras_below]);
            let volume = match (reaches, &relief) {
                (Some(reaches), Some(relief)) => {
                    reaches.among_strips((simd, part), (&sill, relief), (entering, wait)).inertia.volume
                }
                (Some(reaches), None) => {
                    let current = [velocities(simd, patch, part), staged!(simd, layers, part, across)];
                    reaches.at((simd, part), (&sill, walls.steep_m), Some(current)).inertia.volume
                }
                (None, Some(relief)) => relief.volume[0] + relief.volume[1],
                (None, None) => sill.both(),
            };
            let mut depths = sill.both();
            if HAS_TABLES {
                let (own, next) = (&extras[col], [&extras[col + 1], &extras_below[col]]);
                let (volumes, narrowness) =
                    (pair(simd, part, own, next, Extra::Volume), pair(simd, part, own, next, Extra::Narrowness));
                depths = volumes[0].mul_add(narrowness[0], volumes[1] * narrowness[1]);
            }
            let gained = m2_s / (depths * 0.5).max(LEAST_BLOWN_M) + m_s;
            let brought = gained.mul_add(volume, staged!(simd, layers, part, brought));
            layers[U].brought.set(simd, part, brought.nth(U));
            layers[V].brought.set(simd, part, brought.nth(V));
        });
    }
}
