//! Laying a bridge on the faces, so that no water gets between it and the lines that it meets, and so that its opening
//! between them is as wide as its line is long.

use std::ops::Range;

use super::faces::Face;
use super::joints::{self, MEET};
use super::plane::{Point, ahead, crossing, distance, foot, nearest};
use crate::Result;
use crate::scenario::Scenario;
use crate::scenario::document::{Document, Keys, title};

/// A weir goes on from a bridge, as its road, if the cosine of the angle between them is over this.
const IN_LINE: f64 = 0.7;
/// A breach's gap lies within so many cells of where it was drawn.
const GAP_MOVES: f64 = 1.5;

/// How much of one of its faces a bridge has.
#[derive(Debug, Clone, Copy)]
pub struct Share {
    /// Its length there, over the face's.
    pub part: f64,
    /// The height of the road that has the rest of the face, if one has.
    pub road_m: Option<f64>,
    /// The place in the scenario of a weir that has this face too, and leaves that part to the bridge.
    pub taken_from: Option<usize>,
}

impl Share {
    /// All of the face.
    pub const WHOLE: Share = Share { part: 1.0, road_m: None, taken_from: None };
}

/// A bridge's faces, in the order of its line.
type Span = Vec<(Face, Share)>;

/// What a bridge ends on.
#[derive(Clone, Copy)]
enum Abutment {
    /// Nothing that says where in a cell its opening ends.
    Loose,
    /// The side of a weir.
    Wall,
    /// The first end, 0, or the last, 1, of a weir that goes on from it.
    Road { weir: usize, end: usize },
}

/// The corner of a cell at which the faces of a line that ends at a point do.
fn corner(point: Point) -> Point {
    point.map(|at| (at + 0.5).floor())
}

impl Scenario {
    /// The ends of every bridge, in cells.
    pub(in crate::scenario) fn ends_of_bridges(&self, document: &Document, keys: &Keys) -> Result<Vec<[Point; 2]>> {
        let lines =
            (1..).zip(&keys.bridge).map(|(at, it)| self.lay(document, &title("bridge", at, &it.name), &it.line));
        lines.map(|line| Ok(joints::ends(&line?))).collect()
    }

    /// The faces of a bridge that comes after those with some ends, or else the rest of a sentence that refuses it.
    pub(in crate::scenario) fn span(&self, drawn: &[Point], earlier: &[Point]) -> Result<Result<Span, String>> {
        let (mut line, mut abutments) = (drawn.to_vec(), [Abutment::Loose; 2]);
        for end in (0..2).filter(|_| drawn.first() != drawn.last()) {
            match self.abut(&mut line, end, earlier)? {
                Ok(abutment) => abutments[end] = abutment,
                Err(fault) => return Ok(Err(fault)),
            }
        }
        let length: f64 = drawn.array_windows().map(|&[from, to]| distance(from, to)).sum();
        let mut span = self.between_abutments(&line, abutments)?;
        self.cover_gaps(&mut span, length);
        Ok(Ok(span))
    }

    /// Takes an end of a bridge's line onto what it meets.
    fn abut(&self, line: &mut Vec<Point>, end: usize, bridges: &[Point]) -> Result<Result<Abutment, String>> {
        let (grid, ends, heading) = (self.terrain.grid(), joints::ends(line), joints::inward(line, end));
        let (point, own, near) = (ends[end], end * (line.len() - 1), self.sides.segments.near(ends[end]));
        let weirs = near.iter().map(|segment| (segment.line, self.sides.ends[segment.line]));
        let tips = weirs.filter(|(_, tips)| tips[0] != tips[1]);
        let tips = tips.flat_map(|(weir, tips)| [0, 1].map(|end| (tips[end], Some((weir, end)))));
        let tips = tips.chain(bridges.iter().map(|&tip| (tip, None)));
        let is_own = |other: &Point| distance(*other, point) < distance(*other, ends[1 - end]);
        let tip = nearest(tips.filter(|(tip, _)| is_own(tip)), point);
        if let Some((tip, weir)) = tip.filter(|(tip, _)| distance(*tip, point) <= MEET) {
            line[own] = tip;
            let Some((weir, end)) = weir else { return Ok(Ok(Abutment::Loose)) };
            // An opening in a weir that turns off, or that another meets here, could lead behind a levee.
            let is_road = near.iter().filter(|it| distance(foot(it.ends, tip), tip) < 1.5).all(|segment| {
                let [from, to] = segment.ends;
                let is_tie = segment.ends.contains(&tip) && segment.ends.contains(&corner(tip)) && tip != corner(tip);
                is_tie || ahead(from, to, heading).abs() > IN_LINE * distance(from, to)
            });
            return Ok(Ok(if is_road { Abutment::Road { weir, end } } else { Abutment::Wall }));
        }
        if let Some(foot) = self.weir_across(line, end).filter(is_own) {
            line[own] = foot;
            return Ok(Ok(Abutment::Wall));
        }
        // A weir that the bridge has crossed, or that is at its other end, leaves no gap here.
        let apart = near.iter().filter(|it| line.array_windows().all(|&own| crossing(own, it.ends).is_none()));
        let feet = apart.map(|segment| (foot(segment.ends, point), ()));
        let side = nearest(feet.filter(|(foot, ())| ahead(point, *foot, heading) < MEET), point).map(|(foot, ())| foot);
        let side = side.filter(|&foot| distance(foot, point) < 1.0 - 1e-4);
        let is_slit = |(tip, _): &(Point, _)| {
            let is_nearest = side.is_none_or(|foot| distance(*tip, point) <= distance(foot, point) + 1e-9);
            is_nearest && distance(*tip, point) < 1.0 - 1e-4 && ahead(point, *tip, heading) < -1e-4
        };
        match (tip.filter(is_slit).filter(|_| !joints::is_at_outline(grid, point)), side) {
            (Some((tip, weir)), _) => {
                let other = weir.map_or("another bridge", |(weir, _)| &self.sides.names[weir]);
                let (place, gap_m) = (grid.place(point), distance(tip, point) * grid.cell_m());
                return Ok(Err(format!(
                    "ends at {place}, {gap_m:.1} m short of {other}, which is a gap narrower than a cell. Join them"
                )));
            }
            (None, Some(foot)) => joints::extend(line, end, foot),
            (None, None) => self.end_freely(line, end)?,
        }
        Ok(Ok(Abutment::Loose))
    }

