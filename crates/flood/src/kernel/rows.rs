//! The mass balance and the records: each function is one pass over part of a row, a vector of cells at a time.
//!
//! Every operation is one that IEEE 754 rounds exactly, and no sum runs across lanes, so every vector width gives the
//! same bits. A cell holds the discharge through its east face (`qx`) and its south face (`qy`). Slices that are named
//! `wide` start one cell early or end one cell late, as their comments say.

use fearless_simd::prelude::*;

use crate::ground::OUTSIDE;

/// Water no deeper than this over a face does not flow.
pub const FILM_M: f32 = 1e-3;
/// Speeds are recorded only in water this deep: in a film they are an artefact of the threshold above.
const SPEED_DEPTH_M: f32 = 0.01;

/// What is the same for every cell during one step.
#[derive(Debug, Clone, Copy)]
pub struct Constants {
    /// g·Δt / Δx.
    pub gravity: f32,
    /// g·Δt.
    pub friction: f32,
    /// Δt / Δx, which turns a discharge per unit width into a change of depth.
    pub spread: f32,
    /// Water that leaves a cell no faster than this neither empties it in one step nor is braked.
    pub harmless_m_s: f32,
    /// The square of the speed below which no water is braked.
    pub slow2: f32,
    /// The weight of a face's own discharge against its neighbours'.
    pub theta: f32,
    /// The greatest depth whose waves this step can carry. Deeper water's are slowed until the step catches up.
    pub depth_cap: f32,
    /// Δt.
    pub dt: f32,
    /// The depth that can soak away in one step.
    pub soak: f32,
    /// The depth at which the flood counts as having arrived.
    pub arrival_depth: f32,
}

/// The vector that starts at a cell.
#[inline(always)]
pub fn load<S: Simd>(simd: S, row: &[f32], at: usize) -> S::f32s {
    S::f32s::from_slice(simd, &row[at..at + S::f32s::LEN])
}

/// Writes a vector from a cell on.
#[inline(always)]
pub fn store<S: Simd>(value: S::f32s, row: &mut [f32], at: usize) {
    value.store_slice(&mut row[at..at + S::f32s::LEN]);
}

/// The larger of two floats, of which at least one is not negative. It compares their bits, which any unit of a CPU
/// can do, and which treats zeros and NaNs alike on all CPUs.
#[inline(always)]
pub fn larger<S: Simd>(a: S::f32s, b: S::f32s) -> S::f32s {
    S::f32s::from_bits(a.to_bits().cast_signed().max(b.to_bits().cast_signed()).cast_unsigned())
}

/// The smaller of two floats, likewise.
#[inline(always)]
pub fn smaller<S: Simd>(a: S::f32s, b: S::f32s) -> S::f32s {
    S::f32s::from_bits(a.to_bits().cast_signed().min(b.to_bits().cast_signed()).cast_unsigned())
}

/// Where each vector starts in a row of `len` cells.
#[inline(always)]
pub fn vectors<S: Simd>(len: usize) -> impl Iterator<Item = usize> {
    (0..len / S::f32s::LEN).map(|vector| vector * S::f32s::LEN)
}

/// The discharges through the four faces of each cell in a row.
#[derive(Clone, Copy)]
pub struct Faces<'a> {
    /// Eastward, from one cell early.
    pub qx_wide: &'a [f32],
    /// Southward, through the north faces.
    pub north: &'a [f32],
    /// Southward, through the south faces.
    pub south: &'a [f32],
}

impl<'a> Faces<'a> {
    /// West, east, north and south, each of `len` cells.
    #[inline(always)]
    fn rows(self, len: usize) -> [&'a [f32]; 4] {
        [&self.qx_wide[..len], &self.qx_wide[1..][..len], &self.north[..len], &self.south[..len]]
    }
}

/// Part of a row that is to be brought up to date.
pub struct Cells<'a> {
    /// Its final discharges.
    pub faces: Faces<'a>,
    /// Beds.
    pub bed: &'a [f32],
    /// Rain in metres a second.
    pub rain: &'a [f32],
    /// Its four layers of the water tile: eastward and southward discharges, depths and carries.
    pub water: [&'a mut [f32]; 4],
    /// Receives what soaks away, if anything can.
    pub soaked: &'a mut [f32],
}

/// The records of some cells.
pub struct Peaks<'a> {
    /// The greatest depth so far.
    pub depth: &'a mut [f32],
    /// The square of the greatest speed so far.
    pub speed2: &'a mut [f32],
    /// When the flood arrived, or infinity.
    pub arrival: &'a mut [f32],
}

