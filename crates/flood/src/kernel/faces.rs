//! Finding new flows for the east and south faces of a row of patches.
//!
//! One face is a chain of operations too long for a CPU to overlap with the next by itself. So a few patches at a time
//! are driven, and then slowed by friction. Sources and weirs have their say in between.

use fearless_simd::prelude::*;

use super::hooks::Hooks;
use super::momentum::{self, Driven, Flows, Sill, Trend};
use super::schedule::Schedule;
use super::sheet::{self, Extra, Field, Part, PartMut, Sheet};
use super::vector::{all, apart, east, north, parts, south, west};
use super::{Constants, U, V};
use crate::ground::OUTSIDE;

/// So many parts' stages fit in the L1 cache.
const AT_ONCE: usize = 8;

/// Gives the patches in some columns of a row the fluxes that go with their velocities.
pub fn resume<S: Simd>(simd: S, spread: f32, sheet: &mut Sheet<'_>, row: usize, cols: &[u32]) {
    apart!(simd, {
        let (lines, values) = (sheet.lines::<S>(row), &mut *sheet.values);
        for &col in cols {
            for part in 0..parts::<S>() {
                let [cells, after] = Part::several(simd, values, lines[part + 1] + col);
                let sills = sills(simd, [cells, after, Part::of(simd, values, lines[part + 2] + col)]);
                let east = sills[U].resume(simd, spread, cells.get(Field::East));
                let south = sills[V].resume(simd, spread, cells.get(Field::South));
                let mut cells = PartMut::of(simd, values, lines[part + 1] + col);
                cells.set(Field::East, east[0]);
                cells.set(Field::EastFlux, east[1]);
                cells.set(Field::South, south[0]);
                cells.set(Field::SouthFlux, south[1]);
            }
        }
    });
}

/// The patches of one row that are due at a step.
#[derive(Clone, Copy)]
pub struct Due<'a> {
    /// The row.
    pub row: usize,
    /// How many of the task's steps have ended.
    pub step: usize,
    /// Their columns.
    pub cols: &'a [u32],
}

/// Room for the faces that are on their way. Each entry is a part's east faces and then its south faces.
pub struct Faces<S: Simd> {
    driven: [[Driven<S>; 2]; AT_ONCE],
    /// New velocities and fluxes, which wait until all the row has been found from the old ones.
    new: Vec<[[S::f32s; 2]; 2]>,
}

impl<S: Simd> Faces<S> {
    /// For rows of some patches.
    pub fn new(simd: S, across: usize) -> Self {
        Self { driven: [[Driven::none(simd); 2]; AT_ONCE], new: vec![[[all(simd, 0.0); 2]; 2]; across * parts::<S>()] }
    }

