//! Taking a list of vectors' east and south faces through a step.
//!
//! One face is a chain of operations too long for a CPU to overlap with the next by itself. So a few vectors at a time
//! go through one stage after another, and sources and weirs have their say in between.

use std::ops::Range;

use fearless_simd::prelude::*;

use super::momentum::{self, Advected, Faces};
use super::prefetch::Coming;
use super::schedule::{Beat, Place, Timer};
use super::sheet::{Shape, Sheet, TIMER};
use super::vector::{all, apart, store};
use super::{Constants, U, V};
use crate::GRAVITY;
use crate::boundary::Boundary;
use crate::ground::Ground;

/// So many vectors' stages fit in the L1 cache.
const AT_ONCE: usize = 16;

/// A vector's new velocities and fluxes, for its east faces and for its south faces.
type Flows<S> = [[<S as Simd>::f32s; 2]; 2];

/// New flows that wait until the faces around them have been computed from the old ones.
pub struct Waiting<S: Simd> {
    places: Vec<Place>,
    flows: Vec<Flows<S>>,
}

impl<S: Simd> Waiting<S> {
    /// With none.
    pub fn new() -> Self {
        Self { places: Vec::new(), flows: Vec::new() }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    /// Puts those above a row in the sheet, after all that `earlier` has, and leaves the rest to `earlier`.
    pub fn commit(&mut self, simd: S, sheet: &mut Sheet<'_>, row: usize, earlier: &mut Self) {
        let ready = self.places.partition_point(|place| (place.water as usize) < sheet.at(0, row, 0));
        apart!(simd, {
            let (shape, (water, flux)) = (Shape::of(simd, &sheet.block), sheet.arrays());
            for (places, flows) in [(&earlier.places[..], &earlier.flows), (&self.places[..ready], &self.flows)] {
                for (place, flows) in places.iter().zip(flows) {
                    write(shape, water, flux, place, flows);
                }
            }
        });
        self.places[ready..].clone_into(&mut earlier.places);
        self.flows[ready..self.places.len()].clone_into(&mut earlier.flows);
        self.places.clear();
    }
}

#[inline(always)]
fn write<S: Simd>(shape: Shape<S>, water: &mut [f32], flux: &mut [f32], place: &Place, flows: &Flows<S>) {
    let (water, flux) = (shape.layers(water, place.water as usize), shape.layers(flux, place.water as usize));
    for layer in [U, V] {
        store::<S>(flows[layer][0], water, layer * shape.stride);
        store::<S>(flows[layer][1], flux, layer * shape.stride);
    }
}

/// Gives some vectors the fluxes that go with the tile's velocities.
pub fn resume<S: Simd>(simd: S, spread: f32, sheet: &mut Sheet<'_>, bed: &[f32], places: &[Place]) {
    apart!(simd, {
        let (shape, (water, flux)) = (Shape::of(simd, &sheet.block), sheet.arrays());
        for place in places {
            let (near, (bed, after)) =
                (shape.after(water, place.water as usize), shape.beside(bed, place.cell as usize));
            let east = momentum::resume::<S, U>(simd, spread, &near, after[U] - bed);
            let south = momentum::resume::<S, V>(simd, spread, &near, after[V] - bed);
            write(shape, water, flux, place, &[east, south]);
        }
    });
}

/// What one step of the faces needs of a task.
#[derive(Clone, Copy)]
pub struct Step<'a> {
    /// The water, with the depths at the step's end.
    pub sheet: &'a Sheet<'a>,
    /// Its ground.
    pub ground: Ground<'a>,
    /// Its sources and weirs.
    pub boundary: &'a Boundary,
    /// Which levels are due.
    pub beat: Beat,
    /// When the step ends.
    pub time_s: f64,
}

/// Room for the vectors that are on their way.
pub struct Stages<S: Simd> {
    faces: [[Faces<S>; 2]; AT_ONCE],
    /// What to ask for meanwhile.
    pub coming: Coming,
}

impl<S: Simd> Stages<S> {
    /// With none.
    pub fn new(simd: S) -> Self {
        Self { faces: [[Faces::new(simd); 2]; AT_ONCE], coming: Coming::default() }
    }

