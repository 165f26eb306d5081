//! Messages, and parts of the outline as a scenario writes them.

use std::ops::Range;

use ledgerline_flood_io::{Cell, Edge, Grid};

use super::compass::{Point, across, along, centre, direction, distance, dot, ends, is_row, name, place};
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
pub fn on_map(grid: &Grid, [east, south]: Point) -> [f64; 2] {
    [grid.west + east * grid.cell_width, grid.north - south * grid.cell_height]
}

/// Where a point is, for a message.
pub fn point(grid: &Grid, point: Point) -> String {
    let [x, y] = on_map(grid, point);
    format!("x = {x:.1}, y = {y:.1}")
}

/// Where a cell is, likewise.
pub fn cell(grid: &Grid, cell: Cell) -> String {
    point(grid, centre(cell))
}

/// The axis that runs along a side, and the outer ends of some places on it, the lesser first.
pub fn span(grid: &Grid, side: Edge, places: Range<usize>) -> (char, [f64; 2]) {
    if is_row(side) {
        ('x', [places.start, places.end].map(|col| on_map(grid, [col as f64, 0.0])[0]))
    } else {
        ('y', [places.end, places.start].map(|row| on_map(grid, [0.0, row as f64])[1]))
    }
}

/// The keys that name an unbroken run of faces: `edge`, `from` and `to` on one border, and otherwise `line`.
pub fn stretch(grid: &Grid, outline: &Outline, run: &[usize]) -> String {
    let (first, last) = (outline[run[0]], outline[run[run.len() - 1]]);
    if run.iter().all(|&index| outline[index].is_on_border && outline[index].facing == first.facing) {
        let [one, other] = [first, last].map(|post| place(first.facing, post.cell));
        let (_, [from, to]) = span(grid, first.facing, one.min(other)..one.max(other) + 1);
        return format!("edge = \"{}\"\nfrom = {from:.2}\nto = {to:.2}", name(first.facing));
    }
    let starts = run.iter().map(|&index| ends(outline[index].cell, outline[index].facing)[0]);
    let corners = Vec::from_iter(starts.chain([ends(last.cell, last.facing)[1]]));
    let points = simplified(&corners).into_iter().map(|point| on_map(grid, point));
    format!("line = [{}]", Vec::from_iter(points.map(|[x, y]| format!("[{x:.2}, {y:.2}]"))).join(", "))
}

/// A line with fewer points, by the method of Douglas and Peucker.
fn simplified(points: &[Point]) -> Vec<Point> {
    let (mut kept, mut from, mut ends) = (vec![points[0]], 0, vec![points.len() - 1]);
    while let Some(&to) = ends.last() {
        let normal = direction([along(points[to], points[from], -1.0)]).map(across);
        let aside = |at: usize| match normal {
            Some(normal) => dot(along(points[at], points[from], -1.0), normal).abs(),
            None => distance(points[at], points[from]),
        };
        match (from..to).max_by(|&a, &b| aside(a).total_cmp(&aside(b))).filter(|&at| aside(at) > MOST_ASIDE) {
            Some(furthest) => ends.push(furthest),
            None => {
                kept.push(points[to]);
                from = to;
                ends.pop();
            }
        }
    }
    kept
}

/// A slope, to two significant figures.
pub fn slope(slope: f64) -> String {
    format!("slope = {}", format!("{slope:.1e}").parse().unwrap_or(slope))
}
