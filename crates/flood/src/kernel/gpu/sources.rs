//! Inflows and levels. The host finds what they give each cell in each step, and counts that, with [the CPU's code](Sources).

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline::grid::Block;
use ledgerline_gpu::ptx::{Mask, Word};

use super::memory::source::{IS_HELD, IS_POURED, PLACE};
use super::memory::{Given, Unheld, kind};
use super::momentum::{self, Advected, Driven, Flows};
use super::patches::{Gpu, One, Scope, Spot, Two, floats, found_if, when};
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
        let poured = boundary.inflows.all().map(|(row, fed)| (row, fed.col, IS_POURED));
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
                    self.find(row, fed.col).into_iter().for_each(|(_, place)| given[place][at][0] = added[fed.col]);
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

/// The sources before and after a cell's two faces. What they do mirrors the CPU's `hold`, `limit_held` and `Hooks::limit`.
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

    pub fn hold(&self, flows: &Flows<Gpu, 2>, advected: Advected<Gpu, 2>) -> Advected<Gpu, 2> {
        let is_held = self.upwind(flows.own).has_mark(IS_HELD);
        Advected { brought: is_held.select(-flows.own * flows.own_flux.abs(), advected.brought), ..advected }
    }

    /// It needs the velocities `in_line`, and the `beds`.
    pub fn limit(&self, s: &Scope, faces: Driven<Gpu, 2>, in_line: [Two; 2], beds: [Two; 2]) -> Driven<Gpu, 2> {
        let most2 = found_if(self.are_some, faces.most2, || {
            let (source, is_forward) = (self.upwind(faces.velocity), faces.velocity.over(0.0));
            let at_most = |most2: Two, energy| most2.min(momentum::critical2(&s.constants, energy));
            let most2 = source.has_mark(IS_HELD).select(at_most(faces.most2, faces.depth), faces.most2);
            let (behind, fall) = (is_forward.select(in_line[0], -in_line[1]).max(0.0), beds[0] - beds[1]);
            let head = behind * behind * (0.5 / GRAVITY) as f32 + is_forward.select(fall, -fall).max(0.0);
            (source.has_mark(IS_POURED) & faces.depth.over(0.0)).select(at_most(most2, faces.depth + head), most2)
        });
        Driven { most2, ..faces }
    }
}
