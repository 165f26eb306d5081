//! Measuring what the terrain leaves open under a bridge's line, on its finest raster.
//!
//! The faces say where the water passes. But they may be half a cell from the line, and they end at corners of cells.

use std::collections::HashSet;

use super::abutments::{Foot, Walls};
use super::banks::Survey;
use super::faces::Face;
use super::plane::{Point, abreast, ahead, distance};
use super::{Share, joints};
use crate::scenario::Scenario;
use crate::{Raster, Result};

/// A bridge has to state its width if the raster leaves its area in more doubt than this.
const MOST_DOUBT: f64 = 0.05;
/// A line passes the edge of the water on a bank within so many faces.
const BANK_FACES: isize = 4;
/// The faces of a pocket keep this share of their lengths, so that its level can follow.
const POCKETED: f64 = 0.05;
/// A step of under this share of a cell may be a river's bank, which has no width to state.
const STEEP: f64 = 0.25;
/// A stated width may be so many of the raster's cells more than that shows.
const MOST_HIDDEN: f64 = 2.0;
/// A ragged gap loses little more head than a true one from so many cells across, and from so many sub-grid cells.
const LEAST_CELLS: [f64; 2] = [3.0, 2.0];

/// How all that lies between a bridge's soffit and the ground under its line differs from what its faces have.
#[derive(Debug, Clone)]
pub struct Opening {
    /// The places among the bridge's faces of those that have any of it, in order.
    pub places: Vec<usize>,
    /// Its area, if the pixels of sub-grid terrain give that. All other faces are then shut under the soffit.
    pub m2: Option<f64>,
    /// Otherwise, its area over that of those faces.
    pub scale: f64,
    /// The length of deck above it, over that of those faces.
    pub stretch: f64,
    /// Its width, if the scenario states that.
    pub width_m: Option<f64>,
    /// Its width, if it is a gap in the terrain whose walls are not just where the raster has them.
    pub ragged_m: Option<f64>,
}

impl Default for Opening {
    /// One that is just what its faces have.
    fn default() -> Self {
        Self { places: Vec::new(), m2: None, scale: 1.0, stretch: 1.0, width_m: None, ragged_m: None }
    }
}

impl Opening {
    /// The rest of a sentence that says so, if cells of some side are too large for it.
    pub(in crate::scenario) fn note(&self, cell_m: f64, is_subgrid: bool) -> Option<String> {
        let least = LEAST_CELLS[usize::from(is_subgrid)];
        let width_m = self.ragged_m.filter(|&width_m| width_m < least * cell_m)?;
        Some(format!(
            "stands in a gap of the terrain that is under {least} cells wide. The cells' corners hold water back there, so it \
             may pass up to a fifth too little once it is drowned. Cells of {:.2} m would do, or draw the road as `[[weir]]`s",
            (100.0 * width_m / least).floor() / 100.0
        ))
    }
}

/// What a raster shows under a line.
#[derive(Default)]
struct Shown {
    /// The places of the faces that are open.
    places: Vec<usize>,
    /// The width and the area of those.
    faces: [f64; 2],
    /// The width and the area under the line itself.
    own: [f64; 2],
    /// By how much those may be off, either way.
    doubt: [f64; 2],
}

