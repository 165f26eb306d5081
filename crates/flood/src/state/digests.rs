//! Hashes of a scenario's rasters, which the nodes make in parallel.

use std::sync::Arc;

use ledgerline::{Arg, Flow, Read, Result, Tile};
use ledgerline_flood_io::{Field, Raster, Window};

use crate::Model;

/// The rows and columns that one task reads.
const PIECE: (usize, usize) = (256, 2048);
/// The tasks' groups lie beyond those of the blocks.
pub const FIRST_GROUP: u64 = 1 << 40;

/// Waits for the hashes of all cells of the terrain, the roughness and the soil, and for a number for each spell of rain.
pub fn of(flow: &mut Flow, model: &Model) -> Result<([u64; 3], Vec<f64>)> {
    let (scenario, mut count) = (&model.scenario, 0);
    let mut task = |flow: &mut Flow, hash: Arc<dyn Fn() -> Result<u64> + Send + Sync>| {
        let tile = flow.tile::<u64>(&model.own(&format!("digest {count}")), 1, FIRST_GROUP + count);
        let accesses = (None::<Read<u8>>, tile.fill());
        flow.task_with("digest", model.fingerprint, accesses, move |_, (_, to)| hash().map(|hash| to[0] = hash));
        count += 1;
        tile
    };
    let terrain = Field::Raster(scenario.terrain.clone());
    let soil = scenario.soil.iter().flat_map(|soil| &soil.parameters).map(|field| (2, field));
    let (mut hashes, mut parts) = ([0; 3], Vec::new());
    for (which, field) in [(0, &terrain), (1, &scenario.manning)].into_iter().chain(soil) {
        match field {
            Field::Uniform(value) => hashes[which] = value.fold(hashes[which]),
            Field::Raster(raster) => parts.extend(pieces(raster).map(|piece| {
                let raster = raster.clone();
                (which, task(flow, Arc::new(move || cells(&raster, piece))))
            })),
        }
    }
    let mut tiles: Vec<Tile<u64>> = parts.iter().map(|part| part.1).collect();
    for spell in &scenario.rain {
        if let Field::Raster(raster) = spell.m_s.clone() {
            tiles.push(task(flow, Arc::new(move || Ok(raster.digest()?))));
        }
    }

    let all = flow.tile::<u64>(&model.own("digests"), tiles.len(), 0);
    let each = Vec::from_iter(tiles.into_iter().map(Tile::read));
    flow.task("gather digests", (each, all.fill()), |(each, all)| all.copy_from_slice(&each.concat()));
    let mut all = flow.read(all)?.into_iter();
    parts.iter().zip(&mut all).for_each(|(&(which, _), hash)| hashes[which] = hash.fold(hashes[which]));
    let rain = scenario.rain.iter().map(|spell| match spell.m_s {
        Field::Uniform(m_s) => m_s,
        Field::Raster(_) => 1.0 + (all.next().expect("each raster had a task") >> 40) as f64,
    });
    Ok((hashes, rain.collect()))
}

/// A raster in the parts that one task reads.
pub fn pieces(raster: &Raster) -> impl Iterator<Item = Window> + use<> {
    let (rows, cols) = (raster.grid().rows, raster.grid().cols);
    let piece = move |row, col| Window::new(row, col, PIECE.0.min(rows - row), PIECE.1.min(cols - col));
    (0..rows).step_by(PIECE.0).flat_map(move |row| (0..cols).step_by(PIECE.1).map(move |col| piece(row, col)))
}

fn cells(raster: &Raster, piece: Window) -> Result<u64> {
    let values = raster.read(piece)?.into_iter();
    Ok(values.fold(0, |hash, value| if value.is_nan() { f64::INFINITY } else { value }.fold(hash)))
}
