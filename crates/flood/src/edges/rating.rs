//! Sharing a rating's discharge among the faces of its stretch.
//!
//! Each face goes by the level in its own cell, so it needs nothing from other blocks. It takes the share that its depth
//! to the power of 5/3 has among all the faces at that level. If the water is level along the stretch, they add up to the
//! rating.

use serde::{Deserialize, Serialize};

use crate::GRAVITY;

/// The shares are worked out at so many stages.
const KNOTS: usize = 512;
/// A face's discharge may grow with the level this many times as fast as waves travel. Beyond that it would chatter.
const STEEPEST: f64 = 2.5;

/// A rating with its stretch. A *stage* is a level over the stretch's lowest bed.
#[derive(Serialize, Deserialize)]
pub struct Rating {
    /// Stages, each with the discharge over the side of a cell.
    rows: Vec<[f64; 2]>,
    /// Stages, each with the depth at which one face would take as much as all do.
    knots: Vec<[f64; 2]>,
}

impl Rating {
    /// From rows of a level and m³/s, and the beds of the faces. The error ends a sentence that begins with the table.
    pub fn new(table: &[[f64; 2]], beds_m: &[f64], cell_m: f64) -> Result<Self, String> {
        let (floor_m, [top_m, _]) = (beds_m.iter().copied().fold(f64::INFINITY, f64::min), table[table.len() - 1]);
        let mut rows = Vec::from_iter(table.iter().map(|[level_m, m3_s]| [level_m - floor_m, m3_s / cell_m]));
        if top_m <= floor_m {
            return Err(format!(
                "its `rating` ends at {top_m:.2} m, and the lowest ground along it is at {floor_m:.2} m. If its levels \
                 are stages over a gauge's zero, add that zero's height to each"
            ));
        }
        if rows[0][0] > 0.0 {
            rows.insert(0, [0.0, 0.0]);
        }
        let depths = |stage_m: f64| beds_m.iter().map(move |bed_m| (floor_m + stage_m - bed_m).max(0.0));
        for &[[low_m, least], [high_m, most]] in rows.array_windows() {
            let waves = || depths(low_m.midpoint(high_m)).map(|depth_m| (depth_m, (GRAVITY * depth_m).sqrt()));
            let is_subcritical = least.midpoint(most) < waves().map(|(depth_m, m_s)| depth_m * m_s).sum();
            if is_subcritical && most - least > STEEPEST * (high_m - low_m) * waves().map(|(_, m_s)| m_s).sum::<f64>() {
                return Err(format!(
                    "from {:.2} to {:.2} m, its `rating` gains more than a stretch of this width can. Widen the \
                     stretch, or hold the water with a [[level]]",
                    floor_m + low_m,
                    floor_m + high_m
                ));
            }
        }
        // They are closest near the bed, and go on past the rating's end.
        let stages = (0..=KNOTS).map(|knot| 2.0 * (top_m - floor_m) * (knot * knot) as f64 / (KNOTS * KNOTS) as f64);
        let knots = stages.map(|stage_m| [stage_m, libm::pow(depths(stage_m).map(five_thirds).sum(), 0.6)]).collect();
        Ok(Self { rows, knots })
    }

    /// The discharge for each metre of a face, given its bed's stage and the depth over that.
    pub fn m2_s(&self, bed_m: f64, depth_m: f64) -> f64 {
        let stage_m = bed_m + depth_m;
        linear(&self.rows, stage_m).max(0.0) * five_thirds((depth_m / linear(&self.knots, stage_m)).min(1.0))
    }
}

/// The place of a bed that is a metre under both a level and a bank that parts it from the stretch's floor.
pub fn behind_a_bank(beds_m: &[f64], floor_m: f64, level_m: f64) -> Option<usize> {
    let (foot, mut banks_m) = (beds_m.iter().position(|&bed_m| bed_m == floor_m)?, [floor_m; 2]);
    (0..foot).rev().chain(foot..beds_m.len()).find(|&at| {
        let bank_m = &mut banks_m[usize::from(at < foot)];
        *bank_m = bank_m.max(beds_m[at]);
        beds_m[at] + 1.0 < bank_m.min(level_m)
    })
}

fn five_thirds(value: f64) -> f64 {
    value * libm::cbrt(value * value)
}

/// Interpolates between two or more points. The first and the last line go on.
fn linear(points: &[[f64; 2]], x: f64) -> f64 {
    let after = points.partition_point(|point| point[0] <= x).clamp(1, points.len() - 1);
    let ([x0, y0], [x1, y1]) = (points[after - 1], points[after]);
    y0 + (y1 - y0) * (x - x0) / (x1 - x0)
}
