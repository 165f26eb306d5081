//! What a culvert takes from a cell and gives to it in one step. `docs/flood.md` has the law.
//!
//! An end knows its own level at every step, and the other's as of the batch's start. What it takes comes out of the
//! other end during the next batch, so no water is promised before it is there.

use bytemuck::{Pod, Zeroable};
use ledgerline_flood_io::Culvert;

use super::FILM_M;
use super::vector::Line;
use super::wavefront::Work;
use crate::clock::Batch;
use crate::{GRAVITY, Model};

/// The discharge coefficient of a submerged entrance.
const ORIFICE: f64 = 0.6;
/// The most of a cell's water that a step takes. The cell's faces take up to 60%.
const MOST_TAKEN: f64 = 0.35;

/// One end of a culvert. Those of all culverts are numbered two by two.
#[repr(C)]
#[derive(Clone, Copy, Pod, Zeroable)]
pub struct End {
    /// The ground.
    pub bed_m: f64,
    /// The water on it.
    pub depth_m: f64,
    /// The water that has entered by it.
    pub m3: f64,
}

/// A cell of a block's tile that has an end.
pub struct Mouth {
    /// Its column.
    pub col: usize,
    /// The end's number.
    pub end: usize,
    /// Its place among the block's own ends, unless it is in the halo.
    pub place: Option<usize>,
}

/// What a block near a culvert needs for a batch.
pub struct Ends<'a> {
    /// All ends at its start, with the water that is on its way from each.
    pub all: &'a [End],
    /// The block's own, which count the water that enters during the batch.
    pub own: &'a mut [End],
}

/// The share of the water in a culvert that comes out during a batch. A short batch doesn't get it all at once.
pub fn released(model: &Model, batch: Batch) -> f64 {
    batch.steps as f64 / model.settings.steps_per_batch as f64
}

/// Adds what a row's culverts give and take in one step to the depths that it gains.
pub fn pass(model: &Model, work: &Work<'_>, row: usize, depths: &[f32], added: &mut Line, ends: &mut Ends<'_>) {
    for &Mouth { col, end, place } in work.boundary.mouths.row(row) {
        let (culvert, here, there) = (&model.scenario.culverts[end / 2], ends.all[end], ends.all[end ^ 1]);
        // Another culvert may have had its share of the cell.
        let depth_m = f64::from(depths[col]);
        let spare_m = MOST_TAKEN * depth_m + f64::from(added[col].min(0.0));
        let level_m = [here.bed_m + depth_m, there.bed_m + there.depth_m];
        let invert_m = [here.bed_m.max(culvert.invert_m[end % 2]), there.bed_m.max(culvert.invert_m[1 - end % 2])];
        let wanted_m = discharge_m3_s(culvert, level_m, invert_m) * work.batch.dt_s() / model.cell_m2();
        let taken_m = wanted_m.min(spare_m).min(0.5 * (level_m[0] - level_m[1])).max(0.0);
        let given_m3 = there.m3 * released(model, work.batch) / work.batch.steps as f64;
        added[col] += (given_m3 / model.cell_m2() - taken_m) as f32;
        if let Some(place) = place {
            ends.own[place].m3 += taken_m * model.cell_m2();
        }
    }
}

/// The discharge from the first end to the second: the lesser of what the entrance and the barrel can pass.
fn discharge_m3_s(culvert: &Culvert, [level_m, tail_m]: [f64; 2], [entry_m, exit_m]: [f64; 2]) -> f64 {
    let (head_m, height_m) = (level_m - entry_m.max(exit_m), culvert.height_m);
    if head_m <= f64::from(FILM_M) || level_m <= tail_m {
        return 0.0;
    }
    let speed = |fall_m: f64| (2.0 * GRAVITY * fall_m).sqrt();
    let critical_m = height_m.min(2.0 / 3.0 * head_m);
    let as_weir = section(culvert, critical_m).0 * speed(head_m - critical_m);
    let as_orifice = ORIFICE * section(culvert, height_m).0 * speed(head_m.max(height_m) - 0.5 * height_m);

    let (area_m2, radius_m) = section(culvert, (tail_m - exit_m).clamp(critical_m, height_m));
    let friction =
        2.0 * GRAVITY * culvert.manning * culvert.manning * culvert.length_m / (radius_m * libm::cbrt(radius_m));
    let in_barrel =
        area_m2 * speed((level_m - tail_m.max(exit_m + critical_m)) / (culvert.entry_loss + friction + 1.0));
    culvert.barrels * as_weir.min(as_orifice).min(in_barrel)
}

/// The area and the hydraulic radius of water of some depth in one barrel.
fn section(culvert: &Culvert, depth_m: f64) -> (f64, f64) {
    let height_m = culvert.height_m;
    let (area_m2, perimeter_m) = match culvert.width_m {
        Some(width_m) => (width_m * depth_m, width_m + 2.0 * depth_m + if depth_m < height_m { 0.0 } else { width_m }),
        None => {
            let angle = 2.0 * libm::acos(1.0 - 2.0 * depth_m / height_m);
            (height_m * height_m / 8.0 * (angle - libm::sin(angle)), 0.5 * height_m * angle)
        }
    };
    (area_m2, area_m2 / perimeter_m)
}
