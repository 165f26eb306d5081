//! The kernel that takes one block through several steps.
//!
//! A step reaches one cell. So with a [halo](HALO) a block can take a cycle of steps alone, computing its neighbours' outer
//! cells just as they do, in a region that shrinks towards its own.
//!
//! The cells are computed in *patches* of 4 by 4, which line up across all blocks.
//!
//! | job | modules |
//! | --- | --- |
//! | the formulas, as pure functions of lanes | `momentum`, `mass`, `soil`, `pace`, `light`, `calm` |
//! | those that sub-grid terrain adds | `storage`, `strips` |
//! | those that walls and banks at a slant add | `walls` |
//! | those lanes, and how they lie in a patch | `lanes`, `vector`, `slabs` |
//! | the patches, and which are due | `bands`, `sheet`, `copy`, `resting`, `coming`, `schedule`, `wholes`, `cols` |
//! | the loops over them, and their order | `depths`, `faces`, `wavefront` |
//! | several workers on one task | `sharing`, `seams` |
//! | the same formulas on a GPU, in loops that mirror these | `gpu` |
//! | what the maps and the summary need | `records`, `times`, `signals` |
//! | single cells and faces that need more | `hooks`, which calls the rest |

mod bands;
pub mod bridges;
mod calm;
mod cols;
mod coming;
mod copy;
pub mod culverts;
mod depths;
pub mod drifts;
mod effort;
mod faces;
mod gauges;
pub mod gpu;
mod hooks;
mod lanes;
mod light;
pub mod manholes;
mod mass;
mod momentum;
mod openings;
mod pace;
pub mod pumps;
pub mod records;
mod recovery;
mod reservoir;
mod resting;
mod schedule;
mod seams;
pub mod sections;
pub mod sharing;
mod sheet;
pub mod signals;
mod slabs;
pub mod soil;
mod sources;
pub mod storage;
pub mod strips;
mod times;
mod vector;
pub mod walls;
mod wavefront;
pub mod weirs;
mod wholes;

use std::array::from_fn;
use std::ops::Range;

use ledgerline::Result;
use ledgerline::grid::Block;
use ledgerline_flood_io::{Field, SoilLaw};

pub(crate) use crate::FILM_M;
use crate::air::Gusts;
use crate::boundary::Boundary;
use crate::clock::Batch;
use crate::ground::{self, Ground};
use crate::limits::Fastest;
use crate::parts::PartTiles;
use crate::passed::Depths;
use crate::pumps::End;
use crate::tally::{Fault, Moved, Tally};
use crate::{GRAVITY, MOST_SPEED_M_S, Model, stock};
use bands::Bands;
use calm::Calm;
pub use calm::{RINGING_COURANT, echo_m_s};
use culverts::Barrels;
use drifts::Drift;
pub use effort::locate;
use gauges::Traces;
use manholes::{SewerTiles, Trade};
use mass::Fading;
pub use mass::SPEED_DEPTH_M;
use momentum::{Kick, Wait};
use pace::Pace;
use pumps::Pumping;
use records::{Line, Lines};
pub use schedule::CYCLE;
pub use vector::SIDE;
use vector::with_vectors;
use walls::Walls;

/// The water tile's layer of velocities through east faces, positive eastward.
pub const U: usize = 0;
/// The layer of velocities through south faces, positive southward.
pub const V: usize = 1;
/// The layer of depths.
pub const DEPTH: usize = 2;
/// How many layers a water tile has.
pub const LAYERS: usize = 3;
/// A step drains a cell no lower than this by any face. It is just under the film, so that the face does shut.
const DRAINED_M: f32 = 0.999 * FILM_M;

/// How far into its halo a task depends on: a cell for each step, the patches that those hear from, and the depths beyond
/// their faces.
pub const REACH: usize = CYCLE + SIDE + 1;
/// The halo, in whole patches.
pub const HALO: usize = REACH.next_multiple_of(SIDE);
/// The most columns that a block may have.
pub const MOST_COLS: usize = cols::MOST * SIDE - 2 * HALO;

