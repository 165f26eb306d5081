//! Inflows and levels. The host finds what they give each cell in each step, and counts that, with [the CPU's code](Sources).

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline::grid::Block;
use ledgerline_gpu::ptx::{Mask, Word};

use super::faces::kept;
use super::lanes::Flags;
use super::memory::source::{ENTERS, IS_HELD, IS_POURED, IS_SLANTED, PLACE};
use super::memory::{Given, Unheld, kind};
use super::momentum::{self, Advected, Driven, Kick};
use super::patches::{Gpu, One, Scope, Spot, Two, floats, found_if, when};
use super::reservoir::{self, Along};
use crate::boundary::Boundary;
use crate::ground::{self, Ground};
use crate::kernel::sources::Sources;
use crate::kernel::{CYCLE, Work};
use crate::passed::Depths;
use crate::tally::Moved;
use crate::{GRAVITY, Model};

/// A block's own cells that have a source.
pub struct Fed {
    /// Each one's bed and [`source`](super::memory::source), by its row and column in the tile.
    pub cells: BTreeMap<(usize, usize), (f32, u32)>,
    /// Their places among all such cells.
    pub places: Range<usize>,
}

impl Fed {
    /// The cells of other blocks have the places before `first`.
    pub fn new(block: &Block, ground: Ground<'_>, boundary: &Boundary, first: usize) -> Self {
        let poured = boundary.inflows.all().map(|(row, fed)| {
            let enters = ENTERS.into_iter().zip(fed.inlet.enters).filter(|it| it.1).map(|it| it.0).sum::<u32>();
            (row, fed.col, IS_POURED | enters | fed.inlet.slant.map_or(0, |(layer, _)| IS_SLANTED[layer]))
        });
        let all = poured.chain(boundary.levels.all().map(|(row, held)| (row, held.col, IS_HELD)));
        let mut cells = BTreeMap::new();
        for (row, col, flag) in all.filter(|&(row, col, _)| ground::owns(block, row, col)) {
            let place = (first + cells.len()) as u32;
            cells.entry((row, col)).or_insert((ground.bed[row * block.stride + col], place)).1 |= flag;
        }
        Self { places: first..first + cells.len(), cells }
    }

    /// The bed of one of those cells, and its place in the block.
    fn find(&self, row: usize, col: usize) -> Option<(f32, usize)> {
        let &(bed, source) = self.cells.get(&(row, col))?;
        Some((bed, (source & PLACE) as usize - self.places.start))
    }

    /// What they are given in a cycle. The inflows count as `moved`.
    pub fn given(&self, model: &Model, work: &Work<'_>, moved: &mut Moved) -> Vec<Given> {
        let (sources, mut given) = (Sources::new(model, work), vec![[[0.0; 2]; CYCLE]; self.cells.len()]);
        let mut added = vec![0.0; work.block.stride];
        for row in ground::own_rows(&work.block).filter(|&row| !work.boundary.inflows.row(row).is_empty()) {
            for (at, step) in work.steps.clone().enumerate() {
                added.fill(0.0);
                sources.pour(step, row, &mut added, moved);
                for fed in work.boundary.inflows.row(row) {
                    let Some((_, place)) = self.find(row, fed.col) else { continue };
                    given[place][at] = [added[fed.col], fed.inlet.slant.map_or(given[place][at][1], |it| it.1)];
                }
            }
        }
        for (row, held) in work.boundary.levels.all() {
            let Some((bed, place)) = self.find(row, held.col) else { continue };
            work.steps.clone().zip(&mut given[place]).for_each(|(step, it)| it[1] = sources.depth(held, step, bed));
        }
        given
    }

    /// Counts what they have let in and out during it, given what the card found.
    pub fn count(&self, model: &Model, work: &Work<'_>, found: &[Unheld], moved: &mut Moved, passed: &mut [Depths]) {
        let (given, sources) = (self.given(model, work, moved), Sources::new(model, work));
        for (row, held) in work.boundary.levels.all() {
            let Some((_, place)) = self.find(row, held.col) else { continue };
            for ((step, [old, change]), [_, imposed]) in work.steps.clone().zip(found[place]).zip(given[place]) {
                sources.count(held, step, (imposed, f64::from(old) + f64::from(change)), (moved, passed, &mut []));
            }
        }
    }
}

/// A cell's source, given its patch's kind.
pub fn of_cell(s: &Scope, cell: Word, kind: Word) -> Option<Word> {
    let plane = s.features.sources?;
    Some(kind.has(kind::IS_LIMITED).then_or([Word::of(0)], || [s.read(plane, cell).bits()])[0])
}

/// Applies it in the step that has just ended, in which rain and a `net` flux came to an `old` depth. Returns the depth from which
/// the cell catches up, its steps for that, and what is added to it.
pub fn apply(s: &Scope, source: Word, [old, steps, net, rain]: [One; 4]) -> [One; 3] {
    floats(source.ne(0).then_or([old, steps, old.all(0.0)].map(One::bits), || {
        let at = (source & PLACE) * CYCLE as u32 + s.step - 1;
        let ([added, imposed], is_held) = (floats(array!(given).at(at, 2).read()), when(source.has(IS_HELD)));
        array!(unheld).at(at, 2).store([old, net + (rain + added)].map(One::bits));
        [is_held.select(imposed, old), is_held.select(0.0, steps), is_held.select(0.0, added)].map(One::bits)
    }))
}