    /// A line's faces run between two corners of cells, which may be short of its ends or beyond them. This makes up for that.
    fn between_abutments(&self, line: &[Point], abutments: [Abutment; 2]) -> Result<Span> {
        let grid = self.terrain.grid();
        let mut span = Span::from_iter(grid.passes(line).iter().map(|pass| (pass.face, Share::WHOLE)));
        // How far the faces go on beyond each end.
        let mut beyond_m = [0.0; 2];
        for end in 0..2 {
            span.reverse();
            let point = joints::ends(line)[end];
            if !matches!(abutments[end], Abutment::Loose) {
                beyond_m[end] = ahead(corner(point), point, joints::inward(line, end)) * grid.cell_m();
            }
            let Abutment::Road { weir, end: its } = abutments[end] else { continue };
            for (mut face, road_m) in self.road(weir, its) {
                if beyond_m[end] > -1e-3 * grid.cell_m() || self.is_among_banks(&face)? {
                    break;
                }
                face.is_rightward ^= its == end;
                beyond_m[end] += face.length_m;
                span.push((face, Share { part: 1.0, road_m: Some(road_m), taken_from: Some(weir) }));
            }
        }
        for (abutment, mut beyond_m) in abutments.into_iter().zip(beyond_m) {
            for (face, share) in span.iter_mut().filter(|(face, _)| face.length_m > 0.0) {
                if beyond_m.abs() < 1e-3 * grid.cell_m() {
                    break;
                }
                let cut_m = beyond_m.min(share.part * face.length_m);
                (share.part, beyond_m) = ((share.part - cut_m / face.length_m).max(0.0), beyond_m - cut_m);
                if let (Abutment::Road { weir, end }, true) = (abutment, cut_m > 0.0) {
                    share.road_m = share.road_m.or(self.road(weir, end).first().map(|(_, road_m)| *road_m));
                }
            }
            span.reverse();
        }
        Ok(span)
    }

    /// A weir's faces from one of its ends on, with the heights of its crest.
    fn road(&self, weir: usize, end: usize) -> Vec<(Face, f64)> {
        let mut faces = Vec::from_iter(self.weirs[weir].crests().map(|(face, _, crest_m)| (face, crest_m)));
        if end == 1 {
            faces.reverse();
        }
        faces
    }

    /// Whether a sub-grid cell beside a face has a bank, so that its water may be that of the land behind.
    fn is_among_banks(&self, face: &Face) -> Result<bool> {
        let Some(subgrid) = &self.subgrid else { return Ok(false) };
        let [tops_m, beds_m] = [&subgrid.banks(), &self.terrain].map(|ground| super::Survey::new(ground).beside(face));
        Ok(tops_m?.into_iter().zip(beds_m?).any(|(top_m, bed_m)| top_m > bed_m + super::BANK_M))
    }

    /// Fits a bridge that is `length` cells long to the gaps under it that are open from the start. Those have their own
    /// widths, and may have moved out from under it.
    fn cover_gaps(&self, span: &mut Span, length: f64) {
        let cell_m = self.terrain.grid().cell_m();
        let gaps = self.breaches().filter(|breach| breach.during_s.end == 0.0).flat_map(|breach| &breach.stretches);
        for (weir, gap_m) in gaps.filter(|(_, gap_m)| gap_m.end - gap_m.start <= (length + MEET) * cell_m) {
            let open = |(face, along_m, crest_m): (Face, Range<f64>, f64)| {
                let part = (along_m.end.min(gap_m.end) - along_m.start.max(gap_m.start)) / face.length_m;
                let share = Share { part, road_m: (part < 1.0 - 1e-6).then_some(crest_m), taken_from: None };
                (part > 1e-6).then(|| (face, share, span.iter().position(|(own, _)| own.between() == face.between())))
            };
            let gap = Vec::from_iter(self.weirs[*weir].crests().filter_map(open));
            let bare = gap.iter().filter(|(.., own)| own.is_none());
            let bare_m: f64 = bare.map(|(face, share, _)| share.part * face.length_m).sum();
            let is_reversed =
                gap.iter().find_map(|(face, _, own)| Some(span[(*own)?].0.is_rightward != face.is_rightward));
            let Some(is_reversed) = is_reversed.filter(|_| bare_m < GAP_MOVES * cell_m) else { continue };
            for (mut face, share, own) in gap {
                face.is_rightward ^= is_reversed;
                match own {
                    Some(own) => span[own] = (face, share),
                    None => span.push((face, share)),
                }
            }
        }
    }
}
