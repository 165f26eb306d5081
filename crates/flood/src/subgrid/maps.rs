//! Maps on the pixels, from maps on the cells.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline::{Flow, Result};
use ledgerline_flood_io::{Map, Plane, Planes, Subgrid, Window};

use super::shares::Shares;
use super::surface::{self, Surface};
use crate::{Model, survey};

/// A pixel's values depend on cells up to this far from its own. That is the reach of its water, and one more for [`tamed`].
const REACH: usize = surface::REACH + 1;

/// What a map holds, and so how a pixel's value follows from its cell's.
#[derive(Clone, Copy)]
pub enum Quantity {
    /// The pixel has its own depth.
    Depth,
    /// A cell's flow is shared as in a channel: the speed goes by the square root of the depth.
    Velocity,
    /// The square of a speed.
    Speed2,
    /// The square of a speed times a depth.
    Hazard2,
    /// Each pixel that is at least this deep has its cell's time.
    Time(f32),
}

/// Puts some maps on the pixels, if the terrain is sub-grid. `depths` says where their water is, and each plane is a block's.
/// A pixel is at `least` as deep as in some maps that are on the pixels already. Maps of the greatest speed and hazard use the
/// records of both as `peaks`, if there are both.
pub fn refine<'a>(
    flow: &mut Flow,
    model: &Arc<Model>,
    (depths, least, peaks): (&Planes, &[Planes], &[Planes]),
    maps: impl IntoIterator<Item = (&'a mut Map, Quantity)>,
) {
    let (maps, layout) = (Vec::from_iter(maps), model.settings.layout);
    let Some(&Subgrid { side, .. }) = model.scenario.subgrid.as_ref().filter(|_| !maps.is_empty()) else { return };
    let layers = [depths].into_iter().chain(maps.iter().map(|(map, _)| &map.planes)).chain(peaks);
    let layers = Vec::from_iter(layers.map(|planes| by_block(model, planes, 1)));
    let least = Vec::from_iter(least.iter().map(|planes| by_block(model, planes, side)));
    let rules = Arc::<[_]>::from_iter(maps.iter().map(|(map, quantity)| (*quantity, map.absent)));
    let (time_s, count, mut refined) = (maps[0].0.time_s, layers.len(), Vec::new());
    for (index, &Plane { tile, cells, .. }) in &layers[0] {
        let mut near = Vec::new();
        for block in survey::blocks_over(layout, cells.grown(REACH)) {
            near.extend(layers.iter().enumerate().filter_map(|(layer, planes)| Some((layer, *planes.get(&block)?))));
        }
        let (name, group) = (format!("{} on pixels {index}", maps[0].0.file), flow.group(tile));
        let pixels = flow.tile(&name, maps.len() * cells.refined(side).cells(), group);
        let least = Vec::from_iter(least.iter().filter_map(|planes| planes.get(index).copied()));
        let reads = Vec::from_iter(near.iter().map(|(_, plane)| plane).chain(&least).map(|plane| plane.tile.read()));
        let (model, rules, window) = (Arc::clone(model), Arc::clone(&rules), cells.grown(REACH));
        flow.task("map pixels", (reads, pixels.update()), move |(tiles, pixels)| {
            let mut layers = vec![vec![0.0; window.cells()]; count];
            let (mut tiles, mut least_m) = (tiles.into_iter(), vec![0.0; pixels.len() / rules.len()]);
            for ((layer, plane), tile) in near.iter().zip(&mut tiles) {
                copy(plane, tile, window, &mut layers[*layer]);
            }
            for (plane, tile) in least.iter().zip(tiles) {
                least_m.iter_mut().zip(&tile[plane.start..]).for_each(|(least, depth)| *least = depth.max(*least));
            }
            paint(&model, (cells, side, time_s), (&layers, &least_m), &rules, pixels)
        });
        refined.push((pixels, cells.refined(side)));
    }
    for (layer, (map, _)) in maps.into_iter().enumerate() {
        let plane = |&(tile, cells): &(_, Window)| Plane::of_layer(tile, cells, layer);
        map.planes = refined.iter().map(plane).collect();
    }
}

/// Some planes, which have `side` values along a cell, by their blocks.
pub(super) fn by_block(model: &Model, planes: &Planes, side: usize) -> BTreeMap<usize, Plane> {
    let block = |cells: Window| model.settings.layout.holding(cells.row as usize / side, cells.col as usize / side);
    BTreeMap::from_iter(planes.iter().map(|it| (block(it.cells).index, it)))
}

/// Copies what a plane's `tile` has of a window into that window's `values`.
pub(super) fn copy(plane: &Plane, tile: &[f32], window: Window, values: &mut [f32]) {
    let Some(part) = plane.cells.overlap(window) else { return };
    for (to, from) in window.spans(part, window.cols).zip(plane.cells.spans(part, plane.stride)) {
        values[to].copy_from_slice(&tile[plane.start..][from]);
    }
}

