//! Hashes of a scenario's rasters, which the nodes make in parallel.

use std::sync::Arc;

use ledgerline::{Arg, Flow, Read, Result};
use ledgerline_flood_io::{Field, Raster, Scenario, Window};

use crate::Model;

/// The rows and columns that one task reads.
const PIECE: (usize, usize) = (256, 2048);
/// The tasks' groups lie beyond those of the blocks.
pub const FIRST_GROUP: u64 = 1 << 40;
/// How many rasters of rain one task reads a piece of.
const FRAMES: usize = 16;

/// Works out some numbers from rasters.
pub type Job = Arc<dyn Fn() -> Result<Vec<u64>> + Send + Sync>;

/// Waits for the numbers of all the jobs, in order. Each is a task that gives as many as it says.
pub fn gather(flow: &mut Flow, model: &Model, name: &'static str, jobs: Vec<(usize, Job)>) -> Result<Vec<u64>> {
    let (mut each, mut total) = (Vec::new(), 0);
    for (number, (count, job)) in (0..).zip(jobs) {
        let tile = flow.tile::<u64>(&model.own(&format!("{name} {number}")), count, FIRST_GROUP + number);
        let accesses = (None::<Read<u8>>, tile.fill());
        flow.task_with(name, model.fingerprint, accesses, move |_, (_, to)| job().map(|it| to.copy_from_slice(&it)));
        each.push(tile.read());
        total += count;
    }
    let all = flow.tile::<u64>(&model.own(&format!("{name}s")), total, 0);
    flow.task("gather digests", (each, all.fill()), |(each, all)| all.copy_from_slice(&each.concat()));
    flow.read(all)
}

/// Waits for the hashes of all cells of the terrain, the roughness and the soil, and for a number for each spell of rain.
pub fn of(flow: &mut Flow, model: &Model) -> Result<([u64; 3], Vec<f64>)> {
    let scenario = &model.scenario;
    let terrain = Field::Raster(scenario.terrain.clone());
    let soil = scenario.soil.iter().flat_map(|soil| &soil.parameters).map(|field| (2, field));
    let (mut hashes, mut rasters) = (vec![0; 3 + scenario.rain.len()], Vec::new());
    for (which, field) in [(0, &terrain), (1, &scenario.manning)].into_iter().chain(soil) {
        match field {
            Field::Uniform(value) => hashes[which] = value.fold(hashes[which]),
            Field::Raster(raster) => rasters.push(vec![(which, raster.clone())]),
        }
    }
    let frames = Vec::from_iter(frames(scenario).map(|(spell, raster)| (3 + spell, raster)));
    rasters.extend(frames.chunks(FRAMES).map(<[_]>::to_vec));

    let (mut jobs, mut targets) = (Vec::<(usize, Job)>::new(), Vec::new());
    for together in &rasters {
        for piece in pieces(&scenario.terrain) {
            targets.extend(together.iter().map(|(which, _)| *which));
            let together = together.clone();
            jobs.push((together.len(), Arc::new(move || together.iter().map(|it| cells(&it.1, piece)).collect())));
        }
    }
    for (which, hash) in targets.into_iter().zip(gather(flow, model, "digest", jobs)?) {
        hashes[which] = hash.fold(hashes[which]);
    }
    let rain = scenario.rain.iter().zip(&hashes[3..]).map(|(spell, &hash)| match spell.m_s {
        Field::Uniform(m_s) => m_s,
        Field::Raster(_) => stand_in(hash),
    });
    Ok(([hashes[0], hashes[1], hashes[2]], rain.collect()))
}

/// The numbers that releases up to 0.4.0 had in place of `rain`, unless no spell is a raster. They hashed only a sample.
pub fn sampled(flow: &mut Flow, model: &Model, rain: &[f64]) -> Result<Option<Vec<f64>>> {
    let job = |(_, raster): (_, Raster)| (1, Arc::new(move || Ok(vec![raster.sample_hash()?])) as Job);
    let (jobs, mut rain) = (Vec::from_iter(frames(&model.scenario).map(job)), rain.to_vec());
    if jobs.is_empty() {
        return Ok(None);
    }
    for ((spell, _), hash) in frames(&model.scenario).zip(gather(flow, model, "sample", jobs)?) {
        rain[spell] = stand_in(hash);
    }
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

fn cells(raster: &Raster, piece: Window) -> Result<u64> {
    let values = raster.read(piece)?.into_iter();
    Ok(values.fold(0, |hash, value| if value.is_nan() { f64::INFINITY } else { value }.fold(hash)))
}
