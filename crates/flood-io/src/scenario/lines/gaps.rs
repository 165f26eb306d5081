//! Which faces a breach opens.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use super::Laid;
use super::faces::Pass;
use super::joints::{self, MEET};
use super::plane::{Point, ahead, between, distance, foot, nearest};
use crate::Grid;

/// The share of a gap that a weir beside it may shut.
const SHUT_MAX: f64 = 0.1;
/// The share that those which its weir runs into may.
const ABUTTED_MAX: f64 = 0.5;
/// Lines are side by side if the sine of their angle is no more than this.
const PARALLEL: f64 = 0.05;
/// A weir runs into another, and not along it, if that sine is over this.
const ACROSS: f64 = 0.3;
/// A gap that passes another weir by under this ends at it.
const TOUCHING_M: f64 = 0.005;
/// Cells widen the way between the arms of a corner too much if it is under so many cells wide...
const CORNER_CELLS: f64 = 2.0;
/// ... and that way limits the flow if it is under this share of the gap's width, as in a corner of under 70°.
const CORNER_SHARE: f64 = 0.57;

/// Some of one face of a weir.
#[derive(Clone)]
pub struct Piece {
    /// The weir's place in the scenario.
    pub weir: usize,
    pub pass: Pass,
    /// In shares of the face, the way that the weir runs.
    pub part: Range<f64>,
}

impl Piece {
    pub fn length_m(&self) -> f64 {
        (self.part.end - self.part.start) * self.pass.face.length_m
    }
}

/// For each piece of a gap, the least and the greatest angle by which any piece is turned from it, clockwise.
pub fn bends(gap: &[Piece]) -> Vec<[f64; 2]> {
    let turns = gap.array_windows().map(|pair| {
        let [from, to] = pair.each_ref().map(|piece| piece.pass.heading);
        libm::atan2(from[0] * to[1] - from[1] * to[0], from[0] * to[0] + from[1] * to[1])
    });
    let mut angles = vec![0.0];
    turns.for_each(|turn| angles.push(angles[angles.len() - 1] + turn));
    let ends = [f64::min, f64::max].map(|end| angles.iter().copied().fold(0.0, end));
    angles.iter().map(|angle| ends.map(|end| end - angle)).collect()
}

/// That of the angle between two directions.
fn sine(one: Point, other: Point) -> f64 {
    (one[0] * other[1] - one[1] * other[0]).abs()
}

/// All the weirs, and those on each face.
pub struct Network<'a> {
    grid: &'a Grid,
    weirs: &'a [Laid],
    by_face: HashMap<[[isize; 2]; 2], Vec<(usize, Pass)>>,
}

/// A face on the way along a weir.
#[derive(Clone, Copy)]
struct WeirFace {
    pass: Pass,
    /// Whether it is in the middle one of a ring's three laps.
    is_home: bool,
}

impl<'a> Network<'a> {
    pub fn new(grid: &'a Grid, weirs: &'a [Laid]) -> Self {
        let mut by_face: HashMap<_, Vec<_>> = HashMap::new();
        for (weir, laid) in weirs.iter().enumerate() {
            laid.passes.iter().for_each(|&pass| by_face.entry(pass.face.between()).or_default().push((weir, pass)));
        }
        Network { grid, weirs, by_face }
    }

    /// Whether a weir that is above a height, and at an angle to a heading, stands between two cells.
    pub fn bars(&self, mut cells: [[isize; 2]; 2], height_m: f64, heading: Point) -> bool {
        cells.sort_unstable();
        let mut passes = self.by_face.get(&cells).into_iter().flatten();
        passes.any(|(_, pass)| pass.crest_m > height_m && sine(heading, pass.heading) > PARALLEL)
    }