    /// Finds some vectors' new flows.
    pub fn step(&mut self, simd: S, constants: &Constants, step: Step<'_>, places: &[Place], waiting: &mut Waiting<S>) {
        waiting.places.extend_from_slice(places);
        if waiting.flows.len() < places.len() {
            waiting.flows.resize(places.len(), [[all(simd, 0.0); 2]; 2]);
        }
        let Boundary { fed, levels, weirs, .. } = step.boundary;
        for (places, flows) in places.chunks(AT_ONCE).zip(waiting.flows.chunks_mut(AT_ONCE)) {
            let faces = &mut self.faces[..places.len()];
            if !levels.is_empty() && levels.any_in(&step.rows(places)) {
                step.drive::<S, true>(simd, *constants, places, faces, &mut self.coming);
            } else {
                step.drive::<S, false>(simd, *constants, places, faces, &mut self.coming);
            }
            if !fed.is_empty() || !weirs.is_empty() {
                step.limit(constants, places, faces);
            }
            step.finish(simd, *constants, places, faces, flows);
        }
    }
}

impl Step<'_> {
    fn drive<S: Simd, const IS_HELD: bool>(
        &self,
        simd: S,
        constants: Constants,
        places: &[Place],
        faces: &mut [[Faces<S>; 2]],
        coming: &mut Coming,
    ) {
        apart!(simd, {
            let (shape, water, bed) = (Shape::of(simd, &self.sheet.block), &*self.sheet.water, self.ground.bed);
            let (flux, beat, constants) = (&self.sheet.flux[..water.len()], self.beat, constants);
            let rows = self.rows(places);
            let is_open = self.boundary.openings.any_in(&(rows.start - 1..rows.end));
            for (place, faces) in places.iter().zip(faces) {
                let beds = is_open.then_some((bed, shape.stride, place.cell as usize));
                coming.ask([water, flux], bed);
                let (water, flux) =
                    (shape.around(water, place.water as usize), shape.around(flux, place.water as usize));
                let (bed, after) = shape.beside(bed, place.cell as usize);
                let (mut east, mut south, timer) = (Faces::new(simd), Faces::new(simd), Timer(flux.get(TIMER, 0, 0)));
                let timers = [[timer, Timer(flux.get(TIMER, 0, 1))], [timer, Timer(flux.get(TIMER, 1, 0))]];
                (east.steps, south.steps) = (beat.steps(simd, timers[U]), beat.steps(simd, timers[V]));
                let beside = [momentum::beside::<S, U>(simd, &flux, beds), momentum::beside::<S, V>(simd, &flux, beds)];
                let mut advected = [
                    east.advect::<U>(simd, constants.spread, &water, &flux, beside[U]),
                    south.advect::<V>(simd, constants.spread, &water, &flux, beside[V]),
                ];
                if IS_HELD {
                    self.start_from_rest(place, &mut advected);
                }
                let (gain, gain_after) = shape.beside(self.sheet.gain, place.cell as usize);
                let across = [[after[U] - bed, gain_after[U] - gain], [after[V] - bed, gain_after[V] - gain]];
                east.drive::<U>(simd, &constants, &water, across[U], timers[U], advected[U]);
                south.drive::<V>(simd, &constants, &water, across[V], timers[V], advected[V]);
                *faces = [east, south];
            }
        });
    }

    fn finish<S: Simd>(
        &self,
        simd: S,
        constants: Constants,
        places: &[Place],
        faces: &mut [[Faces<S>; 2]],
        flows: &mut [Flows<S>],
    ) {
        apart!(simd, {
            let (shape, water, n2) = (Shape::of(simd, &self.sheet.block), &*self.sheet.water, self.ground.n2);
            let (flux, constants, uniform) = (&self.sheet.flux[..water.len()], constants, all(simd, constants.n2));
            for (place, [east, south]) in places.iter().zip(&mut *faces) {
                let (n2, after) =
                    if n2.is_empty() { (uniform, [uniform; 2]) } else { shape.beside(n2, place.cell as usize) };
                east.resist(simd, &constants, n2 + after[U]);
                south.resist(simd, &constants, n2 + after[V]);
            }
            for ((place, [east, south]), flows) in places.iter().zip(&*faces).zip(flows) {
                let (water, flux) = (shape.after(water, place.water as usize), shape.after(flux, place.water as usize));
                let old = [[water.get(U, 0, 0), flux.get(U, 0, 0)], [water.get(V, 0, 0), flux.get(V, 0, 0)]];
                *flows = [east.finish(&constants, old[U]), south.finish(&constants, old[V])];
            }
        });
    }

    /// The rows of some vectors, and the one below.
    fn rows(&self, places: &[Place]) -> Range<usize> {
        let row = |place: &Place| (place.cell / self.sheet.block.stride as u32) as usize;
        row(&places[0])..row(&places[places.len() - 1]) + 2
    }

    /// The faces of the cells in some rows that have a source.
    fn fed(&self, rows: Range<usize>) -> impl Iterator<Item = FedFace> {
        let cells = rows.flat_map(|row| self.boundary.fed.row(row).iter().map(move |&cell| (row, cell)));
        cells.flat_map(|(row, (col, is_held))| {
            let faces = [
                (U, row, col, true),
                (V, row, col, true),
                (U, row, col.wrapping_sub(1), false),
                (V, row - 1, col, false),
            ];
            faces.into_iter().filter(move |face| face.2 <= col).map(move |(layer, row, col, forward)| FedFace {
                layer,
                row,
                col,
                forward,
                is_held,
            })
        })
    }

    /// The water of a level boundary starts from rest. If it took the speed of what passes, a current along a slanting
    /// boundary would drive itself.
    #[inline(never)]
    fn start_from_rest<S: Simd>(&self, place: &Place, advected: &mut [Advected<S>; 2]) {
        for FedFace { layer, row, col, forward, .. } in self.fed(self.rows(&[*place])).filter(|face| face.is_held) {
            let (at, lane) =
                (self.sheet.at(layer, row, col), self.sheet.at(0, row, col).wrapping_sub(place.water as usize));
            if lane < S::f32s::LEN && (self.sheet.water[at] > 0.0) == forward {
                advected[layer].brought.as_mut_slice()[lane] = -self.sheet.water[at] * self.sheet.flux[at].abs();
            }
        }
    }

    /// Like a reservoir, a source gives no more than critical flow. Otherwise its water would take the speed of that
    /// which left before, and make a jet out of nothing. Weirs have their own limits.
    #[inline(never)]
    fn limit<S: Simd>(&self, constants: &Constants, places: &[Place], faces: &mut [[Faces<S>; 2]]) {
        let (sheet, stride, rows) = (self.sheet, self.sheet.block.stride, self.rows(places));
        let mut lookup = Lookup { places, faces, stride };
        for FedFace { layer, row, col, forward, is_held } in self.fed(rows.clone()) {
            let Some((faces, lane)) = lookup.find(layer, row, col) else { continue };
            let depth = faces.depth.as_slice()[lane];
            if depth > 0.0 && (faces.velocity.as_slice()[lane] > 0.0) == forward {
                let (bed, sign) = (&self.ground.bed[row * stride + col..], if forward { 1.0 } else { -1.0 });
                let behind = (sign * sheet.in_line(layer, row, col)[usize::from(!forward)]).max(0.0);
                let fall = (sign * (bed[0] - bed[if layer == U { 1 } else { stride }])).max(0.0);
                let energy = depth + if is_held { 0.0 } else { behind * behind * (0.5 / GRAVITY) as f32 + fall };
                let most2 = &mut faces.most2.as_mut_slice()[lane];
                *most2 = most2.min(constants.weir * energy * energy * energy);
            }
        }
        for row in rows.start..rows.end - 1 {
            for crest in self.boundary.weirs.row(row) {
                let Some((faces, lane)) = lookup.find(crest.layer, row, crest.col) else { continue };
                let steps = faces.steps.as_slice()[lane];
                let limits = crest.limit((sheet, self.ground.bed), row, self.time_s, constants.spread, steps);
                let most2 = &mut faces.most2.as_mut_slice()[lane];
                *most2 = most2.min(limits[usize::from(faces.velocity.as_slice()[lane] > 0.0)]);
            }
        }
    }
}

/// A face of a cell that has an inflow, a level or a culvert's mouth.
struct FedFace {
    layer: usize,
    row: usize,
    col: usize,
    /// Whether that cell is before it.
    forward: bool,
    /// Whether the cell has a level.
    is_held: bool,
}

/// The vectors that are on their way, for finding single faces among them.
struct Lookup<'a, S: Simd> {
    places: &'a [Place],
    stride: usize,
    faces: &'a mut [[Faces<S>; 2]],
}

impl<S: Simd> Lookup<'_, S> {
    /// A face's vector and lane, if it is there and is due.
    fn find(&mut self, layer: usize, row: usize, col: usize) -> Option<(&mut Faces<S>, usize)> {
        let lane = col % S::f32s::LEN;
        let place = self.places.binary_search_by_key(&(row * self.stride + col - lane), |place| place.cell as usize);
        Some((&mut self.faces[place.ok()?][layer], lane)).filter(|(faces, _)| faces.steps.as_slice()[lane] > 0.0)
    }
}
