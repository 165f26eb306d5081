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
/// The cells of a straight wall stray from its fitted line by at most so many cells more than their own half width.
const STRAY: f64 = 0.2;
/// A wall is at a slant if the sine of its angle to each axis is over this. One step along the grid gives less.
const SLANT: f64 = 0.09;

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
    /// How many cells it is from a point to a wall in a direction. For a straight wall at a slant, that is the mean of all
    /// lines. Any other may be an abutment or the side of a pool, so only the point's own line counts.
    fn mean(&mut self, from: Point, outward: Point) -> Result<Option<f64>> {
        let Some(own) = self.find(from, outward, 0.0)? else { return Ok(None) };
        let mut found = vec![(0.0, own)];
        for way in [-APART, APART] {
            let mut last = own;
            for aside in (1..=LINES).map(|line| way * f64::from(line)) {
                let beside = [from[0] - aside * outward[1], from[1] + aside * outward[0]];
                let Some(cells) = self.find(beside, outward, last)? else { return Ok(Some(own)) };
                found.push((aside, cells));
                last = cells;
            }
        }
        let sum = |term: fn(&(f64, f64)) -> f64| found.iter().map(term).sum::<f64>();
        let (mean, lean) = (sum(|it| it.1) / found.len() as f64, sum(|it| it.0 * it.1) / sum(|it| it.0 * it.0));
        let length = (1.0 + lean * lean).sqrt();
        let [east, south] =
            [lean * outward[0] - outward[1], lean * outward[1] + outward[0]].map(|it| it.abs() / length);
        let is_near =
            |(aside, cells): &(f64, f64)| (cells - mean - lean * aside).abs() / length <= east.midpoint(south) + STRAY;
        Ok(Some(if east.min(south) > SLANT && found.iter().all(is_near) { mean } else { own }))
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
