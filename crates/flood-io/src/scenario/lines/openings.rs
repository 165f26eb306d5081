//! What the pixels of sub-grid terrain leave open under a bridge.

use super::banks::Survey;
use super::faces::{Face, Pass};
use super::plane::{Point, abreast};
use super::{Share, joints};
use crate::Result;
use crate::scenario::Scenario;

impl Scenario {
    /// The area between a bridge's soffit and the pixels under its line, unless there are none, or weirs give it its width.
    /// Each face then gets its own width along that line, so one that only ties the bridge to a bank may have none.
    pub(in crate::scenario) fn fit_to_pixels(
        &self,
        line: &[Point],
        soffit_m: f64,
        faces: &mut [Face],
        shares: &[Share],
    ) -> Result<Option<f64>> {
        let is_among_weirs = shares.iter().any(|share| share.part != 1.0 || share.road_m.is_some());
        let Some(subgrid) = self.subgrid.as_ref().filter(|_| !is_among_weirs) else { return Ok(None) };
        let mut survey = Survey::new(&self.mapped_terrain(0.0));
        let mut strips_m2 = |line: &[Point]| {
            let open_m2 = |pass: &Pass| {
                let [one_m, other_m] = survey.beside(&pass.face)?.map(|bed_m| (soffit_m - bed_m).max(0.0));
                Ok(one_m.min(other_m) * pass.face.length_m)
            };
            subgrid.pixel_passes(line).iter().map(open_m2).collect::<Result<Vec<f64>>>()
        };
        let mut m2: f64 = strips_m2(line)?.iter().sum();
        // An end that is under a cell short of its bank goes on to it, as its faces do.
        for (end, point) in joints::ends(line).into_iter().enumerate() {
            let inward = joints::inward(line, end);
            let beyond_m2 = strips_m2(&[point, [point[0] - inward[0], point[1] - inward[1]]])?;
            m2 += beyond_m2[..beyond_m2.iter().position(|&m2| m2 == 0.0).unwrap_or(0)].iter().sum::<f64>();
        }
        for face in faces {
            let (_, heading) = abreast(line, face.middle());
            face.length_m = heading[usize::from(!face.is_south)].abs() * self.terrain.grid().cell_m();
        }
        Ok((m2 > 0.0).then_some(m2))
    }
}
