//! The greatest level at each house or point. Each piece of the maps gives the levels of those near it.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline::{Arg, Flow, Result};
use ledgerline_flood_io::{Map, MapKind, Rows, Walls, read_together};

use crate::Model;
use crate::ensemble::sheet::{Corner, Cut};

/// So that a task's levels can be read at once.
const RECEPTORS_A_TASK: usize = 1 << 16;

/// Writes `receptors.csv` from a flood's last maps, if it has any receptors. Returns a note on those that have no answer.
pub fn write(flow: &mut Flow, model: &Arc<Model>, maps: &[Map]) -> Result<Option<String>> {
    let Some(receptors) = &model.scenario.receptors else { return Ok(None) };
    let (terrain, flooded_m) = (model.last_terrain(), model.scenario.arrival_depth_m as f32);
    let cut = Cut::new(terrain.grid().window(), &MapKind::OF_THE_MARK, 1);
    let by_pieces = |rim: usize| {
        let mut pieces = BTreeMap::<Corner, Vec<_>>::new();
        for place in 0..receptors.all.len() {
            for corner in receptors.under(place, terrain.grid()).iter().flat_map(|cells| cut.corners(cells.grown(rim)))
            {
                let places = pieces.entry(corner).or_default();
                places.extend(Some(place).filter(|place| places.last() != Some(place)));
            }
        }
        pieces
    };
    let (mut near, mut asked) = (by_pieces(receptors.rim(&model.scenario)), by_pieces(0));
    let mut sheet = cut.copy_some(flow, &terrain, &cut.maps_of(model, maps), |corner| near.contains_key(&corner));
    // A piece that no water came near still tells its dry receptors from those with no open ground.
    let wet = BTreeMap::from_iter(sheet.pieces());
    asked.extend(wet.keys().filter_map(|corner| near.remove_entry(corner)));
    let (walls, mut tiles, mut order) = (Arc::new(Walls::of(&model.scenario)), Vec::new(), Vec::<usize>::new());
    for (corner, places) in asked {
        for places in places.chunks(RECEPTORS_A_TASK).map(<[_]>::to_vec) {
            let (name, piece) = (model.own(&format!("receptors {}", tiles.len())), wet.get(&corner));
            let group = piece.map_or(("receptors", corner).fold(0).into(), |&piece| flow.group(piece));
            let found = flow.adding_to(&mut sheet.tiles, |flow| flow.tile::<f32>(&name, places.len(), group));
            tiles.push(found);
            order.extend(&places);
            let (model, receptors, walls) = (Arc::clone(model), Arc::clone(receptors), Arc::clone(&walls));
            let (terrain, cells) = (terrain.clone(), cut.cells(corner));
            flow.task("find levels", (piece.map(|it| it.read()), found.fill()), move |(piece, found)| -> Result<()> {
                let (depths, levels) = piece.map(|piece| piece.split_at(cells.cells())).unwrap_or_default();
                let level = |(&depth, &level): (&f32, &f32)| if depth >= flooded_m { level } else { f32::NEG_INFINITY };
                let levels = Vec::from_iter(depths.iter().zip(levels).map(level));
                found.copy_from_slice(&receptors.levels(
                    (&model.scenario, &terrain, &walls),
                    &places,
                    (cells, &levels),
                )?);
                Ok(())
            });
        }
    }
    let mut levels_m = vec![f32::NAN; receptors.all.len()];
    for (place, level_m) in order.into_iter().zip(read_together(flow, &model.own("receptors"), &tiles)?) {
        levels_m[place] = levels_m[place].max(level_m);
    }
    flow.discard(sheet.tiles);
    let unknown = levels_m.iter().filter(|level_m| level_m.is_nan()).count();
    let rows = receptors.all.iter().zip(levels_m).map(|(receptor, level_m)| {
        let over_m = (f64::from(level_m) - receptor.floor_m) as f32;
        let figures = match level_m {
            f32::NEG_INFINITY => [f32::NAN, 0.0],
            _ => [level_m, if over_m < 0.0 { 0.0 } else { over_m }],
        };
        (receptor.name.clone(), figures.to_vec())
    });
    let table = Rows { headings: &["level_m", "over_floor_m"], rows: rows.collect() };
    flow.write_file(&model.own("receptors.csv"), table.to_csv());
    let why = "no solved open ground near them, or are on a weir's line, so their rows in receptors.csv are empty";
    Ok((unknown > 0).then(|| format!("some `receptors` have {why}: {unknown}")))
}
