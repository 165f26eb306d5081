//! How fast water leaves by an open face. Each law is a pure function of the water beside that face, for a CPU and a GPU alike.

use ledgerline_gpu::Real;
use serde::{Deserialize, Serialize};

use crate::{FILM_M, GRAVITY};

/// Water that arrives more slowly than this is no current, and draws nothing after it.
const STILL_M_S: f32 = 1e-3;
/// The greatest Froude number of water that leaves with no current behind it. No step can then empty a corner's cell.
const UNCARRIED: f32 = 0.25;
/// Water leaves a flat bed at least this many times as fast as it arrives. At 1 it would pond without limit.
const FLAT_GAIN: f32 = 1.1;
/// A crest or a trough at an outlet is evened out up to this share of the depth.
const BED_FORMS: f32 = 0.1;

/// What happens at a face that is no plain wall.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Law {
    /// A level sets the depth of its cell, and nothing crosses the face.
    Held,
    /// Nothing crosses it, but an inflow's water comes with the speed of uniform flow down this slope, not from rest.
    /// It is supercritical once it crosses the face with this share of the critical speed, which is infinite outside a valley.
    Inlet(f32, f32),
    /// It is free, and the bed falls towards it with this slope. Still first water of this depth waits for a current.
    Falling(f32, f32),
    /// It is free, and a lake of this depth stands outside it.
    Lake(f32),
    /// It is free, and the bed does not fall towards it. The next cell inward is this much higher than its own.
    Flat(f32),
    /// The water in its cell has this friction slope.
    Uniform {
        /// The slope.
        slope: f32,
        /// The way that the outline faces there: the part that crosses the face, and the part that runs clockwise along it.
        /// There is none if the river's own way is known. The slope is then that of the speed which crosses the face.
        normal: Option<[f32; 2]>,
        /// How far its bed is above the river's mean bed.
        crest_m: f32,
    },
    /// It takes its share of a rating.
    Rated {
        /// The rating's place among all.
        rating: usize,
        /// The face's place among those of all ratings.
        face: usize,
        /// The face's bed, over the lowest of the stretch.
        bed_m: f32,
    },
}

/// The water beside an open face, and its ground.
#[derive(Clone, Copy)]
pub struct Beside<T = f32> {
    /// The depth of its cell.
    pub depth: T,
    /// That of the next cell inward.
    pub inner_depth: T,
    /// The velocity between those two, positive outward.
    pub arriving_m_s: T,
    /// The speed of the current along the edge.
    pub passing_m_s: T,
    /// Its mean velocity, positive clockwise.
    pub along_m_s: T,
    /// What culverts bring into the cell, for each metre of its side.
    pub piped_m2_s: T,
    /// The share of Manning's speed that it has, which is less than all just over the film.
    pub freed: T,
    /// The cell's roughness.
    pub manning: T,
    /// The cell's side.
    pub cell_m: T,
}

impl Law {
    /// Whether water can leave by its face or its cell.
    pub fn is_way_out(self) -> bool {
        !matches!(self, Law::Inlet(..))
    }

    /// The face's velocity and its discharge for each metre, both positive outward. `rated` gives the discharge that is its
    /// share of a rating, by the fields of [`Law::Rated`].
    ///
    /// The next row reads the velocity, where a halo's last row knows nothing of the one before it. So the velocity goes
    /// by the water in line with the face alone. The discharge also goes by the current along the edge, so the next row
    /// must not read it: see `of_opening` in the kernel's `momentum`.
    pub fn flow<T: Real>(self, water: Beside<T>, rated: impl FnOnce((usize, usize, f32)) -> T) -> (T, T) {
        // Water that clings to the film follows the same law, with all its speeds less by one share.
        let (Beside { freed, depth, .. }, none) = (water, T::of(0.0));
        let (arriving_m_s, passing_m_s) = (water.arriving_m_s / freed, water.passing_m_s / freed);
        let water = Beside { arriving_m_s, passing_m_s, along_m_s: water.along_m_s / freed, ..water };
        // Supercritical flow knows nothing of what lies ahead.
        let is_supercritical = || arriving_m_s.reaches(critical(depth));
        let (passing, both) = (|| [arriving_m_s; 2], [water.in_line(), water]);
        let [in_line, leaving] = match self {
            Law::Held => [none; 2],
            Law::Inlet(slope, share) => [-entering(water, T::of(slope), T::of(share)), none],
            Law::Lake(pool_m) => both.map(|it| it.drawn_m_s(it.over_m_s(T::of(pool_m)), T::of(f32::MAX))),
            Law::Rated { rating, face, bed_m } => {
                [(rated((rating, face, bed_m)) / depth).min(critical(depth).max(arriving_m_s)); 2]
            }
            Law::Uniform { slope, normal, crest_m } => {
                T::either(is_supercritical(), passing, || uniform(water, slope, normal, crest_m))
            }
            Law::Falling(slope, pool_m) => {
                T::either(is_supercritical(), passing, || both.map(|it| falling(it, T::of(slope), T::of(pool_m))))
            }
            Law::Flat(fall_m) => T::either(is_supercritical(), passing, || both.map(|it| flat(it, T::of(fall_m)))),
        };
        (freed * in_line, freed * leaving * depth)
    }
}

