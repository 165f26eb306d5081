//! Weirs that are thinner than a cell. Each limits the flux through its faces to that of a broad-crested weir.
//!
//! The momentum equation still moves the water, so levels that are nearly equal don't make the flow chatter, as the
//! weir's law alone would.

use ledgerline::grid::Block;
use ledgerline_flood_io::Breach;

use super::flows::Flows;
use super::{DEPTH, FILM_M, U, V};
use crate::boundary::ByRow;
use crate::ground::{self, Ground, OUTSIDE};
use crate::{GRAVITY, Model};

/// A face of a block's tile that is part of a weir.
pub struct Crest {
    col: usize,
    layer: usize,
    /// The beds before and after it.
    bed_m: [f64; 2],
    crest_m: f64,
    /// The length of weir that it stands for, over the side of a cell.
    share: f64,
    /// The breach that it is in, and the part of its length that is.
    breach: Option<(Breach, f64)>,
}

/// The faces of a block's tile at which a weir stands above the terrain on both sides.
pub fn faces(model: &Model, block: &Block, ground: Ground<'_>) -> ByRow<Crest> {
    let (window, mut crests) = (ground::window(block), Vec::new());
    for weir in &model.scenario.weirs {
        let mut end_m = 0.0;
        for face in &weir.faces {
            let start_m = end_m;
            end_m += face.length_m;
            let (down, right) = (isize::from(face.is_south), isize::from(!face.is_south));
            let bed = |row: isize, col: isize| {
                let is_in_tile = window.row_range().contains(&row) && window.col_range().contains(&col);
                let at = (row - window.row) * block.stride as isize + col - window.col;
                f64::from(if is_in_tile { ground.bed[at as usize] } else { OUTSIDE })
            };
            let bed_m = [bed(face.row, face.col), bed(face.row + down, face.col + right)];
            if weir.crest_m <= bed_m[0].max(bed_m[1]) {
                continue;
            }
            let breach = weir.breach.as_ref().and_then(|breach| {
                let within_m = end_m.min(breach.along_m.end) - start_m.max(breach.along_m.start);
                (within_m > 0.0).then(|| (breach.clone(), within_m / (end_m - start_m)))
            });
            let (col, layer) = ((face.col - window.col) as usize, if face.is_south { V } else { U });
            let crest =
                Crest { col, layer, bed_m, crest_m: weir.crest_m, share: face.length_m / model.cell_m(), breach };
            crests.push(((face.row - window.row) as usize, crest));
        }
    }
    crests.into_iter().collect()
}

/// What a row's crests need to know of a step.
#[derive(Clone, Copy)]
pub struct Step<'a> {
    /// The block.
    pub block: &'a Block,
    /// Its water, with the depths at the step's end.
    pub water: &'a [f32],
    /// The flows above, in and below the row, before the step.
    pub flows: [&'a Flows; 3],
    /// When the step ends.
    pub time_s: f64,
    /// Δt / Δx.
    pub spread: f32,
}

/// For each crest among a row's east or south faces: its column, and the squares of the greatest fluxes backward and
/// forward.
#[inline(always)]
pub fn limits<'a>(
    crests: &'a [Crest],
    layer: usize,
    row: usize,
    step: Step<'a>,
) -> impl Iterator<Item = (usize, [f32; 2])> + 'a {
    crests.iter().filter(move |crest| crest.layer == layer).map(move |crest| (crest.col, crest.limit(row, step)))
}

impl Crest {
    fn limit(
        &self,
        row: usize,
        Step { block, water, flows: [above, here, below], time_s, spread }: Step<'_>,
    ) -> [f32; 2] {
        let at = row * block.pitch() + DEPTH * block.stride + self.col;
        let depth_m = [water[at], water[at + if self.layer == U { 1 } else { block.pitch() }]];
        let level_m = [0, 1].map(|side| self.bed_m[side] + f64::from(depth_m[side]));
        let cols = self.col..self.col + 1;
        let towards_m_s = match self.layer {
            U => [here.faces[U].velocity.shifted(&cols, -1)[0], -here.faces[U].velocity.shifted(&cols, 1)[0]],
            _ => [above.faces[V].velocity[self.col], -below.faces[V].velocity[self.col]],
        };
        let ground_m = self.bed_m[0].max(self.bed_m[1]);
        let (breached, fallen_m) = match &self.breach {
            Some((Breach { during_s, crest_m, .. }, part)) if time_s >= during_s.start => {
                let lowest_m = crest_m.unwrap_or(ground_m).max(ground_m);
                let left =
                    if time_s < during_s.end { (during_s.end - time_s) / (during_s.end - during_s.start) } else { 0.0 };
                (*part, lowest_m + left * (self.crest_m - lowest_m))
            }
            _ => (0.0, self.crest_m),
        };
        if breached == 1.0 && fallen_m == ground_m {
            return [f32::INFINITY; 2];
        }
        [1, 0].map(|from| {
            let speed_m_s = f64::from(towards_m_s[from].max(0.0));
            let over = |crest_m: f64| discharge_m2_s(level_m[from] - crest_m, speed_m_s, level_m[1 - from] - crest_m);
            let m2_s = self.share * ((1.0 - breached) * over(self.crest_m) + breached * over(fallen_m));
            (m2_s as f32 * spread) * (m2_s as f32 * spread)
        })
    }
}

/// The discharge over a metre of crest, from the levels above it on both sides and the speed of approach. The depth
/// on the crest is critical, or that of the tailwater if this drowns it.
fn discharge_m2_s(head_m: f64, speed_m_s: f64, tail_m: f64) -> f64 {
    if head_m <= f64::from(FILM_M) {
        return 0.0;
    }
    let energy_m = head_m + speed_m_s * speed_m_s / (2.0 * GRAVITY);
    let depth_m = tail_m.clamp(2.0 / 3.0 * energy_m, energy_m);
    depth_m * (2.0 * GRAVITY * (energy_m - depth_m)).sqrt()
}
