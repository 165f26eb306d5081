//! Levees: weirs that are joined end to end are one line, whose crest varies along it. So a surveyed levee gives the same
//! flood in pieces of any length, and as one line with heights.

use std::collections::HashMap;
use std::ops::Range;

use super::faces::Pass;
use super::joints::{MEET, ends, inward};
use super::plane::{Point, Segments, distance};

/// Lines that leave a point within about 3° of each other overlap, and don't go on from each other.
const OVERLAP_COSINE: f64 = 0.9986;
/// A sloping crest is followed in level steps, each of which is at most this high...
const STEP_M: f64 = 0.05;
/// ... unless one straight slope would need more than this many on one face.
const STEPS_MAX: f64 = 20.0;

/// The line of one `[[weir]]` table, in cells, with the height of its crest at each point.
pub type Drawn = Vec<(Point, f64)>;

/// One or more tables that are joined end to end.
#[derive(Default)]
pub struct Levee {
    pub line: Vec<Point>,
    /// Distances along the line, in cells, each with the crest's height. A distance comes twice where two tables meet.
    heights: Vec<(f64, f64)>,
    /// Its tables, in the order of its line.
    pub tables: Vec<Table>,
}

/// The stretch of a levee that one table gives.
pub struct Table {
    /// Its place in the scenario.
    pub place: usize,
    /// Whether its table's breach is in it. A line that leaves the grid and comes back has several stretches.
    pub has_breach: bool,
    /// The distances along the levee at which it starts and ends, in cells.
    pub along: Range<f64>,
    /// How far its crest is above or below that of the table before it, where they meet.
    pub step_m: f64,
    /// The greatest height of its crest.
    pub top_m: f64,
}

/// A line's place among the tables, and its first end, 0, or its last, 1.
type End = (usize, usize);

/// The levees, in the order of their first tables. Each runs as that table does.
pub fn link(drawn: &[Drawn]) -> Vec<Levee> {
    let (partners, mut is_taken, mut levees) = (partners(drawn), vec![false; drawn.len()], Vec::new());
    for first in 0..drawn.len() {
        if std::mem::replace(&mut is_taken[first], true) {
            continue;
        }
        // Each table, with whether the levee runs against it.
        let mut chain = vec![(first, false)];
        for side in [1, 0] {
            let mut from = (first, side);
            while let Some(&(next, end)) = partners.get(&from).filter(|(next, _)| !is_taken[*next]) {
                is_taken[next] = true;
                chain.push((next, end == side));
                from = (next, 1 - end);
            }
            chain.reverse();
        }
        let mut levee = Levee::default();
        let (head, (last, is_backward)) = (chain[0], chain[chain.len() - 1]);
        let is_ring = partners.get(&(last, usize::from(!is_backward))) == Some(&(head.0, usize::from(head.1)));
        for (place, is_backward) in chain {
            let mut points = drawn[place].clone();
            if is_backward {
                points.reverse();
            }
            if is_ring && place == last {
                points.last_mut().expect("a line has points").0 = levee.line[0];
            }
            levee.add(place, &points);
        }
        levees.push(levee);
    }
    levees
}