impl<T: Real> Beside<T> {
    fn in_line(self) -> Self {
        Self { passing_m_s: T::of(f32::INFINITY), piped_m2_s: T::of(0.0), ..self }
    }

    /// Manning's speed.
    fn uniform(self, slope: T) -> T {
        (self.depth * self.depth).cbrt() * slope.max(T::of(0.0)).sqrt() / self.manning
    }

    /// The speed at which what has risen over a pool outside leaves, as a wave.
    fn over_m_s(self, pool_m: T) -> T {
        (T::of(1.0) - (pool_m + FILM_M) / self.depth).max(T::of(0.0)) * critical(self.depth)
    }

    /// The speed at which it would leave if the cell kept its depth.
    fn fed_m_s(self) -> T {
        self.arriving_m_s + self.piped_m2_s / self.depth
    }

    /// A free face lets out at most twice what arrives, so that a current along it stays inside. But behind a shut face,
    /// water arrives only as fast as one cell fills. So some may leave without a current, at up to `due_m_s`.
    fn drawn_m_s(self, free_m_s: T, due_m_s: T) -> T {
        let carried = T::pick(self.fed_m_s().under(T::of(STILL_M_S)), T::of(0.0), free_m_s.min(self.fed_m_s() * 2.0));
        carried.max(due_m_s.min(free_m_s).min(critical(self.depth) * UNCARRIED))
    }
}

fn critical<T: Real>(depth: T) -> T {
    (depth * GRAVITY as f32).sqrt()
}

/// The speed square to the face with which a river comes in. While it is slow, the water ahead sets that, up to Manning's. Once it
/// is supercritical only its own slope does, so it goes towards Manning's.
fn entering<T: Real>(water: Beside<T>, slope: T, share: T) -> T {
    let (onward_m_s, uniform_m_s) = ((-water.arriving_m_s).max(T::of(0.0)), water.uniform(slope));
    let is_supercritical = onward_m_s.reaches(critical(water.depth) * share);
    T::pick(is_supercritical, (onward_m_s * uniform_m_s).sqrt(), onward_m_s).min(uniform_m_s)
}

/// The cell's water has Manning's speed, and what it doesn't have along the outline crosses it. So the faces of a
/// staircase, or of an edge that a river meets at a slant, pass what the true width would.
fn uniform<T: Real>(water: Beside<T>, slope: f32, normal: Option<[f32; 2]>, crest_m: f32) -> [T; 2] {
    let [slope, crest_m, none] = [slope, crest_m, 0.0].map(T::of);
    let depth = water.depth + crest_m.abs().min(water.depth * BED_FORMS).copysign(crest_m);
    let speed = (Beside { depth, ..water }.uniform(slope) * (depth / water.depth)).min(critical(water.depth));
    let Some([cos, sin]) = normal else { return [speed; 2] };
    let along = water.along_m_s * cos - water.arriving_m_s * sin;
    let along = T::pick(along.abs().over(speed), speed.copysign(along), along);
    [(speed * cos).max(none), ((speed * speed - along * along).sqrt() * cos - along * sin).max(none)]
}

/// Uniform flow down the bed.
fn falling<T: Real>(water: Beside<T>, slope: T, pool_m: T) -> T {
    let [none, film_m] = [0.0, FILM_M].map(T::of);
    // Nothing can arrive in a ditch behind a bank or a weir.
    let is_ditch = water.arriving_m_s.equals(none) & (water.inner_depth - water.depth).abs().over(film_m);
    // A film that has only just begun to move is not still, and may be about to run past.
    let is_still = water.passing_m_s.under(T::of(STILL_M_S)) & water.depth.reaches(film_m * 2.0);
    let is_due = water.fed_m_s().over(water.passing_m_s) | is_ditch | is_still;
    let free_m_s = water.uniform(slope).min(critical(water.depth));
    let [due_m_s] = T::either(pool_m.over(none), || [water.over_m_s(pool_m)], || [free_m_s]);
    water.drawn_m_s(free_m_s, T::pick(is_due, due_m_s, none))
}

/// Flow down the water's own slope, a little faster than it arrives, and at most critical.
fn flat<T: Real>(water: Beside<T>, fall_m: T) -> T {
    let fed_m_s = water.fed_m_s();
    let sloping = water.uniform((fall_m + (water.inner_depth - water.depth)) / water.cell_m);
    let free_m_s = T::pick(fed_m_s.under(T::of(STILL_M_S)), fed_m_s, sloping.max(fed_m_s * FLAT_GAIN));
    let due_m_s = T::pick(fed_m_s.over(water.passing_m_s), free_m_s, T::of(0.0));
    water.drawn_m_s(free_m_s.min(critical(water.depth)), due_m_s)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outlet_with_a_slope_outlasts_the_nonsense_of_a_broken_batch() {
        for depth in [f32::INFINITY, f32::NAN] {
            let water = Beside {
                depth,
                inner_depth: depth,
                arriving_m_s: depth,
                passing_m_s: depth,
                along_m_s: depth,
                piped_m2_s: 0.0,
                freed: 1.0,
                manning: 0.03,
                cell_m: 5.0,
            };
            assert!(uniform(water, 0.001, Some([1.0, 0.0]), 0.0)[1] >= 0.0);
        }
    }
}