    /// What a weir has between two distances along its line.
    pub fn part(&self, weir: usize, along: &Range<f64>) -> Vec<Piece> {
        let passes = &self.weirs[weir].passes;
        let passes = &passes[passes.partition_point(|pass| pass.span[1] <= along.start)..];
        let piece =
            |&pass: &Pass| Piece { weir, pass, part: pass.share_before(along.start)..pass.share_before(along.end) };
        let pieces = passes.iter().take_while(|pass| pass.span[0] <= along.end).map(piece);
        pieces.filter(|piece| !piece.part.is_empty()).collect()
    }

    /// The point of a weir's line that is nearest to a point, and its distance along that line.
    pub fn nearest_on(&self, weir: usize, point: Point) -> (Point, f64) {
        let mut gone = 0.0;
        let feet = self.weirs[weir].levee.line.array_windows().map(|&[from, to]| {
            let (foot, start) = (foot([from, to], point), gone);
            gone += distance(from, to);
            (foot, start + distance(from, foot))
        });
        nearest(feet, point).expect("a line has a length")
    }

    /// How far along a weir's line the middle of a gap is, the length of that line, and whether it is a ring. All are in cells.
    fn drawn(&self, weir: usize, middle: Point, width: f64) -> (f64, f64, bool) {
        let (line, along) = (&self.weirs[weir].levee.line, self.nearest_on(weir, middle).1);
        let length: f64 = line.array_windows().map(|&[from, to]| distance(from, to)).sum();
        let is_ring = line.first() == line.last();
        (if is_ring { along } else { along.min(length - 0.5 * width).max(0.5 * width) }, length, is_ring)
    }

    /// Where other weirs meet or cross a weir, if they do so at a corner of one of its faces.
    fn junctions(&self, weir: usize, own: &Pass) -> Vec<Point> {
        let [_, [col, row]] = own.face.between();
        let corners = [[col, row], if own.face.is_south { [col + 1, row] } else { [col, row + 1] }];
        let around = corners.into_iter().flat_map(|[east, south]| {
            let [nw, ne, sw, se] = [[east - 1, south - 1], [east, south - 1], [east - 1, south], [east, south]];
            [[nw, ne], [sw, se], [nw, sw], [ne, se]]
        });
        let others = around.filter_map(|face| self.by_face.get(&face)).flatten();
        let across = others.filter(|(other, pass)| *other != weir && sine(own.heading, pass.heading) > ACROSS);
        let place = |(other, pass): &(usize, Pass)| {
            let mut ends = joints::ends(&self.weirs[*other].levee.line).into_iter();
            ends.find(|&end| distance(end, pass.at) < 2.0).unwrap_or(pass.at)
        };
        across.map(place).collect()
    }

    /// All of a gap's water passes between its two ends. Round a sharp corner they may be too close for the cells.
    fn refuse_a_narrow_corner(&self, weir: usize, middle: Point, width_m: f64) -> Result<(), String> {
        let (line, cell_m) = (&self.weirs[weir].levee.line, self.grid.cell_m());
        let width = width_m / cell_m;
        let (along, length, is_ring) = self.drawn(weir, middle, width);
        let point_at = |along: f64| {
            let mut left = if is_ring { along.rem_euclid(length) } else { along };
            for &[from, to] in line.array_windows() {
                if left <= distance(from, to) {
                    return between(from, to, left / distance(from, to));
                }
                left -= distance(from, to);
            }
            line[line.len() - 1]
        };
        let across = |share: f64| distance(point_at(along - share * width), point_at(along + share * width));
        // A gap that goes most of the way round a ring has close ends too, but is wide between them.
        if across(0.5) < CORNER_CELLS.min(CORNER_SHARE * width) && across(0.25) < CORNER_CELLS && width <= length {
            let apart_m = across(0.5) * cell_m;
            return Err(format!(
                "goes round a corner so sharp that its ends are only {apart_m:.1} m apart. Cells of {cell_m} m would pass \
                 too much there. Use cells of {:.1} m or less, or move the breach off the corner, or draw the line \
                 straight between those ends and give `width_m = {apart_m:.1}`",
                (apart_m / CORNER_CELLS * 10.0).floor().max(1.0) / 10.0
            ));
        }
        Ok(())
    }

