//! Copying between a block's tiles and the card's planes. The host only moves whole lines, and the card makes patches of them.

use std::ops::{Deref, Range};

use bytemuck::{bytes_of, cast_slice, cast_slice_mut};
use ledgerline::grid::{Block, Layout};
use ledgerline_flood_io::Window;
use ledgerline_gpu::ptx::THREADS;
use ledgerline_gpu::{Launch, Result};

use super::card::Card;
use super::launches::Kernel;
use super::memory::{Features, Job};
use crate::gpu::each_at_once;
use crate::ground::{self, Ground};
use crate::kernel::{SIDE, soil};

/// The most rectangles that are copied at once.
pub const MOST_JOBS: usize = 1024;
/// And the floats, unless one block has more.
const MOST_FLOATS: usize = 8 << 20;
/// Two slots take turns, so the host fills or empties one while the other crosses the bus.
const SLOTS: [usize; 2] = [2, 3];

/// A rectangle of cells in some planes that follow one another, and where a tile has them.
pub struct Part<T> {
    tile: T,
    planes: Range<usize>,
    cells: Window,
    /// Its first value in the tile, and the distances to the next plane and to the next row.
    first: usize,
    steps: [usize; 2],
}

impl<T: Deref<Target = [f32]>> Part<T> {
    fn of_own(tile: T, planes: Range<usize>, block: &Block, first: usize, steps: [usize; 2]) -> Self {
        Self { tile, planes, cells: ground::own_window(block), first, steps }
    }

    /// A block's own water.
    pub fn of_water(block: &Block, tile: T) -> Self {
        Self::of_own(tile, 0..block.layers, block, block.at(0, 0, 0), [block.stride, block.pitch()])
    }

    /// With its halo, as far as that is on the grid.
    pub fn with_halo(layout: Layout, block: &Block, tile: T) -> Self {
        let grid = Window::new(0, 0, layout.cells.0, layout.cells.1);
        let cells = ground::own_window(block).grown(block.halo).overlap(grid).expect("a block is on the grid");
        let first = block.at(0, cells.row - block.row as isize, cells.col - block.col as isize);
        Self { cells, first, ..Self::of_water(block, tile) }
    }

    fn len(&self) -> usize {
        self.planes.len() * self.cells.cells()
    }

    /// Where the tile has its lines, in the order in which they are staged.
    fn lines(&self) -> impl Iterator<Item = Range<usize>> + use<T> {
        let (&Self { first, steps, .. }, Window { rows, cols, .. }) = (self, self.cells);
        let starts =
            (0..self.planes.len()).flat_map(move |at| (0..rows).map(move |row| first + at * steps[0] + row * steps[1]));
        starts.map(move |start| start..start + cols)
    }
}

impl<'a> Part<&'a [f32]> {
    /// How many floats the card needs room for.
    pub(super) fn room(features: Features, Layout { cells, block, halo, .. }: Layout) -> usize {
        let largest = features.planes * (block.0 + 2 * halo) * (block.1 + 2 * halo);
        (features.planes * cells.0 * cells.1).min(MOST_FLOATS).max(largest)
    }

    pub(super) fn of_inputs(block: &Block, tile: &'a [f32], planes: Range<usize>) -> Self {
        Self::of_own(
            tile,
            planes,
            block,
            block.halo * (block.stride + 1),
            [ground::window(block).cells(), block.stride],
        )
    }

    pub(super) fn of_ground(features: Features, block: &Block, ground: Ground<'a>) -> impl Iterator<Item = Self> {
        let soil = features.soil_parameters.zip(features.soil).map(|(first, law)| first..first + soil::parameters(law));
        let parts = [(Some(features.bed..features.bed + 1), ground.bed), (features.n2.map(|it| it..it + 1), ground.n2)];
        parts
            .into_iter()
            .chain([(soil, ground.soil)])
            .filter_map(|(planes, tile)| Some(Self::of_inputs(block, tile, planes?)))
    }
}

impl Card {
    /// A block's records.
    pub fn records<T: Deref<Target = [f32]>>(&self, block: &Block, tile: T) -> Part<T> {
        let Features { records, bed, lines, .. } = self.features;
        Part::of_own(tile, records..bed, block, block.halo, [block.stride, lines.pitch(block)])
    }

