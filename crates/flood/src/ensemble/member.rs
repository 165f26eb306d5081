//! One member's way from its first tile to its last file. It is the same in a leg's flow as in the run's own.

use std::sync::Arc;

use ledgerline::{Flow, Result, ScratchTiles, Tile};
use ledgerline_flood_io::{Field, Map, MapKind, Statistic, write_maps};

use super::odds::Lists;
use super::sheet::{Cut, Sheet};
use crate::edges::Edges;
use crate::kernel::sections;
use crate::solve::{self, Figures, Opening, Solve};
use crate::survey::Survey;
use crate::watch::{Glances, Period, Progress};
use crate::{Model, maps};

/// Work is counted in nanoseconds of a usual core, from all that a step does. A save waits for a leg, so nothing that a
/// scenario can have any amount of may be left out. No result depends on how right these are. journal/legs.md has the fit.
const UPDATE_NS: u64 = 24;
const TASK_NS: u64 = 5_000;
const BLOCK_CELL_NS: u64 = 2;
/// A step of a sewer's node or link, a gauge, a part of a structure or a face of a section, or one reading.
const POINT_NS: u64 = 40;
/// Opening a frame of rain, and each of its cells.
const FRAME_NS: u64 = 500_000;
const FRAME_CELL_NS: u64 = 10;
/// A member looks at its gauges and its map no more often than once in this much work.
const WORK_A_GLANCE: u64 = 100_000_000;

/// How the maps that outlast their member are cut.
pub struct Cuts {
    /// The greatest depths, for the envelope and the return periods, unless nothing needs those.
    pub depths: Option<Cut>,
    /// Those that `[reduce]` joins.
    pub reduced: Cut,
    /// Those that are compared with the base case's, if there is one.
    pub compared: Option<Cut>,
}

impl Cuts {
    pub fn new(all: &Model) -> Self {
        let medians = all.scenario.reductions.iter().filter(|it| it.statistic == Statistic::Median);
        let (grid, count) = (all.last_terrain().grid().window(), medians.map(|it| it.count).max().unwrap_or(1));
        let has_envelope = all.members.iter().any(|member| member.scenario.maps.contains(&MapKind::MaxDepth));
        let kinds = if all.scenario.reductions.is_empty() { Vec::new() } else { MapKind::reduced(&all.members) };
        // The lists of a piece are as large as so many sheets.
        let of_lists = Lists::of(all).map(|lists| 2 * lists.len);
        Self {
            depths: of_lists.or(has_envelope.then_some(1)).map(|count| Cut::new(grid, &[MapKind::MaxDepth], count)),
            compared: all.scenario.compare_to.map(|_| Cut::new(grid, &MapKind::OF_THE_MARK, 1)),
            reduced: Cut::new(grid, &kinds, count),
        }
    }

    /// In the order of [`Ended::sheets`].
    pub fn each(&self) -> [Option<&Cut>; 3] {
        [self.depths.as_ref(), Some(&self.reduced).filter(|cut| !cut.kinds().is_empty()), self.compared.as_ref()]
    }
}

/// A member that is being solved.
pub struct Member {
    solve: Solve,
    progress: Progress,
    /// Those in the last survey that was counted.
    updates: u64,
    /// See [`points`].
    points: u64,
    glances: Glances,
    /// Its last glance, and the work by then.
    sights: Tile<u64>,
    glanced_at: u64,
}

/// A member that has been solved, and whose own files have left.
pub struct Ended {
    pub figures: Figures,
    /// One for each of the [`Cuts`].
    pub sheets: [Sheet; 3],
}

/// Adds the tiles that `work` declares to `tiles`, and exports its files at once, so that none of them need stay.
pub fn apart<V>(flow: &mut Flow, tiles: &mut ScratchTiles, work: impl FnOnce(&mut Flow) -> V) -> V {
    flow.adding_to(tiles, |flow| flow.export_now(work))
}

/// How many things a step visits one by one, besides cells and pipes.
fn points(Model { scenario, chains, pumps, .. }: &Model) -> u64 {
    let faces = scenario.sections.iter().map(|it| it.faces.len()).chain(scenario.weirs.iter().map(|it| it.faces.len()));
    let places = [scenario.gauges.len(), scenario.inflows.len(), chains.parts.first.len(), pumps.parts.first.len()];
    faces.chain(places).sum::<usize>() as u64
}

