//! Inflows and level boundaries. A task applies the ones in its halo too, but counts only its own.

use std::collections::BTreeMap;
use std::ops::Range;

use super::faces::{Staged, find};
use super::sheet::{self, Field, Rows, Sheet};
use super::{FILM_M, U, V, Work, openings, sections, storage, strips};
use crate::boundary::{Boundary, Fed, Held};
use crate::ground;
use crate::inlets::Spread;
use crate::passed::{self, Depths};
use crate::subgrid::tables::Tables;
use crate::tally::Moved;
use crate::{GRAVITY, Model};

/// Sub-grid ground that stands this high between the outline and a cell's lowest pixel is a bank.
const BANK_M: f32 = 0.1;

/// Critical flow from still water of some depth, over the strips of a face.
fn critical_m2_s(strips: impl ExactSizeIterator<Item = f32>, depth: f32) -> f64 {
    let count = strips.len() as f64;
    let depths_m = strips.map(|strip| 2.0 / 3.0 * f64::from(depth - strip).max(0.0));
    depths_m.map(|depth_m| depth_m * (GRAVITY * depth_m).sqrt()).sum::<f64>() / count
}

/// The depth over which a level gives its cell in a `row` all that flows on from there. Behind a bank it never does.
pub fn refilled_over_m(tables: &Tables<'_>, held: &Held, row: usize) -> f32 {
    let has_face = row > 0 && held.col > 0;
    let sill =
        if has_face { strips::sill(tables, openings::face_of_cell(held.facing, (row, held.col), false)) } else { 0.0 };
    if sill > BANK_M { f32::INFINITY } else { sill.max(FILM_M) }
}

/// The layer, row and column of those of a cell's faces that are in some `rows`, and whether its water leaves them forwards.
pub fn ways_out(row: usize, col: usize, rows: &Range<usize>) -> impl Iterator<Item = (usize, usize, usize, bool)> {
    let [west, north] = [col, row].map(|place| place.wrapping_sub(1));
    let faces = [(U, row, col, true), (V, row, col, true), (U, row, west, false), (V, north, col, false)];
    faces.into_iter().filter(|face| rows.contains(&face.1))
}

/// Gives the faces of inflows on the outline their river's velocity, in some patches whose cells are in some `lines`.
///
/// The face ahead of an inlet gains what that has beyond it. One along the edge takes the river's slant, unless its water is pushed the
/// other way. Slow water turns by itself, and a speed that it got for nothing would stir it.
pub fn enter(boundary: &Boundary, (rows, lines): (&Rows<'_>, Range<usize>), staged: &mut [Staged<'_>]) {
    let inlets =
        |lines: Range<usize>| lines.flat_map(|line| boundary.inflows.row(line).iter().map(move |fed| (line, fed)));
    for (line, Fed { col, inlet, .. }) in inlets(lines.start..lines.end + 1) {
        for (layer, line, col, forward) in ways_out(line, *col, &lines).filter(|face| inlet.enters[face.0]) {
            let Some(patch) = find(staged, col) else { continue };
            let (faces, place) = (&mut staged[patch].layers[layer], sheet::place(line, col));
            let (sign, [own, _]) =
                (if forward { 1.0 } else { -1.0 }, rows.beside(Field::velocity(layer), layer, line, col));
            let gained = sign * faces.in_line(place)[usize::from(!forward)] - own.abs();
            if gained > 0.0 && sign * faces.velocity.0[place] > 0.0 {
                faces.velocity.0[place] += sign * gained;
            }
        }
    }
    for (line, &Fed { col, inlet, .. }) in inlets(lines) {
        let Some(((layer, slant), patch)) = inlet.slant.zip(find(staged, col)) else { continue };
        let (faces, place) = (&mut staged[patch].layers[layer], sheet::place(line, col));
        let (across, turned) = (faces.across.0[place], faces.across.0[place] * slant);
        let is_supercritical = across * across + turned * turned > faces.depth.0[place] * GRAVITY as f32;
        if is_supercritical && turned * faces.velocity.0[place] > 0.0 {
            (faces.velocity.0[place], faces.most2.0[place]) = (turned, f32::INFINITY);
        }
    }
}

/// One task's sources. Rows and columns are the tile's, and steps are the batch's.
pub struct Sources<'a> {
    model: &'a Model,
    work: &'a Work<'a>,
    /// Each fed cell's share of its inflow during the batch.
    shares: Vec<f64>,
    /// The volume of each inflow that reaches the tile, in each of the task's steps.
    inflows_m3: BTreeMap<usize, Vec<f64>>,
    /// The height of each series of a level that reaches the tile, after each of the task's steps.
    levels_m: BTreeMap<(usize, usize), Vec<f64>>,
}

