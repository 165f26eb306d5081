//! Which faces a breach opens.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use super::Laid;
use super::faces::Pass;
use super::joints::{MEET, ends};
use super::plane::{Point, ahead, distance, nearest};
use crate::Grid;

/// The share of a gap that a weir beside it may shut.
const SHUT_MAX: f64 = 0.1;
/// Lines are side by side if the sine of their angle is no more than this.
const PARALLEL: f64 = 0.05;

/// Some of one face of a weir.
#[derive(Clone)]
pub struct Piece {
    /// The weir's place in the scenario.
    pub weir: usize,
    pub pass: Pass,
    /// In shares of the face, the way that the weir runs.
    pub part: Range<f64>,
    /// Whether its gap runs the other way.
    pub is_backward: bool,
}

impl Piece {
    pub fn length_m(&self) -> f64 {
        (self.part.end - self.part.start) * self.pass.face.length_m
    }
}

/// For each piece of a gap, the least and the greatest angle by which any piece is turned from it, clockwise.
pub fn bends(gap: &[Piece]) -> Vec<[f64; 2]> {
    let ahead = |piece: &Piece| piece.pass.heading.map(|part| if piece.is_backward { -part } else { part });
    let turns = gap.array_windows().map(|pair| {
        let [from, to] = pair.each_ref().map(ahead);
        libm::atan2(from[0] * to[1] - from[1] * to[0], from[0] * to[0] + from[1] * to[1])
    });
    let mut angles = vec![0.0];
    turns.for_each(|turn| angles.push(angles[angles.len() - 1] + turn));
    let ends = [f64::min, f64::max].map(|end| angles.iter().copied().fold(0.0, end));
    angles.iter().map(|angle| ends.map(|end| end - angle)).collect()
}

fn is_at_an_angle(one: Point, other: Point) -> bool {
    (one[0] * other[1] - one[1] * other[0]).abs() > PARALLEL
}

/// All the weirs, and those on each face.
pub struct Network<'a> {
    grid: &'a Grid,
    weirs: &'a [Laid],
    by_face: HashMap<[[isize; 2]; 2], Vec<(usize, Pass)>>,
}