    /// Its rates of rain, in a flood that has rasters of those.
    pub fn rain<'a>(&self, block: &Block, tile: &'a [f32]) -> Part<&'a [f32]> {
        let plane = self.features.rain.expect("the flood has rasters of rain");
        Part::of_inputs(block, tile, plane..plane + 1)
    }

    /// Cuts parts into runs that can be staged at once.
    fn runs<T: Deref<Target = [f32]>>(&self, parts: Vec<Part<T>>) -> Vec<Vec<Part<T>>> {
        let (mut runs, mut floats, mut jobs) = (Vec::<Vec<_>>::new(), 0, 0);
        for part in parts {
            (floats, jobs) = (floats + part.len(), jobs + part.planes.len());
            if runs.is_empty() || floats > self.room || jobs > MOST_JOBS {
                (floats, jobs) = (part.len(), part.planes.len());
                runs.push(Vec::new());
            }
            runs.last_mut().expect("there is one").push(part);
        }
        runs
    }

    /// Has the card copy a run between its planes and its staged floats.
    fn copy<T: Deref<Target = [f32]>>(&mut self, kernel: Kernel, run: &[Part<T>]) -> Result<()> {
        let (mut jobs, mut first) = (Vec::new(), 0);
        for (Part { cells, .. }, plane) in
            run.iter().flat_map(|part| part.planes.clone().map(move |it| (part, it as u32)))
        {
            let [row, col] = [cells.row, cells.col].map(|at| at as u32 + SIDE as u32);
            jobs.push(Job {
                row,
                col,
                cols: cells.cols as u32,
                cells: cells.cells() as u32,
                plane,
                first,
                unused: [0; 2],
            });
            first += cells.cells() as u32;
        }
        let across = (first / jobs.len() as u32).div_ceil(4 * THREADS).min(self.queue.groups(kernel as usize));
        self.queue.upload(self.arguments.jobs, cast_slice(&jobs))?;
        let (groups, arguments) = ([across, jobs.len() as u32], bytes_of(&self.arguments).into());
        self.queue.launch(&Launch { kernel: kernel as usize, groups, arguments })
    }

    /// Copies parts to the card.
    pub fn put(&mut self, parts: Vec<Part<&[f32]>>) -> Result<()> {
        for (run, slot) in self.runs(parts).into_iter().zip(SLOTS.into_iter().cycle()) {
            let bytes = bytes_of_run(&run);
            let mut staged: &mut [f32] = cast_slice_mut(self.queue.slot(slot, bytes)?);
            let each = run.iter().map(|part| (part, staged.split_off_mut(..part.len()).expect("it has room")));
            each_at_once(each, |(part, staged)| {
                staged
                    .chunks_mut(part.cells.cols)
                    .zip(part.lines())
                    .for_each(|(to, line)| to.copy_from_slice(&part.tile[line]));
            });
            self.queue.send(slot, self.arguments.staged, bytes)?;
            self.copy(Kernel::CopyIn, &run)?;
        }
        Ok(())
    }

    /// Copies them from it.
    pub fn get(&mut self, parts: Vec<Part<&mut [f32]>>) -> Result<()> {
        let mut coming = None;
        for (run, slot) in self.runs(parts).into_iter().zip(SLOTS.into_iter().cycle()) {
            self.copy(Kernel::CopyOut, &run)?;
            self.queue.fetch(slot, self.arguments.staged, bytes_of_run(&run))?;
            coming.replace((run, slot)).map_or(Ok(()), |(run, slot)| self.unpack(run, slot))?;
        }
        coming.map_or(Ok(()), |(run, slot)| self.unpack(run, slot))
    }

    fn unpack(&mut self, run: Vec<Part<&mut [f32]>>, slot: usize) -> Result<()> {
        let mut staged: &[f32] = cast_slice(self.queue.slot(slot, bytes_of_run(&run))?);
        let each = run.into_iter().map(|part| (staged.split_off(..part.len()).expect("it has been fetched"), part));
        each_at_once(each, |(staged, part)| {
            staged
                .chunks(part.cells.cols)
                .zip(part.lines())
                .for_each(|(from, line)| part.tile[line].copy_from_slice(from));
        });
        Ok(())
    }
}

fn bytes_of_run<T: Deref<Target = [f32]>>(run: &[Part<T>]) -> usize {
    size_of::<f32>() * run.iter().map(Part::len).sum::<usize>()
}