    /// Gives them new flows. The `hooks` may limit them. `meanwhile` is called for every few patches.
    pub fn update(
        &mut self,
        simd: S,
        constants: &Constants,
        (sheet, schedule): (&mut Sheet<'_>, &mut Schedule),
        due: Due<'_>,
        hooks: Option<&Hooks<'_, '_>>,
        mut meanwhile: impl FnMut(),
    ) {
        for (cols, new) in due.cols.chunks(AT_ONCE / parts::<S>()).zip(self.new.chunks_mut(AT_ONCE)) {
            let (due, driven) = (Due { cols, ..due }, &mut self.driven[..cols.len() * parts::<S>()]);
            if constants.has_n2_map || constants.has_levels || constants.has_openings {
                apart!(simd, drive::<S, false>(simd, *constants, (sheet, schedule), due, driven));
            } else {
                apart!(simd, drive::<S, true>(simd, *constants, (sheet, schedule), due, driven));
            }
            meanwhile();
            hooks.iter().for_each(|hooks| hooks.limit(sheet, schedule, due, driven));
            apart!(simd, {
                let constants = *constants;
                for ([east, south], new) in driven.iter().zip(new) {
                    *new = [east.resist(simd, &constants), south.resist(simd, &constants)];
                }
            });
        }
        apart!(simd, {
            let (lines, across, mut replaced) =
                (sheet.lines::<S>(due.row), sheet.across, sheet.first_replaced(due.step));
            let (values, slots) = (&mut *sheet.values, &mut sheet.slots[due.step * across..][..across]);
            let last_due = &mut schedule.last_due[due.row * across..][..across];
            for ((&col, new), slot) in due.cols.iter().zip(self.new.chunks_exact(parts::<S>())).zip(0..) {
                let last = Part::of(simd, values, lines[parts::<S>()] + col);
                let (u, p, v, q) = (
                    last.get(Field::East),
                    last.get(Field::EastFlux),
                    last.get(Field::South),
                    last.get(Field::SouthFlux),
                );
                let mut old = PartMut::flows(simd, values, replaced);
                old.set(Field::East, u);
                old.set(Field::EastFlux, p);
                old.set(Field::South, v);
                old.set(Field::SouthFlux, q);
                for (part, new) in new.iter().enumerate() {
                    let mut cells = PartMut::of(simd, values, lines[part + 1] + col);
                    cells.set(Field::East, new[U][0]);
                    cells.set(Field::EastFlux, new[U][1]);
                    cells.set(Field::South, new[V][0]);
                    cells.set(Field::SouthFlux, new[V][1]);
                }
                (last_due[col as usize], slots[col as usize]) = (due.step as u8, slot);
                replaced += sheet::FLOWS * S::f32s::LEN;
            }
        });
    }
}

#[inline(always)]
fn drive<S: Simd, const IS_PLAIN: bool>(
    simd: S,
    constants: Constants,
    (sheet, schedule): (&Sheet<'_>, &Schedule),
    Due { row, step, cols }: Due<'_>,
    driven: &mut [[Driven<S>; 2]],
) {
    let (lines, values, across) = (sheet.lines::<S>(row), &*sheet.values, sheet.across);
    let (replaced, slots) = (sheet.first_replaced(step), &sheet.slots[step * across..][..across]);
    for (&col, driven) in cols.iter().zip(driven.chunks_exact_mut(parts::<S>())) {
        let span = schedule.span(row * across + col as usize, step);
        // The row above has taken this step already.
        let old_above = |col: u32| {
            let kept = replaced + slots[col as usize] as usize * sheet::FLOWS * S::f32s::LEN;
            let was_due = schedule.was_due((row - 1) * across + col as usize, step);
            std::hint::select_unpredictable(was_due, kept, sheet::start::<S>(lines[0] + col))
        };
        let mut above = [old_above(col), old_above(col + 1)];
        for (part, driven) in driven.iter_mut().enumerate() {
            let (number, under) = (lines[part + 1] + col, lines[part + 2] + col);
            let [before, cells, after] = Part::several(simd, values, number - 1);
            let [below_before, below] = Part::several(simd, values, under - 1);
            let tops = [Part::flows(simd, values, above[0]), Part::flows(simd, values, above[1])];
            let mut flows = flows([before, cells, after], tops, [below_before, below]);
            if !IS_PLAIN && constants.has_openings {
                hide_openings(simd, values, [lines[part] + col, number, under], &mut flows);
            }
            above = [sheet::start::<S>(number), sheet::start::<S>(number + 1)];

            let near = [cells, after, below];
            let (sills, gains, leads) = (sills(simd, near), beside(near, Field::Gain), beside(near, Field::Lead));
            let (mut n2, mut held) = ([all(simd, 2.0 * constants.n2); 2], None);
            if !IS_PLAIN {
                let extras = |number| Part::extras(simd, sheet.extras, number);
                let near = [extras(number), extras(number + 1), extras(under)];
                if constants.has_n2_map {
                    let [east, south] =
                        pairs::<S>([near[0].extra(Extra::N2), near[1].extra(Extra::N2), near[2].extra(Extra::N2)]);
                    n2 = [east[0] + east[1], south[0] + south[1]];
                }
                if constants.has_levels {
                    held = Some(pairs::<S>([
                        near[0].extra(Extra::Held),
                        near[1].extra(Extra::Held),
                        near[2].extra(Extra::Held),
                    ]));
                }
            }
            // A loop here would not be unrolled.
            macro_rules! drive {
                ($layer:expr) => {{
                    let (flows, sill) = (&flows[$layer], &sills[$layer]);
                    let mut advected = momentum::advect(simd, &constants, flows, sill);
                    // The water of a level boundary starts from rest. If it took the speed of what passes, a current
                    // along a slanting boundary would drive itself.
                    if let Some(held) = held {
                        let is_held = flows.own.simd_gt(0.0).select(held[$layer][0], held[$layer][1]).simd_gt(0.0);
                        advected.brought = is_held.select(-flows.own * flows.own_flux.abs(), advected.brought);
                    }
                    let trend = Trend { gain: gains[$layer], lead: leads[$layer] };
                    momentum::drive(simd, &constants, (flows, advected), (sill, trend), n2[$layer], span)
                }};
            }
            driven[U] = drive!(U);
            driven[V] = drive!(V);
        }
    }
}

/// The flows around a part's east faces and its south faces. It is the middle one of a `row`, and the others are those to
/// its north and north-east, and to its south-west and south.
#[inline(always)]
fn flows<S: Simd>(
    [before, cells, after]: [Part<'_, S>; 3],
    [above, above_after]: [Part<'_, S>; 2],
    [below_before, below]: [Part<'_, S>; 2],
) -> [Flows<S>; 2] {
    use Field::{East, EastFlux, South, SouthFlux};
    let near = [cells, before, after, above, below];
    let ([u, uw, ue, un, us], [p, pw, pe, pn, ps]) = (cross(near, East), cross(near, EastFlux));
    let ([v, vw, ve, vn, vs], [q, qw, qe, qn, qs]) = (cross(near, South), cross(near, SouthFlux));
    // The crosswise faces at the far corners.
    let v_ne = north::<S>(ve, east::<S>(above.get(South), above_after.get(South)));
    let q_ne = north::<S>(qe, east::<S>(above.get(SouthFlux), above_after.get(SouthFlux)));
    let u_sw = south::<S>(uw, west::<S>(below.get(East), below_before.get(East)));
    let p_sw = south::<S>(pw, west::<S>(below.get(EastFlux), below_before.get(EastFlux)));
    [
        Flows {
            own: u,
            own_flux: p,
            parallel: [uw, ue, un, us],
            carried: [pw, pe, pn, ps],
            crosswise: [vn + v, v_ne + ve],
            crossing: [qn + q_ne, q + qe],
        },
        Flows {
            own: v,
            own_flux: q,
            parallel: [vn, vs, vw, ve],
            carried: [qn, qs, qw, qe],
            crosswise: [uw + u, u_sw + us],
            crossing: [pw + p_sw, p + ps],
        },
    ]
}

/// Takes away the flux of each open face that lies to the side of a part's faces, given the numbers of the parts above,
/// here and below.
///
/// That flux goes by the current along the edge in the same step. So to read it from the side would reach further than one
/// cell in a step, which is all that a halo allows.
#[inline(always)]
fn hide_openings<S: Simd>(simd: S, values: &[f32], numbers: [u32; 3], flows: &mut [Flows<S>; 2]) {
    let mut rows = [[all(simd, 0.0); 3]; 3];
    for (row, number) in rows.iter_mut().zip(numbers) {
        let [before, cells, after] = Part::several(simd, values, number - 1);
        let bed = cells.get(Field::Bed);
        *row = [west::<S>(bed, before.get(Field::Bed)), bed, east::<S>(bed, after.get(Field::Bed))];
    }
    let [above, [w, own, e], below] = rows;
    let (n, ne) = (north::<S>(own, above[1]), north::<S>(e, above[2]));
    let (sw, s, se) = (south::<S>(w, below[0]), south::<S>(own, below[1]), south::<S>(e, below[2]));
    for (layer, side, before, after) in [(U, 2, n, ne), (U, 3, s, se), (V, 2, w, sw), (V, 3, e, se)] {
        let flux = &mut flows[layer].carried[side];
        *flux = (before.simd_lt(OUTSIDE) & after.simd_lt(OUTSIDE)).select(*flux, all(simd, 0.0));
    }
}

/// A field in a part, and one cell to the west, east, north and south, given the parts there.
#[inline(always)]
fn cross<S: Simd>([cells, before, after, above, below]: [Part<'_, S>; 5], field: Field) -> [S::f32s; 5] {
    let own = cells.get(field);
    let (before, after) = (west::<S>(own, before.get(field)), east::<S>(own, after.get(field)));
    [own, before, after, north::<S>(own, above.get(field)), south::<S>(own, below.get(field))]
}

/// The water at a part's east faces and its south faces, given the parts to its east and south.
#[inline(always)]
fn sills<S: Simd>(simd: S, near: [Part<'_, S>; 3]) -> [Sill<S>; 2] {
    let (beds, depths) = (beside(near, Field::Bed), beside(near, Field::Depth));
    [Sill::new(simd, beds[U], depths[U]), Sill::new(simd, beds[V], depths[V])]
}

/// A field before and after those faces, likewise.
#[inline(always)]
fn beside<S: Simd>([cells, after, below]: [Part<'_, S>; 3], field: Field) -> [[S::f32s; 2]; 2] {
    pairs::<S>([cells.get(field), after.get(field), below.get(field)])
}

#[inline(always)]
fn pairs<S: Simd>([own, after, below]: [S::f32s; 3]) -> [[S::f32s; 2]; 2] {
    [[own, east::<S>(own, after)], [own, south::<S>(own, below)]]
}
