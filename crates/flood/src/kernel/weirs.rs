//! Weirs that are thinner than a cell, and the decks of bridges. Each limits the flux through its faces to that of a
//! broad-crested weir.
//!
//! The momentum equation still moves the water, and a drowned crest's limit has the same inertia. So levels that are nearly
//! equal don't make the flow chatter, as the weir's law alone would.

use std::collections::HashMap;
use std::ops::Range;

use ledgerline::grid::Block;
use ledgerline_flood_io::{Breach, Face};

use super::bridges::Span;
use super::{FILM_M, U, V};
use crate::boundary::ByRow;
use crate::ground::{self, Ground, OUTSIDE};
use crate::{GRAVITY, Model};

/// No face counts as having less of a weir's line than this share of its own side.
const LEAST_LENGTH: f64 = 1e-3;
/// A current turns half way to square with a bridge if its velocity head is this share of the fall there.
const TURNING: f64 = 0.1;
/// That gives way to the rule of a drowned crest as the tailwater comes within this of the deck.
const DROWNING_M: f64 = 0.2;

/// A face of a block's tile that is part of a weir or a bridge.
pub struct Crest {
    /// Its column.
    pub col: usize,
    /// The layer of its velocity.
    pub layer: usize,
    /// The higher of the beds beside it, once all breaches are open.
    floor_m: f64,
    /// The length of weir that it stands for, over the side of a cell.
    length: f64,
    /// The greatest height of its parts.
    crest_m: f64,
    cell_m: f64,
    /// The parts of that length, between the crest's steps and the ends of gaps.
    parts: Vec<Part>,
    /// The same between the steps alone. They count until a breach begins, so that the flow rounds as if there were none.
    intact: Vec<Part>,
    /// The rest of the bridge, if it is the deck of one.
    pub span: Option<Span>,
}

/// Some of a face, where the crest is level.
struct Part {
    /// Its length over the side of a cell.
    share: f64,
    crest_m: f64,
    /// The breaches that it is in.
    falls: Vec<Fall>,
}

/// What a breach does to a crest.
struct Fall {
    during_s: Range<f64>,
    to_m: f64,
    /// Whether it leaves nothing of the weir, and so no gap that has a width.
    clears: bool,
}

impl Crest {
    /// `None` unless the face is in the tile, and the crest is above the `bed` on both sides.
    fn at(model: &Model, block: &Block, bed: &[f32], face: &Face, crest_m: f64) -> Option<(usize, Crest)> {
        let window = ground::window(block);
        let bed_m = face.between().map(|[col, row]| {
            let is_in_tile = window.row_range().contains(&row) && window.col_range().contains(&col);
            let at = (row - window.row) * block.stride as isize + col - window.col;
            f64::from(if is_in_tile { bed[at as usize] } else { OUTSIDE })
        });
        let (col, layer) = ((face.col - window.col) as usize, if face.is_south { V } else { U });
        let floor_m = bed_m[0].max(bed_m[1]);
        let (parts, intact) = (Vec::new(), Vec::new());
        let crest =
            Crest { col, layer, floor_m, length: 0.0, crest_m, cell_m: model.cell_m(), parts, intact, span: None };
        (crest_m > floor_m).then_some(((face.row - window.row) as usize, crest))
    }

    /// Gives some of its length to a bridge, whose deck becomes its last part.
    fn make_room_for(&mut self, span: Span) {
        let left = (1.0 - span.length / self.length).max(0.0);
        for parts in [&mut self.parts, &mut self.intact] {
            parts.iter_mut().for_each(|part| part.share *= left);
            parts.push(Part { share: span.length, crest_m: span.deck_m, falls: Vec::new() });
        }
        (self.crest_m, self.span) = (self.crest_m.max(span.deck_m), Some(span));
    }

    fn fall(&self, breach: &Breach, is_whole: bool) -> Fall {
        let above_m = breach.crest_m.filter(|&crest_m| f64::from(crest_m as f32) > self.floor_m);
        let to_m = above_m.unwrap_or(self.floor_m).min(self.crest_m);
        Fall { during_s: breach.during_s.clone(), to_m, clears: is_whole && above_m.is_none() }
    }
}

