//! Whether a scenario's breaches have cut the same notches as a state's by its end, whatever else differs in its weirs.

use std::collections::BTreeMap;

use ledgerline::{Arg, Flow, Result};
use ledgerline_flood_io::{Job, KeptState, Raster, Scenario, Window};

use super::{digests, recut, regraded};
use crate::Model;

/// A state's hash of its notches. It has none before scheme 11, or if it has no breach.
const FILE: &str = "notches.bin";
/// A ledger balances to this share of its water.
const BALANCE: f64 = 1e-5;

fn hash(scenario: &Scenario, time_s: f64) -> u64 {
    let mut floors = BTreeMap::<usize, f64>::new();
    for (at, floor_m) in scenario.notch_floors(scenario.terrain.grid().window(), time_s) {
        floors.entry(at).and_modify(|other_m| *other_m = floor_m.min(*other_m)).or_insert(floor_m);
    }
    floors.into_iter().fold(0, |hash, (at, floor_m)| (at as u64, floor_m).fold(hash))
}

/// Writes that hash into the state, and returns its name there.
pub fn keep(flow: &mut Flow, model @ Model { scenario, .. }: &Model) -> Result<Option<String>> {
    if scenario.breaches().next().is_none() {
        return Ok(None);
    }
    let bytes = postcard::to_stdvec(&hash(scenario, scenario.duration_s))?;
    flow.write_file(&model.own(&KeptState::result_name(FILE)), bytes);
    Ok(Some(FILE.to_owned()))
}

/// Whether some `scenario` has the state's, at least under its water. No two calls have the same `name`.
///
/// A state with no hash is judged by that water. Each wet cell must have the bed that it had. A sub-grid cell may have
/// that and other pixels, so the cells together must also hold what the ledger says.
pub fn are_kept(
    flow: &mut Flow,
    (model, name): (&Model, &'static str),
    state: &KeptState,
    scenario: &Scenario,
) -> Result<bool> {
    if state.has(FILE) {
        let kept: u64 = postcard::from_bytes(&state.bytes(FILE)?).map_err(|_| state.damaged(FILE))?;
        return Ok(kept == hash(scenario, state.time_s()));
    }
    let job = |piece: Window| {
        let (state, scenario) = (state.clone(), scenario.clone());
        Job::new(1, move || Ok(vec![held_m3(&state, &scenario, piece)?.to_bits()]))
    };
    let parts = digests::gather(flow, model, name, digests::pieces(&scenario.terrain).map(job).collect())?;
    let held_m3: f64 = parts.into_iter().map(f64::from_bits).sum();
    let ledger = model.resumed.as_ref().and_then(|resumed| resumed.on_the_ground_m3());
    let is_balanced = ledger.is_some_and(|[kept_m3, all_m3]| (held_m3 - kept_m3).abs() <= BALANCE * all_m3);
    Ok(is_balanced || scenario.subgrid.is_none() && !held_m3.is_nan())
}

/// The water that a state's depths in a window are on a scenario's ground. It is NaN if any was on another bed.
fn held_m3(state: &KeptState, scenario: &Scenario, window: Window) -> Result<f64> {
    let (beds, pixels) = (scenario.terrain_at(state.time_s()), scenario.mapped_terrain(state.time_s()));
    let (side, maps): (_, [Raster; 2]) = (
        scenario.subgrid.as_ref().map_or(1, |subgrid| subgrid.side),
        [state.map(regraded::LEVEL, &beds)?, state.map("end/depth.tif", &beds)?],
    );
    if regraded::misfits(&beds, window, maps.each_ref())?.contains(&true) {
        return Ok(f64::NAN);
    }
    let (depths_m, beds_m, mut sum_m) = (maps[1].read(window)?, beds.read(window)?, 0.0);
    for (row, (depths_m, beds_m)) in (window.row..).zip(depths_m.chunks(window.cols).zip(beds_m.chunks(window.cols))) {
        if !depths_m.iter().any(|&depth_m| depth_m > 0.0) {
            continue;
        }
        let heights_m = pixels.read(Window { row, rows: 1, ..window }.refined(side))?;
        for (col, &depth_m) in depths_m.iter().enumerate().filter(|(_, depth_m)| **depth_m > 0.0) {
            let own = heights_m.chunks(window.cols * side).flat_map(|line| &line[col * side..][..side]);
            sum_m += recut::held_m(&recut::over_bed(own.copied().collect(), beds_m[col]), depth_m);
        }
    }
    Ok(sum_m * pixels.grid().cell_m() * pixels.grid().cell_m())
}