    /// A gap around a point of a weir's line. It goes on round a ring, and keeps its width where the line stops.
    /// It passes no other weir that it doesn't pass as it is drawn, though it did in release 0.6.0.
    pub fn gap(&self, weir: usize, middle: Point, width_m: f64, is_of_0_6_0: bool) -> Result<Vec<Piece>, String> {
        let cell_m = self.grid.cell_m();
        self.refuse_a_narrow_corner(weir, middle, width_m)?;
        let legs = self.way(weir);
        let mut marks_m = vec![0.0];
        legs.iter().for_each(|leg| marks_m.push(marks_m[marks_m.len() - 1] + leg.pass.face.length_m));
        let whole_m = marks_m[legs.len()];
        let homes = legs.iter().enumerate().filter(|(_, leg)| leg.is_home).map(|(place, leg)| (leg.pass.at, place));
        let (at, place) = nearest(homes, middle).filter(|(at, _)| distance(*at, middle) < 3.0).ok_or(
            "is where its weir has no cell on one side, so no water could pass it. Move it, or use smaller cells",
        )?;
        if width_m > whole_m + cell_m {
            let fix = "Lengthen the weir, or leave out `x`, `y` and `width_m` to breach all of it";
            return Err(format!("is {width_m} m wide, but its weir is {whole_m:.0} m long. {fix}"));
        }
        let middle_m =
            0.5 * (marks_m[place] + marks_m[place + 1]) + ahead(at, middle, legs[place].pass.heading) * cell_m;
        let (along, length, is_ring) = self.drawn(weir, middle, width_m / cell_m);
        let (mut least_m, mut most_m) = (0.0_f64, whole_m);
        let is_near = |at: &usize| !is_of_0_6_0 && (marks_m[*at] - middle_m).abs() < width_m + 2.0 * cell_m;
        for at in (0..legs.len()).filter(is_near) {
            for junction in self.junctions(weir, &legs[at].pass) {
                let mut ahead = self.nearest_on(weir, junction).1 - along;
                if is_ring {
                    ahead += length * (((marks_m[at] - middle_m) / cell_m - ahead) / length).round();
                }
                if ahead * cell_m >= 0.5 * width_m - TOUCHING_M {
                    most_m = most_m.min(marks_m[at + 1]);
                } else if ahead * cell_m <= TOUCHING_M - 0.5 * width_m {
                    least_m = least_m.max(marks_m[at]);
                }
            }
        }
        let start_m = (middle_m - 0.5 * width_m).min(most_m - width_m).max(least_m);
        // One end goes to the nearest corner of a cell, so that the gap is the same wherever it sits in one.
        let starts_m = marks_m.iter().flat_map(|&mark_m| [mark_m, mark_m - width_m]);
        let start_m = (starts_m.filter(|&at_m| at_m >= least_m && at_m + width_m <= most_m + 1e-9))
            .min_by(|a, b| (a - start_m).abs().total_cmp(&(b - start_m).abs()))
            .unwrap_or(least_m);
        let piece = |(leg, &[from_m, to_m]): (&WeirFace, &[f64; 2])| {
            let share = |at_m: f64| ((at_m - from_m) / (to_m - from_m) * 1e6).round().clamp(0.0, 1e6) / 1e6;
            let part = share(start_m)..share(most_m.min(start_m + width_m));
            Piece { weir, pass: leg.pass, part }
        };
        Ok(legs.iter().zip(marks_m.array_windows()).map(piece).filter(|piece| !piece.part.is_empty()).collect())
    }

    /// The faces of a weir that have its two sides on theirs. A ring's come three times over, so that a gap may be
    /// anywhere on it.
    fn way(&self, weir: usize) -> Vec<WeirFace> {
        let Laid { levee, passes, .. } = &self.weirs[weir];
        let laps: &[bool] = if levee.line.first() == levee.line.last() { &[false, true, false] } else { &[true] };
        let mut way: Vec<WeirFace> = Vec::new();
        for leg in laps.iter().flat_map(|&is_home| passes.iter().map(move |&pass| WeirFace { pass, is_home })) {
            // A corner that pokes between two centres and comes back has both of them on one side.
            if way.pop_if(|last| last.pass.face.between() == leg.pass.face.between()).is_none() {
                way.push(leg);
            }
        }
        way.retain(|leg| self.grid.surrounds(&leg.pass.face) && leg.pass.face.length_m > 0.0);
        way
    }