impl Shown {
    /// The line is in the raster's cells.
    fn under(raster: &Raster, line: &[Point], soffit_m: f64, faces: &[(Face, Share)]) -> Result<Self> {
        let (mut walls, mut shown) = (Walls { survey: Survey::new(raster), soffit_m }, Self::default());
        // The height of the opening on the line's left and right.
        let heights = faces.iter().map(|(face, _)| {
            let [before, after] = walls.survey.beside(face)?.map(|bed_m| (soffit_m - bed_m).max(0.0));
            Ok(if face.is_rightward { [before, after] } else { [after, before] })
        });
        let (heights_m, cell_m) = (heights.collect::<Result<Vec<_>>>()?, raster.grid().cell_m());
        let height_m = |place: usize| heights_m[place][0].min(heights_m[place][1]);
        let length_m = |place: usize| faces[place].1.part * faces[place].0.length_m;
        shown.places.extend((0..faces.len()).filter(|&place| height_m(place) > 0.0));
        let mut banks = HashSet::new();
        for run in shown.places.chunk_by(|one, next| one + 1 == *next) {
            let mut lengths_m = Vec::from_iter(run.iter().map(|&place| (place, length_m(place))));
            add(&mut shown.faces, run.iter().map(|&place| (length_m(place), height_m(place))));
            for (end, way) in [(run[0], -1), (run[run.len() - 1], 1)] {
                let (face, Share { part: 1.0, road_m: None, .. }) = faces[end] else { continue };
                let up = face.onward().map(|part| way * part);
                let feet = face.between().map(|cell| Foot { cell, up });
                let Some(foot) =
                    (0..2).find_map(|side| walls.rises(feet[side]).map(|is| is.then_some(feet[side])).transpose())
                else {
                    // A bank that slopes leaves one side of the next few faces open.
                    let next = (1..=BANK_FACES).map_while(|steps| end.checked_add_signed(way * steps));
                    let is_half_open =
                        |&at: &usize| at < faces.len() && (heights_m[at][0] > 0.0) != (heights_m[at][1] > 0.0);
                    lengths_m.extend(
                        next.take_while(is_half_open).filter(|&at| banks.insert(at)).map(|at| (at, length_m(at))),
                    );
                    continue;
                };
                let (foot, (middle, heading)) = (foot?, abreast(line, face.middle()));
                let meeting = walls.meeting(foot, (middle, heading.map(|part| way as f64 * part)))?;
                // At the grid's edge, a face stands for more of the line than is abreast of it.
                let abreast_m = heading[usize::from(!face.is_south)].abs() * cell_m;
                lengths_m.push((end, meeting.at * cell_m + 0.5 * abreast_m - face.length_m));
                if walls.is_higher(foot, STEEP * cell_m)? {
                    add(&mut shown.doubt, [(meeting.doubt * cell_m, height_m(end))]);
                }
            }
            // Each side's cells are a fair cross-section. The higher cell of each face would be too high on a slanting bank.
            let [left_m2, right_m2] =
                [0, 1].map(|side| lengths_m.iter().map(|&(at, m)| m * heights_m[at][side]).sum::<f64>());
            shown.own[0] += lengths_m.iter().filter(|(at, _)| height_m(*at) > 0.0).map(|(_, m)| m).sum::<f64>();
            shown.own[1] += left_m2.min(right_m2);
        }
        Ok(shown)
    }

    /// A line may cut a stair off a bank. No water gets across there, so the other faces have that part of the opening.
    fn pass_pockets(&mut self, raster: &Raster, soffit_m: f64, faces: &mut [(Face, Share)]) -> Result<()> {
        let mut walls = Walls { survey: Survey::new(raster), soffit_m };
        let (own, mut pockets) = (HashSet::from_iter(faces.iter().map(|(face, _)| face.between())), Vec::new());
        for &place in self.places.iter().filter(|&&place| faces[place].1.road_m.is_none()) {
            let [before, after] = faces[place].0.between().map(|cell| walls.is_pocket(cell, &own));
            pockets.extend((before? || after?).then_some(place));
        }
        // If most are, the bridge stands in a hollow that has to fill first.
        for &place in pockets.iter().filter(|_| 2 * pockets.len() <= self.places.len()) {
            let (face, share) = &mut faces[place];
            let [before_m, after_m] = walls.survey.beside(face)?;
            add(&mut self.faces, [((POCKETED - 1.0) * share.part * face.length_m, soffit_m - before_m.max(after_m))]);
            share.part *= POCKETED;
        }
        Ok(())
    }

    /// See [`Opening::ragged_m`].
    fn ragged_m(&self, stated_m: Option<f64>) -> Option<f64> {
        let is_ragged = self.doubt[0] > 0.0 || stated_m.is_some_and(|it| it > (1.0 + MOST_DOUBT) * self.own[0]);
        is_ragged.then_some(stated_m.unwrap_or(self.own[0]))
    }

    /// The factor that a stated width puts on the area, or else the rest of a sentence that refuses the bridge.
    fn factor(&self, stated_m: Option<f64>, cell_m: f64) -> Result<f64, String> {
        let ([width_m, m2], [doubt_m, doubt_m2]) = (self.own, self.doubt);
        match stated_m {
            Some(stated_m) if stated_m > width_m + doubt_m + MOST_HIDDEN * cell_m => Err(format!(
                "has a `width_m` of {stated_m}, but the terrain leaves only {width_m:.1} m open under its line and its \
                 soffit. Correct the width, or cut the channel into the terrain"
            )),
            Some(stated_m) => Ok(stated_m / width_m),
            None if doubt_m2 > MOST_DOUBT * m2 => Err(format!(
                "ends on walls at a slant to the grid, so the terrain shows only that its opening is from {:.1} to {:.1} m \
                 wide. Add its true width along its line, such as:\n\nwidth_m = {width_m:.1}",
                (width_m - doubt_m).max(0.0),
                width_m + doubt_m,
            )),
            None => Ok(1.0),
        }
    }
}

