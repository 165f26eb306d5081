//! Gathering the blocks' tallies into one small tile that every node reads.
//!
//! The tasks form a tree whose shape depends on the blocks alone, so the sums have the same bits on any number of nodes.

use ledgerline::grid::Layout;
use ledgerline::{Flow, Group, Read, Result, Tile};
use ledgerline_flood_io::Window;

use crate::Model;
use crate::settings::MOST_READ_BYTES;
use crate::tally::Tally;

const FAN_IN: usize = 32;
const LOAD_STEPS: f64 = 254.0;
const TALLY_WORDS: usize = size_of::<Tally>() / size_of::<u64>();

/// The state of the whole flood at one time.
pub struct Survey {
    /// That time.
    pub time_s: f64,
    /// All the blocks' figures, merged.
    pub tally: Tally,
    /// For each block, 0 if water can't reach it within the next two batches, and otherwise 1 plus its load in
    /// [`LOAD_STEPS`].
    near: Vec<u8>,
}

impl Survey {
    /// The share of a block that is being computed, if water can reach it within the next two batches.
    fn load(&self, block: usize) -> Option<f64> {
        Some(f64::from(self.near.get(block)?.checked_sub(1)?) / LOAD_STEPS)
    }

    /// The blocks that water can reach within the next two batches, with their loads.
    pub fn near(&self) -> impl Iterator<Item = (usize, f64)> {
        (0..self.near.len()).filter_map(|block| Some((block, self.load(block)?)))
    }
}

/// A survey whose tasks are in the list.
#[derive(Clone, Copy)]
pub struct Pending {
    time_s: f64,
    tile: Tile<u64>,
    words: usize,
}

impl Pending {
    /// Waits for the survey.
    pub fn read(&self, flow: &mut Flow) -> Result<Survey> {
        Ok(self.survey(&mut flow.read(self.tile)?))
    }

    fn survey(&self, words: &mut [u64]) -> Survey {
        let (tally, near) = split(words);
        Survey { time_s: self.time_s, tally: *tally, near: near.to_vec() }
    }
}

/// The surveys of several floods, packed into few tiles, since every read costs all nodes a round trip.
#[derive(Default)]
pub struct Bundle {
    /// Each tile with its length. They are used again, and the last may be spare.
    tiles: Vec<(Tile<u64>, usize)>,
    /// What each tile in use holds.
    packs: Vec<Vec<Pending>>,
}

impl Bundle {
    /// Adds the tasks that pack these surveys, in place of those that it held.
    pub fn pack(&mut self, flow: &mut Flow, surveys: impl IntoIterator<Item = Pending>) {
        let mut room = 0;
        self.packs.clear();
        for survey in surveys {
            if survey.words > room {
                self.packs.push(Vec::new());
                room = MOST_READ_BYTES / size_of::<u64>();
            }
            room -= survey.words;
            self.packs.last_mut().expect("one has room").push(survey);
        }
        for (index, pack) in self.packs.iter().enumerate() {
            let words = pack.iter().map(|survey| survey.words).sum();
            if self.tiles.get(index).is_none_or(|&(_, length)| length < words) {
                let tile = flow.tile(&format!("surveys {index}"), words, 0);
                self.tiles.splice(index..self.tiles.len().min(index + 1), [(tile, words)]);
            }
            let inputs = Vec::from_iter(pack.iter().map(|survey| survey.tile.read()));
            flow.task("pack surveys", (inputs, self.tiles[index].0.write()), |(inputs, words)| {
                words.iter_mut().zip(inputs.into_iter().flatten()).for_each(|(to, from)| *to = *from);
            });
        }
    }

    /// Waits for its surveys, which come in the order in which they were given.
    pub fn read(&self, flow: &mut Flow) -> Result<Vec<Survey>> {
        let mut surveys = Vec::new();
        for (pack, &(tile, _)) in self.packs.iter().zip(&self.tiles) {
            let mut rest = &mut flow.read(tile)?[..];
            surveys.extend(pack.iter().map(|it| it.survey(rest.split_off_mut(..it.words).expect("it was packed"))));
        }
        Ok(surveys)
    }
}

