//! Which ground under a level is joined to which. It is kept as runs of cells along rows, so its memory goes by the length
//! of its shores, and not by its area.

use std::collections::HashSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Culvert, Scenario};
use crate::{Cell, Grid, Raster, Result, Window};

/// The side of the squares in which the ground is read.
const SQUARE: usize = 256;
/// Water that is no deeper than this is a puddle's.
const PUDDLE_M: f64 = 0.05;
/// A hollow is more than a pit if it has so many cells that are deeper, or so many square metres.
const HOLLOW_CELLS: usize = 16;
const HOLLOW_M2: f64 = 10_000.0;

/// Cells that are next to each other in a row.
#[derive(Clone, Serialize, Deserialize)]
struct Run {
    row: usize,
    cols: Range<usize>,
}

/// A set of cells.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Region {
    /// By row and column.
    runs: Vec<Run>,
}

impl Region {
    fn place_of(&self, cell: Cell) -> Option<usize> {
        let at = self.runs.partition_point(|run| (run.row, run.cols.end) <= (cell.row, cell.col));
        self.runs.get(at).filter(|run| run.row == cell.row && run.cols.contains(&cell.col)).map(|_| at)
    }

    /// Whether it has a cell.
    pub fn has(&self, cell: Cell) -> bool {
        self.place_of(cell).is_some()
    }

    /// The places of its cells in a window, as ranges.
    pub fn spans(&self, window: Window) -> impl Iterator<Item = Range<usize>> {
        let first = |row: isize| self.runs.partition_point(|run| (run.row as isize) < row);
        let runs = self.runs[first(window.row)..first(window.row_range().end)].iter();
        let parts = runs.filter_map(move |run| Window::new(run.row, run.cols.start, 1, run.cols.len()).overlap(window));
        parts.flat_map(move |part| window.spans(part, window.cols))
    }

    pub(super) fn cells(&self) -> impl Iterator<Item = Cell> {
        self.runs.iter().flat_map(|run| run.cols.clone().map(|col| Cell { row: run.row, col }))
    }
}

/// For each cell of a window, its bed and the levels from which water passes its east and south faces. Nodata's are NaN.
pub(super) type Sills = Vec<[f64; 3]>;

/// Those of plain cells.
pub(super) fn sills_of(ground: &Raster, window: Window) -> Result<Sills> {
    let around = window.grown(1);
    let beds_m = ground.read(around)?;
    let sills = |at: usize| [at, at + 1, at + around.cols].map(|other| beds_m[other]);
    Ok(around.spans(window, around.cols).flatten().map(sills).collect())
}

/// The `sills` of a window, with some faces shut. Each has its cell, and whether it is that cell's south face.
pub(super) fn shutting(faces: &[(Cell, bool)], window: Window, mut sills: Sills) -> Sills {
    for (at, is_south) in faces.iter().filter_map(|&(cell, is_south)| Some((window.index_of(cell)?, is_south))) {
        sills[at][1 + usize::from(is_south)] = f64::INFINITY;
    }
    sills
}

/// The ground under a level, in the parts that water on it could not pass between.
pub(super) struct Pools {
    wet: Region,
    /// For each run, how many of its cells are deeper than a puddle, and the deepest with its depth.
    depths: Vec<Depths>,
    /// For each run, another of its pool, or itself if it stands for that pool.
    leaders: Vec<usize>,
}

/// How deep some water is.
#[derive(Clone, Copy)]
pub struct Depths {
    /// Its cells that are deeper than a puddle.
    pub cells: usize,
    /// The deepest.
    pub deepest: Cell,
    /// That one's depth.
    pub depth_m: f64,
    /// The least depth among those `cells`.
    least_m: f64,
}

impl Depths {
    fn with(self, other: Depths) -> Depths {
        let deeper = if other.depth_m > self.depth_m { other } else { self };
        Depths { cells: self.cells + other.cells, least_m: self.least_m.min(other.least_m), ..deeper }
    }
}

/// What one square shows.
#[derive(Default)]
struct Square {
    runs: Vec<(Run, Depths)>,
    /// Pairs of cells that water passes between, if the second is wet too. One stands for all that join the same runs.
    links: Vec<[Cell; 2]>,
    /// The first cells of the squares beside it that its water touches.
    touched: HashSet<Cell>,
}

