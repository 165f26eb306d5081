//! The parts of a line that are on the grid. A levee from a register is longer than a model.

use super::plane::{Point, between, distance, within};
use crate::Grid;

/// A line that leaves the terrain for a point over this many metres away, and further than the terrain is long, has a slip in it.
const FAR_M: f64 = 10_000.0;

/// The parts of a line of the map, whose points have heights. The error is a point that can't be meant: the first, if
/// the line misses the grid.
pub fn clip(grid: &Grid, line: &[(Point, f64)]) -> Result<Vec<Vec<(Point, f64)>>, Point> {
    let is_inside = |[x, y]: Point| grid.cell_at(x, y).is_some();
    let Some(&(outside, _)) = line.iter().find(|(point, _)| !is_inside(*point)) else { return Ok(vec![line.to_vec()]) };
    let [low, high] = [[grid.west, grid.south()], [grid.east(), grid.north]];
    let (far, mut parts) = ((FAR_M / grid.unit_m).max(distance(low, high)), Vec::<Vec<(Point, f64)>>::new());
    for &[(from, from_m), (to, to_m)] in line.array_windows() {
        let length = distance(from, to);
        if !length.is_finite() || is_inside(from) != is_inside(to) && length > far {
            return Err(if is_inside(from) { to } else { from });
        }
        let [enters, leaves] = within([from, to], [low, high]);
        let at = |share: f64| {
            let point = if share == 1.0 { to } else { between(from, to, share) };
            ([0, 1].map(|axis| point[axis].clamp(low[axis], high[axis])), from_m + share * (to_m - from_m))
        };
        match parts.last_mut() {
            _ if enters >= leaves => (),
            Some(part) if enters == 0.0 && part[part.len() - 1].0 == from => part.push(at(leaves)),
            _ => parts.push(vec![at(enters), at(leaves)]),
        }
    }
    // A part that stays outside the outermost centres parts no cells.
    let is_beyond = |part: &[(Point, f64)], axis: usize, side: Point| {
        part.iter().all(|(point, _)| (point[axis] - side[axis]).abs() < 0.5 * grid.cell_width)
    };
    parts.retain(|part| !(0..2).any(|axis| is_beyond(part, axis, low) || is_beyond(part, axis, high)));
    if parts.is_empty() { Err(outside) } else { Ok(parts) }
}
