//! How a cell's pixels share its flow: as in a channel, where the speed goes by the square root of the depth.
//!
//! A cell's greatest depth, speed and discharge may come at different times. A flash flood fills only its channel, and still
//! water may cover it all later. So a pixel's maximum is the most that it has at any *stage* of the water that the three allow.
//! Each of them only grows, and then allows more.

use ledgerline_flood_io::Subgrid;

use super::maps::Quantity;
use crate::kernel::SPEED_DEPTH_M;

/// Each stage is this many times as deep as the last, from the least depth at which speeds count.
const RISE: f32 = 1.2;

/// Those of one cell.
pub struct Shares {
    /// The greatest of its pixels' depths.
    pub deepest: f32,
    /// The square of the share of its water that is on them, and not behind a bank.
    pub seen2: f32,
    /// The square of the velocity at a depth of 1 m, over that of the cell's faces.
    velocity2: f32,
    stages: Vec<Stage>,
}

/// The water at one level.
struct Stage {
    /// How far that is under the greatest.
    below: f32,
    /// The square of the speed at a depth of 1 m, over the cell's. That is its discharge over all that it stores.
    speed2: f32,
    /// Likewise for the hazard.
    hazard2: f32,
}

/// The sums of some depths and of their powers of 3/2, once the water is lower by some height.
fn sums(depths: &[f32], below: f32) -> [f32; 2] {
    let each = depths.iter().map(|depth| (depth - below).max(0.0));
    each.fold([1e-12; 2], |[area, flow], depth| [area + depth, flow + depth * depth.sqrt()])
}

impl Shares {
    /// From the pixels' depths, and the sum of those that the cell stores. For maps of maxima, `peaks2` has the squares of its
    /// greatest speed and discharge.
    pub fn of(depths: &[f32], stored: f32, peaks2: Option<[f32; 2]>) -> Self {
        let ([area, flow], count) = (sums(depths, 0.0), depths.len() as f32);
        let (deepest, square) = (depths.iter().copied().fold(0.0, f32::max), |value: f32| value * value);
        let top = Stage { below: 0.0, speed2: square(stored / flow), hazard2: square(count / flow) };
        let (seen2, velocity2) = (square(area / stored), square(area / flow));
        let Some([speed2, discharge2]) = peaks2.filter(|peaks2| peaks2.iter().all(|&peak2| peak2 > 0.0)) else {
            return Self { deepest, seen2, velocity2, stages: vec![top] };
        };
        // The least water that can have had that discharge, since it was no faster than that speed.
        let both = (count * (discharge2 / speed2).sqrt() * area / stored).min(area);
        let stage = |below: f32| {
            let [_, flow] = sums(depths, below);
            let speed = both * stored / area / flow;
            Stage { below, speed2: square(speed), hazard2: square(count / flow) }
        };
        let mut heights = Vec::from_iter(depths.iter().map(|&depth| -f64::from(depth)));
        let at_both = (-Subgrid::level(&mut heights, both.into()) as f32).max(0.0);
        let rising = std::iter::successors(Some(SPEED_DEPTH_M), |depth| Some(depth * RISE));
        let lower = rising.take_while(|&depth| depth < deepest).map(|depth| deepest - depth);
        Self {
            deepest,
            seen2,
            velocity2,
            stages: lower.filter(|&it| it < at_both).chain([at_both, 0.0]).map(stage).collect(),
        }
    }

    /// A quantity at a pixel of some depth, over its cell's.
    pub fn at(&self, quantity: Quantity, depth: f32) -> f32 {
        let flowing = depth.min(self.deepest);
        let stages = self.stages.iter().map(|stage| ((flowing - stage.below).max(0.0), stage));
        match quantity {
            Quantity::Velocity => (flowing * self.velocity2).sqrt(),
            Quantity::Speed2 => stages.map(|(depth, stage)| depth * stage.speed2).fold(0.0, f32::max),
            Quantity::Hazard2 => stages.map(|(depth, it)| depth * depth * depth * it.hazard2).fold(0.0, f32::max),
            Quantity::Depth | Quantity::Time(_) => 1.0,
        }
    }
}
