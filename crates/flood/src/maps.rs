//! The maps and snapshots that a scenario has chosen.

mod velocity;

use std::sync::Arc;

use ledgerline::grid::Block;
use ledgerline::{Flow, Read, Result, Tile};
use ledgerline_flood_io::{Convert, KeptState, Map, MapKind, Planes, Rounding, Snapshot, snapshot_file, write_maps};

use crate::Model;
use crate::basin::Basin;
use crate::ground::{self, Ground};
use crate::kernel::records::{Line, Lines};
use crate::kernel::{DEPTH, U, V};
use crate::recorder::{self, record_map, water_map};
use crate::state::regraded;
use crate::subgrid::dams;
use crate::subgrid::deepest::Deepest;
use crate::subgrid::maps::{Quantity, refine};

/// The maps to write at the end.
pub fn last(flow: &mut Flow, model: &Arc<Model>, basin: &Basin) -> Vec<Map> {
    let (scenario, mut maps) = (&model.scenario, Vec::new());
    let (end_s, rounding) = (scenario.duration_s, Rounding::of(scenario));
    for &kind in &scenario.maps {
        let file = || format!("{}.tif", kind.name());
        let record = |line| Map { rounding, ..record_map(model, basin, file(), line, end_s) };
        // Times are scattered among equal ones, or among nodata.
        let times = |map| Map { unit: "s", is_smooth: false, rounding: None, ..map };
        maps.push(match kind {
            MapKind::Depth => Map { rounding, roofs: scenario.roofs, ..water_map(model, basin, file(), DEPTH, end_s) },
            MapKind::MaxDepth => Map { picture: Some(model.own("max_depth.png")), ..record(Line::Depth) },
            MapKind::MaxLevel => regraded::max_level(flow, model, basin, file()),
            MapKind::MaxSpeed => Map { unit: "m/s", convert: Convert::Root, ..record(Line::Speed2) },
            MapKind::MaxHazard => Map { unit: "m2/s", convert: Convert::Root, ..record(Line::Hazard2) },
            MapKind::Arrival => times(record(Line::Arrival)),
            MapKind::TimeOfPeak => times(record(Line::PeakTime)),
            MapKind::Duration => times(derived(flow, model, basin, (file(), end_s), Basin::records, durations)),
            MapKind::Ground => {
                Map { on_terrain: true, ..Map::in_metres(model.own(&file()), Planes::from_iter([]), end_s) }
            }
        });
    }
    let flooded = Quantity::Time(scenario.arrival_depth_m as f32);
    let (mut last, mut greatest) = (Vec::new(), Vec::new());
    for (map, kind) in maps.iter_mut().zip(&scenario.maps) {
        match kind {
            MapKind::Depth => last.push((map, Quantity::Depth)),
            MapKind::MaxDepth | MapKind::MaxLevel => greatest.push((map, Quantity::Depth)),
            MapKind::MaxSpeed => greatest.push((map, Quantity::Speed2)),
            MapKind::MaxHazard => greatest.push((map, Quantity::Hazard2)),
            MapKind::Arrival | MapKind::Duration => greatest.push((map, flooded)),
            MapKind::TimeOfPeak => greatest.push((map, Quantity::Time(0.0))),
            MapKind::Ground => {}
        }
    }
    refine(flow, model, (&water_map(model, basin, String::new(), DEPTH, end_s).planes, &[], &[]), last);
    refine_greatest(flow, model, basin, greatest);
    dams::check(flow, model, &record_map(model, basin, String::new(), Line::Depth, end_s).planes);
    // This also completes the records of a continued run, and a run that continues this one needs it.
    if !scenario.maps.contains(&MapKind::MaxLevel) && scenario.subgrid.is_none() {
        let levels = regraded::max_level(flow, model, basin, KeptState::result_name(KeptState::MAX_LEVEL));
        maps.extend(scenario.keep_state.then_some(levels));
    }
    maps
}

/// The greatest depths, on the grid of the maps.
pub fn greatest_depths(flow: &mut Flow, model: &Arc<Model>, basin: &Basin) -> Planes {
    let mut map = record_map(model, basin, "greatest depths".to_owned(), Line::Depth, model.scenario.duration_s);
    refine_greatest(flow, model, basin, vec![(&mut map, Quantity::Depth)]);
    map.planes
}

