//! Sections and weirs: lines that are laid on the faces between cells.

mod abutments;
mod banks;
mod clipping;
mod compartments;
mod drowned;
mod gaps;
mod heights;
mod joints;
mod levees;
mod notches;
mod openings;
mod spans;
mod triggers;
mod weirs;

pub(super) use ledgerline_flood_files::{faces, plane};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

pub(super) use banks::BANK_M;
pub use drowned::Drowning;
pub use faces::Face;
pub(super) use heights::{LEAP_M, STEP_M};
pub use notches::Cut;
pub use openings::Opening;
pub(super) use plane::{direction, distance};
pub use spans::Share;
pub use triggers::{Trigger, Watched};

use self::banks::Survey;
use self::faces::Pass;
use self::levees::Levee;
use self::plane::Point;
use super::document::{Document, Headings, Keys, Line};
use super::edges::{outside, pairs, points};
use super::{Requirement, Scenario};
use crate::{Error, Result};

/// The release whose rules cut a breach's notch. A kept state's water stands in the notches of the one that solved it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cutter {
    /// It also opened banks and weirs that stood near its own.
    Of0_6_0,
    /// It could run along a bank that leaves the levee beside the gap.
    Of0_6_1,
    /// This one.
    Own,
}

/// A section or a bridge that ends within this share of a cell of a weir ends on it.
const SECTION_MEETS: f64 = 0.5;

/// A line through which the discharge is recorded.
#[derive(Debug, Clone)]
pub struct Section {
    /// Its column's heading, which is unique.
    pub name: String,
    /// See [`crate::Grid::faces_along`].
    pub faces: Vec<Face>,
}

/// A levee or weir that is thinner than a cell.
#[derive(Debug, Clone)]
pub struct Weir {
    /// See [`crate::Grid::faces_along`].
    pub faces: Vec<Face>,
    /// The greatest height of its crest, on the terrain's datum.
    pub crest_m: f64,
    /// Empty if the crest is level. Otherwise its level steps in order: where each starts, by the lengths of the
    /// faces, and its height.
    pub steps: Vec<(f64, f64)>,
    /// Where and when it fails. A levee's further breaches belong to weirs that have no faces.
    pub breach: Option<Breach>,
}

impl Weir {
    /// Each of its faces, with where that is by their lengths, and the crest's height at its start.
    pub(super) fn crests(&self) -> impl Iterator<Item = (Face, Range<f64>, f64)> {
        self.faces.iter().scan(0.0, |end_m, &face| {
            let start_m = std::mem::replace(end_m, *end_m + face.length_m);
            let step = self.steps[..self.steps.partition_point(|step| step.0 <= start_m)].last();
            Some((face, start_m..*end_m, step.map_or(self.crest_m, |step| step.1)))
        })
    }
}

/// A gap in which crests fall.
#[derive(Clone)]
pub struct Breach {
    /// Each weir that it opens, by its place in the scenario, and where, by the lengths of that weir's faces.
    pub stretches: Vec<(usize, Range<f64>)>,
    /// When the crest starts to fall, and when it has fallen, unless it has a `trigger`. See [`Breach::when_s`].
    pub during_s: Range<f64>,
    /// The height that it falls to, or `None` for the ground.
    pub crest_m: Option<f64>,
    /// The cells of the notch that it cuts through a bank of the terrain, in the order of their rows and columns.
    pub bank: Vec<Cut>,
    /// What slows that notch if its bank is drowned.
    pub drowning: Option<Drowning>,
    /// What starts it, if no time does.
    pub trigger: Option<Trigger>,
}

/// Kept states hold a hash of this text, so it leaves out what follows from the other fields.
impl fmt::Debug for Breach {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut out = out.debug_struct("Breach");
        out.field("stretches", &self.stretches).field("during_s", &self.during_s);
        if let Some(trigger) = &self.trigger {
            out.field("level_m", &trigger.level_m);
        }
        out.field("crest_m", &self.crest_m).field("bank", &self.bank).finish()
    }
}

/// A test of the heights on both sides of a face.
pub(super) trait Test: Fn([f64; 2]) -> bool + Send + Sync + 'static {}

impl<T: Fn([f64; 2]) -> bool + Send + Sync + 'static> Test for T {}

/// A levee on the faces.
struct Laid {
    /// How messages name it.
    what: String,
    levee: Levee,
    /// Its ends before they were tied to any bank.
    ends: [Point; 2],
    passes: Vec<Pass>,
}

impl Scenario {
    /// Weirs come before all else that has a place, which they may move, and after the edges.
    pub(super) fn read_lines(&mut self, document: &Document, keys: &Keys) -> Result<()> {
        self.read_weirs(document, &keys.weir, &self.ends_of_bridges(document, keys)?)?;
        let mut headings = Headings::default();
        for section in &keys.section {
            let name = headings.take(document, "section", &section.name)?;
            let what = format!("section {name:?}");
            let (grid, mut faces) = (self.terrain.grid(), Vec::new());
            let points = Vec::from_iter(pairs(document, &what, &section.line)?.into_iter().map(|point| (point, 0.0)));
            for part in self.on_grid(document, (&what, &section.line), &points)? {
                faces.extend(self.faces_across(grid.laid(&Vec::from_iter(part.into_iter().map(|it| it.0))))?);
            }
            self.require_faces(document, &what, &section.line, &faces)?;
            self.sections.push(Section { name, faces });
        }
        Ok(())
    }

