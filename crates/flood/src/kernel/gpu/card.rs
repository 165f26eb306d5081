//! A flood's room on a card, and the blocks that are there.

use std::ops::Range;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable, cast_slice};
use ledgerline::grid::Block;
use ledgerline_gpu::{Error, Queue, Result};

use super::launches::{Kernel, Shape};
use super::memory::{Arguments, CELL_M2, Counts, Features, Given, Site, Totals, Trace, Unheld, kind, state};
use super::openings::site;
use super::sources::Fed;
use super::transfers::{MOST_JOBS, Part};
use crate::Model;
use crate::boundary::Boundary;
use crate::edges::Law;
use crate::ground::{self, Ground, OUTSIDE};
use crate::kernel::cols::Cols;
use crate::kernel::vector::{CELLS, Cells};
use crate::kernel::walls::{Reaches, Walls};
use crate::kernel::{SIDE, records, sheet};

/// The kernels number a patch's flows with 31 bits.
const MOST_PATCHES: usize = (1 << 26) - (1 << 20);
/// A breach changes the lines of the walls up to this far from its notch.
const WALLS_REACH: usize = ground::walls::MARGIN;

/// Whether the card can compute a block. The others have a structure in their tile, or a cell that two levels hold.
pub fn takes(model: &Model, block: &Block, boundary: &Boundary) -> bool {
    let Boundary { fed, levels, culverts, pumps, sections, weirs, openings, .. } = boundary;
    let near = ground::own_window(block).grown(block.halo + WALLS_REACH);
    let is_near = |[row, col]: [isize; 2]| near.row_range().contains(&row) && near.col_range().contains(&col);
    (culverts.is_empty() && pumps.is_empty() && sections.is_empty() && weirs.is_empty())
        && fed.items().iter().filter(|(_, is_held)| *is_held).count() == levels.len()
        && levels.items().iter().all(|held| held.counted.is_empty())
        && !openings.items().iter().any(|opening| matches!(opening.law, Law::Rated { .. }))
        && !model.scenario.breaches().flat_map(|breach| &breach.bank).any(|cut| is_near(cut.cell))
}

/// A block that the card computes.
pub struct Own {
    pub block: Block,
    /// Its place among all that have been added.
    pub place: usize,
    /// The places of its openings among the sites, and of its gauges.
    pub sites: Range<usize>,
    pub gauges: Range<usize>,
}

/// One flood's grid. Blocks that have not been added are outside the terrain.
pub struct Card {
    pub(super) queue: Queue,
    pub(super) features: Features,
    pub(super) arguments: Arguments,
    pub(super) shape: Shape,
    /// The floats that can be staged at once.
    pub(super) room: usize,
    pub(super) own: Vec<Own>,
    /// For each site, the side of the terrain and the place in the block's tile of passed water that it counts for.
    pub(super) outlets: Vec<Option<(usize, usize)>>,
    /// One for each block that has been added.
    pub(super) fed: Vec<Fed>,
    kinds: Vec<u32>,
    walls: Vec<[Cells; Reaches::VALUES]>,
    sites: Vec<Site>,
    gauges: Vec<u32>,
}

impl Card {
    /// It has no blocks yet. The `queue` has the flood's [kernels](super::source).
    pub fn new(model: &Model, mut queue: Queue) -> Result<Self> {
        let (features, layout) = (Features::of(model), model.settings.layout);
        let [down, across] = <[usize; 2]>::from(layout.cells).map(|cells| cells.div_ceil(SIDE) + 2);
        let (patches, cells) = (down * across, down * across * CELLS);
        if patches > MOST_PATCHES {
            return Err(Error::Full);
        }
        let (room, mut end) = (Part::room(features, layout), 0);
        let mut take = |words: usize| {
            let start = end;
            end = (start + 4 * words as u64).next_multiple_of(256);
            start
        };
        // Planning reads a few rows of states beyond both ends.
        let slack = 8 * across + 64;
        let mut at = Arguments {
            task: take(CELL_M2 / 4 + 2),
            planes: take(features.planes * cells),
            flows: take(8 * cells),
            cells: take(4 * cells),
            notes: take(4 * cells),
            taken: take(if features.soaks { cells } else { 0 }),
            times: take(if features.lines.are_timed() { 2 * cells } else { 0 }),
            arrivals: take(cells),
            tangents: take(8 * cells),
            states: take(patches + 2 * slack) + 4 * slack as u64,
            old_states: take(patches + 2 * slack) + 4 * slack as u64,
            kinds: take(patches),
            marks: take(patches),
            due: take(4 * patches),
            touched: take(4 * patches),
            jobs: take(8 * MOST_JOBS),
            staged: take(room),
            across: across as u32,
            down: down as u32,
            patches: patches as u32,
            ..Zeroable::zeroed()
        };
        let start = queue.allocate(end as usize)?;
        let Arguments { task, planes, flows, cells: c, notes, taken, times, arrivals, tangents, .. } = &mut at;
        [task, planes, flows, c, notes, taken, times, arrivals, tangents].into_iter().for_each(|it| *it += start);
        let Arguments { states, old_states, kinds, marks, due, touched, jobs, staged, .. } = &mut at;
        [states, old_states, kinds, marks, due, touched, jobs, staged].into_iter().for_each(|it| *it += start);

        for plane in 0..features.planes {
            let value = if plane == features.bed { OUTSIDE } else { f32::from(Some(plane) == features.n2) };
            queue.fill(at.planes + (4 * plane * cells) as u64, cells, value.to_bits())?;
        }
        for states in [at.states, at.old_states] {
            queue.fill(states - 4 * slack as u64, patches + 2 * slack, state::BLANK)?;
        }
        queue.fill(at.marks, patches, 0)?;
        queue.upload(at.task + CELL_M2 as u64, &model.cell_m2().to_le_bytes())?;
        let (shape, kinds) = (Shape::new(model, |kernel| queue.groups(kernel)), vec![0; patches]);
        let (own, outlets, fed, walls, sites, gauges) = Default::default();
        Ok(Self { queue, features, arguments: at, shape, room, own, outlets, fed, kinds, walls, sites, gauges })
    }

