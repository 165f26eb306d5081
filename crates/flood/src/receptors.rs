//! The greatest level at each house or point. Each piece of the maps gives the levels of those near it.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline::{Flow, Result};
use ledgerline_flood_io::{Map, MapKind, Rows, read_together};

use crate::Model;
use crate::ensemble::sheet::{Corner, Cut};

/// So that a task's levels can be read at once.
const RECEPTORS_A_TASK: usize = 1 << 16;

/// Writes `receptors.csv` from a flood's last maps, if it has any receptors.
pub fn write(flow: &mut Flow, model: &Model, maps: &[Map]) -> Result<()> {
    let Some(receptors) = &model.scenario.receptors else { return Ok(()) };
    let (terrain, flooded_m) = (model.last_terrain(), model.scenario.arrival_depth_m as f32);
    let (cut, mut near) =
        (Cut::new(terrain.grid().window(), &MapKind::OF_THE_MARK, 1), BTreeMap::<Corner, Vec<_>>::new());
    for place in 0..receptors.all.len() {
        cut.corners(receptors.around(place)).for_each(|corner| near.entry(corner).or_default().push(place));
    }
    let mut sheet = cut.copy_some(flow, &terrain, &cut.maps_of(model, maps), |corner| near.contains_key(&corner));
    let (mut tiles, mut order) = (Vec::new(), Vec::<usize>::new());
    for (corner, piece) in Vec::from_iter(sheet.pieces()) {
        for places in near[&corner].chunks(RECEPTORS_A_TASK).map(<[_]>::to_vec) {
            let (name, group) = (model.own(&format!("receptors {}", tiles.len())), flow.group(piece));
            let found = flow.adding_to(&mut sheet.tiles, |flow| flow.tile::<f32>(&name, places.len(), group));
            tiles.push(found);
            order.extend(&places);
            let (receptors, terrain, cells) = (Arc::clone(receptors), terrain.clone(), cut.cells(corner));
            flow.task("find levels", (piece.read(), found.fill()), move |(piece, found)| -> Result<()> {
                let (depths, levels) = piece.split_at(cells.cells());
                let level = |(&depth, &level): (&f32, &f32)| if depth >= flooded_m { level } else { f32::NEG_INFINITY };
                let levels = Vec::from_iter(depths.iter().zip(levels).map(level));
                found.copy_from_slice(&receptors.levels(&terrain, &places, cells, &levels)?);
                Ok(())
            });
        }
    }
    let mut levels_m = vec![f32::NEG_INFINITY; receptors.all.len()];
    for (place, level_m) in order.into_iter().zip(read_together(flow, &model.own("receptors"), &tiles)?) {
        levels_m[place] = levels_m[place].max(level_m);
    }
    flow.discard(sheet.tiles);
    let rows = receptors.all.iter().zip(levels_m).map(|(receptor, level_m)| {
        let over_m = (f64::from(level_m) - receptor.floor_m) as f32;
        let figures =
            if level_m.is_finite() { [level_m, if over_m < 0.0 { 0.0 } else { over_m }] } else { [f32::NAN, 0.0] };
        (receptor.name.clone(), figures.to_vec())
    });
    let table = Rows { headings: &["level_m", "over_floor_m"], rows: rows.collect() };
    flow.write_file(&model.own("receptors.csv"), table.to_csv());
    Ok(())
}