impl Square {
    fn read(grid: &Grid, first: Cell, level_m: f64, sills: impl Fn(Window) -> Result<Sills>) -> Result<Square> {
        let own = Window::new(first.row, first.col, SQUARE, SQUARE).overlap(grid.window()).expect("it is on the grid");
        // The next row shows where the runs below begin.
        let (sills, mut square) = (sills(Window { rows: own.rows + 1, ..own })?, Square::default());
        let is_under = |at: usize, part: usize| sills[at][0] < level_m && sills[at][part] < level_m;
        for (at, cell) in own.each_cell().enumerate().filter(|(at, _)| is_under(*at, 0)) {
            let (depth_m, below) = (level_m - sills[at][0], at + own.cols);
            let (cells, least_m) = if depth_m > PUDDLE_M { (1, depth_m) } else { (0, f64::INFINITY) };
            let depths = Depths { cells, deepest: cell, depth_m, least_m };
            let goes_on = cell.col > first.col && is_under(at - 1, 1);
            match square.runs.last_mut().filter(|_| goes_on) {
                Some((run, sum)) => (run.cols.end, *sum) = (cell.col + 1, sum.with(depths)),
                None => square.runs.push((Run { row: cell.row, cols: cell.col..cell.col + 1 }, depths)),
            }
            if is_under(at, 2) && !(goes_on && is_under(at - 1, 2) && is_under(below - 1, 1)) {
                square.links.push([cell, Cell { row: cell.row + 1, ..cell }]);
            }
            if is_under(at, 1) && cell.col + 1 == first.col + SQUARE {
                square.links.push([cell, Cell { col: cell.col + 1, ..cell }]);
            }
            if [cell.row, cell.col].iter().any(|at| (at + 1) % SQUARE < 2) {
                square.touched.extend(around(grid, cell).map(square_of));
            }
        }
        Ok(square)
    }
}

fn square_of(cell: Cell) -> Cell {
    Cell { row: cell.row / SQUARE * SQUARE, col: cell.col / SQUARE * SQUARE }
}

/// A cell and those that touch it.
pub(super) fn around(grid: &Grid, cell: Cell) -> impl Iterator<Item = Cell> + use<> {
    let (rows, cols) = [(cell.row, grid.rows), (cell.col, grid.cols)]
        .map(|(at, count)| at.saturating_sub(1)..count.min(at + 2))
        .into();
    rows.flat_map(move |row| cols.clone().map(move |col| Cell { row, col }))
}

impl Pools {
    /// Those that have any of some cells, and others that are near. Inside a task, the node's idle workers help to read them.
    pub fn find(
        grid: &Grid,
        level_m: f64,
        from: impl Iterator<Item = Cell>,
        sills: impl Fn(Window) -> Result<Sills> + Sync,
    ) -> Result<Pools> {
        let (mut seen, mut runs, mut links) = (HashSet::new(), Vec::new(), Vec::new());
        let mut next = Vec::from_iter(from.map(square_of).filter(|&first| seen.insert(first)));
        while !next.is_empty() {
            let squares = ledgerline::in_pieces(next.len(), |at| Square::read(grid, next[at], level_m, &sills));
            next.clear();
            for square in squares {
                let square = square?;
                runs.extend(square.runs);
                links.extend(square.links);
                next.extend(square.touched.into_iter().filter(|&first| seen.insert(first)));
            }
        }
        runs.sort_unstable_by_key(|(run, _)| (run.row, run.cols.start));
        let (runs, depths): (Vec<_>, _) = runs.into_iter().unzip();
        let mut pools = Pools { leaders: (0..runs.len()).collect(), wet: Region { runs }, depths };
        links.into_iter().for_each(|cells| pools.join(cells));
        Ok(pools)
    }

    /// Makes one of the pools of two cells, if both are wet.
    fn join(&mut self, cells: [Cell; 2]) {
        if let [Some(one), Some(other)] = cells.map(|cell| self.pool_of(cell)) {
            self.leaders[one.max(other)] = one.min(other);
        }
    }

    fn pool_of(&mut self, cell: Cell) -> Option<usize> {
        self.wet.place_of(cell).map(|run| self.leader(run))
    }

    fn leader(&mut self, mut run: usize) -> usize {
        while self.leaders[run] != run {
            self.leaders[run] = self.leaders[self.leaders[run]];
            run = self.leaders[run];
        }
        run
    }

    fn pools_of(&mut self, cells: &[Cell]) -> HashSet<usize> {
        cells.iter().filter_map(|&cell| self.pool_of(cell)).collect()
    }

    /// The cells of the pools that pass a test.
    fn region(&mut self, passes: impl Fn(&usize) -> bool) -> Region {
        let places = Vec::from_iter((0..self.leaders.len()).filter(|&run| passes(&self.leader(run))));
        Region { runs: places.into_iter().map(|run| self.wet.runs[run].clone()).collect() }
    }

    /// The cells that are joined to any of some.
    pub fn joined_to(mut self, cells: &[Cell]) -> Region {
        let joined = self.pools_of(cells);
        self.region(|pool| joined.contains(pool))
    }
}

impl Scenario {
    /// The cells under a level that water on the `held` ones can't get to at time 0.
    pub fn cut_off(&self, level_m: f64, held: &[Cell]) -> Result<Region> {
        let mut pools = self.first_pools(level_m)?;
        let joined = self.joined(&mut pools, level_m, held, true);
        Ok(pools.region(|pool| !joined.contains(pool)))
    }