    /// Whether a piece's weir runs into an `other` that shares its face, at an angle with some `sine`. It then ends on that
    /// weir, or crosses it and is lower. So a breach of a cross dam leaves the levees at its ends alone.
    fn is_abutment(&self, piece: &Piece, (other, pass): (usize, &Pass), sine: f64) -> bool {
        let ends_here = |weir: usize| {
            let ends = joints::ends(&self.weirs[weir].levee.line);
            ends[0] != ends[1] && ends.iter().any(|&end| distance(end, pass.at) < 1.0 + 1.0 / sine)
        };
        sine > ACROSS && (ends_here(piece.weir) || !ends_here(other) && pass.crest_m > piece.pass.crest_m)
    }

    /// What a gap opens of each weir, by the lengths of its faces. Weirs that overlap it or meet in it open too, unless
    /// the breach has no crest of its own and its weir stands wholly on a lower one. Release 0.6.0 also opened the
    /// [abutments](Self::is_abutment).
    pub fn stretches(
        &self,
        home: usize,
        gap: &[Piece],
        crest_m: Option<f64>,
        is_of_0_6_0: bool,
    ) -> Result<Vec<(usize, Range<f64>)>, String> {
        let on_face = |pass: &Pass| &self.by_face[&pass.face.between()];
        let (own, mut sills) = (&self.weirs[home], HashSet::new());
        for &(other, _) in on_face(&own.passes[0]).iter().filter(|_| crest_m.is_none()) {
            let is_under =
                |pass: &Pass| on_face(pass).iter().any(|(weir, its)| *weir == other && its.crest_m < pass.crest_m);
            if own.passes.iter().all(is_under) {
                sills.insert(other);
            }
        }
        let (mut stretches, mut shut_m) = (Vec::new(), [0.0; 2]);
        for piece in gap {
            for &(weir, pass @ Pass { face, at, heading, start_m, crest_m: its_m, .. }) in on_face(&piece.pass) {
                let sine = sine(heading, piece.pass.heading);
                let stays = sills.contains(&weir) || crest_m.is_some_and(|m| its_m <= m);
                let abuts = !is_of_0_6_0 && self.is_abutment(piece, (weir, &pass), sine);
                if weir == piece.weir || !stays && !abuts && distance(at, piece.pass.at) <= MEET + sine {
                    let is_reversed = face.is_rightward != piece.pass.face.is_rightward;
                    let part = if is_reversed { flipped(&piece.part) } else { piece.part.clone() };
                    stretches.push((weir, start_m + part.start * face.length_m..start_m + part.end * face.length_m));
                } else if !stays {
                    let kind = usize::from(abuts);
                    shut_m[kind] += piece.length_m();
                    if shut_m[kind] > [SHUT_MAX, ABUTTED_MAX][kind] * gap.iter().map(Piece::length_m).sum::<f64>() {
                        let (other, place) = (&self.weirs[weir].what, self.grid.place(at));
                        let fix = "Move it, give the two as one weir, or use smaller cells";
                        return Err(format!("would be shut by {other}, which has the same cells at {place}. {fix}"));
                    }
                }
            }
        }
        stretches.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.start.total_cmp(&b.1.start)));
        stretches.dedup_by(|next, last| {
            let is_one = next.0 == last.0 && next.1.start <= last.1.end;
            last.1.end = if is_one { last.1.end.max(next.1.end) } else { last.1.end };
            is_one
        });
        Ok(stretches)
    }
}

fn flipped(part: &Range<f64>) -> Range<f64> {
    1.0 - part.end..1.0 - part.start
}