/// The blocks that water in `wet` can reach before a survey that is taken now has had its effect. Water moves by at
/// most one cell in a step.
pub fn blocks_near(model: &Model, wet: Window) -> impl Iterator<Item = usize> + use<> {
    blocks_over(model.settings.layout, wet.grown(2 * model.settings.steps_per_batch + 1))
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

/// The tree's tiles. Each holds a tally and then the bytes of [`Survey::near`].
pub struct Tree {
    name: &'static str,
    /// Two trees, used in turn, since one survey is read after the next has been added. Each is a list of levels.
    levels: [Vec<Vec<Tile<u64>>>; 2],
    surveys: usize,
    /// Holds the tiles of one level while the next is added.
    level: Vec<(Tile<u64>, Group)>,
}

impl Tree {
    /// A tree whose tiles' names start with `name`.
    pub fn new(name: &'static str) -> Self {
        Self { name, levels: Default::default(), surveys: 0, level: Vec::new() }
    }

    /// Adds the tasks that merge the blocks' tallies. There is at least one block, and blocks are only ever appended.
    pub fn gather(
        &mut self,
        flow: &mut Flow,
        model: &std::sync::Arc<Model>,
        tallies: &[(Tile<Tally>, Group)],
        time_s: f64,
    ) -> Pending {
        let words = TALLY_WORDS + model.settings.layout.blocks().len().div_ceil(size_of::<u64>());
        let (name, turn, levels) = (self.name, self.surveys % 2, &mut self.levels[self.surveys % 2]);
        self.surveys += 1;
        // A parent lives with its first child.
        let mut parent = |flow: &mut Flow, height: usize, index: usize, group: Group| {
            levels.resize_with(levels.len().max(height + 1), Vec::new);
            if index == levels[height].len() {
                levels[height].push(flow.tile(&format!("{name} {turn}.{height}.{index}"), words, group));
            }
            (levels[height][index], group)
        };

        self.level.clear();
        for (index, children) in tallies.chunks(FAN_IN).enumerate() {
            let (model, (tile, group)) = (model.clone(), parent(flow, 0, index, children[0].1));
            flow.task("survey blocks", (reads(children), tile.write()), move |(children, words)| {
                children.into_iter().flatten().for_each(|child| add_block(&model, words, &child[0]));
            });
            self.level.push((tile, group));
        }
        for height in 1.. {
            let count = self.level.len();
            if count == 1 {
                break;
            }
            for index in 0..count.div_ceil(FAN_IN) {
                let children = &self.level[index * FAN_IN..count.min((index + 1) * FAN_IN)];
                let (tile, group) = parent(flow, height, index, children[0].1);
                flow.task("merge surveys", (reads(children), tile.write()), |(children, words)| {
                    children.into_iter().flatten().for_each(|child| add_survey(words, child));
                });
                self.level[index] = (tile, group);
            }
            self.level.truncate(count.div_ceil(FAN_IN));
        }
        Pending { time_s, tile: self.level[0].0, words }
    }
}

/// An array, so that a node that skips the task allocates nothing.
fn reads<T: bytemuck::Pod>(children: &[(Tile<T>, Group)]) -> [Option<Read<T>>; FAN_IN] {
    std::array::from_fn(|child| children.get(child).map(|child| child.0.read()))
}

fn split(words: &mut [u64]) -> (&mut Tally, &mut [u8]) {
    let (tally, near) = words.split_at_mut(TALLY_WORDS);
    (&mut bytemuck::cast_slice_mut(tally)[0], bytemuck::cast_slice_mut(near))
}

fn add_block(model: &Model, words: &mut [u64], child: &Tally) {
    let (tally, near) = split(words);
    tally.merge(child);
    let Some(wet) = child.wet() else { return };
    blocks_near(model, wet).for_each(|block| near[block] = near[block].max(1));
    near[model.settings.layout.holding(wet.row as usize, wet.col as usize).index] = 1 + (child.load * LOAD_STEPS) as u8;
}

fn add_survey(words: &mut [u64], child: &[u64]) {
    let ((tally, near), (child_tally, child_near)) = (split(words), child.split_at(TALLY_WORDS));
    tally.merge(&bytemuck::cast_slice(child_tally)[0]);
    near.iter_mut().zip(bytemuck::cast_slice(child_near)).for_each(|(near, &child)| *near = u8::max(*near, child));
}
