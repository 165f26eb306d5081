//! Applying the laws of the outline's open faces to a tile. Rows and columns are the tile's.

use ledgerline_flood_io::Edge;

use super::sheet::{Field, Sheet};
use super::{Constants, DRAINED_M, FILM_M, SIDE, U, V, momentum, storage, strips};
use crate::Model;
use crate::boundary::Opening;
use crate::edges::{Beside, Law, is_row, outward};
use crate::subgrid::tables::Tables;

/// Besides what it hands on, a cell of sub-grid terrain lets out at most this share of its water in a wait. At a half it can chatter.
const MOST_LET_OUT: f32 = 0.25;

/// What an open face has during a task. Its patch knows it as a wall, so its flows are kept here too.
#[derive(Clone, Copy, Default)]
pub struct Open {
    /// Its velocity and flux, once it has any.
    flows: Option<[f32; 2]>,
    /// The step from which it has had them.
    since: usize,
    /// The depth that it let out before.
    left_m: f64,
    /// The depth in the next cell inward, as it was before later steps got to that.
    inner_depth: f32,
}

/// The layer, row and column of one of a cell's faces: the open one, or the one opposite.
fn face(opening: &Opening, row: usize, is_opposite: bool) -> (usize, usize, usize) {
    face_of_cell(opening.facing, (row, opening.col), is_opposite)
}

/// The same for any cell, and the face that is `facing` one way.
pub fn face_of_cell(facing: Edge, (row, col): (usize, usize), is_opposite: bool) -> (usize, usize, usize) {
    let (down, right) = outward(facing);
    let back = |step: isize| usize::from(if is_opposite { step > 0 } else { step < 0 });
    (if is_row(facing) { V } else { U }, row - back(down), col - back(right))
}

fn inner_depth(sheet: &Sheet, opening: &Opening, row: usize) -> f32 {
    let (down, right) = outward(opening.facing);
    sheet.get(Field::Depth, row.wrapping_add_signed(-down), opening.col.wrapping_add_signed(-right))
}

/// Whether the next cell inward from an opening is in the row of patches above.
fn looks_north(opening: &Opening, row: usize) -> bool {
    outward(opening.facing).0 > 0 && row.is_multiple_of(SIDE)
}

