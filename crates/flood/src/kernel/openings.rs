//! Applying the laws of the outline's open faces to a tile. Rows and columns are the tile's.

use super::sheet::Sheet;
use super::{DRAINED_M, FILM_M, U, V};
use crate::Model;
use crate::boundary::Opening;
use crate::edges::{Beside, is_row, outward};

/// Where the velocity and the flux of one of a cell's faces are in the sheet: the open one, or the one opposite.
fn face(sheet: &Sheet<'_>, opening: &Opening, row: usize, is_opposite: bool) -> usize {
    let (down, right) = outward(opening.facing);
    let back = |step: isize| usize::from(if is_opposite { step > 0 } else { step < 0 });
    sheet.at(if is_row(opening.facing) { V } else { U }, row - back(down), opening.col - back(right))
}

/// The depth that a step takes out of an open face's cell.
pub fn leaving_m(sheet: &Sheet<'_>, opening: &Opening, row: usize) -> f64 {
    sheet.flux[face(sheet, opening, row, false)].abs().into()
}

/// Sets the flow through an open face. `spread` is Δt / Δx, and `piped_m3_s` what culverts bring into its cell.
pub fn open(model: &Model, sheet: &mut Sheet<'_>, opening: &Opening, row: usize, spread: f32, piped_m3_s: f64) {
    let (col, (down, right)) = (opening.col, outward(opening.facing));
    let (depth, sign) = (sheet.depth(row, col), (down + right) as f32);
    if depth <= FILM_M {
        return;
    }
    let flanks =
        if is_row(opening.facing) { [(U, row, col - 1), (U, row, col)] } else { [(V, row - 1, col), (V, row, col)] };
    let flanks = flanks.into_iter().zip(opening.has_flanks).filter(|(_, is_there)| *is_there);
    let flanks = flanks.map(|((layer, row, col), _)| sheet.water[sheet.at(layer, row, col)]);
    let beside = Beside {
        depth,
        inner_depth: sheet.depth(row.wrapping_add_signed(-down), col.wrapping_add_signed(-right)),
        arriving_m_s: if opening.has_inner { sign * sheet.water[face(sheet, opening, row, true)] } else { 0.0 },
        passing_m_s: flanks.clone().map(f32::abs).fold(0.0, f32::max),
        along_m_s: (right - down) as f32 * flanks.clone().sum::<f32>() / flanks.count().max(1) as f32,
        piped_m2_s: (piped_m3_s / model.cell_m()) as f32,
        freed: ((depth - DRAINED_M) / FILM_M).min(1.0),
        manning: opening.manning,
        cell_m: model.cell_m() as f32,
    };
    let ((m_s, m2_s), at) = (opening.law.flow(beside, &model.edges.ratings), face(sheet, opening, row, false));
    // A shut face has a velocity of +0.
    (sheet.water[at], sheet.flux[at]) = (sign * m_s + 0.0, sign * (m2_s * spread).min(depth - DRAINED_M));
}
