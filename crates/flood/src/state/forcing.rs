//! Whether two scenarios do the same to the water during a period.

use std::ops::Range;

use ledgerline::{Arg, Result};
use ledgerline_flood_io::{Air, Boundary, Culvert, Field, Scenario, Series, Stretch, Weir};

/// A hash of a value as it is printed.
pub fn text(value: &dyn std::fmt::Debug) -> u64 {
    format!("{value:?}").as_str().fold(0)
}

/// Hashes of the terrain, the roughness, the soil, the weirs up to a time, the culverts, the boundaries and the
/// settings, given those of the first three's fields.
pub fn parts(scenario: &Scenario, [terrain, manning, soil]: [u64; 3], end_s: f64) -> [u64; 7] {
    let law = text(&(scenario.soil.as_ref().map(|soil| soil.law), scenario.infiltration_m_s));
    let settings = text(&(scenario.solver.alpha, scenario.solver.max_dt_s));
    let law = scenario.soil.iter().flat_map(|soil| soil.recovery_s).fold(law, |hash, it| it.fold(hash));
    [terrain, manning, law.fold(soil), weirs(scenario, end_s, 0), conduits(scenario), boundaries(scenario), settings]
}

/// A hash of all that moves the water from one time up to another. Nothing outside the period counts. It only
/// samples the rasters: [`super::past`] compares them whole.
pub fn hash(scenario: &Scenario, Range { start, end }: Range<f64>) -> Result<u64> {
    let field = |field: &Field| match field {
        Field::Uniform(value) => Ok(value.to_bits()),
        Field::Raster(raster) => raster.sample_hash(),
    };
    let series = |series: &Series| (series.at(start), series.integral(start, end));

    let mut hash = (scenario.terrain.sample_hash()?, field(&scenario.manning)?, scenario.infiltration_m_s).fold(0);
    hash = (boundaries(scenario), conduits(scenario)).fold(hash);
    if let Some(soil) = &scenario.soil {
        hash = (text(&soil.law), field(&soil.parameters[0])?, field(&soil.parameters[1])?, field(&soil.parameters[2])?)
            .fold(hash);
    }
    hash = scenario.soil.iter().flat_map(|soil| soil.recovery_s).fold(hash, |hash, it| it.fold(hash));
    if let Some(Air::Gridded(variables)) = scenario.wind.as_ref().map(|wind| &wind.air) {
        for frame in variables.iter().flatten().flat_map(|frames| frames.during(start..end)) {
            hash = frame.map(|(time_s, values)| (time_s, &values[..]).fold(hash))?;
        }
    }
    let (begun, later) = scenario.rain.split_at(scenario.rain.partition_point(|spell| spell.from_s <= start));
    hash = field(begun.last().map_or(&Field::Uniform(0.0), |spell| &spell.m_s))?.fold(hash);
    for spell in later.iter().take_while(|spell| spell.from_s < end) {
        hash = (spell.from_s, field(&spell.m_s)?).fold(hash);
    }
    for inflow in scenario.inflows.iter().filter(|inflow| inflow.m3_s.integral(start, end) > 0.0) {
        hash = (text(&inflow.cells), series(&inflow.m3_s)).fold(hash);
    }
    for level in &scenario.levels {
        hash = (place(&level.stretch), series(&level.level_m)).fold(hash);
    }
    for (_, place, control) in controls(scenario) {
        hash = (place, series(control)).fold(hash);
    }
    Ok(weirs(scenario, end, hash))
}

/// The series that work the structures, and those of a sewer, of levels' points and of the wind. Each comes with what messages call it, and a hash of its place.
pub fn controls(scenario: &Scenario) -> impl Iterator<Item = (String, u64, &Series)> {
    let culverts = scenario.culverts.iter().zip(1..);
    let gates = culverts.filter_map(|(it, number)| {
        it.opening.as_ref().map(|series| (format!("[[culvert]] number {number}"), text(&it.ends), series))
    });
    let pumps = scenario.pumps.iter().zip(1..);
    let pumps =
        pumps.map(|(it, number)| (format!("[[pump]] number {number}"), text(&(it.intake, it.outlet)), &it.m3_s));
    let sewer = scenario.sewer.iter().flat_map(|sewer| &sewer.series);
    let sewer = sewer.map(|(name, series)| (format!("the sewer's series {name:?}"), text(name), series));
    let points = scenario.levels.iter().zip(1..).flat_map(|(level, number)| {
        level
            .points
            .iter()
            .map(move |it| (format!("a point of [[level]] number {number}"), text(&it.place), &it.level_m))
    });
    let wind = scenario.wind.iter().flat_map(|wind| match &wind.air {
        Air::Uniform { speed_m_s, from_deg } => vec![("speed_m_s", speed_m_s), ("from_deg", from_deg)],
        Air::Gridded(_) => Vec::new(),
    });
    gates
        .chain(pumps)
        .chain(sewer)
        .chain(points)
        .chain(wind.map(|(key, series)| (format!("the wind's `{key}`"), key.fold(0), series)))
}

