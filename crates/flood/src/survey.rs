//! Gathering the blocks' tallies into one small tile that every node reads.
//!
//! A subtree's tile lists only its own blocks, and the root alone has a byte for every block.

use std::sync::Arc;

use ledgerline::grid::Layout;
use ledgerline::{Flow, Result, Tile};
use ledgerline_flood_io::Window;

use crate::Model;
use crate::clock::LONG_BATCH;
use crate::kernel::SIDE;
use crate::tally::Tally;
use crate::tree::{Children, Tree};

/// Water can cross this many cells in two long batches.
const FURTHEST: usize = 2 * LONG_BATCH;
/// The mark of a block that has water, or lies beside some. It is one less for each patch between them, down to 1.
const WET: u8 = 1 + (FURTHEST / SIDE) as u8;
const LOAD_STEPS: f64 = (u8::MAX - WET) as f64;
const TALLY_WORDS: usize = size_of::<Tally>() / size_of::<u64>();

/// The state of the whole flood at one time.
#[derive(Clone)]
pub struct Survey {
    /// That time.
    pub time_s: f64,
    /// All the blocks' figures, merged.
    pub tally: Tally,
    /// Whether the blocks' last tasks had fewer steps than a cycle.
    pub follows_short_tasks: bool,
    /// For each block, [`WET`] plus its load in [`LOAD_STEPS`], or less if it has had no water.
    marks: Vec<u8>,
    /// The least mark of a block that water can reach within two usual batches.
    near: u8,
}

impl Survey {
    /// The blocks that water can reach within two usual batches, each with the share of it that is being computed.
    pub fn near(&self) -> impl Iterator<Item = (usize, f64)> {
        let near = self.marks.iter().enumerate().filter(|&(_, &mark)| mark >= self.near);
        near.map(|(block, mark)| (block, f64::from(mark.saturating_sub(WET)) / LOAD_STEPS))
    }

    /// The cells between a block and the nearest water so far, in whole patches, unless two long batches can't cross them.
    pub fn gap(&self, block: usize) -> Option<usize> {
        Some(self.marks[block]).filter(|&mark| mark > 0).map(|mark| usize::from(WET.saturating_sub(mark)) * SIDE)
    }

    /// Counts a block among those that are [near](Self::near).
    pub fn bring_near(&mut self, block: usize) {
        self.marks[block] = self.marks[block].max(self.near);
    }
}

/// The mark of a block that is so many cells from water, which are at most [`FURTHEST`].
fn mark(gap: usize) -> u8 {
    WET - (gap / SIDE) as u8
}

/// A survey whose tasks are in the list.
#[derive(Clone, Copy)]
pub struct Pending {
    time_s: f64,
    tile: Tile<u64>,
    /// As in [`Survey`].
    near: u8,
    /// Likewise.
    pub follows_short_tasks: bool,
}

impl Pending {
    /// Waits for the survey.
    pub fn read(&self, flow: &mut Flow) -> Result<Survey> {
        Ok(self.survey(&mut flow.read(self.tile)?))
    }

    fn survey(&self, words: &mut [u64]) -> Survey {
        let (tally, marks) = split(words);
        let Self { time_s, near, follows_short_tasks, .. } = *self;
        Survey { time_s, tally: *tally, follows_short_tasks, marks: bytemuck::cast_slice(marks).to_vec(), near }
    }
}

/// The blocks that water in `wet` can reach before a survey that is taken now has had its effect. Water moves by at
/// most one cell in a step.
pub fn blocks_near(model: &Model, wet: Window) -> impl Iterator<Item = usize> + use<> {
    blocks_over(model.settings.layout, wet.grown(2 * model.settings.steps_per_batch + 1))
}

/// The same if batches are long.
pub fn blocks_far(model: &Model, wet: Window) -> impl Iterator<Item = usize> + use<> {
    blocks_over(model.settings.layout, wet.grown(FURTHEST + 1))
}

/// The blocks that have any of a window's cells.
pub fn blocks_over(layout: Layout, window: Window) -> impl Iterator<Item = usize> + use<> {
    let (Layout { cells, block, .. }, across) = (layout, layout.counts().1);
    let reach = window.overlap(Window::new(0, 0, cells.0, cells.1));
    let blocks =
        |cells: std::ops::Range<isize>, side: usize| cells.start as usize / side..(cells.end as usize).div_ceil(side);
    reach.into_iter().flat_map(move |reach| {
        blocks(reach.row_range(), block.0)
            .flat_map(move |row| blocks(reach.col_range(), block.1).map(move |col| row * across + col))
    })
}

/// A block that has had water: the row, column, rows and columns of [its rectangle](Tally::reached), and its byte of
/// [`Survey::marks`]. A list of them ends at the first whose byte is 0.
type Spot = [u32; 5];

/// The tiles of the surveys. Each begins with a tally. In the root the bytes of [`Survey::marks`] follow, and in the others a list
/// of [`Spot`]s.
pub struct Surveyor {
    name: &'static str,
    model: Arc<Model>,
    tree: Tree,
    /// Two, used in turn, since one survey is read after the next has been added.
    roots: [Option<Tile<u64>>; 2],
    surveys: usize,
}

impl Surveyor {
    /// One whose tiles' names start with `name`.
    pub fn new(name: &'static str, model: &Arc<Model>) -> Self {
        let tree = Tree::new(name, model.settings.layout.blocks().len());
        Self { name, model: Arc::clone(model), tree, roots: [None; 2], surveys: 0 }
    }