/// Puts some maps of the records on the pixels. No pixel is shallower there than in a snapshot, or at the end.
fn refine_greatest(flow: &mut Flow, model: &Arc<Model>, basin: &Basin, maps: Vec<(&mut Map, Quantity)>) {
    let (end_s, mut least) = (model.scenario.duration_s, vec![basin.deepest.planes()]);
    if let Some((first, _)) = maps.first().filter(|_| Deepest::counts(model, end_s)) {
        let mut last = water_map(model, basin, format!("last depths for {}", first.file), DEPTH, end_s);
        refine(flow, model, (&last.planes.clone(), &[], &[]), [(&mut last, Quantity::Depth)]);
        least.push(last.planes);
    }
    let record = |line| record_map(model, basin, String::new(), line, end_s).planes;
    let has_flow = maps.iter().any(|(_, quantity)| matches!(quantity, Quantity::Speed2 | Quantity::Hazard2));
    let (flows, kept) = ([Line::Speed2, Line::Hazard2], Lines::of(&model.scenario));
    let has_both = flows.iter().all(|&line| kept.place(line).is_some());
    let lines = flows.into_iter().filter(|_| has_flow && has_both && model.scenario.subgrid.is_some());
    refine(flow, model, (&record(Line::Depth), &least, &Vec::from_iter(lines.map(record))), maps);
}

/// Writes the snapshots of the basin's time, which leave the nodes as the run goes on.
pub fn write_snapshots(flow: &mut Flow, model: &Arc<Model>, basin: &mut Basin, time_s: f64) -> Result<()> {
    let scenario = &model.scenario;
    if scenario.snapshots.contains(&Snapshot::Velocity) {
        basin.water.sweep_keyed(flow, "fill halos", (), (), |_| None::<Read<f32>>, |(), _, _, _| ());
    }
    let counts = Deepest::counts(model, time_s);
    if counts {
        basin.extend_deepest(flow);
    }
    flow.with_scratch_tiles(|flow| {
        let mut maps = Vec::new();
        let depths = |name| water_map(model, basin, snapshot_file(name, time_s), DEPTH, time_s);
        for snapshot in &scenario.snapshots {
            match snapshot {
                Snapshot::Depth => {
                    maps.push(Map { rounding: Rounding::of(scenario), roofs: scenario.roofs, ..depths("depth") })
                }
                Snapshot::Level => maps.push(Map { on_terrain: true, convert: Convert::Positive, ..depths("level") }),
                Snapshot::Velocity => maps.extend([("velocity_x", U), ("velocity_y", V)].map(|(name, layer)| {
                    let find = move |model: &Model, block: &Block, water: &[f32], ground: &[f32], cells: &mut [f32]| {
                        let bed = Ground::of(block, ground).bed_at(&model.scenario, block, time_s);
                        velocity::of_cells(block, water, &bed, layer, cells);
                    };
                    Map {
                        unit: "m/s",
                        ..derived(flow, model, basin, (snapshot_file(name, time_s), time_s), Basin::ground, find)
                    }
                })),
            }
        }
        let quantities = scenario.snapshots.iter().flat_map(|snapshot| match snapshot {
            Snapshot::Depth | Snapshot::Level => &[Quantity::Depth][..],
            Snapshot::Velocity => &[Quantity::Velocity; 2],
        });
        let mut counted = counts.then(|| depths("counted depth"));
        let all = maps.iter_mut().zip(quantities.copied()).chain(counted.iter_mut().zip([Quantity::Depth]));
        refine(flow, model, (&depths("depth").planes, &[], &[]), all);
        counted.inspect(|depths| basin.deepest.take(flow, &depths.planes));
        flow.export_now(|flow| write_maps(flow, &scenario.mapped_terrain(time_s), &maps))
    })
}

/// A map whose cells a kernel finds from each block's water and one `other` tile.
fn derived(
    flow: &mut Flow,
    model: &Arc<Model>,
    basin: &Basin,
    (file, time_s): (String, f64),
    other: fn(&Basin, &Block) -> Option<Tile<f32>>,
    find: impl Fn(&Model, &Block, &[f32], &[f32], &mut [f32]) + Copy + Send + Sync + 'static,
) -> Map {
    let name = model.own(&file);
    let tile = |block: Block| {
        let ((water, group), other, model) = (basin.water(&block)?, other(basin, &block)?, Arc::clone(model));
        let cells = flow.tile(block.label(&name), block.rows * block.cols, group);
        flow.task("derive map", (water.read(), other.read(), cells.fill()), move |(water, other, cells)| {
            find(&model, &block, water, other, cells);
        });
        Some(cells)
    };
    let tiles = Vec::from_iter(model.settings.layout.blocks().map(tile));
    recorder::map(model, file, time_s, |block| tiles[block.index], |block| (0, block.cols))
}

/// For how long each of a block's cells has been flooded, at the end. See [`Line::Flooded`].
fn durations(Model { scenario, .. }: &Model, block: &Block, water: &[f32], records: &[f32], cells: &mut [f32]) {
    let (lines, end_s) = (Lines::of(scenario), scenario.duration_s as f32);
    for (row, cells) in ground::own_rows(block).zip(cells.chunks_mut(block.cols)) {
        let depths = &water[block.at(DEPTH, (row - block.halo) as isize, 0)..];
        for ((cell, &record), &depth) in
            cells.iter_mut().zip(&records[lines.own(block, Line::Flooded, row)]).zip(depths)
        {
            *cell = if depth >= scenario.arrival_depth_m as f32 { (end_s - record).max(0.0) } else { record };
        }
    }
}