/// A face on the way along some weirs.
#[derive(Clone, Copy)]
struct Leg {
    weir: usize,
    pass: Pass,
    is_backward: bool,
    /// Whether the way starts from it.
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
        passes.any(|(weir, pass)| self.weirs[*weir].crest_m > height_m && is_at_an_angle(heading, pass.heading))
    }

    /// All of a weir.
    pub fn whole(&self, weir: usize) -> Vec<Piece> {
        self.weirs[weir].passes.iter().map(|&pass| Piece { weir, pass, part: 0.0..1.0, is_backward: false }).collect()
    }

    /// A gap around a point of a weir's line. It goes on round a ring and into weirs that are joined end to end, and
    /// keeps its width where they stop.
    pub fn gap(&self, weir: usize, middle: Point, width_m: f64) -> Result<Vec<Piece>, String> {
        let cell_m = self.grid.cell_m();
        let legs = self.way(weir, width_m + 4.0 * cell_m);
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
        let start_m = (middle_m - 0.5 * width_m).min(whole_m - width_m).max(0.0);
        // One end goes to the nearest corner of a cell, so that the gap is the same wherever it sits in one.
        let starts_m = marks_m.iter().flat_map(|&mark_m| [mark_m, mark_m - width_m]);
        let start_m = (starts_m.filter(|&at_m| at_m >= 0.0 && at_m + width_m <= whole_m + 1e-9))
            .min_by(|a, b| (a - start_m).abs().total_cmp(&(b - start_m).abs()))
            .unwrap_or(0.0);
        let piece = |(leg, &[from_m, to_m]): (&Leg, &[f64; 2])| {
            let share = |at_m: f64| ((at_m - from_m) / (to_m - from_m) * 1e6).round().clamp(0.0, 1e6) / 1e6;
            let part = share(start_m)..share(start_m + width_m);
            let &Leg { weir, pass, is_backward, .. } = leg;
            Piece { weir, pass, part: if is_backward { flipped(&part) } else { part }, is_backward }
        };
        Ok(legs.iter().zip(marks_m.array_windows()).map(piece).filter(|piece| !piece.part.is_empty()).collect())
    }

    /// The faces of a weir, and of what it is joined to for some way on, that have its two sides on theirs.
    fn way(&self, home: usize, reach_m: f64) -> Vec<Leg> {
        let legs_of = |weir: usize, is_backward: bool, is_home: bool| {
            let mut legs =
                Vec::from_iter(self.weirs[weir].passes.iter().map(|&pass| Leg { weir, pass, is_backward, is_home }));
            if is_backward {
                legs.reverse();
            }
            legs
        };
        let [before, after] = [0, 1].map(|side| {
            let (mut from, mut stretches, mut length_m) = ((home, side), Vec::new(), 0.0);
            while let Some((weir, end)) = self.joined(from).filter(|_| length_m < reach_m) {
                stretches.push(legs_of(weir, end == side, false));
                length_m += self.weirs[weir].passes.iter().map(|pass| pass.face.length_m).sum::<f64>();
                from = (weir, 1 - end);
            }
            stretches
        });
        let mut way: Vec<Leg> = Vec::new();
        for leg in before.into_iter().rev().chain([legs_of(home, false, true)]).chain(after).flatten() {
            // A corner that pokes between two centres and comes back has both of them on one side.
            if way.pop_if(|last| last.pass.face.between() == leg.pass.face.between()).is_none() {
                way.push(leg);
            }
        }
        way.retain(|leg| self.grid.surrounds(&leg.pass.face) && leg.pass.face.length_m > 0.0);
        way
    }

    /// The one other end that is joined to a weir's end.
    fn joined(&self, (weir, end): (usize, usize)) -> Option<(usize, usize)> {
        let point = |(weir, end): (usize, usize)| ends(&self.weirs[weir].line)[end];
        let all = (0..self.weirs.len()).flat_map(|other| [(other, 0), (other, 1)]);
        let mut met = all.filter(|&other| other != (weir, end) && point(other) == point((weir, end)));
        met.next().filter(|_| met.next().is_none())
    }

    /// What a gap opens of each weir, by the lengths of its faces. Weirs that overlap it or meet in it open too, unless
    /// the breach has no crest of its own and its weir stands wholly on a lower one.
    pub fn stretches(
        &self,
        home: usize,
        gap: &[Piece],
        crest_m: Option<f64>,
    ) -> Result<Vec<(usize, Range<f64>)>, String> {
        let on_face = |pass: &Pass| &self.by_face[&pass.face.between()];
        let (own, mut sills) = (&self.weirs[home], HashSet::new());
        for &(other, _) in on_face(&own.passes[0]).iter().filter(|_| crest_m.is_none()) {
            let is_under = |pass| on_face(pass).iter().any(|(weir, _)| *weir == other);
            if self.weirs[other].crest_m < own.crest_m && own.passes.iter().all(is_under) {
                sills.insert(other);
            }
        }
        let (mut stretches, mut shut_m) = (Vec::new(), 0.0);
        for piece in gap {
            for &(weir, Pass { face, at, heading, start_m }) in on_face(&piece.pass) {
                let sine = heading[0] * piece.pass.heading[1] - heading[1] * piece.pass.heading[0];
                let stays = sills.contains(&weir) || crest_m.is_some_and(|m| self.weirs[weir].crest_m <= m);
                if weir == piece.weir || !stays && distance(at, piece.pass.at) <= MEET + sine.abs() {
                    let is_reversed = face.is_rightward != piece.pass.face.is_rightward;
                    let part = if is_reversed { flipped(&piece.part) } else { piece.part.clone() };
                    stretches.push((weir, start_m + part.start * face.length_m..start_m + part.end * face.length_m));
                } else if !stays {
                    shut_m += piece.length_m();
                    if shut_m > SHUT_MAX * gap.iter().map(Piece::length_m).sum::<f64>() {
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