/// What is the same for every cell during one step.
struct Constants {
    /// For each number of steps that a patch may wait.
    waits: [Wait; CYCLE + 1],
    fadings: [Fading; CYCLE + 1],
    /// For each sum of two such waits.
    kicks: [Kick; 2 * CYCLE + 1],
    /// Multiplies by g·Δt / 2.
    drag: [f32; 4],
    /// The area of a cell.
    cell_m2: f64,
    /// Its side.
    cell_m: f32,
    /// g·Δx.
    stopping: f32,
    /// Δt / Δx, which turns a discharge per unit width into a change of depth.
    spread: f32,
    /// The flux of two films' depth at 1 m/s.
    least_carrying: f32,
    /// 1 over its square.
    per_spread2: f32,
    /// [`momentum::MOST_DRAWN`] over it.
    most_drawn: f32,
    /// The square of the critical flux is this times the cube of the energy head.
    weir: f32,
    dt: f32,
    /// The depth that can soak away in one step.
    soak: f32,
    /// The greatest depth that neither flows nor soaks away.
    still_m: f32,
    /// The depth at which the flood counts as having arrived.
    arrival_depth: f32,
    /// The depth of a step's rain, if it is uniform.
    rain: f32,
    /// Manning's n squared, if it is uniform.
    n2: f32,
    pace: Pace,
    calm: Calm,
    /// The soil's law, unless its rate is uniform.
    soil: Option<SoilLaw>,
    /// Its parameters, unless they vary.
    uniform_soil: Option<[f32; 3]>,
    /// Whether the flood has rain at any time.
    ever_rains: bool,
    lines: Lines,
    rains_everywhere: bool,
    has_rain_map: bool,
    /// Whether any of the tile's cells trades water with a sewer.
    has_trade: bool,
    has_n2_map: bool,
    has_tables: bool,
    /// Whether levels hold any of the tile's cells.
    has_levels: bool,
    gusts: Gusts,
}

impl Constants {
    fn new(model: &Model, work: &Work<'_>, tiles: &Tiles<'_>) -> Self {
        let dt_s = work.batch.dt_s();
        let [spread, friction] = [dt_s / model.cell_m(), GRAVITY * dt_s].map(|value| value as f32);
        Self {
            waits: from_fn(|steps| Wait::new(steps as f32, (model.cell_m() / dt_s) as f32)),
            fadings: from_fn(|steps| Fading::new(steps as f32, spread)),
            kicks: from_fn(|steps| Kick::new(0.5 * steps as f32, (GRAVITY * dt_s / model.cell_m()) as f32)),
            drag: momentum::times(0.5 * friction),
            cell_m2: model.cell_m2(),
            cell_m: model.cell_m() as f32,
            stopping: friction / spread,
            spread,
            least_carrying: 2.0 * FILM_M * spread,
            per_spread2: 1.0 / (spread * spread),
            most_drawn: momentum::MOST_DRAWN / spread,
            weir: (8.0 / 27.0 * GRAVITY * dt_s * dt_s / model.cell_m2()) as f32,
            dt: dt_s as f32,
            soak: if model.scenario.soil.is_some() { 0.0 } else { (model.scenario.infiltration_m_s * dt_s) as f32 },
            uniform_soil: ground::uniform_soil(&model.scenario),
            still_m: if model.scenario.takes_standing_water() { 0.0 } else { FILM_M },
            arrival_depth: model.scenario.arrival_depth_m as f32,
            rain: (work.uniform_rain_m_s * dt_s) as f32,
            n2: model.uniform_n2(),
            pace: Pace::new(model, work),
            calm: Calm::new(model.cell_m(), dt_s, work.steps.end == work.batch.steps),
            soil: model.scenario.soil.as_ref().map(|soil| soil.law),
            ever_rains: model.settings.rains,
            lines: Lines::of(&model.scenario),
            rains_everywhere: work.uniform_rain_m_s > 0.0,
            has_trade: work.trade.is_any(),
            has_rain_map: tiles.rain.is_some(),
            has_n2_map: !tiles.ground.n2.is_empty(),
            has_tables: tiles.ground.tables.are_some(),
            has_levels: !work.boundary.levels.is_empty(),
            gusts: Gusts::default(),
        }
    }

    /// Whether any water soaks away.
    #[inline(always)]
    fn soaks(&self) -> bool {
        self.soil.is_some() || self.soak > 0.0
    }

    /// Whether a patch that no water flows to or from stays as it is, with its records, if it is no deeper than `still_m`.
    #[inline(always)]
    fn keeps_dry_ground(&self) -> bool {
        !(self.rains_everywhere || self.has_rain_map || self.has_trade || self.has_tables || self.lines.are_timed())
    }

    /// Whether a patch can [only soak](resting). A film must then be too thin to count as the flood's arrival.
    #[inline(always)]
    fn soaks_in_rows(&self) -> bool {
        self.soaks() && !self.has_tables && self.arrival_depth > 2.0 * FILM_M
    }
}

