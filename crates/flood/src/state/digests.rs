//! Hashes of a scenario's rasters, which the nodes make in parallel.

use std::collections::HashMap;
use std::sync::Arc;

use ledgerline::{Arg, Flow, Result};
use ledgerline_flood_io::{Field, Job, Raster, Scenario, Window};

use crate::Model;

/// The rows and columns that one task reads.
const PIECE: (usize, usize) = (256, 2048);
/// How many rasters of rain one task reads a piece of.
const FRAMES: usize = 16;
/// The hash of a piece with a faulty cell. Rain that is past may have one. Any other is refused by the check before the run.
pub const FAULTY: u64 = u64::MAX;

/// Waits for the numbers of a model's jobs.
pub fn gather(flow: &mut Flow, model: &Model, name: &'static str, jobs: Vec<Job<u64>>) -> Result<Vec<u64>> {
    ledgerline_flood_io::gather(flow, (name, model.fingerprint), &model.own(name), jobs)
}

/// Waits for the hashes of all cells of the terrain, the roughness and the soil, and for a number for each spell of rain.
///
/// Coarse rain is hashed on its own pixels, and where those lie is hashed once for all its frames.
pub fn of(flow: &mut Flow, model: &Model) -> Result<([u64; 3], Vec<f64>)> {
    named(flow, model, "digest", &model.scenario)
}

/// The same of another `scenario` than the model's, by tasks with another name.
pub fn named(flow: &mut Flow, model: &Model, name: &'static str, scenario: &Scenario) -> Result<([u64; 3], Vec<f64>)> {
    let terrain = Field::Raster(scenario.terrain.clone());
    let pixels = scenario.subgrid.as_ref().map(|_| Field::Raster(scenario.mapped_terrain(0.0)));
    let soil = scenario.soil.iter().flat_map(|soil| &soil.parameters).map(|field| (2, field));
    let (mut hashes, mut rasters) = (vec![0; 3 + scenario.rain.len()], Vec::new());
    for (which, field) in
        [(0, &terrain), (1, &scenario.manning)].into_iter().chain(soil).chain(pixels.iter().map(|it| (0, it)))
    {
        match field {
            Field::Uniform(value) => hashes[which] = value.fold(hashes[which]),
            Field::Raster(raster) => rasters.push(vec![(which, raster.clone())]),
        }
    }
    let (mut own_pixels, mut grids, mut grid_of_spell) = (Vec::new(), HashMap::new(), HashMap::new());
    for (spell, raster) in frames(scenario) {
        own_pixels.push((3 + spell, raster.coarse().map_or(&raster, |coarse| &coarse.pixels).clone()));
        if let Some(coarse) = raster.coarse() {
            let which = grids.entry(Arc::as_ptr(&coarse.places)).or_insert_with(|| {
                rasters.push(vec![(hashes.len(), Raster::clone(&coarse.places))]);
                hashes.push(0);
                hashes.len() - 1
            });
            grid_of_spell.insert(spell, *which);
        }
    }
    rasters.extend(in_sets(&own_pixels));
    let hashes = hash(flow, model, name, &rasters, hashes)?;
    let rain = scenario.rain.iter().enumerate().map(|(number, spell)| match (&spell.m_s, grid_of_spell.get(&number)) {
        (Field::Uniform(m_s), _) => *m_s,
        (Field::Raster(_), None) => stand_in(hashes[3 + number]),
        (Field::Raster(_), Some(&grid)) => stand_in(hashes[grid].fold(hashes[3 + number])),
    });
    Ok(([hashes[0], hashes[1], hashes[2]], rain.collect()))
}

/// Rasters on one grid that a task reads together, each with the number of the hash that it goes into.
type Set = Vec<(usize, Raster)>;

fn in_sets(frames: &[(usize, Raster)]) -> impl Iterator<Item = Set> {
    frames.chunk_by(|a, b| a.1.grid() == b.1.grid()).flat_map(|alike| alike.chunks(FRAMES)).map(<[_]>::to_vec)
}

fn hash(flow: &mut Flow, model: &Model, name: &'static str, sets: &[Set], mut hashes: Vec<u64>) -> Result<Vec<u64>> {
    let (mut jobs, mut targets) = (Vec::new(), Vec::new());
    for set in sets {
        for piece in pieces(&set[0].1) {
            targets.extend(set.iter().map(|(which, _)| *which));
            let set = set.clone();
            jobs.push(Job::new(set.len(), move || Ok(set.iter().map(|it| cells(&it.1, piece)).collect())));
        }
    }
    for (which, hash) in targets.into_iter().zip(gather(flow, model, name, jobs)?) {
        hashes[which] = hash.fold(hashes[which]);
    }
    Ok(hashes)
}

/// The numbers that a state of an earlier `version` has in place of `rain`, if they are others. Up to version 2 they
/// were of a sample of each raster, and in version 3 of all its cells on the terrain's grid.
pub fn as_in_version(flow: &mut Flow, model: &Model, version: u32, rain: &[f64]) -> Result<Option<Vec<f64>>> {
    let (spells, rasters): (Vec<_>, Vec<_>) = frames(&model.scenario).unzip();
    let hashes = match version {
        ..3 if !rasters.is_empty() => {
            let job = |raster: Raster| Job::new(1, move || Ok(vec![raster.sample_hash().unwrap_or(FAULTY)]));
            gather(flow, model, "sample", rasters.into_iter().map(job).collect())?
        }
        3 if rasters.iter().any(|raster| raster.coarse().is_some()) => {
            let sets = Vec::from_iter(in_sets(&Vec::from_iter(rasters.into_iter().enumerate())));
            hash(flow, model, "earlier digest", &sets, vec![0; spells.len()])?
        }
        _ => return Ok(None),
    };
    let mut rain = rain.to_vec();
    spells.into_iter().zip(hashes).for_each(|(spell, hash)| rain[spell] = stand_in(hash));
    Ok(Some(rain))
}

/// The rasters of rain, each with its spell's number.
fn frames(scenario: &Scenario) -> impl Iterator<Item = (usize, Raster)> {
    scenario.rain.iter().enumerate().filter_map(|(number, spell)| match &spell.m_s {
        Field::Raster(raster) => Some((number, raster.clone())),
        Field::Uniform(_) => None,
    })
}

/// A number for a raster's hash that no rate of rain can be.
fn stand_in(hash: u64) -> f64 {
    1.0 + (hash >> 40) as f64
}

/// A raster in the parts that one task reads.
pub fn pieces(raster: &Raster) -> impl Iterator<Item = Window> + use<> {
    let (rows, cols) = (raster.grid().rows, raster.grid().cols);
    let piece = move |row, col| Window::new(row, col, PIECE.0.min(rows - row), PIECE.1.min(cols - col));
    (0..rows).step_by(PIECE.0).flat_map(move |row| (0..cols).step_by(PIECE.1).map(move |col| piece(row, col)))
}

fn cells(raster: &Raster, piece: Window) -> u64 {
    let add = |hash, value: f64| if value.is_nan() { f64::INFINITY } else { value }.fold(hash);
    raster.read(piece).map_or(FAULTY, |values| values.into_iter().fold(0, add))
}
