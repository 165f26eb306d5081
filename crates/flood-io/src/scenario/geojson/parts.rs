//! Joining the parts of a line.

/// The x and y of each of a line's points.
pub(super) type Points = Vec<[f64; 2]>;

/// Joins parts wherever exactly two ends are within `gap` of each other, in any order and direction. Each line runs as
/// its first part does. A ring joins nothing.
pub(super) fn join(parts: Vec<Points>, gap: f64) -> Vec<Points> {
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
                line.extend(&part[1..]);
                end = next ^ 1;
            }
            // Parts that come round to the first make a ring, with no gap for water to pass.
            if end != 2 * first + 1 && partner(end) == Some(2 * first) {
                let last = line.len() - 1;
                line[last] = line[0];
            }
            line.reverse();
        }
        lines.push(line);
    }
    lines
}