/// The faces of a block's tile at which a crest stands above the ground on both sides, or will.
pub fn faces(model: &Model, block: &Block, ground: Ground<'_>) -> ByRow<Crest> {
    let (weirs, mut crests, mut laid) = (&model.scenario.weirs, Vec::new(), HashMap::new());
    let (mut gaps, bed) = (HashMap::<usize, Vec<_>>::new(), ground.bed_at(&model.scenario, block, f64::INFINITY));
    for breach in model.scenario.breaches() {
        breach.stretches.iter().for_each(|(weir, along_m)| gaps.entry(*weir).or_default().push((along_m, breach)));
    }
    for place in model.nearby.weirs.near(block) {
        let (weir, gaps) = (&weirs[place], gaps.remove(&place).unwrap_or_default());
        let (whole_m, mut end_m) = (weir.faces.iter().map(|face| face.length_m).sum::<f64>(), 0.0);
        for face in &weir.faces {
            let start_m = end_m;
            end_m += face.length_m;
            let Some((row, mut crest)) = Crest::at(model, block, &bed, face, weir.crest_m) else { continue };
            crest.length = (end_m - start_m) / model.cell_m();
            let steps = &weir.steps[weir.steps.partition_point(|step| step.0 <= start_m).saturating_sub(1)..];
            let steps = &steps[..steps.partition_point(|step| step.0 < end_m).max(1).min(steps.len())];
            crest.crest_m = steps.iter().map(|step| step.1).reduce(f64::max).unwrap_or(weir.crest_m);
            [crest.intact, crest.parts] = [&[], &gaps[..]].map(|gaps| {
                let gap_ends_m = gaps.iter().flat_map(|(along_m, _)| [along_m.start, along_m.end]);
                let inner_m = gap_ends_m.chain(steps.iter().map(|step| step.0));
                let mut marks_m = Vec::from_iter(inner_m.filter(|&at_m| start_m < at_m && at_m < end_m));
                marks_m.extend([start_m, end_m]);
                marks_m.sort_by(f64::total_cmp);
                let part = |&[from_m, to_m]: &[f64; 2]| {
                    let falls = (gaps.iter().filter(|(along_m, _)| along_m.start <= from_m && to_m <= along_m.end))
                        .map(|(along_m, breach)| crest.fall(breach, along_m.start <= 0.0 && along_m.end >= whole_m));
                    let crest_m = steps.iter().rfind(|step| step.0 <= from_m).map_or(weir.crest_m, |step| step.1);
                    Part { share: (to_m - from_m) / model.cell_m(), crest_m, falls: falls.collect() }
                };
                marks_m.array_windows().map(part).collect()
            });
            laid.insert((place, face.between()), crests.len());
            crests.push((row, crest));
        }
    }
    for number in model.nearby.bridges.near(block) {
        let bridge = &model.scenario.bridges[number];
        for (place, (face, share)) in bridge.faces.iter().zip(&bridge.shares).enumerate() {
            let length = face.length_m / model.cell_m();
            let span = Span::of(bridge, place, length, model.opening_scales[number]);
            let weirs = share.taken_from.and_then(|weir| laid.remove(&(weir, face.between())));
            let top_m = share.road_m.map_or(bridge.deck_m, |road_m| road_m.max(bridge.deck_m));
            if let Some(at) = weirs {
                crests[at].1.make_room_for(span);
            } else if let Some((row, bare)) = Crest::at(model, block, &bed, face, top_m) {
                let road = |crest_m| Part { share: length, crest_m, falls: Vec::new() };
                let [parts, intact] = [(); 2].map(|()| Vec::from_iter(share.road_m.map(road)));
                let mut crest = Crest { length, parts, intact, ..bare };
                crest.make_room_for(span);
                crests.push((row, crest));
            }
        }
    }
    crests.into_iter().collect()
}

/// The water at one face, with the cell before it first.
pub struct Passing {
    /// The beds of its cells.
    pub bed_m: [f32; 2],
    /// Their depths.
    pub depth_m: [f32; 2],
    /// The last velocities of the parallel faces behind and ahead.
    pub in_line_m_s: [f32; 2],
    /// The velocity along it.
    pub across_m_s: f32,
    /// Its own last flux.
    pub flux: f32,
    /// The flux that it would have next, but for friction and the crest.
    pub driven: f32,
}

