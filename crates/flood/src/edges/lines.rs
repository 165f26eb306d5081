//! The faces of the outline that a `line` names.

use std::collections::{BTreeMap, HashMap};

use ledgerline::Result;
use ledgerline_flood_io::Cell;

use super::cells::Cells;
use super::compass::{Point, across, along, centre, direction, distance, dot, heading};
use super::outline::Outline;

/// A line may be so many cells from the outline.
pub const REACH: f64 = 10.0;
/// It names the nearest faces that lie along it, and any that are up to so many cells further.
const BAND: f64 = 2.0;
/// The outline lies along a line if the cosine of the angle between them is over this.
const ALONG: f64 = 0.7;
/// The most cells between the points at which a line is looked at.
const STEP: f64 = 0.5;

/// The outline's faces, by the square of side [`REACH`] that they are in.
pub struct Finder<'a> {
    outline: &'a Outline,
    squares: HashMap<[i64; 2], Vec<usize>>,
}

/// A point of a line, and the line's direction there.
type Sample = (Point, Point);

impl<'a> Finder<'a> {
    pub fn new(outline: &'a Outline) -> Self {
        let mut finder = Self { outline, squares: HashMap::new() };
        for index in outline.all() {
            let square = square(finder.middle(index));
            finder.squares.entry(square).or_default().push(index);
        }
        finder
    }

    /// A line's faces, or else a point where it strays from the outline. Its ends may run on into the outside.
    pub fn faces(&self, line: &[Point], beds: &mut Cells<'_>) -> Result<Result<Vec<usize>, Point>> {
        let samples = samples(line);
        // For each face near the line, its distance from the nearest sample, and that sample's place.
        let mut nearest = BTreeMap::<usize, (f64, usize)>::new();
        // For each sample, its distance from the nearest face that lies along the line, and whether any face is near.
        let mut gaps = Vec::new();
        for (place, &sample) in samples.iter().enumerate() {
            let (mut gap, mut is_near) = (f64::INFINITY, false);
            for (index, apart) in self.near(sample.0) {
                (gap, is_near) = (if self.is_along(index, sample) { gap.min(apart) } else { gap }, true);
                let known = nearest.entry(index).or_insert((apart, place));
                *known = if apart < known.0 { (apart, place) } else { *known };
            }
            gaps.push((gap, is_near));
        }
        let between = gaps.iter().position(|gap| gap.1).unwrap_or(0)..gaps.iter().rposition(|gap| gap.1).unwrap_or(0);
        for (place, &(point, _)) in samples.iter().enumerate().filter(|(place, _)| !gaps[*place].1) {
            let cell = Cell { row: point[1] as isize as usize, col: point[0] as isize as usize };
            if between.contains(&place) || !beds.at(cell)?.is_nan() {
                return Ok(Err(point));
            }
        }

        let is_open = line[0] != line[line.len() - 1];
        nearest.retain(|&index, &mut (apart, place)| {
            let ahead = dot(along(self.middle(index), samples[place].0, -1.0), samples[place].1);
            let is_past_an_end = place == 0 && ahead < 0.0 || place == samples.len() - 1 && ahead > 0.0;
            gaps[place].0.is_finite() && apart <= gaps[place].0 + BAND && !(is_open && is_past_an_end)
        });
        // Where the outline turns a corner at a line's end, the flank is no part of it.
        let is_along = |index: &usize| self.is_along(*index, samples[nearest[index].1]);
        let trimmed =
            |run: Vec<usize>| Some(run[run.iter().position(is_along)?..=run.iter().rposition(is_along)?].to_vec());
        Ok(Ok(self.outline.runs(nearest.keys().copied()).into_iter().filter_map(trimmed).flatten().collect()))
    }

    fn middle(&self, index: usize) -> Point {
        along(centre(self.outline[index].cell), heading(self.outline[index].facing), 0.5)
    }

    fn is_along(&self, index: usize, (_, direction): Sample) -> bool {
        dot(self.outline[index].normal, across(direction)).abs() > ALONG
    }

    /// The faces within [`REACH`] of a point, with their distances.
    fn near(&self, point: Point) -> impl Iterator<Item = (usize, f64)> {
        let [col, row] = square(point);
        let squares = (col - 1..=col + 1).flat_map(move |col| (row - 1..=row + 1).map(move |row| [col, row]));
        let faces = squares.filter_map(|square| self.squares.get(&square)).flatten();
        faces.map(move |&index| (index, distance(self.middle(index), point))).filter(|(_, apart)| *apart <= REACH)
    }
}

fn square(point: Point) -> [i64; 2] {
    point.map(|at| (at / REACH).floor() as i64)
}

fn samples(line: &[Point]) -> Vec<Sample> {
    let mut samples = Vec::new();
    for &[from, to] in line.array_windows() {
        let (length, Some(direction)) = (distance(from, to), direction([along(to, from, -1.0)])) else { continue };
        let steps = (length / STEP).ceil();
        samples.extend((0..=steps as usize).map(|at| (along(from, direction, length * at as f64 / steps), direction)));
    }
    samples
}
