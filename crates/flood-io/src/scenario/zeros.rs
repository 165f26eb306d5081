//! Telling zeros that fill a clip or a missing tile from a sea or a test bed's floor, by the line where they meet the land.

use bytemuck::{Pod, Zeroable};

/// Land that is nowhere lower than this has no shore, so its zeros are no sea.
pub(super) const NO_SHORE_M: f64 = 5.0;
/// Land that ends within this of 0 has come down to it. So has land at 1 in whole numbers.
const STEP_M: f64 = 0.5;
/// No beach or dune rises more steeply along most of a coast.
const SHORE_SLOPE_MAX: f64 = 0.25;
/// Heights that are rounded to millimetres may be so far off their plane.
const PLANE_M: f64 = 0.0025;
/// Fewer faces than this show no shape.
const FEW: usize = 8;
/// The rim of a tile turns so often.
const CORNERS: usize = 4;

/// Counts of the faces between a zero and another height.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Rim {
    pub faces: usize,
    /// Those where the land has come down nearly to 0.
    beach: usize,
    /// Those where the land ends in a step to which its slope does not lead.
    steps: usize,
    /// The steps that are too high for a shore, and those that are too steep.
    high: usize,
    steep: usize,
    /// Those where the rim goes straight on along the grid.
    straight: usize,
    /// Those where the land's height changes along the rim, as that of a wall or a block doesn't.
    uneven: usize,
    /// Those where it is no plane either, as a roof or a bank is.
    rough: usize,
    /// How many zeros have land to their east, west, south and north.
    sides: [usize; 4],
}

impl Rim {
    /// Counts the faces of the zero at a place among some heights, which go on for two cells all round it.
    pub fn add_around(&mut self, zero: usize, heights: &[f64], cols: usize, cell_m: f64) {
        let down = cols as isize;
        for (side, (inland, along)) in [(1, down), (-1, down), (down, 1), (-down, 1)].into_iter().enumerate() {
            if is_land(heights[zero.wrapping_add_signed(inland)]) {
                self.sides[side] += 1;
                self.add(
                    [inland, 2 * inland, inland + along, along, 2 * inland + along]
                        .map(|by| heights[zero.wrapping_add_signed(by)]),
                    cell_m,
                );
            }
        }
    }

    /// Counts a zero's face, given the cell beyond it, the one behind that, and the next along the rim beside each of the three.
    fn add(&mut self, [land_m, behind_m, next_m, next_zero_m, next_behind_m]: [f64; 5], cell_m: f64) {
        self.faces += 1;
        self.beach += usize::from(land_m.abs() <= (SHORE_SLOPE_MAX * cell_m).clamp(STEP_M, 1.0));
        if land_m.abs() > STEP_M.max(3.0 * (behind_m - land_m).abs()) && land_m.abs() != 1.0 {
            let is_uneven = is_land(next_m) && next_m != land_m;
            self.steps += 1;
            self.high += usize::from(land_m.abs() >= NO_SHORE_M);
            self.steep += usize::from(land_m.abs() >= SHORE_SLOPE_MAX * cell_m);
            self.straight += usize::from(is_land(next_m) && next_zero_m == 0.0);
            self.uneven += usize::from(is_uneven);
            self.rough += usize::from(
                is_uneven
                    && is_land(behind_m)
                    && is_land(next_behind_m)
                    && (next_behind_m - behind_m - (next_m - land_m)).abs() > PLANE_M,
            );
        }
    }

    pub fn with(mut self, other: Rim) -> Rim {
        let sums: &mut [usize] = bytemuck::cast_slice_mut(std::slice::from_mut(&mut self));
        sums.iter_mut().zip(bytemuck::cast_slice::<_, usize>(&[other])).for_each(|(sum, more)| *sum += more);
        self
    }

    /// Whether real ground was cut off here: all round, if the zeros are `a_collar`, or along a tile's sides, or high up with no beach.
    /// Land that slopes only one way may be roofs, a levee or a channel's sides, unless it is `one_large_piece`.
    pub fn is_a_cut(&self, a_collar: bool, one_large_piece: bool) -> bool {
        let is_a_strip =
            matches!(self.sides.map(|count| count > 0), [true, true, false, false] | [false, false, true, true]);
        let real = if one_large_piece && !is_a_strip { self.uneven } else { self.rough };
        // A test bed's walls are steep too.
        let steep = if 10 * self.rough > self.steps { self.steep } else { 0 };
        let is_high = 2 * self.high.max(steep) > self.faces && 5 * self.beach < self.faces;
        let is_shaped = a_collar || self.faces - self.straight <= CORNERS + self.faces / 50 || is_high;
        self.is_a_step() && 10 * real > self.steps && is_shaped
    }

    /// Whether it is a step with more turns than that of a sill or a block in a flume.
    pub fn is_a_curved_step(&self) -> bool {
        self.is_a_step() && self.faces - self.straight > CORNERS
    }

    fn is_a_step(&self) -> bool {
        self.steps >= FEW && 2 * self.steps > self.faces
    }
}

fn is_land(height_m: f64) -> bool {
    height_m.abs() > 0.0
}