impl<'a> Sources<'a> {
    /// Prepares them.
    pub fn new(model: &'a Model, work: &'a Work<'a>) -> Self {
        let (mut spreads, mut shares) = (BTreeMap::new(), vec![1.0; work.boundary.inflows.len()]);
        let sources = work.boundary.inflows.items().iter().zip(&mut shares);
        for (source, share) in sources.filter(|(source, _)| model.edges.inflows[source.inflow].len() > 1) {
            let spread = spreads.entry(source.inflow).or_insert_with(|| {
                let m3_s = model.scenario.inflows[source.inflow].m3_s.max(work.batch.start_s, work.batch.end_s);
                Spread::new(&model.edges.inflows[source.inflow], m3_s)
            });
            *share = spread.share(&source.inlet);
        }
        let (mut inflows_m3, mut levels_m) = (BTreeMap::new(), BTreeMap::new());
        for &Fed { inflow, .. } in work.boundary.inflows.items() {
            let during = |step| {
                model.scenario.inflows[inflow].m3_s.integral(work.batch.time_s(step), work.batch.time_s(step + 1))
            };
            inflows_m3.entry(inflow).or_insert_with(|| work.steps.clone().map(during).collect());
        }
        for (level, series) in
            work.boundary.levels.items().iter().flat_map(|it| it.between.0.map(|series| (it.level, series)))
        {
            let after = |step| model.scenario.levels[level].series(series).at(work.batch.time_s(step + 1));
            levels_m.entry((level, series)).or_insert_with(|| work.steps.clone().map(after).collect());
        }
        Self { model, work, shares, inflows_m3, levels_m }
    }

    /// Adds a step's inflows to the depths that a row gains.
    pub fn pour(&self, step: usize, row: usize, added: &mut [f32], moved: &mut Moved) {
        let Work { block, boundary, steps, .. } = self.work;
        for (source, share) in boundary.inflows.row(row).iter().zip(&self.shares[boundary.inflows.places(row)]) {
            let m3 = self.inflows_m3[&source.inflow][step - steps.start] * share;
            added[source.col] += (m3 / self.model.cell_m2()) as f32;
            if ground::owns(block, row, source.col) {
                moved.inflow_m3 += m3;
            }
        }
    }

    /// Takes a row's cells on a level boundary through a step, which ends with the depth that the level gives them. Rain
    /// and other sources have `brought` a column some depth in it.
    pub fn hold(
        &self,
        step: usize,
        row: usize,
        (sheet, tables, mut brought): (&mut Sheet, &Tables<'_>, impl FnMut(usize) -> f32),
        (moved, passed, readings): (&mut Moved, &mut [Depths], &mut [i64]),
    ) {
        let Work { boundary, batch, steps, .. } = self.work;
        // The tile's first column has no west face, and is too far away to matter.
        for held in boundary.levels.row(row).iter().filter(|held| held.col > 0) {
            let (mut depth, col) = (self.depth(held, step, sheet.get(Field::Bed, row, held.col)), held.col);
            let [old, _] = storage::in_sheet(tables, sheet, row, col);
            let unheld = f64::from(old) + f64::from(sheet.net_flux(row, col) + brought(col));
            // A bank between the outline and the cell's lowest pixel keeps a lower level out, and the cell's own water in.
            let face = || openings::face_of_cell(held.facing, (row, col), false);
            let sill = if row > 0 { strips::sill(tables, face()) } else { 0.0 };
            let depth_of = |volume: f64| storage::depth_of_cell(tables, row, col, volume.max(0.0) as f32);
            let outside = depth;
            if depth < sill {
                depth = sill.min(depth_of(unheld));
            }
            // Water that tops it passes no faster than over a weir, either way.
            if sill > BANK_M {
                let spread = batch.dt_s() / self.model.cell_m();
                let spilt = |depth: f32| spread * critical_m2_s(strips::heights(tables, face()), depth);
                depth = depth.min(depth_of(unheld + spilt(outside))).max(depth_of(unheld - spilt(depth_of(unheld))));
            }
            let imposed = storage::set_depth(tables, sheet, (row, col), depth);
            sheet.set(Field::Since, row, col, (step + 1 - steps.start) as f32);
            self.count(held, step, (imposed, unheld), (moved, passed, readings));
        }
    }

    /// The depth that a level gives its cell after a step.
    pub fn depth(&self, held: &Held, step: usize, bed_m: f32) -> f32 {
        let level_m = held.level_m(|series| self.levels_m[&(held.level, series)][step - self.work.steps.start]);
        (level_m - f64::from(bed_m)).max(0.0) as f32
    }

    /// Counts the water that it has added in that step, in which it `imposed` a volume on a cell that would have had another.
    pub fn count(
        &self,
        held: &Held,
        step: usize,
        (imposed, unheld): (f32, f64),
        (moved, passed, readings): (&mut Moved, &mut [Depths], &mut [i64]),
    ) {
        let added_m3 = (f64::from(imposed) - unheld) * self.model.cell_m2();
        for &(place, sign) in &held.counted {
            sections::add_one(self.model, self.work, step, place, sign * added_m3 / self.work.batch.dt_s(), readings);
        }
        if let Some(place) = held.passed {
            passed::count(&mut passed[place], unheld - f64::from(imposed));
            moved.inflow_m3 += added_m3.max(0.0);
            moved.outflow_m3[held.side as usize] += -added_m3.min(0.0);
        }
    }
}
