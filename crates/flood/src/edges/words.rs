//! Messages, and parts of the outline as a scenario writes them.

use std::ops::Range;

use ledgerline_flood_io::{Edge, Grid};

use super::compass::{Point, ends, is_row, name, place};
use super::outline::Outline;

/// A printed line stays within so many cells of its faces.
const MOST_ASIDE: f64 = 1.0;

/// What is wrong with a scenario's edges, as against a failure to read its terrain.
#[derive(Debug, thiserror::Error, serde::Serialize, serde::Deserialize)]
#[error("{0}")]
pub struct Refusal(String);

pub fn refusal(message: String) -> ledgerline::Error {
    Refusal(message).into()
}

/// A point's map coordinates.
pub fn on_map(grid: &Grid, point: Point) -> [f64; 2] {
    [grid.west + point.x * grid.cell_width, grid.north - point.y * grid.cell_height]
}

/// Where a point is, for a message.
pub fn point(grid: &Grid, point: Point) -> String {
    let [x, y] = on_map(grid, point);
    format!("x = {x:.1}, y = {y:.1}")
}

/// The axis that runs along a side, and the outer ends of some places on it, the lesser first.
pub fn span(grid: &Grid, side: Edge, places: Range<usize>) -> (char, [f64; 2]) {
    let [[west, north], [east, south]] = [places.start, places.end].map(|at| on_map(grid, Point::splat(at as f64)));
    if is_row(side) { ('x', [west, east]) } else { ('y', [south, north]) }
}

/// The keys that name an unbroken run of faces: `edge`, `from` and `to` on one border, and otherwise `line`.
pub fn stretch(grid: &Grid, outline: &Outline, run: &[usize]) -> String {
    let (first, last) = (outline[run[0]], outline[run[run.len() - 1]]);
    if run.iter().all(|&index| outline[index].is_on_border && outline[index].facing == first.facing) {
        let [one, other] = [first, last].map(|post| place(first.facing, post.cell));
        let (_, [from, to]) = span(grid, first.facing, one.min(other)..one.max(other) + 1);
        return format!("edge = \"{}\"\nfrom = {from:.2}\nto = {to:.2}", name(first.facing));
    }
    // It runs right over the first and the last face, so that neither is taken for a flank.
    let mut corners = Vec::from_iter(run.iter().map(|&index| ends(outline[index].cell, outline[index].facing)[0]));
    let inner = simplified(&corners.split_off(1), MOST_ASIDE);
    let all = [corners, inner, vec![ends(last.cell, last.facing)[1]]].concat();
    let points = simplified(&all, 0.0).into_iter().map(|point| on_map(grid, point));
    format!("line = [{}]", Vec::from_iter(points.map(|[x, y]| format!("[{x:.2}, {y:.2}]"))).join(", "))
}

/// A line with fewer points, by the method of Douglas and Peucker.
fn simplified(points: &[Point], most_aside: f64) -> Vec<Point> {
    let &[from, _, .., to] = points else { return points.to_vec() };
    let way = (to - from).try_normalize();
    let aside = |at: usize| way.map_or(points[at].distance(from), |way| way.perp_dot(points[at] - from).abs());
    match (1..points.len() - 1).max_by(|&a, &b| aside(a).total_cmp(&aside(b))).filter(|&at| aside(at) > most_aside) {
        Some(at) => [&simplified(&points[..=at], most_aside), &simplified(&points[at..], most_aside)[1..]].concat(),
        None => vec![from, to],
    }
}

/// A slope, to two significant figures.
pub fn slope(slope: f64) -> String {
    format!("slope = {}", format!("{slope:.1e}").parse().unwrap_or(slope))
}