/// A hash of all that the scenario says of the outline, some of which may come from files beside its own.
pub fn outline(scenario: &Scenario) -> u64 {
    scenario.levels.iter().fold(boundaries(scenario), |hash, level| place(&level.stretch).fold(hash))
}

/// A hash of where a level is. Kept states have it, so that of an `edge` must not change.
pub fn place(stretch: &Stretch) -> u64 {
    match stretch {
        Stretch::Edge { cells, .. } => text(cells),
        Stretch::Line(line) => text(line),
    }
}

/// Likewise of `edges` and the `[[boundary]]` tables.
fn boundaries(scenario: &Scenario) -> u64 {
    let table = |Boundary { stretch, kind }: &Boundary| match stretch {
        Stretch::Edge { edge, cells, .. } => format!("Boundary {{ edge: {edge:?}, cells: {cells:?}, kind: {kind:?} }}"),
        Stretch::Line(line) => format!("Boundary {{ line: {line:?}, kind: {kind:?} }}"),
    };
    let outline = text(&format_args!(
        "({:?}, [{}])",
        scenario.edges,
        Vec::from_iter(scenario.boundaries.iter().map(table)).join(", ")
    ));
    // The air is a boundary too.
    scenario.wind.iter().fold(outline, |hash, wind| text(&wind.drag).fold(hash))
}

/// A hash of the culverts, the pumps and the sewer, without their series. Their names move no water.
fn conduits(scenario: &Scenario) -> u64 {
    let culverts = scenario.culverts.iter().map(|culvert| Culvert { name: String::new(), ..culvert.clone() });
    let pumps = scenario.pumps.iter().map(|pump| text(&(pump.intake, pump.outlet, pump.on_m, pump.off_m)));
    with_sewer(scenario, pumps.fold(text(&Vec::from_iter(culverts)), |hash, pump| pump.fold(hash)))
}

/// Folds any sewer into a hash, without its series.
pub fn with_sewer(scenario: &Scenario, hash: u64) -> u64 {
    let Some(sewer) = &scenario.sewer else { return hash };
    sewer.sealed.iter().fold((sewer.network.digest, sewer.opening_m2).fold(hash), |hash, &it| u64::from(it).fold(hash))
}

/// Folds the weirs up to a time, and the bridges, into a hash.
fn weirs(scenario: &Scenario, end: f64, mut hash: u64) -> u64 {
    for Weir { faces, crest_m, steps, breach } in &scenario.weirs {
        hash = text(&(
            faces,
            crest_m,
            breach.as_ref().filter(|breach| breach.trigger.is_some() || breach.during_s.start < end),
        ))
        .fold(hash);
        hash = steps.iter().fold(hash, |hash, step| step.fold(hash));
    }
    let bridges = scenario.bridges.iter().map(|it| {
        let parts = it.shares.iter().map(|share| share.part).filter(|&part| part != 1.0).chain(it.opening.width_m);
        parts.fold(text(&(&it.place, it.soffit_m, it.deck_m, it.form_loss)), |hash, part| part.fold(hash))
    });
    bridges.fold(hash, |hash, bridge| bridge.fold(hash))
}

#[cfg(test)]
mod tests {
    use ledgerline_flood_io::{Beyond, Bridge, Edge, Grid, Raster, Window};

    use super::*;

    #[test]
    fn a_bridge_without_shares_has_the_hash_that_earlier_releases_kept() {
        let grid = Grid::new(4, 4, 1.0);
        let [place, faces] = [2.0, 3.0].map(|north| grid.faces_along(&[[2.0, 0.0], [2.0, north]]));
        let (kept, name) = (text(&(&place, 1.0, 2.0, 0.0)).fold(0), String::new());
        let mut scenario = Scenario::new(Raster::from_fn(grid, |_| 0.0), 1.0);
        scenario.bridges = vec![Bridge {
            name,
            faces,
            shares: vec![],
            place,
            opening: Default::default(),
            soffit_m: 1.0,
            deck_m: 2.0,
            form_loss: 0.0,
        }];
        assert_eq!(weirs(&scenario, 1.0, 0), kept);
    }

    #[test]
    fn a_stretch_by_edge_has_the_hashes_that_earlier_releases_kept() {
        let mut scenario = Scenario::new(Raster::from_fn(Grid::new(2, 3, 1.0), |_| 0.0), 1.0);
        let stretch = Stretch::of_cells(Edge::East, Window::new(0, 2, 2, 1));
        let cells = "Window { row: 0, col: 2, rows: 2, cols: 1 }";
        assert_eq!(place(&stretch), cells.fold(0));
        scenario.boundaries = vec![Boundary { stretch, kind: Beyond::Closed }];
        let kept = format!("(Free, [Boundary {{ edge: East, cells: {cells}, kind: Closed }}])");
        assert_eq!(boundaries(&scenario), kept.as_str().fold(0));
    }
}