    /// The faces of a line across the water.
    pub(super) fn faces_across(&self, mut line: Vec<Point>) -> Result<Vec<Face>> {
        let ends = joints::ends(&line);
        for end in (0..2).filter(|_| ends[0] != ends[1]) {
            match self.weir_across(&line, end) {
                Some(foot) => joints::extend(&mut line, end, foot),
                None => self.end_freely(&mut line, end)?,
            }
        }
        Ok(self.terrain.grid().passes(&line).iter().map(|pass| pass.face).collect())
    }

    /// Where an end of a line is on a weir that the line doesn't follow, if it is.
    fn weir_across(&self, line: &[Point], end: usize) -> Option<Point> {
        let (point, heading) = (joints::ends(line)[end], joints::inward(line, end));
        let feet = self.sides.segments.near(point).into_iter().filter_map(|segment| {
            let [from, to] = segment.ends;
            let is_across = plane::ahead(from, to, heading).abs() < 0.9 * distance(from, to);
            is_across.then(|| (plane::foot(segment.ends, point), ()))
        });
        plane::nearest(feet, point).map(|(foot, ())| foot).filter(|&foot| distance(foot, point) <= SECTION_MEETS)
    }

    /// Finishes an end of a line across the water that meets no other line.
    fn end_freely(&self, line: &mut Vec<Point>, end: usize) -> Result<()> {
        self.tie_to_bank(line, end, f64::INFINITY).map(|()| faces::overhang(line, end))
    }

    /// Carries an end of a line on to where sub-grid terrain has the bank that it ends on, up to a height.
    fn tie_to_bank(&self, line: &mut Vec<Point>, end: usize, top_m: f64) -> Result<()> {
        if let Some(subgrid) = &self.subgrid
            && let Some(corner) = subgrid.corner_on_bank(joints::ends(line)[end], top_m)?
        {
            joints::extend(line, end, corner);
        }
        Ok(())
    }

    /// The parts that are on the grid of a line of the map, whose `points` have heights. Each has a length.
    fn on_grid(
        &self,
        document: &Document,
        (what, line): (&str, &Line),
        points: &[(Point, f64)],
    ) -> Result<Vec<Vec<(Point, f64)>>> {
        let grid = self.terrain.grid();
        let parts = clipping::clip(grid, points).map_err(|[x, y]| document.error(line, outside(grid, what, x, y)))?;
        match parts[0].iter().all(|(point, _)| grid.laid(&[*point, parts[0][0].0]).len() < 2) {
            true => Err(self.too_short(document, what, line)),
            false => Ok(parts),
        }
    }

    /// A line in cells, which has a length.
    pub(super) fn lay(&self, document: &Document, what: &str, line: &Line) -> Result<Vec<Point>> {
        let grid = self.terrain.grid();
        let laid = grid.laid(&points(document, grid, what, line)?);
        if laid.len() < 2 { Err(self.too_short(document, what, line)) } else { Ok(laid) }
    }

    fn too_short(&self, document: &Document, what: &str, line: &Line) -> Error {
        let fix = format!("Give two points or more, at least {} apart", self.terrain.grid().cell_width);
        document.error(line, format_args!("{what} has a `line` too short to part two cells. {fix}"))
    }

    pub(super) fn require_faces(&mut self, document: &Document, what: &str, line: &Line, faces: &[Face]) -> Result<()> {
        if faces.is_empty() {
            return Err(self.too_short(document, what, line));
        }
        let fix = "Move it onto cells with a height";
        let error = document.error(line, format_args!("{what} has only nodata cells of the terrain. {fix}"));
        self.require_any_face(error, faces, |beds_m| beds_m.iter().any(|bed_m| !bed_m.is_nan()));
        Ok(())
    }

    /// Has [`Scenario::check`] refuse a line unless the beds beside any of its faces pass a test.
    pub(super) fn require_any_face(&mut self, error: Error, faces: &[Face], test: impl Test) {
        let (terrain, faces) = (self.terrain.clone(), faces.to_vec());
        self.require(error, move |_| Survey::new(&terrain).is_any_beside(&faces, &test));
    }

    /// The same, but sub-grid terrain is judged by the pixels along the line, since its beds show no bank.
    pub(super) fn require_any_ground(&mut self, error: Error, (line, faces): (&[Point], &[Face]), test: impl Test) {
        let faces = match &self.subgrid {
            Some(subgrid) => subgrid.pixel_passes(line).iter().map(|pass| pass.face).collect(),
            None => faces.to_vec(),
        };
        let ground = self.mapped_terrain(0.0);
        self.require(error, move |_| Survey::new(&ground).is_any_beside(&faces, &test));
    }

    /// `is_met` gets the terrain, or its pixels if it is sub-grid.
    fn require(&mut self, error: Error, is_met: impl Fn(&mut Survey) -> Result<bool> + Send + Sync + 'static) {
        let terrain = self.subgrid.as_ref().map_or(&self.terrain, |subgrid| &subgrid.pixels).clone();
        self.requirements.push(Requirement { is_met: Arc::new(move || is_met(&mut Survey::new(&terrain))), error });
    }
}

impl crate::Subgrid {
    /// The faces between pixels of a line that is in cells.
    fn pixel_passes(&self, line: &[Point]) -> Vec<faces::Pass> {
        self.pixels.grid().passes(&Vec::from_iter(line.iter().map(|point| point.map(|at| at * self.side as f64))))
    }
}