/// The work of the readings and the frames of rain that fall in a time.
fn timed_ns(Model { scenario, gauge_times_s, .. }: &Model, times_s: [f64; 2]) -> u64 {
    let [first, end] = times_s.map(|time_s| gauge_times_s.partition_point(|&due_s| due_s < time_s));
    let pipes = scenario.sewer.as_ref().map_or(0, |sewer| sewer.network.nodes.len() + sewer.network.links.len());
    let readings = end.saturating_sub(first) * (scenario.gauges.len() + sections::meter_count(scenario) + pipes);
    let [first, end] = times_s.map(|time_s| scenario.rain.partition_point(|spell| spell.from_s < time_s));
    let frames = scenario.rain[first..end.max(first)].iter().filter(|spell| matches!(spell.m_s, Field::Raster(_)));
    let cells = scenario.terrain.grid().window().cells() as u64;
    POINT_NS * readings as u64 + frames.count() as u64 * (FRAME_NS + FRAME_CELL_NS * cells)
}

impl Member {
    /// Reads its ground and puts its first water in. This and the other calls add what they declare to `tiles`.
    pub fn start(
        flow: &mut Flow,
        tiles: &mut ScratchTiles,
        model: Model,
        sights: Tile<u64>,
        find_edges: impl FnOnce(&mut Flow, &Model) -> Result<Arc<Edges>>,
    ) -> Result<Self> {
        let glances = Glances::new(&model);
        let (solve, first) = apart(flow, tiles, |flow| -> Result<_> {
            let opening = solve::settle(flow, model, find_edges).and_then(|model| Opening::new(flow, model))?;
            let first = opening.first.read(flow)?;
            Ok((opening.start(flow, &first)?, first))
        })?;
        let (progress, updates) = (Progress::of(&first, 0, 0), first.tally.cell_updates);
        Ok(Self { points: points(&solve.model), solve, progress, updates, glances, sights, glanced_at: 0 })
    }

    /// As of its newest sound survey.
    pub fn progress(&self) -> Progress {
        self.progress
    }

    /// Adds a batch of steps, unless it has ended.
    pub fn advance(&mut self, flow: &mut Flow, tiles: &mut ScratchTiles) -> Result<bool> {
        let Self { solve, progress, updates, points, .. } = self;
        let (position, from_s, piped) = (flow.position(), solve.time_s(), solve.basin.pipes.updates);
        let note = |_: &mut Flow, survey: &Survey| {
            let before = std::mem::replace(updates, survey.tally.cell_updates);
            *progress =
                Progress::of(survey, progress.work + UPDATE_NS * updates.saturating_sub(before), progress.sweeps);
        };
        let Some(time_s) = apart(flow, tiles, |flow| solve.advance(flow, note))? else { return Ok(false) };
        let (rows, cols) = solve.model.settings.layout.block;
        let tasks = flow.position() - position;
        progress.work += tasks * (TASK_NS + BLOCK_CELL_NS * (rows * cols) as u64);
        let visits = *points * solve.model.settings.steps_per_batch as u64 + (solve.basin.pipes.updates - piped);
        progress.work += POINT_NS * visits + timed_ns(&solve.model, [from_s, time_s]);
        progress.sweeps += tasks / solve.basin.water.blocks_after(0).len().max(1) as u64;
        let may_glance = progress.work >= self.glanced_at + WORK_A_GLANCE && solve.basin.is_settled();
        if may_glance && self.glances.is_due(Period::of(&solve.model), time_s) {
            self.glanced_at = progress.work;
            flow.adding_to(tiles, |flow| self.glances.keep(flow, &solve.basin, time_s, self.sights));
        }
        Ok(true)
    }

    /// Writes its results, and copies those that the ensemble needs.
    pub fn finish(self, flow: &mut Flow, tiles: &mut ScratchTiles, cuts: &Cuts) -> Result<Ended> {
        let Self { solve, mut glances, sights, .. } = self;
        let model = Arc::clone(&solve.model);
        // A breach makes a notch in its own member's terrain.
        let terrain = model.last_terrain();
        let (figures, maps, depths) = apart(flow, tiles, |flow| -> Result<_> {
            glances.keep(flow, &solve.basin, solve.time_s(), sights);
            let last = solve.basin.measure(flow).read(flow)?;
            let depths = cuts.depths.as_ref().map(|_| maps::greatest_depths(flow, &model, &solve.basin));
            let (figures, maps) = solve.finish(flow, &last)?;
            write_maps(flow, &terrain, &maps)?;
            Ok((figures, maps, depths.map(|planes| Map::in_metres(String::new(), planes, model.scenario.duration_s))))
        })?;
        let [of_depths, reduced, compared] = cuts.each();
        let [reduced, compared] = [reduced, compared].map(|cut| cut.map(|cut| (cut, cut.maps_of(&model, &maps))));
        let sheets = [of_depths.map(|cut| (cut, Vec::from_iter(&depths))), reduced, compared]
            .map(|it| it.map(|(cut, maps)| cut.copy(flow, &terrain, &maps)).unwrap_or_default());
        Ok(Ended { figures, sheets })
    }
}