impl Crest {
    /// The square of the greatest flux the way that the water is driven, for some `steps` that start at a time.
    /// `spread` is Δt / Δx. The crest is nowhere lower than the face's [`strips`](super::strips::heights).
    pub fn limit(
        &self,
        (water, strips): (&Passing, impl ExactSizeIterator<Item = f32> + Clone),
        time_s: f64,
        spread: f32,
        steps: f32,
    ) -> f32 {
        let bed_m = water.bed_m.map(f64::from);
        let (each, strips_m) = (1.0 / strips.len() as f64, strips.map(|it| bed_m[0].max(bed_m[1]) + f64::from(it)));
        let ground_m = strips_m.clone().fold(f64::INFINITY, f64::min);
        let is_cleared = |falls: &[Fall]| falls.iter().any(|fall| fall.clears && time_s >= fall.during_s.end);
        if self.crest_m <= ground_m || self.parts.iter().all(|part| is_cleared(&part.falls)) {
            return f32::INFINITY;
        }
        let level_m = [0, 1].map(|side| bed_m[side] + f64::from(water.depth_m[side]));
        let from = usize::from(water.driven.is_sign_negative());
        let pressure = self.span.map_or(1.0, |span| span.pressure(level_m[from], ground_m)) as f32;
        let is_narrow = self.span.is_some_and(|span| span.is_narrow);
        if pressure == 0.0 && !is_narrow {
            return f32::INFINITY;
        }
        let [behind, ahead] = water.in_line_m_s;
        let towards_m_s = [behind, -ahead];
        let forward_m2_s = f64::from(water.flux / spread);
        let wait_s = f64::from(spread * steps) * self.cell_m;
        let has_begun = self.parts.iter().flat_map(|part| &part.falls).any(|fall| time_s >= fall.during_s.start);
        let parts = if has_begun { &self.parts } else { &self.intact };
        let crests = parts.iter().map(|part| {
            let crests_m = part.falls.iter().map(|fall| fall.crest_m(part.crest_m, time_s, wait_s));
            (part.share, crests_m.fold(part.crest_m, f64::min))
        });
        let on_strips =
            |(share, crest_m): (f64, f64)| strips_m.clone().map(move |strip_m| (share * each, crest_m.max(strip_m)));
        let speed_m_s = f64::from(towards_m_s[from].max(0.0));
        // The current under a deck has speed before any water spills. Its head counts only as far as that gives the deck no
        // deeper water than stands above it, or the flow would jump as the level passed the deck.
        let most_head_m = self.span.map_or(f64::INFINITY, |span| 0.5 * (level_m[from] - span.deck_m).max(0.0));
        let depth_m = strips_m.clone().map(|strip_m| (level_m[from] - strip_m.min(level_m[from].max(ground_m))) * each);
        let mut approach = Approach {
            speed_m_s,
            square_m_s: speed_m_s / self.length.clamp(LEAST_LENGTH, 1.0),
            level_m: level_m[from],
            energy_m: level_m[from] + (speed_m_s * speed_m_s / (2.0 * GRAVITY)).min(most_head_m),
            tail_m: level_m[1 - from],
            last_m2_s: [forward_m2_s, -forward_m2_s][from],
            yield_m_s: GRAVITY * depth_m.sum::<f64>() * f64::from(spread * steps),
        };
        // Next to a wall or a road, the current doesn't show the river's way.
        let gain = self.span.filter(|_| !is_narrow && towards_m_s[from] != 0.0).map_or(1.0, |span| {
            let most = ((span.deck_m - approach.tail_m) / DROWNING_M).clamp(0.0, 1.0);
            let crosswise_m_s = span.lean * [1.0, -1.0][from] * f64::from(water.across_m_s);
            approach.keep_course(self.length, crosswise_m_s, most)
        });
        let mut under = Orifice::default();
        for (span, strip_m) in self.span.iter().cycle().zip(strips_m.clone()) {
            let Orifice { drowned_m, free_m2_s } = span.orifice(&approach, strip_m, span.length * each * gain);
            under = Orifice { drowned_m: under.drowned_m + drowned_m, free_m2_s: under.free_m2_s + free_m2_s };
        }
        let flux = approach.discharge_m2_s(crests.clone().flat_map(on_strips), under) as f32 * spread;
        // Under its soffit, a bridge is a gap in its road.
        let clear = match self.span.filter(|_| is_narrow && pressure < 1.0) {
            Some(span) => {
                let gap = crests.take(parts.len() - 1).chain([(span.length, ground_m)]);
                approach.discharge_m2_s(gap.flat_map(on_strips), Orifice::default()) as f32 * spread
            }
            None => water.driven.abs(),
        };
        let flux = flux + (1.0 - pressure) * (clear - flux);
        flux * flux
    }
}

impl Fall {
    /// The crest for a flow that starts at a time and is kept for `wait_s`. One that is falling counts as it is halfway.
    fn crest_m(&self, from_m: f64, time_s: f64, wait_s: f64) -> f64 {
        let halfway_s = time_s + 0.5 * wait_s;
        match self.during_s {
            Range { start, .. } if time_s < start => from_m,
            Range { end, .. } if halfway_s >= end => self.to_m,
            Range { start, end } => self.to_m + (end - halfway_s) / (end - start) * (from_m - self.to_m),
        }
    }
}

