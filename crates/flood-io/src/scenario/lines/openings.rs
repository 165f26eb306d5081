//! What the pixels of sub-grid terrain leave open under a bridge.

use super::banks::Survey;
use super::faces::{Face, Pass};
use super::plane::{Point, abreast, ahead, distance};
use super::{Share, joints};
use crate::Result;
use crate::scenario::Scenario;

/// All that lies between a bridge's soffit and the pixels under its line.
#[derive(Debug, Clone)]
pub struct Opening {
    /// Its area.
    pub m2: f64,
    /// The bridge's faces that are abreast of any of it. The others are at the road, though they may be open in front of it.
    pub faces: Vec<Face>,
}

impl Scenario {
    /// That of a bridge, unless there are no pixels, or weirs give it its width.
    /// Each face then gets its own width along that line, so one that only ties the bridge to a bank may have none.
    pub(in crate::scenario) fn fit_to_pixels(
        &self,
        line: &[Point],
        soffit_m: f64,
        faces: &mut [Face],
        shares: &[Share],
    ) -> Result<Option<Opening>> {
        let is_among_weirs = shares.iter().any(|share| share.part != 1.0 || share.road_m.is_some());
        let Some(subgrid) = self.subgrid.as_ref().filter(|_| !is_among_weirs) else { return Ok(None) };
        let mut survey = Survey::new(&self.mapped_terrain(0.0));
        let mut strips_m2 = |line: &[Point]| {
            let open_m2 = |pass: &Pass| {
                let [one_m, other_m] = survey.beside(&pass.face)?.map(|bed_m| (soffit_m - bed_m).max(0.0));
                Ok((pass.at.map(|pixels| pixels / subgrid.side as f64), one_m.min(other_m) * pass.face.length_m))
            };
            subgrid.pixel_passes(line).iter().map(open_m2).collect::<Result<Vec<(Point, f64)>>>()
        };
        let mut strips = strips_m2(line)?;
        // An end that is under a cell short of its bank goes on to it, as its faces do.
        for (end, point) in joints::ends(line).into_iter().enumerate() {
            let inward = joints::inward(line, end);
            let beyond_m2 = strips_m2(&[point, [point[0] - inward[0], point[1] - inward[1]]])?;
            strips.extend(&beyond_m2[..beyond_m2.iter().position(|&(_, m2)| m2 == 0.0).unwrap_or(0)]);
        }
        strips.retain(|&(_, m2)| m2 > 0.0);
        let (cell_m, mut open) = (self.terrain.grid().cell_m(), Vec::new());
        for face in faces {
            let (middle, heading) = abreast(line, face.middle());
            let width = heading[usize::from(!face.is_south)].abs();
            face.length_m = width * cell_m;
            let is_abreast = |&(at, _): &(Point, f64)| {
                distance(at, middle) < 1.0
                    && ahead(at, middle, heading).abs() <= 0.5 * (width + 1.0 / subgrid.side as f64)
            };
            open.extend(strips.iter().any(is_abreast).then_some(*face));
        }
        Ok((!open.is_empty()).then(|| Opening { m2: strips.iter().map(|(_, m2)| m2).sum(), faces: open }))
    }
}
