//! The tables of readings: depths and levels at the gauges, and discharges through the sections and the structures.

use ledgerline::{Flow, Result, Tile};
use ledgerline_flood_io::{Cell, Job, Raster, Readings, Scenario, Window};

use crate::Model;
use crate::basin::Basin;
use crate::kernel::sections;
use crate::settings::MOST_READINGS;

/// The culverts' table.
pub const CULVERTS: &str = "culverts.csv";

/// What a gauge reads. The tables, the page and `ps` all show this.
pub struct Reading {
    /// Over the gauge's own ground.
    pub depth_m: f32,
    /// That of the ground, if it is dry.
    pub level_m: f32,
}

impl Reading {
    /// That of one of a scenario's gauges at a time, given its cell's bed before any breach, and that cell's depth.
    pub fn of(scenario: &Scenario, gauge: usize, [bed_m, depth_m]: [f32; 2], time_s: f64) -> Self {
        let floors = scenario.notch_floors(Window::around([scenario.gauges[gauge].cell]), time_s);
        let floor_m = floors.map(|(_, floor_m)| floor_m as f32).fold(f32::INFINITY, f32::min);
        let bed_m = bed_m.min(floor_m);
        // The gauge's own pixel may be higher than its cell's lowest.
        let pixel_m = scenario.subgrid.as_ref().and_then(|subgrid| subgrid.gauges_m.get(gauge));
        let ground_m = pixel_m.map_or(bed_m, |&pixel_m| floor_m.min(pixel_m as f32));
        let depth_m = if depth_m > 0.0 { (depth_m - (ground_m - bed_m)).max(0.0) } else { depth_m };
        Self { depth_m, level_m: ground_m + depth_m }
    }
}

/// Gathers each table, with its file's name.
pub fn gather(flow: &mut Flow, model: &Model, basin: &Basin) -> Result<Vec<(String, Readings)>> {
    let (scenario, times_s) = (&model.scenario, &model.gauge_times_s);
    let table = |names: Vec<String>, values| Readings { names, times_s: times_s.clone(), values };
    let gauges = || scenario.gauges.iter().map(|gauge| gauge.name.clone()).collect();
    let (mut depths, mut levels) = (depths(flow, times_s.len(), &basin.gauges())?, Vec::new());
    let cells = Vec::from_iter(scenario.gauges.iter().map(|gauge| gauge.cell));
    let beds = cells_of(flow, "gauge beds", &scenario.terrain, &cells)?;
    for (gauge, depths) in depths.chunks_mut(times_s.len()).enumerate() {
        for (depth_m, &time_s) in depths.iter_mut().zip(times_s) {
            let reading = Reading::of(scenario, gauge, [beds[gauge], *depth_m], time_s);
            *depth_m = reading.depth_m;
            levels.push(reading.level_m);
        }
    }
    let mut tables = vec![("gauges.csv", table(gauges(), depths)), ("levels.csv", table(gauges(), levels))];
    let mut sections = discharges(flow, times_s.len(), &basin.sections())?;
    let [culverts, pumps, bridges] = [scenario.culverts.len(), scenario.pumps.len(), scenario.bridges.len()]
        .map(|count| sections.split_off(sections.len() - count * times_s.len()));
    let structures = scenario.pumps.iter().map(|pump| &pump.name).chain(scenario.bridges.iter().map(|it| &it.name));
    for (file, names, values) in [
        ("sections.csv", scenario.sections.iter().map(|section| section.name.clone()).collect(), sections),
        (CULVERTS, scenario.culverts.iter().map(|culvert| culvert.name.clone()).collect(), culverts),
        ("structures.csv", structures.cloned().collect(), [pumps, bridges].concat()),
    ] {
        tables.extend((!values.is_empty()).then(|| (file, table(names, values))));
    }
    tables.extend(basin.pipes.tables(flow)?);
    if let Some(resumed) = &model.resumed {
        tables.iter_mut().for_each(|(file, table)| resumed.prepend(scenario, file, table));
    }
    Ok(tables.into_iter().map(|(file, table)| (file.to_owned(), table)).collect())
}

