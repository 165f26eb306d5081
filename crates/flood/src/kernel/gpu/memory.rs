//! What lies where on the card.
//!
//! The grid has a border of one patch outside the terrain. A cell's number is its patch's times 16, plus its place there.

use bytemuck::{Pod, Zeroable};
use ledgerline_flood_io::{Field, SoilLaw};

use crate::kernel::calm::Calm;
use crate::kernel::mass::Fading;
use crate::kernel::momentum::{Kick, Wait};
use crate::kernel::records::Lines;
use crate::kernel::{CYCLE, FILM_M, soil};
use crate::slowed::Slowed;
use crate::{Model, ground};

/// One of the [`Arguments`] that is an address.
macro_rules! array {
    ($name:ident) => {
        ledgerline_gpu::ptx::Long::argument(std::mem::offset_of!($crate::kernel::gpu::memory::Arguments, $name))
    };
}

/// One that is a number.
macro_rules! number {
    ($name:ident) => {
        ledgerline_gpu::ptx::Word::argument(std::mem::offset_of!($crate::kernel::gpu::memory::Arguments, $name))
    };
}

/// The place of a field of the [`Task`], or of an item of that.
macro_rules! of_task {
    ($name:ident) => {
        array!(task).byte(std::mem::offset_of!($crate::kernel::gpu::memory::Task, $name))
    };
}

/// A field of it that is one float.
macro_rules! constant {
    ($name:ident) => {
        of_task!($name).read::<1>()[0].float()
    };
}

/// The place of a field of the [`Totals`].
macro_rules! total {
    ($name:ident) => {
        array!(totals).byte(std::mem::offset_of!($crate::kernel::gpu::memory::Totals, $name))
    };
}

/// Every kernel's arguments.
#[repr(C)]
#[derive(Clone, Copy, Pod, Zeroable)]
pub struct Arguments {
    /// A [`Task`].
    pub task: u64,
    /// All that a cell keeps between cycles: one [plane](Features) of floats after another.
    pub planes: u64,
    /// During a cycle, each patch has two copies of its cells' east velocity and flux, and south velocity and flux.
    pub flows: u64,
    /// Each cell has its depth, bed, gain and lead.
    pub cells: u64,
    /// Its peak, carry, speed and hazard, once it has caught up.
    pub notes: u64,
    /// Likewise what has soaked in.
    pub taken: u64,
    /// Likewise the time of its peak, and its record of floods.
    pub times: u64,
    /// When it was flooded, if it has been in this cycle.
    pub arrivals: u64,
    /// Four floats for each of its faces: a tangent, and a width.
    pub tangents: u64,
    /// Each patch's [`state`], as of this step and of the last.
    pub states: u64,
    pub old_states: u64,
    /// Its [`kind`].
    pub kinds: u64,
    /// Its [`mark`]s.
    pub marks: u64,
    /// The patches that are due at a step: each one's number, [`entry`], state and kind.
    pub due: u64,
    /// The others that those touch, likewise.
    pub touched: u64,
    /// For each patch with faces that reach to walls, the [values](crate::kernel::walls::Reaches::values) of that.
    pub walls: u64,
    /// The [`Site`]s, and what each has during a cycle.
    pub sites: u64,
    pub opens: u64,
    /// The gauges' cells.
    pub gauges: u64,
    /// What each cell with a source is [`Given`].
    pub given: u64,
    /// For each block that the card computes: its first patch, its rows and columns of patches, and its columns of cells.
    pub blocks: u64,
    /// A cycle's results, which follow one another: the [`Totals`], each block's [`Counts`], the depth that has left by
    /// each site, what each cell with a source would have had [`Unheld`], and each gauge's [`Trace`].
    pub totals: u64,
    pub counts: u64,
    pub left: u64,
    pub unheld: u64,
    pub traces: u64,
    /// The [`Job`]s of a transfer, and its floats.
    pub jobs: u64,
    pub staged: u64,
    pub sites_len: u32,
    pub gauges_len: u32,
    pub blocks_len: u32,
    /// The patches in a row, their rows, and all of them.
    pub across: u32,
    pub down: u32,
    pub patches: u32,
    /// The cycle's steps, and how many have ended.
    pub steps: u32,
    pub step: u32,
    /// The slowest level that is due at that step, and the slowest whose whole wait fits in the cycle.
    pub slowest_due: u32,
    pub slowest_fit: u32,
}

