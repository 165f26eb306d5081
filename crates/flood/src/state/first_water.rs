//! The water that the first run of all began with. The rules of the edges go by it, so every later run inherits it.

use ledgerline::{Flow, Result, bad_input};
use ledgerline_flood_io::{
    Beyond, Convert, Edges, FIRST_GROUP, Initial, KeptState, Map, Plane, Scenario, Window, write_maps,
};

use super::Resumed;
use super::digests::pieces;
use crate::Model;

/// What stands in for the `initial` of a scenario that continues `state`.
pub fn inherited(state: &KeptState, resumed: &Resumed, scenario: &Scenario) -> Result<Initial> {
    if let Some(initial) = state.initial(&scenario.mapped_terrain(0.0)).map_err(bad_input)? {
        return Ok(initial);
    }
    let is_open = scenario.edges == Edges::Free || scenario.boundaries.iter().any(|it| it.kind == Beyond::Free);
    match &scenario.initial {
        _ if !resumed.began_wet() => Ok(Initial::Dry),
        Initial::Dry if is_open => Err(bad_input(state.error(
            "an earlier release kept it, and did not record its first water, which may be a lake at a free edge. Repeat \
             the first run's `initial_level_m` or `initial_depth`, which adds no water",
        ))),
        given => Ok(given.clone()),
    }
}

/// Writes a raster of first depths into the state, and returns the name of its file there.
pub fn keep(flow: &mut Flow, model: &Model) -> Result<Option<String>> {
    let Initial::Depth(raster) = &model.scenario.initial else { return Ok(None) };
    let file = model.own(&KeptState::result_name(KeptState::INITIAL_DEPTH));
    let plane = |(index, cells): (usize, Window)| {
        let (raster, group) = (raster.clone(), FIRST_GROUP + index as u64);
        let tile = flow.tile_with(&format!("{file} {index}"), cells.cells(), group, move |depths: &mut [f32]| {
            raster.read(cells).map(|read| depths.iter_mut().zip(read).for_each(|(to, depth)| *to = depth as f32))
        });
        Plane { tile, cells, start: 0, stride: cells.cols }
    };
    let map = Map {
        planes: pieces(raster).enumerate().map(plane).collect(),
        file,
        absent: 0.0,
        convert: Convert::Same,
        on_terrain: false,
        is_smooth: true,
        rounding: None,
        unit: "m",
        time_s: 0.0,
        picture: None,
        roofs: None,
    };
    write_maps(flow, &model.scenario.mapped_terrain(0.0), &[map])?;
    Ok(Some(KeptState::INITIAL_DEPTH.to_owned()))
}
