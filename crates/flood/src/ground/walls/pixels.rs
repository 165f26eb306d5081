//! Walls and banks among sub-grid cells. They are found on the pixels, and a face gains what its pixels' faces would.

use std::collections::BTreeSet;

use ledgerline::Result;
use ledgerline::grid::Block;

use super::{Corner, Faces, MARGIN, corners, heights, open, steepest, tile};
use crate::Model;
use crate::ground::contours::{Beds, around, moved};
use crate::ground::{self, Ground};
use crate::kernel::walls::{End, Face};
use crate::kernel::{SIDE, U, V, strips};

/// The beds of a tile's pixels in the moments before a time, with the margin.
pub fn read(model: &Model, (block, ground): (&Block, Ground<'_>), time_s: f64) -> Result<Beds> {
    let window = tile(block).refined(ground.tables.side()).grown(MARGIN);
    let values = model.scenario.mapped_terrain(time_s).read(window)?.into_iter().map(ground::bed).collect();
    Ok(Beds { values, cols: window.cols, open: open(model, block, ground.tables.side()) })
}

/// The faces of a tile that reach: all those of the cells that have such a wall or bank.
pub fn faces(model: &Model, (block, ground): (&Block, Ground<'_>), beds: &Beds) -> Faces {
    let (side, tile) = (ground.tables.side(), tile(block));
    // No task depends on the others, and not all of them have tables.
    let is_used = |&(_, row, col): &Face| row + 1 < tile.rows / SIDE * SIDE && col + 1 < tile.cols;
    let bed_m = |(layer, row, col): Face| {
        let at = row * block.stride + col;
        ground.bed[at].max(ground.bed[at + if layer == U { 1 } else { block.stride }])
    };
    let (mut faces, mut restored) = (Faces::new(), BTreeSet::new());
    for corner in corners(model, (block, ground), beds).filter(|corner| is_thick(beds, corner, side)) {
        for pixel in around(corner.at).into_iter().filter(|&pixel| corner.is_beside(beds.at(pixel))) {
            let [col, row] = pixel.map(|place| (place as usize - MARGIN) / side);
            let own = [(U, row, col), (V, row, col), (U, row, col.saturating_sub(1)), (V, row.saturating_sub(1), col)];
            for face in own.into_iter().filter(is_used) {
                let ends = faces.entry(face).or_default();
                if !restored.contains(&face)
                    && let Some(end) = raised(beds, ground, (face, bed_m(face)), &corner)
                {
                    restored.insert(face);
                    ends.push(end);
                }
            }
        }
        for ((layer, row, col), end) in corner.ends(beds) {
            let (face, share) = ((layer, row / side, col / side), 1.0 / side as f32);
            if (if layer == U { col } else { row } + 1).is_multiple_of(side) && is_used(&face) {
                let from_m = end.from_m - bed_m(face);
                faces.entry(face).or_default().push(End {
                    from_m,
                    cells: end.cells * share,
                    per_m: end.per_m * share,
                    ..end
                });
            }
        }
    }
    faces
}

/// Whether no cell has both sides of a corner's wall. The strips have rules of their own for thinner ones.
fn is_thick(beds: &Beds, corner: &Corner, side: usize) -> bool {
    let (up, _) = steepest(beds, corner.at);
    (0..side as i32).all(|steps| beds.at(moved(up.cells()[1], up.up(), steps)) >= heights(corner.span)[0])
}

/// Gives a face back the strips that its table has raised to the top of a corner's wall, since that is in their straight way.
fn raised(beds: &Beds, ground: Ground<'_>, (face, bed_m): (Face, f32), corner: &Corner) -> Option<End> {
    let ((layer, row, col), side, [lower_m, upper_m]) = (face, ground.tables.side(), heights(corner.span));
    let last = [col, row].map(|place| ((place + 1) * side + MARGIN - 1) as i32);
    let (along, across) = if layer == U { ([1, 0], [0, 1]) } else { ([0, 1], [1, 0]) };
    let pixels = (0..side as i32).map(|steps| moved(last, across, -steps));
    let wet = pixels.filter(|&pixel| beds.at(pixel).max(beds.at(moved(pixel, along, 1))) < lower_m).count();
    let kept = strips::heights(&ground.tables, face).filter(|height_m| bed_m + height_m < upper_m).count();
    let (lost, from_m) = (wet.saturating_sub(kept).min(side / 2 - 1), strips::sill(&ground.tables, face));
    let end = End { from_m, cells: lost as f32 / side as f32, per_m: 0.0, rise_m: corner.span[1] - bed_m - from_m };
    (lost > 0 && kept > 0).then_some(end)
}