/// Gathers the readings into as few tiles as can be read, since every read stops every node.
fn depths(flow: &mut Flow, times: usize, gauges: &[(Tile<f32>, usize)]) -> Result<Vec<f32>> {
    let mut depths = Vec::new();
    for (index, gauges) in gauges.chunks(MOST_READINGS / times).enumerate() {
        let group = flow.group(gauges[0].0);
        let all = flow.tile::<f32>(&format!("readings {index}"), gauges.len() * times, group);
        let (each, places): (Vec<_>, Vec<_>) = gauges.iter().map(|(tile, place)| (tile.read(), *place)).unzip();
        flow.task("gather readings", (each, all.fill()), move |(each, all)| {
            for ((to, from), place) in all.chunks_mut(times).zip(each).zip(&places) {
                to.copy_from_slice(&from[place * times..][..times]);
            }
        });
        depths.extend(flow.read(all)?);
    }
    Ok(depths)
}

/// Some cells of a raster. They may lie all over a large one, so each square of it that has any is read by a task of its own.
pub fn cells_of(flow: &mut Flow, name: &str, raster: &Raster, cells: &[Cell]) -> Result<Vec<f32>> {
    const SIDE: usize = 8192;
    let square = |&place: &usize| (cells[place].row / SIDE, cells[place].col / SIDE);
    let mut places = Vec::from_iter(0..cells.len());
    places.sort_by_key(square);
    let job = |places: &[usize]| {
        let (raster, cells) = (raster.clone(), Vec::from_iter(places.iter().map(|&place| cells[place])));
        Job::new(cells.len(), move || cells.iter().map(|&cell| Ok(raster.at(cell)? as f32)).collect())
    };
    let jobs =
        places.chunk_by(|a, b| square(a) == square(b)).flat_map(|it| it.chunks(MOST_READINGS)).map(job).collect();
    let mut values = vec![0.0; cells.len()];
    for (&place, value) in places.iter().zip(ledgerline_flood_io::gather(flow, ("read cells", 0), name, jobs)?) {
        values[place] = value;
    }
    Ok(values)
}

/// Sums the parts of each section or culvert.
fn discharges(flow: &mut Flow, times: usize, sections: &[Vec<(Tile<i64>, usize)>]) -> Result<Vec<f32>> {
    let mut discharges = Vec::new();
    for (index, sections) in sections.chunks(MOST_READINGS / times).enumerate() {
        let all = flow.tile::<f32>(&format!("discharges {index}"), sections.len() * times, 0);
        let parts = sections.iter().enumerate().flat_map(|(to, parts)| parts.iter().map(move |part| (to, part)));
        let (each, places): (Vec<_>, Vec<_>) = parts.map(|(to, (tile, from))| (tile.read(), (to, *from))).unzip();
        flow.task("sum sections", (each, all.fill()), move |(each, all)| {
            let mut sums = vec![0; all.len()];
            for (part, (to, from)) in each.into_iter().zip(&places) {
                sums[to * times..][..times].iter_mut().zip(&part[from * times..]).for_each(|(sum, part)| *sum += part);
            }
            all.iter_mut().zip(sums).for_each(|(m3_s, sum)| *m3_s = (sum as f64 * sections::UNIT_M3_S) as f32);
        });
        discharges.extend(flow.read(all)?);
    }
    Ok(discharges)
}

#[cfg(test)]
mod tests {
    use ledgerline_flood_io::Grid;

    use super::*;

    #[test]
    fn cells_from_all_over_a_large_raster_come_in_the_order_asked_for() {
        let raster = Raster::from_fn(Grid::new(30_000, 30_000, 1.0), |cell| (cell.row + 2 * cell.col) as f64);
        let cells = [(29_000, 5), (1, 2), (9_000, 20_000), (3, 4), (29_000, 5)].map(|(row, col)| Cell { row, col });
        let values = cells_of(&mut Flow::sequential(None), "beds", &raster, &cells).unwrap();
        assert_eq!(values, cells.map(|cell| (cell.row + 2 * cell.col) as f32));
    }
}
