//! Copying patches from a block's tiles into the [sheet](super::sheet), and back, a [slab](super::slabs) at a time.

use fearless_simd::prelude::*;
use ledgerline::grid::{Block, prefetch};

use super::cols::Cols;
use super::effort::Count;
use super::lanes::Flags;
use super::pace::Roughness;
use super::records::Line::{Arrival, Carry, Depth, Hazard2, Speed2};
use super::records::Lines;
use super::sheet::{Extra, Extras, Field, Patch, Rows};
use super::slabs::{Layer, Rowed, Slab};
use super::soil::{self, SOAKED, Soaked, Soil};
use super::vector::{Cells, SIDE, apart, for_parts};
use super::{Constants, DEPTH, LAYERS, Tiles, U, V, mass, times};
use crate::ground::OUTSIDE;
use crate::tally::Moved;

/// What a row of patches has in the tiles that no step changes.
#[derive(Clone, Copy)]
pub struct Inputs<'a> {
    /// Its block.
    pub block: &'a Block,
    /// Its beds.
    pub bed: &'a [f32],
    /// Its rates of rain, if those come from a raster.
    pub rain: Option<&'a [f32]>,
    /// Its n², which is empty if that is uniform.
    pub n2: &'a [f32],
    /// Likewise its soil's parameters.
    pub soil: [&'a [f32]; 3],
}

impl<'a> Inputs<'a> {
    /// Those of a row.
    #[inline(always)]
    pub fn of(block: &'a Block, tiles: &Tiles<'a>, row: usize) -> Self {
        let (ground, first) = (tiles.ground, row * SIDE * block.stride);
        let band = |values: &'a [f32], layer: usize| values.get(layer * ground.bed.len() + first..).unwrap_or_default();
        Self {
            block,
            bed: band(ground.bed, 0),
            rain: tiles.rain.map(|rain| band(rain, 0)),
            n2: band(ground.n2, 0),
            soil: [band(ground.soil, 0), band(ground.soil, 1), band(ground.soil, 2)],
        }
    }

    /// The depth of a step's rain on a slab.
    #[inline(always)]
    pub fn rain<S: Simd>(&self, slab: Slab<S>, constants: &Constants) -> Rowed<S> {
        match self.rain {
            Some(rates) => slab.read(rates, Layer::ONLY) * constants.dt,
            None => slab.all(constants.rain),
        }
    }

    /// Its soil under that rain, unless the rate is uniform.
    #[inline(always)]
    pub fn soil<S: Simd>(
        &self,
        slab: Slab<S>,
        constants: &Constants,
        water: &[f32],
        rain: Rowed<S>,
    ) -> Option<Soil<S, SIDE>> {
        let (law, mut parameters, mut soaked) = (constants.soil?, [slab.all(0.0); 3], slab.all(0.0));
        for at in 0..parameters.len() {
            if let Some(uniform) = constants.uniform_soil {
                parameters[at] = slab.all(uniform[at]);
            } else if at < soil::parameters(law) {
                parameters[at] = slab.read(self.soil[at], Layer::ONLY);
            }
        }
        if self.block.layers > LAYERS {
            soaked = slab.read(water, Layer { place: SOAKED, of: self.block.layers });
        }
        Some(Soil { law, parameters, soaked, rain, dt: constants.dt })
    }
}