/// What a task is to do.
pub struct Work<'a> {
    block: Block,
    boundary: &'a Boundary,
    walls: &'a Walls,
    batch: Batch,
    /// Which of its steps.
    steps: Range<usize>,
    /// The readings that fall within those.
    due: sections::Due,
    /// The rate of rain, unless it comes from rasters.
    uniform_rain_m_s: f64,
    /// As in [`Tiles`].
    gains: &'a [f64],
    /// Likewise.
    drifts: &'a [Drift],
    trade: &'a Trade<'a>,
}

/// One block's tiles.
pub struct Tiles<'a> {
    /// The ground.
    pub ground: Ground<'a>,
    /// Rain in metres a second, in the shape of the bed, where it comes from rasters.
    pub rain: Option<&'a [f32]>,
    /// The ratings' gains, if it has a rated face. See [`crate::gains`].
    pub gains: &'a [f64],
    /// The drifts of the bridges that are near it. See [`crate::drifts`].
    pub drifts: &'a [Drift],
    /// The water, with a fresh halo.
    pub water: &'a mut [f32],
    /// See [`records`].
    pub records: &'a mut [f32],
    /// The readings of its gauges, if it has any.
    pub readings: Option<&'a mut [f32]>,
    /// Its parts of the sections' readings, if any crosses it.
    pub discharges: Option<&'a mut [i64]>,
    /// The parts of the culverts that are near it.
    pub culverts: PartTiles<'a, culverts::Part>,
    /// Those of the pumps.
    pub pumps: PartTiles<'a, End>,
    /// Those of the sewer.
    pub sewer: SewerTiles<'a>,
    /// What has passed its stretches of the outline. See [`crate::passed`].
    pub passed: &'a mut [Depths],
    /// Its figures.
    pub tally: &'a mut Tally,
    /// What the task adds to their ledger.
    pub moved: &'a mut Moved,
}

/// Takes a block through some of a batch's steps. They are one cycle, or the rest of the batch.
pub fn advance(model: &Model, block: &Block, tiles: Tiles<'_>, batch: Batch, steps: Range<usize>) -> Result<()> {
    assert!(steps.start.is_multiple_of(CYCLE) && steps.len() <= CYCLE, "a task is one cycle of steps");
    let boundary = model.boundary(block, tiles.ground);
    let walls = &*boundary.walls.at(model, (block, tiles.ground), batch.end_s)?;
    let cut = boundary.cut.at(&model.scenario, (block, tiles.ground), batch.end_s);
    let bed = cut.as_deref().unwrap_or(tiles.ground.bed);
    let floors = |time_s| model.scenario.notch_floors(ground::window(block), time_s);
    if steps.start == 0 && cut.is_some() && floors(batch.start_s).ne(floors(batch.end_s)) {
        let before = tiles.ground.bed_at(&model.scenario, block, batch.start_s);
        Lines::of(&model.scenario).keep_marks(
            block,
            tiles.records,
            [&before, bed],
            model.scenario.arrival_depth_m as f32,
        );
    }
    let times_s = [if steps.start == 0 { batch.start_s } else { batch.end_s }, batch.end_s];
    let stair = boundary.notches.step(model, block, tiles.ground, times_s, (tiles.water, tiles.records))?;
    let tables = stair.as_ref().map_or(tiles.ground.tables, |stair| stair.tables(&model.scenario, block));
    let mut tiles = Tiles { ground: Ground { tables, ..tiles.ground.with_bed(bed) }, ..tiles };
    let uniform_m_s = match batch.spell(&model.scenario).map(|spell| &model.scenario.rain[spell].m_s) {
        Some(&Field::Uniform(m_s)) => Some(m_s),
        Some(Field::Raster(_)) => None,
        None => Some(0.0),
    };
    let uniform_rain_m_s = uniform_m_s.unwrap_or(0.0);
    // After a step back to before the first spell, the tile still has a later one's rates.
    tiles.rain = tiles.rain.filter(|_| batch.spell(&model.scenario).is_some());
    tiles
        .tally
        .book_rain(uniform_m_s.map(|m_s| m_s * model.cell_m2()), batch.time_s(steps.start)..batch.time_s(steps.end));
    if steps.start == 0 {
        (tiles.tally.signal_m_s, tiles.tally.slowed) = Default::default();
    }
    recovery::recover(
        &model.scenario,
        block,
        &mut tiles,
        batch.time_s(steps.start)..batch.time_s(steps.end),
        uniform_rain_m_s,
    );
    let rains = uniform_rain_m_s > 0.0 || tiles.rain.is_some();
    let due = sections::Due::of(model, batch, &steps);
    let (gains, drifts) = (tiles.gains, tiles.drifts);
    let trade = &Trade::new(model, block, &tiles, (steps.len(), batch.dt_s()));
    let work = Work { block: *block, boundary, walls, batch, steps, due, uniform_rain_m_s, gains, drifts, trade };
    let mut traces = Traces::new(&work, tiles.water);
    if let Some(discharges) = &mut tiles.discharges {
        sections::clear(model, batch, work.steps.clone(), discharges);
    }
    let pumps = Pumping::new(model, &work, &tiles);
    if rains || trade.is_any() || pumps.busy().next().is_some() || !is_at_rest(model, &work, &tiles) {
        let middle_s = batch.time_s(work.steps.start).midpoint(batch.time_s(work.steps.end));
        let gusts = Gusts::new(model, (block, &boundary.air), middle_s, batch.dt_s())?;
        let constants = Constants { gusts, ..Constants::new(model, &work, &tiles) };
        let (water, records) = (std::mem::take(&mut tiles.water), std::mem::take(&mut tiles.records));
        let (task, bands) = ((model, &work, &constants), Bands::new(block, constants.lines, water, records));
        let count =
            with_vectors!(model.level, simd => sharing::run(simd, task, (bands, &mut tiles), (&mut traces, &pumps)));
        (tiles.water, tiles.records) = (water, records);
        count.report(block, work.steps.len(), tiles.tally);
    } else {
        pumps.finish(&mut tiles.pumps);
        Barrels::new(model, &work, &tiles.culverts).inspect(|barrels| barrels.finish(&mut tiles.culverts));
        effort::Count::default().report(block, work.steps.len(), tiles.tally);
    }
    trade.finish(block, &mut tiles);
    let barrels = model.chains.parts.cells_where(block, tiles.culverts.own, |part| part.m3 > 0.0);
    let ends = model.pumps.parts.cells_where(block, tiles.pumps.own, |end| end.m3 > 0.0);
    barrels.chain(ends).for_each(|cell| tiles.tally.note_wet([cell.row as i64, cell.col as i64, 1, 1]));
    if let Some(readings) = &mut tiles.readings {
        traces.finish(model, tiles.water, readings);
    }
    if work.steps.end == batch.steps {
        end_batch(model, block, tiles, batch);
    }
    Ok(())
}

