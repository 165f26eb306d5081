//! Joining the parts of a line.

use crate::vector::Points;

/// Joins parts wherever exactly two ends are within `gap` of each other, in any order and direction. Each line runs as
/// its first part does. A ring joins nothing.
pub(super) fn join(parts: Vec<Points>, gap: f64) -> Vec<Points> {
    let parts = without_repeats(parts, gap);
    // A part's first point is end 2 × its number, and its last point is the next.
    let ends = Vec::from_iter(parts.iter().flat_map(|part| [part[0], part[part.len() - 1]]));
    let meets = |a: usize, b: usize| (0..2).all(|axis| (ends[a][axis] - ends[b][axis]).abs() <= gap);
    let only_other = |end: usize| {
        let mut others = (0..ends.len()).filter(|&other| other != end && meets(end, other));
        others.next().filter(|_| others.next().is_none())
    };
    let partner = |end: usize| only_other(end).filter(|&other| only_other(other) == Some(end));

    let mut parts = Vec::from_iter(parts.into_iter().map(Some));
    let mut lines = Vec::new();
    for first in 0..parts.len() {
        let Some(mut line) = parts[first].take() else { continue };
        for mut end in [2 * first + 1, 2 * first] {
            while let Some(next) = partner(end)
                && let Some(mut part) = parts[next / 2].take()
            {
                if next % 2 == 1 {
                    part.reverse();
                }
                // Two parts may have different heights where they meet.
                let [x, y, _] = line[line.len() - 1];
                part[0] = [x, y, part[0][2]];
                line.extend(&part[usize::from(part[0][2].total_cmp(&line[line.len() - 1][2]).is_eq())..]);
                end = next ^ 1;
            }
            // Parts that come round to the first make a ring, with no gap for water to pass.
            if end != 2 * first + 1 && partner(end) == Some(2 * first) {
                let last = line.len() - 1;
                line[last] = [line[0][0], line[0][1], line[last][2]];
            }
            line.reverse();
        }
        lines.push(line);
    }
    lines
}

/// Drops each part that shares an end with another and lies along it. A GIS draws the two as one, and joined they would
/// run out and back.
fn without_repeats(parts: Vec<Points>, gap: f64) -> Vec<Points> {
    let is_near = |a: [f64; 3], b: [f64; 3]| (0..2).all(|axis| (a[axis] - b[axis]).abs() <= gap);
    let ends = |part: &Points| [part[0], part[part.len() - 1]];
    let repeats = |part: &Points, other: &Points| {
        let shares_an_end = ends(part).into_iter().any(|a| ends(other).into_iter().any(|b| is_near(a, b)));
        // A part that is shorter than the gap lies along anything that it touches.
        shares_an_end && part.iter().any(|point| !is_near(*point, part[0])) && lies_along(part, other, gap)
    };
    let mut kept: Vec<Points> = Vec::new();
    for part in parts {
        if kept.iter().any(|other| repeats(&part, other)) {
            continue;
        }
        kept.retain(|other| !repeats(other, &part));
        kept.push(part);
    }
    kept
}

/// Whether the points of a part, and those half-way between them, are all within `gap` of a line.
fn lies_along(part: &Points, line: &Points, gap: f64) -> bool {
    let middles = part.array_windows().flat_map(|&[a, b]| [[0, 1, 2].map(|axis| 0.5 * (a[axis] + b[axis])), b]);
    let (pieces, mut last) = (line.len() - 1, 0);
    [part[0]].into_iter().chain(middles).all(|[x, y, _]| {
        let is_beside = |&piece: &usize| {
            let ([x0, y0, _], [x1, y1, _]) = (line[piece], line[piece + 1]);
            let (dx, dy) = (x1 - x0, y1 - y0);
            let along = (((x - x0) * dx + (y - y0) * dy) / (dx * dx + dy * dy).max(f64::MIN_POSITIVE)).clamp(0.0, 1.0);
            (x0 + along * dx - x).abs().max((y0 + along * dy - y).abs()) <= gap
        };
        // A point is near the last one's piece, on one side or the other.
        let outwards =
            (0..pieces).flat_map(|step| [(last + step) % pieces, (last + pieces - step) % pieces]).find(is_beside);
        outwards.inspect(|piece| last = *piece).is_some()
    })
}