/// Fills the `pixels` under a block's `own` cells, which are zeros, one map after another. The `layers` have the depths and then each map's
/// values and any peaks, with the cells within [`REACH`]. The `rules` have each map's quantity, and its value on dry ground.
/// Each pixel has at `least` some depth.
fn paint(
    model: &Model,
    (own, side, time_s): (Window, usize, f64),
    (layers, least): (&[Vec<f32>], &[f32]),
    rules: &[(Quantity, f32)],
    pixels: &mut [f32],
) -> Result<()> {
    let (window, len) = (own.grown(REACH), pixels.len() / rules.len());
    pixels
        .chunks_mut(len)
        .zip(rules)
        .filter(|(_, rule)| rule.1 != 0.0)
        .for_each(|(pixels, &(_, dry))| pixels.fill(dry));
    if layers[0].iter().all(|&depth| depth == 0.0) {
        return Ok(());
    }
    let Surface { depths, stored, borrowed, .. } = Surface::new(&model.scenario, (side, time_s), window, &layers[0])?;
    let mut own_depths = depths.clone();
    borrowed.iter().for_each(|&[cell, pixel, _]| own_depths.of_mut(cell)[pixel] = 0.0);
    let peaks2 = |at: usize| Some(layers[1 + rules.len()..].first_chunk()?.each_ref().map(|peaks2| peaks2[at]));
    let shares = |at: usize| (layers[0][at] > 0.0).then(|| Shares::of(own_depths.of(at), stored[at], peaks2(at)));
    let channels = Vec::from_iter((0..window.cells()).map(shares));
    let maps = rules.iter().zip(&layers[1..]);
    let maps = Vec::from_iter(
        maps.map(|(&(quantity, dry), values)| (quantity, dry, tamed(quantity, (values, window.cols), &channels))),
    );
    let (all, arrival_m) = (window.spans(own, window.cols).flatten(), model.scenario.arrival_depth_m as f32);
    for [cell, pixel, source] in all.flat_map(|at| (0..side * side).map(move |pixel| [at, pixel, at])).chain(borrowed) {
        let (row, col) = ((cell / window.cols).wrapping_sub(REACH), (cell % window.cols).wrapping_sub(REACH));
        if row >= own.rows || col >= own.cols {
            continue;
        }
        let to = (row * side + pixel / side) * own.cols * side + col * side + pixel % side;
        // A sloping surface floods no pixel of a cell that has no time of arrival.
        let most = if layers[0][source] < arrival_m { layers[0][source] } else { f32::MAX };
        let depth = depths.of(cell)[pixel].min(most).max(least[to]);
        // More than that has come round a bank, from a cell beside it.
        let around = [cell - window.cols, cell, cell + window.cols].into_iter().flat_map(|at| at - 1..=at + 1);
        let deeper = |a: usize, b: usize| if layers[0][b] > layers[0][a] { b } else { a };
        let source = if depth > most { around.fold(source, deeper) } else { source };
        let Some(shares) = channels[source].as_ref().filter(|_| depth > 0.0) else { continue };
        for (map, &(quantity, dry, ref values)) in maps.iter().enumerate() {
            pixels[map * len + to] = match quantity {
                Quantity::Depth => depth,
                Quantity::Velocity | Quantity::Speed2 | Quantity::Hazard2 => {
                    values[source] * shares.at(quantity, depth)
                }
                Quantity::Time(from_m) if depth >= from_m => values[source],
                Quantity::Time(_) => dry,
            };
        }
    }
    Ok(())
}

/// Some cells' `values` in rows of some `cols`, less what only their hidden water would make of a speed or a hazard.
///
/// A cell's discharge is put on the pixels that its water is seen to reach. Beside a thin wall that is right, and makes them as
/// fast as the stream. But if rough ground hides all but a puddle, that would get any speed. So it goes only as far as
/// the greatest value in the cells around.
fn tamed<'a>(quantity: Quantity, (values, cols): (&'a [f32], usize), channels: &[Option<Shares>]) -> Cow<'a, [f32]> {
    let mut tamed = Cow::from(values);
    if !matches!(quantity, Quantity::Speed2 | Quantity::Hazard2) {
        return tamed;
    }
    let greatest =
        |at: usize| channels[at].as_ref().map_or(0.0, |shares| values[at] * shares.at(quantity, shares.deepest));
    for (at, shares) in channels.iter().enumerate().take(values.len() - cols - 1).skip(cols + 1) {
        let Some(shares) = shares.as_ref().filter(|shares| shares.seen2 < 1.0) else { continue };
        let around = [at - cols, at, at + cols].into_iter().flat_map(|at| at - 1..=at + 1).filter(|&other| other != at);
        let (own, most) = (greatest(at), around.map(greatest).fold(0.0, f32::max));
        if own > most {
            tamed.to_mut()[at] *= (most / own).max(shares.seen2);
        }
    }
    tamed
}
