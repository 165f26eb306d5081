//! A bridge's opening among sub-grid cells.
//!
//! Its faces may be half a cell from its line, and so beside a narrow road. Their strips say where its water passes, but
//! the pixels under the line say how large the opening is.

use ledgerline::Result;
use ledgerline_flood_io::{Bridge, Scenario, Window};

use super::band::Band;
use crate::ground::OUTSIDE;
use crate::kernel::{U, V};

/// The area of a bridge's opening over that of the faces that have it.
pub fn scale(scenario: &Scenario, bridge: &Bridge) -> Result<f64> {
    let Some((subgrid, m2)) = scenario.subgrid.as_ref().zip(bridge.opening.m2) else { return Ok(bridge.opening.scale) };
    let (pixels, mut strips_m2) = (scenario.mapped_terrain(0.0), 0.0);
    for face in bridge.opening.places.iter().map(|&place| &bridge.faces[place]) {
        let cells = Window { row: face.row, col: face.col, rows: 1, cols: 1 }.grown(1);
        let band = Band::read(scenario, (&pixels, subgrid.side), cells, |_| None)?;
        let own = cells.cells() / 2;
        let (layer, between) = if face.is_south { (V, [own, own + cells.cols]) } else { (U, [own, own + 1]) };
        let bed = between.map(|cell| band.beds[cell]).into_iter().fold(f32::MIN, f32::max);
        let Some((strips, _)) = band.strips(layer, between).filter(|_| bed < OUTSIDE) else { continue };
        let open_m =
            strips[..subgrid.side].iter().map(|[height, _]| (bridge.soffit_m - f64::from(bed + height)).max(0.0));
        strips_m2 += open_m.sum::<f64>() * face.length_m / subgrid.side as f64;
    }
    Ok(if strips_m2 > 0.0 { m2 / strips_m2 } else { 1.0 })
}