/// Copies in the slabs of a row that have `missing` patches and no `loaded` ones, and notes how many cells of each patch are
/// outside the terrain.
pub fn load_patches<S: Simd>(
    simd: S,
    constants: &Constants,
    (block, tiles, water): (&Block, &Tiles<'_>, &[f32]),
    (Rows { here, extras, .. }, count): (Rows<'_>, &mut Count),
    (row, [missing, loaded]): (usize, [Cols; 2]),
) {
    let firsts = Slab::<S>::firsts(missing) - Slab::<S>::firsts(loaded);
    if !firsts.are_some() {
        return;
    }
    let (inputs, layer) = (Inputs::of(block, tiles, row), |place| Layer { place, of: block.layers });
    apart!(simd, {
        let mut clipped = Cols::default();
        for col in firsts {
            let slab = Slab::new(simd, col, block.stride);
            let (patches, extras, bed) = (slab.of(here), slab.of(extras), slab.read(inputs.bed, Layer::ONLY));
            claim(constants, &inputs, patches, extras);
            let (is_inside, depth) = (bed.under(OUTSIDE), slab.read(water, layer(DEPTH)));
            // A face of the outline gets its velocity from its opening.
            let east = is_inside.select(slab.read(water, layer(U)), 0.0);
            let south = is_inside.select(slab.read(water, layer(V)), 0.0);
            slab.set(patches, Field::East, east);
            slab.set(patches, Field::South, south);
            slab.set(patches, Field::Depth, depth);
            slab.set(patches, Field::Bed, bed);
            clipped |= slab.patches(!is_inside);
            for patch in &mut *patches {
                for_parts!(part, {
                    let is_inside = patch[Field::Bed].get(simd, part).under(OUTSIDE);
                    patch[Field::Since].set(simd, part, is_inside.select(0.0, f32::INFINITY));
                });
                patch[Field::Peak] = patch[Field::Depth];
                use Field::{Carry, EastFlux, Gain, Hazard2, Lead, SouthFlux, Speed2};
                for field in [EastFlux, SouthFlux, Gain, Lead, Carry, Speed2, Hazard2] {
                    patch[field] = Cells([0.0; _]);
                }
            }
            let rain = inputs.rain(slab, constants);
            if constants.has_rain_map {
                slab.set(extras, Extra::Rain, rain);
            }
            if constants.has_n2_map {
                slab.set(extras, Extra::N2, slab.read(inputs.n2, Layer::ONLY));
                for extras in &mut *extras {
                    for_parts!(part, {
                        let roughness = Roughness::new(constants, extras[Extra::N2].get(simd, part));
                        extras[Extra::PerStopped].set(simd, part, roughness.per_stopped);
                        extras[Extra::MostChange].set(simd, part, roughness.most_change);
                    });
                }
            }
            if constants.soaks() {
                let soil = inputs.soil(slab, constants, water, rain);
                if let Some(Soil { law, parameters, soaked, .. }) = soil {
                    for (at, extra) in [Extra::Soil0, Extra::Soil1, Extra::Soil2].into_iter().enumerate() {
                        if constants.uniform_soil.is_none() && at < soil::parameters(law) {
                            slab.set(extras, extra, parameters[at]);
                        }
                    }
                    if block.layers > LAYERS {
                        slab.set(extras, Extra::Soaked, soaked);
                    }
                }
                extras.iter_mut().for_each(|extras| extras[Extra::Taken] = Cells([0.0; _]));
                // A patch that only soaks is never judged, but its neighbours' faces go by its gain.
                if constants.soaks_in_rows() && slab.patches(east.further(south).is_set()).number() < patches.len() {
                    let gain = rain - soil::most(constants, soil, slab.all(1.0)).min((depth + rain).max(0.0));
                    slab.set(patches, Field::Gain, is_inside.select(gain, 0.0));
                }
            }
            if constants.lines.are_timed() {
                patches.iter().zip(&mut *extras).for_each(|(patch, extras)| times::start(patch, extras));
            }
            if constants.has_levels {
                extras.iter_mut().for_each(|extras| extras[Extra::Held] = Cells([0.0; _]));
            }
        }
        for col in clipped {
            let mut cells = 0;
            for_parts!(part, cells += here[col][Field::Since].get(simd, part).over(0.0).0[0].to_bitmask().count_ones());
            count.note_outside(row, col, cells);
        }
    });
}

/// Asks for the cache lines that some patches are about to be loaded into. Stores would miss those one after another.
#[inline(always)]
fn claim(constants: &Constants, inputs: &Inputs<'_>, patches: &[Patch], extras: &[Extras]) {
    let lines: &[Cells] = bytemuck::cast_slice(patches);
    (0..lines.len()).for_each(|line| prefetch(lines, line));
    let ask = |wanted: &[Extra], is_used: bool| {
        for &extra in wanted.iter().filter(|_| is_used) {
            extras.iter().for_each(|extras| prefetch(&extras[extra].0, 0));
        }
    };
    ask(&[Extra::Rain], constants.has_rain_map);
    ask(&[Extra::N2, Extra::PerStopped, Extra::MostChange], constants.has_n2_map);
    ask(&[Extra::Taken], constants.soaks());
    ask(&[Extra::Soil0], !inputs.soil[0].is_empty());
    ask(&[Extra::Soaked], inputs.block.layers > LAYERS);
}

/// Gives some `cells` of a slab the water that rounding has kept from them, if they are over a `least_m` deep. Returns their
/// new depths.
///
/// That makes drizzle on a deep lake add up. It happens between tasks and not at each step, so no block needs its
/// neighbours' carries.
#[inline(always)]
pub fn repay<S: Simd>(
    slab: Slab<S>,
    (records, lines): (&mut [f32], Lines),
    cells: Flags<S, SIDE>,
    [depth, carried]: [Rowed<S>; 2],
    least_m: f32,
) -> Rowed<S> {
    let (earlier, is_wet) = (slab.read(records, lines.layer(Carry)), depth.over(least_m));
    let carry = earlier + carried;
    let [depth, left] = mass::add(depth, is_wet.select(carry, 0.0));
    slab.write(records, lines.layer(Carry), cells.select(is_wet.select(left, carry), earlier));
    depth
}

/// Copies out some patches of a row that is the block's own, at the end of the task, which is at a time. Returns the bits of
/// their greatest depth.
pub fn store_patches<S: Simd>(
    simd: S,
    constants: &Constants,
    (block, [water, records], moved): (&Block, [&mut [f32]; 2], &mut Moved),
    Rows { here, extras, .. }: &mut Rows<'_>,
    (cols, time_s): (Cols, f32),
) -> u32 {
    apart!(simd, {
        let (lines, arrival_m) = (constants.lines, constants.arrival_depth);
        let layer = |place| Layer { place, of: block.layers };
        // On sub-grid terrain a carry is a volume, which `storage::end` has dealt with.
        let repaid_m = if constants.has_tables { f32::INFINITY } else { 0.0 };
        let (mut deepest, mut taken) = (Slab::new(simd, 0, 0).all(0.0), Soaked::default());
        for col in Slab::<S>::firsts(cols) {
            let slab = Slab::new(simd, col, block.stride);
            let (patches, extras, cells) = (&*slab.of(here), &*slab.of(extras), slab.cells(cols));
            let ended = [slab.get(patches, Field::Depth), slab.get(patches, Field::Carry)];
            let (first, last) = (slab.read(water, layer(DEPTH)), repay(slab, (records, lines), cells, ended, repaid_m));
            slab.write(water, layer(DEPTH), cells.select(last, first));
            deepest = deepest.further(cells.select(last.abs(), 0.0));

            let (before, peak) = (slab.read(records, lines.layer(Depth)), slab.get(patches, Field::Peak));
            let greatest = cells.select(before.max(peak).max(last), before);
            slab.write(records, lines.layer(Depth), greatest);
            if lines.are_timed() {
                let ended = times::Ended { first, last, before, peak };
                times::store(slab, constants, (records, cells), extras, ended, time_s);
            }
            // Arrivals are rare, and their lines need not be fetched until one happens.
            let arrives = before.under(arrival_m) & greatest.reaches(arrival_m);
            if arrives.any() && lines.place(Arrival).is_some() {
                let is_noted = peak.reaches(arrival_m) & first.under(arrival_m);
                let arrival_s = is_noted.select(slab.get(extras, Extra::Arrival), time_s);
                slab.write_some(records, lines.layer(Arrival), arrives, arrival_s);
            }
            for (line, field) in [(Speed2, Field::Speed2), (Hazard2, Field::Hazard2)] {
                if lines.place(line).is_some() {
                    let (old, new) =
                        (slab.read(records, lines.layer(line)), slab.get(patches, field) * constants.per_spread2);
                    slab.write(records, lines.layer(line), cells.select(old.max(new), old));
                }
            }
            slab.write_some(water, layer(U), cells, slab.get(patches, Field::East));
            slab.write_some(water, layer(V), cells, slab.get(patches, Field::South));
            if block.layers > LAYERS {
                slab.write_some(water, layer(SOAKED), cells, slab.get(extras, Extra::Soaked));
            }
            if constants.soaks() {
                taken.add(cells.select(slab.get(extras, Extra::Taken), 0.0), constants.cell_m2);
            }
        }
        if constants.soaks() {
            moved.soaked_m3 += taken.m3();
        }
        deepest.greatest_bits()
    })
}