/// The speed and the flux with which water leaves a cell of sub-grid terrain, given the `flow` of the face's law.
fn through_strips(
    (sheet, tables): (&Sheet, &Tables<'_>),
    (opening, row): (&Opening, usize),
    water: Beside,
    [spread, wait]: [f32; 2],
    flow: impl Fn(Beside) -> (f32, f32),
) -> (f32, f32) {
    let (col, (down, right)) = (opening.col, outward(opening.facing));
    let [volume, _] = storage::in_sheet(tables, sheet, row, col);
    let (mut fall, mut arriving) = (0.0, 0.0);
    if opening.has_inner && water.arriving_m_s > 0.0 {
        let inner_bed = sheet.get(Field::Bed, row.wrapping_add_signed(-down), col.wrapping_add_signed(-right));
        fall = (inner_bed - sheet.get(Field::Bed, row, col)) + (water.inner_depth - water.depth);
        let (layer, row, col) = face(opening, row, true);
        arriving = sheet.get(Field::flux(layer), row, col).abs();
    }
    let channel = strips::of_face(tables, face(opening, row, false), [water.depth, fall, volume]);
    // The law goes by the cell's depth. With this roughness it gives the channel's speed.
    let deeper = water.depth / channel.depth;
    let manning = channel.manning.unwrap_or(water.manning) * libm::cbrtf(deeper * deeper);
    let (m_s, m2_s) = flow(Beside { manning, ..water });
    // A rating's shares add up as they are.
    let flux = m2_s * spread * if matches!(opening.law, Law::Rated { .. }) { 1.0 } else { channel.width / deeper };
    // The terrain may end after one pixel of the cell, which then holds less than passes in a step. Such a cell hands on
    // what arrives, and goes only part of the way from that to the law's flux. A steady flow is still the law's.
    let spare = MOST_LET_OUT * volume / wait;
    (m_s, if flux > spare { spare + arriving * (1.0 - spare / flux) } else { flux })
}

impl Open {
    /// Notes the depth in the next cell inward, if that is in the row of patches above.
    pub fn look_north(&mut self, sheet: &Sheet, opening: &Opening, row: usize) {
        if looks_north(opening, row) {
            self.inner_depth = inner_depth(sheet, opening, row);
        }
    }

    /// The depth that it has let out of its cell by a step.
    pub fn left_m(&self, step: usize) -> f64 {
        self.left_m + self.flows.map_or(0.0, |[_, flux]| f64::from(flux.abs()) * (step - self.since) as f64)
    }

    /// Finds its flows for a `wait` from a step on. `spread` is Δt / Δx, and `piped_m3_s` what culverts bring into its cell.
    pub fn update(
        &mut self,
        (model, gains, sheet, tables): (&Model, &[f64], &Sheet, &Tables<'_>),
        (opening, row): (&Opening, usize),
        (step, wait): (usize, f32),
        spread: f32,
        piped_m3_s: f64,
    ) {
        let (col, (down, right)) = (opening.col, outward(opening.facing));
        let (now, more) = (sheet.get(Field::Depth, row, col), 0.5 * wait * sheet.get(Field::Lead, row, col));
        let (depth, sign) = (now + more, (down + right) as f32);
        (self.left_m, self.since, self.flows) = (self.left_m(step), step, Some([0.0; 2]));
        let own = face(opening, row, false);
        let sill = strips::sill(tables, own);
        if depth - sill <= FILM_M {
            return;
        }
        let velocity = |(layer, row, col)| sheet.get(Field::velocity(layer), row, col);
        let flanks = if is_row(opening.facing) {
            [(U, row, col - 1), (U, row, col)]
        } else {
            [(V, row - 1, col), (V, row, col)]
        };
        let flank = |side: usize| if opening.has_flanks[side] { velocity(flanks[side]) } else { 0.0 };
        let (flanks, share) = ([flank(0), flank(1)], if opening.has_flanks == [true; 2] { 0.5 } else { 1.0 });
        let inner = if looks_north(opening, row) { self.inner_depth } else { inner_depth(sheet, opening, row) };
        let beside = Beside {
            depth,
            inner_depth: inner + more,
            arriving_m_s: if opening.has_inner { sign * velocity(face(opening, row, true)) } else { 0.0 },
            passing_m_s: flanks[0].abs().max(flanks[1].abs()),
            along_m_s: (right - down) as f32 * (flanks[0] + flanks[1]) * share,
            piped_m2_s: (piped_m3_s / model.cell_m()) as f32,
            freed: ((depth - sill - DRAINED_M) / FILM_M).min(1.0),
            manning: opening.manning,
            cell_m: model.cell_m() as f32,
        };
        let flow = |beside: Beside| {
            opening.law.flow(beside, |(rating, face, bed_m)| {
                (gains[face] * model.edges.ratings[rating].m2_s(bed_m.into(), beside.depth.into())) as f32
            })
        };
        let (m_s, flux) = if tables.are_some() {
            through_strips((sheet, tables), (opening, row), beside, [spread, wait], flow)
        } else {
            let (m_s, m2_s) = flow(beside);
            (m_s, (m2_s * spread).min((depth - DRAINED_M) / wait))
        };
        // A shut face has a velocity of +0.
        self.flows = Some([sign * m_s + 0.0, sign * flux]);
    }

    /// Puts them in the sheet.
    pub fn write(&self, constants: &Constants, sheet: &mut Sheet, opening: &Opening, row: usize) {
        if let (Some([velocity, flux]), (layer, row, col)) = (self.flows, face(opening, row, false)) {
            sheet.set(Field::velocity(layer), row, col, velocity);
            sheet.set(Field::flux(layer), row, col, momentum::of_opening(constants, velocity, flux));
        }
    }
}
