//! The loops for faces that draw on [a level](crate::kernel::reservoir). Only tiles with one have them.

use fearless_simd::prelude::*;

use super::{Due, Staged, driven, pair, relief, sill, stencil, velocities};
use crate::kernel::lanes::Lanes;
use crate::kernel::momentum::{Advected, Driven, Narrowed};
use crate::kernel::reservoir::{self, Along};
use crate::kernel::sheet::{Extra, Extras, Field, Rows, around, with_next};
use crate::kernel::vector::for_parts;
use crate::kernel::{Constants, U, V};
use crate::subgrid::tables::Tables;

/// [`Extra::Held`] before and after a part's faces, unless none of those cells is held.
#[inline(always)]
fn held<S: Simd>(simd: S, (col, part): (usize, usize), [extras, below]: [&[Extras]; 2]) -> Option<[Lanes<S, 2>; 2]> {
    let held = pair(simd, part, &extras[col], [&extras[col + 1], &below[col]], Extra::Held);
    (held[0] + held[1]).over(0.0).any().then_some(held)
}

/// Follows `advect`, while all flows are still the old ones.
#[inline(always)]
pub fn advect<S: Simd, const HAS_TABLES: bool>(
    simd: S,
    constants: &Constants,
    Rows { here, below, extras, extras_below, .. }: Rows<'_>,
    due: &[Due],
    staged: &mut [Staged<'_>],
) {
    for (&Due { col, ref above }, Staged { layers, .. }) in due.iter().zip(staged) {
        let (row, below) = (around(here, col), around(below, col));
        for_parts!(part, {
            if let Some([before, after]) = held(simd, (col, part), [extras, extras_below]) {
                let held = [before.over(0.0), after.over(0.0)];
                macro_rules! crosswise {
                    ($field:expr) => {{
                        let (.., east) = stencil(simd, (part, U), $field, above, row, below);
                        let (.., south) = stencil(simd, (part, V), $field, above, row, below);
                        [
                            [east[0][0].and(south[0][0]), east[0][1].and(south[0][1])],
                            [east[1][0].and(south[1][0]), east[1][1].and(south[1][1])],
                        ]
                    }};
                }
                let depths = if HAS_TABLES {
                    pair(simd, part, &extras[col], [&extras[col + 1], &extras_below[col]], Extra::Volume)
                } else {
                    pair(simd, part, &row[1], [&row[2], &below[1]], Field::Depth)
                };
                let flows = [crosswise!((Field::velocity, 0)), crosswise!((Field::flux, 1))];
                let along = Along::new(constants, (held, depths), flows);
                stage!(simd, layers, part, along: speed, flux);
                let (brought, entering) = (staged!(simd, layers, part, brought), staged!(simd, layers, part, entering));
                let own = velocities(simd, &row[1], part);
                let advected = reservoir::unadvected(held, own, Advected { brought, entering });
                stage!(simd, layers, part, advected: brought);
            }
        });
    }
}

/// Follows `drive`. A sub-grid cell that its level refills has the whole depth to give, however few pixels it has.
#[inline(always)]
pub fn draw<S: Simd, const HAS_TABLES: bool>(
    simd: S,
    constants: &Constants,
    (Rows { here, below, extras, extras_below, .. }, tables, row): (Rows<'_>, &Tables<'_>, usize),
    staged: &mut [Staged<'_>],
) {
    for &mut Staged { col, kick, ref mut layers, .. } in staged {
        let [patch, after] = &*with_next(here, col);
        for_parts!(part, {
            if let Some(held) = held(simd, (col, part), [extras, extras_below]) {
                let mut faces = driven(simd, layers, part);
                let draw = reservoir::draws([held[0].over(0.0), held[1].over(0.0)], faces.velocity);
                if let Some(relief) = relief::<S, HAS_TABLES>(simd, tables, (row, col, part), [extras, extras_below]) {
                    let (sill, is_forward) = (sill(simd, part, patch, [after, &below[col]]), faces.velocity.over(0.0));
                    let depths = sill.depths();
                    let is_refilled = draw
                        & faces.depth.over(0.0)
                        & is_forward.select(depths[0], depths[1]).over(is_forward.select(held[0], held[1]));
                    let depth = relief.strips.channel(sill.upwind(is_forward)).depth;
                    faces = Driven { depth: is_refilled.select(depth, faces.depth), ..faces };
                    let spare = is_refilled.select(f32::INFINITY, staged!(simd, layers, part, spare));
                    let narrowed = Narrowed { width: staged!(simd, layers, part, width), spare };
                    stage!(simd, layers, part, narrowed: spare);
                }
                let along =
                    Along { speed: staged!(simd, layers, part, speed), flux: staged!(simd, layers, part, flux) };
                let (own, lightness) = (velocities(simd, patch, part), staged!(simd, layers, part, lightness));
                let faces = reservoir::drawn(constants, (draw, faces), (own, along), (kick, lightness));
                stage!(simd, layers, part, faces: velocity, depth, most2);
            }
        });
    }
}