/// Keeps records up to date.
pub struct Recording<'a, S: Simd> {
    /// When the step ends.
    pub time_s: f32,
    /// The cells' own.
    pub peaks: Peaks<'a>,
    /// The greatest depth and squared speed in each lane.
    pub top: &'a mut [S::f32s; 2],
}

/// The mass balance. What rounding takes from a depth stays in its carry, so drizzle on a deep lake adds up, and a
/// cell that rounding would leave below zero owes that water instead of making it.
#[inline(always)]
pub fn update<S: Simd>(simd: S, constants: Constants, cells: Cells<'_>, recording: Option<Recording<'_, S>>) {
    let [qx, qy, depth, carry] = cells.water;
    let len = depth.len();
    let ([west, east, north, south], bed, rain) = (cells.faces.rows(len), &cells.bed[..len], &cells.rain[..len]);
    let (qx, qy, carry, soaked) = (&mut qx[..len], &mut qy[..len], &mut carry[..len], &mut cells.soaked[..len]);
    let zero = S::f32s::splat(simd, 0.0);
    let mut recording = recording.map(|recording| recording.cut(len));
    let mut top = recording.as_ref().map_or([zero; 2], |recording| *recording.top);
    for at in vectors::<S>(len) {
        let (west, east) = (load(simd, west, at), load(simd, east, at));
        let (north, south) = (load(simd, north, at), load(simd, south, at));
        let added = load(simd, rain, at).mul_add_precise(constants.dt, load(simd, carry, at));
        let change = ((west - east) + (north - south)).mul_add_precise(constants.spread, added);
        let mut change = load(simd, bed, at).simd_lt(OUTSIDE).select(change, zero);
        let old = load(simd, depth, at);
        if constants.soak > 0.0 {
            let taken = larger::<S>(old + change, zero).min(constants.soak);
            change -= taken;
            store::<S>(taken, soaked, at);
        }
        let new = larger::<S>(old + change, zero);
        store::<S>(east, qx, at);
        store::<S>(south, qy, at);
        store::<S>(new, depth, at);
        store::<S>(change - (new - old), carry, at);
        if let Some(recording) = &mut recording {
            let speed2 = speed2(simd, [west, east, north, south], old);
            recording.note(simd, constants, new, speed2, at);
            top = [larger::<S>(top[0], new), larger::<S>(top[1], speed2)];
        }
    }
    if let Some(recording) = recording {
        *recording.top = top;
    }
}

/// The squared speed of the water that leaves a cell, from its four discharges and its depth before the step.
///
/// Inflows don't count: over the depth of a cell that they have just wetted, they would give Δx / Δt whatever the flow.
#[inline(always)]
fn speed2<S: Simd>(simd: S, faces: [S::f32s; 4], depth: S::f32s) -> S::f32s {
    depth.simd_ge(SPEED_DEPTH_M).select(outflow2(simd, faces) / (depth * depth), S::f32s::splat(simd, 0.0))
}

/// The squared length of the vector sum of the discharges that leave a cell.
#[inline(always)]
pub fn outflow2<S: Simd>(simd: S, [west, east, north, south]: [S::f32s; 4]) -> S::f32s {
    let zero = S::f32s::splat(simd, 0.0);
    let x = larger::<S>(east, zero) + smaller::<S>(west, zero);
    let y = larger::<S>(south, zero) + smaller::<S>(north, zero);
    x.mul_add_precise(x, y * y)
}

impl<S: Simd> Recording<'_, S> {
    /// With exactly `len` cells, which lets the compiler drop the loop's bounds checks.
    #[inline(always)]
    fn cut(self, len: usize) -> Self {
        let Peaks { depth, speed2, arrival } = self.peaks;
        Self {
            peaks: Peaks { depth: &mut depth[..len], speed2: &mut speed2[..len], arrival: &mut arrival[..len] },
            ..self
        }
    }

    #[inline(always)]
    fn note(&mut self, simd: S, constants: Constants, depth: S::f32s, speed2: S::f32s, at: usize) {
        let Peaks { depth: peak_depth, speed2: peak_speed2, arrival } = &mut self.peaks;
        let peak = load(simd, peak_depth, at);
        // Arrivals are rare, and their lines need not be fetched until one happens.
        let arrives = depth.simd_ge(constants.arrival_depth) & peak.simd_lt(constants.arrival_depth);
        if arrives.any_true() {
            store::<S>(arrives.select(S::f32s::splat(simd, self.time_s), load(simd, arrival, at)), arrival, at);
        }
        store::<S>(larger::<S>(peak, depth), peak_depth, at);
        store::<S>(larger::<S>(load(simd, peak_speed2, at), speed2), peak_speed2, at);
    }
}