/// An opening under a crest.
#[derive(Default)]
pub struct Orifice {
    /// Its area for each metre of the face, times its coefficient when it is drowned.
    pub drowned_m: f64,
    /// What it passes when it is not.
    pub free_m2_s: f64,
}

/// The water that comes to a face from one side.
pub struct Approach {
    level_m: f64,
    /// That and the head of its speed.
    energy_m: f64,
    /// That speed.
    speed_m_s: f64,
    /// The speed square to a slanting line that would give the face as much. Over a drowned crest this one counts, so
    /// that water which is not raised keeps its speed, however little of the line the face has.
    square_m_s: f64,
    /// The level on the other side.
    tail_m: f64,
    /// The discharge before the step.
    last_m2_s: f64,
    /// The discharge that a metre of head adds in one step.
    yield_m_s: f64,
}

impl Approach {
    /// Its level, and the head of its speed square to the line.
    pub fn square_energy_m(&self) -> f64 {
        self.level_m + self.square_m_s * self.square_m_s / (2.0 * GRAVITY)
    }

    /// Lets a current go under a slanting bridge without turning square to it, as it does where the bridge takes little
    /// more than its velocity head. The faces that it runs at then need more of the opening, and the others less. This
    /// returns that factor for a face with some `length` of the line, and counts the head of the whole speed.
    /// It does at `most` a share of both. The `crosswise` speed is that towards the line's other faces. If it is away from
    /// them, they can pass nothing against the fall, and this face needs all of the opening.
    fn keep_course(&mut self, length: f64, crosswise_m_s: f64, most: f64) -> f64 {
        let (cos, whole2) =
            (length.clamp(LEAST_LENGTH, 1.0), self.speed_m_s * self.speed_m_s + crosswise_m_s * crosswise_m_s);
        let square_m_s = self.speed_m_s * cos + crosswise_m_s.max(0.0) * (1.0 - cos * cos).sqrt();
        if square_m_s == 0.0 {
            return 1.0;
        }
        let kept = most * whole2 / (whole2 + TURNING * 2.0 * GRAVITY * (self.level_m - self.tail_m).max(0.0));
        self.square_m_s += kept * (whole2.sqrt() - self.square_m_s);
        1.0 + kept * (self.speed_m_s / (square_m_s * cos) - 1.0)
    }

    /// The discharge over some lengths of crest, each with its height. The depth on a crest is critical, or that of the
    /// tailwater if this drowns it. The head over a drowned crest pays for its velocity and for the change of discharge.
    /// The opening `under` them has the same head.
    fn discharge_m2_s(&self, parts: impl Iterator<Item = (f64, f64)>, under: Orifice) -> f64 {
        let (mut free_m2_s, mut drowned_m, mut critical_m2_s) = (0.0, under.drowned_m, under.free_m2_s);
        for (share, crest_m) in parts.filter(|(_, crest_m)| self.level_m - crest_m > f64::from(FILM_M)) {
            let (depth_m, tail_m) = (2.0 / 3.0 * (self.energy_m - crest_m), self.tail_m - crest_m);
            let m2_s = share * depth_m * (GRAVITY * depth_m).sqrt();
            // Water that runs along the crest is no part of its critical flow. That room is gone once the flow is free.
            let along_m = (3.0 * (tail_m - depth_m)).clamp(0.0, tail_m.max(0.0));
            critical_m2_s += m2_s + share * along_m * (self.square_m_s - self.speed_m_s);
            if tail_m > depth_m {
                drowned_m += share * tail_m.min(self.energy_m - crest_m);
            } else {
                free_m2_s += m2_s;
            }
        }
        if drowned_m == 0.0 {
            return free_m2_s;
        }
        // The speed v on the drowned parts solves v²/2g + (free + drowned·v − last) / yield = energy − tail.
        let energy_m = self.square_energy_m();
        let head_m = (energy_m - self.tail_m + (self.last_m2_s - free_m2_s) / self.yield_m_s).max(0.0);
        let half_s = 0.5 * drowned_m / self.yield_m_s;
        let speed_m_s = head_m / (half_s + (half_s * half_s + head_m / (2.0 * GRAVITY)).sqrt());
        (free_m2_s + drowned_m * speed_m_s).min(critical_m2_s)
    }
}