    /// The number of the patch in a row and column of a block's tile.
    pub(super) fn patch(&self, block: &Block, row: usize, col: usize) -> usize {
        let place = |first: usize, at: usize| first / SIDE + at + 1 - block.halo / SIDE;
        place(block.row, row) * self.arguments.across as usize + place(block.col, col)
    }

    /// Whether it computes any block.
    pub fn has_work(&self) -> bool {
        !self.own.is_empty()
    }

    /// Gives it the ground of some more blocks. It computes those that it [`takes`], in the order in which they come.
    pub fn add(&mut self, model: &Model, blocks: &[(Block, Ground<'_>, Arc<Walls>)]) -> Result<()> {
        for (block, ground, walls) in blocks {
            let boundary = model.boundary(block, *ground);
            let (is_own, first_site, first_gauge) =
                (takes(model, block, boundary), self.sites.len(), self.gauges.len());
            for (row, col) in patches(block).0.flat_map(|row| patches(block).1.map(move |col| (row, col))) {
                let reaches = walls.at(row, col).map(|reaches| self.walls.push(reaches.values()));
                let near = if walls.near(row).has(col) { kind::IS_NEAR_WALLS } else { 0 };
                let place = reaches.map_or(0, |()| self.walls.len() as u32) << kind::WALLS;
                let patch = self.patch(block, row, col);
                self.kinds[patch] |= place | near | if is_own { kind::IS_OWN } else { 0 };
            }
            let cell = |row, col| (self.patch(block, row / SIDE, col / SIDE) * CELLS + sheet::place(row, col)) as u32;
            let openings = boundary.openings.all().filter(|&(row, opening)| ground::owns(block, row, opening.col));
            let sites = openings
                .filter_map(|(row, it)| Some((site(it, row, cell)?, it.passed.map(|at| (it.side as usize, at)))));
            let (sites, outlets): (Vec<_>, Vec<_>) = sites.unzip();
            let gauges = Vec::from_iter(boundary.gauges.all().filter(|_| is_own).map(|(row, it)| cell(row, it.col)));
            sites.iter().for_each(|site: &Site| self.kinds[site.cells[0] as usize / CELLS] |= kind::IS_OPENED);
            self.sites.extend(sites);
            self.outlets.extend(outlets);
            gauges.iter().for_each(|&cell| self.kinds[cell as usize / CELLS] |= kind::IS_GAUGED);
            self.gauges.extend(gauges);
            let (sites, gauges) = (first_site..self.sites.len(), first_gauge..self.gauges.len());
            self.own.extend(is_own.then_some(Own { block: *block, place: self.fed.len(), sites, gauges }));
            self.feed(block, Fed::new(block, *ground, boundary, self.fed_len()))?;
        }
        let parts = blocks.iter().flat_map(|(block, ground, _)| Part::of_ground(self.features, block, *ground));
        self.put(Vec::from_iter(parts))?;
        self.upload_tables()
    }

    /// How many cells have a source.
    pub(super) fn fed_len(&self) -> usize {
        self.fed.last().map_or(0, |fed| fed.places.end)
    }

    fn feed(&mut self, block: &Block, fed: Fed) -> Result<()> {
        if let Some(plane) = self.features.sources.filter(|_| !fed.cells.is_empty()) {
            let mut sources = vec![0.0; ground::window(block).cells()];
            for (&(row, col), &(_, source)) in &fed.cells {
                sources[row * block.stride + col] = f32::from_bits(source);
                for (up, left, flags) in [(0, 0, kind::IS_FED), (0, 1, 0), (1, 0, 0), (1, 1, 0)] {
                    let patch = self.patch(block, (row - up) / SIDE, (col - left) / SIDE);
                    self.kinds[patch] |= flags | kind::IS_LIMITED;
                }
            }
            self.put(vec![Part::of_inputs(block, &sources, plane..plane + 1)])?;
        }
        self.fed.push(fed);
        Ok(())
    }

    fn upload_tables(&mut self) -> Result<()> {
        fn table<T: Pod>(queue: &mut Queue, address: &mut u64, items: &[T], more_bytes: usize) -> Result<()> {
            if *address != 0 {
                queue.free(*address)?;
            }
            *address = queue.allocate(size_of_val(items) + more_bytes)?;
            queue.upload(*address, cast_slice(items))
        }
        let blocks = Vec::from_iter(self.own.iter().map(|Own { block, .. }| {
            let (rows, cols) = patches(block);
            [self.patch(block, rows.start, cols.start), rows.len(), cols.len(), 0].map(|it| it as u32)
        }));
        let fed = self.fed_len();
        let Self { queue, arguments: at, sites, gauges, .. } = self;
        queue.upload(at.kinds, cast_slice(&self.kinds))?;
        table(queue, &mut at.walls, &self.walls, 0)?;
        table(queue, &mut at.sites, sites, 0)?;
        table(queue, &mut at.gauges, gauges, 0)?;
        table(queue, &mut at.blocks, &blocks, 0)?;
        table::<u8>(queue, &mut at.opens, &[], 16 * sites.len())?;
        table::<u8>(queue, &mut at.given, &[], size_of::<Given>() * fed)?;
        let sizes = [
            size_of::<Totals>(),
            size_of::<Counts>() * blocks.len(),
            8 * sites.len(),
            size_of::<Unheld>() * fed,
            size_of::<Trace>() * gauges.len(),
        ];
        table::<u8>(queue, &mut at.totals, &[], sizes.iter().sum())?;
        at.counts = at.totals + sizes[0] as u64;
        at.left = at.counts + sizes[1] as u64;
        at.unheld = at.left + sizes[2] as u64;
        at.traces = at.unheld + sizes[3] as u64;
        [at.sites_len, at.gauges_len, at.blocks_len] = [sites.len(), gauges.len(), blocks.len()].map(|len| len as u32);
        self.shape.has_walls = !self.walls.is_empty();
        Ok(())
    }

    /// The size of a cycle's results.
    pub(super) fn result_bytes(&self) -> usize {
        (self.arguments.traces - self.arguments.totals) as usize + size_of::<Trace>() * self.gauges.len()
    }

    pub(super) fn launch(&mut self, kernel: Kernel) -> Result<()> {
        self.shape.launch(kernel, &self.arguments).map_or(Ok(()), |launch| self.queue.launch(&launch))
    }

    fn marks(&mut self) -> Result<Vec<u32>> {
        let bytes = 4 * self.kinds.len();
        self.queue.fetch(0, self.arguments.marks, bytes)?;
        Ok(cast_slice(self.queue.slot(0, bytes)?).to_vec())
    }

    /// Takes from some blocks' records which of their patches rest.
    pub fn put_resting(&mut self, blocks: &[(Block, &[f32])]) -> Result<()> {
        let mut marks = self.marks()?;
        for (block, records) in blocks {
            for (row, band) in patches(block).0.zip(records.chunks(SIDE * self.features.lines.pitch(block))) {
                for col in patches(block).1 {
                    marks[self.patch(block, row, col)] = u32::from(records::resting(band).has(col));
                }
            }
        }
        self.queue.upload(self.arguments.marks, cast_slice(&marks))
    }

    /// Notes that in their records.
    pub fn get_resting(&mut self, blocks: Vec<(Block, &mut [f32])>) -> Result<()> {
        let marks = self.marks()?;
        for (block, records) in blocks {
            for (row, band) in patches(&block).0.zip(records.chunks_mut(SIDE * self.features.lines.pitch(&block))) {
                let mut resting = Cols::default();
                let rests = |&col: &usize| marks[self.patch(&block, row, col)] & super::memory::mark::RESTS != 0;
                patches(&block).1.filter(rests).for_each(|col| resting.add(col));
                records::set_resting(band, resting);
            }
        }
        Ok(())
    }
}

/// The rows and columns of a block's own patches in its tile.
pub fn patches(block: &Block) -> (Range<usize>, Range<usize>) {
    let of = |cells: Range<usize>| cells.start / SIDE..cells.end.div_ceil(SIDE);
    (of(ground::own_rows(block)), of(ground::own_cols(block)))
}