/// For each end that goes on in another line, that line's end. The two meet, and no third end is nearly as close to
/// either. A line that is given twice goes on only in others that are given twice.
fn partners(drawn: &[Drawn]) -> HashMap<End, End> {
    let mut lines = Vec::from_iter(drawn.iter().map(|points| Vec::from_iter(points.iter().map(|(point, _)| *point))));
    lines.iter_mut().for_each(Vec::dedup);
    let (mut segments, mut seen, mut copy) = (Segments::default(), HashMap::new(), Vec::new());
    for (place, line) in lines.iter().enumerate() {
        let mut bits = Vec::from_iter(line.iter().map(|point| point.map(f64::to_bits)));
        bits.sort_unstable();
        copy.push(*seen.entry(bits).and_modify(|copies| *copies += 1).or_insert(0));
        if line.first() != line.last() {
            segments.add(place, line);
        }
    }
    let point = |(line, end): End| ends(&lines[line])[end];
    let inward = |(line, end): End| inward(&lines[line], end);
    let nearest = |own: End| {
        let others = segments.near(point(own)).into_iter().map(|segment| segment.line);
        let others = others.filter(|&line| line != own.0 && copy[line] == copy[own.0]);
        let mut others = Vec::from_iter(others.flat_map(|line| [(line, 0), (line, 1)]));
        others.sort_unstable();
        others.dedup();
        let apart = |other: &End| distance(point(own), point(*other));
        let best = *others.iter().min_by(|a, b| apart(a).total_cmp(&apart(b)))?;
        let is_rival = |other: &End| *other != best && apart(other) <= (2.0 * apart(&best)).min(MEET) + 1e-9;
        let ([x0, y0], [x1, y1]) = (inward(own), inward(best));
        (apart(&best) <= MEET && !others.iter().any(is_rival) && x0 * x1 + y0 * y1 < OVERLAP_COSINE).then_some(best)
    };
    let all = (0..lines.len()).flat_map(|line| [(line, 0), (line, 1)]);
    let mut partners: HashMap<End, End> = all.filter_map(|end| Some((end, nearest(end)?))).collect();
    let wishes = partners.clone();
    partners.retain(|end, other| wishes.get(other) == Some(end));
    partners
}

impl Levee {
    /// Goes on along a table's points. The first of them moves to the end of the line so far.
    fn add(&mut self, place: usize, points: &[(Point, f64)]) {
        let (start, before_m) = self.heights.last().copied().unwrap_or((0.0, points[0].1));
        self.line.extend(self.line.is_empty().then_some(points[0].0));
        self.heights.push((start, points[0].1));
        let mut along = start;
        for &(point, height_m) in &points[1..] {
            let last = self.line[self.line.len() - 1];
            along += distance(last, point);
            self.line.extend((point != last).then_some(point));
            self.heights.push((along, height_m));
        }
        let top_m = points.iter().map(|(_, height_m)| *height_m).fold(f64::NEG_INFINITY, f64::max);
        self.tables.push(Table {
            place,
            has_breach: true,
            along: start..along,
            step_m: (points[0].1 - before_m).abs(),
            top_m,
        });
    }

    /// Takes the line that it has become by meeting others, which may be longer at both ends.
    pub fn lengthen(&mut self, line: Vec<Point>) {
        let added = distance(line[0], self.line[0]);
        self.heights.iter_mut().for_each(|(along, _)| *along += added);
        self.tables.iter_mut().for_each(|table| table.along = table.along.start + added..table.along.end + added);
        self.tables[0].along.start = f64::NEG_INFINITY;
        self.tables.last_mut().expect("a levee has a table").along.end = f64::INFINITY;
        self.line = line;
    }

    /// The crest's height at a distance along the line.
    pub fn height_m(&self, along: f64) -> f64 {
        let next = self.heights.partition_point(|(at, _)| *at <= along);
        match (next.checked_sub(1).map(|last| self.heights[last]), self.heights.get(next)) {
            (Some((from, from_m)), Some(&(to, to_m))) => from_m + (along - from) / (to - from) * (to_m - from_m),
            (Some((_, height_m)), None) | (None, Some(&(_, height_m))) => height_m,
            (None, None) => unreachable!("a line has points"),
        }
    }

    /// The level steps of the crest on one face: the share of the face that is before each, and its height.
    pub fn steps(&self, pass: &Pass) -> Vec<(f64, f64)> {
        let [start, end] = pass.span;
        let inside = &self.heights[self.heights.partition_point(|(at, _)| *at <= start)..];
        let inside = inside.iter().take_while(|(at, _)| *at < end).map(|(at, _)| pass.share_before(*at));
        let mut marks = Vec::from_iter([0.0].into_iter().chain(inside).chain([1.0]));
        marks.dedup();
        let mut steps = Vec::new();
        for &[from, to] in marks.array_windows() {
            let height_m = |share: f64| self.height_m(start + (from + share * (to - from)) * (end - start));
            let count = (2.0 * (height_m(0.75) - height_m(0.25)).abs() / STEP_M).ceil().clamp(1.0, STEPS_MAX);
            let shares = (0..count as u32).map(|step| f64::from(step) / count);
            steps.extend(shares.map(|share| (from + share * (to - from), height_m(share + 0.5 / count))));
        }
        steps
    }
}
