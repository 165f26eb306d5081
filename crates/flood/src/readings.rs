//! The tables of readings: depths and levels at the gauges, and discharges through the sections.

use ledgerline::{Flow, Result, Tile};
use ledgerline_flood_io::Readings;

use crate::Model;
use crate::basin::Basin;
use crate::kernel::sections;
use crate::settings::MOST_READINGS;

/// Gathers each table, with its file's name.
pub fn gather(flow: &mut Flow, model: &Model, basin: &Basin) -> Result<Vec<(String, Readings)>> {
    let (scenario, times_s) = (&model.scenario, &model.gauge_times_s);
    let table = |names: Vec<String>, values| Readings { names, times_s: times_s.clone(), values };
    let gauges = || scenario.gauges.iter().map(|gauge| gauge.name.clone()).collect();
    let (depths, mut levels) = (depths(flow, times_s.len(), &basin.gauges())?, Vec::new());
    for (bed_m, depths) in beds(flow, model)?.into_iter().zip(depths.chunks(times_s.len())) {
        levels.extend(depths.iter().map(|depth_m| bed_m + depth_m));
    }
    let mut tables = vec![("gauges.csv", table(gauges(), depths)), ("levels.csv", table(gauges(), levels))];
    if !scenario.sections.is_empty() {
        let names = scenario.sections.iter().map(|section| section.name.clone()).collect();
        tables.push(("sections.csv", table(names, discharges(flow, times_s.len(), &basin.sections())?)));
    }
    if let Some(resumed) = &model.resumed {
        tables.iter_mut().for_each(|(file, table)| resumed.prepend(file, table));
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

/// The ground at each gauge, which one node reads for all.
fn beds(flow: &mut Flow, model: &Model) -> Result<Vec<f32>> {
    let mut beds = Vec::new();
    for (index, gauges) in model.scenario.gauges.chunks(MOST_READINGS).enumerate() {
        let (terrain, gauges) = (model.scenario.terrain.clone(), gauges.to_vec());
        let tile = flow.tile_with(&format!("gauge beds {index}"), gauges.len(), 0, move |beds: &mut [f32]| {
            beds.iter_mut().zip(&gauges).try_for_each(|(bed, gauge)| terrain.at(gauge.cell).map(|m| *bed = m as f32))
        });
        beds.extend(flow.read(tile)?);
    }
    Ok(beds)
}

/// Sums each section's parts.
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