/// Adds some widths and heights to a width and an area.
fn add(sums: &mut [f64; 2], parts: impl IntoIterator<Item = (f64, f64)>) {
    parts.into_iter().for_each(|(width_m, height_m)| *sums = [sums[0] + width_m, sums[1] + width_m * height_m]);
}

impl Scenario {
    /// That of a bridge, or else the rest of a sentence that refuses it.
    pub(in crate::scenario) fn opening(
        &self,
        line: &[Point],
        (soffit_m, width_m): (f64, Option<f64>),
        span: &mut [(Face, Share)],
    ) -> Result<Result<Opening, String>> {
        let is_among_weirs = span.iter().any(|(_, share)| share.part != 1.0 || share.road_m.is_some());
        if self.subgrid.is_some() && !is_among_weirs {
            return self.opening_in_pixels(line, (soffit_m, width_m), span);
        }
        let mut shown = Shown::under(&self.terrain, line, soffit_m, span)?;
        if self.subgrid.is_none() {
            shown.pass_pockets(&self.terrain, soffit_m, span)?;
        }
        // Sub-grid cells show no walls, so the weirs alone give the width.
        let shown = if self.subgrid.is_some() { Shown { own: shown.faces, doubt: [0.0; 2], ..shown } } else { shown };
        if shown.faces[1].min(shown.own[0]).min(shown.own[1]) <= 0.0 {
            return Ok(Ok(Opening::default()));
        }
        Ok(shown.factor(width_m, self.terrain.grid().cell_m()).map(|factor| {
            let [stretch, scale] = [0, 1].map(|at| shown.own[at] / shown.faces[at]);
            let ragged_m = shown.ragged_m(width_m).filter(|_| !is_among_weirs);
            Opening { places: shown.places, m2: None, scale: scale * factor, stretch, width_m, ragged_m }
        }))
    }

    /// Each face gets its own width along the line, so one that only ties the bridge to a bank may have none.
    fn opening_in_pixels(
        &self,
        line: &[Point],
        (soffit_m, width_m): (f64, Option<f64>),
        span: &mut [(Face, Share)],
    ) -> Result<Result<Opening, String>> {
        let (pixels, side) = (self.mapped_terrain(0.0), self.subgrid.as_ref().map_or(1.0, |it| it.side as f64));
        let (mut survey, mut fine) =
            (Survey::new(&pixels), Vec::from_iter(line.iter().map(|it| it.map(|at| at * side))));
        // An end that is under a cell short of its bank goes on to it, as its faces do.
        for (end, point) in joints::ends(&fine).into_iter().enumerate() {
            let inward = joints::inward(line, end);
            for pass in pixels.grid().passes(&[point, [0, 1].map(|axis| point[axis] - side * inward[axis])]) {
                if !survey.beside(&pass.face)?.iter().all(|&bed_m| bed_m < soffit_m) {
                    fine[end * (line.len() - 1)] = [0, 1].map(|axis| pass.at[axis] - 1e-3 * inward[axis]);
                    break;
                }
            }
        }
        let passes = pixels.grid().passes(&fine);
        let shown =
            Shown::under(&pixels, &fine, soffit_m, &Vec::from_iter(passes.iter().map(|it| (it.face, Share::WHOLE))))?;
        let (cell_m, mut places) = (self.terrain.grid().cell_m(), Vec::new());
        for (place, (face, _)) in span.iter_mut().enumerate() {
            let (middle, heading) = abreast(line, face.middle());
            let width = heading[usize::from(!face.is_south)].abs();
            face.length_m = width * cell_m;
            let is_abreast = |at: Point| {
                distance(at, middle) < 1.0 && ahead(at, middle, heading).abs() <= 0.5 * (width + 1.0 / side)
            };
            // The others are at the road, though they may be open in front of it.
            places
                .extend(shown.places.iter().any(|&at| is_abreast(passes[at].at.map(|it| it / side))).then_some(place));
        }
        if places.is_empty() || shown.own[0].min(shown.own[1]) <= 0.0 {
            return Ok(Ok(Opening::default()));
        }
        let (factor, ragged_m) = (shown.factor(width_m, pixels.grid().cell_m()), shown.ragged_m(width_m));
        Ok(factor.map(|factor| Opening {
            places,
            m2: Some(factor * shown.own[1]),
            width_m,
            ragged_m,
            ..Opening::default()
        }))
    }
}