/// The sources before and after a cell's two faces. What they do mirrors the CPU's `held`, `sources::enter` and `Hooks::limit`.
#[derive(Clone, Copy)]
pub struct Beside {
    are_some: Mask,
    sources: [Two; 2],
}

impl Beside {
    pub fn new(s: &Scope, spot: &Spot, patch: Word, kind: Word) -> Option<Self> {
        let (plane, are_some) = (s.features.sources?, kind.has(kind::IS_LIMITED));
        let read = || [(1, 1), (1, 2), (2, 1)].map(|way| s.read(plane, spot.number(patch, way)).bits());
        let [own, east, south] = floats(are_some.then_or([Word::of(0); 3], read));
        Some(Self { are_some, sources: [own.and(own), east.and(south)] })
    }

    fn upwind(&self, velocity: Two) -> Two {
        velocity.over(0.0).select(self.sources[0], self.sources[1])
    }

    fn held(&self) -> [Flags<Gpu, 2>; 2] {
        self.sources.map(|source| source.has_mark(IS_HELD))
    }

    pub fn hold(&self, own: Two, advected: Advected<Gpu, 2>) -> Advected<Gpu, 2> {
        reservoir::unadvected(self.held(), own, advected)
    }

    /// It needs what [`Along::new`] and [`reservoir::drawn`] do.
    pub fn draw(
        &self,
        s: &Scope,
        (faces, own): (Driven<Gpu, 2>, Two),
        (depths, crosswise): ([Two; 2], [[[Two; 2]; 2]; 2]),
        kick: (&Kick, Two),
    ) -> Driven<Gpu, 2> {
        let both = |faces: Driven<Gpu, 2>| kept([faces.velocity, faces.most2]);
        let new = floats(self.are_some.then_or(both(faces), || {
            let along = Along::new(&s.constants, (self.held(), depths), crosswise);
            both(reservoir::drawn(
                &s.constants,
                (reservoir::draws(self.held(), faces.velocity), faces),
                (own, along),
                kick,
            ))
        }));
        Driven { velocity: new[0].and(new[2]), most2: new[1].and(new[3]), ..faces }
    }

    /// It needs the faces' `own` velocities, those `across` them, and those `in_line`.
    pub fn enter(&self, faces: Driven<Gpu, 2>, [own, across]: [Two; 2], in_line: [Two; 2]) -> Driven<Gpu, 2> {
        let velocity = found_if(self.are_some, faces.velocity, || {
            let (source, is_forward) = (self.upwind(faces.velocity), faces.velocity.over(0.0));
            let gained = is_forward.select(in_line[0], -in_line[1]) - own.abs();
            let [east, south] =
                [0, 1].map(|layer| source.nth(layer).has_mark(ENTERS[layer]).select(gained.nth(layer), 0.0));
            let gains = east.and(south).over(0.0) & faces.velocity.abs().over(0.0);
            gains.select(faces.velocity + gained.copysign(faces.velocity), faces.velocity)
        });
        let source = self.sources[0].nth(0).bits();
        let turned = found_if(source.has(IS_SLANTED[0] | IS_SLANTED[1]), own.all(0.0), || {
            let [_, slant] = floats(array!(given).at((source & PLACE) * CYCLE as u32, 2).read());
            let [east, south] = IS_SLANTED.map(|flag| when(source.has(flag)).select(slant, 0.0));
            across * east.and(south)
        });
        let is_supercritical = (across * across + turned * turned).over(faces.depth * GRAVITY as f32);
        let is_turned = is_supercritical & (turned * velocity).over(0.0);
        Driven {
            velocity: is_turned.select(turned, velocity),
            most2: is_turned.select(f32::INFINITY, faces.most2),
            ..faces
        }
    }

    /// It needs the velocities `in_line`, and the `beds`.
    pub fn limit(&self, s: &Scope, faces: Driven<Gpu, 2>, in_line: [Two; 2], beds: [Two; 2]) -> Driven<Gpu, 2> {
        let most2 = found_if(self.are_some, faces.most2, || {
            let (source, is_forward) = (self.upwind(faces.velocity), faces.velocity.over(0.0));
            let (behind, fall) = (is_forward.select(in_line[0], -in_line[1]).max(0.0), beds[0] - beds[1]);
            let head = behind * behind * (0.5 / GRAVITY) as f32 + is_forward.select(fall, -fall).max(0.0);
            let most2 = faces.most2.min(momentum::critical2(&s.constants, faces.depth + head));
            (source.has_mark(IS_POURED) & faces.depth.over(0.0)).select(most2, faces.most2)
        });
        Driven { most2, ..faces }
    }
}