/// A cycle's constants. See [`crate::kernel::Constants`].
#[repr(C)]
#[derive(Clone, Copy, Pod, Zeroable)]
pub struct Task {
    pub drag: [f32; 4],
    pub waits: [Wait; CYCLE + 1],
    pub kicks: [Kick; 2 * CYCLE + 1],
    pub fadings: [Fading; CYCLE + 1],
    /// The time and the dither after each number of steps.
    pub moments: [[f32; 2]; CYCLE + 1],
    pub calm: Calm,
    pub uniform_soil: [f32; 3],
    pub spread: f32,
    pub least_carrying: f32,
    pub most_drawn: f32,
    pub weir: f32,
    pub n2: f32,
    pub stopping: f32,
    pub soak: f32,
    pub per_m_s: f32,
    pub clinging: f32,
    pub current: f32,
    pub per_stopped: f32,
    pub most_change: f32,
    pub rain: f32,
    pub dt: f32,
    pub arrival_m: f32,
    pub still_m: f32,
    pub per_spread2: f32,
    pub cell_m: f32,
    pub steep_m: f32,
    pub slowest: u32,
    /// These are 0 or 1.
    pub ends_batch: u32,
    pub has_turned: u32,
    pub is_raining: u32,
    pub rains_everywhere: u32,
}

/// The area of a cell follows the task.
pub const CELL_M2: usize = size_of::<Task>().next_multiple_of(8);

/// What a cycle finds in all blocks together. Floats are given by their bits.
#[repr(C)]
#[derive(Clone, Copy, Pod, Zeroable)]
pub struct Totals {
    /// For each step, how many patches are due, and how many are touched.
    pub lists: [[u32; 2]; CYCLE],
    /// See [`Fastest`](crate::kernel::pace::Fastest).
    pub step: u32,
    pub wait: u32,
    pub deepest: u32,
    pub slowed: Slowed,
    pub unused: u32,
}

/// What it finds in one. See [`Count`](crate::kernel::effort::Count).
#[repr(C)]
#[derive(Clone, Copy, Pod, Zeroable)]
pub struct Counts {
    /// The parts of [`Soaked`](soil::Soaked).
    pub soaked: [i64; 2],
    pub cells: u32,
    pub light: u32,
    pub stored: u32,
    /// The bits of the fastest signal, at a look.
    pub signal: u32,
    /// The first and last row and column of the patches with water. The first have their bits inverted, so all start as 0.
    pub bounds: [u32; 4],
}

/// An open face of the outline. A face's number is twice its cell's, plus its layer.
#[repr(C)]
#[derive(Clone, Copy, Pod, Zeroable)]
pub struct Site {
    /// Its own, the opposite one, and its flanks. Those that the terrain lacks are [`NO_FACE`].
    pub faces: [u32; 4],
    /// Its own, and the next inward.
    pub cells: [u32; 2],
    /// 1 if it faces east or south, and else -1. Then what makes the mean of its flanks' velocities clockwise.
    pub signs: [f32; 2],
    /// Those of its law.
    pub parameters: [f32; 4],
    pub law: u32,
    pub manning: f32,
    pub unused: [u32; 2],
}

/// A gauge's depth after each number of steps, or a NaN if a step left that behind. Last is its depth once it has got its carry.
pub type Trace = [f32; CYCLE + 2];

/// For each step, the depth that inflows add to a cell, and that which a level imposes. An inflow's slant takes the place of that.
pub type Given = [[f32; 2]; CYCLE];
/// For each step, its depth before, and what rain, inflows and flows bring it.
pub type Unheld = [[f32; 2]; CYCLE];

pub const NO_FACE: u32 = u32::MAX;

/// A rectangle of one plane that is copied to or from the staged floats.
#[repr(C)]
#[derive(Clone, Copy, Pod, Zeroable)]
pub struct Job {
    pub row: u32,
    pub col: u32,
    pub cols: u32,
    pub cells: u32,
    pub plane: u32,
    pub first: u32,
    pub unused: [u32; 2],
}

/// A field of a word: its first bit, and its length.
pub type Bits = (u32, u32);

/// What a patch has during a cycle.
pub mod state {
    use super::Bits;

    /// Its level now, its rank, the level that it asks of its neighbours, and its first level.
    pub const LEVEL: Bits = (0, 3);
    pub const RANK: Bits = (3, 3);
    pub const ASKED: Bits = (6, 3);
    pub const FIRST: Bits = (9, 3);
    /// Stands in those for none.
    pub const ASLEEP: u32 = 7;
    /// The level of its whole steps.
    pub const WHOLE: Bits = (12, 3);
    /// Which copy has its flows.
    pub const COPY: Bits = (15, 1);
    pub const LAST_DUE: Bits = (16, 4);
    /// It takes light steps between whole ones.
    pub const IS_FIT: u32 = 1 << 20;
    /// It is due at this step, and that step is light.
    pub const IS_DUE: u32 = 1 << 21;
    pub const IS_LIGHT: u32 = 1 << 22;
    /// It may change by itself, or has been due.
    pub const IS_AWAKE: u32 = 1 << 23;
    /// As [found](crate::kernel::resting::Found) at the start.
    pub const STIRS: u32 = 1 << 24;
    pub const SOAKS: u32 = 1 << 25;
    /// It has a source, which wakes it too. Or it is beside one, which leaves it only whole steps.
    pub const IS_FED: u32 = 1 << 26;
    pub const IS_BARRED: u32 = 1 << 27;
    /// It was deep at the start, and its waves may be slowed.
    pub const IS_SLOWED: u32 = 1 << 28;
    /// It has surged, which bars its neighbours to the west and north.
    pub const SURGES: u32 = 1 << 29;
    /// That of a patch which has none of those.
    pub const BLANK: u32 = 0o7777;
}