    /// Adds the tasks that merge the blocks' tallies. There is at least one block, and blocks are only ever appended.
    pub fn gather(&mut self, flow: &mut Flow, tallies: &[Tile<Tally>], time_s: f64) -> Pending {
        let len = |blocks| words(blocks * size_of::<Spot>());
        let children = self.tree.climb(flow, tallies, len, |children, words| merge(None, children, words));
        let (turn, model) = (self.surveys % 2, Arc::clone(&self.model));
        let tile = *self.roots[turn].get_or_insert_with(|| {
            let group = flow.group(tallies[0]);
            flow.tile(&format!("{} {turn}", self.name), words(model.settings.layout.blocks().len()), group)
        });
        flow.task("whole survey", (children, tile.write()), move |(children, words)| {
            merge(Some(&model), children, words);
        });
        self.surveys += 1;
        Pending { time_s, tile, near: mark(2 * self.model.settings.steps_per_batch), follows_short_tasks: false }
    }
}

/// The length of a tile that has so many bytes after its tally.
fn words(bytes: usize) -> usize {
    TALLY_WORDS + bytes.div_ceil(size_of::<u64>())
}

fn split(words: &mut [u64]) -> (&mut Tally, &mut [u64]) {
    let (tally, rest) = words.split_at_mut(TALLY_WORDS);
    (&mut bytemuck::cast_slice_mut(tally)[0], rest)
}

fn spot(tally: &Tally) -> Option<Spot> {
    let (wet, mark) = (tally.reached()?, WET + (tally.load * LOAD_STEPS) as u8);
    Some([wet.row as u32, wet.col as u32, wet.rows as u32, wet.cols as u32, mark.into()])
}

fn spots(list: &[u64]) -> impl Iterator<Item = Spot> {
    bytemuck::cast_slice(list).as_chunks().0.iter().copied().take_while(|&[.., mark]: &Spot| mark > 0)
}

/// Fills a join's tile of zeros from its blocks or its subtrees. Only the root is given the model.
fn merge(root_of: Option<&Model>, (blocks, subtrees): Children<Tally>, words: &mut [u64]) {
    let blocks = blocks.into_iter().flatten().map(|block| &block[0]);
    let subtrees = subtrees.into_iter().flatten().map(|words| words.split_at(TALLY_WORDS));
    let (total, rest) = split(words);
    let tallies = subtrees.clone().map(|(tally, _)| &bytemuck::cast_slice(tally)[0]);
    blocks.clone().chain(tallies).for_each(|tally| total.merge(tally));
    let spots = blocks.filter_map(spot).chain(subtrees.flat_map(|(_, list)| spots(list)));
    let Some(model) = root_of else {
        let list = bytemuck::cast_slice_mut(rest).as_chunks_mut().0;
        return spots.enumerate().for_each(|(place, spot)| list[place] = spot);
    };
    let (marks, layout): (&mut [u8], _) = (bytemuck::cast_slice_mut(rest), model.settings.layout);
    for spot in spots {
        let [row, col, rows, cols, own] = spot.map(|number| number as usize);
        for block in blocks_far(model, Window::new(row, col, rows, cols)).map(|index| layout.nth(index)) {
            let gap = |(a, a_len): (usize, usize), (b, b_len)| {
                a.saturating_sub(b + b_len).max(usize::saturating_sub(b, a + a_len))
            };
            let gap = gap((row, rows), (block.row, block.rows)).max(gap((col, cols), (block.col, block.cols)));
            marks[block.index] = marks[block.index].max(mark(gap));
        }
        marks[layout.holding(row, col).index] = own as u8;
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_flood_io::{Grid, Raster, Scenario};

    use super::*;

    #[test]
    fn a_growing_tree_finds_the_blocks_near_water_and_takes_the_same_room_for_each_block() {
        let mut scenario = Scenario::new(Raster::from_fn(Grid::new(70 * 32, 70 * 32, 1.0), |_| 0.0), 1.0);
        scenario.solver.block = Some(32);
        let (model, flow) = (Arc::new(Model::new(scenario).unwrap()), &mut Flow::sequential(None));
        let (layout, mut surveyor, mut tallies) = (model.settings.layout, Surveyor::new("survey", &model), Vec::new());
        let blocks = layout.blocks().len();
        let mut near = std::collections::BTreeMap::new();
        for awake in [1, 16, 17, 256, 257, 300, 4097, blocks] {
            // Blocks wake all over the grid, and few of them have water.
            for place in tallies.len()..awake {
                let (block, mut tally) = (layout.nth(place * 1013 % blocks), <Tally as bytemuck::Zeroable>::zeroed());
                tally.cell_updates = 1;
                if place % 37 < 2 {
                    (tally.wet, tally.load) = ([block.row as i64 + 28, block.col as i64, 4, 8], 0.5);
                    blocks_near(&model, tally.wet().unwrap()).for_each(|block| _ = near.entry(block).or_insert(0.0));
                    near.insert(block.index, 0.5);
                }
                tallies.push(flow.tile_with("tally", 1, 0, move |tile: &mut [Tally]| tile[0] = tally));
            }
            let survey = surveyor.gather(flow, &tallies, 0.0).read(flow).unwrap();
            assert!(survey.near().eq(near.clone()) && survey.tally.cell_updates == awake as u64, "with {awake} blocks");
        }
        for level in &surveyor.tree.levels {
            let bytes: usize = level.iter().map(|tile| 8 * (tile.len() - TALLY_WORDS)).sum();
            assert_eq!(bytes, blocks * size_of::<Spot>());
        }
    }
}
