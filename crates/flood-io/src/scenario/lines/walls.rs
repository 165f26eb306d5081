//! A bridge's width between walls of the terrain.
//!
//! A wall at a slant is a staircase, so the faces of any one line end up to a cell from where it truly is. The mean of the
//! lines beside that one is much nearer.

use super::Share;
use super::banks::Survey;
use super::faces::Face;
use super::plane::{Point, abreast, ahead};
use crate::{Raster, Result};

/// A wall is sought on so many lines to each side of the bridge's, so many cells apart. No staircase repeats at that rate.
const LINES: u32 = 20;
const APART: f64 = 0.618;
/// It is sought in steps of this share of a cell, up to two cells from where it was on the last line.
const STEP: f64 = 1.0 / 16.0;
const STEPS: u32 = 32;
/// A wall is straight while the mean of two lines, one to each side, is within so many cells of that of the nearer ones.
const STRAIGHT: f64 = 0.75;

/// Widens or narrows the outermost open faces of a bridge, so that they end at the walls beside them.
pub fn reach(terrain: &Raster, (line, soffit_m): (&[Point], f64), span: &mut [(Face, Share)]) -> Result<()> {
    let (mut walls, cell_m) = (Walls { survey: Survey::new(terrain), soffit_m }, terrain.grid().cell_m());
    let is_open = |(face, _): &(Face, Share)| Ok(walls.survey.beside(face)?.iter().all(|&bed_m| bed_m < soffit_m));
    let open = span.iter().map(is_open).collect::<Result<Vec<bool>>>()?;
    let places = Vec::from_iter(0..span.len());
    for run in places.chunk_by(|&a, &b| open[a] && open[b]).filter(|run| open[run[0]]) {
        let (first, last, mut takers, mut gained_m) = (run[0], run[run.len() - 1], Vec::new(), 0.0);
        for [inner, end, shut] in [[first + 1, first, first.wrapping_sub(1)], [last.wrapping_sub(1), last, last + 1]] {
            let ((face, Share { road_m: None, .. }), Some((shut, _))) = (span[end], span.get(shut)) else { continue };
            let (middle, heading) = abreast(line, face.middle());
            let outward = heading.map(|part| part * ahead(middle, shut.middle(), heading).signum());
            let Some(cells) = walls.mean(middle, outward)? else { continue };
            gained_m += cells * cell_m - 0.5 * face.length_m;
            // A stair may be too short to give up what it has to.
            let is_longer = run.contains(&inner) && span[inner].0.length_m > face.length_m + 1e-6;
            takers.push(if is_longer { inner } else { end });
        }
        // The faces may be half a cell from the line, which takes from one end of a skewed bridge what it gives to the other.
        for &taker in &takers {
            if let (Face { length_m: length_m @ 1e-6.., .. }, share) = &mut span[taker] {
                share.part = (share.part + gained_m / takers.len() as f64 / *length_m).max(0.0);
            }
        }
    }
    Ok(())
}

/// Nodata, and the ground that is up to a soffit.
struct Walls {
    survey: Survey,
    soffit_m: f64,
}

impl Walls {
    /// How many cells it is from a point to a wall in a direction, on average over as much of that as is straight.
    fn mean(&mut self, from: Point, outward: Point) -> Result<Option<f64>> {
        let Some(own) = self.find(from, outward, 0.0)? else { return Ok(None) };
        let (mut last, mut sum, mut count) = ([own; 2], own, 1.0);
        for aside in (1..=LINES).map(|line| APART * f64::from(line)) {
            let beside = |cells: f64| [from[0] - cells * outward[1], from[1] + cells * outward[0]];
            let found = [self.find(beside(-aside), outward, last[0])?, self.find(beside(aside), outward, last[1])?];
            match found {
                [Some(one), Some(other)] if (one.midpoint(other) - sum / count).abs() <= STRAIGHT => {
                    (last, sum, count) = ([one, other], sum + one + other, count + 2.0);
                }
                _ => break,
            }
        }
        Ok(Some(sum / count))
    }

    /// The same on one line, if a wall is `near` some distance.
    fn find(&mut self, from: Point, outward: Point, near: f64) -> Result<Option<f64>> {
        let mut is_open = |cells: f64| {
            let cell = [0, 1].map(|axis| (from[axis] + cells * outward[axis]).floor() as isize);
            self.survey.height(cell).map(|bed_m| bed_m < self.soffit_m)
        };
        let way = if is_open(near - 0.5 * STEP)? { STEP } else { -STEP };
        for cells in (0..STEPS).map(|steps| near + way * f64::from(steps)) {
            if is_open(cells - 0.5 * STEP)? && !is_open(cells + 0.5 * STEP)? {
                return Ok(Some(cells));
            }
        }
        Ok(None)
    }
}