/// Whether a task without rain or busy pumps would change nothing.
fn is_at_rest(model: &Model, work: &Work<'_>, tiles: &Tiles<'_>) -> bool {
    let Work { block, boundary: Boundary { inflows, levels, culverts, .. }, .. } = work;
    tiles.tally.wet().is_none()
        && inflows.is_empty()
        && levels.is_empty()
        && (culverts.is_empty() || culverts.are_dry(model, &tiles.culverts))
        && resting::is_all(block, Lines::of(&model.scenario), tiles.water, tiles.records)
}

fn end_batch(model: &Model, block: &Block, tiles: Tiles<'_>, batch: Batch) {
    tiles.tally.fastest = Fastest::look(model, block, tiles.water, batch);
    // Water past either limit has a signal past this one.
    if tiles.tally.signal_m_s > MOST_SPEED_M_S {
        tiles.tally.fault = Some(worst_cell(Lines::of(&model.scenario), block, &tiles, batch.end_s))
            .filter(|cell| cell.excess() > 1.0)
            .unwrap_or_default();
    }
    if model.scenario.maxima_from_s == Some(batch.end_s) {
        stock::restart_records(model, block, tiles.ground, (tiles.water, batch.end_s), tiles.records, tiles.tally);
    }
}

/// The cell whose records are furthest past the limits. If speeds are not recorded, it goes by the last velocities.
fn worst_cell(lines: Lines, block: &Block, tiles: &Tiles<'_>, time_s: f64) -> Fault {
    let mut worst = Fault { time_s, row: block.row as u64, col: block.col as u64, depth_m: 0.0, speed_m_s: 0.0 };
    for row in 0..block.rows {
        for col in 0..block.cols {
            let record = |line| lines.find(block, line, block.halo + row, block.halo + col).map(|at| tiles.records[at]);
            let velocity = |layer| tiles.water[block.at(layer, row as isize, col as isize)];
            let depth = record(Line::Depth).unwrap_or_default();
            let speed2 = record(Line::Speed2).unwrap_or(velocity(U) * velocity(U) + velocity(V) * velocity(V));
            let (row, col) = ((block.row + row) as u64, (block.col + col) as u64);
            let cell = Fault { time_s, row, col, depth_m: depth.into(), speed_m_s: f64::from(speed2).sqrt() };
            worst = if cell.excess() > worst.excess() { cell } else { worst };
        }
    }
    worst
}

#[cfg(test)]
mod tests;