    /// The largest hollow among those that may be meant to be dry, and the largest of all.
    ///
    /// Only a tidal basin is not. The ebb drains it through a flap, and neither the lowest ebb nor a pump can bare any of it.
    pub fn hollows_apart(&self, level_m: f64, held: &[Cell]) -> Result<[Option<Depths>; 2]> {
        let (mut pools, cell_m) = (self.first_pools(level_m)?, self.terrain.grid().cell_m());
        for run in 0..pools.leaders.len() {
            let leader = pools.leader(run);
            if leader != run {
                pools.depths[leader] = pools.depths[leader].with(pools.depths[run]);
            }
        }
        let [mut basins, joined] = [false, true].map(|flaps_hold| self.joined(&mut pools, level_m, held, flaps_hold));
        let pumped = pools.pools_of(&Vec::from_iter(self.pumps.iter().map(|pump| pump.intake)));
        let ebb_m = self.levels.iter().map(|level| level_m - level.level_m.trough()).fold(0.0, f64::max);
        basins.retain(|&pool| ebb_m > PUDDLE_M && pools.depths[pool].least_m > ebb_m && !pumped.contains(&pool));
        Ok([&(&basins | &joined), &joined].map(|settled| {
            let apart = (0..pools.leaders.len()).filter(|run| pools.leaders[*run] == *run && !settled.contains(run));
            let largest = apart.map(|pool| pools.depths[pool]).max_by_key(|depths| depths.cells);
            largest.filter(|it| it.cells >= HOLLOW_CELLS || it.cells as f64 * cell_m * cell_m >= HOLLOW_M2)
        }))
    }

    /// The pools of the `held` cells, and those that culverts lead on to which are open under a level at time 0.
    fn joined(&self, pools: &mut Pools, level_m: f64, held: &[Cell], flaps_hold: bool) -> HashSet<usize> {
        let is_open = |culvert: &&Culvert| {
            culvert.opening.as_ref().is_none_or(|share| share.at(0.0) > 0.0)
                && culvert.invert_m.into_iter().flatten().all(|invert_m| invert_m < level_m)
        };
        let mut ways = Vec::new();
        for culvert in self.culverts.iter().filter(is_open) {
            let [Some(from), Some(to)] = culvert.ends.map(|cell| pools.pool_of(cell)) else { continue };
            ways.extend([[from, to]].into_iter().chain((!(culvert.has_flap && flaps_hold)).then_some([to, from])));
        }
        let mut joined = pools.pools_of(held);
        while let Some([_, to]) = ways.iter().find(|[from, to]| joined.contains(from) && !joined.contains(to)) {
            joined.insert(*to);
        }
        joined
    }

    /// All of them, between the banks and the weirs of time 0.
    fn first_pools(&self, level_m: f64) -> Result<Pools> {
        let (grid, shut) = (self.terrain.grid(), self.shut_faces(level_m, 0.0));
        let subgrid = self.subgrid.clone().map(|it| super::Subgrid { pixels: self.mapped_terrain(0.0), ..it });
        let squares = grid.window().blocks_touched(SQUARE, SQUARE);
        Pools::find(grid, level_m, squares.map(|(row, col)| Cell { row: row * SQUARE, col: col * SQUARE }), |window| {
            let sills = subgrid.as_ref().map_or_else(|| sills_of(&self.terrain, window), |it| it.sills(window))?;
            let mut sills = shutting(&shut, window, sills);
            // A culvert's end may have been lowered.
            for (at, cell) in
                self.culverts.iter().flat_map(|it| it.ends).filter_map(|cell| Some((window.index_of(cell)?, cell)))
            {
                sills[at][0] = self.terrain.at(cell)?;
            }
            Ok(sills)
        })
    }

    /// The faces that a weir keeps shut against a level at a time: each one's cell, and whether it is that cell's south face.
    pub fn shut_faces(&self, level_m: f64, time_s: f64) -> Vec<(Cell, bool)> {
        let is_open =
            |it: &&super::Breach| it.during_s.end <= time_s && it.crest_m.is_none_or(|crest_m| crest_m < level_m);
        let gaps = Vec::from_iter(self.breaches().filter(is_open).flat_map(|breach| &breach.stretches));
        let mut shut = Vec::new();
        for (place, weir) in self.weirs.iter().enumerate() {
            for (face, along, first_m) in weir.crests().filter(|(face, ..)| self.terrain.grid().surrounds(face)) {
                let steps = &weir.steps[weir.steps.partition_point(|step| step.0 <= along.start)..];
                let crest_m =
                    steps.iter().take_while(|step| step.0 < along.end).fold(first_m, |least, step| least.min(step.1));
                let has_gap =
                    gaps.iter().any(|(weir, gap)| *weir == place && gap.start < along.end && along.start < gap.end);
                shut.extend((crest_m >= level_m && !has_gap).then_some((face.cell(), face.is_south)));
            }
        }
        shut
    }
}