/// What a list says of a patch's neighbours.
pub mod entry {
    use super::Bits;

    /// From this bit on, the copies that have the flows of the nine patches around, row by row.
    pub const COPIES: u32 = 4;
    /// When it, and those to its west and north, were last due.
    pub const SINCE: [Bits; 3] = [(13, 4), (17, 4), (21, 4)];
    pub const WEST_IS_DUE: u32 = 1 << 25;
    pub const NORTH_IS_DUE: u32 = 1 << 26;
}

/// What a patch has for the whole flood.
pub mod kind {
    /// It is in a block that the card computes. Any other stands in for a halo.
    pub const IS_OWN: u32 = 1;
    pub const IS_NEAR_WALLS: u32 = 2;
    pub const IS_GAUGED: u32 = 4;
    /// It has a source. A source may limit its faces.
    pub const IS_FED: u32 = 8;
    pub const IS_LIMITED: u32 = 16;
    /// It has an open face of the outline.
    pub const IS_OPENED: u32 = 32;
    /// The bits from this one on have its place among the patches whose faces reach, plus 1.
    pub const WALLS: u32 = 6;
}

/// What the plane of sources has for a cell with any.
pub mod source {
    pub const IS_HELD: u32 = 1 << 31;
    pub const IS_POURED: u32 = 1 << 30;
    /// For each layer, whether its face has an inflow's slant.
    pub const IS_SLANTED: [u32; 2] = [1 << 29, 1 << 28];
    /// And whether an inflow enters by one.
    pub const ENTERS: [u32; 2] = [1 << 27, 1 << 26];
    /// Its place among such cells.
    pub const PLACE: u32 = ENTERS[1] - 1;
}

/// What a patch keeps between cycles, and counts during one.
pub mod mark {
    use super::Bits;

    /// It [rested](crate::kernel::resting) in the last.
    pub const RESTS: u32 = 1;
    /// Its flows and cells are still as they would be loaded, unless it rains.
    pub const IS_LOADED: u32 = 2;
    /// Its cells that have terrain.
    pub const INSIDE: Bits = (8, 5);
    /// Its steps in this cycle, and its light ones.
    pub const STEPS: Bits = (16, 5);
    pub const LIGHT: Bits = (24, 5);
}

/// What a flood's kernels are written for, and where its planes are. The water's layers come first.
#[derive(Clone, Copy)]
pub struct Features {
    pub layers: usize,
    pub lines: Lines,
    pub soil: Option<SoilLaw>,
    pub soaks: bool,
    /// Whether a patch can [only soak](crate::kernel::resting).
    pub may_only_soak: bool,
    pub ever_rains: bool,
    /// The first plane of each of these.
    pub records: usize,
    pub bed: usize,
    pub n2: Option<usize>,
    pub soil_parameters: Option<usize>,
    pub rain: Option<usize>,
    pub sources: Option<usize>,
    /// How many there are.
    pub planes: usize,
}

impl Features {
    pub fn of(Model { scenario, settings, .. }: &Model) -> Self {
        let (layers, lines, soil) =
            (settings.layout.layers, Lines::of(scenario), scenario.soil.as_ref().map(|it| it.law));
        let (soaks, bed) = (soil.is_some() || scenario.infiltration_m_s > 0.0, layers + usize::from(lines.count));
        let mut planes = bed + 1;
        let mut take = |count: usize| (count > 0).then(|| (planes, planes += count).0);
        let varies = |field: &Field| matches!(field, Field::Raster(_));
        Self {
            n2: take(varies(&scenario.manning).into()),
            soil_parameters: take(
                soil.filter(|_| ground::uniform_soil(scenario).is_none()).map_or(0, soil::parameters),
            ),
            rain: take(scenario.rain.iter().any(|spell| varies(&spell.m_s)).into()),
            sources: take((scenario.inflows.len() + scenario.levels.len()).min(1)),
            may_only_soak: soaks && scenario.arrival_depth_m as f32 > 2.0 * FILM_M,
            ever_rains: settings.rains,
            records: layers,
            layers,
            lines,
            soil,
            soaks,
            bed,
            planes,
        }
    }
}
