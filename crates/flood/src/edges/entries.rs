//! How an inflow's water comes in, which goes by the valley that runs away from it.

use std::collections::HashSet;

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge};

use super::claims::Owner;
use super::compass::{ALL, Point, centre, heading, is_row, step};
use super::faces::{Face, GRAZING, SLANT};
use super::laws::Law;
use super::site::{Site, VALLEY_M};
use super::slopes::{Entry, FITTED_CELLS, FLAT, fitted};
use crate::inlets::Inlet;
use crate::kernel::{U, V};

/// Gives each inflow's cells their river's conveyance. Returns the faces between those and nodata or the border, where the bed
/// falls away from them.
pub fn settle(site: &mut Site<'_>) -> Result<Vec<Face>> {
    let (mut faces, mut taken) = (Vec::new(), HashSet::<Cell>::from_iter(site.held()));
    for inflow in 0..site.inflows.len() {
        let river = river(site, inflow)?;
        let (top_m, first) = (lowest(&site.inflows[inflow]).bed_m + VALLEY_M, faces.len());
        for inlet in site.inflows[inflow].iter().filter(|inlet| taken.insert(inlet.cell())) {
            let (cell, river) = (inlet.cell(), river.filter(|_| inlet.bed_m < top_m));
            for facing in outward(site, cell)? {
                let law = law(site, (cell, facing), river)?;
                faces.extend(law.map(|law| Face {
                    cell,
                    facing,
                    side: facing,
                    owner: Owner::Rest(facing as usize),
                    law,
                }));
            }
        }
        if let Some(river) = river {
            direct(site.inflows[inflow].iter_mut().filter(|inlet| inlet.bed_m < top_m), &faces[first..], river);
        }
        // The cells around a point are no cross-section.
        if let Some(Entry { slope, .. }) = river.filter(|_| site.scenario.inflows[inflow].cells.len() > 1) {
            let conveyance = slope.sqrt() / site.manning(lowest(&site.inflows[inflow]).cell())?;
            site.inflows[inflow].iter_mut().for_each(|inlet| inlet.conveyance = conveyance);
        }
    }
    Ok(faces)
}

/// Tells an inflow's cells in a valley how their water comes in, given their `faces` on the outline.
fn direct<'a>(inlets: impl Iterator<Item = &'a mut Inlet>, faces: &[Face], Entry { downstream, .. }: Entry) {
    let crossed = faces.iter().filter(|face| -downstream.dot(heading(face.facing)) > GRAZING);
    let faces = HashSet::<_>::from_iter(crossed.map(|face| (face.cell, face.facing as usize)));
    for inlet in inlets {
        let cell = inlet.cell();
        for facing in ALL.into_iter().filter(|&facing| faces.contains(&(cell, facing as usize))) {
            let (square, along, next) = if is_row(facing) { (V, U, Edge::East) } else { (U, V, Edge::South) };
            inlet.enters[square] = true;
            if faces.contains(&(step(cell, next, 1), facing as usize)) && downstream[along].abs() > SLANT {
                inlet.slant = Some((along, (downstream[along] / downstream[square]) as f32));
            }
        }
    }
}

/// The middle one of those that are lowest.
fn lowest(inlets: &[Inlet]) -> Inlet {
    let floor_m = inlets.iter().map(|inlet| inlet.bed_m).fold(f64::INFINITY, f64::min);
    let floor = Vec::from_iter(inlets.iter().filter(|inlet| inlet.bed_m == floor_m));
    *floor[floor.len() / 2]
}

/// A cell's faces that have no terrain beyond them.
fn outward(site: &Site<'_>, cell: Cell) -> Result<Vec<Edge>> {
    let open = ALL.map(|facing| Ok(site.beds.at(step(cell, facing, 1))?.is_nan().then_some(facing)));
    open.into_iter().filter_map(Result::transpose).collect()
}

/// The valley that falls away from an inflow: to either side of a line, and inward from a point on the outline.
fn river(site: &Site<'_>, inflow: usize) -> Result<Option<Entry>> {
    let (cells, foot) = (&site.scenario.inflows[inflow].cells, lowest(&site.inflows[inflow]).cell());
    let across = (centre(cells[cells.len() - 1].0) - centre(cells[0].0)).perp();
    let inward = -outward(site, foot)?.into_iter().map(heading).sum::<Point>();
    let ways = if cells.len() > 1 { vec![across, -across] } else { vec![inward] };
    let mut steepest = None::<Entry>;
    for onward in ways.into_iter().filter_map(Point::try_normalize) {
        let entry = Entry::measure(&site.beds, site.grid().cell_m(), foot, onward)?;
        steepest = entry.filter(|it| it.slope > steepest.map_or(FLAT, |best| best.slope)).or(steepest);
    }
    Ok(steepest)
}

/// The law of one of those faces. In a `river`'s valley it has the part of the river's speed that crosses it. Elsewhere it
/// goes by the beds in line with it.
fn law(site: &Site<'_>, (cell, facing): (Cell, Edge), river: Option<Entry>) -> Result<Option<Law>> {
    let crossing = river.map(|river| (river, -river.downstream.dot(heading(facing))));
    let (slope, share) = match crossing.filter(|&(_, share)| share > GRAZING) {
        Some((river, share)) => (river.slope * share * share, share),
        None => (-fitted(&site.beds.inward(cell, facing, FITTED_CELLS)?) / site.grid().cell_m(), f64::INFINITY),
    };
    Ok((slope > FLAT).then_some(Law::Inlet(slope as f32, share as f32)))
}
